//! Signing a batch as it leaves, by radio or in a courier's file. The promise on removals is kept here.

use blindmesh_seal::{BatchId, Capsule, Chain, Draft, Era};

use super::flight::Signed;
use crate::cx::Cx;

/// The chain under which stale pages are sealed a second time.
#[derive(Default)]
pub(super) struct Cover(Option<Chain>);

impl Cover {
    /// Signs a draft, and covers it if a machine that is out could open its capsule.
    pub fn sign(
        &mut self,
        cx: &mut Cx,
        (draft, capsule): (&Draft, &Capsule),
        era: Era,
        prev: Option<BatchId>,
    ) -> Signed {
        let (roster, signer) = (cx.roster, cx.signer);
        let needs_cover = !roster.is_usable(capsule);
        let chain = needs_cover.then(|| {
            if self.0.as_ref().is_some_and(|chain| chain.is_spent() || !roster.is_usable(chain.capsule())) {
                self.0 = None;
            }
            self.0.get_or_insert_with(|| {
                Chain::start(roster.mesh(), signer.id(), &roster.audience(), cx.entropy)
            })
        });
        let cover = chain.as_ref().map(|chain| chain.capsule().clone());
        Signed { batch: Draft { era, ..draft.clone() }.sign(signer, prev, chain), cover, is_adopted: false }
    }
}
