//! Reading an object's ciphertext from this node's own disk.
//!
//! Only an analyst keeps an index by hash, so this searches. It is for checks and for emergencies.

use blindmesh_seal::{Batch, BatchRef, ObjectId};
use blindmesh_store::{Cut, CutBodies, LargeFile, Shelf};
use bytes::Bytes;

use crate::threads::blocking;
use crate::walk::{OutboxWalk, StoreWalk, if_intact};
use crate::{Error, Node, Result};

const PIECE_BYTES: usize = 256 << 10;

/// The ciphertext of one object.
pub struct Raw {
    source: Source,
    size: u64,
    offset: u64,
}

enum Source {
    Small(Bytes),
    LargeInOutbox(LargeFile),
    LargeInStore(Node, BatchRef),
}

impl Node {
    /// Finds an object that this node holds.
    pub async fn raw(&self, id: ObjectId) -> Result<Raw> {
        let is_behind = self.with_engine(|engine, _| !engine.is_caught_up());
        if let Some(mut outbox) = OutboxWalk::new(self) {
            while let Some(cut) = outbox.next().await? {
                if let Some(raw) = Raw::from_cut(cut, id) {
                    return Ok(raw);
                }
            }
        }
        let mut store = StoreWalk::new(self);
        while let Some(batches) = store.next(self).await? {
            for batch in batches {
                if let Some(raw) = Raw::from_store(self, &batch, id).await? {
                    return Ok(raw);
                }
            }
        }
        Err(if is_behind { Error::NotHeldYet(id) } else { Error::NotHeld(id) })
    }
}

impl Raw {
    /// Its length.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Its next bytes, checked, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let offset = self.offset;
        let piece = match &self.source {
            _ if offset == self.size => return Ok(None),
            Source::Small(bytes) => bytes.clone(),
            Source::LargeInOutbox(file) => {
                let file = file.clone();
                blocking(move || file.read(offset, PIECE_BYTES)).await?
            }
            Source::LargeInStore(node, batch) => {
                tokio::task::yield_now().await;
                node.read_store(|store| store.bodies(batch, offset, PIECE_BYTES)).await?
            }
        };
        self.offset += piece.len() as u64;
        Ok(Some(piece))
    }

    fn from_cut(Cut { draft, bodies, .. }: Cut, id: ObjectId) -> Option<Self> {
        let index = draft.items.iter().position(|item| item.id == id)?;
        let size = draft.items[index].size;
        let source = match bodies {
            CutBodies::Large(file) => Source::LargeInOutbox(file),
            CutBodies::Small(bodies) => {
                let start: u64 = draft.items[..index].iter().map(|item| item.size).sum();
                Source::Small(bodies.slice(start as usize..(start + size) as usize))
            }
        };
        Some(Self { source, size, offset: 0 })
    }

    async fn from_store(node: &Node, batch: &Batch, id: ObjectId) -> Result<Option<Self>> {
        let Some((index, item)) = (0..).zip(batch.items()).find(|(_, item)| item.id == id) else {
            return Ok(None);
        };
        let reference = batch.reference();
        let source = node.read_store(|store| match batch.is_large() {
            true => Ok(store
                .contains(Shelf::Held, &reference)
                .then(|| Source::LargeInStore(node.clone(), reference))),
            false => Ok(if_intact(store.object(&reference, index))?.map(Source::Small)),
        });
        Ok(source.await?.map(|source| Self { source, size: item.size, offset: 0 }))
    }
}
