//! Holes in a producer's log, and what each means.
//!
//! A gateway sends its newest objects first, in a batch that names the one before it, which is yet to come.
//! After objects that its disk failed to read there is no such batch to name. So the batch after a hole says
//! whether the hole is backlog. Its log of losses says what else is missing, and whether that has been given up.
//! A thief can sign a batch anywhere, so what may be a thief's explains no hole. But such an account may be true, so it adds its own.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{
    Account, Batch, BatchId, Capsule, CapsuleId, EraId, LOSS_LOG, Life, MachineId, saturating_usize,
};
use blindmesh_store::Run;
use blindmesh_sync::Vanished;
use rangemap::RangeSet;

use super::accounts::{Accounts, Named, Told};
use super::left::LastWords;
use super::outboxes::Outboxes;
use super::write_off::{EarlierWriteOffs, Loss, are_written_off, ids_of};
use super::{Absence, Absent, Doubt, Doubts};
use crate::{KeyStore, Logs, Store};

/// Positions of one outbox whose objects no batch has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub positions: Range<u64>,
    pub fate: Fate,
    /// Whether an account tells of it.
    pub is_told: bool,
    /// Whether the batches around it show it.
    is_shown: bool,
    /// Where the outbox that its producer has now begins, if that is a later one.
    next_outbox: Option<u64>,
    /// The objects that their producer has named, in it or after it. Only lives can show that anything is later than
    /// those, since they may be of another copy of the disk than the batches around them.
    pub(super) named: Vec<Named>,
    /// Whether archives that were not heard could have some of it, whatever its fate.
    may_be_on_the_dark: bool,
}

impl Hole {
    pub(super) fn new(positions: Range<u64>, fate: Fate, next_outbox: Option<u64>) -> Self {
        Self {
            positions,
            fate,
            is_told: false,
            is_shown: true,
            next_outbox,
            named: Vec::new(),
            may_be_on_the_dark: false,
        }
    }

    fn told(positions: Range<u64>, fate: Fate) -> Self {
        Self { is_told: true, is_shown: false, ..Self::new(positions, fate, None) }
    }

    /// The same, where it ends with this object or lies before it.
    pub(super) fn up_to(self, last: Named) -> Self {
        Self { named: vec![last], ..self }
    }

    fn len(&self) -> u64 {
        self.positions.end - self.positions.start
    }

    /// The positions and lives of the objects that were named in it.
    fn named_in_it(&self) -> Vec<(u64, Life)> {
        let objects =
            self.named.iter().map(|it| it.object).filter(|it| self.positions.contains(&it.position));
        objects.map(|it| (it.position, it.after.life)).collect()
    }

    /// Whether an admin has accepted its loss.
    pub fn is_written_off(&self, roster: &Roster, producer: MachineId) -> bool {
        self.fate != Fate::Backlog
            && are_written_off(roster, &ids_of(producer, &self.positions, &self.named_in_it()))
    }

    /// The same, or this laptop's operator did so with an earlier release.
    fn is_accepted(&self, roster: &Roster, producer: MachineId, earlier: &EarlierWriteOffs) -> bool {
        self.is_written_off(roster, producer)
            || self.fate != Fate::Backlog && earlier.has(producer, &self.positions, &self.named_in_it())
    }
}

/// What will become of a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// Its producer has yet to send it.
    Backlog,
    /// It is the backlog of a machine that is out, or of a disk that another has followed.
    Abandoned,
    /// Its producer went on without it, and has not given it up.
    HeldUp,
    /// Its producer went on without it, for good.
    Lost,
    /// It only stands for objects that may exist.
    Untold(Untold),
}

/// What a card has left unsaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Untold {
    /// Its gateway was retired without its word that it was empty, and would save no more.
    Retired,
    /// It had several logs, and its last batch is from before batches said what the others had yet to send.
    Overtaken,
    /// Nothing is missing. But the first release wrote on two cards, and only their clocks say which was the later.
    FirstCards,
}

