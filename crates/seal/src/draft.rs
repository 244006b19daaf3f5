//! A batch before it is signed, which happens only at the moment that it leaves.

use crate::{
    AccessRecord, BaseRef, Batch, BatchId, CapsuleId, Chain, Era, Item, LabelVersion, MachineId, MeshId,
    ObjectId, PerPriority, Priority, SUITE, Signature, Signer, Waiting,
    batch::header::{
        BATCH_VERSION, HAS_BASES, HAS_COVER, HAS_OLD_LABELS, HAS_OPTIONAL_FIELDS, HAS_OUTBOX_START, HAS_PREV,
        IS_BEFORE_LIVES,
    },
    batch::id_of,
    batch::optional,
    era::MAX_ERA_BYTES,
    layout::{flag, put_u16, put_varint, varint_len},
};

/// The most that a batch has besides its items: the longest header, and the signature.
pub const BATCH_OVERHEAD_BYTES: usize =
    80 + 32 + 34 + MAX_ERA_BYTES + 9 + optional::MAX_WRITTEN_BYTES + Signature::BYTES;

/// An [`Item`] that is not in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedItem {
    /// The hash of the object's ciphertext.
    pub id: ObjectId,
    /// The length of its ciphertext.
    pub size: u64,
    /// Its sealed label.
    pub label: Vec<u8>,
    /// How that was sealed.
    pub label_version: LabelVersion,
}

impl OwnedItem {
    /// The same item, borrowed.
    pub fn as_item(&self) -> Item<'_> {
        Item { id: self.id, size: self.size, label: &self.label, label_version: self.label_version }
    }

    /// What it adds to a batch's length, access record included.
    pub fn batch_bytes(&self) -> usize {
        32 + AccessRecord::BYTES
            + varint_len(self.size)
            + varint_len(self.label.len() as u64)
            + self.label.len()
    }
}

/// The objects that must be replicated for a delta to be, by their positions in their outboxes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Awaited {
    /// All of them, the oldest first. It is empty if an earlier build saved the delta.
    pub bases: Vec<BaseRef>,
    /// The first that was not replicated when the delta was saved. That is in the delta's own outbox.
    pub first_unsent: Option<u64>,
}

impl Awaited {
    /// Those that were replicated when the delta was saved, which its batch names. A batch's id is foretold, so what it
    /// names must not depend on when it is signed.
    pub fn named(&self) -> impl Iterator<Item = BaseRef> {
        self.bases.iter().copied().take_while(|it| Some(it.position) != self.first_unsent)
    }

    /// The positions of the others, whose own receipts stand for them.
    pub fn unsent(&self) -> impl Iterator<Item = u64> {
        self.first_unsent
            .into_iter()
            .chain(self.bases.iter().skip(self.named().count() + 1).map(|it| it.position))
    }
}

/// Objects at consecutive positions, wrapped by consecutive links of one chain.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The first object's position.
    pub first: u64,
    /// The chain's capsule.
    pub capsule: CapsuleId,
    /// The link that wrapped the first object's key.
    pub first_link: u32,
    /// The objects. One process saved them all, so their labels are of one version.
    pub items: Vec<OwnedItem>,
    /// An access record for each.
    pub records: Vec<AccessRecord>,
    /// Those that are deltas, each with what it rests on.
    pub awaits: Vec<(ObjectId, Awaited)>,
    /// How much greater a position is in each log than in its outbox.
    pub shifts: PerPriority<i64>,
    /// Their era, which the publisher settles just before it signs.
    pub era: Era,
    /// See [`Batch::outbox_start`]. It is no greater than `first`.
    pub outbox_start: Option<u64>,
    /// Whether a build saved them whose capsules named no earlier lives. See [`Batch::has_life`].
    pub is_before_lives: bool,
    /// That of their outbox.
    pub priority: Priority,
    /// How much greater their [ordinals](Batch::ordinal) are than their positions.
    pub lead: i64,
    /// See [`Batch::waiting`].
    pub waiting: Option<Vec<Waiting>>,
}

impl Draft {
    /// A draft with no objects yet.
    pub fn new(first: u64, capsule: CapsuleId, first_link: u32) -> Self {
        let (items, records, era, outbox_start, is_before_lives, priority, lead) = Default::default();
        Self {
            awaits: Vec::new(),
            shifts: PerPriority::default(),
            first,
            capsule,
            first_link,
            items,
            records,
            era,
            outbox_start,
            is_before_lives,
            priority,
            lead,
            waiting: Some(Vec::new()),
        }
    }

    /// See [`Batch::ordinal`].
    pub fn ordinal(&self) -> u64 {
        self.first.saturating_add_signed(self.lead)
    }

    /// A base as its batch names it.
    pub fn in_log(&self, base: BaseRef) -> BaseRef {
        BaseRef {
            position: base.position.saturating_add_signed(self.shifts[Priority::at(base.position)]),
            ..base
        }
    }

