//! How much to have in flight on a radio.
//!
//! A radio's queue holds a few packets, or else several seconds. The kernel begins with ten packets and
//! nearly triples that each round trip, so it overruns the first kind and fills the second. This keeps in
//! flight what the link has been seen to carry in a round trip, and a little more. Loss plays no part,
//! since on a radio it says nothing of congestion.

use std::time::Duration;

use blindmesh_sync::Gauge;
use tokio::time::Instant;

use super::recent_rate::RecentRate;

/// Queued on top of the round trip's worth. It is two packets, which any modem has room for.
const HEADROOM_BYTES: f64 = 3072.0;
/// More than the link has carried, to find out whether it can carry more.
const GAIN: f64 = 1.25;
/// A rate that has grown by less than this factor has not risen.
const RISE: f64 = 1.2;
/// The most that a guess may put in the first round trip. The kernel would send no more.
const FIRST_FLIGHT_BYTES: f64 = 14_480.0;
/// The length of the gauge's period. It has to outlast a fade.
const PERIOD_ROUND_TRIPS: u32 = 5;
/// A period is poor if the link carried less than this share of what it has been seen to.
const POOR_SHARE: f64 = 0.7;
/// One poor period may be the start, or a fade. This many in a row are the link's nature.
const POOR_PERIODS: u8 = 3;

/// The window of one connection. Its rates are in bytes a second.
pub struct Window {
    round_trip: Duration,
    /// When the link last had nothing in flight, if it ever had.
    idle_at: Option<Instant>,
    /// When the sender was last kept waiting.
    full_at: Instant,
    began: Instant,
    arrived: u64,
    gauge: Gauge,
    last_rise: Rise,
    /// The best half round trip of this period. Where every period has one that is far better than the rest, the window is too small.
    bursts: Gauge,
    /// The start of this period, a stretch of time all through which the sender has had more to send.
    period: Sample,
    best_period_rate: f64,
    poor_periods: u8,
}

/// How much had arrived in all, at some moment.
#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    arrived: u64,
}

/// The rate to which the gauge has risen, and how much had arrived by then.
#[derive(Default)]
struct Rise {
    bytes_per_s: u64,
    arrived: u64,
}

impl Window {
    /// The `guess` at the rate stands for one period.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn new(now: Instant, round_trip: Duration, guess: f64) -> Self {
        Self {
            round_trip,
            idle_at: Some(now),
            full_at: now,
            began: now,
            arrived: 0,
            gauge: Gauge::new(
                round_trip / 2,
                guess.min(FIRST_FLIGHT_BYTES / round_trip.as_secs_f64()) as u64,
            ),
            last_rise: Rise::default(),
            bursts: Gauge::new(round_trip / 2, 0),
            period: Sample { at: now, arrived: 0 },
            best_period_rate: 0.0,
            poor_periods: 0,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Takes the least round trip so far. A standby's handshake overstates it, since the upload was filling the queue.
    pub fn note_round_trip(&mut self, least: Duration) {
        self.round_trip = self.round_trip.min(least);
    }

    /// Early records have filled the last round trip, at about this rate.
    pub fn go_on_from_head_start(&mut self, bytes_per_s: u64) {
        self.idle_at = None;
        self.guess_at_least(bytes_per_s);
    }

    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    fn guess_at_least(&mut self, bytes_per_s: u64) {
        self.gauge
            .guess_at_least(bytes_per_s.min((FIRST_FLIGHT_BYTES / self.round_trip.as_secs_f64()) as u64));
    }

    /// Tells the radio's other connections of our rate while bytes arrive. Until a first flight has, their rate is the better guess.
    pub fn share_rate(&mut self, now: Instant, arrived: u64, recent: &RecentRate) {
        if arrived > self.arrived {
            recent.note(now, self.gauge.bytes_per_s());
        }
        if (arrived as f64) < FIRST_FLIGHT_BYTES {
            self.guess_at_least(recent.get(now).unwrap_or(0));
        }
    }

    /// How often a sender that is kept waiting should look for arrivals.
    pub fn look_every(&self) -> Duration {
        self.round_trip / 16
    }

    /// How much more may be sent now, when of all that was `sent` so much has `arrived`.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn room(&mut self, now: Instant, sent: u64, arrived: u64) -> u64 {
        let (mark, in_flight) = (Sample { at: now, arrived }, sent.saturating_sub(arrived));
        if in_flight == 0 {
            self.idle_at = Some(now);
        }
        if arrived > self.arrived {
            self.count(now, arrived);
        }
        if now > self.full_at + self.round_trip / 4 {
            self.period = mark;
        } else if now >= self.period.at + self.round_trip * PERIOD_ROUND_TRIPS {
            self.end_period(mark);
        }
        // It opens over one round trip, since all at once it would have to fit in the queue.
        let open_for = self.idle_at.map_or(self.round_trip, |at| self.round_trip.min(now - at));
        let room = HEADROOM_BYTES + GAIN * self.gauge.bytes_in(open_for) as f64 - in_flight as f64;
        if room < HEADROOM_BYTES / 2.0 {
            self.full_at = now;
        }
        room as u64
    }

