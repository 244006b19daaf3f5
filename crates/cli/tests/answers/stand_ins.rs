//! A name that a start could not read has a stand-in. That must cost nothing once the error has passed.

use std::fs;
use std::process::{Command, Output};

use crate::cards::rescue;
use crate::field::*;
use crate::pins::{succeed, with_no_link};

/// Runs a command for which a folder of `data` has a bad inode. `None` means that the test is skipped.
fn with_bad_folder(node: &Node, folder: &str, args: &[&str]) -> Result<Option<Output>> {
    let (folder, mut strace) = (node.data_dir().join(folder), Command::new("strace"));
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=%file:error=EIO"]);
    for path in files_under(&folder).iter().chain([&folder]) {
        strace.arg("-P").arg(path);
    }
    let output = strace.args([BINARY, "--dir"]).arg(node.dir()).args(args).output()?;
    if String::from_utf8_lossy(&output.stderr).starts_with("strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(None);
    }
    Ok(Some(output))
}

#[test]
fn an_archives_folder_that_comes_back_is_read_by_a_rescue_and_by_the_next_start() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, archive) = (&fleet["gateway-0"], &fleet["archive-0"]);
    gateway.put_replicated("level.csv", b"1.42")?;
    gateway.put_replicated("photo", &noise_bytes(0, 2 * MIB))?;
    archive.wait_for("both", |status| status.objects.held == 2)?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let image = Image::of(archive)?;
    for folder in ["segments", "keys", "large", "files", "held"] {
        image.restore(archive)?;
        let Some(_) = with_bad_folder(archive, folder, &["status"])? else { return Ok(()) };
        fs::remove_dir_all(fleet.root().join("rescued")).ok();
        assert_eq!(rescue(&fleet, archive)?, Some(0), "{folder}");
        assert_eq!(files_under(&fleet.root().join("rescued")).len(), 2, "{folder}");
        // The first may still tell of the damage that it mends.
        attempt(archive, &["verify"])?;
        assert_eq!(exit_code(archive, &["verify"])?, 0, "{folder}");
        assert_eq!(archive.status()?.objects.held, 2, "{folder}");
    }
    Ok(())
}

#[test]
fn what_is_pinned_outlasts_an_error_that_passes_and_what_is_unpinned_meanwhile_does_not() -> Result<()> {
    for (folder, is_unpinned) in [("pins", false), ("files", false), ("catalog", false), ("pins", true)] {
        let fleet = mesh()?;
        let laptop = &fleet["analyst-0"];
        fleet["gateway-0"].put_replicated("level", b"1.42")?;
        succeed(laptop, &["pin", "gateway-0/"])?;
        fleet.of(Role::Archive).for_each(|archive| archive.kill());
        let Some(_) = with_bad_folder(laptop, folder, &["sync", "--timeout", "2s"])? else { return Ok(()) };
        if is_unpinned {
            assert!(
                with_bad_folder(laptop, folder, &["unpin", "--all"])?.is_some_and(|it| it.status.success())
            );
            laptop.start()?;
            let is_kept = |file: &std::path::PathBuf| file.ends_with("pins.sqlite");
            wait_until("its erasure", || Ok(!files_under(&laptop.data_dir()).iter().any(is_kept)))?;
        }
        let expected = (!is_unpinned).then(|| b"1.42".to_vec());
        assert_eq!(with_no_link(&fleet, laptop, "gateway-0/level"), expected, "{folder}");
    }
    Ok(())
}

/// A mesh whose laptop has pinned a file, and whose archives are dark.
fn pinned_with_no_link() -> Result<Fleet> {
    let fleet = mesh()?;
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    succeed(&fleet["analyst-0"], &["pin", "gateway-0/"])?;
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    Ok(fleet)
}

#[test]
fn unpin_does_not_claim_to_have_erased_a_folder_that_it_cannot_read() -> Result<()> {
    for which in ["gateway-0/", "--all"] {
        let fleet = pinned_with_no_link()?;
        let Some(unpin) = with_bad_folder(&fleet["analyst-0"], "pins", &["unpin", which])? else {
            return Ok(());
        };
        assert!(!String::from_utf8_lossy(&unpin.stdout).contains("erased"), "{unpin:?}");
        assert!(String::from_utf8_lossy(&unpin.stderr).contains("not erased"), "{unpin:?}");
    }
    Ok(())
}

#[test]
fn pins_that_come_back_to_a_full_disk_wait_for_room() -> Result<()> {
    let fleet = pinned_with_no_link()?;
    let laptop = &fleet["analyst-0"];
    let Some(_card) = move_to_card(laptop, 64 * MIB, 4096)? else { return Ok(()) };
    let Some(_) = with_bad_folder(laptop, "pins", &["pin"])? else { return Ok(()) };
    let filler = laptop.dir().join("filler");
    fs::create_dir(&filler)?;
    fill_to_the_last_block(&filler.join("other"))?;
    attempt(laptop, &["sync", "--timeout", "2s"])?;
    fs::remove_dir_all(filler)?;
    assert_eq!(with_no_link(&fleet, laptop, "gateway-0/level"), Some(b"1.42".to_vec()));
    Ok(())
}

