//! Asking every archive in reach what it holds, whether or not that is announced.
//!
//! Nobody has signed a claim, so none is ground for a refusal or a warning. They serve to find what no announcement leads
//! to: an object that was replicated a moment ago, or on the small side of a split, or what lies behind a lost batch.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_seal::{MAX_POSITION, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::limits::{RUNS_PER_LIST, UNKEYED_RUNS};
use blindmesh_sync::{Query, Reach, Reply};
use tokio::time::sleep;

use crate::Network;

/// How often a waiting read looks for archives that have come within reach, or for batches that have been listed.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What one archive says that it holds.
pub(super) struct Claims {
    /// Each with its producer.
    pub runs: Vec<(MachineId, Run)>,
    /// Whether it is still reading its disk, and so may hold more.
    pub is_indexing: bool,
}

/// Waits for an archive that is about to connect. `None` if it does not answer, or its answer is not to the question.
pub(super) async fn ask(
    network: &dyn Network,
    archive: MachineId,
    producers: &BTreeSet<MachineId>,
) -> Option<Claims> {
    // The engine has the runs of an archive that it follows, and any reply shows that those are current.
    let is_followed = once_connected(network, archive).await? == Reach::Followed;
    let all = Vec::from_iter(producers.iter().copied());
    let (mut unanswered, mut found) = (if is_followed { &[] } else { &all[..] }, Vec::new());
    loop {
        let reply = network.ask(archive, Query::Runs(unanswered.to_vec(), None)).await?;
        let Reply::Runs { runs, is_indexing, unkeyed, .. } = reply else { return None };
        let (asked, rest) = unanswered.split_at_checked(runs.len())?;
        let is_to_the_question = runs.iter().map(|entry| &entry.producer).eq(asked);
        let makes_progress = !asked.is_empty() || rest.is_empty();
        found.extend(runs.iter().flat_map(|entry| entry.runs.iter().map(|run| (entry.producer, *run))));
        if !is_to_the_question || !makes_progress || found.len() > RUNS_PER_LIST {
            return None;
        }
        unanswered = rest;
        if unanswered.is_empty() {
            found.extend(unkeyed.into_iter().flatten().take(UNKEYED_RUNS));
            for &producer in all.iter().filter(|_| is_followed) {
                found.extend(network.claimed(archive, producer).into_iter().map(|run| (producer, run)));
            }
            found
                .retain(|(id, run)| producers.contains(id) && run.start < run.end && run.end <= MAX_POSITION);
            return Some(Claims { runs: found, is_indexing });
        }
    }
}

/// `None` if it cannot be asked, and is not about to connect.
pub(super) async fn once_connected(network: &dyn Network, archive: MachineId) -> Option<Reach> {
    loop {
        match network.reach().into_iter().find(|(id, _)| *id == archive)?.1 {
            reach if reach.can_be_asked() => return Some(reach),
            Reach::Expected | Reach::Unheard => sleep(4 * POLL_INTERVAL).await,
            _ => return None,
        }
    }
}
