//! What the index holds: the layout of every key, and the values.

use std::ops::Range;

use blindmesh_seal::{BatchId, BatchRef, CapsuleId, MAX_OBJECT_BYTES, MAX_POSITION, MachineId, MeshId};
use minicbor::{Decode, Decoder, Encode, decode};

use crate::log::LogName;
use crate::{Run, Shelf};

/// More than any disk holds, and little enough to add up.
pub(crate) const MAX_DISK_BYTES: u64 = 1 << 52;

/// A key's first byte. The comments give the rest of the key, and the value.
#[derive(Clone, Copy)]
pub(crate) enum Tag {
    /// Nothing: [`Head`].
    Head,
    /// A segment's name: how far it is indexed.
    Segment,
    /// A key log's name: how far it is indexed.
    KeyLog,
    /// A producer: its runs.
    Producer,
    /// Producer, end, batch id: [`Filed`]. By end, because runs and batches name their tips so.
    Batch,
    /// A [`Place`]: the batch there.
    Place,
    /// As `Batch`: a batch whose bodies have rotted.
    Rotten,
    /// As `Batch`: a batch that lacks only a capsule.
    Unkeyed,
    /// A batch id: a batch with an intact file of its own.
    Large,
    /// As `Batch`: its objects' ids, kept only if it may have twins.
    Twins,
    /// A capsule id: where the capsule is, without its reader seal.
    Capsule,
    /// A capsule id: where its reader seal is.
    Seal,
    /// A note id: where the note is.
    Note,
    /// Capsule id, note id: a rewrap's id.
    Rewrap,
    /// A note id: an envelope's id.
    Envelope,
    /// Producer, capsule id, the link after its last, batch id: a batch whose positions may have been shifted.
    Shifted,
    /// A [`Place`]: a stretch of a key log that the disk could not read.
    Unread,
    /// As `Batch`: a batch that was in a segment which has since gone, or been cut short.
    Lost,
    /// Nothing: the name of the epoch of cursors.
    Epoch,
    /// Nothing: how many records of the key logs a start has found damaged, and forgotten, since a scrub last said so.
    RottenEnvelopes,
    /// Producer, capsule id: that id. Only an archive has these.
    CapsuleOf,
    /// Nothing: that every capsule has such a row.
    CapsulesFiled,
    /// A [`HandoutSlot`](crate::HandoutSlot): where its handout is.
    Handout,
    /// The key of a note or a handout: that an archive has lost it to damage, and not stored it again.
    LostKey,
    /// A [`Place`]: damage in a key log that has been counted, and must stay as it is.
    Spoilt,
    /// A key log's name: how long it was when the index was lost, and with it the record of what had been flushed.
    Unvouched,
    /// A number: some of the latest objects' ids, with their batches' places. Only an archive has these.
    NewIds,
    /// A bucket, and a stretch's number inverted: the same for earlier objects. With neither: how many stretches there are.
    Ids,
    /// Any key: a row of the owner's agenda.
    Agenda,
}

impl Tag {
    pub fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(80);
        key.push(self as u8);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }

    pub fn batch_key(self, producer: MachineId, end: u64, id: BatchId) -> Vec<u8> {
        self.key(&[producer.as_bytes(), &end.to_be_bytes(), id.as_bytes()])
    }

    pub fn key_of(self, batch: &BatchRef) -> Vec<u8> {
        self.batch_key(batch.producer, batch.end(), batch.id)
    }

    pub fn log_key(self, log: LogName) -> Vec<u8> {
        self.key(&[&log.number.to_be_bytes(), &log.marker.to_be_bytes()])
    }
}

/// The length of the prefix that the keys of one producer's batches share.
pub(crate) const PRODUCER_PREFIX_BYTES: usize = 1 + 32;
/// The same for the shifted batches of one life.
pub(crate) const LIFE_PREFIX_BYTES: usize = PRODUCER_PREFIX_BYTES + 32;

/// The first key after this one.
pub(crate) fn after(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}

/// What an index was made for. One that was made for something else is rebuilt.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Head {
    #[n(0)]
    pub version: u8,
    #[n(1)]
    pub mesh: MeshId,
    #[n(2)]
    pub keep_reader_seals: bool,
}

/// Where a record begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) struct Place {
    #[n(0)]
    pub log: LogName,
    #[cbor(n(1), decode_with = "at_most::<_, _, MAX_DISK_BYTES>")]
    pub offset: u64,
}

impl Place {
    /// Before every record.
    pub const START: Self = Self { log: LogName { number: 0, marker: 0 }, offset: 0 };

