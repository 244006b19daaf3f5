//! Choosing the stations that a read takes from an excerpt, and sending each question to the catalog that has its station.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_roster::{Role, Roster, StationName};
use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use blindmesh_sync::Roll;
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;

use super::kept::{Taken, Tips};
use super::source::{NEAR_POSITIONS, NoShortcut, Source, Tried};
use super::station::Excerpted;
use super::{Excerpt, Pace, Producer, Remote, Want, excerpt_station};
use crate::library::Library;
use crate::tasks::{ahead, blocking};
use crate::whole::{Heard, producers_under};
use crate::{Doubts, Reader, Result};

/// A station that has no more than this which is not listed here is simply listed, and can then be listed with no link.
pub(crate) const FEW_POSITIONS: u64 = 256;
const MOST_RUNS_COUNTED: usize = 64;
/// With no manifest, reads walk back through a quarter of what is not listed, or this much, before they list it all.
const LEAST_BUDGET: u64 = 4096;
/// So many stations share an excerpt. Each of its transactions takes longer as it grows, and only one runs at a time.
const STATIONS_TOGETHER: usize = 64;
const GROUPS_AT_ONCE: usize = 8;
/// The last bytes of more stations than this cost more in bytes than in round trips, so the first step is a short one.
const MANY_STATIONS: usize = 256;
const SHORT_STEP: u64 = 3;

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

