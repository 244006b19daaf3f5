//! The record of all that the archives have signed for: the `runs` that they have yet to confirm, and the `fates` of the rest.
//!
//! A write is confirmed only by a fate that says so. One that has landed, and of which the record knows nothing, is *unproved*:
//! the archives are asked to sign for it afresh. So whatever a kill or a bad sector takes from here is not confirmed by that.
//!
//! The file is not written for each batch. It says where the logs had yet to land, and a start works out the `chains` that have
//! landed there since. It is written whenever a start could not do that, and before the outbox lets go.

mod chains;
mod fates;
mod judging;
mod runs;
mod sides;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, BatchId, MachineId, Priority};
use blindmesh_store::{Run, Shelf, files};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use self::chains::{Chains, split_by_store};
use self::fates::{Fate, Fates, Findings};
pub(super) use self::judging::Logs;
pub(crate) use self::runs::Runs;
use self::runs::run_of;
use super::ranges::SendRange;
use crate::Now;
use crate::cx::Cx;
use crate::limits::AWAITED_RUNS;
use crate::losses::{ProvedLoss, set_of, without};
use crate::statement::key_prefix;

const FILE: &str = "unannounced";
const RESERVED_BYTES: usize = 16 << 10;
/// After this long, a batch is taken to have reached archives other than those that signed for it.
const SPREADING: Duration = Duration::from_secs(300);
/// Beyond so many runs, the oldest are joined however young they are.
const MOST_RUNS: usize = 16 * AWAITED_RUNS;
/// How many stretches of one archive's copies with no keys are remembered.
const MOST_SEALED: usize = 16;

#[derive(Default)]
pub(crate) struct Owed {
    now: Ledger,
    saved: Ledger,
    /// Whether the file may no longer do.
    has_changed: bool,
    /// When the last batch of each young run landed.
    landed_at: BTreeMap<BatchId, Now>,
    /// The positions of the runs that this start has taken for chains with no batches to show it.
    doubted: RangeSet<u64>,
    /// The ends and ids of the batches that come before those which the archives lack, and how many are named for each of those.
    earlier_tips: (Vec<(u64, u32)>, usize),
    /// What unsent deltas rest on.
    pub(super) bases: RangeSet<u64>,
}

#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
struct Ledger {
    #[n(0)] runs: Runs,
    /// The last account of each log of losses that had landed. Earlier releases gave the last batch of each other log.
    #[cbor(n(2), default)] landed: Vec<BatchId>,
    /// Where each range had landed when this was saved, and where it ended, as positions of its outbox.
    #[cbor(n(3), default)] unlanded: Vec<Range<u64>>,
    /// What an earlier release knew to be announced, and had written off. A start moves both to the fates.
    #[cbor(n(8), default)] earlier_announced: Vec<Range<u64>>,
    #[cbor(n(10), default)] earlier_written_off: Vec<Range<u64>>,
    #[cbor(n(12), default)] fates: Fates,
    #[cbor(n(13), default)] findings: Findings,
    /// False in the file of a release that left out what it took to be confirmed.
    #[cbor(n(14), default)] is_whole: bool,
}

