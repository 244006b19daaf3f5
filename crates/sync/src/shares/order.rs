//! Each producer's order of the archives: by `-ln(hash(producer, archive)) / room`, lowest first.
//!
//! So an archive comes first for a part of the producers that is in proportion to its room, and one that comes or goes
//! moves no other. The arithmetic is in integers, so that every machine finds the same order.

use std::num::NonZeroU64;

use blindmesh_seal::MachineId;

use crate::statement::prefix;

/// Every score is below two to this power.
pub(super) const SCORE_BITS: u32 = 62;
/// Every draw is below this.
const DRAWS: u64 = 1 << 38;
/// Fractions have 32 bits.
const ONE: u64 = 1 << 32;
const LN_2: u64 = 2_977_044_472;

/// A machine's half of the hash. There are millions of pairs, so BLAKE3 runs once for each machine, and not for each pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Seed(u64);

impl Seed {
    pub fn of(machine: MachineId) -> Self {
        Self(prefix(blake3::keyed_hash(b"blindmesh 1 order of archives   ", machine.as_bytes()).as_bytes()))
    }

    /// SplitMix64's last step.
    fn mixed_with(self, other: Self) -> u64 {
        let bits = self.0 ^ other.0;
        let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }
}

/// An archive that declares no room comes before all that do.
pub(super) fn score(producer: Seed, archive: Seed, room: Option<NonZeroU64>) -> u64 {
    let draw = minus_ln(producer.mixed_with(archive));
    let Some(room) = room else { return draw };
    let weighted = (u128::from(draw) * u128::from(u64::MAX / room)) >> 24;
    u64::try_from(weighted).unwrap_or(u64::MAX).saturating_add(DRAWS).min((1 << SCORE_BITS) - 1)
}

/// `-ln(hash / 2^64)`, by the series for `2 atanh((1 - m) / (1 + m))`, where `m` is between a half and one.
fn minus_ln(hash: u64) -> u64 {
    let halvings = hash.max(1).leading_zeros();
    let m = (hash.max(1) << halvings) >> 32;
    let z = ((ONE - m) << 32) / (ONE + m);
    let z_squared = (z * z) >> 32;
    let series = [9, 7, 5, 3, 1].into_iter().fold(0, |sum, odd| ONE / odd + ((sum * z_squared) >> 32));
    u64::from(halvings) * LN_2 + ((z * series) >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logarithm_agrees_with_that_of_floats() {
        let hashes = (0..10_000).map(|n| Seed(n).mixed_with(Seed(u64::MAX)));
        for hash in hashes.chain([1, 1 << 63, u64::MAX]) {
            let exact = -(hash as f64 / 2f64.powi(64)).ln();
            assert!((minus_ln(hash) as f64 / ONE as f64 - exact).abs() < 1e-5, "{hash}");
        }
        assert!(minus_ln(0) < DRAWS);
    }
}
