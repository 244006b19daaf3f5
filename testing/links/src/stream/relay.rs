//! The life of one proxied connection: the dial, the traffic, and the silence after a cut.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::Instant;

use super::pump::{End, Pump};
use super::socks::{self, Reply};
use super::{Proxy, buffers};
use crate::fabric::Connection;
use crate::port::Port;
use crate::route::{Route, until};

const ABANDONED_PROBE: Duration = Duration::from_secs(5);

/// Serves one dial by the node behind `dialler`. An error only means that a node hung up.
pub(super) async fn serve(proxy: Arc<Proxy>, dialler: Arc<Port>, mut client: TcpStream) -> io::Result<()> {
    client.set_nodelay(true)?;
    let target = socks::read_request(&mut client).await?;
    let connection = proxy.fabric.open(dialler, proxy.port_at(target));
    let dialled = tokio::select! {
        biased;
        () = connection.cut() => return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop),
        dialled = dial(&connection, target) => dialled,
    };
    match dialled {
        Ok(server) => {
            socks::reply(&mut client, Reply::Connected).await?;
            carry(&proxy, &connection, client, server).await;
            Ok(())
        }
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            socks::reply(&mut client, Reply::Refused).await
        }
        Err(_) => socks::reply(&mut client, Reply::Unreachable).await,
    }
}

/// Connects to `target`, after the round trip that the TCP handshake would take.
async fn dial(connection: &Connection, target: SocketAddr) -> io::Result<TcpStream> {
    let route = Route::new(&connection.dialler, &connection.listener);
    until(Instant::now() + route.rtt()).await;
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On the way to another machine there is a real network, which the kernel should be left to fill.
    if target.ip().is_loopback() {
        buffers::size(&SockRef::from(&socket), route.bytes_per_s());
    }
    socket.set_nodelay(true)?;
    socket.connect(target).await
}

async fn carry(proxy: &Proxy, connection: &Connection, client: TcpStream, server: TcpStream) {
    let near = End { socket: &client, port: &connection.dialler };
    let far = End { socket: &server, port: &connection.listener };
    let mut out = Pump::new(connection, near, far, &proxy.pipes);
    let mut back = Pump::new(connection, far, near, &proxy.pipes);
    let was_reset = tokio::select! {
        biased;
        () = connection.cut() => false,
        ended = async { tokio::try_join!(out.run(), back.run()) } => ended.is_err(),
    };
    if let Some(cut_at) = connection.cut_at() {
        out.lose_the_rest(cut_at);
        back.lose_the_rest(cut_at);
        tokio::join!(keep_silent(client), keep_silent(server));
    } else if was_reset {
        for socket in [&client, &server] {
            // Closing without lingering passes the reset on. It fails on the end that is gone already.
            let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
    }
}

/// Holds a socket open, and unread, until its node has let go of the other end.
///
/// The end of the stream does not show that: it may be stuck behind unread bytes, or come from a node
/// that still waits for an answer. A probe that draws a reset does.
async fn keep_silent(socket: TcpStream) {
    let probes = TcpKeepalive::new().with_time(ABANDONED_PROBE).with_interval(ABANDONED_PROBE);
    if SockRef::from(&socket).set_tcp_keepalive(&probes).is_ok() && socket.peer_addr().is_ok() {
        let _ = socket.ready(Interest::ERROR).await;
    }
}
