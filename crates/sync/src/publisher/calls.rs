//! A gateway's own dials to its witnesses. Their connections carry roster records, and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Address;

use crate::cx::Cx;
use crate::limits::{PARCEL_SILENCE, SENIOR_ADDRESSES, SILENCE};
use crate::{Action, ConnId, DialId, Embargo, Now};

/// How long a witness may go on handing over records, unless the gateway is stopped for want of them.
const LONGEST_CALL: Duration = Duration::from_secs(120);
/// Each takes an open file, and a thief can admit thousands of addresses.
pub(super) const MOST_AT_ONCE: usize = 2 * SENIOR_ADDRESSES;
/// A witness's time leaves room for so many other handshakes. More may have filled a slow radio, so each of those starts it again.
const HARMLESS_HANDSHAKES: usize = 3;
/// A call that took less than both can be made again at every sync, whoever cuts it.
const BRIEF_CALL: Duration = Duration::from_secs(20);
const BRIEF_CALL_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(super) struct Calls {
    open: BTreeMap<DialId, Call>,
}

pub(super) struct Call {
    pub address: Address,
    dialled_at: Now,
    /// How many other calls' handshakes have ended since.
    rival_handshakes: usize,
    /// Until then it had only a share of the radio, so its silence counts from here.
    shared_until: Now,
    pub conn: Option<ConnId>,
    /// Whether the link was known to be up at the dial. If not, silence is not held against the address.
    pub was_link_up: bool,
    /// Whether we have all that the witness has declared.
    pub is_caught_up: bool,
    received_bytes: u64,
}

impl Call {
    pub fn was_brief(&self, now: Now) -> bool {
        now < self.dialled_at + BRIEF_CALL && self.received_bytes < BRIEF_CALL_BYTES
    }
}

impl Calls {
    /// Nothing happens if a call to that address is under way.
    pub fn dial(&mut self, cx: &mut Cx, address: Address, was_link_up: bool) {
        if self.began_at(&address).is_some() {
            return;
        }
        tracing::debug!(witness = %address.archive, "dialling a witness");
        let dial = DialId(cx.next_number());
        let host_and_port = address.host_and_port.clone();
        cx.act(Action::Dial { dial, peer: address.archive, address: host_and_port, fast_open: false });
        self.open.insert(
            dial,
            Call {
                address,
                dialled_at: cx.now,
                rival_handshakes: 0,
                shared_until: cx.now,
                conn: None,
                was_link_up,
                is_caught_up: false,
                received_bytes: 0,
            },
        );
    }

    /// How many more may begin.
    pub fn room(&self) -> usize {
        MOST_AT_ONCE.saturating_sub(self.open.len())
    }

    /// The same for the check after a start, which no round's calls may crowd out.
    pub fn has_spare_room(&self) -> bool {
        self.open.len() < 2 * MOST_AT_ONCE
    }

    pub fn began_at(&self, address: &Address) -> Option<Now> {
        self.open.values().find(|call| call.address == *address).map(|call| call.dialled_at)
    }

    /// Whether a sync need wait for none of them. One that drips must not put off the next round.
    pub fn are_over(&self, cx: &mut Cx) -> bool {
        self.open.values().all(|call| cx.is_due(call.dialled_at + LONGEST_CALL))
    }

    /// If this dial is one of ours, takes its connection, and says how long the dial took.
    pub fn on_opened(&mut self, cx: &Cx, dial: DialId, conn: ConnId) -> Option<Duration> {
        let call = self.open.get_mut(&dial)?;
        call.conn = Some(conn);
        let took = cx.now - call.dialled_at;
        for other in self.open.values_mut().filter(|it| it.conn != Some(conn)) {
            other.rival_handshakes += 1;
            if other.rival_handshakes > HARMLESS_HANDSHAKES {
                other.shared_until = cx.now;
            }
        }
        Some(took)
    }

    /// `None` if the dial is not one of ours.
    pub fn end(&mut self, cx: &mut Cx, dial: DialId) -> Option<Call> {
        let call = self.open.remove(&dial)?;
        call.conn.into_iter().for_each(|conn| cx.close(conn, true));
        Some(call)
    }

    /// Records pass on any connection, so a call is finished once we have all that the witness declares.
    pub fn finished(&mut self, cx: &mut Cx, rtt: Duration) -> Vec<DialId> {
        let mut finished = Vec::new();
        for (&dial, call) in &mut self.open {
            let open = call.conn.and_then(|conn| cx.conns.get(conn));
            let declared = open.and_then(|open| open.their_heads.as_ref());
            call.is_caught_up = declared.is_some_and(|heads| cx.roster.has_caught_up_with(heads));
            call.received_bytes = open.map_or(call.received_bytes, |open| open.received_bytes);
            let has_hung_up = call.conn.is_some() && open.is_none();
            let heard_at = open.map_or(call.dialled_at, |open| open.heard_at).max(call.shared_until);
            let is_too_long = !is_stopped(cx) && cx.is_due(call.dialled_at + LONGEST_CALL);
            // Records that fill a slow radio lose packets, and TCP then pauses for long.
            let is_busy = declared.is_some() && is_stopped(cx);
            let silence = if is_busy { PARCEL_SILENCE } else { SILENCE + 6 * rtt };
            if has_hung_up || call.is_caught_up || is_too_long || cx.is_due(heard_at + silence) {
                finished.push(dial);
            }
        }
        finished
    }
}

/// Whether only more records can let this gateway publish again.
pub(super) fn is_stopped(cx: &Cx) -> bool {
    matches!(cx.embargo, Some(Embargo::Awaited | Embargo::Flooded))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{GATEWAYS, Kit};

    #[test]
    fn a_witness_is_not_given_up_while_many_other_handshakes_take_turns_on_a_slow_radio() {
        let (mut kit, mut calls) = (Kit::new(GATEWAYS[0]), Calls::default());
        for port in 0..30 {
            let address =
                Address { host_and_port: format!("localhost:{port}"), ..kit.roster.addresses()[0].clone() };
            calls.dial(&mut kit.cx(), address, true);
        }
        let mut dials = Vec::from_iter(calls.open.keys().copied());
        let last = dials.pop().unwrap();
        for dial in dials {
            kit.advance(Duration::from_secs(2));
            assert!(!calls.finished(&mut kit.cx(), Duration::from_secs(1)).contains(&last));
            calls.on_opened(&kit.cx(), dial, ConnId(dial.0));
        }
        kit.advance(Duration::from_secs(10));
        assert!(calls.finished(&mut kit.cx(), Duration::from_secs(1)).contains(&last));
    }
}
