//! A batch's place in its producer's log, with a signature that can be checked without the rest.

use std::fmt;

use bytes::Bytes;

use super::header::{BATCH_VERSION, Place, read_flags};
use crate::layout::Fields;
use crate::{Batch, BatchId, BatchRef, Domain, Era, Error, MachineId, MeshId, Point, Priority, Signature};

/// The signed head of a batch: its producer, its positions, its predecessor, and the hash of all else.
///
/// A batch's id is the digest of its head, so one signature serves both. A batch of an earlier version is its own head.
#[derive(Clone)]
pub struct Head {
    pub(super) bytes: Bytes,
    pub(super) id: BatchId,
    pub(super) place: Place,
}

impl Head {
    /// Reads a head from a peer: checks its structure, its bounds and its producer's signature.
    pub fn verify(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        let head = Self::parse_trusted(mesh, bytes)?;
        check_signature(&head.bytes, head.producer(), head.id)?;
        Ok(head)
    }

    /// Reads a head from this machine's own disk: checks all but the signature.
    pub fn parse_trusted(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        let mut fields = Fields(&bytes);
        let (version, flags) = read_flags(&mut fields)?;
        if version != BATCH_VERSION {
            return Ok(Batch::parse_trusted(mesh, bytes)?.head());
        }
        let place = Place::read(&mut fields, flags)?;
        let head_fields = &bytes[..bytes.len() - fields.0.len()];
        let id = id_of(mesh, head_fields, &fields.array()?);
        fields.take(Signature::BYTES)?;
        fields.finish()?;
        Ok(Self { bytes, id, place })
    }

    /// The bytes to store or send, signature included. Those of an earlier version can be as long as any batch.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Its batch's id.
    pub fn id(&self) -> BatchId {
        self.id
    }

    /// Where its batch is, and which it is.
    pub fn reference(&self) -> BatchRef {
        BatchRef { producer: self.producer(), first: self.first(), count: self.count(), id: self.id }
    }

    /// Who signed it.
    pub fn producer(&self) -> MachineId {
        self.place.producer
    }

    /// The position of its batch's first object.
    pub fn first(&self) -> u64 {
        self.place.first
    }

    /// How many positions its batch has: at least one.
    pub fn count(&self) -> u32 {
        self.place.count.into()
    }

    /// The position after the last of them.
    pub fn end(&self) -> u64 {
        self.first() + u64::from(self.count())
    }

    /// The batch that its producer signed before.
    pub fn prev(&self) -> Option<BatchId> {
        self.place.prev
    }

    /// The era in which it was signed. A batch of version 1 has none.
    pub fn era(&self) -> Option<Era> {
        self.place.era
    }

    /// Where it ends in its era, if it has one.
    pub fn point(&self) -> Option<Point> {
        self.era().map(|era| Point { era: era.id, end: self.end() })
    }

    /// See [`Batch::has_life`].
    pub fn has_life(&self) -> bool {
        read_flags(&mut Fields(&self.bytes)).is_ok_and(|(_, flags)| super::header::has_life(flags))
    }

    /// See [`Batch::outbox_start`].
    pub fn outbox_start(&self) -> Option<u64> {
        self.place.outbox_start
    }

    /// Which of its producer's logs it is in.
    pub fn priority(&self) -> Priority {
        self.place.optional.priority
    }

    /// See [`Batch::ordinal`].
    pub fn ordinal(&self) -> u64 {
        self.place.optional.ordinal
    }
}

/// The id of the batch whose head has these fields, and whose contents have this hash.
pub(crate) fn id_of(mesh: MeshId, head_fields: &[u8], contents_hash: &[u8; 32]) -> BatchId {
    BatchId::from_bytes(Domain::Batch.digest(mesh, &[head_fields, contents_hash].concat()))
}

/// Checks the signature that ends a batch or a head.
pub(super) fn check_signature(bytes: &[u8], producer: MachineId, id: BatchId) -> Result<(), Error> {
    let signature = bytes.last_chunk().ok_or(Error::Truncated)?;
    Signature::from_bytes(*signature).verify_digest(producer, id.as_bytes())
}

/// Two signatures of the same bytes make the same head.
impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Head {}

impl fmt::Debug for Head {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Head").field(&self.reference()).finish()
    }
}
