//! The checks that are made once the faults have stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, ObjectId};
use blindmesh_store::scan::{self, Found, FoundBodies, Keys};
use blindmesh_store::{Error, LargeFile};
use blindmesh_sync::{Alert, Engine, Keep, State, Status};
use blindmesh_unseal::{decrypt, object_keys};
use bytes::Bytes;

use crate::Violation;
use crate::erasure::openable;
use crate::world::World;

/// The hour for which `slow_archive` names an archive, by the slowest clock.
const NAMED_FOR: Duration = Duration::from_secs(4_500);

impl World {
    /// The machines that nobody tried to remove, and that do not lie.
    pub fn members(&self) -> Vec<usize> {
        let is_liar = |n| self.liar.as_ref().is_some_and(|liar| liar.machine == n);
        (0..self.machines.len())
            .filter(|&n| !self.ledger.removed.contains(&self.machines[n].id()) && !is_liar(n))
            .collect()
    }

    /// Whether its latest sync has returned.
    pub fn has_synced(&self, machine: usize) -> bool {
        self.ledger.synced.get(&machine) >= self.ledger.nudged.get(&machine)
    }

    fn status(&mut self, machine: usize) -> Status {
        self.call((machine, self.machines[machine].life), Engine::status)
    }

    /// Every publisher has had everything replicated, even while an archive lies.
    pub fn check_drained(&mut self) -> Result<(), Violation> {
        for machine in self.members() {
            let status = self.status(machine);
            if status.objects.unreplicated > 0 {
                return Err(Violation::Saved(format!("never drained: {status:?}")));
            }
        }
        Ok(())
    }

    /// Runs until the check passes. A liar that held up an upload stays named for an hour, though it has reformed. So that
    /// alert alone may outlast the usual time, and the check must pass in full once the hour is over.
    pub fn run_until_converged(
        &mut self,
        check: fn(&mut Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let named_until = self.now + NAMED_FOR;
        let Err(violation) = self.run_until(check) else { return Ok(()) };
        for machine in self.members() {
            let status = self.status(machine);
            if status.alerts.iter().any(|alert| self.names_a_liar(machine, alert)) {
                self.ledger.held_up.insert(status.name);
            }
        }
        if self.ledger.held_up.is_empty() || !matches!(violation, Violation::Converges(_)) {
            return Err(violation);
        }
        check(self)?;
        self.ledger.held_up.clear();
        self.run_within(named_until.saturating_sub(self.now), check)
    }

    /// Only a liar that is still a member counts, since its removal ends the alert at once.
    fn names_a_liar(&self, machine: usize, alert: &Alert) -> bool {
        let is_member = |id| self.machines[machine].roster.member(id).is_some();
        let mut liars =
            self.machines.iter().filter(|it| self.ledger.liars.contains(&it.id()) && is_member(it.id()));
        alert.code == "slow_archive" && liars.any(|it| alert.message.ends_with(&format!(": {}", it.name)))
    }

    pub fn check_converged(&mut self) -> Result<(), Violation> {
        if self.keeps_shares() {
            return self.check_shares();
        }
        let members = self.members();
        let is_unharmed =
            |n: &usize| self.machines[*n].role == Role::Archive && !self.ledger.harmed.contains(n);
        let archive = members.iter().copied().find(is_unharmed).expect("at most two of three are harmed");
        let (expected, held) = (self.status(archive), self.objects_on(archive, true));
        for &machine in &members {
            let (status, role) = (self.status(machine), self.machines[machine].role);
            let complaint = self.compare(machine, &status, &expected, &held);
            if let Some(complaint) = complaint {
                return Err(Violation::Converges(format!("{complaint}\n{status:?}\nagainst\n{expected:?}")));
            }
            if role != Role::Archive && !self.has_synced(machine) {
                return Err(Violation::Converges(format!("{}'s sync never returned", status.name)));
            }
        }
        self.check_nothing_lost(&held)
    }

    fn compare(
        &self,
        machine: usize,
        status: &Status,
        expected: &Status,
        held: &BTreeSet<ObjectId>,
    ) -> Option<&'static str> {
        let keep = self.machines[machine].config.keep;
        let has = self.objects_on(machine, keep == Keep::All);
        // A gateway takes no census, so it alone cannot tell what it has from what the archives have.
        let takes_census = status.role != Role::Gateway;
        let known = if takes_census || keep == Keep::Own { held.len() } else { has.len() };
        // An object that was never replicated can lose every copy. Whoever listed it must say so, for good.
        let lost = if takes_census { self.objects_on(machine, false).difference(held).count() } else { 0 };
        // If it was this disk that rotted, it says that too.
        let has_rotted = status.counters.damaged > 0 && self.ledger.rotted.contains(&machine);
        let is_alarm = |alert: &Alert| alert.code == "below_three";
        let is_grounded = |alert: &Alert| match alert.code.as_str() {
            "damaged" => lost > 0 && has_rotted,
            "keys_lost" => lost > 0 && has_rotted && self.has_batch_without_keys(machine, held),
            "slow_archive" => self.ledger.held_up.contains(&status.name) && self.names_a_liar(machine, alert),
            "gateway_slow_archive" => {
                alert.gateways.iter().all(|it| self.ledger.held_up.contains(it)) && !alert.gateways.is_empty()
            }
            // Admins here make no envelopes.
            "no_key" => true,
            _ => lost > 0 && is_alarm(alert),
        };
        let has_same_digest = status.objects.digest == expected.objects.digest;
        let complaints = [
            (lost > 0 && !status.alerts.iter().any(is_alarm), "a loss goes unnoticed"),
            (status.state != State::Ready, "not ready"),
            (status.roster.digest != expected.roster.digest, "rosters differ"),
            (keep != Keep::Own && !has.is_superset(held), "objects are missing"),
            (status.role == Role::Archive && has != *held, "archives differ"),
            (status.objects.known != known as u64, "the count is wrong"),
            (known != held.len() && self.ledger.harmed.is_empty(), "it lists what no archive has or lost"),
            (has_same_digest != (known == held.len()), "the digest is wrong"),
            (status.objects.below_three != lost as u64, "the count below three is wrong"),
            (
                !status
                    .alerts
                    .iter()
                    .all(|alert| is_grounded(alert) || self.is_true_of_clones(status, alert)),
                "an alert stands",
            ),
        ];
        complaints.into_iter().find_map(|(is_so, complaint)| is_so.then_some(complaint))
    }

