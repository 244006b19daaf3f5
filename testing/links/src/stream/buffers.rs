//! Keeps the kernel from hiding a slow link from its sender.
//!
//! Left alone, loopback sockets swallow megabytes, which is minutes of a radio link. A small receive
//! buffer takes care of the proxy's half. The sender's half is not ours to set, but the kernel sizes
//! it in segments, so offering a small segment shrinks it to what it would be on a real link.

use socket2::Socket;

/// The TCP payload of an Ethernet frame.
pub(super) const SEGMENT_BYTES: usize = 1_448;

const BUFFERED_S: f64 = 0.05;
const MIN_BUFFER_BYTES: usize = 8 << 10;
const MAX_BUFFER_BYTES: usize = 512 << 10;

/// Prepares a socket, before its handshake, for a link of that rate.
pub(super) fn size(socket: &Socket, bytes_per_s: Option<f64>) {
    let wanted = bytes_per_s.map_or(usize::MAX, |rate| (rate * BUFFERED_S) as usize);
    let kernels_choice = 0;
    let segment = if wanted < MAX_BUFFER_BYTES { SEGMENT_BYTES as u32 } else { kernels_choice };
    // These only tune the push-back. Rate, delay and counts are right without them.
    let _ = socket.set_recv_buffer_size(wanted.clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    let _ = socket.set_tcp_mss(segment);
    // A controller that paces, as BBR does, would add delays of its own. Every kernel has Reno.
    let _ = socket.set_tcp_congestion(b"reno");
}
