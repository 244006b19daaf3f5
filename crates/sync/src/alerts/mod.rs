//! Alerts: what an operator should act on.
//!
//! [`Fault`] lists the kinds. Those that follow from the engine's state are worked out when it is asked for
//! its status. For all others, whoever meets the fault raises it on the node's [`Alerts`], and clears it
//! when the same work next succeeds.

mod fault;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use fault::Fault;
use serde::{Deserialize, Serialize};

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
}

impl Alert {
    /// An alert that says `message` in place of the fault's general cause.
    pub fn new(fault: Fault, message: impl Into<String>) -> Self {
        Self { code: fault.code().to_owned(), message: message.into(), cure: fault.cure().to_owned() }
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
/// assert_eq!(alerts.standing()[0].message, "the watched folder cannot be read: /media/logger is missing");
/// alerts.clear(Fault::WatchGone);
/// assert!(alerts.standing().is_empty());
/// ```
#[derive(Clone, Debug, Default)]
pub struct Alerts(Arc<Mutex<BTreeMap<Fault, String>>>);

impl Alerts {
    /// Raises an alert, or replaces its detail. It is logged when it begins.
    ///
    /// The detail may name files, because it never leaves this machine.
    pub fn raise(&self, fault: Fault, detail: impl Display) {
        let message = format!("{}: {detail}", fault.cause());
        if self.lock().insert(fault, message.clone()).is_none() {
            tracing::warn!(alert = fault.code(), "{message}");
        }
    }

    /// Ends an alert, if it stands.
    pub fn clear(&self, fault: Fault) {
        if self.lock().remove(&fault).is_some() {
            tracing::info!(alert = fault.code(), "the alert has ended");
        }
    }

    /// Raises the alert if `outcome` is an error, and clears it if not.
    pub fn track<T>(&self, fault: Fault, outcome: Result<T, impl Display>) -> Option<T> {
        outcome.inspect(|_| self.clear(fault)).map_err(|error| self.raise(fault, error)).ok()
    }

    /// Those that stand now, the worst first.
    pub fn standing(&self) -> Vec<Alert> {
        let standing = self.lock();
        Fault::ALL.iter().filter_map(|fault| Some(Alert::new(*fault, standing.get(fault)?))).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Fault, String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
