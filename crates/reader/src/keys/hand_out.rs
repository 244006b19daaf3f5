//! Sealing to guests the seeds that archives say they lack.
//!
//! An archive's list is only a hint. What is handed out, and to whom, follows from the capsule itself and from this analyst's
//! own roster and clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{Handout, MachineId, OsEntropy};
use blindmesh_sync::limits::QUERY_CAPSULES;
use blindmesh_sync::wire::{CapsulePlace, Unhanded};
use blindmesh_sync::{Query, Reply};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::rewrap::Backoff;
use super::{KeyDuties, POLL_INTERVAL, Turn};
use crate::keys::guest::now_s;
use crate::keys::seeds::Effort;
use crate::tasks::blocking;

/// The attempts that are remembered. A hostile gateway can make any number of capsules that never open.
const MAX_ATTEMPTS: usize = 1 << 16;

/// A sync leaves an archive after so many pages in a row that came to nothing, since a liar's list need never end.
const MOST_FRUITLESS_PAGES: usize = 32;

const ROSTER_WAIT: Duration = Duration::from_secs(3);

/// What this analyst is doing about one archive's list.
#[derive(Default)]
struct Sweep {
    turn: Turn,
    /// The archive's session, and its number for the list, when the last pass began.
    begun_at: (u64, u64),
    /// How far a pass has got that is under way.
    through: Option<CapsulePlace>,
    /// When to go again, if the list does not change.
    rest: Option<Backoff>,
}

#[derive(Default)]
struct Page {
    unhanded: Vec<Unhanded>,
    /// `None` at the end of the list.
    through: Option<CapsulePlace>,
}

impl Sweep {
    fn is_due(&mut self, list: (u64, u64), wait: Duration) -> bool {
        if self.through.is_some() {
            return true;
        }
        if std::mem::replace(&mut self.begun_at, list) != list {
            self.rest = None;
        }
        self.turn.has_come(self.rest.is_none_or(Backoff::is_over), wait)
    }
}

impl KeyDuties {
    pub(super) async fn hand_out_when_needed(&self) {
        let (mut sweeps, mut attempts) = (BTreeMap::<_, Sweep>::new(), BTreeMap::<_, Backoff>::new());
        let mut basis = None;
        loop {
            let roster = self.next_poll().await;
            if roster.invitations().next().is_none() {
                continue;
            }
            let now = Some((roster.digest(), self.keyring.keys().len()));
            if basis != now {
                (basis, sweeps, attempts) = (now, BTreeMap::new(), BTreeMap::new());
            }
            if attempts.len() > MAX_ATTEMPTS {
                attempts.clear();
            }
            for (archive, report) in self.store.rewrap_reports() {
                let Some(number) = report.unhanded else {
                    sweeps.remove(&archive);
                    continue;
                };
                let sweep = sweeps.entry(archive).or_default();
                if !sweep.is_due((report.latest.session, number), self.wait(&roster)) {
                    continue;
                }
                let _alone = self.handing_out.lock().await;
                // A silent archive is asked again after a rest.
                let page = self.hedger.ask_only(archive, self.unhanded_on(archive, sweep.through)).await;
                let Page { mut unhanded, through } = page.unwrap_or_default();
                // What was lately sent to another archive is on its way to this one.
                unhanded.retain(|it| attempts.get(it).is_none_or(|backoff| backoff.is_over()));
                self.hand_out(archive, &unhanded, Effort::Hurried).await;
                for it in unhanded {
                    attempts.insert(it, Backoff::after(attempts.get(&it).copied()));
                }
                sweep.through = through;
                if through.is_none() {
                    sweep.rest = Some(Backoff::after(sweep.rest));
                }
            }
        }
    }

