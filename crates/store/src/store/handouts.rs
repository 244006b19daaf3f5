//! What an archive keeps for guests. Handouts lie in the key logs, so that they can be erased as rewraps are.

use blindmesh_seal::{CapsuleId, Gift, Handout, HandoutHeader, MachineId};

use super::Store;
use super::keys::{KeyRow, Kind};
use crate::Result;
use crate::index::rows::{PRODUCER_PREFIX_BYTES, Tag, after};
use crate::key_record::KeyRecord;

/// A place that holds one handout.
#[derive(Clone, Copy, Debug)]
pub struct HandoutSlot {
    guest: MachineId,
    producer: MachineId,
    is_of_manifest: bool,
    capsule_or_librarian: [u8; 32],
}

impl HandoutSlot {
    /// For the seed of one of a producer's capsules.
    pub fn of_seed(guest: MachineId, producer: MachineId, capsule: CapsuleId) -> Self {
        Self { guest, producer, is_of_manifest: false, capsule_or_librarian: *capsule.as_bytes() }
    }

    /// For one librarian's manifest of a producer.
    pub fn of_manifest(guest: MachineId, producer: MachineId, librarian: MachineId) -> Self {
        Self { guest, producer, is_of_manifest: true, capsule_or_librarian: *librarian.as_bytes() }
    }

    /// Where a handout belongs.
    pub fn of(HandoutHeader { author, guest, producer, gift }: HandoutHeader) -> Self {
        match gift {
            Gift::Seed(capsule) => Self::of_seed(guest, producer, capsule),
            Gift::Manifest(_) => Self::of_manifest(guest, producer, author),
        }
    }

    pub(super) fn key(self) -> Vec<u8> {
        let Self { guest, producer, is_of_manifest, capsule_or_librarian } = self;
        Tag::Handout.key(&[
            guest.as_bytes(),
            producer.as_bytes(),
            &[is_of_manifest.into()],
            &capsule_or_librarian,
        ])
    }
}

impl Store {
    /// Writes a handout. The next commit overwrites the one that had its slot.
    pub fn put_handout(&mut self, handout: &Handout) -> Result<()> {
        self.check_writable()?;
        self.append_key(&KeyRecord::Handout(handout.clone()))
    }

    /// The handout in a slot. One that has rotted is not here.
    pub fn handout(&mut self, slot: HandoutSlot) -> Result<Option<Handout>> {
        Ok(match self.read_key(&slot.key())? {
            Some(KeyRecord::Handout(handout)) => Some(handout),
            _ => None,
        })
    }

    /// What the index knows of it, without reading it.
    pub fn handout_header(&self, slot: HandoutSlot) -> Result<Option<HandoutHeader>> {
        self.check_keys_are_indexed()?;
        self.ledger.index.get(&slot.key())?.map(|row| self.header_in(row)).transpose()
    }

    /// A page of all the handouts, in the order of their slots.
    pub fn handout_headers(&self, last: Option<HandoutSlot>, max: usize) -> Result<Vec<HandoutHeader>> {
        self.check_keys_are_indexed()?;
        let from = last.map_or(Tag::Handout.key(&[]), |slot| after(slot.key()));
        self.ledger.index.scan(from, 1).take(max).map(|row| self.header_in(row?.1)).collect()
    }

    /// Puts a handout out of reach at once. The next commit overwrites it in its file.
    pub fn erase_handout(&mut self, slot: HandoutSlot) -> Result<()> {
        self.check_writable()?;
        self.ledger.index.get(&slot.key())?.map_or(Ok(()), |row| self.forget_key(row))
    }

    /// A page of one producer's capsules, by id. Only an archive's store can tell.
    pub fn capsules_of(
        &self,
        producer: MachineId,
        last: Option<CapsuleId>,
        max: usize,
    ) -> Result<Vec<CapsuleId>> {
        self.check_keys_are_indexed()?;
        let first = Tag::CapsuleOf.key(&[producer.as_bytes()]);
        let from = last.map_or(first, |capsule| after(key_by_producer(producer, capsule)));
        self.ledger.index.scan(from, PRODUCER_PREFIX_BYTES).take(max).map(|row| Ok(row?.1)).collect()
    }

    /// An index from before there were guests has its capsules by id alone. This adds the other rows, once.
    pub(super) fn file_capsules_by_producer(&mut self) -> Result<()> {
        let is_done = Tag::CapsulesFiled.key(&[]);
        if !self.options.keep_reader_seals || self.ledger.index.get::<bool>(&is_done)?.is_some() {
            return Ok(());
        }
        for row in self.key_rows(Tag::Capsule, None).collect::<Result<Vec<_>>>()? {
            self.file_by_producer(row.kind);
        }
        self.ledger.index.set(is_done, &true);
        Ok(())
    }

    pub(super) fn file_by_producer(&mut self, kind: Kind) {
        if let (Kind::Capsule(capsule, producer, _), true) = (kind, self.options.keep_reader_seals) {
            self.ledger.index.set(key_by_producer(producer, capsule), &capsule);
        }
    }

    pub(super) fn unfile_by_producer(&mut self, kind: Kind) {
        if let (Kind::Capsule(capsule, producer, _), true) = (kind, self.options.keep_reader_seals) {
            self.ledger.index.delete(key_by_producer(producer, capsule));
        }
    }

    fn header_in(&self, row: KeyRow) -> Result<HandoutHeader> {
        match row.kind {
            Kind::Handout(header) => Ok(header),
            _ => Err(self.ledger.index.distrust("a handout's row is of another kind")),
        }
    }
}

fn key_by_producer(producer: MachineId, capsule: CapsuleId) -> Vec<u8> {
    Tag::CapsuleOf.key(&[producer.as_bytes(), capsule.as_bytes()])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use blindmesh_seal::{Audience, Chain, MeshId, Readers, SealingKey, SeededEntropy};

    use super::*;
    use crate::{IndexLocation, MemDisk, Options};

    #[test]
    fn an_index_from_before_guests_learns_whose_its_capsules_are_at_the_next_start() {
        let (disk, folder, mesh) =
            (Arc::new(MemDisk::new()), tempfile::tempdir().unwrap(), MeshId::from_bytes([1; 32]));
        let index = IndexLocation::File(folder.path().join("index"));
        let options = Options { keep_reader_seals: true, index, ..Options::default() };
        let (recovery, producer) = (SealingKey::from_seed(&[2; 32]), MachineId::from_bytes([3; 32]));
        let audience = Audience { heads: Default::default(), recovery, readers: Readers::Direct(Vec::new()) };
        let capsule =
            Chain::start(mesh, producer, &audience, &mut SeededEntropy::new([4; 32])).capsule().clone();

        let mut earlier = Store::open(disk.clone(), mesh, options.clone()).unwrap();
        earlier.put_capsule(&capsule).unwrap();
        earlier.ledger.index.delete(key_by_producer(producer, capsule.id()));
        earlier.ledger.index.delete(Tag::CapsulesFiled.key(&[]));
        earlier.commit().unwrap();
        earlier.checkpoint().unwrap();
        assert_eq!(earlier.capsules_of(producer, None, 9).unwrap(), []);
        drop(earlier);
        assert_eq!(
            Store::open(disk, mesh, options).unwrap().capsules_of(producer, None, 9).unwrap(),
            [capsule.id()]
        );
    }
}
