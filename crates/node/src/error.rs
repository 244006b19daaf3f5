//! What can go wrong, said so that the reader knows what to do next.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindmesh_seal::ObjectId;

/// The result of anything that a node is asked to do.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a node could not do what it was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("{0} has no identity: run `blindmesh init` to found a mesh, or `blindmesh request` to join one")]
    NoIdentity(PathBuf),
    #[error(
        "this machine has not joined a mesh: have its request admitted, then run `blindmesh join TICKET`"
    )]
    NotJoined,
    #[error(
        "{0} is damaged: if there is a `.spare` beside it, copy that over it. If not, restore it from a backup, or enrol this machine again in an empty folder"
    )]
    DamagedIdentity(PathBuf),
    #[error(
        "{0} differs from the `.spare` beside it, and either may have rotted: run `blindmesh sync`, which renews a bad spare or names a bad key, and then this again"
    )]
    UnlikeItsSpare(PathBuf),
    #[error(
        "the disk cannot read {0}. Try again, in case that passes. If not, copy the whole disk, and then run `fsck` on it, which may leave the files in `lost+found`: put them back before this machine runs again"
    )]
    BadInode(PathBuf),
    #[error(
        "{0} was written with another machine's keys, and what is waiting in it can be sent only with those. Nothing was changed. Put back that machine's `identity` folder, or else move this one's `data` away: a watched folder is then saved again"
    )]
    OtherMachinesData(PathBuf),
    #[error(
        "{0} is an archive's, and this machine is not an archive. Nothing in it was changed. Give it back to the archive, and put this machine's own `data` in its place"
    )]
    ArchivesData(PathBuf),
    #[error(
        "{path} was last used by a newer blindmesh: the folder is of version {version}, and this program knows up to {known}. Nothing was changed, and nothing is lost. Install the newer program again"
    )]
    NewerFolder { path: PathBuf, version: u32, known: u32 },
    #[error("{0} is in use by another blindmesh process: stop that one, or choose another --dir")]
    InUse(PathBuf),
    #[error("{0}: this file system ignores locks: put the folder on a local disk, with one such as ext4")]
    LocksIgnored(PathBuf),
    #[error(
        "this machine's keys are protected by a passphrase, and none was given: run this at a terminal, which will ask for it"
    )]
    Locked,
    #[error("that is not the passphrase; if it is lost, an admin must enrol this machine again")]
    WrongPassphrase,
    #[error(
        "a disk budget works only on a gateway or an analyst with `--keep own`, since any other machine would fetch again what it had dropped: leave the budget out"
    )]
    BudgetWhileKeeping,
    #[error(
        "an archive cannot keep to a monthly budget, since it must take what gateways send: leave `monthly-budget` out, and see `rate-limit`"
    )]
    BudgetOnArchive,
    #[error(
        "this gateway could not write its orders to its disk, so a restart undoes the latest: make room or replace the card, and import again"
    )]
    OrdersUnstored,
    #[error(
        "this machine's monthly budget is spent, so it can neither send nor catch up: raise --monthly-budget, or wait for the month to end"
    )]
    BudgetSpent,
    #[error(
        "bulky files wait, since the rest of this month's budget is kept for small ones: use a courier, or raise `monthly-budget`"
    )]
    BudgetKept,
    #[error(
        "the setting `hold-back` keeps some files from the link: they leave with a courier, or once no pattern holds anything back"
    )]
    HeldBack,
    #[error("only an archive can have a cold store: leave out --cold-store on this machine")]
    ColdStoreOffArchive,
    #[error(
        "part of this folder's data is in a bucket, which the gateway build cannot read: install the full build"
    )]
    ColdStoreLeftOut,

    #[error("an archive saves no objects of its own: run this on a gateway or an analyst")]
    CannotWrite,
    #[error("a guest only reads, so nothing was saved: run this on a gateway or an analyst")]
    GuestCannotWrite,
    #[error("this machine cannot read: only an analyst has keys. `blindmesh get --raw ID` gives ciphertext")]
    CannotRead,
    #[error("not saved: {0}")]
    NotSaved(Arc<blindmesh_store::Error>),
    /// The object takes at least so much, once it is packed.
    #[error("not saved: the disk is full")]
    NoRoom { least_bytes: u64 },
    #[error(
        "not saved: an earlier part of it could not be written. Look at `blindmesh status`, and save it again"
    )]
    Unfinished,
    #[error(
        "not saved or sent: it has a machine's secret key in it, which every analyst could then read for ever. Leave out the `identity` of any node's folder"
    )]
    HasKey,
    #[error("this node does not hold {0}")]
    NotHeld(ObjectId),
    #[error("this node is still catching up, and does not hold {0} yet: run `blindmesh sync`, and try again")]
    NotHeldYet(ObjectId),
    #[error(
        "nothing in it was written by `blindmesh export`, so nothing was imported: check the file's name"
    )]
    NotCourierFile,
    #[error("it was exported from another mesh, so nothing was imported: import it on a machine of that one")]
    ForeignCourierFile,
    #[error(
        "it has objects in format version {0}, which this blindmesh cannot read. They are still on the machine that exported them. Give both machines the same blindmesh, and export again"
    )]
    CourierFileVersion(u8),
    #[error("this machine exported it: import it on another")]
    OwnCourierFile,

    #[error("the new roster could not be written to the disk: make room on it, or replace it, and try again")]
    RosterNotStored,
    #[error("nothing may be exported, since {0}")]
    Embargo(blindmesh_sync::Embargo),
    #[error(
        "too few archives answer to show that this machine has forgotten no removal, so nothing was exported: try again later, or add --offline if its disk has never been put back"
    )]
    UncheckedStart,
    #[error(
        "this machine is out of the mesh, so it cannot learn whether a laptop has been removed since, and nothing was exported: `import` a fresh courier's file from a member first, and then add --offline"
    )]
    UncheckedSinceOut,

    #[error("this needs the node's peers: start it with `blindmesh run`")]
    Offline,
    #[error(
        "this machine has been removed from the mesh: rescue anything that is unsent with `blindmesh export`, and then enrol it again in an empty folder, under a new name; or, if `blindmesh members` calls it void, have an admin readmit it"
    )]
    Removed,
    #[error(
        "the node has stopped before this was finished. Nothing that was saved is lost: run the command again"
    )]
    Stopped,
    #[error(
        "cannot listen on {address}: {source}. Stop whatever has that port, or choose another with --listen"
    )]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] rustls::Error),

    #[error("{path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Admin(#[from] crate::admin::AdminError),
    #[error(transparent)]
    Upgrade(#[from] crate::upgrade::UpgradeError),
    #[error(transparent)]
    Order(#[from] crate::orders::OrderError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Seal(#[from] blindmesh_seal::Error),
    #[error(transparent)]
    Read(#[from] blindmesh_reader::Error),
    #[error(transparent)]
    Roster(#[from] blindmesh_roster::Error),
    #[error(transparent)]
    Store(#[from] blindmesh_store::Error),
    #[cfg(feature = "full")]
    #[error(transparent)]
    Tier(#[from] blindmesh_tier::Error),
}

impl Error {
    pub(crate) fn not_saved(cause: blindmesh_store::Error) -> Self {
        Self::NotSaved(Arc::new(cause))
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        let source = match self {
            Self::Store(error) => return matches!(error, blindmesh_store::Error::Full),
            Self::File { source, .. } | Self::Io(source) => source,
            #[cfg(feature = "full")]
            Self::Tier(blindmesh_tier::Error::Io(source)) => source,
            _ => return false,
        };
        matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }

    /// For `map_err`: names the file that an operation failed on.
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}
