//! Reading our own disk back, at the pace that gets through all of it once in each [`round`].

use std::time::Duration;

use blindmesh_store::Scrub;

use crate::cx::Cx;
use crate::limits::HOUSEKEEPING;
use crate::news::News;
use crate::{Config, Event, Now};

/// The most that one step reads. At four steps a second, that is about 10 TB in a week.
const STEP_BYTES: f64 = (4 << 20) as f64;
/// What a disk is to be read at: 150 TB a year. Those that are made for servers at home are rated for 180 or more.
const DISK_BYTES_PER_S: f64 = 4.75e6;
/// A larger store is taken to have more than one disk.
const DISK_BYTES: f64 = 20e12;
/// A nearly empty store is paced as if it had this much, since its keys are not counted.
const LEAST_PASS_BYTES: u64 = 1 << 20;
/// The longest between two saves of the place, and so the most progress that a crash undoes.
const SAVE_EVERY: Duration = Duration::from_secs(600);
const SCRUB_FILE: &str = "scrub";
/// The first pause between passes that look for what nobody else has. Each is twice the last.
const FIRST_RETRY: Duration = Duration::from_secs(2);

/// How long a routine pass over so many bytes takes. Only an interval below the default may wear a disk beyond its rating.
pub(crate) fn round(interval: Duration, bytes: u64) -> Duration {
    let is_hurried = interval < Config::SCRUB_INTERVAL;
    let rated_s = if is_hurried { 0.0 } else { (bytes as f64).min(DISK_BYTES) / DISK_BYTES_PER_S };
    let fastest_s = bytes as f64 / STEP_BYTES * HOUSEKEEPING.as_secs_f64();
    interval.max(Duration::from_secs_f64(rated_s.max(fastest_s)))
}

#[derive(Default)]
pub(crate) struct Scrubber {
    place: Scrub,
    /// What it may read now. A step ends on a whole record, so this can be negative.
    budget_bytes: f64,
    budgeted_at: Now,
    /// What is left of this round's step, which stops whenever its bytes have yet to be fetched.
    step_bytes: f64,
    saved_at: Now,
    /// When it next looks whether a pass is worth hurrying, and the pause that led there.
    retry: (Now, Duration),
}

impl Scrubber {
    /// Goes on from where the last run left off, so that a node that restarts often is still scrubbed.
    pub fn start(&mut self, cx: &mut Cx) {
        self.place = cx.load_state(SCRUB_FILE);
        (self.budgeted_at, self.saved_at) = (cx.now, cx.now);
        self.retry = (cx.now + FIRST_RETRY, FIRST_RETRY);
    }

    pub fn save(&mut self, cx: &mut Cx) {
        self.saved_at = cx.now;
        cx.save_state_if_changed(SCRUB_FILE, &self.place);
    }

    /// Where there is some rot there may be more, so the next pass goes at full speed.
    pub fn hurry(&mut self, cx: &mut Cx) {
        self.budget_bytes = self.pass_bytes(cx);
        self.retry = (cx.now + FIRST_RETRY, FIRST_RETRY);
    }

    /// A read error may pass. So while we lack something that we once held, and nobody else has it, passes are hurried
    /// again and again, ever more seldom.
    pub fn retry(&mut self, cx: &mut Cx, is_last_hope: impl FnOnce(&Cx) -> bool) {
        let (due, pause) = self.retry;
        if cx.now < due {
            return;
        }
        let pause = if is_last_hope(cx) {
            self.budget_bytes = self.pass_bytes(cx);
            (2 * pause).min(cx.config.scrub_interval)
        } else {
            FIRST_RETRY
        };
        self.retry = (cx.now + pause, pause);
    }

    fn pass_bytes(&self, cx: &mut Cx) -> f64 {
        cx.store.stored_bytes().max(LEAST_PASS_BYTES) as f64
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        let (interval, pass_bytes) =
            (round(cx.config.scrub_interval, cx.store.stored_bytes()), self.pass_bytes(cx));
        let waited = cx.now - self.budgeted_at;
        self.budgeted_at = cx.now;
        let earned = pass_bytes * waited.div_duration_f64(interval.max(Duration::from_millis(1)));
        self.budget_bytes = pass_bytes.min(self.budget_bytes + earned);
        self.step_bytes = self.budget_bytes.min(STEP_BYTES);
        self.go_on(cx);
        if cx.now >= self.saved_at + SAVE_EVERY.min(interval) {
            self.save(cx);
        }
    }

    #[expect(clippy::cast_possible_truncation, reason = "it is positive, and at most STEP_BYTES")]
    pub fn go_on(&mut self, cx: &mut Cx) {
        let max_bytes = std::mem::take(&mut self.step_bytes);
        if max_bytes <= 0.0 {
            return;
        }
        match cx.store.holdings().scrub(&mut self.place, max_bytes as u64) {
            Ok(step) => {
                self.step_bytes = if step.waiting { max_bytes - step.bytes as f64 } else { 0.0 };
                self.budget_bytes -= step.bytes as f64;
                // An archive stops counting at the news of damage, until it has caught up again. Once is enough.
                if step.is_old_damage {
                    count_damage(cx, step.damaged);
                } else {
                    note_damage(cx, step.damaged + step.rotten_indexes);
                }
            }
            Err(error) => {
                tracing::warn!(%error, "the routine check of this disk had to leave a file out");
                self.budget_bytes -= max_bytes;
            }
        }
    }
}

/// A scrub, ours or the operator's, found this many damaged records. They are fetched again.
pub(crate) fn note_damage(cx: &mut Cx, records: u64) {
    if records > 0 {
        count_damage(cx, records);
        cx.tell(News::Damaged);
    }
}

fn count_damage(cx: &mut Cx, records: u64) {
    cx.counters.damaged += records;
    cx.emit(Event::Damaged { records });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_lasts_as_long_as_keeps_each_disk_within_its_rating_unless_the_operator_asks_for_less() {
        let days = |asked: u64, terabytes: u64| {
            round(Duration::from_secs(asked * 86_400), terabytes * 1_000_000_000_000).as_secs() / 86_400
        };
        assert_eq!([1, 8, 20, 40, 120].map(|terabytes| days(7, terabytes)), [7, 19, 48, 48, 82]);
        assert_eq!([days(90, 20), days(6, 8), days(1, 8)], [90, 6, 5]);
    }
}
