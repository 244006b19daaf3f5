//! Playing a workload. [`play`] reads from top to bottom as a run goes.

mod actions;
mod director;
mod figures;
mod harm;
mod live;
mod machine;
mod membership;
mod patience;
mod preflight;
mod prepare;
mod quiet;
mod settle;
mod stage;
mod watch;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::Result;
use blindmesh_links::Kind;

use self::director::joined;
use self::figures::{Cost, Measured, Played};
use self::live::InFlight;
use self::machine::Life;
use self::stage::Stage;
use self::watch::LastCall;
use crate::check::{Case, Promise, Witness};
use crate::dataset::Dataset;
use crate::harness::Role;
use crate::measure::DiskFloor;
use crate::report::Report;
use crate::workload::Workload;

const TICK: Duration = Duration::from_millis(10);

/// How to play a workload.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `blindmesh` binary.
    pub binary: PathBuf,
    /// Multiplies the counts of objects.
    pub scale: f64,
    /// The folder of a workload that takes real files.
    pub files: Option<PathBuf>,
    /// The kind of link.
    pub links: Kind,
    /// Whether the hosts take TCP Fast Open, as they do once the Debian package is installed.
    pub fast_open: bool,
    /// Where the run makes its folder. This is the disk that is measured.
    pub work_dir: PathBuf,
    /// Whether to leave that folder behind.
    pub keep_files: bool,
    /// How long to listen to the idle mesh. Zero skips it.
    pub quiet_spell: Duration,
    /// How long anything may stand still before the run gives up on it.
    pub patience: Duration,
    /// Whether to say where the longest waits went. Every node then keeps a debug log.
    pub trace: bool,
    /// Variables for every process.
    pub env: Vec<(String, String)>,
    /// Whether to tell standard error how far the run is.
    pub verbose: bool,
    /// Set it to end the run early. It still cleans up.
    pub interrupt: Arc<AtomicBool>,
}

impl Options {
    /// A silent run at full scale on stream links, which skips the quiet spell.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            scale: 1.0,
            files: None,
            links: Kind::Stream,
            fast_open: false,
            work_dir: std::env::temp_dir(),
            keep_files: false,
            quiet_spell: Duration::ZERO,
            patience: Duration::from_secs(60),
            trace: false,
            env: Vec::new(),
            verbose: false,
            interrupt: Arc::default(),
        }
    }
}

/// Plays a workload, checks every promise, and cleans up. A broken promise is a report, not an error.
pub fn play(workload: Workload, options: Options) -> Result<Report> {
    let workload = workload.scaled(options.scale);
    let dataset = Dataset::new(&workload, options.files.as_deref())?;
    preflight::check(&workload, &dataset, &options)?;
    let stage = Stage::new(workload, dataset, options)?;
    let calls = Calls::default();
    thread::scope(|scope| {
        // Closing the stage frees every thread from whatever process it waits for, so the scope can end.
        scope.spawn(|| {
            while stage.rest(Duration::from_secs(1)).is_ok() {}
            stage.close();
        });
        let _closes = Closes(&stage);
        let report = stage.run(scope, &calls);
        stage.rest(Duration::ZERO).and(report)
    })
}

/// What the run's threads share.
#[derive(Default)]
struct Calls {
    faults_over: LastCall,
    drained: LastCall,
    converged: LastCall,
    in_flight: InFlight,
}

struct Closes<'a>(&'a Stage);

