//! Retractions and restorations that have lapsed, because their authors are no longer heeded.
//!
//! They hide nothing and show nothing, since a thief may have signed them. But so may the laptop's owner, who knew the
//! reading to be wrong. So each object is *undecided*, and reads warn, until an admin in office has said which it is.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId, Signer};

use crate::past::Index;
use crate::trust::statements;
use crate::{Deed, Error, Roster};

impl Roster {
    /// Whether a lapsed record says the opposite of what holds for this object, and no admin has spoken of it since.
    pub fn is_undecided(&self, object: &ObjectId) -> bool {
        self.undecided().binary_search(object).is_ok()
    }

    /// Every such object, in order.
    pub fn undecided(&self) -> &[ObjectId] {
        self.state().decisions.undecided.get_or_init(|| self.undecided_by(|_| true))
    }

    /// Those that are undecided for a record by one of these authors.
    pub fn undecided_by(&self, is_author: impl Fn(MachineId) -> bool) -> Vec<ObjectId> {
        let (view, heeded) = (self.view(), &self.state().decisions.heeded);
        let in_force: BTreeSet<Index> = statements(&view, heeded).map(|(index, _)| index).collect();
        let mut open: BTreeMap<ObjectId, Vec<Index>> = BTreeMap::new();
        for (index, record) in view.graph.records() {
            let (objects, hides) = match record.deed() {
                Deed::Retract { objects, .. } => (objects, true),
                Deed::Restore { objects } => (objects, false),
                _ => continue,
            };
            for object in BTreeSet::from_iter(objects.iter()) {
                if in_force.contains(&index) {
                    if let Some(lapsed) = open.get_mut(&object) {
                        lapsed.retain(|&earlier| !view.graph.saw(index, earlier));
                    }
                } else if is_author(record.author()) && hides != self.is_retracted(&object) {
                    open.entry(object).or_default().push(index);
                }
            }
        }
        open.into_iter().filter(|(_, lapsed)| !lapsed.is_empty()).map(|(object, _)| object).collect()
    }

    /// Decides that these objects stay as they are: hidden if they are retracted, and otherwise shown.
    pub fn confirm(&mut self, signer: &Signer, objects: &[ObjectId]) -> Result<(), Error> {
        let (hidden, shown): (Vec<_>, Vec<_>) = objects.iter().partition(|object| self.is_retracted(object));
        let mut next = self.clone();
        next.retract(signer, &hidden)?;
        next.restore(signer, &shown)?;
        *self = next;
        Ok(())
    }
}
