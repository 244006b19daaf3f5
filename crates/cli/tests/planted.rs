//! A checker that cannot fail proves nothing. Each test here plants a bug in the nodes, and requires the
//! lab to catch it. Only `blindmesh-planted` has these bugs, and only `BLINDMESH_PLANT` switches them on.

use std::time::Duration;

use blindmesh_lab::check::Promise::{self, *};
use blindmesh_lab::play::{Options, play};
use blindmesh_lab::report::Report;

const FLEET: &str = r#"
    name = "planted"
    fleet = { gateways = 2, archives = 3, analysts = 2 }
    objects.size.median = "1KiB"
    backlog.objects = 20
"#;
const CONNECT: &str = r#"{ at = "0s", do = "connect", nodes = "gateway-0..1" }"#;

fn run(bugs: &str, events: &[&str], patience: Duration) -> Report {
    let workload = format!("{FLEET}events = [{}]", events.join(", "));
    let env = vec![("BLINDMESH_PLANT".to_owned(), bugs.to_owned())];
    let options = Options { env, patience, ..Options::new(env!("CARGO_BIN_EXE_blindmesh")) };
    play(workload.parse().unwrap(), options).unwrap()
}

/// Some of these meshes never converge, so the lab is given little patience.
fn plant(bugs: &str, events: &[&str]) -> Report {
    run(bugs, events, Duration::from_secs(10))
}

#[track_caller]
fn assert_caught(report: &Report, promise: Promise, words: &str) {
    let examples = report.evidence.get(&promise).map_or(&[][..], |evidence| &evidence.examples);
    assert!(report.broken().contains(&promise), "{promise} is not broken\n{report}");
    assert!(examples.iter().any(|example| example.contains(words)), "no example says {words:?}\n{report}");
}

/// Without root a power cut is only a kill, and drops nothing.
fn cut_power(report: &Report) -> bool {
    report.not_applied.iter().inspect(|part| blindmesh_links::skip_test(part)).count() == 0
}

#[test]
fn with_no_bug_the_same_mesh_breaks_nothing() {
    let report = run("", &[CONNECT], Duration::from_secs(60));
    assert_eq!(report.broken(), [], "{report}");
}

#[test]
fn a_save_before_its_fsync_is_caught() {
    let cut = r#"{ at = "0s", do = "kill", nodes = "gateway-0", lose_unsynced = true }"#;
    let report = plant("skip-fsync", &[cut, CONNECT]);
    if cut_power(&report) {
        assert_caught(&report, Saved, "which no archive holds");
    }
}

#[test]
fn a_receipt_before_its_fsync_is_caught_though_sync_mends_it() {
    let cut = r#"{ at = "100%", do = "kill", nodes = "archive-0", lose_unsynced = true }"#;
    let start = r#"{ at = "100%", do = "start", nodes = "archive-0" }"#;
    let report = plant("skip-fsync", &[CONNECT, cut, start]);
    if cut_power(&report) {
        assert_caught(&report, Replicated, "the disk of archive-0 did not have it");
    }
}

#[test]
fn a_holder_that_is_counted_twice_is_caught() {
    assert_caught(&plant("count-holder-twice", &[CONNECT]), Replicated, "as three archives");
}

#[test]
fn archives_that_sign_for_bodies_that_they_dropped_are_caught() {
    let report = plant("drop-bodies", &[CONNECT]);
    assert_caught(&report, Replicated, "did not have it");
    assert_caught(&report, Saved, "which no archive holds");
    assert_caught(&report, Converges, "does not list 20 objects");
}

#[test]
fn other_bytes_than_were_written_are_caught() {
    let report = plant("garble-plaintext", &[CONNECT]);
    assert_caught(&report, Saved, "does not open to the name and bytes");
    assert_caught(&report, Authentic, "read other bytes");
}

#[test]
fn a_skipped_signature_check_is_caught() {
    assert_caught(&plant("forge-signature,skip-signature-check", &[CONNECT]), Authentic, "stores Batch");
}

#[test]
fn forged_batches_are_refused_when_the_check_is_made() {
    let report = plant("forge-signature", &[CONNECT]);
    assert!(!report.broken().contains(&Authentic), "{report}");
    assert_eq!(report.counts.never_replicated, 20, "{report}");
}

#[test]
fn plaintext_names_keys_and_seeds_on_a_gateway_are_caught() {
    for (bug, found) in [
        ("plaintext-on-disk", "holds plaintext"),
        ("name-on-disk", "holds a name"),
        ("key-on-disk", "ObjectKey"),
        ("seed-on-disk", "CapsuleSeed"),
    ] {
        assert_caught(&plant(bug, &[CONNECT]), Blind, found);
    }
}

#[test]
fn a_leak_is_caught_even_if_the_disk_is_wiped_later() {
    let wipe = r#"{ at = "100%", do = "wipe", nodes = "gateway-0..1" }"#;
    assert_caught(&plant("key-on-disk", &[CONNECT, wipe]), Blind, "image");
}

#[test]
fn a_backlog_that_is_not_sealed_again_after_a_removal_is_caught() {
    let remove = r#"{ at = "0s", do = "remove", nodes = "analyst-1", by = "analyst-0" }"#;
    assert_caught(&plant("skip-reseal", &[remove]), Revoked, "a removed disk opens");
}

#[test]
fn a_dark_archive_that_nobody_reports_is_caught() {
    let kill = r#"{ at = "100%", do = "kill", nodes = "archive-0" }"#;
    assert_caught(&plant("never-dark", &[CONNECT, kill]), Noticed, "did not report 1 dark");
}

#[test]
fn the_program_itself_heeds_no_plant_even_as_the_tests_build_it() -> blindmesh_lab::harness::Result<()> {
    let fleet = blindmesh_lab::harness::Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
    let logs_its_seed = |program: &str| {
        let mut put = std::process::Command::new(program);
        put.env("BLINDMESH_PLANT", "seed-on-disk").arg("--dir").arg(fleet["analyst-0"].dir());
        let output = put.args(["put", "--name", "empty", "-"]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        std::str::from_utf8(&output.stderr).is_err()
    };
    assert!(logs_its_seed(blindmesh_plant::planted(env!("CARGO_BIN_EXE_blindmesh")).to_str().unwrap()));
    assert!(!logs_its_seed(env!("CARGO_BIN_EXE_blindmesh")));
    Ok(())
}
