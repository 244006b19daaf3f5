//! Uploading before a handshake has ended, and going on after a cut.

use super::*;
use crate::wire::Lane;

const FILE: usize = 50_000;
const FILES: usize = 4;

impl Gateway {
    fn with_backlog() -> Self {
        let mut gateway = Self::new();
        (0..FILES).for_each(|_| _ = gateway.save(FILE));
        gateway
    }

    /// The host of the next dial answers.
    fn answered_dial(&mut self) -> (DialId, MachineId) {
        let [archive] = dials(&self.wait(Duration::ZERO, None))[..] else { panic!("no dial") };
        self.kit.advance(SECOND);
        self.publisher.on_dial_answered(&mut self.kit.cx(), archive);
        (DialId(self.kit.cx().next_number()), archive)
    }

    /// Gives the bytes of bodies that go early, with room for any number. Nothing else may.
    fn send_early(&mut self, dial: (DialId, MachineId)) -> usize {
        let mut out = Vec::new();
        for _ in 0..100 {
            self.publisher.transmit_early(&mut self.kit.cx(), dial, usize::MAX, &mut out);
            self.do_tasks();
        }
        let body_bytes = |frame| match frame {
            Frame::Data(_, bytes) => bytes.len(),
            Frame::Message(Message::Offer { .. }) => 0,
            _ => panic!("only bodies may go early"),
        };
        kit::frames(&out).iter().for_each(|frame| _ = self.listener.hear(self.kit.roster.mesh(), frame));
        kit::frames(&out).into_iter().map(body_bytes).sum()
    }

    /// A dial's handshake ends.
    fn open(&mut self, (dial, archive): (DialId, MachineId)) -> (ConnId, Nonce) {
        let conn = self.kit.connect(&self.kit.roster.name_of(archive).to_string());
        self.publisher.on_dial_opened(dial, conn);
        self.publisher.begin_session(&mut self.kit.cx());
        (conn, self.challenge_on(conn).nonce)
    }

    /// Gives what is then uploaded, and the size of all the bodies in its batches.
    fn finish(&mut self, (conn, nonce): (ConnId, Nonce)) -> (Upload, usize) {
        self.answer(conn, nonce, &ARCHIVES);
        self.welcome(conn);
        let upload = self.upload(conn);
        assert_eq!(upload.batches.iter().flat_map(Batch::items).count(), FILES);
        let all_bytes: u64 = upload.batches.iter().map(Batch::body_bytes).sum();
        (upload, all_bytes as usize)
    }
}

#[test]
fn a_session_goes_on_from_its_dials_head_start_and_no_byte_goes_twice() {
    let mut gateway = Gateway::with_backlog();
    let dial = gateway.answered_dial();
    let early_bytes = gateway.send_early(dial);
    assert!(early_bytes >= FILE);
    let session = gateway.open(dial);
    assert!(gateway.publisher.has_head_start(session.0));
    let (upload, all_bytes) = gateway.finish(session);
    assert_eq!(early_bytes + upload.body_bytes, all_bytes);
}

#[test]
fn only_one_dial_has_a_head_start_and_if_another_wins_that_one_is_sent_everything() {
    let mut gateway = Gateway::with_backlog();
    let frozen = gateway.answered_dial();
    assert!(gateway.send_early(frozen) > 0);
    let second = gateway.answered_dial();
    assert_eq!(gateway.send_early(second), 0);
    let session = gateway.open(second);
    assert!(!gateway.publisher.has_head_start(session.0));
    let unchecked_bytes = gateway.upload(session.0).body_bytes;
    assert!(unchecked_bytes > 0, "nobody can have them, so they wait for no welcome");
    let (upload, all_bytes) = gateway.finish(session);
    assert_eq!(unchecked_bytes + upload.body_bytes, all_bytes);
}

#[test]
fn a_dial_whose_head_start_was_abandoned_gets_no_second() {
    let mut gateway = Gateway::with_backlog();
    let dial = gateway.answered_dial();
    gateway.send_early(dial);
    gateway.publisher.hang_up(&mut gateway.kit.cx());
    assert_eq!(gateway.send_early(dial), 0);
    let session = gateway.open(dial);
    assert!(!gateway.publisher.has_head_start(session.0));
    let (upload, all_bytes) = gateway.finish(session);
    assert_eq!(upload.body_bytes, all_bytes);
}

#[test]
fn a_nudge_ends_a_session_that_has_long_been_silent_and_not_one_that_has_only_missed_a_word() {
    for (silence, is_ended) in [(2 * SECOND, false), (6 * SECOND, true)] {
        let mut gateway = Gateway::with_backlog();
        let conn = gateway.check_in(ARCHIVES[0]);
        gateway.upload(conn);
        assert!(!closes(&gateway.wait(silence, None)));
        gateway.publisher.on_nudge(&mut gateway.kit.cx());
        assert_eq!(closes(&gateway.kit.news()), is_ended);
    }
}

#[test]
fn a_live_write_goes_again_at_once_unless_its_silent_archive_had_admitted_to_it() {
    for was_admitted in [false, true] {
        let mut gateway = Gateway::new();
        gateway.save(5_000);
        let first = gateway.check_in(ARCHIVES[0]);
        let sent = gateway.upload(first);
        if was_admitted {
            gateway.publisher.on_progress(&mut gateway.kit.cx(), first, u64::MAX);
        }
        gateway.wait(3 * SECOND, None);
        gateway.hang_up(first);
        let (second, nonce) = gateway.connect(ARCHIVES[1]);
        let unchecked = gateway.upload(second);
        assert_eq!(unchecked.body_bytes, if was_admitted { 0 } else { sent.body_bytes });
        assert_eq!(unchecked.messages.iter().any(|it| matches!(it, Message::Attest(_))), was_admitted);
        assert!(unchecked.batches.is_empty(), "its page waits for this connection's check of the roster");

        gateway.answer(second, nonce, &ARCHIVES);
        gateway.welcome(second);
        let again = Vec::from_iter(gateway.upload(second).batches.iter().map(Batch::id));
        assert_eq!(again, Vec::from_iter((!was_admitted).then(|| sent.batches[0].id())));
    }
}

#[test]
fn the_next_archive_is_told_which_parcel_was_cut() {
    let mut gateway = Gateway::new();
    gateway.save(FILE);
    let (first, mut upload) = (gateway.check_in(ARCHIVES[0]), Upload::default());
    while upload.body_bytes == 0 {
        gateway.turn(first, &mut upload);
    }
    let [Message::Offer { contents, lane: Lane::Urgent, .. }] = upload.messages[..] else {
        panic!("no offer")
    };
    gateway.hang_up(first);
    let second = gateway.kit.connect(ARCHIVES[1]);
    gateway.publisher.begin_session(&mut gateway.kit.cx());
    assert!(gateway.kit.sent(second).iter().any(|it| matches!(it, Message::Cut(cut) if *cut == [contents])));
}

#[test]
fn an_archive_that_spoils_the_start_of_a_cut_parcel_costs_it_only_one_more_upload() {
    let mut gateway = Gateway::new();
    gateway.save(FILE);
    let conn = gateway.check_in(ARCHIVES[0]);
    let first = gateway.upload(conn);
    for (offset, expected_bytes) in [(10_000, first.body_bytes - 10_000), (20_000, first.body_bytes)] {
        gateway.publisher.on_resume(conn, Contents::of(&first.batches[0]), offset);
        gateway.publisher.on_lack(&mut gateway.kit.cx(), conn, first.batches[0].id());
        assert_eq!(gateway.upload(conn).body_bytes, expected_bytes);
    }
}
