//! Files whose rows have been added to another, byte for byte.
//!
//! Such a file is moved to a name that no reader lists. The part that says so names the other's bytes, and counts only once
//! those have arrived.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::Range;

use blindmesh_node::RowTime;
use blindmesh_seal::{Displaces, merged_name, saturating_usize};

use super::following::MAX_CANDIDATES;
use super::{Matcher, Scan};
use crate::watch::cursors::{Cursor, Cursors, Merge, Origin, hash_name};
use crate::watch::found::{Found, LongPart, ToSave};
use crate::watch::outline::{any_line, hash_words};
use crate::watch::records::{SAMPLE_BYTES, Shape, is_line_end, is_row};
use crate::watch::source::{Copy, Source};

const BLOCK_BYTES: u64 = 64 << 10;
const MAX_TAKEN: usize = 256;

impl Matcher {
    pub(super) fn find_merges(&mut self, scan: &mut Scan, found: &BTreeMap<String, Found>) {
        let has_just_gone = |number: &u64| {
            let cursor = scan
                .cursors
                .get(*number)
                .filter(|it| {
                    !it.is_gone || it.has_grown && !it.is_repeated && self.missing.contains_key(number)
                })
                .filter(|it| it.merge.is_none() && it.has_parts_of_its_own());
            // That lasts for two looks, since a listing may see the other file just before it grows. A log may be put aside for longer.
            cursor.is_some_and(Cursor::may_be_merged)
        };
        let gone = Vec::from_iter(
            self.unclaimed.iter().copied().filter(|_| !scan.may_lack_files).filter(has_just_gone),
        );
        if gone.is_empty() {
            return;
        }
        let (mut places, mut twins) = (Vec::new(), Vec::new());
        let mut latest_first =
            Vec::from_iter(found.iter().filter_map(|(name, it)| Some((name, it.number?, it))));
        latest_first.retain(|(name, ..)| !scan.options.policy.is_overwritten(name));
        latest_first.sort_by_key(|(.., it)| Reverse(it.stamp.changed()));
        for (rank, (name, into, file)) in latest_first.into_iter().enumerate() {
            let was_added_to = scan
                .cursors
                .get(into)
                .is_some_and(|it| it.rows().is_some() && (it.has_grown || it.has_unsaved()));
            if rank >= MAX_CANDIDATES && !was_added_to {
                continue;
            }
            let added = scan.added_to(into, name, file, &gone);
            for (number, Range { start, end }) in scan.trouble.attempt(name, added) {
                // Rows that no look found in the one before the other may be two gauges', which were logged side by side.
                let seen_at = scan.cursors.get(number).and_then(|it| it.seen_at);
                let part = file.long_parts.iter().find(|it| it.bytes.contains(&start));
                let came_later = part.is_none_or(|it| seen_at < it.seen_at)
                    && scan.cursors.get(number).is_some_and(|it| !it.was_put_aside);
                let list = if came_later { &mut places } else { &mut twins };
                list.push((number, Merge { into, start, end }));
            }
        }
        // A stretch stands for one file. If more are alike than were added, nothing shows which those were.
        let free = Vec::from_iter(
            places.iter().filter(|it| self.taken.iter().all(|old| old.1 != it.1 || old.0 == it.0)),
        );
        for &&(number, place) in &free {
            // Another gauge's log may well have one reading. So that must have been added just as its file went.
            let is_a_series =
                scan.cursors.get(number).and_then(Cursor::rows).is_some_and(|it| it.is_a_series);
            if !is_a_series && scan.cursors.get(place.into).is_none_or(|it| place.start < it.saved.len) {
                continue;
            }
            let has_room = free.iter().filter(|it| it.1 == place).count()
                <= free.iter().filter(|it| it.0 == number).count();
            let is_free = self.taken.iter().all(|it| it.1 != place || it.0 == number);
            if has_room && is_free && scan.cursors.get(number).is_some_and(|it| it.merge.is_none()) {
                self.taken.push_front((number, place));
                scan.cursors.update(number, |cursor| cursor.merge = Some(place));
                scan.handles.close(number);
            }
        }
        self.taken.truncate(MAX_TAKEN);
        for (number, place) in places.into_iter().chain(twins) {
            scan.cursors.update(number, |cursor| _ = cursor.merge.get_or_insert(Merge::twin(place.into)));
        }
    }

