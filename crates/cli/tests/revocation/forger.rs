//! A thief who signs roster records by hand, with a stolen laptop's key, on any past that it likes.

use blindmesh_lab::harness::Node;
use blindmesh_node::Folder;
use blindmesh_roster::{Deed, Profile, Record, Request, Role, Roster};
use blindmesh_seal::{Heads, MachineKey, ObjectId, OsEntropy, SealingKey, Signer};

use crate::attacker::roster_of;

pub struct Forger {
    folder: Folder,
    pub signer: Signer,
    pub roster: Roster,
    forged: Vec<Record>,
}

impl Forger {
    /// Stops the laptop, and takes its key.
    pub fn stealing(laptop: &Node) -> Self {
        laptop.stop();
        let (folder, roster) = (Folder::new(laptop.dir()), roster_of(laptop));
        let signer = Signer::new(folder.machine_key().unwrap(), roster.mesh());
        Self { folder, signer, roster, forged: Vec::new() }
    }

    /// Returns the past that ends with the new record.
    pub fn sign(&mut self, past: &Heads, deed: Deed) -> Heads {
        self.forged.push(Record::sign(&self.signer, past.clone(), deed).unwrap());
        Heads::new(self.forged.last().map(Record::id))
    }

    /// The roster with as many of the records as it takes.
    pub fn filled(mut self) -> Roster {
        self.roster.merge(&Vec::from_iter(self.forged.iter().map(|it| it.bytes().clone())), true).unwrap();
        assert!(self.roster.is_full());
        self.roster
    }

    /// Writes the records into the laptop's folder. It passes on the valid ones when it next syncs.
    pub fn plant(&self) {
        let mut file = self.roster.to_bytes();
        for record in &self.forged {
            file.extend((record.bytes().len() as u32).to_le_bytes());
            file.extend(record.bytes());
        }
        std::fs::write(self.folder.path().join("identity/roster"), file).unwrap();
    }
}

/// A machine that exists only as a key.
pub fn made_up(role: Role, name: &str) -> Profile {
    let sealing_key = (role == Role::Analyst).then(|| SealingKey::from_seed(&[7; 32]));
    Request::new(&MachineKey::generate(&mut OsEntropy), role, name, None, None, sealing_key)
        .unwrap()
        .profile()
}

/// A deed that does nothing, and differs for each number.
pub fn junk(number: usize, objects: usize) -> Deed {
    Deed::Restore { objects: vec![ObjectId::of(&number.to_le_bytes()); objects].into() }
}
