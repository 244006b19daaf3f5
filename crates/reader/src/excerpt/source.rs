//! Where an excerpt's batches and sheets come from, and walking a chain of batches backwards.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Dot, Head, Label, MachineId, ObjectId, ObjectKey};
use blindmesh_store::Run;
use bytes::Bytes;
use futures_util::future::BoxFuture;

use crate::catalog::Arrival;
use crate::catalog::indexer::describe_with;
use crate::fetch::object::Located;
use crate::library::Address;

/// A batch that is this near to a run's tip is found by walking there, which takes no archive's word.
pub(crate) const NEAR_POSITIONS: u64 = 16;

/// Why a shortcut cannot be taken. None of these fails a read, which then lists the whole station.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NoShortcut {
    #[error("the archives in reach did not hand over some of its data")]
    Unfetched,
    #[error("some of its data is in cold stores that do not answer")]
    PutOff,
    #[error("this laptop has no key yet for some of its data, and waits for an analyst's laptop to sync")]
    Sealed,
    #[error("the answer depends on most of its history")]
    TooLong,
    #[error("{0}")]
    Unproved(&'static str),
    /// A librarian's sheet says what no honest one would.
    #[error("{0}")]
    FalseSheet(&'static str),
    #[error(transparent)]
    Failed(#[from] crate::Error),
}

pub(crate) type Tried<T> = Result<T, NoShortcut>;

/// The archives, or the model test's stand-in for them.
pub(crate) trait Source: Send + Sync {
    /// The roster as it was when the read began.
    fn roster(&self) -> &Arc<Roster>;

    /// The batch at a run's tip, and some of those before it in the run, the last first. Their hashes link them.
    fn page(&self, producer: MachineId, run: Run) -> BoxFuture<'_, Tried<Vec<Batch>>>;

    /// The head of a run's batch at some position. No hash shows that it is on that run, so two archives must say so.
    fn head(&self, producer: MachineId, run: Run, position: u64) -> BoxFuture<'_, Tried<Head>>;

    /// Finds the keys of batches, and opens their labels.
    fn open(&self, batches: Vec<Batch>) -> BoxFuture<'_, Tried<Vec<OpenBatch>>>;

    /// The plaintext of one of a librarian's objects.
    fn load<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, Tried<Bytes>>;

    /// Some bytes of an object, if they can be had.
    fn read<'a>(&'a self, _: &'a OpenBatch, _: Labelled<'a>, _: Range<u64>) -> BoxFuture<'a, Option<Bytes>> {
        Box::pin(async { None })
    }

    /// The plaintexts of many small objects that are no deltas, as far as they can be had at one try.
    fn read_small(&self, _: Vec<Address>) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        Box::pin(async { Vec::new() })
    }

    /// Offers a batch whose signature has been checked, so that it need not be fetched.
    fn remember(&self, _: &Batch) {}
}

/// A batch, with its objects' keys and what their labels say.
#[derive(Clone)]
pub(crate) struct OpenBatch {
    pub batch: Batch,
    pub keys: Vec<ObjectKey>,
    pub arrival: Arrival,
}

/// An object whose label has opened, and has a name.
#[derive(Clone, Copy)]
pub(crate) struct Labelled<'a> {
    pub position: u64,
    pub id: ObjectId,
    pub size: u64,
    pub label: &'a Label,
}

impl OpenBatch {
    /// `after` is what its capsule names.
    pub fn new(roster: &Roster, batch: Batch, keys: Vec<ObjectKey>, after: &[Dot]) -> Self {
        Self { arrival: describe_with(roster, &batch, Some((&keys, after))), batch, keys }
    }

    pub fn locate(&self, object: Labelled) -> Located {
        let index = u32::try_from(object.position - self.batch.first()).expect("the object is in this batch");
        let time_ns = object.label.written_ns.unwrap_or(object.label.time_ns);
        Located { time_ns, ..Located::at(object.id, self.batch.reference(), index) }
    }

    pub fn objects(&self) -> impl Iterator<Item = Labelled<'_>> {
        (self.batch.first()..).zip(&self.arrival.objects).filter_map(|(position, it)| {
            Some(Labelled {
                position,
                id: it.id,
                size: it.size,
                label: it.label.as_ref().filter(|label| label.filing.is_none())?,
            })
        })
    }
}

/// The run of one batch.
pub(crate) fn run_of(batch: &Batch) -> Run {
    Run { start: batch.first(), end: batch.end(), base: batch.prev(), tip: batch.id() }
}

/// A run's batches from its tip back to the one that has the position `from`, the last first.
pub(crate) async fn walk_back(
    source: &dyn Source,
    producer: MachineId,
    run: Run,
    from: u64,
) -> Tried<Vec<Batch>> {
    let (mut rest, mut batches) = (Run { start: from.max(run.start), ..run }, Vec::<Batch>::new());
    while rest.start < rest.end {
        batches.extend(source.page(producer, rest).await?);
        let oldest = batches.last().filter(|it| it.first() < rest.end).ok_or(NoShortcut::Unfetched)?;
        rest.end = oldest.first();
        if rest.start < rest.end {
            rest.tip = oldest.prev().ok_or(NoShortcut::Unproved("a run is shorter than was claimed"))?;
        }
    }
    Ok(batches)
}

/// The head of a run's batch at one of its positions.
pub(crate) async fn head_at(
    source: &dyn Source,
    producer: MachineId,
    run: Run,
    position: u64,
) -> Tried<Head> {
    if run.end - position > NEAR_POSITIONS {
        return source.head(producer, run, position).await;
    }
    walk_back(source, producer, run, position).await?.last().map(Batch::head).ok_or(NoShortcut::Unfetched)
}

/// A run's batches at some of its positions, the last first.
pub(crate) async fn batches_at(
    source: &dyn Source,
    producer: MachineId,
    run: Run,
    positions: Range<u64>,
) -> Tried<Vec<Batch>> {
    let mut upto = run;
    if positions.end < run.end {
        let last = head_at(source, producer, run, positions.end - 1).await?;
        (upto.end, upto.tip) = (last.end(), last.id());
    }
    walk_back(source, producer, upto, positions.start).await
}

/// Takes about `most` positions off the start of a run, and gives their batches in order. The run is empty after the last.
pub(crate) async fn take_first(
    source: &dyn Source,
    producer: MachineId,
    run: &mut Run,
    most: u64,
) -> Tried<Vec<Batch>> {
    let mut batches = batches_at(source, producer, *run, run.start..run.start + most).await?;
    batches.reverse();
    let (first, last) = batches.first().zip(batches.last()).ok_or(NoShortcut::Unfetched)?;
    let is_on_the_run = (first.first(), first.prev()) == (run.start, run.base)
        && (last.end() < run.end || last.id() == run.tip);
    if !is_on_the_run {
        return Err(NoShortcut::Unproved("two archives gave a batch that is not on its run"));
    }
    (run.start, run.base) = (last.end(), Some(last.id()));
    Ok(batches)
}
