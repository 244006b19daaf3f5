//! What a publisher writes to its archive's connection: `Offer`, `Data`..., `Capsule`, `Batch`.
//!
//! It goes in short steps, each for the most urgent log that has anything to send, and in that for the newest range.
//! But the log's oldest range gets half of its bytes whenever it wants them, so that no stream of new objects starves the backlog.
//!
//! While a check of the roster holds pages back, bodies go on. A flight that lacks only its page is then *parked* at the
//! archive (`transfer/parking.rs`), and the next takes its lane. Once pages may leave, those go before any further bodies.

use blindmesh_seal::Priority;
use blindmesh_store::CutBodies;

use super::cutter::Cutters;
use super::flight::{Flight, Stage};
use super::flights::Flights;
use super::patience::Patience;
use super::ranges::SendRange;
use super::route::Route;
use super::session::Session;
use crate::cx::Cx;
use crate::limits::RADIO_FRAME_BYTES;
use crate::wire::{self, Keyed, Lane, Message};

/// A page may be cleared at any moment, and would wait behind a longer step.
const UNCLEARED_STEP_BYTES: usize = RADIO_FRAME_BYTES / 2;
/// The same with its `Offer`.
pub(super) const LONGEST_UNCLEARED_STEP_BYTES: usize = UNCLEARED_STEP_BYTES + 128;
/// What a new connection carries in its first round trip, less room for a page and its capsule.
const FIRST_FLIGHT_BYTES: u64 = 12 << 10;
/// Bodies that are no longer than this go in one frame with their batch. They would never be resumed.
const ENCLOSED_BYTES: u64 = 2 << 10;
/// How far newer ranges may be ahead of their half.
const LEAD_BYTES: u64 = 256 << 10;

/// One turn at the connection.
pub(super) struct Upload<'a> {
    pub session: &'a mut Session,
    pub flights: &'a mut Flights,
    pub cutter: &'a mut Cutters,
    pub route: &'a mut Route,
    pub patience: &'a mut Patience,
    pub out: &'a mut Vec<u8>,
}

