//! The file that repeats another, for a follower, which meets it even if it has since left the listing.

use super::Overlap;
use crate::Whereabouts;
use crate::evidence::Evidence;
use crate::layout::Layout;

impl Overlap {
    /// The heirs that begin with all of this file, and whose own rows are `found` there.
    pub async fn copies(&self, found: &Whereabouts, evidence: &impl Evidence) -> Vec<Layout> {
        let completed = self.completed(evidence).await.ok().flatten();
        let all = completed.as_ref().unwrap_or(self);
        let (strangers, mut copies) =
            (all.heirs_among_strangers(evidence).await.unwrap_or_default(), Vec::new());
        for (side, _, heir) in all.heirs.iter().chain(&strangers) {
            if heir.may_hide
                && heir.whereabouts == *found
                && self.older.is_start_of(side, evidence).await == Some(true)
            {
                copies.extend(side.layout(evidence).await);
            }
        }
        copies
    }
}
