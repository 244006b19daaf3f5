//! Hearing archives directly.
//!
//! A heartbeat is the answer to our own ping, and is good for a fixed time from when we *asked*, by our
//! own monotonic clock. So neither a replay, a wrong clock nor a long pause makes a dead archive live.

use std::collections::{BTreeSet, VecDeque};

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Conn;
use crate::limits::HEARTBEAT;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Engine, Now};

const UNANSWERED_PINGS: usize = 16;

/// The heartbeats of one connection to an archive.
#[derive(Default)]
pub(crate) struct Pulse {
    /// Each ping's number is random, so that it cannot be answered ahead of time.
    unanswered: VecDeque<(u32, Now)>,
    pinged_at: Now,
    /// When the latest ping that was answered was sent.
    pub answered: Option<Now>,
    /// The archives that the peer cannot reach.
    pub deaf_to: BTreeSet<MachineId>,
}

impl Pulse {
    pub fn is_overdue(&self, conn: &Conn, now: Now) -> bool {
        self.unanswered.front().is_some_and(|&(_, at)| now > at.max(conn.heard_at) + conn.patience())
    }
}

impl Engine {
    /// Only a node that follows an archive's have-list needs to know that it is alive.
    pub(crate) fn ping(&mut self, conn: ConnId) {
        if !self.is_follower() {
            return;
        }
        let (number, now) = (self.random_below(1 << 32) as u32, self.now);
        let pulse = &mut self.conns[conn].pulse;
        if pulse.unanswered.len() < UNANSWERED_PINGS {
            pulse.unanswered.push_back((number, now));
            pulse.pinged_at = now;
            self.send(conn, &Message::Ping(number));
        }
    }

    pub(crate) fn on_ping(&mut self, conn: ConnId, number: u32) -> Handled {
        self.announce();
        self.send(conn, &Message::Pong(number));
        Ok(())
    }

    pub(crate) fn on_pong(&mut self, conn: ConnId, number: u32) -> Handled {
        let open = &mut self.conns[conn];
        let Some((_, asked_at)) = open.pulse.unanswered.pop_front_if(|(expected, _)| *expected == number)
        else {
            return Err(crate::Refusal::Unexpected);
        };
        let sample = self.now - asked_at;
        open.rtt = if open.pulse.answered.is_none() { sample } else { (3 * open.rtt + sample) / 4 };
        open.pulse.answered = Some(asked_at);
        let peer = open.peer;
        // A gateway sends no further pings, and takes an open connection for life.
        self.claims.heartbeat(peer, asked_at, self.role == Role::Gateway);
        self.refresh_liveness();
        if self.role != Role::Gateway && !self.is_caught_up() {
            // Catching up waits for them, and need not wait for housekeeping too.
            self.probe_unheard_archives();
        }
        self.wake_by(self.now);
        Ok(())
    }

    pub(crate) fn on_deaf(&mut self, conn: ConnId, archives: Vec<MachineId>) -> Handled {
        let known = archives.into_iter().filter(|&id| self.roster.machine(id).is_some());
        self.conns[conn].pulse.deaf_to = known.collect();
        Ok(())
    }

    pub(crate) fn tick_heartbeats(&mut self) {
        for conn in self.conns.archive_ids() {
            let open = &self.conns[conn];
            if self.now >= open.pulse.pinged_at.max(open.opened_at) + HEARTBEAT {
                self.ping(conn);
            }
        }
        self.probe_unheard_archives();
    }

    pub(crate) fn refresh_liveness(&mut self) {
        for archive in self.claims.refresh_liveness(self.now) {
            if self.claims.counts(archive) {
                self.reconsider_claims_by(archive);
            } else {
                // What only it had may now be wanted from the producers.
                self.reconsider_all_claims();
            }
        }
    }
}
