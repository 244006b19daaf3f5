//! A file with a part that is suspect, retracted or not yet sent never passes for whole, however it is read.

use std::fs;
use std::path::PathBuf;
use std::process::Output;

use blindmesh_lab::harness::Fleet;
use blindmesh_node::{Marks, Meta, Part};
use serde_json::Value;

use crate::files::adopt;
use crate::{Result, mesh};

const NAME: &str = "gateway-0/level.csv";

/// Saves and replicates parts of `level.csv`, each `(file, offset, text)`. One that ends in `+` says that more follows.
/// Returns their ids.
fn save(fleet: &Fleet, parts: &[(u64, u64, &str)]) -> Result<Vec<String>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (gateway, mut ids) = (adopt(&fleet["gateway-0"]).await?, Vec::new());
        for &(file, offset, text) in parts {
            let (more_follows, text) = (text.ends_with('+'), text.trim_end_matches('+'));
            // Each file has one history here, so an offset can stand for the bytes before it.
            let marks = Marks { before: offset, after: offset + text.len() as u64, follows_unmarked: false };
            let part = Some(Part { file, offset, marks: Some(marks), more_follows, ..Part::default() });
            let saved = gateway.save(Meta { part, ..Meta::named("level.csv") }, text.as_bytes()).await?;
            ids.push(saved.id.to_string());
            gateway.sync().await?;
        }
        gateway.shutdown().await;
        Ok(ids)
    })
}

fn run(fleet: &Fleet, args: &[&str]) -> Result<Output> {
    Ok(fleet["analyst-0"].plain_command(args).output()?)
}

fn admin(fleet: &Fleet, args: &[&str]) -> Result {
    let output = run(fleet, args)?;
    assert!(output.status.success(), "{output:?}");
    Ok(fleet.converge()?)
}

/// Checks that every way of reading gives `text`, or exits 3 if there is none; and that each names the file beside
/// `warning`, or says nothing if there is none. But for a retraction, `get` gives a text with a warning only under `--stale`.
fn assert_reads(fleet: &Fleet, text: Option<&str>, warning: Option<&str>) -> Result {
    let (mirror, rescued, phrase) =
        (fleet.root().join("mirror"), tempfile::tempdir()?, fleet.root().join("phrase"));
    fs::write(&phrase, fleet.recovery_phrase())?;
    let [mirror_arg, rescued_arg, phrase, archive] =
        [&*mirror, rescued.path(), &phrase, fleet["archive-0"].dir()].map(|path| path.to_str().unwrap());
    let ways: [(&[&str], Option<PathBuf>); 4] = [
        (&["get", NAME], None),
        (&["get", NAME, "--range", "0-"], None),
        (&["get", "-r", "gateway-0/", "-o", mirror_arg], Some(mirror.join(NAME))),
        (
            &[
                "recover",
                "read",
                "--stale",
                "--versions",
                "--from",
                archive,
                "--phrase-file",
                phrase,
                "-o",
                rescued_arg,
            ],
            Some(rescued.path().join(NAME)),
        ),
    ];
    let assert_says = |args: &[&str], output: &Output| {
        let said = String::from_utf8_lossy(&output.stderr);
        let is_told = |warning| said.lines().any(|line| line.contains(NAME) && line.contains(warning));
        assert!(warning.map_or(said.is_empty(), is_told), "{args:?} said: {said}");
    };
    for (args, copy) in ways {
        let mut output = run(fleet, args)?;
        if args[0] == "get" && text.is_some() && warning.is_some_and(|it| it != "retracted parts") {
            assert!(output.status.code() == Some(3) && output.stdout.is_empty(), "{args:?}: {output:?}");
            assert_says(args, &output);
            output = run(fleet, &[args, &["--stale"]].concat())?;
        }
        assert_says(args, &output);
        assert_eq!(output.status.code(), Some(if text.is_some() { 0 } else { 3 }), "{args:?}: {output:?}");
        if let Some(text) = text {
            assert_eq!(copy.map_or(Ok(output.stdout), fs::read)?, text.as_bytes(), "{args:?}");
        }
    }
    for view in ["--names", "--shallow", "--versions"] {
        let output = run(fleet, &["ls", "--json", view, "gateway-0/"])?;
        assert_says(&[view], &output);
        let lines: Vec<Value> =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter().flatten().collect();
        let latest = lines.iter().find(|line| line["latest"] != false).expect("one version is the latest");
        assert!(text.is_none_or(|text| latest["size"] == text.len()), "{view}: {latest}");
    }
    Ok(())
}

