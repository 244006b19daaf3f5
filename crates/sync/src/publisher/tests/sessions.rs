//! Checking in, receipts, restarts, and leaving an archive.

use super::*;
use crate::limits::{RECEIPTS_DUE, TURNS};

#[test]
fn bodies_go_at_once_and_the_page_only_after_the_roster_of_three() {
    let mut gateway = Gateway::new();
    gateway.save(1_000);
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.welcome(conn);
    gateway.answer(conn, nonce, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[1], ADMIN]);
    let early = gateway.upload(conn);
    assert!(early.body_bytes > 1_000 && early.batches.is_empty());

    // The first page after a start waits for all. In a later session, three will do.
    gateway.answer(conn, nonce, &[ARCHIVES[2]]);
    assert!(gateway.upload(conn).batches.is_empty());
    gateway.answer(conn, nonce, &ARCHIVES[3..]);
    let batches = gateway.upload(conn).batches;
    assert_eq!(batches.len(), 1);
    gateway.receipts(conn, &batches[0], &ARCHIVES[..3]);
    gateway.hang_up(conn);

    gateway.save(1_000);
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.welcome(conn);
    gateway.answer(conn, nonce, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[1], ADMIN]);
    let early = gateway.upload(conn);
    assert!(early.body_bytes > 1_000 && early.batches.is_empty());
    gateway.answer(conn, nonce, &[ARCHIVES[2]]);
    assert_eq!(gateway.upload(conn).batches.len(), 1);
}

#[test]
fn only_receipts_from_three_different_archives_replicate() {
    let mut gateway = Gateway::new();
    let (object, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    assert_eq!(gateway.receipts(conn, &batch, &[ARCHIVES[0], ARCHIVES[1], ARCHIVES[0]]), []);
    assert_eq!(gateway.receipts(conn, &batch, &[ADMIN, GATEWAYS[1]]), []);
    assert_eq!(gateway.receipts(conn, &batch, &[ARCHIVES[2]]), [object]);
    assert_eq!(gateway.publisher.unreplicated(), 0);
}

#[test]
fn the_outbox_keeps_an_object_until_the_stores_copy_is_durable() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.receipts(conn, &batch, &ARCHIVES[..3]);
    gateway.do_tasks();
    assert_eq!(gateway.outbox.pending(), 1);

    let commit = gateway.kit.store.begin_commit().unwrap();
    gateway.kit.store.end_commit(commit.run()).unwrap();
    gateway.publisher.on_committed(&mut gateway.kit.cx());
    gateway.do_tasks();
    assert_eq!(gateway.outbox.pending(), 0);
}

#[test]
fn a_removal_recalls_a_page_from_the_socket_and_it_leaves_again_under_a_cover() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    let first = gateway.upload(conn).batches.remove(0);
    gateway.remove_an_archive();
    assert!(closes(&gateway.kit.news()));

    gateway.hang_up(conn);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.upload(conn);
    gateway.publisher.on_lack(&mut gateway.kit.cx(), conn, first.id());
    assert_eq!(gateway.upload(conn).batches[0].capsules().count(), 2);
}

#[test]
fn the_next_archive_is_asked_about_a_batch_and_not_sent_it() {
    let mut gateway = Gateway::new();
    let (object, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.hang_up(conn);

    let conn = gateway.check_in(ARCHIVES[1]);
    let again = gateway.upload(conn);
    assert!(again.body_bytes == 0 && matches!(again.messages[..], [Message::Attest(_)]));
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..3]), [object]);
}

#[test]
fn a_restart_adopts_what_was_published_and_sends_the_rest() {
    let mut gateway = Gateway::new();
    let (published, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.save(5_000);
    gateway.restart();

    let conn = gateway.check_in(ARCHIVES[0]);
    for reply in [Reply::Batches(vec![batch.bytes().clone()]), Reply::Missing] {
        let asked = gateway.upload(conn);
        let (0, Some(&Message::Query { number, .. })) = (asked.body_bytes, asked.messages.last()) else {
            panic!("something was sent unasked");
        };
        gateway.publisher.on_reply(&mut gateway.kit.cx(), number, reply);
    }
    assert_eq!(gateway.upload(conn).batches[0].prev(), Some(batch.id()));
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..3]), [published]);
}

#[test]
fn a_large_object_goes_on_from_where_the_archive_has_it() {
    let (mut gateway, size) = (Gateway::new(), 2 << 20);
    let (id, conn) = (gateway.save(size), gateway.check_in(ARCHIVES[0]));
    gateway.publisher.on_resume(conn, Contents::Large { id, size: 0 }, 1_500_000);
    let upload = gateway.upload(conn);
    assert_eq!(upload.body_bytes as u64, upload.batches[0].body_bytes() - 1_500_000);
}

