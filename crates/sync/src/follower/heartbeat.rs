//! Hearing archives directly.
//!
//! A heartbeat is the answer to our own ping, and is good for a fixed time from when we *asked*, by our
//! own monotonic clock. So neither a replay, a wrong clock nor a long pause makes a dead archive live.
//!
//! On a thin line the answer waits behind all else that the archive has sent. So it stays live while that keeps arriving.
//!
//! A node sends about four pings a second, however many archives there are. Beyond thirty, each is therefore asked more seldom.
//! But nodes ask at different times, so one of them soon misses a dark archive. It tells the rest, who then ask for themselves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Claims;
use super::announce::WINDOW_BYTES;
use super::growth::YOUTH;
use super::probe::Probes;
use super::traffic::Traffic;
use crate::cx::Cx;
use crate::limits::{HEARTBEAT, LIVE_FOR, SILENCE, heartbeat_among};
use crate::news::News;
use crate::wire::Message;
use crate::{ConnId, Now, Refusal};

const UNANSWERED_PINGS: usize = 16;
const ASK_AGAIN: Duration = Duration::from_millis(500);
/// An archive whose housekeeping pauses for this long has not been reading its sockets either.
const DEAF: Duration = Duration::from_millis(1_500);
/// How often the silence that a new connection is allowed can be doubled.
const DOUBLINGS: u32 = 3;
const TIME_TO_DIAL: Duration = Duration::from_secs(3);

/// A connection is flowing while it brings this much in each span: a small share of a thin line that many fill.
const FLOW_SPAN: Duration = Duration::from_secs(LIVE_FOR.as_secs() / 2);
const FLOW_BYTES: u64 = 2 << 10;
/// While another archive answers promptly, the queue is this one's own. It must then bring more, and end.
const LONE_FLOW_BYTES: u64 = 20 << 10;
const LONGEST_LONE_FLOW: Duration = Duration::from_secs(80);

/// The time between this node's pings of one archive.
pub(super) fn period(cx: &Cx) -> Duration {
    heartbeat_among(cx.conns.archive_count())
}

/// A request for a heartbeat.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub at: Now,
    /// The next is made within this time.
    pub period: Duration,
    pub brings: Brings,
}

/// Which changes to its archive's list we have, once a heartbeat has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Brings {
    All,
    Public,
    /// Some of them came as marks that have yet to be explained.
    Some,
}

impl Asked {
    pub fn now(cx: &Cx, brings: Brings) -> Self {
        Self { at: cx.now, period: period(cx), brings }
    }

    pub fn runs_out(self) -> Now {
        self.at + self.period + (LIVE_FOR - HEARTBEAT)
    }

    pub fn is_afresh(self) -> bool {
        self.brings == Brings::All
    }

    /// The answer comes behind all that the archive had before this time.
    pub fn tells_all_before(self) -> Now {
        match self.brings {
            Brings::All => self.at,
            Brings::Public => self.at.saturating_sub(YOUTH),
            Brings::Some => Now::ZERO,
        }
    }
}

/// The heartbeats of each connection to an archive.
#[derive(Default)]
pub(super) struct Heartbeats {
    pings: BTreeMap<ConnId, Pings>,
    /// Those on which we have yet to ask for the have-list. A heartbeat would make it pass for empty.
    pub unfollowed: BTreeSet<ConnId>,
    /// When we last looked for the silent, and since when such looks have come on time.
    looked_at: Now,
    listening_since: Now,
    /// How many connections to each archive we have ended in a row, that it had yet to answer on.
    given_up: BTreeMap<MachineId, u32>,
}

#[derive(Default)]
struct Pings {
    /// Each ping's number is random, so that it cannot be answered ahead of time.
    unanswered: VecDeque<(u32, Asked)>,
    next_ping: Now,
    /// The latest ping that was answered.
    answered: Option<Asked>,
    /// When the latest was sent whose answer came behind the whole list.
    listed_at: Option<Now>,
    /// Whether the next has to ask for the whole list.
    needs_list: bool,
    /// Whether it has been brought forward.
    is_hurried: bool,
    /// The ping for which marks may yet come.
    unmarked: Option<u32>,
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
    fn hurry(&mut self, pause: Duration) {
        if let Some(last) = self.answered.filter(|_| self.unanswered.is_empty()) {
            self.is_hurried |= last.at + pause < self.next_ping;
            self.next_ping = self.next_ping.min(last.at + pause);
        }
    }

    fn is_prompt(&self, now: Now) -> bool {
        self.was_prompt && self.unanswered.front().is_none_or(|(_, asked)| now < asked.at + SILENCE)
    }

    /// Whether the last heartbeat is about to run out, with no flow to excuse that.
    fn is_nearly_dark(&self, now: Now) -> bool {
        let runs_out = |it: Asked| (it.runs_out() - TIME_TO_DIAL..it.runs_out()).contains(&now);
        self.answered.is_some_and(runs_out) && now > self.flow.mark.0 + FLOW_SPAN
    }

