//! One machine's batches as this laptop knows them, and which of them a cutoff means.
//!
//! A thief with the machine's key can sign any object, old or new, at any position, after any batch and with any time.
//! It cannot change what a hash names, nor save under the links of a chain that were used before the theft. So a
//! choice rests on those two, and wherever they leave it open it is [`Unclear`], and is left to the operator.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use blindmesh_reader::Labels;
use blindmesh_roster::Tip;
use blindmesh_seal::{
    Batch, BatchId, BatchRef, CapsuleId, Dot, EraId, LabelVersion, MAX_BATCH_OBJECTS, Priority, life_of,
};

/// A large object is dated when it is begun, and a clock is corrected now and then.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);
/// One archive may lie, or have a wrong clock.
const WITNESSES: usize = 2;
/// A thief can make thousands of stretches.
const MAX_STRETCHES_SHOWN: usize = 20;

pub(super) type Batches = BTreeSet<BatchId>;

/// One batch.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub batch: BatchRef,
    pub prev: Option<BatchId>,
    pub era: Option<EraId>,
    /// That of its first object.
    pub ordinal: u64,
    pub capsule: CapsuleId,
    /// The life that it claims, up to its last object. That is true only if it [opens](Self::is_open).
    pub dot: Dot,
    /// Whether its objects were saved by the first release, whose lives name no others.
    pub is_first_format: bool,
    pub labels: Labels,
}

/// Where a batch has an object.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub batch: BatchId,
    pub position: u64,
}

/// The batches, in the order in which reads rank them.
pub(super) struct Log {
    entries: Vec<Entry>,
    by_id: BTreeMap<BatchId, usize>,
    /// For each entry, the first of its chain.
    origins: Vec<usize>,
}

/// Why a cutoff does not say which batches are honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
enum Ambiguity {
    #[error("that object is in rival batches, and a thief may have signed it again behind a forgery")]
    RivalBatches,
    #[error(
        "that object was published in one batch with later ones, and a batch is trusted whole or not at all"
    )]
    MidBatch,
    #[error(
        "that object follows others that cannot be shown to have been saved before it, and may be forgeries"
    )]
    Unproved,
    #[error(
        "there is earlier history that does not lead to that object. It may be from another card, or be a forgery"
    )]
    OtherHistory,
    #[error(
        "objects that are dated before that time follow others that are not, or that this laptop cannot open. A thief may have set the clock back"
    )]
    OutOfOrder,
    #[error("its last objects are dated long before earlier ones. A thief may have set the clock back")]
    ClockWentBack,
    #[error("it has two rival histories from before that time, and one may be a forgery")]
    Fork,
    #[error(
        "some objects were signed again at another place in its history, which can make an old version pass for the latest"
    )]
    Replayed,
    #[error(
        "a laptop that is removed could open the keys of that object, or of earlier ones that two archives do not show that they had by then, so a thief with both machines could have put forgeries before it"
    )]
    Exposed,
    #[error(
        "some objects are dated before that time, but two archives do not show that they had them by then. A thief may have set the clock back"
    )]
    Unwitnessed,
}

/// A choice of batches that only the operator can make.
#[derive(Clone, Debug)]
pub struct Unclear {
    ambiguity: Ambiguity,
    /// The longest first.
    stretches: Vec<Stretch>,
    /// How many more there are.
    shorter: usize,
}

/// A batch and the chain behind it, as `--trust-batch` would take them.
#[derive(Clone, Debug)]
struct Stretch {
    objects: u64,
    /// How many are in batches that are not shown to have been saved by the operator's object, if one was named.
    unproved: Option<u64>,
    first: Labels,
    last: Entry,
}

impl Entry {
    pub fn new(batch: &Batch) -> Self {
        Self {
            batch: batch.reference(),
            prev: batch.prev(),
            era: batch.era().map(|era| era.id),
            ordinal: batch.ordinal(),
            capsule: batch.capsule(),
            dot: Dot {
                life: life_of(batch.capsule()),
                end: batch.first_link() + batch.count(),
                is_heard: false,
            },
            is_first_format: batch.items().all(|item| item.label_version == LabelVersion::One),
            labels: Labels::default(),
        }
    }

