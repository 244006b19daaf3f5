//! The latest report of each gateway, as archives and analysts keep it.
//!
//! The archive that a gateway visits tells its followers, and the younger of two reports wins. Reports are
//! hearsay, for operators: no promise rests on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf, Store};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{Fault, Faults};
use crate::cx::Cx;
use crate::refusal::Handled;
use crate::wire::{Backlog, Message, RelayedReport, Report};
use crate::{ConnId, Now};

/// A visit that changes nothing is passed on no more often than this. That corrects a follower who missed one.
const REPEAT_AFTER: Duration = Duration::from_secs(300);
/// Figures are gathered for this long before they are passed on, and alerts before they are saved.
const GATHER_FOR: Duration = Duration::from_secs(2);
const PER_MESSAGE: usize = 1024;
const FAULTS_FILE: &str = "gateway-faults";
const DONE_FILE: &str = "gateways-done-before";

/// What a gateway last said of itself. Sizes are in bytes, to the nearest thousand above.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// How long ago it said so. Unknown if that was before this node started, and only the alerts were kept.
    pub ago_s: Option<u64>,
    /// The codes of its alerts.
    pub alerts: Vec<String>,
    /// How many objects it then had waiting, that this node does not list yet.
    pub waiting_objects: u64,
    /// About how large those are.
    pub waiting_bytes: u64,
    /// How long ago it last saved an object, as far as it has told.
    pub saved_ago_s: Option<u64>,
    /// What its link had cost that month.
    pub spent: u64,
    /// Its monthly budget.
    pub budget: Option<u64>,
    /// What compression had spared its link that month.
    pub spared: u64,
}

#[derive(Default)]
pub(crate) struct Reports {
    latest: BTreeMap<MachineId, Heard>,
    /// Those that we heard ourselves, and have yet to pass on.
    unrelayed: BTreeSet<MachineId>,
    next_relay: Now,
    /// When the alerts first differed from those in the file.
    unsaved_since: Option<Now>,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    report: Report,
    /// When we learned of it, and how old it was then. It may be older than this process.
    learned_at: Now,
    age_then: Option<Duration>,
    /// If the gateway told us itself, when we last passed it on.
    relayed_at: Option<Now>,
}

impl Heard {
    fn age(&self, now: Now) -> Option<Duration> {
        Some(self.age_then?.saturating_add(now.saturating_sub(self.learned_at)))
    }

    /// Whether the gateway has told us itself of other faults than this older report has. We may have taken that for
    /// no news, and so not passed it on.
    fn corrects(&self, older: &Report) -> bool {
        self.relayed_at.is_some() && self.report.faults != older.faults
    }

    fn saved_ago_s(&self, now: Now) -> Option<u64> {
        Some(self.age(now)?.as_secs().saturating_add(self.report.saved_ago_s?.into()))
    }
}

impl Reports {
    /// Takes up the alerts that stood at the last stop. Any report with an age replaces them.
    pub fn start(&mut self, cx: &Cx) {
        for (gateway, faults) in cx.load_state::<BTreeMap<MachineId, Faults>>(FAULTS_FILE) {
            self.latest.insert(
                gateway,
                Heard { report: Report { faults, ..Report::default() }, ..Heard::default() },
            );
        }
        for (gateway, position) in cx.load_state::<BTreeMap<MachineId, u64>>(DONE_FILE) {
            self.latest.entry(gateway).or_default().report.done_before = Some(position);
        }
    }

    /// A gateway has checked in with us.
    pub fn on_visit(&mut self, cx: &Cx, conn: ConnId, report: Option<Report>) {
        let gateway = cx.conns.get(conn).map(|open| open.peer).filter(|&peer| is_gateway(cx.roster, peer));
        let Some(gateway) = gateway else { return };
        let old = self.latest.get(&gateway).copied().unwrap_or_default();
        let unchanged = Report { faults: Faults::default(), backlog: None, saved_ago_s: None, ..old.report };
        let mut new = report.unwrap_or(unchanged);
        new.saved_ago_s = new.saved_ago_s.or_else(|| old.saved_ago_s(cx.now)?.try_into().ok());

        let is_urgent = new.faults != old.report.faults;
        let is_repeat = report.is_none() && !is_urgent && old.report.backlog.is_none();
        let mut relayed_at = old.relayed_at.filter(|&at| is_repeat && cx.now < at + REPEAT_AFTER);
        if relayed_at.is_none() {
            self.unrelayed.insert(gateway);
            relayed_at = Some(cx.now);
        }
        if is_urgent {
            self.next_relay = cx.now;
        }
        self.keep(
            gateway,
            Heard { report: new, learned_at: cx.now, age_then: Some(Duration::ZERO), relayed_at },
        );
    }

