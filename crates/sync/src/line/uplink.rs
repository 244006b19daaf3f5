//! Sharing out what an archive sends among its connections.
//!
//! Whatever is bulky leaves in turns, and a turn is given only while little is unacknowledged over all
//! connections together. So the queue is here, where it has an order, and not in the modem. The driver says
//! what the kernel has had acknowledged, which does not wait for the peer's program.
//!
//! It is only a crowd that has to be held back. One or two connections go as fast as TCP lets them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::gauge::Gauge;
use crate::cx::Cx;
use crate::limits::TRANSMIT_BYTES;
use crate::{ConnId, Now};

/// The budget is what the line carries in this long.
const IN_FLIGHT: Duration = Duration::from_millis(250);
/// A turn is this small a part of the budget, so that little of that is spent on what waits in sockets.
const TURNS_PER_BUDGET: u64 = 32;
const LEAST_TURN_BYTES: usize = 4 << 10;
/// A connection keeps its place until it has got this much through, since a parcel is of no use until it is whole.
const PLACE_BYTES: u64 = TRANSMIT_BYTES as u64;
/// A queue is taken to be over once nobody has had to wait for this long.
const CALM: Duration = Duration::from_secs(5);
/// A connection that has had nothing acknowledged for this much longer than our own bytes explain holds up
/// nobody else, and gets no turn.
const STALLED_AFTER: Duration = Duration::from_secs(1);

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

impl Priority {
    const ALL: [Self; 3] = [Self::Control, Self::Urgent, Self::Bulk];
}

#[derive(Default)]
pub(crate) struct Uplink {
    gauge: Gauge,
    /// The connections that have something to send, in the order in which they came.
    queue: Vec<Place>,
    /// Those that have bytes in flight.
    flows: BTreeMap<ConnId, Flow>,
    /// The longest wait since the queue was last calm, and when anybody last had to wait.
    wait: Duration,
    waited_at: Now,
}

struct Place {
    conn: ConnId,
    priority: Priority,
    since: Now,
    /// How much it has got through from this place.
    arrived_bytes: u64,
    /// Its socket has room, and it has no turn.
    wants_turn: bool,
}

struct Flow {
    /// That of its latest turn.
    priority: Priority,
    /// A turn that it has been given, and has yet to take.
    turn_bytes: usize,
    unacknowledged_bytes: u64,
    /// What each byte takes of the budget. A far peer's are mostly on their way, and not in our line's queue.
    weight: f64,
    stalls_at: Now,
}

impl Flow {
    fn bytes(&self) -> u64 {
        self.unacknowledged_bytes + self.turn_bytes as u64
    }

    fn cost_bytes(&self) -> u64 {
        (self.bytes() as f64 * self.weight) as u64
    }

    fn is_stalled(&self, now: Now) -> bool {
        now > self.stalls_at
    }
}

impl Uplink {
    pub fn bytes_per_s(&self) -> u64 {
        self.gauge.bytes_per_s()
    }

    pub fn budget_bytes(&self) -> u64 {
        self.gauge.bytes_in(IN_FLIGHT)
    }

    /// How long connections have lately had to wait for the line. Zero, unless that was long.
    pub fn wait(&self) -> Duration {
        if self.wait > 2 * IN_FLIGHT { self.wait } else { Duration::ZERO }
    }

    pub fn has_in_flight(&self, conn: ConnId) -> bool {
        self.flows.get(&conn).is_some_and(|flow| flow.unacknowledged_bytes > 0)
    }

    /// Whether a peer has stopped taking what it is sent.
    pub fn is_stalled(&self, conn: ConnId, now: Now) -> bool {
        self.flows.get(&conn).is_some_and(|flow| flow.is_stalled(now))
    }

    /// How much a connection may send now. If that is nothing, it is woken when its turn comes.
    pub fn begin_turn(&mut self, cx: &mut Cx, conn: ConnId, priority: Priority) -> usize {
        if self.turn_bytes(conn) == 0 {
            match self.queue.iter_mut().find(|place| place.conn == conn) {
                Some(place) => (place.priority, place.wants_turn) = (priority, true),
                None => self.queue.push(Place {
                    conn,
                    priority,
                    since: cx.now,
                    arrived_bytes: 0,
                    wants_turn: true,
                }),
            }
            // The caller needs no waking.
            self.give_turns(cx).into_iter().filter(|&it| it != conn).for_each(|it| cx.wake(it));
        }
        self.turn_bytes(conn)
    }

    /// The connection has sent this much of its turn, and gives back the rest.
    pub fn end_turn(&mut self, cx: &mut Cx, conn: ConnId, bytes: usize) {
        if let Some(flow) = self.flows.get_mut(&conn) {
            flow.turn_bytes = 0;
            flow.unacknowledged_bytes += bytes as u64;
        }
        self.wake_next(cx);
    }

    /// The connection has nothing more to send.
    pub fn leave(&mut self, cx: &mut Cx, conn: ConnId) {
        if let Some(index) = self.queue.iter().position(|place| place.conn == conn) {
            self.queue.remove(index);
            self.end_turn(cx, conn, 0);
        }
    }

