//! What the schedule of witnesses promises, and what it costs.

use blindmesh_roster::Address;

use super::*;
use crate::limits::{JUNIORS_PER_SYNC, SENIOR_ADDRESSES, TURNS, TURNS_AFTER_DIAL};
use crate::publisher::schedule::{Outcome as Asked, Schedule};

/// Plays syncs in which every witness is asked with this outcome, and gives each one's witnesses.
fn play(kit: &Kit, schedule: &mut Schedule, syncs: u32, outcome: Asked) -> Vec<Vec<Address>> {
    let sync = |_| {
        let witnesses = schedule.begin_sync(&kit.roster);
        witnesses.iter().for_each(|witness| schedule.note(witness, outcome));
        witnesses
    };
    (0..syncs).map(sync).collect()
}

fn admit_archives(kit: &mut Kit, count: usize) {
    let requests = (0..count).map(|number| kit::request(&format!("more-{number}"), Role::Archive));
    kit.roster.admit(&kit::signer(ADMIN), &Vec::from_iter(requests), false).unwrap();
}

#[track_caller]
fn assert_asked_every(syncs: usize, addresses: &[Address], played: &[Vec<Address>]) {
    for address in addresses {
        assert!(played.windows(syncs).all(|window| window.iter().any(|sync| sync.contains(address))));
    }
}

#[test]
fn thirty_archives_are_heard_in_six_syncs_for_five_answers_each() {
    let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
    admit_archives(&mut kit, 30 - ARCHIVES.len());
    let played = play(&kit, &mut schedule, 100, Asked::Heard);
    assert_asked_every(TURNS as usize, kit.roster.addresses(), &played);
    assert!(played.iter().all(|witnesses| witnesses.len() <= 5));
}

#[test]
fn a_thousand_more_archives_neither_delay_the_first_nor_make_a_sync_much_dearer() {
    let (mut kit, mut schedule) = (Kit::new(ME), Schedule::default());
    admit_archives(&mut kit, 1_000);
    let played = play(&kit, &mut schedule, 600, Asked::Dialled);
    let (seniors, juniors) = kit.roster.addresses().split_at(SENIOR_ADDRESSES);
    assert_asked_every(TURNS_AFTER_DIAL as usize, seniors, &played);
    assert_asked_every(TURNS_AFTER_DIAL as usize + juniors.len() / JUNIORS_PER_SYNC, juniors, &played);
    assert!(played.iter().all(|witnesses| witnesses.len() <= 15));
}

#[test]
fn archives_that_are_gone_for_good_are_dialled_once_a_day_and_no_more() {
    let (kit, mut schedule) = (Kit::new(ME), Schedule::default());
    let played = play(&kit, &mut schedule, 2 * 365 * 24, Asked::Silent);
    assert_asked_every(TURNS_AFTER_DIAL as usize, kit.roster.addresses(), &played);
    assert!(played.concat().len() <= (2 * 365 + 1) * ARCHIVES.len());
}

#[test]
fn a_call_that_is_cut_short_is_made_again_at_the_next_sync_but_only_once() {
    let (kit, mut schedule) = (Kit::new(ME), Schedule::default());
    let played = play(&kit, &mut schedule, TURNS_AFTER_DIAL, Asked::CutShort);
    for address in kit.roster.addresses() {
        let syncs = Vec::from_iter((0..played.len()).filter(|&sync| played[sync].contains(address)));
        assert_eq!(syncs, [syncs[0], syncs[0] + 1]);
    }
}

/// Starts among six archives, of which only these answer, and says whether a page leaves.
fn publishes_after_start(gateway: &mut Gateway, answering: &[&str]) -> bool {
    gateway.restart();
    gateway.save(100);
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.answer(conn, nonce, answering);
    gateway.welcome(conn);
    assert!(gateway.upload(conn).batches.is_empty(), "a page left before the others were dialled");
    gateway.wait(10 * SECOND, Some(conn));
    !gateway.upload(conn).batches.is_empty()
}

#[test]
fn after_a_run_that_did_not_end_cleanly_no_page_leaves_until_most_archives_have_answered() {
    for (is_clean, answering, publishes) in [(true, 3, true), (false, 3, false), (false, 4, true)] {
        let mut gateway = Gateway::new();
        admit_archives(&mut gateway.kit, 1);
        gateway.restart();
        if is_clean {
            gateway.publisher.flush(&mut gateway.kit.cx());
        }
        assert_eq!(publishes_after_start(&mut gateway, &ARCHIVES[..answering]), publishes);
    }
}

