//! Whenever a gateway first calls a write confirmed, a new reader with any quorum could read it.
//!
//! So a quorum has its announcement, and its bytes and those of its bases are intact on some archive. The gateway writes files
//! and deltas at every priority, on either side of a split, and is killed at any moment. Bases rot unnoticed, on every
//! archive or on all but one, and a third of the archives go dark. A base that had rotted must be intact on three again.
//!
//! Each seed is played twice. The second time, the real reader also reads each write and its bases as soon as it is confirmed.

use std::time::Duration;

use blindmesh_reader::{Doubts, Error, Target};
use blindmesh_roster::Role;
use blindmesh_seal::{Awaited, BaseRef, ObjectId, Priority};
use blindmesh_store::{Disk, MemDisk};
use blindmesh_sync::Lack;
use blindmesh_sync::quorum::quorum_of;
use fastrand::Rng;

use crate::cast::{self, Cast};
use crate::reads::Readings;
use crate::shares::Terms;
use crate::world::World;
use crate::{Tally, Violation, quorums};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);
const READER: usize = 0;
const PLAINTEXT: [u8; 40] = [7; 40];

struct Write {
    id: ObjectId,
    position: u64,
    ciphertext: Vec<u8>,
    /// Earlier writes, by their places in the list.
    bases: Vec<usize>,
    /// Whether copies of it have been made to rot.
    has_rotted: bool,
    is_confirmed: bool,
}

struct Story {
    world: World,
    gateway: usize,
    archives: Vec<usize>,
    writes: Vec<Write>,
    /// The archives that the gateway reaches. The others reach only each other.
    side: Vec<usize>,
}

/// Plays one seed.
pub fn run_confirming(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let tally = play(seed, verbose, false)?;
    Ok(Tally { user_reads: play(seed, verbose, true)?.user_reads, ..tally })
}

fn play(seed: u64, verbose: bool, has_reader: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let count = [4, 7, 9][dice.usize(..3)];
    let terms = if dice.bool() { Terms::draw(count, &mut dice) } else { Terms::default() };
    let (recovery, mut machines) =
        cast::found_on(&terms, Cast { analysts: 1, archives: count, gateways: 1 }, &mut dice);
    for machine in &mut machines {
        quorums::calm(machine, &mut dice);
        machine.use_priorities();
    }
    let of = |role| Vec::from_iter((0..machines.len()).filter(|&it| machines[it].role == role));
    let (gateway, archives) = (of(Role::Gateway)[0], of(Role::Archive));
    let readings = has_reader.then(|| Readings::grant(&machines, READER, &mut dice));
    let mut story = Story {
        side: archives.clone(),
        world: World::among(recovery, machines, dice, verbose),
        gateway,
        archives,
        writes: Vec::new(),
    };
    story.world.readings = readings;
    for _ in 0..4 {
        story.settle()?;
        if story.world.dice.bool() { story.split()? } else { story.rot_a_base(false)? }
    }
    story.settle()?;
    story.rot_a_base(true)?;
    story.settle()?;
    story.darken_a_third()?;
    story.settle()?;
    Ok(story.world.tally)
}

impl Story {
    /// With all joined, each write is confirmed in the end, unless it is an orphan.
    fn settle(&mut self) -> Result<(), Violation> {
        self.side = self.archives.clone();
        self.world.join_all(4 * SECOND)?;
        self.save(None)?;
        for _ in 0..20 {
            self.wait()?;
            let confirmed = self.confirmed();
            let is_orphan =
                |it: &Write| confirmed.lack_of(it.position..it.position + 1) == Some(Lack::Orphaned);
            // An archive calls all gone that lies between two losses.
            let is_among_losses =
                |it: &Write| confirmed.lack_of(it.position..it.position + 1) == Some(Lack::Lost);
            if self.writes.iter().all(|it| it.is_confirmed || is_orphan(it) || is_among_losses(it)) {
                return Ok(());
            }
        }
        Err(Violation::Converges(format!("some writes are never confirmed: {:?}", self.confirmed())))
    }

