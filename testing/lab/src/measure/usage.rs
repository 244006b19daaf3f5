//! What processes and folders cost, as the kernel counts it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use walkdir::WalkDir;

const STAT_BLOCK_BYTES: u64 = 512;
/// Where user time stands among the fields of /proc/PID/stat that follow the name; system time is next.
const USER_TIME_FIELD: usize = 11;

/// The cost of a process, or of several that ran one after another.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// The most that was ever resident.
    pub peak_rss_kib: u64,
}

impl Usage {
    /// What a living process has used so far.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(USER_TIME_FIELD).take(2);
        let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(Self {
            cpu: Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64),
            peak_rss_kib: peak.split_whitespace().next()?.parse().ok()?,
        })
    }

    /// This process's cost and that of its successor.
    pub fn then(self, next: Self) -> Self {
        Self { cpu: self.cpu + next.cpu, peak_rss_kib: self.peak_rss_kib.max(next.peak_rss_kib) }
    }
}

/// The blocks that a folder's files take up, as `du` counts them.
pub fn disk_bytes(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().flatten().filter_map(|entry| entry.metadata().ok());
    files.map(|file| file.blocks() * STAT_BLOCK_BYTES).sum()
}

/// The CPU time of the lab's own threads so far, the links' included.
pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
