//! Founding a mesh of a random shape.

use std::time::Duration;

use blindmesh_roster::{Deed, Record, Request, Role, Roster};
use blindmesh_seal::{Heads, MachineKey, SeededEntropy, Signer};
use blindmesh_sync::{Config, Keep};
use blindmesh_unseal::{OpeningKey, RecoveryKey};
use fastrand::Rng;

use crate::machine::Machine;
use crate::shares::Terms;

/// Analysts beyond these may be removed.
pub const ADMINS: usize = 2;

pub fn entropy(dice: &mut Rng) -> SeededEntropy {
    SeededEntropy::new(std::array::from_fn(|_| dice.u8(..)))
}

/// How many machines a mesh has of each role.
pub struct Cast {
    pub analysts: usize,
    pub archives: usize,
    pub gateways: usize,
}

impl Cast {
    pub fn draw(dice: &mut Rng) -> Self {
        Self { analysts: dice.usize(1..=4), archives: dice.usize(3..=6), gateways: dice.usize(1..=3) }
    }
}

/// The recovery key, and the machines: analysts first, all stopped.
pub fn found(cast: Cast, dice: &mut Rng) -> (RecoveryKey, Vec<Machine>) {
    found_on(&Terms::default(), cast, dice)
}

/// The same, of a mesh whose archives may keep shares.
pub fn found_on(terms: &Terms, cast: Cast, dice: &mut Rng) -> (RecoveryKey, Vec<Machine>) {
    found_as(Founding::Today, terms, cast, dice)
}

/// Which release founded a mesh.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Founding {
    Today,
    /// One that had no lists of archives.
    BeforeLists,
}

impl Founding {
    fn roster(self, recovery: &RecoveryKey, founder: &Request) -> Result<Roster, blindmesh_roster::Error> {
        let (signer, key) = (recovery.signer(), recovery.sealing_key());
        if self == Self::Today {
            return Roster::found(&signer, key, founder);
        }
        let founding = Record::sign(&signer, Heads::default(), Deed::Found { recovery: key })?;
        let mut roster = Roster::from_records(signer.mesh(), [&founding.bytes()[..]].into_iter())?;
        roster.admit(&signer, std::slice::from_ref(founder), true)?;
        Ok(roster)
    }
}

/// The same as [`found_on`], by either kind of release.
pub fn found_as(
    founding: Founding,
    terms: &Terms,
    cast: Cast,
    dice: &mut Rng,
) -> (RecoveryKey, Vec<Machine>) {
    let mut entropy = entropy(dice);
    let recovery = RecoveryKey::generate(&mut entropy);
    let counts =
        [(Role::Analyst, cast.analysts), (Role::Archive, cast.archives), (Role::Gateway, cast.gateways)];
    let (mut requests, mut signers) = (Vec::new(), Vec::new());
    for (role, n) in counts.into_iter().flat_map(|(role, count)| (0..count).map(move |n| (role, n))) {
        let (key, name) = (MachineKey::generate(&mut entropy), format!("{role}-{n}"));
        // Now and then the third archive is a home server that can only dial out.
        let address = (role == Role::Archive && (n != 2 || dice.bool())).then(|| format!("{name}:1"));
        let opening_key = (role == Role::Analyst).then(|| OpeningKey::generate(&mut entropy));
        let sealing_key = opening_key.as_ref().map(OpeningKey::sealing_key);
        let (site, offer) =
            terms.archives.get(n).filter(|_| role == Role::Archive).cloned().unwrap_or_default();
        let request = Request::new(&key, role, &name, address.as_deref(), site.as_deref(), sealing_key);
        requests.push(request.and_then(|it| it.offering(&key, offer)).expect("a valid request"));
        signers.push((role, name, Signer::new(key, recovery.mesh_id()), opening_key));
    }
    let mut roster = founding.roster(&recovery, &requests[0]).expect("founding");
    let founder = &signers[0].2;
    for (n, request) in requests.iter().enumerate().skip(1).take(counts[0].1 - 1) {
        roster.admit(founder, std::slice::from_ref(request), n < ADMINS).expect("admitting an analyst");
    }
    roster.admit(founder, &requests[counts[0].1..], false).expect("admitting the rest");
    if terms.copies.is_some() {
        roster.set_copies(founder, terms.copies).expect("setting the number of copies");
    }
    let generation_key = OpeningKey::generate(&mut entropy);
    roster.mint(founder, generation_key.sealing_key()).expect("minting");
    let machines = signers.into_iter().map(|(role, name, signer, opening_key)| {
        let config = config(role, &name, dice);
        let mut machine = Machine::new(name, role, signer, config, roster.clone(), dice);
        machine.opening_keys = opening_key.map(|own| (own, generation_key.clone()));
        machine
    });
    (recovery, machines.collect())
}

fn config(role: Role, name: &str, dice: &mut Rng) -> Config {
    let defaults = Config::for_role(role);
    let keep = if dice.u8(..8) == 0 { [Keep::Catalog, Keep::All][dice.usize(..2)] } else { Keep::Own };
    // Every other laptop is lazy, as laptops are by default.
    let has_catalog = role == Role::Analyst && name.ends_with(['0', '2']);
    Config {
        keep: defaults.keep.max(keep).max(if has_catalog { Keep::Catalog } else { Keep::Own }),
        sync_interval: Duration::from_secs(15),
        scrub_interval: Duration::from_secs(20),
        audit_interval: Duration::from_secs(dice.u64(3..60)),
        ..defaults
    }
}
