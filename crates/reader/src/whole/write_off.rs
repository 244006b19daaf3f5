//! Which losses have been accepted. That is an admin's deed: a retraction of ids that stand for the loss, and hide nothing.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_roster::{Roster, StationName};
use blindmesh_seal::{Life, MachineId, ObjectId};
use blindmesh_store::{Disk, files};

use super::Absence;

/// Something that is missing, and that an admin may give up.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The machine that saved it.
    pub producer: MachineId,
    /// Whose it is.
    pub station: StationName,
    /// How many objects it has, at least. With none, it is only possible, or only ends the alert of its gateway.
    pub objects: u64,
    /// Why they are missing.
    pub why: Absence,
    /// What the admin's retraction names.
    pub ids: Vec<ObjectId>,
}

impl Loss {
    /// Whether it may be of any data.
    pub fn may_have_objects(&self) -> bool {
        self.objects > 0 || matches!(self.why, Absence::Unaccounted | Absence::Untold(_))
    }
}

/// What stands for the loss of these positions, and of the objects of these lives that were named among them.
///
/// A hole that grows has another end, and an image that loses another object at the same position has another life.
/// So neither is covered by an earlier write-off.
pub(super) fn ids_of(producer: MachineId, positions: &Range<u64>, named: &[(u64, Life)]) -> Vec<ObjectId> {
    let named = named.iter().map(|&(position, life)| (position + 1, life));
    named
        .chain([(positions.end, 0)])
        .map(|(end, which)| ObjectId::of_write_off(producer, end, which))
        .collect()
}

pub(crate) fn are_written_off(roster: &Roster, ids: &[ObjectId]) -> bool {
    ids.iter().all(|id| roster.is_retracted(id))
}

/// What this laptop's operator wrote off with an earlier release, which kept that in files of its own.
pub(super) struct EarlierWriteOffs {
    /// Each hole, by its producer, its first position and any end.
    holes: BTreeSet<(MachineId, u64, Option<u64>)>,
    /// The objects that were named in them, by producer, position and life.
    named: BTreeSet<(MachineId, u64, Life)>,
}

impl EarlierWriteOffs {
    /// A file that cannot be read only makes the losses stop reads again.
    pub fn load(disk: &dyn Disk) -> Self {
        let load = |file| files::load(disk, file).ok().flatten().unwrap_or_default();
        let mut holes: BTreeSet<_> = minicbor::decode(&load("losses-written-off")).unwrap_or_default();
        let first: Vec<(MachineId, u64)> = minicbor::decode(&load("holes-written-off")).unwrap_or_default();
        holes.extend(first.into_iter().map(|(producer, start)| (producer, start, None)));
        Self { holes, named: minicbor::decode(&load("named-losses-written-off")).unwrap_or_default() }
    }

    pub fn has(&self, producer: MachineId, positions: &Range<u64>, named: &[(u64, Life)]) -> bool {
        let Range { start, end } = *positions;
        let covers =
            |&(_, from, to): &(MachineId, u64, Option<u64>)| to.map_or(from == start, |to| end <= to);
        let is_hole_known =
            self.holes.range((producer, 0, None)..=(producer, start, Some(u64::MAX))).any(covers);
        let has_named = self.named.range((producer, start, 0)..(producer, end, 0)).next().is_some();
        let is_known = |&(position, life): &(u64, Life)| self.named.contains(&(producer, position, life));
        is_hole_known && (!has_named || named.iter().all(is_known))
    }
}
