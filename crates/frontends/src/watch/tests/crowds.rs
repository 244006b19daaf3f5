//! Folders with more files than a gateway keeps in memory.

use super::*;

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
    let files = BTreeMap::from_iter(logger.saved.iter().map(|(name, part, _)| (part.file, name)));
    assert_eq!((files.len(), files.values().filter(|name| name.ends_with(".1")).count()), (CROWD * 2, CROWD));
}

#[test]
fn a_crowd_of_logs_that_their_logger_deletes_in_view_and_begins_again_all_stay_listed() {
    let mut logger = crowded(|_| ());
    let names = Vec::from_iter((0..CROWD).map(|number| format!("{number}.csv")));
    names.iter().for_each(|name| logger.remove(name));
    logger.catch_up();
    names.iter().for_each(|name| logger.append(name, "x\n"));
    assert_eq!(logger.catch_up(), CROWD * 2);
    assert!(logger.saved.iter().all(|(_, part, _)| part.displaces != Some(Displaces::Version)));
}

/// ext4 gives out inodes again in their order. So in this order, each new file has that of a name whose turn comes much later.
#[test]
fn a_crowd_of_new_logs_on_the_inodes_of_others_that_have_gone_takes_little_memory() {
    let mut logger = crowded(|_| ());
    (0..CROWD).for_each(|number| logger.remove(&format!("{number}.csv")));
    logger.catch_up();
    (CROWD / 2..CROWD).chain(0..CROWD / 2).for_each(|number| logger.append(&format!("{number}.csv"), "x\n"));
    assert_eq!(logger.catch_up(), CROWD * 2);
}

#[test]
fn files_that_have_gone_are_remembered_only_so_far_as_the_folder_once_had_as_many() {
    let mut logger = Logger::with(|options| options.delete = true);
    for day in 0..12 {
        (0..500).for_each(|number| logger.append(&format!("{day}-{number}.csv"), "1\n"));
        logger.pause_until_deleted(&format!("{day}-499.csv"));
    }
    logger.round();
    let slots = fs::metadata(logger.dir.path().join("state/cursors")).unwrap().len() as usize / SLOT_BYTES;
    assert!(slots <= 4096 + 2 * 500 + 1 && logger.tracker.awake() == 0, "{slots}");
}

#[test]
fn live_logs_are_saved_at_the_first_look_after_a_restart_and_beside_a_crowd_of_new_files() {
    let mut logger = crowded(|_| ());
    let logs = Vec::from_iter((0..CROWD).step_by(100).map(|number| format!("{number}.csv")));
    logger.restart();
    (0..CROWD).for_each(|number| logger.append(&format!("new-{number}.csv"), "1\n"));
    logs.iter().for_each(|name| logger.append(name, "x\n"));
    logger.round();
    assert!(logs.iter().all(|name| logger.read(name).ends_with("x\n")));
}

#[test]
fn finished_files_that_are_not_confirmed_stay_and_their_cursors_rest() {
    let mut logger = crowded(|options| (options.delete, options.delete_unsent) = (true, false));
    logger.outbox.released = logger.outbox.end;
    logger.now += HOUR;
    logger.catch_up();
    assert_eq!(fs::read_dir(logger.path("")).unwrap().count(), CROWD);
}

#[test]
fn a_sweep_ends_with_every_earlier_file_saved_though_new_ones_come_faster_than_any_round() {
    let mut logger = Logger::new();
    (0..CROWD).for_each(|number| logger.append(&format!("{number}.csv"), &format!("{number}\n")));
    logger.tracker.begin_sweep();
    for round in 0.. {
        assert!(round < 12, "it never ends");
        logger.round();
        if logger.tracker.has_swept() {
            break;
        }
        (0..600).for_each(|number| {
            logger.append(&format!("new-{round}-{number}.csv"), &format!("{round},{number}\n"))
        });
    }
    assert!((0..CROWD).all(|number| logger.read(&format!("{number}.csv")) == format!("{number}\n")));
}

#[test]
fn the_cursors_of_a_very_large_folder_rest_outside_memory_and_are_found_even_if_that_file_fails() {
    let mut logger = Logger::new();
    let surroundings = Surroundings { many_cursors: 16, ..Surroundings::default() };
    let state = logger.dir.path().join("state");
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    (0..400).for_each(|number| logger.append(&format!("{number}.csv"), &format!("{number}\n")));
    let catch_up = |logger: &mut Logger| (0..200).map(|_| logger.round()).sum::<usize>();
    catch_up(&mut logger);
    assert_eq!((logger.saved.len(), logger.tracker.resting().shelf.bytes_in_memory()), (400, 0));
    assert!(logger.tracker.awake() < 50);
    for is_failing in [false, true] {
        if is_failing {
            logger.tracker.resting().shelf.fail();
        }
        (0..400).step_by(40).for_each(|number| logger.append(&format!("{number}.csv"), "x\n"));
        assert_eq!(catch_up(&mut logger), 20);
    }
    assert_eq!((logger.listed().len(), logger.read("360.csv").as_str()), (400, "360\nx\nx\n"));
}

#[test]
fn a_shelf_that_could_not_be_read_is_made_again_though_nothing_is_put_on_it() {
    let mut logger = Logger::new();
    let surroundings = Surroundings { many_cursors: 16, ..Surroundings::default() };
    let state = logger.dir.path().join("state");
    logger.tracker = Tracker::open(&state, logger.options.clone(), logger.outbox, surroundings).unwrap();
    (0..400).for_each(|number| logger.append(&format!("{number}.csv"), &format!("{number}\n")));
    (0..200).for_each(|_| _ = logger.round());
    logger.tracker.resting().shelf.fail();
    assert_eq!(logger.round(), 0);
    assert!(logger.tracker.resting().shelf.bytes_in_memory() > 0);
}
