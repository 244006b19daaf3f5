//! How releases, rollouts and reports are signed: `CBOR ‖ signature`.

use std::ops::Deref;
use std::sync::Arc;

use blindmesh_seal::{Domain, MachineId, MeshId, Signature, Signer};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

/// The start of the hash of a signed paper.
pub type PaperId = u64;

/// Something that names its own signer.
pub trait Paper: Encode<()> + for<'a> Decode<'a, ()> {
    /// What it is signed as.
    const DOMAIN: Domain;
    /// The most that it may take, with its signature.
    const MOST_BYTES: usize;

    /// Who must have signed it.
    fn author(&self) -> MachineId;
}

/// A paper whose signature is good. That says nothing of its author's rights. Clones are cheap.
#[derive(Debug)]
pub struct Signed<T>(Arc<(T, Box<[u8]>, PaperId)>);

impl<T: Paper> Signed<T> {
    /// `None` if it is too long, or names another author.
    pub fn sign(signer: &Signer, paper: &T) -> Option<Self> {
        let mut bytes = encode(paper);
        bytes.extend(signer.sign(T::DOMAIN, &bytes).as_bytes());
        Self::verify(signer.mesh(), &bytes)
    }

    /// `None` unless its author signed it, for this mesh.
    pub fn verify(mesh: MeshId, bytes: &[u8]) -> Option<Self> {
        let (signed, signature) = bytes.split_last_chunk().filter(|_| bytes.len() <= T::MOST_BYTES)?;
        let paper: T = minicbor::decode(signed).ok()?;
        Signature::from_bytes(*signature).verify(mesh, paper.author(), T::DOMAIN, signed).ok()?;
        Some(Self(Arc::new((paper, bytes.into(), short_hash(signed)))))
    }

    /// As it is sent and stored.
    pub fn bytes(&self) -> &[u8] {
        &self.0.1
    }

    /// The same, for a message.
    pub fn to_blob(&self) -> ByteVec {
        self.bytes().to_vec().into()
    }

    /// What names it.
    pub fn id(&self) -> PaperId {
        self.0.2
    }
}

impl Signed<crate::Report> {
    /// With no check of the signature, for one that was checked before it was stored. Reports are many, and give no right.
    pub fn stored(bytes: &[u8]) -> Option<Self> {
        let (signed, _) = bytes.split_last_chunk::<{ Signature::BYTES }>()?;
        Some(Self(Arc::new((minicbor::decode(signed).ok()?, bytes.into(), short_hash(signed)))))
    }
}

impl<T> Clone for Signed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

pub(crate) fn encode(value: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("a Vec takes any write")
}

pub(crate) fn short_hash(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
}
