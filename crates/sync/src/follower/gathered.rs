//! A batch's bodies, put together from pieces that come in order.

use blindmesh_seal::Batch;
use blindmesh_store::{Bodies, Error, Spool, Store};

/// As much of one batch's bodies as has come.
pub struct Gathered(Place);

enum Place {
    Memory(Vec<u8>),
    Disk(Spool),
}

impl Gathered {
    pub(crate) fn new(store: &mut Store, batch: &Batch) -> Result<Self, Error> {
        Ok(Self(match batch.items().next() {
            Some(item) if batch.is_large() => {
                store.discard_spool(batch.producer(), item.id)?;
                Place::Disk(store.spool(batch.producer(), item.id, item.size)?)
            }
            _ => Place::Memory(Vec::new()),
        }))
    }

    /// Adds the next piece. It may wait for the disk.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        match &mut self.0 {
            Place::Memory(gathered) => gathered.extend_from_slice(bytes),
            Place::Disk(spool) => spool.append(bytes)?,
        }
        Ok(())
    }

    /// `None` if they do not match the batch, or cannot be read back. It blocks.
    pub fn into_bodies(self, batch: &Batch) -> Option<Bodies> {
        match self.0 {
            Place::Memory(bytes) => batch.check_bodies(bytes.into()).ok().map(Bodies::Small),
            Place::Disk(spool) => spool.finish().ok().map(Bodies::Large),
        }
    }
}
