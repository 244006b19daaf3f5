//! Real engines for one gateway and the archives, with disks, addresses and lines.
//!
//! The thief's archives are real engines too. They reach no honest archive, so they know only what the thief
//! tells them, and they treat the gateway as they please.

use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_sync::{Config, Engine, Now};
use blindmesh_unseal::RecoveryKey;
use fastrand::Rng;

use super::cast::*;
use super::mesh::Mesh;
use crate::Violation;
use crate::cast::entropy;
use crate::machine::Machine;
use crate::world::World;

/// Who each machine of the world is in the cast.
pub const MACHINES: [usize; 6] = [VICTIM, ARCHIVES[0], ARCHIVES[1], HOSTILE[0], HOSTILE[1], HOSTILE[2]];
pub const GATEWAY: usize = 0;
pub const HONEST: [usize; 2] = [1, 2];
pub const THIEFS: [usize; 3] = [3, 4, 5];

const STEP: Duration = Duration::from_millis(100);
/// A sync counts after this long, whether or not it has reached anybody.
const LONGEST_SYNC: Duration = Duration::from_secs(300);
const SYNC_INTERVAL: Duration = Duration::from_secs(60);
/// How long the `sync` command of a machine that is out waits to be let back in.
const HOPE_OF_RETURN: Duration = Duration::from_secs(10);

/// How the gateway is run.
#[derive(Clone, Copy, Debug)]
enum Habit {
    /// It stays running, and syncs when its timer says.
    Unattended,
    /// It stays running, and is told to sync.
    Nudged,
    /// It runs only for `sync`, which may be ended this long after it has reached somebody.
    OnlySyncs { cut_short_after: Option<Duration>, loses_power: bool },
}

/// What the thief's archives do to a connection of the gateway's, and how long after it has opened.
#[derive(Clone, Copy, Debug)]
enum Conduct {
    Serve,
    HangUp(Duration),
    FallSilent(Duration),
    /// They do not answer at all.
    Vanish,
}

pub struct Engines {
    world: World,
    habit: Habit,
    conduct: Conduct,
}

impl Habit {
    fn draw(dice: &mut Rng) -> Self {
        let cut_short_after = dice.bool().then(|| Duration::from_secs(dice.u64(10..40)));
        match dice.u8(..8) {
            0 => Self::Unattended,
            1..3 => Self::Nudged,
            _ => Self::OnlySyncs { cut_short_after, loses_power: dice.bool() },
        }
    }
}

impl Conduct {
    fn draw(dice: &mut Rng) -> Self {
        let longest_ms = [200, 3_000, 20_000][dice.usize(..3)];
        let after = Duration::from_millis(dice.u64(..longest_ms));
        match dice.u8(..8) {
            0..3 => Self::Serve,
            3..6 => Self::HangUp(after),
            6 => Self::FallSilent(after),
            _ => Self::Vanish,
        }
    }
}

impl Engines {
    pub fn start(mesh: &mut Mesh) -> Self {
        let mut dice = mesh.dice.fork();
        let (habit, conduct) = (Habit::draw(&mut dice), Conduct::draw(&mut dice));
        let machines = MACHINES.map(|who| {
            let role = if who == VICTIM { Role::Gateway } else { Role::Archive };
            let mut config = Config::for_role(role);
            if let Habit::Unattended = habit {
                config.sync_interval = SYNC_INTERVAL;
            }
            Machine::new(
                name(who).to_owned(),
                role,
                signer(who).clone(),
                config,
                mesh.rosters[ADA].clone(),
                &mut dice,
            )
        });
        // Nothing is saved here, so no key is ever used.
        let recovery = RecoveryKey::generate(&mut entropy(&mut dice));
        let mut world = World::among(recovery, machines.into(), dice, mesh.verbose);
        // In a split mesh, honest machines too send records that the other end cannot accept.
        world.ledger.removed.extend(mesh.stolen.iter().map(|&who| id(who)));
        world.ledger.liars.extend(HOSTILE.map(id));
        world
            .network
            .severed
            .extend(HONEST.into_iter().flat_map(|honest| THIEFS.map(|thiefs| (honest, thiefs))));
        if world.dice.bool() {
            world.network.severed.insert((GATEWAY, HONEST[world.dice.usize(..2)]));
        }
        if world.dice.bool() {
            world.network.never_last.extend(THIEFS);
        }
        mesh.tell(|| format!("the gateway: {habit:?}; out of reach: {:?}", world.network.severed));
        Self { world, habit, conduct }
    }

