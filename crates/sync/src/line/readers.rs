//! Keeping long answers to laptops out of the modem's queue, where every step of a write would wait behind them.
//!
//! One connection leaves that queue short, and many fill it. So where several have long answers on their way, they
//! share what the line carries in a round trip. Each gets an equal part, or else what the others leave.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::saturating_usize;

use super::uplink::{LEAST_TURN_BYTES, LOOKING_TIME};
use crate::ConnId;

/// The laptops that have yet to acknowledge some of a long answer.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<ConnId, Reader>);

#[derive(Clone, Copy)]
struct Reader {
    round_trip: Duration,
    unacknowledged_bytes: u64,
}

impl Reader {
    /// What it would have in flight if it had the line to itself.
    fn whole_line_bytes(self, bytes_per_s: u64) -> f64 {
        bytes_per_s as f64 * (self.round_trip + LOOKING_TIME).as_secs_f64()
    }
}

impl Readers {
    /// Says how much of what is queued for a laptop may leave now, and counts that as sent.
    #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
    pub fn take(&mut self, conn: ConnId, round_trip: Duration, queued: usize, bytes_per_s: u64) -> usize {
        let mut reader = self.0.remove(&conn).unwrap_or(Reader { round_trip, unacknowledged_bytes: 0 });
        let part_of_line = |it: &Reader| it.unacknowledged_bytes as f64 / it.whole_line_bytes(bytes_per_s);
        let left = 1.0 - self.0.values().map(part_of_line).sum::<f64>();
        let part = left.max(1.0 / (self.0.len() + 1) as f64);
        let window = ((part * reader.whole_line_bytes(bytes_per_s)) as u64).max(2 * LEAST_TURN_BYTES as u64);
        let bytes = match saturating_usize(window.saturating_sub(reader.unacknowledged_bytes)) {
            _ if self.0.is_empty() => queued,
            room @ LEAST_TURN_BYTES.. => room.min(queued),
            _ => 0,
        };
        reader.unacknowledged_bytes += bytes as u64;
        self.0.insert(conn, reader);
        bytes
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.0.contains_key(&conn)
    }

    /// Only the last `bytes` of a connection are unacknowledged. Says how much of its answers has arrived.
    pub fn on_unacknowledged(&mut self, conn: ConnId, bytes: u64) -> u64 {
        let Some(reader) = self.0.get_mut(&conn) else { return 0 };
        let arrived_bytes = reader.unacknowledged_bytes.saturating_sub(bytes);
        reader.unacknowledged_bytes -= arrived_bytes;
        if reader.unacknowledged_bytes == 0 {
            self.0.remove(&conn);
        }
        arrived_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUED: usize = 500_000;
    /// With the time to look, the line then holds 100 kB.
    const ROUND_TRIP: Duration = Duration::from_millis(75);

    fn take(readers: &mut Readers, number: u64) -> usize {
        readers.take(ConnId(number), ROUND_TRIP, QUEUED, 1_000_000)
    }

    #[test]
    fn a_lone_laptop_is_not_held_back_and_ten_have_no_more_in_flight_than_the_line_holds() {
        let mut readers = Readers::default();
        assert_eq!(take(&mut readers, 0), QUEUED);
        (1..10).for_each(|number| _ = take(&mut readers, number));
        for _ in 0..3 {
            for number in 0..10 {
                readers.on_unacknowledged(ConnId(number), 0);
                assert!(take(&mut readers, number) >= 9_999);
                assert_eq!(take(&mut readers, number), 0);
            }
        }
        let in_flight: u64 = readers.0.values().map(|it| it.unacknowledged_bytes).sum();
        assert!((99_000..=101_000).contains(&in_flight), "{in_flight}");
    }

    #[test]
    fn a_laptop_gets_what_a_slow_one_leaves_and_half_beside_one_that_has_stopped() {
        for (others_bytes, ours) in [(10_000, 90_000), (400_000, 50_000)] {
            let mut readers = Readers::default();
            take(&mut readers, 0);
            readers.on_unacknowledged(ConnId(0), others_bytes);
            assert!(take(&mut readers, 1).abs_diff(ours) <= 1);
        }
    }
}
