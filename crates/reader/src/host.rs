//! What the reader needs from the node that it runs in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, BatchRef, Capsule, CapsuleId, Handout, MachineId, Note};
use blindmesh_store::{Bodies, Cursor, Disk, Outbox, Result, Run};
use blindmesh_sync::wire::RewrapReport;
use blindmesh_sync::{Alerts, Gathered, Query, Reach, Reply, Roll, Unlisted};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::watch;

/// The running node. Each part of the reader is lent only the traits that it needs. Each call is brief, unless it says otherwise.
pub trait Host: Network + Store + Logs + KeyStore {}

/// What every part may know of the node.
pub trait Member: Send + Sync + 'static {
    /// This machine's key.
    fn id(&self) -> MachineId;
    /// The roster as it is now.
    fn roster(&self) -> Arc<Roster>;
    /// Changes whenever the store, the roster or the connected archives do.
    fn changes(&self) -> watch::Receiver<u64>;
    /// Where faults are reported.
    fn alerts(&self) -> &Alerts;
}

/// The archives, and the way to ask them things.
pub trait Network: Member {
    /// Whether the node has been started, and so may have archives to ask.
    fn is_online(&self) -> bool;
    /// How each archive can be asked now.
    fn reach(&self) -> Vec<(MachineId, Reach)>;
    /// Learns what is announced of these producers. It ends at the first answers that make that certain, or when there
    /// is nobody left to wait for.
    fn call_roll(
        &self,
        producers: BTreeSet<MachineId>,
        give_up_after: Option<Duration>,
    ) -> BoxFuture<'_, Roll>;
    /// What the list of archives awaits, if that may keep reads from being certain.
    fn list_trouble(&self) -> Option<String>;

    /// Whether dials are slow, but are getting through.
    fn is_connecting(&self) -> bool {
        false
    }
    /// How long this node's own line has lately taken for a round trip.
    fn line_delay(&self) -> Duration;
    /// Whether an archive claims a batch, and has told us that nothing is wrong with its disk or its bucket.
    fn holds_soundly(&self, archive: MachineId, batch: &BatchRef) -> bool;
    /// The archives to ask about a batch, or about anything, best first.
    fn sources(&self, batch: Option<&BatchRef>) -> Vec<MachineId>;
    /// The archives that are said to hold a batch.
    fn claimers(&self, batch: &BatchRef) -> Vec<MachineId>;
    /// The archives that have fallen silent since they were asked something, each with how overdue it is.
    fn silences(&self) -> BTreeMap<MachineId, Duration>;
    /// The runs of a producer that an archive itself last told us of.
    fn claimed(&self, archive: MachineId, producer: MachineId) -> Vec<Run>;
    /// Those that this node does not list, each with the archives that have told us of it.
    fn unlisted_claims(&self, producer: MachineId) -> Vec<(Run, Vec<MachineId>)>;
    /// Puts a query to a connected archive. `None` if the connection is lost, or times out.
    fn ask(&self, archive: MachineId, query: Query) -> BoxFuture<'_, Option<Reply>>;
    /// How many bytes have come over the connection that an archive's replies take.
    fn received_from(&self, archive: MachineId) -> u64;
    /// Tries the network now. True once the store has all that the archives had; false if it cannot.
    fn sync(&self) -> BoxFuture<'_, bool>;
}

