//! Gathering what a gateway reports of itself.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::cx::cx;
use crate::{Engine, Fault, LinkCosts};

impl Engine {
    /// Says what the link has cost, for the next report.
    pub fn set_link_costs(&mut self, costs: LinkCosts) {
        self.publisher.set_link_costs(costs);
    }

    /// Whether a gateway has reported a fault, and not yet its end.
    pub fn has_reported(&self, gateway: MachineId, fault: Fault) -> bool {
        self.reports.with_fault(fault).any(|id| id == gateway)
    }

    pub(crate) fn tick_reporter(&mut self) {
        if self.role == Role::Gateway {
            let faults = self.own_alerts().into_keys().collect();
            self.publisher.on_faults(cx!(self), faults);
        }
    }
}
