//! What the outbox's cursor may pass, and what becomes of anything that it passes without receipts.

use blindmesh_store::OutboxCursor;

use super::*;

impl Gateway {
    /// Lets time pass, and gives the batches that leave meanwhile. The archive has none that it is asked for.
    fn run_for(&mut self, conn: ConnId, seconds: u32) -> Vec<Batch> {
        let mut batches = Vec::new();
        for _ in 0..4 * seconds {
            self.commit();
            self.publisher.tick(&mut self.kit.cx());
            let upload = self.upload(conn);
            for message in upload.messages {
                if let Message::Query { number, .. } = message {
                    self.publisher.on_reply(&mut self.kit.cx(), number, Reply::Batches(Vec::new()));
                }
            }
            batches.extend(upload.batches);
            self.kit.advance(SECOND / 4);
            self.kit.conns.get_mut(conn).unwrap().heard_at = self.kit.now;
        }
        batches
    }

    /// Has all that leaves replicated, and gives each object's position and id.
    fn replicate(&mut self, conn: ConnId) -> Vec<(u64, ObjectId)> {
        let mut objects = Vec::new();
        for _ in 0..8 {
            for batch in self.run_for(conn, 2) {
                objects.extend((batch.first()..).zip(self.receipts(conn, &batch, &ARCHIVES[..3])));
            }
        }
        objects
    }

    fn is_all_replicated(&mut self) -> bool {
        self.publisher.landed_through(&mut self.kit.cx(), &[self.outbox.end()]).is_some()
    }

    fn outbox_files(&self) -> usize {
        self.kit.disk.files().iter().filter(|(path, _)| path.starts_with("outbox/")).count()
    }

    fn receipts_of(&self, batch: &Batch) -> Vec<VerifiedReceipt> {
        let sign =
            |name: &&str| VerifiedReceipt::sign(&kit::signer(name), batch.id(), self.kit.roster.heads());
        ARCHIVES[..3].iter().map(sign).collect()
    }
}

#[test]
fn a_backlog_that_could_not_be_read_is_sent_at_its_old_positions_once_it_can_be() {
    let mut gateway = Gateway::new();
    let start = gateway.outbox.end();
    let ids = [100, 300_000, 100].map(|size| gateway.save(size));
    gateway.kit.disk.fail_all_reads(true);
    let conn = gateway.check_in(ARCHIVES[0]);
    assert!(gateway.run_for(conn, 4).is_empty());
    assert_eq!((gateway.outbox.aside().unread, gateway.is_all_replicated()), (3, false));

    gateway.kit.disk.fail_all_reads(false);
    assert_eq!(gateway.replicate(conn), (start..).zip(ids).collect::<Vec<_>>());
    assert_eq!((gateway.outbox.lost(), gateway.outbox_files()), (0, 1));
    assert!(gateway.is_all_replicated());
}

#[test]
fn syncs_during_read_errors_do_not_put_off_the_next_try_for_long() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    gateway.kit.disk.fail_all_reads(true);
    let conn = gateway.check_in(ARCHIVES[0]);
    for _ in 0..20 {
        gateway.publisher.flights.strays_mut(Priority::Normal).hurry(&mut gateway.kit.cx());
        gateway.run_for(conn, 1);
    }
    gateway.kit.disk.fail_all_reads(false);
    gateway.run_for(conn, 20);
    assert_eq!(gateway.outbox.unread(), 0);
}

#[test]
fn a_moment_of_read_errors_is_waited_out_with_no_write_to_the_card() {
    let mut gateway = Gateway::new();
    let (start, id) = (gateway.outbox.end(), gateway.save(100));
    gateway.kit.disk.fail_all_reads(true);
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.run_for(conn, 1);
    assert_eq!((gateway.outbox.cursor().position, gateway.outbox.aside().first), (start, None));

    gateway.kit.disk.fail_all_reads(false);
    assert_eq!((gateway.replicate(conn), gateway.outbox.lost()), (vec![(start, id)], 0));
}