#[test]
fn a_batch_that_keeps_coming_out_wrong_when_it_is_resumed_is_sent_from_its_start() {
    let (mut gateway, mut sent) = (Gateway::new(), Vec::new());
    let (id, mut conn) = (gateway.save(400_000), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    for _ in 0..4 {
        gateway.hang_up(conn);
        conn = gateway.check_in(ARCHIVES[1]);
        gateway.upload(conn);
        gateway.publisher.on_resume(conn, Contents::Large { id, size: 0 }, batch.body_bytes() - 100);
        gateway.publisher.on_lack(&mut gateway.kit.cx(), conn, batch.id());
        sent.push(gateway.upload(conn).body_bytes as u64);
    }
    assert_eq!(sent, [100, 100, 100, batch.body_bytes()]);
}

#[test]
fn a_batch_that_the_next_archive_cannot_pull_is_sent_to_it_and_replicated() {
    let mut gateway = Gateway::new();
    let (object, conn) = (gateway.save(100), gateway.check_in(ARCHIVES[0]));
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.hang_up(conn);
    let conn = gateway.check_in(ARCHIVES[1]);
    gateway.upload(conn);
    // The one archive that has it signs, and sends nothing.
    gateway.receipts(conn, &batch, &ARCHIVES[..1]);
    assert!(!closes(&gateway.wait(RECEIPTS_DUE + 3 * SECOND, Some(conn))));
    assert_eq!(gateway.upload(conn).batches[0].id(), batch.id());
    // It may have sent nothing because its disk has gone.
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[1..3]), []);
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..1]), [object]);
}

#[test]
fn fast_open_is_tried_for_a_backlog_and_only_on_the_first_dial() {
    for (size, expected) in [(1_000, false), (100_000, true)] {
        let mut gateway = Gateway::new();
        gateway.save(size);
        let fast_open = |news| if let News::Dial { fast_open, .. } = news { Some(fast_open) } else { None };
        let dials: Vec<_> = gateway.wait(20 * SECOND, None).into_iter().filter_map(fast_open).collect();
        assert!(dials.len() > ARCHIVES.len() && dials[0] == expected && !dials[1..].contains(&true));
    }
}

#[test]
fn silence_has_a_rival_dialled_and_one_word_calls_that_off() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.upload(conn);
    assert!(!gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));

    let news = gateway.wait(4 * SECOND, None);
    assert!(!closes(&news) && dials(&news)[0] != kit::id(ARCHIVES[0]));
    assert!(gateway.wait(SECOND, Some(conn)).iter().any(|news| matches!(news, News::CancelDial(_))));
    assert!(!gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
}

#[test]
fn an_archive_that_talks_is_left_over_whatever_it_fails_to_give() {
    type Stall = fn(&mut Gateway) -> ConnId;
    let roster: Stall = |gateway| gateway.connect(ARCHIVES[0]).0;
    let receipts: Stall = |gateway| gateway.check_in(ARCHIVES[0]);
    let reply: Stall = |gateway| {
        gateway.restart();
        gateway.check_in(ARCHIVES[0])
    };
    for stall in [roster, receipts, reply] {
        let mut gateway = Gateway::new();
        gateway.save(100);
        let conn = stall(&mut gateway);
        gateway.upload(conn);
        gateway.publisher.on_progress(&mut gateway.kit.cx(), conn, u64::MAX);
        assert!(!closes(&gateway.wait(RECEIPTS_DUE, Some(conn))));
        assert!(closes(&gateway.wait(RECEIPTS_DUE, Some(conn))));
    }
}

#[test]
fn an_idle_gateway_dials_no_rival() {
    let mut gateway = Gateway::new();
    gateway.check_in(ARCHIVES[0]);
    let news = gateway.wait(600 * SECOND, None);
    assert!(!closes(&news) && dials(&news).is_empty());
}

/// Plays one sync with an archive that passes on no witness's answer, and gives those that are then dialled.
fn sync_with_a_liar(gateway: &mut Gateway) -> Vec<MachineId> {
    gateway.publisher.on_nudge(&mut gateway.kit.cx());
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.answer(conn, nonce, &ARCHIVES[..3]);
    gateway.welcome(conn);
    assert!(!gateway.publisher.is_visited_since(&mut gateway.kit.cx(), 0), "the sync ended too soon");
    let dialled = dials(&gateway.wait(60 * SECOND, None));
    assert!(gateway.publisher.is_visited_since(&mut gateway.kit.cx(), 0));
    dialled
}

#[test]
fn every_archive_is_dialled_within_a_few_syncs_whatever_a_thief_admits_and_however_often_we_restart() {
    let (mut gateway, mut dialled) = (Gateway::new(), Vec::new());
    for sync in 0..TURNS {
        let request = |number| kit::request(&format!("thief-{sync}-{number}"), Role::Archive);
        gateway.kit.roster.admit(&kit::signer(ADMIN), &Vec::from_iter((0..31).map(request)), false).unwrap();
        gateway.restart();
        dialled.extend(sync_with_a_liar(&mut gateway));
    }
    assert!(ARCHIVES[3..].iter().all(|honest| dialled.contains(&kit::id(honest))));
}