#[test]
fn a_link_that_drops_before_a_hanging_dial_is_given_up_still_lets_a_page_out() {
    let mut gateway = Gateway::new();
    gateway.restart();
    gateway.save(100);
    let spell = |_: &u32| {
        let (conn, nonce) = gateway.connect(ARCHIVES[0]);
        gateway.answer(conn, nonce, &ARCHIVES[..3]);
        gateway.welcome(conn);
        gateway.wait(2 * SECOND, Some(conn));
        let has_left = !gateway.upload(conn).batches.is_empty();
        gateway.hang_up(conn);
        gateway.wait(10 * SECOND, None);
        has_left
    };
    let first = (0..20).find(spell);
    assert!(first.is_some_and(|spells| spells >= 8), "the page left in spell {first:?}");
}

#[test]
fn a_gateway_whose_card_refuses_a_removal_calls_every_archive_once_to_leave_it_there() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.wait(SECOND, Some(conn));
    gateway.kit.embargo = Some(crate::Embargo::Unstored);
    let mut dialled = dials(&gateway.wait(20 * SECOND, Some(conn)));
    dialled.sort();
    let mut archives = ARCHIVES.map(kit::id);
    archives.sort();
    assert_eq!(dialled, archives);
}

#[test]
fn a_laptops_first_page_waits_until_each_archive_has_answered_or_cannot_be_reached() {
    let mut laptop = Gateway::named(ADMIN);
    laptop.save(100);
    let (conn, nonce) = laptop.connect(ARCHIVES[0]);
    laptop.answer(conn, nonce, &ARCHIVES[..3]);
    laptop.welcome(conn);
    let slow = laptop.kit.connect(ARCHIVES[3]);
    let heads = laptop.kit.conns.get_mut(slow).unwrap().their_heads.take();
    laptop.wait(10 * SECOND, Some(conn));
    assert!(laptop.upload(conn).batches.is_empty(), "a page left on the word of three");
    laptop.kit.conns.get_mut(slow).unwrap().their_heads = heads;
    laptop.wait(SECOND, Some(conn));
    assert!(!laptop.upload(conn).batches.is_empty());
}

#[test]
fn a_gateway_whose_power_is_always_cut_still_publishes_when_half_the_archives_are_gone() {
    let mut gateway = Gateway::new();
    admit_archives(&mut gateway.kit, 1);
    gateway.restart();
    let is_cleared = |_| {
        publishes_after_start(&mut gateway, &ARCHIVES[..3]);
        gateway.publisher.witnesses.clearance().is_granted()
    };
    assert_eq!((0..=TURNS_AFTER_DIAL).position(is_cleared), Some(TURNS_AFTER_DIAL as usize));
}

#[test]
fn syncs_while_the_link_is_down_cost_no_dial_and_use_up_no_turn() {
    let mut gateway = Gateway::new();
    let (conn, before) = gateway.challenge(ARCHIVES[0]);
    gateway.hang_up(conn);
    for _ in 0..100 {
        gateway.publisher.witnesses.on_sync(&mut gateway.kit.cx());
        gateway.kit.advance(3600 * SECOND);
        gateway.publisher.witnesses.tick(&mut gateway.kit.cx(), false);
    }
    assert!(gateway.kit.take_actions(|action| matches!(action, Action::Dial { .. })).is_empty());
    assert_eq!(gateway.challenge(ARCHIVES[0]).1.witnesses, before.witnesses);
}

/// An archive hangs up once a restatement has made room, and by then may have sent only the removal that goes ahead.
#[test]
fn a_gateway_that_is_stopped_comes_straight_back_when_its_archive_hangs_up() {
    for embargo in [None, Some(crate::Embargo::Awaited), Some(crate::Embargo::Flooded)] {
        let mut gateway = Gateway::new();
        let conn = gateway.check_in(ARCHIVES[0]);
        gateway.wait(SECOND, Some(conn));
        gateway.kit.embargo = embargo;
        gateway.hang_up(conn);
        assert_eq!(dials(&gateway.wait(SECOND, None)).is_empty(), embargo.is_none());
    }
}
