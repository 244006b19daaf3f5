//! Packet links: each node lives in a network namespace whose only way out is a TUN device, and a
//! switch carries its TCP packets to the others. The node's own sockets meet the delay and the loss.

mod delivery;
mod frame;
mod namespace;
mod trunk;
mod tun;

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use parking_lot::RwLock;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::error::{Error, during};
use crate::fabric::{Connection, Fabric};
use crate::port::Port;
use crate::route::Route;
use delivery::{Destination, Inlet, Packet};
use frame::Frame;
pub(crate) use namespace::Namespace;
pub use trunk::Hosts;
use trunk::{Trunk, first_address, host_of};
use tun::Tun;

/// From this rate up, the kernel's 64 KiB bursts last too short a time to be worth taking apart.
const BURST_BYTES_PER_S: f64 = 50e6;

/// Carries packets between namespaces.
pub(crate) struct Switch {
    fabric: Arc<Fabric>,
    seed: u64,
    first_address: Ipv4Addr,
    inlets: RwLock<HashMap<Ipv4Addr, Arc<Inlet>>>,
    other_hosts: HashMap<u8, Arc<Inlet>>,
    flows: RwLock<HashMap<[SocketAddrV4; 2], Flow>>,
}

/// The latest connection between two sockets.
struct Flow {
    first_sequence: u32,
    connection: Arc<Connection>,
}

impl Switch {
    pub fn new(fabric: Arc<Fabric>, seed: u64) -> Result<Self, Error> {
        let first_address = first_address(0);
        Namespace::create(first_address).map_err(|error| Error::CannotApply {
            what: "packet links",
            why: format!("they need root, /dev/net/tun and `ip` ({error})"),
        })?;
        let (inlets, other_hosts, flows) = Default::default();
        Ok(Self { fabric, seed, first_address, inlets, other_hosts, flows })
    }

    /// Makes this the switch of one host among several, served by the current runtime.
    pub fn join(mut self, hosts: &Hosts) -> Result<Arc<Self>, Error> {
        let trunk = Arc::new(Trunk::open(hosts).map_err(during("listen for the other hosts"))?);
        // Their nodes' links are applied over there, so here they all stand behind one that is unshaped.
        let elsewhere = Arc::new(Port::default());
        self.first_address = first_address(hosts.this);
        for (host, &address) in (0..=u8::MAX).zip(&hosts.addresses).filter(|&(host, _)| host != hosts.this) {
            let destination = Destination::Host(Arc::clone(&trunk), address);
            self.other_hosts.insert(host, Arc::new(Inlet::start(Arc::clone(&elsewhere), destination)));
        }
        let draws = SmallRng::seed_from_u64(self.seed ^ (u64::from(hosts.this) << 32));
        let switch = Arc::new(self);
        let outlet = Outlet { switch: Arc::clone(&switch), port: elsewhere, draws };
        tokio::spawn(outlet.run(Source::OtherHosts(trunk)));
        Ok(switch)
    }

    /// Makes a namespace for `port`, served by the current runtime.
    pub fn attach(self: &Arc<Self>, port: Arc<Port>) -> Result<Namespace, Error> {
        let mut inlets = self.inlets.write();
        let ip = self.unused_address(&inlets);
        let (namespace, device) = Namespace::create(ip).map_err(during("make a network namespace"))?;
        let tun = Arc::new(Tun::new(device).map_err(during("watch a TUN device"))?);
        inlets.insert(ip, Arc::new(Inlet::start(Arc::clone(&port), Destination::Node(Arc::clone(&tun)))));
        let draws = SmallRng::seed_from_u64(self.seed ^ (u64::from(ip.to_bits()) << 32));
        tokio::spawn(Outlet { switch: Arc::clone(self), port, draws }.run(Source::Node(tun)));
        Ok(namespace)
    }

    /// Gives a node an address that nobody has had. Its old one leads to it still, as a carrier's might,
    /// and its kernel drops what comes that way.
    pub fn readdress(&self, namespace: &Namespace) -> Result<(), Error> {
        let mut inlets = self.inlets.write();
        let (old, new) = (namespace.ip(), self.unused_address(&inlets));
        let inlet = Arc::clone(&inlets[&old]);
        inlets.insert(new, inlet);
        drop(inlets);
        namespace.set_ip(new)
    }

