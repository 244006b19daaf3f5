//! How many bytes all reads and pins together may have asked for, and not yet got.
//!
//! On a slow link, answers from many archives crowd each other out until their connections pass for dead. So it begins
//! with one query's worth, allows more for as long as answers come quickly, and less once they do not.

use std::time::Duration;

use blindmesh_sync::limits::{QUERY_RANGE_BYTES, SMALL_ANSWER_BYTES};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// An answer that takes less than the first shows room on the link, and one that takes more than the second a queue.
const QUICK: Duration = Duration::from_secs(2);
const SLOW: Duration = Duration::from_secs(4);
/// After this long with nothing asked, the link may be another.
const IDLE: Duration = Duration::from_secs(30);
/// More than all reads' windows together.
const MAX_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct Throttle {
    /// Keeps those who wait in order.
    queue: Mutex<()>,
    flight: watch::Sender<Flight>,
}

#[derive(Default)]
struct Flight {
    bytes: u64,
    /// How many may be asked for beyond one query's worth.
    extra_bytes: u64,
    last_ended: Option<Instant>,
}

/// One query's place on the link, for as long as it is kept.
pub(crate) struct Place<'a> {
    throttle: &'a Throttle,
    bytes: u64,
    since: Instant,
}

impl Throttle {
    /// Waits until there is room for an answer of at most [`QUERY_RANGE_BYTES`].
    pub async fn admit(&self, bytes: u64) -> Place<'_> {
        // A few small answers may pass the queue.
        let (_turn, most) = if bytes <= SMALL_ANSWER_BYTES {
            (None, QUERY_RANGE_BYTES + 2 * SMALL_ANSWER_BYTES)
        } else {
            (Some(self.queue.lock().await), QUERY_RANGE_BYTES)
        };
        let has_room = |flight: &Flight| flight.bytes + bytes <= most + flight.extra_bytes;
        // This fails only if the sender is gone, and `self` holds it.
        _ = self.flight.subscribe().wait_for(has_room).await;
        self.flight.send_modify(|flight| {
            if flight.bytes == 0 && flight.last_ended.is_some_and(|at| at.elapsed() > IDLE) {
                flight.extra_bytes = 0;
            }
            flight.bytes += bytes;
        });
        Place { throttle: self, bytes, since: Instant::now() }
    }
}

impl Place<'_> {
    /// Its bytes have all come.
    pub fn note_delivery(self) {
        if self.since.elapsed() < QUICK {
            self.throttle
                .flight
                .send_modify(|flight| flight.extra_bytes = (flight.extra_bytes + self.bytes).min(MAX_BYTES));
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.throttle.flight.send_modify(|flight| {
            (flight.bytes, flight.last_ended) = (flight.bytes - self.bytes, Some(Instant::now()));
            if self.since.elapsed() > SLOW {
                flight.extra_bytes /= 2;
            }
        });
    }
}
