//! Noticing that archives answer, and yet nothing is replicated, whatever the reason is.
//!
//! A link that is down is no fault: gateways are offline for days.

use super::Fault;

/// One archive that lets a publisher down is routed around. This many in a row are a pattern.
const TOO_MANY: u32 = 3;

/// The archives that a publisher has left since it last had a batch replicated.
#[derive(Default)]
pub(crate) struct Setbacks {
    count: u32,
    last_reason: &'static str,
    is_refused: bool,
}

impl Setbacks {
    /// The reason to give when an archive has room, and will not take a batch.
    pub const REFUSED: &str = "it refused a batch";

    pub fn note(&mut self, reason: &'static str) {
        self.count = self.count.saturating_add(1);
        self.last_reason = reason;
        self.is_refused |= reason == Self::REFUSED;
    }

    /// The alert that they amount to, if any.
    pub fn alert(&self) -> Option<(Fault, String)> {
        let fault = if self.is_refused { Fault::BatchRefused } else { Fault::NotReplicating };
        let message = || format!("{}; the last was left because {}", fault.cause(), self.last_reason);
        (self.count >= TOO_MANY).then(|| (fault, message()))
    }
}
