//! Waiting until what is replicated is also announced, for a user who has asked.
//!
//! Archives announce without being asked, so a publisher that does not wait sends and hears nothing of it. One that waits
//! names its runs to its archive, and is sent three signatures. A lone write names its run right behind its batch, so that the
//! receipts and those signatures take one round trip.

use std::collections::VecDeque;

use blindmesh_seal::{BatchId, LOSS_LOG, MachineId, Priority};
use blindmesh_store::{Run, Shelf};

use super::Publisher;
use super::flight::Stage;
use crate::courier::AnnouncedRuns;
use crate::cx::Cx;
use crate::limits::{ANNOUNCING, AWAITED_RUNS, COPIES, FRESH_BYTES, RECEIPTS_DUE};
use crate::quorum::Awaited;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Event, Keep, Now, Receipt, Refusal, SyncId};

/// An archive that says nothing is waiting for a queue, unless it lies. So another is asked, each after twice as long.
const PATIENCE: std::time::Duration = ANNOUNCING.saturating_mul(7);
/// The end of a later wait ends the earlier ones too, so some can be dropped.
const WAITS: usize = 64;

#[derive(Default)]
pub(super) struct Announcing {
    /// The waits whose objects are all replicated, the oldest first, each with where the logs ended when it began.
    waits: VecDeque<(SyncId, Vec<u64>)>,
    asked: Option<Asked>,
    /// The archive that last said no. It may be cut off, or lie, so the next wait goes to another.
    denied_by: Option<MachineId>,
    /// How often this wait has left an archive that said nothing, and one that could not gather three signatures.
    silences: u32,
    referrals: usize,
    /// The last batch that has been asked about ahead of its receipts.
    asked_ahead: Option<BatchId>,
    /// When the last wait began that no user wanted, and how long after it the next may.
    unwaited: (Now, std::time::Duration),
}

struct Asked {
    conn: ConnId,
    wait: SyncId,
    /// Whether that wait's objects have yet to be replicated. Only a yes counts then.
    is_ahead: bool,
    runs: Vec<Run>,
    at: Now,
}

impl Publisher {
    /// All that this wait is for is replicated, which is all before these `ends` of the outboxes. [`Event::Announced`] follows.
    pub fn await_announced(&mut self, cx: &mut Cx, wait: SyncId, ends: &[u64]) {
        let ends = self.in_logs(ends);
        let (has_runs, announcing) = (!self.flights.owed.runs().is_empty(), self.flights.announcing_mut());
        if announcing.waits.len() >= WAITS {
            announcing.waits.remove(1);
        }
        announcing.waits.push_back((wait, ends));
        if let Some(archive) = announcing.denied_by.take().filter(|_| has_runs) {
            self.move_on_from(cx, archive);
        }
        cx.wake_by(cx.now);
    }

    /// Whether to wait though no user does, since copies are in the way that could go once they are confirmed. The radio must be
    /// awake anyway, and while the archives cannot confirm them, they are asked less and less often.
    pub fn wants_proof(&mut self, cx: &mut Cx) -> bool {
        let (is_welcomed, flights) = (self.is_welcomed(), &mut self.flights);
        if !is_welcomed || cx.frugal || !flights.announcing.waits.is_empty() {
            return false;
        }
        let (asked_at, pause) = flights.announcing.unwaited;
        let is_wanted = cx.now >= asked_at + pause
            && cx.store.writable(super::WRITES).take_wish_for_proof()
            && (!flights.owed.runs().is_empty() || flights.owed.needs_a_question(flights.all_logs()));
        if is_wanted {
            flights.announcing.unwaited =
                (cx.now, (2 * pause).clamp(ANNOUNCING, cx.config.sync_interval.max(ANNOUNCING)));
        }
        is_wanted
    }

