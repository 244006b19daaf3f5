//! Following what reaches the archives, object by object, with no catalog and no copy of any file.
//!
//! A follower's *bookmark* has the runs that it has been through. Whatever is not on those is news, so a backlog that
//! comes late is, and so is the other side of a fork.
//!
//! `moves` chooses the news of the files that are followed, `debts` keeps what cannot be given yet, and `neighbours` finds a file's other parts.
//! `losses` says what a station's logs lack. `given` and `times` say what a follower has had, for its news to be compared with.

mod debts;
mod given;
mod losses;
mod moves;
mod neighbours;
mod times;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, Weak};

use blindmesh_roster::{Roster, StationName};
use blindmesh_seal::{BatchId, BatchRef, EraId, MAX_POSITION, MachineId, Mark, ObjectId, Part};
use blindmesh_store::Run;
use bytes::Bytes;

pub use self::debts::MissingPart;
use self::debts::{Debts, Hold, Turn};
pub use self::given::{Given, Holding, Origin};
pub use self::moves::Chosen;
pub use self::times::{RowTimes, Skimmer};
use crate::catalog::visibility::Visibility;
use crate::excerpt::{
    Labelled, NoShortcut, OpenBatch, Outline, Remote, Source, Tried, batches_at, joined, stations_of,
    take_first, trusted_runs,
};
use crate::fetch::object::Located;
use crate::whole::producers_under;
use crate::{Demand, Doubt, Doubts, Error, Reader, Result};

/// News is given so many objects at a time.
const STEP_POSITIONS: u64 = 1024;

/// The archives, as of one roll call, and whatever two of them have claimed since.
pub struct Feed {
    reader: Reader,
    remote: Arc<Remote>,
    stations: BTreeMap<StationName, Vec<MachineId>>,
}

/// How far a follower has got with one station. What is written of it has no name and no value, only hashes, positions and times.
#[derive(Clone, Debug, Default)]
pub struct Bookmark {
    runs: BTreeMap<MachineId, Vec<Run>>,
    /// The objects on those that could not be read yet, each by its batch.
    owed: BTreeSet<(BatchRef, ObjectId)>,
    debts: Debts,
    /// Whether it began after the station's first rows.
    has_skipped: bool,
    /// Those of the rows that it has been given.
    pub times: RowTimes,
    /// The roster by which its debts were last found to be retracted.
    roster: Weak<Roster>,
    /// The archives' runs when there was last no more news, and those of their tips that are only twins'. These only save work.
    settled: BTreeMap<MachineId, (Vec<Run>, Vec<BatchId>)>,
    /// What was last gone by in looking for losses. That too only saves work.
    searched: losses::Searched,
    /// These only keep rows from coming twice, and are not written down.
    holds: Vec<Hold>,
}

/// An object that has reached the archives: a whole file, or some more of one.
#[derive(Clone, Debug)]
pub struct Arrived {
    /// The full name that it was saved under.
    pub name: String,
    /// The id of its growing file, or its own if it is whole.
    pub file: ObjectId,
    /// Where it begins in that file.
    pub offset: u64,
    /// Of its plaintext.
    pub size: u64,
    /// When it was written, by its producer's clock.
    pub time_ns: u64,
    /// When it was saved, by the same clock.
    saved_ns: u64,
    card: (MachineId, Option<EraId>),
    turn: Turn,
    part: Option<Part>,
    object: Located,
    /// It ends with the object's batch.
    run: Run,
}

/// Stands for all the bytes of one history of a growing file, up to some offset.
pub type Joint = (ObjectId, u64, Option<Mark>);

impl Reader {
    /// Asks the archives what the stations have that may hold names under this prefix.
    pub async fn feed(&self, prefix: &str) -> Result<(Feed, Doubts)> {
        self.feed_waiting_as(prefix, Demand::Whole).await
    }

    /// The same, but it waits for them only as long as a read with this demand would.
    pub async fn feed_waiting_as(&self, prefix: &str, demand: Demand) -> Result<(Feed, Doubts)> {
        let (remote, producers) = self.hear_as(prefix, demand).await?;
        if let Some(why) = crate::Uninvited::to(remote.roster(), self.parts.store.id(), prefix) {
            return Err(Error::Uninvited(why));
        }
        let (mut stations, doubts) =
            (stations_of(remote.roster(), &producers), self.parts.checker.doubts_of(&remote.roll));
        stations
            .values_mut()
            .for_each(|gateways| gateways.sort_by_key(|&it| remote.roster().station_of(it).place));
        Ok((Feed { reader: self.clone(), remote, stations }, doubts))
    }

