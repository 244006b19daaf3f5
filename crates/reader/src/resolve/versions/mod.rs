//! Which version of a name is the latest, and which parts make a file.
//!
//! All of it follows from what producers signed, and none from a clock, so every reader gives the same
//! answer. Nothing here reads a disk.
//!
//! - `rank` puts all the versions of a name in one order.
//! - `history` says where that order is known to be the order of writing, and where it is a guess.
//! - `stitch` lays out a file that grew, and `unmarked` one whose parts are of the first format.

mod history;
mod rank;
mod stitch;
mod unmarked;

use std::time::{Duration, SystemTime};

pub use history::Cause;
pub(crate) use history::{Comeback, Follow, History, Past, Replaced, Story};
pub(crate) use rank::Rank;
pub(crate) use stitch::{Content, FilePart, Joint, Piece, Stitched, Stitcher, Tips, size_of};

/// The start of 2020, before which nothing was saved.
pub(crate) const EARLIEST_TIME: Duration = Duration::from_secs(1_577_836_800);
/// Clocks that are set by hand, or in the wrong zone, are out by no more than this.
const CLOCK_SLACK: Duration = Duration::from_secs(86_400);

/// Whether a producer's clock cannot have been right: it gave a time before 2020, or in our future.
pub fn is_time_doubtful(time_ns: u64) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    !(EARLIEST_TIME..now + CLOCK_SLACK).contains(&Duration::from_nanos(time_ns))
}

/// Whether a file's time is long before that of its saving, which can be right, and is not in the first two years of a
/// clock that has begun again. Those begin in 1970, 1980 or 2000.
pub(crate) fn is_truly_old(time_ns: u64, saved_ns: u64) -> bool {
    const YEAR_NS: u64 = 31_556_952_000_000_000;
    time_ns < saved_ns
        && !is_time_doubtful(saved_ns)
        && !matches!(
            1970 + time_ns.saturating_add(YEAR_NS / 100) / YEAR_NS,
            1970 | 1971 | 1980 | 1981 | 2000 | 2001
        )
}
