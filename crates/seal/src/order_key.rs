//! Sealing an order to one gateway: HPKE in base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! With X-Wing, the key and each order would cost 1.2 kB more of radio. See journal/orders.md.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeS, Serializable};
use minicbor::{Decode, Encode};

use crate::sealing_key::Rng;
use crate::{Entropy, Error};

/// The public half of a gateway's key for orders. Nothing else is ever sealed to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct OrderKey(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl OrderKey {
    /// Seals `order`, which opens only given the same `context`. That adds 48 bytes. It fails for a key of small order.
    pub fn seal(
        &self,
        order: &[u8],
        context: &[u8; 32],
        entropy: &mut dyn Entropy,
    ) -> Result<Vec<u8>, Error> {
        let key = Deserializable::from_bytes(&self.0).or(Err(Error::BadSealingKey))?;
        let sealed = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &key,
            context,
            order,
            &[],
            &mut Rng(entropy),
        );
        let (encapsulation, ciphertext) = sealed.or(Err(Error::BadSealingKey))?;
        Ok([encapsulation.to_bytes().as_slice(), &ciphertext].concat())
    }
}
