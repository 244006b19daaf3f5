//! Notices that archives are about to be removed, so that two admins never each count on those that the other removes.
//!
//! An admin has most of the archives store a notice, and then reads from most of them. Of any two who do so, at least one finds the other's.

use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, RecordId, Signer};
use minicbor::{Decode, Encode};

use crate::record::NOTHING;
use crate::theft::unless_full;
use crate::{Error, Record, Roster};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Notice {
    /// The archives that its author is about to remove.
    #[n(0)]
    archives: Vec<MachineId>,
    /// The earlier notices that no longer stand.
    #[n(1)]
    ends: Vec<RecordId>,
}

impl Roster {
    /// Signs a notice in place of all that this admin has given. With no archives, it only ends those.
    pub fn give_notice(&mut self, signer: &Signer, archives: Vec<MachineId>) -> Result<(), Error> {
        let ends = self.notices().filter(|it| it.0.author() == signer.id()).map(|it| it.0.id()).collect();
        self.sign_notice(signer, Notice { archives, ends })
    }

    /// Ends every admin's notice of an archive. One outlasts a command that was killed.
    pub fn end_notices_of(&mut self, signer: &Signer, archive: MachineId) -> Result<(), Error> {
        let ends = self.notices().filter(|it| it.1.contains(&archive)).map(|it| it.0.id()).collect();
        self.sign_notice(signer, Notice { archives: Vec::new(), ends })
    }

    /// Each admin that is about to remove an archive, with that archive.
    pub fn removals_under_way(&self) -> BTreeSet<(MachineId, MachineId)> {
        self.notices().flat_map(|(record, all)| all.into_iter().map(|it| (record.author(), it))).collect()
    }

    fn sign_notice(&mut self, signer: &Signer, notice: Notice) -> Result<(), Error> {
        if notice.archives.is_empty() && notice.ends.is_empty() {
            return Ok(());
        }
        unless_full(
            self.sign_as(signer, NOTHING, |signer, parents, _| Record::sign_notice(signer, parents, notice)),
        )
    }

    /// The notices that stand, each with those of its archives that are still members.
    fn notices(&self) -> impl Iterator<Item = (&Record, Vec<MachineId>)> {
        let all = || self.graph().records().filter_map(|(_, it)| Some((it, it.notice()?)));
        let ended = BTreeSet::from_iter(all().flat_map(|it| &it.1.ends));
        all()
            .filter(move |(record, _)| !ended.contains(&record.id()) && self.is_admin(record.author()))
            .map(|(record, notice)| {
                (
                    record,
                    Vec::from_iter(notice.archives.iter().copied().filter(|&it| self.member(it).is_some())),
                )
            })
            .filter(|it| !it.1.is_empty())
    }
}