impl Drop for Closes<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Stage {
    fn run<'s>(&'s self, scope: &'s Scope<'s, '_>, calls: &'s Calls) -> Result<Report> {
        let disk_floor = self.disk_floor()?;
        let started = Instant::now();
        self.prepare()?;
        let setup = started.elapsed();

        let played = self.perform(scope, calls)?;
        self.say("measuring an empty sync");
        let empty_syncs = self.empty_syncs()?;
        let idle = self.idle_bytes(&empty_syncs)?;
        let peak_rss = self.peak_rss();

        self.check(&played)?;
        Ok(self.report(Measured { disk_floor, setup, played, empty_syncs, idle, peak_rss }))
    }

    fn disk_floor(&self) -> Result<DiskFloor> {
        self.say("timing the disk");
        let new = self.dataset.new_objects();
        let copy_bytes = self.dataset.payload(new.clone()) + new.len() as u64 * DiskFloor::OVERHEAD_BYTES;
        Ok(DiskFloor::measure(self.fleet.root(), self.workload.fleet.archives, copy_bytes, || {
            self.is_closing()
        })?)
    }

    /// From the clock's start until all members agree.
    fn perform<'s>(&'s self, scope: &'s Scope<'s, '_>, calls: &'s Calls) -> Result<Played> {
        let (cost_before, bytes_before) = (Cost::of(self), self.gateway_bytes());
        let meter = scope.spawn(move || self.watch_meter(&bytes_before, &calls.drained));
        let samples = scope.spawn(|| self.watch_samples(&calls.drained));
        let alarms = scope.spawn(|| self.watch_alarms(&calls.faults_over));
        let repairs = scope.spawn(|| self.watch_repairs(&calls.faults_over));
        let roster = scope.spawn(|| self.watch_roster(&calls.converged));

        self.note_lines();
        let clock = Instant::now();
        let writes = scope.spawn(move || self.write_live(scope, clock, &calls.in_flight));
        let reads = scope.spawn(move || self.read_live(scope, clock, &calls.in_flight));
        self.direct(scope, clock)?;
        joined(writes).and(joined(reads))?;
        self.drain_under_faults(clock)?;
        calls.faults_over.give();
        let (alarm, repairs) = (joined(alarms), joined(repairs)?);

        self.let_roster_spread()?;
        self.heal_all();
        self.await_answers("saves", || calls.in_flight.writes())?;
        self.drain(clock)?;
        calls.drained.give();

        self.say("waiting for convergence");
        let objects = self.record.count_survivors() as u64;
        let catalog = scope.spawn(move || self.await_catalogs(objects));
        let converged_at = self.await_all_have(Role::Archive, objects)?;
        let cost = Cost::of(self).since(cost_before);
        let catalog_at = joined(catalog)?;
        self.await_answers("reads", || calls.in_flight.reads())?;
        self.await_scrubs()?;
        self.await_agreement()?;
        calls.converged.give();
        let (metered, roster) = (joined(meter), joined(roster)?);
        self.write_off_rot();
        Ok(Played {
            clock,
            metered,
            samples: joined(samples),
            converged_at,
            catalog_at,
            cost,
            alarm,
            repairs,
            roster,
        })
    }

    /// Once every fault is healed, each live operation must end, one way or the other.
    fn await_answers(&self, what: &str, unanswered: impl Fn() -> u64) -> Result<()> {
        let mut patience = self.patience();
        while let left @ 1.. = unanswered() {
            if !patience.lasts(left) {
                self.findings.broken(Promise::Converges, format!("{left} live {what} never ended"));
                break;
            }
            self.rest(TICK)?;
        }
        Ok(())
    }

    /// Questions the analysts, kills every node, and searches the disks.
    fn check(&self, played: &Played) -> Result<()> {
        let machines: Vec<_> = self.machines().filter(|it| it.condition().life != Life::Unadmitted).collect();
        let witnesses = machines.iter().map(|it| Witness {
            name: it.name,
            node: &it.node,
            is_member: it.condition().is_member(),
            is_removed: it.condition().removed,
        });
        let case = Case {
            dataset: &self.dataset,
            copies: self.workload.fleet.copies,
            record: &self.record,
            findings: &self.findings,
            witnesses: witnesses.collect(),
            seized: self.seized.lock().clone(),
            recovery: &self.recovery,
            informed: &played.roster.informed,
        };
        self.say("reading objects back");
        case.question();
        self.halt(&machines);
        self.say("searching the disks");
        case.search(|| self.is_closing())
    }
}
