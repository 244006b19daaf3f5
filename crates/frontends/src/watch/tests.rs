//! The tracker against a real folder, with a list of parts in place of a node and a clock of our own.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use blindmesh_node::{Alerts, Fault, OutboxMarks};
use blindmesh_platform::files::{BAD_SECTOR, Lease};
use blindmesh_seal::{Part, Takeover};
use tempfile::TempDir;

use super::cursors::SLOT_BYTES;
use super::piece::Piece;
use super::{Options, Surroundings, Tracker, files};

const HOUR: Duration = Duration::from_secs(3600);

struct Logger {
    dir: TempDir,
    options: Options,
    tracker: Tracker,
    now: Instant,
    saved: Vec<(String, Part, Vec<u8>)>,
    outbox: OutboxMarks,
}

impl Logger {
    fn new() -> Self {
        Self::with(|_| ())
    }

    fn with(change: impl FnOnce(&mut Options)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().canonicalize().unwrap().join("in");
        fs::create_dir(&folder).unwrap();
        let mut options =
            Options { folder, interval: HOUR, gather_for: HOUR, finished_after: HOUR, delete: false };
        change(&mut options);
        let tracker = open(&dir, &options, OutboxMarks::default());
        Self { dir, options, tracker, now: Instant::now(), saved: Vec::new(), outbox: OutboxMarks::default() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.options.folder.join(name)
    }

    fn append(&self, name: &str, text: &str) {
        let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }

    fn write_at(&self, name: &str, text: &str, time: SystemTime) {
        fs::write(self.path(name), text).unwrap();
        File::open(self.path(name)).unwrap().set_modified(time).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    fn restart(&mut self) {
        self.tracker = open(&self.dir, &self.options, self.outbox);
    }

    fn scan(&mut self) -> Vec<Piece> {
        self.now += Duration::from_secs(1);
        self.tracker.scan(self.now, self.outbox)
    }

    fn save(&mut self, piece: Piece) -> Option<(Piece, u64)> {
        let (mut reader, mut bytes, meta) = (piece.reader(), Vec::new(), piece.meta(&[7; 32]));
        while !reader.is_done() {
            bytes.extend(reader.next_block().unwrap()?);
        }
        self.saved.push((meta.name, meta.part.unwrap(), bytes));
        self.outbox.end += 1;
        Some((piece, self.outbox.end - 1))
    }

    /// One whole round. Returns how many bytes it saved.
    fn round(&mut self) -> usize {
        let saved: Vec<_> = self.scan().into_iter().filter_map(|piece| self.save(piece)).collect();
        self.settle(&saved);
        let alerts = Alerts::default();
        self.tracker.trouble().report(&alerts);
        assert_eq!(alerts.standing(), [].into());
        saved.iter().map(|(piece, _)| piece.size() as usize).sum()
    }

    fn settle(&mut self, saved: &[(Piece, u64)]) {
        self.tracker.settle(saved, 0..0);
        if self.tracker.is_deletion_due() {
            let closed = self.tracker.closed_and_done_with();
            self.tracker.delete_finished(&closed, self.outbox);
        }
    }

    fn crash_after_saving(&mut self) {
        for piece in self.scan() {
            self.save(piece);
        }
        self.restart();
    }

    /// The last thing saved under a name, and the parts that its marks lead back through. A gap fails the test.
    fn read_bytes(&self, name: &str) -> Vec<u8> {
        let mut last = self.saved.iter().rfind(|saved| saved.0 == name).unwrap();
        let mut parts = vec![&last.2[..]];
        while last.1.offset > 0 {
            let is_before = |(_, part, bytes): &&(_, Part, Vec<u8>)| {
                let end = (part.file, part.offset + bytes.len() as u64, part.marks.unwrap().after);
                !bytes.is_empty() && end == (last.1.file, last.1.offset, last.1.marks.unwrap().before)
            };
            last = self.saved.iter().find(is_before).unwrap();
            parts.insert(0, &last.2);
        }
        parts.concat()
    }

    /// Whether a reader would look for rows that have dropped out of this name.
    fn is_unvouched(&self, name: &str) -> bool {
        self.saved.iter().rfind(|saved| saved.0 == name).unwrap().1.is_unvouched()
    }

    /// Whether a reader would go on looking for them, whatever follows, and even if they came in one go.
    fn has_taken_over(&self, name: &str) -> bool {
        self.takeover_of(name).inspect(|&kind| assert_eq!(kind, Takeover::OfRows, "{name}")).is_some()
    }

    fn takeover_of(&self, name: &str) -> Option<Takeover> {
        self.saved.iter().rfind(|saved| saved.0 == name).unwrap().1.takeover
    }

    /// Whether a reader would say that this name is joined from files that may not be meant as one.
    fn is_in_doubt(&self, name: &str) -> bool {
        self.saved.iter().rfind(|saved| saved.0 == name).unwrap().1.is_joined()
    }

    fn pause_until_deleted(&mut self, name: &str) {
        self.round();
        self.now += HOUR;
        self.round();
        assert!(!self.path(name).exists());
    }

    fn read(&self, name: &str) -> String {
        String::from_utf8(self.read_bytes(name)).unwrap()
    }
}

fn open(dir: &TempDir, options: &Options, outbox: OutboxMarks) -> Tracker {
    Tracker::open(&dir.path().join("state"), options.clone(), outbox, Surroundings::default()).unwrap()
}

fn rows(tag: &str, count: usize) -> String {
    (0..count).map(|row| format!("{tag},{row:06},12.5\n")).collect()
}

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
fn any_other_file_is_saved_whole_once_it_holds_still() {
    let mut logger = Logger::new();
    logger.append("photo.jpg", "first\n");
    assert_eq!(logger.round(), 0);
    logger.append("photo.jpg", "second");
    assert_eq!(logger.round(), 0);
    logger.round();
    assert_eq!((logger.saved.len(), logger.read("photo.jpg").as_str()), (1, "first\nsecond"));
}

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
fn a_crash_repeats_only_what_was_saved_since_the_last_round() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.crash_after_saving();
    logger.append("a.csv", "2\n");
    assert_eq!(logger.round() + logger.round(), 4);
    assert_eq!(logger.read("a.csv"), "1\n2\n");
}

#[test]
fn rows_saved_just_before_a_crash_never_mix_with_a_new_file_of_the_same_header() {
    let mut logger = Logger::new();
    logger.append("a.csv", "header\n");
    logger.round();
    logger.append("a.csv", "old\n");
    logger.crash_after_saving();
    fs::write(logger.path("a.csv"), "header\nnew\nnewer\n").unwrap();
    logger.round();
    assert_eq!(logger.read("a.csv"), "header\nnew\nnewer\n");
}

#[test]
fn a_file_rewritten_between_the_scan_and_the_save_is_not_saved_as_the_old_one() {
    let mut logger = Logger::new();
    logger.append("a.csv", "old\n");
    let piece = logger.scan().remove(0);
    fs::write(logger.path("a.csv"), "new\nnewer\n").unwrap();
    assert!(logger.save(piece).is_none());
    logger.round();
    assert_eq!(logger.read("a.csv"), "new\nnewer\n");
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
fn nothing_stays_of_a_short_file_that_has_gone_against_which_to_check_a_guess() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1.42\n");
    logger.round();
    fs::remove_file(logger.path("a.csv")).unwrap();
    logger.round();
    let cursors = fs::read(logger.dir.path().join("state/cursors")).unwrap();
    assert!(cursors[SLOT_BYTES..].iter().all(|&byte| byte == 0));
}

#[test]
fn a_file_is_deleted_only_once_it_is_finished_saved_and_closed() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", "1\n2");
    logger.round();
    logger.now += HOUR;
    drop(logger.scan());
    logger.settle(&[]);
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
fn a_file_that_follows_a_deleted_one_is_the_latest_version_unless_it_has_rows() {
    let mut logger = Logger::with(|options| options.delete = true);
    let mut whole = String::new();
    for text in ["header\n", "other\n", "header\nrow\n", &rows("long", 1000), "last\n"] {
        ["a.raw", "a.csv"].iter().for_each(|name| logger.append(name, text));
        logger.pause_until_deleted("a.csv");
        logger.restart();
        whole += text;
        assert_eq!([logger.read("a.raw"), logger.read("a.csv")], [text, &whole]);
    }
}

#[test]
fn a_deleted_file_that_is_copied_in_again_repeats_no_row() {
    let (mut logger, long) = (Logger::with(|options| options.delete = true), rows("long", 1000));
    for (name, texts) in [("a.csv", [long.clone(), long + "more\n"]), ("b.csv", ["1\n".into(), "1\n".into()])]
    {
        for text in texts {
            logger.append(name, &text);
            File::open(logger.path(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
            logger.pause_until_deleted(name);
            assert_eq!(logger.read(name), text);
        }
    }
}

#[test]
fn a_file_whose_deleted_start_may_have_rotted_begins_again_and_says_so() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", "1\n");
    logger.pause_until_deleted("a.csv");
    logger.append("a.csv", "2\n");
    logger.round();
    logger.outbox.lost += 1;
    logger.round();
    assert_eq!((logger.read("a.csv").as_str(), logger.is_unvouched("a.csv")), ("2\n", true));
}

/// Its first file has been deleted, and its logger has been seen to add to the second.
fn with_a_continued_log() -> Logger {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", &rows("old", 10));
    logger.pause_until_deleted("a.csv");
    for row in ["1\n", "2\n"] {
        logger.append("a.csv", row);
        logger.round();
    }
    assert!(logger.read("a.csv") == rows("old", 10) + "1\n2\n" && !logger.is_in_doubt("a.csv"));
    logger
}

#[test]
fn deleted_rows_stay_in_their_name_while_the_outbox_cannot_be_read_and_leave_only_if_they_are_lost() {
    for (is_deleted, is_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut logger = with_a_continued_log();
        if is_deleted {
            logger.pause_until_deleted("a.csv");
        }
        (logger.outbox.lost, logger.outbox.unread) = (1, 1);
        assert_eq!(logger.round(), if is_deleted { 0 } else { "1\n2\n".len() });
        logger.outbox.released = logger.outbox.end;
        logger.restart();
        logger.round();
        (logger.outbox.lost, logger.outbox.unread) = (is_lost.into(), 0);
        logger.append("a.csv", "3\n");
        logger.round();
        let expected = match (is_lost, is_deleted) {
            (false, _) => rows("old", 10) + "1\n2\n3\n",
            (true, false) => "1\n2\n3\n".to_owned(),
            (true, true) => "3\n".to_owned(),
        };
        assert_eq!(logger.read("a.csv"), expected, "{is_deleted}");
        assert!(!is_lost || logger.is_unvouched("a.csv"));
    }
}

#[test]
fn deleted_rows_stay_in_their_name_if_the_outbox_has_shrunk_to_no_less_than_them() {
    for (end, held_from, stays) in
        [(2, None, true), (2, Some(1), true), (2, Some(0), false), (0, None, false)]
    {
        let mut logger = with_a_continued_log();
        assert_eq!(logger.outbox.end, 3);
        (logger.outbox.end, logger.outbox.maybe_held_from) = (end, held_from);
        logger.restart();
        logger.round();
        let earlier = if stays { rows("old", 10) } else { String::new() };
        assert_eq!(logger.read("a.csv"), earlier + "1\n2\n");
        assert!(stays || logger.is_unvouched("a.csv"));
    }
}

#[test]
fn a_logger_cannot_have_meant_to_replace_rows_that_the_watcher_had_deleted() {
    let mut logger = with_a_continued_log();
    fs::copy(logger.path("a.csv"), logger.path("a.csv.1")).unwrap();
    fs::write(logger.path("a.csv"), "3\n").unwrap();
    logger.round();
    assert!(logger.is_unvouched("a.csv"));

    let mut logger = with_a_continued_log();
    for (from, to) in [("a.csv", ".away"), (".away", "a.csv")] {
        logger.rename(from, to);
        logger.round();
    }
    assert!(logger.is_unvouched("a.csv"));
}

#[test]
fn a_log_that_is_rotated_onto_the_name_of_a_deleted_one_says_so() {
    for rotated in ["a.csv.1", "a.1.csv"] {
        let mut logger = Logger::with(|options| options.delete = true);
        for day in 0..3 {
            let rows = [format!("{day},1\n"), format!("{day},2\n")];
            for row in &rows {
                logger.append("a.csv", row);
                logger.round();
            }
            logger.rename("a.csv", rotated);
            logger.round();
            logger.round();
            assert_eq!(logger.read(rotated), rows.concat());
            assert!(day == 0 || logger.has_taken_over(rotated), "{rotated} on day {day}");
            logger.pause_until_deleted(rotated);
        }
    }
}

#[test]
fn deleted_rows_are_warned_of_though_their_join_was_in_doubt() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv", "1\n");
    logger.pause_until_deleted("a.csv");
    logger.append("a.csv", "2\n");
    logger.round();
    assert!(logger.is_in_doubt("a.csv"));
    fs::copy(logger.path("a.csv"), logger.path("a.csv.1")).unwrap();
    fs::write(logger.path("a.csv"), "3\n").unwrap();
    logger.round();
    assert!(logger.is_unvouched("a.csv"));
}

/// Saves a file in one go, under a number that is vouched for.
fn put_in_place_of_another(logger: &mut Logger, name: &str, text: &str) {
    for text in ["replaced\n", text] {
        fs::write(logger.path(name), text).unwrap();
        logger.round();
    }
    assert!(!logger.is_unvouched(name));
}

#[test]
fn deleted_rows_are_warned_of_whatever_takes_the_name_to_which_they_were_rotated() {
    for how in 0..12 {
        let (goes, is_restarted, is_renamed) = (how % 3, how / 3 % 2 == 1, how >= 6);
        let mut logger = with_a_continued_log();
        logger.rename("a.csv", "a.csv.1");
        logger.round();
        match goes {
            0 => logger.pause_until_deleted("a.csv.1"),
            1 => fs::remove_file(logger.path("a.csv.1")).unwrap(),
            _ => {}
        }
        put_in_place_of_another(&mut logger, "b.csv", "the next day's\n");
        if is_restarted {
            logger.restart();
        }
        let before = logger.saved.iter().rfind(|saved| saved.0 == "a.csv.1").unwrap().1.file;
        if is_renamed {
            logger.rename("b.csv", "a.csv.1");
        } else {
            fs::write(logger.path("a.csv.1"), "the next day's\n").unwrap();
        }
        logger.round();
        let is_continued = logger.saved.last().unwrap().1.file == before;
        assert_eq!(is_continued, goes == 0 && !is_renamed, "{how}");
        assert!(is_continued || logger.has_taken_over("a.csv.1"), "{how}");
    }
}

#[test]
fn deleted_rows_are_warned_of_though_their_file_was_written_in_one_go() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.append("a.csv.1", "1\n");
    logger.pause_until_deleted("a.csv.1");
    put_in_place_of_another(&mut logger, "a.csv", "the next day's\n");
    logger.rename("a.csv", "a.csv.1");
    logger.round();
    assert_eq!((&*logger.read("a.csv.1"), logger.has_taken_over("a.csv.1")), ("the next day's\n", true));
}

