//! Turning what a run measured into its report.

use std::time::{Duration, Instant};

use super::stage::Stage;
use super::watch::{Metered, Repairs, RosterNews};
use crate::dataset::Phase;
use crate::harness::{Role, side_by_side};
use crate::measure::{Activities, DiskFloor, Sample, Sampled, Spread, Trace, Waits, disk_bytes, own_cpu};
use crate::record::{Answer, Fate};
use crate::report::{ByRole, Counts, Curve, IdleBytes, LabCost, LiveWait, Moment, Report};
use crate::workload::Name;

/// What was measured between the clock's start and convergence.
pub struct Played {
    pub clock: Instant,
    pub metered: Metered,
    pub samples: Vec<Vec<Sample>>,
    pub converged_at: Option<Instant>,
    pub catalog_at: Option<Instant>,
    pub cost: Cost,
    pub alarm: Option<Duration>,
    pub repairs: Repairs,
    pub roster: RosterNews,
}

impl Played {
    fn since_clock_s(&self, at: Instant) -> f64 {
        (at - self.clock).as_secs_f64()
    }
}

/// All that a run measured.
pub struct Measured {
    pub disk_floor: DiskFloor,
    pub setup: Duration,
    pub played: Played,
    pub empty_syncs: Vec<u64>,
    pub idle: IdleBytes,
    pub peak_rss: ByRole,
}

/// What the archives have used, each by itself.
pub struct Cost {
    cpu: Duration,
    disk_bytes: Vec<u64>,
    /// The lab's CPU time when the count began.
    lab_cpu_before: Duration,
}

impl Cost {
    pub fn of(stage: &Stage) -> Self {
        let archives: Vec<_> = stage.of(Role::Archive).collect();
        Self {
            cpu: archives.iter().map(|archive| archive.usage().cpu).sum(),
            disk_bytes: side_by_side(&archives, |archive| disk_bytes(archive.node.dir())),
            lab_cpu_before: own_cpu(),
        }
    }

    pub fn since(self, before: Self) -> Self {
        let grown =
            self.disk_bytes.iter().zip(&before.disk_bytes).map(|(now, then)| now.saturating_sub(*then));
        Self { cpu: self.cpu.saturating_sub(before.cpu), disk_bytes: grown.collect(), ..before }
    }
}

impl Stage {
    pub(super) fn peak_rss(&self) -> ByRole {
        let peak_mib =
            |role| self.of(role).map(|it| it.usage().peak_rss_kib).max().unwrap_or(0) as f64 / 1024.0;
        let [gateway, archive, analyst] = Role::ALL.map(peak_mib);
        ByRole { gateway, archive, analyst }
    }

