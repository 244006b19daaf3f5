//! Other machines' alarms, in couriers' files that this gateway has imported.
//!
//! A gateway is no follower, so it keeps those only until an archive has them. A welcome shows that, if its
//! visit was sent behind them.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::ConnId;
use crate::cx::Cx;
use crate::limits::CARRIED_REPORTS;
use crate::wire::{Alarm, Message, RelayedReport};

const FILE: &str = "alarms-to-pass-on";

#[derive(Default)]
pub(super) struct CarriedAlarms {
    waiting: Vec<(MachineId, Alarm)>,
    /// Where the first of them have been sent, when by the engine's counter, and how many.
    told: Option<(ConnId, u64, usize)>,
}

impl CarriedAlarms {
    pub fn load(cx: &mut Cx) -> Self {
        Self { waiting: cx.load_state(FILE), told: None }
    }

    pub fn add(&mut self, cx: &mut Cx, author: MachineId, alarm: Alarm) {
        let is_producer = cx.roster.member(author).is_some_and(|it| it.role != Role::Archive);
        let is_outdone = self.waiting.iter().any(|(by, ours)| *by == author && ours.rank() >= alarm.rank());
        if !is_producer || is_outdone || !alarm.is_signed_by(cx.roster.mesh(), author) {
            return;
        }
        self.waiting.retain(|(by, _)| *by != author);
        self.waiting.push((author, alarm));
        self.told = None;
        cx.save_state(FILE, &self.waiting);
    }

    /// Sends those that are due. If any await a welcome, gives the number after which its visit must have been made.
    pub fn tell(&mut self, cx: &mut Cx, conn: ConnId) -> Option<u64> {
        self.told.take_if(|(earlier, ..)| *earlier != conn);
        if self.told.is_none() && !self.waiting.is_empty() {
            let some = self.waiting.iter().take(CARRIED_REPORTS);
            let some = Vec::from_iter(some.map(|&(author, alarm)| RelayedReport::of_alarm(author, alarm)));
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

    #[test]
    fn of_one_machines_alarms_only_the_latest_is_passed_on() {
        let (mut kit, mut carried) = (Kit::new(GATEWAYS[0]), CarriedAlarms::default());
        for (signed_by, serial) in [(GATEWAYS[1], 1), (GATEWAYS[1], 3), (GATEWAYS[1], 2), (GATEWAYS[0], 4)] {
            carried.add(
                &mut kit.cx(),
                id(GATEWAYS[1]),
                Alarm::sign(&signer(signed_by), serial, Faults::default()),
            );
        }
        assert_eq!(Vec::from_iter(carried.waiting.iter().map(|(_, alarm)| alarm.serial)), [3]);
    }
}
