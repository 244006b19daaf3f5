//! The bounds on memory and on waiting, in one place. A number that tunes only one rule lives beside it.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

const fn millis(n: u64) -> Duration {
    Duration::from_millis(n)
}

/// How many distinct archives make an object replicated.
pub const COPIES: usize = 3;

// Connections.

/// The largest frame. A roster record is the largest thing that needs one to itself.
pub const FRAME_BYTES: usize = MIB;
/// The most body bytes in a frame, so that control messages wait little behind them.
pub const DATA_FRAME_BYTES: usize = 64 * KIB;
/// An archive counts only whole frames, and keeps only those of a cut upload. So on a radio they are small.
pub const RADIO_FRAME_BYTES: usize = 8 * KIB;
/// One call to `transmit` stops adding parcels at this size.
pub const TRANSMIT_BYTES: usize = 192 * KIB;
/// With this much unsent, a connection is given nothing that it can do without, or can be told later.
pub const BACKLOG_SPARING_BYTES: usize = 64 * KIB;
/// With this much unsent, we stop reading requests from a gateway or an analyst.
pub const BACKLOG_PAUSE_BYTES: usize = MIB;
/// With this much unsent, the peer is not reading, and is dropped.
pub const BACKLOG_BYTES: usize = 16 * MIB;
/// The same for all connections together that have more than twice [`BACKLOG_PAUSE_BYTES`]. The longest is dropped.
pub const ALL_BACKLOG_BYTES: usize = 2 * BACKLOG_BYTES;
/// Roster records held for one connection until the rest of their lot arrives. A full roster fits.
pub const PENDING_RECORD_BYTES: usize = 5 * MIB;
/// The same for all connections together. Beyond it, whoever holds the most is dropped.
pub const ALL_PENDING_RECORD_BYTES: usize = 2 * PENDING_RECORD_BYTES;
/// Connections, in all, of machines that are not members.
pub const OUTSIDER_CONNS: usize = 16;
/// How long a machine that is not a member may stay to trade records.
pub const OUTSIDER_STAY: Duration = millis(20_000);
/// The same, once it has gone quiet.
pub const OUTSIDER_SILENCE: Duration = millis(3_000);
/// Connections from one gateway or analyst. A second is a clone, or a link that died silently.
pub const CONNS_PER_PEER: usize = 4;
/// How often slow deadlines are looked at.
pub const HOUSEKEEPING: Duration = millis(250);
/// The same on a gateway to which nothing has happened for minutes.
pub const IDLE_HOUSEKEEPING: Duration = millis(120_000);

// Lists of archives.

/// The proposals that can be live at once. Each takes the votes of three archives, and a change of the list.
pub const PROPOSALS: usize = 64;
/// The votes for old completions in one bulletin. Each completion has three.
pub const CHAIN_VOTES: usize = 1536;
/// All the votes in one.
pub const VOTES: usize = 2048;
/// The archives that one may name as long dark.
pub const ARCHIVES_NAMED: usize = 512;
/// The inquiries of another archive's gateways that wait for our next read.
pub const INQUIRIES_PER_ARCHIVE: usize = 1024;

// Dialling.

/// How long a dial has before another is started beside it.
pub const DIAL_STAGGER: Duration = millis(2_500);
/// How long a dial has at all.
pub const DIAL_TIMEOUT: Duration = millis(30_000);
/// The longest that an archive or an analyst waits to redial a member.
pub const REDIAL: Duration = millis(2_000);
/// How often machines that are out are dialled, for records alone.
pub const REDIAL_OUT: Duration = millis(30_000);
/// The longest that a gateway with work waits between attempts.
pub const GATEWAY_BACKOFF: Duration = millis(120_000);

// Liveness.

/// The time between heartbeats, with up to thirty archives.
pub const HEARTBEAT: Duration = millis(8_000);
/// The longest that it gets with more. A node that nobody else tells still knows of a dark archive within a minute.
pub const SLOWEST_HEARTBEAT: Duration = millis(40_000);
/// What it is for a node that is connected to so many archives.
pub fn heartbeat_among(archives: usize) -> Duration {
    (HEARTBEAT.saturating_mul(blindmesh_seal::saturating_u32(archives)) / 30)
        .clamp(HEARTBEAT, SLOWEST_HEARTBEAT)
}
/// How long an answer keeps an archive live, from the moment that we asked. It grows by as much as the time between heartbeats.
pub const LIVE_FOR: Duration = millis(20_000);
/// How long an archive stays live after its connection ends, so that a redial raises no alarm.
pub const LIVE_AFTER_CLOSE: Duration = millis(5_000);
/// How long a peer that owes us something may be silent, on top of three round trips.
pub const SILENCE: Duration = millis(4_000);
/// How long a half-received parcel may hold memory on a silent connection.
pub const PARCEL_SILENCE: Duration = millis(60_000);

