//! Pieces that wait to be packed.

use super::*;
use crate::watch::round::Packed;

impl Logger {
    /// A round beside a packer that gets nothing done. Returns what it alerts of.
    pub(super) fn look_alone(&mut self) -> String {
        let pieces = self.scan();
        let (pieces, later) = self.tracker.sort_out(pieces);
        let later = self.tracker.spool(later);
        self.tracker.enqueue(later, self.now);
        let saved = pieces.into_iter().filter_map(|piece| self.save(piece)).collect();
        self.settle(saved);
        self.packing.extend(self.tracker.take_for_the_packer(true));
        std::mem::take(self.tracker.trouble()).to_string()
    }

    pub(super) fn pack_all(&mut self) {
        while let Some(piece) = self.packing.pop() {
            let outcome = self.save(piece.clone()).map_or(Packed::Unreadable(None), |it| Packed::At(it.1));
            self.tracker.note_packed(vec![(piece, outcome)], self.now);
            self.packing.extend(self.tracker.take_for_the_packer(false));
        }
    }

    /// Rounds that leave the packer time for all, and raise no alert.
    pub(super) fn let_all_be_packed(&mut self) {
        for _ in 0..8 {
            assert_eq!(self.look_alone(), "");
            self.pack_all();
        }
    }

    #[track_caller]
    fn assert_lists_in_any_order(&self, expected: &[(&str, &str)]) {
        let mut listed = self.listed();
        listed.sort();
        let lens = Vec::from_iter(listed.iter().map(|(name, rows)| (name, rows.len())));
        assert!(
            listed.iter().map(|(name, rows)| (&**name, &**rows)).eq(expected.iter().copied()),
            "{lens:?}"
        );
    }
}

#[test]
fn rows_that_wait_are_saved_once_though_their_log_is_begun_again() {
    for (saved, is_copied) in [(0, false), (20_000, false), (0, true), (20_000, true)] {
        let (mut logger, all, next) = (Logger::new(), readings(0..60_020), readings(70_000..70_010));
        logger.log("a.csv", &[&readings(0..saved)]);
        for more in [saved..60_000, 60_000..60_010, 60_010..60_020] {
            logger.append("a.csv", &readings(more));
            logger.look_alone();
        }
        if is_copied {
            logger.write("a.csv.1", &all);
        }
        logger.write("a.csv", &next);
        (0..3).for_each(|_| _ = logger.look_alone());
        logger.let_all_be_packed();
        logger.assert_lists_in_any_order(&[
            ("a.csv", &next),
            (if is_copied { "a.csv.1" } else { "a.csv~" }, &all),
        ]);
    }
}

#[test]
fn other_files_rows_do_not_wait_and_those_behind_a_large_piece_become_one_part() {
    let mut logger = Logger::new();
    logger.write("large.csv", readings(0..40_000));
    for minute in 40_000..40_005 {
        logger.look_alone();
        logger.append("large.csv", &readings(minute..minute + 1));
        logger.append("small.csv", &readings(minute..minute + 1));
    }
    logger.look_alone();
    logger.assert_lists(&[("small.csv", &readings(40_000..40_005))]);
    logger.pack_all();
    assert_eq!(logger.read("large.csv"), readings(0..40_005));
    assert_eq!(logger.saved.iter().filter(|it| it.0 == "large.csv").count(), 2);
}

#[test]
fn what_only_the_spool_had_is_read_from_the_file_again_after_a_crash() {
    for is_renamed in [false, true] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
        logger.append("a.csv", &readings(20..40_000));
        logger.look_alone();
        let name = if is_renamed { "b.csv" } else { "a.csv" };
        logger.rename("a.csv", name);
        logger.look_alone();
        logger.restart();
        assert_eq!(logger.rest(), readings(20..40_000).len());
        logger.assert_lists(&[(name, &readings(0..40_000))]);
    }
}

