//! Asking what the archives have lost: once on each connection, at each sync, and when a sync's interval has passed.
//!
//! No write asks, but whoever waits for one also waits for a question that is open, and asks again while something is missing.
//! The archive takes our copies of what is lost. Whatever three then sign to be lost or unfound is recorded, and watched files are
//! saved again for it. Only three signatures end that.

use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::flight::Flight;
use super::{Publisher, WRITES};
use crate::cx::Cx;
use crate::limits::{COPIES, RUNS_PER_PRODUCER};
use crate::losses::{Asked, ProvedLoss, set_of, without};
use crate::news::News;
use crate::wire::{Copies, Message, Question, Standing, Verdict};
use crate::{ConnId, Now};

/// An archive answers within this, unless it lies. It is doubled once copies are offered, since those may wait in the socket.
const PATIENCE: Duration = Duration::from_secs(30);
/// What each byte of a copy adds to that as it arrives. That is a link of 2 kbit/s.
const PATIENCE_PER_BYTE: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Asking {
    is_due: bool,
    open: Option<Open>,
    asked_at: Now,
    /// How many archives have left the question that is due unanswered.
    failures: usize,
    /// Whether the last link failed before its welcome. An archive of the first release hangs up at the question, before
    /// it has said its version. So the next is asked only once it has.
    awaits_hello: bool,
    /// Which of a long record's older stretches are named.
    page: usize,
    /// Whether the last archive that answered could not tell what is lost.
    is_in_doubt: bool,
}

struct Open {
    conn: ConnId,
    question: Question,
    has_copies: bool,
    /// When it was asked, by the engine's counter.
    number: u64,
    /// When it was last still on its way, or we last sent any of a copy.
    since: Now,
    /// What its archive last said that it had received, and how much of all that we have sent that accounts for.
    arrived: (u64, u64),
}

impl Asking {
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// A proxy may hold minutes of our copies, so the wait goes by their arrival. A liar can claim no more than we have sent.
    pub fn on_progress(&mut self, cx: &Cx, conn: ConnId, received: u64) {
        if let Some(Open { since, arrived: (told, counted), .. }) =
            self.open.as_mut().filter(|it| it.conn == conn)
        {
            let more = received.saturating_sub(*told).min(cx.conns.sent_bytes.saturating_sub(*counted));
            (*told, *counted) = (*told + more, *counted + more);
            *since = cx.now.min(*since + PATIENCE_PER_BYTE * u32::try_from(more).unwrap_or(u32::MAX));
        }
    }
}

impl Publisher {
    /// Has the question asked afresh, since the answer to an earlier one may be out of date.
    pub fn ask_what_is_lost(&mut self) {
        self.asking.is_due = true;
    }

    /// The same, if the last answer left something open. It may date from a split that has healed.
    pub fn ask_again_if_unsettled(&mut self) {
        let is_unsettled =
            self.asking.is_in_doubt || self.flights.owed.needs_a_question(self.flights.all_logs());
        self.asking.is_due |= self.asking.open.is_none() && is_unsettled;
    }

    /// Whether the answer has yet to come. If so, sees that it does.
    pub fn awaits_losses(&mut self, cx: &mut Cx) -> bool {
        self.ask_now(cx);
        let needs_an_archive = self.asking.is_due && self.asking.failures > 0;
        if needs_an_archive && !cx.frugal {
            self.find_an_archive(cx);
        }
        let is_put_off = self.asking.is_due && self.session.as_ref().is_some_and(|it| it.is_presumed_dead());
        !cx.frugal && (self.asking.open.is_some() || needs_an_archive || is_put_off)
    }

    /// A visit is about to be made, so a gateway's radio is awake.
    pub(super) fn ask_with_visit(&mut self, cx: &mut Cx) {
        self.asking.is_due |= cx.now >= self.asking.asked_at + cx.config.sync_interval;
        self.ask_unless_uploading(cx);
    }

    /// The archive of a new session may not have heard of what we have only just sent to the last.
    fn ask_unless_uploading(&mut self, cx: &mut Cx) {
        if self.asking.is_due && !self.flights.iter().any(Flight::has_signed_objects) {
            self.ask_now(cx);
        }
    }

    fn ask_now(&mut self, cx: &mut Cx) {
        let Some(conn) = self.session.as_ref().filter(|it| !it.is_presumed_dead()).map(|it| it.conn()) else {
            return;
        };
        if self.asking.awaits_hello && cx.conns.get(conn).is_none_or(|open| open.their_heads.is_none()) {
            return;
        }
        if self.asking.open.is_some() || cx.frugal || !std::mem::take(&mut self.asking.is_due) {
            return;
        }
        (self.asking.asked_at, self.asking.awaits_hello) = (cx.now, false);
        self.flights.owed.trace_sides(cx);
        self.flights.keep_owed(cx);
        self.asking.page = self.next_page(cx);
        let copies = copies_among(cx, &self.flights.owed.lacked());
        self.put_question(cx, conn, Some(copies).filter(|it| !it.is_empty()));
    }