    fn is_open(&self) -> bool {
        self.labels.opened == self.batch.count
    }

    fn rank(&self) -> (Option<EraId>, u64) {
        (self.era, self.ordinal + u64::from(self.batch.count))
    }

    fn priority(&self) -> Priority {
        Priority::at(self.batch.first)
    }

    fn point(&self) -> (Option<EraId>, u64) {
        (self.era, self.batch.end())
    }

    fn first_link(&self) -> u32 {
        self.dot.end - self.batch.count
    }

    /// Where it puts its life's first link. Twins that only needed another page agree on that.
    fn base(&self) -> (Option<EraId>, [u64; 2]) {
        (self.era, [self.batch.first, self.ordinal].map(|first| first.wrapping_sub(self.first_link().into())))
    }

    /// Whether both claim one position for different saves.
    fn is_rival_of(&self, other: &Self) -> bool {
        let overlaps = self.batch.first < other.batch.end() && other.batch.first < self.batch.end();
        self.era == other.era && overlaps && (self.dot.life, self.base()) != (other.dot.life, other.base())
    }
}

impl Log {
    pub fn new(mut entries: Vec<Entry>) -> Self {
        entries.sort_by_key(Entry::rank);
        let by_id = entries.iter().enumerate().map(|(at, entry)| (entry.batch.id, at)).collect();
        let mut log = Self { origins: (0..entries.len()).collect(), entries, by_id };
        let mut by_position = log.origins.clone();
        by_position.sort_by_key(|&at| log.entries[at].batch.first);
        for at in by_position {
            if let Some(prev) = log.prev(&log.entries[at]) {
                log.origins[at] = log.origins[log.by_id[&prev.batch.id]];
            }
        }
        log
    }

    pub fn get(&self, id: BatchId) -> Option<&Entry> {
        self.by_id.get(&id).map(|&at| &self.entries[at])
    }

    fn prev(&self, entry: &Entry) -> Option<&Entry> {
        self.get(entry.prev?).filter(|prev| prev.batch.end() == entry.batch.first)
    }

