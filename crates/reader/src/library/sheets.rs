//! The objects that a librarian saves, and the pointers between them. Whatever is read through a pointer is checked against it.

use std::collections::BTreeSet;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, BatchRef, Item, MAX_POSITION, MachineId, ObjectId, RecordId};
use blindmesh_store::Run;
use minicbor::{Decode, Encode};

use super::{Leaf, Summary};
use crate::excerpt::{NoShortcut, OpenBatch, Source, Tried, goes_on_from, joined};
use crate::tasks::blocking;

/// The first byte of each. A reader does without a library of another version.
const VERSION: u8 = 1;

/// Where one of a librarian's objects is, and all that opens it. So a read needs only the directory's capsule.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Address {
    #[n(0)] pub batch: BatchRef,
    #[n(1)] pub index: u32,
    #[n(2)] pub id: ObjectId,
    /// Of its ciphertext.
    #[n(3)] pub size: u64,
    /// As its label has it.
    #[n(4)] pub packed: Option<u64>,
    #[cbor(n(5), with = "minicbor::bytes")] pub key: [u8; 32],
    /// The key of its [second lock](super::lock). Earlier releases gave it none.
    #[n(6)] pub lock: Option<minicbor::bytes::ByteArray<32>>,
}

impl Address {
    /// That of the item at an index of a batch.
    pub fn of(open: &OpenBatch, index: u32, &Item { id, size, .. }: &Item, packed: Option<u64>) -> Self {
        let key = *open.keys[index as usize].as_bytes();
        Self { batch: open.batch.reference(), index, id, size, packed, key, lock: None }
    }
}

/// Stands for a stretch of one producer's log.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Pointer {
    #[n(0)] pub address: Address,
    /// 0 for a leaf. Any other sheet is a list of pointers, each one lower than this.
    #[n(1)] pub height: u8,
    #[n(2)] pub run: Run,
    #[n(3)] pub summary: Summary,
}

/// One chain of batches. It has at least one of these two.
#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Shelf {
    /// The tree of its leaves that are full, and will never change.
    #[n(0)] pub closed: Option<Pointer>,
    /// Its last leaf, which is written again as it grows.
    #[n(1)] pub open: Option<Pointer>,
}

/// The top of one producer's manifest.
#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Root {
    #[n(0)] pub shelves: Vec<Shelf>,
    /// The tips of runs that only have the shelves' objects again.
    #[n(1)] pub twins: Vec<BatchId>,
    /// The retractions that give no positions, and that were looked for in all of it.
    #[n(2)] pub searched: BTreeSet<RecordId>,
    /// Where their objects were found.
    #[n(3)] pub found: BTreeSet<u64>,
    /// Where each leaf starts that has an object which [crosses](super::clocks) another. `None` if nobody has looked.
    #[n(4)] pub crossed: Option<BTreeSet<u64>>,
    /// The version of the parser that found the [times](super::times) of its rows.
    #[n(5)] pub parser: Option<u32>,
}

/// Where each producer's root is.
#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Directory {
    /// How many positions its manifests cover. Of two directories, readers take the one with more.
    #[n(0)] pub positions: u64,
    /// Each [`Page`] by its first producer, in order.
    #[n(1)] pub pages: Vec<(MachineId, Address)>,
}

/// Producers in order, each with how many of its positions are covered, and its root.
pub(crate) type Page = Vec<(MachineId, u64, Address)>;

pub(crate) fn encode(sheet: &impl Encode<()>) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    minicbor::encode(sheet, &mut bytes).expect("a Vec takes any write");
    bytes
}

impl Address {
    pub async fn read<T: for<'b> Decode<'b, ()>>(&self, source: &dyn Source) -> Tried<T> {
        match source.load(self).await?.split_first() {
            Some((&VERSION, cbor)) => {
                minicbor::decode(cbor).or(Err(NoShortcut::FalseSheet("it cannot be read")))
            }
            _ => Err(NoShortcut::Unproved("another release wrote its manifest")),
        }
    }
}

impl Pointer {
    pub async fn children(&self, source: &dyn Source) -> Tried<Vec<Self>> {
        let children: Vec<Self> = self.address.read(source).await?;
        let is_chained =
            children.iter().all(|it| it.is_possible() && it.height.checked_add(1) == Some(self.height))
                && children.windows(2).all(|pair| goes_on_from(&pair[1].run, &pair[0].run));
        if !is_chained || joined(children.iter().map(|it| it.run).collect()) != [self.run] {
            return Err(NoShortcut::FalseSheet("it does not cover what it claims to"));
        }
        self.check(&Summary::of_all(&Vec::from_iter(children.iter().map(|it| it.summary.clone()))))?;
        Ok(children)
    }

    pub async fn leaf(&self, source: &dyn Source, producer: MachineId) -> Tried<Leaf> {
        let (stored, roster, run) = (self.address.read(source).await?, source.roster().clone(), self.run);
        let leaf = blocking(move || Leaf::open(stored, &roster, producer, run)).await?;
        leaf.batches().for_each(|it| source.remember(&it.batch));
        self.check(&leaf.summary()).map(|()| leaf)
    }

    fn check(&self, exact: &Summary) -> Tried<()> {
        let hides = NoShortcut::FalseSheet("its summary of some batches leaves out what they have");
        if self.summary.covers(exact) { Ok(()) } else { Err(hides) }
    }

    fn is_possible(&self) -> bool {
        self.run.start < self.run.end && self.run.end <= MAX_POSITION && !self.run.is_of_losses()
    }
}

impl Shelf {
    pub fn pointers(&self) -> impl Iterator<Item = &Pointer> {
        self.closed.iter().chain(&self.open)
    }

    pub fn run(&self) -> Option<Run> {
        let (first, last) = (self.pointers().next()?, self.pointers().last()?);
        Some(Run { end: last.run.end, tip: last.run.tip, ..first.run })
    }
}

impl Root {
    pub async fn read(address: &Address, source: &dyn Source) -> Tried<Self> {
        let root: Self = address.read(source).await?;
        if root.pointers().all(Pointer::is_possible) {
            Ok(root)
        } else {
            Err(NoShortcut::FalseSheet("it cannot be read"))
        }
    }

    pub fn pointers(&self) -> impl Iterator<Item = &Pointer> {
        self.shelves.iter().flat_map(Shelf::pointers)
    }

    pub fn runs(&self) -> Vec<Run> {
        joined(self.pointers().map(|it| it.run).collect())
    }

    pub fn positions(&self) -> u64 {
        self.pointers().fold(0, |sum, it| sum.saturating_add(it.run.end - it.run.start))
    }

    pub fn knows_row_times(&self) -> bool {
        self.parser == Some(blindmesh_rows::VERSION)
    }

    /// Whether it says where every retracted object is whose record does not.
    pub fn knows_retractions(&self, roster: &Roster) -> bool {
        roster.unplaced_retractions().is_subset(&self.searched)
    }
}
