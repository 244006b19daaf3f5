//! Sharing out what an archive sends among its connections.
//!
//! Whatever is bulky waits here for its turn, and not in the line's queue. Each turn ends with a `Mark`,
//! which the peer echoes, so we know what is in flight. Small control messages never wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Capacity, Piece};
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::TRANSMIT_BYTES;
use crate::refusal::Handled;
use crate::wire::{self, Message};

/// The queue that we may make. It is longer than a fetcher's, so that its line is not taken for ours.
const SLACK: Duration = Duration::from_millis(200);
const LEAST_TURN_BYTES: usize = 8 << 10;
/// Further copies get a turn after this many others, so they are never starved.
const TURNS_BEFORE_BULK: u32 = 4;

/// Who goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Control messages to an archive that are too long to go at once.
    Control,
    /// First copies.
    Urgent,
    /// Further copies.
    Bulk,
}

#[derive(Default)]
pub(crate) struct Uplink {
    capacity: Capacity,
    flows: BTreeMap<ConnId, Flow>,
    /// The connections that were refused a turn, longest waiting first.
    waiting: VecDeque<(ConnId, Priority)>,
    /// The connection that has been woken for the next turn.
    called: Option<(ConnId, Priority)>,
    turns_since_bulk: u32,
}

#[derive(Default)]
struct Flow {
    in_flight: VecDeque<(Piece, Priority)>,
    /// Marks that are overdue. Their bytes hold up nobody else, and it gets no turn until they are echoed.
    overdue: usize,
}

impl Uplink {
    pub fn capacity(&self) -> &Capacity {
        &self.capacity
    }

    /// Whether a peer has stopped taking what it is sent.
    pub fn is_stalled(&self, conn: ConnId) -> bool {
        self.flows.get(&conn).is_some_and(|flow| flow.overdue > 0)
    }

    /// How much a connection may send now. If that is nothing, it is woken when its turn comes.
    pub fn begin_turn(&mut self, cx: &mut Cx, conn: ConnId, priority: Priority) -> usize {
        let called = self.called.take_if(|(called, _)| *called == conn);
        let is_ahead =
            |&(other, its): &(ConnId, Priority)| other != conn && self.rank(its) <= self.rank(priority);
        let is_next =
            || !self.waiting.iter().any(is_ahead) && self.called.is_none_or(|(_, it)| it > priority);
        if self.is_stalled(conn) {
            return 0;
        }
        if called.is_some() || self.has_room(priority) && is_next() {
            self.waiting.retain(|&(other, _)| other != conn);
            self.turns_since_bulk =
                if priority == Priority::Bulk { 0 } else { self.turns_since_bulk.saturating_add(1) };
            let window = self.capacity.window_bytes(cx, conn, SLACK);
            return (window as usize / 4).clamp(LEAST_TURN_BYTES, TRANSMIT_BYTES);
        }
        match self.waiting.iter_mut().find(|(other, _)| *other == conn) {
            Some((_, its)) => *its = priority,
            None => self.waiting.push_back((conn, priority)),
        }
        0
    }

    /// The connection has appended this many bytes to `out`.
    pub fn end_turn(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        priority: Priority,
        bytes: usize,
        out: &mut Vec<u8>,
    ) {
        if bytes > 0 {
            wire::put_message(out, &Message::Mark);
            let piece = self.capacity.take(cx, conn, bytes as u64, SLACK);
            self.flows.entry(conn).or_default().in_flight.push_back((piece, priority));
        }
        self.call_next(cx);
    }

    /// The connection has nothing that needs a turn.
    pub fn pass(&mut self, cx: &mut Cx, conn: ConnId) {
        if self.called.take_if(|(called, _)| *called == conn).is_some() {
            self.call_next(cx);
        }
    }

    pub fn on_echo(&mut self, cx: &mut Cx, conn: ConnId) -> Handled {
        let Some(flow) = self.flows.get_mut(&conn) else { return Ok(()) };
        if flow.overdue > 0 {
            flow.overdue -= 1;
            cx.wake(conn);
        } else if let Some((piece, _)) = flow.in_flight.pop_front() {
            self.capacity.finish(cx, piece);
        }
        self.call_next(cx);
        Ok(())
    }

    pub fn housekeeping(&mut self, cx: &mut Cx) {
        for flow in self.flows.values_mut() {
            if flow.in_flight.front().is_some_and(|(piece, _)| self.capacity.is_overdue(piece, cx.now)) {
                flow.overdue += flow.in_flight.len();
                flow.in_flight.drain(..).for_each(|(piece, _)| self.capacity.abandon(cx, piece));
            }
        }
        // One that was called and has not come is held up by its socket, and comes when that is free.
        self.called = None;
        self.call_next(cx);
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        let in_flight = self.flows.remove(&conn).into_iter().flat_map(|flow| flow.in_flight);
        in_flight.for_each(|(piece, _)| self.capacity.forget(piece));
        self.capacity.on_closed(conn);
        self.waiting.retain(|&(other, _)| other != conn);
        self.called.take_if(|(called, _)| *called == conn);
        self.call_next(cx);
    }

    /// First copies do not wait for further ones that are in flight. Those then wait the longer.
    fn has_room(&self, priority: Priority) -> bool {
        let in_flight = self.flows.values().flat_map(|flow| &flow.in_flight);
        let urgent = in_flight.filter(|(_, of)| *of < Priority::Bulk).map(|(piece, _)| piece);
        self.capacity.has_room() || priority < Priority::Bulk && self.capacity.has_room_beside(urgent)
    }

    /// The priority with which a connection queues just now.
    fn rank(&self, priority: Priority) -> Priority {
        if self.turns_since_bulk >= TURNS_BEFORE_BULK { priority.min(Priority::Urgent) } else { priority }
    }

    fn call_next(&mut self, cx: &mut Cx) {
        self.waiting.retain(|(conn, _)| self.flows.get(conn).is_none_or(|flow| flow.overdue == 0));
        let places = self.waiting.iter().enumerate().map(|(place, &(_, its))| (self.rank(its), place));
        if let Some((rank, place)) = places.min()
            && self.called.is_none()
            && self.has_room(rank)
            && let Some((conn, _)) = self.waiting.remove(place)
        {
            self.called = Some((conn, rank));
            cx.wake(conn);
        }
    }
}
