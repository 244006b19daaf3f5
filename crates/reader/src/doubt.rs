//! Why an answer by name may not be the latest, or not be whole.
//!
//! An analyst that is cut off must still be able to read, so it answers, and says what it cannot know.

use crate::{Reader, Result};

/// A reason to think that there may be names, or newer versions, that an answer lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// This node has yet to catch up, or so many archives are silent that it may have missed something.
    Behind,
    /// Some objects that may have such a name cannot be opened yet.
    Sealed,
    /// Something that was saved here under such a name is not yet replicated, and so not yet listed.
    Unsent,
}

impl Reader {
    /// What a listing of this prefix may lack.
    pub async fn doubts_under(&self, prefix: &str) -> Result<Vec<Doubt>> {
        let mut doubts = self.catalog_doubts(self.may_lack_news(), prefix).await?;
        doubts.extend(self.has_unsent_under(prefix).await?.then_some(Doubt::Unsent));
        Ok(doubts)
    }

    pub(crate) async fn catalog_doubts(&self, was_behind: bool, prefix: &str) -> Result<Vec<Doubt>> {
        let has_sealed = self.has_sealed_under(prefix).await?;
        Ok(was_behind
            .then_some(Doubt::Behind)
            .into_iter()
            .chain(has_sealed.then_some(Doubt::Sealed))
            .collect())
    }

    pub(crate) fn may_lack_news(&self) -> bool {
        self.0.host.with_engine(|engine, now| !engine.is_caught_up() || engine.is_cut_off(now))
    }
}
