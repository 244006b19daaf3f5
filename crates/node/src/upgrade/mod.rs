//! Upgrades from the office. `blindmesh_upgrade` has the rules and the formats, and docs/UPGRADES.md the terms.
//!
//! - `program` is what this process is, and how it was launched.
//! - `shelf` keeps the rollouts, reports and patches. `call` fetches them by the lifeline, and `answer` serves them.
//! - `relay` keeps the shelves of archives and laptops alike. `office` signs rollouts, and `overview` says how they stand.
//! - `gateway` acts on them: `need` says what is next, and `proof` is the new program's part in its trial.

mod answer;
mod call;
mod gateway;
mod need;
mod office;
mod overview;
mod program;
mod proof;
mod relay;
mod release_file;
mod shelf;
mod unlocking;

use std::sync::Arc;

pub(crate) use answer::Counter;
pub(crate) use gateway::Gateway;
pub use office::{RolledOut, UpgradeError};
pub use overview::{GatewayRelease, Overview, Progress, RolloutOutline};
pub use program::{Launch, Part, slots, stamp, times};
pub use proof::FILE as TRIAL_FILE;
pub use relay::Relay;
pub use release_file::ReleaseFile;
pub(crate) use shelf::{Shelf, file_of};
pub use unlocking::PassphraseSource;

/// A node's side of upgrades.
#[derive(Clone)]
pub(crate) enum Upgrades {
    Gateway(Arc<Gateway>),
    Relay(Arc<Relay>),
}

impl Upgrades {
    pub fn shelf(&self) -> &Arc<Shelf> {
        match self {
            Self::Gateway(gateway) => &gateway.shelf,
            Self::Relay(relay) => &relay.shelf,
        }
    }

    pub fn start(&self, stays_running: bool) {
        match self {
            Self::Gateway(gateway) => gateway.start(),
            Self::Relay(relay) if stays_running => relay.start(),
            Self::Relay(_) => {}
        }
    }

    /// Somebody says that the link is up.
    pub fn nudge(&self) {
        if let Self::Gateway(gateway) = self {
            gateway.nudge();
        }
    }

    /// Does now whatever there is to do over the link. What fails is tried again later.
    pub async fn settle(&self) {
        match self {
            Self::Gateway(gateway) => gateway.settle().await,
            Self::Relay(relay) => _ = relay.settle().await,
        }
    }
}

/// The number for a paper that replaces `last`. It goes by the clock too, since the disk may have been put back.
fn number_after(last: Option<u64>) -> u64 {
    let now_s = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    last.map_or(0, |it| it.saturating_add(1)).max(now_s)
}
