//! Which files stay listed when another takes their name, and which become versions.

use super::*;

/// The ways for a logger to put new contents under a name.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    InPlace,
    EmptiedAtALook,
    ByRenaming,
    DeletedAtALook,
    WhileOff,
    RenamedWhileOff,
}

const WAYS: [Way; 6] = [
    Way::InPlace,
    Way::EmptiedAtALook,
    Way::ByRenaming,
    Way::DeletedAtALook,
    Way::WhileOff,
    Way::RenamedWhileOff,
];

impl Logger {
    fn supersede(&mut self, way: Way, name: &str, bytes: impl AsRef<[u8]>) {
        println!("{way:?}");
        match way {
            Way::EmptiedAtALook => self.write(name, ""),
            Way::DeletedAtALook => self.remove(name),
            Way::WhileOff | Way::RenamedWhileOff => self.restart(),
            Way::InPlace | Way::ByRenaming => {}
        }
        if matches!(way, Way::EmptiedAtALook | Way::DeletedAtALook) {
            self.round();
        }
        match way {
            Way::ByRenaming | Way::RenamedWhileOff => self.replace(name, bytes),
            _ => self.write(name, bytes),
        }
        self.rest();
    }
}

#[test]
fn a_log_that_is_begun_again_stays_listed_and_a_reader_need_not_compare() {
    let header = "# station 7\ntime,level\nUTC,m\n";
    let grown = [header.to_owned() + &readings(0..1), readings(1..3)];
    // Its last lines are the header, which the next file has too.
    let rebooted = [header.to_owned() + &readings(0..3), header.to_owned()];
    for way in WAYS {
        for old in [&grown[..], &rebooted, &[header.to_owned() + &readings(0..500)]] {
            let mut logger = Logger::new();
            old.iter().for_each(|text| logger.log("a.csv", &[text]));
            let new = header.to_owned() + &readings(600..1200);
            logger.supersede(way, "a.csv", &new);
            logger.assert_lists(&[("a.csv~", &old.concat()), ("a.csv", &new)]);
            let may_be_another_cards = matches!(way, Way::WhileOff | Way::RenamedWhileOff);
            assert_eq!(logger.word_of("a.csv") == Displaces::Log, !may_be_another_cards);
        }
    }
}

#[test]
fn the_file_that_follows_a_log_stays_too_though_it_never_grew() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["1\n", "2\n"]);
    logger.supersede(Way::InPlace, "a.csv", "3\n");
    logger.supersede(Way::InPlace, "a.csv", "4\n");
    logger.assert_lists(&[("a.csv~", "1\n2\n"), ("a.csv~", "3\n"), ("a.csv", "4\n")]);
}

#[test]
fn a_file_of_state_is_a_new_version_each_time() {
    let document = |turn: u32| {
        format!(
            "{{\n{} \"turn\": {turn}\n}}\n",
            String::from_iter((0..500).map(|it| format!(" \"s{it}\": {},\n", it * turn)))
        )
    };
    for way in WAYS {
        for (name, texts) in [
            ("state.txt", ["OK\n", "FAILED\n", "OK\n", "ON\n"].map(String::from)),
            ("latest.csv", [0, 1, 2, 3].map(|at| format!("time,level\n{}", readings(at..at + 1)))),
            ("state.json", [4, 3, 2, 1].map(document)),
        ] {
            let mut logger = Logger::new();
            logger.write(name, &texts[0]);
            logger.rest();
            for (turn, text) in texts.iter().enumerate().skip(1) {
                let is_unknown = turn == 1 && text.len() > 4096;
                logger.supersede(if is_unknown { Way::InPlace } else { way }, name, text);
                logger.assert_lists(&[(name, text)]);
            }
        }
    }
}

#[test]
fn a_rolling_window_and_a_corrected_copy_are_new_versions_only_of_a_file_that_never_grew() {
    let all = readings(0..600);
    let corrected =
        |row: u64| all.replace(&readings(row..row + 1), &readings(row..row + 1).replace(",1.", ",22."));
    let nexts = [readings(1..601), readings(100..1200), corrected(0), corrected(300), corrected(599)];
    for way in WAYS {
        nexts.iter().for_each(|next| assert_is_a_version_unless_it_grew(way, next));
    }
}

