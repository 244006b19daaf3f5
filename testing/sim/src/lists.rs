//! The promise of `quorums`, in a mesh whose list of archives is seldom at rest.
//!
//! There, every archive is admitted before any starts. Here the mesh grows from nothing, and may be one that an earlier
//! release founded. Disks go back to when the list was shorter. Archives are admitted while the earlier ones are cut off,
//! one is forced out alive, and the founder's laptop is put back from before it had admitted any.

use std::collections::BTreeSet;

use blindmesh_roster::{Roster, Trust};
use blindmesh_store::MemDisk;
use blindmesh_sync::quorum::quorum_of;
use fastrand::Rng;

use crate::cast::{self, ADMINS, Cast, Founding};
use crate::quorums::{READER, SECOND, calm};
use crate::shares::Terms;
use crate::world::World;
use crate::{Tally, Violation};

const FOUNDER: usize = 0;
const GATEWAY: usize = READER + 1;

/// Plays one seed.
pub fn run_lists(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let founding = if dice.u8(..3) == 0 { Founding::BeforeLists } else { Founding::Today };
    let cast = Cast { analysts: ADMINS + 1, archives: 0, gateways: 1 };
    let (recovery, mut machines) = cast::found_as(founding, &Terms::default(), cast, &mut dice);
    machines.iter_mut().for_each(|machine| calm(machine, &mut dice));
    let mut backup = Some(machines[FOUNDER].roster.clone()).filter(|_| founding == Founding::Today);
    let mut world = World::among(recovery, machines, dice, verbose);
    world.join_all(SECOND)?;

    let first_size = [1, 2, 3, 3, 3, 3, 4, 5][world.dice.usize(..8)];
    while world.archives().len() < first_size {
        let count = if world.dice.bool() { 1 } else { first_size - world.archives().len() };
        world.admit_archives(count)?;
        world.hand(READER, &world.machines[FOUNDER].roster.clone())?;
        world.settle()?;
    }
    for _ in 0..2 {
        let (size, is_whole) = (world.archives().len(), world.promises.outcast.is_none());
        let (chapter, outcome) = match world.dice.u8(..4) {
            0 if size >= 3 && is_whole => ("after a forced removal", world.force_one_out()),
            1 if size >= 3 && backup.is_some() => {
                ("beside a restored founder", world.found_again(backup.take().expect("it is there")))
            }
            2 if size >= 3 => ("beside old disks", world.relapse()),
            _ if size < 3 => ("after growing apart from under three", world.grow_apart()),
            _ => ("after growing apart", world.grow_apart()),
        };
        outcome.map_err(|violation| match violation {
            Violation::Read(what) => Violation::Read(format!("{chapter}, {what}")),
            other => other,
        })?;
        world.settle()?;
    }
    Ok(world.tally)
}

impl World {
    /// The founder admits them, and each is backed up as it joins, or else never.
    fn admit_archives(&mut self, count: usize) -> Result<Vec<usize>, Violation> {
        let (first, founder) = (self.machines.len(), &self.machines[FOUNDER]);
        let (mut roster, signer) = (founder.roster.clone(), founder.signer.clone());
        self.admit(count, &mut roster, &signer);
        for archive in first..first + count {
            if self.dice.u8(..4) > 0 {
                self.take_image(archive);
            }
        }
        [FOUNDER, GATEWAY].into_iter().try_for_each(|machine| self.hand(machine, &roster))?;
        Ok(Vec::from_iter(first..first + count))
    }

    /// As a courier's file would.
    fn hand(&mut self, machine: usize, roster: &Roster) -> Result<(), Violation> {
        let process = self.process(machine).expect("it runs");
        self.drive(process, |engine, now| engine.add_roster(now, roster).expect("the records are valid"))
    }

    /// Joins all, and waits until reads are certain and a write is announced. Some archives are then backed up afresh.
    fn settle(&mut self) -> Result<(), Violation> {
        self.join_all(2 * SECOND)?;
        let archives = self.archives();
        if archives.len() >= 3 {
            self.run_until(World::check_quorum_is_back)?;
            self.run_until(World::check_writes_are_announced)?;
        }
        for archive in archives {
            if self.dice.u8(..3) == 0 {
                self.take_image(archive);
            }
        }
        Ok(())
    }

