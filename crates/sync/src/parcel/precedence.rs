//! First copies go before further copies, across connections as well as within one.
//!
//! A line is shared out by connection, and 27 archives fetch a new batch from the three that have it. Left
//! alone, a relay would get one share in 28. So while a socket has yet to take a relay's bytes, the
//! others are given no bulk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{ConnId, Engine, Now};

/// Bulk that has waited this long goes anyway, one lot at a time.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Precedence {
    /// Connections whose last lot had first copies in it, and that have not come back for the next.
    urgent: BTreeSet<ConnId>,
    /// Connections whose bulk is waiting, and since when.
    waiting: BTreeMap<ConnId, Now>,
}

impl Engine {
    pub(super) fn note_urgent_lot(&mut self, conn: ConnId, is_urgent: bool) {
        if is_urgent {
            self.precedence.urgent.insert(conn);
        } else if self.precedence.urgent.remove(&conn) && !self.is_relay_held_up() {
            std::mem::take(&mut self.precedence.waiting).into_keys().for_each(|conn| self.wake(conn));
        }
    }

    pub(super) fn may_send_bulk(&mut self, conn: ConnId) -> bool {
        let is_held_up = self.is_relay_held_up();
        let waiting = &mut self.precedence.waiting;
        let may = !is_held_up || self.now >= *waiting.entry(conn).or_insert(self.now) + LONGEST_WAIT;
        if may {
            waiting.remove(&conn);
        }
        may
    }

    /// A partner that has been given up on is held up by its own line, not by ours.
    fn is_relay_held_up(&mut self) -> bool {
        let Self { precedence, conns, now, .. } = self;
        precedence.urgent.retain(|&conn| conns.get(conn).is_some_and(|open| *now >= open.shunned_until));
        precedence.waiting.retain(|&conn, _| conns.get(conn).is_some());
        !precedence.urgent.is_empty()
    }
}
