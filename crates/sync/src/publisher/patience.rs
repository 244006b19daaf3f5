//! Keeping readings that fill the link from starving a less urgent log.
//!
//! Such a log lets all pass that was waiting when it was first passed over. It then gets a share, until it has the link by right.

use blindmesh_seal::{PerPriority, Priority};

use super::flights::Flights;

/// This much more may pass, for the live rows and the failovers of an ordinary drain.
const SLACK_BYTES: u64 = 256 << 10;
/// A log that is out of patience lets this many bytes pass for each of its own.
const PASSING_PER_BYTE: u64 = 7;

/// How many more bytes each log lets pass, if it is being passed over.
#[derive(Default)]
pub(super) struct Patience(PerPriority<Option<u64>>);

impl Patience {
    /// The logs in the order in which they may send.
    pub fn order(&self, flights: &Flights) -> Vec<Priority> {
        let mut logs = Vec::from_iter(flights.active_logs());
        logs.sort_by_key(|&log| self.0[log] != Some(0));
        logs
    }

    pub fn on_sent(&mut self, flights: &Flights, sender: Priority, bytes: u64) {
        let is_out_of_turn = self.0[sender] == Some(0);
        self.0[sender] = is_out_of_turn.then_some(PASSING_PER_BYTE * bytes);
        for log in flights.logs().filter(|&log| log > sender) {
            let ahead = || {
                let more_urgent = flights.active_logs().filter(|&other| other < log);
                more_urgent.map(|other| flights.outbox(other).unshifted().pending_bytes()).sum::<u64>()
            };
            let is_waiting = !flights.is_paused(log) && flights.unreplicated(log) > 0;
            let left = || self.0[log].unwrap_or_else(|| ahead() + SLACK_BYTES).saturating_sub(bytes);
            self.0[log] = is_waiting.then(left);
        }
    }
}
