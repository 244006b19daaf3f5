//! The follower of one archive in a national network, whose other archives have told it of their shares.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use blindmesh_roster::{Offer, Role};
use blindmesh_seal::{BatchId, MachineId};
use blindmesh_store::Run;

use super::Follower;
use crate::chores::Chores;
use crate::kit::{ADMIN, ARCHIVES, Kit, id, key, request};
use crate::limits::LIVE_AFTER_CLOSE;
use crate::news::News;
use crate::peers::Peer;
use crate::wire::{Message, ProducerRuns};
use crate::{Keepers, Shares};

struct Node {
    kit: Kit,
    follower: Follower,
    producers: Vec<MachineId>,
    peers: BTreeMap<MachineId, Peer>,
}

impl Node {
    /// The `dark` archives have never been heard.
    fn among(producers: usize, archives: usize, dark: usize) -> Self {
        let (mut kit, mut follower) = (Kit::new(ARCHIVES[0]), Follower::default());
        let offer = Offer { room: NonZeroU64::new(1 << 40), ..Offer::default() };
        let archives = Vec::from_iter((0..archives).map(|n| format!("archive-{n}")));
        let producers = Vec::from_iter((0..producers).map(|n| format!("gauge-{n}")));
        let offering = |name: &String| request(name, Role::Archive).offering(&key(name), offer).unwrap();
        kit.set_copies(6);
        kit.admit_beyond_limits(ADMIN, archives[ARCHIVES.len()..].iter().map(offering));
        kit.admit_beyond_limits(ADMIN, producers.iter().map(|name| request(name, Role::Gateway)));
        kit.shares = Shares::of(&kit.roster);
        follower.start(&mut kit.cx());
        kit.shares = follower.survey_shares(&mut kit.cx()).unwrap();
        let peers = archives[1 + dark..].iter().map(|name| (id(name), kit.peer(name))).collect();
        let mut node = Self { kit, follower, producers: producers.iter().map(|it| id(it)).collect(), peers };
        node.write(0..node.producers.len(), 10);
        node
    }

    /// Five seconds pass, in which the keepers of some producers come to have their logs up to `end`.
    fn write(&mut self, producers: std::ops::Range<usize>, end: u64) {
        self.kit.advance(Duration::from_secs(5));
        let run = Run { start: 0, end, base: None, tip: BatchId::from_bytes([end as u8; 32]) };
        for &producer in &self.producers[producers] {
            let Keepers::These(keepers) = self.kit.shares.keepers(producer) else { unreachable!() };
            for peer in keepers.iter().filter_map(|it| self.peers.get(it)) {
                let changes = vec![ProducerRuns { producer, runs: vec![run] }];
                self.follower.on_have(&mut self.kit.cx(), peer.conn, changes, false, None).unwrap();
            }
        }
        for peer in self.peers.values() {
            self.follower.ping(&mut self.kit.cx(), peer.conn);
            for sent in self.kit.sent(peer.conn) {
                if let Message::Ping(number) | Message::Beat { number, .. } = sent {
                    self.follower.on_pong(&mut self.kit.cx(), peer.conn, number, false).unwrap();
                }
            }
        }
    }

    fn time<T>(&mut self, work: impl FnOnce(&mut Follower, &mut crate::cx::Cx) -> T) -> Duration {
        let began = Instant::now();
        work(&mut self.follower, &mut self.kit.cx());
        began.elapsed()
    }
}

#[test]
fn a_census_counts_again_only_what_has_changed_and_still_notices_a_loss_at_once() {
    let mut node = Node::among(100, 20, 0);
    let recounted = |node: &mut Node| {
        let mut due = node.follower.tallies.clone().take_outdated(&node.kit.cx(), &node.follower.claims);
        Chores::run(&mut node.kit.cx(), |cx, slice| node.follower.watch_copies(cx, slice));
        due.retain(|it| node.producers.contains(it));
        due
    };
    assert_eq!(recounted(&mut node).len(), 100);
    node.write(7..8, 11);
    assert_eq!(recounted(&mut node), node.producers[7..8]);

    let quiet = node.producers[0];
    for archive in Vec::from_iter(node.follower.claims.live_runs(quiet).skip(2).map(|(archive, _)| archive)) {
        let lost = node.peers.remove(&archive).unwrap();
        node.kit.disconnect(lost.conn);
        node.follower.on_closed(&node.kit.cx(), lost.conn, archive);
    }
    node.kit.advance(LIVE_AFTER_CLOSE);
    node.write(0..0, 12);
    assert!(recounted(&mut node).contains(&quiet));
    assert!(node.follower.alarm.below_three().any(|(producer, _)| producer == quiet));
}

