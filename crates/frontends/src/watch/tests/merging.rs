//! Files whose rows have all gone into another.

use super::*;

const COMPRESSORS: [(&str, &str); 4] =
    [("gzip", "gz"), ("bzip2", "bz2"), ("xz", "xz"), ("zstd -q --rm", "zst")];

fn shell(logger: &Logger, command: &str) {
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-c", command]).current_dir(logger.path("")).status().unwrap().success());
}

#[test]
fn a_packed_copy_is_saved_if_its_log_is_declared_overwritten() {
    let mut logger = Logger::with(|options| options.policy.overwritten = vec!["today.csv".parse().unwrap()]);
    logger.log("today.csv", &[&readings(0..100), &readings(100..200)]);
    shell(&logger, "gzip -c today.csv > day-1.csv.gz && rm today.csv");
    logger.rest();
    assert_eq!(logger.read_bytes("day-1.csv.gz"), fs::read(logger.path("day-1.csv.gz")).unwrap());
}

#[test]
fn several_logs_that_are_packed_as_one_file_are_not_joined() {
    for packing in ["gzip -c a.csv b.csv > all.gz", "cat a.csv b.csv | gzip > all.gz"] {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..100), &readings(100..200)]);
        logger.log("b.csv", &[&readings(200..300), &readings(300..400)]);
        shell(&logger, &format!("{packing} && rm a.csv b.csv"));
        logger.rest();
        assert_eq!(Vec::from_iter(logger.listed().into_iter().map(|it| it.0)), ["a.csv", "b.csv", "all.gz"]);
    }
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
    let cases = [(0, false), (2, false), (0, true), (2, true)];
    for ((late, is_off), (compress, ending)) in
        cases.into_iter().flat_map(|it| COMPRESSORS.map(|by| (it, by)))
    {
        let mut logger = Logger::new();
        logger.log("a.csv", &[&readings(0..5), &readings(5..10)]);
        logger.append("a.csv", &readings(10..10 + late));
        logger.rename("a.csv", "a.csv.1");
        shell(&logger, &format!("{compress} a.csv.1"));
        logger.append("a.csv", &readings(20..22));
        if is_off {
            logger.restart();
        }
        logger.rest();
        logger.rename(&format!("a.csv.1.{ending}"), &format!("a.csv.2.{ending}"));
        logger.restart();
        assert_eq!(logger.rest(), 0);
        logger.assert_lists(&[("a.csv~", &readings(0..10 + late)), ("a.csv", &readings(20..22))]);
    }
}

#[test]
fn a_log_that_is_compressed_with_only_its_header_is_listed_once() {
    for rotation in ["gzip a.csv", "mv a.csv a.csv.1 && gzip a.csv.1"] {
        let mut logger = Logger::new();
        logger.append("a.csv", "time,level\n");
        logger.rest();
        shell(&logger, rotation);
        logger.rest();
        logger.assert_lists(&[("a.csv", "time,level\n")]);
    }
}

#[test]
fn a_compressed_file_is_saved_if_its_original_stays_or_was_never_saved_or_is_lost() {
    let mut logger = Logger::new();
    logger.log("kept.csv", &[&readings(0..5)]);
    logger.log("lost.csv", &[&readings(5..10)]);
    logger.write("unseen.csv", readings(10..15));
    shell(&logger, "gzip -k kept.csv && gzip unseen.csv lost.csv");
    let count = |logger: &Logger| logger.listed().iter().filter(|it| it.0.ends_with(".gz")).count();
    logger.rest();
    assert_eq!(count(&logger), 2);
    logger.outbox.lost += 1;
    logger.rest();
    assert!(logger.saved.iter().any(|it| it.0 == "lost.csv.gz"));
    assert_eq!(count(&logger), 2, "the log has arrived after all");
    logger.saved.retain(|it| it.0 != "lost.csv");
    assert_eq!(count(&logger), 3);
}

#[test]
fn a_log_that_is_copied_truncated_and_compressed_is_listed_once_wherever_the_looks_fall() {
    let steps =
        ["cp a.csv a.csv.1", ": > a.csv", ": > a.csv.1.gz", "gzip < a.csv.1 >> a.csv.1.gz", "rm a.csv.1"];
    let rows = readings(0..12);
    for late in ["", &readings(10..12), readings(10..12).trim_end()] {
        for choice in 0..3_usize.pow(4) {
            let (mut logger, saved) = (Logger::new(), readings(0..10));
            logger.log("a.csv", &[&readings(0..5), &readings(5..10)]);
            logger.append("a.csv", late);
            let looks = [1, 3, 9, 27, 81].map(|digit| choice / digit % 3);
            println!("{looks:?} looks, after {late:?}");
            for (step, looks) in steps.into_iter().zip(looks) {
                shell(&logger, step);
                (0..looks).for_each(|_| _ = logger.round());
            }
            logger.append("a.csv", &readings(20..22));
            logger.rest();
            let mut texts = Vec::from_iter(logger.listed().into_iter().map(|(_, text)| text));
            texts.sort_by_key(String::len);
            assert_eq!(texts, [&readings(20..22), &rows[..saved.len() + late.len()]]);
        }
    }
}

/// A listing takes time, so it can have the log as it was before the rotation, and lack the copy as after it.
#[test]
fn a_log_is_listed_once_if_its_copy_is_seen_to_go_before_it_is_seen_to_be_truncated() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..5), &readings(5..10)]);
    for step in ["cp a.csv a.csv.1", "gzip a.csv.1", ": > a.csv"] {
        shell(&logger, step);
        logger.round();
    }
    logger.append("a.csv", &readings(20..22));
    logger.rest();
    logger.assert_lists(&[("a.csv.1", &readings(0..10)), ("a.csv", &readings(20..22))]);
}

