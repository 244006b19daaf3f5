//! A radio that drops in the middle of a large object pays for each byte once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_store::Disk;
use blindmesh_sync::Keep;
use blindmesh_sync::affinity;
use blindmesh_sync::wire::{Frame, Message};

const SECOND: Duration = Duration::from_secs(1);
const SIZE: usize = 2 << 20;

/// Carries the gateway's frames until `bytes` of bodies have passed, and then loses them. Gives what is left.
fn carry_only(ring: &mut Ring, bytes: usize) -> Rc<Cell<usize>> {
    let left = Rc::new(Cell::new(bytes));
    let budget = Rc::clone(&left);
    ring.tap = Box::new(move |from, sent| {
        let is_lost = from == GATEWAY && budget.get() == 0;
        if let (GATEWAY, Ok(Frame::Data(_, body))) = (from, Frame::decode(sent.clone())) {
            budget.set(budget.get().saturating_sub(body.len()));
        }
        if is_lost { Vec::new() } else { vec![sent] }
    });
    left
}

fn line_of_gateway(ring: &Ring) -> Line {
    ring.lines().into_iter().find(|line| line.0 == GATEWAY).unwrap()
}

fn gateway_and_archives() -> Ring {
    Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {})
}

#[test]
fn an_upload_resumes_after_an_outage_of_any_length_with_nobody_to_say_that_it_is_over() {
    for seconds in [10, 60, 200, 1_000] {
        let mut ring = gateway_and_archives();
        carry_only(&mut ring, SIZE * 3 / 4);
        let object = ring.save_sized(GATEWAY, SIZE);
        ring.settle();
        let line = line_of_gateway(&ring);
        ring.kill_silently(line);
        ring.offline = Some(GATEWAY);
        ring.run_for(seconds * SECOND);

        ring.offline = None;
        let left = carry_only(&mut ring, SIZE / 2);
        ring.run_for(130 * SECOND);
        assert!(ring.replicated.contains(&object) && left.get() > 0, "after {seconds} s");
    }
}

#[test]
fn an_archive_that_keeps_what_it_is_sent_is_not_blamed_for_one_cut_after_another() {
    let (mut ring, mut unsent) = (gateway_and_archives(), SIZE);
    let object = ring.save_sized(GATEWAY, SIZE);
    for _ in 0..5 {
        carry_only(&mut ring, unsent * 3 / 5);
        unsent = unsent * 2 / 5;
        ring.run_for(SECOND);
        ring.hang_up(line_of_gateway(&ring));
    }
    let left = carry_only(&mut ring, SIZE / 16);
    ring.run_for(SECOND);
    assert!(ring.replicated.contains(&object) && left.get() > 0);
}

#[test]
fn an_upload_goes_on_at_another_archive_when_the_first_is_lost() {
    let mut ring = gateway_and_archives();
    let object = ring.save_sized(GATEWAY, SIZE);
    carry_only(&mut ring, SIZE * 3 / 4);
    ring.run_for(SECOND);
    let (home, _) = ring.far_end(line_of_gateway(&ring)).unwrap();
    let left = carry_only(&mut ring, SIZE / 2);
    ring.stop(home);
    ring.run_for(5 * SECOND);
    assert!(ring.replicated.contains(&object) && left.get() > 0);
}

#[test]
fn an_upload_goes_on_at_another_site_when_a_whole_one_is_lost() {
    let mut favourites = ARCHIVES;
    favourites.sort_by_key(|&archive| affinity(CAST.signers[GATEWAY].id(), CAST.signers[archive].id()));
    let site = &favourites[..2];
    let mut ring = Ring::under(roster_with_site(site), ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
    let object = ring.save_sized(GATEWAY, SIZE);
    carry_only(&mut ring, SIZE * 3 / 4);
    ring.run_for(SECOND);
    site.iter().rev().for_each(|&archive| ring.stop(archive));
    let left = carry_only(&mut ring, SIZE / 2);
    ring.run_for(2 * SECOND);

    // Three receipts need a third archive, which has an empty disk.
    ring.start(site[0], |_| {});
    ring.run_for(10 * SECOND);
    assert!(ring.replicated.contains(&object) && left.get() > 0);
}

#[test]
fn an_upload_goes_on_at_a_fast_archive_though_a_thin_one_is_next_by_affinity() {
    let mut favourites = ARCHIVES;
    favourites.sort_by_key(|&archive| affinity(CAST.signers[GATEWAY].id(), CAST.signers[archive].id()));
    let [home, thin, standby, other] = favourites;
    let mut ring = Ring::of([home, standby, other, GATEWAY], |_| {});
    ring.start(thin, |config| config.uplink_bytes_per_s = Some(100_000));
    ring.run_for(10 * SECOND);
    let object = ring.save_sized(GATEWAY, SIZE);
    carry_only(&mut ring, SIZE * 3 / 4);
    ring.run_for(SECOND);
    let left = carry_only(&mut ring, SIZE / 2);
    ring.stop(home);
    ring.run_for(5 * SECOND);
    assert!(ring.replicated.contains(&object) && left.get() > 0);
    assert_eq!(ring.far_end(line_of_gateway(&ring)).unwrap().0, standby);
}

#[test]
fn what_was_forwarded_is_not_relayed_again() {
    let (mut ring, moved) = (gateway_and_archives(), Rc::new(Cell::new(0)));
    let object = ring.save_sized(GATEWAY, SIZE);
    carry_only(&mut ring, SIZE * 3 / 4);
    ring.run_for(SECOND);
    let count = Rc::clone(&moved);
    ring.tap = Box::new(move |from, sent| {
        count.set(count.get() + if from == GATEWAY { 0 } else { sent.len() });
        vec![sent]
    });
    ring.hang_up(line_of_gateway(&ring));
    ring.run_for(5 * SECOND);
    assert!(ring.replicated.contains(&object));
    // Each of the two standbys needs a quarter, and the last archive all of it.
    assert!((SIZE * 3 / 2..SIZE * 7 / 4).contains(&moved.get()), "{}", moved.get());
}

#[test]
fn an_archive_that_answers_every_dial_and_then_falls_silent_cannot_keep_a_large_object() {
    let mut ring = gateway_and_archives();
    ring.save(GATEWAY);
    ring.run_for(SECOND);
    let (home, _) = ring.far_end(line_of_gateway(&ring)).unwrap();
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Receipts { .. } | Message::Progress(_)) if from == home => Vec::new(),
        _ => vec![sent],
    });
    let object = ring.save_sized(GATEWAY, SIZE);
    ring.run_for(30 * SECOND);
    assert!(ring.replicated.contains(&object));
}

