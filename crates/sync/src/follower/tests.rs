//! The follower alone: what it asks for, of whom, and what it tells.

mod overload;

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::{Role, Tip, Trust};
use blindmesh_seal::{BatchId, Draft, Era, Heard, MachineId, Point};
use blindmesh_store::{Bodies, MemDisk, Options, Run, Shelf, Store};

use super::{Arrivals, Follower};
use crate::cx::Cx;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, Sample, id, signer};
use crate::limits::{LIVE_FOR, RUNS_PER_LIST, RUNS_PER_PRODUCER, RUNS_SIDE_BY_SIDE};
use crate::line::Uplink;
use crate::losses::{LossChecks, View};
use crate::news::News;
use crate::query::Asker;
use crate::quorum::{Book, Certainty};
use crate::transfer::Transfer;
use crate::wire::{Lane, Message, ProducerRuns, Query, Question, Reply, Standing, Stretch, Verdict, Want};
use crate::{ConnId, Now};

const STEP: Duration = Duration::from_millis(250);

const NOTHING_ARRIVES: &Idle = &Idle { is_hashing: false };

/// No parcel is arriving, though one that has may still be being hashed.
struct Idle {
    is_hashing: bool,
}

impl Arrivals for Idle {
    fn moved_at(&self, _: ConnId) -> Now {
        Now::ZERO
    }

    fn bulk_bytes(&self, _: ConnId) -> u64 {
        0
    }

    fn is_receiving(&self, _: ConnId, _: Lane) -> bool {
        false
    }

    fn is_receiving_large(&self, _: ConnId, _: Lane) -> bool {
        false
    }

    fn awaited_bytes(&self, _: ConnId, _: MachineId) -> u64 {
        0
    }

    fn is_finishing_for(&self, _: MachineId) -> bool {
        self.is_hashing
    }

    fn hint_resumption(&self, _: &mut Cx, _: ConnId, _: MachineId) {}
}

/// A large parcel that has been arriving on one connection since `began`, and never ends.
struct Endless {
    conn: ConnId,
    began: Now,
    now: Now,
    bytes_per_s: u64,
}

impl Arrivals for Endless {
    fn moved_at(&self, _: ConnId) -> Now {
        self.now
    }

    fn bulk_bytes(&self, conn: ConnId) -> u64 {
        u64::from(conn == self.conn) * self.bytes_per_s * (self.now - self.began).as_secs()
    }

    fn is_receiving(&self, conn: ConnId, lane: Lane) -> bool {
        self.is_receiving_large(conn, lane)
    }

    fn is_receiving_large(&self, conn: ConnId, lane: Lane) -> bool {
        (conn, lane) == (self.conn, Lane::Bulk)
    }

    fn awaited_bytes(&self, _: ConnId, _: MachineId) -> u64 {
        0
    }

    fn is_finishing_for(&self, _: MachineId) -> bool {
        false
    }

    fn hint_resumption(&self, _: &mut Cx, _: ConnId, _: MachineId) {}
}

/// Several such parcels.
impl Arrivals for Vec<Endless> {
    fn moved_at(&self, conn: ConnId) -> Now {
        self.first().map_or(Now::ZERO, |parcel| parcel.moved_at(conn))
    }

    fn bulk_bytes(&self, conn: ConnId) -> u64 {
        self.iter().map(|parcel| parcel.bulk_bytes(conn)).sum()
    }

    fn is_receiving(&self, conn: ConnId, lane: Lane) -> bool {
        self.is_receiving_large(conn, lane)
    }

    fn is_receiving_large(&self, conn: ConnId, lane: Lane) -> bool {
        self.iter().any(|parcel| parcel.is_receiving_large(conn, lane))
    }

    fn awaited_bytes(&self, _: ConnId, _: MachineId) -> u64 {
        0
    }

    fn is_finishing_for(&self, _: MachineId) -> bool {
        false
    }

    fn hint_resumption(&self, _: &mut Cx, _: ConnId, _: MachineId) {}
}

/// An archive with an empty disk, and four peers that answer its pings.
struct Scene {
    kit: Kit,
    follower: Follower,
    peers: Vec<ConnId>,
}

fn runs(end: u64) -> Vec<Run> {
    vec![Run { start: 0, end, base: None, tip: BatchId::from_bytes([end as u8; 32]) }]
}

impl Scene {
    fn new() -> Self {
        Self::of(ARCHIVES[0])
    }

    fn of(me: &str) -> Self {
        let (mut kit, mut follower) = (Kit::new(me), Follower::default());
        follower.start(&mut kit.cx());
        let peers: Vec<_> = ARCHIVES[1..].iter().map(|name| kit.connect(name)).collect();
        peers.iter().for_each(|&conn| follower.ping(&mut kit.cx(), conn));
        let mut scene = Self { kit, follower, peers };
        scene.run_for(STEP);
        scene
    }

    fn claim(&mut self, peer: usize, end: u64) {
        let changes = vec![ProducerRuns { producer: id(GATEWAYS[0]), runs: runs(end) }];
        self.follower.on_have(&mut self.kit.cx(), self.peers[peer], changes, false, None).unwrap();
    }

    fn lose(&mut self, peer: usize) {
        self.kit.disconnect(self.peers[peer]);
        self.follower.on_closed(&self.kit.cx(), self.peers[peer], id(ARCHIVES[1 + peer]));
    }

    /// What was sent meanwhile, and to which peer.
    fn run_for(&mut self, time: Duration) -> Vec<(usize, Message)> {
        self.run_with(time, NOTHING_ARRIVES)
    }

    fn run_with(&mut self, time: Duration, arrivals: &dyn Arrivals) -> Vec<(usize, Message)> {
        let (end, uplink, mut sent) = (self.kit.now + time, Uplink::default(), Vec::new());
        while self.kit.now < end {
            self.kit.advance(STEP);
            self.follower.keep_house(&mut self.kit.cx());
            self.follower.tick(&mut self.kit.cx(), arrivals, &uplink);
            for (peer, &conn) in self.peers.iter().enumerate() {
                for message in self.kit.sent(conn) {
                    match message {
                        Message::Ping(n) => {
                            self.follower.on_pong(&mut self.kit.cx(), conn, n, false).unwrap()
                        }
                        other => sent.push((peer, other)),
                    }
                }
            }
        }
        sent
    }

    /// The next request: to whom, and its number.
    fn request(&mut self) -> (usize, u64) {
        let request = |(peer, message)| match message {
            Message::Want(want) => Some((peer, want.number)),
            _ => None,
        };
        (0..100).find_map(|_| self.run_for(STEP).into_iter().find_map(request)).expect("a request")
    }
}

#[test]
fn archives_that_have_queues_are_asked_only_once_the_others_have_failed_us() {
    let mut scene = Scene::new();
    (0..4).for_each(|peer| scene.claim(peer, 10));
    (0..3).for_each(|peer| scene.follower.on_queue(scene.peers[peer], 10));
    let (peer, number) = scene.request();
    assert_eq!(peer, 3);
    scene.follower.on_served(&mut scene.kit.cx(), NOTHING_ARRIVES, scene.peers[peer], number);
    let (peer, _) = scene.request();
    assert_ne!(peer, 3);
    assert!(!scene.run_for(4 * STEP).iter().any(|(_, message)| matches!(message, Message::Withdraw(_))));
}

#[test]
fn a_request_waits_in_a_queue_until_a_prompt_archive_has_the_batches() {
    let mut scene = Scene::new();
    for peer in 0..3 {
        scene.claim(peer, 10);
        scene.follower.on_queue(scene.peers[peer], 300);
    }
    let (queuing, number) = scene.request();
    let requests = |scene: &mut Scene, time| {
        let mut sent = scene.run_for(time);
        sent.retain(|(_, message)| matches!(message, Message::Want(_) | Message::Withdraw(_)));
        sent
    };
    assert!(requests(&mut scene, Duration::from_secs(30)).is_empty());

    scene.claim(3, 10);
    let sent = requests(&mut scene, STEP);
    let [(from, Message::Withdraw(withdrawn)), (3, Message::Want(_))] = sent[..] else { panic!("{sent:?}") };
    assert_eq!((from, withdrawn), (queuing, number));
}

#[test]
fn an_archive_that_has_just_met_the_others_asks_first_for_what_has_the_fewest_copies() {
    let mut scene = Scene::new();
    (0..2).for_each(|peer| scene.claim(peer, 10));
    scene.claim(2, 12);
    let first = scene.run_for(STEP).into_iter().find_map(|(_, message)| match message {
        Message::Want(want) => Some(want.positions),
        _ => None,
    });
    assert_eq!(first, Some(10..12));
}

#[test]
fn an_archive_that_is_behind_pauses_once_for_uploads_and_not_again_after_each_large_object() {
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    let request_during_upload = |scene: &mut Scene| {
        scene.follower.on_data(scene.kit.now, Lane::Urgent, 1 << 20);
        scene.run_for(STEP).into_iter().find_map(|(peer, message)| match message {
            Message::Want(want) => Some((peer, want.number)),
            _ => None,
        })
    };
    let (peer, number) = (0..100).find_map(|_| request_during_upload(&mut scene)).expect("a request");
    assert!(scene.kit.now > Duration::from_secs(10));

    let hashing = &Idle { is_hashing: true };
    scene.follower.on_served(&mut scene.kit.cx(), hashing, scene.peers[peer], number);
    scene.follower.tick(&mut scene.kit.cx(), hashing, &Uplink::default());
    assert!(request_during_upload(&mut scene).is_some());
}