impl Fate {
    pub fn may_fill(self) -> bool {
        matches!(self, Self::Backlog | Self::HeldUp)
    }

    pub fn absence(self) -> Absence {
        match self {
            Self::Backlog | Self::Abandoned => Absence::Abandoned,
            Self::HeldUp => Absence::HeldUp,
            Self::Lost => Absence::Lost,
            Self::Untold(why) => Absence::Untold(why),
        }
    }
}

/// The batches of one producer that are at hand.
pub(crate) trait Log {
    /// Whether it has this batch, which would end at `end`.
    fn has(&self, batch: BatchId, end: u64) -> bool;
    fn batches_at(&self, position: u64) -> Vec<Batch>;
    /// The era of a run's last batch. If that has rotted, the run only counts as an earlier one.
    fn last_era(&self, run: &Run) -> Option<EraId>;
    fn capsule(&self, id: CapsuleId) -> Option<Capsule>;

    fn tip_of(&self, run: &Run) -> Option<Batch> {
        self.batches_at(run.end - 1).into_iter().find(|batch| batch.id() == run.tip)
    }
}

/// All that a producer's log lacks, by its batches, its accounts and the roster. Every way of reading goes by this.
/// `unsent` are accounts that no run has, and `suspect` are logs of losses that no record trusts.
pub(crate) fn all_holes(
    log: &impl Log,
    (roster, producer): (&Roster, MachineId),
    runs: &[Run],
    unsent: &[Account],
    suspect: &[Run],
) -> Vec<Hole> {
    let of_objects = Vec::from_iter(runs.iter().copied().filter(|run| !run.is_of_losses()));
    let outboxes = Outboxes::of(log, &of_objects);
    let accounts = Accounts::sort(log, (roster, producer), runs, suspect);
    let (told, is_out) =
        (Told::of(log, &of_objects, &accounts.honest, unsent), roster.member(producer).is_none());
    // A thief can say anything of what was waiting.
    let trusted = Vec::from_iter(of_objects.iter().map(|run| trusted_part(roster, producer, *run)));
    let words = LastWords::of(log, &trusted, &outboxes);
    let is_gone = |run: &Run| is_out || log.last_era(run).is_some_and(|era| words.is_followed(era, &told));
    let mut holes = holes_of_log(log, &of_objects, &outboxes, is_gone);
    holes.extend(holes_short_of_trust(roster, producer, runs, &holes));
    let mut holes = with_accounts(holes, &told, &outboxes);
    holes.extend(words.holes(log, &told, &holes, is_out));
    if roster.was_retired_unheard(producer) {
        holes.push(Hole::new(LOSS_LOG - 1..LOSS_LOG, Fate::Untold(Untold::Retired), None));
    }
    if has_two_first_cards(log, &trusted, &outboxes) {
        holes.push(Hole::new(LOSS_LOG - 2..LOSS_LOG - 1, Fate::Untold(Untold::FirstCards), None));
    }
    holes.retain(|hole| !(matches!(hole.fate, Fate::Untold(_)) && hole.is_written_off(roster, producer)));
    // Each by itself, so that a thief's takes nothing from an honest one.
    for account in accounts.unsure {
        for hole in with_accounts(Vec::new(), &Told::of(log, &of_objects, &[], &[account]), &outboxes) {
            if !holes.contains(&hole) {
                holes.push(hole);
            }
        }
    }
    holes
}

/// Whether something that was saved before the end of these runs of objects is in none of them, or may be.
pub(crate) fn lacks_any(log: &impl Log, runs: &[Run]) -> bool {
    let outboxes = Outboxes::of(log, runs);
    outboxes.gaps().next().is_some() || LastWords::of(log, runs, &outboxes).may_lack_any()
}

