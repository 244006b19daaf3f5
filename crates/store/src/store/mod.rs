//! The [`Store`], and the questions that it answers from its runs and its index.

mod agenda;
mod arrivals;
mod commit;
mod erase;
mod erased;
mod erasing;
pub mod files;
mod flush;
#[cfg(feature = "testing")]
pub mod fuzz;
mod handouts;
mod holdings;
mod indexing;
mod keys;
mod lost;
mod open;
mod put;
mod queued_io;
mod read;
mod room;
mod rotten;
mod scrub;
mod spared;
mod spool;
mod unmended;
mod unread;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{Batch, BatchRef, Capsule, MachineId, MeshId, Note, NoteId};

use crate::disk::NonBlocking;
use crate::held::EverHeld;
use crate::index::IndexLocation;
use crate::index::rows::{Condition, Tag};
use crate::ledger::Ledger;
use crate::log_set::LogSet;
use crate::{Disk, Error, Result, Run, Shelf};

pub use arrivals::Cursor;
pub use commit::{Commit, Committed, Durable, WriteNumber};
use commit::{CommitState, Progress};
pub use handouts::HandoutSlot;
pub use holdings::Holdings;
pub use keys::CapsuleSummary;
pub(crate) use keys::KeyRow;
pub use put::Bodies;
pub use read::LargeRead;
pub(crate) use scrub::KEY_TABLES;
pub use scrub::{Scrub, ScrubStep};
pub use spared::Needs;
pub use spool::{SPOOL, Spool, SpoolSummary};

/// How a store is kept.
#[derive(Clone, Debug)]
pub struct Options {
    /// Whether to store capsules' reader seals. An archive must, and no other machine may.
    pub keep_reader_seals: bool,
    /// If set, the oldest segments are dropped to stay within it. Never for an archive.
    pub budget_bytes: Option<u64>,
    /// Whether the budget takes only bodies, and leaves their batches listed.
    pub keeps_lists: bool,
    /// Whether all that it holds is replicated elsewhere, and so makes way when the disk is short of room.
    pub is_spare: bool,
    /// Whether to note what has ever been held, so that any loss of it is known. Only for a store that drops nothing.
    pub notes_what_it_holds: bool,
    /// Where the index lives.
    pub index: IndexLocation,
    /// The length at which a segment is finished.
    pub segment_bytes: u64,
    /// The free space that batches must leave, so that the roster and the index can still be written.
    pub reserve_bytes: u64,
    /// How many changes the index may collect in memory.
    pub checkpoint_rows: usize,
    /// Whether to write those changes on a short-lived thread. Otherwise they lengthen one commit.
    pub checkpoint_in_background: bool,
    /// Where a lookup in the index runs, if the store may start no thread for it.
    pub lend_thread: Option<crate::LendThread>,
    /// The most of the logs that a start reads into the index. The rest is left to the commits that follow.
    pub start_bytes: u64,
}

// What is off here is no operator's choice: `node/options.rs` turns each on for the role that needs it, and
// none was measured by itself. `keeps_lists` keeps a laptop's reads whole
// (journal/bugs/W144-budget-under-a-read.md). `is_spare` keeps room for a gateway's new readings
// (journal/bugs/L09-spare-copies.md). `notes_what_it_holds` lets an archive know of a loss
// (journal/bugs/W29-shortened-segment.md). `checkpoint_in_background` shortens a commit at the price of a
// thread, which a gateway lacks (journal/threads-and-memory.md), so a gateway uses `lend_thread` to outlast a
// hung read (journal/bugs/H36-hung-read-of-the-index.md).
impl Default for Options {
    fn default() -> Self {
        Self {
            keep_reader_seals: true,
            budget_bytes: None,
            keeps_lists: false,
            is_spare: false,
            notes_what_it_holds: false,
            index: IndexLocation::Memory,
            segment_bytes: 128 << 20,
            reserve_bytes: 16 << 20,
            checkpoint_rows: 4096,
            checkpoint_in_background: false,
            lend_thread: None,
            start_bytes: u64::MAX,
        }
    }
}

/// A machine's batches, bodies, capsules and notes.
///
/// A write can be read at once, and is durable after a [`Commit`] that began after it. Questions that
/// cannot fail answer "not here" if they find the index wrong; the next commit rebuilds it.
pub struct Store {
    disk: Arc<dyn Disk>,
    queue: NonBlocking,
    /// One of those two.
    owners_disk: Arc<dyn Disk>,
    is_blocking: bool,
    mesh: MeshId,
    options: Options,
    ledger: Ledger,
    segments: LogSet,
    key_logs: LogSet,
    progress: Progress,
    epoch: arrivals::Epoch,
    /// How often the index has proved wrong since a scrub last said so.
    rotten_indexes: u64,
    /// Those that a start has found damaged, and forgotten, since a scrub last said so.
    rotten_envelopes: u64,
    /// The capsules, seals and notes that reads have found damaged, and forgotten, since the owner last asked.
    rotten_keys: u64,
    /// How many have been given up since the start, because the disk did not answer.
    hung_indexes: u32,
    batches_lost: u64,
    has_found_again: bool,
    rotten_files: rotten::RottenFiles,
    ever_held: Option<EverHeld>,
    upkeep_error: Option<Error>,
    /// A reader asks for a batch's objects one after another.
    last_read: Option<Batch>,
    spools: spool::Spools,
    spared: spared::Spared,
    /// Large objects that there was no room for, with their sizes.
    unfit: BTreeMap<BatchRef, u64>,
    /// How many more bytes its owner wants it to take, if there is a limit.
    quota_left: Option<u64>,
    /// The engine bounds them, and they are wanted at every change of the roster.
    envelopes: BTreeMap<NoteId, (crate::index::rows::Place, Note)>,
    /// Capsules whose reader seals must not reach the disk.
    remembered: Vec<(blindmesh_seal::Priority, Capsule)>,
}