#[test]
fn deleted_rows_go_along_with_a_rotation_onto_other_deleted_rows_which_are_warned_of() {
    let mut logger = Logger::with(|options| options.delete = true);
    for row in ["1\n", "2\n"] {
        logger.append("a.csv.1", row);
        logger.round();
    }
    logger.append("a.csv", "3\n");
    logger.pause_until_deleted("a.csv");
    logger.append("a.csv", "4\n");
    logger.round();
    logger.rename("a.csv", "a.csv.1");
    logger.append("a.csv", "5\n");
    assert_eq!(logger.round(), "5\n".len());
    assert_eq!((&*logger.read("a.csv.1"), logger.has_taken_over("a.csv.1")), ("3\n4\n", true));
}

#[test]
fn a_file_that_is_rotated_or_replaced_before_it_is_saved_leaves_its_warning_to_the_next() {
    for (is_deleted, is_rotated) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut logger = Logger::with(|options| options.delete = is_deleted);
        for text in ["a;", "b;"] {
            logger.append("gps.nmea", text);
            logger.round();
            logger.round();
        }
        logger.now += HOUR;
        logger.round();
        logger.restart();
        fs::write(logger.path("gps.nmea"), "c;").unwrap();
        assert_eq!(logger.round(), 0);
        if is_rotated {
            logger.rename("gps.nmea", "gps-1.nmea");
            logger.round();
        }
        fs::write(logger.path("gps.nmea"), "d;e;").unwrap();
        logger.round();
        logger.round();
        assert_eq!((&*logger.read("gps.nmea"), logger.is_unvouched("gps.nmea")), ("d;e;", true));
        assert_eq!(logger.takeover_of("gps.nmea").is_some(), is_deleted);
    }
}

