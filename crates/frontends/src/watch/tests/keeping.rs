//! Whatever a scan has seen is saved, or an alert tells of it.

use super::*;

fn declaring(name: &str) -> Logger {
    Logger::with(|it| it.policy.logs = vec![name.parse().unwrap()])
}

impl Logger {
    fn texts(&self) -> Vec<String> {
        let mut texts = Vec::from_iter(self.listed().into_iter().map(|it| it.1));
        texts.sort();
        texts
    }

    /// Boots that each last for a fifth of the time that it takes a file to be finished.
    fn boot_briefly(&mut self, times: usize) {
        for _ in 0..times {
            self.restart();
            for _ in 0..12 {
                self.round();
                self.now += HOUR / 60;
            }
        }
    }
}

#[test]
fn each_table_of_a_declared_log_is_saved_whole_at_any_pace_and_with_any_ending() {
    for (header, count, cut) in
        [("time,level\n", 5, 0), ("time,level\n", 5, 1), ("time,level\n", 1, 1), ("", 1, 1)]
    {
        for (name, looks) in [("a.csv", 1), ("a.csv", 2), ("a.csv", 6), ("reading", 1), ("reading", 6)] {
            let mut logger = declaring(name);
            let tables = [0, 10, 20, 30].map(|first| format!("{header}{}", readings(first..first + count)));
            let tables = tables.each_ref().map(|it| &it[..it.len() - cut]);
            for table in tables {
                logger.write(name, table);
                (0..looks).for_each(|_| _ = logger.round());
            }
            logger.now += HOUR;
            logger.rest();
            assert_eq!(logger.texts(), tables, "{name}, with {looks} looks at each");
        }
    }
}

#[test]
fn the_first_reading_under_a_header_is_saved_before_it_is_folded() {
    let (mut logger, first) = (Logger::new(), "time,level\n1800000000,1.05");
    for text in [first, "time,level\n1800000060,1.15"] {
        logger.write("now.csv", text);
        logger.rest();
    }
    assert!(logger.saved.iter().any(|it| logger.bytes_up_to(it) == first.as_bytes()));
    logger.assert_lists(&[("now.csv", "time,level\n1800000060,1.15")]);
}

#[test]
fn a_last_row_is_saved_though_its_file_is_deleted_unopened_and_it_is_the_first_or_very_wide() {
    for text in ["1800000000,1.05".to_owned(), format!("time\n1800000000{}", ",1.05".repeat(60_000))] {
        let mut logger = Logger::new();
        logger.write("a.csv", &text);
        logger.rest();
        // These take the place of its handle.
        std::thread::sleep(Duration::from_millis(20));
        (0..200).for_each(|number| logger.write(&format!("{number}.txt"), "x\n"));
        logger.rest();
        logger.remove("a.csv");
        logger.rest();
        assert_eq!(logger.read("a.csv"), text);
    }
}

#[test]
fn no_file_of_a_declared_log_is_skipped_while_the_packer_is_behind() {
    let mut logger = declaring("burst.bin");
    let bursts = [0, 1, 2, 3, 4].map(|it| samples(it * 40_000..(it + 1) * 40_000));
    for burst in &bursts {
        logger.write("burst.bin", burst);
        logger.look_alone();
    }
    logger.let_all_be_packed();
    assert!(logger.saved.iter().map(|it| &it.2).eq(&bursts));
}

#[test]
fn rows_that_a_restart_takes_from_the_spool_are_a_failure_if_their_log_has_been_begun_again() {
    for is_begun_again in [false, true] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
        logger.append("a.csv", &readings(20..40_000));
        logger.look_alone();
        logger.restart();
        if is_begun_again {
            logger.write("a.csv", readings(50_000..50_010));
        }
        let saved: Vec<_> = logger.scan().into_iter().filter_map(|piece| logger.save(piece)).collect();
        logger.settle(saved);
        assert_eq!(
            logger.tracker.trouble().failure().is_some_and(|it| it.starts_with("a.csv: ")),
            is_begun_again
        );
    }
}

#[test]
fn a_long_file_that_is_overwritten_as_it_is_packed_is_an_alert_and_its_next_states_are_copied_first() {
    let mut logger = Logger::new();
    let states = [0, 1, 2].map(|it| samples(it << 22..(it << 22) + 2_200_000));
    logger.write("latest.raw", &states[0]);
    (0..2).for_each(|_| _ = logger.look_alone());
    logger.write("latest.raw", &states[1]);
    logger.pack_all();
    assert!(logger.look_alone().contains("one of its versions is not saved"));
    logger.look_alone();
    logger.write("latest.raw", &states[2]);
    logger.pack_all();
    assert!(logger.read_bytes("latest.raw") == states[1]);
}