fn assert_is_a_version_unless_it_grew(way: Way, next: &str) {
    let (mut logger, all) = (Logger::new(), readings(0..600));
    logger.log("a.csv", &[&all]);
    logger.supersede(way, "a.csv", next);
    logger.assert_lists(&[("a.csv", next)]);

    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
    logger.supersede(way, "a.csv", next);
    assert_eq!((logger.read("a.csv").as_str(), logger.word_of("a.csv")), (next, Displaces::Unknown));
    // The rows that a trimmed log has kept are cut out of it, if it can still be read.
    let can_be_read = matches!(way, Way::ByRenaming | Way::DeletedAtALook);
    let kept =
        (1..all.len()).find(|&at| can_be_read && all[..at].ends_with('\n') && next.starts_with(&all[at..]));
    let expected =
        [("a.csv".into(), next.into()), ("a.csv~".into(), all[..kept.unwrap_or(all.len())].into())];
    assert!(BTreeMap::from_iter(logger.listed()) == expected.into());
}

#[test]
fn a_window_that_is_seen_half_written_is_a_new_version_all_the_same() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..600)]);
    logger.write("a.csv", readings(1..300));
    logger.round();
    logger.log("a.csv", &[&readings(300..601)]);
    logger.assert_lists(&[("a.csv", &readings(1..601))]);
}

#[test]
fn a_log_that_is_cut_back_stays_listed_and_a_reader_is_told_to_compare() {
    for way in WAYS {
        for next in [readings(0..300), readings(0..1), readings(0..599) + &readings(700..800)] {
            let mut logger = Logger::new();
            logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
            logger.supersede(way, "a.csv", &next);
            logger.assert_lists(&[("a.csv~", &readings(0..600)), ("a.csv", &next)]);
            assert_eq!(logger.word_of("a.csv"), Displaces::Unknown);
        }
    }
}

#[test]
fn readings_with_no_times_that_recur_by_chance_hide_no_log() {
    for (way, old, new) in [
        (Way::WhileOff, "1.42\n1.43\n", "1.41\n1.42\n1.43\n1.44\n"),
        (Way::InPlace, "0.0\n0.0\n", "0.0\n0.0\n"),
    ] {
        let mut logger = Logger::new();
        logger.log("a.csv", &["9.9\n", old]);
        logger.supersede(way, "a.csv", new);
        logger.assert_lists(&[("a.csv~", &format!("9.9\n{old}")), ("a.csv", new)]);
    }
}

#[test]
fn a_file_that_was_moved_out_or_deleted_or_left_empty_was_not_overwritten() {
    let moved: fn(&mut Logger) = |logger| logger.rename("a.txt", "../away");
    let deleted = |logger: &mut Logger| {
        logger.remove("a.txt");
        logger.rest();
    };
    let emptied = |logger: &mut Logger| {
        logger.write("a.txt", "");
        logger.rest();
    };
    for act in [moved, deleted, emptied] {
        let mut logger = Logger::new();
        logger.log("a.txt", &["1\n"]);
        act(&mut logger);
        logger.write("a.txt", "2\n");
        logger.rest();
        logger.assert_lists(&[("a.txt~", "1\n"), ("a.txt", "2\n")]);
    }
}

#[test]
fn a_picture_is_overwritten_only_where_no_other_card_could_have_brought_it() {
    let mut logger = Logger::new();
    logger.write("0001.jpg", samples(0..1000));
    logger.rest();
    for (way, first, count) in
        [(Way::WhileOff, 1000, 2), (Way::ByRenaming, 2000, 2), (Way::WhileOff, 3000, 2)]
    {
        logger.supersede(way, "0001.jpg", samples(first..first + 1000));
        assert_eq!(logger.listed().len(), count);
    }
}

#[test]
fn a_binary_log_that_is_begun_again_stays_listed_whether_it_grew_or_was_filled_in() {
    for padding in [0, 1 << 16] {
        let mut logger = Logger::new();
        for (range, count) in [(0..500, 1), (0..900, 1), (0..1300, 1), (2000..2010, 2)] {
            let mut bytes = samples(range);
            bytes.resize(bytes.len().max(padding), 0);
            logger.write("a.dat", bytes);
            logger.rest();
            assert_eq!(logger.listed().len(), count, "{padding}");
        }
    }
}

