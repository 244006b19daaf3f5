//! The roster: a set of records, and the state that follows from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, OnceLock};

use blindmesh_seal::{Heads, MachineId, MeshId, RecordId, SealingKey};

use crate::generations::Generations;
use crate::graph::Graph;
use crate::membership::Membership;
use crate::trust::Decisions;
use crate::view::View;
use crate::{Error, Member, Profile, Record, Standing};

/// A mesh's membership and generations. Clones are cheap, and so is every getter.
#[derive(Clone)]
pub struct Roster(Arc<State>);

pub(crate) struct State {
    mesh: MeshId,
    recovery: (MachineId, SealingKey),
    graph: Graph,
    heads: Heads,
    digest: [u8; 32],
    pub membership: Membership,
    pub generations: Generations,
    pub decisions: Decisions,
    pub copies: Option<usize>,
    pub has_had_shares: bool,
    /// Only readers ask, so these are found then.
    pub doubted_stations: OnceLock<BTreeMap<String, BTreeSet<MachineId>>>,
    pub invitations: OnceLock<crate::guests::Invitations>,
    pub unheard: OnceLock<crate::unheard::Notes>,
    pub seats: OnceLock<crate::Seats>,
}

impl Roster {
    pub(crate) fn of(mesh: MeshId, graph: Graph) -> Result<Self, Error> {
        let recovery = graph.recovery.clone().ok_or(Error::Malformed("the founding is missing"))?;
        let view = View::new(&graph, &graph.all);
        let (membership, generations, decisions) =
            (Membership::of(&view), Generations::of(&view), Decisions::of(&view));
        let copies = crate::shares::copies(&view);
        let has_had_shares =
            graph.records().any(|(_, it)| matches!(it.deed(), crate::Deed::Copies { copies: Some(_) }));
        let (heads, digest) = (graph.named_heads(&generations.barriers), digest(&graph));
        Ok(Self(Arc::new(State {
            mesh,
            recovery,
            graph,
            heads,
            digest,
            membership,
            generations,
            decisions,
            copies,
            has_had_shares,
            doubted_stations: OnceLock::new(),
            invitations: OnceLock::new(),
            unheard: OnceLock::new(),
            seats: OnceLock::new(),
        })))
    }

    pub(crate) fn state(&self) -> &State {
        &self.0
    }

    pub(crate) fn graph(&self) -> &Graph {
        &self.0.graph
    }

    pub(crate) fn view(&self) -> View<'_> {
        View::new(self.graph(), &self.graph().all)
    }

    /// The mesh's id.
    pub fn mesh(&self) -> MeshId {
        self.0.mesh
    }

    /// The recovery key's public signing half.
    pub fn recovery_id(&self) -> MachineId {
        self.0.recovery.0
    }

    /// The recovery key's public decryption half.
    pub fn recovery_key(&self) -> &SealingKey {
        &self.0.recovery.1
    }

    /// The records that no other had seen; or, if there are too many, enough to lead to every removal.
    /// So equal heads do not mean equal rosters: compare the [`digest`](Self::digest).
    pub fn heads(&self) -> &Heads {
        &self.0.heads
    }

    /// Equal on two nodes exactly when they have the same records.
    pub fn digest(&self) -> [u8; 32] {
        self.0.digest
    }

    /// How many records there are. One copy of the roster only grows, so this tells whether it has changed.
    pub fn record_count(&self) -> usize {
        self.graph().all.len()
    }

    /// Whether this record is here.
    pub fn contains(&self, id: &RecordId) -> bool {
        self.graph().index(id).is_some()
    }

    /// Whether these records, and so their whole past, are here.
    pub fn knows(&self, heads: &Heads) -> bool {
        heads.iter().all(|id| self.contains(&id))
    }

    /// One record.
    pub fn record(&self, id: &RecordId) -> Option<&Record> {
        self.graph().index(id).map(|index| self.graph().record(index))
    }

    /// How many records one had seen, which is the same in every copy.
    pub fn depth(&self, id: &RecordId) -> Option<usize> {
        self.graph().index(id).map(|index| self.graph().past(index).len())
    }

    /// Every record, parents first.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.graph().records().map(|(_, record)| record)
    }

    /// Every record's id, parents first.
    pub fn ids(&self) -> impl Iterator<Item = RecordId> {
        self.records().map(Record::id)
    }

    /// Whether a key belongs to the mesh.
    pub fn standing(&self, machine: MachineId) -> Standing {
        self.0.membership.get(machine).map_or(Standing::Stranger, |entry| entry.standing)
    }

    /// A current member.
    pub fn member(&self, machine: MachineId) -> Option<&Member> {
        let entry = self.0.membership.get(machine)?;
        (entry.standing == Standing::Member).then_some(&entry.member)
    }

    /// A machine that was ever admitted.
    pub fn machine(&self, machine: MachineId) -> Option<&Member> {
        self.0.membership.get(machine).map(|entry| &entry.member)
    }

    /// The current members, in order of id.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.with_standing(Standing::Member)
    }

    /// The machines that have this standing, in order of id.
    pub fn with_standing(&self, standing: Standing) -> impl Iterator<Item = &Member> {
        self.0
            .membership
            .entries()
            .iter()
            .filter(move |entry| entry.standing == standing)
            .map(|entry| &entry.member)
    }

    /// Every machine that was ever admitted, in order of id.
    pub fn machines(&self) -> impl Iterator<Item = &Member> {
        self.0.membership.entries().iter().map(|entry| &entry.member)
    }

    /// The current archives, in order of id.
    pub fn archives(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.0.membership.archives()
    }

    /// The current analysts, in order of id.
    pub fn analysts(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.0.membership.analysts()
    }

    /// Whether the machine is a member, and an admin.
    pub fn is_admin(&self, machine: MachineId) -> bool {
        self.member(machine).is_some_and(|member| member.admin)
    }

    /// Who first admitted the machine as what it is.
    pub fn admitted_by(&self, machine: MachineId) -> Option<MachineId> {
        let (graph, described) = (self.graph(), self.profile(machine)?);
        let grants = graph.grants_to(machine).filter(|grant| graph.profile(grant).is_same_machine(described));
        Some(graph.admitter(grants.min_by_key(|grant| graph.rank(grant.record()))?))
    }

    /// The profile that describes the machine.
    pub(crate) fn profile(&self, machine: MachineId) -> Option<&Profile> {
        Some(self.graph().profile(&self.0.membership.get(machine)?.grant))
    }
}

impl fmt::Debug for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Roster").field("mesh", &self.mesh()).field("heads", self.heads()).finish()
    }
}

fn digest(graph: &Graph) -> [u8; 32] {
    let mut heads: Vec<RecordId> = graph.heads.iter().map(|&head| graph.record(head).id()).collect();
    heads.sort_unstable();
    let mut hasher = blake3::Hasher::new_derive_key("blindmesh/1 roster digest");
    for head in heads {
        hasher.update(head.as_bytes());
    }
    hasher.finalize().into()
}
