//! A hostile archive that does more than rewrite its frames: it makes up its own, and changes its tricks as it goes.
//!
//! It is there from the start, among all the other faults. While it lies, saves must be replicated within a bound, and a
//! laptop that has synced must list all that was replicated before. Then it is removed, and all that it said must end.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchId, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};
use blindmesh_sync::wire::{
    self, Contents, Forward, Frame, Lane, Message, ProducerRuns, RelayedReport, Reply, Report, Want,
};
use blindmesh_sync::{ConnId, Engine, Fault, Faults, Keep, Now};
use bytes::Bytes;
use fastrand::Rng;

use crate::cast::{ADMINS, Cast};
use crate::liar::Liar;
use crate::network::Process;
use crate::world::World;
use crate::{Tally, Violation};

const SECOND: Duration = Duration::from_secs(1);
/// A minute for each of an upload's two milestones, two for a queue, and time for a slow clock and a slow radio.
const SAVE_BOUND: Duration = Duration::from_secs(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Says that neither it nor any archive that is asked through it has anything.
    AnswersForOthers,
    PadsItsList,
    /// Claims an object that never was, and sends a byte of it each second.
    Drips,
    AdmitsSlowly,
    ClaimsAQueue,
    LeavesUploadsUnfinished,
    ChangesItsClaims,
    InventsLosses,
    AsksForCopies,
    TalksTooMuch,
    SpoilsWhatItForwards,
    InventsHearsay,
}

use Trick::*;

const TRICKS: [Trick; 12] = [
    AnswersForOthers,
    PadsItsList,
    Drips,
    AdmitsSlowly,
    ClaimsAQueue,
    LeavesUploadsUnfinished,
    ChangesItsClaims,
    InventsLosses,
    AsksForCopies,
    TalksTooMuch,
    SpoilsWhatItForwards,
    InventsHearsay,
];

/// Plays one seed with such an archive.
pub fn run_tricks(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let cast =
        Cast { analysts: dice.usize(ADMINS..=3), archives: dice.usize(4..=6), ..Cast::draw(&mut dice) };
    let liar = cast.analysts + dice.usize(..cast.archives);
    let mut world = World::of(cast, dice, verbose);
    world.ledger.harmed.insert(liar);
    world.ledger.liars.insert(world.machines[liar].id());
    world.ledger.has_garbled_bodies = true;
    for _ in 0..3 {
        world.draw_tricks(liar);
        for _ in 0..world.dice.usize(5..20) {
            world.act()?;
            let pause = Duration::from_millis(world.dice.u64(..5_000));
            world.run_for(pause)?;
        }
    }
    world.heal()?;
    world.run_until(World::check_drained)?;
    world.check_saves_and_reads(liar)?;
    world.expel(liar)?;
    world.run_until(World::check_converged)?;
    world.check_disks()?;
    Ok(world.tally)
}

impl World {
    fn draw_tricks(&mut self, machine: usize) {
        let mut liar = Liar::new(machine, &mut self.dice);
        liar.lie = liar.lie.filter(|_| self.dice.u8(..4) == 0);
        liar.tricks = TRICKS.into_iter().filter(|_| self.dice.u8(..4) == 0).collect();
        self.fault(machine, format_args!("now lies: {:?} {:?}", liar.lie, liar.tricks));
        self.liar = Some(liar);
    }

    /// With no fault left but the liar.
    fn check_saves_and_reads(&mut self, liar: usize) -> Result<(), Violation> {
        self.draw_tricks(liar);
        (0..6).try_for_each(|_| self.save())?;
        self.run_within(SAVE_BOUND, World::check_drained)?;
        let is_laptop = |&machine: &usize| self.machines[machine].role == Role::Analyst;
        let laptops = Vec::from_iter(self.members().into_iter().filter(is_laptop));
        for &laptop in &laptops {
            self.ledger.due_at_sync.insert(laptop, self.ledger.replicated.clone());
            self.nudge(laptop)?;
        }
        self.run_until(|world| {
            let is_waiting = |&n: &usize| world.machines[n].role == Role::Analyst && !world.has_synced(n);
            let waiting = world.members().into_iter().find(is_waiting);
            waiting.map_or(Ok(()), |n| {
                Err(Violation::Read(format!("{}'s sync never returned", world.machines[n].name)))
            })
        })?;
        // Its store has listed each batch in time. This check scans the disk, which the last may take a job to reach.
        self.run_for(SECOND)?;
        let mut with_catalogs = laptops.into_iter().filter(|&it| self.machines[it].config.keep != Keep::Own);
        with_catalogs.try_for_each(|laptop| self.check_catalog(laptop))
    }

