//! What many archives say to each other is little, and they know as much as ever.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_roster::{Request, Role, Roster};
use blindmesh_seal::{MachineId, MachineKey};
use blindmesh_sync::limits::HEARTBEAT;
use blindmesh_sync::wire::Message;
use blindmesh_sync::{Fault, Status};

const SECOND: Duration = Duration::from_secs(1);

type Heard = Rc<RefCell<Vec<(Who, Message)>>>;

struct Mesh {
    ring: Ring,
    archives: Vec<Who>,
}

fn id(who: Who) -> MachineId {
    CAST.signers[who].id()
}

impl Mesh {
    fn of(archives: usize) -> Self {
        Self::under(CAST.roster.clone(), archives)
    }

    fn under(mut roster: Roster, count: usize) -> Self {
        let archives = Vec::from_iter(ARCHIVES.into_iter().chain(SPARES).take(count));
        let requests = Vec::from_iter(archives.iter().map(|&who| CAST.requests[who].clone()));
        roster.admit(&CAST.signers[ADMIN], &requests, false).unwrap();
        let machines = archives.iter().copied().chain([ADMIN, GATEWAY]);
        let mut ring = Ring::under(roster, machines, |config| config.uplink_bytes_per_s = Some(8_000_000));
        ring.run_for(10 * SECOND);
        Self { ring, archives }
    }

    /// Keeps every message from now on, and loses those that are meant.
    fn tap(&mut self, is_lost: impl Fn(Who, &Message) -> bool + 'static) -> Heard {
        let heard = Heard::default();
        let kept = heard.clone();
        self.ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
            Some(it) if is_lost(from, &it) => Vec::new(),
            other => {
                kept.borrow_mut().extend(other.map(|it| (from, it)));
                vec![sent]
            }
        });
        heard
    }

    fn status(&mut self, who: Who) -> Status {
        let now = self.ring.now;
        self.ring.engine(who).status(now)
    }

    /// Those of every archive, and of the laptop.
    fn statuses(&mut self) -> Vec<Status> {
        self.archives.clone().into_iter().chain([ADMIN]).map(|who| self.status(who)).collect()
    }

    fn write(&mut self, count: u32, pause: Duration) {
        for _ in 0..count {
            self.ring.save(GATEWAY);
            self.ring.run_for(pause);
        }
    }

    /// Uses up the allowance with which a quiet mesh hears of everything at once.
    fn keep_busy(&mut self) {
        self.write(10, 9 * SECOND);
    }

    fn holders_of_all(&mut self, objects: u64) -> Vec<Who> {
        self.archives.clone().into_iter().filter(|&who| self.status(who).objects.held == objects).collect()
    }

    /// Ends an archive, and tells nobody.
    fn cut_power(&mut self, archive: Who) {
        let lines = self.ring.lines().into_iter().filter(|line| line.0 == archive);
        lines.for_each(|line| self.ring.kill_silently(line));
        self.ring.stop(archive);
        self.archives.retain(|&who| who != archive);
    }

    /// How long it takes until something is so on every archive, and on the laptop.
    fn time_until(&mut self, is_so: impl Fn(&Status) -> bool) -> Duration {
        let began = self.ring.now;
        while !self.statuses().iter().all(&is_so) {
            assert!(self.ring.now < began + 120 * SECOND, "it never is");
            self.ring.run_for(SECOND);
        }
        self.ring.now - began
    }
}

fn count(heard: &Heard, is_meant: impl Fn(&Message) -> bool) -> usize {
    heard.borrow().iter().filter(|(_, it)| is_meant(it)).count()
}

fn has_alert(status: &Status, code: &str) -> bool {
    status.alerts.iter().any(|alert| alert.code == code)
}