    pub fn on_relayed(&mut self, cx: &Cx, relayed: Vec<RelayedReport>) -> Handled {
        for RelayedReport { gateway, report, age_ms } in relayed {
            let age_then = age_ms.map(Duration::from_millis);
            let is_younger =
                |old: &Heard| age_then.unwrap_or(Duration::MAX) < old.age(cx.now).unwrap_or(Duration::MAX);
            if is_gateway(cx.roster, gateway) && self.latest.get(&gateway).is_none_or(is_younger) {
                self.keep(gateway, Heard { report, learned_at: cx.now, age_then, relayed_at: None });
            } else if self.latest.get(&gateway).is_some_and(|ours| ours.corrects(&report)) {
                self.unrelayed.insert(gateway);
            }
        }
        Ok(())
    }

    pub fn tick(&mut self, cx: &mut Cx, followers: &[ConnId]) {
        if !self.unrelayed.is_empty() && cx.now >= self.next_relay {
            self.next_relay = cx.now + GATHER_FOR;
            let unrelayed = std::mem::take(&mut self.unrelayed);
            self.send(cx, followers, |gateway, _| unrelayed.contains(&gateway));
        }
        if self.unsaved_since.is_some_and(|since| cx.now >= since + GATHER_FOR) {
            self.save(cx);
        }
    }

    /// Tells a new follower what we heard ourselves, and all alerts and losses, in case their archive is now dark.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        self.send(cx, &[conn], |_, heard| {
            heard.relayed_at.is_some()
                || !heard.report.faults.is_empty()
                || heard.report.done_before.is_some()
        });
    }

    pub fn save(&mut self, cx: &mut Cx) {
        if self.unsaved_since.take().is_some() {
            let faults = self.latest.iter().map(|(&gateway, heard)| (gateway, heard.report.faults));
            let standing: BTreeMap<_, _> = faults.filter(|(_, faults)| !faults.is_empty()).collect();
            cx.save_state(FAULTS_FILE, &standing);
            let done = self.latest.iter().filter_map(|(&id, heard)| Some((id, heard.report.done_before?)));
            cx.save_state(DONE_FILE, &BTreeMap::from_iter(done));
        }
    }

    /// The gateways that have reported a fault, and not yet its end.
    pub fn with_fault(&self, fault: Fault) -> impl Iterator<Item = MachineId> {
        let reported = self.latest.iter().filter(move |(_, heard)| heard.report.faults.contains(fault));
        reported.map(|(&gateway, _)| gateway)
    }

    /// The position before which a gateway that has lost objects has nothing left to send. Unlike the absence of a
    /// backlog, that stays true however old the report is.
    pub fn done_before(&self, gateway: MachineId) -> Option<u64> {
        self.latest.get(&gateway)?.report.done_before
    }

    pub fn of(&self, gateway: MachineId, store: &Store, now: Now) -> Option<GatewayReport> {
        let heard = self.latest.get(&gateway)?;
        let Report { faults, spent_kb, spared_kb, backlog, budget_kb, .. } = heard.report;
        let listed = store.runs(Shelf::Listed, gateway);
        let (waiting_objects, waiting_bytes) = backlog.map_or((0, 0), |backlog| unlisted(backlog, listed));
        Some(GatewayReport {
            ago_s: heard.age(now).map(|age| age.as_secs()),
            alerts: faults.iter().map(|fault| fault.code().to_owned()).collect(),
            waiting_objects,
            waiting_bytes,
            saved_ago_s: heard.saved_ago_s(now),
            spent: bytes(spent_kb),
            budget: budget_kb.map(bytes),
            spared: bytes(spared_kb),
        })
    }

    fn keep(&mut self, gateway: MachineId, heard: Heard) {
        let old = self.latest.insert(gateway, heard).unwrap_or_default();
        if (old.report.faults, old.report.done_before) != (heard.report.faults, heard.report.done_before) {
            self.unsaved_since.get_or_insert(heard.learned_at);
        }
    }

    fn send(&self, cx: &mut Cx, conns: &[ConnId], is_wanted: impl Fn(MachineId, &Heard) -> bool) {
        let relayed = |(&gateway, heard): (&MachineId, &Heard)| {
            let age_ms = heard.age(cx.now).and_then(|age| age.as_millis().try_into().ok());
            is_wanted(gateway, heard).then_some(RelayedReport { gateway, report: heard.report, age_ms })
        };
        let relayed: Vec<_> = self.latest.iter().filter_map(relayed).collect();
        relayed.chunks(PER_MESSAGE).for_each(|some| cx.send_all(conns, &Message::Reports(some.to_vec())));
    }
}

