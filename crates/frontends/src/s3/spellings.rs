//! A gateway's keys may leave out its station's name, so `level.csv` and `STATION/level.csv` are one name. A client that
//! uploads a folder of the station's name means two files, and the second would hide the first.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

/// Between one and two times so many names are remembered.
const MOST_NAMES: usize = 28_000;

/// Whether each name that was lately uploaded had the station's in its key.
#[derive(Default)]
pub(super) struct Spellings {
    hasher: RandomState,
    newer_and_older: Mutex<[HashMap<u64, bool>; 2]>,
}

impl Spellings {
    /// False if the name has been spelt in the other way.
    pub fn note(&self, name: &str, has_station: bool) -> bool {
        let ([newer, older], hash) = (&mut *self.newer_and_older.lock(), self.hasher.hash_one(name));
        if newer.len() >= MOST_NAMES {
            *older = std::mem::take(newer);
        }
        *newer.entry(hash).or_insert_with(|| older.remove(&hash).unwrap_or(has_station)) == has_station
    }
}