#[test]
fn a_request_that_is_given_up_is_withdrawn_before_another_archive_is_asked() {
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    let (silent, number) = scene.request();
    let mut sent = scene.run_for(Duration::from_secs(7));
    sent.retain(|(_, message)| matches!(message, Message::Want(_) | Message::Withdraw(_)));
    assert_eq!(sent.len(), 2, "{sent:?}");
    assert!(sent.iter().all(|(peer, message)| match message {
        Message::Withdraw(withdrawn) => (*peer, *withdrawn) == (silent, number),
        _ => *peer != silent,
    }));
}

#[test]
fn another_archive_is_asked_beside_a_large_answer_that_never_ends() {
    for (bytes_per_s, expected_s) in [(1, 15..20), (100_000, 270..290)] {
        let mut scene = Scene::new();
        (0..4).for_each(|peer| scene.claim(peer, 10));
        let (slow, _) = scene.request();
        let (conn, began) = (scene.peers[slow], scene.kit.now);
        let asked_after_s = (0..400).find(|_| {
            let arrivals = Endless { conn, began, now: scene.kit.now, bytes_per_s };
            let sent = scene.run_with(4 * STEP, &arrivals);
            assert!(!sent.iter().any(|(_, message)| matches!(message, Message::Withdraw(_))));
            sent.iter().any(|(peer, message)| *peer != slow && matches!(message, Message::Want(_)))
        });
        assert!(asked_after_s.is_some_and(|s| expected_s.contains(&s)), "{asked_after_s:?}");
    }
}

#[test]
fn however_many_archives_drip_the_one_that_has_real_objects_is_asked() {
    for (bytes_per_s, within_s) in [(1, 20), (100_000, 290)] {
        let mut scene = Scene::new();
        // Each has made up an object of its own, which comes first and is as scarce as any.
        for (liar, start) in [(0, 0), (1, 1), (2, 2), (3, 3)] {
            let runs = vec![Run { start, ..runs(start + 1)[0] }];
            let changes = vec![ProducerRuns { producer: id(GATEWAYS[0]), runs }];
            scene.follower.on_have(&mut scene.kit.cx(), scene.peers[liar], changes, false, None).unwrap();
        }
        let (liars, began) = (scene.peers[..3].to_vec(), scene.kit.now);
        let is_asked = (0..3 * within_s).any(|_| {
            let drip = |&conn| Endless { conn, began, now: scene.kit.now, bytes_per_s };
            let sent = scene.run_with(4 * STEP, &Vec::from_iter(liars.iter().map(drip)));
            sent.iter().any(|(peer, message)| *peer == 3 && matches!(message, Message::Want(_)))
        });
        assert!(is_asked, "at {bytes_per_s} bytes a second");
    }
}

#[test]
fn a_line_of_our_own_that_crawls_is_shared_by_two_answers_at_most_and_the_first_is_left_to_end() {
    let mut scene = Scene::new();
    (0..4).for_each(|peer| scene.claim(peer, 10));
    let ((first, _), began) = (scene.request(), scene.kit.now);
    let mut open = 1;
    for _ in 0..600 {
        let drip = |&conn| Endless { conn, began, now: scene.kit.now, bytes_per_s: 500 };
        for (peer, message) in scene.run_with(4 * STEP, &Vec::from_iter(scene.peers.iter().map(drip))) {
            match message {
                Message::Want(_) => open += 1,
                Message::Withdraw(_) => open -= 1,
                _ => continue,
            }
            assert_ne!(peer, first);
        }
        assert!(open <= 2);
        // An honest archive shows the batch that it is sending.
        for news in scene.kit.news() {
            let News::Ask { asker: Asker::Audit(archive), query, .. } = news else { continue };
            let Query::Batches { positions, .. } = query else { panic!("{query:?}") };
            let shown = vec![Sample::new(GATEWAYS[0], positions.start, 10).batch.bytes().clone()];
            scene.follower.on_audit_reply(&mut scene.kit.cx(), archive, Some(Reply::Batches(shown)));
        }
        assert_eq!(scene.follower.claims().live(), ARCHIVES.len());
    }
}

#[test]
fn an_archive_cannot_hide_a_made_up_claim_behind_an_answer_that_never_ends() {
    let mut scene = Scene::new();
    scene.claim(0, 10);
    let (conn, began) = (scene.peers[0], scene.kit.now);
    for second in 0..600 {
        scene.run_with(4 * STEP, &Endless { conn, began, now: scene.kit.now, bytes_per_s: 1 });
        let is_discounted = scene.follower.claims().is_discounted(id(ARCHIVES[1]));
        assert!(is_discounted == (second > 45) || (45..90).contains(&second), "{second}");
    }
}

#[test]
fn an_archive_cannot_hide_a_made_up_claim_behind_a_queue() {
    for tenths in [50, 130, 200, 300, 420, u32::MAX] {
        let mut scene = Scene::new();
        scene.claim(0, 10);
        scene.follower.on_queue(scene.peers[0], tenths);
        while !scene.follower.claims().is_discounted(id(ARCHIVES[1])) {
            scene.run_for(STEP);
            assert!(scene.kit.now < Duration::from_secs(120), "{tenths}");
        }
        assert!(scene.kit.now > Duration::from_secs(30), "an honest one may be busy for a while");
        for _ in 0..300 {
            scene.run_for(4 * STEP);
            assert!(scene.follower.claims().is_discounted(id(ARCHIVES[1])), "{tenths}");
        }
    }
}

#[test]
fn an_archive_is_not_blamed_for_a_wait_in_which_we_heard_nothing_at_all() {
    let mut scene = Scene::new();
    scene.claim(0, 10);
    scene.request();
    // Our own disk or processor has held us up, and its answer is still in the socket.
    scene.kit.advance(Duration::from_secs(60));
    scene.follower.tick(&mut scene.kit.cx(), NOTHING_ARRIVES, &Uplink::default());
    assert!(!scene.follower.claims().is_discounted(id(ARCHIVES[1])));
}

#[test]
fn an_archive_whose_queue_takes_minutes_is_not_blamed_if_it_can_show_the_batch() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    scene.claim(0, 1);
    scene.follower.on_queue(scene.peers[0], 6_000);
    while scene.kit.now < Duration::from_secs(600) {
        scene.run_for(STEP);
        if scene.kit.news().iter().any(|news| matches!(news, News::Ask { .. })) {
            let reply = Reply::Batches(vec![sample.batch.bytes().clone()]);
            scene.follower.on_audit_reply(&mut scene.kit.cx(), id(ARCHIVES[1]), Some(reply));
        }
        assert!(!scene.follower.claims().is_discounted(id(ARCHIVES[1])), "{:?}", scene.kit.now);
    }
}

#[test]
fn an_archive_that_is_short_of_processors_rests_between_requests_unless_copies_are_lacking() {
    let requests_at_once = |late_by_ms, copies| {
        let mut scene = Scene::new();
        scene.follower.on_caught_up();
        scene.kit.lateness.note_tick(Duration::from_millis(late_by_ms));
        for &conn in &scene.peers[..copies] {
            let changes = GATEWAYS.map(|name| ProducerRuns { producer: id(name), runs: runs(10) });
            scene.follower.on_have(&mut scene.kit.cx(), conn, changes.to_vec(), false, None).unwrap();
        }
        scene.run_for(STEP).iter().filter(|(_, message)| matches!(message, Message::Want(_))).count()
    };
    assert_eq!(requests_at_once(0, 3), 2);
    assert_eq!(requests_at_once(100, 3), 1);
    assert_eq!(requests_at_once(100, 2), 2);
}

#[test]
fn only_what_no_live_archive_claims_is_told_as_stranded_and_only_once() {
    let mut scene = Scene::new();
    scene.follower.on_follow(&mut scene.kit.cx(), scene.peers[3], None).unwrap();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    let told_after_losing = |scene: &mut Scene, peers: &[usize]| {
        peers.iter().for_each(|&peer| scene.lose(peer));
        scene
            .run_for(LIVE_FOR)
            .iter()
            .filter(|(_, message)| matches!(message, Message::Stranded { .. }))
            .count()
    };
    assert_eq!(told_after_losing(&mut scene, &[0]), 0);
    assert_eq!(told_after_losing(&mut scene, &[1, 2]), 1);
    let (census, is_alarming) = scene.follower.take_census(&mut scene.kit.cx());
    let copies: Vec<_> = census[&id(GATEWAYS[0])].stretches.iter().map(|it| (it.len(), it.copies)).collect();
    assert_eq!((copies, is_alarming), (vec![(10, 0)], true));
}

#[test]
fn a_heartbeat_follows_every_change_to_our_list_even_between_announcements() {
    let mut scene = Scene::new();
    let conn = scene.peers[0];
    scene.follower.on_follow(&mut scene.kit.cx(), conn, None).unwrap();
    scene.run_for(STEP);
    (1..=3).for_each(|end| {
        scene.follower.on_committed(
            &mut scene.kit.cx(),
            &|_| Default::default(),
            vec![(id(GATEWAYS[0]), runs(end))],
        )
    });
    scene.follower.on_ping(&mut scene.kit.cx(), conn, 7);
    let sent = scene.kit.sent(conn);
    assert!(
        matches!(&sent[..], [Message::Have { changes, .. }, Message::Pong(7, ..)] if changes[0].runs == runs(3))
    );
    assert!(!scene.run_for(4 * STEP).iter().any(|(_, message)| matches!(message, Message::Have { .. })));
}

#[test]
fn what_a_dark_archive_claimed_is_known_after_a_restart_though_others_had_it_too() {
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    scene.lose(0);
    scene.run_for(LIVE_FOR);
    scene.kit.store.commit().unwrap();
    let mut restarted = Follower::default();
    restarted.start(&mut scene.kit.cx());
    assert_eq!(restarted.claims().runs(id(ARCHIVES[1]), id(GATEWAYS[0])), runs(10));
}

