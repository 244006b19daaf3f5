//! Rewrapping the capsules that archives say are due.
//!
//! The archives' lists are the only record of what is left to do. So a crash, a change of leader,
//! a late backlog and a second removal all need nothing special.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Standing;
use blindmesh_seal::{
    BatchRef, Capsule, CapsuleId, Entropy, GenerationId, MachineId, Note, OsEntropy, Target,
};
use blindmesh_store::Cursor;
use blindmesh_sync::limits::{QUERY_CAPSULES, QUERY_DUE_CAPSULES};
use blindmesh_sync::wire::{RewrapReport, Serial};
use blindmesh_sync::{Query, Reply};
use blindmesh_unseal::{OpeningKey, RecoveryKey, Seed};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout};

use super::{KeyDuties, Shut, Turn};
use crate::keys::seeds::Effort;
use crate::{Error, Result, Store};

const PARALLEL_QUERIES: usize = 4;

/// Every analyst helps with a list of this length, by pages that begin anywhere. Two then seldom take the same capsules.
const LONG_LIST: u64 = 64 * QUERY_DUE_CAPSULES as u64;

/// The longest that a sync spends on rewrapping.
const REWRAP_IN_A_SYNC: Duration = Duration::from_secs(5);

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(600);

/// The capsules whose failures are remembered. A hostile gateway can make any number that never open.
const MAX_ATTEMPTS: usize = 1 << 18;

/// What [`Reader::rewrap_with`](crate::Reader::rewrap_with) did.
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

/// What this analyst is doing about one archive's list.
enum Sweep {
    /// It leaves the list to another analyst for as long as it shrinks. It was this long.
    Watching(Turn, u64),
    /// It has got as far as this capsule.
    UnderWay(CapsuleId),
    /// It went to the end, as of this change to the list. It goes again at the next change, or after the backoff.
    Done(Serial, Backoff),
}

impl Sweep {
    /// Whether another analyst is at work on a long list. Only while that shrinks, or capsules that never open would keep all busy.
    fn needs_help(&self, report: &RewrapReport) -> bool {
        matches!(*self, Self::Watching(_, length) if (LONG_LIST..length).contains(&report.to_rewrap))
    }

    fn is_due(&mut self, report: &RewrapReport, wait: Duration) -> bool {
        match self {
            Self::Watching(turn, length) => {
                let is_stalled = report.to_rewrap >= *length;
                *length = report.to_rewrap;
                turn.has_come(is_stalled, wait)
            }
            Self::UnderWay(_) => true,
            Self::Done(latest, backoff) => *latest != report.latest || backoff.is_over(),
        }
    }
}

