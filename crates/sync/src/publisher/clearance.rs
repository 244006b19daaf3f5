//! What a publisher has to hear after a start, before its first page may leave.
//!
//! Its card may have been put back from an image, or have refused its last writes, so it may have forgotten a removal.
//! Three archives' word will not do, since a thief can admit three. So each senior address must have answered, or have been
//! dialled in vain. That is asked only once there is something to publish, so an idle gateway pays nothing for it.
//!
//! After a run that did not end cleanly, whoever told it of a removal may be out of reach, so it also waits for more than
//! half of the archives. That makes a leak less likely, and no more: its card is as after any power cut, and three archives
//! must be enough in the end. So it waits for [`LONGEST_DOUBT`], or for [`DOUBTFUL_SYNCS`] if its runs are shorter.
//!
//! A laptop's disk can be put back too. It dials every archive anyway, and so only waits for the outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Address;
use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::calls::Calls;
use super::witnesses::Answers;
use crate::Now;
use crate::cx::Cx;
use crate::limits::{SENIOR_ADDRESSES, SILENCE, TURNS_AFTER_DIAL};
use crate::membership::quorum_of;
use crate::news::News;

const FILE: &str = "last-run";
/// A witness shows any removal right after its `Hello`. One that drips holds up pages for no longer than this.
const LONGEST_HOLD: Duration = Duration::from_secs(20);
const LONGEST_DOUBT: Duration = Duration::from_secs(300);
const DOUBTFUL_SYNCS: u64 = TURNS_AFTER_DIAL as u64 + 1;
/// A link may always drop before a dial that hangs is given up. So no address is waited for after this many calls.
const MOST_CUT_CALLS: usize = 8;

#[derive(Default)]
pub(super) struct Clearance {
    is_granted: bool,
    /// The archives all of whose records we have had, since the start.
    heard: BTreeSet<MachineId>,
    dialled: Vec<Address>,
    /// An entry for each call, since the last try that ran to its end.
    called: Vec<Address>,
    answers: Answers,
    /// The archives that a laptop has dialled in vain, in this try.
    missed: BTreeSet<MachineId>,
    /// Since when nothing but this has held up a page: a laptop's in this try, and a gateway's in all.
    trying_since: Option<Now>,
    held_since: Option<Now>,
    /// Whether all have been tried, and too few have answered. Then, when to try again.
    is_stalled: bool,
    retry_at: Option<Now>,
    last_run: LastRun,
}

#[derive(Default, Encode, Decode)]
struct LastRun {
    #[n(0)]
    is_unfinished: bool,
    /// Before this sync, it takes more than half of the archives.
    #[n(1)]
    doubtful_until: u64,
}

impl Clearance {
    /// `sync` is the number of the last.
    pub fn start(cx: &mut Cx, sync: u64) -> Self {
        let LastRun { is_unfinished, doubtful_until } = cx.load_state(FILE);
        // One stretch of doubt ends before the next begins, or a gateway whose power is always cut would never publish.
        let begins_doubt = is_unfinished && doubtful_until <= sync;
        let doubtful_until = if begins_doubt { u64::MAX } else { doubtful_until }.min(sync + DOUBTFUL_SYNCS);
        // Among few archives, a quorum is more than half anyway.
        let is_unfinished = 2 * quorum_of(cx.roster) <= cx.roster.archives().len();
        let last_run = LastRun { is_unfinished, doubtful_until };
        cx.save_state_if_changed(FILE, &last_run);
        Self { last_run, ..Self::default() }
    }