    /// Each ping brings more of a list that keeps changing. So while much of one is coming they follow each other's
    /// answers, and not the clock: a fast line is kept busy, and on a thin one nothing piles up.
    fn is_due(&self, now: Now) -> bool {
        if self.list_bytes >= WINDOW_BYTES / 2 { self.unanswered.is_empty() } else { now >= self.next_ping }
    }
}

impl Heartbeats {
    fn of(&mut self, now: Now, conn: ConnId) -> &mut Pings {
        let flow = Flow { since: now, mark: (now, 0) };
        self.pings.entry(conn).or_insert(Pings { flow, needs_list: true, ..Pings::default() })
    }

    pub fn ping(&mut self, cx: &mut Cx, conn: ConnId) {
        if self.unfollowed.contains(&conn) {
            return;
        }
        let pings = self.of(cx.now, conn);
        if pings.unanswered.len() >= UNANSWERED_PINGS {
            return;
        }
        let is_afresh =
            std::mem::take(&mut pings.needs_list) || cx.is_small_mesh() || cx.role == Role::Gateway;
        let asked = Asked::now(cx, if is_afresh { Brings::All } else { Brings::Public });
        let (number, is_alone) = (cx.random_u32(), pings.unanswered.is_empty());
        pings.unanswered.push_back((number, asked));
        if is_alone {
            pings.unmarked = (!is_afresh).then_some(number);
        }
        pings.list_bytes = 0;
        // Not all at once, since each answer comes behind the changes to a have-list. Whatever brought this ping
        // forward may have done so on every node, and they must not stay in step.
        let was_hurried = std::mem::take(&mut pings.is_hurried) || is_afresh;
        let is_in_turn =
            !was_hurried && pings.answered.is_some_and(|last| last.period > asked.period * 3 / 4);
        let early =
            cx.random_time(if is_in_turn { asked.period / 4 } else { asked.period - HEARTBEAT * 3 / 4 });
        // An archive that has just come back fetches what it missed, and only heartbeats tell of those copies.
        let age = cx.conns.get(conn).filter(|_| cx.role == Role::Archive).map(|it| cx.now - it.opened_at);
        let most = age.map_or(Duration::MAX, |age| age.max(HEARTBEAT));
        pings.is_hurried = most < asked.period - early;
        pings.next_ping = cx.now + (asked.period - early).min(most);
        cx.send(conn, &if is_afresh { Message::Ping(number) } else { Message::Beat { number, is_alone } });
    }

    /// Asks for a heartbeat that comes behind all of the list.
    pub fn ask_afresh(&mut self, cx: &mut Cx, conn: ConnId) {
        self.of(cx.now, conn).needs_list = true;
        self.ping(cx, conn);
    }

    /// We are answering the peer's ping. Unless we have only just sent ours, that shares the packet, and the two stay in step.
    pub fn ping_along(&mut self, cx: &mut Cx, conn: ConnId) {
        let Some(pings) = self.pings.get(&conn).filter(|pings| pings.unanswered.is_empty()) else { return };
        if pings.was_prompt && pings.answered.is_some_and(|last| cx.now >= last.at + HEARTBEAT / 2) {
            self.ping(cx, conn);
        }
    }

    /// There is reason to doubt an archive, so it is asked again once its last heartbeat is this old.
    pub fn hurry(&mut self, conn: ConnId, pause: Duration) {
        self.pings.entry(conn).and_modify(|pings| pings.hurry(pause));
    }

    /// Whether marks may come now for this ping. They may only once.
    pub fn take_marks(&mut self, conn: ConnId, ping: u32) -> bool {
        self.pings.get_mut(&conn).is_some_and(|pings| pings.unmarked.take() == Some(ping))
    }

    /// We have asked what some marks mean. The heartbeats that are on their way will come ahead of that.
    pub fn on_unexplained(&mut self, cx: &mut Cx, conn: ConnId) {
        let unanswered = &mut self.of(cx.now, conn).unanswered;
        let was_list_needed = unanswered.iter().any(|(_, asked)| asked.is_afresh());
        unanswered.iter_mut().for_each(|(_, asked)| asked.brings = Brings::Some);
        if was_list_needed {
            self.ask_afresh(cx, conn);
        }
    }

    pub fn on_have(&mut self, conn: ConnId, bytes: u64) {
        self.pings.entry(conn).and_modify(|pings| pings.list_bytes += bytes);
    }

    /// Gives the request that this answers.
    pub fn on_pong(&mut self, cx: &mut Cx, conn: ConnId, number: u32) -> Result<Asked, Refusal> {
        let pings = self.pings.get_mut(&conn).ok_or(Refusal::Unexpected)?;
        let asked = pings.unanswered.pop_front_if(|(expected, _)| *expected == number);
        let (_, asked) = asked.ok_or(Refusal::Unexpected)?;
        (pings.answered, pings.was_prompt) = (Some(asked), cx.now < asked.at + SILENCE);
        pings.listed_at = pings.listed_at.max(asked.is_afresh().then_some(asked.at));
        cx.conns.get(conn).inspect(|open| _ = self.given_up.remove(&open.peer));
        cx.tell(News::RoundTrip { conn, rtt: cx.now - asked.at });
        Ok(asked)
    }

