//! What is wrong in a file, and how a user is told.

use std::collections::BTreeMap;

use blindmesh_rows::{Remark, Unreadable, Why};

use crate::query::Span;

/// Of one kind of note, no more are spelled out.
const SPELLED_OUT: usize = 10;
const SAMPLE_CHARS: usize = 80;

#[derive(Clone, Debug, PartialEq)]
pub enum What {
    NotUnderstood(Why),
    Unended,
    /// Rows with no time, of which a period cannot be asked.
    Undated,
    /// Rows whose clock had begun again, so that a period may wrongly leave them out.
    UnsetClock,
    Short,
    Remark(Remark),
    Miscoded,
    /// So many lines were taken for a header that some may be rows.
    LongHeader,
    /// A gap.
    Missing,
    /// Rows that follow a gap, which may have another header for them.
    AfterGap {
        may_fill: bool,
    },
    /// The same, if a follower waits for that.
    Withheld,
    /// Rows whose day and month cannot be told apart.
    Unordered,
    /// Rows with no header, whose names are in this earlier file, which could not be read whole.
    Unnamed(String),
    Retracted,
    Unreadable(Unreadable),
    Unfetched(String),
}

/// Some lines of one file.
#[derive(Clone, Debug)]
pub struct Trouble {
    pub what: What,
    pub count: u64,
    /// The first of them.
    pub line: u64,
    pub text: String,
    /// When they may have been written, to judge by the rows around them.
    pub span: Span,
}

/// What a user must be told beside a table.
#[derive(Debug, Default)]
pub struct Notes {
    /// By their kind.
    said: BTreeMap<&'static str, Vec<String>>,
    /// Whether the table lacks rows, or may.
    pub is_short: bool,
    /// Whether a fetch has failed, so that another try at the same files may give more.
    pub may_mend: bool,
}

impl Notes {
    /// One sentence or two for each.
    pub fn lines(&self) -> Vec<String> {
        let of_kind = |all: &Vec<String>| {
            let more = all
                .len()
                .checked_sub(SPELLED_OUT + 1)
                .map(|it| format!("There are {} more like that.", it + 1));
            Vec::from_iter(all.iter().take(SPELLED_OUT).cloned().chain(more))
        };
        self.said.values().flat_map(of_kind).collect()
    }

    pub(crate) fn warn(&mut self, kind: &'static str, words: String) {
        self.said.entry(kind).or_default().push(words);
    }

    pub(crate) fn lack(&mut self, kind: &'static str, words: String) {
        self.is_short = true;
        self.warn(kind, words);
    }
}

impl Trouble {
    pub fn new(what: What, line: u64, text: &str) -> Self {
        let more = text.chars().nth(SAMPLE_CHARS).map(|_| '…');
        Self {
            what,
            count: 1,
            line,
            text: text.chars().take(SAMPLE_CHARS).chain(more).collect(),
            span: Span::NEVER,
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.count += other.count;
        self.span.widen(other.span);
    }

    /// Whether another try may give other rows.
    pub fn is_a_failure(&self) -> bool {
        matches!(self.what, What::Unfetched(_) | What::Unnamed(_))
    }

    /// Whether rows are, or may be, missing from the table for it.
    pub fn is_a_lack(&self) -> bool {
        !matches!(
            self.what,
            What::Unended
                | What::UnsetClock
                | What::Short
                | What::Remark(_)
                | What::Miscoded
                | What::LongHeader
                | What::Retracted
                | What::AfterGap { may_fill: false }
        )
    }

    pub fn tell(&self, name: &str, notes: &mut Notes) {
        let Self { line, text, .. } = self;
        let lines = match self.count {
            1 => format!("Line {line} of {name}"),
            count => format!("Line {line} of {name}, like {} more,", count - 1),
        };
        let (kind, words) = match &self.what {
            What::NotUnderstood(why) => ("lines", format!("{lines} was left out, since {why}: {text}")),
            What::Unended => (
                "unended",
                format!(
                    "{lines} was left out, since it has no line ending and may be cut short: {text}  If it is whole, add --unended."
                ),
            ),
            What::Undated => {
                ("undated", format!("{lines} has no date, so it cannot be placed among the others: {text}"))
            }
            What::UnsetClock => (
                "clock",
                format!(
                    "{lines} is dated 2000 or before. If its clock was not set, it may belong in this period, or be the latest: {text}"
                ),
            ),
            What::Short => (
                "short",
                format!("{lines} has fewer values than the header, so its last columns are empty: {text}"),
            ),
            What::Remark(remark) => ("assumed", format!("{lines} {remark}: {text}")),
            What::Miscoded => (
                "encoding",
                format!(
                    "{lines} has bytes that are not of its encoding. Name that, as in --encoding windows-1252: {text}"
                ),
            ),
            What::Missing if *line == 0 => (
                "missing",
                format!("{name} was left out, since its start, with its header, has not arrived."),
            ),
            What::Missing => {
                ("missing", format!("{name} lacks rows after line {}, which have not arrived.", line - 1))
            }
            What::AfterGap { .. } => (
                "after a gap",
                format!(
                    "{lines} was read under the header that came before a gap. If the gap has a newer one, its columns are wrongly named."
                ),
            ),
            What::Withheld => (
                "after a gap",
                format!(
                    "The newest rows of {name} wait for earlier ones, which may have a new header. --stale takes them at once."
                ),
            ),
            What::Unordered => (
                "order",
                format!(
                    "{name} was left out, since day and month cannot be told apart in its line {line}: {text}  Say which comes first, with --dates dmy, mdy or ymd."
                ),
            ),
            What::Unnamed(earlier) => (
                "unfetched",
                format!("{name} has no header, and {earlier}, which may have that, could not be read whole."),
            ),
            What::LongHeader => ("headers", format!("{lines} was taken for a header. --skipped lists them.")),
            What::Retracted => return,
            What::Unreadable(why) => {
                ("unreadable", format!("{name} cannot be read as rows to its end, since {why}."))
            }
            What::Unfetched(why) => ("unfetched", format!("{name} could not be read to its end: {why}")),
        };
        notes.may_mend |= self.is_a_failure();
        notes.is_short |= self.is_a_lack();
        notes.warn(kind, words);
    }
}
