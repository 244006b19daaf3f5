//! Why something could not be listed or read, said so that the user knows what to do next.

use std::io;
use std::ops::Range;

use blindmesh_seal::ObjectId;
use rusqlite::ErrorCode;

use crate::keys::guest::AWAITS_AN_ANALYST;
use crate::{Doubt, Doubts, Flaw};

/// The result of listing or reading.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why something could not be listed or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("{what} was not found: {hint}{}", below(doubts))]
    NotFound { what: String, hint: Hint, doubts: Doubts },
    #[error(
        "{what} is not known here, but may exist, because this machine cannot see everything now.\n{doubts}"
    )]
    Behind { what: String, doubts: Doubts },
    #[error(
        "{0} is not among what is at hand, though it may exist. Try again when the archives can be reached"
    )]
    NotAtHand(String),
    #[error(
        "the answer would not be whole, for the reasons below. To take what this machine has anyway, add --stale.\n{0}"
    )]
    NotWhole(Doubts),
    #[error(
        "nothing was changed, because it is not certain which version {0} stands for. Try again when these doubts have ended, or give an id from `blindmesh ls --versions`.\n{1}"
    )]
    NameInDoubt(String, Doubts),
    #[error(
        "this machine is behind: its disk damaged its record of {0}, and no archive has sent that again yet. Run `blindmesh sync`"
    )]
    Unlisted(ObjectId),
    #[error(
        "every version of {0} is suspect or retracted. `blindmesh ls --versions` shows the ids by which they can still be read"
    )]
    Hidden(String),
    #[error(
        "{name} has a gap: bytes {} to {} have not arrived. Read the rest with --stale, or with --range {}-, and \
         see `ls --versions` for what could be read before{}",
        gap.start, gap.end, gap.end, below(doubts)
    )]
    Incomplete { name: String, gap: Range<u64>, doubts: Doubts },
    #[error(
        "no archive that can be reached gives out an undamaged copy of {0}, with its key. `blindmesh status` shows how many archives answer"
    )]
    Unreachable(ObjectId),
    #[error(
        "there is no archive in reach, and {0} is not kept here. To read files with no link, `blindmesh pin` them beforehand"
    )]
    NotHere(ObjectId),
    #[error(
        "not all that is pinned is here yet: {batches} batches of it could not be fetched or decrypted. Run `blindmesh sync` to try again"
    )]
    NotAllPinned { batches: u64 },
    #[error(
        "this laptop keeps everything, and still lacks {objects} of the mesh's objects. No archive has sent them. Run `blindmesh sync` again when more archives answer"
    )]
    NotAllHeld { objects: u64 },
    #[error(
        "some of what is pinned may not be here yet. Run `blindmesh sync` again when more archives answer.\n{0}"
    )]
    PinsInDoubt(Doubts),
    #[error("what is pinned cannot be kept on this disk: {0}")]
    PinsStuck(String),
    #[error("{0:?} is not pinned: `blindmesh pin` lists what is")]
    NotPinned(String),
    #[error(
        "this analyst has no key that opens {0} yet. Leave `blindmesh run` going here and on another analyst's laptop, which then sends the key"
    )]
    NoKey(ObjectId),
    #[error("the key that opens {0} has not come yet: {AWAITS_AN_ANALYST}")]
    NoHandout(ObjectId),
    #[error("{0}")]
    Uninvited(crate::Uninvited),
    #[error("this folder does not hold {0} intact")]
    NotIntact(ObjectId),
    #[error(
        "{0} cannot be opened, because its key was stored wrongly. An admin who has the recovery phrase can try `blindmesh recover keys`"
    )]
    Garbage(ObjectId),
    #[error("{0} was saved as a change to earlier data, and fails its check when it is rebuilt from that")]
    BadDelta(ObjectId),
    #[error("{delta} was saved as a change to {base}, which has not arrived. Read it again later")]
    NoBase { delta: ObjectId, base: ObjectId },
    #[error("{0} was saved in a way that this program does not know. Upgrade blindmesh to read it")]
    TooNew(ObjectId),
    #[error(
        "the keys cannot be renewed without an archive and a current key of this laptop's. Run `blindmesh sync`, and try again"
    )]
    CannotRewrap,
    #[error("parts of {0} were retracted or restored while it was being read. Read it again")]
    Changed(String),
    #[error(
        "a file was moved during the listing, to a name that had been passed, so it would be missing. List them again"
    )]
    MovedMeanwhile,
    #[error(
        "a librarian's manifest turned out to be false, and this laptop no longer goes by it. Read the file again"
    )]
    FalseManifest,
    #[error("this laptop is not a librarian: an admin can make it one with `blindmesh librarian appoint`")]
    NotLibrarian,
    #[error("the manifests could not be brought up to date: {0}")]
    LibraryStuck(String),
    #[error("what has arrived cannot be told, because {0}")]
    Unfollowed(String),
    #[error("that is no bookmark, or it is damaged")]
    BadBookmark,
    #[error("the range lies outside the file's {size} bytes")]
    OutOfRange { size: u64 },
    #[error("reading needs an archive: start this node with `blindmesh run`")]
    Offline,
    #[error("the node has stopped")]
    Stopped,

    #[error("this machine's catalog of names is damaged, and is being rebuilt. No data is lost: try again")]
    CatalogDamaged,
    #[error("this machine's catalog of names is being rebuilt. No data is lost: try again")]
    CatalogRebuilding,
    #[error("this machine's catalog of names cannot be updated: {0}")]
    CatalogStuck(String),
    #[error(
        "this laptop's list of pins is damaged, so nothing new is kept for reading with no link. Run `blindmesh pin` again for each"
    )]
    PinsDamaged,
    #[error("the catalog: {0}")]
    Catalog(rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] blindmesh_store::Error),
}

