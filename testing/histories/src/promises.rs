//! What a reader is promised of a logger's files, whatever has arrived so far. No fault of the gateway's excuses any of it.
//!
//! 1. Each file is as the logger wrote it. Every row that has arrived is in a listed file, or in a fold of which the listing
//!    warns. A file under a made-up name never repeats in silence the dated rows of the one that took its place.
//! 2. The table of all versions has each dated row once.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, Result, bail, ensure};
use blindmesh_reader::model::Answer;
use blindmesh_seal::{ObjectId, name_before_aside};

use crate::loggers::{HEADER, Row, each_row, rows_of};
use crate::oracle::Oracle;
use crate::record::{Object, Record, brief, id_bytes, index_of};
use crate::table::Table;

/// One listed file.
#[derive(Debug, PartialEq)]
pub struct Listed {
    pub rows: Vec<Row>,
    pub bytes: Vec<u8>,
    /// Whether a read of it warns that another file has some of its rows.
    pub warns: bool,
    /// The object that it ends with.
    last: usize,
}

pub type Listing = BTreeMap<String, Listed>;

/// Reads all that is listed, in pages of this size, and checks both promises.
pub fn check(reader: &Oracle, page: usize, arrived: &BTreeSet<usize>, record: &Record) -> Result<Listing> {
    let listing = list(reader, page, record)?;
    let arrived = Vec::from_iter(arrived.iter().map(|&index| (index, &record.objects[index])));
    check_none_is_hidden(reader, &listing, &arrived)?;
    check_made_up_names(&listing, &arrived, record)?;
    check_table(reader, &listing, &arrived, record)?;
    Ok(listing)
}

pub fn list(reader: &Oracle, page: usize, record: &Record) -> Result<Listing> {
    let mut listing = Listing::new();
    for name in reader.names.list(page)?.into_iter().map(|it| it.name) {
        let answer = reader.names.latest(&name)?.with_context(|| format!("{name}: listed, and not found"))?;
        let (last, bytes) = (index_of(&answer.id), bytes_of(&answer, record));
        record.tell(format_args!("{name} reads as object {last}: {}", brief(&bytes)));
        for rival in &answer.conflicts {
            record.tell(format_args!("{name} conflicts with object {}", index_of(rival)));
        }
        let (object, is_whole) = (&record.objects[last], answer.pieces.iter().all(|it| it.0.is_some()));
        ensure!(!is_whole || bytes == object.whole, "{name}: mixed: it has {}", brief(&bytes));
        ensure!(record.has_held(&name, object), "{name}: made up: no file had {}", brief(&object.whole));
        ensure!(
            bytes.windows(HEADER.len()).skip(1).all(|it| it != HEADER),
            "{name}: joined: it has two headers"
        );
        let rest = object.whole.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
        let is_flagged = object.label.part.and_then(|it| it.marks).is_some_and(|it| it.ends_in_half_a_row());
        ensure!(
            is_flagged || rest.iter().all(|&byte| byte == 0) || name.ends_with(".gz"),
            "{name}: torn: it has part of a row, in {}",
            brief(&bytes)
        );
        let listed = Listed { rows: rows_of(&bytes), bytes, warns: answer.shares_rows, last };
        ensure!(listing.insert(name.clone(), listed).is_none(), "{name}: listed twice");
    }
    Ok(listing)
}

/// Without its gaps.
pub fn bytes_of(answer: &Answer, record: &Record) -> Vec<u8> {
    let parts =
        answer.pieces.iter().filter_map(|(id, range)| Some((&record.objects[index_of(id.as_ref()?)], range)));
    parts.flat_map(|(it, range)| &it.bytes[range.start as usize..range.end as usize]).copied().collect()
}

fn file_of(object: &Object) -> Option<u64> {
    object.label.part.map(|it| it.file)
}

