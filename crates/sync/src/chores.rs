//! Housekeeping that grows with the producers: counting their copies, reviewing a share, and finding what is stranded.
//!
//! When many archives look dark, nearly every producer needs all three. If that held up heartbeats, the archives would go on
//! looking dark. So chores go in short slices, and get a fixed share of the time. journal/a-share-of-time-for-chores.md has the loop.

use std::collections::VecDeque;
use std::time::Duration;

use blindmesh_seal::MachineId;
use foldhash::HashSet;

use crate::Now;
use crate::cx::Cx;

/// Chores get one part of the time in this many.
const SHARE: u32 = 5;
/// How long one chore goes on for, before the connections have their turn.
const SLICE: Duration = Duration::from_millis(5);
/// The producers that are taken between two looks at the stopwatch. A slice has at least one such lot.
const LOT: usize = 32;
/// The share of this much time can be saved up, so that one census of a large mesh takes hardly any rests.
const SAVINGS: Duration = Duration::from_secs(2);
/// A slice that would earn a longer rest was not slow. The process was frozen in it.
const LONGEST_REST: Duration = Duration::from_secs(5);

/// The account of the time that chores have taken.
#[derive(Default)]
pub(crate) struct Chores {
    /// When the savings will be whole again.
    spent_until: Now,
    rests_until: Now,
}

/// The right to do some of one chore. Only [`Chores::run`] gives it, and so all such work is paid for.
pub(crate) struct Slice {
    stopwatch: fn() -> Duration,
    /// `None` if it has to get to the end.
    length: Option<Duration>,
}

/// The producers that a chore has yet to look at, in the order in which they fell due.
#[derive(Default)]
pub(crate) struct Backlog {
    order: VecDeque<MachineId>,
    due: HashSet<MachineId>,
}

impl Chores {
    /// No slice that could wait begins before this.
    pub fn rests_until(&self) -> Now {
        self.rests_until
    }

    /// Does some work, and has the chores rest for it.
    pub fn run<R>(cx: &mut Cx, work: impl FnOnce(&mut Cx, &Slice) -> R) -> R {
        // A command has nothing else to do, and somebody waits for it.
        Self::run_for(cx, cx.config.stays_running.then_some(SLICE), work)
    }

    /// The same for work that cannot wait, as at a clean stop.
    pub fn run_to_end<R>(cx: &mut Cx, work: impl FnOnce(&mut Cx, &Slice) -> R) -> R {
        Self::run_for(cx, None, work)
    }

    fn run_for<R>(cx: &mut Cx, length: Option<Duration>, work: impl FnOnce(&mut Cx, &Slice) -> R) -> R {
        let stopwatch = cx.config.stopwatch;
        let began = stopwatch();
        let result = work(cx, &Slice { stopwatch, length });
        if cx.config.stays_running {
            cx.out.chores.spend(cx.now, stopwatch().saturating_sub(began));
        }
        result
    }

    fn spend(&mut self, now: Now, took: Duration) {
        let latest = now + took + LONGEST_REST;
        self.spent_until = (self.spent_until.max(now) + SHARE * took).min(latest + SAVINGS);
        // Even out of savings, the connections get as long as the slice had.
        self.rests_until = self.spent_until.saturating_sub(SAVINGS).max(now + 2 * took).min(latest);
    }
}

impl Slice {
    /// Hands a backlog to `work` lot by lot, until the time is up. Says whether that was all of it.
    pub fn work_off(&self, backlog: &mut Backlog, mut work: impl FnMut(Vec<MachineId>)) -> bool {
        let ends_at = self.length.map(|length| (self.stopwatch)() + length);
        while !backlog.is_empty() {
            work(backlog.next_lot());
            if ends_at.is_some_and(|at| (self.stopwatch)() >= at) {
                break;
            }
        }
        backlog.is_empty()
    }
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    fn next_lot(&mut self) -> Vec<MachineId> {
        let lot = Vec::from_iter(self.order.drain(..LOT.min(self.order.len())));
        lot.iter().for_each(|producer| _ = self.due.remove(producer));
        if self.is_empty() {
            *self = Self::default();
        }
        lot
    }
}

impl Extend<MachineId> for Backlog {
    /// One that is due already keeps its place.
    fn extend<T: IntoIterator<Item = MachineId>>(&mut self, producers: T) {
        self.order.extend(producers.into_iter().filter(|&producer| self.due.insert(producer)));
    }
}

/// A count of work, from which the simulator makes time pass.
#[cfg(any(test, feature = "testing"))]
pub mod effort {
    use std::cell::Cell;

    thread_local!(static LOOKS: Cell<u64> = const { Cell::new(0) });

    /// How often this thread has looked at who claims a producer. Whatever grows with the producers does that for each.
    pub fn looks() -> u64 {
        LOOKS.get()
    }

    pub(crate) fn note_look() {
        LOOKS.set(LOOKS.get() + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_chores_get_their_share_of_the_time_however_long_each_slice_takes() {
        for took in [SLICE, 100 * SLICE] {
            let (mut chores, mut now) = (Chores::default(), Now::ZERO);
            for _ in 0..10_000 {
                chores.spend(now, took);
                now = chores.rests_until();
            }
            assert_eq!(now, SHARE * 10_000 * took - SAVINGS);
        }
    }

    #[test]
    fn a_freeze_in_the_middle_of_a_slice_earns_only_a_short_rest() {
        let (mut chores, night) = (Chores::default(), Duration::from_secs(8 * 3_600));
        chores.spend(Now::ZERO, night);
        assert_eq!(chores.rests_until(), night + LONGEST_REST);
    }
}
