//! Finding and opening all that a delta rests on.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId};
use futures_util::future::try_join_all;

use crate::catalog::{Bases, Key, Support};
use crate::layout::Lookup;
use crate::object::{Located, Opened};
use crate::{Error, Reader, Result};

/// As far as the catalog has them. This is the one way from an opened object to its bases.
pub(crate) async fn listed_bases(object: &Opened, catalog: &impl Lookup) -> Result<Bases> {
    let Some(delta) = object.label.delta else { return Ok(Bases::default()) };
    let producer = object.producer;
    catalog.query(move |snapshot, _| snapshot.bases(producer, Some(delta.base))).await
}

/// The same, but it fails if the catalog lacks any.
pub(crate) async fn bases_of(object: &Opened, catalog: &impl Lookup) -> Result<Bases> {
    let bases = listed_bases(object, catalog).await?;
    bases.missing().map_or(Ok(bases), |base| Err(Error::NoBase { delta: object.id, base: base.id }))
}

/// The versions that are shown, and that a retraction of some others would hide too.
#[derive(Debug, Default)]
pub struct Dependents {
    /// Under each full name: how many, and the latest.
    pub by_name: BTreeMap<String, (u64, ObjectId)>,
    /// Those that rest directly on one. Sparing these spares them all.
    pub nearest: Vec<ObjectId>,
    /// Those that an admin has spared before, which would keep the retraction from them and from all that rests on them.
    pub spared: Vec<ObjectId>,
}

impl Reader {
    /// What rests on the objects or files of these producers that a retraction would name so. It lists their whole logs.
    pub async fn dependents(
        &self,
        named: BTreeSet<ObjectId>,
        producers: BTreeSet<MachineId>,
    ) -> Result<Dependents> {
        let roster = self.parts.store.roster();
        let prefixes = BTreeSet::from_iter(producers.iter().map(|&it| roster.station_of(it).name.prefix()));
        self.list_batches_of(producers).await;
        for prefix in &prefixes {
            self.parts.indexer.update(prefix).await?;
        }
        self.query(move |snapshot, visibility| {
            let mut found = Dependents::default();
            for prefix in &prefixes {
                snapshot.scan(&Key::before(prefix), |it| {
                    let is_named = |id: ObjectId, file: Option<u64>| {
                        let file = file.map(|file| ObjectId::of_file(it.producer(), file));
                        file.into_iter()
                            .chain([id, id.as_listed_by(it.producer())])
                            .any(|id| named.contains(&id))
                    };
                    if !it.key.name.starts_with(prefix) {
                        return Ok(false);
                    }
                    let distance = it.bases.iter().position(|it| is_named(it.base.id, it.base.file));
                    if distance.is_some() && visibility.roster.is_retracted(&it.key.id.as_spared()) {
                        found.spared.push(it.key.id);
                    }
                    if let Some(distance) = distance
                        && !is_named(it.key.id, it.key_of_file())
                        && visibility.shows(&it)
                    {
                        let (count, latest) =
                            found.by_name.entry(it.key.name.clone()).or_insert((0, it.key.id));
                        (*count, *latest) = (*count + 1, it.key.id);
                        found.nearest.extend((distance == 0).then_some(it.key.id));
                    }
                    Ok(true)
                })?;
            }
            Ok(found)
        })
        .await
    }

    /// The nearest first. They are opened together, so a long chain takes no more round trips than a short one.
    pub(crate) async fn open_bases(&self, object: &Opened) -> Result<Vec<Opened>> {
        let bases = bases_of(object, self).await?;
        try_join_all(Vec::from_iter(bases.iter().map(|base| self.open_base(base)))).await
    }

    /// A thief can list its id again under another key, and only its bytes tell which key is the true one.
    async fn open_base(&self, base: &Support) -> Result<Opened> {
        let mut places = &base.places[..];
        loop {
            let located = Located { places: places.to_vec(), ..base.located() };
            let opened = self.open_object(&located).await?;
            places = &places[1..];
            if places.is_empty() || !matches!(opened.decryptor().await, Err(Error::Garbage(_))) {
                return Ok(opened);
            }
        }
    }
}
