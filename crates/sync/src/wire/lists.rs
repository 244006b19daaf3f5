//! What archives and laptops tell each other of the live lists of archives, and what a gateway is told in their place.

use blindmesh_roster::Roster;
use blindmesh_seal::{Domain, Heads, MachineId, MeshId, Signature, Signer};
use minicbor::{Decode, Encode};

use super::bounded;
use crate::Nonce;
use crate::limits::{ARCHIVES_NAMED, PROPOSALS, VOTES};
use crate::statement::{key_prefix, with_heads};

/// Which lists a machine holds to be live. Each is named by the heads of the roster that lists it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Stage {
    /// The latest completion, unless the mesh has had none.
    #[n(0)]
    pub completed: Option<Heads>,
    /// The proposals that could follow it, in order of their heads.
    #[cbor(n(1), decode_with = "bounded::list::<_, _, PROPOSALS>")]
    pub proposed: Vec<Heads>,
    /// Whether one proposal is later than all the others, and this machine has votes for it from each of their lists.
    /// It then stays live here, whichever of them turns out to have been completed.
    #[n(2)]
    pub is_firm: bool,
}

/// How far a vote says that a hand-over has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Step {
    /// A quorum of the new list is up, so reads and announcements can be asked to pass in it too.
    #[n(0)]
    Proposal,
    /// All that was announced in the older lists is now announced in the new one.
    #[n(1)]
    Completion,
}

/// An archive's signed word on the list of one roster.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Vote {
    /// What it says.
    #[n(0)]
    pub step: Step,
    /// The heads of that roster.
    #[n(1)]
    pub roster: Heads,
    /// The archive.
    #[n(2)]
    pub signer: MachineId,
    /// The signature, over the step and the heads.
    #[n(3)]
    pub signature: Signature,
}

impl Vote {
    /// Signs one.
    pub fn sign(signer: &Signer, step: Step, roster: &Heads) -> Self {
        let signature = signer.sign(Domain::Vote, &signed_bytes(step, roster));
        Self { step, roster: roster.clone(), signer: signer.id(), signature }
    }

    pub(crate) fn is_signed(&self, mesh: MeshId) -> bool {
        self.signature.verify(mesh, self.signer, Domain::Vote, &signed_bytes(self.step, &self.roster)).is_ok()
    }

    pub(crate) fn is_for(&self, step: Step, roster: &Heads) -> bool {
        self.step == step && self.roster == *roster
    }
}

fn signed_bytes(step: Step, roster: &Heads) -> Vec<u8> {
    with_heads(&[step as u8], roster)
}

/// All that a machine has to say of the lists. Each replaces the last on its connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Bulletin {
    /// Where the sender stands.
    #[n(0)]
    pub stage: Stage,
    /// Its own votes, and those that would bring the receiver to that stage.
    #[cbor(n(1), decode_with = "bounded::list::<_, _, VOTES>")]
    pub votes: Vec<Vote>,
    /// Whether the sender has announced all that it stored before there were lists. It matters until the first completion.
    #[n(2)]
    pub has_upgraded: bool,
    /// The archives that the sender has not heard for a week.
    #[cbor(n(3), decode_with = "bounded::list::<_, _, ARCHIVES_NAMED>")]
    pub long_dark: Vec<MachineId>,
    /// Whether the sender held data under a release that had no lists. It matters until the first completion.
    #[n(4)]
    pub is_older_than_lists: Option<bool>,
}

impl Bulletin {
    /// The sender's own vote for a completion that it still awaits, if its bulletin before this had none.
    pub(crate) fn completion_cast_since(&self, earlier: &Self, sender: MachineId) -> Option<&Vote> {
        let is_awaited = |vote: &&Vote| self.stage.completed.as_ref() != Some(&vote.roster);
        let own = self.votes.iter().filter(|vote| vote.signer == sender && vote.step == Step::Completion);
        own.filter(is_awaited).rfind(|vote| !earlier.votes.contains(vote))
    }
}

/// How far an archive's read of the roster went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Search {
    /// No quorum was in its reach.
    #[n(0)]
    Uncertain,
    /// It has every removal that was announced.
    #[n(1)]
    Certain,
    /// Besides, every other member has answered, or has been silent for as long as a gateway would wait for it.
    #[n(2)]
    Thorough,
}

/// An archive's word that it has called the roll since it was given a nonce, and what roster it then had.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Finding {
    /// How far that read went.
    #[n(0)]
    pub search: Search,
    /// The first bytes of the signer's key.
    #[n(1)]
    pub signer: u32,
    /// The signature, over the nonce, the outcome and the heads.
    #[n(2)]
    pub signature: Signature,
    /// The signer's heads, unless they are those that the sender last declared.
    #[n(3)]
    pub heads: Option<Heads>,
}

impl Finding {
    /// Signs one.
    pub fn sign(signer: &Signer, nonce: Nonce, search: Search, heads: &Heads) -> Self {
        let signature = signer.sign(Domain::Finding, &found_bytes(nonce, search, heads));
        Self { search, signer: key_prefix(signer.id()), signature, heads: Some(heads.clone()) }
    }

    /// The form for a gateway to whom we last declared these heads.
    pub(crate) fn in_brief(&self, declared: &Heads) -> Self {
        Self { heads: self.heads.clone().filter(|heads| heads != declared), ..*self }
    }

    /// Finds the current archive that signed this, and the heads that it signed.
    pub(crate) fn verify(
        &self,
        nonce: Nonce,
        declared: &Heads,
        roster: &Roster,
    ) -> Option<(MachineId, Heads)> {
        let heads = self.heads.as_ref().unwrap_or(declared);
        let signed = found_bytes(nonce, self.search, heads);
        let mut named =
            roster.archives().map(|archive| archive.id).filter(|&id| key_prefix(id) == self.signer);
        let signer =
            named.find(|&id| self.signature.verify(roster.mesh(), id, Domain::Finding, &signed).is_ok())?;
        Some((signer, heads.clone()))
    }
}

fn found_bytes(nonce: Nonce, search: Search, heads: &Heads) -> Vec<u8> {
    with_heads(&[&nonce.0[..], &[search as u8]].concat(), heads)
}
