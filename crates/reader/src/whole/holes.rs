//! Holes in a producer's log, and what each means.
//!
//! A gateway sends its newest objects first, in a batch that names the one before it, which is yet to come.
//! After objects that its disk failed to read there is no such batch to name. So the batch after a hole says
//! whether the hole is backlog. That it is lost takes the gateway's word too: a signed report, or a batch of a later
//! disk. A thief can sign a batch anywhere, so what is suspect says nothing.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchId, Capsule, CapsuleId, EraId, Life, MachineId, ONE_OUTBOX};
use blindmesh_store::{Run, files};
use blindmesh_sync::wire::{LostObject, Takeover};
use blindmesh_sync::{Account, SignedLoss, Vanished};

use super::doubt::Named;
use super::{Absence, Absent, Doubt, Doubts, producers_under};
use crate::{KeyStore, Logs, Result, Store};

/// The store's file of the losses that this machine's operator knows of.
const WRITTEN_OFF_FILE: &str = "losses-written-off";
/// The objects among those that their producers had named.
const NAMED_FILE: &str = "named-losses-written-off";
/// The first, as earlier builds kept it.
const EARLIER_FILE: &str = "holes-written-off";

/// Positions of one outbox that no run covers, though a later one does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub positions: Range<u64>,
    pub fate: Fate,
    /// Where the outbox that its producer has now begins, if that is a later one.
    next_outbox: Option<u64>,
    /// If only a report tells of it: how far that says that it may reach.
    reported_end: Option<u64>,
    /// The objects in it that their producer has named. They may be of another copy of its disk than the batches around it.
    named: Vec<Named>,
    /// Whether it stands for nothing but those.
    is_only_named: bool,
    /// Whether the batch after it names one before it, as after a backlog.
    is_linked: bool,
    /// Whether archives that were not heard could have some of it, whatever its fate.
    may_be_on_the_dark: bool,
}

impl Hole {
    fn new(positions: Range<u64>, fate: Fate, next_outbox: Option<u64>) -> Self {
        let (named, is_linked) = (Vec::new(), fate == Fate::Backlog);
        Self {
            positions,
            fate,
            next_outbox,
            reported_end: None,
            named,
            is_only_named: false,
            is_linked,
            may_be_on_the_dark: false,
        }
    }

    /// Whether all that shows it to be lost is that its producer's present disk is done with its positions.
    fn is_only_passed(&self) -> bool {
        let is_unexplained = self.named.is_empty() && (self.is_linked || self.reported_end.is_some());
        is_unexplained && self.next_outbox.is_none() && [Fate::Lost, Fate::Rumoured].contains(&self.fate)
    }

    /// How many of its objects are known not to be on any archive. The rest may have been replicated.
    fn surely_unsent(&self) -> u64 {
        let is_after_a_loss = !self.is_linked && self.reported_end.is_none() && self.fate == Fate::Lost;
        (self.named.len() as u64).max(u64::from(is_after_a_loss || self.is_only_named))
    }

    fn lost_for_good(&self, producer: MachineId) -> impl Iterator<Item = (MachineId, u64, Life)> {
        self.named
            .iter()
            .map(|it| it.object)
            .filter(|it| !it.is_kept)
            .map(move |it| (producer, it.position, it.after.life))
    }

    fn has(&self, lost: &LostObject) -> bool {
        let start = self.positions.start;
        self.positions.contains(&lost.position)
            || (start..self.end()).contains(&lost.position) && lost.position - start < ONE_OUTBOX
    }

    fn end(&self) -> u64 {
        self.reported_end.unwrap_or(self.positions.end)
    }
}

/// What will become of a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// Its producer has yet to send it.
    Backlog,
    /// It is backlog that will never come: that of a machine that is out, or of a disk that has been wiped.
    Abandoned,
    /// Only a report tells of it, and its producer is out, so that may be a thief's.
    Alleged,
    /// Its producer went on without it, and has not given it up.
    HeldUp,
    /// Its producer went on without it, for good.
    Lost,
    /// An archive says that it is lost, and has no signature of its producer to show for that.
    Rumoured,
}

/// The batches of one producer that are at hand.
pub(crate) trait Log {
    /// Whether it has this batch, which would end at `end`.
    fn has(&self, batch: BatchId, end: u64) -> bool;
    fn batches_at(&self, position: u64) -> Vec<Batch>;
    /// The era of a run's last batch. If that has rotted, the run only counts as an earlier one.
    fn last_era(&self, run: &Run) -> Option<EraId>;
    fn capsule(&self, id: CapsuleId) -> Option<Capsule>;
}

