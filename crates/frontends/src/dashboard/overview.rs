//! What the node knows of the whole mesh, judged and put in order of concern.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use blindmesh_node::orders::Fleet;
use blindmesh_node::{ArchiveShare, ArchiveStatus, Fault, Machine, Node, Role, State, Status};

use crate::monitor::{Disks, Flow, Forecast, Monitor, StationView};
use crate::words::{count, in_order, number, size};

/// A disk that will be full within this many days is cause to order another.
const SOON_DAYS: u64 = 60;

/// The details of these are known to name no file. Those of a new kind are hidden until it is listed here.
const NAMING_ONLY_MACHINES: [Fault; 5] =
    [Fault::NoData, Fault::NotifyFailed, Fault::CannotAccept, Fault::NotDialled, Fault::ColdStoreDown];
/// These are hidden even if they stood only while the status was being taken.
const NAMING_FILES: [Fault; 5] =
    [Fault::WatchGone, Fault::WatchUnsaved, Fault::PinsBehind, Fault::CatalogBehind, Fault::SentWhole];

pub struct Overview {
    pub status: Status,
    /// Trouble first.
    pub archives: Vec<Archive>,
    /// Trouble first, and then the longest silent.
    pub stations: Vec<StationView>,
    /// By name.
    pub machines: Vec<Machine>,
    pub fleet: Fleet,
    pub upgrades: blindmesh_node::upgrade::Overview,
}

pub struct Archive {
    pub name: String,
    pub site: Option<String>,
    pub state: ArchiveState,
    pub held: u64,
    /// How many objects it lacks, if it is meant to have them all.
    pub behind_by: u64,
    pub share: Option<ArchiveShare>,
    pub heard_ago_s: Option<u64>,
    pub free_bytes: Option<u64>,
    pub forecast: Forecast,
    pub free_bytes_by_day: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ArchiveState {
    FailedAudit,
    Dark,
    Behind,
    Draining,
    Full,
    Sharing,
    Complete,
}

/// How worried to be. It renders as a class of the style sheet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tone {
    Good,
    Warn,
    Bad,
    Unknown,
}

/// The answer to "is the data safe?".
pub struct Verdict {
    pub tone: Tone,
    pub headline: String,
    pub reason: String,
}

/// The node's status, without the details that its alerts were raised with, since any of those may name a file.
pub fn public_status(node: &Node) -> Status {
    // An alert may begin or end between these two.
    let before = node.alerts().standing();
    let mut status = node.status();
    let raised = before.into_keys().chain(node.alerts().standing().into_keys());
    for fault in raised.chain(NAMING_FILES).filter(|it| !NAMING_ONLY_MACHINES.contains(it)) {
        for alert in status.engine.alerts.iter_mut().filter(|alert| alert.code == fault.code()) {
            alert.message = format!("{}: see `blindmesh status`", fault.cause());
        }
    }
    status
}

/// Whether no archive is in reach, so that all its counts of copies mean nothing.
pub fn is_blind(status: &Status) -> bool {
    status.role != Role::Gateway && (status.offline || status.holders.total > 0 && status.holders.live == 0)
}

/// Why this node cannot say whether the data is safe, if it cannot.
pub fn why_it_cannot_tell(status: &Status) -> Option<String> {
    if is_blind(status) {
        Some("This machine reaches no archive.".to_owned())
    } else if status.state != State::Ready {
        Some("This machine has not caught up with the archives.".to_owned())
    } else {
        status.unsure.as_ref().map(|why| format!("This machine is unsure: {why}."))
    }
}