    /// Whether the archive has sent all of its list, for a ping that was sent no earlier than `since`.
    pub fn has_answered(&self, conn: ConnId, since: Now) -> bool {
        self.pings.get(&conn).is_some_and(|pings| pings.listed_at >= Some(since))
    }

    /// When the oldest ping was sent that has yet to be answered.
    pub fn unanswered_since(&self, conn: ConnId) -> Option<Now> {
        self.pings.get(&conn)?.unanswered.front().map(|(_, asked)| asked.at)
    }

    /// Whether any archive answers without delay, which shows that our own line is not full.
    pub fn is_any_prompt(&self, now: Now) -> bool {
        self.pings.values().any(|pings| pings.is_prompt(now))
    }

    pub fn note_behind(&mut self, now: Now, conn: ConnId, is_behind: bool) {
        if let Some(pings) = self.pings.get_mut(&conn) {
            pings.behind_since = is_behind.then(|| pings.behind_since.unwrap_or(now));
        }
    }

    pub fn ask_if_still_behind(&mut self, cx: &mut Cx, conn: ConnId) -> Option<Now> {
        let pings = self.pings.get(&conn)?;
        let (since, answered) = pings.behind_since.zip(pings.answered)?;
        if pings.unanswered.is_empty() && cx.is_due(answered.at + ASK_AGAIN) {
            self.ping(cx, conn);
        }
        Some(since)
    }

    pub fn ping_those_due(&mut self, cx: &mut Cx) {
        for (conn, open) in cx.conns.archives() {
            if self
                .pings
                .get(&conn)
                .map_or(cx.now >= open.opened_at + HEARTBEAT, |pings| pings.is_due(cx.now))
            {
                self.ping(cx, conn);
            }
        }
    }

    /// Excuses the archives whose answers may be behind what is arriving. The flow must have had no break since the last
    /// one was due, or it could be what a dead archive left in our buffers while we were paused.
    pub fn excuse_the_flowing(
        &mut self,
        cx: &Cx,
        claims: &mut Claims,
        probes: &Probes,
        only: Option<ConnId>,
    ) {
        let prompt = self.pings.iter().filter(|(_, pings)| pings.is_prompt(cx.now));
        let prompt: Vec<_> = prompt.map(|(&conn, _)| conn).collect();
        for (conn, open) in cx.conns.archives().filter(|&(conn, _)| only.is_none_or(|it| it == conn)) {
            let (Some(pings), Some(holder)) = (self.pings.get_mut(&conn), claims.get(open.peer)) else {
                continue;
            };
            let enough_bytes = if prompt.is_empty() { FLOW_BYTES } else { LONE_FLOW_BYTES };
            let until = pings.flow.observe(cx.now, open.received_bytes, enough_bytes);
            let is_unbroken =
                pings.flow.since < pings.answered.map_or(open.opened_at + LIVE_FOR, Asked::runs_out);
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
    /// Others may have failed with it, or our own line may have.
    ///
    /// An archive holds no silence against a peer while it was not listening itself. And if a new connection is as silent as the
    /// last, dialling is no cure: the peer is busy, and each new connection costs it a have-list.
    pub fn drop_the_silent(&mut self, cx: &mut Cx, traffic: &Traffic) {
        let is_archive = cx.role == Role::Archive;
        if is_archive && cx.now > std::mem::replace(&mut self.looked_at, cx.now) + DEAF {
            self.listening_since = cx.now;
        }
        let shared_rtt = cx.conns.shared_rtt(cx.role, cx.now);
        for (conn, open) in cx.conns.archives() {
            let pings = self.pings.get(&conn);
            let asked = pings.and_then(|pings| pings.unanswered.front()).map(|(_, asked)| asked.at);
            let allowed = open.silence_timeout().max(SILENCE + 3 * shared_rtt);
            // No round trip has yet shown how slow a line is that has only just filled, and dials would fill it further.
            let is_held_up = asked.is_some_and(|at| traffic.is_choked_since(cx, at));
            let allowed = if is_held_up { allowed.max(LIVE_FOR) } else { allowed };
            // Its own pings show only that one way works, so they do not keep the connection until it is too late to dial.
            let is_last_chance =
                cx.role != Role::Gateway && pings.is_some_and(|it| it.is_nearly_dark(cx.now));
            let heard_at = if is_last_chance { Now::ZERO } else { open.heard_at };
            let allowed = allowed * (1 << self.given_up.get(&open.peer).copied().unwrap_or(0).min(DOUBLINGS));
            if asked.is_some_and(|at| cx.now > at.max(heard_at).max(self.listening_since) + allowed) {
                if is_archive && pings.is_some_and(|it| it.answered.is_none()) {
                    *self.given_up.entry(open.peer).or_default() += 1;
                }
                cx.close(conn, false);
                self.pings.values_mut().for_each(|pings| pings.hurry(HEARTBEAT));
            }
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.pings.remove(&conn);
        self.unfollowed.remove(&conn);
    }
}
