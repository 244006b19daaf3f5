//! A file keeps its number wherever it goes, and its last rows are saved.

use super::*;

#[test]
fn a_chain_of_rotations_saves_nothing_twice_and_loses_no_last_line() {
    let mut logger = Logger::new();
    let (old, new) = (rows("old", 1000), rows("new", 1000));
    logger.append("a.csv", &old);
    logger.round();
    logger.append("a.csv", "last\n");
    logger.rename("a.csv", "a.csv.1");
    logger.append("a.csv", &new);
    assert_eq!(logger.round(), "last\n".len() + new.len());

    logger.rename("a.csv.1", "a.csv.2");
    logger.rename("a.csv", "a.csv.1");
    logger.append("a.csv", "fresh\n");
    logger.restart();
    assert_eq!(logger.round(), "fresh\n".len());
    assert_eq!(
        ["a.csv", "a.csv.1", "a.csv.2"].map(|name| logger.read(name)),
        ["fresh\n", &new, &(old + "last\n")]
    );
}

#[test]
fn rotation_by_copying_and_truncating_is_followed_even_if_the_file_has_regrown() {
    let mut logger = Logger::new();
    let (old, new) = (rows("old", 1000), rows("new", 2000));
    logger.append("a.csv", &old);
    logger.round();
    fs::copy(logger.path("a.csv"), logger.path("a.csv-20270104")).unwrap();
    fs::write(logger.path("a.csv"), &new).unwrap();

    assert_eq!(logger.round(), new.len());
    assert_eq!([logger.read("a.csv"), logger.read("a.csv-20270104")], [new, old]);
}

#[test]
fn an_older_file_moved_onto_a_name_becomes_its_latest_version() {
    let mut logger = Logger::new();
    for name in ["older.csv", "a.csv"] {
        logger.append(name, &rows(name, 1000));
        logger.round();
    }
    logger.rename("a.csv", "b.csv");
    logger.round();
    logger.rename("older.csv", "a.csv");
    logger.round();
    assert_eq!(logger.read("a.csv"), rows("older.csv", 1000));
}

#[test]
fn a_card_that_is_taken_out_and_put_back_is_not_saved_again() {
    let mut logger = Logger::new();
    logger.append("a.csv", &rows("old", 1000));
    logger.round();
    fs::remove_file(logger.path("a.csv")).unwrap();
    logger.round();
    logger.append("a.csv", &(rows("old", 1000) + "2\n"));
    assert_eq!(logger.round(), 2);
}

#[test]
fn a_file_that_is_moved_is_listed_once_however_that_is_done() {
    let rename: fn(&mut Logger) = |logger| logger.rename("a.csv", "done/a.csv");
    let link_first = |logger: &mut Logger| {
        fs::hard_link(logger.path("a.csv"), logger.path("done/a.csv")).unwrap();
        logger.rest();
        assert_eq!(logger.listed().len(), 1);
        logger.remove("a.csv");
    };
    let copy = |logger: &mut Logger| {
        fs::copy(logger.path("a.csv"), logger.path("done/a.csv")).unwrap();
        logger.remove("a.csv");
    };
    let copy_slowly = |logger: &mut Logger| {
        let text = fs::read_to_string(logger.path("a.csv")).unwrap();
        logger.log("done/a.csv", &[&text[..20], &text[20..]]);
        logger.remove("a.csv");
    };
    let by_way_of_another_folder = |logger: &mut Logger| {
        logger.rename("a.csv", "../away");
        logger.rest();
        logger.rename("../away", "done/a.csv");
    };
    // A table that never grew may be another gauge's, whose own came later.
    let ways =
        [rename, link_first, copy, by_way_of_another_folder].into_iter().flat_map(|it| [(it, 0), (it, 1)]);
    for (way, (act, at_first)) in ways.chain([(copy_slowly as fn(&mut Logger), 1)]).enumerate() {
        for (count, is_restarted) in [(3, false), (3, true), (500, false), (500, true)] {
            let mut logger = Logger::new();
            fs::create_dir(logger.path("done")).unwrap();
            if at_first > 0 {
                logger.log("a.csv", &[&readings(0..at_first)]);
            }
            logger.log("a.csv", &[&readings(at_first..count)]);
            act(&mut logger);
            if is_restarted {
                logger.restart();
            }
            logger.rest();
            println!("{way} {count} {is_restarted}");
            logger.assert_lists(&[("done/a.csv", &readings(0..count))]);
        }
    }
}

