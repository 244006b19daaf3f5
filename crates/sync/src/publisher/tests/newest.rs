//! The newest objects go first, and the log is whole once the backlog has followed.

use blindmesh_store::{MemDisk, Shelf};

use super::*;
use crate::wire::Lane;

const READING: usize = 200;
const FILE: usize = 20_000;

impl Gateway {
    pub(super) fn save_backlog(&mut self, objects: usize) -> Vec<ObjectId> {
        (0..objects).map(|_| self.save(FILE)).collect()
    }

    /// Plays an honest archive, which lacks all that it is asked about, until the next batch is replicated.
    pub(super) fn replicate_one(&mut self, conn: ConnId) -> Option<Vec<ObjectId>> {
        let mut upload = Upload::default();
        while upload.batches.is_empty() {
            let has_acted = self.turn(conn, &mut upload);
            upload.messages.extend(self.kit.sent(conn));
            (has_acted || !upload.messages.is_empty()).then_some(())?;
            for message in upload.messages.drain(..) {
                let cx = &mut self.kit.cx();
                match message {
                    Message::Query { number, .. } => self.publisher.on_reply(cx, number, Reply::Missing),
                    Message::Attest(batch) => self.publisher.on_lack(cx, conn, batch.id),
                    _ => {}
                }
            }
        }
        let replicated = self.receipts(conn, &upload.batches[0], &ARCHIVES[..3]);
        self.commit();
        Some(replicated)
    }

    /// All the objects that are still to be replicated, in the order in which they are.
    pub(super) fn drain(&mut self, conn: ConnId) -> Vec<ObjectId> {
        std::iter::from_fn(|| self.replicate_one(conn)).flatten().collect()
    }

    pub(super) fn runs(&self) -> usize {
        self.kit.store.runs(Shelf::Held, kit::id(ME)).len()
    }
}

#[test]
fn at_link_up_the_newest_goes_first_and_the_rest_in_order() {
    let mut gateway = Gateway::new();
    let mut expected = gateway.save_backlog(300);
    expected.rotate_right(1);
    let conn = gateway.check_in(ARCHIVES[0]);
    // Planning takes turns with sending, so a long backlog that was not planned offline gets a batch in first.
    let order = gateway.drain(conn);
    assert!(order[..5].contains(&expected[0]));
    assert!(order.iter().filter(|&&id| id != expected[0]).eq(&expected[1..]));
    assert_eq!((gateway.runs(), gateway.outbox.pending()), (1, 0));
}

#[test]
fn on_a_near_link_the_newest_waits_a_second_for_the_rate_to_be_found() {
    let comes_soon = |after: Duration| {
        let mut gateway = Gateway::new();
        let backlog = gateway.save_backlog(60);
        let conn = gateway.kit.connect(ARCHIVES[0]);
        gateway.kit.conns.note_rtt(conn, Duration::from_millis(5));
        gateway.publisher.begin_session(&mut gateway.kit.cx());
        let nonce = gateway.challenge_on(conn).nonce;
        gateway.answer(conn, nonce, &ARCHIVES);
        gateway.welcome(conn);
        gateway.kit.advance(after);
        let order = gateway.drain(conn);
        assert_eq!((order.len(), gateway.runs()), (60, 1));
        order[..5].contains(&backlog[59])
    };
    assert!(!comes_soon(Duration::ZERO), "a link that carries it all at once needs no jump");
    assert!(comes_soon(SECOND));
}

#[test]
fn a_few_readings_go_in_one_batch() {
    let mut gateway = Gateway::new();
    let readings: Vec<_> = (0..50).map(|_| gateway.save(READING)).collect();
    let conn = gateway.check_in(ARCHIVES[0]);
    assert_eq!(gateway.replicate_one(conn), Some(readings));
}

#[test]
fn a_reading_overtakes_a_large_object_that_is_half_sent() {
    let mut gateway = Gateway::new();
    let (large, conn, mut upload) = (gateway.save(2 << 20), gateway.check_in(ARCHIVES[0]), Upload::default());
    while upload.body_bytes < 1 << 20 {
        gateway.turn(conn, &mut upload);
    }
    let reading = gateway.save(READING);
    assert_eq!(gateway.drain(conn), [reading, large]);
    assert_eq!(gateway.runs(), 1);
}

#[test]
fn reconnects_and_restarts_in_mid_drain_leave_one_run_and_send_nothing_twice() {
    let mut gateway = Gateway::new();
    let (mut saved, mut replicated) = (gateway.save_backlog(60), Vec::new());
    for outage in 0..8 {
        saved.extend(gateway.save_backlog(9));
        gateway.kit.advance(600 * SECOND);
        let conn = gateway.check_in(ARCHIVES[outage % 2]);
        let soon: Vec<_> = (0..3).flat_map(|_| gateway.replicate_one(conn).unwrap()).collect();
        assert!(soon.contains(saved.last().unwrap()), "after outage {outage}");
        replicated.extend(soon);
        gateway.hang_up(conn);
        if outage % 3 == 0 {
            while gateway.do_tasks() {}
            gateway.publisher.flush(&mut gateway.kit.cx());
            gateway.restart();
        }
    }
    assert_eq!(gateway.publisher.unreplicated(), (saved.len() - replicated.len()) as u64);
    let conn = gateway.check_in(ARCHIVES[0]);
    replicated.extend(gateway.drain(conn));
    saved.sort();
    replicated.sort();
    assert_eq!(replicated, saved);
    assert_eq!((gateway.runs(), gateway.outbox.pending()), (1, 0));
}

