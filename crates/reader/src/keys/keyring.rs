//! The generations whose secrets this analyst has been granted.

use std::collections::BTreeMap;

use blindmesh_roster::Roster;
use blindmesh_seal::{Capsule, GenerationId, MachineId, Note, Subject};
use blindmesh_unseal::{OpeningKey, Seed};
use parking_lot::{Mutex, RwLock};

pub(crate) struct Keyring {
    analyst: MachineId,
    own: OpeningKey,
    keys: RwLock<BTreeMap<GenerationId, OpeningKey>>,
    /// Held throughout a refresh, so that nobody goes on with half of its keys.
    seen: Mutex<Option<Digest>>,
}

type Digest = [u8; 32];

/// Why a capsule stayed shut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shut {
    /// No seal or rewrap that came with it is for a key that is here.
    NoKey,
    /// Those that are did not hold its seed.
    Garbage,
}

impl Keyring {
    pub fn new(analyst: MachineId, own: OpeningKey) -> Self {
        Self { analyst, own, keys: RwLock::default(), seen: Mutex::default() }
    }

    /// Opens new envelopes, and says whether any held a new key. `news` is given the digest of the
    /// envelopes last seen, and returns them afresh if that has changed.
    pub fn refresh(&self, news: impl FnOnce(Option<Digest>) -> Option<(Digest, Roster, Vec<Note>)>) -> bool {
        let mut seen = self.seen.lock();
        let Some((digest, roster, envelopes)) = news(*seen) else { return false };
        *seen = Some(digest);
        let is_ours = |note: &&Note| note.subject() == Subject::Envelope { recipient: self.analyst };
        let mut grew = false;
        for note in envelopes.iter().filter(is_ours).filter(|note| self.key(note.generation()).is_none()) {
            let expected = roster.generation_key(note.generation());
            if let Some(key) = expected.and_then(|it| self.own.open_envelope(roster.mesh(), note, it).ok()) {
                self.keys.write().insert(note.generation(), key);
                grew = true;
            }
        }
        grew
    }

    pub fn key(&self, generation: GenerationId) -> Option<OpeningKey> {
        self.keys.read().get(&generation).cloned()
    }

    /// In order of id.
    pub fn keys(&self) -> Vec<(GenerationId, OpeningKey)> {
        self.keys.read().iter().map(|(generation, key)| (*generation, key.clone())).collect()
    }

    /// Gets a capsule's seed from any of its rewraps, which is cheaper, or else from its reader seal.
    pub fn open(&self, capsule: &Capsule, rewraps: &[Note]) -> Result<Seed, Shut> {
        let by_rewrap =
            rewraps.iter().map(|note| Some(self.key(note.generation())?.open_rewrap(note, capsule)));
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
