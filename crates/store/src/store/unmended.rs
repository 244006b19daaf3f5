//! Damage in the key logs that outlasts its finding.
//!
//! A batch shows that its capsule is lacking. Nothing shows that a note or a handout is, so an archive lists those.

use super::Store;
use super::keys::Kind;
use crate::Result;
use crate::index::rows::{Place, Tag};

impl Store {
    /// How many notes and handouts have been lost to damage, and are not back.
    pub(super) fn lost_keys(&self) -> Result<u64> {
        self.ledger
            .index
            .values::<bool>(Tag::LostKey.key(&[]))
            .try_fold(0, |count, row| row.map(|_| count + 1))
    }

    /// Nothing is lacking that those gave, so they are not going to be stored again.
    pub fn forget_lost_keys(&mut self) {
        let rows = self.ledger.index.scan::<bool>(Tag::LostKey.key(&[]), 1);
        for (key, _) in Vec::from_iter(rows.map_while(Result::ok)) {
            self.ledger.index.delete(key);
            self.progress.corrected();
        }
    }

    pub(super) fn note_lost_key(&mut self, kind: Kind, place: Place) {
        match kind {
            Kind::Capsule(..) => self.ledger.index.set(spoilt_key(place), &true),
            Kind::ReaderSeal(_) => {}
            _ if self.ever_held.is_some() => self.ledger.index.set(Tag::LostKey.key(&[&kind.key()]), &true),
            _ => {}
        }
    }

    pub(super) fn note_key_is_back(&mut self, kind: Kind) -> Result<()> {
        let key = Tag::LostKey.key(&[&kind.key()]);
        if self.ever_held.is_some() && self.ledger.index.get::<bool>(&key)?.is_some() {
            self.ledger.index.delete(key);
        }
        Ok(())
    }

    /// Notes damage that is not going to be overwritten, and says whether it is news.
    pub(super) fn note_spoilt(&mut self, place: Place) -> Result<bool> {
        let is_new = self.ledger.index.get::<bool>(&spoilt_key(place))?.is_none();
        if is_new {
            self.ledger.index.set(spoilt_key(place), &true);
            self.progress.corrected();
        }
        Ok(is_new)
    }

    /// Keeps damage that a start has met, and that will leave no trace, for the next scrub to tell.
    pub(super) fn note_rot_at_start(&mut self) {
        self.rotten_envelopes = self.rotten_envelopes.saturating_add(1);
        self.ledger.index.set(Tag::RottenEnvelopes.key(&[]), &self.rotten_envelopes);
    }
}

fn spoilt_key(place: Place) -> Vec<u8> {
    [Tag::Spoilt.log_key(place.log), place.offset.to_be_bytes().to_vec()].concat()
}