#[test]
fn the_summary_that_is_kept_for_visitors_follows_writes_and_losses() {
    let mut node = Node::among(100, 20, 0);
    for end in 11..30 {
        node.write(end..end + 3, end as u64);
        let follower = &mut node.follower;
        let afresh = super::Snapshot::of(&node.kit.cx(), &follower.claims, &follower.lost).summary();
        assert_eq!(follower.summary_for_visitors(&mut node.kit.cx()), afresh);

        let (archive, lost) = node.peers.pop_first().unwrap();
        node.kit.disconnect(lost.conn);
        node.follower.on_closed(&node.kit.cx(), lost.conn, archive);
    }
}

#[test]
fn a_keeper_does_not_ask_every_archive_about_what_it_fetches_anyway() {
    let mut node = Node::among(100, 20, 0);
    for end in 11..14 {
        node.kit.news();
        node.write(0..100, end);
        Chores::run(&mut node.kit.cx(), |cx, slice| node.follower.review_share(cx, slice));
    }
    assert!(!node.follower.share.producers().is_empty());
    assert!(!node.kit.news().iter().any(|news| matches!(news, News::AskAbout(_))));
}

#[test]
fn an_archive_that_has_just_connected_is_asked_for_heartbeats_sooner_and_then_as_seldom_as_any() {
    let Node { mut kit, mut follower, peers, .. } = Node::among(0, 120, 0);
    let mut asked_at = BTreeMap::<_, Vec<_>>::new();
    for second in 1..=160 {
        kit.advance(Duration::from_secs(1));
        follower.heartbeats.ping_those_due(&mut kit.cx());
        for conn in peers.values().map(|peer| peer.conn) {
            for sent in kit.sent(conn) {
                if let Message::Ping(number) | Message::Beat { number, .. } = sent {
                    follower.heartbeats.on_pong(&mut kit.cx(), conn, number).unwrap();
                    asked_at.entry(conn).or_default().push(second);
                }
            }
        }
    }
    for seconds in peers.values().map(|peer| &asked_at[&peer.conn]) {
        let late = seconds.iter().filter(|&&second| second > 100).count();
        assert!(seconds[0] <= 8 && seconds[1] <= 21 && late <= 3, "{seconds:?}");
    }
}

/// `cargo test --release -p blindmesh-sync national -- --ignored --nocapture`
#[test]
#[ignore = "a benchmark"]
fn time_what_holds_the_engines_lock() {
    for dark in [0, 24] {
        let mut node = Node::among(10_000, 120, dark);
        for (end, writers) in (11..).zip([55, 55, 55, 55, 3_000, 3_000]) {
            node.write(0..writers, end);
            let review = node.time(|it, cx| Chores::run(cx, |cx, slice| it.review_share(cx, slice)));
            let watch = node.time(|it, cx| Chores::run(cx, |cx, slice| it.watch_copies(cx, slice)));
            let summary = node.time(|it, cx| it.summary_for_visitors(cx));
            println!(
                "{dark} dark, {writers} writing: {review:.1?} review, {watch:.1?} watch, {summary:.1?} summary"
            );
        }
        let darkness =
            node.time(|it, cx| Chores::run(cx, |cx, slice| it.stranded.announce(cx, &it.claims, slice)));
        let census = node.time(Follower::take_census);
        let outlook = node.time(|it, cx| it.outlook_of_shares(cx));
        let saving = node.time(Follower::remember_runs);
        println!("{darkness:.1?} darkness, {census:.1?} census, {outlook:.1?} outlook, {saving:.1?} saving");
    }
}
