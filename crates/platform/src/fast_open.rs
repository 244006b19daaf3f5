//! TCP Fast Open (RFC 7413): a dial's first bytes go in its SYN, which saves a round trip.
//!
//! It uses no cookies, since a gateway that fails over has none for the next archive, and a carrier changes the
//! address for which they were made. All that can be replayed or forged is a TLS hello, which opens nothing.
//!
//! A listener takes the bytes only if its host has `net.ipv4.tcp_fastopen=3`. If it does not, the kernel sends
//! them again after the handshake. If a carrier drops such a SYN, the kernel's second one has no bytes in it.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use libc::c_int;
use socket2::SockRef;
use tokio::net::TcpSocket;

/// The bit of `tcpi_options` that says that the bytes were taken.
pub const TCPI_OPT_SYN_DATA: u8 = 32;

/// How many callers may be answered before they have proved their address. Any more get a plain handshake, so
/// forged SYNs cannot crowd out the rest.
const UNPROVED_CALLERS: c_int = 256;

/// Lets a socket that is about to listen take bytes from a SYN.
pub fn allow(socket: &TcpSocket) {
    set_option(socket, libc::TCP_FASTOPEN, UNPROVED_CALLERS);
    set_option(socket, libc::TCP_FASTOPEN_NO_COOKIE, 1);
}

/// Sends a SYN, and says how many of `bytes` went in it. `None` if no SYN was sent, so a plain dial may follow.
pub fn begin(socket: &TcpSocket, address: SocketAddr, bytes: &[u8]) -> Option<usize> {
    if bytes.is_empty() {
        return None;
    }
    set_option(socket, libc::TCP_FASTOPEN_NO_COOKIE, 1);
    let flags = libc::MSG_FASTOPEN | libc::MSG_NOSIGNAL;
    match SockRef::from(socket).send_to_with_flags(bytes, &address.into(), flags) {
        Ok(sent) => Some(sent),
        Err(error) if error.raw_os_error() == Some(libc::EINPROGRESS) => Some(0),
        // Either Fast Open is switched off, or the plain dial will fail in the same way.
        Err(_) => None,
    }
}

/// A failure is ignored, since a kernel that lacks the option merely makes plain handshakes.
#[allow(unsafe_code, reason = "no crate of ours sets these")]
fn set_option(socket: &TcpSocket, option: c_int, value: c_int) {
    let len = c_int::BITS / 8;
    // SAFETY: the descriptor is open, and the call reads one `int`.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), len)
    };
}
