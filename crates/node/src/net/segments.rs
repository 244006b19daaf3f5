//! Getting through a path that drops full packets, and sends no ICMP to say so.
//!
//! Handshakes and small messages pass, and then the connection stalls. TCP would send the same packet for ever. So after
//! two such stalls a node dials with smaller segments, which binds the other end too.

use std::time::Duration;

use blindmesh_platform::tcp::Progress;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Role;

/// The path's own size, and then what fits the least packet of IPv6 and of IPv4. Those add 0.7% and 7% of headers.
const SEGMENT_BYTES: [Option<u32>; 3] = [None, Some(1220), Some(536)];
const STALLS: u32 = 2;
/// How long a smaller size is kept, before the usual one is tried again.
const KEPT_FOR: Duration = Duration::from_secs(6 * 3600);
/// A connection that has moved this much one way has shown that full packets pass that way.
const PROOF_BYTES: u64 = 16 << 10;
/// How long an answer must have been awaited.
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Segments {
    usual: Size,
    state: Mutex<State>,
}

/// A place in [`SEGMENT_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(usize);

#[derive(Debug, Default)]
struct State {
    smaller: Option<(Size, Instant)>,
    stalls: u32,
}

/// How a connection that we dialled stood when it ended.
pub struct Ending {
    pub progress: Progress,
    pub received_bytes: u64,
    /// For how long nothing had come since we last sent something.
    pub unanswered_for: Duration,
}

impl Size {
    pub fn segment_bytes(self) -> Option<u32> {
        SEGMENT_BYTES[self.0]
    }
}

impl Segments {
    /// A laptop's command has no time to learn, and its links change daily. It pays little for starting small.
    pub fn new(role: Role) -> Self {
        Self { usual: Size(role.reads().into()), state: Mutex::default() }
    }

    /// For the next dial.
    pub fn size(&self, now: Instant) -> Size {
        self.state.lock().smaller.filter(|&(_, until)| now < until).map_or(self.usual, |(size, _)| size)
    }

    pub fn on_ended(&self, now: Instant, size: Size, ending: &Ending) {
        let Ending { progress, received_bytes, unanswered_for } = ending;
        let Some(&Some(smaller_bytes)) = SEGMENT_BYTES.get(size.0 + 1).filter(|_| size == self.size(now))
        else {
            return;
        };
        let missing_bytes = progress.written.saturating_sub(progress.arrived);
        let are_ours_lost =
            progress.arrived < PROOF_BYTES && progress.is_repeating && missing_bytes > smaller_bytes.into();
        // A frozen archive is as silent. Only a hole in what came is reason enough for the smallest size.
        let are_theirs_lost = *received_bytes < PROOF_BYTES
            && *unanswered_for >= SILENCE
            && (progress.packets_out_of_order > 0 || size.0 == 0 && missing_bytes == 0);
        let mut state = self.state.lock();
        if are_ours_lost || are_theirs_lost {
            state.stalls += 1;
        } else if progress.arrived.max(*received_bytes) >= PROOF_BYTES {
            state.stalls = 0;
        }
        if state.stalls == STALLS {
            *state = State { smaller: Some((Size(size.0 + 1), now + KEPT_FOR)), stalls: 0 };
            drop(state);
            tracing::warn!(
                segment_bytes = smaller_bytes,
                "this link seems to drop full packets, so smaller ones are used"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An upload that stopped after so much, with a packet being sent again and again.
    fn stalled_after(arrived: u64) -> Ending {
        let progress = Progress {
            written: arrived + 5_000,
            arrived,
            packet_bytes: 1448,
            least_round_trip: Duration::from_millis(600),
            packets_out_of_order: 0,
            is_fast_open: false,
            is_repeating: true,
        };
        Ending { progress, received_bytes: 900, unanswered_for: 2 * SILENCE }
    }

    #[test]
    fn two_stalls_at_the_first_full_packet_shrink_the_segments_for_a_while() {
        let (segments, now) = (Segments::new(Role::Gateway), Instant::now());
        let sizes = [(); 6].map(|()| {
            segments.on_ended(now, segments.size(now), &stalled_after(700));
            segments.size(now).segment_bytes()
        });
        assert_eq!(sizes, [None, Some(1220), Some(1220), Some(536), Some(536), Some(536)]);
        assert_eq!(segments.size(now + KEPT_FOR).segment_bytes(), None);
    }

    #[test]
    fn a_link_that_is_cut_again_and_again_in_mid_upload_keeps_its_size() {
        let (segments, now) = (Segments::new(Role::Gateway), Instant::now());
        for arrived in [700, 90_000, 700, 90_000, 90_000] {
            segments.on_ended(now, segments.size(now), &stalled_after(arrived));
        }
        assert_eq!(segments.size(now).segment_bytes(), None);
    }
}