/// What each producer has said of its holes.
pub(super) type Accounts = BTreeMap<MachineId, Account>;

struct WrittenOff {
    /// Each loss, by its producer, its first position and its end. Earlier builds noted no end.
    holes: BTreeSet<(MachineId, u64, Option<u64>)>,
    /// The objects that were named in them, by producer, position and life.
    named: BTreeSet<(MachineId, u64, Life)>,
}

impl WrittenOff {
    /// A hole that has grown since has a loss in it that nobody has accepted. So has one in which another copy of the disk
    /// has named another object.
    fn has(&self, producer: MachineId, hole: &Hole) -> bool {
        let (start, end) = (hole.positions.start, hole.end());
        let reaches =
            |known: u64| end == start + 1 || known.checked_sub(end).is_some_and(|it| it < ONE_OUTBOX);
        let mut known = self.holes.range((producer, start, None)..=(producer, start, Some(u64::MAX)));
        let has_named =
            self.named.range((producer, start, 0)..(producer, end.max(start), 0)).next().is_some();
        known.any(|&(.., end)| end.is_none_or(reaches))
            && (!has_named || hole.lost_for_good(producer).all(|it| self.named.contains(&it)))
    }
}

/// The holes before and between runs that are in order of their starts.
fn holes_in(runs: &[Run]) -> impl Iterator<Item = Hole> {
    let mut reached: Option<u64> = None;
    runs.iter().filter_map(move |run| {
        let before = reached.replace(run.end.max(reached.unwrap_or(0)));
        let start = match before.filter(|before| run.start.saturating_sub(*before) < ONE_OUTBOX) {
            Some(before) => before,
            // Nothing says where an outbox began, so only the position before this run is known to be missing.
            None => run.base.and(run.start.checked_sub(1))?,
        };
        let fate = if run.base.is_some() { Fate::Backlog } else { Fate::Lost };
        (start < run.start).then_some(Hole::new(start..run.start, fate, None))
    })
}

/// Where the runs of the outbox that has this position end, if that is before it.
fn end_short_of(runs: &[Run], position: u64) -> Option<u64> {
    let ends = runs.iter().map(|run| run.end).filter(|end| end.abs_diff(position) < ONE_OUTBOX);
    ends.max().filter(|&end| end < position)
}

/// All that a producer's log lacks, by its batches, its reports and the roster. Every way of reading goes by this.
/// `earlier` is what it had said before `runs` were gathered, and `latest` is what it has said by now.
pub(crate) fn all_holes(
    log: &impl Log,
    (roster, producer): (&Roster, MachineId),
    runs: &[Run],
    earlier: Account,
    latest: Account,
) -> Vec<Hole> {
    let is_out = roster.member(producer).is_none();
    let shown = holes_of_log(log, runs, is_out);
    let mut holes = with_reports(log, runs, shown.clone(), earlier, latest);
    if is_out {
        // Its reports may be a thief's, so they take nothing away, and what they add only warns.
        let is_added = |hole: &Hole| shown.iter().all(|it| !it.positions.contains(&hole.positions.start));
        let added = holes.into_iter().filter(is_added).map(|hole| Hole { fate: Fate::Alleged, ..hole });
        holes = shown.iter().cloned().chain(added).collect();
    }
    holes.extend(holes_short_of_trust(roster, producer, runs));
    holes
}

