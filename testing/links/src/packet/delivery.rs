//! Holds the packets that are on their way to a node until each is due.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::time::Instant;

use super::trunk::Trunk;
use super::tun::Tun;
use crate::fabric::Connection;
use crate::port::Port;
use crate::route::{Passage, until};

/// A packet on its way.
pub(super) struct Packet {
    pub sender: Arc<Port>,
    pub connection: Arc<Connection>,
    pub passage: Passage,
    pub wire_bytes: usize,
    /// `None` if it is lost on the way.
    pub bytes: Option<Vec<u8>>,
}

/// Where packets go once they are due.
#[derive(Clone)]
pub(super) enum Destination {
    Node(Arc<Tun>),
    Host(Arc<Trunk>, SocketAddr),
}

impl Destination {
    fn send(&self, frame: &[u8]) {
        match self {
            Self::Node(tun) => tun.send(frame),
            Self::Host(trunk, address) => trunk.send(frame, *address),
        }
    }
}

/// The way into a node, or to another host.
pub(super) struct Inlet {
    door: Door,
    /// The links' queues and the senders' TCP windows bound this channel.
    expected: mpsc::UnboundedSender<Packet>,
}

#[derive(Clone)]
struct Door {
    port: Arc<Port>,
    destination: Destination,
}

impl Inlet {
    pub fn start(port: Arc<Port>, destination: Destination) -> Self {
        let door = Door { port, destination };
        let (expected, receiver) = mpsc::unbounded_channel();
        tokio::spawn(door.clone().deliver_when_due(receiver));
        Self { door, expected }
    }

    pub fn port(&self) -> &Arc<Port> {
        &self.door.port
    }

    pub fn hand_over(&self, bytes: &[u8]) {
        self.door.destination.send(bytes);
    }

    pub fn expect(&self, packet: Packet) {
        // The receiver ends only with the network.
        let _ = self.expected.send(packet);
    }
}

impl Door {
    async fn deliver_when_due(self, mut expected: mpsc::UnboundedReceiver<Packet>) {
        let mut on_the_way = BTreeMap::<(Instant, u64), Packet>::new();
        // The serial number keeps packets that are due together apart, and in order.
        for serial in 0.. {
            let due = on_the_way.first_key_value().map(|(&(due, _), _)| due);
            tokio::select! {
                biased;
                packet = expected.recv() => match packet {
                    Some(packet) => drop(on_the_way.insert((packet.passage.arrives, serial), packet)),
                    None => return,
                },
                () = until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    on_the_way.pop_first().into_iter().for_each(|(_, packet)| self.deliver(packet));
                }
            }
        }
    }

    /// A packet that is lost to chance counts on both meters, as a carrier's bill would have it.
    fn deliver(&self, packet: Packet) {
        let cut_at = packet.connection.cut_at();
        if cut_at.is_none_or(|cut_at| packet.passage.departs <= cut_at) {
            packet.sender.outbound.count(packet.wire_bytes);
        }
        if cut_at.is_none() {
            self.port.inbound.count(packet.wire_bytes);
            packet.bytes.inspect(|bytes| self.destination.send(bytes));
        }
    }
}
