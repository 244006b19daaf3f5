//! A workload file, as testing/workloads/README.md describes it.

mod event;
mod nodes;
mod units;
mod validate;

use std::str::FromStr;
use std::time::Duration;

use serde::Deserialize;

pub use event::{Action, Event, Trigger};
pub use nodes::{Name, Nodes};
pub use units::{Bytes, Rate, Share, Span};

use crate::harness::Role;
use crate::sensor::Set;

/// Why a file is no workload.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It is not TOML, or a key is unknown, missing or of the wrong kind.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// It names a machine that the fleet never has.
    #[error("there is no {0} in this fleet")]
    NoSuchNode(Name),
    /// Its parts contradict each other.
    #[error("{0}")]
    Impossible(&'static str),
}

/// A fleet, its objects, its links and what happens to them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Workload {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub fleet: FleetSize,
    pub objects: Objects,
    pub history: Option<History>,
    pub backlog: Option<Backlog>,
    #[serde(default)]
    pub links: Vec<Link>,
    pub live: Option<Live>,
    #[serde(default)]
    pub events: Vec<Event>,
}

/// How many machines there are at the start.
#[derive(Clone, Copy, Debug, Deserialize, serde::Serialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct FleetSize {
    pub gateways: usize,
    pub archives: usize,
    pub analysts: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copies: Option<usize>,
}

/// What objects are like, unless their section says otherwise.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Objects {
    pub size: Size,
    #[serde(default)]
    pub skew: f64,
    #[serde(default)]
    pub data: Data,
    pub sets: Option<Vec<Set>>,
    pub pictures: Option<Share>,
}

/// What objects' bytes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Data {
    /// No compressor can shrink them.
    #[default]
    Random,
    /// Real rows from data loggers.
    Sensor,
    /// Pictures and rows from a folder that the run is given.
    Files,
}

impl Objects {
    /// The sets that objects are drawn from in turn. There are none unless `data` is `Sensor`.
    pub fn sensor_sets(&self) -> Vec<Set> {
        match self.data {
            Data::Random | Data::Files => Vec::new(),
            // These two are as their loggers wrote them, and are the hardest to shrink.
            Data::Sensor => self.sets.clone().unwrap_or(vec![Set::Schwingbach, Set::Toa5]),
        }
    }
}

/// A log-normal distribution of sizes.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Size {
    pub median: Bytes,
    #[serde(default)]
    pub sigma: f64,
    pub max: Option<Bytes>,
}

/// Objects that are everywhere before the clock starts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct History {
    pub objects: usize,
    pub per_sync: usize,
    pub gateways: Option<usize>,
    pub size: Option<Size>,
}

/// Objects that are saved offline before the clock starts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Backlog {
    pub objects: usize,
    pub gateways: Option<usize>,
    pub size: Option<Size>,
    #[serde(default)]
    pub after_sync: bool,
}

/// The link of each of some nodes.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Link {
    pub nodes: Nodes,
    pub rtt: Option<Span>,
    pub rate: Option<Rate>,
    pub rate_up: Option<Rate>,
    pub queue: Option<Span>,
    pub loss: Option<Share>,
    pub burst: Option<f64>,
    pub dial_only: Option<bool>,
    pub declared: Option<Rate>,
    pub site: Option<String>,
    pub room: Option<Bytes>,
    pub fast: Option<bool>,
}

/// Open-loop load from the clock's start.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub struct Live {
    #[serde(default)]
    pub writes_per_s: f64,
    #[serde(default)]
    pub reads_per_s: f64,
    #[serde(default)]
    pub read_skew: f64,
    #[serde(default)]
    pub by_name: bool,
    #[serde(rename = "for")]
    pub lasts: Span,
}

impl FromStr for Workload {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let workload = toml::from_str(text)?;
        validate::validate(&workload)?;
        Ok(workload)
    }
}

impl Workload {
    /// Multiplies every count of objects, those of the live load too. What had some keeps at least one.
    pub fn scaled(mut self, factor: f64) -> Self {
        let counts = self.history.iter_mut().map(|history| &mut history.objects);
        for count in counts.chain(self.backlog.iter_mut().map(|backlog| &mut backlog.objects)) {
            *count = ((*count as f64 * factor).round() as usize).max((*count).min(1));
        }
        if let Some(live) = &mut self.live {
            live.writes_per_s *= factor;
            live.reads_per_s *= factor;
        }
        self
    }

