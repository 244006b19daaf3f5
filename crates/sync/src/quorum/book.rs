//! The book: all the announcements that a node knows, less those that later ones cover.
//!
//! Two books are compared in *parts*, each of which has a digest. A part is one producer's page, or the pages of all
//! the producers whose keys begin alike.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Store};
use rangemap::RangeSet;

use super::announcement::Verified;
use crate::limits::{ANNOUNCED_BYTES_PER_PRODUCER, PARTS_PER_CALL};
use crate::parts;
use crate::wire::PartDigest;

/// How many runs a page remembers having replaced.
const REPLACED_RUNS: usize = 4;

#[derive(Default)]
pub(crate) struct Book {
    pages: BTreeMap<MachineId, Page>,
    bytes: usize,
    /// The producers that have got an announcement which outgrows another, and is not known to cover it.
    tangled: BTreeSet<MachineId>,
    /// The producers of which an announcement has found no room.
    overflowed: BTreeSet<MachineId>,
}

/// One producer's announcements, in the order of their runs.
struct Page {
    announcements: Vec<Verified>,
    digest: PartDigest,
    /// The last few runs that those have replaced, oldest first. Without the batches we could not tell again that they are
    /// covered. Each archive that is behind would then give them back to us, and we to the next.
    replaced: Vec<Run>,
}

/// What became of an announcement that was to be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Added {
    New,
    Known,
    /// Its producer has more runs than any honest one.
    NoRoom,
}

/// How a call cuts a book into parts.
#[derive(Clone, Debug)]
pub(super) enum Parts {
    /// One for each of these producers, which are in order.
    Named(Vec<MachineId>),
    /// So many equal ranges of all keys.
    Ranges(usize),
}

impl Parts {
    /// `None` if a call's fields do not go together.
    pub fn of_call(producers: Option<Vec<MachineId>>, count: usize) -> Option<Self> {
        match producers {
            Some(named) => {
                (named.len() == count && named.is_sorted_by(|a, b| a < b)).then_some(Self::Named(named))
            }
            None => (1..=PARTS_PER_CALL).contains(&count).then_some(Self::Ranges(count)),
        }
    }

    pub fn count(&self) -> usize {
        match self {
            Self::Named(producers) => producers.len(),
            Self::Ranges(count) => *count,
        }
    }

    pub fn named(&self) -> Option<Vec<MachineId>> {
        if let Self::Named(producers) = self { Some(producers.clone()) } else { None }
    }

    fn part_of(&self, producer: MachineId) -> Option<usize> {
        match self {
            Self::Named(producers) => producers.binary_search(&producer).ok(),
            Self::Ranges(count) => Some(parts::part_of(producer.as_bytes(), *count)),
        }
    }

    /// Each part's digest, given the pages' digests in the order of their producers.
    fn digests(&self, pages: impl Iterator<Item = (MachineId, PartDigest)>) -> Vec<PartDigest> {
        let pages = pages.filter_map(|(producer, digest)| Some((self.part_of(producer)?, digest.0)));
        parts::digests("blindmesh 1 part of a book", self.count(), pages)
    }

    /// The digests that a book would have if it had just these runs, and replaced none by another.
    pub fn digests_of(&self, runs: impl Iterator<Item = (MachineId, Run)>) -> Vec<PartDigest> {
        let mut pages = BTreeMap::<_, Vec<_>>::new();
        runs.for_each(|(producer, run)| pages.entry(producer).or_default().push(run));
        self.digests(
            pages.into_iter().map(|(producer, runs)| (producer, page_digest(producer, runs.into_iter()))),
        )
    }
}

impl Book {
    pub fn of(&self, producer: MachineId) -> &[Verified] {
        self.pages.get(&producer).map_or(&[], |page| &page.announcements)
    }

