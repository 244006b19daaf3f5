//! What a name or an id reads as: one object, or the parts of an appended file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_seal::ObjectId;
use bytes::Bytes;
use futures_util::future::ready;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::catalog::Object;
use crate::fetch::object::Located;
use crate::resolve::layout::{Layout, fingerprint};
use crate::tasks::ahead;
use crate::{Error, Fingerprint, Reader, Result, Step, is_time_doubtful};

/// While too many reads are under way, one that has stalled holds two such pieces. Thousands may have.
const PIECE_BYTES: usize = 16 << 10;
const STALLED: Duration = Duration::from_millis(50);
const LEAST_TURN_BYTES: u64 = 64 << 10;
const MOST_TURN_BYTES: u64 = 1 << 20;

/// What to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// Exactly this object, even if it is old, suspect or retracted.
    Id(ObjectId),
    /// The latest trusted version under this full name, such as `gauge-7/2027/01/04.csv`.
    Name(String),
    /// One version of a full name, even a hidden one: that object, or the file up to the end of that part.
    Version(String, ObjectId),
}

impl From<&str> for Target {
    /// A full name has a slash, so it is never mistaken for an id.
    fn from(text: &str) -> Self {
        text.parse().map_or_else(|_| Self::Name(text.to_owned()), Self::Id)
    }
}

/// What is known of a file without reading it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    /// The full name.
    pub name: String,
    /// Of the object; for an appended file, of its last part.
    pub id: ObjectId,
    /// Of the plaintext.
    pub size: u64,
    /// Stands for its bytes.
    pub fingerprint: Fingerprint,
    /// When it was last written, by its producer's clock, which may be wrong: see [`Self::is_time_doubtful`].
    pub time_ns: u64,
    /// If its producer gave one.
    pub media_type: Option<String>,
    /// Whether it was saved through S3, so that [`Reader::attributes`] has more to say.
    pub has_attributes: bool,
    /// If it is a file that grew, the id by which all its parts are retracted at once.
    pub file: Option<ObjectId>,
    /// Whether it was put under a sound clock, with an old date that is no clock's first.
    pub is_put_when_old: bool,
}

impl Stat {
    /// Whether it is the empty object that an S3 client writes under the key `folder/`, only to show a folder.
    pub fn is_folder_marker(&self) -> bool {
        self.size == 0 && self.has_attributes && self.name.ends_with("/ ")
    }

    /// Whether its time cannot be right. A logger's card may be dated by any clock, but a file that was put may truly be old.
    pub fn is_time_doubtful(&self) -> bool {
        is_time_doubtful(self.time_ns) && !self.is_put_when_old
    }

    /// Of the file that ends with `latest`, if nothing before that is hidden.
    pub(crate) fn of(latest: &Object) -> Self {
        let Object { key, details, .. } = latest;
        let size = latest.part_end().unwrap_or(details.size);
        Self {
            name: key.name.clone(),
            id: key.id,
            size,
            fingerprint: fingerprint(key.id, size, &[]),
            time_ns: details.time_ns,
            media_type: details.media_type.clone(),
            has_attributes: details.has_attributes && details.part.is_none(),
            file: latest.file_id(),
            is_put_when_old: details.is_put_when_old(),
        }
    }
}

/// One version of a name, or one object. Later writes do not change it.
#[derive(Clone)]
pub struct File {
    reader: Reader,
    pub(crate) layout: Arc<Layout>,
}

impl File {
    /// Whether it may once have read without some of its parts, which were retracted then.
    pub fn may_have_been_cut(&self) -> bool {
        self.layout.was_ever_cut
    }

    /// Whether another disk has gone on with the same file in another way, which is listed too and has the same [`Stat::file`].
    pub fn is_branch(&self) -> bool {
        self.layout.is_branch
    }

    pub(crate) fn new(reader: &Reader, layout: Layout) -> Self {
        Self { reader: reader.clone(), layout: layout.into() }
    }

    /// The one that found it, which is at its station.
    pub(crate) fn reader(&self) -> &Reader {
        &self.reader
    }

    pub(crate) fn layout(&self) -> &Layout {
        &self.layout
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.stat().fingerprint == other.stat().fingerprint && self.layout.pieces == other.layout.pieces
    }

    /// Whether all of it is still in this machine's outbox.
    pub(crate) fn is_unsent(&self) -> bool {
        self.layout.is_unsent
    }

    /// Its name, size and time.
    pub fn stat(&self) -> &Stat {
        &self.layout.stat
    }

