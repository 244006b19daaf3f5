//! Two views of the catalog: every object, and the files that their names make.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchRef, MachineId, ObjectId};
use serde::{Deserialize, Serialize};

use crate::catalog::{Key, Object, Snapshot, is_unsent};
use crate::layout::{Layout, Version, each_version};
use crate::visibility::{Latest, Visibility};
use crate::whole::producers_under;
use crate::{Reader, Result, Stat};

const OBJECTS_PER_PAGE: usize = 4096;
const MAX_FILES_PER_PAGE: usize = 10_000;

/// An object: any version, or any part of an appended file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// The hash of its ciphertext.
    pub id: ObjectId,
    /// Who saved it.
    pub producer: MachineId,
    /// The full name, once its label has been opened.
    pub name: Option<String>,
    /// Of the plaintext.
    pub size: u64,
    /// When it was last written, once its label has been opened.
    pub time_ns: Option<u64>,
    /// When it was saved, likewise. That is later, if it was read from a file.
    pub saved_ns: Option<u64>,
    /// Whether its bytes are on this node.
    pub held: bool,
    /// How many live archives hold it.
    pub copies: usize,
    /// Whether its producer is out, and no admin has vouched for it.
    pub suspect: bool,
    /// Whether an admin has hidden it from reads by name.
    pub retracted: bool,
}

/// The objects under a prefix, in order of name and then of age.
pub struct Listing {
    reader: Reader,
    prefix: String,
    /// The last object listed.
    after: Option<Key>,
}

/// A request for files, as S3 lists them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Browse {
    /// Only names that start with this.
    pub prefix: String,
    /// Names that have this after the prefix are rolled up into folders.
    pub delimiter: Option<String>,
    /// Only files and folders that sort after this.
    pub after: Option<String>,
    /// At most this many files and folders together.
    pub limit: usize,
}

/// The answer to a [`Browse`], in order of name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The latest trusted version of each name.
    pub files: Vec<Stat>,
    /// Each ends with the delimiter, and has some file in it.
    pub folders: Vec<String>,
    /// How many names were passed over, since all their versions are suspect or retracted.
    pub hidden: u64,
    /// If there is more: the [`Browse::after`] of the next page.
    pub next: Option<String>,
}

impl Reader {
    /// Lists every object whose full name starts with `prefix`, once, as this node knows them.
    pub fn objects(&self, prefix: &str) -> Listing {
        Listing { reader: self.clone(), prefix: prefix.to_owned(), after: None }
    }

    /// What names can start with, before their first slash.
    pub fn folders(&self) -> BTreeSet<StationName> {
        let roster = self.0.host.roster();
        producers_under(&roster, "").into_iter().map(|producer| roster.station_of(producer).name).collect()
    }

    /// The versions of one full name, the latest first, as this node knows them.
    pub async fn versions(&self, name: &str) -> Result<Vec<Version>> {
        let name = name.to_owned();
        self.query(move |snapshot, visibility| {
            let mut versions = Vec::new();
            each_version(&name, snapshot, visibility, |last| {
                versions.push(Version::of(&last, visibility));
                Ok(true)
            })?;
            Ok(versions)
        })
        .await
    }

    /// The first full name with this prefix that sorts after `after`, even one whose versions are all hidden.
    pub async fn next_name(&self, prefix: &str, after: Option<&str>) -> Result<Option<String>> {
        let from = after.map(just_after).unwrap_or_default().max(prefix.to_owned());
        let name = self.query(move |snapshot, _| snapshot.first_name(&from)).await?;
        Ok(name.filter(|name| name.starts_with(prefix)))
    }

    /// Lists a page of files, as this node knows them. [`check`](Self::check) says whether that is whole.
    pub async fn browse(&self, request: Browse) -> Result<Page> {
        let prefix = request.prefix.clone();
        let page = self.query(move |snapshot, visibility| request.answer(snapshot, visibility)).await?;
        self.accept(self.rotten_under(&prefix)).and(Ok(page))
    }
}

impl Listing {
    /// The next few thousand objects, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Listed>>> {
        if self.after.is_none() {
            self.reader.update_catalog(&self.prefix).await?;
        }
        let (reader, prefix) = (self.reader.clone(), self.prefix.clone());
        let after = self.after.clone().unwrap_or_else(|| Key::before(&prefix));
        let query = move |snapshot: &Snapshot, visibility: &Visibility| {
            let objects = objects_after(snapshot, visibility, &after, &prefix)?;
            Ok(objects
                .last()
                .map(|last| last.key.clone())
                .map(|last| (last, reader.describe(objects, visibility))))
        };
        let Some((last, page)) = self.reader.query(query).await? else { return Ok(None) };
        self.after = Some(last);
        Ok(Some(page))
    }
}

