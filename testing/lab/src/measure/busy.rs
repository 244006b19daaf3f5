//! How much of a span of time machines were computing, on disk, and on their lines.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use blindmesh_links::{Link, Traffic};
use serde::Serialize;

/// One look at one machine.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When it was taken.
    pub at: Instant,
    /// The processor time so far.
    pub cpu: Duration,
    /// The link's bytes so far.
    pub traffic: Traffic,
    /// Whether a thread was waiting for the disk.
    pub is_on_disk: bool,
}

/// Whether any thread of a process is in the kernel's uninterruptible sleep.
pub fn is_on_disk(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads
        .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
        .any(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('D')))
}

/// Shares of a span of time, where 1 is all of it. They overlap, since a machine does these at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Shares {
    /// Processor time, of one core.
    pub computing: f64,
    /// The samples in which a thread waited for the disk.
    pub on_disk: f64,
    /// Bytes sent, over what the line could send. An unshaped line counts as 0.
    pub sending: f64,
    /// The same for bytes received.
    pub receiving: f64,
}

impl Shares {
    /// Of the samples within a span. `None` if there are fewer than two.
    pub fn of(samples: &[Sample], span: &Range<Instant>, link: Link) -> Option<Self> {
        let within = Vec::from_iter(samples.iter().filter(|it| span.contains(&it.at)));
        let [first, .., last] = within[..] else { return None };
        let span_s = (last.at - first.at).as_secs_f64();
        let line = |bytes: u64, link: Link| link.bits_per_s.map_or(0.0, |it| bytes as f64 * 8.0 / it as f64);
        Some(Self {
            computing: last.cpu.saturating_sub(first.cpu).as_secs_f64() / span_s,
            on_disk: within.iter().filter(|it| it.is_on_disk).count() as f64 / within.len() as f64,
            sending: line(last.traffic.sent - first.traffic.sent, link.upward()) / span_s,
            receiving: line(last.traffic.received - first.traffic.received, link) / span_s,
        })
    }

    fn with(self, other: Self, join: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            computing: join(self.computing, other.computing),
            on_disk: join(self.on_disk, other.on_disk),
            sending: join(self.sending, other.sending),
            receiving: join(self.receiving, other.receiving),
        }
    }
}

/// How busy the machines of one role were.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Busy {
    /// The mean machine.
    pub mean: Shares,
    /// For each share, the machine that had the largest.
    pub most: Shares,
}

impl FromIterator<Shares> for Busy {
    fn from_iter<I: IntoIterator<Item = Shares>>(machines: I) -> Self {
        let machines = Vec::from_iter(machines);
        let fold = |join: &dyn Fn(f64, f64) -> f64| {
            machines.iter().fold(Shares::default(), |all, one| all.with(*one, join))
        };
        Self { mean: fold(&|sum, one| sum + one / machines.len() as f64), most: fold(&f64::max) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_samples_within_the_span_count_and_each_way_has_its_own_rate() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let sample = |second, cpu_ms, bytes, is_on_disk| Sample {
            at: at(second),
            cpu: Duration::from_millis(cpu_ms),
            traffic: Traffic { sent: bytes, received: bytes },
            is_on_disk,
        };
        let samples = [sample(0, 0, 0, true), sample(1, 900, 50, true), sample(3, 1_400, 1_050, false)];
        let link = Link { bits_per_s_up: Some(8_000), ..Link::new(Duration::ZERO, Some(16_000)) };
        let shares = Shares::of(&samples, &(at(1)..at(4)), link).unwrap();
        assert_eq!(shares, Shares { computing: 0.25, on_disk: 0.5, sending: 0.5, receiving: 0.25 });
        assert_eq!(Shares::of(&samples, &(at(2)..at(4)), link), None);

        let busy = Busy::from_iter([shares, Shares::default()]);
        assert_eq!((busy.mean.computing, busy.most), (0.125, shares));
    }
}
