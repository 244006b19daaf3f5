//! Sealing a secret to a public key: HPKE in base mode, with X-Wing, HKDF-SHA256 and ChaCha20-Poly1305.

use std::{convert::Infallible, fmt, sync::Arc};

use hpke::{
    Deserializable, Kem, OpModeS, Serializable,
    aead::ChaCha20Poly1305,
    kdf::HkdfSha256,
    kem::XWing,
    rand_core::{TryCryptoRng, TryRng},
};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::{Entropy, Error};

/// The length of a sealed 32-byte secret: the encapsulation, the secret and a tag.
pub const SEALED_SECRET_BYTES: usize = 1120 + 32 + 16;

type PublicKey = <XWing as Kem>::PublicKey;

/// The public key of an analyst, a generation or the recovery key.
///
/// It keeps only the checked bytes: parsed, a key is several times larger, and few are ever used.
/// It is one word long, since each gateway's profile has room for one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SealingKey(Arc<Box<[u8]>>);

impl SealingKey {
    /// Checks that `bytes` are an X-Wing public key.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        PublicKey::from_bytes(bytes).map_err(|_| Error::BadSealingKey)?;
        Ok(Self(Arc::new(bytes.into())))
    }

    /// The public half of the key with this secret seed. Tests that open nothing need no more.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = Deserializable::from_bytes(seed).expect("any 32 bytes are an X-Wing secret");
        Self(Arc::new(XWing::sk_to_pk(&secret).to_bytes().as_slice().into()))
    }

    /// Its 1,216 bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Seals `secret`, which opens only given the same `context`. One of 32 bytes becomes [`SEALED_SECRET_BYTES`].
    pub fn seal(&self, secret: &[u8], context: &[u8; 32], entropy: &mut dyn Entropy) -> Vec<u8> {
        let key = PublicKey::from_bytes(&self.0).expect("checked when it was made");
        let (encapsulation, ciphertext) = hpke::single_shot_seal_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            XWing,
        >(
            &OpModeS::Base, &key, context, secret, &[], &mut Rng(entropy)
        )
        .expect("X-Wing encapsulates to any valid key");
        [encapsulation.to_bytes().as_slice(), &ciphertext].concat()
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SealingKey({})", hex::encode(&self.0[..4]))
    }
}

impl<C> Encode<C> for SealingKey {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.bytes(&self.0)?.ok()
    }
}

impl<C> Decode<'_, C> for SealingKey {
    fn decode(d: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        Self::from_bytes(d.bytes()?).map_err(decode::Error::custom)
    }
}

/// [`Entropy`] in the shape that `hpke` asks for.
pub(crate) struct Rng<'a>(pub &'a mut dyn Entropy);

impl TryRng for Rng<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        hpke::rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        hpke::rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(out);
        Ok(())
    }
}

impl TryCryptoRng for Rng<'_> {}
