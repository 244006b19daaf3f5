//! Whose turn it is, and which archive is asked.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Choice, Request};
use crate::copies::need::Need;
use crate::limits::{COPIES, RELAY_GRACE, UNSYNCED_BYTES, WANTS_PER_CONN};
use crate::wire::{Message, Want};
use crate::{ConnId, Engine, Keep};

/// How many archives we fetch from at once while first copies are coming in.
const SOURCES_IN_A_DRAIN: usize = 3;
/// The least time between two rankings of the producers.
const RANK_EVERY: Duration = Duration::from_millis(40);
/// Claims are looked at afresh this often, in case something has rotted or been refused since.
const RECONSIDER_EVERY: Duration = Duration::from_secs(10);

/// Ranking takes time in proportion to the producers, so with many it is done less often.
const RANK_PAUSE_PER_PRODUCER: Duration = Duration::from_micros(500);

impl Engine {
    pub(crate) fn tick_fetcher(&mut self) {
        if !self.is_follower() {
            return;
        }
        self.expire_wants();
        if self.now >= self.fetcher.next_reconsidering {
            self.fetcher.next_reconsidering = self.now + RECONSIDER_EVERY;
            for producer in self.known_producers() {
                self.reconsider_claims_of(producer);
            }
        }
        let is_stale = self.now > self.fetcher.next_ranking + RELAY_GRACE / 2;
        if (self.fetcher.ranked.is_empty() || is_stale)
            && self.can_fetch()
            && self.is_due(self.fetcher.next_ranking)
        {
            self.rank_producers();
        }
        while self.can_fetch()
            && !self.must_rest()
            && let Some(producer) = self.fetcher.ranked.pop()
        {
            while self.can_fetch() && self.fetch(producer).is_some() {}
        }
        if self.fetcher.ranked.is_empty() && self.fetcher.open.is_empty() {
            self.fetcher.throttle.note_idle(self.now);
        }
    }

    /// Counts a request, or a batch that it brought. A refill is not held back, nor is a drain's spreading.
    pub(crate) fn note_fetching(&mut self) {
        if self.load.is_trickling(self.now) && self.is_caught_up() {
            self.fetcher.throttle.charge(self.now);
        }
    }

    /// Whether the producer whose turn it is has to wait. What is short of copies never does.
    fn must_rest(&mut self) -> bool {
        let (rest, next) = (self.fetcher.throttle.rest(self.now), self.fetcher.ranked.last().copied());
        let Some((until, producer)) = rest.zip(next) else { return false };
        self.wake_by(until);
        self.choose(producer).is_some_and(|choice| choice.copies >= COPIES)
    }

    fn can_fetch(&self) -> bool {
        let fetcher = &self.fetcher;
        let has_capacity =
            fetcher.open.len() < fetcher.window.requests() && self.store.unsynced_bytes() < UNSYNCED_BYTES;
        has_capacity && fetcher.pending.keys().any(|&id| fetcher.spare_requests(id) > 0) && self.has_room()
    }

    /// Fewest copies first, and among equals whoever has waited longest.
    fn rank_producers(&mut self) {
        let is_yielding = self.load.is_yielding(self.now);
        let idle =
            self.fetcher.pending.iter().filter(|&(&producer, _)| self.fetcher.spare_requests(producer) > 0);
        let idle: Vec<_> = idle.map(|(&producer, pending)| (producer, pending.since)).collect();
        let mut ranked = Vec::new();
        for &(producer, since) in &idle {
            let Some(Choice { copies, .. }) = self.choose(producer) else { continue };
            if copies < COPIES || !is_yielding {
                ranked.push((copies.min(COPIES), since, producer));
            }
        }
        ranked.sort_unstable_by(|a, b| b.cmp(a));
        self.fetcher.passed_over.clear();
        self.fetcher.ranked = ranked.into_iter().map(|(.., producer)| producer).collect();
        self.fetcher.next_ranking = self.now + RANK_EVERY.max(RANK_PAUSE_PER_PRODUCER * idle.len() as u32);
    }

    /// `None` if there is nothing to ask for, or nobody to ask.
    fn fetch(&mut self, producer: MachineId) -> Option<()> {
        let Choice { need, sources, copies } = self.choose(producer)?;
        let (Need::Gap(positions) | Need::Fork(positions)) = need.clone();
        let Some((conn, run)) = self.pick_source(sources, copies) else {
            self.fetcher.passed_over.push_back(producer);
            return None;
        };
        let (number, bodies) = (self.next_number(), self.config.keep == Keep::All);
        let positions = positions.start..positions.end.min(run.end);
        let before = self.shelved_within(producer, &positions);
        let request = Request { conn, at: self.now, positions: positions.clone(), before, copies };
        self.fetcher.open.insert((producer, number), request);
        self.note_fetching();
        if bodies {
            self.transfer.hint_spools(crate::cx::cx!(self), conn, Some(producer));
        }
        let newest_first = matches!(need, Need::Fork(_));
        let max_bytes = self.fetcher.window.request_bytes();
        self.send(
            conn,
            &Message::Want(Want { number, producer, run, positions, newest_first, bodies, max_bytes }),
        );
        Some(())
    }

    /// The least busy source, so that a slow one, whose requests pile up, is asked less.
    ///
    /// A line is shared out by connection. So during a drain we stick to a few, and leave the larger
    /// share to the gateways.
    fn pick_source(&mut self, sources: Vec<(ConnId, Run)>, copies: usize) -> Option<(ConnId, Run)> {
        let turn = self.random_below(sources.len() as u64) as usize;
        let mut loads = BTreeMap::<ConnId, usize>::new();
        self.fetcher.open.values().for_each(|request| *loads.entry(request.conn).or_default() += 1);
        let is_enough =
            copies >= COPIES && loads.len() >= SOURCES_IN_A_DRAIN && self.load.is_draining(self.now);
        let ranked = sources.iter().enumerate().filter_map(|(n, &(conn, run))| {
            let load = loads.get(&conn).copied().unwrap_or(0);
            let is_one_more = is_enough && load == 0;
            let rank =
                (self.is_last_choice(&self.conns[conn]), is_one_more, load, (n + turn) % sources.len());
            (load < WANTS_PER_CONN).then_some((rank, conn, run))
        });
        ranked.min().map(|(_, conn, run)| (conn, run))
    }
}
