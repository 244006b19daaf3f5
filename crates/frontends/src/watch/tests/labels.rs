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

impl Way {
    /// A folder may be put back while the gateway is off.
    fn word_on_a_log(self) -> Displaces {
        if matches!(self, Self::WhileOff | Self::RenamedWhileOff) {
            Displaces::Unknown
        } else {
            Displaces::Log
        }
    }
}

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
fn a_log_that_is_begun_again_stays_listed() {
    let header = "# station 7\ntime,level\nUTC,m\n";
    let grown = [header.to_owned() + &readings(0..1), readings(1..3)];
    // Its last lines are the header, which the next file has too.
    let rebooted = [header.to_owned() + &readings(0..3), header.to_owned()];
    for way in WAYS {
        for old in [&grown[..], &rebooted] {
            let mut logger = Logger::new();
            old.iter().for_each(|text| logger.log("a.csv", &[text]));
            let new = header.to_owned() + &readings(600..1200);
            logger.supersede(way, "a.csv", &new);
            logger.assert_lists(&[("a.csv~", &old.concat()), ("a.csv", &new)]);
            assert_eq!(logger.word_of("a.csv"), way.word_on_a_log());
        }
    }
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
            for text in &texts[1..] {
                logger.supersede(way, name, text);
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
    assert!(logger.warns_of_a_fold("a.csv"));

    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
    logger.supersede(way, "a.csv", next);
    logger.assert_lists(&[("a.csv~", &all), ("a.csv", next)]);
}

#[test]
fn a_window_that_is_seen_half_written_leaves_the_last_one_listed() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..600)]);
    logger.write("a.csv", readings(1..300));
    logger.round();
    logger.log("a.csv", &[&readings(300..601)]);
    logger.assert_lists(&[("a.csv~", &readings(0..600)), ("a.csv", &readings(1..601))]);
}

