//! Asking whether the archives can give what our deltas rest on. Until they have shown that, no such delta is confirmed.
//!
//! If they lack a base, a visit has them fetch our copy. A base that still does not arrive is given up. Its deltas are then
//! orphans, and their files go whole the next time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::Priority;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::{Publisher, WRITES};
use crate::courier::bases::{Answer, MOST_QUESTIONS, Question, Signed};
use crate::cx::Cx;
use crate::limits::ASKED_BASES;
use crate::wire::Message;
use crate::{ConnId, Keep, Now};

/// With so many deltas owed, it asks though nobody waits. That keeps the ledger small.
const MANY_DELTAS: usize = 128;
/// How often an archive has to lack a base, and be fetching nothing from us, before that is given up.
const TRIES: u8 = 5;
/// The same if we have a copy, which an archive fetches only once it has heard that no other has one.
const TRIES_WITH_A_COPY: u8 = 40;
/// The pause between those, in which archives that have met rot withdraw their claims.
const PAUSE: Duration = Duration::from_secs(1);
/// An archive that could not tell, or has not answered in this time, is not asked again for as long, unless a user waits.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct BaseCheck {
    asked: Option<Asked>,
    next_question: Now,
    fruitless: u8,
    /// When the last archive that was asked could not tell, by the engine's counter.
    failed_at: Option<u64>,
}

struct Asked {
    conn: ConnId,
    bases: Vec<u64>,
    /// The deltas that had their receipts by then. A later one needs a later answer.
    deltas: BTreeSet<u64>,
    /// By the engine's counter, and by its clock.
    number: u64,
    at: Now,
    is_taken_up: bool,
}

impl Publisher {
    /// For a user who waits for what lies before these `ends`. Gives whether an archive could tell, once that is known.
    pub fn settle_bases(&mut self, cx: &mut Cx, ends: &[u64], since: u64) -> Option<bool> {
        let is_awaited =
            |delta: u64| ends.iter().any(|&end| Priority::at(end) == Priority::at(delta) && delta < end);
        if self.flights.owed.bases_to_ask(self.flights.outboxes(), is_awaited).is_empty() {
            return Some(true);
        }
        if let Some(failed_at) = self.base_check.failed_at.take() {
            self.base_check.next_question = cx.now;
            if let Some(archive) = self.session.as_ref().map(|session| session.archive()) {
                self.move_on_from(cx, archive);
            }
            if failed_at > since {
                return Some(false);
            }
        }
        if cx.frugal {
            return Some(false);
        }
        self.find_an_archive(cx);
        self.ask_for_bases(cx);
        None
    }

    pub(super) fn tick_bases(&mut self, cx: &mut Cx) {
        let conn = self.session.as_ref().map(|session| session.conn());
        self.base_check.asked.take_if(|asked| Some(asked.conn) != conn);
        let (welcomed, is_mending) = (self.welcomed, self.is_mending());
        if let Some(asked) =
            self.base_check.asked.take_if(|it| !it.is_taken_up && welcomed > it.number && !is_mending)
        {
            // An archive of an earlier release passes over the question. It tells only of the losses that it knows of,
            // and shows nothing.
            let lacking =
                Vec::from_iter(asked.bases.iter().copied().filter(|&base| self.is_known_lost(base)));
            self.conclude(cx, &lacking, &asked.deltas, &lacking, true);
            if lacking.len() < asked.bases.len() {
                self.base_check.fail(cx);
            }
        } else if self.base_check.asked.take_if(|asked| cx.is_due(asked.at + PATIENCE)).is_some() {
            self.base_check.fail(cx);
        } else if let Some((session, asked)) = self.session.as_mut().zip(self.base_check.asked.as_ref()) {
            session.probe_if_unanswered(cx, asked.at);
        }
        if super::resting::is_followed(cx) || self.flights.owed.deltas().count() >= MANY_DELTAS {
            self.ask_for_bases(cx);
        }
    }

