//! A run of objects under one signature, read in place from the bytes that were signed.

mod account;
pub(crate) mod bases;
mod head;
pub(crate) mod header;
pub(crate) mod optional;
mod waiting;

use std::{fmt, sync::Arc};

pub use account::{Account, LOSS_LOG, MAX_STRETCHES, Missed};
pub use bases::{BaseRef, MAX_NAMED_BASES, NAMED_BASE_BYTES};
use bytes::Bytes;
pub use head::Head;
pub(crate) use head::id_of;
use header::{Header, Keying, Place};
pub use waiting::Waiting;

use crate::{
    AccessRecord, BatchId, BatchRef, CapsuleId, Domain, Dot, Era, Error, Label, LabelVersion, MachineId,
    MeshId, ObjectId, OwnedItem, Point, Priority, Signature, layout::Fields, object, saturating_usize, small,
};

/// An object with more ciphertext than this is alone in its batch. Any other batch's objects total no more.
pub const LARGE_OBJECT_BYTES: u64 = 256 * 1024;
/// The most objects in a batch.
pub const MAX_BATCH_OBJECTS: usize = 1024;
/// The longest batch, with its signature and without its bodies.
pub const MAX_BATCH_BYTES: usize = 256 * 1024;
/// No batch ends beyond this position, so sums of positions cannot overflow.
pub const MAX_POSITION: u64 = 1 << 62;
/// A new outbox starts at a random position of this many bits, so that a wiped machine does not collide with its past.
pub const OUTBOX_START_BITS: u32 = 52;
/// Positions that are closer than this are taken to be of one outbox. Two outboxes start so close once in eight million
/// times, and a backlog of an object each second takes eight years to grow so long.
pub const ONE_OUTBOX: u64 = 1 << 28;

const ID_BYTES: usize = 32;

/// What a batch says of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item<'a> {
    /// The hash of its ciphertext.
    pub id: ObjectId,
    /// The length of its ciphertext.
    pub size: u64,
    /// Its sealed label.
    pub label: &'a [u8],
    /// How that was sealed.
    pub label_version: LabelVersion,
}

impl Item<'_> {
    /// The length of what its ciphertext holds, or `None` if no object has that size. This needs no key.
    pub fn payload_len(&self) -> Option<u64> {
        match self.label_version {
            LabelVersion::Two if self.size <= small::MAX_SIZE => {
                self.size.checked_sub(object::HEADER_BYTES as u64)
            }
            _ => object::chunked_payload_len(self.size),
        }
    }

    /// The length of what was saved, given its opened label.
    pub fn plaintext_len(&self, label: &Label) -> u64 {
        label.plaintext_len(self.payload_len().unwrap_or_default())
    }

    /// A copy that outlives the batch.
    pub fn to_owned(&self) -> OwnedItem {
        OwnedItem {
            id: self.id,
            size: self.size,
            label: self.label.to_vec(),
            label_version: self.label_version,
        }
    }
}

/// A well-formed batch. Cheap to clone.
#[derive(Clone)]
pub struct Batch(Arc<Parsed>);

struct Parsed {
    bytes: Bytes,
    id: BatchId,
    place: Place,
    keying: Keying,
    /// Where its contents begin, and their hash, unless it is of an earlier version.
    contents: Option<(usize, [u8; 32])>,
    account: Option<Box<Account>>,
    items_at: usize,
    body_bytes: u64,
}

/// The joined ciphertexts of a batch of small objects, each of which has matched its id.
#[derive(Clone, Debug)]
pub struct VerifiedBodies {
    batch: BatchId,
    bytes: Bytes,
}

impl VerifiedBodies {
    /// The batch that they were checked against.
    pub fn batch(&self) -> BatchId {
        self.batch
    }

    /// The ciphertexts, in the batch's order.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl Batch {
    /// Reads a batch from a peer: checks its structure, its bounds and its producer's signature.
    pub fn verify(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        let batch = Self::parse_trusted(mesh, bytes)?;
        head::check_signature(batch.bytes(), batch.producer(), batch.id())?;
        Ok(batch)
    }

    /// Reads a batch from a peer that left out its objects' ids, which are worked out from their `bodies`.
    pub fn verify_with_bodies(
        mesh: MeshId,
        without_ids: &[u8],
        bodies: Bytes,
    ) -> Result<(Self, VerifiedBodies), Error> {
        let (mut fields, mut unread) = (Fields(without_ids), Fields(&bodies));
        let header = Header::read(&mut fields)?;
        let mut bytes = Vec::with_capacity(without_ids.len() + ID_BYTES * usize::from(header.place.count));
        bytes.extend_from_slice(&without_ids[..without_ids.len() - fields.0.len()]);
        for _ in 0..header.objects() {
            let entry = fields.0;
            let (_, size, _) = read_after_id(&mut fields, header.keying.label_version)?;
            let body = unread.take(size.try_into().or(Err(Error::Truncated))?)?;
            bytes.extend_from_slice(ObjectId::of(body).as_bytes());
            bytes.extend_from_slice(&entry[..entry.len() - fields.0.len()]);
        }
        bytes.extend_from_slice(fields.0);
        unread.finish()?;
        let batch = Self::verify(mesh, bytes.into())?;
        if batch.is_large() {
            return Err(Error::OutOfBounds("bodies"));
        }
        let bodies = VerifiedBodies { batch: batch.id(), bytes: bodies };
        Ok((batch, bodies))
    }

