//! Choosing the stations that a read takes from an excerpt, and sending each question to the catalog that has its station.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_roster::{Roster, StationName};
use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;

use super::source::{NEAR_POSITIONS, NoShortcut, Source, Tried};
use super::station::Excerpted;
use super::{Excerpt, Pace, Producer, Remote, Want, excerpt_station};
use crate::library::Library;
use crate::tasks::{ahead, blocking};
use crate::whole::{Heard, producers_under};
use crate::{Doubts, Reader, Result};

/// A station that has no more than this which is not listed here is simply listed, and can then be listed with no link.
const FEW_POSITIONS: u64 = 256;
/// With no manifest, reads walk back through a quarter of what is not listed, or this much, before they list it all.
const LEAST_BUDGET: u64 = 4096;
const STATIONS_AT_ONCE: usize = 128;

/// What a reader may leave unfetched of a long history. The answers are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Shortcuts {
    /// Nothing. Each station that is read is listed whole, and stays in the laptop's catalog.
    None,
    /// What the batches themselves show to be older than the answer. That takes no librarian's word.
    Skipping,
    /// That, and whatever a librarian's manifest shows to have no bearing.
    Manifests,
}

/// An excerpt, and what it is good for.
pub(crate) struct View {
    pub excerpt: Arc<Excerpt>,
    pub remote: Arc<Remote>,
    /// Whose sheets it has.
    pub librarian: Option<MachineId>,
    /// Its stations. If only some of one's names may be shown, it has those.
    stations: BTreeMap<String, Option<BTreeSet<String>>>,
}

/// A station that is worth an excerpt.
struct Candidate {
    name: StationName,
    producers: Vec<Producer>,
    want: Want,
    unlisted: u64,
}

impl Reader {
    /// The same reader, for a caller that asks about nothing but what it has [opened](Self::open) or [checked for](Self::check_for).
    pub fn taking(self, shortcuts: Shortcuts) -> Self {
        Self { shortcuts, ..self }
    }

    /// As [`check`](Self::check), for a caller that wants only some of what is under the prefix, and at most one thing of each
    /// station. A long history is then fetched only as far as that takes. The reader that this gives answers
    /// [`browse`](Self::browse) and [`open_some`](Self::open_some) for what was wanted, and knows no more.
    pub async fn check_for(&self, prefix: &str, wants: &[Want]) -> Result<(Self, Doubts)> {
        let (roster, mut reader) =
            (self.parts.store.roster(), Self { view: None, is_in_view: false, ..self.clone() });
        let under_prefix = producers_under(&roster, self.parts.store.id(), prefix);
        let asked = under_prefix.iter().copied().chain(roster.librarians()).collect();
        let is_lazy =
            self.shortcuts != Shortcuts::None && !under_prefix.iter().all(|&id| self.parts.logs.mirrors(id));
        let roll = if is_lazy { self.parts.checker.call_roll(&asked, self.demand()).await } else { None };
        let Some(roll) = roll else {
            return Ok((reader, self.check(prefix).await?));
        };
        let (mut heard, mut holes) = (Heard { roll, asked, excerpted: BTreeSet::new() }, Doubts::default());
        let remote = Arc::new(Remote::new(self, heard.roll.clone(), &heard.asked).await);
        // The answers may have come behind the admission of a producer that we did not ask about.
        let is_current = producers_under(remote.roster(), self.parts.store.id(), prefix) == under_prefix
            && !heard.roll.answered.is_empty();
        let candidates = if is_current { self.candidates(&remote, &under_prefix, wants) } else { Vec::new() };
        if !candidates.is_empty() {
            match self.view_of(remote, candidates, &mut heard.excerpted, &mut holes).await {
                Ok(view) => reader.view = Some(view.into()),
                Err(error) => tracing::debug!(%error, "an excerpt could not be begun"),
            }
        }
        let mut doubts =
            self.parts.checker.check_after(Some(&heard), prefix, self.demand(), &self.followed).await?;
        doubts.extend(holes);
        Ok((reader, doubts))
    }

    /// The same reader, for questions about the station of this name.
    pub(crate) fn at(&self, name: &str) -> Self {
        let station = name.split('/').next().unwrap_or_default();
        Self {
            is_in_view: self.view.as_ref().is_some_and(|view| view.stations.contains_key(station)),
            ..self.clone()
        }
    }

