//! Sharing out what an archive sends among its connections.
//!
//! Whatever is bulky leaves in turns. The connection that is first in the queue goes as fast as TCP lets it.
//! The others get turns only while what is unacknowledged, over all of them, is within a budget. So the queue
//! is here, where it has an order, and not in the modem. The driver says what the kernel has had
//! acknowledged, which does not wait for the peer's program.

use std::time::Duration;

use super::readers::Readers;
use super::{FIRST_BYTES_PER_S, Gauge, LEAST_BYTES_PER_S};
use crate::cx::Cx;
use crate::limits::{HOUSEKEEPING, SILENCE, TRANSMIT_BYTES};
use crate::peers::Conn;
use crate::{ConnId, Now};

/// The budget is what the line carries in this long.
const IN_FLIGHT: Duration = Duration::from_millis(250);
/// About how long it takes us to learn of an acknowledgement that has come.
pub(super) const LOOKING_TIME: Duration = Duration::from_millis(25);
/// While the gauge is rising, it is this much more.
const PROBING_GAIN: f64 = 1.5;
/// A turn is this small a part of the budget, so that little of that is spent on what waits in sockets.
const TURNS_PER_BUDGET: u64 = 32;
pub(super) const LEAST_TURN_BYTES: usize = 4 << 10;
/// A connection that has had nothing acknowledged for this much longer than our own bytes explain holds up
/// nobody else, and gets no turn.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// On the thinnest lines, a connection keeps its place only for what they carry in this long.
const LONGEST_PLACE: Duration = Duration::from_secs(2);
/// A queue is taken to be over once nobody has had to wait for this long.
const CALM: Duration = Duration::from_secs(5);

/// Who goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Control messages to an archive that are too long to go at once.
    Control,
    /// First copies of live writes.
    Fresh,
    /// First copies of what its producer sends ahead of the rest.
    High,
    /// Ordinary first copies.
    Urgent,
    /// First copies of what its producer sends last, such as pictures, and uploads that are being forwarded.
    Low,
    /// Further copies.
    Bulk,
    /// What is sent only to measure the line.
    Padding,
}

impl Priority {
    pub const ALL: [Self; 7] =
        [Self::Control, Self::Fresh, Self::High, Self::Urgent, Self::Low, Self::Bulk, Self::Padding];
}

pub(crate) struct Uplink {
    gauge: Gauge,
    /// The connections that have something to send or in flight, in the order in which they came.
    queue: Vec<Flow>,
    /// What was in flight when the first place last changed hands.
    handed_over_bytes: u64,
    /// The longest wait since the queue was last calm, and when anybody last had to wait.
    wait: Duration,
    waited_at: Now,
    /// Since the last housekeeping, there has been a moment when little was in flight.
    has_run_low: bool,
    is_making_way: bool,
    readers: Readers,
}

/// A connection in the queue.
struct Flow {
    conn: ConnId,
    priority: Priority,
    state: State,
    unacknowledged_bytes: u64,
    /// What each byte takes of the budget. A far peer's are mostly on their way, and not in our line's queue.
    weight: f64,
    round_trip: Duration,
    stalls_at: Now,
    /// When it took its place, and how much it has got through since.
    since: Now,
    arrived_bytes: u64,
    /// The queue is in the order of these.
    due: Now,
    /// Since when the first copy that it is sending has waited. It then takes its next place when it next asks for a turn.
    push: Option<Now>,
    has_used_place: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Its socket has room, and it wants a turn.
    Waiting,
    /// It wants one too, but has to ask again, since a proxy has all that the line can take.
    Held,
    /// It has been given a turn of this many bytes, and has yet to take it.
    Called(usize),
    /// Its socket is taking its last turn.
    Sending,
    /// It has nothing more to send.
    Done,
}

impl Flow {
    fn new(cx: &Cx, conn: ConnId, priority: Priority) -> Self {
        let round_trip = cx.conns.get(conn).and_then(Conn::measured_least_rtt).unwrap_or_default();
        Self {
            conn,
            priority,
            state: State::Waiting,
            unacknowledged_bytes: 0,
            weight: IN_FLIGHT.div_duration_f64(IN_FLIGHT.max(round_trip * 5 / 4)),
            round_trip,
            stalls_at: cx.now,
            since: cx.now,
            arrived_bytes: 0,
            due: cx.now,
            push: None,
            has_used_place: false,
        }
    }

