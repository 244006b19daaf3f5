//! A laptop's batches stay listed whatever the budget, since its reads and its pins rest on them. Only their bodies go.
//! A gateway keeps longest what its unconfirmed deltas rest on, since it may have to send that again.

use std::collections::BTreeSet;

use blindmesh_seal::Batch;
use rangemap::RangeSet;

use super::{Store, WriteNumber};
use crate::index::rows::{Condition, Row};
use crate::log::{Log, LogName};
use crate::segment::{SEGMENTS, large_path};
use crate::{Bodies, Error, Result};

#[derive(Default)]
pub(super) struct Spared {
    /// The finished segments that are known to have nothing but lists.
    bare: BTreeSet<LogName>,
    /// The last write that moved a batch out of a segment.
    moved: Option<WriteNumber>,
    /// The positions whose batches go last, and the segments that are known to have any.
    bases: RangeSet<u64>,
    with_bases: BTreeSet<LogName>,
}

impl Store {
    /// Has the batches at these positions dropped only at twice the budget, or for a save that would not fit otherwise.
    pub fn keep_longest(&mut self, positions: RangeSet<u64>) {
        if positions != self.spared.bases {
            (self.spared.bases, self.spared.with_bases) = (positions, BTreeSet::new());
        }
    }

    /// The oldest segment that has none of those.
    pub(super) fn oldest_without_bases(&mut self) -> Result<Option<LogName>> {
        for segment in Vec::from_iter(self.segments.extents().keys().copied()) {
            if !self.spared.with_bases.contains(&segment) {
                let rows = if self.spared.bases.is_empty() { Vec::new() } else { self.rows_in(segment)? };
                if !rows.iter().any(|row| self.spared.bases.overlaps(&row.batch.positions())) {
                    return Ok(Some(segment));
                }
                self.spared.with_bases.insert(segment);
            }
        }
        Ok(None)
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
