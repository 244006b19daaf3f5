//! What an analyst can read with no link, and what it leaves on its disk for that.

use std::fs;

use blindmesh_lab::harness::{Fleet, Node, Role, copy_folder, files_under, wait_until};
use serde_json::Value;

use crate::{Result, complaint, mesh, noise_bytes};

/// Restarts an analyst with no link, and so with no seed in its memory.
fn board_the_train(fleet: &Fleet) -> Result {
    fleet["analyst-0"].stop();
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    Ok(fleet["analyst-0"].start()?)
}

fn at_hand(node: &Node, name: &str) -> Option<Vec<u8>> {
    node.output(node.plain_command(["get", "--stale", name])).ok()
}

fn kept_bytes(node: &Node) -> Vec<u8> {
    files_under(&node.data_dir().join("pins")).iter().flat_map(fs::read).flatten().collect()
}

#[test]
fn an_analyst_that_keeps_everything_reads_it_all_with_no_link_until_it_erases_the_seals() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, bytes) = (&fleet["analyst-0"], noise_bytes(4, 1 << 20));
    fleet["gateway-0"].put_replicated("before", b"1.42")?;
    analyst.sync()?;
    analyst.stop();
    analyst.set_flags(["--keep", "all"]);
    analyst.start()?;
    fleet["gateway-0"].put_replicated("kept", &bytes)?;
    let before = analyst.sync()?.link.received;
    assert_eq!(analyst.get("gateway-0/kept")?, bytes);
    assert!(analyst.status()?.link.received - before < bytes.len() as u64 / 4);

    board_the_train(&fleet)?;
    assert!(complaint(analyst, "gateway-0/kept").contains("--stale"));
    assert_eq!(at_hand(analyst, "gateway-0/kept"), Some(bytes));
    analyst.stop();
    assert_eq!(at_hand(analyst, "gateway-0/before"), Some(b"1.42".into()));
    analyst.output(analyst.command(["unpin", "--all"]))?;
    assert_eq!(at_hand(analyst, "gateway-0/before"), None);
    Ok(())
}

#[test]
fn a_pin_keeps_its_prefix_as_it_grows_and_nothing_else() -> Result {
    let fleet = mesh(2, 3, 1)?;
    let (gateway, analyst, photo) = (&fleet["gateway-0"], &fleet["analyst-0"], noise_bytes(1, 700_000));
    let old = gateway.put("2027/level", b"old")?;
    gateway.put("2026/level", b"last year")?;
    gateway.put("2027/photo", &photo)?;
    gateway.put_replicated("2027/level", b"new")?;
    fleet["gateway-1"].put_replicated("2027/level", b"elsewhere")?;
    analyst.sync()?;
    assert!(!analyst.data_dir().join("pins").exists());

    assert_eq!(analyst.json::<Value>(&["pin", "gateway-0/2027/"])?["objects"], 3);
    gateway.put_replicated("2027/rain", b"12")?;
    wait_until("the pin to follow", || Ok(analyst.json::<Value>(&["pin"])?["objects"] == 4))?;
    analyst.sync()?;

    board_the_train(&fleet)?;
    for (name, bytes) in [("2027/level", &b"new"[..]), ("2027/photo", &photo), ("2027/rain", b"12")] {
        assert!(at_hand(analyst, &format!("gateway-0/{name}")).is_some_and(|read| read == bytes), "{name}");
    }
    assert_eq!(analyst.get(old.id)?, b"old");
    assert_eq!(
        ["gateway-0/2026/level", "gateway-1/2027/level"].map(|name| at_hand(analyst, name)),
        [None, None]
    );

    let status = analyst.wait_for("it to give up", |status| status.has_alert("offline"))?;
    assert!(!status.has_alert("below_three") && status.objects.below_three == 0, "{status:?}");
    Ok(())
}

#[test]
fn unpinning_erases_and_rot_is_fetched_again() -> Result {
    let fleet = mesh(2, 3, 1)?;
    let (analyst, bytes) = (&fleet["analyst-0"], noise_bytes(1, 3_000));
    let mut samples = Vec::new();
    for gateway in ["gateway-0", "gateway-1"] {
        let saved = fleet[gateway].put_replicated("level", &bytes)?;
        samples.push(fleet["archive-0"].get_raw(saved.id)?[1_000..1_032].to_vec());
        analyst.json::<Value>(&["pin", &format!("{gateway}/")])?;
    }
    let find = |sample: &[u8], kept: &[u8]| kept.windows(sample.len()).position(|window| window == sample);
    assert!(samples.iter().all(|sample| find(sample, &kept_bytes(analyst)).is_some()));
    analyst.output(analyst.command(["unpin", "gateway-1/"]))?;
    assert_eq!(find(&samples[1], &kept_bytes(analyst)), None);

    analyst.stop();
    let file = analyst.data_dir().join("pins/pins.sqlite");
    let mut kept = fs::read(&file)?;
    let at = find(&samples[0], &kept).expect("the other pin stays");
    kept[at] ^= 1;
    fs::write(&file, kept)?;
    assert_eq!(analyst.command(["verify"]).output()?.status.code(), Some(3));
    analyst.sync()?;

    board_the_train(&fleet)?;
    assert_eq!(
        ["gateway-0/level", "gateway-1/level"].map(|name| at_hand(analyst, name)),
        [Some(bytes), None]
    );
    Ok(())
}

