//! What a gateway does when its archive asks it to send less ahead, or to move.

use super::*;
use crate::statement::key_prefix;

const PICTURE_BYTES: usize = 300_000;

impl Gateway {
    /// It has three pictures, and has sent as many as the least window allows.
    fn at_crowded_archive() -> (Self, ConnId, Vec<Batch>) {
        let mut gateway = Self::new();
        (0..3).for_each(|_| _ = gateway.save(PICTURE_BYTES));
        let conn = gateway.check_in(ARCHIVES[0]);
        gateway.publisher.on_window(&mut gateway.kit.cx(), conn, Some(0));
        let sent = gateway.upload(conn).batches;
        (gateway, conn, sent)
    }

    fn ask_to_move(&mut self, conn: ConnId, to: &str) {
        self.publisher.on_move(&mut self.kit.cx(), conn, key_prefix(kit::id(to)));
    }

    fn hangs_up(&mut self) -> bool {
        self.publisher.tick(&mut self.kit.cx());
        self.kit.news().iter().any(|news| matches!(news, News::Close { .. }))
    }
}

#[test]
fn no_window_is_so_small_that_it_stops_a_backlog() {
    let (mut gateway, conn, mut sent) = Gateway::at_crowded_archive();
    for _ in 0..3 {
        let [batch] = &sent[..] else { panic!("{} were sent at once", sent.len()) };
        assert_eq!(gateway.receipts(conn, batch, &ARCHIVES[..3]).len(), 1);
        sent = gateway.upload(conn).batches;
    }
}

#[test]
fn a_gateway_moves_only_once_all_that_it_began_has_arrived() {
    let (mut gateway, conn, _) = Gateway::at_crowded_archive();
    gateway.publisher.on_window(&mut gateway.kit.cx(), conn, None);
    gateway.ask_to_move(conn, ARCHIVES[3]);
    assert!(gateway.upload(conn).body_bytes == 0 && !gateway.hangs_up());
    gateway.publisher.on_progress(&mut gateway.kit.cx(), conn, u64::MAX);
    assert!(gateway.hangs_up());
    gateway.hang_up(conn);
    assert_eq!(dials(&gateway.wait(SECOND, None))[..1], [kit::id(ARCHIVES[3])]);
}

#[test]
fn two_archives_cannot_pass_a_gateway_back_and_forth() {
    let mut gateway = Gateway::new();
    gateway.save(PICTURE_BYTES);
    for turn in 0..3 {
        let conn = gateway.check_in(ARCHIVES[turn % 2]);
        gateway.ask_to_move(conn, ARCHIVES[1 - turn % 2]);
        assert_eq!(gateway.hangs_up(), turn < 2);
        if turn < 2 {
            gateway.hang_up(conn);
        } else {
            assert_eq!(gateway.upload(conn).batches.len(), 1);
        }
    }
}

#[test]
fn keepers_are_dialled_first_and_one_that_failed_is_soon_ahead_of_the_others_again() {
    for (later, is_forgiven) in [(SECOND, false), (3600 * SECOND, true)] {
        let mut gateway = Gateway::new();
        gateway.kit.set_copies(3);
        let is_keeper = |archive: &MachineId| gateway.kit.shares.is_keeper(kit::id(ME), *archive);
        let keepers = Vec::from_iter(ARCHIVES.map(kit::id).into_iter().filter(is_keeper));
        keepers.iter().for_each(|&keeper| gateway.publisher.move_on_from(&mut gateway.kit.cx(), keeper));
        gateway.kit.advance(later);
        assert_eq!(keepers.contains(&dials(&gateway.wait(SECOND, None))[0]), is_forgiven);
    }
}
