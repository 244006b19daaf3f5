//! Counting the copies that repeat the dated rows of others, since whoever adds up a folder's files counts those twice.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use blindmesh_rows::{Gatherer, RowSet, Shared, shared};

/// Of each station, no more than this is parsed, so that a large mirror takes little longer.
const MAX_BYTES: usize = 64 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// How many of the copies with these full names have a dated row that an earlier one of their station has.
pub fn count_repeating(folder: &Path, names: &BTreeSet<String>) -> u64 {
    let names = Vec::from_iter(names);
    let stations = names.chunk_by(|one, next| one.split('/').next() == next.split('/').next());
    stations.filter(|names| names.len() > 1).map(|names| count_at_station(folder, names)).sum()
}

fn count_at_station(folder: &Path, names: &[&String]) -> u64 {
    // Each set has the rows of so many copies, and no two have as many. So a row is sorted only a few times.
    let (mut seen, mut count, mut left) = (Vec::<(u64, RowSet)>::new(), 0, MAX_BYTES);
    let mut piece = vec![0; PIECE_BYTES];
    for name in names {
        let Ok(mut file) = File::open(folder.join(name)) else { continue };
        let mut gatherer = Gatherer::default();
        while left > 0
            && let Ok(len @ 1..) = file.read(&mut piece)
            && gatherer.feed(&piece[..len])
        {
            left = left.saturating_sub(len);
        }
        let (mut copies, mut rows) = (1, gatherer.finish());
        count += u64::from(seen.iter().any(|(_, earlier)| shared(earlier, &rows) == Shared::Dated));
        while let Some((more, earlier)) = seen.pop_if(|it| it.0 == copies) {
            rows.join(earlier);
            copies += more;
        }
        seen.push((copies, rows));
    }
    count
}
