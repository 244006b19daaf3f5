//! Reading an object's ciphertext from this node's own disk.
//!
//! Only an analyst keeps an index by hash, so this searches. It is for checks and for emergencies.

use blindmesh_seal::{Batch, BatchRef, ObjectId, saturating_usize};
use blindmesh_store::{Cut, CutBodies, LargeFile, Shelf};
use bytes::Bytes;

use crate::Result;
use crate::local_store::LocalStore;
use crate::threads::blocking;
use crate::walk::{StoreWalk, if_intact};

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
    LargeInStore(LocalStore, BatchRef),
}

impl Raw {
    pub(crate) async fn find(store: &LocalStore, id: ObjectId) -> Result<Option<Self>> {
        if let Some(mut outbox) = store.walk_outbox(0..u64::MAX) {
            while let Some(cut) = outbox.next().await? {
                if let Some(raw) = Self::from_cut(cut, id) {
                    return Ok(Some(raw));
                }
            }
        }
        let mut walk = StoreWalk::new(store);
        while let Some(batches) = walk.next(store).await? {
            for batch in batches {
                if let Some(raw) = Self::from_store(store, &batch, id).await? {
                    return Ok(Some(raw));
                }
            }
        }
        Ok(None)
    }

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
            Source::LargeInStore(store, batch) => {
                tokio::task::yield_now().await;
                store.read(|store| store.bodies(batch, offset, PIECE_BYTES)).await?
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
                Source::Small(bodies.slice(saturating_usize(start)..saturating_usize(start + size)))
            }
        };
        Some(Self { source, size, offset: 0 })
    }

    async fn from_store(store: &LocalStore, batch: &Batch, id: ObjectId) -> Result<Option<Self>> {
        let Some((index, item)) = (0..).zip(batch.items()).find(|(_, item)| item.id == id) else {
            return Ok(None);
        };
        let reference = batch.reference();
        let source = if batch.is_large() {
            let is_held = store.read(|store| Ok(store.contains(Shelf::Held, &reference))).await?;
            is_held.then(|| Source::LargeInStore(store.clone(), reference))
        } else {
            store.read(|store| if_intact(store.object(&reference, index))).await?.map(Source::Small)
        };
        Ok(source.map(|source| Self { source, size: item.size, offset: 0 }))
    }
}
