//! Where each growing file's parts lie: one *span* for each name that it has had, in each era.
//!
//! A file can have half a million parts, and a name as many versions. Spans let a query go straight to a file's last
//! part under each of its names, and to the files that a name has had.
//!
//! Limits are written `+?`, since SQLite compiles a statement again each time that a plain one is bound.

use std::ops::Range;

use blindmesh_seal::{Displaces, MachineId, Part, stem_of};
use rusqlite::{Connection, OptionalExtension, Params, params};

use super::row::{Details, Key, Object};
use super::{Snapshot, overwriting};
use crate::Result;
use crate::resolve::versions::Rank;

const SELECT: &str = "SELECT file, name, tier, major, minor, first, last FROM spans";

/// The parts of one file that have one name and one rank.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub file: u64,
    pub name: String,
    /// See [`Rank::of_span`].
    pub rank: Rank,
    /// The least and greatest of their ordinals.
    pub first: u64,
    pub last: u64,
}

impl Span {
    /// Whether an object lies within its ranks and ordinals. It may be of another file.
    pub fn covers(&self, object: &Object) -> bool {
        object.key.rank.of_span() == self.rank
            && (self.rank.era().is_none() || (self.first..=self.last).contains(&object.ordinal()))
    }
}

/// Takes in a row, before it is among the objects.
pub(super) fn note(db: &Connection, key: &Key, details: &Details) -> Result<()> {
    let Some(part) = details.part else {
        if has_spans(db, &key.name)? {
            overwriting::note_put(db, key)?;
            note_family(db, &key.name)?;
        }
        return Ok(());
    };
    let (file, name, Rank { tier, major, minor }) = (part.file.cast_signed(), &key.name, key.rank.of_span());
    let span = params![file, name, tier, major, minor, key.ordinal];
    let widen = "UPDATE spans SET first = min(first, ?6), last = max(last, ?6)
        WHERE file = ?1 AND name = ?2 AND tier = ?3 AND major = ?4 AND minor = ?5";
    let is_new = db.prepare_cached(widen)?.execute(span)? == 0;
    if is_new {
        if has_spans(db, name)? || overwriting::note_earlier_puts(db, name)? {
            note_family(db, name)?;
        }
        db.prepare_cached("INSERT INTO spans VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?6)")?.execute(span)?;
    }
    overwriting::note_original(db, part)?;
    if displacement(part) != Displaces::Version {
        let keeps = "INSERT OR IGNORE INTO keepers VALUES (?, ?)";
        db.prepare_cached(keeps)?.execute(params![name, file])?;
    } else {
        overwriting::note_version(db, key, part, details.size, is_new)?;
    }
    if part.offset == 0 && part.displaces == Some(Displaces::Unknown) {
        db.prepare_cached("INSERT OR IGNORE INTO unknowns VALUES (?2, ?3, ?4, ?5, ?6, ?1)")?.execute(span)?;
    }
    if is_new || part.offset == 0 {
        let station = name.split('/').next();
        let size = (!part.more_follows).then_some(part.offset.saturating_add(details.size)).map_or(-1, clamp);
        let beginning = params![station, tier, major, minor, clamp(details.time_ns), size, file];
        db.prepare_cached("INSERT OR IGNORE INTO beginnings VALUES (?, ?, ?, ?, ?, ?, ?)")?
            .execute(beginning)?;
    }
    Ok(())
}

/// What a part says of the file before it. An old label says `Unknown` in either of two ways, and otherwise `Version`.
pub(crate) fn displacement(part: Part) -> Displaces {
    let is_doubted = part.is_unvouched() || part.takeover.is_some();
    part.displaces.unwrap_or(if is_doubted { Displaces::Unknown } else { Displaces::Version })
}

fn has_spans(db: &Connection, name: &str) -> Result<bool> {
    Ok(db.prepare_cached("SELECT 1 FROM spans WHERE name = ?")?.exists([name])?)
}

/// A name can have a file aside only once it has had a span and something else, so most names are in no family.
fn note_family(db: &Connection, name: &str) -> Result<()> {
    let start = format!("{}~", stem_of(name));
    Ok(db
        .prepare_cached("INSERT OR IGNORE INTO families VALUES (?, ?)")?
        .execute([&start, name])
        .map(drop)?)
}