#[test]
fn what_three_archives_had_is_missed_when_all_roll_back_before_it_was_fetched() {
    let counts = |follower: &mut Follower, kit: &mut Kit| {
        let (census, _) = follower.take_census(&mut kit.cx());
        Vec::from_iter(census[&id(GATEWAYS[0])].stretches.iter().map(|it| (it.positions.clone(), it.copies)))
    };
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    scene.claim(3, 20);
    assert_eq!(counts(&mut scene.follower, &mut scene.kit), [(0..10, 4), (10..20, 1)]);

    (0..4).for_each(|peer| scene.claim(peer, 4));
    assert_eq!(counts(&mut scene.follower, &mut scene.kit), [(0..4, 4), (4..10, 0)]);
    assert!(scene.follower.take_census(&mut scene.kit.cx()).1, "no alarm");

    scene.kit.store.commit().unwrap();
    let mut restarted = Follower::default();
    restarted.start(&mut scene.kit.cx());
    assert_eq!(counts(&mut restarted, &mut scene.kit), [(0..10, 0)]);

    scene.follower.on_caught_up();
    assert!(scene.follower.write_off(&mut scene.kit.cx()));
    assert_eq!(counts(&mut scene.follower, &mut scene.kit), [(0..4, 4)]);
    scene.claim(0, 10);
    assert_eq!(counts(&mut scene.follower, &mut scene.kit), [(0..4, 4), (4..10, 1)]);
}

#[test]
fn an_archive_whose_own_list_is_full_names_the_producers_that_it_leaves_out() {
    let (mut kit, mut follower) = (Kit::new(ARCHIVES[0]), Follower::default());
    follower.start(&mut kit.cx());
    let run = |at| Run { start: 2 * at, end: 2 * at + 1, base: None, tip: BatchId::from_bytes([0; 32]) };
    let runs: Vec<_> = (0..RUNS_PER_PRODUCER as u64).map(run).collect();
    let last = (RUNS_PER_LIST / RUNS_PER_PRODUCER) as u8;
    let held = (0..=last).map(|number| (MachineId::from_bytes([number; 32]), runs.clone()));
    follower.on_committed(&mut kit.cx(), &|_| Default::default(), held.collect());
    assert_eq!(follower.unclaimed_producers().collect::<Vec<_>>(), [MachineId::from_bytes([last; 32])]);
}

#[test]
fn what_others_heard_of_a_dark_archives_backlog_adds_to_what_we_did_and_leaves_the_digest_alone() {
    let mut scene = Scene::new();
    let (producer, newest) = (id(GATEWAYS[0]), Run { start: 90, ..runs(100)[0] });
    let with_backlog = |end| vec![ProducerRuns { producer, runs: vec![runs(end)[0], newest] }];
    let summary = |scene: &mut Scene| {
        let cx = scene.kit.cx();
        scene.follower.snapshot(cx.role, cx.config, cx.roster, &cx.store).summary()
    };
    let empty = summary(&mut scene);
    scene.follower.on_have(&mut scene.kit.cx(), scene.peers[0], with_backlog(10), false, None).unwrap();
    scene.lose(0);
    scene.run_for(LIVE_FOR);
    for (heard, known) in [(30, 40), (20, 40)] {
        let word = super::Word { sender: id(ARCHIVES[2]), witness: id(ARCHIVES[2]) };
        scene.follower.on_stranded(&mut scene.kit.cx(), id(ARCHIVES[1]), word, with_backlog(heard));
        let summary = summary(&mut scene);
        assert_eq!((summary.objects, summary.digest), (known, empty.digest));
    }
}

/// Lists a batch of one object, and gives the run that ends with it.
fn list_one(scene: &mut Scene, first: u64) -> Run {
    let sample = Sample::new(GATEWAYS[0], first, 100);
    sample.put(&mut scene.kit.store);
    Run { start: first, end: first + 1, base: None, tip: sample.batch.id() }
}

fn claim_runs(scene: &mut Scene, peer: usize, producer: MachineId, runs: Vec<Run>) {
    let changes = vec![ProducerRuns { producer, runs }];
    scene.follower.on_have(&mut scene.kit.cx(), scene.peers[peer], changes, false, None).unwrap();
}

#[test]
fn padding_in_a_have_list_does_not_keep_audits_from_what_is_counted() {
    let mut scene = Scene::new();
    scene.kit.config.audit_interval = Duration::from_secs(1);
    let run = list_one(&mut scene, 0);
    claim_runs(&mut scene, 0, id(GATEWAYS[0]), vec![run]);
    claim_runs(&mut scene, 0, id("nobody"), runs(1 << 60));
    while !scene.follower.claims().is_discounted(id(ARCHIVES[1])) {
        scene.run_for(STEP);
        if scene.kit.news().iter().any(|news| matches!(news, News::Ask { .. })) {
            scene.follower.on_audit_reply(&mut scene.kit.cx(), id(ARCHIVES[1]), Some(Reply::Missing));
        }
        assert!(scene.kit.now < Duration::from_secs(600), "it is never audited");
    }
}

#[test]
fn a_claim_that_stays_ahead_of_what_we_have_is_audited_by_its_tip() {
    for is_genuine in [true, false] {
        let mut scene = Scene::new();
        scene.kit.config.audit_interval = Duration::from_secs(1);
        list_one(&mut scene, 0);
        let (mut asked, liar) = (0, id(ARCHIVES[1]));
        for end in 2.. {
            let batch = Sample::new(GATEWAYS[0], end - 1, 10).batch;
            let tip = if is_genuine { batch.id() } else { runs(end)[0].tip };
            claim_runs(&mut scene, 0, id(GATEWAYS[0]), vec![Run { tip, ..runs(end)[0] }]);
            // No request for it has yet had the time to go unanswered.
            scene.kit.advance(Duration::from_secs(1));
            let Follower { audits, claims, fetcher, .. } = &mut scene.follower;
            audits.tick(&mut scene.kit.cx(), claims, fetcher);
            if scene.kit.news().iter().any(|news| matches!(news, News::Ask { .. })) {
                let reply = Reply::Batches(vec![batch.bytes().clone()]);
                scene.follower.on_audit_reply(&mut scene.kit.cx(), liar, Some(reply));
                asked += 1;
            }
            assert!(end < 2_000, "it is never audited");
            if asked == 5 {
                break;
            }
        }
        assert_eq!(scene.follower.claims().is_discounted(liar), !is_genuine);
    }
}

#[test]
fn an_archives_verdict_on_a_liar_outlasts_its_restart_and_ends_with_audits_that_pass() {
    let (mut scene, liar) = (Scene::new(), id(ARCHIVES[1]));
    scene.follower.claims.set_discounted(liar, true);
    scene.run_for(STEP);
    scene.kit.store.commit().unwrap();
    scene.follower = Follower::default();
    scene.follower.start(&mut scene.kit.cx());
    assert!(scene.follower.claims().is_discounted(liar));
    scene.run_for(Duration::from_secs(60));
    assert!(!scene.follower.claims().is_discounted(liar));
}

/// A change to a producer that has many runs.
fn long_entry(number: u64) -> Vec<Run> {
    (0..500 + number).map(|at| Run { start: 2 * at, end: 2 * at + 1, ..runs(1)[0] }).collect()
}

#[test]
fn have_lists_do_not_pile_up_ahead_of_a_followers_next_heartbeat() {
    let mut scene = Scene::new();
    let (conn, producer) = (scene.peers[0], id(GATEWAYS[0]));
    scene.follower.on_follow(&mut scene.kit.cx(), conn, None).unwrap();
    let lists_sent = |scene: &mut Scene, number| {
        scene.follower.on_committed(
            &mut scene.kit.cx(),
            &|_| Default::default(),
            vec![(producer, long_entry(number))],
        );
        let sent = scene.run_for(Duration::from_secs(5));
        sent.iter()
            .filter(|(_, sent)| matches!(sent, Message::Have { changes, .. } if !changes.is_empty()))
            .count()
    };
    assert_eq!((0..10).map(|number| lists_sent(&mut scene, number)).sum::<usize>(), 1);
    scene.follower.on_ping(&mut scene.kit.cx(), conn, 1);
    assert!(matches!(&scene.kit.sent(conn)[..], [Message::Have { .. }, Message::Pong(..)]));
}

#[test]
fn a_follower_asks_for_more_of_a_long_list_at_once_and_for_one_lot_at_a_time() {
    let mut scene = Scene::new();
    let conn = scene.peers[0];
    let mut pings = 0;
    for number in 0..3 {
        claim_runs(&mut scene, 0, id("nobody"), long_entry(number));
        scene.follower.heartbeats.ping_those_due(&mut scene.kit.cx());
        pings += scene.kit.sent(conn).iter().filter(|sent| matches!(sent, Message::Ping(_))).count();
        assert_eq!(pings, 1);
        scene.kit.advance(LIVE_FOR);
    }
}

#[test]
fn rot_is_told_to_the_other_archives_even_in_a_commit_that_adds_more_than_it_takes() {
    let (mut kit, mut follower, producer) = (Kit::new(ARCHIVES[0]), Follower::default(), id(GATEWAYS[0]));
    follower.start(&mut kit.cx());
    let partner = kit.connect(ARCHIVES[1]);
    let with_hole = vec![runs(4)[0], Run { start: 5, ..runs(20)[0] }];
    for (held, is_told) in [(runs(10), false), (runs(12), false), (with_hole, true)] {
        follower.on_committed(&mut kit.cx(), &|_| Default::default(), vec![(producer, held)]);
        assert_eq!(kit.sent(partner).iter().any(|sent| matches!(sent, Message::Refilling)), is_told);
    }
}

