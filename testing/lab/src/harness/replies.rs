//! The JSON of docs/INTERFACE.md. Fields that a later build adds are ignored.
//!
//! No count has a default, or a check would pass once its field was renamed.

use std::fmt;
use std::str::FromStr;

use blindmesh_roster::Role;
use serde::{Deserialize, Deserializer};

/// An object's id: the BLAKE3 hash of its ciphertext.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub [u8; 32]);

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Id {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes)?;
        Ok(Self(bytes))
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::serde::deserialize(deserializer).map(Self)
    }
}

/// A line of `put`.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub struct Saved {
    pub id: Id,
    pub name: String,
    pub size: u64,
}

/// A line of `ls`.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub struct Listed {
    pub id: Id,
    pub producer: String,
    pub held: bool,
    pub copies: Option<u32>,
    pub suspect: bool,
    pub name: Option<String>,
}

/// A line of `members`.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub struct Member {
    pub id: String,
    pub name: String,
    pub role: Role,
    pub admin: bool,
    pub removed: bool,
}

/// What `status` says.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub state: State,
    #[serde(default)]
    pub awaits_list: bool,
    pub roster: RosterStatus,
    pub objects: ObjectStatus,
    pub holders: HolderStatus,
    pub access: AccessStatus,
    pub link: LinkStatus,
    pub alerts: Vec<Alert>,
    #[serde(default)]
    pub copies: Vec<u64>,
    #[serde(default)]
    pub archives: Vec<ArchiveStatus>,
    pub shares: Option<SharesStatus>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ArchiveStatus {
    pub name: String,
    pub share: Option<ArchiveShare>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ArchiveShare {
    pub keeps_everything: bool,
    pub full: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub struct SharesStatus {
    pub copies: Option<usize>,
    pub short: u64,
    pub to_fetch: u64,
}

impl Status {
    /// Whether an alert with this code is raised.
    pub fn has_alert(&self, code: &str) -> bool {
        self.alerts.iter().any(|alert| alert.code == code)
    }

    /// Whether both nodes have the same roster and the same objects.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.roster.digest == other.roster.digest && self.objects.digest == other.objects.digest
    }

    /// Whether it is an archive that is meant to hold every object.
    pub fn keeps_everything(&self) -> bool {
        let share = self.archives.iter().find(|it| it.name == self.name).and_then(|it| it.share.as_ref());
        self.role == Role::Archive && share.is_none_or(|it| it.keeps_everything)
    }

    /// How many objects lack a copy that is to be made within a run. An archive that is dark keeps its places for a day,
    /// and one that is full takes none.
    fn to_repair(&self, shares: &SharesStatus) -> u64 {
        let is_full = |it: &&ArchiveStatus| it.share.as_ref().is_some_and(|it| it.full);
        let open = self.archives.len() - self.archives.iter().filter(is_full).count();
        let dark = (self.holders.total - self.holders.live) as usize;
        let due = shares.copies.unwrap_or(0).min(open).saturating_sub(dark).max(3);
        shares.short.min(self.copies.iter().take(due).sum())
    }

    /// Whether it is ready, but perhaps for its place on the list of archives.
    pub fn has_caught_up(&self) -> bool {
        self.state == State::Ready || self.awaits_list
    }

    /// Whether the node knows of nothing that it has yet to fetch or send.
    pub fn is_settled(&self) -> bool {
        self.is_settled_but_for(0)
    }

    /// The same, but an archive may lack up to this many objects, if it says that they have no live copy.
    pub fn is_settled_but_for(&self, stranded: u64) -> bool {
        let excused = stranded.min(self.copies.first().copied().unwrap_or(0));
        let lacking = match &self.shares {
            Some(shares) if !self.keeps_everything() => Some(shares.to_fetch + self.to_repair(shares)),
            _ => self.objects.known.checked_sub(self.objects.held),
        };
        let holds_enough = self.role != Role::Archive || lacking.is_some_and(|lacking| lacking <= excused);
        self.has_caught_up() && self.objects.unreplicated == 0 && holds_enough
    }
}

/// How far a node is from serving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub enum State {
    Stopped,
    CatchingUp,
    Ready,
    Removed,
}

/// Something that is wrong.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "named as in docs/INTERFACE.md")]
pub struct Alert {
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct RosterStatus {
    pub digest: String,
    pub members: u64,
    pub removed: u64,
    pub generation: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ObjectStatus {
    pub known: u64,
    pub digest: String,
    pub held: u64,
    pub unreplicated: u64,
    pub below_three: u64,
    pub suspect: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct HolderStatus {
    pub live: u64,
    pub total: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct AccessStatus {
    pub to_rewrap: u64,
    pub to_erase: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct LinkStatus {
    pub sent: u64,
    pub received: u64,
}
