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
}

impl OrderSecret {
    /// It follows one way from the machine's seed. So it needs no file, and a card that keeps its identity keeps this too.
    pub fn of(signer: &Signer) -> Self {
        let material = Zeroizing::new([*signer.key().to_seed(), *signer.mesh().as_bytes()]);
        let seed = Zeroizing::new(blake3::derive_key("blindmesh/5 order key", material.as_flattened()));
        let (secret, public) = X25519HkdfSha256::derive_keypair(&*seed);
        Self { secret, public: OrderKey(public.to_bytes().into()) }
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
