//! Reading back what we already hold before signing for it, so that rot is not signed for.
//!
//! Small bodies are read at once. A large object is read with the engine let go, one at a time.

use std::collections::{BTreeSet, VecDeque};

use blindmesh_seal::range::GROUP_BYTES;
use blindmesh_seal::{BatchId, BatchRef};
use blindmesh_store::{LargeFile, Shelf};

use crate::aside::Sequel;
use crate::job::Work;
use crate::limits::REREADS;
use crate::wire::Message;
use crate::{ConnId, Engine};

const STEP_BYTES: usize = 16 * GROUP_BYTES as usize;

/// Large objects to read, with those who asked. `None` is our own relay. The first is being read.
#[derive(Default)]
pub(super) struct Rereads(VecDeque<(BatchRef, BTreeSet<Option<ConnId>>)>);

impl Rereads {
    pub fn has(&self, id: BatchId) -> bool {
        self.0.iter().any(|(batch, _)| batch.id == id)
    }
}

impl Engine {
    /// Signs for a batch once it has been read back. False if it is plain already that we will not.
    pub(super) fn attest(&mut self, batch: BatchRef, asker: Option<ConnId>) -> bool {
        let queue = &mut self.relays.rereads.0;
        if let Some((_, askers)) = queue.iter_mut().find(|(queued, _)| *queued == batch) {
            askers.retain(|asker| asker.is_none_or(|conn| self.conns.get(conn).is_some()));
            askers.insert(asker);
            return true;
        }
        if !self.holds_intact(&batch) {
            return false;
        }
        match self.store.large_file(&batch) {
            Ok(None) => self.sign_for(batch, asker),
            Ok(Some(file)) if self.relays.rereads.0.len() < REREADS => {
                self.relays.rereads.0.push_back((batch, [asker].into()));
                if self.relays.rereads.0.len() == 1 {
                    self.start_reread(Some(file));
                }
            }
            _ => return false,
        }
        true
    }

    fn sign_for(&mut self, batch: BatchRef, asker: Option<ConnId>) {
        if asker.is_some() {
            self.sign_when_durable(batch, asker);
        } else if self.relays.open.get(&batch.id).is_some_and(|relay| !relay.held && relay.batch == batch) {
            self.hold_for_relay(batch);
        }
    }

    /// A file that could not be opened fails at its start.
    fn start_reread(&mut self, file: Option<LargeFile>) {
        let work = move || -> Sequel {
            let failed_at = file.as_ref().map_or(Some(0), first_failure);
            Box::new(move |engine| {
                engine.on_reread(failed_at);
                Ok(())
            })
        };
        self.run(Work::Lengthy(Box::new(work)));
    }

    fn on_reread(&mut self, failed_at: Option<u64>) {
        let Some((batch, askers)) = self.relays.rereads.0.pop_front() else { return };
        if let Some(&(next, _)) = self.relays.rereads.0.front() {
            let file = self.store.large_file(&next).ok().flatten();
            self.start_reread(file);
        }
        if let Some(offset) = failed_at {
            // The store must see the rot for itself, since the file may have been mended meanwhile.
            self.store.bodies(&batch, offset, STEP_BYTES).ok();
            self.commit_soon();
        }
        let is_held = self.store.contains(Shelf::Held, &batch);
        for asker in askers {
            if is_held && failed_at.is_none() {
                self.sign_for(batch, asker);
            } else if let Some(conn) = asker {
                self.send(conn, &Message::Lack(batch.id));
            } else if let Some(relay) = self.relays.open.get_mut(&batch.id) {
                relay.is_unreadable = is_held;
            }
        }
        self.advance_relay(batch.id);
    }
}

/// Where the first step begins that is rotten, or cannot be read just now.
fn first_failure(file: &LargeFile) -> Option<u64> {
    (0..file.size()).step_by(STEP_BYTES).find(|&offset| file.read(offset, STEP_BYTES).is_err())
}
