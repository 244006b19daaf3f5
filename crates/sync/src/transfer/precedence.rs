//! First copies go before further copies, across connections as well as within one.
//!
//! A line is shared out by connection, and 27 archives fetch a new batch from the three that have it. Left
//! alone, a relay would get one share in 28. So while a socket has yet to take a relay's bytes, the
//! others are given no bulk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cx::Cx;
use crate::{ConnId, Now};

/// Bulk that has waited this long goes anyway, one `transmit` at a time.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Precedence {
    /// Connections that were last given first copies, and have not come back for more.
    urgent: BTreeSet<ConnId>,
    /// Connections whose bulk is waiting, and since when.
    waiting: BTreeMap<ConnId, Now>,
}

impl Precedence {
    /// A connection has come for bytes, and was given first copies or not.
    pub fn note_transmit(&mut self, cx: &mut Cx, conn: ConnId, is_urgent: bool) {
        if is_urgent {
            self.urgent.insert(conn);
        } else if self.urgent.remove(&conn) && !self.is_relay_held_up(cx) {
            std::mem::take(&mut self.waiting).into_keys().for_each(|conn| cx.wake(conn));
        }
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        self.waiting.remove(&conn);
        self.note_transmit(cx, conn, false);
    }

    pub fn may_send_bulk(&mut self, cx: &Cx, conn: ConnId) -> bool {
        let may = !self.is_relay_held_up(cx)
            || cx.now >= *self.waiting.entry(conn).or_insert(cx.now) + LONGEST_WAIT;
        if may {
            self.waiting.remove(&conn);
        }
        may
    }

    /// A partner that has been given up on is held up by its own line, not by ours.
    fn is_relay_held_up(&mut self, cx: &Cx) -> bool {
        self.urgent.retain(|&conn| cx.conns.get(conn).is_some_and(|open| cx.now >= open.shunned_until));
        !self.urgent.is_empty()
    }
}
