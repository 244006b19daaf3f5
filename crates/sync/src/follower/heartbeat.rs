//! Hearing archives directly.
//!
//! A heartbeat is the answer to our own ping, and is good for a fixed time from when we *asked*, by our
//! own monotonic clock. So neither a replay, a wrong clock nor a long pause makes a dead archive live.
//!
//! On a thin line the answer waits behind all else that the archive has sent. So it stays live while that keeps arriving.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;

use super::Claims;
use super::announce::WINDOW_BYTES;
use super::probe::Probes;
use super::traffic::Traffic;
use crate::cx::Cx;
use crate::limits::{HEARTBEAT, LIVE_FOR, SILENCE};
use crate::news::News;
use crate::wire::Message;
use crate::{ConnId, Now, Refusal};

const UNANSWERED_PINGS: usize = 16;
const ASK_AGAIN: Duration = Duration::from_millis(500);
const TIME_TO_DIAL: Duration = Duration::from_secs(3);

/// A connection is flowing while it brings this much in each span: a small share of a thin line that many fill.
const FLOW_SPAN: Duration = Duration::from_secs(LIVE_FOR.as_secs() / 2);
const FLOW_BYTES: u64 = 2 << 10;
/// While another archive answers promptly, the queue is this one's own. It must then bring more, and end.
const LONE_FLOW_BYTES: u64 = 20 << 10;
const LONGEST_LONE_FLOW: Duration = Duration::from_secs(80);

/// The heartbeats of each connection to an archive.
#[derive(Default)]
pub(super) struct Heartbeats(BTreeMap<ConnId, Pings>);

#[derive(Default)]
struct Pings {
    /// Each ping's number is random, so that it cannot be answered ahead of time.
    unanswered: VecDeque<(u32, Now)>,
    next_ping: Now,
    /// When the latest ping that was answered was sent.
    answered: Option<Now>,
    /// How much of a have-list has come since our last ping.
    list_bytes: u64,
    /// Whether the latest answer came without delay.
    was_prompt: bool,
    flow: Flow,
    /// Since when the archive has told this gateway that it has yet to catch up.
    behind_since: Option<Now>,
}

#[derive(Default)]
struct Flow {
    /// It has had no break since this time.
    since: Now,
    /// When it last had brought enough, and how much it had brought in all by then.
    mark: (Now, u64),
}

impl Flow {
    /// Says until when it counts as unbroken.
    fn observe(&mut self, now: Now, received_bytes: u64, enough_bytes: u64) -> Now {
        let (marked_at, marked_bytes) = self.mark;
        if now > marked_at + FLOW_SPAN {
            self.since = now;
        }
        if received_bytes >= marked_bytes + enough_bytes {
            self.mark = (now, received_bytes);
        }
        if self.mark.1 == 0 { Now::ZERO } else { self.mark.0 + FLOW_SPAN }
    }
}

impl Pings {
    fn is_prompt(&self, now: Now) -> bool {
        self.was_prompt && self.unanswered.front().is_none_or(|&(_, asked_at)| now < asked_at + SILENCE)
    }

    /// Whether the last heartbeat is about to run out, with no flow to excuse that.
    fn is_nearly_dark(&self, now: Now) -> bool {
        let runs_out = |at: Now| (at + (LIVE_FOR - TIME_TO_DIAL)..at + LIVE_FOR).contains(&now);
        self.answered.is_some_and(runs_out) && now > self.flow.mark.0 + FLOW_SPAN
    }

    /// Each ping brings more of a list that keeps changing. So while much of one is coming they follow each other's
    /// answers, and not the clock: a fast line is kept busy, and on a thin one nothing piles up.
    fn is_due(&self, now: Now) -> bool {
        if self.list_bytes >= WINDOW_BYTES / 2 { self.unanswered.is_empty() } else { now >= self.next_ping }
    }
}

impl Heartbeats {
    pub fn ping(&mut self, cx: &mut Cx, conn: ConnId) {
        let flow = Flow { since: cx.now, mark: (cx.now, 0) };
        let pings = self.0.entry(conn).or_insert(Pings { flow, ..Pings::default() });
        if pings.unanswered.len() < UNANSWERED_PINGS {
            let number = cx.random_u32();
            pings.unanswered.push_back((number, cx.now));
            pings.list_bytes = 0;
            // Not all at once, since each answer comes behind the changes to a have-list.
            let early = cx.random_time(HEARTBEAT / 4);
            pings.next_ping = cx.now + HEARTBEAT - early;
            cx.send(conn, &Message::Ping(number));
        }
    }

    pub fn on_have(&mut self, conn: ConnId, bytes: u64) {
        self.0.entry(conn).and_modify(|pings| pings.list_bytes += bytes);
    }