    fn check_writes_are_announced(&mut self) -> Result<(), Violation> {
        let before = self.tally.announced;
        self.write_among(&self.archives())?;
        self.join_all(SECOND)?;
        let has_announced = self.tally.announced > before;
        has_announced.then_some(()).ok_or(Violation::Converges("no write is announced".to_owned()))
    }

    /// Two archives of a bare quorum lose their disks. They may first meet one that was forced out, and knows nothing of that.
    fn relapse(&mut self) -> Result<(), Violation> {
        let mut archives = self.archives();
        if self.dice.bool() {
            self.dice.shuffle(&mut archives);
        }
        let (writers, others) = archives.split_at(quorum_of(archives.len()));
        self.write_among(writers)?;
        self.keep_links(|_, _| false)?;
        let forgetful = &writers[..2];
        forgetful.iter().try_for_each(|&archive| self.lose_disk(archive).map(drop))?;
        let outcast = self.promises.outcast.take();
        self.keep_links(|a, b| [a, b].iter().all(|&it| it == forgetful[0] || Some(it) == outcast))?;
        self.redial()?;
        self.run_for(15 * SECOND)?;
        self.promises.outcast = outcast;
        self.read_once_met(&others.iter().chain(forgetful).copied().collect())
    }

    fn force_one_out(&mut self) -> Result<(), Violation> {
        let outcast = *self.archives().last().expect("there are archives");
        self.fault(outcast, "is cut off, and forced out");
        self.promises.outcast = Some(outcast);
        let count = self.dice.usize(1..=3);
        self.admit_archives(count)?;
        self.join_all(2 * SECOND)?;
        let (machine, mut roster) = (self.machines[outcast].id(), self.machines[FOUNDER].roster.clone());
        self.ledger.removed.insert(machine);
        let trust = vec![Trust { machine, tips: [].into() }];
        roster.remove(&self.machines[FOUNDER].signer, trust).expect("an admin may remove");
        self.hand(FOUNDER, &roster)?;
        self.settle()?;
        self.relapse()
    }

    /// New archives start while the old are cut off, but perhaps for one that has lost its disk.
    fn grow_apart(&mut self) -> Result<(), Violation> {
        let (mut old, count) = (BTreeSet::from_iter(self.archives()), self.dice.usize(3..=5));
        let mut new = self.admit_archives(count)?;
        self.keep_links(|_, _| false)?;
        let last = *old.last().expect("there are archives");
        if old.len() >= 3 && self.dice.u8(..4) > 0 {
            self.machines[last].image = None;
            self.lose_disk(last)?;
            new.extend(old.take(&last));
        }
        self.meet(&new)?;
        self.write_among(&new)?;
        self.read_among(&old)?;
        self.read_on_a_new_laptop(&new)
    }

    /// The founder's backup admits a mesh of its own, and only then is shown the true one.
    fn found_again(&mut self, backup: Roster) -> Result<(), Violation> {
        self.fault(FOUNDER, "is put back from before the first archive");
        self.stop(FOUNDER, false)?;
        let lost = std::mem::replace(&mut self.machines[FOUNDER].roster, backup);
        self.machines[FOUNDER].disk = MemDisk::new();
        self.start(FOUNDER);
        let count = self.dice.usize(3..=6);
        let new = self.admit_archives(count)?;
        let side = [&[FOUNDER], &new[..]].concat();
        self.meet(&side)?;
        self.hand(FOUNDER, &lost)?;
        self.meet(&side)?;
        self.read_on_a_new_laptop(&new)
    }

    /// Leaves these machines to themselves, for long enough to change the list if they can.
    fn meet(&mut self, machines: &[usize]) -> Result<(), Violation> {
        self.keep_links(|a, b| machines.contains(&a) && machines.contains(&b))?;
        self.redial()?;
        self.run_for(20 * SECOND)
    }

    fn read_once_met(&mut self, archives: &BTreeSet<usize>) -> Result<(), Violation> {
        self.meet(&Vec::from_iter(archives.iter().copied()))?;
        self.read_among(archives)?;
        self.keep_links(|a, b| (a == READER || archives.contains(&a)) && archives.contains(&b))?;
        self.read(15 * SECOND)
    }

    fn read_on_a_new_laptop(&mut self, archives: &[usize]) -> Result<(), Violation> {
        self.stop(READER, false)?;
        self.machines[READER].roster = self.machines[FOUNDER].roster.clone();
        self.machines[READER].disk = MemDisk::new();
        self.read_once_met(&archives.iter().copied().collect())
    }
}
