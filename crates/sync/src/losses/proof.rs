//! The archives' signed word that they have lost something.

use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{Domain, MachineId, MeshId, Signature, Signer};
use rangemap::RangeSet;

use crate::membership::rosters_needed;
use crate::statement::key_prefix;
use crate::wire::{Loss, Question, SignedLoss, Standing, Stretch};

/// The digest of a producer's question. A loss is signed with it, so none is of use against any other question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Asked([u8; 32]);

/// What is lost, unfound or found again, by the word of enough archives for one of them to be honest.
pub(crate) struct ProvedLoss {
    loss: Loss,
    question: Question,
}

impl Stretch {
    pub(crate) fn positions(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.count)
    }

    pub(crate) fn with_tip(&self) -> Option<(Range<u64>, u32)> {
        Some(self.positions()).filter(|it| !it.is_empty()).zip(self.tip)
    }

    /// What dates a question. A proof is signed with its question, and so with this.
    pub(crate) fn of_epoch(epoch: u64) -> Self {
        Self { start: epoch, count: 0, standing: Standing::Lost, tip: None }
    }
}

impl Question {
    /// `None` in the question of an earlier release, which can check no signature on what is only unfound.
    pub(crate) fn epoch(&self) -> Option<u64> {
        self.0.iter().find(|it| it.count == 0).map(|it| it.start)
    }

    /// The positions of the stretches that this picks.
    pub(crate) fn positions(&self, is_picked: impl Fn(Standing) -> bool) -> RangeSet<u64> {
        set_of(self.0.iter().filter(|it| is_picked(it.standing)).map(Stretch::positions))
    }
}

impl Loss {
    pub(crate) fn positions(&self) -> RangeSet<u64> {
        set_of(self.announced.iter().chain(&self.traceless).cloned())
    }
}

impl Asked {
    pub fn of(producer: MachineId, question: &Question) -> Self {
        let bytes = minicbor::to_vec((producer, question)).expect("a Vec takes any write");
        Self(blake3::derive_key("blindmesh 1 question of losses", &bytes))
    }

    /// What names it in a message.
    pub fn prefix(self) -> u32 {
        u32::from_le_bytes(*self.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// A producer signs its own question with an empty loss.
    pub fn sign(self, signer: &Signer, loss: &Loss) -> Signature {
        signer.sign(Domain::Lost, &self.signed_bytes(loss))
    }

    pub fn is_signed_by(self, mesh: MeshId, signer: MachineId, loss: &Loss, signature: &Signature) -> bool {
        signature.verify(mesh, signer, Domain::Lost, &self.signed_bytes(loss)).is_ok()
    }

    fn signed_bytes(self, loss: &Loss) -> Vec<u8> {
        [&self.0[..], &minicbor::to_vec(loss).expect("a Vec takes any write")].concat()
    }
}

impl ProvedLoss {
    pub fn verify(
        roster: &Roster,
        (producer, question): (MachineId, &Question),
        SignedLoss { loss, signatures }: &SignedLoss,
    ) -> Option<Self> {
        let asked = Asked::of(producer, question);
        let has_signed = |&archive: &MachineId| {
            let mut theirs = signatures.iter().filter(|it| it.signer == key_prefix(archive));
            theirs.any(|it| {
                it.signature.lone().is_some_and(|it| asked.is_signed_by(roster.mesh(), archive, loss, &it))
            })
        };
        let signers = roster.archives().map(|archive| archive.id).filter(has_signed).count();
        (signers >= rosters_needed(roster).max(1))
            .then(|| Self { loss: loss.clone(), question: question.clone() })
    }

    pub fn epoch(&self) -> u64 {
        self.question.epoch().unwrap_or(0)
    }

    /// Each stretch that no archive in reach has, with whether the archives still have its announcement.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<u64>, bool)> {
        let announced = set_of(self.loss.announced.clone()).into_iter().map(|it| (it, true));
        announced.chain(set_of(self.loss.traceless.clone()).into_iter().map(|it| (it, false)))
    }

    /// The archives that may still have those. `None` if they are lost.
    pub fn unheard(&self) -> Option<&[u32]> {
        self.loss.unheard.as_ref().map(|it| &it.0[..])
    }

    /// The batches that the question named and that are among those, each with the stretch that it ends.
    pub fn tips(&self) -> impl Iterator<Item = (Range<u64>, u32)> {
        let lacked = self.loss.positions();
        let named = self.question.0.iter().filter_map(Stretch::with_tip);
        named.filter(move |(positions, _)| lacked.contains(&(positions.end - 1)))
    }

    /// What an archive in reach has, and what of that is announced.
    pub fn found(&self) -> (RangeSet<u64>, RangeSet<u64>) {
        let found = self.loss.found.clone().unwrap_or_default();
        let held = set_of(found.held);
        let announced = &set_of(found.announced) & &held;
        (held, announced)
    }
}

/// A peer's ranges may be empty, or end before they start.
pub(crate) fn set_of(stretches: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    stretches.into_iter().filter(|it| !it.is_empty()).collect()
}

pub(crate) fn without(mut positions: RangeSet<u64>, others: &RangeSet<u64>) -> RangeSet<u64> {
    others.iter().for_each(|it| positions.remove(it.clone()));
    positions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Receipt;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id, signer};

    #[test]
    fn a_loss_is_proved_only_by_three_archives_that_sign_it_for_this_very_question() {
        let roster = Kit::new(GATEWAYS[0]).roster;
        let question =
            |count| Question(vec![Stretch { start: 0, count, standing: Standing::Announced, tip: None }]);
        let asked = |count| Asked::of(id(GATEWAYS[0]), &question(count));
        let loss = |end| Loss { traceless: Vec::from_iter(Some(3..end)), ..Loss::default() };
        let is_proved = |signers: &[_], count, end| {
            let sign = |&it| Receipt {
                unread: None,
                signer: key_prefix(id(it)),
                signature: asked(count).sign(&signer(it), &loss(end)).into(),
                heads: None,
                life: None,
            };
            let signed = SignedLoss { loss: loss(5), signatures: signers.iter().map(sign).collect() };
            ProvedLoss::verify(&roster, (id(GATEWAYS[0]), &question(9)), &signed).is_some()
        };
        assert!(is_proved(&ARCHIVES[..3], 9, 5));
        assert!(!is_proved(&[ARCHIVES[0], ARCHIVES[1], ARCHIVES[1]], 9, 5));
        assert!(!is_proved(&[ARCHIVES[0], ARCHIVES[1], GATEWAYS[1]], 9, 5));
        assert!(!is_proved(&ARCHIVES[..3], 8, 5));
        assert!(!is_proved(&ARCHIVES[..3], 9, 4));
    }
}
