//! Guessing where a record's fields begin, and what kind each is: whatever looks cheapest to store.

use super::field::{Field, Kind};
use crate::columns::model::bits_of_errors;

/// About what a column adds to the description.
const COLUMN_BITS: f64 = 40.0;
/// Fields are told apart by this many records.
const SAMPLE_ROWS: usize = 384;

/// For each byte of a record, the cheapest field of each width that begins there, and its bits for each record.
pub(super) struct Prices(Vec<[(f64, Field); 4]>);

impl Prices {
    /// `starts` are where the records begin. Each must be followed by three bytes more.
    pub fn of(block: &[u8], starts: impl Iterator<Item = usize>, record_bytes: usize) -> Self {
        let starts = Vec::from_iter(starts.take(SAMPLE_ROWS));
        let mut series = Vec::new();
        let mut price = |at: usize, field: Field| {
            series.clear();
            series.extend(starts.iter().map(|start| field.read(&block[start + at..])));
            ((cheapest_list(&series).0 + COLUMN_BITS) / starts.len() as f64, field)
        };
        let mut cheapest = |at, bytes| {
            let kinds: &[_] = match bytes {
                1 => &[(Kind::Integer, false)],
                2 => &[
                    (Kind::Integer, false),
                    (Kind::Integer, true),
                    (Kind::Float, false),
                    (Kind::Float, true),
                    (Kind::Decimal, true),
                ],
                3 => &[],
                _ => &[
                    (Kind::Integer, false),
                    (Kind::Integer, true),
                    (Kind::Float, false),
                    (Kind::Float, true),
                ],
            };
            let noise = Field { kind: Kind::Noise, bytes, is_big_endian: false };
            let as_noise = (8.0 * bytes as f64 + COLUMN_BITS / 4.0 / starts.len() as f64, noise);
            let priced =
                kinds.iter().map(|&(kind, is_big_endian)| price(at, Field { kind, bytes, is_big_endian }));
            priced.fold(as_noise, |best, next| if next.0 < best.0 { next } else { best })
        };
        Self((0..record_bytes).map(|at| [1, 2, 3, 4].map(|bytes| cheapest(at, bytes))).collect())
    }

    /// The cheapest fields for a record that begins this much later, and their bits.
    pub fn cheapest(&self, later: usize) -> (f64, Vec<Field>) {
        let len = self.0.len();
        let mut rest = vec![(0.0, None); len + 1];
        for at in (0..len).rev() {
            let fitting = self.0[(at + later) % len].iter().filter(|(_, field)| at + field.bytes <= len);
            let priced = fitting.map(|&(bits, field)| (bits + rest[at + field.bytes].0, Some(field)));
            rest[at] = priced.min_by(|a, b| a.0.total_cmp(&b.0)).expect("one byte fits");
        }
        let places = std::iter::successors(Some(0), |&at: &usize| Some(at + rest[at].1?.bytes));
        (rest[0].0, places.filter_map(|at| rest[at].1).collect())
    }
}

/// About how many bits a column takes, and its distinct numbers in order, if it is cheaper to list those and store
/// places in the list. That is so where a sensor has coarse steps, or a code for "missing".
pub(super) fn cheapest_list(series: &[i64]) -> (f64, Vec<i64>) {
    let bits = |series: &[i64]| bits_of_errors(series.windows(2).map(|pair| pair[0].abs_diff(pair[1])));
    let counting = bits_of_errors(series.windows(3).map(|it| (it[2] - it[1]).abs_diff(it[1] - it[0])));
    let plain = bits(series).min(counting + COLUMN_BITS);
    if plain < 2.0 * series.len() as f64 {
        return (plain, Vec::new());
    }
    let mut sorted = Vec::from_iter(series.iter().zip(0..).map(|(number, at)| number << 24 | at));
    sorted.sort_unstable();
    let (mut list, mut places) = (Vec::new(), vec![0; series.len()]);
    for both in sorted {
        list.extend(Some(both >> 24).filter(|number| list.last() != Some(number)));
        places[(both & 0xff_ffff) as usize] = list.len() as i64 - 1;
    }
    let listed = bits(&list) + bits(&places) + COLUMN_BITS;
    if listed < 0.95 * plain { (listed, list) } else { (plain, Vec::new()) }
}
