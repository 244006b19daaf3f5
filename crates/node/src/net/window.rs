//! How much to have in flight on a radio.
//!
//! A radio's queue holds a few packets, or else several seconds. The kernel begins with ten packets and
//! nearly triples that each round trip, so it overruns the first kind and fills the second. This keeps in
//! flight what the link has been seen to carry in a round trip, and a little more. Loss plays no part,
//! since on a radio it says nothing of congestion.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Queued on top of the round trip's worth. It is two packets, which any modem has room for.
const HEADROOM_BYTES: f64 = 3072.0;
/// More than the link has carried, to find out whether it can carry more.
const GAIN: f64 = 1.25;
/// The most that a guess may put in the first round trip. The kernel would send no more.
const FIRST_FLIGHT_BYTES: f64 = 14_480.0;
/// The length of a spell. The best sample stands for its own spell and the next.
const SPELL_ROUND_TRIPS: u32 = 5;
/// A spell is poor if the link carried less than this share of what it has been seen to.
const POOR_SHARE: f64 = 0.7;
/// One poor spell may be the start, or a fade. This many in a row are the link's nature.
const POOR_SPELLS: u8 = 3;

/// The window of one connection. Its rates are in bytes a second.
pub struct Window {
    round_trip: Duration,
    /// When the link last had nothing in flight.
    idle_at: Instant,
    /// When the sender was last kept waiting.
    full_at: Instant,
    /// The latest moments at which more was found to have arrived.
    arrivals: VecDeque<Sample>,
    /// The start of this spell, a stretch of time all through which the sender has had more to send.
    spell: Sample,
    /// The best samples of the last spell and of this one.
    rates: [f64; 2],
    best_spell_rate: f64,
    poor_spells: u8,
}

/// How much had arrived in all, at some moment.
#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    arrived: u64,
}

impl Window {
    /// The `guess` at the rate stands for one spell.
    pub fn new(now: Instant, round_trip: Duration, guess: f64) -> Self {
        Self {
            round_trip,
            idle_at: now,
            full_at: now,
            arrivals: VecDeque::new(),
            spell: Sample { at: now, arrived: 0 },
            rates: [guess.min(FIRST_FLIGHT_BYTES / round_trip.as_secs_f64()), 0.0],
            best_spell_rate: 0.0,
            poor_spells: 0,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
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
            (self.idle_at, self.arrivals) = (now, VecDeque::new());
        } else if self.arrivals.back().is_none_or(|last| arrived > last.arrived) {
            self.take_sample(mark);
        }
        if now > self.full_at + self.round_trip / 4 {
            self.spell = mark;
        } else if now >= self.spell.at + self.round_trip * SPELL_ROUND_TRIPS {
            self.end_spell(mark);
        }
        // It opens over one round trip, since all at once it would have to fit in the queue.
        let open_for = self.round_trip.min(now - self.idle_at);
        let rate = self.rates[0].max(self.rates[1]);
        let room = HEADROOM_BYTES + GAIN * rate * open_for.as_secs_f64() - in_flight as f64;
        if room < HEADROOM_BYTES / 2.0 {
            self.full_at = now;
        }
        room as u64
    }

    /// Whether the window, and not the link, seems to be the limit. It is sized for the least round trip, so
    /// it would starve where that varies widely, or where others fill the queue.
    pub fn is_unsuited(&self) -> bool {
        self.poor_spells >= POOR_SPELLS
    }

    /// A sample spans less than a round trip, so that a window which is too small shows as a quick bunch of
    /// arrivals and grows. It counts as at least half of one, so that a late look cannot inflate it by much.
    fn take_sample(&mut self, mark: Sample) {
        while self.arrivals.pop_front_if(|old| mark.at - old.at > self.round_trip * 3 / 4).is_some() {}
        if let Some(old) = self.arrivals.front() {
            let span = (mark.at - old.at).max(self.round_trip / 2);
            self.rates[1] = self.rates[1].max((mark.arrived - old.arrived) as f64 / span.as_secs_f64());
        }
        self.arrivals.push_back(mark);
    }

    fn end_spell(&mut self, mark: Sample) {
        let rate =
            mark.arrived.saturating_sub(self.spell.arrived) as f64 / (mark.at - self.spell.at).as_secs_f64();
        self.best_spell_rate = self.best_spell_rate.max(rate);
        let is_poor = rate < POOR_SHARE * self.rates[1].max(self.best_spell_rate);
        self.poor_spells = if is_poor { self.poor_spells.saturating_add(1) } else { 0 };
        (self.spell, self.rates) = (mark, [self.rates[1], 0.0]);
    }
}

#[cfg(test)]
mod tests {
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
