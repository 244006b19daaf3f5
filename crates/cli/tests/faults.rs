//! Small workloads with faults, played by the lab. They assert promises, and never speed.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::{fs, thread};

use blindmesh_lab::check::Promise::{self, *};
use blindmesh_lab::check::Verdict;
use blindmesh_lab::harness::wait_until;
use blindmesh_lab::play::{Options, play};
use blindmesh_lab::report::Report;

/// Plays a workload. Nothing may be broken, and the run must have put `tested` to the test.
fn holds(tested: &[Promise], workload: &str) -> Report {
    let report = play(workload.parse().unwrap(), Options::new(env!("CARGO_BIN_EXE_blindmesh"))).unwrap();
    assert_eq!(report.broken(), [], "{report}");
    for promise in [Saved, Replicated, Converges, Blind].iter().chain(tested) {
        assert_eq!(report.promises[promise], Verdict::Held, "{promise}\n{report}");
    }
    // Without root a power cut is only a kill. All else must have been played.
    assert!(report.not_applied.iter().all(|part| part.starts_with("lose_unsynced")), "{report}");
    report
}

#[test]
fn large_objects_drain_over_links_that_drop() {
    let report = holds(
        &[],
        r#"
        name = "drops"
        seed = 1
        fleet = { gateways = 4, archives = 4, analysts = 1 }
        objects = { size = { median = "200KiB", sigma = 0.8, max = "1MiB" }, skew = 0.5 }
        history = { objects = 200, per_sync = 20, size = { median = "64B", sigma = 2.0, max = "1KiB" } }
        backlog = { objects = 24, gateways = 3 }
        links = [{ nodes = "gateway-0..3", rtt = "50ms", rate = "8mbit" }]
        events = [
          { at = "0s", do = "connect", nodes = "gateway-0..3" },
          { at = "25%", do = "disconnect", nodes = "gateway-0..1" },
          { at = "25%", do = "connect", nodes = "gateway-0..1" },
          { at = "60%", do = "disconnect", nodes = "gateway-0..2" },
          { at = "60%", do = "connect", nodes = "gateway-0..2" },
        ]"#,
    );
    assert_eq!((report.counts.history, report.counts.new, report.counts.excused), (200, 24, 0));
    // No mesh beats its links, so a figure that says so is mismeasured.
    assert!(report.link_bytes_per_payload_byte.unwrap() > 1.0, "{report}");
    assert!(report.p99_over_floor.unwrap() > 0.8, "{report}");
}

#[test]
fn the_rest_converge_when_a_gateway_is_destroyed_with_the_only_archives_that_had_its_last_objects() {
    let report = holds(
        &[Noticed],
        r#"
        name = "stranded"
        seed = 9
        fleet = { gateways = 2, archives = 5, analysts = 1 }
        objects = { size = { median = "4KiB", sigma = 0.5, max = "16KiB" }, skew = 0.0 }
        backlog = { objects = 4_000, gateways = 2 }
        links = [{ nodes = "archive-2..4", rtt = "30ms", rate = "8mbit" }]
        events = [
          { at = "0s", do = "partition", sides = [["gateway-0"], ["archive-2..4"]] },
          { at = "0s", do = "connect", nodes = "gateway-0..1" },
          { at = "30%", do = "destroy", nodes = ["gateway-0", "archive-0..1"] },
        ]"#,
    );
    assert!(report.counts.excused > 0, "{report}");
}

