//! Doing what an event says to processes and links.

use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Result;

use super::machine::{Life, Machine};
use super::prepare::each;
use super::stage::Stage;
use crate::harness::{Event, Events, Role, side_by_side};
use crate::record::{Claim, Record};
use crate::workload::{Action, Nodes};

impl Stage {
    /// Does it, and returns once it is done. It returns the machines that are still to be nudged.
    pub(super) fn apply(&self, action: &Action) -> Result<Vec<&Machine>> {
        let mut targets = self.admitted(action.targets());
        // Nothing more can happen to a machine that is destroyed, but it is still in the roster.
        if !matches!(action, Action::Remove { .. }) {
            targets.retain(|machine| machine.condition().life != Life::Destroyed);
        }
        match action {
            Action::Connect { .. } => self.set_links(&targets, true),
            Action::Disconnect { .. } => self.set_links(&targets, false),
            Action::Readdress { .. } => each(&targets, |machine| Ok(machine.link.readdress()?))?,
            Action::Kill { lose_unsynced, .. } => self.kill(&targets, *lose_unsynced)?,
            Action::Start { .. } => self.restart(&targets),
            Action::Pause { .. } => targets.iter().for_each(|machine| self.pause(machine)),
            Action::Resume { .. } => targets.iter().for_each(|machine| resume(machine)),
            Action::Wipe { .. } => self.while_down(&targets, Self::wipe)?,
            Action::Snapshot { .. } => self.while_down(&targets, Self::snapshot)?,
            Action::Rollback { .. } => self.while_down(&targets, Self::roll_back)?,
            Action::Corrupt { share, .. } => each(&targets, |machine| self.corrupt(machine, share.0))?,
            Action::Destroy { .. } => self.destroy(&targets),
            Action::Partition { sides } => self.partition(sides),
            Action::Heal {} => self.partition(&[]),
            Action::Remove { by, not_stolen, .. } => self.remove(&targets, self.machine(*by), *not_stolen),
            Action::Admit { role, by } => {
                return Ok(self.admit(*role, self.machine(*by)).into_iter().collect());
            }
        }
        let link_came_up = |machine: &&Machine| match action {
            Action::Connect { .. } => true,
            // A gateway starts with its link held down, so it needs the hook as well.
            Action::Start { .. }
            | Action::Wipe { .. }
            | Action::Snapshot { .. }
            | Action::Rollback { .. } => machine.name.role == Role::Gateway,
            _ => false,
        };
        Ok(targets.into_iter().filter(link_came_up).collect())
    }

    /// The named machines that have been admitted by now.
    fn admitted(&self, groups: &[Nodes]) -> Vec<&Machine> {
        let is_admitted = |machine: &&Machine| match machine.condition().life {
            Life::Unadmitted => {
                self.record
                    .could_not_apply(format!("an event on {}, which was not admitted yet", machine.name));
                false
            }
            _ => true,
        };
        groups.iter().flat_map(Nodes::iter).map(|name| self.machine(name)).filter(is_admitted).collect()
    }

    pub(super) fn set_links(&self, machines: &[&Machine], up: bool) {
        let now = Instant::now();
        for machine in machines {
            machine.change(|it| it.connected = up);
            if machine.name.role == Role::Gateway {
                self.record.book(machine.name.number).link_changed(now, up);
            }
            if up { machine.link.connect() } else { machine.link.disconnect() }
        }
    }

    /// Starts the link-up hooks of many machines. The time that this takes counts against the mesh.
    pub(super) fn nudge(&self, machines: &[&Machine]) {
        let start = Instant::now();
        side_by_side(machines, |machine| machine.nudge());
        let mut slowest = self.record.slowest_nudge.lock();
        *slowest = start.elapsed().max(*slowest);
    }

    /// Starts a machine that is down.
    pub(super) fn start(&self, machine: &Machine) -> Result<()> {
        self.rest(std::time::Duration::ZERO)?;
        if machine.name.role == Role::Gateway {
            // Its link stays down until it is followed, so that no receipt goes unheard.
            machine.link.disconnect();
            machine.launch(true)?;
            let (events, record, gateway) =
                (machine.node.events_with(self.events_flags)?, self.record.clone(), machine.name.number);
            *machine.follower.lock() =
                Some(thread::Builder::new().spawn(move || follow(events, record, gateway))?);
            if machine.condition().connected {
                machine.link.connect();
            }
        } else {
            if machine.name.role == Role::Archive {
                self.record.custody(machine.name.number).runs_again(Instant::now());
            }
            if machine.condition().connected {
                machine.link.connect();
            }
            machine.launch(self.workload.troubles_the_core())?;
        }
        machine.change(|it| it.life = Life::Up);
        Ok(())
    }

