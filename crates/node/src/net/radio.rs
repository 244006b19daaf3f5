//! Keeping a gateway's TCP connection to a [`Window`], by writing no more than that to its socket.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use blindmesh_platform::tcp;
use blindmesh_seal::saturating_usize;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::recent_rate::RecentRate;
use super::window::Window;

/// With a shorter round trip the kernel's mistakes are soon mended, and looking would cost more CPU.
pub const LEAST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// By how much each side's hello of TLS is longer than its SYN.
const OUR_HELLO_BYTES: f64 = 160.0;
const THEIR_HELLO_BYTES: f64 = 360.0;
const LARGEST_PACKET_BYTES: usize = 1460;
/// Every ten seconds BBR all but stops for a round trip, to drain a queue that the window keeps short
/// anyway. That idles a radio for 4% of its time, unless BBR has been started afresh meanwhile.
const RESTART_EVERY: Duration = Duration::from_secs(7);

/// The sending side of a connection on a radio.
pub struct Radio {
    window: Window,
    packet_bytes: usize,
    restarted_at: Instant,
    next_look: Pin<Box<Sleep>>,
}

/// What a dial has shown of the link.
#[derive(Clone, Copy)]
pub struct Handshake {
    /// From the answer to our SYN until the other side's hello had arrived.
    pub took: Duration,
    /// Whether our hello was in the SYN, though the other host may have ignored it.
    pub was_hello_in_syn: bool,
    /// The rate at which early records went meanwhile, if any did.
    pub early_bytes_per_s: Option<u64>,
}

impl Handshake {
    /// A first guess at the link's rate. What the handshake took beyond waiting is the time to carry its longer packets.
    fn bytes_per_s(self, progress: &tcp::Progress) -> f64 {
        let waiting = if progress.is_fast_open { Duration::ZERO } else { progress.least_round_trip };
        // A hello in the SYN has been counted in the round trip.
        let bytes = THEIR_HELLO_BYTES + if self.was_hello_in_syn { 0.0 } else { OUR_HELLO_BYTES };
        bytes / self.took.saturating_sub(waiting).as_secs_f64()
    }
}

impl Radio {
    /// `None` if the link is no radio, or the kernel cannot say.
    pub fn detect(stream: &TcpStream, handshake: Handshake) -> Option<Self> {
        let progress = tcp::progress(stream)?;
        let (round_trip, packet_bytes) = (progress.least_round_trip, packet_bytes(&progress));
        (round_trip >= LEAST_ROUND_TRIP).then(|| {
            let guess = handshake.bytes_per_s(&progress);
            let now = Instant::now();
            let mut window = Window::new(now, round_trip, guess);
            handshake.early_bytes_per_s.inspect(|&rate| window.go_on_from_head_start(rate));
            let next_look = Box::pin(sleep(Duration::ZERO));
            Self { window, packet_bytes, restarted_at: now, next_look }
        })
    }

    pub fn packet_bytes(&self) -> usize {
        self.packet_bytes
    }

    pub fn round_trip(&self) -> Duration {
        self.window.round_trip()
    }

    /// How much may be written now, in whole packets. `None` once the kernel had better be left to it.
    pub fn poll_allowance(
        &mut self,
        cx: &mut Context<'_>,
        stream: &TcpStream,
        recent_rate: &RecentRate,
    ) -> Poll<Option<usize>> {
        loop {
            let Some(progress) = tcp::progress(stream).filter(|_| !self.window.is_unsuited()) else {
                return Poll::Ready(None);
            };
            let now = Instant::now();
            if now >= self.restarted_at + RESTART_EVERY {
                self.restarted_at = now;
                tcp::restart_bbr(stream);
            }
            self.window.note_round_trip(progress.least_round_trip.max(LEAST_ROUND_TRIP));
            self.window.share_rate(now, progress.arrived, recent_rate);
            let room = saturating_usize(self.window.room(now, progress.written, progress.arrived));
            self.packet_bytes = packet_bytes(&progress);
            if room >= self.packet_bytes {
                // While we are sending, an ACK can ride on the next packet.
                tcp::delay_acks(stream);
                return Poll::Ready(Some(room - room % self.packet_bytes));
            }
            // No event tells a process of an ACK.
            self.next_look.as_mut().reset(now + self.window.look_every());
            ready!(self.next_look.as_mut().poll(cx));
        }
    }
}

/// Where packets are huge, the window may be smaller than one.
fn packet_bytes(progress: &tcp::Progress) -> usize {
    progress.packet_bytes.min(LARGEST_PACKET_BYTES)
}
