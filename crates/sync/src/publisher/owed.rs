//! What the archives have signed for, and have yet to confirm. A kill forgets none of it.
//!
//! The file is not written for each batch. It says where the logs had yet to land, and a start takes all that has landed
//! there since to be owed too. It is written whenever a start could not work that out, and before the outbox lets go.

mod forgotten;
mod resaving;

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{Batch, BatchId, MachineId, Priority};
use blindmesh_store::{Run, Shelf};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::lineage::Lineage;
use super::ranges::SendRanges;
use crate::cx::Cx;
use crate::limits::AWAITED_RUNS;
use crate::statement::key_prefix;
use crate::{Confirmed, Lack};

const FILE: &str = "unannounced";
const RESERVED_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Owed {
    now: Ledger,
    saved: Ledger,
    /// Whether the file may no longer do.
    has_changed: bool,
}

#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
struct Ledger {
    /// The runs that are not known to be announced, each with a number that stands for the three archives that hold it.
    #[n(0)] runs: Vec<(Run, u32)>,
    /// The last account of each log of losses that had landed. Earlier releases gave the last batch of each other log.
    #[cbor(n(2), default)] landed: Vec<BatchId>,
    /// Where each range had landed when this was saved, and where it ended, as positions of its outbox.
    #[cbor(n(3), default)] unlanded: Vec<Range<u64>>,
    /// Whether an archive has since said that it could not announce the runs.
    #[cbor(n(4), default)] is_denied: bool,
    /// Their positions that, by the last welcome, no archive has any longer.
    #[cbor(n(5), default)] vanished: Vec<Range<u64>>,
    /// All that the last welcome called gone, announced or not.
    #[cbor(n(7), default)] gone: Vec<Range<u64>>,
    /// The latest stretches that have been announced.
    #[cbor(n(8), default)] announced: Vec<Range<u64>>,
    /// What the last archive that could tell has called forgotten.
    #[cbor(n(9), default)] forgotten: Vec<Range<u64>>,
    /// What had vanished, was gone or was forgotten, and the operator has given up. It is lost all the same.
    #[cbor(n(10), default)] written_off: Vec<Range<u64>>,
    /// Where each outbox ended when the archives were first said to have lost any of it, since the last write-off.
    #[cbor(n(11), default)] ends_at_first_loss: Vec<u64>,
}

/// What is known of the chains in a producer's logs.
struct Chains {
    /// The batch that ends at each of some positions.
    tips: BTreeMap<u64, BatchId>,
    /// Where batches begin that name none before them.
    starts: Vec<u64>,
}

impl Owed {
    /// `accounts` are the last of each log of losses, if those are replicated.
    pub(super) fn load(cx: &mut Cx, ranges: &SendRanges, lineage: &Lineage, accounts: &[&Batch]) -> Self {
        // Without this room, a full disk would refuse the file, and a kill then forget some of what is owed.
        if cx.role == blindmesh_roster::Role::Gateway {
            blindmesh_store::files::reserve(&**cx.store.disk(), FILE, RESERVED_BYTES).ok();
        }
        let saved: Ledger = cx.load_state(FILE);
        let (mut now, mut chains) = (saved.clone(), Chains::of(ranges, &saved));
        let stored = cx.store.runs(Shelf::Listed, cx.me()).to_vec();
        stored.iter().for_each(|run| chains.learn(run));
        let mut unsaved = saved.landed_since(ranges, lineage);
        unsaved.extend(saved.landed_in_unknown_logs(ranges, lineage, &stored));
        for positions in unsaved {
            let last = cx.store.at(Shelf::Listed, cx.me(), positions.end - 1).unwrap_or_default();
            last.iter().for_each(|batch| _ = chains.tips.entry(batch.end()).or_insert(batch.id));
            chains.runs_at(positions).into_iter().for_each(|run| now.add(run, 0));
        }
        accounts.iter().filter(|it| !saved.landed.contains(&it.id())).for_each(|it| now.add(run_of(it), 0));
        now.have_losses_saved_again(cx.roster, ranges, lineage);
        Self { now, saved, has_changed: true }
    }

