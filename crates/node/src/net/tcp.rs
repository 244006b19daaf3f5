//! Making TCP connections, tuned for long, thin and lossy links.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// In a storm every gateway dials at once, and a dropped SYN costs its sender a second.
const BACKLOG: u32 = 4096;

/// What the kernel may hold unsent. A control message waits behind this much, and so does the
/// decision on what to send next.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 << 10;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Tries each address of a `HOST:PORT` in turn.
pub async fn connect(host_and_port: &str) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    for address in lookup_host(host_and_port).await? {
        outcome = async { socket_for(address)?.connect(address).await }.await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

/// Makes closing this connection drop what is unsent, where it would otherwise be sent and paid for.
pub fn reset_on_close(stream: &TcpStream) {
    SockRef::from(stream).set_linger(Some(Duration::ZERO)).ok();
}

/// Connections that a listener accepts inherit its options.
fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        // Under 2% loss BBR is three times as fast as Cubic. Where it is not allowed, the default stays.
        SockRef::from(&socket).set_tcp_congestion(b"bbr").ok();
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
    }
    Ok(socket)
}
