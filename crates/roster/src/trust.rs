//! What admins have said about objects: which batches of a machine that is out are trusted (rule 6),
//! which objects are retracted, and how much each producer may send.
//!
//! Such a statement counts only where an admission in its place would not be void. So a thief's
//! backdated removal holds, but the thief does not get to say what is trusted.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use blindmesh_seal::{MachineId, ObjectId};

use crate::limits::DEFAULT_MONTHLY_BYTES;
use crate::past::Index;
use crate::view::View;
use crate::{Deed, Roster, Standing, Tip, Trust};

#[derive(Default)]
pub(crate) struct Verdicts {
    /// Each trusted run, with the record that says so.
    tips: BTreeMap<MachineId, Vec<(Index, Tip)>>,
    /// In order. There may be hundreds of thousands, and only a reader asks, so they are found then.
    retracted: OnceLock<Vec<ObjectId>>,
    /// Each producer's own allowance, and under `None` that of the rest, with the record that sets it.
    allowances: BTreeMap<Option<MachineId>, (Index, u64)>,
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
                // A thief's allowances end with its removal.
                Deed::Allow { producers, monthly_bytes } if view.has_authority(record.author()) => {
                    let whom =
                        producers.iter().copied().map(Some).chain(producers.is_empty().then_some(None));
                    whom.for_each(|producer| verdicts.allow(view, producer, (index, *monthly_bytes)));
                }
                _ => {}
            }
        }
        verdicts
    }

    fn allow(&mut self, view: &View<'_>, producer: Option<MachineId>, said: (Index, u64)) {
        let latest = self.allowances.entry(producer).or_insert(said);
        *latest = std::cmp::max_by_key(*latest, said, |&(record, _)| view.graph.rank(record));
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
}

/// The objects with a retraction that no restoration had seen.
fn retracted(view: &View<'_>) -> Vec<ObjectId> {
    let (mut retractions, mut restorations) = (Vec::new(), Vec::new());
    for (index, record) in view.graph.records().filter(|&(index, _)| view.is_authorised(index)) {
        match record.deed() {
            Deed::Retract { objects } => retractions.extend(objects.iter().map(|object| (object, index))),
            Deed::Restore { objects } => restorations.extend(objects.iter().map(|object| (object, index))),
            _ => {}
        }
    }
    restorations.sort_unstable();
    retractions.retain(|&(object, retraction)| {
        let later = &restorations[restorations.partition_point(|other| *other < (object, retraction))..];
        !later.iter().take_while(|(other, _)| *other == object).any(|&(_, it)| view.graph.saw(it, retraction))
    });
    retractions.sort_unstable();
    retractions.dedup_by_key(|(object, _)| *object);
    retractions.into_iter().map(|(object, _)| *object).collect()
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

    /// How many bytes a month the archives take from a producer.
    pub fn allowance(&self, producer: MachineId) -> u64 {
        let allowances = &self.state().verdicts.allowances;
        let said = allowances.get(&Some(producer)).or(allowances.get(&None));
        said.map_or(DEFAULT_MONTHLY_BYTES, |&(_, monthly_bytes)| monthly_bytes)
    }

    /// Whether the object is hidden from reads by name.
    pub fn is_retracted(&self, object: &ObjectId) -> bool {
        self.retracted_objects().binary_search(object).is_ok()
    }

    /// Every object that is hidden from reads by name.
    pub fn retracted(&self) -> impl Iterator<Item = ObjectId> {
        self.retracted_objects().iter().copied()
    }

    fn retracted_objects(&self) -> &[ObjectId] {
        self.state().verdicts.retracted.get_or_init(|| retracted(&self.view()))
    }
}