/// Keeping the file.
impl Owed {
    /// `accounts` are the last of each log of losses, if those are replicated.
    pub(super) fn load(cx: &mut Cx, logs: Logs, accounts: &[&Batch]) -> Self {
        // Without this room, a full disk would refuse the file, and a kill then forget some of what is owed.
        if cx.role == blindmesh_roster::Role::Gateway {
            files::reserve(&**cx.store.disk(), FILE, RESERVED_BYTES).ok();
        }
        let set_aside = files::load_earlier(&**cx.store.disk(), FILE);
        let saved: Ledger = cx.load_state(FILE);
        let (mut now, mut chains) = (saved.clone(), saved.chains(logs));
        let stored = cx.store.runs(Shelf::Listed, cx.me()).to_vec();
        stored.iter().for_each(|run| chains.learn(run));
        let mut unsaved = saved.landed_since(logs);
        let unknown = Vec::from_iter(logs.all().filter(|&log| !saved.knows(log, logs)));
        for &log in &unknown {
            // All is owed that the store has, and the last object. The rest is unproved.
            let front = logs.ranges.front(log).position;
            let known = stored.iter().map(Run::positions).chain(Some(front.saturating_sub(1)..front));
            unsaved.extend(&set_of(known) & &logs.landed(log));
        }
        for positions in unsaved.iter().cloned() {
            // If the index cannot say, the positions are unproved.
            let last = cx.store.at(Shelf::Listed, cx.me(), positions.end - 1);
            last.iter().flatten().for_each(|batch| chains.learn_tip(batch.end(), batch.id));
            chains.runs_at(positions).into_iter().for_each(|run| now.runs.add(run, 0));
        }
        accounts
            .iter()
            .filter(|it| !saved.landed.contains(&it.id()))
            .for_each(|it| now.runs.add(run_of(it), 0));
        let mut doubted = RangeSet::new();
        now.runs.split(|run| {
            let (pieces, is_proved) = split_by_store(&cx.store, cx.me(), run);
            doubted.extend((!is_proved && !run.is_of_losses()).then(|| run.positions()));
            pieces
        });
        now.earlier_announced.drain(..).for_each(|positions| now.fates.on_announced(positions));
        now.fates.write_off(&set_of(now.earlier_written_off.drain(..)));
        if !std::mem::replace(&mut now.is_whole, true) {
            let accounted = &(&now.fates.all() | &now.runs.positions()) | &unsaved;
            for log in logs.all().filter(|log| !unknown.contains(log)) {
                now.findings.skipped.extend(without(logs.landed(log), &accounted));
            }
        }
        let mut owed = Self { now, saved, has_changed: true, doubted, ..Self::default() };
        // The archives can prove all else again.
        for earlier in set_aside.iter().filter_map(|bytes| minicbor::decode::<Ledger>(bytes).ok()) {
            let written_off = earlier.fates.positions(|fate| fate == Fate::WrittenOff);
            owed.write_off(&without(written_off, &owed.now.fates.announced()));
        }
        owed.tell_outboxes(cx, logs);
        owed
    }

    /// Writes the file, unless a start would come to what is owed now with the one that there is, and with no copy in the store.
    pub(super) fn keep(&mut self, cx: &mut Cx, logs: Logs, accounts: &[&Batch]) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let (Self { now, landed_at, .. }, time) = (&mut *self, cx.now);
        landed_at.retain(|&tip, at| time < *at + SPREADING && now.runs.iter().any(|run| run.tip == tip));
        now.runs.shorten(AWAITED_RUNS, |run| !landed_at.contains_key(&run.tip));
        now.runs.shorten(MOST_RUNS, |_| true);
        self.tell_outboxes(cx, logs);
        self.tell_store(cx, logs);
        let (mut recovered, chains) = (self.saved.runs.clone(), self.saved.chains(logs));
        let unsaved = self.saved.landed_since(logs).into_iter();
        unsaved.flat_map(|positions| chains.runs_at(positions)).for_each(|run| recovered.add(run, 0));
        let (now, saved) = (&self.now, &self.saved);
        if recovered.chains() != now.runs.chains()
            || saved.fates != now.fates
            || saved.findings != now.findings
        {
            self.save(cx, logs, accounts);
        }
    }

    pub(super) fn save(&mut self, cx: &mut Cx, logs: Logs, accounts: &[&Batch]) {
        let in_outbox = |range: &SendRange| {
            let outbox = logs.lineage.outbox(range.priority());
            outbox.to_outbox(range.landed.position)..outbox.to_outbox(range.end())
        };
        self.now.unlanded = logs.ranges.all().iter().map(in_outbox).collect();
        self.now.landed = accounts.iter().map(|account| account.id()).collect();
        self.saved = self.now.clone();
        self.saved.runs.shorten(AWAITED_RUNS, |_| true);
        cx.save_state_if_changed(FILE, &self.saved);
    }
}

