use super::*;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, signer};

fn alarm(serial: u64, is_ailing: bool) -> Alarm {
    Alarm::sign(&signer(GATEWAYS[0]), serial, is_ailing.then_some(Fault::WatchGone).into_iter().collect())
}

fn report(serial: u64, is_ailing: bool) -> Option<Report> {
    Some(Report {
        alarm: Some(alarm(serial, is_ailing)),
        saved_ago_s: Some(60),
        spent_kb: 7,
        ..Report::default()
    })
}

fn relayed(alarm: Alarm) -> Vec<RelayedReport> {
    vec![RelayedReport::of_alarm(id(GATEWAYS[0]), alarm)]
}

/// A node with a connection to one archive, which follows it.
struct Node {
    kit: Kit,
    reports: Reports,
    archive: ConnId,
}

impl Node {
    fn new(name: &str) -> Self {
        let mut kit = Kit::new(name);
        Self { archive: kit.connect(ARCHIVES[4]), kit, reports: Reports::default() }
    }

    /// Gives the alarms that the visitor is shown.
    fn visit(&mut self, report: Option<Report>) -> Vec<Alarm> {
        let gateway = self.kit.connect(GATEWAYS[0]);
        self.reports.on_visit(&mut self.kit.cx(), gateway, report);
        self.sent(gateway).into_iter().filter_map(|it| it.alarm).collect()
    }

    fn sent(&mut self, conn: ConnId) -> Vec<RelayedReport> {
        let relayed = |message| if let Message::Reports(relayed) = message { relayed } else { Vec::new() };
        self.kit.sent(conn).into_iter().flat_map(relayed).collect()
    }

    /// What it sends the archive in the next ten seconds.
    fn news(&mut self) -> Vec<RelayedReport> {
        self.kit.advance(Duration::from_secs(10));
        self.reports.tick(&mut self.kit.cx(), |_| vec![self.archive]);
        self.sent(self.archive)
    }

    /// What it sends a new follower.
    fn all(&mut self) -> Vec<RelayedReport> {
        self.reports.share(&mut self.kit.cx(), self.archive);
        self.news()
    }

    fn hear(&mut self, relayed: Vec<RelayedReport>) {
        self.reports.on_relayed(&mut self.kit.cx(), self.archive, relayed);
    }

    fn restart(&mut self) {
        self.reports.save(&mut self.kit.cx());
        self.reports = Reports::default();
        self.reports.start(&mut self.kit.cx());
    }

    fn is_ailing(&self) -> bool {
        self.reports.with_fault(Fault::WatchGone, &self.kit.roster, &|_| Vec::new()).eq([id(GATEWAYS[0])])
    }

    fn report(&self) -> GatewayReport {
        let runs = |id| self.kit.store.runs(blindmesh_store::Shelf::Listed, id).to_vec();
        self.reports.of(id(GATEWAYS[0]), &self.kit.roster, &runs, self.kit.now).unwrap()
    }
}

#[test]
fn the_greatest_serial_stands_in_whatever_order_alarms_come() {
    let alarms = [alarm(1, true), alarm(2, false), alarm(3, true), alarm(4, false)];
    for count in 1..=alarms.len() {
        for first in 0..count {
            let mut analyst = Node::new(ADMIN);
            for turn in 0..count {
                analyst.hear(relayed(alarms[(first + turn) % count]));
            }
            assert_eq!(analyst.is_ailing(), count % 2 == 1, "{count} from {first}");
        }
    }
}

#[test]
fn nobody_but_its_gateway_can_raise_or_end_an_alert() {
    let mut archive = Node::new(ARCHIVES[0]);
    let forged = |faults| Alarm::sign(&signer(ARCHIVES[4]), 9, faults);
    archive.hear(relayed(forged(alarm(9, true).faults)));
    assert!(!archive.is_ailing());
    archive.visit(report(5, true));
    archive.hear(relayed(forged(Faults::default())));
    archive.hear(relayed(Alarm { serial: 9, ..alarm(4, false) }));
    archive.hear(vec![RelayedReport {
        unsigned_loss: None,
        gateway: id(GATEWAYS[0]),
        report: None,
        age_ms: Some(0),
        alarm: None,
    }]);
    assert!(archive.is_ailing());
}