#[test]
fn a_takeover_is_told_of_until_that_is_replicated_and_again_if_it_may_have_rotted() {
    let mut logger = with_a_continued_log();
    fs::write(logger.path("a.csv"), "").unwrap();
    let mut add_a_row = |change: fn(&mut OutboxMarks)| {
        change(&mut logger.outbox);
        logger.append("a.csv", "3\n");
        logger.round();
        logger.has_taken_over("a.csv")
    };
    assert!(add_a_row(|_| ()) && add_a_row(|_| ()));
    assert!(add_a_row(|it| (it.released, it.lost) = (it.end, 1)));
    assert!(!add_a_row(|it| it.released = it.end));
}

#[test]
fn deleted_rows_go_along_a_chain_of_rotations_and_nothing_is_saved_twice() {
    let mut logger = with_a_continued_log();
    let whole = logger.read("a.csv");
    logger.rename("a.csv", "a.csv.1");
    logger.append("a.csv", "3\n");
    logger.round();
    logger.rename("a.csv.1", "a.csv.2");
    logger.rename("a.csv", "a.csv.1");
    assert_eq!(logger.round(), 0);
    assert_eq!([logger.read("a.csv.1"), logger.read("a.csv.2")], ["3\n", &whole]);
}

#[test]
fn a_long_file_that_was_away_for_a_look_keeps_the_deleted_rows_before_it() {
    let mut logger = with_a_continued_log();
    logger.append("a.csv", &rows("new", 1000));
    logger.round();
    let whole = logger.read("a.csv");
    for (from, to) in [("a.csv", ".away"), (".away", "a.csv")] {
        logger.rename(from, to);
        logger.round();
    }
    logger.append("a.csv", "3\n");
    logger.round();
    assert!(logger.read("a.csv") == whole + "3\n");
}