    pub(super) fn report(&self, measured: Measured) -> Report {
        let Measured { disk_floor, setup, played, empty_syncs, idle, peak_rss } = measured;
        let waits = Waits::new(&self.workload, &self.dataset, &self.record, disk_floor.three_copies);
        let wait_s = Spread::of(waits.iter().map(|wait| wait.wait_s));
        let floor_s = Spread::of(waits.iter().map(|wait| wait.floor_s));
        let lines_floor_s = Spread::of(waits.floors_with(&self.record.lines.lock()));
        let converged_s = played.converged_at.map(|at| played.since_clock_s(at));
        let converged_floor_s =
            disk_floor.every_copy.as_secs_f64().max(floor_s.map_or(0.0, |floor| floor.max));
        let counts = self.counts();
        let (cpu_us_per_copy, disk_bytes_per_copy) = self.per_copy(&played.cost).unzip();
        let worst = waits.worst_gateway();
        let (save_ms, read_ms) = self.live_times();

        Report {
            name: self.workload.name.clone(),
            scale: self.options.scale,
            links: self.link_kind(),
            fleet: self.workload.fleet,
            wait_s,
            floor_p99_s: floor_s.map(|floor| floor.p99),
            p99_over_floor: wait_s.zip(floor_s).map(|(wait, floor)| wait.p99 / floor.p99),
            lines_floor_p99_s: lines_floor_s.map(|floor| floor.p99),
            p99_over_lines_floor: wait_s.zip(lines_floor_s).map(|(wait, floor)| wait.p99 / floor.p99),
            worst_gateway_over_floor: worst.map(|(_, ratio)| ratio),
            worst_gateway: worst.map(|(name, _)| name.to_string()),
            fresh_wait_s: Spread::of(waits.iter().filter_map(|wait| wait.fresh_wait_s)),
            converged_s,
            converged_floor_s,
            converged_over_floor: converged_s.map(|time| time / converged_floor_s),
            catalog_s: played.catalog_at.map(|at| played.since_clock_s(at)),
            link_bytes_per_payload_byte: played.metered.per_byte_of(counts.new_payload_bytes),
            empty_sync_bytes: self.idle_gateways(&played.metered).chain(empty_syncs).max(),
            cpu_us_per_copy,
            disk_bytes_per_copy,
            stored_per_byte: self.stored_per_byte(&played.cost),
            peak_rss_mib: peak_rss,
            save_ms,
            read_ms,
            reads_certain: share(counts.reads_certain, counts.reads_by_name),
            live_wait_p99_ms: self.live_wait(&waits, &played.roster),
            idle_bytes_per_day: idle,
            roster_converged_s: played.roster.converged.map(|time| time.as_secs_f64()),
            rewrap_s: played.roster.rewrap.as_ref().map(|span| (span.end - span.start).as_secs_f64()),
            alarm_s: played.alarm.map(|time| time.as_secs_f64()),
            repair_s: played.repairs.slowest().map(|time| time.as_secs_f64()),
            census: played.repairs.census,
            promises: self.findings.verdicts(),
            evidence: self.findings.evidence(),
            not_applied: self.not_applied(),
            counts,
            lab: lab_cost(setup, *self.record.slowest_nudge.lock(), &played),
            timeline: self.timeline(&played),
            curve: Curve::new(waits.iter().map(|wait| wait.wait_s), waits.iter().map(|wait| wait.floor_s)),
            trace: self.options.trace.then(|| self.trace(&waits, &played)),
        }
    }

    fn trace(&self, waits: &Waits, played: &Played) -> Trace {
        let logs = self.of(Role::Gateway).map(|gateway| Activities::parse(&gateway.node.log()));
        let machines = self.machines().zip(&played.samples).map(|(machine, samples)| Sampled {
            name: machine.name,
            link: self.workload.link_of(machine.name),
            samples,
        });
        Trace::new(waits, &Vec::from_iter(logs), &Vec::from_iter(machines))
    }