/// An excerpt, and what it is good for of one station.
pub(crate) struct View {
    pub excerpt: Arc<Excerpt>,
    pub remote: Arc<Remote>,
    /// Whose sheets it has.
    pub librarian: Option<MachineId>,
    pub want: Want,
    /// Whether the excerpt has nothing of it, since all that is wanted is that it has some file.
    pub is_only_a_folder: bool,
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
        self.check_lazily(prefix, wants, false).await
    }

    /// The same for a listing of this prefix, of any date, that rolls names up at each slash. If that lists stations, nothing is
    /// fetched of those that surely have a file, and nothing is said of what their files may lack.
    pub async fn check_for_folders(&self, prefix: &str) -> Result<(Self, Doubts)> {
        let want = Want::Listing { prefix: prefix.to_owned(), since_ns: None };
        self.check_lazily(prefix, &[want], !prefix.contains('/')).await
    }

    async fn check_lazily(
        &self,
        prefix: &str,
        wants: &[Want],
        lists_stations: bool,
    ) -> Result<(Self, Doubts)> {
        let mut reader = Self { views: Arc::default(), view: None, ..self.clone() };
        let claimed = if lists_stations { self.stations_claimed(prefix).await } else { BTreeSet::new() };
        let Some((remote, under_prefix, asked)) = self.hear_lazily(prefix, &claimed).await else {
            return Ok((reader, self.check(prefix).await?));
        };
        let (mut views, mut holes, mut excerpted) = (BTreeMap::new(), Doubts::default(), BTreeSet::new());
        let stations = stations_of(remote.roster(), &under_prefix);
        if lists_stations {
            let roster = remote.roster().clone();
            let excerpt = Arc::new(blocking(move || Excerpt::new(roster)).await?);
            for (name, ids) in stations.iter().filter(|(_, ids)| {
                ids.iter().any(|&id| {
                    claimed.contains(&id) || shows_a_file(remote.roster(), id, &remote.runs_of(id))
                })
            }) {
                let (excerpt, remote) = (excerpt.clone(), remote.clone());
                let want = Want::Listing { prefix: name.prefix(), since_ns: None };
                views.insert(
                    name.as_str().to_owned(),
                    Arc::new(View { excerpt, remote, librarian: None, want, is_only_a_folder: true }),
                );
                excerpted.extend(ids);
            }
        }
        let mut candidates = self.candidates(&remote, &(&under_prefix - &excerpted), wants);
        candidates.retain(|_| !remote.roll.answered.is_empty());
        for (name, Taken { excerpt, librarian, want, holes: its_holes, .. }) in
            self.take_all(&remote, candidates).await
        {
            views.insert(
                name.as_str().to_owned(),
                Arc::new(View { excerpt, remote: remote.clone(), librarian, want, is_only_a_folder: false }),
            );
            excerpted.extend(&stations[&name]);
            holes.extend(its_holes);
        }
        reader.views = Arc::new(views);
        let heard = Heard { roll: remote.roll.clone(), asked, excerpted };
        let mut doubts =
            self.parts.checker.check_after(Some(&heard), prefix, self.demand(), &self.followed).await?;
        doubts.extend(holes);
        Ok((reader, doubts))
    }

    /// The producers of the stations that are known to have a file from the archives' have-lists, so that no roll call need name them.
    async fn stations_claimed(&self, prefix: &str) -> BTreeSet<MachineId> {
        if self.shortcuts == Shortcuts::None {
            return BTreeSet::new();
        }
        self.hear_roster().await;
        let (roster, none) = (self.parts.store.roster(), Roll::default());
        let has_a_file = |&id: &MachineId| shows_a_file(&roster, id, &self.parts.checker.runs_of(&none, id));
        let stations = stations_of(&roster, &producers_under(&roster, self.parts.store.id(), prefix));
        stations.into_values().filter(|ids| ids.iter().any(has_a_file)).flatten().collect()
    }

    /// Learns of any station that has joined, and has the archives' have-lists, if they can be heard.
    pub async fn hear_roster(&self) {
        self.parts.checker.call_roll(&[self.parts.store.id()].into(), self.demand()).await;
    }

    /// Calls the roll, unless no station could be excerpted. Returns the producers under the prefix, and all that it asked about.
    async fn hear_lazily(
        &self,
        prefix: &str,
        unasked: &BTreeSet<MachineId>,
    ) -> Option<(Arc<Remote>, BTreeSet<MachineId>, BTreeSet<MachineId>)> {
        if self.shortcuts == Shortcuts::None {
            return None;
        }
        loop {
            let roster = self.parts.store.roster();
            let under_prefix = producers_under(&roster, self.parts.store.id(), prefix);
            if under_prefix.iter().all(|&id| self.parts.logs.mirrors(id)) {
                return None;
            }
            let asked = under_prefix.difference(unasked).copied().chain(roster.librarians()).collect();
            let remote =
                Remote::new(self, self.parts.checker.call_roll(&asked, self.demand()).await?, &asked).await;
            // The answers may have come behind the admission of a producer, or the appointment of a librarian.
            let has_asked_all = Arc::ptr_eq(remote.roster(), &roster)
                || producers_under(remote.roster(), self.parts.store.id(), prefix) == under_prefix
                    && remote.roster().librarians().all(|it| asked.contains(&it));
            if has_asked_all {
                return Some((Arc::new(remote), under_prefix, asked));
            }
        }
    }

    /// The same reader, for questions about the station of this name.
    pub(crate) fn at(&self, name: &str) -> Self {
        Self { view: self.views.get(name.split('/').next().unwrap_or_default()).cloned(), ..self.clone() }
    }

    /// The view that has the station which this reader is [at](Self::at), unless the laptop's own catalog has.
    pub(crate) fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Cuts a prefix into longer ones, in order, each of which one catalog has. It leaves out those whose names are all below `from`.
    pub(crate) fn by_catalog(&self, prefix: &str, from: &str) -> Vec<String> {
        if self.views.is_empty() {
            return vec![prefix.to_owned()];
        }
        let roster = self.parts.store.roster();
        let stations = producers_under(&roster, self.parts.store.id(), prefix)
            .into_iter()
            .map(|it| roster.station_of(it).name.prefix());
        let ahead = BTreeSet::from_iter(stations.filter(|it| from <= it.as_str() || from.starts_with(it)));
        ahead
            .into_iter()
            .map(|station| std::cmp::max_by_key(prefix.to_owned(), station, String::len))
            .collect()
    }

    fn candidates(&self, remote: &Remote, producers: &BTreeSet<MachineId>, wants: &[Want]) -> Vec<Candidate> {
        let mut by_station = BTreeMap::<_, Vec<_>>::new();
        for want in wants {
            by_station
                .entry(want.start().split_once('/').map(|(station, _)| station))
                .or_default()
                .push(want);
        }
        let mut candidates = Vec::new();
        for (name, ids) in stations_of(remote.roster(), producers) {
            let of_it =
                [Some(name.as_str()), None].into_iter().filter_map(|it| by_station.get(&it)).flatten();
            let mut wanted = Vec::from_iter(of_it.filter_map(|want| want.of_station(&name)));
            // Only the runs that are listed here show which files are later than what the archives have lost.
            let must_be_listed = |&id: &MachineId| {
                self.parts.logs.mirrors(id)
                    || !self.parts.checker.vanished(id).is_empty()
                    || !self.parts.logs.unsent_account(id).lost.is_empty()
                    || remote.roster().possible_losses(id).next().is_some()
            };
            if wanted.len() > 1 || ids.iter().any(must_be_listed) {
                continue;
            }
            let producers = Vec::from_iter(ids.into_iter().map(|id| Producer {
                id,
                runs: remote.runs_of(id),
                root: None,
            }));
            let unlisted = producers.iter().map(|it| self.unlisted_of(it.id, &it.runs)).sum();
            let few = few_positions(producers.iter().flat_map(|it| &it.runs));
            let is_worth_it =
                |want: &Want| unlisted > if want.is_for_last_bytes() { NEAR_POSITIONS } else { few };
            let wants_every_batch = |want: &Want| matches!(want, Want::Objects { prefix, since_ns: None } if *prefix == name.prefix());
            candidates.extend(
                wanted.pop().filter(|it| is_worth_it(it) && !wants_every_batch(it)).map(|want| Candidate {
                    name,
                    producers,
                    want,
                    unlisted,
                }),
            );
        }
        candidates
    }

    /// How many positions of these runs are not listed here.
    pub(crate) fn unlisted_of(&self, producer: MachineId, runs: &[Run]) -> u64 {
        let mut unlisted: RangeSet<_> = runs.iter().map(Run::positions).collect();
        self.parts.logs.trusted_runs(producer).iter().for_each(|run| unlisted.remove(run.positions()));
        unlisted.iter().map(|positions| positions.end - positions.start).sum()
    }

    /// A station that is left out must be listed whole.
    async fn take_all(
        &self,
        remote: &Arc<Remote>,
        mut candidates: Vec<Candidate>,
    ) -> BTreeMap<StationName, Taken> {
        let mut taken = BTreeMap::new();
        candidates.retain(|candidate| {
            let kept = self.kept_for(remote.roster(), candidate);
            kept.map(|kept| taken.insert(candidate.name.clone(), kept)).is_none()
        });
        if candidates.is_empty() {
            return taken;
        }
        let library = Arc::new(if self.shortcuts == Shortcuts::Manifests {
            Library::best(self, remote).await
        } else {
            None
        });
        let (is_one_of_many, mut candidates) = (candidates.len() > MANY_STATIONS, candidates.into_iter());
        let groups = std::iter::from_fn(|| {
            let group = Vec::from_iter(candidates.by_ref().take(STATIONS_TOGETHER));
            let (reader, remote, library) = (self.clone(), remote.clone(), library.clone());
            (!group.is_empty())
                .then_some(async move { reader.take_afresh(&remote, &library, group, is_one_of_many).await })
        });
        let mut groups = stream::iter(Vec::from_iter(groups)).buffer_unordered(GROUPS_AT_ONCE).boxed();
        let mut new = BTreeMap::new();
        while let Some(group) = groups.next().await {
            match group {
                Ok(stations) => new.extend(stations),
                Err(error) => tracing::debug!(%error, "an excerpt could not be begun"),
            }
        }
        self.parts.kept.add(new.clone());
        taken.extend(new);
        taken
    }

    fn kept_for(&self, roster: &Roster, candidate: &Candidate) -> Option<Taken> {
        let tips = Tips::of(&candidate.producers);
        let believed = if self.shortcuts == Shortcuts::Manifests {
            self.parts.librarians.trusted(roster)
        } else {
            Vec::new()
        };
        self.parts.kept.find(&candidate.name, |kept| {
            let is_current = kept.tips == tips && kept.excerpt.roster.heads() == roster.heads();
            is_current
                && kept.want.takes_in(&candidate.want)
                && kept.librarian.is_none_or(|it| believed.contains(&it))
        })
    }

    async fn take_afresh(
        &self,
        remote: &Arc<Remote>,
        library: &Arc<Option<Library>>,
        candidates: Vec<Candidate>,
        is_one_of_many: bool,
    ) -> Result<BTreeMap<StationName, Taken>> {
        let roster = remote.roster().clone();
        let excerpt = blocking(move || Excerpt::new(roster));
        let (excerpt, mut stations) = (Arc::new(excerpt.await?), BTreeMap::new());
        let take = |candidate: Candidate| {
            let (reader, remote, excerpt, library) =
                (self.clone(), remote.clone(), excerpt.clone(), library.clone());
            let asked = (candidate.name.clone(), candidate.want.clone(), Tips::of(&candidate.producers));
            let first_step = if is_one_of_many && candidate.want.is_for_last_bytes() {
                SHORT_STEP
            } else {
                NEAR_POSITIONS
            };
            ahead(async move {
                (
                    asked,
                    reader.take_excerpt(&remote, &excerpt, (*library).as_ref(), candidate, first_step).await,
                )
            })
        };
        let librarian = (**library).as_ref().map(|it| it.librarian);
        let mut taken = stream::iter(candidates).map(take).buffer_unordered(STATIONS_TOGETHER).boxed();
        while let Some(((name, want, tips), outcome)) = taken.next().await {
            match outcome {
                Ok(Excerpted { holes, .. }) => {
                    stations.insert(name, Taken { excerpt: excerpt.clone(), librarian, want, tips, holes });
                }
                Err(why) => {
                    tracing::debug!(station = %name, %why, "a read lists a whole station");
                    self.parts.librarians.note(librarian, &why);
                }
            }
        }
        Ok(stations)
    }

    async fn take_excerpt(
        &self,
        remote: &Remote,
        excerpt: &Arc<Excerpt>,
        library: Option<&Library>,
        Candidate { name, mut producers, want, unlisted }: Candidate,
        first_step: u64,
    ) -> Tried<Excerpted> {
        for (producer, library) in producers.iter_mut().zip(library.into_iter().cycle()) {
            let root = library.root_of(remote, producer.id).await?;
            producer.root = root.filter(|root| root.knows_retractions(remote.roster()));
        }
        // Once reads have walked through as much as a listing would, a listing is the cheaper, since it is kept.
        let has_manifest = producers.iter().any(|it| it.root.is_some());
        let walked = self.parts.walked.lock().get(&name).copied().unwrap_or(0);
        let is_counted = !has_manifest && !want.is_for_last_bytes();
        if is_counted
            && (walked >= unlisted
                || matches!(want, Want::Listing { .. } | Want::Objects { .. } | Want::Rows { .. }))
        {
            return Err(NoShortcut::TooLong);
        }
        let budget = if has_manifest { u64::MAX / 2 } else { LEAST_BUDGET.max(unlisted / 4) };
        let taken = excerpt_station(remote, excerpt, &producers, &want, Pace { first_step, budget }).await?;
        if is_counted {
            *self.parts.walked.lock().entry(name).or_default() += taken.positions_read;
        }
        Ok(taken)
    }
}

