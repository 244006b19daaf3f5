//! Alerts: what an operator should act on.
//!
//! [`Fault`] lists the kinds. Those that follow from the engine's state are worked out when it is asked for
//! its status. For all others, whoever meets the fault raises it on the node's [`Alerts`], and clears it
//! when the same work next succeeds.
//!
//! Nobody logs in to a gateway, so its `reporter` tells the archive that it visits which kinds stand, and
//! archives and analysts keep those `reports`.

mod fault;
mod reporter;
mod reports;
mod setbacks;
mod stall;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use fault::{Fault, Faults};
pub use reporter::LinkCosts;
pub(crate) use reporter::Reporter;
pub(crate) use reports::{EarlierReport, Reports};
pub use reports::{GatewayReport, earlier_accounts, earlier_losses};

use serde::{Deserialize, Serialize};
pub(crate) use setbacks::Setbacks;
pub(crate) use stall::{Progress, Stall};

/// One entry of `alerts` in `status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    /// Its kind, for programs.
    pub code: String,
    /// What is wrong.
    pub message: String,
    /// What to do about it.
    #[serde(default)]
    pub cure: String,
    /// The gateways that reported it, unless it is this node's own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<String>,
    /// The other archives that reported it, likewise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
}

impl Alert {
    /// An alert that says `message` in place of the fault's general cause.
    pub fn new(fault: Fault, message: impl Into<String>) -> Self {
        let (code, cure) = (fault.code().to_owned(), fault.cure().to_owned());
        Self { code, message: message.into(), cure, gateways: Vec::new(), archives: Vec::new() }
    }
}

impl From<Fault> for Alert {
    fn from(fault: Fault) -> Self {
        Self::new(fault, fault.cause())
    }
}

/// The alerts that stand on one node. Clones are cheap, and share them.
///
/// ```
/// use blindmesh_sync::{Alerts, Fault};
///
/// let alerts = Alerts::default();
/// alerts.raise(Fault::WatchGone, "/media/logger is missing");
/// assert!(alerts.standing()[&Fault::WatchGone].ends_with("not being saved: /media/logger is missing"));
/// alerts.clear(Fault::WatchGone);
/// assert!(alerts.standing().is_empty());
/// ```
#[derive(Clone, Debug, Default)]
pub struct Alerts(Arc<Mutex<Standing>>);

/// The detail of each fault, by its subject. Most faults have one subject, which is empty.
type Standing = BTreeMap<(Fault, String), String>;

impl Alerts {
    /// Raises an alert, or replaces its detail. It is logged when it begins.
    ///
    /// The detail may name files, because only `status` on this machine shows it. It is never logged.
    pub fn raise(&self, fault: Fault, detail: impl Display) {
        self.raise_about(fault, "", detail);
    }

    /// Ends an alert, if it stands.
    pub fn clear(&self, fault: Fault) {
        self.clear_about(fault, "");
    }

    /// For a fault that several things can have at once, such as folders. It stands while any has it.
    /// The subject is logged, so it must name no object.
    pub fn raise_about(&self, fault: Fault, subject: &str, detail: impl Display) {
        if self.lock().insert((fault, subject.to_owned()), detail.to_string()).is_none() {
            tracing::warn!(alert = fault.code(), subject, "{}: see `blindmesh status`", fault.cause());
        }
    }

    /// Undoes [`raise_about`](Self::raise_about).
    pub fn clear_about(&self, fault: Fault, subject: &str) {
        let ended = self.lock().extract_if(.., |key, _| key.0 == fault && key.1 == subject).count();
        if ended > 0 {
            tracing::info!(alert = fault.code(), subject, "the alert has ended");
        }
    }

    /// Raises the alert if `outcome` is an error, and clears it if not.
    pub fn track<T>(&self, fault: Fault, outcome: Result<T, impl Display>) -> Option<T> {
        self.track_about(fault, "", outcome)
    }

    /// The same for one subject, which the message then names.
    pub fn track_about<T>(&self, fault: Fault, subject: &str, outcome: Result<T, impl Display>) -> Option<T> {
        match &outcome {
            Ok(_) => self.clear_about(fault, subject),
            Err(error) if subject.is_empty() => self.raise(fault, error),
            Err(error) => self.raise_about(fault, subject, format_args!("{subject}: {error}")),
        }
        outcome.ok()
    }

    /// Those that stand now, each with its message.
    pub fn standing(&self) -> BTreeMap<Fault, String> {
        let mut messages = BTreeMap::<_, String>::new();
        for ((fault, _), detail) in self.lock().iter() {
            if let Some(message) = messages.get_mut(fault) {
                *message += &format!("; {detail}");
            } else {
                messages.insert(*fault, format!("{}: {detail}", fault.cause()));
            }
        }
        messages
    }

    fn lock(&self) -> MutexGuard<'_, Standing> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
