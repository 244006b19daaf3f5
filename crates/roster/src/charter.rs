//! The charter: powers that no admin can give, since a thief with one laptop could then give them too.

use blindmesh_seal::{MachineId, Signer};
use minicbor::{Decode, Encode};

use crate::past::Past;
use crate::record::NOTHING;
use crate::{Error, Record, Roster};

/// What the recovery key allows. A later release may add fields, which this one ignores.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Charter {
    /// The key that says which programs gateways may run. With none, they take no upgrade.
    #[n(0)]
    pub release_key: Option<MachineId>,
    /// No gateway is upgraded to a release with a lower serial.
    #[n(1)]
    pub least_serial: u64,
}

impl Charter {
    /// What both allow.
    fn and(self, other: Self) -> Self {
        Self {
            release_key: self.release_key.filter(|&key| other.release_key == Some(key)),
            least_serial: self.least_serial.max(other.least_serial),
        }
    }
}

impl Roster {
    /// What all the charters allow that no later one has seen. With none, nothing is allowed.
    pub fn charter(&self) -> Charter {
        let graph = self.graph();
        let signed = graph.records().filter(|(_, record)| graph.is_recovery_key(record.author()));
        let all = Vec::from_iter(signed.filter_map(|(index, record)| Some((index, record.charter()?))));
        let mut replaced = Past::default();
        all.iter().for_each(|&(index, _)| replaced.extend(graph.past(index)));
        let latest = all.into_iter().filter(|&(index, _)| !replaced.contains(index));
        latest.map(|(_, charter)| charter.clone()).reduce(Charter::and).unwrap_or_default()
    }

    /// Signs a charter in place of all that this roster has.
    pub fn sign_charter(&mut self, recovery: &Signer, charter: Charter) -> Result<Record, Error> {
        if recovery.id() != self.recovery_id() {
            return Err(Error::NotRecoveryKey);
        }
        self.sign_as(recovery, NOTHING, |signer, parents, _| Record::sign_charter(signer, parents, charter))
    }
}
