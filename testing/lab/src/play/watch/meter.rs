//! The gateways' link bytes at the moment of the last receipt.

use std::time::{Duration, Instant};

use super::LastCall;
use crate::harness::Role;
use crate::play::stage::Stage;

const TICK: Duration = Duration::from_millis(5);

/// What had been spent when the last receipt arrived.
pub struct Metered {
    /// When that was.
    pub at: Instant,
    /// Each gateway's bytes, both ways, since the clock's start.
    pub bytes: Vec<u64>,
    /// The lab's own CPU time since its start.
    pub lab_cpu: Duration,
}

impl Metered {
    /// All the gateways' bytes, over this much payload.
    pub fn per_byte_of(&self, payload: u64) -> Option<f64> {
        (payload > 0).then(|| self.bytes.iter().sum::<u64>() as f64 / payload as f64)
    }
}

impl Stage {
    /// Each gateway's bytes so far, both ways.
    pub(in crate::play) fn gateway_bytes(&self) -> Vec<u64> {
        self.of(Role::Gateway).map(|gateway| gateway.link.traffic().total()).collect()
    }

    /// Nobody knows that a receipt is the last until later, so the meter is read after each.
    pub(in crate::play) fn watch_meter(&self, at_start: &[u64], last_call: &LastCall) -> Metered {
        let read = || Metered {
            at: Instant::now(),
            bytes: self.gateway_bytes().iter().zip(at_start).map(|(now, then)| now - then).collect(),
            lab_cpu: crate::measure::own_cpu(),
        };
        let (mut replicated, mut metered) = (self.record.replicated(), read());
        loop {
            let done = last_call.given() || self.rest(TICK).is_err();
            if replicated != self.record.replicated() {
                (replicated, metered) = (self.record.replicated(), read());
            }
            if done {
                return metered;
            }
        }
    }
}
