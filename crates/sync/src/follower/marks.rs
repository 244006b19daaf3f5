//! Naming a producer's runs in six bytes, to a follower that has lately seen the same runs elsewhere.
//!
//! Archives hold the same batches, so most changes to their have-lists repeat each other. Such a change is told as a *mark*.
//! The follower looks that up among the runs that it has seen, and asks for any that it cannot find.
//!
//! Marks depend on the number of the follower's own ping, so a producer cannot prepare two runs that share one.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;
use foldhash::HashMap;

use crate::Now;
use crate::cx::Cx;
use crate::limits::{ALIKE_RUNS, RUNS_PER_PRODUCER, SLOWEST_HEARTBEAT};
use crate::wire::{MARK_BYTES, ProducerRuns};

/// Runs are remembered for at least this long, unless there are too many.
pub(super) const REMEMBERED_FOR: Duration = SLOWEST_HEARTBEAT.saturating_mul(2);

pub(super) type Mark = [u8; MARK_BYTES];

/// Makes the marks that go with one ping.
#[derive(Clone, Copy)]
pub(super) struct Marker(u128);

impl Marker {
    pub fn for_ping(number: u32) -> Self {
        Self(first_half(blake3::derive_key("blindmesh 1 marks", &number.to_le_bytes())) | 1)
    }

    pub fn mark(self, producer: MachineId, runs: &[Run]) -> Mark {
        self.shorten(digest(producer, runs))
    }

    /// Multiplying and shifting is a universal hash.
    fn shorten(self, digest: u128) -> Mark {
        *digest.wrapping_mul(self.0).to_be_bytes().first_chunk().expect("a mark is shorter")
    }
}

fn digest(producer: MachineId, runs: &[Run]) -> u128 {
    let bytes = minicbor::to_vec((producer, runs)).expect("a Vec takes any write");
    first_half(blake3::hash(&bytes).into())
}

fn first_half(hash: [u8; 32]) -> u128 {
    u128::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// The runs that any archive, or this node, has lately been seen to have.
#[derive(Default)]
pub(super) struct SeenRuns {
    newer: HashMap<u128, ProducerRuns>,
    older: HashMap<u128, ProducerRuns>,
    /// When the newer ones began, and how many runs they are.
    since: Now,
    runs: usize,
}

impl SeenRuns {
    pub fn note(&mut self, cx: &Cx, producer: MachineId, runs: &[Run]) {
        if cx.is_small_mesh() || cx.role == Role::Gateway || runs.len() > RUNS_PER_PRODUCER {
            return;
        }
        if cx.now >= self.since + REMEMBERED_FOR || self.runs >= ALIKE_RUNS {
            self.older = std::mem::take(&mut self.newer);
            (self.since, self.runs) = (cx.now, 0);
        }
        self.newer.entry(digest(producer, runs)).or_insert_with(|| {
            self.runs += runs.len().max(1);
            ProducerRuns { producer, runs: runs.to_vec() }
        });
    }

    /// What these marks stand for, and the places of those that we do not know. Each run is given only once.
    pub fn find(&self, marker: Marker, marks: &[Mark]) -> (Vec<ProducerRuns>, Vec<u32>) {
        let mut found = HashMap::from_iter(marks.iter().map(|&mark| (mark, None)));
        for (&digest, runs) in self.older.iter().chain(&self.newer) {
            found.entry(marker.shorten(digest)).and_modify(|it| *it = Some(runs));
        }
        let (mut known, mut unknown) = (Vec::new(), Vec::new());
        for (mark, place) in marks.iter().zip(0..) {
            match found.remove(mark).flatten() {
                Some(runs) => known.push(runs.clone()),
                None => unknown.push(place),
            }
        }
        (known, unknown)
    }
}
