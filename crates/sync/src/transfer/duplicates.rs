//! Taking a very large object from one archive at a time.
//!
//! A copy may take minutes, in which a relay, the relay after a failover, and our own fetch can each begin another.
//! Only the receiver sees them all. So a sender *proposes* first, and is told where to start, or is declined.
//!
//! A relay takes over from whoever was sending, since somebody waits for it. Bytes are unchecked until the last, so a
//! hostile archive can do that too, and then send rubbish or next to nothing. Two rules bound the delay. A sender is
//! given the producer's spool until it has ended or lost it once, and then one of its own, which nobody can take. And a copy keeps others
//! out only while it keeps up [`LEAST_BYTES_PER_S`].

use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{BatchRef, MachineId, ObjectId};
use blindmesh_store::Shelf;

use super::Transfer;
use super::staging::{Place, Staged};
use crate::cx::Cx;
use crate::keys::has_sure_keys;
use crate::limits::RESUME_HINTS;
use crate::news::News;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Contents, Lane, Message};
use crate::{ConnId, Now};

pub(crate) const LEAST_BYTES_PER_S: f64 = 4_000.0;
/// What a copy is allowed for getting started.
const HEAD_START: Duration = Duration::from_secs(10);

/// An object that an archive has proposed, and that we have yet to store.
#[derive(Clone, Copy)]
pub(super) struct Proposed {
    batch: BatchRef,
    /// When it first did.
    since: Now,
    has_had_producers_spool: bool,
    /// Whether it has sent the last byte. Until then a copy is often broken off, by a failover, a relay that is called
    /// off or a request that is withdrawn, and to go on with it is no second turn.
    pub has_ended: bool,
    /// We have taken back the request for it. Its `Abort` may be as slow to come as its bytes were.
    is_withdrawn: bool,
}

impl Transfer {
    pub fn on_propose(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        lane: Lane,
        batch: BatchRef,
        (id, size): (ObjectId, u64),
    ) -> Handled {
        match self.choose_spool(cx, sender, lane, batch, (id, size)) {
            Some(owner) => {
                let (contents, offset) = (Contents::Large { id, size }, self.staging.idle_bytes(owner, id));
                // Of an object that exceeds our room we ask only for the batch, which proves its size.
                let fits = cx.store.is_within_quota(size) || cx.store.may_mend(size);
                let offset = if offset == 0 && !fits { size } else { offset };
                cx.send(sender.conn, &Message::Resume { contents, offset, owner: Some(owner) });
            }
            None => decline(cx, sender.conn, lane, batch),
        }
        Ok(())
    }

    /// We have taken back a request, so its answer must not keep out that of the next archive that we ask.
    pub fn on_withdrawn(&mut self, conn: ConnId, producer: MachineId, positions: &Range<u64>) {
        let Some(inbound) = self.inbound.get_mut(&conn) else { return };
        if let Some(Staged { contents: Contents::Large { id, .. }, .. }) = inbound.lanes[Lane::Bulk as usize]
            && let Some(proposed) = inbound.proposed.get_mut(&id)
        {
            proposed.is_withdrawn |=
                proposed.batch.producer == producer && positions.contains(&proposed.batch.first);
        }
    }

    /// Under whose name a proposed object is to be spooled. `None` if we have it, or are getting it from elsewhere.
    fn choose_spool(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        lane: Lane,
        batch: BatchRef,
        (id, size): (ObjectId, u64),
    ) -> Option<MachineId> {
        // The seal that a receipt needs comes only behind the bodies.
        let lacks_keys = lane != Lane::Bulk
            && matches!(cx.store.batch(&batch).and_then(|it| has_sure_keys(cx, &it)), Ok(false));
        if cx.store.contains(Shelf::Held, &batch) && !lacks_keys
            || self.is_finishing(batch.id)
            || !cx.is_writer(batch.producer)
        {
            return None;
        }
        let rival = self.furthest_copy(cx, id, size);
        let all_proposed = &mut self.inbound.entry(sender.conn).or_default().proposed;
        if all_proposed.len() >= RESUME_HINTS && !all_proposed.contains_key(&id) {
            return Some(sender.id);
        }
        let first = Proposed {
            batch,
            since: cx.now,
            has_had_producers_spool: false,
            has_ended: false,
            is_withdrawn: false,
        };
        let proposed = all_proposed.entry(id).or_insert(first);
        (proposed.batch, proposed.is_withdrawn) = (batch, false);
        if let Some(rival) = rival {
            let waited = (cx.now - proposed.since).saturating_sub(HEAD_START);
            let keeps_up = rival.bytes as f64 >= LEAST_BYTES_PER_S * waited.as_secs_f64();
            let may_take_over = lane != Lane::Bulk
                && !proposed.has_had_producers_spool
                && rival.owner == batch.producer
                && rival.is_from_archive;
            if keeps_up && !may_take_over {
                return None;
            }
        }
        if proposed.has_had_producers_spool && (proposed.has_ended || rival.is_some())
            || self.spooler.is_spoiled(id)
        {
            return Some(sender.id);
        }
        proposed.has_had_producers_spool = true;
        self.stop_copies(cx, id, |staged| staged.producer == batch.producer);
        // A producer that has its receipts stops in mid-upload, and what it sent is worth resuming too.
        self.claim_spool(cx, sender, batch.producer, id);
        Some(batch.producer)
    }

