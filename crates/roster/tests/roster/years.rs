//! The churn of a national fleet, signed as its admins' commands would sign it, but with no roster made after each record.

use std::collections::{BTreeMap, VecDeque};

use blindmesh_roster::{Deed, Error, Profile, Record, Request, Role, Tip, Trust};
use blindmesh_seal::{BatchId, Heads, MachineId, MachineKey, SealingKey, Signer};

/// Gateways, archives, laptops and admins' laptops.
const FLEET: [usize; 4] = [10_000, 120, 55, 5];
/// So many are replaced each year: gateways that have died, stolen ones, archives, and laptops besides one admin's.
const EACH_YEAR: [usize; 4] = [500, 12, 24, 14];
/// How many batches of a busy log a retirement names, and any other removal.
const TIPS: [u64; 2] = [4, 12];

/// That of every generation, and of every laptop.
pub const SECRET: [u8; 32] = [7; 32];

pub struct Years {
    /// Each has seen all before it.
    pub records: Vec<Record>,
    heads: Heads,
    /// They take turns, which is the dearest order.
    admins: VecDeque<Signer>,
    pub gateways: VecDeque<(MachineKey, Profile)>,
    archives: VecDeque<(MachineKey, Profile)>,
    laptops: VecDeque<(MachineKey, Profile)>,
    /// If the machines have really written, the ends of each one's batches. Otherwise removals name made-up ones.
    pub written: Option<BTreeMap<MachineId, Vec<Tip>>>,
    /// How many busy logs each gateway has.
    logs: u64,
    made: u32,
    sealing_key: SealingKey,
}

impl Years {
    /// Admits the fleet.
    pub fn begin(founder: &Signer, heads: Heads, logs: u64) -> Self {
        let mut years = Self {
            records: Vec::new(),
            heads,
            admins: [founder.clone()].into(),
            gateways: VecDeque::new(),
            archives: VecDeque::new(),
            laptops: VecDeque::new(),
            written: None,
            logs,
            made: 0,
            sealing_key: SealingKey::from_seed(&SECRET),
        };
        years.admins = (0..FLEET[3]).map(|_| years.appoint()).collect();
        years.gateways = years.enrol(Role::Gateway, FLEET[0]);
        years.archives = years.enrol(Role::Archive, FLEET[1]);
        years.laptops = years.enrol(Role::Analyst, FLEET[2]);
        years
    }

    /// One more year, with each kind of change spread evenly over it.
    pub fn pass(&mut self) {
        let (new, old) = (self.appoint(), self.admins.pop_front().unwrap());
        self.admins.push_back(new);
        self.retire_laptop(old.id());
        for day in 0..365 {
            for (kind, count) in EACH_YEAR.into_iter().enumerate() {
                for _ in day * count / 365..(day + 1) * count / 365 {
                    match kind {
                        0 | 1 => self.replace_gateway(kind == 1),
                        2 => self.replace_archive(),
                        _ => self.replace_laptop(),
                    }
                }
            }
        }
    }

    /// The new one has the old one's name.
    fn replace_gateway(&mut self, is_stolen: bool) {
        let Profile { id, name, .. } = self.gateways.pop_front().unwrap().1;
        let removal = self.removal(id, self.logs, TIPS[usize::from(is_stolen)]);
        if is_stolen {
            self.sign(Record::sign_wary, removal);
            self.mint();
        } else {
            self.sign(
                |signer, heads, deed| Record::sign_removal(signer, heads, deed, &retirement_of_unclosed(id)),
                removal,
            );
        }
        let (key, new) = self.make(Role::Gateway);
        let new = Profile { name, replaces: Some(id.into()), ..new };
        self.admit(false, vec![new.clone()]);
        self.gateways.push_back((key, new));
    }

    fn replace_archive(&mut self) {
        let (old, new) = (self.archives.pop_front().unwrap().1, self.enrol(Role::Archive, 1));
        self.archives.extend(new);
        // As long as its notice.
        self.sign(Record::sign, Deed::Restore { objects: [blindmesh_seal::ObjectId::of(b"")].into() });
        self.sign(Record::sign_retirement, self.removal(old.id, 0, 0));
    }

    fn replace_laptop(&mut self) {
        let (old, new) = (self.laptops.pop_front().unwrap().1, self.enrol(Role::Analyst, 1));
        self.laptops.extend(new);
        self.retire_laptop(old.id);
    }

    fn retire_laptop(&mut self, laptop: MachineId) {
        self.sign(Record::sign_retirement, self.removal(laptop, 1, TIPS[0]));
        self.mint();
    }

    fn appoint(&mut self) -> Signer {
        let (key, profile) = self.make(Role::Analyst);
        self.admit(true, vec![profile]);
        Signer::new(key, self.admins[0].mesh())
    }

    fn mint(&mut self) {
        self.sign(Record::sign, Deed::Generation { key: self.sealing_key.clone() });
    }

    fn enrol(&mut self, role: Role, count: usize) -> VecDeque<(MachineKey, Profile)> {
        let machines = Vec::from_iter((0..count).map(|_| self.make(role)));
        machines.chunks(250).for_each(|lot| self.admit(false, lot.iter().map(|it| it.1.clone()).collect()));
        machines.into()
    }

    fn admit(&mut self, admin: bool, mut machines: Vec<Profile>) {
        machines.sort_by_key(|machine| machine.id);
        self.sign(Record::sign, Deed::Admit { admin, machines });
    }

    fn sign(&mut self, sign: impl FnOnce(&Signer, Heads, Deed) -> Result<Record, Error>, deed: Deed) {
        let record =
            sign(&self.admins[self.records.len() % self.admins.len()], self.heads.clone(), deed).unwrap();
        self.heads = Heads::new([record.id()]);
        self.records.push(record);
    }

    fn make(&mut self, role: Role) -> (MachineKey, Profile) {
        self.made += 1;
        let key = MachineKey::from_seed(std::array::from_fn(|at| self.made.to_le_bytes()[at % 4]));
        // Nobody is to dial an archive, so its name is as long as a name and an address.
        let name = format!("{role}-{:01$}", self.made, if role == Role::Archive { 40 } else { 8 });
        let sealing_key = role.reads().then(|| self.sealing_key.clone());
        let profile = Request::new(&key, role, &name, None, None, sealing_key).unwrap().profile();
        (key, profile)
    }

    /// Of logs that have had a batch each hour for ten years.
    fn removal(&self, machine: MachineId, logs: u64, tips: u64) -> Deed {
        let tip = |log: u64, at: u64| {
            let (start, id) = (
                (log + 1) << 50,
                blindmesh_seal::ObjectId::of(&[machine.as_bytes(), &[log as u8, at as u8][..]].concat()),
            );
            Tip {
                start,
                end: start + 87_600 - (at << (at + 4).min(12)),
                id: BatchId::from_bytes(*id.as_bytes()),
            }
        };
        let tips = match &self.written {
            Some(all) => all.get(&machine).into_iter().flatten().rev().take(tips as usize).copied().collect(),
            None => (0..logs).flat_map(|log| (0..tips).map(move |at| tip(log, at))).collect(),
        };
        Deed::Remove { targets: vec![Trust { machine, tips }] }
    }
}

fn retirement_of_unclosed(gateway: MachineId) -> blindmesh_roster::RemovalPlan {
    blindmesh_roster::RemovalPlan { is_retirement: true, unclosed: vec![gateway], ..Default::default() }
}
