//! A live SQLite database, whose logger is another process.

use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Command, Stdio};

use super::*;

/// Runs each line as SQL, and prints what it gives. It never waits for a lock.
const SHELL: &str = "import sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=0, isolation_level=None)
for line in sys.stdin:
    print([row for statement in line.split(';') for row in db.execute(statement)], flush=True)";

/// The sum of the levels is zero after each commit.
const SCHEMA: &str = "create table r(t, level, note); create index by_level on r(level); \
    with recursive n(t) as (select 1 union all select t + 1 from n where t < 2000) \
    insert into r select t, 0, hex(randomblob(40)) from n";
const COMMIT: &str = "begin; update r set level = level + 1 where rowid = 1 + (select count(*) from r) % 2000; \
    insert into r values (0, -1, hex(randomblob(400))); commit";

struct Sqlite(Child, BufReader<ChildStdout>);

impl Sqlite {
    fn open(path: PathBuf) -> Self {
        let mut command = Command::new("python3");
        command.args(["-c", SHELL]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    fn run(&mut self, sql: &str) -> String {
        writeln!(self.0.stdin.as_ref().unwrap(), "{sql}").unwrap();
        let mut answer = String::new();
        assert!(self.1.read_line(&mut answer).unwrap() > 0, "SQLite failed at {sql}");
        answer.trim().to_owned()
    }
}

impl Drop for Sqlite {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

impl Logger {
    fn database(&self, mode: &str) -> Sqlite {
        let mut sqlite = Sqlite::open(self.path("a.db"));
        sqlite.run(&format!("pragma synchronous=off; {mode}; {SCHEMA}"));
        sqlite
    }

    /// How many commits this copy has, once it is seen to be sound.
    fn commits_in(&self, bytes: &[u8]) -> usize {
        let path = self.dir.path().join("copy.db");
        fs::write(&path, bytes).unwrap();
        let answer =
            Sqlite::open(path).run("pragma integrity_check; select sum(level), count(*) - 2000 from r");
        let count = answer.strip_prefix("[('ok',), (0, ").and_then(|it| it.strip_suffix(")]"));
        count.unwrap_or_else(|| panic!("{answer}")).parse().unwrap()
    }

    fn commits(&self, name: &str) -> usize {
        self.commits_in(&self.read_bytes(name))
    }
}

const MODES: [&str; 8] = [
    "pragma journal_mode=wal; pragma wal_autocheckpoint=40",
    "pragma page_size=512; pragma locking_mode=exclusive; pragma journal_mode=wal",
    "pragma journal_mode=delete",
    "pragma journal_mode=truncate",
    "pragma journal_mode=persist",
    "pragma locking_mode=exclusive",
    "pragma journal_mode=memory",
    "pragma journal_mode=off",
];

#[test]
fn a_declared_database_that_is_moved_out_while_the_gateway_is_off_stays_listed_beside_a_busier_one() {
    let mut logger = Logger::with(|it| it.policy.logs = vec!["*".parse().unwrap()]);
    drop(logger.database("pragma journal_mode=delete"));
    logger.rest();
    logger.rename("a.db", "../away.db");
    logger.database("pragma journal_mode=delete").run(COMMIT);
    logger.restart();
    logger.rest();
    assert_eq!(Vec::from_iter(logger.listed().into_iter().map(|it| it.0)), ["a.db~", "a.db"]);
}

#[test]
fn a_database_is_overwritten_for_sure_only_by_one_that_has_all_its_rows() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database("pragma journal_mode=delete");
    let fresh = fs::read(logger.path("a.db")).unwrap();
    logger.rest();
    sqlite.run("insert into r values (0, 0, 'more')");
    drop(sqlite);
    logger.rest();
    assert!(matches!(logger.last_under("a.db").1.warrant, Some(Warrant::Over(it)) if it.is_sure));
    logger.write("a.db", fresh);
    logger.rest();
    assert_eq!(logger.listed().len(), 2);
}

#[test]
fn a_database_reads_as_its_last_commit_in_every_mode_and_no_side_file_is_saved() {
    for mode in MODES {
        let mut logger = Logger::new();
        let mut sqlite = logger.database(mode);
        for commits in 1..=3 {
            sqlite.run(COMMIT);
            logger.log("a.csv", &["1\n", "2\n"]);
            assert_eq!(logger.commits("a.db"), commits, "{mode}");
            if commits == 2 {
                logger.restart();
            }
        }
        // So small a cache has pages written long before their commit.
        sqlite.run("pragma cache_size=2; begin; update r set level = level + 7");
        logger.rest();
        assert_eq!(logger.commits("a.db"), 3, "{mode}");
        sqlite.run("update r set level = level - 7; commit");
        sqlite.run(COMMIT);
        drop(sqlite);
        logger.rest();
        assert_eq!(logger.commits("a.db"), 4, "{mode}");
        assert_eq!(Vec::from_iter(logger.listed().into_iter().map(|(name, _)| name)), ["a.csv", "a.db"]);
    }
}

#[test]
fn every_snapshot_of_a_database_that_is_written_meanwhile_is_sound_and_no_write_fails() {
    for mode in
        [MODES[0], "pragma journal_mode=wal; pragma wal_autocheckpoint=1", MODES[2], MODES[5], MODES[7]]
    {
        let mut logger = Logger::new();
        let mut sqlite = logger.database(mode);
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                for turn in 0..400 {
                    sqlite.run(COMMIT);
                    std::thread::sleep(Duration::from_micros(turn % 20 * 300));
                }
            });
            while !writing.is_finished() {
                logger.now += HOUR / 10;
                logger.alert();
            }
        });
        logger.rest();
        let versions = logger.saved.iter().step_by(logger.saved.len().div_ceil(25));
        let commits = Vec::from_iter(versions.map(|it| logger.commits_in(&logger.bytes_up_to(it))));
        assert!(commits.is_sorted() && logger.commits("a.db") == 400, "{mode}: {commits:?}");
    }
}

