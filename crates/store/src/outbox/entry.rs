//! The records of an outbox's log. Numbers are little-endian.
//!
//! ```text
//! capsule  its bytes; written twice, since thousands of objects depend on it
//! spacer   zeros between those two, so that no bad sector has both
//! spent    zeros in place of a capsule that nothing needs, in a log that is set aside
//! object   position (8) | capsule's offset (8) and length (4) | link (4) | id (32) | size (8)
//!          | access record (32) | label's length (2) | ordinal (8), unless that is its position
//!          | what waited in the other logs | what a delta awaits | label | body, or the CRC (4) of a large body's file
//! commit   the position after a group of objects (8)
//! hold     the same, after a group that is held
//! ```
//!
//! The top bit of an ordinal is set if a list of what was `Waiting` follows it, as in a batch. Earlier builds wrote none.
//! The top bit of a label's length is set unless the label is of version 1. The next bit is set if an ordinal follows,
//! and the third if it is a delta. What that awaits is the position of its first unsent base, or else its own (8). If the
//! top bit of that is set, a count (1) and the positions of all its bases (8 each) follow. If the next bit is set too, each
//! position is followed by the start of that base's id (2).
//!
//! The commit record is how a restart tells a last object that rotted from one that was never written.

use blindmesh_seal::{
    AccessRecord, Awaited, BaseRef, LARGE_OBJECT_BYTES, LabelVersion, MAX_LINKS, MAX_POSITION, ObjectId,
    OwnedItem, Waiting,
};
use bytes::{Buf, BufMut, Bytes};

use super::{Saved, SavedBody, Stamp};
use crate::log::{HEADER_BYTES, Record};
use crate::{Error, Result};

pub const CAPSULE: u8 = 1;
pub const OBJECT: u8 = 2;
pub const COMMIT: u8 = 3;
pub const HOLD: u8 = 4;
pub const SPACER: u8 = 5;
pub const SPENT: u8 = 6;

/// A spacer's payload is as long as a sector.
pub const SPACER_BYTES: usize = 4096;

const NEW_LABEL: u16 = 1 << 15;
const HAS_ORDINAL: u16 = 1 << 14;
const AWAITS: u16 = 1 << 13;
const LISTS_WAITING: u64 = 1 << 63;
const LISTS_BASES: u64 = 1 << 63;
const HAS_TAGS: u64 = 1 << 62;

const OBJECT_FIELDS_BYTES: usize = 8 + 8 + 4 + 4 + 32 + 8 + AccessRecord::BYTES + 2;
/// No object takes less of a log than this.
pub const LEAST_OBJECT_BYTES: u64 = HEADER_BYTES + OBJECT_FIELDS_BYTES as u64;

/// Where in its log the first copy of a capsule is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapsulePlace {
    pub offset: u64,
    pub len: u32,
}

/// An object, as read back.
pub struct Entry {
    pub position: u64,
    pub ordinal: u64,
    pub waiting: Option<Vec<Waiting>>,
    pub awaits: Option<Awaited>,
    pub capsule: CapsulePlace,
    pub link: u32,
    pub record: AccessRecord,
    pub item: OwnedItem,
    /// Empty if the object is large.
    pub body: Bytes,
    /// Of a large body's file. Earlier releases saved none.
    pub file_crc: Option<u32>,
}

/// Refuses what no batch could carry, since it would block all that is saved after it.
pub fn check(Saved { item, link, body, awaits, .. }: &Saved) -> Result<()> {
    let body_fits = match body {
        SavedBody::Small(bytes) => item.size == bytes.len() as u64 && item.size <= LARGE_OBJECT_BYTES,
        SavedBody::Large(file) => {
            (item.id, item.size) == (file.id, file.size) && item.size > LARGE_OBJECT_BYTES
        }
    };
    if !body_fits {
        return Err(Error::Invalid("the body is not that of its item"));
    }
    if awaits.as_ref().is_some_and(|it| u8::try_from(it.bases.len()).is_err()) {
        return Err(Error::Invalid("a delta has too many bases"));
    }
    if !fits_a_batch(item, *link) {
        return Err(Error::Invalid("no batch can carry this object"));
    }
    Ok(())
}

fn fits_a_batch(item: &OwnedItem, link: u32) -> bool {
    item.as_item().payload_len().is_some()
        && item.label.len() <= item.label_version.max_sealed_bytes()
        && link < MAX_LINKS
}