    /// The connection to which `frame` belongs. A repeated SYN belongs to the one that it first
    /// opened, so a dial that began during a cut stays dead, as it does on stream links.
    fn connection(&self, frame: &Frame, from: &Arc<Port>, to: &Arc<Port>) -> Option<Arc<Connection>> {
        let mut sockets = [frame.source(), frame.destination()];
        sockets.sort();
        let opens = frame.opening_sequence();
        if let Some(flow) = self.flows.read().get(&sockets)
            && opens.is_none_or(|sequence| sequence == flow.first_sequence)
        {
            return Some(Arc::clone(&flow.connection));
        }
        let first_sequence = opens?;
        let connection = self.fabric.open(Arc::clone(from), Arc::clone(to));
        self.flows.write().insert(sockets, Flow { first_sequence, connection: Arc::clone(&connection) });
        Some(connection)
    }

    fn unused_address(&self, inlets: &HashMap<Ipv4Addr, Arc<Inlet>>) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.first_address.to_bits() + inlets.len() as u32)
    }

    fn way_to(&self, node: Ipv4Addr) -> Option<Arc<Inlet>> {
        self.inlets.read().get(&node).or_else(|| self.other_hosts.get(&host_of(node))).cloned()
    }
}

/// Where packets come from.
enum Source {
    Node(Arc<Tun>),
    OtherHosts(Arc<Trunk>),
}

impl Source {
    async fn receive(&self, buffer: &mut [u8]) -> std::io::Result<usize> {
        match self {
            Self::Node(tun) => tun.receive(buffer).await,
            Self::OtherHosts(trunk) => trunk.receive(buffer).await,
        }
    }
}

/// Takes the packets of one source.
struct Outlet {
    switch: Arc<Switch>,
    port: Arc<Port>,
    draws: SmallRng,
}

impl Outlet {
    async fn run(mut self, source: Source) {
        let mut buffer = vec![0; frame::MAX_BYTES];
        while let Ok(length) = source.receive(&mut buffer).await {
            if let Some(frame) = Frame::parse(&buffer[..length]) {
                self.forward(&frame);
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    fn forward(&mut self, frame: &Frame) {
        let Some(inlet) = self.switch.way_to(*frame.destination().ip()) else { return };
        let Some(connection) = self.switch.connection(frame, &self.port, inlet.port()) else { return };
        if connection.cut_at().is_some() {
            // A link that is up charges for a packet that goes nowhere.
            if self.port.is_online() {
                self.port.outbound.count(frame.wire_bytes());
            }
            return;
        }
        let port = Arc::clone(&self.port);
        let route = Route::new(&port, inlet.port());
        let lossless = route.is_lossless();
        if lossless && route.is_instant() {
            route.count(frame.wire_bytes());
            inlet.hand_over(frame.bytes());
        } else if lossless && route.bytes_per_s().is_none_or(|rate| rate >= BURST_BYTES_PER_S) {
            self.enqueue(&route, &inlet, &connection, frame.bytes().to_vec(), frame.wire_bytes());
        } else {
            for (segment, wire_bytes) in frame.segments() {
                self.enqueue(&route, &inlet, &connection, segment, wire_bytes);
            }
        }
    }

    /// Queues a packet, or drops it if there is no room. One that is lost takes its turn all the same.
    fn enqueue(
        &mut self,
        route: &Route,
        inlet: &Inlet,
        connection: &Arc<Connection>,
        bytes: Vec<u8>,
        wire_bytes: usize,
    ) {
        let now = Instant::now();
        if route.is_full(now) {
            return;
        }
        let packet = Packet {
            sender: Arc::clone(&self.port),
            connection: Arc::clone(connection),
            passage: route.send(wire_bytes, now),
            wire_bytes,
            bytes: (!route.loses(&mut self.draws)).then_some(bytes),
        };
        inlet.expect(packet);
    }
}