    fn bases(&self) -> Vec<BaseRef> {
        let mut bases =
            Vec::from_iter(self.awaits.iter().flat_map(|(_, it)| it.named()).map(|it| self.in_log(it)));
        bases.sort_unstable_by_key(|it| (it.distance_from(self.first), it.tag));
        bases.dedup();
        bases
    }

    /// Signs the batch. A `cover` seals the records a second time, under its next link, so that a
    /// reader needs both capsules' seeds.
    ///
    /// # Panics
    /// If the draft breaks a bound of the format. Whoever cuts a draft keeps within them.
    pub fn sign(&self, signer: &Signer, prev: Option<BatchId>, cover: Option<&mut Chain>) -> Batch {
        let (mut out, id) = self.unsigned(signer.mesh(), signer.id(), prev, cover);
        out.extend_from_slice(signer.sign_digest(id.as_bytes()).as_bytes());
        Batch::parse_trusted(signer.mesh(), out.into()).expect("a draft keeps within a batch's bounds")
    }

    /// The id that the batch will have, if it is signed without a cover.
    pub fn id(&self, mesh: MeshId, producer: MachineId, prev: Option<BatchId>) -> BatchId {
        self.unsigned(mesh, producer, prev, None).1
    }

    fn unsigned(
        &self,
        mesh: MeshId,
        producer: MachineId,
        prev: Option<BatchId>,
        cover: Option<&mut Chain>,
    ) -> (Vec<u8>, BatchId) {
        let items_len: usize = self.items.iter().map(OwnedItem::batch_bytes).sum();
        let mut out = Vec::with_capacity(BATCH_OVERHEAD_BYTES + items_len);
        let bases = self.bases();
        let flags = flag(HAS_COVER, cover.is_some()) | flag(HAS_BASES, !bases.is_empty());
        self.put_head_fields(&mut out, producer, prev, self.items.len(), flags);
        let contents_at = out.len();
        self.put_contents(&mut out, cover, &bases);
        let (head_fields, contents) = out.split_at(contents_at);
        let id = id_of(mesh, head_fields, blake3::hash(contents).as_bytes());
        (out, id)
    }

    /// What comes before the bases and the items, in a batch of `count` objects with no cover. The draft must have none.
    pub(crate) fn plain_header(
        &self,
        producer: MachineId,
        prev: BatchId,
        count: usize,
        has_bases: bool,
    ) -> Vec<u8> {
        assert!(self.items.is_empty());
        let mut out = Vec::new();
        self.put_head_fields(&mut out, producer, Some(prev), count, flag(HAS_BASES, has_bases));
        self.put_contents(&mut out, None, &[]);
        out
    }

    fn put_head_fields(
        &self,
        out: &mut Vec<u8>,
        producer: MachineId,
        prev: Option<BatchId>,
        count: usize,
        flags_of_contents: u64,
    ) {
        let has_old_labels = self.items.iter().any(|item| item.label_version == LabelVersion::One);
        let optional =
            optional::of_objects(self.first, self.priority, self.ordinal(), self.waiting.as_deref());
        let flags = flag(HAS_PREV, prev.is_some())
            | flags_of_contents
            | flag(HAS_OLD_LABELS, has_old_labels)
            | flag(HAS_OUTBOX_START, self.outbox_start.is_some())
            | flag(IS_BEFORE_LIVES, self.is_before_lives && !has_old_labels)
            | flag(HAS_OPTIONAL_FIELDS, !optional.is_empty())
            | self.era.flags();
        out.extend_from_slice(&[BATCH_VERSION, SUITE]);
        put_varint(out, flags);
        out.extend_from_slice(producer.as_bytes());
        out.extend_from_slice(&self.first.to_le_bytes());
        put_u16(out, count);
        out.extend(prev.iter().flat_map(BatchId::as_bytes));
        self.era.put(out);
        if let Some(start) = self.outbox_start {
            put_varint(out, self.first.checked_sub(start).expect("an outbox begins before its objects"));
        }
        out.extend(optional);
    }

    fn put_contents(&self, out: &mut Vec<u8>, cover: Option<&mut Chain>, bases: &[BaseRef]) {
        out.extend_from_slice(self.capsule.as_bytes());
        put_u16(out, self.first_link);
        let covered = cover.map(|chain| {
            let (number, covered) = chain.use_link(|link| {
                let entries = self.items.iter().zip(&self.records);
                Vec::from_iter(entries.map(|(item, record)| link.mask_record(&item.id, record)))
            });
            out.extend_from_slice(chain.capsule().id().as_bytes());
            put_u16(out, number);
            covered
        });
        if !bases.is_empty() {
            crate::batch::bases::put(out, self.first, bases);
        }
        for (item, record) in self.items.iter().zip(covered.as_ref().unwrap_or(&self.records)) {
            put_entry(out, item, record);
        }
    }
}

fn put_entry(out: &mut Vec<u8>, item: &OwnedItem, record: &AccessRecord) {
    out.extend_from_slice(item.id.as_bytes());
    out.extend_from_slice(record.as_bytes());
    put_varint(out, item.size);
    put_varint(out, item.label.len() as u64);
    out.extend_from_slice(&item.label);
}
