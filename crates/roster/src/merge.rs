//! Rule 7: taking records from peers and from disk, and choosing which to send.

use std::collections::BTreeSet;

use blindmesh_seal::{MachineId, MeshId, RecordId};
use bytes::Bytes;

use crate::graph::Graph;
use crate::list::Source;
use crate::past::{Index, Past};
use crate::view::View;
use crate::{Error, Record, Roster, Standing, rights};

impl Roster {
    /// Takes the records, given parents first, and says how many were new. After an error nothing
    /// has changed.
    ///
    /// From a machine that is not a member, only records whose author is a member or the recovery key
    /// are taken, with their past. If that leaves none of the new ones, the error is
    /// [`Error::Unsponsored`]. Once the roster [is full](Self::is_full), the rest are passed over.
    pub fn merge(&mut self, records: &[Bytes], from_member: bool) -> Result<usize, Error> {
        self.merge_awaiting(records, from_member, &BTreeSet::new())
    }

    /// The same, but the `awaited` records are taken from anybody, with their past. A machine that sends nothing until it
    /// has a removal must never refuse that removal.
    pub fn merge_awaiting(
        &mut self,
        records: &[Bytes],
        from_member: bool,
        awaited: &BTreeSet<RecordId>,
    ) -> Result<usize, Error> {
        let mut unknown = Vec::new();
        for bytes in records {
            if !self.contains(&Record::id_of(self.mesh(), bytes)?) {
                unknown.push(bytes);
            }
        }
        let claims_recovery = |bytes: &&Bytes| Record::claimed_author(bytes) == Ok(self.recovery_id());
        if unknown.is_empty() || self.is_full() && !unknown.iter().any(claims_recovery) {
            return Ok(0);
        }
        if !from_member {
            self.check_sponsor(&unknown, awaited)?;
        }
        let mut new: Vec<_> =
            unknown.iter().map(|bytes| Record::verify(self.mesh(), bytes)).collect::<Result<_, _>>()?;
        if !from_member {
            new = sponsored(self.graph(), &self.with_what_fits(&new)?, awaited);
        }
        let before = self.record_count();
        *self = Self::of(self.mesh(), self.with_what_fits(&new)?)?;
        Ok(self.record_count() - before)
    }

    /// The id of these bytes, if they are a record that is not here, and that was signed by somebody who [`Self::may_remove`].
    pub fn lacks_from_an_admin(&self, bytes: &Bytes) -> Option<RecordId> {
        let id = Record::id_of(self.mesh(), bytes).ok().filter(|id| !self.contains(id))?;
        let is_an_admins = Record::claimed_author(bytes).is_ok_and(|author| self.may_remove(author));
        (is_an_admins && Record::verify(self.mesh(), bytes).is_ok()).then_some(id)
    }

    fn with_what_fits(&self, records: &[Record]) -> Result<Graph, Error> {
        let mut graph = with(self.mesh(), self.graph().clone(), &self.graph().backed_by_recovery(records))?;
        for record in records {
            if !graph.is_full() {
                add(self.mesh(), &mut graph, record.clone())?;
            }
        }
        Ok(graph)
    }

    /// Takes every record of another copy of the same roster.
    pub fn absorb(&mut self, other: &Self) -> Result<(), Error> {
        if other.mesh() != self.mesh() {
            return Err(Error::BadSignature);
        }
        self.extend(&other.beyond(self.ids()))
    }

    pub(crate) fn extend(&mut self, records: &[Record]) -> Result<(), Error> {
        *self = Self::of(self.mesh(), with(self.mesh(), self.graph().clone(), records)?)?;
        Ok(())
    }

    /// Anyone can sign thousands of records, so a stranger's lot gets one signature checked before the rest.
    fn check_sponsor(&self, records: &[&Bytes], awaited: &BTreeSet<RecordId>) -> Result<(), Error> {
        for bytes in records.iter().rev() {
            let author = Record::claimed_author(bytes)?;
            let is_awaited = || Record::id_of(self.mesh(), bytes).is_ok_and(|id| awaited.contains(&id));
            if self.is_admin(author) || author == self.recovery_id() || is_awaited() {
                return Record::verify(self.mesh(), bytes).map(drop);
            }
        }
        Err(Error::Unsponsored)
    }

    /// The records that a peer lacks if it has `known`, parents first. Unknown ids are ignored.
    pub fn beyond(&self, known: impl Iterator<Item = RecordId>) -> Vec<Record> {
        self.beyond_first(0, known)
    }

    /// The same, if it also has all that this copy had when its [`Self::record_count`] was `count`.
    pub fn beyond_first(&self, count: usize, known: impl Iterator<Item = RecordId>) -> Vec<Record> {
        let graph = self.graph();
        let mut known = graph.closure(known.filter_map(|id| graph.index(&id)));
        known.extend(&Past::first(count));
        select(graph, |index| !known.contains(index))
    }

    /// All that a machine that is out may be sent: the proof of that, and the restatements, with
    /// their past. A stranger gets nothing.
    pub fn proof_for(&self, machine: MachineId) -> Vec<Record> {
        if self.standing(machine) == Standing::Stranger {
            return Vec::new();
        }
        let (graph, view) = (self.graph(), self.view());
        let mut proof: Vec<Index> = view.standing_removals(machine).collect();
        if proof.is_empty() && self.standing(machine) != Standing::Member {
            // Its admission is void through the removal of an admin, perhaps several steps up.
            let admins = self.machines().filter(|other| graph.grants_to(other.id).any(|grant| grant.admin));
            proof.extend(admins.flat_map(|admin| view.standing_removals(admin.id)));
        }
        let proof = graph.closure(proof.into_iter().chain(graph.restatements.iter().copied()));
        select(graph, |index| proof.contains(index))
    }

