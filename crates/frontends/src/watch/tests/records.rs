//! What is saved of a file, and when.

use super::*;

#[test]
fn an_unended_line_waits_until_it_is_whole_or_the_file_is_finished() {
    let mut logger = Logger::new();
    logger.append("a.csv", "time,level\n1,2");
    logger.round();
    logger.round();
    assert_eq!(logger.read("a.csv"), "time,level\n");

    logger.append("a.csv", ".5\n2,3");
    assert_eq!(logger.round(), "1,2.5\n".len());
    logger.now += HOUR;
    logger.round();
    assert_eq!(logger.read("a.csv"), "time,level\n1,2.5\n2,3");

    logger.append("a.csv", ".5\n");
    logger.restart();
    logger.round();
    let marks = logger.saved.iter().filter(|it| !it.2.is_empty()).filter_map(|it| it.1.marks);
    assert_eq!(Vec::from_iter(marks.map(|it| it.begins_in_mid_row())), [false, false, false, true]);
}

#[test]
fn a_file_that_grows_across_blocks_and_restarts_is_saved_once() {
    let mut logger = Logger::new();
    let mut whole = String::new();
    for count in [1, 4095, 1, 4095, 4096, 3, 300_000, 1, 1_100_000, 7] {
        let more = rows("xyz", count);
        logger.append("a.csv", &more);
        logger.restart();
        assert_eq!(logger.round() + logger.round(), more.len());
        whole += &more;
    }
    assert!(logger.read("a.csv") == whole);
}

#[test]
fn rows_are_saved_however_much_follows_them_that_has_not_ended() {
    let mut logger = Logger::new();
    let file = File::create(logger.path("a.csv")).unwrap();
    file.set_len(1 << 20).unwrap();
    for (row, offset) in [("1\n", 0), ("2\n", 2)] {
        file.write_all_at(row.as_bytes(), offset).unwrap();
        assert_eq!(logger.round(), row.len());
    }
    assert_eq!(logger.read("a.csv"), "1\n2\n");
}

#[test]
fn a_file_of_rows_that_is_emptied_soon_reads_as_empty() {
    for is_restarted in [false, true] {
        let mut logger = Logger::new();
        logger.append("alarms.csv", "1\n");
        logger.round();
        fs::write(logger.path("alarms.csv"), "").unwrap();
        for _ in 0..4 {
            logger.round();
            if is_restarted {
                logger.restart();
            }
        }
        assert_eq!((logger.saved.len(), logger.read("alarms.csv").as_str()), (2, ""), "{is_restarted}");
    }
}

#[test]
fn an_edit_far_back_in_a_file_that_never_rests_is_saved() {
    let mut logger = Logger::new();
    logger.append("a.csv", &rows("xyz", 300_000));
    logger.round();
    File::options().write(true).open(logger.path("a.csv")).unwrap().write_all_at(b"EDIT", 16).unwrap();
    for _ in 0..5 {
        logger.append("a.csv", "more\n");
        logger.now += HOUR / 2;
        logger.round();
    }
    assert!(logger.read_bytes("a.csv") == fs::read(logger.path("a.csv")).unwrap());
}

#[test]
fn a_long_file_whose_header_is_rewritten_as_it_grows_is_read_as_it_now_is() {
    for (name, pause) in [("hydrophone.wav", Duration::ZERO), ("a.csv", HOUR)] {
        let mut logger = Logger::new();
        logger.append(name, &rows("xyz", 300_000));
        logger.round();
        logger.round();
        File::options().write(true).open(logger.path(name)).unwrap().write_all_at(b"SIZE", 4).unwrap();
        logger.append(name, "more\n");
        logger.round();
        logger.restart();
        logger.round();
        logger.now += pause;
        logger.round();
        assert!(logger.read_bytes(name) == fs::read(logger.path(name)).unwrap(), "{name}");
    }
}

