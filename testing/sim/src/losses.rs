//! A producer finds out what the archives have lost, and an outage alone costs it nothing.
//!
//! A gateway or a laptop writes. A third of the archives go dark, the holders first, while the rest restart and one may lie. Nothing
//! may then be sent again, or be called lost. Next every archive is put back from a backup, or the holders are wiped, and a third
//! may stay dark. After a sync, each write that no archive had must be back, or be called lost, or unfound if any archive is dark.
//! No other may be, and a kill forgets none of that.
//!
//! [`run_proofs`] also puts the producer's card back first, so that its log forks, and has some of a write's holders lose their
//! disks while the others are dark.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{ObjectId, Priority};
use blindmesh_store::{Disk, MemDisk};
use blindmesh_sync::{Confirmed, Lack};
use fastrand::Rng;

use crate::cast::{self, Cast};
use crate::liar::{Liar, Lie};
use crate::shares::Terms;
use crate::world::World;
use crate::{Tally, Violation, quorums};

const SECOND: Duration = Duration::from_secs(1);

struct Story {
    world: World,
    producer: usize,
    archives: Vec<usize>,
    /// Each with its position.
    writes: Vec<(ObjectId, u64)>,
    is_forked: bool,
}

/// Plays one seed.
pub fn run_losses(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut story = begin(seed, verbose)?;
    story.archives.iter().for_each(|&archive| story.world.take_image(archive));
    story.write()?;
    // Each start of its producer would cost the next loss its keys, so half of the seeds have none.
    let has_restarted = story.world.dice.bool();
    story.outage(has_restarted)?;
    story.loss(has_restarted)?;
    Ok(story.world.tally)
}

/// Plays one seed with a card that is put back, or with a write that is stranded.
pub fn run_proofs(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut story = begin(seed, verbose)?;
    if story.archives.len() >= 9 && story.world.dice.bool() {
        story.strand()?;
    } else if story.archives.len() >= 7 && story.world.dice.bool() {
        story.wipe_beside_a_dark_holder()?;
    } else {
        story.fork()?;
        story.archives.iter().for_each(|&archive| story.world.take_image(archive));
        story.write()?;
        story.world.stop(story.producer, false)?;
        story.world.start(story.producer);
        story.loss(true)?;
    }
    Ok(story.world.tally)
}

fn begin(seed: u64, verbose: bool) -> Result<Story, Violation> {
    let mut dice = Rng::with_seed(seed);
    let count = if seed % 20 == 19 { 30 } else { [3, 5, 7, 9, 12][dice.usize(..5)] };
    let terms = if dice.bool() { Terms::draw(count, &mut dice) } else { Terms::default() };
    let (recovery, mut machines) =
        cast::found_on(&terms, Cast { analysts: 1, archives: count, gateways: 1 }, &mut dice);
    for machine in &mut machines {
        quorums::calm(machine, &mut dice);
        machine.use_priorities();
    }
    let of = |role| Vec::from_iter((0..machines.len()).filter(|&it| machines[it].role == role));
    let (producer, archives) =
        (of(if dice.u8(..3) == 0 { Role::Analyst } else { Role::Gateway })[0], of(Role::Archive));
    let mut story = Story {
        world: World::among(recovery, machines, dice, verbose),
        producer,
        archives,
        writes: Vec::new(),
        is_forked: false,
    };
    story.world.join_all(20 * SECOND)?;
    story.write()?;
    Ok(story)
}

impl Story {
    fn save(&mut self) -> Result<(), Violation> {
        let Self { world, producer, writes, .. } = self;
        for _ in 0..world.dice.u8(1..6) {
            let ends = |world: &World| {
                let outboxes = world.machines[*producer].node.as_ref().and_then(|it| it.outboxes.clone());
                Priority::ALL.map(|log| outboxes.as_ref()?.get(log).map(|outbox| outbox.end()))
            };
            let (before, plaintext) = (ends(world), vec![world.dice.u8(..); world.dice.usize(1..3000)]);
            let saved = world.machines[*producer].save(std::slice::from_ref(&plaintext), &mut world.dice);
            let id = saved.expect("its disk is sound")[0];
            let end = ends(world).into_iter().zip(before).find_map(|(now, then)| now.filter(|_| now != then));
            writes.push((id, end.expect("one log has grown") - 1));
            world.ledger.save(id, *producer, &plaintext, world.now);
            world.tally.objects += 1;
            world.drive(world.process(*producer).expect("it runs"), |engine, now| engine.saved(now))?;
        }
        Ok(())
    }

