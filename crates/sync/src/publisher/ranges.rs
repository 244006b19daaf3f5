//! Each outbox, divided so that its newest objects need not wait for the rest.
//!
//! A *range* is a stretch of positions that is sent in order. Mostly there is one. When a backlog stands before
//! the newest objects, the publisher *jumps*: the backlog becomes a closed range, and a new range begins after it.
//! A closed range is *split* in the same way, behind a flight that has to wait.
//! It is dropped once all of it is replicated.

use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{BatchId, ObjectId, PerPriority, Priority};
use blindmesh_store::{OutboxCursor, Shelf};
use minicbor::{Decode, Encode};

use super::adopt::Adoption;
use super::landed::may_be_fetched;
use super::outbox::ShiftedOutbox;
use super::plan::Foretold;
use crate::Now;
use crate::cx::Cx;

const FILES: PerPriority<&str> = PerPriority::new(["ranges-high", "ranges", "ranges-low", "ranges-hold"]);
/// A restart that finds an older file looks in its store, or asks again, for what has landed since.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// The least time between two jumps. It doubles with each range, so a link that never catches up has few.
const FIRST_JUMP_PAUSE: Duration = Duration::from_millis(250);
/// With this many ranges, the rest wait behind an upload that is to be resumed.
const MOST_RANGES_TO_SPLIT: usize = 5;

pub(super) struct SendRange {
    /// From its start to here, it is replicated. It names only a batch that has landed.
    pub landed: OutboxCursor,
    /// What its first batch names, until that has landed, if it began ahead of the range before it.
    foretold: Option<Foretold>,
    /// Its first object that is in no flight.
    pub next_cut: u64,
    pub closed: Option<Closure>,
    pub adoption: Adoption,
}

/// Where a range ends. The batch after it names its last, so it has to be cut just as was planned.
#[derive(Clone, Encode, Decode)]
pub(super) struct Closure {
    #[n(0)]
    pub end: u64,
    /// The ends of the batches that had been cut before it was planned.
    #[n(1)]
    pub early_ends: Vec<u64>,
    /// The size of the rest.
    #[n(2)]
    pub batch_bytes: usize,
}

impl SendRange {
    fn new(landed: OutboxCursor, closed: Option<Closure>) -> Self {
        Self { landed, foretold: None, next_cut: landed.position, closed, adoption: Adoption::default() }
    }

    fn ahead(start: Foretold, closed: Option<Closure>) -> Self {
        Self {
            foretold: Some(start),
            ..Self::new(OutboxCursor { position: start.position, prev: None }, closed)
        }
    }

    /// What its next batch follows.
    pub fn before(&self) -> Foretold {
        self.foretold.unwrap_or(Foretold::new(self.landed.position, self.landed.prev))
    }

    pub fn priority(&self) -> Priority {
        Priority::at(self.landed.position)
    }

    pub fn end(&self) -> u64 {
        self.closed.as_ref().map_or(u64::MAX, |closure| closure.end)
    }

    /// If it is closed, how large its next cut is to be, and where that must end.
    pub fn planned_cut(&self) -> Option<(usize, u64)> {
        let closure = self.closed.as_ref()?;
        let early_end = closure.early_ends.iter().find(|&&end| end > self.next_cut);
        Some(early_end.map_or((closure.batch_bytes, closure.end), |&end| (usize::MAX, end)))
    }

    /// Where a cut that begins at `first` has to end.
    pub fn end_of_cut_at(&self, first: u64) -> u64 {
        match self.planned_cut() {
            Some((_, end)) if end > first => end,
            _ => self.end(),
        }
    }

    pub fn contains(&self, position: u64) -> bool {
        (self.landed.position..self.end()).contains(&position) && Priority::at(position) == self.priority()
    }

    /// If the store holds the batch that is to land next, with this outbox's objects: where that ends, and its last object.
    /// A batch with a delta is asked about again, since its copy does not show what its receipts said of the bases.
    fn next_in_store(&self, cx: &mut Cx, outbox: &ShiftedOutbox) -> Option<(OutboxCursor, ObjectId)> {
        let stored = cx.store.at(Shelf::Held, cx.me(), self.landed.position).ok()?;
        let mut fitting =
            stored.into_iter().filter(|it| it.first == self.landed.position && it.end() <= self.end());
        fitting.find_map(|it| {
            let last = cx.store.batch(&it).ok()?.items().last()?.id;
            let cursor = OutboxCursor { position: it.end(), prev: Some(it.id) };
            let has_no_delta = || {
                let cut = outbox.cut(it.first, usize::MAX).ok().flatten();
                cut.is_some_and(|cut| {
                    cut.draft.first == it.first && cut.ending_by(it.end()).draft.awaits.is_empty()
                })
            };
            (outbox.has(it.end() - 1, last) && has_no_delta()).then_some((cursor, last))
        })
    }