    /// Whether a disk has lost the reader seal of a batch that no archive holds.
    fn has_batch_without_keys(&self, machine: usize, held: &BTreeSet<ObjectId>) -> bool {
        let keys = scan::keys(&self.machines[machine].disk, self.recovery.mesh_id())
            .expect("a healed disk can be read");
        self.found_on(machine).iter().any(|found| {
            found.batch.items().all(|item| !held.contains(&item.id))
                && found
                    .batch
                    .capsules()
                    .any(|id| !keys.capsules.get(&id).is_some_and(|it| it.has_reader_seal()))
        })
    }

    /// Whether an alert tells of clones, and only of gateways that have one.
    pub fn is_true_of_clones(&self, status: &Status, alert: &Alert) -> bool {
        let has_clone = |name: &String| self.machines.iter().any(|other| other.name == format!("{name}'"));
        match alert.code.as_str() {
            "cloned" => has_clone(&status.name),
            "gateway_cloned" => alert.gateways.iter().all(has_clone),
            _ => false,
        }
    }

    pub fn check_nothing_lost(&self, held: &BTreeSet<ObjectId>) -> Result<(), Violation> {
        for (id, object) in self.ledger.objects.iter().filter(|(id, _)| !held.contains(id)) {
            let producer = &self.machines[object.machine];
            if object.is_replicated {
                return Err(Violation::Replicated(format!("{id:?} of {} is lost", producer.name)));
            }
            if !object.is_forgiven && !self.ledger.removed.contains(&producer.id()) {
                return Err(Violation::Saved(format!("{id:?} of {} is lost", producer.name)));
            }
        }
        Ok(())
    }

    fn found_on(&self, machine: usize) -> Vec<Found> {
        let mut all = Vec::new();
        let scanned = scan::batches(&self.machines[machine].disk, self.recovery.mesh_id(), |found| {
            all.push(found);
            Ok::<_, Error>(())
        });
        scanned.expect("a healed disk can be read");
        all
    }

