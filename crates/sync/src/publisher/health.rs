//! What a producer says of itself at a visit, and in a courier's file.

use blindmesh_seal::{MachineId, PerPriority, Priority};

use super::Publisher;
use crate::cx::Cx;
use crate::wire::{Alarm, RelayedReport, Report};
use crate::{ConnId, Fault, Faults};

impl Publisher {
    pub fn alarm_for_courier(&mut self, cx: &mut Cx, faults: Faults) -> Alarm {
        self.alarm.for_courier(cx, faults)
    }

    /// An archive has what this machine once signed of its alerts. If that is outdated, another visit puts it right.
    pub fn on_reports(&mut self, cx: &mut Cx, conn: ConnId, reports: &[RelayedReport]) {
        let faults = self.faults.unwrap_or_default();
        if let Some(standing) = own_among(cx, reports).filter(|it| it.faults != faults) {
            if self.alarm.adopt_clone(cx, standing) {
                self.faults = Some(faults.iter().chain([Fault::Cloned]).collect());
            } else {
                self.alarm.on_shown(cx, conn, standing);
            }
            self.stir(cx);
        }
    }

    /// The same, from a courier's file. The next file that this machine writes outdoes it.
    pub fn on_carried_alarms(&mut self, cx: &mut Cx, reports: &[RelayedReport]) {
        if let Some(standing) = own_among(cx, reports) {
            self.alarm.on_carried(cx, standing);
        }
    }

    /// Keeps another machine's alarm for the next archive that this gateway visits.
    pub fn carry_alarm(&mut self, cx: &mut Cx, author: MachineId, alarm: Alarm) {
        self.carried_alarms.add(cx, author, alarm);
        self.tell_carried_alarms(cx);
        self.stir(cx);
    }

    /// Takes the short hash of a gateway's new description, and the connection on which that is being sent whole, if any.
    pub fn set_description(&mut self, short_hash: u32, told_on: Option<ConnId>) {
        self.description = Some((short_hash, told_on));
    }

    /// The session's connection and that hash, unless its archive has been told. From now on it is taken to have been.
    pub fn take_untold_description(&mut self) -> Option<(ConnId, u32)> {
        let (conn, (short_hash, told_on)) = (self.session.as_ref()?.conn(), self.description.as_mut()?);
        (told_on.replace(conn) != Some(conn)).then_some((conn, *short_hash))
    }

    /// The session's connection, and whether it has shown a fresh roster.
    pub fn session_state(&self) -> Option<(ConnId, bool)> {
        self.session.as_ref().map(|session| (session.conn(), session.has_shown_fresh_roster()))
    }

    /// Has the session's archive visited after this point of the engine's counter.
    pub fn visit_after(&mut self, cx: &mut Cx, number: u64) {
        self.visit_unless_since(cx, number);
    }

    pub(super) fn tell_carried_alarms(&mut self, cx: &mut Cx) -> Option<u64> {
        self.carried_alarms.tell(cx, self.session.as_ref()?.conn())
    }

    pub(super) fn report(&mut self, cx: &mut Cx) -> Option<Report> {
        let faults = self.faults.unwrap_or_default();
        let alarm = self.alarm.for_visit(cx, faults);
        self.has_told_alarm = alarm.is_some();
        if self.faults.is_none() && alarm.is_none() {
            return None;
        }
        self.flights.take_up_new_logs();
        let waiting_from = PerPriority::from_fn(|log| self.waiting_from(log));
        self.reporter.report(cx.now, faults, self.flights.outboxes(), waiting_from, alarm)
    }

    /// Whether a gateway has heard of another disk since its last visit. Only the next is shown all that there is of it.
    pub(super) fn is_era_untold(&self) -> bool {
        self.visited_in.is_some_and(|tag| tag != self.flights.lineage().era().id.tag)
            && self.session.is_some()
    }

    /// Whether a visit with its alarm is owed, or has yet to be welcomed.
    pub(super) fn owes_alarm(&self) -> bool {
        let is_visiting = self.session.as_ref().is_some_and(|session| session.is_visiting_since(0));
        self.alarm.is_asked_for() || is_visiting && self.has_told_alarm
    }

    /// The same. `since` is when that was first so. Any later visit will do, or a liar could go on asking for another.
    pub fn is_alarm_unheard(&self, cx: &mut Cx, since: &mut Option<u64>) -> bool {
        self.owes_alarm() && self.welcomed < *since.get_or_insert_with(|| cx.next_number())
    }

    /// What is known to be lost is not waiting, even before the cutter has come to it.
    fn waiting_from(&self, log: Priority) -> Option<u64> {
        let is_waiting = self.flights.unreplicated(log) > 0
            && self.flights.logs().any(|it| it == log)
            && self.outboxes().get(log)?.pending() > 0;
        is_waiting.then(|| self.flights.outbox(log).cursor().position)
    }
}

fn own_among(cx: &Cx, reports: &[RelayedReport]) -> Option<Alarm> {
    reports.iter().filter(|it| it.gateway == cx.me()).find_map(|it| it.alarm)
}
