//! All that happens before the clock starts: enrolment, history and backlog.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::machine::{Life, Machine};
use super::stage::Stage;
use crate::dataset::Phase;
use crate::harness::{self, Role, Saved, Status, side_by_side};
use crate::workload::Name;

const POLL: Duration = Duration::from_millis(100);
/// How long the archives have been running when gateways sync before their backlog.
const ARCHIVES_HEAD_START: Duration = Duration::from_secs(15);

impl Stage {
    /// Leaves the archives and analysts running and agreed, and the gateways running offline.
    pub(super) fn prepare(&self) -> Result<()> {
        self.say("enrolling the fleet");
        self.enrol(Role::Archive)?;
        if let Some(copies) = self.workload.fleet.copies {
            let founder = &self.machine(Name::FOUNDER).node;
            founder.output(founder.command(["copies", &copies.to_string(), "--yes"]))?;
        }
        self.enrol(Role::Analyst)?;
        self.enrol(Role::Gateway)?;
        let core = [self.members(Role::Archive), self.members(Role::Analyst)].concat();
        let gateways = self.members(Role::Gateway);

        if !self.dataset.of(Phase::History).is_empty() {
            self.say(format_args!("publishing {} objects of history", self.dataset.of(Phase::History).len()));
            self.publish_history(&core, &gateways)?;
        }
        self.say("starting the archives and analysts");
        self.machines().for_each(|machine| machine.link.set_link(self.workload.link_of(machine.name)));
        each(&core, |machine| self.start(machine))?;
        self.await_core(&core)?;
        if self.workload.backlog.as_ref().is_some_and(|backlog| backlog.after_sync) {
            self.say("letting each gateway sync once");
            self.sync_once(&gateways)?;
        }

        self.say(format_args!("saving a backlog of {} objects", self.dataset.of(Phase::Backlog).len()));
        each(&gateways, |gateway| {
            gateway.change(|it| it.connected = false);
            self.start(gateway)?;
            let backlog = self.dataset.backlog.get(gateway.name.number).cloned().unwrap_or_default();
            self.save(gateway, backlog, &[])?;
            Ok(gateway.arm(self.fleet.launcher())?)
        })
    }

    fn enrol(&self, role: Role) -> Result<()> {
        let first = self.of(role).take(self.workload.fleet.of(role)).filter(|it| it.name != Name::FOUNDER);
        let mut nodes = Vec::new();
        for machine in first {
            machine.change(|it| (it.life, it.admitted_by) = (Life::Down, Some(Name::FOUNDER)));
            nodes.push(machine.node.clone());
        }
        Ok(self.fleet.admit(&self.machine(Name::FOUNDER).node, &nodes, role == Role::Analyst)?)
    }

    /// History is published on unshaped links and past the proxies, by processes that then end.
    fn publish_history(&self, core: &[&Machine], gateways: &[&Machine]) -> Result<()> {
        let per_sync = self.workload.history.as_ref().map_or(1, |history| history.per_sync);
        each(core, |machine| Ok(machine.launch(false)?))?;
        self.await_core(core)?;
        let writers: Vec<_> =
            gateways.iter().zip(&self.dataset.history).filter(|(_, it)| !it.is_empty()).collect();
        each(&writers, |(gateway, history)| {
            gateway.launch(false)?;
            for first in (*history).clone().step_by(per_sync) {
                self.rest(Duration::ZERO)?;
                self.save(gateway, first..history.end.min(first + per_sync), &["--wait"])?;
            }
            gateway.retire();
            Ok(())
        })?;
        self.say("waiting for the history to be everywhere");
        self.await_core(core)?;
        side_by_side(core, |machine| machine.retire());
        Ok(())
    }

    /// Each gateway syncs on its own link, in a process that then ends.
    fn sync_once(&self, gateways: &[&Machine]) -> Result<()> {
        self.rest(ARCHIVES_HEAD_START)?;
        each(gateways, |gateway| {
            gateway.link.connect();
            gateway.launch(true)?;
            gateway.change(|it| it.life = Life::Up);
            self.sync(gateway)
                .with_context(|| format!("{} could not sync before its backlog", gateway.name))?;
            gateway.retire();
            Ok(())
        })
    }

    fn save(&self, gateway: &Machine, objects: Range<usize>, flags: &[&str]) -> Result<()> {
        if objects.is_empty() {
            return Ok(());
        }
        let mut answers: Vec<(Saved, Instant)> = Vec::with_capacity(objects.len());
        let files = objects.clone().map(|object| (self.dataset.name(object), self.dataset.bytes(object)));
        gateway.node.put_many(flags, files, |saved| answers.push((saved, Instant::now())))?;

        let numbers: Option<Vec<_>> =
            answers.iter().map(|(saved, _)| self.dataset.object_named(&saved.name)).collect();
        let numbers = numbers.context("`put` answered with a name that it was not given")?;
        ensure!(
            numbers.len() == objects.len(),
            "{} saved {} objects of {}",
            gateway.name,
            numbers.len(),
            objects.len()
        );
        self.record.update(gateway.name.number, |book| {
            for (object, (saved, at)) in numbers.into_iter().zip(answers) {
                book.saved(object, saved.id, self.dataset.phase(object), at);
            }
        });
        Ok(())
    }

    /// Waits until each machine has the whole roster and all that was published, and hears every archive.
    fn await_core(&self, core: &[&Machine]) -> Result<()> {
        let objects = self.record.replicated() as u64;
        let fleet = self.workload.fleet;
        let members = (fleet.gateways + fleet.archives + fleet.analysts) as u64;
        let ready = |it: &Status| {
            it.is_settled()
                && it.roster.members == members
                && it.objects.known == objects
                && it.holders.live == it.holders.total
        };
        core.iter().try_for_each(|machine| {
            let mut patience = self.patience();
            loop {
                ensure!(!machine.node.has_crashed(), machine.node.exited());
                let status = machine.node.status()?;
                if ready(&status) {
                    return Ok(());
                }
                if !patience.lasts(status.objects.known + status.objects.held) {
                    return Err(harness::Error::TimedOut(format!(
                        "{} to be ready: {status:?}",
                        machine.name
                    ))
                    .into());
                }
                self.rest(POLL)?;
            }
        })
    }
}

/// Does something to many at once, and fails if it failed for any.
pub(super) fn each<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    side_by_side(items, work).into_iter().collect()
}