#[test]
fn a_file_that_was_empty_for_a_while_is_no_sign_that_its_logger_appends() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.write_at("state.txt", "", UNIX_EPOCH + HOUR);
    logger.round();
    logger.write_at("state.txt", "good\n", UNIX_EPOCH + 3 * HOUR);
    logger.pause_until_deleted("state.txt");
    logger.append("state.txt", "failed\n");
    logger.round();
    assert!(logger.is_in_doubt("state.txt"));
}

#[test]
fn a_write_that_is_listed_between_its_time_and_its_bytes_saves_no_empty_part() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    logger.round();
    File::open(logger.path("a.csv")).unwrap().set_modified(SystemTime::now() + HOUR).unwrap();
    logger.tracker.look(logger.now);
    logger.append("a.csv", "2\n");
    assert!(logger.tracker.new_pieces(0).is_empty());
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
        assert!(logger.tracker.new_pieces(0).is_empty(), "{name}");
        assert_eq!(logger.round() + logger.round(), "new\nand more\n".len());
    }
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
fn a_file_that_is_wanted_at_the_last_moment_stays_and_so_does_one_whose_deletion_was_cut_off() {
    let mut logger = Logger::new();
    logger.append("a.csv", "1\n");
    let path = logger.path("a.csv");
    let lease = Lease::take(File::open(&path).unwrap()).unwrap().unwrap();
    // This does not wait for the lease, as a logger would.
    files::open(&path).unwrap_err();
    assert!(!files::delete_unless_wanted(&path, &lease).unwrap());
    drop(lease);

    logger.rename("a.csv", ".blindmesh-deletes-a.csv");
    logger.round();
    assert_eq!(logger.read("a.csv"), "1\n");
}

#[test]
fn a_log_is_unvouched_unless_the_logger_was_seen_to_replace_it() {
    let long = rows("old", 1000);
    let cases = [(true, "new\n", false), (false, "new\n", true), (true, &long[..8000], true)];
    for ((is_watched, next, is_unvouched), written) in
        cases.into_iter().flat_map(|it| [(it, "a.csv"), (it, "a.tmp")])
    {
        let mut logger = Logger::new();
        for text in [&long, "more\n"] {
            logger.append("a.csv", text);
            logger.round();
        }
        if !is_watched {
            logger.restart();
        }
        fs::write(logger.path(written), next).unwrap();
        logger.rename(written, "a.csv");
        logger.round();
        assert_eq!(logger.is_unvouched("a.csv"), is_unvouched);
    }
}

#[test]
fn power_cuts_that_take_back_a_file_do_not_take_back_its_cursor() {
    let mut logger = Logger::new();
    let state = logger.dir.path().join("state");
    let (cursors, durable) = (state.join("cursors"), state.join("durable"));
    let (from, to) = (cursors.clone(), durable.clone());
    let surroundings =
        Surroundings { sync: Box::new(move |_| fs::copy(&from, &to).map(drop)), ..Surroundings::default() };
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    for row in ["1\n", "2\n"] {
        logger.append("a.csv", row);
        logger.round();
    }
    fs::copy(durable, cursors).unwrap();
    for rows in ["1\n3\n", "1\n4\n"] {
        let file_before = logger.saved.last().unwrap().1.file;
        fs::write(logger.path("a.csv"), rows).unwrap();
        logger.restart();
        logger.round();
        assert!(logger.is_unvouched("a.csv") && logger.saved.last().unwrap().1.file != file_before);
    }
}

#[test]
fn a_file_of_state_that_is_rewritten_at_each_boot_is_not_taken_for_a_log_that_was_cut() {
    let mut logger = Logger::new();
    for (boot, text) in ["OK\n", "FAILED\n", "OK\n", "ON\n"].into_iter().enumerate() {
        fs::write(logger.path("state.txt"), text).unwrap();
        logger.restart();
        logger.round();
        assert_eq!(logger.is_unvouched("state.txt"), boot == 0);
    }
}