    /// Whether the window, and not the link, seems to be the limit. It is sized for the least round trip, so
    /// it would starve where that varies widely, or where others fill the queue.
    pub fn is_unsuited(&self) -> bool {
        self.poor_periods >= POOR_PERIODS
    }

    /// While the rate is rising, a sample is half a round trip, so that a window which is too small shows as a quick bunch of arrivals.
    /// But the kernel also counts in bunches as it mends a loss. So once the rate has stopped rising, a sample is four times as long.
    fn count(&mut self, now: Instant, arrived: u64) {
        let window_bytes = HEADROOM_BYTES + GAIN * self.gauge.bytes_in(self.round_trip) as f64;
        let is_rising = ((self.arrived - self.last_rise.arrived) as f64) < 1.5 * window_bytes;
        self.gauge.set_span(if is_rising { self.round_trip / 2 } else { self.round_trip * 2 });
        self.gauge.count(now - self.began, arrived - self.arrived);
        self.bursts.set_span(self.round_trip / 2);
        self.bursts.count(now - self.began, arrived - self.arrived);
        self.arrived = arrived;
        if self.gauge.bytes_per_s() as f64 > RISE * self.last_rise.bytes_per_s as f64 {
            self.last_rise = Rise { arrived, bytes_per_s: self.gauge.bytes_per_s() };
        }
    }

