//! All that a run owns: machines, links, disks and the record.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blindmesh_links::{self as links, Disk, Kind, Network};
use blindmesh_unseal::RecoveryKey;
use parking_lot::Mutex;

use super::Options;
use super::machine::{Life, Machine};
use super::patience::slowest_step;
use super::preflight::understands;
use crate::check::Findings;
use crate::dataset::Dataset;
use crate::harness::{Fleet, Id, Launcher, Role};
use crate::record::{Confirmation, Readable, Record};
use crate::workload::{Action, Name, Workload};

/// The image is sparse, so only what is written costs anything.
const POWER_CUT_DISK_BYTES: u64 = 64 << 30;
/// Rot is found by the scrub, which a run cannot wait days for.
const SCRUB_SOON: [&str; 2] = ["--scrub-interval", "5s"];
/// It costs a gateway radio bytes to hear of announcements, so the lab asks only if it will read by name.
const NO_ANNOUNCEMENTS: &str = "--no-announced";

/// The fleet of one run. Dropping it ends every process, unmounts every disk and deletes every file.
pub struct Stage {
    /// What is played.
    pub workload: Workload,
    /// How.
    pub options: Options,
    /// Its objects.
    pub dataset: Dataset,
    /// The mesh's recovery key, with which the lab reads the disks.
    pub recovery: RecoveryKey,
    /// What happened.
    pub record: Arc<Record>,
    /// What has been found out about the promises.
    pub findings: Findings,
    /// The latest `snapshot` of each machine that has one, and when it was taken.
    pub snapshots: Mutex<BTreeMap<Name, (PathBuf, Instant)>>,
    /// Copies of gateways' disks as a kill left them.
    pub seized: Mutex<Vec<PathBuf>>,
    /// The objects that the lab has made rot on each archive.
    pub rotted: Mutex<BTreeMap<Name, Vec<Id>>>,
    /// The longest that a healthy link could take between two receipts.
    pub slowest_step: Duration,
    /// The flags with which gateways' events are followed.
    pub events_flags: &'static [&'static str],
    created: Instant,
    closing: AtomicBool,
    // Dropped in this order: the disks are mounted inside the fleet's folder.
    machines: BTreeMap<Name, Machine>,
    /// The links.
    pub network: Network,
    /// The folders.
    pub fleet: Fleet,
}

impl Stage {
    /// Founds the mesh. Only its founder is a member yet, and nothing runs.
    pub fn new(workload: Workload, dataset: Dataset, options: Options) -> Result<Self> {
        let has_reads = workload.live.as_ref().is_some_and(|live| live.reads_per_s > 0.0);
        let reads_by_name = workload.live.as_ref().is_some_and(|live| live.by_name);
        let announces = understands(&options, &["events", NO_ANNOUNCEMENTS])?;
        let confirmation = if announces { Confirmation::Announced } else { Confirmation::Replicated };
        let readable = if has_reads { Readable::new(confirmation) } else { Readable::default() };
        let record =
            Record::new(workload.headcount(Role::Gateway), workload.headcount(Role::Archive), readable);
        let launcher = options
            .env
            .iter()
            .fold(Launcher::new(&options.binary)?, |it, (key, value)| it.with_env(key, value));
        let launcher = if options.trace { launcher.with_env("BLINDMESH_LOG", "debug") } else { launcher };
        let mut fleet = Fleet::empty(launcher, &options.work_dir)?;
        if options.keep_files {
            fleet.keep_files();
        }
        let network = network(&workload, options.links, &record)?;
        let names = Role::ALL
            .into_iter()
            .flat_map(|role| (0..workload.headcount(role)).map(move |number| Name { role, number }));
        let machines = names.map(|name| Ok((name, machine(name, &workload, &mut fleet, &network, &record)?)));
        let machines: BTreeMap<_, _> = machines.collect::<Result<_>>()?;
        if options.fast_open {
            machines.values().try_for_each(|machine| machine.link.allow_fast_open())?;
        }

        let founder = &machines[&Name::FOUNDER];
        fleet
            .init(&founder.node)
            .with_context(|| format!("could not found a mesh with {}", options.binary.display()))?;
        founder.change(|it| it.life = Life::Down);

        let largest_object = dataset.new_objects().map(|object| dataset.size(object)).max();
        Ok(Self {
            recovery: RecoveryKey::from_phrase(fleet.recovery_phrase())?,
            slowest_step: slowest_step(&workload, largest_object.unwrap_or(0)),
            events_flags: if announces && !reads_by_name { &[NO_ANNOUNCEMENTS] } else { &[] },
            findings: Findings::default(),
            snapshots: Mutex::default(),
            seized: Mutex::default(),
            rotted: Mutex::default(),
            created: Instant::now(),
            closing: AtomicBool::new(false),
            record: Arc::new(record),
            workload,
            dataset,
            options,
            machines,
            network,
            fleet,
        })
    }

