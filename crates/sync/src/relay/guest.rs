//! An archive as host to a publisher: answering its visits, and letting it know that we are still here.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use crate::cx::cx;
use crate::limits::{COPIES, PROGRESS, QUEUE_WAIT, RUNS_PER_PRODUCER};
use crate::peers::{Conn, affinity, quorum_of};
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{Answer, ConnId, Engine, Nonce, Now};

/// How long archives get to answer a publisher's challenge before more are asked.
const ASK_MORE_AFTER: Duration = Duration::from_millis(500);
/// The least time between two summaries, for each machine of the roster.
const LOBBY_PER_MACHINE: Duration = Duration::from_micros(15);
/// A shorter queue is not worth radio bytes to speak of: the usual deadlines leave room for it.
const SHORT_QUEUE: usize = 32;

/// Publishers that have yet to be welcomed.
#[derive(Default)]
pub(super) struct Lobby {
    pub waiting: BTreeSet<ConnId>,
    next_welcome: Now,
}

/// What an archive keeps for a publisher's connection.
#[derive(Default)]
pub(crate) struct Guest {
    /// Its batches that we are relaying.
    pub(super) relays: usize,
    /// Visits that we have not answered yet.
    unwelcomed: usize,
    challenge: Option<Gathering>,
    /// We have told it that it would do better elsewhere.
    is_warned: bool,
    /// How long we last told it that our queue is.
    told_queue: usize,
    progress_every: Duration,
    /// What it could send again, and when it said so.
    pub offered: Vec<Run>,
    pub visited_at: Now,
}

impl Guest {
    /// Whether we owe it receipts.
    pub fn is_waiting(&self) -> bool {
        self.relays > 0
    }

    /// Whether we are still gathering answers to this challenge of its.
    pub fn awaits(&self, nonce: Nonce) -> bool {
        self.challenge.as_ref().is_some_and(|gathering| gathering.nonce == nonce)
    }
}

/// A publisher's challenge, while we gather answers to it.
struct Gathering {
    nonce: Nonce,
    since: Now,
    asked_at: Option<Now>,
    asked: BTreeSet<ConnId>,
    answered: BTreeSet<MachineId>,
}

impl Engine {
    pub(crate) fn on_visit(
        &mut self,
        conn: ConnId,
        challenge: Option<Nonce>,
        mut runs: Vec<Run>,
        progress_ms: u16,
    ) -> Handled {
        runs.retain(|run| run.start < run.end);
        runs.truncate(RUNS_PER_PRODUCER);
        let now = self.now;
        let open = &mut self.conns[conn];
        open.guest.unwelcomed += 1;
        open.guest.progress_every = Duration::from_millis(progress_ms.into());
        (open.guest.offered, open.guest.visited_at) = (runs, now);
        if let Some(nonce) = challenge {
            let (asked, answered) = Default::default();
            open.guest.challenge = Some(Gathering { nonce, since: now, asked_at: None, asked, answered });
        }
        let (publisher, heads) = (open.peer, open.their_heads.clone().unwrap_or_default());
        self.sightings.sight(cx!(self), publisher, heads);
        self.consider_offer(publisher);
        self.relays.lobby.waiting.insert(conn);
        if self.quorum.is_reached() {
            self.greet(conn);
            self.tick_lobby();
        }
        Ok(())
    }

    pub(crate) fn on_knock(&mut self, conn: ConnId) -> Handled {
        self.send(conn, &Message::Progress(self.conns[conn].inbound.received));
        Ok(())
    }

    pub(crate) fn welcome_waiting_guests(&mut self) {
        self.relays.lobby.waiting.clone().into_iter().for_each(|conn| self.greet(conn));
        self.tick_lobby();
    }

    fn greet(&mut self, conn: ConnId) {
        self.gather_answers(conn);
        self.hint_publisher(conn);
    }

    /// A summary takes time in proportion to the producers, so in a crowd one serves all who are waiting.
    pub(crate) fn tick_lobby(&mut self) {
        let lobby = &self.relays.lobby;
        if lobby.waiting.is_empty() || !self.quorum.is_reached() || !self.is_due(lobby.next_welcome) {
            return;
        }
        let welcome = Message::Welcome { summary: self.summary(), has_room: self.has_room() };
        self.relays.lobby.next_welcome = self.now + LOBBY_PER_MACHINE * self.roster.machines().count() as u32;
        for conn in std::mem::take(&mut self.relays.lobby.waiting) {
            for _ in 0..std::mem::take(&mut self.conns[conn].guest.unwelcomed) {
                self.send(conn, &welcome);
            }
        }
    }

