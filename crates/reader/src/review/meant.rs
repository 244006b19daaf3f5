//! What else an admin means by an id or a name that it retracts, since that alone would not hide what it was shown.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId};

use crate::catalog::Object;
use crate::content::comparing::past_continuations;
use crate::resolve::layout::{Lookup, Parts, VersionPicker};
use crate::resolve::naming::Files;
use crate::resolve::{Which, resolve};
use crate::{Reader, Result, Whereabouts};

/// An object or a whole file, and where it lies in its producer's log.
#[derive(Clone, Copy, Debug)]
pub struct Placed {
    /// The id by which users know it.
    pub id: ObjectId,
    /// The id that hides it, and no other producer's copy of it.
    pub to_retract: ObjectId,
    /// Its producer and position.
    pub place: (MachineId, u64),
}

/// What some ids of one name stand for, beside their own objects.
#[derive(Debug, Default)]
pub struct Meant {
    /// The earlier suspect parts of a suspect version, and the bytes of a file that was only renamed or touched.
    pub more: Vec<Placed>,
    /// An id of a log's part that has no rows, if no other of the ids has any of that log's.
    pub hollow: Option<ObjectId>,
}

impl Placed {
    pub(crate) fn object(it: &Object) -> Self {
        let (id, producer) = (it.key.id, it.producer());
        Self { id, to_retract: id.as_listed_by(producer), place: (producer, it.position()) }
    }

    fn file(last: &Object) -> Self {
        let object = Self::object(last);
        last.file_id().map_or(object, |id| Self { id, to_retract: id, ..object })
    }
}

impl Reader {
    /// A version has the id of its last part, which may be the least of it.
    pub async fn meant_by(&self, name: &str, ids: BTreeSet<ObjectId>) -> Result<Meant> {
        let name = name.to_owned();
        self.query(move |snapshot, visibility| {
            let (files, mut picker) = (Files { snapshot, visibility }, VersionPicker::default());
            let (mut parts, mut meant) = (BTreeMap::<_, Vec<_>>::new(), Meant::default());
            snapshot.versions(&name, |it| {
                let is_version = picker.picks(&it, visibility);
                if let Some(file) =
                    it.file_id().filter(|_| ids.contains(&it.key.id) && visibility.counts(&it))
                {
                    parts.entry(file).or_default().push((it, is_version));
                }
                Ok(true)
            })?;
            for of_file in parts.values() {
                let has_rows = of_file.iter().any(|(it, _)| it.details.size > 0);
                for (last, _) in of_file.iter().filter(|(_, is_version)| *is_version) {
                    if visibility.is_suspect(last) {
                        meant.more.extend(files.parts_of(last, |it| visibility.is_suspect(it))?);
                    } else if has_rows || Parts::new(last.clone(), snapshot, visibility).stat()?.size == 0 {
                        continue;
                    } else if files.had_grown(last)? {
                        meant.hollow = Some(last.key.id);
                    } else {
                        meant.more.extend(files.parts_of(last, |_| true)?);
                    }
                }
            }
            Ok(meant)
        })
        .await
    }

    /// The files that a station's listing leaves out only because another begins with them, by that one's full name.
    pub async fn starts_at(&self, station: &str) -> Result<BTreeMap<String, Vec<Placed>>> {
        let station = &format!("{station}/");
        let (mut found, mut names) = (BTreeMap::<_, Vec<_>>::new(), self.names_after(station, None).await?);
        while let Some(last) = names.last().cloned() {
            let with_heirs = self.query(move |snapshot, visibility| {
                let mut found = Vec::new();
                for name in &names {
                    if let Some(choice) = resolve(name, Which::Latest, snapshot, visibility)?.found()
                        && choice.candidates()?.is_some()
                    {
                        found.push((name.clone(), Placed::file(&choice.into_last())));
                    }
                }
                Ok(found)
            });
            for (name, file) in with_heirs.await? {
                if let Whereabouts::Listed(heir) =
                    past_continuations(Whereabouts::Listed(name.clone()), self).await?
                    && heir != name
                {
                    found.entry(heir).or_default().push(file);
                }
            }
            names = self.names_after(station, Some(&last)).await?;
        }
        Ok(found)
    }
}

impl Files<'_> {
    /// The wanted parts of a file that the disk which saved `last` had saved before it.
    fn parts_of(&self, last: &Object, is_wanted: impl Fn(&Object) -> bool) -> Result<Vec<Placed>> {
        let (mut parts, mut found) = (Vec::new(), Vec::new());
        self.snapshot.parts_beside(last, 0..=last.part_end().unwrap_or_default(), |it| {
            parts.extend(
                Some(it).filter(|it| it.key.id != last.key.id && self.visibility.counts(it) && is_wanted(it)),
            );
        })?;
        for part in parts.iter().filter(|it| it.part_end() <= last.part_end()) {
            found.extend(self.is_on_disk_of(part, last)?.then(|| Placed::object(part)));
        }
        Ok(found)
    }
}
