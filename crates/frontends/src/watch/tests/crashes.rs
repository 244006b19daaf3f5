//! Kills, power cuts, and a card that loses what was saved.

use super::*;

#[test]
fn a_crash_repeats_only_what_was_saved_since_the_last_round() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.crash_after_saving();
    logger.append("a.csv", "2\n");
    assert_eq!(logger.round() + logger.round(), 4);
    assert_eq!(logger.read("a.csv"), "1\n2\n");
}

#[test]
fn cursors_whose_file_can_no_longer_be_written_move_to_a_new_one() {
    let mut logger = Logger::new();
    let state = logger.dir.path().join("state");
    let bad_inode = fs::metadata(state.join("cursors")).unwrap().ino();
    let sync = move |file: &File| match file.metadata()?.ino() {
        inode if inode == bad_inode => Err(io::Error::from_raw_os_error(BAD_SECTOR)),
        _ => Ok(()),
    };
    let surroundings = Surroundings { sync: Box::new(sync), ..Surroundings::default() };
    let _so_that_its_inode_is_not_reused = File::open(state.join("cursors")).unwrap();
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    logger.append("a.csv", "1\n");
    assert_eq!(logger.round(), 2);
    logger.restart();
    logger.append("a.csv", "2\n");
    assert_eq!((logger.round(), logger.read("a.csv").as_str()), (2, "1\n2\n"));
}

#[test]
fn damaged_cursors_cost_a_second_saving_and_nothing_else() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.round();
    for shard in fs::read_dir(logger.dir.path().join("state")).unwrap() {
        File::options().write(true).open(shard.unwrap().path()).unwrap().write_all_at(b"rot", 530).unwrap();
    }
    logger.append("a.csv", "2\n");
    logger.restart();
    assert_eq!((logger.round(), logger.read("a.csv").as_str()), (4, "1\n2\n"));
}

#[test]
fn a_file_that_goes_back_to_what_its_cursor_says_after_a_crash_is_the_latest_version_again() {
    let mut logger = Logger::new();
    for text in ["OK\n", "FAIL\n", "OK\n"] {
        fs::write(logger.path("state.txt"), text).unwrap();
        match text {
            "FAIL\n" => logger.crash_after_saving(),
            _ => _ = logger.round(),
        }
        assert_eq!(logger.read("state.txt"), text);
    }
}

#[test]
fn cursors_that_are_ahead_of_their_outbox_are_not_believed() {
    let mut logger = Logger::new();
    for row in ["1\n", "2\n"] {
        logger.append("a.csv", row);
        logger.round();
    }
    logger.saved.pop();
    logger.outbox.end -= 1;
    logger.restart();
    logger.round();
    assert_eq!(logger.read("a.csv"), "1\n2\n");
}

#[test]
fn rot_in_the_outbox_saves_again_once_the_files_that_had_a_part_there_and_no_others() {
    let (mut logger, level) = (Logger::new(), rows("level", 1000));
    logger.append("replicated.csv", &rows("safe", 1000));
    logger.round();
    logger.outbox.released = logger.outbox.end;
    logger.append("level.csv", &level);
    logger.round();

    logger.saved.pop();
    logger.outbox = OutboxMarks { released: logger.outbox.end, lost: 1, ..logger.outbox };
    logger.rename("level.csv", "rotated.csv");
    logger.restart();
    assert_eq!(logger.round(), level.len());
    assert_eq!(logger.read("rotated.csv"), level);

    logger.restart();
    assert_eq!(logger.round(), 0);
}

#[test]
fn a_loss_that_follows_a_passing_read_error_is_noticed_too() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    let saved = [0, 1, 0, 1].map(|lost| {
        logger.outbox.lost = lost;
        logger.round()
    });
    assert_eq!(saved, [2, 2, 0, 2]);
}

