//! Making TCP connections, tuned for long, thin and lossy links.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
#[cfg(unix)]
use std::os::fd::AsFd as AsSocket;
#[cfg(windows)]
use std::os::windows::io::AsSocket;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

#[cfg(target_os = "linux")]
use crate::fast_open;

/// Whether [`overhead_bytes`] can say.
pub const KNOWS_OVERHEAD: bool = cfg!(target_os = "linux");

/// In a storm every gateway dials at once, and a dropped SYN costs its sender a second.
const BACKLOG: u32 = 4096;

/// What the kernel may hold unsent. A control message waits behind this much, and so does the
/// decision on what to send next.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 << 10;

/// How long one of a name's addresses is tried alone. It is a little more than a satellite's round trip, since each try costs radio.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(800);

/// Where to [`listen`] on every interface, for IPv4 and for IPv6 too, unless the kernel has none.
pub fn every_interface(port: u16) -> SocketAddr {
    match TcpSocket::new_v6() {
        Ok(_) => (Ipv6Addr::UNSPECIFIED, port).into(),
        Err(_) => (Ipv4Addr::UNSPECIFIED, port).into(),
    }
}

/// Call it within a runtime.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket_for(address)?;
    // On Windows this would let two programs share the port, and is not needed after a restart.
    socket.set_reuseaddr(cfg!(unix))?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    #[cfg(target_os = "linux")]
    fast_open::allow(&socket);
    let listener = socket.listen(BACKLOG)?;
    delay_acks(&listener);
    Ok(listener)
}

/// Under which name a connection counts, where strangers share places. One host can have a whole IPv6 network.
pub fn origin(from: SocketAddr) -> IpAddr {
    match from.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// What a dial may be told, and tells.
#[derive(Clone, Copy)]
pub struct Dialling<'a> {
    /// The most payload that either end may put in a packet. Only Linux heeds it, and not on loopback.
    pub segment_bytes: Option<u32>,
    /// Is given the [`overhead_bytes`] of each try that fails or is called off.
    pub on_vain_try: &'a (dyn Fn(u64) + Sync),
}

/// Connects to whichever address answers first, and sends `first_bytes`: with the SYN, if it can.
///
/// The next address is tried as soon as one has failed or been silent for a while, and a silent one is still waited for.
pub async fn connect(
    addresses: &[SocketAddr],
    first_bytes: &[u8],
    dialling: Dialling<'_>,
) -> io::Result<TcpStream> {
    let mut untried = with_families_in_turn(addresses).into_iter();
    let mut tries = FuturesUnordered::new();
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        tries.extend(untried.next().map(|address| connect_to(address, first_bytes, dialling)));
        let patience = if untried.len() == 0 { Duration::MAX } else { NEXT_ADDRESS_AFTER };
        match timeout(patience, tries.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_silence) => {}
        }
    }
}

/// As in RFC 8305. If one family has no route, all of its addresses are dead.
fn with_families_in_turn(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let turn = |index: usize| {
        addresses[..index].iter().filter(|earlier| earlier.is_ipv4() == addresses[index].is_ipv4()).count()
    };
    let mut order = Vec::from_iter(0..addresses.len());
    order.sort_by_cached_key(|&index| turn(index));
    order.into_iter().map(|index| addresses[index]).collect()
}

#[cfg(target_os = "linux")]
async fn connect_to(
    address: SocketAddr,
    first_bytes: &[u8],
    dialling: Dialling<'_>,
) -> io::Result<TcpStream> {
    /// Tokio's own dial would close the socket before the kernel could be asked what it has sent.
    struct Unanswered<'a>(Option<TcpStream>, Dialling<'a>);

    impl Drop for Unanswered<'_> {
        fn drop(&mut self) {
            self.0.as_ref().and_then(overhead_bytes).inspect(|&bytes| (self.1.on_vain_try)(bytes));
        }
    }

    let socket = socket_for(address)?;
    delay_acks(&socket);
    if let Some(bytes) = dialling.segment_bytes.filter(|_| !address.ip().is_loopback()) {
        SockRef::from(&socket).set_tcp_mss(bytes)?;
    }
    let sent = match fast_open::begin(&socket, address, first_bytes) {
        Some(sent) => sent,
        None => match SockRef::from(&socket).connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => 0,
        },
    };
    let stream = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    drop(socket);
    let mut dial = Unanswered(None, dialling);
    let stream = dial.0.insert(stream);
    stream.writable().await?;
    stream.take_error()?.map_or(Ok(()), Err)?;
    send_rest(dial.0.take().expect("it was put there"), &first_bytes[sent..]).await
}

#[cfg(not(target_os = "linux"))]
async fn connect_to(address: SocketAddr, first_bytes: &[u8], _: Dialling<'_>) -> io::Result<TcpStream> {
    send_rest(socket_for(address)?.connect(address).await?, first_bytes).await
}

async fn send_rest(mut stream: TcpStream, rest: &[u8]) -> io::Result<TcpStream> {
    delay_acks(&stream);
    stream.write_all(rest).await?;
    Ok(stream)
}

/// Lets the next ACK wait a moment for a packet to ride on, such as the next step of a handshake. The kernel
/// would often send it in a packet of its own.
pub fn delay_acks(_socket: &impl AsSocket) {
    #[cfg(target_os = "linux")]
    SockRef::from(_socket).set_tcp_quickack(false).ok();
}

