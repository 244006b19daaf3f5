//! Finding the rows that a logger has carried from one file into another: by a merge, a copy, or a longer version.
//!
//! Equal bytes alone leave nothing out. The file that had them must also have been given, and a label must say that it has
//! made way for this one. So each row is given at least as often as a listing has it.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{Displaces, Extent, ObjectId, Warrant};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use memchr::memmem;

use super::debts::Turn;
use super::recent::{End, Recent};
use super::{Arrived, Bookmark, Feed, SavedAgain};
use crate::RowTime;

/// A gateway takes no more of a file than this for its header.
const HEADER_BYTES: u64 = 4096;
const STRETCH_BYTES: u64 = 128 << 10;
const AT_ONCE: usize = 16;
const PARTS_AT_ONCE: usize = 64;
/// A part is compared with no more logs than this, before any label ties it to one.
const MOST_SUSPECTS: usize = 16;
/// Fewer bytes than this, with no date, are common to many logs.
const TELLING_BYTES: usize = 64;

impl Feed {
    /// Notes what the `objects` repeat, and takes out those that are to wait until their gateway has said whether they do.
    pub(super) async fn find_taken_up(
        &self,
        bookmark: &mut Bookmark,
        objects: &mut Vec<Arrived>,
        followed: &(dyn Fn(&str) -> bool + Sync),
        found: &mut SavedAgain,
    ) {
        if objects.iter().any(|it| it.offset == 0 || it.size > HEADER_BYTES) {
            self.look_back(bookmark, objects, followed).await;
        }
        let (mut pairs, mut lasts) = (Vec::new(), HashMap::new());
        for object in objects.iter() {
            let recent = Arc::make_mut(&mut bookmark.recent);
            pairs.push((object, recent.version_beside(object).filter(|it| !self.is_retracted(it)).cloned()));
            recent.note(object);
            lasts.insert(object.file, object);
        }
        for some in pairs.chunks(AT_ONCE) {
            let repeats = some
                .iter()
                .map(|(object, beside)| self.taken_up_by(object, beside.as_ref(), bookmark, followed));
            for ((object, _), bytes) in some.iter().zip(join_all(Vec::from_iter(repeats)).await) {
                found.note(object.id(), bytes);
            }
        }
        let lasts = Vec::from_iter(lasts.into_values().filter(|it| it.turn == Turn::News).cloned());
        for some in lasts.chunks(AT_ONCE) {
            let logs = join_all(Vec::from_iter(some.iter().map(|it| self.log_within(it, bookmark)))).await;
            for (object, log) in some.iter().zip(logs) {
                if log.is_some_and(|log| bookmark.hold(object, log)) {
                    objects.retain(|it| it.id() != object.id());
                }
            }
        }
    }

    async fn taken_up_by(
        &self,
        object: &Arrived,
        beside: Option<&Arrived>,
        bookmark: &Bookmark,
        followed: &(dyn Fn(&str) -> bool + Sync),
    ) -> Vec<Range<u64>> {
        let mut repeated = Vec::new();
        match beside {
            Some(old) if old.is_older_than(object) => {
                repeated.extend(self.carried_over(old, object).await.map(|[_, in_new]| 0..in_new.end));
            }
            Some(new) => {
                let carried = self.carried_over(object, new).await;
                repeated.extend(carried.into_iter().flat_map(|[in_old, in_new]| [0..in_new.start, in_old]));
            }
            None => {}
        }
        for marker in &bookmark.recent.markers {
            repeated.extend(self.merged_into(object, marker, bookmark, followed).await);
        }
        repeated
    }

