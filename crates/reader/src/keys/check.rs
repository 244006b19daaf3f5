//! Checking other analysts' rewraps while the seals that they replace are still there.
//!
//! An archive cannot tell a rewrap from garbage. An analyst can: the capsule commits to its seed.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Capsule, CapsuleId, MachineId, Note, Subject};
use blindmesh_sync::limits::QUERY_CAPSULES;
use blindmesh_sync::wire::{RewrapReport, Serial};
use blindmesh_sync::{Query, Reply};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::KeyDuties;
use super::TURN;
use super::rewrap::Backoff;
use crate::keys::seeds::{Effort, parse_keyed};

/// Each analyst checks its own choice of archives, so that no liar can show them all a good rewrap
/// that it keeps from the rest. Where each archive has only a share, it checks them all.
const ARCHIVES_CHECKED: usize = 2;

/// The longest that a sync spends on checking.
const CHECK_IN_A_SYNC: Duration = Duration::from_secs(10);

/// Beyond this many doubts, no more are taken on until some are settled.
const MAX_DOUBTS: usize = 1 << 16;

/// What is known of one archive's rewraps.
#[derive(Default)]
struct Checked {
    through: Serial,
    doubts: BTreeMap<CapsuleId, Unchecked>,
}

/// The rewraps of a capsule, none of which this analyst has yet seen to be good.
struct Unchecked {
    rewraps: Vec<Note>,
    since: Instant,
    backoff: Option<Backoff>,
}

impl KeyDuties {
    pub(super) async fn check_rewraps(&self) {
        let mut archives = BTreeMap::<MachineId, Checked>::new();
        loop {
            let roster = self.next_poll().await;
            for (archive, report) in self.reports_to_check() {
                let checked = archives.entry(archive).or_default();
                if report.to_erase == 0 {
                    checked.doubts.clear();
                    continue;
                }
                if checked.through != report.latest && checked.doubts.len() < MAX_DOUBTS {
                    self.check_page(archive, checked).await;
                }
                self.settle_doubts(archive, checked, self.wait(&roster) / 2 + TURN / 2).await;
            }
        }
    }

    /// For a laptop that runs only to sync, and so is gone before its turn comes.
    pub async fn check_rewraps_now(&self) {
        if self.keyring.is_a_guests() {
            return;
        }
        self.keyring.refresh();
        let waiting = self.reports_to_check().into_iter().filter(|(_, report)| report.to_erase > 0);
        let checks = join_all(waiting.map(|(archive, _)| self.check_all_on(archive)));
        // An archive can give pages without end. What is left is for the next sync.
        _ = timeout(CHECK_IN_A_SYNC, checks).await;
    }

    async fn check_all_on(&self, archive: MachineId) {
        loop {
            let through = self.checked_in_syncs.lock().get(&archive).copied().unwrap_or_default();
            let mut checked = Checked { through, ..Checked::default() };
            self.check_page(archive, &mut checked).await;
            self.settle_doubts(archive, &mut checked, Duration::ZERO).await;
            // An archive takes its messages in order, so the last answer also shows that it has our rewraps.
            if checked.through == through {
                return;
            }
            self.checked_in_syncs.lock().insert(archive, checked.through);
        }
    }

    fn reports_to_check(&self) -> Vec<(MachineId, RewrapReport)> {
        let (mut reports, me) = (self.store.rewrap_reports(), self.signer.id());
        reports.sort_by_cached_key(|(archive, _)| {
            *blake3::keyed_hash(me.as_bytes(), archive.as_bytes()).as_bytes()
        });
        if !self.store.roster().has_had_shares() {
            reports.truncate(ARCHIVES_CHECKED);
        }
        reports
    }

