//! Stream links: each node dials through a SOCKS5 endpoint of its own, which tells the proxy who is
//! calling, as the address dialled tells it who is called.

mod buffers;
mod pump;
mod relay;
mod socks;
mod splice;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

use crate::Link;
use crate::error::{Error, during};
use crate::fabric::Fabric;
use crate::port::Port;
use splice::Pipes;

const PROXY_PORT: u16 = 14_870;
const NODE_PORT: u16 = 14_871;
const LISTEN_BACKLOG: u32 = 1_024;
const ADDRESS_DRAWS: usize = 32;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// What all endpoints share.
pub(crate) struct Proxy {
    fabric: Arc<Fabric>,
    ports: RwLock<HashMap<SocketAddr, Arc<Port>>>,
    pipes: Pipes,
}

impl Proxy {
    pub fn new(fabric: Arc<Fabric>) -> Arc<Self> {
        Arc::new(Self { fabric, ports: RwLock::default(), pipes: Pipes::default() })
    }

    /// Opens an endpoint for `port`, served by the current runtime.
    pub fn attach(self: &Arc<Self>, port: Arc<Port>) -> Result<Endpoint, Error> {
        let endpoint = Endpoint::open().map_err(during("open a node's proxy"))?;
        self.ports.write().insert(endpoint.node_address(), Arc::clone(&port));
        tokio::spawn(Arc::clone(self).accept(Arc::clone(&endpoint.listener), port));
        Ok(endpoint)
    }

    async fn accept(self: Arc<Self>, listener: Arc<TcpListener>, port: Arc<Port>) {
        loop {
            match listener.accept().await {
                Ok((client, _)) => drop(tokio::spawn(relay::serve(self.clone(), port.clone(), client))),
                // Out of descriptors, most likely. The dial waits in the backlog.
                Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
            }
        }
    }

    /// The port behind `address`. The world outside has no link to share, so it gets a fresh one.
    fn port_at(&self, address: SocketAddr) -> Arc<Port> {
        self.ports.read().get(&address).cloned().unwrap_or_default()
    }
}

/// A node's loopback address, which is its own for as long as its proxy listens there.
pub(crate) struct Endpoint {
    ip: IpAddr,
    listener: Arc<TcpListener>,
}

impl Endpoint {
    fn open() -> io::Result<Self> {
        for _ in 0..ADDRESS_DRAWS {
            let ip = Ipv4Addr::new(127, rand::random_range(2..255), rand::random(), rand::random()).into();
            match Self::open_at(ip) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                opened => return opened,
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    fn open_at(ip: IpAddr) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::new(ip, PROXY_PORT))?;
        buffers::size(&SockRef::from(&socket), None);
        Ok(Self { ip, listener: Arc::new(socket.listen(LISTEN_BACKLOG)?) })
    }

    pub fn node_address(&self) -> SocketAddr {
        SocketAddr::new(self.ip, NODE_PORT)
    }

    pub fn proxy_address(&self) -> SocketAddr {
        SocketAddr::new(self.ip, PROXY_PORT)
    }

    /// Sizes the buffers of the connections that the node dials from now on.
    pub fn size_buffers(&self, link: &Link) {
        buffers::size(&SockRef::from(&*self.listener), link.upward().bytes_per_s());
    }
}