    /// A read may follow at once, so nothing that arrives after the sync has returned counts.
    pub fn check_sync(&mut self, process @ (laptop, _): Process) -> Result<(), Violation> {
        if !self.has_synced(laptop) {
            return Ok(());
        }
        for batch in self.ledger.due_at_sync.remove(&laptop).unwrap_or_default() {
            let is_listed = |engine: &mut Engine, _: Now| {
                let mut runs = engine.holdings().runs(Shelf::Listed, batch.producer).to_vec();
                if engine.is_lazy() {
                    // Its reads and its removals go by these.
                    let archives = Vec::from_iter(engine.roster().archives().map(|it| it.id));
                    runs.extend(archives.into_iter().flat_map(|it| engine.claimed(it, batch.producer)));
                }
                (batch.first..batch.end()).all(|at| runs.iter().any(|run| run.positions().contains(&at)))
            };
            if !self.call(process, is_listed) {
                let name = &self.machines[laptop].name;
                return Err(Violation::Read(format!("{name}'s sync returned before it listed {batch:?}")));
            }
        }
        Ok(())
    }

    fn check_catalog(&self, laptop: usize) -> Result<(), Violation> {
        let listed = self.objects_on(laptop, false);
        let is_missing = |id: &ObjectId| self.ledger.objects[id].is_replicated && !listed.contains(id);
        self.ledger.objects.keys().copied().find(is_missing).map_or(Ok(()), |id| {
            Err(Violation::Read(format!(
                "{} has synced, and does not list {id:?}",
                self.machines[laptop].name
            )))
        })
    }

    /// It goes on with its tricks.
    fn expel(&mut self, liar: usize) -> Result<(), Violation> {
        while !self.ledger.removed.contains(&self.machines[liar].id()) {
            self.remove(liar)?;
        }
        Ok(())
    }

    fn tricks_of(&self, machine: usize) -> Vec<Trick> {
        self.liar.iter().filter(|liar| liar.machine == machine).flat_map(|liar| liar.tricks.clone()).collect()
    }

    /// What a machine's tricks leave of a frame that its engine sends.
    pub fn twist(&mut self, (process, conn): (Process, ConnId), frame: Bytes) -> Option<Bytes> {
        let tricks = self.tricks_of(process.0);
        if tricks.is_empty() {
            return Some(frame);
        }
        let has = |trick| tricks.contains(&trick);
        let age = self.now - self.network.ends.get(&(process, conn))?.opened_at;
        let mut message = match Frame::decode(frame.clone()).ok()? {
            Frame::Message(message) => message,
            Frame::Data(Lane::Bulk, _) | Frame::Batch(Lane::Bulk, _) if has(Drips) => return None,
            _ => return Some(frame),
        };
        match &mut message {
            Message::Reply { reply: Reply::Runs { runs, .. }, .. } if has(AnswersForOthers) => {
                runs.iter_mut().for_each(|of| of.runs.clear());
            }
            Message::Have { changes, .. } if has(AnswersForOthers) => changes.clear(),
            Message::Have { changes, .. } if has(PadsItsList) => {
                changes.iter_mut().for_each(|of| of.runs.extend((1..20).map(|n| made_up(n << 30, 1 << 20))));
            }
            Message::Offer { lane: Lane::Bulk, .. } | Message::Propose { lane: Lane::Bulk, .. }
                if has(Drips) =>
            {
                return None;
            }
            Message::Served(_) if has(Drips) => {
                self.liar.as_mut()?.dripping.insert((process, conn));
                let (contents, producer) = (self.made_up_object(), self.any_producer());
                message = Message::Offer {
                    lane: Lane::Bulk,
                    contents,
                    offset: 0,
                    producer: Some(producer),
                    priority: Default::default(),
                };
            }
            Message::Progress(bytes) if has(AdmitsSlowly) => *bytes = (120 * age.as_secs()).min(*bytes),
            Message::Receipts { .. } if has(AdmitsSlowly) || has(ClaimsAQueue) => return None,
            Message::Queue(_) if has(ClaimsAQueue) => return None,
            Message::Forward(forward) if has(SpoilsWhatItForwards) => {
                forward.bytes = vec![7; forward.bytes.len()].into()
            }
            _ => {}
        }
        Some(framed(|out| wire::put_message(out, &message)))
    }