// Publishing.

/// A gateway hears from every archive, or dials it, once in this many syncs, if there are about thirty.
pub const TURNS: u32 = 6;
/// The same for an archive that it had to dial last time, since a handshake costs as much as thirty answers.
pub const TURNS_AFTER_DIAL: u32 = 4 * TURNS;
/// The first so many addresses that a machine learned of wait for no others, however many a thief adds.
pub const SENIOR_ADDRESSES: usize = 64;
/// Of any further addresses, so many are tried in a round of dials. Of those that a restatement has left out, so many are asked at each sync.
/// And so many calls to them may be cut at each without using up a turn.
pub const JUNIORS_PER_SYNC: usize = 4;
/// The most archives whose answers one challenge asks for by name.
pub const WITNESSES: usize = 64;
/// The least time between an archive's reports to a busy publisher.
pub const PROGRESS: Duration = millis(1_000);
/// The same for a publisher that has been told of a queue. Over a long wait they would add up on its radio.
pub fn progress_in_queue(wait: Duration) -> Duration {
    (wait / 4).min(4 * PROGRESS)
}
/// To how many archives an upload is forwarded as it arrives. As a rule they are the partners that get it anyway.
pub const STANDBYS: usize = COPIES - 1;
/// For how long an archive watches another, when a gateway asks it to.
pub const WATCH_FOR: Duration = millis(120_000);
/// How long three receipts may take once an archive has the whole batch.
pub const RECEIPTS_DUE: Duration = millis(6_000);
/// What an archive is allowed on top of that, for each batch or visit in its queue.
pub const QUEUE_STEP: Duration = millis(100);
/// The most that a queue excuses.
pub const QUEUE_WAIT: Duration = millis(120_000);
/// Batches that one publisher may have on their way to three archives.
pub const FLIGHTS: usize = 256;
/// The least that an archive waits, on top of two round trips, for one that has said nothing since it was asked.
pub const FIRST_WORD: Duration = millis(150);
/// The least that it waits for a partner that has spoken, before it asks another.
pub const HEDGE: Duration = millis(1_000);
/// The same for a live write, and for our own disk. It has to end before [`LATE_WRITE`].
pub const LIVE_HEDGE: Duration = millis(750);
/// The least that a publisher waits for a live write's receipts, before it tries another archive.
pub const LATE_WRITE: Duration = millis(1_050);
/// How long an archive that let us down is the last choice.
pub const PENALTY: Duration = millis(10_000);
/// Once gateways' connections hold this much between them, no further upload is read until one ends.
/// The process then takes about 100 MiB more, most of it holes in the heap.
pub const INTAKE_BYTES: usize = 128 * MIB;
/// The least that it comes to, in a large mesh or among many idle connections, while uploads are taken at all.
pub const LEAST_INTAKE_BYTES: usize = 16 * MIB;
/// Memory for small parcels that are still arriving. Beyond it we hang up, so [`INTAKE_BYTES`] comes first.
pub const STAGED_BYTES: usize = INTAKE_BYTES + 2 * CUT_SHORT_BYTES;
/// The part of that which is kept for senders that were cut off, to resume from.
pub const CUT_SHORT_BYTES: usize = 16 * MIB;
/// The part that can be granted to publishers, for bodies whose batches have to wait.
pub const PARKING_BYTES: usize = STAGED_BYTES - INTAKE_BYTES;
/// What a publisher may park without a grant. It fills a radio while the roster is checked.
pub const FREE_PARKING_BYTES: u64 = 48 << 10;
/// The parcels that it may park before their ends, on top of that.
pub const PARKED_BEGUN: usize = 4;
/// How many parcels that were cut a publisher may ask its new archive to fetch.
pub const CUT_PARCELS: usize = 8;
/// Large objects of one connection that are waiting to be hashed.
pub const FINISHING_PER_CONN: usize = 4;
/// New spools of one member that the disk has yet to make. They weigh well under [`UNWRITTEN_PAUSE_BYTES`].
pub const UNMADE_SPOOLS_PER_MEMBER: usize = 64;
/// A backlog is cut into larger batches than this, so one that is no larger is a live write, or a backlog's end.
pub const FRESH_BYTES: u64 = 32 << 10;
/// However crowded its archive, a gateway may have this much awaiting receipts.
pub const LEAST_GRANT_BYTES: u64 = 256 << 10;
/// Batches that an archive is collecting from one archive for another.
pub const COLLECTIONS: usize = 8_192;
/// Batches queued in one lane of a connection.
pub const LANE_BATCHES: usize = 8_192;
/// Capsules that we remember having sent on a connection.
pub const REMEMBERED_CAPSULES: usize = 4_096;
/// Places to resume from that we remember for a connection.
pub const RESUME_HINTS: usize = 64;
/// The same for an archive, to which many uploads may be forwarded at once.
pub const ARCHIVE_RESUME_HINTS: usize = 1_024;
/// How long bytes that nobody is waiting for stay unsynced.
pub const LAZY_COMMIT: Duration = millis(250);