fn check_none_is_hidden(reader: &Oracle, listing: &Listing, arrived: &[(usize, &Object)]) -> Result<()> {
    let mut accounted =
        HashSet::<&[u8]>::from_iter(listing.values().flat_map(|it| &it.rows).map(Vec::as_slice));
    let mut unasked = BTreeSet::from_iter(arrived.iter().map(|it| &it.1.label.name));
    // A compressed copy leaves the listing for its log, whose rows are checked.
    for (index, object) in arrived.iter().filter(|it| !it.1.label.name.ends_with(".gz")) {
        while let Some(row) = each_row(&object.bytes).find(|row| !accounted.contains(row)) {
            // Its own name is the likeliest to have a fold, and each question is a listing.
            let Some(name) = unasked.take(&object.label.name).or_else(|| unasked.pop_first()) else {
                bail!("hidden: object {index} of {} had the row {:?}", object.label.name, text(row));
            };
            if reader.names.warns_of_a_guess(name)? {
                let named = arrived.iter().filter(|it| it.1.label.name == *name);
                let files = BTreeSet::from_iter(named.map(|it| file_of(it.1)));
                let folded = arrived.iter().filter(|it| files.contains(&file_of(it.1)));
                accounted.extend(folded.flat_map(|it| each_row(&it.1.bytes)));
            }
        }
    }
    Ok(())
}

fn check_made_up_names(listing: &Listing, arrived: &[(usize, &Object)], record: &Record) -> Result<()> {
    for (name, file) in listing.iter().filter(|(_, it)| !it.warns) {
        let (Some((former, _)), own) = (name_before_aside(name), &record.objects[file.last]) else {
            continue;
        };
        let later = arrived
            .iter()
            .map(|it| it.1)
            .filter(|it| it.label.name == former && file_of(it) != file_of(own) && it.moment > own.moment);
        let Some(next) = later.min_by_key(|it| it.moment) else { continue };
        let rows = BTreeSet::from_iter(file.rows.iter().filter(|row| is_dated(row)));
        // What another card had made of that file before is listed by itself, and took no place of this one's.
        let goes_on = |last: &Object| file_of(last) == file_of(next) && last.moment >= next.moment;
        let mut successors = listing.iter().filter(|(_, it)| goes_on(&record.objects[it.last]));
        if let Some((other, _)) = successors.find(|(_, it)| it.rows.iter().any(|row| rows.contains(row))) {
            bail!("{name}: twice: with no warning, it has rows of {other}");
        }
    }
    Ok(())
}

/// No two dated rows of these loggers are alike, so each that has arrived must come once.
fn check_table(
    reader: &Oracle,
    listing: &Listing,
    arrived: &[(usize, &Object)],
    record: &Record,
) -> Result<()> {
    let is_a_table = |it: &Object| it.whole.starts_with(HEADER) || it.whole.starts_with(b"Serial_number:");
    let logs = Vec::from_iter(arrived.iter().filter(|it| !it.1.bytes.is_empty() && is_a_table(it.1)));
    let is_continued = |it: &Object| {
        logs.iter().any(|(_, next)| {
            file_of(next) == file_of(it)
                && next.whole.len() > it.whole.len()
                && next.whole.starts_with(&it.whole)
        })
    };
    let (mut table, mut owed) = (Table::default(), BTreeSet::new());
    // Another card may have gone on from the same rows under marks of its own. Both files are then listed.
    let is_listed = |index| listing.values().any(|it| it.last == index);
    for &&(index, end) in logs.iter().filter(|it| !is_continued(it.1) || is_listed(it.0)) {
        let answer = reader.names.version(&end.label.name, ObjectId::from_bytes(id_bytes(index)))?;
        let answer =
            answer.with_context(|| format!("lost: object {index} is no version of {}", end.label.name))?;
        // Without its start, a file has no names for its columns, and `rows` says that it is incomplete.
        if answer.pieces.first().is_some_and(|it| it.0.is_some()) {
            table.add(&end.whole, &answer);
            let parts =
                logs.iter().filter(|it| file_of(it.1) == file_of(end) && end.whole.starts_with(&it.1.whole));
            owed.extend(parts.flat_map(|it| each_row(&it.1.bytes)).filter(|row| is_dated(row)));
        }
    }
    let count = table.count_dated_rows()?;
    record.tell(format_args!("the table has {count} dated rows"));
    ensure!(count == owed.len(), "table: it has {count} dated rows, and {} have arrived", owed.len());
    Ok(())
}

/// By how the loggers write them: as a date, or in seconds since 1970.
fn is_dated(row: &[u8]) -> bool {
    row.starts_with(b"2027-") || row.starts_with(b"180")
}

pub fn text(row: &[u8]) -> String {
    String::from_utf8_lossy(row).into_owned()
}
