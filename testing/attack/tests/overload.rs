//! When every archive is busy a gateway waits its turn, but only while there is a reason to.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_seal::ObjectId;
use blindmesh_sync::Nonce;
use blindmesh_sync::limits::{HEDGE, LIVE_FOR, QUEUE_WAIT, RECEIPTS_DUE};
use blindmesh_sync::wire::Message;

const SECOND: Duration = Duration::from_secs(1);

/// A gateway that has published once, and the archive that it did so through.
fn settled_gateway() -> (Ring, Who) {
    let mut ring = Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
    ring.save(GATEWAY);
    ring.run_for(SECOND);
    let (home, _) = ring.far_end(line_of_gateway(&ring).unwrap()).unwrap();
    (ring, home)
}

fn line_of_gateway(ring: &Ring) -> Option<Line> {
    ring.lines().into_iter().find(|line| line.0 == GATEWAY)
}

/// Sends many batches to an archive whose partners are too busy to sign for any.
fn queue_up(ring: &mut Ring, home: Who) -> Vec<ObjectId> {
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Receipts { .. }) if from != home => Vec::new(),
        _ => vec![sent],
    });
    let publish = |_| {
        let object = ring.save_quietly(GATEWAY);
        ring.settle();
        object
    };
    (0..200).map(publish).collect()
}

#[test]
fn a_gateway_stays_with_an_archive_whose_queue_is_long() {
    let (mut ring, home) = settled_gateway();
    let (line, objects) = (line_of_gateway(&ring), queue_up(&mut ring, home));
    ring.run_for(2 * RECEIPTS_DUE);
    assert!(!ring.replicated.contains(&objects[0]));

    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(2 * RECEIPTS_DUE);
    assert!(objects.iter().all(|object| ring.replicated.contains(object)));
    assert_eq!(line_of_gateway(&ring), line);
}

#[test]
fn an_archive_that_loses_its_partners_takes_its_excuse_back() {
    let (mut ring, home) = settled_gateway();
    let line = line_of_gateway(&ring);
    queue_up(&mut ring, home);
    ring.run_for(2 * RECEIPTS_DUE);
    ARCHIVES.into_iter().filter(|&archive| archive != home).take(2).for_each(|archive| ring.stop(archive));
    ring.run_for(2 * SECOND);
    assert_ne!(line_of_gateway(&ring), line);
}

#[test]
fn an_archive_whose_disk_stalls_finds_a_third_partner_and_keeps_its_gateway() {
    let (mut ring, home) = settled_gateway();
    ring.stalled = Some(home);
    let (line, object) = (line_of_gateway(&ring), ring.save_quietly(GATEWAY));
    ring.run_for(2 * HEDGE);
    assert!(ring.replicated.contains(&object));
    assert_eq!(line_of_gateway(&ring), line);
}

#[test]
fn an_archive_that_lies_about_its_queue_is_left_all_the_same() {
    let (mut ring, liar) = settled_gateway();
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Receipts { .. }) if from == liar => vec![frame(&Message::Queue(u32::MAX))],
        _ => vec![sent],
    });
    let (line, object) = (line_of_gateway(&ring).unwrap(), ring.save_quietly(GATEWAY));
    for _ in 0..(QUEUE_WAIT + 2 * RECEIPTS_DUE).as_secs() {
        ring.run_for(SECOND);
        if ring.lines().contains(&line) {
            ring.say(line, &Message::Progress(u64::MAX));
        }
    }
    assert!(ring.replicated.contains(&object));
}

#[test]
fn an_archive_that_delivers_each_batch_at_the_last_moment_is_left_too() {
    let (mut ring, liar) = settled_gateway();
    let (line, late) = (line_of_gateway(&ring).unwrap(), Rc::new(RefCell::new(Vec::new())));
    let held = Rc::clone(&late);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(receipts @ Message::Receipts { .. }) if from == liar => {
            held.borrow_mut().push(receipts);
            vec![frame(&Message::Queue(u32::MAX))]
        }
        _ => vec![sent],
    });
    // A batch arrives every half minute, which is well within what one may take.
    let mut newest = ring.save_quietly(GATEWAY);
    for second in 1..2 * QUEUE_WAIT.as_secs() {
        ring.run_for(SECOND);
        if !ring.lines().contains(&line) {
            break;
        }
        ring.say(line, &Message::Progress(u64::MAX));
        if second % 30 == 0 {
            newest = ring.save_quietly(GATEWAY);
            late.take().iter().for_each(|receipts| ring.say(line, receipts));
        }
    }
    ring.run_for(SECOND);
    assert!(ring.replicated.contains(&newest));
}

