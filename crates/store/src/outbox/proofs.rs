//! Which objects have had three receipts, until the gate has let them go.
//!
//! A proof is an id, since a position may be wrong. What lands beyond a backlog may wait for days, and its ids would fill the
//! memory. So they are *condensed*: their log is read, and the positions at which it has them are kept in their place.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::ObjectId;
use rangemap::RangeSet;

use super::entry::{self, Entry};
use super::view::count;
use super::{DIR, Outbox};
use crate::Result;
use crate::log::{Log, LogName};

/// Ids are condensed once so many have gathered.
const CONDENSED_AT_ONCE: u64 = 1 << 13;
/// These take about 1.5 MB.
const MOST_IDS: u64 = 1 << 15;

#[derive(Default)]
pub struct Proofs {
    ids: BTreeSet<ObjectId>,
    /// Where to look for those. It proves nothing.
    hints: RangeSet<u64>,
    condensed: BTreeMap<LogName, RangeSet<u64>>,
}

impl Proofs {
    pub fn has(&self, log: LogName, entry: &Entry) -> bool {
        self.ids.contains(&entry.item.id)
            || self.condensed.get(&log).is_some_and(|it| it.contains(&entry.position))
    }

    pub fn use_up(&mut self, ids: &[ObjectId]) {
        ids.iter().for_each(|id| _ = self.ids.remove(id));
    }

    pub fn on_passed(&mut self, cursor: u64) {
        Some(0..cursor).filter(|it| !it.is_empty()).into_iter().for_each(|it| self.hints.remove(it));
    }

    pub fn forget(&mut self, log: LogName) {
        self.condensed.remove(&log);
    }

    fn condense(&mut self, log: LogName, Entry { position, item, .. }: &Entry) {
        if self.ids.remove(&item.id) {
            self.condensed.entry(log).or_default().insert(*position..position + 1);
        }
    }
}

impl Outbox {
    /// Says that three receipts have been checked for a batch that names these objects.
    pub fn prove(&self, ids: impl IntoIterator<Item = ObjectId>) {
        self.gate.lock().proofs.ids.extend(ids);
    }

    /// The same, of objects that should be at these positions, so that their proofs can be condensed.
    pub fn prove_at(&self, positions: Range<u64>, ids: impl IntoIterator<Item = ObjectId>) {
        self.prove(ids);
        self.gate.lock().proofs.hints.extend(Some(positions).filter(|it| !it.is_empty()));
    }

    /// How many ids it keeps in memory.
    pub fn proved_ids(&self) -> usize {
        self.gate.lock().proofs.ids.len()
    }

    /// Whether [`condense_proofs`](Self::condense_proofs) has work to do.
    pub fn has_proofs_to_condense(&self) -> bool {
        count(&self.gate.lock().proofs.hints) >= CONDENSED_AT_ONCE
    }

    /// Whether no more should be sent until it has done that.
    pub fn has_too_many_proofs(&self) -> bool {
        count(&self.gate.lock().proofs.hints) > MOST_IDS
    }

    /// Condenses the proofs, if there are many. What cannot be read keeps its id, and holds up nothing. Blocks.
    pub fn condense_proofs(&self) {
        if !self.has_proofs_to_condense() {
            return;
        }
        let hints = self.gate.lock().proofs.hints.clone();
        let logs = self.view.lock().logs_before(u64::MAX);
        let ends = logs.iter().skip(1).map(|next| next.number).chain([u64::MAX]);
        for (&log, end) in logs.iter().zip(ends) {
            if let Some(last) = hints.overlapping(log.number..end).next_back() {
                self.condense_in(log, last.end).ok();
            }
        }
        let mut gate = self.gate.lock();
        hints.into_iter().for_each(|positions| gate.proofs.hints.remove(positions));
    }

    fn condense_in(&self, name: LogName, before: u64) -> Result<()> {
        let Some(len) = self.view.lock().len_of(name) else { return Ok(()) };
        let (log, from) = (Log::open(&*self.disk, DIR, name)?, self.gate.lock().cleared(name));
        for record in log.reader(from.offset, len) {
            let record = record?;
            match (record.kind == entry::OBJECT).then(|| Entry::decode(record.payload)).flatten() {
                Some(entry) if entry.position >= before => break,
                Some(entry) => self.gate.lock().proofs.condense(name, &entry),
                None => {}
            }
        }
        Ok(())
    }
}
