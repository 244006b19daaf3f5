//! Where retracted objects lie in their producers' logs. A read that skips some of a log must know that none is there.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId, RecordId};

use crate::{Deed, Roster};

/// What all retractions have said, whether or not they still hold.
#[derive(Default)]
pub(crate) struct Places {
    positions: BTreeSet<(MachineId, u64)>,
    producers: BTreeSet<MachineId>,
    /// The ids that no record has given a place, and the records that name them.
    unplaced: BTreeSet<ObjectId>,
    unplaced_records: BTreeSet<RecordId>,
}

impl Roster {
    /// The positions in a producer's log at which records have retracted an object, or the file that it is a part of.
    pub fn retracted_positions(&self, producer: MachineId) -> impl Iterator<Item = u64> {
        self.places().positions.range((producer, 0)..=(producer, u64::MAX)).map(|&(_, position)| position)
    }

    /// The producers that have any such position.
    pub fn producers_with_retractions(&self) -> impl Iterator<Item = MachineId> {
        self.places().producers.iter().copied()
    }

    /// The retractions that name an object which could be anywhere, as all did that earlier releases signed.
    pub fn unplaced_retractions(&self) -> &BTreeSet<RecordId> {
        &self.places().unplaced_records
    }

    /// Whether this is such an object.
    pub fn is_unplaced(&self, object: &ObjectId) -> bool {
        self.places().unplaced.contains(object)
    }

    fn places(&self) -> &Places {
        self.state().decisions.places.get_or_init(|| {
            let (mut all, mut placed, mut others) = (Places::default(), BTreeSet::new(), BTreeMap::new());
            for (_, record) in self.graph().records() {
                match record.deed() {
                    Deed::Retract { objects, places: Some(places) } => {
                        placed.extend(objects.iter());
                        all.positions.extend(places);
                        all.producers.extend(places.iter().map(|(producer, _)| producer));
                    }
                    Deed::Retract { objects, places: None } => _ = others.insert(record.id(), objects),
                    _ => {}
                }
            }
            for (record, objects) in others {
                for object in objects.iter().filter(|object| !placed.contains(object)) {
                    all.unplaced.insert(object);
                    all.unplaced_records.insert(record);
                }
            }
            all
        })
    }
}
