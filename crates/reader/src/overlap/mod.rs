//! Comparing a file with its heirs, which only their bytes can do.
//!
//! A file that is the start of an heir is not listed, unless its logger may have written the same bytes twice. Any other
//! stays, and warns if it may have a row that an heir has too.

mod copy;
mod databases;
mod outlived;
mod row_time;
mod strangers;
mod table_rows;

use std::collections::HashSet;
use std::ops::Range;

use blindmesh_seal::{Displaces, ObjectId};
use memchr::memmem;

pub use self::row_time::RowTime;
pub use self::table_rows::TableRow;
use crate::catalog::Object;
use crate::conflict::Conflict;
use crate::evidence::{Evidence, Question, remembered};
use crate::layout::{Layout, Parts};
use crate::naming::{Files, Heir, Kinship, Reach, is_old};
use crate::versions::Cause;
use crate::{Fingerprint, Result, Whereabouts};

/// Two files that differ mostly do so at once. So the first stretch that is fetched is short, and each is longer.
const FIRST_STRETCH_BYTES: u64 = 512;
const LONGEST_STRETCH_BYTES: u64 = 4 << 20;
/// A file with more parts than this before a gap is not taken for the start of another.
const MAX_PARTS_BEFORE_A_GAP: usize = 4096;
/// A file's first row is looked for within so many bytes.
const HEAD_BYTES: u64 = 64 << 10;
/// Lines with no date are headings if dated rows follow them within so many bytes.
const HEADER_BYTES: u64 = 4096;
/// A line after this many, comments aside, is a row whatever it looks like.
const MAX_HEADINGS: usize = 8;
/// The names of the columns are looked for among so many lines.
const MAX_HEADER_LINES: usize = 64;
/// A clock or a count steps from row to row in far fewer ways than this.
const VARIED_STEPS: usize = 32;
/// In a file that is not text, so many bytes stand for its last records,
const RECORDS_BYTES: u64 = 256;
/// and these for its first.
const BEYOND_A_HEADER: Range<u64> = 2048..2048 + RECORDS_BYTES;

/// A file that has heirs.
#[derive(Clone)]
pub(crate) struct Overlap {
    /// Where it is listed.
    pub name: String,
    /// Its last trusted part.
    end: Object,
    older: Side,
    heirs: Heirs,
    /// The first part that another disk saved next under its name.
    next: Option<Side>,
    /// See [`Files::strangers`].
    strangers: Vec<u64>,
    reach: Reach,
    /// Whether the rest of its station is yet to be searched. That is slow, and needless if one of these heirs repeats it.
    is_partial: bool,
    is_aside: bool,
    has_grown: bool,
    /// Whether it has suspect rows too. Only it can warn of those, so it stays listed until an admin has decided.
    is_undecided: bool,
    /// The id that its warning gives, and whether an admin has settled that.
    warning_id: ObjectId,
    is_settled: bool,
}

/// Each with its own side, and its namesake's.
type Heirs = Vec<(Side, Option<Side>, Heir)>;

/// One of two files that are compared.
#[derive(Clone)]
struct Side {
    end: Object,
    size: u64,
    fingerprint: Fingerprint,
}

/// What a file's heirs make of it.
pub(crate) enum Finding {
    /// This heir begins with all of it.
    Repeated(Whereabouts),
    /// It may have rows that an heir has too.
    Shared(Conflict),
    /// It has its own rows.
    Apart,
}

impl Overlap {
    /// `end` is the file's last trusted part, and `shown` what it reads as, under the name that it is listed by.
    pub fn find(files: Files, end: &Object, shown: &Parts, reach: Reach) -> Result<Option<Self>> {
        if reach == Reach::Station
            && shown.last.key.name != end.key.name
            && let Some(near) = Self::find_all(files, end, shown, Reach::OwnNames)?
            && near.heirs.iter().any(|(.., it)| it.kind == Kinship::OfAnotherDisk)
        {
            return Ok(Some(Self { is_partial: true, ..near }));
        }
        Self::find_all(files, end, shown, reach)
    }

