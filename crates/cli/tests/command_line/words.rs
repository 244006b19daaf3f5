//! Snapshots of what people read. After a change that is meant, run this with `INSTA_UPDATE=always`.

use std::fs;
use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Fleet, wait_until};

use crate::BINARY;

/// Each line, what the shell printed for it, and its exit code if that is not 0. What is random is masked.
fn assert_transcript(name: &str, folder: &Path, lines: &[&str]) {
    let mut transcript = String::new();
    for line in lines {
        let script = format!("exec 2>&1; blindmesh() {{ '{BINARY}' \"$@\"; }}; {line}");
        let output =
            Command::new("sh").args(["-c", &script]).current_dir(folder).env_clear().output().unwrap();
        transcript += &format!("$ {line}\n{}", String::from_utf8_lossy(&output.stdout));
        transcript += &output
            .status
            .code()
            .filter(|&code| code != 0)
            .map_or("\n".into(), |code| format!("[exit {code}]\n\n"));
    }
    let filters = vec![
        (r"\b[0-9a-f]{64}\b", "[ID]"),
        (r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d", "[TIME]"),
        (r"\b[0-9a-f]{12}\b", "[A SHORT ID]"),
        (r"(?m)^    ([a-z]+ ){5}[a-z]+$", "    [SIX WORDS]"),
        (r"(?m)^(  (link|this month)) .*$", "$1 [BYTES]"),
        (r"127\.\d+\.\d+\.\d+:7411 *", "[ADDRESS]"),
        (r"(ADDRESS) +(SITE)", "$1 $2"),
        (r"(PLATFORM) +(BUILD)", "$1 $2"),
        (r"(?m) *\d+\.\d+\.\d+ +linux-\w+ +[0-9a-f]{8}$", " [VERSION] [PLATFORM] [BUILD]"),
        (r"STORED +FREE +RADIO THIS MONTH +", "STORED FREE RADIO THIS MONTH "),
        (r"(?m)^(gateway-0) +([\d.]+ [kMGTP]?B +)+", "$1 [SIZES] "),
    ];
    insta::with_settings!({filters => filters, prepend_module_to_snapshot => false, omit_expression => true}, {
        insta::assert_snapshot!(name, transcript);
    });
}

#[test]
fn enrolling_says_what_to_run_next() {
    let folder = tempfile::tempdir().unwrap();
    let lines = [
        "blindmesh --dir ada init --name ada",
        "blindmesh --dir gauge request --role gateway --name gauge > requests",
        "blindmesh --dir ada admit --role gateway --out ticket requests",
        "blindmesh --dir gauge join ticket",
        "echo 1.42 | blindmesh --dir gauge put --name level.csv -",
        "blindmesh ls --dir gauge",
        "BLINDMESH_DIR=gauge blindmesh status",
        "echo notes | blindmesh --dir ada put --name notes.txt - --json",
        "blindmesh --dir ada ls",
        "blindmesh --dir ada members",
    ];
    assert_transcript("enrolling", folder.path(), &lines);
}

#[test]
fn every_mistake_is_explained() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("junk"), b"\xff not a ticket\n").unwrap();
    let lines = [
        "blindmesh --dir ada status",
        "blindmesh --dir ada init --name ada > /dev/null; blindmesh --dir ada init --name ada",
        "blindmesh --dir gauge request --role gateway --name ../gauge",
        "blindmesh --dir gauge request --role gateway --name gauge > requests; blindmesh --dir gauge run",
        "blindmesh --dir ada admit --role archive --out ticket requests",
        "blindmesh --dir ada admit --role gateway --out ticket junk",
        "blindmesh --dir ada admit --role gateway --out nowhere/ticket requests",
        "echo *; blindmesh --dir ada members",
        "blindmesh --dir ada admit --role gateway --out ticket requests > /dev/null",
        "blindmesh --dir gauge join junk",
        "/usr/bin/head -c 2000 ticket | blindmesh --dir gauge join -",
        "blindmesh --dir gauge join ticket > /dev/null; blindmesh --dir gauge put -",
        "blindmesh --dir gauge put missing.csv",
        "blindmesh --dir gauge put --name a//b - < junk",
        "blindmesh --dir gauge get gauge/level.csv",
        "blindmesh --dir gauge get --raw level.csv",
        "blindmesh --dir gauge admit --role gateway --out ticket requests",
        "blindmesh --dir gauge events",
        "blindmesh --dir gauge sync --timeout 0s",
        "blindmesh --dir gauge sync --timeout soon",
        "blindmesh --dir gauge run --proxy http://proxy:3128",
        "echo 'keep = \"most\"' > gauge/config.toml; blindmesh --dir gauge run",
        "echo 'colour = true' > gauge/config.toml; blindmesh --dir gauge run",
        "echo heron > right; blindmesh --dir ada passphrase --from right; blindmesh --dir ada members",
        "BLINDMESH_PASSPHRASE_FILE=requests blindmesh --dir ada members",
        "BLINDMESH_PASSPHRASE_FILE=right blindmesh --dir ada passphrase --remove",
    ];
    assert_transcript("mistakes", folder.path(), &lines);
}

#[test]
fn a_healthy_mesh_reads_at_a_glance() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    fleet["gateway-0"].put_replicated("2027/01/04.csv", b"1.42\n").unwrap();
    fleet.converge().unwrap();
    for node in ["analyst-0", "archive-0"] {
        fleet[node]
            .wait_for("three copies", |status| status.holders.live == 3 && status.objects.below_three == 0)
            .unwrap();
    }
    wait_until("every machine's version", || {
        let mut are_told = true;
        fleet["archive-0"]
            .each_line(&["members"], |it: serde_json::Value| are_told &= it["version"].is_string())?;
        Ok(are_told)
    })
    .unwrap();
    let lines = [
        "blindmesh --dir analyst-0 status --check",
        "blindmesh --dir analyst-0 get gateway-0/2027/01/04.csv",
        "blindmesh --dir analyst-0 ls gateway-0/2027",
        "blindmesh --dir analyst-0 get -r gateway-0/ -o read",
        "blindmesh --dir analyst-0 get -r gateway-1/ -o read",
        "blindmesh --dir analyst-0 get gateway-0/2027/01/05.csv",
        "blindmesh --dir archive-0 ls",
        "blindmesh --dir archive-0 put read",
        "blindmesh --dir archive-0 members",
    ];
    assert_transcript("healthy", fleet.root(), &lines);
}
