//! Joins the switches of several hosts into one network. A packet crosses its sender's link on one
//! host, goes to the other in a UDP datagram, and crosses its receiver's link there.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use rustix::net::sockopt::{set_socket_recv_buffer_size_force, set_socket_send_buffer_size_force};
use socket2::SockRef;
use tokio::net::UdpSocket;

use super::frame::Frame;

/// Deep enough that packets are dropped by the links' queues, and not by the socket's.
const BUFFER_BYTES: usize = 64 << 20;

/// The hosts of a network, and which of them this is. The nodes of host N have the addresses from
/// 10.N.0.1 on, in the order in which they were added.
#[derive(Clone, Debug)]
pub struct Hosts {
    /// Where each takes the others' packets.
    pub addresses: Vec<SocketAddr>,
    /// This host's place in that list.
    pub this: u8,
}

/// This host's way to the others.
pub(super) struct Trunk(UdpSocket);

impl Trunk {
    /// Opens it on the current runtime.
    pub fn open(hosts: &Hosts) -> io::Result<Self> {
        let own = hosts.addresses.get(usize::from(hosts.this)).ok_or(io::ErrorKind::InvalidInput)?;
        let socket = std::net::UdpSocket::bind(own)?;
        socket.set_nonblocking(true)?;
        set_socket_recv_buffer_size_force(&socket, BUFFER_BYTES)?;
        set_socket_send_buffer_size_force(&socket, BUFFER_BYTES)?;
        Ok(Self(UdpSocket::from_std(socket)?))
    }

    pub async fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.recv(buffer).await
    }

    /// A burst goes as its segments. One that the kernel will not take is lost, and TCP sends it again.
    pub fn send(&self, frame: &[u8], host: SocketAddr) {
        for (segment, _) in Frame::parse(frame).iter().flat_map(Frame::segments) {
            let _ = SockRef::from(&self.0).send_to(&segment, &host.into());
        }
    }
}

pub(super) const fn first_address(host: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, host, 0, 1)
}

pub(super) fn host_of(node: Ipv4Addr) -> u8 {
    node.octets()[1]
}