    /// Once a second, the liar says on each connection what its engine never would.
    pub fn play_tricks(&mut self, process: Process) {
        let (tricks, now) = (self.tricks_of(process.0), self.now);
        let Some(liar) = self.liar.as_mut().filter(|liar| !tricks.is_empty() && now >= liar.next_trick)
        else {
            return;
        };
        liar.next_trick = now + SECOND;
        let ends = self.network.ends.iter().filter(|((owner, _), end)| *owner == process && end.is_idle(now));
        for (conn, victim) in Vec::from_iter(ends.map(|(&(_, conn), end)| (conn, end.peer.0.0))) {
            let said =
                Vec::from_iter(tricks.iter().filter_map(|&trick| self.make_up(trick, process, victim)));
            for message in said {
                self.inject(process, conn, framed(|out| wire::put_message(out, &message)));
            }
            if self.liar.as_ref().is_some_and(|liar| liar.dripping.contains(&(process, conn))) {
                self.inject(process, conn, framed(|out| wire::put_data(out, Lane::Bulk, &[0])));
            }
        }
    }

    fn make_up(&mut self, trick: Trick, liar: Process, victim: usize) -> Option<Message> {
        let (role, producer) = (self.machines[victim].role, self.any_producer());
        let claim = |run| vec![ProducerRuns { producer, runs: vec![run] }];
        Some(match (trick, role) {
            (Drips, Role::Archive | Role::Analyst) => {
                Message::Have { changes: claim(made_up(1, 1)), fresh: false, of: None }
            }
            (ChangesItsClaims, Role::Archive | Role::Analyst) => {
                Message::Have { changes: claim(made_up(self.dice.u64(..1 << 40), 5)), fresh: false, of: None }
            }
            (AdmitsSlowly, Role::Gateway | Role::Analyst) => Message::Progress(0),
            (ClaimsAQueue, _) => Message::Queue(u32::MAX),
            (LeavesUploadsUnfinished, Role::Archive) => {
                let (contents, bytes) = (self.made_up_object(), vec![7; 4_000].into());
                Message::Forward(Forward { producer, lane: Lane::UrgentLarge, contents, offset: 0, bytes })
            }
            (InventsLosses, Role::Archive | Role::Analyst) => {
                let (faults, signature) =
                    (Faults::from_iter([Fault::SavedLost]), blindmesh_seal::Signature::from_bytes([7; 64]));
                let alarm = Some(wire::Alarm { serial: self.dice.u64(..1 << 48), faults, signature });
                let report = Some(Report { spent_kb: self.dice.u64(..1 << 43) as u32, ..Report::default() });
                Message::Reports(vec![RelayedReport {
                    unsigned_loss: None,
                    gateway: producer,
                    report,
                    age_ms: None,
                    alarm,
                }])
            }
            (AsksForCopies, Role::Gateway) => {
                let producer = self.machines[victim].id();
                let held = |engine: &mut Engine, _: Now| {
                    engine.holdings().runs(Shelf::Held, producer).first().copied()
                };
                let run = self.call(liar, held)?;
                let (positions, max_bytes) = (run.positions(), 1 << 20);
                Message::Want(Want {
                    number: 0,
                    producer,
                    run,
                    positions,
                    newest_first: false,
                    bodies: true,
                    max_bytes,
                })
            }
            (TalksTooMuch, Role::Gateway) => Message::Unreachable(vec![producer; 500]),
            (InventsHearsay, Role::Archive | Role::Analyst) => {
                let dark = self.pick(|machine| machine.role == Role::Archive)?;
                Message::Stranded {
                    archive: self.machines[dark].id(),
                    witness: None,
                    runs: claim(made_up(self.dice.u64(..1 << 40), 5)),
                }
            }
            _ => return None,
        })
    }

    fn any_producer(&mut self) -> MachineId {
        let producer = self.pick(|machine| machine.role != Role::Archive).expect("every mesh has one");
        self.machines[producer].id()
    }

    fn made_up_object(&mut self) -> Contents {
        Contents::Large { id: ObjectId::of(&self.dice.u64(..).to_le_bytes()), size: 1 << 20 }
    }
}

fn made_up(start: u64, objects: u64) -> Run {
    Run { start, end: start + objects, base: None, tip: BatchId::from_bytes([7; 32]) }
}

fn framed(put: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut out = Vec::new();
    put(&mut out);
    wire::split_frame(&mut out.as_slice().into()).ok().flatten().expect("a frame within the limit")
}
