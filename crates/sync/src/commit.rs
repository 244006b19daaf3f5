//! Group commit, and the receipts that wait for it. This is the only place where one is signed.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_seal::{BatchRef, planted};
use blindmesh_store::{Committed, Mark, Shelf};

use crate::job::Work;
use crate::limits::{LAZY_COMMIT, UNSYNCED_BYTES};
use crate::statement::{VerifiedReceipt, prefix};
use crate::wire::Message;
use crate::{ConnId, Engine, Event, Now};

pub(crate) struct Commits {
    /// Every write through this mark is on the disk.
    pub durable: Mark,
    due: Option<Now>,
    /// When the commit that is running began.
    running: Option<Now>,
    /// Batches to sign for once a mark is durable, and the partner that asked. `None` is our own relay.
    waiting: VecDeque<(Mark, BatchRef, Option<ConnId>)>,
}

impl Commits {
    pub fn new(durable: Mark) -> Self {
        Self { durable, due: None, running: None, waiting: VecDeque::new() }
    }

    /// For how long the disk has been at the present commit.
    pub fn running_for(&self, now: Now) -> Duration {
        self.running.map_or(Duration::ZERO, |since| now - since)
    }
}

impl Engine {
    /// Makes everything durable, and blocks until it is. For a clean shutdown.
    pub fn flush(&mut self) {
        self.store.checkpoint_next();
        if let Some(commit) = self.store.begin_commit() {
            self.on_committed(commit.run());
        }
        self.release_blocking();
        self.save_scrub();
        self.reports.save(crate::cx::cx!(self));
        self.save_suspect_bytes();
    }

    /// For writes that someone is waiting for.
    pub(crate) fn commit_now(&mut self) {
        self.commits.due = Some(Now::ZERO);
    }

    /// For the rest. Every fsync saved on a shared disk is time saved for a receipt.
    pub(crate) fn commit_soon(&mut self) {
        let due =
            if self.store.unsynced_bytes() > UNSYNCED_BYTES / 2 { self.now } else { self.now + LAZY_COMMIT };
        self.commits.due = Some(self.commits.due.map_or(due, |earlier| earlier.min(due)));
        self.tick_commits();
    }

    pub(crate) fn tick_commits(&mut self) {
        if let Some(due) = self.commits.due {
            self.is_due(due);
        }
    }

    pub(crate) fn start_commit_if_due(&mut self) {
        if self.commits.running.is_some() || self.commits.due.take_if(|due| *due <= self.now).is_none() {
            return;
        }
        if let Some(commit) = self.store.begin_commit() {
            self.commits.running = Some(self.now);
            self.run(Work::Commit(commit));
        }
    }

    pub(crate) fn on_committed(&mut self, committed: Committed) {
        self.commits.running = None;
        match self.store.end_commit(committed) {
            Ok(durable) => {
                self.commits.durable = durable.through;
                self.claim(durable.held);
                self.emit(Event::Stored);
            }
            Err(error) => {
                tracing::error!(%error, "a commit failed, and nothing that it covered will be acknowledged");
                for (_, batch, asker) in std::mem::take(&mut self.commits.waiting) {
                    self.decline(batch, asker);
                }
            }
        }
        self.sign_durable_batches();
        self.release_if_stored();
        self.notes_on_committed();
        self.fetch_soon();
    }

    /// Whether we hold a batch. Small bodies are read back, but of a large object only the start.
    pub(crate) fn holds_intact(&mut self, batch: &BatchRef) -> bool {
        self.store.contains(Shelf::Held, batch)
            && self
                .store
                .batch(batch)
                .is_ok_and(|signed| signed.capsules().all(|id| self.store.has_capsule(&id)))
            && self.store.bodies(batch, 0, blindmesh_seal::LARGE_OBJECT_BYTES as usize).is_ok()
    }

    pub(crate) fn sign_when_durable(&mut self, batch: BatchRef, asker: Option<ConnId>) {
        let mark =
            if planted::active("receipt-before-fsync") { self.commits.durable } else { self.store.mark() };
        self.commits.waiting.push_back((mark, batch, asker));
        self.commit_now();
        self.sign_durable_batches();
    }

    fn sign_durable_batches(&mut self) {
        let (durable, mut ready) = (self.commits.durable, Vec::new());
        while let Some((_, batch, asker)) = self.commits.waiting.pop_front_if(|(mark, ..)| *mark <= durable) {
            if !self.quorum.is_reached() || self.store.is_failed() {
                self.decline(batch, asker);
            } else {
                ready.push((batch, asker));
            }
        }
        if ready.is_empty() {
            return;
        }
        let (signer, heads) = (self.signer.clone(), self.roster.heads().clone());
        let sign = move |(batch, asker): (BatchRef, _)| {
            (batch, asker, VerifiedReceipt::sign(&signer, batch.id, &heads))
        };
        self.aside(move || ready.into_iter().map(sign).collect(), Self::hand_out_receipts);
    }

    fn hand_out_receipts(&mut self, signed: Vec<(BatchRef, Option<ConnId>, VerifiedReceipt)>) {
        for (batch, asker, receipt) in signed {
            self.counters.receipts_signed += 1;
            match asker {
                Some(conn) => self.send_receipts(conn, batch, &[receipt]),
                None => self.add_receipt(batch.id, receipt),
            }
        }
    }

    fn decline(&mut self, batch: BatchRef, asker: Option<ConnId>) {
        let decline = Message::Decline { batch: batch.id, takes_others: false };
        match asker {
            Some(conn) => self.send(conn, &decline),
            None => self.end_relay(batch.id, Some(decline)),
        }
    }

    pub(crate) fn send_receipts(&mut self, conn: ConnId, batch: BatchRef, receipts: &[VerifiedReceipt]) {
        if let Some(open) = self.conns.get(conn) {
            let receipts = receipts.iter().map(|receipt| receipt.to_wire(&open.our_heads)).collect();
            self.send(conn, &Message::Receipts { batch: prefix(batch.id.as_bytes()), receipts });
        }
    }
}
