//! What the reader needs from the node that it runs in.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, MachineId, Note};
use blindmesh_store::{Cursor, Disk, Outbox, Result, Run};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Alerts, Fault, Query, Reach, Reply, Unlisted};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::watch;

/// The running node, as the reader sees it.
pub trait Host: Replica + Send + Sync + 'static {
    /// Puts a query to a connected archive. `None` if the connection is lost, or times out.
    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>>;

    /// What this machine has saved, and not yet seen replicated.
    fn outbox(&self) -> Option<Arc<Outbox>>;

    /// Whether the node has been started, and so may have archives to ask.
    fn is_online(&self) -> bool;

    /// Whether it was told to keep every byte.
    fn keeps_all(&self) -> bool;

    /// Tries the network now. True once the store has all that the archives had; false if it cannot.
    fn sync(&self) -> BoxFuture<'_, bool>;

    /// Adds a generation, and grants it to every analyst. A failure is the host's to report.
    fn mint(&self) -> BoxFuture<'_, ()>;

    /// Where faults are reported.
    fn alerts(&self) -> &Alerts;

    /// The roster as it is now.
    fn roster(&self) -> Arc<Roster>;

    /// Changes whenever the store, the roster or the connected archives do.
    fn changes(&self) -> watch::Receiver<u64>;
}

/// What the node has stored, and what it knows of the archives. Each call is brief, unless it says otherwise.
pub trait Replica {
    /// Where small files can be kept. Any use of it may block.
    fn disk(&self) -> Arc<dyn Disk>;

    /// A producer's listed runs, less those that are suspect from end to end.
    fn trusted_runs(&self, producer: MachineId) -> Vec<Run>;
    /// The last positions of a claimed run whose batches are not listed. `None` if it all is.
    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>>;
    /// A listed batch that covers a position.
    fn batch_at(&self, producer: MachineId, position: u64) -> Option<BatchRef>;
    /// Up to `max` listed batches that came after a cursor, and the cursor after them.
    fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)>;
    /// False if the place that a cursor names is gone.
    fn is_current(&self, cursor: Cursor) -> bool;
    /// Grows whenever a batch is found rotten, and so is no longer listed.
    fn batches_lost(&self) -> u64;
    /// Whether a batch's bodies are here.
    fn is_held(&self, batch: &BatchRef) -> bool;
    /// A listed batch. It may wait for the disk.
    fn batch(&self, batch: &BatchRef) -> Result<Batch>;
    /// Proves a range of one object. It may wait for the disk.
    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes>;
    /// Lists a batch whose signature has been checked. It may wait for the disk.
    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted>;

    /// How many live copies a batch has.
    fn copies(&self, batch: &BatchRef) -> usize;
    /// Whether a batch's producer is out, and nobody has vouched for the batch.
    fn is_suspect(&self, batch: &BatchRef) -> bool;
    /// Whether this machine's operator has given a batch up.
    fn is_written_off(&self, batch: &BatchRef) -> bool;
    /// A producer's objects that three archives had, that none has now, and that were never listed here.
    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished;
    /// The position before which a gateway that has lost objects has said that it has nothing left to send.
    fn done_before(&self, gateway: MachineId) -> Option<u64>;
    /// Whether a gateway has reported a fault, and not yet its end.
    fn has_reported(&self, gateway: MachineId, fault: Fault) -> bool;

    /// Whether enough archives have answered since the start for the roster to count as fresh.
    fn has_quorum(&self) -> bool;
    /// How each archive can be asked now.
    fn reach(&self) -> Vec<(MachineId, Reach)>;
    /// Dials every archive at once, unless one is connected already.
    fn dial_if_alone(&self);
    /// The archives to ask about a batch, or about anything, best first.
    fn sources(&self, batch: Option<&BatchRef>) -> Vec<MachineId>;
    /// The runs of a producer that an archive itself last told us of.
    fn claimed(&self, archive: MachineId, producer: MachineId) -> Vec<Run>;

    /// A capsule. It may wait for the disk.
    fn capsule(&self, id: &CapsuleId) -> Result<Option<Capsule>>;
    /// Every envelope.
    fn envelopes(&self) -> Result<Vec<Note>>;
    /// Changes whenever those do.
    fn envelopes_digest(&self) -> [u8; 32];
    /// Stores envelopes, and sends the new ones to the archives.
    fn add_envelopes(&self, envelopes: &[Note]) -> Result<()>;
    /// Sends rewraps to one archive, which passes them on.
    fn send_rewraps(&self, archive: MachineId, rewraps: &[Note]);
    /// How the rewrap stands on each connected archive that has the same roster as this node.
    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)>;
}
