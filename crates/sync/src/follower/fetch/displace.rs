//! Letting the scarcest go first, whatever else is in flight.
//!
//! The ranking decides only who gets the next free request. That is soon enough behind small batches, since an answer is
//! cut to what the line carries in a moment. But a request is *held up* while it waits in its source's queue, or while
//! that source sends a large object. Such a request is withdrawn if it stands in the way of one for fewer copies.
//! Little is lost by that, since a large object resumes from what has come of it.

use std::collections::BTreeMap;

use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use rangemap::RangeSet;

use super::request::Request;
use super::{Choice, Fetcher, View};
use crate::ConnId;
use crate::cx::Cx;
use crate::follower::need::Ours;
use crate::limits::COPIES;
use crate::wire::{Lane, Message};

type Requests = BTreeMap<(MachineId, u64), Request>;

fn is_held_up(view: &View, request: &Request) -> bool {
    let conn = request.conn;
    !request.is_of_radio && (view.load.is_queuing(conn) || view.arrivals.is_receiving_large(conn, Lane::Bulk))
}

impl Fetcher {
    pub(super) fn displace_for_the_scarce(&mut self, cx: &mut Cx, view: &View) {
        self.count_copies_again(cx, view);
        self.clear_the_way_of_open_requests(cx, view);
        for copies in 1..COPIES {
            let is_less_pressing = |_: &_, it: &mut Request| it.copies > copies && is_held_up(view, it);
            let mut set_aside: Requests = self.open.extract_if(.., is_less_pressing).collect();
            for producer in Vec::from_iter(self.pending.keys().copied()) {
                if set_aside.is_empty() || !self.has_capacity(cx, view) {
                    break;
                }
                if let Some(choice) = self.choose(cx, view, producer).filter(|it| it.copies <= copies) {
                    self.ask_in_place_of(cx, view, producer, choice, &mut set_aside);
                }
            }
            self.open.append(&mut set_aside);
        }
    }

    /// Archives come and go during a long answer. Just after a cut, everything seems to have one copy.
    fn count_copies_again(&mut self, cx: &Cx, view: &View) {
        for (&(producer, _), request) in
            self.open.iter_mut().filter(|(_, it)| !it.is_for_fork && !it.is_of_radio)
        {
            let ours = RangeSet::from_iter(Ours::of(cx, producer).runs().iter().map(Run::positions));
            let Some(next) = ours.gaps(&request.positions).next() else { continue };
            let has_it = |runs: &[Run]| runs.iter().any(|run| run.positions().contains(&next.start));
            request.copies =
                view.claims.live_runs(producer).filter(|(_, runs)| has_it(runs)).count().min(COPIES);
        }
    }

    /// A source answers in order, so a request waits for every large object that was asked of it before.
    fn clear_the_way_of_open_requests(&mut self, cx: &mut Cx, view: &View) {
        let is_behind_large = |it: &Request| view.arrivals.is_receiving_large(it.conn, Lane::Bulk);
        let waiting = self.open.iter().filter(|(_, it)| it.copies < COPIES && is_behind_large(it));
        let waiting = Vec::from_iter(waiting.map(|(&(_, number), it)| (it.conn, number, it.copies)));
        for (conn, number, copies) in waiting {
            let is_ahead = |&(_, other): &(MachineId, u64), it: &mut Request| {
                it.conn == conn && other < number && it.copies > copies
            };
            for ((_, number), _) in self.open.extract_if(.., is_ahead) {
                cx.send(conn, &Message::Withdraw(number));
            }
        }
    }

    /// Asks for a choice, and withdraws those of the requests that are set aside which would have kept it from being asked.
    fn ask_in_place_of(
        &mut self,
        cx: &mut Cx,
        view: &View,
        producer: MachineId,
        Choice { copies, need, mut sources }: Choice,
        set_aside: &mut Requests,
    ) {
        // A made-up claim has the fewest copies of all.
        sources.retain(|&(conn, _)| !view.is_last_choice(cx, conn));
        let Some(source) = self.pick_source(cx, view, sources) else { return };
        let mut spared = Vec::new();
        for (key @ (_, number), request) in std::mem::take(set_aside) {
            let conn = request.conn;
            let is_for_the_same = key.0 == producer && need.overlaps(&request.positions);
            self.open.insert(key, request);
            if is_for_the_same || self.is_in_the_way(cx, view, conn, producer, source.0) {
                self.open.remove(&key);
                cx.send(conn, &Message::Withdraw(number));
            } else {
                spared.push(key);
            }
        }
        set_aside.extend(spared.into_iter().filter_map(|key| self.open.remove_entry(&key)));
        self.ask(cx, view, producer, source, need, copies);
    }

    /// Whether the request that has just been put back on `conn` keeps `source` from being asked for a producer's batches.
    fn is_in_the_way(&self, cx: &Cx, view: &View, conn: ConnId, producer: MachineId, source: ConnId) -> bool {
        conn == source || self.spare_requests(producer) == 0 || !self.has_capacity(cx, view)
    }
}
