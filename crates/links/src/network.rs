//! The network, and each node's handle on its link.
#![allow(unused_variables, dead_code)]

use std::net::SocketAddr;
use std::time::Duration;

use crate::{Error, Link, Traffic};

/// How traffic is carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A SOCKS5 proxy shapes TCP payload. Needs no privilege, and applies no loss.
    Stream,
    /// Each node has a network namespace, and whole IP packets are shaped. Needs root.
    Packet,
}

/// Links between nodes. Dropping it stops its threads and closes every connection.
pub struct Network {}

impl Network {
    /// Starts an empty network. `seed` fixes the draws for loss.
    ///
    /// Fails with [`Error::CannotApply`] if this user cannot have that kind of link.
    pub fn start(kind: Kind, seed: u64) -> Result<Self, Error> {
        todo!()
    }

    /// Adds a node, at any time. It starts connected, unshaped and on no side of a partition.
    pub fn add_node(&self) -> Result<Node, Error> {
        todo!()
    }

    /// Silently cuts nodes on different sides off from each other, replacing any earlier partition.
    /// A node on no side reaches all.
    pub fn partition(&self, sides: &[Vec<Node>]) {
        todo!()
    }

    /// Ends the partition. Connections that it cut stay dead.
    pub fn heal(&self) {
        todo!()
    }

    /// The CPU time that the network's own threads have used.
    pub fn cpu_time(&self) -> Duration {
        todo!()
    }
}

/// One node's place on a [`Network`]. Clones are cheap, and name the same node.
#[derive(Clone)]
pub struct Node {}

impl Node {
    /// Where the node should listen, which is also where others dial it. It never changes, and no
    /// other network on this machine uses it.
    pub fn address(&self) -> SocketAddr {
        todo!()
    }

    /// The SOCKS5 proxy through which the node must dial, on stream links.
    pub fn proxy(&self) -> Option<SocketAddr> {
        todo!()
    }

    /// Runs `spawn` on this thread such that the processes and sockets that it makes are on this
    /// node's link: `node.enter(|| command.spawn())??`. On stream links it only calls `spawn`.
    pub fn enter<T>(&self, spawn: impl FnOnce() -> T) -> Result<T, Error> {
        todo!()
    }

    /// Changes the link, for open connections too.
    pub fn set_link(&self, link: Link) {
        todo!()
    }

    /// Takes the link down silently: neither end is told, and its connections never revive.
    pub fn disconnect(&self) {
        todo!()
    }

    /// Brings the link up, for new connections.
    pub fn connect(&self) {
        todo!()
    }

    /// Puts this node on the same side of the partition as `other`.
    pub fn join_side_of(&self, other: &Node) {
        todo!()
    }

    /// All that the link has carried so far. Cheap enough to call on every event.
    pub fn traffic(&self) -> Traffic {
        todo!()
    }
}