#[test]
fn rows_that_end_with_a_carriage_return_alone_are_saved_as_they_come() {
    let mut logger = Logger::new();
    logger.append("serial.csv", "1,1\r2,");
    logger.round();
    assert_eq!(logger.read("serial.csv"), "1,1\r");
}

#[test]
fn a_file_that_is_always_rewritten_before_it_can_be_read_is_an_alert() {
    let (mut logger, alerts) = (Logger::new(), Alerts::default());
    for count in 1..8 {
        let pieces = logger.scan();
        fs::write(logger.path("state.txt"), rows(&count.to_string(), count)).unwrap();
        assert!(pieces.into_iter().all(|piece| logger.save(piece).is_none()));
        logger.settle(Vec::new());
        logger.now += HOUR;
    }
    logger.tracker.trouble().report(&alerts);
    assert!(alerts.standing()[&Fault::WatchUnsaved].contains("state.txt: it is rewritten"));
}

#[test]
fn the_same_bytes_written_again_are_the_latest_version_again_but_cost_only_a_part_an_hour() {
    let mut logger = Logger::new();
    for second in 0..10 {
        fs::write(logger.path("state.txt"), "OK\n").unwrap();
        let file = File::open(logger.path("state.txt")).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(second)).unwrap();
        logger.round();
    }
    assert_eq!(logger.saved.len(), 2);
    logger.now += HOUR;
    logger.round();
    assert_eq!((logger.saved.len(), logger.read("state.txt").as_str()), (3, "OK\n"));
}

/// A scan cannot tell these from a file that was renamed away and back. None writes a byte.
#[test]
fn an_old_file_that_is_given_permissions_or_a_link_or_is_restored_does_not_become_the_latest_again() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.round();
    let (path, backup) = (logger.path("a.csv"), logger.dir.path().join("backup"));
    let was = fs::metadata(&path).unwrap();

    fs::set_permissions(&path, was.permissions()).unwrap();
    logger.append("new.tmp", "");
    logger.round();
    fs::hard_link(&path, &backup).unwrap();
    logger.round();
    fs::remove_file(&path).unwrap();
    fs::copy(&backup, &path).unwrap();
    File::open(&path).unwrap().set_modified(was.modified().unwrap()).unwrap();
    logger.restart();
    logger.round();
    assert_eq!(logger.saved.len(), 1);
}

#[test]
fn a_long_binary_dat_that_counts_its_records_in_its_header_reads_as_it_is() {
    let mut logger = Logger::new();
    logger.append("a.dat", &"\0\x01\x02\n".repeat(1_100_000));
    for count in [b"1", b"2", b"3"] {
        File::options().write(true).open(logger.path("a.dat")).unwrap().write_all(count).unwrap();
        logger.append("a.dat", "\0\x01\x02\n");
        logger.round();
        logger.round();
        assert!(logger.read_bytes("a.dat") == fs::read(logger.path("a.dat")).unwrap());
    }
}

#[test]
fn a_file_rewritten_between_the_scan_and_the_save_is_not_saved_as_the_old_one() {
    let mut logger = Logger::new();
    logger.append("a.csv", "old\n");
    let piece = logger.scan().remove(0);
    fs::write(logger.path("a.csv"), "new\nnewer\n").unwrap();
    assert!(logger.save(piece).is_none());
    logger.settle(Vec::new());
    logger.round();
    assert_eq!(logger.read("a.csv"), "new\nnewer\n");
}

#[test]
fn a_write_that_is_listed_between_its_time_and_its_bytes_saves_no_empty_part() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.round();
    File::open(logger.path("a.csv")).unwrap().set_modified(SystemTime::now() + HOUR).unwrap();
    logger.tracker.look(logger.now);
    logger.append("a.csv", "2\n");
    assert!(logger.tracker.new_pieces(logger.now).is_empty());
    logger.round();
    assert_eq!((logger.saved.len(), logger.read("a.csv").as_str()), (2, "1\n2\n"));
}

