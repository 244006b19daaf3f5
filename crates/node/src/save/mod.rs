//! Saving: from plaintext to a durable record in the outbox.
//!
//! An [`Upload`] packs and encrypts. The [`Saver`] then wraps the keys of all that is waiting and writes
//! it under one fsync. Neither touches the network, nor the engine's lock.

mod held;
mod packer;
mod saver;
#[cfg(test)]
mod tests;
mod upload;

use std::sync::Arc;

use blindmesh_seal::{ObjectId, Part};
use serde::{Deserialize, Serialize};

pub use held::Gatherer;
pub(crate) use saver::Saver;
pub use saver::{Saving, Unsaved};
pub use upload::Upload;

use crate::{Error, Node, Result};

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
    /// Of a part: a hash of its file up to the part's end, under [`Node::digest_key`].
    pub digest: Option<u64>,
    /// The plaintext's MD5, for S3 clients.
    pub md5: Option<[u8; 16]>,
    /// The checksum that an S3 client asked to have kept.
    pub checksum: Option<blindmesh_seal::Checksum>,
    /// HTTP headers to give back with the object: lower-case names, and their values.
    pub headers: Vec<(String, String)>,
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
    /// Where it is in this machine's log.
    pub position: u64,
}

impl Meta {
    /// A name, and nothing else.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

impl Node {
    /// Saves one object, and returns once it is durable.
    pub async fn save(&self, meta: Meta, plaintext: &[u8]) -> Result<Saved> {
        let mut upload = self.upload()?;
        upload.write(plaintext).await?;
        upload.finish(meta).await?.await
    }

    /// Begins an object of any size. Dropping it unfinished leaves nothing behind.
    pub fn upload(&self) -> Result<Upload> {
        Ok(Upload::new(self.clone(), self.saver()?))
    }

    /// Queues an object for the disk, after any that are held. It is saved once what this returns says so.
    pub async fn queue(&self, object: Unsaved) -> Result<Saving> {
        self.gather().await;
        self.saver()?.queue(self, object, false).await
    }

    fn saver(&self) -> Result<Arc<Saver>> {
        self.0.saver.clone().ok_or(Error::CannotWrite)
    }

    /// The secret under which this machine's growing files are hashed. It outlasts a wiped disk.
    pub fn digest_key(&self) -> [u8; 32] {
        blake3::derive_key("blindmesh/3 digests", &*self.0.signer.key().to_seed())
    }

    /// Waits until something has been saved since it last returned.
    pub(crate) async fn grew_outbox(&self) {
        match &self.0.saver {
            Some(saver) => saver.grew.notified().await,
            None => std::future::pending().await,
        }
    }
}