    /// Reads a batch from this machine's own disk: checks all but the signature.
    pub fn parse_trusted(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(Error::OutOfBounds("batch length"));
        }
        let mut fields = Fields(&bytes);
        let header = Header::read(&mut fields)?;
        let items_at = bytes.len() - fields.0.len();
        let body_bytes = check_items(&mut fields, header.objects(), header.keying.label_version)?;
        let Header { place, keying, contents_at, account } = header;
        let unsigned = &bytes[..bytes.len() - fields.0.len()];
        fields.take(Signature::BYTES)?;
        fields.finish()?;
        let contents = contents_at.map(|at| (at, blake3::hash(&unsigned[at..]).into()));
        let id = match (&contents, account.as_ref().and_then(|it| it.last_lost)) {
            (Some((at, hash)), _) => id_of(mesh, &unsigned[..*at], hash),
            (None, Some(lost)) => lost.earlier_id(mesh),
            (None, None) => BatchId::from_bytes(Domain::Batch.digest(mesh, unsigned)),
        };
        Ok(Self(Arc::new(Parsed { bytes, id, place, keying, contents, account, items_at, body_bytes })))
    }

    /// What proves its place in the log to a machine that does not have it.
    pub fn head(&self) -> Head {
        let Parsed { bytes, id, place, contents, .. } = &*self.0;
        let bytes = match contents {
            Some((at, hash)) => {
                [&bytes[..*at], hash, &bytes[bytes.len() - Signature::BYTES..]].concat().into()
            }
            None => bytes.clone(),
        };
        Head { bytes, id: *id, place: *place }
    }

    /// The bytes to store or send, signature included.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The same without its objects' ids, for [`Batch::verify_with_bodies`].
    pub fn without_ids(&self) -> Vec<u8> {
        let (header, items) = self.0.bytes.split_at(self.0.items_at);
        let (mut bytes, mut fields) = (header.to_vec(), Fields(items));
        for _ in 0..self.objects() {
            let entry = fields.0;
            read_entry(&mut fields, self.0.keying.label_version).expect("the batch was parsed");
            bytes.extend_from_slice(&entry[ID_BYTES..entry.len() - fields.0.len()]);
        }
        bytes.extend_from_slice(fields.0);
        bytes
    }

    /// The digest of its head, which covers all but the signature.
    pub fn id(&self) -> BatchId {
        self.0.id
    }

    /// Where it is, and which it is.
    pub fn reference(&self) -> BatchRef {
        BatchRef { producer: self.producer(), first: self.first(), count: self.count(), id: self.id() }
    }

    /// Who signed it.
    pub fn producer(&self) -> MachineId {
        self.0.place.producer
    }

    /// The position of its first object.
    pub fn first(&self) -> u64 {
        self.0.place.first
    }

    /// What it has in the place of objects, if it is of a log of losses.
    pub fn account(&self) -> Option<&Account> {
        self.0.account.as_deref()
    }

    /// How many objects it has: one for each position, unless it has an account.
    pub fn objects(&self) -> u32 {
        if self.account().is_some() { 0 } else { self.count() }
    }

    /// How many positions it has: at least one.
    pub fn count(&self) -> u32 {
        self.0.place.count.into()
    }

    /// The position after its last object.
    pub fn end(&self) -> u64 {
        self.first() + u64::from(self.count())
    }

    /// The batch that its producer signed before it.
    pub fn prev(&self) -> Option<BatchId> {
        self.0.place.prev
    }

    /// The capsule whose chain wrapped its keys. An account has [`CapsuleId::NONE`].
    pub fn capsule(&self) -> CapsuleId {
        self.0.keying.capsule
    }

    /// What its deltas rest on, as far as that was replicated when they were saved.
    pub fn bases(&self) -> &[BaseRef] {
        &self.0.keying.bases
    }

    /// The link that wrapped its first key. The others follow in order.
    pub fn first_link(&self) -> u32 {
        self.0.keying.first_link.into()
    }

    /// The capsule that its records were sealed again under, if the first was stale when it left.
    pub fn cover(&self) -> Option<CapsuleId> {
        self.0.keying.cover.map(|(capsule, _)| capsule)
    }

    /// The one link of the cover's chain that covers all its records.
    pub fn cover_link(&self) -> Option<u32> {
        self.0.keying.cover.map(|(_, link)| link.into())
    }

    /// The era in which it was signed. A batch of version 1 has none.
    pub fn era(&self) -> Option<Era> {
        self.0.place.era
    }

    /// Where it ends in its era, if it has one.
    pub fn point(&self) -> Option<Point> {
        self.era().map(|era| Point { era: era.id, end: self.end() })
    }

    /// The position at which its outbox began, which is that outbox's id. Every position from there to this batch
    /// is that outbox's. A batch before version 4 does not say.
    pub fn outbox_start(&self) -> Option<u64> {
        self.0.place.outbox_start
    }

    /// Which of its producer's logs it is in.
    pub fn priority(&self) -> Priority {
        self.0.place.optional.priority
    }

    /// Its first object's number among all that its disk has saved, in any log. The others' follow.
    /// Ordinals order the objects of one era. While a disk has one log, they are its positions.
    pub fn ordinal(&self) -> u64 {
        self.0.place.optional.ordinal
    }

    /// What its disk's other logs had yet to send when its objects were saved.
    /// `None` if there were other logs, and the objects are from before disks noted that.
    pub fn waiting(&self) -> Option<Vec<Waiting>> {
        let said = self.0.contents.and_then(|(at, _)| self.0.place.optional.waiting(&self.0.bytes[..at]));
        said.or((self.ordinal() == self.first()).then(Vec::new))
    }

    /// Whether its capsule says what was saved before it. Until `313f794` none did, so those objects are no part of any proof.
    pub fn has_life(&self) -> bool {
        self.0.keying.has_life
    }

    /// Its life, up to its last object.
    pub fn dot(&self) -> Dot {
        Dot::own(self.capsule(), self.first_link() + self.count())
    }

    /// Every capsule that a reader needs.
    pub fn capsules(&self) -> impl Iterator<Item = CapsuleId> + use<> {
        self.account().is_none().then(|| self.capsule()).into_iter().chain(self.cover())
    }

    /// Its objects, in order of position.
    pub fn items(&self) -> impl Iterator<Item = Item<'_>> {
        self.entries().map(|(item, _)| item)
    }

    /// Its objects, each with its access record.
    pub fn entries(&self) -> impl Iterator<Item = (Item<'_>, AccessRecord)> {
        let mut fields = Fields(&self.0.bytes[self.0.items_at..]);
        (0..self.objects()).map_while(move |_| read_entry(&mut fields, self.0.keying.label_version).ok())
    }

    /// The total length of its objects' ciphertexts.
    pub fn body_bytes(&self) -> u64 {
        self.0.body_bytes
    }

    /// Whether it is one large object, and not some small ones.
    pub fn is_large(&self) -> bool {
        self.body_bytes() > LARGE_OBJECT_BYTES
    }

    /// Checks that `bodies` are exactly this batch's small objects, one after another.
    pub fn check_bodies(&self, bodies: Bytes) -> Result<VerifiedBodies, Error> {
        if self.is_large() {
            return Err(Error::OutOfBounds("bodies"));
        }
        let mut fields = Fields(&bodies);
        for item in self.items() {
            if ObjectId::of(fields.take(saturating_usize(item.size))?) != item.id {
                return Err(Error::BadHash);
            }
        }
        fields.finish()?;
        Ok(VerifiedBodies { batch: self.id(), bytes: bodies })
    }
}