    /// For how long the line may be booked when this takes a turn. A first copy is of no use until it is whole, so no
    /// more go side by side than keep the line full.
    fn in_flight(&self) -> Duration {
        if self.push.is_some() { (2 * self.round_trip).clamp(IN_FLIGHT / 2, IN_FLIGHT) } else { IN_FLIGHT }
    }

    fn turn_bytes(&self) -> usize {
        if let State::Called(bytes) = self.state { bytes } else { 0 }
    }

    fn bytes(&self) -> u64 {
        self.unacknowledged_bytes + self.turn_bytes() as u64
    }

    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    fn cost_bytes(&self) -> u64 {
        (self.bytes() as f64 * self.weight) as u64
    }

    fn has_begun(&self) -> bool {
        self.arrived_bytes > 0 || self.unacknowledged_bytes > 0
    }

    fn is_stalled(&self, now: Now) -> bool {
        self.bytes() > 0 && now > self.stalls_at
    }
}

impl Default for Uplink {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Uplink {
    /// It starts from the speed that was declared or last measured, if there is one.
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        let gauge = Gauge::new(IN_FLIGHT, bytes_per_s.unwrap_or(FIRST_BYTES_PER_S));
        let (queue, handed_over_bytes, wait, waited_at, has_run_low, readers) = Default::default();
        Self { gauge, queue, handed_over_bytes, wait, waited_at, has_run_low, is_making_way: false, readers }
    }

    /// Says whether first copies are arriving. Their receipts and relays pass our own queue, but cannot pass the modem's. So
    /// further copies and long lists then get only what is on its way in one round trip, which leaves that queue empty.
    pub fn make_way(&mut self, are_first_copies_arriving: bool) {
        self.is_making_way = are_first_copies_arriving;
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.gauge.bytes_per_s().max(LEAST_BYTES_PER_S)
    }

