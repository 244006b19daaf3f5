//! Two views of the catalog: every object, and the files that their names make.

pub(crate) mod as_written;
pub(crate) mod every_file;
pub(crate) mod period;
pub(crate) mod trace;
pub(crate) mod unchanged;
pub(crate) mod version_pages;

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchRef, MachineId, ObjectId};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::catalog::visibility::Visibility;
use crate::catalog::{Key, Object, Snapshot, is_unsent};
use crate::content::comparing::{Allowance, Candidates, station_of};
use crate::content::evidence::Evidence;
use crate::resolve::layout::Lookup;
use crate::resolve::naming::{Files, Names};
use crate::resolve::{Resolved, Which, resolve};
use crate::whole::{contest_over, producers_under};
use crate::{Answer, Doubt, Doubts, Error, Flaw, Fold, Reader, Result, Stat};

const OBJECTS_PER_PAGE: usize = 4096;
const CONFIRMED_AT_ONCE: usize = 16;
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
    /// See [`crate::Stat::is_put_when_old`].
    pub is_put_when_old: bool,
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
    /// Only the names that may have been written since then, by any of their versions or under a wrong clock.
    pub since_ns: Option<u64>,
    /// Also the names that their last files have left, which read as nothing and still have versions.
    pub with_former_names: bool,
    /// Also one further name for each that has folded files, such as `latest~earlier.jpg`. It is for a client that shows no warning.
    pub with_earlier_names: bool,
    /// The [`Page::seam`] of the page before.
    pub seam: Option<u32>,
}

/// One name in a listing.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The full name.
    pub name: String,
    /// What it reads as. `None` if all its versions are suspect or retracted.
    pub answer: Answer<Option<Stat>>,
    /// Whether a read compares it with other files or with retracted rows, and so may have more doubts.
    pub is_compared_when_read: bool,
}

/// One version of a name: an object, or one history of a file that grew.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// Its id is what reads it. Its size counts any parts that are missing.
    pub stat: Stat,
    /// Whether this is what the name reads as.
    pub latest: bool,
    /// Whether its producer is out, and no admin has vouched for it.
    pub suspect: bool,
    /// Whether an admin has hidden it from reads by name.
    pub retracted: bool,
}

/// The answer to a [`Browse`], in order of name.
#[derive(Clone, Debug, Default)]
pub struct Page {
    /// A folder in which every name is hidden has the first of those here.
    pub files: Vec<Entry>,
    /// Each ends with the delimiter, and has some file in it.
    pub folders: Vec<String>,
    /// If there is more: the [`Browse::after`] of the next page.
    pub next: Option<String>,
    /// Stands for the files that have moved from later names to those up to `next`. If one more does, it would be on
    /// neither page, so the next fails with [`Error::MovedMeanwhile`].
    pub seam: Option<u32>,
}

impl Reader {
    /// Lists every object whose full name starts with `prefix`, once, as this node knows them.
    pub fn objects(&self, prefix: &str) -> Listing {
        Listing { reader: self.clone(), prefix: prefix.to_owned(), after: None }
    }

    /// What names can start with, before their first slash.
    pub fn folders(&self) -> BTreeSet<StationName> {
        let roster = self.parts.store.roster();
        producers_under(&roster, self.parts.store.id(), "")
            .into_iter()
            .map(|producer| roster.station_of(producer).name)
            .collect()
    }

    /// The doubt about each name that two machines were given.
    pub fn contests(&self) -> Doubts {
        let (roster, folders) = (self.parts.store.roster(), self.folders());
        let names =
            BTreeSet::from_iter(folders.iter().filter_map(|folder| folder.as_str().split('~').next()));
        names.into_iter().filter_map(|name| contest_over(&roster, &format!("{name}/"))).collect()
    }

