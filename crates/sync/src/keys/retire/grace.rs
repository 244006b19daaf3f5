//! Carrying grace periods across restarts.
//!
//! They are counted in time spent running, since no clock can be trusted and analysts can check a
//! rewrap only then. A file that is old or lost makes one longer, never shorter.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Note, NoteId};
use blindmesh_store::WriteNumber;

use crate::Now;
use crate::cx::Cx;
use crate::keys::Keys;
use crate::statement::prefix;

const GRACE_FILE: &str = "grace";
/// A crash costs at most this share of a grace period.
const SAVES_PER_PERIOD: u32 = 64;
const LEAST_BETWEEN_SAVES: Duration = Duration::from_secs(1);

/// The seconds served so far, by the start of each rewrap's id.
type Served = BTreeMap<u64, u64>;

#[derive(Default)]
pub(super) struct Grace {
    /// As loaded. It is dropped once the survey has used it.
    before: Served,
    saved_at: Now,

    /// The last erasure, which has left the files once this is durable.
    pub erasing: Option<WriteNumber>,
}

impl Grace {
    /// The longest that any of these rewraps had stood when the node last ran.
    pub fn served(&self, rewraps: &[Note]) -> Duration {
        let served = rewraps.iter().filter_map(|note| self.before.get(&key(note.id())));
        Duration::from_secs(served.max().copied().unwrap_or(0))
    }
}

fn key(note: NoteId) -> u64 {
    prefix(note.as_bytes())
}

impl Keys {
    pub(in crate::keys) fn load_grace(&mut self, cx: &mut Cx) {
        self.retirement.latest.session = cx.random_below(u64::MAX);
        self.retirement.grace = Grace { before: cx.load_state(GRACE_FILE), saved_at: cx.now, erasing: None };
    }

    pub(in crate::keys) fn save_grace(&mut self, cx: &mut Cx) {
        let (period, now) = (cx.config.retire_after, cx.now);
        let is_surveying = self.is_surveying();
        let super::Retirement { grace, rewrapped, .. } = &mut self.retirement;
        let is_early = now < grace.saved_at + LEAST_BETWEEN_SAVES.max(period / SAVES_PER_PERIOD);
        if is_surveying || is_early {
            return;
        }
        let served = |erase_at: Now| period.saturating_sub(erase_at.saturating_sub(now)).as_secs();
        let served: Served =
            rewrapped.values().map(|entry| (key(entry.note), served(entry.erase_at))).collect();
        (grace.before, grace.saved_at) = (Served::new(), now);
        cx.save_state_if_changed(GRACE_FILE, &served);
    }
}