#[test]
fn a_gateway_that_is_never_up_for_long_saves_what_follows_the_last_line() {
    let mut logger = Logger::new();
    let files = [("table.dat", "TOB1\r\nbinary"), ("reading.txt", "1.42")];
    files.iter().for_each(|(name, text)| logger.append(name, text));
    for _ in 0..2 {
        logger.restart();
        logger.round();
    }
    files.iter().for_each(|(name, text)| assert_eq!(logger.read(name), *text));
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
fn links_hidden_files_and_unfinished_downloads_are_left_alone() {
    let mut logger = Logger::with(|options| options.delete = true);
    fs::write(logger.dir.path().join("secret.txt"), "key\n").unwrap();
    std::os::unix::fs::symlink("../secret.txt", logger.path("link.txt")).unwrap();
    std::os::unix::fs::symlink("..", logger.path("up")).unwrap();
    logger.append(".hidden.csv", "1\n");
    logger.append("a.csv.part", "1\n");
    logger.round();
    logger.now += HOUR;
    logger.round();
    assert_eq!((logger.saved.len(), fs::read_dir(logger.path("")).unwrap().count()), (0, 4));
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
fn rows_that_end_with_a_carriage_return_alone_are_saved_as_they_come() {
    let mut logger = Logger::new();
    logger.append("serial.csv", "1,1\r2,");
    logger.round();
    assert_eq!(logger.read("serial.csv"), "1,1\r");
}

#[test]
fn a_file_that_never_holds_still_is_saved_once_it_has_waited_as_long_as_a_finished_one() {
    for name in ["gps.nmea", "no-line-ends.csv"] {
        let mut logger = Logger::new();
        let mut grow = || {
            logger.append(name, "$GPGGA;");
            logger.now += HOUR / 2;
            logger.round() / "$GPGGA;".len()
        };
        assert_eq!([(); 6].map(|()| grow()), [0, 0, 3, 0, 0, 3], "{name}");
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
fn a_file_that_is_always_rewritten_before_it_can_be_read_is_an_alert() {
    let (mut logger, alerts) = (Logger::new(), Alerts::default());
    for count in 1..8 {
        let pieces = logger.scan();
        fs::write(logger.path("state.txt"), rows(&count.to_string(), count)).unwrap();
        assert!(pieces.into_iter().all(|piece| logger.save(piece).is_none()));
        logger.settle(&[]);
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

#[test]
fn any_other_file_that_grew_and_was_renamed_has_its_new_name_only_once_all_of_it_is_saved() {
    let mut logger = Logger::new();
    logger.append("recording.wav", "first");
    logger.round();
    logger.round();
    logger.append("recording.wav", " second");
    logger.rename("recording.wav", "done.wav");
    logger.round();
    assert!(logger.saved.iter().all(|(name, ..)| name != "done.wav"));
    logger.round();
    assert_eq!(logger.read("done.wav"), "first second");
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
fn a_file_that_is_slowly_overwritten_is_joined_once_and_says_so_and_then_reads_as_itself() {
    let mut logger = Logger::with(|options| options.delete = true);
    logger.write_at("state.txt", "OK\n", SystemTime::now() - 5 * HOUR);
    logger.pause_until_deleted("state.txt");
    for (turn, text) in (0..).zip(["FAILED\n", "OK again\n", "ON\n"]) {
        logger.write_at("state.txt", text, SystemTime::now() + turn * 5 * HOUR);
        logger.round();
        logger.now += 5 * HOUR;
        logger.round();
        let (read, is_joined) = (logger.read("state.txt"), logger.saved.last().unwrap().1.is_joined());
        assert_eq!((&*read, is_joined), if turn == 0 { ("OK\nFAILED\n", true) } else { (text, false) });
        // The first to be seen in another's place takes the name from the deleted one too.
        assert!(logger.is_unvouched("state.txt") == (turn == 1) || is_joined);
        assert!(!logger.has_taken_over("state.txt") || is_joined, "S3 would refuse it until it is settled");
    }
    logger.now += 5 * HOUR;
    logger.pause_until_deleted("state.txt");
}

#[test]
fn deleted_rows_that_passed_for_a_file_of_state_are_told_of_once_the_logger_shows_otherwise() {
    let grow = |logger: &mut Logger| logger.append("a.csv", "4\n");
    let go_missing = |logger: &mut Logger| logger.rename("a.csv", ".away");
    let link = |logger: &mut Logger| fs::hard_link(logger.path("a.csv"), logger.path("old.csv")).unwrap();
    let signs = [(grow as fn(&mut Logger), true), (go_missing, true), (link, true), (|_| (), false)];
    for (case, (sign, is_a_log)) in signs.into_iter().enumerate() {
        let mut logger = Logger::with(|options| options.delete = true);
        logger.append("a.csv", "1\n");
        logger.pause_until_deleted("a.csv");
        let replace = |logger: &mut Logger, text| {
            logger.append("new.tmp", text);
            logger.rename("new.tmp", "a.csv");
            logger.round();
        };
        replace(&mut logger, "2\n");
        replace(&mut logger, "3\n");
        assert!(logger.is_unvouched("a.csv") && !logger.has_taken_over("a.csv"));
        sign(&mut logger);
        logger.round();
        replace(&mut logger, "5\n");
        assert_eq!(logger.has_taken_over("a.csv"), is_a_log, "{case}");
    }
}

#[test]
fn a_slow_log_is_kept_only_until_its_logger_is_seen_to_go_on_with_it() {
    let mut logger = Logger::with(|options| options.delete = true);
    for (turn, text) in (0..).zip(["1\n", "2\n", "2\n3\n", "4\n"]) {
        logger.write_at("a.csv", text, SystemTime::now() + turn * 5 * HOUR);
        logger.round();
        logger.now += HOUR;
        logger.round();
        assert_eq!(logger.path("a.csv").exists(), turn == 1);
    }
    assert_eq!(logger.read("a.csv"), "1\n2\n3\n4\n");
    let joins = logger.saved.iter().filter(|saved| saved.1.follows_a_join()).map(|saved| saved.1.offset);
    assert_eq!(Vec::from_iter(joins), [2], "no join is in doubt once the logger has been seen to append");
    assert!(!logger.is_in_doubt("a.csv"));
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
fn no_dat_files_are_joined_if_either_begins_as_binary() {
    let (padded, samples) = ("\0\x01\n".repeat(1000) + &"pad\n".repeat(2000), "X\x02".repeat(50) + "\n");
    for (old, new) in [(&*padded, "2\n"), ("1\n", &*padded), (&*samples, "2\n")] {
        let mut logger = Logger::with(|options| options.delete = true);
        for (is_new, text) in [(false, old), (false, old), (true, new)] {
            if is_new {
                logger.pause_until_deleted("a.dat");
            }
            logger.append("a.dat", text);
            logger.round();
            logger.now += Duration::from_secs(5);
            logger.round();
        }
        assert!(logger.read("a.dat") == new && logger.has_taken_over("a.dat"));
    }
}

/// What `a.dat` reads as, if it has these two pieces, is deleted, and then has those. And whether that warns.
fn dat_made_again(old: [&str; 2], new: [&str; 2]) -> (String, bool) {
    let mut logger = Logger::with(|options| options.delete = true);
    for (at, text) in old.into_iter().chain(new).enumerate() {
        if at == old.len() {
            logger.pause_until_deleted("a.dat");
        }
        logger.append("a.dat", text);
        logger.round();
        logger.now += Duration::from_secs(5);
        logger.round();
    }
    (logger.read("a.dat"), logger.has_taken_over("a.dat"))
}

#[test]
fn dat_files_of_samples_whose_high_byte_ends_a_line_are_not_joined() {
    for samples in ["d\nX\n7\n", "\rH\r+\r5"].map(|three| three.repeat(20)) {
        assert_eq!(dat_made_again([&samples, &samples], [&samples, "\n!"]), (samples + "\n!", true));
    }
    for rows in ["1\n0\n", "1\t0\n", "ok\r\n", "\r\n"].map(|few| few.repeat(40)) {
        assert_eq!(dat_made_again([&rows, &rows], [&rows, "2\n"]).0, rows.repeat(3) + "2\n");
    }
}

#[test]
fn a_dat_file_that_was_joined_by_its_header_of_text_stands_alone_once_it_is_binary() {
    let records = "\0\x01\n".repeat(100);
    assert_eq!(dat_made_again(["1\n", "2\n"], ["gain 1\n", &records]), (format!("gain 1\n{records}"), true));
}

#[test]
fn a_deleted_dat_file_is_continued_only_if_it_was_text() {
    for (old, new, read) in [("\0\x01\n", "\0\x02\n", "\0\x02\n"), ("1\n", "2\n", "1\n1\n2\n")] {
        let mut logger = Logger::with(|options| options.delete = true);
        for text in [old, old] {
            logger.append("a.dat", text);
            logger.round();
            logger.now += Duration::from_secs(5);
            logger.round();
        }
        logger.pause_until_deleted("a.dat");
        logger.append("a.dat", new);
        logger.round();
        logger.now += Duration::from_secs(5);
        logger.round();
        assert_eq!(logger.read("a.dat"), read);
        assert!(read != new || logger.has_taken_over("a.dat"));
    }
}

#[test]
fn a_deleted_file_that_is_made_again_empty_does_not_read_as_it_was_unless_rows_come() {
    let mut logger = Logger::with(|options| options.delete = true);
    for (name, rows, read) in [("alarms.txt", "", ""), ("a.csv", "2\n", "1\n2\n")] {
        logger.append(name, "1\n");
        logger.pause_until_deleted(name);
        logger.append(name, "");
        logger.round();
        logger.append(name, rows);
        logger.pause_until_deleted(name);
        assert_eq!(logger.read(name), read);
    }
    assert!(logger.is_unvouched("alarms.txt"));
}

#[test]
fn any_file_that_was_seen_to_grow_is_unvouched_once_it_is_deleted_or_cut_out_of_sight() {
    for is_deleted in [true, false] {
        let mut logger = Logger::with(|options| options.delete = is_deleted);
        for text in ["a;", "b;"] {
            logger.append("gps.nmea", text);
            logger.round();
            logger.round();
        }
        logger.now += HOUR;
        logger.round();
        logger.restart();
        fs::write(logger.path("gps.nmea"), "c;").unwrap();
        logger.round();
        logger.round();
        assert_eq!((&*logger.read("gps.nmea"), logger.is_unvouched("gps.nmea")), ("c;", true));
    }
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
fn a_join_is_in_doubt_unless_something_shows_that_the_logger_appends() {
    let (long, longer, few) = (rows("a", 500), rows("a", 501), rows("b", 10));
    let cases: [(_, &[&str], &[&str], _); 10] = [
        ("grew-before.csv", &["1\n", "1\n2\n"], &["3\n"], false),
        ("grows-after.csv", &["1\n"], &["2\n", "2\n3\n"], false),
        ("2027-01-05.csv", &[&long], &[&few], false),
        ("2027-01-05.csv", &[&long], &["FAILED\n"], true),
        ("2027-01-05.csv", &[&long], &[&rows("b", 500)], true),
        ("undated.csv", &[&long], &[&few], true),
        ("state.txt", &["OK\n"], &["FAILED\n"], true),
        ("may-be-a-longer-copy.csv", &["1\n", "1\n2\n"], &["1\n2\n3\n", "1\n2\n3\n4\n"], true),
        ("begins-as-before.csv", &[&long, &longer], &[&rows("a", 400)], true),
        ("was-overwritten.csv", &["0\n", "1\n", "1\n2\n"], &["3\n", "3\n4\n"], true),
    ];
    for (name, before, after, is_in_doubt) in cases {
        let mut logger = Logger::with(|options| options.delete = true);
        for (index, text) in before.iter().chain(after).enumerate() {
            if index == before.len() {
                logger.pause_until_deleted(name);
            }
            logger.write_at(name, text, UNIX_EPOCH + Duration::from_secs(index as u64));
            logger.round();
        }
        assert!(logger.read(name) == [*before.last().unwrap(), after.last().unwrap()].concat(), "{name}");
        assert_eq!(logger.is_in_doubt(name), is_in_doubt, "{name}");
    }
}

#[test]
fn rows_that_go_on_in_time_from_a_deleted_file_are_in_no_doubt() {
    let styles: [fn(usize) -> String; 5] = [
        |row| format!("{row},1\n"),
        |row| format!("2027-01-04T{:02}:{:02}:00Z,1.5\n", row / 60, row % 60),
        |row| format!("\"2027-01-04 {:02}:{:02}:00\",{row},1.5\r\n", row / 60, row % 60),
        |row| format!("G1,04/01/2027,{:02}:{:02},1.5\n", row / 60, row % 60),
        |row| format!("{{\"t\": {}.5, \"level\": 1.5}}\n", 1_790_000_000 + row / 2),
    ];
    let cases = [("", 502..512, false), ("time,level\n", 502..503, false)];
    let as_long_again = [("time,level\n", 500..900, true), ("", 502..1200, true)];
    let doubted = [("time,level\n", 100..110, true), ("", 0..10, true), ("", 499..510, true)];
    let cases = [&cases[..], &as_long_again, &doubted].concat();
    for (style, (header, later, is_in_doubt)) in
        styles.into_iter().flat_map(|style| cases.iter().map(move |it| (style, it.clone())))
    {
        let mut logger = Logger::with(|options| options.delete = true);
        let first = format!("time,level\n{}", String::from_iter((100..500).map(style)));
        logger.write_at("level.csv", &first, UNIX_EPOCH);
        logger.pause_until_deleted("level.csv");
        let second = format!("{header}{}", String::from_iter(later.map(style)));
        logger.append("level.csv", &second);
        logger.round();
        assert!(logger.read("level.csv") == first + &second);
        assert_eq!(logger.is_in_doubt("level.csv"), is_in_doubt, "{second}");
    }
}

#[test]
fn a_log_whose_rows_begin_again_is_in_doubt_though_its_logger_adds_to_each_file() {
    let counted: fn(usize) -> String = |row| format!("{row},1.5\n");
    let of_day: fn(usize) -> String = |row| format!("{:02}:{:02},1.5\n", row / 60, row % 60);
    // A time of day falls at each midnight, so that alone shows nothing.
    for (style, header, first_look, is_in_doubt) in [
        (counted, "row,level\n", 3, true),
        (counted, "row,level\n", 0, true),
        (counted, "", 3, true),
        (of_day, "time,level\n", 0, true),
        (of_day, "", 3, false),
    ] {
        let mut logger = Logger::with(|options| options.delete = true);
        for day in 0..3 {
            logger.append("today.csv", header);
            for rows in [0..first_look, first_look..20, 20..40] {
                logger.append("today.csv", &String::from_iter(rows.map(style)));
                logger.round();
            }
            assert_eq!(
                logger.is_in_doubt("today.csv"),
                is_in_doubt && day > 0,
                "{header} {first_look} {day}"
            );
            logger.pause_until_deleted("today.csv");
        }
    }
}

#[test]
fn a_short_deleted_file_is_not_continued_by_one_that_has_its_last_time_in_the_same_place() {
    let counted: fn(usize) -> String = |row| format!("{row:04},1.5\n");
    let dated: fn(usize) -> String = |row| format!("2027-01-04 10:{row:02},1.5\n");
    for style in [counted, dated] {
        for (count, next, is_copy) in
            [(2, 0..5, true), (20, 0..23, true), (20, 0..20, true), (2, 2..7, false), (20, 20..43, false)]
        {
            let mut logger = Logger::with(|options| options.delete = true);
            let (first, second) =
                (String::from_iter((0..count).map(style)), String::from_iter(next.map(style)));
            logger.write_at("level.csv", &first, UNIX_EPOCH);
            logger.pause_until_deleted("level.csv");
            logger.write_at("level.csv", &second, UNIX_EPOCH + HOUR);
            logger.round();
            assert!(!is_copy || logger.has_taken_over("level.csv"));
            let whole = if is_copy { second } else { first + &second };
            assert_eq!(logger.read("level.csv"), whole);

            logger.pause_until_deleted("level.csv");
            logger.append("level.csv", &style(50));
            logger.round();
            assert_eq!(logger.read("level.csv"), whole + &style(50));
        }
    }
}

#[test]
fn a_deleted_file_that_grew_by_being_rewritten_has_lost_rows_when_it_is_begun_again() {
    let many = Vec::from_iter((1..=9).map(|step| 5000 + step));
    for (name, start, lengths, next, is_lost) in [
        ("level.json", "[", &[2000, 4000, 6000][..], 2000, true),
        ("level.json", "[", &[2000, 4000, 4000, 6000], 2000, true),
        ("level.json", "[", &many, 5000, true),
        ("counted.csv", "", &[2000, 4000, 6000], 2000, true),
        ("level.db", "SQLite format 3\0", &[8192], 8192, true),
        ("export.json", "[", &many, 6000, false),
        ("latest.jpg", "", &[5000, 5100, 5200], 4000, false),
        ("latest.jpg", "", &[5000, 5100, 5200, 5100, 5300], 1000, false),
    ] {
        let mut logger = Logger::with(|options| options.delete = true);
        let write = |logger: &mut Logger, step: usize, len: usize| {
            let text = format!("{start}{step:02}{}\n", ".".repeat(len - start.len() - 3));
            logger.write_at(name, &text, UNIX_EPOCH + Duration::from_secs(step as u64));
            logger.round();
            logger.round();
        };
        lengths.iter().enumerate().for_each(|(step, &len)| write(&mut logger, step, len));
        logger.pause_until_deleted(name);
        logger.restart();
        write(&mut logger, 99, next);
        let takeover = if is_lost { Takeover::OfRows } else { Takeover::IfItGrew };
        assert_eq!(logger.takeover_of(name), Some(takeover), "{name} {lengths:?}");
    }
}

#[test]
fn a_copy_of_a_deleted_file_that_comes_over_several_looks_repeats_no_row_in_silence() {
    let mut logger = Logger::with(|options| options.delete = true);
    let table = |rows: Range<usize>| String::from_iter(rows.map(|row| format!("4001,{row},1.5\n")));
    logger.write_at("level.csv", &table(0..900), UNIX_EPOCH);
    logger.pause_until_deleted("level.csv");
    for rows in [0..5, 5..10, 10..600, 600..910] {
        logger.append("level.csv", &table(rows));
        logger.round();
    }
    assert!(logger.read("level.csv") == table(0..910) && logger.has_taken_over("level.csv"));

    logger.write_at("short.csv", "0,1.5\n1,1.5\n", UNIX_EPOCH);
    logger.pause_until_deleted("short.csv");
    for rows in ["0,1.5\n1,1.5\n", "2,1.5\n"] {
        logger.append("short.csv", rows);
        logger.round();
    }
    assert!(logger.is_in_doubt("short.csv"));
}

#[test]
fn a_copy_of_a_few_deleted_rows_that_comes_row_by_row_is_in_doubt() {
    let counted: fn(usize) -> String = |row| format!("{row:04},1.5\n");
    let dated: fn(usize) -> String = |row| format!("2027-01-04 10:{row:02},1.5\n");
    for (style, count) in [(counted, 5), (dated, 5), (dated, 1)] {
        for first in [0, count] {
            let mut logger = Logger::with(|options| options.delete = true);
            logger.write_at(
                "level.csv",
                &("level\n".to_owned() + &String::from_iter((0..count).map(style))),
                UNIX_EPOCH,
            );
            logger.pause_until_deleted("level.csv");
            logger.append("level.csv", "level\n");
            logger.round();
            for row in first..first + 7 {
                logger.append("level.csv", &style(row));
                logger.round();
                assert_eq!(logger.is_in_doubt("level.csv"), first == 0, "{first} {count} {row}");
            }
        }
    }
}

#[test]
fn a_join_that_was_in_doubt_is_no_sign_that_the_logger_appends() {
    let mut logger = Logger::with(|options| options.delete = true);
    let write = |logger: &Logger, text, second| {
        logger.write_at("state.txt", text, UNIX_EPOCH + Duration::from_secs(second))
    };
    write(&logger, "good\n", 1);
    logger.pause_until_deleted("state.txt");
    write(&logger, "fail\n", 2);
    logger.round();
    write(&logger, "idle\n", 3);
    logger.restart();
    logger.pause_until_deleted("state.txt");
    write(&logger, "busy\n", 4);
    logger.round();
    assert_eq!((&*logger.read("state.txt"), logger.is_in_doubt("state.txt")), ("idle\nbusy\n", true));
}

#[test]
fn a_deleted_files_cursor_has_no_reading_and_no_whole_row() {
    // A meter's total only rises, and a rain gauge may write nothing but the time of each tip.
    for (first, step, rest) in [(7_654_321_u32, 7, ",1.5"), (1_790_000_000, 60, "")] {
        let mut logger = Logger::with(|options| options.delete = true);
        let rows = (0..=400).map(|row| format!("{}{rest}\n", first + step * row));
        logger.write_at("level.csv", &String::from_iter(rows), UNIX_EPOCH);
        logger.pause_until_deleted("level.csv");
        let cursors = fs::read(logger.dir.path().join("state/cursors")).unwrap();
        assert!(!cursors.windows(4).any(|it| it == (first + step * 400).to_be_bytes()), "{first}");
    }
}

#[test]
fn a_log_that_is_emptied_out_of_sight_is_believed_only_where_no_power_cut_could_have_done_it() {
    for (is_stopped, rows, is_believed) in
        [(true, 1, true), (true, 0, false), (false, 1, false), (false, 0, false)]
    {
        let mut logger = Logger::new();
        logger.append("a.csv", "time,level\n");
        // A card that has lost a whole file once may well do so again.
        for time in 1..=3 {
            for row in [format!("{time}0,1\n"), format!("{time}1,1\n")] {
                logger.append("a.csv", &row);
                logger.round();
            }
            if is_stopped {
                logger.tracker.stop();
            }
            fs::write(logger.path("a.csv"), format!("time,level\n{}", format!("{time},1\n").repeat(rows)))
                .unwrap();
            logger.restart();
            logger.round();
            assert_eq!(logger.is_unvouched("a.csv"), !is_believed, "{is_stopped} {rows}");
        }
    }
}

#[test]
fn a_log_that_comes_back_empty_with_its_folder_is_unvouched() {
    let mut logger = Logger::new();
    for row in ["1,1\n", "2,1\n"] {
        logger.append("a.csv", row);
        logger.round();
    }
    let away = logger.dir.path().join("away");
    fs::rename(logger.path(""), &away).unwrap();
    logger.scan();
    *logger.tracker.trouble() = Default::default();
    fs::write(away.join("a.csv"), "").unwrap();
    fs::rename(away, logger.path("")).unwrap();
    logger.round();
    logger.append("a.csv", "3,1\n");
    logger.round();
    assert!(logger.is_unvouched("a.csv"));
}

/// A logger with so many files that most of their cursors rest.
fn crowded(change: impl FnOnce(&mut Options)) -> Logger {
    let mut logger = Logger::with(change);
    (0..CROWD).for_each(|number| logger.append(&format!("{number}.csv"), &format!("{number}\n")));
    logger.catch_up();
    assert_eq!(logger.saved.len(), CROWD);
    logger
}

const CROWD: usize = 4000;

impl Logger {
    /// Enough rounds to come to every file of a crowd twice. Returns how many bytes they saved.
    fn catch_up(&mut self) -> usize {
        let round = |_| {
            let saved = self.round();
            assert!(self.tracker.awake() <= CROWD * 2 / 3, "too many cursors are in memory");
            saved
        };
        (0..30).map(round).sum()
    }
}

#[test]
fn files_whose_cursors_rest_are_followed_through_growth_renames_restarts_and_rot() {
    let mut logger = crowded(|_| ());
    (0..CROWD).for_each(|number| logger.rename(&format!("{number}.csv"), &format!("old-{number}.csv")));
    assert_eq!(logger.catch_up(), 0);
    logger.append("old-7.csv", "more\nunended");
    assert_eq!((logger.round(), logger.catch_up()), (5, 0));
    logger.now += HOUR;
    assert_eq!(logger.catch_up(), "unended".len());

    logger.outbox.released = logger.outbox.end - 1;
    logger.round();
    logger.outbox.lost = 1;
    assert_eq!(logger.catch_up(), "7\nmore\n".len());
    logger.now += HOUR;
    assert_eq!(logger.catch_up(), "unended".len());

    (0..CROWD).step_by(100).for_each(|number| logger.append(&format!("old-{number}.csv"), "x\n"));
    logger.restart();
    assert_eq!(logger.catch_up(), CROWD / 100 * 2);
    assert_eq!([logger.read("old-3900.csv"), logger.read("old-1.csv")], ["3900\nx\n", "1\n"]);
}

#[test]
fn files_whose_cursors_rest_are_deleted_once_they_are_finished() {
    let mut logger = crowded(|options| options.delete = true);
    logger.now += HOUR;
    (0..20).for_each(|_| _ = logger.round());
    assert_eq!(fs::read_dir(logger.path("")).unwrap().count(), 0);
}

#[test]
fn resting_cursors_move_to_a_new_file_with_the_others() {
    let mut logger = crowded(|_| ());
    let sync = Box::new(|_: &File| Err(io::Error::from_raw_os_error(BAD_SECTOR)));
    let (state, surroundings) =
        (logger.dir.path().join("state"), Surroundings { sync, ..Surroundings::default() });
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    logger.append("new.csv", "1\n");
    assert_eq!(logger.catch_up(), 2);
}

#[test]
fn a_crowd_of_logs_that_are_rotated_at_once_is_not_sent_again() {
    let mut logger = crowded(|_| ());
    for number in 0..CROWD {
        logger.rename(&format!("{number}.csv"), &format!("{number}.csv.1"));
        logger.append(&format!("{number}.csv"), "x\n");
    }
    assert_eq!((0..40).map(|_| logger.round()).sum::<usize>(), CROWD * 2);
    assert_eq!([logger.read("7.csv.1"), logger.read("7.csv")], ["7\n", "x\n"]);
    assert!((0..CROWD).all(|number| !logger.is_unvouched(&format!("{number}.csv"))));
}

#[test]
fn a_crowd_of_logs_that_their_logger_deletes_in_view_and_begins_again_is_in_no_doubt() {
    let mut logger = crowded(|_| ());
    let names = Vec::from_iter((0..CROWD).map(|number| format!("{number}.csv")));
    names.iter().for_each(|name| fs::remove_file(logger.path(name)).unwrap());
    logger.catch_up();
    names.iter().for_each(|name| logger.append(name, "x\n"));
    assert_eq!(logger.catch_up(), CROWD * 2);
    assert_eq!(names.iter().filter(|name| logger.is_unvouched(name)).count(), 0);
}
