//! Keeping a gateway's TCP connection to a [`Window`], by writing no more than that to its socket.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use blindmesh_platform::tcp;
use blindmesh_seal::saturating_usize;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::window::Window;

/// With a shorter round trip the kernel's mistakes are soon mended, and looking would cost more CPU.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// By how much the two hellos of TLS are longer than the two of TCP.
const HELLO_BYTES: f64 = 520.0;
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

impl Radio {
    /// `None` if the link is no radio, or the kernel cannot say. `hellos` is how long the TLS handshake took.
    pub fn detect(stream: &TcpStream, hellos: Duration) -> Option<Self> {
        let progress = tcp::progress(stream)?;
        let (round_trip, packet_bytes) = (progress.least_round_trip, packet_bytes(&progress));
        (round_trip >= LEAST_ROUND_TRIP).then(|| {
            // Both handshakes took one round trip, so the difference is the time to send the longer packets.
            let guess = HELLO_BYTES / hellos.saturating_sub(round_trip).as_secs_f64();
            let now = Instant::now();
            let next_look = Box::pin(sleep(Duration::ZERO));
            Self { window: Window::new(now, round_trip, guess), packet_bytes, restarted_at: now, next_look }
        })
    }

    pub fn packet_bytes(&self) -> usize {
        self.packet_bytes
    }

    pub fn round_trip(&self) -> Duration {
        self.window.round_trip()
    }

    /// How much may be written now, in whole packets. `None` once the kernel had better be left to it.
    pub fn poll_allowance(&mut self, cx: &mut Context<'_>, stream: &TcpStream) -> Poll<Option<usize>> {
        loop {
            let Some(progress) = tcp::progress(stream).filter(|_| !self.window.is_unsuited()) else {
                return Poll::Ready(None);
            };
            let now = Instant::now();
            if now >= self.restarted_at + RESTART_EVERY {
                self.restarted_at = now;
                tcp::restart_bbr(stream);
            }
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
