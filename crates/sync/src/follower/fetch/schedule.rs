//! Whose turn it is, and which archive is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Choice, Fetcher, Request, View};
use crate::cx::Cx;
use crate::follower::need::{Need, Ours};
use crate::follower::{Load, follows, producers};
use crate::limits::{COPIES, RELAY_GRACE, UNSYNCED_BYTES, WANTS_PER_CONN};
use crate::wire::{Message, Want};
use crate::{ConnId, Keep};

/// How many archives we fetch from at once while first copies are coming in.
const SOURCES_IN_A_DRAIN: usize = 3;
/// The least time between two rankings of the producers.
const RANK_EVERY: Duration = Duration::from_millis(40);
/// Claims are looked at afresh this often, in case something has rotted or been refused since.
const RECONSIDER_EVERY: Duration = Duration::from_secs(10);

/// Ranking takes time in proportion to the producers, so with many it is done less often.
const RANK_PAUSE_PER_PRODUCER: Duration = Duration::from_micros(500);

impl Fetcher {
    pub fn tick(&mut self, cx: &mut Cx, view: &View) {
        if !follows(cx) {
            return;
        }
        self.expire_wants(cx, view);
        if cx.now >= self.next_reconsidering {
            self.next_reconsidering = cx.now + RECONSIDER_EVERY;
            for producer in producers(cx.roster) {
                self.reconsider_claims_of(cx, view.claims, producer);
            }
        }
        let is_stale = cx.now > self.next_ranking + RELAY_GRACE / 2;
        if (self.ranked.is_empty() || is_stale) && self.can_fetch(cx) && cx.is_due(self.next_ranking) {
            self.rank_producers(cx, view);
        }
        while self.can_fetch(cx)
            && !self.must_rest(cx, view)
            && let Some(producer) = self.ranked.pop()
        {
            while self.can_fetch(cx) && self.fetch(cx, view, producer).is_some() {}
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

    /// Whether the producer whose turn it is has to wait. What is short of copies never does.
    fn must_rest(&mut self, cx: &mut Cx, view: &View) -> bool {
        let (rest, next) = (self.throttle.rest(cx.now), self.ranked.last().copied());
        let Some((until, producer)) = rest.zip(next) else { return false };
        cx.wake_by(until);
        self.choose(cx, view, producer).is_some_and(|choice| choice.copies >= COPIES)
    }

    fn can_fetch(&self, cx: &mut Cx) -> bool {
        let has_capacity =
            self.open.len() < self.window.requests() && cx.store.unsynced_bytes() < UNSYNCED_BYTES;
        has_capacity && self.pending.keys().any(|&id| self.spare_requests(id) > 0) && cx.has_room()
// We may have it all already.
 && !cx.store.is_indexing()
    }

    /// Fewest copies first, and among equals whoever has waited longest.
    fn rank_producers(&mut self, cx: &mut Cx, view: &View) {
        let is_yielding = view.load.is_yielding(cx.now);
        let idle = self.pending.iter().filter(|&(&producer, _)| self.spare_requests(producer) > 0);
        let idle: Vec<_> = idle.map(|(&producer, pending)| (producer, pending.since)).collect();
        let mut ranked = Vec::new();
        for &(producer, since) in &idle {
            let Some(Choice { copies, .. }) = self.choose(cx, view, producer) else { continue };
            if copies < COPIES || !is_yielding {
                ranked.push((copies.min(COPIES), since, producer));
            }
        }
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        self.passed_over.clear();
        self.ranked = ranked.into_iter().map(|(.., producer)| producer).collect();
        self.next_ranking = cx.now + RANK_EVERY.max(RANK_PAUSE_PER_PRODUCER * idle.len() as u32);
    }

    /// `None` if there is nothing to ask for, or nobody to ask.
    fn fetch(&mut self, cx: &mut Cx, view: &View, producer: MachineId) -> Option<()> {
        let Choice { need, sources, copies } = self.choose(cx, view, producer)?;
        let (Need::Gap(positions) | Need::Fork(positions)) = need.clone();
        let Some((conn, run)) = self.pick_source(cx, view, sources, copies) else {
            self.passed_over.push_back(producer);
            return None;
        };
        let (number, bodies) = (cx.next_number(), cx.config.keep == Keep::All);
        let positions = positions.start..positions.end.min(run.end);
        let before = Ours::of(cx, producer).count_within(&positions);
        let request = Request { conn, at: cx.now, positions: positions.clone(), before, copies };
        self.open.insert((producer, number), request);
        self.note_fetching(cx, view.load, view.is_caught_up);
        if bodies {
            view.arrivals.hint_resumption(cx, conn, producer);
        }
        let newest_first = matches!(need, Need::Fork(_));
        let max_bytes = self.window.request_bytes();
        cx.send(
            conn,
            &Message::Want(Want { number, producer, run, positions, newest_first, bodies, max_bytes }),
        );
        Some(())
    }

    /// The least busy source, so that a slow one, whose requests pile up, is asked less.
    ///
    /// A line is shared out by connection. So during a drain we stick to a few, and leave the larger
    /// share to the gateways.
    fn pick_source(
        &self,
        cx: &mut Cx,
        view: &View,
        sources: Vec<(ConnId, Run)>,
        copies: usize,
    ) -> Option<(ConnId, Run)> {
        let turn = cx.random_below(sources.len() as u64) as usize;
        let mut loads = BTreeMap::<ConnId, usize>::new();
        self.open.values().for_each(|request| *loads.entry(request.conn).or_default() += 1);
        let is_enough =
            copies >= COPIES && loads.len() >= SOURCES_IN_A_DRAIN && view.load.is_draining(cx.now);
        let ranked = sources.iter().enumerate().filter_map(|(n, &(conn, run))| {
            let load = loads.get(&conn).copied().unwrap_or(0);
            let is_one_more = is_enough && load == 0;
            let rank = (view.is_last_choice(cx, conn), is_one_more, load, (n + turn) % sources.len());
            (load < WANTS_PER_CONN).then_some((rank, conn, run))
        });
        ranked.min().map(|(_, conn, run)| (conn, run))
    }
}