#[test]
fn a_suspect_part_in_the_middle_is_a_gap_until_it_is_vouched_for() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let ids = save(&fleet, &[(1, 0, "1\n"), (1, 4, "3\n"), (1, 2, "2\n")])?;
    admin(&fleet, &["remove", "gateway-0", "--yes", "--trust-through", &ids[1]])?;
    assert_reads(&fleet, None, Some("suspect parts"))?;
    admin(&fleet, &["vouch", "gateway-0"])?;
    assert_eq!(run(&fleet, &["get", NAME, "--version", &ids[1]])?.stdout, b"1\n2\n3\n");
    Ok(())
}

#[test]
fn suspect_rows_at_the_end_are_left_out_with_a_warning() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let ids = save(&fleet, &[(1, 0, "1\n"), (1, 2, "9\n")])?;
    assert_reads(&fleet, Some("1\n9\n"), None)?;
    admin(&fleet, &["remove", "gateway-0", "--yes", "--trust-through", &ids[0]])?;
    assert_reads(&fleet, Some("1\n"), Some("suspect"))?;
    for args in [&["get", NAME, "--version", &ids[1]][..], &["get", &ids[1]]] {
        assert!(String::from_utf8_lossy(&run(&fleet, args)?.stderr).contains("is suspect"), "{args:?}");
    }
    Ok(())
}

#[test]
fn a_retracted_part_is_cut_out_with_a_warning_and_a_copy_follows_whichever_it_is() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let ids = save(&fleet, &[(1, 0, "1\n"), (1, 2, "2\n"), (1, 4, "3\n")])?;
    // The first two leave files of one size and one time, with the same last part.
    for (id, text) in ids.iter().zip(["2\n3\n", "1\n3\n", "1\n2\n"]) {
        admin(&fleet, &["retract", id])?;
        assert_reads(&fleet, Some(text), Some("retracted parts"))?;
        admin(&fleet, &["retract", "--undo", id])?;
    }
    assert_reads(&fleet, Some("1\n2\n3\n"), None)?;

    admin(&fleet, &["retract", &ids[1]])?;
    assert_eq!(run(&fleet, &["get", NAME, "--version", &ids[2]])?.status.code(), Some(3));
    let by_version = run(&fleet, &["get", NAME, "--version", &ids[2], "--stale"])?;
    assert!(String::from_utf8_lossy(&by_version.stderr).contains("retracted parts"), "{by_version:?}");
    let by_id = run(&fleet, &["get", &ids[2]])?;
    assert!(String::from_utf8_lossy(&by_id.stderr).contains("only one part"), "{by_id:?}");
    Ok(())
}

#[test]
fn a_file_whose_gateway_is_removed_while_saving_it_again_reads_as_before() -> Result {
    let fleet = mesh(1, 3, 1)?;
    save(&fleet, &[(1, 0, "abcde"), (2, 4, "e")])?;
    assert_eq!(run(&fleet, &["get", NAME, "--range", "-1"])?.stdout, b"e");
    admin(&fleet, &["remove", "gateway-0", "--yes"])?;
    assert_eq!(run(&fleet, &["get", NAME])?.status.code(), Some(3));
    let read = run(&fleet, &["get", "--stale", NAME])?;
    assert_eq!(read.stdout, b"abcde");
    for output in [read, run(&fleet, &["retract", NAME])?] {
        assert!(String::from_utf8_lossy(&output.stderr).contains("this is the one before"), "{output:?}");
    }
    Ok(())
}

