//! Who may have sealed straight to analysts that are all gone or going.
//!
//! A producer does so only while it knows of a removal, and of no generation since. It then names each analyst that it
//! knows of. So only a removal that had seen none of those who stay can lead to a seal which none of them opens.

use blindmesh_seal::{Heads, MachineId};

use crate::graph::Graph;
use crate::past::{Index, Past};
use crate::{Deed, Roster};

/// Seals may have been made that none of some analysts opens. This tells who can make no more of them.
pub struct StrandedSeals<'a> {
    graph: &'a Graph,
    /// A roster with any of these records names one who stays, or has a generation to seal to.
    ends: Past,
}

impl StrandedSeals<'_> {
    /// Whether a producer that has shown these heads makes none from then on.
    pub fn are_over_at(&self, heads: &Heads) -> bool {
        self.graph.closure_of(heads.iter()).is_ok_and(|seen| seen.overlaps(&self.ends))
    }

    /// Whether a producer never made any, since its ticket came too late.
    pub fn were_over_before(&self, producer: MachineId) -> bool {
        let is_late =
            |admission| self.ends.contains(admission) || self.graph.past(admission).overlaps(&self.ends);
        self.graph.grants_to(producer).all(|grant| is_late(grant.record()))
    }
}

impl Roster {
    /// `None` if every seal that can have been made straight to analysts names one of those `staying`.
    pub fn stranded_seals(&self, staying: &[MachineId]) -> Option<StrandedSeals<'_>> {
        let graph = self.graph();
        // One that was ever removed, or whose admitter's removal had not seen it, is out in some producers' eyes.
        let never_out = staying.iter().filter(|&&analyst| graph.removals_of(analyst).next().is_none());
        let is_never_void =
            |&it: &Index| graph.removals_of(graph.record(it).author()).all(|removal| graph.saw(removal, it));
        let admissions = never_out.flat_map(|&analyst| graph.grants_to(analyst).map(|grant| grant.record()));
        let admissions = Past::from_iter(admissions.filter(is_never_void));

        let removals = graph.targets().flat_map(|target| {
            graph.removals_of(target).filter(move |&it| graph.ends_generations(graph.record(it), target))
        });
        let barriers = removals.chain(graph.restatements.iter().copied());
        let names_one = |it| admissions.contains(it) || graph.past(it).overlaps(&admissions);
        let unaware = Vec::from_iter(barriers.filter(|&it| !names_one(it)));
        if unaware.is_empty() {
            return None;
        }
        let generations = graph.records().filter(|(_, it)| matches!(it.deed(), Deed::Generation { .. }));
        let later =
            generations.map(|(index, _)| index).filter(|&it| unaware.iter().all(|&b| graph.saw(it, b)));
        let mut ends = Past::from_iter(later);
        ends.extend(&admissions);
        Some(StrandedSeals { graph, ends })
    }
}
