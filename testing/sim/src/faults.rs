//! What happens to the mesh: saves, nudges, removals, and faults.

use std::fmt::Display;
use std::time::Duration;

use blindmesh_roster::{Role, Roster, Tip, Trust};
use blindmesh_store::Shelf;
use blindmesh_sync::{Engine, Now};
use blindmesh_unseal::OpeningKey;

use crate::Violation;
use crate::cast::{ADMINS, entropy};
use crate::erasure::admit_and_remove_a_laptop;
use crate::liar::{Liar, Lie};
use crate::machine::Machine;
use crate::network::Process;
use crate::world::World;

impl World {
    /// Does one random thing to one random machine.
    pub fn act(&mut self) -> Result<(), Violation> {
        let machine = self.dice.usize(..self.machines.len());
        match self.dice.u8(..100) {
            0..35 => self.save()?,
            35..47 => (0..self.machines.len()).for_each(|machine| self.start(machine)),
            47..51 => self.nudge(machine)?,
            51..55 => self.machines.iter_mut().for_each(|machine| machine.side = 0),
            55..60 => self.partition(),
            60..65 => self.unplug(machine),
            65..74 => self.crash(machine)?,
            74..78 => self.pause(machine),
            78..81 => self.fail_disk(machine),
            81..85 => self.take_image(machine),
            85..91 => self.replace_disk(machine)?,
            91..93 => self.clone_gateway(),
            93..95 => self.rot(machine),
            95..97 => self.turn_liar(machine),
            _ => self.remove(machine)?,
        }
        Ok(())
    }

    /// Counts a fault, once it is certain to be applied.
    pub fn fault(&mut self, machine: usize, story: impl Display) {
        self.tally.faults += 1;
        self.tell(machine, story);
    }

    pub fn pick(&mut self, is_fit: impl Fn(&Machine) -> bool) -> Option<usize> {
        let fit: Vec<_> = (0..self.machines.len()).filter(|&n| is_fit(&self.machines[n])).collect();
        self.dice.choice(fit)
    }

    pub fn save(&mut self) -> Result<(), Violation> {
        let role = if self.dice.u8(..6) == 0 { Role::Analyst } else { Role::Gateway };
        let now = self.now;
        let Some(machine) = self.pick(|machine| machine.role == role && machine.paused_until <= now) else {
            return Ok(());
        };
        if self.process(machine).is_none() {
            return Ok(());
        }
        let (count, sizes) =
            [(20, 0..300), (20, 0..300), (4, 0..40_000), (1, 250_000..500_000)][self.dice.usize(..4)].clone();
        let plaintexts: Vec<_> = (0..self.dice.usize(1..=count))
            .map(|_| vec![self.dice.u8(..); self.dice.usize(sizes.clone())])
            .collect();
        self.save_these(machine, &plaintexts)
    }

    pub fn save_these(&mut self, machine: usize, plaintexts: &[Vec<u8>]) -> Result<(), Violation> {
        let (Some(process), now) = (self.process(machine), self.now) else { return Ok(()) };
        let saved = self.machines[machine].save(plaintexts, &mut self.dice).unwrap_or_else(|_| {
            self.ledger.unacknowledged.extend(plaintexts.iter().map(|plaintext| blake3::hash(plaintext)));
            Vec::new()
        });
        self.tell(machine, format_args!("saves {saved:?}"));
        self.tally.objects += saved.len() as u64;
        saved
            .into_iter()
            .zip(plaintexts)
            .for_each(|(id, plaintext)| self.ledger.save(id, machine, plaintext, now));
        self.drive(process, Engine::saved)
    }

    /// Its clock stands still meanwhile, and its driver then says for how long.
    pub fn suspend(&mut self, machine: usize, time: Duration) -> Result<(), Violation> {
        let Some(process) = self.process(machine) else { return Ok(()) };
        self.fault(machine, format!("is suspended for {time:?}"));
        self.machines[machine].paused_until = self.now + time + Duration::from_micros(1);
        self.run_for(time)?;
        self.machines[machine].lose_time(time);
        self.call(process, |engine, _| engine.note_lost_time(time));
        self.run_for(Duration::from_micros(1))
    }

    pub fn nudge(&mut self, machine: usize) -> Result<(), Violation> {
        let Some(process) = self.process(machine).filter(|_| self.machines[machine].paused_until <= self.now)
        else {
            return Ok(());
        };
        self.tell(machine, "syncs");
        let id = self.call(process, Engine::sync);
        self.ledger.nudged.insert(machine, id);
        self.ledger.synced.remove(&machine);
        self.carry_out(process)
    }

    fn partition(&mut self) {
        let sides: Vec<_> = self.machines.iter().map(|_| self.dice.u8(..3).min(1)).collect();
        self.fault(0, format_args!("partition {sides:?}"));
        self.machines.iter_mut().zip(&sides).for_each(|(machine, &side)| machine.side = side);
        self.cut(|here, there| sides[here] != sides[there]);
    }