    /// For a laptop that runs only to sync. It returns once the archives in reach have all that it can hand out, and says
    /// whether that is known to be all that they lacked.
    pub async fn hand_out_now(&self) -> bool {
        let roster = self.store.roster();
        let is_analyst = roster.analysts().any(|analyst| analyst.id == self.signer.id());
        if !is_analyst || roster.invitations().next().is_none() {
            return true;
        }
        // One that has yet to hear of a new guest would say that nothing is owed.
        let have_our_roster = async {
            let is_told = |archive| self.store.rewrap_reports().iter().any(|it| it.0 == archive);
            while !self.network.sources(None).into_iter().all(is_told) {
                sleep(POLL_INTERVAL).await;
            }
        };
        _ = timeout(ROSTER_WAIT, have_our_roster).await;
        let _alone = self.handing_out.lock().await;
        // Those that only dial come last, since the others pass handouts on to them.
        let mut archives = self.network.sources(None);
        let reporters = self.store.rewrap_reports().into_iter().map(|(archive, _)| archive);
        archives.extend(Vec::from_iter(reporters.filter(|archive| !archives.contains(archive))));
        // Asked together, so that the silent ones cost one wait. They are then served in turn, since each passes on what it gets.
        let first_pages = join_all(archives.iter().map(|&archive| self.unhanded_on(archive, None))).await;
        let mut is_finished = true;
        for (archive, page) in archives.into_iter().zip(first_pages) {
            is_finished &= match page {
                Some(page) if page.unhanded.is_empty() && page.through.is_none() => true,
                Some(_) => self.hand_out_all_on(archive).await,
                None => false,
            };
        }
        is_finished
    }

    async fn hand_out_all_on(&self, archive: MachineId) -> bool {
        let (mut after, mut fruitless_pages, mut handed, mut is_any_left) = (None, 0, BTreeSet::new(), false);
        while fruitless_pages < MOST_FRUITLESS_PAGES {
            let Some(Page { mut unhanded, through }) = self.unhanded_on(archive, after).await else {
                return false;
            };
            unhanded.retain(|it| !handed.contains(it));
            let newly_handed = self.hand_out(archive, &unhanded, Effort::Thorough).await;
            is_any_left |= newly_handed.len() < unhanded.len();
            // A stolen gateway's garbage must not keep the other stations waiting.
            let is_all_shut = newly_handed.is_empty() && !unhanded.is_empty();
            after = if is_all_shut { through.map(CapsulePlace::end_of_producer) } else { through };
            fruitless_pages = if newly_handed.is_empty() { fruitless_pages + 1 } else { 0 };
            handed.extend(newly_handed);
            if after.is_none() {
                // An archive takes its messages in order, so any answer shows that it has them.
                return self.unhanded_on(archive, None).await.is_some() && !is_any_left;
            }
        }
        false
    }

    /// `None` if the archive does not say.
    async fn unhanded_on(&self, archive: MachineId, after: Option<CapsulePlace>) -> Option<Page> {
        match self.network.ask(archive, Query::Unhanded(after)).await? {
            Reply::Unhanded { unhanded, through } => Some(Page { unhanded, through }),
            _ => None,
        }
    }

    /// Opens what it can of these capsules, and sends `archive` the handouts that their guests may have. Returns which those were.
    async fn hand_out(&self, archive: MachineId, unhanded: &[Unhanded], effort: Effort<'_>) -> Vec<Unhanded> {
        join_all(unhanded.chunks(QUERY_CAPSULES).map(|lot| self.hand_out_lot(archive, lot, effort)))
            .await
            .concat()
    }

    async fn hand_out_lot(&self, archive: MachineId, lot: &[Unhanded], effort: Effort<'_>) -> Vec<Unhanded> {
        let owed = lot.len();
        let capsules = lot.iter().map(|it| it.capsule).collect();
        let seeds = self.capsules.fetch_from(|| self.sources_led_by(archive), capsules, effort).await;
        // Taken only now. It has the past of every capsule that opened, and so every removal that their gateways had seen.
        let (roster, signer, lot) = (self.store.roster(), self.signer.clone(), lot.to_vec());
        let seal = move |wanted: Unhanded| {
            let seed = seeds.get(wanted.capsule)?;
            let guest =
                roster.guests_of(seed.producer(), now_s()).into_iter().find(|it| it.0 == wanted.guest)?;
            Some((wanted, seed.hand_to(guest, &signer, &mut OsEntropy)))
        };
        let (handed, handouts): (_, Vec<Handout>) =
            blocking(|| lot.into_iter().filter_map(seal).unzip()).await;
        self.store.send_handouts(archive, &handouts);
        tracing::debug!(%archive, owed, handed = handouts.len(), "sealed seeds to guests");
        handed
    }
}
