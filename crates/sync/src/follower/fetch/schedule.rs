//! Whose turn it is.

use std::collections::BTreeMap;
use std::time::Duration;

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
        self.leave_slow_sources(cx, view);
        self.mark_overdue_requests(cx, view);
        self.doubt_overdue_claims(cx);
        if !self.offers.is_empty() && can_store(cx) {
            self.ask_for_last_copies(cx, view);
        }
        if cx.now >= self.next_reconsidering {
            self.next_reconsidering = cx.now + RECONSIDER_EVERY;
            for producer in producers(cx.roster) {
                self.reconsider_claims_of(cx, view.claims, producer);
            }
        }
        // Only a node that keeps the bodies makes a copy.
        if cx.config.keep == Keep::All && cx.now >= self.next_displacing {
            self.next_displacing = cx.now + RELAY_GRACE / 2 + pause_after_ranking(self.pending.len());
            self.displace_for_the_scarce(cx, view);
        }
        let is_stale = cx.now > self.next_ranking + RELAY_GRACE / 2;
        if (self.ranked.is_empty() || is_stale) && self.can_fetch(cx, view) && cx.is_due(self.next_ranking) {
            self.rank_producers(cx, view);
        }
        self.pause.set_any_crowded(cx.conns.archives().any(|(_, open)| open.is_crowded));
        self.ask_in_turn(cx, view);
        // To wait for a hash is not to have caught up, or each large object would begin a new pause.
        let is_waiting = self.open.values().any(|request| !request.is_of_radio);
        if self.ranked.is_empty() && !is_waiting && !self.pending.values().any(|it| it.is_hashing) {
            self.pause.note_idle(cx.now);
        }
    }

    fn ask_in_turn(&mut self, cx: &mut Cx, view: &View) {
        while self.can_fetch(cx, view)
            && let Some(producer) = self.ranked.pop()
        {
            let Some(Choice { need, sources, copies }) = self.choose(cx, view, producer) else { continue };
            // What is short of copies never waits, if we would be one.
            let is_urgent = copies < COPIES && cx.config.keep == Keep::All;
            if !is_urgent && !cx.is_due(self.pause.ends_at()) {
                return self.ranked.push(producer);
            }
            let Some(source) = self.pick_source(cx, view, sources) else {
                self.passed_over.push_back(producer);
                continue;
            };
            self.ask(cx, view, producer, source, need, copies);
            // A refill takes no rests.
            if view.is_caught_up {
                self.pause.note_fetching(cx.now);
                self.pause.rest_for(cx.now, cx.lateness.rest());
            }
            if self.spare_requests(producer) > 0 {
                self.ranked.push(producer);
            }
        }
    }

    /// Whether the open requests take up the downlink's budget. One that waits in a queue, or for a radio, takes none of it, and
    /// no source counts for more than a share, so that a slow one cannot take it all. Those that are overdue count as one.
    pub fn has_spent(&self, load: &Load) -> bool {
        let budget_bytes = load.downlink.budget_bytes();
        let mut by_source = BTreeMap::<Option<ConnId>, u64>::new();
        for request in self.open.values().filter(|it| !load.is_queuing(it.conn) && !it.is_of_radio) {
            *by_source.entry((!request.is_overdue).then_some(request.conn)).or_default() +=
                request.expected_bytes;
        }
        let share_bytes = budget_bytes.div_ceil(SHARES);
        by_source.values().map(|&bytes| bytes.min(share_bytes)).sum::<u64>() >= budget_bytes
    }

    fn can_fetch(&self, cx: &Cx, view: &View) -> bool {
        self.has_capacity(cx, view) && self.pending.keys().any(|&id| self.spare_requests(id) > 0)
    }

    /// Whether the line and the disk have room for one more request.
    pub(super) fn has_capacity(&self, cx: &Cx, view: &View) -> bool {
        self.open.values().filter(|request| !request.is_overdue).count() < WANTS
            && !self.has_spent(view.load)
            && can_store(cx)
    }

    /// Fewest copies first, and among equals whoever has waited longest. Each node shuffles that order a
    /// little, so that they do not all ask a lone holder for the same, and can then serve each other.
    fn rank_producers(&mut self, cx: &mut Cx, view: &View) {
        let idle = self.pending.iter().filter(|&(&producer, _)| self.spare_requests(producer) > 0);
        let idle: Vec<_> = idle.map(|(&producer, pending)| (producer, pending.since)).collect();
        let mut ranked = Vec::new();
        for &(producer, since) in &idle {
            let Some(Choice { copies, .. }) = self.choose(cx, view, producer) else { continue };
            ranked.push((copies.min(COPIES), since + cx.random_time(SHUFFLE), producer));
        }
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        self.passed_over.clear();
        self.ranked = ranked.into_iter().map(|(.., producer)| producer).collect();
        self.next_ranking = cx.now + pause_after_ranking(idle.len());
    }
}

/// While the index is being rebuilt, we may have it all already.
fn can_store(cx: &Cx) -> bool {
    cx.store.unsynced_bytes() < UNSYNCED_BYTES && cx.has_room() && !cx.store.is_indexing()
}

fn pause_after_ranking(producers: usize) -> Duration {
    RANK_EVERY.max(RANK_PAUSE_PER_PRODUCER * producers.try_into().unwrap_or(u32::MAX))
}