    fn write(&mut self) -> Result<(), Violation> {
        self.save()?;
        let confirmed = self.sync()?;
        if !self.writes.iter().all(|&(_, at)| confirmed.covers(at..at + 1)) {
            return Err(Violation::Converges(format!("some writes are not confirmed: {confirmed:?}")));
        }
        self.world.run_for(20 * SECOND)
    }

    /// The writes that follow have the positions of others, which the archives keep.
    fn fork(&mut self) -> Result<(), Violation> {
        let (producer, kept) = (self.producer, self.writes.clone());
        self.world.stop(producer, false)?;
        self.world.take_image(producer);
        self.world.start(producer);
        self.write()?;
        self.write()?;
        self.world.replace_disk(producer)?;
        (self.writes, self.is_forked) = (kept, true);
        self.sync()?;
        self.world.run_for(20 * SECOND)
    }

    /// Three archives sign while they are cut off. One of them then loses its disk, and the other two are only dark.
    fn strand(&mut self) -> Result<(), Violation> {
        let (producer, mut archives, first) = (self.producer, self.archives.clone(), self.writes.len());
        self.world.dice.shuffle(&mut archives);
        let is_inside = |it| it == producer || archives[..3].contains(&it);
        self.world.keep_links(|a, b| is_inside(a) == is_inside(b))?;
        self.save()?;
        self.world.run_for(200 * SECOND)?;
        let sent = self.confirmed();
        let stranded = self.writes[first..]
            .iter()
            .filter(|(_, at)| sent.lack_of(*at..at + 1) == Some(Lack::Unannounced));
        let stranded = Vec::from_iter(stranded.copied());
        [producer].iter().chain(&archives[..3]).try_for_each(|&it| self.world.stop(it, false))?;
        self.world.ledger.harmed.insert(archives[0]);
        self.world.machines[archives[0]].disk = MemDisk::new();
        self.world.keep_links(|_, _| true)?;
        [producer, archives[0]].into_iter().for_each(|it| self.world.start(it));
        self.world.run_for(60 * SECOND)?;
        let confirmed = self.sync()?;
        for write @ &(_, at) in &stranded {
            // Its keys may be with earlier writes, and then the copy that is sent again will do.
            let is_in_reach = self.holders_of_any(&[*write]).iter().any(|it| !archives[1..3].contains(it));
            if confirmed.lack_of(at..at + 1) != (!is_in_reach).then_some(Lack::Unfound) {
                return Err(Violation::Slander(format!("two dark archives have {at}, and {confirmed:?}")));
            }
        }
        self.world.tally.proved_losses += stranded.len() as u64;
        self.expect_to_outlast_a_kill(&confirmed)?;
        self.world.join_all(60 * SECOND)?;
        self.write()
    }

    /// One holder is dark, and the others lose their disks. The producer must not leave its write to that one.
    fn wipe_beside_a_dark_holder(&mut self) -> Result<(), Violation> {
        let write @ (_, at) = self.writes[self.writes.len() - 1];
        let holders = Vec::from_iter(self.holders_of_any(&[write]));
        if 3 * holders.len() > self.archives.len() {
            return Ok(());
        }
        holders.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        for &archive in &holders[1..] {
            self.world.ledger.harmed.insert(archive);
            self.world.machines[archive].disk = MemDisk::new();
            self.world.start(archive);
        }
        self.world.run_for(60 * SECOND)?;
        let (confirmed, is_back) = (self.sync()?, self.holders_of_any(&[write]).len() > 1);
        if confirmed.lack_of(at..at + 1) != (!is_back).then_some(Lack::Unfound) {
            return Err(Violation::Saved(format!("only a dark archive had {at}, and {confirmed:?}")));
        }
        self.world.tally.proved_losses += u64::from(!is_back);
        self.expect_to_outlast_a_kill(&confirmed)
    }