#[test]
fn only_the_first_three_holders_tell_of_a_write_in_full_and_yet_every_node_counts_every_copy() {
    let mut mesh = Mesh::of(16);
    mesh.keep_busy();
    let heard = mesh.tap(|_, _| false);
    let mut lists = vec![Vec::new(); 16];
    for _ in 0..30 {
        let before = heard.borrow().len();
        mesh.write(1, 9 * SECOND);
        for (archive, sent) in mesh.archives.iter().zip(&mut lists) {
            let is_its_list = |it: &&(Who, Message)| it.0 == *archive && matches!(it.1, Message::Have { .. });
            sent.push(heard.borrow()[before..].iter().filter(is_its_list).count());
        }
        assert!(mesh.statuses().iter().all(|it| it.alerts.is_empty() && it.objects.below_three == 0));
    }
    // Those go to the laptop. In the time of ten writes, each archive may earn one round to all of its followers.
    // A round is paid for afterwards, so one such time alone can hold more.
    assert!(lists.iter().flatten().sum::<usize>() <= 3 * (10 * 3 + 16 * 16));
    // Nor is there a burst: no archive sends two rounds for one write, or is more than one round in debt.
    for sent in lists {
        let to_archives = Vec::from_iter(sent.iter().map(|it| it.saturating_sub(1)));
        assert!(to_archives.iter().all(|&it| it <= 15), "{sent:?}");
        assert!(to_archives.windows(10).all(|it| it.iter().sum::<usize>() <= 2 * 15), "{sent:?}");
    }
    assert_eq!(count(&heard, |it| matches!(it, Message::Explain(_))), 0);
    assert!(mesh.time_until(|it| it.copies[16] == 40) <= HEARTBEAT);
}

#[test]
fn a_gateway_that_keeps_writing_is_announced_once_in_a_while_and_no_write_looks_scarce_meanwhile() {
    let mut mesh = Mesh::of(8);
    let heard = mesh.tap(|_, _| false);
    for written in 1..=40 {
        mesh.write(1, SECOND);
        let others = mesh.statuses().into_iter().filter(|it| it.objects.held < written);
        assert!(others.into_iter().all(|it| it.objects.below_three == 0));
    }
    assert_eq!(count(&heard, |it| matches!(it, Message::Announcements(_))), 7 * 40 / 8);
    assert!(mesh.time_until(|it| it.copies[8] == 40 && it.alerts.is_empty()) <= 2 * HEARTBEAT);
}

#[test]
fn a_row_every_few_seconds_and_the_last_of_a_burst_are_announced_within_a_second() {
    let (mut mesh, mut written) = (Mesh::of(8), 0);
    for count in [1, 1, 1, 6, 1, 2] {
        mesh.write(count, SECOND / 4);
        mesh.ring.run_for(SECOND * 3 / 4);
        written += u64::from(count);
        for archive in mesh.archives.clone() {
            let announced = mesh.ring.engine(archive).announced(id(GATEWAY));
            assert_eq!(
                announced.iter().map(|it| it.run.end - it.run.start).sum::<u64>(),
                written,
                "of {} replicated",
                mesh.ring.replicated.len()
            );
        }
        mesh.ring.run_for(2 * SECOND);
    }
}

#[test]
fn copies_spread_and_are_counted_even_if_no_announcement_arrives() {
    let mut mesh = Mesh::of(16);
    mesh.keep_busy();
    let heard = mesh.tap(|_, it| matches!(it, Message::Announcements(_)));
    mesh.write(3, 9 * SECOND);
    assert!(mesh.time_until(|it| it.copies[16] == 13) <= 3 * HEARTBEAT);
    assert!(count(&heard, |it| matches!(it, Message::Explain(_))) > 0);
}

#[test]
fn a_write_whose_first_archive_fails_before_it_is_announced_reaches_every_other() {
    let mut mesh = Mesh::of(8);
    let heard = mesh.tap(|_, _| false);
    mesh.write(2, SECOND);
    assert_eq!(mesh.holders_of_all(2).len(), 3);
    let first = heard.borrow().iter().find(|(_, it)| matches!(it, Message::Announcements(_))).unwrap().0;
    mesh.ring.stop(GATEWAY);
    mesh.cut_power(first);
    assert!(mesh.time_until(|it| it.copies[7] == 2) <= 20 * SECOND);
}

