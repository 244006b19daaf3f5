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
/// The best sample stands for at least this many round trips, and at most twice as many.
const ERA_ROUND_TRIPS: u32 = 5;

/// The window of one connection.
pub struct Window {
    round_trip: Duration,
    /// When the link last had nothing in flight.
    idle_at: Instant,
    /// The latest moments at which more was found to have arrived, and how much had in all.
    arrivals: VecDeque<(Instant, u64)>,
    era_began: Instant,
    /// The best samples of the last era and of this one, in bytes a second.
    rates: [f64; 2],
    best_rate: f64,
}

impl Window {
    /// `guess` is in bytes a second, and stands for one era.
    pub fn new(now: Instant, round_trip: Duration, guess: f64) -> Self {
        let rates = [guess.min(FIRST_FLIGHT_BYTES / round_trip.as_secs_f64()), 0.0];
        Self { round_trip, idle_at: now, arrivals: VecDeque::new(), era_began: now, rates, best_rate: 0.0 }
    }

    /// How often a sender that is kept waiting should look for arrivals.
    pub fn look_every(&self) -> Duration {
        self.round_trip / 16
    }

    /// How much more may be sent now, when of all that was `sent` so much has `arrived`.
    pub fn room(&mut self, now: Instant, sent: u64, arrived: u64) -> u64 {
        let in_flight = sent.saturating_sub(arrived);
        if in_flight == 0 {
            self.era_began += now - self.arrivals.back().map_or(self.era_began, |&(at, _)| at);
            (self.idle_at, self.arrivals) = (now, VecDeque::new());
        } else if self.arrivals.back().is_none_or(|&(_, before)| arrived > before) {
            self.on_arrival(now, arrived);
        }
        // It opens over one round trip, since all at once it would have to fit in the queue.
        let open_for = self.round_trip.min(now - self.idle_at);
        ((HEADROOM_BYTES + GAIN * self.rate() * open_for.as_secs_f64()) as u64).saturating_sub(in_flight)
    }

    /// Whether the link carries under half of what it did. Others may be filling its queue, and a window
    /// that is sized for an empty one would go on giving way to them.
    pub fn is_crowded_out(&self) -> bool {
        self.rate() < self.best_rate / 2.0
    }

    fn rate(&self) -> f64 {
        self.rates[0].max(self.rates[1])
    }

    /// A sample spans less than a round trip, so that a window which is too small shows as a quick bunch of
    /// arrivals and grows. It counts as at least half of one, so that a late look cannot inflate it by much.
    fn on_arrival(&mut self, now: Instant, arrived: u64) {
        while self.arrivals.pop_front_if(|(at, _)| now - *at > self.round_trip * 3 / 4).is_some() {}
        if let Some(&(since, before)) = self.arrivals.front() {
            if now > self.era_began + self.round_trip * ERA_ROUND_TRIPS {
                (self.era_began, self.rates) = (now, [self.rates[1], 0.0]);
            }
            let sample = (arrived - before) as f64 / (now - since).max(self.round_trip / 2).as_secs_f64();
            self.rates[1] = self.rates[1].max(sample);
            self.best_rate = self.best_rate.max(sample);
        }
        self.arrivals.push_back((now, arrived));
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
    }

    impl Upload {
        fn new(round_trip_ms: u64, guess: f64) -> Self {
            let now = Instant::now();
            let window = Window::new(now, Duration::from_millis(round_trip_ms), guess);
            Self { window, now, free_at: now, acks: VecDeque::new(), arrived: 0, has_overrun: false }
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
                    self.acks.push_back(self.free_at + round_trip);
                }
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
                assert!(!upload.window.is_crowded_out());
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
        assert!(!upload.has_overrun && !upload.window.is_crowded_out());
    }

    #[test]
    fn a_link_that_has_lost_most_of_its_rate_is_given_back_to_the_kernel() {
        let mut upload = Upload::new(600, 0.0);
        upload.play(32_000.0, 20);
        upload.play(24_000.0, 20);
        assert!(!upload.window.is_crowded_out());
        upload.play(10_000.0, 20);
        assert!(upload.window.is_crowded_out());
    }
}