#[test]
fn a_file_that_is_deleted_beside_its_copy_keeps_its_name_and_the_copy_is_not_saved_again() {
    for (is_declared, more) in [(false, 0), (true, 0), (false, 500)] {
        let mut logger =
            Logger::with(|it| it.policy.overwritten.extend(is_declared.then(|| "b.csv".parse().unwrap())));
        logger.log("a.csv", &[&readings(0..300)]);
        logger.log("b.csv", &[&readings(0..300), &readings(300..300 + more)]);
        logger.remove("a.csv");
        assert_eq!(logger.rest(), 0);
        logger.assert_lists(&[("a.csv", &readings(0..300)), ("b.csv", &readings(0..300 + more))]);
    }
}

#[test]
fn a_dry_day_is_not_taken_for_the_last_one_that_was_deleted() {
    let day =
        String::from_iter((0..1440).map(|minute| format!("{:02}:{:02},0.0\n", minute / 60, minute % 60)));
    for next in ["rain.csv", "rain-2.csv"] {
        let mut logger = Logger::new();
        logger.write_at("rain.csv", &day, UNIX_EPOCH + HOUR);
        logger.rest();
        logger.remove("rain.csv");
        logger.rest();
        logger.write_at(next, &day, UNIX_EPOCH + HOUR * 25);
        logger.rest();
        let first = logger.saved[0].1.file;
        assert!(logger.last_under(next).1.file != first && logger.read(next) == day);
    }
}

#[test]
fn a_merge_is_announced_by_the_look_that_saves_its_rows() {
    let mut logger = Logger::new();
    logger.log("day.csv", &[&readings(0..10)]);
    logger.log("hour.csv", &[&readings(10..20)]);
    logger.append("day.csv", &readings(10..20));
    logger.remove("hour.csv");
    logger.round();
    logger.assert_lists(&[("day.csv", &readings(0..20))]);
}

#[test]
fn a_file_that_is_copied_slowly_and_then_deleted_names_its_copy_for_readers_to_warn_of() {
    let (mut logger, text) = (Logger::new(), readings(0..300));
    logger.log("a.csv", &[&text]);
    logger.log("b.csv", &[&text[..20], &text[20..]]);
    logger.remove("a.csv");
    assert_eq!(logger.rest(), 0);
    let [original, copy] = ["a.csv", "b.csv"].map(|name| logger.last_under(name).1.file);
    assert_eq!(logger.last_under(&merged_name(!original)).1.warrant, Some(Warrant::Twin(copy)));
}

#[test]
fn a_compressed_copy_is_not_saved_though_the_gateway_stops_after_the_first_look_at_it() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
    shell(&logger, "gzip -c a.csv > a.csv.1.gz && rm a.csv");
    logger.log("a.csv", &[&readings(20..22)]);
    logger.restart();
    logger.rest();
    logger.assert_lists(&[("a.csv~", &readings(0..20)), ("a.csv", &readings(20..22))]);
}

#[test]
fn a_log_that_is_emptied_after_its_compressed_copy_was_saved_is_listed_once() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
    shell(&logger, "gzip -c a.csv > a.csv.1.gz");
    logger.rest();
    logger.write("a.csv", "");
    logger.rest();
    shell(&logger, "mv a.csv.1.gz a.csv.2.gz");
    logger.restart();
    logger.rest();
    logger.assert_lists(&[("a.csv~", &readings(0..20)), ("a.csv", "")]);
}

#[test]
fn a_merge_during_a_restart_is_found_in_a_folder_that_takes_several_looks() {
    let mut logger = Logger::new();
    (0..2500).for_each(|number| logger.write(&format!("{number}.txt"), format!("exposure {number}\n")));
    logger.rest();
    logger.log("year.csv", &[&readings(0..10), &readings(10..20)]);
    logger.log("today.csv", &[&readings(20..30), &readings(30..40)]);
    logger.append("year.csv", &readings(20..40));
    logger.remove("today.csv");
    logger.restart();
    (0..2).for_each(|_| _ = logger.rest());
    assert!(logger.saved.iter().any(|(_, part, _)| matches!(part.warrant, Some(Warrant::Within(..)))));
}

#[test]
fn a_compressed_copy_that_is_saved_after_a_loss_names_its_log() {
    let mut logger = Logger::new();
    logger.log("a.csv", &[&readings(0..10), &readings(10..20)]);
    shell(&logger, "gzip a.csv");
    logger.rest();
    logger.outbox.lost = 1;
    logger.rest();
    assert_eq!(
        logger.last_under("a.csv.gz").1.warrant,
        Some(Warrant::Twin(logger.last_under("a.csv").1.file))
    );
}

#[test]
fn a_stretch_that_stands_for_one_gauges_day_does_not_hide_anothers_that_is_deleted_later() {
    let mut logger = Logger::new();
    logger.log("year.csv", &[&readings(0..10)]);
    ["north.csv", "south.csv"].iter().for_each(|name| logger.log(name, &[&readings(10..20)]));
    shell(&logger, "cat north.csv >> year.csv && rm north.csv");
    logger.rest();
    logger.remove("south.csv");
    logger.rest();
    assert_eq!(logger.listed().iter().filter(|it| it.1.contains(&readings(10..20))).count(), 2);
}

#[test]
fn an_old_dry_day_that_is_deleted_is_not_merged_into_one_that_passed_while_the_gateway_was_off() {
    let mut logger = Logger::new();
    logger.log("monday.csv", &["00:00,0.0\n", "12:00,0.0\n"]);
    logger.write("tuesday.csv", "00:00,0.0\n12:00,0.0\n");
    logger.restart();
    logger.rest();
    logger.remove("monday.csv");
    logger.rest();
    assert_eq!(logger.listed().len(), 2);
}