#[test]
fn an_archive_that_keeps_moving_a_made_up_claim_is_discounted_and_stays_so() {
    let mut scene = Scene::new();
    for turn in 0..60 {
        claim_runs(&mut scene, 0, id(GATEWAYS[0]), vec![Run { start: 2 * turn, ..runs(2 * turn + 1)[0] }]);
        for _ in 0..12 {
            for (peer, message) in scene.run_for(STEP) {
                let Message::Want(want) = message else { continue };
                scene.follower.on_served(
                    &mut scene.kit.cx(),
                    NOTHING_ARRIVES,
                    scene.peers[peer],
                    want.number,
                );
            }
        }
        let is_discounted = scene.follower.claims().is_discounted(id(ARCHIVES[1]));
        assert!(if turn < 5 { !is_discounted } else { is_discounted || turn < 15 }, "{turn}");
    }
}

#[test]
fn hearsay_takes_nothing_away_from_what_a_dark_archive_told_us() {
    let (producer, dark, told) = (id(GATEWAYS[0]), id(ARCHIVES[1]), runs(10));
    let beyond = (1..=16).map(|n| Run { start: 20 * n, end: 20 * n + 1, ..told[0] }).collect();
    for heard in [runs(1 << 63), runs(1 << 40), beyond] {
        let mut scene = Scene::new();
        scene.claim(0, 10);
        scene.lose(0);
        scene.run_for(LIVE_FOR);
        let word = super::Word { sender: id(ARCHIVES[2]), witness: id(ARCHIVES[2]) };
        scene.follower.on_stranded(
            &mut scene.kit.cx(),
            dark,
            word,
            vec![ProducerRuns { producer, runs: heard }],
        );
        let claims = scene.follower.claims();
        assert!(claims.run_at(dark, producer, 0).is_some());
        assert_eq!(claims.get(dark).unwrap().first_hand(producer), told);
    }
}

#[test]
fn a_twin_that_is_yet_to_be_fetched_does_not_put_the_history_behind_it_below_three() {
    let (mut scene, producer) = (Scene::new(), id(GATEWAYS[0]));
    let history = list_one(&mut scene, 0);
    (0..3).for_each(|peer| claim_runs(&mut scene, peer, producer, vec![history]));
    scene.follower.take_census(&mut scene.kit.cx());

    (0..3).for_each(|peer| scene.claim(peer, 2));
    scene.follower.take_census(&mut scene.kit.cx());
    list_one(&mut scene, 1);
    let (census, is_alarming) = scene.follower.take_census(&mut scene.kit.cx());
    let below: Vec<_> = census[&producer].below_three().map(|it| (it.positions.start, it.len())).collect();
    assert_eq!((below, is_alarming), (vec![(1, 1)], false));
}

/// We have an object, and three peers claim another batch at its position, which never arrives. Each shows one of
/// these if it is asked. Says whether that raises the alarm within a minute, and gives the scene as it then is.
fn is_alarmed_beside(theirs: [&Sample; 3]) -> (bool, Scene) {
    let mut scene = Scene::new();
    let ours = vec![(id(GATEWAYS[0]), vec![list_one(&mut scene, 1)])];
    scene.follower.on_committed(&mut scene.kit.cx(), &|_| Default::default(), ours);
    for (peer, sample) in theirs.iter().enumerate() {
        let run = Run { start: 1, end: 2, base: sample.batch.prev(), tip: sample.batch.id() };
        claim_runs(&mut scene, peer, id(GATEWAYS[0]), vec![run]);
    }
    let mut is_alarmed = false;
    for _ in 0..240 {
        scene.run_for(STEP);
        for news in scene.kit.news() {
            let News::Ask { conn, asker: Asker::Preview(archive), .. } = news else { continue };
            let batch = &theirs[scene.peers.iter().position(|&it| it == conn).unwrap()].batch;
            let reply = Reply::Batches(vec![batch.bytes().clone()]);
            scene.follower.on_preview_reply(&scene.kit.cx(), archive, Some(reply));
        }
        is_alarmed |= scene.follower.take_census(&mut scene.kit.cx()).1;
    }
    (is_alarmed, scene)
}

#[test]
fn a_twin_that_is_slow_to_fetch_raises_no_alarm_and_a_fork_does() {
    let twin = Sample::new(GATEWAYS[0], 1, 100).moved(GATEWAYS[0], 1, Some(BatchId::from_bytes([7; 32])));
    let fork = Sample::new(GATEWAYS[0], 1, 101);
    assert!(is_alarmed_beside([&twin, &fork, &fork]).0);
    assert!(!is_alarmed_beside([&twin, &twin, &fork]).0);
    let (is_alarmed, mut scene) = is_alarmed_beside([&twin; 3]);
    assert!(!is_alarmed);

    (0..2).for_each(|peer| claim_runs(&mut scene, peer, id(GATEWAYS[0]), Vec::new()));
    assert!(scene.follower.take_census(&mut scene.kit.cx()).1);
}

#[test]
fn a_run_that_ends_before_it_starts_is_left_out_while_positions_are_contested() {
    let fork = Sample::new(GATEWAYS[0], 1, 101);
    let (_, mut scene) = is_alarmed_beside([&fork; 3]);
    for (start, end) in [(2, 1), (1, 1)] {
        claim_runs(
            &mut scene,
            0,
            id(GATEWAYS[0]),
            vec![Run { start, end, base: None, tip: fork.batch.id() }],
        );
    }
}

#[test]
fn a_twin_that_was_shown_no_longer_counts_once_its_archive_returns_with_another_batch_there() {
    let twin = Sample::new(GATEWAYS[0], 1, 100).moved(GATEWAYS[0], 1, Some(BatchId::from_bytes([7; 32])));
    let fork = Sample::new(GATEWAYS[0], 1, 101).batch;
    let (_, mut scene) = is_alarmed_beside([&twin; 3]);
    for &conn in &scene.peers[..2] {
        let runs = vec![Run { start: 1, end: 2, base: fork.prev(), tip: fork.id() }];
        let changes = vec![ProducerRuns { producer: id(GATEWAYS[0]), runs }];
        scene.follower.on_have(&mut scene.kit.cx(), conn, changes, true, None).unwrap();
    }
    scene.run_for(2 * LIVE_FOR);
    assert!(scene.follower.take_census(&mut scene.kit.cx()).1);
}

#[test]
fn objects_that_are_claimed_and_not_yet_listed_rest_on_their_claimants() {
    let mut scene = Scene::new();
    let at_risk = |scene: &Scene| {
        let Kit { config, roster, store, .. } = &scene.kit;
        let snapshot = scene.follower.snapshot(Role::Archive, config, roster, store);
        Vec::from_iter(snapshot.resting_on(&[id(ARCHIVES[1])]).into_values().flatten())
    };
    (0..3).for_each(|peer| scene.claim(peer, 8));
    assert_eq!(at_risk(&scene), Vec::from_iter(Some(0..8)));
    scene.claim(3, 8);
    assert_eq!(at_risk(&scene), []);
}

/// A gateway is removed with two batches trusted. `rivals` of its forks have taken every place beside each.
fn after_endless_forks(rivals: std::ops::Range<usize>) -> (Scene, [Sample; 2]) {
    let (mut scene, first) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 10));
    let second = Sample::new(GATEWAYS[0], 1, 10).moved(GATEWAYS[0], 1, Some(first.batch.id()));
    for size in rivals {
        (0..2).for_each(|at| Sample::new(GATEWAYS[0], at, 100 + size).put(&mut scene.kit.store));
    }
    let tips = vec![Tip { start: 0, end: 2, id: second.batch.id() }];
    scene
        .kit
        .roster
        .remove(&signer(ADMIN), vec![Trust { machine: id(GATEWAYS[0]), tips: tips.into() }])
        .unwrap();
    (scene, [first, second])
}