#[test]
fn a_power_cut_just_after_a_gathering_leaves_no_gap() {
    let mut logger = Logger::new();
    let state = logger.dir.path().join("state");
    let (cursors, durable) = (state.join("cursors"), state.join("durable"));
    let (from, to) = (cursors.clone(), durable.clone());
    let surroundings =
        Surroundings { sync: Box::new(move |_| fs::copy(&from, &to).map(drop)), ..Surroundings::default() };
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    let first = rows("first", 5000);
    for (name, text) in [("a.csv", first.as_str()), ("a.csv", "second\n"), ("b.csv", "other\n")] {
        logger.append(name, text);
        let saved: Vec<_> = logger.scan().into_iter().filter_map(|piece| logger.save(piece)).collect();
        logger.outbox.held_count += 1;
        logger.tracker.settle(&saved, logger.outbox.held());
    }

    let gathered = logger.tracker.prepare_to_gather(&logger.outbox.held()).unwrap();
    (logger.saved, logger.outbox) = Default::default();
    assert!(gathered.into_iter().all(|piece| logger.save(piece).is_some()));
    fs::copy(durable, cursors).unwrap();
    logger.restart();
    logger.append("a.csv", "third\n");
    logger.round();
    assert!(logger.read("a.csv") == first + "second\nthird\n");
}

#[test]
fn held_rows_of_a_file_that_grew_and_was_renamed_are_gathered_under_its_old_name() {
    let mut logger = Logger::new();
    for row in ["1\n", "2\n"] {
        logger.append("a.csv", row);
        let saved: Vec<_> = logger.scan().into_iter().filter_map(|piece| logger.save(piece)).collect();
        logger.outbox.held_count += 1;
        logger.tracker.settle(&saved, logger.outbox.held());
    }
    logger.append("a.csv", "3\n");
    logger.rename("a.csv", "b.csv");

    logger.tracker.look(logger.now);
    let gathered = logger.tracker.prepare_to_gather(&logger.outbox.held()).unwrap();
    (logger.saved, logger.outbox) = Default::default();
    assert!(gathered.iter().all(|piece| logger.save(piece.clone()).is_some()));
    logger.tracker.note_gathered(&gathered, 0);
    assert!(logger.saved.iter().all(|(name, ..)| name == "a.csv"));

    logger.round();
    assert_eq!([logger.read("a.csv"), logger.read("b.csv")], ["1\n2\n", "1\n2\n3\n"]);
}

impl Logger {
    /// From now on a power cut takes the cursors back to when they were last synced. Returns what makes one.
    fn on_a_battery(&mut self) -> impl Fn() + use<> {
        let state = self.dir.path().join("state");
        let (cursors, durable) = (state.join("cursors"), state.join("durable"));
        let (from, to) = (cursors.clone(), durable.clone());
        let surroundings = Surroundings {
            sync: Box::new(move |_| fs::copy(&from, &to).map(drop)),
            ..Surroundings::default()
        };
        self.tracker = Tracker::open(&state, self.options.clone(), self.outbox, surroundings).unwrap();
        move || _ = fs::copy(&durable, &cursors).unwrap()
    }
}

#[test]
fn rows_saved_just_before_a_power_cut_stay_listed_beside_a_new_file_of_the_same_header() {
    let mut logger = Logger::new();
    let cut_the_power = logger.on_a_battery();
    logger.log("a.csv", &["header\n"]);
    logger.append("a.csv", "old\n");
    logger.scan().into_iter().for_each(|piece| _ = logger.save(piece));
    cut_the_power();
    logger.restart();
    logger.write("a.csv", "header\nnew\nnewer\n");
    logger.rest();
    logger.assert_lists(&[("a.csv~", "header\nold\n"), ("a.csv", "header\nnew\nnewer\n")]);
}

#[test]
fn a_file_that_is_moved_after_a_crash_in_its_first_saving_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("other.csv", &["0\n"]);
    logger.append("a.csv", &readings(0..5));
    logger.crash_after_saving();
    logger.rename("a.csv", "b.csv");
    logger.rest();
    logger.assert_lists(&[("other.csv", "0\n"), ("b.csv", &readings(0..5))]);
}

#[test]
fn power_cuts_that_take_back_a_file_do_not_take_back_its_cursor() {
    let mut logger = Logger::new();
    let cut_the_power = logger.on_a_battery();
    logger.log("a.csv", &["1\n", "2\n", "3\n"]);
    cut_the_power();
    logger.write("a.csv", "1\n2\n4\n");
    logger.restart();
    logger.rest();
    logger.assert_lists(&[("a.csv~", "1\n2\n3\n"), ("a.csv", "1\n2\n4\n")]);
    assert_eq!(logger.word_of("a.csv"), Displaces::Unknown);
}

#[test]
fn a_version_whose_forerunner_has_rotted_does_not_hide_the_log_before_that() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["1\n"]);
    logger.outbox.released = logger.outbox.end;
    logger.rename("a.csv", "../away");
    for text in ["2\n", "3\n"] {
        logger.write("a.csv", text);
        logger.rest();
    }
    assert_eq!(logger.word_of("a.csv"), Displaces::Version);
    logger.saved.truncate(1);
    logger.outbox.lost = 2;
    logger.rest();
    logger.assert_lists(&[("a.csv~", "1\n"), ("a.csv", "3\n")]);
}

