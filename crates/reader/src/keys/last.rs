//! The proof that some analysts are not the last who can open a capsule.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{CapsuleId, GenerationId, MachineId, Subject, Target};
use blindmesh_sync::limits::{COPIES, QUERY_CAPSULES, QUERY_DUE_CAPSULES};
use tokio::time::{sleep, timeout};

use super::{KeyDuties, POLL_INTERVAL};

/// What would go with some analysts.
struct Leaving<'a> {
    roster: &'a Roster,
    analysts: &'a [MachineId],
    /// Those that only they are known to have.
    generations: BTreeSet<GenerationId>,
}

impl Leaving<'_> {
    fn stays(&self, machine: MachineId) -> bool {
        self.roster.member(machine).is_some() && !self.analysts.contains(&machine)
    }

    fn strands(&self, target: &Target) -> bool {
        match target {
            Target::Generation(generation) => self.generations.contains(generation),
            Target::Direct(readers) => {
                readers.iter().any(|it| self.analysts.contains(it))
                    && !readers.iter().any(|&it| self.stays(it))
            }
        }
    }
}

impl KeyDuties {
    /// Whether the other analysts can open all that these can. The archives are asked only if the roster leaves a doubt.
    pub async fn opens_all_without(&self, analysts: &[MachineId], patience: Duration) -> bool {
        let (roster, Ok(envelopes)) = (self.store.roster(), self.store.envelopes()) else { return false };
        let mut leaving = Leaving { roster: &roster, analysts, generations: BTreeSet::new() };
        let granted = |is_to: &dyn Fn(MachineId) -> bool| {
            let theirs = envelopes
                .iter()
                .filter(|it| matches!(it.subject(), Subject::Envelope { recipient } if is_to(recipient)));
            BTreeSet::from_iter(theirs.map(|it| it.generation()).filter(|it| roster.contains(it)))
        };
        leaving.generations = &granted(&|it| analysts.contains(&it)) - &granted(&|it| leaving.stays(it));
        let staying = Vec::from_iter(roster.analysts().map(|it| it.id).filter(|&it| leaving.stays(it)));
        leaving
            .generations
            .retain(|&generation| !staying.iter().any(|&it| roster.was_minted_for(generation, it)));
        if leaving.generations.is_empty()
            && staying.iter().any(|&it| roster.is_named_by_every_direct_seal(it))
        {
            return true;
        }
        // No archive lists the capsules of a generation that no removed laptop has.
        !leaving.generations.iter().any(|&it| roster.is_closed_to_those_out(it))
            && timeout(patience, self.none_due_is_stranded(&leaving)).await.unwrap_or(false)
    }

    /// Each capsule is on three archives, so all but two must show their lists.
    async fn none_due_is_stranded(&self, leaving: &Leaving<'_>) -> bool {
        let (mut shown, mut safe) = (BTreeSet::new(), BTreeSet::new());
        loop {
            for (archive, report) in self.store.rewrap_reports() {
                if report.to_rewrap > 0 && !shown.contains(&archive) {
                    match self.strands_any_on(archive, leaving, &mut safe).await {
                        Some(true) => return false,
                        Some(false) => {}
                        None => continue,
                    }
                }
                shown.insert(archive);
            }
            if !shown.is_empty() && shown.len() + COPIES > leaving.roster.archives().len() {
                return true;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// `None` if the archive does not show all that it has said is due.
    async fn strands_any_on(
        &self,
        archive: MachineId,
        leaving: &Leaving<'_>,
        safe: &mut BTreeSet<CapsuleId>,
    ) -> Option<bool> {
        let mut due = self.due_on(archive, None).await.filter(|it| !it.is_empty())?;
        loop {
            let next = due.get(QUERY_DUE_CAPSULES - 1).copied();
            due.retain(|it| !safe.contains(it));
            for ids in due.chunks(QUERY_CAPSULES) {
                for capsule in self.capsules_from(archive, ids.to_vec()).await {
                    if leaving.strands(capsule.target()) {
                        return Some(true);
                    }
                    safe.insert(capsule.id());
                }
            }
            due.iter().all(|it| safe.contains(it)).then_some(())?;
            let Some(after) = next else { return Some(false) };
            due = self.due_on(archive, Some(after)).await?;
        }
    }
}
