//! One budget for the memory that gateways' connections hold, however many there are.
//!
//! A gateway in mid-upload holds a parcel, part of a frame and part of a TLS record. Once the budget is
//! spent, those who have begun carry on, and the rest queue with their sockets unread, so that TCP pushes
//! back. Nothing is dropped, and so no byte crosses a radio twice.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use blindmesh_sync::limits::{INTAKE_BYTES, LEAST_INTAKE_BYTES};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Interval, MissedTickBehavior, interval};

/// What a connection takes by being open: its task, its keys, and the engine's state for it.
const OPEN_BYTES: usize = 14 << 10;
/// A connection may always hold this much, so that a greeting or a knock never queues.
const SMALL_TALK_BYTES: usize = 2 << 10;
/// What a connection is taken to hold once it has begun, until we know what it brings.
const EXPECTED_BYTES: usize = 96 << 10;
/// How often the engine hears of one that queues. Without word from it, a gateway would go elsewhere.
const REMIND_EVERY: Duration = Duration::from_millis(500);

/// The budget.
#[derive(Default)]
pub struct Intake {
    /// What the engine has taken off [`INTAKE_BYTES`].
    withheld_bytes: AtomicUsize,
    connections: AtomicUsize,
    held_bytes: AtomicUsize,
    /// Whoever holds this is next.
    queue: Mutex<()>,
    has_freed: Notify,
}

/// One connection's part of it.
pub struct Share {
    intake: Arc<Intake>,
    held_bytes: usize,
    wait: Option<Wait>,
}

/// A place in the queue.
struct Wait {
    room: Pin<Box<dyn Future<Output = ()> + Send>>,
    reminder: Interval,
}

impl Wait {
    fn on(intake: Arc<Intake>) -> Self {
        let mut reminder = interval(REMIND_EVERY);
        reminder.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { room: Box::pin(intake.wait_for_room()), reminder }
    }
}

impl Intake {
    pub fn share(self: &Arc<Self>) -> Share {
        self.connections.fetch_add(1, Relaxed);
        Share { intake: self.clone(), held_bytes: 0, wait: None }
    }

    pub fn set_budget(&self, bytes: usize) {
        let withheld_bytes = INTAKE_BYTES.saturating_sub(bytes);
        if self.withheld_bytes.swap(withheld_bytes, Relaxed) > withheld_bytes {
            self.has_freed.notify_one();
        }
    }

    fn has_room(&self) -> bool {
        let budget = INTAKE_BYTES - self.withheld_bytes.load(Relaxed);
        let left = budget.saturating_sub(self.connections.load(Relaxed) * OPEN_BYTES);
        // Idle connections never give their part back, so some is kept for uploads whatever their number.
        self.held_bytes.load(Relaxed) < left.max(budget.min(LEAST_INTAKE_BYTES))
    }

    fn free(&self, bytes: usize) {
        self.held_bytes.fetch_sub(bytes, Relaxed);
        self.has_freed.notify_one();
    }

    async fn wait_for_room(self: Arc<Self>) {
        let _next = self.queue.lock().await;
        while !self.has_room() {
            self.has_freed.notified().await;
        }
        self.held_bytes.fetch_add(EXPECTED_BYTES, Relaxed);
    }
}

impl Share {
    /// How much may be read now. While it queues, that is nothing, every so often.
    pub fn poll_allowance(&mut self, cx: &mut Context<'_>) -> Poll<usize> {
        if self.wait.is_none() {
            let is_unopposed = || self.intake.has_room() && self.intake.queue.try_lock().is_ok();
            if self.held_bytes > SMALL_TALK_BYTES || is_unopposed() {
                return Poll::Ready(usize::MAX);
            }
            if self.held_bytes < SMALL_TALK_BYTES {
                return Poll::Ready(SMALL_TALK_BYTES - self.held_bytes);
            }
        }
        let wait = self.wait.get_or_insert_with(|| Wait::on(self.intake.clone()));
        if wait.room.as_mut().poll(cx).is_pending() {
            return wait.reminder.poll_tick(cx).map(|_| 0);
        }
        (self.wait, self.held_bytes) = (None, self.held_bytes + EXPECTED_BYTES);
        Poll::Ready(usize::MAX)
    }

    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Gives up its place in the queue, which nobody could pass while it was not being read.
    pub fn stop_waiting(&mut self) {
        self.wait = None;
    }

    /// Says what the connection holds now, in its own buffers and in the engine's.
    pub fn hold(&mut self, buffered_bytes: usize, parcel_bytes: usize) {
        // Radios begin all together, and slowly. Each would get in for the few bytes that it has sent so far.
        let is_beginning = parcel_bytes == 0 && buffered_bytes > SMALL_TALK_BYTES;
        let bytes =
            if is_beginning { buffered_bytes.max(EXPECTED_BYTES) } else { buffered_bytes + parcel_bytes };
        let before = std::mem::replace(&mut self.held_bytes, bytes);
        if bytes < before {
            self.intake.free(before - bytes);
        } else {
            self.intake.held_bytes.fetch_add(bytes - before, Relaxed);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.intake.connections.fetch_sub(1, Relaxed);
        self.intake.free(self.held_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    fn may_upload(share: &mut Share) -> bool {
        share.poll_allowance(&mut Context::from_waker(Waker::noop())) == Poll::Ready(usize::MAX)
    }

    #[tokio::test]
    async fn with_no_budget_small_talk_goes_on_and_an_upload_waits_until_there_is_one() {
        let intake = Arc::new(Intake::default());
        let mut share = intake.share();
        intake.set_budget(0);
        let allowance = share.poll_allowance(&mut Context::from_waker(Waker::noop()));
        assert_eq!(allowance, Poll::Ready(SMALL_TALK_BYTES));
        share.hold(SMALL_TALK_BYTES, 0);
        assert!(!may_upload(&mut share));
        intake.set_budget(LEAST_INTAKE_BYTES);
        assert!(may_upload(&mut share));
    }

    #[tokio::test]
    async fn those_who_have_only_begun_fill_the_budget_and_the_rest_get_in_by_turns() {
        let intake = Arc::new(Intake::default());
        let (mut admitted, mut waiting) = (Vec::new(), Vec::new());
        let mut shares: Vec<_> = (0..3_000).map(|_| intake.share()).collect();
        shares.iter_mut().for_each(|share| share.hold(SMALL_TALK_BYTES, 0));
        for mut share in shares {
            if may_upload(&mut share) {
                share.hold(SMALL_TALK_BYTES + 1, 0);
                admitted.push(share);
            } else {
                waiting.push(share);
            }
        }
        assert!(admitted.len() * EXPECTED_BYTES <= INTAKE_BYTES);

        admitted[0].hold(SMALL_TALK_BYTES, 0);
        assert!(!may_upload(&mut admitted[0]) && !may_upload(&mut waiting[1]), "the queue was jumped");
        assert!(may_upload(&mut waiting[0]));
        assert!(!may_upload(&mut waiting[1]));
    }
}
