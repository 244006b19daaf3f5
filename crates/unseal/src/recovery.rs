use std::fmt;

use bip39::{Language, Mnemonic};
use blindmesh_seal::{Capsule, Entropy, MachineId, MachineKey, MeshId, SealingKey, Signer};
use zeroize::Zeroizing;

use crate::{Error, OpeningKey, Seed};

const PHRASE_WORDS: usize = 24;

/// The key on paper, which reads everything and outranks every admin.
#[derive(Clone)]
pub struct RecoveryKey {
    secret: Zeroizing<[u8; 32]>,
    machine_key: MachineKey,
    opening_key: OpeningKey,
}

impl RecoveryKey {
    /// A new key, and so a new mesh.
    pub fn generate(entropy: &mut dyn Entropy) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        entropy.fill(&mut *secret);
        Self::from_secret(secret)
    }

    /// Reads a phrase, in any case and with any spacing.
    pub fn from_phrase(phrase: &str) -> Result<Self, Error> {
        let words = phrase.split_whitespace().count();
        if words != PHRASE_WORDS {
            return Err(Error::PhraseLength(words));
        }
        let phrase = Zeroizing::new(phrase.to_ascii_lowercase());
        let mnemonic =
            Mnemonic::parse_in_normalized(Language::English, &phrase).map_err(|error| match error {
                bip39::Error::UnknownWord(index) => Error::PhraseWord(index + 1),
                _ => Error::PhraseChecksum,
            })?;
        let entropy = Zeroizing::new(mnemonic.to_entropy_array().0);
        Ok(Self::from_secret(Zeroizing::new(std::array::from_fn(|i| entropy[i]))))
    }

    fn from_secret(secret: Zeroizing<[u8; 32]>) -> Self {
        Self {
            machine_key: MachineKey::from_seed(blake3::derive_key("blindmesh/1 recovery signing", &*secret)),
            opening_key: OpeningKey::from_seed(blake3::derive_key("blindmesh/1 recovery opening", &*secret)),
            secret,
        }
    }

    /// The 24 words to write down.
    pub fn phrase(&self) -> Zeroizing<String> {
        let mnemonic = Mnemonic::from_entropy(&*self.secret).expect("32 bytes make 24 words");
        Zeroizing::new(mnemonic.words().collect::<Vec<_>>().join(" "))
    }

    /// The mesh that this key founded.
    pub fn mesh_id(&self) -> MeshId {
        MeshId::of(self.id(), &self.sealing_key())
    }

    /// The public half of its signing key.
    pub fn id(&self) -> MachineId {
        self.machine_key.id()
    }

    /// Its signing key.
    pub fn machine_key(&self) -> &MachineKey {
        &self.machine_key
    }

    /// Its signing key, at work in its mesh.
    pub fn signer(&self) -> Signer {
        Signer::new(self.machine_key.clone(), self.mesh_id())
    }

    /// Its decryption key.
    pub fn opening_key(&self) -> &OpeningKey {
        &self.opening_key
    }

    /// The public half of its decryption key.
    pub fn sealing_key(&self) -> SealingKey {
        self.opening_key.sealing_key()
    }

    /// Opens any capsule of its mesh, by the seal that is never erased.
    pub fn open_capsule(&self, capsule: &Capsule) -> Result<Seed, Error> {
        self.opening_key.open_seed(capsule, capsule.recovery_seal())
    }
}

impl fmt::Debug for RecoveryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("RecoveryKey").field(&self.mesh_id()).finish()
    }
}