    /// Answers a guest's challenge, and puts it to as many other archives as it still needs.
    fn gather_answers(&mut self, conn: ConnId) {
        let (now, publisher) = (self.now, self.conns[conn].peer);
        let Some(mut gathering) = self.conns[conn].guest.challenge.take() else { return };
        let (nonce, is_first) = (gathering.nonce, gathering.asked_at.is_none());
        if gathering.asked_at.is_none_or(|at| now > at + ASK_MORE_AFTER) {
            gathering.asked_at = Some(now);
            let missing = quorum_of(&self.roster).saturating_sub(gathering.answered.len().max(1));
            let fresh = self.conns.archives().filter(|(id, _)| !gathering.asked.contains(id));
            let mut ranked: Vec<_> =
                fresh.map(|(id, c)| (now < c.shunned_until, affinity(publisher, c.peer), id)).collect();
            ranked.sort_unstable();
            // The first ones were not enough, so this time there is a spare for each.
            for (.., archive) in ranked.into_iter().take(if is_first { missing } else { 2 * missing }) {
                gathering.asked.insert(archive);
                self.pass_on_challenge(conn, archive, nonce, false);
            }
        }
        self.conns[conn].guest.challenge =
            Some(gathering).filter(|gathering| now < gathering.since + QUEUE_WAIT);
        if is_first {
            self.answer_guest(conn, Answer::sign(&self.signer, nonce, self.roster.heads(), None));
        }
    }

    /// Passes on no more answers than the guest needs: each costs it radio bytes.
    pub(crate) fn answer_guest(&mut self, conn: ConnId, answer: Answer) {
        let (needed, is_usable) = (quorum_of(&self.roster), self.roster.knows(&answer.heads));
        let challenge = &mut self.conns[conn].guest.challenge;
        let Some(gathering) =
            challenge.as_mut().filter(|gathering| is_usable && gathering.nonce == answer.nonce)
        else {
            return;
        };
        if gathering.answered.insert(answer.signer) {
            challenge.take_if(|gathering| gathering.answered.len() >= needed);
            self.send(conn, &Message::Answer(answer));
        }
    }

    pub(super) fn tick_guests(&mut self) {
        if !self.quorum.is_reached() {
            return;
        }
        let challengers = self.conns.select(|conn| conn.guest.challenge.is_some());
        let queue = if self.is_worth_waiting_for() { self.relays.open.len() + challengers.len() } else { 0 };
        challengers.into_iter().for_each(|conn| self.gather_answers(conn));
        let is_busy = |conn: &Conn| {
            let is_arriving = conn.inbound.is_open() || conn.heard_at > conn.framed_at;
            let is_guest = conn.role.is_some() && !conn.is_archive();
            let is_queued = conn.guest.relays > 0 || conn.guest.challenge.is_some();
            is_guest && (is_queued || is_arriving && conn.heard_at > conn.sent_at)
        };
        for conn in self.conns.select(is_busy) {
            if let Some(word) = self.word_for(conn, queue) {
                self.conns[conn].sent_at = self.now;
                self.send(conn, &word);
            }
        }
    }

    /// A queue is an excuse only if it can move, and would be as long elsewhere.
    fn is_worth_waiting_for(&self) -> bool {
        self.conns.archives().count() >= COPIES - 1 && !self.load.is_lagging()
    }

    /// What a busy guest is due to hear, if anything.
    fn word_for(&mut self, conn: ConnId, queue: usize) -> Option<Message> {
        let open = &mut self.conns[conn];
        let guest = &mut open.guest;
        if self.load.is_lagging() && !std::mem::replace(&mut guest.is_warned, true) {
            return Some(Message::Crowded);
        }
        // Its wait began when the queue was longest, so a shorter one is no news.
        if queue > SHORT_QUEUE.max(2 * guest.told_queue) || queue == 0 && guest.told_queue > 0 {
            guest.told_queue = queue;
            return Some(Message::Queue(queue.try_into().unwrap_or(u32::MAX)));
        }
        let is_due = self.now >= open.sent_at + guest.progress_every.max(PROGRESS);
        is_due.then_some(Message::Progress(open.inbound.received))
    }
}