    /// For a clean shutdown. A removal that stops us may not have reached the disk.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.last_run.is_unfinished &= cx.embargo.is_some();
        cx.save_state_if_changed(FILE, &self.last_run);
    }

    pub fn is_granted(&self) -> bool {
        self.is_granted
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled && !self.is_granted
    }

    pub fn has_unasked(&self) -> bool {
        !self.is_granted && self.answers == Answers::Unasked
    }

    /// The archives whose answers the next visit should ask for, if it should.
    pub fn take_unasked(&mut self, cx: &Cx) -> Option<Vec<MachineId>> {
        self.has_unasked().then(|| {
            self.answers = Answers::Awaited;
            self.unheard(cx).map(|address| address.archive).collect()
        })
    }

    /// Silence proves nothing once the link may have been down.
    pub fn try_afresh(&mut self) {
        (self.answers, self.trying_since, self.retry_at) = (Answers::Unasked, None, None);
        self.dialled.clear();
        self.missed.clear();
    }

    pub fn on_sync(&mut self) {
        if self.retry_at.is_some() {
            self.try_afresh();
        }
    }

    pub fn on_heard(&mut self, archive: MachineId) {
        if !self.is_granted {
            self.heard.insert(archive);
        }
    }

    pub fn on_last_answers(&mut self) {
        self.answers.end();
    }

    /// Grants it, if all have been heard.
    pub fn recount(&mut self, cx: &mut Cx, sync: u64) {
        if !self.is_granted && self.unheard(cx).next().is_none() {
            self.grant_if_enough(cx, sync);
        }
    }

    /// For when an archive has just welcomed us, over this round trip, and nothing else holds up a page.
    pub fn advance(&mut self, cx: &mut Cx, calls: &mut Calls, rtt: Duration, sync: u64) {
        if self.is_granted || self.answers == Answers::Unasked {
            return;
        }
        let held_since = *self.held_since.get_or_insert(cx.now);
        if self.answers != Answers::Over && !cx.is_due(held_since + SILENCE + 6 * rtt) {
            return;
        }
        let mut is_waiting = false;
        for address in Vec::from_iter(self.unheard(cx).cloned()) {
            let call_count = self.called.iter().filter(|&called| *called == address).count();
            if !self.dialled.contains(&address) {
                if calls.began_at(&address).is_none() {
                    if call_count == MOST_CUT_CALLS {
                        continue;
                    }
                    self.called.push(address.clone());
                }
                calls.dial(cx, address.clone(), true);
                self.dialled.push(address.clone());
            }
            is_waiting |= calls.began_at(&address).is_some_and(|at| !cx.is_due(at + LONGEST_HOLD + 6 * rtt));
        }
        if is_waiting || self.grant_if_enough(cx, sync) {
            return;
        }
        self.called.clear();
        if !std::mem::replace(&mut self.is_stalled, true) {
            tracing::warn!(
                "the last run did not end cleanly, so this gateway waits up to five minutes for more than half of the archives"
            );
        }
        if cx.is_due(*self.retry_at.get_or_insert(cx.now + SILENCE.max((cx.now - held_since) / 2))) {
            self.try_afresh();
            cx.wake_by(cx.now);
        }
    }

    pub fn on_dial_failed(&mut self, cx: &mut Cx, archive: MachineId) {
        if !self.is_granted && self.trying_since.is_some() {
            self.missed.insert(archive);
            cx.wake_by(cx.now);
        }
    }

    /// The same as [`Self::advance`], for a laptop.
    pub fn await_dials(&mut self, cx: &mut Cx, rtt: Duration) {
        if self.is_granted {
            return;
        }
        for (_, open) in cx.conns.iter() {
            if open.their_heads.as_ref().is_some_and(|heads| cx.roster.has_caught_up_with(heads)) {
                self.heard.insert(open.peer);
            }
        }
        let is_first = self.trying_since.is_none();
        let (since, mut is_waiting) = (*self.trying_since.get_or_insert(cx.now), false);
        for archive in BTreeSet::from_iter(self.unheard(cx).map(|address| address.archive)) {
            let is_connected = cx.conns.of_peer(archive).next().is_some();
            // One that is out is dialled seldom, and the link may have been down the last time.
            if is_first && !is_connected && cx.roster.member(archive).is_none() {
                cx.tell(News::Dial { archive, fast_open: false });
            }
            let longest = if is_connected { LONGEST_HOLD } else { SILENCE };
            let is_missed = !is_connected && self.missed.contains(&archive);
            is_waiting |= !is_missed && !cx.is_due(since + longest + 6 * rtt);
        }
        self.is_granted = !is_waiting;
    }

    fn grant_if_enough(&mut self, cx: &mut Cx, sync: u64) -> bool {
        let members = BTreeSet::from_iter(
            seniors(cx).map(|it| it.archive).filter(|&id| cx.roster.member(id).is_some()),
        );
        let has_most = 2 * members.intersection(&self.heard).count() > members.len();
        let has_waited = self.held_since.is_some_and(|since| cx.is_due(since + LONGEST_DOUBT));
        self.is_granted =
            has_most || members.is_empty() || has_waited || sync >= self.last_run.doubtful_until;
        if self.is_granted && sync < self.last_run.doubtful_until {
            self.last_run.doubtful_until = 0;
            cx.save_state_if_changed(FILE, &self.last_run);
        }
        self.is_granted
    }

    fn unheard<'a>(&self, cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> {
        seniors(cx).filter(|address| !self.heard.contains(&address.archive))
    }
}

pub(super) fn seniors<'a>(cx: &Cx<'a>) -> impl Iterator<Item = &'a Address> + use<'a> {
    cx.roster.addresses().iter().take(SENIOR_ADDRESSES)
}
