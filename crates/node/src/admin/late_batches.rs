//! The proof, from what has arrived of a gateway, that none of what it has yet to send is sealed only to laptops that leave.
//!
//! A batch is *late* if its capsule is sealed to a generation, under heads after which no such seal is made. All that was saved
//! after it is safe. It says where its own log began, and what was waiting in the others.

use std::ops::Range;

use blindmesh_roster::StrandedSeals;
use blindmesh_seal::{Batch, Capsule, CapsuleId, MachineId, ONE_OUTBOX, Priority};
use blindmesh_store::Run;
use blindmesh_sync::wire::{Query, Reply};
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;

use super::Admin;

/// So that one archive which hangs holds nothing up.
const ARCHIVES_AT_ONCE: usize = 2;

/// What this laptop knows of a gateway's logs.
#[derive(Clone, PartialEq)]
pub(super) struct Logs {
    arrived: Vec<Run>,
    unsent: Vec<Range<u64>>,
}

impl Logs {
    /// Whether what waits may be on another disk than what has arrived. No batch speaks for that.
    fn may_be_of_two_disks(&self) -> bool {
        self.unsent.iter().any(|unsent| {
            let of_log =
                || self.arrived.iter().filter(|it| Priority::at(it.start) == Priority::at(unsent.start));
            let is_forked = of_log().any(|it| it.start < unsent.end && unsent.start < it.end);
            let distance = of_log().map(|it| it.end.abs_diff(unsent.start)).min();
            is_forked || distance.is_some_and(|it| it >= ONE_OUTBOX)
        })
    }

    /// The logs in which all that was saved before a batch has arrived. The newest objects go first, so its own may have gaps.
    fn sent_before(&self, before: &Before) -> Vec<Priority> {
        let arrived: RangeSet<_> = self.arrived.iter().map(Run::positions).collect();
        let has_arrived = |it: &Range<u64>| arrived.gaps(it).next().is_none();
        let is_sent = |&log: &Priority| {
            if log == before.log {
                return before.in_own_log.as_ref().is_some_and(has_arrived);
            }
            let is_done = |it: &Range<u64>| Priority::at(it.start) != log || has_arrived(it);
            before.in_others.as_ref().is_some_and(|all| all.iter().all(is_done))
        };
        Priority::ALL.into_iter().filter(is_sent).collect()
    }
}

/// The positions that were saved before a batch, and may not have been sent by then. `None` where it does not say.
struct Before {
    log: Priority,
    in_own_log: Option<Range<u64>>,
    in_others: Option<Vec<Range<u64>>>,
}

impl Before {
    fn of(batch: &Batch) -> Self {
        Self {
            log: batch.priority(),
            in_own_log: batch.outbox_start().map(|start| start..batch.end()),
            in_others: batch.waiting().map(|all| all.into_iter().map(|it| it.positions).collect()),
        }
    }
}

impl Admin {
    pub(super) fn logs_of(&self, gateway: MachineId) -> Logs {
        let (mut arrived, unsent) = self.driver.with_engine(|it, now| it.arrived_and_unsent(gateway, now));
        arrived.retain(|run| !run.is_of_losses());
        Logs { arrived, unsent }
    }

    /// The gateway, if each of its logs has sent all that was saved before some late batch.
    /// The earliest had the least waiting beside it, so each run is halved from its tip until that is shown.
    pub(super) async fn if_past_stranded_seals(
        &self,
        gateway: MachineId,
        logs: Logs,
        seals: &StrandedSeals<'_>,
    ) -> Option<MachineId> {
        if logs.may_be_of_two_disks() {
            return None;
        }
        let mut in_doubt = Priority::ALL.to_vec();
        for &run in &logs.arrived {
            let (mut left, mut position) = (run.positions(), run.end - 1);
            while !left.is_empty() {
                if let Some(batch) = self.late_batch_at(gateway, run, position, seals).await {
                    let sent = logs.sent_before(&Before::of(&batch));
                    in_doubt.retain(|it| !sent.contains(it));
                    left.end = batch.first().min(position);
                } else {
                    left.start = position + 1;
                }
                if in_doubt.is_empty() {
                    return Some(gateway);
                }
                position = left.start.midpoint(left.end);
            }
        }
        None
    }

    async fn late_batch_at(
        &self,
        gateway: MachineId,
        run: Run,
        position: u64,
        seals: &StrandedSeals<'_>,
    ) -> Option<Batch> {
        let batch = self.archives.shown(gateway, run, position..position + 1).await.pop()?;
        let mut asks = Vec::new();
        for archive in self.archives.in_reach() {
            let has_it = |it: &Run| it.positions().contains(&position);
            if self.driver.with_engine(|engine, _| engine.claimed(archive, gateway).iter().any(has_it)) {
                asks.push(self.capsule_from(archive, batch.capsule()));
            }
        }
        let mut answers = stream::iter(asks).buffer_unordered(ARCHIVES_AT_ONCE);
        loop {
            if let Some(capsule) = answers.next().await? {
                return (capsule.generation().is_some() && seals.are_over_at(capsule.heads()))
                    .then_some(batch);
            }
        }
    }

    async fn capsule_from(&self, archive: MachineId, id: CapsuleId) -> Option<Capsule> {
        let Reply::Capsules(mut found) = self.driver.ask(archive, Query::Capsules(vec![id])).await? else {
            return None;
        };
        Capsule::parse(self.cx.signer.mesh(), found.pop()?.capsule).ok().filter(|it| it.id() == id)
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    const LOW: u64 = Priority::Low.first_position();

    fn logs(arrived: &[(u64, u64)], unsent: &[(u64, u64)]) -> Logs {
        let run =
            |&(start, end): &(u64, u64)| Run { start, end, base: None, tip: BatchId::from_bytes([0; 32]) };
        Logs {
            arrived: arrived.iter().map(run).collect(),
            unsent: unsent.iter().map(|it| it.0..it.1).collect(),
        }
    }

    #[test]
    fn no_batch_speaks_for_a_fork_or_for_another_outbox() {
        assert!(!logs(&[(0, 5), (7, 9)], &[(5, 7), (9, 11), (LOW, LOW + 1)]).may_be_of_two_disks());
        assert!(logs(&[(0, 5)], &[(4, 7)]).may_be_of_two_disks());
        assert!(logs(&[(0, 5)], &[(2 * ONE_OUTBOX, 2 * ONE_OUTBOX + 1)]).may_be_of_two_disks());
    }

    #[test]
    fn a_log_is_in_doubt_until_all_that_was_saved_there_before_the_batch_has_arrived() {
        use Priority::{HeldBack, High, Low, Normal};
        let in_others = Some(Vec::from_iter(std::iter::once(LOW..LOW + 2)));
        let before = Before { log: Normal, in_own_log: Some(0..9), in_others };
        assert_eq!(logs(&[(0, 9), (LOW, LOW + 2)], &[]).sent_before(&before), Priority::ALL);
        assert_eq!(logs(&[(0, 9), (LOW, LOW + 1)], &[]).sent_before(&before), [High, Normal, HeldBack]);
        assert_eq!(logs(&[(7, 9), (LOW, LOW + 2)], &[]).sent_before(&before), [High, Low, HeldBack]);
        let unsaid = Before { log: Normal, in_own_log: None, in_others: None };
        assert!(logs(&[(0, 9)], &[]).sent_before(&unsaid).is_empty());
    }
}
