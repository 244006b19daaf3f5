//! When each archive's disk will be full, from a reading a day of the room left on it.

use std::collections::{BTreeMap, VecDeque};

use blindmesh_node::ArchiveStatus;
use serde::{Deserialize, Serialize};

use super::{DAY_S, DAYS_KEPT};

/// The readings of each archive, by its name, the oldest first.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disks(BTreeMap<String, VecDeque<Reading>>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Reading {
    /// Unix seconds.
    at: u64,
    free_bytes: u64,
}

/// When a disk will be full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forecast {
    /// It has not been watched for a day yet, or has not said what room it has.
    Unknown,
    /// On most days it loses no room.
    NotFilling,
    /// In this many days, at its usual pace.
    FullIn(u64),
}

impl Disks {
    pub fn observe(&mut self, archives: &[ArchiveStatus], now: u64) {
        self.0.retain(|name, _| archives.iter().any(|archive| archive.name == *name));
        for archive in archives.iter().filter(|archive| archive.live) {
            if let Some(free_bytes) = archive.free_bytes {
                self.read(&archive.name, Reading { at: now, free_bytes });
            }
        }
    }

    fn read(&mut self, archive: &str, reading: Reading) {
        let readings = self.0.entry(archive.to_owned()).or_default();
        // This clock may have been set back.
        readings.retain(|old| old.at <= reading.at);
        if readings.back().is_none_or(|last| reading.at - last.at >= DAY_S) {
            readings.push_back(reading);
        }
        if readings.len() > DAYS_KEPT {
            readings.pop_front();
        }
    }

    /// The pace is that of the middle day, so that a first fill, or a disk that was enlarged, does not count.
    pub fn forecast(&self, archive: &str, free_bytes: u64) -> Forecast {
        let Some(readings) = self.0.get(archive) else { return Forecast::Unknown };
        #[expect(clippy::cast_possible_truncation, reason = "only a fraction of a byte is lost")]
        let daily_loss = |(before, after): (&Reading, &Reading)| {
            let days = after.at.saturating_sub(before.at) as f64 / DAY_S as f64;
            (before.free_bytes.saturating_sub(after.free_bytes) as f64 / days) as u64
        };
        let mut losses: Vec<_> = readings.iter().zip(readings.iter().skip(1)).map(daily_loss).collect();
        losses.sort_unstable();
        match losses.get(losses.len() / 2) {
            None => Forecast::Unknown,
            Some(0) => Forecast::NotFilling,
            Some(loss) => Forecast::FullIn(free_bytes / loss),
        }
    }

    /// The room that an archive had, by days since 1970 in UTC.
    pub fn free_bytes_by_day(&self, archive: &str) -> BTreeMap<u64, u64> {
        self.0.get(archive).into_iter().flatten().map(|it| (it.at / DAY_S, it.free_bytes)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn forecast(free_each_day: &[u64]) -> Forecast {
        let mut disks = Disks::default();
        for hour in 0..free_each_day.len() * 24 {
            disks.read("north", Reading { at: hour as u64 * 3_600, free_bytes: free_each_day[hour / 24] });
        }
        disks.forecast("north", free_each_day[free_each_day.len() - 1])
    }

    #[test]
    fn the_forecast_follows_the_usual_day() {
        assert_eq!(forecast(&[900]), Forecast::Unknown);
        assert_eq!(forecast(&[900, 890]), Forecast::FullIn(89));
        assert_eq!(forecast(&[900, 500, 490, 480]), Forecast::FullIn(48), "a first fill");
        assert_eq!(forecast(&[100, 90, 1_080, 1_070]), Forecast::FullIn(107), "a larger disk");
        assert_eq!(forecast(&[100, 100, 90, 100]), Forecast::NotFilling);
    }
}
