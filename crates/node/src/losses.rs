//! This machine's own objects that rotted in its outbox, and the operator's word that they are known of.

use crate::{Node, Result, blocking};

/// How far the outbox has come, and what it has lost on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutboxMarks {
    /// Each object before this position is replicated, or is counted in `lost`.
    pub released: u64,
    /// The position that the next object will get.
    pub end: u64,
    /// How many objects have ever rotted. After a restart, the latest count only once they are found again.
    pub lost: u64,
}

impl Node {
    /// All zero on an archive, which saves nothing.
    pub fn outbox_marks(&self) -> OutboxMarks {
        self.0.saver.as_ref().map_or_else(OutboxMarks::default, |saver| {
            // Read first, so that no loss before it can be missing from the count.
            let released = saver.outbox.cursor().position;
            OutboxMarks { released, end: saver.outbox.end(), lost: saver.outbox.lost() }
        })
    }

    /// Ends the `cloned` alert, until the next sign of a clone. Returns whether it stood.
    pub fn write_off_clone(&self) -> bool {
        self.with_engine(|engine, _| engine.write_off_clone())
    }

    /// Ends the `saved_lost` alert, until the next loss. Returns how many objects that writes off.
    pub async fn write_off_saved(&self) -> Result<u64> {
        let Some(outbox) = self.0.saver.as_ref().map(|saver| saver.outbox.clone()) else { return Ok(0) };
        Ok(blocking(move || outbox.write_off()).await?)
    }
}
