//! A mesh with two admins, two gateways and a charter, whose keys follow from their names.

use blindmesh_roster::{Charter, Request, Role, Roster};
use blindmesh_seal::{MachineId, MachineKey, MeshId, SealingKey, Signer};
use blindmesh_upgrade::{Build, Hash, MayRun, Patch, Release, Rollout, Rollouts, Signed, Spool};

pub const PLATFORM: &str = "arm-linux";

pub fn key(name: &str) -> MachineKey {
    MachineKey::from_seed(blake3::hash(name.as_bytes()).into())
}

pub fn id(name: &str) -> MachineId {
    key(name).id()
}

fn sealing_key() -> SealingKey {
    SealingKey::from_seed(&[1; 32])
}

pub fn signer(name: &str) -> Signer {
    static MESH: std::sync::LazyLock<MeshId> =
        std::sync::LazyLock::new(|| MeshId::of(id("recovery"), &sealing_key()));
    Signer::new(key(name), *MESH)
}

pub fn unchartered() -> Roster {
    let request = |name, role: Role| {
        Request::new(&key(name), role, name, None, None, role.reads().then(sealing_key)).unwrap()
    };
    let mut roster =
        Roster::found(&signer("recovery"), sealing_key(), &request("ada", Role::Analyst)).unwrap();
    roster.admit(&signer("recovery"), &[request("ben", Role::Analyst)], true).unwrap();
    let others =
        [request("cara", Role::Analyst), request("weir", Role::Gateway), request("ford", Role::Gateway)];
    roster.admit(&signer("recovery"), &others, false).unwrap();
    roster
}

pub fn chartered(mut roster: Roster, key: &str, least_serial: u64) -> Roster {
    roster.sign_charter(&signer("recovery"), Charter { release_key: Some(id(key)), least_serial }).unwrap();
    roster
}

pub fn roster() -> Roster {
    chartered(unchartered(), "vault", 0)
}

pub fn program(serial: u64) -> Vec<u8> {
    format!("the program of release {serial}").into_bytes()
}

pub fn hash(bytes: &[u8]) -> Hash {
    <[u8; 32]>::from(blake3::hash(bytes)).into()
}

pub fn release(key: &Signer, serial: u64) -> Signed<Release> {
    let patches =
        vec![Patch { spool: Spool { hash: hash(b"a spool"), size: 5000 }, source: Some(hash(&program(1))) }];
    let build = Build { platform: PLATFORM.into(), hash: hash(&program(serial)), size: 24, patches };
    Signed::sign(
        key,
        &Release { key: key.id(), serial, protocol: 6, oldest_folder: 7, folder: 8, builds: vec![build] },
    )
    .unwrap()
}

/// To all gateways at once.
pub fn rollout(admin: &str, number: u64, release: &Signed<Release>) -> Rollout {
    let release = Some(release.to_blob());
    Rollout {
        admin: id(admin),
        number,
        begun: number,
        stops: Vec::new(),
        release,
        gateways: None,
        first: None,
    }
}

pub fn signed(admin: &str, rollout: &Rollout) -> Vec<u8> {
    Signed::sign(&signer(admin), rollout).unwrap().bytes().to_vec()
}

pub fn may_run(serial: u64) -> MayRun {
    let (roster, mut rollouts) = (roster(), Rollouts::default());
    assert!(
        rollouts.take(&roster, &signed("ada", &rollout("ada", serial, &release(&signer("vault"), serial))))
    );
    rollouts.target(&roster, id("weir")).unwrap().may_run(PLATFORM).unwrap()
}