#[test]
fn the_settings_declare_what_a_name_is_whatever_the_gateway_sees() {
    for way in WAYS {
        let mut logger = Logger::with(|options| {
            options.policy.logs = vec!["daily/*.CSV".parse().unwrap()];
            options.policy.overwritten = vec!["*.csv".parse().unwrap()];
        });
        fs::create_dir_all(logger.path("daily/more")).unwrap();
        logger.log("daily/a.csv", &["1\n"]);
        logger.log("daily/more/a.csv", &["1\n", "2\n"]);
        logger.supersede(way, "daily/a.csv", "2\n");
        logger.supersede(way, "daily/more/a.csv", "3,no ending");
        logger.assert_lists(&[
            ("daily/a.csv~", "1\n"),
            ("daily/a.csv", "2\n"),
            ("daily/more/a.csv", "3,no ending"),
        ]);
    }
    for wrong in ["", "/var/lib/logger/*.csv", "daily/", "{a", "[a"] {
        assert!(wrong.parse::<blindmesh_node::Pattern>().is_err(), "{wrong}");
    }
}

#[test]
fn a_gateway_that_has_lost_its_cursors_says_that_it_does_not_know_of_the_files_that_it_first_finds() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["1\n"]);
    logger.log("b.csv", &["2\n"]);
    assert_eq!([logger.word_of("a.csv"), logger.word_of("b.csv")], [Displaces::Unknown, Displaces::Log]);
    fs::remove_file(logger.dir.path().join("state/cursors")).unwrap();
    logger.restart();
    logger.log("b.csv", &["3\n"]);
    logger.assert_lists(&[("a.csv", "1\n"), ("b.csv", "2\n3\n")]);
}

#[test]
fn a_log_that_comes_back_empty_with_its_folder_stays_listed() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["1,1\n", "2,1\n"]);
    let away = logger.dir.path().join("away");
    fs::rename(logger.path(""), &away).unwrap();
    logger.alert();
    fs::write(away.join("a.csv"), "").unwrap();
    fs::rename(away, logger.path("")).unwrap();
    logger.log("a.csv", &["", "3,1\n", ""]);
    logger.assert_lists(&[("a.csv~", "1,1\n2,1\n"), ("a.csv", "3,1\n")]);
}

#[test]
fn a_command_that_gathers_for_a_stopped_gateway_leaves_each_verdict_to_the_watcher_and_its_settings() {
    let mut logger = Logger::with(|options| options.policy.logs = vec!["*".parse().unwrap()]);
    logger.log("a.csv", &["1\n"]);
    logger.write("a.csv", "2\n");
    logger.tracker = open(&logger.dir, &Options::new(logger.options.folders.clone()), logger.outbox);
    logger.tracker.stand_in();
    logger.tracker.look(logger.now);
    logger.settle(Vec::new());
    logger.restart();
    logger.rest();
    logger.assert_lists(&[("a.csv~", "1\n"), ("a.csv", "2\n")]);
}

#[test]
fn a_log_whose_last_lines_come_again_and_again_is_not_found_in_the_next_by_them() {
    let epochs = |seconds: std::ops::Range<u32>| {
        String::from_iter(
            seconds.map(|at| format!("$GPGGA,{at:06},5034.3\n$GPGSA,A,3,04,05,09\n$GPVTG,054.7,T,034.4,M\n")),
        )
    };
    for way in WAYS {
        let mut logger = Logger::new();
        logger.log("gps.nmea", &[&epochs(0..5), &epochs(5..9)]);
        logger.supersede(way, "gps.nmea", epochs(9..12));
        logger.assert_lists(&[("gps.nmea~", &epochs(0..9)), ("gps.nmea", &epochs(9..12))]);
    }
}

#[test]
fn a_table_that_is_written_whole_with_a_count_at_its_top_and_totals_at_its_foot_is_a_new_version() {
    let mut logger = Logger::new();
    for count in 400..403 {
        let table = format!("{count} rows\n{}{count} in all\n", readings(0..count));
        logger.replace("a.csv", &table);
        logger.rest();
        logger.assert_lists(&[("a.csv", &table)]);
    }
}

#[test]
fn a_short_log_that_is_written_in_one_go_stays_listed_though_it_never_grew() {
    let kinds: [fn(u64) -> String; 3] = [
        |turn| format!("time,level\n{}", readings(turn * 2..turn * 2 + 2)),
        |turn| format!("USGS\t2027-01-0{turn} 06:00\t1.5\nUSGS\t2027-01-0{turn} 18:00\t1.5\n"),
        |turn| format!("0{turn}:00,1.5\n0{turn}:30,1.5\n"),
    ];
    for (way, text) in WAYS.into_iter().flat_map(|way| kinds.map(|it| (way, it))) {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&text(1)]);
        logger.supersede(way, "a.csv", text(2));
        logger.supersede(way, "a.csv", text(3));
        logger.assert_lists(&[("a.csv~", &text(1)), ("a.csv~", &text(2)), ("a.csv", &text(3))]);
    }
}