    /// Calls the roll for the producers under a prefix, which it returns, and for the librarians. It fails if no archive answers.
    pub(crate) async fn hear_all_under(&self, prefix: &str) -> Result<(Arc<Remote>, BTreeSet<MachineId>)> {
        self.hear_as(prefix, Demand::Whole).await
    }

    async fn hear_as(&self, prefix: &str, demand: Demand) -> Result<(Arc<Remote>, BTreeSet<MachineId>)> {
        let asked_of = |roster: &Roster| {
            producers_under(roster, self.parts.store.id(), prefix)
                .into_iter()
                .chain(roster.librarians())
                .collect()
        };
        loop {
            let asked: BTreeSet<_> = asked_of(&self.parts.store.roster());
            let roll =
                self.parts.checker.call_roll(&asked, demand).await.filter(|roll| !roll.answered.is_empty());
            let remote = Arc::new(
                Remote::new(self, roll.ok_or_else(|| Error::NotWhole(Doubt::Offline.into()))?, &asked).await,
            );
            if asked_of(remote.roster()) == asked {
                let producers = producers_under(remote.roster(), self.parts.store.id(), prefix);
                return Ok((remote, producers));
            }
        }
    }
}

impl Feed {
    /// Those that it is about.
    pub fn stations(&self) -> impl Iterator<Item = &StationName> {
        self.stations.keys()
    }

    /// False once the roster has changed, and so perhaps what is trusted or retracted.
    pub fn is_current(&self) -> bool {
        self.reader.parts.store.roster().heads() == self.remote.roster().heads()
    }

    /// A bookmark to which nothing that the station has now is news.
    pub async fn bookmark(&self, station: &StationName) -> Result<Bookmark> {
        let mut bookmark = Bookmark { has_skipped: true, ..Bookmark::default() };
        for &producer in &self.stations[station] {
            // Whichever of its runs turn out to be trusted, they are not news.
            let present = self.runs_of(producer).unwrap_or_else(|_| {
                self.remote.runs_of(producer).into_iter().filter(|run| !run.is_of_losses()).collect()
            });
            let outline = Outline::knowing(&*self.remote, producer, Vec::new(), Vec::new());
            let outline = self.beyond(outline, producer, &present).await;
            // If some are lost, the rest must still be followed.
            let (runs, twins) =
                outline.map_or_else(|_| (present.clone(), Vec::new()), |it| (it.runs(), it.twins));
            bookmark.runs.insert(producer, runs);
            bookmark.settled.insert(producer, (present, twins));
        }
        Ok(bookmark)
    }

    /// The next of the station's objects that are news, in the order of their log, but for any that are suspect.
    /// The bookmark moves past them. `None` if there is no more.
    pub async fn news(&self, station: &StationName, bookmark: &mut Bookmark) -> Result<Option<Vec<Arrived>>> {
        let mut outcome = Ok(None);
        for &producer in &self.stations[station] {
            match self.news_of(producer, bookmark).await {
                Ok(Some(news)) => return Ok(Some(news)),
                Ok(None) => {}
                // An old gateway must not hold up its replacement.
                Err(why) => outcome = Err(unfollowed(why)),
            }
        }
        outcome
    }

    /// Gives `visit` the station's objects that had not reached the archives by some time, and perhaps some that had just.
    pub async fn each_since(
        &self,
        station: &StationName,
        since_ns: u64,
        mut visit: impl FnMut(Arrived),
    ) -> Result<()> {
        for &producer in &self.stations[station] {
            let walk = async {
                let outline = Outline::knowing(&*self.remote, producer, Vec::new(), Vec::new());
                let (present, earlier) = (
                    self.runs_of(producer)?,
                    self.reader.parts.checker.held_before(&self.remote.roll, producer, since_ns).await,
                );
                let later = Vec::from_iter(
                    present.into_iter().filter(|it| earlier.gaps(&it.positions()).next().is_some()),
                );
                for run in self.beyond(outline, producer, &later).await?.runs() {
                    for mut positions in Vec::from_iter(earlier.gaps(&run.positions())) {
                        while !positions.is_empty() {
                            let step =
                                positions.start..positions.end.min(positions.start + 4 * STEP_POSITIONS);
                            positions.start = step.end;
                            let batches = self
                                .remote
                                .open(batches_at(&*self.remote, producer, run, step).await?)
                                .await?;
                            let objects = self.arrived(&batches, run.start).into_iter();
                            objects.filter(|it| !self.is_retracted(it)).for_each(&mut visit);
                        }
                    }
                }
                Ok(())
            };
            walk.await.map_err(unfollowed)?;
        }
        Ok(())
    }

