//! Bodies that have arrived without their batch, and what a cut leaves of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use blindmesh_seal::{BatchId, MachineId, ObjectId, VerifiedBodies};
use blindmesh_store::Spool;
use bytes::Bytes;

use super::Inbound;
use crate::limits::{CUT_SHORT_BYTES, RESUME_HINTS, STAGED_BYTES};
use crate::wire::{Contents, Message};
use crate::{ConnId, Engine};

/// What a parcel that was cut short counts for at least, so that there are never many.
const LEAST_WEIGHT_BYTES: usize = 16 << 10;
/// A spool writes straight to its file, so this is only for keeping that open.
const SPOOL_BYTES: usize = 4 << 10;

/// A parcel that is arriving.
pub(super) struct Staged {
    pub producer: MachineId,
    pub contents: Contents,
    /// Where the next byte belongs.
    pub offset: u64,
    pub place: Place,
    /// Its spool was begun earlier, perhaps by somebody else.
    pub is_inherited: bool,
}

impl Staged {
    /// Takes the bytes to be checked. Their memory stays reserved.
    pub fn take_small_bodies(&mut self) -> Option<Bytes> {
        let Place::Memory(buffer) = &mut self.place else { return None };
        Some(std::mem::take(&mut buffer.bytes).into())
    }

    /// Puts them back.
    pub fn with_small_bodies(mut self, bodies: Option<VerifiedBodies>) -> Self {
        if let (Place::Memory(buffer), Some(bodies)) = (&mut self.place, bodies) {
            buffer.bytes = bodies.bytes().to_vec();
        }
        self
    }
}

pub(super) enum Place {
    Memory(Buffer),
    Spool(Spool),
    /// We cannot keep it, and will say so when its batch comes.
    Nowhere,
}