pub fn encode(
    position: u64,
    Stamp { ordinal, waiting }: &Stamp,
    capsule: CapsulePlace,
    Saved { item, link, record, body, awaits }: &Saved,
) -> Vec<u8> {
    let mut out = Vec::with_capacity(
        OBJECT_FIELDS_BYTES + size_of::<[u64; 2]>() + item.label.len() + body.inline().len(),
    );
    out.put_u64_le(position);
    out.put_u64_le(capsule.offset);
    out.put_u32_le(capsule.len);
    out.put_u32_le(*link);
    out.put_slice(item.id.as_bytes());
    out.put_u64_le(item.size);
    out.put_slice(record.as_bytes());
    let version = if item.label_version == LabelVersion::One { 0 } else { NEW_LABEL };
    let has_ordinal = if *ordinal == position && waiting.is_empty() { 0 } else { HAS_ORDINAL };
    #[expect(clippy::cast_possible_truncation, reason = "a longer label does not fit a batch")]
    out.put_u16_le(item.label.len() as u16 | version | has_ordinal | awaits.as_ref().map_or(0, |_| AWAITS));
    if has_ordinal != 0 {
        out.put_u64_le(ordinal | LISTS_WAITING);
        Waiting::put_all(waiting, &mut out);
    }
    if let Some(Awaited { bases, first_unsent }) = awaits {
        out.put_u64_le(first_unsent.unwrap_or(position) | LISTS_BASES | HAS_TAGS);
        out.put_u8(bases.len().try_into().expect("it has been checked"));
        for base in bases {
            out.put_u64_le(base.position);
            out.put_u16_le(base.tag);
        }
    }
    out.put_slice(&item.label);
    match body {
        SavedBody::Small(bytes) => out.put_slice(bytes),
        SavedBody::Large(file) => out.put_u32_le(file.crc),
    }
    out
}

/// The position of the object in a record, if there is one, without decoding the rest.
pub fn position(record: &Record) -> Option<u64> {
    (&record.payload[..])
        .try_get_u64_le()
        .ok()
        .filter(|&position| record.kind == OBJECT && position < MAX_POSITION)
}

fn decode_stamp(payload: &mut Bytes) -> Option<(u64, Option<Vec<Waiting>>)> {
    let (ordinal, mut rest) = (payload.try_get_u64_le().ok()?, &payload[..]);
    let waiting = if ordinal & LISTS_WAITING == 0 { None } else { Some(Waiting::take_all(&mut rest)?) };
    payload.advance(payload.len() - rest.len());
    Some((ordinal & !LISTS_WAITING, waiting)).filter(|&(ordinal, _)| ordinal < MAX_POSITION)
}

fn decode_awaited(payload: &mut Bytes, position: u64) -> Option<Awaited> {
    let first = payload.try_get_u64_le().ok()?;
    let count = if first & LISTS_BASES == 0 { 0 } else { payload.try_get_u8().ok()? };
    let base = |_| {
        let position = payload.try_get_u64_le().ok()?;
        Some(BaseRef {
            position,
            tag: if first & HAS_TAGS == 0 { 0 } else { payload.try_get_u16_le().ok()? },
        })
    };
    let first_unsent = Some(first & !(LISTS_BASES | HAS_TAGS)).filter(|&first| first != position);
    Some(Awaited { bases: (0..count).map(base).collect::<Option<_>>()?, first_unsent })
}

impl Entry {
    pub fn decode(mut payload: Bytes) -> Option<Self> {
        let mut fields = payload.get(..OBJECT_FIELDS_BYTES)?;
        let position = Some(fields.get_u64_le()).filter(|&position| position < MAX_POSITION)?;
        let capsule = CapsulePlace { offset: fields.get_u64_le(), len: fields.get_u32_le() };
        let link = fields.get_u32_le();
        let (id, size) = (ObjectId::from_bytes(array(&mut fields)), fields.get_u64_le());
        let record = AccessRecord::from_bytes(array(&mut fields));
        let label_len = fields.get_u16_le();
        let label_version = if label_len & NEW_LABEL == 0 { LabelVersion::One } else { LabelVersion::Two };
        payload.advance(OBJECT_FIELDS_BYTES);
        let (ordinal, waiting) = match label_len & HAS_ORDINAL {
            0 => (position, Some(Vec::new())),
            _ => decode_stamp(&mut payload)?,
        };
        let awaits = match label_len & AWAITS {
            0 => None,
            _ => Some(decode_awaited(&mut payload, position)?),
        };
        let label = payload.get(..usize::from(label_len & !(NEW_LABEL | HAS_ORDINAL | AWAITS)))?.to_vec();
        payload.advance(label.len());
        let file_crc = (size > LARGE_OBJECT_BYTES).then(|| payload.try_get_u32_le().ok()).flatten();
        let item = OwnedItem { id, size, label, label_version };
        Some(Self {
            position,
            ordinal,
            waiting,
            awaits,
            capsule,
            link,
            record,
            item,
            body: payload,
            file_crc,
        })
        .filter(Self::is_sendable)
    }

    /// What [`check`] asked when it was saved. Signing anything else would end the process.
    fn is_sendable(&self) -> bool {
        let inline_bytes = if self.is_large() { 0 } else { self.item.size };
        self.body.len() as u64 == inline_bytes && fits_a_batch(&self.item, self.link)
    }

    pub fn is_large(&self) -> bool {
        self.item.size > LARGE_OBJECT_BYTES
    }
}

/// The position after a group of objects, if this is the record that ends one.
pub fn group_end(record: &Record) -> Option<u64> {
    let mut fields = Some(&record.payload[..]).filter(|_| matches!(record.kind, COMMIT | HOLD))?;
    fields.try_get_u64_le().ok().filter(|&end| end <= MAX_POSITION)
}

fn array(fields: &mut &[u8]) -> [u8; 32] {
    let mut array = [0; 32];
    fields.copy_to_slice(&mut array);
    array
}
