//! Hearing an archive from behind a hole in the stream.
//!
//! When one of an archive's words is lost, the next waits in the kernel until the first has been sent again.
//! On a radio that takes longer than a failover, so a gateway would leave a healthy archive, and with it half a
//! batch. But the kernel counts packets that arrive out of order, and each shows that the archive is still talking.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use blindmesh_platform::tcp;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// No event tells a process of such a packet, so we look, this many times in a round trip.
const LOOKS_PER_ROUND_TRIP: u32 = 4;
/// After this many round trips in which nothing has happened, the connection is idle, and may let the board sleep.
const ROUND_TRIPS: u32 = 16;

/// Watches one connection for packets that arrive behind a hole.
pub struct Holes {
    round_trip: Duration,
    packets: u32,
    idle_at: Instant,
    next_look: Pin<Box<Sleep>>,
}

impl Holes {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, packets: 0, idle_at: Instant::now(), next_look: Box::pin(sleep(Duration::ZERO)) }
    }

    /// Something has happened on the connection, so more may follow.
    pub fn on_activity(&mut self) {
        self.idle_at = Instant::now() + ROUND_TRIPS * self.round_trip;
    }

    /// Ready once another packet has arrived behind a hole.
    pub fn poll_packet(&mut self, cx: &mut Context<'_>, stream: &TcpStream) -> Poll<()> {
        while Instant::now() < self.idle_at {
            ready!(self.next_look.as_mut().poll(cx));
            self.next_look.as_mut().reset(Instant::now() + self.round_trip / LOOKS_PER_ROUND_TRIP);
            let packets =
                tcp::progress(stream).map_or(self.packets, |progress| progress.packets_out_of_order);
            if packets != self.packets {
                self.packets = packets;
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }
}