    /// Whether any name that starts with `prefix` has a U+FFFD, with which S3 spells the keys that are no names.
    pub async fn has_escaped_name(&self, prefix: &str) -> Result<bool> {
        for within in self.by_catalog(prefix, "") {
            let (reader, from) = (self.at(&within), within.clone());
            let first = reader.query(move |snapshot, _| snapshot.first_escaped_name(&from)).await?;
            if first.is_some_and(|name| name.starts_with(&within)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The first full name with this prefix that sorts after `after`, even one whose versions are all hidden.
    pub async fn next_name(&self, prefix: &str, after: Option<&str>) -> Result<Option<String>> {
        let from = after.map(just_after).unwrap_or_default();
        for within in self.by_catalog(prefix, &from) {
            let (reader, from) = (self.at(&within), from.clone().max(within.clone()));
            let first = reader.query(move |snapshot, _| snapshot.first_name(&from)).await?;
            if first.as_ref().is_some_and(|name| name.starts_with(&within)) {
                return Ok(first);
            }
        }
        Ok(None)
    }

    /// The next few thousand full names with this prefix that may have versions: those in labels, and those of files aside.
    pub async fn names_after(&self, prefix: &str, after: Option<&str>) -> Result<Vec<String>> {
        for within in self.by_catalog(prefix, after.unwrap_or_default()) {
            let (reader, after) = (self.at(&within), after.map(str::to_owned));
            let names = reader
                .query(move |snapshot, visibility| {
                    Files { snapshot, visibility }.names(&within, after.as_deref())
                })
                .await?;
            if !names.is_empty() {
                return Ok(names);
            }
        }
        Ok(Vec::new())
    }

    /// Lists a page of files, as this node knows them. [`check`](Self::check) says whether that is whole.
    pub async fn browse(&self, request: Browse) -> Result<Answer<Page>> {
        self.browse_knowing(request, Doubts::default()).await
    }

    /// The same, and each file has those of the `known` doubts that a read of it would.
    pub async fn browse_knowing(&self, request: Browse, known: Doubts) -> Result<Answer<Page>> {
        let prefix = request.prefix.clone();
        let Answer { value: mut page, mut doubts } = if !self.views.is_empty() {
            self.browse_by_station(request, known).await?
        } else {
            request.list(known, self).await?
        };
        let mut doubted =
            Vec::from_iter(page.files.iter_mut().filter(|entry| !entry.answer.doubts.is_empty()));
        for some in doubted.chunks_mut(CONFIRMED_AT_ONCE) {
            join_all(some.iter_mut().map(|it| self.confirm_conflicts(&it.name, &mut it.answer.doubts))).await;
        }
        for entries in by_station(&mut page.files) {
            self.note_gaps(entries).await?;
        }
        doubts.extend(self.parts.indexer.rotten_under(&prefix));
        Ok(Answer { value: page, doubts: self.demand().accept(doubts)? })
    }

    /// Says which of one station's files have gaps. Their parts are gone through only if its logs may have a hole.
    async fn note_gaps(&self, entries: &mut [Entry]) -> Result<()> {
        let station = station_of(&entries[0].name);
        let reader = self.at(station);
        let has_parts = |it: &&Entry| it.answer.value.as_ref().is_some_and(|stat| stat.file.is_some());
        let names = Vec::from_iter(entries.iter().filter(has_parts).map(|it| it.name.clone()));
        if names.is_empty() || reader.view().is_none() && !self.parts.checker.has_holes_under(station) {
            return Ok(());
        }
        let gaps = reader.query(move |snapshot, visibility| {
            let mut gaps = BTreeMap::new();
            for name in &names {
                if let Some(choice) = resolve(name, Which::Latest, snapshot, visibility)?.found() {
                    gaps.insert(name.clone(), choice.gaps()?);
                }
            }
            Ok(gaps)
        });
        let mut gaps = gaps.await?;
        for Entry { name, answer, .. } in entries {
            let own = gaps.remove(name).unwrap_or_default();
            answer.doubts.extend(own.into_iter().map(|gap| Doubt::Flaw(name.clone(), Flaw::Gap(gap))));
        }
        Ok(())
    }

    /// The [`Page::seam`] that a page of this listing would have now, if it ended with this name or folder.
    pub async fn seam_after(&self, request: &Browse, last: &str) -> Result<Option<u32>> {
        let Some(within) = self.by_catalog(&request.prefix, last).into_iter().next() else { return Ok(None) };
        let (reader, request, last) = (self.at(&within), request.clone(), last.to_owned());
        reader.query(move |snapshot, _| request.seam_at(&last, &within, snapshot)).await
    }

    /// Fills a page from one station after another, since some are in an excerpt and some may not be.
    async fn browse_by_station(&self, request: Browse, known: Doubts) -> Result<Answer<Page>> {
        let mut doubts = Doubts::default();
        let (mut page, mut limit, mut after) = (Page::default(), request.limit, request.after.clone());
        for within in self.by_catalog(&request.prefix, request.after.as_deref().unwrap_or_default()) {
            let reader = self.at(&within);
            if reader.view().is_some_and(|it| it.is_only_a_folder) {
                if after.as_ref().is_some_and(|after| within <= *after) {
                    continue;
                } else if limit == 0 {
                    (page.next, page.seam) = (Some(after.unwrap_or_default()), None);
                    break;
                }
                (limit, after) = (limit - 1, Some(within.clone()));
                page.folders.push(within);
                continue;
            }
            let request = Browse { limit, after: after.clone(), ..request.clone() };
            let Page { files, folders, next, seam } =
                request.list_within(within, known.clone(), &reader).await?.tell(&mut doubts);
            limit -= folders.len() + files.iter().filter(|it| it.answer.value.is_some()).count();
            after = after.max(files.last().map(|it| it.name.clone())).max(folders.last().cloned());
            page.files.extend(files);
            page.folders.extend(folders);
            page.seam = seam;
            page.next = next.or(after.clone().filter(|_| page.files.len() >= MAX_FILES_PER_PAGE));
            if page.next.is_some() {
                break;
            }
        }
        Ok(Answer { value: page, doubts })
    }
}

impl Entry {
    /// The folded files that it stands in for, if it is no file.
    fn fold(&self) -> Option<&Fold> {
        self.answer
            .doubts
            .iter()
            .find_map(|it| if let Doubt::Flaw(_, Flaw::Folded(fold)) = it { Some(fold) } else { None })
    }
}

impl Listing {
    /// The next few thousand objects, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Listed>>> {
        if self.after.is_none() {
            self.reader.parts.indexer.update(&self.prefix).await?;
        }
        for within in self.reader.by_catalog(&self.prefix, self.after.as_ref().map_or("", |key| &key.name)) {
            let (reader, describer) = (self.reader.at(&within), self.reader.clone());
            let after = self
                .after
                .clone()
                .filter(|key| key.name.starts_with(&within))
                .unwrap_or_else(|| Key::before(&within));
            let query = move |snapshot: &Snapshot, visibility: &Visibility| {
                let objects = objects_after(snapshot, visibility, &after, &within)?;
                let last = objects.last().map(|last| last.key.clone());
                Ok((last, describer.describe(objects, visibility)))
            };
            if let (Some(last), page) = reader.query(query).await? {
                self.after = Some(last);
                return Ok(Some(page));
            }
        }
        Ok(None)
    }
}

fn objects_after(
    snapshot: &Snapshot,
    visibility: &Visibility,
    after: &Key,
    prefix: &str,
) -> Result<Vec<Object>> {
    let mut objects = Vec::new();
    snapshot.scan(after, |object| {
        if !object.key.name.starts_with(prefix) {
            return Ok(false);
        }
        // A nameless object is listed under its name instead, if another of its batches did open.
        let is_listed =
            if object.key.is_named() { visibility.counts(&object) } else { object.twins.is_empty() };
        if is_listed {
            objects.push(object);
        }
        Ok(objects.len() < OBJECTS_PER_PAGE)
    })?;
    Ok(objects)
}

impl Reader {
    fn describe(&self, objects: Vec<Object>, visibility: &Visibility) -> Vec<Listed> {
        let unreleased =
            self.parts.store.outbox().map_or(0..0, |outbox| outbox.cursor().position..outbox.end());
        let is_in_outbox = |it: &Object| {
            it.producer() == self.parts.indexer.own().id() && unreleased.contains(&it.position())
        };
        let mut batches = BTreeMap::new();
        let store = &self.parts.store;
        let mut holding = |batch: &BatchRef| {
            *batches.entry(*batch).or_insert_with(|| (store.is_held(batch), store.copies(batch)))
        };
        let describe = |object: Object| Listed {
            id: object.key.id,
            producer: object.producer(),
            size: object.details.size,
            time_ns: object.key.is_named().then_some(object.details.time_ns),
            saved_ns: object.key.is_named().then_some(object.details.saved_ns()),
            is_put_when_old: object.details.is_put_when_old(),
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
    /// The request for the page after this one's, if there is one.
    pub fn following(&self, page: &Page) -> Option<Self> {
        Some(Self { after: Some(page.next.clone()?), seam: page.seam, ..self.clone() })
    }

    /// The seam after the `last` name or folder of a page, if that is of a station that has the names `within`.
    fn seam_at(&self, last: &str, within: &str, snapshot: &Snapshot) -> Result<Option<u32>> {
        let station = last.find('/').map(|at| &last[..=at]);
        let Some(station) = station.filter(|&it| it != last && last.starts_with(within)) else {
            return Ok(None);
        };
        let end =
            self.folder_of(last).map_or_else(|| last.to_owned(), |folder| format!("{folder}{}", char::MAX));
        snapshot.moves_across(station.max(within), &end).map(Some)
    }

    /// The page, without the files that are only the start of another.
    pub(crate) async fn list(self, known: Doubts, evidence: &impl Evidence) -> Result<Answer<Page>> {
        let all = self.prefix.clone();
        self.list_within(all, known, evidence).await
    }

    /// The same, of only the names that have a longer prefix.
    async fn list_within(
        mut self,
        within: String,
        known: Doubts,
        evidence: &impl Evidence,
    ) -> Result<Answer<Page>> {
        let (mut doubts, allowance) = (Doubts::default(), Allowance::of_a_listing());
        loop {
            let (request, known, within) = (self.clone(), known.clone(), within.clone());
            let query = evidence.query(move |snapshot, visibility| {
                request.answer(&within, &known, Files { snapshot, visibility })
            });
            let (mut page, candidates, mut folds) = query.await?;
            let (mut continued, files_before) = (BTreeSet::new(), page.files.len());
            let mut harmless = BTreeSet::new();
            for fold in Vec::from_iter(folds.iter().chain(page.files.iter().filter_map(Entry::fold))) {
                if Box::pin(fold.hides_no_row(&allowance, evidence)).await {
                    harmless.insert(fold.id);
                }
            }
            folds.retain(|it| !harmless.contains(&it.id));
            page.files.retain(|entry| entry.fold().is_none_or(|it| !harmless.contains(&it.id)));
            doubts.extend(Doubt::of_folds(folds));
            for some in candidates.chunks(CONFIRMED_AT_ONCE) {
                let found = join_all(Vec::from_iter(some.iter().map(|it| it.continuation(evidence)))).await;
                continued
                    .extend(some.iter().zip(found).filter_map(|(it, found)| found.map(|_| &it.file.name)));
            }
            page.files.retain(|entry| !continued.contains(&entry.name));
            // Some S3 clients go on from the last name of a page, so it must have one.
            let is_emptied = files_before > 0 && page.files.is_empty() && page.folders.is_empty();
            if !is_emptied || page.next.is_none() {
                return Ok(Answer { value: page, doubts });
            }
            (self.after, self.seam) = (page.next, page.seam);
        }
    }

    /// Seeks from name to name, so the cost follows the page, and not the versions or the folders' sizes.
    fn answer(
        &self,
        within: &str,
        known: &Doubts,
        files: Files,
    ) -> Result<(Page, Vec<Candidates>, Vec<Fold>)> {
        let (mut names, mut candidates, mut folds) = (Names::new(files, within), Vec::new(), Vec::new());
        names.with_earlier = self.with_earlier_names;
        let (mut page, mut last, mut shown) = (Page::default(), self.after.clone().unwrap_or_default(), 0);
        let mut from = self.after.as_deref().map(just_after).unwrap_or_default().max(within.to_owned());
        if let Some(seam) = self.seam
            && self.seam_at(&last, within, files.snapshot)?.is_some_and(|now| now != seam)
        {
            return Err(Error::MovedMeanwhile);
        }
        while let Some(name) = names.first(&from)? {
            from = just_after(&name);
            if let Some(since_ns) = self.since_ns
                && !files.may_be_since(&name, since_ns)?
            {
                continue;
            }
            let folder = self.folder_of(&name);
            if let Some(listed) = folder.filter(|folder| **folder <= *last) {
                from = from.max(format!("{listed}{}", char::MAX));
                continue;
            }
            let passed = page.files.last().and_then(|hidden| self.folder_of(&hidden.name));
            if let Some(passed) = passed.filter(|&passed| Some(passed) != folder && *passed > *last) {
                last = passed.to_owned();
            }
            if folder.is_none() {
                folds.extend(files.fold_under(&name, self.since_ns)?);
            }
            let resolved = resolve(&name, Which::Latest, files.snapshot, files.visibility)?;
            let folded = if self.with_earlier_names { files.stand_in_for_folded(&name)? } else { None };
            let is_former = matches!(resolved, Resolved::Absent) && folded.is_none();
            if is_former && (!self.with_former_names || name.split('/').nth(1) == Some(".merged")) {
                continue;
            }
            let is_shown = is_former || folded.is_some() || matches!(resolved, Resolved::Found(_));
            if is_shown && shown >= self.limit || page.files.len() + page.folders.len() >= MAX_FILES_PER_PAGE
            {
                page.seam = self.seam_at(&last, within, files.snapshot)?;
                page.next = Some(last);
                return Ok((page, candidates, folds));
            }
            shown += usize::from(is_shown);
            let is_in_folder = |entry: &Entry| folder.is_some_and(|folder| entry.name.starts_with(folder));
            if let Some(folder) = folder.filter(|_| is_shown) {
                page.files.pop_if(|hidden| is_in_folder(hidden));
                page.folders.push(folder.to_owned());
                last = folder.to_owned();
            } else if !page.files.last().is_some_and(is_in_folder) {
                let mut is_compared_when_read = false;
                if let Resolved::Found(choice) = &resolved {
                    candidates.extend(choice.candidates()?);
                    is_compared_when_read = choice.is_compared_when_read()?;
                }
                let nothing = is_former.then(|| Answer { value: None, doubts: Doubts::default() });
                let answer = folded.map(|it| it.map(Some)).or(resolved.listed(&name, known)?).or(nothing);
                page.files.extend(answer.map(|answer| Entry {
                    name: name.clone(),
                    answer,
                    is_compared_when_read,
                }));
                if folder.is_none() {
                    last = name;
                }
            }
        }
        Ok((page, candidates, folds))
    }

    fn folder_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty())?;
        let at = name[self.prefix.len()..].find(delimiter)?;
        Some(&name[..self.prefix.len() + at + delimiter.len()])
    }
}

fn by_station(entries: &mut [Entry]) -> Vec<&mut [Entry]> {
    entries.chunk_by_mut(|one, next| station_of(&one.name) == station_of(&next.name)).collect()
}

/// The first string that sorts after this one.
fn just_after(name: &str) -> String {
    format!("{name}\0")
}

/// The longest prefix of two names.
pub(crate) fn common_start<'a>(one: &'a str, other: &str) -> &'a str {
    let shared = one.chars().zip(other.chars()).take_while(|(ours, theirs)| ours == theirs);
    &one[..shared.map(|(letter, _)| letter.len_utf8()).sum()]
}