    fn split(&mut self) -> Result<(), Violation> {
        let (gateway, mut archives) = (self.gateway, self.archives.clone());
        self.world.dice.shuffle(&mut archives);
        let (few, rest) = archives.split_at(3);
        for side in [few, rest] {
            self.world.fault(gateway, format_args!("== writes among {side:?}"));
            self.side = side.to_vec();
            let is_inside = |it| it == gateway || side.contains(&it);
            self.world.keep_links(|a, b| is_inside(a) == is_inside(b))?;
            for _ in 0..self.world.dice.u8(1..=4) {
                let base = self.world.dice.bool().then(|| self.world.dice.usize(..self.writes.len()));
                self.save(base)?;
            }
            let time = [150, 600, 15_000, 15_000][self.world.dice.usize(..4)];
            let time = Duration::from_millis(self.world.dice.u64(time / 2..time));
            self.run_while(time, |_| true)?;
            if side == rest {
                self.perhaps_kill()?;
            }
        }
        self.wait()
    }

    /// The keepers may be among them, so that others must fetch the base. While one holder is left, the delta is confirmed.
    fn darken_a_third(&mut self) -> Result<(), Violation> {
        let (base, mut lit) = (self.writes.len() - 1, self.archives.clone());
        self.world.dice.shuffle(&mut lit);
        lit.sort_by_cached_key(|&it| !self.has_intact(it, base));
        let dark = Vec::from_iter(lit.drain(..lit.len() / 3));
        self.world.fault(self.gateway, format_args!("== writes while {dark:?} are dark"));
        let is_readable = lit.iter().any(|&it| self.has_intact(it, base));
        self.side = lit;
        self.world.keep_links(|a, b| !dark.contains(&a) && !dark.contains(&b))?;
        self.save(Some(base))?;
        let position = self.writes[base + 1].position;
        let lack = |it: &Self| it.confirmed().lack_of(position..position + 1);
        self.run_while(120 * SECOND, |it| lack(it) == Some(Lack::Unsent))?;
        match lack(self) {
            Some(Lack::Unsent) => Err(Violation::Converges(format!("{position} gets no receipts"))),
            Some(Lack::Orphaned) if is_readable => {
                Err(Violation::Converges(format!("{position} is an orphan for nothing")))
            }
            _ => Ok(()),
        }
    }

    fn has_intact(&self, archive: usize, write: usize) -> bool {
        !places_of(&self.writes[write].ciphertext, &self.world.machines[archive].disk).is_empty()
    }

    fn rot_a_base(&mut self, spares_one: bool) -> Result<(), Violation> {
        // It is the whole file that was saved last, so no delta has rested on it yet.
        let base = self.writes.len() - 1;
        let is_lost = self.world.dice.bool();
        let spared = self.archives.iter().copied().find(|&it| spares_one && self.has_intact(it, base));
        self.world.fault(
            self.gateway,
            format_args!("== has a base rot on every archive but {spared:?}, and here too: {is_lost}"),
        );
        self.writes[base].has_rotted = true;
        for &machine in
            self.archives.iter().filter(|&&it| Some(it) != spared).chain(is_lost.then_some(&self.gateway))
        {
            let disk = &self.world.machines[machine].disk;
            for (path, offset) in places_of(&self.writes[base].ciphertext, disk) {
                disk.flip_bit(&path, 8 * offset);
            }
        }
        self.save(Some(base))?;
        let time = Duration::from_millis(self.world.dice.u64(..3_000));
        self.run_while(time, |_| true)?;
        self.perhaps_kill()?;
        self.wait()?;
        let delta = self.writes.last().expect("it has just been saved");
        self.world.tally.mended_bases += u64::from(delta.is_confirmed && !delta.bases.is_empty());
        Ok(())
    }

