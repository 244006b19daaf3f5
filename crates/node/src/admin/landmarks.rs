//! Naming some batches inside each trusted run, besides its last.
//!
//! Trust is found by walking back from a batch that a record names. A machine that lacks that batch, which may never
//! have been replicated, would take all the history before it for suspect. A landmark trusts nothing more: it is only
//! another place from which to start.

use std::collections::BTreeSet;

use blindmesh_roster::limits::{MAX_TIPS, MAX_TIPS_OF_ALL};
use blindmesh_roster::{Tip, Trust};
use blindmesh_seal::{Batch, BatchRef, MachineId};
use blindmesh_store::{Run, Shelf};
use blindmesh_sync::limits::COPIES;
use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use super::Admin;
use super::unread::OPTIONAL_WAIT;

/// How closely a run is named.
#[derive(Clone, Copy)]
pub(super) struct Spacing {
    /// So many of its last batches are each named.
    last_batches: usize,
    /// Before those, each landmark is this many times as far from the end as the last.
    factor: u64,
}

impl Spacing {
    pub const USUAL: Self = Self { last_batches: 4, factor: 4 };
    /// For a retirement. There are hundreds a year, and every gateway keeps them all.
    pub const WIDE: Self = Self { last_batches: 1, factor: 64 };
    /// For any run that is not seen to be replicated to its end.
    const IN_DOUBT: Self = Self { last_batches: 64, factor: 4 };
}

/// For how many machines they are looked for at once.
const MACHINES_AT_ONCE: usize = 16;

impl Admin {
    /// Adds as many as one record has room for, and as the archives give in a short time.
    pub(super) async fn add_landmarks(&self, trusted: &mut [Trust], spacing: Spacing) {
        let share = (MAX_TIPS_OF_ALL / trusted.len().max(1)).min(MAX_TIPS);
        let deadline = Instant::now() + OPTIONAL_WAIT;
        let adding = Vec::from_iter(
            trusted.iter_mut().map(|trust| self.add_landmarks_to(trust, spacing, share, deadline)),
        );
        stream::iter(adding).buffer_unordered(MACHINES_AT_ONCE).collect::<()>().await;
    }

    async fn add_landmarks_to(
        &self,
        Trust { machine, tips: chosen }: &mut Trust,
        spacing: Spacing,
        share: usize,
        deadline: Instant,
    ) {
        let mut tips = chosen.to_vec();
        let room = share.saturating_sub(tips.len()) / tips.len().max(1);
        let mut named = BTreeSet::from_iter(tips.iter().map(|tip| tip.id));
        for tip in tips.clone().into_iter().filter(|_| room > 0) {
            // Those that are listed here take no time, and so are found even after the deadline.
            let found =
                timeout_at(deadline, self.landmarks(*machine, tip, spacing)).await.unwrap_or_default();
            let new = found.into_iter().filter(|batch| named.insert(batch.id));
            tips.extend(new.take(room).map(|batch| Tip { start: tip.start, end: batch.end(), id: batch.id }));
        }
        *chosen = tips.into();
    }

    /// The most useful first: where each archive's copy ends, then the last batches, and then ever earlier ones.
    async fn landmarks(
        &self,
        producer: MachineId,
        Tip { start, end, id }: Tip,
        spacing: Spacing,
    ) -> Vec<BatchRef> {
        let run = Run { start, end, base: None, tip: id };
        let claims = self.claims_of(producer);
        let ends: BTreeSet<_> =
            claims.iter().map(|claim| claim.end).filter(|at| (start + 1..end).contains(at)).collect();
        let is_replicated =
            claims.iter().filter(|claim| claim.positions().contains(&(end - 1))).count() >= COPIES;
        let Spacing { last_batches, factor } = if is_replicated { spacing } else { Spacing::IN_DOUBT };
        let last = self.batches_before(producer, run, end, 1 + last_batches).await;
        let nearest = last.last().map(|batch| end - batch.first);
        let distances = std::iter::successors(nearest, |distance| distance.checked_mul(factor));
        let earlier = distances.take_while(|&distance| distance < end - start).map(|distance| end - distance);

        let each =
            |ends: Vec<u64>| join_all(ends.into_iter().map(|at| self.batches_before(producer, run, at, 1)));
        let (ends, earlier) =
            join(each(ends.into_iter().rev().take(MAX_TIPS).collect()), each(earlier.collect())).await;
        [ends.concat(), last, earlier.concat()].concat()
    }

    /// Up to `count` of a run's batches, from `end` backwards. What cannot be had is not named, and the tip itself always is.
    async fn batches_before(&self, producer: MachineId, run: Run, end: u64, count: usize) -> Vec<BatchRef> {
        if self.last_unlisted(producer, &run).is_some()
            && self.driver.with_engine(|engine, _| engine.is_lazy())
        {
            let positions = end.saturating_sub(count as u64).max(run.start)..end;
            return self
                .archives
                .shown(producer, run, positions)
                .await
                .iter()
                .map(Batch::reference)
                .collect();
        }
        let found =
            self.store.look(|it| it.chain(Shelf::Listed, producer, &run, run.start..end, true, count));
        found.into_iter().flatten().map(|(batch, _)| batch).collect()
    }
}