    /// Plays one sync of the gateway's. The engines start from the rosters of `mesh`, and leave theirs in it.
    pub fn sync(&mut self, mesh: &mut Mesh, thiefs: &Roster) -> Result<(), Violation> {
        for (machine, who) in MACHINES.into_iter().enumerate() {
            self.world
                .hand_over(machine, if HOSTILE.contains(&who) { thiefs } else { &mesh.rosters[who] })?;
        }
        self.choose_conduct();
        // An honest archive may restart under any roster.
        if self.world.dice.u8(..8) == 0 {
            let archive = HONEST[self.world.dice.usize(..2)];
            self.world.stop(archive, false)?;
        }
        for (machine, who) in MACHINES.into_iter().enumerate() {
            if self.world.machines[machine].roster.machine(id(who)).is_some() {
                self.world.start(machine);
            }
        }
        self.run_sync()?;
        if let Habit::OnlySyncs { loses_power, .. } = self.habit {
            if !loses_power {
                self.world.machines[GATEWAY].node.iter_mut().for_each(|node| node.engine.flush());
            }
            self.world.stop(GATEWAY, loses_power)?;
        }
        for machine in [GATEWAY, HONEST[0], HONEST[1]] {
            mesh.deliver(MACHINES[machine], &self.world.machines[machine].roster);
        }
        Ok(())
    }

    fn choose_conduct(&mut self) {
        if self.world.dice.u8(..8) == 0 {
            self.conduct = Conduct::draw(&mut self.world.dice);
        }
        self.world.tell(GATEWAY, format_args!("== syncs, and the thief's archives {:?}", self.conduct));
        for archive in THIEFS {
            if let Conduct::Vanish = self.conduct {
                self.world.network.severed.insert((GATEWAY, archive));
            } else {
                self.world.network.severed.remove(&(GATEWAY, archive));
            }
        }
    }

    fn run_sync(&mut self) -> Result<(), Violation> {
        let gateway = self.world.process(GATEWAY).expect("its disk is sound");
        self.world.ledger.synced.remove(&GATEWAY);
        if !matches!(self.habit, Habit::Unattended) {
            self.world.drive(gateway, |engine, now| _ = engine.sync(now))?;
        }
        let (began_at, mut reached_at) = (self.world.now, None);
        while self.world.now < began_at + LONGEST_SYNC && !self.is_sync_over(began_at, reached_at) {
            self.world.run_for(STEP)?;
            if self.world.network.ends.keys().any(|&(process, _)| process == gateway) {
                reached_at.get_or_insert(self.world.now);
            }
            self.mistreat_gateway()?;
        }
        Ok(())
    }

    fn is_sync_over(&self, began_at: Now, reached_at: Option<Now>) -> bool {
        let engine: &Engine = &self.world.machines[GATEWAY].node.as_ref().expect("it is running").engine;
        let (now, has_asked) = (self.world.now, !engine.is_asking_witnesses());
        match self.habit {
            Habit::Unattended => {
                let gateway = &self.world.machines[GATEWAY];
                has_asked && gateway.clock(now) >= gateway.clock(began_at) + SYNC_INTERVAL
            }
            Habit::Nudged => has_asked,
            Habit::OnlySyncs { cut_short_after, .. } => {
                let is_out = engine.roster().member(id(VICTIM)).is_none() && now >= began_at + HOPE_OF_RETURN;
                let is_cut_short =
                    reached_at.zip(cut_short_after).is_some_and(|(at, after)| now >= at + after);
                self.world.ledger.synced.contains_key(&GATEWAY) || is_out && has_asked || is_cut_short
            }
        }
    }

    fn mistreat_gateway(&mut self) -> Result<(), Violation> {
        let (Conduct::HangUp(after) | Conduct::FallSilent(after)) = self.conduct else { return Ok(()) };
        let mut due = Vec::new();
        for (&(process, conn), end) in &self.world.network.ends {
            if THIEFS.contains(&process.0)
                && end.peer.0.0 == GATEWAY
                && self.world.now >= end.opened_at + after
            {
                due.push((process, conn));
            }
        }
        for (process, conn) in due {
            if let Conduct::HangUp(_) = self.conduct {
                self.world.hang_up(process, conn, false)?;
                self.world.drive(process, |engine, now| engine.closed(now, conn))?;
            } else {
                self.world.network.ends.entry((process, conn)).and_modify(|end| end.is_cut = true);
            }
        }
        Ok(())
    }
}

impl World {
    /// Gives a machine records, whether or not it is running.
    pub fn hand_over(&mut self, machine: usize, roster: &Roster) -> Result<(), Violation> {
        match self.process(machine) {
            Some(process) => {
                self.drive(process, |engine, now| engine.add_roster(now, roster).expect("valid records"))
            }
            None => {
                self.machines[machine].roster.absorb(roster).expect("valid records");
                Ok(())
            }
        }
    }
}
