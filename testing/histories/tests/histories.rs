//! Five hundred histories keep every rule, and each old bug, put back, breaks one.

use std::ffi::OsStr;
use std::process::{Command, Output};

const HISTORIES: &str = env!("CARGO_BIN_EXE_blindmesh-histories");

/// Vouching gives a seed another story, and most seeds here were chosen without it. So their reads are also right before any
/// voucher has come.
fn without_vouching(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command.arg("--without-vouching");
    command
}

/// A bug is planted for a whole process, so each run gets its own.
fn play(seeds: u32, bug: &str) -> Output {
    play_with(&[], seeds, bug)
}

fn play_with(flags: &[&str], seeds: u32, bug: &str) -> Output {
    let program = if bug.is_empty() { HISTORIES.into() } else { blindmesh_plant::planted(HISTORIES) };
    let mut histories = without_vouching(program);
    histories
        .args(flags)
        .arg(format!("--seeds={seeds}"))
        .arg("--fail-fast")
        .env("BLINDMESH_PLANT", bug)
        .output()
        .unwrap()
}

#[test]
fn every_read_agrees_with_the_model() {
    let played = play(500, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn all_that_is_listed_has_each_of_the_loggers_rows_once() {
    let played = play_with(&["--rows"], 300, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn so_it_has_while_pieces_wait_in_the_spool() {
    let played = play_with(&["--rows", "--spool"], 300, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn no_row_that_has_arrived_is_hidden_in_any_order_of_arrival() {
    let played = play_with(&["--arrivals"], 60, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn nor_is_one_whose_pieces_waited_in_the_spool_or_that_is_read_lazily() {
    for (flag, seeds) in [("--spool", 60), ("--lazy", 6)] {
        let played = play_with(&["--arrivals", flag], seeds, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn every_reading_that_a_scan_saw_is_listed_or_an_alert_tells_of_it() {
    for flags in [&["--seen"][..], &["--seen", "--spool"]] {
        let played = play_with(flags, 100, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

/// Each of these once failed.
fn assert_each_row_once(seeds: &[u32]) {
    for seed in seeds {
        let played = play_with(&["--rows", &format!("--from={seed}")], 1, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn an_old_copy_that_a_card_brings_back_is_compared_with_its_later_self() {
    assert_each_row_once(&[485, 1014, 1451, 1698, 1843, 1874, 1897, 2125, 2251, 2333]);
}

#[test]
fn an_old_copy_is_found_under_the_name_that_its_file_had_before_it_was_moved_unseen() {
    assert_each_row_once(&[4647]);
}

#[test]
fn a_file_whose_first_part_an_old_card_signs_again_is_not_listed_aside_as_well() {
    assert_each_row_once(&[4338, 4828]);
}

#[test]
fn an_old_copy_that_a_rotation_has_copied_before_any_look_is_compared_too() {
    assert_each_row_once(&[5333]);
}

#[test]
fn a_rotated_log_is_not_overwritten_by_another_cards() {
    assert_each_row_once(&[1036]);
}

#[test]
fn bytes_that_were_lost_with_a_card_raise_no_alarm_of_shared_rows() {
    assert_each_row_once(&[2132, 2306, 2994]);
}

#[test]
fn a_lazy_read_gives_what_the_whole_catalog_does_and_at_least_its_warnings() {
    for (loggers, seeds) in [("--without-clocks", 20), ("--live", 20), ("--rows", 10), ("--forgetful", 10)] {
        let played = play_with(&["--lazy", loggers], seeds, "");
        let said = String::from_utf8_lossy(&played.stdout);
        assert!(played.status.success() && !said.contains("that_skipped: 0"), "{said}");
    }
}

#[test]
fn a_lazy_read_of_a_stolen_gateway_takes_no_unread_part_for_a_gap_and_no_suspect_twin_for_true() {
    for flags in [&["--lazy", "--rows", "--from=30"][..], &["--lazy", "--from=128"]] {
        let played = play_with(flags, 1, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

/// Each of these once failed, with vouching.
fn assert_lazy_reads_agree(seeds: &[u32]) {
    assert_lazy_reads_agree_with(&[], seeds);
}

fn assert_lazy_reads_agree_with(flags: &[&str], seeds: &[u32]) {
    for seed in seeds {
        let played = Command::new(HISTORIES)
            .args(flags)
            .args(["--lazy", &format!("--replay={seed}")])
            .output()
            .unwrap();
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn a_lazy_listing_warns_of_the_same_folded_file_in_whatever_order_its_parts_came() {
    assert_lazy_reads_agree(&[71413, 71464, 71475, 71695, 71702]);
}

#[test]
fn a_lazy_listing_reads_the_lives_that_show_a_file_to_be_folded() {
    assert_lazy_reads_agree(&[131_000_281]);
}

#[test]
fn a_lineage_that_two_disks_have_ended_at_one_ordinal_is_listed_alike_in_any_order_of_arrival() {
    assert_lazy_reads_agree_with(&["--without-clocks"], &[130_000_586]);
}

#[test]
fn a_lazy_read_warns_of_half_a_row_in_a_file_that_was_saved_again() {
    assert_lazy_reads_agree_with(&["--without-clocks"], &[133_000_686]);
}

#[test]
fn a_lazy_read_warns_of_a_conflict_before_a_moved_files_start_and_of_a_loss_beside_a_trusted_twin() {
    assert_lazy_reads_agree_with(&["--forgetful"], &[132_000_106, 132_000_324]);
}

#[test]
fn a_lazy_read_finds_where_a_gap_starts_behind_an_empty_part() {
    assert_lazy_reads_agree(&[71482]);
}

#[test]
fn a_lazy_read_warns_of_retracted_rows_that_a_renamed_file_had() {
    let played = play_with(&["--lazy", "--live", "--from=1023"], 1, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn a_chain_of_files_that_no_gateway_saw_replaced_raises_no_false_alarm() {
    let played = play_with(&["--live", "--from=10155"], 1, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn so_does_every_read_of_rows_that_are_gathered_while_the_link_is_up() {
    let mut histories = without_vouching(HISTORIES);
    let played = histories.args(["--seeds=300", "--fail-fast", "--live"]).output().unwrap();
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn no_deleted_log_drops_out_of_the_reads_in_silence() {
    let mut histories = without_vouching(HISTORIES);
    let played = histories.args(["--seeds=500", "--fail-fast", "--deleting"]).output().unwrap();
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn a_watcher_that_deletes_what_is_confirmed_deletes_nothing_unpublished_and_hides_no_row() {
    for loggers in [None, Some("--rows")] {
        let flags = ["--seeds=200", "--fail-fast", "--deleting", "--once-confirmed"];
        let played = without_vouching(HISTORIES).args(flags).args(loggers).output().unwrap();
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn a_write_that_adds_no_row_is_not_gathered_into_rows_that_another_disk_has_gone_on_from() {
    let flags = ["--deleting", "--many-cursors=1", "--from=3680", "--seeds=1"];
    let played = without_vouching(HISTORIES).args(flags).output().unwrap();
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

/// Each of these once failed, with no clocks. It is played with them too.
fn assert_pass(seeds: &[u32]) {
    for (seed, clocks) in seeds.iter().flat_map(|seed| [(seed, Some("--without-clocks")), (seed, None)]) {
        let mut histories = without_vouching(HISTORIES);
        let played = histories.args([&format!("--from={seed}"), "--seeds=1"]).args(clocks).output().unwrap();
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn the_rest_of_a_batch_that_forks_is_a_conflict_too() {
    assert_pass(&[22265, 90796]);
}

#[test]
fn a_file_that_another_disk_emptied_or_cut_back_is_a_conflict() {
    assert_pass(&[495, 641, 1424, 433, 1150]);
}

#[test]
fn a_fork_that_no_batch_shows_is_a_conflict() {
    assert_pass(&[
        16434, 25299, 27376, 37578, 38738, 42777, 43691, 58813, 59750, 62096, 69790, 74150, 75824, 79337,
        85313, 87713, 87984, 96868, 98889, 99381,
    ]);
}

#[test]
fn a_file_that_is_found_just_as_the_last_scan_left_it_is_no_new_write() {
    assert_pass(&[4_016_991, 5_076_945, 5_082_791, 5_094_643]);
}

#[test]
fn a_file_that_grew_and_was_renamed_never_reads_short_under_its_new_name() {
    assert_pass(&[168, 222, 1346, 1816]);
}

#[test]
fn cursors_from_after_a_gathering_are_not_believed_over_held_rows_that_rot_has_let_go() {
    assert_pass(&[5_067_606]);
}

#[test]
fn a_renamed_file_that_is_saved_again_after_rot_casts_no_doubt_on_its_new_name() {
    assert_pass(&[1239, 1484, 1743, 1925]);
}

#[test]
fn a_renamed_file_warns_neither_of_what_came_after_it_nor_of_what_another_name_still_reads_as() {
    assert_pass(&[972, 1222, 4676, 5940]);
}

/// The first history of real loggers that fails with this bug must fail in this way.
fn assert_rows_show(bug: &str, fault: &str) {
    let said = String::from_utf8_lossy(&play_with(&["--rows", "--threads=1"], 300, bug).stdout).into_owned();
    assert!(said.starts_with("seed ") && said.lines().next().is_some_and(|it| it.contains(fault)), "{said}");
}

#[test]
fn a_moved_file_that_is_counted_twice_is_caught() {
    assert_rows_show("moved-file-stays", "twice");
}

#[test]
fn a_rotation_that_hides_older_rows_is_caught() {
    assert_rows_show("superseded-log-goes", "hidden");
}

#[test]
fn half_a_row_is_caught() {
    assert_rows_show("half-row-saved", "torn");
}

#[test]
fn rows_that_are_lost_when_a_log_is_moved_out_are_caught() {
    assert_rows_show("moved-out-undrained", "missing");
}

#[test]
fn each_way_to_break_a_watched_folders_promises_is_caught() {
    for (bug, fault) in [
        ("move-by-equal-bytes", "missing"),
        ("trust-the-length", "missing"),
        ("unended-line-dropped", "the unended line"),
        ("only-a-descriptor", "missing"),
        ("every-version-listed", "cluttered"),
        ("grown-log-folded", "missing"),
        ("fold-in-silence", "hidden"),
        ("shared-rows-unseen", "twice"),
    ] {
        let said =
            String::from_utf8_lossy(&play_with(&["--arrivals", "--spool"], 60, bug).stdout).into_owned();
        assert!(said.starts_with("seed ") && said.lines().any(|it| it.contains(fault)), "{bug}: {said}");
    }
}

macro_rules! caught {
    ($($name:ident: $bug:literal,)*) => {$(
        #[test]
        fn $name() {
            assert!(String::from_utf8_lossy(&play(5000, $bug).stdout).starts_with("seed "));
        }
    )*};
}

caught! {
    ordering_versions_by_the_clock_is_caught: "order-by-clock",
    a_disk_that_ignores_its_predecessor_is_caught: "ignore-frontier",
    stitching_by_offsets_alone_is_caught: "stitch-by-offset",
    a_conflict_that_is_not_shown_is_caught: "hide-conflicts",
    a_rename_that_is_not_saved_is_caught: "rename-unannounced",
    cursors_that_are_believed_over_their_outbox_are_caught: "trust-cursors",
    deleting_a_file_whose_parts_were_not_read_back_is_caught: "delete-unverified",
    a_rewrite_with_the_same_bytes_that_is_not_saved_is_caught: "rewrite-unannounced",
    gathering_that_drops_rows_it_does_not_know_of_is_caught: "gather-without-counting",
}

#[test]
fn a_merge_that_an_old_card_repeats_hides_no_later_copy() {
    let played = play_with(&["--rows", "--many-cursors=2", "--past-doubles", "--from=779"], 1, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn a_file_that_is_renamed_onto_an_empty_one_is_followed_there_and_not_into_its_twin() {
    assert_each_row_once(&[100_235, 8_003_995]);
}

#[test]
fn moves_around_cards_that_are_put_back_keep_both_promises() {
    assert_each_row_once(&[10_018_741, 10_011_458, 10_017_998, 10_020_212, 8_005_480]);
}

#[test]
fn a_recording_warns_though_its_twin_is_left_out_and_no_file_is_left_out_for_one_with_a_gap() {
    for flags in [
        &["--from=40004033"][..],
        &["--from=40002005", "--deleting", "--once-confirmed"],
        &["--from=40005107", "--spool"],
        &["--from=31000571", "--spool"],
    ] {
        let played = play_with(&[&["--rows"], flags].concat(), 1, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn a_log_that_never_grew_is_carried_into_its_copy_once_it_is_emptied() {
    assert_each_row_once(&[40_008_112, 40_008_121]);
}

#[test]
fn a_logs_unended_line_warns_though_it_looks_whole() {
    assert_each_row_once(&[10_019_732]);
    let played = play_with(&["--rows", "--spool", "--from=40009166"], 1, "");
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn an_old_copy_is_compared_though_the_card_knew_its_name_or_has_signed_its_first_move_again() {
    assert_each_row_once(&[10_007_228, 10_008_214]);
}

fn assert_each_row_once_from_the_spool(seeds: &[u32]) {
    for seed in seeds {
        let played = play_with(&["--rows", "--spool", &format!("--from={seed}")], 1, "");
        assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stdout));
    }
}

#[test]
fn the_table_has_the_rows_of_another_cards_branch_that_fill_a_gap() {
    assert_each_row_once(&[50_008_185]);
}

#[test]
fn a_forerunners_move_outlasts_a_kill() {
    assert_each_row_once_from_the_spool(&[50_009_028, 70_300_388]);
}

#[test]
fn an_old_backlog_that_is_listed_aside_is_compared_with_the_files_of_lesser_eras() {
    assert_each_row_once_from_the_spool(&[50_013_113]);
}

#[test]
fn a_recording_whose_zeros_were_lost_from_the_spool_is_no_twin_and_moves_from_what_was_saved() {
    assert_each_row_once_from_the_spool(&[50_001_086, 50_005_131, 50_013_000]);
}

fn assert_all_pass_with_vouching(flags: &[&str], from: u32, count: u32) {
    let seeds = [format!("--from={from}"), format!("--seeds={count}")];
    let played = Command::new(HISTORIES).args(flags).args(seeds).arg("--fail-fast").output().unwrap();
    assert!(played.status.success(), "{flags:?}: {}", String::from_utf8_lossy(&played.stdout));
}

#[test]
fn a_card_that_vouches_for_its_files_keeps_every_rule() {
    for flags in [&[][..], &["--live"], &["--deleting"]] {
        assert_all_pass_with_vouching(flags, 0, 60);
    }
}

#[test]
fn a_card_that_vouches_for_its_files_has_each_row_listed_once() {
    assert_all_pass_with_vouching(&["--rows", "--spool"], 0, 60);
    assert_all_pass_with_vouching(&["--rows"], 0, 60);
}

fn assert_pass_with_vouching(flags: &[&str], seeds: &[u32]) {
    seeds.iter().for_each(|&seed| assert_all_pass_with_vouching(flags, seed, 1));
}

#[test]
fn a_forerunner_moves_though_a_kill_took_back_all_of_the_file_that_had_moved() {
    assert_pass_with_vouching(&["--rows", "--spool"], &[105, 60_200_710]);
}

#[test]
fn a_log_that_leaves_beside_its_copy_has_its_last_row_saved() {
    assert_pass_with_vouching(&["--rows", "--spool"], &[387]);
}

#[test]
fn an_unended_line_may_follow_the_move_of_a_file_that_was_overwritten() {
    assert_pass_with_vouching(&[], &[193]);
}

#[test]
fn copies_that_come_back_or_are_edited_and_moved_while_the_gateway_is_off_warn() {
    assert_pass_with_vouching(&["--rows", "--spool"], &[60_100_188, 60_100_464]);
    assert_pass_with_vouching(&["--rows"], &[60_400_094, 60_400_921, 60_500_502, 60_500_706]);
}

#[test]
fn a_file_that_leaves_while_its_forerunner_moves_is_saved_by_the_name_that_it_last_had() {
    assert_pass_with_vouching(&[], &[60_601_925]);
}

#[test]
fn a_lone_heading_is_no_twin_of_a_new_log() {
    assert_pass_with_vouching(&["--rows", "--spool"], &[60_100_649]);
}

#[test]
fn a_branch_is_not_hidden_by_the_made_up_name_that_another_card_gave_its_file() {
    assert_pass_with_vouching(&["--rows", "--spool"], &[80_100_399]);
}

#[test]
fn a_log_whose_first_piece_was_lost_has_grown_and_its_half_row_waits() {
    assert_each_row_once_from_the_spool(&[80_300_774]);
}

#[test]
fn a_log_that_a_restored_card_last_saw_in_mid_row_is_no_table_that_is_written_whole() {
    assert_each_row_once_from_the_spool(&[100_300_900]);
}

#[test]
fn a_recording_is_compared_with_another_cards_copy_of_a_successor_that_has_a_gap() {
    assert_pass_with_vouching(&["--rows"], &[100_400_821]);
}

#[test]
fn the_branch_that_another_card_of_its_era_gave_a_log_is_listed() {
    assert_pass_with_vouching(&["--rows"], &[110_100_218]);
}

#[test]
fn a_recording_is_compared_with_what_began_as_its_successor_was_folded() {
    assert_pass_with_vouching(&["--rows"], &[110_100_428]);
}

#[test]
fn an_old_copy_that_has_grown_is_compared_whatever_its_name() {
    assert_pass_with_vouching(&["--rows"], &[110_101_145]);
    assert_pass_with_vouching(&["--rows", "--spool"], &[110_301_639]);
}

#[test]
fn a_rival_stays_one_if_only_a_third_disk_has_its_file_under_another_name() {
    assert_pass_with_vouching(&[], &[131_000_573]);
}

#[test]
fn a_twin_that_is_left_out_for_a_file_raises_no_alarm_there() {
    assert_pass_with_vouching(&["--rows"], &[140_000_013]);
}

#[test]
fn rows_that_were_saved_before_a_kill_stay_listed_though_their_log_is_emptied_as_they_are_saved_again() {
    assert_pass_with_vouching(&["--rows"], &[140_000_020]);
}

#[test]
fn a_log_that_is_emptied_in_mid_row_is_no_table_that_is_written_whole() {
    assert_pass_with_vouching(&["--rows"], &[151_002_033]);
}

#[test]
fn a_fold_warns_of_the_rows_that_an_earlier_card_gave_a_file_which_is_empty_on_the_last() {
    assert_pass_with_vouching(&["--rows"], &[151_002_179]);
}
