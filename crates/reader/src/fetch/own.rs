//! What this analyst has saved itself, and not yet seen replicated. It is in the outbox, capsule and all.
//!
//! It enters the catalog only when a read asks for a name of this machine's.

use std::sync::Arc;

use blindmesh_seal::{Batch, MachineId, ObjectId, Signer};
use blindmesh_store::Cut;
use blindmesh_unseal::Seed;

use crate::catalog::indexer::describe;
use crate::catalog::{Snapshot, Writer};
use crate::fetch::object::{Body, Opened};
use crate::keys::Keyring;
use crate::tasks::blocking;
use crate::{Absence, Absent, Doubt, Doubts, Error, Result, Store};

pub(crate) struct Own {
    store: Arc<dyn Store>,
    keyring: Arc<Keyring>,
    signer: Signer,
    /// What lies before this position in the outbox was saved by an earlier process.
    end_at_start: u64,
}

/// What waits in the outbox.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unsent {
    Nothing,
    OfThisProcess,
    /// Some of it is older than this process, and so may have come back from an image.
    Older,
}

impl Own {
    pub fn new(store: Arc<dyn Store>, keyring: Arc<Keyring>, signer: Signer) -> Self {
        Self { end_at_start: store.outbox().map_or(0, |outbox| outbox.end()), store, keyring, signer }
    }

    pub fn id(&self) -> MachineId {
        self.signer.id()
    }

    /// Whether a name that starts with `prefix` could be this machine's.
    pub fn may_have(&self, prefix: &str) -> bool {
        self.store.roster().station_of(self.id()).name.may_hold(prefix)
    }

    pub fn unsent(&self) -> Unsent {
        match self.store.outbox().filter(|outbox| outbox.pending() > 0) {
            None => Unsent::Nothing,
            Some(outbox) if outbox.end().saturating_sub(outbox.pending()) < self.end_at_start => {
                Unsent::Older
            }
            Some(_) => Unsent::OfThisProcess,
        }
    }

    /// Adds the outbox to the catalog. The doubt is about the objects that cannot be opened.
    pub fn add_to(&self, writer: &mut Writer) -> Result<Option<Doubt>> {
        let Some(outbox) = self.store.outbox().filter(|outbox| outbox.pending() > 0) else {
            return Ok(None);
        };
        self.keyring.refresh();
        let (roster, mut from, end) = (self.store.roster(), writer.unsent_end(), outbox.end());
        let mut sealed = Absent::new(&roster, self.id(), Absence::Sealed);
        while let Some(cut) = outbox.cut(from, usize::MAX)?.filter(|cut| cut.draft.first < end) {
            let (batch, seed) = self.open_cut(&cut);
            if seed.is_none() {
                sealed.add(batch.reference().positions());
            }
            writer.add_unsent(
                describe(&roster, &batch, seed.as_ref().map(|seed| (seed, None))),
                sealed.objects == 0,
            )?;
            from = batch.end();
        }
        Ok(sealed.into_doubt())
    }

    /// The doubt about what has gone ahead of the rest of the outbox, and has yet to be opened as a batch.
    pub fn sealed_among_unsent(&self, snapshot: &Snapshot) -> Result<Doubts> {
        let waiting = self.store.outbox().map_or(0..0, |outbox| outbox.cursor().position..outbox.end());
        let mut sealed = Absent::new(&self.store.roster(), self.id(), Absence::Sealed);
        snapshot.each_sealed_batch(self.id(), |batch| {
            if waiting.contains(&batch.first) {
                sealed.add(batch.positions());
            }
        })?;
        Ok(Doubts::from_iter(sealed.into_doubt()))
    }

    /// `None` if the outbox has let it go.
    pub async fn open(self: &Arc<Self>, id: ObjectId, position: u64) -> Result<Option<Opened>> {
        let (this, Some(outbox)) = (self.clone(), self.store.outbox()) else { return Ok(None) };
        blocking(move || {
            let Some(cut) = outbox.cut(position, 0)? else { return Ok(None) };
            let (batch, seed) = this.open_cut(&cut);
            if batch.items().next().is_none_or(|item| item.id != id) {
                return Ok(None);
            }
            let seed = seed.ok_or(Error::NoKey(id))?;
            Opened::new(this.signer.mesh(), id, (&batch, 0), (&seed, None), Body::Local(cut.bodies)).map(Some)
        })
        .await
    }

    /// The batch that is signed here only lends its form to the keys, and never leaves.
    fn open_cut(&self, cut: &Cut) -> (Batch, Option<Seed>) {
        (cut.draft.sign(&self.signer, None, None), self.keyring.open(&cut.capsule, &[]).ok())
    }
}
