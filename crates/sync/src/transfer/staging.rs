//! Bodies that have arrived without their batch, and what a cut leaves of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use blindmesh_seal::{BatchId, MachineId, ObjectId, VerifiedBodies, saturating_usize};
use blindmesh_store::{Spool, Store};
use bytes::Bytes;

use super::Transfer;
use super::WRITES;
use super::forward::beyond;
use crate::cx::Cx;
use crate::limits::{CUT_SHORT_BYTES, RESUME_HINTS, STAGED_BYTES};
use crate::wire::{Contents, Lane, Message};
use crate::{ConnId, Now};

/// What a parcel that was cut short counts for at least, so that there are never many.
const LEAST_WEIGHT_BYTES: usize = 16 << 10;
/// How many are kept for each lane. Several lack their batches at once only if they were parked.
const CUT_SHORT_PER_LANE: u64 = 8;
/// A spool writes straight to its file, so this is only for keeping that open, and for hashing.
const SPOOL_BYTES: usize = 6 << 10;

/// A parcel that is arriving.
pub(super) struct Staged {
    pub sender: MachineId,
    pub producer: MachineId,
    pub lane: Lane,
    pub contents: Contents,
    pub offered_at: Now,
    /// Where the next byte belongs.
    pub offset: u64,
    pub place: Place,
    /// It was begun earlier, perhaps by somebody else.
    pub is_inherited: bool,
}

impl Staged {
    /// Takes the next bytes. A spool that was inherited may have some of them already.
    pub fn append(&mut self, bytes: &[u8]) -> blindmesh_store::Result<()> {
        let offset = self.offset;
        self.offset += bytes.len() as u64;
        match &mut self.place {
            Place::Memory(buffer) => buffer.bytes.extend_from_slice(bytes),
            Place::Spool(spool) => {
                let already = spool.len().saturating_sub(offset).min(bytes.len() as u64);
                spool.append(&bytes[saturating_usize(already)..])?;
            }
            Place::Nowhere | Place::WithoutStart => {}
        }
        Ok(())
    }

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
    /// The same, since the start of it has gone. It is to be sent again.
    WithoutStart,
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

pub(super) struct Staging {
    reserved: Arc<AtomicUsize>,
    /// The last few small parcels in each of a producer's lanes that were cut short, or forwarded, numbered in order.
    cut_short: BTreeMap<(MachineId, Lane, u64), (Contents, Buffer)>,
    /// The length of each spool that nobody is writing to.
    idle_spools: BTreeMap<(MachineId, ObjectId), u64>,
    /// The large objects that are being hashed.
    pub finishing: BTreeMap<BatchId, (MachineId, ObjectId)>,
}

/// Spools as the store lists them: whose, of what, and how long.
type Spools = Vec<(MachineId, ObjectId, u64)>;

impl Staging {
    pub fn new(spools: Spools) -> Self {
        let (reserved, cut_short, finishing) = Default::default();
        let idle_spools = spools.into_iter().map(|(producer, id, len)| ((producer, id), len)).collect();
        Self { reserved, cut_short, idle_spools, finishing }
    }

    /// The first `offset` bytes of a small parcel, if we have kept them.
    pub fn resume_buffer(&mut self, producer: MachineId, contents: Contents, offset: u64) -> Option<Buffer> {
        let mut buffer = self.take_cut_short(producer, contents)?;
        buffer.bytes.truncate(saturating_usize(offset));
        (buffer.bytes.len() as u64 == offset).then_some(buffer)
    }

    /// What we have kept of a small parcel.
    pub fn cut_short(&self, producer: MachineId, contents: Contents) -> &[u8] {
        let mut kept = self.cut_short.range(lanes_of(producer)).map(|(_, it)| it);
        kept.find(|(kept, _)| *kept == contents).map_or(&[], |(_, buffer)| &buffer.bytes)
    }

    pub fn take_cut_short(&mut self, producer: MachineId, contents: Contents) -> Option<Buffer> {
        let mut found = self.cut_short.extract_if(lanes_of(producer), |_, (kept, _)| *kept == contents);
        found.next().map(|(_, (_, buffer))| buffer)
    }

