//! How storage fails.

use std::io::{self, ErrorKind};

/// The result of anything that touches the disk.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why the store could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It is not here.
    #[error("not stored here")]
    Missing,
    /// It was here, but its bytes no longer match their checksum or hash.
    #[error("the stored bytes are damaged")]
    Damaged,
    /// There is no room. Writes work again once there is.
    #[error("the disk is full")]
    Full,
    /// An fsync failed, so what the disk holds is unknown until the store is opened again.
    #[error("the disk failed to make a write durable; check it, then restart")]
    Failed,
    /// The objects are in the outbox and will be sent, but the note that would show their loss could not be written.
    #[error(
        "the disk failed before this was confirmed, though it may yet be sent: check the disk, and save it again"
    )]
    Unconfirmed,
    /// The outboxes have been closed.
    #[error(
        "this gateway has been closed, so that it can be retired. To save again, run `blindmesh close --undo`"
    )]
    Closed,
    /// It is being fetched, from the disk or from object storage. Ask again.
    #[error("being fetched from the disk, or from object storage")]
    Cold,
    /// The caller handed over something that does not fit, such as bodies of another batch.
    #[error("refused: {0}")]
    Invalid(&'static str),
    /// The same large object is being received or checked already.
    #[error("this object is being received already")]
    Busy,
    /// The index was found to be wrong. The next commit rebuilds it; ask again after that.
    #[error("the index is being rebuilt")]
    Index,
    /// Any other failure of the disk.
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    pub(crate) fn is_want_of_descriptors(&self) -> bool {
        matches!(self, Self::Io(error) if is_want_of_descriptors(error))
    }
}

/// `ENFILE` or `EMFILE`, which have these numbers on every Unix.
pub(crate) fn is_want_of_descriptors(error: &io::Error) -> bool {
    cfg!(unix) && matches!(error.raw_os_error(), Some(23 | 24))
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::Missing,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            ErrorKind::WouldBlock => Self::Cold,
            ErrorKind::InvalidData => Self::Damaged,
            _ => Self::Io(error),
        }
    }
}

/// Why some bytes cannot be had. Where they may be the only copy, the two must not be confused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Harm {
    /// They are gone, or the disk gave bytes that fail their check.
    Rotten,
    /// The disk gave an error, so they may be intact.
    Unread,
}

impl Harm {
    pub fn of_gap(has_met_read_error: bool) -> Self {
        if has_met_read_error { Self::Unread } else { Self::Rotten }
    }

    /// Why a file could not be opened.
    pub fn of_opening(error: &Error) -> Self {
        Self::of_gap(!matches!(error, Error::Missing))
    }
}