fn is_gateway(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|member| member.role == Role::Gateway)
}

/// How many of a backlog's objects lie outside the `listed` runs, and their share of its bytes.
fn unlisted(backlog: Backlog, listed: &[Run]) -> (u64, u64) {
    let listed: RangeSet<_> = listed.iter().map(Run::positions).collect();
    let objects: u64 = listed.gaps(&backlog.positions()).map(|gap| gap.end - gap.start).sum();
    let size_kb = (u64::from(backlog.size_kb) * objects).div_ceil(backlog.objects.max(1).into());
    (objects, size_kb * 1_000)
}

fn bytes(kb: u32) -> u64 {
    u64::from(kb) * 1_000
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id};

    fn ailing() -> Report {
        Report { faults: Faults::from_iter([Fault::WatchGone]), saved_ago_s: Some(60), ..Report::default() }
    }

    fn is_ailing(reports: &Reports) -> bool {
        reports.with_fault(Fault::WatchGone).eq([id(GATEWAYS[0])])
    }

    #[test]
    fn a_silent_visit_ends_the_alerts_keeps_the_figures_and_is_passed_on_once() {
        let (mut kit, mut reports) = (Kit::new(ARCHIVES[0]), Reports::default());
        let (gateway, follower) = (kit.connect(GATEWAYS[0]), kit.connect(ADMIN));
        for (report, passed_on) in [(Some(ailing()), 1), (None, 1), (None, 0)] {
            reports.on_visit(&kit.cx(), gateway, report);
            reports.tick(&mut kit.cx(), &[follower]);
            assert_eq!((is_ailing(&reports), kit.sent(follower).len()), (report.is_some(), passed_on));
            kit.advance(Duration::from_secs(10));
        }
        assert_eq!(reports.of(id(GATEWAYS[0]), &kit.store, kit.now).unwrap().saved_ago_s, Some(90));
    }

    #[test]
    fn an_alert_that_was_cured_before_we_heard_of_it_is_corrected_at_once() {
        let (mut kit, mut reports) = (Kit::new(ARCHIVES[0]), Reports::default());
        let (gateway, follower) = (kit.connect(GATEWAYS[0]), kit.connect(ARCHIVES[1]));
        reports.on_visit(&kit.cx(), gateway, None);
        reports.tick(&mut kit.cx(), &[follower]);
        assert_eq!(kit.sent(follower).len(), 1);

        // Meanwhile it told an archive beyond a partition of a fault.
        kit.advance(Duration::from_secs(10));
        reports.on_visit(&kit.cx(), gateway, None);
        for (report, corrections) in [(Report::default(), 0), (ailing(), 1)] {
            let late = RelayedReport { gateway: id(GATEWAYS[0]), report, age_ms: Some(5_000) };
            reports.on_relayed(&kit.cx(), vec![late]).unwrap();
            reports.tick(&mut kit.cx(), &[follower]);
            assert_eq!((is_ailing(&reports), kit.sent(follower).len()), (false, corrections));
        }
    }

    #[test]
    fn a_report_with_no_backlog_gives_up_no_position() {
        let (mut kit, mut reports) = (Kit::new(ARCHIVES[0]), Reports::default());
        let gateway = kit.connect(GATEWAYS[0]);
        let after_a_loss = Report { done_before: Some(7), ..Report::default() };
        for (report, done_before) in [(None, None), (Some(after_a_loss), Some(7)), (None, Some(7))] {
            reports.on_visit(&kit.cx(), gateway, report);
            assert_eq!(reports.done_before(id(GATEWAYS[0])), done_before);
        }
    }

    #[test]
    fn an_alert_outlives_a_restart_and_yields_only_to_a_report_that_may_be_younger() {
        let (mut kit, mut reports) = (Kit::new(ADMIN), Reports::default());
        let relayed = |report, age_ms| vec![RelayedReport { gateway: id(GATEWAYS[0]), report, age_ms }];
        reports.on_relayed(&kit.cx(), relayed(ailing(), Some(5))).unwrap();
        reports.on_relayed(&kit.cx(), relayed(Report::default(), Some(6))).unwrap();
        reports.save(&mut kit.cx());

        let mut reports = Reports::default();
        reports.start(&kit.cx());
        assert!(is_ailing(&reports));
        reports.on_relayed(&kit.cx(), relayed(Report::default(), Some(u64::MAX))).unwrap();
        reports.on_relayed(&kit.cx(), relayed(ailing(), None)).unwrap();
        assert!(!is_ailing(&reports));
    }
}
