//! One producer's log, as an excerpt has it: what has been read of it, and what is known of the rest.

use std::collections::HashMap;
use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, CHAIN_LINKS, Head, MachineId};
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::needs::Want;
use super::outline::{Outline, Stretch};
use super::source::{NoShortcut, Source, Tried, run_of, walk_back};
use crate::catalog::Arrival;
use crate::library::{Folded, Line, Pointer, Reach, Root};

/// A removed machine with more suspect objects than this is listed whole.
const MOST_SUSPECT: u64 = 1 << 14;
/// A fork shows whether a life was copied, and no life has objects further than this from it.
pub(super) const LIFE_POSITIONS: u64 = 2 * CHAIN_LINKS as u64;

pub(super) struct Log {
    pub producer: MachineId,
    /// Its runs of objects, but for any that are only twins.
    pub runs: Vec<Run>,
    pub has_twins: bool,
    /// Whether its sheets say which times their rows have.
    pub knows_row_times: bool,
    /// The run of each batch that is suspect.
    pub suspect: HashMap<BatchId, Run>,
    /// Where runs lie side by side, with a life's length on either side.
    tangles: RangeSet<u64>,
    /// The positions of suspect objects.
    distrusted: RangeSet<u64>,
    /// Where a retracted object may lie.
    retracted: RangeSet<u64>,
}

/// A stretch of a log whose objects are not in the excerpt.
pub(super) struct Unread {
    pub producer: MachineId,
    pub run: Run,
    /// The tip of that one of the log's [runs](Log::runs) which it is a part of.
    pub chain: BatchId,
    /// How far it reaches in the order of saving, if one disk saved it all in one era.
    pub line: Option<Line>,
    pub known_by: KnownBy,
}

pub(super) enum KnownBy {
    FirstHead(Head),
    Sheet(Box<Pointer>),
}

/// What came of reading some of a stretch.
#[derive(Default)]
pub(super) struct Reading {
    pub arrivals: Vec<Arrival>,
    pub folded: Vec<Folded>,
    pub reaches: Vec<Reach>,
    pub rest: Vec<Unread>,
}

impl Log {
    /// The log that has these runs of objects, and whatever a manifest covers. The reading has all that is suspect, and
    /// leaves the rest unread.
    pub async fn outline(
        source: &dyn Source,
        producer: MachineId,
        runs: &[Run],
        root: Option<&Root>,
    ) -> Tried<(Self, Reading)> {
        let roster = source.roster();
        let (covered, twins) = root.map(|root| (root.runs(), root.twins.clone())).unwrap_or_default();
        let trusted = trusted_runs(roster, producer)?;
        let outline = Outline::knowing(source, producer, covered, twins.clone());
        let outline = outline.with(&[runs, trusted.as_deref().unwrap_or_default()].concat()).await?;
        let all = outline.runs();
        let mut log = Self {
            producer,
            tangles: tangles_of(&all),
            retracted: retracted_positions(roster, producer, root),
            runs: all,
            has_twins: !outline.twins.is_empty(),
            knows_row_times: root.is_some_and(Root::knows_row_times),
            suspect: HashMap::new(),
            distrusted: RangeSet::new(),
        };
        let pointers = || root.into_iter().flat_map(Root::pointers);
        let pieces = pointers().map(|it| it.run).chain(outline.stretches.iter().map(|it| it.run));
        let chains = chains_of(pieces, &log.runs);
        let chain_of = |run: &Run| chains.get(&run.tip).copied().unwrap_or(run.tip);
        let sheets = pointers().map(|it| Unread::of_sheet(producer, chain_of(&it.run), it.clone()));
        let mut tail = Vec::new();
        for Stretch { mut run, first } in outline.stretches {
            let (chain, known_by) = (chain_of(&run), || KnownBy::FirstHead(first.clone()));
            let unread = |run| Unread { producer, run, chain, line: None, known_by: known_by() };
            // Its first life says which other chains it comes after.
            if log.runs.len() > 1 && log.begins_a_chain(&unread(run)) && first.end() < run.end {
                tail.push(unread(Run { end: first.end(), tip: first.id(), ..run }));
                (run.start, run.base) = (first.end(), Some(first.id()));
            }
            tail.push(unread(run));
        }
        let mut reading = Reading { rest: sheets.chain(tail).collect(), ..Reading::default() };
        if let Some(trusted) = trusted {
            let trusted = Outline::knowing(source, producer, Vec::new(), Vec::new()).with(&trusted).await?;
            // A sheet may have a twin that is trusted, which the search below takes for suspect.
            log.has_twins |= !trusted.twins.is_empty();
            // Its objects would be read from the batches beside it, which may be suspect.
            let stands_alone = |run: &Run| outline.twins.contains(&run.tip);
            let trusted = trusted.runs();
            if trusted.iter().any(stands_alone) {
                return Err(NoShortcut::Unproved("only a twin of some of its batches is trusted"));
            }

            let suspect = Outline::knowing(source, producer, trusted, Vec::new())
                .keeping_twins()
                .with(&log.runs)
                .await?;
            reading.arrivals = log.read_suspect(source, &suspect.stretches).await?;
        }
        Ok((log, reading))
    }