    /// The ranges of it that have not arrived, in order. A read that touches one fails.
    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        self.layout.gaps()
    }

    /// Whether this file had a fingerprint and a time that are wanted, when it was `size` bytes long.
    pub async fn has_ended_at(
        &self,
        size: u64,
        is_wanted: impl Fn(&Fingerprint, u64) -> bool,
    ) -> Result<bool> {
        Ok(self.version_ending_at(size, is_wanted).await?.is_some())
    }

    /// The same, and it gives the id that the file then had.
    pub async fn version_ending_at(
        &self,
        size: u64,
        is_wanted: impl Fn(&Fingerprint, u64) -> bool,
    ) -> Result<Option<ObjectId>> {
        let is_it = |part: &Located| is_wanted(&self.layout.fingerprint_at(part.id, size), part.time_ns);
        if let Some(part) = self.layout.part_ending_at(size, &self.reader).await?.filter(is_it) {
            return Ok(Some(part.id));
        }
        if let Some(part) = self.folded_part_ending_at(size).await?.filter(is_it) {
            return Ok(Some(part.id));
        }
        Ok(self.layout.empty_parts_at(size, &self.reader).await?.into_iter().find(is_it).map(|part| part.id))
    }

    async fn folded_part_ending_at(&self, size: u64) -> Result<Option<Located>> {
        if self.reader.view().is_none() {
            return Ok(None);
        }
        let index = self.layout.pieces.partition_point(|piece| piece.end() < size);
        let Some((object, _)) =
            self.layout.objects_at(index, &(size.saturating_sub(1)..size), &self.reader).await?.pop()
        else {
            return Ok(None);
        };
        self.reader.folded_part(&object, self.written_at(size - 1) + 1).await
    }

    /// Where its logger wrote the byte that is read at this offset. That is further on if parts before it are retracted.
    pub fn written_at(&self, offset: u64) -> u64 {
        self.layout.written_at(offset)
    }

    /// Starts to read a range, and fetches nothing beyond the chunks that hold it.
    pub fn read(&self, range: Range<u64>) -> Result<Contents> {
        // So that a range which cannot be read fails here, before any of it is sent.
        self.layout.pieces_within(&range)?;
        Ok(Contents(self.clone().stream(range)))
    }

    /// While too many reads are under way, it goes in turns. Each is for twice as much as its caller took in the last.
    fn stream(self, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let window = self.reader.parts.ranges.window().clone();
        if range.is_empty() || !window.is_crowded() {
            return self.stream_ahead(range);
        }
        let given_to = Arc::new(AtomicU64::new(range.start));
        let next = move |last_start: Option<u64>| {
            let (given_to, start) = (given_to.clone(), given_to.load(Relaxed));
            if start >= range.end {
                return ready(None);
            }
            // A turn gives nothing only if its task was ended, as when the node stops. That is not the file's end.
            if last_start == Some(start) {
                given_to.store(u64::MAX, Relaxed);
                return ready(Some((
                    stream::iter([Err(Error::Unreachable(self.stat().id))]).boxed(),
                    last_start,
                )));
            }
            if !window.is_crowded() {
                given_to.store(range.end, Relaxed);
                return ready(Some((self.clone().stream_ahead(start..range.end), Some(start))));
            }
            let end = range.end.min(
                start + (2 * (start - last_start.unwrap_or(start))).clamp(LEAST_TURN_BYTES, MOST_TURN_BYTES),
            );
            let (sender, mut pieces) = mpsc::channel(1);
            // It has a task of its own, since a caller that stalls would keep its turn.
            let mut turn =
                ahead(window.clone().in_turn(self.clone().hand_over(start..end, sender))).boxed().fuse();
            let pieces = stream::poll_fn(move |context| {
                _ = turn.poll_unpin(context);
                pieces.poll_recv(context)
            });
            let note = move |piece: &Result<Bytes>| match piece {
                Ok(bytes) => _ = given_to.fetch_add(bytes.len() as u64, Relaxed),
                Err(_) => given_to.store(u64::MAX, Relaxed),
            };
            ready(Some((pieces.inspect(note).boxed(), Some(start))))
        };
        stream::unfold(None, next).flatten().boxed()
    }

    /// Sends a range in small pieces. If its caller stalls, the rest is dropped, and will be fetched again.
    async fn hand_over(self, range: Range<u64>, caller: mpsc::Sender<Result<Bytes>>) {
        let mut fetched = self.stream_ahead(range);
        while let Some(bytes) = fetched.next().await {
            let pieces = match &bytes {
                Ok(bytes) => bytes.chunks(PIECE_BYTES),
                Err(_) => return drop(caller.send_timeout(bytes, STALLED).await),
            };
            for piece in pieces {
                if caller.send_timeout(Ok(Bytes::copy_from_slice(piece)), STALLED).await.is_err() {
                    return;
                }
            }
        }
    }

    fn stream_ahead(self, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let steps = self.reader.clone().read_many(stream::iter([((), Ok((self, vec![range])))]));
        steps.filter_map(|step| ready(if let Step::More(bytes) = step { Some(bytes) } else { None })).boxed()
    }

    /// The objects that hold some ranges, and which of their bytes, each with the reader that found it. It fails if
    /// one of the ranges touches a gap.
    pub(crate) fn objects_in(
        self,
        ranges: Vec<Range<u64>>,
    ) -> Result<impl Stream<Item = Result<(Reader, Located, Range<u64>)>>> {
        let reader = self.reader.clone();
        let mut wanted = Vec::new();
        for range in ranges {
            wanted.extend(self.layout.pieces_within(&range)?.map(|index| (index, range.clone())));
        }
        let objects = stream::iter(wanted).then(move |(index, range)| {
            let file = self.clone();
            async move { file.layout.objects_at(index, &range, &file.reader).await }
        });
        Ok(objects
            .map_ok(|objects| stream::iter(objects).map(Ok))
            .try_flatten()
            .map_ok(move |(object, range)| (reader.clone(), object, range)))
    }
}

/// Plaintext on its way, in order. Every byte has been checked against its object's id.
pub struct Contents(BoxStream<'static, Result<Bytes>>);

impl Contents {
    pub(crate) fn at_hand(bytes: Bytes) -> Self {
        Self(stream::iter([Ok(bytes)]).boxed())
    }

    /// The next bytes, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.0.try_next().await
    }

    /// Starts to fetch now, whether or not anyone is waiting.
    pub(crate) fn begun(self) -> Self {
        let first = ahead(self.0.into_future());
        Self(stream::once(first).flat_map(|(first, rest)| stream::iter(first).chain(rest)).boxed())
    }

    /// The same bytes, as a stream.
    pub fn into_stream(self) -> BoxStream<'static, Result<Bytes>> {
        self.0
    }
}