#[test]
fn a_log_that_is_cut_back_stays_listed() {
    for way in WAYS {
        for next in [readings(0..300), readings(0..1), readings(0..599) + &readings(700..800)] {
            let mut logger = Logger::new();
            logger.log("a.csv", &[&readings(0..300), &readings(300..600)]);
            logger.supersede(way, "a.csv", &next);
            logger.assert_lists(&[("a.csv~", &readings(0..600)), ("a.csv", &next)]);
            assert_eq!(logger.word_of("a.csv"), way.word_on_a_log());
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
fn a_file_that_was_moved_out_or_deleted_was_not_overwritten() {
    let moved: fn(&mut Logger) = |logger| logger.rename("a.txt", "../away");
    let deleted = |logger: &mut Logger| {
        logger.remove("a.txt");
        logger.rest();
    };
    for act in [moved, deleted] {
        let mut logger = Logger::new();
        logger.log("a.txt", &["1\n"]);
        act(&mut logger);
        logger.write("a.txt", "2\n");
        logger.rest();
        logger.assert_lists(&[("a.txt~", "1\n"), ("a.txt", "2\n")]);
    }
}

#[test]
fn a_binary_log_that_is_begun_again_stays_listed_if_it_grew_and_is_folded_if_it_was_filled_in() {
    for padding in [0, 1 << 16] {
        let mut logger = Logger::new();
        for (range, count) in
            [(0..500, 1), (0..900, 1), (0..1300, 1), (2000..2010, if padding == 0 { 2 } else { 1 })]
        {
            let mut bytes = samples(range);
            bytes.resize(bytes.len().max(padding), 0);
            logger.write("a.dat", bytes);
            logger.rest();
            assert_eq!(logger.listed().len(), count, "{padding}");
        }
        assert_eq!(logger.warns_of_a_fold("a.dat"), padding > 0);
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
fn a_day_of_rows_with_no_dates_stays_listed_though_the_next_begins_and_ends_alike() {
    let day = |rain: u32, time: fn(u32) -> String| {
        let row = |at| format!("{},{}.0,12.6,OK\n", time(at), if at == 50 { rain } else { 0 });
        String::from_iter((0..144).map(row))
    };
    let [of_day, count]: [fn(u32) -> String; 2] =
        [|at| format!("{:02}:{}0:00", at / 6, at % 6), |at| at.to_string()];
    for (way, time) in WAYS.map(|way| (way, of_day)).into_iter().chain([(Way::WhileOff, count)]) {
        let (mut logger, old, new) = (Logger::new(), day(1, time), day(2, time));
        logger.log("a.csv", &[&old[..1000], &old[1000..]]);
        logger.supersede(way, "a.csv", &new);
        logger.assert_lists(&[("a.csv~", &old), ("a.csv", &new)]);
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
fn a_log_that_ends_in_a_torn_row_shares_no_row_with_the_next() {
    let month = |month: u32| String::from_iter((1..29).map(|day| format!("2026-0{month}-{day:02},1.5\n")));
    let (mut logger, torn) = (Logger::new(), month(1) + "2026");
    logger.log("a.csv", &[&torn[..15], &torn[15..]]);
    logger.now += HOUR * 2;
    logger.rest();
    logger.restart();
    logger.supersede(Way::InPlace, "a.csv", month(2));
    logger.assert_lists(&[("a.csv~", &torn), ("a.csv", &month(2))]);
}

#[test]
fn a_log_that_grows_and_is_trimmed_between_two_looks_loses_no_row() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..1000)]);
    logger.append("a.csv", &readings(1000..1700));
    logger.supersede(Way::ByRenaming, "a.csv", readings(900..1700));
    logger.assert_lists(&[("a.csv~", &readings(0..1700)), ("a.csv", &readings(900..1700))]);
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
fn a_table_that_never_grew_stays_listed_whether_or_not_it_is_declared_a_log() {
    for (way, is_declared) in WAYS.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        let mut logger =
            Logger::with(|it| it.policy.logs.extend(is_declared.then(|| "a.csv".parse().unwrap())));
        let (first, next) = (readings(0..600), readings(600..1200));
        logger.log("a.csv", &[&first]);
        logger.supersede(way, "a.csv", &next);
        logger.assert_lists(&[("a.csv~", &first), ("a.csv", &next)]);
        assert!(!logger.warns_of_a_fold("a.csv"));
    }
}

#[test]
fn a_declared_log_that_is_written_again_with_equal_bytes_is_another_day() {
    let (mut logger, day) =
        (Logger::with(|it| it.policy.logs = vec!["*".parse().unwrap()]), "9:00,0\n10:00,0\n");
    for hours in 1..4 {
        logger.write_at("a.csv", day, UNIX_EPOCH + HOUR * hours);
        logger.rest();
        logger.restart();
        logger.rest();
    }
    logger.assert_lists(&[("a.csv~", day), ("a.csv~", day), ("a.csv", day)]);
}

#[test]
fn the_unended_row_of_a_table_is_saved_before_that_is_folded() {
    let (mut logger, first, next) = (Logger::new(), readings(0..9), readings(2..11));
    logger.log("a.csv", &[first.trim_end()]);
    logger.supersede(Way::InPlace, "a.csv", &next);
    logger.assert_lists(&[("a.csv", &next)]);
    assert!(logger.saved.iter().any(|it| logger.bytes_up_to(it) == first.trim_end().as_bytes()));
}

/// How many files are listed once each of these has overwritten the last, so many hours later.
fn count_listed(texts: impl IntoIterator<Item = String>, hours: u32) -> usize {
    let mut logger = Logger::new();
    for (text, turn) in texts.into_iter().zip(1..) {
        logger.write_at("a.csv", &text, UNIX_EPOCH + HOUR * hours * turn + Duration::from_secs(turn.into()));
        logger.rest();
        logger.restart();
        logger.rest();
    }
    logger.listed().len()
}

fn table(count: u32, row: impl Fn(u32) -> String) -> String {
    String::from_iter((0..count).map(|at| row(at) + "\n"))
}

#[test]
fn a_daily_table_stays_listed_whatever_its_rows_look_like() {
    let forms: [fn(u32) -> String; 8] = [
        |day| table(24, |hour| format!("101,2027,{day},{hour:02}00,1.5")),
        |day| table(24, |hour| format!("2027-01-0{day},{hour},1.5")),
        |day| table(24, |hour| format!("{hour},2027-01-0{day} {hour:02}:00,1.5")),
        |day| table(24, |hour| format!("{hour:02}:00,{}", if hour == 3 { day } else { 0 })),
        |day| table(200, |at| format!("{},1.5", day * 200 + at)),
        |day| "# Weir\nsite,time\n".to_owned() + &table(9, |at| format!("WEIR,2027-01-0{day} 0{at}:00")),
        |day| {
            format!(
                "Serial:\n2054321\n{}288 records\n",
                readings(288 * u64::from(day)..288 * u64::from(day + 1))
            )
        },
        // Midnight is in both days.
        |day| readings(24 * u64::from(day)..24 * u64::from(day) + 25),
    ];
    for form in forms {
        assert_eq!(count_listed((1..=3).map(form), 0), 3, "{}", form(1));
    }
}

#[test]
fn present_values_and_windows_are_versions_unless_they_stood_for_hours() {
    let forms: [fn(u32) -> String; 4] = [
        |turn| format!("time,level\n{}", readings(turn.into()..u64::from(turn) + 1)),
        |turn| table(32, |channel| format!("{channel},1.{turn},{turn}")),
        |turn| table(4, |sensor| format!("2027-01-0{turn} 12:00,sensor-{sensor},1.{turn}")),
        |turn| readings(u64::from(turn) * 10..u64::from(turn) * 10 + 100),
    ];
    for form in forms {
        assert_eq!([0, 24].map(|hours| count_listed((1..=3).map(form), hours)), [1, 3], "{}", form(1));
    }
}

#[test]
fn a_word_a_few_settings_and_a_table_that_only_gains_rows_are_versions_however_long_they_stood() {
    let forms: [fn(u32) -> String; 4] = [
        |turn| format!("{turn}\n"),
        |turn| format!("Last sync: 12:0{turn}\nLast boot: 11:0{turn}\n"),
        |turn| table(12, |at| format!("value_{at}={turn}")),
        |turn| format!("{turn}00 rows\n{}{turn}00 in all\n", readings(0..u64::from(turn) * 100)),
    ];
    for form in forms {
        assert_eq!(count_listed((1..=3).map(form), 24), 1, "{}", form(1));
    }
}

#[test]
fn a_document_that_grows_before_its_closing_lines_is_listed_once_and_stays_when_it_is_begun_again() {
    for is_declared in [false, true] {
        let mut logger = Logger::with(|it| it.policy.logs.extend(is_declared.then(|| "*".parse().unwrap())));
        let track = |points: std::ops::Range<u32>| {
            format!("<gpx>\n{}</gpx>\n", String::from_iter(points.map(|it| format!("<pt>{it}</pt>\n"))))
        };
        for points in [0..10, 0..20, 0..30, 30..40] {
            logger.write("a.gpx", track(points));
            logger.rest();
        }
        logger.assert_lists(&[("a.gpx~", &track(0..30)), ("a.gpx", &track(30..40))]);
    }
}
