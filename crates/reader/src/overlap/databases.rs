//! A database that another disk has saved since. That disk never saw it, so only their rows show that they are one.

use std::collections::HashMap;

use blindmesh_seal::saturating_usize;

use super::{Side, TableRow};
use crate::evidence::Evidence;

/// A database is compared in memory, so a larger one stays listed.
const MAX_BYTES: u64 = 128 << 20;
const LEAST_PAGE_BYTES: u64 = 512;

impl Side {
    /// Whether both are SQLite databases, and the later has every row of this one.
    pub(super) async fn has_its_rows_in(&self, later: &Self, evidence: &impl Evidence) -> bool {
        let may_be_one =
            |it: &Self| (1..=MAX_BYTES).contains(&it.size) && it.size.is_multiple_of(LEAST_PAGE_BYTES);
        let compare = async {
            let mut lacking = HashMap::<_, u64>::new();
            Some(
                self.each_row(evidence, |row| *lacking.entry(row).or_default() += 1).await?
                    && later
                        .each_row(evidence, |row| {
                            _ = lacking.get_mut(&row).map(|it| *it = it.saturating_sub(1))
                        })
                        .await?
                    && lacking.values().all(|&count| count == 0),
            )
        };
        may_be_one(self)
            && may_be_one(later)
            && self.remembered("has every row and key", later, evidence, compare).await == Some(true)
    }

    /// Shows a hash of each row with its table's name, and says whether it is a sound database.
    async fn each_row(&self, evidence: &impl Evidence, mut visit: impl FnMut([u8; 16])) -> Option<bool> {
        let layout = self.layout(evidence).await?;
        if !evidence.bytes_of(&layout, 0..LEAST_PAGE_BYTES).await?.starts_with(b"SQLite") {
            return Some(false);
        }
        let bytes = evidence.bytes_of(&layout, 0..self.size).await?;
        let read = |offset, len| {
            let rest = bytes.get(saturating_usize(offset)..).unwrap_or_default();
            Ok(rest[..rest.len().min(saturating_usize(len))].to_vec())
        };
        let mut visit = |row: TableRow| {
            let hash = blake3::keyed_hash(row.hash.as_bytes(), row.table);
            visit(std::array::from_fn(|index| hash.as_bytes()[index]));
        };
        TableRow::each(self.size, &read, &mut visit).ok()
    }
}