    /// The same with all its station's heirs, if it lacks any.
    async fn completed(&self, evidence: &impl Evidence) -> Result<Option<Self>> {
        if !self.is_partial {
            return Ok(None);
        }
        let (end, shown) = (self.end.clone(), self.older.end.clone());
        let all = evidence.query(move |snapshot, visibility| {
            let shown = Parts::new(shown.clone(), snapshot, visibility);
            Self::find_all(Files { snapshot, visibility }, &end, &shown, Reach::Station)
        });
        all.await
    }

    fn find_all(files: Files, end: &Object, shown: &Parts, reach: Reach) -> Result<Option<Self>> {
        let name = shown.last.key.name.clone();
        let is_aside = name != end.key.name;
        let heirs = files.heirs(end, is_aside, reach)?;
        let has_strangers = reach == Reach::Station && end.part_end() > Some(0);
        let mut strangers = if has_strangers { files.strangers(end, is_aside)? } else { Vec::new() };
        strangers.retain(|&file| heirs.iter().all(|it| it.end.key_of_file() != Some(file)));
        if heirs.is_empty() && strangers.is_empty() {
            return Ok(None);
        }
        // To settle an old part's own id would take its file out of the listing.
        let id = shown.last.key.id;
        let warning_id = if is_old(end) { id.as_join() } else { id };
        let has_another_disks = is_aside && heirs.first().is_some_and(|it| it.kind == Kinship::OfAnotherDisk);
        let next = if has_another_disks { files.successor(end)? } else { None };
        let next = next.filter(|(it, _)| files.visibility.shows(it));
        Ok(Some(Self {
            next: next
                .map(|(it, _)| Side::of(&Parts::new(it, files.snapshot, files.visibility)))
                .transpose()?,
            warning_id,
            name,
            older: Side::of(shown)?,
            end: end.clone(),
            heirs: with_sides(files, heirs)?,
            strangers,
            reach,
            is_partial: false,
            is_aside,
            has_grown: files.had_grown(end)?,
            is_undecided: files.has_undecided_rows_after(end, end.part_end())?,
            is_settled: files.visibility.is_settled(warning_id),
        }))
    }

    /// Whether an heir is the same file, as another disk went on with it.
    pub fn is_branch(&self) -> bool {
        self.heirs.iter().any(|(heir, ..)| heir.end.file_id() == self.older.end.file_id())
    }

    /// What cannot be compared now stays listed, and warns.
    pub async fn judge(&self, evidence: &impl Evidence) -> Finding {
        let finding = Box::pin(self.judge_by_known_heirs(evidence)).await;
        if matches!(finding, Finding::Repeated(_)) {
            return finding;
        }
        match self.completed(evidence).await {
            Ok(Some(all)) => Box::pin(all.judge_by_known_heirs(evidence)).await,
            Ok(None) => finding,
            Err(_) => Finding::Shared(self.conflict_with(&self.end.key.name)),
        }
    }

    async fn judge_by_known_heirs(&self, evidence: &impl Evidence) -> Finding {
        if let Some((next, (.., heir))) = self.next.as_ref().zip(self.heirs.first())
            && !self.is_undecided
            && self.older.has_its_rows_in(next, evidence).await
        {
            return Finding::Repeated(heir.whereabouts.clone());
        }
        let (mut unsure, mut heirs) = (None, self.heirs.clone());
        match self.heirs_among_strangers(evidence).await {
            Ok(more) => heirs.extend(more),
            Err(_) => unsure = Some(&self.end.key.name),
        }
        for (heir, namesake, Heir { name, kind, whereabouts, .. }) in
            heirs.iter().filter(|(.., it)| it.may_hide && !self.is_undecided)
        {
            match self.older.is_start_of(heir, evidence).await {
                Some(true) if is_anothers_copy(heir, namesake.as_ref(), evidence).await => {}
                Some(true) if *kind == Kinship::Elsewhere && self.is_only_headings(evidence).await => {}
                Some(true) if self.may_recur(heir, *kind, evidence).await => unsure = unsure.or(Some(name)),
                Some(true) => return Finding::Repeated(whereabouts.clone()),
                Some(false) => {}
                // What is in a gap is not listed a second time.
                None if heir.has_a_gap_before(self.older.size, evidence).await
                    && self.shares_rows(heir, Kinship::OfAnotherDisk, evidence).await == Some(false) => {}
                None => unsure = unsure.or(Some(name)),
            }
        }
        if self.is_settled || self.is_partial {
            return Finding::Apart;
        }
        for (heir, namesake, Heir { name, kind, .. }) in &heirs {
            // A name can have thousands of these, and the search fetches all of both. So only a read makes it.
            if *kind == Kinship::Next && self.reach == Reach::Station {
                continue;
            }
            if self.shares_rows(heir, *kind, evidence).await != Some(false)
                && !is_anothers_copy(heir, namesake.as_ref(), evidence).await
            {
                return Finding::Shared(self.conflict_with(name));
            }
        }
        unsure.map_or(Finding::Apart, |name| Finding::Shared(self.conflict_with(name)))
    }

