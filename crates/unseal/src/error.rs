/// Why something would not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes do not follow the format.
    #[error(transparent)]
    Format(#[from] blindmesh_seal::Error),
    /// The seal, envelope or rewrap is for another key or another context, or is garbage.
    #[error("this key does not open the data")]
    BadSeal,
    /// The capsule came without its reader seal, or has none for this analyst.
    #[error("the data has not been opened to this laptop yet")]
    NoSeal,
    /// A seal or a rewrap opened, but not to the seed that the capsule commits to.
    #[error("the key that came with the data is not the one that it was saved under")]
    WrongSeed,
    /// An envelope opened, but not to the secret of the generation that it names.
    #[error("a reading key that another laptop passed on is not the one that it claims to be")]
    WrongSecret,
    /// The note is of the other kind, or about another capsule.
    #[error("a key that another laptop passed on is for other data")]
    WrongSubject,
    /// A seed is missing, or is not that of a capsule that the batch names and its producer made.
    #[error("the key that came with the data belongs to other data")]
    WrongCapsule,
    /// The object commits to another key, producer or mesh.
    #[error("this key is not the one that the object was saved under")]
    WrongKey,
    /// The label was altered, or belongs to another object.
    #[error("the object's name cannot be decrypted with this key")]
    BadLabel,
    /// A chunk was altered, moved or dropped.
    #[error("a part of the object cannot be decrypted, so it is damaged")]
    BadChunk,
    /// The payload does not unpack to the plaintext that the label speaks of.
    #[error(transparent)]
    BadPacking(#[from] blindmesh_pack::BadPacking),
    /// The recovery phrase does not have 24 words.
    #[error("a recovery phrase has 24 words, and this has {0}; type all of them, with spaces between")]
    PhraseLength(usize),
    /// The word at this place, counting from one, is not on the list.
    #[error("word {0} of the recovery phrase is misspelt; check it against the paper")]
    PhraseWord(usize),
    /// The words are all on the list, but do not add up.
    #[error("the recovery phrase has a wrong word, or words in the wrong order; check it against the paper")]
    PhraseChecksum,
}