    fn perhaps_kill(&mut self) -> Result<(), Violation> {
        if self.world.dice.u8(..3) > 0 {
            let is_power_cut = self.world.dice.bool();
            self.world.fault(self.gateway, format_args!("is killed; it loses power: {is_power_cut}"));
            self.world.stop(self.gateway, is_power_cut)?;
            self.world.start(self.gateway);
        }
        Ok(())
    }

    /// Saves a delta of an earlier write as the node would, or else a whole file.
    fn save(&mut self, base: Option<usize>) -> Result<(), Violation> {
        let Self { world, gateway, writes, .. } = self;
        let mut bases = base.map(|base| [&writes[base].bases[..], &[base]].concat()).unwrap_or_default();
        let (priority, mut saved) = (Priority::ALL[world.dice.usize(..Priority::ALL.len())], None);
        let outcome = world.machines[*gateway].seal_and_write(
            &[PLAINTEXT.to_vec()],
            &mut world.dice,
            |outboxes, capsule, objects, entropy| {
                let outbox_of = |position| outboxes.at(position).expect("it was saved there");
                let is_unsent = |&position: &u64| position >= outbox_of(position).cursor().position;
                let is_secured = |at: &u64| {
                    if is_unsent(at) {
                        outbox_of(*at).keep_twice(*at).is_ok()
                    } else {
                        outbox_of(*at).has_copy(*at)
                    }
                };
                if !bases.iter().all(|&base| is_secured(&writes[base].position)) {
                    bases.clear();
                }
                let positions =
                    Vec::from_iter(bases.iter().map(|&it| BaseRef::new(writes[it].position, writes[it].id)));
                let first_unsent = positions.iter().map(|it| it.position).find(is_unsent);
                let mut object = objects.into_iter().next().expect("one was sealed");
                object.awaits = (!bases.is_empty()).then_some(Awaited { bases: positions, first_unsent });
                let ciphertext = object.body.inline().to_vec();
                let group = vec![(first_unsent.map_or(priority, Priority::at), object)];
                saved = outboxes.save(capsule, group, entropy, || ()).remove(0).ok().zip(Some(ciphertext));
                Ok(())
            },
        );
        let (ids, (position, ciphertext)) = outcome.ok().zip(saved).expect("its card is sound");
        world.tell(*gateway, format_args!("saves {position} on the writes {bases:?}"));
        world.tally.objects += 1;
        writes.push(Write {
            id: ids[0],
            position,
            ciphertext,
            bases,
            has_rotted: false,
            is_confirmed: false,
        });
        world.drive(world.process(*gateway).expect("it runs"), |engine, now| {
            engine.saved(now);
            engine.replicate(now);
        })
    }

    fn wait(&mut self) -> Result<(), Violation> {
        self.world.ledger.announced.remove(&self.gateway);
        self.world.drive(self.world.process(self.gateway).expect("it runs"), |engine, now| {
            engine.replicate(now);
            engine.await_announced(now);
        })?;
        self.run_while(30 * SECOND, |it| !it.world.ledger.announced.contains_key(&it.gateway))
    }

    fn run_while(&mut self, most: Duration, goes_on: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.world.now + most;
        self.check()?;
        while self.world.now < deadline && goes_on(self) {
            self.world.run_for(STEP.min(deadline - self.world.now))?;
            self.check()?;
        }
        Ok(())
    }

    fn confirmed(&self) -> blindmesh_sync::Confirmed {
        self.world.machines[self.gateway].node.as_ref().expect("it runs").engine.confirmed()
    }

    fn check(&mut self) -> Result<(), Violation> {
        let confirmed = self.confirmed();
        for index in 0..self.writes.len() {
            let Write { position, is_confirmed, .. } = self.writes[index];
            if !is_confirmed && confirmed.covers(position..position + 1) {
                self.check_readable(index)?;
                if self.world.readings.is_some() {
                    self.read(index)?;
                }
                self.writes[index].is_confirmed = true;
                self.world.tally.announced += 1;
            }
        }
        Ok(())
    }

