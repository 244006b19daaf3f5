//! What one archive can make a gateway spend.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use blindmesh_roster::{Request, Role, Trust};
use blindmesh_seal::{MachineKey, SeededEntropy};
use blindmesh_sync::wire::{Contents, Lane, Message, Want};
use blindmesh_sync::{Embargo, LinkCosts};

use crate::*;

const HOSTILE: Who = ARCHIVES[3];
const BUDGET: u64 = 5_000_000;

fn set_spent(ring: &mut Ring, spent: u64) {
    ring.engine(GATEWAY).set_link_costs(LinkCosts {
        spent,
        budget: Some(BUDGET),
        spared: 0,
        bulky_room: None,
    });
}

/// A gateway with a budget, which keeps spare copies of these many objects of 100 kB.
fn gateway_with_copies(objects: usize) -> Ring {
    let mut ring = Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
    set_spent(&mut ring, 1_000_000);
    for _ in 0..objects {
        ring.save_sized(GATEWAY, 100_000);
        ring.run_for(SECOND);
    }
    assert_eq!(ring.replicated.len(), objects);
    ARCHIVES.into_iter().for_each(|archive| ring.stop(archive));
    ring
}

/// What an attack costs in all on ten connections, with a restart after every other. It says what each step has cost.
fn cost_of(ring: &mut Ring, mut attack: impl FnMut(&mut Ring, Line) -> u64) -> u64 {
    let mut cost = 0;
    for round in 0..10 {
        let line = ring.break_in(HOSTILE, GATEWAY);
        for _ in 0..100 {
            if ring.lines().contains(&line) {
                cost += attack(ring, line);
                ring.settle();
            }
        }
        ring.hang_up(line);
        if round % 2 == 1 {
            ring.restart(GATEWAY);
            set_spent(ring, 1_000_000);
        }
    }
    cost
}

fn ask_for_copies(ring: &mut Ring, line: Line) -> u64 {
    let (producer, run) = (CAST.signers[GATEWAY].id(), runs(ring, GATEWAY, GATEWAY)[0]);
    let (positions, max_bytes) = (run.positions(), 1 << 20);
    let want = Want { number: 0, producer, run, positions, newest_first: false, bodies: true, max_bytes };
    (0..4).for_each(|_| ring.say(line, &Message::Want(want.clone())));
    ring.settle();
    let size = |heard| match heard {
        Message::Offer { contents: Contents::Small { size, .. }, .. } => size,
        _ => 0,
    };
    ring.overhear(line).into_iter().map(size).sum()
}

#[test]
fn an_archive_gets_only_its_share_of_spare_copies_until_the_next_month() {
    let mut ring = gateway_with_copies(2);
    for _month in 0..2 {
        let cost = cost_of(&mut ring, ask_for_copies);
        assert!((BUDGET / 10..BUDGET / 4).contains(&cost), "{cost}");
        set_spent(&mut ring, 0);
        set_spent(&mut ring, 1_000_000);
    }
}

#[test]
fn useless_talk_and_records_count_against_an_archive_across_connections_and_restarts() {
    let record = CAST.roster.beyond(std::iter::empty())[0].bytes().clone();
    let records = Message::Records { records: vec![record; 4], heads: None };
    for talk in [Message::Unreachable(vec![CAST.signers[HOSTILE].id(); 200]), records] {
        let cost = cost_of(&mut gateway_with_copies(0), |ring, line| {
            ring.say(line, &talk);
            frame(&talk).len() as u64
        });
        assert!(cost < BUDGET / 5, "{cost}");
    }
}

#[test]
fn archives_that_have_all_lost_more_than_their_shares_are_mended_all_the_same() {
    let mut ring = gateway_with_copies(30);
    ARCHIVES.into_iter().for_each(|archive| ring.start(archive, |_| {}));
    let (offers, now) = (Rc::new(RefCell::new(Vec::new())), ring.now);
    let seen = Rc::clone(&offers);
    ring.tap = Box::new(move |from, sent| {
        if let (GATEWAY, Some(Message::Offer { contents, .. })) = (from, message(sent.clone())) {
            seen.borrow_mut().push(contents);
        }
        vec![sent]
    });
    ring.engine(GATEWAY).sync(now);
    ring.run_for(120 * SECOND);
    let offers = offers.take();
    // It also tells readers of those that it could only send with no keys.
    let is_account = |it: &&Contents| matches!(it, Contents::Small { first, size: 0 } if *first >= blindmesh_seal::LOSS_LOG);
    assert_eq!(BTreeSet::from_iter(offers.iter().filter(|it| !is_account(it))).len(), 30);
    assert!(offers.len() as u64 * 100_000 < BUDGET, "{}", offers.len());
}