/// What to try, about a name that was not found.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Hint {
    #[error("names start with their station's, and `blindmesh ls` shows what there is")]
    List,
    #[error("it is a folder, which `blindmesh get -r` copies")]
    Folder,
    #[error("names start with their station's, and no station has that name: see `blindmesh members`")]
    NoStation,
    #[error("its logger has moved it to {0}")]
    Moved(String),
}

/// Each doubt on a line of its own, after a message.
fn below(doubts: &Doubts) -> String {
    if doubts.is_empty() { String::new() } else { format!(".\n{doubts}") }
}

impl Error {
    /// Adds to the error of a gap whatever else is doubtful about its file, which may say why.
    pub(crate) fn explained_by(mut self, all: &Doubts) -> Self {
        if let Self::Incomplete { doubts, .. } = &mut self {
            doubts.extend(all.only(|doubt| !matches!(doubt, Doubt::Flaw(_, Flaw::Gap(_)))));
        }
        self
    }

    /// Whether a write found no room.
    pub(crate) fn is_full(&self) -> bool {
        match self {
            Self::Catalog(error) => error.sqlite_error_code() == Some(ErrorCode::DiskFull),
            Self::Io(error) => error.kind() == io::ErrorKind::StorageFull,
            _ => false,
        }
    }

    /// Whether what was asked for may well exist, and something that it needs is missing or damaged.
    pub fn is_lack(&self) -> bool {
        use Error::*;
        matches!(
            self,
            Behind { .. }
                | NotWhole(_)
                | NameInDoubt(..)
                | Unlisted(_)
                | MovedMeanwhile
                | Incomplete { .. }
                | Unreachable(_)
                | NotHere(_)
                | NotAllPinned { .. }
                | NotAllHeld { .. }
                | PinsInDoubt(_)
                | PinsStuck(_)
                | NoKey(_)
                | NoHandout(_)
                | NotIntact(_)
                | Offline
                | CatalogDamaged
                | CatalogRebuilding
                | CatalogStuck(_)
                | FalseManifest
                | LibraryStuck(_)
                | Unfollowed(_)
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
