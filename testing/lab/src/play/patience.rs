//! Telling slow from stuck. A run has no time limit: it gives up only on what has stopped moving,
//! or crawls far below what its links allow.

use std::time::{Duration, Instant};

use super::stage::Stage;
use crate::harness::Role;
use crate::workload::{Name, Workload};

/// How many of its largest objects, and round trips, a link may take without a sign of progress.
const SLACK: u32 = 8;
/// A count crawls if, in the time that it may stand still, it gains less than this share of what the
/// thinnest link carries, and also less than the next of what is left.
const CRAWL_OF_LINK: f64 = 0.1;
const CRAWL_OF_REST: u64 = 50;
const OBJECT_OVERHEAD_BYTES: u64 = 200;

/// Runs out once a count has stood still for too long.
pub struct Patience {
    limit: Duration,
    /// How many objects in that time are no crawl, however many are left.
    brisk: u64,
    last: Option<u64>,
    moved_at: Instant,
}

impl Patience {
    /// Patience for this long a standstill.
    pub fn new(limit: Duration) -> Self {
        Self { limit, brisk: u64::MAX, last: None, moved_at: Instant::now() }
    }

    /// Notes the count, and says whether to go on waiting.
    pub fn lasts(&mut self, progress: u64) -> bool {
        self.lasts_with(progress, 0)
    }

    /// The same for a count of objects, of which `left` are still to come. Then a crawl is a standstill.
    pub fn lasts_with(&mut self, progress: u64, left: u64) -> bool {
        let least = (left / CRAWL_OF_REST).min(self.brisk).max(1);
        if self.last.is_none_or(|last| last.abs_diff(progress) >= least) {
            (self.last, self.moved_at) = (Some(progress), Instant::now());
        }
        self.moved_at.elapsed() < self.limit
    }
}

impl Stage {
    /// The run's patience, with more for links on which one object takes long.
    pub(super) fn patience(&self) -> Patience {
        Patience::new(self.options.patience + self.slowest_step)
    }

    /// The same, for objects that cross the links of one role.
    pub(super) fn patience_with(&self, role: Role) -> Patience {
        let (patience, new) = (self.patience(), self.dataset.new_objects());
        let object_bytes =
            self.dataset.payload(new.clone()) / new.len().max(1) as u64 + OBJECT_OVERHEAD_BYTES;
        let rates = self.of(role).filter_map(|it| self.workload.link_of(it.name).upward().bits_per_s);
        let objects =
            |bits_per_s: u64| patience.limit.as_secs_f64() * (bits_per_s / 8) as f64 / object_bytes as f64;
        Patience {
            brisk: rates.min().map_or(u64::MAX, |rate| (CRAWL_OF_LINK * objects(rate)) as u64),
            ..patience
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether patience that has just run out is renewed by this gain.
    fn is_renewed(brisk: u64, gain: u64, left: u64) -> bool {
        let limit = Duration::from_secs(60);
        Patience { limit, brisk, last: Some(400), moved_at: Instant::now() - limit }
            .lasts_with(400 + gain, left)
    }

    #[test]
    fn a_crawl_is_slow_both_for_its_link_and_for_what_is_left() {
        assert!(!is_renewed(200, 18, 3_000));
        assert!(is_renewed(10, 18, 3_000), "the link allows no more");
        assert!(is_renewed(200, 18, 100), "it is nearly done");
        assert!(!is_renewed(0, 0, 0));
    }
}