#[test]
fn a_file_that_is_replaced_after_it_was_listed_is_not_cut_to_the_length_of_the_last() {
    for (name, is_renamed) in [("latest.jpg", true), ("latest.jpg", false), ("state.txt", true)] {
        let mut logger = Logger::new();
        logger.append(name, "old\n");
        for _ in 0..2 {
            logger.now += Duration::from_secs(1);
            logger.tracker.look(logger.now);
        }
        fs::write(logger.path(if is_renamed { "new.tmp" } else { name }), "new\nand more\n").unwrap();
        if is_renamed {
            logger.rename("new.tmp", name);
        }
        let pieces = logger.tracker.new_pieces(logger.now);
        let saved = pieces.into_iter().filter_map(|piece| logger.save(piece)).collect();
        logger.settle(saved);
        assert!(logger.saved.iter().all(|it| it.2 == b"old\n"), "{name}");
        assert_eq!(logger.round() + logger.round(), "new\nand more\n".len());
    }
}

#[test]
fn a_file_that_never_holds_still_is_saved_by_a_gateway_that_is_never_up_for_long() {
    let mut logger = Logger::new();
    for _ in 0..2 {
        logger.restart();
        logger.append("gps.nmea", "$GPGGA;");
        logger.round();
    }
    assert_eq!(logger.read("gps.nmea"), "$GPGGA;$GPGGA;");
}

#[test]
fn any_other_file_is_saved_whole_once_it_holds_still() {
    for (name, text) in [
        ("photo.jpg", "\u{ff}\0\x01\n\x02"),
        ("station.ini", "name=7\nriver=Lahn"),
        ("a.json", "{\n \"a\": 1\n}"),
    ] {
        let mut logger = Logger::new();
        logger.write(name, "\x03 is overwritten");
        assert_eq!(logger.round(), 0);
        logger.write(name, text);
        assert_eq!(logger.round(), 0);
        logger.round();
        assert_eq!((logger.saved.len(), logger.read(name).as_str()), (1, text));
    }
}

#[test]
fn any_file_that_never_stops_growing_is_saved_as_it_grows_in_whole_records() {
    let lines: [fn(u32) -> String; 4] = [
        |at| format!("$GPGGA,{at:06},*47\r\n"),
        |at| format!("{{\"t\":{at},\"v\":{{}}}}\n"),
        |at| format!("level is {at}\n"),
        |at| format!("{at},1.5\n"),
    ];
    for (name, line) in
        ["gps.nmea", "level.json", "messages", "XX.RIV..HHZ.D.2027.008"].into_iter().zip(lines)
    {
        let (mut logger, all) = (Logger::new(), String::from_iter((0..40).map(line)));
        for (turn, block) in all.as_bytes().chunks(47).enumerate() {
            logger.append(name, str::from_utf8(block).unwrap());
            logger.round();
            let written = fs::read_to_string(logger.path(name)).unwrap();
            assert!(
                turn == 0 || logger.read(name) == written[..=written.rfind(['\n', '\r']).unwrap()],
                "{name}"
            );
        }
    }
    let mut logger = Logger::new();
    for count in 1..6 {
        let mut file = File::options().create(true).append(true).open(logger.path("a.mseed")).unwrap();
        file.write_all(&samples(count * 64 - 64..count * 64)).unwrap();
        logger.round();
        assert!(count == 1 || logger.read_bytes("a.mseed") == samples(0..count * 64));
    }
}

#[test]
fn records_that_never_end_a_line_are_saved_once_they_have_waited_as_long_as_a_finished_file() {
    let mut logger = Logger::new();
    let mut grow = || {
        logger.append("no-line-ends.csv", "1,1.42;");
        logger.now += HOUR / 2;
        logger.round() / "1,1.42;".len()
    };
    assert_eq!([(); 6].map(|()| grow()), [0, 0, 3, 0, 0, 3]);
}

