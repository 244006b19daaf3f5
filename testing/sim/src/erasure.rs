//! A second kind of run: the same faults, while analysts rewrap and archives erase.
//!
//! No disk may ever lose the last thing that opens a capsule, and in the end none may have a byte of what a
//! removed laptop could open. Archives cannot tell one rewrap from another, so the analysts here are simple.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Request, Role, Roster, Trust};
use blindmesh_seal::{
    Capsule, CapsuleId, GenerationId, MachineId, MachineKey, MeshId, Note, Signer, Subject,
};
use blindmesh_store::{Disk, MemDisk, Run, scan};
use blindmesh_sync::limits::QUERY_CAPSULES;
use blindmesh_sync::{Engine, Query, QueryId, Reply};
use blindmesh_unseal::OpeningKey;
use bytes::Bytes;

use crate::cast::ADMINS;
use crate::network::Process;
use crate::world::World;
use crate::{Tally, Violation};

/// The end of a seal or a rewrap, by which it can be found among a disk's bytes.
type Trace = [u8; 16];

#[derive(Default)]
pub struct Erasure {
    /// Which archive each open query went to.
    asked: BTreeMap<(Process, QueryId), MachineId>,
    /// Every seal and rewrap, and the generation that opens it.
    traces: BTreeMap<Trace, (CapsuleId, Option<GenerationId>)>,
    last_looks: BTreeMap<usize, Look>,
    /// The machines that were stopped with failing fsyncs since their last look. A restart ends that fault.
    pub stopped_failing: BTreeSet<usize>,
    /// Of 256 removals, how many take a laptop too, so that they call for a rewrap.
    laptop_odds: u16,
}

/// From this seed on, every other one has removals that call for no rewrap among those that do.
const FIRST_MIXED: u64 = 5_000_000;

/// Calls for a rewrap, with a laptop that has no machine.
pub fn admit_and_remove_a_laptop(admin: &Signer, roster: &mut Roster) {
    let seed = blake3::keyed_hash(&roster.digest(), admin.id().as_bytes());
    let (key, name) = (MachineKey::from_seed(seed.into()), format!("laptop-{}", &seed.to_hex()[..8]));
    let sealing_key = OpeningKey::from_seed(seed.into()).sealing_key();
    let request = Request::new(&key, Role::Analyst, &name, None, None, Some(sealing_key));
    roster.admit(admin, &[request.expect("a valid request")], false).expect("an admin may admit");
    roster.remove(admin, vec![Trust { machine: key.id(), tips: [].into() }]).expect("an admin may remove");
}

/// What an archive had durably at one moment.
struct Look {
    /// The capsules with something that opens them.
    openable: BTreeSet<CapsuleId>,
    disk: MemDisk,
    /// The runs that it had told others of, by producer. `None` if it was not running.
    claims: Option<BTreeMap<MachineId, Vec<Run>>>,
}

impl Look {
    /// Whether a batch that the archive claimed needs the capsule.
    fn vouches_for(&self, mesh: MeshId, capsule: CapsuleId) -> bool {
        let Some(claims) = &self.claims else { return true };
        let mut is_needed = false;
        let scanned = scan::batches(&self.disk, mesh, |scan::Found { batch, .. }| {
            let is_claimed =
                claims[&batch.producer()].iter().any(|run| run.positions().contains(&batch.first()));
            is_needed |= is_claimed && batch.capsules().any(|id| id == capsule);
            Ok::<_, blindmesh_store::Error>(())
        });
        scanned.expect("a copy can be read");
        is_needed
    }
}

impl Erasure {
    pub fn takes_a_laptop(&self, removed: MachineId) -> bool {
        u16::from(removed.as_bytes()[0]) < self.laptop_odds
    }

    pub fn witness(&mut self, capsule: &Capsule) {
        let trace = capsule.reader_seal().and_then(|seal| seal.last_chunk().copied());
        self.traces.extend(trace.map(|trace| (trace, (capsule.id(), capsule.generation()))));
    }
}

/// Plays one seed with removals, rewraps and a short grace period.
pub fn run_erasure(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut world = World::found(seed, verbose);
    world.erasure.laptop_odds = if seed >= FIRST_MIXED && seed % 2 == 1 { 128 } else { 256 };
    world.shorten_grace()?;
    for _ in 0..world.dice.usize(20..80) {
        world.act_with_rewraps()?;
        let pause_ms = [20, 300, 3_000][world.dice.usize(..3)];
        let pause = Duration::from_millis(world.dice.u64(..pause_ms));
        world.run_for(pause)?;
        world.check_still_openable()?;
    }
    world.heal()?;
    world.run_until(World::check_drained)?;
    world.reform_liar()?;
    world.finish_erasing()?;
    // An old image brings old seals back, and an empty disk must fill without them.
    let archive = world.pick(|machine| machine.role == Role::Archive).expect("there are archives");
    world.replace_disk(archive)?;
    world.finish_erasing()?;
    Ok(world.tally)
}