#[test]
fn answers_that_a_busy_partner_gives_late_still_reach_the_gateway() {
    let (mut ring, host) = (Ring::of(ARCHIVES, |_| {}), ARCHIVES[0]);
    let late = Rc::new(RefCell::new(Vec::new()));
    let held = Rc::clone(&late);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(answer @ Message::Answer(_)) => {
            held.borrow_mut().push((from, answer));
            Vec::new()
        }
        _ => vec![sent],
    });
    let guest = ring.break_in(GATEWAY, host);
    ring.say(
        guest,
        &Message::Visit {
            challenge: Some(Nonce([7; 16])),
            runs: Vec::new(),
            progress_ms: 0,
            report: None,
            tip: None,
            shown: None,
            witnesses: None,
            other_ends: None,
            description: None,
        },
    );
    ring.run_for(2 * LIVE_FOR);

    for (partner, answer) in late.take() {
        let is_from_partner = |&line: &Line| ring.far_end(line).is_some_and(|(far, _)| far == partner);
        let line = ring.lines().into_iter().filter(|line| line.0 == host).find(is_from_partner).unwrap();
        ring.say(line, &answer);
    }
    ring.settle();
    let count = |heard| if let Message::Answers { answers, .. } = heard { answers.len() } else { 0 };
    // The host's own welcome is the third.
    assert_eq!(ring.overhear(guest).into_iter().map(count).sum::<usize>(), 2);
}

/// An archive swallows an upload, and admits to so many bytes a second. Says which, and when the object was replicated.
fn swallow_upload(bytes_per_s: u64, claims_a_queue: bool) -> (Ring, Who, Duration) {
    let (mut ring, liar) = settled_gateway();
    let mut has_left = false;
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        None | Some(Message::Offer { .. }) if from == GATEWAY && !has_left => Vec::new(),
        Some(Message::Progress(_) | Message::Queue(_)) if from == liar => Vec::new(),
        said => {
            has_left |= matches!(said, Some(Message::Visit { .. }));
            vec![sent]
        }
    });
    let (line, began) = (line_of_gateway(&ring).unwrap(), ring.now);
    let object = ring.save_sized(GATEWAY, 3_000_000);
    while !ring.replicated.contains(&object) && ring.now < began + 600 * SECOND {
        if ring.lines().contains(&line) {
            ring.say(line, &Message::Queue(if claims_a_queue { u32::MAX } else { 0 }));
            ring.say(line, &Message::Progress(bytes_per_s * (ring.now - began).as_secs()));
        }
        ring.run_for(SECOND);
    }
    let took = ring.now - began;
    (ring, liar, took)
}

fn alert_of_slow_archive(ring: &mut Ring) -> Option<String> {
    let now = ring.now;
    let mut alerts = ring.engine(GATEWAY).status(now).alerts.into_iter();
    alerts.find(|alert| alert.code == "slow_archive").map(|alert| alert.message)
}

#[test]
fn an_archive_that_admits_to_an_upload_slowly_is_left_and_named_until_its_removal() {
    for bytes_per_s in [120, 5_000] {
        let (mut ring, liar, took) = swallow_upload(bytes_per_s, false);
        assert!(took < 130 * SECOND, "{bytes_per_s} bytes a second held the gateway for {took:?}");
        assert!(alert_of_slow_archive(&mut ring).unwrap().contains(CAST.requests[liar].name()));

        let removal = CAST.roster.clone().remove(&CAST.signers[ADMIN], vec![distrust(liar)]).unwrap();
        let now = ring.now;
        ring.engine(GATEWAY).add_records(now, &[removal.bytes().clone()]).unwrap();
        assert_eq!(alert_of_slow_archive(&mut ring), None);
    }
}

#[test]
fn a_slow_archive_that_tells_of_a_queue_is_left_later_and_is_not_named() {
    let (mut ring, _, took) = swallow_upload(120, true);
    assert!((QUEUE_WAIT..QUEUE_WAIT + 70 * SECOND).contains(&took), "{took:?}");
    assert_eq!(alert_of_slow_archive(&mut ring), None);
}