    fn ask_for_bases(&mut self, cx: &mut Cx) {
        let Some(session) = self.session.as_ref().filter(|it| it.is_welcomed() || it.is_full()) else {
            return;
        };
        if self.base_check.asked.is_some() || cx.frugal {
            return;
        }
        let bases = self.flights.owed.bases_to_ask(self.flights.outboxes(), |_| true);
        if bases.is_empty() || !cx.is_due(self.base_check.next_question) {
            return;
        }
        let (conn, bases, number) =
            (session.conn(), Vec::from_iter(bases.into_iter().take(ASKED_BASES)), cx.next_number());
        let (positions, batches) = bases.iter().map(|&base| self.name_of_base(cx, base)).unzip();
        cx.send(conn, &Message::WantBases(positions, batches));
        let deltas = self.flights.owed.deltas().collect();
        self.base_check.asked = Some(Asked { conn, bases, deltas, number, at: cx.now, is_taken_up: false });
        self.visit_unless_since(cx, number);
    }

    /// Its position in its log, and the start of its batch's id.
    fn name_of_base(&self, cx: &Cx, base: u64) -> (u64, Option<u32>) {
        let position = self.in_log(base);
        match cx.store.at(Shelf::Listed, cx.me(), position).as_deref() {
            Ok([only]) => (position, Some(crate::statement::short(only.id))),
            _ => (position, None),
        }
    }

    /// What a courier's file is to ask.
    pub fn base_questions(&self, cx: &mut Cx) -> Vec<Signed<Question>> {
        let bases = Vec::from_iter(self.flights.owed.bases_to_ask(self.flights.outboxes(), |_| true));
        let released = Vec::from_iter(self.flights.outboxes().iter().map(|it| it.cursor().position));
        let question = |bases: &[u64]| {
            let (positions, batches) = bases.iter().map(|&base| self.name_of_base(cx, base)).unzip();
            Signed::new(cx, Question { producer: cx.me(), positions, batches, released: released.clone() })
        };
        bases.chunks(ASKED_BASES).take(MOST_QUESTIONS).map(question).collect()
    }

    /// Takes the answers from a courier's file, and counts the deltas that still wait for a base which one has called lacking.
    pub fn take_base_answers(&mut self, cx: &mut Cx, answers: &[Signed<Answer>]) -> u64 {
        let lacking = BTreeSet::from_iter(answers.iter().flat_map(|it| self.take_base_answer(cx, it)));
        self.flights.owed.deltas_on(&lacking).count() as u64
    }

    /// Gives the bases that are lacking. If those may only have dark holders, the next file asks again.
    fn take_base_answer(&mut self, cx: &mut Cx, answer: &Signed<Answer>) -> Vec<u64> {
        let Some((Question { positions, batches, released, .. }, lacking, are_lost)) = answer.open(cx) else {
            return Vec::new();
        };
        let was_released =
            |delta: u64| released.iter().any(|&end| Priority::at(end) == Priority::at(delta) && delta < end);
        let named = BTreeMap::from_iter(positions.iter().zip(batches));
        let is_named = |&base: &u64| {
            let (position, batch) = self.name_of_base(cx, base);
            named.get(&position).is_some_and(|&&then| batch.is_none() || batch == then)
        };
        let bases = self.flights.owed.bases_to_ask(self.flights.outboxes(), was_released).into_iter();
        let bases = Vec::from_iter(bases.filter(is_named));
        let lacking =
            Vec::from_iter(bases.iter().copied().filter(|&base| lacking.contains(&self.in_log(base))));
        let deltas = self.flights.owed.deltas().filter(|&it| was_released(it)).collect();
        self.conclude(cx, &bases, &deltas, &lacking, are_lost);
        // Lost or not, nothing more is to rest on it, and a watched file goes whole.
        lacking.iter().for_each(|&base| self.note_gone(base));
        cx.commit_soon();
        lacking
    }