#[test]
fn a_commit_that_a_dead_logger_left_half_done_is_not_saved_and_is_an_alert() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[2]);
    logger.rest();
    sqlite.run("pragma cache_size=2; begin; update r set level = level + 7");
    sqlite.0.kill().unwrap();
    drop(sqlite);
    logger.rest();
    logger.now += HOUR;
    assert!(logger.alert().contains("a.db: the database has been locked, or in the midst of a commit"));
    assert_eq!((logger.saved.len(), logger.commits("a.db")), (1, 0));
}

#[test]
fn a_busy_database_is_sent_only_as_often_as_the_allowance_lasts() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[0]);
    let mut commit = |_| {
        sqlite.run(COMMIT);
        logger.round()
    };
    let sent: usize = (0..200).map(&mut commit).sum();
    assert!((16 << 20..17 << 20).contains(&sent), "{sent}");
    logger.now += HOUR;
    logger.round();
    assert_eq!(logger.commits("a.db"), 200);
}

#[test]
fn a_sync_gives_a_database_one_snapshot_beyond_its_allowance() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[0]);
    let mut commit = |logger: &mut Logger| {
        sqlite.run(COMMIT);
        logger.round()
    };
    (0..200).for_each(|_| _ = commit(&mut logger));
    assert!(logger.commits("a.db") < 200);
    logger.tracker.note_asked(logger.now);
    commit(&mut logger);
    assert_eq!(logger.commits("a.db"), 201);
    commit(&mut logger);
    assert_eq!(logger.commits("a.db"), 201);
}

#[test]
fn a_database_that_is_closed_and_moved_or_deleted_stays_listed_once_beside_the_next() {
    for to in [Some("old.db"), Some("../away.db"), None] {
        let mut logger = Logger::with(|options| options.delete = to.is_none());
        let mut sqlite = logger.database(MODES[0]);
        logger.rest();
        sqlite.run(COMMIT);
        drop(sqlite);
        match to {
            Some(to) => logger.rename("a.db", to),
            None => logger.pause_until_deleted("a.db"),
        }
        drop(logger.database(MODES[0]));
        logger.rest();
        let mut names = Vec::from_iter(logger.listed().into_iter().map(|(name, _)| name));
        names.sort();
        assert_eq!(
            names,
            if to == Some("old.db") { ["a.db", "old.db"] } else { ["a.db", "a.db~"] },
            "{to:?}"
        );
        let newest = logger.last_under("a.db").1.file;
        let old = logger.saved.iter().rfind(|it| it.1.file != newest).unwrap();
        assert_eq!([logger.commits_in(&logger.bytes_up_to(old)), logger.commits("a.db")], [1, 0], "{to:?}");
    }
}