// The disk.

/// With this much written that the disk has yet to be given, no connection is read.
pub const UNWRITTEN_PAUSE_BYTES: u64 = 4 << 20;
/// The longest that one write holds them up so.
pub const UNWRITTEN_PAUSE: Duration = millis(1_000);
/// How long an answer waits for bytes from the disk, or from object storage.
pub const COLD_WAIT: Duration = millis(2_000);
/// Queries that may wait so, and also notes.
pub const COLD_WAITERS: usize = 1_024;

// Copies.

/// So many archives tell each other of every change at once, since most of them hold each new batch anyway.
pub const TALKATIVE_ARCHIVES: usize = 5;
/// The least time between two announcements of changes to a have-list.
pub const ANNOUNCE: Duration = millis(100);
/// Changes that one heartbeat tells as marks. Any more are told in full.
pub const MARKS_PER_MESSAGE: usize = 4_096;
/// Runs that we remember having seen, so as to know their marks. We keep as many older ones too.
pub const ALIKE_RUNS: usize = 16_384;
/// Producers of whose every change another archive can ask to hear at once.
pub const ASKED_PRODUCERS: usize = 1_024;
/// The most parts into which a new follower cuts a have-list.
pub const PARTS_PER_LIST: usize = 4_096;
/// Runs of one producer in a have-list. More are left unclaimed, and further forks are refused.
pub const RUNS_PER_PRODUCER: usize = 2_048;
/// No outbox numbers this many objects.
pub const SAME_OUTBOX: u64 = 1 << 32;
/// Runs of one producer at one position. Each clone of it makes one more, and so can a removal.
pub const RUNS_SIDE_BY_SIDE: usize = 32;
/// How many pairs of runs one archive tells apart: of one producer, and in all.
pub const DIVERGENCES_PER_PRODUCER: usize = 32;
/// See [`DIVERGENCES_PER_PRODUCER`].
pub const DIVERGENCES_PER_LIST: usize = 256;
/// How many stretches an archive names as too large for it. With more, it counts as full.
pub const UNFIT_STRETCHES: usize = 256;
/// Runs of one producer that a have-list takes however full it is, so that others' forks cannot crowd it out.
pub const RUNS_ASSURED: usize = 8;
/// Runs in one have-list, beyond which it takes only those.
pub const RUNS_PER_LIST: usize = 65_536;
/// What a producer usually takes in a have-list: itself, and a run for each of two or three logs.
pub const USUAL_ENTRIES: usize = 4;
/// All honest lists together have no more different runs than so many usual ones.
pub const USUAL_VARIETY: usize = 8;
/// Runs in all the have-lists that are relayed to us, and again in those that we remember relaying.
/// There is room for a usual list of each archive that only dials, on top of that.
pub const MIRRORED_RUNS: usize = 4 * RUNS_PER_LIST;
/// Runs and producers that we keep for one archive as a matter of course, on top of three copies of our own or of a usual list.
pub const ORDINARY_CLAIMS: usize = RUNS_PER_LIST / 4;
/// What all archives together may have beyond that. Then the one with the most is dropped, and its list with it.
pub const EXTRA_CLAIMS: usize = 6 * RUNS_PER_LIST;
/// Runs of one producer that are passed on, or taken as hearsay, for one dark archive.
pub const STRANDED_RUNS: usize = 16;
/// The same for all of them, from all senders together.
pub const HEARSAY_RUNS: usize = RUNS_PER_LIST;
/// Batches that may wait to be read back for a receipt.
pub const REREADS: usize = 1_024;
/// Requests for batches that we have open, in all.
pub const WANTS: usize = 48;
/// Requests for batches that we have open for one producer.
pub const STRIPES: usize = 4;
/// Requests for batches that we have open with one peer.
pub const WANTS_PER_CONN: usize = 8;
/// One request for batches is answered with about this much.
pub const WANT_BYTES: u64 = 4 << 20;
/// One request for batches is answered with at most this many.
pub const WANT_BATCHES: usize = 256;
/// After this long, and what its bytes have earned, a request for small batches is taken to another archive.
pub const WANT_TIMEOUT: Duration = millis(15_000);
/// With this much unsynced, nothing more is fetched.
pub const UNSYNCED_BYTES: u64 = 32 << 20;
/// How long a batch with fewer than three copies is left to the archive that is relaying it.
pub const RELAY_GRACE: Duration = millis(1_000);
/// How long an object may be on its way to three copies before that raises the alarm.
pub const ALARM_GRACE: Duration = millis(30_000);
/// How often the alarm takes a census.
pub const CENSUS: Duration = millis(2_000);
/// How often a laptop that runs saves the archives' runs.
pub const REMEMBER_RUNS: Duration = millis(60_000);

