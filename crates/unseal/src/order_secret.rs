//! The one decryption key that a gateway has. It opens that gateway's orders, and nothing else.

use blindmesh_seal::{OrderKey, Signer};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, Serializable};
use zeroize::Zeroizing;

use crate::Error;

type Encapsulation = <X25519HkdfSha256 as Kem>::EncappedKey;

/// A gateway's key for orders.
pub struct OrderSecret {
    secret: <X25519HkdfSha256 as Kem>::PrivateKey,
    public: OrderKey,
    tag_key: Zeroizing<[u8; 32]>,
}

impl OrderSecret {
    /// It follows one way from the machine's seed. So it needs no file, and a card that keeps its identity keeps this too.
    pub fn of(signer: &Signer) -> Self {
        let material = Zeroizing::new([*signer.key().to_seed(), *signer.mesh().as_bytes()]);
        let seed = Zeroizing::new(blake3::derive_key("blindmesh/5 order key", material.as_flattened()));
        let (secret, public) = X25519HkdfSha256::derive_keypair(&*seed);
        let tag_key = Zeroizing::new(blake3::derive_key("blindmesh/5 order tag", material.as_flattened()));
        Self { secret, public: OrderKey(public.to_bytes().into()), tag_key }
    }

    /// A short hash that only this gateway can work out.
    pub fn tag(&self, bytes: &[u8]) -> u64 {
        let hash = blake3::keyed_hash(&self.tag_key, bytes);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// The public half.
    pub fn key(&self) -> OrderKey {
        self.public
    }

    /// Undoes [`OrderKey::seal`].
    pub fn open(&self, sealed: &[u8], context: &[u8; 32]) -> Result<Vec<u8>, Error> {
        let (encapsulation, ciphertext) =
            sealed.split_at_checked(Encapsulation::size()).ok_or(Error::BadSeal)?;
        let encapsulation = Encapsulation::from_bytes(encapsulation).or(Err(Error::BadSeal))?;
        let opened = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &self.secret,
            &encapsulation,
            context,
            ciphertext,
            &[],
        );
        opened.or(Err(Error::BadSeal))
    }
}
