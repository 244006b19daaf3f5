//! Lengths of time: those that people type, and how long to wait before trying again. It has no clock, so the engine can use it too.

mod durations;

use std::time::Duration;

pub use durations::{BadDuration, parse_duration};

/// Pauses that grow with each failure in a row, up to a limit.
///
/// ```
/// use std::time::Duration;
///
/// let mut backoff = blindmesh_wait::Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
/// assert_eq!([(); 4].map(|()| backoff.fail().as_secs()), [1, 2, 4, 5]);
/// backoff.reset();
/// assert_eq!(backoff.fail().as_secs(), 1);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    factor: u32,
    failures: u32,
}

impl Backoff {
    /// Each pause is twice the last.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, factor: 2, failures: 0 }
    }

    /// Each pause is this many times the last.
    pub const fn growing_by(self, factor: u32) -> Self {
        Self { factor, ..self }
    }

    /// Counts a failure, and gives the pause that follows it.
    pub fn fail(&mut self) -> Duration {
        let pause = self.after(self.failures);
        self.failures = self.failures.saturating_add(1);
        pause
    }

    /// The pause that follows a failure which has so many before it, for a caller that keeps its own count.
    pub fn after(&self, earlier_failures: u32) -> Duration {
        self.first.saturating_mul(self.factor.saturating_pow(earlier_failures)).min(self.longest)
    }

    /// How many tries in a row have failed.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// A try has succeeded.
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_failures_overflows_or_shortens_the_pause() {
        let hour = Duration::from_secs(3600);
        let backoff = Backoff::new(Duration::from_millis(1), hour).growing_by(4);
        assert_eq!(backoff.after(2), Duration::from_millis(16));
        assert_eq!([16, 64, u32::MAX].map(|failures| backoff.after(failures)), [hour; 3]);
    }
}
