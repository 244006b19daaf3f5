//! Saving: from plaintext to a durable record in the outbox.
//!
//! An [`Upload`] packs and encrypts. The [`Saver`] then wraps the keys of all that is waiting and writes
//! it under one fsync. Neither touches the network, nor the engine's lock.

mod chains;
mod checkpoints;
mod deltas;
mod held;
mod looks;
mod marks;
mod packer;
mod protecting;
mod saver;
mod secrets;
#[cfg(test)]
mod tests;
mod upload;

use blindmesh_seal::{ObjectId, Part, Priority};
use serde::{Deserialize, Serialize};

pub use deltas::{Memos, hash_name};
pub use held::Gatherer;
pub use looks::{Look, Looked, Looks};
pub use marks::{OutboxMarks, Unreleased};
pub(crate) use protecting::protect_from;
pub use saver::{Saver, Saving, Tally, Unsaved};
pub(crate) use secrets::Secrets;
pub use secrets::is_key_file;
pub use upload::Upload;

/// What is said of an object. It is sealed with the object, and the node adds the time.
#[derive(Clone, Debug, Default)]
pub struct Meta {
    /// A relative path, without this machine's name.
    pub name: String,
    /// When the file that it is read from was last written, in nanoseconds since 1970.
    pub written_ns: Option<u64>,
    /// Such as `text/csv`.
    pub media_type: Option<String>,
    /// Set if the object is a piece of a file that grows.
    pub part: Option<Part>,
    /// A hash of its file, up to its end if it is a part, under [`Node::digest_key`](crate::Node::digest_key).
    pub digest: Option<u64>,
    /// Set by a librarian on the objects of its library.
    pub filing: Option<blindmesh_seal::Filing>,
    /// The plaintext's MD5, for S3 clients.
    pub md5: Option<[u8; 16]>,
    /// The checksum that an S3 client asked to have kept.
    pub checksum: Option<blindmesh_seal::Checksum>,
    /// HTTP headers to give back with the object: lower-case names, and their values.
    pub headers: Vec<(String, String)>,
    /// Without one, a gateway goes by the object's size. It chooses a log, and is not sealed.
    pub priority: Option<Priority>,
}

/// An object that is durably on this machine's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The hash of its ciphertext.
    pub id: ObjectId,
    /// Its name, as it was given.
    pub name: String,
    /// The length of its plaintext.
    pub size: u64,
    /// Nanoseconds since 1970. It is only information: no order rests on it.
    pub time_ns: u64,
    /// Where it is in this machine's logs. [`Priority::at`] says in which.
    pub position: u64,
}

impl Meta {
    /// A name, and nothing else.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}
