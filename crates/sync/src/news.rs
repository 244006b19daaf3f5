//! What one part has to tell the others. `engine/routes.rs` says who hears it.

use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{BatchId, BatchRef, Heads, MachineId};
use blindmesh_store::Run;

use crate::membership::Share;
use crate::query::Asker;
use crate::quorum::{CallId, Caller, Roll};
use crate::statement::VerifiedReceipt;
use crate::transfer::{Outline, Stored};
use crate::wire::{Query, Reply};
use crate::{ConnId, Nonce, Now};

/// One part's output, and other parts' input. Grouped by the part that tells it.
pub(crate) enum News {
    // From any part, through `Cx`.
    Close {
        conn: ConnId,
        flush: bool,
    },
    Penalise(ConnId),
    /// An archive is late, and any that has been silent since this time may have failed with it.
    CheckArchives(Now),
    /// An archive that owes us something has been silent for a while.
    CheckArchive(ConnId),
    /// The connection's frames are to wait for a check.
    Hold(ConnId),
    // From membership.
    /// A peer's `Hello` was in order.
    Greeted(ConnId),
    /// A peer declared its heads.
    Declared {
        conn: ConnId,
        heads: Heads,
    },
    /// A stranger has shown its admission under this name, by an admin who is out.
    Caller(MachineId, String),
    /// Records are to be sent.
    Share(Share),
    /// This is the roster from now on.
    RosterGrew(Roster),
    /// Peers have been sent the new roster, and those that it put out are gone.
    RosterChanged,
    QuorumReached,
    EmbargoLifted,
    /// The live lists of archives, or those of them that are members, may have changed.
    ListsChanged,
    // From the publisher.
    /// We want more archives to take this many bytes of our copies.
    OfferCopies(u64),
    Dial {
        archive: MachineId,
        fast_open: bool,
    },
    CancelDial(MachineId),
    /// A dial that is not to replace the session.
    DialStandby(MachineId),
    /// Its session has shown it the roster of three archives.
    RosterIsFresh,
    /// A laptop needs a read of the roster before its first page.
    ReadRoster,
    /// A laptop wants a certain read of all announcements, to tell whether a rewrap has ended.
    ReadForRewrap,

    // From transfer and the holder.
    Stored(Stored),
    /// A parcel that had all arrived no longer waits to be hashed, or for the disk. It may not have been stored.
    Finished(BatchId),
    /// A partner is to be sent a batch.
    Push {
        conn: ConnId,
        batch: BatchRef,
        outline: Outline,
        since: Now,
    },
    /// A partner need no longer be sent it.
    Unpush {
        conn: ConnId,
        batch: BatchRef,
    },
    /// A visitor's challenge is to be put to another archive.
    Challenge {
        asker: ConnId,
        to: ConnId,
        nonce: Nonce,
    },
    /// A batch that we relayed has the receipts of these archives.
    Replicated(BatchRef, Vec<MachineId>),
    /// The relay or the upload of a courier's batch has ended, with these receipts.
    Relayed(BatchId, Vec<VerifiedReceipt>),
    /// A commit has ended, and these producers' durable runs have changed.
    Committed(Vec<(MachineId, Vec<Run>)>),
    CommitFailed,
    /// Reads that were cold are worth trying again.
    Warmed,
    /// The index has been rebuilt, and the store lists all that it has again.
    Indexed,
    /// A batch of this producer came in an answer, and we chose not to take it.
    Declined {
        conn: ConnId,
        producer: MachineId,
    },
    /// That was a large object, of which another copy is arriving.
    Coming {
        conn: ConnId,
        batch: BatchRef,
    },
    /// A large object was fetched, and then this disk failed to keep it. Its answer may have ended.
    Unkept {
        source: MachineId,
        producer: MachineId,
    },
    // From the follower.
    /// A request was late, and has been taken back.
    Withdrawn {
        conn: ConnId,
        producer: MachineId,
        positions: std::ops::Range<u64>,
    },
    /// A heartbeat took this long.
    RoundTrip {
        conn: ConnId,
        rtt: Duration,
    },
    /// An archive or an analyst has begun to follow our have-list.
    Followed(ConnId),
    /// An archive that we cannot reach has signed a fresh answer.
    Answered {
        archive: MachineId,
        heads: Heads,
    },
    Ask {
        conn: ConnId,
        asker: Asker,
        query: Query,
    },
    /// An archive has said what it holds of a producer that we asked about, or all have had time to.
    Told,
    /// An archive's copies no longer count.
    Discounted,
    /// We know of an object that no live archive has, so our own summary is not the mesh's.
    KnowsOfTheLost,
    /// A scrub found damage.
    Damaged,
    // From the checks for losses.
    /// What is `lost` of these runs is to be fetched from their producer. With none, that is over.
    TakeCopies {
        conn: ConnId,
        runs: Vec<Run>,
        lost: rangemap::RangeSet<u64>,
    },
    // From roll calls.
    Called(Caller, CallId, Roll),
    /// We need to know at once who holds a producer's newest batches.
    AskAbout(MachineId),
    /// A publisher waits for an announcement, and we know of too few holders to make it.
    SeekHolders(MachineId),
    /// The same wait is for this batch, and one of its three holders may have failed.
    RelayAgain(BatchRef),
    /// A producer's run has just been announced, and each of these archives has pledged so much of it.
    Announced(MachineId, Vec<(MachineId, Run)>),
    /// This archive's book has gained an announcement of these positions, by whatever way.
    Booked(MachineId, Range<u64>),
    /// This archive has made a certain read since its start, and has stored the result.
    Sure,
    // From queries.
    AuditReply(MachineId, Option<Reply>),
    PreviewReply(MachineId, Option<Reply>),
    ComparisonReply(MachineId, Option<Reply>),
    AncestryReply {
        producer: MachineId,
        archive: MachineId,
        reply: Option<Reply>,
    },
    SalvageReply(Option<Reply>),
    KeysReply(Option<Reply>),
}
