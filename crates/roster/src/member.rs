//! A machine, as the roster sees it.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use blindmesh_seal::{MachineId, SealingKey};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ANALYSTS, MAX_ARCHIVES, MAX_GATEWAYS};
use crate::{Error, MachineName, Offer};

/// What a machine does.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Writes, and reads nothing.
    #[n(0)]
    Gateway,
    /// Holds everything or a share, and reads nothing.
    #[n(1)]
    Archive,
    /// Reads some stations, and writes nothing.
    #[n(3)]
    Guest,
    /// Reads and writes.
    #[n(2)]
    Analyst,
}

impl Role {
    /// Every role that has a part in keeping the data. A guest has none.
    pub const ALL: [Self; 3] = [Self::Gateway, Self::Archive, Self::Analyst];

    /// Whether it is a laptop's, which has a decryption key.
    pub fn reads(self) -> bool {
        matches!(self, Self::Analyst | Self::Guest)
    }

    /// Whether such a machine may sign batches.
    pub fn writes(self) -> bool {
        matches!(self, Self::Gateway | Self::Analyst)
    }

    /// How many members can have this role at once. Analysts and guests count together.
    pub fn most_members(self) -> usize {
        match self {
            Self::Gateway => MAX_GATEWAYS,
            Self::Archive => MAX_ARCHIVES,
            Self::Analyst | Self::Guest => MAX_ANALYSTS,
        }
    }

    /// The role's name on the command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Archive => "archive",
            Self::Analyst => "analyst",
            Self::Guest => "guest",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut roles = Self::ALL.into_iter().chain([Self::Guest]);
        roles.find(|role| role.as_str() == text).ok_or_else(|| Error::UnknownRole(text.to_owned()))
    }
}

/// A machine that was admitted, whether or not it still belongs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Member {
    /// Its signing key.
    pub id: MachineId,
    /// Unique in the roster. A machine that does not own the name that it asked for
    /// carries a suffix: `gauge-7~3fa1c2d4`.
    pub name: MachineName,
    /// What it does.
    pub role: Role,
    /// Whether it may sign records.
    pub admin: bool,
    /// Gateways at one site share these, since a gateway has to keep thousands of them in its memory.
    pub(crate) particulars: Arc<Particulars>,
}

impl Deref for Member {
    type Target = Particulars;

    fn deref(&self) -> &Particulars {
        &self.particulars
    }
}

/// The rest of what describes a [`Member`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Particulars {
    /// Where an archive listens. An archive without an address only dials.
    pub address: Option<String>,
    /// Machines at one site are likely to be lost together.
    pub site: Option<String>,
    /// What an archive offers.
    pub offer: Offer,
    /// An analyst's public decryption key. A guest's is left out, so that nothing is sealed to it by mistake.
    pub sealing_key: Option<SealingKey>,
}

/// Whether a key belongs to the mesh.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It belongs.
    Member,
    /// Its admission is void (rule 2), or its removal is in doubt (rule 3). An admin can readmit it.
    Void,
    /// It was removed, or left out by a restatement. No admin can readmit it.
    Removed,
    /// It was never admitted.
    Stranger,
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Member => "a member",
            Self::Void => "void",
            Self::Removed => "removed",
            Self::Stranger => "a stranger",
        })
    }
}
