//! A laptop's batches stay listed whatever the budget, since its reads and its pins rest on them. Only their bodies go.
//! A gateway keeps longest what it may have to send again.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::Batch;
use rangemap::RangeSet;

use super::{Store, WriteNumber};
use crate::index::rows::{Condition, Row};
use crate::log::{Log, LogName};
use crate::segment::{SEGMENTS, large_path};
use crate::{Bodies, Error, Result};

/// Last copies are in the way once they take one part in so many of the room that the store could have.
const CROWDING_PART: u64 = 8;

#[derive(Default)]
pub(super) struct Spared {
    /// The finished segments that are known to have nothing but lists.
    bare: BTreeSet<LogName>,
    /// The last write that moved a batch out of a segment.
    moved: Option<WriteNumber>,
    needs: Needs,
    /// What is known to be needed of each finished segment.
    needed: BTreeMap<LogName, Need>,
    /// Whether copies that are not confirmed have been in the way since that was last asked.
    wants_proof: bool,
}

/// The positions of the copies that are more than spares.
#[derive(Default, PartialEq, Eq)]
pub struct Needs {
    /// The archives are not known to have these. They go only to leave room for new saves, after all spares.
    pub unconfirmed: RangeSet<u64>,
    /// Unsent deltas rest on these. They go only at twice the budget, or for a save that would not fit otherwise.
    pub bases: RangeSet<u64>,
    /// The archives have signed that they lack these. They never go.
    pub last_copies: RangeSet<u64>,
}

/// Which of those a segment has. The least goes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Need {
    has_last_copy: bool,
    has_base: bool,
    has_unconfirmed: bool,
}

/// Why copies are to go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pressure {
    Budget,
    TwiceTheBudget,
    /// The disk has too little room left for new saves, and for whatever else writes to it.
    LowRoom,
    /// A save does not fit.
    Save,
}

impl Need {
    /// The one rule for whether a producer's copy may go.
    fn yields_to(self, pressure: Pressure) -> bool {
        !self.has_last_copy
            && match pressure {
                Pressure::Budget => !self.has_base && !self.has_unconfirmed,
                Pressure::TwiceTheBudget => !self.has_unconfirmed,
                Pressure::LowRoom => !self.has_base,
                Pressure::Save => true,
            }
    }
}

impl Store {
    /// Says which copies are more than spares.
    pub fn set_needs(&mut self, needs: Needs) {
        if needs != self.spared.needs {
            (self.spared.needs, self.spared.needed) = (needs, BTreeMap::new());
        }
    }

    /// Whether copies have been in the way that could go if they were confirmed. It says so once for each time.
    pub fn take_wish_for_proof(&mut self) -> bool {
        std::mem::take(&mut self.spared.wants_proof)
    }

    /// How much could be dropped for a save. A segment that cannot be looked into just now does not count.
    pub fn spare_bytes(&mut self) -> u64 {
        let sizes = self.segments.extents().iter().map(|(&name, it)| (name, it.size + it.large_bytes));
        let mut sizes = Vec::from_iter(sizes.filter(|_| self.options.is_spare));
        if !self.spared.needs.last_copies.is_empty() {
            sizes.retain(|&(segment, _)| {
                let is_active = self.segments.active_name() == Some(segment);
                self.need_of(segment, is_active).is_ok_and(|it| it.yields_to(Pressure::Save))
            });
        }
        sizes.into_iter().map(|(_, bytes)| bytes).sum()
    }

    /// The size of the copies that never go, if they take room that new saves would miss.
    pub fn crowding_bytes(&mut self) -> Option<u64> {
        let stored = self.stored_bytes();
        let kept = if self.options.is_spare { stored.saturating_sub(self.spare_bytes()) } else { 0 };
        (kept > self.owners_disk.free_bytes().ok()?.saturating_add(stored) / CROWDING_PART).then_some(kept)
    }

    /// The oldest of the least needed segments that may go for this reason.
    pub(super) fn least_needed(&mut self, pressure: Pressure) -> Result<Option<LogName>> {
        let (mut least, mut has_unconfirmed) = (None::<(Need, LogName)>, false);
        for segment in Vec::from_iter(self.segments.extents().keys().copied()) {
            let is_active = self.segments.active_name() == Some(segment);
            if is_active && matches!(pressure, Pressure::Budget | Pressure::TwiceTheBudget) {
                continue;
            }
            let need = self.need_of(segment, is_active)?;
            if need == Need::default() {
                return Ok(Some(segment));
            }
            has_unconfirmed |= need.has_unconfirmed;
            if need.yields_to(pressure) && least.is_none_or(|(least, _)| need < least) {
                least = Some((need, segment));
            }
        }
        self.spared.wants_proof |= has_unconfirmed;
        Ok(least.map(|(_, segment)| segment))
    }

    fn need_of(&mut self, segment: LogName, is_active: bool) -> Result<Need> {
        if let Some(&need) = self.spared.needed.get(&segment) {
            return Ok(need);
        }
        let rows = if self.spared.needs == Needs::default() { Vec::new() } else { self.rows_in(segment)? };
        let has_any =
            |positions: &RangeSet<u64>| rows.iter().any(|row| positions.overlaps(&row.batch.positions()));
        let Needs { unconfirmed, bases, last_copies } = &self.spared.needs;
        let need = Need {
            has_last_copy: has_any(last_copies),
            has_base: has_any(bases),
            has_unconfirmed: has_any(unconfirmed),
        };
        if !is_active && need != Need::default() {
            self.spared.needed.retain(|segment, _| self.segments.extents().contains_key(segment));
            self.spared.needed.insert(segment, need);
        }
        Ok(need)
    }

    /// The oldest segment that has something to drop, once what is spared of it is durable in the newest.
    pub(super) fn next_to_drop(&mut self) -> Result<Option<LogName>> {
        let mut segments = Vec::from_iter(self.segments.extents().keys().copied());
        segments.retain(|segment| !self.spared.bare.contains(segment));
        for segment in segments {
            if self.segments.active_name() == Some(segment) {
                break;
            }
            let rows = self.rows_in(segment)?;
            if rows.is_empty() || rows.iter().any(|row| row.filed.bodies != Condition::Absent) {
                rows.into_iter().try_for_each(|row| self.list_again(row))?;
                return Ok(self.spared.moved.is_none_or(|moved| moved <= self.durable()).then_some(segment));
            }
            self.spared.bare.insert(segment);
        }
        Ok(None)
    }

    fn list_again(&mut self, row: Row) -> Result<()> {
        let (place, len) = (row.filed.place, row.filed.batch_bytes as usize);
        let record =
            match Log::open(&*self.disk, SEGMENTS, place.log).and_then(|log| log.read(place.offset, len)) {
                // It is fetched again, like any batch that has rotted.
                Err(Error::Damaged | Error::Missing) => {
                    self.batches_lost += 1;
                    return self.replace_row(Some(row), None);
                }
                record => record?,
            };
        let batch = Batch::parse_trusted(self.mesh, record.payload).or(Err(Error::Damaged))?;
        let place = self.write(&batch, &Bodies::Absent)?;
        self.file(&batch, Some(row), place, Condition::Absent)
            .map_err(|error| self.ledger.index.distrust(error))?;
        self.spared.moved = Some(self.written());
        if row.filed.large {
            self.owners_disk.remove(&large_path(row.batch.id))?;
        }
        Ok(())
    }
}
