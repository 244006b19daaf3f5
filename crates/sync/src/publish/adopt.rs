//! Finding out what an earlier life of this disk has published already.
//!
//! After a crash, a restore or a clone, the outbox may hold objects that archives have. An object keeps
//! the position that it was saved at, so we ask for the batch at ours. If that has our objects, we ask
//! for its receipts, and send nothing again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::Batch;
use blindmesh_store::{Cut, CutBodies};

use super::flight::{Flight, Signed, Stage};
use crate::query::Asker;
use crate::wire::{Message, Query, Reply};
use crate::{Engine, Now};

const RETRY: Duration = Duration::from_millis(500);
/// An archive that stays behind is no reason not to publish. At worst, twins are made.
const RETRIES: u32 = 20;

#[derive(Default)]
pub(super) struct Adoption {
    /// What was in the outbox when this process started.
    inherited: Range<u64>,
    is_searching: bool,
    is_asking: bool,
    found: VecDeque<Batch>,
    retries: u32,
    retry_at: Option<Now>,
}

impl Adoption {
    pub fn of(inherited: Range<u64>) -> Self {
        Self { is_searching: !inherited.is_empty(), inherited, ..Self::default() }
    }

    pub fn inherited(&self, position: u64) -> bool {
        self.inherited.contains(&position)
    }

    pub fn is_searching(&self) -> bool {
        self.is_searching
    }
}

impl Engine {
    /// Makes a flight of the next batch that was found, or asks for more. False if we have to wait.
    pub(super) fn adopt_next(&mut self) -> bool {
        let Some(conn) = self.publisher.conn() else { return false };
        if self.publisher.adoption.is_asking || self.publisher.adoption.retry_at.is_some() {
            return false;
        }
        let found = self.publisher.adoption.found.pop_front();
        let Some(mut cut) = self.cut(if found.is_some() { usize::MAX } else { 0 }) else { return false };
        let adoption = &mut self.publisher.adoption;
        let Some(batch) = found else {
            adoption.is_searching = adoption.inherited(cut.draft.first);
            adoption.is_asking = adoption.is_searching;
            if adoption.is_searching {
                let (position, end) = (cut.draft.first, adoption.inherited.end);
                self.put_query(
                    conn,
                    Asker::Adoption,
                    Query::Published { position, id: cut.draft.items[0].id, end },
                );
            }
            return true;
        };
        if !trim_to(&mut cut, &batch) {
            adoption.found.clear();
            return true;
        }
        let mut flight = Flight::new(cut, false);
        self.send(conn, &Message::Attest(batch.reference()));
        (flight.signed, flight.stage) =
            (Some(Signed { batch, cover: None, is_adopted: true }), Stage::Sent(0));
        self.take_off(flight);
        true
    }

    pub(crate) fn on_adoption_reply(&mut self, reply: Option<Reply>) {
        let (mesh, me, next) = (self.roster.mesh(), self.me(), self.publisher.next_cut);
        let first = self.cut(0);
        let adoption = &mut self.publisher.adoption;
        adoption.is_asking = false;
        match reply {
            Some(Reply::Batches(batches)) => {
                let batches = batches.into_iter().map_while(|bytes| Batch::verify(mesh, bytes).ok());
                adoption.found =
                    batches.filter(|batch| batch.producer() == me && batch.end() > next).collect();
                // A reply that does not even have what we asked for ends the search, or a liar could loop it.
                adoption.is_searching =
                    first.zip(adoption.found.front()).is_some_and(|(mut cut, b)| trim_to(&mut cut, b));
            }
            Some(Reply::Behind) if adoption.retries < RETRIES => {
                adoption.retries += 1;
                adoption.retry_at = Some(self.now + RETRY);
            }
            Some(_) => adoption.is_searching = false,
            None => {}
        }
        self.wake_session();
        self.wake_by(self.now);
    }

    pub(super) fn tick_adoption(&mut self) {
        if self.publisher.adoption.retry_at.is_some_and(|at| self.is_due(at)) {
            self.publisher.adoption.retry_at = None;
            self.wake_session();
        }
    }
}

/// Cuts `cut` down to its first objects that `batch` has at the same positions. False if there are none.
pub(super) fn trim_to(cut: &mut Cut, batch: &Batch) -> bool {
    let Some(skipped) = cut.draft.first.checked_sub(batch.first()) else { return false };
    let pairs = cut.draft.items.iter().zip(batch.items().skip(skipped as usize));
    let shared = pairs.take_while(|(ours, theirs)| ours.id == theirs.id).count();
    cut.draft.items.truncate(shared);
    cut.draft.records.truncate(shared);
    if let CutBodies::Small(bytes) = &mut cut.bodies {
        // A copy, so that the window does not count little while it holds much.
        let size = cut.draft.items.iter().map(|item| item.size as usize).sum();
        *bytes = bytes::Bytes::copy_from_slice(&bytes[..size]);
    }
    shared > 0
}
