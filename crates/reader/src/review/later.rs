//! What may repeat the bytes that an admin is about to retract. A retraction hides only what it names, so the admin is shown these.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Displaces, MachineId, ObjectId};

use crate::catalog::{Key, Object};
use crate::content::comparing::past_continuations;
use crate::resolve::layout::Lookup;
use crate::resolve::naming::Files;
use crate::{File, Placed, Reader, Result, Whereabouts};

/// The objects that are shown, under each full name, the latest last.
pub type Later = BTreeMap<String, Vec<Placed>>;

impl Reader {
    /// The other names under which this file is listed, with the rows that other disks added to it.
    pub async fn other_branches_of(&self, file: &File) -> Result<Vec<String>> {
        let Some(last) = file.layout.last_part() else { return Ok(Vec::new()) };
        let names = self.query(move |snapshot, visibility| {
            let (files, mut names) = (Files { snapshot, visibility }, BTreeSet::new());
            for span in files.spans_beside(last.key_of_file(), &last)? {
                for end in files.ends_in(&span)?.iter().filter(|it| it.file_id() == last.file_id()) {
                    names.extend(files.place_of(end)?.name(end).filter(|it| *it != last.key.name));
                }
            }
            Ok(names)
        });
        let mut listed = Vec::new();
        for name in names.await? {
            let found = past_continuations(Whereabouts::Listed(name.clone()), self).await?;
            listed.extend(found.names().contains(&name).then_some(name));
        }
        Ok(listed)
    }

    /// The later versions of the objects or files of these producers that a retraction would name so, and whatever went as
    /// a change to one. It lists their whole logs.
    pub async fn later_than(
        &self,
        named: BTreeSet<ObjectId>,
        producers: BTreeSet<MachineId>,
    ) -> Result<Later> {
        let roster = self.parts.store.roster();
        let prefixes = BTreeSet::from_iter(producers.iter().map(|&it| roster.station_of(it).name.prefix()));
        self.list_batches_of(producers).await;
        for prefix in &prefixes {
            self.parts.indexer.update(prefix).await?;
        }
        self.query(move |snapshot, visibility| {
            // The last that was named, for as long as what follows it is a version of its name.
            let (mut later, mut earlier) = (Later::new(), None::<Object>);
            for prefix in &prefixes {
                snapshot.scan(&Key::before(prefix), |it| {
                    if !it.key.name.starts_with(prefix) {
                        return Ok(false);
                    }
                    let is_named = |id: ObjectId, file: Option<u64>| {
                        let file = file.map(|file| ObjectId::of_file(it.producer(), file));
                        file.into_iter()
                            .chain([id, id.as_listed_by(it.producer())])
                            .any(|id| named.contains(&id))
                    };
                    if is_named(it.key.id, it.key_of_file()) {
                        earlier = Some(it.clone());
                        return Ok(true);
                    }
                    // More rows of the same file repeat nothing, and nor does the next log under its name.
                    let is_same_file =
                        |earlier: &Object| it.file_id().is_some() && it.file_id() == earlier.file_id();
                    let overwrites =
                        it.details.part.is_none_or(|it| it.displaces == Some(Displaces::Version));
                    earlier.take_if(|earlier| {
                        earlier.key.name != it.key.name || !overwrites && !is_same_file(earlier)
                    });
                    let is_version = earlier.as_ref().is_some_and(|earlier| !is_same_file(earlier));
                    let is_change = it.bases.iter().any(|it| is_named(it.base.id, it.base.file));
                    if (is_version || is_change) && it.key.is_named() && visibility.shows(&it) {
                        later.entry(it.key.name.clone()).or_default().push(Placed::object(&it));
                    }
                    Ok(true)
                })?;
            }
            Ok(later)
        })
        .await
    }
}