#[test]
fn a_write_ahead_log_that_was_saved_as_a_file_is_emptied_once_its_database_is_saved() {
    let mut logger = Logger::new();
    logger.log("a.db-wal", &["as an earlier build saved it", ""]);
    logger.remove("a.db-wal");
    let _sqlite = logger.database(MODES[0]);
    logger.rest();
    assert_eq!((logger.read("a.db-wal").as_str(), logger.word_of("a.db-wal")), ("", Displaces::Version));
    assert_eq!(logger.saved.iter().filter(|it| it.0 == "a.db-wal").count(), 2);
}

#[test]
fn a_database_that_is_copied_in_is_saved_only_once_all_of_it_is_there() {
    let mut logger = Logger::new();
    drop(logger.database(MODES[2]));
    let bytes = fs::read(logger.path("a.db")).unwrap();
    for len in [50, 8192, bytes.len()] {
        logger.write("copy.db", &bytes[..len]);
        logger.rest();
    }
    assert_eq!((logger.saved.len(), logger.commits("copy.db")), (2, 0));
}

#[test]
fn a_live_database_that_is_moved_out_does_not_go_back_to_before_its_write_ahead_log() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[0]);
    sqlite.run("pragma wal_checkpoint(truncate)");
    File::open(logger.path("a.db")).unwrap().set_modified(SystemTime::now() - HOUR).unwrap();
    sqlite.run(COMMIT);
    logger.rest();
    ["a.db", "a.db-wal", "a.db-shm"].iter().for_each(|name| logger.rename(name, &format!("../{name}")));
    logger.rest();
    assert_eq!((logger.saved.len(), logger.commits("a.db")), (1, 1));
}

#[test]
fn a_database_that_is_begun_again_between_two_looks_stays_listed_if_it_is_declared_and_a_later_copy_replaces_it()
 {
    for mode in [MODES[0], MODES[2]] {
        let mut logger = Logger::with(|it| it.policy.logs = vec!["*.db".parse().unwrap()]);
        logger.database(mode).run("update r set t = 1; update r set t = 2");
        logger.rest();
        logger.remove("a.db");
        drop(logger.database(mode));
        logger.rest();
        assert_eq!(logger.listed().len(), 2, "{mode}");
    }
    let mut logger = Logger::new();
    drop(logger.database(MODES[2]));
    logger.rest();
    fs::copy(logger.path("a.db"), logger.path("next.tmp")).unwrap();
    Sqlite::open(logger.path("next.tmp")).run(COMMIT);
    logger.rename("next.tmp", "a.db");
    logger.rest();
    assert_eq!((logger.listed().len(), logger.commits("a.db")), (1, 1));
}

#[test]
fn a_database_that_is_moved_out_is_drained_though_looks_find_the_next_in_its_first_commits() {
    let mut logger = Logger::new();
    let mut old = logger.database(MODES[2]);
    logger.rest();
    old.run(COMMIT);
    drop(old);
    logger.rename("a.db", "../old.db");
    let mut new = Sqlite::open(logger.path("a.db"));
    new.run(&format!("pragma cache_size=2; begin; {SCHEMA}"));
    logger.rest();
    new.run("commit; begin; update r set t = t + 1");
    logger.rest();
    assert_eq!(logger.saved.len(), 1);
    new.run("commit");
    logger.rest();
    let mut names = Vec::from_iter(logger.listed().into_iter().map(|(name, _)| name));
    names.sort();
    assert_eq!(names, ["a.db", "a.db~"]);
    let aside = logger.saved.iter().rfind(|it| it.0.contains('~')).unwrap();
    assert_eq!([logger.commits_in(&logger.bytes_up_to(aside)), logger.commits("a.db")], [1, 0]);
}

impl Sqlite {
    fn die(mut self) {
        self.0.kill().unwrap();
    }
}

impl Logger {
    fn shell(&self, line: &str) {
        assert!(Command::new("sh").args(["-c", line]).current_dir(self.path("")).status().unwrap().success());
    }
}

const WAYS_OUT: [&str; 4] = ["mv a.db* ..", "mv a.db ..", "cp a.db* .. && rm a.db*", "mv a.db b.db"];

#[test]
fn a_database_that_is_moved_in_the_midst_of_a_commit_stays_as_its_last_snapshot() {
    for (way, looks) in WAYS_OUT.into_iter().flat_map(|way| [(way, 0), (way, 2)]) {
        let mut logger = Logger::new();
        let mut sqlite = logger.database(MODES[2]);
        logger.rest();
        sqlite.run("pragma cache_size=2; begin; update r set level = level + 7");
        sqlite.die();
        (0..looks).for_each(|_| _ = logger.round());
        logger.shell(way);
        logger.rest();
        assert_eq!(logger.commits_in(&logger.bytes_up_to(logger.saved.last().unwrap())), 0, "{way} {looks}");
    }
}