    fn put_question(&mut self, cx: &mut Cx, conn: ConnId, copies: Option<Vec<Run>>) {
        let question = self.question(cx, self.asking.page);
        if !question.0.is_empty() {
            let (has_copies, copies) =
                (copies.is_some(), copies.map(|_| Copies(copies_among(cx, &question.positions(|_| true)))));
            cx.send(conn, &Message::WhatIsLost { question: question.clone(), copies, producer: None });
            let arrived = (self.session.as_ref().map_or(0, |it| it.received()), cx.conns.sent_bytes);
            self.asking.open =
                Some(Open { conn, question, has_copies, number: cx.next_number(), since: cx.now, arrived });
        }
    }

    pub fn question_to_carry(&mut self, cx: &mut Cx) -> Question {
        self.flights.owed.trace_sides(cx);
        self.flights.keep_owed(cx);
        let page = self.next_page(cx);
        self.question(cx, page)
    }

    fn question(&self, cx: &Cx, page: usize) -> Question {
        self.flights.owed.question(self.flights.all_logs(), &held(cx), page)
    }

    /// At random, since a machine that runs only to sync asks once.
    fn next_page(&self, cx: &mut Cx) -> usize {
        if self.question(cx, 0) == self.question(cx, 1) { 0 } else { cx.random_u32() as usize }
    }

    pub fn awaits_losses_on(&self, conn: ConnId) -> bool {
        self.asking.open.as_ref().is_some_and(|open| open.conn == conn)
    }

    pub fn on_losses(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        prefix: u32,
        missing: &[Range<u64>],
        verdict: Option<Verdict>,
        sealed: &[Range<u64>],
    ) {
        let is_answered =
            |open: &mut Open| open.conn == conn && Asked::of(cx.me(), &open.question).prefix() == prefix;
        let Some(Open { question, has_copies, .. }) = self.asking.open.take_if(is_answered) else { return };
        cx.wake_by(cx.now);
        let (named, missing) = (question.positions(|_| true), set_of(missing.iter().cloned()));
        let (missed_before, unproved) =
            (self.flights.owed.missing(), self.flights.owed.unproved(self.flights.all_logs()));
        let proof = match &verdict {
            Some(Verdict::Lost(signed)) => {
                match ProvedLoss::verify(cx.roster, (cx.me(), &question), signed) {
                    None => return self.ask_elsewhere(cx, conn),
                    proof => proof,
                }
            }
            _ => None,
        };
        self.flights.owed.on_missing(&named, &missing, verdict.is_none() || proof.is_some());
        self.flights.keep_owed(cx);
        match verdict {
            Some(Verdict::WantsCopies) if !has_copies => {
                return self.put_question(cx, conn, Some(Vec::new()));
            }
            Some(Verdict::CannotTell) => return (self.asking.is_in_doubt, self.asking.failures) = (true, 0),
            Some(Verdict::WantsCopies) => return self.ask_elsewhere(cx, conn),
            Some(Verdict::Lost(_)) | None => {}
        }
        let is_untaken = has_copies && !(&(&missing & &named) & &held(cx)).is_empty();
        if is_untaken
            && self.session.as_ref().is_some_and(|it| it.is_full())
            && self.asking.failures + 1 < COPIES
        {
            return self.ask_elsewhere(cx, conn);
        }
        self.asking.is_in_doubt = false;
        let failures = std::mem::take(&mut self.asking.failures);
        if let Some(proof) = &proof {
            let to_sign = without(question.positions(|it| it == Standing::Lost), &self.flights.owed.lacked());
            self.flights.owed.on_proof(proof, cx.store.runs(Shelf::Held, cx.me()));
            // The archive asks for no copy of what we wanted signed either way.
            let is_unoffered =
                !has_copies && proof.stretches().any(|(it, _)| (&to_sign & &held(cx)).overlaps(&it));
            self.asking.is_due |= self.flights.owed.trace_sides(cx) || is_unoffered;
        }
        let sent_again =
            if has_copies { without(&missed_before & &named, &missing) } else { RangeSet::new() };
        self.flights.owed.confirm_afresh(&sent_again, cx.store.runs(Shelf::Held, cx.me()));
        let sealed = &set_of(sealed.iter().cloned()) & &held(cx);
        if let Some(archive) = cx.conns.get(conn).map(|it| it.peer).filter(|_| has_copies) {
            self.flights.owed.on_sealed(archive, &sealed);
        }
        self.flights.keep_owed(cx);
        // A loss in the midst of a run leaves its start with no tip to name.
        self.asking.is_due |=
            !without(self.flights.owed.unproved(self.flights.all_logs()), &unproved).is_empty();
        // Sending them twice more is worth the radio only if the card needs their room.
        if failures + 1 < COPIES
            && !(&sealed & &self.flights.owed.last_copies(cx)).is_empty()
            && let Some(bytes) = cx.store.writable(WRITES).crowding_bytes()
        {
            cx.tell(News::OfferCopies(bytes));
            self.asking.failures = failures;
            self.ask_elsewhere(cx, conn);
        }
    }