#[test]
fn a_rotation_that_keeps_two_files_leaves_all_the_others_listed() {
    for (count, is_restarted) in [(1, false), (1, true), (500, false)] {
        let mut logger = Logger::new();
        let days = Vec::from_iter((0..5).map(|day| readings(day * count..(day + 1) * count)));
        for day in &days {
            for (from, to) in [("a.1.csv", "a.2.csv"), ("a.csv", "a.1.csv")] {
                _ = fs::rename(logger.path(from), logger.path(to));
            }
            logger.append("a.csv", day);
            if is_restarted {
                logger.restart();
            }
            assert_eq!(logger.rest(), day.len());
        }
        let names = ["a.2.csv~", "a.2.csv~", "a.2.csv", "a.1.csv", "a.csv"];
        logger.assert_lists(&Vec::from_iter(names.into_iter().zip(days.iter().map(String::as_str))));
    }
}

#[test]
fn a_copy_that_is_seen_before_or_after_its_original_is_truncated_repeats_no_row() {
    for is_seen_first in [true, false] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..2), &readings(2..4)]);
        logger.append("a.csv", &readings(4..5));
        fs::copy(logger.path("a.csv"), logger.path(if is_seen_first { "a.csv.1" } else { "copy.tmp" }))
            .unwrap();
        if is_seen_first {
            logger.rest();
        }
        logger.write("a.csv", readings(5..6));
        logger.rest();
        _ = fs::rename(logger.path("copy.tmp"), logger.path("a.csv.1"));
        logger.rest();
        logger.assert_lists(&[("a.csv.1", &readings(0..5)), ("a.csv", &readings(5..6))]);
    }
}

#[test]
fn a_copy_beside_its_original_is_a_file_of_its_own_and_a_short_file_is_no_copy_of_its_like() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..500)]);
    fs::copy(logger.path("a.csv"), logger.path("b.csv")).unwrap();
    logger.write_at("monday.txt", "dry\n", UNIX_EPOCH);
    logger.rest();
    logger.remove("monday.txt");
    logger.write("tuesday.txt", "dry\n");
    logger.rest();
    let all = readings(0..500);
    logger.assert_lists(&[
        ("a.csv", &all),
        ("b.csv", &all),
        ("monday.txt", "dry\n"),
        ("tuesday.txt", "dry\n"),
    ]);
}

#[test]
fn a_recording_that_is_closed_and_moved_between_two_looks_is_listed_once() {
    for (to, is_restarted) in [("done.wav", false), ("done.wav", true), ("../away.wav", false)] {
        let mut logger = Logger::new();
        logger.write("recording.wav", samples(0..1000));
        logger.rest();
        let closed = [samples(7..8), samples(1..1200)].concat();
        logger.write("recording.wav", &closed);
        logger.rename("recording.wav", to);
        if is_restarted {
            logger.restart();
        }
        logger.rest();
        let name = if to.starts_with("..") { "recording.wav" } else { to };
        logger.assert_lists(&[(name, &String::from_utf8_lossy(&closed))]);
    }
}

#[test]
fn a_recording_that_is_closed_and_copied_and_deleted_while_the_gateway_is_off_has_both_names() {
    let (mut logger, closed) = (Logger::new(), [samples(7..8), samples(1..1200)].concat());
    logger.write("recording.wav", samples(0..1000));
    logger.rest();
    logger.write("copy.wav", &closed);
    logger.remove("recording.wav");
    logger.restart();
    logger.rest();
    let [first, last] = [samples(0..1000), closed].map(|it| String::from_utf8_lossy(&it).into_owned());
    logger.assert_lists(&[("recording.wav", &first), ("copy.wav", &last)]);
}

