//! What a thief signs to cut a gateway off. Chance alone would seldom put these deeds in a useful order.

use blindmesh_roster::{Deed, Profile, Record, Role, Roster, Trust};

use super::cast::*;
use super::mesh::Sign;
use super::mesh::{Mesh, bytes};

pub struct Plotter {
    /// The past that it signs on, which may lack most honest records.
    branch: Roster,
    /// All that it has signed, and all that the mesh had at the theft. Its archives are given this.
    roster: Roster,
    records: u64,
}

impl Plotter {
    pub fn new(mesh: &Mesh) -> Self {
        let roster = mesh.rosters[ADA].clone();
        Self { branch: roster.clone(), roster, records: 0 }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn records(&self) -> u64 {
        self.records
    }

    /// Nothing comes of it without an admin's key.
    pub fn plot(&mut self, mesh: &mut Mesh) {
        if !mesh.stolen.contains(&BEN) {
            return;
        }
        let victims = [&ARCHIVES[..], &ARCHIVES, &ARCHIVES[..1], &ARCHIVES[1..]][mesh.dice.usize(..4)];
        let as_gateway = |&who: &usize| profile_as(who, who, Role::Gateway);
        match mesh.dice.u8(..16) {
            0..4 => {
                self.usurp(mesh);
                let analysts = &[ADA, DORA][..mesh.dice.usize(..3)];
                let recast = [victims, analysts, &[VICTIM]].concat();
                self.admit(mesh, "recasts machines as gateways", recast.iter().map(as_gateway).collect());
            }
            4..6 => self.usurp(mesh),
            6..9 => {
                let old = victims.iter().map(|&who| old_request(who).profile());
                self.admit(mesh, "moves archives back to their old addresses", old.collect());
            }
            9..12 => self.remove(mesh, victims),
            12 => self.remove(mesh, &[VICTIM]),
            13 => self.remove(mesh, &[ADA]),
            14 => self.admit(mesh, "admits the gateway again", vec![as_gateway(&VICTIM)]),
            _ => {
                let dummies = DUMMIES.take(mesh.dice.usize(1..=DUMMIES.len()));
                let dummies = dummies.map(|who| listening_request(who).profile());
                self.admit(mesh, "admits archives that never answer", dummies.collect());
            }
        }
        if self.branch.machine(id(HOSTILE[0])).is_none() {
            self.admit(
                mesh,
                "admits its archives",
                HOSTILE.map(|who| listening_request(who).profile()).into(),
            );
        }
    }

    /// On the earliest past that it can, it hands over to a second key and removes the stolen one. That voids
    /// all that the stolen key has honestly admitted since.
    fn usurp(&mut self, mesh: &mut Mesh) {
        self.branch = mesh.pasts.iter().find(|past| past.is_admin(id(BEN))).expect("an admin").clone();
        let second_key = profile_as(MADE_UP[0], MADE_UP[0], Role::Analyst);
        self.sign(mesh, "admits a second key", Deed::Admit { admin: true, machines: vec![second_key] });
        self.remove(mesh, &[BEN]);
    }

    fn admit(&mut self, mesh: &mut Mesh, story: &str, mut machines: Vec<Profile>) {
        machines.sort_by_key(|profile| profile.id);
        self.sign(mesh, story, Deed::Admit { admin: false, machines });
    }

    fn remove(&mut self, mesh: &mut Mesh, machines: &[usize]) {
        let mut targets =
            Vec::from_iter(machines.iter().map(|&who| Trust { machine: id(who), tips: [].into() }));
        targets.sort_by_key(|target| target.machine);
        let names = Vec::from_iter(machines.iter().map(|&who| name(who)));
        self.sign(mesh, &format!("removes {names:?}"), Deed::Remove { targets });
    }

    /// A deed that is not valid on this branch is dropped.
    fn sign(&mut self, mesh: &mut Mesh, story: &str, deed: Deed) {
        let author = if self.branch.is_admin(id(BEN)) { BEN } else { MADE_UP[0] };
        let signs: &[Sign] =
            if mesh.dice.bool() { &[Record::sign] } else { &[Record::sign_version_1, Record::sign] };
        let is_taken = signs.iter().any(|sign| {
            let record =
                sign(signer(author), self.branch.heads().clone(), deed.clone()).expect("a small record");
            self.branch.merge(&bytes(&[record]), true).is_ok()
        });
        if is_taken {
            mesh.tell(|| format!("the thief, as {}, {story}", name(author)));
            self.roster.absorb(&self.branch).expect("valid records");
            self.records += 1;
        }
    }
}
