//! What this analyst has saved itself, and not yet seen replicated. It is in the outbox, capsule and all.
//!
//! It enters the catalog only when a read asks for a name of this machine's.

use blindmesh_seal::{Batch, ObjectId};
use blindmesh_store::{Cut, CutBodies};
use blindmesh_unseal::{Seed, object_key, open_label};

use crate::catalog::Writer;
use crate::intake::describe;
use crate::object::{Body, Opened};
use crate::tasks::blocking;
use crate::{Absence, Absent, Doubt, Error, Reader, Result};

impl Reader {
    /// Brings the catalog up to date with the outbox, and then with the store. Objects move from the one to the
    /// other, so that order misses none. The doubt is about those that cannot be opened.
    pub(crate) async fn list_own(&self) -> Result<Option<Doubt>> {
        let reader = self.clone();
        let sealed = match self.write(move |writer| reader.add_outbox(writer)).await {
            // A rebuild ends by adding the outbox.
            Err(Error::CatalogDamaged) => {
                self.condemn_catalog();
                None
            }
            added => added.map_err(|error| Error::CatalogStuck(error.to_string()))?,
        };
        let released = self.0.host.outbox().map_or(0, |outbox| outbox.cursor().position);
        self.settle().await?;
        self.write(move |writer| writer.drop_released(released)).await.map(|()| sealed)
    }

    pub(crate) fn add_outbox(&self, writer: &mut Writer) -> Result<Option<Doubt>> {
        let Some(outbox) = self.0.host.outbox().filter(|outbox| outbox.pending() > 0) else {
            return Ok(None);
        };
        self.refresh_keyring();
        let (roster, mut from, end) = (self.0.host.roster(), writer.unsent_end(), outbox.end());
        let mut sealed = Absent::new(&roster, self.0.signer.id(), Absence::Sealed);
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

    /// `None` if the outbox has let it go.
    pub(crate) async fn open_in_outbox(&self, id: ObjectId, position: u64) -> Result<Option<Opened>> {
        let (reader, Some(outbox)) = (self.clone(), self.0.host.outbox()) else { return Ok(None) };
        blocking(move || {
            let Some(cut) = outbox.cut(position, 0)? else { return Ok(None) };
            let (batch, seed) = reader.open_cut(&cut);
            let Some(item) = batch.items().next().filter(|item| item.id == id) else { return Ok(None) };
            let garbage = |_| Error::Garbage(id);
            let key = object_key(&batch, 0, &seed.ok_or(Error::NoKey(id))?, None).map_err(garbage)?;
            let label = open_label(reader.0.mesh, batch.producer(), &key, &item).map_err(garbage)?;
            let body = match cut.bodies {
                CutBodies::Small(bytes) => Body::Small(bytes),
                CutBodies::Large(file) => Body::Large(file),
            };
            Ok(Some(Opened::new(batch.producer(), &item, key, label, body)))
        })
        .await
    }

    /// The batch that is signed here only lends its form to the keys, and never leaves.
    fn open_cut(&self, cut: &Cut) -> (Batch, Option<Seed>) {
        (cut.draft.sign(&self.0.signer, None, None), self.0.keyring.open(&cut.capsule, &[]).ok())
    }
}