/// What a producer's reports make of the holes that its batches show, and those that they add.
fn with_reports(
    log: &impl Log,
    runs: &[Run],
    mut holes: Vec<Hole>,
    earlier: Account,
    latest: Account,
) -> Vec<Hole> {
    close_unused(&mut holes, latest);
    // A later word may leave out what it has replicated since the archives answered.
    let takeover = earlier.takeover.filter(|_| latest.takeover.is_some());
    takeover.into_iter().for_each(|takeover| take_over(log, &mut holes, takeover));
    holes.iter_mut().for_each(|hole| hole.fate = fate_by_word(hole, earlier, latest));
    let is_missing = |lost: &LostObject| {
        let in_its_place = log.batches_at(lost.position);
        !is_covered(runs, lost) || !in_its_place.is_empty() && !in_its_place.iter().any(|it| lost.is_in(it))
    };
    let named = Vec::from_iter(latest.lost.into_iter().flatten().filter(is_missing));
    // Those past the log's end may be part of a longer hole there.
    let is_within = |lost: &&LostObject| {
        is_covered(runs, lost) || end_short_of(runs, lost.position.saturating_add(1)).is_none()
    };
    for lost in named.iter().filter(is_within) {
        holes.extend(named_loss(log, runs, &holes, latest, lost));
    }
    holes.extend(hole_at_the_end(runs, &holes, earlier, latest));
    for loss in earlier.overruled.into_iter().flatten() {
        add_overruled_loss(log, runs, &mut holes, loss);
    }
    holes.extend(hole_that_was_filled(log, runs, &holes, latest));
    // Those that were only unread are the first to make room, so no loss has had to while one is kept.
    let may_hide_another = latest.lost.iter().all(|it| it.is_some_and(|it| !it.is_kept));
    // While anything waits, a report does not say that the log is done as far as its last loss.
    for lost in &named {
        holes.extend(named_loss(log, runs, &holes, latest, lost));
        let later_disk = later_disk(log, runs, latest, lost, false);
        let named = Named { object: *lost, later_disk, may_hide_another };
        holes.iter_mut().filter(|hole| hole.has(lost)).for_each(|hole| hole.named.push(named));
    }
    holes
}

/// The holes of a log, as far as its batches tell.
fn holes_of_log(log: &impl Log, runs: &[Run], is_out: bool) -> Vec<Hole> {
    let mut holes = holes_among_outboxes(runs, is_out, |run| log.last_era(run));
    if !is_out && holes.iter().any(|hole| hole.fate == Fate::Lost) {
        let latest = runs.iter().filter_map(|run| log.last_era(run)).max();
        for hole in holes.iter_mut().filter(|hole| hole.fate == Fate::Lost) {
            // The disk that went on may yet read them. The first release, which has no eras, kept nothing.
            if era_after(log, hole).is_some_and(|era| Some(era) >= latest) {
                hole.fate = Fate::HeldUp;
            }
        }
    }
    for start in runs.iter().filter(|run| is_left_behind(log, run, runs)).map(|run| run.start) {
        // The other disk is filling the same positions, so only the last is sure to be this one's.
        holes.retain(|hole| hole.positions.end != start);
        holes.push(Hole::new(start - 1..start, Fate::Abandoned, Some(start)));
    }
    holes
}

/// The era of the disk that went on after a hole.
fn era_after(log: &impl Log, hole: &Hole) -> Option<EraId> {
    log.batches_at(hole.positions.end).iter().filter_map(era_of).max()
}

fn era_of(batch: &Batch) -> Option<EraId> {
    batch.era().map(|era| era.id)
}

/// Whether a run overtook a backlog that has not come, and a copy of its disk has since gone on from before that.
fn is_left_behind(log: &impl Log, run: &Run, runs: &[Run]) -> bool {
    let Some((base, before)) = run.base.zip(run.start.checked_sub(1)) else { return false };
    if log.has(base, run.start) {
        return false;
    }
    let era = log.last_era(run);
    let mut earlier =
        runs.iter().filter(|it| it.start < run.start && run.start.saturating_sub(it.end) < ONE_OUTBOX);
    let is_led_up_to = |first: &Batch| log.batches_at(before).iter().any(|it| may_follow(log, first, it));
    era.is_some()
        && earlier.any(|other| log.last_era(other) > era)
        && !log.batches_at(run.start).iter().filter(|first| first.prev() == Some(base)).any(is_led_up_to)
}

/// Whether a batch's disk may have saved an earlier one's objects. A copy sends those too, in batches of its own.
fn may_follow(log: &impl Log, batch: &Batch, earlier: &Batch) -> bool {
    let life = earlier.dot().life;
    era_of(earlier) <= era_of(batch)
        || life == batch.dot().life
        || log.capsule(batch.capsule()).is_some_and(|it| it.after().iter().any(|dot| dot.life == life))
}

