//! What each machine is using, looked at a few times a second during a traced drain.

use std::time::{Duration, Instant};

use super::LastCall;
use crate::measure::{Sample, is_on_disk};
use crate::play::stage::Stage;

const TICK: Duration = Duration::from_millis(200);

impl Stage {
    /// The samples of each of [`Stage::machines`]. Without a trace there are none.
    pub(in crate::play) fn watch_samples(&self, last_call: &LastCall) -> Vec<Vec<Sample>> {
        let mut samples = Vec::from_iter(self.machines().map(|_| Vec::new()));
        while self.options.trace && !last_call.given() {
            for (machine, samples) in self.machines().zip(&mut samples) {
                samples.push(Sample {
                    at: Instant::now(),
                    cpu: machine.usage().cpu,
                    traffic: machine.link.traffic(),
                    is_on_disk: machine.node.pid().is_some_and(is_on_disk),
                });
            }
            if self.rest(TICK).is_err() {
                break;
            }
        }
        samples
    }
}
