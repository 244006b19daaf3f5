//! Whether the machine is short of processors, as told by how late the engine's ticks come.
//!
//! A tick waits for whatever a receipt would wait for: a free processor, a free worker, and the engine's lock.
//! So when ticks are late, work that nobody is waiting for rests between its steps, and they come on time again.

use std::time::Duration;

/// Timers count in milliseconds, so a tick that is no later than this has not waited.
const ON_TIME: Duration = Duration::from_micros(1_500);
/// A later tick counts as this late. It may only mean that a laptop has slept.
const LATEST: Duration = Duration::from_millis(100);
/// A rest is this many times as long as ticks are late. journal/short-of-processors.md has what else was tried.
const REST_PER_LATENESS: u32 = 40;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lateness {
    /// Of the last few ticks.
    average: Duration,
}

impl Lateness {
    pub fn note_tick(&mut self, late_by: Duration) {
        self.average = (3 * self.average + late_by.min(LATEST)) / 4;
    }

    /// Whether the last few ticks have been very late.
    pub fn is_late(self) -> bool {
        self.average > LATEST / 2
    }

    /// How long to wait after a step of work that nobody is waiting for.
    pub fn rest(self) -> Duration {
        REST_PER_LATENESS * self.average.saturating_sub(ON_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rest_after(ticks_late_by_ms: &[u64]) -> Duration {
        let mut lateness = Lateness::default();
        ticks_late_by_ms.iter().for_each(|&ms| lateness.note_tick(Duration::from_millis(ms)));
        lateness.rest()
    }

    #[test]
    fn a_machine_with_a_free_processor_does_not_rest() {
        assert_eq!(rest_after(&[1, 0, 1, 3, 1, 1]), Duration::ZERO);
    }

    #[test]
    fn the_later_the_ticks_the_longer_the_rest() {
        assert!(Duration::ZERO < rest_after(&[5; 8]) && rest_after(&[5; 8]) < rest_after(&[20; 8]));
    }

    #[test]
    fn a_night_of_sleep_is_forgotten_within_a_dozen_ticks() {
        assert_eq!(rest_after(&[&[8 * 3_600_000][..], &[0; 12]].concat()), Duration::ZERO);
    }
}
