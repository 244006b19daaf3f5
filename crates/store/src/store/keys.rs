//! Capsules and notes, and which batches they make whole.

use std::ops::Range;

use blindmesh_seal::{
    BatchRef, Capsule, CapsuleId, GenerationId, HandoutHeader, MachineId, Note, NoteId, Subject,
};
use minicbor::{Decode, Encode};

use super::read::is_rot;
use super::{HandoutSlot, Store};
use crate::index::rows::{Filed, Place, Row, Tag, after, at_most};
use crate::key_record::{ERASED, KeyRecord};
use crate::log::{HEADER_BYTES, MAX_PAYLOAD_BYTES};
use crate::{Error, Result};

const KEY_LOG_BYTES: u64 = 64 << 20;

/// What the index knows of a capsule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapsuleSummary {
    /// Which it is.
    pub id: CapsuleId,
    /// Whose it is.
    pub producer: MachineId,
    /// The generation that it is sealed to, or `None` if it is sealed straight to analysts.
    pub generation: Option<GenerationId>,
    /// Whether its reader seal is here.
    pub has_reader_seal: bool,
}

/// Where a key log's record is, and what it is.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct KeyRow {
    #[n(0)]
    pub place: Place,
    #[cbor(n(1), decode_with = "at_most::<_, _, { MAX_PAYLOAD_BYTES as u64 }>")]
    pub len: usize,
    #[n(2)]
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) enum Kind {
    #[n(0)]
    Capsule(#[n(0)] CapsuleId, #[n(1)] MachineId, #[n(2)] Option<GenerationId>),
    #[n(1)]
    ReaderSeal(#[n(0)] CapsuleId),
    #[n(2)]
    Rewrap(#[n(0)] NoteId, #[n(1)] CapsuleId),
    #[n(3)]
    Envelope(#[n(0)] NoteId),
    #[n(4)]
    Handout(#[n(0)] HandoutHeader),
}

impl Kind {
    pub fn of(record: &KeyRecord) -> Self {
        match record {
            KeyRecord::Capsule(capsule) => {
                Self::Capsule(capsule.id(), capsule.producer(), capsule.generation())
            }
            KeyRecord::ReaderSeal(id, _) => Self::ReaderSeal(*id),
            KeyRecord::Handout(handout) => Self::Handout(handout.header()),
            KeyRecord::Note(note) => match note.subject() {
                Subject::Rewrap { capsule } => Self::Rewrap(note.id(), capsule),
                Subject::Envelope { .. } => Self::Envelope(note.id()),
            },
        }
    }

    pub fn key(&self) -> Vec<u8> {
        match self {
            Self::Capsule(id, ..) => Tag::Capsule.key(&[id.as_bytes()]),
            Self::ReaderSeal(id) => Tag::Seal.key(&[id.as_bytes()]),
            Self::Handout(header) => HandoutSlot::of(*header).key(),
            Self::Rewrap(id, _) | Self::Envelope(id) => Tag::Note.key(&[id.as_bytes()]),
        }
    }

    /// A note's other key, by its subject.
    pub fn alias(&self) -> Option<(Vec<u8>, NoteId)> {
        match *self {
            Self::Rewrap(id, capsule) => Some((Tag::Rewrap.key(&[capsule.as_bytes(), id.as_bytes()]), id)),
            Self::Envelope(id) => Some((Tag::Envelope.key(&[id.as_bytes()]), id)),
            _ => None,
        }
    }

    /// The capsule that it is, or helps to open.
    pub fn capsule(&self) -> Option<CapsuleId> {
        match *self {
            Self::Capsule(id, ..) | Self::ReaderSeal(id) | Self::Rewrap(_, id) => Some(id),
            Self::Envelope(_) | Self::Handout(_) => None,
        }
    }
}

/// What lies where a row says.
pub(super) enum Found {
    Intact(KeyRecord),
    Erased,
    Damaged,
}

impl Store {
    /// Writes whichever of a capsule and its reader seal are not here yet.
    pub fn put_capsule(&mut self, capsule: &Capsule) -> Result<()> {
        self.put_key(&KeyRecord::Capsule(capsule.without_reader_seal()))?;
        if self.options.keep_reader_seals
            && let Some(seal) = capsule.reader_seal()
        {
            self.put_key(&KeyRecord::ReaderSeal(capsule.id(), seal))?;
        }
        Ok(())
    }

    /// Keeps these capsules' reader seals in memory, in place of a log's last ones, in a store that writes none.
    pub fn remember_seals(&mut self, log: blindmesh_seal::Priority, capsules: Vec<Capsule>) {
        self.remembered.retain(|it| it.0 != log);
        self.remembered.extend(capsules.into_iter().map(|it| (log, it)));
    }

    /// Forgets those of the remembered seals that are not wanted any more.
    pub fn retain_seals(&mut self, mut is_wanted: impl FnMut(&Capsule) -> bool) {
        self.remembered.retain(|it| is_wanted(&it.1));
    }

    /// The positions of a producer's batches that are here with their bodies, but with nothing to open them.
    pub fn unkeyed(&self, producer: MachineId) -> Result<Vec<Range<u64>>> {
        let batches = self.ledger.index.values::<BatchRef>(Tag::Unkeyed.key(&[producer.as_bytes()]));
        batches.map(|batch| batch.map(|batch| batch.first..batch.end())).collect()
    }

    /// The first few of those batches.
    pub fn unkeyed_batches_of(&self, producer: MachineId, max: usize) -> Result<Vec<BatchRef>> {
        self.ledger.index.values(Tag::Unkeyed.key(&[producer.as_bytes()])).take(max).collect()
    }

    /// The first few such batches, of any producer.
    pub fn unkeyed_batches(&self, max: usize) -> Result<Vec<BatchRef>> {
        self.ledger.index.values(Tag::Unkeyed.key(&[])).take(max).collect()
    }

    /// The capsules that a listed batch names.
    pub fn capsules_named_by(&self, batch: &BatchRef) -> Result<Vec<CapsuleId>> {
        Ok(self.ledger.named_row(batch)?.capsules().collect())
    }

    /// Whether a batch's capsules are here, if only with their recovery seals.
    pub fn has_recovery_seals(&self, batch: &BatchRef) -> Result<bool> {
        let row = self.ledger.named_row(batch)?;
        row.capsules().try_fold(true, |all, id| Ok(all && self.capsule_summary(&id)?.is_some()))
    }

    /// Erases the reader seals that a store which keeps none has from a time when it did.
    pub(super) fn erase_unwanted_seals(&mut self) -> Result<()> {
        let rows: Vec<_> = self.key_rows(Tag::Seal, None).collect::<Result<_>>()?;
        rows.into_iter().try_for_each(|row| self.forget_key(row))
    }

    /// Writes a note, and says whether it was new.
    pub fn put_note(&mut self, note: &Note) -> Result<bool> {
        let is_new = self.put_key(&KeyRecord::Note(note.clone()))?;
        // No position speaks for a note, so only the index can tell an archive that its key log was once longer.
        if is_new && self.ever_held.is_some() {
            self.checkpoint_next();
        }
        Ok(is_new)
    }

    /// A capsule, with its reader seal if that is here. What has rotted is not here.
    pub fn capsule(&mut self, id: &CapsuleId) -> Result<Option<Capsule>> {
        if let Some((_, capsule)) = self.remembered.iter().find(|it| it.1.id() == *id) {
            return Ok(Some(capsule.clone()));
        }
        let Some(KeyRecord::Capsule(capsule)) = self.read_key(&Tag::Capsule.key(&[id.as_bytes()]))? else {
            return Ok(None);
        };
        Ok(Some(match self.read_key(&Kind::ReaderSeal(*id).key())? {
            Some(KeyRecord::ReaderSeal(_, seal)) => capsule.with_reader_seal(&seal).unwrap_or(capsule),
            _ => capsule,
        }))
    }

    /// Whether a capsule is here with its reader seal or a rewrap; or, in a store that keeps no reader
    /// seals, whether it is here at all.
    pub fn has_capsule(&self, id: &CapsuleId) -> bool {
        matches!(self.whole_capsule(id), Ok(Some(_)))
    }

    /// What the index knows of a capsule, without reading it.
    pub fn capsule_summary(&self, id: &CapsuleId) -> Result<Option<CapsuleSummary>> {
        let row = self.ledger.index.get(&Tag::Capsule.key(&[id.as_bytes()]))?;
        row.map(|row| self.summarise(row)).transpose()
    }

    /// A page of the capsules, by id.
    pub fn capsules(&self, after: Option<CapsuleId>, max: usize) -> Result<Vec<CapsuleSummary>> {
        self.check_keys_are_indexed()?;
        let rows = self.key_rows(Tag::Capsule, after.as_ref().map(CapsuleId::as_bytes));
        rows.take(max).map(|row| self.summarise(row?)).collect()
    }

    /// A note. One that has rotted is not here.
    pub fn note(&mut self, id: &NoteId) -> Result<Option<Note>> {
        Ok(match self.read_key(&Tag::Note.key(&[id.as_bytes()]))? {
            Some(KeyRecord::Note(note)) => Some(note),
            _ => None,
        })
    }

    /// Whether a note is here.
    pub fn has_note(&self, id: &NoteId) -> bool {
        matches!(self.ledger.index.get::<KeyRow>(&Tag::Note.key(&[id.as_bytes()])), Ok(Some(_)))
    }

    /// A page of the notes' ids, in order.
    pub fn note_ids(&self, after: Option<NoteId>, max: usize) -> Result<Vec<NoteId>> {
        self.check_keys_are_indexed()?;
        let rows = self.key_rows(Tag::Note, after.as_ref().map(NoteId::as_bytes));
        rows.take(max).filter_map(|row| row.map(|row| Some(row.kind.alias()?.1)).transpose()).collect()
    }

    /// The rewraps of a capsule.
    pub fn rewraps(&mut self, capsule: &CapsuleId) -> Result<Vec<Note>> {
        self.check_keys_are_indexed()?;
        self.notes_under(Tag::Rewrap.key(&[capsule.as_bytes()]))
    }

    /// Every envelope, in the order in which they were stored.
    pub fn envelopes(&self) -> Result<Vec<Note>> {
        self.check_keys_are_indexed()?;
        let mut envelopes = Vec::from_iter(self.envelopes.values());
        envelopes.sort_unstable_by_key(|(place, _)| *place);
        Ok(envelopes.into_iter().map(|(_, note)| note.clone()).collect())
    }

    /// Reads the envelopes that the index names. Blocks.
    pub(super) fn load_envelopes(&mut self) -> Result<()> {
        let ids: Vec<NoteId> = self.ledger.index.values(Tag::Envelope.key(&[])).collect::<Result<_>>()?;
        let key = Tag::RottenEnvelopes.key(&[]);
        self.rotten_envelopes = self.rotten_envelopes.max(self.ledger.index.get(&key)?.unwrap_or(0));
        self.envelopes.clear();
        for id in ids {
            let Some(row) = self.ledger.index.get::<KeyRow>(&Kind::Envelope(id).key())? else { continue };
            match self.read_row(row)? {
                Found::Intact(KeyRecord::Note(note)) => _ = self.envelopes.insert(id, (row.place, note)),
                Found::Intact(_) | Found::Erased => {}
                Found::Damaged => self.note_rot_at_start(),
            }
        }
        Ok(())
    }

    fn notes_under(&mut self, prefix: Vec<u8>) -> Result<Vec<Note>> {
        let ids: Vec<NoteId> = self.ledger.index.values(prefix).collect::<Result<_>>()?;
        // All are asked for before any error is given, so that those that are cold are fetched together.
        let notes: Vec<_> = ids.iter().map(|id| self.note(id)).collect();
        notes.into_iter().filter_map(Result::transpose).collect()
    }

    /// While the key logs are being indexed, what is not in the index may yet be here.
    pub(super) fn check_keys_are_indexed(&self) -> Result<()> {
        let is_partial = self.ledger.index.is_broken() || self.key_logs.unread().next().is_some();
        if is_partial { Err(Error::Index) } else { Ok(()) }
    }

    pub(super) fn key_rows(
        &self,
        tag: Tag,
        last: Option<&[u8; 32]>,
    ) -> impl Iterator<Item = Result<KeyRow>> + use<'_> {
        let from = last.map_or(tag.key(&[]), |id| after(tag.key(&[id])));
        self.ledger.index.scan(from, 1).map(|row| Ok(row?.1))
    }

    fn summarise(&self, row: KeyRow) -> Result<CapsuleSummary> {
        let Kind::Capsule(id, producer, generation) = row.kind else {
            return Err(self.ledger.index.distrust("a capsule's row is of another kind"));
        };
        let has_reader_seal = self.ledger.index.get::<KeyRow>(&Kind::ReaderSeal(id).key())?.is_some();
        Ok(CapsuleSummary { id, producer, generation, has_reader_seal })
    }

    fn whole_capsule(&self, id: &CapsuleId) -> Result<Option<CapsuleSummary>> {
        let Some(summary) = self.capsule_summary(id)? else { return Ok(None) };
        let rewrap =
            || self.ledger.index.values::<NoteId>(Tag::Rewrap.key(&[id.as_bytes()])).next().transpose();
        Ok((summary.has_reader_seal || !self.options.keep_reader_seals || rewrap()?.is_some())
            .then_some(summary))
    }

    /// Whether all these capsules are whole, and are this producer's own.
    pub(super) fn has_capsules(
        &self,
        producer: MachineId,
        ids: impl Iterator<Item = CapsuleId>,
    ) -> Result<bool> {
        for id in ids {
            if self.whole_capsule(&id)?.is_none_or(|capsule| capsule.producer != producer) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn put_key(&mut self, record: &KeyRecord) -> Result<bool> {
        self.check_writable()?;
        if self.ledger.index.get::<KeyRow>(&Kind::of(record).key())?.is_some() {
            return Ok(false);
        }
        self.append_key(record).map(|()| true)
    }

    pub(super) fn append_key(&mut self, record: &KeyRecord) -> Result<()> {
        let (kind, payload) = record.encode();
        let place = self.key_logs.append(&[(kind, &payload)], |extent| extent.size >= KEY_LOG_BYTES)?;
        self.progress.wrote(payload.len() as u64);
        self.file_key(record, place, payload.len())
    }

    /// Records that something is at a place in a key log, and shelves the batches that waited for it.
    pub(super) fn file_key(&mut self, record: &KeyRecord, place: Place, len: usize) -> Result<()> {
        let row = KeyRow { place, len, kind: Kind::of(record) };
        if let Some(earlier) =
            self.ledger.index.get::<KeyRow>(&row.kind.key())?.filter(|earlier| *earlier != row)
        {
            // No row will name that copy, so it could never be erased later.
            self.blank(earlier);
        }
        self.note_key_is_back(row.kind)?;
        self.ledger.index.set(row.kind.key(), &row);
        self.file_by_producer(row.kind);
        if let (Kind::Envelope(id), KeyRecord::Note(note)) = (row.kind, record) {
            // A copy, because a slice would keep the whole frame that it came in.
            let copy = Note::parse_trusted(self.mesh, note.bytes().to_vec().into());
            self.envelopes.insert(id, (place, copy.unwrap_or_else(|_| note.clone())));
        }
        if let Some((alias, id)) = row.kind.alias() {
            self.ledger.index.set(alias, &id);
        }
        let whole = row.kind.capsule().map(|id| self.whole_capsule(&id)).transpose()?.flatten();
        let Some(capsule) = whole else { return Ok(()) };
        let waiting = self.ledger.index.values::<BatchRef>(Tag::Unkeyed.key(&[capsule.producer.as_bytes()]));
        let rows = waiting.map(|batch| self.ledger.named_row(&batch?));
        self.rekey(using(capsule.id, rows)?)
    }

    /// Forgets a key log's record, and has it overwritten.
    pub(super) fn forget_key(&mut self, row: KeyRow) -> Result<()> {
        self.blank(row);
        self.unfile_key(row)
    }

    /// Takes a record out of the index, and the batches that needed it off the held shelf.
    fn unfile_key(&mut self, row: KeyRow) -> Result<()> {
        let whole = row.kind.capsule().map(|id| self.whole_capsule(&id)).transpose()?.flatten();
        self.progress.corrected();
        self.ledger.index.delete(row.kind.key());
        self.unfile_by_producer(row.kind);
        if let Kind::Envelope(id) = row.kind {
            self.envelopes.remove(&id);
        }
        if let Some((alias, _)) = row.kind.alias() {
            self.ledger.index.delete(alias);
        }
        match whole {
            Some(capsule) if self.whole_capsule(&capsule.id)?.is_none() => {
                self.rekey(using(capsule.id, self.ledger.rows_after(capsule.producer, 0))?)
            }
            _ => Ok(()),
        }
    }

    fn rekey(&mut self, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| {
            let keyed = self.has_capsules(row.batch.producer, row.capsules())?;
            self.ledger.update(Some(row), Some(Row { filed: Filed { keyed, ..row.filed }, ..row }))
        })
    }

    /// Reads the record under a key. If it has rotted, it is forgotten.
    pub(super) fn read_key(&mut self, key: &[u8]) -> Result<Option<KeyRecord>> {
        let Some(row) = self.ledger.index.get::<KeyRow>(key)? else {
            return self.check_keys_are_indexed().map(|()| None);
        };
        match self.read_row(row)? {
            Found::Intact(record) => Ok(Some(record)),
            Found::Erased => Ok(None),
            Found::Damaged => {
                self.rotten_keys += 1;
                Ok(None)
            }
        }
    }

    /// How many capsules, seals and notes reads have found rotten since the last call. No scrub will meet them.
    pub fn take_rotten_keys(&mut self) -> u64 {
        std::mem::take(&mut self.rotten_keys)
    }

    /// Reads the record that a row names. Unless it is intact, the row is forgotten.
    pub(super) fn read_row(&mut self, row: KeyRow) -> Result<Found> {
        let KeyRow { place, len, kind } = row;
        let read = self.key_logs.log(place.log).and_then(|log| {
            let bytes = log.read_unchecked(place.offset, len)?;
            Ok(log.check(place.offset, &bytes).ok())
        });
        if is_rot(&read) {
            tracing::warn!(
                ?place,
                "a sealed key cannot be read from this disk; an archive fetches it again from the others"
            );
            self.set_aside(place.log, place.offset..place.offset + HEADER_BYTES + len as u64);
            self.note_lost_key(kind, place);
            return self.unfile_key(row).map(|()| Found::Damaged);
        }
        let record = read?;
        // A power cut can keep an erasure from the index.
        if record.as_ref().is_some_and(|record| record.kind == ERASED) {
            return self.unfile_key(row).map(|()| Found::Erased);
        }
        match record.and_then(|it| KeyRecord::parse(self.mesh, &it)).filter(|it| Kind::of(it) == kind) {
            Some(record) => Ok(Found::Intact(record)),
            None => {
                tracing::warn!(
                    ?place,
                    "a sealed key has rotted on this disk; an archive fetches it again from the others"
                );
                self.note_lost_key(kind, place);
                self.forget_key(row).map(|()| Found::Damaged)
            }
        }
    }
}

fn using(capsule: CapsuleId, rows: impl Iterator<Item = Result<Row>>) -> Result<Vec<Row>> {
    rows.filter(|row| !matches!(row, Ok(row) if row.capsules().all(|id| id != capsule))).collect()
}
