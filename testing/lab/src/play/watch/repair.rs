//! How long the disks take to show three live copies again, and whether the census matches them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindmesh_seal::MeshId;

use super::{LastCall, NOTICE_WITHIN, TICK};
use crate::check::Promise;
use crate::disks;
use crate::harness::{Id, Role, Status, side_by_side};
use crate::play::machine::Machine;
use crate::play::stage::Stage;
use crate::report::Census;

const COPIES: usize = 3;
const ROUND: Duration = Duration::from_millis(500);
/// While only the census is awaited the disks change little, and reading them disturbs the run.
const SURVEY_KEEPS: Duration = Duration::from_secs(10);

/// What the watcher found.
#[derive(Default)]
pub struct Repairs {
    slowest: Option<Duration>,
    has_stalled: bool,
    /// The census with the most objects below three copies.
    pub census: Option<Census>,
}

impl Repairs {
    /// The slowest repair of any fault. `None` if there was none, or one never ended.
    pub fn slowest(&self) -> Option<Duration> {
        self.slowest.filter(|_| !self.has_stalled)
    }
}

/// What the live disks hold of the objects that were replicated before a fault.
#[derive(Clone, Copy, Default)]
struct Survey {
    /// Copies still to be made, of objects that have one within reach.
    deficit: u64,
    /// Objects that repair cannot bring to three. Counted only when there is no partition.
    stuck: u64,
    at_none: u64,
}

impl Stage {
    /// Follows each fault that costs copies until it is repaired.
    pub(in crate::play) fn watch_repairs(&self, last_call: &LastCall) -> Result<Repairs> {
        let (mut repairs, mut handled) = (Repairs::default(), None);
        loop {
            let closing = last_call.given();
            match self.record.marks().copies_lost {
                Some(since) if handled != Some(since) => {
                    handled = Some(since);
                    let ids = self.replicated_ids();
                    if let Some(survey) = self.await_repair(&ids, since, &mut repairs)? {
                        self.await_census(&ids, survey, since, &mut repairs)?;
                    }
                }
                _ if closing => return Ok(repairs),
                _ => self.rest(TICK)?,
            }
        }
    }

    fn replicated_ids(&self) -> Vec<Id> {
        self.record
            .books()
            .flat_map(|book| book.replicated().map(|save| save.id).collect::<Vec<_>>())
            .collect()
    }

    /// With fewer than three archives in reach the count is settled at once, so the census goes first.
    fn await_repair(&self, ids: &[Id], since: Instant, repairs: &mut Repairs) -> Result<Option<Survey>> {
        if matches!(&self.islands()[..], [island] if island.len() < COPIES) {
            self.await_census(ids, self.survey(ids), since, repairs)?;
        }
        let mut patience = self.patience();
        loop {
            let survey = self.survey(ids);
            if survey.deficit == 0 {
                repairs.slowest = repairs.slowest.max(Some(since.elapsed()));
                self.findings.count(
                    Promise::Noticed,
                    "faults after which the live disks were back at three copies",
                    1,
                );
                return Ok(Some(survey));
            }
            if !patience.lasts(survey.deficit) {
                repairs.has_stalled = true;
                self.findings.broken(
                    Promise::Noticed,
                    format!("repair stopped with {} copies still to make", survey.deficit),
                );
                return Ok(None);
            }
            self.rest(ROUND)?;
        }
    }