/// Gives up the holes that earlier disks left, as far as the one that has taken over does not have their objects.
fn take_over(log: &impl Log, holes: &mut Vec<Hole>, Takeover { era, waiting }: Takeover) {
    let mut still_to_come = Vec::new();
    for hole in holes.iter_mut().filter(|hole| matches!(hole.fate, Fate::Backlog | Fate::HeldUp)) {
        let Range { start, end } = hole.positions;
        if waiting.overlaps(&(end - 1..end)) || era_after(log, hole) >= Some(era) {
            continue;
        }
        if waiting.overlaps(&hole.positions) {
            still_to_come.push(Hole { positions: start..waiting.end, ..hole.clone() });
            hole.positions.start = waiting.end;
        }
        hole.fate = if hole.fate == Fate::Backlog { Fate::Abandoned } else { Fate::Lost };
    }
    holes.extend(still_to_come);
}

/// Takes out of the holes what their producer has said that it never used.
fn close_unused(holes: &mut Vec<Hole>, account: Account) {
    for hole in holes.iter_mut().filter(|hole| hole.fate == Fate::HeldUp) {
        let gap = account.unused.into_iter().flatten().find(|gap| gap.end == hole.positions.end);
        hole.positions.end = gap.map_or(hole.positions.end, |gap| gap.start.min(gap.end));
    }
    holes.retain(|hole| !hole.positions.is_empty());
}

/// The holes between runs. `last_era` gives the era of a run's last batch.
fn holes_among_outboxes(runs: &[Run], is_out: bool, last_era: impl Fn(&Run) -> Option<EraId>) -> Vec<Hole> {
    let mut holes: Vec<_> = holes_in(runs).collect();
    if !holes.is_empty() {
        let present = present_outbox(runs, last_era);
        for hole in &mut holes {
            let later = present.as_ref().filter(|present| !present.contains(&hole.positions.end));
            hole.next_outbox = later.map(|outbox| outbox.start);
            if hole.fate == Fate::Backlog && (is_out || later.is_some()) {
                hole.fate = Fate::Abandoned;
            }
        }
    }
    holes
}

/// What a member's reports make of a hole.
fn fate_by_word(hole: &Hole, earlier: Account, latest: Account) -> Fate {
    let is_kept = [earlier, latest].iter().flat_map(|it| it.kept).any(|kept| kept.overlaps(&hole.positions));
    let distance = earlier.done_before.and_then(|done| done.checked_sub(hole.positions.end));
    let is_passed = distance.is_some_and(|distance| distance < ONE_OUTBOX);
    match hole.fate {
        Fate::HeldUp | Fate::Lost if is_kept => Fate::HeldUp,
        Fate::HeldUp if latest.is_signed && latest.done_before.is_some() && latest.kept.is_none() => {
            Fate::Lost
        }
        Fate::HeldUp if latest.is_signed && is_passed => Fate::Lost,
        // If the end of a backlog rots after newer objects have overtaken it, no batch is left to show that.
        Fate::Backlog | Fate::Abandoned if is_passed && is_kept => Fate::HeldUp,
        Fate::Backlog | Fate::Abandoned if is_passed => reported_loss(latest),
        fate => fate,
    }
}

fn reported_loss(account: Account) -> Fate {
    if account.is_signed { Fate::Lost } else { Fate::Rumoured }
}

/// Until it sends something later, only its report tells of a loss at the end of a producer's log. Its alert ends with
/// a `write-off` there, but it goes on saying how far it is done.
fn hole_at_the_end(runs: &[Run], holes: &[Hole], earlier: Account, latest: Account) -> Option<Hole> {
    let explains = |hole: &Hole| [Fate::Lost, Fate::HeldUp, reported_loss(latest)].contains(&hole.fate);
    let end_of_log = || runs.iter().map(|run| run.end).max().unwrap_or(0);
    let (end, is_kept) = match earlier.done_before.and_then(|done| Some((end_short_of(runs, done)?, done))) {
        Some((end, done)) => {
            (end, [earlier, latest].iter().flat_map(|it| it.kept).any(|it| it.overlaps(&(end..done))))
        }
        None if latest.has_alert && !holes.iter().any(explains) => (end_of_log(), latest.kept.is_some()),
        None => return None,
    };
    let fate = if is_kept { Fate::HeldUp } else { reported_loss(latest) };
    // Only the first position is sure to have had an object.
    let is_beyond_the_log = |done: &u64| !runs.iter().any(|run| (run.start..=run.end).contains(done));
    let reported_end = earlier.done_before.filter(is_beyond_the_log);
    Some(Hole { reported_end, ..Hole::new(end..end + 1, fate, None) })
}

