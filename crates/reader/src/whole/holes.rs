//! Holes in a producer's log, and what each means.
//!
//! A gateway sends its newest objects first, in a batch that names the one before it, which is yet to come.
//! After objects that rotted in its outbox there is no such batch to name. So the batch after a hole says
//! whether the hole is backlog or a loss.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf, Store};

use super::{Absence, Absent, Doubt};
use crate::{Reader, Result};

/// No outbox numbers this many objects. Each starts at a random one of 2^62 positions, so two positions that
/// are closer than this are one outbox's, but for a chance in a billion.
pub(super) const ONE_OUTBOX: u64 = 1 << 31;

/// The store's file of the losses that this machine's operator knows of.
const WRITTEN_OFF_FILE: &str = "holes-written-off";

/// Positions of one outbox that no run covers, though a later one does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub positions: Range<u64>,
    /// Whether its producer went on without them, and so will never send them.
    pub is_loss: bool,
}

/// Each loss, by its producer and the position after it.
type WrittenOff = BTreeSet<(MachineId, u64)>;

/// The holes between runs that are in order of their starts.
pub(crate) fn holes_in(runs: &[Run]) -> impl Iterator<Item = Hole> {
    let mut reached: Option<u64> = None;
    runs.iter().filter_map(move |run| {
        let before = reached.replace(run.end.max(reached.unwrap_or(0)))?;
        let is_hole = before < run.start && run.start - before < ONE_OUTBOX;
        is_hole.then(|| Hole { positions: before..run.start, is_loss: run.base.is_none() })
    })
}

impl Reader {
    pub(super) fn holes(&self, producers: &BTreeSet<MachineId>) -> Vec<Doubt> {
        let holed: Vec<_> = self.0.host.with_engine(|engine, _| {
            let store = &*engine.store();
            let runs = producers.iter().map(|&producer| (producer, store.runs(Shelf::Listed, producer)));
            runs.filter(|(_, runs)| holes_in(runs).next().is_some())
                .map(|(id, runs)| (id, runs.to_vec()))
                .collect()
        });
        if holed.is_empty() {
            return Vec::new();
        }
        let (roster, mut doubts) = (self.0.host.roster(), Vec::new());
        let written_off = self.0.host.with_engine(|engine, _| written_off(engine.store()));
        for (producer, runs) in holed {
            // No archive takes any more from a machine that is out.
            let is_out = roster.member(producer).is_none();
            let why = |hole: &Hole| match hole.is_loss || is_out {
                false => Absence::OnTheirWay,
                true if written_off.contains(&(producer, hole.positions.end)) => Absence::WrittenOff,
                true => Absence::Lost,
            };
            for kind in [Absence::Lost, Absence::WrittenOff, Absence::OnTheirWay] {
                let mut absent = Absent::new(&roster, producer, kind.clone());
                holes_in(&runs).filter(|hole| why(hole) == kind).for_each(|hole| absent.add(hole.positions));
                doubts.extend(absent.located_in(&runs).into_doubt());
            }
        }
        doubts
    }

    /// Lets the losses so far only warn, and no longer stop a read. Returns how many objects that writes off.
    pub fn write_off(&self) -> Result<u64> {
        self.0.intake.rotten.lock().clear();
        let roster = self.0.host.roster();
        self.0.host.with_engine(|engine, _| {
            let store = engine.store();
            let (mut known, mut objects) = (written_off(store), 0);
            for producer in store.producers() {
                let losses = holes_in(store.runs(Shelf::Listed, producer))
                    .filter(|hole| hole.is_loss || roster.member(producer).is_none());
                let fresh = losses.filter(|hole| known.insert((producer, hole.positions.end)));
                objects += fresh.map(|hole| hole.positions.end - hole.positions.start).sum::<u64>();
            }
            if objects > 0 {
                store
                    .save_file(WRITTEN_OFF_FILE, &minicbor::to_vec(known).expect("a Vec takes any write"))?;
            }
            Ok(objects)
        })
    }
}

/// A file that cannot be read only makes the losses stop reads again.
fn written_off(store: &Store) -> WrittenOff {
    let saved = store.load_file(WRITTEN_OFF_FILE).ok().flatten();
    saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    const SOME: Option<BatchId> = Some(BatchId::from_bytes([1; 32]));

    fn holes(runs: &[(Range<u64>, Option<BatchId>)]) -> Vec<(Range<u64>, bool)> {
        let tip = BatchId::from_bytes([2; 32]);
        let runs: Vec<_> =
            runs.iter().map(|(at, base)| Run { start: at.start, end: at.end, base: *base, tip }).collect();
        holes_in(&runs).map(|hole| (hole.positions, hole.is_loss)).collect()
    }

    #[test]
    fn the_batch_after_a_hole_says_whether_it_is_backlog_or_a_loss() {
        assert_eq!(holes(&[(0..5, None), (8..9, SOME), (11..12, None)]), [(5..8, false), (9..11, true)]);
    }

    #[test]
    fn a_new_outbox_a_fork_and_a_forgotten_link_leave_no_hole() {
        assert_eq!(holes(&[(0..5, None), (1 << 50..1 << 51, None)]), []);
        assert_eq!(holes(&[(0..5, None), (5..20, SOME), (5..7, SOME), (9..10, None), (20..21, None)]), []);
    }
}