    /// A range of its bytes, which must fit in memory.
    pub async fn read(&self, arrived: &Arrived, range: std::ops::Range<u64>) -> Result<Bytes> {
        self.reader
            .read_unlisted(&self.remote, &arrived.object, range, || self.runs_of(arrived.batch().producer))
            .await
    }

    fn is_retracted(&self, arrived: &Arrived) -> bool {
        let visibility = Visibility::judging(self.remote.roster().clone(), |_| false);
        visibility.is_id_retracted(arrived.id(), arrived.batch().producer, arrived.part)
    }

    /// What lies beyond the known runs. If some of that is not handed over, it is only what the archives still hold.
    async fn beyond<'a>(
        &'a self,
        known: Outline<'a>,
        producer: MachineId,
        runs: &[Run],
    ) -> Tried<Outline<'a>> {
        let held = self.held_runs_of(producer);
        match known.clone().with(runs).await {
            Err(NoShortcut::Unfetched) if !held.is_empty() => known.with(&held).await,
            outline => outline,
        }
    }

    /// They go round the batches that every archive has lost.
    fn held_runs_of(&self, producer: MachineId) -> Vec<Run> {
        let mut held = self.remote.held_runs_of(producer);
        held.retain(|run| !run.is_of_losses() && self.remote.roster().member(producer).is_some());
        held
    }

    /// Of a machine that is out, only what its removal trusts.
    fn runs_of(&self, producer: MachineId) -> Tried<Vec<Run>> {
        let mut runs =
            trusted_runs(self.remote.roster(), producer)?.unwrap_or_else(|| self.remote.runs_of(producer));
        runs.retain(|run| !run.is_of_losses());
        Ok(runs)
    }

    async fn news_of(&self, producer: MachineId, bookmark: &mut Bookmark) -> Tried<Option<Vec<Arrived>>> {
        let present = self.runs_of(producer)?;
        if present == bookmark.settled.entry(producer).or_default().0 {
            return Ok(None);
        }
        let held = self.held_runs_of(producer);
        let news = match self.news_on(producer, &present, bookmark).await {
            Err(NoShortcut::Unfetched) if !held.is_empty() => {
                bookmark.searched.note_detour();
                self.news_on(producer, &held, bookmark).await?
            }
            news => news?,
        };
        if news.is_none() {
            bookmark.settled.entry(producer).or_default().0 = present;
            bookmark.searched.note_news();
        }
        Ok(news)
    }

    async fn news_on(
        &self,
        producer: MachineId,
        runs: &[Run],
        bookmark: &mut Bookmark,
    ) -> Tried<Option<Vec<Arrived>>> {
        let (known, (_, twins)) =
            (bookmark.runs.entry(producer).or_default(), bookmark.settled.entry(producer).or_default());
        let outline =
            Outline::knowing(&*self.remote, producer, known.clone(), twins.clone()).with(runs).await?;
        // An earlier card's objects come first, since a later one may have saved their rows again.
        let Some((_, whole)) =
            outline.stretches.iter().map(|it| (it.first.era().map(|era| era.id), it.run)).min()
        else {
            *twins = outline.twins;
            return Ok(None);
        };
        let mut rest = whole;
        let batches =
            self.remote.open(take_first(&*self.remote, producer, &mut rest, STEP_POSITIONS).await?).await?;
        let taken = Run { end: rest.start, tip: rest.base.ok_or(NoShortcut::Unfetched)?, ..whole };
        // A courier's file, or a failover, may have objects again that have been passed in other batches.
        let mut passed = BTreeSet::new();
        for beside in known.clone() {
            let shared = beside.start.max(taken.start)..beside.end.min(taken.end);
            if !shared.is_empty() {
                let theirs = batches_at(&*self.remote, producer, beside, shared).await.unwrap_or_default();
                passed.extend(theirs.iter().flat_map(|batch| batch.items()).map(|item| item.id));
            }
        }
        *known = joined([&known[..], &[taken]].concat());
        let run_start =
            known.iter().filter(|run| run.positions().contains(&taken.start)).map(|run| run.start).max();
        let mut news = self.arrived(&batches, run_start.unwrap_or(taken.start));
        news.retain(|it| !passed.contains(&it.id()));
        Ok(Some(news))
    }

    fn arrived(&self, batches: &[OpenBatch], run_start: u64) -> Vec<Arrived> {
        let of_one = |open: &OpenBatch, it: Labelled| {
            let (producer, object) = (open.batch.producer(), open.locate(it));
            Arrived {
                name: open.arrival.station.name.full_name(&it.label.name),
                file: it.label.part.map_or(it.id, |part| ObjectId::of_file(producer, part.file)),
                offset: it.label.part.map_or(0, |part| part.offset),
                size: it.size,
                time_ns: object.time_ns,
                saved_ns: it.label.time_ns,
                card: (producer, open.batch.era().map(|era| era.id)),
                turn: Turn::News,
                part: it.label.part,
                object,
                run: Run { start: run_start, end: open.batch.end(), base: None, tip: open.batch.id() },
            }
        };
        batches.iter().flat_map(|open| open.objects().map(|it| of_one(open, it))).collect()
    }
}