#[test]
fn a_file_that_is_saved_again_reads_as_before_until_it_has_caught_up() -> Result {
    let fleet = mesh(1, 3, 1)?;
    save(&fleet, &[(1, 0, "ab+")])?;
    assert_reads(&fleet, Some("ab"), Some("only the start of a longer file"))?;
    save(&fleet, &[(1, 2, "cd+"), (1, 4, "e")])?;
    assert_reads(&fleet, Some("abcde"), None)?;

    for (offset, text) in [(0, "ab+"), (2, "cd+")] {
        save(&fleet, &[(2, offset, text)])?;
        assert_reads(&fleet, Some("abcde"), Some("this is the one before"))?;
    }
    save(&fleet, &[(2, 4, "ef+")])?;
    assert_reads(&fleet, Some("abcdef"), Some("only the start of a longer file"))?;
    save(&fleet, &[(2, 6, "g")])?;
    assert_gets_in_silence(&fleet, "abcdefg")?;
    // These labels have no warrant, so only a guess says that the first file was overwritten.
    let listing = run(&fleet, &["ls", "--names", "--json"])?;
    let [listed, said] = [listing.stdout, listing.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    assert!(
        listed.lines().count() == 1 && said.lines().count() == 1 && said.contains("they were overwritten"),
        "{listed}{said}"
    );
    Ok(())
}

/// For when other ways of reading have something else to say: that a copy was replaced, or a version left out.
fn assert_gets_in_silence(fleet: &Fleet, text: &str) -> Result {
    let output = run(fleet, &["get", NAME])?;
    assert!(output.stdout == text.as_bytes() && output.stderr.is_empty(), "{output:?}");
    Ok(())
}

/// Has `analyst-1` run these commands, and then removes it.
fn lapse(fleet: &Fleet, deeds: &[&[&str]]) -> Result {
    let laptop = &fleet["analyst-1"];
    laptop.sync()?;
    for &deed in deeds {
        laptop.output(laptop.command(deed))?;
    }
    fleet["analyst-0"].sync()?;
    admin(fleet, &["remove", "analyst-1", "--yes"])
}

#[test]
fn a_part_whose_retraction_has_lapsed_is_read_with_a_warning_until_an_admin_decides() -> Result {
    let fleet = mesh(1, 3, 2)?;
    let ids = save(&fleet, &[(1, 0, "1\n"), (1, 2, "2\n"), (1, 4, "3\n")])?;
    lapse(&fleet, &[&["retract", &ids[0], &ids[1]]])?;
    assert_reads(&fleet, Some("1\n2\n3\n"), Some("since been removed"))?;
    assert!(String::from_utf8_lossy(&run(&fleet, &["get", &ids[0]])?.stderr).contains("since been removed"));
    admin(&fleet, &["retract", "--undo", &ids[0]])?;
    assert_reads(&fleet, Some("1\n2\n3\n"), Some(&format!("retract {}", ids[1])))?;
    admin(&fleet, &["retract", &ids[1]])?;
    assert_reads(&fleet, Some("1\n3\n"), Some("retracted parts"))?;
    admin(&fleet, &["retract", "--undo", &ids[1]])?;
    assert_gets_in_silence(&fleet, "1\n2\n3\n")
}

#[test]
fn a_version_whose_restoration_has_lapsed_is_passed_over_with_a_warning_until_that_is_dismissed() -> Result {
    let fleet = mesh(1, 3, 2)?;
    let ids = save(&fleet, &[(1, 0, "old\n"), (2, 0, "new\n")])?;
    admin(&fleet, &["retract", &ids[1]])?;
    lapse(&fleet, &[&["retract", "--undo", &ids[1]], &["retract", &ids[0]]])?;
    assert_reads(&fleet, Some("old\n"), Some("hidden again"))?;
    assert_reads(&fleet, Some("old\n"), Some("may be wrong"))?;
    admin(&fleet, &["retract", "--dismiss", "analyst-1"])?;
    assert_gets_in_silence(&fleet, "old\n")
}

/// The owner may have retracted it, and the thief brought it back.
#[test]
fn a_retraction_that_its_laptop_undid_warns_once_both_have_lapsed_unless_they_are_kept() -> Result {
    let fleet = mesh(1, 3, 2)?;
    save(&fleet, &[(1, 0, "1\n")])?;
    lapse(&fleet, &[&["retract", NAME], &["retract", "--undo", NAME]])?;
    assert_reads(&fleet, Some("1\n"), Some("may be wrong"))?;
    admin(&fleet, &["remove", "analyst-1", "--yes", "--keep-deeds"])?;
    assert_reads(&fleet, Some("1\n"), None)
}