    /// The positions of a producer that are announced.
    pub fn positions(&self, producer: MachineId) -> RangeSet<u64> {
        self.of(producer).iter().map(|it| it.run().positions()).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Verified> {
        self.pages.values().flat_map(|page| &page.announcements)
    }

    /// About what all of it takes on the wire, or in a file.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn covers(&self, producer: MachineId, run: &Run, roster: &Roster, store: &Store) -> bool {
        let announcements = self.of(producer);
        let replaced = self.pages.get(&producer).into_iter().flat_map(|page| &page.replaced).copied();
        let ends_alike = |it: Run| it.start <= run.start && (it.end, it.tip) == (run.end, run.tip);
        // That needs no look at the store.
        announcements.iter().map(|it| it.run()).chain(replaced).any(ends_alike)
            || announcements.iter().any(|it| it.covers(run, roster, store))
    }

    /// The same, by an announcement whose three signers are still members.
    pub fn is_covered_by_members(
        &self,
        producer: MachineId,
        run: &Run,
        roster: &Roster,
        store: &Store,
    ) -> bool {
        self.of(producer)
            .iter()
            .any(|it| it.spans(run) && it.is_current(roster) && it.covers(run, roster, store))
    }

    /// For each run, an announcement that has its very tip and all its positions. Those need no batch to show that they cover it.
    pub(super) fn matches(&self, producer: MachineId, runs: &[Run]) -> Option<Vec<Verified>> {
        let matching = |run: &Run| {
            self.of(producer)
                .iter()
                .rev()
                .find(|it| it.tip().id == run.tip && it.run().end == run.end && it.spans(run))
        };
        runs.iter().map(|run| matching(run).cloned()).collect()
    }

    /// Whether a producer's page is far from full.
    pub(super) fn has_room_to_spare(&self, producer: MachineId) -> bool {
        bytes_of(self.of(producer)) < ANNOUNCED_BYTES_PER_PRODUCER / 16
    }

    /// Whether to add this one would change nothing. A run that members pledge afresh is worth having, since a
    /// newcomer may not know the keys of archives that left long ago.
    pub(super) fn has(&self, new: &super::Announcement, roster: &Roster, store: &Store) -> bool {
        let is_renewal =
            |old: &Verified| old.run() == new.run() && !old.is_current(roster) && new.is_current(roster);
        !self.of(new.producer()).iter().any(is_renewal)
            && self.covers(new.producer(), &new.run(), roster, store)
    }

    pub(super) fn add(&mut self, new: Verified, roster: &Roster, store: &Store) -> Added {
        if self.has(&new, roster, store) {
            return Added::Known;
        }
        let producer = new.producer();
        let kept = self.of(producer).iter().filter(|old| !new.covers(&old.run(), roster, store));
        let mut announcements = Vec::from_iter(kept.cloned());
        if announcements.iter().any(|old| new.outgrows(&old.run()) || old.outgrows(&new.run())) {
            self.tangled.insert(producer);
        }
        announcements.insert(announcements.partition_point(|old| old.run() < new.run()), new);
        if bytes_of(&announcements) > ANNOUNCED_BYTES_PER_PRODUCER {
            self.overflowed.insert(producer);
            return Added::NoRoom;
        }
        self.set(producer, announcements);
        Added::New
    }

    /// Drops those that the store's batches have since shown to be covered.
    pub(super) fn tidy(&mut self, producer: MachineId, roster: &Roster, store: &Store) {
        let all = self.of(producer);
        let is_covered = |old: &&Verified| {
            all.iter().any(|new| new.run() != old.run() && new.covers(&old.run(), roster, store))
        };
        let kept = Vec::from_iter(all.iter().filter(|old| !is_covered(old)).cloned());
        if kept.len() < all.len() {
            self.set(producer, kept);
        }
    }

    pub(super) fn take_tangled(&mut self) -> BTreeSet<MachineId> {
        std::mem::take(&mut self.tangled)
    }

    pub(super) fn overflowed(&self) -> &BTreeSet<MachineId> {
        &self.overflowed
    }

    /// Only a laptop may do this, since nobody counts on its book.
    pub(super) fn forget(&mut self, producer: MachineId) {
        self.bytes -= bytes_of(self.of(producer));
        self.pages.remove(&producer);
        self.overflowed.remove(&producer);
    }

