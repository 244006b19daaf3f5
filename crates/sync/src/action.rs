//! What the engine asks of whoever drives it.

use blindmesh_seal::{BatchRef, MachineId, ObjectId};

use crate::{CallId, Roll};
use crate::{Job, Refusal, Reply};

/// Names a connection. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub(crate) u64);

/// Names one attempt to connect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DialId(pub(crate) u64);

/// Names a query until its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub(crate) u64);

/// Names a call to [`Engine::sync`](crate::Engine::sync). Later calls get greater ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SyncId(pub(crate) u64);

/// Something for the driver to do.
pub enum Action {
    /// Connect, and accept only this peer's key. Answer with `opened` or `dial_failed`.
    Dial {
        /// Names the attempt.
        dial: DialId,
        /// The key to expect.
        peer: MachineId,
        /// Its `host:port`.
        address: String,
        /// Whether to try TCP Fast Open, which saves a round trip or wastes the bytes of a hello.
        fast_open: bool,
    },
    /// Give up on a dial. No answer is needed.
    CancelDial(DialId),
    /// The link is up, so have the outbox let go of the objects that it holds. Answer with `saved`.
    Gather,
    /// Try `transmit` and `wants_input` again.
    Wake(ConnId),
    /// End a connection, and then call `closed`.
    Close {
        /// The connection.
        conn: ConnId,
        /// Whether to send, briefly, what `transmit` still gives. If not, unsent bytes must be dropped.
        flush: bool,
    },
    /// Run this off the engine's thread, and hand the result to `finished`.
    Run(Job),
    /// Tell whoever is listening.
    Event(Event),
    /// The outcome of `call_roll`.
    Roll {
        /// The call.
        call: CallId,
        /// What it found.
        roll: Roll,
    },
    /// The outcome of `ask`.
    Reply {
        /// The query.
        query: QueryId,
        /// `None` if the connection was lost or the wait ran out.
        reply: Option<Reply>,
    },
}

/// Something that happened.
#[derive(Clone, Debug)]
pub enum Event {
    /// Three archives signed for a batch that this node produced.
    Replicated {
        /// The batch.
        batch: BatchRef,
        /// Its objects.
        ids: Vec<ObjectId>,
        /// The archives whose receipts were checked.
        holders: Vec<MachineId>,
    },
    /// A batch that a courier brought has three receipts, or was given up.
    Delivered,
    /// A commit made batches or notes durable.
    Stored,
    /// Reads of the store that were cold are worth trying again.
    Warmed,
    /// An archive has told a publisher the time.
    Time {
        /// Which did.
        archive: MachineId,
        /// What it said.
        seconds_since_2020: u32,
    },
    /// Something has happened that the node's orders may have been waiting for.
    Orders,
    /// The roster gained records.
    RosterChanged,
    /// A member connected.
    Connected(MachineId),
    /// A member's connection ended.
    Disconnected(MachineId),
    /// A peer sent something that was not taken.
    Refused {
        /// Who sent it.
        peer: MachineId,
        /// What was wrong.
        reason: Refusal,
    },
    /// This call to `sync`, and every earlier one, is complete.
    Synced(SyncId),
    /// This call to `await_announced`, and every earlier one, is over. All that they waited for is replicated.
    Announced {
        /// The call.
        wait: SyncId,
        /// Whether three archives have signed that a quorum has it. If not, readers may not see it yet.
        is_announced: bool,
    },
    /// A gateway has heard from each witness of its latest sync, or has dialled it.
    WitnessesAsked,
    /// The scrub found damage on this node's disk.
    Damaged {
        /// How many records.
        records: u64,
    },
}
