//! From objects to plaintext, with as much on its way as the link can carry.
//!
//! Three stages each work ahead of the next: opening an object and planning its slices, fetching and decrypting those, and
//! unpacking. Many files can go through together, so that small ones do not each wait for a round trip.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use blindmesh_seal::ObjectId;
use bytes::Bytes;
use futures_util::future::{BoxFuture, Ready, ready};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};

use crate::fetch::object::Located;
use crate::fetch::rebuild::Plaintext;
use crate::fetch::slices::{Joiner, Portion, Slice, plannable};
use crate::fetch::window::read_ahead;
use crate::tasks::{ahead, blocking};
use crate::{Error, File, Reader, Result};

/// What an object or a slice counts for in the window beside its bytes: about the memory that it takes.
const OVERHEAD_BYTES: u64 = 12 << 10;
/// However large they are, objects count for no more than this until they are open.
const OPENING_BYTES: u64 = 64 << 10;
/// Less than this is decrypted, or unpacked, in less time than it takes to hand it to another thread.
const BRIEF_BYTES: u64 = 16 << 10;
const BLOCKS_AT_ONCE: u64 = 16;
/// A group of small files is held whole.
const GROUP_BYTES: u64 = 1 << 20;
const GROUPS_AT_ONCE: usize = 12;

/// One step of reading several files.
pub enum Step<M, T = Result<Bytes>> {
    /// The next file begins, and this is what it was given with.
    Begin(M),
    /// More of that file. Nothing more of it follows an error.
    More(T),
}

/// A step on its way through the stages, with a flag that is set once its file has failed.
type Flagged<M, T> = (Step<M, Result<T>>, Arc<AtomicBool>);

/// What is to be fetched of one object.
type Slices = BoxStream<'static, Result<(Arc<Plaintext>, Slice)>>;

impl Reader {
    /// As [`read_many`](Self::read_many), for a caller that keeps up with several cores. One pipeline opens and unpacks its
    /// small files in turn, so this gives each group of those its own.
    pub fn read_side_by_side(&self, files: Vec<(File, Vec<Range<u64>>)>) -> BoxStream<'static, Step<()>> {
        // Each has its bytes so far, unless its files are large.
        let mut groups = Vec::<(Option<u64>, Vec<_>)>::new();
        for file in files {
            let bytes = file.1.iter().map(|it| it.end - it.start).sum::<u64>() + OVERHEAD_BYTES;
            let (is_small, file) = (bytes <= GROUP_BYTES / 8, ((), Ok(file)));
            match groups.last_mut() {
                Some((None, files)) if !is_small => files.push(file),
                Some((Some(so_far), files)) if is_small && *so_far < GROUP_BYTES => {
                    *so_far += bytes;
                    files.push(file);
                }
                _ => groups.push((is_small.then_some(bytes), vec![file])),
            }
        }
        let reader = self.clone();
        let begin = move |(bytes, files): (Option<u64>, Vec<_>)| {
            let steps = reader.read_many(stream::iter(files));
            match bytes {
                Some(_) => ahead(steps.collect::<Vec<_>>()).map(|it| stream::iter(it).boxed()).boxed(),
                None => ready(steps).boxed(),
            }
        };
        stream::iter(groups).map(begin).buffered(GROUPS_AT_ONCE).flatten().boxed()
    }

    /// Reads some ranges of each of many files, in order. One file's failure stops no other.
    pub fn read_many<M: Send + 'static>(
        &self,
        files: impl Stream<Item = (M, Result<(File, Vec<Range<u64>>)>)> + Send + 'static,
    ) -> BoxStream<'static, Step<M>> {
        let objects = files.flat_map(|(mark, file)| {
            let objects =
                stream::iter([file.and_then(|(file, ranges)| file.objects_in(ranges))]).try_flatten();
            let steps = stream::iter([Step::Begin(mark)]).chain(objects.map(Step::More));
            steps.zip(stream::repeat(Arc::default()))
        });
        let ranges = self.parts.ranges.clone();
        let share = Arc::new(ranges.window().share());
        let blocks_at_once = {
            let share = share.clone();
            move || if share.is_roomy() { BLOCKS_AT_ONCE } else { 1 }
        };
        let limit = move || share.bytes();
        let slices = stage(objects, limit.clone(), move |(reader, object, range)| {
            ((range.end - range.start).min(OPENING_BYTES) + OVERHEAD_BYTES, open(reader, object, range))
        });
        let fetched = stage(flatten(slices), limit, move |(object, slice)| {
            let (size, ranges) = (slice.payload.end - slice.payload.start, ranges.clone());
            let fetch = async move {
                let (bytes, fetched_bytes) = object.read(&slice).await?;
                ranges.window().note_delivery(fetched_bytes + OVERHEAD_BYTES);
                Ok((object.id(), slice, bytes))
            };
            (size + OVERHEAD_BYTES, if size < BRIEF_BYTES { fetch.boxed() } else { ahead(fetch).boxed() })
        });
        let mut joiner = Joiner::default();
        let portions = stage(
            fetched,
            || 1,
            move |(id, slice, bytes)| {
                let portions = joiner.push(slice, bytes).into_iter().map(move |portion| Ok((id, portion)));
                (1, ready(Ok(stream::iter(portions))))
            },
        );
        let plaintext = stage(flatten(portions), blocks_at_once, |(id, portion)| (1, unpack(id, portion)));
        let steps = plaintext.filter(is_wanted).map(|(step, has_failed)| {
            if matches!(step, Step::More(Err(_))) {
                has_failed.store(true, Relaxed);
            }
            step
        });
        steps.boxed()
    }
}