    /// The bytes of an object's file that have been given as the `marker`'s. They are compared, since a card that is put back
    /// can give the same offsets to other rows.
    async fn merged_into(
        &self,
        object: &Arrived,
        marker: &Arrived,
        bookmark: &Bookmark,
        followed: &(dyn Fn(&str) -> bool + Sync),
    ) -> Option<Range<u64>> {
        let Warrant::Within(first, second) = marker.part?.warrant? else { return None };
        let has_it = |it: &Extent| {
            ObjectId::of_file(marker.batch().producer, it.file) == object.file
                && it.start < object.end()
                && object.offset < it.end
        };
        let (extent, base) = match second.filter(has_it) {
            Some(second) => (second, first.end.checked_sub(first.start).filter(|&it| it < marker.offset)?),
            None => (Some(first).filter(has_it)?, 0),
        };
        let mut given = self.passed_parts(bookmark, marker, |_| false).await.ok()?;
        given.retain(|it| followed(&it.name) || bookmark.follows_on(it));
        given.sort_by_key(|it| it.offset);
        let (own, start, end) =
            (std::slice::from_ref(object), extent.start.max(object.offset), extent.end.min(object.end()));
        // A header was dropped or added, so the rows lie only near to where the extent would put them.
        let near = base + start - extent.start;
        let earliest = if extent == first { near } else { near.saturating_sub(HEADER_BYTES).max(base) };
        let around = earliest..near + 2 * HEADER_BYTES;
        let (head, theirs) = tokio::join!(
            self.bytes_in(own, start..end.min(start + 2 * HEADER_BYTES)),
            self.bytes_in(&given, around.clone())
        );
        let mut at = start;
        let found = head.split_inclusive(is_line_end).find_map(|line| {
            let found = memmem::find(&theirs, line).filter(|_| line.len() > 1);
            at += if found.is_none() { line.len() as u64 } else { 0 };
            found
        })?;
        Some(at..at + self.agreement((own, at..end), (&given, around.start + found as u64)).await)
    }

    /// For how long some bytes of one file are those of another from some offset. Each is given by its parts, in order.
    async fn agreement(
        &self,
        (one, bytes): (&[Arrived], Range<u64>),
        (other, start): (&[Arrived], u64),
    ) -> u64 {
        let mut agreed = 0;
        loop {
            let len = STRETCH_BYTES.min(bytes.end - bytes.start - agreed);
            let next = |parts, start: u64| self.bytes_in(parts, start + agreed..start + agreed + len);
            let (ours, theirs) = tokio::join!(next(one, bytes.start), next(other, start));
            let same = ours.iter().zip(&theirs).take_while(|(a, b)| a == b).count() as u64;
            agreed += same;
            if same < STRETCH_BYTES {
                return agreed;
            }
        }
    }

    /// Some bytes of a file, up to the first that these parts lack, or that cannot be read.
    async fn bytes_in(&self, parts: &[Arrived], mut rest: Range<u64>) -> Vec<u8> {
        let (mut reads, mut bytes) = (Vec::new(), Vec::new());
        for part in parts {
            if !rest.is_empty() && (part.offset..part.end()).contains(&rest.start) {
                let end = rest.end.min(part.end());
                reads.push(self.read(part, rest.start - part.offset..end - part.offset));
                rest.start = end;
            }
        }
        let mut reads = stream::iter(reads).buffered(PARTS_AT_ONCE);
        while let Some(Ok(more)) = reads.next().await {
            bytes.extend_from_slice(&more);
        }
        bytes
    }

    /// Where each version has the rows with which the old ends, and the new begins and then goes on.
    ///
    /// They must be of more than one moment. For those to be new readings, the logger's clock would have had to go back.
    async fn carried_over(&self, old: &Arrived, new: &Arrived) -> Option<[Range<u64>; 2]> {
        let stretch =
            async |it: &Arrived, from: u64, len: u64| self.read(it, from..it.size.min(from + len)).await.ok();
        let head = stretch(new, 0, 2 * HEADER_BYTES).await.filter(|it| !it.contains(&0))?;
        let lines = || head.split_inclusive(is_line_end);
        let header: usize = lines().take_while(|it| RowTime::of(it) != RowTime::Date).map(<[u8]>::len).sum();
        let first = head[header..].split_inclusive(is_line_end).next()?;
        let old_head = stretch(old, 0, STRETCH_BYTES).await.filter(|it| it.starts_with(&head[..header]))?;
        let begins_a_line = |&at: &usize| old_head[..at].last().is_none_or(is_line_end);
        let start = memmem::find_iter(&old_head, first).find(begins_a_line)?;
        let rows =
            old_head[start..].split_inclusive(is_line_end).filter(|it| it.last().is_some_and(is_line_end));
        let is_a_series = is_a_series(rows);
        let (header, start) = (header as u64, start as u64);
        let len = old.size - start;
        if !is_a_series || new.size <= header + len {
            return None;
        }
        let [old_file, new_file] = [old, new].map(std::slice::from_ref);
        let agreed = self.agreement((old_file, start..old.size), (new_file, header)).await;
        (agreed == len).then_some([start..old.size, header..header + len])
    }