    /// The view that has the station which this reader is [at](Self::at), unless the laptop's own catalog has.
    pub(crate) fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref().filter(|_| self.is_in_view)
    }

    fn candidates(&self, remote: &Remote, producers: &BTreeSet<MachineId>, wants: &[Want]) -> Vec<Candidate> {
        let mut by_station = BTreeMap::<_, Vec<_>>::new();
        for want in wants {
            let (Want::File { name: start, .. }
            | Want::Version { name: start, .. }
            | Want::Listing { prefix: start, .. }) = want;
            by_station.entry(start.split_once('/').map(|(station, _)| station)).or_default().push(want);
        }
        let mut candidates = Vec::new();
        for (name, ids) in stations_of(remote.roster(), producers) {
            let of_it =
                [Some(name.as_str()), None].into_iter().filter_map(|it| by_station.get(&it)).flatten();
            let mut wanted = Vec::from_iter(of_it.filter_map(|want| want.of_station(&name)));
            if wanted.len() > 1 || ids.iter().any(|&id| self.parts.logs.mirrors(id)) {
                continue;
            }
            let producers = Vec::from_iter(ids.into_iter().map(|id| Producer {
                id,
                runs: remote.runs_of(id),
                root: None,
            }));
            let unlisted = producers.iter().map(|it| self.unlisted_of(it)).sum();
            let is_worth_it = |want: &Want| {
                unlisted > if want.is_for_last_bytes() { NEAR_POSITIONS } else { FEW_POSITIONS }
            };
            candidates.extend(wanted.pop().filter(is_worth_it).map(|want| Candidate {
                name,
                producers,
                want,
                unlisted,
            }));
        }
        candidates
    }

    fn unlisted_of(&self, Producer { id, runs, .. }: &Producer) -> u64 {
        let mut unlisted: RangeSet<_> = runs.iter().map(Run::positions).collect();
        self.parts.logs.trusted_runs(*id).iter().for_each(|run| unlisted.remove(run.positions()));
        unlisted.iter().map(|positions| positions.end - positions.start).sum()
    }

    async fn view_of(
        &self,
        remote: Arc<Remote>,
        candidates: Vec<Candidate>,
        excerpted: &mut BTreeSet<MachineId>,
        holes: &mut Doubts,
    ) -> Result<View> {
        let roster = remote.roster().clone();
        let excerpt = blocking(move || Excerpt::new(roster));
        let library = Arc::new(if self.shortcuts == Shortcuts::Manifests {
            Library::best(self, &remote).await
        } else {
            None
        });
        let (excerpt, mut stations) = (Arc::new(excerpt.await?), BTreeMap::new());
        let take = |candidate: Candidate| {
            let (reader, remote, excerpt, library) =
                (self.clone(), remote.clone(), excerpt.clone(), library.clone());
            let (name, ids) =
                (candidate.name.clone(), Vec::from_iter(candidate.producers.iter().map(|it| it.id)));
            ahead(async move {
                (name, ids, reader.take_excerpt(&remote, &excerpt, (*library).as_ref(), candidate).await)
            })
        };
        let librarian = (*library).as_ref().map(|it| it.librarian);
        let mut taken = stream::iter(candidates).map(take).buffer_unordered(STATIONS_AT_ONCE).boxed();
        while let Some((name, ids, outcome)) = taken.next().await {
            match outcome {
                Ok(Excerpted { holes: its_holes, shown, .. }) => {
                    stations.insert(name.as_str().to_owned(), shown);
                    excerpted.extend(ids);
                    holes.extend(its_holes);
                }
                Err(why) => {
                    tracing::debug!(station = %name, %why, "a read lists a whole station");
                    self.parts.librarians.note(librarian, &why);
                }
            }
        }
        drop(taken);
        Ok(View { excerpt, remote, librarian, stations })
    }

    async fn take_excerpt(
        &self,
        remote: &Remote,
        excerpt: &Arc<Excerpt>,
        library: Option<&Library>,
        Candidate { name, mut producers, want, unlisted }: Candidate,
    ) -> Tried<Excerpted> {
        for (producer, library) in producers.iter_mut().zip(library.into_iter().cycle()) {
            let root = library.root_of(remote, producer.id).await?;
            producer.root = root.filter(|root| root.knows_retractions(remote.roster()));
        }
        // Once reads have walked through as much as a listing would, a listing is the cheaper, since it is kept.
        let has_manifest = producers.iter().any(|it| it.root.is_some());
        let walked = self.parts.walked.lock().get(&name).copied().unwrap_or(0);
        let is_counted = !has_manifest && !want.is_for_last_bytes();
        if is_counted && (walked >= unlisted || matches!(want, Want::Listing { .. })) {
            return Err(NoShortcut::TooLong);
        }
        let budget = if has_manifest { u64::MAX / 2 } else { LEAST_BUDGET.max(unlisted / 4) };
        let taken =
            excerpt_station(remote, excerpt, &producers, &want, Pace { first_step: NEAR_POSITIONS, budget })
                .await?;
        if is_counted {
            *self.parts.walked.lock().entry(name).or_default() += taken.positions_read;
        }
        Ok(taken)
    }
}

impl View {
    /// Whether a listing may show this name of one of its stations.
    pub fn shows(&self, name: &str) -> bool {
        let shown = self.stations.get(name.split('/').next().unwrap_or_default()).and_then(Option::as_ref);
        shown.is_none_or(|shown| shown.contains(name))
    }
}

impl Want {
    fn is_for_last_bytes(&self) -> bool {
        matches!(self, Self::File { last_bytes: Some(_), .. })
    }

    /// What it comes to for one station, if anything.
    fn of_station(&self, station: &StationName) -> Option<Self> {
        match self {
            Self::File { name, .. } | Self::Version { name, .. } => {
                name.starts_with(&station.prefix()).then(|| self.clone())
            }
            Self::Listing { prefix, since_ns } => {
                let longer = std::cmp::max_by_key(prefix.clone(), station.prefix(), String::len);
                station.may_hold(prefix).then_some(Self::Listing { prefix: longer, since_ns: *since_ns })
            }
        }
    }
}

/// These producers, by their stations.
pub(crate) fn stations_of(
    roster: &Roster,
    producers: &BTreeSet<MachineId>,
) -> BTreeMap<StationName, Vec<MachineId>> {
    let mut stations = BTreeMap::<_, Vec<_>>::new();
    for &producer in producers {
        stations.entry(roster.station_of(producer).name).or_default().push(producer);
    }
    stations
}