    fn unplug(&mut self, machine: usize) {
        self.fault(machine, "has its connections cut");
        self.cut(|here, _| here == machine);
    }

    fn crash(&mut self, machine: usize) -> Result<(), Violation> {
        let is_power_cut = self.dice.bool();
        if self.process(machine).is_some() {
            self.fault(machine, if is_power_cut { "loses power" } else { "is killed" });
        }
        self.stop(machine, is_power_cut)?;
        if self.dice.bool() {
            self.start(machine);
        }
        Ok(())
    }

    fn pause(&mut self, machine: usize) {
        let until = self.now + Duration::from_millis(self.dice.u64(..25_000));
        self.fault(machine, format_args!("is paused until {until:?}"));
        self.machines[machine].paused_until = until.max(self.machines[machine].paused_until);
    }

    fn fail_disk(&mut self, machine: usize) {
        let disk = self.machines[machine].disk.clone();
        if self.dice.bool() {
            self.fault(machine, "fills its disk");
            disk.set_capacity(Some(
                disk.files().iter().map(|(_, len)| len).sum::<u64>() + self.dice.u64(..200_000),
            ));
        } else {
            self.fault(machine, "fails its syncs");
            disk.fail_syncs(true);
            self.ledger.failed_disks.insert(machine);
        }
    }

    pub fn take_image(&mut self, machine: usize) {
        self.tell(machine, "is imaged");
        let machine = &mut self.machines[machine];
        machine.image = Some((machine.disk.snapshot(), machine.roster.clone(), self.now));
    }

    /// Rolls a disk back to its image, or wipes it if it has none.
    pub fn replace_disk(&mut self, machine: usize) -> Result<(), Violation> {
        if !self.may_lose(machine) {
            return Ok(());
        }
        self.stop(machine, true)?;
        let since = match self.machines[machine].image.take() {
            Some((image, roster, taken_at)) => {
                self.machines[machine].disk.restore(&image);
                self.machines[machine].roster = roster;
                taken_at
            }
            None => {
                self.machines[machine].disk = blindmesh_store::MemDisk::with_seed(self.dice.u64(..));
                self.ledger.rotted.remove(&machine);
                Now::ZERO
            }
        };
        self.fault(machine, format_args!("gets its disk of {since:?}"));
        self.ledger.forgive(machine, since);
        self.start(machine);
        Ok(())
    }

    /// The promises hold across the loss of any two archives, so no run harms a third.
    fn may_lose(&mut self, machine: usize) -> bool {
        let harmed = &mut self.ledger.harmed;
        let is_archive = self.machines[machine].role == Role::Archive;
        !is_archive || harmed.contains(&machine) || harmed.len() < 2 && harmed.insert(machine)
    }

    fn clone_gateway(&mut self) {
        let Some(original) =
            self.pick(|machine| machine.role == Role::Gateway).filter(|_| self.machines.len() < 14)
        else {
            return;
        };
        self.fault(original, "is cloned");
        let Machine { name, role, signer, config, roster, disk, .. } = &self.machines[original];
        let mut twin = Machine::new(
            format!("{name}'"),
            *role,
            signer.clone(),
            config.clone(),
            roster.clone(),
            &mut self.dice,
        );
        twin.has_priorities = self.machines[original].has_priorities;
        twin.disk.restore(&disk.snapshot());
        if self.ledger.torn.contains(&original) {
            self.ledger.torn.insert(self.machines.len());
        }
        self.machines.push(twin);
        self.start(self.machines.len() - 1);
    }

    fn rot(&mut self, machine: usize) {
        if self.machines[machine].role != Role::Archive || !self.may_lose(machine) {
            return;
        }
        for _ in 0..self.dice.u8(1..4) {
            let disk = self.machines[machine].disk.clone();
            if let Some((path, len)) = self.dice.choice(disk.files()).filter(|(_, len)| *len > 0) {
                self.fault(machine, format_args!("rots in {path}"));
                disk.flip_bit(&path, self.dice.u64(..8 * len));
                self.ledger.rotted.insert(machine);
                self.ledger.torn.insert(machine);
            }
        }
    }

    /// Whether three honest archives would be left without this machine.
    fn can_spare(&self, machine: usize) -> bool {
        let is_sound = |&n: &usize| {
            let is_liar = self.liar.as_ref().is_some_and(|liar| liar.machine == n);
            n != machine
                && self.machines[n].role == Role::Archive
                && !is_liar
                && !self.ledger.removed.contains(&self.machines[n].id())
        };
        self.machines[machine].role != Role::Archive || (0..self.machines.len()).filter(is_sound).count() >= 3
    }

