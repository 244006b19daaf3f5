//! What the node knows of the whole mesh, judged and put in order of concern.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use blindmesh_node::{ArchiveStatus, Node, Role, State, Status};

use crate::words::{count, in_order, number};

/// A gateway with a link checks in every hour.
const QUIET_AFTER: Duration = Duration::from_secs(3 * 3600);
/// Days without a link are normal, so only this is cause for a visit.
const SILENT_AFTER: Duration = Duration::from_secs(3 * 86_400);

pub struct Overview {
    pub status: Status,
    /// Trouble first.
    pub archives: Vec<Archive>,
    /// The longest silent first.
    pub gateways: Vec<Gateway>,
    pub removed: Vec<String>,
}

pub struct Archive {
    pub name: String,
    pub site: Option<String>,
    pub state: ArchiveState,
    pub held: u64,
    pub silent_for: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ArchiveState {
    FailedAudit,
    Dark,
    Behind,
    Complete,
}

pub struct Gateway {
    pub name: String,
    pub objects: u64,
    /// `None` if no archive has heard from it since that archive started.
    pub silent_for: Option<Duration>,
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

impl Overview {
    pub fn of(node: &Node) -> Self {
        let (mut status, mut machines) = (node.status(), node.members());
        status.engine.unaware_of_removal.sort_by(|a, b| in_order(a, b));
        machines.sort_by(|a, b| in_order(a.name.as_str(), b.name.as_str()));
        let contacts: HashMap<_, _> =
            node.contacts().into_iter().map(|contact| (contact.id, contact)).collect();

        let site = |id| machines.iter().find(|machine| machine.id == id)?.site.clone();
        let archives = status.archives.iter().map(|archive| Archive::of(archive, site(archive.id), &status));
        let mut archives: Vec<_> = archives.collect();
        archives.sort_by_key(|archive| (archive.state, archive.held));

        let gateways =
            machines.iter().filter(|machine| machine.role == Role::Gateway).filter_map(|machine| {
                let contact = contacts.get(&machine.id)?;
                let silent_for = contact.ago_s.map(Duration::from_secs);
                Some(Gateway { name: machine.name.to_string(), objects: contact.objects, silent_for })
            });
        let mut gateways: Vec<_> = gateways.collect();
        gateways.sort_by_key(|gateway| Reverse(gateway.silent_for.unwrap_or(Duration::MAX)));

        let removed = machines
            .into_iter()
            .filter(|machine| machine.removed)
            .map(|machine| machine.name.to_string())
            .collect();
        Self { status, archives, gateways, removed }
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
        if status.state != State::Ready {
            return verdict(
                Tone::Unknown,
                "Cannot tell yet",
                "This node has not caught up with the archives.",
            );
        }
        let reason = match (objects.known, objects.below_three) {
            (0, _) => "Nothing has been published yet.".to_owned(),
            (_, 0) => "Every object has at least three live copies.".to_owned(),
            (_, new) => format!("All has three live copies, but for {} still arriving.", number(new)),
        };
        match status.alerts.len() {
            0 => verdict(Tone::Good, "The data is safe", &reason),
            _ => verdict(Tone::Warn, "Safe, but it needs attention", &reason),
        }
    }
}

impl Archive {
    fn of(archive: &ArchiveStatus, site: Option<String>, status: &Status) -> Self {
        let state = match archive {
            ArchiveStatus { discounted: true, .. } => ArchiveState::FailedAudit,
            ArchiveStatus { live: false, .. } => ArchiveState::Dark,
            _ if archive.held < status.objects.known => ArchiveState::Behind,
            _ => ArchiveState::Complete,
        };
        let silent_for = archive.heard_ago_s.map(Duration::from_secs);
        Self { name: archive.name.clone(), site, state, held: archive.held, silent_for }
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
            Self::Dark => "dark",
            Self::Behind => "filling",
            Self::Complete => "complete",
        }
    }

    pub fn tone(self) -> Tone {
        match self {
            Self::FailedAudit | Self::Dark => Tone::Bad,
            Self::Behind => Tone::Warn,
            Self::Complete => Tone::Good,
        }
    }
}

impl Gateway {
    pub fn tone(&self) -> Tone {
        match self.silent_for {
            None => Tone::Unknown,
            Some(time) if time > SILENT_AFTER => Tone::Bad,
            Some(time) if time > QUIET_AFTER => Tone::Warn,
            Some(_) => Tone::Good,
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
