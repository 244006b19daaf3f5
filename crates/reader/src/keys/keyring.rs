//! The generations whose secrets this analyst has been granted.

use std::collections::BTreeMap;
use std::sync::Arc;

use blindmesh_seal::{Capsule, GenerationId, Handout, MachineId, Note, Subject};
use blindmesh_unseal::{OpeningKey, Seed};
use parking_lot::{Mutex, RwLock};

use crate::KeyStore;

pub(crate) struct Keyring {
    store: Arc<dyn KeyStore>,
    analyst: MachineId,
    own: OpeningKey,
    keys: RwLock<BTreeMap<GenerationId, OpeningKey>>,
    /// The digest of the envelopes. It is locked throughout a refresh, so that nobody goes on with half of its keys.
    seen: Mutex<Option<[u8; 32]>>,
}

/// Why a capsule stayed shut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shut {
    /// No seal or rewrap that came with it is for a key that is here.
    NoKey,
    /// Those that are did not hold its seed.
    Garbage,
    /// This is a guest, and no archive that was asked has its seed for it.
    NoHandout,
}

impl Keyring {
    pub fn new(store: Arc<dyn KeyStore>, analyst: MachineId, own: OpeningKey) -> Self {
        Self { store, analyst, own, keys: RwLock::default(), seen: Mutex::default() }
    }

    /// Opens any envelopes that have arrived since it was last called.
    pub fn refresh(&self) {
        let (mut seen, digest) = (self.seen.lock(), Some(self.store.envelopes_digest()));
        if *seen == digest {
            return;
        }
        // After a failure they are read again next time.
        let Ok(envelopes) = self.store.envelopes() else { return };
        *seen = digest;
        // Taken after the envelopes, it has every generation that they name.
        let roster = self.store.roster();
        for note in
            envelopes.iter().filter(|note| note.subject() == Subject::Envelope { recipient: self.analyst })
        {
            if self.key(note.generation()).is_none()
                && let Some(expected) = roster.generation_key(note.generation())
                && let Ok(key) = self.own.open_envelope(roster.mesh(), note, expected)
            {
                self.keys.write().insert(note.generation(), key);
            }
        }
    }

    /// A guest has no generation. It opens each capsule by a handout.
    pub fn is_a_guests(&self) -> bool {
        self.store.roster().is_guest(self.analyst)
    }

    /// A handout that does not hold the seed counts as none, since any analyst can make another.
    pub fn open_handout(&self, capsule: &Capsule, handout: Option<&[u8]>) -> Result<Seed, Shut> {
        let handout = handout.and_then(|bytes| Handout::parse_trusted(bytes.to_vec().into()).ok());
        let mesh = self.store.roster().mesh();
        handout.and_then(|it| self.own.open_handed_seed(mesh, &it, capsule).ok()).ok_or(Shut::NoHandout)
    }

    /// What a handout holds, if its author has signed it.
    pub fn open_signed_handout(&self, handout: &Handout) -> Option<Vec<u8>> {
        self.own.open_handout(self.store.roster().mesh(), handout).ok().map(|secret| secret.to_vec())
    }

    pub fn key(&self, generation: GenerationId) -> Option<OpeningKey> {
        self.keys.read().get(&generation).cloned()
    }

    /// In order of id.
    pub fn keys(&self) -> Vec<(GenerationId, OpeningKey)> {
        self.keys.read().iter().map(|(generation, key)| (*generation, key.clone())).collect()
    }

    /// Gets a capsule's seed from any of its rewraps, which is cheaper, or else from its reader seal, or its reseal.
    pub fn open(&self, capsule: &Capsule, notes: &[Note]) -> Result<Seed, Shut> {
        self.open_plainly(capsule, notes).or_else(|shut| {
            if !notes.iter().any(Note::is_reseal) {
                return Err(shut);
            }
            let (capsule, rewraps) = self.undo_reseals(capsule, notes);
            self.open_plainly(&capsule, &rewraps)
        })
    }

    /// A capsule and its rewraps, with all that the keys here get out of its reseals.
    pub fn undo_reseals(&self, capsule: &Capsule, notes: &[Note]) -> (Capsule, Vec<Note>) {
        let (mesh, mut capsule, mut notes) = (self.store.roster().mesh(), capsule.clone(), notes.to_vec());
        while let Some(at) = notes.iter().position(Note::is_reseal) {
            let reseal = notes.swap_remove(at);
            if let Some(Ok(retired)) = self.key(reseal.generation()).map(|key| key.open_reseal(mesh, &reseal))
            {
                let rejoined = retired.seal.and_then(|seal| capsule.with_reader_seal(&seal).ok());
                capsule = rejoined.unwrap_or(capsule);
                notes.extend(retired.notes);
            }
        }
        (capsule, notes)
    }

    fn open_plainly(&self, capsule: &Capsule, notes: &[Note]) -> Result<Seed, Shut> {
        let rewraps = notes.iter().filter(|note| !note.is_reseal() && !note.is_blank());
        let by_rewrap = rewraps.map(|note| Some(self.key(note.generation())?.open_rewrap(note, capsule)));
        let by_seal = std::iter::once_with(|| match capsule.generation() {
            Some(generation) => Some(self.key(generation)?.open_capsule(capsule)),
            None => Some(self.own.open_direct_capsule(self.analyst, capsule)),
        });
        let mut shut = Shut::NoKey;
        for attempt in by_rewrap.chain(by_seal).flatten() {
            match attempt {
                Ok(seed) => return Ok(seed),
                Err(blindmesh_unseal::Error::NoSeal) => {}
                Err(_) => shut = Shut::Garbage,
            }
        }
        Err(shut)
    }
}