pub(crate) fn unfollowed(why: NoShortcut) -> Error {
    if let NoShortcut::Failed(error) = why { error } else { Error::Unfollowed(why.to_string()) }
}

impl Arrived {
    /// The object's own id.
    pub fn id(&self) -> ObjectId {
        self.object.id
    }

    fn batch(&self) -> BatchRef {
        self.object.places[0].0
    }

    fn position(&self) -> u64 {
        self.batch().first + u64::from(self.object.places[0].1)
    }

    /// Where it ends in its file.
    pub fn end(&self) -> u64 {
        self.offset + self.size
    }

    /// Whether its gateway says that it begins with the rest of a row.
    pub fn begins_in_mid_row(&self) -> bool {
        self.offset > 0
            && self.part.and_then(|part| part.marks).is_some_and(|marks| marks.begins_in_mid_row())
    }

    /// Whether all of it has been given but its first row, which has [waited](Bookmark::wait).
    pub fn owes_only_first_row(&self) -> bool {
        matches!(self.turn, Turn::Waited(_))
    }

    /// Whether it has been news before, and was unreadable or retracted then.
    pub fn is_owed(&self) -> bool {
        self.turn == Turn::Owed
    }

    /// Whether its file was already longer when it was saved, so that it may end in the middle of a row.
    pub fn is_cut_short(&self) -> bool {
        self.part.is_some_and(|part| part.more_follows)
    }

    /// Where it begins and ends, if it is a part of a file that grows.
    pub fn joints(&self) -> Option<(Joint, Joint)> {
        let marks = self.part?.marks;
        Some((
            (self.file, self.offset, marks.map(|it| it.before)),
            (self.file, self.offset + self.size, marks.map(|it| it.after)),
        ))
    }
}

impl Bookmark {
    /// Whether it began with the rows that were then the last, and not with the first.
    pub fn has_skipped(&self) -> bool {
        self.has_skipped
    }
}

/// In hexadecimal.
impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = minicbor::to_vec((&self.runs, &self.owed)).expect("a Vec takes any write");
        minicbor::encode((self.debts.to_write(), self.has_skipped), &mut bytes)
            .expect("a Vec takes any write");
        minicbor::encode(&self.times, &mut bytes).expect("a Vec takes any write");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        f.write_str(&hex::encode(bytes))
    }
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = hex::decode(text).unwrap_or_default();
        let intact =
            bytes.split_last_chunk().filter(|(cbor, crc)| crc32fast::hash(cbor).to_le_bytes() == **crc);
        let (cbor, _) = intact.ok_or(Error::BadBookmark)?;
        let mut fields = minicbor::Decoder::new(cbor);
        let (runs, owed) = fields.decode().or(Err(Error::BadBookmark))?;
        let mut bookmark = Self { runs, owed, ..Self::default() };
        // An earlier release's ends there.
        if fields.position() < cbor.len() {
            (bookmark.debts, bookmark.has_skipped) = fields.decode().or(Err(Error::BadBookmark))?;
        }
        let has_times = fields.position() < cbor.len();
        bookmark.times =
            if has_times { fields.decode().or(Err(Error::BadBookmark))? } else { RowTimes::until_now() };
        let all = bookmark
            .runs
            .values()
            .flatten()
            .map(Run::positions)
            .chain(bookmark.owed.iter().map(|it| it.0.positions()));
        let is_possible = all.into_iter().all(|it| !it.is_empty() && it.end <= MAX_POSITION);
        if is_possible && bookmark.debts.are_possible() { Ok(bookmark) } else { Err(Error::BadBookmark) }
    }
}
