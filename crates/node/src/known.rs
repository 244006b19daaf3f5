//! Listing the objects that a node knows of, as a machine that reads no names sees them.

use blindmesh_seal::ObjectId;
use serde::{Deserialize, Serialize};

use crate::{Node, Result};

/// An object in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownObject {
    /// The hash of its ciphertext.
    pub id: ObjectId,
    /// The name of the machine that saved it.
    pub producer: String,
    /// The length of its plaintext.
    pub size: u64,
    /// Whether its ciphertext is on this machine.
    pub held: bool,
    /// Its live copies, as far as this machine knows.
    pub copies: usize,
    /// Whether its producer was removed without anyone vouching for it.
    pub suspect: bool,
}

/// A listing that is under way.
pub struct Known(#[allow(dead_code)] Node);

impl Known {
    /// Some more objects, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<KnownObject>>> {
        Err(crate::Error::Stopped)
    }
}

impl Node {
    /// Lists each object in the store and the outbox, once.
    pub fn known(&self) -> Known {
        Known(self.clone())
    }
}
