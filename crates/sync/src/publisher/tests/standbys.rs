//! The second connection of a long upload.

use super::*;
use crate::statement::key_prefix;

const HOME: &str = ARCHIVES[0];

fn standby_dials(news: &[News]) -> Vec<MachineId> {
    news.iter()
        .filter_map(|news| if let News::DialStandby(archive) = news { Some(*archive) } else { None })
        .collect()
}

fn closed(news: &[News]) -> Vec<ConnId> {
    news.iter()
        .filter_map(|news| if let News::Close { conn, .. } = news { Some(*conn) } else { None })
        .collect()
}

impl Gateway {
    /// A dial succeeds, as the engine would tell it.
    fn reach(&mut self, archive: MachineId) -> ConnId {
        assert!(self.publisher.accepts(&mut self.kit.cx(), archive));
        let conn = self.kit.connect(&self.kit.roster.name_of(archive).to_string());
        self.publisher.begin_session(&mut self.kit.cx());
        conn
    }

    fn hear_of_silence(&mut self, conn: ConnId, archive: MachineId) {
        self.publisher.on_silent(&mut self.kit.cx(), conn, key_prefix(archive));
    }
}

/// A gateway in mid-upload, with its connections to home and to the standby.
fn uploading() -> (Gateway, ConnId, ConnId, MachineId) {
    let mut gateway = Gateway::new();
    (0..10).for_each(|_| _ = gateway.save(50_000));
    let home = gateway.check_in(HOME);
    (0..4).for_each(|_| _ = gateway.turn(home, &mut Upload::default()));
    let [archive] = standby_dials(&gateway.wait(Duration::ZERO, None))[..] else { panic!("no standby") };
    let standby = gateway.reach(archive);
    let is_told = |sent: Vec<Message>, of| matches!(sent[..], [Message::Watch(it)] if it == key_prefix(of));
    assert!(is_told(gateway.kit.sent(home), archive) && is_told(gateway.kit.sent(standby), kit::id(HOME)));
    (gateway, home, standby, archive)
}

#[test]
fn a_small_backlog_gets_no_standby() {
    let mut gateway = Gateway::new();
    gateway.save(50_000);
    let home = gateway.check_in(HOME);
    gateway.upload(home);
    assert_eq!(standby_dials(&gateway.wait(3 * SECOND, Some(home))), []);
}

#[test]
fn a_gateway_moves_to_its_standby_without_a_dial_and_comes_back_if_home_answers_after_all() {
    let (mut gateway, home, standby, _) = uploading();
    gateway.hear_of_silence(standby, kit::id(HOME));
    let news = gateway.wait(2 * SECOND, None);
    assert_eq!((closed(&news), dials(&news)), (vec![home], vec![kit::id(HOME)]));
    gateway.hang_up(home);
    gateway.wait(Duration::ZERO, None);
    gateway.challenge_on(standby);
    assert!(
        gateway.upload(standby).batches.is_empty(),
        "pages wait for this connection's check of the roster"
    );

    assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(HOME)));
    assert_eq!(closed(&gateway.kit.news()), [standby]);
}

#[test]
fn a_standbys_word_alone_moves_no_gateway_and_nor_does_silence_alone() {
    let (mut gateway, home, standby, _) = uploading();
    for _ in 0..5 {
        gateway.hear_of_silence(standby, kit::id(HOME));
        assert_eq!(closed(&gateway.wait(SECOND, Some(home))), []);
    }
    let (mut gateway, ..) = uploading();
    assert_eq!(closed(&gateway.wait(5 * SECOND, None)), []);
}

#[test]
fn a_standby_that_home_calls_silent_is_replaced_unless_it_answers_a_knock() {
    for answers in [true, false] {
        let (mut gateway, home, standby, archive) = uploading();
        gateway.hear_of_silence(home, archive);
        assert!(matches!(gateway.kit.sent(standby)[..], [Message::Knock]));
        gateway.kit.advance(SECOND / 2);
        if answers {
            gateway.kit.conns.get_mut(standby).unwrap().heard_at = gateway.kit.now;
        }
        let news = gateway.wait(3 * SECOND, Some(home));
        assert_eq!((closed(&news).len(), standby_dials(&news).len()), if answers { (0, 0) } else { (1, 1) });
    }
}

#[test]
fn before_a_long_upload_a_dark_archive_costs_no_timeout_and_the_slower_dial_goes_on() {
    let mut gateway = Gateway::new();
    (0..10).for_each(|_| _ = gateway.save(50_000));
    let [first] = dials(&gateway.wait(Duration::ZERO, None))[..] else { panic!("no dial") };
    gateway.publisher.on_dial_answered(&mut gateway.kit.cx(), first);
    gateway.kit.advance(SECOND / 4);
    let [second] = dials(&gateway.wait(Duration::ZERO, None))[..] else { panic!("no second dial") };
    let conn = gateway.reach(second);
    gateway.challenge_on(conn);
    assert!(!gateway.kit.news().iter().any(|news| matches!(news, News::CancelDial(it) if *it == first)));
    let standby = gateway.reach(first);
    assert!(matches!(gateway.kit.sent(standby)[..], [Message::Watch(_)]));
}

#[test]
fn nothing_more_is_sent_to_an_archive_that_the_standby_has_lost_until_it_speaks() {
    let (mut gateway, home, standby, _) = uploading();
    gateway.hear_of_silence(standby, kit::id(HOME));
    gateway.wait(Duration::ZERO, None);
    assert_eq!(gateway.upload(home).body_bytes, 0);
    gateway.wait(SECOND, Some(home));
    assert!(gateway.upload(home).body_bytes > 0);
}

#[test]
fn a_standby_whose_dial_ends_just_after_a_missed_word_has_won_no_race() {
    let mut gateway = Gateway::new();
    (0..10).for_each(|_| _ = gateway.save(50_000));
    let (home, nonce) = gateway.connect(HOME);
    gateway.kit.advance(SECOND / 2);
    gateway.answer(home, nonce, &ARCHIVES);
    gateway.welcome(home);
    gateway.upload(home);
    let [archive] = standby_dials(&gateway.wait(Duration::ZERO, None))[..] else { panic!("no standby") };
    while dials(&gateway.wait(SECOND, None)).is_empty() {}
    let standby = gateway.reach(archive);
    assert_eq!(closed(&gateway.kit.news()), []);
    assert!(matches!(gateway.kit.sent(standby)[..], [Message::Watch(_)]));
}