    /// With no archive to ask, a start must know all that the last process knew.
    fn expect_to_outlast_a_kill(&mut self, before: &Confirmed) -> Result<(), Violation> {
        let producer = self.producer;
        self.world.run_for(SECOND)?;
        self.world.keep_links(|a, b| a != producer && b != producer)?;
        self.world.stop(producer, false)?;
        self.world.start(producer);
        let after = self.confirmed();
        match self.writes.iter().find(|(_, at)| after.lack_of(*at..at + 1) < before.lack_of(*at..at + 1)) {
            Some((_, at)) => {
                Err(Violation::Saved(format!("a kill has made {after:?} of {before:?}, at {at}")))
            }
            None => Ok(()),
        }
    }

    fn outage(&mut self, restarts_producer: bool) -> Result<(), Violation> {
        let (holders, mut archives) = (self.holders_of_any(&self.writes), self.archives.clone());
        self.world.dice.shuffle(&mut archives);
        archives.sort_by_key(|it| !holders.contains(it));
        let (dark, rest) = archives.split_at(archives.len() / 3);
        self.world.fault(self.producer, format_args!("== loses sight of {dark:?}"));
        dark.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        let restarts_archives = self.world.dice.bool();
        for &machine in
            rest.iter().filter(|_| restarts_archives).chain(restarts_producer.then_some(&self.producer))
        {
            self.world.stop(machine, false)?;
            self.world.start(machine);
        }
        if rest.len() > 3 && self.world.dice.bool() {
            self.world.liar = Some(Liar::telling(rest[0], Lie::InventsLosses));
        }
        for _ in 0..2 {
            let pause = SECOND * self.world.dice.u32(2..40);
            self.world.run_for(pause)?;
            let confirmed = self.sync()?;
            let resent = self.world.tally.resent_bytes;
            if resent > 0
                || self.writes.iter().any(|&(_, at)| confirmed.lack_of(at..at + 1) >= Some(Lack::Unfound))
            {
                return Err(Violation::Slander(format!(
                    "an outage cost {resent} bytes, and left {confirmed:?}"
                )));
            }
            if confirmed.is_in_doubt() {
                return Err(Violation::Converges(
                    "with a third dark, nobody can tell what is lost".to_owned(),
                ));
            }
        }
        self.world.reform_liar()?;
        self.world.join_all(30 * SECOND)
    }

