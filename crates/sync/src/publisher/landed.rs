//! The replicated front of the log. The store gets a copy of it, and then the outbox lets it go.

use std::ops::Range;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, Capsule, CapsuleId, MachineId};
use blindmesh_store::{Bodies, CutBodies, Outbox, OutboxCursor, Result, Run, Shelf, Store, WriteNumber};
use rangemap::RangeSet;

use super::WRITES;
use super::flight::Flight;
use crate::Keep;
use crate::cx::Cx;
use crate::statement::VerifiedReceipt;

/// What the store had of ours when this gateway was first known not to follow archives. Earlier builds left no such file.
const FETCHED_FILE: &str = "may-be-fetched";

#[derive(Default)]
pub(super) struct Landed {
    /// All before this is replicated.
    cursor: OutboxCursor,
    /// When the cursor last moved, or a stray or an account landed, by the engine's counter.
    number: u64,
    /// The store has all before the cursor once this write is durable.
    stored_at: WriteNumber,
    /// The outbox has let go of all before this position.
    released: u64,
    is_releasing: bool,
}

/// The capsules of the last batch that was replicated, and the archives that signed for it.
#[derive(Default)]
pub(super) struct LastHolders {
    capsules: Vec<CapsuleId>,
    holders: Vec<MachineId>,
}

impl LastHolders {
    pub fn of(flight: &Flight) -> Self {
        let capsules = flight.batch().into_iter().flat_map(|batch| batch.capsules()).collect();
        Self { capsules, holders: flight.receipts().iter().map(VerifiedReceipt::signer).collect() }
    }

    /// The capsules that an archive is known to have. In a storm the others get them late, and would find
    /// that out only at the end of a batch.
    pub fn capsules_at(&self, archive: MachineId) -> &[CapsuleId] {
        if self.holders.contains(&archive) { &self.capsules } else { &[] }
    }
}

impl Landed {
    pub fn at(cursor: OutboxCursor) -> Self {
        Self { cursor, released: cursor.position, ..Self::default() }
    }

    pub fn cursor(&self) -> OutboxCursor {
        self.cursor
    }

    /// If all before `position` is out of the outbox, when the last batch landed. If not, hurries that.
    pub fn through(&self, cx: &mut Cx, position: u64) -> Option<u64> {
        if (self.released + 1..=self.cursor.position).contains(&position) {
            cx.commit_now();
        }
        (self.released >= position).then_some(self.number)
    }

    /// Copies a flight that is replicated to the store.
    pub fn keep(&mut self, cx: &mut Cx, flight: Flight) {
        if !flight.has_range() {
            self.number = cx.next_number();
        }
        // With a stolen laptop, a seal would open this gateway's past, so only each log's latest are kept, in memory.
        // They can still mend an archive while those batches have yet to spread.
        let is_kept = |capsule: &&Capsule| cx.role == Role::Gateway && may_keep_seal(cx.roster, capsule);
        if !flight.is_account() {
            let seals = flight.capsules().filter(is_kept).cloned().collect();
            cx.store.writable(WRITES).remember_seals(flight.log(), seals);
        }
        if let Err(error) = keep_copy(cx.store.writable(WRITES), flight) {
            tracing::warn!(%error, "this machine could not keep its own copy of some data; three archives have it");
        }
        cx.commit_soon();
    }

    /// All before `cursor` is replicated, and has been kept.
    pub fn move_to(&mut self, cx: &mut Cx, cursor: OutboxCursor) {
        if cursor.position > self.cursor.position {
            (self.cursor, self.stored_at, self.number) = (cursor, cx.store.written(), cx.next_number());
            cx.commit_soon();
        }
    }

    /// Positions have become greater `by` this much, and the next object follows `prev`.
    pub fn shift(&mut self, by: i64, prev: Option<BatchId>) {
        self.cursor = OutboxCursor { position: self.cursor.position.saturating_add_signed(by), prev };
        self.released = self.released.saturating_add_signed(by);
    }

    pub fn is_unreleased(&self) -> bool {
        self.released < self.cursor.position
    }

    /// What the outbox is to let go of now, if it has that or its proofs to see to. A store that can take no copy is not waited for.
    pub fn begin_release(&mut self, store: &Store, outbox: &Outbox) -> Option<OutboxCursor> {
        // The store may have yet to link to a large file of the outbox.
        let is_full = store.is_full() && store.queued_bytes() == 0;
        let is_stored = self.stored_at <= store.durable() || store.is_failed() || is_full;
        if !is_stored || self.is_releasing || !self.is_unreleased() && !outbox.has_proofs_to_condense() {
            return None;
        }
        self.is_releasing = true;
        Some(self.cursor)
    }

    pub fn on_released(&mut self, cursor: OutboxCursor) {
        (self.released, self.is_releasing) = (cursor.position.max(self.released), false);
    }
}

/// The positions at which a batch of ours in the store may have been fetched from an archive, and so have had fewer
/// than three receipts. Any other came there by landing.
pub(super) fn may_be_fetched(cx: &mut Cx) -> RangeSet<u64> {
    let all = RangeSet::from_iter(Some(0..u64::MAX));
    if cx.role != Role::Gateway {
        return all;
    }
    let noted: Option<Vec<Range<u64>>> = cx.load_state(FETCHED_FILE);
    let stored = || cx.store.runs(Shelf::Listed, cx.me()).iter().map(Run::positions).collect();
    let is_known = cx.config.keep == Keep::Own && (noted.is_some() || !cx.store.is_indexing());
    let fetched = is_known.then(|| noted.unwrap_or_else(stored));
    cx.save_state_if_changed(FETCHED_FILE, &fetched);
    fetched.map_or(all, |spans| spans.into_iter().filter(|it| !it.is_empty()).collect())
}

/// The removal of an archive or a gateway leaves a seal as safe as it was, and is just when it may be needed.
pub(super) fn may_keep_seal(roster: &Roster, capsule: &Capsule) -> bool {
    roster.is_usable(capsule) || !roster.was_open_to_those_out(capsule, &[])
}

fn keep_copy(store: &mut Store, flight: Flight) -> Result<()> {
    flight.capsules().try_for_each(|capsule| store.put_capsule(capsule))?;
    let Some(signed) = flight.signed else { return Ok(()) };
    let bodies = match flight.cut.bodies {
        // An adopted batch may have more objects than this flight. It is then only listed.
        CutBodies::Small(bytes) => signed.batch.check_bodies(bytes).map_or(Bodies::Absent, Bodies::Small),
        CutBodies::Large(file) => Bodies::Large(file.into_verified()),
    };
    store.put(&signed.batch, bodies).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{GATEWAYS, Kit, Sample};

    #[test]
    fn what_a_store_had_while_it_kept_everything_is_never_taken_to_have_landed() {
        let mut kit = Kit::new(GATEWAYS[0]);
        let batch = Sample::new(GATEWAYS[0], 0, 10).batch;
        for (keep, is_trusted) in
            [(Keep::Own, true), (Keep::All, false), (Keep::Own, false), (Keep::Own, false)]
        {
            kit.config.keep = keep;
            assert_eq!(!may_be_fetched(&mut kit.cx()).contains(&batch.first()), is_trusted);
            kit.store.put(&batch, Bodies::Absent).unwrap();
            kit.store.commit().unwrap();
        }
        assert!(!may_be_fetched(&mut kit.cx()).contains(&batch.end()));
    }
}
