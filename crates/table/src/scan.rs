//! Turns the bytes of one file into records, troubles and an index.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_rows::{DateOrder, Kind, Layout, Line, Parser, Remark, Row, Time, Value, Why};

use crate::index::{Index, STRETCH_BYTES, Stretch};
use crate::input::LoggerFile;
use crate::orders::Orders;
use crate::plan::{Plan, Role, Window};
use crate::query::{DAY, Query, Span, ZONE_SLACK};
use crate::record::{AMBIGUOUS, DATED, Head, OLD, RETRACTED};
use crate::repeats::line_key;
use crate::session::Keeps;
use crate::trouble::{Trouble, What};

/// Beyond this many, a file's troubles are joined with earlier ones of their kind.
const MAX_TROUBLES: usize = 1000;
const MAX_SKIPPED: usize = 10_000;
/// A new layout is compared with so many earlier ones.
const RECENT_SOURCES: usize = 64;
/// So few lines before a file's first row are taken to be of its time.
const FEW_LINES: u64 = 2;
/// A user is told of a longer header, comments apart.
const HEADER_LINES: u64 = 24;

/// What is asked of one file.
pub struct Job<'a> {
    pub query: &'a Query,
    pub file: &'a LoggerFile,
    /// Its place in the listing, and that of its station.
    pub place: (usize, u32),
    pub plan: Plan,
    pub window: Window,
    pub index: Index,
    pub keeps: Keeps,
    /// Whether its gaps may yet fill.
    pub may_fill: bool,
    /// If it is for a follower that waits for them: the start of the first that it has not gone past.
    pub waits_from: Option<u64>,
    pub exceptions: Exceptions,
}

/// The rows that a follower has had, or has not, whatever their bytes say.
#[derive(Clone, Default)]
pub struct Exceptions {
    /// They are among old bytes, and were left out since they equalled retracted ones.
    pub owed: Rows,
    /// They are among new bytes, and were given while a gap came before them.
    pub early: Rows,
}

/// How many rows have each time and identity.
pub type Rows = BTreeMap<(i64, u64), u32>;

/// What was found in one file, beside its records.
#[derive(Default)]
pub struct Scanned {
    pub sources: Vec<Source>,
    /// Those of its new lines.
    pub troubles: Vec<Trouble>,
    /// That of its new rows, in the window or not. Those with no time are at the end of time.
    pub new_times: Option<Span>,
    /// The lines that are no rows, each with its number and what it is.
    pub skipped: Vec<(u64, String, String)>,
    /// The number and the key of each new row's line.
    pub lines: Vec<(u64, u64)>,
    /// A date whose order the file does not show.
    pub unordered: Option<(u64, String)>,
    /// That of its last row.
    pub offset_s: Option<i32>,
    pub layout: Option<Arc<Layout>>,
    /// Where the first gap begins that may yet bring a header for later rows, and the number of the line after it.
    pub awaited: Option<(u64, u64)>,
    /// The owed rows that were not met. `None` if its station was not read.
    pub still_owed: Option<Rows>,
}

/// The rows of one file under one header. If their dates can be read in several orders, there is a source for each.
pub struct Source {
    pub layout: Arc<Layout>,
    pub order: Option<DateOrder>,
    /// Whether it has a column that is asked for.
    pub is_wanted: bool,
    /// Whether its file gives it no header. It may have been given the layout of an earlier file since.
    pub is_bare: bool,
    /// The rest is of its new rows in the window.
    pub rows: u64,
    /// With those that have none at the end of time.
    pub times: Span,
    /// For each column, whether it has had a number, and whether it has had text.
    pub kinds: Vec<[bool; 2]>,
    /// Whether a time has had no zone, and whether one has had a zone.
    pub zones: [bool; 2],
}

pub struct Scan<'a> {
    parser: Parser,
    /// The offset of the next byte.
    at: u64,
    steps_done: usize,
    lines: Lines<'a>,
}

struct Lines<'a> {
    job: Job<'a>,
    out: Scanned,
    /// The role of the lines from each number on, as the parser counts them.
    roles: VecDeque<(u64, Role)>,
    /// How many lines the parser has not seen, since they were skipped.
    lines_skipped: u64,
    /// The stretch that is being read.
    stretch: Stretch,
    ends_with_a_row: bool,
    /// The troubles since the last dated row, each with whether it is to be told.
    open: Vec<(Trouble, bool)>,
    layout: Option<Arc<Layout>>,
    /// Whether each row names its own values, as JSON does.
    has_keys: bool,
    /// The rows since a gap, if no header has been sure since then.
    doubted: Option<Doubted>,
    /// Whether no more rows are taken, since a follower waits for a gap.
    is_withheld: bool,
    is_unreadable: bool,
    /// The sources of that layout: one for no order, and one for each.
    sources: [Option<usize>; 4],
}

