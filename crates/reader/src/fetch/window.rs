//! How far ahead a read fetches.
//!
//! A fixed window is too small for a fast link that is far away, and on a slow one it queues for minutes. So it follows what
//! the link delivers in a round trip, with room to find out whether it could deliver more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_sync::Gauge;
use futures_util::stream::{self, FuturesOrdered};
use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// So many reads work well ahead, which takes some megabytes for each. Any more fetch a slice at a time until one has ended.
const ROOMY_READS: u64 = 32;
/// Beyond so many, a read of one file goes in turns and keeps nothing between them. Only so many have a turn at once.
const WORKING_READS: u64 = 128;
const TURNS_AT_ONCE: usize = 32;
/// Less than a slice of a large object, and enough for some small ones.
const LEAN_BYTES: u64 = 128 << 10;
/// The least for each of the roomy ones.
const MIN_BYTES: u64 = 2 << 20;
/// The most for all reads together, which fills a gigabit link of 100 ms. All of it is in memory whenever the caller
/// pauses, and the heap can keep as much again in holes.
const MAX_BYTES: u64 = 12 << 20;
/// The window is this many round trips' worth.
const GAIN: u32 = 3;

/// A shorter round trip than this says more about the scheduler than about the link.
const SHORTEST_TRIP: Duration = Duration::from_millis(10);
/// After this many round trips with nothing delivered, and no read under way, the link may be another.
const IDLE_TRIPS: u32 = 100;

/// Clones are the same window.
#[derive(Clone, Default)]
pub(crate) struct Window(Arc<Mutex<Link>>, Places);

#[derive(Clone)]
struct Places(Arc<Semaphore>);

impl Default for Places {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(TURNS_AT_ONCE)))
    }
}

#[derive(Default)]
struct Link {
    reads: u64,
    roomy_reads: u64,
    /// Each archive's quickest answer.
    quickest: BTreeMap<MachineId, Duration>,
    /// The average of those, over the archives that are answering.
    trip: Duration,
    gauge: Gauge,
    /// When the first delivery came, and the last.
    delivered_at: Option<(Instant, Instant)>,
}

/// One read's share of the window, for as long as it is kept.
pub(crate) struct Share {
    window: Window,
    is_roomy: AtomicBool,
}

impl Window {
    pub fn share(&self) -> Share {
        let mut link = self.0.lock();
        if link.reads == 0
            && link.delivered_at.is_some_and(|(_, last)| last.elapsed() > link.trip * IDLE_TRIPS)
        {
            *link = Link::default();
        }
        link.reads += 1;
        Share { window: self.clone(), is_roomy: false.into() }
    }

    pub fn is_crowded(&self) -> bool {
        self.0.lock().reads >= WORKING_READS
    }

    /// Does the work of a read that has no room, in its turn.
    pub async fn in_turn<R>(self, work: impl Future<Output = R>) -> R {
        let _turn = self.1.0.acquire().await;
        work.await
    }

    pub fn note_answer(&self, archive: MachineId, took: Duration) {
        let mut link = self.0.lock();
        let quickest = *link.quickest.entry(archive).and_modify(|it| *it = took.min(*it)).or_insert(took);
        let trip = if link.trip.is_zero() { quickest } else { (link.trip * 7 + quickest) / 8 };
        link.trip = trip.max(SHORTEST_TRIP);
    }

    pub fn note_delivery(&self, bytes: u64) {
        let (mut link, now) = (self.0.lock(), Instant::now());
        let trip = link.trip.max(SHORTEST_TRIP);
        let (first, last) = link.delivered_at.unwrap_or((now, now));
        link.delivered_at = Some((first, now));
        link.gauge.set_span(trip);
        // Even a lone delivery shows that at least so much comes in a round trip.
        link.gauge.count(now - first, 0);
        link.gauge.count(now - first, bytes);
        // One stall must not close the window.
        link.gauge.note_wanted(trip.min(now - last));
    }
}

impl Share {
    /// Takes one of the places for those that work well ahead, if it has none and one is free.
    pub fn is_roomy(&self) -> bool {
        let mut link = self.window.0.lock();
        if link.roomy_reads < ROOMY_READS && !self.is_roomy.swap(true, Relaxed) {
            link.roomy_reads += 1;
        }
        self.is_roomy.load(Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        if !self.is_roomy() {
            return LEAN_BYTES;
        }
        let link = self.window.0.lock();
        let all = link.gauge.bytes_in(link.trip * GAIN);
        (all.min(MAX_BYTES) / link.reads).max(MIN_BYTES)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut link = self.window.0.lock();
        link.reads -= 1;
        link.roomy_reads -= u64::from(*self.is_roomy.get_mut());
    }
}

/// Gives the results of `work` in order. It takes on more while the sizes of those not yet given are below `limit`.
pub(crate) fn read_ahead<F: Future>(
    work: impl Stream<Item = (u64, F)>,
    limit: impl Fn() -> u64,
) -> impl Stream<Item = F::Output> {
    let (mut work, mut begun, mut taken) = (Box::pin(work.fuse()), FuturesOrdered::new(), 0);
    stream::poll_fn(move |context| {
        let limit = limit();
        while taken < limit
            && let Poll::Ready(Some((size, future))) = work.poll_next_unpin(context)
        {
            taken += size;
            begun.push_back(async move { (size, future.await) });
        }
        match begun.poll_next_unpin(context) {
            Poll::Ready(Some((size, result))) => {
                taken -= size;
                Poll::Ready(Some(result))
            }
            Poll::Ready(None) if work.is_done() => Poll::Ready(None),
            _ => Poll::Pending,
        }
    })
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The window after reading for a while over a link of 50 ms.
    async fn settles_at(bytes_per_s: u64) -> u64 {
        let (window, trip) = (Window::default(), Duration::from_millis(50));
        let share = window.share();
        for _ in 0..40 {
            let delivered = share.bytes().min(bytes_per_s / 20);
            sleep(trip).await;
            window.note_answer(MachineId::from_bytes([1; 32]), trip);
            window.note_delivery(delivered);
        }
        share.bytes()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_follows_the_link_between_its_bounds() {
        assert_eq!(settles_at(32_000).await, MIN_BYTES);
        assert!((12_000_000..=31_000_000).contains(&settles_at(100_000_000).await));
        assert_eq!(settles_at(2_000_000_000).await, MAX_BYTES);
    }

    #[test]
    fn only_so_many_reads_work_well_ahead_and_the_next_does_once_one_has_ended() {
        let window = Window::default();
        let mut shares = Vec::from_iter((0..ROOMY_READS + 2).map(|_| window.share()));
        let lean = |shares: &[Share]| shares.iter().filter(|it| it.bytes() == LEAN_BYTES).count();
        assert_eq!(lean(&shares), 2);
        shares.remove(0);
        assert_eq!(lean(&shares), 1);
    }

    #[tokio::test]
    async fn no_more_is_begun_than_the_limit_allows_and_results_keep_their_order() {
        let begun = std::cell::Cell::new(0);
        let work =
            stream::iter(0..100).inspect(|_| begun.set(begun.get() + 1)).map(|n| (10, async move { n }));
        let mut results = Box::pin(read_ahead(work, || 30));
        assert_eq!((results.next().await, begun.get()), (Some(0), 3));
        assert_eq!(results.collect::<Vec<_>>().await, Vec::from_iter(1..100));
    }
}