    /// Of all that a connection has been given to send, only the last `bytes` are unacknowledged.
    pub fn on_unacknowledged(&mut self, cx: &mut Cx, conn: ConnId, bytes: u64) {
        let stalls_at = self.stalls_at(cx.now);
        let Some(flow) = self.flows.get_mut(&conn).filter(|flow| bytes < flow.unacknowledged_bytes) else {
            return;
        };
        let arrived_bytes = flow.unacknowledged_bytes - bytes;
        (flow.unacknowledged_bytes, flow.stalls_at) = (bytes, stalls_at);
        self.gauge.count(cx.now, arrived_bytes);
        if let Some(index) = self.queue.iter().position(|place| place.conn == conn) {
            self.queue[index].arrived_bytes += arrived_bytes;
            if self.queue[index].arrived_bytes >= PLACE_BYTES {
                let place = self.queue.remove(index);
                self.queue.push(Place { since: cx.now, arrived_bytes: 0, ..place });
            }
        }
        self.wake_next(cx);
    }

    pub fn housekeeping(&mut self, cx: &mut Cx) {
        self.wake_next(cx);
        let now = cx.now;
        let longest = self
            .queue
            .iter()
            .filter(|place| self.is_waiting(place, now))
            .map(|place| now - place.since)
            .max();
        let cost_bytes: u64 =
            self.flows.values().filter(|it| !it.is_stalled(now)).map(Flow::cost_bytes).sum();
        if longest.is_some() || cost_bytes > self.budget_bytes() {
            self.gauge.note_spent(now);
        }
        if let Some(longest) = longest {
            (self.wait, self.waited_at) = (self.wait.max(longest), now);
        } else if now > self.waited_at + CALM {
            self.wait = Duration::ZERO;
        }
    }

    pub fn on_closed(&mut self, cx: &mut Cx, conn: ConnId) {
        self.flows.remove(&conn);
        self.queue.retain(|place| place.conn != conn);
        self.wake_next(cx);
    }

    fn turn_bytes(&self, conn: ConnId) -> usize {
        self.flows.get(&conn).map_or(0, |flow| flow.turn_bytes)
    }

    fn stalls_at(&self, now: Now) -> Now {
        let bytes: u64 = self.flows.values().filter(|flow| !flow.is_stalled(now)).map(Flow::bytes).sum();
        now + Duration::from_millis(1000 * bytes / self.bytes_per_s()) + STALLED_AFTER
    }

    /// Whether it is waiting for our line, and not for its own peer.
    fn is_waiting(&self, place: &Place, now: Now) -> bool {
        place.wants_turn && !self.is_stalled(place.conn, now)
    }

    fn wake_next(&mut self, cx: &mut Cx) {
        self.give_turns(cx).into_iter().for_each(|conn| cx.wake(conn));
    }

    /// Gives turns while there is room, in order within each priority, and says to whom.
    fn give_turns(&mut self, cx: &Cx) -> Vec<ConnId> {
        let now = cx.now;
        self.flows.retain(|_, flow| flow.bytes() > 0);
        let turn_bytes =
            ((self.budget_bytes() / TURNS_PER_BUDGET) as usize).clamp(LEAST_TURN_BYTES, TRANSMIT_BYTES);
        let mut given = Vec::new();
        for priority in Priority::ALL {
            while let Some(index) = self.next_in_turn(now, priority) {
                let stalls_at = self.stalls_at(now);
                let place = &mut self.queue[index];
                place.wants_turn = false;
                let weight = weight(cx, place.conn);
                let idle = Flow { priority, turn_bytes, unacknowledged_bytes: 0, weight, stalls_at };
                let flow = self.flows.entry(place.conn).or_insert(idle);
                (flow.priority, flow.turn_bytes) = (priority, turn_bytes);
                given.push(place.conn);
            }
        }
        given
    }

    fn next_in_turn(&self, now: Now, priority: Priority) -> Option<usize> {
        let first = self.queue.iter().position(|it| it.priority == priority && self.is_waiting(it, now));
        first.filter(|&index| self.has_room(now, &self.queue[index]))
    }

    /// Nobody waits for a lower priority. While a higher one has more to send, it leaves an eighth.
    fn has_room(&self, now: Now, place: &Place) -> bool {
        let budget_bytes = self.budget_bytes();
        let flows = || self.flows.iter().filter(|(_, flow)| !flow.is_stalled(now));
        if self.queue.iter().any(|it| it.priority < place.priority && !self.is_stalled(it.conn, now)) {
            let equals = flows().filter(|(_, flow)| flow.priority == place.priority);
            return equals.map(|(_, flow)| flow.cost_bytes()).sum::<u64>() < budget_bytes / 8;
        }
        // No connection counts for more than half, so that a slow peer cannot take it all.
        let rivals = flows().filter(|&(&conn, flow)| conn != place.conn && flow.priority <= place.priority);
        rivals.map(|(_, flow)| flow.cost_bytes().min(budget_bytes.div_ceil(2))).sum::<u64>() < budget_bytes
    }
}

/// Bytes may be in flight for two round trips, where that is longer than [`IN_FLIGHT`].
fn weight(cx: &Cx, conn: ConnId) -> f64 {
    let round_trip = cx.conns.get(conn).map_or(Duration::ZERO, |open| open.rtt.min(open.least_rtt));
    IN_FLIGHT.div_duration_f64(IN_FLIGHT.max(2 * round_trip))
}