#[test]
fn rows_that_the_kernel_has_told_of_are_saved_though_they_are_truncated_before_any_scan() {
    for (count, next) in [(5, ""), (5, "1900000000,1.00\n"), (40_000, "")] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
        for more in [20..20 + count, 20 + count..30 + count] {
            logger.append("a.csv", &readings(more));
            logger.tracker.glance();
        }
        logger.write("a.csv", next);
        logger.tracker.glance();
        (0..2).for_each(|_| _ = logger.rest());
        logger.assert_lists(&[("a.csv~", &readings(0..30 + count)), ("a.csv", next)]);
    }
}

#[test]
fn a_preallocated_log_is_one_file_that_promises_no_rest() {
    for (padding, len) in [(0, 200_000), (0xff, 200_000), (0, 20 << 20)] {
        let mut logger = Logger::new();
        logger.write("a.csv", vec![padding; len]);
        let (began, mut written) = (UNIX_EPOCH.elapsed().unwrap(), String::new());
        logger.tracker.set_clock(logger.now, began);
        for minute in 0..8 {
            let (file, row) =
                (File::options().write(true).open(logger.path("a.csv")), readings(minute..minute + 1));
            file.unwrap().write_all_at(row.as_bytes(), written.len() as u64).unwrap();
            File::open(logger.path("a.csv"))
                .unwrap()
                .set_modified(UNIX_EPOCH + began + HOUR * minute as u32)
                .unwrap();
            written += &row;
            logger.round();
            logger.now += HOUR / 3;
            logger.round();
        }
        logger.assert_lists(&[("a.csv", &written)]);
        assert!(logger.saved.iter().all(|it| !it.1.more_follows));
    }
}

#[test]
fn an_edit_far_back_in_a_long_log_is_found_before_the_next_row_is_saved() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..400_000), &readings(400_000..400_001)]);
    File::options().write(true).open(logger.path("a.csv")).unwrap().write_all_at(b"9", 12).unwrap();
    logger.log("a.csv", &[&readings(400_001..400_002)]);
    assert!(logger.read_bytes("a.csv") == fs::read(logger.path("a.csv")).unwrap());
}

#[test]
fn short_boots_add_up_to_the_wait_for_a_last_row_and_for_deleting() {
    let (mut logger, table) = (Logger::with(|it| it.delete = true), readings(0..10) + "1800000600,1.10");
    logger.write("a.csv", &table);
    logger.write("b.jpg", samples(0..100));
    logger.boot_briefly(4);
    assert!(logger.read("a.csv") == readings(0..10) && logger.path("b.jpg").exists());
    logger.boot_briefly(4);
    assert_eq!(logger.read("a.csv"), table);
    assert!(!logger.path("a.csv").exists() && !logger.path("b.jpg").exists());
}

#[test]
fn a_file_that_goes_while_the_gateway_is_off_is_a_failure_only_if_it_had_a_reading() {
    for (name, text, is_declared, is_lost) in [
        ("a.lock", "4711", false, false),
        ("a.json", "[\n 1.05,\n 1.15\n]", true, false),
        ("reading", "4711", true, true),
        ("a.csv", "1800000000,1.05", false, true),
    ] {
        let mut logger = if is_declared { declaring(name) } else { Logger::new() };
        logger.write("other.csv", readings(0..10));
        logger.write(name, text);
        // Its logger has it open, so the first scan leaves its end.
        let open = File::options().append(true).open(logger.path(name)).unwrap();
        logger.round();
        drop(open);
        logger.restart();
        logger.remove(name);
        (0..3).for_each(|_| drop(logger.look_alone()));
        assert_eq!(logger.look_alone().contains("They are not saved"), is_lost, "{name}");
    }
}

#[test]
fn half_a_row_that_a_restart_forgets_is_no_failure_if_a_zip_has_it() {
    let entry = |text: &str| {
        let mut packer = flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::default());
        std::io::Write::write_all(&mut packer, text.as_bytes()).unwrap();
        let packed = packer.finish().unwrap();
        let [size, len] = [packed.len(), text.len()].map(|it| u32::try_from(it).unwrap().to_le_bytes());
        [&b"PK\x03\x04\x14\0\0\0\x08"[..], &[0; 9], &size, &len, &[1, 0, 0, 0], b"a", &packed].concat()
    };
    for (zipped, is_lost) in [(readings(0..30), false), (readings(0..20), true), (readings(1..31), true)] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..10), &readings(10..20), &readings(20..21)[..12]]);
        logger.restart();
        logger.write("a.zip", [entry("another"), entry(&zipped)].concat());
        logger.replace("a.csv", readings(100..110));
        logger.look_alone();
        assert_eq!(logger.look_alone().contains("They are not saved"), is_lost);
    }
}
