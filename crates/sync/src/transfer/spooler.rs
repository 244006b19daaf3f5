//! Opening spools, with a share of the disk's queue for each sender.
//!
//! An offer costs its sender a few bytes, and us a file to make and another to remove. A queue that is long
//! holds every connection back, and one that is full declines every batch, so no member may make it either.

use std::collections::{BTreeMap, VecDeque};

use blindmesh_seal::{MachineId, ObjectId};
use blindmesh_store::{Error, Result, Spool, Store};

use crate::limits::UNMADE_SPOOLS_PER_MEMBER;

#[derive(Default)]
pub(super) struct Spooler {
    /// For each sender, where its new spools stand in the store's backlog. A share outlives a connection.
    unmade: BTreeMap<MachineId, VecDeque<u64>>,
}

impl Spooler {
    /// Opens `owner`'s spool for an object. Fails with [`Error::Busy`] if `sender` has used up its share.
    pub fn open(
        &mut self,
        store: &mut Store,
        sender: MachineId,
        owner: MachineId,
        (id, size): (ObjectId, u64),
    ) -> Result<Spool> {
        let (unmade, waiting) = (self.unmade.entry(sender).or_default(), store.queued_changes());
        unmade.retain(|&end| end > waiting.start);
        if unmade.len() >= UNMADE_SPOOLS_PER_MEMBER {
            return Err(Error::Busy);
        }
        let spool = store.spool(owner, id, size);
        unmade.extend(Some(store.queued_changes().end).filter(|&end| end > waiting.end));
        spool
    }
}