    /// Starts those that are down. One that will not start is the product's failure, and the run goes on.
    pub(super) fn restart(&self, machines: &[&Machine]) {
        side_by_side(machines, |machine| {
            if machine.condition().life == Life::Down
                && let Err(error) = self.start(machine)
            {
                machine.halt();
                self.record.crashes.lock().push(format!("{} would not start: {error:#}", machine.name));
            }
        });
    }

    /// Kills them all at one moment, and waits until their folders are idle.
    pub(super) fn halt(&self, machines: &[&Machine]) {
        self.note_crashes(machines);
        machines.iter().for_each(|machine| machine.node.pause());
        side_by_side(machines, |machine| machine.halt());
    }

    pub(super) fn note_crashes(&self, machines: &[&Machine]) {
        for machine in machines.iter().filter(|machine| machine.node.has_crashed()) {
            self.record.crashes.lock().push(machine.node.exited().to_string());
            machine.halt();
        }
    }

    fn pause(&self, machine: &Machine) {
        if machine.condition().life == Life::Down {
            return self.record.could_not_apply(format!("the pause of {}, which was down", machine.name));
        }
        machine.change(|it| it.life = Life::Paused);
        machine.node.pause();
    }

    fn kill(&self, machines: &[&Machine], power_cut: bool) -> Result<()> {
        if power_cut {
            // A machine with no power closes no connection.
            machines.iter().for_each(|machine| machine.link.disconnect());
        }
        self.halt(machines);
        each(machines, |machine| {
            if let Some(disk) = machine.disk.lock().as_mut().filter(|_| power_cut) {
                disk.cut_power()?;
            }
            self.examine(machine, false)
        })
    }

    fn while_down(&self, machines: &[&Machine], work: fn(&Self, &Machine) -> Result<()>) -> Result<()> {
        let running: Vec<_> =
            machines.iter().copied().filter(|it| it.condition().life != Life::Down).collect();
        self.halt(&running);
        each(machines, |machine| work(self, machine))?;
        self.restart(&running);
        Ok(())
    }

    /// The disk is left as it lies, for the checker to compare with the receipts.
    fn destroy(&self, machines: &[&Machine]) {
        machines.iter().for_each(|machine| machine.link.disconnect());
        self.halt(machines);
        for machine in machines {
            machine.change(|it| it.life = Life::Destroyed);
            self.put_out(machine);
        }
    }

    /// Notes that the mesh can no longer count on this machine's disk.
    pub(super) fn put_out(&self, machine: &Machine) {
        match machine.name.role {
            Role::Gateway => self.record.update(machine.name.number, |book| book.put_out()),
            Role::Archive => self.record.custody(machine.name.number).put_out(),
            Role::Analyst | Role::Guest => {}
        }
    }

    /// With no sides, it heals.
    pub(super) fn partition(&self, sides: &[Nodes]) {
        for machine in self.machines() {
            machine.change(|it| it.side = sides.iter().position(|side| side.contains(machine.name)));
        }
        let links = |side: &Nodes| side.iter().map(|name| self.machine(name).link.clone()).collect();
        match sides {
            [] => self.network.heal(),
            _ => self.network.partition(&sides.iter().map(links).collect::<Vec<_>>()),
        }
    }
}

pub(super) fn resume(machine: &Machine) {
    if machine.condition().life == Life::Paused {
        machine.node.resume();
        machine.change(|it| it.life = Life::Up);
    }
}

fn follow(mut events: Events, record: Arc<Record>, gateway: usize) {
    while let Some((at, line)) = events.next_line() {
        let Ok(Event { event, ids, holders }) = serde_json::from_slice(&line) else { continue };
        match event.as_str() {
            "replicated" => record.update(gateway, |book| book.claimed(Claim { at, ids, holders })),
            "announced" => record.readable.announced(&ids, at),
            _ => {}
        }
    }
}
