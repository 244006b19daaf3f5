//! Which notes and seals are stored. Every one that arrives comes through here.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::{Capsule, CapsuleId, MachineId, MeshId, Note, NoteId, Subject};
use bytes::Bytes;

use super::report::Reports;
use super::{is_live, slot};
use crate::cx::Cx;
use crate::limits::{COLD_WAITERS, NOTES_PER_MESSAGE, REWRAPS_PER_CAPSULE};
use crate::refusal::Handled;
use crate::wire::{Keyed, Message, NoteMessage};
use crate::{ConnId, Engine, Now, Refusal};

type Stored<T> = Result<T, blindmesh_store::Error>;

/// Notes that are worth a signature check, and have yet to have it.
pub(super) struct Sifted {
    mesh: MeshId,
    notes: Vec<Note>,
}

impl Sifted {
    pub fn verify(self) -> Result<Vec<Note>, Refusal> {
        let verify = |note: &Note| Note::verify(self.mesh, note.bytes().clone()).or(Err(Refusal::BadNote));
        self.notes.iter().map(verify).collect()
    }
}

impl Engine {
    /// Stores envelopes that this machine made or was handed, and sends the new ones to the archives.
    pub fn add_notes(&mut self, now: Now, notes: &[Note]) -> Stored<()> {
        self.now = now;
        let new = self.store_notes(notes.to_vec())?;
        self.commit_now();
        self.push_notes(&self.conns.archive_ids(), &new);
        Ok(())
    }

    /// Sends rewraps to one archive, which passes them on. An analyst keeps none.
    pub fn send_rewraps(&mut self, archive: MachineId, rewraps: &[Note]) {
        self.push_notes(self.conns.to_archive(archive).as_slice(), rewraps);
    }

    pub(super) fn push_notes(&mut self, conns: &[ConnId], notes: &[Note]) {
        for lot in notes.chunks(NOTES_PER_MESSAGE) {
            let lot = lot.iter().map(|note| note.bytes().clone()).collect();
            self.send_all(conns, &Message::Notes(NoteMessage::Push(lot)));
        }
    }

    pub(super) fn on_pushed_notes(&mut self, conn: ConnId, notes: Vec<Bytes>) -> Handled {
        if self.conns[conn].is_archive() {
            return self.queue_notes(conn, notes, None);
        }
        // An analyst's are taken before its next frame, so that any later answer shows it that we have them.
        let sifted = self.sift_notes(notes.clone(), None)?;
        self.hold_early_envelopes(conn, notes);
        self.check_aside(
            conn,
            || sifted.verify(),
            |engine, notes| {
                let mut new = engine.store_live_notes(notes?);
                new.retain(|note| matches!(note.subject(), Subject::Rewrap { .. }));
                engine.push_notes(&engine.conns.archive_ids(), &new);
                engine.commit_now();
                Ok(())
            },
        )
    }

    /// Returns those that were new. One that our roster cannot judge yet is pulled later.
    pub(super) fn take_live_notes(&mut self, notes: Vec<Bytes>) -> Result<Vec<Note>, Refusal> {
        Ok(self.store_live_notes(self.sift_notes(notes, None)?.verify()?))
    }

    pub(super) fn store_live_notes(&mut self, mut notes: Vec<Note>) -> Vec<Note> {
        notes.retain(|note| is_live(&self.roster, note));
        // A disk that is full or has failed is reported where that is found out.
        self.store_notes(notes).unwrap_or_default()
    }

    /// Stores a capsule that a signed batch has named. A stale seal or rewrap that came with it is kept
    /// only if nothing else here opens it.
    pub(crate) fn take_capsule(&mut self, capsule: &Capsule, rewraps: Vec<Bytes>) -> Handled {
        let (id, is_archive) = (capsule.id(), self.role == Role::Archive);
        let (is_stale, is_needy) = (self.is_stale(capsule.generation()), !self.store.has_capsule(&id));
        // Nobody rewraps a capsule that is not stale, so there a rewrap could only be a way to drop its seal.
        let mut rewraps =
            if is_archive && is_stale { self.sift_notes(rewraps, Some(id))?.verify()? } else { Vec::new() };
        rewraps.retain(|note| {
            note.subject() == Subject::Rewrap { capsule: id } && (is_needy || is_live(&self.roster, note))
        });
        let keeps_seal = is_archive && (is_needy || !is_stale);
        let capsule = if keeps_seal { capsule.clone() } else { capsule.without_reader_seal() };
        if let Err(error) = self.store.put_capsule(&capsule).and_then(|()| self.store_notes(rewraps)) {
            tracing::warn!(%error, "a capsule could not be stored");
        }
        if keeps_seal && is_stale {
            self.review(id);
            self.notes.reports.values_mut().for_each(Reports::forget_pulls);
        }
        Ok(())
    }