/// How far a connection's sending has got, in bytes of payload.
pub struct Progress {
    /// What the kernel has taken.
    pub written: u64,
    /// With those that have arrived beyond a hole.
    pub arrived: u64,
    /// What a full packet carries.
    pub packet_bytes: usize,
    /// The shortest that has been seen.
    pub least_round_trip: Duration,
    /// How many of the peer's packets have arrived behind a hole. Linux before 5.4 says none.
    pub packets_out_of_order: u32,
    /// Whether the other host took the bytes that came with the SYN.
    pub is_fast_open: bool,
    /// Whether the oldest bytes that have yet to arrive have timed out, and been sent again.
    pub is_repeating: bool,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no crate of ours asks the kernel these")]
fn info(stream: &TcpStream) -> Option<libc::tcp_info> {
    let fd = std::os::fd::AsRawFd::as_raw_fd(stream);
    // SAFETY: `tcp_info` holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    #[expect(clippy::cast_possible_truncation, reason = "it has a few hundred bytes")]
    let mut len = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open. The call writes at most `len` bytes.
    let failed = unsafe {
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut len) < 0
    };
    (!failed).then_some(info)
}

/// What a connection has put on the line so far beyond its payload, both ways: headers, and what it has sent again.
#[cfg(target_os = "linux")]
pub fn overhead_bytes(stream: &TcpStream) -> Option<u64> {
    const TCPI_OPT_TIMESTAMPS: u8 = 1;
    let info = info(stream)?;
    let ip_bytes = if stream.local_addr().ok()?.ip().to_canonical().is_ipv4() { 20 } else { 40 };
    let tcp_bytes = match info.tcpi_options & TCPI_OPT_TIMESTAMPS {
        // So far there have only been SYNs, which offer every option.
        _ if info.tcpi_bytes_acked == 0 && info.tcpi_bytes_received == 0 => 40,
        0 => 20,
        _ => 32,
    };
    let packets = u64::from(info.tcpi_segs_out) + u64::from(info.tcpi_segs_in);
    Some(packets * (ip_bytes + tcp_bytes) + info.tcpi_bytes_retrans)
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn overhead_bytes(_: &TcpStream) -> Option<u64> {
    None
}

/// `None` until the kernel knows.
#[cfg(target_os = "linux")]
pub fn progress(stream: &TcpStream) -> Option<Progress> {
    let (info, unacknowledged) = (info(stream)?, unacknowledged_bytes(stream)?);
    let is_known = info.tcpi_snd_mss > 0 && (1..u32::MAX).contains(&info.tcpi_min_rtt);
    is_known.then(|| Progress {
        written: info.tcpi_bytes_acked + unacknowledged,
        arrived: info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
        packet_bytes: info.tcpi_snd_mss as usize,
        least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        packets_out_of_order: info.tcpi_rcv_ooopack,
        is_fast_open: info.tcpi_options & fast_open::TCPI_OPT_SYN_DATA != 0,
        is_repeating: info.tcpi_retransmits > 0,
    })
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn progress(_: &TcpStream) -> Option<Progress> {
    None
}

/// What the kernel has taken, and the other host has yet to acknowledge.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no crate of ours asks the kernel this")]
fn unacknowledged_bytes(stream: &TcpStream) -> Option<u64> {
    let (fd, mut bytes) = (std::os::fd::AsRawFd::as_raw_fd(stream), 0u32);
    // SAFETY: the descriptor is open, and the call writes one `int`.
    let failed = unsafe { libc::ioctl(fd, libc::TIOCOUTQ, &raw mut bytes) < 0 };
    (!failed).then_some(bytes.into())
}

/// Makes BBR forget what it has measured. The kernel starts it afresh only if another has run in between.
pub fn restart_bbr(_stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(_stream);
        // Where BBR is not allowed we could not come back from Reno.
        if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0")) {
            socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(b"bbr")).ok();
        }
    }
}

/// Whether the other end has closed by now. Only Linux tells that before all that it sent has been read.
pub fn has_closed(stream: &TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        if poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1) {
            return true;
        }
    }
    match SockRef::from(stream).peek(&mut [MaybeUninit::uninit()]) {
        Ok(len) => len == 0,
        Err(error) => !matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted),
    }
}

/// Makes closing this connection drop what is unsent, where it would otherwise be sent and paid for.
pub fn reset_on_close(stream: &TcpStream) {
    SockRef::from(stream).set_linger(Some(Duration::ZERO)).ok();
}

/// Takes back [`reset_on_close`].
pub fn flush_on_close(stream: &TcpStream) {
    SockRef::from(stream).set_linger(None).ok();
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_keep_the_next_from_being_tried() {
        // A listener whose queue is full drops each SYN.
        let (any_port, full) = (SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), TcpSocket::new_v4().unwrap());
        full.bind(any_port).unwrap();
        let full = full.listen(0).unwrap();
        let _queued = TcpStream::connect(full.local_addr().unwrap()).await.unwrap();
        let open = listen(any_port).unwrap();

        let addresses = [full.local_addr().unwrap(), open.local_addr().unwrap()];
        let dialling = Dialling { segment_bytes: None, on_vain_try: &drop };
        // The kernel would go on trying the first for two minutes.
        let stream =
            timeout(Duration::from_secs(60), connect(&addresses, &[], dialling)).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn the_families_take_turns_in_the_resolvers_order() {
        let [a, b, c, d] = ["[::1]:1", "[::1]:2", "127.0.0.1:3", "127.0.0.1:4"].map(|it| it.parse().unwrap());
        assert_eq!(with_families_in_turn(&[a, b, c, d]), [a, c, b, d]);
    }
}
