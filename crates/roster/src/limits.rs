//! Every bound on what a roster accepts.

/// The largest record. A bigger admission is split.
pub const MAX_RECORD_BYTES: usize = 512 << 10;

/// The largest restatement, which has to list every member.
pub const MAX_RESTATEMENT_BYTES: usize = 880 << 10;

/// The most gateways that a mesh may have at once: each must be able to keep the roster in its memory.
pub const MAX_GATEWAYS: usize = 20_000;

/// The most archives that a mesh may have at once: each is connected to every other.
pub const MAX_ARCHIVES: usize = 300;

/// The most analysts and guests that a mesh may have at once: one capsule must be able to seal to every analyst.
pub const MAX_ANALYSTS: usize = 128;

/// The most machines that a mesh may have at once: one restatement must be able to list them all.
pub const MAX_MEMBERS: usize = MAX_GATEWAYS + MAX_ARCHIVES + MAX_ANALYSTS;

/// What the records may weigh before the roster is full, if it has never been restated. A record weighs about the memory that it takes.
pub const MAX_ROSTER_BYTES: usize = 8 << 20;

/// The most concurrent records that a node names as its heads, besides removals. Honest admins make one each.
pub const NAMED_HEADS: usize = 64;

/// What a record weighs beyond its bytes, for the memory that indexes it.
pub const RECORD_OVERHEAD_BYTES: usize = 256;

/// What each profile in an admission weighs beyond its bytes.
pub const PROFILE_OVERHEAD_BYTES: usize = 200;

/// What each new machine weighs beyond that, for the memory that describes it.
pub const MACHINE_OVERHEAD_BYTES: usize = 400;

/// Up to [`MAX_MEMBERS`] that have no address weigh this much less. A gateway's memory has room set aside for them.
pub const FIRST_MACHINES_DISCOUNT_BYTES: usize = 440;

/// Each machine beyond that number weighs this much more, since little of that memory is left.
pub const FURTHER_MACHINE_BYTES: usize = 1_000;

/// What a pair weighs whose one half is checked against the other: two admissions of one key or of one name, or a record
/// and an appointment. Their number can grow with the square of the records', so this bounds the time that a roster takes.
pub const PAIR_BYTES: usize = 2;

/// So many pairs of removals of one machine weigh a byte. They are quicker to check.
pub const REMOVAL_PAIRS_PER_BYTE: usize = 2;

/// Every record weighs a byte more for each so many times that a machine is removed again.
pub const REMOVAL_CHECKS_PER_BYTE: usize = 8;

/// What two records weigh of which neither had seen the other.
pub const CONCURRENT_PAIR_BYTES: usize = 4;

/// What a record weighs for each closed one that it had seen, and its deepest parent had not.
pub const JOINED_RECORD_BYTES: usize = 512;

/// An admission or a removal that is no longer than this is part of a fleet's turnover.
pub const ROUTINE_RECORD_BYTES: usize = 1024;

/// A gateway's memory has so much room set aside for those.
pub const TURNOVER_ROOM_BYTES: usize = 7 << 20;

/// What a gateway weighs for each of those whose station it takes over. Each of their admissions adds a byte.
pub const PREDECESSOR_BYTES: usize = 16;

/// What archives take from a producer in a month, until an admin says otherwise. A river gateway saves 1.2 GB.
pub const DEFAULT_MONTHLY_BYTES: u64 = 100_000_000_000;

/// How many copies an admin may ask for.
pub const COPIES_ALLOWED: std::ops::RangeInclusive<u8> = 3..=32;

/// The most runs of one producer that one record can trust. It keeps a removal small on a radio link.
pub const MAX_TIPS: usize = 128;

/// The most runs that a restatement's own record trusts, unless it takes more to give each machine one.
pub const MAX_TIPS_OF_ALL: usize = 1024;

/// The most runs that a restatement vouches for, beyond those in its own record. A thief can make any
/// number, and they must not take the room that the repair needs.
pub const MAX_EXTRA_TIPS: usize = 16_384;

/// The most objects that one record can retract or restore.
pub const MAX_RETRACTED: usize = 8192;

/// The longest name of a machine or a site.
pub const MAX_NAME_BYTES: usize = 63;

/// The longest that a guest's patterns of stations may be together. Every gateway is sent them.
pub const MAX_PATTERN_BYTES: usize = 4096;

/// What an invitation weighs beyond its bytes, and a second copy of its patterns.
pub const INVITATION_OVERHEAD_BYTES: usize = 200;

/// The longest `HOST:PORT`.
pub const MAX_ADDRESS_BYTES: usize = 260;

/// The longest request line.
pub const MAX_REQUEST_BYTES: usize = 4096;

/// The longest ticket.
pub const MAX_TICKET_BYTES: usize = 64 << 20;
