//! Folders and couriers' files that other versions wrote. `freeze.sh` made them, and says what is in them.

use std::fs;
use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Fleet, Launcher, Result, Role, files_under, wait_until};
use blindmesh_node::Profile;
use serde_json::Value;

use crate::field::{MIB, fill_to_the_last_block, move_to_card};
use crate::{BINARY, assert_refuses_its_folder};

/// A frozen mesh, with nothing running.
fn unpack(name: &str) -> Result<Fleet> {
    let mut fleet = Fleet::empty(Launcher::new(BINARY)?, &std::env::temp_dir())?;
    for role in [Role::Analyst, Role::Archive, Role::Archive, Role::Archive, Role::Gateway] {
        fleet.add(role);
    }
    let frozen = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/upgrade").join(name);
    assert!(Command::new("tar").arg("xzf").arg(frozen).arg("-C").arg(fleet.root()).status()?.success());
    Ok(fleet)
}

/// A frozen mesh, with its archives running at addresses of this test's own.
fn upgraded(name: &str) -> Result<Fleet> {
    let fleet = unpack(name)?;
    let archives: Vec<_> = fleet.of(Role::Archive).cloned().collect();
    fleet.admit(&fleet["analyst-0"], &archives, false)?;
    archives.iter().try_for_each(|archive| archive.start())?;
    Ok(fleet)
}

fn tell_gateway_of_addresses(fleet: &Fleet) -> Result<()> {
    let is_ticket = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "ticket");
    let ticket = files_under(fleet.root()).into_iter().find(is_ticket).expect("`admit` wrote one");
    let gateway = &fleet["gateway-0"];
    gateway.output(gateway.command(["join".as_ref(), ticket.as_os_str()])).map(drop)
}

#[test]
fn the_first_releases_folders_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("first-release.tar.gz")
}

#[test]
fn the_folders_of_313f794_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("at-313f794.tar.gz")
}

#[test]
fn the_folders_of_30c94f91_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("at-30c94f91.tar.gz")
}

#[test]
fn the_folders_of_294150e_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("second-format.tar.gz")
}

#[test]
fn the_folders_of_090a275_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("at-090a275.tar.gz")
}

#[test]
fn the_folders_of_3246982c_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("at-3246982c.tar.gz")
}

#[test]
fn the_folders_of_412e7ab7_open_with_their_history_their_backlog_and_a_half_saved_file() -> Result<()> {
    opens_and_sends_its_backlog("at-412e7ab7.tar.gz")
}

fn opens_and_sends_its_backlog(name: &str) -> Result<()> {
    let fleet = upgraded(name)?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    assert_eq!(analyst.get("gateway-0/sent")?, b"replicated");
    assert_eq!(analyst.get("gateway-0/level.csv")?, b"row 1\nrow 2\n");

    tell_gateway_of_addresses(&fleet)?;
    let logger = fleet.root().join("logger");
    gateway.add_flags(["--watch", logger.to_str().unwrap(), "--watch-interval", "100ms"]);
    gateway.start()?;
    gateway.sync()?;
    assert_eq!(analyst.get("gateway-0/unsent")?, b"waiting");
    assert_eq!(analyst.get("gateway-0/rewritten")?, b"second");
    assert_eq!(analyst.get("gateway-0/large")?, [0; 270_000]);
    let rows = fs::read(logger.join("level.csv"))?;
    // That build recorded no order between a gateway's runs, so rows from two of them are a conflict, which now exits 3.
    let flags: &[&str] = if name == "second-format.tar.gz" { &["--stale"] } else { &[] };
    wait_until("the rest of the rows", || {
        let read = analyst.output(analyst.command([&["get", "gateway-0/level.csv"], flags].concat()))?;
        assert!(read.starts_with(b"row 1\nrow 2\nrow 3\nrow 4\n") && rows.starts_with(&read), "{read:?}");
        Ok(read == rows)
    })?;
    gateway.put_replicated("rewritten", b"third")?;
    assert_eq!(analyst.get("gateway-0/rewritten")?, b"third");
    assert!(gateway.status()?.alerts.is_empty(), "{:?}", gateway.status()?.alerts);
    Ok(())
}

#[test]
fn a_gateway_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("first-release.tar.gz")
}

#[test]
fn a_gateway_of_313f794_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("at-313f794.tar.gz")
}

