//! Plain blocking TCP between the nodes of a network of either kind.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use blindmesh_links::{Link, Node};

pub fn link(rtt_ms: u64, bits_per_s: u64) -> Link {
    Link::new(Duration::from_millis(rtt_ms), Some(bits_per_s))
}

pub fn listen(node: &Node) -> TcpListener {
    node.enter(|| TcpListener::bind(node.address())).unwrap().unwrap()
}

/// Dials as a node would, and gives up after `patience`.
pub fn dial(from: &Node, to: &Node, patience: Duration) -> io::Result<TcpStream> {
    let first_hop = from.proxy().unwrap_or(to.address());
    let mut stream = from.enter(|| TcpStream::connect_timeout(&first_hop, patience)).unwrap()?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(patience))?;
    if from.proxy().is_some() {
        let SocketAddr::V4(target) = to.address() else { unreachable!("nodes have IPv4 addresses") };
        stream.write_all(
            &[&[5, 1, 0, 5, 1, 0, 1], &target.ip().octets()[..], &target.port().to_be_bytes()].concat(),
        )?;
        let mut replies = [0; 12];
        stream.read_exact(&mut replies)?;
        if replies[3] != 0 {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
    }
    Ok(stream)
}