    /// A batch, and those behind it as far as this laptop has them.
    pub fn chain(&self, tip: BatchId) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.get(tip), |entry| self.prev(entry))
    }

    /// The batches that some tips trust.
    pub fn behind(&self, tips: &[Tip]) -> Batches {
        let of = |&Tip { start, id, .. }| self.chain(id).take_while(move |entry| entry.batch.first >= start);
        tips.iter().flat_map(of).map(|entry| entry.batch.id).collect()
    }

    /// Tips that trust exactly these batches, and none that is named by them and turns up later.
    pub fn tips(&self, trusted: &Batches) -> Vec<Tip> {
        let tip = |last: &Entry| {
            let chain = self.chain(last.batch.id).take_while(|entry| trusted.contains(&entry.batch.id));
            Tip { start: chain.last().unwrap_or(last).batch.first, end: last.batch.end(), id: last.batch.id }
        };
        self.ends_of(trusted).map(tip).collect()
    }

    /// The dot of each batch that has shown it to be true, by opening under that life's links.
    pub fn true_dots(&self) -> impl Iterator<Item = (BatchId, Dot)> {
        // A life is named by only 64 bits of its capsule's id, which a rich thief could match.
        let mut capsules = BTreeMap::<_, BTreeSet<_>>::new();
        for entry in &self.entries {
            capsules.entry(entry.dot.life).or_default().insert(entry.capsule);
        }
        let is_true = move |entry: &&Entry| {
            entry.is_open() && !entry.is_first_format && capsules[&entry.dot.life].len() == 1
        };
        self.entries.iter().filter(is_true).map(|entry| (entry.batch.id, entry.dot))
    }

    /// The dot of an object, if every batch in which it opens gives the same.
    #[expect(clippy::cast_possible_truncation, reason = "an index in one batch")]
    pub fn dot_at(&self, places: &[Place]) -> Option<Dot> {
        let mut dots = places.iter().filter_map(|place| {
            let entry = self.get(place.batch).filter(|entry| entry.is_open())?;
            let later = entry.batch.end() - place.position - 1;
            Some(Dot { end: entry.dot.end - later as u32, ..entry.dot })
        });
        let first = dots.next()?;
        dots.all(|dot| dot == first).then_some(first)
    }

    /// Checks that no thief can have the seeds of these batches' capsules, and with them the links that were used before
    /// the theft. If one can, the operator is offered the chains that end in the `choices`.
    pub fn check_links_are_secret(
        &self,
        batches: &Batches,
        choices: &Batches,
        is_secret: impl Fn(CapsuleId) -> bool,
    ) -> Result<(), Unclear> {
        let capsules: BTreeSet<_> = batches.iter().filter_map(|&id| Some(self.get(id)?.capsule)).collect();
        if capsules.into_iter().all(is_secret) {
            return Ok(());
        }
        Err(self.offering(Ambiguity::Exposed, choices.iter().filter_map(|&id| self.get(id))))
    }

    /// The one batch that has an object, and ends with it.
    pub fn batch_ending_at(&self, places: &[Place]) -> Result<&Entry, Unclear> {
        let holders = places.iter().filter_map(|place| self.get(place.batch));
        let ([place], Some(entry)) = (places, holders.clone().next()) else {
            return Err(self.offering(Ambiguity::RivalBatches, holders));
        };
        if place.position + 1 != entry.batch.end() {
            return Err(self.offering(Ambiguity::MidBatch, self.chain(place.batch).take(2)));
        }
        if !entry.is_open() {
            return Err(self.offering(Ambiguity::Unproved, holders));
        }
        Ok(entry)
    }

    /// The history that leads to `last`. `proved` are the batches that its disk had saved by then.
    ///
    /// It follows the hashes. They break off where a backlog rotted, was never sent, or needed a cover after the newest
    /// objects had gone first. There it goes on from the nearest proved batch. So it does in each of the machine's other logs.
    pub fn line_to(&self, last: &Entry, proved: &Batches) -> Result<Batches, Unclear> {
        let nearest = |before, log, end| {
            self.nearest_before(before, log, end, proved).map_err(|ambiguity| self.unclear(ambiguity, proved))
        };
        let (mut line, mut next) = (Batches::new(), vec![last]);
        for log in Priority::ALL.into_iter().filter(|&log| log != last.priority()) {
            next.extend(nearest(last, log, u64::MAX)?);
        }
        while let Some(entry) = next.pop() {
            line.insert(entry.batch.id);
            if !proved.contains(&entry.batch.id) && !entry.is_first_format {
                let choices = proved.iter().copied().chain([last.batch.id]).collect();
                return Err(self.unclear(Ambiguity::Unproved, &choices));
            }
            next.extend(match self.prev(entry) {
                Some(prev) => Some(prev),
                None => nearest(entry, entry.priority(), entry.batch.first)?,
            });
        }
        self.check_no_replay(&line).and(Ok(line))
    }

    fn nearest_before(
        &self,
        entry: &Entry,
        log: Priority,
        end: u64,
        proved: &Batches,
    ) -> Result<Option<&Entry>, Ambiguity> {
        let earlier = &self.entries[..self.by_id[&entry.batch.id]];
        let mut found = earlier
            .iter()
            .rev()
            .filter(|it| proved.contains(&it.batch.id) && it.priority() == log && it.batch.end() <= end);
        match (found.next(), found.next()) {
            (Some(one), Some(other)) if one.batch.end() == other.batch.end() => Err(Ambiguity::OtherHistory),
            (nearest, _) => Ok(nearest),
        }
    }

    /// Checks that all that a line leaves out could have come after `last`. Only the `wanting` batches have any object
    /// that the line lacks: the rest are twins.
    pub fn check_nothing_earlier(
        &self,
        last: &Entry,
        line: &Batches,
        proved: &Batches,
        wanting: &Batches,
    ) -> Result<(), Unclear> {
        // Where no life vouches for the line, the twin may be the honest batch, and the line the copy.
        let are_twins_harmless = line.is_subset(proved);
        let is_cut = |entry: &&Entry| {
            let id = &entry.batch.id;
            let is_earlier = proved.contains(id) || entry.rank() <= (last.era, last.ordinal);
            is_earlier && !line.contains(id) && (wanting.contains(id) || !are_twins_harmless)
        };
        let cut: Batches = self.entries.iter().filter(is_cut).map(|entry| entry.batch.id).collect();
        if cut.is_empty() { Ok(()) } else { Err(self.unclear(Ambiguity::OtherHistory, &(&cut | line))) }
    }

    /// The batches whose objects are all dated before a time, if the dates tell one story.
    pub fn dated_before(&self, time_ns: u64) -> Result<Batches, Unclear> {
        let is_early = |entry: &&Entry| entry.is_open() && entry.labels.newest_ns < time_ns;
        let early: Batches = self.entries.iter().filter(is_early).map(|entry| entry.batch.id).collect();
        let first = &self.entries[..early.len()];
        if !first.iter().all(|entry| early.contains(&entry.batch.id)) {
            return Err(self.unclear(Ambiguity::OutOfOrder, &early));
        }
        if self.has_rival(&early) {
            return Err(self.unclear(Ambiguity::Fork, &early));
        }
        let newest = first.iter().max_by_key(|entry| entry.labels.newest_ns);
        if let Some((newest, last)) = newest.zip(first.last())
            && Duration::from_nanos(newest.labels.newest_ns - last.labels.newest_ns) > CLOCK_SLACK
        {
            return Err(self.offering(Ambiguity::ClockWentBack, self.ends_of(&early).chain([newest])));
        }
        self.check_no_replay(&early).and(Ok(early))
    }

    /// Those of these batches that enough archives had in time. Each `stamped` list is one archive's word.
    pub fn witnessed(&self, batches: &Batches, stamped: &[Vec<BatchId>]) -> Batches {
        let behind = |tips: &Vec<BatchId>| {
            let mut found = Batches::new();
            for &tip in tips {
                let new = self.chain(tip).map(|entry| entry.batch.id).take_while(|id| !found.contains(id));
                found.extend(new.collect::<Vec<_>>());
            }
            found
        };
        let had: Vec<_> = stamped.iter().map(behind).collect();
        let is_witnessed = |id: &BatchId| had.iter().filter(|had| had.contains(id)).count() >= WITNESSES;
        batches.iter().copied().filter(is_witnessed).collect()
    }

    /// Checks that they all are.
    pub fn check_witnessed(&self, batches: &Batches, stamped: &[Vec<BatchId>]) -> Result<(), Unclear> {
        let witnessed = self.witnessed(batches, stamped);
        if witnessed == *batches {
            return Ok(());
        }
        Err(self.offering(Ambiguity::Unwitnessed, self.ends_of(&witnessed).chain(self.ends_of(batches))))
    }

    /// Checks that no object is at two places in these batches.
    fn check_no_replay(&self, batches: &Batches) -> Result<(), Unclear> {
        let mut entries: Vec<_> = batches.iter().filter_map(|&id| self.get(id)).collect();
        entries.sort_by_key(|entry| (entry.capsule, entry.first_link()));
        for life in entries.chunk_by(|one, other| one.capsule == other.capsule) {
            let mut furthest = life[0];
            for &entry in life {
                if entry.first_link() < furthest.dot.end && entry.base() != furthest.base() {
                    let before = [entry, furthest].into_iter().filter_map(|twin| self.prev(twin));
                    return Err(self.offering(Ambiguity::Replayed, self.ends_of(batches).chain(before)));
                }
                furthest = std::cmp::max_by_key(furthest, entry, |it| it.dot.end);
            }
        }
        Ok(())
    }

    /// Whether any of these batches has a rival that ends no earlier.
    fn has_rival(&self, batches: &Batches) -> bool {
        let mut entries = Vec::from_iter(&self.entries);
        entries.sort_by_key(|entry| entry.point());
        entries.iter().enumerate().filter(|(_, entry)| batches.contains(&entry.batch.id)).any(
            |(at, entry)| {
                let reach = (entry.era, entry.batch.end() + MAX_BATCH_OBJECTS as u64);
                let mut later = entries[at + 1..].iter().take_while(|other| other.point() < reach);
                later.any(|other| other.is_rival_of(entry))
            },
        )
    }

    /// Offers the chains that these batches make.
    fn unclear(&self, ambiguity: Ambiguity, batches: &Batches) -> Unclear {
        self.offering(ambiguity, self.ends_of(batches))
    }

    /// Offers the chain behind each of these batches.
    fn offering<'a>(&self, ambiguity: Ambiguity, ends: impl Iterator<Item = &'a Entry>) -> Unclear {
        let ends: BTreeMap<_, _> = ends.map(|entry| (entry.batch.id, entry)).collect();
        let stretch = |last: &Entry| {
            let first = &self.entries[self.origins[self.by_id[&last.batch.id]]];
            Stretch {
                objects: last.batch.end() - first.batch.first,
                unproved: None,
                first: first.labels.clone(),
                last: last.clone(),
            }
        };
        let mut stretches: Vec<_> = ends.into_values().map(stretch).collect();
        stretches.sort_by_key(|stretch| Reverse(stretch.objects));
        let shorter = stretches.len().saturating_sub(MAX_STRETCHES_SHOWN);
        stretches.truncate(MAX_STRETCHES_SHOWN);
        Unclear { ambiguity, stretches, shorter }
    }

    /// Those of these batches that no other of them follows.
    pub fn ends_of(&self, batches: &Batches) -> impl Iterator<Item = &Entry> {
        let entries = || batches.iter().filter_map(|&id| self.get(id));
        let followed: Batches = entries().filter_map(|entry| Some(self.prev(entry)?.batch.id)).collect();
        entries().filter(move |entry| !followed.contains(&entry.batch.id))
    }
}