/// What changes it.
impl Owed {
    pub fn runs(&self) -> &Runs {
        &self.now.runs
    }

    pub fn on_landed(&mut self, now: Now, batch: &Batch, holders: impl Iterator<Item = MachineId>) {
        self.now.runs.on_landed(batch, holders);
        self.landed_at.insert(batch.id(), now);
        // It may have been set aside when its range passed it.
        self.now.findings.skipped.remove(batch.first()..batch.end());
        self.has_changed = true;
    }

    /// A range has passed these positions with no batch.
    pub fn on_hole(&mut self, positions: Range<u64>) {
        if !positions.is_empty() {
            self.now.findings.skipped.insert(positions);
            self.has_changed = true;
        }
    }

    /// Three archives have signed that these are announced.
    pub fn on_announced(&mut self, announced: &[Run]) {
        for done in announced {
            self.now.fates.on_announced(done.positions());
            self.now.runs.on_announced(done);
        }
        self.has_changed = true;
    }

    /// The same, of a run that a courier has named. It counts if its last batch is ours, as one that `is_stored` is. The word
    /// may be weeks old, so the archives are asked once more before our copies go.
    pub fn on_carried_word(&mut self, done: Run, is_stored: bool) {
        if !is_stored && self.now.runs.iter().all(|run| run.tip != done.tip) {
            return;
        }
        let begun = self.now.runs.iter().filter(|run| done.positions().contains(&run.start));
        let part_of = |run: Run| if run.end <= done.end { run } else { Run { start: run.start, ..done } };
        let parts = Vec::from_iter(begun.map(part_of));
        self.now.findings.to_check.extend(parts.iter().filter(|it| !it.is_of_losses()).map(Run::positions));
        self.on_announced(&parts);
    }

    /// The archives cannot announce some runs. One that is no chain never could be, so they are to look for its positions too.
    pub fn on_denied(&mut self) {
        let doubted = &std::mem::take(&mut self.doubted) & &self.now.runs.positions();
        self.has_changed |= !doubted.is_empty();
        self.now.findings.to_check.extend(doubted);
    }

    /// One archive has said which of the `named` positions it cannot find. One that could not tell finds nothing.
    pub(super) fn on_missing(&mut self, named: &RangeSet<u64>, missing: &RangeSet<u64>, can_tell: bool) {
        let Findings { missing: known, .. } = &mut self.now.findings;
        let kept = if can_tell { without(known.clone(), named) } else { known.clone() };
        let now = &kept | &(missing & named);
        self.has_changed |= now != *known;
        *known = now;
    }

    /// An archive that was offered our copies has said which it has stored with no keys. That replaces what it said before.
    pub(super) fn on_sealed(&mut self, archive: MachineId, positions: &RangeSet<u64>) {
        let theirs = Vec::from_iter((positions & &self.lacked()).into_iter().take(MOST_SEALED));
        let sealed = &mut self.now.findings.sealed;
        sealed.insert(key_prefix(archive), theirs);
        sealed.retain(|_, theirs| !theirs.is_empty());
        self.has_changed = true;
    }