#[test]
fn nothing_is_called_replicated_on_the_word_of_the_cursor_alone() {
    let mut gateway = Gateway::new();
    let (start, id) = (gateway.outbox.end(), gateway.save(100));
    gateway.outbox.release(OutboxCursor { position: start + 1, prev: None }).unwrap();
    gateway.restart();
    assert_eq!((gateway.publisher.unreplicated(), gateway.is_all_replicated()), (1, false));

    let conn = gateway.check_in(ARCHIVES[0]);
    assert_eq!(gateway.replicate(conn), [(start, id)]);
    assert!(gateway.is_all_replicated());
}

#[test]
fn a_sync_wants_a_summary_from_after_its_strays_have_landed() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    gateway.outbox.release(OutboxCursor { position: gateway.outbox.end(), prev: None }).unwrap();
    gateway.restart();
    let conn = gateway.check_in(ARCHIVES[0]);
    let visited = gateway.kit.cx().next_number();
    gateway.replicate(conn);
    assert!(gateway.publisher.landed_through(&mut gateway.kit.cx(), &[gateway.outbox.end()]) > Some(visited));
}

#[test]
fn a_courier_can_bring_the_receipts_for_what_is_set_aside() {
    let mut gateway = Gateway::new();
    let start = gateway.outbox.end();
    gateway.save(100);
    gateway.outbox.release(OutboxCursor { position: start + 1, prev: None }).unwrap();
    gateway.restart();
    assert_eq!(gateway.publisher.unlanded()[Priority::Normal].clone().unwrap().start, start);

    let cut = gateway.outbox.cut_strays(0, usize::MAX).unwrap();
    let batch = gateway.publisher.flights.sign_for_export(&mut gateway.kit.cx(), &cut, None).batch;
    let receipts = gateway.receipts_of(&batch);
    assert_eq!(gateway.publisher.land_exported(&mut gateway.kit.cx(), &batch, &receipts), 1);
    gateway.publisher.flush(&mut gateway.kit.cx());
    assert_eq!((gateway.publisher.unreplicated(), gateway.outbox_files()), (0, 1));
}

#[test]
fn a_sync_waits_for_the_end_of_a_review_that_has_already_forgotten_its_log() {
    let mut gateway = Gateway::new();
    let id = gateway.save(300_000);
    gateway.outbox.release(OutboxCursor { position: gateway.outbox.end(), prev: None }).unwrap();
    gateway.restart();
    gateway.outbox.prove([id]);
    gateway.commit();
    gateway.publisher.tick(&mut gateway.kit.cx());
    // This is as far as the task has come.
    gateway.outbox.review();
    assert_eq!((gateway.outbox.aside().first, gateway.is_all_replicated()), (None, false));
    gateway.do_tasks();
    assert!(gateway.is_all_replicated());
}

#[test]
fn a_couriers_receipts_release_no_row_that_is_still_held() {
    let mut gateway = Gateway::new();
    let start = gateway.outbox.end();
    gateway.save(100);
    let rows = [gateway.seal(20), gateway.seal(20)];
    gateway.outbox.hold(gateway.chain.capsule(), &rows).unwrap();
    // A later copy of this disk let the rows go, and exported them with the rest.
    let cut = gateway.outbox.cut(start, usize::MAX).unwrap().unwrap();
    let batch = gateway.publisher.flights.sign_for_export(&mut gateway.kit.cx(), &cut, None).batch;
    assert_eq!(batch.count(), 3);

    let receipts = gateway.receipts_of(&batch);
    assert_eq!(gateway.publisher.land_exported(&mut gateway.kit.cx(), &batch, &receipts), 1);
    assert_eq!(
        gateway.publisher.unlanded()[Priority::Normal].clone().unwrap().start,
        gateway.outbox.held().start
    );
}
