//! The one estimator of what a link carries: the best rate that it has lately reached.
//!
//! A *sample* is what has arrived over the last `span`. The best sample stands for its own *period* and the next.
//! A period runs only while the link is wanted, since only then does a lower rate show that it carries less.
//! So a longer span is slower to rise and less easily inflated, and a longer period is slower to fall.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Now;

const SPANS_PER_PERIOD: u32 = 4;
/// Arrivals that are closer together than this part of a span share a mark.
const MARKS_PER_SPAN: u32 = 16;

/// Estimates a link's rate from the bytes that have crossed it.
///
/// ```
/// # use std::time::Duration;
/// let second = Duration::from_secs(1);
/// let mut gauge = blindmesh_sync::Gauge::new(second, 0);
/// (0..10).for_each(|n| gauge.count(n * second, 5_000));
/// assert_eq!(gauge.bytes_per_s(), 5_000);
/// ```
#[derive(Clone, Debug, Default)]
pub struct Gauge {
    span: Duration,
    total_bytes: u64,
    /// Recent moments, each with the total by then.
    marks: VecDeque<(Now, u64)>,
    /// The best samples of the last period and of this one.
    best_bytes_per_s: [u64; 2],
    period_so_far: Duration,
    /// The estimate when the last period began.
    earlier_bytes_per_s: u64,
}

impl Gauge {
    /// The guess stands for one period.
    pub fn new(span: Duration, guess_bytes_per_s: u64) -> Self {
        Self { span, best_bytes_per_s: [guess_bytes_per_s, 0], ..Self::default() }
    }

    /// Raises the guess.
    pub fn guess_at_least(&mut self, bytes_per_s: u64) {
        self.best_bytes_per_s[0] = self.best_bytes_per_s[0].max(bytes_per_s);
    }

    /// For a link whose round trip is found on the way.
    pub fn set_span(&mut self, span: Duration) {
        self.span = span;
    }

    /// The estimate.
    pub fn bytes_per_s(&self) -> u64 {
        self.best_bytes_per_s[0].max(self.best_bytes_per_s[1])
    }

    /// Whether the estimate is a guess, or has lately risen, so that the link may carry more still.
    pub(crate) fn is_rising(&self) -> bool {
        self.bytes_per_s() > self.earlier_bytes_per_s + self.earlier_bytes_per_s / 8
    }

    /// What the link carries in this long.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn bytes_in(&self, time: Duration) -> u64 {
        (self.bytes_per_s() as f64 * time.as_secs_f64()) as u64
    }

    /// These bytes have crossed the link. With none, it only says that a sample may begin here.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn count(&mut self, now: Now, bytes: u64) {
        self.total_bytes += bytes;
        let old_marks = self.marks.partition_point(|&(at, _)| at + self.span * 3 / 2 < now);
        // A sample runs from an earlier arrival, even a long past one, so that large packets do not inflate it.
        // It counts as at least a span long, so that a bunch of them does not.
        if let Some(&(at, bytes_then)) = self.marks.get(old_marks).or(self.marks.back())
            && bytes > 0
        {
            let time = now.saturating_sub(at).max(self.span);
            let sample = ((self.total_bytes - bytes_then) as f64 / time.as_secs_f64()) as u64;
            self.best_bytes_per_s[1] = self.best_bytes_per_s[1].max(sample);
        }
        self.marks.drain(..old_marks);
        if self.marks.back().is_none_or(|&(at, _)| now > at + self.span / MARKS_PER_SPAN) {
            self.marks.push_back((now, self.total_bytes));
        }
    }

    /// The link has had as much as it could take for this long.
    pub fn note_wanted(&mut self, time: Duration) {
        self.period_so_far += time;
        if self.period_so_far >= self.span * SPANS_PER_PERIOD {
            self.end_period();
        }
    }

    /// Forgets all but this period's best sample.
    pub fn end_period(&mut self) {
        self.earlier_bytes_per_s = self.best_bytes_per_s[0];
        self.best_bytes_per_s = [self.best_bytes_per_s[1], 0];
        self.period_so_far = Duration::ZERO;
    }
}
