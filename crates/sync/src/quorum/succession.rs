//! Which lists are live, given the votes that a machine has been shown. It has no connections and no clock.
//!
//! Completions form a chain. Each has a later roster than the one before it, and is signed by archives of that one's list.
//! So a removed admin gains nothing by admitting archives of its own on an early past: no live list has them.
//! The one exception is a restatement, whose own archives sign, since the lists before it may be dead or a thief's.

use std::collections::BTreeSet;

use blindmesh_roster::{Edition, FirstList, Roster};
use blindmesh_seal::{Heads, MachineId};

use crate::limits::{COPIES, PROPOSALS};
use crate::wire::{Stage, Step, Vote};

/// The archives of one roster.
#[derive(Clone)]
pub(super) struct List {
    pub edition: Edition,
    pub archives: BTreeSet<MachineId>,
}

impl List {
    /// `None` if we lack some of that roster.
    pub fn of(roster: &Roster, heads: &Heads) -> Option<Self> {
        let edition = roster.edition(heads)?;
        Some(Self { archives: roster.archives_in(&edition), edition })
    }

    pub fn heads(&self) -> &Heads {
        self.edition.heads()
    }

    /// Whether a later edition's restatement lets any number of this list go. An operator who had not heard of
    /// some of them has not decided to do without what they hold, and must restate again.
    pub fn is_given_up_by(&self, roster: &Roster, later: &Edition) -> bool {
        let is_accounted_for =
            |&id: &MachineId| roster.member(id).is_some() || roster.was_restated_knowing(later, id);
        later.restates(&self.edition) && self.archives.iter().all(is_accounted_for)
    }
}

#[derive(Default)]
pub(super) struct Succession {
    completed: Option<List>,
    /// The votes that convinced us of each completion, oldest first, for machines that have been away.
    chain: Vec<Vote>,
    proposals: Vec<Proposal>,
}

struct Proposal {
    list: List,
    votes: Vec<Vote>,
}

impl Succession {
    /// Takes up the chain that was saved, as far as the roster still goes. Gives back the votes that are left.
    pub fn resume(roster: &Roster, mut votes: Vec<Vote>) -> (Self, Vec<Vote>) {
        let is_link = |vote: &&Vote| vote.step == Step::Completion && roster.knows(&vote.roster);
        let rest = votes.split_off(votes.iter().take_while(is_link).count());
        let completed = votes.last().and_then(|last| List::of(roster, &last.roster));
        (Self { completed, chain: votes, proposals: Vec::new() }, rest)
    }