    /// The copy of which most has come, among those whose senders have not gone silent, or been told to stop.
    fn furthest_copy(&self, cx: &Cx, id: ObjectId, size: u64) -> Option<Rival> {
        let (contents, mut rivals) = (Contents::Large { id, size }, Vec::new());
        for (&conn, inbound) in &self.inbound {
            let Some(open) = cx.conns.get(conn) else { continue };
            if inbound.proposed.get(&id).is_some_and(|proposed| proposed.is_withdrawn) {
                continue;
            }
            for staged in inbound.lanes.iter().flatten().filter(|staged| staged.contents == contents) {
                if matches!(staged.place, Place::Spool(_)) && cx.now <= open.heard_at + open.silence_timeout()
                {
                    let is_from_archive = open.is_archive();
                    rivals.push(Rival { bytes: staged.offset, owner: staged.producer, is_from_archive });
                }
            }
        }
        rivals.into_iter().max_by_key(|rival| rival.bytes)
    }

    /// Stops some of the archives that are sending an object, and keeps what they had sent.
    fn stop_copies(&mut self, cx: &mut Cx, id: ObjectId, is_chosen: impl Fn(&Staged) -> bool) {
        for (conn, _) in cx.conns.archives() {
            if self.inbound.get_mut(&conn).and_then(|it| it.spooling(id)).is_some_and(|it| is_chosen(it)) {
                self.stop_copy(cx, conn, id);
            }
        }
    }

    /// Takes no more of an object from a connection. If its sender proposed it, it is told to stop.
    pub(super) fn stop_copy(&mut self, cx: &mut Cx, conn: ConnId, id: ObjectId) {
        let Some(inbound) = self.inbound.get_mut(&conn) else { return };
        let Some(staged) = inbound.spooling(id) else { return };
        let lane = staged.lane;
        let place = std::mem::replace(&mut staged.place, Place::Nowhere);
        self.staging.keep(Staged { place, ..*staged });
        self.call_off(cx, conn, lane, id);
    }

    /// Tells a sender that has proposed an object that the rest of it would be wasted.
    pub(super) fn call_off(&self, cx: &mut Cx, conn: ConnId, lane: Lane, id: ObjectId) {
        if let Some(proposed) = self.inbound.get(&conn).and_then(|it| it.proposed.get(&id)) {
            decline(cx, conn, lane, proposed.batch);
        }
    }

    /// Whether an object has been proposed, so that some archive has it whole.
    pub(super) fn is_proposed(&self, id: ObjectId) -> bool {
        self.inbound.values().any(|inbound| inbound.proposed.contains_key(&id))
    }

    /// An object is whole, so any other copy has lost the race.
    pub(super) fn end_race(&mut self, cx: &mut Cx, id: ObjectId) {
        self.stop_copies(cx, id, |_| true);
        for inbound in self.inbound.values_mut() {
            inbound.proposed.remove(&id);
        }
    }
}

/// A copy that is arriving.
#[derive(Clone, Copy)]
struct Rival {
    bytes: u64,
    owner: MachineId,
    is_from_archive: bool,
}

fn decline(cx: &mut Cx, conn: ConnId, lane: Lane, batch: BatchRef) {
    cx.send(conn, &Message::Decline { batch: batch.id, takes_others: true });
    if lane == Lane::Bulk {
        cx.tell(News::Declined { conn, producer: batch.producer });
        cx.tell(News::Coming { conn, batch });
    }
}
