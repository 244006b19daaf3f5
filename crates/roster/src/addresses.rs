//! What a machine said of itself, which no admin can take back.
//!
//! An archive signs its own role and address, and an analyst its role. A gateway's admission needs no consent,
//! so a thief who has voided the honest admissions can describe any key as a gateway with no address. What is
//! here goes by every admission, void or not, and so only grows.

use blindmesh_seal::MachineId;

use crate::graph::Graph;
use crate::{Role, Roster};

/// A place at which an archive has said that it listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// The key to expect there.
    pub archive: MachineId,
    /// As in `north.example.org:7400`.
    pub host_and_port: String,
}

impl Roster {
    /// Every address that an archive was ever admitted with, in the order in which this copy learned of them.
    pub fn addresses(&self) -> &[Address] {
        &self.state().membership.addresses
    }

    /// Whether a restatement has left the machine out, which no thief can bring about.
    pub fn is_left_out(&self, machine: MachineId) -> bool {
        let graph = self.graph();
        !graph.grants_to(machine).any(|grant| graph.survives(grant.record(), machine))
    }

    /// The role that a machine asked for, whatever it has been admitted as since.
    pub fn role_asked_by(&self, machine: MachineId) -> Option<Role> {
        let graph = self.graph();
        graph.grants_to(machine).map(|grant| graph.profile(grant).role).max()
    }
}

pub(crate) fn addresses(graph: &Graph) -> Vec<Address> {
    let mut addresses = Vec::new();
    for profile in graph.listeners() {
        if let Some(host_and_port) = profile.address.clone().map(String::from) {
            addresses.push(Address { archive: profile.id, host_and_port });
        }
    }
    addresses
}