#[test]
fn any_other_file_that_grew_and_was_renamed_has_all_its_bytes_under_its_new_name_at_once() {
    let mut logger = Logger::new();
    logger.log("recording.wav", &["first", ""]);
    logger.append("recording.wav", " second");
    logger.rename("recording.wav", "done.wav");
    logger.round();
    logger.assert_lists(&[("done.wav", "first second")]);
}

#[test]
fn a_log_that_leaves_the_folder_is_drained_first() {
    let away: fn(&Logger) = |logger| logger.rename("a.csv", "../old");
    for leave in [away, |logger| logger.rename("a.csv", ".old"), |logger| logger.remove("a.csv")] {
        for (first, next) in
            [(&["h\n", "1\n"][..], Some("h\n9\n")), (&["h\n", "1\n"], None), (&["h\n"], Some("h\n"))]
        {
            let mut logger = Logger::new();
            logger.log("a.csv", first);
            logger.restart();
            logger.round();
            logger.append("a.csv", "2\n3");
            leave(&logger);
            next.inspect(|text| logger.append("a.csv", text));
            logger.rest();
            let old = first.concat() + "2\n3";
            match next {
                Some(next) => logger.assert_lists(&[("a.csv~", &old), ("a.csv", next)]),
                None => logger.assert_lists(&[("a.csv", &old)]),
            }
        }
    }
}

#[test]
fn a_log_that_has_left_is_drained_for_as_long_as_its_logger_has_it_open_and_no_longer() {
    let mut logger = Logger::new();
    let mut file = File::create(logger.path("a.csv")).unwrap();
    file.write_all(b"1\n").unwrap();
    logger.round();
    logger.rename("a.csv", "../old");
    logger.append("a.csv", "9\n");
    for rows in ["2\n", "3\n4", "4\n"] {
        logger.now += HOUR;
        logger.rest();
        file.write_all(rows.as_bytes()).unwrap();
    }
    drop(file);
    logger.rest();
    logger.assert_lists(&[("a.csv~", "1\n2\n3\n44\n"), ("a.csv", "9\n")]);
    assert!(logger.saved.iter().any(|it| it.0 == aside_name("a.csv", it.1.file)));
    let old = File::open(logger.path("../old")).unwrap();
    assert!(blindmesh_platform::files::Lease::take(old).unwrap().is_some(), "the watcher still has it open");
}

#[test]
fn a_log_with_two_links_is_saved_once_and_is_rotated_by_losing_one() {
    let mut logger = Logger::new();
    logger.log("current.csv", &["1\n"]);
    fs::hard_link(logger.path("current.csv"), logger.path("a-monday.csv")).unwrap();
    logger.log("current.csv", &["2\n"]);
    logger.restart();
    logger.log("current.csv", &["3\n"]);
    logger.assert_lists(&[("current.csv", "1\n2\n3\n")]);
    logger.replace("current.csv", "4\n");
    assert_eq!(logger.rest(), 2);
    logger.assert_lists(&[("a-monday.csv", "1\n2\n3\n"), ("current.csv", "4\n")]);
}

#[test]
fn a_log_that_is_rotated_onto_a_file_with_no_rows_is_listed_once() {
    for (header, is_restarted) in [("", false), ("", true), ("h\n", false), ("h\n", true)] {
        let mut logger = Logger::new();
        logger.append("a.1.csv", header);
        logger.append("a.csv", &format!("{header}1\n"));
        logger.rest();
        logger.rename("a.1.csv", "a.2.csv");
        logger.rename("a.csv", "a.1.csv");
        if is_restarted {
            logger.restart();
        }
        logger.rest();
        let mut listed = logger.listed();
        listed.sort();
        assert_eq!(listed, [("a.1.csv".into(), format!("{header}1\n")), ("a.2.csv".into(), header.into())]);
    }
}

