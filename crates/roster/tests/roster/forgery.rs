//! Records as a thief signs them, with no builder to keep them within bounds.

use blindmesh_roster::{Deed, Profile, Record, Role, Roster, Trust};
use blindmesh_seal::{Heads, MachineId};

use crate::cast::*;

/// What the thief, `b`, has signed.
pub struct Forgery {
    pub start: Heads,
    pub past: Heads,
    pub records: Vec<Record>,
}

impl Forgery {
    pub fn on(roster: &Roster) -> Self {
        Self { start: roster.heads().clone(), past: roster.heads().clone(), records: Vec::new() }
    }

    pub fn sign(&mut self, author: &str, deed: Deed) {
        let record = Record::sign(&signer(author), self.past.clone(), deed).unwrap();
        self.past = Heads::new([record.id()]);
        self.records.push(record);
    }

    pub fn repeat(&mut self, times: usize, author: &str, deed: &Deed) {
        (0..times).for_each(|_| self.sign(author, deed.clone()));
    }

    /// Signs on an earlier past. What follows has seen that too.
    pub fn backdate(&mut self, past: Heads, author: &str, deed: Deed) {
        let latest = std::mem::replace(&mut self.past, past);
        self.sign(author, deed);
        self.past = Heads::new(self.past.iter().chain(latest.iter()));
    }
}

pub fn admission(mut machines: Vec<Profile>) -> Deed {
    machines.sort_by_key(|machine| machine.id);
    Deed::Admit { admin: machines[0].role == Role::Analyst, machines }
}

pub fn appointment(name: &str) -> Deed {
    admission(vec![request(name, Role::Analyst).profile()])
}

pub fn gateway(key: &str, name: &str, replaces: Option<MachineId>) -> Profile {
    Profile { replaces: replaces.map(Box::new), ..request_as(key, name, Role::Gateway).profile() }
}

pub fn removal(names: &[impl AsRef<str>]) -> Deed {
    let mut targets =
        Vec::from_iter(names.iter().map(|name| Trust { machine: id(name.as_ref()), tips: [].into() }));
    targets.sort_by_key(|target| target.machine);
    Deed::Remove { targets }
}

pub fn nothing() -> Deed {
    Deed::Restore { objects: Vec::new().into() }
}
