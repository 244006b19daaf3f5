//! Waiting until what is replicated is also announced, for a user who has asked.
//!
//! Archives announce without being asked, so a publisher that does not wait sends and hears nothing of it. One that waits
//! names its runs to its archive, and is sent three signatures. A lone write names its run right behind its batch, so that the
//! receipts and those signatures take one round trip.

use blindmesh_seal::{Batch, BatchId, MachineId};
use blindmesh_store::{Run, Shelf};

use super::Publisher;
use super::flight::Stage;
use crate::courier::AnnouncedRuns;
use crate::cx::Cx;
use crate::limits::{ANNOUNCING, COPIES, FRESH_BYTES, RECEIPTS_DUE};
use crate::quorum::Awaited;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Event, Keep, Now, Receipt, Refusal, SyncId};

/// An archive that says nothing is waiting for a queue, unless it lies. So another is asked, each after twice as long.
const PATIENCE: std::time::Duration = ANNOUNCING.saturating_mul(7);

#[derive(Default)]
pub(super) struct Announcing {
    /// The latest wait whose objects are all replicated.
    wait: Option<SyncId>,
    asked: Option<Asked>,
    /// The archive that last said no. It may be cut off, or lie, so the next wait goes to another.
    denied_by: Option<MachineId>,
    /// How often this wait has left an archive that said nothing, and one that could not gather three signatures.
    silences: u32,
    referrals: usize,
    /// The last batch that has been asked about ahead of its receipts.
    asked_ahead: Option<BatchId>,
}

struct Asked {
    conn: ConnId,
    wait: SyncId,
    /// Whether that wait's objects have yet to be replicated. Only a yes counts then.
    is_ahead: bool,
    runs: Vec<Run>,
    /// Whether there were too many for one question.
    has_more: bool,
    at: Now,
}

impl Publisher {
    /// All that this wait is for is replicated. [`Event::Announced`] follows.
    pub fn await_announced(&mut self, cx: &mut Cx, wait: SyncId) {
        let (has_runs, announcing) = (self.flights.owed.has_runs(), self.flights.announcing_mut());
        announcing.wait = Some(wait);
        if let Some(archive) = announcing.denied_by.take().filter(|_| has_runs) {
            self.move_on_from(cx, archive);
        }
        cx.wake_by(cx.now);
    }

    /// A wait's objects have yet to be replicated. If they are one small batch that has just left, asks about that.
    pub fn ask_ahead(&mut self, cx: &mut Cx, wait: SyncId) {
        let Some(conn) =
            self.session.as_ref().filter(|it| it.is_welcomed() && !cx.frugal).map(|it| it.conn())
        else {
            return;
        };
        let announcing = self.flights.announcing_mut();
        if announcing.asked.take_if(|asked| asked.is_ahead && asked.conn != conn).is_some() {
            announcing.asked_ahead = None;
        }
        let (mut flights, announcing) = (self.flights.iter(), self.flights.announcing());
        let Some(flight) = flights.next().filter(|_| flights.next().is_none()) else { return };
        drop(flights);
        let is_lone = matches!(flight.stage, Stage::Sent(_))
            && flight.has_range()
            && flight.bytes() <= FRESH_BYTES
            && self.flights.uncut() == 0
            && !self.flights.owed.has_runs();
        let is_free = announcing.asked.is_none() && announcing.denied_by.is_none();
        let is_new = |batch: &&Batch| announcing.asked_ahead != Some(batch.id());
        let Some(batch) = flight.batch().filter(|it| is_lone && is_free && is_new(it)) else { return };
        let run = Run { start: batch.first(), end: batch.end(), base: None, tip: batch.id() };
        cx.send(conn, &Message::AwaitAnnounced(vec![run]));
        let announcing = self.flights.announcing_mut();
        announcing.asked_ahead = Some(run.tip);
        announcing.asked =
            Some(Asked { conn, wait, is_ahead: true, runs: vec![run], has_more: false, at: cx.now });
    }

    pub(super) fn ask_if_announced(&mut self, cx: &mut Cx) {
        // An archive that has no room can still answer, and with nothing to send we stay with it.
        let session = self.session.as_ref().map(|it| (it.conn(), it.rtt(), it.is_welcomed() || it.is_full()));
        let (announcing, owed) = (&mut self.flights.announcing, &self.flights.owed);
        let Some(wait) = announcing.wait else { return };
        announcing.asked.take_if(|asked| session.is_none_or(|(conn, ..)| conn != asked.conn));
        // Receipts that took longer may have made the archive give up on a question that came ahead of them.
        let still_stands =
            |asked: &Asked| cx.now < asked.at + RECEIPTS_DUE && asked.runs == owed.runs_to_name();
        announcing.asked.take_if(|asked| asked.is_ahead && !still_stands(asked));
        announcing.asked.iter_mut().for_each(|asked| asked.is_ahead = false);
        match (session, &announcing.asked) {
            _ if !owed.has_runs() => self.end_wait(cx, wait, true),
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
                let runs = owed.runs_to_name();
                cx.send(conn, &Message::AwaitAnnounced(runs.clone()));
                announcing.asked = Some(Asked {
                    conn,
                    wait,
                    is_ahead: false,
                    runs,
                    has_more: owed.has_unnamed_runs(),
                    at: cx.now,
                });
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
        if signers >= COPIES {
            let took = cx.now - asked.at;
            self.flights.pace_mut().note_wait(took);
            self.session.iter_mut().for_each(|session| session.watch().on_delivery());
        }
        let announcing = self.flights.announcing_mut();
        if is_ahead {
            // Without its receipts, the run is not yet among those that are owed.
            if let Some(Asked { runs, .. }) = announcing.asked.take()
                && signers >= COPIES
                && runs == self.flights.owed.runs_to_name()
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
        } else if let Some(Asked { wait, runs, has_more, .. }) = announcing.asked.take() {
            self.flights.owed.on_announced(&runs);
            self.flights.keep_owed(cx);
            if has_more { cx.wake_by(cx.now) } else { self.end_wait(cx, wait, true) }
        }
        Ok(())
    }

    /// The runs that a courier's file is to ask about.
    pub fn unannounced(&self) -> Vec<Run> {
        self.flights.owed.runs_to_name()
    }

    /// Takes three archives' word from a courier's file. It may be of what another copy of this disk sent.
    pub fn take_announced(&mut self, cx: &mut Cx, announced: &AnnouncedRuns) {
        if announced.producer != cx.me() || !announced.is_signed(cx.roster) {
            return;
        }
        let mut runs = announced.runs.clone();
        runs.sort_unstable();
        for run in runs {
            let stored = cx.store.at(Shelf::Listed, cx.me(), run.end.saturating_sub(1)).unwrap_or_default();
            let is_stored = cx.config.keep == Keep::Own && stored.iter().any(|it| it.id == run.tip);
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
            self.end_wait(cx, wait, false);
        }
    }

    fn end_wait(&mut self, cx: &mut Cx, wait: SyncId, is_announced: bool) {
        let announcing = self.flights.announcing_mut();
        announcing.wait.take_if(|latest| *latest <= wait);
        (announcing.silences, announcing.referrals) = (0, 0);
        cx.emit(Event::Announced { wait, is_announced });
        cx.wake_by(cx.now);
    }
}
