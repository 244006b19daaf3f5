//! What a follower will not be given, because a station's logs lack it. It goes by the same rules as any read.

use std::ops::Range;
use std::sync::{Arc, Weak};

use blindmesh_roster::StationName;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use blindmesh_sync::Roll;
use rangemap::RangeSet;

use super::{Bookmark, Feed, unfollowed};
use crate::excerpt::{NoShortcut, Source, Tried, batches_at, holes_among};
use crate::whole::are_written_off;
use crate::{Absence, Absent, Doubt, Doubts, Result};

/// The last search for a station's losses.
#[derive(Clone, Debug, Default)]
pub(super) struct Searched {
    /// The roll call that it went by, unless there has been news since.
    roll: Weak<Roll>,
    shapes: Vec<Shape>,
}

/// All of one producer that a new loss would change. A run that only grows changes none of it.
#[derive(Clone, Debug, PartialEq)]
struct Shape {
    is_member: bool,
    starts: Vec<u64>,
    of_losses: Vec<Run>,
    vanished: Vec<Doubt>,
}

impl Searched {
    pub fn note_news(&mut self) {
        self.roll = Weak::new();
    }

    /// Notes that some batches were announced, and were not handed over.
    pub fn note_detour(&mut self) {
        self.shapes.clear();
    }
}

impl Feed {
    /// What a station lacks, once it has no more [news](Self::news). `None` if that is as it was when the bookmark last asked.
    pub async fn losses(&self, station: &StationName, bookmark: &mut Bookmark) -> Result<Option<Doubts>> {
        let roll = Arc::downgrade(&self.remote.roll);
        if bookmark.searched.roll.ptr_eq(&roll) {
            return Ok(None);
        }
        let shapes = Vec::from_iter(self.stations[station].iter().map(|&it| self.shape_of(it, bookmark)));
        let mut losses = None;
        if shapes != bookmark.searched.shapes {
            losses = Some(match self.losses_by_outline(station, &shapes).await {
                Err(NoShortcut::Unproved(_) | NoShortcut::TooLong | NoShortcut::Sealed) => {
                    let doubts = self.reader.for_another_read().check(&station.prefix()).await?;
                    doubts.only(|it| matches!(it, Doubt::Absent(_)))
                }
                losses => losses.map_err(unfollowed)?,
            });
        }
        bookmark.searched = Searched { roll, shapes };
        Ok(losses)
    }

    fn shape_of(&self, producer: MachineId, bookmark: &Bookmark) -> Shape {
        Shape {
            is_member: self.remote.roster().member(producer).is_some(),
            starts: bookmark.runs.get(&producer).into_iter().flatten().map(|run| run.start).collect(),
            of_losses: self.remote.runs_of(producer).into_iter().filter(Run::is_of_losses).collect(),
            vanished: self.reader.parts.checker.vanished(producer),
        }
    }

    async fn losses_by_outline(&self, station: &StationName, shapes: &[Shape]) -> Tried<Doubts> {
        let mut doubts = Doubts::default();
        for (&producer, shape) in self.stations[station].iter().zip(shapes) {
            let (present, held) = (self.remote.runs_of(producer), self.remote.held_runs_of(producer));
            let unfetched = self.unfetched(producer, &present, &held).await;
            let runs = if unfetched.is_empty() { &present } else { &held };
            doubts.extend(holes_among(&*self.remote, producer, runs).await?);
            doubts.extend(shape.vanished.iter().cloned().chain(unfetched));
        }
        Ok(doubts)
    }

    /// The stretches that are announced, that no archive claims, and whose last batches none hands over.
    async fn unfetched(&self, producer: MachineId, present: &[Run], held: &[Run]) -> Vec<Doubt> {
        let (roster, claimed) = (self.remote.roster(), RangeSet::from_iter(held.iter().map(Run::positions)));
        let mut doubts = Vec::new();
        for &run in present.iter().filter(|run| !held.contains(run)) {
            let mut stretches = RangeSet::from_iter(claimed.gaps(&run.positions()));
            // The other side of a fork may have taken all its positions.
            stretches.insert(run.end - 1..run.end);
            let mut missing = Vec::<Range<u64>>::new();
            for stretch in stretches {
                let last = batches_at(&*self.remote, producer, run, stretch.end - 1..stretch.end).await;
                missing.extend(last.is_err().then_some(stretch));
            }
            let is_accepted = are_written_off(roster, &[run.write_off_id(producer)]);
            let why = if is_accepted { Absence::WrittenOff } else { Absence::Unfetched };
            doubts.extend(Absent::doubt(roster, producer, why, missing, &[]));
        }
        doubts
    }
}