/// A small form of `blackout`. The dark archives return only once all is replicated, so a drain that needs them breaks a promise.
#[test]
fn gateways_that_lost_power_drain_while_half_of_the_archives_with_addresses_are_dark() {
    for (copies, room) in [("", ""), (", copies = 4", r#", room = "1TB""#)] {
        let workload = format!(
            r#"
            name = "blackout"
            seed = 55
            fleet = {{ gateways = 7, archives = 9, analysts = 3{copies} }}
            objects = {{ size = {{ median = "1KiB", sigma = 0.9, max = "32KiB" }}, skew = 0.5 }}
            backlog = {{ objects = 600, gateways = 6 }}
            links = [
              {{ nodes = "archive-0..5", rtt = "10ms", rate = "100mbit"{room} }},
              {{ nodes = "archive-6..8", rtt = "20ms", rate = "25mbit", dial_only = true{room} }},
            ]
            events = [
              {{ at = "0s", do = "disconnect", nodes = "archive-0..2" }},
              {{ at = "0s", do = "kill", nodes = "gateway-0..5" }},
              {{ at = "0s", do = "start", nodes = "gateway-0..5" }},
              {{ at = "0s", do = "connect", nodes = "gateway-0..6" }},
              {{ at = "10%", do = "remove", nodes = "gateway-6", by = "analyst-0" }},
              {{ at = "10%", do = "admit", role = "gateway", by = "analyst-1" }},
              {{ at = "10%", do = "admit", role = "gateway", by = "analyst-2" }},
              {{ at = "100%", do = "connect", nodes = "archive-0..2" }},
            ]"#
        );
        assert_eq!(holds(&[], &workload).counts.excused, 0);
    }
}

#[test]
fn kills_and_power_cuts_under_load_lose_nothing() {
    holds(
        &[],
        r#"
        name = "power"
        seed = 2
        fleet = { gateways = 4, archives = 4, analysts = 1 }
        objects = { size = { median = "2KiB", sigma = 1.5, max = "512KiB" }, skew = 0.5 }
        backlog = { objects = 1_500, gateways = 4 }
        links = [{ nodes = "gateway-0..3", rtt = "20ms", rate = "8mbit" }]
        live = { writes_per_s = 30, reads_per_s = 10, for = "5s" }
        events = [
          { at = "0s", do = "connect", nodes = "gateway-0..3" },
          { at = "20%", do = "kill", nodes = "archive-0..3", lose_unsynced = true },
          { at = "20%", do = "start", nodes = "archive-0..3" },
          { at = "50%", do = "kill", nodes = "gateway-0..1", lose_unsynced = true },
          { at = "50%", do = "start", nodes = "gateway-0..1" },
          { at = "80%", do = "kill", nodes = ["gateway-2..3", "archive-1", "analyst-0"] },
          { at = "80%", do = "start", nodes = ["gateway-2..3", "archive-1", "analyst-0"] },
        ]"#,
    );
}

#[test]
fn empty_old_and_rotten_disks_are_refilled() {
    holds(
        &[Authentic, Noticed],
        r#"
        name = "disks"
        seed = 3
        fleet = { gateways = 4, archives = 5, analysts = 2 }
        objects = { size = { median = "4KiB", sigma = 1.5, max = "512KiB" }, skew = 0.5 }
        history = { objects = 400, per_sync = 50 }
        backlog = { objects = 600, gateways = 4 }
        links = [{ nodes = "gateway-0..3", rtt = "20ms", rate = "16mbit" }]
        live = { writes_per_s = 20, reads_per_s = 10, for = "6s" }
        events = [
          { at = "0s", do = "snapshot", nodes = ["archive-1", "gateway-1", "analyst-1"] },
          { at = "0s", do = "connect", nodes = "gateway-0..3" },
          { at = "30%", do = "wipe", nodes = ["archive-0", "gateway-3", "analyst-0"] },
          { at = "60%", do = "rollback", nodes = ["archive-1", "gateway-1", "analyst-1"] },
          { at = "90%", do = "corrupt", nodes = ["archive-2", "gateway-2"], share = "5%" },
        ]"#,
    );
}

#[test]
fn rot_at_the_very_end_of_a_run_is_found_and_mended() {
    holds(
        &[Authentic],
        r#"
        name = "late-rot"
        seed = 3
        fleet = { gateways = 1, archives = 4, analysts = 1 }
        objects = { size = { median = "64KiB", sigma = 0.5, max = "256KiB" }, skew = 0.0 }
        history = { objects = 40, per_sync = 2 }
        backlog = { objects = 4, gateways = 1 }
        events = [
          { at = "0s", do = "connect", nodes = "gateway-0" },
          { at = "100%", do = "corrupt", nodes = "archive-0", share = "10%" },
        ]"#,
    );
}

#[test]
fn objects_that_rot_unsent_cost_no_others() {
    holds(
        &[Authentic],
        r#"
        name = "unsent"
        seed = 3
        fleet = { gateways = 2, archives = 3, analysts = 2 }
        objects = { size = { median = "4KiB", sigma = 1.5, max = "512KiB" }, skew = 0.0 }
        history = { objects = 100, per_sync = 50 }
        backlog = { objects = 200, gateways = 2 }
        events = [
          { at = "0s", do = "corrupt", nodes = "gateway-1", share = "5%" },
          { at = "1s", do = "connect", nodes = "gateway-0..1" },
        ]"#,
    );
}

#[test]
fn laptops_removed_in_a_partition_open_nothing_that_is_published_later() {
    let report = holds(
        &[Revoked],
        r#"
        name = "removals"
        seed = 4
        fleet = { gateways = 6, archives = 6, analysts = 4 }
        objects = { size = { median = "256B", sigma = 0.6, max = "8KiB" }, skew = 0.0 }
        history = { objects = 600, per_sync = 50 }
        backlog = { objects = 200, gateways = 2 }
        live = { writes_per_s = 20, reads_per_s = 5, for = "8s" }
        events = [
          { at = "0s", do = "connect", nodes = "gateway-2..5" },
          { at = "1s", do = "partition", sides = [
            ["gateway-0..3", "archive-0..2", "analyst-0..1"],
            ["gateway-4..5", "archive-3..5", "analyst-2..3"],
          ] },
          { at = "2s", do = "remove", nodes = ["analyst-3", "gateway-5"], by = "analyst-0" },
          { at = "2s", do = "remove", nodes = "analyst-1", by = "analyst-2" },
          { at = "2s", do = "admit", role = "gateway", by = "analyst-0" },
          { at = "2s", do = "admit", role = "analyst", by = "analyst-2" },
          { at = "3s", do = "heal" },
        ]"#,
    );
    assert!(report.roster_converged_s.is_some() && report.rewrap_s.is_some(), "{report}");
}

#[test]
fn frozen_and_lost_archives_are_reported_and_routed_around() {
    let report = holds(
        &[Noticed],
        r#"
        name = "dark"
        seed = 5
        fleet = { gateways = 6, archives = 5, analysts = 1 }
        objects = { size = { median = "4KiB", sigma = 0.7, max = "64KiB" }, skew = 0.5 }
        backlog = { objects = 1_200, gateways = 6 }
        links = [{ nodes = "gateway-0..5", rtt = "50ms", rate = "4mbit" }]
        events = [
          { at = "0s", do = "connect", nodes = "gateway-0..5" },
          { at = "20%", do = "pause", nodes = "archive-0" },
          { at = "40%", do = "destroy", nodes = "archive-1" },
          { at = "100%", do = "disconnect", nodes = "archive-2" },
        ]"#,
    );
    assert_eq!(report.census.map(|census| census.least_reported), Some(1_200), "{report}");
}

#[test]
fn the_roster_changes_beside_a_dark_archive_and_a_destroyed_laptop_is_removed() {
    // With no live writes, `revoked` is tested only if the lab sees the removal spread before it connects gateway-2.
    holds(
        &[Revoked],
        r#"
        name = "roster-in-the-dark"
        seed = 6
        fleet = { gateways = 3, archives = 5, analysts = 3 }
        objects.size.median = "1KiB"
        history = { objects = 60, per_sync = 20 }
        backlog = { objects = 60, gateways = 3 }
        events = [
          { at = "0s", do = "connect", nodes = "gateway-0..1" },
          { at = "1s", do = "destroy", nodes = "analyst-2" },
          { at = "1s", do = "pause", nodes = "archive-0" },
          { at = "2s", do = "remove", nodes = "analyst-2", by = "analyst-0" },
          { at = "7s", do = "resume", nodes = "archive-0" },
        ]"#,
    );
}

#[test]
fn reads_by_name_are_certain_and_the_archives_lines_raise_the_floor() {
    let report = holds(
        &[],
        r#"
        name = "thin-archives"
        seed = 7
        fleet = { gateways = 3, archives = 4, analysts = 1 }
        objects.size.median = "64KiB"
        history = { objects = 20, per_sync = 10, size.median = "100B" }
        backlog = { objects = 60, gateways = 3 }
        links = [
          { nodes = "gateway-0..2", rtt = "20ms", rate = "100mbit" },
          { nodes = "archive-0..3", rtt = "10ms", rate = "100mbit", rate_up = "8mbit" },
          { nodes = "archive-0..1", site = "north" },
        ]
        live = { reads_per_s = 10, read_skew = 1.0, by_name = true, for = "5s" }
        events = [{ at = "0s", do = "connect", nodes = "gateway-0..2" }]"#,
    );
    let counts = report.counts;
    assert_eq!(counts.reads_by_name, counts.reads, "{report}");
    assert_eq!(report.reads_certain, Some(counts.reads_certain as f64 / counts.reads as f64));
    assert!(counts.reads_certain > 0, "{report}");
    // 60 objects of 64 KiB go up twice, over four lines of a megabyte a second.
    assert!((1.9..2.2).contains(&report.lines_floor_p99_s.unwrap()), "{report}");
    assert!(report.p99_over_lines_floor < report.p99_over_floor, "{report}");
    assert!(report.stored_per_byte.unwrap() > 4.0, "{report}");
}

#[test]
fn shares_are_refused_by_name_where_the_program_has_none() {
    let workload = |fleet: &str, links: &str| {
        let fleet = format!("fleet = {{ gateways = 1, archives = 4, analysts = 1{fleet} }}");
        format!("name = 'x'\nobjects.size.median = '1KiB'\n{fleet}\nlinks = [{links}]").parse().unwrap()
    };
    let with_room = workload("", "{ nodes = 'archive-0', room = '1GB' }");
    for (workload, key) in [(workload(", copies = 3", ""), "`copies`"), (with_room, "`room`")] {
        // It has no command at all.
        let error = play(workload, Options::new("/bin/false")).unwrap_err().to_string();
        assert!(error.starts_with(&format!("this workload gives {key}, and /bin/false has no")), "{error}");
    }
}

#[test]
fn an_interrupted_run_leaves_no_process_and_no_file() {
    let workload = r#"
        name = "interrupted"
        fleet = { gateways = 2, archives = 3, analysts = 1 }
        objects.size.median = "1KiB"
        live = { writes_per_s = 20, for = "1h" }
        events = [
          { at = "0s", do = "pause", nodes = "archive-0" },
          { at = "1h", do = "kill", nodes = "archive-1", lose_unsynced = true },
        ]"#;
    let folder = tempfile::tempdir().unwrap();
    let options = Options { work_dir: folder.path().into(), ..Options::new(env!("CARGO_BIN_EXE_blindmesh")) };
    let interrupt = options.interrupt.clone();
    let run = thread::spawn(move || play(workload.parse().unwrap(), options));

    let is_frozen =
        |process: &PathBuf| fs::read_to_string(process.join("stat")).is_ok_and(|it| it.contains(") T "));
    wait_until("an archive to be paused", || Ok(processes_in(folder.path()).iter().any(is_frozen))).unwrap();
    interrupt.store(true, Ordering::SeqCst);

    assert_eq!(run.join().unwrap().unwrap_err().to_string(), "interrupted");
    assert_eq!(processes_in(folder.path()), [] as [PathBuf; 0]);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

/// The /proc folders of the processes whose arguments name `folder`.
fn processes_in(folder: &Path) -> Vec<PathBuf> {
    let names_it = |process: &PathBuf| {
        fs::read_to_string(process.join("cmdline")).is_ok_and(|line| line.contains(folder.to_str().unwrap()))
    };
    fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(names_it).collect()
}