    /// Whether the logger may have written the same bytes a second time, as on two dry days.
    async fn may_recur(&self, heir: &Side, kind: Kinship, evidence: &impl Evidence) -> bool {
        if self.older.was_found_again_as(heir, kind, evidence).await {
            return false;
        }
        let search = async {
            let layout = self.older.layout(evidence).await?;
            let head = after_gaps(&layout)..self.older.size.min(after_gaps(&layout) + HEAD_BYTES);
            Some(match first_row(&layout, evidence).await? {
                Row::Text(row) => {
                    !is_dated(&row) && !has_readings_that_vary(&evidence.bytes_of(&layout, head).await?)
                }
                Row::Binary => !self.has_grown,
                Row::None => false,
            })
        };
        self.older.remembered("may recur", &self.older, evidence, search).await != Some(false)
    }

    /// Many a file begins with those, so they are no reason to take one from its own name.
    async fn is_only_headings(&self, evidence: &impl Evidence) -> bool {
        if self.is_aside || self.older.size > HEAD_BYTES {
            return false;
        }
        let search = async {
            Some(matches!(first_row(&self.older.layout(evidence).await?, evidence).await?, Row::None))
        };
        self.older.remembered("has no row", &self.older, evidence, search).await != Some(false)
    }

    fn conflict_with(&self, other: &str) -> Conflict {
        let (name, other_name) = (self.name.clone(), other.to_owned());
        Conflict { name, other_name, version: self.warning_id, cause: Cause::SharedRows }
    }

    /// Two stretches of one log overlap only if one of them has the other's first row.
    async fn shares_rows(&self, heir: &Side, kind: Kinship, evidence: &impl Evidence) -> Option<bool> {
        let is_near = kind != Kinship::Elsewhere;
        let about = if is_near { "shares a row" } else { "has the same first row" };
        let question = self.older.question(about, heir, evidence).await?;
        if let Some(answer) = evidence.verdicts().and_then(|it| it.answer(&question)) {
            return Some(answer);
        }
        let (older, newer) = (self.older.layout(evidence).await?, heir.layout(evidence).await?);
        let first = match first_row(&older, evidence).await? {
            Row::Text(row) => row,
            Row::Binary => {
                return remembered(question, evidence, self.shares_records(&older, &newer, kind, evidence))
                    .await;
            }
            Row::None => return remembered(question, evidence, async { Some(false) }).await,
        };
        let newer_first = match first_row(&newer, evidence).await? {
            Row::Text(row) if is_dated(&row) || !is_dated(&first) => row,
            // Its first row may still come, so this answer is not remembered.
            _ => return Some(false),
        };
        let search = async {
            let begin_alike = fields_of(&first).eq(fields_of(&newer_first));
            if begin_alike || !is_near {
                return Some(begin_alike);
            }
            let as_line = |row: &[u8]| [b"\n", row].concat();
            Some(
                has(&older, &as_line(&newer_first), evidence).await?
                    || has(&newer, &as_line(&first), evidence).await?,
            )
        };
        remembered(question, evidence, search).await
    }

