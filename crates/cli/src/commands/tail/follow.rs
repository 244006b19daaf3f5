//! Each new row of the files that match, in the order in which its station saved it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::BuildHasher;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindmesh_frontends::watch::Compression;
use blindmesh_node::{
    Arrived, Bookmark, Chosen, Doubt, Doubts, Feed, Flaw, Joint, MissingPart, ObjectId, ReadError, Reader,
    SavedAgain, StationName,
};
use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::sleep;

use super::last::send_last_rows;
use super::packed::{self, Heads, Printed, Unpacked};
use super::rows::{Cutter, MAX_ROW_BYTES, NotRows, is_ending};
use super::{Place, Reply, Tail};
use crate::local::{Caller, Output};
use crate::selection::Selection;

/// The archives' have-lists come unasked, and are looked at this often.
const PAUSE: Duration = Duration::from_millis(250);
/// The roll is called this often too, and a station that has failed is tried again.
const CALLS_APART: Duration = Duration::from_secs(10);
const RETRY_FACTOR: u32 = 30;
const STATIONS_AT_ONCE: usize = 128;
const OBJECTS_AT_ONCE: usize = 256;
/// An object is read this much at a time.
const CHUNK_BYTES: u64 = 128 << 10;
/// What is remembered of files' ends only saves a fetch, and is forgotten when there is this much of it.
const MOST_ENDS: usize = 1 << 16;
/// At least so many of the last rows are known again, in 5 MB.
const KNOWN_ROWS: usize = 200_000;

struct Follower {
    reader: Reader,
    selection: Selection,
    heads: Heads,
    printed: Printed,
    bookmarks: BTreeMap<String, Bookmark>,
    /// How far each file has been cut.
    ends: HashMap<Joint, Cutter>,
    /// Those of the ends at which a part may begin that repeats earlier rows.
    repeating: HashSet<Joint>,
    /// What each station was last said to lack.
    losses: BTreeMap<StationName, Doubts>,
    /// The last rows that were sent at the start, which may be news too.
    sent: HashMap<ObjectId, Range<u64>>,
    known: KnownRows,
    /// The stations that have failed since the last roll call.
    failed: BTreeSet<StationName>,
    /// The warnings since the last roll call, and since the one before.
    said: [BTreeSet<String>; 2],
    /// When the objects that were put off are next tried.
    retry_at: Instant,
}

/// The rows that have been sent. A gateway saves a whole file again if the archives lose a part, which then cannot be compared.
#[derive(Default)]
struct KnownRows {
    hasher: std::hash::RandomState,
    /// The later ones, and those before.
    hashes: [HashSet<u64>; 2],
}

impl KnownRows {
    /// Whether it is the first time that this file has had this row at this offset. A row is new again once it is ended.
    fn is_new(&mut self, file: ObjectId, offset: u64, text: impl std::hash::Hash) -> bool {
        if self.hashes[0].len() >= KNOWN_ROWS {
            self.hashes = [HashSet::new(), mem::take(&mut self.hashes[0])];
        }
        let hash = self.hasher.hash_one((file, offset, text));
        !self.hashes[1].contains(&hash) && self.hashes[0].insert(hash)
    }
}

/// What one look at a station has found.
enum Found {
    /// The objects that match, and the warnings about them.
    News(Vec<Arrived>, SavedAgain, Vec<String>),
    /// With what the station lacks, if that may have changed.
    NoNews(Option<Doubts>),
}

/// An object whose rows are to be sent.
struct Due<'a> {
    station: &'a StationName,
    object: Arrived,
    saved_again: Arc<SavedAgain>,
}

/// What has kept some of an object's rows from being sent. The bookmark must hear of it.
enum Unsent {
    All(ReadError),
    FirstRow(MissingPart),
    /// It is a compressed copy of this log, and has rows that the log may be about to give.
    BesideLog(ObjectId),
}

