//! How many uploads an archive takes at once: no more than it has memory for, and none while it cannot finish those that it has.
//!
//! The driver leaves the others' sockets unread, and serves them in turn. They are told of the wait, and send nothing twice.

use std::ops::Range;
use std::time::Duration;

use super::Holder;
use crate::cx::Cx;
use crate::limits::{ALARM_GRACE, COPIES, INTAKE_BYTES, LEAST_INTAKE_BYTES};

/// What an archive keeps for each machine of the roster, in its claims, its book, its census and its reports.
const BYTES_PER_MACHINE: usize = 10 << 10;
/// An upload that has waited this long for its receipts shows a queue. A still older one may never get them, and shuts nobody out.
const QUEUED: Range<Duration> = Duration::from_secs(2)..ALARM_GRACE;
/// So many of those keep any line and any disk busy.
const MOST_QUEUED: usize = 256;

impl Holder {
    /// The memory that gateways' connections may hold between them, before no further upload is begun.
    pub fn intake_bytes(&self, cx: &Cx) -> usize {
        let queued =
            self.relays.values().filter(|it| it.outline.is_some() && QUEUED.contains(&(cx.now - it.since)));
        // If the queue cannot move, a first copy is better than none.
        let can_move = cx.has_quorum && cx.conns.archive_count() >= COPIES - 1;
        if can_move && queued.count() >= MOST_QUEUED {
            0
        } else if cx.lateness.is_late() {
            LEAST_INTAKE_BYTES
        } else {
            INTAKE_BYTES
                .saturating_sub(cx.roster.machines().count() * BYTES_PER_MACHINE)
                .max(LEAST_INTAKE_BYTES)
        }
    }
}
