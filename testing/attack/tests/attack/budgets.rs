//! What one archive can make a gateway spend.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use blindmesh_sync::LinkCosts;
use blindmesh_sync::wire::{Contents, Message, Want};

use crate::*;

const HOSTILE: Who = ARCHIVES[3];
const BUDGET: u64 = 5_000_000;

fn set_spent(ring: &mut Ring, spent: u64) {
    ring.engine(GATEWAY).set_link_costs(LinkCosts { spent, budget: Some(BUDGET), spared: 0 });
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
    assert_eq!(BTreeSet::from_iter(&offers).len(), 30);
    assert!(offers.len() as u64 * 100_000 < BUDGET, "{}", offers.len());
}
