//! Real S3 clients against a mesh of real processes. Each test here runs the function of the same name
//! in `clients.py`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use blindmesh_lab::harness::{Fleet, Node, Role};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

fn run(test: &str, gateways: usize) -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    fleet.enrol(Role::Archive, 3)?;
    fleet.enrol(Role::Gateway, gateways)?;
    let serving = || fleet.nodes().iter().filter(|node| node.role() != Role::Archive);
    serving().for_each(|node| node.add_flags(["--s3", "0"]));
    fleet.start_all()?;
    fleet.converge()?;
    let mut nodes = serde_json::Map::new();
    for node in fleet.nodes() {
        let s3 = (node.role() != Role::Archive).then(|| bucket(node)).transpose()?;
        let described = json!({"dir": node.dir(), "log": node.log_path(), "pid": node.pid(), "s3": s3});
        nodes.insert(node.name().to_owned(), described);
    }

    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let output = Command::new(here.join("../../.venv/bin/python"))
        .arg(here.join("tests/s3/clients.py"))
        .args([test, &json!({"binary": BINARY, "nodes": nodes}).to_string()])
        .current_dir(fleet.root())
        // Nothing of the user's own AWS settings or proxies.
        .env_clear()
        .envs([("PATH", std::env::var_os("PATH").unwrap_or_default()), ("HOME", fleet.root().into())])
        .output()
        .context("the S3 clients are missing: run scripts/install-test-tools.sh")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// What `s3-credentials` prints, and the `url` from the node's log.
fn bucket(node: &Node) -> Result<Value> {
    let (mut bucket, log): (Value, _) = (node.json(&["s3-credentials"])?, node.log());
    let line = log.lines().find(|line| line.contains("serving S3")).context("it is not serving S3")?;
    let mut words = line.split([' ', '=', '"']);
    bucket["url"] =
        words.find(|word| word.starts_with("http://127.0.0.1:")).context("not on loopback")?.into();
    Ok(bucket)
}

macro_rules! tests {
    ($($name:ident: $gateways:literal,)*) => {$(
        #[test]
        fn $name() -> Result<()> {
            run(stringify!($name), $gateways)
        }
    )*};
}

tests! {
    boto3_writes_on_a_gateway_and_reads_on_an_analyst: 1,
    a_replacement_takes_the_keys_that_the_old_gateway_took: 1,
    a_date_does_not_show_that_a_file_is_unchanged_once_a_retracted_part_is_back: 1,
    the_start_of_a_long_file_is_refused_and_can_be_read_by_its_version: 1,
    a_file_with_a_retracted_part_or_a_suspect_successor_fails_every_client_until_that_is_accepted: 2,
    boto3_lists_with_prefixes_delimiters_and_pages: 2,
    a_laptop_gives_md5s_as_etags_and_keeps_none: 1,
    only_an_etag_shows_that_a_file_has_not_changed: 1,
    a_date_shows_that_a_file_has_not_changed_if_its_name_has_had_no_other_version: 1,
    a_request_may_be_dated_by_its_date_header: 1,
    keys_with_tabs_are_listed_in_order_and_any_delimiter_cuts_the_key_itself: 0,
    no_form_of_signature_outlives_its_date: 0,
    a_backlog_stops_no_read_and_no_listing: 1,
    a_bulky_backlog_stops_no_read_and_no_listing: 1,
    no_listing_lets_a_copy_of_a_doubtful_file_pass_for_current: 1,
    no_head_lets_a_copy_of_a_doubtful_file_pass_for_current: 1,
    a_doubtful_file_that_is_empty_is_not_read_from_its_listing: 1,
    a_list_of_versions_goes_on_after_a_file_that_has_grown: 1,
    a_query_goes_on_while_its_files_grow_and_fails_if_one_is_replaced: 1,
    a_file_that_was_fetched_ahead_is_not_given_once_it_is_replaced_or_retracted: 1,
    an_upload_is_completed_though_its_client_has_given_up: 1,
    a_put_that_was_given_up_does_not_pass_the_next: 1,
    a_completion_that_was_given_up_does_not_pass_a_later_write: 1,
    an_upload_is_either_aborted_or_saved: 1,
    a_folders_marker_is_no_file_outside_s3: 0,
    odd_keys_are_kept_apart_and_listed_in_order_on_pages_of_any_size: 0,
    no_key_from_a_gateway_leads_a_client_or_get_out_of_its_folder: 1,
    a_date_or_a_resumed_range_never_joins_two_versions: 1,
    a_guest_reads_its_station_and_is_denied_the_others_and_every_write: 2,
    what_is_not_allowed_gets_a_proper_error: 1,
    the_answer_to_an_empty_upload_is_not_taken_for_the_next: 1,
    a_call_that_is_not_known_is_not_taken_for_another: 1,
    a_body_that_is_not_what_it_claims_is_not_saved: 1,
    a_completion_is_held_to_each_checksum_that_it_gives: 1,
    a_completion_that_is_repeated_with_a_wrong_claim_is_refused: 1,
    an_unfinished_upload_leaves_no_name_or_plaintext: 1,
    an_answered_put_outlives_its_gateway_being_killed: 1,
    an_analyst_that_is_cut_off_never_says_no_such_key: 1,
    an_analyst_that_hears_one_archive_of_three_answers_in_full_and_warns: 1,
    an_analyst_that_loses_touch_answers_only_if_told_to_take_what_is_at_hand: 1,
    strangers_cannot_hold_every_connection: 1,
    a_slow_upload_is_not_turned_out_with_the_strangers: 1,
    rclone_copies_a_folder_in_and_out: 1,
    rclone_fetches_a_version_that_has_the_size_and_the_date_of_the_last: 1,
    rclone_does_not_take_a_file_whose_head_is_refused_for_an_empty_folder: 1,
    a_second_rclone_copy_or_aws_sync_moves_nothing: 1,
    metadata_and_checksums_come_back_and_no_disk_shows_them: 1,
    a_copy_has_the_bytes_and_the_metadata_and_hides_no_thief: 1,
    an_upload_is_listed_until_it_is_completed_and_is_saved_once: 1,
    versions_are_listed_newest_first_on_pages_of_any_size: 1,
    an_old_etag_soon_ceases_to_read_a_file_that_has_grown: 1,
    a_rotation_fails_the_page_that_would_miss_it_and_hides_no_version: 1,
    no_client_passes_over_a_doubtful_file_or_folder: 1,
    rclone_fetches_an_upload_that_has_the_size_and_the_date_of_the_last: 1,
    uploads_that_broke_off_replace_nothing_and_hold_up_no_other: 1,
    a_key_with_a_carriage_return_is_listed_as_it_is: 0,
    duckdb_and_pandas_query_across_gateways: 6,
}

#[test]
fn an_archive_has_no_bucket() -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    let archive = fleet.enrol(Role::Archive, 1)?.remove(0);
    for args in [&["s3-credentials"][..], &["run", "--s3", "0"]] {
        let error = archive.output(archive.command(args)).unwrap_err().to_string();
        assert!(error.contains("it has no bucket"), "{error}");
    }
    Ok(())
}
