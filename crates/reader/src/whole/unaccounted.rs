//! When a producer has shown that none of its writes went with archives that were put out unheard.

use blindmesh_roster::{PossibleLoss, Roster};
use blindmesh_store::Run;

use super::holes::Log;
use super::outboxes::Outboxes;

/// Whether its only disk has sent both before and after it knew of the loss, and all that it saved between is here.
///
/// Each batch counts all that its disk had saved. A disk that began later knows nothing of what an earlier one sent.
pub(super) fn is_accounted_for(log: &impl Log, roster: &Roster, runs: &[Run], loss: &PossibleLoss) -> bool {
    let runs = Vec::from_iter(runs.iter().copied().filter(|run| !run.is_of_losses()));
    let knew = |position, had_heard| {
        let mut capsules = log.batches_at(position).into_iter().flat_map(|it| Vec::from_iter(it.capsules()));
        capsules
            .any(|id| log.capsule(id).is_some_and(|it| roster.knew_of(it.heads(), loss) == Some(had_heard)))
    };
    let is_one_disk = runs.windows(2).all(|pair| log.last_era(&pair[0]) == log.last_era(&pair[1]));
    is_one_disk
        && runs.iter().any(|run| knew(run.start, false) && knew(run.end - 1, true))
        && Outboxes::of(log, &runs).are_whole()
}