    /// Takes a proof that a courier has brought.
    pub fn take_loss(&mut self, cx: &mut Cx, proof: &ProvedLoss) {
        self.flights.owed.on_proof(proof, cx.store.runs(Shelf::Held, cx.me()));
        self.flights.owed.trace_sides(cx);
        self.flights.keep_owed(cx);
        cx.commit_soon();
    }

    /// `is_sending` says whether copies are still leaving on a connection.
    pub fn tick_asking(&mut self, cx: &mut Cx, is_sending: impl Fn(ConnId) -> bool) {
        if let Some(open) = &mut self.asking.open {
            let conn = open.conn;
            // It may lie behind minutes of records in the socket. A visit does too, and is watched.
            let is_visiting = self.session.as_ref().is_some_and(|it| it.is_visiting_since(0));
            if is_sending(conn) || is_visiting && self.welcomed < open.number {
                open.since = cx.now;
            }
            match self.session.as_mut().filter(|session| session.conn() == conn) {
                Some(session) if !cx.is_due(open.since + PATIENCE * (1 + u32::from(open.has_copies))) => {
                    // Until its welcome, the visit is watched.
                    if !session.is_visiting_since(0) {
                        session.probe_if_unanswered(cx, open.since);
                    }
                }
                _ => self.ask_elsewhere(cx, conn),
            }
        }
        if cx.role == Role::Gateway { self.ask_unless_uploading(cx) } else { self.ask_with_visit(cx) }
    }

    /// A link that fails before the welcome is no archive's doing.
    pub(super) fn end_question(&mut self, cx: &mut Cx, conn: ConnId, was_welcomed: bool) {
        if self.asking.open.take_if(|open| open.conn == conn).is_some() {
            self.asking.awaits_hello = !was_welcomed;
            if was_welcomed {
                self.ask_elsewhere(cx, conn);
            }
        }
    }

    fn ask_elsewhere(&mut self, cx: &mut Cx, conn: ConnId) {
        (self.asking.open, self.asking.failures) = (None, self.asking.failures + 1);
        if self.asking.failures >= COPIES {
            (self.asking.is_in_doubt, self.asking.failures) = (true, 0);
        } else if let Some(open) = cx.conns.get(conn) {
            self.move_on_from(cx, open.peer);
        }
        self.asking.is_due = self.asking.failures > 0;
        cx.wake_by(cx.now);
    }

    /// Gives up what is lost or unfound, and says how many objects that is.
    pub fn write_off_losses(&mut self, cx: &mut Cx) -> u64 {
        let [lost, unfound] = self.flights.owed.untold(cx.roster, cx.me());
        self.flights.owed.write_off(&(&lost | &unfound));
        self.flights.keep_owed(cx);
        count(&lost) + count(&unfound)
    }

    pub fn loss_alert(&self, roster: &Roster, me: MachineId) -> Option<String> {
        let (objects, state) = match self.flights.owed.untold(roster, me).each_ref().map(count) {
            [0, 0] => return None,
            [0, unfound] => (unfound, "they are not found among those in reach"),
            [lost, unfound] => (lost + unfound, "none can give them to a reader now"),
        };
        Some(format!("the archives once signed for {objects} objects of this machine's, and {state}"))
    }
}

fn count(positions: &RangeSet<u64>) -> u64 {
    positions.iter().map(|it| it.end - it.start).sum()
}

fn held(cx: &Cx) -> RangeSet<u64> {
    set_of(cx.store.runs(Shelf::Held, cx.me()).iter().map(Run::positions))
}

/// The runs of ours that the store has, and that have any of these positions.
fn copies_among(cx: &Cx, positions: &RangeSet<u64>) -> Vec<Run> {
    let held = cx.store.runs(Shelf::Held, cx.me()).iter().filter(|run| positions.overlaps(&run.positions()));
    held.take(RUNS_PER_PRODUCER).copied().collect()
}