    /// Files that are not text share records if one has the other's last in the same place, or they begin alike beyond any
    /// header. That last is not asked of each picture that a camera saves under one name.
    async fn shares_records(
        &self,
        older: &Layout,
        newer: &Layout,
        kind: Kinship,
        evidence: &impl Evidence,
    ) -> Option<bool> {
        let (last, newer_last) = (last_records(older, evidence).await?, last_records(newer, evidence).await?);
        let is_filled = BEYOND_A_HEADER.end <= last.end.min(newer_last.end);
        let asks_first = is_filled && (self.has_grown || kind != Kinship::Next);
        let readable = after_gaps(older).max(after_gaps(newer))..older.stat.size.min(newer.stat.size);
        let is_in_both =
            |it: &Range<u64>| !it.is_empty() && readable.start <= it.start && it.end <= readable.end;
        for range in
            [last, newer_last].into_iter().chain(asks_first.then_some(BEYOND_A_HEADER)).filter(is_in_both)
        {
            let sample = evidence.bytes_of(older, range.clone()).await?;
            if sample.iter().any(|&byte| byte != 0) && evidence.bytes_of(newer, range).await? == sample {
                return Some(true);
            }
        }
        Some(false)
    }
}

/// How a file begins.
enum Row {
    /// With this row, after any headings.
    Text(Vec<u8>),
    Binary,
    /// It has no row yet.
    None,
}

impl Side {
    fn of(parts: &Parts) -> Result<Self> {
        let stat = parts.stat()?;
        Ok(Self { end: parts.last.clone(), size: stat.size, fingerprint: stat.fingerprint })
    }

    /// An heir goes on growing, which changes no answer. So it is known by its key, its era, and how much is cut out of it.
    ///
    /// But either file may get the parts that it lacks. An answer that is given beside a gap holds only until one comes.
    async fn question(&self, kind: &str, heir: &Self, evidence: &impl Evidence) -> Option<Question> {
        let (file, rank) = (heir.end.file_id().unwrap_or(heir.end.key.id), heir.end.key.rank);
        let cut = heir.end.part_end().unwrap_or_default().saturating_sub(heir.size).cast_signed();
        let numbers = [rank.tier, rank.major, rank.minor, cut].map(i64::to_le_bytes);
        let beside = |gaps: [Vec<u8>; 2]| {
            Question::new(
                kind,
                &[&self.fingerprint, file.as_bytes(), numbers.as_flattened(), &gaps[0], &gaps[1]],
            )
        };
        let with_no_gap = beside(Default::default());
        if evidence.verdicts().is_none_or(|it| it.answer(&with_no_gap).is_some()) {
            return Some(with_no_gap);
        }
        Some(beside([self.state_of_gaps(evidence).await?, heir.state_of_gaps(evidence).await?]))
    }

    /// Where its gaps are, and how many parts have come that begin before their end. It is empty if there are none.
    async fn state_of_gaps(&self, evidence: &impl Evidence) -> Option<Vec<u8>> {
        let end = self.end.clone();
        let state = evidence.query(move |snapshot, visibility| {
            let parts = Parts::new(end.clone(), snapshot, visibility);
            let mut numbers = Vec::from_iter(parts.layout()?.gaps().flat_map(|gap| [gap.start, gap.end]));
            if let Some(&last) = numbers.last() {
                let mut count = 0;
                snapshot.parts_beside(&end, 0..=last, |it| count += u64::from(visibility.shows(&it)))?;
                numbers.push(count);
            }
            Ok(numbers.into_iter().flat_map(u64::to_le_bytes).collect())
        });
        state.await.ok()
    }

    async fn remembered(
        &self,
        kind: &str,
        heir: &Self,
        evidence: &impl Evidence,
        compare: impl Future<Output = Option<bool>>,
    ) -> Option<bool> {
        remembered(self.question(kind, heir, evidence).await?, evidence, compare).await
    }