/// Adds what a disk has signed for, whatever has been reported since.
fn add_overruled_loss(log: &impl Log, runs: &[Run], holes: &mut Vec<Hole>, loss: SignedLoss) {
    let word = Account { done_before: Some(loss.done_before), is_signed: loss.is_sure, ..Account::default() };
    for hole in holes.iter_mut().filter(|hole| hole.positions.end.abs_diff(loss.done_before) < ONE_OUTBOX) {
        // One that warns already is not to be called a rumour.
        if loss.is_sure || hole.fate != Fate::Abandoned {
            hole.fate = fate_by_word(hole, word, word);
        }
    }
    // A disk that lost all it had saved leaves no run, so only its alert tells, until it or a later one publishes.
    let is_last =
        |era: EraId| runs.iter().all(|run| log.last_era(run).is_none_or(|it| it.number < era.number));
    let word = Account { has_alert: loss.has_alert && loss.unshown_era.is_some_and(is_last), ..word };
    let Some(mut hole) = hole_at_the_end(runs, holes, word, word) else { return };
    if !word.has_alert {
        let present = present_outbox(runs, |run| log.last_era(run));
        hole.next_outbox =
            present.filter(|it| it.end.abs_diff(loss.done_before) >= ONE_OUTBOX).map(|it| it.start);
    }
    holes.retain(|it| it.positions != hole.positions);
    holes.push(hole);
}

fn is_covered(runs: &[Run], lost: &LostObject) -> bool {
    runs.iter().any(|run| run.positions().contains(&lost.position))
}

/// A position of the producer's latest outbox, if by their eras that came after the one that lost this object.
/// A disk that has only exported has no era, and `if_unplaced` is taken for the answer then.
fn later_disk(
    log: &impl Log,
    runs: &[Run],
    account: Account,
    lost: &LostObject,
    if_unplaced: bool,
) -> Option<u64> {
    let is_same_disk = |position: u64| position.abs_diff(lost.position) < ONE_OUTBOX;
    let last = runs.iter().max_by_key(|run| log.last_era(run)).filter(|run| !is_same_disk(run.end))?;
    // A disk that has sent nothing is placed among the others by the era in its report.
    let is_past = |era: EraId| log.last_era(last).is_some_and(|it| it.number >= era.number);
    let mut reports = account.overruled.iter().flatten().filter(|it| is_same_disk(it.done_before));
    (runs.iter().any(|run| is_same_disk(run.start))
        || reports.any(|it| it.unshown_era.map_or(if_unplaced, is_past)))
    .then_some(last.end)
}

/// A hole for an object that its producer has lost or could not read, and that no batch has, unless one has it already.
fn named_loss(
    log: &impl Log,
    runs: &[Run],
    holes: &[Hole],
    account: Account,
    lost: &LostObject,
) -> Option<Hole> {
    let positions = lost.position..lost.position.checked_add(1)?;
    let is_disk_gone = || later_disk(log, runs, account, lost, true).is_some();
    let is_replaced = is_covered(runs, lost);
    let fate = match account.kept.filter(|kept| !is_replaced && kept.overlaps(&positions)) {
        Some(_) => Fate::HeldUp,
        // Otherwise it has been read since, and is backlog.
        None if lost.is_kept => (is_replaced || is_disk_gone()).then_some(Fate::Abandoned)?,
        None => Fate::Lost,
    };
    let hole = Hole { is_only_named: true, ..Hole::new(positions, fate, None) };
    (!holes.iter().any(|it| it.has(lost))).then_some(hole)
}

/// A loss that an earlier disk has signed for, and that no hole shows any more. An image of that disk has filled its positions.
/// This is for a report that does not say which object it was, as those of earlier builds do not.
/// Only the batch that went past a loss can show that the image sent the lost objects themselves.
fn hole_that_was_filled(log: &impl Log, runs: &[Run], holes: &[Hole], account: Account) -> Option<Hole> {
    let done = account
        .done_before
        .filter(|_| account.is_overruled && account.is_signed && account.kept.is_none())?;
    if account.lost.iter().flatten().any(|lost| done.checked_sub(1) == Some(lost.position)) {
        return None;
    }
    let explains = |hole: &Hole| {
        hole.fate != Fate::Backlog && done.checked_sub(hole.positions.start).is_some_and(|it| it < ONE_OUTBOX)
    };
    let hole = Hole::new(done.checked_sub(1)?..done, Fate::Lost, None);
    let is_mended = |run: &Run| {
        let Some(before) = run.start.checked_sub(1).filter(|_| run.base.is_none()) else { return false };
        let is_led_up_to = |first: &Batch| log.batches_at(before).iter().any(|it| may_follow(log, first, it));
        run.start < done
            && done - run.start < ONE_OUTBOX
            && log.batches_at(run.start).iter().any(is_led_up_to)
    };
    (!holes.iter().any(explains) && !runs.iter().any(is_mended)).then_some(hole)
}

