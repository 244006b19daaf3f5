//! A *rush* is when a machine has so many writes that it pays to share work among them.
//!
//! Sharing costs a write a few milliseconds, and some bytes of radio. So it begins only once a high rate has lasted.
//! journal/sharing-among-writes.md has the figures.

use std::time::Duration;

use blindmesh_seal::{BundledSignature, Domain, Signer, saturating_u32};

use crate::Now;

/// Tells a rush of events that each take `EARNING_MS` to earn, and of which `SAVED` can be saved up.
#[derive(Default)]
pub(crate) struct Pace<const EARNING_MS: u64, const SAVED: u32> {
    /// When the savings will be whole again.
    spent_until: Now,
}

/// Of the receipts, pledges and confirmations that an archive signs. A slow archive must get there before it is saturated.
pub(crate) type SigningPace = Pace<4, 250>;

impl<const EARNING_MS: u64, const SAVED: u32> Pace<EARNING_MS, SAVED> {
    const EARNING: Duration = Duration::from_millis(EARNING_MS);
    const SAVINGS: Duration = Self::EARNING.saturating_mul(SAVED);

    /// The debt is bounded, so that a rush ends soon after its events do.
    pub fn spend(&mut self, now: Now, events: usize) {
        let spent_until = self.spent_until.max(now) + Self::EARNING * saturating_u32(events);
        self.spent_until = spent_until.min(now + Self::SAVINGS + Self::SAVINGS / 4);
    }

    pub fn is_rush(&self, now: Now) -> bool {
        self.spent_until > now + Self::SAVINGS
    }
}

/// How some statements are to be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Signing {
    Singly,
    InBundles,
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
    fn only_a_lasting_excess_is_a_rush_and_only_while_it_lasts() {
        let mut pace = SigningPace::default();
        let mut is_rush = |tenths: u32, events| {
            let now = Duration::from_millis(100) * tenths;
            pace.spend(now, events);
            pace.is_rush(now)
        };
        assert!(!is_rush(0, 200));
        assert!((1..100).all(|tenths| !is_rush(tenths, 24)));
        assert!((100..200).all(|tenths| is_rush(tenths, 300)));
        assert!(!is_rush(203, 10));
    }
}