impl Store {
    /// The disk that it is on. Any use of that may block.
    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Lends it for reading.
    pub fn holdings(&mut self) -> Holdings<'_> {
        Holdings(self)
    }

    /// Every producer with a batch listed, in order.
    pub fn producers(&self) -> impl Iterator<Item = MachineId> {
        self.ledger.producers()
    }

    /// A producer's runs: sorted, and split at every fork and hole but nowhere else. Two stores with
    /// the same batches have the same runs.
    pub fn runs(&self, shelf: Shelf, producer: MachineId) -> &[Run] {
        self.ledger.runs(shelf, producer).as_slice()
    }

    /// How many objects a producer has on a shelf. One that is in two batches counts once.
    pub fn objects(&self, shelf: Shelf, producer: MachineId) -> u64 {
        self.ledger.objects(shelf, producer)
    }

    /// Whether a batch is on a shelf.
    pub fn contains(&self, shelf: Shelf, batch: &BatchRef) -> bool {
        matches!(self.ledger.row(batch), Ok(Some(row)) if row.is_on(shelf))
    }

    /// The parts of my [`runs`](Self::runs) on the chain behind a claim's tip, newest first, down to
    /// the claim's start or a hole. `None` if that tip is not on the shelf. If it is one of my own
    /// tips, this needs no index.
    pub fn cover(&self, shelf: Shelf, producer: MachineId, claim: &Run) -> Option<Vec<(usize, Range<u64>)>> {
        self.ledger.cover(shelf, producer, claim).ok().flatten()
    }

    /// The batches that overlap `positions` on the chain behind a run's tip, each with the length of
    /// the batch and its bodies. The run may be a peer's, and the chain goes on past its start, as far
    /// as a hole. Empty if the tip is not on the shelf.
    pub fn chain(
        &self,
        shelf: Shelf,
        producer: MachineId,
        tip: &Run,
        positions: Range<u64>,
        newest_first: bool,
        max_batches: usize,
    ) -> Result<Vec<(BatchRef, u64)>> {
        let rows = self.ledger.chain(shelf, producer, tip, positions, newest_first, max_batches)?;
        Ok(rows
            .iter()
            .map(|row| (row.batch, u64::from(row.filed.batch_bytes) + row.filed.body_bytes))
            .collect())
    }

    /// Every batch that covers a position.
    pub fn at(&self, shelf: Shelf, producer: MachineId, position: u64) -> Result<Vec<BatchRef>> {
        let rows = self.ledger.covering(producer, position)?;
        Ok(rows.iter().filter(|row| row.is_on(shelf)).map(|row| row.batch).collect())
    }

    /// The other listed batches that may have some of this one's objects.
    pub fn possible_twins(&self, batch: &BatchRef) -> Result<Vec<BatchRef>> {
        let Some(row) = self.ledger.row(batch)? else { return Ok(Vec::new()) };
        Ok(self.ledger.possible_twins(&row)?.iter().map(|row| row.batch).collect())
    }

    /// How many batches have been found rotten since the start, and so are no longer listed.
    pub fn batches_lost(&self) -> u64 {
        self.batches_lost
    }

    /// The listed batches whose bodies have rotted, or are torn.
    pub fn damaged(&self) -> Vec<BatchRef> {
        self.ledger.index.values(Tag::Rotten.key(&[])).map_while(Result::ok).collect()
    }

    /// Whether a batch's damage is that of a write which a power cut tore, and so says nothing against the disk.
    pub fn is_torn(&self, batch: &BatchRef) -> bool {
        matches!(self.ledger.row(batch), Ok(Some(row)) if row.filed.bodies == Condition::Torn)
    }

    /// The length of all segments and large files.
    pub fn stored_bytes(&self) -> u64 {
        self.segments.extents().values().map(|extent| extent.size + extent.large_bytes).sum()
    }

    /// Whether an fsync has failed. If so, every write is refused until the store is opened again.
    pub fn is_failed(&self) -> bool {
        matches!(self.progress.state, CommitState::Failed)
    }

    /// Why the store could not look after itself at its last commit. Until it can, it may refuse batches.
    pub fn upkeep_error(&self) -> Option<&Error> {
        self.upkeep_error.as_ref()
    }

    fn check_writable(&self) -> Result<()> {
        if self.is_failed() { Err(Error::Failed) } else { self.check_keys_are_indexed() }
    }
}
