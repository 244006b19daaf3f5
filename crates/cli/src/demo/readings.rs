//! Real readings from a small catchment in a storm, dealt out to the demo's gateways.

use std::collections::BTreeMap;

const TABLE: &str = include_str!("schwingbach.csv");

/// The gateways, in the order of the table's columns.
pub const GATEWAYS: [&str; 6] =
    ["rain-gauge", "barometer", "hygrometer", "thermometer", "anemometer", "well"];

/// What one gateway's logger wrote: a CSV file a day, by name.
pub fn files(gateway: usize) -> BTreeMap<String, String> {
    let mut rows = TABLE.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
        let mut cells = line.split(',');
        Some((cells.next()?, cells.nth(gateway)?))
    });
    let (_, quantity) = rows.next().unwrap_or_default();
    let mut files = BTreeMap::new();
    for (time, value) in rows {
        let day = time.split(' ').next().unwrap_or(time).replace('-', "/");
        let file = files.entry(format!("{day}.csv")).or_insert_with(|| format!("time,{quantity}\n"));
        *file += &format!("{time},{value}\n");
    }
    files
}

/// The values in such a file.
pub fn values(file: &str) -> impl Iterator<Item = f64> {
    file.lines().filter_map(|line| line.split_once(',')?.1.parse().ok())
}

/// One line of blocks, each as tall as the greatest of `per_block` values.
#[expect(clippy::cast_possible_truncation, reason = "a height is from 0 to 7")]
pub fn sparkline(values: &[f64], per_block: usize) -> String {
    const BLOCKS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let greatest = |values: &[f64]| values.iter().copied().fold(f64::MIN, f64::max);
    let (low, high) = (values.iter().copied().fold(f64::MAX, f64::min), greatest(values));
    let height = |value: f64| ((value - low) / (high - low) * 7.0).round() as usize;
    values.chunks(per_block).map(|chunk| BLOCKS[height(greatest(chunk)).min(7)]).collect()
}
