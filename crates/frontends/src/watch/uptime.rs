//! How long the watcher has run, over all its starts. So a wait ends on a gateway that has no clock and is never up for long.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_platform::files::{FileExt, open_private};

/// Beside the cursors: a count of seconds, and then its complement.
const FILE: &str = "uptime";

/// It may fall behind, which only makes a wait longer.
pub struct Uptime {
    path: PathBuf,
    earlier: Duration,
    began: Option<Instant>,
    /// How much of this run the file has.
    recorded: Duration,
}

impl Uptime {
    pub fn load(state: &Path) -> Self {
        let path = state.join(FILE);
        let earlier_s = match *fs::read(&path).unwrap_or_default().as_chunks().0 {
            [seconds, check] if seconds == check.map(|byte: u8| !byte) => u32::from_le_bytes(seconds),
            _ => 0,
        };
        Self { path, earlier: Duration::from_secs(earlier_s.into()), began: None, recorded: Duration::ZERO }
    }

    /// As this run began.
    pub fn earlier_s(&self) -> u32 {
        self.earlier.as_secs().try_into().unwrap_or(u32::MAX)
    }

    pub fn seconds(&mut self, now: Instant) -> u32 {
        let this_run = now - *self.began.get_or_insert(now);
        (self.earlier + this_run).as_secs().try_into().unwrap_or(u32::MAX)
    }

    /// Writes it down less and less often, and no more once this run is as long as the longest `wait`.
    pub fn record(&mut self, now: Instant, wait: Duration) {
        let this_run = self.began.map_or(Duration::ZERO, |began| now - began);
        if self.recorded < wait && this_run >= self.recorded + Duration::from_secs(1).max(self.recorded / 4) {
            let seconds = self.seconds(now);
            let bytes = [seconds, !seconds].map(u32::to_le_bytes);
            let _ = open_private(&self.path).and_then(|file| file.write_all_at(bytes.as_flattened(), 0));
            self.recorded = this_run;
        }
    }
}
