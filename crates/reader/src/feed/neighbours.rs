//! Finding a part's neighbours in its file, with no catalog. They are mostly in the same log, but a bulky part goes to another.

use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, Priority};
use blindmesh_store::Run;

use super::{Arrived, Bookmark, Feed, unfollowed};
use crate::Result;
use crate::excerpt::{NoShortcut, Source, Tried, walk_back};

/// No more of a run's objects than this are looked through.
const MOST_POSITIONS_BACK: u64 = 1 << 14;
const FIRST_STEP: u64 = 8;

/// A walk back from a run's tip, in steps that double.
struct Walk {
    producer: MachineId,
    rest: Run,
    walked: u64,
}

impl Walk {
    fn new(producer: MachineId, rest: Run) -> Self {
        Self { producer, rest, walked: 0 }
    }

    fn is_over(&self) -> bool {
        self.rest.start >= self.rest.end || self.walked >= MOST_POSITIONS_BACK
    }

    /// It goes on only as far as the archives say that they hold its run. It fails if that is no less far.
    fn stop_short_of_a_loss(&mut self, feed: &Feed) -> Tried<()> {
        let (held, last) = (feed.held_runs_of(self.producer), self.rest.end - 1);
        let starts = held.iter().filter(|run| run.positions().contains(&last)).map(|run| run.start);
        let start = starts.min().unwrap_or(self.rest.end);
        if held.is_empty() || start <= self.rest.start {
            return Err(NoShortcut::Unfetched);
        }
        self.rest.start = start;
        Ok(())
    }

    /// The objects of the next step, the last first.
    async fn step(&mut self, feed: &Feed) -> Tried<Vec<Arrived>> {
        let from = self.rest.end.saturating_sub(self.walked.clamp(FIRST_STEP, MOST_POSITIONS_BACK / 4));
        let mut batches = match walk_back(&*feed.remote, self.producer, self.rest, from).await {
            Err(NoShortcut::Unfetched) => return self.stop_short_of_a_loss(feed).map(|()| Vec::new()),
            batches => batches?,
        };
        let before = batches.last().and_then(|it| Some((it.first(), it.prev()?)));
        let (end, tip) = before.unwrap_or((self.rest.start, self.rest.tip));
        self.walked += self.rest.end - end;
        self.rest = Run { end, tip, ..self.rest };
        batches.reverse();
        Ok(feed.arrived(&feed.remote.open(batches).await?, self.rest.start).into_iter().rev().collect())
    }
}

impl Arrived {
    /// Whether some parts of one file have all its bytes up to an offset.
    pub(super) fn reach(parts: &[Self], offset: u64) -> bool {
        let bytes = rangemap::RangeSet::from_iter(
            parts.iter().filter(|it| it.size > 0).map(|it| it.offset..it.end()),
        );
        bytes.gaps(&(0..offset)).next().is_none()
    }

    /// Whether it was saved before the object with this position and time. Only one log's positions can be compared.
    pub(super) fn is_before(&self, position: u64, saved_ns: u64) -> bool {
        if Priority::at(self.position()) == Priority::at(position) {
            self.position() < position
        } else {
            self.saved_ns < saved_ns
        }
    }
}

impl Feed {
    /// The part of its file that comes just before it, unless that is retracted, is far back or has not arrived.
    pub async fn before(&self, arrived: &Arrived) -> Result<Option<Arrived>> {
        let found = self.ending_at(arrived, arrived.offset, |it| it.size > 0).await.map_err(unfollowed)?;
        Ok(found.into_iter().find(|it| it.size > 0 && !self.is_retracted(it)))
    }

