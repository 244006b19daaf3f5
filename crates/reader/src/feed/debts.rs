//! What a bookmark has passed and still owes. Whatever is not given when it is news is noted here, or is never given.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindmesh_seal::{BatchRef, MAX_POSITION, MachineId, ObjectId};
use minicbor::{Decode, Encode};

use super::moves::Move;
use super::{Arrived, Bookmark, Feed, STEP_POSITIONS};
use crate::excerpt::{Source, Tried, batches_at};

/// A bookmark stays short.
const MOST_OWED: usize = 256;
/// It knows of so many moves, and of fewer once it is written down. Any other is looked up.
const MOST_MOVES: usize = 1024;
const MOST_WRITTEN_MOVES: usize = 64;
/// A gateway gathers rows for a minute. After this, a part that may be a copy is given all the same.
const LONGEST_HOLD: Duration = Duration::from_secs(75);

/// Those of a bookmark's debts that wait for something other than an archive's answer.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct Debts {
    /// The oldest comes first.
    #[n(0)]
    waits: Vec<Wait>,
    /// The positions of what was retracted: those of single objects, and those among which a whole file's parts lie.
    #[n(1)]
    withheld: BTreeMap<(MachineId, Option<ObjectId>), Vec<Range<u64>>>,
    /// The one that has had no news for longest comes first.
    #[n(2)]
    pub moves: Vec<Move>,
    /// Whether any move that may matter has been dropped from those.
    #[cbor(n(3), default)]
    pub lacks_moves: bool,
    /// Those of the owed objects that were [held](Bookmark::hold), and have not failed.
    #[cbor(n(4), default)]
    held: BTreeSet<ObjectId>,
}

/// An owed object that has the rows of another log. The next news of either file shows whether that was merged into it.
#[derive(Clone, Debug)]
pub(super) struct Hold {
    object: Arrived,
    log: ObjectId,
    since: Instant,
}

/// An object that lacks the part which ends at some offset of its file: a move for its earlier rows, and any other for its first.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
struct Wait {
    #[n(0)]
    file: u64,
    #[n(1)]
    lack: MissingPart,
    #[n(2)]
    batch: BatchRef,
    #[n(3)]
    id: ObjectId,
}

/// A part that was needed, and not had.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct MissingPart {
    /// Where it ends in its file.
    #[n(0)]
    pub end: u64,
    /// If so, it is tried again from time to time. Otherwise it will be news.
    #[n(1)]
    pub may_have_arrived: bool,
}

/// Why an object is given.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Turn {
    News,
    Owed,
    Held,
    /// For only what needed the part that ends here.
    Waited(u64),
}

impl Debts {
    pub fn note_move(&mut self, moved: Move) {
        if self.moves.len() >= MOST_MOVES {
            let oldest = self.moves.iter().position(|it| !it.is_undecided).unwrap_or(0);
            self.lacks_moves |= self.moves.remove(oldest).may_matter();
        }
        self.moves.push(moved);
    }

    pub fn to_write(&self) -> Self {
        let (mut debts, older) = (self.clone(), self.moves.len().saturating_sub(MOST_WRITTEN_MOVES));
        debts.lacks_moves |=
            debts.moves.extract_if(..older, |it| !it.is_undecided).filter(Move::may_matter).count() > 0;
        debts
    }

    pub fn are_possible(&self) -> bool {
        let withheld = self.withheld.values().flatten().cloned();
        let mut all = self.waits.iter().map(|it| it.batch.positions()).chain(withheld);
        all.all(|it| !it.is_empty() && it.end <= MAX_POSITION)
    }
}

impl Bookmark {
    /// Notes that an object could not be read, so that [`Feed::owed`] gives it again. False if too many are owed already.
    pub fn put_off(&mut self, arrived: &Arrived) -> bool {
        if let Turn::Waited(end) = arrived.turn {
            self.wait(arrived, MissingPart { end, may_have_arrived: true });
            return true;
        }
        let has_room = self.owed.len() < MOST_OWED;
        self.owed.extend(has_room.then(|| (arrived.batch(), arrived.id())));
        has_room
    }

    /// Puts off an object until there is news of its file or of this `log`, or for a short while. False if it cannot.
    pub fn hold(&mut self, object: &Arrived, log: ObjectId) -> bool {
        let is_held = object.turn == Turn::News && self.owed.len() < MOST_OWED / 2 && self.put_off(object);
        self.debts.held.extend(is_held.then(|| object.id()));
        self.holds.extend(is_held.then(|| Hold { object: object.clone(), log, since: Instant::now() }));
        is_held
    }

    /// The objects that were held for any of this news.
    pub(super) fn release(&mut self, news: &[Arrived]) -> Vec<Arrived> {
        let is_over = |hold: &mut Hold| news.iter().any(|it| [hold.log, hold.object.file].contains(&it.file));
        let over = self.holds.extract_if(.., is_over).map(|it| Arrived { turn: Turn::Held, ..it.object });
        over.filter(|it| self.debts.held.remove(&it.id()) && self.owed.remove(&(it.batch(), it.id())))
            .collect()
    }

    /// Notes that an object is to be given again once an earlier part can be had. One that is lost never can, so the oldest makes room.
    pub fn wait(&mut self, arrived: &Arrived, lack: MissingPart) {
        let (waits, batch, id) = (&mut self.debts.waits, arrived.batch(), arrived.id());
        waits.extend(arrived.part.map(|part| Wait { file: part.file, lack, batch, id }));
        waits.drain(..waits.len().saturating_sub(MOST_OWED));
    }

