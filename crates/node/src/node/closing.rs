//! A gateway's word that it has sent all that it saved. It saves nothing while the office may have that word.

use super::Node;
use crate::{Result, blocking};

impl Node {
    /// Has a gateway save no more. It stays open while objects wait, and says how many do.
    pub async fn close_card(&self) -> Result<u64> {
        let Some(outboxes) = self.0.store.outboxes().cloned() else { return Ok(0) };
        let waiting = blocking(move || outboxes.close()).await?;
        self.look_at_alerts();
        Ok(waiting)
    }

    /// Has it save again, once a sync has taken its word back. If it `is_offline`, a courier has yet to do that.
    pub async fn reopen_card(&self, is_offline: bool) -> Result<()> {
        let Some(outboxes) = self.0.store.outboxes().cloned() else { return Ok(()) };
        let _unsaid = outboxes.take_word_back();
        self.look_at_alerts();
        if !is_offline {
            self.sync_and_report().await?;
        }
        Ok(blocking(move || outboxes.reopen()).await?)
    }
}
