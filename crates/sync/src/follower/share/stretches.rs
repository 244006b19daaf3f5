//! A producer's log, cut wherever its holders change. It goes by positions, and sees a fork only once archives have both its sides.

use std::ops::Range;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use crate::follower::Claims;

/// A part of a log that the same archives claim throughout, whether they are live or dark.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Stretch {
    pub positions: Range<u64>,
    /// In order of id.
    pub holders: Vec<MachineId>,
}

/// The runs of each archive that claims anything of a producer, and has not failed our audits.
pub(super) fn claimed(claims: &Claims, producer: MachineId) -> Vec<(MachineId, &[Run])> {
    let believed = claims.claimers_of(producer).filter(|(_, holder)| !holder.is_discounted);
    believed.map(|(archive, holder)| (archive, holder.list.runs(producer))).collect()
}

/// The stretches, in order. A holder that `is_full` may never take a fork's other side, so it is left out where two others have
/// more sides than it has.
pub(super) fn of(claimed: &[(MachineId, &[Run])], is_full: impl Fn(MachineId) -> bool) -> Vec<Stretch> {
    let mut edges = Vec::new();
    for &(archive, runs) in claimed {
        edges.extend(runs.iter().flat_map(|run| [(run.start, true, archive), (run.end, false, archive)]));
    }
    edges.sort_unstable_by_key(|&(position, ..)| position);
    // An archive that has both sides of a fork is in here twice.
    let (mut covering, mut from, mut stretches) = (Vec::new(), 0, Vec::new());
    for (position, is_start, archive) in edges {
        if position > from && !covering.is_empty() {
            stretches.push(Stretch { positions: from..position, holders: holders_in(&covering, &is_full) });
        }
        from = position;
        let place = covering.partition_point(|&other| other < archive);
        if is_start {
            covering.insert(place, archive);
        } else {
            assert_eq!(covering.remove(place), archive, "a have-list has no empty run");
        }
    }
    stretches
}

fn holders_in(covering: &[MachineId], is_full: impl Fn(MachineId) -> bool) -> Vec<MachineId> {
    let mut sides = Vec::from_iter(covering.chunk_by(MachineId::eq).map(<[_]>::len));
    sides.sort_unstable();
    // One archive may lie.
    let known_sides = sides.iter().rev().nth(1).copied().unwrap_or(1);
    let holders = covering.chunk_by(MachineId::eq).filter(|own| own.len() >= known_sides || !is_full(own[0]));
    holders.map(|own| own[0]).collect()
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    #[test]
    fn a_log_is_cut_where_its_holders_change_and_an_archive_counts_once_however_often_it_claims() {
        let run = |at: Range<u64>| Run {
            start: at.start,
            end: at.end,
            base: None,
            tip: BatchId::from_bytes([0; 32]),
        };
        let [a, b] = [1, 2].map(|byte| MachineId::from_bytes([byte; 32]));
        let found = of(&[(b, &[run(0..5), run(0..5)]), (a, &[run(3..8), run(20..21)])], |_| true);
        let expected = [(0..3, vec![b]), (3..5, vec![a, b]), (5..8, vec![a]), (20..21, vec![a])];
        assert_eq!(found, expected.map(|(positions, holders)| Stretch { positions, holders }));

        let (c, both_sides) = (MachineId::from_bytes([3; 32]), [run(0..5), run(0..5)]);
        for (is_full, holders) in [(false, vec![a, b, c]), (true, vec![b, c])] {
            let found = of(&[(a, &[run(0..5)]), (b, &both_sides), (c, &both_sides)], |_| is_full);
            assert_eq!(found, [Stretch { positions: 0..5, holders }]);
        }
    }
}
