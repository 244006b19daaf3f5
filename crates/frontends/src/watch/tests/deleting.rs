//! The watcher deletes only what it has saved, and joins nothing to that.

use blindmesh_platform::files::{Lease, open_without_following};

use super::*;
use crate::watch::doomed;

#[test]
fn a_file_is_deleted_only_once_it_is_finished_saved_and_closed() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", "1\n2");
    logger.round();
    logger.now += HOUR;
    drop(logger.scan());
    logger.settle(Vec::new());
    assert!(logger.path("a.csv").exists(), "its last line could not be saved");

    let held = File::open(logger.path("a.csv")).unwrap();
    logger.round();
    assert!(logger.path("a.csv").exists(), "the logger has it open");
    drop(held);
    logger.round();
    assert!(!logger.path("a.csv").exists());
    assert_eq!(logger.read("a.csv"), "1\n2");
}

#[test]
fn a_file_that_is_open_under_another_name_is_not_deleted() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", "1\n");
    let elsewhere = logger.dir.path().join("as-a-container-sees-it");
    fs::hard_link(logger.path("a.csv"), &elsewhere).unwrap();
    let mut file = File::options().append(true).open(elsewhere).unwrap();
    logger.round();
    logger.now += HOUR;
    logger.round();
    file.write_all(b"2\n").unwrap();
    drop(file);
    logger.pause_until_deleted("a.csv");
    assert_eq!(logger.read("a.csv"), "1\n2\n");
}

#[test]
fn an_edit_deep_in_a_long_file_is_saved_before_the_file_is_deleted() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", &rows("xyz", 300_000));
    logger.round();
    File::options().write(true).open(logger.path("a.csv")).unwrap().write_all_at(b"EDIT", 16).unwrap();
    logger.append("a.csv", "more\n");
    let edited = fs::read(logger.path("a.csv")).unwrap();
    for _ in 0..3 {
        logger.round();
        logger.now += HOUR;
    }
    assert!(!logger.path("a.csv").exists());
    assert!(logger.read_bytes("a.csv") == edited);
}

#[test]
fn a_file_with_the_longest_of_names_is_deleted_and_is_put_back_if_that_was_cut_off() {
    let (mut logger, name) = (Logger::with(|options| options.delete = true), "x".repeat(251) + ".csv");
    fs::create_dir(logger.path(".blindmesh-deletes-")).unwrap();
    logger.append(&format!(".blindmesh-deletes-/{name}"), "1\n");
    logger.pause_until_deleted(&name);
    logger.round();
    assert_eq!((&*logger.read(&name), fs::read_dir(logger.path("")).unwrap().count()), ("1\n", 0));
}

#[test]
fn a_file_that_is_wanted_at_the_last_moment_stays_and_so_does_one_whose_deletion_was_cut_off() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    let path = logger.path("a.csv");
    let lease = Lease::take(File::open(&path).unwrap()).unwrap().unwrap();
    // This does not wait for the lease, as a logger would.
    open_without_following(&path).unwrap_err();
    assert!(!doomed::delete_unless_wanted(&path, &lease).unwrap());
    drop(lease);

    logger.rename("a.csv", ".blindmesh-deletes-a.csv");
    logger.round();
    assert_eq!(logger.read("a.csv"), "1\n");
}

fn deleting() -> Logger {
    Logger::with(|options| options.delete = true)
}

#[test]
fn each_file_that_is_made_again_after_its_deletion_is_a_file_of_its_own() {
    let texts = ["header\n1\n", "other\n", &readings(0..500), &readings(500..510), "\0\x01\n\x02", "", "[1]"];
    for (name, is_restarted) in
        [("a.csv", false), ("a.csv", true), ("a.raw", false), ("2027-01-05.dat", true)]
    {
        let mut logger = deleting();
        for text in texts {
            logger.append(name, text);
            logger.pause_until_deleted(name);
            assert_eq!(logger.read(name), text);
            if is_restarted {
                logger.restart();
            }
        }
        let listed = Vec::from_iter(logger.listed().into_iter().map(|(_, text)| text));
        assert_eq!(listed, Vec::from_iter(texts.into_iter().filter(|text| !text.is_empty())));
    }
}

#[test]
fn a_copy_of_a_deleted_file_repeats_no_row_whether_it_comes_at_once_or_over_several_looks() {
    for (count, steps) in
        [(2, &[5][..]), (2, &[1, 2, 5]), (900, &[900]), (900, &[910]), (900, &[5, 10, 600, 910])]
    {
        let mut logger = deleting();
        logger.append("a.csv", &readings(0..count));
        logger.pause_until_deleted("a.csv");
        logger.restart();
        for (&from, &to) in [0].iter().chain(steps).zip(steps) {
            logger.log("a.csv", &[&readings(from..to)]);
        }
        logger.assert_lists(&[("a.csv", &readings(0..steps[steps.len() - 1]))]);
    }
}

