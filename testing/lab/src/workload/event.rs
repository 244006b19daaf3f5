//! What happens during a run, and when.

use std::fmt;
use std::time::Duration;

use serde::Deserialize;

use super::units::Written;
use super::{Name, Nodes, Share, Span};
use crate::harness::Role;

/// One entry of `events`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Event {
    /// When.
    pub at: Trigger,
    /// What.
    pub action: Action,
}

/// When an event is due.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Trigger {
    /// This long after the clock's start.
    After(Duration),
    /// Once this share of the backlog is replicated.
    Drained(f64),
}

/// What an event does.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase", deny_unknown_fields)]
#[allow(missing_docs, reason = "named as in testing/workloads/README.md")]
pub enum Action {
    Connect {
        nodes: Nodes,
    },
    Disconnect {
        nodes: Nodes,
    },
    Readdress {
        nodes: Nodes,
    },
    Kill {
        nodes: Nodes,
        #[serde(default)]
        lose_unsynced: bool,
    },
    Start {
        nodes: Nodes,
    },
    Pause {
        nodes: Nodes,
    },
    Resume {
        nodes: Nodes,
    },
    Wipe {
        nodes: Nodes,
    },
    Snapshot {
        nodes: Nodes,
    },
    Rollback {
        nodes: Nodes,
    },
    Corrupt {
        nodes: Nodes,
        share: Share,
    },
    Destroy {
        nodes: Nodes,
    },
    Partition {
        sides: Vec<Nodes>,
    },
    Heal {},
    Remove {
        nodes: Nodes,
        by: Name,
        #[serde(default)]
        not_stolen: bool,
    },
    Admit {
        role: Role,
        by: Name,
    },
}

impl Action {
    /// The machines that it is done to.
    pub fn targets(&self) -> &[Nodes] {
        match self {
            Self::Connect { nodes }
            | Self::Disconnect { nodes }
            | Self::Readdress { nodes }
            | Self::Kill { nodes, .. }
            | Self::Start { nodes }
            | Self::Pause { nodes }
            | Self::Resume { nodes }
            | Self::Wipe { nodes }
            | Self::Snapshot { nodes }
            | Self::Rollback { nodes }
            | Self::Corrupt { nodes, .. }
            | Self::Destroy { nodes }
            | Self::Remove { nodes, .. } => std::slice::from_ref(nodes),
            Self::Partition { sides } => sides,
            Self::Heal {} | Self::Admit { .. } => &[],
        }
    }

    /// The analyst that does it, if it changes the roster.
    pub fn admin(&self) -> Option<Name> {
        match self {
            Self::Remove { by, .. } | Self::Admit { by, .. } => Some(*by),
            _ => None,
        }
    }

    /// Whether it makes things worse.
    pub fn is_fault(&self) -> bool {
        !matches!(
            self,
            Self::Connect { .. }
                | Self::Start { .. }
                | Self::Resume { .. }
                | Self::Heal {}
                | Self::Admit { .. }
        )
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = match self {
            Self::Connect { .. } => "connect",
            Self::Disconnect { .. } => "disconnect",
            Self::Readdress { .. } => "readdress",
            Self::Kill { lose_unsynced: false, .. } => "kill",
            Self::Kill { lose_unsynced: true, .. } => "cut the power of",
            Self::Start { .. } => "start",
            Self::Pause { .. } => "pause",
            Self::Resume { .. } => "resume",
            Self::Wipe { .. } => "wipe",
            Self::Snapshot { .. } => "snapshot",
            Self::Rollback { .. } => "roll back",
            Self::Corrupt { .. } => "corrupt",
            Self::Destroy { .. } => "destroy",
            Self::Partition { .. } => "partition",
            Self::Heal {} => return f.write_str("heal"),
            Self::Remove { nodes, by, .. } => return write!(f, "remove {nodes} by {by}"),
            Self::Admit { role, by } => return write!(f, "admit one {role} by {by}"),
        };
        let targets: Vec<_> = self.targets().iter().map(Nodes::to_string).collect();
        write!(f, "{verb} {}", targets.join(" | "))
    }
}

/// `at` is taken out by hand, because serde cannot both flatten a table and refuse its unknown keys.
impl TryFrom<toml::Table> for Event {
    type Error = String;

    fn try_from(mut table: toml::Table) -> Result<Self, String> {
        let at = match table.remove("at") {
            Some(toml::Value::String(at)) if at.ends_with('%') => {
                Trigger::Drained(Share::try_from(Written::Text(at))?.0)
            }
            Some(toml::Value::String(at)) => Trigger::After(Span::try_from(at)?.0),
            _ => return Err("an event needs an `at`, such as \"10s\" or \"30%\"".into()),
        };
        let action = table.try_into().map_err(|error: toml::de::Error| error.message().to_owned())?;
        Ok(Self { at, action })
    }
}