#[test]
fn a_restart_cuts_again_just_what_was_in_flight_before_a_jump() {
    let mut gateway = Gateway::new();
    gateway.save(55_000);
    let conn = gateway.check_in(ARCHIVES[0]);
    (0..2).for_each(|_| _ = gateway.turn(conn, &mut Upload::default()));
    gateway.save(READING);
    let later = gateway.save_backlog(5);
    assert_eq!(gateway.replicate_one(conn).unwrap(), later[4..]);
    gateway.publisher.flush(&mut gateway.kit.cx());
    gateway.restart();

    let conn = gateway.check_in(ARCHIVES[0]);
    assert_eq!((gateway.drain(conn).len(), gateway.runs()), (6, 1));
}

#[test]
fn new_objects_that_come_faster_than_the_link_leave_half_of_it_to_the_backlog() {
    let mut gateway = Gateway::new();
    let backlog = gateway.save_backlog(90);
    let conn = gateway.check_in(ARCHIVES[0]);
    let mut replicated = gateway.replicate_one(conn).unwrap();
    while replicated.len() < 220 {
        gateway.save_backlog(6);
        gateway.kit.advance(SECOND);
        replicated.extend(gateway.replicate_one(conn).unwrap());
    }
    assert!(backlog.iter().all(|object| replicated.contains(object)));
}

#[test]
fn a_backlog_that_needs_a_cover_costs_one_run_however_often_the_link_drops() {
    let mut gateway = Gateway::new();
    gateway.save_backlog(60);
    gateway.remove_an_archive();
    let (mesh, audience) = (gateway.kit.roster.mesh(), gateway.kit.roster.audience());
    for outage in 0..5 {
        gateway.kit.advance(600 * SECOND);
        let conn = gateway.check_in(ARCHIVES[0]);
        (0..3).for_each(|_| drop(gateway.replicate_one(conn)));
        if outage == 4 {
            gateway.drain(conn);
        }
        gateway.hang_up(conn);
        gateway.chain = Chain::start(mesh, kit::id(ME), &audience, &mut gateway.entropy);
        gateway.save_backlog(if outage < 4 { 6 } else { 0 });
    }
    assert!(gateway.runs() <= 3 && gateway.publisher.unreplicated() == 0, "{} runs", gateway.runs());
}

#[test]
fn ranges_that_were_saved_for_another_outbox_are_not_believed() {
    let mut gateway = Gateway::new();
    gateway.save_backlog(10);
    let image = MemDisk::new();
    image.restore(&gateway.kit.disk.snapshot());
    gateway.save_backlog(10);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.replicate_one(conn);
    gateway.publisher.flush(&mut gateway.kit.cx());

    // Only the outbox is put back, and other objects take the positions of those that were replicated.
    let outbox = Outbox::open(Arc::new(image), gateway.kit.roster.mesh(), &mut gateway.entropy).unwrap();
    gateway.outbox = Arc::new(outbox);
    gateway.save_backlog(10);
    gateway.restart();
    assert_eq!(gateway.publisher.unreplicated(), 20);
}

#[test]
fn what_is_saved_during_the_dial_does_not_leave_the_newest_of_the_backlog_behind() {
    let mut gateway = Gateway::new();
    let backlog = gateway.save_backlog(30);
    gateway.publisher.on_nudge(&mut gateway.kit.cx());
    gateway.do_tasks();
    let reading = gateway.save(READING);
    let conn = gateway.check_in(ARCHIVES[0]);
    assert_eq!(gateway.drain(conn)[..2], [backlog[29], reading]);
    assert_eq!(gateway.runs(), 1);
}

#[test]
fn little_of_the_backlog_goes_before_the_newest_page_may() {
    let mut gateway = Gateway::new();
    gateway.save_backlog(30);
    gateway.save(READING);
    let (conn, _) = gateway.connect(ARCHIVES[0]);
    assert!((1..FILE).contains(&gateway.upload(conn).body_bytes));
}

impl Gateway {
    /// Saves a backlog that begins with one object of this size, and plans it, as a gateway does at link-up.
    fn save_backlog_behind(&mut self, size: usize, objects: usize) -> ObjectId {
        let first = self.save(size);
        self.save_backlog(objects);
        self.publisher.on_nudge(&mut self.kit.cx());
        while self.do_tasks() {
            self.publisher.tick(&mut self.kit.cx());
        }
        first
    }