#[test]
fn mending_waits_for_what_has_no_copy_yet() {
    let mut ring = gateway_with_copies(3);
    let line = ring.break_in(HOSTILE, GATEWAY);
    ring.settle();
    ring.save_sized(GATEWAY, 200_000);
    let (producer, run) = (CAST.signers[GATEWAY].id(), runs(&mut ring, GATEWAY, GATEWAY)[0]);
    let (positions, max_bytes) = (run.positions(), 1 << 20);
    let want = Want { number: 0, producer, run, positions, newest_first: false, bodies: true, max_bytes };
    ring.say(line, &Message::Want(want));
    ring.settle();
    let lane = |heard| if let Message::Offer { lane, .. } = heard { Some(lane) } else { None };
    let is_mending = ring.overhear(line).into_iter().filter_map(lane).map(|lane| lane == Lane::Bulk);
    assert_eq!(Vec::from_iter(is_mending.take(2)), [false, true]);
}

/// A gateway that shuns one archive for the copies that it has asked for. An honest one asks if a thief's archives keep theirs back.
fn gateway_that_shuns() -> Ring {
    let mut ring = gateway_with_copies(2);
    cost_of(&mut ring, ask_for_copies);
    ARCHIVES.into_iter().for_each(|archive| ring.start(archive, |_| {}));
    ring
}

/// Plays syncs in which that archive passes no records on. At each call it sends this frame in pieces, as a radio would.
/// Says how many bytes the gateway has read of those.
fn cost_of_calls(ring: &mut Ring, syncs: u32, long_frame: &Message) -> u64 {
    ring.tap = Box::new(|from, sent| match (from, message(sent.clone())) {
        (HOSTILE, Some(Message::Records { .. } | Message::Removal(..))) => Vec::new(),
        _ => vec![sent],
    });
    let (long_frame, mut cost, mut called) = (frame(long_frame), 0, BTreeSet::new());
    for step in 0..60 * syncs {
        let now = ring.now;
        if step % 60 == 0 {
            ring.engine(GATEWAY).sync(now);
        }
        ring.run_for(SECOND);
        let is_call =
            |&line: &Line| line.0 == GATEWAY && ring.far_end(line).is_some_and(|far| far.0 == HOSTILE);
        let Some(line) = ring.lines().into_iter().find(is_call).filter(|&it| called.insert(it)) else {
            continue;
        };
        for piece in long_frame.chunks(1400) {
            if ring.lines().contains(&line) {
                ring.engine(GATEWAY).count_received(line.1, piece.len());
                cost += piece.len() as u64;
                ring.settle();
            }
        }
        if ring.lines().contains(&line) {
            ring.inject(line, long_frame.clone());
        }
    }
    cost
}

/// Gives that archive alone a removal of more than 40 KiB.
fn long_removal(ring: &mut Ring) -> Message {
    let (mut roster, mut entropy, now) = (CAST.roster.clone(), SeededEntropy::new([3; 32]), ring.now);
    let request = |number| {
        let key = MachineKey::generate(&mut entropy);
        Request::new(&key, Role::Gateway, &format!("thiefs-{number}"), None, None, None).unwrap()
    };
    roster.admit(&CAST.signers[ADMIN], &Vec::from_iter((0..1_500).map(request)), false).unwrap();
    for who in ARCHIVES.into_iter().chain([GATEWAY]) {
        ring.engine(who).add_roster(now, &roster).unwrap();
    }
    ring.run_for(60 * SECOND);
    let thiefs = roster.members().filter(|it| CAST.roster.member(it.id).is_none());
    let targets = thiefs.map(|it| Trust { machine: it.id, tips: [].into() }).collect();
    let removal = roster.remove(&CAST.signers[ADMIN], targets).unwrap().bytes().clone();
    assert!(removal.len() > 50_000, "{}", removal.len());
    let now = ring.now;
    ring.engine(HOSTILE).add_roster(now, &roster).unwrap();
    Message::Removal(removal, None)
}

#[test]
fn an_archive_that_is_shunned_for_copies_can_still_show_a_long_removal() {
    let mut ring = gateway_that_shuns();
    let removal = long_removal(&mut ring);
    assert!(cost_of_calls(&mut ring, 25, &removal) > 0, "it was never called");
    assert_eq!(ring.engine(GATEWAY).embargo(), Some(Embargo::Awaited));
}

#[test]
fn a_shunned_witness_has_only_one_share_for_long_frames_whatever_they_hold() {
    let mut ring = gateway_that_shuns();
    long_removal(&mut ring);
    let talk = Message::Unreachable(vec![CAST.signers[HOSTILE].id(); 8_000]);
    // Beyond its share it has 40 KiB at each call. All 25 frames would be 6.8 MB.
    let cost = cost_of_calls(&mut ring, 25, &talk);
    assert!((1..BUDGET / 2).contains(&cost), "{cost}");
}

/// The known issue T19. Long frames that were cut spend the share just as this talk does.
#[test]
#[should_panic(expected = "it has not heard")]
fn an_archive_that_has_spent_its_share_for_records_can_still_show_a_long_removal() {
    let mut ring = gateway_that_shuns();
    let removal = long_removal(&mut ring);
    cost_of_calls(&mut ring, 25, &Message::Unreachable(vec![CAST.signers[HOSTILE].id(); 8_000]));
    cost_of_calls(&mut ring, 25, &removal);
    assert_eq!(ring.engine(GATEWAY).embargo(), Some(Embargo::Awaited), "it has not heard");
}
