//! Reading back what we already hold before signing for it, so that rot is not signed for.
//!
//! Small bodies are read at once. A large object is read by a job, one at a time.

use std::collections::{BTreeSet, VecDeque};

use blindmesh_seal::range::GROUP_BYTES;
use blindmesh_seal::{BatchId, BatchRef};
use blindmesh_store::{LargeFile, Shelf};

use super::{Asker, Holder, View};
use crate::cx::Cx;
use crate::job::Work;
use crate::limits::REREADS;
use crate::wire::Message;

const STEP_BYTES: usize = 16 * GROUP_BYTES as usize;

/// Large objects to read, with those who asked. The first is being read.
#[derive(Default)]
pub(super) struct Rereads(VecDeque<(BatchRef, BTreeSet<Asker>)>);

impl Rereads {
    pub fn has(&self, id: BatchId) -> bool {
        self.0.iter().any(|(batch, _)| batch.id == id)
    }
}

/// A job: reading all of a large object. `None` is a file that could not be opened.
pub(crate) struct Reread(Option<LargeFile>);

impl Reread {
    /// Where the first step begins that is rotten, or cannot be read just now.
    pub fn run(self) -> Option<u64> {
        let Some(file) = self.0 else { return Some(0) };
        (0..file.size()).step_by(STEP_BYTES).find(|&offset| file.read(offset, STEP_BYTES).is_err())
    }
}

impl Holder {
    /// Signs for a batch once it has been read back. False if it is plain already that we will not.
    pub(super) fn attest(&mut self, cx: &mut Cx, batch: BatchRef, asker: Asker) -> bool {
        let queue = &mut self.rereads.0;
        if let Some((_, askers)) = queue.iter_mut().find(|(queued, _)| *queued == batch) {
            askers.retain(|asker| !matches!(*asker, Asker::Partner(conn) if cx.conns.get(conn).is_none()));
            askers.insert(asker);
            return true;
        }
        if !cx.holds_intact(&batch) {
            return false;
        }
        match cx.store.large_file(&batch) {
            Ok(None) => self.sign_for(cx, batch, asker),
            Ok(Some(file)) if queue.len() < REREADS => {
                queue.push_back((batch, [asker].into()));
                if queue.len() == 1 {
                    cx.run(Work::Reread(Reread(Some(file))));
                }
            }
            _ => return false,
        }
        true
    }

    fn sign_for(&mut self, cx: &mut Cx, batch: BatchRef, asker: Asker) {
        if asker != Asker::OurRelay {
            self.sign_when_durable(cx, batch, asker);
        } else if self.relays.get(&batch.id).is_some_and(|relay| !relay.held && relay.batch == batch) {
            self.hold_for_relay(cx, batch);
        }
    }

    pub fn on_reread(&mut self, cx: &mut Cx, view: View, failed_at: Option<u64>) {
        let Some((batch, askers)) = self.rereads.0.pop_front() else { return };
        if let Some((next, _)) = self.rereads.0.front() {
            let file = cx.store.large_file(next).ok().flatten();
            cx.run(Work::Reread(Reread(file)));
        }
        if let Some(offset) = failed_at {
            // The store must see the rot for itself, since the file may have been mended meanwhile.
            cx.store.bodies(&batch, offset, STEP_BYTES).ok();
            cx.commit_soon();
        }
        let is_held = cx.store.contains(Shelf::Held, &batch);
        for asker in askers {
            if is_held && failed_at.is_none() {
                self.sign_for(cx, batch, asker);
            } else if let Asker::Partner(conn) = asker {
                cx.send(conn, &Message::Lack(batch.id));
            } else if let Some(relay) = self.relays.get_mut(&batch.id) {
                relay.is_unreadable = is_held;
            }
        }
        self.advance(cx, view, batch.id);
    }
}
