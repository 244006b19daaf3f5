//! What other machines have signed of their holes and alerts, in couriers' files that this gateway has imported.
//!
//! A gateway is no follower, so it keeps those reports only until an archive has them. A welcome shows that, if its
//! visit was sent behind them.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::ConnId;
use crate::cx::Cx;
use crate::limits::CARRIED_REPORTS;
use crate::wire::{Message, RelayedReport, Report};

const FILE: &str = "carried-reports";
/// More than one for each gateway of a large mesh.
const MOST: usize = 1024;

#[derive(Default)]
pub(super) struct CarriedReports {
    waiting: Vec<(MachineId, Report)>,
    /// Where the first of them have been sent, when by the engine's counter, and how many.
    told: Option<(ConnId, u64, usize)>,
}

impl CarriedReports {
    pub fn load(cx: &mut Cx) -> Self {
        Self { waiting: cx.load_state(FILE), told: None }
    }

    pub fn add(&mut self, cx: &mut Cx, author: MachineId, report: Report) {
        let report = report.checked(cx.roster.mesh(), author);
        let is_same = |(by, it): &(MachineId, Report)| (*by, it.signature) == (author, report.signature);
        // The signature leaves out the alarm, and only a later one can end an alert, or raise it again.
        let serial =
            |it: &Report| it.alarm.filter(|it| it.is_signed_by(cx.roster.mesh(), author)).map(|it| it.serial);
        if let Some(place) = self.waiting.iter().position(|it| is_same(it) && serial(&it.1) < serial(&report))
        {
            self.waiting.remove(place);
            self.told = None;
        }
        let is_news = !self.waiting.iter().any(is_same);
        // One that tells of no holes may end an alert.
        let counts =
            report.signature.is_some() && cx.roster.member(author).is_some_and(|it| it.role != Role::Archive);
        if counts && is_news && self.waiting.len() < MOST {
            self.waiting.push((author, report));
            cx.save_state(FILE, &self.waiting);
        }
    }

    /// Sends those that are due. If any await a welcome, gives the number after which its visit must have been made.
    pub fn tell(&mut self, cx: &mut Cx, conn: ConnId) -> Option<u64> {
        self.told.take_if(|(earlier, ..)| *earlier != conn);
        if self.told.is_none() && !self.waiting.is_empty() {
            let some = self.waiting.iter().take(CARRIED_REPORTS);
            let some = Vec::from_iter(some.map(|&(author, report)| RelayedReport::carried(author, report)));
            self.told = Some((conn, cx.next_number(), some.len()));
            cx.send(conn, &Message::Reports(some));
        }
        self.told.map(|(_, number, _)| number)
    }

    pub fn on_welcome(&mut self, cx: &mut Cx, conn: ConnId, visit: u64) {
        if let Some((.., count)) = self.told.take_if(|(on, number, _)| *on == conn && *number < visit) {
            self.waiting.drain(..count);
            cx.save_state(FILE, &self.waiting);
        }
        self.tell(cx, conn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Faults;
    use crate::kit::{GATEWAYS, Kit, id, signer};
    use crate::wire::Alarm;

    #[test]
    fn of_two_reports_that_say_the_same_the_one_with_the_later_alarm_is_passed_on() {
        let (mut kit, mut carried) = (Kit::new(GATEWAYS[0]), CarriedReports::default());
        let author = signer(GATEWAYS[1]);
        for serial in [1, 3, 2] {
            let alarm = Some(Alarm::sign(&author, serial, Faults::default()));
            carried.add(
                &mut kit.cx(),
                id(GATEWAYS[1]),
                Report { alarm, ..Report::default() }.signed(&author),
            );
        }
        let serials = carried.waiting.iter().map(|(_, report)| report.alarm.map(|it| it.serial));
        assert_eq!(Vec::from_iter(serials), [Some(3)]);
    }
}
