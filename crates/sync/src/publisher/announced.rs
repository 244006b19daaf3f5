//! Waiting until what is replicated is also announced, for a user who has asked.
//!
//! Archives announce without being asked, so a publisher that does not wait sends and hears nothing of it. One that waits
//! names its runs to its archive, and is sent three signatures.

use std::collections::BTreeSet;

use blindmesh_seal::{Batch, BatchId, MachineId};
use blindmesh_store::{OutboxCursor, Run, Shelf};
use minicbor::{Decode, Encode};

use super::Publisher;
use crate::cx::Cx;
use crate::limits::{ANNOUNCING, AWAITED_RUNS, COPIES};
use crate::quorum::Awaited;
use crate::refusal::Handled;
use crate::statement::key_prefix;
use crate::wire::Message;
use crate::{ConnId, Event, Now, Receipt, Refusal, SyncId};

const FILE: &str = "unannounced";

/// An archive that says nothing is waiting for a queue, unless it lies. So another is asked, each after twice as long.
const PATIENCE: std::time::Duration = ANNOUNCING.saturating_mul(7);

#[derive(Default)]
pub(super) struct Announcing {
    unconfirmed: Unconfirmed,
    /// The latest wait whose objects are all replicated.
    wait: Option<SyncId>,
    asked: Option<Asked>,
    /// The archive that last said no. It may be cut off, or lie, so the next wait goes to another.
    denied_by: Option<MachineId>,
    /// How often this wait has left an archive that said nothing, and one that could not gather three signatures.
    silences: u32,
    referrals: usize,
}

/// The runs that are replicated, and not known to be announced.
#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
struct Unconfirmed {
    /// Each with a number that stands for the three archives that hold all of it. The oldest come first.
    #[n(0)] runs: Vec<(Run, u32)>,
    /// The last batch of each log that had landed when this was saved.
    #[cbor(n(2), default)] landed: Vec<BatchId>,
}

struct Asked {
    conn: ConnId,
    wait: SyncId,
    runs: Vec<Run>,
    at: Now,
}

impl Announcing {
    /// After a crash the file is out of date, and the batches that landed last stand for all that it lacks.
    pub fn start(&mut self, cx: &mut Cx, landed: impl Iterator<Item = OutboxCursor>) {
        self.unconfirmed = cx.load_state(FILE);
        for OutboxCursor { position, prev } in landed {
            // A range that has overtaken a backlog names a batch that is only planned. Our store has what was replicated.
            let kept = cx.store.at(Shelf::Listed, cx.me(), position.saturating_sub(1)).unwrap_or_default();
            let is_replicated = |tip| kept.iter().any(|batch| batch.id == tip && batch.end() == position);
            if let Some(tip) =
                prev.filter(|&tip| !self.unconfirmed.landed.contains(&tip) && is_replicated(tip))
            {
                self.unconfirmed.add(Run { start: position - 1, end: position, base: None, tip }, 0);
            }
        }
    }

    pub fn save(&mut self, cx: &mut Cx, landed: Vec<BatchId>) {
        self.unconfirmed.landed = landed;
        cx.save_state_if_changed(FILE, &self.unconfirmed);
    }

    pub fn on_replicated(&mut self, batch: &Batch, holders: &[MachineId]) {
        let run = Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() };
        self.unconfirmed.add(run, holders.iter().fold(0, |mixed, &holder| mixed ^ key_prefix(holder)));
    }

    /// The operator accepts that what no archive has any longer will never be announced. That leaves the accounts of
    /// losses, since a read that has not heard of one would give an older version in silence.
    pub fn write_off(&mut self) {
        self.unconfirmed.runs.retain(|(run, _)| run.is_of_losses());
    }
}

impl Unconfirmed {
    /// A run grows only while the same three archives take it, since no others may have all of it yet.
    fn add(&mut self, run: Run, holders: u32) {
        if self.runs.iter().all(|(other, _)| other.tip != run.tip) {
            self.runs.push((run, holders));
        }
        while self.join(|ours, theirs| ours == theirs) {}
        // By the time that there are so many, the oldest have spread, and have long been announced.
        if self.runs.len() > AWAITED_RUNS && !self.join(|_, _| true) {
            self.runs.remove(0);
        }
    }