/// It names every field, so that one which is added must be given its longest value here.
#[test]
fn the_fullest_cursor_fits_its_slot_and_keeps_all_but_its_hints() {
    use crate::watch::cursors::{Cursor, Merge, Offered, Origin, Slot};
    use crate::watch::files::Stamp;
    use crate::watch::fingerprint::Fingerprint;
    let mut logger = Logger::new();
    logger.append("a.csv", &(readings(0..500) + "1,"));
    let pieces = logger.scan();
    let slots = fs::read(logger.dir.path().join("state/cursors")).unwrap();
    let Some(Slot::Cursor(_, mut real)) = Slot::decode(&slots.as_chunks().0[1]) else { panic!() };
    // A log that is as long as this one is about to be has grown, and so has no sample.
    assert!(real.outline.as_mut().unwrap().drop_sample());
    let far = 1 << 60;
    real.note_saved(&pieces[0], far, &(far..far + 1));
    (real.saved, real.mark, real.origin) = (Fingerprint::blank(far), far, Origin::Unmarked(far));
    (real.earlier.len, real.earlier.mark) = (far, far);
    let full = Cursor {
        offered: Some(Offered::of(real.saved)),
        merge: Some(Merge::at_start_of(far, far)),
        ..*real.clone()
    };
    let bytes = Slot::Cursor(far, full.clone().into()).encode().unwrap();
    assert!(matches!(Slot::decode(&bytes), Some(Slot::Cursor(_, kept)) if *kept == full));
    let mut stat = blindmesh_platform::files::Stat::at(&logger.path("a.csv")).unwrap();
    (stat.id.inode, stat.len, stat.born) = (far, far, Some((0, 999_999_999)));
    [stat.changed, stat.written] = [(i64::MAX, i64::MAX), (i64::MAX, 999_999_999)];
    let mut next = real.clone();
    next.follow(far, &Cursor { earlier: Default::default(), ..*real.clone() }, true);
    let fullest = Cursor {
        written_before_its_wal: Some(u64::MAX),
        last_part_from: Some(far),
        was_put_aside: true,
        still_since_s: Some(u32::MAX),
        seen_at: None,
        durable: None,
        durable_forerunner: None,
        is_unvouched: false,
        tables: None,
        torn_at: None,
        is_repeated: false,
        repeated_lens: Some((far, far)),
        follows_a_saved_file: false,
        has_a_stuck_time: false,
        is_declared_overwritten: true,
        name: real.name,
        is_announced: true,
        stamp: Stamp::from_stat(stat),
        saved: real.saved,
        is_unchecked: true,
        unsent_until: Some(far),
        origin: real.origin,
        held: Some(real.held.unwrap()),
        mark: far,
        unsent_from: far,
        also_unsent: Some(vec![far..far + 1; 3].into()),
        is_replicated: true,
        replicated: None,
        is_gone: true,
        earlier: real.earlier,
        habit: None,
        is_rotated: true,
        has_grown: true,
        displaces: Some(Displaces::Unknown),
        is_arriving: true,
        follows_a_log: true,
        outline: Some(real.outline.unwrap()),
        offered: Some(Offered::of(real.saved)),
        unended: Some(real.unended.unwrap()),
        ends_open: true,
        snapshot_len: Some(far),
        forerunner: Some(next.forerunner.unwrap()),
        is_overwritten: true,
        merge: Some(Merge { into: far, start: far, end: far }),
        lineage: Some(blindmesh_seal::Lineage { first: far, is_sure: true }),
        inherits_growth: true,
        is_a_link: true,
        repeats: Some(far),
        anchor: Some(blindmesh_seal::Anchor { offset: far, mark: far }),
        last_slow_log: Some(blindmesh_seal::Priority::Low),
    };
    let bytes = Slot::Cursor(far, fullest.clone().into()).encode().unwrap();
    let Some(Slot::Cursor(_, kept)) = Slot::decode(&bytes) else { panic!() };
    assert_eq!(
        *kept,
        Cursor {
            still_since_s: None,
            last_part_from: None,
            written_before_its_wal: None,
            unended: None,
            outline: None,
            held: None,
            ..fullest
        }
    );
}