#[test]
fn a_removed_gateways_forks_keep_out_no_trusted_batch_and_keep_no_digests_apart() {
    let digests = [0..RUNS_SIDE_BY_SIDE, 1..RUNS_SIDE_BY_SIDE + 2].map(|rivals| {
        let (mut scene, honest) = after_endless_forks(rivals);
        for sample in honest.iter().rev() {
            assert!(scene.follower.admit(&scene.kit.cx(), &sample.batch, false, Vec::new).is_some());
            sample.put(&mut scene.kit.store);
        }
        assert!(
            scene
                .follower
                .admit(&scene.kit.cx(), &Sample::new(GATEWAYS[0], 0, 20).batch, false, Vec::new)
                .is_none()
        );
        let Kit { config, roster, store, .. } = &scene.kit;
        scene.follower.snapshot(Role::Archive, config, roster, store).summary().digest
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn catching_up_waits_for_what_is_trusted_of_a_removed_gateways_forks_and_for_no_more() {
    let (mut scene, honest) = after_endless_forks(0..RUNS_SIDE_BY_SIDE);
    let has_all = |Scene { kit, follower, .. }: &mut Scene| {
        follower.has_all_we_would_take(&kit.cx(), id(GATEWAYS[0]), &runs(2))
    };
    assert!(!has_all(&mut scene));
    honest.iter().for_each(|sample| sample.put(&mut scene.kit.store));
    assert!(has_all(&mut scene));
}

#[test]
fn a_fork_at_positions_that_were_written_off_is_not_written_off() {
    let (mut kit, claims) = (Kit::new(ADMIN), super::Claims::default());
    let (gone, fork) = (Sample::new(GATEWAYS[0], 0, 10), Sample::new(GATEWAYS[0], 0, 20));
    let mut lost = super::census::Lost::default();
    kit.store.put(&gone.batch, Bodies::Absent).unwrap();
    lost.write_off(&mut kit.cx(), &claims);
    kit.store.put(&fork.batch, Bodies::Absent).unwrap();
    let cx = kit.cx();
    let snapshot = super::Snapshot::of(&cx, &claims, &lost);
    assert_eq!([gone, fork].map(|it| snapshot.is_written_off(&it.batch.reference())), [true, false]);
}

#[test]
fn a_laptops_verdict_outlasts_restarts_and_absence_and_is_lifted_by_many_short_commands() {
    let (mut kit, mut follower, liar) = (Kit::new(ADMIN), Follower::default(), id(ARCHIVES[0]));
    follower.start(&mut kit.cx());
    follower.claims.set_discounted(liar, true);
    let restart = |kit: &mut Kit, follower: &mut Follower| {
        follower.save(&mut kit.cx());
        kit.store.commit().unwrap();
        *follower = Follower::default();
        follower.start(&mut kit.cx());
    };
    restart(&mut kit, &mut follower);
    for _ in 0..100 {
        kit.advance(4 * STEP);
        follower.keep_house(&mut kit.cx());
    }
    let conn = kit.connect(ARCHIVES[0]);
    for _ in 0..32 {
        assert!(follower.claims().is_discounted(liar));
        follower.ping(&mut kit.cx(), conn);
        let Some(Message::Ping(number)) = kit.sent(conn).pop() else { panic!("no ping") };
        follower.on_pong(&mut kit.cx(), conn, number, false).unwrap();
        restart(&mut kit, &mut follower);
    }
    assert!(!follower.claims().is_discounted(liar));
}

fn wants(sent: Vec<(usize, Message)>) -> Vec<(usize, Want)> {
    let want = |(peer, message)| if let Message::Want(want) = message { Some((peer, want)) } else { None };
    sent.into_iter().filter_map(want).collect()
}

#[test]
fn a_large_object_that_is_coming_slowly_by_another_way_keeps_nothing_behind_it_waiting() {
    let (mut scene, large) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 10).batch.reference());
    (0..3).for_each(|peer| scene.claim(peer, 43));
    for _ in 0..240 {
        for (peer, want) in wants(scene.run_for(STEP)) {
            if want.positions == (1..43) {
                return;
            }
            scene.follower.on_declined(scene.peers[peer], large.producer);
            scene.follower.on_coming(scene.kit.now, scene.peers[peer], large);
            scene.follower.on_served(&mut scene.kit.cx(), NOTHING_ARRIVES, scene.peers[peer], want.number);
        }
    }
    panic!("the rest was never asked for");
}

#[test]
fn a_request_that_waits_on_a_busy_radio_keeps_no_archive_from_being_asked() {
    for (claimed, is_withdrawn) in [(0..43, true), (10..43, false)] {
        let mut scene = Scene::new();
        let radio = scene.kit.connect(GATEWAYS[0]);
        scene.follower.take_copies(
            &mut scene.kit.cx(),
            radio,
            runs(10),
            rangemap::RangeSet::from_iter(Some(0..10)),
        );
        let busy_for = |scene: &mut Scene, seconds| {
            let sent = (0..seconds).flat_map(|_| {
                scene.kit.conns.get_mut(radio).unwrap().heard_at = scene.kit.now;
                scene.run_for(4 * STEP)
            });
            (wants(sent.collect()), scene.kit.sent(radio))
        };
        assert!(matches!(busy_for(&mut scene, 10).1[..], [Message::Want(_)]));
        for peer in 0..3 {
            claim_runs(&mut scene, peer, id(GATEWAYS[0]), vec![Run { start: claimed.start, ..runs(43)[0] }]);
        }
        let (asked, told) = busy_for(&mut scene, 2);
        assert_eq!(asked.first().map(|(_, want)| want.positions.clone()), Some(claimed));
        assert_eq!(matches!(told[..], [Message::Withdraw(_)]), is_withdrawn);
    }
}

#[test]
fn a_producers_copy_of_what_is_lost_is_asked_for_before_a_refill_has_ended() {
    let mut scene = Scene::new();
    let (radio, lost) = (scene.kit.connect(GATEWAYS[0]), 43..50);
    (0..3).for_each(|peer| scene.claim(peer, 43));
    scene.follower.take_copies(
        &mut scene.kit.cx(),
        radio,
        runs(50),
        Some(lost.clone()).into_iter().collect(),
    );
    let asked = wants(scene.run_for(4 * STEP));
    assert!(matches!(&scene.kit.sent(radio)[..], [Message::Want(want)] if want.positions == lost));
    assert_eq!(
        Vec::from_iter(asked.into_iter().map(|(_, want)| want.positions)),
        Vec::from_iter(Some(0..43))
    );
}

/// A gateway offers its copies of 43..50, which no archive has, and this many seconds pass. It answers each request with nothing.
/// Says whether it was asked, whether a loss was put to other archives, and what it was told.
fn offer_last_copies(scene: &mut Scene, arrivals: &dyn Arrivals, seconds: u32) -> (bool, bool, Vec<Verdict>) {
    let (book, transfer, mut checks) =
        (Book::default(), Transfer::new(&scene.kit.store), LossChecks::default());
    let gateway = scene.kit.peer(GATEWAYS[0]);
    let question = Question(vec![Stretch { start: 43, count: 7, standing: Standing::Announced, tip: None }]);
    let view = View { follower: &scene.follower, book: &book, transfer: &transfer };
    checks.on_question(&mut scene.kit.cx(), view, gateway, (gateway.id, question), Some(runs(50)));
    let (mut is_asked, mut is_called_lost, mut verdicts) = (false, false, Vec::new());
    for _ in 0..4 * seconds {
        let view = View { follower: &scene.follower, book: &book, transfer: &transfer };
        if checks.advance(&mut scene.kit.cx(), view).is_some() {
            scene.follower.ask_all_afresh(&mut scene.kit.cx());
            checks.on_read(&mut scene.kit.cx(), Certainty::Certain);
        }
        for news in scene.kit.news() {
            if let News::TakeCopies { conn, runs, lost } = news {
                scene.follower.take_copies(&mut scene.kit.cx(), conn, runs, lost);
            }
        }
        let sent = scene.run_with(STEP, arrivals);
        is_called_lost |= sent.iter().any(|(_, it)| matches!(it, Message::FoundLost { .. }));
        for message in scene.kit.sent(gateway.conn) {
            match message {
                Message::Want(want) => {
                    is_asked = true;
                    scene.follower.on_served(&mut scene.kit.cx(), arrivals, gateway.conn, want.number);
                }
                Message::Losses { verdict, .. } => verdicts.extend(verdict),
                _ => {}
            }
        }
    }
    (is_asked, is_called_lost, verdicts)
}

#[test]
fn a_last_copy_is_asked_for_beside_an_archives_slow_answer_and_is_lost_only_if_it_does_not_come() {
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 43));
    let (slow, _) = scene.request();
    let (began, now) = (scene.kit.now, scene.kit.now + 60 * STEP);
    let slow_answer = Endless { conn: scene.peers[slow], began, now, bytes_per_s: 1 << 20 };
    let (is_asked, is_called_lost, _) = offer_last_copies(&mut scene, &slow_answer, 8);
    assert_eq!((is_asked, is_called_lost), (true, true));
}

#[test]
fn an_archive_that_is_too_busy_to_ask_for_a_last_copy_says_that_it_cannot_tell() {
    let (is_asked, is_called_lost, verdicts) =
        offer_last_copies(&mut Scene::new(), &Idle { is_hashing: true }, 40);
    assert_eq!((is_asked, is_called_lost), (false, false));
    assert!(matches!(verdicts[..], [Verdict::CannotTell]));
}

/// A second passes in which every peer sends so much. The first answers no ping.
fn flow_for_a_second(Scene { kit, follower, peers }: &mut Scene, bytes: u64, others_answer: bool) {
    kit.advance(4 * STEP);
    for &conn in peers.iter() {
        let Some(open) = kit.conns.get_mut(conn) else { continue };
        (open.heard_at, open.received_bytes) = (kit.now, open.received_bytes + bytes);
    }
    follower.keep_house(&mut kit.cx());
    for &conn in peers[1..].iter().filter(|_| others_answer) {
        for message in kit.sent(conn) {
            let Message::Ping(number) = message else { continue };
            follower.on_pong(&mut kit.cx(), conn, number, false).unwrap();
        }
    }
}

/// For how many seconds, up to 300, a peer stays live that answers no ping and goes on sending.
fn lasts_unanswered(bytes_per_s: u64, others_answer: bool, pause: Duration) -> usize {
    let mut scene = Scene::new();
    scene.kit.advance(pause);
    let is_live = |_: &usize| {
        flow_for_a_second(&mut scene, bytes_per_s, others_answer);
        scene.follower.claims().counts(id(ARCHIVES[1]))
    };
    (0..300).take_while(is_live).count()
}

#[test]
fn bytes_that_are_still_arriving_do_not_keep_live_an_archive_that_the_others_have_lost() {
    for (witnesses, is_live) in [(1, true), (2, false)] {
        let mut scene = Scene::new();
        for second in 0..30 {
            for &conn in scene.peers[1..=witnesses].iter().filter(|_| second == 13) {
                scene.follower.on_unreachable(&scene.kit.cx(), conn, vec![id(ARCHIVES[1])]);
            }
            flow_for_a_second(&mut scene, 12_000, true);
        }
        assert_eq!(scene.follower.claims().counts(id(ARCHIVES[1])), is_live);
    }
}

