use blindmesh_roster::Trust;

use super::*;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, signer};

fn ailing() -> Report {
    let faults = Faults::from_iter([Fault::WatchGone]);
    Report { faults, saved_ago_s: Some(60), spent_kb: 7, ..Report::default() }
}

/// A node with one follower.
struct Node {
    kit: Kit,
    reports: Reports,
    follower: ConnId,
}

impl Node {
    fn new(name: &str) -> Self {
        let mut kit = Kit::new(name);
        Self { follower: kit.connect(ARCHIVES[4]), kit, reports: Reports::default() }
    }

    fn with_clock(mut self, clock: fn() -> Option<u32>) -> Self {
        self.kit.config.clock = clock;
        self
    }

    fn visit(&mut self, report: Option<Report>) {
        let gateway = self.kit.connect(GATEWAYS[0]);
        self.reports.on_visit(&mut self.kit.cx(), gateway, report);
    }

    /// What it sends its follower in the next ten seconds.
    fn news(&mut self) -> Vec<RelayedReport> {
        self.kit.advance(Duration::from_secs(10));
        self.reports.tick(&mut self.kit.cx(), |_| vec![self.follower]);
        let relayed = |message| if let Message::Reports(relayed) = message { relayed } else { Vec::new() };
        self.kit.sent(self.follower).into_iter().flat_map(relayed).collect()
    }

    /// What it sends a new follower.
    fn all(&mut self) -> Vec<RelayedReport> {
        self.reports.share(&mut self.kit.cx(), self.follower);
        self.news()
    }

    fn hear(&mut self, relayed: Vec<RelayedReport>) {
        self.reports.on_relayed(&mut self.kit.cx(), id(ARCHIVES[4]), relayed);
    }

    fn restart(&mut self) {
        self.reports.save(&mut self.kit.cx());
        self.reports = Reports::default();
        self.reports.start(&mut self.kit.cx());
    }

    fn is_ailing(&self) -> bool {
        self.reports.with_fault(Fault::WatchGone).eq([id(GATEWAYS[0])])
    }

    fn report(&self) -> GatewayReport {
        let listed = self.kit.store.runs(blindmesh_store::Shelf::Listed, id(GATEWAYS[0])).iter();
        self.reports.of(id(GATEWAYS[0]), &listed.map(|run| run.positions()).collect(), self.kit.now).unwrap()
    }
}

#[test]
fn a_silent_visit_ends_the_alerts_keeps_the_figures_and_is_passed_on_once() {
    let mut archive = Node::new(ARCHIVES[0]);
    for report in [Some(ailing()), None, None] {
        archive.visit(report);
        assert_eq!((archive.is_ailing(), archive.news().is_empty()), (report.is_some(), false));
    }
    assert_eq!((archive.report().saved_ago_s, archive.news().len()), (Some(90), 0));
}

