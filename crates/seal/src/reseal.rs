//! What an archive keeps in place of the seals and rewraps that it retires.
//!
//! It cannot tell whether the rewrap that replaces them is garbage. So it seals them to a generation that no removed
//! machine has: they are then closed to those, and still open to the members.

use bytes::Bytes;

use crate::layout::Fields;
use crate::{CapsuleId, Domain, Entropy, Error, GenerationId, Heads, MeshId, Note, SealingKey, Signer};

/// The most that a reseal holds. It has room for the largest reader seal, and for a reseal from each of many removals.
pub(crate) const MAX_RETIRED_BYTES: usize = 256 << 10;

/// What a reseal holds.
pub struct Retired {
    /// The capsule's reader seal.
    pub seal: Option<Bytes>,
    /// Its rewraps, and earlier reseals.
    pub notes: Vec<Note>,
}

impl Retired {
    /// Seals them to a generation. Notes for which there is no room are left out.
    pub fn reseal(
        &self,
        signer: &Signer,
        heads: &Heads,
        (generation, key): (GenerationId, &SealingKey),
        capsule: CapsuleId,
        entropy: &mut dyn Entropy,
    ) -> Note {
        let mut plain = Vec::new();
        put_part(&mut plain, self.seal.as_deref().unwrap_or_default());
        let mut has_seal = self.seal.is_some();
        for note in &self.notes {
            let is_kept = put_part(&mut plain, note.bytes());
            has_seal |= is_kept && note.is_reader_seal_kept_by(signer.id());
        }
        let sealed = key.seal(&plain, &Self::context(signer.mesh(), generation, capsule), entropy);
        Note::sign_reseal(signer, heads, generation, capsule, has_seal, &sealed)
    }

    /// What a reseal is bound to.
    pub fn context(mesh: MeshId, generation: GenerationId, capsule: CapsuleId) -> [u8; 32] {
        Domain::Reseal.digest(mesh, [*generation.as_bytes(), *capsule.as_bytes()].as_flattened())
    }

    /// Reads what came out of a reseal. None of it is checked: the capsule commits to its seal and its seed.
    pub fn parse(mesh: MeshId, plain: &[u8]) -> Result<Self, Error> {
        let mut fields = Fields(plain);
        let seal = Some(read_part(&mut fields)?).filter(|seal| !seal.is_empty());
        let mut notes = Vec::new();
        while !fields.0.is_empty() {
            notes.push(Note::parse_trusted(mesh, read_part(&mut fields)?)?);
        }
        Ok(Self { seal, notes })
    }
}

/// Says whether there was room for it.
fn put_part(out: &mut Vec<u8>, part: &[u8]) -> bool {
    let len = (part.len() as u64).to_le_bytes();
    let has_room = out.len() + len.len() + part.len() <= MAX_RETIRED_BYTES;
    if has_room {
        out.extend(len.iter().chain(part));
    }
    has_room
}

fn read_part(fields: &mut Fields) -> Result<Bytes, Error> {
    let len = crate::saturating_usize(fields.u64()?);
    fields.take(len).map(Bytes::copy_from_slice)
}