#[test]
fn deleted_rows_stay_listed_whatever_takes_their_name() {
    let rotate: fn(&mut Logger) = |logger| {
        logger.log("b.csv", &["3\n"]);
        logger.rename("b.csv", "a.csv");
    };
    let overwrite_twice = |logger: &mut Logger| {
        logger.write("a.csv", "");
        logger.round();
        logger.replace("a.csv", "3\n");
    };
    for (act, is_restarted) in
        [rotate, overwrite_twice].into_iter().flat_map(|act| [(act, false), (act, true)])
    {
        for old in [&["1\n"][..], &["1\n", "2\n"]] {
            let mut logger = deleting();
            logger.log("a.csv", old);
            logger.pause_until_deleted("a.csv");
            if is_restarted {
                logger.restart();
            }
            act(&mut logger);
            logger.rest();
            logger.assert_lists(&[("a.csv~", &old.concat()), ("a.csv", "3\n")]);
        }
    }
}

#[test]
fn a_deleted_file_is_not_taken_to_have_moved_to_a_later_one_with_the_same_bytes() {
    let mut logger = deleting();
    for name in ["monday.csv", "tuesday.csv"] {
        logger.append(name, &rows("dry", 500));
        logger.pause_until_deleted(name);
    }
    logger.assert_lists(&[("monday.csv", &rows("dry", 500)), ("tuesday.csv", &rows("dry", 500))]);
}

#[test]
fn a_deleted_file_that_is_declared_overwritten_becomes_a_version() {
    let mut logger = Logger::with(|options| {
        (options.delete, options.policy.overwritten) = (true, vec!["state.*".parse().unwrap()]);
    });
    for text in ["OK\n", "FAILED\n"] {
        logger.append("state.txt", text);
        logger.pause_until_deleted("state.txt");
        logger.assert_lists(&[("state.txt", text)]);
    }
}

#[test]
fn nothing_stays_of_a_file_that_has_gone_against_which_to_check_a_guess_at_a_few_bytes() {
    for (text, is_deleted) in [(readings(0..3), false), (readings(0..3), true), (readings(0..500), true)] {
        let mut logger = Logger::with(|options| options.delete = is_deleted);
        logger.append("a.csv", &(text.clone() + "1,1."));
        if is_deleted {
            logger.pause_until_deleted("a.csv");
        } else {
            logger.round();
            logger.remove("a.csv");
            logger.rest();
        }
        let slots = fs::read(logger.dir.path().join("state/cursors")).unwrap();
        let [_, slot] = slots.as_chunks::<SLOT_BYTES>().0 else { panic!("there is one cursor") };
        let Some(crate::watch::cursors::Slot::Cursor(_, cursor)) = crate::watch::cursors::Slot::decode(slot)
        else {
            panic!()
        };
        assert_eq!((cursor.outline, cursor.unended, cursor.offered, cursor.held), (None, None, None, None));
        assert_eq!(cursor.saved.is_blank(), text.len() < 4096);
    }
}

#[test]
fn dry_days_that_all_have_one_time_are_each_saved_with_a_time_of_their_own() {
    let mut logger = Logger::with(|options| options.delete = true);
    let day =
        String::from_iter((0..1440).map(|minute| format!("{:02}:{:02},0.0\n", minute / 60, minute % 60)));
    for turn in 0..3 {
        // No two files may be born in one tick of the clock.
        std::thread::sleep(Duration::from_millis(20));
        logger.write_at("rain.csv", &day, UNIX_EPOCH + Duration::from_secs(1_780_000_000));
        let times = Vec::from_iter(logger.scan().iter().map(|it| it.meta(&[7; 32]).written_ns.is_some()));
        assert_eq!(times, [turn == 0]);
        logger.pause_until_deleted("rain.csv");
        logger.restart();
    }
    assert_eq!(logger.saved.iter().filter(|it| it.2 == day.as_bytes()).count(), 3);
}

#[test]
fn by_default_a_file_is_deleted_only_once_it_is_confirmed() {
    let mut logger = Logger::with(|options| (options.delete, options.delete_unsent) = (true, false));
    logger.log("a.csv", &["1\n", "2\n"]);
    let unannounced = serde_json::json!([[{ "start": 1, "end": 2 }, "Unannounced"]]);
    let none = serde_json::json!([]);
    for (released, lacks, stays) in
        [(0, &none, true), (1, &none, true), (2, &unannounced, true), (2, &none, false)]
    {
        let confirmed = serde_json::json!({ "released": [released], "lacks": lacks, "has_untold_loss": false, "is_in_doubt": false });
        logger.tracker.note_confirmed(serde_json::from_value(confirmed).unwrap());
        logger.now += HOUR;
        assert_eq!((logger.rest(), logger.path("a.csv").exists()), (0, stays));
    }
}