    /// Drops an announcement that another of this book has been proved to cover.
    pub(super) fn drop_covered(&mut self, producer: MachineId, run: &Run) {
        self.set(producer, self.of(producer).iter().filter(|it| it.run() != *run).cloned().collect());
    }

    /// Whatever a page had, and these lack, must be covered by them.
    fn set(&mut self, producer: MachineId, announcements: Vec<Verified>) {
        self.bytes = self.bytes - bytes_of(self.of(producer)) + bytes_of(&announcements);
        let digest = page_digest(producer, announcements.iter().map(|it| it.run()));
        let (before, mut replaced) =
            self.pages.remove(&producer).map(|page| (page.announcements, page.replaced)).unwrap_or_default();
        let is_gone = |run: &Run| announcements.binary_search_by_key(run, |it| it.run()).is_err();
        replaced.extend(before.iter().map(|it| it.run()).filter(is_gone));
        let replaced = replaced[replaced.len().saturating_sub(REPLACED_RUNS)..].to_vec();
        self.pages.insert(producer, Page { announcements, digest, replaced });
    }

    pub(super) fn digests(&self, parts: &Parts) -> Vec<PartDigest> {
        parts.digests(self.pages_in(parts).map(|(producer, page)| (producer, page.digest)))
    }

    /// The announcements of each part.
    pub(super) fn contents(&self, parts: &Parts) -> Vec<Vec<&Verified>> {
        let mut contents = vec![Vec::new(); parts.count()];
        for (producer, page) in self.pages_in(parts) {
            if let Some(part) = parts.part_of(producer) {
                contents[part].extend(&page.announcements);
            }
        }
        contents
    }

    fn pages_in<'a>(&'a self, parts: &Parts) -> impl Iterator<Item = (MachineId, &'a Page)> {
        let pages: Vec<_> = match parts {
            Parts::Named(producers) => {
                producers.iter().filter_map(|id| self.pages.get_key_value(id)).collect()
            }
            Parts::Ranges(_) => self.pages.iter().collect(),
        };
        pages.into_iter().map(|(&producer, page)| (producer, page))
    }
}

fn bytes_of(announcements: &[Verified]) -> usize {
    announcements.iter().map(|it| it.wire_bytes()).sum()
}

/// Who pledged is left out, so two archives agree even if each has announced the same run.
fn page_digest(producer: MachineId, runs: impl Iterator<Item = Run>) -> PartDigest {
    PartDigest::of("blindmesh 1 page of a book", &runs_as_bytes(producer, runs))
}

pub(super) fn runs_as_bytes(producer: MachineId, runs: impl Iterator<Item = Run>) -> Vec<u8> {
    let mut bytes = producer.as_bytes().to_vec();
    for run in runs {
        bytes.extend(run.start.to_le_bytes());
        bytes.extend(run.end.to_le_bytes());
        bytes.extend(run.tip.as_bytes());
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, Sample, signer};
    use crate::quorum::Announcement;
    use crate::wire::{self, Passes, Pledge};

    #[test]
    fn a_book_that_has_no_batches_does_not_take_back_what_it_has_replaced() {
        let (kit, mut book, sample) =
            (Kit::new(ARCHIVES[4]), Book::default(), Sample::new(GATEWAYS[0], 0, 1));
        let mut all = Vec::<Verified>::new();
        for first in 0..3 {
            let batch = sample.moved(GATEWAYS[0], first, all.last().map(|it| it.tip().id)).batch;
            let passes = Passes(Vec::new());
            let pledges = [0, 1, 2].map(|n| Pledge::sign(&signer(ARCHIVES[n]), batch.id(), &passes, 0));
            let sent = wire::Announcement { head: batch.head().bytes().clone(), passes, pledges };
            let announcement = Announcement::parse(kit.roster.mesh(), sent).unwrap().trust();
            assert_eq!(book.add(announcement.clone(), &kit.roster, &kit.store), Added::New);
            all.push(announcement);
        }
        assert_eq!(book.add(all[0].clone(), &kit.roster, &kit.store), Added::Known);
        assert_eq!(book.iter().count(), 1);
    }
}