#[test]
fn a_gateway_does_not_send_again_what_only_archives_beyond_its_reach_have_just_stored() {
    let mut mesh = Mesh::of(8);
    mesh.write(1, SECOND);
    mesh.tap(|_, it| matches!(it, Message::Receipts { .. }));
    let object = mesh.ring.save(GATEWAY);
    mesh.ring.run_for(SECOND / 2);
    let holders = mesh.holders_of_all(2);
    mesh.ring.slow_dials.extend(holders.iter().map(|&holder| (GATEWAY, holder)));
    let heard = mesh.tap(|_, _| false);
    mesh.ring.lines().into_iter().filter(|line| line.0 == GATEWAY).for_each(|line| mesh.ring.hang_up(line));
    // The dials to the holders hang, and each nudge begins the next.
    while !mesh.ring.replicated.contains(&object) {
        let now = mesh.ring.now;
        assert!(now < 120 * SECOND);
        mesh.ring.engine(GATEWAY).replicate(now);
        mesh.ring.run_for(SECOND / 2);
    }
    assert!(count(&heard, |it| matches!(it, Message::AskAbout(_))) > 0);
    assert_eq!(count(&heard, |it| matches!(it, Message::Lack(_))), 0);
}

#[test]
fn among_sixty_archives_heartbeats_are_no_more_than_among_thirty_and_a_dark_one_is_noticed_as_soon() {
    let mut mesh = Mesh::of(60);
    mesh.ring.run_for(15 * SECOND);
    let heard = mesh.tap(|_, _| false);
    mesh.ring.run_for(40 * SECOND);
    let each_a_second = count(&heard, |it| matches!(it, Message::Pong(..))) / 61 / 40;
    assert!((3..=5).contains(&each_a_second), "{each_a_second}");
    assert!(mesh.statuses().iter().all(|it| it.holders.live == 60 && it.unsure.is_none()));

    mesh.cut_power(SPARES.start);
    assert!(mesh.time_until(|it| it.holders.live == 59) <= 15 * SECOND);

    // Nobody's word is needed, so nobody can hide it.
    mesh.ring.run_for(15 * SECOND);
    mesh.tap(|_, it| matches!(it, Message::Reach { .. }));
    mesh.cut_power(SPARES.start + 1);
    assert!(mesh.time_until(|it| it.holders.live == 58) <= 30 * SECOND);
}

#[test]
fn an_archive_that_keeps_saying_that_it_has_lost_all_others_makes_none_dark() {
    let mut mesh = Mesh::of(40);
    let (liar, others) = (ARCHIVES[0], Vec::from_iter(mesh.archives[1..].iter().map(|&who| id(who))));
    let heard = mesh.tap(|_, _| false);
    for _ in 0..24 {
        for line in mesh.ring.lines().into_iter().filter(|line| line.0 == liar) {
            let victim = mesh.ring.far_end(line).unwrap();
            mesh.ring.inject(victim, frame(&Message::Unreachable(Vec::new())));
            mesh.ring.inject(victim, frame(&Message::Unreachable(others.clone())));
        }
        mesh.ring.run_for(SECOND);
        assert!(mesh.statuses().iter().all(|it| it.holders.live == 40));
    }
    assert!(count(&heard, |it| matches!(it, Message::Pong(..))) <= 40 * 40 * 5);
}

