//! Randomness is handed in, so that a simulator can replay a run from its seed.

use zeroize::Zeroizing;

/// A source of bytes fit for keys.
pub trait Entropy: Send {
    /// Overwrites `out` with random bytes.
    fn fill(&mut self, out: &mut [u8]);
}

impl<E: Entropy + ?Sized> Entropy for Box<E> {
    fn fill(&mut self, out: &mut [u8]) {
        (**self).fill(out);
    }
}

/// The kernel's generator, asked afresh each time: no state here could give past keys away, or
/// repeat itself in a cloned virtual machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsEntropy;

impl Entropy for OsEntropy {
    fn fill(&mut self, out: &mut [u8]) {
        getrandom::fill(out).expect("the operating system supplies randomness");
    }
}

/// An endless stream that is a function of its seed, for tests and the simulator.
#[derive(Clone)]
pub struct SeededEntropy(blake3::OutputReader);

impl SeededEntropy {
    /// The stream for this seed.
    pub fn new(seed: [u8; 32]) -> Self {
        Self(blake3::Hasher::new_keyed(&seed).finalize_xof())
    }
}

impl Entropy for SeededEntropy {
    fn fill(&mut self, out: &mut [u8]) {
        self.0.fill(out);
    }
}

pub(crate) fn random_secret(entropy: &mut dyn Entropy) -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    entropy.fill(&mut *secret);
    secret
}
