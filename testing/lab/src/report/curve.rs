//! The drain against its floor: how long each share of the objects waited.

use std::fmt;

use serde::Serialize;

const STEPS: usize = 200;
const COLUMNS: usize = 64;
const ROWS: usize = 10;

/// Waits and floors at every half percent of the new objects, from 0% to 100%. Empty if there were none.
#[derive(Clone, Debug, Serialize)]
pub struct Curve {
    /// The time within which that share was replicated.
    pub wait_s: Vec<f64>,
    /// The same for the floors.
    pub floor_s: Vec<f64>,
}

impl Curve {
    /// From every object's wait and floor.
    pub fn new(waits: impl Iterator<Item = f64>, floors: impl Iterator<Item = f64>) -> Self {
        Self { wait_s: quantiles(waits.collect()), floor_s: quantiles(floors.collect()) }
    }

    /// The longest time on the curve, short of forever.
    pub(super) fn longest_s(&self) -> f64 {
        self.wait_s.iter().chain(&self.floor_s).copied().filter(|time| time.is_finite()).fold(1e-3, f64::max)
    }
}

fn quantiles(mut values: Vec<f64>) -> Vec<f64> {
    values.sort_unstable_by(f64::total_cmp);
    (0..=STEPS)
        .filter_map(|step| values.get((values.len() * step).div_ceil(STEPS).saturating_sub(1)).copied())
        .collect()
}

/// A plot in text, with a bar for the time in which each share was replicated.
impl fmt::Display for Curve {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.wait_s.is_empty() {
            return Ok(());
        }
        let longest_s = self.longest_s();
        let column = |time: f64| ((time / longest_s * COLUMNS as f64).round() as usize).min(COLUMNS);
        let tenths = (1..ROWS).map(|row| row * STEPS / ROWS);
        writeln!(f, "  Replicated within (░ the floor, █ beyond it)")?;
        for step in tenths.chain([STEPS * 99 / 100, STEPS]) {
            let (wait_s, floor_s) = (self.wait_s[step], self.floor_s[step]);
            let within = column(wait_s.min(floor_s));
            let bar = "░".repeat(within) + &"█".repeat(column(wait_s) - within);
            writeln!(f, "  {:>4}% {bar:<COLUMNS$} {wait_s:>7.2} s (floor {floor_s:.2})", step * 100 / STEPS)?;
        }
        Ok(())
    }
}