#[derive(Default)]
struct Doubted {
    rows: Option<Trouble>,
    /// Whether a line of a header has come. If the next row has a new layout, that was a whole one.
    has_met_a_header: bool,
    /// Whether that had the old headings, so that the old layout may rightly go on.
    has_met_the_headings: bool,
}

impl<'a> Scan<'a> {
    pub fn new(job: Job<'a>) -> Self {
        let (out, has_keys, doubted, is_withheld) = Default::default();
        let (roles, lines_skipped, ends_with_a_row, open, layout, is_unreadable, sources) =
            Default::default();
        let (parser, stretch) = (Parser::new(job.query.options()), Stretch::after(Span::NEVER));
        let lines = Lines {
            job,
            out,
            roles,
            lines_skipped,
            stretch,
            ends_with_a_row,
            open,
            layout,
            has_keys,
            doubted,
            is_withheld,
            is_unreadable,
            sources,
        };
        Self { parser, at: 0, steps_done: 0, lines }
    }

    /// Takes the next bytes of its plan.
    pub fn feed(&mut self, mut bytes: &[u8], records: &mut dyn Records) {
        while let Some((step, role)) =
            self.lines.job.plan.steps.get(self.steps_done).cloned().filter(|_| !bytes.is_empty())
        {
            if self.at == self.lines.job.index.end() && self.at >= step.start {
                self.lines.stretch = Stretch::after(self.lines.stretch.last);
            }
            if self.at <= step.start {
                self.skip_to(step.start, records);
                if self.lines.roles.back().is_some_and(|it| it.1 != role && it.1.max(role) > Role::New) {
                    self.parser.part(&mut |line| self.lines.take(line, records));
                }
                // A follower has had such a row, and its ending adds nothing.
                let only_ends =
                    role == Role::New && self.parser.is_in_a_whole_line() && b"\r\n".contains(&bytes[0]);
                let next_line = self.parser.next_line() + u64::from(only_ends);
                self.lines.begin(role, next_line, self.parser.is_in_a_line() && !only_ends);
            }
            // It stops at the first line's end at which a stretch could be closed.
            let (index, is_first) = (&self.lines.job.index, self.lines.job.index.stretches.is_empty());
            let until = if self.at < index.end() { step.end.min(index.end()) } else { step.end };
            let most = bytes.len().min(usize::try_from(until - self.at).unwrap_or(usize::MAX));
            let least = (index.end() + if is_first { 0 } else { STRETCH_BYTES })
                .saturating_sub(self.at)
                .min(most as u64) as usize;
            let line_end = bytes[least..most].iter().position(|&it| it == b'\n').map(|at| least + at + 1);
            let piece = bytes.split_off(..line_end.unwrap_or(most)).expect("it is no longer than the bytes");
            let fed = self.parser.feed(piece, &mut |line| self.lines.take(line, records));
            self.lines.note_failure(fed);
            self.at += piece.len() as u64;
            self.steps_done += usize::from(self.at == step.end);
            if self.at == self.lines.job.index.end() {
                // The rows of the first stretch may be held back still, and belong to no later one.
                self.parser.flush(&mut |line| self.lines.take(line, records));
            } else if line_end.is_some() {
                self.close_stretch();
            }
        }
    }