    /// Another log that an object may have all the rows of, and that is not yet said to be merged.
    async fn log_within(&self, object: &Arrived, bookmark: &Bookmark) -> Option<ObjectId> {
        let recent = &bookmark.recent;
        let may_be_within = |End { part: last, .. }: &&End| {
            let fits = last.size < object.size && last.end() <= object.size + HEADER_BYTES;
            let is_replaced = object.offset == 0 && last.name == object.name;
            last.file != object.file
                && last.offset > 0
                && (fits || is_replaced)
                && last.card == object.card
                && !recent.is_merged(last.file)
        };
        let logs = Vec::from_iter(recent.latest_first().filter(may_be_within).take(MOST_SUSPECTS));
        logs.first()?;
        let ending =
            self.read(object, object.size.saturating_sub(2 * HEADER_BYTES)..object.size).await.ok()?;
        for log in logs {
            let last = log
                .last_bytes(self)
                .await
                .filter(|it| it.len() >= TELLING_BYTES || RowTime::of(it) == RowTime::Date);
            let after = last.and_then(|it| Some(ending.len() - memmem::rfind(&ending, it)? - it.len()));
            if let Some(after) = after
                && !self.is_trimmed(&log.part, object.end() - after as u64, bookmark).await
            {
                return Some(log.part.file);
            }
        }
        None
    }

    /// Whether the log that ends with this part must lose rows to fit in `room` bytes. A gateway says nothing more of a
    /// log that is trimmed, so a follower has nothing to wait for.
    async fn is_trimmed(&self, last: &Arrived, room: u64, bookmark: &Bookmark) -> bool {
        let lost = last.end().saturating_sub(room);
        if lost == 0 || lost > HEADER_BYTES {
            return lost > 0;
        }
        let mut parts = self.passed_parts(bookmark, last, |_| false).await.unwrap_or_default();
        parts.sort_by_key(|it| it.offset);
        is_a_series(self.bytes_in(&parts, 0..lost).await.split_inclusive(is_line_end))
    }
}

impl Arrived {
    /// Each card's positions have a start of their own.
    fn is_older_than(&self, other: &Self) -> bool {
        if self.card == other.card {
            self.is_before(other.position(), other.saved_ns)
        } else {
            self.saved_ns < other.saved_ns
        }
    }
}

impl Recent {
    /// The latest of the given versions of an object's name, if one of the two has overwritten the other.
    /// One that was put off has none, since another may have left out rows for its sake.
    fn version_beside(&self, object: &Arrived) -> Option<&Arrived> {
        if object.turn != Turn::News || object.offset > 0 {
            return None;
        }
        let namesakes = self.latest_first().map(|it| &it.part).filter(|it| it.name == object.name);
        let beside = namesakes.reduce(|one, it| if one.is_older_than(it) { it } else { one })?;
        let new = if beside.is_older_than(object) { object } else { beside };
        let overwrites = new.part.is_none_or(|it| it.displaces == Some(Displaces::Version));
        (overwrites
            && beside.offset == 0
            && beside.file != object.file
            && beside.part.is_some() == object.part.is_some())
        .then_some(beside)
    }
}

fn is_line_end(byte: &u8) -> bool {
    b"\n\r".contains(byte)
}

/// Whether two rows in turn are alike in form, and have different dates or times.
fn is_a_series<'a>(rows: impl Iterator<Item = &'a [u8]>) -> bool {
    let moment = |row: &'a [u8]| {
        Vec::from_iter(fields_of(row).map(|it| Some(it).filter(|it| RowTime::of(it) != RowTime::None)))
    };
    let mut moments = rows.filter(|it| RowTime::of(it) == RowTime::Date).map(moment).peekable();
    while let Some((one, next)) = moments.next().zip(moments.peek()) {
        if one != *next && one.iter().map(Option::is_some).eq(next.iter().map(Option::is_some)) {
            return true;
        }
    }
    false
}

/// A row without its separators, quotes and ending, which a spreadsheet changes when it saves a file again.
fn fields_of(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    row.split(|byte| b",;\"".contains(byte) || byte.is_ascii_whitespace()).filter(|field| !field.is_empty())
}
