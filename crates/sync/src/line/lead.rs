//! How far an archive may get ahead of another, where the kernel cannot say what has arrived.
//!
//! A proxy acknowledges bytes that it has yet to pass on, and heartbeats would wait behind them all, both ways. So parcels
//! are followed by pings, whose answers show what has got through, and no more is sent than gets through in a moment.
//!
//! Each connection has a least window, and many of those would fill a thin line too. So only a few begin at once.

use std::collections::VecDeque;
use std::time::Duration;

use crate::peers::Conns;
use crate::{ConnId, Now};

/// How long a heartbeat may have to wait, on top of the least round trip.
const QUEUE: Duration = Duration::from_secs(2);
const LEAST_WINDOW_BYTES: u64 = 8 << 10;
/// A wider window is forgotten once it has lain unused for this long, on top of two round trips.
const IDLE: Duration = Duration::from_millis(50);
const MARKS_PER_WINDOW: u64 = 4;
/// Those that hold the line may be slow on purpose. So another may try one window this often.
const TRIAL_EVERY: Duration = Duration::from_secs(10);

/// That of one connection.
#[derive(Default)]
pub(crate) struct Lead {
    sent_bytes: u64,
    sent_at: Now,
    least_rtt: Duration,
    /// What is known to have arrived, and since when the rest has been on its way.
    arrived: Mark,
    /// Each ping, with what had arrived when it left.
    pings: VecDeque<(Mark, Mark)>,
    window_bytes: u64,
    /// The line had room when it last asked. That takes none, since it may have to wait for its disk.
    may_begin: bool,
    /// It has taken that room, and has not paused since.
    has_begun: bool,
}

/// Whether the line has room for one more connection to begin.
#[derive(Default)]
pub(crate) struct Leads {
    next_trial: Now,
}

impl Leads {
    /// Whether a connection that has something bulky to send may do so.
    pub fn admit(&mut self, now: Now, conns: &mut Conns, conn: ConnId) -> bool {
        if conns.get(conn).and_then(|open| open.lead.as_ref()).is_none_or(|lead| lead.has_begun) {
            return true;
        }
        let all =
            || conns.archives().filter_map(|(_, open)| open.lead.as_ref()).filter(|it| !it.is_paused(now));
        let load_bytes: u64 = all().map(Lead::load_bytes).sum();
        let has_room = load_bytes < all().map(|it| it.window_bytes).fold(2 * LEAST_WINDOW_BYTES, u64::max);
        conns
            .get_mut(conn)
            .into_iter()
            .flat_map(|open| &mut open.lead)
            .for_each(|lead| lead.may_begin = has_room);
        let is_admitted = has_room || now >= self.next_trial;
        if is_admitted {
            self.next_trial = now + TRIAL_EVERY;
        }
        is_admitted
    }
}

#[derive(Clone, Copy, Default)]
struct Mark {
    at: Now,
    bytes: u64,
}

impl Lead {
    /// How much more may be sent.
    pub fn room_bytes(&mut self, now: Now) -> u64 {
        if self.is_paused(now) {
            // After a pause the line may be another, or be shared with more.
            (self.window_bytes, self.arrived) = (0, Mark { at: now, bytes: self.sent_bytes });
            (self.may_begin, self.has_begun) = (false, false);
        }
        self.window_bytes().saturating_sub(self.sent_bytes - self.arrived.bytes)
    }

    /// Says whether a ping is to follow these bytes.
    pub fn on_sent(&mut self, now: Now, bytes: u64) -> bool {
        self.sent_bytes += bytes;
        if bytes > 0 {
            self.sent_at = now;
        }
        let marked_bytes = self.pings.back().map_or(self.arrived.bytes, |(ping, _)| ping.bytes);
        let is_due = self.sent_bytes - marked_bytes >= self.window_bytes() / MARKS_PER_WINDOW;
        if is_due {
            self.has_begun |= self.may_begin;
            self.pings.push_back((Mark { at: now, bytes: self.sent_bytes }, self.arrived));
        }
        is_due
    }

