/// Why some bytes were refused. Each is the fault of whoever made or carried them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes end too soon.
    #[error("the data is cut short")]
    Truncated,
    /// Bytes follow the last field.
    #[error("the data has stray bytes at its end")]
    TrailingBytes,
    /// The format's version is not one that this build reads.
    #[error(
        "the data is in format version {0}, which this program does not know; upgrade blindmesh to read it"
    )]
    UnknownVersion(u8),
    /// A later release has added a field that must be understood.
    #[error(
        "the data has a field (number {0}) that this program does not know; upgrade blindmesh to read it"
    )]
    UnknownField(u64),
    /// The cipher suite is not one that this build reads.
    #[error(
        "the data is encrypted by a method (number {0}) that this program does not know; upgrade blindmesh to read it"
    )]
    UnknownSuite(u8),
    /// The named field has a value or an encoding that the format does not allow.
    #[error("the {0} is malformed")]
    Malformed(&'static str),
    /// The named field is beyond its limit.
    #[error("the {0} is beyond what blindmesh allows")]
    OutOfBounds(&'static str),
    /// The signature is not that machine's, for those bytes, that purpose and that mesh.
    #[error("the signature is not valid, so the data is damaged or forged")]
    BadSignature,
    /// Bytes do not have the hash that names them.
    #[error("the bytes do not match their hash, so this copy is damaged")]
    BadHash,
    /// The bytes are not an X-Wing public key.
    #[error("that is not a key that data can be encrypted to")]
    BadSealingKey,
    /// An object may not have this name, for the reason given.
    #[error("an object's name {0}")]
    BadName(&'static str),
    /// The text is not an id.
    #[error("an id is 64 hexadecimal digits, and must be given in full")]
    BadId,
}
