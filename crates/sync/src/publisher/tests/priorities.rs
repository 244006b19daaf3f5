//! Each priority has a log of its own, and a more urgent one goes first.

use blindmesh_seal::Priority::{HeldBack, High, Low, Normal};

use super::*;
use crate::LinkCosts;

const READING: usize = 200;
/// One is cut with its bodies, and the other is read as it goes.
const BULKY: [usize; 2] = [200_000, 1 << 20];

impl Gateway {
    pub(super) fn save_as(&mut self, priority: Priority, size: usize) -> ObjectId {
        let object = self.seal(size);
        let id = object.item.id;
        let saved =
            self.outboxes.save(self.chain.capsule(), vec![(priority, object)], &mut self.entropy, || ());
        assert_eq!(Priority::at(saved[0].clone().unwrap()), priority);
        self.publisher.on_saved(&mut self.kit.cx());
        id
    }

    fn leave_bulky_room(&mut self, bytes: u64) {
        let costs = LinkCosts { bulky_room: Some(bytes), ..LinkCosts::default() };
        self.publisher.set_link_costs(&mut self.kit.cx(), costs);
    }
}

#[test]
fn the_logs_go_in_order_of_priority_and_each_leaves_one_run() {
    for size in BULKY {
        let (mut gateway, mut saved) = (Gateway::new(), Vec::new());
        for _ in 0..5 {
            for (log, size) in [(Low, size), (Normal, 20_000), (High, 20_000)] {
                saved.push((gateway.save_as(log, size), log));
            }
        }
        let conn = gateway.check_in(ARCHIVES[0]);
        let order = gateway.drain(conn);
        assert!(order.iter().is_sorted_by_key(|id| saved.iter().find(|it| it.0 == *id).unwrap().1));
        assert_eq!((order.len(), gateway.runs(), gateway.outboxes.total(Outbox::pending)), (15, 3, 0));
    }
}

#[test]
fn a_reading_overtakes_a_bulky_object_that_is_half_sent() {
    for size in BULKY {
        let mut gateway = Gateway::new();
        let bulky = gateway.save_as(Low, size);
        let (conn, mut upload) = (gateway.check_in(ARCHIVES[0]), Upload::default());
        while upload.body_bytes < size / 2 {
            assert!(gateway.turn(conn, &mut upload));
        }
        let (reading, alarm) = (gateway.save(READING), gateway.save_as(High, READING));
        assert_eq!(gateway.drain(conn), [alarm, reading, bulky]);
    }
}

#[test]
fn a_bulky_object_has_the_link_while_readings_await_their_receipts() {
    for size in BULKY {
        let mut gateway = Gateway::new();
        gateway.save_as(Low, size);
        gateway.save_backlog(150);
        let conn = gateway.check_in(ARCHIVES[0]);
        assert_eq!(gateway.upload(conn).batches.last().map(Batch::priority), Some(Low));
    }
}

#[test]
fn what_has_overtaken_a_bulky_object_is_not_sent_again_after_a_restart() {
    let mut gateway = Gateway::new();
    let bulky = gateway.save_as(Low, 1 << 20);
    gateway.save_backlog(10);
    let conn = gateway.check_in(ARCHIVES[0]);
    let early: Vec<_> = (0..3).flat_map(|_| gateway.replicate_one(conn).unwrap()).collect();
    assert!(!early.contains(&bulky));
    while gateway.do_tasks() {}
    gateway.publisher.flush(&mut gateway.kit.cx());
    gateway.restart();

    let conn = gateway.check_in(ARCHIVES[0]);
    assert_eq!(early.len() + gateway.drain(conn).len(), 11);
    assert_eq!((gateway.runs(), gateway.outboxes.total(Outbox::pending)), (2, 0));
}

#[test]
fn what_is_held_back_leaves_no_hole_and_holds_up_no_sync_until_it_is_let_go() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    for _ in 0..20 {
        gateway.save_as(HeldBack, READING);
        let reading = gateway.save(READING);
        assert_eq!(gateway.drain(conn), [reading]);
    }
    let ends = gateway.publisher.saved_ends(&mut gateway.kit.cx()).unwrap();
    assert!(gateway.publisher.landed_through(&mut gateway.kit.cx(), &ends).is_some());
    assert!(!gateway.publisher.has_work(&gateway.kit.cx()));
    assert_eq!((gateway.runs(), gateway.publisher.held_back()), (1, 20));

    gateway.publisher.set_holding_back(&mut gateway.kit.cx(), false);
    assert_eq!((gateway.drain(conn).len(), gateway.runs()), (20, 2));
}