    async fn read_suspect(&mut self, source: &dyn Source, stretches: &[Stretch]) -> Tried<Vec<Arrival>> {
        if stretches.iter().map(|it| it.run.end - it.run.start).sum::<u64>() > MOST_SUSPECT {
            return Err(NoShortcut::TooLong);
        }
        let mut arrivals = Vec::new();
        for Stretch { run, .. } in stretches {
            let batches = walk_back(source, self.producer, *run, run.start).await?;
            self.suspect.extend(batches.iter().map(|batch| (batch.id(), run_of(batch))));
            self.distrusted.insert(run.positions());
            arrivals.extend(source.open(batches).await?.into_iter().map(|it| it.arrival));
        }
        Ok(arrivals)
    }

    pub fn is_all_suspect(&self, run: &Run) -> bool {
        let mut chain = std::iter::successors(self.suspect.get(&run.tip), |it| self.suspect.get(&it.base?));
        chain.any(|batch| batch.start <= run.start)
    }

    pub fn begins_a_chain(&self, unread: &Unread) -> bool {
        self.runs.iter().any(|run| (run.tip, run.start) == (unread.chain, unread.run.start))
    }

    pub fn is_tangled(&self, run: &Run) -> bool {
        self.tangles.overlaps(&run.positions())
    }

    pub fn may_have_retracted(&self, run: &Run) -> bool {
        self.retracted.overlaps(&run.positions())
    }

    /// Whether some position between two others is in no run.
    pub fn has_hole_within(&self, positions: &Range<u64>) -> bool {
        RangeSet::from_iter(self.runs.iter().map(Run::positions)).gaps(positions).next().is_some()
    }

    /// A sheet leaves parts out, so it will not do where any one part may matter.
    fn needs_every_batch(&self, run: &Run) -> bool {
        self.is_tangled(run) || self.may_have_retracted(run) || self.distrusted.overlaps(&run.positions())
    }

    /// Reads a sheet, or about so many of the last positions of any other stretch.
    pub async fn read(
        &self,
        source: &dyn Source,
        unread: Unread,
        want: &Want,
        positions: u64,
    ) -> Tried<Reading> {
        let Unread { producer, run, chain, known_by, .. } = unread;
        let (first, from) = match known_by {
            KnownBy::FirstHead(first) => (Some(first), run.end.saturating_sub(positions)),
            KnownBy::Sheet(pointer) if pointer.height > 0 => {
                let children = pointer.children(source).await?.into_iter();
                let rest = children.map(|it| Unread::of_sheet(producer, chain, it)).collect();
                return Ok(Reading { rest, ..Reading::default() });
            }
            KnownBy::Sheet(pointer)
                if self.needs_every_batch(&run) || want.needs_parts_of(&pointer.summary) =>
            {
                (None, run.start)
            }
            KnownBy::Sheet(pointer) => {
                let mut leaf = pointer.leaf(source, producer).await?;
                let reaches =
                    if self.knows_row_times { std::mem::take(&mut leaf.reaches) } else { Vec::new() };
                let (arrivals, folded) = leaf.into_arrivals();
                return Ok(Reading { arrivals, folded, reaches, rest: Vec::new() });
            }
        };
        let batches = walk_back(source, producer, run, from).await?;
        if batches.iter().any(|it| it.era().is_some_and(|era| era.may_be_shifted())) {
            return Err(SHIFTED);
        }
        let mut reading = Reading::default();
        if let Some((first, oldest)) = first.zip(batches.last()).filter(|(_, it)| run.start < it.first()) {
            let tip = oldest.prev().ok_or(NoShortcut::Unproved("a run breaks off"))?;
            // Eras only grow along a chain, so all that lies between two batches of one era is of that era.
            let line = Line::before(oldest).filter(|_| first.has_life() && first.era() == oldest.era());
            let run = Run { end: oldest.first(), tip, ..run };
            reading.rest.push(Unread { producer, run, chain, line, known_by: KnownBy::FirstHead(first) });
        }
        reading.arrivals = source.open(batches).await?.into_iter().rev().map(|it| it.arrival).collect();
        Ok(reading)
    }
}

