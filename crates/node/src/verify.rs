//! Checking every byte that a node holds, now.

use std::ops::Range;

use blindmesh_store::{self as store, CutBodies, LargeFile, Scrub, ScrubStep};
use serde::{Deserialize, Serialize};

use crate::threads::blocking;
use crate::walk::{OutboxWalk, if_intact};
use crate::{Node, Result};

/// Checked under one hold of the engine's lock, which takes about a millisecond.
const STEP_BYTES: usize = 1 << 20;

/// What a check has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verified {
    /// How many things it has read.
    pub checked: u64,
    /// How many of those had rotted.
    pub damaged: u64,
}

impl Node {
    /// Checks the outbox and the store, and tells `progress` how far it has come. What is damaged stops
    /// being claimed, and is fetched again if this node should have it.
    pub async fn verify(&self, mut progress: impl FnMut(Verified)) -> Result<Verified> {
        let mut found = Verified::default();
        if let Some(outbox) = OutboxWalk::new(self) {
            found = self.verify_outbox(outbox, &mut progress).await?;
        }
        // What the store has lately read is to be read again.
        self.with_engine(|engine, _| (0..2).for_each(|_| engine.holdings().age()));
        let mut scrub = Scrub::default();
        loop {
            let step = self
                .read_store(|store| match store.scrub(&mut scrub, STEP_BYTES as u64)? {
                    step if step == (ScrubStep { waiting: true, ..ScrubStep::default() }) => {
                        Err(store::Error::Cold)
                    }
                    step => Ok(step),
                })
                .await?;
            let damaged = step.damaged + step.rotten_indexes;
            self.with_engine(|engine, _| engine.note_damage(damaged));
            found.checked += step.checked;
            found.damaged += damaged + step.torn;
            progress(found);
            if step.done {
                if let Some(reader) = self.reader_if_analyst()? {
                    found.damaged += u64::from(!reader.verify().await?);
                }
                return Ok(found);
            }
            tokio::task::yield_now().await;
        }
    }

    /// Checks the outbox's objects at these positions. Those that have rotted count as lost from then on.
    pub async fn verify_saved(&self, positions: Range<u64>) -> Result<()> {
        if let Some(walk) = OutboxWalk::over(self, positions) {
            self.verify_outbox(walk, |_| ()).await?;
        }
        Ok(())
    }

    /// Reading the outbox checks it. What is lost there counts as damage for as long as it is unreleased.
    async fn verify_outbox(
        &self,
        mut walk: OutboxWalk,
        mut progress: impl FnMut(Verified),
    ) -> Result<Verified> {
        walk.outbox().forget_read_ahead();
        let mut checked = 0;
        while let Some(cut) = walk.next().await? {
            checked += cut.draft.items.len() as u64;
            if let CutBodies::Large(file) = cut.bodies {
                let _turn = self.long_turn().await;
                if if_intact(blocking(move || read_all(&file)).await)?.is_none() {
                    walk.outbox().note_lost(cut.draft.first);
                }
            }
            progress(Verified { checked, damaged: walk.outbox().lost_unreleased() });
        }
        Ok(Verified { checked, damaged: walk.outbox().lost_unreleased() })
    }
}

fn read_all(file: &LargeFile) -> store::Result<()> {
    (0..file.size()).step_by(STEP_BYTES).try_for_each(|offset| file.read(offset, STEP_BYTES).map(drop))
}