/// Checks every item, and returns their total size.
fn check_items(fields: &mut Fields, count: u16, label_version: LabelVersion) -> Result<u64, Error> {
    let mut body_bytes = 0;
    for _ in 0..count {
        let (item, _) = read_entry(fields, label_version)?;
        item.payload_len().ok_or(Error::OutOfBounds("object size"))?;
        body_bytes += item.size;
    }
    if count > 1 && body_bytes > LARGE_OBJECT_BYTES {
        return Err(Error::OutOfBounds("bodies"));
    }
    Ok(body_bytes)
}

fn read_entry<'a>(
    fields: &mut Fields<'a>,
    label_version: LabelVersion,
) -> Result<(Item<'a>, AccessRecord), Error> {
    let id = ObjectId::from_bytes(fields.array()?);
    let (record, size, label) = read_after_id(fields, label_version)?;
    Ok((Item { id, size, label, label_version }, record))
}

/// An entry's access record, size and label.
fn read_after_id<'a>(
    fields: &mut Fields<'a>,
    label_version: LabelVersion,
) -> Result<(AccessRecord, u64, &'a [u8]), Error> {
    let record = AccessRecord::from_bytes(fields.array()?);
    let size = fields.varint()?;
    let label_len = fields.varint()?;
    if label_len > label_version.max_sealed_bytes() as u64 {
        return Err(Error::OutOfBounds("label length"));
    }
    Ok((record, size, fields.take(saturating_usize(label_len))?))
}

/// Two signatures of the same bytes make the same batch.
impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Batch {}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Batch").field(&self.reference()).finish()
    }
}