    /// Adds forwarded bytes to a small parcel, and says how much we have of it. `None` if that is nothing.
    pub fn extend_cut_short(
        &mut self,
        producer: MachineId,
        lane: Lane,
        contents: Contents,
        offset: u64,
        bytes: &[u8],
    ) -> Option<u64> {
        // Two archives may send the same start, of which the shorter must not replace the longer.
        if offset == 0 && !self.cut_short(producer, contents).starts_with(bytes) {
            let buffer = self.new_buffer(contents)?;
            self.keep_buffer(producer, lane, contents, buffer);
        }
        let (_, buffer) = self
            .cut_short
            .range_mut(lanes_of(producer))
            .map(|(_, it)| it)
            .find(|(kept, _)| *kept == contents)?;
        buffer.bytes.extend_from_slice(beyond(buffer.bytes.len() as u64, offset, bytes));
        Some(buffer.bytes.len() as u64)
    }

    /// Memory for a small parcel, if there is room for it.
    pub fn new_buffer(&mut self, contents: Contents) -> Option<Buffer> {
        let size = saturating_usize(contents.size());
        while self.reserved.load(Relaxed) + size > STAGED_BYTES {
            self.cut_short.pop_first()?;
        }
        self.reserved.fetch_add(size, Relaxed);
        Some(Buffer { bytes: Vec::with_capacity(size), reserved: size, total: Arc::clone(&self.reserved) })
    }

    /// How much there is in a spool that nobody is writing to.
    pub fn idle_bytes(&self, owner: MachineId, id: ObjectId) -> u64 {
        self.idle_spools.get(&(owner, id)).copied().unwrap_or(0)
    }

    /// One spool for this object is being written, so no other is worth a `Resume`.
    pub fn take_spool(&mut self, id: ObjectId) {
        self.idle_spools.retain(|&(_, idle), _| idle != id);
    }

    /// Spools that have been discarded must not keep the places of those that could be resumed.
    pub fn forget_discarded(&mut self, store: &Store) {
        let present: BTreeSet<_> = store.spool_summaries().map(|it| (it.producer, it.id)).collect();
        self.idle_spools.retain(|spool, _| present.contains(spool));
    }

    /// A large object is whole, so what other senders left of it is of no use.
    pub fn discard_spools(&mut self, cx: &mut Cx, id: ObjectId) {
        self.take_spool(id);
        for (owner, ..) in cx.store.spools().into_iter().filter(|spool| spool.1 == id) {
            // One that stays is only wasted room, and makes way for later ones.
            cx.store.writable(WRITES).discard_spool(owner, id).ok();
        }
    }

    /// Keeps what arrived, for the sender to resume from.
    pub fn keep(&mut self, staged: Staged) {
        match (staged.place, staged.contents) {
            // Nobody tells an archive where to resume small bodies, so they would only displace the producer's.
            (Place::Memory(buffer), contents)
                if !buffer.bytes.is_empty() && staged.sender == staged.producer =>
            {
                self.keep_buffer(staged.producer, staged.lane, contents, buffer);
            }
            (Place::Spool(spool), Contents::Large { id, .. }) => self.keep_spool(staged.producer, id, &spool),
            _ => {}
        }
    }

    fn keep_buffer(&mut self, producer: MachineId, lane: Lane, contents: Contents, buffer: Buffer) {
        self.take_cut_short(producer, contents);
        let last = self.cut_short.range((producer, lane, 0)..=(producer, lane, u64::MAX)).next_back();
        let number = last.map_or(CUT_SHORT_PER_LANE, |(&(.., number), _)| number + 1);
        self.cut_short.remove(&(producer, lane, number - CUT_SHORT_PER_LANE));
        self.cut_short.insert((producer, lane, number), (contents, buffer));
        let weight = |(_, buffer): &(Contents, Buffer)| buffer.reserved.max(LEAST_WEIGHT_BYTES);
        let mut kept: usize = self.cut_short.values().map(weight).sum();
        while kept > CUT_SHORT_BYTES
            && let Some((_, dropped)) = self.cut_short.pop_first()
        {
            kept -= weight(&dropped);
        }
    }

    pub fn keep_spool(&mut self, owner: MachineId, id: ObjectId, spool: &Spool) {
        if !spool.is_empty() && self.spools_of(owner).count() < RESUME_HINTS {
            self.idle_spools.insert((owner, id), spool.len());
        }
    }