#[test]
fn a_table_that_is_merged_while_it_waits_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("year.csv", &[&readings(0..100), &readings(100..200)]);
    logger.write("today.csv", readings(200..20_000));
    logger.look_alone();
    logger.append("year.csv", &readings(200..20_000));
    // The file system's clock must show that the deletion came later.
    std::thread::sleep(Duration::from_millis(20));
    logger.remove("today.csv");
    logger.look_alone();
    logger.let_all_be_packed();
    logger.assert_lists(&[("year.csv", &readings(0..20_000))]);
}

#[test]
fn a_file_that_waits_is_saved_before_the_one_that_takes_its_name() {
    for is_declared in [false, true] {
        let mut logger =
            Logger::with(|it| it.policy.overwritten.extend(is_declared.then(|| "a.raw".parse().unwrap())));
        let (first, next) = (samples(0..40_000), samples(50_000..50_100));
        for bytes in [&first, &next] {
            logger.replace("a.raw", bytes);
            (0..3).for_each(|_| _ = logger.look_alone());
        }
        assert!(logger.saved.is_empty() && logger.tracker.left().unpacked_since.is_some());
        logger.let_all_be_packed();
        assert!(logger.saved.iter().map(|it| &it.2).eq([&first, &next]));
    }
}

#[test]
fn a_file_that_waits_is_not_deleted() {
    let mut logger = Logger::with(|it| it.delete = true);
    logger.write("a.csv", readings(0..40_000));
    for _ in 0..4 {
        logger.look_alone();
        logger.now += HOUR;
    }
    assert!(logger.path("a.csv").exists());
    logger.let_all_be_packed();
    assert!(!logger.path("a.csv").exists() && logger.read("a.csv") == readings(0..40_000));
}

#[test]
fn a_piece_that_could_not_be_saved_is_kept_and_tried_again() {
    let mut logger = Logger::new();
    logger.write("a.csv", readings(0..40_000));
    logger.look_alone();
    logger.remove("a.csv");
    let piece = logger.packing.remove(0);
    logger.tracker.note_packed(vec![(piece, Packed::Failed("no room".into()))], logger.now);
    assert_eq!(logger.look_alone(), "a.csv: no room");
    logger.pack_all();
    logger.let_all_be_packed();
    logger.assert_lists(&[("a.csv", &readings(0..40_000))]);
}

#[test]
fn a_full_spool_is_an_alert_and_so_are_the_rows_that_it_loses() {
    for is_begun_again in [false, true] {
        let (mut logger, full) =
            (Logger::new(), Surroundings { most_spooled_bytes: 0, ..Default::default() });
        let state = logger.dir.path().join("state");
        logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, full).unwrap();
        logger.write("a.csv", readings(0..40_000));
        assert!(logger.look_alone().contains("the spool is full"));
        if is_begun_again {
            logger.write("a.csv", readings(50_000..50_010));
        }
        logger.pack_all();
        assert_eq!(logger.look_alone().contains("before its last rows could be packed"), is_begun_again);
        (0..3).for_each(|_| _ = logger.look_alone());
        assert_eq!(logger.read("a.csv"), readings(if is_begun_again { 50_000..50_010 } else { 0..40_000 }));
    }
}

#[test]
fn a_correction_of_rows_that_wait_is_saved_too_though_their_log_is_then_begun_again() {
    let mut logger = Logger::with(|it| it.policy.logs = vec!["a.csv".parse().unwrap()]);
    let (first, next) = (readings(0..40_000), readings(50_000..50_010));
    let corrected = readings(0..40_010).replacen("1800600000,1.", "1800600000,2.", 1);
    for rows in [&first, &corrected, &next] {
        logger.write("a.csv", rows);
        (0..3).for_each(|_| _ = logger.look_alone());
    }
    logger.let_all_be_packed();
    logger.assert_lists(&[("a.csv~", &first), ("a.csv~", &corrected), ("a.csv", &next)]);
}
