//! A rollout: an admin's word on where a release is to run.

use blindmesh_seal::{Domain, MachineId};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use crate::Paper;

const PREFIX_BYTES: usize = 8;

/// An admin, and the number with which one of its rollouts began. It stays the same when that is widened.
pub type Begun = (MachineId, u64);

/// What one admin wants. It replaces any of that admin's with a lower number.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Rollout {
    /// Its author.
    #[n(0)]
    pub admin: MachineId,
    /// Orders its author's rollouts.
    #[n(1)]
    pub number: u64,
    /// The number of the first that its author signed for the same command.
    #[n(2)]
    pub begun: u64,
    /// Other admins' rollouts, which this one stops.
    #[n(3)]
    pub stops: Vec<Begun>,
    /// The signed release. With none, its author wants nothing.
    #[n(4)]
    pub release: Option<ByteVec>,
    /// The gateways that fetch it. With none named, all do, even those that are admitted later.
    #[n(5)]
    pub gateways: Option<Gateways>,
    /// If there are any, only these switch to it for now.
    #[n(6)]
    pub first: Option<Gateways>,
}

/// Some gateways, by the starts of their ids. Only a gateway's owner could make two alike, and would gain nothing.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Gateways(#[n(0)] ByteVec);

impl Paper for Rollout {
    const DOMAIN: Domain = Domain::Rollout;
    const MOST_BYTES: usize = 256 << 10;

    fn author(&self) -> MachineId {
        self.admin
    }
}

impl Rollout {
    /// Whether a gateway is to fetch its release.
    pub fn names(&self, gateway: MachineId) -> bool {
        self.gateways.as_ref().is_none_or(|it| it.contains(gateway))
    }

    /// Whether it may switch to that too.
    pub fn lets_switch(&self, gateway: MachineId) -> bool {
        self.names(gateway) && self.first.as_ref().is_none_or(|it| it.contains(gateway))
    }
}

impl Gateways {
    /// Whether this is one of them.
    pub fn contains(&self, gateway: MachineId) -> bool {
        let prefix = gateway.as_bytes().first_chunk::<PREFIX_BYTES>().expect("an id is longer");
        self.0.as_chunks().0.binary_search(prefix).is_ok()
    }
}

impl FromIterator<MachineId> for Gateways {
    fn from_iter<T: IntoIterator<Item = MachineId>>(gateways: T) -> Self {
        let mut ids = Vec::from_iter(gateways.into_iter().map(|id| *id.as_bytes()));
        ids.sort_unstable();
        Self(Vec::from_iter(ids.iter().flat_map(|id| &id[..PREFIX_BYTES]).copied()).into())
    }
}
