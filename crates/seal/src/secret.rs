//! Secrets on the stack, and how they leave it.

use zeroize::{Zeroizing, zeroize_stack};

/// More stack than hashing or encrypting with a key takes.
pub(crate) const CIPHER_STACK_BYTES: usize = 16 << 10;
/// More stack than sealing to a public key takes.
pub(crate) const SEALING_STACK_BYTES: usize = 128 << 10;
/// More stack than hashing a long input takes.
const PLAINTEXT_STACK_BYTES: usize = 32 << 10;

/// Does `work`, and then overwrites the stack that it used.
///
/// Hashes and ciphers leave copies of their keys there, which wiping on drop does not reach. `work` must
/// return no secret by value.
pub(crate) fn leaving_no_trace<const STACK_BYTES: usize, T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn in_a_deeper_frame<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let result = in_a_deeper_frame(work);
    zeroize_stack::<STACK_BYTES>();
    result
}

/// Does `work`, which hashes or packs plaintext, and then overwrites the copies that it left on the stack.
pub fn leaving_no_plaintext<T>(work: impl FnOnce() -> T) -> T {
    leaving_no_trace::<PLAINTEXT_STACK_BYTES, T>(work)
}

/// Thirty-two secret bytes, from which others are derived. Wiped on drop, and never printed.
#[derive(Clone)]
pub(crate) struct Secret(pub(crate) Zeroizing<[u8; 32]>);

impl Secret {
    pub(crate) fn new(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Keyed BLAKE3 of `parts`, joined. The first part is a label, and the rest have fixed lengths.
    pub(crate) fn derive(&self, parts: &[&[u8]]) -> Self {
        // This runs several times an object, and a `Hasher` is two kilobytes to set up and to wipe.
        let mut input = [0; 128];
        let mut len = 0;
        for part in parts {
            input[len..len + part.len()].copy_from_slice(part);
            len += part.len();
        }
        Self::new(blake3::keyed_hash(&self.0, &input[..len]).into())
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OsEntropy, SealingKey};

    /// If it took more, the thread would overflow its stack.
    #[test]
    fn sealing_takes_less_stack_than_is_overwritten() {
        let key = SealingKey::from_seed(&[1; 32]);
        let thread = std::thread::Builder::new().stack_size(SEALING_STACK_BYTES);
        thread.spawn(move || key.seal(&[2; 32], &[3; 32], &mut OsEntropy)).unwrap().join().unwrap();
    }
}
