use std::{fmt, sync::Arc};

use blindmesh_seal::{Capsule, Entropy, MachineId, SEALED_SECRET_BYTES, SealingKey, Target};
use hpke::{Deserializable, Kem, OpModeR, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256, kem::XWing};
use zeroize::Zeroizing;

use crate::{Error, Seed};

type Encapsulation = <XWing as Kem>::EncappedKey;

/// The X-Wing secret of an analyst, a generation or the recovery key. Cheap to clone; wiped on drop.
#[derive(Clone)]
pub struct OpeningKey(Arc<Halves>);

struct Halves {
    seed: Zeroizing<[u8; 32]>,
    secret: <XWing as Kem>::PrivateKey,
    public: SealingKey,
}

impl OpeningKey {
    /// A new key.
    pub fn generate(entropy: &mut dyn Entropy) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        entropy.fill(&mut *seed);
        Self::from_seed(*seed)
    }

    /// The key with this seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let secret = Deserializable::from_bytes(&*seed).expect("any 32 bytes are an X-Wing secret");
        let public = SealingKey::from_bytes(&XWing::sk_to_pk(&secret).to_bytes()).expect("just derived");
        Self(Arc::new(Halves { seed, secret, public }))
    }

    /// The seed, to be stored.
    pub fn to_seed(&self) -> Zeroizing<[u8; 32]> {
        self.0.seed.clone()
    }

    /// The public half.
    pub fn sealing_key(&self) -> SealingKey {
        self.0.public.clone()
    }

    /// Opens a capsule that is sealed to a generation, with that generation's key.
    pub fn open_capsule(&self, capsule: &Capsule) -> Result<Seed, Error> {
        let seal = capsule.generation().and(capsule.reader_seal()).ok_or(Error::NoSeal)?;
        self.open_seed(capsule, &seal)
    }

    /// Opens a capsule that is sealed straight to analysts, with the own key of `analyst`.
    pub fn open_direct_capsule(&self, analyst: MachineId, capsule: &Capsule) -> Result<Seed, Error> {
        let (Target::Direct(analysts), Some(seals)) = (capsule.target(), capsule.reader_seal()) else {
            return Err(Error::NoSeal);
        };
        let mut seals = analysts.iter().zip(seals.chunks(SEALED_SECRET_BYTES));
        let (_, seal) = seals.find(|(id, _)| **id == analyst).ok_or(Error::NoSeal)?;
        self.open_seed(capsule, seal)
    }

    pub(crate) fn open_seed(&self, capsule: &Capsule, seal: &[u8]) -> Result<Seed, Error> {
        Seed::checked(capsule, &self.open(seal, capsule.context())?)
    }

    /// Undoes [`SealingKey::seal`] of 32 bytes.
    pub(crate) fn open(&self, seal: &[u8], context: &[u8; 32]) -> Result<Zeroizing<[u8; 32]>, Error> {
        into_secret(self.open_bytes(seal, context))
    }

    /// Undoes [`SealingKey::seal`].
    pub fn open_bytes(&self, seal: &[u8], context: &[u8; 32]) -> Option<Vec<u8>> {
        let (encapsulation, ciphertext) = seal.split_at_checked(Encapsulation::size())?;
        let encapsulation = Encapsulation::from_bytes(encapsulation).ok()?;
        let opened = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, XWing>(
            &OpModeR::Base,
            &self.0.secret,
            &encapsulation,
            context,
            ciphertext,
            &[],
        );
        opened.ok()
    }
}

/// Takes the 32 bytes that a cipher opened, and wipes their buffer.
pub(crate) fn into_secret(opened: Option<Vec<u8>>) -> Result<Zeroizing<[u8; 32]>, Error> {
    let opened = Zeroizing::new(opened.ok_or(Error::BadSeal)?);
    opened.as_slice().try_into().map(Zeroizing::new).map_err(|_| Error::BadSeal)
}

impl fmt::Debug for OpeningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("OpeningKey").field(&self.0.public).finish()
    }
}