/// Where a record trusts more of a machine that is out than these runs reach.
fn holes_short_of_trust(roster: &Roster, producer: MachineId, runs: &[Run]) -> Vec<Hole> {
    let mut missing = BTreeMap::new();
    for tip in roster.trusted(producer).into_iter().flatten() {
        let ends = runs.iter().filter(|run| run.start < tip.end).map(|run| run.end);
        let reached = ends.max().unwrap_or(0).max(tip.start);
        if reached < tip.end {
            missing.entry(reached).and_modify(|end| *end = tip.end.max(*end)).or_insert(tip.end);
        }
    }
    // One that a later run follows has been found as a hole already.
    missing.retain(|_, end| {
        !runs.iter().any(|run| run.start.checked_sub(*end).is_some_and(|gap| gap < ONE_OUTBOX))
    });
    let hole = |(start, end)| Hole::new(start..end, Fate::Abandoned, None);
    missing.into_iter().map(hole).collect()
}

/// The positions of a producer's latest outbox, if it has had several.
fn present_outbox(runs: &[Run], last_era: impl Fn(&Run) -> Option<EraId>) -> Option<Range<u64>> {
    let outboxes: Vec<_> = runs.chunk_by(|a, b| b.start.saturating_sub(a.end) < ONE_OUTBOX).collect();
    let eras = outboxes
        .iter()
        .filter(|_| outboxes.len() > 1)
        .filter_map(|runs| Some((last_era(runs.last()?)?, runs[0].start, runs.last()?.end)));
    eras.max().map(|(_, start, end)| start..end)
}

/// Of a machine that is out, only what an admin has vouched for can be missed.
fn may_be_missed(roster: &Roster, producer: MachineId, lost: &Range<u64>) -> bool {
    let tips = roster.trusted(producer);
    tips.is_none_or(|tips| tips.iter().any(|tip| tip.start < lost.end && lost.start < tip.end))
}

/// A producer's log, as this node lists it.
struct Listed<'a>(&'a Losses, MachineId);

impl Log for Listed<'_> {
    fn has(&self, batch: BatchId, end: u64) -> bool {
        self.0.logs.batches_at(self.1, end - 1).iter().any(|it| it.id == batch)
    }

    fn batches_at(&self, position: u64) -> Vec<Batch> {
        let batches = self.0.logs.batches_at(self.1, position).into_iter();
        batches.filter_map(|batch| self.0.store.batch(&batch).ok()).collect()
    }

    fn last_era(&self, run: &Run) -> Option<EraId> {
        self.batches_at(run.end - 1).iter().find(|batch| batch.id() == run.tip).and_then(era_of)
    }

    fn capsule(&self, id: CapsuleId) -> Option<Capsule> {
        self.0.keys.capsule(&id).ok().flatten()
    }
}

/// Finds what this node's own list shows to be missing from each producer's log.
pub(super) struct Losses {
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    keys: Arc<dyn KeyStore>,
}

impl Losses {
    pub fn new(host: &Arc<impl Store + Logs + KeyStore>) -> Self {
        Self { store: host.clone(), logs: host.clone(), keys: host.clone() }
    }

    /// What each producer has said of its holes. Take this before the archives are asked: a later report may
    /// count objects that came after their answers, which would then pass for lost.
    pub fn accounts(&self, prefix: &str) -> Accounts {
        let producers = producers_under(&self.logs.roster(), prefix).into_iter();
        producers.map(|producer| (producer, self.logs.account_of(producer))).collect()
    }

    /// Whether some log would have other holes, had these later accounts been taken before the archives were asked.
    pub fn would_differ(&self, taken: &Accounts, later: &Accounts) -> bool {
        later.iter().any(|(&producer, &later)| {
            let taken = taken.get(&producer).copied().unwrap_or_default();
            taken != later && self.log_of(producer, taken).1 != self.log_of(producer, later).1
        })
    }

