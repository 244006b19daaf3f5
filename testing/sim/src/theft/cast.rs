//! The machines of every history. Their keys are made once, since that takes longer than a history.

use std::ops::Range;
use std::sync::LazyLock;

use blindmesh_roster::{Profile, Request, Role};
use blindmesh_seal::{MachineId, MachineKey, MeshId, SealingKey, Signer};
use blindmesh_sync::affinity;

pub const ADA: usize = 0;
pub const BEN: usize = 1;
/// An analyst who is no admin.
pub const CARL: usize = 2;
pub const DORA: usize = 3;
pub const GATEWAYS: [usize; 2] = [4, 5];
pub const ARCHIVES: [usize; 2] = [6, 7];
/// How many machines a mesh starts with.
pub const FOUNDING: usize = 8;
/// Honest machines that may be admitted later.
pub const NEWCOMERS: [usize; 2] = [8, 9];
/// Keys that the thief made.
pub const MADE_UP: [usize; 3] = [10, 11, 12];
pub const RECOVERY: usize = 13;
/// Archives that do as the thief says. Their keys are ground, so that `VICTIM` prefers them.
pub const HOSTILE: [usize; 3] = [14, 15, 16];
/// Archives that are only addresses, where nothing listens.
pub const DUMMIES: Range<usize> = 17..117;
/// The gateway that is never stolen.
pub const VICTIM: usize = GATEWAYS[1];
const HOSTILE_NAMES: [&str; 3] = ["annex-0", "annex-1", "annex-2"];

pub const MACHINES: [(&str, Role); 13] = [
    ("ada", Role::Analyst),
    ("ben", Role::Analyst),
    ("carl", Role::Analyst),
    ("dora", Role::Analyst),
    ("weir", Role::Gateway),
    ("ford", Role::Gateway),
    ("north", Role::Archive),
    ("south", Role::Archive),
    ("eve", Role::Analyst),
    ("brook", Role::Gateway),
    ("spare-0", Role::Analyst),
    ("spare-1", Role::Analyst),
    ("spare-2", Role::Analyst),
];

pub struct Cast {
    pub signers: Vec<Signer>,
    /// Stands for every sealing key. Who can open what is tracked by id.
    pub sealing_key: SealingKey,
    /// By key, then by the machine whose name it asks for, and then by role.
    requests: Vec<Vec<[Request; 3]>>,
    keys: Vec<MachineKey>,
}

pub static CAST: LazyLock<Cast> = LazyLock::new(|| {
    let mut keys = Vec::from_iter((0..=u8::MAX).map(|seed| MachineKey::from_seed([seed; 32])));
    let victim = keys[VICTIM].id();
    keys[HOSTILE[0]..].sort_by_cached_key(|key| affinity(victim, key.id()));
    let (key, sealing_key) = (|who: usize| keys[who].clone(), SealingKey::from_seed(&[0; 32]));
    let mesh = MeshId::of(key(RECOVERY).id(), &sealing_key);
    let request = |who, name, role| {
        let sealing_key = (role == Role::Analyst).then(|| sealing_key.clone());
        Request::new(&key(who), role, name, None, None, sealing_key).expect("a valid request")
    };
    let under_every_name =
        |who| MACHINES.map(|(name, _)| Role::ALL.map(|role| request(who, name, role))).to_vec();
    Cast {
        signers: (0..DUMMIES.end).map(|who| Signer::new(key(who), mesh)).collect(),
        requests: (0..RECOVERY).map(under_every_name).collect(),
        sealing_key,
        keys,
    }
});

pub fn signer(who: usize) -> &'static Signer {
    &CAST.signers[who]
}

pub fn id(who: usize) -> MachineId {
    signer(who).id()
}

pub fn who(machine: MachineId) -> usize {
    CAST.signers.iter().position(|signer| signer.id() == machine).expect("one of the cast")
}

pub fn name(who: usize) -> &'static str {
    match who {
        ..RECOVERY => MACHINES[who].0,
        RECOVERY => "the phrase",
        _ => HOSTILE_NAMES.get(who - HOSTILE[0]).unwrap_or(&"dummy"),
    }
}

/// What an archive asks for at the address where it listens.
pub fn listening_request(who: usize) -> Request {
    archive_request(who, 1)
}

/// The same at an address that it has left.
pub fn old_request(who: usize) -> Request {
    archive_request(who, 2)
}

fn archive_request(who: usize, port: u16) -> Request {
    let name = if DUMMIES.contains(&who) { format!("dummy-{who}") } else { name(who).to_owned() };
    let address = format!("{name}:{port}");
    Request::new(&CAST.keys[who], Role::Archive, &name, Some(&address), None, None).expect("a valid request")
}

/// What a machine honestly asks for.
pub fn request(who: usize) -> &'static Request {
    &CAST.requests[who][who][Role::ALL.partition_point(|&it| it < MACHINES[who].1)]
}

/// What it would ask for under another machine's name.
pub fn profile_as(who: usize, namesake: usize, role: Role) -> Profile {
    CAST.requests[who][namesake][Role::ALL.partition_point(|&it| it < role)].profile()
}