#[test]
fn rows_with_no_times_are_overwritten_only_once_the_gateway_has_seen_that_done() {
    let (mut logger, table) = (Logger::new(), |turn| format!("1,2{turn}.5\n2,3{turn}.5\n"));
    logger.log("a.csv", &[&table(0)]);
    for (turn, way) in (1..).zip([Way::WhileOff, Way::InPlace, Way::WhileOff]) {
        logger.supersede(way, "a.csv", table(turn));
        logger.assert_lists(&[("a.csv~", &table(0)), ("a.csv", &table(turn))]);
    }
}

#[test]
fn a_log_that_is_trimmed_to_its_last_rows_stays_listed() {
    for (way, first) in WAYS.into_iter().flat_map(|way| [(way, 200), (way, 598)]) {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
        logger.supersede(way, "a.csv", readings(first..602));
        assert_eq!(logger.word_of("a.csv"), Displaces::Unknown);
        // That it soon grows to its old length makes no window of it.
        logger.log("a.csv", &[&readings(602..1300), "", ""]);
        let kept = if matches!(way, Way::ByRenaming | Way::DeletedAtALook) { first } else { 600 };
        let expected = [("a.csv".into(), readings(first..1300)), ("a.csv~".into(), readings(0..kept))];
        assert!(BTreeMap::from_iter(logger.listed()) == expected.into());
    }
}

#[test]
fn a_day_of_rows_with_no_dates_stays_listed_though_the_next_begins_and_ends_alike() {
    let day = |rain: u32, time: fn(u32) -> String| {
        let row = |at| format!("{},{}.0,12.6,OK\n", time(at), if at == 50 { rain } else { 0 });
        String::from_iter((0..144).map(row))
    };
    let [of_day, count]: [fn(u32) -> String; 2] =
        [|at| format!("{:02}:{}0:00", at / 6, at % 6), |at| at.to_string()];
    for (way, time) in WAYS.map(|way| (way, of_day)).into_iter().chain([(Way::WhileOff, count)]) {
        for seen in [0, 1000] {
            let (mut logger, old, new) = (Logger::new(), day(1, time), day(2, time));
            logger.log("a.csv", &[&old[..seen], &old[seen..]]);
            logger.supersede(way, "a.csv", &new);
            logger.assert_lists(&[("a.csv~", &old), ("a.csv", &new)]);
        }
    }
}

#[test]
fn a_copy_with_more_separators_or_another_column_is_a_new_version_only_of_a_file_that_never_grew() {
    let all = readings(0..600);
    let nexts = [all.replace(',', ",\t\"").replace('\n', "\"\n"), all.replace('\n', ",OK\n")];
    for (way, next) in WAYS.into_iter().flat_map(|way| nexts.iter().map(move |it| (way, it))) {
        assert_is_a_version_unless_it_grew(way, next);
    }
}

#[test]
fn a_window_is_a_new_version_though_it_has_its_newest_row_first_or_keeps_only_two() {
    let backwards = |minutes| String::from_iter(readings(minutes).split_inclusive('\n').rev());
    for (old, new) in [(backwards(0..300), backwards(6..305)), (readings(0..6), readings(4..10))] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&old]);
        logger.supersede(Way::ByRenaming, "a.csv", &new);
        logger.assert_lists(&[("a.csv", &new)]);
    }
}

#[test]
fn a_window_that_takes_many_looks_to_write_is_listed_once_if_it_is_declared() {
    let mut logger = Logger::with(|it| it.policy.overwritten = vec!["a.csv".parse().unwrap()]);
    for first in [0, 50, 100] {
        logger.write("a.csv", "");
        (0..6).for_each(|at| logger.log("a.csv", &[&readings(first + at * 100..first + at * 100 + 100)]));
        logger.rest();
        logger.assert_lists(&[("a.csv", &readings(first..first + 600))]);
    }
}

#[test]
fn a_daily_table_stays_listed_whatever_its_header_and_its_footer() {
    let wide = String::from_iter((0..500).map(|it| format!("band_{it},"))) + "\n";
    for (header, lead, footer) in [
        ("Serial_number:\n2054321\nDate,LEVEL\n", "", ""),
        ("# Provisional\n# A weir\nsite,time,level\n", "WEIR7,", ""),
        (&wide, "", ""),
        ("Время;Уровень 1\n", "", ""),
        ("time,level\n", "", "288 records\n"),
        ("site,time,level\n", "WEIR7,", "End of data\nNo faults\n"),
    ] {
        let day = |day: u32| {
            let rows = String::from_iter(
                (0..288).map(|row| format!("{lead}2026-05-0{day} {:02}:{:02},1.5\n", row / 12, row % 12 * 5)),
            );
            format!("{header}{rows}{footer}")
        };
        let mut logger = Logger::new();
        logger.log("a.csv", &[&day(1)]);
        logger.supersede(Way::ByRenaming, "a.csv", day(2));
        logger.assert_lists(&[("a.csv~", &day(1)), ("a.csv", &day(2))]);
    }
}