#[test]
fn a_gateway_of_294150e_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("second-format.tar.gz")
}

#[test]
fn a_gateway_of_090a275_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("at-090a275.tar.gz")
}

#[test]
fn a_gateway_of_3246982c_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("at-3246982c.tar.gz")
}

#[test]
fn a_gateway_of_412e7ab7_that_is_upgraded_on_a_full_card_sends_its_backlog() -> Result<()> {
    sends_its_backlog_from_a_full_card("at-412e7ab7.tar.gz")
}

fn sends_its_backlog_from_a_full_card(name: &str) -> Result<()> {
    let fleet = upgraded(name)?;
    let (gateway, old) = (&fleet["gateway-0"], unpack(name)?);
    tell_gateway_of_addresses(&fleet)?;
    // All but the archives' addresses is as the old program left it.
    fs::remove_dir_all(gateway.data_dir())?;
    fs::rename(old["gateway-0"].data_dir(), gateway.data_dir())?;
    fs::rename(
        old["gateway-0"].dir().join("identity/profile.json"),
        gateway.dir().join("identity/profile.json"),
    )?;
    let Some(_card) = move_to_card(gateway, 16 * MIB, 4096)? else { return Ok(()) };
    fill_to_the_last_block(&gateway.dir().join("logger.dat"))?;
    gateway.sync()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/unsent")?, b"waiting");
    Ok(())
}

#[test]
fn a_laptop_that_is_upgraded_on_a_full_disk_reads() -> Result<()> {
    for name in [
        "first-release.tar.gz",
        "second-format.tar.gz",
        "at-313f794.tar.gz",
        "at-090a275.tar.gz",
        "at-3246982c.tar.gz",
        "at-412e7ab7.tar.gz",
    ] {
        let (fleet, old) = (upgraded(name)?, unpack(name)?);
        let analyst = &fleet["analyst-0"];
        analyst.sync()?;
        // A laptop that 3246982c or a later program made holds only the batches that it has read.
        if matches!(name, "at-3246982c.tar.gz" | "at-412e7ab7.tar.gz") {
            analyst.ls()?;
        }
        let catalog = analyst.data_dir().join("catalog");
        fs::remove_dir_all(&catalog)?;
        fs::rename(old["analyst-0"].data_dir().join("catalog"), catalog)?;
        let Some(_disk) = move_to_card(analyst, 16 * MIB, 4096)? else { return Ok(()) };
        fill_to_the_last_block(&analyst.dir().join("filler"))?;
        assert_eq!(analyst.get("gateway-0/sent")?, b"replicated");
        // The room that the old catalog gave back may be taken too.
        fill_to_the_last_block(&analyst.dir().join("more"))?;
        assert_eq!(analyst.get("gateway-0/level.csv")?, b"row 1\nrow 2\n");
        assert!(analyst.ls()?.iter().any(|it| it.name.as_deref() == Some("gateway-0/rewritten")));
    }
    Ok(())
}

#[test]
fn a_couriers_file_of_the_first_release_is_delivered() -> Result<()> {
    delivers_its_couriers_file("first-release.tar.gz")
}

#[test]
fn a_couriers_file_of_313f794_is_delivered() -> Result<()> {
    delivers_its_couriers_file("at-313f794.tar.gz")
}

#[test]
fn a_couriers_file_of_294150e_is_delivered() -> Result<()> {
    delivers_its_couriers_file("second-format.tar.gz")
}

#[test]
fn a_couriers_file_of_090a275_is_delivered() -> Result<()> {
    delivers_its_couriers_file("at-090a275.tar.gz")
}

#[test]
fn a_couriers_file_of_3246982c_is_delivered() -> Result<()> {
    delivers_its_couriers_file("at-3246982c.tar.gz")
}

#[test]
fn a_couriers_file_of_412e7ab7_is_delivered() -> Result<()> {
    delivers_its_couriers_file("at-412e7ab7.tar.gz")
}

fn delivers_its_couriers_file(name: &str) -> Result<()> {
    let fleet = upgraded(name)?;
    let (analyst, file) = (&fleet["analyst-0"], fleet.root().join("courier-file"));
    analyst.output(analyst.command(["import".as_ref(), file.as_os_str()]))?;
    assert_eq!(analyst.get("gateway-0/unsent")?, b"waiting");
    Ok(())
}