impl Unclear {
    /// Adds what the lives show of each stretch, which is how an operator can tell a forged one.
    pub(super) fn with_proof(mut self, log: &Log, proved: &Batches) -> Self {
        for stretch in &mut self.stretches {
            let unproved = log.chain(stretch.last.batch.id).filter(|entry| !proved.contains(&entry.batch.id));
            stretch.unproved = Some(unproved.map(|entry| u64::from(entry.batch.count)).sum());
        }
        self
    }
}

impl fmt::Display for Unclear {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{}. Nothing was changed. These are the stretches of its history that you can trust:",
            self.ambiguity
        )?;
        for Stretch { objects, unproved, first, last } in &self.stretches {
            let (id, from, to) = (last.batch.id, describe(first), describe(&last.labels));
            writeln!(f, "  --trust-batch {id}\n      From {from} to {to}, {objects} in all.")?;
            match unproved {
                Some(0) => writeln!(f, "      Its keys prove that none was saved after that object.")?,
                Some(unproved) => {
                    writeln!(f, "      {unproved} of them may have been saved after that object.")?
                }
                None => {}
            }
        }
        if self.shorter > 0 {
            writeln!(f, "  There are {} shorter ones.", self.shorter)?;
        }
        write!(
            f,
            "Give that flag for each that is honest: `remove --dry-run` shows which files it leaves suspect. To cut the thief off first, remove the machine with --trust-nothing, and use `blindmesh vouch` afterwards"
        )
    }
}

fn describe(labels: &Labels) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(labels.newest_ns));
    labels
        .last_name
        .as_ref()
        .map_or_else(|| "one that does not open".to_owned(), |name| format!("{name:?} ({time})"))
}
