//! The drain over time: a few counts, sampled into memory.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use blindmesh_node::Status;

pub const INTERVAL: Duration = Duration::from_secs(2);

const RECENT_SAMPLES: usize = 300;
const DAY_SAMPLES: usize = 288;
const DAY_STEP: Duration = Duration::from_secs(5 * 60);

/// How far back to look.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Span {
    Recent,
    Day,
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Instant,
    pub known: u64,
    /// Objects that some live archive lacks.
    pub spreading: u64,
    pub below_three: u64,
}

#[derive(Default)]
pub struct History {
    recent: VecDeque<Sample>,
    day: VecDeque<Sample>,
}

impl Sample {
    pub fn of(status: &Status) -> Self {
        Self {
            at: Instant::now(),
            known: status.objects.known,
            spreading: status.copies.iter().take(status.holders.live).sum(),
            below_three: status.objects.below_three,
        }
    }
}

impl History {
    pub fn push(&mut self, sample: Sample) {
        push_within(&mut self.recent, sample, RECENT_SAMPLES);
        match self.day.back_mut() {
            // A step keeps its worst moment, so that a short scare still shows tomorrow.
            Some(step) if sample.at - step.at < DAY_STEP => {
                step.spreading = step.spreading.max(sample.spreading);
                step.below_three = step.below_three.max(sample.below_three);
            }
            _ => push_within(&mut self.day, sample, DAY_SAMPLES),
        }
    }

    /// Oldest first.
    pub fn over(&self, span: Span) -> Vec<Sample> {
        match span {
            Span::Recent => self.recent.iter().copied().collect(),
            Span::Day => self.day.iter().chain(self.recent.back()).copied().collect(),
        }
    }
}

fn push_within(samples: &mut VecDeque<Sample>, sample: Sample, bound: usize) {
    if samples.len() == bound {
        samples.pop_front();
    }
    samples.push_back(sample);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_samples_is_bounded_and_keeps_a_short_scare() {
        let (mut history, start) = (History::default(), Instant::now());
        for second in 0..100_000 {
            let below_three = if second == 50_001 { 7 } else { 0 };
            history.push(Sample {
                at: start + Duration::from_secs(second),
                known: 7,
                spreading: 0,
                below_three,
            });
        }
        let day = history.over(Span::Day);
        assert_eq!((day.len(), history.over(Span::Recent).len()), (DAY_SAMPLES + 1, RECENT_SAMPLES));
        assert_eq!(day.iter().filter(|sample| sample.below_three == 7).count(), 1);
    }
}
