//! Each new row of the files that match, in the order in which its station saved it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindmesh_frontends::watch::Compression;
use blindmesh_node::{
    Arrived, Bookmark, Chosen, Doubts, Feed, Joint, MissingPart, ObjectId, ReadError, Reader, StationName,
};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::sleep;

use super::compare::Compared;
use super::last::send_last_rows;
use super::packed::{self, NoMember};
use super::rows::{CHUNK_BYTES, Cutter, MAX_ROW_BYTES, NotRows, is_ending};
use super::sift::{Sifted, Sifter};
use super::{Place, Reply, Row, Tail};
use crate::local::{Caller, Output};
use crate::selection::Selection;

/// The archives' have-lists come unasked, and are looked at this often.
const PAUSE: Duration = Duration::from_millis(250);
/// The roll is called this often too, and a station that has failed is tried again.
const CALLS_APART: Duration = Duration::from_secs(10);
const RETRY_FACTOR: u32 = 30;
const STATIONS_AT_ONCE: usize = 128;
const OBJECTS_AT_ONCE: usize = 256;
/// What is remembered of files' ends only saves a fetch, and is forgotten when there is this much of it.
const MOST_ENDS: usize = 1 << 16;

struct Follower {
    selection: Arc<Selection>,
    sifter: Sifter,
    bookmarks: BTreeMap<String, Bookmark>,
    /// How far each file has been cut.
    ends: HashMap<Joint, Cutter>,
    /// How much of its file each object had given when it failed.
    broken_off: HashMap<ObjectId, u64>,
    /// What each station was last said to lack.
    losses: BTreeMap<StationName, Doubts>,
    /// The last rows that were sent at the start, which may be news too.
    sent: HashMap<ObjectId, Range<u64>>,
    /// The stations that have failed since the last roll call.
    failed: BTreeSet<StationName>,
    /// The warnings since the last roll call, and since the one before.
    said: [BTreeSet<String>; 2],
    /// When the objects that were put off are next tried.
    retry_at: Instant,
}

/// What one look at a station has found.
enum Found {
    News(Sifted),
    /// With what the station lacks, if that may have changed.
    NoNews(Option<Doubts>),
}

/// An object whose rows are to be sent.
struct Due<'a> {
    station: &'a StationName,
    object: Arrived,
    /// Its bytes, if they are at hand.
    kept: Option<Bytes>,
}

/// What has kept some of an object's rows from being sent. The bookmark must hear of it.
enum Unsent {
    All(ReadError),
    FirstRow(MissingPart),
}

/// What cuts an object's bytes, if the start of its first row can be had.
type Lead = Result<Cutter, MissingPart>;