    /// How many machines of a role there ever are, newcomers included.
    pub fn headcount(&self, role: Role) -> usize {
        let admits =
            |action: &&Action| matches!(action, Action::Admit { role: theirs, .. } if *theirs == role);
        self.fleet.of(role) + self.actions().filter(admits).count()
    }

    /// What the events do, in the file's order.
    pub fn actions(&self) -> impl Iterator<Item = &Action> {
        self.events.iter().map(|event| &event.action)
    }

    /// A node's link. Where entries overlap, the later one has its way with the keys that it gives.
    pub fn link_of(&self, name: Name) -> blindmesh_links::Link {
        let entries = || self.entries_of(name);
        blindmesh_links::Link {
            rtt: entries().find_map(|link| link.rtt).map_or(Duration::ZERO, |rtt| rtt.0),
            bits_per_s: entries().find_map(|link| link.rate).map(|rate| rate.bits_per_s),
            bits_per_s_up: entries().find_map(|link| link.rate_up).map(|rate| rate.bits_per_s),
            queue: entries().find_map(|link| link.queue).map(|queue| queue.0),
            loss: entries().find_map(|link| link.loss).map_or(0.0, |loss| loss.0),
            burst: entries().find_map(|link| link.burst),
        }
    }

    /// What an archive's operator says that its line carries upwards.
    pub fn declared_uplink(&self, name: Name) -> Option<Rate> {
        self.entries_of(name).find_map(|link| link.declared).filter(|_| name.role == Role::Archive)
    }

    /// The site that an archive names when it asks to join.
    pub fn site_of(&self, name: Name) -> Option<&str> {
        self.entries_of(name).find_map(|link| link.site.as_deref()).filter(|_| name.role == Role::Archive)
    }

    /// The room that an archive declares when it asks to join.
    pub fn room_of(&self, name: Name) -> Option<Bytes> {
        self.entries_of(name).find_map(|link| link.room).filter(|_| name.role == Role::Archive)
    }

    /// Whether an archive declares that its line is fast.
    pub fn is_fast(&self, name: Name) -> bool {
        name.role == Role::Archive && self.entries_of(name).find_map(|link| link.fast) == Some(true)
    }

    /// Whether others can dial a node.
    pub fn listens(&self, name: Name) -> bool {
        name.role == Role::Archive && self.entries_of(name).find_map(|link| link.dial_only) != Some(true)
    }

    /// The archives that others can dial from the start.
    pub fn listening_archives(&self) -> impl Iterator<Item = Name> {
        let archives = (0..self.fleet.archives).map(|number| Name { role: Role::Archive, number });
        archives.filter(|&name| self.listens(name))
    }

    fn entries_of(&self, name: Name) -> impl Iterator<Item = &Link> {
        self.links.iter().rev().filter(move |link| link.nodes.contains(name))
    }

    /// Whether anything shapes, cuts or partitions the link of an archive or an analyst.
    pub fn troubles_the_core(&self) -> bool {
        let in_core = |nodes: &Nodes| nodes.iter().any(|name| name.role != Role::Gateway);
        let cuts = |action: &Action| match action {
            Action::Disconnect { nodes } | Action::Readdress { nodes } | Action::Destroy { nodes } => {
                in_core(nodes)
            }
            Action::Kill { nodes, lose_unsynced } => *lose_unsynced && in_core(nodes),
            Action::Partition { .. } => true,
            _ => false,
        };
        self.links.iter().any(|link| in_core(&link.nodes) && !link.only_describes())
            || self.actions().any(cuts)
    }
}

impl Link {
    /// Whether it says where archives are or what they offer, and nothing of their links.
    fn only_describes(&self) -> bool {
        let Self { nodes: _, rtt, rate, rate_up, queue, loss, burst, dial_only, declared, site, room, fast } =
            self;
        let is_shaped = rtt.or(*queue).is_some() || rate.or(*rate_up).is_some();
        let is_lossy = loss.is_some() || burst.is_some();
        let describes = site.is_some() || room.is_some() || fast.is_some();
        describes && !is_shaped && !is_lossy && dial_only.is_none() && declared.is_none()
    }
}

impl FleetSize {
    /// The count for one role.
    pub fn of(self, role: Role) -> usize {
        match role {
            Role::Gateway => self.gateways,
            Role::Archive => self.archives,
            Role::Analyst => self.analysts,
            Role::Guest => 0,
        }
    }
}
