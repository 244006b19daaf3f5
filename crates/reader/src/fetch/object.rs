//! One object whose key is known: reading its bytes, from wherever they are.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::object::CHUNK_BYTES;
use blindmesh_seal::{
    Batch, BatchRef, Item, Label, MachineId, MeshId, ObjectId, ObjectKey, saturating_usize,
};
use blindmesh_store::CutBodies;
use blindmesh_unseal::{RangeDecryptor, Seed, object_key, open_label};
use bytes::Bytes;
use futures_util::future::try_join;
use tokio::sync::OnceCell;

use crate::catalog::is_unsent;
use crate::fetch::ranges::Ranges;
use crate::fetch::slices::{Shape, Slice};
use crate::library::Address;
use crate::{Demand, Doubts, Error, Hint, Result};

/// An object, and the batches that may hold it, each with its index there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Located {
    pub id: ObjectId,
    /// When it was saved, if it was found by its name.
    pub time_ns: u64,
    pub places: Vec<(BatchRef, u32)>,
}

impl Located {
    pub fn at(id: ObjectId, batch: BatchRef, index: u32) -> Self {
        Self { id, time_ns: 0, places: vec![(batch, index)] }
    }

    /// Whether it is still in this machine's outbox.
    pub fn is_unsent(&self) -> bool {
        self.places.iter().any(|(batch, _)| is_unsent(batch))
    }
}

/// An object whose key is known.
pub(crate) struct Opened {
    pub id: ObjectId,
    pub producer: MachineId,
    pub label: Label,
    mesh: MeshId,
    /// Of the ciphertext.
    size: u64,
    payload_len: u64,
    key: ObjectKey,
    body: Body,
    decryptor: OnceCell<RangeDecryptor>,
    /// The payload's last chunk, if a read needed that first for its index.
    tail: OnceCell<Bytes>,
}

/// Where an object's ciphertext is.
pub(crate) enum Body {
    /// In its batches, here or on the archives.
    Published(Located, Arc<Ranges>, Demand),
    /// In the outbox, or in an archive's folder. Reading it never has to be polled twice.
    Local(CutBodies),
    /// In an archive's file that has lost its end, and so its hashes. Only the cipher's tags check it.
    Stump(Arc<dyn blindmesh_store::File>),
    /// It has none: these are the checked bytes of several objects.
    Plaintext(Bytes),
}

impl Opened {
    /// Opens the object at an index of a batch, given the seeds of its capsule and its cover.
    pub fn new(
        mesh: MeshId,
        id: ObjectId,
        (batch, index): (&Batch, u32),
        (seed, cover): (&Seed, Option<&Seed>),
        body: Body,
    ) -> Result<Self> {
        let Some(item) = batch.items().nth(index as usize).filter(|item| item.id == id) else {
            return Err(Error::NotFound {
                what: id.to_string(),
                hint: Hint::List,
                doubts: Doubts::default(),
            });
        };
        let (producer, size, payload_len) =
            (batch.producer(), item.size, item.payload_len().unwrap_or_default());
        let key = object_key(batch, index, seed, cover).map_err(|_| Error::Garbage(id))?;
        let label = open_label(mesh, producer, &key, &item).map_err(|_| Error::Garbage(id))?;
        let (decryptor, tail) = Default::default();
        Ok(Self { id, producer, label, mesh, size, payload_len, key, body, decryptor, tail })
    }

    /// One of a librarian's objects, given all its ciphertext. `None` if no object is of that size.
    pub fn at(mesh: MeshId, address: &Address, ciphertext: Bytes) -> Option<Self> {
        let Address { batch, id, size, packed, key, .. } = *address;
        let payload_len = Item { id, size, label: &[], label_version: Default::default() }.payload_len()?;
        let (label, key, body) = (
            Label { packed, ..Label::default() },
            ObjectKey::from_bytes(key),
            Body::Local(CutBodies::Small(ciphertext)),
        );
        Some(Self {
            label,
            size,
            payload_len,
            key,
            body,
            ..Self::of_plaintext(mesh, id, batch.producer, Bytes::new())
        })
    }

