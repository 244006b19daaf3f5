//! An analyst's proof that a rewrap has ended.
//!
//! A capsule whose holders are all dark is on nobody's list, and after a restart no archive remembers that they hold it. Only its
//! announcement tells of it. So the archives that have nothing left to rewrap must hold all that a certain read finds announced.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{GenerationId, MachineId};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::Keys;
use super::report::round;
use crate::Now;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::news::News;
use crate::quorum::Announced;

/// The pause after a read that was not certain.
const RETRY: Duration = Duration::from_secs(2);

/// The read of all announcements, which must begin after the generation is known.
pub(super) enum Reading {
    NotBefore(Now),
    UnderWay(GenerationId),
    Certain(GenerationId, Vec<(MachineId, Announced)>),
}

impl Default for Reading {
    fn default() -> Self {
        Self::NotBefore(Now::ZERO)
    }
}

impl Keys {
    /// The generation to which this analyst has yet to see everything rewrapped.
    fn unfinished_generation(&self, cx: &Cx) -> Option<GenerationId> {
        let generation = round(cx).filter(|&it| self.ended != Some(it))?;
        (cx.role == Role::Analyst && self.has_stale_generation(cx)).then_some(generation)
    }

    pub(super) fn ask_what_is_announced(&mut self, cx: &mut Cx) {
        let Some(generation) = self.unfinished_generation(cx) else { return };
        let is_due = match self.reading {
            Reading::NotBefore(at) => at <= cx.now,
            Reading::UnderWay(_) => false,
            Reading::Certain(under, _) => under != generation,
        };
        if is_due && !self.rewrap_reports(cx).is_empty() {
            self.reading = Reading::UnderWay(generation);
            cx.tell(News::ReadForRewrap);
        }
    }

    /// The outcome of [`News::ReadForRewrap`]: `None` if too few archives answered.
    pub fn on_announcements_read(&mut self, cx: &mut Cx, announced: Option<Vec<(MachineId, Announced)>>) {
        self.reading = match (&self.reading, announced) {
            (&Reading::UnderWay(generation), Some(announced)) => Reading::Certain(generation, announced),
            _ => Reading::NotBefore(cx.now + RETRY),
        };
    }

    pub(super) fn note_if_ended(&mut self, cx: &mut Cx, claims: &Claims) {
        let Some(generation) = self.unfinished_generation(cx) else { return };
        self.ask_what_is_announced(cx);
        let reports = self.rewrap_reports(cx);
        let has_lists = reports.iter().any(|&(archive, _)| claims.counts(archive));
        if !has_lists || reports.iter().any(|(_, report)| report.to_rewrap > 0) {
            return;
        }
        let finished = BTreeSet::from_iter(reports.into_iter().map(|(archive, _)| archive));
        let is_unheard = |archive| cx.roster.member(archive).is_some() && !finished.contains(&archive);
        let rewrapped = |producer| {
            RangeSet::from_iter(finished.iter().flat_map(|&it| claims.runs(it, producer)).map(Run::positions))
        };
        let covers = |rewrapped: &RangeSet<u64>, run: &Run| rewrapped.gaps(&run.positions()).next().is_none();
        let has_all_announced = match &self.reading {
            // What its own holders no longer have is lost, and has no seal left to erase.
            Reading::Certain(under, announced) if *under == generation => announced
                .iter()
                .filter(|(_, it)| it.holders.into_iter().any(is_unheard))
                .all(|(producer, it)| covers(&rewrapped(*producer), &it.run)),
            _ => !cx.roster.archives().any(|archive| is_unheard(archive.id)),
        };
        let has_all_claimed = |producer| {
            let rewrapped = rewrapped(producer);
            claims.believed_runs(producer).all(|run| covers(&rewrapped, run))
        };
        if has_all_announced && cx.roster.machines().all(|machine| has_all_claimed(machine.id)) {
            (self.ended, self.reading) = (Some(generation), Reading::default());
            self.note_access(cx);
        }
    }
}
