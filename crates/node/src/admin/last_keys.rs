//! Finding out whether laptops that leave may be the last that can open some data.

use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;

use super::Admin;

impl Admin {
    /// The analysts among these, unless it is shown in time that the others can open all that they can.
    pub(super) async fn last_to_open(
        &self,
        roster: &Roster,
        leaving: &[MachineId],
        timeout: Duration,
    ) -> Vec<MachineId> {
        let analysts = Vec::from_iter(roster.analysts().map(|it| it.id).filter(|it| leaving.contains(it)));
        if analysts.is_empty() {
            return analysts;
        }
        match self.reader.if_laptop() {
            Ok(Some(reader)) if reader.opens_all_without(&analysts, timeout).await => Vec::new(),
            _ => analysts,
        }
    }
}
