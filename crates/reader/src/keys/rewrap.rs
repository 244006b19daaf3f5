//! Rewrapping the capsules that archives say are due.
//!
//! The archives' lists are the only record of what is left to do. So a crash, a change of leader,
//! a late backlog and a second removal all need nothing special.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{BatchRef, CapsuleId, GenerationId, MachineId};
use blindmesh_store::Cursor;
use blindmesh_sync::limits::{QUERY_CAPSULES, QUERY_DUE_CAPSULES};
use blindmesh_sync::wire::{RewrapReport, Serial};
use blindmesh_sync::{Query, Reply};
use blindmesh_unseal::{OpeningKey, RecoveryKey, Seed};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::Instant;

use super::Turn;
use crate::seeds::Effort;
use crate::{Error, Reader, Result};

const PARALLEL_QUERIES: usize = 4;

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(600);

/// The capsules whose failures are remembered. A hostile gateway can make any number that never open.
const MAX_ATTEMPTS: usize = 1 << 18;

/// What [`Reader::rewrap_with`] did.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rewrapped {
    /// The capsules that analysts can now open.
    pub capsules: u64,
    /// Those that no archive produced, or that the recovery key does not open.
    pub missed: u64,
}

/// Less and less often.
#[derive(Clone, Copy)]
pub(super) struct Backoff {
    at: Instant,
    pause: Duration,
}

impl Backoff {
    pub fn after(earlier: Option<Self>) -> Self {
        let pause = earlier.map_or(FIRST_RETRY, |earlier| LAST_RETRY.min(earlier.pause * 2));
        Self { at: Instant::now() + pause, pause }
    }

    pub fn is_over(self) -> bool {
        self.at <= Instant::now()
    }
}

/// What this analyst has seen of one archive's list.
#[derive(Default)]
struct Progress {
    due: u64,
    /// Starts again whenever the list shrinks, since that means that someone is at work.
    turn: Turn,
    is_leading: bool,
    /// Where a sweep of the list has got to.
    after: Option<CapsuleId>,
    /// The list's last change when it was last swept to the end, and when to sweep it again anyway.
    swept: Option<(Serial, Backoff)>,
}

impl Progress {
    fn is_ours_to_sweep(&mut self, report: &RewrapReport, wait: Duration) -> bool {
        let is_stalled = report.to_rewrap >= std::mem::replace(&mut self.due, report.to_rewrap);
        self.is_leading |= self.turn.has_come(is_stalled, wait);
        self.is_leading
            && self.swept.is_none_or(|(latest, backoff)| latest != report.latest || backoff.is_over())
    }
}

impl Reader {
    pub(super) async fn rewrap_when_needed(&self) {
        let (mut archives, mut attempts) = (BTreeMap::<_, Progress>::new(), BTreeMap::new());
        let mut basis = None;
        loop {
            let roster = self.next_look().await;
            let now = Some((roster.digest(), self.0.keyring.keys().len()));
            if std::mem::replace(&mut basis, now) != now {
                (archives, attempts) = Default::default();
            }
            let mut reports = self.0.host.rewrap_reports();
            reports.retain(|(_, report)| report.to_rewrap > 0 && self.rewrapping_key().is_some());
            archives.retain(|archive, _| reports.iter().any(|(other, _)| other == archive));
            if reports.is_empty() || attempts.len() > MAX_ATTEMPTS {
                attempts.clear();
            }
            for (archive, report) in reports {
                let progress = archives.entry(archive).or_default();
                if progress.is_ours_to_sweep(&report, self.wait(&roster)) {
                    progress.after = self.sweep_page(archive, progress.after, &mut attempts).await;
                    let earlier =
                        progress.swept.filter(|(latest, _)| *latest == report.latest).map(|(_, it)| it);
                    progress.swept =
                        progress.after.is_none().then(|| (report.latest, Backoff::after(earlier)));
                }
            }
        }
    }

    /// Rewraps a page of one archive's list, but for capsules tried lately. Returns where to go on from.
    async fn sweep_page(
        &self,
        archive: MachineId,
        after: Option<CapsuleId>,
        attempts: &mut BTreeMap<CapsuleId, Backoff>,
    ) -> Option<CapsuleId> {
        let mut due = self.due_on(archive, after).await;
        let next = due.get(QUERY_DUE_CAPSULES - 1).copied();
        due.retain(|capsule| attempts.get(capsule).is_none_or(|backoff| backoff.is_over()));
        let rewrapped = self.rewrap(archive, &due, Effort::Thorough).await;
        tracing::debug!(%archive, due = due.len(), rewrapped, "swept a page of an archive's list");
        for capsule in due {
            attempts.insert(capsule, Backoff::after(attempts.get(&capsule).copied()));
        }
        next
    }