    /// Writes the file, unless a start would come to what is owed now with the one that there is, and with no copy in the store.
    pub(super) fn keep(&mut self, cx: &mut Cx, ranges: &SendRanges, lineage: &Lineage, accounts: &[&Batch]) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.now.have_losses_saved_again(cx.roster, ranges, lineage);
        let (mut recovered, chains) = (self.saved.clone(), Chains::of(ranges, &self.saved));
        let unsaved = self.saved.landed_since(ranges, lineage).into_iter();
        unsaved.flat_map(|positions| chains.runs_at(positions)).for_each(|run| recovered.add(run, 0));
        if !recovered.owes_the_same_as(&self.now) {
            self.save(cx, ranges, lineage, accounts);
        }
    }

    pub(super) fn save(&mut self, cx: &mut Cx, ranges: &SendRanges, lineage: &Lineage, accounts: &[&Batch]) {
        let in_outbox = |range: &super::ranges::SendRange| {
            let outbox = lineage.outbox(range.priority());
            outbox.to_outbox(range.landed.position)..outbox.to_outbox(range.end())
        };
        self.now.unlanded = ranges.all().iter().map(in_outbox).collect();
        self.now.landed = accounts.iter().map(|account| account.id()).collect();
        cx.save_state_if_changed(FILE, &self.now);
        self.saved = self.now.clone();
    }

    pub fn on_landed(&mut self, batch: &Batch, holders: impl Iterator<Item = MachineId>) {
        self.now.add(run_of(batch), holders.fold(0, |mixed, holder| mixed ^ key_prefix(holder)));
        self.has_changed = true;
    }

    /// A range has moved with no batch.
    pub fn on_hole(&mut self) {
        self.has_changed = true;
    }

    pub fn has_runs(&self) -> bool {
        !self.now.runs.is_empty()
    }

    /// As many as one question takes. A run's base is worth its bytes only if it is the tip of another. It links the two for
    /// archives that hold neither.
    pub fn runs_to_name(&self) -> Vec<Run> {
        let runs = || self.now.runs.iter().map(|&(run, _)| run).take(AWAITED_RUNS);
        let is_a_tip = |base: &BatchId| runs().any(|run| run.tip == *base);
        runs().map(|run| Run { base: run.base.filter(is_a_tip), ..run }).collect()
    }

    /// Whether there are more runs than that.
    pub fn has_unnamed_runs(&self) -> bool {
        self.now.runs.len() > AWAITED_RUNS
    }

    /// Of a run that has grown since it was named, the rest is still owed.
    pub fn on_announced(&mut self, announced: &[Run]) {
        self.now.note_announced(announced);
        for done in announced {
            self.now.runs.retain_mut(|(run, _)| {
                let is_done = (run.start, run.tip) == (done.start, done.tip);
                if run.start == done.start && done.end < run.end {
                    *run = Run { start: done.end, base: Some(done.tip), ..*run };
                }
                !is_done
            });
        }
        (self.now.is_denied, self.has_changed) = (false, true);
    }

    /// The same, of a run that another machine has named. It counts if its last batch is ours, as one that `is_stored` is.
    pub fn on_carried_word(&mut self, done: Run, is_stored: bool) {
        if !is_stored && self.now.runs.iter().all(|(run, _)| run.tip != done.tip) {
            return;
        }
        let begun =
            self.now.runs.iter().map(|&(run, _)| run).filter(|run| done.positions().contains(&run.start));
        let part_of = |run: Run| if run.end <= done.end { run } else { Run { start: run.start, ..done } };
        self.on_announced(&Vec::from_iter(begun.map(part_of)));
    }

    pub fn on_denied(&mut self) {
        (self.now.is_denied, self.has_changed) = (true, true);
    }

    /// The positions that an archive could not announce. Perhaps none has them, or even knows that there were any.
    pub fn denied(&self) -> Vec<Range<u64>> {
        let runs = if self.now.is_denied { self.runs_to_name() } else { Vec::new() };
        RangeSet::from_iter(runs.iter().map(Run::positions)).into_iter().collect()
    }

    pub fn gone(&self) -> &[Range<u64>] {
        &self.now.gone
    }

    /// A welcome has called these positions gone, and we cannot send them again.
    pub fn on_gone(&mut self, gone: &RangeSet<u64>) {
        let owed = RangeSet::from_iter(self.now.runs.iter().map(|(run, _)| run.positions()));
        let vanished = Vec::from_iter(owed.intersection(gone));
        let all = Vec::from_iter(gone.iter().cloned());
        self.has_changed |= (&vanished, &all) != (&self.now.vanished, &self.now.gone);
        (self.now.vanished, self.now.gone) = (vanished, all);
    }

    /// Gives up what has vanished or is forgotten, and says how many positions that is.
    pub fn write_off(&mut self) -> u64 {
        let mut count = self.now.write_off_announced();
        self.now.ends_at_first_loss.clear();
        let lost = [&mut self.now.vanished, &mut self.now.forgotten].map(std::mem::take);
        let lost = RangeSet::from_iter(lost.into_iter().flatten());
        let all = self.now.written_off.drain(..).chain(lost.iter().chain(&self.now.gone).cloned());
        self.now.written_off = crate::follower::one_for_each_log(all.filter(|it| !it.is_empty()).collect());
        for gone in lost {
            self.now.runs.retain_mut(|(run, _)| {
                if run.start < gone.end && gone.start < run.end {
                    count += run.end.min(gone.end) - run.start.max(gone.start);
                    (run.start, run.base) = (gone.end, None);
                }
                run.start < run.end
            });
        }
        self.has_changed = true;
        count
    }

    /// `mending` is what no archive has, while this machine may yet send it again.
    pub(super) fn confirmed(
        &self,
        lineage: &Lineage,
        logs: impl Iterator<Item = Priority>,
        mending: &[Range<u64>],
    ) -> Confirmed {
        let accounts = self.now.runs.iter().filter(|(run, _)| run.is_of_losses());
        let mut lacks = Vec::from_iter(accounts.map(|(run, _)| (run.positions(), Lack::Unannounced)));
        let (mut released, mut rotted) = (Vec::new(), Vec::new());
        for log in logs {
            let (shifted, outbox) = (lineage.outbox(log), lineage.outbox(log).unshifted());
            // Read first, since whatever the cursor passes has been judged by then.
            released.push(outbox.cursor().position);
            for (run, _) in
                self.now.runs.iter().filter(|(it, _)| !it.is_of_losses() && Priority::at(it.start) == log)
            {
                let has_vanished =
                    self.now.vanished.iter().any(|it| it.start < run.end && run.start < it.end);
                let lack = if has_vanished { Lack::Vanished } else { Lack::Unannounced };
                lacks.push((shifted.to_outbox(run.start)..shifted.to_outbox(run.end), lack));
            }
            lacks.extend(outbox.spans_set_aside().into_iter().map(|positions| (positions, Lack::Unsent)));
            lacks.extend(outbox.gone().map(|positions| (positions, Lack::Lost)));
            rotted.extend(outbox.rotted_positions());
            for (stretches, lack) in [
                (mending, Lack::Unsent),
                (&self.now.gone, Lack::Lost),
                (&self.now.forgotten, Lack::Lost),
                (&self.now.written_off, Lack::Lost),
            ] {
                let own = stretches.iter().filter(|it| Priority::at(it.start) == log);
                lacks.extend(own.map(|it| (shifted.to_outbox(it.start)..shifted.to_outbox(it.end), lack)));
            }
        }
        Confirmed::new(released, lacks, rotted, !self.now.forgotten.is_empty())
    }
}