#[test]
fn an_archive_that_answers_no_ping_does_not_put_off_being_dark_by_connecting_again() {
    for (others_answer, away) in [(true, Duration::ZERO), (false, 2 * LIVE_FOR)] {
        let mut scene = Scene::new();
        for _ in 0..3 {
            scene.lose(0);
            scene.peers.remove(0);
            scene.run_for(away);
            scene.peers.insert(0, scene.kit.connect(ARCHIVES[1]));
            scene.follower.ping(&mut scene.kit.cx(), scene.peers[0]);
            (0..40).for_each(|_| flow_for_a_second(&mut scene, 30_000, others_answer));
        }
        assert!(scene.follower.claims().get(id(ARCHIVES[1])).unwrap().is_dark(scene.kit.now));
    }
}

#[test]
fn an_archive_is_not_dark_while_its_heartbeat_waits_behind_what_is_arriving() {
    assert_eq!(lasts_unanswered(400, false, Duration::ZERO), 300);
    assert!((60..80).contains(&lasts_unanswered(12_000, true, Duration::ZERO)));
    // Neither a trickle is an excuse, nor what was left in our buffers.
    assert!(lasts_unanswered(100, false, Duration::ZERO) < 30);
    assert!(lasts_unanswered(400, true, Duration::ZERO) < 30);
    assert_eq!(lasts_unanswered(12_000, false, LIVE_FOR), 0);
}

#[test]
fn too_much_hearsay_costs_only_the_sender_who_has_told_the_most() {
    use super::claims::{Claims, Word};
    use crate::limits::{HEARSAY_RUNS, STRANDED_RUNS};

    let (mut kit, mut claims) = (Kit::new(ARCHIVES[0]), Claims::default());
    let [dark, honest, liar] = [1, 2, 3].map(|n| id(ARCHIVES[n]));
    claims.set_archives(&kit.roster, id(ARCHIVES[0]), kit.now);
    claims.hear_of(dark, Word { sender: honest, witness: honest }, id(GATEWAYS[0]), &runs(10));
    let made_up =
        Vec::from_iter((0..STRANDED_RUNS as u64).map(|n| Run { start: 2 * n, ..runs(2 * n + 1)[0] }));
    for number in 0..HEARSAY_RUNS / STRANDED_RUNS {
        let producer = MachineId::from_bytes(*blake3::hash(&number.to_le_bytes()).as_bytes());
        claims.hear_of(dark, Word { sender: liar, witness: liar }, producer, &made_up);
    }
    claims.shed_hearsay(&kit.cx());
    assert_eq!(Vec::from_iter(claims.list_of(dark).unwrap().iter()), [(id(GATEWAYS[0]), &runs(10)[..])]);
}

/// Small parcels that arrive in the same way.
struct Small(Endless);

impl Arrivals for Small {
    fn moved_at(&self, conn: ConnId) -> Now {
        self.0.moved_at(conn)
    }

    fn bulk_bytes(&self, conn: ConnId) -> u64 {
        self.0.bulk_bytes(conn)
    }

    fn is_receiving(&self, conn: ConnId, lane: Lane) -> bool {
        self.0.is_receiving(conn, lane)
    }

    fn is_receiving_large(&self, _: ConnId, _: Lane) -> bool {
        false
    }

    fn awaited_bytes(&self, _: ConnId, _: MachineId) -> u64 {
        0
    }

    fn is_finishing_for(&self, _: MachineId) -> bool {
        false
    }

    fn hint_resumption(&self, _: &mut Cx, _: ConnId, _: MachineId) {}
}

#[test]
fn small_batches_are_not_withdrawn_while_a_thin_line_brings_them_unless_they_only_drip() {
    for (bytes_per_s, is_withdrawn) in [(6_000, false), (100, true)] {
        let mut scene = Scene::new();
        (0..4).for_each(|peer| scene.claim(peer, 10));
        let (peer, _) = scene.request();
        let (conn, began, mut sent) = (scene.peers[peer], scene.kit.now, Vec::new());
        while scene.kit.now < began + Duration::from_secs(45) {
            sent.extend(
                scene.run_with(STEP, &Small(Endless { conn, began, now: scene.kit.now, bytes_per_s })),
            );
        }
        assert_eq!(sent.iter().any(|(_, message)| matches!(message, Message::Withdraw(_))), is_withdrawn);
    }
}

/// After how many seconds, up to 300, the first peer is called dark. It answers no ping, and `each_second` says what else happens.
fn is_called_dark_after(mut each_second: impl FnMut(&mut Scene, usize)) -> usize {
    let mut scene = Scene::new();
    let is_spared = |&second: &usize| {
        each_second(&mut scene, second);
        let is_dark = scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[1]));
        let is_scarce = !scene.follower.claims().counts(id(ARCHIVES[1]));
        assert_eq!(scene.follower.lets_alarm(scene.kit.now, is_scarce), is_dark);
        !is_dark
    };
    (0..300).take_while(is_spared).count()
}

#[test]
fn an_archive_is_not_called_dark_while_a_slow_line_brings_anything_of_its() {
    let behind_our_own_bytes = |scene: &mut Scene, _| {
        scene.kit.conns.sent_bytes += 2_000;
        flow_for_a_second(scene, 10, false);
    };
    assert_eq!(is_called_dark_after(behind_our_own_bytes), 300);
    let behind_anothers = |scene: &mut Scene, _| {
        scene.kit.conns.get_mut(scene.peers[1]).unwrap().received_bytes += 2_000;
        flow_for_a_second(scene, 10, false);
    };
    assert_eq!(is_called_dark_after(behind_anothers), 300);
    assert!(is_called_dark_after(|scene, _| flow_for_a_second(scene, 10, true)) < 28, "the line is fast");
}

#[test]
fn news_that_fills_no_line_does_not_put_off_the_report_of_archives_that_never_answer() {
    let seconds = is_called_dark_after(|scene, _| {
        scene.kit.conns.sent_bytes += 50;
        flow_for_a_second(scene, 150, false);
    });
    assert!(seconds < 28, "it took {seconds} s");
}

/// A laptop that reads from its second peer for a while. The first has gone silent.
fn read_for(seconds: usize, others_answer: bool) -> Scene {
    let mut scene = Scene::of(ADMIN);
    for _ in 0..seconds {
        let heard_at = scene.kit.conns.get(scene.peers[0]).unwrap().heard_at;
        scene.kit.conns.get_mut(scene.peers[1]).unwrap().received_bytes += 8_000;
        flow_for_a_second(&mut scene, 0, others_answer);
        scene.kit.conns.get_mut(scene.peers[0]).unwrap().heard_at = heard_at;
    }
    scene
}

#[test]
fn a_laptop_whose_read_has_just_filled_its_line_hangs_up_on_nobody_unless_others_answer_quickly() {
    for others_answer in [false, true] {
        let Scene { mut kit, mut follower, peers } = read_for(17, others_answer);
        kit.news();
        follower.keep_house(&mut kit.cx());
        let is_closed =
            kit.news().iter().any(|it| matches!(it, News::Close { conn, .. } if *conn == peers[0]));
        assert_eq!(is_closed, others_answer);
    }
}

#[test]
fn a_dial_that_fails_on_a_line_that_a_read_has_filled_is_no_evidence() {
    for others_answer in [false, true] {
        let mut scene = read_for(22, others_answer);
        scene.follower.on_dial_failed(&scene.kit.cx(), id(ARCHIVES[1]));
        assert_eq!(scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[1])), others_answer);
    }
}

#[test]
fn a_lost_connection_is_no_evidence_until_a_dial_fails_or_the_others_agree_or_time_is_up() {
    let lost = |others_answer, evidence: fn(&mut Scene)| {
        is_called_dark_after(|scene, second| {
            match second {
                // By now a ping to each is overdue, unless it answers.
                14 => scene.lose(0),
                22 => evidence(scene),
                _ => {}
            }
            scene.kit.conns.sent_bytes += 2_000;
            flow_for_a_second(scene, 10, others_answer);
        })
    };
    let others_agree = |scene: &mut Scene| {
        for &conn in &scene.peers[1..3] {
            scene.follower.on_unreachable(&scene.kit.cx(), conn, vec![id(ARCHIVES[1])]);
        }
    };
    assert_eq!(lost(false, others_agree), 22);
    assert_eq!(lost(false, |scene| scene.follower.on_dial_failed(&scene.kit.cx(), id(ARCHIVES[1]))), 22);
    assert!(lost(true, |_| ()) < 20, "on a fast line, a redial would have got through");
    assert!((70..80).contains(&lost(false, |_| ())));
}

#[test]
fn a_node_that_wakes_from_a_pause_asks_before_it_calls_any_archive_dark() {
    let mut scene = Scene::new();
    scene.kit.advance(10 * LIVE_FOR);
    scene.follower.refresh_liveness(&mut scene.kit.cx());
    assert!(!scene.follower.claims().counts(id(ARCHIVES[1])));
    assert!(!scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[1])));
    scene.kit.advance(STEP);
    scene.follower.on_dial_failed(&scene.kit.cx(), id(ARCHIVES[1]));
    assert!(scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[1])));
}

/// An archive that has yet to refill, has position 0 of a gateway that is out, and has reached that gateway's cap.
fn beyond_the_cap() -> Scene {
    let (mut scene, gateway) = (Scene::new(), id(GATEWAYS[0]));
    let distrust = Trust { machine: gateway, tips: Vec::new().into() };
    scene.kit.roster.remove(&signer(ADMIN), vec![distrust]).unwrap();
    Sample::new(GATEWAYS[0], 0, 10).put(&mut scene.kit.store);
    scene.follower.suspects.count(gateway, scene.kit.config.suspect_cap_bytes);
    scene.follower.tick_refill(&mut scene.kit.cx());
    scene
}