    /// A laptop with an empty disk reads a write and its bases, while a third of the archives are out of its reach. It may be
    /// refused what those hold, but never told that there is no such thing. With all in reach it must get the bytes.
    fn read(&mut self, index: usize) -> Result<(), Violation> {
        let mut dark = self.archives.clone();
        self.world.dice.shuffle(&mut dark);
        dark.truncate(dark.len() / 3);
        self.start_reader(&dark)?;
        for needed in [&[index], &self.writes[index].bases[..]].concat() {
            let (Write { id, position, .. }, mut doubts) = (&self.writes[needed], Doubts::default());
            let (target, position) = (Target::Id(*id), *position);
            loop {
                let process = self.world.process(READER).expect("it runs");
                match self.world.read_anew(process, &target, &mut doubts)? {
                    Ok((_, bytes)) if bytes == PLAINTEXT => break,
                    Err(refusal) if !dark.is_empty() && is_unsure(&refusal) => {
                        dark.clear();
                        self.start_reader(&dark)?;
                    }
                    read => {
                        return Err(Violation::Read(format!(
                            "{position} is confirmed, and reads as {read:?}"
                        )));
                    }
                }
            }
            self.world.tally.user_reads += 1;
        }
        Ok(())
    }

    fn start_reader(&mut self, dark: &[usize]) -> Result<(), Violation> {
        let Self { world, gateway, side, .. } = self;
        world.stop(READER, false)?;
        world.machines[READER].disk = MemDisk::new();
        let is_inside = |it| it == *gateway || side.contains(&it);
        world
            .keep_links(|a, b| if a == READER { !dark.contains(&b) } else { is_inside(a) == is_inside(b) })?;
        world.start(READER);
        Ok(())
    }

    fn check_readable(&self, index: usize) -> Result<(), Violation> {
        let (Write { position, bases, .. }, producer) =
            (&self.writes[index], self.world.machines[self.gateway].id());
        let archives = || self.archives.iter().map(|&archive| &self.world.machines[archive]);
        let books = archives().flat_map(|it| &it.node).map(|node| node.engine.announced(producer));
        let knowing =
            books.filter(|book| book.iter().any(|it| it.run.positions().contains(position))).count();
        if knowing < quorum_of(self.archives.len()) {
            return Err(Violation::Read(format!(
                "{position} is confirmed, and only {knowing} have its announcement"
            )));
        }
        for &needed in bases.iter().chain([&index]) {
            let due = if self.writes[needed].has_rotted { 3 } else { 1 };
            let intact = self.archives.iter().filter(|&&it| self.has_intact(it, needed)).take(due).count();
            if intact < due {
                return Err(Violation::Read(format!(
                    "{position} is confirmed, and only {intact} have {} intact",
                    self.writes[needed].position
                )));
            }
        }
        Ok(())
    }
}

fn is_unsure(refusal: &Error) -> bool {
    refusal.is_lack() || matches!(refusal, Error::NotFound { doubts, .. } if !doubts.is_empty())
}

/// Where a store has these bytes.
fn places_of(ciphertext: &[u8], disk: &MemDisk) -> Vec<(String, u64)> {
    // Reading the disk itself would count as a wait of its engine's.
    let copy = MemDisk::new();
    copy.restore(&disk.snapshot());
    let mut places = Vec::new();
    for (path, len) in copy.files().into_iter().filter(|(path, _)| path.starts_with("segments/")) {
        let bytes =
            copy.open(&path).and_then(|file| file.read_at(0, len as usize)).expect("the copy is sound");
        let offsets = (0..).zip(bytes.windows(ciphertext.len())).filter(|(_, it)| *it == ciphertext);
        places.extend(offsets.map(|(offset, _)| (path.clone(), offset)));
    }
    places
}