#[test]
fn half_a_row_is_saved_by_no_restart_and_not_while_its_logger_has_the_file_open() {
    for (name, rows) in [
        ("a.csv", "time,level\n1,1234\n"),
        ("a.asc", "time,level\n1,1234\n"),
        ("a.csv", ""),
        ("a.out", "station=x\nlevel=1\nsite=y\n"),
    ] {
        let mut logger = Logger::new();
        let mut file = File::create(logger.path(name)).unwrap();
        file.write_all(format!("{rows}2,12").as_bytes()).unwrap();
        for _ in 0..3 {
            logger.rest();
            logger.restart();
        }
        logger.round();
        logger.now += 5 * HOUR;
        logger.rest();
        assert_eq!(Vec::from_iter(logger.saved.iter().flat_map(|it| it.2.clone())), rows.as_bytes());
        file.write_all(b"34\n").unwrap();
        logger.round();
        assert_eq!(logger.read(name), format!("{rows}2,1234\n"));
    }
}

#[test]
fn a_gateway_that_is_never_up_for_long_saves_what_follows_the_last_line_once_the_file_is_finished() {
    let mut logger = Logger::new();
    let files = [("table.dat", "\"TOB1\"\r\nbinary"), ("reading.txt", "1.42")];
    files.iter().for_each(|(name, text)| logger.append(name, text));
    let booted = logger.now;
    for hours in [0, 2] {
        logger.restart();
        logger.tracker.set_clock(booted, UNIX_EPOCH.elapsed().unwrap() + hours * HOUR);
        logger.round();
    }
    files.iter().for_each(|(name, text)| assert_eq!(logger.read(name), *text));
}

#[test]
fn a_file_of_state_whose_last_line_never_ends_is_saved_once_it_is_seen_to_be_overwritten() {
    let mut logger = Logger::new();
    for (turn, text) in ["time,level\n1,1.42", "time,level\n2,1.4", "time,level\n3,1.425", "time,level\n4,1"]
        .into_iter()
        .enumerate()
    {
        logger.write("latest.csv", text);
        logger.rest();
        logger.assert_lists(&[("latest.csv", if turn == 0 { "time,level\n" } else { text })]);
    }
}

#[test]
fn a_log_that_is_begun_again_after_half_a_row_is_not_taken_for_a_file_of_state() {
    for writes in [&["time,level\n3,1234\n4,12"][..], &["time,level\n3,1234\n", "4,12"]] {
        let mut logger = Logger::new();
        logger.write("a.csv", "time,level\n1,1234\n2,12");
        logger.rest();
        logger.write("a.csv", "");
        logger.restart();
        for text in writes {
            logger.append("a.csv", text);
            logger.rest();
        }
        assert_eq!(logger.read("a.csv"), "time,level\n3,1234\n");
    }
}

#[test]
fn a_file_of_state_whose_last_line_is_its_shortest_is_saved_whole_from_its_third_version_on() {
    let mut logger = Logger::new();
    for turn in 1..5 {
        let text = format!("gauge,level\n1,{turn}.25\n2,{turn}.5");
        logger.write("latest.csv", &text);
        logger.rest();
        assert_eq!(logger.read("latest.csv") == text, turn >= 3, "{text}");
    }
}

#[test]
fn rows_are_cut_at_the_end_of_a_line_in_any_encoding() {
    let encode = |text: &str, width: usize, is_big: bool| -> Vec<u8> {
        let unit = |it: char| {
            let mut bytes = u32::from(it).to_le_bytes()[..width].to_vec();
            if is_big {
                bytes.reverse();
            }
            bytes
        };
        text.chars().flat_map(unit).collect()
    };
    for (width, is_big, mark) in [2, 4].into_iter().flat_map(|width| {
        [(width, false, "\u{feff}"), (width, true, "\u{feff}"), (width, false, ""), (width, true, "")]
    }) {
        // Each of these two letters has the byte that ends a line.
        let text =
            format!("{mark}time,level,place\r\n{}", "2027-01-08 10:00,1.42,\u{4e0a}\u{a05}\r\n".repeat(4));
        let (mut logger, bytes) = (Logger::new(), encode(&text, width, is_big));
        let mut file = File::create(logger.path("a.csv")).unwrap();
        for byte in &bytes {
            file.write_all(&[*byte]).unwrap();
            logger.round();
            let saved = Vec::from_iter(logger.saved.iter().flat_map(|it| it.2.clone()));
            let is_whole = ["\r", "\n"].iter().any(|end| saved.ends_with(&encode(end, width, is_big)));
            assert!(
                saved.is_empty() || is_whole && saved.len() % width == 0,
                "{width} {is_big} {mark:?} {saved:?}"
            );
        }
        assert_eq!(logger.read_bytes("a.csv"), bytes);
    }
}

