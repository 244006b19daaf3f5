//! Rewraps from other archives, waiting their turn.
//!
//! They come by the thousand, and each takes a signature check and several look-ups. Nobody is waiting
//! for one, so they are taken a few at a time, and receipts pass in between. What is dropped from here
//! is pulled later.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{HEDGE, NOTES_PER_MESSAGE, WAITING_NOTE_BYTES};
use crate::refusal::Handled;
use crate::{ConnId, Engine, Now, Refusal};

/// A step takes about 2 ms.
const STEP_NOTES: usize = 12;
const STEP_EVERY: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Inbox {
    queues: BTreeMap<ConnId, Queue>,
    /// Peers take turns, so that one cannot keep out the others.
    last_served: Option<ConnId>,
    step_at: Now,
    /// When a note from here was last new.
    fruitful_at: Option<Now>,
}

#[derive(Default)]
struct Queue {
    lots: VecDeque<Lot>,
    bytes: usize,
}

struct Lot {
    notes: Vec<Bytes>,
    bytes: usize,
    /// The step of the pull that asked for them, which goes on once they are taken.
    pull: Option<u64>,
    has_news: bool,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether what we seem to lack may well be here already. A peer cannot keep this up with old notes.
    pub fn is_promising(&self, now: Now) -> bool {
        !self.is_empty() && self.fruitful_at.is_some_and(|at| now < at + HEDGE)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.queues.remove(&conn);
    }

    /// The next few notes, whose they are, and what is left of their lot.
    fn next(&mut self) -> Option<(ConnId, Vec<Bytes>, Lot)> {
        let later = self.queues.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let conn = *later.chain(&self.queues).next()?.0;
        self.last_served = Some(conn);
        let queue = self.queues.get_mut(&conn)?;
        let mut lot = queue.lots.pop_front()?;
        queue.bytes -= lot.bytes;
        if queue.lots.is_empty() {
            self.forget(conn);
        }
        let notes = lot.notes.split_off(lot.notes.len().saturating_sub(STEP_NOTES));
        Some((conn, notes, lot))
    }

    fn put_back(&mut self, conn: ConnId, lot: Lot) {
        let queue = self.queues.entry(conn).or_default();
        queue.bytes += lot.bytes;
        queue.lots.push_front(lot);
    }
}

impl Engine {
    pub(super) fn queue_notes(&mut self, conn: ConnId, notes: Vec<Bytes>, pull: Option<u64>) -> Handled {
        if notes.len() > NOTES_PER_MESSAGE {
            return Err(Refusal::TooMuch);
        }
        let bytes = size_of::<Lot>() + notes.iter().map(|it| it.len() + size_of::<Bytes>()).sum::<usize>();
        let queues = &mut self.notes.inbox.queues;
        if queues.get(&conn).map_or(0, |queue| queue.bytes) + bytes <= WAITING_NOTE_BYTES {
            // Copied, since a slice would keep the whole of a buffer that it came in.
            let notes = notes.iter().map(|note| Bytes::copy_from_slice(note)).collect();
            let queue = queues.entry(conn).or_default();
            queue.bytes += bytes;
            queue.lots.push_back(Lot { notes, bytes, pull, has_news: false });
            self.wake_by(self.notes.inbox.step_at);
        }
        Ok(())
    }

    pub(crate) fn tick_inbox(&mut self) {
        if self.notes.inbox.is_empty() || !self.is_due(self.notes.inbox.step_at) {
            return;
        }
        self.notes.inbox.step_at = self.now + STEP_EVERY;
        self.wake_by(self.now + STEP_EVERY);
        let Some((conn, notes, mut lot)) = self.notes.inbox.next() else { return };
        match self.take_live_notes(notes) {
            Err(reason) => return self.refuse(conn, reason),
            Ok(new) if new.is_empty() => {}
            Ok(_) => (lot.has_news, self.notes.inbox.fruitful_at) = (true, Some(self.now)),
        }
        if !lot.notes.is_empty() {
            self.notes.inbox.put_back(conn, lot);
        } else if let Some(step) = lot.pull {
            self.after_given_notes(conn, step, lot.has_news);
        }
        if self.notes.inbox.is_empty() && !self.notes_are_durable() {
            self.commit_now();
        }
    }
}
