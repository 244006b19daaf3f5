//! What a node says of itself and of the mesh. The engine fills it in.

#![allow(missing_docs, reason = "docs/INTERFACE.md defines the plain fields")]

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use serde::{Deserialize, Serialize};

use crate::{Alert, GatewayReport, Refusal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub state: State,
    /// An analyst that reaches no archive. It counts no copies.
    #[serde(default)]
    pub offline: bool,
    /// Why an archive or an analyst cannot tell whether all is well, though it may have no alert.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsure: Option<String>,
    /// It has fetched all but some large objects that it has no room for, so it does hear of new data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_only_room: bool,
    /// An archive has caught up, and only has yet to be put on the list of archives.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_list: bool,
    pub roster: RosterStatus,
    pub objects: Objects,
    pub holders: Holders,
    pub access: Access,
    pub alerts: Vec<Alert>,
    /// Objects by their number of live copies, which is the index.
    pub copies: Vec<u64>,
    /// How many objects of each producer are below three copies.
    pub below_three_by_producer: BTreeMap<String, u64>,
    pub archives: Vec<ArchiveStatus>,
    /// Members that are not known to have seen every removal.
    pub unaware_of_removal: Vec<String>,
    pub counters: Counters,
    /// Only an archive has one, once it has been measured or declared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink: Option<UplinkStatus>,
    /// How long an archive's scrub takes over all that it holds now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_round_s: Option<u64>,
    /// Absent while no archive has made an offer or is draining, and no number of copies is set. A gateway has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shares: Option<SharesStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharesStatus {
    /// The number of copies that is in force. With `None`, every archive that has room keeps everything.
    pub copies: Option<usize>,
    /// The number that the roster asks for.
    pub copies_asked: Option<usize>,
    /// The room that archives have declared, and how much of it they use. Those that are draining or unheard are left out.
    pub room_bytes: u64,
    pub used_bytes: u64,
    /// When new data will no longer get all its copies, at the recent pace.
    pub full_in_days: Option<u64>,
    /// How many objects have fewer copies that count than they are repaired to.
    pub short: u64,
    /// How many objects this node wants, and has yet to fetch from a live archive.
    pub to_fetch: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveShare {
    /// False if it keeps a share, is full, or is draining.
    pub keeps_everything: bool,
    pub room_bytes: Option<u64>,
    /// `None` if it has not been heard.
    pub used_bytes: Option<u64>,
    /// It takes only copies up to the third, or none.
    pub full: bool,
    pub sleeps: bool,
    pub draining: bool,
    /// How many of its objects are [short](SharesStatus::short). An archive that is draining is empty once none is.
    pub short: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkStatus {
    /// It carries at least this much.
    pub bytes_per_s: u64,
    /// Enough other archives are so much faster that this one refers its gateways to them.
    pub thin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Stopped,
    CatchingUp,
    Ready,
    Removed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterStatus {
    pub digest: String,
    pub members: usize,
    pub removed: usize,
    /// `None` after concurrent removals, until an admin mints one.
    pub generation: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Objects {
    pub known: u64,
    pub digest: String,
    pub held: u64,
    pub unreplicated: u64,
    /// Those of the unreplicated that a setting keeps from the link.
    #[serde(default)]
    pub held_back: u64,
    pub below_three: u64,
    pub suspect: u64,
    /// Written off on this node, and so in none of the other counts.
    #[serde(default)]
    pub lost: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holders {
    pub live: usize,
    pub total: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, PartialEq, Eq)]
pub struct Access {
    pub to_rewrap: u64,
    pub to_erase: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub id: MachineId,
    pub name: String,
    pub live: bool,
    /// It failed this node's audits.
    pub discounted: bool,
    /// The age of its last heartbeat, if there has been one since this node started.
    pub heard_ago_s: Option<u64>,
    /// How many objects it claims.
    pub held: u64,
    /// The room on its disk, as it last told this node.
    pub free_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<ArchiveShare>,
}

/// When a member was last heard from, by this node or by an archive that told it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contact {
    pub id: MachineId,
    pub ago_s: Option<u64>,
    pub has_seen_removals: Option<bool>,
    /// How many of its objects this node knows of.
    pub objects: u64,
    /// Only a gateway has one.
    pub report: Option<GatewayReport>,
}

/// Totals since this process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub refused: BTreeMap<Refusal, u64>,
    pub batches_received: u64,
    pub objects_received: u64,
    pub receipts_signed: u64,
    /// Partners that were late with a receipt, so that another was asked.
    pub hedges: u64,
    /// Archives that this publisher gave up on.
    pub archives_left: u64,
    pub audits: u64,
    pub damaged: u64,
    pub salvaged: u64,
}
