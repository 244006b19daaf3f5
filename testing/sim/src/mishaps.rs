//! Mishaps of a gateway's outbox that take too many steps for chance to find. Each once lost the saves that came after it.
//!
//! Whatever is saved after one must be replicated, and nothing may be deleted before it is.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, Capsule, Domain};
use blindmesh_store::outbox::Saved;
use blindmesh_store::{Disk, Error, MemDisk, Outbox, Result as StoreResult, scan};
use blindmesh_sync::{Engine, Receipt};

use crate::network::Process;
use crate::world::World;
use crate::{Tally, Violation};

/// Both copies of a log's first capsule lie within this.
const CAPSULE_COPIES_BYTES: u64 = 12 << 10;

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_mishaps(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut world = World::found(seed, verbose);
    let gateway = world.pick(|machine| machine.role == Role::Gateway).expect("every cast has one");
    let mut scene = Scene { world, gateway };
    scene.cut_link();
    match seed % 3 {
        0 => scene.spoil_a_capsule(),
        1 => scene.tear_a_first_write()?,
        _ => scene.bring_receipts_for_held_rows()?,
    }
    for _ in 0..scene.world.dice.usize(1..4) {
        scene.save_for_good(save)?;
    }
    // A start is when the outbox clears all that lies behind its cursor.
    scene.world.stop(gateway, false)?;
    scene.world.heal()?;
    scene.world.run_until(World::check_all_replicated)?;
    Ok(scene.world.tally)
}

struct Scene {
    world: World,
    gateway: usize,
}

fn save(outbox: &Outbox, capsule: &Capsule, objects: &[Saved]) -> StoreResult<()> {
    outbox.save(capsule, objects).map(drop)
}

fn hold(outbox: &Outbox, capsule: &Capsule, objects: &[Saved]) -> StoreResult<()> {
    outbox.hold(capsule, objects).map(drop)
}

/// As the watcher does, it lets rows go as they are if they cannot be replaced.
fn gather(outbox: &Outbox, capsule: &Capsule, objects: &[Saved]) -> StoreResult<()> {
    outbox.replace_held(outbox.held(), capsule, objects).inspect_err(|_| outbox.let_go())
}

type Write = fn(&Outbox, &Capsule, &[Saved]) -> StoreResult<()>;

impl Scene {
    fn spoil_a_capsule(&mut self) {
        self.save_in_passing(1, save);
        self.world.fault(self.gateway, "has the start of its log zeroed");
        let log = self.log();
        let len = log.size().expect("it reads").min(CAPSULE_COPIES_BYTES);
        log.write_at(0, &[&vec![0; len as usize]]).expect("it writes");
    }

    fn tear_a_first_write(&mut self) -> Result<(), Violation> {
        self.save_for_good(save)?;
        self.world.fault(self.gateway, "is killed in a log's first write");
        let cursor = self.world.machines[self.gateway].disk.open("outbox/cursor").expect("it has one");
        let notes = cursor.read_at(0, cursor.size().expect("it reads") as usize).expect("it reads");
        self.save_in_passing(1, hold);
        self.world.stop(self.gateway, false)?;
        // The save had not come as far as its object, nor as its note.
        self.log().truncate(self.world.dice.u64(3_000..6_000)).expect("it writes");
        cursor.write_at(0, &[&notes]).expect("it writes");
        self.world.start(self.gateway);
        self.save_for_good(hold)?;
        // The cursor comes to that log while its row is still held.
        self.world.heal()?;
        self.world.run_for(Duration::from_secs(30))
    }

    fn bring_receipts_for_held_rows(&mut self) -> Result<(), Violation> {
        let rows = self.world.dice.usize(3..8);
        self.save_in_passing(1, save);
        self.save_in_passing(rows, hold);
        let image = self.world.machines[self.gateway].disk.snapshot();
        self.outbox().let_go();
        self.world.heal()?;
        self.world.run_until(World::check_drained)?;

        self.world
            .fault(self.gateway, "is put back, and a courier brings receipts for the rows that it holds");
        self.cut_link();
        self.world.stop(self.gateway, false)?;
        self.world.machines[self.gateway].disk.restore(&image);
        self.world.start(self.gateway);
        self.save_in_passing(1, hold);
        self.world.run_for(Duration::from_secs(1))?;
        let process = self.process();
        for (batch, receipts) in self.proofs() {
            self.world.call(process, |engine, now| engine.take_receipts(now, &batch, receipts)).ok();
            // An import reads the outbox as it goes.
            self.world.ledger.waited = None;
            self.world.carry_out(process)?;
        }
        self.world.run_for(Duration::from_secs(1))?;
        self.save_in_passing(1, gather);
        Ok(())
    }