#[test]
fn the_cap_does_not_keep_out_a_fork_that_an_archive_needs_to_become_whole() {
    let (mut scene, samples) = (beyond_the_cap(), [1, 2].map(|first| Sample::new(GATEWAYS[0], first, 10)));
    let entries = samples.iter().flat_map(|it| it.batch.entries());
    let (items, records) = entries.map(|(item, record)| (item.to_owned(), record)).unzip();
    let draft = Draft { items, records, ..Draft::new(0, samples[0].capsule.id(), 0) };
    let fork = draft.sign(&signer(GATEWAYS[0]), None, None);
    scene.claim(0, 2);
    assert!(scene.follower.admit(&scene.kit.cx(), &fork, false, Vec::new).is_none());
    scene.claim(1, 2);
    assert!(!scene.follower.has_all_we_would_take(&scene.kit.cx(), id(GATEWAYS[0]), &runs(2)));
    assert!(scene.follower.admit(&scene.kit.cx(), &fork, false, Vec::new).is_some());
}

#[test]
fn nor_does_it_wait_for_what_the_cap_keeps_out_because_two_claim_the_end_of_its_run() {
    let mut scene = beyond_the_cap();
    Sample::new(GATEWAYS[0], 2, 10).put(&mut scene.kit.store);
    scene.claim(0, 3);
    let changes =
        vec![ProducerRuns { producer: id(GATEWAYS[0]), runs: vec![Run { start: 2, ..runs(3)[0] }] }];
    scene.follower.on_have(&mut scene.kit.cx(), scene.peers[1], changes, false, None).unwrap();
    assert!(
        scene
            .follower
            .admit(&scene.kit.cx(), &Sample::new(GATEWAYS[0], 1, 10).batch, false, Vec::new)
            .is_none()
    );
    assert!(scene.follower.has_all_we_would_take(&scene.kit.cx(), id(GATEWAYS[0]), &runs(3)));
}

#[test]
fn what_only_this_archive_had_and_could_not_read_is_tried_again_also_after_a_restart() {
    fn run_for(scene: &mut Scene, seconds: u64) -> u64 {
        for _ in 0..seconds {
            let held = scene.kit.store.commit().unwrap().held;
            scene.follower.on_committed(&mut scene.kit.cx(), &|_| Default::default(), held);
            scene.run_for(Duration::from_secs(1));
        }
        scene.kit.store.objects(Shelf::Held, id(GATEWAYS[0]))
    }
    for is_restarted in [false, true] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 10_000));
        let options = Options { keep_reader_seals: true, notes_what_it_holds: true, ..Options::default() };
        scene.kit.disk = MemDisk::new();
        scene.kit.store =
            Store::open(Arc::new(scene.kit.disk.clone()), scene.kit.roster.mesh(), options).unwrap();
        sample.put(&mut scene.kit.store);
        assert_eq!(run_for(&mut scene, 1), 1);
        scene.kit.disk.fail_all_reads(true);
        assert!(scene.kit.store.batch(&sample.batch.reference()).is_err());
        assert_eq!(run_for(&mut scene, 20), 0);
        scene.kit.disk.fail_all_reads(false);
        if is_restarted {
            scene.follower.scrubber = Default::default();
            scene.follower.scrubber.start(&mut scene.kit.cx());
        }
        scene.run_for(Duration::from_secs(40));
        assert_eq!(scene.kit.store.objects(Shelf::Held, id(GATEWAYS[0])), 1);
        run_for(&mut scene, 1);
        assert_eq!(scene.follower.claims().runs(id(ARCHIVES[0]), id(GATEWAYS[0])).len(), 1);
    }
}

/// Three peers have ten objects, and the first of those is arriving from one of them, with no end. Then `scarce` is called
/// with that peer. Gives it, its request's number, and the requests and withdrawals of the next three seconds.
fn beside_a_safe_transfer(scarce: impl Fn(&mut Scene, usize)) -> (usize, u64, Vec<(usize, Message)>) {
    let mut scene = Scene::new();
    (0..3).for_each(|peer| scene.claim(peer, 10));
    let (busy, number) = scene.request();
    let (conn, began) = (scene.peers[busy], scene.kit.now);
    scarce(&mut scene, busy);
    let mut sent = Vec::new();
    for _ in 0..12 {
        sent.extend(scene.run_with(STEP, &Endless { conn, began, now: scene.kit.now, bytes_per_s: 100_000 }));
    }
    sent.retain(|(_, message)| matches!(message, Message::Want(_) | Message::Withdraw(_)));
    (busy, number, sent)
}

#[test]
fn a_safe_transfer_gives_way_to_scarce_objects_of_the_same_gateway() {
    for claimed in [0..20, 10..20] {
        let (busy, number, sent) = beside_a_safe_transfer(|scene, _| {
            claim_runs(scene, 3, id(GATEWAYS[0]), vec![Run { start: claimed.start, ..runs(20)[0] }]);
        });
        let [(from, Message::Withdraw(withdrawn)), (3, Message::Want(want))] = &sent[..] else {
            panic!("{sent:?}")
        };
        assert_eq!((*from, *withdrawn, want.positions.clone()), (busy, number, 10..20));
    }
}

#[test]
fn a_safe_transfer_gives_way_to_another_gateways_scarce_objects_only_if_they_need_its_source() {
    let (busy, number, sent) =
        beside_a_safe_transfer(|scene, it| claim_runs(scene, it, id(GATEWAYS[1]), runs(5)));
    let is_withdrawal =
        |it: &(usize, Message)| matches!(it, (from, Message::Withdraw(n)) if (*from, *n) == (busy, number));
    assert!(sent.iter().any(is_withdrawal), "{sent:?}");

    let (.., sent) = beside_a_safe_transfer(|scene, _| claim_runs(scene, 3, id(GATEWAYS[1]), runs(5)));
    assert!(matches!(sent[..], [(3, Message::Want(_))]), "{sent:?}");
}

#[test]
fn a_transfer_gives_way_that_was_asked_for_before_the_other_holders_had_been_heard() {
    let mut scene = Scene::new();
    scene.claim(0, 10);
    let ((_, number), conn, began) = (scene.request(), scene.peers[0], scene.kit.now);
    (1..3).for_each(|peer| scene.claim(peer, 10));
    scene.claim(3, 20);
    let sent = (0..12).flat_map(|_| {
        let now = scene.kit.now;
        scene.run_with(STEP, &Endless { conn, began, now, bytes_per_s: 100_000 })
    });
    assert!(
        sent.into_iter().any(|it| matches!(it, (0, Message::Withdraw(withdrawn)) if withdrawn == number))
    );
}

#[test]
fn the_scarce_side_of_a_fork_is_asked_for_before_safe_objects() {
    let mut scene = Scene::new();
    let ours = vec![(id(GATEWAYS[0]), vec![list_one(&mut scene, 0)])];
    scene.follower.on_committed(&mut scene.kit.cx(), &|_| Default::default(), ours);
    (0..3).for_each(|peer| scene.claim(peer, 40));
    scene.claim(3, 1);
    let asked = wants(scene.run_for(STEP));
    assert_eq!(asked.first().map(|(peer, want)| (*peer, want.positions.clone())), Some((3, 0..1)));
}

/// For how many seconds the first peer stays live once so many of the other three have lost it.
fn outlives_its_loss(witnesses: usize, mut each_second: impl FnMut(&mut Scene)) -> usize {
    let mut scene = Scene::new();
    // A storm has made round trips long, so our own connection would outlast the heartbeat.
    scene.kit.conns.get_mut(scene.peers[0]).unwrap().rtt = Duration::from_secs(5);
    for &conn in &scene.peers[1..=witnesses] {
        scene.follower.on_unreachable(&scene.kit.cx(), conn, vec![id(ARCHIVES[1])]);
    }
    let is_live = |_: &usize| {
        each_second(&mut scene);
        scene.follower.claims().counts(id(ARCHIVES[1]))
    };
    let seconds = (0..60).take_while(is_live).count();
    assert!(seconds == 60 || witnesses < 2 || scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[1])));
    seconds
}

#[test]
fn a_silent_archive_that_most_others_have_lost_is_dark_before_its_heartbeat_runs_out() {
    let is_silent = |scene: &mut Scene| {
        scene.kit.advance(4 * STEP);
        scene.peers[1..].iter().for_each(|&it| scene.kit.conns.get_mut(it).unwrap().heard_at = scene.kit.now);
        scene.follower.keep_house(&mut scene.kit.cx());
    };
    let (lost, kept) = (outlives_its_loss(2, is_silent), outlives_its_loss(1, is_silent));
    assert!(lost <= 13 && kept >= 19, "{lost} and {kept}");
}

#[test]
fn an_archive_that_only_we_can_reach_stays_live() {
    assert_eq!(outlives_its_loss(3, |scene| drop(scene.run_for(4 * STEP))), 60);
}

#[test]
fn an_archive_that_was_heard_through_others_is_dark_soon_after_they_have_all_lost_it() {
    let mut scene = Scene::of(ADMIN);
    let (nonce, through) = (0..8)
        .flat_map(|_| scene.run_for(STEP))
        .find_map(|(peer, message)| match message {
            Message::Probe { nonce, .. } => Some((nonce, peer)),
            _ => None,
        })
        .expect("a probe of the archive to which there is no connection");
    let list = super::HaveList::default().digest();
    let answer = crate::Answer::sign(&signer(ARCHIVES[0]), nonce, scene.kit.roster.heads(), Some(list));
    scene.follower.on_answer(&mut scene.kit.cx(), scene.peers[through], answer);
    for &conn in &scene.peers {
        scene.follower.on_unreachable(&scene.kit.cx(), conn, vec![id(ARCHIVES[0])]);
    }
    scene.run_for(Duration::from_secs(4));
    assert!(scene.follower.claims().counts(id(ARCHIVES[0])), "it may only be restarting");
    scene.run_for(Duration::from_secs(2));
    assert!(scene.follower.calls_dark(scene.kit.now, id(ARCHIVES[0])));
}

