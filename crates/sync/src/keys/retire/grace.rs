//! Carrying grace periods across restarts, by saving their clock now and then. An index that is old or lost makes them longer, never shorter.

use std::time::Duration;

use blindmesh_store::WriteNumber;

use crate::Now;
use crate::cx::Cx;
use crate::keys::{Keys, WRITES};

/// A crash costs at most this share of a grace period.
const SAVES_PER_PERIOD: u32 = 64;
/// Nor does it cost more than this share of a run, or an archive whose runs are all short would never erase.
const SAVES_PER_RUN: u32 = 8;
const LEAST_BETWEEN_SAVES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Grace {
    started_at: Now,
    saved_at: Now,
    /// The last erasure, which has left the files once this is durable.
    pub erasing: Option<WriteNumber>,
}

impl Keys {
    pub(in crate::keys) fn load_grace(&mut self, cx: &mut Cx) {
        self.retirement.session = cx.random_below(u64::MAX);
        self.retirement.grace = Grace { started_at: cx.now, saved_at: cx.now, erasing: None };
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
        let super::Retirement { grace, lists, .. } = &mut self.retirement;
        grace.saved_at = cx.now;
        if lists.totals.rewrapped + lists.totals.outdated > 0 && !super::Lists::are_gone(cx) {
            lists.save_totals(cx);
            cx.store.writable(WRITES).checkpoint_next();
            cx.commit_soon();
        }
    }
}
