//! What admins have said about objects: which batches of a machine that is out are trusted (rule 6),
//! and which objects are retracted.
//!
//! Such a statement counts only where an admission in its place would not be void. So a thief's
//! backdated removal holds, but the thief does not get to say what is trusted.

use std::collections::BTreeMap;

use blindmesh_seal::{MachineId, ObjectId};

use crate::past::Index;
use crate::view::View;
use crate::{Deed, Roster, Standing, Tip, Trust};

#[derive(Default)]
pub(crate) struct Verdicts {
    /// Each trusted run, with the record that says so.
    tips: BTreeMap<MachineId, Vec<(Index, Tip)>>,
    /// The retractions of each object that nothing has undone.
    retractions: BTreeMap<ObjectId, Vec<Index>>,
}

impl Verdicts {
    /// A record overrides only what it had seen, so any order with parents first gives one result.
    pub(crate) fn of(view: &View<'_>) -> Self {
        let mut verdicts = Self::default();
        for (index, record) in view.graph.records().filter(|&(index, _)| view.is_authorised(index)) {
            match record.deed() {
                Deed::Remove { targets } => {
                    targets.iter().for_each(|target| verdicts.replace(view, index, target))
                }
                Deed::Vouch { trusted } | Deed::Restate { trusted, .. } => {
                    trusted.iter().for_each(|trust| verdicts.add(index, trust));
                }
                Deed::Retract { objects } => {
                    objects
                        .iter()
                        .for_each(|&object| verdicts.retractions.entry(object).or_default().push(index));
                }
                Deed::Restore { objects } => {
                    objects.iter().for_each(|object| verdicts.restore(view, index, object))
                }
                Deed::Found { .. } | Deed::Admit { .. } | Deed::Generation { .. } => {}
            }
        }
        verdicts
    }

    fn add(&mut self, record: Index, trust: &Trust) {
        self.tips.entry(trust.machine).or_default().extend(trust.tips.iter().map(|&tip| (record, tip)));
    }

    /// A removal says all that is trusted, so removing a machine again can pull trust back.
    fn replace(&mut self, view: &View<'_>, removal: Index, target: &Trust) {
        if view.standing_removals(target.machine).any(|standing| standing == removal) {
            self.tips
                .entry(target.machine)
                .or_default()
                .retain(|&(earlier, _)| !view.graph.saw(removal, earlier));
            self.add(removal, target);
        }
    }

    fn restore(&mut self, view: &View<'_>, restoration: Index, object: &ObjectId) {
        let Some(retractions) = self.retractions.get_mut(object) else { return };
        retractions.retain(|&retraction| !view.graph.saw(restoration, retraction));
        if retractions.is_empty() {
            self.retractions.remove(object);
        }
    }
}

impl Roster {
    /// `None` for a member, all of whose batches are trusted. Otherwise the runs that are; the rest
    /// is suspect.
    pub fn trusted(&self, producer: MachineId) -> Option<Vec<Tip>> {
        if self.standing(producer) == Standing::Member {
            return None;
        }
        let said = self.state().verdicts.tips.get(&producer).into_iter().flatten();
        let mut tips: Vec<Tip> = said.map(|&(_, tip)| tip).collect();
        tips.sort_unstable();
        tips.dedup();
        Some(tips)
    }

    /// Whether the object is hidden from reads by name.
    pub fn is_retracted(&self, object: &ObjectId) -> bool {
        self.state().verdicts.retractions.contains_key(object)
    }

    /// Every object that is hidden from reads by name.
    pub fn retracted(&self) -> impl Iterator<Item = ObjectId> {
        self.state().verdicts.retractions.keys().copied()
    }
}