    pub fn key(&self) -> Vec<u8> {
        [Tag::Place.log_key(self.log), self.offset.to_be_bytes().to_vec()].concat()
    }
}

/// The state of a batch's bodies, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Condition {
    #[n(0)]
    Absent,
    /// Damaged as a power cut leaves a write, and not known ever to have been whole here.
    #[n(3)]
    Torn,
    #[n(1)]
    Rotten,
    #[n(2)]
    Intact,
}

impl Condition {
    pub fn is_damaged(self) -> bool {
        matches!(self, Self::Torn | Self::Rotten)
    }
}

/// All that the index knows of a batch, besides its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Filed {
    #[n(0)]
    pub count: u32,
    #[n(1)]
    pub prev: Option<BatchId>,
    #[n(2)]
    pub place: Place,
    #[n(3)]
    pub batch_bytes: u32,
    #[cbor(n(4), decode_with = "at_most::<_, _, MAX_OBJECT_BYTES>")]
    pub body_bytes: u64,
    #[n(5)]
    pub large: bool,
    #[n(6)]
    pub bodies: Condition,
    /// Whether its capsules are here.
    #[n(7)]
    pub keyed: bool,
    #[n(8)]
    pub capsule: CapsuleId,
    #[n(9)]
    pub cover: Option<CapsuleId>,
    /// Its first link, if its positions may have been shifted.
    #[n(10)]
    pub shifted_link: Option<u32>,
}

/// A batch's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub batch: BatchRef,
    pub filed: Filed,
}

impl Row {
    pub fn parse(key: &[u8], filed: Filed) -> Option<Self> {
        let (producer, rest) = key.get(1..)?.split_first_chunk()?;
        let (end, id) = rest.split_first_chunk()?;
        let batch = BatchRef {
            producer: MachineId::from_bytes(*producer),
            first: u64::from_be_bytes(*end).checked_sub(filed.count.into())?,
            count: filed.count,
            id: BatchId::from_bytes(id.try_into().ok()?),
        };
        (batch.count > 0 && batch.end() <= MAX_POSITION).then_some(Self { batch, filed })
    }

    pub fn is_on(&self, shelf: Shelf) -> bool {
        shelf == Shelf::Listed || (self.filed.bodies == Condition::Intact && self.filed.keyed)
    }

    /// The run of this batch alone.
    pub fn run(&self) -> Run {
        Run { start: self.batch.first, end: self.batch.end(), base: self.filed.prev, tip: self.batch.id }
    }

    /// Whether its batch has an account in the place of objects.
    pub fn is_account(&self) -> bool {
        self.batch.first >= blindmesh_seal::LOSS_LOG && self.filed.capsule == CapsuleId::NONE
    }

    pub fn capsules(&self) -> impl Iterator<Item = CapsuleId> + use<> {
        (!self.is_account()).then_some(self.filed.capsule).into_iter().chain(self.filed.cover)
    }

    /// The other keys under which this batch can be found.
    pub fn aliases(&self) -> impl Iterator<Item = Vec<u8>> {
        let intact = self.filed.bodies == Condition::Intact;
        let aliases = [
            Some(self.filed.place.key()),
            self.filed.bodies.is_damaged().then(|| Tag::Rotten.key_of(&self.batch)),
            (intact && !self.filed.keyed).then(|| Tag::Unkeyed.key_of(&self.batch)),
            (intact && self.filed.large).then(|| Tag::Large.key(&[self.batch.id.as_bytes()])),
            self.shifted_links()
                .map(|links| [&self.life_key(links.end)[..], self.batch.id.as_bytes()].concat()),
        ];
        aliases.into_iter().flatten()
    }

    /// Its links, if its positions may have been shifted.
    pub fn shifted_links(&self) -> Option<Range<u32>> {
        self.filed.shifted_link.map(|first| first..first.saturating_add(self.filed.count))
    }

    /// Sorts just before the shifted batches of its life that end at this link.
    pub fn life_key(&self, end: u32) -> Vec<u8> {
        Tag::Shifted.key(&[self.batch.producer.as_bytes(), self.filed.capsule.as_bytes(), &end.to_be_bytes()])
    }
}

/// Decodes a number that will be added to, or allocated. A larger one is damage that passed its checksum.
pub(crate) fn at_most<C, T: TryFrom<u64>, const MAX: u64>(
    decoder: &mut Decoder<'_>,
    _: &mut C,
) -> Result<T, decode::Error> {
    let number = Some(decoder.u64()?).filter(|&number| number <= MAX);
    number.and_then(|number| number.try_into().ok()).ok_or(decode::Error::message("a number is too large"))
}