impl Upload<'_> {
    /// Appends one step of one flight, or nothing if all have to wait.
    pub fn step(&mut self, cx: &mut Cx) {
        for batch in self.flights.take_unasked(cx.frugal) {
            wire::put_message(self.out, &Message::Attest(batch.reference()));
        }
        // Readers are to hear of a loss before they have all that came after it.
        if let Some(index) = self.flights.next_account().filter(|_| self.session.may_send_pages(cx)) {
            self.advance(cx, index, Lane::Urgent);
        }
        if cx.frugal {
            return;
        }
        if let Some(index) = self.next_held_page(cx) {
            let lane = self.flights.get_mut(index).lane;
            return self.advance(cx, index, lane);
        }
        self.step_of_bodies(cx);
    }

    /// The same, once no receipt is to be asked for, and no page is waiting.
    pub fn step_of_bodies(&mut self, cx: &mut Cx) {
        self.cutter.active(self.flights).for_each(|cutter| cutter.look_ahead(cx, self.flights));
        for (log, range) in self.turns() {
            if self.is_held_for_newest(range) {
                return;
            }
            let next = if self.session.is_held() {
                self.flights.next_with_bodies_of(range)
            } else {
                self.flights.next_of(range)
            };
            if next.is_none() || self.flights.may_overtake(range) {
                self.cutter.of(log).cut(cx, self.flights, range);
                // The disk is quick, and what went meanwhile would keep the lane until its end.
                if self.cutter.of(log).is_cutting(&self.flights.ranges().all()[range]) {
                    return;
                }
            }
            let start = self.out.len();
            if let Some(index) = next {
                self.advance(cx, index, self.small_lane(range));
            }
            if self.out.len() > start {
                return self.count(log, range, self.out.len() - start);
            }
        }
        if let Some(index) = self.flights.next_without_range() {
            self.advance(cx, index, Lane::Urgent);
        }
    }

    /// A flight whose page had to wait, and may now leave.
    fn next_held_page(&self, cx: &Cx) -> Option<usize> {
        let can_leave = |&index: &usize| {
            let is_whole = self.flights.iter().nth(index).is_some_and(Flight::lacks_only_its_page);
            is_whole && self.session.may_send_pages(cx) && self.flights.may_sign(index)
        };
        (0..self.flights.ranges().all().len())
            .rev()
            .filter_map(|range| self.flights.next_of(range))
            .find(can_leave)
    }

    /// The ranges in the order in which they may send.
    fn turns(&self) -> Vec<(Priority, usize)> {
        let mut turns = Vec::new();
        for log in self.patience.order(self.flights) {
            let ranges = self.urgent_range(log).into_iter().chain(self.flights.ranges().indices(log).rev());
            turns.extend(ranges.map(|range| (log, range)));
        }
        turns
    }

    fn count(&mut self, log: Priority, range: usize, bytes: usize) {
        self.session.count_share(range == self.flights.ranges().indices(log).start, bytes);
        self.patience.on_sent(self.flights, log, bytes as u64);
        if log.spares_budget() {
            self.flights.pace_mut().count_bulky(bytes);
        }
    }

    /// The range that goes before its log's newer ones: one with an upload to resume, so that it gets its lane back and few
    /// are ever half sent; or else the oldest, if it is behind its share.
    fn urgent_range(&self, log: Priority) -> Option<usize> {
        // What we wrote last may never have left, so it is the archive that says which.
        let can_resume = |it: &Flight| {
            it.stage == Stage::Queued
                && self.session.is_welcomed()
                && self.session.has_start_of(it.contents())
        };
        let ranges = self.flights.ranges();
        let resuming =
            ranges.indices(log).find(|&range| self.flights.of(&ranges.all()[range]).any(can_resume));
        resuming.or((self.session.lead() >= LEAD_BYTES).then_some(ranges.indices(log).start))
    }

    /// Until the roster is checked, the newest batch cannot follow its bodies. Older bodies fill that round
    /// trip, but only as many as the link takes meanwhile: the batch would have to wait behind the rest.
    fn is_held_for_newest(&self, range: usize) -> bool {
        // A lost packet must not leave the link idle.
        if self.session.has_fresh_roster() || self.session.is_check_late() {
            return false;
        }
        let early_bytes = self.session.head_start_bytes().unwrap_or(0);
        let first_flight_bytes = FIRST_FLIGHT_BYTES.max(early_bytes * 3 / 2);
        let ranges = self.flights.ranges().all();
        let holds_it = |newest: &SendRange| {
            // The rate is that of the last connection, and an alarm must not depend on the link being as fast now.
            let is_more_urgent = newest.priority() < ranges[range].priority();
            let moved = if is_more_urgent { 0 } else { self.flights.pace().moved_in(self.session.rtt()) };
            let has_work = self.flights.of(newest).next().is_some()
                || newest.uncut(self.flights.saved_end(newest.priority())) > 0;
            has_work && self.session.sent() >= early_bytes + first_flight_bytes.max(moved)
        };
        ranges[range + 1..].iter().filter(|it| it.closed.is_none()).any(holds_it)
    }

    /// One lane is kept for the readings that go first, whenever there is anything for them to overtake.
    fn small_lane(&self, range: usize) -> Lane {
        let it = &self.flights.ranges().all()[range];
        let is_urgent = it.priority() <= Priority::Normal;
        let is_in_the_way = |other: &Flight| {
            matches!(other.stage, Stage::Sending(_))
                && other.lane == Lane::Urgent
                && other.log() > it.priority()
        };
        let goes_first = range > 0 && it.closed.is_none() || self.flights.iter().any(is_in_the_way);
        if is_urgent && goes_first { Lane::Newest } else { Lane::Urgent }
    }

    fn advance(&mut self, cx: &mut Cx, index: usize, small_lane: Lane) {
        let (start, is_unoffered) = (self.out.len(), self.flights.get_mut(index).stage == Stage::Queued);
        let has_lane = match self.flights.get_mut(index).stage {
            Stage::Queued => self.offer(cx, index, small_lane),
            Stage::Parked(offset) => self.unpark(cx, index, offset),
            _ => true,
        };
        if !has_lane {
            return;
        }
        let step_bytes = if self.session.expects_clearance() {
            UNCLEARED_STEP_BYTES
        } else {
            self.flights.pace().step_bytes()
        };
        let flight = self.flights.get_mut(index);
        let bytes = flight.take_bytes(step_bytes);
        if let Some(bytes) = &bytes {
            bytes.chunks(RADIO_FRAME_BYTES).for_each(|chunk| wire::put_data(self.out, flight.lane, chunk));
            self.session.on_sent(bytes.len());
        }
        if flight.stage != Stage::Sending(flight.contents().size()) {
            if !flight.has_bytes_at_hand() {
                let log = flight.log();
                self.cutter.of(log).read(cx, self.flights, index);
            }
        } else if self.session.may_send_pages(cx) && self.flights.may_sign(index) {
            self.publish(cx, index, is_unoffered.then_some(start));
        } else {
            // A grant takes a round trip, which the other lanes can fill.
            self.parking_bytes(cx);
        }
    }

    fn parking_bytes(&mut self, cx: &mut Cx) -> u64 {
        self.session.parking_bytes(cx, self.flights.pending_bytes())
    }

    fn occupant_of(&self, lane: Lane) -> Option<usize> {
        self.flights.iter().position(|it| matches!(it.stage, Stage::Sending(_)) && it.lane == lane)
    }

    /// Whether another flight may take this one's lane.
    fn may_displace(&mut self, cx: &mut Cx, occupant: usize) -> bool {
        if !self.session.is_held() || !self.flights.get_mut(occupant).lacks_only_its_page() {
            return false;
        }
        let whole = self.flights.iter().filter(|it| !it.is_large() && it.lacks_only_its_page());
        whole.map(Flight::bytes).sum::<u64>() <= self.parking_bytes(cx)
    }

    /// Gives a parked flight its lane back. Only a page is worth taking that from another.
    fn unpark(&mut self, cx: &Cx, index: usize, offset: u64) -> bool {
        let flight = self.flights.get_mut(index);
        let (lane, is_page) = (flight.lane, flight.lacks_only_its_page());
        match self.occupant_of(lane) {
            _ if !self.session.may_send_pages(cx) || !self.flights.may_sign(index) => return false,
            Some(occupant) if is_page => self.flights.get_mut(occupant).park(self.session.sent()),
            Some(_) => return false,
            None => {}
        }
        put_offer(self.out, self.flights.get_mut(index), lane, offset);
        self.flights.get_mut(index).stage = Stage::Sending(offset);
        true
    }

    /// False if the flight has to wait, for its lane or for the archive.
    fn offer(&mut self, cx: &mut Cx, index: usize, small_lane: Lane) -> bool {
        let lane = self.flights.get_mut(index).next_lane(small_lane);
        let occupant = self.occupant_of(lane);
        let is_taken = occupant.is_some_and(|occupant| !self.may_displace(cx, occupant));
        let bytes = self.flights.get_mut(index).bytes();
        let log = self.flights.get_mut(index).log();
        if !self.session.grant.permits(self.flights, log, bytes) {
            return false;
        }
        let flight = self.flights.get_mut(index);
        // Bodies give nothing away, so new ones fill the round trip that the roster check takes.
        if is_taken || flight.rests_until.is_some() || !flight.is_new && !self.session.is_welcomed() {
            return false;
        }
        let contents = flight.contents();
        let offset = flight.choose_start(self.session.resume_at(contents));
        tracing::debug!(first = flight.positions().start, size = contents.size(), offset, "offering a batch");
        put_offer(self.out, flight, lane, offset);
        (flight.lane, flight.departure) = (lane, (offset == 0).then_some(cx.now));
        if flight.begin_attempt(offset) {
            self.route.on_success();
        }
        if flight.is_large() {
            self.route.save_home(cx);
        }
        if let Some(occupant) = occupant {
            self.flights.get_mut(occupant).park(self.session.sent());
        }
        true
    }

    /// The moment of publishing: the batch is signed, and follows its bodies. `offered_at` is where its `Offer` is in
    /// what this step has written, if it is there.
    fn publish(&mut self, cx: &mut Cx, index: usize, mut offered_at: Option<usize>) {
        self.flights.sign(cx, index);
        let flight = self.flights.get_mut(index);
        let Some(batch) = flight.batch() else { return };
        for capsule in flight.capsules().filter(|capsule| self.session.needs_capsule(capsule.id())) {
            wire::put_message(self.out, &Message::Capsule(Keyed::from(capsule.to_bytes())));
            offered_at = None;
        }
        // A resumed upload keeps its ids, so that its archive can tell spoilt bodies from a forged batch.
        let sent = if batch.is_large() || flight.departure.is_none() {
            wire::put_batch(self.out, flight.lane, batch.bytes());
            batch.bytes().len()
        } else if let Some(short) = self.session.sequels.shorten(flight.lane, batch) {
            let mut enclosed = None;
            if let (Some(start), CutBodies::Small(bodies)) = (offered_at, &flight.cut.bodies)
                && batch.body_bytes() <= ENCLOSED_BYTES
            {
                self.out.truncate(start);
                enclosed = Some(&bodies[..]);
            }
            wire::put_next_batch(self.out, flight.lane, enclosed, &short);
            short.len()
        } else {
            let bytes = batch.without_ids();
            wire::put_batch_without_ids(self.out, flight.lane, &bytes);
            bytes.len()
        };
        self.session.sequels.note(flight.lane, batch);
        tracing::debug!(first = flight.positions().start, "a batch has left");
        flight.stage = Stage::Sent(self.session.on_sent(sent));
    }
}

fn put_offer(out: &mut Vec<u8>, flight: &Flight, lane: Lane, offset: u64) {
    let contents = flight.contents();
    let priority = flight.cut.draft.priority;
    wire::put_message(out, &Message::Offer { lane, contents, offset, producer: None, priority });
}
