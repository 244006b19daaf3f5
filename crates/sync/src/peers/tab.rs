//! What an archive may say to a gateway, whose every byte is paid for.
//!
//! An archive has little to say but answers, so it earns its bytes by what the gateway sends of its own accord.

use crate::limits::PENDING_RECORD_BYTES;

/// How far its talk may run ahead of that. The receipts for a full window of batches fit.
const TALK_BYTES: usize = 256 << 10;
/// How much it may say of the roster, or show of an earlier disk, while the roster does not grow. One such frame can be large.
const RECORD_BYTES: usize = 2 * PENDING_RECORD_BYTES;

/// What has come on a connection, and has not been earned.
#[derive(Default)]
pub(crate) struct Tab {
    talk_bytes: usize,
    record_bytes: usize,
}

impl Tab {
    pub fn add_talk(&mut self, bytes: usize) {
        self.talk_bytes += bytes;
    }

    pub fn add_records(&mut self, bytes: usize) {
        self.record_bytes += bytes;
    }

    /// The gateway has sent something that is to be answered with at most this much.
    pub fn earn(&mut self, bytes: usize) {
        self.talk_bytes = self.talk_bytes.saturating_sub(bytes);
    }

    pub fn on_roster_changed(&mut self) {
        self.record_bytes = 0;
    }

    pub fn is_overdrawn(&self) -> bool {
        self.talk_bytes > TALK_BYTES || self.record_bytes > RECORD_BYTES
    }
}
