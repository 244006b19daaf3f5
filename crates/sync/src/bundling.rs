//! When an archive signs its receipts, pledges and confirmations in bundles.
//!
//! A bundle saves processor time for its signer, and for every archive that checks it. But its paths cost bytes, and some of
//! those cross radios. So an archive bundles only while it signs far more often than a storm on radios asks it to.
//! Nothing waits for a bundle to fill. journal/bundles.md has the figures.

use std::time::Duration;

use blindmesh_seal::{BundledSignature, Domain, Signer, saturating_u32};

use crate::Now;

/// Each statement takes this long to earn a signature of its own, and this much time can be saved up.
const EARNING: Duration = Duration::from_millis(1);
const SAVINGS: Duration = Duration::from_millis(500);
/// Bundling ends this long after a rush at the latest.
const LONGEST_DEBT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct SigningPace {
    /// When the savings will be whole again.
    spent_until: Now,
}

/// How some statements are to be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signing {
    Singly,
    InBundles,
}

impl SigningPace {
    /// Counts some statements that are about to be signed.
    pub fn spend(&mut self, now: Now, statements: usize) -> Signing {
        let spent_until = self.spent_until.max(now) + EARNING * saturating_u32(statements);
        self.spent_until = spent_until.min(now + SAVINGS + LONGEST_DEBT);
        if self.is_rush(now) { Signing::InBundles } else { Signing::Singly }
    }

    pub fn is_rush(&self, now: Now) -> bool {
        self.spent_until > now + SAVINGS
    }
}

impl Signing {
    /// A signature for each statement, in order.
    pub fn sign(self, signer: &Signer, domain: Domain, statements: &[Vec<u8>]) -> Vec<BundledSignature> {
        match self {
            Self::Singly => statements.iter().map(|bytes| signer.sign(domain, bytes).into()).collect(),
            Self::InBundles => signer.sign_in_bundles(domain, statements),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_rush_is_bundled_and_only_while_it_lasts() {
        let mut pace = SigningPace::default();
        let mut spend = |tenths: u32, statements| pace.spend(Duration::from_millis(100) * tenths, statements);
        assert_eq!(spend(0, 400), Signing::Singly);
        assert!((1..100).all(|tenths| spend(tenths, 90) == Signing::Singly));
        assert!((100..200).all(|tenths| spend(tenths, 1_000) == Signing::InBundles));
        assert_eq!(spend(201, 10), Signing::Singly);
    }
}