#[test]
fn bulky_objects_stop_within_a_step_of_their_share_of_the_budget_and_readings_go_on() {
    for size in BULKY {
        let mut gateway = Gateway::new();
        let bulky = gateway.save_as(Low, size);
        gateway.leave_bulky_room(100_000);
        let conn = gateway.check_in(ARCHIVES[0]);
        assert!((90_000..120_000).contains(&gateway.upload(conn).body_bytes));
        assert!(closes(&gateway.wait(SECOND, Some(conn))), "the lane must be freed");
        gateway.hang_up(conn);

        let reading = gateway.save(READING);
        let conn = gateway.check_in(ARCHIVES[0]);
        assert_eq!(gateway.drain(conn), [reading]);
        assert!(gateway.publisher.is_sparing_budget());
        gateway.leave_bulky_room(2 << 20);
        assert_eq!(gateway.drain(conn), [bulky]);
    }
}

#[test]
fn its_own_batch_of_a_life_that_the_trail_has_dropped_begins_no_era() {
    let mut gateway = Gateway::new();
    gateway.save_as(Low, 100_000);
    gateway.leave_bulky_room(0);
    let (mesh, audience) = (gateway.kit.roster.mesh(), gateway.kit.roster.audience());
    gateway.chain = Chain::start(mesh, kit::id(ME), &audience, &mut gateway.entropy);
    gateway.save(READING);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.drain(conn);
    gateway.leave_bulky_room(1 << 20);
    let sent = gateway.upload(conn).batches.remove(0);
    assert!(!gateway.publisher.flights.lineage().remembers(&sent));
    gateway.restart();

    gateway.check_in(ARCHIVES[0]);
    gateway.publisher.on_frontier(&mut gateway.kit.cx(), sent.bytes().clone()).unwrap();
    while gateway.do_tasks() {}
    assert_eq!(Some(gateway.publisher.flights.lineage().era()), sent.era());
}

#[test]
fn pictures_do_not_use_up_the_window_that_a_crowded_archive_grants_for_readings() {
    let mut gateway = Gateway::new();
    gateway.save_as(Priority::Low, 300_000);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.publisher.on_window(&mut gateway.kit.cx(), conn, Some(0));
    assert_eq!(gateway.upload(conn).batches.len(), 1);
    gateway.save_as(Priority::Normal, 50_000);
    assert_eq!(gateway.upload(conn).batches.len(), 1);
}

#[test]
fn a_bulky_object_waits_for_the_backlog_of_readings_and_is_not_starved_by_those_that_keep_coming() {
    const BACKLOG: usize = 100;
    for size in [200_000, 400_000] {
        let mut gateway = Gateway::new();
        let bulky = gateway.save_as(Low, size);
        gateway.save_backlog(BACKLOG);
        let (conn, mut replicated) = (gateway.check_in(ARCHIVES[0]), Vec::new());
        while !replicated.contains(&bulky) {
            let more = gateway.replicate_one(conn).unwrap();
            gateway.save_backlog(more.len());
            replicated.extend(more);
            assert!(replicated.len() * 20_000 < BACKLOG * 20_000 + 7 * size + (400 << 10));
        }
        assert!(replicated.len() > BACKLOG);
    }
}

#[test]
fn objects_that_share_an_fsync_get_their_own_ordinals_however_their_priorities_are_mixed() {
    let groups: [&[Priority]; 5] =
        [&[Normal, Low, Normal, Normal], &[Normal], &[Low, High, Normal, Low], &[Low], &[Normal]];
    let (mut gateway, mut positions) = (Gateway::new(), Vec::new());
    for logs in groups {
        let group = logs.iter().map(|&log| (log, gateway.seal(READING))).collect();
        let saved = gateway.outboxes.save(gateway.chain.capsule(), group, &mut gateway.entropy, || ());
        positions.extend(saved.into_iter().map(Result::unwrap));
    }
    let ordinal_at =
        |&at: &u64| gateway.outboxes.at(at).unwrap().cut(at, 0).unwrap().unwrap().draft.ordinal();
    let counted = Vec::from_iter(positions.iter().map(|at| ordinal_at(at) - positions[0]));
    assert_eq!(counted, Vec::from_iter(0..11));
}
