//! Whose turn it is.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::{Choice, Fetcher, SHARES, View};
use crate::cx::Cx;
use crate::follower::{Load, follows, producers};
use crate::limits::{COPIES, RELAY_GRACE, UNSYNCED_BYTES, WANTS};
use crate::{ConnId, Keep};

/// The least time between two rankings of the producers.
const RANK_EVERY: Duration = Duration::from_millis(40);
/// Claims are looked at afresh this often, in case something has rotted or been refused since.
const RECONSIDER_EVERY: Duration = Duration::from_secs(10);

/// Producers whose waits differ by less than this may go in either order.
const SHUFFLE: Duration = Duration::from_secs(30);

/// Ranking takes time in proportion to the producers, so with many it is done less often.
const RANK_PAUSE_PER_PRODUCER: Duration = Duration::from_micros(500);

impl Fetcher {
    pub fn tick(&mut self, cx: &mut Cx, view: &View) {
        if !follows(cx) {
            return;
        }
        self.withdraw_stale_requests(cx, view);
        self.withdraw_late_requests(cx, view);
        if cx.now >= self.next_reconsidering {
            self.next_reconsidering = cx.now + RECONSIDER_EVERY;
            for producer in producers(cx.roster) {
                self.reconsider_claims_of(cx, view.claims, producer);
            }
        }
        let is_stale = cx.now > self.next_ranking + RELAY_GRACE / 2;
        if (self.ranked.is_empty() || is_stale) && self.can_fetch(cx, view) && cx.is_due(self.next_ranking) {
            self.rank_producers(cx, view);
        }
        while self.can_fetch(cx, view)
            && !self.must_rest(cx, view)
            && let Some(producer) = self.ranked.pop()
        {
            while self.can_fetch(cx, view) && self.fetch(cx, view, producer).is_some() {}
        }
        if self.ranked.is_empty() && self.open.is_empty() {
            self.throttle.note_idle(cx.now);
        }
    }

    /// Counts a request, or a batch that it brought. A refill is not held back, nor is a drain's spreading.
    pub fn note_fetching(&mut self, cx: &Cx, load: &Load, is_caught_up: bool) {
        if load.is_trickling(cx.now) && is_caught_up {
            self.throttle.charge(cx.now);
        }
    }

    /// Whether the producer whose turn it is has to wait. What is short of copies never does, if we would be one.
    fn must_rest(&mut self, cx: &mut Cx, view: &View) -> bool {
        let (rest, next) = (self.throttle.rest(cx.now), self.ranked.last().copied());
        let Some((until, producer)) = rest.zip(next) else { return false };
        cx.wake_by(until);
        let keeps_copies = cx.config.keep == Keep::All;
        !keeps_copies || self.choose(cx, view, producer).is_some_and(|choice| choice.copies >= COPIES)
    }

    /// Whether the open requests take up the downlink's budget. One that waits in a queue takes none of it, and
    /// no source counts for more than a share, so that a slow one cannot take it all.
    pub fn has_spent(&self, load: &Load) -> bool {
        let budget_bytes = load.downlink.budget_bytes();
        let mut by_source = BTreeMap::<ConnId, u64>::new();
        for request in self.open.values().filter(|request| !load.is_queuing(request.conn)) {
            *by_source.entry(request.conn).or_default() += request.expected_bytes;
        }
        let share_bytes = budget_bytes.div_ceil(SHARES);
        by_source.values().map(|&bytes| bytes.min(share_bytes)).sum::<u64>() >= budget_bytes
    }

    fn can_fetch(&self, cx: &mut Cx, view: &View) -> bool {
        let has_capacity = self.open.len() < WANTS
            && !self.has_spent(view.load)
            && cx.store.unsynced_bytes() < UNSYNCED_BYTES;
        // While the index is being rebuilt, we may have it all already.
        let can_store = cx.has_room() && !cx.store.is_indexing();
        has_capacity && can_store && self.pending.keys().any(|&id| self.spare_requests(id) > 0)
    }

    /// Fewest copies first, and among equals whoever has waited longest. Each node shuffles that order a
    /// little, so that they do not all ask a lone holder for the same, and can then serve each other.
    fn rank_producers(&mut self, cx: &mut Cx, view: &View) {
        let is_yielding = view.load.is_yielding(cx.now);
        let idle = self.pending.iter().filter(|&(&producer, _)| self.spare_requests(producer) > 0);
        let idle: Vec<_> = idle.map(|(&producer, pending)| (producer, pending.since)).collect();
        let mut ranked = Vec::new();
        for &(producer, since) in &idle {
            let Some(Choice { copies, .. }) = self.choose(cx, view, producer) else { continue };
            if copies < COPIES || !is_yielding {
                let place = since + cx.random_time(SHUFFLE);
                ranked.push((copies.min(COPIES), place, producer));
            }
        }
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        self.passed_over.clear();
        self.ranked = ranked.into_iter().map(|(.., producer)| producer).collect();
        self.next_ranking =
            cx.now + RANK_EVERY.max(RANK_PAUSE_PER_PRODUCER * idle.len().try_into().unwrap_or(u32::MAX));
    }

    /// `None` if there is nothing to ask for, or nobody to ask.
    fn fetch(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Option<()> {
        let Choice { need, sources, copies } = self.choose(cx, view, producer)?;
        let Some(source) = self.pick_source(cx, view, sources) else {
            self.passed_over.push_back(producer);
            return None;
        };
        self.ask(cx, view, producer, source, need, copies);
        self.note_fetching(cx, view.load, view.is_caught_up);
        if view.is_caught_up {
            self.throttle.rest_for(cx.now, cx.lateness.rest());
        }
        Some(())
    }
}
