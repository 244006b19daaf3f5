//! Reading one station's logs backwards into an excerpt, until nothing that is unread could change the answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use futures_util::future::try_join_all;

use super::Excerpt;
use super::holes::{comebacks_in, holes_of};
use super::log::{Log, Reading, SHIFTED, Unread};
use super::needs::{Knowledge, Needs, Want};
use super::rows::InPeriod;
use super::source::{NoShortcut, Source, Tried};
use super::times::Times;
use crate::Doubts;
use crate::library::{Folded, Root};
use crate::resolve::naming::Files;
use crate::tasks::blocking;

/// One step reads no more of a stretch than this, and no more stretches, which bounds its memory.
const MOST_POSITIONS: u64 = 8192;
const MOST_STRETCHES: usize = 64;

/// One of a station's machines.
pub(crate) struct Producer {
    pub id: MachineId,
    /// Every run that a read must account for.
    pub runs: Vec<Run>,
    pub root: Option<Root>,
}

/// How far to go.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// How many positions the first step reads of each stretch. Each later step reads several times as many.
    pub first_step: u64,
    /// How many may be read from batches in all.
    pub budget: u64,
}

/// What a station's part of an excerpt is good for.
pub(crate) struct Excerpted {
    pub holes: Doubts,
    pub positions_read: u64,
}

struct Station<'a> {
    source: &'a dyn Source,
    excerpt: &'a Arc<Excerpt>,
    want: &'a Want,
    /// The parts that sheets have left out, and that the excerpt does not have.
    folded: Vec<Folded>,
    /// Where the parts in the excerpt begin and end, each by its file.
    joints: BTreeSet<(u64, u64)>,
}

pub(crate) async fn excerpt_station(
    source: &dyn Source,
    excerpt: &Arc<Excerpt>,
    producers: &[Producer],
    want: &Want,
    pace: Pace,
) -> Tried<Excerpted> {
    let mut station = Station { source, excerpt, want, folded: Vec::new(), joints: BTreeSet::new() };
    let mut known = station.outline(producers).await?;
    let (mut step, mut positions_read) = (pace.first_step, 0);
    // The end of each tail says how far it reaches, and mostly has what is wanted.
    let tails = (0..known.unread.len()).filter(|&index| known.unread[index].sheet().is_none());
    let mut needs = Needs { stretches: tails.collect(), ..Needs::default() };
    loop {
        let positions = if needs.are_all_needed {
            u64::MAX
        } else {
            step.max(needs.positions.saturating_add(pace.first_step))
        };
        let of_batches = |unread: &Unread, most: u64| {
            if unread.sheet().is_some() { 0 } else { most.min(unread.run.end - unread.run.start) }
        };
        let foreseen: u64 =
            needs.stretches.iter().map(|&index| of_batches(&known.unread[index], positions)).sum();
        if positions_read + foreseen > pace.budget {
            return Err(NoShortcut::TooLong);
        }
        let most = if needs.are_all_needed { u64::MAX } else { step / pace.first_step };
        let chosen = take_latest(&mut known.unread, &needs.stretches, most);
        let positions = positions.min(MOST_POSITIONS);
        positions_read += chosen.iter().map(|it| of_batches(it, positions)).sum::<u64>();
        let origins = Vec::from_iter(chosen.iter().map(|it| (it.producer, it.chain, it.sheet().is_some())));
        let reads = chosen.into_iter().map(|it| known.logs[&it.producer].read(source, it, want, positions));
        for ((producer, chain, is_covered), reading) in
            origins.into_iter().zip(try_join_all(Vec::from_iter(reads)).await?)
        {
            if want.since_ns().is_some() {
                reading.arrivals.iter().for_each(|batch| known.times.take_in(batch, is_covered));
            }
            let suspect = &known.logs[&producer].suspect;
            let trusted = reading.arrivals.iter().filter(|it| !suspect.contains_key(&it.batch.id));
            let pairs = known.chains.take_in(chain, trusted);
            station.take_in(producer, reading, &mut known).await?;
            excerpt.join(producer, pairs).await?;
        }
        station.unfold_loose_joints().await?;
        if known.may_have_gaps {
            known.in_period.find_gaps();
        }
        (known, needs) = station.judge(known, want).await?;
        if needs.stretches.is_empty() && needs.may_be_folded {
            return Err(NoShortcut::Unproved("no sheet has an object that is needed"));
        }
        if needs.stretches.is_empty() {
            excerpt.in_period.lock().0.extend(known.in_period.0);
            return Ok(Excerpted { holes: known.holes, positions_read });
        }
        // With no sheets, each step is two round trips for a few kilobytes.
        step = step.saturating_mul(if producers.iter().any(|it| it.root.is_some()) { 2 } else { 4 });
    }
}