#[test]
fn what_is_kept_can_be_read_when_the_list_of_pins_is_damaged() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let analyst = &fleet["analyst-0"];
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.json::<Value>(&["pin", "gateway-0/"])?;
    analyst.stop();
    fs::write(analyst.data_dir().join("files/pins"), b"")?;
    assert!(analyst.sync().unwrap_err().to_string().contains("list of pins is damaged"));

    board_the_train(&fleet)?;
    assert_eq!(at_hand(analyst, "gateway-0/level"), Some(b"1.42".to_vec()));
    Ok(())
}

#[test]
fn a_pinned_name_that_was_listed_just_before_the_link_went_reads_as_it_was_kept() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("level", b"kept")?;
    analyst.json::<Value>(&["pin", "gateway-0/"])?;
    analyst.stop();
    // A command that stands in for the node lists the new version. The pins' folder is then put back as it was.
    let (pins, before) = (analyst.data_dir().join("pins"), fleet.root().join("pins"));
    copy_folder(&pins, &before)?;
    gateway.put_replicated("level", b"only listed")?;
    assert_eq!(analyst.ls()?.len(), 2);
    fs::remove_dir_all(&pins)?;
    fs::rename(before, pins)?;

    board_the_train(&fleet)?;
    let read = analyst.plain_command(["get", "--stale", "gateway-0/level"]).output()?;
    assert!(
        read.stdout == b"kept" && String::from_utf8(read.stderr.clone())?.contains("newer data"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_pin_fails_for_an_object_that_two_restarted_archives_may_have_signed_for() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("level", b"replicated")?;
    // A gateway sends nothing to a lone archive. So a second is up, and then loses what it was sent.
    let (second, image) = (&fleet["archive-1"], fleet.root().join("image"));
    second.stop();
    copy_folder(&second.data_dir(), &image)?;
    second.start()?;
    fleet.converge()?;
    fleet["archive-2"].stop();
    gateway.put("rain", b"on one archive")?;
    fleet["archive-0"].wait_for("its copy", |status| status.objects.held == 2)?;
    wait_until("it to be listed", || Ok(analyst.ls()?.len() == 2))?;
    gateway.kill();
    fleet["archive-0"].kill();
    second.stop();
    fs::remove_dir_all(second.data_dir())?;
    fs::rename(&image, second.data_dir())?;
    fleet["archive-1"].start()?;
    fleet["archive-2"].start()?;
    analyst.wait_for("the other two", |status| status.holders.live == 2)?;

    // For all that anybody in reach knows, it was replicated, and these two are back with old disks.
    let pinned = analyst.plain_command(["pin", "gateway-0/"]).output()?;
    assert_eq!(pinned.status.code(), Some(3), "{pinned:?}");
    board_the_train(&fleet)?;
    assert_eq!(at_hand(analyst, "gateway-0/level"), Some(b"replicated".into()));
    Ok(())
}

#[test]
fn an_unsent_file_is_no_conflict_though_the_link_went_before_the_last_batch_was_opened() -> Result {
    let fleet = mesh(0, 3, 1)?;
    let analyst = &fleet["analyst-0"];
    analyst.put_replicated("notes", b"first")?;
    assert_eq!(analyst.get("analyst-0/notes")?, b"first");
    analyst.stop();
    // The next batch is of another life. The catalog is put back as it was, so it takes that in with no link.
    let (catalog, before) = (analyst.data_dir().join("catalog"), fleet.root().join("catalog"));
    copy_folder(&catalog, &before)?;
    analyst.start()?;
    // The second save writes down that the lives before this one need no longer be named.
    for _ in 0..2 {
        analyst.put_replicated("other", b"sealed")?;
    }
    analyst.stop();
    fs::remove_dir_all(&catalog)?;
    fs::rename(before, catalog)?;

    board_the_train(&fleet)?;
    analyst.put("notes", b"second")?;
    let read = analyst.plain_command(["get", "--stale", "analyst-0/notes"]).output()?;
    assert!(read.stdout == b"second" && read.stderr.is_empty(), "{read:?}");
    assert_eq!(at_hand(analyst, "analyst-0/other"), None);
    Ok(())
}
