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
    #[error("is under a line that was taken for new headings, though it has none of the earlier ones")]
    NewNames,
    #[error("lacks a value, and blanks do not show which, so its others may be in the wrong columns")]
    Shifted,
    #[error("is in the hour that comes twice in autumn, and was placed by the order of the file's rows")]
    RepeatedHour,
}