#[test]
fn an_archive_that_never_heard_a_gateways_figures_does_not_blank_them() {
    let [mut first, mut second, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    first.visit(Some(ailing()));
    analyst.hear(first.news());
    second = second.with_clock(|| Some(10));
    second.visit(None);
    analyst.hear(second.news());
    assert_eq!((analyst.is_ailing(), analyst.report().spent), (false, 7_000));
}

#[test]
fn an_alert_that_a_partition_held_up_yields_to_its_cure_and_is_corrected_at_once() {
    let mut cut_off = Node::new(ARCHIVES[0]).with_clock(|| Some(100));
    let mut archive = Node::new(ARCHIVES[1]).with_clock(|| Some(105));
    cut_off.visit(Some(ailing()));
    let held_up = cut_off.news();
    archive.visit(None);
    // The cure is lost with its connection. The alert then arrives, and looks the younger.
    (0..3).for_each(|_| drop(archive.news()));
    archive.hear(held_up);
    cut_off.hear(archive.news());
    assert_eq!((archive.is_ailing(), cut_off.is_ailing()), (false, false));
}

#[test]
fn of_two_visits_to_two_archives_within_one_second_the_later_wins() {
    const SECOND_NS: u64 = (START_OF_2020 + 100) * 1_000_000_000;
    for (earlier, later) in [(None, Some(ailing())), (Some(ailing()), None)] {
        let [mut first, mut second] =
            [ARCHIVES[0], ARCHIVES[1]].map(|it| Node::new(it).with_clock(|| Some(100)));
        first.kit.config.clock_ns = || Some(SECOND_NS + 200_000_000);
        second.kit.config.clock_ns = || Some(SECOND_NS + 300_000_000);
        (0..2).for_each(|_| first.visit(earlier));
        second.visit(later);
        let (of_first, of_second) = (first.news(), second.news());
        first.hear(of_second);
        second.hear(of_first);
        assert_eq!([first.is_ailing(), second.is_ailing()], [later.is_some(); 2]);
    }
}

#[test]
fn a_cure_reaches_a_laptop_that_was_shut_through_any_archive_even_after_restarts() {
    let [mut visited, mut other, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    visited.visit(Some(ailing()));
    let alert = visited.news();
    [&mut other, &mut analyst].into_iter().for_each(|node| node.hear(alert.clone()));
    visited.visit(None);
    other.hear(visited.news());
    [&mut other, &mut analyst].into_iter().for_each(Node::restart);
    assert!(analyst.is_ailing());
    analyst.hear(other.all());
    analyst.hear(alert);
    assert!(!analyst.is_ailing());
}

#[test]
fn neither_a_fast_clock_nor_a_liar_can_make_an_alert_outlast_its_cure() {
    let mut fast = Node::new(ARCHIVES[0]).with_clock(|| Some(u32::MAX));
    fast.visit(Some(ailing()));
    let alert = fast.news()[0];
    for stamp_ms in [alert.stamp_ms, u64::MAX] {
        let mut archive = Node::new(ARCHIVES[1]).with_clock(|| Some(100));
        archive.hear(vec![RelayedReport { stamp_ms, ..alert }]);
        archive.visit(None);
        assert!(!archive.is_ailing());
    }
}

#[test]
fn a_report_with_no_backlog_gives_up_no_position() {
    let mut archive = Node::new(ARCHIVES[0]);
    let after_a_loss = Report { done_before: Some(7), ..Report::default() };
    for (report, done_before) in [(None, None), (Some(after_a_loss), Some(7)), (None, Some(7))] {
        archive.visit(report);
        archive.restart();
        assert_eq!(archive.reports.done_before(id(GATEWAYS[0])), done_before);
    }
}

/// A lie that no honest stamp will ever pass, unless it runs on from this one.
fn lie(report: Report) -> Vec<RelayedReport> {
    let (gateway, report) = (id(GATEWAYS[0]), Some(report));
    vec![RelayedReport {
        gateway,
        report,
        age_ms: Some(0),
        stamp_ms: CLOCK_LIMIT_MS,
        heard_by: None,
        signature: None,
        lost: None,
        alarm: None,
    }]
}

fn after_a_loss() -> Report {
    Report { done_before: Some(7), ..Report::default() }
}

#[test]
fn what_a_liar_told_only_a_laptop_ends_at_the_first_report_after_its_removal() {
    for (untrue, truth) in [(after_a_loss(), Report::default()), (Report::default(), after_a_loss())] {
        for is_running in [true, false] {
            let mut analyst = Node::new(ADMIN).with_clock(|| Some(100));
            let mut archive = Node::new(ARCHIVES[0]).with_clock(|| Some(200));
            analyst.hear(lie(untrue));
            if is_running {
                analyst.reports.on_roster_changed(&analyst.kit.cx());
            } else {
                analyst.restart();
            }
            archive.visit(Some(truth));
            analyst.hear(archive.news());
            assert_eq!(analyst.reports.done_before(id(GATEWAYS[0])), truth.done_before);
        }
    }
}

#[test]
fn what_a_liar_told_only_one_archive_hides_no_loss_that_is_reported_again() {
    let [mut visited, mut misled] =
        [ARCHIVES[0], ARCHIVES[1]].map(|it| Node::new(it).with_clock(|| Some(100)));
    misled.hear(lie(Report::default()));
    for _ in 0..2 {
        visited.visit(Some(after_a_loss()));
        misled.hear(visited.news());
        visited.hear(misled.news());
    }
    assert_eq!(misled.reports.done_before(id(GATEWAYS[0])), Some(7));
    misled.hear(visited.news());
    assert_eq!((visited.news().len(), misled.news().len()), (0, 0));
}

fn remove(node: &mut Node, archive: &str) {
    let trust = Trust { machine: id(archive), tips: [].into() };
    node.kit.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
    node.reports.on_roster_changed(&node.kit.cx());
}

#[test]
fn trouble_that_an_archive_made_up_ends_with_its_removal_whether_or_not_it_signed_for_it() {
    let liar = ARCHIVES[4];
    let unsigned = lie(Report { done_before: Some(7), ..ailing() })[0];
    let in_anothers_name =
        RelayedReport { heard_by: Some(id(ARCHIVES[2])), ..unsigned.vouched_for(&signer(liar)) };
    for lie in [unsigned, unsigned.vouched_for(&signer(liar)), in_anothers_name] {
        let [mut misled, mut further] = [ARCHIVES[0], ARCHIVES[1]].map(Node::new);
        misled.hear(vec![lie]);
        let passed_on = misled.news();
        further.reports.on_relayed(&mut further.kit.cx(), id(ARCHIVES[0]), passed_on.clone());
        assert!(misled.is_ailing() && !misled.reports.is_signed(id(GATEWAYS[0])));
        for node in [&mut misled, &mut further] {
            node.restart();
            remove(node, liar);
            // From one that has yet to hear of the removal.
            node.reports.on_relayed(&mut node.kit.cx(), id(ARCHIVES[3]), passed_on.clone());
            assert_eq!((node.is_ailing(), node.reports.done_before(id(GATEWAYS[0]))), (false, None));
        }
    }
}

#[test]
fn a_loss_that_its_gateway_signed_outlasts_the_archive_that_heard_of_it_and_cannot_be_altered() {
    let [mut retired, mut analyst] = [ARCHIVES[4], ADMIN].map(Node::new);
    let loss = after_a_loss().signed(&signer(GATEWAYS[0]));
    retired.visit(Some(loss));
    analyst.hear(retired.all());
    remove(&mut analyst, ARCHIVES[4]);
    assert!(analyst.reports.is_signed(id(GATEWAYS[0])));

    let altered = lie(Report { done_before: Some(9), ..loss });
    analyst.reports.on_relayed(&mut analyst.kit.cx(), id(ARCHIVES[0]), altered);
    assert!(!analyst.reports.is_signed(id(GATEWAYS[0])));
}

#[test]
fn a_laptop_can_pass_on_only_what_a_gateway_signed() {
    for (report, is_taken) in [(ailing(), false), (ailing().signed(&signer(GATEWAYS[0])), true)] {
        let mut archive = Node::new(ARCHIVES[0]);
        archive.reports.on_relayed(&mut archive.kit.cx(), id(ADMIN), lie(report));
        assert_eq!(archive.is_ailing(), is_taken);
    }
}

#[test]
fn a_carried_loss_outranks_a_report_whose_stamp_the_laptop_never_heard() {
    let mut archive = Node::new(ARCHIVES[0]).with_clock(|| Some(500));
    let (mut laptop, gateway) = (Node::new(ADMIN).with_clock(|| Some(100)), id(GATEWAYS[0]));
    archive.visit(Some(Report::default()));
    laptop.reports.on_carried(&mut laptop.kit.cx(), gateway, after_a_loss().signed(&signer(GATEWAYS[0])), 0);
    laptop.hear(archive.all());
    archive.reports.on_relayed(&mut archive.kit.cx(), id(ADMIN), laptop.all());
    laptop.hear(archive.news());
    assert_eq!([&archive, &laptop].map(|node| node.reports.done_before(gateway)), [Some(7); 2]);

    archive.visit(Some(Report::default()));
    laptop.hear(archive.news());
    assert_eq!(laptop.reports.done_before(gateway), None);
}

#[test]
fn no_word_of_an_archive_takes_back_a_loss_that_its_gateway_has_signed() {
    let loss = |done| Report { done_before: Some(done), ..Report::default() }.signed(&signer(GATEWAYS[0]));
    let made_up = Report { faults: Faults::from_iter([Fault::SavedLost]), ..Report::default() };
    for lie in [Report::default(), made_up, loss(5)] {
        let [mut visited, mut other, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
        visited.visit(Some(loss(9)));
        let truth = visited.news();
        other.hear(truth.clone());
        let lie = RelayedReport {
            report: Some(lie),
            stamp_ms: 1 << 43,
            heard_by: None,
            signature: None,
            lost: None,
            alarm: None,
            ..truth[0]
        };
        [&mut visited, &mut other].into_iter().for_each(|node| node.hear(vec![lie]));
        other.restart();
        analyst.hear(other.all());
        for node in [&visited, &other, &analyst] {
            let account = node.reports.account(id(GATEWAYS[0]));
            assert_eq!((account.done_before, account.is_signed, account.has_alert), (Some(9), true, false));
        }
        visited.news();
        visited.hear(other.all());
        other.hear(visited.news());
        assert!(other.news().is_empty(), "they correct each other for ever");
    }
}

#[test]
fn lost_objects_outlast_later_reports_and_replays_and_cannot_be_made_up() {
    let after = blindmesh_seal::Dot { life: 1, end: 0, is_heard: false };
    let lost = |author, position| LostObject::sign(&signer(author), (position, after), false);
    let [mut visited, mut other, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    let next_disk = 2 * ONE_OUTBOX;
    for position in std::iter::once(9).chain(next_disk..next_disk + 20) {
        let report = Report { lost: Some(lost(GATEWAYS[0], position)), ..after_a_loss() };
        visited.visit(Some(report.signed(&signer(GATEWAYS[0]))));
    }
    let unread = Some(LostObject::sign(&signer(GATEWAYS[0]), (next_disk + 30, after), true));
    visited.visit(Some(Report { unread, ..Report::default() }));
    other.hear(visited.news());
    other.restart();
    analyst.hear(other.all());
    analyst.news();
    let lies = [lost(GATEWAYS[0], next_disk), lost(ARCHIVES[4], next_disk + 20)];
    analyst.hear(lies.map(|it| RelayedReport::of_lost(id(GATEWAYS[0]), it)).into());
    assert!(analyst.news().is_empty());
    let kept = analyst.reports.account(id(GATEWAYS[0])).lost.into_iter().flatten().map(|it| it.position);
    assert!(kept.eq(std::iter::once(9).chain(next_disk + 13..next_disk + 20)));
}

#[test]
fn an_alert_that_its_gateway_signed_ends_only_with_its_later_word() {
    let alarm = |author, serial, report: Report| Alarm::sign(&signer(author), serial, report.faults);
    let [mut visited, mut other, mut analyst] = [ARCHIVES[0], ARCHIVES[1], ADMIN].map(Node::new);
    visited.visit(Some(Report { alarm: Some(alarm(GATEWAYS[0], 5, ailing())), ..ailing() }));
    other.hear(visited.news());
    let ends = [alarm(GATEWAYS[0], 4, Report::default()), alarm(ARCHIVES[4], 6, Report::default())];
    other.hear(ends.map(|it| RelayedReport::of_alarm(id(GATEWAYS[0]), it)).into());
    other.hear(lie(Report::default()));
    other.restart();
    analyst.hear(other.all());
    assert!(other.is_ailing() && analyst.is_ailing());

    other.visit(Some(Report { alarm: Some(alarm(GATEWAYS[0], 6, Report::default())), ..Report::default() }));
    analyst.hear(other.news());
    assert!(!other.is_ailing() && !analyst.is_ailing());
}

#[test]
fn a_gap_that_was_reported_as_held_up_is_no_loss_once_it_turns_out_unused() {
    let mut archive = Node::new(ARCHIVES[0]);
    let held_up = Report { done_before: Some(90), kept: Some((10..90).into()), ..Report::default() };
    let cured = Report { unused: Some([11..90, 0..0, 0..0, 0..0].map(Span::from)), ..Report::default() };
    [held_up, cured].into_iter().for_each(|report| archive.visit(Some(report.signed(&signer(GATEWAYS[0])))));
    let account = archive.reports.account(id(GATEWAYS[0]));
    assert_eq!((account.done_before, account.overruled[0].map(|it| it.done_before)), (Some(11), Some(11)));
}

#[test]
fn a_carried_report_with_a_later_number_ends_an_alert_though_its_disk_was_put_back() {
    let (gateway, lost) = (id(GATEWAYS[0]), Faults::from_iter([Fault::SavedLost]));
    let carried = |serial, faults, done_before| {
        let alarm = Some(Alarm::sign(&signer(GATEWAYS[0]), serial, faults));
        Report { faults, done_before, alarm, ..Report::default() }.signed(&signer(GATEWAYS[0]))
    };
    // The image may have had an earlier loss.
    for done_before in [None, Some(3)] {
        let [mut laptop, mut archive] = [ADMIN, ARCHIVES[0]].map(Node::new);
        let cure = |serial| carried(serial, Faults::default(), done_before);
        for (report, stands) in [(carried(5, lost, Some(9)), true), (cure(4), true), (cure(6), false)] {
            laptop.reports.on_carried(&mut laptop.kit.cx(), gateway, report, 0);
            archive.reports.on_relayed(&mut archive.kit.cx(), id(ADMIN), laptop.all());
            laptop.hear(archive.news());
            for node in [&laptop, &archive] {
                assert_eq!(node.reports.with_fault(Fault::SavedLost).next().is_some(), stands);
                assert_eq!(node.reports.account(gateway).done_before, Some(9));
            }
        }
    }
}

fn carried(serial: u64, report: Report) -> Report {
    let alarm = Some(Alarm::sign(&signer(GATEWAYS[0]), 2 * COUNTED_SERIALS + serial, report.faults));
    Report { alarm, ..report }.signed(&signer(GATEWAYS[0]))
}

fn held_up() -> Report {
    let faults = Faults::from_iter([Fault::SavedLost]);
    Report { faults, done_before: Some(9), kept: Some((8..9).into()), ..Report::default() }
}

fn says_lost(node: &Node) -> bool {
    node.reports.with_fault(Fault::SavedLost).next().is_some()
        || node.reports.account(id(GATEWAYS[0])).has_alert
}

#[test]
fn a_couriers_file_that_comes_late_brings_back_no_alert_that_has_ended() {
    let [mut laptop, mut archive] = [ADMIN, ARCHIVES[0]].map(Node::new);
    archive.visit(Some(carried(6, Report::default())));
    laptop.reports.on_carried(&mut laptop.kit.cx(), id(GATEWAYS[0]), carried(5, held_up()), 8);
    assert!(says_lost(&laptop));
    archive.reports.on_relayed(&mut archive.kit.cx(), id(ADMIN), laptop.all());
    laptop.hear(archive.all());
    archive.restart();
    assert!(!says_lost(&laptop) && !says_lost(&archive));
}

#[test]
fn a_couriers_file_ends_the_alert_for_what_was_held_up_though_nothing_has_been_saved_since() {
    let mut laptop = Node::new(ADMIN);
    for (report, stands) in [(carried(5, held_up()), true), (carried(6, Report::default()), false)] {
        laptop.reports.on_carried(&mut laptop.kit.cx(), id(GATEWAYS[0]), report, 9);
        assert_eq!(says_lost(&laptop), stands);
    }
}

#[test]
fn a_loss_that_another_archive_tells_of_is_saved_at_once() {
    let [mut first, mut second] = [ARCHIVES[0], ARCHIVES[1]].map(Node::new);
    first.visit(Some(carried(5, held_up())));
    second.hear(first.all());
    second.reports = Reports::default();
    second.reports.start(&mut second.kit.cx());
    assert!(says_lost(&second));
}

/// From a gateway that has no clock.
fn counted(serial: u64, report: Report) -> Option<Report> {
    Some(Report { alarm: Some(Alarm::sign(&signer(GATEWAYS[0]), serial, report.faults)), ..report })
}

#[test]
fn an_alert_whose_stamp_ran_on_from_a_removed_liars_ends_on_a_laptop_with_its_cure() {
    let clocks: [fn() -> Option<u32>; 2] = [|| None, || Some(100)];
    for clock in clocks {
        let [mut archive, mut laptop] = [ARCHIVES[0], ADMIN].map(|it| Node::new(it).with_clock(clock));
        let untrue = lie(after_a_loss())[0];
        archive.hear(vec![RelayedReport { stamp_ms: CLOCK_LIMIT_MS / 2, ..untrue }]);
        archive.visit(counted(1, ailing()));
        let alert = archive.news();
        archive.hear(vec![untrue]);
        [&mut archive, &mut laptop].into_iter().for_each(|node| remove(node, ARCHIVES[4]));
        // It was on its way when the laptop removed the liar.
        laptop.reports.on_relayed(&mut laptop.kit.cx(), id(ARCHIVES[0]), alert);
        assert!(laptop.is_ailing());

        archive.visit(counted(2, Report::default()));
        laptop.reports.on_relayed(&mut laptop.kit.cx(), id(ARCHIVES[0]), archive.all());
        assert!(!archive.is_ailing() && !laptop.is_ailing());
        laptop.restart();
        assert!(!laptop.is_ailing());
    }
}

#[test]
fn the_greater_number_of_an_earlier_disk_does_not_end_the_alert_of_the_next() {
    let [mut archive, mut laptop] = [ARCHIVES[0], ADMIN].map(Node::new);
    for report in [counted(5, Report::default()), None, counted(1, ailing())] {
        archive.visit(report);
    }
    for _ in 0..2 {
        laptop.hear(archive.all());
        assert!(laptop.is_ailing());
    }
}