    /// Takes three archives' word on what is lost, unfound or back. `copies` are the runs of ours that the store has.
    pub(super) fn on_proof(&mut self, proof: &ProvedLoss, copies: &[Run]) {
        if proof.epoch() != self.now.findings.epoch {
            return;
        }
        let Ledger { runs, fates, findings, .. } = &mut self.now;
        for (positions, is_announced) in proof.stretches() {
            match proof.unheard() {
                None => fates.on_lost(positions.clone(), is_announced),
                Some(unheard) => {
                    findings.unfound.on_lost(positions.clone(), is_announced);
                    findings.unheard = unheard.to_vec();
                }
            }
            // What has left no trace cannot be announced, and must not keep what follows it from being confirmed.
            if !is_announced {
                runs.cut(&positions);
            }
        }
        for (Range { end, .. }, tip) in proof.tips() {
            findings.tips.insert(end, tip);
            if self.earlier_tips.0.contains(&(end, tip)) {
                findings.supplanted.insert(end - 1..end);
            }
            // Only this batch is named once its side has been traced.
            let unfound = findings.unfound.all().get(&(end - 1)).map(|it| it.start..end);
            for positions in
                (&set_of(unfound) & &findings.supplanted).into_iter().filter(|_| proof.unheard().is_none())
            {
                fates.on_lost(positions, true);
            }
        }
        findings.unfound.forget(&fates.lost());
        let (mut held, announced) = proof.found();
        let lacked = &fates.lost() | &findings.unfound.all();
        let still_lacked = set_of(lacked.iter().filter(|it| !held.contains(&(it.end - 1))).cloned());
        held = without(held, &(&still_lacked & &findings.supplanted));
        let (back, announced) = (&held & &lacked, &announced & &held);
        findings.supplanted = without(std::mem::take(&mut findings.supplanted), &back);
        // If it is lost again, so may those copies be.
        findings.sealed.retain(|_, theirs| !theirs.iter().any(|it| back.overlaps(it)));
        fates.forget(&back);
        findings.unfound.forget(&back);
        findings.epoch += u64::from(!back.is_empty());
        findings.tips.retain(|&end, _| !back.contains(&(end - 1)));
        findings.missing = without(std::mem::take(&mut findings.missing), &held);
        for run in Vec::from_iter(runs.iter()) {
            if [&announced, &findings.to_check].iter().all(|it| it.gaps(&run.positions()).next().is_none()) {
                runs.on_announced(&run);
            }
        }
        let settled = &without(held, &runs.positions()) | &(&fates.lost() | &findings.unfound.all());
        findings.to_check = without(std::mem::take(&mut findings.to_check), &settled);
        self.confirm_afresh(&back, copies);
        let proved = without(announced, &self.now.runs.positions());
        proved.into_iter().for_each(|positions| self.now.fates.on_announced(positions));
        self.has_changed = true;
    }

    /// These positions have been sent again. Those that are in our `copies` are confirmed afresh, like any other write.
    pub(super) fn confirm_afresh(&mut self, positions: &RangeSet<u64>, copies: &[Run]) {
        let lacked = self.lacked();
        for copy in copies {
            let Some(first) = positions.overlapping(&copy.positions()).next() else { continue };
            let start = first.start.max(copy.start);
            if !lacked.overlaps(&(start..copy.end)) {
                self.now.runs.add(Run { start, base: None, ..*copy }, 0);
                self.has_changed = true;
            }
        }
    }

    pub(super) fn write_off(&mut self, lost: &RangeSet<u64>) {
        self.now.fates.write_off(lost);
        self.now.findings.unfound.forget(lost);
        self.has_changed = true;
    }
}

impl Ledger {
    fn chains(&self, logs: Logs) -> Chains {
        let mut chains = Chains::default();
        for landed in logs.ranges.all().iter().map(|range| range.landed) {
            landed.prev.into_iter().for_each(|tip| chains.learn_tip(landed.position, tip));
        }
        self.runs.iter().for_each(|run| chains.learn(&run));
        chains
    }

    /// False for a log that this does not name, as after an upgrade or damage.
    fn knows(&self, log: Priority, logs: Logs) -> bool {
        self.unlanded.iter().any(|it| Priority::at(it.start) == log)
            || logs.ranges.front(log).prev.is_some_and(|last| self.landed.contains(&last))
    }

    /// The positions of the logs that have landed since this was saved.
    fn landed_since(&self, logs: Logs) -> RangeSet<u64> {
        let mut since = RangeSet::new();
        for log in logs.all() {
            let then = self.unlanded.iter().filter(|it| Priority::at(it.start) == log);
            since.extend(
                &set_of(then.map(|it| logs.lineage.outbox(log).in_log(it.clone()))) & &logs.landed(log),
            );
        }
        since
    }
}