    /// Stands for bytes that have been read already.
    pub fn of_plaintext(mesh: MeshId, id: ObjectId, producer: MachineId, bytes: Bytes) -> Self {
        let ((label, decryptor, tail), size, key) =
            (Default::default(), bytes.len() as u64, ObjectKey::from_bytes([0; 32]));
        Self {
            id,
            producer,
            label,
            mesh,
            size,
            payload_len: size,
            key,
            body: Body::Plaintext(bytes),
            decryptor,
            tail,
        }
    }

    pub fn plaintext_len(&self) -> u64 {
        self.label.plaintext_len(self.payload_len)
    }

    /// What its payload unpacks to. That is its plaintext, unless it is a delta.
    pub fn unpacked_len(&self) -> u64 {
        self.label.packed.unwrap_or(self.payload_len)
    }

    /// Where the payload's last chunk begins.
    fn tail_start(&self) -> u64 {
        self.payload_len.saturating_sub(1) / CHUNK_BYTES as u64 * CHUNK_BYTES as u64
    }

    /// The slices to fetch for a range of the plaintext.
    pub async fn plan(&self, range: Range<u64>) -> Result<Vec<Slice>> {
        self.label.check_understood().map_err(|_| Error::TooNew(self.id))?;
        let garbage = |_| Error::Garbage(self.id);
        let shape = Shape::new(self.label.packed, self.payload_len).map_err(garbage)?;
        let index = shape.index_range(&range);
        if !index.is_empty() && index.end > self.tail_start() {
            let fetch = || self.fetch_payload(self.tail_start()..self.payload_len);
            self.tail.get_or_try_init(fetch).await?;
        }
        shape.slices(range, &self.read_payload(index).await?).map_err(garbage)
    }

    /// Reads a range of the payload whose ciphertext, with the header, fits in one query.
    pub async fn read_payload(&self, range: Range<u64>) -> Result<Bytes> {
        let at = self.tail_start();
        let Some(tail) = self.tail.get().filter(|_| range.end > at) else {
            return self.fetch_payload(range).await;
        };
        let before = self.fetch_payload(range.start.min(at)..at).await?;
        let of_tail = saturating_usize(range.start.saturating_sub(at))..saturating_usize(range.end - at);
        Ok([&before, &tail[of_tail]].concat().into())
    }

    async fn fetch_payload(&self, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if let Body::Plaintext(_) = self.body {
            return self.fetch(range).await;
        }
        let start_len = RangeDecryptor::start_range(self.size).end;
        let needed = RangeDecryptor::ciphertext_range(self.size, &range);
        let (decryptor, ciphertext) = if needed.is_empty() {
            (self.decryptor().await?, Bytes::new())
        } else if needed.start == start_len {
            let mut chunks = self.fetch(0..needed.end).await?;
            let start = chunks.split_to(saturating_usize(start_len));
            (self.decryptor.get_or_try_init(|| async { self.check_start(&start) }).await?, chunks)
        } else {
            try_join(self.decryptor(), self.fetch(needed)).await?
        };
        Ok(decryptor.decrypt(range, &ciphertext).map_err(|_| Error::Garbage(self.id))?.into())
    }

    pub async fn decryptor(&self) -> Result<&RangeDecryptor> {
        let start = RangeDecryptor::start_range(self.size);
        let fetch = || async { self.check_start(&self.fetch(start).await?) };
        self.decryptor.get_or_try_init(fetch).await
    }

    fn check_start(&self, start: &[u8]) -> Result<RangeDecryptor> {
        let decryptor = RangeDecryptor::new(self.mesh, self.producer, &self.key, self.size, start).ok();
        decryptor.filter(|it| it.payload_len() == self.payload_len).ok_or(Error::Garbage(self.id))
    }

    /// Returns a range of ciphertext, checked against the object's id.
    async fn fetch(&self, range: Range<u64>) -> Result<Bytes> {
        let (start, len) = (range.start, saturating_usize(range.end - range.start));
        match &self.body {
            Body::Published(object, ranges, demand) => {
                ranges.read_through_cache(object, self.size, range, *demand).await
            }
            Body::Local(CutBodies::Small(bytes)) | Body::Plaintext(bytes) => {
                Ok(bytes.slice(saturating_usize(start)..saturating_usize(range.end)))
            }
            Body::Stump(file) => {
                file.read_at(start, len).ok().filter(|it| it.len() == len).ok_or(Error::NotIntact(self.id))
            }
            Body::Local(CutBodies::Large(file)) => Ok(file.read(start, len)?),
        }
    }
}
