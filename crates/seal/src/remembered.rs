//! Signatures that this process has lately made, or found good, and the keys that it has unpacked to check them.
//!
//! An archive is shown many a second time. An announcement repeats the signature of its batch, and the archive's own pledge.
//! All the statements of a bundle have one signature.

use std::sync::{Mutex, MutexGuard, OnceLock};

use ed25519_dalek::{SignatureError, VerifyingKey};

use crate::{MachineId, Signature};

/// A signature has one slot, and a later one takes its place. They take 1.2 MB in all.
const SLOTS: usize = 1 << 15;
/// The same for keys, which take 0.4 MB.
const KEY_SLOTS: usize = 1 << 11;

/// `None` until a process asks for it, since a gateway has no memory to spare.
static GOOD: OnceLock<Vec<Mutex<Option<blake3::Hash>>>> = OnceLock::new();
static KEYS: OnceLock<Vec<Mutex<Option<VerifyingKey>>>> = OnceLock::new();

/// From now on, a signature that this process has lately made or checked is not checked again.
pub fn remember_good_signatures() {
    GOOD.get_or_init(|| (0..SLOTS).map(|_| Mutex::default()).collect());
    KEYS.get_or_init(|| (0..KEY_SLOTS).map(|_| Mutex::default()).collect());
}

/// A machine's key as a point of the curve. To work that out takes an eighth of a check.
pub(crate) fn unpacked_key(machine: MachineId) -> Result<VerifyingKey, SignatureError> {
    let bytes = machine.as_bytes();
    let Some(mut slot) = KEYS.get().and_then(|slots| slot_for(slots, bytes)) else {
        return VerifyingKey::from_bytes(bytes);
    };
    match *slot {
        Some(key) if key.as_bytes() == bytes => Ok(key),
        _ => Ok(*slot.insert(VerifyingKey::from_bytes(bytes)?)),
    }
}

fn slot_for<'a, T>(slots: &'a [Mutex<T>], &[first, second, ..]: &[u8; 32]) -> Option<MutexGuard<'a, T>> {
    slots[usize::from(u16::from_le_bytes([first, second])) % slots.len()].lock().ok()
}

/// Stands for all on which the check of one signature depends.
pub(crate) struct Fingerprint(blake3::Hash);

impl Fingerprint {
    pub fn of(author: MachineId, digest: &[u8; 32], signature: &Signature) -> Self {
        Self(
            blake3::Hasher::new()
                .update(author.as_bytes())
                .update(digest)
                .update(signature.as_bytes())
                .finalize(),
        )
    }

    pub fn is_remembered(&self) -> bool {
        self.slot().is_some_and(|slot| *slot == Some(self.0))
    }

    pub fn remember(&self) {
        if let Some(mut slot) = self.slot() {
            *slot = Some(self.0);
        }
    }

    fn slot(&self) -> Option<MutexGuard<'static, Option<blake3::Hash>>> {
        slot_for(GOOD.get()?, self.0.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MachineKey, MeshId, Signer};

    #[test]
    fn keys_that_share_a_slot_are_not_taken_for_each_other() {
        remember_good_signatures();
        for number in 0..=KEY_SLOTS {
            let machine = MachineKey::from_seed(blake3::hash(&number.to_le_bytes()).into()).id();
            assert_eq!(unpacked_key(machine).unwrap().as_bytes(), machine.as_bytes());
        }
    }

    #[test]
    fn a_remembered_signature_holds_for_nothing_else_and_a_bad_one_is_never_remembered() {
        remember_good_signatures();
        let [signer, other] =
            [1, 2].map(|n| Signer::new(MachineKey::from_seed([n; 32]), MeshId::from_bytes([0; 32])));
        let (digest, signature) = ([3; 32], signer.sign_digest(&[3; 32]));
        assert!(signature.verify_digest(signer.id(), &digest).is_ok());
        for _ in 0..2 {
            assert!(signature.verify_digest(other.id(), &digest).is_err());
            assert!(signature.verify_digest(signer.id(), &[4; 32]).is_err());
            assert!(other.sign_digest(&digest).verify_digest(signer.id(), &digest).is_err());
        }
    }
}