    fn skip_to(&mut self, start: u64, records: &mut dyn Records) {
        if self.at == start {
            return;
        }
        let gaps = &self.lines.job.file.gaps;
        let gap = gaps.iter().rfind(|it| self.at <= it.bytes.start && it.bytes.start < start).cloned();
        self.parser.flush(&mut |line| self.lines.take(line, records));
        let resumes_in_a_line = gap.as_ref().is_some_and(|it| it.bytes.end == start && it.ends_in_a_line);
        let skipped = self.parser.skip(resumes_in_a_line, &mut |line| self.lines.take(line, records));
        self.lines.note_failure(skipped);
        let stretches = &self.lines.job.index.stretches;
        let before = stretches[..stretches.partition_point(|it| it.end <= start)].last();
        if let Some(before) = before.filter(|it| self.at < it.end) {
            self.lines.lines_skipped = before.next_line.saturating_sub(self.parser.next_line());
            self.lines.stretch = Stretch::after(before.last);
        }
        let passed = self.lines.job.file.passed_over(self.at.max(self.lines.job.index.end()));
        self.lines.lines_skipped +=
            passed.iter().take_while(|it| it.0.end <= start).map(|it| it.1).sum::<u64>();
        if let Some(first) = gaps.iter().find(|it| self.at <= it.bytes.start).filter(|_| gap.is_some()) {
            let line = self.parser.next_line() + self.lines.lines_skipped;
            self.lines.note(What::Missing, line, "", true);
            self.lines.doubt_the_header(first.bytes.start..start, line);
        }
        self.at = start;
    }

    fn close_stretch(&mut self) {
        if self.is_beyond_the_index() && self.lines.ends_with_a_row && self.parser.may_be_skipped_to() {
            self.lines.close_stretch(self.at, self.parser.next_line());
        }
    }

    /// An index ends at a file's first gap, or at the first lines that are passed over.
    fn is_beyond_the_index(&self) -> bool {
        let passed = self.lines.job.file.passed_over(self.lines.job.index.end());
        passed.first().is_none_or(|it| self.at <= it.0.start)
            && self.lines.job.index.end() < self.at
            && self.lines.job.file.gaps.iter().all(|it| self.at <= it.bytes.start)
    }

    pub fn finish(mut self, fetched: Result<(), String>, records: &mut dyn Records) -> (Scanned, Index) {
        self.parser.flush(&mut |line| self.lines.take(line, records));
        self.close_stretch();
        let (file, next_line) = (self.lines.job.file, self.parser.next_line());
        let (is_open, Self { parser, at, mut lines, .. }) =
            (self.is_beyond_the_index() && self.at == file.version.size, self);
        match fetched {
            Ok(()) if at == file.version.size => {
                let ended = parser.finish(&mut |line| lines.take(line, records));
                lines.note_failure(ended);
            }
            Ok(()) => {
                if let Some(gap) = file.gaps.iter().find(|it| at <= it.bytes.start) {
                    let line = if gap.bytes.start == 0 { 0 } else { next_line + lines.lines_skipped };
                    lines.note(What::Missing, line, "", true);
                }
            }
            Err(why) => lines
                .out
                .troubles
                .push(Trouble { span: Span::ALWAYS, ..Trouble::new(What::Unfetched(why), 0, "") }),
        }
        // Lines after the last row may be of any time up to the file's last writing.
        let (last, written) =
            (lines.stretch.last, (file.time_ns / 1000).cast_signed().saturating_add(ZONE_SLACK));
        let is_believed = !last.is_empty() && last.1 <= written;
        lines.close_troubles(if last.is_empty() {
            Span::ALWAYS
        } else {
            Span::of(if is_believed { written } else { i64::MAX })
        });
        if is_open {
            lines.close_stretch(at, next_line);
            lines.job.index.is_open = true;
        }
        lines.end_doubt();
        lines.job.index.join_short_stretches();
        lines.out.sources.shrink_to_fit();
        (
            Scanned { layout: lines.layout, still_owed: Some(lines.job.exceptions.owed), ..lines.out },
            lines.job.index,
        )
    }
}

/// Where a thread's records go.
pub trait Records {
    fn buffer(&mut self) -> &mut Vec<u8>;
}

