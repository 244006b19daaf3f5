//! The machines of every history. Their keys are made once, since that takes longer than a history.

use std::sync::LazyLock;

use blindmesh_roster::{Profile, Request, Role};
use blindmesh_seal::{MachineId, MachineKey, MeshId, SealingKey, Signer};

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
}

pub static CAST: LazyLock<Cast> = LazyLock::new(|| {
    let (key, sealing_key) =
        (|who: usize| MachineKey::from_seed([who as u8; 32]), SealingKey::from_seed(&[0; 32]));
    let mesh = MeshId::of(key(RECOVERY).id(), &sealing_key);
    let request = |who, name, role| {
        let sealing_key = (role == Role::Analyst).then(|| sealing_key.clone());
        Request::new(&key(who), role, name, None, None, sealing_key).expect("a valid request")
    };
    let under_every_name =
        |who| MACHINES.map(|(name, _)| Role::ALL.map(|role| request(who, name, role))).to_vec();
    Cast {
        signers: (0..=RECOVERY).map(|who| Signer::new(key(who), mesh)).collect(),
        requests: (0..RECOVERY).map(under_every_name).collect(),
        sealing_key,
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
    MACHINES.get(who).map_or("the phrase", |(name, _)| name)
}

/// What a machine honestly asks for.
pub fn request(who: usize) -> &'static Request {
    &CAST.requests[who][who][MACHINES[who].1 as usize]
}

/// What it would ask for under another machine's name.
pub fn profile_as(who: usize, namesake: usize, role: Role) -> Profile {
    CAST.requests[who][namesake][role as usize].profile()
}