impl KeyDuties {
    pub(super) async fn rewrap_when_needed(&self) {
        let (mut archives, mut attempts) = (BTreeMap::new(), BTreeMap::new());
        let mut basis = None;
        loop {
            let roster = self.next_poll().await;
            let now = Some((roster.digest(), self.keyring.keys().len()));
            if basis != now {
                (basis, archives, attempts) = (now, BTreeMap::new(), BTreeMap::new());
            }
            let mut reports = self.store.rewrap_reports();
            reports.retain(|(_, report)| report.to_rewrap > 0 && self.rewrapping_key().is_some());
            archives.retain(|archive, _| reports.iter().any(|(other, _)| other == archive));
            if reports.is_empty() || attempts.len() > MAX_ATTEMPTS {
                attempts.clear();
            }
            for (archive, report) in reports {
                let sweep = archives.entry(archive).or_insert(Sweep::Watching(Turn::default(), 0));
                let needs_help = sweep.needs_help(&report);
                if !sweep.is_due(&report, self.wait(&roster)) {
                    if needs_help {
                        let mut anywhere = [0; 32];
                        OsEntropy.fill(&mut anywhere);
                        self.sweep_page(archive, Some(CapsuleId::from_bytes(anywhere)), &mut attempts).await;
                    }
                    continue;
                }
                let (after, backoff) = match *sweep {
                    Sweep::UnderWay(capsule) => (Some(capsule), None),
                    Sweep::Done(latest, backoff) if latest == report.latest => (None, Some(backoff)),
                    _ => (None, None),
                };
                *sweep = match self.sweep_page(archive, after, &mut attempts).await {
                    Some(capsule) => Sweep::UnderWay(capsule),
                    None => Sweep::Done(report.latest, Backoff::after(backoff)),
                };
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
        let mut due = self.due_on(archive, after).await.unwrap_or_default();
        let next = due.get(QUERY_DUE_CAPSULES - 1).copied();
        due.retain(|capsule| attempts.get(capsule).is_none_or(|backoff| backoff.is_over()));
        let rewrapped = self.rewrap(archive, &due, Effort::Thorough).await;
        tracing::debug!(%archive, due = due.len(), rewrapped, "swept a page of an archive's list");
        for capsule in due {
            attempts.insert(capsule, Backoff::after(attempts.get(&capsule).copied()));
        }
        next
    }

    pub(super) async fn due_on(
        &self,
        archive: MachineId,
        after: Option<CapsuleId>,
    ) -> Option<Vec<CapsuleId>> {
        let ask = self.network.ask(archive, Query::Due(after));
        let Reply::Due(mut due) = self.hedger.ask_only(archive, ask).await? else { return None };
        due.truncate(QUERY_DUE_CAPSULES);
        Some(due)
    }

    /// For a laptop that runs only to sync, and so is gone before its turn comes.
    pub async fn rewrap_now(&self) {
        self.keyring.refresh();
        if self.keyring.is_a_guests() || self.rewrapping_key().is_none() || !self.store.has_quorum() {
            return;
        }
        let sweeps = async {
            let mut attempts = BTreeMap::new();
            for (archive, _) in self.store.rewrap_reports().into_iter().filter(|(_, it)| it.to_rewrap > 0) {
                let mut after = self.sweep_page(archive, None, &mut attempts).await;
                while after.is_some() {
                    after = self.sweep_page(archive, after, &mut attempts).await;
                }
                // An archive takes its messages in order, so any answer shows that it has our rewraps.
                self.due_on(archive, None).await;
            }
        };
        // What is left is for the next sync.
        _ = timeout(REWRAP_IN_A_SYNC, sweeps).await;
    }

    /// The batches say which capsules there are. This node's own copies do not: a crash or rot can cost it one
    /// and leave the batch, and it has no need to fetch that again.
    pub async fn rewrap_with(&self, batches_here: &dyn Store, recovery: &RecoveryKey) -> Result<Rewrapped> {
        self.keyring.refresh();
        let archive = self.network.sources(None).first().copied();
        let archive = archive.filter(|_| self.rewrapping_key().is_some()).ok_or(Error::CannotRewrap)?;
        let (mut cursor, mut seen, mut outcome) = (Cursor::default(), BTreeSet::new(), Rewrapped::default());
        loop {
            let (batches, next) = batches_here.arrivals(cursor, QUERY_DUE_CAPSULES)?;
            if batches.is_empty() {
                outcome.capsules += self.rewrap_unkeyed(recovery).await;
                return Ok(outcome);
            }
            cursor = next;
            let stale = self.stale_capsules_of(batches_here, &batches, &mut seen)?;
            if stale.is_empty() {
                continue;
            }
            let capsules = self.rewrap(archive, &stale, Effort::Recovering(recovery)).await;
            outcome.capsules += capsules;
            outcome.missed += stale.len() as u64 - capsules;
            // An archive takes its messages in order, so any answer shows that it has them.
            let takers = self.network.sources(None);
            let answers =
                join_all(takers.into_iter().map(|taker| self.network.ask(taker, Query::Due(None)))).await;
            answers.into_iter().flatten().next().ok_or(Error::CannotRewrap)?;
        }
    }

    /// An archive claims no batch that it has nothing to open, so no laptop lists those. Returns how many capsules it rewrapped.
    async fn rewrap_unkeyed(&self, recovery: &RecoveryKey) -> u64 {
        let mut count = 0;
        for archive in self.network.sources(None) {
            let mut seen = BTreeSet::new();
            while let Some(Reply::Due(mut page)) = self.network.ask(archive, Query::Unkeyed).await {
                page.retain(|&capsule| seen.insert(capsule));
                match self.rewrap(archive, &page, Effort::Recovering(recovery)).await {
                    0 => break,
                    rewrapped => count += rewrapped,
                }
            }
        }
        count
    }

    /// The capsules of these batches that were not `seen` before, less those known to be under a generation
    /// that is held here, and by no machine that is out.
    fn stale_capsules_of(
        &self,
        batches_here: &dyn Store,
        batches: &[BatchRef],
        seen: &mut BTreeSet<CapsuleId>,
    ) -> Result<Vec<CapsuleId>> {
        let (roster, mut stale) = (self.store.roster(), Vec::new());
        let is_open = |id| roster.is_closed_to_those_out(id) && self.keyring.key(id).is_some();
        for batch in batches {
            for id in batches_here.batch(batch)?.capsules() {
                if !seen.insert(id) {
                    continue;
                }
                let generation = self.store.capsule(&id)?.and_then(|capsule| capsule.generation());
                if !generation.is_some_and(is_open) {
                    stale.push(id);
                }
            }
        }
        Ok(stale)
    }

    /// The usable generation with the lowest id among those held.
    fn rewrapping_key(&self) -> Option<(GenerationId, OpeningKey)> {
        let roster = self.store.roster();
        self.keyring.keys().into_iter().find(|(generation, _)| roster.is_usable_generation(*generation))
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
        let archives = self.sources_led_by(archive);
        let seeds = self.capsules.fetch_from(|| archives.clone(), capsules.to_vec(), effort).await;
        let mut garbage = Vec::new();
        let shut: Vec<_> = capsules.iter().copied().filter(|&id| seeds.get(id).is_none()).collect();
        if !shut.is_empty() && matches!(effort, Effort::Thorough) {
            garbage = self.capsules_from(archive, shut).await;
            let lost = self.lost_generations();
            let is_lost = |capsule: &Capsule| capsule.generation().is_some_and(|it| lost.contains(&it));
            garbage.retain(|capsule| is_lost(capsule) || self.is_a_thiefs_garbage(capsule));
        }
        // Chosen only now. The roster has the past of every capsule that opened, so no archive can have
        // hidden a removal that their producers had seen.
        let Some((generation, key)) = self.rewrapping_key() else { return 0 };
        let roster = self.store.roster();
        let rewrap = |seed: &Seed| key.rewrap(&self.signer, roster.heads(), generation, seed);
        let rewraps: Vec<_> = capsules.iter().filter_map(|capsule| seeds.get(*capsule).map(rewrap)).collect();
        let blank = |capsule: &Capsule| Note::blank(&self.signer, roster.heads(), generation, capsule.id());
        self.store.send_rewraps(archive, &Vec::from_iter(garbage.iter().map(blank)));
        // An archive keeps only rewraps of capsules that it has, and these were not taken from its list.
        let is_for_all = matches!(effort, Effort::Recovering(_));
        let takers = if is_for_all { self.network.sources(None) } else { vec![archive] };
        takers.into_iter().for_each(|taker| self.store.send_rewraps(taker, &rewraps));
        rewraps.len() as u64
    }

    /// The generations whose minters are out, and that no member is known to have. A thief may have granted them to nobody.
    /// If one does turn up, no harm is done: a blank only has the seal resealed.
    fn lost_generations(&self) -> BTreeSet<GenerationId> {
        let Ok(envelopes) = self.store.envelopes() else { return BTreeSet::new() };
        let roster = self.store.roster();
        let is_out = |machine| roster.member(machine).is_none() && machine != roster.recovery_id();
        let by_members = envelopes.iter().filter(|note| !is_out(note.author()));
        let granted = BTreeSet::from_iter(by_members.map(Note::generation));
        let is_lost = |id: &GenerationId| {
            roster.record(id).is_some_and(|record| is_out(record.author()))
                && !granted.contains(id)
                && self.keyring.key(*id).is_none()
        };
        roster.generations().map(|(id, _)| id).filter(is_lost).collect()
    }

    /// Whether a capsule's producer is out, and its own seal is shown to hold no seed for this analyst. It could never be
    /// rewrapped, and would be due for ever.
    fn is_a_thiefs_garbage(&self, capsule: &Capsule) -> bool {
        let roster = self.store.roster();
        let is_analyst = |&id: &MachineId| {
            roster.machine(id).is_some_and(|it| it.sealing_key.is_some())
                && roster.standing(id) != Standing::Removed
        };
        let is_for_nobody = match capsule.target() {
            Target::Generation(generation) => roster.generation_key(*generation).is_none(),
            Target::Direct(readers) => !readers.iter().any(is_analyst),
        };
        roster.member(capsule.producer()).is_none()
            && roster.knows(capsule.heads())
            && (is_for_nobody || matches!(self.keyring.open(capsule, &[]), Err(Shut::Garbage)))
    }
}