#[test]
fn an_archive_that_claims_progress_and_takes_it_back_in_turn_is_left() {
    let (mut ring, mut is_forgetful) = (gateway_and_archives(), true);
    ring.tap = Box::new(move |from, sent| {
        let decoded = Frame::decode(sent.clone());
        is_forgetful ^= from == GATEWAY && matches!(decoded, Ok(Frame::Message(Message::Offer { .. })));
        match decoded {
            Ok(Frame::Batch(..)) if from == GATEWAY => Vec::new(),
            Ok(Frame::Message(Message::Resume { .. })) if is_forgetful => Vec::new(),
            _ => vec![sent],
        }
    });
    ring.save_sized(GATEWAY, SIZE);
    let mut hang_up = || {
        ring.run_for(SECOND / 4);
        let (home, conn) = ring.far_end(line_of_gateway(&ring)).unwrap();
        ring.hang_up((home, conn));
        home
    };
    let first = hang_up();
    assert!((0..20).any(|_| hang_up() != first));
}

/// A laptop that has been connected to only the first archive for a while, and whose other dials are slow.
fn laptop_with_slow_dials() -> Ring {
    let mut ring = gateway_and_archives();
    ring.slow_dials.extend(ARCHIVES[1..].iter().map(|&archive| (ADMIN, archive)));
    ring.start(ADMIN, |config| config.keep = Keep::Catalog);
    ring.run_for(4 * SECOND);
    ring
}

#[test]
fn a_laptops_sync_waits_for_a_slow_dial_to_archives_that_have_what_the_nearest_lacks() {
    let mut ring = laptop_with_slow_dials();
    ring.stop(GATEWAY);
    ring.stalled = Some(ARCHIVES[0]);
    ring.slow_dials.insert((GATEWAY, ARCHIVES[0]));
    ring.start(GATEWAY, |_| {});
    let object = ring.save(GATEWAY);
    while !ring.replicated.contains(&object) {
        assert!(ring.now < 20 * SECOND);
        ring.run_for(SECOND / 8);
    }

    let now = ring.now;
    let sync = (ADMIN, ring.engine(ADMIN).sync(now));
    ring.run_for(5 * SECOND);
    assert!(!ring.synced.contains(&sync), "it returned without the object");
    ring.answer_dials();
    ring.run_for(2 * SECOND);
    assert!(ring.synced.contains(&sync));
}

#[test]
fn a_laptops_sync_does_not_wait_for_a_slow_dial_to_archives_that_have_nothing_new() {
    let mut ring = laptop_with_slow_dials();
    let now = ring.now;
    let sync = (ADMIN, ring.engine(ADMIN).sync(now));
    ring.run_for(2 * SECOND);
    assert!(ring.synced.contains(&sync));
}

fn has_alert_of_loss(ring: &mut Ring, archive: Who) -> bool {
    let now = ring.now;
    ring.engine(archive).status(now).alerts.iter().any(|alert| alert.code == "gateway_saved_lost")
}

/// The archives, once a laptop has told them of a loss and stopped.
fn archives_told_of_a_laptops_loss() -> Ring {
    let mut ring = gateway_and_archives();
    ring.offline = Some(ADMIN);
    ring.start(ADMIN, |_| {});
    ring.save_quietly(ADMIN);
    ring.stop(ADMIN);
    let disk = ring.disk(ADMIN);
    for (log, _) in disk.files().iter().filter(|(path, _)| path.starts_with("outbox/0")) {
        disk.remove(log).unwrap();
    }
    ring.offline = None;
    ring.restart(ADMIN);
    ring.run_for(10 * SECOND);
    ring.stop(ADMIN);
    assert!(ARCHIVES.into_iter().all(|archive| has_alert_of_loss(&mut ring, archive)));
    ring
}

#[test]
fn a_laptop_that_runs_only_to_sync_stays_until_the_end_of_its_alert_has_been_heard() {
    for lost_visits in 0..3 {
        let (mut ring, mut to_lose) = (archives_told_of_a_laptops_loss(), lost_visits);
        ring.tap = Box::new(move |_, sent| match message(sent.clone()) {
            Some(Message::Visit { report: Some(report), .. }) if report.alarm.is_some() && to_lose > 0 => {
                to_lose -= 1;
                Vec::new()
            }
            _ => vec![sent],
        });
        ring.start(ADMIN, |_| {});
        let now = ring.now;
        let sync = (ADMIN, ring.engine(ADMIN).sync(now));
        while !ring.synced.contains(&sync) {
            assert!(ring.now < now + 60 * SECOND, "{lost_visits} lost");
            ring.run_for(SECOND / 8);
        }
        ring.stop(ADMIN);
        ring.run_for(10 * SECOND);
        assert!(!ARCHIVES.into_iter().any(|it| has_alert_of_loss(&mut ring, it)), "{lost_visits} lost");
    }
}