/// This machine's batches, and what it knows of each.
pub trait Store: Member {
    /// Where small files can be kept. Any use of it may block.
    fn disk(&self) -> Arc<dyn Disk>;
    /// What this machine has saved, and not yet seen replicated.
    fn outbox(&self) -> Option<Arc<Outbox>>;
    /// Whether it was told to keep every byte.
    fn keeps_all(&self) -> bool;
    /// Up to `max` listed batches that came after a cursor, and the cursor after them.
    fn arrivals(&self, after: Cursor, max: usize) -> Result<(Vec<BatchRef>, Cursor)>;
    /// False if the place that a cursor names is gone.
    fn is_current(&self, cursor: Cursor) -> bool;
    /// Grows whenever a batch is found rotten, and so is no longer listed.
    fn batches_lost(&self) -> u64;
    /// Waits until all that is listed now would outlast a power cut.
    fn make_durable(&self) -> BoxFuture<'_, Result<()>>;
    /// A listed batch. It may wait for the disk.
    fn batch(&self, batch: &BatchRef) -> Result<Batch>;
    /// Whether a batch's bodies are here.
    fn is_held(&self, batch: &BatchRef) -> bool;
    /// A place for the bodies of a listed batch. It may wait for the disk.
    fn gather(&self, batch: &Batch) -> Result<Gathered>;
    /// Stores them. It may wait for the disk.
    fn hold(&self, batch: &Batch, bodies: Bodies) -> Result<()>;
    /// Proves a range of one object. It may wait for the disk.
    fn prove(&self, batch: &BatchRef, index: u32, range: Range<u64>) -> Result<Bytes>;
    /// How many live copies a batch has.
    fn copies(&self, batch: &BatchRef) -> usize;
    /// Whether a batch's producer is out, and nobody has vouched for the batch.
    fn is_suspect(&self, batch: &BatchRef) -> bool;
    /// Whether a batch lies beyond a cut-off that has not had its way.
    fn is_past_a_cutoff(&self, batch: &BatchRef) -> bool;
    /// Whether this machine's operator has given a batch up.
    fn is_written_off(&self, batch: &BatchRef) -> bool;
}

/// How much of each producer's log this machine lists, and what it has been told of the rest.
pub trait Logs: Member {
    /// A producer's listed runs, less those that are suspect from end to end.
    fn trusted_runs(&self, producer: MachineId) -> Vec<Run>;
    /// Its listed logs of losses that are not among those.
    fn suspect_losses(&self, producer: MachineId) -> Vec<Run>;
    /// The last positions of a claimed run whose batches are not listed. `None` if it all is.
    fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>>;
    /// The machines that are out, and of whose suspect data no more is taken.
    fn capped(&self) -> Vec<MachineId>;
    /// The listed batches that cover a position.
    fn batches_at(&self, producer: MachineId, position: u64) -> Vec<BatchRef>;
    /// Lists a batch whose signature has been checked. It may wait for the disk.
    fn list_batch(&self, batch: &Batch) -> Result<(), Unlisted>;
    /// Whether the node lists a producer's batches as they reach the archives, and not only for a read.
    fn mirrors(&self, producer: MachineId) -> bool;
    /// Has it do so for every producer that could have names which start with `prefix`.
    fn mirror(&self, prefix: &str);
    /// Undoes one such call.
    fn unmirror(&self, prefix: &str);
    /// A producer's objects that three archives had, that none has now, and that were never listed here.
    fn vanished(&self, producer: MachineId) -> blindmesh_sync::Vanished;
    /// What this machine knows of the holes in its own log, before archives do. Of any other, what it told an earlier release.
    fn unsent_account(&self, producer: MachineId) -> blindmesh_seal::Account;
}

/// The sealed keys that this machine keeps, and those that it sends to others.
pub trait KeyStore: Member {
    /// Whether enough archives have answered since the start for the roster to count as fresh.
    fn has_quorum(&self) -> bool;
    /// A capsule. It may wait for the disk.
    fn capsule(&self, id: &CapsuleId) -> Result<Option<Capsule>>;
    /// Stores a capsule, less the seal that opens it, on a laptop whose follower does not bring it. It may wait for the disk.
    fn keep_without_seal(&self, capsule: &Capsule);
    /// Every envelope.
    fn envelopes(&self) -> Result<Vec<Note>>;
    /// Changes whenever those do.
    fn envelopes_digest(&self) -> [u8; 32];
    /// Stores envelopes, and sends the new ones to the archives.
    fn add_envelopes(&self, envelopes: &[Note]) -> Result<()>;
    /// Adds a generation, and grants it to every analyst. The host reports a failure as `keys_stuck`
    /// about "minting", which the reader ends if another admin mints.
    fn mint(&self) -> BoxFuture<'_, ()>;
    /// The same, but the new generation takes the place of a current one that stays usable.
    fn supersede(&self) -> BoxFuture<'_, ()>;
    /// Whether an archive has the same records and envelopes as this machine.
    fn is_in_step(&self) -> bool;
    /// Sends rewraps to one archive, which passes them on.
    fn send_rewraps(&self, archive: MachineId, rewraps: &[Note]);
    /// The same for what is sealed to guests.
    fn send_handouts(&self, archive: MachineId, handouts: &[Handout]);
    /// How the rewrap stands on each connected archive that has the same roster as this node.
    fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)>;
}