/// Such a disk may have signed the same objects again at any position, so no outline shows its twins.
pub(super) const SHIFTED: NoShortcut = NoShortcut::Unproved("its gateway has been restored many times");

impl Unread {
    fn of_sheet(producer: MachineId, chain: BatchId, pointer: Pointer) -> Self {
        Self {
            producer,
            run: pointer.run,
            chain,
            line: pointer.summary.line,
            known_by: KnownBy::Sheet(pointer.into()),
        }
    }

    pub fn sheet(&self) -> Option<&Pointer> {
        if let KnownBy::Sheet(pointer) = &self.known_by { Some(pointer) } else { None }
    }
}

/// `None` for a member, all of whose batches are trusted.
pub(crate) fn trusted_runs(roster: &Roster, producer: MachineId) -> Tried<Option<Vec<Run>>> {
    if roster.overridden_cutoffs(producer).next().is_some() {
        return Err(NoShortcut::Unproved("admins disagree on what is trusted of it"));
    }
    Ok(roster.trusted(producer).map(|tips| {
        let runs =
            tips.into_iter().map(|tip| Run { start: tip.start, end: tip.end, base: None, tip: tip.id });
        runs.filter(|run| run.start < run.end && !run.is_of_losses()).collect()
    }))
}

/// For the tip of each piece, that of the run into which it was joined.
fn chains_of(pieces: impl Iterator<Item = Run>, runs: &[Run]) -> HashMap<BatchId, BatchId> {
    let (pieces, mut chains) = (pieces.map(|it| (it.tip, it)).collect::<HashMap<_, _>>(), HashMap::new());
    for run in runs {
        let before = |piece: &&Run| pieces.get(&piece.base?).filter(|it| it.start < piece.start);
        let its_pieces = std::iter::successors(pieces.get(&run.tip), before);
        chains.extend(its_pieces.take_while(|it| run.start <= it.start).map(|it| (it.tip, run.tip)));
    }
    chains
}

fn tangles_of(runs: &[Run]) -> RangeSet<u64> {
    let (mut tangles, mut reached) = (RangeSet::new(), 0);
    for run in runs {
        if run.start < reached {
            tangles.insert(run.start.saturating_sub(LIFE_POSITIONS)..reached.min(run.end) + LIFE_POSITIONS);
        }
        reached = reached.max(run.end);
    }
    tangles
}

/// A record that gives only an id could mean any object, until a librarian has looked for it.
fn retracted_positions(roster: &Roster, producer: MachineId, root: Option<&Root>) -> RangeSet<u64> {
    let mut retracted = RangeSet::new();
    if !roster.unplaced_retractions().is_empty() {
        retracted.insert(0..u64::MAX);
        root.into_iter().flat_map(Root::pointers).for_each(|it| retracted.remove(it.run.positions()));
    }
    let found = root.into_iter().flat_map(|root| root.found.iter().copied());
    let places = roster.retracted_positions(producer).chain(found);
    retracted.extend(places.filter_map(|position| Some(position..position.checked_add(1)?)));
    retracted
}