/// Keeps the order of the steps, and works on as many at once as `limit` allows. `begin` says what each counts for.
fn stage<
    M: Send + 'static,
    T: Send + 'static,
    U: Send + 'static,
    F: Future<Output = Result<U>> + Send + 'static,
>(
    steps: impl Stream<Item = Flagged<M, T>> + Send + 'static,
    limit: impl Fn() -> u64 + Send + 'static,
    mut begin: impl FnMut(T) -> (u64, F) + Send + 'static,
) -> BoxStream<'static, Flagged<M, U>> {
    let work = steps.filter(is_wanted).map(move |(step, has_failed)| match step {
        Step::Begin(mark) => (1, ready((Step::Begin(mark), has_failed)).left_future()),
        Step::More(Err(error)) => (OVERHEAD_BYTES, ready((Step::More(Err(error)), has_failed)).left_future()),
        Step::More(Ok(input)) => {
            let (size, work) = begin(input);
            (size, work.map(|output| (Step::More(output), has_failed)).right_future())
        }
    });
    read_ahead(work, limit).boxed()
}

/// Makes a step of each item that a step holds.
fn flatten<M, T>(
    steps: impl Stream<Item = Flagged<M, impl Stream<Item = Result<T>>>>,
) -> impl Stream<Item = Flagged<M, T>> {
    steps.flat_map(|(step, has_failed)| {
        let steps = match step {
            Step::Begin(mark) => stream::iter([Step::Begin(mark)]).left_stream(),
            Step::More(items) => stream::iter([items]).try_flatten().map(Step::More).right_stream(),
        };
        steps.zip(stream::repeat(has_failed))
    })
}

/// The rest of a file that has failed is not.
fn is_wanted<M, T>((_, has_failed): &Flagged<M, T>) -> Ready<bool> {
    ready(!has_failed.load(Relaxed))
}

/// Opens an object, and plans the start of its read, which may need its index.
fn open(reader: Reader, object: Located, range: Range<u64>) -> BoxFuture<'static, Result<Slices>> {
    Box::pin(async move {
        let (object, range) = reader.open_range(&object, range).await?;
        let bases = reader.open_bases(&object).await?;
        let object = Arc::new(Plaintext::of(object, bases, |id, portion| unpack(id, portion).boxed()).await?);
        let plans = stream::iter(plannable(range)).then(move |range| {
            let object = object.clone();
            async move {
                let slices = object.plan(range).await?;
                Ok::<_, Error>(stream::iter(slices).map(move |slice| Ok((object.clone(), slice))))
            }
        });
        let (first, rest) = plans.try_flatten().boxed().into_future().await;
        Ok(stream::iter(first).chain(rest).boxed())
    })
}

pub(crate) async fn unpack(id: ObjectId, portion: Portion) -> Result<Bytes> {
    let plaintext = match &portion {
        Portion::Packed { block, .. } if block.plaintext.end - block.plaintext.start >= BRIEF_BYTES => {
            blocking(|| portion.into_plaintext()).await
        }
        _ => portion.into_plaintext(),
    };
    plaintext.map_err(|_| Error::Garbage(id))
}
