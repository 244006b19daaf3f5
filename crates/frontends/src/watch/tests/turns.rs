//! Pieces that await their turn behind a large file.

use super::*;

impl Logger {
    /// A round that has no time for anything.
    pub(super) fn put_all_off(&mut self) {
        let pieces = self.scan();
        self.settle(Vec::new());
        self.tracker.note_put_off(pieces, self.now);
    }

    /// Rounds that have time for all, and raise no alert.
    pub(super) fn take_turns(&mut self) {
        for _ in 0..8 {
            self.round();
            self.tracker.note_put_off(Vec::new(), self.now);
        }
    }
}

#[test]
fn rows_that_await_their_turn_are_saved_once_though_their_log_is_begun_again() {
    for (saved, is_copied) in [(0, false), (20_000, false), (0, true), (20_000, true)] {
        let (mut logger, all, next) = (Logger::new(), readings(0..40_000), readings(50_000..50_010));
        logger.log("a.csv", &[&readings(0..saved)]);
        for more in [saved..30_000, 30_000..40_000] {
            logger.append("a.csv", &readings(more));
            logger.put_all_off();
        }
        if is_copied {
            logger.write("a.csv.1", &all);
        }
        logger.write("a.csv", &next);
        logger.take_turns();
        let mut listed = logger.listed();
        listed.sort();
        let lens = Vec::from_iter(listed.iter().map(|(name, rows)| (name.clone(), rows.len())));
        let expected = [("a.csv", next), (if is_copied { "a.csv.1" } else { "a.csv~" }, all)];
        assert!(
            listed == expected.map(|(name, rows)| (name.to_owned(), rows)),
            "{saved} {is_copied}: {lens:?}"
        );
    }
}

#[test]
fn a_piece_that_is_half_packed_goes_on_while_its_file_only_grows() {
    for is_edited in [false, true] {
        let (mut logger, mut all) = (Logger::new(), samples(0..60_000));
        logger.write("a.raw", &all[..400_000]);
        logger.round();
        let piece = Piece { is_begun: true, ..logger.scan().remove(0) };
        logger.settle(Vec::new());
        logger.tracker.note_put_off(vec![piece], logger.now);
        all[9] ^= u8::from(is_edited);
        logger.write("a.raw", &all);
        assert_eq!(logger.round(), if is_edited { 0 } else { 400_000 });
        logger.take_turns();
        assert!(logger.read_bytes("a.raw") == all);
    }
}

#[test]
fn a_table_that_is_merged_while_it_awaits_its_turn_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("year.csv", &[&readings(0..100), &readings(100..200)]);
    logger.write("today.csv", readings(200..20_000));
    logger.put_all_off();
    logger.append("year.csv", &readings(200..20_000));
    // The file system's clock must show that the deletion came later.
    std::thread::sleep(Duration::from_millis(20));
    logger.remove("today.csv");
    logger.put_all_off();
    logger.take_turns();
    logger.assert_lists(&[("year.csv", &readings(0..20_000))]);
}

#[test]
fn rows_behind_a_half_packed_piece_are_saved_once_though_their_log_is_begun_again() {
    for (is_finished, is_copied) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut logger, all, next) = (Logger::new(), readings(0..40_020), readings(50_000..50_010));
        logger.append("a.csv", &readings(0..40_000));
        for more in [40_000..40_010, 40_010..40_020, 0..0] {
            let piece = Piece { is_begun: true, ..logger.scan().remove(0) };
            assert_eq!(piece.size(), readings(0..40_000).len() as u64);
            logger.settle(Vec::new());
            logger.tracker.note_put_off(vec![piece], logger.now);
            logger.append("a.csv", &readings(more));
        }
        if is_finished {
            assert_eq!(logger.round(), readings(0..40_000).len());
            logger.tracker.note_put_off(Vec::new(), logger.now);
        }
        if is_copied {
            logger.write("a.csv.1", &all);
        }
        logger.write("a.csv", &next);
        logger.take_turns();
        let mut listed = logger.listed();
        listed.sort();
        let expected = [("a.csv", next), (if is_copied { "a.csv.1" } else { "a.csv~" }, all)];
        assert!(listed == expected.map(|(name, rows)| (name.to_owned(), rows)), "{is_finished} {is_copied}");
    }
}

#[test]
fn a_copy_of_rows_that_were_then_corrected_is_not_saved() {
    let (mut logger, next) = (Logger::new(), readings(50_000..50_010));
    logger.append("a.csv", &readings(0..40_000));
    logger.put_all_off();
    let all = readings(0..40_010).replacen("1800600000,1.", "1800600000,2.", 1);
    logger.write("a.csv", &all);
    (0..4).for_each(|_| logger.put_all_off());
    logger.write("a.csv", &next);
    logger.take_turns();
    logger.assert_lists(&[("a.csv", &next), ("a.csv~", &all)]);
}
