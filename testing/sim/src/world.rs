//! Virtual time, and a driver for every engine.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use blindmesh_sync::{Action, ConnId, DialId, Done, Engine, Event, Job, Now};
use blindmesh_unseal::RecoveryKey;
use bytes::Bytes;
use fastrand::Rng;

use crate::cards::{has_guessed_its_end, has_no_readable_cursor};
use crate::cast::Cast;
use crate::erasure::Erasure;
use crate::ledger::Ledger;
use crate::liar::Liar;
use crate::machine::Machine;
use crate::network::{Network, Process};
use crate::processors::{Processors, stopwatch};
use crate::quorums::Promises;
use crate::reads::Readings;
use crate::{Tally, Violation, cast};

/// How long the mesh gets to drain, and then to converge.
const PATIENCE: Duration = Duration::from_secs(600);
/// More happenings than this in one run is a livelock.
const HAPPENINGS: u64 = 3_000_000;

pub struct World {
    pub dice: Rng,
    pub now: Now,
    pub recovery: RecoveryKey,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub processors: Processors,
    pub liar: Option<Liar>,
    pub ledger: Ledger,
    pub erasure: Erasure,
    pub promises: Promises,
    /// Only if the real reader takes part.
    pub readings: Option<Readings>,
    pub tally: Tally,
    pub verbose: bool,
    /// Whether a third of the starts find no read in the cache, so that each has to wait for a job.
    pub(crate) has_cold_disks: bool,
    agenda: BTreeMap<(Now, u64), (Process, Happening)>,
    happenings: u64,
    pub most_happenings: u64,
}

pub enum Happening {
    Tick,
    HeadStart(DialId, usize),
    Answer(DialId, usize),
    Transmit(ConnId),
    Look(ConnId),
    Frame(ConnId, Bytes),
    Heard(ConnId),
    Closed(ConnId),
    /// A job takes effect on the disk at one moment, and the engine hears of it at a later one.
    Run(Job),
    Finished(Box<Done>),
}

impl World {
    pub fn found(seed: u64, verbose: bool) -> Self {
        let mut dice = Rng::with_seed(seed);
        let cast = Cast::draw(&mut dice);
        let mut world = Self { has_cold_disks: true, ..Self::of(cast, dice, verbose) };
        world.machines.iter().for_each(|machine| machine.disk.set_cached(world.dice.u8(..3) > 0));
        world
    }

    pub fn of(cast: Cast, mut dice: Rng, verbose: bool) -> Self {
        let (recovery, machines) = cast::found(cast, &mut dice);
        let mut world = Self::among(recovery, machines, dice, verbose);
        (0..world.machines.len()).for_each(|machine| world.start(machine));
        world
    }

    /// None of the machines is started.
    pub fn among(recovery: RecoveryKey, machines: Vec<Machine>, dice: Rng, verbose: bool) -> Self {
        let ledger = Ledger::new(&machines[0].roster);
        let (network, erasure, promises, tally, agenda) = Default::default();
        Self {
            dice,
            now: Now::ZERO,
            recovery,
            machines,
            network,
            processors: Processors::default(),
            liar: None,
            ledger,
            erasure,
            promises,
            readings: None,
            tally,
            verbose,
            has_cold_disks: false,
            agenda,
            happenings: 0,
            most_happenings: HAPPENINGS,
        }
    }

    pub fn tell(&self, machine: usize, story: impl Display) {
        if self.verbose {
            eprintln!("{:9.3} {:>10}  {story}", self.now.as_secs_f64(), self.machines[machine].name);
        }
    }

    pub fn process(&self, machine: usize) -> Option<Process> {
        self.machines[machine].node.as_ref().map(|_| (machine, self.machines[machine].life))
    }

    pub fn start(&mut self, machine: usize) {
        if self.process(machine).is_some() {
            return;
        }
        self.machines[machine].disk.set_cached(!self.has_cold_disks || self.dice.u8(..3) > 0);
        self.ledger.has_started_blind |= has_no_readable_cursor(&self.machines[machine].disk);
        match self.machines[machine].start(self.now, &mut self.dice) {
            Ok(()) => self.schedule(Duration::ZERO, (machine, self.machines[machine].life), Happening::Tick),
            Err(error) => self.tell(machine, format_args!("cannot start: {error}")),
        }
        self.ledger.has_started_blind |=
            self.machines[machine].node.as_ref().is_some_and(has_guessed_its_end);
    }