impl Overview {
    pub fn of(node: &Node, monitor: Option<&Monitor>) -> Self {
        let (mut status, mut machines) = (public_status(node), node.members());
        status.engine.unaware_of_removal.sort_by(|a, b| in_order(a, b));
        machines.sort_by(|a, b| in_order(a.name.as_str(), b.name.as_str()));

        let disks = monitor.map(Monitor::disks).unwrap_or_default();
        let site = |id| machines.iter().find(|machine| machine.id == id)?.site.clone();
        let archives = status.archives.iter().map(|it| Archive::of(it, site(it.id), &disks, &status));
        let mut archives: Vec<_> = archives.collect();
        archives
            .sort_by_key(|it| (it.is_live(), it.days_left().unwrap_or(u64::MAX).min(SOON_DAYS), it.state));

        let mut stations = monitor.map(Monitor::stations).unwrap_or_default();
        // Silences count in whole hours, so that rows do not change places as one reads them.
        let concern = |it: &StationView| {
            let silent_h = it.data_ago_s.map(|ago_s| ago_s / 3_600);
            (it.state != Flow::Overdue, it.alerts().is_empty(), it.state, Reverse(silent_h))
        };
        stations.sort_by(|a, b| concern(a).cmp(&concern(b)).then_with(|| in_order(&a.station, &b.station)));
        Self { status, archives, stations, machines, fleet: node.fleet(), upgrades: node.releases() }
    }

    pub fn members(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| !machine.removed)
    }

    pub fn machine(&self, name: &str) -> Option<&Machine> {
        self.machines.iter().find(|machine| machine.name == name)
    }

    /// The one at which this gateway stands.
    pub fn station(&self, gateway: &str) -> Option<&StationView> {
        self.stations.iter().find(|station| station.gateway == gateway)
    }

    pub fn archive(&self, name: &str) -> Option<&Archive> {
        self.archives.iter().find(|archive| archive.name == name)
    }

    pub fn stations_that_are(&self, flow: Flow) -> usize {
        self.stations.iter().filter(|station| station.state == flow).count()
    }

    /// Never "safe" on old news: a node that has not caught up says that it cannot tell.
    pub fn verdict(&self) -> Verdict {
        let (status, objects) = (&self.status, &self.status.objects);
        let verdict = |tone, headline: &str, reason: &str| Verdict {
            tone,
            headline: headline.into(),
            reason: reason.into(),
        };
        if status.state == State::Removed {
            return verdict(Tone::Bad, "This machine is out of the mesh", "It hears no news. Ask another.");
        }
        if status.alerts.iter().any(|alert| alert.code == "below_three") {
            let headline = format!("{} at risk", count(objects.below_three, "object"));
            return verdict(
                Tone::Bad,
                &headline,
                "Below three live copies. Whatever can be reached is being copied.",
            );
        }
        if status.role == Role::Gateway {
            return verdict(Tone::Unknown, "A gateway cannot tell", "Ask an archive or an analyst.");
        }
        if let Some(why) = why_it_cannot_tell(status) {
            return verdict(Tone::Unknown, "Cannot tell yet", &why);
        }
        let reason = match (objects.known, objects.below_three) {
            (0, _) => "Nothing has been published yet.".to_owned(),
            (_, 0) => "Every object has at least three live copies.".to_owned(),
            (_, new) => format!("All has three live copies, but for {} still arriving.", number(new)),
        };
        if status.reads.is_some_and(|reads| !reads.certain) {
            return verdict(
                Tone::Warn,
                "Reads are refused",
                &format!("Too few archives answer for a certain read. {reason}"),
            );
        }
        let overdue = self.stations_that_are(Flow::Overdue);
        if overdue > 0 {
            let headline = format!("No data lately from {}", count(overdue as u64, "station"));
            return verdict(Tone::Warn, &headline, &format!("What has arrived is safe. {reason}"));
        }
        match status.alerts.len() {
            0 => verdict(Tone::Good, "The data is safe", &reason),
            _ => verdict(Tone::Warn, "Safe, but it needs attention", &reason),
        }
    }
}

