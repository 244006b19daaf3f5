//! Which notes and seals are stored. Every one that arrives comes through here.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Role;
use blindmesh_seal::{
    Batch, BatchRef, Capsule, CapsuleId, Handout, MachineId, MeshId, Note, NoteId, Subject,
};
use blindmesh_store::{Run, Shelf};
use bytes::Bytes;

use super::WRITES;

use super::fellows::fellows_of;
use super::{are_trustworthy, is_envelope, is_live, lots, slot};
use crate::cx::Cx;
use crate::follower::Claims;
use crate::job::Outcome;
use crate::keys::Keys;
use crate::limits::{
    BACKLOG_PAUSE_BYTES, COLD_WAITERS, NOTES_PER_MESSAGE, QUERY_CAPSULES, RESEAL_BYTES,
    REWRAP_BYTES_PER_CAPSULE, REWRAPS_PER_CAPSULE, UNKEYED_EACH, UNKEYED_RUNS,
};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Keyed, Message, NoteMessage};
use crate::{ConnId, Refusal, Reply};

type Stored<T> = Result<T, blindmesh_store::Error>;

/// Checks the signatures of notes that have only been parsed.
pub(super) fn verify(mesh: MeshId, notes: Vec<Note>) -> Result<Vec<Note>, Refusal> {
    notes.iter().map(|note| Note::verify(mesh, note.bytes().clone()).or(Err(Refusal::BadNote))).collect()
}

/// Where notes came from, whose signatures a job checks.
pub(crate) enum NoteSource {
    /// The frame in hand.
    Analyst,
    /// The same, but the notes are for this archive.
    PassOn(MachineId),
    Inbox(ConnId),
}

impl Keys {
    /// Stores envelopes that this machine made or was handed, and sends the new ones to the archives.
    /// After an error they are sent all the same, and wait in memory until the store takes them.
    pub fn add_notes(&mut self, cx: &mut Cx, notes: &[Note]) -> Stored<()> {
        let stored = self.store_notes(cx, notes.to_vec());
        let new = match &stored {
            Ok(new) => new,
            Err(error) => &self.refused.keep(cx, notes, error, usize::MAX),
        };
        cx.commit_now();
        self.push_notes(cx, &cx.conns.archive_ids(), new);
        stored.map(drop)
    }

    /// Sends rewraps to one archive, which passes them on. An analyst keeps none.
    pub fn send_rewraps(&mut self, cx: &mut Cx, archive: MachineId, rewraps: &[Note]) {
        if let Some(conn) = cx.conns.to_archive(archive) {
            self.push_notes(cx, &[conn], rewraps);
        } else if let Some(&(conn, _)) = self.archive_reports(cx).get(&archive) {
            for notes in lots(rewraps) {
                cx.send(conn, &Message::Notes(NoteMessage::PassOn { archive, notes }));
            }
        }
    }

    /// The same for handouts.
    pub fn send_handouts(&mut self, cx: &mut Cx, archive: MachineId, handouts: &[Handout]) {
        let go_between = || Some(self.archive_reports(cx).get(&archive)?.0);
        if let Some(conn) = cx.conns.to_archive(archive).or_else(go_between) {
            super::handouts::send(cx, conn, archive, handouts);
        }
    }

    /// What finds no room stays due there, and is rewrapped again.
    pub(super) fn pass_on_notes(&mut self, cx: &mut Cx, archive: MachineId, notes: &[Note]) {
        let conn =
            cx.conns.to_archive(archive).filter(|&conn| cx.out.queued_bytes(conn) < BACKLOG_PAUSE_BYTES / 2);
        self.push_notes(cx, conn.as_slice(), notes);
    }

    pub(super) fn push_notes(&mut self, cx: &mut Cx, conns: &[ConnId], notes: &[Note]) {
        for lot in lots(notes) {
            cx.send_all(conns, &Message::Notes(NoteMessage::Push(lot)));
        }
    }

    pub(super) fn on_pushed_notes(&mut self, cx: &mut Cx, peer: Peer, notes: Vec<Bytes>) -> Handled {
        let conn = peer.conn;
        if peer.is_archive() {
            self.keep_early_envelopes(cx, conn, notes.clone());
            return self.queue_notes(cx, conn, notes);
        }
        // An analyst's are taken before its next frame, so that any later answer shows it that we have them.
        let sifted = self.sift_notes(cx, notes.clone(), None)?;
        self.keep_early_envelopes(cx, conn, notes);
        let mesh = cx.roster.mesh();
        cx.check(conn, move || Outcome::VerifiedNotes(NoteSource::Analyst, verify(mesh, sifted)));
        Ok(())
    }

