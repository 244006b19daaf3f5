//! A mesh that keeps shares, for tests that play one scene.

use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::{Request, Roster, Trust};
use blindmesh_seal::{MachineKey, Signer};
use blindmesh_sync::{ArchiveShare, Config};

use super::*;
use crate::line::Line;
use crate::machine::Machine;

pub const ADMIN: usize = 0;
pub const MINUTE: Duration = Duration::from_secs(60);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

pub type Holders = BTreeMap<ObjectId, BTreeSet<usize>>;
pub type Outcome<T = ()> = Result<T, Violation>;

pub fn offer(room: u64) -> Offer {
    Offer { room: NonZeroU64::new(room), ..Offer::default() }
}

/// One admin, and then the archives and the gateways, on short links and with the usual settings.
pub struct Mesh {
    pub world: World,
    pub gateways: Range<usize>,
}

impl Mesh {
    pub fn of(copies: u8, archives: usize, gateways: usize) -> Outcome<Self> {
        Self::on(
            Terms { copies: Some(copies), archives: vec![(None, offer(AMPLE_ROOM)); archives] },
            gateways,
        )
    }

    pub fn on(terms: Terms, gateways: usize) -> Outcome<Self> {
        let (mut dice, archives) = (Rng::with_seed(0), terms.archives.len());
        let (recovery, mut machines) =
            cast::found_on(&terms, Cast { analysts: 1, archives, gateways }, &mut dice);
        for machine in &mut machines {
            (machine.config, machine.line) = (Config::for_role(machine.role), Line::new(1, 1 << 24, 1 << 24));
        }
        let mut world = World::among(recovery, machines, dice, false);
        (0..world.machines.len()).for_each(|machine| world.start(machine));
        world.run_for(MINUTE / 2)?;
        Ok(Self { world, gateways: 1 + archives..1 + archives + gateways })
    }

    pub fn running_archives(&self) -> Vec<usize> {
        let is_one =
            |&n: &usize| self.world.machines[n].role == Role::Archive && self.world.process(n).is_some();
        (0..self.world.machines.len()).filter(is_one).collect()
    }

    pub fn holders(&self) -> Holders {
        self.world.holders_among(self.running_archives())
    }

    pub fn keepers(&mut self, gateway: usize) -> BTreeSet<usize> {
        let (archives, producer) = (self.running_archives(), self.world.machines[gateway].id());
        let shares = self.world.call(self.world.process(archives[0]).unwrap(), |it, _| it.shares().clone());
        (0..self.world.machines.len())
            .filter(|&n| shares.is_keeper(producer, self.world.machines[n].id()))
            .collect()
    }

    pub fn save(&mut self, gateway: usize, bytes: usize) -> Outcome<ObjectId> {
        let world = &mut self.world;
        let plaintext = Vec::from_iter(std::iter::repeat_with(|| world.dice.u8(..)).take(bytes));
        let id = world.machines[gateway].save(std::slice::from_ref(&plaintext), &mut world.dice).unwrap()[0];
        world.ledger.save(id, gateway, &plaintext, world.now);
        world.nudge(gateway).map(|()| id)
    }

    /// Each gateway saves an object.
    pub fn write(&mut self) -> Outcome<Vec<ObjectId>> {
        let ids = self.gateways.clone().map(|gateway| self.save(gateway, 2000)).collect();
        self.world.run_for(MINUTE)?;
        ids
    }

    /// Each hears of the roster as it visits, and then starts afresh.
    pub fn inform_gateways(&mut self) -> Outcome {
        self.gateways.clone().try_for_each(|gateway| self.world.nudge(gateway))?;
        self.world.run_for(MINUTE / 6)?;
        for gateway in self.gateways.clone() {
            self.world.stop(gateway, false)?;
            self.world.start(gateway);
        }
        self.world.run_for(MINUTE / 6)
    }

    pub fn sign(&mut self, change: impl FnOnce(&Signer, &mut Roster)) -> Outcome {
        let admin = self.world.process(ADMIN).unwrap();
        self.world.mint_after(admin, |engine, roster| change(engine.signer(), roster))?;
        self.world.run_for(MINUTE)
    }

    pub fn stop(&mut self, archives: &[usize]) -> Outcome {
        archives.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        self.world.run_for(MINUTE)
    }

    pub fn remove(&mut self, archives: &[usize]) -> Outcome {
        let ids = Vec::from_iter(archives.iter().map(|&n| self.world.machines[n].id()));
        self.world.ledger.removed.extend(&ids);
        archives.iter().try_for_each(|&archive| self.world.stop(archive, false))?;
        let targets = ids.into_iter().map(|machine| Trust { machine, tips: [].into() }).collect();
        self.sign(|signer, roster| _ = roster.remove(signer, targets).unwrap())
    }

    pub fn admit(&mut self, count: usize, offer: Offer) -> Outcome<Range<usize>> {
        let first = self.world.machines.len();
        let keys = Vec::from_iter(
            (0..count).map(|_| MachineKey::generate(&mut cast::entropy(&mut self.world.dice))),
        );
        let request = |(key, n): (&MachineKey, usize)| {
            let request = Request::new(
                key,
                Role::Archive,
                &format!("new-{n}"),
                Some(&format!("new-{n}:1")),
                None,
                None,
            );
            request.unwrap().offering(key, offer).unwrap()
        };
        let requests = Vec::from_iter(keys.iter().zip(first..).map(request));
        self.sign(|signer, roster| _ = roster.admit(signer, &requests, false).unwrap())?;
        for (key, n) in keys.into_iter().zip(first..) {
            let (roster, config) =
                (self.world.machines[ADMIN].roster.clone(), Config::for_role(Role::Archive));
            let (signer, dice) = (Signer::new(key, roster.mesh()), &mut self.world.dice);
            let mut machine = Machine::new(format!("new-{n}"), Role::Archive, signer, config, roster, dice);
            machine.line = Line::new(1, 1 << 24, 1 << 24);
            self.world.machines.push(machine);
            self.world.start(n);
        }
        self.world.run_for(MINUTE).map(|()| first..first + count)
    }

    pub fn drain(&mut self, archive: usize) -> Outcome {
        let id = self.world.machines[archive].id();
        self.sign(|signer, roster| _ = roster.drain(signer, id, true).unwrap())
    }

    /// As the admin's laptop sees it.
    pub fn share_of(&mut self, archive: usize) -> ArchiveShare {
        let id = self.world.machines[archive].id();
        self.world.status_of(ADMIN).archives.into_iter().find(|it| it.id == id).unwrap().share.unwrap()
    }

    pub fn skip(&mut self, time: Duration) -> Outcome {
        for archive in self.running_archives() {
            self.world.call(self.world.process(archive).unwrap(), |engine, _| engine.let_days_pass(time));
        }
        self.world.run_for(MINUTE)
    }

    pub fn alerts(&mut self, machine: usize) -> BTreeMap<String, String> {
        self.world.status_of(machine).alerts.into_iter().map(|it| (it.code, it.message)).collect()
    }
}

pub fn copies(holders: &Holders) -> BTreeSet<usize> {
    holders.values().map(BTreeSet::len).collect()
}

pub fn some(archives: &BTreeSet<usize>, count: usize) -> Vec<usize> {
    archives.iter().copied().take(count).collect()
}
