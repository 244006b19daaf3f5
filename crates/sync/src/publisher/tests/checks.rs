//! A check of the roster that grows old.

use super::*;

/// Saves a row, and gives what then leaves, with the nonce of any challenge.
fn write(gateway: &mut Gateway, conn: ConnId) -> (Vec<Batch>, Option<Nonce>) {
    gateway.save(100);
    send(gateway, conn)
}

fn send(gateway: &mut Gateway, conn: ConnId) -> (Vec<Batch>, Option<Nonce>) {
    // Any knock is answered.
    gateway.kit.conns.get_mut(conn).unwrap().heard_at = gateway.kit.now;
    (0..2).for_each(|_| gateway.publisher.tick(&mut gateway.kit.cx()));
    let Upload { batches, messages, .. } = gateway.upload(conn);
    let challenge = |it| if let Message::Visit { challenge, .. } = it { challenge } else { None };
    (batches, messages.into_iter().find_map(challenge))
}

#[test]
fn a_steady_writer_never_asks_again() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    for _ in 0..10 {
        gateway.wait(89 * SECOND, Some(conn));
        let (batches, challenge) = write(&mut gateway, conn);
        assert_eq!((batches.len(), challenge), (1, None));
        gateway.receipts(conn, &batches[0], &ARCHIVES[..3]);
    }
}

#[test]
fn after_ninety_seconds_awake_or_asleep_a_page_waits_for_new_answers() {
    for asleep in [Duration::ZERO, 60 * SECOND, 90 * SECOND] {
        let mut gateway = Gateway::new();
        let (conn, old_nonce) = gateway.connect(ARCHIVES[0]);
        gateway.answer(conn, old_nonce, &ARCHIVES);
        gateway.welcome(conn);
        gateway.wait(90 * SECOND - asleep, Some(conn));
        gateway.kit.lost_time += asleep;
        let (batches, Some(nonce)) = write(&mut gateway, conn) else { panic!("it did not ask") };
        assert!(batches.is_empty());
        gateway.answer(conn, old_nonce, &ARCHIVES);
        gateway.answer(conn, nonce, &ARCHIVES[..2]);
        assert!(gateway.upload(conn).batches.is_empty());
        gateway.answer(conn, nonce, &ARCHIVES[2..3]);
        assert_eq!(gateway.upload(conn).batches.len(), 1);
    }
}

#[test]
fn receipts_that_were_held_back_count_from_when_their_batch_was_signed() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    let (batches, _) = write(&mut gateway, conn);
    gateway.kit.advance(80 * SECOND);
    gateway.receipts(conn, &batches[0], &ARCHIVES[..3]);
    gateway.kit.advance(10 * SECOND);
    assert!(write(&mut gateway, conn).0.is_empty());
}

#[test]
fn receipts_renew_nothing_if_an_earlier_process_may_have_signed_the_same_batch() {
    let mut gateway = Gateway::new();
    let conn = gateway.check_in(ARCHIVES[0]);
    let (earlier, _) = write(&mut gateway, conn);
    gateway.restart();
    let conn = gateway.check_in(ARCHIVES[0]);
    let Some(&Message::Query { number, .. }) = gateway.upload(conn).messages.last() else { panic!() };
    gateway.kit.advance(50 * SECOND);
    gateway.publisher.on_reply(&mut gateway.kit.cx(), number, Reply::Missing);
    assert_eq!(gateway.upload(conn).batches, earlier);
    gateway.receipts(conn, &earlier[0], &ARCHIVES[..3]);
    gateway.kit.advance(40 * SECOND);
    assert!(write(&mut gateway, conn).0.is_empty());
}

#[test]
fn a_removed_archives_answer_is_replaced_at_once() {
    let mut gateway = Gateway::new();
    gateway.check_in(ARCHIVES[1]);
    gateway.kit.conns.ids().into_iter().for_each(|conn| gateway.hang_up(conn));
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    gateway.answer(conn, nonce, &ARCHIVES[3..]);
    gateway.welcome(conn);
    gateway.remove_an_archive();
    let (batches, challenge) = write(&mut gateway, conn);
    assert!(batches.is_empty() && challenge.is_some());
}

#[test]
fn an_archive_that_passes_on_no_new_answers_is_left_however_often_we_come_back_to_it() {
    let mut gateway = Gateway::new();
    let mut conn = gateway.check_in(ARCHIVES[0]);
    gateway.wait(90 * SECOND, Some(conn));
    gateway.save(100);
    for _ in 0..4 {
        assert!(send(&mut gateway, conn).0.is_empty());
        gateway.welcome(conn);
        let is_left = (0..200).any(|_| {
            assert!(gateway.upload(conn).batches.is_empty());
            closes(&gateway.wait(SECOND, Some(conn)))
        });
        assert!(is_left);
        gateway.hang_up(conn);
        conn = gateway.connect(ARCHIVES[0]).0;
    }
}