#[test]
fn a_log_that_ends_in_a_torn_row_shares_no_row_with_the_next() {
    let month = |month: u32| String::from_iter((1..29).map(|day| format!("2026-0{month}-{day:02},1.5\n")));
    let (mut logger, torn) = (Logger::new(), month(1) + "2026");
    logger.log("a.csv", &[&torn]);
    logger.now += HOUR * 2;
    logger.rest();
    logger.restart();
    logger.supersede(Way::InPlace, "a.csv", month(2));
    logger.assert_lists(&[("a.csv~", &torn), ("a.csv", &month(2))]);
}

#[test]
fn a_log_that_grows_and_is_trimmed_between_two_looks_has_each_row_listed_once() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..1000)]);
    logger.append("a.csv", &readings(1000..1700));
    logger.supersede(Way::ByRenaming, "a.csv", readings(900..1700));
    logger.assert_lists(&[("a.csv", &readings(900..1700)), ("a.csv~", &readings(0..900))]);
}

#[test]
fn a_folder_that_is_declared_declares_its_files() {
    let mut logger = Logger::with(|it| it.policy.logs = vec!["daily".parse().unwrap()]);
    fs::create_dir(logger.path("daily")).unwrap();
    logger.log("daily/rain.csv", &["2027-01-01,1.5\n"]);
    logger.supersede(Way::InPlace, "daily/rain.csv", "2027-01-02,2.5\n");
    assert_eq!(logger.listed().len(), 2);
}

#[test]
fn a_log_that_is_written_again_across_a_restart_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("a.csv", &["time,level\n", &readings(0..100), &readings(100..200)]);
    let mut file = File::create(logger.path("a.csv")).unwrap();
    file.write_all(b"time,level\n").unwrap();
    logger.rest();
    logger.restart();
    file.write_all(readings(0..210).as_bytes()).unwrap();
    logger.rest();
    logger.assert_lists(&[("a.csv", &format!("time,level\n{}", readings(0..210)))]);
}

#[test]
fn a_log_that_is_saved_again_with_other_separators_is_a_new_version_only_if_it_has_every_row() {
    let all = readings(0..600);
    let forms: [fn(&str) -> String; 3] = [
        |rows| rows.replace('\n', "\r\n"),
        |rows| rows.replace(',', ";"),
        |rows| format!("\u{feff}{}", rows.replace(',', "\t\"").replace('\n', "\"\n")),
    ];
    for (way, form) in WAYS.into_iter().flat_map(|way| forms.map(|it| (way, it))) {
        for at_first in [300, 600] {
            let mut logger = Logger::new();
            let parts = [readings(0..at_first), readings(at_first..600)];
            parts.iter().filter(|it| !it.is_empty()).for_each(|it| logger.log("a.csv", &[it]));
            logger.supersede(way, "a.csv", form(&all));
            logger.assert_lists(&[("a.csv", &form(&all))]);
        }
        for (next, count) in [(form(&readings(0..601)), 1), (form(&all.replace(&readings(70..71), "")), 2)] {
            let mut logger = Logger::new();
            logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
            logger.supersede(way, "a.csv", &next);
            assert!(logger.listed().len() == count && logger.read("a.csv") == next);
            logger.supersede(way, "a.csv", readings(900..901));
            assert_eq!(logger.listed().len(), count + 1);
        }
    }
}

#[test]
fn a_short_table_of_numbered_rows_stays_listed_unless_the_next_has_its_numbers() {
    type Row = fn(u32, u32) -> String;
    let rows: [(Row, usize); 3] = [
        (|day, hour| format!("101,2027,{day},{hour:02}00,7\n"), 3),
        (|day, hour| format!("{},7\n", day * 24 + hour), 3),
        (|turn, channel| format!("{channel},{turn}\n"), 1),
    ];
    for (row, count) in rows {
        let mut logger = Logger::new();
        logger.round();
        (4..7).for_each(|day| {
            logger.supersede(Way::InPlace, "a.csv", String::from_iter((0..24).map(|it| row(day, it))))
        });
        assert_eq!(logger.listed().len(), count);
    }
}
