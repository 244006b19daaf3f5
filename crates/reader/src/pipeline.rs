//! From objects to plaintext, with as much on its way as the link can carry.
//!
//! Three stages each work ahead of the next: opening an object and planning its slices, fetching and decrypting those, and
//! unpacking. Many files can go through together, so that small ones do not each wait for a round trip.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindmesh_seal::ObjectId;
use bytes::Bytes;
use futures_util::future::{Either, ready};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};

use crate::object::{Located, Opened};
use crate::slices::{Joiner, Portion, Slice, plannable};
use crate::tasks::{ahead, blocking};
use crate::window::read_ahead;
use crate::{Error, File, Reader, Result};

/// What an object or a slice counts for in the window beside its bytes: about the memory that it takes.
const OVERHEAD_BYTES: u64 = 12 << 10;
/// However large they are, objects count for no more than this until they are open.
const OPENING_BYTES: u64 = 64 << 10;
/// Less than this is decrypted, or unpacked, in less time than it takes to hand it to another thread.
const BRIEF_BYTES: u64 = 16 << 10;
const BLOCKS_AT_ONCE: usize = 16;

/// One step of reading several files.
pub enum Step<M, T = Result<Bytes>> {
    /// The next file begins, and this is what it was given with.
    Begin(M),
    /// More of that file. Nothing more of it follows an error.
    More(T),
}

/// Set once a file has failed, so that the rest of it is not tried.
type Failed = Arc<AtomicBool>;

type Planned = Result<(Arc<Opened>, Slice)>;

impl<M, T> Step<M, T> {
    fn map<U>(self, change: impl FnOnce(T) -> U) -> Step<M, U> {
        match self {
            Self::Begin(mark) => Step::Begin(mark),
            Self::More(more) => Step::More(change(more)),
        }
    }
}

impl<M, F: Future> Step<M, (u64, F)> {
    /// Its size in the window, and what it will be once its work is done.
    fn when_done(self) -> (u64, impl Future<Output = Step<M, F::Output>>) {
        match self {
            Self::Begin(mark) => (1, Either::Left(ready(Step::Begin(mark)))),
            Self::More((size, work)) => (size + OVERHEAD_BYTES, Either::Right(work.map(Step::More))),
        }
    }
}

impl<M, S: Stream> Step<M, S> {
    fn spread(self) -> impl Stream<Item = Step<M, S::Item>> {
        match self {
            Self::Begin(mark) => Either::Left(stream::iter([Step::Begin(mark)])),
            Self::More(more) => Either::Right(more.map(Step::More)),
        }
    }
}

