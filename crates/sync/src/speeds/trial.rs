//! Giving the uplink's gauge something to count, before a storm does.
//!
//! For a few seconds, the nearest archives are sent padding whenever the line has room for it.

use std::time::Duration;

use bytes::Bytes;

use crate::cx::Cx;
use crate::limits::{COPIES, DATA_FRAME_BYTES};
use crate::wire::{self, Message};
use crate::{ConnId, Now};

/// This is three of the gauge's periods, so it has forgotten the first, in which buffers fill.
const LENGTH: Duration = Duration::from_secs(3);
/// A line that carries this much in less time is fast enough.
const MOST_BYTES: usize = 6_000_000;

pub(super) struct Trial {
    peers: Vec<ConnId>,
    ends_at: Now,
    bytes_left: usize,
}

impl Trial {
    /// `None` with no more archives than copies, for then there is no choice to be made.
    pub fn begin(cx: &mut Cx, mut peers: Vec<ConnId>) -> Option<Self> {
        if peers.len() < COPIES {
            return None;
        }
        // Enough of them that together they can take more than any one line, and few enough to be near.
        peers.sort_by_key(|&conn| cx.conns.get(conn).map(|open| open.least_rtt));
        peers.truncate(COPIES.max(peers.len() / 3));
        peers.iter().for_each(|&conn| cx.wake(conn));
        Some(Self { peers, ends_at: cx.now + LENGTH, bytes_left: MOST_BYTES })
    }

    pub fn is_over(&self, now: Now) -> bool {
        now >= self.ends_at
    }

    pub fn has_padding_for(&self, conn: ConnId) -> bool {
        self.bytes_left > 0 && self.peers.contains(&conn)
    }

    pub fn transmit(&mut self, out: &mut Vec<u8>, turn_bytes: usize) {
        let bytes = turn_bytes.min(DATA_FRAME_BYTES).min(self.bytes_left);
        self.bytes_left -= bytes;
        wire::put_message(out, &Message::Padding(Bytes::from(vec![0; bytes])));
    }
}