#[test]
fn an_archive_that_lacks_the_batches_drops_the_announcement_that_it_had_before_an_outage() {
    let mut mesh = Mesh::of(8);
    let heard = mesh.tap(|_, _| false);
    mesh.write(1, 9 * SECOND);
    let has_signed =
        |who| heard.borrow().iter().any(|it| it.0 == who && matches!(it.1, Message::Receipts { .. }));
    let absent = *mesh.archives.iter().find(|&&who| !has_signed(who)).unwrap();
    mesh.ring.stop(absent);
    mesh.write(3, 9 * SECOND);
    mesh.tap(move |from, it| from == absent && matches!(it, Message::Want(_)));
    mesh.ring.resume(absent);
    let mut ends_after = |time| {
        mesh.ring.run_for(time);
        Vec::from_iter(
            mesh.ring.engine(absent).announced(id(GATEWAY)).iter().map(|it| it.run.end - it.run.start),
        )
    };
    assert_eq!(ends_after(2 * SECOND), [1, 4]);
    assert_eq!(ends_after(10 * SECOND), [4]);
}

#[test]
fn an_archive_that_returns_passes_its_stale_announcement_to_none_that_lacks_the_batches() {
    let mut mesh = Mesh::of(12);
    mesh.tap(|_, it| matches!(it, Message::Want(_)));
    mesh.write(1, 9 * SECOND);
    let holders = mesh.holders_of_all(1);
    let absent = *mesh.archives.iter().find(|who| !holders.contains(who)).unwrap();
    mesh.ring.stop(absent);
    // That is more than a book remembers having replaced.
    mesh.write(6, 9 * SECOND);
    mesh.ring.resume(absent);
    for _ in 0..10 {
        mesh.ring.run_for(SECOND);
        for &who in mesh.archives.iter().filter(|&&who| who != absent) {
            assert_eq!(mesh.ring.engine(who).announced(id(GATEWAY)).len(), 1);
        }
    }
}

#[test]
fn a_witness_does_not_tell_every_archive_that_a_gateway_has_called() {
    let mut mesh = Mesh::of(8);
    let heard = mesh.tap(|_, _| false);
    mesh.ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
    let names_it = |message: &Message| matches!(message, Message::Sightings(all) if all.iter().any(|it| it.machine == id(STOLEN_GATEWAY)));
    mesh.ring.run_for(2 * HEARTBEAT);
    assert_eq!(count(&heard, names_it), 0);

    mesh.ring.start(STOLEN_GATEWAY, |_| {});
    mesh.ring.save(STOLEN_GATEWAY);
    mesh.ring.run_for(2 * HEARTBEAT);
    // The archive that it visits tells the seven others, and the laptop.
    assert_eq!(count(&heard, names_it), 8);
}

#[test]
fn in_a_large_fleet_a_new_laptop_asks_few_archives_for_reports_and_misses_no_alarm_that_those_hide() {
    let request = |number: u8| {
        let key = MachineKey::from_seed([number; 32]);
        Request::new(&key, Role::Gateway, &format!("gauge-{number}"), None, None, None).unwrap()
    };
    let mut roster = CAST.roster.clone();
    roster.admit(&CAST.signers[ADMIN], &Vec::from_iter((0..200).map(request)), false).unwrap();
    let mut mesh = Mesh::under(roster, 12);
    mesh.ring.stop(GATEWAY);
    mesh.ring.boot(GATEWAY, |config| config.alerts.raise(Fault::WatchGone, ""));
    mesh.ring.run_for(10 * SECOND);
    for (is_hidden, asked) in [(false, 2), (true, 3)] {
        mesh.ring.stop(ADMIN);
        let early = mesh.tap(move |_, it| is_hidden && matches!(it, Message::Reports(_)));
        mesh.ring.start(ADMIN, |_| {});
        mesh.ring.run_for(SECOND / 2);
        assert_eq!(has_alert(&mesh.status(ADMIN), "gateway_watch_gone"), !is_hidden);
        let late = mesh.tap(|_, _| false);
        mesh.ring.run_for(10 * SECOND);
        assert!(has_alert(&mesh.status(ADMIN), "gateway_watch_gone"));
        assert_eq!(
            [early, late].iter().map(|it| count(it, |it| matches!(it, Message::WantReports))).sum::<usize>(),
            asked
        );
    }
}
