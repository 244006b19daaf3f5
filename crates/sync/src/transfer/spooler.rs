//! Opening spools, with a share of the disk and of its queue for each sender.
//!
//! An offer costs its sender a few bytes, and us a file to make and another to remove. A queue that is long
//! holds every connection back, and one that is full declines every batch, so no member may make it either.
//!
//! A publisher's spools are bounded by its allowance. An archive's are bytes that nobody has signed for, so what it
//! forwards may take only half of the room, and all of them make way when the room is needed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blindmesh_seal::{MachineId, ObjectId};
use blindmesh_store::{Error, Result, Spool, Store};

use super::{Transfer, WRITES};
use crate::cx::Cx;
use crate::limits::{UNMADE_SPOOLS_PER_MEMBER, UNWRITTEN_PAUSE_BYTES};
use crate::wire::Contents;

/// How many spoiled uploads are remembered. Each has cost a publisher an attempt.
const SPOILED_UPLOADS: usize = 1_024;

#[derive(Default)]
pub(super) struct Spooler {
    /// For each sender, where its new spools stand in the store's backlog. A share outlives a connection.
    unmade: BTreeMap<MachineId, VecDeque<u64>>,
    /// Objects whose producer resumed after bytes that were wrong. No archive may write to its spool for them again.
    spoiled: VecDeque<ObjectId>,
}

impl Spooler {
    /// Opens `owner`'s spool for an object. Fails with [`Error::Busy`] if `sender` has used up its share.
    pub fn open(
        &mut self,
        store: &mut Store,
        sender: MachineId,
        owner: MachineId,
        object: (ObjectId, u64),
        freed_bytes: u64,
    ) -> Result<Spool> {
        let (unmade, waiting) = (self.unmade.entry(sender).or_default(), store.queued_changes());
        unmade.retain(|&end| end > waiting.start);
        if unmade.len() >= UNMADE_SPOOLS_PER_MEMBER {
            return Err(Error::Busy);
        }
        let spool = store.spool_from(sender, owner, object, freed_bytes);
        unmade.extend(Some(store.queued_changes().end).filter(|&end| end > waiting.end));
        spool
    }

    pub fn note_spoiled(&mut self, id: ObjectId) {
        if !self.is_spoiled(id) {
            self.spoiled.truncate(SPOILED_UPLOADS - 1);
            self.spoiled.push_front(id);
        }
    }

    pub fn is_spoiled(&self, id: ObjectId) -> bool {
        self.spoiled.contains(&id)
    }
}

/// How much each archive has in our spools.
pub(super) fn bytes_by_archive(cx: &Cx) -> BTreeMap<MachineId, u64> {
    let mut bytes = BTreeMap::new();
    for spool in cx.store.spool_summaries().filter(|spool| !cx.is_writer(spool.sender)) {
        *bytes.entry(spool.sender).or_default() += spool.len;
    }
    bytes
}

impl Transfer {
    /// Discards what removed machines have left, and what stands between a full disk and new batches.
    pub fn keep_house(&mut self, cx: &mut Cx) {
        let senders = cx.store.spool_summaries().map(|spool| spool.sender);
        let mut unwanted: BTreeSet<_> =
            senders.filter(|&sender| cx.roster.member(sender).is_none()).collect();
        // A disk that has stalled counts as full too, and this would not help it.
        if cx.store.is_full() && cx.store.queued_bytes() < UNWRITTEN_PAUSE_BYTES {
            let most = bytes_by_archive(cx).into_iter().max_by_key(|&(_, bytes)| bytes);
            unwanted.extend(most.map(|(archive, _)| archive));
        }
        unwanted.into_iter().for_each(|sender| _ = self.discard_spools_from(cx, sender));
        // An archive's offer could be made up, so room is made for that only once its batch has come.
        if let Some(size) = cx.store.unfit().map(|(_, size)| size).min() {
            self.make_way(cx, size);
        }
    }

    /// If archives' spools are all that keeps an object out, discards enough of them, and says how much that was.
    pub(super) fn make_way(&mut self, cx: &mut Cx, size: u64) -> u64 {
        let mut archives = Vec::from_iter(bytes_by_archive(cx));
        if !cx.store.has_room_for(size.saturating_sub(archives.iter().map(|&(_, bytes)| bytes).sum())) {
            return 0;
        }
        archives.sort_by_key(|&(_, bytes)| bytes);
        let mut freed_bytes = 0;
        while !cx.store.has_room_for(size.saturating_sub(freed_bytes))
            && let Some((archive, _)) = archives.pop()
        {
            freed_bytes += self.discard_spools_from(cx, archive);
        }
        freed_bytes
    }

    /// Stops what a sender is writing, discards all that counts against it, and says how much that was.
    fn discard_spools_from(&mut self, cx: &mut Cx, sender: MachineId) -> u64 {
        for (conn, _) in cx.conns.of_peer(sender) {
            for contents in self.arriving(conn).map(|staged| staged.contents).collect::<Vec<_>>() {
                if let Contents::Large { id, .. } = contents {
                    self.stop_copy(cx, conn, id);
                }
            }
        }
        // One that stays is only wasted room, and is tried again.
        let freed_bytes = cx.store.writable(WRITES).discard_spools_from(sender).unwrap_or(0);
        self.staging.forget_discarded(&cx.store);
        freed_bytes
    }
}