    /// The part with bytes that ends at some offset of a `later` one's file, and the moves that came between the two there.
    /// It stops at the first that `is_enough`.
    pub(super) async fn ending_at(
        &self,
        later: &Arrived,
        offset: u64,
        is_enough: impl Fn(&Arrived) -> bool,
    ) -> Tried<Vec<Arrived>> {
        let Some(marks) = later.part.and_then(|part| part.marks) else { return Ok(Vec::new()) };
        let is_one = |it: &Arrived| {
            let its_mark = it.part.and_then(|part| part.marks).map(|marks| marks.after);
            (it.file, it.end()) == (later.file, offset)
                && (offset < later.offset || its_mark == Some(marks.before))
                && (it.size > 0 || it.is_before(later.position(), later.saved_ns))
        };
        let (mut walks, mut found, mut failure) = (self.walks_from(later)?, Vec::<Arrived>::new(), None);
        while !walks.is_empty() {
            for mut walk in std::mem::take(&mut walks) {
                let Ok(objects) = walk.step(self).await.map_err(|error| failure = Some(error)) else {
                    continue;
                };
                let oldest = objects.last().cloned();
                for it in objects.into_iter().filter(is_one) {
                    let is_last = is_enough(&it);
                    found.push(it);
                    if is_last {
                        return Ok(found);
                    }
                }
                let with_bytes = found.iter().find(|it| it.size > 0).zip(oldest);
                let has_passed =
                    with_bytes.is_some_and(|(it, oldest)| oldest.is_before(it.position(), it.saved_ns));
                walks.extend((!has_passed && !walk.is_over()).then_some(walk));
            }
        }
        failure.filter(|_| found.iter().all(|it| it.size == 0)).map_or(Ok(found), Err)
    }

    /// Back from an object on its own run, and from the tip of each other run that may have earlier ones.
    fn walks_from(&self, later: &Arrived) -> Tried<Vec<Walk>> {
        let (producer, position, mut tips) = (later.batch().producer, later.position(), BTreeSet::new());
        let mut walks = vec![Walk::new(producer, later.run)];
        for run in self.runs_of(producer)? {
            if run.positions().contains(&position) {
                walks[0].rest.start = walks[0].rest.start.min(run.start);
            } else if (run.start < position || Priority::at(run.start) != Priority::at(position))
                && tips.insert(run.tip)
            {
                walks.push(Walk::new(producer, run));
            }
        }
        Ok(walks)
    }

    /// The trusted parts of a `sibling`'s file that a bookmark has passed, back to its first. It stops at any that `is_enough`.
    pub(super) async fn passed_parts(
        &self,
        bookmark: &Bookmark,
        sibling: &Arrived,
        is_enough: impl Fn(&Arrived) -> bool,
    ) -> Tried<Vec<Arrived>> {
        let (producer, mut found) = (sibling.batch().producer, Vec::<Arrived>::new());
        let runs = bookmark.runs.get(&producer).map_or(&[][..], Vec::as_slice);
        let mut walks = Vec::from_iter(runs.iter().map(|&run| Walk::new(producer, run)));
        while !walks.is_empty() && !found.iter().any(&is_enough) {
            let mut oldest = Vec::new();
            for walk in &mut walks {
                let objects = walk.step(self).await?;
                oldest.push(objects.last().cloned());
                found.extend(objects.into_iter().filter(|it| it.file == sibling.file));
            }
            self.keep_trusted(producer, &mut found)?;
            let (first, mut oldest) = (found.iter().find(|it| it.offset == 0), oldest.into_iter());
            walks.retain(|walk| {
                let pair = oldest.next().flatten().zip(first);
                !walk.is_over()
                    && !pair.is_some_and(|(it, first)| it.is_before(first.position(), first.saved_ns))
            });
        }
        Ok(found)
    }

    pub(super) fn keep_trusted(&self, producer: MachineId, objects: &mut Vec<Arrived>) -> Tried<()> {
        let trusted = self.runs_of(producer)?;
        objects.retain(|it| trusted.iter().any(|run| run.positions().contains(&it.position())));
        Ok(())
    }

    /// Those objects on some runs that are `wanted`, and were saved since the one with this position and time.
    pub(super) async fn saved_since(
        &self,
        (producer, runs): (MachineId, &[Run]),
        (position, saved_ns): (u64, u64),
        wanted: impl Fn(&Arrived) -> bool,
    ) -> Tried<Vec<Arrived>> {
        let mut found = Vec::new();
        for &run in runs {
            let is_earlier = Priority::at(run.start) == Priority::at(position) && run.end <= position;
            let (mut walk, mut has_passed) = (Walk::new(producer, run), is_earlier);
            while !has_passed && !walk.is_over() {
                let objects = walk.step(self).await?;
                has_passed = objects.last().is_some_and(|it| it.is_before(position, saved_ns));
                found.extend(objects.into_iter().filter(&wanted));
            }
        }
        Ok(found)
    }
}
