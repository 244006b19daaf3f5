//! What an analyst seals to a guest. Archives keep handouts beside the capsules, and can check only the signature.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::layout::{Fields, PREAMBLE};
use crate::{
    CapsuleId, Domain, Entropy, Error, MachineId, MeshId, SEALED_SECRET_BYTES, SealingKey, Signature, Signer,
};

const SEED: u8 = 0;
const MANIFEST: u8 = 1;

/// A manifest's address takes less, once it is sealed.
const MAX_SEALED_BYTES: usize = SEALED_SECRET_BYTES + 256;

/// What a handout holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Gift {
    /// This capsule's seed.
    #[n(0)]
    Seed(#[n(0)] CapsuleId),
    /// The address and key of its author's manifest of the producer, which covers this many positions.
    #[n(1)]
    Manifest(#[n(0)] u64),
}

/// All that a handout says in the open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct HandoutHeader {
    /// The analyst who signs it.
    #[n(0)] pub author: MachineId,
    /// Who can open it.
    #[n(1)] pub guest: MachineId,
    /// The one gateway whose objects it opens.
    #[n(2)] pub producer: MachineId,
    /// What it holds.
    #[n(3)] pub gift: Gift,
}

/// A well-formed handout. Whether its author had the right to sign it is for the roster to say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handout {
    header: HandoutHeader,
    header_len: usize,
    bytes: Bytes,
}

impl Handout {
    /// Seals a secret to a guest's key, and signs it.
    pub fn seal(
        signer: &Signer,
        (guest, key): (MachineId, &SealingKey),
        producer: MachineId,
        (gift, secret): (Gift, &[u8]),
        entropy: &mut dyn Entropy,
    ) -> Result<Self, Error> {
        let mut out = [&PREAMBLE[..], signer.id().as_bytes(), guest.as_bytes(), producer.as_bytes()].concat();
        match gift {
            Gift::Seed(capsule) => out.extend([SEED].iter().chain(capsule.as_bytes())),
            Gift::Manifest(positions) => out.extend([MANIFEST].iter().chain(&positions.to_le_bytes())),
        }
        out.extend(key.seal(secret, &Domain::HandoutSeal.digest(signer.mesh(), &out), entropy));
        out.extend_from_slice(signer.sign(Domain::Handout, &out).as_bytes());
        Self::parse_trusted(out.into())
    }

    /// Reads a handout, and checks all but its signature.
    pub fn parse_trusted(bytes: Bytes) -> Result<Self, Error> {
        let mut fields = Fields(&bytes);
        fields.preamble()?;
        let [author, guest, producer] =
            [fields.array()?, fields.array()?, fields.array()?].map(MachineId::from_bytes);
        let (gift, most_sealed_bytes) = match fields.u8()? {
            SEED => (Gift::Seed(CapsuleId::from_bytes(fields.array()?)), SEALED_SECRET_BYTES),
            MANIFEST => (Gift::Manifest(fields.u64()?), MAX_SEALED_BYTES),
            _ => return Err(Error::Malformed("handout kind")),
        };
        let header_len = bytes.len() - fields.0.len();
        let sealed_len = fields.0.len().saturating_sub(Signature::BYTES);
        fields.take(sealed_len.clamp(SEALED_SECRET_BYTES, most_sealed_bytes) + Signature::BYTES)?;
        fields.finish()?;
        Ok(Self { header: HandoutHeader { author, guest, producer, gift }, header_len, bytes })
    }

    /// Checks its author's signature.
    pub fn verify(&self, mesh: MeshId) -> Result<(), Error> {
        let (signed, signature) = self.bytes.split_last_chunk().ok_or(Error::Truncated)?;
        Signature::from_bytes(*signature).verify(mesh, self.header.author, Domain::Handout, signed)
    }

    /// All that it says in the open.
    pub fn header(&self) -> HandoutHeader {
        self.header
    }

    /// The bytes to store or send, signature included.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The secret, sealed to the guest.
    pub fn sealed(&self) -> &[u8] {
        &self.bytes[self.header_len..self.bytes.len() - Signature::BYTES]
    }

    /// What that is bound to.
    pub fn context(&self, mesh: MeshId) -> [u8; 32] {
        Domain::HandoutSeal.digest(mesh, &self.bytes[..self.header_len])
    }
}
