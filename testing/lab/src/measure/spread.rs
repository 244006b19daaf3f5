//! Percentiles.

use serde::Serialize;

/// The middle, the tail and the end of some values. JSON has no infinity, so "forever" is `null` there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    /// By nearest rank, so each figure is one of the values. `None` if there are none.
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let max = *values.last()?;
        let percentile = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: percentile(50), p99: percentile(99), max })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_that_never_arrive_reach_the_p99_once_they_are_over_one_in_a_hundred() {
        let with_lost =
            |lost| Spread::of((0..200).map(|it| if it < lost { f64::INFINITY } else { 1.0 })).unwrap();
        assert_eq!(with_lost(2), Spread { p50: 1.0, p99: 1.0, max: f64::INFINITY });
        assert_eq!(with_lost(3).p99, f64::INFINITY);
    }
}