    /// How long the line takes to carry this much.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s() as f64)
    }

    pub fn budget_bytes(&self) -> u64 {
        self.bytes_in(IN_FLIGHT)
    }

    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    fn bytes_in(&self, time: Duration) -> u64 {
        (self.bytes_per_s() as f64 * time.as_secs_f64()) as u64
    }

    /// How long connections have lately had to wait for the line. Zero, unless that was long.
    pub fn wait(&self) -> Duration {
        if self.wait > 2 * IN_FLIGHT { self.wait } else { Duration::ZERO }
    }

    pub fn has_in_flight(&self, conn: ConnId) -> bool {
        self.index_of(conn).is_some_and(|index| self.queue[index].unacknowledged_bytes > 0)
            || self.readers.has(conn)
    }

    /// How much of the long answers that are queued for a laptop is to leave now. Those wait for no turn.
    pub fn take_for_reader(&mut self, conn: ConnId, round_trip: Duration, queued_bytes: usize) -> usize {
        self.readers.take(conn, round_trip, queued_bytes, self.bytes_per_s())
    }

    /// Whether a peer has stopped taking what it is sent.
    pub fn is_stalled(&self, conn: ConnId, now: Now) -> bool {
        self.index_of(conn).is_some_and(|index| self.queue[index].is_stalled(now))
    }

    /// How much a connection may send now. If that is nothing, it is woken when its turn comes.
    pub fn begin_turn(&mut self, cx: &mut Cx, conn: ConnId, priority: Priority) -> usize {
        let index = self.join(cx, conn, priority);
        let flow = &mut self.queue[index];
        if flow.turn_bytes() == 0 {
            (flow.priority, flow.state) = (priority, State::Waiting);
            // The caller needs no waking.
            self.give_turns(cx.now).into_iter().filter(|&it| it != conn).for_each(|it| cx.wake(it));
        }
        self.queue[index].turn_bytes()
    }

    /// Says, before a turn, since when a connection's first copy has waited, and how much of it has gone. Its places are
    /// then by that age, and not at the back. So a large object is not passed again and again by what came later, and
    /// yet falls back as it is served.
    pub fn note_push(&mut self, cx: &Cx, conn: ConnId, priority: Priority, push: Option<(Now, u64)>) {
        let index = self.join(cx, conn, priority);
        let Some((since, sent_bytes)) = push else { return self.queue[index].push = None };
        let due = cx.now.min(since + self.time_for(sent_bytes) / 2);
        let flow = &mut self.queue[index];
        if flow.push.replace(since) != Some(since) || flow.has_used_place {
            self.move_to_place(cx.now, index, due);
        }
    }

    fn move_to_place(&mut self, now: Now, index: usize, due: Now) {
        let flow = Flow { due, has_used_place: false, ..self.queue.remove(index) };
        let place = self.queue.partition_point(|other| other.due <= due);
        self.queue.insert(place, flow);
        if place != index {
            self.handed_over_bytes = self.moving(now).map(Flow::cost_bytes).sum();
        }
    }

    /// A connection may not begin yet. Its peer is told of the wait, as of any other.
    pub fn hold(&mut self, cx: &mut Cx, conn: ConnId, priority: Priority) {
        let index = self.join(cx, conn, priority);
        (self.queue[index].priority, self.queue[index].state) = (priority, State::Held);
    }

    pub fn wake_the_held(&self, cx: &mut Cx) {
        self.queue.iter().filter(|flow| flow.state == State::Held).for_each(|flow| cx.wake(flow.conn));
    }

    fn join(&mut self, cx: &Cx, conn: ConnId, priority: Priority) -> usize {
        let index = self.index_of(conn).unwrap_or(self.queue.len());
        if index == self.queue.len() {
            self.queue.push(Flow::new(cx, conn, priority));
        }
        if self.queue[index].state == State::Done {
            self.queue[index].since = cx.now;
        }
        index
    }

    /// The connection has sent this much of its turn, and gives back the rest.
    pub fn end_turn(&mut self, cx: &mut Cx, conn: ConnId, bytes: usize) {
        let Some(index) = self.index_of(conn) else { return };
        let flow = &mut self.queue[index];
        // If it sent nothing, it has nothing more, or is waiting for the disk.
        flow.state = if bytes > 0 { State::Sending } else { State::Done };
        flow.unacknowledged_bytes += bytes as u64;
        self.advance(cx);
    }

    /// Of all that a connection has been given to send, only the last `bytes` are unacknowledged.
    pub fn on_unacknowledged(&mut self, cx: &mut Cx, conn: ConnId, bytes: u64) {
        if let read_bytes @ 1.. = self.readers.on_unacknowledged(conn, bytes) {
            self.gauge.count(cx.now, read_bytes);
        }
        let Some(index) = self.index_of(conn) else { return };
        let arrived_bytes = self.queue[index].unacknowledged_bytes.saturating_sub(bytes);
        if arrived_bytes == 0 {
            return;
        }
        self.gauge.count(cx.now, arrived_bytes);
        let stalls_at = self.stalls_at(cx.now);
        let place_bytes = self.bytes_in(LONGEST_PLACE).min(TRANSMIT_BYTES as u64);
        let flow = &mut self.queue[index];
        (flow.unacknowledged_bytes, flow.stalls_at) = (bytes, stalls_at);
        flow.arrived_bytes += arrived_bytes;
        // It keeps its place for about a parcel, which is of no use to anybody until it is whole.
        if flow.arrived_bytes >= place_bytes {
            (flow.since, flow.arrived_bytes, flow.has_used_place) = (cx.now, 0, true);
            if flow.push.is_none() {
                self.move_to_place(cx.now, index, cx.now);
            }
        }
        self.advance(cx);
    }

    pub fn housekeeping(&mut self, cx: &mut Cx) {
        self.advance(cx);
        self.wake_the_held(cx);
        let now = cx.now;
        let is_padding = |flow: &Flow| flow.priority == Priority::Padding;
        let waiting = self
            .moving(now)
            .filter(|flow| matches!(flow.state, State::Waiting | State::Held) && !is_padding(flow));
        let longest = waiting.map(|flow| now - flow.since).max();
        // If connections wait only for our processor, all is acknowledged by the time that we look.
        let was_full = !std::mem::take(&mut self.has_run_low);
        if was_full || self.moving(now).any(is_padding) {
            self.gauge.note_wanted(HOUSEKEEPING);
        }
        // Whatever its cause, a peer has to be told of a wait before it takes that for silence.
        if let Some(longest) = longest.filter(|&longest| was_full || longest > SILENCE / 2) {
            (self.wait, self.waited_at) = (self.wait.max(longest), now);
        } else if now > self.waited_at + CALM {
            self.wait = Duration::ZERO;
        }
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        self.queue.retain(|flow| flow.conn != conn);
        self.readers.on_unacknowledged(conn, 0);
        self.advance(cx);
    }

    fn index_of(&self, conn: ConnId) -> Option<usize> {
        self.queue.iter().position(|flow| flow.conn == conn)
    }

    fn moving(&self, now: Now) -> impl Iterator<Item = &Flow> {
        self.queue.iter().filter(move |flow| !flow.is_stalled(now))
    }

    fn stalls_at(&self, now: Now) -> Now {
        let bytes: u64 = self.moving(now).map(Flow::bytes).sum();
        now + Duration::from_millis(1000 * bytes / self.bytes_per_s()) + STALLED_AFTER
    }

    fn advance(&mut self, cx: &mut Cx) {
        self.queue.retain(|flow| flow.state != State::Done || flow.unacknowledged_bytes > 0);
        let in_flight_bytes: f64 =
            self.moving(cx.now).map(|flow| flow.unacknowledged_bytes as f64 * flow.weight).sum();
        let allowed = self.queue.iter().map(Flow::in_flight).min().unwrap_or(IN_FLIGHT);
        self.has_run_low |= in_flight_bytes < (self.bytes_in(allowed) / 2) as f64;
        self.give_turns(cx.now).into_iter().for_each(|conn| cx.wake(conn));
    }

    /// Gives turns while there is room, in order within each priority, and says to whom.
    fn give_turns(&mut self, now: Now) -> Vec<ConnId> {
        let turn_bytes =
            ((self.budget_bytes() / TURNS_PER_BUDGET) as usize).clamp(LEAST_TURN_BYTES, TRANSMIT_BYTES);
        let mut called = Vec::new();
        for priority in Priority::ALL {
            while let Some(index) = self.next_in_turn(now, priority) {
                let stalls_at = self.stalls_at(now);
                let flow = &mut self.queue[index];
                if flow.unacknowledged_bytes == 0 {
                    flow.stalls_at = stalls_at;
                }
                flow.state = State::Called(turn_bytes);
                called.push(flow.conn);
            }
        }
        called
    }

    fn next_in_turn(&self, now: Now, priority: Priority) -> Option<usize> {
        let next = self.moving(now).find(|flow| flow.priority == priority && flow.state == State::Waiting)?;
        if self.has_room_for(now, next) { self.index_of(next.conn) } else { None }
    }

    /// Whether the line is less than full, if each connection's bytes take just a round trip. Bytes may be waiting for a slow
    /// peer, so no other counts for more than half.
    fn leaves_no_queue(&self, now: Now, next: &Flow) -> bool {
        let part_of_line = |flow: &Flow| {
            let part = self.time_for(flow.bytes()).div_duration_f64(flow.round_trip + LOOKING_TIME);
            if flow.conn == next.conn { part } else { part.min(0.5) }
        };
        self.moving(now).filter(|flow| flow.priority <= next.priority).map(part_of_line).sum::<f64>() < 1.0
    }

    fn has_room_for(&self, now: Now, next: &Flow) -> bool {
        // Acknowledgements may queue at the other end, and the usual budget then never finds out that the line carries more.
        let gain = if self.gauge.is_rising() { PROBING_GAIN } else { 1.0 };
        let budget_bytes = self.bytes_in(next.in_flight().mul_f64(gain));
        let equals =
            || self.moving(now).filter(|flow| flow.priority == next.priority && flow.state != State::Held);
        let equals_bytes: u64 = equals().map(Flow::cost_bytes).sum();
        // While a higher priority has more to send, it leaves an eighth of the budget.
        if self.moving(now).any(|flow| flow.priority < next.priority && flow.state != State::Done) {
            return equals_bytes < budget_bytes / 8;
        }
        if self.is_making_way && matches!(next.priority, Priority::Control | Priority::Bulk) {
            return self.leaves_no_queue(now, next);
        }
        // The first is free of the budget. But it takes over from the last only as fast as that one's bytes arrive.
        let is_first = equals().next().is_some_and(|first| first.conn == next.conn);
        let has_taken_over = equals_bytes - next.cost_bytes() < budget_bytes;
        if is_first && (has_taken_over || equals_bytes < self.handed_over_bytes) {
            return true;
        }
        // Nobody waits for a lower priority. Bytes may be waiting for a slow peer, so none counts for more than half.
        let rivals = self.moving(now).filter(|flow| flow.priority <= next.priority);
        let rivals_bytes: u64 = rivals.map(|flow| flow.cost_bytes().min(budget_bytes.div_ceil(2))).sum();
        // One more parcel would slow down those that have begun, so it needs more room.
        rivals_bytes < if next.has_begun() { budget_bytes } else { budget_bytes * 3 / 4 }
    }
}
