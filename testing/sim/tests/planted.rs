//! The simulator's checks can fail: each of these bugs breaks the promise that it should.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

/// The first violation in a thousand seeds. A bug is planted for a whole process, so each gets its own.
fn first_violation(bug: &str, options: &[&str]) -> String {
    first_violation_with("", bug, options)
}

/// The first line that has these words. Blank if there is none.
fn first_violation_with(words: &str, bug: &str, options: &[&str]) -> String {
    let mut sim = Command::new(blindmesh_plant::planted(env!("CARGO_BIN_EXE_blindmesh-sim")));
    sim.args(["--seeds=1000", "--threads=1"])
        .args(options)
        .env("BLINDMESH_PLANT", bug)
        .stdout(Stdio::piped());
    let mut sim = sim.spawn().unwrap();
    let mut lines = BufReader::new(sim.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.contains(words)).unwrap_or_default() + "\n";
    sim.kill().and_then(|()| sim.wait()).unwrap();
    line
}

#[track_caller]
fn assert_caught(bug: &str, promise: &str) {
    let violation = first_violation(bug, &[]);
    assert!(violation.contains(&format!(": {promise}: ")), "{violation}");
}

#[test]
fn a_receipt_before_its_fsync_is_caught() {
    assert_caught("receipt-before-fsync", "replicated");
}

#[test]
fn a_holder_that_is_counted_twice_is_caught() {
    assert_caught("count-holder-twice", "replicated");
}

#[test]
fn a_write_that_is_confirmed_too_soon_is_caught() {
    for (bug, words) in [("forget-what-is-owed", "have its announcement"), ("trust-the-bases", "intact")] {
        let violation = first_violation_with(words, bug, &["--confirming"]);
        assert!(violation.contains(": read: ") && violation.contains(words), "{bug}: {violation}");
    }
}

#[test]
fn a_loss_that_is_guessed_missed_on_a_fork_or_forgotten_is_caught() {
    for (bug, words) in [
        ("guess-at-the-dark", "dark archive"),
        ("go-by-position", "(gone: true)"),
        ("forget-the-findings", "a kill"),
    ] {
        let violation = first_violation_with(words, bug, &["--losses", "--proofs"]);
        assert!(violation.contains(words), "{bug}: {violation}");
    }
}

#[test]
fn a_backlog_that_is_not_sealed_again_is_caught() {
    assert_caught("skip-reseal", "revoked");
}

#[test]
fn a_read_error_that_is_taken_for_rot_is_caught() {
    let violation = first_violation("take-errors-for-rot", &["--cards"]);
    assert!(violation.contains(": deleted: "), "{violation}");
}

#[test]
fn a_cursor_that_slips_loses_nothing_unless_the_gate_trusts_it() {
    assert_caught("skip-objects,trust-the-cursor", "deleted");
    let summary = first_violation("skip-objects", &["--seeds=40"]);
    assert!(summary.trim_end().ends_with(": 0 failed"), "{summary}");
}

#[test]
fn saves_that_rest_on_a_damaged_capsule_are_caught() {
    let violation = first_violation("rest-on-damage", &["--mishaps"]);
    assert!(violation.contains(": deleted: "), "{violation}");
}

/// Each of these was once so: receipts that released held rows, and two logs with one number.
#[test]
fn a_slip_in_numbering_that_is_put_back_loses_nothing_unless_the_gate_trusts_the_cursor() {
    for slip in ["release-held-rows", "keep-twin-logs"] {
        let violation = first_violation(&format!("{slip},trust-the-cursor"), &["--mishaps"]);
        assert!(violation.contains(": deleted: "), "{slip}: {violation}");
        let summary = first_violation(slip, &["--mishaps", "--seeds=60"]);
        assert!(summary.trim_end().ends_with(": 0 failed"), "{slip}: {summary}");
    }
    // It is the slips that are found, and not the want of a gate.
    let summary = first_violation("trust-the-cursor", &["--mishaps", "--seeds=60"]);
    assert!(summary.trim_end().ends_with(": 0 failed"), "{summary}");
}

#[test]
fn a_seal_that_is_not_erased_is_caught() {
    let violation = first_violation("keep-old-seals", &["--erasure"]);
    assert!(violation.contains(": revoked: "), "{violation}");
}

