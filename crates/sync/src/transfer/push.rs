//! Queuing first copies for partners, in the order of their priorities.

use std::time::Duration;

use blindmesh_seal::{Batch, BatchId, BatchRef, MachineId};
use blindmesh_store::Error;

use super::Transfer;
use super::queue::{Age, Item, Queue};
use crate::cx::Cx;
use crate::limits::{COLD_WAIT, COLD_WAITERS, FRESH_BYTES, LANE_BATCHES};
use crate::line::Priority;
use crate::wire::{Contents, Lane, Message};
use crate::{ConnId, Now};

pub(super) const PUSH_LANES: [Lane; 3] = [Lane::Newest, Lane::Urgent, Lane::UrgentLarge];

/// What has to be known of a batch to say where it goes, and how soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Outline {
    pub contents: Contents,
    /// The length of the batch and its bodies.
    pub size: u64,
    /// That of its first copies.
    pub priority: Priority,
}

impl Outline {
    pub fn of(batch: &Batch) -> Self {
        use blindmesh_seal::Priority::{HeldBack, High, Low, Normal};
        let size = batch.body_bytes() + batch.bytes().len() as u64;
        let priority = match batch.priority() {
            High | Normal if size <= FRESH_BYTES => Priority::Fresh,
            High => Priority::High,
            Normal => Priority::Urgent,
            Low | HeldBack => Priority::Low,
        };
        Self { contents: Contents::of(batch), size, priority }
    }

    /// What is fresh has a lane to itself, so it does not wait even for a parcel that has begun.
    fn lane(self) -> Lane {
        match (self.contents, self.priority) {
            (Contents::Large { .. }, _) => Lane::UrgentLarge,
            (_, Priority::Fresh) => Lane::Newest,
            _ => Lane::Urgent,
        }
    }
}

/// A push that is still here, though a batch has left that came later `by` this much.
pub(crate) struct Overtaken {
    pub conn: ConnId,
    pub batch: BatchId,
    pub by: Duration,
    pub sent_bytes: u64,
}

impl Transfer {
    fn push_queues(&self, conn: ConnId) -> impl Iterator<Item = &Queue> {
        self.outbound.get(&conn).into_iter().flat_map(|it| PUSH_LANES.map(|lane| &it.lanes[lane as usize]))
    }

    /// Whether [`push`](Self::push) would take one more batch.
    pub fn can_push(&self, conn: ConnId) -> bool {
        self.push_queues(conn).all(|queue| queue.items().len() < LANE_BATCHES)
    }

    /// Queues a batch for a partner, which will sign for it. It takes its place as if it had been queued `since` then.
    pub fn push(&mut self, cx: &mut Cx, conn: ConnId, batch: BatchRef, outline: Outline, since: Now) {
        if cx.conns.get(conn).is_some() && self.can_push(conn) {
            let lanes = &mut self.outbound.entry(conn).or_default().lanes;
            lanes[outline.lane() as usize].add(Item::Push(batch, outline, Age { since, queued_at: cx.now }));
            cx.wake(conn);
        }
    }

    /// An archive asks for a batch, ahead of further copies. If we cannot send it, somebody else will.
    pub fn on_pull(&mut self, cx: &mut Cx, conn: ConnId, batch: BatchRef) {
        self.serve_pull(cx, conn, batch, cx.now + COLD_WAIT);
    }

    pub(super) fn serve_cold_pulls(&mut self, cx: &mut Cx) {
        for ((conn, batch), deadline) in std::mem::take(&mut self.cold_pulls) {
            self.serve_pull(cx, conn, batch, deadline);
        }
    }

    fn serve_pull(&mut self, cx: &mut Cx, conn: ConnId, batch: BatchRef, deadline: Now) {
        if self.pushed_bytes(conn, batch).is_some() {
            return;
        }
        match cx.store.batch(&batch) {
            Ok(found) => self.push(cx, conn, batch, Outline::of(&found), cx.now),
            Err(Error::Cold) if cx.now < deadline && self.cold_pulls.len() < COLD_WAITERS => {
                self.cold_pulls.insert((conn, batch), deadline);
            }
            Err(_) => {}
        }
    }

    /// Since when a partner's next push of this priority has waited, and how much of it has gone.
    pub fn next_push(&self, conn: ConnId, priority: Priority) -> Option<(Now, u64)> {
        self.push_queues(conn)
            .filter(|it| it.priority() == Some(priority))
            .filter_map(Queue::first_push)
            .min()
    }

    /// The pushes that are first for their partners, and that batches of their priority have overtaken.
    pub fn overtaken_pushes(&self) -> Vec<Overtaken> {
        let queues =
            || self.outbound.keys().flat_map(|&conn| self.push_queues(conn).map(move |it| (conn, it)));
        let youngest_sent =
            Priority::ALL.map(|priority| queues().map(|(_, it)| it.youngest_sent(priority)).max());
        let overtaken = queues().filter_map(|(conn, queue)| {
            let &Item::Push(batch, outline, age) = queue.items().front()? else { return None };
            let by = youngest_sent[outline.priority as usize]?.checked_sub(age.queued_at)?;
            Some(Overtaken { conn, batch: batch.id, by, sent_bytes: queue.first_push()?.1 })
        });
        overtaken.collect()
    }

    /// How much of a producer's upload a partner has been forwarded, and so need not be pushed.
    pub fn forwarded_bytes(&self, conn: ConnId, producer: MachineId, contents: Contents) -> u64 {
        self.outbound.get(&conn).map_or(0, |outbound| outbound.hinted(contents, producer))
    }

    /// What a partner has yet to be pushed, of at least this priority.
    pub fn unpushed_bytes(&self, conn: ConnId, priority: Priority) -> u64 {
        self.push_queues(conn).map(|queue| queue.unsent_bytes(priority)).sum()
    }

    /// How much of a batch a partner has been sent, if some of it is still waiting.
    pub fn pushed_bytes(&self, conn: ConnId, batch: BatchRef) -> Option<u64> {
        self.push_queues(conn).find_map(|queue| {
            let place = queue.place_of(batch)?;
            Some(queue.open.as_ref().filter(|_| place == 0).map_or(0, |open| open.sent))
        })
    }

    /// The batches that are queued for partners behind another.
    pub fn waiting_pushes(&self) -> impl Iterator<Item = (ConnId, BatchRef)> {
        self.outbound.keys().flat_map(|&conn| {
            let items = self.push_queues(conn).flat_map(|queue| queue.items().iter().skip(1));
            items.filter_map(move |item| Some((conn, item.batch()?)))
        })
    }

    /// Since when such batches have waited for two partners. If only one's do, that may be its fault, and not our line's.
    pub fn oldest_waiting_push(&self) -> Option<Now> {
        let oldest_for = |&conn| self.push_queues(conn).filter_map(|it| it.items().get(1)?.order().1).min();
        let mut oldest = Vec::from_iter(self.outbound.keys().filter_map(oldest_for));
        oldest.sort_unstable();
        oldest.get(1).copied()
    }

    /// A partner need no longer be sent a batch.
    pub fn unpush(&mut self, cx: &mut Cx, conn: ConnId, batch: BatchRef) {
        let Some(outbound) = self.outbound.get_mut(&conn) else { return };
        for lane in PUSH_LANES {
            let queue = &mut outbound.lanes[lane as usize];
            if queue.place_of(batch).and_then(|place| queue.withdraw(place..place + 1)).is_some() {
                cx.send(conn, &Message::Abort(lane));
            }
        }
    }
}