    fn loss(&mut self, has_restarted: bool) -> Result<(), Violation> {
        let holders = self.holders_of_any(&self.writes[self.writes.len() - 1..]);
        let is_rollback = 3 * holders.len() > self.archives.len() || self.world.dice.bool();
        let struck = if is_rollback { self.archives.clone() } else { Vec::from_iter(holders) };
        struck.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        for &archive in &struck {
            self.world.ledger.harmed.insert(archive);
            let machine = &mut self.world.machines[archive];
            machine.disk = MemDisk::new();
            machine.image.iter().filter(|_| is_rollback).for_each(|(image, ..)| machine.disk.restore(image));
            self.world.fault(archive, format_args!("is put back from its backup: {is_rollback}"));
            self.world.start(archive);
        }
        // If an announcement is left, one of its holders that is dark may still have the write.
        let mut dark =
            Vec::from_iter(self.archives.iter().copied().filter(|it| is_rollback || !struck.contains(it)));
        self.world.dice.shuffle(&mut dark);
        // Where all have just restarted, a small mesh makes no certain read unless all are up.
        let most_dark = if self.archives.len() < 7 { 0 } else { self.archives.len() / 3 };
        dark.truncate(self.world.dice.usize(..=if is_rollback { most_dark } else { 1 }));
        self.world.fault(self.producer, format_args!("== is left without {dark:?}"));
        dark.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        // With no copy of a fork's lost side, nobody can tell how far back it goes.
        let has_copies = !has_restarted || self.is_forked || self.world.dice.bool();
        if !has_copies {
            self.drop_copies()?;
        }
        let gone =
            Vec::from_iter(self.writes.iter().filter(|&it| self.holders_of_any(&[*it]).is_empty()).copied());
        self.world.run_for(30 * SECOND)?;
        let confirmed = self.sync()?;
        // A running gateway keeps the seals of each log's last batch, and no others.
        let keeps_seals = !has_restarted && self.world.machines[self.producer].role == Role::Gateway;
        let sealed = self.world.under_last_capsules(self.producer);
        assert!(!keeps_seals || sealed.contains(&self.writes[self.writes.len() - 1].0));
        for write @ &(id, at) in &self.writes {
            let has_keys = keeps_seals && sealed.contains(&id);
            let (lack, is_gone, copies) =
                (confirmed.lack_of(at..at + 1), gone.contains(write), self.holders_of_any(&[*write]).len());
            let is_listed =
                self.archives.iter().any(|&archive| self.world.objects_on(archive, false).contains(&write.0));
            let is_beyond_mending = is_gone && !has_keys && copies == 0 && (is_listed || !has_copies);
            let is_only_on_the_dark = self.holders_of_any(&[*write]).iter().all(|it| dark.contains(it));
            let is_right = match lack {
                Some(Lack::Lost) => is_beyond_mending && dark.is_empty() && confirmed.has_untold_loss(),
                Some(Lack::Unfound) => {
                    (is_beyond_mending || !is_gone && is_only_on_the_dark)
                        && confirmed.unfound_without().is_some_and(|named| named.len() == dark.len())
                }
                None => !is_only_on_the_dark,
                Some(Lack::Missing) => !is_gone && is_only_on_the_dark,
                Some(_) => false,
            };
            if !is_right {
                return Err(Violation::Saved(format!(
                    "{at} (gone: {is_gone}) has {copies} copies, and {confirmed:?}"
                )));
            }
            self.world.tally.proved_losses += u64::from(lack >= Some(Lack::Unfound));
        }
        self.expect_to_outlast_a_kill(&confirmed)
    }

    /// As its disk budget would.
    fn drop_copies(&mut self) -> Result<(), Violation> {
        self.world.stop(self.producer, false)?;
        let disk = self.world.machines[self.producer].disk.clone();
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with("segments/")) {
            disk.remove(&path).expect("its disk is sound");
        }
        self.world.start(self.producer);
        Ok(())
    }

    /// As the command does it.
    fn sync(&mut self) -> Result<Confirmed, Violation> {
        let (producer, deadline) = (self.producer, self.world.now + 120 * SECOND);
        let process = self.world.process(producer).expect("it runs");
        self.world.nudge(producer)?;
        for _ in 0..2 {
            self.world.ledger.announced.remove(&producer);
            self.world.drive(process, |engine, now| _ = engine.await_announced(now))?;
            while !self.world.has_synced(producer) || !self.world.ledger.announced.contains_key(&producer) {
                if self.world.now > deadline {
                    return Err(Violation::Converges("a sync never ends".to_owned()));
                }
                self.world.run_for(SECOND / 10)?;
            }
        }
        Ok(self.confirmed())
    }

    fn confirmed(&mut self) -> Confirmed {
        let process = self.world.process(self.producer).expect("it runs");
        self.world.call(process, |engine, _| engine.confirmed())
    }

    /// The archives whose disks have the bytes and the keys, whether or not they run.
    fn holders_of_any(&self, writes: &[(ObjectId, u64)]) -> BTreeSet<usize> {
        let has_any = |&archive: &usize| {
            let held = self.world.objects_on(archive, true);
            writes.iter().any(|(id, _)| held.contains(id))
        };
        self.archives.iter().copied().filter(has_any).collect()
    }
}
