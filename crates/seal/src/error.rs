/// Why some bytes were refused. Each is the fault of whoever made or carried them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes end too soon.
    #[error("the bytes end too soon")]
    Truncated,
    /// Bytes follow the last field.
    #[error("bytes follow the last field")]
    TrailingBytes,
    /// The format's version is not one that this build reads.
    #[error("format version {0} is unknown: upgrade blindmesh")]
    UnknownVersion(u8),
    /// The format's version was only ever written by builds between two releases.
    #[error("format version {0} was never released, and only the build that wrote it can read it")]
    WithdrawnVersion(u8),
    /// The cipher suite is not one that this build reads.
    #[error("cipher suite {0} is unknown: upgrade blindmesh")]
    UnknownSuite(u8),
    /// The named field has a value or an encoding that the format does not allow.
    #[error("malformed {0}")]
    Malformed(&'static str),
    /// The named field is beyond its limit.
    #[error("{0} out of bounds")]
    OutOfBounds(&'static str),
    /// The signature is not that machine's, for those bytes, that purpose and that mesh.
    #[error("the signature is not valid")]
    BadSignature,
    /// Bytes do not have the hash that names them.
    #[error("the bytes do not match their hash")]
    BadHash,
    /// The bytes are not an X-Wing public key.
    #[error("not a sealing key")]
    BadSealingKey,
    /// An object may not have this name, for the reason given.
    #[error("an object's name {0}")]
    BadName(&'static str),
    /// The text is not an id.
    #[error("an id is 64 hexadecimal digits")]
    BadId,
}