    /// Whether an heir has this file's time, which a move keeps, or is what another disk found it to have grown to.
    async fn was_found_again_as(&self, heir: &Self, kind: Kinship, evidence: &impl Evidence) -> bool {
        let end = heir.end.clone();
        let start = evidence.query(move |snapshot, visibility| Files { snapshot, visibility }.start_of(&end));
        let start = start.await.ok().flatten();
        let was_seen_to_begin =
            start.as_ref().and_then(|it| it.details.part?.displaces) == Some(Displaces::Log);
        let are_two_keys =
            self.end.key_of_file().zip(heir.end.key_of_file()).is_some_and(|(one, other)| one != other);
        let goes_on = !are_two_keys || heir.size > self.size && !was_seen_to_begin;
        kind == Kinship::OfAnotherDisk && goes_on
            || start.iter().chain([&heir.end]).any(|it| it.details.time_ns == self.end.details.time_ns)
    }

    async fn is_start_of(&self, heir: &Self, evidence: &impl Evidence) -> Option<bool> {
        if heir.size < self.size {
            return Some(false);
        }
        let compare = async {
            let (older, newer) = (self.layout(evidence).await?, heir.layout(evidence).await?);
            if have_one_digest(&older, &newer, evidence).await {
                return Some(true);
            }
            if !self.has_what_precedes_a_gap(&older, &newer, evidence).await? {
                return Some(false);
            }
            if begins_with(&newer, &older, evidence).await? {
                return Some(true);
            }
            // Another card saves retracted rows again, which its own read warns of.
            if self.end.part_end() == Some(self.size) {
                return Some(false);
            }
            let end = self.end.clone();
            let as_written = evidence.query(move |snapshot, visibility| {
                Parts::new(end.clone(), snapshot, visibility).with_retracted().layout().cloned()
            });
            begins_with(&newer, &as_written.await.ok()?, evidence).await
        };
        self.remembered("is the start", heir, evidence, compare).await
    }

    /// What follows a gap may be a few bytes that any file has. So each part that came before it is compared too.
    async fn has_what_precedes_a_gap(
        &self,
        older: &Layout,
        newer: &Layout,
        evidence: &impl Evidence,
    ) -> Option<bool> {
        let Some(gap) = older.gaps().last() else { return Some(true) };
        let end = self.end.clone();
        let parts = evidence.query(move |snapshot, visibility| {
            let mut parts = Vec::new();
            snapshot.parts_beside(&end, 0..=gap.end - 1, |it| {
                if it.details.size > 0 && parts.len() <= MAX_PARTS_BEFORE_A_GAP && visibility.shows(&it) {
                    parts.extend(Parts::new(it, snapshot, visibility).lone_part());
                }
            })?;
            Ok(parts)
        });
        let parts = parts.await.ok()?;
        if parts.len() > MAX_PARTS_BEFORE_A_GAP || after_gaps(older) == older.stat.size {
            return Some(false);
        }
        for (offset, part) in parts {
            let size = part.stat.size;
            let Some(place) = newer.place_of(offset..offset.saturating_add(size)) else { return Some(false) };
            if evidence.bytes_of(&part, 0..size).await? != evidence.bytes_of(newer, place).await? {
                return Some(false);
            }
        }
        Some(true)
    }

    async fn begins_with_a_date(&self, evidence: &impl Evidence) -> Option<bool> {
        let first = first_row(&self.layout(evidence).await?, evidence).await?;
        Some(matches!(first, Row::Text(row) if is_dated(&row)))
    }

    async fn has_a_gap_before(&self, end: u64, evidence: &impl Evidence) -> bool {
        self.layout(evidence).await.is_some_and(|it| it.gaps().any(|gap| gap.start < end))
    }

    async fn layout(&self, evidence: &impl Evidence) -> Option<Layout> {
        let end = self.end.clone();
        let query = evidence.query(move |snapshot, visibility| {
            Parts::new(end.clone(), snapshot, visibility).layout().cloned()
        });
        query.await.ok()
    }
}

fn with_sides(files: Files, heirs: Vec<Heir>) -> Result<Heirs> {
    let side = |end: &Object| Side::of(&Parts::new(end.clone(), files.snapshot, files.visibility));
    let with_sides = |heir: Heir| Ok((side(&heir.end)?, heir.namesake.as_ref().map(side).transpose()?, heir));
    heirs.into_iter().map(with_sides).collect()
}

async fn is_anothers_copy(heir: &Side, namesake: Option<&Side>, evidence: &impl Evidence) -> bool {
    let Some(namesake) = namesake else { return false };
    namesake.is_start_of(heir, evidence).await == Some(true)
}

