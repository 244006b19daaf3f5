//! After the last event: healing every fault, and waiting for the drain and for convergence.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::actions::resume;
use super::machine::{Life, Machine};
use super::patience::Patience;
use super::stage::Stage;
use crate::check::Promise;
use crate::disks;
use crate::harness::{Node, Role, Status, side_by_side};
use crate::workload::Action;

const DRAIN_TICK: Duration = Duration::from_millis(5);
const STATUS_TICK: Duration = Duration::from_millis(50);
const ASK_RESTARTED_EVERY: Duration = Duration::from_millis(500);
const READ_DISKS_EVERY: Duration = Duration::from_millis(500);
const SAY_EVERY: Duration = Duration::from_secs(5);
/// How long faults that the file never lifts may hold up the drain, before the lab lifts them.
const STANDSTILL_BEFORE_HEALING: Duration = Duration::from_secs(10);

impl Stage {
    /// Lets the drain get as far as it can under the faults that the file leaves in place.
    pub(super) fn drain_under_faults(&self, clock: Instant) -> Result<()> {
        let can_move = |gateway: &Machine| {
            gateway.condition().is_live() && self.record.book(gateway.name.number).waiting() > 0
        };
        let patience = Patience::new(STANDSTILL_BEFORE_HEALING + self.slowest_step);
        self.drain_while(clock, patience, || self.of(Role::Gateway).any(can_move))
    }

    /// Waits for every object that is still owed.
    pub(super) fn drain(&self, clock: Instant) -> Result<()> {
        self.drain_while(clock, self.patience_with(Role::Gateway), || self.record.waiting() > 0)
    }

    fn drain_while(
        &self,
        clock: Instant,
        mut patience: Patience,
        unfinished: impl Fn() -> bool,
    ) -> Result<()> {
        let (mut asked_at, mut said_at) = (Instant::now(), Instant::now());
        while unfinished()
            && patience.lasts_with(self.record.replicated() as u64, self.record.waiting() as u64)
        {
            if asked_at.elapsed() > ASK_RESTARTED_EVERY {
                self.ask_restarted_gateways(clock);
                asked_at = Instant::now();
            }
            if said_at.elapsed() > SAY_EVERY {
                self.say(format_args!("{} objects are waiting", self.record.waiting()));
                said_at = Instant::now();
            }
            self.rest(DRAIN_TICK)?;
        }
        Ok(())
    }

    /// A gateway may be killed between noting its receipts and telling `events` of them.
    fn ask_restarted_gateways(&self, clock: Instant) {
        for gateway in self.of(Role::Gateway).filter(|it| self.record.book(it.name.number).waiting() > 0) {
            let Some(started_at) = gateway.condition().started_at.filter(|at| *at > clock) else { continue };
            if gateway.status().is_some_and(|status| status.is_settled()) {
                let at = Instant::now();
                // Events that are still in their pipe come first, for they name the holders.
                let _ = self.rest(STATUS_TICK);
                self.record.update(gateway.name.number, |book| book.replicated_unheard(started_at, at));
            }
        }
    }

    /// Ends every fault but a destruction or a removal.
    pub(super) fn heal_all(&self) {
        let exists = |it: &&Machine| !matches!(it.condition().life, Life::Unadmitted | Life::Destroyed);
        let machines: Vec<_> = self.machines().filter(exists).collect();
        self.note_crashes(&machines);
        let is_ailing = |it: &&Machine| {
            let condition = it.condition();
            condition.life != Life::Up || !condition.connected || condition.side.is_some()
        };
        let ailing: Vec<_> = machines.iter().copied().filter(is_ailing).collect();
        if !ailing.is_empty() {
            self.say("healing every fault");
            self.record.note("the lab heals every fault");
            self.record.mark(&Action::Heal {}, Instant::now());
            self.partition(&[]);
            ailing.iter().for_each(|machine| resume(machine));
            self.set_links(&ailing, true);
            self.restart(&ailing);
            self.note_lines();
        }
        // After a fault, a gateway may hold the only copy of what it has long called replicated.
        let after_faults = self.record.marks().first_fault.is_some();
        self.nudge(if after_faults { &machines } else { &ailing });
    }

