//! Machines known by name, and histories drawn in a few lines.

use std::collections::BTreeSet;

use blindmesh_roster::{Record, Request, Role, Roster, Tip, Trust};
use blindmesh_seal::{BatchId, MachineId, MachineKey, MeshId, SealingKey, Signer};
use bytes::Bytes;

/// The recovery key's name, as in the model.
pub const ROOT: &str = "recovery";

pub fn key(name: &str) -> MachineKey {
    MachineKey::from_seed(blake3::hash(name.as_bytes()).into())
}

pub fn id(name: &str) -> MachineId {
    key(name).id()
}

pub fn sealing_key(name: &str) -> SealingKey {
    SealingKey::from_seed(blake3::hash(name.as_bytes()).as_bytes())
}

pub fn mesh() -> MeshId {
    static MESH: std::sync::LazyLock<MeshId> =
        std::sync::LazyLock::new(|| MeshId::of(id(ROOT), &sealing_key(ROOT)));
    *MESH
}

pub fn signer(name: &str) -> Signer {
    Signer::new(key(name), mesh())
}

pub fn request(name: &str, role: Role) -> Request {
    request_as(name, name, role)
}

/// The request of the machine whose key is `owner`'s, for another name.
pub fn request_as(owner: &str, name: &str, role: Role) -> Request {
    let sealing_key = role.reads().then(|| sealing_key(owner));
    Request::new(&key(owner), role, name, None, None, sealing_key).unwrap()
}

pub fn bytes(records: &[Record]) -> Vec<Bytes> {
    records.iter().map(|record| record.bytes().clone()).collect()
}

pub fn tip(end: u64) -> Tip {
    Tip { start: 0, end, id: BatchId::from_bytes([end as u8; 32]) }
}

pub fn trust(name: &str, ends: &[u64]) -> Vec<Trust> {
    vec![Trust { machine: id(name), tips: ends.iter().copied().map(tip).collect() }]
}

/// Admins `a`, `b`, `c` and `d`, admitted by the recovery key, and one generation.
pub fn founded() -> Roster {
    let roster = Roster::found(&signer(ROOT), sealing_key(ROOT), &request("a", Role::Analyst)).unwrap();
    roster.admits(ROOT, "b c d").mints(ROOT)
}

/// Each step gives the author's view after it, and leaves the view before it as it was.
pub trait History {
    fn then<T>(&self, step: impl FnOnce(&mut Roster) -> Result<T, blindmesh_roster::Error>) -> Roster;

    fn admits(&self, author: &str, names: &str) -> Roster {
        self.enrols(author, Role::Analyst, names)
    }

    fn enrols(&self, author: &str, role: Role, names: &str) -> Roster {
        let requests: Vec<_> = names.split_whitespace().map(|name| request(name, role)).collect();
        self.then(|roster| roster.admit(&signer(author), &requests, role == Role::Analyst))
    }

    fn removes(&self, author: &str, name: &str) -> Roster {
        self.then(|roster| roster.remove(&signer(author), trust(name, &[])))
    }

    fn mints(&self, author: &str) -> Roster {
        self.then(|roster| roster.mint(&signer(author), sealing_key("a generation")))
    }

    fn restates(&self, names: &str) -> Roster {
        let stay: Vec<_> = names.split_whitespace().map(id).collect();
        self.then(|roster| roster.restate(&signer(ROOT), &stay, Vec::new()))
    }

    /// As `remove` does it on this laptop, but for the generation.
    fn expels(&self, admin: &str, stolen: &str) -> Roster {
        self.then(|roster| {
            let plan = roster.plan_removal(id(admin), &[id(stolen)], &[]);
            let leaving = plan.targets.iter().chain(&plan.dependants);
            let trusted = leaving.map(|&machine| Trust { machine, tips: [].into() }).collect();
            roster.remove_as_planned(&signer(admin), &plan, trusted)
        })
    }

    /// As `recover restate` does it on this laptop, but for the generation.
    fn restates_on(&self, admin: &str, stolen: &str) -> Roster {
        self.then(|roster| {
            let plan = roster.plan_restatement(id(admin), &[id(stolen)], &[]);
            roster.restate_as_planned(&signer(ROOT), &plan, Vec::new())
        })
    }

    fn keeps(&self, admin: &str, name: &str) -> Roster {
        self.then(|roster| roster.keep(&signer(admin), &[id(name)]))
    }

    fn and(&self, other: &Roster) -> Roster {
        self.then(|roster| roster.merge(&bytes(&other.beyond(roster.ids())), true))
    }
}

impl History for Roster {
    fn then<T>(&self, step: impl FnOnce(&mut Roster) -> Result<T, blindmesh_roster::Error>) -> Roster {
        let mut next = self.clone();
        step(&mut next).unwrap();
        next
    }
}

/// The members' names, in order, with spaces between.
pub fn members(roster: &Roster) -> String {
    let names: BTreeSet<_> = roster.members().map(|member| member.name.as_str()).collect();
    Vec::from_iter(names).join(" ")
}
