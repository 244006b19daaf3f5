//! Couriers: a file in place of a link.
//!
//! 1. A producer with no link exports: a [`Letter`] with its roster, and a [`Parcel`] for each batch.
//! 2. A member with a link imports that, and `delivery` gets three receipts for each: a [`Proof`].
//!    `announcing` then gets three archives' word that they are announced.
//! 3. That member exports in turn: its letter, the proofs, and each producer's last batches.
//! 4. The producer imports those, checks the receipts itself, and lets go of the objects.
//!
//! The producer remembers nothing in between, since a proof has the batch that it is for.
//! `losses` carries its question of what the archives have lost since.
//! `file` is the framing, which keeps damage to the entries that it touches.

mod announcing;
mod delivery;
mod file;
mod letter;
mod losses;
mod parcel;
mod proof;

pub(crate) use announcing::AnnouncedRuns;
pub use announcing::Announcement;
pub(crate) use delivery::Deliveries;
pub use delivery::Underway;
pub use file::{Entry, Found, Scanner};
pub use letter::Letter;
pub(crate) use losses::CarriedQuestion;
pub use parcel::{CheckedParcel, Parcel};
pub use proof::Proof;
pub(crate) use proof::check_receipts;

pub use crate::holder::{last_batches, proofs_of};

/// The answers that wait for the way back. A producer that misses one asks again. Only earlier releases wrote the last.
pub(crate) const ANSWER_FILES: [&str; 3] = [announcing::FILE, losses::FILE, "carried-bases"];

/// Why an entry that arrived intact was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Rejection {
    #[error("it is from another mesh")]
    OtherMesh,
    #[error("it is damaged, or it was not written by a member of this mesh")]
    BadRoster,
    #[error(
        "it has changes that a removed admin made and that no member had seen, which do not count; the file's data is taken all the same"
    )]
    Unsponsored,
    #[error("the signature is bad, so the data is damaged or forged")]
    BadBatch,
    #[error("the data is in format version {0}, which this program cannot read")]
    OtherVersion(u8),
    #[error(
        "this machine does not know the gateway or laptop that saved them; run `blindmesh sync`, and import again"
    )]
    UnknownProducer,
    #[error("the keys that came with them are missing or damaged; export them again")]
    BadCapsule,
    #[error("the bytes are missing, or do not match their hash; export them again")]
    BadBodies,
    #[error(
        "they rest on changes to the list of members that this machine lacks; run `blindmesh sync`, and import again"
    )]
    Withheld,
    #[error("three current archives have not confirmed that they have them")]
    TooFewReceipts,
    #[error("the archives have yet to confirm an earlier object, so export again")]
    OutOfTurn,
}