    /// Adds to `found` each file whose rows have been found in another.
    pub(super) fn announce_merges(&mut self, scan: &mut Scan, found: &mut BTreeMap<String, Found>) {
        let merged = scan.cursors.iter().filter_map(|(number, it)| Some((number, it.merge?, it.clone())));
        for (number, Merge { into, end, .. }, cursor) in Vec::from_iter(merged) {
            // The other's parts would not have the offsets that were compared.
            let is_saved_otherwise =
                |it: &Cursor| it.earlier.len > 0 || matches!(it.origin, Origin::Gzipped | Origin::Repeat);
            let (name, is_back) = (merged_name(number), !self.unclaimed.contains(&number));
            // A twin's own file may have left the folder with more rows, which a look has put off.
            let has_more = |own: &Source| {
                own.stat().is_ok_and(|it| it.len > cursor.saved.len)
                    && cursor.is_start_of(own, false).unwrap_or(false)
            };
            if is_back
                || end == 0 && scan.handles.get(number).is_some_and(has_more)
                || !cursor.has_parts_of_its_own()
                || scan.cursors.get(into).is_some_and(is_saved_otherwise)
            {
                scan.cursors.update(number, |cursor| cursor.merge = None);
            } else {
                found.extend(self.save_as(scan, number, &name, ToSave::OnlyItsName).map(|it| (name, it)));
            }
        }
    }
}

/// They are of a file, and must follow it to its new name. `before` has the names that have gone.
/// After a restart, only the last is known.
pub(super) fn carry_long_parts(
    found: &mut BTreeMap<String, Found>,
    before: &BTreeMap<String, Found>,
    cursors: &Cursors,
) {
    let left =
        HashMap::<_, _>::from_iter(before.values().filter_map(|it| Some((it.number?, &it.long_parts))));
    for file in found.values_mut() {
        file.number.and_then(|it| left.get(&it)).inspect(|parts| file.long_parts.clone_from(parts));
        if let Some(cursor) =
            file.number.and_then(|it| cursors.get(it)).filter(|_| file.long_parts.is_empty())
        {
            let last = cursor.last_part_from.map(|start| start..cursor.saved.len);
            file.long_parts.extend(last.map(|bytes| LongPart { bytes, seen_at: None }));
        }
    }
}

impl Cursor {
    /// Whether its rows would be in no other file by chance.
    pub(super) fn may_be_merged(&self) -> bool {
        self.rows().is_some_and(|it| {
            it.is_a_series || it.time == RowTime::Date && self.displaces() != Displaces::Version
        })
    }

    fn is_merged(&self, number: u64) -> bool {
        self.merge.is_some() && self.name == Some(hash_name(&merged_name(number)))
    }
}