/// Takes out every needed stretch of batches, and the latest few of the needed sheets.
fn take_latest(unread: &mut Vec<Unread>, needed: &BTreeSet<usize>, most_sheets: u64) -> Vec<Unread> {
    let (mut chosen, mut sheets) = (Vec::new(), Vec::new());
    for &index in needed.iter().rev() {
        let stretch = unread.swap_remove(index);
        if stretch.sheet().is_some() { &mut sheets } else { &mut chosen }.push(stretch);
    }
    sheets.sort_by_key(|it| {
        (it.sheet().map(|it| it.summary.last_era), it.line.map_or(it.run.end, |line| line.end))
    });
    let left =
        sheets.len().saturating_sub(usize::try_from(most_sheets).unwrap_or(usize::MAX).min(MOST_STRETCHES));
    chosen.extend(sheets.split_off(left));
    unread.append(&mut sheets);
    chosen
}

impl Station<'_> {
    async fn outline(&mut self, producers: &[Producer]) -> Tried<Knowledge> {
        let (logs, unread, chains) = Default::default();
        let times = Times::new(self.source.roster(), producers);
        let mut known = Knowledge {
            logs,
            unread,
            chains,
            times,
            holes: Doubts::default(),
            in_period: InPeriod::default(),
            has_deltas: false,
            may_have_gaps: false,
        };
        for Producer { id, runs, root } in producers {
            if root.iter().flat_map(Root::pointers).any(|it| it.summary.may_be_shifted) {
                return Err(SHIFTED);
            }
            let (of_losses, of_objects): (Vec<_>, Vec<_>) = runs.iter().partition(|run| run.is_of_losses());
            let (log, reading) = Log::outline(self.source, *id, &of_objects, root.as_ref()).await?;
            let holes = holes_of(self.source, &log, &of_losses).await?;
            known.holes.extend(holes.doubts);
            known.may_have_gaps |= holes.are_any;
            let station = || self.source.roster().station_of(*id).name.prefix();
            self.excerpt.backlogged.lock().extend(holes.may_fill.then(station));
            self.excerpt.add(comebacks_in(self.source, *id, &of_losses).await?, &[]).await?;
            self.excerpt.distrust(log.suspect.keys().copied());
            known.logs.insert(*id, log);
            self.take_in(*id, reading, &mut known).await?;
        }
        Ok(known)
    }

    async fn take_in(&mut self, producer: MachineId, reading: Reading, known: &mut Knowledge) -> Tried<()> {
        let Reading { arrivals, folded, reaches, rest } = reading;
        if let Want::Rows { period, .. } = self.want {
            known.in_period.take_in(producer, &arrivals, reaches, *period);
        }
        for object in arrivals.iter().flat_map(|arrival| &arrival.objects) {
            known.has_deltas |= object.label.as_ref().is_some_and(|label| label.delta.is_some());
            if let Some(part) = object.label.as_ref().and_then(|label| label.part) {
                self.joints
                    .extend([(part.file, part.offset), (part.file, part.offset.saturating_add(object.size))]);
            }
        }
        known.unread.extend(rest);
        self.excerpt.add(arrivals, &folded).await?;
        self.folded.extend(folded);
        Ok(())
    }

    /// A gateway that has crashed may go on from a part that a sheet has left out. Only that part's marks can join the two.
    async fn unfold_loose_joints(&mut self) -> Tried<()> {
        let has_joint_within = |it: &mut Folded| {
            let after_start = self.joints.range((it.file, it.bytes.start + 1)..).next();
            after_start.is_some_and(|&joint| joint < (it.file, it.bytes.end))
        };
        for fold in Vec::from_iter(self.folded.extract_if(.., has_joint_within)) {
            self.excerpt.add_parts_of(self.source, &fold).await?;
        }
        Ok(())
    }

    async fn judge(&self, known: Knowledge, want: &Want) -> Tried<(Knowledge, Needs)> {
        let (excerpt, want) = (self.excerpt.clone(), want.clone());
        blocking(move || {
            let needs =
                excerpt.read(|snapshot, visibility| known.needs(&want, Files { snapshot, visibility }))?;
            Ok((known, needs))
        })
        .await
    }
}
