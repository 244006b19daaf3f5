//! What a gateway does with the word of an archive whose line is thin, or that says so.

use super::*;
use crate::publisher::referral::STARTS;
use crate::statement::key_prefix;

const THIN_BYTES_PER_S: u64 = 100_000;

/// A gateway, and the archives in the order of its affinity.
fn cast() -> (Gateway, [&'static str; 5]) {
    let mut archives = ARCHIVES;
    archives.sort_by_key(|name| crate::affinity(kit::id(ME), kit::id(name)));
    (Gateway::new(), archives)
}

impl Gateway {
    fn refer(&mut self, conn: ConnId, archives: &[&str]) {
        let named: Vec<_> = archives.iter().map(|name| key_prefix(kit::id(name))).collect();
        self.publisher.on_refer(&mut self.kit.cx(), conn, &named, Some(THIN_BYTES_PER_S)).unwrap();
    }

    /// Those that it dials for a session in the next while, in order. Witnesses are left out.
    fn dialled(&mut self, time: Duration) -> Vec<MachineId> {
        let mut news = Vec::new();
        for _ in 0..time.as_secs() {
            self.publisher.tick(&mut self.kit.cx());
            news.extend(self.kit.news());
            self.kit.advance(SECOND);
        }
        dials(&news)
    }

    fn first_choice_after_restart(&mut self) -> MachineId {
        self.commit();
        self.restart();
        self.kit.news();
        self.dialled(SECOND)[0]
    }
}

#[test]
fn a_large_backlog_leaves_a_thin_archive_at_once_and_a_small_one_at_the_next_dial() {
    for (size, is_moved) in [(120_000, true), (1_000, false)] {
        let (mut gateway, [thin, .., fast]) = cast();
        gateway.save(size);
        let conn = gateway.check_in(thin);
        gateway.upload(conn);
        gateway.refer(conn, &[fast]);
        assert_eq!(gateway.kit.news().iter().any(|news| matches!(news, News::Close { .. })), is_moved);

        gateway.hang_up(conn);
        gateway.publisher.on_nudge(&mut gateway.kit.cx());
        assert_eq!(gateway.dialled(SECOND), [kit::id(fast)]);
    }
}

#[test]
fn a_referral_outlasts_a_restart_and_no_archive_is_left_out_of_the_round() {
    let (mut gateway, [thin, .., fast]) = cast();
    let conn = gateway.check_in(thin);
    gateway.refer(conn, &[fast]);
    assert_eq!(gateway.first_choice_after_restart(), kit::id(fast));
    let rest = gateway.dialled(20 * SECOND);
    assert!(ARCHIVES.iter().all(|name| rest.contains(&kit::id(name))));
}

#[test]
fn a_liar_that_says_that_only_it_and_its_accomplices_are_fast_cannot_keep_that_up() {
    let (mut gateway, [first, _, liar, accomplices @ ..]) = cast();
    for start in 0..STARTS as usize {
        let conn = gateway.check_in(liar);
        gateway.refer(conn, &[liar, accomplices[start % 2]]);
        assert_eq!(gateway.first_choice_after_restart(), kit::id(liar));
    }
    assert_eq!(gateway.first_choice_after_restart(), kit::id(first));
}

#[test]
fn a_lie_is_ended_by_the_next_archive_that_refers() {
    let (mut gateway, [thin, _, liar, _, fast]) = cast();
    for (referrer, named) in [(liar, liar), (thin, fast)] {
        let conn = gateway.check_in(referrer);
        gateway.refer(conn, &[named]);
        assert_eq!(gateway.first_choice_after_restart(), kit::id(named));
    }
}

#[test]
fn an_archive_that_was_called_fast_and_lets_the_gateway_down_loses_its_place_beyond_a_restart() {
    let (mut gateway, [thin, _, _, liar, fast]) = cast();
    let conn = gateway.check_in(thin);
    gateway.refer(conn, &[liar, fast]);
    assert_eq!(gateway.first_choice_after_restart(), kit::id(liar));

    let conn = gateway.check_in(liar);
    gateway.publisher.on_decline(&mut gateway.kit.cx(), conn, crate::wire::UNNAMED_BATCH, false);
    gateway.hang_up(conn);
    let conn = gateway.check_in(thin);
    gateway.refer(conn, &[liar, fast]);
    assert_eq!(gateway.first_choice_after_restart(), kit::id(fast));
}

/// Each would cost the card an fsync.
#[test]
fn only_the_first_referral_of_a_session_is_written_down() {
    let (mut gateway, [liar, .., first, second]) = cast();
    let conn = gateway.check_in(liar);
    gateway.refer(conn, &[first]);
    gateway.refer(conn, &[second]);
    assert_eq!(gateway.first_choice_after_restart(), kit::id(first));
}