/// Memory that counts against [`STAGED_BYTES`] until it is dropped.
pub(super) struct Buffer {
    pub bytes: Vec<u8>,
    reserved: usize,
    total: Arc<AtomicUsize>,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.total.fetch_sub(self.reserved, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Staging {
    reserved: Arc<AtomicUsize>,
    /// The last small parcel of each producer that was cut short.
    cut_short: BTreeMap<MachineId, (Contents, Buffer)>,
    /// The length of each spool that nobody is writing to.
    idle_spools: BTreeMap<(MachineId, ObjectId), u64>,
    /// The large objects that are being hashed.
    pub(super) finishing: BTreeMap<BatchId, (MachineId, ObjectId)>,
}

impl Staging {
    /// A buffer that has the first `offset` bytes of a parcel already, if there is one and room for it.
    pub(super) fn buffer(&mut self, producer: MachineId, contents: Contents, offset: u64) -> Option<Buffer> {
        if offset > 0 {
            let (cut, mut buffer) = self.cut_short.remove(&producer)?;
            buffer.bytes.truncate(offset as usize);
            return (cut == contents && buffer.bytes.len() as u64 == offset).then_some(buffer);
        }
        let size = contents.size() as usize;
        while self.reserved.load(Relaxed) + size > STAGED_BYTES {
            self.cut_short.pop_first()?;
        }
        self.reserved.fetch_add(size, Relaxed);
        Some(Buffer { bytes: Vec::with_capacity(size), reserved: size, total: Arc::clone(&self.reserved) })
    }

    /// One spool for this object is being written, so no other is worth a `Resume`.
    pub(super) fn take_spool(&mut self, id: ObjectId) {
        self.idle_spools.retain(|&(_, idle), _| idle != id);
    }

    /// Keeps what arrived, for the sender to resume from.
    pub(super) fn keep(&mut self, staged: Staged) {
        match (staged.place, staged.contents) {
            (Place::Memory(buffer), contents) if !buffer.bytes.is_empty() => {
                self.cut_short.insert(staged.producer, (contents, buffer));
                let weight = |(_, buffer): &(Contents, Buffer)| buffer.reserved.max(LEAST_WEIGHT_BYTES);
                let mut kept: usize = self.cut_short.values().map(weight).sum();
                while kept > CUT_SHORT_BYTES
                    && let Some((_, dropped)) = self.cut_short.pop_first()
                {
                    kept -= weight(&dropped);
                }
            }
            (Place::Spool(spool), Contents::Large { id, .. })
                if !spool.is_empty() && self.spools_of(staged.producer).count() < RESUME_HINTS =>
            {
                self.idle_spools.insert((staged.producer, id), spool.len());
            }
            _ => {}
        }
    }

    fn spools_of(&self, producer: MachineId) -> impl Iterator<Item = (&(MachineId, ObjectId), &u64)> {
        let (first, last) = (ObjectId::from_bytes([0; 32]), ObjectId::from_bytes([0xff; 32]));
        self.idle_spools.range((producer, first)..=(producer, last))
    }

    pub fn is_finishing(&self, batch: BatchId) -> bool {
        self.finishing.contains_key(&batch)
    }

    pub fn is_finishing_for(&self, producer: MachineId) -> bool {
        self.finishing.values().any(|&(of, _)| of == producer)
    }
}

impl Engine {
    /// The memory that a connection's unfinished parcels take.
    pub fn staged_bytes(&self, conn: ConnId) -> usize {
        let lanes = self.conns.get(conn).into_iter().flat_map(|open| open.inbound.lanes.iter().flatten());
        let bytes = lanes.map(|staged| match &staged.place {
            Place::Memory(buffer) => buffer.reserved,
            Place::Spool(_) => SPOOL_BYTES,
            Place::Nowhere => 0,
        });
        bytes.sum()
    }

    pub(crate) fn load_spools(&mut self) {
        let spools = self.store.spools().into_iter();
        self.staging.idle_spools = spools.map(|(producer, id, len)| ((producer, id), len)).collect();
    }

    pub(super) fn keep_whole_spool(&mut self, id: ObjectId, size: u64) {
        for (owner, ..) in self.store.spools().into_iter().filter(|spool| (spool.1, spool.2) == (id, size)) {
            if self.staging.spools_of(owner).count() < RESUME_HINTS {
                self.staging.idle_spools.insert((owner, id), size);
            }
        }
    }

    pub(crate) fn keep_unfinished(&mut self, inbound: Inbound) {
        inbound.lanes.into_iter().flatten().for_each(|staged| self.staging.keep(staged));
    }

    /// Tells a peer where to resume large objects: one producer's, or anyone's.
    pub(crate) fn hint_spools(&mut self, conn: ConnId, producer: Option<MachineId>) {
        let hint = |(&(owner, id), &offset)| Message::Resume {
            contents: Contents::Large { id, size: 0 },
            offset,
            owner: Some(owner),
        };
        let hints: Vec<_> = match producer {
            Some(producer) => self.staging.spools_of(producer).map(hint).collect(),
            None => self.staging.idle_spools.iter().take(RESUME_HINTS).map(hint).collect(),
        };
        hints.iter().for_each(|hint| self.send(conn, hint));
    }

    /// Tells a publisher where to resume whatever it was sending.
    pub(crate) fn hint_publisher(&mut self, conn: ConnId) {
        let producer = self.conns[conn].peer;
        self.hint_spools(conn, Some(producer));
        // It may be back before we have seen its last connection end.
        let others = self.conns.of_peer(producer).filter(|&(other, _)| other != conn);
        let hints: Vec<_> = others.flat_map(|(_, other)| other.inbound.spooled()).collect();
        for (contents, offset) in hints {
            self.send(conn, &Message::Resume { contents, offset, owner: None });
        }
        if let Some((contents, buffer)) = self.staging.cut_short.get(&producer) {
            self.send(
                conn,
                &Message::Resume { contents: *contents, offset: buffer.bytes.len() as u64, owner: None },
            );
        }
    }
}
