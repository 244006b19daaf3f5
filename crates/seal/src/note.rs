//! What analysts say to each other about keys. Archives carry notes, and can check only the signature.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::{
    CapsuleId, Domain, Error, GenerationId, Heads, MachineId, MeshId, NoteId, SEALED_SECRET_BYTES, Signature,
    Signer,
    layout::{Fields, PREAMBLE, put_heads},
    reseal::MAX_RETIRED_BYTES,
};

/// The length of a seed under AES-SIV.
const REWRAPPED_SEED_BYTES: usize = 16 + 32;

/// What sealing adds to any bytes.
const SEALING_OVERHEAD: usize = SEALED_SECRET_BYTES - 32;

/// The payload of a blank rewrap.
const BLANK: [u8; REWRAPPED_SEED_BYTES] = [0xFF; REWRAPPED_SEED_BYTES];

const ENVELOPE: u8 = 0;
const REWRAP: u8 = 1;
const RESEAL: u8 = 3;
const RESEAL_WITH_SEAL: u8 = 4;

/// What a note holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// The generation's secret, sealed to an analyst or to the recovery key.
    Envelope {
        /// Who can open it.
        recipient: MachineId,
    },
    /// A capsule's seed, wrapped under the generation's secret. An archive's [reseal](Note::is_reseal) has this subject too.
    Rewrap {
        /// Whose seed it is.
        capsule: CapsuleId,
    },
}

impl Subject {
    /// The length of the payload of an analyst's note on this subject.
    pub fn payload_len(&self) -> usize {
        match self {
            Self::Envelope { .. } => SEALED_SECRET_BYTES,
            Self::Rewrap { .. } => REWRAPPED_SEED_BYTES,
        }
    }
}

/// A well-formed note. Whether its author had the right to sign it is for the roster to say.
///
/// A node keeps tens of thousands in memory, and lists them often, so a clone shares it all.
#[derive(Clone, PartialEq, Eq)]
pub struct Note(Arc<Parsed>);

#[derive(PartialEq, Eq)]
struct Parsed {
    bytes: Bytes,
    id: NoteId,
    author: MachineId,
    generation: GenerationId,
    subject: Subject,
    kind: u8,
    payload_len: usize,
}

impl Note {
    /// Signs a note, whose payload must have [`Subject::payload_len`] bytes.
    pub fn sign(
        signer: &Signer,
        heads: &Heads,
        generation: GenerationId,
        subject: Subject,
        payload: &[u8],
    ) -> Result<Self, Error> {
        let about = match &subject {
            Subject::Envelope { recipient } => (ENVELOPE, recipient.as_bytes()),
            Subject::Rewrap { capsule } => (REWRAP, capsule.as_bytes()),
        };
        Self::sign_kind(signer, heads, generation, about, payload)
    }

    pub(crate) fn sign_reseal(
        signer: &Signer,
        heads: &Heads,
        generation: GenerationId,
        capsule: CapsuleId,
        has_seal: bool,
        sealed: &[u8],
    ) -> Self {
        let kind = if has_seal { RESEAL_WITH_SEAL } else { RESEAL };
        Self::sign_kind(signer, heads, generation, (kind, capsule.as_bytes()), sealed)
            .expect("a reseal is written as it is read")
    }

    fn sign_kind(
        signer: &Signer,
        heads: &Heads,
        generation: GenerationId,
        (kind, id): (u8, &[u8; 32]),
        payload: &[u8],
    ) -> Result<Self, Error> {
        let mut out = [&PREAMBLE[..], signer.id().as_bytes()].concat();
        put_heads(&mut out, heads);
        out.extend_from_slice(generation.as_bytes());
        out.push(kind);
        out.extend_from_slice(id);
        out.extend_from_slice(payload);
        out.extend_from_slice(signer.sign(Domain::Note, &out).as_bytes());
        Self::parse_trusted(signer.mesh(), out.into())
    }