impl Lines<'_> {
    /// Notes that the next bytes have this role.
    fn begin(&mut self, role: Role, next_line: u64, is_in_a_line: bool) {
        let of_line = self
            .roles
            .iter()
            .rfind(|it| it.0 <= next_line)
            .filter(|_| is_in_a_line)
            .map_or(role, |it| it.1.max(role));
        self.roles.retain(|it| it.0 < next_line);
        self.roles.extend([(next_line, of_line), (next_line + 1, role)]);
    }

    /// A gap may have a new header, so the rows after it are in doubt until another comes.
    fn doubt_the_header(&mut self, skipped: Range<u64>, line: u64) {
        let Job { file, may_fill, waits_from, .. } = self.job;
        let has_no_names = self.layout.as_ref().is_some_and(|it| !it.has_header()) && file.follows.is_none();
        if self.has_keys || has_no_names || file.is_retracted {
            return;
        }
        self.doubted =
            Some(Doubted { rows: self.doubted.take().and_then(|it| it.rows), ..Doubted::default() });
        if may_fill && self.out.awaited.is_none() && waits_from.is_none_or(|it| it < skipped.end) {
            self.out.awaited = Some((skipped.start.max(waits_from.unwrap_or(0)), line));
            self.is_withheld = waits_from.is_some();
            let withheld = || Trouble { span: Span::ALWAYS, ..Trouble::new(What::Withheld, line, "") };
            self.out.troubles.extend(self.is_withheld.then(withheld));
        }
    }

    fn end_doubt(&mut self) {
        self.out.troubles.extend(self.doubted.take().and_then(|it| it.rows));
    }

    fn take(&mut self, line: Line, records: &mut dyn Records) {
        while self.roles.get(1).is_some_and(|next| next.0 <= line.number) {
            self.roles.pop_front();
        }
        let (role, number) =
            (self.roles.front().map_or(Role::Hidden, |it| it.1), line.number + self.lines_skipped);
        let role = if self.is_withheld && role == Role::New { Role::Hidden } else { role };
        let is_new = role == Role::New;
        let what = match line.kind {
            Kind::Row(row) => (!self.take_row(row, (number, line.text), role, records))
                .then_some(What::NotUnderstood(Why::NoSuchDate)),
            Kind::Blank => return,
            Kind::Header => None,
            Kind::Unended => Some(What::Unended),
            Kind::NotUnderstood(why) => Some(What::NotUnderstood(why)),
        };
        let is_a_header = matches!(line.kind, Kind::Header);
        self.stretch.has_header |= is_a_header;
        if is_a_header && !line.text.starts_with('#') {
            self.job.index.has_header.get_or_insert(true);
            if let Some(doubted) = &mut self.doubted {
                let has_all = |it: &Arc<Layout>| it.columns.iter().all(|it| line.text.contains(&it.name));
                doubted.has_met_a_header = true;
                doubted.has_met_the_headings |= self.layout.as_ref().is_some_and(has_all);
            }
        }
        self.ends_with_a_row =
            what.is_none() && !is_a_header && (self.open.is_empty() || self.stretch.last.is_empty());
        if self.job.keeps == Keeps::Skipped
            && is_new
            && (what.is_some() || is_a_header)
            && self.out.skipped.len() <= MAX_SKIPPED
        {
            let kind = match &what {
                _ if self.out.skipped.len() == MAX_SKIPPED => {
                    "no more of this file's lines are listed".to_owned()
                }
                Some(What::NotUnderstood(why)) => why.to_string(),
                Some(_) => "it has no line ending".to_owned(),
                None => "it is a header".to_owned(),
            };
            self.out.skipped.push((number, kind, line.text.chars().take(1000).collect()));
        }
        if let Some(what) = what {
            self.note(what, number, line.text, is_new);
        } else if is_a_header && line.text.contains('\u{fffd}') {
            self.note(What::Miscoded, number, line.text, is_new);
        } else if is_a_header && !line.text.starts_with('#') {
            self.note(What::LongHeader, number, line.text, is_new);
        }
    }

    /// Says false if its date cannot be in any order that the file's other dates can.
    fn take_row(
        &mut self,
        row: Row,
        (line, text): (u64, &str),
        role: Role,
        records: &mut dyn Records,
    ) -> bool {
        if self.layout.as_ref().is_none_or(|it| !Arc::ptr_eq(it, row.layout)) {
            (self.layout, self.sources, self.stretch.has_header) =
                (Some(row.layout.clone()), [None; 4], true);
            self.has_keys = text.trim_start().starts_with('{');
            self.job.index.has_header = Some(row.layout.has_header());
            self.job.index.has_bare_rows |= !row.layout.has_header();
            if self.has_keys || self.doubted.as_ref().is_some_and(|it| it.has_met_a_header) {
                self.end_doubt();
            }
        } else if self.doubted.as_ref().is_some_and(|it| it.has_met_the_headings) {
            self.end_doubt();
        }
        let (mut times, is_new) = (Span::NEVER, role == Role::New);
        if let Time::Unordered(_) = row.time {
            let mut orders = self.job.index.orders.unwrap_or_else(|| Orders::any(row.layout));
            let allowed = std::mem::take(&mut orders.possible);
            for (at, order) in DateOrder::ALL.into_iter().enumerate().filter(|it| allowed & 1 << it.0 != 0) {
                let Some(row) = row.in_order(order) else { continue };
                let time = self.record(row, (at + 1, Some(order)), (line, text), role, records);
                orders.possible |= 1 << at;
                orders.times[at].widen(time);
                times.widen(time);
            }
            if orders.possible == 0 {
                return false;
            } else if role != Role::Hidden {
                self.job.index.orders = Some(orders);
            }
            if self.out.unordered.is_none() && is_new {
                self.out.unordered = Some((line, text.chars().take(60).collect()));
            }
        } else {
            times = self.record(row, (0, None), (line, text), role, records);
        }
        let is_cut = role == if self.job.file.is_retracted { Role::Retracted } else { Role::Hidden };
        let oddities = [
            (row.is_short(), What::Short),
            (!text.is_ascii() && text.contains('\u{fffd}'), What::Miscoded),
            (is_cut, What::Retracted),
        ];
        oddities
            .into_iter()
            .filter(|it| it.0)
            .for_each(|(_, what)| self.note(what.clone(), line, text, is_new || what == What::Retracted));
        if let Some(&remark) = row.remark() {
            self.note(What::Remark(remark), line, text, is_new);
        }
        if is_new && self.job.keeps == Keeps::Lines && row.is_dated() {
            self.out.lines.push((line, line_key(text)));
        }
        // That is where the table has the rows with no time.
        let place = if times.is_empty() { Span::of(i64::MAX) } else { times };
        if is_new {
            self.out.new_times.get_or_insert(Span::NEVER).widen(place);
        }
        if let Some(Doubted { rows, has_met_a_header, .. }) = self.doubted.as_mut().filter(|_| is_new) {
            let what = What::AfterGap { may_fill: self.job.may_fill };
            let rows = rows.get_or_insert_with(|| Trouble { count: 0, ..Trouble::new(what, line, "") });
            rows.span.widen(place);
            (rows.count, *has_met_a_header) = (rows.count + 1, false);
        }
        self.job.index.times.widen(times);
        self.stretch.rising_rows += u64::from(row.is_dated() && self.stretch.times.1 < times.0);
        self.stretch.times.widen(times);
        self.stretch.reach.widen(times);
        if !row.is_dated() {
            let what = if times.is_empty() { What::Undated } else { What::UnsetClock };
            self.stretch.reach.widen(place);
            let is_placed = self.job.query.has_period() || self.job.keeps.places(&what, self.stretch.last);
            self.note(what, line, text, is_new && is_placed);
        } else {
            self.close_troubles(times);
            self.stretch.last = times;
        }
        true
    }

    /// Returns its time.
    fn record(
        &mut self,
        row: Row,
        (slot, order): (usize, Option<DateOrder>),
        (line, text): (u64, &str),
        role: Role,
        records: &mut dyn Records,
    ) -> Span {
        let Job { query, window, place: (file, station), .. } = self.job;
        let (time, comes_twice) = query.moment_of(row, self.stretch.last).unzip();
        if comes_twice == Some(true) {
            self.note(What::Remark(Remark::RepeatedHour), line, text, role == Role::New);
        }
        self.out.offset_s = time.and_then(|it| it.offset_s);
        self.job.index.lacks_a_zone |= time.is_some_and(|it| it.offset_s.is_none());
        let is_within = match time {
            Some(it) => window.times.has(it.at) && query.period(it.offset_s).has(it.at),
            None => !query.has_period() && (window.follows || window.times.has(i64::MAX)),
        };
        let times = time.map_or(Span::NEVER, |it| Span::of(it.at));
        if !is_within || role == Role::Hidden {
            return times;
        }
        let at = self.sources[slot].unwrap_or_else(|| self.source_for(row.layout, order));
        self.sources[slot] = Some(at);
        let source = &mut self.out.sources[at];
        if !source.is_wanted && !source.is_bare {
            return times;
        }
        let at_time = time.map_or(i64::MAX, |it| it.at);
        let role = self.job.exceptions.role_of(row, at_time, role);
        let is_new = role == Role::New;
        source.rows += u64::from(is_new);
        source.times.widen(if is_new { Span::of(at_time) } else { Span::NEVER });
        time.inspect(|it| source.zones[usize::from(it.offset_s.is_some())] |= is_new);
        let mut kinds = source.kinds.iter_mut();
        let note_kind = |value: Value| {
            let kinds = kinds.next().expect("a source has those of each column");
            kinds[usize::from(matches!(value, Value::Text(_)))] |= is_new && value != Value::Empty;
        };
        let flags = match role {
            Role::Old => OLD,
            Role::Retracted => RETRACTED,
            Role::New | Role::Hidden => 0,
        };
        let flags = flags | if row.is_dated() { DATED } else { 0 };
        let flags = flags | if comes_twice == Some(true) { AMBIGUOUS } else { 0 };
        Head { station, file: file as u32, line, source: at as u32, time, flags }.write(
            row,
            note_kind,
            records.buffer(),
        );
        times
    }

    fn source_for(&mut self, layout: &Arc<Layout>, order: Option<DateOrder>) -> usize {
        let sources = &mut self.out.sources;
        let known = (0..sources.len())
            .rev()
            .take(RECENT_SOURCES)
            .find(|&at| sources[at].order == order && sources[at].layout == *layout);
        known.unwrap_or_else(|| {
            let is_wanted = self.job.query.wants(layout);
            let kinds = vec![[false; 2]; layout.columns.len()];
            sources.push(Source {
                layout: layout.clone(),
                order,
                is_wanted,
                is_bare: !layout.has_header(),
                rows: 0,
                times: Span::NEVER,
                kinds,
                zones: [false; 2],
            });
            sources.len() - 1
        })
    }

    fn note(&mut self, what: What, line: u64, text: &str, is_told: bool) {
        match self.open.iter_mut().find(|it| it.0.what == what && it.1 == is_told) {
            Some((known, _)) => known.count += 1,
            None => self.open.push((Trouble::new(what, line, text), is_told)),
        }
    }

    fn note_failure(&mut self, outcome: Result<(), blindmesh_rows::Unreadable>) {
        if let Some(why) = outcome.err().filter(|_| !self.is_unreadable) {
            self.is_unreadable = true;
            self.ends_with_a_row = false;
            self.note(What::Unreadable(why), 0, "", true);
        }
    }

    /// Gives the troubles since the last dated row the times from that one to the next.
    fn close_troubles(&mut self, next: Span) {
        for (mut trouble, is_told) in
            self.open.drain(..).filter(|it| it.0.what != What::LongHeader || it.0.count > HEADER_LINES)
        {
            let is_of_one_row = matches!(
                trouble.what,
                What::Short | What::Miscoded | What::LongHeader | What::Retracted | What::Remark(_)
            );
            let is_long = !is_of_one_row && (trouble.count > FEW_LINES || trouble.what == What::Missing);
            trouble.span =
                if self.stretch.last.is_empty() && is_long { Span::of(i64::MIN) } else { self.stretch.last };
            trouble.span.widen(next);
            if matches!(trouble.what, What::Remark(Remark::NoTimeOfDay(_))) {
                trouble.span.1 = trouble.span.1.saturating_add(DAY);
            }
            if self.job.file.is_retracted && trouble.what != What::Retracted {
                continue;
            }
            self.stretch.reach.widen(trouble.span);
            let (troubles, window) = (&mut self.out.troubles, self.job.window);
            if !is_told || !(window.follows || window.times.meets(trouble.span)) {
                continue;
            }
            let is_full = troubles.len() >= MAX_TROUBLES;
            let last = troubles.iter_mut().rfind(|it| it.what == trouble.what);
            match last.filter(|it| is_full || it.span.meets(trouble.span)) {
                Some(last) => last.absorb(&trouble),
                None => troubles.push(trouble),
            }
        }
    }

    fn close_stretch(&mut self, end: u64, next_line: u64) {
        // Only a file that has had no dated row yet gets here with any open.
        self.close_troubles(Span::ALWAYS);
        let next = Stretch::after(self.stretch.last);
        let stretch = std::mem::replace(&mut self.stretch, next);
        self.job.index.stretches.push(Stretch { end, next_line: next_line + self.lines_skipped, ..stretch });
    }
}

impl Exceptions {
    /// What a row of this time is to the follower, if its bytes have this role. Each exception serves once.
    fn role_of(&mut self, row: Row, at: i64, role: Role) -> Role {
        let (rows, other) = match role {
            Role::Old => (&mut self.owed, Role::New),
            Role::New => (&mut self.early, Role::Old),
            Role::Hidden | Role::Retracted => return role,
        };
        let left = if rows.is_empty() { None } else { rows.get_mut(&(at, row.id().0 as u64)) };
        left.filter(|it| **it > 0).map(|it| *it -= 1).map_or(role, |()| other)
    }
}