    /// The gateway's batches, each with the receipts of the first three archives that have it durably, as one must to sign.
    fn proofs(&self) -> Vec<(Batch, Vec<Receipt>)> {
        let mut proofs: Vec<(Batch, Vec<Receipt>)> = Vec::new();
        for archive in self.world.machines.iter().filter(|machine| machine.role == Role::Archive) {
            let heads = archive.roster.heads();
            let signer =
                u32::from_be_bytes(*archive.id().as_bytes().first_chunk().expect("an id has 32 bytes"));
            let durable = MemDisk::new();
            durable.restore(&archive.disk.snapshot());
            durable.crash(0);
            let scanned = scan::batches(&durable, archive.signer.mesh(), |found| {
                let signed = heads.iter().fold(found.batch.id().as_bytes().to_vec(), |signed, head| {
                    [&signed[..], head.as_bytes()].concat()
                });
                let signature = archive.signer.sign(Domain::Receipt, &signed);
                let receipt = Receipt {
                    signer,
                    signature: signature.into(),
                    heads: Some(heads.clone()),
                    life: None,
                    unread: None,
                };
                match proofs.iter_mut().find(|(batch, _)| *batch == found.batch) {
                    Some((_, receipts)) if receipts.len() < 3 => receipts.push(receipt),
                    Some(_) => {}
                    None => proofs.push((found.batch, vec![receipt])),
                }
                Ok::<_, Error>(())
            });
            scanned.expect("it reads");
        }
        proofs.sort_by_key(|(batch, _)| batch.first());
        proofs
    }

    /// Saves objects that the mishap may fairly lose or replace.
    fn save_in_passing(&mut self, count: usize, write: Write) {
        let plaintexts = self.plaintexts(count);
        self.world.ledger.unacknowledged.extend(plaintexts.iter().map(|it| blake3::hash(it)));
        self.world.machines[self.gateway].save_by(&plaintexts, &mut self.world.dice, write).ok();
    }

    fn save_for_good(&mut self, write: Write) -> Result<(), Violation> {
        let (plaintexts, world) = (self.plaintexts(1), &mut self.world);
        let saved = world.machines[self.gateway].save_by(&plaintexts, &mut world.dice, write);
        let saved = saved.map_err(|error| Violation::Saved(format!("a save was refused: {error}")))?;
        world.tell(self.gateway, format_args!("saves {saved:?}"));
        world.tally.objects += 1;
        world.ledger.save(saved[0], self.gateway, &plaintexts[0], world.now);
        self.world.drive(self.process(), Engine::saved)
    }

    fn plaintexts(&mut self, count: usize) -> Vec<Vec<u8>> {
        let dice = &mut self.world.dice;
        (0..count).map(|_| vec![dice.u8(..); dice.usize(1..300)]).collect()
    }

    fn cut_link(&mut self) {
        let gateway = self.gateway;
        self.world.machines[gateway].side = 1;
        self.world.cut(|here, _| here == gateway);
    }

    fn process(&self) -> Process {
        self.world.process(self.gateway).expect("it runs")
    }

    fn outbox(&self) -> &Outbox {
        let node = self.world.machines[self.gateway].node.as_ref();
        node.and_then(|node| node.outbox.as_deref()).expect("it runs")
    }

    /// The newest.
    fn log(&self) -> Arc<dyn blindmesh_store::File> {
        let disk = &self.world.machines[self.gateway].disk;
        let (path, _) = disk
            .files()
            .into_iter()
            .filter(|(path, _)| path.starts_with("outbox/0"))
            .max()
            .expect("it has one");
        disk.open(&path).expect("it opens")
    }
}

impl World {
    fn check_all_replicated(&mut self) -> Result<(), Violation> {
        let missing = self.ledger.objects.iter().find(|(_, object)| !object.is_replicated);
        missing.map_or(Ok(()), |(id, _)| Err(Violation::Saved(format!("{id:?} is never replicated"))))
    }
}