/// Digests that differ settle nothing, since each gateway has a key of its own for them.
async fn have_one_digest(older: &Layout, newer: &Layout, evidence: &impl Evidence) -> bool {
    let size = older.stat.size;
    let Ok(Some(part)) = newer.part_ending_at(size, evidence).await else { return false };
    let digest_of = async |id: ObjectId| evidence.digest_of(id).await.filter(|it| it.end == size);
    let theirs = digest_of(older.stat.id).await;
    theirs.is_some() && digest_of(part.id).await == theirs
}

/// Whether one file has, in the same places, every byte that can be read of another.
async fn begins_with(newer: &Layout, older: &Layout, evidence: &impl Evidence) -> Option<bool> {
    if newer.stat.size < older.stat.size {
        return Some(false);
    }
    for range in stretches(older) {
        if evidence.bytes_of(older, range.clone()).await? != evidence.bytes_of(newer, range).await? {
            return Some(false);
        }
    }
    Some(true)
}

/// Ranges that cover all of a file that follows its last gap.
fn stretches(file: &Layout) -> impl Iterator<Item = Range<u64>> + use<> {
    let (mut start, end, mut len) = (after_gaps(file), file.stat.size, FIRST_STRETCH_BYTES);
    std::iter::from_fn(move || {
        let range = start..end.min(start.saturating_add(len));
        (start, len) = (range.end, LONGEST_STRETCH_BYTES.min(len * 8));
        (!range.is_empty()).then_some(range)
    })
}

fn after_gaps(file: &Layout) -> u64 {
    file.gaps().last().map_or(0, |gap| gap.end)
}

async fn first_row(file: &Layout, evidence: &impl Evidence) -> Option<Row> {
    let mut head = Vec::new();
    for range in stretches(file).take_while(|range| range.start < after_gaps(file) + HEAD_BYTES) {
        let has_text = first_row_in(&head).is_some();
        head.extend(evidence.bytes_of(file, range).await?);
        if !has_text && head.iter().any(|&byte| byte < b'\t') {
            return Some(Row::Binary);
        }
        let is_sure = |row: &&[u8]| is_dated(row) && words_in(row) == 0 || head.len() as u64 >= HEADER_BYTES;
        if first_row_in(&head).as_ref().is_some_and(is_sure) {
            break;
        }
    }
    Some(first_row_in(&head).map_or(Row::None, |row| Row::Text(row.to_vec())))
}

/// A row without its separators, quotes and ending, which a spreadsheet changes when it saves a file again.
pub(crate) fn fields_of(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    row.split(|byte| b",;\"".contains(byte) || byte.is_ascii_whitespace()).filter(|field| !field.is_empty())
}

pub(crate) fn is_dated(row: &[u8]) -> bool {
    RowTime::of(row) == RowTime::Date
}

/// Whether its numbers step from row to row in so many ways that no other day would have the same.
fn has_readings_that_vary(text: &[u8]) -> bool {
    let value = |digits: &[u8]| {
        digits.iter().fold(0_u64, |sum, it| sum.wrapping_mul(10).wrapping_add((it - b'0').into()))
    };
    let numbers = |line: &[u8]| {
        Vec::from_iter(line.split(|it| !it.is_ascii_digit()).filter(|it| !it.is_empty()).map(value))
    };
    let rows = Vec::from_iter(text.split(|&byte| byte == b'\n').map(numbers));
    let steps = rows
        .windows(2)
        .map(|it| Vec::from_iter(it[1].iter().zip(&it[0]).map(|(now, &before)| now.wrapping_sub(before))));
    HashSet::<_>::from_iter(steps).len() >= VARIED_STEPS
}

/// Where a file's last bytes are, before any zeros that are yet to be filled in.
async fn last_records(file: &Layout, evidence: &impl Evidence) -> Option<Range<u64>> {
    let (start, mut end, mut len) = (after_gaps(file), file.stat.size, FIRST_STRETCH_BYTES);
    while start < end {
        let from = end.saturating_sub(len).max(start);
        if let Some(last) = evidence.bytes_of(file, from..end).await?.iter().rposition(|&byte| byte != 0) {
            let end = from + last as u64 + 1;
            return Some(end.saturating_sub(RECORDS_BYTES).max(start)..end);
        }
        (end, len) = (from, LONGEST_STRETCH_BYTES.min(len * 8));
    }
    Some(0..0)
}

