//! Envelopes that the store has refused wait in memory, and travel with their generation all the same.
//!
//! The roster is written into room that was set aside for it, so a full disk does not stop a generation's record. It must
//! not stop the envelopes either, or the fleet would seal to a key that nobody has.

use std::collections::BTreeMap;

use blindmesh_seal::Note;
use blindmesh_store::{Error, Store};

use super::{Keys, Slot, slot};
use crate::cx::Cx;
use crate::limits::EARLY_ENVELOPE_BYTES;

#[derive(Default)]
pub(super) struct Refused {
    /// The first for each slot, since a grant that fails is signed again.
    envelopes: BTreeMap<Slot, Note>,
    /// Whether the last try met a fault, and not just an index that is being rebuilt.
    is_stuck: bool,
}

impl Refused {
    pub fn is_empty(&self) -> bool {
        self.envelopes.is_empty()
    }

    /// Keeps those that the store lacks after this error, until all take `limit` bytes. Returns the new ones.
    pub fn keep(&mut self, cx: &Cx, notes: &[Note], error: &Error, limit: usize) -> Vec<Note> {
        let mut bytes: usize = self.envelopes.values().map(|note| note.bytes().len()).sum();
        let mut new = Vec::new();
        for note in notes.iter().filter(|note| super::is_envelope(note)) {
            // An index that is being rebuilt may name a note that cannot be read yet.
            let is_stored = !matches!(error, Error::Index) && cx.store.has_note(&note.id());
            if bytes < limit && !is_stored && !self.envelopes.contains_key(&slot(note)) {
                bytes += note.bytes().len();
                self.envelopes.insert(slot(note), note.clone());
                new.push(note.clone());
            }
        }
        self.is_stuck = !self.is_empty() && !matches!(error, Error::Index);
        new
    }

    /// The same for a peer's, which can be pulled again.
    pub fn keep_some(&mut self, cx: &Cx, notes: &[Note], error: &Error) {
        self.keep(cx, notes, error, EARLY_ENVELOPE_BYTES);
    }
}

impl Keys {
    /// Every envelope that this node can send, whatever the state of its store.
    pub fn envelopes_at_hand(&self, cx: &Cx) -> Vec<Note> {
        let mut envelopes = cx.store.envelopes().unwrap_or_else(|_| self.last_read.clone());
        envelopes.extend(self.refused.envelopes.values().cloned());
        envelopes
    }

    /// Whether envelopes wait for a disk that will not take them. The store queues them if it has yet to learn that it is full.
    pub fn are_stuck(&self, store: &Store) -> bool {
        self.refused.is_stuck || !self.are_durable() && store.is_out_of_room()
    }

    pub(super) fn store_refused(&mut self, cx: &mut Cx) {
        if !self.refused.is_empty() {
            let envelopes = Vec::from_iter(std::mem::take(&mut self.refused).envelopes.into_values());
            match self.store_notes(cx, envelopes.clone()) {
                Ok(_) => cx.commit_now(),
                Err(error) => drop(self.refused.keep(cx, &envelopes, &error, usize::MAX)),
            }
        }
    }
}
