//! Counting the copies that repeat the dated rows of others, since whoever adds up a folder's files counts those twice.

use std::fs::File;
use std::io::Read;
use std::iter;
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use blindmesh_rows::{Gatherer, RowSet, Shared, shared};

/// Of each station, no more than this is parsed, so that a large mirror takes little longer.
const MAX_BYTES: usize = 64 << 20;
const PIECE_BYTES: usize = 64 << 10;

/// Counts the copies that have a dated row of an earlier one of their station. It reads them while more are written.
pub struct Repeating {
    names: mpsc::Sender<String>,
    counter: JoinHandle<u64>,
}

impl Repeating {
    pub fn start(folder: &Path) -> Self {
        let (folder, (names, written)) = (folder.to_owned(), mpsc::channel::<String>());
        let counter = thread::spawn(move || {
            let (mut names, mut count) = (written.into_iter().peekable(), 0);
            while let Some(first) = names.next() {
                let station = first.split('/').next().map(str::to_owned);
                let is_there = |name: &String| name.split('/').next() == station.as_deref();
                if names.peek().is_some_and(is_there) {
                    let rest = iter::from_fn(|| names.next_if(is_there));
                    count += count_at_station(&folder, iter::once(first).chain(rest));
                }
            }
            count
        });
        Self { names, counter }
    }

    /// Takes the full name of a copy that has been written whole. They must come in order.
    pub fn add(&self, name: &str) {
        _ = self.names.send(name.to_owned());
    }

    pub fn count(self) -> u64 {
        drop(self.names);
        self.counter.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn count_at_station(folder: &Path, names: impl Iterator<Item = String>) -> u64 {
    // Each set has the rows of so many copies, and no two have as many. So a row is sorted only a few times.
    let (mut seen, mut count, mut left) = (Vec::<(u64, RowSet)>::new(), 0, MAX_BYTES);
    let mut piece = vec![0; PIECE_BYTES];
    for name in names {
        let Some(Ok(mut file)) = (left > 0).then(|| File::open(folder.join(name))) else { continue };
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