/// What cuts an object's bytes, if the start of its first row can be had.
type Lead = Result<Cutter, MissingPart>;

pub async fn follow(tail: &Tail, reader: &Reader, Caller { input, output, .. }: &mut Caller) -> Result<()> {
    let (bookmarks, ends, repeating, losses, sent, failed, said) = Default::default();
    let mut follower = Follower {
        reader: reader.clone(),
        heads: Heads::default(),
        printed: Printed::default(),
        known: KnownRows::default(),
        selection: Selection::new(&tail.pattern, tail.period)?,
        bookmarks,
        ends,
        repeating,
        losses,
        sent,
        failed,
        said,
        retry_at: Instant::now(),
    };
    while let Some(Place { station, bookmark }) = input.message::<Option<Place>>().await?.flatten() {
        let bookmark: Bookmark = bookmark
            .parse()
            .with_context(|| format!("cannot go on with {station}. To begin again, add --afresh"))?;
        if !(tail.all && bookmark.has_skipped()) {
            follower.bookmarks.insert(station, bookmark);
        }
    }
    if follower.bookmarks.is_empty() && !tail.all {
        follower.begin(tail, reader, output).await?;
    }
    loop {
        follower.said = [BTreeSet::new(), mem::take(&mut follower.said[0])];
        follower.failed.clear();
        match reader.feed(follower.selection.start()).await {
            Ok((feed, doubts)) => {
                follower.warn(doubts.to_string(), output).await?;
                follower.follow_for_a_while(&feed, output).await?;
            }
            Err(ReadError::NotWhole(doubts)) => {
                follower.warn(doubts.to_string(), output).await?;
                output.flush().await?;
                sleep(4 * PAUSE).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

impl Follower {
    /// The bookmarks are taken before the last rows are read, so that no row falls between the two.
    async fn begin(&mut self, tail: &Tail, reader: &Reader, output: &mut Output) -> Result<()> {
        let feed = &reader.feed(self.selection.start()).await?.0;
        let take = |station: StationName| {
            async move { (station.as_str().to_owned(), feed.bookmark(&station).await) }.boxed()
        };
        let mut taken = stream::iter(Vec::from_iter(self.stations(feed).into_iter().map(take)))
            .buffer_unordered(STATIONS_AT_ONCE);
        while let Some((station, bookmark)) = taken.next().await {
            self.bookmarks.insert(station, bookmark?);
        }
        // Even a follower that has no station yet must know, after a restart, that it has begun.
        if self.bookmarks.is_empty() {
            self.bookmarks.insert(String::new(), Bookmark::default());
        }
        let sent = send_last_rows(tail, reader, output).await?;
        self.sent = sent.bytes;
        if let Err(error) = sent.verdict {
            self.warn(error.to_string(), output).await?;
        }
        for (station, bookmark) in &self.bookmarks {
            output
                .message(&Reply::Bookmark(Place { station: station.clone(), bookmark: bookmark.to_string() }))
                .await?;
        }
        Ok(())
    }

    async fn follow_for_a_while(&mut self, feed: &Feed, output: &mut Output) -> Result<()> {
        let called_at = Instant::now();
        if self.retry_at <= called_at {
            for stations in self.stations(feed).chunks(STATIONS_AT_ONCE) {
                self.send_news(feed, stations, true, output).await?;
            }
            // What is lost for good takes long to fail, and must not hold up new rows each time.
            self.retry_at = called_at + called_at.elapsed() * RETRY_FACTOR;
        }
        let called_at = Instant::now();
        while called_at.elapsed() < CALLS_APART && feed.is_current() {
            let mut has_news = false;
            for stations in self.stations(feed).chunks(STATIONS_AT_ONCE) {
                has_news |= self.send_news(feed, stations, false, output).await?;
            }
            output.message(&Reply::Passed).await?;
            output.flush().await?;
            if !has_news {
                self.sent.clear();
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    fn stations(&self, feed: &Feed) -> Vec<StationName> {
        self.selection.stations_among(feed.stations().filter(|it| !self.failed.contains(it)).cloned())
    }

    /// Returns whether there were any. A station with no bookmark has joined since the start, so all that it has is news.
    async fn send_news(
        &mut self,
        feed: &Feed,
        stations: &[StationName],
        is_retry: bool,
        output: &mut Output,
    ) -> Result<bool> {
        let mut asked = Vec::new();
        for station in stations {
            let (mut bookmark, this) =
                (self.bookmarks.get(station.as_str()).cloned().unwrap_or_default(), &*self);
            asked.push(async move { (this.look(feed, station, &mut bookmark, is_retry).await, bookmark) });
        }
        let (mut objects, mut moved) = (Vec::new(), BTreeMap::new());
        for (station, (news, bookmark)) in stations.iter().zip(futures_util::future::join_all(asked).await) {
            match news {
                Ok(Found::News(news, saved_again, warnings)) => {
                    let saved_again = Arc::new(saved_again);
                    objects.extend(news.into_iter().map(|object| Due {
                        station,
                        object,
                        saved_again: saved_again.clone(),
                    }));
                    moved.insert(station, bookmark);
                    self.warn(warnings.join("\n"), output).await?;
                }
                Ok(Found::NoNews(losses)) => {
                    self.bookmarks.insert(station.as_str().to_owned(), bookmark);
                    if let Some(losses) = losses {
                        self.warn_of_losses(station, losses, output).await?;
                    }
                }
                Err(error) => self.fail(station, &error, output).await?,
            }
        }
        for (index, unsent) in self.send_rows(feed, &objects, output).await? {
            let Due { station, object, .. } = &objects[index];
            let bookmark = moved.get_mut(station).expect("its station had news");
            let error = match unsent {
                Unsent::All(error) => error,
                Unsent::FirstRow(lack) => {
                    bookmark.wait(object, lack);
                    self.warn(format!("A row of {} waits for its start to arrive.", object.name), output)
                        .await?;
                    continue;
                }
                Unsent::BesideLog(log) if bookmark.hold(object, log) || bookmark.put_off(object) => continue,
                Unsent::BesideLog(_) => ReadError::Unfollowed("too many of its rows are waiting".to_owned()),
            };
            match error {
                ReadError::Hidden(_) => {
                    feed.withhold(bookmark, object);
                    self.warn(format!("Some rows of {} were left out: {error}", object.name), output).await?
                }
                // Waiting would not mend these.
                ReadError::Garbage(_) | ReadError::BadDelta(_) => {
                    self.warn(format!("Some rows of {} were left out: {error}", object.name), output).await?
                }
                _ if bookmark.put_off(object) => {
                    self.warn(format!("Some rows of {} will be tried again: {error}", object.name), output)
                        .await?
                }
                _ => self.fail(station, &error, output).await?,
            }
        }
        moved.retain(|station, _| !self.failed.contains(station));
        for (station, bookmark) in &moved {
            let place = Place { station: station.as_str().to_owned(), bookmark: bookmark.to_string() };
            self.bookmarks.insert(place.station.clone(), bookmark.clone());
            output.message(&Reply::Bookmark(place)).await?;
        }
        Ok(!moved.is_empty())
    }

    async fn look(
        &self,
        feed: &Feed,
        station: &StationName,
        bookmark: &mut Bookmark,
        is_retry: bool,
    ) -> Result<Found, ReadError> {
        let news = if is_retry { feed.owed(bookmark).await } else { feed.news(station, bookmark).await? };
        let is_a_last_end = |joint: &Joint| self.ends.contains_key(joint) && !self.repeating.contains(joint);
        let Chosen { objects, lacking, mut saved_again } = match news {
            Some(news) => {
                feed.choose((station, bookmark), news, &|name| self.selection.has_name(name), is_a_last_end)
                    .await?
            }
            None if is_retry => return Ok(Found::NoNews(None)),
            None => return Ok(Found::NoNews(feed.losses(station, bookmark).await?)),
        };
        let lack = |name| {
            format!(
                "A file was moved to {name}, and not all its earlier rows were found. They will be printed if they \
                 arrive. `get` reads any that came long ago."
            )
        };
        let mut warnings = Vec::from_iter(
            lacking.iter().map(lack).chain(saved_again.doubts.iter().map(ToString::to_string)),
        );
        match feed.returns_among(station, &objects).await {
            Ok(returns) => warnings.extend(returns.iter().map(ToString::to_string)),
            Err(error) => {
                warnings.push(format!("A new file of {station} was not searched for retracted rows: {error}"))
            }
        }
        if objects.iter().any(|it| packed::compression_of(it).is_some()) {
            saved_again.given_lately = bookmark.given_lately();
        }
        if !objects.is_empty() {
            match feed.retracted_rows(station, bookmark).await {
                Ok(rows) => saved_again.retracted = rows,
                Err(error) => warnings
                    .push(format!("New rows of {station} were not compared with retracted ones: {error}")),
            }
        }
        Ok(Found::News(objects, saved_again, warnings))
    }

    /// Returns those that were not sent whole, each by its index.
    async fn send_rows(
        &mut self,
        feed: &Feed,
        objects: &[Due<'_>],
        output: &mut Output,
    ) -> Result<Vec<(usize, Unsent)>> {
        if self.ends.len() > MOST_ENDS {
            self.ends.clear();
            self.repeating.clear();
        }
        self.heads.forget_listing();
        let (mut coming, mut starts) = (HashSet::new(), Vec::new());
        for Due { object, .. } in objects {
            let is_known = object
                .joints()
                .is_some_and(|(start, _)| self.ends.contains_key(&start) || coming.contains(&start));
            coming.extend(object.joints().map(|(_, end)| end));
            starts.push(start_of(feed, object, is_known || packed::compression_of(object).is_some()));
        }
        let mut starts = stream::iter(starts).buffered(OBJECTS_AT_ONCE);
        let mut unsent = Vec::new();
        for (index, due) in objects.iter().enumerate() {
            let start = starts.next().await.expect("each object has one");
            let outcome = match (packed::compression_of(&due.object), start) {
                (Some(how), _) => self.send_packed_rows(feed, due, how, output).await,
                (None, Ok((chunk, lead))) => {
                    self.send_rows_of(feed, due, chunk, lead, output).await.map(|it| it.map(Unsent::FirstRow))
                }
                (None, Err(error)) => Err(error.into()),
            };
            match outcome {
                Ok(rest) => unsent.extend(rest.map(|rest| (index, rest))),
                Err(error) => unsent.push((index, Unsent::All(error.downcast()?))),
            }
        }
        Ok(unsent)
    }

    /// Returns what its first row lacks.
    async fn send_rows_of(
        &mut self,
        feed: &Feed,
        Due { object, saved_again, .. }: &Due<'_>,
        mut chunk: Vec<u8>,
        lead: Option<Lead>,
        output: &mut Output,
    ) -> Result<Option<MissingPart>> {
        let known = object.joints().and_then(|(start, _)| self.ends.get(&start)).cloned();
        let lead = match known.map(Ok).or(lead) {
            Some(lead) => lead,
            // The part before it was coming, and has failed.
            None => lead_of(feed, object).await,
        };
        let lack = lead.as_ref().err().copied();
        let mut cutter = lead.unwrap_or_else(|_| Cutter::at(object.offset, true));
        let (mut read, mut first_noise, was_printed) = (0, None, self.printed.has(object, feed).await);
        loop {
            read += chunk.len() as u64;
            let Ok(mut lines) = cutter.cut(&chunk) else {
                self.warn(NotRows::words(&object.name), output).await?;
                cutter = Cutter::at(object.end(), false);
                break;
            };
            lines.extend(cutter.unended().filter(|_| read == object.size && !object.is_cut_short()));
            for line in lines {
                let was_sent = object.owes_only_first_row() && object.offset <= line.bytes.start
                    || self
                        .sent
                        .get(&object.file)
                        .is_some_and(|sent| sent.start <= line.bytes.start && object.end() <= sent.end);
                let is_due = !was_sent && !was_printed && !saved_again.has(object, line.bytes.clone());
                let Some(row) = line.to_row(&object.name, object.file) else {
                    first_noise = first_noise.or(is_due.then_some(line.bytes.start));
                    continue;
                };
                if is_due && self.known.is_new(object.file, line.bytes.start, (line.text(), row.ended)) {
                    self.warn_if_retracted(&object.name, line.text(), saved_again, output).await?;
                    output.message(&Reply::Row(row)).await?;
                }
            }
            if read >= object.size {
                break;
            }
            chunk = feed.read(object, read..object.size.min(read + CHUNK_BYTES)).await?.into();
        }
        if let Some(offset) = first_noise {
            self.warn(NotRows::words_of_lines(&object.name, offset), output).await?;
        }
        if let Some((start, end)) = object.joints().filter(|_| !cutter.is_in_mid_row()) {
            self.ends.insert(end, cutter);
            // Only a copy of its card would go on from its start a second time.
            self.repeating.insert(start);
            self.repeating.extend(saved_again.may_go_on(object).then_some(end));
        }
        Ok(lack)
    }

    /// Sends all the rows that a part of a compressed file completes, or none.
    async fn send_packed_rows(
        &mut self,
        feed: &Feed,
        Due { station, object, saved_again }: &Due<'_>,
        how: Compression,
        output: &mut Output,
    ) -> Result<Option<Unsent>> {
        let name = &object.name;
        if saved_again.has(object, object.offset..object.end()) {
            return Ok(None);
        }
        let (file, text) = match packed::unpack(feed, object, how).await? {
            Unpacked::Text(file, text) => (file, text),
            Unpacked::NotYet => return Ok(None),
            Unpacked::NotWhole => {
                let said = format!(
                    "{name} was not unpacked, since it is unfinished, damaged or very long. Any rows that it has are printed \
                     only if a later part finishes it. `get` reads it."
                );
                return self.warn(said, output).await.map(|()| None);
            }
            Unpacked::Lacks(part) => return Ok(Some(Unsent::FirstRow(part))),
            Unpacked::NotRows => return self.warn(NotRows::words(name), output).await.map(|()| None),
        };
        let repeats = self
            .heads
            .repeats_in(
                &text,
                (station, object, &saved_again.given_lately),
                &self.selection,
                (&self.reader, feed),
            )
            .await?;
        if let Some(log) = repeats.iter().find_map(|it| it.may_grow).filter(|_| !object.was_put_off()) {
            return Ok(Some(Unsent::BesideLog(log)));
        }
        let (mut cutter, mut read, mut first_noise) = (Cutter::at(0, false), 0, None);
        for chunk in text.chunks(blindmesh_seal::saturating_usize(CHUNK_BYTES)) {
            read += chunk.len();
            let Ok(mut lines) = cutter.cut(chunk) else {
                return self.warn(NotRows::words(name), output).await.map(|()| None);
            };
            lines.extend(cutter.unended().filter(|_| read == text.len()));
            for line in lines {
                let start = blindmesh_seal::saturating_usize(line.bytes.start);
                let next = repeats.get(repeats.partition_point(|it| it.bytes.end <= start));
                if next.is_some_and(|it| it.bytes.contains(&start)) {
                    continue;
                }
                let Some(row) = line.to_row(name, file) else {
                    first_noise = first_noise.or(Some(line.bytes.start));
                    continue;
                };
                if saved_again.retracted.part_with(line.text()).is_some() {
                    self.warn(
                        format!("Some rows of {name} were left out, since they equal retracted ones."),
                        output,
                    )
                    .await?;
                } else {
                    output.message(&Reply::Row(row)).await?;
                }
            }
        }
        if repeats.is_empty() {
            self.printed.note(name, &text);
        }
        for other in repeats.iter().map(|it| &it.name) {
            self.warn(
                format!("{name} has rows that {other} has too. They are printed only as that file's."),
                output,
            )
            .await?;
        }
        if let Some(offset) = first_noise {
            self.warn(NotRows::words_of_lines(name, offset), output).await?;
        }
        Ok(None)
    }

    async fn warn_if_retracted(
        &mut self,
        name: &str,
        row: &[u8],
        saved_again: &SavedAgain,
        output: &mut Output,
    ) -> Result<()> {
        let Some(part) = saved_again.retracted.part_with(row) else { return Ok(()) };
        self.warn(
            Doubt::Flaw(name.to_owned(), Flaw::CopyOfRetracted(part, blindmesh_node::Likeness::DatedRows))
                .to_string(),
            output,
        )
        .await
    }

    /// Says each loss once.
    async fn warn_of_losses(
        &mut self,
        station: &StationName,
        losses: Doubts,
        output: &mut Output,
    ) -> Result<()> {
        let said = self.losses.insert(station.clone(), losses.clone()).unwrap_or_default();
        output.warn(&losses.only(|loss| !said.iter().any(|it| it == loss)).to_string()).await
    }

    /// Its bookmark stays where it was.
    async fn fail(&mut self, station: &StationName, error: &ReadError, output: &mut Output) -> Result<()> {
        self.failed.insert(station.clone());
        self.warn(format!("{station} will be tried again: {error}"), output).await
    }

    /// Says each thing once, for as long as it stays true.
    async fn warn(&mut self, text: String, output: &mut Output) -> Result<()> {
        let is_new = self.said[0].insert(text.clone()) && !self.said[1].contains(&text);
        if is_new { output.warn(&text).await } else { Ok(()) }
    }
}

/// An object's first chunk, and its lead unless that `is_known`.
async fn start_of(
    feed: &Feed,
    object: &Arrived,
    is_known: bool,
) -> Result<(Vec<u8>, Option<Lead>), ReadError> {
    let chunk = feed.read(object, 0..object.size.min(CHUNK_BYTES)).await?.into();
    Ok((chunk, if is_known { None } else { Some(lead_of(feed, object).await) }))
}

/// Reads the earlier parts of an object's file, back to the start of its first row.
async fn lead_of(feed: &Feed, object: &Arrived) -> Lead {
    let (mut bytes, mut later) = (Vec::new(), object.clone());
    while later.offset > 0 && bytes.len() < MAX_ROW_BYTES && !bytes.iter().any(is_ending) {
        match end_before(feed, &later).await {
            Ok(Some((earlier, end))) => (later, bytes) = (earlier, [end, bytes].concat()),
            _ if !later.begins_in_mid_row() => break,
            failure => return Err(MissingPart { end: later.offset, may_have_arrived: failure.is_err() }),
        }
    }
    let mut cutter = Cutter::at(object.offset - bytes.len() as u64, false);
    Ok(match cutter.cut(&bytes) {
        Ok(_) => cutter,
        Err(NotRows) => Cutter::at(object.offset, !bytes.last().is_some_and(is_ending)),
    })
}

/// The part before this one, and its last bytes.
async fn end_before(feed: &Feed, later: &Arrived) -> Result<Option<(Arrived, Vec<u8>)>, ReadError> {
    let Some(earlier) = feed.before(later).await? else { return Ok(None) };
    let end = feed.read(&earlier, earlier.size.saturating_sub(MAX_ROW_BYTES as u64)..earlier.size).await?;
    Ok(Some((earlier, end.into())))
}
