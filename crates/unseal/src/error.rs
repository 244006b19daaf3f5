/// Why something would not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes do not follow the format.
    #[error(transparent)]
    Format(#[from] blindmesh_seal::Error),
    /// The seal, envelope or rewrap is for another key or another context, or is garbage.
    #[error("the seal does not open with this key")]
    BadSeal,
    /// The capsule came without its reader seal, or has none for this analyst.
    #[error("the capsule has no seal for this key")]
    NoSeal,
    /// A seal or a rewrap opened, but not to the seed that the capsule commits to.
    #[error("the seed is not the one that the capsule commits to")]
    WrongSeed,
    /// An envelope opened, but not to the secret of the generation that it names.
    #[error("the envelope does not hold its generation's secret")]
    WrongSecret,
    /// The note is of the other kind, or about another capsule.
    #[error("the note is about something else")]
    WrongSubject,
    /// A seed is missing, or is not that of a capsule that the batch names and its producer made.
    #[error("the capsule is not this batch's")]
    WrongCapsule,
    /// The object commits to another key, producer or mesh.
    #[error("the key is not the one that the object commits to")]
    WrongKey,
    /// The label was altered, or belongs to another object.
    #[error("the label does not open with this key")]
    BadLabel,
    /// A chunk was altered, moved or dropped.
    #[error("a chunk of the object does not open")]
    BadChunk,
    /// The payload does not unpack to the plaintext that the label speaks of.
    #[error(transparent)]
    BadPacking(#[from] blindmesh_pack::BadPacking),
    /// The recovery phrase does not have 24 words.
    #[error("a recovery phrase has 24 words, and this has {0}")]
    PhraseLength(usize),
    /// The word at this place, counting from one, is not on the list.
    #[error("word {0} of the recovery phrase is misspelt")]
    PhraseWord(usize),
    /// The words are all on the list, but do not add up.
    #[error("the recovery phrase has a wrong word, or words in the wrong order")]
    PhraseChecksum,
}