#[test]
fn a_short_log_that_is_copied_and_emptied_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["h\n1\n"]);
    fs::copy(logger.path("a.csv"), logger.path("a.csv.1")).unwrap();
    logger.write("a.csv", "");
    logger.rest();
    logger.assert_lists(&[("a.csv.1", "h\n1\n"), ("a.csv", "")]);
}

#[test]
fn a_log_that_is_rotated_again_before_its_first_move_is_noted_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["1\n", "2\n"]);
    logger.rename("a.csv", "a.1.csv");
    logger.crash_after_saving();
    logger.rename("a.1.csv", "a.2.csv");
    logger.append("a.1.csv", "3\n");
    logger.rest();
    logger.assert_lists(&[("a.2.csv", "1\n2\n"), ("a.1.csv", "3\n")]);
}

#[test]
fn a_recording_that_is_seen_to_change_and_is_moved_before_that_is_saved_is_listed_once() {
    for (is_restarted, is_replaced) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut logger = Logger::new();
        logger.log("done.wav", &["\0\x01 an earlier one", "\0\x01 that grew", "\0\x01"]);
        logger.write("recording.wav", samples(0..1000));
        logger.rest();
        let closed = samples(5000..6000);
        logger.write("recording.wav", &closed);
        assert_eq!(logger.round(), 0);
        logger.rename("recording.wav", "done.wav");
        if is_replaced {
            logger.write("recording.wav", samples(9000..9010));
        }
        if is_restarted {
            logger.restart();
        }
        logger.rest();
        let mut names = Vec::from_iter(logger.listed().into_iter().map(|(name, _)| name));
        names.sort();
        assert_eq!(names, ["done.wav", "done.wav~", "recording.wav"][..2 + usize::from(is_replaced)]);
        assert_eq!(logger.read_bytes("done.wav"), closed);
    }
}

#[test]
fn a_log_that_is_shredded_once_it_has_lost_its_name_stays_as_it_was() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
    let file = File::options().write(true).open(logger.path("a.csv")).unwrap();
    logger.replace("a.csv", readings(600..601));
    for noise in [samples(0..2000), vec![0; 16_000]] {
        logger.round();
        file.write_all_at(&noise, 0).unwrap();
        logger.rest();
    }
    logger.assert_lists(&[("a.csv~", &readings(0..600)), ("a.csv", &readings(600..601))]);
}

#[test]
fn many_files_that_are_copied_and_deleted_at_once_are_each_followed() {
    let mut logger = Logger::new();
    (0..100).for_each(|at| logger.write(&format!("{at}.csv"), readings(at * 2..at * 2 + 2)));
    logger.rest();
    (0..100).for_each(|at| logger.write(&format!("done-{at}.csv"), readings(at * 2..at * 2 + 2)));
    (0..100).for_each(|at| logger.remove(&format!("{at}.csv")));
    logger.restart();
    assert_eq!((logger.rest(), logger.listed().len()), (0, 100));
}

#[test]
fn short_logs_that_were_there_before_the_gateway_stay_listed_through_a_rotation() {
    let mut logger = Logger::new();
    logger.write("a.2.csv", "1\n");
    logger.write("a.1.csv", "2\n");
    logger.rest();
    logger.rename("a.1.csv", "a.2.csv");
    logger.rest();
    logger.assert_lists(&[("a.2.csv", "2\n"), ("a.2.csv~", "1\n")]);
}

#[test]
fn a_log_is_not_taken_to_have_moved_into_one_that_grew_beside_it_with_the_same_rows() {
    let mut logger = Logger::new();
    for minute in 0..3 {
        ["north.csv", "south.csv"].iter().for_each(|name| logger.append(name, &readings(minute..minute + 1)));
        logger.round();
    }
    // The two must not be dated within one tick of the clock.
    let born = fs::metadata(logger.path("south.csv")).unwrap().created().unwrap_or(UNIX_EPOCH);
    let changed = || {
        fs::metadata(logger.path("north.csv"))
            .map(|it| Duration::new(it.ctime() as u64, it.ctime_nsec() as u32))
    };
    while UNIX_EPOCH + changed().unwrap() <= born {
        File::open(logger.path("north.csv")).unwrap().set_modified(SystemTime::now()).unwrap();
    }
    logger.round();
    logger.remove("north.csv");
    logger.rest();
    logger.assert_lists(&[("north.csv", &readings(0..3)), ("south.csv", &readings(0..3))]);
}

