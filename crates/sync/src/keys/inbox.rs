//! Rewraps from other archives, waiting their turn.
//!
//! They come by the thousand, and each takes a signature check and several look-ups. Nobody is waiting
//! for one, so they are taken a few at a time, and receipts pass in between. What is dropped from here
//! is asked for later.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use blindmesh_seal::Note;
use bytes::Bytes;

use super::take::{NoteSource, verify};
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::keys::Keys;
use crate::limits::{HEDGE, NOTES_PER_MESSAGE, WAITING_NOTE_BYTES};
use crate::refusal::Handled;
use crate::{ConnId, Now, Refusal};

/// Their signatures are checked by a job. The rest holds the engine for under a millisecond.
const STEP_NOTES: usize = 12;
/// From when they have been checked, so that a machine that is short of CPU slows down.
const STEP_PAUSE: Duration = Duration::from_millis(3);
/// On a machine that is short of processors. It still takes 750 rewraps a second.
const LONGEST_STEP_PAUSE: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct Inbox {
    queues: BTreeMap<ConnId, Queue>,
    /// Peers take turns, so that one cannot keep out the others.
    last_served: Option<ConnId>,
    step: Step,
    /// When a note from here was last new.
    progress_at: Option<Now>,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Due,
    /// A job is checking its signatures.
    Checking,
    PausedUntil(Now),
}

#[derive(Default)]
struct Queue {
    lots: VecDeque<Lot>,
    bytes: usize,
}

struct Lot {
    notes: Vec<Bytes>,
    bytes: usize,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether what we seem to lack may well be here already. A peer cannot keep this up with old notes.
    pub fn is_promising(&self, now: Now) -> bool {
        !self.is_empty() && self.progress_at.is_some_and(|at| now < at + HEDGE)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.queues.remove(&conn);
    }

    fn is_due(&self, cx: &mut Cx) -> bool {
        match self.step {
            Step::Due => true,
            Step::Checking => false,
            Step::PausedUntil(until) => cx.is_due(until),
        }
    }

    /// The next few notes, and whose they are. Their lot stays first in its queue.
    fn next(&mut self) -> Option<(ConnId, Vec<Bytes>)> {
        let later = self.queues.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let conn = *later.chain(&self.queues).next()?.0;
        self.last_served = Some(conn);
        let notes = &mut self.queues.get_mut(&conn)?.lots.front_mut()?.notes;
        Some((conn, notes.split_off(notes.len().saturating_sub(STEP_NOTES))))
    }

    /// Ends a step, and lets go of its lot if that is finished.
    fn end_step(&mut self, conn: ConnId) {
        let Some(queue) = self.queues.get_mut(&conn) else { return };
        queue.bytes -= queue.lots.pop_front_if(|lot| lot.notes.is_empty()).map_or(0, |lot| lot.bytes);
        if queue.lots.is_empty() {
            self.forget(conn);
        }
    }
}

impl Keys {
    pub(super) fn queue_notes(&mut self, cx: &mut Cx, conn: ConnId, notes: Vec<Bytes>) -> Handled {
        if notes.len() > NOTES_PER_MESSAGE {
            return Err(Refusal::TooMuch);
        }
        let bytes = size_of::<Lot>() + notes.iter().map(|it| it.len() + size_of::<Bytes>()).sum::<usize>();
        let queues = &mut self.inbox.queues;
        if queues.get(&conn).map_or(0, |queue| queue.bytes) + bytes <= WAITING_NOTE_BYTES {
            // Copied, since a slice would keep the whole of a buffer that it came in.
            let notes = notes.iter().map(|note| Bytes::copy_from_slice(note)).collect();
            let queue = queues.entry(conn).or_default();
            queue.bytes += bytes;
            queue.lots.push_back(Lot { notes, bytes });
            if self.inbox.is_due(cx) {
                cx.wake_by(cx.now);
            }
        }
        Ok(())
    }

    pub(super) fn tick_inbox(&mut self, cx: &mut Cx) {
        if self.inbox.is_empty() || !self.inbox.is_due(cx) {
            return;
        }
        let Some((conn, notes)) = self.inbox.next() else { return };
        self.inbox.step = Step::Checking;
        let (mesh, sifted) = (cx.roster.mesh(), self.sift_notes(cx, notes, None));
        cx.run(Effort::Brief, move || {
            Outcome::VerifiedNotes(NoteSource::Inbox(conn), sifted.and_then(|notes| verify(mesh, notes)))
        });
    }

    pub(super) fn end_inbox_step(&mut self, cx: &mut Cx, conn: ConnId, notes: Result<Vec<Note>, Refusal>) {
        let until = cx.now + cx.lateness.rest().clamp(STEP_PAUSE, LONGEST_STEP_PAUSE);
        self.inbox.step = Step::PausedUntil(until);
        cx.wake_by(until);
        let had_news = match notes {
            Ok(notes) => !self.store_live_notes(cx, notes).is_empty(),
            Err(reason) => return cx.refuse(conn, reason),
        };
        if had_news {
            self.inbox.progress_at = Some(cx.now);
        }
        self.inbox.end_step(conn);
        if self.inbox.is_empty() && !self.are_durable() {
            cx.commit_now();
        }
    }
}