    fn turn_liar(&mut self, machine: usize) {
        if self.liar.is_none()
            && self.machines[machine].role == Role::Archive
            && self.can_spare(machine)
            && self.may_lose(machine)
        {
            let liar = Liar::new(machine, &mut self.dice);
            self.fault(machine, format_args!("starts to lie: {:?}", liar.lie));
            self.ledger.has_garbled_bodies |= matches!(liar.lie, Some(Lie::GarblesBodies));
            self.ledger.liars.insert(self.machines[machine].id());
            self.liar = Some(liar);
        }
    }

    pub fn remove(&mut self, target: usize) -> Result<(), Violation> {
        let (admin, id) = (self.dice.usize(..ADMINS), self.machines[target].id());
        let is_able =
            self.machines[admin].role == Role::Analyst && self.machines[admin].paused_until <= self.now;
        let Some(process) = self.process(admin).filter(|_| is_able && target >= ADMINS) else {
            return Ok(());
        };
        if self.ledger.removed.contains(&id) || !self.can_spare(target) || !self.may_lose(target) {
            return Ok(());
        }
        self.fault(admin, format!("removes {}", self.machines[target].name));
        self.ledger.removed.insert(id);
        let takes_a_laptop = self.erasure.takes_a_laptop(id);
        self.mint_after(process, |engine, roster| {
            if takes_a_laptop {
                admit_and_remove_a_laptop(engine.signer(), roster);
            }
            let holdings = engine.holdings();
            let runs = holdings.runs(Shelf::Listed, id).iter();
            let tips = runs.map(|run| Tip { start: run.start, end: run.end, id: run.tip }).collect();
            roster.remove(engine.signer(), vec![Trust { machine: id, tips }]).expect("an admin may remove");
        })
    }

    /// An admin changes the roster, and mints a generation for what it has become.
    pub fn mint_after(
        &mut self,
        admin: Process,
        change: impl FnOnce(&mut Engine, &mut Roster),
    ) -> Result<(), Violation> {
        let key = OpeningKey::generate(&mut entropy(&mut self.dice)).sealing_key();
        let roster = self.call(admin, |engine, now| {
            let mut roster = engine.roster().clone();
            change(engine, &mut roster);
            roster.mint(engine.signer(), key).expect("an admin may mint");
            let records =
                roster.beyond(engine.roster().ids()).into_iter().map(|record| record.bytes().clone());
            engine.add_records(now, &records.collect::<Vec<_>>()).expect("its own records are valid");
            roster
        });
        self.ledger.mint(&roster);
        self.carry_out(admin)
    }

    /// Ends every fault but the liar's, and nudges everyone, as link-up hooks would.
    pub fn heal(&mut self) -> Result<(), Violation> {
        self.tell(0, "== healing");
        for machine in 0..self.machines.len() {
            self.machines[machine].side = 0;
            self.machines[machine].disk.set_capacity(None);
            if self.ledger.failed_disks.contains(&machine) {
                self.stop(machine, true)?;
                self.machines[machine].disk.fail_syncs(false);
            }
            self.start(machine);
            self.process(machine)
                .ok_or_else(|| Violation::WillNotStart(self.machines[machine].name.clone()))?;
        }
        let resumed_at = self.machines.iter().map(|machine| machine.paused_until).max().unwrap_or_default();
        self.run_for(resumed_at.saturating_sub(self.now))?;
        (0..self.machines.len()).try_for_each(|machine| self.nudge(machine))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_does_not_lift_the_cap_on_a_removed_gateways_objects() -> Result<(), Violation> {
        let (mut world, spell) = (World::found(0, false), Duration::from_secs(60));
        let first = |role| world.machines.iter().position(|machine| machine.role == role).unwrap();
        let (gateway, unaware) = (first(Role::Gateway), first(Role::Archive));
        let aware = unaware + 1;
        world.machines.iter_mut().for_each(|machine| machine.config.suspect_cap_bytes = 1);
        (0..world.machines.len()).try_for_each(|machine| world.stop(machine, false))?;
        world.heal()?;
        world.run_for(spell)?;

        // It goes on publishing to one archive, which does not hear of the removal.
        let is_cut_off = |machine| machine == gateway || machine == unaware;
        (0..world.machines.len()).for_each(|n| world.machines[n].side = is_cut_off(n).into());
        world.cut(|here, there| is_cut_off(here) != is_cut_off(there));
        let publisher = world.process(gateway).unwrap();
        for _ in 0..3 {
            world.machines[gateway].save(&[vec![0; 100]], &mut world.dice).unwrap();
            world.drive(publisher, Engine::saved)?;
            world.run_for(spell)?;
        }
        while world.ledger.removed.is_empty() {
            world.remove(gateway)?;
        }
        world.stop(gateway, false)?;
        world.machines[unaware].side = 0;

        for _life in 0..3 {
            world.run_for(spell)?;
            let status = world.call(world.process(aware).unwrap(), Engine::status);
            assert!((1..3).contains(&status.objects.suspect), "{:?}", status.objects);
            assert!(status.alerts.iter().any(|alert| alert.code == "suspect_cap"));
            world.stop(aware, true)?;
            world.start(aware);
        }
        Ok(())
    }
}