    /// How many of its objects are in no flight, if the outbox ends at `saved_end`.
    pub fn uncut(&self, saved_end: u64) -> u64 {
        self.end().min(saved_end).saturating_sub(self.next_cut)
    }
}

/// The ranges of all logs, the least urgent log's first. So whichever is last goes first.
///
/// One log's are oldest first. All but its last are closed, and all that lies between two of them is replicated.
#[derive(Default)]
pub(super) struct SendRanges {
    ranges: Vec<SendRange>,
    logs: PerPriority<LogNotes>,
}

#[derive(Default)]
struct LogNotes {
    jumped_at: Option<Now>,
    /// The last object that has landed, by position.
    highest: Option<(u64, ObjectId)>,
    /// When the file is to be brought up to date.
    save_at: Option<Now>,
}

#[derive(Default, Encode, Decode)]
struct Saved {
    /// Each range's landed position, the batch that ends there, and its closure. That batch is only foretold if the range
    /// before ends there too.
    #[n(0)]
    ranges: Vec<(u64, Option<BatchId>, Option<Closure>)>,
    #[n(1)]
    highest: Option<(u64, ObjectId)>,
}

impl SendRanges {
    /// Gives a log one range, which begins at `start`.
    pub fn begin(&mut self, start: OutboxCursor) {
        self.replace(vec![SendRange::new(start, None)], None);
    }

    fn replace(&mut self, ranges: Vec<SendRange>, highest: Option<(u64, ObjectId)>) {
        let log = ranges[0].priority();
        self.ranges.splice(self.indices(log), ranges);
        self.logs[log] = LogNotes { highest, ..LogNotes::default() };
    }

    /// Takes up the ranges from before the restart. They say that objects need not be sent, so they are
    /// believed only of the very outbox that they were written for.
    pub fn load(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox) {
        let log = outbox.priority();
        let (Saved { ranges, highest }, released) = (cx.load_state(FILES[log]), outbox.cursor());
        let mut last_end = None;
        let range = |(position, prev, closed): (_, _, Option<Closure>)| {
            let is_ahead =
                std::mem::replace(&mut last_end, closed.as_ref().map(|it| it.end)) == Some(position);
            if position <= released.position {
                SendRange::new(released, closed)
            } else if is_ahead {
                SendRange::ahead(Foretold::new(position, prev), closed)
            } else {
                SendRange::new(OutboxCursor { position, prev }, closed)
            }
        };
        let ranges: Vec<_> =
            ranges.into_iter().map(range).filter(|range| range.landed.position < range.end()).collect();
        let fits =
            ranges.last().is_some_and(|last| last.closed.is_none() && last.landed.position <= outbox.end())
                && ranges.windows(2).all(|pair| pair[0].end() <= pair[1].landed.position);
        let is_ours = || match highest {
            Some((position, id)) => position < released.position || outbox.has(position, id),
            // No object shows that the positions mean what they did, so none may be passed over.
            None => ranges[0].landed.position == released.position && are_unlanded(&ranges),
        };
        if fits && is_ours() {
            self.replace(ranges, highest)
        } else {
            self.begin(released)
        }
        self.land_what_is_stored(cx, outbox);
    }

    /// A power cut sets back the cursor and the file, which are not synced for each batch. The store's copies are.
    /// Asking about those again would do, but if their holders are dark, they would cross the radio ahead of what has no copy.
    fn land_what_is_stored(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox) {
        let fetched = may_be_fetched(cx);
        for index in self.indices(outbox.priority()) {
            while let Some((cursor, last)) = self.ranges[index].next_in_store(cx, outbox)
                && !fetched.contains(&(cursor.position - 1))
            {
                self.land(cx, index, cursor, Some(last));
            }
        }
        self.drop_finished(cx);
    }

    pub fn save(&mut self, cx: &mut Cx, log: Priority) {
        let mut saved = Saved::default();
        if self.of(log).len() > 1 {
            let mut last_end = None;
            let row = |range: &SendRange| {
                let OutboxCursor { position, prev } = range.landed;
                let is_ahead = last_end.replace(range.end()) == Some(position);
                (
                    position,
                    if is_ahead { range.before().prev_at(position) } else { prev },
                    range.closed.clone(),
                )
            };
            saved = Saved { ranges: self.of(log).iter().map(row).collect(), highest: self.logs[log].highest };
        }
        self.logs[log].save_at = None;
        cx.save_state_if_changed(FILES[log], &saved);
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        for log in Priority::ALL {
            if self.logs[log].save_at.is_some_and(|at| cx.is_due(at)) {
                self.save(cx, log);
            }
        }
    }