    /// An analyst sends each rewrap to one archive, which passes it on to the others that may have its capsule.
    pub(super) fn take_pushed_notes(&mut self, cx: &mut Cx, claims: &Claims, notes: Vec<Note>) -> Handled {
        let mut onward = BTreeMap::<_, Vec<_>>::new();
        for note in self.store_live_notes(cx, notes) {
            if let Subject::Rewrap { capsule } = note.subject()
                && let Ok(Some(summary)) = cx.store.capsule_summary(&capsule)
            {
                for conn in fellows_of(cx, claims, summary.producer) {
                    onward.entry(conn).or_default().push(note.clone());
                }
            }
        }
        for (conn, notes) in onward {
            self.push_notes(cx, &[conn], &notes);
        }
        cx.commit_now();
        Ok(())
    }

    /// Returns those that were new. One that our roster cannot judge yet is pulled later.
    pub(super) fn take_live_notes(&mut self, cx: &mut Cx, notes: Vec<Bytes>) -> Result<Vec<Note>, Refusal> {
        Ok(self.store_live_notes(cx, verify(cx.roster.mesh(), self.sift_notes(cx, notes, None)?)?))
    }

    pub(super) fn store_live_notes(&mut self, cx: &mut Cx, mut notes: Vec<Note>) -> Vec<Note> {
        notes.retain(|note| is_live(cx.roster, note));
        let envelopes = Vec::from_iter(notes.iter().filter(|note| is_envelope(note)).cloned());
        // A disk that is full or has failed is reported where that is found out.
        let stored = self.store_notes(cx, notes);
        stored.inspect_err(|error| self.refused.keep_some(cx, &envelopes, error)).unwrap_or_default()
    }

    /// Stores, on an archive, a capsule that a signed batch has named. A stale seal, rewrap or reseal that came with it is kept
    /// only if nothing else here opens it. For a batch that we are to sign for, that must be [sure](is_sure_to_open).
    pub fn take_capsule(
        &mut self,
        cx: &mut Cx,
        capsule: &Capsule,
        rewraps: Vec<Bytes>,
        is_first_copy: bool,
    ) -> Handled {
        let id = capsule.id();
        let (is_stale, is_missing) = (self.is_stale(cx, capsule.generation()), !cx.store.has_capsule(&id));
        // Earlier releases rewrapped after any removal, so a capsule that is not stale may have lost its seal.
        let is_old = capsule.generation().is_none_or(|it| !cx.roster.is_usable_generation(it));
        let may_be_erased = is_stale || is_old && !capsule.has_reader_seal();
        let reseal =
            rewraps.last().filter(|_| may_be_erased && is_missing).and_then(|last| reseal_of(cx, id, last));
        let mut rewraps = if is_stale || !capsule.has_reader_seal() {
            verify(cx.roster.mesh(), self.sift_notes(cx, rewraps, Some(id))?)?
        } else {
            Vec::new()
        };
        // Any other is rewrapped only with the phrase. Another's rewrap could only be a way to drop its seal.
        if !may_be_erased {
            rewraps.retain(|note| is_live(cx.roster, note) && cx.roster.is_admin(note.author()));
        }
        rewraps.retain(|note| {
            note.subject() == Subject::Rewrap { capsule: id } && (is_missing || is_live(cx.roster, note))
        });
        rewraps.extend(reseal);
        let keeps_seal =
            is_missing || !is_stale || is_first_copy && !matches!(is_sure_to_open(cx, id), Ok(true));
        let capsule = if keeps_seal { capsule.clone() } else { capsule.without_reader_seal() };
        let stored = cx.store.writable(WRITES).put_capsule(&capsule);
        stored.and_then(|()| self.store_notes(cx, rewraps).map(drop)).unwrap_or_else(warn_unstored);
        if is_missing {
            self.handouts.owed.on_new_capsule(cx, capsule.producer());
        }
        if keeps_seal && is_stale {
            self.review(cx, id);
        }
        Ok(())
    }

    /// Keeps the notes that are not here yet, and whose authors had the right to sign them.
    pub(super) fn sift_notes(
        &self,
        cx: &Cx,
        notes: Vec<Bytes>,
        arriving: Option<CapsuleId>,
    ) -> Result<Vec<Note>, Refusal> {
        if notes.len() > NOTES_PER_MESSAGE {
            return Err(Refusal::TooMuch);
        }
        let (mesh, mut kept) = (cx.roster.mesh(), Vec::<Note>::new());
        for bytes in notes {
            let note = Note::parse_trusted(mesh, bytes).or(Err(Refusal::BadNote))?;
            let is_like = |last: &Note| (last.author(), last.heads()) == (note.author(), note.heads());
            if !note.is_reseal()
                && !cx.store.has_note(&note.id())
                && self.has_subject(cx, &note, arriving)
                && cx.roster.generation_key(note.generation()).is_some()
                && (kept.last().is_some_and(is_like) || cx.roster.may_sign(&note))
            {
                kept.push(note);
            }
        }
        Ok(kept)
    }