    /// Signs a rewrap that holds no seed, for a capsule that no analyst can open.
    pub fn blank(signer: &Signer, heads: &Heads, generation: GenerationId, capsule: CapsuleId) -> Self {
        Self::sign(signer, heads, generation, Subject::Rewrap { capsule }, &BLANK)
            .expect("it is a rewrap's length")
    }

    /// Whether it is such a rewrap.
    pub fn is_blank(&self) -> bool {
        self.payload() == BLANK
    }

    /// Whether it holds what an archive has [retired](crate::Retired) of its capsule, and not the seed itself.
    pub fn is_reseal(&self) -> bool {
        matches!(self.0.kind, RESEAL | RESEAL_WITH_SEAL)
    }

    /// Whether it is a reseal into which this archive put the capsule's reader seal, however deep that now lies.
    pub fn is_reader_seal_kept_by(&self, archive: MachineId) -> bool {
        self.0.kind == RESEAL_WITH_SEAL && self.0.author == archive
    }

    /// Reads a note from a peer: checks its structure and its author's signature.
    pub fn verify(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        let note = Self::parse_trusted(mesh, bytes)?;
        let signature = note.0.bytes.last_chunk().ok_or(Error::Truncated)?;
        Signature::from_bytes(*signature).verify_digest(note.0.author, note.0.id.as_bytes())?;
        Ok(note)
    }

    /// Reads a note from this machine's own disk: checks all but the signature.
    pub fn parse_trusted(mesh: MeshId, bytes: Bytes) -> Result<Self, Error> {
        let mut fields = Fields(&bytes);
        fields.preamble()?;
        let author = MachineId::from_bytes(fields.array()?);
        fields.heads()?;
        let generation = GenerationId::from_bytes(fields.array()?);
        let kind = fields.u8()?;
        let subject = match (kind, fields.array()?) {
            (ENVELOPE, id) => Subject::Envelope { recipient: MachineId::from_bytes(id) },
            (REWRAP | RESEAL | RESEAL_WITH_SEAL, id) => {
                Subject::Rewrap { capsule: CapsuleId::from_bytes(id) }
            }
            _ => return Err(Error::Malformed("note kind")),
        };
        let payload_len = match kind {
            ENVELOPE | REWRAP => subject.payload_len(),
            _ => {
                let rest = fields.0.len().saturating_sub(Signature::BYTES);
                rest.clamp(SEALING_OVERHEAD, SEALING_OVERHEAD + MAX_RETIRED_BYTES)
            }
        };
        fields.take(payload_len + Signature::BYTES)?;
        fields.finish()?;
        let id = NoteId::from_bytes(Domain::Note.digest(mesh, &bytes[..bytes.len() - Signature::BYTES]));
        Ok(Self(Arc::new(Parsed { bytes, id, author, generation, subject, kind, payload_len })))
    }

    /// The hash of all but the signature.
    pub fn id(&self) -> NoteId {
        self.0.id
    }

    /// The bytes to store or send, signature included.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Who signed it.
    pub fn author(&self) -> MachineId {
        self.0.author
    }

    /// The roster that its author had. They are not kept decoded, since they can be nearly all of a note.
    pub fn heads(&self) -> Heads {
        let after_author = PREAMBLE.len() + self.author().as_bytes().len();
        Fields(&self.bytes()[after_author..]).heads().expect("they have been read before")
    }

    /// The generation whose secret it holds, or is wrapped under.
    pub fn generation(&self) -> GenerationId {
        self.0.generation
    }

    /// What it holds.
    pub fn subject(&self) -> Subject {
        self.0.subject
    }

    /// The sealed secret, the wrapped seed, or the resealed bytes.
    pub fn payload(&self) -> &[u8] {
        let end = self.0.bytes.len() - Signature::BYTES;
        &self.0.bytes[end - self.0.payload_len..end]
    }
}

impl fmt::Debug for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Note").field(&self.0.id).field(&self.0.generation).field(&self.0.subject).finish()
    }
}
