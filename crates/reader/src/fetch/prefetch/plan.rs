//! Which files to fetch before they are asked for.
//!
//! They are those that follow, in a listing, the one that is being read. Each file that is read earns the right to fetch twice
//! its size, so a client that reads only a few of the files that it lists costs its link three times those at most.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::{Fingerprint, Stat};

/// A larger file keeps the link busy by itself.
pub(super) const LARGEST_BYTES: u64 = 1 << 20;
/// What a file counts for beside its bytes.
pub(super) const OVERHEAD_BYTES: u64 = 4 << 10;
/// How far ahead of a read files are fetched.
const AHEAD_BYTES: u64 = 8 << 20;
const AHEAD_FILES: usize = 512;
/// Fewer files than this are not worth a fetch of their own.
const FEWEST_FILES: usize = 4;
/// Beyond so many names, those of earlier listings are forgotten.
const MOST_LISTED: usize = 1 << 17;

/// The small files that were listed lately, each with the `L` in which it is being fetched.
pub(super) struct Plan<L> {
    listed: BTreeMap<String, Listed<L>>,
    credit_bytes: u64,
}

pub(super) struct Listed<L> {
    size: u64,
    /// As its client last heard.
    pub fingerprint: Fingerprint,
    was_read: bool,
    pub lot: Option<L>,
}

impl<L> Default for Plan<L> {
    fn default() -> Self {
        Self { listed: BTreeMap::new(), credit_bytes: 0 }
    }
}

impl<L> Plan<L> {
    /// Whatever was fetched of it before no longer counts.
    pub fn list(&mut self, file: &Stat) {
        if self.listed.len() >= MOST_LISTED {
            self.listed.clear();
        }
        let listed = Listed { size: file.size, fingerprint: file.fingerprint, was_read: false, lot: None };
        self.listed.insert(file.name.clone(), listed);
    }

    pub fn get(&mut self, name: &str) -> Option<&mut Listed<L>> {
        self.listed.get_mut(name)
    }

    /// Notes that a file is being read, and returns those to fetch now, with their sizes.
    pub fn read(&mut self, name: &str) -> Vec<(String, u64)> {
        let Some(read) = self.listed.get_mut(name).filter(|it| !it.was_read && it.size <= LARGEST_BYTES)
        else {
            return Vec::new();
        };
        read.was_read = true;
        self.credit_bytes = AHEAD_BYTES.min(self.credit_bytes + 2 * (read.size + OVERHEAD_BYTES));
        let (mut wanted, mut wanted_bytes, mut fetched_bytes) = (Vec::new(), 0, 0);
        for (next, listed) in self.listed.range::<str, _>((Excluded(name), Unbounded)).take(AHEAD_FILES) {
            let bytes = listed.size + OVERHEAD_BYTES;
            if listed.lot.is_some() {
                fetched_bytes += bytes;
            } else if !listed.was_read && listed.size <= LARGEST_BYTES && ending(next) == ending(name) {
                if wanted_bytes + bytes > self.credit_bytes.min(AHEAD_BYTES.saturating_sub(fetched_bytes)) {
                    break;
                }
                wanted_bytes += bytes;
                wanted.push((next, listed.size));
            }
        }
        // Waiting until half of what is ahead has been read makes few fetches, and large ones.
        if wanted.len() < FEWEST_FILES || wanted_bytes < fetched_bytes {
            return Vec::new();
        }
        self.credit_bytes -= wanted_bytes;
        wanted.into_iter().map(|(name, size)| (name.clone(), size)).collect()
    }
}

/// A query mostly reads one kind of file.
fn ending(name: &str) -> Option<&str> {
    name.rsplit_once('.').map(|(_, ending)| ending)
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::ObjectId;

    use super::*;

    /// Reads every `step`th of 2,000 days' rows, which lie among pictures. Returns how many were fetched, in how many fetches, and
    /// how many reads found their file fetched.
    fn play(step: usize) -> (usize, usize, usize) {
        let (mut plan, id) = (Plan::default(), ObjectId::from_bytes([0; 32]));
        for name in (0..2000).flat_map(|day| ["csv", "jpg"].map(|ending| format!("g/{day:04}.{ending}"))) {
            let (fingerprint, time_ns, media_type, has_attributes, file) = Default::default();
            plan.list(&Stat {
                name,
                id,
                size: 9000,
                fingerprint,
                time_ns,
                media_type,
                has_attributes,
                file,
                is_put_when_old: false,
            });
        }
        let (mut fetched, mut fetches, mut found) = (0, 0, 0);
        for name in (0..2000).step_by(step).map(|day| format!("g/{day:04}.csv")) {
            found += usize::from(plan.get(&name).unwrap().lot.is_some());
            let wanted = plan.read(&name);
            (fetched, fetches) = (fetched + wanted.len(), fetches + usize::from(!wanted.is_empty()));
            for (name, _) in wanted {
                assert!(name.ends_with(".csv") && plan.get(&name).unwrap().lot.replace(()).is_none());
            }
        }
        (fetched, fetches, found)
    }

    #[test]
    fn a_query_of_every_file_waits_for_few_and_one_of_a_few_wastes_little() {
        let (fetched, fetches, found) = play(1);
        assert!(found >= 1990 && fetched == found && fetches < 40, "{fetched} {fetches} {found}");
        assert!(play(100).0 <= 2 * 20);
        assert_eq!(play(2000).0, 0);
    }
}