    async fn due_on(&self, archive: MachineId, after: Option<CapsuleId>) -> Vec<CapsuleId> {
        let ask = self.0.host.ask(archive, Query::Due(after));
        let Some(Reply::Due(mut due)) = self.0.canvasser.ask_only(archive, ask).await else {
            return Vec::new();
        };
        due.truncate(QUERY_DUE_CAPSULES);
        due
    }

    /// Rewraps every stale capsule from its recovery seal, for when no generation that is left opens it.
    /// Returns once an archive has the rewraps.
    ///
    /// The batches say which capsules there are. This node's own copies do not: a crash or rot can cost it one
    /// and leave the batch, and it has no need to fetch that again.
    pub async fn rewrap_with(&self, recovery: &RecoveryKey) -> Result<Rewrapped> {
        self.refresh_keyring();
        let host = &self.0.host;
        let archive = host.sources(None).first().copied();
        let archive = archive.filter(|_| self.rewrapping_key().is_some()).ok_or(Error::CannotRewrap)?;
        let (mut cursor, mut seen, mut outcome) = (Cursor::default(), BTreeSet::new(), Rewrapped::default());
        loop {
            let (batches, next) = host.arrivals(cursor, QUERY_DUE_CAPSULES)?;
            if batches.is_empty() {
                return Ok(outcome);
            }
            cursor = next;
            let stale = self.stale_capsules_of(&batches, &mut seen)?;
            if stale.is_empty() {
                continue;
            }
            let capsules = self.rewrap(archive, &stale, Effort::Recovering(recovery)).await;
            outcome.capsules += capsules;
            outcome.missed += stale.len() as u64 - capsules;
            // An archive takes its messages in order, so any answer shows that it has them.
            let takers = host.sources(None);
            let answers = join_all(takers.into_iter().map(|taker| host.ask(taker, Query::Due(None)))).await;
            answers.into_iter().flatten().next().ok_or(Error::CannotRewrap)?;
        }
    }

    /// The capsules of these batches that were not `seen` before, less those known to be under a usable generation.
    fn stale_capsules_of(
        &self,
        batches: &[BatchRef],
        seen: &mut BTreeSet<CapsuleId>,
    ) -> Result<Vec<CapsuleId>> {
        let (host, roster, mut stale) = (&self.0.host, self.0.host.roster(), Vec::new());
        for batch in batches {
            for id in host.batch(batch)?.capsules() {
                if !seen.insert(id) {
                    continue;
                }
                let generation = host.capsule(&id)?.and_then(|capsule| capsule.generation());
                if !generation.is_some_and(|generation| roster.is_usable_generation(generation)) {
                    stale.push(id);
                }
            }
        }
        Ok(stale)
    }

    /// The usable generation with the lowest id among those held.
    fn rewrapping_key(&self) -> Option<(GenerationId, OpeningKey)> {
        let roster = self.0.host.roster();
        self.0.keyring.keys().into_iter().find(|(generation, _)| roster.is_usable_generation(*generation))
    }

    /// Opens what it can of these capsules, and sends their rewraps to `archive`. Returns how many.
    pub(super) async fn rewrap(&self, archive: MachineId, capsules: &[CapsuleId], effort: Effort<'_>) -> u64 {
        let lots: Vec<_> =
            capsules.chunks(QUERY_CAPSULES).map(|lot| self.rewrap_lot(archive, lot, effort)).collect();
        stream::iter(lots)
            .buffer_unordered(PARALLEL_QUERIES)
            .fold(0, |sum, count| async move { sum + count })
            .await
    }

    async fn rewrap_lot(&self, archive: MachineId, capsules: &[CapsuleId], effort: Effort<'_>) -> u64 {
        let mut archives = self.0.host.sources(None);
        archives.retain(|other| *other != archive);
        archives.insert(0, archive);
        let seeds = self.fetch_seeds_from(archives, capsules.iter().copied(), effort).await;
        // Chosen only now. The roster has the past of every capsule that opened, so no archive can have
        // hidden a removal that their producers had seen.
        let Some((generation, key)) = self.rewrapping_key() else { return 0 };
        let roster = self.0.host.roster();
        let rewrap = |seed: &Seed| key.rewrap(&self.0.signer, roster.heads(), generation, seed);
        let rewraps: Vec<_> = capsules.iter().filter_map(|capsule| seeds.get(*capsule).map(rewrap)).collect();
        // An archive keeps only rewraps of capsules that it has, and these were not taken from its list.
        let is_for_all = matches!(effort, Effort::Recovering(_));
        let takers = if is_for_all { self.0.host.sources(None) } else { vec![archive] };
        takers.into_iter().for_each(|taker| self.0.host.send_rewraps(taker, &rewraps));
        rewraps.len() as u64
    }
}
