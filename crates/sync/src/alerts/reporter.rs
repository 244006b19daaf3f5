//! A gateway's side of its reports: what to tell, and when.
//!
//! A visit with no report means that nothing is wrong, nothing waits, and the figures are as they were.
//! So a gateway with nothing to say spends no bytes on saying it.

use std::time::Duration;

use blindmesh_seal::{PerPriority, Priority};
use blindmesh_store::{Outbox, Outboxes};

use super::Faults;
use crate::Now;
use crate::wire::{Alarm, Backlog, Report};

/// An alert that comes and goes causes a visit no more often than this, for each costs radio bytes.
const UNASKED_VISIT_EVERY: Duration = Duration::from_secs(600);
/// That many may come close together: a fault, its cure, and one more of each.
const UNASKED_VISITS_AT_ONCE: u32 = 4;
/// Spending is worth a report of its own once it has changed by this much.
const NOTABLE_SPENDING_KB: u32 = 1_000;

/// What a node's link has cost this month, in bytes. The engine cannot measure it.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCosts {
    /// Both ways.
    pub spent: u64,
    /// The most that may be spent.
    pub budget: Option<u64>,
    /// How much smaller compression made what was saved.
    pub spared: u64,
    /// How much more the logs that spare the budget may send.
    pub bulky_room: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Reporter {
    costs: LinkCosts,
    /// The sum of the outboxes' ends when that was last seen to grow, and when that was.
    last_save: Option<(u64, Now)>,
    has_saved_since_report: bool,
    /// Whether an order has changed the budget since the last report. `None` until the first costs are known.
    has_new_budget: Option<bool>,
    /// The alerts that stood at the last visit.
    told: Option<Faults>,
    /// What the last report said had been spent.
    told_kb: u32,
    /// When the visits that were made unasked will have been paid for.
    quiet_at: Now,
}

impl Reporter {
    pub fn set_costs(&mut self, costs: LinkCosts) {
        self.has_new_budget =
            Some(self.has_new_budget.is_some_and(|had| had || costs.budget != self.costs.budget));
        self.costs = costs;
    }

    /// Looks for new saves. A backlog from before the start counts as saved at the start.
    pub fn watch(&mut self, now: Now, outboxes: &Outboxes) {
        let end = outboxes.total(Outbox::end);
        if self.last_save.map_or(outboxes.total(Outbox::pending) > 0, |(last, _)| last != end) {
            (self.last_save, self.has_saved_since_report) = (Some((end, now)), true);
        }
    }

    /// Whether an alert that was told has since ended.
    pub fn has_untold_cure(&self, faults: Faults) -> bool {
        self.told.is_some_and(|told| told.iter().any(|fault| !faults.contains(fault)))
    }

    /// Whether the alerts have changed since the last visit, and another is to be made now. A cure is always told.
    /// A new alert waits until that visit too can be afforded.
    pub fn wants_visit(&mut self, now: Now, faults: Faults) -> bool {
        let is_affordable = self.quiet_at <= now + UNASKED_VISIT_EVERY * (UNASKED_VISITS_AT_ONCE - 2);
        let has_changed = self.told.is_some_and(|told| told != faults);
        let is_wanted = self.has_untold_cure(faults) || is_affordable && has_changed;
        if is_wanted {
            self.quiet_at = self.quiet_at.max(now) + UNASKED_VISIT_EVERY;
        }
        is_wanted
    }

    /// The report for a visit, unless there is nothing to say. For each log in which objects are waiting,
    /// `waiting_from` has the position at which its outbox begins.
    pub fn report(
        &mut self,
        now: Now,
        faults: Faults,
        outboxes: &Outboxes,
        waiting_from: PerPriority<Option<u64>>,
        alarm: Option<Alarm>,
    ) -> Option<Report> {
        self.watch(now, outboxes);
        let report = Report { alarm, ..self.figures(now, outboxes, waiting_from) };
        let is_news =
            self.has_saved_since_report || report.spent_kb.abs_diff(self.told_kb) >= NOTABLE_SPENDING_KB;
        (self.has_saved_since_report, self.told) = (false, Some(faults));
        let has_new_budget = self.has_new_budget.as_mut().is_some_and(std::mem::take);
        let is_due = is_news || has_new_budget || alarm.is_some() || report.backlogs().next().is_some();
        if is_due {
            self.told_kb = report.spent_kb;
        }
        is_due.then_some(report)
    }

