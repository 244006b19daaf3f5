//! Doing what an event says to the roster.

use std::time::Instant;

use anyhow::{Context, Result};

use super::machine::{Life, Machine};
use super::stage::Stage;
use crate::harness::{Node, Role};
use crate::workload::Name;

impl Stage {
    pub(super) fn remove(&self, targets: &[&Machine], admin: &Machine, not_stolen: bool) {
        for target in targets {
            let mut flags = self.sparing(target.name);
            flags.extend(not_stolen.then(|| "--not-stolen".to_owned()));
            let flags: Vec<_> =
                flags.iter().map(String::as_str).chain(["--force"]).chain(self.haste()).collect();
            match self.as_admin(admin, |node| Ok(node.remove(target.node.name(), &flags)?)) {
                Ok(()) => {
                    target.change(|it| it.removed = true);
                    self.put_out(target);
                    self.record.removals.lock().push((target.name, Instant::now()));
                }
                Err(error) => {
                    self.record.could_not_apply(format!("the removal of {}: {error:#}", target.name))
                }
            }
        }
    }

    /// The flags that keep an admin's command from waiting for a dark archive, since every later event waits for it.
    fn haste(&self) -> impl Iterator<Item = &str> {
        let is_dark = |archive: &Machine| {
            let condition = archive.condition();
            condition.life != Life::Unadmitted && !condition.removed && !condition.is_live()
        };
        self.of(Role::Archive).any(is_dark).then_some(["--sync-timeout", "1s"]).into_iter().flatten()
    }

    /// The flags that keep `remove` from taking along the analysts that `target` admitted.
    fn sparing(&self, target: Name) -> Vec<String> {
        let admitted =
            self.members(Role::Analyst).into_iter().filter(|it| self.descends_from(it.name, target));
        admitted.flat_map(|it| ["--keep".to_owned(), it.name.to_string()]).collect()
    }

    fn descends_from(&self, name: Name, ancestor: Name) -> bool {
        let admitter = |name: &Name| self.machine(*name).condition().admitted_by;
        std::iter::successors(admitter(&name), admitter).any(|it| it == ancestor)
    }

    /// Admits and starts the next machine of a role.
    pub(super) fn admit(&self, role: Role, admin: &Machine) -> Option<&Machine> {
        let admitted =
            self.next_newcomer(role, admin.name).context("no machine is left").and_then(|newcomer| {
                let nodes = [newcomer.node.clone()];
                let flags: Vec<_> =
                    self.haste().chain((role == Role::Analyst).then_some("--admin")).collect();
                self.as_admin(admin, |node| Ok(self.fleet.admit_with(node, &nodes, &flags)?))?;
                Ok(newcomer)
            });
        let newcomer =
            admitted.map_err(|error| self.record.could_not_apply(format!("an admission: {error:#}"))).ok()?;
        newcomer.link.join_side_of(&admin.link);
        let side = admin.condition().side;
        newcomer.change(|it| (it.life, it.side) = (Life::Down, side));
        self.set_links(&[newcomer], true);
        self.restart(&[newcomer]);
        Some(newcomer)
    }

    fn next_newcomer(&self, role: Role, admin: Name) -> Option<&Machine> {
        self.of(role).skip(self.workload.fleet.of(role)).find(|machine| {
            let mut free = false;
            machine.change(|it| {
                free = it.admitted_by.is_none();
                it.admitted_by.get_or_insert(admin);
            });
            free
        })
    }

    /// An admin's commands work whether or not its node is running.
    fn as_admin(&self, admin: &Machine, commands: impl Fn(&Node) -> Result<()>) -> Result<()> {
        match admin.condition().life {
            Life::Down => commands(&admin.node),
            life => admin.visit(commands).with_context(|| format!("{} is {life:?}", admin.name))?,
        }
    }

    /// Puts out the newcomers whose admission a concurrent removal of their admitter has voided.
    ///
    /// Whether the removal had seen the admission is a race that the workload leaves open, so this
    /// once the lab takes a member's word.
    pub(super) fn note_void_admissions(&self) {
        let removed: Vec<_> = self.record.removals.lock().iter().map(|(name, _)| *name).collect();
        let newcomers = self.machines().filter(|it| it.name.number >= self.workload.fleet.of(it.name.role));
        let in_doubt = |it: &&Machine| {
            it.condition().is_member() && removed.iter().any(|out| self.descends_from(it.name, *out))
        };
        for newcomer in newcomers.filter(in_doubt) {
            let Some(Ok(roster)) = self.live_core().first().and_then(|member| member.visit(Node::members))
            else {
                return;
            };
            if roster.iter().any(|member| member.name == newcomer.node.name() && member.removed) {
                newcomer.change(|it| it.removed = true);
                self.put_out(newcomer);
            }
        }
    }
}