// What one machine may have open must fit what another lets it ask, or honest ones would be hung up on.
const _: () = assert!(WANTS_PER_CONN * WANT_BATCHES <= LANE_BATCHES);

// Queries.

/// How long a query waits for its reply, from the last byte heard.
pub const QUERY_SILENCE: Duration = millis(5_000);
/// How long a query waits for its reply from an archive that sends next to nothing.
pub const QUERY_TIMEOUT: Duration = millis(60_000);
/// While an archive sends this many bytes a second, its reply counts as arriving. That holds for a frame's worth.
pub const SLOWEST_REPLY_RATE: u32 = 2_000;
/// The most ciphertext that one query asks for.
pub const QUERY_RANGE_BYTES: u64 = 256 << 10;
/// So little ciphertext takes about as long as its question, and so waits behind no larger answer.
pub const SMALL_ANSWER_BYTES: u64 = 32 << 10;
/// Queries of one analyst's connection that we have passed on to other archives, and await replies to.
pub const PASSED_ON_QUERIES: usize = 48;
/// Queries of one connection that wait for earlier answers to leave.
pub const QUEUED_QUERIES: usize = 512;
/// The most ranges that one query asks for.
pub const QUERY_RANGES: usize = 128;
/// The most capsules that one query asks for.
pub const QUERY_CAPSULES: usize = 64;
/// The most batches in one reply. So many of one row each come to about [`REPLY_BYTES`].
pub const QUERY_BATCHES: usize = 1_024;
/// A reply stops growing at this size.
pub const REPLY_BYTES: usize = 512 * KIB;
/// The most capsules in one page of those that await a rewrap, or a check.
pub const QUERY_DUE_CAPSULES: usize = 1_024;
/// The most handouts that one reply says are owed.
pub const QUERY_UNHANDED: usize = 256;
/// The most handouts in one message. Checking their signatures holds its connection for a millisecond or two.
pub const HANDOUTS_PER_MESSAGE: usize = 32;

// Announcements.

/// The longest time between two announcements of a producer that keeps writing.
pub const ANNOUNCEMENT_GAP: Duration = millis(8_000);
/// How long an announcement may take beyond any gap, before other archives go on without it.
pub const ANNOUNCEMENT_GRACE: Duration = millis(2_000);
/// One producer's announcements in a book. That is room for [`RUNS_PER_PRODUCER`], or for a few heads of the older kind.
pub const ANNOUNCED_BYTES_PER_PRODUCER: usize = 2 * MIB;
/// Earlier tips that an announcement names.
pub const PASSED_TIPS: usize = 4;
/// The most parts into which a roll call cuts a book.
pub const PARTS_PER_CALL: usize = 1_024;
/// So many producers are always named one by one, however small the mesh.
pub const NAMED_PRODUCERS: usize = 32;
/// The announcements that one answer to a roll call brings, or one gift, unless a single part has more.
pub const ANNOUNCEMENT_PAGE_BYTES: usize = 384 * KIB;
/// The most that one answer brings in any case.
pub const ANSWER_BYTES: usize = 8 * MIB;
/// Calls from one connection that wait for the disk, and again that have been passed on.
pub const CALLS_PER_CONN: usize = 256;
/// The most runs that a publisher asks about at once.
pub const AWAITED_RUNS: usize = 16;
/// The stretches in a question of what is lost, and in each list of its answer.
pub const ASKED_STRETCHES: usize = 256;
/// How long an archive waits for the announcement of a run that it is asked about.
pub const ANNOUNCING: Duration = millis(8_000);