    /// Keeps the notes that are not here yet, and whose authors had the right to sign them.
    pub(super) fn sift_notes(
        &self,
        notes: Vec<Bytes>,
        arriving: Option<CapsuleId>,
    ) -> Result<Sifted, Refusal> {
        if notes.len() > NOTES_PER_MESSAGE {
            return Err(Refusal::TooMuch);
        }
        let (mesh, mut kept) = (self.roster.mesh(), Vec::<Note>::new());
        for bytes in notes {
            let note = Note::parse_trusted(mesh, bytes).or(Err(Refusal::BadNote))?;
            let is_like = |last: &Note| (last.author(), last.heads()) == (note.author(), note.heads());
            if !self.store.has_note(&note.id())
                && self.has_subject(&note, arriving)
                && self.roster.generation_key(note.generation()).is_some()
                && (kept.last().is_some_and(is_like) || self.roster.may_sign(&note))
            {
                kept.push(note);
            }
        }
        Ok(Sifted { mesh, notes: kept })
    }

    /// Any analyst can rewrap capsules that never were. A real one's rewraps come with it, or are pulled after it.
    fn has_subject(&self, note: &Note, arriving: Option<CapsuleId>) -> bool {
        let Subject::Rewrap { capsule } = note.subject() else { return true };
        arriving == Some(capsule) || matches!(self.store.capsule_summary(&capsule), Ok(Some(_)))
    }

    fn store_notes(&mut self, notes: Vec<Note>) -> Stored<Vec<Note>> {
        let mut by_capsule = BTreeMap::<_, Vec<_>>::new();
        for note in notes {
            match note.subject() {
                Subject::Envelope { .. } => by_capsule.entry(None).or_default().push(note),
                Subject::Rewrap { capsule } if self.role == Role::Archive => {
                    by_capsule.entry(Some(capsule)).or_default().push(note);
                }
                Subject::Rewrap { .. } => {}
            }
        }
        let mut new = Vec::new();
        for (capsule, notes) in by_capsule {
            let here = match &capsule {
                Some(capsule) => self.store.rewraps(capsule),
                None => self.store.envelopes(),
            };
            if matches!(here, Err(blindmesh_store::Error::Cold)) {
                // What finds no room is pulled again.
                let room = COLD_WAITERS.saturating_sub(self.notes.unstored.len());
                if notes.len() > room {
                    self.notes.reports.values_mut().for_each(Reports::forget_pulls);
                }
                self.notes.unstored.extend(notes.into_iter().take(room));
                continue;
            }
            let stored = self.store_beside(&here?, notes, &mut new);
            match capsule {
                Some(capsule) => self.review(capsule),
                None => self.refile_envelopes(),
            }
            stored?;
        }
        Ok(new)
    }

    /// An author can sign any number for one slot, each lower than the last. Only the lowest is kept, and
    /// the first, so that a thief cannot take back what the laptop's owner had granted.
    fn store_beside(&mut self, here: &[Note], notes: Vec<Note>, new: &mut Vec<Note>) -> Stored<()> {
        let mut slots = BTreeMap::<_, BTreeSet<NoteId>>::new();
        here.iter().for_each(|note| _ = slots.entry(slot(note)).or_default().insert(note.id()));
        for note in notes {
            let ids = slots.entry(slot(&note)).or_default();
            if ids.first().is_none_or(|lowest| note.id() < *lowest) && self.store.put_note(&note)? {
                self.notes.written = Some(self.store.mark());
                self.commit_soon();
                if ids.len() > 1
                    && let Some(replaced) = ids.pop_first()
                {
                    self.store.erase(&[], &[replaced])?;
                    self.notes.envelopes.set(replaced, false);
                    self.notes.rewraps.set(replaced, false);
                }
                ids.insert(note.id());
                new.push(note);
            }
        }
        Ok(())
    }
}

/// A capsule as it is sent: bare, or with what opens it. Live rewraps come first.
pub(crate) fn keyed(cx: &mut Cx, id: CapsuleId, with_keys: bool) -> Stored<Option<Keyed>> {
    let Some(capsule) = cx.store.capsule(&id)? else { return Ok(None) };
    let (capsule, mut rewraps) = if with_keys {
        (capsule, cx.store.rewraps(&id)?)
    } else {
        (capsule.without_reader_seal(), Vec::new())
    };
    rewraps.sort_by_key(|note| !is_live(cx.roster, note));
    let rewraps = rewraps.iter().take(REWRAPS_PER_CAPSULE).map(|note| note.bytes().clone()).collect();
    Ok(Some(Keyed { capsule: capsule.to_bytes(), rewraps }))
}
