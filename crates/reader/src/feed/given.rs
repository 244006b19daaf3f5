//! The rows that a follower has lately given under each name, so that saving the name again does not repeat them.
//!
//! Only a row with a date is known again, since any other may be a new reading that equals an old one. Nothing here reaches a disk.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use blindmesh_seal::Displaces;

use super::Arrived;
use crate::RowTime;
use crate::catalog::displacement;

/// It forgets everything when it has so many rows, which can only repeat some.
const MOST_ROWS: usize = 400_000;

/// Everything in it is a hash, under a key of its own.
#[derive(Default)]
pub struct Given {
    hasher: RandomState,
    /// By its name and text, the file that last had each row, and its offset there.
    rows: HashMap<u64, (u64, u64)>,
    /// By name, the last file to have begun, and the one before.
    files: HashMap<u64, (u64, Option<u64>)>,
}

impl Given {
    /// Notes a row of an object. False if it only repeats one that has been noted.
    pub fn is_new(&mut self, object: &Arrived, offset: u64, row: &str, has_ended: bool) -> bool {
        if self.rows.len() + self.files.len() >= MOST_ROWS {
            *self = Self::default();
        }
        let (name, file) = (self.hasher.hash_one(&object.name), self.hasher.hash_one(object.file));
        let files = self.files.entry(name).or_insert((file, None));
        if files.0 != file {
            *files = (file, Some(files.0));
        }
        if RowTime::of(row.as_bytes()) != RowTime::Date {
            return true;
        }
        let known = self.rows.insert(self.hasher.hash_one((name, row, has_ended)), (file, offset));
        let Some((its_file, its_offset)) = known else { return true };
        let is_repeated = match object.part.map_or(Displaces::Version, displacement) {
            _ if its_file == file => its_offset == offset,
            Displaces::Version => object.offset == 0 && Some(its_file) == files.1,
            // Another card has found the file.
            Displaces::Unknown => its_offset == offset,
            Displaces::Log => false,
        };
        !is_repeated
    }
}