    /// One machine. The workload was checked to name no other.
    pub fn machine(&self, name: Name) -> &Machine {
        &self.machines[&name]
    }

    /// Every machine, newcomers too.
    pub fn machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.values()
    }

    /// Every machine of a role.
    pub fn of(&self, role: Role) -> impl Iterator<Item = &Machine> {
        self.machines().filter(move |machine| machine.name.role == role)
    }

    /// The members of a role.
    pub fn members(&self, role: Role) -> Vec<&Machine> {
        self.of(role).filter(|machine| machine.condition().is_member()).collect()
    }

    /// The archives and analysts that are members and can talk now.
    pub fn live_core(&self) -> Vec<&Machine> {
        self.machines().filter(|it| it.name.role != Role::Gateway && it.condition().is_live()).collect()
    }

    /// Notes which archives' lines can carry copies from now on.
    pub fn note_lines(&self) {
        let mut lines = self.record.lines.lock();
        let live = self.of(Role::Archive).filter(|it| it.condition().is_live());
        lines.change(Instant::now(), &live.map(|it| self.workload.link_of(it.name)).collect::<Vec<_>>());
    }

    /// Tells whoever waits how far the run is.
    pub fn say(&self, what: impl Display) {
        if self.options.verbose {
            eprintln!("{:>7.1} s  {what}", self.created.elapsed().as_secs_f64());
        }
    }

    /// Whether the run was interrupted or is over, so that every loop should end.
    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::Relaxed) || self.options.interrupt.load(Ordering::Relaxed)
    }

    /// Ends every process, and with them every command that a thread may be waiting for.
    pub fn close(&self) {
        self.closing.store(true, Ordering::Relaxed);
        self.fleet.launcher().kill_all();
    }

    /// Sleeps, and fails if the run is closing.
    pub fn rest(&self, time: Duration) -> Result<()> {
        const SLICE: Duration = Duration::from_millis(100);
        let until = Instant::now() + time;
        loop {
            ensure!(!self.is_closing(), "interrupted");
            match until.checked_duration_since(Instant::now()) {
                Some(left) => thread::sleep(left.min(SLICE)),
                None => return Ok(()),
            }
        }
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.close();
        self.machines().for_each(Machine::halt);
    }
}

fn network(workload: &Workload, kind: Kind, record: &Record) -> Result<Network> {
    let (network, kind) = match Network::start(kind, workload.seed) {
        Err(error @ links::Error::CannotApply { .. }) => {
            record.could_not_apply(format!("{error}; stream links stood in"));
            (Network::start(Kind::Stream, workload.seed)?, Kind::Stream)
        }
        started => (started?, kind),
    };
    if kind == Kind::Stream {
        let lossy = workload.links.iter().filter(|link| link.loss.is_some_and(|loss| loss.0 > 0.0));
        lossy
            .for_each(|link| record.could_not_apply(format!("loss on {}: needs --links packet", link.nodes)));
    }
    Ok(network)
}

fn machine(
    name: Name,
    workload: &Workload,
    fleet: &mut Fleet,
    network: &Network,
    record: &Record,
) -> Result<Machine> {
    let link = network.add_node()?;
    let node = fleet.add_at(name.role, workload.listens(name).then(|| link.address()));
    let done_to_it = || workload.actions().filter(|it| it.targets().iter().any(|nodes| nodes.contains(name)));
    if done_to_it().any(|action| matches!(action, Action::Corrupt { .. })) {
        node.add_flags(SCRUB_SOON);
    }
    if let Some(rate) = workload.declared_uplink(name) {
        node.add_flags(["--uplink", &format!("{}bit", rate.bits_per_s)]);
    }
    if let Some(site) = workload.site_of(name) {
        node.set_site(site);
    }
    if let Some(room) = workload.room_of(name) {
        node.set_room(room.0);
    }
    if workload.is_fast(name) {
        node.set_fast();
    }
    let loses_power = done_to_it().any(|action| matches!(action, Action::Kill { lose_unsynced: true, .. }));
    let mount = || Disk::check_available().and_then(|()| Disk::create(node.dir(), POWER_CUT_DISK_BYTES));
    let disk = match loses_power.then(mount) {
        Some(Err(error @ links::Error::CannotApply { .. })) => {
            record.could_not_apply(format!("lose_unsynced: {error}"));
            None
        }
        disk => disk.transpose()?,
    };
    Ok(Machine::new(name, node, link, disk))
}