impl Archive {
    fn of(archive: &ArchiveStatus, site: Option<String>, disks: &Disks, status: &Status) -> Self {
        let share = archive.share.clone();
        let keeps_everything = share.as_ref().is_none_or(|it| it.keeps_everything);
        let behind_by = if keeps_everything { status.objects.known.saturating_sub(archive.held) } else { 0 };
        let state = match archive {
            ArchiveStatus { discounted: true, .. } => ArchiveState::FailedAudit,
            ArchiveStatus { live: false, .. } => ArchiveState::Dark,
            ArchiveStatus { share: Some(ArchiveShare { draining: true, .. }), .. } => ArchiveState::Draining,
            ArchiveStatus { share: Some(ArchiveShare { full: true, .. }), .. } => ArchiveState::Full,
            _ if !keeps_everything => ArchiveState::Sharing,
            _ if behind_by > 0 => ArchiveState::Behind,
            _ => ArchiveState::Complete,
        };
        let (name, &ArchiveStatus { held, heard_ago_s, free_bytes, .. }) = (archive.name.clone(), archive);
        let forecast = free_bytes.map_or(Forecast::Unknown, |free| disks.forecast(&name, free));
        let free_bytes_by_day = disks.free_bytes_by_day(&name);
        Self {
            name,
            site,
            state,
            held,
            behind_by,
            share,
            heard_ago_s,
            free_bytes,
            forecast,
            free_bytes_by_day,
        }
    }

    pub fn room(&self) -> String {
        let declared = self.use_of_room().map(|(used, room)| room.saturating_sub(used));
        declared.into_iter().chain(self.free_bytes).min().map_or("not told".to_owned(), size)
    }

    /// How much it holds, if it has declared its room.
    pub fn part(&self) -> Option<String> {
        self.use_of_room().map(|(used, room)| format!("{} of {}", size(used), size(room)))
    }

    fn use_of_room(&self) -> Option<(u64, u64)> {
        self.share.as_ref().and_then(|it| it.used_bytes.zip(it.room_bytes))
    }

    /// Unless it is not filling, or that is not known.
    pub fn days_left(&self) -> Option<u64> {
        match self.forecast {
            Forecast::FullIn(days) => Some(days),
            Forecast::Unknown | Forecast::NotFilling => None,
        }
    }

    /// Whether its copies count.
    pub fn is_live(&self) -> bool {
        self.state >= ArchiveState::Behind
    }
}

impl ArchiveState {
    pub fn word(self) -> &'static str {
        match self {
            Self::FailedAudit => "failed audit",
            Self::Dark => "not answering",
            Self::Behind => "catching up",
            Self::Draining => "draining",
            Self::Full => "full",
            Self::Sharing => "keeps a share",
            Self::Complete => "complete",
        }
    }

    pub fn tone(self) -> Tone {
        match self {
            Self::FailedAudit | Self::Dark => Tone::Bad,
            Self::Behind | Self::Draining => Tone::Warn,
            Self::Full | Self::Sharing | Self::Complete => Tone::Good,
        }
    }
}

impl Tone {
    pub fn of(flow: Flow) -> Self {
        match flow {
            Flow::Overdue => Self::Bad,
            Flow::NoDataYet => Self::Warn,
            Flow::NotKnown | Flow::Resting => Self::Unknown,
            Flow::Sending => Self::Good,
        }
    }
}

impl maud::Render for Forecast {
    fn render(&self) -> maud::Markup {
        maud::html! {
            @match *self {
                Self::Unknown => span.faint { "not known yet" },
                Self::NotFilling => span.faint { "not filling" },
                Self::FullIn(0) => span.tag.bad { "within a day" },
                Self::FullIn(days @ ..SOON_DAYS) => span.tag.warn { "in " (count(days, "day")) },
                Self::FullIn(days @ ..730) => { "in " (days / 30) " months" },
                Self::FullIn(_) => "in over 2 years",
            }
        }
    }
}

impl maud::Render for Tone {
    fn render_to(&self, html: &mut String) {
        html.push_str(match self {
            Self::Good => "good",
            Self::Warn => "warn",
            Self::Bad => "bad",
            Self::Unknown => "unknown",
        });
    }
}
