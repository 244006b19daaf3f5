//! Threads that time how the mesh responds to faults, while the run goes on.
//!
//! Each is idle, and asks no node anything, until the lab has done something that calls for a response.

mod alarm;
mod meter;
mod repair;
mod roster;
mod samples;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use meter::Metered;
pub use repair::Repairs;
pub use roster::RosterNews;

const TICK: Duration = Duration::from_millis(50);

/// Heartbeats expire within 30 s. The rest is slack, so that a slow machine breaks no promise.
const NOTICE_WITHIN: Duration = Duration::from_secs(60);

/// Tells a watcher that nothing more is coming, so that it should finish what it has and return.
#[derive(Default)]
pub struct LastCall(AtomicBool);

impl LastCall {
    /// Makes the call.
    pub fn give(&self) {
        self.0.store(true, Ordering::SeqCst);
    }

    fn given(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}
