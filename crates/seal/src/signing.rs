//! Ed25519, always over a [`Domain::digest`] and always checked strictly.

use std::{fmt, sync::Arc};

use ed25519_dalek::{Signer as _, SigningKey};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use zeroize::Zeroizing;

use crate::remembered::{Fingerprint, unpacked_key};
use crate::{Domain, Entropy, Error, MachineId, MeshId, entropy::random_secret};

/// A machine's secret signing key. Wiped on drop.
#[derive(Clone)]
pub struct MachineKey(SigningKey);

impl MachineKey {
    /// A new key.
    pub fn generate(entropy: &mut dyn Entropy) -> Self {
        Self::from_seed(*random_secret(entropy))
    }

    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&Zeroizing::new(seed)))
    }

    /// The seed, to be stored or given to TLS.
    pub fn to_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// The public half.
    pub fn id(&self) -> MachineId {
        MachineId::from_bytes(self.0.verifying_key().to_bytes())
    }
}

impl fmt::Debug for MachineKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("MachineKey").field(&self.id()).finish()
    }
}

/// A machine's key, at work in one mesh.
#[derive(Clone, Debug)]
pub struct Signer {
    key: Arc<MachineKey>,
    mesh: MeshId,
}

impl Signer {
    /// A signer whose signatures hold only in `mesh`.
    pub fn new(key: MachineKey, mesh: MeshId) -> Self {
        Self { key: Arc::new(key), mesh }
    }

    /// Who signs.
    pub fn id(&self) -> MachineId {
        self.key.id()
    }

    /// The mesh that it signs for.
    pub fn mesh(&self) -> MeshId {
        self.mesh
    }

    /// The key itself, which TLS also needs.
    pub fn key(&self) -> &MachineKey {
        &self.key
    }

    /// Signs `bytes` for one purpose.
    pub fn sign(&self, domain: Domain, bytes: &[u8]) -> Signature {
        self.sign_digest(&domain.digest(self.mesh, bytes))
    }

    pub(crate) fn sign_digest(&self, digest: &[u8; 32]) -> Signature {
        let signature = Signature(self.key.0.sign(digest).to_bytes());
        Fingerprint::of(self.id(), digest, &signature).remember();
        signature
    }
}

/// A signature. One message has many valid ones, so no id may depend on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature([u8; Self::BYTES]);

impl Signature {
    /// Its length.
    pub const BYTES: usize = 64;

    /// The signature with these bytes, unchecked.
    pub const fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(bytes)
    }

    /// Its bytes.
    pub const fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    /// Checks that `author` signed `bytes`, for this purpose, in this mesh.
    pub fn verify(&self, mesh: MeshId, author: MachineId, domain: Domain, bytes: &[u8]) -> Result<(), Error> {
        self.verify_digest(author, &domain.digest(mesh, bytes))
    }

    /// Laxer checks disagree with each other on crafted signatures, which would split the replicas.
    pub(crate) fn verify_digest(&self, author: MachineId, digest: &[u8; 32]) -> Result<(), Error> {
        let fingerprint = Fingerprint::of(author, digest, self);
        if fingerprint.is_remembered() {
            return Ok(());
        }
        unpacked_key(author)
            .and_then(|key| key.verify_strict(digest, &ed25519_dalek::Signature::from_bytes(&self.0)))
            .map_err(|_| Error::BadSignature)?;
        fingerprint.remember();
        Ok(())
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Signature({})", hex::encode(&self.0[..4]))
    }
}

impl<C> Encode<C> for Signature {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.bytes(&self.0)?.ok()
    }
}

impl<C> Decode<'_, C> for Signature {
    fn decode(d: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        d.bytes()?.try_into().map(Self).map_err(|_| decode::Error::message("a signature is 64 bytes"))
    }
}
