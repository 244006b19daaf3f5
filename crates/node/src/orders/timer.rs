//! How long the orders that are for a while have left. Any clock may be wrong, and the gateway may restart at any moment.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use blindmesh_seal::MachineId;
use blindmesh_sync::orders::OrderId;

use super::setting::DIAGNOSIS;
use super::standing::{OpenOrder, Standing};

/// The card is told how long an order has run whenever this process's part of that has grown by this share.
const UNSAVED_SHARE: u32 = 4;
/// It is not told of less than this share of the order's time, as far as that lies within the next two bounds.
const LEAST_SHARE: u32 = 1000;
const LEAST_STEPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
const LONGEST_STEP: Duration = Duration::from_secs(3600);
/// To ask another archive for the time ends a session, so each is left no more often than this.
const DOUBT_EVERY: Duration = Duration::from_secs(3600);

/// Its times are since 1970. Each `clock` is the gateway's own, or a courier's if that is further on.
#[derive(Default)]
pub(super) struct Timer {
    /// When this process first had each order, and for how long that had run by then.
    seen: BTreeMap<OrderId, (Instant, Duration)>,
    last_told: Option<(MachineId, Duration)>,
    /// Two archives, one after the other, have said that it is this late.
    agreed: Duration,
    /// What the archive before the last one told.
    told_before: Option<Duration>,
    doubted_at: BTreeMap<MachineId, Instant>,
}

impl Timer {
    pub fn follow(&mut self, open: &[OpenOrder]) {
        let seen = |it: &OpenOrder| {
            self.seen.get(&it.id).copied().unwrap_or_else(|| (Instant::now(), saved_run(it)))
        };
        self.seen = open.iter().map(|it| (it.id, seen(it))).collect();
    }

    pub fn hear(&mut self, archive: MachineId, time: Duration) {
        match self.last_told.replace((archive, time)) {
            Some((other, before)) if other != archive => {
                (self.agreed, self.told_before) = (before.min(time), Some(before))
            }
            // Its clock has gone back, and the other's word is too old to bear that out.
            Some((_, before)) if time < before => self.told_before = None,
            _ => {}
        }
    }

    /// No one archive's word ends an order. The first of the two may have spoken before a restart.
    pub fn time_left(&self, order: &OpenOrder, clock: Duration) -> Option<Duration> {
        let second = self.last_told.filter(|it| order.suspended_by.is_some_and(|first| first != it.0));
        let now = clock.max(second.map_or(self.agreed, |it| it.1));
        self.left_if_taken_at(order, order.taken_at_s.filter(|_| order.backdated_by.is_none()), now)
    }

    /// The latest time at which an order can have come, by another archive than the one that has dated it back.
    pub fn second_date_s(&self, order: &OpenOrder) -> Option<u64> {
        let (_, time) = self.last_told.filter(|it| order.backdated_by.is_some_and(|first| first != it.0))?;
        Some(time.saturating_sub(self.run(order)).as_secs())
    }

    /// The archive whose word suspends an order. That is enough only against a clock by which the order has yet to be given.
    /// It stands until two archives in turn say that time is left.
    pub fn suspender(&self, order: &OpenOrder, clock: Duration) -> Option<MachineId> {
        let is_up = |time| self.left_at(order, time) == Some(Duration::ZERO);
        if order.suspended_by.is_none() {
            let told =
                self.last_told.filter(|it| clock.as_secs() < order.instruction.given_at_s && is_up(it.1));
            return told.map(|it| it.0);
        }
        let is_overruled =
            self.told_before.zip(self.last_told).is_some_and(|(before, last)| !is_up(before.max(last.1)));
        order.suspended_by.filter(|_| !is_overruled)
    }

    /// The last archive to tell the time, if another is to be asked now: it alone says that an order's time is up, or is not,
    /// or dates an order back.
    pub fn doubt(&mut self, open: &[OpenOrder]) -> Option<MachineId> {
        self.doubted_at.retain(|_, at| at.elapsed() < DOUBT_EVERY);
        let (archive, time) = self.last_told.filter(|it| !self.doubted_at.contains_key(&it.0))?;
        open.iter().find(|it| {
            it.suspended_by.or(it.backdated_by).is_some() || self.left_at(it, time) == Some(Duration::ZERO)
        })?;
        self.doubted_at.insert(archive, Instant::now());
        Some(archive)
    }

    /// Notes in the orders how long they have run, where that is worth a save, and says whether it was.
    pub fn note_runs(&self, standing: &mut Standing) -> bool {
        let due = standing.open().iter().filter(|it| self.until_note(it) == Some(Duration::ZERO));
        let runs = Vec::from_iter(due.map(|it| (it.id, self.run(it))));
        runs.iter()
            .for_each(|&(id, run)| standing.note_run(id, run.as_millis().try_into().unwrap_or(u64::MAX)));
        !runs.is_empty()
    }

    pub fn until_note(&self, order: &OpenOrder) -> Option<Duration> {
        let least = (length(order)? / LEAST_SHARE).clamp(LEAST_STEPS[0], LEAST_STEPS[1]);
        let saved_here = saved_run(order).saturating_sub(self.seen.get(&order.id)?.1);
        let step = (saved_here / UNSAVED_SHARE).clamp(least, LONGEST_STEP);
        Some((saved_run(order) + step).saturating_sub(self.run(order)))
    }

    fn left_at(&self, order: &OpenOrder, now: Duration) -> Option<Duration> {
        self.left_if_taken_at(order, order.taken_at_s, now)
    }

    fn left_if_taken_at(
        &self,
        order: &OpenOrder,
        taken_at_s: Option<u64>,
        now: Duration,
    ) -> Option<Duration> {
        // It was given before it came, whatever its author's clock said. A question lasts from when it came, so that
        // a gateway whose clock is ahead answers it.
        let (given_at_s, is_question) = (order.instruction.given_at_s, order.instruction.sets(DIAGNOSIS));
        let began_s = taken_at_s.map_or(given_at_s, |at| if is_question { at } else { at.min(given_at_s) });
        let age = now.saturating_sub(Duration::from_secs(began_s)).max(self.run(order));
        Some(length(order)?.saturating_sub(age))
    }

    fn run(&self, order: &OpenOrder) -> Duration {
        self.seen.get(&order.id).map_or(saved_run(order), |&(at, before)| before + at.elapsed())
    }
}

fn length(order: &OpenOrder) -> Option<Duration> {
    Some(Duration::from_secs(order.instruction.until_s()? - order.instruction.given_at_s))
}

fn saved_run(order: &OpenOrder) -> Duration {
    Duration::from_millis(order.ran_ms.unwrap_or(0))
}
