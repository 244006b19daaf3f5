//! Batches that have been exported under a cover, kept so that the next export can repeat them.
//!
//! A file has the batch's length, the batch and the cover. It has a seal, so it goes when the first of its objects does.
//! None is synced: a lost one costs one fork.

use std::collections::BTreeSet;

use blindmesh_seal::{Batch, Capsule, saturating_u32, saturating_usize};
use bytes::Buf;

use super::{DIR, Outbox};
use crate::Result;

const PREFIX: &str = "covered-";
/// More than any batch and capsule have together.
const MAX_BYTES: usize = 1 << 20;

fn path(position: u64) -> String {
    format!("{DIR}/{PREFIX}{position:016x}")
}

pub fn positions_among(names: &[String]) -> BTreeSet<u64> {
    names.iter().filter_map(|name| u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok()).collect()
}

impl Outbox {
    /// Keeps a batch that begins at this position of the outbox, in place of any other that does.
    pub fn keep_covered(&self, position: u64, batch: &Batch, cover: &Capsule) -> Result<()> {
        let mut kept = self.covered.lock();
        if !kept.insert(position) {
            self.erase_covered(position)?;
        }
        let len = saturating_u32(batch.bytes().len()).to_le_bytes();
        Ok(self.disk.create(&path(position))?.write_at(0, &[&len, batch.bytes(), &cover.to_bytes()])?)
    }

    /// The one that was kept for this position, if it is intact.
    pub fn covered(&self, position: u64) -> Option<(Batch, Capsule)> {
        let file = self.disk.open(&path(position)).ok()?;
        let mut bytes = file.read_at(0, saturating_usize(file.size().ok()?).min(MAX_BYTES)).ok()?;
        let len = Some(bytes.try_get_u32_le().ok()? as usize).filter(|&len| len <= bytes.len())?;
        let batch = Batch::verify(self.mesh, bytes.split_to(len)).ok()?;
        let cover = Capsule::parse(self.mesh, bytes).ok()?;
        (batch.cover() == Some(cover.id()) && cover.has_reader_seal()).then_some((batch, cover))
    }

    /// Erases those that begin with no object that waits. One that cannot be erased is tried again the next time.
    pub(super) fn drop_spent_covers(&self) {
        let cursor = self.cursor().position;
        let waits = |position: u64| position >= cursor || self.may_be_stray(position);
        self.covered.lock().retain(|&position| waits(position) || self.erase_covered(position).is_err());
    }

    fn erase_covered(&self, position: u64) -> Result<()> {
        if let Ok(file) = self.disk.open(&path(position)) {
            let zeros = vec![0; saturating_usize(file.size()?).min(MAX_BYTES)];
            // As for a log's seals, a failure holds up nothing.
            file.write_at(0, &[&zeros]).and_then(|()| file.sync()).ok();
        }
        Ok(self.disk.remove(&path(position))?)
    }
}