    /// Opens a session, and lets the newest objects jump the backlog.
    fn check_in_and_jump(&mut self) -> ConnId {
        let conn = self.check_in(ARCHIVES[0]);
        self.publisher.tick(&mut self.kit.cx());
        self.do_tasks();
        conn
    }
}

#[test]
fn the_next_batch_fills_the_wait_to_hear_where_one_that_was_cut_short_resumes() {
    let mut gateway = Gateway::new();
    gateway.save_backlog_behind(FILE, 30);
    let (conn, mut upload) = (gateway.check_in_and_jump(), Upload::default());
    while upload.body_bytes < 2 * FILE {
        gateway.turn(conn, &mut upload);
    }
    gateway.receipts(conn, &upload.batches[0], &ARCHIVES[..3]);
    gateway.hang_up(conn);

    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    assert!(gateway.upload(conn).body_bytes > 0);
    gateway.answer(conn, nonce, &ARCHIVES);
    gateway.welcome(conn);
    assert_eq!(gateway.drain(conn).len(), 30);
    assert_eq!((gateway.runs(), gateway.outbox.pending()), (1, 0));
}

#[test]
fn of_two_uploads_that_were_cut_the_one_that_the_archive_has_the_start_of_goes_first() {
    let offers = |upload: &Upload| {
        let offer = |message: &Message| match *message {
            Message::Offer { contents, offset, lane: Lane::Urgent, .. } => Some((contents, offset)),
            _ => None,
        };
        upload.messages.iter().filter_map(offer).collect::<Vec<_>>()
    };
    let mut gateway = Gateway::new();
    gateway.save_backlog_behind(FILE, 30);
    let (conn, mut upload) = (gateway.check_in_and_jump(), Upload::default());
    while offers(&upload).len() < 2 {
        assert!(gateway.turn(conn, &mut upload));
    }
    gateway.hang_up(conn);

    // The first was written whole, but only its start arrived. The second never left.
    let (first, (conn, nonce)) = (offers(&upload)[0].0, gateway.connect(ARCHIVES[0]));
    gateway.publisher.on_resume(conn, first, 10_000);
    gateway.answer(conn, nonce, &ARCHIVES);
    gateway.welcome(conn);
    // Others fill the round trip in which the archive is asked, since it keeps the starts of several.
    let mut meanwhile = Upload::default();
    while offers(&meanwhile).is_empty() {
        assert!(gateway.turn(conn, &mut meanwhile));
    }
    assert!(offers(&meanwhile).iter().all(|&(contents, _)| contents != first));
    for batch in &upload.batches {
        gateway.publisher.on_lack(&mut gateway.kit.cx(), conn, batch.id());
    }
    let offered = offers(&gateway.upload(conn));
    assert_eq!(offered[0], (first, 10_000), "{offered:?}");
    assert!(offered.len() > 1 && offered[1..].iter().all(|&(contents, _)| contents != first));
}

#[test]
fn what_lands_beyond_a_backlog_does_not_pile_up_in_memory_even_across_a_restart() {
    const LOTS: usize = 60;
    let mut gateway = Gateway::new();
    let backlog = gateway.save_backlog(60);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.kit.advance(SECOND);
    // The archive signs for all but the first batch of the backlog.
    let (mut most_ids, mut replicated, mut upload) = (0, 0, Upload::default());
    for _ in 0..LOTS {
        let lot = Vec::from_iter((0..500).map(|_| gateway.seal(8)));
        gateway.outbox.save(gateway.chain.capsule(), &lot).unwrap();
        gateway.publisher.on_saved(&mut gateway.kit.cx());
        while gateway.turn(conn, &mut upload) || !upload.batches.is_empty() {
            for batch in upload.batches.drain(..).filter(|it| it.items().all(|it| it.id != backlog[0])) {
                replicated += gateway.receipts(conn, &batch, &ARCHIVES[..3]).len();
                most_ids = most_ids.max(gateway.outbox.proved_ids());
                gateway.commit();
            }
        }
    }
    assert!(replicated >= LOTS * 500 && gateway.outbox.pending() > LOTS as u64 * 500, "{replicated}");
    assert!(most_ids < 10_000, "{most_ids}");

    gateway.publisher.flush(&mut gateway.kit.cx());
    let disk = Arc::new(gateway.kit.disk.clone());
    gateway.outbox = Arc::new(Outbox::open(disk, gateway.kit.roster.mesh(), &mut gateway.entropy).unwrap());
    gateway.restart();
    assert!(gateway.outbox.proved_ids() < 10_000, "{}", gateway.outbox.proved_ids());
    let conn = gateway.check_in(ARCHIVES[0]);
    // The first lot is in the backlog's range, where nothing has landed.
    let sent = gateway.drain(conn).len();
    assert!((backlog.len()..=backlog.len() + 500).contains(&sent), "{sent}");
    assert_eq!((gateway.outbox.pending(), gateway.outbox.aside().first), (0, None));
    assert_eq!(gateway.outbox.proved_ids(), 0);
}