/// Stands in for a generation's secret, which no archive ever sees.
fn secret_of(generation: GenerationId) -> OpeningKey {
    OpeningKey::from_seed(*generation.as_bytes())
}

/// The capsules that something other than the recovery key opens.
pub fn openable(keys: &scan::Keys) -> BTreeSet<CapsuleId> {
    let opens = |note: &Note, capsule| secret_of(note.generation()).open_rewrap(note, capsule).is_ok();
    let rewrapped = keys.notes.iter().filter_map(|note| match note.subject() {
        Subject::Rewrap { capsule } => keys.capsules.get(&capsule).filter(|it| opens(note, it)),
        Subject::Envelope { .. } => None,
    });
    keys.capsules
        .values()
        .filter(|capsule| capsule.has_reader_seal())
        .chain(rewrapped)
        .map(Capsule::id)
        .collect()
}

impl World {
    pub fn shorten_grace(&mut self) -> Result<(), Violation> {
        for machine in 0..self.machines.len() {
            self.machines[machine].config.retire_after = Duration::from_secs([0, 1, 5][self.dice.usize(..3)]);
            self.stop(machine, false)?;
            self.start(machine);
        }
        Ok(())
    }

    fn act_with_rewraps(&mut self) -> Result<(), Violation> {
        let machine = self.dice.usize(..self.machines.len());
        match self.dice.u8(..100) {
            0..8 => self.remove(machine)?,
            8..14 => self.lose_power_in_a_commit()?,
            _ => self.act()?,
        }
        self.rewrap_where_due()
    }

    /// The power goes a few writes from now, which may be between a rewrap's sync and an erasure.
    fn lose_power_in_a_commit(&mut self) -> Result<(), Violation> {
        let archive = self.pick(|machine| machine.role == Role::Archive).expect("there are archives");
        if self.process(archive).is_none() {
            return Ok(());
        }
        self.fault(archive, "is about to lose power");
        self.machines[archive].disk.halt_after(self.dice.u64(..24));
        self.rewrap_where_due()?;
        self.run_for(Duration::from_secs(2))?;
        self.stop(archive, true)?;
        self.start(archive);
        Ok(())
    }

    /// Every analyst that is awake asks what is due. An admin mints a generation if none is usable.
    pub fn rewrap_where_due(&mut self) -> Result<(), Violation> {
        for analyst in 0..self.machines.len() {
            let machine = &self.machines[analyst];
            let is_awake = machine.role == Role::Analyst && machine.paused_until <= self.now;
            let Some(process) = self.process(analyst).filter(|_| is_awake) else { continue };
            if analyst < ADMINS && machine.roster.current_generation().is_none() {
                self.mint_after(process, |_, _| {})?;
            }
            let mut reports = self.call(process, |engine, _| engine.rewrap_reports());
            reports.retain(|(_, report)| report.to_rewrap > 0);
            if let Some((archive, _)) = self.dice.choice(reports) {
                self.ask(process, archive, Query::Due(None));
            }
            self.carry_out(process)?;
        }
        Ok(())
    }

    fn ask(&mut self, process: Process, archive: MachineId, query: Query) {
        let query = self.call(process, |engine, now| engine.ask(now, archive, query));
        self.erasure.asked.insert((process, query), archive);
    }

    pub fn on_reply(&mut self, process: Process, query: QueryId, reply: Option<Reply>) {
        match self.erasure.asked.remove(&(process, query)).zip(reply) {
            Some((archive, Reply::Due(due))) => due
                .chunks(QUERY_CAPSULES)
                .for_each(|ids| self.ask(process, archive, Query::Capsules(ids.to_vec()))),
            Some((archive, Reply::Capsules(found))) => {
                let rewraps: Vec<_> =
                    found.into_iter().filter_map(|keyed| self.rewrap(process.0, keyed.capsule)).collect();
                self.tally.rewraps += rewraps.len() as u64;
                self.call(process, |engine, _| engine.send_rewraps(archive, &rewraps));
            }
            _ => {}
        }
    }

    fn rewrap(&mut self, analyst: usize, capsule: Bytes) -> Option<Note> {
        let (signer, roster) = (&self.machines[analyst].signer, &self.machines[analyst].roster);
        let generation = roster.member(signer.id()).and(roster.current_generation())?;
        let capsule = Capsule::parse(roster.mesh(), capsule).ok()?;
        let seed = self.recovery.open_capsule(&capsule).ok()?;
        let note = secret_of(generation).rewrap(signer, roster.heads(), generation, &seed);
        self.erasure.traces.insert(*note.payload().last_chunk()?, (capsule.id(), Some(generation)));
        Some(note)
    }