    fn end_period(&mut self, mark: Sample) {
        let rate = mark.arrived.saturating_sub(self.period.arrived) as f64
            / (mark.at - self.period.at).as_secs_f64();
        self.best_period_rate = self.best_period_rate.max(rate);
        self.gauge.end_period();
        let seen_rate = self.gauge.bytes_per_s().max(self.bursts.bytes_per_s());
        (0..2).for_each(|_| self.bursts.end_period());
        let is_poor = rate < POOR_SHARE * self.best_period_rate.max(seen_rate as f64);
        self.poor_periods = if is_poor { self.poor_periods.saturating_add(1) } else { 0 };
        self.period = mark;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PACKET_BYTES: u64 = 1448;
    const SECOND: Duration = Duration::from_secs(1);

    /// A sender that always has work, on a link whose queue is one round trip long.
    struct Upload {
        window: Window,
        now: Instant,
        free_at: Instant,
        acks: VecDeque<Instant>,
        arrived: u64,
        has_overrun: bool,
        has_given_up: bool,
        /// The most by which a packet is held up on its way, beyond the round trip.
        jitter: Duration,
    }

    impl Upload {
        fn new(round_trip_ms: u64, guess: f64) -> Self {
            let now = Instant::now();
            let window = Window::new(now, Duration::from_millis(round_trip_ms), guess);
            Self {
                window,
                now,
                free_at: now,
                acks: VecDeque::new(),
                arrived: 0,
                has_overrun: false,
                has_given_up: false,
                jitter: Duration::ZERO,
            }
        }

        /// Plays so many round trips, and returns the share of the link that they used.
        fn play(&mut self, bytes_per_s: f64, round_trips: u32) -> f64 {
            let (round_trip, before) = (self.window.round_trip, self.arrived);
            let end = self.now + round_trip * round_trips;
            while self.now < end {
                while self.acks.pop_front_if(|at| *at <= self.now).is_some() {
                    self.arrived += PACKET_BYTES;
                }
                let sent = self.arrived + self.acks.len() as u64 * PACKET_BYTES;
                for _ in 0..self.window.room(self.now, sent, self.arrived) / PACKET_BYTES {
                    self.has_overrun |= self.free_at > self.now + round_trip;
                    self.free_at =
                        self.free_at.max(self.now) + SECOND.mul_f64(PACKET_BYTES as f64 / bytes_per_s);
                    let luck = (sent + self.acks.len() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
                    self.acks.push_back(self.free_at + round_trip + self.jitter * luck as u32 / 256);
                }
                self.window.room(
                    self.now,
                    self.arrived + self.acks.len() as u64 * PACKET_BYTES,
                    self.arrived,
                );
                self.has_given_up |= self.window.is_unsuited();
                self.now += self.window.look_every();
            }
            (self.arrived - before) as f64 / bytes_per_s / (round_trip * round_trips).as_secs_f64()
        }
    }

    #[test]
    fn a_link_is_soon_full_and_its_queue_never_is_even_from_a_guess_that_is_far_too_low() {
        for (round_trip_ms, rate) in [(4_000, 1_200.0), (900, 6_000.0), (600, 32_000.0), (600, 1e6)] {
            for guess in [rate / 100.0, rate] {
                let mut upload = Upload::new(round_trip_ms, guess);
                upload.play(rate, 15);
                let used = upload.play(rate, 100);
                assert!(used > 0.99 && !upload.has_overrun, "{used} of {rate}, from {guess}");
                assert!(!upload.has_given_up);
            }
        }
    }

    #[test]
    fn the_window_grows_even_if_each_acknowledgement_covers_all_that_is_in_flight() {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(150));
        let (mut window, mut sent, mut arrived) = (Window::new(start, round_trip, 0.0), 0, 0);
        for look in 0..40 * 8 {
            if look % 8 == 0 {
                arrived = sent;
            }
            sent += window.room(start + round_trip * look / 8, sent, arrived) / PACKET_BYTES * PACKET_BYTES;
        }
        assert!(sent - arrived > 20 * PACKET_BYTES, "{}", sent - arrived);
    }

    #[test]
    fn acknowledgements_that_come_in_a_bunch_in_mid_upload_do_not_make_it_overrun_the_queue() {
        let mut upload = Upload::new(1_400, 10_000.0);
        upload.play(15_000.0, 10);
        // The kernel counts eight packets at once, as when it has mended a loss.
        upload.acks.iter_mut().take(8).for_each(|at| *at = upload.now);
        assert!(upload.play(15_000.0, 20) > 0.99);
        assert!(!upload.has_overrun && !upload.has_given_up);
    }

    #[test]
    fn a_connection_whose_handshake_was_slow_begins_at_the_rate_of_the_last_unless_that_is_old() {
        for (age_s, is_taken) in [(10, true), (600, false)] {
            let (mut upload, recent) = (Upload::new(1_400, 300.0), RecentRate::default());
            recent.note(upload.now, 15_000);
            upload.now += age_s * SECOND;
            upload.window.share_rate(upload.now, 0, &recent);
            assert_eq!(upload.play(15_000.0, 4) > 0.55, is_taken);
        }
    }

    #[test]
    fn a_pause_is_not_taken_for_a_slow_link_nor_followed_by_a_burst() {
        let mut upload = Upload::new(600, 0.0);
        upload.play(32_000.0, 20);
        for _ in 0..3 {
            upload.now += 3_600 * SECOND;
            assert!(upload.play(32_000.0, 3) > 0.6);
        }
        assert!(!upload.has_overrun && !upload.has_given_up);
    }

    #[test]
    fn a_link_that_has_lost_most_of_its_rate_is_given_back_to_the_kernel() {
        let mut upload = Upload::new(600, 0.0);
        upload.play(32_000.0, 20);
        upload.play(24_000.0, 20);
        assert!(!upload.has_given_up);
        upload.play(10_000.0, 20);
        assert!(upload.has_given_up);
    }

    #[test]
    fn so_is_one_whose_round_trip_varies_too_much_for_the_window_to_fill_it() {
        for jitter_ms in [50, 150, 600, 2_400] {
            let mut upload = Upload { jitter: Duration::from_millis(jitter_ms), ..Upload::new(600, 0.0) };
            upload.play(250_000.0, 20);
            let has_given_up = upload.has_given_up;
            assert_eq!(upload.play(250_000.0, 20) < 0.9, has_given_up, "{jitter_ms}");
        }
    }
}