    /// Any ping has been answered, which took `rtt`.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn on_answer(&mut self, now: Now, rtt: Duration, least_rtt: Duration) {
        self.least_rtt = least_rtt;
        let allowed = QUEUE + least_rtt;
        while let Some((ping, before)) = self.pings.pop_front_if(|(ping, _)| ping.at + rtt <= now) {
            let took = (now - before.at).max(Duration::from_millis(1));
            let bytes = ((ping.bytes - before.bytes) as f64 * allowed.div_duration_f64(took)) as u64;
            // If it met no queue, there may only have been little to send.
            self.window_bytes = if rtt > allowed { bytes } else { bytes.max(self.window_bytes) };
            self.arrived = Mark { at: now, bytes: ping.bytes };
        }
    }

    fn is_paused(&self, now: Now) -> bool {
        let is_idle = now > self.sent_at.max(self.arrived.at) + IDLE + 2 * self.least_rtt;
        let is_wide = self.window_bytes > 2 * LEAST_WINDOW_BYTES;
        self.pings.is_empty() && (is_wide && is_idle || now > self.arrived.at + QUEUE)
    }

    fn load_bytes(&self) -> u64 {
        if self.pings.is_empty() { 0 } else { LEAST_WINDOW_BYTES.min(self.sent_bytes - self.arrived.bytes) }
    }

    fn window_bytes(&self) -> u64 {
        self.window_bytes.max(LEAST_WINDOW_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, Kit};

    const STEP: Duration = Duration::from_millis(10);
    const TURN_BYTES: u64 = 4 << 10;

    #[test]
    fn few_begin_at_once_until_one_has_shown_that_the_line_is_fast() {
        let (mut kit, mut leads) = (Kit::new(ARCHIVES[0]), Leads::default());
        let conns = [1, 2, 3, 4].map(|n| kit.connect(ARCHIVES[n]));
        for conn in conns {
            kit.conns.get_mut(conn).unwrap().lead = Some(Lead::default());
            assert!(leads.admit(kit.now, &mut kit.conns, conn), "none has sent anything yet");
        }
        let mut begin = |kit: &mut Kit, conn| {
            let now = kit.now;
            lead(kit, conn).room_bytes(now);
            leads.admit(kit.now, &mut kit.conns, conn)
                && lead(kit, conn).on_sent(Now::ZERO, LEAST_WINDOW_BYTES)
        };
        assert_eq!(conns.map(|conn| begin(&mut kit, conn)), [true, true, false, false]);
        kit.advance(TRIAL_EVERY);
        assert_eq!([2, 3].map(|n| begin(&mut kit, conns[n])), [true, false]);
        let now = kit.now + STEP;
        lead(&mut kit, conns[2]).on_answer(now, STEP, STEP);
        assert!(begin(&mut kit, conns[3]));
    }

    #[test]
    fn what_a_fast_line_carried_a_moment_ago_is_not_put_into_it_at_once() {
        let mut lead = Lead::default();
        lead.on_sent(Now::ZERO, LEAST_WINDOW_BYTES);
        lead.on_answer(STEP, STEP, STEP);
        assert!(lead.room_bytes(2 * STEP) > 1 << 20);
        assert_eq!(lead.room_bytes(20 * STEP), LEAST_WINDOW_BYTES);
    }

    fn lead(kit: &mut Kit, conn: ConnId) -> &mut Lead {
        kit.conns.get_mut(conn).unwrap().lead.as_mut().unwrap()
    }

    #[test]
    fn a_line_of_any_speed_is_kept_full_and_no_ping_waits_long() {
        for (bytes_per_s, rtt) in [(2_000, 5 * STEP), (6_000, 60 * STEP), (10_000_000, 60 * STEP)] {
            let (mut lead, mut free_at, mut pings) = (Lead::default(), Now::ZERO, VecDeque::new());
            for now in (1..=6_000).map(|step| step * STEP) {
                while let Some((asked_at, _)) = pings.pop_front_if(|(_, due)| *due <= now) {
                    assert!(now - asked_at < 4 * QUEUE, "{bytes_per_s}: {:?}", now - asked_at);
                    lead.on_answer(now, now - asked_at, rtt);
                }
                while let bytes @ 1.. = lead.room_bytes(now).min(TURN_BYTES) {
                    free_at = free_at.max(now) + Duration::from_secs(bytes) / bytes_per_s;
                    pings.extend(lead.on_sent(now, bytes).then_some((now, free_at + rtt)));
                }
            }
            assert!(lead.arrived.bytes > 50 * u64::from(bytes_per_s), "{bytes_per_s}");
        }
    }
}