/// Whether two cards, or copies of one, saved under the first release, which has no eras. One must have ended under it.
fn has_two_first_cards(log: &impl Log, runs: &[Run], outboxes: &Outboxes) -> bool {
    let objects_at = |position: u64| {
        let batches = log.batches_at(position).into_iter().filter(|it| it.era().is_none());
        BTreeSet::from_iter(
            batches.filter_map(|it| Some(it.items().nth(saturating_usize(position - it.first()))?.id)),
        )
    };
    let ended = runs.iter().filter(|run| log.tip_of(run).is_some_and(|tip| tip.era().is_none()));
    ended.flat_map(|ended| runs.iter().map(move |run| (ended, run))).any(|(ended, run)| {
        let shared = run.start.max(ended.start);
        if outboxes.are_one(run.start, ended.start) {
            run != ended && shared < run.end.min(ended.end) && objects_at(shared).len() > 1
        } else {
            !objects_at(run.start).is_empty()
        }
    })
}

/// A run, without what follows the last trusted tip inside it.
fn trusted_part(roster: &Roster, producer: MachineId, run: Run) -> Run {
    let tips = roster.trusted(producer).into_iter().flatten();
    let last = tips.filter(|tip| run.start < tip.end && tip.start < run.end).max_by_key(|tip| tip.end);
    last.filter(|tip| tip.end < run.end).map_or(run, |tip| Run { end: tip.end, tip: tip.id, ..run })
}

/// What a producer's accounts make of the holes that its batches show, and those that they add.
fn with_accounts(shown: Vec<Hole>, told: &Told, outboxes: &Outboxes) -> Vec<Hole> {
    let (explained, mut holes) = (&(&told.lost | &told.unread) | &told.unused, Vec::new());
    let gaps: RangeSet<_> = shown.iter().map(|hole| hole.positions.clone()).collect();
    for mut hole in shown {
        // An account has room for only the last losses, but it tells of all that its disk has not given up.
        let has_lost_more = told.given_up.iter().any(|lost| outboxes.are_one(hole.positions.end, lost.start));
        if hole.fate == Fate::HeldUp && has_lost_more {
            hole.fate = Fate::Lost;
        }
        holes.extend(explained.gaps(&hole.positions).map(|positions| Hole { positions, ..hole.clone() }));
    }
    for (stretches, fate) in [(&told.lost, Fate::Lost), (&told.unread, Fate::HeldUp)] {
        for positions in stretches.iter().cloned() {
            let next_outbox = outboxes.present_after(positions.start);
            holes.push(Hole {
                next_outbox,
                is_shown: gaps.overlaps(&positions),
                ..Hole::told(positions, fate)
            });
        }
    }
    for named in &told.named {
        let position = named.object.position;
        // An image of its disk has given its position to another object.
        if !holes.iter().any(|hole| hole.is_told && hole.positions.contains(&position)) {
            holes.push(Hole::told(
                position..position + 1,
                if named.is_given_up { Fate::Lost } else { Fate::HeldUp },
            ));
        }
        for hole in holes.iter_mut().filter(|hole| hole.is_told && named.stands_for(&hole.positions)) {
            hole.named.push(named.clone());
        }
    }
    holes
}