fn clamp(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

/// Which first parts a search by time wants.
#[derive(Clone, Copy)]
pub(crate) enum Written {
    /// Those with this time, of a file that had this size or was too long for one part.
    Just(u64, u64),
    /// Those from one time up to another.
    Between(u64, u64),
    /// Those up to a time, the latest first.
    Before(u64),
}

impl Snapshot<'_> {
    /// The spans of every file that has this key. Only their parts say whose they are.
    pub fn spans_of(&self, file: u64) -> Result<Vec<Span>> {
        self.spans(&[SELECT, " WHERE file = ?"].concat(), [file.cast_signed()])
    }

    /// A hash of the names in `(from..=last)` that files have had which have also had a later name that starts with `from`.
    pub fn moves_across(&self, from: &str, last: &str) -> Result<u32> {
        let mut select = self.db.prepare_cached(
            "SELECT DISTINCT s.name, s.file FROM spans s WHERE s.name BETWEEN ?1 AND ?2 AND EXISTS (
                SELECT 1 FROM spans o WHERE o.file = s.file AND o.name > ?2 AND o.name < ?1 || char(1114111)
                AND (o.tier, o.major, o.minor, o.first) < (s.tier, s.major, s.minor, s.last)
            ) ORDER BY 1, 2",
        )?;
        let mut hash = crc32fast::Hasher::new();
        for row in select.query_map([from, last], |row| <(String, i64)>::try_from(row))? {
            let (name, file) = row?;
            hash.update(name.as_bytes());
            hash.update(&file.to_le_bytes());
        }
        Ok(hash.finalize())
    }

    /// The files that have said, under this name, that they overwrote nothing.
    pub fn keepers(&self, name: &str) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached("SELECT file FROM keepers WHERE name = ?")?;
        let files = select.query_map([name], |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// Those of them that have this name in this era, and had not gone on under another by this ordinal. A merge may not count.
    pub fn keepers_that_stayed(&self, name: &str, rank: Rank, ordinal: u64) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached(
            "SELECT k.file FROM keepers k CROSS JOIN spans s
            ON (s.file, s.name, s.tier, s.major, s.minor) = (k.file, ?1, ?2, ?3, ?4)
            WHERE k.name = ?1 AND NOT EXISTS (
                SELECT 1 FROM spans o WHERE o.file = k.file AND o.name > ?6 || '/' AND o.name < ?6 || '0'
                AND (o.tier, o.major, o.minor) = (?2, ?3, ?4) AND o.last > s.last AND o.last <= ?5
                AND NOT instr(o.name, '/.merged/')
            )",
        )?;
        let params = params![name, rank.tier, rank.major, rank.minor, ordinal, name.split('/').next()];
        let files = select.query_map(params, |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// Whether a file has had this name that is none of them.
    pub fn has_overwriters(&self, name: &str) -> Result<bool> {
        let select = "SELECT 1 FROM spans s WHERE name = ?1
            AND NOT EXISTS (SELECT 1 FROM keepers k WHERE k.name = ?1 AND k.file = s.file)";
        Ok(self.db.prepare_cached(select)?.exists([name])?)
    }

    /// The few spans of a station that begin last before an object in its rank, and the few that begin first after it.
    pub fn spans_begun_near(&self, station: &str, object: &Object, limit: usize) -> Result<Vec<Span>> {
        let Rank { tier, major, minor } = object.key.rank.of_span();
        let within =
            "WHERE substr(name, 1, instr(name, '/') - 1) = ? AND tier = ? AND major = ? AND minor = ?";
        let mut spans = Vec::new();
        for side in ["first < ? ORDER BY first DESC", "first > ? ORDER BY first"] {
            let place = params![station, tier, major, minor, object.ordinal(), limit];
            spans.extend(self.spans(&format!("{SELECT} {within} AND {side} LIMIT +?"), place)?);
        }
        Ok(spans)
    }

    /// A station's producers, each with its place, unless it has no file.
    pub fn producers_with_files(&self, station: &str) -> Result<Vec<(MachineId, u32)>> {
        let mut select = self.db.prepare_cached(
            "SELECT id, place FROM producers WHERE EXISTS (SELECT 1 FROM beginnings WHERE station = ?1) AND name = ?1",
        )?;
        let rows =
            select.query_map([station], |row| Ok((MachineId::from_bytes(row.get(0)?), row.get(1)?)))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// A station's spans in one rank that begin before the end of these ordinals, of the files that reach their start.
    pub fn spans_across(&self, station: &str, rank: Rank, ordinals: Range<u64>) -> Result<Vec<Span>> {
        let within = "s WHERE substr(name, 1, instr(name, '/') - 1) = ?1 AND tier = ?2 AND major = ?3 AND minor = ?4
            AND first < ?6 AND EXISTS (
                SELECT 1 FROM spans o WHERE o.file = s.file AND (o.tier, o.major, o.minor) = (?2, ?3, ?4) AND o.last >= ?5
            )";
        let [start, end] = [ordinals.start, ordinals.end].map(clamp);
        self.spans(
            &format!("{SELECT} {within}"),
            params![station, rank.tier, rank.major, rank.minor, start, end],
        )
    }

    /// The keys of the first few files after this place that began under a name with no knowledge of what that had.
    pub fn next_unknowns(
        &self,
        name: &str,
        Rank { tier, major, minor }: Rank,
        ordinal: u64,
        limit: usize,
    ) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached(
            "SELECT file FROM unknowns WHERE name = ? AND (tier, major, minor, ordinal) > (?, ?, ?, ?)
            ORDER BY tier, major, minor, ordinal LIMIT +?",
        )?;
        let place = params![name, tier, major, minor, ordinal, limit];
        let files = select.query_map(place, |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// The first start of aside names, such as `gauge/level~`, that is not below `from`.
    pub fn first_family(&self, from: &str) -> Result<Option<String>> {
        let mut select =
            self.db.prepare_cached("SELECT start FROM families WHERE start >= ? ORDER BY start")?;
        Ok(select.query_row([from], |row| row.get(0)).optional()?)
    }

    /// The names whose aside names would start so.
    pub fn family(&self, start: &str) -> Result<Vec<String>> {
        let mut select = self.db.prepare_cached("SELECT name FROM families WHERE start = ?")?;
        Ok(select.query_map([start], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    /// The least rank above this one in which a station has a file.
    pub fn next_rank_with_files(
        &self,
        station: &str,
        Rank { tier, major, minor }: Rank,
    ) -> Result<Option<Rank>> {
        // For `>`, SQLite would step through every row that is equal.
        let select = "SELECT tier, major, minor FROM beginnings
            WHERE station = ? AND (tier, major, minor) >= (?, ?, ? + 1) ORDER BY tier, major, minor";
        let parse =
            |row: &rusqlite::Row| Ok(Rank { tier: row.get(0)?, major: row.get(1)?, minor: row.get(2)? });
        Ok(self
            .db
            .prepare_cached(select)?
            .query_row(params![station, tier, major, minor], parse)
            .optional()?)
    }

    /// The keys of the first few files that a station began or took up in one rank, with these times of their own.
    pub fn files_begun(&self, station: &str, rank: Rank, written: Written, limit: usize) -> Result<Vec<u64>> {
        let (condition, time_ns, other) = match written {
            Written::Just(time_ns, size) => ("written = ?5 AND size IN (?6, -1)", time_ns, size),
            Written::Between(first_ns, last_ns) => {
                ("written BETWEEN ?5 AND ?6 ORDER BY written", first_ns, last_ns)
            }
            Written::Before(time_ns) => ("written BETWEEN ?5 AND ?6 ORDER BY written DESC", 0, time_ns),
        };
        let mut select = self.db.prepare_cached(&format!(
            "SELECT file FROM beginnings WHERE station = ?1 AND tier = ?2 AND major = ?3 AND minor = ?4
            AND {condition} LIMIT +?7"
        ))?;
        let params = params![station, rank.tier, rank.major, rank.minor, clamp(time_ns), clamp(other), limit];
        let files = select.query_map(params, |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    /// The keys of the files that its station wrote at about the time of a marker, the nearest first.
    pub fn files_written_near(&self, marker: &Object, limit: usize) -> Result<Vec<u64>> {
        let mut select = self.db.prepare_cached(
            "SELECT file FROM spans WHERE name > ?1 || '/' AND name < ?1 || '0' AND NOT instr(name, '/.merged/')
            AND (tier, major, minor) = (?2, ?3, ?4) ORDER BY max(first - ?5, ?5 - last, 0) LIMIT +?6",
        )?;
        let (station, Rank { tier, major, minor }) = (marker.key.name.split('/').next(), marker.key.rank);
        let params = params![station, tier, major, minor, marker.ordinal(), limit];
        let files = select.query_map(params, |row| row.get(0).map(i64::cast_unsigned))?;
        Ok(files.collect::<Result<_, _>>()?)
    }

    fn spans(&self, query: &str, params: impl Params) -> Result<Vec<Span>> {
        let mut select = self.db.prepare_cached(query)?;
        let spans = select.query_map(params, |row| {
            Ok(Span {
                file: row.get::<_, i64>(0)?.cast_unsigned(),
                name: row.get(1)?,
                rank: Rank { tier: row.get(2)?, major: row.get(3)?, minor: row.get(4)? },
                first: row.get(5)?,
                last: row.get(6)?,
            })
        })?;
        Ok(spans.collect::<Result<_, _>>()?)
    }
}