    /// All that [`Self::resume`] needs.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.chain.iter().chain(self.votes_for_proposals())
    }

    pub fn votes_for_proposals(&self) -> impl Iterator<Item = &Vote> {
        self.proposals.iter().flat_map(|proposal| &proposal.votes)
    }

    /// The part of the chain that a machine lacks, if this is its latest completion.
    pub fn chain_beyond(&self, roster: &Roster, completed: Option<&Heads>) -> &[Vote] {
        let Some(completed) = completed else { return &self.chain };
        let Some(theirs) = roster.edition(completed) else { return &[] };
        let is_news = |vote: &&Vote| roster.edition(&vote.roster).is_some_and(|it| it.is_later_than(&theirs));
        &self.chain[self.chain.len() - self.chain.iter().rev().take_while(is_news).count()..]
    }

    pub fn completed(&self) -> Option<&List> {
        self.completed.as_ref()
    }

    pub fn live(&self) -> impl Iterator<Item = &List> {
        self.completed.iter().chain(self.proposals.iter().map(|proposal| &proposal.list))
    }

    /// The live list that is later than all the others, if there is one.
    pub fn latest(&self) -> Option<&List> {
        let follows =
            |it: &List, other: &List| it.heads() == other.heads() || it.edition.is_later_than(&other.edition);
        self.live().find(|it| self.live().all(|other| follows(it, other)))
    }

    /// The list to hand over to. That takes a proposal which no other could overtake.
    pub fn target(&self, roster: &Roster) -> Option<&List> {
        let latest = self.latest()?;
        let proposal = self.proposals.iter().find(|it| it.list.heads() == latest.heads())?;
        let mut older = self.live().filter(|it| it.heads() != latest.heads());
        let has_voted = |list| self.seconders(roster, list, latest).choose(&proposal.votes).is_some();
        older.all(has_voted).then_some(latest)
    }

    /// Whose votes a proposal needs from an older live list. One that is itself only proposed may have lost most of its
    /// archives before it could be completed. All that stay are then enough.
    fn seconders(&self, roster: &Roster, older: &List, proposal: &List) -> Voters {
        let mut voters = Voters::of(roster, Some(older), &proposal.edition);
        if self.completed.as_ref().is_some_and(|it| it.heads() != older.heads()) {
            voters.needed = voters.needed.min(voters.archives.intersection(&proposal.archives).count());
        }
        voters
    }

    pub fn stage(&self, roster: &Roster) -> Stage {
        Stage {
            completed: self.completed.as_ref().map(|list| list.heads().clone()),
            proposed: self.proposals.iter().map(|proposal| proposal.list.heads().clone()).collect(),
            is_firm: self.target(roster).is_some(),
        }
    }

    /// Whether a roster's list could still become live. One that we lack may.
    pub fn could_follow(&self, roster: &Roster, heads: &Heads) -> bool {
        let both = roster.edition(heads).zip(self.completed.as_ref());
        both.is_none_or(|(edition, completed)| edition.is_later_than(&completed.edition))
    }

    /// The archives whose votes for an edition count.
    pub fn voters(&self, roster: &Roster, edition: &Edition) -> BTreeSet<MachineId> {
        Voters::of(roster, self.completed.as_ref(), edition).archives
    }

    /// Takes every completion and proposal that these votes prove. Their signatures have been checked.
    pub fn take(&mut self, roster: &Roster, votes: &[&Vote]) {
        let first = self.completed.is_none().then(|| roster.first_list());
        if let Some(FirstList::Signed(heads)) = &first {
            self.completed = List::of(roster, heads);
        }
        if first == Some(FirstList::Unsigned) {
            return;
        }
        for (edition, votes) in editions(roster, Step::Completion, votes) {
            if let Some(proof) = self.proof(roster, &edition, votes) {
                self.chain.extend(proof);
                self.completed = Some(List { archives: roster.archives_in(&edition), edition });
            }
        }
        if self.completed.is_some() {
            self.take_proposals(roster, votes);
        }
    }

    /// Each is judged afresh, since the completion before it may have changed.
    fn take_proposals(&mut self, roster: &Roster, votes: &[&Vote]) {
        let earlier = std::mem::take(&mut self.proposals);
        let votes = Vec::from_iter(earlier.iter().flat_map(|it| &it.votes).chain(votes.iter().copied()));
        let mut proved = editions(roster, Step::Proposal, &votes);
        proved.retain(|(edition, votes)| self.proof(roster, edition, votes.clone()).is_some());
        // Of too many, the earliest go. The latest is the one that can end them all.
        proved.drain(..proved.len().saturating_sub(PROPOSALS));
        for (edition, votes) in proved {
            let known = earlier.iter().find(|it| it.list.heads() == edition.heads());
            let list = known.map(|it| it.list.clone());
            let list = list.unwrap_or_else(|| List { archives: roster.archives_in(&edition), edition });
            // Earlier editions come first, so every list that this one could follow is live by now.
            let mut kept = Vec::new();
            for older in self.live() {
                let voters = self.seconders(roster, older, &list);
                kept.extend(voters.choose(votes.iter().copied()).into_iter().flatten());
            }
            kept.sort_by_key(|vote| vote.signer);
            kept.dedup();
            self.proposals.push(Proposal { list, votes: kept });
        }
        self.proposals.sort_by(|one, other| one.list.heads().cmp(other.list.heads()));
    }

    /// The votes that let an edition follow our completion, if there are enough.
    fn proof(&self, roster: &Roster, edition: &Edition, votes: Vec<&Vote>) -> Option<Vec<Vote>> {
        let completed = self.completed.as_ref();
        let is_later = completed.is_none_or(|completed| edition.is_later_than(&completed.edition));
        is_later.then(|| Voters::of(roster, completed, edition).choose(votes))?
    }
}

/// Each roster that has votes for this step and that we have whole, the earliest first, with those votes.
fn editions<'a>(roster: &Roster, step: Step, votes: &[&'a Vote]) -> Vec<(Edition, Vec<&'a Vote>)> {
    let mut votes = Vec::from_iter(votes.iter().copied().filter(|vote| vote.step == step));
    votes.sort_by_key(|vote| &vote.roster);
    let groups = votes.chunk_by(|one, other| one.roster == other.roster);
    let mut editions =
        Vec::from_iter(groups.filter_map(|group| Some((roster.edition(&group[0].roster)?, group.to_vec()))));
    editions.sort_by_key(|(edition, _)| edition.rank());
    editions
}

/// The archives whose word makes an edition follow an older list.
struct Voters {
    archives: BTreeSet<MachineId>,
    /// Three votes, or those of more than half where that is fewer. At most one lies, so one is honest.
    needed: usize,
}

impl Voters {
    /// With no older list, the mesh was upgraded. Its archives are then taken at the roster's word, as they were before.
    /// It may have grown since, so no more votes are asked for than the edition's own archives needed.
    fn of(roster: &Roster, older: Option<&List>, edition: &Edition) -> Self {
        let archives: BTreeSet<_> = match older {
            None => roster.archives().map(|archive| archive.id).collect(),
            Some(older) if edition.restates(&older.edition) => {
                let restated = roster.archives_restated_in(edition);
                if restated.is_empty() { roster.archives_in(edition) } else { restated }
            }
            Some(older) => older.archives.clone(),
        };
        let count = match older {
            None => archives.len().min(roster.archives_in(edition).len().max(COPIES)),
            Some(_) => archives.len(),
        };
        Self { archives, needed: COPIES.min(count / 2 + 1) }
    }

    fn choose<'a>(&self, votes: impl IntoIterator<Item = &'a Vote>) -> Option<Vec<Vote>> {
        let (needed, mut signers) = (self.needed, BTreeSet::new());
        let theirs = votes
            .into_iter()
            .filter(|vote| self.archives.contains(&vote.signer) && signers.insert(vote.signer));
        let chosen = Vec::from_iter(theirs.take(needed).cloned());
        (chosen.len() == needed).then_some(chosen)
    }
}
