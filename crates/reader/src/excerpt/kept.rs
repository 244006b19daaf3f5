//! The excerpts of the last few reads. A query lists a folder and then reads each file, and one excerpt serves for it all.
//!
//! One is used again only if a new roll call shows the same runs under the same roster, so it gives just what a new one would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use blindmesh_roster::StationName;
use blindmesh_seal::{BatchId, MachineId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Excerpt, Producer, Want};
use crate::Doubts;
use crate::keys::seeds::SEED_LIFETIME;

const MOST_EXCERPTS: usize = 32;

/// The most recently used comes last.
#[derive(Default)]
pub(crate) struct Kept(Mutex<VecDeque<Entry>>);

struct Entry {
    stations: BTreeMap<StationName, Taken>,
    used_at: Instant,
}

/// One station's part of an excerpt.
#[derive(Clone)]
pub(super) struct Taken {
    pub excerpt: Arc<Excerpt>,
    /// Whose sheets it has.
    pub librarian: Option<MachineId>,
    pub want: Want,
    pub tips: Tips,
    pub holes: Doubts,
}

/// Stands for all of a station's batches: the start and the tip of each run.
#[derive(Clone, PartialEq)]
pub(super) struct Tips(BTreeSet<(u64, BatchId)>);

impl Tips {
    pub fn of(producers: &[Producer]) -> Self {
        Self(producers.iter().flat_map(|it| &it.runs).map(|run| (run.start, run.tip)).collect())
    }
}

impl Kept {
    /// An excerpt has the keys of repacks, so it lasts no longer than a seed does.
    pub async fn run(&self) {
        loop {
            sleep(SEED_LIFETIME / 6).await;
            self.0.lock().retain(|it| it.used_at.elapsed() < SEED_LIFETIME);
        }
    }

    pub(super) fn find(&self, station: &StationName, will_do: impl Fn(&Taken) -> bool) -> Option<Taken> {
        let mut entries = self.0.lock();
        let index = entries.iter().rposition(|it| it.stations.get(station).is_some_and(&will_do))?;
        let entry = entries.remove(index)?;
        let taken = entry.stations[station].clone();
        entries.push_back(Entry { used_at: Instant::now(), ..entry });
        Some(taken)
    }

    /// Keeps one excerpt, and drops what it shows to be out of date.
    pub(super) fn add(&self, stations: BTreeMap<StationName, Taken>) {
        let mut entries = self.0.lock();
        for entry in entries.iter_mut() {
            for (name, new) in &stations {
                if entry.stations.get(name).is_some_and(|old| old.tips != new.tips) {
                    entry.stations.remove(name);
                }
            }
        }
        entries.push_back(Entry { stations, used_at: Instant::now() });
        entries.retain(|it| !it.stations.is_empty());
        if entries.len() > MOST_EXCERPTS {
            entries.pop_front();
        }
    }
}
