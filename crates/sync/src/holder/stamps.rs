//! When this archive had some of each producer's batches, by its own clock.
//!
//! A thief can give an object any date, but cannot get it here before the theft. A batch names all before it, so a few
//! stamps will do. One that is lost or thinned out only makes `--trust-before` stop and ask.
//!
//! It stamps what it signs for. Two of those three signers may be dark when a gateway is stolen, so a few other archives stamp
//! each producer's batches as they fetch them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{BatchId, BatchRef, MachineId, PerPriority, Priority};

use super::Holder;
use crate::cx::Cx;
use crate::limits::STAMPS_PER_LOG;
use crate::peers::affinity;
use crate::{Now, Reply};

const FILES: PerPriority<&str> = PerPriority::new(["stamps-high", "stamps", "stamps-low", "stamps-hold"]);
const SAVE_EVERY: Duration = Duration::from_secs(300);
/// Added to each stamp's age, so that a burst of batches does not push out the stamps of earlier days.
const HOUR_NS: u128 = 3_600_000_000_000;

/// About how many archives stamp what they fetch of one producer. So each keeps stamps for a share of a large fleet.
const STAMPERS: u64 = 16;

#[derive(Default)]
pub(super) struct Stamps {
    /// Nanoseconds since 1970, oldest first. A batch says nothing of other logs, so each has its own.
    by_producer: PerPriority<BTreeMap<MachineId, Vec<(u64, BatchId)>>>,
    unsaved_since: Option<Now>,
}

impl Stamps {
    pub fn add(&mut self, cx: &Cx, batch: BatchRef) {
        let Some(now_ns) = (cx.config.clock_ns)() else { return };
        let stamps = self.by_producer[Priority::at(batch.first)].entry(batch.producer).or_default();
        stamps.push((now_ns, batch.id));
        if stamps.len() > STAMPS_PER_LOG {
            // The one goes that leaves the least gap for its age.
            let gap = |at: usize| u128::from(stamps[at + 1].0.saturating_sub(stamps[at - 1].0));
            let age = |at: usize| u128::from(now_ns.saturating_sub(stamps[at].0)) + HOUR_NS;
            let least = (1..stamps.len() - 1).min_by_key(|&at| gap(at) * HOUR_NS / age(at));
            stamps.remove(least.unwrap_or(0));
        }
        self.unsaved_since.get_or_insert(cx.now);
    }
}

impl Holder {
    pub fn on_fetched(&mut self, cx: &Cx, batch: BatchRef) {
        self.arrivals.add(cx, batch);
        let share = u64::MAX / (cx.roster.archives().len() as u64).max(1);
        // An archive that keeps a share fetches of few producers, and few others do.
        if cx.shares.is_partial(cx.me())
            || affinity(batch.producer, cx.me()) <= share.saturating_mul(STAMPERS)
        {
            self.stamps.add(cx, batch);
        }
    }

    /// With shares, most archives have only this news of a batch.
    pub fn on_announced(&mut self, cx: &Cx, producer: MachineId, positions: &Range<u64>) {
        if self.arrivals.fill(cx, producer, positions) {
            self.stamps.unsaved_since.get_or_insert(cx.now);
        }
    }

    pub fn load_stamps(&mut self, cx: &mut Cx) {
        self.stamps.by_producer = PerPriority::from_fn(|log| cx.load_state(FILES[log]));
        self.arrivals.load(cx);
    }

    pub fn save_stamps(&mut self, cx: &mut Cx) {
        if self.stamps.unsaved_since.take().is_some() {
            for log in Priority::ALL {
                cx.save_state_if_changed(FILES[log], &self.stamps.by_producer[log]);
            }
            self.arrivals.save(cx);
        }
    }

    pub(super) fn save_stamps_if_due(&mut self, cx: &mut Cx) {
        if self.stamps.unsaved_since.is_some_and(|since| cx.now >= since + SAVE_EVERY) {
            self.save_stamps(cx);
        }
    }

    /// Answers [`Query::Stamps`](crate::Query::Stamps).
    pub fn stamps_of(&self, producer: MachineId) -> Reply {
        Reply::Stamps(
            self.stamps
                .by_producer
                .values()
                .filter_map(|log| log.get(&producer))
                .flatten()
                .copied()
                .collect(),
        )
    }
}
