//! Work that gets no further while a link is up is an alert, whatever holds it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_sync::wire::{Frame, Message};
use blindmesh_sync::{Alerts, Fault};

use crate::limits::has_alert;

const MINUTE: Duration = Duration::from_secs(60);

fn ring() -> Ring {
    Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {})
}

#[test]
fn saved_data_that_gets_no_further_is_an_alert_that_archives_are_told_of_until_it_moves() {
    let mut ring = ring();
    ring.stalled = Some(GATEWAY);
    let object = ring.save(GATEWAY);
    ring.run_for(9 * MINUTE);
    assert!(!has_alert(&mut ring, GATEWAY, "no_progress") && !ring.replicated.contains(&object));
    ring.run_for(4 * MINUTE);
    assert!(has_alert(&mut ring, GATEWAY, "no_progress"));
    assert!(ARCHIVES.into_iter().all(|archive| has_alert(&mut ring, archive, "gateway_no_progress")));

    ring.stalled = None;
    ring.restart(GATEWAY);
    ring.run_for(MINUTE);
    assert!(ring.replicated.contains(&object) && !has_alert(&mut ring, ARCHIVES[0], "gateway_no_progress"));
}

#[test]
fn a_large_object_that_leaves_whole_and_that_no_archive_keeps_is_an_alert_as_soon() {
    let mut ring = ring();
    ring.tap = Box::new(|from, sent| match Frame::decode(sent.clone()) {
        Ok(Frame::Data(..) | Frame::Batch(..) | Frame::Message(Message::Offer { .. })) if from == GATEWAY => {
            Vec::new()
        }
        _ => vec![sent],
    });
    ring.save_sized(GATEWAY, 2 << 20);
    ring.run_for(11 * MINUTE);
    assert!(has_alert(&mut ring, GATEWAY, "no_progress"));
}

#[test]
fn a_restart_does_not_end_the_alerts_of_a_gateway_that_is_still_stuck() {
    let mut ring = ring();
    ring.tap = Box::new(|from, sent| match Frame::decode(sent.clone()) {
        Ok(Frame::Data(..) | Frame::Batch(..) | Frame::Message(Message::Offer { .. })) if from == GATEWAY => {
            Vec::new()
        }
        _ => vec![sent],
    });
    let object = ring.save(GATEWAY);
    let alerts =
        |ring: &mut Ring| ["no_progress", "not_replicating"].map(|code| has_alert(ring, GATEWAY, code));
    ring.run_for(13 * MINUTE);
    assert_eq!(alerts(&mut ring), [true; 2]);
    for _ in 0..2 {
        ring.restart(GATEWAY);
        assert_eq!(alerts(&mut ring), [true; 2]);
        ring.run_for(MINUTE);
        assert!(has_alert(&mut ring, ARCHIVES[0], "gateway_no_progress"));
    }

    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(5 * MINUTE);
    assert!(ring.replicated.contains(&object));
    ring.offline = Some(GATEWAY);
    ring.restart(GATEWAY);
    ring.save(GATEWAY);
    assert_eq!(alerts(&mut ring), [false; 2]);
}

#[test]
fn saved_data_that_waits_for_a_link_is_no_alert() {
    let mut ring = ring();
    ring.offline = Some(GATEWAY);
    ring.restart(GATEWAY);
    ring.save(GATEWAY);
    ring.run_for(30 * MINUTE);
    assert!(!has_alert(&mut ring, GATEWAY, "no_progress"));
}

#[test]
fn an_archive_that_never_gets_what_it_lacks_says_so_to_the_others_until_it_does() {
    let (mut ring, late) = (ring(), ARCHIVES[0]);
    ring.stop(late);
    let object = ring.save(GATEWAY);
    ring.run_for(MINUTE);
    assert!(ring.replicated.contains(&object));
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Want(_)) if from == late => Vec::new(),
        _ => vec![sent],
    });
    ring.start(late, |_| {});
    let now = ring.now;
    ring.engine(late).set_room(now, 1 << 30);
    ring.run_for(11 * MINUTE);
    assert!(
        has_alert(&mut ring, late, "no_progress") && has_alert(&mut ring, ARCHIVES[1], "archive_no_progress")
    );

    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(3 * MINUTE);
    assert!(
        !has_alert(&mut ring, late, "no_progress")
            && !has_alert(&mut ring, ARCHIVES[1], "archive_no_progress")
    );
}

#[test]
fn the_end_of_a_gateways_alert_outlives_the_archive_that_was_told_of_it() {
    static ALERTS: LazyLock<Alerts> = LazyLock::new(Alerts::default);
    for moment in 0..4 {
        let mut ring = Ring::of(ARCHIVES, |_| {});
        ALERTS.raise(Fault::WatchGone, "");
        ring.start(GATEWAY, |config| config.alerts = ALERTS.clone());
        ring.run_for(MINUTE + moment * Duration::from_millis(125));
        assert!(ARCHIVES.into_iter().all(|archive| has_alert(&mut ring, archive, "gateway_watch_gone")));

        let host = Rc::new(Cell::new(None));
        let seen = Rc::clone(&host);
        ring.tap = Box::new(move |from, sent| {
            if let Some(Message::Welcome { .. }) = message(sent.clone()) {
                seen.set(Some(from));
            }
            vec![sent]
        });
        ALERTS.clear(Fault::WatchGone);
        let now = ring.now;
        ring.engine(GATEWAY).look_at_alerts(now);
        while host.get().is_none() {
            ring.run_for(Duration::from_millis(1));
        }
        let host = host.get().unwrap();
        ring.lines().into_iter().filter(|line| line.0 == host).for_each(|line| ring.kill_silently(line));
        ring.stop(host);
        ring.run_for(MINUTE);
        let mut others = ARCHIVES.into_iter().filter(|&archive| archive != host);
        assert!(others.all(|archive| !has_alert(&mut ring, archive, "gateway_watch_gone")), "{moment}");
    }
}