    /// `known` are the doubts so far. What archives have, and have not handed over, is no hole in a log.
    pub fn holes(&self, producers: &BTreeSet<MachineId>, accounts: &Accounts, known: &Doubts) -> Vec<Doubt> {
        let (written_off, mut doubts) = (LazyCell::new(|| self.written_off()), Vec::new());
        for &producer in producers {
            let (runs, mut holes) =
                self.log_of(producer, accounts.get(&producer).copied().unwrap_or_default());
            holes.retain(|hole| !known.are_of_unlisted(producer, &hole.positions));
            // A producer is also done with what it has replicated, and the dark archives may be all that have that.
            if known.is_uncertain() && !self.logs.account_of(producer).has_alert {
                for hole in holes.iter_mut().filter(|hole| hole.is_only_passed()) {
                    hole.fate = Fate::Backlog;
                }
            }
            // No archive has confirmed a backlog, so an answer does without it, as it does without all that is unsent.
            holes.retain(|hole| hole.fate != Fate::Backlog);
            let is_at_end = |hole: &Hole| {
                let start = hole.positions.start;
                runs.iter().all(|run| run.end <= start || run.start.saturating_sub(start) >= ONE_OUTBOX)
            };
            let why = |hole: &Hole| match hole.fate {
                _ if written_off.has(producer, hole) => Absence::WrittenOff,
                Fate::HeldUp if is_at_end(hole) => Absence::ReportedHeldUp,
                Fate::HeldUp => Absence::HeldUp,
                Fate::Backlog | Fate::Abandoned | Fate::Alleged => Absence::Abandoned,
                Fate::Rumoured => Absence::Rumoured,
                Fate::Lost if is_at_end(hole) => Absence::Reported,
                Fate::Lost => Absence::Lost,
            };
            if known.is_uncertain() || known.is_cut_off() {
                let is_called_lost =
                    |hole: &Hole| matches!(why(hole), Absence::Lost | Absence::Reported | Absence::Abandoned);
                for hole in holes.iter_mut().filter(|hole| is_called_lost(hole)) {
                    hole.may_be_on_the_dark = true;
                }
            }
            if !holes.is_empty() {
                doubts.extend(doubts_about(&self.logs.roster(), producer, &runs, &holes, why));
            }
        }
        doubts
    }

    /// A producer's runs, and their holes. `earlier` is what it had said before the archives were asked.
    fn log_of(&self, producer: MachineId, earlier: Account) -> (Vec<Run>, Vec<Hole>) {
        let (log, latest) = (Listed(self, producer), self.logs.account_of(producer));
        let runs = self.logs.trusted_runs(producer);
        let holes = all_holes(&log, (&self.logs.roster(), producer), &runs, earlier, latest);
        (runs, holes)
    }

    /// The objects that the archives lost before this node had listed them.
    pub fn vanished(&self, producer: MachineId) -> Vec<Doubt> {
        let Vanished { counted, written_off } = self.logs.vanished(producer);
        if counted.is_empty() && written_off.is_empty() {
            return Vec::new();
        }
        let (roster, runs) = (self.logs.roster(), self.logs.trusted_runs(producer));
        let is_trusted = |lost: &Range<u64>| may_be_missed(&roster, producer, lost);
        let losses = [(Absence::Vanished, counted), (Absence::WrittenOff, written_off)].into_iter();
        losses
            .filter_map(|(why, lost)| {
                Absent::doubt(&roster, producer, why, lost.into_iter().filter(is_trusted), &runs)
            })
            .collect()
    }

    /// Returns how many objects were not written off before.
    pub fn write_off(&self) -> Result<u64> {
        let (mut known, mut objects) = (self.written_off(), 0);
        for producer in producers_under(&self.logs.roster(), "") {
            let (_, holes) = self.log_of(producer, self.logs.account_of(producer));
            for hole in holes.into_iter().filter(|hole| hole.fate != Fate::Backlog) {
                let Range { start, end } = hole.positions;
                if !known.has(producer, &hole) {
                    known.holes.insert((producer, start, Some(hole.end())));
                    objects += end - start;
                }
                known.named.extend(hole.lost_for_good(producer));
                // An image that saves into these positions leaves only the last to stand for them.
                known.holes.extend((hole.fate == Fate::Abandoned).then_some((producer, end - 1, Some(end))));
            }
        }
        if objects > 0 {
            let named = minicbor::to_vec(known.named).expect("a Vec takes any write");
            files::save(&*self.store.disk(), NAMED_FILE, &named)?;
            let known = minicbor::to_vec(known.holes).expect("a Vec takes any write");
            files::save(&*self.store.disk(), WRITTEN_OFF_FILE, &known)?;
        }
        Ok(objects)
    }