    fn link_kind(&self) -> &'static str {
        if self.machine(Name::FOUNDER).link.proxy().is_some() { "stream" } else { "packet" }
    }

    fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        for book in self.record.books() {
            for save in book.saves() {
                if save.phase == Phase::History {
                    counts.history += 1;
                    continue;
                }
                counts.new += 1;
                counts.new_payload_bytes += self.dataset.size(save.object);
                counts.never_replicated += u64::from(save.fate == Fate::Waiting);
                counts.excused += u64::from(save.fate == Fate::Excused);
                counts.replicated_unheard +=
                    u64::from(matches!(save.fate, Fate::Replicated { claim: None, .. }));
            }
        }
        counts.saves_refused = self.record.refused_saves.lock().len() as u64;
        let reads = self.record.reads.lock();
        counts.reads = reads.len() as u64;
        counts.reads_refused =
            reads.iter().filter(|read| matches!(read.answer, Answer::Absent(_) | Answer::Refused(_))).count()
                as u64;
        counts.reads_by_name = reads.iter().filter(|read| read.is_by_name).count() as u64;
        counts.reads_certain =
            reads.iter().filter(|read| read.is_by_name && read.is_certain()).count() as u64;
        counts
    }

    /// The sizes of the new objects. One that the lab took makes no copies, and is left out.
    fn new_sizes(&self) -> Vec<u64> {
        let new = self.record.survivors().into_iter().filter(|(_, save)| save.phase != Phase::History);
        new.map(|(_, save)| self.dataset.size(save.object)).collect()
    }

    /// By how much the disk of each archive has grown, of those that are members at the end.
    fn growths<'a>(&'a self, cost: &'a Cost) -> impl Iterator<Item = u64> {
        let archives = self.of(Role::Archive).zip(&cost.disk_bytes);
        archives.filter(|(archive, _)| archive.condition().is_member()).map(|(_, bytes)| *bytes)
    }

    fn stored_per_byte(&self, cost: &Cost) -> Option<f64> {
        share(self.growths(cost).sum(), self.new_sizes().iter().sum())
    }

    /// CPU microseconds, and disk bytes beyond the payload.
    fn per_copy(&self, cost: &Cost) -> Option<(f64, f64)> {
        let sizes = self.new_sizes();
        let payload = sizes.iter().sum::<u64>() as f64;
        let beyond_payload: Vec<_> = self.growths(cost).map(|bytes| bytes as f64 - payload).collect();
        let copies = (sizes.len() * beyond_payload.len()) as f64;
        (copies > 0.0)
            .then(|| (cost.cpu.as_secs_f64() * 1e6 / copies, beyond_payload.iter().sum::<f64>() / copies))
    }

    /// The milliseconds that the live saves took, and the reads, of those that succeeded.
    fn live_times(&self) -> (Option<Spread>, Option<Spread>) {
        let millis = |time: &Duration| time.as_secs_f64() * 1e3;
        let (saves, reads) = (self.record.save_times.lock(), self.record.reads.lock());
        let right = reads.iter().filter(|read| read.answer == Answer::Right);
        (Spread::of(saves.iter().map(millis)), Spread::of(right.map(|read| millis(&read.took))))
    }

    fn timeline(&self, played: &Played) -> Vec<Moment> {
        let moment =
            |(at, what): &(Instant, String)| Moment { at_s: played.since_clock_s(*at), what: what.clone() };
        self.record.timeline.lock().iter().map(moment).collect()
    }

    /// What the gateways with nothing new spent during the drain, unless a fault made them connect again.
    fn idle_gateways(&self, metered: &Metered) -> impl Iterator<Item = u64> {
        let undisturbed =
            self.record.marks().first_fault.is_none() && self.record.marks().roster_changed.is_none();
        let gateways = self.record.books().zip(metered.bytes.iter().copied()).filter(move |_| undisturbed);
        gateways
            .filter(|(book, _)| book.saves().iter().all(|save| save.phase == Phase::History))
            .map(|(_, bytes)| bytes)
    }

    fn live_wait(&self, waits: &Waits, roster: &RosterNews) -> LiveWait {
        let first_fault = self.record.marks().first_fault;
        LiveWait {
            before: waits.live_p99_ms(|saved_at| first_fault.is_none_or(|fault| saved_at < fault)),
            during_rewrap: waits
                .live_p99_ms(|saved_at| roster.rewrap.as_ref().is_some_and(|span| span.contains(&saved_at))),
        }
    }

    fn not_applied(&self) -> Vec<String> {
        let mut parts = self.record.not_applied.lock().clone();
        parts.sort();
        parts.dedup();
        parts
    }
}

fn share(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}

fn lab_cost(setup: Duration, nudge: Duration, played: &Played) -> LabCost {
    let cpu_s = played.metered.lab_cpu.saturating_sub(played.cost.lab_cpu_before).as_secs_f64();
    let drain_s = (played.metered.at - played.clock).as_secs_f64();
    LabCost {
        setup_s: setup.as_secs_f64(),
        nudge_s: nudge.as_secs_f64(),
        cpu_s,
        cores: (drain_s > 0.0).then(|| cpu_s / drain_s),
    }
}