#[test]
fn a_binary_file_is_never_cut_whatever_its_name_and_however_it_is_padded() {
    let heads = [
        "\"TOB3\",\"flux\"\r\n".to_owned() + &"\"field\",".repeat(900) + "\r\n",
        "gain 1\n".into(),
        String::new(),
    ];
    for (head, name) in heads.iter().flat_map(|head| [(head, "a.dat"), (head, "a.log")]) {
        let mut logger = Logger::new();
        let file = File::create(logger.path(name)).unwrap();
        file.set_len(1 << 20).unwrap();
        for count in [3, 12, 2000] {
            file.write_all_at(&[head.as_bytes(), &samples(0..count)].concat(), 0).unwrap();
            logger.rest();
            assert!(logger.read_bytes(name) == fs::read(logger.path(name)).unwrap(), "{head:.9} {count}");
            assert_eq!(logger.listed().len(), 1);
        }
    }
}

#[test]
fn small_samples_are_binary_though_their_high_byte_ends_a_line_and_few_short_rows_are_not() {
    for samples in ["d\nX\n7\n", "\rH\r+\r5", "X\x02\n\x03"].map(|few| few.repeat(20) + "!") {
        let mut logger = Logger::new();
        logger.append("a.dat", &samples);
        logger.rest();
        assert_eq!(logger.read("a.dat"), samples);
    }
    for rows in ["1\n0\n", "1\t0\n", "ok\r\n", "\r\n", "\x021,1.42\x03\n"].map(|few| few.repeat(40)) {
        let mut logger = Logger::new();
        logger.append("a.dat", &format!("{rows}2"));
        logger.rest();
        assert_eq!(logger.read("a.dat"), rows);
    }
}

#[test]
fn noise_in_a_log_makes_no_new_file_of_it() {
    let (mut logger, framed) = (Logger::new(), "\x021,1.42\x03\n".repeat(20));
    logger.log("a.dat", &[&framed, "\x022,\0.42\x03\n", &framed]);
    logger.rest();
    logger.assert_lists(&[("a.dat", &fs::read_to_string(logger.path("a.dat")).unwrap())]);
}

#[test]
fn a_recording_that_rewrites_its_header_and_never_rests_is_saved_as_it_grows() {
    let mut logger = Logger::new();
    let file = File::create(logger.path("a.wav")).unwrap();
    for count in 1..8 {
        file.write_all_at(&[samples(count..count + 1), samples(0..count * 500)].concat(), 0).unwrap();
        if count == 1 {
            logger.round();
        }
        logger.round();
        assert!(logger.read_bytes("a.wav") == fs::read(logger.path("a.wav")).unwrap(), "{count}");
    }
    assert_eq!(logger.listed().len(), 1);
}

#[test]
fn hidden_files_and_unfinished_downloads_are_left_alone_and_a_link_that_leads_out_is_an_alert() {
    let mut logger = Logger::with(|options| options.delete = true);
    fs::write(logger.dir.path().join("secret.txt"), "key\n").unwrap();
    for (target, name) in [
        ("../secret.txt", "link.txt"),
        ("..", "up"),
        (".hidden.csv", "shown.csv"),
        ("sub/../a.csv", "current.csv"),
    ] {
        std::os::unix::fs::symlink(target, logger.path(name)).unwrap();
    }
    logger.append(".hidden.csv", "1\n");
    logger.append("a.csv.part", "1\n");
    logger.alert();
    logger.now += HOUR;
    let alert = logger.alert();
    assert!(
        ["link.txt", "up", "shown.csv"].iter().all(|name| alert.contains(&format!("{name}: it is a link"))),
        "{alert}"
    );
    assert!(!alert.contains("current") && !alert.contains("more"), "{alert}");
    assert_eq!((logger.saved.len(), fs::read_dir(logger.path("")).unwrap().count()), (0, 6));
}

