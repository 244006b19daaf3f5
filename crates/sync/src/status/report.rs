//! Gathering what a gateway reports of itself.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::wire::Report;
use crate::{Engine, Fault, Faults, LinkCosts};

impl Engine {
    /// Says what the link has cost, for the next report.
    pub fn set_link_costs(&mut self, costs: LinkCosts) {
        self.reporter.set_costs(costs);
    }

    /// Whether a gateway has reported a fault, and not yet its end.
    pub fn has_reported(&self, gateway: MachineId, fault: Fault) -> bool {
        self.reports.with_fault(fault).any(|id| id == gateway)
    }

    pub(crate) fn report_for_visit(&mut self) -> Option<Report> {
        let (faults, unreplicated) = (self.faults_to_report()?, self.publisher.unreplicated());
        self.reporter.report(self.now, faults, self.publisher.outbox()?, unreplicated)
    }

    /// An alert that begins or ends while a connection is open is told at once.
    pub(crate) fn tick_reporter(&mut self) {
        let Some((faults, outbox)) = self.faults_to_report().zip(self.publisher.outbox()) else { return };
        self.reporter.watch(self.now, outbox);
        if self.publisher.can_visit() && self.reporter.wants_visit(self.now, faults) {
            self.refresh_summary();
        }
    }

    fn faults_to_report(&self) -> Option<Faults> {
        (self.role == Role::Gateway).then(|| self.own_alerts().into_keys().collect())
    }
}
