//! Showing that a key was made an admin, with none of the past of that record.
//!
//! A removal holds whatever became of its author, until a restatement leaves that out. So to know that one may hold,
//! it is enough to have a line of signatures that leads to its author from somebody who was ever an admin.

use std::collections::BTreeMap;

use blindmesh_seal::{Heads, MachineId, RecordId};
use bytes::Bytes;

use crate::account::Machines;
use crate::past::Index;
use crate::{Deed, Record, Roster};

/// The shortest way to show a peer that each key was made an admin.
pub struct Appointments<'a> {
    roster: &'a Roster,
    /// The bytes that it takes, and the last record of them.
    shortest: BTreeMap<MachineId, (usize, Option<Index>)>,
}

impl Appointments<'_> {
    /// The length of [`Self::of`]. `None` if no removal by that key can hold.
    pub fn bytes_of(&self, admin: MachineId) -> Option<usize> {
        self.shortest.get(&admin).map(|&(bytes, _)| bytes)
    }

    /// The records, each of which appoints the author of the next.
    pub fn of(&self, admin: MachineId) -> Vec<Bytes> {
        let appointment = |admin| Some(self.roster.graph().record(self.shortest.get(&admin)?.1?));
        let line = std::iter::successors(appointment(admin), |record| appointment(record.author()));
        let mut line = Vec::from_iter(line.map(|record| record.bytes().clone()));
        line.reverse();
        line
    }
}

impl Roster {
    /// Whether the key is the recovery key, or was ever made an admin and no restatement has left it out since.
    pub fn may_remove(&self, key: MachineId) -> bool {
        let graph = self.graph();
        key == self.recovery_id()
            || graph.grants_to(key).any(|grant| grant.admin && graph.survives(grant.record(), key))
    }

    /// How many restatements there are.
    pub fn restatement_count(&self) -> usize {
        self.graph().restatements.len()
    }

    /// For a peer that has declared these heads.
    pub fn appointments_beyond(&self, heads: &Heads) -> Appointments<'_> {
        let graph = self.graph();
        let known = graph.closure(heads.iter().filter_map(|id| graph.index(&id)));
        let mut shortest = BTreeMap::from([(self.recovery_id(), (0, None))]);
        for &(index, admin) in
            graph.appointments.iter().filter(|&&(index, admin)| graph.survives(index, admin))
        {
            let record = graph.record(index);
            let way = match shortest.get(&record.author()) {
                _ if known.contains(index) => (0, None),
                Some((bytes, _)) => (bytes + record.bytes().len(), Some(index)),
                None => continue,
            };
            shortest.entry(admin).and_modify(|best| *best = way.min(*best)).or_insert(way);
        }
        Appointments { roster: self, shortest }
    }

    /// If records that are not here make `key` an admin, in a line from somebody who [may remove](Self::may_remove), the ids
    /// and authors of those in that line.
    pub fn line_to(&self, records: &[Bytes], mut key: MachineId) -> Vec<(RecordId, MachineId)> {
        let mut line = Vec::new();
        for record in Vec::from_iter(self.follow(records, |author| self.may_remove(author))).iter().rev() {
            if appointed_by(record).contains(&key) {
                key = record.author();
                line.push((record.id(), key));
            }
        }
        line
    }

    /// If records that are not here admit a stranger, in a line from an admin who is out, that admin and the stranger's name.
    pub fn lapsed_sponsor(&self, records: &[Bytes], stranger: MachineId) -> Option<(MachineId, String)> {
        let is_out = |key| self.member(key).is_none() && self.graph().grants_to(key).any(|grant| grant.admin);
        let mut line = self.follow(records, is_out).peekable();
        let sponsor = line.peek()?.author();
        line.find_map(|record| match record.deed() {
            Deed::Admit { machines, .. } => {
                Some((sponsor, machines.iter().find(|it| it.id == stranger)?.name.to_string()))
            }
            _ => None,
        })
    }

    /// The new records whose author `is_trusted`, or was appointed by an earlier of them. A bad signature ends them.
    fn follow(
        &self,
        records: &[Bytes],
        is_trusted: impl Fn(MachineId) -> bool,
    ) -> impl Iterator<Item = Record> {
        let mut appointed = Machines::new();
        let is_new = |bytes: &&Bytes| Record::id_of(self.mesh(), bytes).is_ok_and(|id| !self.contains(&id));
        let verified = records.iter().filter(is_new).filter_map(move |bytes| {
            Record::claimed_author(bytes)
                .ok()
                .filter(|&author| appointed.contains(&author) || is_trusted(author))?;
            let record = Record::verify(self.mesh(), bytes);
            appointed.extend(record.iter().flat_map(appointed_by));
            Some(record)
        });
        verified.map_while(Result::ok)
    }
}

fn appointed_by(record: &Record) -> Vec<MachineId> {
    match record.deed() {
        Deed::Admit { admin: true, machines } => machines.iter().map(|machine| machine.id).collect(),
        // Only the recovery key may sign one, but any other author here could have signed an admission.
        Deed::Restate { seats, .. } => seats.iter().filter(|seat| seat.admin).map(|seat| seat.id).collect(),
        _ => Vec::new(),
    }
}
