//! Finding and opening all that a delta rests on.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId};
use futures_util::future::try_join_all;

use crate::catalog::{Bases, Key, Object, Support};
use crate::layout::Lookup;
use crate::object::{Located, Opened};
use crate::visibility::Visibility;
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
    /// The files that were put under other names, with those. That they went as deltas is chance, so they are always spared.
    pub copies: BTreeMap<ObjectId, String>,
}

impl Dependents {
    /// Each object comes with how many steps lead from it to one that is to be retracted.
    fn among(objects: &[(Object, usize)], visibility: &Visibility) -> Self {
        let (named, resting): (Vec<_>, Vec<_>) = objects.iter().partition(|(_, steps)| *steps == 0);
        let names = BTreeSet::from_iter(named.iter().map(|(it, _)| &it.key.name));
        let is_copy =
            |it: &&Object| it.details.part.is_none() && !names.contains(&it.key.name) && visibility.shows(it);
        let copies =
            resting.iter().map(|(it, _)| it).filter(is_copy).map(|it| it.key.id).collect::<BTreeSet<_>>();
        let mut found = Self::default();
        for (it, steps) in resting {
            let (id, name) = (it.key.id, &it.key.name);
            found.nearest.extend((*steps == 1 && !visibility.is_itself_retracted(it)).then_some(id));
            if it.bases.iter().take(*steps).any(|it| copies.contains(&it.base.id)) {
                continue;
            }
            if copies.contains(&id) {
                found.copies.insert(id, name.clone());
                continue;
            }
            found.spared.extend(visibility.roster.is_retracted(&id.as_spared()).then_some(id));
            if visibility.shows(it) {
                let (count, latest) = found.by_name.entry(name.clone()).or_insert((0, id));
                (*count, *latest) = (*count + 1, id);
            }
        }
        found
    }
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
            let mut resting = Vec::new();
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
                    let mut chain = [(it.key.id, it.key_of_file())]
                        .into_iter()
                        .chain(it.bases.iter().map(|it| (it.base.id, it.base.file)));
                    let steps = chain.position(|(id, file)| is_named(id, file));
                    resting.extend(steps.map(|steps| (it.clone(), steps)));
                    Ok(true)
                })?;
            }
            Ok(Dependents::among(&resting, visibility))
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