    /// A wait's objects have yet to be replicated. If they are one small batch that has just left, asks about that. If those that
    /// have landed already fill a question, asks about them.
    pub fn ask_ahead(&mut self, cx: &mut Cx, wait: SyncId, ends: &[u64]) {
        let Some(conn) =
            self.session.as_ref().filter(|it| it.is_welcomed() && !cx.frugal).map(|it| it.conn())
        else {
            return;
        };
        let announcing = self.flights.announcing_mut();
        if announcing.asked.take_if(|asked| asked.is_ahead && asked.conn != conn).is_some() {
            announcing.asked_ahead = None;
        }
        let (ends, announcing) = (self.in_logs(ends), self.flights.announcing());
        if announcing.asked.is_some() || announcing.denied_by.is_some() {
            return;
        }
        let landed = self.flights.owed.runs().to_name(|run| is_before(run.start, &ends));
        let is_full = landed.len() == AWAITED_RUNS && announcing.waits.is_empty();
        let runs = if is_full { landed } else { Vec::from_iter(self.lone_run()) };
        let Some(first) = runs.first().map(|run| run.tip).filter(|&it| announcing.asked_ahead != Some(it))
        else {
            return;
        };
        cx.send(conn, &Message::AwaitAnnounced(runs.clone()));
        let announcing = self.flights.announcing_mut();
        announcing.asked_ahead = Some(first);
        announcing.asked = Some(Asked { conn, wait, is_ahead: true, runs, at: cx.now });
    }

    fn lone_run(&self) -> Option<Run> {
        let mut flights = self.flights.iter();
        let flight = flights.next().filter(|_| flights.next().is_none())?;
        let is_lone = matches!(flight.stage, Stage::Sent(_))
            && flight.has_range()
            && flight.bytes() <= FRESH_BYTES
            && self.flights.uncut() == 0
            && self.flights.owed.runs().is_empty();
        let batch = flight.batch().filter(|_| is_lone)?;
        Some(Run { start: batch.first(), end: batch.end(), base: None, tip: batch.id() })
    }

    fn in_logs(&self, ends: &[u64]) -> Vec<u64> {
        ends.iter().map(|&end| self.flights.outbox(Priority::at(end)).to_log(end)).collect()
    }

    pub(super) fn ask_if_announced(&mut self, cx: &mut Cx) {
        // An archive that has no room can still answer, and with nothing to send we stay with it.
        let session = self.session.as_ref().map(|it| (it.conn(), it.rtt(), it.is_welcomed() || it.is_full()));
        self.end_answered_waits(cx);
        let (announcing, owed) = (&mut self.flights.announcing, self.flights.owed.runs());
        let Some((wait, ends)) = announcing.waits.back().cloned() else { return };
        announcing.asked.take_if(|asked| session.is_none_or(|(conn, ..)| conn != asked.conn));
        // Receipts that took longer may have made the archive give up on a question that came ahead of them.
        let still_stands = |asked: &Asked| {
            asked.runs.len() == AWAITED_RUNS
                || cx.now < asked.at + RECEIPTS_DUE && asked.runs == owed.to_name(|_| true)
        };
        announcing.asked.take_if(|asked| asked.is_ahead && !still_stands(asked));
        announcing.asked.iter_mut().for_each(|asked| asked.is_ahead = false);
        match (session, &announcing.asked) {
            // Only the roster moves while the budget is spent.
            _ if cx.frugal => self.end_wait(cx, wait, false),
            (Some((_, rtt, _)), Some(asked)) => {
                if cx.is_due(asked.at + PATIENCE * (1 << announcing.silences.min(6)) + 4 * rtt) {
                    announcing.silences += 1;
                    self.ask_another(cx);
                } else if let Some(session) = &mut self.session {
                    session.probe_if_unanswered(cx, asked.at);
                }
            }
            (Some((conn, _, true)), None) => {
                let runs = owed.to_name(|run| is_before(run.start, &ends));
                tracing::debug!(runs = runs.len(), owed = owed.iter().count(), "asking what is announced");
                cx.send(conn, &Message::AwaitAnnounced(runs.clone()));
                announcing.asked = Some(Asked { conn, wait, is_ahead: false, runs, at: cx.now });
                cx.wake_by(cx.now + PATIENCE);
            }
            (Some(_), None) => {}
            (None, _) => self.find_an_archive(cx),
        }
    }

    pub fn awaits_announced(&self, conn: ConnId) -> bool {
        self.flights.announcing().asked.as_ref().is_some_and(|asked| asked.conn == conn)
    }

