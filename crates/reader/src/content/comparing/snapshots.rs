//! Whether a name's folds hide no row, as it is a database that only gained rows. An earlier release did not say.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Side;
use super::continued::may_be_a_database;
use crate::Fold;
use crate::content::evidence::{Evidence, Question, remembered};
use crate::resolve::naming::Files;

const FOLDS_AT_ONCE: usize = 256;

/// How many more bytes of snapshots may be compared. Each verdict is kept, so the next listing goes on where this one ends.
pub(crate) struct Allowance(AtomicU64);

impl Allowance {
    pub fn of_a_listing() -> Self {
        Self((64 << 20).into())
    }

    pub fn unlimited() -> Self {
        Self(u64::MAX.into())
    }

    /// The last that is taken may be more than is left.
    pub(super) fn take(&self, bytes: u64) -> Option<()> {
        self.0
            .fetch_update(Relaxed, Relaxed, |left| (left > 0).then(|| left.saturating_sub(bytes)))
            .ok()
            .map(drop)
    }
}

impl Fold {
    /// Whether each folded file has been found to be a database whose rows are all in the next.
    pub(crate) async fn hides_no_row(&self, allowance: &Allowance, evidence: &impl Evidence) -> bool {
        self.compare(allowance, evidence).await == Some(true)
    }

    async fn compare(&self, allowance: &Allowance, evidence: &impl Evidence) -> Option<bool> {
        let name = self.name.clone();
        let state = evidence.query(move |snapshot, visibility| {
            let Some((end, next)) =
                Files { snapshot, visibility }.folded(&name, 0..usize::MAX, 1)?.into_iter().next()
            else {
                return Ok(None);
            };
            // Today's gateways have looked for themselves.
            if next.details.part.is_some_and(|it| it.warrant.is_some())
                || !end.part_end().is_some_and(may_be_a_database)
            {
                return Ok(None);
            }
            let roster = visibility.may_hide_beside(&end).then(|| visibility.roster.digest());
            Ok(Some((snapshot.count_folds(&name)?, snapshot.last_fold(&name)?, roster)))
        });
        let (count, last, roster) = state.await.ok()??;
        let numbers = [count as u64, last?].map(u64::to_le_bytes);
        let facts = [&self.id.as_bytes()[..], numbers.as_flattened(), &roster.unwrap_or_default()];
        let each_pair = async {
            for from in (0..count).step_by(FOLDS_AT_ONCE) {
                let name = self.name.clone();
                let pairs = evidence.query(move |snapshot, visibility| {
                    let files = Files { snapshot, visibility };
                    let sides = |(end, next)| {
                        Ok((
                            Side::ending_with(&end, files)?,
                            Side::ending_with(&files.end_under_its_name(next)?, files)?,
                        ))
                    };
                    files
                        .folded(&name, from..from + FOLDS_AT_ONCE, usize::MAX)?
                        .into_iter()
                        .map(sides)
                        .collect::<crate::Result<Vec<_>>>()
                });
                for (earlier, later) in pairs.await.ok()? {
                    if !earlier.has_its_rows_in(&later, allowance, evidence).await? {
                        return Some(false);
                    }
                }
            }
            Some(true)
        };
        remembered(Question::new("folds no row", &facts), evidence, each_pair).await
    }
}