    /// The batches that have their bodies and their capsules, and on an archive what opens those.
    fn held_on(&self, machine: usize) -> Vec<Found> {
        let keys = scan::keys(&self.machines[machine].disk, self.recovery.mesh_id())
            .expect("a healed disk can be read");
        let needs_seal = self.machines[machine].role == Role::Archive;
        let openable = openable(&keys);
        let has_capsule =
            |id| if needs_seal { openable.contains(&id) } else { keys.capsules.contains_key(&id) };
        let mut found = self.found_on(machine);
        found.retain(|found| bodies(found).is_some() && found.batch.capsules().all(has_capsule));
        found
    }

    /// What a machine's disk lists, or holds intact, by a scan that does not ask the node.
    pub fn objects_on(&self, machine: usize, with_bodies: bool) -> BTreeSet<ObjectId> {
        let found = if with_bodies { self.held_on(machine) } else { self.found_on(machine) }.into_iter();
        found.flat_map(|found| found.batch.items().map(|item| item.id).collect::<Vec<_>>()).collect()
    }

    /// The objects on a producer's disk whose capsules are all those of their log's last batch.
    pub fn under_last_capsules(&self, machine: usize) -> BTreeSet<ObjectId> {
        let all = Vec::from_iter(
            self.found_on(machine).into_iter().map(|it| it.batch).filter(|it| it.account().is_none()),
        );
        let is_under_last = |batch: &&Batch| {
            let log = blindmesh_seal::Priority::at(batch.first());
            let last = all
                .iter()
                .filter(|it| blindmesh_seal::Priority::at(it.first()) == log)
                .max_by_key(|it| it.first());
            last.is_some_and(|last| batch.capsules().all(|id| last.capsules().any(|it| it == id)))
        };
        all.iter().filter(is_under_last).flat_map(|batch| batch.items().map(|item| item.id)).collect()
    }

    /// The recovery key and any one archive's disk give back exactly what was saved.
    pub fn check_disks(&self) -> Result<(), Violation> {
        let mut archives = self.members().into_iter().filter(|&n| self.machines[n].role == Role::Archive);
        archives.try_for_each(|archive| self.check_disk(archive))
    }

    fn check_disk(&self, archive: usize) -> Result<(), Violation> {
        let keys = scan::keys(&self.machines[archive].disk, self.recovery.mesh_id())
            .expect("a healed disk can be read");
        let opens = |found: &Found| bodies(found).and_then(|bodies| self.open(&found.batch, bodies, &keys));
        self.held_on(archive).iter().find(|found| opens(found).is_none()).map_or(Ok(()), |found| {
            let batch = found.batch.reference();
            Err(Violation::Authentic(format!("{batch:?} does not open to what was saved")))
        })
    }

    fn open(&self, batch: &Batch, mut bodies: Bytes, keys: &Keys) -> Option<()> {
        let seeds: Option<Vec<_>> =
            batch.capsules().map(|id| self.recovery.open_capsule(keys.capsules.get(&id)?).ok()).collect();
        let seeds = seeds?;
        if batch.account().is_some() {
            return Some(());
        }
        for (item, key) in batch.items().zip(object_keys(batch, &seeds[0], seeds.get(1)).ok()?) {
            let plaintext = decrypt(
                self.recovery.mesh_id(),
                batch.producer(),
                &key,
                &bodies.split_to(item.size as usize),
            )
            .ok()?;
            self.ledger.was_saved_as(item.id, &plaintext).then_some(())?;
        }
        Some(())
    }
}

fn bodies(found: &Found) -> Option<Bytes> {
    let whole = |file: &LargeFile| {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < file.size() {
            bytes.extend(file.read(bytes.len() as u64, 1 << 20).ok()?);
        }
        Some(bytes.into())
    };
    match &found.bodies {
        FoundBodies::Small(bytes) => Some(bytes.clone()),
        FoundBodies::Large(file) => whole(file),
        FoundBodies::Absent | FoundBodies::Rotten(_) => None,
    }
}