    /// Where one log's ranges are among all.
    pub fn indices(&self, log: Priority) -> Range<usize> {
        self.ranges.partition_point(|it| it.priority() > log)
            ..self.ranges.partition_point(|it| it.priority() >= log)
    }

    pub fn of(&self, log: Priority) -> &[SendRange] {
        &self.ranges[self.indices(log)]
    }

    pub fn all(&self) -> &[SendRange] {
        &self.ranges
    }

    pub fn all_mut(&mut self) -> &mut [SendRange] {
        &mut self.ranges
    }

    /// The range that new objects join.
    pub fn newest(&self, log: Priority) -> &SendRange {
        self.of(log).last().expect("the open range is never dropped")
    }

    /// All before this is replicated.
    pub fn front(&self, log: Priority) -> OutboxCursor {
        self.of(log)[0].landed
    }

    /// Whether nothing has landed beyond the front.
    pub fn is_all_unlanded(&self, log: Priority) -> bool {
        are_unlanded(self.of(log))
    }

    /// When another jump may be made.
    pub fn next_jump(&self, log: Priority) -> Now {
        let pause = FIRST_JUMP_PAUSE * (1 << (self.of(log).len() - 1).min(30));
        self.logs[log].jumped_at.map_or(Now::ZERO, |at| at + pause)
    }

    /// Closes a log's newest range, and begins another at the `start` that follows it.
    pub fn jump(&mut self, cx: &mut Cx, log: Priority, closure: Closure, start: Foretold) {
        let index = self.indices(log).end;
        let adoption = self.newest(log).adoption.concluded();
        self.ranges[index - 1].closed = Some(closure);
        self.ranges.insert(index, SendRange { adoption, ..SendRange::ahead(start, None) });
        self.logs[log].jumped_at = Some(cx.now);
        self.save(cx, log);
    }

    /// Whether what is left of this range may be made a range of its own.
    pub fn may_split(&self, index: usize) -> bool {
        self.ranges[index].closed.is_some()
            && self.of(self.ranges[index].priority()).len() < MOST_RANGES_TO_SPLIT
    }

    /// Ends a range at `start`, and makes the rest of it a range of its own, which is cut as was planned.
    pub fn split(&mut self, cx: &mut Cx, index: usize, start: Foretold) {
        let front = &mut self.ranges[index];
        let concluded = front.adoption.concluded();
        let (adoption, next_cut) = (std::mem::replace(&mut front.adoption, concluded), front.next_cut);
        let rest = SendRange { next_cut, adoption, ..SendRange::ahead(start, front.closed.clone()) };
        // An open range is split only after its first batch.
        let as_one_batch = Closure { end: 0, early_ends: vec![start.position], batch_bytes: 0 };
        (front.closed.get_or_insert(as_one_batch).end, front.next_cut) = (start.position, start.position);
        self.ranges.insert(index + 1, rest);
        self.save(cx, Priority::at(start.position));
    }

    /// A range has landed as far as `cursor`. `last` is the object before that, unless it has rotted.
    pub fn land(&mut self, cx: &Cx, index: usize, cursor: OutboxCursor, last: Option<ObjectId>) {
        (self.ranges[index].landed, self.ranges[index].foretold) = (cursor, None);
        let log = self.ranges[index].priority();
        let (is_front, notes) = (index == self.indices(log).start, &mut self.logs[log]);
        notes.highest = notes.highest.max(last.map(|id| (cursor.position - 1, id)));
        if !is_front {
            notes.save_at.get_or_insert(cx.now + SAVE_EVERY);
        }
    }

    pub fn drop_finished(&mut self, cx: &Cx) {
        for index in 1..self.ranges.len() {
            let (before, end) = (self.ranges[index - 1].landed, self.ranges[index - 1].end());
            let next = &mut self.ranges[index];
            if before.position == end && next.landed.position == end {
                next.landed = before;
            }
        }
        for range in self.ranges.extract_if(.., |range| range.landed.position >= range.end()) {
            self.logs[range.priority()].save_at.get_or_insert(cx.now + SAVE_EVERY);
        }
    }
}

fn are_unlanded(ranges: &[SendRange]) -> bool {
    ranges.windows(2).all(|pair| pair[0].end() == pair[1].landed.position)
}
