//! Finding the listed files in which retracted rows have come back, because a logger or a new card saved them again.
//!
//! The search goes forward from each file with retracted parts: to what took its name, to what its rows were merged into, and
//! to its heirs. It goes on from each of those that has the rows, so a year of later files that lack them costs one fetch.
//! Equal bytes do not prove that rows are the same, so they hide nothing, and make a conflict. `copies` looks in any other file.

mod copies;
mod rows;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub use self::copies::RetractedRows;
use self::copies::{Fetched, Sources};
use self::rows::Retracted;
use crate::catalog::{Key, Object, Stamp};
use crate::conflict::{Conflict, MAX_CONFLICTS};
use crate::evidence::Evidence;
use crate::layout::{Layout, Parts};
use crate::naming::{Files, Place, Reach, other_files_of};
use crate::versions::Cause;
use crate::{Doubt, Flaw, Result};

/// The conflicts of one station's files with retracted parts, by full name.
#[derive(Clone, Default)]
pub(crate) struct Returns {
    conflicts: Arc<BTreeMap<String, Vec<Conflict>>>,
    sources: Sources,
}

/// What has been found for each station, while the roster and the catalog stay as they are.
#[derive(Default)]
pub(crate) struct Memo(Mutex<Found>);

#[derive(Default)]
struct Found {
    state: ([u8; 32], Stamp),
    by_station: HashMap<String, Arc<OnceCell<Returns>>>,
    /// These outlast a change.
    fetched: HashMap<String, Arc<Fetched>>,
}

/// A file that the search has reached.
struct Reached {
    end: Object,
    /// Where it is listed, if it is.
    name: Option<String>,
    shown: Option<Layout>,
}

/// The start of a full name, up to and with its first slash.
pub(crate) fn station_of(name: &str) -> &str {
    &name[..name.find('/').map_or(0, |slash| slash + 1)]
}

impl Returns {
    pub async fn at(station: &str, evidence: &impl Evidence) -> Result<Self> {
        let key = station.to_owned();
        let cell = evidence.query(move |snapshot, visibility| {
            if visibility.roster.retracted().next().is_none() {
                return Ok(None);
            }
            let (state, mut found) =
                ((visibility.roster.digest(), snapshot.stamp()?), snapshot.returns.0.lock());
            if found.state != state {
                (found.state, found.by_station) = (state, HashMap::new());
            }
            let fetched = found.fetched.entry(key.clone()).or_default().clone();
            Ok(Some((found.by_station.entry(key.clone()).or_default().clone(), fetched)))
        });
        let Some((cell, fetched)) = cell.await? else { return Ok(Self::default()) };
        // What could not be compared is a conflict for this read alone.
        let lasting = cell.get_or_try_init(|| async {
            match search(station, fetched, evidence).await {
                Ok((returns, true)) => Ok(returns),
                other => Err(other.map(|(returns, _)| returns)),
            }
        });
        Box::pin(lasting).await.map_or_else(|passing| passing, |lasting| Ok(lasting.clone()))
    }

    pub fn doubts_of(&self, name: &str) -> impl Iterator<Item = Doubt> {
        self.conflicts.get(name).into_iter().flatten().take(MAX_CONFLICTS).cloned().map(Doubt::Conflict)
    }

    /// The same, for a file that is to be read. If no label leads to it, it is searched all the same.
    pub async fn doubts_of_read(&self, file: &Layout, evidence: &impl Evidence) -> Vec<Doubt> {
        let name = &file.stat.name;
        if self.conflicts.contains_key(name) {
            return self.doubts_of(name).collect();
        }
        let part = self.sources.part_within(file, evidence).await;
        Vec::from_iter(part.map(|part| Doubt::Flaw(name.clone(), Flaw::CopyOfRetracted(part))))
    }

    pub async fn rows(&self, evidence: &impl Evidence) -> RetractedRows {
        self.sources.rows(evidence).await
    }
}

/// Also says whether every comparison could be made.
async fn search(station: &str, fetched: Arc<Fetched>, evidence: &impl Evidence) -> Result<(Returns, bool)> {
    let station = station.to_owned();
    let sources =
        evidence.query(move |snapshot, visibility| Files { snapshot, visibility }.sources(&station));
    let (mut found, mut is_sure) = (BTreeMap::<_, Vec<_>>::new(), true);
    let mut all = Vec::new();
    for (retracted, sequels) in sources.await? {
        let retracted = Arc::new(retracted);
        all.push(retracted.clone());
        let mut waiting = Vec::from_iter(sequels.into_iter().map(|part| (part, 0usize)));
        let mut seen = BTreeSet::new();
        while let Some((part, skipped)) = waiting.pop() {
            let reached = evidence
                .query(move |snapshot, visibility| Files { snapshot, visibility }.reach(&part, skipped));
            let Reached { end, name, shown } = reached.await?;
            let Some(shown) = shown.filter(|_| seen.insert(end.key.id)) else { continue };
            let has_them = retracted.is_in(&shown, &end, evidence).await;
            is_sure &= has_them.is_some();
            if let Some(name) = name.filter(|_| has_them != Some(false)) {
                let Key { name: other_name, id: version, .. } = retracted.part.key.clone();
                let conflict = Conflict { name: name.clone(), other_name, version, cause: Cause::SavedAgain };
                found.entry(name).or_default().push(conflict);
            }
            if has_them != Some(false) || shown.gaps().count() > 0 {
                let sequels =
                    evidence.query(move |snapshot, visibility| Files { snapshot, visibility }.sequels(&end));
                // A rolling window keeps a row through thousands of versions, so ever more of those go unfetched.
                waiting.extend(sequels.await?.into_iter().map(|it| (it, skipped.saturating_mul(2).max(1))));
            }
        }
    }
    Ok((Returns { conflicts: found.into(), sources: Sources::new(all, fetched) }, is_sure))
}