#[test]
fn a_database_that_is_moved_is_saved_with_the_commits_in_its_log_and_that_is_not_saved() {
    for way in WAYS_OUT {
        let mut logger = Logger::new();
        let mut sqlite = logger.database("pragma journal_mode=wal");
        sqlite.run("pragma wal_checkpoint(truncate)");
        sqlite.run(COMMIT);
        logger.rest();
        // The file system's clock must show the next commit.
        std::thread::sleep(Duration::from_millis(20));
        sqlite.run(COMMIT);
        sqlite.die();
        logger.shell(way);
        logger.rest();
        assert!(logger.saved.iter().all(|it| it.0.ends_with(".db")), "{way}");
        assert_eq!(logger.commits_in(&logger.bytes_up_to(logger.saved.last().unwrap())), 2, "{way}");
    }
}

#[test]
fn the_first_look_finds_a_commit_in_a_new_log_even_if_that_is_ignored_and_its_database_is_not_deleted() {
    let mut logger = Logger::with(|options| {
        (options.delete, options.policy.ignored) = (true, vec!["*-wal".parse().unwrap()]);
    });
    drop(logger.database("pragma journal_mode=wal"));
    logger.rest();
    let mut sqlite = Sqlite::open(logger.path("a.db"));
    sqlite.run(COMMIT);
    logger.round();
    assert_eq!(logger.commits("a.db"), 1);
    sqlite.die();
    logger.rest();
    logger.now += HOUR;
    assert!(
        logger.alert().contains("is not deleted while a.db-wal is there") && logger.path("a.db").exists()
    );
}

#[test]
fn a_database_whose_log_is_beside_another_of_its_names_is_an_alert_until_it_is_closed() {
    let mut logger = Logger::new();
    drop(logger.database("pragma journal_mode=wal"));
    logger.shell("ln a.db ../home.db");
    logger.rest();
    let mut sqlite = Sqlite::open(logger.path("../home.db"));
    sqlite.run(COMMIT);
    let alerts = Vec::from_iter((0..5).map(|_| logger.alert()));
    assert!(alerts[4].contains("a.db: the database is open under another path"), "{alerts:?}");
    drop(sqlite);
    logger.rest();
    assert_eq!(logger.commits("a.db"), 1);
}

#[test]
fn a_log_that_a_start_finds_without_its_database_is_an_alert_and_that_is_neither_set_back_nor_deleted() {
    for (is_saved, is_move_seen) in [(true, true), (true, false), (false, false)] {
        let mut logger = Logger::with(|options| options.delete = true);
        let mut sqlite = logger.database("pragma journal_mode=wal");
        sqlite.run("pragma wal_checkpoint(truncate)");
        File::open(logger.path("a.db")).unwrap().set_modified(SystemTime::now() - HOUR).unwrap();
        sqlite.run(COMMIT);
        sqlite.die();
        if is_saved {
            logger.rest();
        }
        logger.rename("a.db", "b.db");
        if is_move_seen {
            logger.rest();
        }
        logger.restart();
        for _ in 0..5 {
            assert!(logger.alert().contains("a.db-wal: its database has gone"));
            logger.now += HOUR;
        }
        assert_eq!((logger.commits("b.db"), logger.path("b.db").exists()), (is_saved.into(), true));
        logger.rename("a.db-wal", "b.db-wal");
        logger.rest();
        assert_eq!(logger.commits("b.db"), 1);
    }
}