    /// A file that cannot be read only makes the losses stop reads again.
    fn written_off(&self) -> WrittenOff {
        let load = |file| files::load(&*self.store.disk(), file).ok().flatten().unwrap_or_default();
        let mut known = WrittenOff {
            holes: minicbor::decode(&load(WRITTEN_OFF_FILE)).unwrap_or_default(),
            named: minicbor::decode(&load(NAMED_FILE)).unwrap_or_default(),
        };
        let earlier: Vec<(MachineId, u64)> = minicbor::decode(&load(EARLIER_FILE)).unwrap_or_default();
        known.holes.extend(earlier.into_iter().map(|(producer, start)| (producer, start, None)));
        known
    }
}

/// One doubt for each reason that `why` gives for a producer's holes.
pub(crate) fn doubts_about(
    roster: &Roster,
    producer: MachineId,
    runs: &[Run],
    holes: &[Hole],
    why: impl Fn(&Hole) -> Absence,
) -> Vec<Doubt> {
    let mut absent = BTreeMap::new();
    for hole in holes {
        let sure = hole.may_be_on_the_dark.then(|| hole.surely_unsent());
        let entry = absent.entry((why(hole), sure == Some(0)));
        let entry = entry.or_insert_with(|| Absent::new(roster, producer, why(hole)));
        entry.add_named(&hole.named);
        entry.perhaps_replicated +=
            sure.map_or(0, |sure| (hole.positions.end - hole.positions.start).saturating_sub(sure));
        if hole.is_only_named {
            entry.objects += 1;
        } else {
            entry.add_hole(hole.positions.clone(), hole.next_outbox);
        }
    }
    absent.into_values().filter_map(|absent| absent.located_in(runs).into_doubt()).collect()
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    const SOME: Option<BatchId> = Some(BatchId::from_bytes([1; 32]));

    fn holes(runs: &[(Range<u64>, Option<BatchId>)]) -> Vec<(Range<u64>, bool)> {
        let tip = BatchId::from_bytes([2; 32]);
        let runs: Vec<_> =
            runs.iter().map(|(at, base)| Run { start: at.start, end: at.end, base: *base, tip }).collect();
        holes_in(&runs).map(|hole| (hole.positions, hole.fate == Fate::Lost)).collect()
    }

    #[test]
    fn the_batch_after_a_hole_says_whether_it_is_backlog_or_a_loss() {
        assert_eq!(holes(&[(0..5, None), (8..9, SOME), (11..12, None)]), [(5..8, false), (9..11, true)]);
    }

    #[test]
    fn backlog_of_an_outbox_that_has_saved_very_much_is_not_taken_for_an_earlier_outboxs() {
        let (start, tip) = (1 << 40, BatchId::from_bytes([2; 32]));
        let far = start + 2 * ONE_OUTBOX;
        let runs = [(0..5, None), (start..far, None), (far + 5..far + 6, SOME)];
        let runs = runs.map(|(at, base)| Run { start: at.start, end: at.end, base, tip });
        let holes =
            holes_among_outboxes(&runs, false, |run| Some(EraId { number: (run.start > 0).into(), tag: 0 }));
        let backlog = Hole::new(far..far + 5, Fate::Backlog, None);
        assert_eq!(holes, [backlog]);
    }

    #[test]
    fn a_first_run_that_names_a_batch_before_it_has_backlog_behind_it() {
        assert_eq!(holes(&[(7..9, SOME)]), [(6..7, false)]);
    }

    #[test]
    fn a_new_outbox_a_fork_and_a_forgotten_link_leave_no_hole() {
        assert_eq!(holes(&[(0..5, None), (1 << 50..1 << 51, None)]), []);
        assert_eq!(holes(&[(0..5, None), (5..20, SOME), (5..7, SOME), (9..10, None), (20..21, None)]), []);
    }
}