    /// An archive's disk as a power cut would leave it this instant. Seed 0 loses every unsynced write.
    fn after_power_cut(&self, archive: usize, seed: u64) -> (MemDisk, scan::Keys) {
        let disk = MemDisk::new();
        disk.restore(&self.machines[archive].disk.snapshot());
        disk.crash(seed);
        let keys = scan::keys(&disk, self.recovery.mesh_id()).expect("a copy can be read");
        (disk, keys)
    }

    fn check_still_openable(&mut self) -> Result<(), Violation> {
        for archive in 0..self.machines.len() {
            if self.machines[archive].role != Role::Archive || self.ledger.harmed.contains(&archive) {
                continue;
            }
            let [(disk, durable), (_, torn)] =
                [0, self.dice.u64(1..)].map(|seed| self.after_power_cut(archive, seed));
            let look = Look { openable: openable(&durable), disk, claims: self.own_claims(archive) };
            self.check_against_last_look(archive, &look, &durable)?;
            self.check_against_last_look(archive, &look, &torn)?;
            self.erasure.last_looks.insert(archive, look);
            self.erasure.stopped_failing.remove(&archive);
        }
        Ok(())
    }

    fn check_against_last_look(
        &self,
        archive: usize,
        now: &Look,
        keys: &scan::Keys,
    ) -> Result<(), Violation> {
        let Some(last) = self.erasure.last_looks.get(&archive) else { return Ok(()) };
        let machine = &self.machines[archive];
        // A failed fsync takes back all that was never confirmed, even if an earlier one happened to cover it.
        let is_taken_back = |id: CapsuleId| {
            (machine.disk.is_failing_syncs() || self.erasure.stopped_failing.contains(&archive))
                && !keys.capsules.contains_key(&id)
                && ![last, now].iter().any(|look| look.vouches_for(self.recovery.mesh_id(), id))
        };
        match last.openable.difference(&openable(keys)).find(|id| !is_taken_back(**id)) {
            Some(id) => {
                Err(Violation::Replicated(format!("nothing on {} opens {id:?} any more", machine.name)))
            }
            None => Ok(()),
        }
    }

    fn own_claims(&mut self, archive: usize) -> Option<BTreeMap<MachineId, Vec<Run>>> {
        let (process, me) = (self.process(archive)?, self.machines[archive].id());
        let producers: Vec<_> = self.machines.iter().map(|machine| machine.id()).collect();
        Some(self.call(process, |engine, _| {
            producers.into_iter().map(|producer| (producer, engine.claimed(me, producer).to_vec())).collect()
        }))
    }

    pub fn finish_erasing(&mut self) -> Result<(), Violation> {
        self.run_until_converged(|world| {
            world.rewrap_where_due()?;
            world.check_converged()?;
            world.members().into_iter().try_for_each(|machine| world.check_erased(machine))
        })?;
        self.check_still_openable()?;
        self.check_disks()
    }

    fn check_erased(&mut self, archive: usize) -> Result<(), Violation> {
        if self.machines[archive].role != Role::Archive {
            return Ok(());
        }
        let access = self.call((archive, self.machines[archive].life), Engine::status).access;
        let (name, roster) = (&self.machines[archive].name, &self.machines[archive].roster);
        if access.to_rewrap + access.to_erase > 0 {
            return Err(Violation::Revoked(format!("{name} never finishes: {access:?}")));
        }
        let (disk, keys) = self.after_power_cut(archive, 0);
        match self.find_stale_trace(&disk, &keys, roster) {
            Some((path, id)) => Err(Violation::Revoked(format!("{path} on {name} still opens {id:?}"))),
            None => Ok(()),
        }
    }

    /// Searches raw bytes, since a record that the store has forgotten is still there for a thief.
    fn find_stale_trace(
        &self,
        disk: &MemDisk,
        keys: &scan::Keys,
        roster: &Roster,
    ) -> Option<(String, CapsuleId)> {
        let mut stale = self.erasure.traces.clone();
        stale.retain(|_, (id, generation)| {
            keys.capsules.contains_key(id)
                && generation.is_none_or(|it| self.ledger.is_open_to_one_out(it, roster))
        });
        disk.files().into_iter().find_map(|(path, len)| {
            let bytes =
                disk.open(&path).and_then(|file| file.read_at(0, len as usize)).expect("a copy can be read");
            let (id, _) = bytes.windows(size_of::<Trace>()).find_map(|window| stale.get(window))?;
            Some((path, *id))
        })
    }
}