#[test]
fn witnesses_whose_answers_come_are_not_dialled() {
    let mut gateway = Gateway::new();
    for _ in 0..TURNS {
        gateway.restart();
        gateway.check_in(ARCHIVES[0]);
        assert_eq!(dials(&gateway.wait(60 * SECOND, None)), []);
    }
}

#[test]
fn witnesses_that_were_named_on_a_dead_connection_are_named_again_on_the_next() {
    let mut gateway = Gateway::new();
    let (conn, lost) = gateway.challenge(ARCHIVES[0]);
    gateway.hang_up(conn);
    let (_, again) = gateway.challenge(ARCHIVES[1]);
    assert!(!lost.witnesses.is_empty() && again.witnesses == lost.witnesses);
}

#[test]
fn bytes_that_a_frozen_archives_host_takes_neither_put_off_a_hedge_nor_end_it() {
    let mut gateway = Gateway::new();
    gateway.save(2 << 20);
    let (conn, mut rivals) = (gateway.check_in(ARCHIVES[0]), Vec::new());
    for _ in 0..6 {
        (0..5).for_each(|_| _ = gateway.turn(conn, &mut Upload::default()));
        gateway.publisher.tick(&mut gateway.kit.cx());
        let news = gateway.kit.news();
        assert!(!closes(&news) && !calls_off(&news));
        rivals.push(dials(&news).len());
        gateway.kit.advance(SECOND);
    }
    assert!(rivals[..2] == [0; 2] && rivals[2] > 0, "{rivals:?}");
    assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
}

#[test]
fn an_upload_dials_no_rival_while_its_archive_is_heard_though_nothing_can_be_read() {
    let mut gateway = Gateway::new();
    gateway.save(2 << 20);
    let conn = gateway.check_in(ARCHIVES[0]);
    (0..5).for_each(|_| _ = gateway.turn(conn, &mut Upload::default()));
    assert_eq!(dials(&gateway.wait(20 * SECOND, Some(conn))), []);
}

fn calls_off(news: &[News]) -> bool {
    news.iter().any(|news| matches!(news, News::CancelDial(_)))
}

#[test]
fn a_nudge_every_second_leaves_a_slow_handshake_the_time_to_end() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let mut is_undisturbed = || {
        gateway.publisher.on_nudge(&mut gateway.kit.cx());
        !calls_off(&gateway.wait(SECOND, None))
    };
    let seconds: Vec<_> = (0..20).map(|_| is_undisturbed()).collect();
    assert!(seconds.windows(5).any(|spell| spell == [true; 5]), "{seconds:?}");
}

#[test]
fn a_dead_connection_costs_one_dial_after_a_nudge_and_no_wait_the_next_time_until_one_has_lived() {
    let mut gateway = Gateway::new();
    let mut conn = gateway.check_in(ARCHIVES[0]);
    let home = [kit::id(ARCHIVES[0])];
    for (is_presumed_dead, is_dead) in [(false, true), (true, true), (true, false), (false, false)] {
        gateway.wait(20 * SECOND, None);
        gateway.save(100);
        gateway.publisher.on_nudge(&mut gateway.kit.cx());
        let mut sent = gateway.upload(conn);
        assert_eq!(sent.bytes == 0, is_presumed_dead, "{is_dead}");
        let mut dialled = dials(&gateway.wait(Duration::ZERO, None));
        assert_eq!(dialled.is_empty(), !is_presumed_dead);
        if is_dead {
            while dialled.is_empty() {
                gateway.kit.advance(SECOND / 10);
                dialled = dials(&gateway.wait(Duration::ZERO, None));
            }
            gateway.kit.advance(SECOND / 2);
            dialled.extend(dials(&gateway.wait(Duration::ZERO, None)));
            assert_eq!(dialled, home);
            assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), home[0]));
            gateway.hang_up(conn);
            conn = gateway.check_in(ARCHIVES[0]);
        } else {
            gateway.wait(SECOND, Some(conn));
        }
        sent.batches.extend(gateway.upload(conn).batches);
        if let Some(batch) = sent.batches.last().filter(|_| is_presumed_dead || is_dead) {
            assert_eq!(gateway.receipts(conn, batch, &ARCHIVES[..3]).len(), 1);
        }
        while gateway.publisher.on_welcome(&mut gateway.kit.cx(), conn, Summary::default(), true).is_ok() {}
    }
}

