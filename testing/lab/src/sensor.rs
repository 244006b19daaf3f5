//! Real rows from data loggers, built into the lab. `testing/workloads/sensor/README.md` says whose they are.

use std::collections::HashSet;
use std::sync::OnceLock;

use serde::Deserialize;

/// This many bytes in a row are enough to tell that they are from a set.
const WINDOW_BYTES: usize = 16;
/// It is prime, so stepping by it comes to every row before any comes again.
const STRIDE: u64 = 1_000_003;

/// One logger's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub enum Set {
    Schwingbach,
    Toa5,
    UsgsRdb,
    UsgsJsonl,
}

struct Rows {
    rows: Vec<Vec<u8>>,
    /// Where each row has its year.
    year_at: usize,
    /// Every eighth window of every row.
    windows: HashSet<[u8; WINDOW_BYTES]>,
}

impl Set {
    /// The first `len` bytes from some row on. Each `number` begins at another row, or in another year:
    /// each time that the rows run out they are used again, dated four years later.
    pub fn excerpt(self, number: u64, len: usize) -> Vec<u8> {
        let Rows { rows, year_at, .. } = self.rows();
        let count = rows.len() as u64;
        let mut next = number / count * count + number % count * STRIDE % count;
        let mut bytes = Vec::with_capacity(len + rows[0].len());
        while bytes.len() < len {
            let year = bytes.len() + year_at..bytes.len() + year_at + 4;
            bytes.extend_from_slice(&rows[(next % count) as usize]);
            let written = bytes[year.clone()].iter().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0'));
            bytes[year].copy_from_slice(format!("{:04}", (written + 4 * (next / count)) % 10_000).as_bytes());
            next += 1;
        }
        bytes.truncate(len);
        bytes
    }

    /// Where `haystack` holds some of these rows. It finds any 23 bytes of one row, apart from its year.
    pub fn find(self, haystack: &[u8]) -> Option<usize> {
        let windows = &self.rows().windows;
        let is_text = |window: &[u8; WINDOW_BYTES]| window[0] != 0 && window.is_ascii();
        haystack.array_windows().position(|window| is_text(window) && windows.contains(window))
    }

    fn rows(self) -> &'static Rows {
        static ROWS: [OnceLock<Rows>; 4] = [const { OnceLock::new() }; 4];
        ROWS[self as usize].get_or_init(|| match self {
            Self::Schwingbach => Rows::new(include_bytes!("../../workloads/sensor/schwingbach.csv.zst"), 0),
            Self::Toa5 => Rows::new(include_bytes!("../../workloads/sensor/toa5.dat.zst"), 0),
            Self::UsgsRdb => Rows::new(include_bytes!("../../workloads/sensor/usgs.rdb.zst"), 14),
            Self::UsgsJsonl => Rows::new(include_bytes!("../../workloads/sensor/usgs.jsonl.zst"), 9),
        })
    }
}

impl Rows {
    fn new(compressed: &[u8], year_at: usize) -> Self {
        let mut text = Vec::with_capacity(4 << 20);
        zstd_safe::decompress(&mut text, compressed).expect("each set is whole, and below 4 MiB");
        let rows: Vec<Vec<u8>> = text.split_inclusive(|&byte| byte == b'\n').map(Vec::from).collect();
        let windows = rows.iter().flat_map(|row| row.array_windows().step_by(8)).copied().collect();
        Self { rows, year_at, windows }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::noise_bytes;

    const SETS: [Set; 4] = [Set::Schwingbach, Set::Toa5, Set::UsgsRdb, Set::UsgsJsonl];

    #[test]
    fn no_two_excerpts_are_alike_though_there_are_more_than_rows() {
        for set in SETS {
            let excerpts: HashSet<_> = (0..70_000).map(|number| set.excerpt(number, 100)).collect();
            assert_eq!(excerpts.len(), 70_000, "{set:?}");
        }
    }

    #[test]
    fn a_scrap_of_a_row_is_found_among_random_bytes() {
        for set in SETS {
            let mut disk = noise_bytes(0, 100_000);
            assert_eq!(set.find(&disk), None);
            disk.splice(333..333, set.excerpt(99_999, 50)[19..42].iter().copied());
            assert!(set.find(&disk).is_some(), "{set:?}");
        }
    }
}
