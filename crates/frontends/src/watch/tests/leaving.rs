//! Files that leave the folder, or their names, with something that no reader has yet been told.

use super::*;

#[test]
fn a_last_row_with_no_ending_is_saved_though_its_file_leaves_when_it_is_not_open() {
    let mut logger = Logger::new();
    let text = |file: u64| readings(file * 3..file * 3 + 3).trim_end().to_owned();
    (0..200).for_each(|file| logger.write(&format!("{file}.csv"), text(file)));
    logger.rest();
    (0..200).for_each(|file| logger.remove(&format!("{file}.csv")));
    logger.rest();
    (0..200).for_each(|file| assert_eq!(logger.read(&format!("{file}.csv")), text(file)));
}

#[test]
fn an_edit_far_back_in_a_long_log_is_saved_though_that_leaves_the_folder() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..300_000), &readings(300_000..300_001)]);
    File::options().write(true).open(logger.path("a.csv")).unwrap().write_all_at(b"9.99", 1_600_011).unwrap();
    logger.log("a.csv", &[&readings(300_001..300_002)]);
    let edited = fs::read_to_string(logger.path("a.csv")).unwrap();
    logger.rename("a.csv", "../away");
    logger.rest();
    assert!(logger.read("a.csv") == edited);
}

#[test]
fn each_link_to_a_picture_is_saved_and_stays_listed() {
    for has_a_look_between in [false, true] {
        let mut logger = Logger::with(|it| it.policy.overwritten = vec!["latest.jpg".parse().unwrap()]);
        for number in 0..3 {
            let (name, picture) = (format!("{number}.jpg"), samples(number * 1000..number * 1000 + 1000));
            logger.write(&name, &picture);
            if has_a_look_between {
                logger.rest();
            }
            fs::hard_link(logger.path(&name), logger.path("new.tmp")).unwrap();
            logger.rename("new.tmp", "latest.jpg");
            logger.rest();
            assert!(logger.read_bytes("latest.jpg") == picture && logger.read_bytes(&name) == picture);
        }
        logger.remove("2.jpg");
        logger.rest();
        let mut names = Vec::from_iter(logger.listed().into_iter().map(|it| it.0));
        names.sort();
        assert_eq!(names, ["0.jpg", "1.jpg", "2.jpg", "latest.jpg"]);
    }
}

#[test]
fn lines_that_begin_with_a_word_are_listed_once_though_they_are_copied_and_truncated() {
    let (mut logger, text) = (Logger::new(), rows("level", 1000));
    logger.log("messages", &[&text[..1800], &text[1800..]]);
    logger.rest();
    logger.log("messages", &["level,last\n"]);
    fs::copy(logger.path("messages"), logger.path("messages.1")).unwrap();
    logger.rest();
    logger.write("messages", "");
    logger.rest();
    logger.assert_lists(&[("messages.1", &(text + "level,last\n")), ("messages", "")]);
}

#[test]
fn a_binary_log_stays_listed_though_the_next_has_the_same_long_header() {
    let mut logger = Logger::new();
    for records in [1000, 2000] {
        logger.write("a.dat", samples(0..records));
        logger.rest();
    }
    logger.restart();
    logger.write("a.dat", [samples(0..900), samples(5000..7000)].concat());
    logger.rest();
    assert_eq!(logger.listed().len(), 2);
}

#[test]
fn a_wide_log_that_is_added_to_another_is_listed_only_there() {
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let table = |minutes| {
            let text = format!("\u{feff}time,level\n{}", readings(minutes)).replace('\n', "\r\n");
            Vec::from_iter(text.encode_utf16().flat_map(order))
        };
        let mut logger = Logger::new();
        logger.write("year.txt", table(0..10));
        logger.write("today.txt", table(10..20));
        logger.rest();
        logger.write("year.txt", table(0..20));
        logger.remove("today.txt");
        logger.rest();
        assert_eq!(Vec::from_iter(logger.listed().into_iter().map(|it| it.0)), ["year.txt"]);
    }
}
