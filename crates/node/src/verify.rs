//! Checking every byte that a node holds, now.

use serde::{Deserialize, Serialize};

use crate::{Error, Node, Result};

/// What a check has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verified {
    /// How many things it has read.
    pub checked: u64,
    /// How many of those had rotted.
    pub damaged: u64,
}

impl Node {
    /// Checks the store and the outbox, and tells `progress` how far it has come.
    pub async fn verify(&self, _progress: impl FnMut(Verified)) -> Result<Verified> {
        Err(Error::Stopped)
    }
}