impl Ledger {
    /// A run grows only while the same three archives take it, since no others may have all of it yet.
    fn add(&mut self, run: Run, holders: u32) {
        match self.runs.iter_mut().find(|(other, _)| other.tip == run.tip) {
            Some((other, _)) => *other = run.min(*other),
            None => self.runs.push((run, holders)),
        }
        while self.join(|ours, theirs| ours == theirs) {}
        while self.runs.len() > AWAITED_RUNS && self.join(|_, _| true) {}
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

    fn owes_the_same_as(&self, other: &Self) -> bool {
        let chains = |ledger: &Self| {
            let mut joined = Self { runs: ledger.runs.clone(), ..Self::default() };
            while joined.join(|_, _| true) {}
            BTreeMap::from_iter(joined.runs.into_iter().map(|(run, _)| (run.tip, run.positions())))
        };
        chains(self) == chains(other)
            && (&self.written_off, &self.ends_at_first_loss)
                == (&other.written_off, &other.ends_at_first_loss)
            && (&self.gone, &self.announced, &self.forgotten)
                == (&other.gone, &other.announced, &other.forgotten)
            && (self.is_denied, &self.vanished) == (other.is_denied, &other.vanished)
    }

    /// The positions of the logs that have landed since this was saved.
    fn landed_since(&self, ranges: &SendRanges, lineage: &Lineage) -> RangeSet<u64> {
        let mut since = RangeSet::new();
        for then in &self.unlanded {
            let log = Priority::at(then.start);
            if !ranges.of(log).is_empty() {
                since.extend(landed_among(lineage.outbox(log).in_log(then.clone()), log, ranges, lineage));
            }
        }
        since
    }

    /// Of a log that this does not name, as after an upgrade or damage, all is owed that the store has, and the last object.
    fn landed_in_unknown_logs(
        &self,
        ranges: &SendRanges,
        lineage: &Lineage,
        stored: &[Run],
    ) -> Vec<Range<u64>> {
        let is_unknown = |&log: &Priority| {
            !ranges.of(log).is_empty()
                && self.unlanded.iter().all(|it| Priority::at(it.start) != log)
                && ranges.front(log).prev.is_none_or(|last| !self.landed.contains(&last))
        };
        let landed = |log| {
            let front = ranges.front(log).position;
            let known = stored.iter().map(Run::positions).chain(Some(front.saturating_sub(1)..front));
            known.flat_map(move |positions| landed_among(positions, log, ranges, lineage))
        };
        Priority::ALL.into_iter().filter(is_unknown).flat_map(landed).collect()
    }
}

/// Those of these positions that a log's present outbox has had, and that have landed.
fn landed_among(
    positions: Range<u64>,
    log: Priority,
    ranges: &SendRanges,
    lineage: &Lineage,
) -> Vec<Range<u64>> {
    let outbox = lineage.outbox(log);
    let starts = [outbox.to_log(outbox.unshifted().start())]
        .into_iter()
        .chain(ranges.of(log).iter().map(|it| it.end()));
    let landed = starts.zip(ranges.of(log)).map(|(start, range)| start..range.landed.position);
    landed
        .map(|it| it.start.max(positions.start)..it.end.min(positions.end))
        .filter(|it| !it.is_empty())
        .collect()
}

impl Chains {
    fn of(ranges: &SendRanges, ledger: &Ledger) -> Self {
        let tips = ranges.all().iter().filter_map(|range| Some((range.landed.position, range.landed.prev?)));
        let mut chains = Self { tips: tips.collect(), starts: Vec::new() };
        ledger.runs.iter().for_each(|(run, _)| chains.learn(run));
        chains
    }

    fn learn(&mut self, run: &Run) {
        self.tips.entry(run.end).or_insert(run.tip);
        match run.base {
            Some(base) => _ = self.tips.entry(run.start).or_insert(base),
            None => self.starts.push(run.start),
        }
    }

    /// The runs that have these positions. What comes after the last known batch of a chain is a hole.
    fn runs_at(&self, positions: Range<u64>) -> Vec<Run> {
        let mut from = positions.start;
        let run_to = |(&end, &tip): (&u64, &BatchId)| {
            let start = self.starts.iter().copied().filter(|&start| start < end).fold(from, u64::max);
            from = end;
            let base = self.tips.get(&start).copied().filter(|_| !self.starts.contains(&start));
            Run { start, end, base, tip }
        };
        self.tips.range(positions.start + 1..=positions.end).map(run_to).collect()
    }
}

fn run_of(batch: &Batch) -> Run {
    Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() }
}
