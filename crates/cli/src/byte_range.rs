//! Part of a file, as HTTP and `curl --range` write it.

use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ByteRange {
    /// Both ends are included.
    Between(u64, u64),
    Last(u64),
}

impl ByteRange {
    /// As much of it as a file of this size has.
    pub fn within(self, size: u64) -> Range<u64> {
        match self {
            Self::Between(first, last) => first.min(size)..last.saturating_add(1).min(size),
            Self::Last(count) => size.saturating_sub(count)..size,
        }
    }
}

impl FromStr for ByteRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let range = || match text.split_once('-')? {
            ("", count) => Some(Self::Last(count.parse().ok()?)),
            (first, "") => Some(Self::Between(first.parse().ok()?, u64::MAX)),
            (first, last) => {
                let (first, last) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then_some(Self::Between(first, last))
            }
        };
        range().ok_or("expected bytes such as 0-999, 5000- or -4096")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_cut_to_the_file_and_nonsense_is_refused() {
        let within = |text: &str| text.parse::<ByteRange>().ok().map(|range| range.within(10));
        assert_eq!(
            ["2-4", "7-", "-3", "-99", "20-30"].map(within),
            [2..5, 7..10, 7..10, 0..10, 10..10].map(Some)
        );
        assert_eq!(["", "-", "5", "4-2", "a-b"].map(within), [const { None }; 5]);
    }
}