impl Reader {
    /// Reads some ranges of each of many files, in order. One file's failure stops no other.
    pub fn read_many<M: Send + 'static>(
        &self,
        files: impl Stream<Item = (M, Result<(File, Vec<Range<u64>>)>)> + Send + 'static,
    ) -> BoxStream<'static, Step<M>> {
        let objects = files.flat_map(|(mark, file)| {
            let (failed, objects) =
                (Failed::default(), file.and_then(|(file, ranges)| file.objects_in(ranges)));
            let objects = objects.map_or_else(
                |error| Either::Left(stream::iter([Err(error)])),
                |objects| Either::Right(objects.boxed()),
            );
            stream::iter([Step::Begin(mark)])
                .chain(objects.map(move |object| Step::More((object, failed.clone()))))
        });
        let (share, opener, fetcher) =
            (Arc::new(self.parts.ranges.window().share()), self.clone(), self.clone());
        let limit = move || share.bytes();
        let opening = objects
            .filter(is_wanted)
            .map(move |step| step.map(|(object, failed)| opener.begin_opening(object, failed)).when_done());
        let slices = read_ahead(opening, limit.clone()).flat_map(Step::spread).filter(is_wanted);
        let fetching = slices
            .map(move |step| step.map(|(slice, failed)| fetcher.begin_fetching(slice, failed)).when_done());
        unpack_all(read_ahead(fetching, limit).boxed()).boxed()
    }

    /// Plans the start of its read too, which may need the object's index.
    fn begin_opening(
        &self,
        object: Result<(Located, Range<u64>)>,
        failed: Failed,
    ) -> (u64, impl Future<Output = BoxStream<'static, (Planned, Failed)>> + use<>) {
        let (reader, size) = (self.clone(), object.as_ref().map_or(0, |(_, range)| range.end - range.start));
        let open = async move {
            let opened = async {
                let (located, range) = object?;
                Ok((reader.parts.opener.open(&located, reader.demand()).await?, range))
            }
            .await;
            let slices = match opened {
                Ok((object, range)) => slices(object.into(), range).boxed(),
                Err(error) => stream::iter([Err(error)]).boxed(),
            };
            let (first, rest) = slices.into_future().await;
            stream::iter(first).chain(rest).map(move |slice| (slice, failed.clone())).boxed()
        };
        (size.min(OPENING_BYTES), Box::pin(open))
    }

    fn begin_fetching(
        &self,
        slice: Planned,
        failed: Failed,
    ) -> (u64, impl Future<Output = (Fetched, Failed)> + use<>) {
        let (reader, size) =
            (self.clone(), slice.as_ref().map_or(0, |(_, it)| it.payload.end - it.payload.start));
        let fetch = async move {
            let (object, slice) = slice?;
            let bytes = object.read_payload(slice.payload.clone()).await?;
            reader.parts.ranges.window().note_delivery(size + OVERHEAD_BYTES);
            Ok((object.id, slice, bytes))
        };
        let fetch = if size < BRIEF_BYTES { fetch.boxed() } else { ahead(fetch).boxed() };
        (size, fetch.map(|fetched| (fetched, failed)))
    }
}

fn slices(object: Arc<Opened>, range: Range<u64>) -> impl Stream<Item = Planned> {
    let plans = stream::iter(plannable(range)).then(move |range| {
        let object = object.clone();
        Box::pin(async move {
            let slices = object.plan(range).await?;
            Ok::<_, Error>(stream::iter(slices.into_iter().map(move |slice| Ok((object.clone(), slice)))))
        })
    });
    plans.try_flatten()
}

type Fetched = Result<(ObjectId, Slice, Bytes)>;

fn is_wanted<M, T>(step: &Step<M, (T, Failed)>) -> impl Future<Output = bool> + use<M, T> {
    ready(!matches!(step, Step::More((_, failed)) if failed.load(Relaxed)))
}

fn unpack_all<M: Send + 'static>(
    slices: BoxStream<'static, Step<M, (Fetched, Failed)>>,
) -> impl Stream<Item = Step<M>> {
    let (mut joiner, mut is_broken) = (Joiner::default(), false);
    let portions = slices.flat_map(move |step| {
        if matches!(step, Step::Begin(_)) {
            is_broken = false;
        }
        let step = step.map(|(fetched, failed)| {
            let portions = match fetched {
                _ if is_broken || failed.load(Relaxed) => Vec::new(),
                Ok((id, slice, bytes)) => {
                    joiner.push(slice, bytes).into_iter().map(|it| Ok((id, it))).collect()
                }
                Err(error) => vec![Err(error)],
            };
            is_broken |= portions.iter().any(Result::is_err);
            (portions, failed)
        });
        step.map(|(portions, failed)| stream::iter(portions).map(move |portion| (portion, failed.clone())))
            .spread()
    });
    let unpacking = portions
        .map(|step| step.map(|(portion, failed)| (0, unpack(portion).map(|it| (it, failed)))).when_done().1);
    unpacking
        .buffered(BLOCKS_AT_ONCE)
        .filter(is_wanted)
        .map(|step| step.map(|(bytes, failed)| bytes.inspect_err(|_| failed.store(true, Relaxed))))
}

async fn unpack(portion: Result<(ObjectId, Portion)>) -> Result<Bytes> {
    let (id, portion) = portion?;
    let is_brief = !matches!(&portion, Portion::Packed { block, .. } if block.plaintext.end - block.plaintext.start >= BRIEF_BYTES);
    let plaintext =
        if is_brief { portion.into_plaintext() } else { blocking(|| portion.into_plaintext()).await };
    plaintext.map_err(|_| Error::Garbage(id))
}