#[test]
fn in_a_failover_it_takes_two_hosts_that_answer_to_call_off_the_other_dials() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.upload(conn);
    let rivals = dials(&gateway.wait(4 * SECOND, None));
    gateway.publisher.on_dial_answered(&mut gateway.kit.cx(), rivals[0]);
    assert!(!calls_off(&gateway.kit.news()), "the first may be frozen");
    gateway.publisher.on_dial_answered(&mut gateway.kit.cx(), rivals[1]);
    assert!(calls_off(&gateway.kit.news()));
}

#[test]
fn a_capsule_is_sent_again_only_to_an_archive_that_did_not_sign_for_the_last_batch() {
    for (archive, expected) in [(ARCHIVES[1], 0), (ARCHIVES[3], 1)] {
        let mut gateway = Gateway::new();
        gateway.save(100);
        let conn = gateway.check_in(ARCHIVES[0]);
        let batch = gateway.upload(conn).batches.remove(0);
        gateway.receipts(conn, &batch, &ARCHIVES[..3]);
        gateway.hang_up(conn);

        gateway.save(100);
        let conn = gateway.check_in(archive);
        let messages = gateway.upload(conn).messages;
        assert_eq!(messages.iter().filter(|it| matches!(it, Message::Capsule(_))).count(), expected);
    }
}

#[test]
fn a_visit_that_is_cut_off_before_the_next_tick_is_made_again() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.publisher.tick(&mut gateway.kit.cx());
    gateway.publisher.refresh_summary(&mut gateway.kit.cx());
    gateway.hang_up(conn);
    gateway.kit.news();
    gateway.publisher.tick(&mut gateway.kit.cx());
    assert!(gateway.kit.news().iter().any(|news| matches!(news, News::Dial { .. })));
}

#[test]
fn a_sync_that_needs_another_visit_dials_though_the_last_session_ended_well() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.publisher.tick(&mut gateway.kit.cx());
    gateway.hang_up(conn);
    gateway.kit.news();
    assert!(!gateway.publisher.is_visited_since(&mut gateway.kit.cx(), u64::MAX));
    gateway.publisher.tick(&mut gateway.kit.cx());
    assert!(gateway.kit.news().iter().any(|news| matches!(news, News::Dial { .. })));
}

#[test]
fn a_flood_of_news_about_other_disks_queues_one_write() {
    let mut gateway = Gateway::new();
    gateway.check_in(ARCHIVES[0]);
    for _ in 0..2 {
        gateway.kit.run_jobs();
        (0..10_000).for_each(|digest| gateway.publisher.on_shown(&mut gateway.kit.cx(), digest, false));
        assert_eq!(gateway.kit.run_jobs().len(), 1);
    }
}

/// A gateway whose last row was replicated promptly, and the connection on which it has just sent so many more bytes.
fn after_a_prompt_row(size: usize) -> (Gateway, ConnId, Upload) {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let conn = gateway.check_in(ARCHIVES[0]);
    let batch = gateway.upload(conn).batches.remove(0);
    gateway.kit.advance(SECOND / 20);
    gateway.receipts(conn, &batch, &ARCHIVES[..3]);
    gateway.save(size);
    let upload = gateway.upload(conn);
    (gateway, conn, upload)
}

#[test]
fn a_row_moves_soon_from_an_archive_that_talks_and_delivers_nothing_and_the_next_gets_longer() {
    let (mut gateway, conn, _) = after_a_prompt_row(100);
    let news = gateway.wait(2 * SECOND, Some(conn));
    assert!(!closes(&news) && dials(&news)[0] != kit::id(ARCHIVES[0]));
    assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
    assert!(closes(&gateway.kit.news()));

    gateway.hang_up(conn);
    let conn = gateway.check_in(ARCHIVES[1]);
    assert_eq!(gateway.upload(conn).batches.len(), 1);
    assert_eq!(dials(&gateway.wait(3 * SECOND, Some(conn))), []);
}

#[test]
fn a_late_row_stays_if_its_receipts_come_before_another_archive_answers() {
    let (mut gateway, conn, upload) = after_a_prompt_row(100);
    assert!(!dials(&gateway.wait(2 * SECOND, Some(conn))).is_empty());
    gateway.receipts(conn, &upload.batches[0], &ARCHIVES[..3]);
    assert!(gateway.wait(SECOND, Some(conn)).iter().any(|news| matches!(news, News::CancelDial(_))));
    assert!(!gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
}

#[test]
fn a_picture_is_not_moved_so_soon_and_nor_is_a_row_that_waits_in_a_queue() {
    for (size, queue_tenths) in [(100_000, 0), (100, 50)] {
        let (mut gateway, conn, _) = after_a_prompt_row(size);
        gateway.publisher.on_queue(&mut gateway.kit.cx(), conn, queue_tenths);
        assert_eq!(dials(&gateway.wait(RECEIPTS_DUE, Some(conn))), []);
    }
}