    /// Joins the oldest two runs of which one follows the other. False if there are none.
    fn join(&mut self, go_together: impl Fn(u32, u32) -> bool) -> bool {
        for (earlier, &(first, ours)) in self.runs.iter().enumerate() {
            let follows = |&(next, theirs): &(Run, u32)| {
                next.base == Some(first.tip) && next.start == first.end && go_together(ours, theirs)
            };
            if let Some(later) = self.runs.iter().position(follows) {
                self.runs[later].0 = Run { start: first.start, base: first.base, ..self.runs[later].0 };
                self.runs.remove(earlier);
                return true;
            }
        }
        false
    }

    /// A run's base is worth its bytes only if it is the tip of another. It links the two for archives that hold neither.
    fn to_name(&self) -> Vec<Run> {
        let is_a_tip = |base: &BatchId| self.runs.iter().any(|(run, _)| run.tip == *base);
        self.runs.iter().map(|&(run, _)| Run { base: run.base.filter(is_a_tip), ..run }).collect()
    }

    fn confirm(&mut self, confirmed: &[Run]) {
        self.runs.retain(|(run, _)| !confirmed.iter().any(|it| (it.start, it.tip) == (run.start, run.tip)));
    }
}

impl Publisher {
    /// All that this wait is for is replicated. [`Event::Announced`] follows.
    pub fn await_announced(&mut self, cx: &mut Cx, wait: SyncId) {
        let announcing = self.flights.announcing_mut();
        announcing.wait = Some(wait);
        if let Some(archive) = announcing.denied_by.take().filter(|_| !announcing.unconfirmed.runs.is_empty())
        {
            self.move_on_from(cx, archive);
        }
        cx.wake_by(cx.now);
    }

    pub(super) fn ask_if_announced(&mut self, cx: &mut Cx) {
        // An archive that has no room can still answer, and with nothing to send we stay with it.
        let session = self.session.as_ref().map(|it| (it.conn(), it.rtt(), it.is_welcomed() || it.is_full()));
        let announcing = self.flights.announcing_mut();
        let Some(wait) = announcing.wait else { return };
        announcing.asked.take_if(|asked| session.is_none_or(|(conn, ..)| conn != asked.conn));
        match (session, &announcing.asked) {
            _ if announcing.unconfirmed.runs.is_empty() => self.end_wait(cx, wait, true),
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
                let runs = announcing.unconfirmed.to_name();
                cx.send(conn, &Message::AwaitAnnounced(runs.clone()));
                announcing.asked = Some(Asked { conn, wait, runs, at: cx.now });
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
        let (landed, announcing) = (self.flights.last_landed(), self.flights.announcing_mut());
        let Some(asked) = announcing.asked.as_ref().filter(|asked| asked.conn == conn) else { return Ok(()) };
        let awaited = Awaited::of(cx.me(), &asked.runs);
        if awaited.prefix() != prefix {
            return Ok(());
        }
        let has_signed = |&archive: &MachineId| {
            let mut theirs = signatures.iter().filter(|it| it.signer == key_prefix(archive));
            theirs.any(|it| awaited.is_signed_by(cx.roster.mesh(), archive, &it.signature))
        };
        let signers = BTreeSet::from_iter(cx.roster.archives().map(|archive| archive.id).filter(has_signed));
        if (1..COPIES).contains(&signers.len()) && announcing.referrals < COPIES {
            announcing.referrals += 1;
            self.ask_another(cx);
        } else if signers.len() < COPIES {
            self.on_denied(cx);
        } else if let Some(Asked { wait, runs, .. }) = announcing.asked.take() {
            announcing.unconfirmed.confirm(&runs);
            announcing.save(cx, landed);
            self.end_wait(cx, wait, true);
        }
        Ok(())
    }

    fn ask_another(&mut self, cx: &mut Cx) {
        if let Some(open) = self.flights.announcing_mut().asked.take().and_then(|it| cx.conns.get(it.conn)) {
            self.move_on_from(cx, open.peer);
        }
    }

    fn on_denied(&mut self, cx: &mut Cx) {
        let announcing = self.flights.announcing_mut();
        if let Some(asked) = announcing.asked.take() {
            announcing.denied_by = cx.conns.get(asked.conn).map(|open| open.peer);
            self.end_wait(cx, asked.wait, false);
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