    /// Notes that an object is hidden by a retraction, so that [`Feed::owed`] gives it if that is undone.
    fn withhold(&mut self, arrived: &Arrived, whole_file: Option<ObjectId>) {
        let ranges = self.debts.withheld.entry((arrived.batch().producer, whole_file)).or_default();
        let position = arrived.position();
        let leads_to_it = |it: &&mut Range<u64>| {
            it.end == position || whole_file.is_some() && arrived.run.start <= it.start && it.end < position
        };
        match ranges.iter_mut().filter(leads_to_it).max_by_key(|it| it.end) {
            Some(range) => range.end = position + 1,
            None => ranges.push(position..position + 1),
        }
    }
}

impl Feed {
    /// Notes that an object is retracted, or rests on one that is.
    pub fn withhold(&self, bookmark: &mut Bookmark, arrived: &Arrived) {
        let is_of_whole_file = arrived.part.is_some() && self.remote.roster().is_retracted(&arrived.file);
        bookmark.withhold(arrived, is_of_whole_file.then_some(arrived.file));
    }

    /// The objects that are worth another try, which the bookmark then no longer owes. `None` if it owes none that can be found.
    pub async fn owed(&self, bookmark: &mut Bookmark) -> Option<Vec<Arrived>> {
        let mut found = self.restored(bookmark).await;
        bookmark.holds.retain(|it| it.since.elapsed() < LONGEST_HOLD);
        for (batch, id) in bookmark.owed.clone() {
            if bookmark.holds.iter().all(|it| it.object.id() != id)
                && let Some(object) = self.find(batch, id).await
            {
                let turn = if bookmark.debts.held.remove(&id) { Turn::Held } else { Turn::Owed };
                found.push(Arrived { turn, ..object });
                bookmark.owed.remove(&(batch, id));
            }
        }
        found.extend(self.end_waits(bookmark, |it| it.lack.may_have_arrived).await);
        (!found.is_empty()).then_some(found)
    }

    /// The objects that have waited for this one.
    pub(super) async fn waiting_for(&self, arrived: &Arrived, bookmark: &mut Bookmark) -> Vec<Arrived> {
        let its = arrived.part.filter(|_| arrived.size > 0).map(|part| (part.file, arrived.end()));
        self.end_waits(bookmark, |it| Some((it.file, it.lack.end)) == its).await
    }

    async fn end_waits(&self, bookmark: &mut Bookmark, is_over: impl Fn(&Wait) -> bool) -> Vec<Arrived> {
        let (waits, mut found) = (&mut bookmark.debts.waits, Vec::new());
        let over = Vec::from_iter(waits.extract_if(.., |it| is_over(it)));
        for wait in over {
            match self.find(wait.batch, wait.id).await {
                Some(object) => found.push(Arrived { turn: Turn::Waited(wait.lack.end), ..object }),
                None => {
                    waits.push(Wait { lack: MissingPart { may_have_arrived: true, ..wait.lack }, ..wait })
                }
            }
        }
        found.sort_by_key(|it| it.offset);
        found
    }

    async fn find(&self, batch: BatchRef, id: ObjectId) -> Option<Arrived> {
        let runs = self.runs_of(batch.producer).ok()?;
        let run = runs.iter().find(|run| run.positions().contains(&(batch.end() - 1)))?;
        let open = self.remote.open(vec![self.remote.batch(&batch).await.ok()?]).await.ok()?;
        self.arrived(&open, run.start).into_iter().find(|it| it.id() == id)
    }

    /// The objects that were withheld, and are not retracted now. It looks once for each roster.
    async fn restored(&self, bookmark: &mut Bookmark) -> Vec<Arrived> {
        let (roster, mut found) = (self.remote.roster(), Vec::new());
        if mem::replace(&mut bookmark.roster, Arc::downgrade(roster)).ptr_eq(&bookmark.roster) {
            return found;
        }
        for ((producer, file), ranges) in mem::take(&mut bookmark.debts.withheld) {
            for positions in ranges {
                if file.is_none_or(|file| !roster.is_retracted(&file))
                    && let Ok(objects) = self.objects_at(producer, file, &positions).await
                {
                    found.extend(objects);
                } else {
                    bookmark.debts.withheld.entry((producer, file)).or_default().push(positions);
                    if file.is_none_or(|file| !roster.is_retracted(&file)) {
                        bookmark.roster = Default::default();
                    }
                }
            }
        }
        found.sort_by_key(|it| (it.saved_ns, it.offset));
        found
    }

    /// The trusted objects at some positions, of one file or of any.
    async fn objects_at(
        &self,
        producer: MachineId,
        file: Option<ObjectId>,
        positions: &Range<u64>,
    ) -> Tried<Vec<Arrived>> {
        let mut found = BTreeMap::new();
        for run in self.runs_of(producer)? {
            let mut rest = positions.start.max(run.start)..positions.end.min(run.end);
            while !rest.is_empty() {
                let step = rest.start..rest.end.min(rest.start + STEP_POSITIONS);
                rest.start = step.end;
                let batches = batches_at(&*self.remote, producer, run, step).await?;
                for it in self.arrived(&self.remote.open(batches).await?, run.start) {
                    if it.size > 0
                        && positions.contains(&it.position())
                        && file.is_none_or(|file| file == it.file)
                    {
                        found.insert((it.position(), it.id()), Arrived { turn: Turn::Owed, ..it });
                    }
                }
            }
        }
        Ok(found.into_values().collect())
    }
}