    pub fn on_announced(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        prefix: u64,
        signatures: &[Receipt],
    ) -> Handled {
        if signatures.len() > COPIES {
            return Err(Refusal::TooMuch);
        }
        let asked = self.flights.announcing().asked.as_ref();
        let Some(asked) = asked.filter(|asked| asked.conn == conn) else { return Ok(()) };
        let awaited = Awaited::of(cx.me(), &asked.runs);
        if awaited.prefix() != prefix {
            return Ok(());
        }
        let (signers, is_ahead) = (awaited.signers(cx.roster, signatures), asked.is_ahead);
        tracing::debug!(signers, "an archive has said what is announced");
        if signers >= COPIES {
            let took = cx.now - asked.at;
            self.flights.pace_mut().note_wait(took);
            self.session.iter_mut().for_each(|session| session.watch().on_delivery());
        }
        let announcing = self.flights.announcing_mut();
        if is_ahead {
            // Without its receipts, a lone run is not yet among those that are owed.
            if let Some(Asked { runs, .. }) = announcing.asked.take()
                && signers >= COPIES
                && (runs.len() == AWAITED_RUNS || runs == self.unannounced())
            {
                self.flights.owed.on_announced(&runs);
                self.flights.keep_owed(cx);
            }
            cx.wake_by(cx.now);
        } else if (1..COPIES).contains(&signers) && announcing.referrals < COPIES {
            announcing.referrals += 1;
            self.ask_another(cx);
        } else if signers < COPIES {
            self.on_denied(cx);
        } else if let Some(Asked { runs, .. }) = announcing.asked.take() {
            self.flights.owed.on_announced(&runs);
            self.flights.keep_owed(cx);
            self.end_answered_waits(cx);
            cx.wake_by(cx.now);
        }
        Ok(())
    }

    /// The runs that a courier's file is to ask about.
    pub fn unannounced(&self) -> Vec<Run> {
        self.flights.owed.runs().to_name(|_| true)
    }

    /// Takes three archives' word from a courier's file. It may be of what another copy of this disk sent.
    pub fn take_announced(&mut self, cx: &mut Cx, announced: &AnnouncedRuns) {
        if announced.producer != cx.me() || !announced.is_signed(cx.roster) {
            return;
        }
        let mut runs = announced.runs.clone();
        runs.sort_unstable();
        for run in runs {
            // If the index cannot say, the run stays owed, and the next file asks about it again.
            let stored = cx.store.at(Shelf::Listed, cx.me(), run.end.saturating_sub(1));
            let is_stored =
                cx.config.keep == Keep::Own && stored.is_ok_and(|all| all.iter().any(|it| it.id == run.tip));
            self.flights.owed.on_carried_word(run, is_stored);
        }
        self.flights.keep_owed(cx);
        cx.commit_soon();
    }

    fn ask_another(&mut self, cx: &mut Cx) {
        if let Some(open) = self.flights.announcing_mut().asked.take().and_then(|it| cx.conns.get(it.conn)) {
            self.move_on_from(cx, open.peer);
        }
    }

    fn on_denied(&mut self, cx: &mut Cx) {
        let announcing = self.flights.announcing_mut();
        if let Some(Asked { conn, wait, .. }) = announcing.asked.take() {
            announcing.denied_by = cx.conns.get(conn).map(|open| open.peer);
            self.flights.owed.on_denied();
            self.flights.keep_owed(cx);
            self.end_wait(cx, wait, false);
        }
    }

    /// A wait does not go on for what was saved after it began.
    fn end_answered_waits(&mut self, cx: &mut Cx) {
        while let Some((wait, ends)) = self.flights.announcing.waits.front()
            && !self.flights.owed.runs().iter().any(|run| is_before(run.start, ends))
        {
            let unproved = self.flights.owed.unproved(self.flights.all_logs());
            self.end_wait(cx, *wait, !unproved.iter().any(|it| is_before(it.start, ends)));
        }
    }

    fn end_wait(&mut self, cx: &mut Cx, wait: SyncId, is_announced: bool) {
        let has_nothing_missing = self.flights.owed.missing().is_empty();
        let announcing = self.flights.announcing_mut();
        announcing.waits.retain(|(later, _)| wait < *later);
        (announcing.silences, announcing.referrals) = (0, 0);
        if is_announced && has_nothing_missing {
            announcing.unwaited.1 = announcing.unwaited.1.min(ANNOUNCING);
        }
        cx.emit(Event::Announced { wait, is_announced });
        cx.wake_by(cx.now);
    }
}

/// Every wait is for the accounts of losses too.
fn is_before(position: u64, ends: &[u64]) -> bool {
    position >= LOSS_LOG
        || ends.iter().any(|&end| Priority::at(end) == Priority::at(position) && position < end)
}
