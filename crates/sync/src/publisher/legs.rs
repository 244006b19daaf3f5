//! The outbox, divided so that its newest objects need not wait for the rest.
//!
//! A *leg* is a stretch of positions that is sent in order. Mostly there is one. When a backlog stands before
//! the newest objects, the publisher *jumps*: the backlog becomes a closed leg, and a new leg begins after it.
//! A closed leg is dropped once all of it is replicated.

use std::time::Duration;

use blindmesh_seal::{BatchId, ObjectId};
use blindmesh_store::OutboxCursor;
use minicbor::{Decode, Encode};

use super::adopt::Adoption;
use super::source::Source;
use crate::Now;
use crate::cx::Cx;

const FILE: &str = "legs";
/// A restart that finds an older file asks again about what has landed since, which costs a few radio bytes.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// The least time between two jumps. It doubles with each leg, so a link that never catches up has few.
const FIRST_JUMP_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Leg {
    /// From its start to here, it is replicated.
    pub landed: OutboxCursor,
    /// Its first object that is in no flight.
    pub next_cut: u64,
    pub closed: Option<Closure>,
    pub adoption: Adoption,
}

/// Where a leg ends. The batch after it names its last, so it has to be cut just as was planned.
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

impl Leg {
    fn new(landed: OutboxCursor, closed: Option<Closure>) -> Self {
        Self { landed, next_cut: landed.position, closed, adoption: Adoption::default() }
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

    pub fn contains(&self, position: u64) -> bool {
        (self.landed.position..self.end()).contains(&position)
    }

    /// How many of its objects are in no flight, if the outbox ends at `saved_end`.
    pub fn uncut(&self, saved_end: u64) -> u64 {
        self.end().min(saved_end).saturating_sub(self.next_cut)
    }
}

/// Oldest first. All but the last are closed, and all that lies between two of them is replicated.
pub(super) struct Legs {
    legs: Vec<Leg>,
    jumped_at: Option<Now>,
    /// The last object that has landed, by position.
    highest: Option<(u64, ObjectId)>,
    /// When the file is to be brought up to date.
    save_at: Option<Now>,
}

#[derive(Default, Encode, Decode)]
struct Saved {
    /// Each leg's landed position, the batch that ends there, and its closure.
    #[n(0)]
    legs: Vec<(u64, Option<BatchId>, Option<Closure>)>,
    #[n(1)]
    highest: Option<(u64, ObjectId)>,
}

impl Default for Legs {
    fn default() -> Self {
        Self::at(OutboxCursor::default())
    }
}

impl Legs {
    pub fn at(released: OutboxCursor) -> Self {
        Self { legs: vec![Leg::new(released, None)], jumped_at: None, highest: None, save_at: None }
    }

    /// Takes up the legs from before the restart. They say that objects need not be sent, so they are
    /// believed only of the very outbox that they were written for.
    pub fn load(&mut self, cx: &Cx, outbox: &Source) {
        let (Saved { legs, highest }, released) = (cx.load_state(FILE), outbox.cursor());
        let leg = |(position, prev, closed)| {
            Leg::new(
                if position > released.position { OutboxCursor { position, prev } } else { released },
                closed,
            )
        };
        let legs: Vec<_> = legs.into_iter().map(leg).filter(|leg| leg.landed.position < leg.end()).collect();
        let fits =
            legs.last().is_some_and(|last| last.closed.is_none() && last.landed.position <= outbox.end())
                && legs.windows(2).all(|pair| pair[0].end() <= pair[1].landed.position);
        let is_ours = |(position, id)| position < released.position || outbox.has(position, id);
        if fits && highest.is_none_or(is_ours) {
            (self.legs, self.highest) = (legs, highest);
        }
    }

    pub fn save(&mut self, cx: &mut Cx) {
        if self.save_at.take().is_some() {
            let legs = self.legs.iter().map(|leg| (leg.landed.position, leg.landed.prev, leg.closed.clone()));
            let saved = Saved { legs: legs.collect(), highest: self.highest };
            cx.save_state(FILE, &if self.legs.len() > 1 { saved } else { Saved::default() });
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if self.save_at.is_some_and(|at| cx.is_due(at)) {
            self.save(cx);
        }
    }

    pub fn all(&self) -> &[Leg] {
        &self.legs
    }

    pub fn all_mut(&mut self) -> &mut [Leg] {
        &mut self.legs
    }

    /// The leg that new objects join.
    pub fn newest(&self) -> &Leg {
        self.legs.last().expect("the open leg is never dropped")
    }

    /// All before this is replicated.
    pub fn front(&self) -> OutboxCursor {
        self.legs[0].landed
    }

    /// Whether nothing has landed beyond the front.
    pub fn is_all_unlanded(&self) -> bool {
        self.legs.windows(2).all(|pair| pair[0].end() == pair[1].landed.position)
    }

    /// Makes one leg of all that is unlanded, which now begins at `start`.
    pub fn start_over(&mut self, cx: &mut Cx, start: OutboxCursor) {
        *self = Self { save_at: Some(cx.now), ..Self::at(start) };
        self.save(cx);
    }

    /// When another jump may be made.
    pub fn next_jump(&self) -> Now {
        let pause = FIRST_JUMP_PAUSE * (1 << (self.legs.len() - 1).min(30));
        self.jumped_at.map_or(Now::ZERO, |at| at + pause)
    }

    /// Closes the newest leg, and begins another after it. `last` is the batch that will end there.
    pub fn jump(&mut self, cx: &mut Cx, closure: Closure, last: Option<BatchId>) {
        let start = OutboxCursor { position: closure.end, prev: last };
        let adoption = self.newest().adoption.concluded();
        if let Some(leg) = self.legs.last_mut() {
            leg.closed = Some(closure);
        }
        self.legs.push(Leg { adoption, ..Leg::new(start, None) });
        (self.jumped_at, self.save_at) = (Some(cx.now), Some(cx.now));
        self.save(cx);
    }

    /// A leg has landed as far as `cursor`. `last` is the object before that, unless it has rotted.
    pub fn land(&mut self, cx: &Cx, index: usize, cursor: OutboxCursor, last: Option<ObjectId>) {
        self.legs[index].landed = cursor;
        self.highest = self.highest.max(last.map(|id| (cursor.position - 1, id)));
        if index > 0 {
            self.save_at.get_or_insert(cx.now + SAVE_EVERY);
        }
    }

    pub fn drop_finished(&mut self, cx: &Cx) {
        if self.legs.extract_if(.., |leg| leg.landed.position >= leg.end()).count() > 0 {
            self.save_at.get_or_insert(cx.now + SAVE_EVERY);
        }
    }
}
