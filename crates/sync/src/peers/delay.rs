//! How long a laptop's own line is taking to carry anything at all.
//!
//! All its archives share that line, and it can fill in a second. So this goes by the last few round trips, whichever
//! archives they were to. It takes their median, which neither a liar nor one slow archive can set.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_seal::MachineId;

use crate::Now;
use crate::limits::COPIES;

const ARCHIVES: usize = 5;
/// A full queue empties now and then, while TCP still waits as long as ever to send again what it dropped.
const HELD_FOR: Duration = Duration::from_secs(30);
/// A longer round trip was a pause, or a break in the line.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LineDelay {
    latest: VecDeque<(MachineId, Duration)>,
    /// The medians that no later one has reached, and until when each holds.
    peaks: VecDeque<(Duration, Now)>,
}

impl LineDelay {
    /// Takes in a heartbeat, or a step of a dial.
    pub fn note(&mut self, now: Now, archive: MachineId, round_trip: Duration) {
        self.latest.retain(|&(other, _)| other != archive);
        self.latest.truncate(ARCHIVES - 1);
        self.latest.push_front((archive, round_trip.min(LONGEST)));
        let mut all = Vec::from_iter(self.latest.iter().map(|&(_, round_trip)| round_trip));
        all.sort_unstable();
        if all.len() >= COPIES {
            let median = all[(all.len() - 1) / 2];
            self.peaks.retain(|&(peak, until)| peak > median && now < until);
            self.peaks.push_back((median, now + HELD_FOR));
        }
    }

    pub fn get(&self, now: Now) -> Duration {
        self.peaks.iter().find(|&&(_, until)| now < until).map_or(Duration::ZERO, |&(peak, _)| peak)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, id};

    #[test]
    fn three_slow_archives_show_a_full_line_for_a_while_and_two_never_do() {
        let (mut delay, slow) = (LineDelay::default(), Duration::from_secs(4));
        ARCHIVES.iter().for_each(|name| delay.note(Now::ZERO, id(name), Duration::ZERO));
        ARCHIVES[..2].iter().cycle().take(9).for_each(|name| delay.note(Now::ZERO, id(name), slow));
        assert_eq!(delay.get(Now::ZERO), Duration::ZERO);
        delay.note(Now::ZERO, id(ARCHIVES[2]), slow);
        ARCHIVES.iter().for_each(|name| delay.note(slow, id(name), Duration::ZERO));
        assert_eq!([slow, HELD_FOR].map(|now| delay.get(now)), [slow, Duration::ZERO]);
    }
}
