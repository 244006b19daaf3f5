//! What this node's line brings in, and how long the queues are that archives tell of.
//!
//! `Queue` is the one message about load. It says how long a peer has to wait here.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ConnId;
use crate::cx::Cx;
use crate::limits::QUEUE_STEP;
use crate::line::Downlink;
use crate::wire::Message;

#[derive(Default)]
pub(crate) struct Load {
    pub downlink: Downlink,
    /// How long archives have said that their queues are, and what we have said of ours. Zero is left out.
    heard_waits: BTreeMap<ConnId, Duration>,
    told_waits: BTreeMap<ConnId, Duration>,
}

impl Load {
    /// How long an archive has said that a request waits there.
    pub fn wait_at(&self, conn: ConnId) -> Duration {
        self.heard_waits.get(&conn).copied().unwrap_or_default()
    }

    /// How long we have told a peer that it waits here.
    pub fn wait_told(&self, conn: ConnId) -> Duration {
        self.told_waits.get(&conn).copied().unwrap_or_default()
    }

    pub fn is_queuing(&self, conn: ConnId) -> bool {
        self.heard_waits.contains_key(&conn)
    }

    pub fn is_any_queuing(&self) -> bool {
        !self.heard_waits.is_empty()
    }

    /// Whether most archives' lines are full, so that whatever is told to all of them keeps copies waiting.
    pub fn are_most_queuing(&self, cx: &Cx) -> bool {
        self.is_any_queuing() && 2 * self.heard_waits.len() > cx.conns.archives().count()
    }

    pub fn on_queue(&mut self, conn: ConnId, tenths: u32) {
        match tenths {
            0 => self.heard_waits.remove(&conn),
            _ => self.heard_waits.insert(conn, QUEUE_STEP * tenths),
        };
    }

    /// Tells a peer when its wait has doubled, or is over. It began when the queue was longest, so a
    /// shorter one is no news.
    pub fn tell_wait(&mut self, cx: &mut Cx, conn: ConnId, wait: Duration) {
        let told = self.wait_told(conn);
        if wait > 2 * told {
            self.told_waits.insert(conn, wait);
        } else if wait.is_zero() && !told.is_zero() {
            self.told_waits.remove(&conn);
        } else {
            return;
        }
        #[expect(clippy::cast_possible_truncation, reason = "a cast from a float saturates")]
        cx.send(conn, &Message::Queue(wait.div_duration_f64(QUEUE_STEP) as u32));
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.heard_waits.remove(&conn);
        self.told_waits.remove(&conn);
    }
}