    async fn check_page(&self, archive: MachineId, checked: &mut Checked) {
        let Some((rewraps, through)) = self.rewraps_on(archive, checked.through).await else { return };
        checked.through = through;
        for (capsule, rewraps) in rewraps {
            checked.doubts.remove(&capsule);
            // To check its own work, the analyst that rewraps would fetch every capsule again.
            if rewraps.iter().any(|it| it.author() == self.signer.id() && !it.is_blank()) {
                continue;
            }
            // A copy that cannot be read here is as good as none: the archive's is asked for later.
            let copy = self.store.capsule(&capsule).ok().flatten();
            if !copy.is_some_and(|copy| self.are_sufficient(&copy, &rewraps)) {
                checked.doubts.insert(capsule, Unchecked { rewraps, since: Instant::now(), backoff: None });
            }
        }
    }

    /// Puts a good rewrap beside the doubtful ones. The doubt ends when the archive lists it.
    async fn settle_doubts(&self, archive: MachineId, checked: &mut Checked, wait: Duration) {
        let mut due = Vec::new();
        for (id, doubt) in &mut checked.doubts {
            if doubt.since.elapsed() >= wait && doubt.backoff.is_none_or(Backoff::is_over) {
                doubt.backoff = Some(Backoff::after(doubt.backoff));
                due.push(*id);
            }
        }
        let mut spoilt = Vec::new();
        for ids in due.chunks(QUERY_CAPSULES) {
            // This node may lack a capsule for good, and the key may have arrived since the first look.
            for capsule in self.capsules_on(archive, ids).await {
                let Some(doubt) = checked.doubts.get(&capsule.id()) else { continue };
                if self.are_sufficient(&capsule, &doubt.rewraps) {
                    checked.doubts.remove(&capsule.id());
                } else {
                    spoilt.push(capsule.id());
                }
            }
        }
        let mended = self.rewrap(archive, &spoilt, Effort::Thorough).await;
        if mended > 0 {
            tracing::warn!(capsules = mended, "added rewraps beside others that did not open");
        }
    }

    /// A page of the live rewraps whose old seals an archive has yet to erase.
    async fn rewraps_on(
        &self,
        archive: MachineId,
        after: Serial,
    ) -> Option<(BTreeMap<CapsuleId, Vec<Note>>, Serial)> {
        let ask = self.network.ask(archive, Query::Rewrapped(after));
        let Reply::Rewrapped { notes, through } = self.hedger.ask_only(archive, ask).await? else {
            return None;
        };
        let mut rewraps = BTreeMap::<_, Vec<_>>::new();
        for note in notes.into_iter().filter_map(|bytes| Note::parse_trusted(self.signer.mesh(), bytes).ok())
        {
            if let Subject::Rewrap { capsule } = note.subject() {
                rewraps.entry(capsule).or_default().push(note);
            }
        }
        Some((rewraps, through))
    }

    /// This node's copies of these capsules, and an archive's of the rest.
    async fn capsules_on(&self, archive: MachineId, ids: &[CapsuleId]) -> Vec<Capsule> {
        let (mut capsules, mut lacking) = (Vec::new(), Vec::new());
        for id in ids {
            match self.store.capsule(id) {
                Ok(Some(capsule)) => capsules.push(capsule),
                Ok(None) | Err(_) => lacking.push(*id),
            }
        }
        if lacking.is_empty() {
            return capsules;
        }
        // One that does not come stays in doubt, and is asked for again.
        capsules.extend(self.capsules_from(archive, lacking).await);
        capsules
    }

    /// An archive's copies of these capsules, with the reader seals that it has, bare or resealed.
    pub(super) async fn capsules_from(&self, archive: MachineId, ids: Vec<CapsuleId>) -> Vec<Capsule> {
        let ask = self.network.ask(archive, Query::Capsules(ids));
        let Some(Reply::Capsules(found)) = self.hedger.ask_only(archive, ask).await else {
            return Vec::new();
        };
        let found = found.iter().filter_map(|keyed| parse_keyed(self.signer.mesh(), keyed));
        found.map(|(capsule, notes)| self.keyring.undo_reseals(&capsule, &notes).0).collect()
    }

    /// Whether one of them is good.
    fn are_sufficient(&self, capsule: &Capsule, rewraps: &[Note]) -> bool {
        self.keyring.open(&capsule.without_reader_seal(), rewraps).is_ok()
    }
}
