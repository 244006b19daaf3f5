//! Reading our own disk back, at the pace that gets through all of it once in each `scrub_interval`.

use std::time::Duration;

use blindmesh_store::{Error, Scrub};

use crate::{Engine, Event, Now};

/// The most that one step reads. At four steps a second, that is about 10 TB in a week.
const STEP_BYTES: f64 = (4 << 20) as f64;
/// A nearly empty store is paced as if it had this much, since its keys are not counted.
const LEAST_PASS_BYTES: u64 = 1 << 20;
/// The longest between two saves of the place, and so the most progress that a crash undoes.
const SAVE_EVERY: Duration = Duration::from_secs(600);
const SCRUB_FILE: &str = "scrub";

#[derive(Default)]
pub(crate) struct Scrubber {
    place: Scrub,
    /// What it may read now. A step ends on a whole record, so it can run into debt.
    allowance_bytes: f64,
    allowed_at: Now,
    /// When the place first moved since it was saved.
    unsaved_since: Option<Now>,
}

impl Engine {
    /// Goes on from where the last run left off, so that a node that restarts often is still scrubbed.
    pub(crate) fn load_scrub(&mut self) {
        self.scrubber.place = self.load_state(SCRUB_FILE);
        self.scrubber.allowed_at = self.now;
    }

    pub(crate) fn save_scrub(&mut self) {
        if self.scrubber.unsaved_since.take().is_some() {
            self.save_state(SCRUB_FILE, &self.scrubber.place.clone());
        }
    }

    /// Where there is some rot there may be more, so the next pass goes at full speed.
    pub(super) fn scrub_soon(&mut self) {
        self.scrubber.allowance_bytes = self.pass_bytes();
    }

    fn pass_bytes(&self) -> f64 {
        self.store.stored_bytes().max(LEAST_PASS_BYTES) as f64
    }

    pub(crate) fn tick_scrub(&mut self) {
        let (interval, pass_bytes) = (self.config.scrub_interval, self.pass_bytes());
        let scrubber = &mut self.scrubber;
        let waited = self.now - std::mem::replace(&mut scrubber.allowed_at, self.now);
        let earned = pass_bytes * waited.div_duration_f64(interval.max(Duration::from_millis(1)));
        scrubber.allowance_bytes = pass_bytes.min(scrubber.allowance_bytes + earned);
        if scrubber.allowance_bytes > 0.0 {
            self.scrub_step();
        }
        if self.scrubber.unsaved_since.is_some_and(|since| self.now >= since + SAVE_EVERY.min(interval)) {
            self.save_scrub();
        }
    }

    fn scrub_step(&mut self) {
        let scrubber = &mut self.scrubber;
        let max_bytes = scrubber.allowance_bytes.min(STEP_BYTES) as u64;
        match self.store.scrub(&mut scrubber.place, max_bytes) {
            Ok(step) => {
                scrubber.allowance_bytes -= step.bytes as f64;
                if step.bytes > 0 {
                    scrubber.unsaved_since.get_or_insert(self.now);
                }
                self.note_damage(step.damaged + step.rotten_indexes);
            }
            Err(Error::Cold) => {}
            Err(error) => {
                tracing::warn!(%error, "the scrub was cut short, and starts again");
                (scrubber.place, scrubber.allowance_bytes) = (Scrub::default(), -STEP_BYTES);
            }
        }
    }

    /// A scrub, ours or the operator's, found this many damaged records. They are fetched again.
    pub fn note_damage(&mut self, records: u64) {
        if records > 0 {
            self.counters.damaged += records;
            self.emit(Event::Damaged { records });
            self.commit_now();
            self.recount_notes();
            self.reconsider_all_claims();
        }
    }
}
