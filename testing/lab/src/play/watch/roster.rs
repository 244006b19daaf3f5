//! How long a change of the roster, and the rewrap that follows a removal, take to be everywhere.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{LastCall, TICK};
use crate::check::Promise;
use crate::harness::{Role, Status, at_most, side_by_side};
use crate::play::director::joined;
use crate::play::machine::Machine;
use crate::play::stage::Stage;
use crate::record::Marks;
use crate::workload::Action;

const ROUND: Duration = Duration::from_millis(200);
/// Few, so that asking every gateway does not disturb the writes that are being timed.
const ASKING_THREADS: usize = 2;

/// What became of the latest change of the roster.
#[derive(Default)]
pub struct RosterNews {
    /// From the change, or the heal that let it through, until every live archive and analyst had it.
    pub converged: Option<Duration>,
    /// From the same moment until none of them had anything left to rewrap.
    pub rewrap: Option<Range<Instant>>,
    /// Gateways that were seen to have every removal, and when.
    pub informed: Vec<(usize, Instant)>,
}

impl Stage {
    /// Follows each change of the roster, once no partition stands in its way.
    pub(in crate::play) fn watch_roster(&self, last_call: &LastCall) -> Result<RosterNews> {
        let (mut news, mut handled) = (RosterNews::default(), None);
        loop {
            let closing = last_call.given();
            let changed = self.record.marks().roster_changed;
            let partitioned = self.machines().any(|machine| machine.condition().side.is_some());
            if changed != handled && !partitioned && self.has_one_roster() {
                handled = changed;
                self.note_if_spread();
                news = self.follow_up(last_call)?;
            } else if closing {
                return Ok(news);
            } else {
                self.rest(if changed == handled || partitioned { TICK } else { ROUND })?;
            }
        }
    }

    /// Gives a last change of the roster time to spread before the lab connects the remaining gateways,
    /// so that their backlogs put the removals to the test.
    pub(in crate::play) fn let_roster_spread(&self) -> Result<()> {
        let mut patience = self.patience();
        let core_is_whole = || {
            let core = [self.members(Role::Archive), self.members(Role::Analyst)].concat();
            core.iter().map(|it| it.condition()).all(|it| it.is_live() && it.side.is_none())
        };
        let is_spreading = |marks: Marks| marks.roster_changed.is_some() && marks.roster_spread.is_none();
        while is_spreading(self.record.marks()) && core_is_whole() && patience.lasts(0) {
            // The watcher has done with a change that an archive missed, and does not see that archive return.
            self.note_if_spread();
            self.rest(TICK)?;
        }
        Ok(())
    }

    fn note_if_spread(&self) {
        let changed = self.record.marks().roster_changed;
        let all_are_live = || self.members(Role::Archive).iter().all(|it| it.condition().is_live());
        if all_are_live() && self.has_one_roster() && all_are_live() {
            self.record.roster_has_spread(changed);
        }
    }

    fn has_one_roster(&self) -> bool {
        let mut admins =
            self.workload.actions().filter_map(Action::admin).map(|name| self.machine(name).condition());
        if admins.any(|admin| admin.is_member() && !admin.is_live()) {
            return false;
        }
        let removals = self.record.removals.lock().len() as u64;
        let Some(all) = self.core_statuses() else { return false };
        all.iter().all(|it| it.roster.removed >= removals && it.roster.digest == all[0].roster.digest)
    }

    fn core_statuses(&self) -> Option<Vec<Status>> {
        side_by_side(&self.live_core(), |machine| machine.status()).into_iter().collect()
    }

    fn follow_up(&self, last_call: &LastCall) -> Result<RosterNews> {
        let marks = self.record.marks();
        let since = marks.roster_changed.max(marks.healed).unwrap_or_else(Instant::now);
        let converged = Some(since.elapsed());
        if self.record.removals.lock().is_empty() {
            return Ok(RosterNews { converged, ..RosterNews::default() });
        }
        thread::scope(|scope| {
            let informed = scope.spawn(|| self.informed_gateways());
            let rewrap = self.await_rewrap(last_call)?.map(|end| since..end);
            Ok(RosterNews { converged, rewrap, informed: joined(informed) })
        })
    }

    /// It may need a laptop that is shut, so it is not given up on before every fault is healed.
    fn await_rewrap(&self, last_call: &LastCall) -> Result<Option<Instant>> {
        let mut patience = self.patience();
        loop {
            let left = self.core_statuses().map(|all| all.iter().map(|it| it.access.to_rewrap).sum::<u64>());
            if left == Some(0) {
                return Ok(Some(Instant::now()));
            }
            if !last_call.given() {
                patience = self.patience();
            } else if !patience.lasts(left.unwrap_or(0)) {
                if !self.members(Role::Analyst).is_empty() {
                    self.findings
                        .broken(Promise::Converges, format!("the rewrap stopped with {left:?} left in all"));
                }
                return Ok(None);
            }
            self.rest(ROUND)?;
        }
    }

    fn informed_gateways(&self) -> Vec<(usize, Instant)> {
        let removals = self.record.removals.lock().len() as u64;
        let ask = |gateway: &&Machine| {
            gateway
                .status()
                .filter(|it| it.roster.removed >= removals)
                .map(|_| (gateway.name.number, Instant::now()))
        };
        at_most(ASKING_THREADS, &self.members(Role::Gateway), ask).into_iter().flatten().collect()
    }
}