    /// Any analyst can rewrap capsules that never were. A real one's rewraps come with it, or are asked for after it.
    fn has_subject(&self, cx: &Cx, note: &Note, arriving: Option<CapsuleId>) -> bool {
        let Subject::Rewrap { capsule } = note.subject() else { return true };
        arriving == Some(capsule) || matches!(cx.store.capsule_summary(&capsule), Ok(Some(_)))
    }

    pub(super) fn store_notes(&mut self, cx: &mut Cx, notes: Vec<Note>) -> Stored<Vec<Note>> {
        let mut by_capsule = BTreeMap::<_, Vec<_>>::new();
        for note in notes {
            match note.subject() {
                Subject::Envelope { .. } => by_capsule.entry(None).or_default().push(note),
                Subject::Rewrap { capsule } if cx.role == Role::Archive => {
                    by_capsule.entry(Some(capsule)).or_default().push(note);
                }
                Subject::Rewrap { .. } => {}
            }
        }
        let mut new = Vec::new();
        for (capsule, notes) in by_capsule {
            let here = match &capsule {
                Some(capsule) => cx.store.rewraps(capsule),
                None => cx.store.envelopes(),
            };
            if matches!(here, Err(blindmesh_store::Error::Cold)) {
                // What finds no room is pulled again.
                let room = COLD_WAITERS.saturating_sub(self.unstored.len());
                if notes.len() > room {
                    self.forget_pulls();
                }
                self.unstored.extend(notes.into_iter().take(room));
                continue;
            }
            let stored = self.store_beside(cx, &here?, notes, &mut new);
            match capsule {
                Some(capsule) => self.review(cx, capsule),
                None => self.refile_envelopes(cx),
            }
            stored?;
        }
        Ok(new)
    }

    /// An author can sign any number for one slot, each lower than the last. Only the lowest is kept, and
    /// the first, so that a thief cannot take back what the laptop's owner had granted.
    fn store_beside(
        &mut self,
        cx: &mut Cx,
        here: &[Note],
        notes: Vec<Note>,
        new: &mut Vec<Note>,
    ) -> Stored<()> {
        // Only the slots of those that have come, since tens of thousands of envelopes may be here.
        let mut slots = BTreeMap::from_iter(notes.iter().map(|note| (slot(note), BTreeSet::<NoteId>::new())));
        for note in here {
            if let Some(ids) = slots.get_mut(&slot(note)) {
                ids.insert(note.id());
            }
        }
        for note in notes {
            let ids = slots.entry(slot(&note)).or_default();
            if ids.first().is_none_or(|lowest| note.id() < *lowest)
                && cx.store.writable(WRITES).put_note(&note)?
            {
                self.written = Some(cx.store.written());
                cx.commit_soon();
                if ids.len() > 1
                    && let Some(replaced) = ids.pop_first()
                {
                    cx.store.writable(WRITES).erase(&[], &[replaced])?;
                    self.envelopes.set(replaced, false);
                }
                ids.insert(note.id());
                new.push(note);
            }
        }
        Ok(())
    }
}

/// Checks rewraps that an analyst has for an archive that it cannot dial, which would hang up on us for a forged one.
pub(super) fn check_to_pass_on(cx: &mut Cx, from: Peer, archive: MachineId, notes: Vec<Bytes>) -> Handled {
    if from.is_archive() || notes.len() > NOTES_PER_MESSAGE {
        return Err(Refusal::Unexpected);
    }
    let mesh = cx.roster.mesh();
    let verified = notes.into_iter().map(move |bytes| Note::verify(mesh, bytes).or(Err(Refusal::BadNote)));
    cx.check(from.conn, move || Outcome::VerifiedNotes(NoteSource::PassOn(archive), verified.collect()));
    Ok(())
}

/// Another archive's reseal of a capsule, if that is what these bytes are.
fn reseal_of(cx: &Cx, capsule: CapsuleId, bytes: &Bytes) -> Option<Note> {
    let mesh = cx.roster.mesh();
    let note = Note::parse_trusted(mesh, bytes.clone()).ok()?;
    let is_wanted =
        note.is_reseal() && note.subject() == Subject::Rewrap { capsule } && bytes.len() <= RESEAL_BYTES;
    is_wanted.then(|| Note::verify(mesh, bytes.clone()).ok())?
}

/// Stores a capsule on any other machine, which keeps nothing that opens those of others.
pub(crate) fn take_bare_capsule(cx: &mut Cx, capsule: &Capsule) {
    cx.store.writable(WRITES).put_capsule(&capsule.without_reader_seal()).unwrap_or_else(warn_unstored);
}

