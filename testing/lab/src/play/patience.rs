//! Telling slow from stuck. A run has no time limit: it gives up only on what has stopped moving.

use std::time::{Duration, Instant};

use super::stage::Stage;
use crate::workload::{Name, Workload};

/// How many of its largest objects, and round trips, a link may take without a sign of progress.
const SLACK: u32 = 8;

/// Runs out once a count has stood still for too long.
pub struct Patience {
    limit: Duration,
    last: Option<u64>,
    moved_at: Instant,
}

impl Patience {
    /// Patience for this long a standstill.
    pub fn new(limit: Duration) -> Self {
        Self { limit, last: None, moved_at: Instant::now() }
    }

    /// Notes the count, and says whether to go on waiting.
    pub fn lasts(&mut self, progress: u64) -> bool {
        if self.last.replace(progress) != Some(progress) {
            self.moved_at = Instant::now();
        }
        self.moved_at.elapsed() < self.limit
    }
}

impl Stage {
    /// The run's patience, with more for links on which one object takes long.
    pub(super) fn patience(&self) -> Patience {
        Patience::new(self.options.patience + self.slowest_step)
    }
}

/// The longest that a healthy link of this workload could take between two receipts.
pub(super) fn slowest_step(workload: &Workload, largest_object: u64) -> Duration {
    let step = |name: Name| {
        let link = workload.link_of(name).upward();
        let carrying = link.bits_per_s.map_or(0.0, |rate| largest_object as f64 * 8.0 / rate as f64);
        link.rtt + link.queue.unwrap_or_default() + Duration::from_secs_f64(carrying)
    };
    workload.links.iter().flat_map(|link| link.nodes.iter()).map(step).max().unwrap_or_default() * SLACK
}
