//! The network, and each node's handle on its link.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::error::during;
use crate::fabric::Fabric;
use crate::packet::{Hosts, Namespace, Switch};
use crate::port::Port;
use crate::stream::{Endpoint, Proxy};
use crate::threads::Threads;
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
pub struct Network {
    threads: Threads,
    fabric: Arc<Fabric>,
    carrier: Carrier,
    ports: Mutex<Vec<Arc<Port>>>,
}

enum Carrier {
    Stream(Arc<Proxy>),
    Packet(Arc<Switch>),
}

impl Network {
    /// Starts an empty network. `seed` fixes the draws for loss.
    ///
    /// Fails with [`Error::CannotApply`] if this user cannot have that kind of link.
    pub fn start(kind: Kind, seed: u64) -> Result<Self, Error> {
        let fabric = Arc::new(Fabric::default());
        let carrier = match kind {
            Kind::Stream => Carrier::Stream(Proxy::new(Arc::clone(&fabric))),
            Kind::Packet => Carrier::Packet(Arc::new(Switch::new(Arc::clone(&fabric), seed)?)),
        };
        Ok(Self { threads: Threads::start()?, fabric, carrier, ports: Mutex::default() })
    }

    /// Starts this host's part of a network of packet links. A partition holds only within a host.
    pub fn join(hosts: &Hosts, seed: u64) -> Result<Self, Error> {
        let (threads, fabric) = (Threads::start()?, Arc::new(Fabric::default()));
        let switch = {
            let _runtime = threads.handle().enter();
            Switch::new(Arc::clone(&fabric), seed)?.join(hosts)?
        };
        Ok(Self { threads, fabric, carrier: Carrier::Packet(switch), ports: Mutex::default() })
    }

    /// Adds a node, at any time. It starts connected, unshaped and on no side of a partition.
    pub fn add_node(&self) -> Result<Node, Error> {
        let port = Arc::new(Port::default());
        let _runtime = self.threads.handle().enter();
        let access = match &self.carrier {
            Carrier::Stream(proxy) => Access::Stream(proxy.attach(Arc::clone(&port))?),
            Carrier::Packet(switch) => Access::Packet(switch.attach(Arc::clone(&port))?, Arc::clone(switch)),
        };
        self.ports.lock().push(Arc::clone(&port));
        Ok(Node { port, fabric: Arc::clone(&self.fabric), access: Arc::new(access) })
    }

    /// Silently cuts nodes on different sides off from each other, replacing any earlier partition.
    /// A node on no side reaches all.
    pub fn partition(&self, sides: &[Vec<Node>]) {
        self.fabric.rewire(|| {
            self.ports.lock().iter().for_each(|port| port.set_side(None));
            for (side, nodes) in sides.iter().enumerate() {
                nodes.iter().for_each(|node| node.port.set_side(Some(side)));
            }
        });
    }

    /// Ends the partition. Connections that it cut stay dead.
    pub fn heal(&self) {
        self.partition(&[]);
    }

    /// The CPU time that the network's own threads have used.
    pub fn cpu_time(&self) -> Duration {
        self.threads.cpu_time()
    }
}

/// One node's place on a [`Network`]. Clones are cheap, and name the same node.
#[derive(Clone)]
pub struct Node {
    port: Arc<Port>,
    fabric: Arc<Fabric>,
    access: Arc<Access>,
}

enum Access {
    Stream(Endpoint),
    Packet(Namespace, Arc<Switch>),
}

impl Node {
    /// Where the node should listen, which is also where others dial it. No other network on this
    /// machine uses it.
    pub fn address(&self) -> SocketAddr {
        match &*self.access {
            Access::Stream(endpoint) => endpoint.node_address(),
            Access::Packet(namespace, _) => namespace.node_address(),
        }
    }

    /// The SOCKS5 proxy through which the node must dial, on stream links. It also dials addresses
    /// that belong to no node, as if they were unshaped nodes.
    pub fn proxy(&self) -> Option<SocketAddr> {
        match &*self.access {
            Access::Stream(endpoint) => Some(endpoint.proxy_address()),
            Access::Packet(..) => None,
        }
    }

    /// Runs `spawn` on this thread such that the processes and sockets that it makes are on this
    /// node's link: `node.enter(|| command.spawn())??`. On stream links it only calls `spawn`.
    pub fn enter<T>(&self, spawn: impl FnOnce() -> T) -> Result<T, Error> {
        match &*self.access {
            Access::Stream(_) => Ok(spawn()),
            Access::Packet(namespace, _) => namespace.enter(spawn),
        }
    }

    /// Lets the node's listeners take TCP Fast Open, which a host does not by default. On stream links it does nothing.
    pub fn allow_fast_open(&self) -> Result<(), Error> {
        let Access::Packet(namespace, _) = &*self.access else { return Ok(()) };
        let written = namespace.enter(|| std::fs::write("/proc/sys/net/ipv4/tcp_fastopen", "3"))?;
        written.map_err(during("allow TCP Fast Open"))
    }

    /// Changes the link, for open connections too.
    ///
    /// Those keep some memory of the old link. On stream links it is their kernel buffers, which are
    /// sized when they are dialled. On packet links BBR believes in the old round trip for 10 s more.
    pub fn set_link(&self, link: Link) {
        self.port.set_link(link);
        if let Access::Stream(endpoint) = &*self.access {
            endpoint.size_buffers(&link);
        }
    }

    /// Takes the link down silently: neither end is told, and its connections never revive. Nor does
    /// a dial that is made while it is down.
    pub fn disconnect(&self) {
        self.fabric.rewire(|| self.port.set_online(false));
    }

    /// Brings the link up, for new connections.
    pub fn connect(&self) {
        self.port.set_online(true);
    }

    /// Gives the node another address, as a carrier may at any time. Its link stays up, its connections
    /// are cut silently, and nobody is told. On stream links the proxy hides addresses, so only the cut shows.
    pub fn readdress(&self) -> Result<(), Error> {
        if let Access::Packet(namespace, switch) = &*self.access {
            switch.readdress(namespace)?;
        }
        self.fabric.cut_all_of(&self.port);
        Ok(())
    }

    /// Puts this node on the same side of the partition as `other`.
    pub fn join_side_of(&self, other: &Node) {
        self.fabric.rewire(|| self.port.set_side(other.port.side()));
    }

    /// All that the link has carried so far. Cheap enough to call on every event.
    ///
    /// Bytes count when they arrive. Those that left the queue and were then lost, to chance or to a
    /// cut, count for their sender all the same.
    pub fn traffic(&self) -> Traffic {
        self.port.traffic()
    }
}