// Notes.

/// Notes in one message. Their signatures take about 6 ms to check.
pub const NOTES_PER_MESSAGE: usize = 128;
/// A message of notes ends with the one that takes it to this size, so that it fits a frame however many heads they name.
pub const NOTE_MESSAGE_BYTES: usize = FRAME_BYTES / 2;
/// Notes from one archive that wait to be checked.
pub const WAITING_NOTE_BYTES: usize = 4 * MIB;
/// The envelopes that spread: about 24,000. A node keeps at most as many others.
pub const ENVELOPE_BYTES: usize = 32 * MIB;
/// Envelopes held for one connection until their generation's record arrives.
pub const EARLY_ENVELOPE_BYTES: usize = MIB;
/// The most parts in which envelopes are compared.
pub const PARTS_OF_ENVELOPES: usize = 256;
/// Ids of envelopes in one answer to a comparison.
pub const IDS_PER_MESSAGE: usize = 1_024;
/// Rewraps that travel with one capsule.
pub const REWRAPS_PER_CAPSULE: usize = 32;
/// None is added once they take this much. Only those that name over a hundred heads come to that.
pub const REWRAP_BYTES_PER_CAPSULE: usize = 128 * KIB;
/// The largest reseal that is taken from another archive, which could send any junk as one.
pub const RESEAL_BYTES: usize = 32 * KIB;
/// How long a pull of notes may go on without bringing one.
pub const PULL_TIMEOUT: Duration = millis(30_000);
/// Capsules whose old seals are erased in one round of housekeeping.
pub const ERASED_AT_ONCE: usize = 512;

/// The longest entry of a courier's file. A whole roster has to fit.
pub const COURIER_ENTRY_BYTES: usize = 32 << 20;
/// Batches from a courier's file that may be on their way to three archives at once.
pub const DELIVERIES: usize = 64;
/// No more are begun while those have this much, since a large one waits in a copy on this disk.
pub const DELIVERY_BYTES: u64 = 32 << 20;

/// How many of one producer's batches an archive remembers the time of signing for.
pub const STAMPS_PER_PRODUCER: usize = STAMPS_PER_LOG * blindmesh_seal::Priority::ALL.len();
/// Those of one of its logs.
pub const STAMPS_PER_LOG: usize = 64;
/// For how many stretches of one producer's log an archive remembers when they arrived.
pub const ARRIVAL_STRETCHES: usize = 1_024;

/// How many runs with batches that nothing opens an archive tells a reader of: for each producer, and in all.
pub const UNKEYED_EACH: usize = 4;
/// See [`UNKEYED_EACH`].
pub const UNKEYED_RUNS: usize = 1024;
/// How many archives that have such runs one archive names to a reader.
pub const KEYLESS_ARCHIVES: usize = 64;

/// How many envelopes a gateway keeps, for archives that lack them.
pub const RELAYED_ENVELOPES: usize = blindmesh_roster::limits::MAX_ANALYSTS + 1;

/// How many reports from couriers' files a gateway passes on in one message.
pub const CARRIED_REPORTS: usize = 16;

// Orders.

/// The largest description, order or transcript.
pub const MAIL_BYTES: usize = 12 * KIB;
/// The largest seal of an order. With all else that an order causes, that stays under 2 kB of radio.
pub const SEALED_ORDER_BYTES: usize = 800;
/// The most mail in one message, whose signatures are checked while the engine is held.
pub const MAIL_PER_MESSAGE: usize = 64;
/// How many parts mailbags are compared in.
pub const MAILBAG_PARTS: usize = 64;
/// The most that one part's orders and transcripts may take. That is about twenty open orders for each of 10,000 gateways.
pub const ORDER_BYTES_PER_PART: usize = MIB;
/// The most orders that a gateway is sent before it has said what became of them.
pub const ORDERS_AT_ONCE: usize = 16;
/// The largest spool of an order's file. A file of 64 MiB fits.
pub const ATTACHMENT_BYTES: u64 = 66 << 20;
/// The most files that open orders may have. Every archive and laptop keeps them.
pub const ATTACHMENTS: usize = 256;
/// The most that those may take together.
pub const ALL_ATTACHMENT_BYTES: u64 = 1 << 30;