/// A lazy laptop, to which the first peer has shown both sides of a fork at 5..8, and the others only the longer.
fn beside_a_fork(rivals: Vec<blindmesh_store::Band>) -> Scene {
    let (mut scene, gateway) = (Scene::of(ADMIN), id(GATEWAYS[0]));
    let side = |end| Run { start: 5, base: Some(runs(5)[0].tip), ..runs(end)[0] };
    claim_runs(&mut scene, 0, gateway, vec![runs(5)[0], side(8), side(10)]);
    scene
        .follower
        .on_overlaps(id(ARCHIVES[1]), vec![(gateway, crate::wire::Overlaps { rivals, repeated: 0 })]);
    (1..4).for_each(|peer| scene.claim(peer, 10));
    scene
}

#[test]
fn a_lazy_laptop_fetches_nothing_and_counts_the_scarce_side_of_a_fork_but_not_a_twin() {
    for (rivals, scarce) in [(vec![blindmesh_store::Band::new(5..8, 1)], vec![(5..8, 1)]), (vec![], vec![])] {
        let mut scene = beside_a_fork(rivals);
        assert!(wants(scene.run_for(8 * STEP)).is_empty());
        let (census, _) = scene.follower.take_census(&mut scene.kit.cx());
        let below = census[&id(GATEWAYS[0])].below_three().map(|it| (it.positions.clone(), it.copies));
        assert_eq!(Vec::from_iter(below), scarce);
    }
}

#[test]
fn a_lazy_laptop_takes_the_tip_of_a_forks_side_for_no_copy_of_the_rest() {
    let mut scene = Scene::of(ADMIN);
    let (producer, side, other) = (id(GATEWAYS[0]), runs(8)[0], runs(10)[0]);
    claim_runs(&mut scene, 0, producer, vec![side]);
    let tip_alone = Run { start: 7, base: Some(runs(7)[0].tip), ..side };
    (1..4).for_each(|peer| claim_runs(&mut scene, peer, producer, vec![other, tip_alone]));
    let Scene { kit, follower, .. } = &scene;
    let snapshot = follower.snapshot(Role::Analyst, &kit.config, &kit.roster, &kit.store);
    assert!(snapshot.resting_on(&[id(ARCHIVES[1])])[&producer].contains(&6));
}

#[test]
fn a_lazy_laptop_takes_no_run_for_a_copy_of_another_until_three_archives_have_shown_its_tip() {
    let mut scene = Scene::of(ADMIN);
    scene.claim(0, 8);
    (1..4).for_each(|peer| scene.claim(peer, 10));
    for shown_by in &ARCHIVES[2..] {
        let Scene { kit, follower, .. } = &mut scene;
        let snapshot = follower.snapshot(Role::Analyst, &kit.config, &kit.roster, &kit.store);
        assert!(!snapshot.resting_on(&[id(ARCHIVES[1])]).is_empty());
        follower.note_shown(id(shown_by), runs(8)[0].tip, &runs(10)[0]);
    }
    let Scene { kit, follower, .. } = &scene;
    let snapshot = follower.snapshot(Role::Analyst, &kit.config, &kit.roster, &kit.store);
    assert!(snapshot.resting_on(&[id(ARCHIVES[1])]).is_empty());
}

#[test]
fn a_lazy_laptop_traces_a_shown_tip_along_the_run_that_has_it_even_once_that_has_grown() {
    let (mut scene, producer) = (Scene::of(ADMIN), id(GATEWAYS[0]));
    let other_side = Run { start: 5, base: Some(BatchId::from_bytes([77; 32])), ..runs(9)[0] };
    scene.claim(0, 8);
    for peer in 1..4 {
        scene.follower.note_shown(id(ARCHIVES[peer + 1]), runs(8)[0].tip, &runs(10)[0]);
        claim_runs(&mut scene, peer, producer, vec![runs(12)[0], other_side]);
    }
    let Scene { kit, follower, .. } = &scene;
    let snapshot = follower.snapshot(Role::Analyst, &kit.config, &kit.roster, &kit.store);
    assert!(snapshot.unplaced_of(producer, &[id(ARCHIVES[1])]).is_empty());
}

#[test]
fn a_lazy_laptop_discounts_an_archive_that_cannot_show_what_it_alone_claims_before_that_raises_the_alarm() {
    let (mut scene, liar) = (Scene::of(ADMIN), id(ARCHIVES[1]));
    scene.claim(0, 10);
    for _ in 0..160 {
        scene.run_for(STEP);
        for news in scene.kit.news() {
            if let News::Ask { asker: Asker::Audit(archive), .. } = news {
                scene.follower.on_audit_reply(&mut scene.kit.cx(), archive, Some(Reply::Batches(Vec::new())));
            }
        }
        assert!(!scene.follower.take_census(&mut scene.kit.cx()).1);
    }
    assert!(scene.follower.claims().is_discounted(liar));
}

#[test]
fn a_lazy_laptop_remembers_the_runs_that_two_archives_claim_and_not_one_archives_word() {
    let mut scene = Scene::of(ADMIN);
    (0..2).for_each(|peer| scene.claim(peer, 10));
    scene.claim(2, 99);
    scene.follower.save(&mut scene.kit.cx());
    scene.kit.run_jobs();
    let (kit, mut restarted) = (&mut scene.kit, Follower::default());
    restarted.start(&mut kit.cx());
    let snapshot = restarted.snapshot(Role::Analyst, &kit.config, &kit.roster, &kit.store);
    assert_eq!(snapshot.last_runs(id(GATEWAYS[0])), runs(10));
}

#[test]
fn runs_that_no_two_archives_have_alike_are_remembered_after_shares_have_ended() {
    let mut scene = Scene::of(ADMIN);
    for copies in [Some(3), None] {
        scene.kit.roster.set_copies(&crate::kit::signer(ADMIN), copies).unwrap();
    }
    let later = Run { start: 5, base: Some(runs(5)[0].tip), ..runs(10)[0] };
    scene.claim(0, 5);
    scene.claim(1, 10);
    claim_runs(&mut scene, 2, id(GATEWAYS[0]), vec![later]);
    let snapshot =
        scene.follower.snapshot(Role::Analyst, &scene.kit.config, &scene.kit.roster, &scene.kit.store);
    assert!(snapshot.last_runs(id(GATEWAYS[0])).contains(&runs(10)[0]));
}

#[test]
fn an_object_at_two_positions_counts_once_though_only_two_archives_are_in_reach() {
    let producer = id(GATEWAYS[0]);
    let counted = |Scene { kit, follower, .. }: &mut Scene| {
        follower.take_census(&mut kit.cx()).0[&producer]
            .distinct_objects()
            .map(|(_, objects)| objects)
            .sum::<u64>()
    };
    let (mut archive, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 10));
    // A card that is put back again and again sends what it has at ever later positions.
    let heard = Heard {
        frontier: Point { era: Default::default(), end: 0 },
        eras: 99,
        is_return: false,
        predates_start: false,
    };
    for first in [0, 5] {
        let (items, records) = sample.batch.entries().map(|(item, record)| (item.to_owned(), record)).unzip();
        let era = Era { heard: Some(heard), ..Era::default() };
        let draft = Draft { items, records, era, ..Draft::new(first, sample.capsule.id(), 0) };
        let batch = draft.sign(&signer(GATEWAYS[0]), None, None);
        Sample { batch, capsule: sample.capsule.clone(), body: sample.body.clone() }
            .put(&mut archive.kit.store);
    }
    let held = archive.kit.store.runs(Shelf::Held, producer).to_vec();
    let overlaps =
        super::announce::overlaps_of(&archive.kit.cx(), producer).expect("the index knows of the twin");
    archive.follower.on_committed(
        &mut archive.kit.cx(),
        &|_| Default::default(),
        vec![(producer, held.clone())],
    );
    claim_runs(&mut archive, 0, producer, held.clone());
    assert_eq!(counted(&mut archive), 1);

    let mut laptop = Scene::of(ADMIN);
    for peer in 0..2 {
        claim_runs(&mut laptop, peer, producer, held.clone());
        laptop.follower.on_overlaps(id(ARCHIVES[1 + peer]), vec![(producer, overlaps.clone())]);
    }
    assert_eq!(counted(&mut laptop), 1);
}

#[test]
fn a_piece_of_a_retired_gateways_log_does_not_make_a_trusted_fork_suspect() {
    let (mut scene, producer) = (Scene::of(ADMIN), id(GATEWAYS[0]));
    let sides = [runs(20), runs(30)].concat();
    claim_runs(&mut scene, 0, producer, sides.clone());
    let rivals = vec![blindmesh_store::Band::new(1..20, 1)];
    scene
        .follower
        .on_overlaps(id(ARCHIVES[1]), vec![(producer, crate::wire::Overlaps { rivals, repeated: 0 })]);
    claim_runs(&mut scene, 1, producer, vec![Run { start: 5, ..runs(10)[0] }]);
    let tips = Vec::from_iter(sides.iter().map(|run| Tip { start: run.start, end: run.end, id: run.tip }));
    let snapshot =
        scene.follower.snapshot(Role::Analyst, &scene.kit.config, &scene.kit.roster, &scene.kit.store);
    assert_eq!(snapshot.split_unlisted(producer, &tips), (49, 0));
    assert_eq!(snapshot.split_unlisted(producer, &tips[1..]), (30, 19));
}
