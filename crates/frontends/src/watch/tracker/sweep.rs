//! Which files a `sync` still waits for, in a folder that takes several rounds. New ones may come faster than any round.

use crate::watch::cursors::resting::Key;

/// Files that share a place count as one, which can only make a sweep take in more.
const PLACES: usize = 1 << 18;

#[derive(Default)]
pub(in crate::watch) enum Sweep {
    #[default]
    Over,
    /// It is of every file that the next listing finds.
    Begun,
    /// It is of those that every listing since has left for later.
    Left(Vec<bool>),
}

impl Sweep {
    pub fn has(&self, key: Key) -> bool {
        match self {
            Self::Over => false,
            Self::Begun => true,
            Self::Left(places) => places[place_of(key)],
        }
    }

    pub fn add(&mut self, key: Key) {
        match self {
            Self::Left(places) => places[place_of(key)] = true,
            _ => *self = Self::Left((0..PLACES).map(|place| place == place_of(key)).collect()),
        }
    }
}

fn place_of(key: Key) -> usize {
    blindmesh_seal::saturating_usize(key % PLACES as u64)
}