    pub fn on_seeking_bases(&mut self, conn: ConnId) {
        self.base_check.asked.iter_mut().filter(|it| it.conn == conn).for_each(|it| it.is_taken_up = true);
    }

    pub fn on_bases(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        lacking: &[u64],
        is_cut_off: bool,
        is_receiving: bool,
    ) {
        let Some(asked) = self.base_check.asked.take_if(|asked| asked.conn == conn) else { return };
        let lacking =
            Vec::from_iter(asked.bases.iter().copied().filter(|&base| lacking.contains(&self.in_log(base))));
        let is_on_its_way = is_receiving || self.is_mending();
        let has_copy = |&base: &u64| self.outboxes().at(base).is_some_and(|outbox| outbox.has_copy(base));
        let tries = if lacking.iter().any(has_copy) {
            TRIES_WITH_A_COPY
        } else if lacking.iter().all(|&base| self.is_known_lost(base)) {
            0
        } else {
            TRIES
        };
        let check = &mut self.base_check;
        check.fruitless += u8::from(!is_on_its_way && !is_cut_off);
        let is_final = check.fruitless >= tries;
        if is_final {
            check.fruitless = 0;
        } else if is_cut_off && !is_on_its_way {
            check.fail(cx);
        } else {
            check.next_question = cx.now + PAUSE;
        }
        self.conclude(cx, &asked.bases, &asked.deltas, &lacking, is_final);
    }

    fn conclude(
        &mut self,
        cx: &mut Cx,
        bases: &[u64],
        deltas: &BTreeSet<u64>,
        lacking: &[u64],
        is_final: bool,
    ) {
        let shown = Vec::from_iter(bases.iter().copied().filter(|base| !lacking.contains(base)));
        self.flights.owed.on_bases_shown(&shown, deltas);
        for &base in lacking.iter().filter(|_| is_final) {
            self.flights.owed.on_base_lost(base);
            self.note_gone(base);
        }
        self.flights.keep_owed(cx);
        self.flights.tell_of_deltas(cx);
        cx.wake_by(cx.now);
    }

    /// Has the store keep what unconfirmed deltas rest on, and tells the maker of deltas what it has.
    pub(super) fn keep_bases(&mut self, cx: &mut Cx) {
        let mut needed = RangeSet::from_iter(self.flights.owed.bases().map(|base| base..base + 1));
        for outbox in self.flights.logs().map(|log| self.flights.outbox(log)) {
            let is_its_own = |run: &&Run| !run.is_of_losses() && Priority::at(run.start) == outbox.priority();
            let held = cx.store.runs(Shelf::Held, cx.me()).iter().filter(is_its_own);
            outbox
                .unshifted()
                .set_copies(held.map(|run| outbox.to_outbox(run.start)..outbox.to_outbox(run.end)).collect());
            needed.extend(outbox.unshifted().needed_bases());
        }
        if cx.config.keep == Keep::Own {
            let in_log = needed.into_iter().map(|it| self.in_log(it.start)..self.in_log(it.end - 1) + 1);
            cx.store.writable(WRITES).keep_longest(in_log.collect());
        }
    }

    fn note_gone(&self, base: u64) {
        self.flights.outboxes().at(base).inspect(|outbox| outbox.note_gone(base..base + 1));
    }

    fn in_log(&self, position: u64) -> u64 {
        position.saturating_add_signed(self.shift(Priority::at(position)))
    }

    fn is_known_lost(&self, base: u64) -> bool {
        let outbox = self.flights.outboxes().at(base);
        outbox.is_none_or(|it| {
            it.gone().is_some_and(|gone| gone.contains(&base)) || it.rotted_positions().contains(&base)
        })
    }
}

impl BaseCheck {
    fn fail(&mut self, cx: &mut Cx) {
        (self.failed_at, self.next_question) = (Some(cx.next_number()), cx.now + PATIENCE);
        cx.wake_by(cx.now);
    }
}