    /// Ends a process. After a power cut, its peers are not told.
    pub fn stop(&mut self, machine: usize, power_cut: bool) -> Result<(), Violation> {
        let Some(process) = self.process(machine) else { return Ok(()) };
        self.check_deletions(machine)?;
        if self.machines[machine].disk.is_failing_syncs() {
            self.erasure.stopped_failing.insert(machine);
        }
        if power_cut {
            self.cut(|here, _| here == machine);
            self.ledger.torn.insert(machine);
            self.machines[machine].disk.crash(if self.dice.bool() { self.dice.u64(..) } else { 0 });
        }
        let conns: Vec<_> =
            self.network.ends.keys().filter(|(owner, _)| *owner == process).map(|&(_, conn)| conn).collect();
        conns.into_iter().try_for_each(|conn| self.hang_up(process, conn, false))?;
        self.machines[machine].node = None;
        self.machines[machine].paused_until = Now::ZERO;
        Ok(())
    }

    pub fn schedule(&mut self, wait: Duration, process: Process, happening: Happening) {
        self.happenings += 1;
        self.agenda.insert((self.now + wait, self.happenings), (process, happening));
    }

    pub fn run_for(&mut self, time: Duration) -> Result<(), Violation> {
        let end = self.now + time;
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((at, order), (process, happening)) = entry.remove_entry();
            self.now = at;
            let paused_until =
                self.machines[process.0].paused_until.max(self.processors.busy_until(process.0));
            if self.happenings > self.most_happenings {
                return Err(Violation::Livelock);
            } else if paused_until > at {
                // Keeping its place in the order keeps a connection's frames in theirs.
                self.agenda.insert((paused_until, order), (process, happening));
            } else if self.process(process.0) == Some(process) {
                let began = stopwatch();
                self.happen(process, happening)?;
                self.processors.charge(process.0, at, began);
            }
        }
        self.now = end;
        Ok(())
    }

    /// Runs until `check` passes, and fails with its last complaint if it never does.
    pub fn run_until(&mut self, check: fn(&mut Self) -> Result<(), Violation>) -> Result<(), Violation> {
        self.run_within(PATIENCE, check)
    }

    pub fn run_within(
        &mut self,
        time: Duration,
        check: fn(&mut Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let deadline = self.now + time;
        loop {
            self.run_for(Duration::from_secs(3))?;
            match check(self) {
                Err(_) if self.now < deadline => {}
                verdict => return verdict,
            }
        }
    }

    fn happen(&mut self, process: Process, happening: Happening) -> Result<(), Violation> {
        match happening {
            Happening::Tick => {
                let now = self.now;
                self.machines[process.0]
                    .node
                    .iter_mut()
                    .for_each(|node| _ = node.tick_at.take_if(|at| *at <= now));
                self.drive(process, |engine, now| _ = (now >= engine.next_tick()).then(|| engine.tick(now)))?;
                self.machines[process.0].node.iter_mut().for_each(|node| node.has_ticked = true);
                self.play_tricks(process);
                Ok(())
            }
            Happening::HeadStart(dial, to) => self.take_early_frames(process, dial, to),
            Happening::Answer(dial, to) => self.answer_dial(process, dial, to),
            Happening::Transmit(conn) => self.transmit(process, conn).and_then(|()| self.carry_out(process)),
            Happening::Look(conn) => self.look(process, conn),
            Happening::Frame(conn, frame) => self.deliver(process, conn, frame),
            Happening::Heard(conn) => {
                self.trickle(process, conn);
                Ok(())
            }
            Happening::Closed(conn) => match self.network.ends.remove(&(process, conn)) {
                Some(_) => self.drive(process, |engine, now| engine.closed(now, conn)),
                None => Ok(()),
            },
            Happening::Run(job) => {
                let wait = Duration::from_micros(self.dice.u64(..5_000));
                self.schedule(wait, process, Happening::Finished(job.run().into()));
                Ok(())
            }
            Happening::Finished(done) => self.drive(process, |engine, now| engine.finished(now, *done)),
        }
    }

    /// Calls the engine of a process that is running.
    pub fn call<R>(&mut self, process: Process, call: impl FnOnce(&mut Engine, Now) -> R) -> R {
        let machine = &mut self.machines[process.0];
        let now = machine.clock(self.now);
        let (node, waits) = (machine.node.as_mut().expect("the process is running"), machine.disk.waits());
        let result = call(&mut node.engine, now);
        if node.has_ticked && machine.disk.waits() != waits {
            self.ledger.waited = Some(process.0);
        }
        result
    }

    pub fn drive(&mut self, process: Process, call: impl FnOnce(&mut Engine, Now)) -> Result<(), Violation> {
        self.call(process, call);
        self.carry_out(process)
    }

    pub fn carry_out(&mut self, process: Process) -> Result<(), Violation> {
        while let Some(action) = self.call(process, Engine::poll) {
            match action {
                Action::Dial { dial, peer, address, .. } => self.dial(process, dial, peer, &address),
                Action::CancelDial(dial) => _ = self.network.dials.remove(&(process, dial)),
                // Only a mishap holds rows, and it says when they go.
                Action::Gather => {}
                Action::Wake(conn) => self.wake(process, conn),
                Action::Close { conn, flush } => {
                    self.hang_up(process, conn, flush)?;
                    self.call(process, |engine, now| engine.closed(now, conn));
                }
                Action::Run(job) if job.is_brief() => {
                    let slowest_us = if self.dice.u8(..16) == 0 { 20_000 } else { 200 };
                    let wait = Duration::from_micros(self.dice.u64(..slowest_us));
                    self.schedule(wait, process, Happening::Finished(job.run().into()));
                }
                Action::Run(job) => {
                    let slowest_ms = if self.dice.u8(..16) == 0 { 800 } else { 20 };
                    let wait = Duration::from_millis(self.dice.u64(..slowest_ms));
                    self.schedule(wait, process, Happening::Run(job));
                }
                Action::Event(event) => self.observe(process, event)?,
                Action::Roll { call, roll } => {
                    self.on_roll(process, call, &roll)?;
                    if let Some(readings) = &mut self.readings {
                        readings.on_roll(call, roll);
                    }
                }
                Action::Reply { query, reply } => match &mut self.readings {
                    Some(readings) => readings.on_reply(query, reply),
                    None => self.on_reply(process, query, reply),
                },
            }
        }
        self.set_timer(process);
        self.check_deletions(process.0)?;
        self.ledger.waited.map_or(Ok(()), |it| Err(Violation::Waited(self.machines[it].name.clone())))
    }

    fn set_timer(&mut self, process: Process) {
        let shown = self.call(process, |engine, _| engine.next_tick());
        let at = self.machines[process.0].when(shown).max(self.now);
        if let Some(node) =
            self.machines[process.0].node.as_mut().filter(|node| node.tick_at.is_none_or(|set| at < set))
        {
            node.tick_at = Some(at);
            self.schedule(at - self.now, process, Happening::Tick);
        }
    }

    fn observe(&mut self, process: Process, event: Event) -> Result<(), Violation> {
        if !matches!(event, Event::Stored | Event::Warmed | Event::Replicated { .. }) {
            self.tell(process.0, format_args!("{event:?}"));
        }
        match event {
            Event::RosterChanged => {
                self.machines[process.0].roster = self.call(process, |engine, _| engine.roster().clone())
            }
            Event::Replicated { batch, ids, holders } => {
                self.note_replicated(batch, &ids);
                return self.check_replicated(batch, ids, &holders);
            }
            Event::Announced { wait, is_announced } => {
                self.ledger.announced.insert(process.0, is_announced);
                return self.on_announced(process, wait, is_announced);
            }
            Event::Synced(id) => {
                self.ledger.synced.insert(process.0, id);
                return self.check_sync(process);
            }
            Event::Refused { peer, reason } => return self.check_refusal(process.0, peer, reason),
            _ => {}
        }
        Ok(())
    }
}