impl Want {
    fn is_for_last_bytes(&self) -> bool {
        matches!(self, Self::File { last_bytes: Some(_), .. })
    }

    /// What each name that it is about starts with.
    fn start(&self) -> &str {
        match self {
            Self::File { name, .. } | Self::Version { name, .. } => name,
            Self::Listing { prefix, .. } | Self::Objects { prefix, .. } | Self::Rows { prefix, .. } => prefix,
        }
    }

    /// Whether an excerpt that was made for it answers another.
    pub(crate) fn takes_in(&self, other: &Self) -> bool {
        match (self, other) {
            (
                Self::Listing { prefix, since_ns: None },
                Self::File { .. } | Self::Listing { since_ns: None, .. },
            ) => other.start().starts_with(prefix),
            _ => self == other,
        }
    }

    /// What it comes to for one station, if anything.
    fn of_station(&self, station: &StationName) -> Option<Self> {
        let mut want = self.clone();
        if let Self::Listing { prefix, .. } | Self::Objects { prefix, .. } | Self::Rows { prefix, .. } =
            &mut want
            && station.prefix().starts_with(prefix.as_str())
        {
            *prefix = station.prefix();
        }
        want.start().starts_with(&station.prefix()).then_some(want)
    }
}

/// How much is sooner listed than excerpted. Each run costs an excerpt about a round trip, and a storm leaves dozens.
pub(crate) fn few_positions<'a>(runs: impl Iterator<Item = &'a Run>) -> u64 {
    let tips = BTreeSet::from_iter(runs.map(|run| run.tip)).len();
    FEW_POSITIONS * tips.clamp(1, MOST_RUNS_COUNTED) as u64
}

/// Whether it is a gateway that has published something which nothing can hide. A laptop may have saved only a librarian's sheets.
fn shows_a_file(roster: &Roster, producer: MachineId, runs: &[Run]) -> bool {
    roster.member(producer).is_some_and(|it| it.role == Role::Gateway)
        && roster.unplaced_retractions().is_empty()
        && roster.retracted_positions(producer).next().is_none()
        && runs.iter().any(|run| !run.is_of_losses())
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
