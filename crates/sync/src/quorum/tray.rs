//! The tray: announcements that an archive has stored, and has yet to check.
//!
//! In a rush, most are replaced by their producer's next before anybody asks for them. So an archive checks only the last of
//! each chain. Nothing leaves the tray but as [`Checked`], and an archive empties it of whatever it is about to speak of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchId, LOSS_LOG, MachineId, MeshId};
use blindmesh_store::Run;

use super::announcement::{Announcement, Verified};
use crate::Now;
use crate::limits::ANNOUNCED_BYTES_PER_PRODUCER;

/// How long an announcement lies there at most.
const WAIT: Duration = Duration::from_secs(2);
/// These bound the time for which the engine is held while the tray is emptied.
const MOST_PRODUCERS: usize = 256;
const MOST_EACH: usize = 64;
/// A page that takes these is still not full.
const MOST_BYTES: usize = ANNOUNCED_BYTES_PER_PRODUCER / 2;

#[derive(Default)]
pub(super) struct Tray {
    /// Each with the time at which its first came.
    piles: BTreeMap<MachineId, (Now, Vec<Announcement>)>,
    bytes: usize,
}

/// An announcement, and batches that hashes show to be on the chain behind its tip.
pub(super) struct Checked {
    pub announcement: Verified,
    behind: BTreeSet<BatchId>,
}

impl Checked {
    pub fn covers(&self, run: &Run) -> bool {
        self.announcement.spans(run) && self.behind.contains(&run.tip)
    }
}

impl Tray {
    /// Every byte is compared, or a forgery that came first could stand in for the real one.
    pub fn has(&self, announcement: &Announcement) -> bool {
        self.of(announcement.producer()).iter().rev().any(|it| it.is_copy_of(announcement))
    }

    /// The id of an early account of losses does not cover the batch before it, so those are checked at once.
    pub fn has_room_for(&self, announcement: &Announcement) -> bool {
        let pile = self.of(announcement.producer());
        announcement.run().end <= LOSS_LOG
            && self.bytes + announcement.wire_bytes() <= MOST_BYTES
            && if pile.is_empty() { self.piles.len() < MOST_PRODUCERS } else { pile.len() < MOST_EACH }
    }

    pub fn put(&mut self, now: Now, announcement: Announcement) {
        self.bytes += announcement.wire_bytes();
        self.piles.entry(announcement.producer()).or_insert((now, Vec::new())).1.push(announcement);
    }

    fn of(&self, producer: MachineId) -> &[Announcement] {
        self.piles.get(&producer).map_or(&[], |(_, pile)| pile)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// For the disk.
    pub fn iter(&self) -> impl Iterator<Item = &Announcement> {
        self.piles.values().flat_map(|(_, pile)| pile)
    }

    pub fn producers(&self) -> Vec<MachineId> {
        self.piles.keys().copied().collect()
    }

    pub fn due(&self, now: Now) -> Vec<MachineId> {
        self.piles
            .iter()
            .filter(|(_, (since, _))| *since + WAIT <= now)
            .map(|(&producer, _)| producer)
            .collect()
    }

    /// Takes out a producer's pile. What it gives covers all of that which was genuine, and has the oldest first.
    pub fn take(&mut self, mesh: MeshId, producer: MachineId) -> Vec<Checked> {
        let Some((_, pile)) = self.piles.remove(&producer) else { return Vec::new() };
        self.bytes -= pile.iter().map(Announcement::wire_bytes).sum::<usize>();
        check(mesh, pile)
    }

    /// The same, but the pile stays.
    pub fn peek(&self, mesh: MeshId, producer: MachineId) -> Vec<Checked> {
        check(mesh, self.of(producer).to_vec())
    }
}

/// A batch's id covers the one that it names. So the heads in a pile link its tips, whether or not their signatures are good.
fn check(mesh: MeshId, mut pile: Vec<Announcement>) -> Vec<Checked> {
    let mut parents = BTreeMap::new();
    parents.extend(pile.iter().filter_map(|it| Some((it.tip().id, it.prev()?))));
    pile.sort_by_key(|it| it.run().end);
    let mut all = Vec::new();
    while let Some(newest) = pile.pop() {
        let Some(announcement) = newest.verify(mesh) else { continue };
        let behind = std::iter::successors(announcement.prev(), |id| parents.get(id).copied()).collect();
        let checked = Checked { announcement, behind };
        // One that passes a tip which is not in this chain may be all that links an older announcement to it.
        pile.retain(|it| !checked.covers(&it.run()) || it.passed().any(|tip| !checked.behind.contains(&tip)));
        all.push(checked);
    }
    all.reverse();
    all
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::{Batch, Signature};

    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Sample, id, signer};
    use crate::wire::{self, Passes, Pledge};

    /// Chains of different sizes are the sides of a fork.
    fn chain(size: usize) -> Vec<Batch> {
        let (sample, mut chain) = (Sample::new(GATEWAYS[0], 0, size), Vec::<Batch>::new());
        for first in 0..4 {
            chain.push(sample.moved(GATEWAYS[0], first, chain.last().map(Batch::id)).batch);
        }
        chain
    }

    fn announcement(batch: &Batch, start: u64, is_forged: bool) -> Announcement {
        let passes = Passes(Vec::new());
        let mut pledges = [0, 1, 2].map(|n| Pledge::sign(&signer(ARCHIVES[n]), batch.id(), &passes, start));
        if is_forged {
            pledges[2].signature = Signature::from_bytes([7; 64]).into();
        }
        let sent = wire::Announcement { head: batch.head().bytes().clone(), passes, pledges };
        Announcement::parse(signer(ARCHIVES[0]).mesh(), sent).unwrap()
    }

    fn tips_taken(pile: impl IntoIterator<Item = Announcement>) -> Vec<BatchId> {
        let mut tray = Tray::default();
        for announcement in pile {
            assert!(!tray.has(&announcement));
            tray.put(Now::ZERO, announcement.clone());
            assert!(tray.has(&announcement));
        }
        let taken = tray.take(signer(ARCHIVES[0]).mesh(), id(GATEWAYS[0]));
        assert_eq!((tray.bytes(), tray.iter().count()), (0, 0));
        taken.iter().map(|it| it.announcement.tip().id).collect()
    }

    #[test]
    fn the_last_of_a_chain_stands_for_all_of_it() {
        let ours = chain(1);
        assert_eq!(tips_taken(ours.iter().map(|it| announcement(it, 0, false))), [ours[3].id()]);
    }

    #[test]
    fn a_forgery_hides_neither_its_original_nor_an_earlier_announcement() {
        let ours = chain(1);
        let pile = [(2, true), (1, false), (2, false), (3, true)];
        assert_eq!(
            tips_taken(pile.map(|(n, is_forged)| announcement(&ours[n], 0, is_forged))),
            [ours[2].id()]
        );
    }

    #[test]
    fn a_rival_and_a_run_that_begins_earlier_and_one_beyond_a_gap_are_all_kept() {
        let (ours, rival) = (chain(1), chain(2));
        for (older, newer, start) in
            [(&rival[2], &ours[3], 0), (&ours[2], &ours[3], 1), (&ours[1], &ours[3], 0)]
        {
            let pile = [announcement(older, 0, false), announcement(newer, start, false)];
            assert_eq!(tips_taken(pile), [older.id(), newer.id()]);
        }
    }
}
