//! Seals and notes: what opens a capsule, and so what an archive must be able to erase.

use blindmesh_roster::Role;
use blindmesh_seal::{Capsule, CapsuleId, Note, Subject};
use blindmesh_store::Error;
use bytes::Bytes;

use crate::refusal::Handled;
use crate::wire::{Keyed, Message};
use crate::{Access, ConnId, Engine, Now, Refusal};

const NOTES_PER_MESSAGE: usize = 256;

impl Engine {
    /// Stores notes that this machine signed or was handed, and sends them to the archives.
    pub fn add_notes(&mut self, now: Now, notes: &[Note]) -> Result<(), Error> {
        self.now = now;
        for note in notes {
            self.take_note(note)?;
        }
        self.send_notes(&self.conns.archive_ids(), notes);
        Ok(())
    }

    fn send_notes(&mut self, conns: &[ConnId], notes: &[Note]) {
        for lot in notes.chunks(NOTES_PER_MESSAGE) {
            self.send_all(conns, &Message::Notes(lot.iter().map(|note| note.bytes().clone()).collect()));
        }
    }

    pub(crate) fn on_notes(&mut self, _conn: ConnId, notes: Vec<Bytes>) -> Handled {
        for bytes in notes {
            let note = Note::verify(self.roster.mesh(), bytes).or(Err(Refusal::BadNote))?;
            if let Err(error) = self.take_note(&note) {
                tracing::warn!(%error, "a note could not be stored");
            }
        }
        Ok(())
    }

    /// Every note that arrives comes through here.
    fn take_note(&mut self, note: &Note) -> Result<(), Error> {
        let is_wanted = match note.subject() {
            Subject::Envelope { .. } => self.role != Role::Gateway,
            Subject::Rewrap { .. } => self.role == Role::Archive,
        };
        if is_wanted && self.roster.may_sign(note) && self.store.put_note(note)? {
            self.commit_now();
        }
        Ok(())
    }

    /// Every capsule that arrives comes through here, once a signed batch has named it.
    pub(crate) fn take_capsule(&mut self, conn: ConnId, capsule: &Capsule, rewraps: Vec<Bytes>) -> Handled {
        let kept = if self.role == Role::Archive { capsule.clone() } else { capsule.without_reader_seal() };
        if let Err(error) = self.store.put_capsule(&kept) {
            tracing::warn!(%error, "a capsule could not be stored");
        }
        self.on_notes(conn, rewraps)
    }

    /// A capsule as it is sent: with what opens it, or bare.
    pub(crate) fn keyed(&mut self, id: CapsuleId, with_keys: bool) -> Result<Option<Keyed>, Error> {
        let Some(capsule) = self.store.capsule(&id)? else { return Ok(None) };
        let rewraps = if with_keys { self.store.rewraps(&id)? } else { Vec::new() };
        let capsule = if with_keys { capsule } else { capsule.without_reader_seal() };
        Ok(Some(Keyed {
            capsule: capsule.to_bytes(),
            rewraps: rewraps.iter().map(|note| note.bytes().clone()).collect(),
        }))
    }

    /// An archive has said `Hello`, and has been sent the records that it lacks.
    pub(crate) fn notes_on_connect(&mut self, _conn: ConnId) {}

    pub(crate) fn notes_on_roster_changed(&mut self) {}

    pub(crate) fn tick_notes(&mut self) {}

    pub(crate) fn access(&mut self) -> Access {
        Access::default()
    }
}
