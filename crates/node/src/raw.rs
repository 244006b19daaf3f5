//! Reading an object's ciphertext from this node's own disk.

use blindmesh_seal::ObjectId;
use bytes::Bytes;

use crate::{Error, Node, Result};

/// The ciphertext of one object.
pub struct Raw(u64);

impl Raw {
    /// Its length.
    pub fn size(&self) -> u64 {
        self.0
    }

    /// Its next bytes, checked, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        Ok(None)
    }
}

impl Node {
    /// Finds an object that this node holds.
    pub async fn raw(&self, id: ObjectId) -> Result<Raw> {
        Err(Error::NotHeld(id))
    }
}
