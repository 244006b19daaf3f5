//! The deltas that have their receipts, and whose bases the archives have yet to show. Positions are those of the outboxes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::{Awaited, Draft};
use blindmesh_store::Outboxes;
use minicbor::{Decode, Encode};

use super::Owed;
use crate::Lack;
use crate::publisher::outbox::ShiftedOutbox;

const RECALL_BYTES: usize = 256 << 10;
/// Beyond these, the oldest orphans that a user has been told of are forgotten.
const MOST_ORPHANS: usize = 4096;

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Deltas {
    /// Each set of such bases, with the deltas that rest on it.
    #[n(0)] resting: BTreeMap<Vec<u64>, BTreeSet<u64>>,
    /// Those that rest on a base which has been given up, each with whether a user has been told.
    #[n(1)] orphans: BTreeMap<u64, bool>,
}

impl Deltas {
    /// Takes up the deltas at these positions of a log, which landed just before a crash. The outbox still has them.
    pub fn recall(&mut self, outbox: &ShiftedOutbox, positions: Range<u64>) {
        let mut from = positions.start.max(outbox.cursor().position);
        while from < positions.end
            && let Ok(Some(cut)) = outbox.cut(from, RECALL_BYTES)
        {
            from = cut.positions().end;
            for (position, awaited) in deltas_in(outbox, &cut.ending_by(positions.end).draft) {
                self.add(awaited.bases.clone(), position);
            }
        }
    }

    pub fn lacks(&self, outboxes: &Outboxes) -> impl Iterator<Item = (Range<u64>, Lack)> {
        let resting = self.resting.iter().flat_map(|(bases, deltas)| {
            let lack = if are_sent(bases, outboxes) { Lack::Unfounded } else { Lack::Unsent };
            deltas.iter().map(move |&delta| (delta, lack))
        });
        resting
            .chain(self.orphans.keys().map(|&it| (it, Lack::Orphaned)))
            .map(|(it, lack)| (it..it + 1, lack))
    }

    fn add(&mut self, bases: Vec<u64>, delta: u64) {
        if !bases.is_empty() {
            self.resting.entry(bases).or_default().insert(delta);
        }
    }

    /// Has the deltas that `is_meant` picks wait no longer for the bases that `is_shown` picks.
    fn strike(&mut self, is_shown: impl Fn(&u64) -> bool, is_meant: impl Fn(u64) -> bool) {
        for (bases, deltas) in
            Vec::from_iter(self.resting.extract_if(.., |bases, _| bases.iter().any(&is_shown)))
        {
            let rest = Vec::from_iter(bases.iter().copied().filter(|base| !is_shown(base)));
            deltas.into_iter().for_each(|it| self.add(if is_meant(it) { &rest } else { &bases }.clone(), it));
        }
    }
}

impl Owed {
    /// Receipts from before this say no more of a base than that it once arrived.
    pub fn on_new_session(&mut self) {
        self.fresh.clear();
    }

    /// A base that goes along with its delta, or after it, is shown by its own receipts.
    pub fn on_receipts(&mut self, outbox: &ShiftedOutbox, draft: &Draft) {
        let first = outbox.to_outbox(draft.first);
        let positions = first..first + draft.items.len() as u64;
        self.now.deltas.strike(|base| positions.contains(base), |_| true);
        self.fresh.extend(Some(positions).filter(|it| !it.is_empty()));
        for (position, Awaited { bases, first_unsent }) in deltas_in(outbox, draft) {
            let is_shown = |base: &u64| {
                first_unsent.is_some_and(|first| (first..position).contains(base))
                    && self.fresh.contains(base)
            };
            self.now.deltas.add(bases.iter().copied().filter(|base| !is_shown(base)).collect(), position);
        }
        self.has_changed = true;
    }

    pub fn deltas(&self) -> impl Iterator<Item = u64> {
        self.now.deltas.resting.values().flatten().copied()
    }

    /// Those that wait for any of these bases.
    pub fn deltas_on(&self, bases: &BTreeSet<u64>) -> impl Iterator<Item = u64> {
        let resting =
            self.now.deltas.resting.iter().filter(|(its, _)| its.iter().any(|it| bases.contains(it)));
        resting.flat_map(|(_, deltas)| deltas).copied()
    }

    pub fn bases(&self) -> impl Iterator<Item = u64> {
        self.now.deltas.resting.keys().flatten().copied()
    }

    /// The bases of the deltas that this picks, unless one of a delta's has yet to be sent.
    pub fn bases_to_ask(&self, outboxes: &Outboxes, is_picked: impl Fn(u64) -> bool) -> BTreeSet<u64> {
        let picked =
            self.now.deltas.resting.iter().filter(|(_, deltas)| deltas.iter().any(|&it| is_picked(it)));
        picked.map(|(bases, _)| bases).filter(|bases| are_sent(bases, outboxes)).flatten().copied().collect()
    }

    pub fn on_bases_shown(&mut self, bases: &[u64], deltas: &BTreeSet<u64>) {
        self.now.deltas.strike(|base| bases.contains(base), |delta| deltas.contains(&delta));
        self.has_changed = true;
    }

    pub fn on_base_lost(&mut self, base: u64) {
        let Deltas { resting, orphans } = &mut self.now.deltas;
        let bereft = resting.extract_if(.., |bases, _| bases.contains(&base));
        orphans.extend(bereft.flat_map(|(_, deltas)| deltas).map(|delta| (delta, false)));
        self.has_changed = true;
    }

    pub fn is_orphan(&self, delta: u64) -> bool {
        self.now.deltas.orphans.contains_key(&delta)
    }

    /// Counts those that this picks, and that no user has been told of yet.
    pub fn take_orphans(&mut self, is_picked: impl Fn(u64) -> bool) -> u64 {
        let orphans = &mut self.now.deltas.orphans;
        let surplus = orphans.len().saturating_sub(MOST_ORPHANS);
        orphans.extract_if(.., |_, is_told| *is_told).take(surplus).for_each(drop);
        let untold = orphans.iter_mut().filter(|(delta, is_told)| !**is_told && is_picked(**delta));
        let count = untold.map(|(_, is_told)| *is_told = true).count() as u64;
        self.has_changed = true;
        count
    }
}

fn deltas_in<'a>(
    outbox: &ShiftedOutbox,
    draft: &'a Draft,
) -> impl Iterator<Item = (u64, &'a Awaited)> + use<'a> {
    let awaits = BTreeMap::from_iter(draft.awaits.iter().map(|(id, awaited)| (id, awaited)));
    (outbox.to_outbox(draft.first)..)
        .zip(&draft.items)
        .filter_map(move |(at, item)| Some((at, *awaits.get(&item.id)?)))
}

/// Whether none of these is still to leave its outbox.
fn are_sent(bases: &[u64], outboxes: &Outboxes) -> bool {
    let is_sent = |&base: &u64| {
        outboxes.at(base).is_none_or(|it| base < it.cursor().position && !it.is_in_doubt(base..base + 1))
    };
    bases.iter().all(is_sent)
}
