//! The proof that some analysts are not the last who can open a capsule.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::{CapsuleId, MachineId, Subject, Target};
use blindmesh_sync::limits::{COPIES, QUERY_CAPSULES, QUERY_DUE_CAPSULES};
use tokio::time::{sleep, timeout};

use super::{KeyDuties, POLL_INTERVAL};

/// What would go with some analysts.
struct Leaving<'a> {
    roster: &'a Roster,
    analysts: &'a [MachineId],
}

impl Leaving<'_> {
    fn stays(&self, machine: MachineId) -> bool {
        self.roster.member(machine).is_some() && !self.analysts.contains(&machine)
    }

    /// One that is sealed to a generation is safe, since they take none with them.
    fn strands(&self, target: &Target) -> bool {
        matches!(target, Target::Direct(readers)
            if readers.iter().any(|it| self.analysts.contains(it)) && !readers.iter().any(|&it| self.stays(it)))
    }
}

impl KeyDuties {
    /// Whether the other analysts can open all that these can, of what has arrived. The archives are asked only if the
    /// roster leaves a doubt.
    pub async fn opens_all_without(&self, analysts: &[MachineId], patience: Duration) -> bool {
        let roster = self.store.roster();
        let leaving = Leaving { roster: &roster, analysts };
        let staying = Vec::from_iter(roster.analysts().map(|it| it.id).filter(|&it| leaving.stays(it)));
        self.leave_every_generation(&leaving)
            && (roster.stranded_seals(&staying).is_none()
                || timeout(patience, self.none_due_is_stranded(&leaving)).await.unwrap_or(false))
    }

    /// Whether one who stays has each generation that they may have. No list could show that one is not needed: a blank
    /// takes a capsule off the lists, and a backlog is on none.
    fn leave_every_generation(&self, leaving: &Leaving<'_>) -> bool {
        self.keyring.refresh();
        let (roster, me, is_in_step) = (leaving.roster, self.signer.id(), self.store.is_in_step());
        let Ok(envelopes) = self.store.envelopes() else { return false };
        let granted = |is_to: &dyn Fn(MachineId) -> bool| {
            let theirs = envelopes
                .iter()
                .filter(|it| matches!(it.subject(), Subject::Envelope { recipient } if is_to(recipient)));
            BTreeSet::from_iter(theirs.map(|it| it.generation()))
        };
        let is_another_who_stays = |it| it != me && leaving.stays(it);
        let (going, mut kept) =
            (granted(&|it| leaving.analysts.contains(&it)), granted(&is_another_who_stays));
        // Whoever has granted one has it too. A laptop that has never synced knows only its ticket's envelopes.
        kept.extend(
            envelopes.iter().filter(|it| is_another_who_stays(it.author())).map(|it| it.generation()),
        );
        let is_kept = |id| kept.contains(&id) || leaving.stays(me) && self.keyring.key(id).is_some();
        // Envelopes that are not here may be with the minter, or with the archives.
        let may_be_unseen =
            |id| !is_in_step || roster.record(&id).is_some_and(|it| roster.member(it.author()).is_some());
        let may_go = |id| {
            going.contains(&id)
                || may_be_unseen(id) && leaving.analysts.iter().any(|&it| roster.was_minted_for(id, it))
        };
        roster.generations().all(|(id, _)| is_kept(id) || !may_go(id))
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
