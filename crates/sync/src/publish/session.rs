//! A publisher's dealings with one archive: checking in, and catching up through it.

use std::collections::{BTreeMap, VecDeque};

use blindmesh_roster::Role;
use blindmesh_seal::{BatchId, Heads};
use blindmesh_store::Shelf;

use super::flight::Stage;
use super::watch::{Watch, progress_interval};
use crate::alerts::Setbacks;
use crate::limits::RUNS_PER_PRODUCER;
use crate::peers::Quorum;
use crate::refusal::Handled;
use crate::wire::{Message, Summary};
use crate::{Answer, ConnId, Engine, Nonce, Now, Refusal};

pub(super) struct Session {
    pub conn: ConnId,
    nonce: Nonce,
    quorum: Quorum,
    began_at: Now,
    /// Visits that await their welcome, by the engine's counter.
    visits: VecDeque<u64>,
    is_welcomed: bool,
    has_room: bool,
    /// Heads that an archive signed and we have not been given, and since when.
    withheld: Option<(Heads, Now)>,
    /// Bytes of bodies and batches: those that we sent, and those that the archive admits to.
    pub sent: u64,
    pub received: u64,
    pub watch: Watch,
    resent: BTreeMap<BatchId, u8>,
}

impl Session {
    pub fn is_welcomed(&self) -> bool {
        self.is_welcomed && self.has_room
    }

    /// Whether pages may leave: we have the roster of three archives, and of every signer since.
    pub fn is_cleared(&self) -> bool {
        self.is_welcomed() && self.quorum.is_reached() && self.withheld.is_none()
    }

    pub fn is_visiting(&self) -> bool {
        !self.visits.is_empty()
    }

    /// An archive may ask for a batch again for want of a capsule, or a spoilt resume, but not forever.
    pub fn may_resend(&mut self, batch: BatchId) -> bool {
        let times = self.resent.entry(batch).or_default();
        *times += 1;
        *times <= 2
    }
}

impl Engine {
    /// Starts on the best archive that is connected, unless there is a session already.
    pub(crate) fn begin_session(&mut self) {
        let Some(conn) = self.best_connected_archive().filter(|_| self.publisher.session.is_none()) else {
            return;
        };
        let (now, nonce) = (self.now, self.nonce());
        self.publisher.session = Some(Session {
            conn,
            nonce,
            quorum: Quorum::default(),
            began_at: now,
            visits: VecDeque::new(),
            is_welcomed: false,
            has_room: true,
            withheld: None,
            sent: 0,
            received: 0,
            watch: Watch::new(now),
            resent: BTreeMap::new(),
        });
        for capsule in self.publisher.landed.capsules.clone() {
            self.transfer.needs_capsule(conn, capsule);
        }
        self.reopen_flights(conn);
        self.visit(Some(nonce));
    }

    /// What has left before may have arrived, so it is asked about before it is sent again.
    fn reopen_flights(&mut self, conn: ConnId) {
        let mut questions = Vec::new();
        for flight in self.publisher.flights.iter_mut().filter(|flight| !flight.is_replicated()) {
            questions.extend(flight.batch().map(|batch| Message::Attest(batch.reference())));
            flight.stage = if flight.signed.is_some() { Stage::Sent(0) } else { Stage::Queued };
            flight.departure = None;
        }
        questions.iter().for_each(|question| self.send(conn, question));
    }

    pub(super) fn visit(&mut self, challenge: Option<Nonce>) {
        let number = self.next_number();
        let Some(session) = &mut self.publisher.session else { return };
        session.visits.push_back(number);
        let conn = session.conn;
        // Without its seals, our copy could not mend anything.
        let held = if self.config.keeps_reader_seals(self.role) {
            self.store.runs(Shelf::Held, self.me())
        } else {
            &[]
        };
        let runs = held.iter().take(RUNS_PER_PRODUCER).copied().collect();
        self.publisher.route.note_visit(self.now + self.config.sync_interval);
        let progress_ms = progress_interval(self.conns[conn].rtt).as_millis() as u16;
        let report = self.report_for_visit();
        self.send(conn, &Message::Visit { challenge, runs, progress_ms, report });
    }

    /// Whether an archive has welcomed a visit that was made after `number`. If not, sees that one is.
    pub(crate) fn is_visited_since(&mut self, number: u64) -> bool {
        if self.publisher.route.welcomed > number {
            return self.quorum.is_reached();
        }
        match &self.publisher.session {
            Some(session) if session.visits.back().is_none_or(|&latest| latest < number) => self.visit(None),
            _ => {}
        }
        false
    }

    pub(crate) fn refresh_summary(&mut self) {
        if self.publisher.can_visit() {
            self.visit(None);
        }
    }

    pub(crate) fn on_welcome(&mut self, conn: ConnId, summary: Summary, has_room: bool) -> Handled {
        let session = self
            .publisher
            .session
            .as_mut()
            .filter(|session| session.conn == conn)
            .ok_or(Refusal::Unexpected)?;
        self.publisher.route.welcomed = session.visits.pop_front().ok_or(Refusal::Unexpected)?;
        (session.is_welcomed, session.has_room) = (true, has_room);
        self.publisher.summary = summary;
        self.recount_session();
        Ok(())
    }

