//! Producers whose batches stay listed whatever the budget, since a laptop has pinned some of their files.

use std::collections::BTreeSet;

use blindmesh_seal::{Batch, MachineId};

use super::{Store, WriteNumber, files};
use crate::index::rows::{Condition, Row};
use crate::log::{Log, LogName};
use crate::segment::{SEGMENTS, large_path};
use crate::{Bodies, Disk, Error, Result};

const FILE: &str = "spared";

#[derive(Default)]
pub(super) struct Spared {
    producers: BTreeSet<MachineId>,
    /// The last write that moved one of their batches out of a segment.
    moved: Option<WriteNumber>,
}

impl Spared {
    /// The reader names them again whenever it starts, so a file that cannot be read matters only until then.
    pub fn load(disk: &dyn Disk) -> Self {
        let saved = files::load(disk, FILE).ok().flatten();
        Self {
            producers: saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default(),
            moved: None,
        }
    }
}

impl Store {
    /// From now on, the budget drops only the bodies of these producers' batches.
    pub fn spare(&mut self, producers: &BTreeSet<MachineId>) {
        if self.spared.producers != *producers {
            self.spared.producers.clone_from(producers);
            self.save_file_soon(FILE, minicbor::to_vec(producers).expect("a Vec takes any write"));
        }
    }

    /// The oldest segment that has something to drop, once what is spared of it is durable in the newest.
    pub(super) fn next_to_drop(&mut self) -> Result<Option<LogName>> {
        let segments = Vec::from_iter(self.segments.extents().keys().copied());
        if self.spared.producers.is_empty() {
            return Ok(segments.first().copied());
        }
        for segment in segments {
            if self.segments.active_name() == Some(segment) {
                break;
            }
            let is_spared = |row: &Row| self.spared.producers.contains(&row.batch.producer);
            let (spared, others): (Vec<_>, Vec<_>) = self.rows_in(segment)?.into_iter().partition(is_spared);
            let has_bodies = |row: &Row| row.filed.bodies != Condition::Absent;
            if spared.is_empty() || !others.is_empty() || spared.iter().any(has_bodies) {
                spared.into_iter().try_for_each(|row| self.list_again(row))?;
                return Ok(self.spared.moved.is_none_or(|moved| moved <= self.durable()).then_some(segment));
            }
        }
        Ok(None)
    }

    fn list_again(&mut self, row: Row) -> Result<()> {
        let (place, len) = (row.filed.place, row.filed.batch_bytes as usize);
        let record =
            match Log::open(&*self.disk, SEGMENTS, place.log).and_then(|log| log.read(place.offset, len)) {
                // It is fetched again, like any batch that has rotted.
                Err(Error::Damaged | Error::Missing) => return self.replace_row(Some(row), None),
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