    /// Says when the ping that this answers was sent.
    pub fn on_pong(&mut self, cx: &mut Cx, conn: ConnId, number: u32) -> Result<Now, Refusal> {
        let pings = self.0.get_mut(&conn).ok_or(Refusal::Unexpected)?;
        let asked = pings.unanswered.pop_front_if(|(expected, _)| *expected == number);
        let (_, asked_at) = asked.ok_or(Refusal::Unexpected)?;
        (pings.answered, pings.was_prompt) = (Some(asked_at), cx.now < asked_at + SILENCE);
        cx.tell(News::RoundTrip { conn, rtt: cx.now - asked_at });
        Ok(asked_at)
    }

    /// Whether the archive has answered a ping that was sent no earlier than `since`.
    pub fn has_answered(&self, conn: ConnId, since: Now) -> bool {
        self.0.get(&conn).and_then(|pings| pings.answered).is_some_and(|at| at >= since)
    }

    /// When the oldest ping was sent that has yet to be answered.
    pub fn unanswered_since(&self, conn: ConnId) -> Option<Now> {
        self.0.get(&conn)?.unanswered.front().map(|&(_, asked_at)| asked_at)
    }

    /// Whether any archive answers without delay, which shows that our own line is not full.
    pub fn is_any_prompt(&self, now: Now) -> bool {
        self.0.values().any(|pings| pings.is_prompt(now))
    }

    pub fn note_behind(&mut self, now: Now, conn: ConnId, is_behind: bool) {
        if let Some(pings) = self.0.get_mut(&conn) {
            pings.behind_since = is_behind.then(|| pings.behind_since.unwrap_or(now));
        }
    }

    pub fn ask_if_still_behind(&mut self, cx: &mut Cx, conn: ConnId) -> Option<Now> {
        let pings = self.0.get(&conn)?;
        let (since, answered) = pings.behind_since.zip(pings.answered)?;
        if pings.unanswered.is_empty() && cx.is_due(answered + ASK_AGAIN) {
            self.ping(cx, conn);
        }
        Some(since)
    }

    pub fn ping_those_due(&mut self, cx: &mut Cx) {
        for (conn, open) in cx.conns.archives() {
            if self.0.get(&conn).map_or(cx.now >= open.opened_at + HEARTBEAT, |pings| pings.is_due(cx.now)) {
                self.ping(cx, conn);
            }
        }
    }

    /// Excuses the archives whose answers may be behind what is arriving. The flow must have had no break since the last
    /// one was due, or it could be what a dead archive left in our buffers while we were paused.
    pub fn excuse_the_flowing(&mut self, cx: &Cx, claims: &mut Claims, probes: &Probes) {
        let prompt = self.0.iter().filter(|(_, pings)| pings.is_prompt(cx.now));
        let prompt: Vec<_> = prompt.map(|(&conn, _)| conn).collect();
        for (conn, open) in cx.conns.archives() {
            let (Some(pings), Some(holder)) = (self.0.get_mut(&conn), claims.get(open.peer)) else {
                continue;
            };
            let enough_bytes = if prompt.is_empty() { FLOW_BYTES } else { LONE_FLOW_BYTES };
            let until = pings.flow.observe(cx.now, open.received_bytes, enough_bytes);
            let is_unbroken = pings.flow.since < pings.answered.unwrap_or(open.opened_at) + LIVE_FOR;
            let is_too_long = !prompt.is_empty() && until > holder.unheard_since() + LONGEST_LONE_FLOW;
            // Only a heartbeat ends darkness, and no new connection does.
            let is_dark = pings.answered.is_none() && holder.is_dark(cx.now);
            // A buffer on the way can go on bringing a dead archive's bytes for minutes.
            if is_unbroken && !is_too_long && !is_dark && !probes.is_lost_to(cx, open.peer, &prompt) {
                claims.excuse(open.peer, until, pings.answered.is_some());
            }
        }
    }

    /// Ends the connections that have been silent for too long since a ping. On a full line, that is one which has
    /// lost several packets in a row, and TCP would leave it silent until its archive passed for dark.
    pub fn drop_the_silent(&self, cx: &mut Cx, traffic: &Traffic) {
        let shared_rtt = cx.conns.shared_rtt(cx.role, cx.now);
        for (conn, open) in cx.conns.archives() {
            let pings = self.0.get(&conn);
            let asked = pings.and_then(|pings| pings.unanswered.front());
            let allowed = open.silence_timeout().max(SILENCE + 3 * shared_rtt);
            // No round trip has yet shown how slow a line is that has only just filled, and dials would fill it further.
            let is_held_up = asked.is_some_and(|&(_, at)| traffic.is_choked_since(cx, at));
            let allowed = if is_held_up { allowed.max(LIVE_FOR) } else { allowed };
            // Its own pings show only that one way works, so they do not keep the connection until it is too late to dial.
            let is_last_chance =
                cx.role != Role::Gateway && pings.is_some_and(|it| it.is_nearly_dark(cx.now));
            let heard_at = if is_last_chance { Now::ZERO } else { open.heard_at };
            if asked.is_some_and(|&(_, at)| cx.now > at.max(heard_at) + allowed) {
                cx.close(conn, false);
            }
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }
}