impl Scan<'_> {
    pub(super) fn forget_merged(&mut self) {
        let done = self.cursors.iter().filter(|&(number, it)| it.is_announced && it.is_merged(number));
        Vec::from_iter(done.map(|(number, _)| number))
            .into_iter()
            .for_each(|number| self.cursors.remove(number));
    }

    /// Those of the files that have `gone` whose every row was added to this one, each with where its rows lie there.
    ///
    /// They must have come between two looks. Two logs that grow side by side can have the same rows.
    fn added_to(
        &self,
        into: u64,
        name: &str,
        found: &Found,
        gone: &[u64],
    ) -> io::Result<Vec<(u64, Range<u64>)>> {
        let (saved, mut merged) = (self.cursors.get(into).map_or(0, |it| it.saved.len), Vec::new());
        let mut wanted = HashMap::<_, Vec<_>>::new();
        for (number, cursor) in gone.iter().filter_map(|&number| Some((number, self.cursors.get(number)?))) {
            // A rename or a deletion changes a file's stamp too, so one with dates goes by its last write.
            let was_there_first = cursor.stamp.changed() <= found.stamp.changed()
                || !cursor.may_recur() && cursor.stamp.was_written_by(found.stamp.changed());
            let may_have_it = was_there_first
                && cursor.saved.len < found.stamp.len
                && (!cursor.is_gone
                    || (1..found.stamp.len).contains(&saved)
                        && cursor.saved.len <= found.stamp.len - saved + SAMPLE_BYTES);
            if let Some(rows) = cursor.rows().filter(|_| may_have_it) {
                wanted.entry((rows.words, rows.last_row())).or_default().push((number, cursor));
            }
        }
        if wanted.is_empty() {
            return Ok(merged);
        }
        let (file, counts) = (self.open(name, found)?, BTreeSet::from_iter(wanted.keys().map(|it| it.0)));
        for added in
            found.long_parts.iter().map(|it| it.bytes.clone()).chain(std::iter::once(saved..found.stamp.len))
        {
            // An earlier part may be an earlier day with the same rows, and a file that went before has been sought there.
            let may_be_here =
                |it: &Cursor| added.start == saved || !it.is_gone && (added.end == saved || !it.may_recur());
            if !wanted.values().flatten().any(|(_, it)| may_be_here(it)) {
                continue;
            }
            let mut ends = Vec::new();
            any_line(&file, added.clone(), |line, end| {
                let files = counts.iter().filter_map(|&count| wanted.get(&(count, hash_words(line, count))));
                ends.extend(files.flatten().filter(|(_, it)| may_be_here(it)).map(|&it| (it, end)));
                ends.len() >= gone.len() * MAX_CANDIDATES
            })?;
            for ((number, cursor), end) in ends {
                let end = Shape::of(&file, found.stamp.len)?.past_ending(&file, end)?;
                merged.extend(
                    self.place_among(number, cursor, &file, added.start..end)?.map(|place| (number, place)),
                );
            }
        }
        Ok(merged)
    }

    /// Where a file's bytes lie in another, if those that are saved are the last of this range. They may lack their header.
    fn place_among(
        &self,
        number: u64,
        cursor: &Cursor,
        other: &Source,
        range: Range<u64>,
    ) -> io::Result<Option<Range<u64>>> {
        let len = self.handles.get(number).map_or(Ok(0), |own| own.stat().map(|it| it.len))?;
        let end = range.end + len.saturating_sub(cursor.saved.len);
        let own_header = self.handles.get(number).map(|own| header_of(own, len)).transpose()?;
        for headings in
            BTreeSet::from([Vec::new(), header_of(other, range.end)?, own_header.unwrap_or_default()])
        {
            let header = headings.len() as u64;
            let from = (range.end + header).checked_sub(cursor.saved.len);
            // A file that begins with another is its copy or its twin, which `following` tells apart.
            let Some(from) = from.filter(|&from| from > header && range.contains(&from)) else { continue };
            let mut copy = Copy::begin(self.room, header + end - from)?;
            copy.add(headings)?;
            for offset in (from..end).step_by(saturating_usize(BLOCK_BYTES)) {
                copy.add(other.read(offset, BLOCK_BYTES.min(end - offset))?)?;
            }
            if self.is_in(number, cursor, &copy.finish())? {
                return Ok(Some(from..end));
            }
        }
        Ok(None)
    }
}

fn header_of(file: &Source, len: u64) -> io::Result<Vec<u8>> {
    let start = file.read(0, SAMPLE_BYTES)?;
    let headings = start.split_inclusive(is_line_end).take_while(|line| !is_row(line));
    file.read(0, Shape::of(file, len)?.aligned(headings.map(|line| line.len() as u64).sum()))
}