    /// When the last member of a role had all of `objects`, if they get there.
    ///
    /// One laggard is asked often, and the rest only when it is done, so that asking costs little.
    pub(super) fn await_all_have(&self, role: Role, objects: u64) -> Result<Option<Instant>> {
        let stranded = self.most_stranded();
        let has_all = |status: &Status| holdings(status) >= objects && status.is_settled_but_for(stranded);
        let mut behind = self.members(role);
        let mut patience = self.patience_with(role);
        let left = |status: &Status| objects.saturating_sub(holdings(status));
        while let Some(laggard) = behind.first() {
            match laggard.status() {
                Some(status) if has_all(&status) => {
                    let mut done =
                        side_by_side(&behind, |it| it.status().is_some_and(|it| has_all(&it))).into_iter();
                    behind.retain(|_| done.next() != Some(true));
                }
                status
                    if patience
                        .lasts_with(status.as_ref().map_or(0, progress), status.as_ref().map_or(0, left)) =>
                {
                    self.rest(STATUS_TICK)?
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(Instant::now()))
    }

    /// How many objects may have been on destroyed archives alone. The others rightly go on counting those
    /// that they heard of, and can never fetch them.
    fn most_stranded(&self) -> u64 {
        let is_any_gone = self.of(Role::Archive).any(|it| it.condition().life == Life::Destroyed);
        if is_any_gone { self.record.casualties().len() as u64 } else { 0 }
    }

    /// When the last analyst listed all of `objects`, if they get there.
    pub(super) fn await_catalogs(&self, objects: u64) -> Result<Option<Instant>> {
        let known = self.await_all_have(Role::Analyst, objects)?;
        // `status` counts an object before its name is in the catalog, and any `ls` waits for that.
        let list = |node: &Node| node.output(node.command(["ls", "nobody/"]));
        let listed = side_by_side(&self.members(Role::Analyst), |analyst| analyst.visit(list));
        let all_answered = listed.iter().all(|answer| matches!(answer, Some(Ok(_))));
        Ok((known.is_some() && all_answered).then(Instant::now))
    }

    /// Waits until each archive has again what rotted on it, if another has that. No `status` shows rot before the
    /// scrub has come to it, so this asks the disks. If they stand still, the checker finds that they differ.
    pub(super) fn await_scrubs(&self) -> Result<()> {
        let (rotted, archives) = (self.rotted.lock().clone(), self.members(Role::Archive));
        let mut patience = self.patience();
        while !rotted.is_empty() {
            let read = |it: &&Machine| disks::holdings(it.node.dir(), self.recovery.mesh_id());
            // A node may be replacing a file under us.
            let disks = side_by_side(&archives, |it| read(it).unwrap_or_default());
            let lacking = archives.iter().zip(&disks).flat_map(|(archive, disk)| {
                rotted.get(&archive.name).into_iter().flatten().filter(|id| !disk.contains(id))
            });
            let left = lacking.filter(|id| disks.iter().any(|disk| disk.contains(id))).count() as u64;
            if left == 0 || !patience.lasts(left) {
                break;
            }
            self.rest(READ_DISKS_EVERY)?;
        }
        Ok(())
    }

    /// Waits until all members agree and nothing is amiss, and tells the checker how that ended.
    pub(super) fn await_agreement(&self) -> Result<()> {
        let (mut patience, stranded) = (self.patience_with(Role::Archive), self.most_stranded());
        loop {
            self.note_void_admissions();
            let members: Vec<_> = Role::ALL.into_iter().rev().flat_map(|role| self.members(role)).collect();
            let statuses = side_by_side(&members, |member| member.status());
            let model = statuses.iter().flatten().find(|status| status.role == Role::Archive);
            let complaints = statuses.iter().map(|status| complaint(status.as_ref(), model, stranded));
            let amiss: Vec<_> = members
                .iter()
                .zip(complaints)
                .filter_map(|(it, complaint)| Some((*it, complaint?)))
                .collect();
            let alarmed: Vec<_> = statuses.iter().flatten().filter(|it| self.has_false_alarm(it)).collect();

            let settled = amiss.is_empty() && alarmed.is_empty();
            let most = statuses.iter().flatten().map(holdings).max().unwrap_or(0);
            let left = statuses.iter().flatten().map(|status| most - holdings(status)).max().unwrap_or(0);
            if settled || !patience.lasts_with(statuses.iter().flatten().map(progress).sum(), left) {
                self.findings.count(
                    Promise::Converges,
                    "members that agree on the roster and the objects",
                    members.len() - amiss.len(),
                );
                amiss.iter().for_each(|(it, why)| {
                    self.findings.broken(Promise::Converges, format!("{} {why}", it.name))
                });
                alarmed.iter().for_each(|it| {
                    self.findings.broken(Promise::Noticed, format!("{} ends with {:?}", it.name, it.alerts))
                });
                return Ok(());
            }
            // A gateway learns the digest of the whole set only when it syncs.
            let gateways: Vec<_> =
                amiss.iter().map(|(it, _)| *it).filter(|it| it.name.role == Role::Gateway).collect();
            side_by_side(&gateways, |gateway| self.sync(gateway));
            self.rest(ASK_RESTARTED_EVERY)?;
        }
    }

    /// Does what an operator must once an object has rotted unsent, for until then its gateway's `sync`
    /// fails, and so do reads by name. Nothing is written off unless the lab caused the loss.
    pub(super) fn write_off_rot(&self) {
        let mut is_any_lost = false;
        for gateway in self.members(Role::Gateway) {
            let rotted = self.record.book(gateway.name.number).rotted_unsent();
            if rotted > 0 && gateway.status().is_some_and(|status| status.has_alert("saved_lost")) {
                self.write_off(gateway, rotted);
                self.sync(gateway).ok();
                is_any_lost = true;
            }
        }
        if is_any_lost {
            let casualties = self.record.casualties().len() as u64;
            // The first is an admin, whose deed the others hear of as they sync.
            self.members(Role::Analyst).into_iter().for_each(|analyst| self.write_off(analyst, casualties));
        }
    }

    fn write_off(&self, machine: &Machine, at_most: u64) {
        let reply = machine.visit(|node| node.json::<serde_json::Value>(&["write-off", "--yes"]));
        match reply.and_then(|reply| reply.ok()?["objects"].as_u64()) {
            Some(objects) if objects <= at_most => {
                self.record.note(format_args!("{} writes off {objects} objects", machine.name))
            }
            Some(objects) => self.findings.broken(
                Promise::Saved,
                format!("{} wrote off {objects} objects, and the lab took {at_most}", machine.name),
            ),
            None => self.findings.broken(Promise::Converges, format!("{} cannot write off", machine.name)),
        }
    }

    /// Runs `sync` to its end.
    pub(super) fn sync(&self, gateway: &Machine) -> Result<()> {
        let timeout = format!("{}s", (STANDSTILL_BEFORE_HEALING + self.slowest_step).as_secs());
        let output = gateway.visit(|node| node.output(node.command(["sync", "--timeout", &timeout])));
        output.context("it is not running")??;
        Ok(())
    }

    /// Whether a node complains of copies or holders, though every archive in the roster is back.
    fn has_false_alarm(&self, status: &Status) -> bool {
        let none_gone = self.of(Role::Archive).all(|it| it.condition().life != Life::Destroyed);
        let all_well = none_gone && self.members(Role::Archive).len() >= 3;
        let is_owed =
            || self.count_lost_on(status).is_some_and(|lost| lost > 0 && lost == status.objects.below_three);
        all_well && (status.has_alert("holders_dark") || (status.has_alert("below_three") && !is_owed()))
    }

    /// How many objects a node lists with no copy, and that the lab took off their gateways' disks.
    /// Those are rightly reported, until an admin writes them off.
    fn count_lost_on(&self, status: &Status) -> Option<u64> {
        let machine = self.machines().find(|it| it.name.to_string() == status.name)?;
        let (casualties, listed) = (self.record.casualties(), machine.visit(Node::ls)?.ok()?);
        Some(listed.iter().filter(|it| it.copies == Some(0) && casualties.contains_key(&it.id)).count() as u64)
    }
}

fn progress(status: &Status) -> u64 {
    let copies = status
        .shares
        .as_ref()
        .map_or(0, |_| status.copies.iter().zip(0..).map(|(objects, n)| objects * n).sum());
    status.objects.known + status.objects.held + copies
}

/// How many objects a member has, of those that its role keeps or counts.
fn holdings(status: &Status) -> u64 {
    if status.keeps_everything() { status.objects.held } else { status.objects.known }
}

fn complaint(status: Option<&Status>, model: Option<&Status>, stranded: u64) -> Option<String> {
    let Some(status) = status else { return Some("does not answer".into()) };
    let model = model.unwrap_or(status);
    if !status.has_caught_up() {
        Some(format!("is {:?}", status.state))
    } else if status.roster.digest != model.roster.digest
        || status.roster.generation != model.roster.generation
    {
        Some(format!("has another roster than {}", model.name))
    } else if !status.agrees_with(model) {
        Some(format!(
            "has other objects ({}) than {} ({})",
            status.objects.known, model.name, model.objects.known
        ))
    } else {
        (!status.is_settled_but_for(stranded)).then(|| format!("has work left: {:?}", status.objects))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn archive(roster: &str, objects: &str, held: u64) -> Status {
        let status = serde_json::json!({
            "name": "archive-0", "role": "archive", "state": "ready",
            "roster": { "digest": roster, "members": 4, "removed": 0 },
            "objects": { "known": 2, "digest": objects, "held": held, "unreplicated": 0, "below_three": 0, "suspect": 0 },
            "holders": { "live": 3, "total": 3 }, "access": { "to_rewrap": 0, "to_erase": 0 },
            "link": { "sent": 0, "received": 0 }, "alerts": [],
        });
        serde_json::from_value(status).unwrap()
    }

    #[test]
    fn a_member_that_differs_in_its_roster_its_objects_or_its_holdings_has_not_converged() {
        let model = archive("a", "b", 2);
        assert_eq!(complaint(Some(&model), Some(&model), 0), None);
        for other in [archive("x", "b", 2), archive("a", "x", 2), archive("a", "b", 1)] {
            assert!(complaint(Some(&other), Some(&model), 0).is_some(), "{other:?}");
        }
    }

    #[test]
    fn an_archive_may_lack_only_what_the_lab_destroyed_and_it_reports_as_having_no_copy() {
        let silent = archive("a", "b", 1);
        let reporting = Status { copies: vec![1, 0, 0, 1], ..silent.clone() };
        assert_eq!(complaint(Some(&reporting), None, 1), None);
        assert!(complaint(Some(&reporting), None, 0).is_some());
        assert!(complaint(Some(&silent), None, 1).is_some());
    }
}
