//! The large files that are known to have rotted, listed apart from the index.
//!
//! A rebuild of the index checks small objects as it reads them, but takes a large file on trust, since
//! reading them all could take a day. Without this list it would count known rot as a copy again.

use std::collections::BTreeSet;

use blindmesh_seal::BatchId;

use super::files;
use crate::index::rows::{Condition, Row};
use crate::{Disk, Result};

const FILE: &str = "rotten";

#[derive(Clone, Default)]
pub(super) struct RottenFiles {
    batches: BTreeSet<BatchId>,
    is_unsaved: bool,
}

impl RottenFiles {
    /// If the list is lost, the index still has it all.
    pub fn load(disk: &dyn Disk) -> Self {
        let ids = files::load(disk, FILE).ok().flatten().unwrap_or_default();
        Self {
            batches: ids.as_chunks().0.iter().copied().map(BatchId::from_bytes).collect(),
            is_unsaved: false,
        }
    }

    pub fn contains(&self, batch: BatchId) -> bool {
        self.batches.contains(&batch)
    }

    /// Follows a change to a batch's row.
    pub fn note(&mut self, row: &Row) {
        self.is_unsaved |= match row.filed.bodies {
            Condition::Rotten if row.filed.large => self.batches.insert(row.batch.id),
            Condition::Intact => self.batches.remove(&row.batch.id),
            _ => false,
        };
    }

    /// A copy for a commit to [`save`](Self::save), if it has changed since the last.
    pub fn take_unsaved(&mut self) -> Option<Self> {
        std::mem::take(&mut self.is_unsaved).then(|| self.clone())
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<()> {
        let ids: Vec<u8> = self.batches.iter().flat_map(|id| *id.as_bytes()).collect();
        files::save(disk, FILE, &ids)
    }

    pub fn save_again(&mut self) {
        self.is_unsaved = true;
    }
}