    /// A roster of exactly these records, given parents first.
    pub fn from_records<'a>(mesh: MeshId, records: impl Iterator<Item = &'a [u8]>) -> Result<Self, Error> {
        let records: Vec<Record> =
            records.map(|bytes| Record::verify(mesh, bytes)).collect::<Result<_, _>>()?;
        Self::of(mesh, with(mesh, Graph::default(), &records)?)
    }

    /// Every record, parents first, each behind its length as four little-endian bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        Self::with_file_parts(&self.beyond(std::iter::empty()), |parts| parts.concat())
    }

    /// Lends what [`Self::to_bytes`] would give for these records, in parts that take no second copy of them.
    pub fn with_file_parts<T>(records: &[Record], with: impl FnOnce(&[&[u8]]) -> T) -> T {
        let length = |record: &Record| u32::try_from(record.bytes().len()).expect("a record is bounded");
        let lengths: Vec<_> = records.iter().map(|record| length(record).to_le_bytes()).collect();
        let parts = lengths.iter().zip(records).flat_map(|(length, record)| [&length[..], record.bytes()]);
        with(&Vec::from_iter(parts))
    }

    /// Reads what [`Self::to_bytes`] wrote. A damaged file gives up what is intact, which peers then
    /// complete; it is an error only if not even the founding is left.
    pub fn from_bytes(mesh: MeshId, file: &[u8]) -> Result<Self, Error> {
        Self::of(mesh, with_intact(mesh, Graph::default(), file, &()))
    }

    /// The same, but the records stay in the file's buffer, so that they are never in memory twice.
    pub fn from_buffer(mesh: MeshId, file: &Bytes) -> Result<Self, Error> {
        Self::of(mesh, with_intact(mesh, Graph::default(), file, file))
    }

    /// Adds what is intact of another such file, from this machine's own disk.
    pub fn absorb_bytes(&mut self, file: &[u8]) -> Result<(), Error> {
        // Otherwise every start would keep a second copy of all that follows from the records.
        if !self.has_all_of(file) {
            *self = Self::of(self.mesh(), with_intact(self.mesh(), self.graph().clone(), file, &()))?;
        }
        Ok(())
    }

    /// Whether such a file has a founding, and no record that is not here.
    pub fn has_all_of(&self, file: &[u8]) -> bool {
        let is_here = |bytes| Record::id_of(self.mesh(), bytes).is_ok_and(|id| self.contains(&id));
        Self::split_bytes(file).next().is_some() && Self::split_bytes(file).all(is_here)
    }

    /// The records in what [`Self::to_bytes`] wrote, unchecked.
    pub fn split_bytes(mut file: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let (length, rest) = file.split_first_chunk()?;
            let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            file = rest;
            Some(record)
        })
    }
}

/// What `offered` has beyond `ours` that an admin or the recovery key signed, or that is awaited, with its past. A record
/// that is taken may admit the author of another, so this goes on until nothing changes.
fn sponsored(ours: &Graph, offered: &Graph, awaited: &BTreeSet<RecordId>) -> Vec<Record> {
    let mut taken = ours.all.clone();
    loop {
        let view = View::new(offered, &taken);
        let is_wanted = |it: &Record| view.has_authority(it.author()) || awaited.contains(&it.id());
        let sponsored =
            offered.records().filter(|&(index, record)| !taken.contains(index) && is_wanted(record));
        let more = offered.closure(sponsored.map(|(index, _)| index));
        if more.len() == 0 {
            return select(offered, |index| taken.contains(index) && !ours.all.contains(index));
        }
        taken.extend(&more);
    }
}

fn with_intact(mesh: MeshId, mut graph: Graph, file: &[u8], source: &impl Source) -> Graph {
    for bytes in Roster::split_bytes(file) {
        if Record::id_of(mesh, bytes).is_ok_and(|id| graph.index(&id).is_none()) {
            // A damaged record costs itself and those that had seen it.
            let _ = Record::verify_in(mesh, bytes, source).and_then(|record| add(mesh, &mut graph, record));
        }
    }
    graph
}

pub(crate) fn with(mesh: MeshId, mut graph: Graph, records: &[Record]) -> Result<Graph, Error> {
    for record in records {
        add(mesh, &mut graph, record.clone())?;
    }
    Ok(graph)
}

fn add(mesh: MeshId, graph: &mut Graph, record: Record) -> Result<(), Error> {
    if graph.index(&record.id()).is_none() {
        let past = graph.closure_of(record.parents().iter())?;
        rights::check(mesh, graph, &record, &past)?;
        if let Some(will) = record.will().filter(|it| it.is_signed(mesh)) {
            graph.wills.entry(will.archive).or_default().entry(will.heir).or_default().push(graph.all.len());
        }
        graph.push(record, past);
    }
    Ok(())
}

fn select(graph: &Graph, wanted: impl Fn(Index) -> bool) -> Vec<Record> {
    graph.records().filter(|&(index, _)| wanted(index)).map(|(_, record)| record.clone()).collect()
}
