//! Several folders, and names that are ignored.

use super::*;

fn with_a_camera() -> Logger {
    Logger::with(|options| {
        options.folders.push(options.folders[0].with_file_name("camera"));
        fs::create_dir(&options.folders[1]).unwrap();
    })
}

#[test]
fn a_file_that_is_moved_to_another_watched_folder_is_listed_once_under_that_folders_name() {
    let mut logger = with_a_camera();
    logger.log("a.csv", &[&readings(0..5)]);
    logger.log("../camera/a.csv", &[&readings(5..9)]);
    logger.rename("a.csv", "../camera/b.csv");
    assert_eq!(logger.rest(), 0);
    logger.assert_lists(&[("camera/b.csv", &readings(0..5)), ("camera/a.csv", &readings(5..9))]);
}

#[test]
fn a_folder_that_is_gone_is_an_alert_and_the_other_is_still_saved() {
    for (gone, path, name) in [("in", "camera/a.csv", "camera/a.csv"), ("camera", "in/a.csv", "a.csv")] {
        let mut logger = with_a_camera();
        fs::remove_dir(logger.dir.path().join(gone)).unwrap();
        fs::write(logger.dir.path().join(path), "1\n").unwrap();
        assert_eq!(Vec::from_iter(logger.scan().into_iter().map(|piece| piece.name)), [name]);
        assert!(logger.tracker.trouble().gone.take().unwrap().contains(&format!("/{gone}: ")));
    }
}

#[test]
fn what_has_a_further_folders_name_in_the_first_is_an_alert() {
    let mut logger = with_a_camera();
    fs::create_dir(logger.path("camera")).unwrap();
    logger.append("../camera/a.csv", "1\n");
    assert!(logger.alert().contains("has that name too"));
    logger.assert_lists(&[("camera/a.csv", "1\n")]);
}

#[test]
fn what_is_ignored_is_neither_saved_nor_deleted_and_is_no_alert() {
    let mut logger = Logger::with(|options| {
        options.delete = true;
        options.policy.ignored = ["*.bak", "cache"].map(|it| it.parse().unwrap()).into();
    });
    fs::create_dir_all(logger.path("more/cache")).unwrap();
    std::os::unix::fs::symlink("/nowhere", logger.path("link.bak")).unwrap();
    let ignored = ["a.BAK", "more/b.bak", "more/cache/c.csv"];
    ignored.iter().chain(&["more/d.csv"]).for_each(|name| logger.append(name, "1\n"));
    logger.pause_until_deleted("more/d.csv");
    logger.assert_lists(&[("more/d.csv", "1\n")]);
    assert!(ignored.iter().all(|name| logger.path(name).exists()));
}
