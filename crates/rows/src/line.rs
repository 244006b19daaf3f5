//! What a line of a file can be.

use crate::heading::Heading;
use crate::row::Row;

/// One line of a file.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    /// The first is 1.
    pub number: u64,
    /// Without its ending. A row with a line break in a quoted cell is told whole at its last line.
    pub text: &'a str,
    /// What it is.
    pub kind: Kind<'a>,
}

/// What a line is.
#[derive(Clone, Copy)]
pub enum Kind<'a> {
    /// A reading.
    Row(Row<'a>),
    /// Headings, units, a title, a comment, a ruler or a footer.
    Header,
    /// Nothing but blanks and separators, or the start of a row that a later line ends.
    Blank,
    /// The last line, if it has no ending, since its last value may be cut short.
    Unended,
    /// Anything else.
    NotUnderstood(Why),
}

/// Why a line is not understood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs)]
pub enum Why {
    #[error("it has more values than the header has names")]
    TooManyValues,
    #[error("it has too few values")]
    TooFewValues,
    #[error("it has no date where the other rows have theirs")]
    NoTime,
    #[error("there is no such date, with day and month in that order")]
    NoSuchDate,
    #[error("a quote is left open")]
    OpenQuote,
    #[error("it is not one JSON object")]
    NotJson,
    #[error("its start is missing")]
    Torn,
    #[error("it is longer than 1 MiB, or has over 4,096 values")]
    TooLong,
    #[error("zero bytes stand in place of some of it, and perhaps of other rows")]
    Zeros,
    #[error("it begins with #, though it looks like a row")]
    Commented,
    #[error("it is above the header, though it looks like a row")]
    AboveHeader,
    #[error("its time could be {0} or {1}, which differ. Name one with --time")]
    TwoTimes(Heading, Heading),
}
