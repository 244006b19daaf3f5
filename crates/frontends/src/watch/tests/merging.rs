//! Files whose rows have all gone into another.

use super::*;

fn gzip(logger: &Logger, arguments: &[&str]) {
    let mut gzip = std::process::Command::new("gzip");
    assert!(gzip.args(arguments).current_dir(logger.path("")).status().unwrap().success());
}

#[test]
fn a_file_that_is_added_to_another_and_deleted_is_listed_only_there() {
    for (header, looks_between, is_off) in
        [("", 0, false), ("", 3, false), ("time,level\n", 0, false), ("", 0, true)]
    {
        let mut logger = Logger::new();
        logger.log("day.csv", &[&(header.to_owned() + &readings(0..10))]);
        for first in [10, 30] {
            let hours = [("a.csv", readings(first..first + 10)), ("b.csv", readings(first + 10..first + 20))];
            hours.iter().for_each(|(name, rows)| logger.log(name, &[&format!("{header}{rows}")]));
            hours.iter().for_each(|(_, rows)| logger.append("day.csv", rows));
            (0..looks_between).for_each(|_| _ = logger.round());
            hours.iter().for_each(|(name, _)| logger.remove(name));
            if is_off {
                logger.restart();
            }
        }
        logger.rest();
        logger.assert_lists(&[("day.csv", &(header.to_owned() + &readings(0..50)))]);
    }
}

#[test]
fn a_file_stays_listed_until_its_rows_are_saved_in_the_other_and_if_that_lacks_one() {
    for lacks_a_row in [false, true] {
        let (mut logger, hour) = (Logger::new(), readings(10..20));
        logger.log("day.csv", &[&readings(0..10)]);
        logger.log("hour.csv", &[&hour]);
        logger.append("day.csv", &if lacks_a_row { hour.replace(",1.12", ",9.99") } else { hour.clone() });
        logger.remove("hour.csv");
        for _ in 0..3 {
            let pieces = logger.scan().into_iter().filter(|it| it.name != "day.csv");
            let saved = pieces.filter_map(|it| logger.save(it)).collect();
            logger.settle(saved);
        }
        logger.assert_lists(&[("day.csv", &readings(0..10)), ("hour.csv", &hour)]);
        logger.restart();
        logger.rest();
        assert_eq!(logger.listed().len(), 1 + usize::from(lacks_a_row));
    }
}

#[test]
fn a_log_is_not_taken_to_be_in_one_that_gained_the_same_rows_beside_it() {
    let mut logger = Logger::new();
    logger.log("north.csv", &[&readings(0..5)]);
    for minute in 5..9 {
        logger.append("north.csv", &readings(minute..minute + 1));
        logger.log("south.csv", &[&readings(minute..minute + 1)]);
    }
    logger.remove("south.csv");
    logger.rest();
    logger.assert_lists(&[("north.csv", &readings(0..9)), ("south.csv", &readings(5..9))]);
}

#[test]
fn a_log_that_is_compressed_is_listed_once_and_is_not_sent_again() {
    for (late, is_off) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..5), &readings(5..10)]);
        logger.append("a.csv", &readings(10..10 + late));
        logger.rename("a.csv", "a.csv.1");
        gzip(&logger, &["a.csv.1"]);
        logger.append("a.csv", &readings(20..22));
        if is_off {
            logger.restart();
        }
        logger.rest();
        logger.rename("a.csv.1.gz", "a.csv.2.gz");
        logger.restart();
        assert_eq!(logger.rest(), 0);
        logger.assert_lists(&[("a.csv~", &readings(0..10 + late)), ("a.csv", &readings(20..22))]);
    }
}

#[test]
fn a_compressed_file_is_saved_if_its_original_stays_or_was_never_saved_or_is_lost() {
    let mut logger = Logger::new();
    logger.log("kept.csv", &[&readings(0..5)]);
    logger.log("lost.csv", &[&readings(5..10)]);
    logger.write("unseen.csv", readings(10..15));
    gzip(&logger, &["-k", "kept.csv"]);
    gzip(&logger, &["unseen.csv", "lost.csv"]);
    let count = |logger: &Logger| logger.listed().iter().filter(|it| it.0.ends_with(".gz")).count();
    logger.rest();
    assert_eq!(count(&logger), 2);
    logger.outbox.lost += 1;
    logger.rest();
    assert_eq!(count(&logger), 3);
}