#[test]
fn a_visitor_is_shown_the_alarm_that_stands_against_what_it_says() {
    let mut archive = Node::new(ARCHIVES[0]);
    assert_eq!(archive.visit(report(5, true)), []);
    assert_eq!(archive.visit(None), [alarm(5, true)]);
    assert_eq!(archive.visit(report(1, false)), [alarm(5, true)]);
    assert!(archive.is_ailing());
    assert_eq!((archive.visit(report(6, false)), archive.visit(None)), (vec![], vec![]));
    assert!(!archive.is_ailing());
}

#[test]
fn an_alert_that_a_partition_held_up_yields_to_its_cure_and_is_corrected_at_once() {
    let [mut cut_off, mut archive] = [ARCHIVES[0], ARCHIVES[1]].map(Node::new);
    cut_off.visit(report(1, true));
    let held_up = cut_off.news();
    archive.visit(report(2, false));
    // The cure is lost with its connection.
    archive.news();
    archive.hear(held_up);
    cut_off.hear(archive.news());
    assert_eq!((archive.is_ailing(), cut_off.is_ailing()), (false, false));
}

#[test]
fn a_cure_reaches_a_laptop_that_was_shut_through_any_archive_even_after_restarts() {
    let [mut visited, mut other, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    visited.visit(report(1, true));
    let alert = visited.news();
    [&mut other, &mut analyst].into_iter().for_each(|node| node.hear(alert.clone()));
    visited.visit(report(2, false));
    other.hear(visited.news());
    [&mut other, &mut analyst].into_iter().for_each(Node::restart);
    assert!(analyst.is_ailing());
    analyst.hear(other.all());
    analyst.hear(alert);
    assert!(!analyst.is_ailing());
}

#[test]
fn a_laptop_hands_over_a_carried_alarm_until_an_archive_has_it() {
    let [mut analyst, mut archive] = [ADMIN, ARCHIVES[0]].map(Node::new);
    analyst.reports.on_carried(&mut analyst.kit.cx(), id(GATEWAYS[0]), alarm(3, true));
    analyst.news();
    analyst.restart();
    let hand_over = |analyst: &mut Node| {
        analyst.reports.hand_over(&mut analyst.kit.cx(), analyst.archive);
        analyst.sent(analyst.archive)
    };
    archive.hear(hand_over(&mut analyst));
    assert!(archive.is_ailing());
    analyst.hear(archive.news());
    assert!(hand_over(&mut analyst).is_empty());
}

#[test]
fn a_silent_visit_keeps_the_figures_and_is_passed_on_once() {
    let [mut first, mut second, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    first.visit(report(1, false));
    analyst.hear(first.news());
    second.visit(None);
    analyst.hear(second.news());
    assert_eq!((analyst.report().spent, analyst.report().saved_ago_s), (7_000, Some(70)));
    assert!(second.news().is_empty());
}

#[test]
fn the_figures_of_the_youngest_visit_stand_and_only_archives_pass_them_on() {
    let mut archive = Node::new(ARCHIVES[0]);
    let visit = |spent_kb, age_ms| {
        let report = Some(Report { spent_kb, ..Report::default() });
        vec![RelayedReport { unsigned_loss: None, gateway: id(GATEWAYS[0]), report, age_ms, alarm: None }]
    };
    for (spent_kb, age_ms) in [(1, Some(9_000)), (2, Some(5_000)), (3, Some(7_000)), (4, None)] {
        archive.hear(visit(spent_kb, age_ms));
    }
    let laptop = archive.kit.connect(ADMIN);
    archive.reports.on_relayed(&mut archive.kit.cx(), laptop, visit(5, Some(0)));
    assert_eq!(archive.report().spent, 2_000);
}

#[test]
fn an_alarm_that_only_a_laptop_still_has_goes_back_to_an_archive_that_tells_of_a_visit_without_it() {
    let (mut laptop, mut wiped) = (Node::new(ADMIN), Node::new(ARCHIVES[0]));
    laptop.hear(relayed(alarm(1, true)));
    wiped.visit(None);
    laptop.hear(wiped.news());
    wiped.hear(laptop.sent(laptop.archive));
    assert_eq!(wiped.visit(None), [alarm(1, true)]);

    laptop.hear(wiped.news());
    assert!(laptop.sent(laptop.archive).is_empty());
}