/// Each of these was once so: a rename, a thief's own removal, an unseen removal undone, a flood of heads, and a grant by an old plan.
#[test]
fn the_search_for_thefts_finds_each_hole_that_is_put_back() {
    for hole in [
        "allow-renaming",
        "trust-any-removal",
        "undo-unseen-removals",
        "ignore-floods",
        "grant-by-an-old-plan",
    ] {
        let violation = first_violation(hole, &["--theft", "--seeds=20000"]);
        assert!(violation.starts_with("seed "), "{hole}: {violation}");
    }
}

/// So were these: addresses that went with an archive's role, witnesses that needed a session, and a round that
/// was kept only in memory.
#[track_caller]
fn assert_eclipse_is_found(hole: &str) {
    let violation = first_violation(hole, &["--eclipse"]);
    assert!(violation.contains("the gateway has not heard"), "{hole}: {violation}");
}

#[test]
fn the_search_for_eclipses_finds_a_gateway_that_forgets_addresses() {
    assert_eclipse_is_found("forget-addresses");
}

#[test]
fn the_search_for_eclipses_finds_one_that_asks_only_in_its_session() {
    assert_eclipse_is_found("ask-only-in-session");
}

#[test]
fn the_search_for_eclipses_finds_one_that_forgets_unfinished_rounds() {
    assert_eclipse_is_found("forget-unfinished-rounds");
}

/// And these: a gateway that forgot a removal with its author, or ignored one by an admin that it did not know; records that
/// overflowed their connection; pages that left before the witnesses were heard; and a wait that doubled without end.
#[track_caller]
fn assert_siege_is_found(hole: &str) {
    let violation = first_violation_with(": revoked: ", hole, &["--siege"]);
    assert!(violation.starts_with("seed "), "{hole}");
}

#[test]
fn the_search_for_sieges_finds_forgotten_removers() {
    assert_siege_is_found("forget-removed-removers");
}

#[test]
fn the_search_for_sieges_finds_ignored_appointments() {
    assert_siege_is_found("ignore-appointments");
}

#[test]
fn the_search_for_sieges_finds_one_queue_for_all_records() {
    assert_siege_is_found("queue-all-records");
}

#[test]
fn the_search_for_sieges_finds_a_skipped_clearance() {
    assert_siege_is_found("skip-clearance");
}

#[test]
fn the_search_for_sieges_finds_waits_with_no_cap() {
    assert_siege_is_found("uncapped-waits");
}

#[test]
fn the_search_for_sieges_finds_pushed_restatements() {
    let violation = first_violation("push-restatements", &["--siege"]);
    assert!(violation.contains("the response never arrives"), "{violation}");
}

#[test]
fn a_reader_that_does_not_refuse_for_too_few_answers_or_for_a_run_that_it_lacks_is_caught() {
    for bug in ["read-while-uncertain", "read-without-missed-runs", "only-warn"] {
        let violation = first_violation(bug, &["--reads"]);
        assert!(violation.contains("which was announced"), "{bug}: {violation}");
    }
}

#[test]
fn a_certain_read_misses_an_announced_write_if_any_part_of_the_rule_is_left_out() {
    for part in [
        "three-announce",
        "no-margin",
        "one-fault",
        "count-the-unsure",
        "sure-without-a-quorum",
        "keep-in-memory",
        "count-the-unlearnt",
        "one-signer",
        "one-round",
    ] {
        let violation = first_violation(part, &["--quorums"]);
        assert!(violation.contains(": read: "), "{part}: {violation}");
    }
}

#[test]
fn a_certain_read_misses_an_announced_write_if_a_shortcut_of_the_rush_is_not_guarded() {
    for bug in ["always-calm", "never-consulted", "speak-past-the-tray", "tray-in-memory"] {
        let violation = first_violation(bug, &["--rush"]);
        assert!(violation.contains(": read: "), "{bug}: {violation}");
    }
}

#[test]
fn a_certain_read_misses_an_announced_write_if_it_need_not_be_for_the_one_true_list() {
    for (bug, when) in [
        ("sure-in-any-list", "read: beside old disks"),
        ("sure-in-any-list", "read: after a forced removal"),
        ("certain-without-a-list", "read: after growing apart from under three"),
        ("elect-again", "read: after growing apart,"),
        ("ignore-rivals", "read: beside a restored founder"),
    ] {
        assert!(first_violation_with(when, bug, &["--lists"]).starts_with("seed "), "{bug}: {when}");
    }
}