#[test]
fn logs_that_all_end_with_the_same_lines_stay_listed_through_a_rotation() {
    let mut logger = Logger::new();
    for day in 0..3 {
        logger.log("a.csv", &[&readings(day..day + 1), "0 errors on this day\n1 file was closed\n"]);
        logger.rename("a.csv", "a.1.csv");
        logger.rest();
    }
    assert_eq!(logger.listed().len(), 3);
}

#[test]
fn a_file_that_is_renamed_away_and_back_claims_its_name_again_and_one_that_is_given_a_mode_does_not() {
    for (is_renamed, parts) in [(true, 2), (false, 1)] {
        let mut logger = Logger::new();
        logger.write("a.txt", "offset=1.42\n");
        logger.rest();
        let changed =
            |logger: &Logger| super::super::files::Stamp::at(&logger.path("a.txt")).unwrap().changed();
        let before = changed(&logger);
        while changed(&logger) == before {
            if is_renamed {
                logger.rename("a.txt", "../away");
                logger.rename("../away", "a.txt");
            } else {
                File::open(logger.path("")).unwrap().set_modified(UNIX_EPOCH).unwrap();
                fs::set_permissions(
                    logger.path("a.txt"),
                    fs::metadata(logger.path("a.txt")).unwrap().permissions(),
                )
                .unwrap();
            }
        }
        logger.restart();
        assert_eq!((logger.rest(), logger.saved.len()), (0, parts));
    }
}

#[test]
fn a_log_that_comes_with_two_links_is_saved_under_the_dated_one() {
    let mut logger = Logger::new();
    for (name, day) in [("level-10.csv", 0), ("level-11.csv", 10)] {
        logger.write(name, readings(day..day + 1));
        fs::hard_link(logger.path(name), logger.path("link.tmp")).unwrap();
        logger.rename("link.tmp", "current.csv");
        logger.log(name, &["", &readings(day + 1..day + 2), &readings(day + 2..day + 3)]);
    }
    logger.assert_lists(&[("level-10.csv", &readings(0..3)), ("level-11.csv", &readings(10..13))]);
}

#[test]
fn an_undated_log_that_takes_the_place_of_one_that_grew_is_another_though_it_begins_alike() {
    let (mut logger, dry) = (Logger::new(), "09:00,0.0\n10:00,0.0\n11:00,0.0\n");
    logger.log("rain.csv", &[&dry[..10], &dry[10..20]]);
    logger.replace("rain.csv", dry);
    logger.rest();
    logger.assert_lists(&[("rain.csv~", &dry[..20]), ("rain.csv", dry)]);
}

#[test]
fn an_undated_log_that_is_always_added_to_in_a_new_copy_is_one_file() {
    let (mut logger, dry) = (Logger::new(), "09:00,0.0\n10:00,0.0\n11:00,0.0\n12:00,0.0\n");
    for len in [10, 20, 30, 40] {
        logger.replace("rain.csv", &dry[..len]);
        logger.rest();
    }
    logger.assert_lists(&[("rain.csv", dry)]);
}

#[test]
fn a_deleted_log_has_not_moved_to_an_equal_table_that_is_older_than_its_last_row() {
    let mut logger = Logger::new();
    logger.log("north.csv", &[&readings(0..5), &readings(5..10)]);
    logger.write_at("south.csv", &readings(0..10), SystemTime::now() - HOUR);
    logger.remove("north.csv");
    logger.rest();
    logger.assert_lists(&[("north.csv", &readings(0..10)), ("south.csv", &readings(0..10))]);
}
