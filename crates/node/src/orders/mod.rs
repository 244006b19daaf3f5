//! Giving orders, and carrying them out. `blindmesh_sync::orders` carries them, and docs/ORDERS.md has the terms.
//!
//! - `instruction` is what an order says once it is opened, and `setting` the fixed list of what it can set.
//! - `attachment` encrypts and decrypts the file of an order, and `diagnosis` a gateway's answer to `diagnose`.
//! - On a laptop, `office` signs orders, and `fleet` reads what has come of them. An archive has those too, and opens nothing.
//! - On a gateway, `standing` decides what the orders that it has amount to. `station` acts on that:
//!   `controls` changes the settings, and `inbox` takes the files. A courier's orders wait in a `trip` first.

mod attachment;
mod card;
mod controls;
mod diagnosis;
mod fleet;
mod inbox;
mod instruction;
mod office;
mod setting;
mod standing;
mod station;
#[cfg(test)]
mod tests;
mod timer;
mod traces;
mod trip;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub use attachment::MAX_FILE_BYTES;
pub use blindmesh_sync::orders::{Program, Storage};
pub(crate) use controls::Controls;
pub use diagnosis::{Diagnosis, remember_log};
pub use fleet::{Fleet, MachineFacts, OrderLine, OrderState, SettingLine};
pub use inbox::check_file_name;
pub use office::{Errand, Given, Office, OrderError};
pub use setting::{SETTING_NAMES, Setting};
pub use standing::MOST_OPEN_OF_A_KIND;
pub(crate) use station::{Station, TripId};

/// What a gateway's own settings say that bears on orders.
#[derive(Clone, Debug, Default)]
pub struct StationOptions {
    /// Where files are delivered, if not to `inbox` in the node's folder.
    pub inbox: Option<PathBuf>,
    /// A line that a shell runs once a file is there.
    pub on_receive: Option<String>,
    /// The folders that are watched. Nothing is delivered into them.
    pub watched: Vec<PathBuf>,
    /// How they are watched.
    pub timing: Option<WatchTiming>,
    /// The budget that the node is started with, for its description.
    pub monthly_bytes: Option<u64>,
}

/// The watcher's settings that an order can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatchTiming {
    /// The pause between scans.
    pub interval: Duration,
    /// The longest that a row waits for others.
    pub gather_for: Duration,
}

/// A node's side of orders.
#[derive(Clone)]
pub(crate) enum Orders {
    Office(Arc<Office>),
    Station(Arc<Station>),
}

static BUILD: std::sync::OnceLock<&str> = std::sync::OnceLock::new();

/// Says which build this program is, before any node is opened. Only the program can know, since it is built last.
pub fn declare_build(build: &'static str) {
    BUILD.get_or_init(|| build);
}

fn this_program() -> Program {
    use std::env::consts::{ARCH, OS};
    let (version, build) = (env!("CARGO_PKG_VERSION").to_owned(), BUILD.get().map(|&it| it.to_owned()));
    Program { version, platform: format!("{OS}-{ARCH}"), build }
}

/// Since 1970, by this machine's clock.
fn clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
