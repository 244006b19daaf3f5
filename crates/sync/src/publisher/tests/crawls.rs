//! Archives that take an upload slowly, and links that do.

use super::*;

const SIZE: usize = 4 << 20;

/// Opens a session with an archive that has so much of an object, and says whether a rival is dialled while it takes
/// more at this rate. It claims to have all that we have written.
fn is_doubted(
    gateway: &mut Gateway,
    archive: &str,
    (id, has): (ObjectId, &mut u64),
    rate: u64,
    seconds: u64,
) -> bool {
    let conn = gateway.check_in(archive);
    gateway.publisher.on_resume(conn, Contents::Large { id, size: 0 }, *has);
    let mut upload = Upload::default();
    let is_doubted = (1..=seconds).any(|second| {
        while (upload.body_bytes as u64) < rate * second && gateway.turn(conn, &mut upload) {
            for number in Vec::from_iter(gateway.publisher.flights.queries()) {
                gateway.publisher.on_reply(&mut gateway.kit.cx(), number, Reply::Missing);
            }
        }
        gateway.publisher.on_progress(&mut gateway.kit.cx(), conn, u64::MAX);
        !dials(&gateway.wait(SECOND, Some(conn))).is_empty()
    });
    *has += upload.body_bytes as u64;
    if is_doubted {
        assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[4])));
    }
    gateway.hang_up(conn);
    gateway.kit.news();
    is_doubted
}

#[test]
fn an_archive_that_reads_slowly_gains_no_time_by_hanging_up_or_by_our_restarts() {
    for restarts in [false, true] {
        let (mut gateway, mut has) = (Gateway::new(), 0);
        let id = gateway.save(SIZE);
        let is_left = (0..4).any(|_| {
            if restarts {
                gateway.commit();
                gateway.restart();
            }
            is_doubted(&mut gateway, ARCHIVES[0], (id, &mut has), 500, 40)
        });
        assert!(is_left, "with restarts: {restarts}");
    }
}

#[test]
fn a_thin_link_costs_a_few_trials_of_other_archives_and_raises_no_alert() {
    for (rate, most_trials) in [(6_000, 0), (1_100, 2), (300, 4)] {
        let (mut gateway, mut has) = (Gateway::new(), 0);
        let id = gateway.save(SIZE);
        let stays = |archive: &str| {
            let is_doubted =
                is_doubted(&mut gateway, archive, (id, &mut has), rate, 3_000_000 / rate.max(2_000));
            assert_eq!(gateway.publisher.alert(), None);
            !is_doubted
        };
        let trials = ARCHIVES.into_iter().position(stays);
        assert!(trials.is_some_and(|trials| trials <= most_trials), "{rate}: {trials:?}");
    }
}

#[test]
fn a_claim_of_a_queue_gains_no_time_by_hanging_up_or_by_our_restarts() {
    for restarts in [false, true] {
        let mut gateway = Gateway::new();
        gateway.save(100);
        let is_left = (0..3).any(|_| {
            if restarts {
                gateway.commit();
                gateway.restart();
            }
            let conn = gateway.check_in(ARCHIVES[0]);
            gateway.publisher.on_queue(&mut gateway.kit.cx(), conn, u32::MAX);
            let is_left = (0..70).any(|_| {
                gateway.upload(conn);
                gateway.publisher.on_progress(&mut gateway.kit.cx(), conn, u64::MAX);
                closes(&gateway.wait(SECOND, Some(conn)))
            });
            gateway.hang_up(conn);
            is_left
        });
        assert!(is_left, "with restarts: {restarts}");
    }
}