#[test]
fn a_databases_rows_show_whether_a_later_file_is_the_same_database() {
    let day = |day: u32| {
        format!(
            "with recursive n(t) as (select 0 union all select t + 1 from n where t < {}) \
             insert into r select 'weir', {day}000 + t, zeroblob(t * 30) from n",
            300 + day
        )
    };
    for (mode, keys) in [("wal", ")"), ("delete", ")"), ("delete", ", primary key(site, t)) without rowid")] {
        let schema = format!(
            "pragma synchronous=off; pragma journal_mode={mode}; create table r(site, t, note{keys}; \
             create table queue(a); create table settings(a); insert into settings values (1), (2)"
        );
        let mut logger = Logger::with(|it| it.policy.logs = vec!["*.db".parse().unwrap()]);
        let mut change = |name: &str, sql: &str, count: usize| {
            Sqlite::open(logger.path(name)).run(sql);
            logger.shell("test ! -e next.tmp || (cp next.tmp a.db && rm next.tmp)");
            logger.restart();
            logger.rest();
            let warrant = logger.last_under("a.db").1.warrant;
            assert!(!matches!(warrant, Some(Warrant::Over(it)) if !it.is_sure), "{mode}: {sql}");
            assert_eq!(logger.listed().len(), count, "{mode}: {sql}");
        };
        change("a.db", &format!("{schema}; {}", day(1)), 1);
        change("a.db", &format!("{}; insert into queue select t from r, settings", day(2)), 1);
        change("a.db", "alter table queue rename to list; alter table r add column more; vacuum", 1);
        change("a.db", "update settings set a = a + 2; update settings set a = a - 2", 1);
        change("a.db", "delete from r where t = 1007", 2);
        change("next.tmp", &format!("{schema}; {}", day(3)), 3);
        change("next.tmp", &format!("{schema}; begin; {}; {}; commit", day(3), day(4)), 3);
    }
}

#[test]
fn a_table_that_is_filled_anew_stays_listed_unless_its_numbered_rows_are_of_one_moment() {
    for time in ["t * 300", "0"] {
        let mut logger = Logger::new();
        let mut sqlite = Sqlite::open(logger.path("a.db"));
        sqlite.run("pragma synchronous=off; create table r(id integer primary key, time, level)");
        for day in 1..=3 {
            sqlite.run(&format!(
                "begin; delete from r; \
                 with recursive n(t) as (select 1 union all select t + 1 from n where t < 288) insert into r \
                 select null, datetime({day} * 86400 + {time}, 'unixepoch'), t * t * {day} % 101 from n; commit"
            ));
            logger.rest();
        }
        assert_eq!(
            (logger.listed().len(), logger.warns_of_a_fold("a.db")),
            if time == "0" { (1, true) } else { (3, false) },
            "{time}"
        );
    }
}

#[test]
fn a_database_that_is_parted_from_its_journal_is_not_saved_torn_after_a_restart() {
    for (looks, then) in [(5, "rm a.db-journal"), (0, "true")] {
        let mut logger = Logger::new();
        let mut sqlite = logger.database(MODES[2]);
        logger.rest();
        sqlite.run("pragma cache_size=2; begin; update r set level = level + 7");
        sqlite.die();
        logger.shell("mv a.db b.db; cp a.db-journal ..");
        (0..looks).for_each(|_| _ = logger.round());
        logger.shell(then);
        logger.restart();
        (0..3).for_each(|_| _ = logger.alert());
        logger.now += HOUR;
        assert!(logger.alert().contains("parted from its `-journal`"));
        assert_eq!(logger.commits("b.db"), 0);
        logger.rename("../a.db-journal", "b.db-journal");
        Sqlite::open(logger.path("b.db")).run(COMMIT);
        logger.rest();
        assert_eq!(logger.commits("b.db"), 1);
    }
}

#[test]
fn a_database_that_is_deleted_with_its_journal_stays_as_its_last_snapshot() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[2]);
    logger.rest();
    sqlite.run(
        "update r set t = 0 where t = 1; pragma cache_size=2; begin; update r set t = 300 where t > 200",
    );
    sqlite.die();
    logger.shell("rm a.db*");
    let count = logger.saved.len();
    assert!((0..5).map(|_| logger.alert()).last().unwrap().contains("its last commits are not saved"));
    assert_eq!((logger.saved.len(), logger.commits("a.db")), (count, 0));
}

#[test]
fn a_database_whose_logger_keeps_its_lock_is_saved_at_each_commit_but_not_in_the_midst_of_one() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database("pragma locking_mode=exclusive; pragma journal_mode=memory");
    for count in 1..3 {
        sqlite.run("insert into r values (0, 0, 'more')");
        logger.rest();
        assert_eq!(logger.commits("a.db"), count);
    }
    sqlite.run("pragma cache_size=2; begin; update r set level = 1");
    assert_eq!(logger.rest(), 0);
}

