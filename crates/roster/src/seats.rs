//! Seats: the archives that no stolen admin can have chosen, whatever it has signed.
//!
//! The archives of the first list have them, until a restatement gives them anew. A seat moves only by its holder's own [`Will`].
//! An admin's record carries that, so that it reaches every card, but no admin can make one. One can cost a
//! seat, by a removal that had not seen the will, as it could by removing the heir.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use blindmesh_seal::{Domain, MachineId, MeshId, Signature, Signer};
use minicbor::{Decode, Encode};

use crate::graph::Graph;
use crate::past::{Index, Past};
use crate::record::{NOTHING, decode, encode};
use crate::{Error, FirstList, Record, Roster, armor};

/// A gateway hears the holders at each start, so they are few. More than half of so many are nearly always up.
const MOST_SEATS: usize = 31;
/// Most of fewer may share only one archive with a quorum, or with those that a list was handed over by. If that one lies,
/// or has an old disk, they would vouch for a roster that lacks an announced removal. So a smaller list gives no seats.
const FEWEST_SEATS: usize = 6;
const PREFIX: &str = "blindmesh-will-1:";

/// An archive's own word that it is retired, and which archive takes its seat.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Will {
    /// The one that is retired.
    #[n(0)]
    pub archive: MachineId,
    /// The one that takes its seat, if it has one or comes to.
    #[n(1)]
    pub heir: MachineId,
    #[n(2)]
    signature: Signature,
}

/// Who has the seats.
#[derive(Clone, Debug, Default)]
pub struct Seats {
    /// How many there are. An archive that leaves with no will takes its seat with it, and that still counts here.
    pub count: usize,
    /// The members that hold one or more.
    pub holders: BTreeSet<MachineId>,
    /// The first list's record, if the seats come from that.
    first_list: Option<Index>,
}

impl Will {
    /// Signs one, as the archive.
    pub fn sign(archive: &Signer, heir: MachineId) -> Self {
        Self { archive: archive.id(), heir, signature: archive.sign(Domain::Will, heir.as_bytes()) }
    }

    /// Whether its archive signed it, in this mesh.
    pub fn is_signed(&self, mesh: MeshId) -> bool {
        self.signature.verify(mesh, self.archive, Domain::Will, self.heir.as_bytes()).is_ok()
    }
}

impl fmt::Display for Will {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&armor::wrap(PREFIX, encode(self)))
    }
}

impl FromStr for Will {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        armor::unwrap(PREFIX, text).and_then(|bytes| decode(&bytes)).ok_or(Error::BadWill)
    }
}

impl Seats {
    /// Whether these are the holders of more than half. One that holds several counts once, so that one liar is never most.
    pub fn are_most(&self, is_counted: impl Fn(MachineId) -> bool) -> bool {
        2 * self.holders.iter().filter(|&&it| is_counted(it)).count() > self.count
    }
}

impl Graph {
    /// The heir in the will that every removal of an archive had seen, so that a key which leaks later changes nothing.
    /// Of several such wills, one counts only if the others came after it.
    fn heir_of(&self, archive: MachineId) -> Option<MachineId> {
        let is_timely = |carriers: &[Index]| {
            let (seen, carriers) =
                (self.closure(carriers.iter().copied()), Past::from_iter(carriers.iter().copied()));
            let closed = self.closure(self.restatements.iter().copied().filter(|&it| seen.contains(it)));
            self.removals_of(archive).all(|it| closed.contains(it) || self.past(it).overlaps(&carriers))
        };
        let timely = Vec::from_iter(self.wills.get(&archive)?.iter().filter(|(_, it)| is_timely(it)));
        let &(&heir, first) =
            timely.iter().min_by_key(|(_, all)| all.iter().map(|&it| self.rank(it)).min())?;
        let first = Past::from_iter(first.iter().copied());
        let mut others = timely.iter().filter(|it| *it.0 != heir).flat_map(|it| it.1);
        others.all(|&it| self.past(it).overlaps(&first)).then_some(heir)
    }

    /// No will counts once its archive has been removed, since the key may have been stolen, or thrown away with its disk.
    fn is_in_time(&self, will: &Will) -> bool {
        self.removals_of(will.archive)
            .all(|removal| self.restatements.iter().any(|&it| self.saw(it, removal)))
    }
}

impl Roster {
    /// Signs a record that carries a will, unless the roster has it.
    pub fn record_will(&mut self, signer: &Signer, will: Will) -> Result<(), Error> {
        match self.graph().heir_of(will.archive) {
            _ if !will.is_signed(self.mesh()) => Err(Error::BadWill),
            Some(heir) if heir == will.heir => Ok(()),
            Some(heir) => {
                Err(Error::HasHeir { archive: self.name_of(will.archive), heir: self.name_of(heir) })
            }
            None if !self.graph().is_in_time(&will) => Err(Error::LateWill(self.name_of(will.archive))),
            None => {
                let sign = |signer: &Signer, parents, _| Record::sign_will(signer, parents, will);
                self.sign_as(signer, NOTHING, sign).map(drop)
            }
        }
    }

    /// The seats. They follow from the set of records alone.
    pub fn seats(&self) -> &Seats {
        self.state().seats.get_or_init(|| {
            let Some((source, first)) = self.first_holders() else { return Seats::default() };
            let (graph, mut holders) = (self.graph(), Vec::from_iter(first));
            // By seniority, which no record that is backdated afterwards can change.
            holders.sort_by_cached_key(|&archive| {
                let grants = graph.grants_to(archive).map(|grant| grant.record());
                grants.filter(|&it| it == source || graph.saw(source, it)).map(|it| graph.rank(it)).min()
            });
            let heirs =
                BTreeMap::from_iter(graph.wills.keys().filter_map(|&it| Some((it, graph.heir_of(it)?))));
            let holders =
                Vec::from_iter(holders.iter().take(MOST_SEATS).map(|&it| Self::last_heir_of(&heirs, it)));
            let first_list = graph.restatements.is_empty().then_some(source);
            let count = holders.len();
            if count < FEWEST_SEATS {
                return Seats::default();
            }
            Seats {
                count,
                holders: holders.into_iter().filter(|&it| self.member(it).is_some()).collect(),
                first_list,
            }
        })
    }

    /// The same, if this machine can go by them. A stolen founder could sign a first list for one whose ticket had none.
    pub fn seats_known_to(&self, machine: MachineId) -> Option<&Seats> {
        let admission = self.graph().grants_to(machine).next()?.record();
        Some(self.seats())
            .filter(|it| it.first_list.is_none_or(|list| list <= admission) && it.are_most(|_| true))
    }

    /// The record that gave the seats, and the archives among which it gave them.
    fn first_holders(&self) -> Option<(Index, BTreeSet<MachineId>)> {
        if let Some(&restatement) = self.graph().restatements.iter().max_by_key(|&&it| self.graph().rank(it))
        {
            // An archive of the first release hangs up on an inquiry, before it has told its version.
            self.graph().record(restatement).is_wary().then_some(())?;
            return Some((restatement, self.archives_restated_in(&self.edition(self.heads())?)));
        }
        let FirstList::Signed(heads) = self.first_list() else { return None };
        let record = self.graph().index(&heads.iter().next()?)?;
        Some((record, self.archives_in(&self.edition(&heads)?)))
    }

    /// Wills may go in a ring.
    fn last_heir_of(heirs: &BTreeMap<MachineId, MachineId>, archive: MachineId) -> MachineId {
        let line = std::iter::successors(Some(archive), |it| heirs.get(it).copied());
        line.take(heirs.len() + 1).last().unwrap_or(archive)
    }
}
