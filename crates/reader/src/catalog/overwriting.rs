//! Where to look for the files that an overwriting may not hide, or only folds.

use blindmesh_seal::{Extent, Lineage, Part, Warrant};
use rusqlite::{Connection, OptionalExtension, params};

use super::Snapshot;
use super::row::{Key, Object};
use crate::Result;
use crate::resolve::versions::Rank;

/// Whether a part of this size says that its file is a database which has every row of the one before.
///
/// Earlier gateways were sure of documents too, by rules that are gone. Every database's size is a multiple of 512.
pub(crate) fn has_every_row(part: Part, size: u64) -> bool {
    matches!(part.warrant, Some(Warrant::Over(Lineage { is_sure: true, .. })))
        && part.offset.saturating_add(size).is_multiple_of(512)
}

/// Takes in a part that says that its file has overwritten another.
pub(super) fn note_version(db: &Connection, key: &Key, part: Part, size: u64, is_new: bool) -> Result<()> {
    let (lineage, is_a_fold) = match part.warrant {
        Some(Warrant::Over(Lineage { first, .. })) => (first, !has_every_row(part, size)),
        // A label with no warrant hides no file that grew, so each of those stands alone.
        None if part.offset > 0 => (part.file, true),
        warrant => (0, warrant != Some(Warrant::Declared)),
    };
    let (Rank { tier, major, minor }, file) = (key.rank.of_span(), part.file.cast_signed());
    // Two disks may have ended it at one ordinal, each with a file of its own.
    let row = params![key.name, lineage.cast_signed(), tier, major, minor, key.ordinal, file];
    let earlier = "DELETE FROM lineages WHERE (name, lineage, tier, major, minor) = (?1, ?2, ?3, ?4, ?5) AND ordinal < ?6";
    db.prepare_cached(earlier)?.execute(&row[..6])?;
    db.prepare_cached(
        "INSERT OR IGNORE INTO lineages SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7 WHERE NOT EXISTS (
            SELECT 1 FROM lineages WHERE (name, lineage, tier, major, minor) = (?1, ?2, ?3, ?4, ?5) AND ordinal > ?6
        )",
    )?
    .execute(row)?;
    if !is_a_fold {
        return Ok(());
    }
    // A span has one row for its earliest such part with bytes, in whatever order its parts arrive. A file that comes back
    // to a name has its span already, and says so by an empty part, so each of those has a row too.
    let row = params![key.name, tier, major, minor, key.ordinal, file, size > 0];
    let lower = "WITH span AS (SELECT first, last FROM spans WHERE (name, tier, major, minor, file) = (?1, ?2, ?3, ?4, ?6))
        UPDATE OR IGNORE folds SET ordinal = min(ordinal, ?5)
        WHERE name = ?1 AND tier = ?2 AND major = ?3 AND minor = ?4 AND file = ?6 AND has_bytes = ?7
        AND ordinal BETWEEN (SELECT first FROM span) AND (SELECT last FROM span)";
    if is_new || size == 0 || db.prepare_cached(lower)?.execute(row)? == 0 {
        db.prepare_cached("INSERT OR IGNORE INTO folds VALUES (?, ?, ?, ?, ?, ?, ?)")?.execute(row)?;
    }
    Ok(())
}

/// Takes in any part, which may say that its file was merged into a copy.
pub(super) fn note_original(db: &Connection, part: Part) -> Result<()> {
    if let Some(Warrant::Within(Extent { file: copy, start: 0, .. }, _)) = part.warrant {
        db.prepare_cached("INSERT OR IGNORE INTO originals VALUES (?, ?)")?
            .execute([copy, part.file].map(u64::cast_signed))?;
    }
    Ok(())
}

/// Takes in an object that is no part, under a name that has parts.
pub(super) fn note_put(db: &Connection, Key { name, rank, ordinal, id }: &Key) -> Result<()> {
    let row = params![name, id.as_bytes(), rank.tier, rank.major, rank.minor, ordinal];
    Ok(db.prepare_cached("INSERT OR IGNORE INTO puts VALUES (?, ?, ?, ?, ?, ?)")?.execute(row).map(drop)?)
}

/// The same, for all that a name had before its first part came. Says whether it had any.
pub(super) fn note_earlier_puts(db: &Connection, name: &str) -> Result<bool> {
    let insert =
        "INSERT OR IGNORE INTO puts SELECT name, id, tier, major, minor, ordinal FROM objects WHERE name = ?";
    Ok(db.prepare_cached(insert)?.execute([name])? > 0)
}

impl Snapshot<'_> {
    /// The keys of the files that were merged into the start of this one.
    pub fn originals_of(&self, copy: u64) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached("SELECT file FROM originals WHERE copy = ?")?;
        let files = select.query_map([copy.cast_signed()], |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// The key of the last file of each lineage under this name.
    pub fn lasts_of_lineages(&self, name: &str) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached("SELECT DISTINCT file FROM lineages WHERE name = ?")?;
        let files = select.query_map([name], |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// The key of the last file that may have folded another under this name.
    pub fn last_fold(&self, name: &str) -> Result<Option<u64>> {
        let select =
            "SELECT file FROM folds WHERE name = ? ORDER BY tier DESC, major DESC, minor DESC, ordinal DESC";
        Ok(self
            .db
            .prepare_cached(select)?
            .query_row([name], |row| row.get(0).map(i64::cast_unsigned))
            .optional()?)
    }

    /// The names with this prefix under which a file may have folded another.
    pub fn names_with_folds(&self, prefix: &str) -> Result<Vec<String>> {
        let select = "SELECT DISTINCT name FROM folds WHERE name >= ?1 AND name < ?1 || char(1114111)";
        Ok(self
            .db
            .prepare_cached(select)?
            .query_map([prefix], |row| row.get(0))?
            .collect::<Result<_, _>>()?)
    }

    /// How many files may have folded another under this name.
    pub fn count_folds(&self, name: &str) -> Result<usize> {
        let mut select = self.db.prepare_cached("SELECT count(*) FROM folds WHERE name = ?")?;
        Ok(select.query_row([name], |row| row.get(0))?)
    }

    /// Visits their keys, the earliest first and from the one at `start`, for as long as `visit` says.
    pub fn each_fold(
        &self,
        name: &str,
        start: usize,
        mut visit: impl FnMut(u64) -> Result<bool>,
    ) -> Result<()> {
        let select =
            "SELECT file FROM folds WHERE name = ? ORDER BY tier, major, minor, ordinal LIMIT -1 OFFSET ?";
        let mut select = self.db.prepare_cached(select)?;
        for file in select.query_map(params![name, start], |row| row.get(0).map(i64::cast_unsigned))? {
            if !visit(file?)? {
                break;
            }
        }
        Ok(())
    }

    /// The objects of this name that are no parts, if it has parts too.
    pub fn puts_among_parts(&self, name: &str) -> Result<Vec<Object>> {
        let mut select =
            self.db.prepare_cached("SELECT tier, major, minor, ordinal FROM puts WHERE name = ?")?;
        let mut puts = Vec::new();
        for place in select.query_map([name], |row| <(i64, i64, i64, u64)>::try_from(row))? {
            let (tier, major, minor, ordinal) = place?;
            let rank = Rank { tier, major, minor };
            self.versions_below(name, rank, ordinal + 1, |it| {
                let is_there = (it.key.rank, it.ordinal()) == (rank, ordinal);
                puts.extend(Some(it).filter(|it| is_there && it.details.part.is_none()));
                Ok(is_there)
            })?;
        }
        Ok(puts)
    }
}
