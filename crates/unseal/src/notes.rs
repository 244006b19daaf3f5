//! Making and opening notes. A signature says only who made one, so whatever comes
//! out of a note is checked against something public.

use aes_siv::{KeyInit, siv::Aes256Siv};
use blindmesh_seal::{
    Capsule, Domain, Entropy, GenerationId, Heads, MachineId, MeshId, Note, Retired, SealingKey, Signer,
    Subject,
};
use zeroize::Zeroizing;

use crate::{Error, OpeningKey, Seed, opening_key::into_secret};

impl OpeningKey {
    /// Grants this key, which is `generation`'s, to `recipient`.
    pub fn seal_envelope(
        &self,
        signer: &Signer,
        heads: &Heads,
        generation: GenerationId,
        (recipient, recipient_key): (MachineId, &SealingKey),
        entropy: &mut dyn Entropy,
    ) -> Note {
        let context = envelope_context(signer.mesh(), generation, recipient);
        let payload = recipient_key.seal(&*self.to_seed(), &context, entropy);
        Note::sign(signer, heads, generation, Subject::Envelope { recipient }, &payload)
            .expect("a sealed secret is an envelope's payload")
    }

    /// Opens an envelope addressed to this key. `expected` is its generation's key, from the roster.
    pub fn open_envelope(&self, mesh: MeshId, note: &Note, expected: &SealingKey) -> Result<Self, Error> {
        let Subject::Envelope { recipient } = note.subject() else {
            return Err(Error::WrongSubject);
        };
        let context = envelope_context(mesh, note.generation(), recipient);
        let key = Self::from_seed(*self.open(note.payload(), &context)?);
        if key.sealing_key() == *expected { Ok(key) } else { Err(Error::WrongSecret) }
    }

    /// Wraps a seed under this key, which is `generation`'s. Every analyst makes the same payload.
    pub fn rewrap(&self, signer: &Signer, heads: &Heads, generation: GenerationId, seed: &Seed) -> Note {
        let capsule = seed.capsule();
        let payload = self
            .rewrap_cipher()
            .encrypt([generation.as_bytes(), capsule.as_bytes()], seed.as_bytes())
            .expect("two headers are within AES-SIV's limit");
        Note::sign(signer, heads, generation, Subject::Rewrap { capsule }, &payload)
            .expect("a wrapped seed is a rewrap's payload")
    }

    /// Opens a rewrap of `capsule`, with the key of the note's generation. This is also how one
    /// analyst checks another's work.
    pub fn open_rewrap(&self, note: &Note, capsule: &Capsule) -> Result<Seed, Error> {
        if note.subject() != (Subject::Rewrap { capsule: capsule.id() }) {
            return Err(Error::WrongSubject);
        }
        let headers = [*note.generation().as_bytes(), *capsule.id().as_bytes()];
        Seed::checked(capsule, &into_secret(self.rewrap_cipher().decrypt(headers, note.payload()).ok())?)
    }

    /// Opens a reseal, with the key of the note's generation.
    pub fn open_reseal(&self, mesh: MeshId, note: &Note) -> Result<Retired, Error> {
        let (Subject::Rewrap { capsule }, true) = (note.subject(), note.is_reseal()) else {
            return Err(Error::WrongSubject);
        };
        let context = Retired::context(mesh, note.generation(), capsule);
        Ok(Retired::parse(mesh, &self.open_bytes(note.payload(), &context).ok_or(Error::BadSeal)?)?)
    }

    fn rewrap_cipher(&self) -> Aes256Siv {
        let mut key = Zeroizing::new([0; 64]);
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("blindmesh/1 rewrap"));
        Zeroizing::new(hasher.update(&*self.to_seed()).finalize_xof()).fill(&mut *key);
        Aes256Siv::new((&*key).into())
    }
}

fn envelope_context(mesh: MeshId, generation: GenerationId, recipient: MachineId) -> [u8; 32] {
    Domain::Envelope.digest(mesh, [*generation.as_bytes(), *recipient.as_bytes()].as_flattened())
}