#[test]
fn a_small_files_stand_in_that_comes_back_does_not_hide_a_later_save() -> Result<()> {
    let fleet = pinned_with_no_link()?;
    let (laptop, list) = (&fleet["analyst-0"], fleet["analyst-0"].data_dir().join("files/pins"));
    fs::rename(&list, list.with_added_extension("2"))?;
    let Some(_) = with_bad_folder(laptop, "files", &["unpin", "--all"])? else { return Ok(()) };
    assert_eq!(String::from_utf8_lossy(&laptop.output(laptop.plain_command(["pin"]))?), "");
    Ok(())
}

#[test]
fn a_removal_that_only_an_unreadable_roster_had_is_known_again_once_that_can_be_read() -> Result<()> {
    let mut fleet = mesh()?;
    let stolen = fleet.enrol(Role::Gateway, 1)?.remove(0);
    let (admin, gateway) = (&fleet["analyst-0"], &fleet["gateway-0"]);
    gateway.sync()?;
    let copy = gateway.dir().join("identity/roster");
    let older = fs::read(&copy)?;
    succeed(admin, &["remove", stolen.name(), "--yes"])?;
    gateway.sync()?;
    let newer = gateway.status()?.roster.digest;
    assert_eq!(newer, admin.status()?.roster.digest);
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    // As when the disk refused that copy.
    fs::write(&copy, older)?;

    let Some(_) = with_bad_folder(gateway, "files", &["sync", "--timeout", "2s"])? else { return Ok(()) };
    assert!(gateway.data_dir().join("files.2/roster").exists());
    assert_eq!(gateway.status()?.roster.digest, newer);
    Ok(())
}

#[test]
fn a_passphrase_is_not_changed_at_the_cost_of_a_keys_last_copy() -> Result<()> {
    for file in ["machine.key", "opening.key", "passphrase"] {
        let fleet = mesh()?;
        let (laptop, words) = (&fleet["analyst-0"], fleet.root().join("words"));
        fleet["gateway-0"].put_replicated("level", b"1.42")?;
        fs::write(&words, "heron")?;
        let run =
            |args: &[&str]| laptop.plain_command(args).env("BLINDMESH_PASSPHRASE_FILE", &words).output();
        let set = ["passphrase", "--from", words.to_str().expect("it is plain")];
        assert!(run(&set)?.status.success() && run(&["members"])?.status.success());
        let Some(card) = move_to_card(laptop, 128 * MIB, 4096)? else { return Ok(()) };
        card.spoil_inode(&laptop.dir().join("identity").join(file)).expect("the disk is mounted");

        for change in [&set[..], &["passphrase", "--remove"]] {
            let (changed, read) = (run(change)?, run(&["get", "gateway-0/level"])?);
            assert_eq!(read.stdout, b"1.42", "{file}: {read:?}");
            assert!(String::from_utf8_lossy(&changed.stderr).contains("fsck"), "{file}: {changed:?}");
        }
    }
    Ok(())
}

#[test]
fn a_start_that_cannot_read_a_folder_with_no_stand_in_names_the_cure_and_harms_nothing() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put("level", b"1.42")?;
    for folder in ["outbox", "../data", "../identity"] {
        let folder = gateway.data_dir().join(folder).canonicalize()?;
        let Some(sync) = with_bad_folder(gateway, folder.to_str().expect("it is plain"), &["sync"])? else {
            return Ok(());
        };
        assert!(String::from_utf8_lossy(&sync.stderr).contains("fsck"), "{folder:?}: {sync:?}");
    }
    assert_eq!(gateway.sync()?.objects.unreplicated, 0);
    assert_eq!(fleet["analyst-0"].get("gateway-0/level")?, b"1.42");
    Ok(())
}

/// The third version's programs know of no stand-in, and would leave a spare key in the clear.
#[test]
fn a_folder_is_closed_to_the_third_version_even_if_its_disk_is_full() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put("level", b"1.42")?;
    let (profile, marker) =
        (gateway.dir().join("identity/profile.json"), gateway.data_dir().join("version-7"));
    fs::rename(&marker, gateway.data_dir().join("version-3"))?;
    fs::write(&profile, fs::read_to_string(&profile)?.replace("version\": 7", "version\": 3"))?;
    let Some(_card) = move_to_card(gateway, 24 * MIB, 4096)? else { return Ok(()) };
    fill_to_the_last_block(&gateway.dir().join("other"))?;
    gateway.start()?;
    gateway.wait_for("an empty outbox", |status| status.objects.unreplicated == 0)?;
    gateway.kill();
    assert!(marker.exists());
    Ok(())
}

#[test]
fn a_producer_does_not_claim_an_archives_data_while_its_keys_are_out_of_reach() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, archive) = (&fleet["gateway-0"], &fleet["archive-0"]);
    gateway.put_replicated("level", b"1.42")?;
    archive.stop();
    fs::remove_dir_all(gateway.data_dir())?;
    fs::rename(archive.data_dir(), gateway.data_dir())?;
    let Some(_) = with_bad_folder(gateway, "keys", &["status"])? else { return Ok(()) };
    let verify = attempt(gateway, &["verify"])?;
    assert!(String::from_utf8_lossy(&verify.stderr).contains("an archive's"), "{verify:?}");
    Ok(())
}