#[test]
fn one_word_of_state_is_saved_though_its_writer_had_it_open_when_it_was_first_seen() {
    let mut logger = Logger::new();
    let _writer = File::create(logger.path("pump")).unwrap();
    logger.append("pump", "running");
    logger.rest();
    logger.assert_lists(&[("pump", "running")]);
}

#[test]
fn half_of_a_first_row_is_not_saved_whatever_the_files_ending() {
    for (start, is_kept_open) in [("station=x level=1", true), ("2027-01-01 00:00:00,1", false)] {
        let mut logger = Logger::new();
        let _writer = is_kept_open.then(|| File::create(logger.path("a.out")).unwrap());
        for more in [start, "2"] {
            logger.append("a.out", more);
            assert_eq!(logger.rest(), 0);
        }
        logger.log("a.out", &["34\n"]);
        logger.assert_lists(&[("a.out", &format!("{start}234\n"))]);
    }
}

#[test]
fn a_last_row_with_no_ending_is_saved_though_it_is_truncated_away_and_flagged_however_whole_it_looks() {
    let (all, ended, next) = (readings(0..9), readings(0..8), readings(20..22));
    let (whole, half) = (all.trim_end(), &all[..ended.len() + 12]);
    // Its second row ends at 31, so a look there shows that this logger writes each ending late.
    for (text, is_kept_open, seen) in [
        (whole, false, 32),
        (whole, true, 31),
        (whole, true, 32),
        (half, false, 31),
        (half, true, 31),
        (&whole[..whole.len() - 1], false, 32),
    ] {
        let mut logger = Logger::new();
        let _writer = is_kept_open.then(|| File::create(logger.path("a.csv")).unwrap());
        logger.log("a.csv", &[&text[..seen], &text[seen..]]);
        logger.write("a.csv", &next);
        (0..2).for_each(|_| _ = logger.rest());
        logger.assert_lists(&[("a.csv~", text), ("a.csv", &next)]);
        let last = logger.saved.iter().rfind(|it| it.0 != "a.csv").unwrap();
        assert!(last.1.marks.unwrap().ends_in_half_a_row(), "{text}");
    }
}

#[test]
fn long_rows_and_rows_that_begin_like_a_binary_table_are_saved_whole() {
    for row in [format!("1800000000{}\n", ",1234".repeat(900)), "\"TOBS\",1800000000,1234\n".to_owned()] {
        let mut logger = Logger::new();
        let (start, end) = row.split_at(row.len() - 3);
        logger.append("a.csv", start);
        for count in 1..5 {
            logger.log("a.csv", &[&format!("{end}{start}")]);
            assert_eq!(logger.read("a.csv"), row.repeat(count));
            logger.now += HOUR * 2 / 3;
        }
    }
}

#[test]
fn a_time_before_1970_is_saved_as_the_earliest_that_there_is() {
    let mut logger = Logger::new();
    logger.write_at("a.csv", "1\n", UNIX_EPOCH - HOUR);
    assert_eq!(logger.scan()[0].written_ns, Some(0));
}

#[test]
fn half_a_row_that_is_saved_after_its_file_has_gone_says_so() {
    let (mut logger, all) = (Logger::new(), readings(0..30));
    logger.log("a.csv", &[&readings(0..10), &all[readings(0..10).len()..all.len() - 2]]);
    logger.write("a.csv", "");
    logger.remove("a.csv");
    logger.rest();
    assert_eq!(logger.read("a.csv"), all[..all.len() - 2]);
    assert!(logger.last_under("a.csv").1.marks.unwrap().ends_in_half_a_row());
}
