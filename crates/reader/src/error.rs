//! Why something could not be listed or read, said so that the user knows what to do next.

use std::io;
use std::ops::Range;

use blindmesh_seal::ObjectId;
use rusqlite::ErrorCode;

use crate::{Doubt, Doubts, Flaw};

/// The result of listing or reading.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why something could not be listed or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("{what} was not found: {hint}{}", below(doubts))]
    NotFound { what: String, hint: Hint, doubts: Doubts },
    #[error("{what} is not known here, but may exist.\n{doubts}")]
    Behind { what: String, doubts: Doubts },
    #[error("{0} is not among what is at hand, though it may exist")]
    NotAtHand(String),
    #[error("the answer would not be whole. To take what is at hand, add --stale.\n{0}")]
    NotWhole(Doubts),
    #[error("this node is behind: its record of {0} has rotted, and no archive has sent it again yet")]
    Unlisted(ObjectId),
    #[error(
        "{0} is suspect or retracted: `blindmesh ls --versions` shows the id by which it can still be read"
    )]
    Hidden(String),
    #[error(
        "{name} has a gap: bytes {} to {} have not arrived. Read the rest with --stale, or with --range {}-, and \
         see `ls --versions` for what could be read before{}",
        gap.start, gap.end, gap.end, below(doubts)
    )]
    Incomplete { name: String, gap: Range<u64>, doubts: Doubts },
    #[error("no archive that can be reached has {0} intact: `blindmesh status` shows which are dark")]
    Unreachable(ObjectId),
    #[error("there is no archive in reach, and {0} is not kept here: see `blindmesh pin`")]
    NotHere(ObjectId),
    #[error("{batches} batches have yet to be fetched, or cannot be opened")]
    NotAllPinned { batches: u64 },
    #[error("{0:?} is not pinned: `blindmesh pin` lists what is")]
    NotPinned(String),
    #[error("this analyst has no key that opens {0} yet: any other analyst grants it once both are running")]
    NoKey(ObjectId),
    #[error("this folder does not hold {0} intact")]
    NotIntact(ObjectId),
    #[error(
        "{0} cannot be opened: its key was sealed or rewrapped wrongly, and only `blindmesh recover` may help"
    )]
    Garbage(ObjectId),
    #[error("the rewrap needs an archive and a usable generation: run `blindmesh sync`, and try again")]
    CannotRewrap,
    #[error("parts of {0} were retracted or restored while it was being read. Read it again")]
    Changed(String),
    #[error("the range lies outside the file's {size} bytes")]
    OutOfRange { size: u64 },
    #[error("reading needs an archive: start this node with `blindmesh run`")]
    Offline,
    #[error("the node has stopped")]
    Stopped,

    #[error("the catalog is damaged, and is being rebuilt: try again")]
    CatalogDamaged,
    #[error("the catalog is being rebuilt: try again")]
    CatalogRebuilding,
    #[error("the catalog cannot be updated: {0}")]
    CatalogStuck(String),
    #[error("the catalog: {0}")]
    Catalog(rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] blindmesh_store::Error),
}

/// What to try, about a name that was not found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Hint {
    #[error("names start with their station's, and `blindmesh ls` shows what there is")]
    List,
    #[error("it is a folder, which `blindmesh get -r` copies")]
    Folder,
    #[error("names start with their station's, and no station has that name: see `blindmesh members`")]
    NoStation,
}

/// Each doubt on a line of its own, after a message.
fn below(doubts: &Doubts) -> String {
    if doubts.is_empty() { String::new() } else { format!(".\n{doubts}") }
}

impl Error {
    /// Adds to the error of a gap whatever else is doubtful about its file, which may say why.
    pub(crate) fn explained_by(mut self, all: &Doubts) -> Self {
        if let Self::Incomplete { doubts, .. } = &mut self {
            doubts.extend(all.iter().filter(|doubt| !matches!(doubt, Doubt::Flaw(_, Flaw::Gap(_)))).cloned());
        }
        self
    }

    /// Whether what was asked for may well exist, and something that it needs is missing or damaged.
    pub fn is_lack(&self) -> bool {
        use Error::*;
        matches!(
            self,
            Behind { .. }
                | NotWhole(_)
                | Unlisted(_)
                | Incomplete { .. }
                | Unreachable(_)
                | NotHere(_)
                | NotAllPinned { .. }
                | NoKey(_)
                | NotIntact(_)
                | Offline
                | CatalogDamaged
                | CatalogRebuilding
                | CatalogStuck(_)
        )
    }
}

impl From<rusqlite::Error> for Error {
    /// Our statements are fixed, so whatever is not the machine's fault is the file's.
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::*;
        match error.sqlite_error_code() {
            Some(
                DiskFull | SystemIoFailure | OutOfMemory | PermissionDenied | CannotOpen | DatabaseBusy
                | DatabaseLocked,
            ) => Self::Catalog(error),
            _ => Self::CatalogDamaged,
        }
    }
}