    pub(crate) fn on_session_answer(&mut self, conn: ConnId, answer: Answer) {
        let is_ours = |session: &&mut Session| session.conn == conn && session.nonce == answer.nonce;
        let is_archive =
            self.roster.machine(answer.signer).is_some_and(|machine| machine.role == Role::Archive);
        if let Some(session) = self.publisher.session.as_mut().filter(is_ours).filter(|_| is_archive) {
            session.quorum.add(answer.signer, answer.heads.clone());
            self.expect_heads(&answer.heads);
            self.recount_session();
        }
    }

    /// An archive signed these heads. Nothing more is published until we have them.
    pub(super) fn expect_heads(&mut self, heads: &Heads) {
        if let Some(session) = self.publisher.session.as_mut().filter(|_| !self.roster.knows(heads)) {
            // All of them, or a harmless record could be owed first, and the removal behind it forgotten.
            let (owed, _) = session.withheld.get_or_insert((Heads::default(), self.now));
            *owed = Heads::new(owed.iter().chain(heads.iter()).filter(|id| !self.roster.contains(id)));
        }
    }

    pub(super) fn recount_session(&mut self) {
        let Some(session) = &mut self.publisher.session else { return };
        session.withheld.take_if(|(heads, _)| self.roster.knows(heads));
        if session.quorum.recount(&self.roster) {
            self.quorum.set_reached();
            self.publisher.unconvincing.clear();
            if session.is_welcomed && !self.wants_to_publish() {
                self.publisher.route.note_success();
            }
        }
        self.wake_session();
        self.wake_by(self.now);
    }

    pub(crate) fn on_progress(&mut self, conn: ConnId, received: u64) -> Handled {
        if let Some(session) = self.publisher.session.as_mut().filter(|session| session.conn == conn) {
            session.received = received.clamp(session.received, session.sent);
        }
        Ok(())
    }

    /// A flight that was at `stage` is replicated.
    pub(super) fn note_delivery(&mut self, stage: Stage) {
        self.publisher.route.note_success();
        self.publisher.setbacks = Setbacks::default();
        let Some(session) = &mut self.publisher.session else { return };
        session.resent.clear();
        if let Stage::Sent(at) = stage {
            session.received = session.received.max(at);
        }
    }

    pub(crate) fn on_decline(&mut self, conn: ConnId, takes_others: bool) -> Handled {
        if self.publisher.conn() == Some(conn) {
            self.leave_archive(if takes_others { Setbacks::REFUSED } else { "it could not store a batch" });
        }
        Ok(())
    }

    pub(crate) fn end_session_on(&mut self, conn: ConnId) {
        if let Some(session) = self.publisher.session.take_if(|session| session.conn == conn) {
            self.after_session(session.watch.is_owed());
        }
    }

    pub(super) fn tick_session(&mut self) {
        self.begin_session();
        let is_publishing = self.wants_to_publish();
        let Some(session) = &mut self.publisher.session else { return };
        let is_owed = is_publishing || !session.visits.is_empty() || !session.quorum.is_reached();
        session.watch.set_owed(is_owed, self.now);
        // An archive that has spoken, and has yet to show us a fresh roster, has its own deadline. A
        // rival dial to the same archive would start that afresh, for ever.
        let is_clearing = session.withheld.is_some()
            || !session.quorum.is_reached() && self.conns[session.conn].their_heads.is_some();
        if is_publishing && !session.has_room {
            self.leave_archive("it is full");
        } else if self.is_uncleared() {
            self.leave_archive("it has not shown a fresh roster");
        } else if !is_clearing {
            self.watch_archive();
        }
    }

    /// The archive cannot produce the roster of three, or is hiding part of it.
    fn is_uncleared(&mut self) -> bool {
        let Some(session) = &mut self.publisher.session else { return false };
        let open = &self.conns[session.conn];
        let (peer, patience) = (open.peer, open.patience() * self.publisher.route.leniency());
        if session.withheld.as_ref().is_some_and(|(_, since)| self.now > *since + patience) {
            self.count_refusal(peer, Refusal::Withholding);
            return true;
        }
        // Only an archive that goes on talking keeps its excuse.
        let due = (session.began_at + session.watch.excused).min(open.heard_at.max(session.began_at));
        if session.quorum.is_reached() || self.now < due + patience {
            return false;
        }
        // One copy is better than none. An archive that we left went to the back of the line, so if we are
        // with it again, no other did better. If we caught up since our start, we settle for its roster.
        let is_last_resort = !self.publisher.unconvincing.insert(peer);
        if is_last_resort && self.quorum.is_reached() && session.is_welcomed {
            session.quorum.set_reached();
            self.recount_session();
            return false;
        }
        if session.withheld.is_some() {
            self.count_refusal(peer, Refusal::Withholding);
        }
        true
    }
}