fn objects_after(
    snapshot: &Snapshot,
    visibility: &Visibility,
    after: &Key,
    prefix: &str,
) -> Result<Vec<Object>> {
    let (mut objects, mut twins) = (Vec::new(), BTreeMap::new());
    snapshot.scan(after, |object| {
        if !object.key.name.starts_with(prefix) {
            return Ok(false);
        }
        let is_listed = match object.key.is_named() {
            true => visibility.counts(&object),
            false => !has_opened_twin(snapshot, &object, &mut twins)?,
        };
        if is_listed {
            objects.push(object);
        }
        Ok(objects.len() < OBJECTS_PER_PAGE)
    })?;
    Ok(objects)
}

/// Whether a nameless object is listed under its name as well, from another batch that did open.
fn has_opened_twin(
    snapshot: &Snapshot,
    object: &Object,
    twins: &mut BTreeMap<BatchRef, Vec<BatchRef>>,
) -> Result<bool> {
    let batch = object.batches[0];
    let opened = twins.remove(&batch).map_or_else(|| snapshot.opened_twins(&batch), Ok)?;
    let is_named_in = |(twin, _): &(BatchRef, u32)| opened.contains(twin) && !object.batches.contains(twin);
    let found = !opened.is_empty() && snapshot.places(&object.key.id)?.iter().any(is_named_in);
    twins.insert(batch, opened);
    Ok(found)
}

impl Reader {
    fn describe(&self, objects: Vec<Object>, visibility: &Visibility) -> Vec<Listed> {
        let unreleased = self.0.host.outbox().map_or(0..0, |outbox| outbox.cursor().position..outbox.end());
        let is_in_outbox =
            |it: &Object| it.producer() == self.0.signer.id() && unreleased.contains(&it.position());
        let mut batches = BTreeMap::new();
        let mut holding = |batch: &BatchRef| {
            *batches.entry(*batch).or_insert_with(|| {
                let host = &self.0.host;
                (host.is_held(batch), host.copies(batch))
            })
        };
        let describe = |object: Object| Listed {
            id: object.key.id,
            producer: object.producer(),
            size: object.details.size,
            time_ns: object.key.is_named().then_some(object.details.time_ns),
            saved_ns: object.key.is_named().then_some(object.details.saved_ns()),
            held: is_in_outbox(&object) || object.all_batches().any(|batch| holding(batch).0),
            copies: object
                .all_batches()
                .filter(|batch| !is_unsent(batch))
                .map(|batch| holding(batch).1)
                .max()
                .unwrap_or(0),
            suspect: visibility.is_suspect(&object),
            retracted: visibility.is_retracted(&object),
            name: object.key.is_named().then(|| object.key.name.clone()),
        };
        objects.into_iter().map(describe).collect()
    }
}

impl Browse {
    /// Seeks from name to name, so the cost follows the page, and not the versions or the folders' sizes.
    fn answer(&self, snapshot: &Snapshot, visibility: &Visibility) -> Result<Page> {
        let (mut page, mut last, mut hidden) = (Page::default(), self.after.clone().unwrap_or_default(), 0);
        let mut from = self.after.as_deref().map(just_after).unwrap_or_default().max(self.prefix.clone());
        while let Some(name) = snapshot.first_name(&from)?.filter(|name| name.starts_with(&self.prefix)) {
            from = just_after(&name);
            let folder = self.folder_of(&name);
            if let Some(listed) = folder.filter(|folder| **folder <= *last) {
                from = from.max(format!("{listed}{}", char::MAX));
                continue;
            }
            let latest = visibility.latest(snapshot, &name)?;
            hidden += u64::from(matches!(latest, Latest::Hidden));
            let Latest::Visible(latest) = latest else { continue };
            if page.files.len() + page.folders.len() >= self.limit.min(MAX_FILES_PER_PAGE) {
                page.next = Some(last);
                return Ok(page);
            }
            (last, page.hidden) = (folder.unwrap_or(&name).to_owned(), hidden);
            match folder {
                Some(folder) => page.folders.push(folder.to_owned()),
                None => page.files.push(stat(snapshot, visibility, &latest)?),
            }
        }
        Ok(Page { hidden, ..page })
    }

    fn folder_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty())?;
        let at = name[self.prefix.len()..].find(delimiter)?;
        Some(&name[..self.prefix.len() + at + delimiter.len()])
    }
}

/// The first string that sorts after this one.
fn just_after(name: &str) -> String {
    format!("{name}\0")
}

/// Walks an appended file's parts only if some of them could be hidden.
fn stat(snapshot: &Snapshot, visibility: &Visibility, latest: &Object) -> Result<Stat> {
    if visibility.may_hide_beside(latest) {
        return Ok(Layout::ending_with(latest, snapshot, visibility)?.stat);
    }
    Ok(Stat::of(latest))
}