/// The holes of a log, as far as its batches tell. `is_gone` says whether the disk that signed a run sends no more.
fn holes_of_log(
    log: &impl Log,
    runs: &[Run],
    outboxes: &Outboxes,
    is_gone: impl Fn(&Run) -> bool,
) -> Vec<Hole> {
    let latest_era = LazyCell::new(|| runs.iter().filter_map(|run| log.last_era(run)).max());
    let mut holes = Vec::new();
    for (positions, next) in outboxes.gaps() {
        let next_outbox = outboxes.present_after(next.start);
        let mut hole = Hole::new(positions, Fate::Lost, next_outbox);
        if next.base.is_some() {
            hole.fate = if is_gone(&next) || next_outbox.is_some() { Fate::Abandoned } else { Fate::Backlog };
        } else if !is_gone(&next) && era_after(log, &hole).is_some_and(|era| Some(era) >= *latest_era) {
            // The disk that went on may yet read them. The first release, which has no eras, kept nothing.
            hole.fate = Fate::HeldUp;
        }
        holes.push(hole);
    }
    for start in runs.iter().filter(|run| is_left_behind(log, run, runs, outboxes)).map(|run| run.start) {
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
fn is_left_behind(log: &impl Log, run: &Run, runs: &[Run], outboxes: &Outboxes) -> bool {
    let Some((base, before)) = run.base.zip(run.start.checked_sub(1)) else { return false };
    if log.has(base, run.start) {
        return false;
    }
    let era = log.last_era(run);
    let mut earlier = runs.iter().filter(|it| it.start < run.start && outboxes.are_one(it.start, run.start));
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

/// Where a record trusts more of a machine that is out than these runs reach.
fn holes_short_of_trust(roster: &Roster, producer: MachineId, runs: &[Run], shown: &[Hole]) -> Vec<Hole> {
    let mut missing = BTreeMap::new();
    for tip in roster.trusted(producer).into_iter().flatten() {
        let ends = runs.iter().filter(|run| run.start < tip.end).map(|run| run.end);
        let reached = ends.max().unwrap_or(0).max(tip.start);
        if reached < tip.end {
            missing.entry(reached).and_modify(|end| *end = tip.end.max(*end)).or_insert(tip.end);
        }
    }
    // One that a later run follows has been found as a hole already.
    let found: RangeSet<_> = shown.iter().map(|hole| hole.positions.clone()).collect();
    missing.retain(|_, end| !found.contains(&(*end - 1)));
    let hole = |(start, end)| Hole::new(start..end, Fate::Abandoned, None);
    missing.into_iter().map(hole).collect()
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

    /// `known` are the doubts so far. What archives have, and have not handed over, is no hole in a log.
    pub fn holes(&self, producers: &BTreeSet<MachineId>, known: &Doubts) -> Vec<Doubt> {
        let (earlier, mut doubts) =
            (LazyCell::new(|| EarlierWriteOffs::load(&*self.store.disk())), Vec::new());
        let roster = self.logs.roster();
        for &producer in producers {
            let (runs, mut holes) = self.log_of(producer);
            // No archive has confirmed a backlog, so an answer does without it, as it does without all that is unsent.
            holes.retain(|hole| {
                hole.fate != Fate::Backlog && !known.are_of_unlisted(producer, &hole.positions)
            });
            let why = |hole: &Hole| {
                if hole.is_accepted(&roster, producer, &earlier) {
                    Absence::WrittenOff
                } else {
                    hole.fate.absence()
                }
            };
            if known.is_uncertain() || known.is_cut_off() {
                for hole in holes.iter_mut().filter(|hole| !hole.is_told) {
                    hole.may_be_on_the_dark = matches!(why(hole), Absence::Lost | Absence::Abandoned);
                }
            }
            if !holes.is_empty() {
                doubts.extend(doubts_about(&roster, producer, &runs, &holes, why));
            }
        }
        doubts
    }

    /// Whether anything that a producer saved before its last batch has yet to come, or never will.
    pub fn lacks_any(&self, producer: MachineId) -> bool {
        let mut runs = self.logs.trusted_runs(producer);
        runs.retain(|run| !run.is_of_losses());
        lacks_any(&Listed(self, producer), &runs)
    }

    pub fn has_backlog(&self, producer: MachineId) -> bool {
        self.lacks_any(producer) && self.log_of(producer).1.iter().any(|it| it.fate.may_fill())
    }

    /// A producer's runs, and their holes.
    fn log_of(&self, producer: MachineId) -> (Vec<Run>, Vec<Hole>) {
        let (runs, unsent) = (self.logs.trusted_runs(producer), [self.logs.unsent_account(producer)]);
        let (roster, suspect) = (self.logs.roster(), self.logs.suspect_losses(producer));
        let holes = all_holes(&Listed(self, producer), (&roster, producer), &runs, &unsent, &suspect);
        (runs, holes)
    }

    /// What an admin could write off of a producer's log.
    pub fn not_written_off(&self, producer: MachineId) -> Vec<Loss> {
        let (roster, (runs, mut holes)) = (self.logs.roster(), self.log_of(producer));
        let (station, earlier) =
            (roster.station_of(producer).name, EarlierWriteOffs::load(&*self.store.disk()));
        let loss = |objects, why, ids| Loss { producer, station: station.clone(), objects, why, ids };
        holes.retain(|hole| hole.fate != Fate::Backlog && !hole.is_accepted(&roster, producer, &earlier));
        let mut losses = Vec::new();
        for hole in holes {
            losses.push(loss(
                if matches!(hole.fate, Fate::Untold(_)) { 0 } else { hole.len() },
                hole.fate.absence(),
                ids_of(producer, &hole.positions, &hole.named_in_it()),
            ));
        }
        for gone in
            self.logs.vanished(producer).lost().into_iter().filter(|it| may_be_missed(&roster, producer, it))
        {
            losses.push(loss(gone.end - gone.start, Absence::Vanished, ids_of(producer, &gone, &[])));
        }
        for run in runs.iter().filter(|run| run.is_of_losses() && run.is_last_among(&runs)) {
            losses.push(loss(0, Absence::Lost, vec![run.write_off_id(producer)]));
        }
        for it in roster.possible_losses(producer) {
            losses.push(loss(0, Absence::Unaccounted, vec![it.write_off_id(producer)]));
        }
        losses.retain(|loss| !are_written_off(&roster, &loss.ids));
        losses
    }

    /// The doubt that archives which were put out unheard leave about a producer's log.
    pub fn unaccounted(&self, producer: MachineId) -> Option<Doubt> {
        Doubt::of_possible_losses(&self.logs.roster(), producer)
    }

    /// The objects that the archives lost before this node had listed them.
    pub fn vanished(&self, producer: MachineId) -> Vec<Doubt> {
        let Vanished { mut counted, mut written_off, may_be_on_the_dark } = self.logs.vanished(producer);
        if counted.is_empty() && written_off.is_empty() {
            return Vec::new();
        }
        let (roster, runs) = (self.logs.roster(), self.logs.trusted_runs(producer));
        for gone in
            counted.clone().into_iter().filter(|it| are_written_off(&roster, &ids_of(producer, it, &[])))
        {
            counted.remove(gone.clone());
            written_off.insert(gone);
        }
        let is_trusted = |lost: &Range<u64>| may_be_missed(&roster, producer, lost);
        let why = if may_be_on_the_dark { Absence::Unfetched } else { Absence::Vanished };
        let losses = [(why, counted), (Absence::WrittenOff, written_off)].into_iter();
        losses
            .filter_map(|(why, lost)| {
                Absent::doubt(&roster, producer, why, lost.into_iter().filter(is_trusted), &runs)
            })
            .collect()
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
    let (mut absent, mut counted) = (BTreeMap::new(), BTreeSet::new());
    for hole in holes {
        // The batch after a loss shows that at least its last object was never sent.
        let sure = hole.may_be_on_the_dark.then_some(u64::from(hole.fate == Fate::Lost));
        let entry = absent.entry((why(hole), sure == Some(0)));
        let entry = entry.or_insert_with(|| Absent::new(roster, producer, why(hole)));
        let before = entry.objects;
        entry.is_only_told = !hole.is_shown && (entry.is_only_told || entry.objects == 0);
        entry.add_named(&hole.named);
        entry.perhaps_replicated += sure.map_or(0, |sure| hole.len() - sure);
        if matches!(hole.fate, Fate::Untold(_)) {
            entry.add_untold(hole.positions.clone(), hole.next_outbox);
        } else if hole.named.iter().any(|named| hole.positions.end <= named.object.position + 1) {
            entry.objects += hole.len();
        } else {
            entry.add_hole(hole.positions.clone(), hole.next_outbox);
        }
        // Accounts that are read one by one can each tell of the same objects.
        if !counted.insert((why(hole), sure == Some(0), hole.positions.start, hole.positions.end)) {
            entry.objects = before;
        }
    }
    absent.into_values().filter_map(|absent| absent.located_in(runs).into_doubt()).collect()
}
