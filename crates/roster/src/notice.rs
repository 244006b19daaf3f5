//! Notices that archives are about to be removed, so that two admins never each count on those that the other removes.
//!
//! An admin has most of the archives store a notice, and then reads from most of them. Of any two who do so, at least one finds the other's.

use std::collections::{BTreeMap, BTreeSet};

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

/// A notice whose removal may yet come.
struct Standing<'a> {
    record: &'a Record,
    archives: Vec<MachineId>,
    /// Whether another admin has stopped waiting for it. Only its author can know that nothing was signed.
    is_set_aside: bool,
}

impl Standing<'_> {
    fn removals(self) -> impl Iterator<Item = (MachineId, MachineId)> {
        let admin = self.record.author();
        self.archives.into_iter().map(move |it| (admin, it))
    }
}

impl Roster {
    /// Signs a notice in place of all that this admin has given. With no archives, it only ends those.
    pub fn give_notice(&mut self, signer: &Signer, archives: Vec<MachineId>) -> Result<(), Error> {
        let ends =
            self.notices().filter(|it| it.record.author() == signer.id()).map(|it| it.record.id()).collect();
        self.sign_notice(signer, Notice { archives, ends })
    }

    /// Ends this admin's notice of an archive, and sets the others' aside. One outlasts a command that was killed.
    pub fn end_notices_of(&mut self, signer: &Signer, archive: MachineId) -> Result<(), Error> {
        let is_meant = |it: &Standing| {
            it.archives.contains(&archive) && (!it.is_set_aside || it.record.author() == signer.id())
        };
        let ends = self.notices().filter(is_meant).map(|it| it.record.id()).collect();
        self.sign_notice(signer, Notice { archives: Vec::new(), ends })
    }

    /// Each admin that is about to remove an archive, with that archive.
    pub fn removals_under_way(&self) -> BTreeSet<(MachineId, MachineId)> {
        self.notices().filter(|it| !it.is_set_aside).flat_map(Standing::removals).collect()
    }

    /// The same of the notices that are set aside. Nobody waits for those, but each may have been signed, and be on its way.
    pub fn removals_in_doubt(&self) -> BTreeSet<(MachineId, MachineId)> {
        self.notices().filter(|it| it.is_set_aside).flat_map(Standing::removals).collect()
    }

    fn sign_notice(&mut self, signer: &Signer, notice: Notice) -> Result<(), Error> {
        if notice.archives.is_empty() && notice.ends.is_empty() {
            return Ok(());
        }
        unless_full(
            self.sign_as(signer, NOTHING, |signer, parents, _| Record::sign_notice(signer, parents, notice)),
        )
    }

    /// The notices that their own authors have not ended, each with those of its archives whose removal has yet to come.
    fn notices(&self) -> impl Iterator<Item = Standing<'_>> {
        let graph = self.graph();
        let all = || graph.records().filter_map(|(index, it)| Some((index, it, it.notice()?)));
        let mut enders = BTreeMap::<_, BTreeSet<_>>::new();
        for (_, record, notice) in all() {
            notice.ends.iter().for_each(|&it| _ = enders.entry(it).or_default().insert(record.author()));
        }
        all().filter(|it| self.is_admin(it.1.author())).filter_map(move |(index, record, notice)| {
            // A restatement can bring the archive back.
            let is_its =
                |removal| graph.record(removal).author() == record.author() && !graph.saw(index, removal);
            let is_awaited = |&archive: &MachineId| {
                self.member(archive).is_some() && !graph.removals_of(archive).any(is_its)
            };
            let archives = Vec::from_iter(notice.archives.iter().copied().filter(is_awaited));
            let enders = enders.get(&record.id());
            let has_ended = archives.is_empty() || enders.is_some_and(|it| it.contains(&record.author()));
            (!has_ended).then(|| Standing { record, archives, is_set_aside: enders.is_some() })
        })
    }
}