/// `freeze-losses.sh` made these.
const LOSSES: &str = "losses-at-090a275.tar.gz";

/// The exit code of `recover read` on the first archive's folder, and what it said.
fn rescue(fleet: &Fleet) -> Result<(Option<i32>, String)> {
    let founding: Value = serde_json::from_slice(&fs::read(fleet.root().join("founding.json"))?)?;
    let (phrase, out) = (fleet.root().join("phrase"), tempfile::tempdir()?);
    fs::write(&phrase, founding["recovery_phrase"].as_str().unwrap())?;
    let mut command = fleet["analyst-0"].plain_command(["recover", "read", "--stale", "--from"]);
    command.arg(fleet["archive-0"].dir()).arg("-o").arg(out.path()).arg("--phrase-file").arg(phrase);
    let output = command.output()?;
    Ok((output.status.code(), String::from_utf8_lossy(&output.stderr).into()))
}

#[test]
fn the_losses_that_a_dead_card_signed_before_an_upgrade_still_count_and_so_does_their_write_off() -> Result<()>
{
    let fleet = upgraded(LOSSES)?;
    let (analyst, archive, file) =
        (&fleet["analyst-0"], &fleet["archive-0"], fleet.root().join("courier-file"));
    let get = || analyst.plain_command(["get", "gateway-0/rating"]).output();
    let read = get()?;
    assert!(
        read.status.success() && String::from_utf8_lossy(&read.stderr).contains("written off"),
        "{read:?}"
    );

    // It is now repaired as any batch is.
    archive.wipe()?;
    archive.start()?;
    archive.sync()?;
    archive.stop();
    let (code, said) = rescue(&fleet)?;
    assert!(code == Some(3) && said.contains("1 object of gateway-0 is lost"), "{said}");

    archive.start()?;
    analyst.output(analyst.command(["import".as_ref(), file.as_os_str()]))?;
    let read = get()?;
    assert!(
        read.status.code() == Some(3) && String::from_utf8_lossy(&read.stderr).contains("lost"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_rescue_of_a_folder_that_was_never_upgraded_tells_of_its_losses_or_that_their_file_is_damaged()
-> Result<()> {
    let fleet = unpack(LOSSES)?;
    let (code, said) = rescue(&fleet)?;
    assert!(code == Some(3) && said.contains("1 object of gateway-0 is lost"), "{said}");

    let reports = fleet["archive-0"].data_dir().join("files/gateway-reports");
    let rotten = Vec::from_iter(fs::read(&reports)?.iter().map(|byte| !byte));
    fs::write(&reports, rotten)?;
    for _ in ["rotten", "deleted"] {
        let (code, said) = rescue(&fleet)?;
        assert!(code == Some(3) && said.contains("is damaged"), "{said}");
        fs::remove_file(&reports).ok();
    }
    Ok(())
}

#[test]
fn a_folder_of_a_later_version_is_refused_untouched_whichever_half_of_it_says_so() -> Result<()> {
    let fleet = Fleet::found(BINARY)?;
    let node = &fleet["analyst-0"];
    node.put("unsent", b"waiting")?;

    let marker = node.data_dir().join("version-8");
    fs::write(&marker, [])?;
    assert_refuses_its_folder(node, "newer blindmesh")?;
    fs::remove_file(marker)?;

    fs::write(node.dir().join("identity/profile.json"), r#"{"folder_version": 8}"#)?;
    assert_refuses_its_folder(node, "newer blindmesh")
}

/// That is what stops the first release. `first_release.rs` has the program itself try.
#[test]
fn a_folder_that_has_been_opened_has_no_profile_that_the_first_release_can_parse() -> Result<()> {
    let fleet = unpack("first-release.tar.gz")?;
    let gateway = &fleet["gateway-0"];
    let path = gateway.dir().join("identity/profile.json");
    let before = fs::read(&path)?;
    gateway.status()?;
    let after = fs::read(&path)?;
    // The first release reads the file as a bare profile.
    assert!(serde_json::from_slice::<Profile>(&before).is_ok());
    assert!(serde_json::from_slice::<Profile>(&after).is_err());

    let (before, after): (Value, Value) = (serde_json::from_slice(&before)?, serde_json::from_slice(&after)?);
    for field in ["name", "role", "address", "mesh"] {
        assert_eq!(before[field], after[field], "scripts read {field}");
    }
    Ok(())
}