    /// Keeps the spools that have all of an object which could not be stored.
    pub fn keep_whole(&mut self, spools: Spools, id: ObjectId, size: u64) {
        for (owner, ..) in spools.into_iter().filter(|spool| (spool.1, spool.2) == (id, size)) {
            if self.spools_of(owner).count() < RESUME_HINTS {
                self.idle_spools.insert((owner, id), size);
            }
        }
    }

    fn spools_of(&self, producer: MachineId) -> impl Iterator<Item = (&(MachineId, ObjectId), &u64)> {
        let (first, last) = (ObjectId::from_bytes([0; 32]), ObjectId::from_bytes([0xff; 32]));
        self.idle_spools.range((producer, first)..=(producer, last))
    }
}

fn lanes_of(producer: MachineId) -> RangeInclusive<(MachineId, Lane, u64)> {
    let [first, .., last] = Lane::ALL;
    (producer, first, 0)..=(producer, last, u64::MAX)
}

impl Transfer {
    /// Whether a large object has all arrived, and is being hashed.
    pub fn is_finishing(&self, batch: BatchId) -> bool {
        self.staging.finishing.contains_key(&batch)
    }

    pub fn is_finishing_for(&self, producer: MachineId) -> bool {
        self.staging.finishing.values().any(|&(of, _)| of == producer) || self.has_cold_answer(producer)
    }

    /// The memory that a connection's unfinished parcels take.
    pub fn staged_bytes(&self, conn: ConnId) -> usize {
        let bytes = self.arriving(conn).map(|staged| match &staged.place {
            Place::Memory(buffer) => buffer.reserved,
            Place::Spool(_) => SPOOL_BYTES,
            Place::Nowhere | Place::WithoutStart => 0,
        });
        bytes.sum::<usize>() + self.inbound.get(&conn).map_or(0, |it| it.parking.memory_bytes())
    }

    /// Tells a peer where to resume large objects: one producer's, or anyone's.
    pub fn hint_spools(&self, cx: &mut Cx, conn: ConnId, producer: Option<MachineId>) {
        let is_archive = cx.conns.get(conn).is_some_and(|open| open.is_archive());
        let hint = |(&(owner, id), &offset)| {
            if is_archive && self.spooler.is_spoiled(id) {
                return;
            }
            let contents = Contents::Large { id, size: 0 };
            cx.send(conn, &Message::Resume { contents, offset, owner: Some(owner) });
        };
        match producer {
            Some(producer) => self.staging.spools_of(producer).for_each(hint),
            None => self.staging.idle_spools.iter().take(RESUME_HINTS).for_each(hint),
        }
    }

    /// Tells a publisher where to resume whatever it was sending.
    pub fn hint_publisher(&self, cx: &mut Cx, conn: ConnId) {
        let Some(producer) = cx.conns.get(conn).map(|open| open.peer) else { return };
        let mut offsets: BTreeMap<_, _> =
            self.staging.spools_of(producer).map(|(&(_, id), &len)| (id, len)).collect();
        // What it has sent itself counts, whatever archives have offered or forwarded under that id since.
        let its_own = cx.store.spool_summaries().filter(|it| it.sender == producer && !it.is_open);
        offsets.extend(its_own.map(|it| (it.id, it.len)));
        for (id, offset) in offsets {
            let contents = Contents::Large { id, size: 0 };
            cx.send(conn, &Message::Resume { contents, offset, owner: Some(producer) });
        }
        self.hint_open_spools(cx, conn);
        for (_, (contents, kept)) in self.staging.cut_short.range(lanes_of(producer)) {
            let offset = kept.bytes.len() as u64;
            cx.send(conn, &Message::Resume { contents: *contents, offset, owner: None });
        }
    }

    /// Tells a publisher how much has come of its large objects on other connections: from an archive, or on
    /// its own last one, which we may not have seen end.
    pub fn hint_open_spools(&self, cx: &mut Cx, conn: ConnId) {
        let Some(producer) = cx.conns.get(conn).map(|open| open.peer) else { return };
        let others =
            cx.conns.of_peer(producer).chain(cx.conns.archives()).filter(|&(other, _)| other != conn);
        for staged in others.flat_map(|(other, _)| self.arriving(other)) {
            if let Place::Spool(spool) = &staged.place
                && staged.producer == producer
            {
                cx.send(
                    conn,
                    &Message::Resume { contents: staged.contents, offset: spool.len(), owner: None },
                );
            }
        }
    }
}