    fn figures(&self, now: Now, outboxes: &Outboxes, waiting_from: PerPriority<Option<u64>>) -> Report {
        let backlog = |log: Priority| {
            waiting_from[log].zip(outboxes.get(log)).map(|(first, outbox)| Backlog {
                first,
                is_forked: None,
                objects: saturated(outbox.end() - outbox.cursor().position),
                size_kb: kb(outbox.pending_bytes()),
            })
        };
        Report {
            saved_ago_s: self.last_save.map(|(_, at)| saturated(now.saturating_sub(at).as_secs())),
            spent_kb: kb(self.costs.spent),
            spared_kb: kb(self.costs.spared),
            backlog: backlog(Priority::Normal),
            low: backlog(Priority::Low),
            held_back: backlog(Priority::HeldBack),
            high: backlog(Priority::High),
            budget_kb: self.costs.budget.map(kb),
            alarm: None,
        }
    }
}

fn kb(bytes: u64) -> u32 {
    saturated(bytes.div_ceil(1_000))
}

fn saturated(number: u64) -> u32 {
    number.try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use blindmesh_seal::{MeshId, SeededEntropy};
    use blindmesh_store::MemDisk;

    use super::*;
    use crate::Fault;

    fn empty_outbox() -> Outboxes {
        let mesh = MeshId::from_bytes([1; 32]);
        Outboxes::open(Arc::new(MemDisk::new()), mesh, &mut SeededEntropy::new([1; 32])).unwrap()
    }

    #[test]
    fn an_alarm_is_told_and_good_health_is_not_but_what_was_spent_before_a_start_is_told_once() {
        let (mut reporter, outbox) = (Reporter::default(), empty_outbox());
        let (well, ill) = (Faults::default(), Faults::from_iter([Fault::WatchGone]));
        let alarm = Some(Alarm::sign(&crate::kit::signer(crate::kit::GATEWAYS[0]), 1, ill));
        let told = [(well, None), (ill, alarm), (ill, alarm), (well, None)].map(|(faults, alarm)| {
            reporter.report(Now::ZERO, faults, &outbox, PerPriority::default(), alarm)
        });
        assert_eq!(
            told.map(|report| report.map(|report| report.alarm)),
            [None, Some(alarm), Some(alarm), None]
        );
        assert!(!reporter.wants_visit(Now::ZERO, well));

        let mut restarted = Reporter::default();
        restarted.set_costs(LinkCosts { spent: 11_000_000, ..LinkCosts::default() });
        let spent = [(); 2].map(|()| {
            restarted.report(Now::ZERO, well, &outbox, PerPriority::default(), None).map(|it| it.spent_kb)
        });
        assert_eq!(spent, [Some(11_000), None]);
    }

    #[test]
    fn an_alert_that_flaps_causes_few_visits_and_is_never_left_standing() {
        let (mut reporter, outbox) = (Reporter::default(), empty_outbox());
        reporter.report(Now::ZERO, Faults::default(), &outbox, PerPriority::default(), None);
        let mut visits = 0;
        for second in 0..3_600 {
            let (now, faults) = (Now::from_secs(second), (second % 2 == 0).then_some(Fault::WatchGone));
            if reporter.wants_visit(now, faults.into_iter().collect()) {
                reporter.report(now, faults.into_iter().collect(), &outbox, PerPriority::default(), None);
                visits += 1;
            }
            assert!(!reporter.has_untold_cure(faults.into_iter().collect()));
        }
        assert_eq!(visits, UNASKED_VISITS_AT_ONCE + 4);
    }
}
