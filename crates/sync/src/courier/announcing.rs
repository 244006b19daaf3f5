//! Getting three archives' word that what a courier has brought is announced.
//!
//! The import waits for that, as `put --wait` does. The word then goes back with the receipts, so that a producer with no link
//! can count those writes as confirmed.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, MachineId};
use blindmesh_store::Run;
use minicbor::{Decode, Encode};

use crate::cx::Cx;
use crate::limits::{ANNOUNCING, AWAITED_RUNS, COPIES};
use crate::publisher::Runs;
use crate::quorum::Awaited;
use crate::statement::VerifiedReceipt;
use crate::wire::Message;
use crate::{ConnId, Event, Now, Receipt};

pub(super) const FILE: &str = "carried-announced";
/// How many are kept for the way back. A producer that misses one asks again in its next file.
const MOST_KEPT: usize = 512;
const MOST_OF_A_PRODUCER: usize = 8;

/// Three archives' word that some runs are announced.
#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct AnnouncedRuns {
    #[n(0)] pub producer: MachineId,
    #[n(1)] pub runs: Vec<Run>,
    #[n(2)] signatures: Vec<Receipt>,
}

/// How the wait of an import stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Announcement {
    /// All that it has delivered is announced.
    Made,
    /// The same, but a producer has also asked about its earlier files.
    AskingOfEarlier,
    /// An archive has yet to answer.
    Asking,
    /// The archives cannot announce it now.
    Denied,
}

#[derive(Default)]
pub(crate) struct Announcing {
    delivered: BTreeMap<MachineId, Runs>,
    /// The runs that producers had receipts for already, and have asked about.
    earlier: BTreeMap<MachineId, Vec<Run>>,
    /// Those that have been asked the present question, and have yet to answer.
    pending: BTreeSet<ConnId>,
    asked: BTreeSet<ConnId>,
    ask_more_at: Now,
    denials: usize,
}

impl AnnouncedRuns {
    pub fn is_signed(&self, roster: &Roster) -> bool {
        Awaited::of(self.producer, &self.runs).signers(roster, &self.signatures) >= COPIES
    }
}

impl Announcing {
    /// What a machine that is out has sent is for an admin to vouch for, and no read waits for it.
    pub fn on_delivered(&mut self, cx: &Cx, batch: &Batch, receipts: &[VerifiedReceipt]) {
        if cx.roster.member(batch.producer()).is_some() {
            let owed = self.delivered.entry(batch.producer()).or_default();
            owed.on_landed(batch, receipts.iter().map(VerifiedReceipt::signer));
            owed.shorten(AWAITED_RUNS, |_| true);
        }
    }

    pub fn on_letter(&mut self, cx: &Cx, author: MachineId, runs: &[Run]) {
        let is_sound = (1..=AWAITED_RUNS).contains(&runs.len()) && runs.iter().all(|run| run.start < run.end);
        if is_sound && cx.roster.member(author).is_some() {
            self.earlier.insert(author, runs.to_vec());
        }
    }

    /// Asks one more archive, if none is about to answer. One that says no may be cut off, or lie, so that takes two.
    pub fn advance(&mut self, cx: &mut Cx) -> Announcement {
        let Some((producer, runs)) = self.question() else { return Announcement::Made };
        let is_of_earlier = self.delivered.is_empty();
        self.pending.retain(|&conn| cx.conns.get(conn).is_some());
        let unasked = cx
            .conns
            .archives()
            .filter(|(conn, open)| open.their_heads.is_some() && !self.asked.contains(conn));
        let next = unasked.min_by_key(|(_, open)| open.rtt).map(|(conn, _)| conn);
        let is_nobody_left = next.is_none() && self.pending.is_empty();
        if self.denials > 1 || is_nobody_left && (self.denials > 0 || is_of_earlier) {
            return if is_of_earlier { Announcement::Made } else { Announcement::Denied };
        }
        if let Some(conn) = next.filter(|_| self.pending.is_empty() || cx.now >= self.ask_more_at) {
            cx.send(conn, &Message::AwaitCarried { producer, runs });
            self.pending.insert(conn);
            self.asked.insert(conn);
            self.ask_more_at = cx.now + ANNOUNCING / 4;
        }
        if is_of_earlier { Announcement::AskingOfEarlier } else { Announcement::Asking }
    }

    pub fn awaits(&self, prefix: u64) -> bool {
        self.question().is_some_and(|(producer, runs)| Awaited::of(producer, &runs).prefix() == prefix)
    }

    /// Gives the word, if this is it.
    pub fn on_announced(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        prefix: u64,
        signatures: Vec<Receipt>,
    ) -> Option<AnnouncedRuns> {
        let (producer, runs) =
            self.question().filter(|_| self.awaits(prefix) && self.pending.remove(&conn))?;
        cx.emit(Event::Delivered);
        let announced = AnnouncedRuns { producer, runs, signatures };
        if announced.signatures.len() > COPIES || !announced.is_signed(cx.roster) {
            self.denials += 1;
            return None;
        }
        match self.delivered.get_mut(&producer) {
            Some(owed) => announced.runs.iter().for_each(|run| owed.on_announced(run)),
            None => _ = self.earlier.remove(&producer),
        }
        self.delivered.retain(|_, owed| !owed.is_empty());
        (self.pending, self.asked, self.denials) = Default::default();
        Some(announced)
    }

    fn question(&self) -> Option<(MachineId, Vec<Run>)> {
        let delivered =
            self.delivered.first_key_value().map(|(&producer, owed)| (producer, owed.to_name(|_| true)));
        delivered.or_else(|| self.earlier.first_key_value().map(|(&producer, runs)| (producer, runs.clone())))
    }
}

/// The words that this machine has gathered, the oldest first. They are read when they are first needed.
#[derive(Default)]
pub(crate) struct Gathered(Option<Vec<AnnouncedRuns>>);

impl Gathered {
    pub fn all(&mut self, cx: &mut Cx) -> &mut Vec<AnnouncedRuns> {
        self.0.get_or_insert_with(|| cx.load_state(FILE))
    }

    pub fn add(&mut self, cx: &mut Cx, announced: AnnouncedRuns) {
        let (all, producer) = (self.all(cx), announced.producer);
        all.retain(|it| (it.producer, &it.runs) != (producer, &announced.runs));
        all.push(announced);
        let surplus =
            all.iter().filter(|it| it.producer == producer).count().saturating_sub(MOST_OF_A_PRODUCER);
        all.extract_if(.., |it| it.producer == producer).take(surplus).for_each(drop);
        all.drain(..all.len().saturating_sub(MOST_KEPT));
        cx.save_state(FILE, all);
        cx.commit_soon();
    }
}
