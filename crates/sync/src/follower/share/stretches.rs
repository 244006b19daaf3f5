//! A producer's log, cut wherever its holders change. It goes by positions, but for the forks that holders have told of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_seal::{BatchId, MachineId};
use blindmesh_store::Run;

use crate::follower::Claims;
use crate::wire::Divergence;

/// An archive that claims more runs than this at one position is taken to have every side. That bounds the work.
const MOST_SIDES: usize = 4;

/// An archive, and the tip of one of its runs.
pub(in crate::follower) type Claim = (MachineId, BatchId);

/// A part of a log that the same archives claim throughout, whether they are live or dark. Each side of a fork is one.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::follower) struct Stretch {
    pub positions: Range<u64>,
    /// In order of id.
    pub holders: Vec<MachineId>,
    /// If another stretch has the same positions, the claims that are of this side.
    pub side: Option<Vec<Claim>>,
}

impl Stretch {
    /// The holders that it can be fetched from.
    pub fn sources(&self) -> impl Iterator<Item = MachineId> {
        let is_of_side =
            |holder: &MachineId| self.side.iter().all(|side| side.iter().any(|it| it.0 == *holder));
        self.holders.iter().copied().filter(is_of_side)
    }
}

/// A producer's stretches, in order, by the claims of all archives but those that have failed our audits.
pub(in crate::follower) fn of(claims: &Claims, producer: MachineId) -> Vec<Stretch> {
    let believed = claims.claimers_of(producer).filter(|(_, holder)| holder.is_believed());
    cut(believed.map(|(archive, it)| (archive, it.list.runs(producer), it.divergences(producer))))
}

enum Edge {
    Start(Claim),
    End(Claim),
    OfFork,
}

fn cut<'a>(claimed: impl IntoIterator<Item = (MachineId, &'a [Run], &'a [Divergence])>) -> Vec<Stretch> {
    let (mut edges, mut told) = (Vec::new(), Vec::new());
    for (archive, runs, divergences) in claimed {
        for run in runs {
            edges.extend([
                (run.start, Edge::Start((archive, run.tip))),
                (run.end, Edge::End((archive, run.tip))),
            ]);
        }
        for (it, own) in divergences.iter().filter_map(|it| Some((it, it.own_among(runs)?))) {
            edges.extend([(it.start, Edge::OfFork), (it.end, Edge::OfFork)]);
            told.push((it.positions(), ((archive, own.tip), it.other)));
        }
    }
    edges.sort_unstable_by_key(|&(position, _)| position);
    let (mut covering, mut from, mut stretches) = (Vec::new(), 0, Vec::new());
    for (position, edge) in edges {
        if position > from && !covering.is_empty() {
            let apart = told.iter().filter(|(positions, _)| positions.contains(&from)).map(|&(_, pair)| pair);
            add_sides(&mut stretches, from..position, &covering, &apart.collect());
        }
        from = position;
        match edge {
            Edge::Start(claim) => covering.insert(covering.partition_point(|&it| it < claim), claim),
            Edge::End(claim) => {
                covering.remove(covering.binary_search(&claim).expect("a have-list has no empty run"));
            }
            Edge::OfFork => {}
        }
    }
    stretches
}

/// An archive holds a claim's objects unless each of its own runs is `apart` from that claim, by the word of either of the two.
/// So a liar takes no honest copy away from an honest claim.
fn add_sides(
    stretches: &mut Vec<Stretch>,
    positions: Range<u64>,
    covering: &[Claim],
    apart: &BTreeSet<(Claim, BatchId)>,
) {
    let by_archive = || covering.chunk_by(|a, b| a.0 == b.0);
    let holders_of = |claim: Claim| {
        let is_apart =
            |&other: &Claim| apart.contains(&(claim, other.1)) || apart.contains(&(other, claim.1));
        let has_it =
            |own: &&[Claim]| own[0].0 == claim.0 || own.len() > MOST_SIDES || !own.iter().all(is_apart);
        Vec::from_iter(by_archive().filter(has_it).map(|own| own[0].0))
    };
    let (mut sides, mut known) = (BTreeMap::<_, Vec<Claim>>::new(), BTreeMap::new());
    for &claim in by_archive().filter(|own| !apart.is_empty() && own.len() <= MOST_SIDES).flatten() {
        // Those that have told nothing of a tip have the same holders.
        let teller = apart.iter().any(|&(own, _)| own == claim).then_some(claim.0);
        let holders = known.entry((teller, claim.1)).or_insert_with(|| holders_of(claim));
        sides.entry(holders.clone()).or_default().push(claim);
    }
    if sides.len() > 1 {
        let side = |(holders, claims)| Stretch { positions: positions.clone(), holders, side: Some(claims) };
        stretches.extend(sides.into_iter().map(side));
    } else {
        stretches.push(Stretch {
            positions,
            holders: by_archive().map(|own| own[0].0).collect(),
            side: None,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(at: Range<u64>, tip: u8) -> Run {
        Run { start: at.start, end: at.end, base: None, tip: BatchId::from_bytes([tip; 32]) }
    }

    fn holders(claimed: &[(u8, &[Run], &[Divergence])]) -> Vec<(Range<u64>, Vec<u8>)> {
        let found =
            cut(claimed.iter().map(|&(byte, runs, told)| (MachineId::from_bytes([byte; 32]), runs, told)));
        found
            .into_iter()
            .map(|it| (it.positions, it.holders.iter().map(|id| id.as_bytes()[0]).collect()))
            .collect()
    }

    #[test]
    fn a_log_is_cut_where_its_holders_change_and_an_archive_counts_once_however_often_it_claims() {
        let found =
            holders(&[(2, &[run(0..5, 0), run(0..5, 0)], &[]), (1, &[run(3..8, 0), run(20..21, 0)], &[])]);
        assert_eq!(found, [(0..3, vec![2]), (3..5, vec![1, 2]), (5..8, vec![1]), (20..21, vec![1])]);
    }

    #[test]
    fn each_side_of_a_fork_has_its_own_holders_even_once_the_tellers_run_has_grown() {
        let (short, long) = (run(0..5, 1), run(0..8, 2));
        let told = [Divergence { own: run(0..7, 3), other: short.tip, start: 3, end: 5 }];
        let found = holders(&[(1, &[short], &[]), (2, &[long], &told), (3, &[short, long], &told)]);
        assert_eq!(
            found,
            [(0..3, vec![1, 2, 3]), (3..5, vec![1, 3]), (3..5, vec![2, 3]), (5..8, vec![2, 3])]
        );
    }

    #[test]
    fn a_made_up_fork_takes_only_the_liars_own_copy_from_the_others() {
        let (behind, ahead) = (run(0..5, 1), run(0..8, 2));
        let lie = [Divergence { own: ahead, other: behind.tip, start: 0, end: 5 }];
        let found = holders(&[(1, &[behind], &[]), (2, &[ahead], &[]), (3, &[ahead], &lie)]);
        assert_eq!(found[..2], [(0..5, vec![1, 2]), (0..5, vec![1, 2, 3])]);
    }
}