pub async fn follow(
    tail: &Tail,
    reader: &Reader,
    folder: &Path,
    Caller { input, output, .. }: &mut Caller,
) -> Result<()> {
    let (bookmarks, ends, broken_off, losses, sent, failed, said) = Default::default();
    let selection = Arc::new(Selection::new(&tail.pattern, tail.period)?);
    let mut follower = Follower {
        sifter: Sifter::new(selection.clone(), folder.to_owned()),
        selection,
        bookmarks,
        ends,
        broken_off,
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
        for (station, bookmark) in &mut self.bookmarks {
            bookmark.times.add_until(sent.latest.get(station).copied().flatten());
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
        let (mut objects, mut moved, mut compared) = (Vec::new(), BTreeMap::new(), HashMap::new());
        for (station, (news, bookmark)) in stations.iter().zip(futures_util::future::join_all(asked).await) {
            match news {
                Ok(Found::News(Sifted { objects: news, compared: its, warnings, mut kept, .. })) => {
                    let due = |object: Arrived| Due { station, kept: kept.remove(&object.id()), object };
                    objects.extend(news.into_iter().map(due));
                    compared.insert(station, its);
                    moved.insert(station, bookmark);
                    for warning in warnings {
                        self.warn(warning, output).await?;
                    }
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
        for (index, unsent) in self.send_rows(feed, &objects, compared, output).await? {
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
        let Chosen { objects, lacking, stranger } = match news {
            Some(news) => {
                feed.choose((station, bookmark), news, &|name| self.selection.has_name(name)).await?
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
        let mut sifted = self.sifter.sift(feed, (station, bookmark), objects).await?;
        sifted.warnings.extend(lacking.iter().map(lack).chain(stranger.map(|name| {
            format!(
                "A new card has found files that are not followed, such as {name}. If a followed log was moved to one \
                 of those meanwhile, its last rows are not printed. `get` reads them."
            )
        })));
        Ok(Found::News(sifted))
    }

    /// Returns those that were not sent whole, each by its index.
    async fn send_rows(
        &mut self,
        feed: &Feed,
        objects: &[Due<'_>],
        mut compared: HashMap<&StationName, Compared>,
        output: &mut Output,
    ) -> Result<Vec<(usize, Unsent)>> {
        if self.ends.len() > MOST_ENDS {
            self.ends.clear();
        }
        let (mut coming, mut starts) = (HashSet::new(), Vec::new());
        for due @ Due { object, .. } in objects {
            let is_known = object
                .joints()
                .is_some_and(|(start, _)| self.ends.contains_key(&start) || coming.contains(&start));
            coming.extend(object.joints().map(|(_, end)| end));
            starts.push(start_of(feed, due, is_known));
        }
        let mut starts = stream::iter(starts).buffered(OBJECTS_AT_ONCE);
        let mut unsent = Vec::new();
        for (index, Due { station, object, .. }) in objects.iter().enumerate() {
            let start = starts.next().await.expect("each object has one");
            let compared = compared.get_mut(station).expect("its station had news");
            let outcome = match start {
                _ if compared.has_given(object, &(object.offset..object.end())) => continue,
                Ok((chunk, lead)) => match packed::compression_shown(object, &chunk) {
                    Some(how) => self.send_packed_rows(feed, (object, compared), how, output).await,
                    None => self.send_rows_of(feed, (object, compared), chunk, lead, output).await,
                },
                Err(error) => Err(error.into()),
            };
            match outcome {
                Ok(None) => compared.note_given(object),
                Ok(Some(lack)) => unsent.push((index, Unsent::FirstRow(lack))),
                Err(error) => unsent.push((index, Unsent::All(error.downcast()?))),
            }
        }
        Ok(unsent)
    }

    /// Returns what its first row lacks.
    async fn send_rows_of(
        &mut self,
        feed: &Feed,
        (object, compared): (&Arrived, &mut Compared),
        mut chunk: Bytes,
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
        let (mut read, mut first_noise) = (0, None);
        let given_until = self.broken_off.get(&object.id()).copied().unwrap_or(0);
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
                    || line.bytes.end <= given_until
                    || self
                        .sent
                        .get(&object.file)
                        .is_some_and(|sent| sent.start <= line.bytes.start && object.end() <= sent.end);
                if was_sent
                    || compared.has_given(object, &line.bytes)
                    || compared.leaves_out(object, line.text())
                {
                    continue;
                }
                match line.to_row(&object.name, object.file) {
                    Some(row) => output.message(&Reply::Row(row)).await?,
                    None => first_noise = first_noise.or(Some(line.bytes.start)),
                }
            }
            if read >= object.size {
                break;
            }
            self.broken_off.insert(object.id(), given_until.max(object.offset + read));
            chunk = feed.read(object, read..object.size.min(read + CHUNK_BYTES)).await?;
        }
        self.broken_off.remove(&object.id());
        if let Some(offset) = first_noise {
            self.warn(NotRows::words_of_lines(&object.name, offset), output).await?;
        }
        if let Some((_, end)) = object.joints().filter(|_| !cutter.is_in_mid_row()) {
            self.ends.insert(end, cutter);
        }
        Ok(lack)
    }

    /// Sends all the rows that a part of a compressed file completes, or none. Returns what it lacks for that.
    async fn send_packed_rows(
        &mut self,
        feed: &Feed,
        (object, compared): (&Arrived, &mut Compared),
        how: Compression,
        output: &mut Output,
    ) -> Result<Option<MissingPart>> {
        let name = &object.name;
        let unpacked = async {
            if object.is_cut_short() {
                return Err(NoMember::NotYet);
            }
            let member = packed::unpack(feed, object, how).await?;
            Ok((member.lead(feed, how).await?, member))
        };
        let ((first_id, first_offset, lead), member) = match unpacked.await {
            Ok(unpacked) => unpacked,
            Err(NoMember::NotYet) => return Ok(None),
            Err(NoMember::NotWhole) => {
                let said = format!(
                    "{name} was not unpacked, since it is unfinished, damaged or very long. Any rows that it has are printed \
                     only if a later part finishes it. `get` reads it."
                );
                return self.warn(said, output).await.map(|()| None);
            }
            Err(NoMember::Lacks(part)) => return Ok(Some(part)),
            Err(NoMember::NotRows) => return self.warn(NotRows::words(name), output).await.map(|()| None),
            Err(NoMember::Unread(error)) => return Err(error.into()),
        };
        let (mut cutter, mut first_noise) = (Cutter::at(0, false), None);
        let chunks = member.text.chunks(blindmesh_seal::saturating_usize(CHUNK_BYTES));
        let (last, lead_bytes) = (chunks.len(), lead.len() as u64);
        for (at, chunk) in [&lead[..]].into_iter().chain(chunks).enumerate() {
            let Ok(mut lines) = cutter.cut(chunk) else {
                return self.warn(NotRows::words(name), output).await.map(|()| None);
            };
            lines.extend(cutter.unended().filter(|_| at == last));
            for line in lines.into_iter().filter(|it| !compared.leaves_out(object, it.text())) {
                let own = line.bytes.start.checked_sub(lead_bytes).map(|offset| (member.id, offset));
                let (file, offset) = own.unwrap_or((first_id, first_offset));
                match line.to_row(name, file) {
                    Some(row) => output.message(&Reply::Row(Row { offset, ..row })).await?,
                    None => first_noise = first_noise.or(Some(offset)),
                }
            }
        }
        if let Some(offset) = first_noise {
            self.warn(NotRows::words_of_lines(name, offset), output).await?;
        }
        Ok(None)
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
    Due { object, kept, .. }: &Due<'_>,
    is_known: bool,
) -> Result<(Bytes, Option<Lead>), ReadError> {
    let chunk = match kept {
        Some(bytes) => bytes.clone(),
        None => Bytes::copy_from_slice(&feed.read(object, 0..object.size.min(CHUNK_BYTES)).await?),
    };
    let needs_lead = !is_known && packed::compression_shown(object, &chunk).is_none();
    Ok((chunk, if needs_lead { Some(lead_of(feed, object).await) } else { None }))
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