    /// Waits until every live archive and analyst counts what the disks show, or the fault changes.
    fn await_census(
        &self,
        ids: &[Id],
        mut survey: Survey,
        since: Instant,
        repairs: &mut Repairs,
    ) -> Result<()> {
        let (marks, mut surveyed_at) = (self.record.marks(), Instant::now());
        let deadline = Instant::now() + NOTICE_WITHIN;
        let unchanged =
            || (self.record.marks().copies_lost, self.record.marks().healed) == (Some(since), marks.healed);
        while survey.stuck > 0 && unchanged() {
            match self.least_reported(survey, ids.len() as u64) {
                Ok(least_reported) => {
                    let Survey { stuck: below_three, at_none, .. } = survey;
                    let reported_s = since.elapsed().as_secs_f64();
                    if repairs.census.is_none_or(|census| census.below_three < below_three) {
                        repairs.census = Some(Census { below_three, at_none, least_reported, reported_s });
                    }
                    break;
                }
                Err(complaint) if Instant::now() > deadline => {
                    self.findings.broken(Promise::Noticed, complaint);
                    break;
                }
                Err(_) => {}
            }
            self.rest(ROUND)?;
            if surveyed_at.elapsed() > SURVEY_KEEPS {
                (survey, surveyed_at) = (self.survey(ids), Instant::now());
            }
        }
        Ok(())
    }

    /// The lowest count below three, if every live archive and analyst has one that matches the disks.
    fn least_reported(&self, survey: Survey, surveyed: u64) -> Result<u64, String> {
        let saved = self.record.count_saves() as u64;
        let counts = side_by_side(&self.live_core(), |machine| {
            let status = machine.status().ok_or_else(|| format!("{} does not answer", machine.name))?;
            let (name, counted) = (machine.name, status.objects.below_three);
            if survey.matches(&status, surveyed, saved) {
                return Ok(counted);
            }
            Err(format!("{name} counts {counted} objects below three, and the disks {}", survey.stuck))
        });
        let counts = counts.into_iter().collect::<Result<Vec<_>, _>>()?;
        let what = "counts of objects below three that matched the disks";
        self.findings.count(Promise::Noticed, what, counts.len());
        Ok(counts.into_iter().min().unwrap_or(0))
    }

    /// The live archives, in groups that can reach each other.
    fn islands(&self) -> Vec<Vec<&Machine>> {
        let live: Vec<_> = self.of(Role::Archive).filter(|it| it.condition().is_live()).collect();
        let bridged = live.iter().any(|it| it.condition().side.is_none());
        let mut islands: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for archive in live {
            islands.entry(archive.condition().side.filter(|_| !bridged)).or_default().push(archive);
        }
        islands.into_values().collect()
    }

    fn survey(&self, ids: &[Id]) -> Survey {
        let islands = self.islands();
        let mut survey = Survey::default();
        for island in &islands {
            let possible = island.len().min(COPIES);
            for copies in short_of_three(island, self.recovery.mesh_id(), ids) {
                survey.deficit += if copies == 0 { 0 } else { (possible - copies) as u64 };
                survey.stuck += u64::from(islands.len() == 1 && (copies == 0 || possible < COPIES));
                survey.at_none += u64::from(copies == 0);
            }
        }
        survey
    }
}

impl Survey {
    /// A node answers only for objects that it knows of, and may also count those still on their way.
    fn matches(self, status: &Status, surveyed: u64, saved: u64) -> bool {
        let at_least = self.stuck.min(status.objects.known.saturating_sub(saved - self.stuck));
        (at_least..=self.stuck + (saved - surveyed)).contains(&status.objects.below_three)
    }
}

/// The copies of each object that has fewer than three. It reads no more disks than it must.
fn short_of_three(archives: &[&Machine], mesh: MeshId, ids: &[Id]) -> Vec<usize> {
    let mut short: Vec<_> = ids.iter().map(|id| (id, 0)).collect();
    for some in archives.chunks(COPIES) {
        // A disk that is being wiped under us holds nothing.
        let disks =
            side_by_side(some, |archive| disks::holdings(archive.node.dir(), mesh).unwrap_or_default());
        short.retain_mut(|(id, copies)| {
            *copies += disks.iter().filter(|disk| disk.contains(id)).count();
            *copies < COPIES
        });
        if short.is_empty() {
            break;
        }
    }
    short.into_iter().map(|(_, copies)| copies).collect()
}
