//! The lists for which an archive has caught up.
//!
//! A certain read has all that was announced while its lists were live. It proves nothing of a list that had taken their
//! place already, as one can behind the back of an archive that was forced out, or of a mesh of under three. So an archive
//! is sure only for the lists in which it read, and for any whose hand-over it has since seen to be unfinished.

use std::collections::BTreeMap;

use blindmesh_seal::{Heads, MachineId};

use super::Certainty;
use crate::wire::Stage;

/// Only a read that passed can make one.
pub(super) struct Proof {
    /// `None` stands for the archives of a mesh that has too few for a list.
    lists: Vec<Option<Heads>>,
    /// Each archive's latest vote that was cast since the read: from which list, and to which.
    votes: BTreeMap<MachineId, (Heads, Heads)>,
}

impl Proof {
    /// For a read that has just ended at this stage.
    pub fn of(certainty: Certainty, stage: &Stage) -> Option<Self> {
        let lists = stage.proposed.iter().cloned().map(Some).chain([stage.completed.clone()]).collect();
        (certainty > Certainty::Uncertain).then_some(Self { lists, votes: BTreeMap::new() })
    }

    pub fn holds_at(&self, stage: &Stage) -> bool {
        self.lists.contains(&stage.completed)
    }

    /// An archive at this stage has only now voted to complete a list.
    pub fn on_vote(&mut self, voter: MachineId, stage: &Stage, list: &Heads) {
        self.votes.extend(stage.completed.clone().map(|from| (voter, (from, list.clone()))));
    }

    /// Carries the proof over to the list that is now completed, if it can be.
    pub fn follow(&mut self, stage: &Stage) {
        let leads_there = |(from, to): &(Heads, Heads)| {
            stage.completed.as_ref() == Some(to) && self.lists.iter().flatten().any(|it| it == from)
        };
        if !self.holds_at(stage) && self.votes.values().any(leads_there) {
            self.lists = vec![stage.completed.clone()];
        }
    }
}
