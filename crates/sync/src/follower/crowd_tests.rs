//! The follower alone, among more archives than tell each other everything.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchId, MachineId};
use blindmesh_store::Run;

use super::Follower;
use super::growth::YOUTH;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, request};
use crate::peers::Peer;
use crate::wire::{Message, ProducerRuns};

const SECOND: Duration = Duration::from_secs(1);
const STATIONS: usize = 400;

struct Node {
    kit: Kit,
    follower: Follower,
}

fn run(start: u64, end: u64) -> Run {
    Run { start, end, base: None, tip: BatchId::from_bytes([end as u8; 32]) }
}

fn stations() -> impl Iterator<Item = String> {
    (0..STATIONS).map(|number| format!("gauge-{number}"))
}

impl Node {
    fn new(me: &str) -> Self {
        let (mut kit, mut follower) = (Kit::new(me), Follower::default());
        let gateways = stations().map(|name| request(&name, Role::Gateway));
        kit.admit_beyond_limits(ADMIN, gateways.chain([request("sixth", Role::Archive)]));
        follower.start(&mut kit.cx());
        Self { kit, follower }
    }

    /// Asks for a heartbeat, and is given one.
    fn hear(&mut self, archive: Peer) {
        self.follower.ping(&mut self.kit.cx(), archive.conn);
        self.answer_pings(archive);
    }

    fn answer_pings(&mut self, archive: Peer) {
        for sent in self.kit.sent(archive.conn) {
            if let Message::Ping(number) | Message::Beat { number, .. } = sent {
                self.follower.on_pong(&mut self.kit.cx(), archive.conn, number, false).unwrap();
            }
        }
    }

    /// Hands what a peer has been sent to its follower.
    fn take(&mut self, from: Peer, messages: Vec<Message>) {
        let (cx, follower) = (&mut self.kit.cx(), &mut self.follower);
        for message in messages {
            match message {
                Message::Follow(digest) => follower.on_follow(cx, from.conn, digest).unwrap(),
                Message::FollowLike(parts) => follower.on_follow_like(cx, from.conn, &parts).unwrap(),
                Message::Have { changes, fresh, of } => {
                    follower.on_have(cx, from.conn, changes, fresh, of).unwrap()
                }
                Message::HaveLike { same, changes } => {
                    follower.on_have_like(cx, from, &same, changes).unwrap()
                }
                Message::Ping(number) => follower.on_ping(cx, from.conn, number),
                Message::Pong(number, _) => follower.on_pong(cx, from.conn, number, false).unwrap(),
                _ => {}
            }
        }
    }
}

/// An archive that has been told of ten objects by another, and has seen that one's pledge of twenty.
fn with_a_pledge() -> (Node, Peer, MachineId) {
    let (mut node, producer) = (Node::new(ARCHIVES[0]), id(GATEWAYS[0]));
    let holder = node.kit.peer(ARCHIVES[1]);
    let changes = vec![ProducerRuns { producer, runs: vec![run(0, 10)] }];
    node.take(holder, vec![Message::Have { changes, fresh: true, of: None }]);
    node.hear(holder);
    node.follower.on_announced(
        &mut node.kit.cx(),
        &|_| Default::default(),
        producer,
        &[(holder.id, run(0, 20))],
    );
    node.kit.advance(SECOND);
    (node, holder, producer)
}

#[test]
fn a_pledge_counts_as_a_claim_only_until_a_heartbeat_should_have_confirmed_it() {
    let (mut node, holder, producer) = with_a_pledge();
    for end in [20, 10] {
        node.hear(holder);
        assert_eq!(node.follower.claims().runs(holder.id, producer), [run(0, end)]);
        node.kit.advance(YOUTH);
    }
}

#[test]
fn a_pledge_stops_counting_at_once_when_its_archive_tells_of_a_loss() {
    let (mut node, holder, producer) = with_a_pledge();
    node.follower.doubt_pledges_by(&mut node.kit.cx(), holder.id);
    node.answer_pings(holder);
    assert_eq!(node.follower.claims().runs(holder.id, producer), [run(0, 10)]);
}

#[test]
fn a_copy_stops_being_young_when_an_archive_is_lost_or_its_publisher_waits_in_vain() {
    let (mut node, producer) = (Node::new(ARCHIVES[0]), id(GATEWAYS[0]));
    let [follower, lost, gateway] = [ARCHIVES[1], ARCHIVES[2], GATEWAYS[0]].map(|name| node.kit.peer(name));
    node.take(follower, vec![Message::Follow(None)]);
    let (cx, follower) = (&mut node.kit.cx(), &mut node.follower);

    follower.on_committed(cx, &|_| Default::default(), vec![(producer, vec![run(0, 1)])]);
    follower.on_closed(cx, gateway.conn, gateway.id);
    assert!(follower.has_young_copies(producer));
    follower.on_closed(cx, lost.conn, lost.id);
    assert!(!follower.has_young_copies(producer));

    follower.on_committed(cx, &|_| Default::default(), vec![(producer, vec![run(0, 2)])]);
    assert!(follower.has_young_copies(producer));
    follower.seek_holders(cx, producer);
    assert!(!follower.has_young_copies(producer));
}

#[test]
fn a_new_laptop_is_sent_two_whole_lists_and_of_the_others_only_the_parts_that_differ() {
    let (mut laptop, mut sent_entries) = (Node::new(ADMIN), Vec::new());
    let peers = ARCHIVES.map(|name| laptop.kit.peer(name));
    peers.iter().for_each(|peer| laptop.follower.on_opened(&mut laptop.kit.cx(), peer.conn, peer.id));
    for (number, peer) in peers.into_iter().enumerate() {
        let mut archive = Node::new(ARCHIVES[number]);
        // Each lacks one station, and is ahead of the rest in another.
        let mut held = Vec::from_iter(stations().map(|name| (id(&name), vec![run(0, 10)])));
        (held[number].1, held[100 + number].1) = (Vec::new(), vec![run(0, 11)]);
        archive.follower.on_committed(&mut archive.kit.cx(), &|_| Default::default(), held.clone());
        let caller = archive.kit.peer(ADMIN);

        laptop.follower.follow_those_waiting(&mut laptop.kit.cx());
        archive.take(caller, laptop.kit.sent(peer.conn));
        let answer = archive.kit.sent(caller.conn);
        sent_entries.extend(answer.iter().filter_map(|it| match it {
            Message::Have { changes, .. } | Message::HaveLike { changes, .. } => Some(changes.len()),
            _ => None,
        }));
        laptop.take(peer, answer);
        assert!(laptop.follower.claims().counts(peer.id));
        assert!(
            held.iter().all(|(producer, runs)| laptop.follower.claims().runs(peer.id, *producer) == runs)
        );
    }
    let (whole, parts) = sent_entries.split_at(2);
    assert!(whole == [STATIONS - 1; 2] && parts.iter().all(|&it| it < STATIONS / 8), "{sent_entries:?}");
}