/// The first whole line that is no heading, with its ending. Every file of one logger has the same headings.
pub(crate) fn first_row_in(head: &[u8]) -> Option<&[u8]> {
    let lines = head.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"));
    let lines = lines.filter(|line| !line.starts_with(b"#") && !line.trim_ascii().is_empty());
    // Campbell Scientific's files begin with four lines about the logger, which have numbers.
    let about_logger = if head.starts_with(b"\"TOA5\"") { 4 } else { 0 };
    let lines = Vec::from_iter(lines);
    let is_wordier =
        |index: usize| lines.get(index + 1).is_some_and(|next| words_in(lines[index]) >= words_in(next) + 2);
    // Such as when the logger was launched.
    let is_above_the_columns = |index: usize| {
        lines[..lines.len().min(MAX_HEADER_LINES)]
            .windows(2)
            .skip(index + 1)
            .any(|it| !has_number(it[0]) && is_dated(it[1]) && words_in(it[1]) < words_in(lines[index]))
    };
    let begins_dates = |&index: &usize| {
        lines[index..].iter().take(2).all(|it| is_dated(it))
            && !is_wordier(index)
            && !is_above_the_columns(index)
    };
    let is_row = |&index: &usize| index >= MAX_HEADINGS || has_number(lines[index]) && !is_wordier(index);
    let indices = about_logger..lines.len();
    indices.clone().find(begins_dates).or_else(|| indices.clone().find(is_row)).map(|index| lines[index])
}

/// A heading that has a number, such as a logger's serial, still has more words than the rows below it.
fn words_in(line: &[u8]) -> usize {
    line.split(|byte| !byte.is_ascii_alphabetic()).filter(|word| word.len() > 1).count()
}

/// Whether a line has digits that are no part of a word, as they are in `temp_2m` or `co2`.
fn has_number(line: &[u8]) -> bool {
    let mut words = line.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
    words.any(|word| !word.is_empty() && word.iter().all(u8::is_ascii_digit))
}

async fn has(file: &Layout, needle: &[u8], evidence: &impl Evidence) -> Option<bool> {
    let mut text = b"\n".to_vec();
    for range in stretches(file) {
        text.extend(evidence.bytes_of(file, range).await?);
        if memmem::find(&text, needle).is_some() {
            return Some(true);
        }
        text.drain(..text.len().saturating_sub(needle.len()));
    }
    Some(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_files_first_row_comes_after_its_headings() {
        let toa5 = "\"TOA5\",\"gauge\",\"CR1000\",\"4711\"\r\n\"TIMESTAMP\"\r\n\"TS\"\r\n\"\"\r\n\"2027-01-04\",1\r\n";
        for (text, row) in [
            ("time,temp_2m,co2\n17,1.5\n18,1.6\n", Some("17,1.5\n")),
            ("# made on 2027-01-04\nsite\ttime\n5s\t15s\nUSGS\t0101\n", Some("USGS\t0101\n")),
            ("{\"station\":\"a\",\"level\":7}\n", Some("{\"station\":\"a\",\"level\":7}\n")),
            ("20481234,HOBO U20 water level\n17,1.5\n", Some("17,1.5\n")),
            ("Serial_number:\n2054321\nDate,LEVEL\n2027-01-04,1\n2027-01-05,2\n", Some("2027-01-04,1\n")),
            ("Launched,2026-01-05\nTested,2026-01-04\nday,mm\n2027-01-04,1\n", Some("2027-01-04,1\n")),
            (toa5, Some("\"2027-01-04\",1\r\n")),
            ("a\nb\nc\nd\ne\nf\ng\nh\ni\n", Some("i\n")),
            ("time,level\n17,1", None),
        ] {
            assert_eq!(first_row_in(text.as_bytes()), row.map(str::as_bytes), "{text}");
        }
    }
}