/// Whether a receipt may rest on what opens a capsule here: the seal that its id commits to, bare or as we resealed it, or
/// live rewraps that are trustworthy. The producer lets go of its own on the strength of a receipt, and any other may be garbage.
fn is_sure_to_open(cx: &mut Cx, id: CapsuleId) -> Stored<bool> {
    if cx.store.capsule_summary(&id)?.is_some_and(|summary| summary.has_reader_seal) {
        return Ok(true);
    }
    let mut rewraps = cx.store.rewraps(&id)?;
    let is_resealed = rewraps.iter().any(|note| note.is_reader_seal_kept_by(cx.me()));
    rewraps.retain(|note| is_live(cx.roster, note));
    Ok(cx.store.has_capsule(&id) && (is_resealed || are_trustworthy(cx.roster, &rewraps)))
}

/// The same for all of a batch's capsules.
pub(crate) fn has_sure_keys(cx: &mut Cx, batch: &Batch) -> Stored<bool> {
    batch.capsules().try_fold(true, |all, id| Ok(all && is_sure_to_open(cx, id)?))
}

/// Answers [`Query::Unkeyed`](crate::Query::Unkeyed). A gateway keeps no seals, so what it mends comes without.
pub(crate) fn unkeyed_capsules(cx: &mut Cx) -> Stored<Reply> {
    let mut capsules = BTreeSet::new();
    for batch in cx.store.unkeyed_batches(QUERY_CAPSULES)? {
        capsules.extend(cx.store.batch(&batch)?.capsules());
    }
    Ok(Reply::Due(capsules.into_iter().filter(|id| !cx.store.has_capsule(id)).collect()))
}

/// The listed runs from where each producer first has a batch that only the recovery key opens here. No archive claims
/// such a batch, so a reader that was not told would give the version before it.
pub(crate) fn unkeyed_runs(cx: &mut Cx) -> Vec<(MachineId, Run)> {
    let mut found = Vec::new();
    if !cx.store.unkeyed_batches(1).is_ok_and(|batches| !batches.is_empty()) {
        return found;
    }
    for producer in cx.roster.machines().map(|machine| machine.id) {
        let batches = cx.store.unkeyed_batches_of(producer, UNKEYED_EACH).unwrap_or_default();
        if let Some(first) = batches.iter().find(|batch| !is_torn(cx, batch)) {
            let runs = cx.store.runs(Shelf::Listed, producer).iter().filter(|run| run.end > first.first);
            found.extend(runs.rev().take(UNKEYED_EACH).map(|&run| (producer, run)));
        }
    }
    found.truncate(UNKEYED_RUNS);
    found
}

/// A power cut can leave a batch without even its capsule. That was never signed for, and nothing would open it.
fn is_torn(cx: &mut Cx, batch: &BatchRef) -> bool {
    let capsule = cx.store.batch(batch).ok().and_then(|batch| batch.capsules().next());
    capsule.is_some_and(|id| matches!(cx.store.capsule_summary(&id), Ok(None)))
}

fn warn_unstored(error: blindmesh_store::Error) {
    tracing::warn!(%error, "the keys that came with some data could not be stored, so that data does not count as a copy here yet");
}

/// A capsule as it is sent: bare, or with what opens it. Live rewraps come first.
pub(crate) fn keyed(cx: &mut Cx, id: CapsuleId, with_keys: bool) -> Stored<Option<Keyed>> {
    let Some(capsule) = cx.store.capsule(&id)? else { return Ok(None) };
    let (capsule, mut rewraps) = if with_keys {
        (capsule, cx.store.rewraps(&id)?)
    } else {
        (capsule.without_reader_seal(), Vec::new())
    };
    // A crash can leave two, and the longer then holds the other.
    let reseals = rewraps.extract_if(.., |note| note.is_reseal());
    let reseal = reseals.max_by_key(|note| note.bytes().len()).map(|note| note.bytes().to_vec().into());
    let is_bulky = |note: &Note| note.bytes().len() > REWRAP_BYTES_PER_CAPSULE / REWRAPS_PER_CAPSULE;
    rewraps.sort_by_key(|note| (!is_live(cx.roster, note), is_bulky(note)));
    let mut bytes = 0;
    rewraps.retain(|note| {
        let has_room = bytes < REWRAP_BYTES_PER_CAPSULE;
        bytes += note.bytes().len();
        has_room
    });
    let rewraps = rewraps.iter().take(REWRAPS_PER_CAPSULE).map(|note| note.bytes().clone()).collect();
    Ok(Some(Keyed { capsule: capsule.to_bytes(), rewraps, reseal, handout: None }))
}
