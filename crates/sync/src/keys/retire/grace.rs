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
/// Nor does it cost more than this share of a run, or an archive whose runs are all short would never erase.
const SAVES_PER_RUN: u32 = 8;
const LEAST_BETWEEN_SAVES: Duration = Duration::from_secs(1);

/// The seconds served so far, by the start of each rewrap's id. The complement of that has the further milliseconds, so
/// that no start loses a part of a second.
type Served = BTreeMap<u64, u64>;

#[derive(Default)]
pub(super) struct Grace {
    /// As loaded. It is dropped once the survey has used it.
    before: Served,
    started_at: Now,
    saved_at: Now,

    /// The last erasure, which has left the files once this is durable.
    pub erasing: Option<WriteNumber>,
}

impl Grace {
    /// The longest that any of these rewraps had stood when the node last ran.
    pub fn served(&self, rewraps: &[Note]) -> Duration {
        rewraps.iter().filter_map(|note| self.served_by(note)).max().unwrap_or_default()
    }

    /// `None` if this rewrap had begun no period.
    pub fn served_by(&self, rewrap: &Note) -> Option<Duration> {
        let key = key(rewrap.id());
        let rest = Duration::from_millis(self.before.get(&!key).map_or(0, |millis| millis % 1_000));
        Some(Duration::from_secs(*self.before.get(&key)?).saturating_add(rest))
    }
}

fn key(note: NoteId) -> u64 {
    prefix(note.as_bytes())
}

impl Keys {
    pub(in crate::keys) fn load_grace(&mut self, cx: &mut Cx) {
        self.retirement.latest.session = cx.random_below(u64::MAX);
        self.retirement.grace =
            Grace { before: cx.load_state(GRACE_FILE), started_at: cx.now, saved_at: cx.now, erasing: None };
    }

    pub(in crate::keys) fn save_grace_if_due(&mut self, cx: &mut Cx) {
        let Grace { started_at, saved_at, .. } = self.retirement.grace;
        let pause = (cx.config.retire_after / SAVES_PER_PERIOD)
            .min(saved_at.saturating_sub(started_at) / SAVES_PER_RUN);
        if cx.now >= saved_at + pause.max(LEAST_BETWEEN_SAVES) {
            self.save_grace(cx);
        }
    }

    pub fn save_grace(&mut self, cx: &mut Cx) {
        if self.is_surveying() {
            return;
        }
        let (period, now) = (cx.config.retire_after, cx.now);
        let super::Retirement { grace, rewrapped, outdated, .. } = &mut self.retirement;
        let periods = outdated.iter().map(|(&(_, note), &erase_at)| (note, erase_at));
        let periods = periods.chain(rewrapped.values().map(|it| (it.note, it.erase_at)));
        let entries = |(note, erase_at): (NoteId, Now)| {
            let served = period.saturating_sub(erase_at.saturating_sub(now));
            [(key(note), served.as_secs()), (!key(note), served.subsec_millis().into())]
        };
        let served: Served = periods.flat_map(entries).collect();
        (grace.before, grace.saved_at) = (Served::new(), now);
        cx.save_state_if_changed(GRACE_FILE, &served);
    }
}