#[test]
fn a_stray_journal_holds_up_a_later_copy_of_its_own_database_and_no_other() {
    let mut logger = Logger::new();
    let mut sqlite = logger.database(MODES[2]);
    sqlite.run("pragma cache_size=2; begin; update r set t = 300 where t > 200");
    sqlite.die();
    logger.shell("sleep 0.02; cp a.db torn.db; rm a.db");
    Sqlite::open(logger.path("b.db")).run(&format!("pragma synchronous=off; {SCHEMA}"));
    logger.rest();
    assert_eq!(Vec::from_iter(logger.listed().into_iter().map(|it| it.0)), ["b.db"]);
}

#[test]
fn a_declared_database_stays_listed_if_the_least_of_many_tables_of_readings_is_emptied() {
    let mut logger = Logger::with(|it| it.policy.logs = vec!["*.db".parse().unwrap()]);
    let mut sqlite = Sqlite::open(logger.path("a.db"));
    sqlite.run("pragma synchronous=off");
    for day in 1..=5 {
        for table in 0..12 {
            sqlite.run(&format!("create table if not exists r{table}(time, level)"));
        }
        sqlite.run(if day == 4 { "begin; delete from r0" } else { "begin" });
        for table in 0..12 {
            sqlite.run(&format!(
                "with recursive n(t) as (select 1 union all select t + 1 from n where t < 300 + {table}) \
                 insert into r{table} select datetime({day} * 86400 + t, 'unixepoch'), t * {table} from n"
            ));
        }
        sqlite.run("commit");
        logger.rest();
        assert_eq!(logger.listed().len(), 1 + day / 4, "{day}");
        if day >= 3 {
            logger.restart();
        }
    }
    assert!(matches!(logger.last_under("a.db").1.warrant, Some(Warrant::Over(it)) if it.is_sure));
}

#[test]
fn rows_that_are_put_in_among_earlier_ones_make_a_plain_version_unless_one_has_gone() {
    for is_list_cut_short in [false, true] {
        let mut logger = Logger::new();
        let mut sqlite = Sqlite::open(logger.path("a.db"));
        sqlite.run(
            "pragma synchronous=off; create table r(sensor, time, primary key(sensor, time)) without rowid",
        );
        let lists = logger.dir.path().join("state/row-lists");
        for time in 0..4 {
            sqlite.run(&format!("insert into r values ('a', {time}), ('b', {time})"));
            logger.restart();
            logger.rest();
            assert!(!logger.warns_of_a_fold("a.db") && fs::read_dir(&lists).unwrap().count() <= 2, "{time}");
        }
        for list in fs::read_dir(&lists).unwrap().filter(|_| is_list_cut_short) {
            File::options().write(true).open(list.unwrap().path()).unwrap().set_len(8).unwrap();
        }
        sqlite.run("begin; delete from r where (sensor, time) = ('b', 3); insert into r values ('a', 4), ('b', 4); commit");
        logger.rest();
        assert!(logger.warns_of_a_fold("a.db"));
    }
}

#[test]
fn a_commit_folds_its_snapshot_unless_most_rows_of_a_table_of_readings_have_gone() {
    let fill = |table: &str, count: u32, values: &str| {
        format!(
            "with recursive n(t) as (select 1 union all select t + 1 from n where t < {count}) \
             insert into {table} select {values} from n"
        )
    };
    let log = fill("r", 300, "TURN * 1000 + t, 1");
    for (commit, count) in [
        (format!("delete from s; {}", fill("s", 4, "t, TURN")), 1),
        (format!("delete from s; {}", fill("s", 500, "'sensor-' || t, TURN")), 1),
        (format!("delete from c; {}", fill("c", 32, "t, TURN")), 1),
        (format!("{log}; delete from s; {}", fill("s", 30, "t, TURN")), 1),
        (format!("delete from r where rowid % 50 = TURN; {log}"), 1),
        (format!("delete from r; {log}"), 3),
        (format!("delete from r; {}", fill("r", 24, "t, TURN")), 3),
        (format!("delete from r; {}; {log}", fill("s", 1000, "t, TURN")), 3),
    ] {
        let mut logger = Logger::new();
        let mut sqlite = Sqlite::open(logger.path("a.db"));
        let schema = "create table r(a, b); create table s(a, b); create table c(a integer primary key, b)";
        sqlite.run(&format!("pragma synchronous=off; {schema}"));
        for turn in ["1", "2", "3"] {
            sqlite.run(&format!("begin; {}; commit", commit.replace("TURN", turn)));
            logger.restart();
            logger.rest();
        }
        assert_eq!(logger.listed().len(), count, "{commit}");
    }
}
