//! Five followers and one replicated object, under random restarts, lost disks, removals and meetings.

use std::time::Duration;

use blindmesh_roster::{Roster, Trust};
use blindmesh_seal::{Entropy, SeededEntropy};
use blindmesh_store::Shelf;

use crate::Now;
use crate::follower::{Follower, HaveList};
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, Sample, id, signer};
use crate::limits::COPIES;

const ALL: std::ops::Range<usize> = 0..ARCHIVES.len();
/// The first three sign. This one is never removed, and never loses its disk.
const KEEPER: usize = 0;

struct Archive {
    kit: Kit,
    follower: Follower,
}

struct Model<'a> {
    object: &'a Sample,
    archives: Vec<Archive>,
    /// The admin's. An archive hears of it only now and then.
    roster: Roster,
    entropy: SeededEntropy,
}

impl Archive {
    fn start(who: usize, object: Option<&Sample>) -> Self {
        let mut archive = Self { kit: Kit::new(ARCHIVES[who]), follower: Follower::default() };
        archive.follower.start(&mut archive.kit.cx());
        object.into_iter().for_each(|object| archive.take(object));
        archive
    }

    fn has_object(&self) -> bool {
        !self.kit.store.runs(Shelf::Held, id(GATEWAYS[0])).is_empty()
    }

    fn take(&mut self, object: &Sample) {
        if !self.has_object() {
            object.put(&mut self.kit.store);
            self.kit.store.commit().unwrap();
            let held = self.kit.store.runs(Shelf::Held, id(GATEWAYS[0])).to_vec();
            self.follower.on_committed(&mut self.kit.cx(), vec![(id(GATEWAYS[0]), held)]);
        }
    }

    fn learn(&mut self, roster: &Roster) {
        if roster.record_count() > self.kit.roster.record_count() {
            self.kit.roster = roster.clone();
            self.follower.on_roster_changed(&mut self.kit.cx());
        }
    }

    /// Whether a `sync` that began at this time has ended.
    fn has_synced(&mut self, since: Now) -> bool {
        self.follower.has_all_replicated(&mut self.kit.cx(), since)
    }

    fn tick(&mut self) {
        self.follower.on_caught_up();
        self.follower.tick_wholeness(&mut self.kit.cx());
        self.kit.advance(Duration::from_millis(1));
    }
}

impl<'a> Model<'a> {
    /// All are whole, and then three that are cut off sign for the object.
    fn new(object: &'a Sample, seed: u16) -> Self {
        let archives: Vec<_> = ALL.map(|who| Archive::start(who, None)).collect();
        let entropy = SeededEntropy::new(blake3::hash(&seed.to_le_bytes()).into());
        let mut model = Self { object, roster: archives[0].kit.roster.clone(), archives, entropy };
        model.heal();
        model.archives[..COPIES].iter_mut().for_each(|signer| signer.take(object));
        model
    }

    fn below(&mut self, bound: usize) -> usize {
        let mut byte = [0];
        self.entropy.fill(&mut byte);
        usize::from(byte[0]) % bound
    }

    fn members(&self) -> Vec<usize> {
        ALL.filter(|&who| self.roster.member(id(ARCHIVES[who])).is_some()).collect()
    }

    /// One archive has another's heartbeat, and perhaps fetches what that claims.
    fn hear(&mut self, who: usize, other: usize, fetches: bool) {
        let Ok([archive, Archive { kit, follower }]) = self.archives.get_disjoint_mut([who, other]) else {
            return;
        };
        let (other, footing) = (id(ARCHIVES[other]), follower.footing(&kit.roster, &kit.store));
        let list = follower.claims().list_of(other).map(|list| list.changes_since(&HaveList::default()));
        let has_object = list.as_ref().is_some_and(|list| !list.is_empty());
        archive.learn(&kit.roster);
        archive.tick();
        archive.follower.take_claims(&mut archive.kit.cx(), other, list.unwrap_or_default(), true);
        let now = archive.kit.now;
        archive.follower.aim_at(&archive.kit.cx(), other, now, footing, kit.roster.heads());
        if fetches && has_object {
            archive.take(self.object);
        }
        archive.tick();
    }

    /// The keeper is dark for most of the time, and lists are slow to fetch.
    fn step(&mut self) {
        let (who, other) = (self.below(ALL.end), self.below(ALL.end));
        match self.below(32) {
            0 => {
                self.archives[who] =
                    Archive::start(who, self.archives[who].has_object().then_some(self.object))
            }
            1 | 2 if who != KEEPER => self.archives[who] = Archive::start(who, None),
            3 if who != KEEPER && self.members().contains(&who) => {
                let trust = Trust { machine: id(ARCHIVES[who]), tips: [].into() };
                self.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
            }
            4..8 => self.archives[who].learn(&self.roster),
            8..12 if other != KEEPER => self.hear(who, other, true),
            12 if self.below(4) == 0 => self.hear(who, other, true),
            _ if other != KEEPER && !self.archives[other].has_object() || self.below(4) == 0 => {
                self.hear(who, other, false)
            }
            _ => {}
        }
    }

    fn heal(&mut self) {
        let members = self.members();
        members.iter().for_each(|&who| self.archives[who].learn(&self.roster));
        for &who in &members {
            members.iter().for_each(|&other| self.hear(who, other, true));
            self.archives[who].tick();
        }
        assert!(members.iter().all(|&who| self.vouches(who)));
    }

    fn vouches(&self, who: usize) -> bool {
        let Archive { kit, follower } = &self.archives[who];
        follower.is_whole(&kit.roster, &kit.store) && !self.roster.has_lost_archives_since(kit.roster.heads())
    }

    /// Whether a reader could be sure of its answer after hearing only archives that lack the object.
    fn can_mislead(&self) -> bool {
        let members = self.members();
        let lacking =
            members.iter().filter(|&&who| self.vouches(who) && !self.archives[who].has_object()).count();
        lacking > 0 && members.len() - lacking < COPIES
    }
}

#[test]
fn no_mix_of_removed_emptied_and_dark_archives_hides_a_replicated_object() {
    let object = Sample::new(GATEWAYS[0], 0, 10);
    for seed in 0..600 {
        let mut model = Model::new(&object, seed);
        for step in 0..200 {
            model.step();
            assert!(!model.can_mislead(), "seed {seed}, step {step}");
        }
        model.heal();
    }
}

#[test]
fn no_such_mix_lets_an_archives_sync_end_without_a_replicated_object() {
    let (object, mut ended) = (Sample::new(GATEWAYS[0], 0, 10), 0);
    for seed in 0..600 {
        let mut model = Model::new(&object, seed);
        for step in 0..200 {
            for archive in &mut model.archives {
                let has_synced = archive.has_synced(Now::ZERO);
                assert!(!has_synced || archive.has_object(), "seed {seed}, step {step}");
                ended += usize::from(has_synced);
            }
            model.step();
        }
    }
    assert!(ended > 0);
}