impl Files<'_> {
    /// All that is retracted at a station and not settled, each with a part of every file that may have come of its own.
    fn sources(&self, station: &str) -> Result<Vec<(Retracted, Vec<Object>)>> {
        let Self { snapshot, visibility } = *self;
        let mut sources = Vec::new();
        for (file, any) in self.files_with_retractions(station)? {
            let (mut ends, mut sequels) = (BTreeSet::new(), Vec::new());
            for part in any.key_of_file().map_or(Ok(Vec::new()), |key| self.ends_beside(key, &any))? {
                let (end, _) = self.follow(part)?;
                if ends.insert(end.key.id) {
                    sequels.extend(self.sequels(&end)?);
                }
            }
            let (is_whole, mut parts) = (visibility.roster.is_retracted(&file), Vec::new());
            snapshot.parts_backwards(&any, |it| {
                if it.details.size > 0 && visibility.is_retracted(&it) && self.is_trusted(&it) {
                    parts.push(it);
                }
                !is_whole || parts.is_empty()
            })?;
            let is_log = self.had_grown(&self.follow(any)?.0)?
                || parts.iter().any(|it| it.part_end() > Some(it.details.size));
            for part in parts.into_iter().filter(|it| !visibility.is_settled(it.key.id)) {
                let up_to_it = Parts::new(part.clone(), snapshot, visibility);
                let bytes =
                    if is_whole { Some((0, up_to_it.layout()?.clone())) } else { up_to_it.lone_part() };
                sources.extend(bytes.map(|bytes| (Retracted::new(part, bytes, is_log), sequels.clone())));
            }
        }
        Ok(sources)
    }

    /// One retracted part of each such file, by the file's id.
    fn files_with_retractions(&self, station: &str) -> Result<BTreeMap<ObjectId, Object>> {
        let (roster, mut files) = (&self.visibility.roster, BTreeMap::new());
        let note = |it: Object| {
            let is_within = it.key.name.starts_with(station);
            if is_within && self.visibility.is_retracted(&it) {
                files.extend(it.file_id().map(|file| (file, it)));
            }
            Ok(is_within)
        };
        let producers = roster.producers_with_retractions();
        let producers =
            Vec::from_iter(producers.filter(|&it| roster.station_of(it).name.prefix() == station));
        if !roster.unplaced_retractions().is_empty() {
            self.snapshot.scan(&Key::before(station), note)?;
        } else if !producers.is_empty() {
            let places =
                producers.iter().flat_map(|&it| roster.retracted_positions(it).map(move |at| (it, at)));
            self.snapshot.parts_at(station, places, note)?;
        }
        Ok(files)
    }

    /// A part of each file that may have been made from the one that ends so.
    fn sequels(&self, end: &Object) -> Result<Vec<Object>> {
        let next = self.successor(end)?.map(|(next, _)| next);
        let heirs = self.heirs(end, next.is_some(), Reach::Station)?;
        let mut found = Vec::from_iter(next.into_iter().chain(heirs.into_iter().map(|it| it.end)));
        for marker in end.key_of_file().map_or(Ok(Vec::new()), |file| self.markers_of(file))? {
            for file in other_files_of(&marker) {
                found.extend(self.ends_beside(file, &marker)?);
            }
        }
        // Whoever puts a file means its bytes.
        found.retain(|it| it.details.part.is_some());
        Ok(found)
    }

    /// This part's file or, while that is overwritten, up to so many versions further.
    fn reach(&self, part: &Object, skipped: usize) -> Result<Reached> {
        let (mut end, mut place) = self.follow(part.clone())?;
        // A stolen gateway can sign lives that each come after the other.
        let mut seen = BTreeSet::new();
        while matches!(place, Place::Overwritten)
            && seen.len() < skipped
            && seen.insert(end.key.id)
            && let Some((next, _)) = self.successor(&end)?.filter(|(it, _)| it.details.part.is_some())
        {
            (end, place) = self.follow(next)?;
        }
        let layout = |last| Parts::new(last, self.snapshot, self.visibility).layout().cloned();
        Ok(Reached { name: place.name(&end), shown: self.shown_end(&end)?.map(layout).transpose()?, end })
    }
}
