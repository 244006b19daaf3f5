//! What is on our own line that could hold up an answer.
//!
//! Round trips show a full line only after the fact. Until then, and if no answer comes at all, there are only the bytes to go by.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;

use crate::cx::Cx;
use crate::limits::HEARTBEAT;
use crate::{ConnId, Now};

/// No line is filled by less than this. An archive's news takes a few hundred.
const SLOWEST_BYTES_PER_S: f64 = 1_000.0;
/// The longest that what has arrived counts for, and the longest lull that has to be made up for.
const SPAN: Duration = Duration::from_secs(10);
/// An answer that comes within this has waited in no long queue.
const QUICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Traffic {
    /// When we last had an answer to something that was asked since the time before, and all that we had sent by then.
    mark: (Now, u64),
    /// All that we had sent by the time before. That is no longer ahead of a ping.
    cleared_bytes: u64,
    /// When the latest question was asked that had a quick answer.
    quick_at: Now,
    /// How much each connection has brought, and until when that would fill the slowest line.
    inflows: BTreeMap<ConnId, (u64, Now)>,
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_S)
}

impl Traffic {
    pub fn on_answer(&mut self, cx: &Cx, asked_at: Now) {
        if asked_at >= self.mark.0 {
            (_, self.cleared_bytes) = std::mem::replace(&mut self.mark, (cx.now, cx.conns.sent_bytes));
        }
        if cx.now < asked_at + QUICK {
            self.quick_at = self.quick_at.max(asked_at);
        }
    }

    pub fn observe(&mut self, cx: &Cx) {
        self.inflows.retain(|&conn, _| cx.conns.get(conn).is_some());
        for (conn, open) in cx.conns.archives() {
            let (bytes, until) = self.inflows.entry(conn).or_default();
            let new_bytes = open.received_bytes - std::mem::replace(bytes, open.received_bytes);
            *until = (cx.now.saturating_sub(SPAN).max(*until) + time_for(new_bytes)).min(cx.now + SPAN);
        }
    }

    fn inflow_until(&self) -> Now {
        self.inflows.values().map(|&(_, until)| until).max().unwrap_or_default()
    }

    /// By what is arriving, or by what we have sent and had no answer behind.
    pub fn may_be_full_until(&self, cx: &Cx) -> Now {
        self.inflow_until().max(self.mark.0 + time_for(cx.conns.sent_bytes - self.cleared_bytes))
    }

    /// Whether much is arriving at a laptop, and nothing that it has asked after this time had a quick answer. An archive
    /// keeps within its line.
    pub fn is_choked_since(&self, cx: &Cx, since: Now) -> bool {
        cx.role == Role::Analyst && self.quick_at < since && cx.now < self.inflow_until()
    }

    /// The same, for as long as it takes to ping every archive.
    pub fn is_choked(&self, cx: &Cx) -> bool {
        self.is_choked_since(cx, cx.now.saturating_sub(HEARTBEAT + QUICK))
    }
}
