//! What this analyst has saved itself, and not yet seen replicated. It is in the outbox, capsule and all.

use std::collections::BTreeMap;

use blindmesh_seal::ObjectId;
use blindmesh_store::{Cut, CutBodies};
use blindmesh_unseal::{object_keys, open_label};

use crate::intake::folder_of;
use crate::object::{Body, Opened};
use crate::tasks::blocking;
use crate::{Absence, Absent, Doubt, Reader, Result, Target};

impl Reader {
    /// The full names and the sizes of the objects in the outbox, which the catalog may not have yet.
    pub async fn unreplicated_names(&self) -> Result<BTreeMap<ObjectId, (String, u64)>> {
        let folder = self.own_folder();
        self.fold_outbox(BTreeMap::new(), move |names, object| {
            names.insert(object.id, (format!("{folder}{}", object.label.name), object.plaintext_len()));
        })
        .await
    }

    /// A listing lacks these until they are published.
    pub(crate) async fn unsent_under(&self, prefix: &str) -> Result<Option<Doubt>> {
        let (folder, prefix) = (self.own_folder(), prefix.to_owned());
        if !folder.starts_with(&prefix) && !prefix.starts_with(&folder) {
            return Ok(None);
        }
        let absent = Absent::new(&self.0.host.roster(), self.0.signer.id(), Absence::OnTheirWay);
        let count = move |absent: &mut Absent, object: Opened| {
            absent.objects += u64::from(format!("{folder}{}", object.label.name).starts_with(&prefix));
        };
        Ok(self.fold_outbox(absent, count).await?.into_doubt())
    }

    /// The last such object saved. A part is left to the catalog, which has the rest of its file.
    pub(crate) async fn find_in_outbox(&self, target: &Target) -> Result<Option<Opened>> {
        let (id, name) = match target {
            Target::Version(..) => return Ok(None),
            Target::Id(id) => (Some(*id), None),
            Target::Name(name) => match name.strip_prefix(&self.own_folder()) {
                Some(name) => (None, Some(name.to_owned())),
                None => return Ok(None),
            },
        };
        let roster = self.0.host.roster();
        self.fold_outbox(None, move |found, object| {
            let is_named = Some(&object.label.name) == name.as_ref() && !roster.is_retracted(&object.id);
            if is_named || Some(object.id) == id {
                *found = Some(object).filter(|object| !is_named || object.label.part.is_none());
            }
        })
        .await
    }

    fn own_folder(&self) -> String {
        folder_of(&self.0.host.roster(), self.0.signer.id()) + "/"
    }

    async fn fold_outbox<T: Send + 'static>(
        &self,
        mut state: T,
        mut visit: impl FnMut(&mut T, Opened) + Send + 'static,
    ) -> Result<T> {
        let Some(outbox) = self.0.host.outbox().filter(|outbox| outbox.pending() > 0) else {
            return Ok(state);
        };
        self.refresh_keyring();
        let (reader, mut from, end) = (self.clone(), 0, outbox.end());
        blocking(move || {
            while let Some(cut) = outbox.cut(from, usize::MAX)?.filter(|cut| cut.draft.first < end) {
                from = cut.draft.first + cut.draft.items.len() as u64;
                reader.open_cut(&cut).into_iter().flatten().for_each(|object| visit(&mut state, object));
            }
            Ok(state)
        })
        .await
    }

    /// The batch that is signed here only lends its form to the keys, and never leaves.
    fn open_cut(&self, cut: &Cut) -> Option<Vec<Opened>> {
        let seed = self.0.keyring.open(&cut.capsule, &[]).ok()?;
        let (batch, mut offset) = (cut.draft.sign(&self.0.signer, None, None), 0);
        let objects = batch.items().zip(object_keys(&batch, &seed, None).ok()?).map(|(item, key)| {
            let body = match &cut.bodies {
                CutBodies::Small(bodies) => Body::Small(bodies.slice(offset..offset + item.size as usize)),
                CutBodies::Large(file) => Body::Large(file.clone()),
            };
            offset += item.size as usize;
            let label = open_label(self.0.mesh, batch.producer(), &key, &item).ok()?;
            Some(Opened::new(batch.producer(), &item, key, label, body))
        });
        objects.collect()
    }
}
