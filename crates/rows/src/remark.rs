//! What a user is told of a row that is given all the same.

use crate::heading::Heading;

/// What had to be assumed of a row, or is odd about it. Its words follow such a subject as "Line 7".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Remark {
    #[error("follows a run of zero bytes, where the logger may have lost rows")]
    AfterZeros,
    #[error("has no time of day that can be read in {0}, so it is dated by its day alone")]
    NoTimeOfDay(Heading),
    #[error("has its {0} read as hhmm, though no row rules out hhmmss")]
    Hhmm(Heading),
    #[error("has its {0} read as yyyymmddhh, though no row rules out seconds since 1970")]
    Yyyymmddhh(Heading),
    #[error("is dated by {0}, and not by {1}, which is within a day of it. --time chooses")]
    NearTimes(Heading, Heading),
    #[error("does not have its time of day from {0}, which stands beside its date. --time chooses")]
    OtherHours(Heading),
    #[error("has its hour as it is written, since nothing shows that the AM or PM in {0} belongs to it")]
    OtherHalf(Heading),
    #[error(
        "counts its time with too few digits for today, so its clock was reset, or the line has lost some"
    )]
    ShortCount,
    #[error(
        "is under a preamble that has one dated line under names of its own, which was taken for no reading"
    )]
    DatedPreamble,
    #[error("is under a line that was taken for new headings, though it has none of the earlier ones")]
    NewNames,
    #[error("lacks a value, and blanks do not show which, so its others may be in the wrong columns")]
    Shifted,
    #[error("is in the hour that comes twice in autumn, and was placed by the order of the file's rows")]
    RepeatedHour,
}
