//! An answer is whole, or says what it lacks.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use blindmesh_links::{Kind, Link, Network};

use crate::field::*;

/// What a command printed, and what it warned of. It must succeed.
fn answer(node: &Node, args: &[&str]) -> Result<(String, String)> {
    let output = attempt(node, args)?;
    assert!(output.status.success(), "{args:?}: {output:?}");
    Ok((String::from_utf8_lossy(&output.stdout).into(), String::from_utf8_lossy(&output.stderr).into()))
}

/// The same with `--stale`, for a command that must exit 3 without it.
fn despite(node: &Node, args: &[&str]) -> Result<(String, String)> {
    let output = doubted(node, args)?;
    assert!(output.status.success(), "{args:?}: {output:?}");
    Ok((String::from_utf8_lossy(&output.stdout).into(), String::from_utf8_lossy(&output.stderr).into()))
}

/// The bytes of a name, which must come with no warning.
fn sure(node: &Node, name: &str) -> Result<String> {
    let (text, warning) = answer(node, &["get", name])?;
    assert_eq!(warning, "");
    Ok(text)
}

/// Checks that a command exits 3, and says this.
fn assert_not_whole(node: &Node, args: &[&str], what: &str) -> Result<()> {
    let output = attempt(node, args)?;
    assert_eq!(output.status.code(), Some(UNHEALTHY), "{args:?}: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(what), "{args:?}: {output:?}");
    assert!(args[0] != "get" || args.contains(&"-r") || output.stdout.is_empty(), "{output:?}");
    Ok(())
}

fn last_segment(node: &Node) -> PathBuf {
    files_under(&node.data_dir().join("segments")).into_iter().max().expect("it has a segment")
}

fn length(path: &Path) -> u64 {
    path.metadata().expect("it exists").len()
}

#[test]
fn a_read_just_after_a_put_has_that_version() -> Result<()> {
    let mesh = mesh()?;
    mesh.start_all()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    for number in 0..30 {
        gateway.put_replicated("level", number.to_string().as_bytes())?;
        assert_eq!(sure(analyst, "gateway-0/level")?, number.to_string());
        let saved = gateway.put_replicated(&format!("{number}.csv"), b"")?;
        assert!(analyst.ls()?.iter().any(|listed| listed.id == saved.id));
    }
    Ok(())
}

#[test]
fn an_analyst_whose_link_has_died_silently_gives_no_old_version_unasked() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (gateway, analyst, link) = (&mesh["gateway-0"], &mesh["analyst-0"], network.add_node().unwrap());
    gateway.put_replicated("level", b"old")?;
    // It keeps the bytes, so that only its knowledge of names is at stake.
    analyst.set_flags(["--keep", "all", "--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    analyst.sync()?;
    assert_eq!(sure(analyst, "gateway-0/level")?, "old");

    link.disconnect();
    gateway.put_replicated("level", b"new")?;
    assert_not_whole(analyst, &["get", "gateway-0/level"], "no archive")?;
    assert_not_whole(analyst, &["ls"], "no archive")?;
    let (listing, warning) = answer(analyst, &["ls", "--stale"])?;
    assert!(listing.contains("gateway-0/level") && warning.contains("no archive"), "{warning}");

    link.connect();
    assert_eq!(answer(analyst, &["get", "gateway-0/level"])?.0, "new");
    Ok(())
}

#[test]
fn a_stale_read_beside_two_frozen_archives_has_what_the_others_hold() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 5, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"old")?;
    assert_eq!(answer(analyst, &["get", "gateway-0/level"])?.0, "old");
    analyst.stop();
    gateway.put_replicated("level", b"new")?;
    for archive in mesh.of(Role::Archive) {
        archive.sync()?;
    }
    mesh["archive-0"].pause();
    mesh["archive-1"].pause();
    // Each read starts a node, which has yet to find the two dark. On a busy machine it may hear nobody in time.
    wait_until("a read that has heard the other three", || {
        let got = attempt(analyst, &["get", "--stale", "gateway-0/level"])?;
        let warning = String::from_utf8_lossy(&got.stderr);
        Ok(got.stdout == b"new" && warning.contains("archive-0") && warning.contains("archive-1"))
    })
}

#[test]
fn a_read_of_a_small_mesh_is_silent_about_one_dark_archive_and_warns_of_two() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"old")?;
    analyst.start()?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    mesh["archive-0"].pause();
    assert_eq!(sure(analyst, "gateway-0/level")?, "old");

    // The one that is left could be lying.
    mesh["archive-1"].kill();
    let (text, warning) = answer(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "old" && warning.contains("archive-0, archive-1"), "{text} {warning}");
    mesh["archive-0"].resume();
    wait_until("the warning to end", || Ok(answer(analyst, &["get", "gateway-0/level"])?.1.is_empty()))
}

#[test]
fn a_node_that_is_behind_says_so_when_it_lists_members_or_objects() -> Result<()> {
    let mesh = mesh()?;
    let (archive, analyst) = (&mesh["archive-0"], &mesh["analyst-0"]);
    archive.stop();
    let image = Image::of(archive)?;
    archive.start()?;
    let saved = mesh["gateway-0"].put_replicated("level", b"1.42")?.id.to_string();
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    image.restore(archive)?;
    assert!(answer(archive, &["ls", "--json"])?.1.contains("not running"));

    archive.start()?;
    analyst.start()?;
    let lists: [(&Node, &[&str]); 4] =
        [(archive, &["ls"]), (archive, &["ls", "--json"]), (archive, &["members"]), (analyst, &["members"])];
    for (node, args) in lists {
        assert!(answer(node, args)?.1.contains("may be out of date"), "{}: {args:?}", node.name());
    }

    mesh["archive-1"].start()?;
    mesh["archive-2"].start()?;
    for (node, args) in lists {
        wait_until("the warning to end", || Ok(answer(node, args)?.1.is_empty()))?;
    }
    assert!(answer(archive, &["ls"])?.0.contains(&saved));
    Ok(())
}

#[test]
fn two_archives_that_are_restored_do_not_vouch_for_each_other() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let restored = [&mesh["archive-0"], &mesh["archive-1"]];
    gateway.put_replicated("level", b"old")?;
    restored.iter().for_each(|archive| archive.kill());
    let images = [Image::of(restored[0])?, Image::of(restored[1])?];
    restored.iter().try_for_each(|archive| archive.start())?;
    gateway.put_replicated("level", b"new")?;
    gateway.put_replicated("flood", b"9.99")?;

    mesh["archive-2"].kill();
    images.iter().zip(restored).try_for_each(|(image, archive)| image.restore(archive))?;
    restored.iter().try_for_each(|archive| archive.start())?;
    restored.iter().try_for_each(|archive| wait_for_alert(archive, "holders_dark").map(drop))?;
    assert_not_whole(analyst, &["get", "gateway-0/flood"], "3 archives are dark")?;
    assert!(despite(analyst, &["get", "gateway-0/level"])?.1.contains("3 archives are dark"));
    assert_ne!(exit_code(restored[0], &["sync", "--timeout", "2s"])?, 0);

    mesh["archive-2"].start()?;
    assert_eq!(sure(analyst, "gateway-0/level")?, "new");
    restored[0].sync().map(drop)
}

#[test]
fn an_archive_that_is_started_again_on_its_old_host_does_not_vouch_for_its_old_disk() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, moved, emptied) = (&mesh["analyst-0"], &mesh["archive-0"], &mesh["archive-1"]);
    let start_on = |host: &str| {
        // A folder in the host's memory, as systemd would give it.
        fs::create_dir_all(mesh.root().join(host))?;
        moved.set_env("RUNTIME_DIRECTORY", &mesh.root().join(host).to_string_lossy());
        moved.start()
    };
    moved.stop();
    start_on("old-host")?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    moved.sync()?;
    moved.stop();
    let old_disk = Image::of(moved)?;
    start_on("new-host")?;
    mesh["gateway-0"].put_replicated("level", b"new")?;

    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    old_disk.restore(moved)?;
    emptied.wipe()?;
    start_on("old-host")?;
    emptied.start()?;
    wait_until("the emptied one to refill", || Ok(emptied.status()?.objects.held == 1))?;
    let (_, warning) = despite(analyst, &["get", "gateway-0/level"])?;
    assert!(warning.contains("3 archives are dark"), "{warning}");

    mesh["archive-2"].start()?;
    assert_eq!(sure(analyst, "gateway-0/level")?, "new");
    Ok(())
}

#[test]
fn an_archive_that_finds_that_it_woke_in_the_past_vouches_only_once_it_has_heard_the_others() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, woken, clock) = (&mesh["analyst-0"], &mesh["archive-0"], mesh.root().join("clock"));
    let others = [&mesh["archive-1"], &mesh["archive-2"]];
    woken.stop();
    set_clock_by_file(woken, &clock, "-600")?;
    woken.start()?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    woken.sync()?;
    others.iter().for_each(|archive| archive.kill());
    let is_vouched = || Ok(answer(analyst, &["get", "gateway-0/level"])?.1.contains("You still have all"));
    wait_until("its word to do", is_vouched)?;

    // That is all that it would see of having been put back from a snapshot.
    move_clock(&clock, "+0")?;
    assert_not_whole(analyst, &["get", "gateway-0/flood"], "3 archives are dark")?;
    wait_for_alert(woken, "cannot_vouch")?;

    others.iter().try_for_each(|archive| archive.start())?;
    woken.sync()?;
    others.iter().for_each(|archive| archive.kill());
    wait_until("its word to do again", is_vouched)
}

#[test]
fn a_slow_link_still_brings_what_only_two_archives_are_left_to_claim() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (gateway, analyst, link) = (&mesh["gateway-0"], &mesh["analyst-0"], network.add_node().unwrap());
    gateway.put_replicated("level", b"old")?;
    assert_eq!(sure(analyst, "gateway-0/level")?, "old");
    // It fetches nothing but what a read asks for.
    analyst.set_flags(["--keep", "own", "--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    link.set_link(Link::new(Duration::from_millis(800), None));
    analyst.start()?;
    gateway.put_replicated("level", b"new")?;
    analyst.remove("archive-2", &["--force"])?;
    mesh["archive-2"].kill();
    assert_eq!(sure(analyst, "gateway-0/level")?, "new");
    Ok(())
}

#[test]
fn a_laptop_that_knows_of_no_archive_does_not_say_not_found() -> Result<()> {
    let mut mesh = Fleet::found(BINARY)?;
    let early = mesh.enrol(Role::Analyst, 1)?.remove(0);
    assert_not_whole(&early, &["get", "gateway-0/level"], "no archive")?;
    assert_not_whole(&early, &["ls"], "no archive")
}

#[test]
fn a_version_left_unsent_by_an_earlier_process_is_not_sure_while_three_archives_are_dark() -> Result<()> {
    let fleet = Fleet::running(BINARY, 0, 4, 1)?;
    let analyst = &fleet["analyst-0"];
    analyst.stop();
    ["archive-1", "archive-2", "archive-3"].iter().for_each(|name| fleet[*name].kill());
    analyst.put("notes", b"1.42")?;
    let read = attempt(analyst, &["get", "analyst-0/notes"])?;
    assert!(String::from_utf8_lossy(&read.stderr).contains("archives are dark"), "{read:?}");
    Ok(())
}

#[test]
fn a_founder_that_has_admitted_nobody_cannot_tell_that_it_was_not_put_back() -> Result<()> {
    let mesh = Fleet::found(BINARY)?;
    let founder = &mesh["analyst-0"];
    assert_not_whole(founder, &["get", "gateway-0/level"], "no archive")?;
    founder.put("notes", b"1.42")?;
    let read = attempt(founder, &["get", "analyst-0/notes"])?;
    assert!(
        read.stdout == b"1.42" && String::from_utf8_lossy(&read.stderr).contains("no archive"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_catalog_that_is_rebuilt_in_mid_listing_leaves_no_name_out_in_silence() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (gateway, analyst, link) = (&mesh["gateway-0"], &mesh["analyst-0"], network.add_node().unwrap());
    // Each start of a gateway makes a capsule, which a rebuild has to fetch again.
    (0..40).try_for_each(|day| gateway.put(&format!("day-{day:02}.csv"), b"1.42").map(drop))?;
    gateway.sync()?;
    assert_eq!(answer(analyst, &["ls", "--names", "--json"])?.0.lines().count(), 40);
    let catalog = analyst.data_dir().join("catalog/catalog.sqlite");
    let (bytes, name) = (fs::read(&catalog)?, b"gateway-0/day-01.csv");
    for (at, _) in bytes.windows(name.len()).enumerate().filter(|(_, window)| window == name) {
        spoil(&catalog, (at + name.len() - 1) as u64, 1)?;
    }
    link.set_link(Link::new(Duration::from_millis(100), Some(256_000)));
    fs::write(analyst.dir().join("config.toml"), format!("proxy = \"socks5://{}\"", link.proxy().unwrap()))?;
    let ls = attempt(analyst, &["ls", "--names", "--json"])?;
    let names = String::from_utf8_lossy(&ls.stdout).lines().count();
    assert!(names == 40 || ls.status.code() == Some(UNHEALTHY), "{ls:?}");
    Ok(())
}

#[test]
fn another_reads_check_does_not_hide_a_rebuilt_catalog_from_a_listing() -> Result<()> {
    const NAMES: usize = 20_000;
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_many(&["--wait"], (0..NAMES).map(|number| (number.to_string(), "1")), drop)?;
    // The node that lists has no seed in its memory, and the catalog is all in one file.
    assert_eq!(analyst.ls()?.len(), NAMES);
    analyst.start()?;
    let mut listing = analyst.command(["ls", "--names", "gateway-0/"]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(listing.stdout.take().expect("it is piped")).lines();
    lines.next().expect("there is a name")?;
    // Meanwhile the first reads as far ahead as it will, and waits for its pipe.
    analyst.output(analyst.command(["ls", "--names", "gateway-0/"]))?;

    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    let catalog = analyst.data_dir().join("catalog/catalog.sqlite");
    let bytes = fs::metadata(&catalog)?.len();
    (1..8).try_for_each(|eighth| spoil(&catalog, bytes * eighth / 8, 1))?;
    attempt(analyst, &["verify"])?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/1"])?, UNHEALTHY);
    let (names, exit) = (1 + lines.count(), listing.wait()?);
    assert!(names == NAMES || exit.code() == Some(UNHEALTHY), "{names} names, and {exit}");
    Ok(())
}

#[test]
fn batches_that_rot_away_before_a_rebuild_take_no_name_from_a_listing_in_silence() -> Result<()> {
    const NAMES: usize = 20_000;
    let mesh = mesh()?;
    let (analyst, data) = (&mesh["analyst-0"], mesh["analyst-0"].data_dir());
    fs::write(analyst.dir().join("config.toml"), "keep = 'own'")?;
    mesh["gateway-0"].put_many(&["--wait"], (0..NAMES).map(|number| (number.to_string(), "1")), drop)?;
    assert_eq!(analyst.ls()?.len(), NAMES);
    analyst.start()?;
    let mut listing = analyst.command(["ls", "--names", "gateway-0/"]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(listing.stdout.take().expect("it is piped")).lines();
    lines.next().expect("there is a name")?;
    // Meanwhile the first reads as far ahead as it will, and waits for its pipe.
    analyst.output(analyst.command(["ls", "--names", "gateway-0/"]))?;

    for files in [files_under(&data.join("segments")), vec![data.join("catalog/catalog.sqlite")]] {
        for file in files {
            let bytes = fs::metadata(&file)?.len();
            (1..32).try_for_each(|part| spoil(&file, bytes * part / 32, usize::from(bytes > 0)))?;
        }
        attempt(analyst, &["verify"])?;
    }
    let (names, exit) = (1 + lines.count(), listing.wait()?);
    assert!(names == NAMES || exit.code() == Some(UNHEALTHY), "{names} names, and {exit}");
    assert_eq!(analyst.ls()?.len(), NAMES);
    Ok(())
}

#[test]
fn an_archive_that_claims_what_it_does_not_have_stops_no_read() -> Result<()> {
    let mut mesh = mesh()?;
    let liar = mesh.enrol(Role::Archive, 1)?.remove(0);
    liar.set_env("BLINDMESH_PLANT", "invent-claims");
    mesh["analyst-0"].sync()?;
    mesh.start_all()?;
    for version in ["a", "b", "c"] {
        mesh["gateway-0"].put_replicated("level", version.as_bytes())?;
        liar.wait_for("its copy", |status| {
            status.objects.held == status.objects.known && status.objects.held > 0
        })?;
        assert_eq!(sure(&mesh["analyst-0"], "gateway-0/level")?, version);
    }
    Ok(())
}

#[test]
fn what_only_archives_that_dial_hold_is_listed_and_read() -> Result<()> {
    let mut mesh = Fleet::found(BINARY)?;
    let hubs = [mesh.add(Role::Archive), mesh.add(Role::Archive)];
    let homes = [mesh.add_at(Role::Archive, None), mesh.add_at(Role::Archive, None)];
    fs::create_dir_all(hubs[1].dir())?;
    let Some(_disk) = own_disk(hubs[1].dir(), 64 * MIB) else { return Ok(()) };
    mesh.admit(&mesh["analyst-0"], &[&hubs[..], &homes].concat(), false)?;
    mesh.enrol(Role::Gateway, 1)?;
    mesh.start_all()?;
    let (gateway, analyst, large) = (&mesh["gateway-0"], &mesh["analyst-0"], noise_bytes(0, 3 * MIB));
    gateway.put_replicated("level", b"old")?;
    mesh.converge()?;

    analyst.stop();
    fill(&hubs[1].dir().join("syslog"))?;
    wait_for_alert(&hubs[1], "disk_full")?;
    let new = gateway.put_replicated("level", b"new")?;
    gateway.put_replicated("photo", &large)?;
    gateway.stop();
    hubs[0].kill();

    analyst.start()?;
    assert_eq!(analyst.sync()?.objects.known, 3);
    assert_eq!(analyst.ls()?.len(), 3);
    assert_eq!((analyst.get("gateway-0/level")?, analyst.get(new.id)?), (b"new".into(), b"new".into()));
    assert!(analyst.get("gateway-0/photo")? == large);
    hubs[1].kill();
    Ok(())
}

#[test]
fn an_analyst_with_a_full_disk_says_so_and_recovers() -> Result<()> {
    let mut mesh = mesh()?;
    let laptop = mesh.add(Role::Analyst);
    fs::create_dir_all(laptop.dir())?;
    let Some(_disk) = own_disk(laptop.dir(), 64 * MIB) else { return Ok(()) };
    mesh.admit(&mesh["analyst-0"], std::slice::from_ref(&laptop), false)?;
    mesh["analyst-0"].sync()?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    laptop.start()?;
    laptop.sync()?;
    assert_eq!(sure(&laptop, "gateway-0/level")?, "old");

    let film = laptop.dir().join("holiday.mov");
    fill(&film)?;
    mesh["gateway-0"].put_replicated("level", b"new")?;
    assert_not_whole(&laptop, &["get", "gateway-0/level"], "full")?;
    assert_not_whole(&laptop, &["ls", "gateway-0/"], "full")?;
    let (text, warning) = answer(&laptop, &["get", "--stale", "gateway-0/level"])?;
    assert!(text == "old" && warning.contains("full"), "{text} {warning}");

    fs::remove_file(film)?;
    wait_until("the right answer", || Ok(laptop.get("gateway-0/level").is_ok()))?;
    assert_eq!(sure(&laptop, "gateway-0/level")?, "new");
    laptop.kill();
    Ok(())
}

#[test]
fn a_batch_that_rotted_on_an_analyst_is_fetched_again_before_it_answers() -> Result<()> {
    for loses_catalog in [true, false] {
        let mesh = mesh()?;
        let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
        analyst.set_flags(["--keep", "catalog"]);
        analyst.start()?;
        let mut starts = Vec::new();
        for (name, text) in [("level", "old"), ("level", "new"), ("later", "")] {
            gateway.put_replicated(name, text.as_bytes())?;
            analyst.sync()?;
            starts.push(length(&last_segment(analyst)));
        }
        analyst.stop();
        spoil(&last_segment(analyst), starts[0] + 60, 8)?;
        if loses_catalog {
            fs::remove_dir_all(analyst.data_dir().join("catalog"))?;
        }
        assert_eq!(sure(analyst, "gateway-0/level")?, "new");
    }
    Ok(())
}

#[test]
fn an_analyst_that_keeps_only_its_own_objects_still_reads_every_name() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    analyst.set_flags(["--keep", "own", "--disk-budget", "10GB"]);
    analyst.start()?;
    for text in ["12", "13"] {
        gateway.put_replicated("rain", text.as_bytes())?;
        assert_eq!(sure(analyst, "gateway-0/rain")?, text);
    }
    assert_eq!(analyst.ls()?.len(), 2);
    assert_eq!(exit_code(analyst, &["get", "gateway-0/snow"])?, 1);
    Ok(())
}

#[test]
fn a_file_whose_last_part_rotted_unsent_never_reads_short_unasked() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, logger) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("logger"));
    fs::create_dir(&logger)?;
    gateway.set_flags(OFFLINE);
    gateway.add_flags(["--watch", logger.to_str().unwrap(), "--watch-interval", "5ms"]);
    gateway.start()?;
    let mut file = fs::File::create(logger.join("level.csv"))?;
    for (saved, rows) in (1..).zip(["first,1\n".to_owned(), hex::encode(noise_bytes(0, 4000)) + "\n"]) {
        file.write_all(rows.as_bytes())?;
        gateway.wait_for("the rows to be saved", |status| status.objects.unreplicated == saved)?;
    }
    gateway.stop();
    fs::remove_dir_all(logger)?;
    spoil(&outbox_log(gateway), length(&outbox_log(gateway)) - 1500, 16)?;

    // At first only the gateway's report tells of the loss, and then the hole in its log.
    analyst.start()?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    wait_for_alert(analyst, "gateway_saved_lost")?;
    assert_not_whole(analyst, &["get", "gateway-0/level.csv"], "lost")?;
    // It still shows once the gateway's alert has ended, and every machine has restarted.
    exit_code(gateway, &["write-off"])?;
    gateway.sync()?;
    wait_for_no_alert(analyst, "gateway_saved_lost")?;
    analyst.stop();
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        archive.start()?;
    }
    analyst.start()?;
    assert_not_whole(analyst, &["get", "gateway-0/level.csv"], "lost")?;
    gateway.put("later", b"lives on")?;
    gateway.sync()?;
    assert_not_whole(analyst, &["get", "gateway-0/level.csv"], "lost")?;
    assert_eq!(sure(analyst, "gateway-0/later")?, "lives on");
    assert!(despite(analyst, &["pin", "gateway-0/"])?.1.contains("lost"));

    let out = mesh.root().join("out");
    assert_not_whole(analyst, &["get", "-r", "", "-o", out.to_str().unwrap()], "level.csv")?;
    assert_eq!(files_under(&out), [out.join("gateway-0/later")]);
    assert_eq!(answer(analyst, &["get", "--stale", "gateway-0/level.csv"])?.0, "first,1\n");
    answer(analyst, &["write-off"])?;
    let (text, warning) = answer(analyst, &["get", "gateway-0/level.csv"])?;
    assert!(text == "first,1\n" && warning.contains("written off"), "{warning}");
    Ok(())
}

#[test]
fn a_listing_names_a_file_with_a_gap_even_after_the_loss_is_written_off() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, logger) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("logger"));
    fs::create_dir(&logger)?;
    gateway.set_flags(OFFLINE);
    gateway.add_flags(["--watch", logger.to_str().unwrap(), "--watch-interval", "5ms"]);
    gateway.start()?;
    let mut file = fs::File::create(logger.join("level.csv"))?;
    let rows = ["first,1\n".to_owned(), hex::encode(noise_bytes(0, 8000)) + "\n", "last,3\n".to_owned()];
    for (saved, rows) in (1..).zip(rows) {
        file.write_all(rows.as_bytes())?;
        gateway.wait_for("the rows to be saved", |status| status.objects.unreplicated == saved)?;
    }
    gateway.stop();
    fs::remove_dir_all(logger)?;
    spoil(&outbox_log(gateway), length(&outbox_log(gateway)) - 4000, 16)?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    analyst.start()?;
    analyst.sync()?;
    answer(analyst, &["write-off"])?;
    let (_, warning) = answer(analyst, &["ls"])?;
    assert!(warning.contains("level.csv has a gap") && !warning.contains("written off"), "{warning}");
    Ok(())
}

#[test]
fn backlog_that_is_on_its_way_or_was_wiped_stops_no_read_of_what_has_arrived() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("old", b"1.21")?;
    gateway.put_many(
        &[],
        (0..100).map(|number| (format!("photo-{number}"), noise_bytes(number, 100_000))),
        drop,
    )?;
    gateway.put("newest", b"1.42")?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    gateway.kill();
    assert_eq!(sure(analyst, "gateway-0/old")?, "1.21");
    assert_eq!(answer(analyst, &["ls"])?.1, "");
    assert_eq!(sure(analyst, "gateway-0/newest")?, "1.42");

    gateway.wipe()?;
    // What was saved before the start in which the card hears of the other could be an old spare's backlog.
    gateway.put("unsure", b"1.50")?;
    gateway.start()?;
    gateway.put_replicated("later", b"1.57")?;
    assert!(answer(analyst, &["get", "gateway-0/unsure"])?.1.contains("wiped"));
    let (text, warning) = answer(analyst, &["get", "gateway-0/old"])?;
    assert!(text == "1.21" && warning.contains("wiped"), "{warning}");
    assert!(answer(analyst, &["ls"])?.1.contains("wiped"));
    assert_eq!(sure(analyst, "gateway-0/later")?, "1.57");
    Ok(())
}

#[test]
fn backlog_that_died_with_a_card_stays_unsent_while_an_image_of_that_card_fills_its_positions() -> Result<()>
{
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("old", b"1.21")?;
    let image = Image::of(gateway)?;
    let files = |size| (0..100).map(move |number| (format!("{size}-{number}"), noise_bytes(number, size)));
    gateway.put_many(&[], files(100_000), drop)?;
    gateway.put("newest", b"1.42")?;
    let with_backlog = Image::of(gateway)?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    image.restore(gateway)?;
    gateway.set_flags([""; 0]);

    gateway.put_replicated("later", b"1.57")?;
    // That card may be a copy which still runs, so nothing is called lost.
    let (_, said) = answer(analyst, &["ls"])?;
    assert!(said.contains("are unsent") && !said.contains("lost"), "{said}");
    answer(analyst, &["write-off"])?;
    gateway.put_many(&[], files(10), drop)?;
    gateway.put_replicated("later", b"1.63")?;
    assert_eq!(answer(analyst, &["ls"])?.1, "");
    assert!(answer(analyst, &["get", "gateway-0/old"])?.1.contains("written off"));
    assert_eq!(sure(analyst, "gateway-0/later")?, "1.63");

    // A copy that still has the backlog ends the loss.
    with_backlog.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(sure(analyst, "gateway-0/old")?, "1.21");
    Ok(())
}

/// Kills the gateway once its newest object has overtaken a long backlog.
fn overtake_a_backlog(mesh: &Fleet) -> Result<()> {
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let photos = (0..100).map(|number| (format!("photo-{number}"), hex::encode(noise_bytes(number, 90_000))));
    gateway.put_many(&[], photos, drop)?;
    gateway.put("newest", b"1.42")?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    gateway.kill();
    gateway.set_flags([""; 0]);
    assert!(!answer(analyst, &["ls"])?.0.contains("photo-49"), "there is no backlog");
    Ok(())
}

#[test]
fn what_is_proved_later_than_a_dead_backlog_stays_so_when_its_card_saves_past_that() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("old", b"1.21")?;
    let image = Image::of(gateway)?;
    overtake_a_backlog(&mesh)?;
    image.restore(gateway)?;
    gateway.start()?;
    gateway.sync()?;
    gateway.put_replicated("later", b"1.57")?;
    assert_eq!(sure(analyst, "gateway-0/later")?, "1.57");

    // Each is a batch, so one begins just where the dead card's newest did.
    (0..101).try_for_each(|number| gateway.put_replicated(&format!("more-{number}"), b"").map(drop))?;
    assert_eq!(sure(analyst, "gateway-0/later")?, "1.57");
    assert!(answer(analyst, &["get", "gateway-0/old"])?.1.contains("100 objects of gateway-0 are unsent"));
    Ok(())
}

#[test]
fn the_backlog_of_the_last_card_is_told_of_once_a_new_one_has_synced_and_is_never_called_lost() -> Result<()>
{
    for how in ["wiped", "put back", "wiped, with no link"] {
        let mesh = mesh()?;
        let (gateway, analyst, stick) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("stick"));
        gateway.put_replicated("old", b"1.21")?;
        let image = Image::of(gateway)?;
        overtake_a_backlog(&mesh)?;
        let last_card = Image::of(gateway)?;
        if how == "put back" {
            image.restore(gateway)?
        } else {
            gateway.wipe()?
        }
        if how == "wiped, with no link" {
            gateway.set_flags(OFFLINE);
            for (from, to) in [(analyst, gateway), (gateway, analyst)] {
                fs::remove_file(&stick).ok();
                answer(from, &["export", stick.to_str().unwrap()])?;
                attempt(to, &["import", "--timeout", "1s", stick.to_str().unwrap()])?;
            }
        } else {
            gateway.sync()?;
        }
        wait_until(how, || Ok(answer(analyst, &["ls"])?.1.contains("100 objects of gateway-0 are unsent")))?;

        gateway.set_flags([""; 0]);
        gateway.put_replicated("later", b"1.57")?;
        let (_, said) = answer(analyst, &["ls"])?;
        assert!(said.contains("unsent") && !said.contains("lost"), "{how}: {said}");
        answer(analyst, &["write-off"])?;
        assert_eq!(answer(analyst, &["ls"])?.1, "", "{how}");
        last_card.restore(gateway)?;
        gateway.sync()?;
        assert_eq!(answer(analyst, &["get", "gateway-0/old"])?, ("1.21".into(), String::new()), "{how}");
    }
    Ok(())
}

#[test]
fn recover_read_tells_of_a_dead_cards_backlog_whose_positions_an_image_has_filled() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.put_replicated("old", b"1.21")?;
    let image = Image::of(gateway)?;
    overtake_a_backlog(&mesh)?;
    image.restore(gateway)?;
    gateway.put_many(&[], (0..110).map(|number| (format!("row-{number}"), b"1.57")), drop)?;
    gateway.sync()?;
    mesh["archive-0"].stop();
    let (code, _, said) = rescue(&mesh, &[])?;
    assert!(code == UNHEALTHY && said.contains("100 objects of gateway-0"), "{said}");
    Ok(())
}

#[test]
fn the_end_of_a_backlog_that_rots_after_it_was_overtaken_is_lost_and_not_on_its_way() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("old", b"1.21")?;
    let photos = (0..100).map(|number| (format!("photo-{number}"), noise_bytes(number, 100_000)));
    gateway.put_many(&[], photos, drop)?;
    gateway.put("newest", b"1.42")?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    gateway.stop();
    // The newest may have a short log to itself.
    let logs = files_under(&gateway.data_dir().join("outbox")).into_iter();
    let logs = logs.filter(|file| !file.to_string_lossy().contains("/parity-"));
    let log = logs.filter(|file| length(file) > 50_000).max().expect("the photos are in a log");
    spoil(&log, length(&log) - 50_000, 16)?;

    gateway.set_flags([""; 0]);
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    answer(gateway, &["write-off"])?;
    gateway.sync()?;
    analyst.start()?;
    analyst.sync()?;
    wait_for_no_alert(analyst, "gateway_saved_lost")?;
    assert_not_whole(analyst, &["get", "gateway-0/old"], "1 object of gateway-0 is lost")?;
    assert_eq!(sure(analyst, "gateway-0/newest")?, "1.42");
    Ok(())
}

#[test]
fn a_loss_at_the_end_of_a_log_stays_lost_when_an_image_fills_its_position() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("rating", b"older")?;
    let image = Image::of(gateway)?;
    gateway.put("rating", &noise_bytes(0, 30_000))?;
    let log = outbox_log(gateway);
    spoil(&log, length(&log) - 10_000, 16)?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    wait_until("the report", || Ok(exit_code(analyst, &["get", "gateway-0/rating"])? == UNHEALTHY))?;
    analyst.start()?;

    image.restore(gateway)?;
    gateway.put_replicated("other", b"")?;
    gateway.sync()?;
    wait_for_no_alert(analyst, "gateway_saved_lost")?;
    assert_not_whole(analyst, &["get", "gateway-0/rating"], "is lost")?;
    gateway.put_replicated("rating", b"saved again")?;
    assert_eq!(sure(analyst, "gateway-0/rating")?, "saved again");
    Ok(())
}

/// Saves an object that rots before it is sent.
fn save_and_rot(gateway: &Node, name: &str) -> Result<()> {
    gateway.put(name, &noise_bytes(0, 30_000))?;
    let log = outbox_log(gateway);
    spoil(&log, length(&log) - 10_000, 16)
}

#[test]
fn a_second_loss_stays_lost_when_an_image_that_has_the_first_fills_its_position() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"1.21")?;
    save_and_rot(gateway, "photo")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    answer(gateway, &["write-off"])?;
    gateway.put_replicated("rating", b"older")?;
    let image = Image::of(gateway)?;
    save_and_rot(gateway, "rating")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    wait_until("the report", || Ok(exit_code(analyst, &["get", "gateway-0/rating"])? == UNHEALTHY))?;

    image.restore(gateway)?;
    gateway.put_replicated("other", b"")?;
    gateway.sync()?;
    assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;
    wait_until("the archive's folder", || Ok(rescue(&mesh, &[])?.2.contains("2 objects")))?;
    gateway.put_replicated("rating", b"saved again")?;
    assert_eq!(sure(analyst, "gateway-0/rating")?, "saved again");
    Ok(())
}

#[test]
fn what_an_image_loses_may_be_later_than_all_that_its_original_saved() -> Result<()> {
    for is_by_courier in [false, true] {
        let mesh = mesh()?;
        let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
        gateway.put_replicated("first", b"1.21")?;
        let image = Image::of(gateway)?;
        gateway.put_replicated("other", b"")?;
        gateway.put_replicated("rating", b"older")?;

        image.restore(gateway)?;
        save_and_rot(gateway, "rating")?;
        if is_by_courier {
            let stick = mesh.root().join("stick").to_string_lossy().into_owned();
            exit_code(gateway, &["export", &stick])?;
            answer(analyst, &["import", &stick])?;
        } else {
            assert_eq!(exit_code(gateway, &["sync"])?, 1);
        }
        wait_until("the report", || Ok(exit_code(analyst, &["get", "gateway-0/first"])? == UNHEALTHY))?;
        assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;

        answer(gateway, &["write-off"])?;
        gateway.put_replicated("later", b"1.57")?;
        assert_eq!(sure(analyst, "gateway-0/later")?, "1.57");
        assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;
    }
    Ok(())
}

#[test]
fn a_write_off_does_not_cover_what_an_image_loses_at_the_same_position() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("rating", b"older")?;
    let image = Image::of(gateway)?;
    for _ in 0..2 {
        image.restore(gateway)?;
        save_and_rot(gateway, "rating")?;
        assert_eq!(exit_code(gateway, &["sync"])?, 1);
        wait_until("the report", || Ok(exit_code(analyst, &["get", "gateway-0/rating"])? == UNHEALTHY))?;
        answer(analyst, &["write-off"])?;
        assert_eq!(exit_code(analyst, &["get", "gateway-0/rating"])?, 0);
    }
    Ok(())
}

#[test]
fn what_an_image_had_not_sent_may_be_earlier_than_what_another_has_lost() -> Result<()> {
    for is_by_courier in [false, true] {
        let mesh = mesh()?;
        let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
        let stick = mesh.root().join("stick").to_string_lossy().into_owned();
        let carry = |from: &Node, to: &Node| {
            std::fs::remove_file(&stick).ok();
            exit_code(from, &["export", &stick])?;
            answer(to, &["import", &stick]).map(drop)
        };
        let exchange = || match is_by_courier {
            true => carry(gateway, analyst).and_then(|()| carry(analyst, gateway)),
            false => gateway.sync().map(drop),
        };
        gateway.put_replicated("first", b"1.21")?;
        let early = Image::of(gateway)?;
        gateway.put("other", b"")?;
        gateway.put("rating", b"older")?;
        let late = Image::of(gateway)?;

        early.restore(gateway)?;
        save_and_rot(gateway, "rating")?;
        assert_eq!(exit_code(gateway, &["sync"])?, 1);
        wait_until("the report", || Ok(exit_code(analyst, &["get", "gateway-0/first"])? == UNHEALTHY))?;
        for archive in ["archive-0", "archive-1", "archive-2"] {
            wait_for_alert(&mesh[archive], "gateway_saved_lost")?;
        }

        late.restore(gateway)?;
        exchange()?;
        assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;

        // It has now heard of the loss.
        exchange()?;
        gateway.put("rating", b"saved again")?;
        exchange()?;
        assert_eq!(sure(analyst, "gateway-0/rating")?, "saved again");
    }
    Ok(())
}

#[test]
fn a_name_whose_known_versions_are_hidden_is_not_said_to_have_no_other_while_three_archives_are_dark()
-> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 6, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let archives = Vec::from_iter(mesh.of(Role::Archive));
    let (near, far) = archives.split_at(3);
    let wrong = gateway.put_replicated("notes", b"wrong")?.id.to_string();
    answer(analyst, &["retract", &wrong])?;
    analyst.stop();
    near.iter().for_each(|archive| _ = archive.stop());
    gateway.put_unannounced("notes", b"right")?;
    gateway.stop();
    far.iter().for_each(|archive| _ = archive.stop());
    near.iter().try_for_each(|archive| archive.start())?;
    assert_not_whole(analyst, &["get", "gateway-0/notes"], "are dark")
}

/// While the first file is there, the catalog cannot be written. A write that fails makes the second, and then reads fail too.
const FAILING_CATALOG: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(int fd) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/catalog/") && !access(getenv("FAIL_WHILE"), F_OK);
}
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    return fails(fd) && !access(getenv("HAS_FAILED"), F_OK) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, to, length, at);
}
ssize_t pwrite64(int fd, const void *from, size_t length, off64_t at) {
    return fails(fd) ? (close(creat(getenv("HAS_FAILED"), 0600)), errno = EIO, -1) : syscall(SYS_pwrite64, fd, from, length, at);
}
"#;

#[test]
fn a_version_whose_commit_to_the_catalog_failed_is_read_once_the_disk_is_well() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let [fail, failed] = ["fail", "failed"].map(|name| mesh.root().join(name));
    analyst.stop();
    preload(analyst, FAILING_CATALOG)?;
    analyst.set_env("FAIL_WHILE", &fail.to_string_lossy());
    analyst.set_env("HAS_FAILED", &failed.to_string_lossy());
    analyst.add_flags(["--keep", "catalog"]);
    analyst.start()?;
    gateway.put_replicated("rating", b"older")?;
    assert_eq!(sure(analyst, "gateway-0/rating")?, "older");

    std::fs::write(&fail, [])?;
    gateway.put_replicated("rating", b"newer")?;
    wait_until("a write to fail", || Ok(failed.exists()))?;
    wait_for_alert(analyst, "catalog_behind")?;
    std::fs::remove_file(&fail)?;
    analyst.sync()?;
    assert_eq!(sure(analyst, "gateway-0/rating")?, "newer");
    Ok(())
}

#[test]
fn a_loss_that_came_by_courier_is_ended_only_by_an_image_that_has_the_object() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let carry = |stick: &str| {
        let stick = mesh.root().join(stick).to_string_lossy().into_owned();
        exit_code(gateway, &["export", &stick])?;
        answer(analyst, &["import", &stick])
    };
    gateway.put_replicated("rating", b"older")?;
    gateway.set_flags(OFFLINE);
    let without = Image::of(gateway)?;
    gateway.put("rating", &noise_bytes(0, 30_000))?;
    let with = Image::of(gateway)?;
    let log = outbox_log(gateway);
    spoil(&log, length(&log) - 10_000, 16)?;
    carry("first")?;
    answer(gateway, &["write-off"])?;
    carry("written off")?;
    assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;

    without.restore(gateway)?;
    gateway.put("other", b"")?;
    carry("second")?;
    assert_not_whole(analyst, &["get", "gateway-0/rating"], "lost")?;

    with.restore(gateway)?;
    carry("third")?;
    gateway.set_flags([""; 0]);
    gateway.sync()?;
    assert_eq!(analyst.get("gateway-0/rating")?, noise_bytes(0, 30_000));
    Ok(())
}

/// The exit code of `recover read`, what it wrote, and what it said.
pub fn rescue(mesh: &Fleet, flags: &[&str]) -> Result<(i32, BTreeMap<String, String>, String)> {
    let (phrase, out) = (mesh.root().join("phrase"), tempfile::tempdir()?);
    fs::write(&phrase, mesh.recovery_phrase())?;
    let mut command = mesh["analyst-0"].plain_command(["recover", "read", "--stale", "--from"]);
    command.arg(mesh["archive-0"].dir()).arg("-o").arg(out.path()).arg("--phrase-file").arg(phrase);
    let output = command.args(flags).output()?;
    let read = |path: PathBuf| {
        (
            path.file_name().unwrap().to_string_lossy().into(),
            String::from_utf8_lossy(&fs::read(path).unwrap()).into(),
        )
    };
    let files = files_under(out.path()).into_iter().map(read).collect();
    Ok((output.status.code().unwrap(), files, String::from_utf8_lossy(&output.stderr).into()))
}

#[test]
fn recover_read_does_not_succeed_on_a_folder_whose_data_is_gone() -> Result<()> {
    let mesh = mesh()?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh["archive-0"].stop();
    fs::remove_dir_all(mesh["archive-0"].data_dir())?;
    let (code, _, said) = rescue(&mesh, &[])?;
    assert!(code == UNHEALTHY && said.contains("has no data"), "{code}: {said}");
    Ok(())
}

#[test]
fn recover_read_finds_any_batch_that_has_rotted_and_writes_the_rest() -> Result<()> {
    let mesh = mesh()?;
    let (archive, mut starts) = (&mesh["archive-0"], vec![0]);
    mesh["gateway-0"].start()?;
    let saved = [("level", "old"), ("level", "new"), ("rain", "12 mm"), ("later", "3")];
    let (note_of_held, mut noted) = (|| files_under(&archive.data_dir().join("held")).remove(0), Vec::new());
    for (name, text) in saved {
        mesh["gateway-0"].put_replicated(name, text.as_bytes())?;
        starts.push(length(&last_segment(archive)));
        noted.push(length(&note_of_held()));
    }
    archive.kill();
    let latest_without = |lost: usize| -> BTreeMap<_, _> {
        let kept = saved.iter().enumerate().filter(|(index, _)| *index != lost);
        kept.map(|(_, (name, text))| (name.to_string(), text.to_string())).collect()
    };
    let (code, files, said) = rescue(&mesh, &[])?;
    assert_eq!((code, files), (0, latest_without(0)));
    assert!(said.contains("Left out 1 earlier version"), "{said}");
    let (code, files, said) = rescue(&mesh, &["--versions"])?;
    assert_eq!(
        (code, Vec::from_iter(files.into_values()), &*said),
        (0, ["3", "new", "old", "12 mm"].map(String::from).into(), "")
    );

    for (lost, start) in starts[..saved.len()].iter().enumerate() {
        spoil(&last_segment(archive), start + 60, 8)?;
        let (code, files, said) = rescue(&mesh, &[])?;
        assert_eq!((code, files), (UNHEALTHY, latest_without(lost)), "{said}");
        assert!(said.contains("damaged in 1 place"), "{said}");
        assert!(said.contains("1 object of gateway-0"), "{said}");
        spoil(&last_segment(archive), start + 60, 8)?;
    }

    fs::File::options().write(true).open(last_segment(archive))?.set_len(starts[3] + 60)?;
    let (code, files, said) = rescue(&mesh, &[])?;
    assert_eq!((code, files), (UNHEALTHY, latest_without(3)), "{said}");
    // A write that a crash cut short was never noted, acknowledged or announced.
    fs::File::options().write(true).open(note_of_held())?.set_len(noted[2])?;
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    fs::remove_dir_all(archive.data_dir().join("announced"))?;
    let (code, files, said) = rescue(&mesh, &[])?;
    assert_eq!((code, files), (0, latest_without(3)), "{said}");
    Ok(())
}

#[test]
fn recover_read_says_that_a_segment_is_gone_or_short_wherever_it_lay() -> Result<()> {
    let mesh = mesh()?;
    let archive = &mesh["archive-0"];
    for (station, text) in [("gateway-0", "old"), ("analyst-0", "notes"), ("gateway-0", "new")] {
        archive.start()?;
        mesh[station].put_replicated(station, text.as_bytes())?;
        archive.stop();
    }
    assert_eq!(rescue(&mesh, &[])?.0, 0);
    let mut segments = files_under(&archive.data_dir().join("segments"));
    segments.sort();
    let is_noticed = |segment: &Path, mishap: fn(&Path) -> std::io::Result<()>| -> Result<bool> {
        let bytes = fs::read(segment)?;
        mishap(segment)?;
        let code = rescue(&mesh, &[])?.0;
        fs::write(segment, bytes)?;
        Ok(code == UNHEALTHY)
    };
    for segment in &segments {
        assert!(is_noticed(segment, |path| fs::remove_file(path))?, "{segment:?}");
        assert!(is_noticed(segment, |path| fs::write(path, b""))?, "{segment:?}");
    }
    fs::remove_file(archive.data_dir().join("index.db"))?;
    assert_eq!(rescue(&mesh, &[])?.0, 0);
    assert!(is_noticed(&segments[1], |path| fs::remove_file(path))?);
    Ok(())
}

#[test]
fn recover_read_says_that_the_newest_segment_is_gone_after_its_archive_has_opened_the_folder() -> Result<()> {
    let mesh = mesh()?;
    let archive = &mesh["archive-0"];
    for text in ["old", "new"] {
        archive.start()?;
        mesh["gateway-0"].put_replicated("level", text.as_bytes())?;
        archive.stop();
    }
    fs::remove_file(last_segment(archive))?;
    assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY);
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    Ok(())
}

#[test]
fn recover_read_tells_of_an_earlier_version_whose_bytes_are_gone_until_they_are_back() -> Result<()> {
    for harm in ["deleted", "halved", "large and rotten", "small and rotten"] {
        let mesh = mesh()?;
        let archive = &mesh["archive-0"];
        let size = if harm == "small and rotten" { 20_000 } else { MIB };
        mesh["gateway-0"].put_replicated("photo", &noise_bytes(0, size))?;
        mesh["gateway-0"].put_replicated("photo", b"later")?;
        archive.stop();
        assert_eq!(rescue(&mesh, &[])?.0, 0, "{harm}");
        let large = || files_under(&archive.data_dir().join("large")).remove(0);
        match harm {
            "deleted" => fs::remove_file(large())?,
            "halved" => fs::File::options().write(true).open(large())?.set_len(length(&large()) / 2)?,
            "large and rotten" => spoil(&large(), 500_000, 16)?,
            _ => spoil(&last_segment(archive), 10_000, 8)?,
        }
        let (code, files, said) = rescue(&mesh, &[])?;
        assert_eq!((code, &*files["photo"]), (UNHEALTHY, "later"), "{harm}: {said}");

        assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY, "{harm}");
        archive.start()?;
        archive.wait_for("its repair", |status| status.objects.held == 2 && !status.has_alert("damaged"))?;
        archive.stop();
        let (code, _, said) = rescue(&mesh, &[])?;
        assert_eq!(code, 0, "{harm}: {said}");
    }
    Ok(())
}

#[test]
fn recover_read_of_a_large_object_that_has_rotted_exits_3() -> Result<()> {
    let mesh = mesh()?;
    mesh["gateway-0"].put_replicated("radar", &noise_bytes(0, MIB))?;
    mesh["archive-0"].stop();
    spoil(&files_under(&mesh["archive-0"].data_dir().join("large"))[0], 500_000, 16)?;
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    Ok(())
}

#[test]
fn a_version_that_was_listed_and_never_opened_is_warned_of_after_it_is_written_off() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"monday")?;
    let images = mesh.of(Role::Archive).map(|archive| {
        archive.stop();
        Ok((archive, Image::of(archive)?, archive.start()?))
    });
    let images = images.collect::<Result<Vec<_>>>()?;
    analyst.sync()?;
    // The laptop lists the next version, and its catalog is then put back, as if it had not yet fetched the seal.
    let (catalog, before) = (analyst.data_dir().join("catalog"), mesh.root().join("catalog"));
    blindmesh_lab::harness::copy_folder(&catalog, &before)?;
    gateway.put_replicated("level", b"tuesday")?;
    analyst.sync()?;
    fs::remove_dir_all(&catalog)?;
    fs::rename(before, catalog)?;

    images.iter().try_for_each(|(archive, image, ())| image.restore(archive))?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    analyst.start()?;
    wait_for_alert(analyst, "below_three")?;
    wait_until("the loss to be written off", || {
        attempt(analyst, &["write-off"])?;
        Ok(exit_code(analyst, &["get", "gateway-0/level"])? == 0)
    })?;
    let (text, warning) = answer(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "monday" && warning.contains("written off"), "{warning}");
    Ok(())
}

#[test]
fn a_batch_that_nothing_opens_stops_no_read_once_its_objects_have_come_in_another() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Analyst, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"monday")?;
    gateway.put("level", b"tuesday")?;
    let card = Image::of(gateway)?;
    // From now on, that object leaves under a new cover each time.
    analyst.remove("analyst-1", &[])?;
    analyst.sync()?;
    let images = mesh.of(Role::Archive).map(|archive| {
        archive.stop();
        Ok((archive, Image::of(archive)?, archive.start()?))
    });
    let images = images.collect::<Result<Vec<_>>>()?;
    let (catalog, before) = (analyst.data_dir().join("catalog"), mesh.root().join("catalog"));
    blindmesh_lab::harness::copy_folder(&catalog, &before)?;
    gateway.sync()?;
    analyst.sync()?;
    fs::remove_dir_all(&catalog)?;
    fs::rename(before, catalog)?;

    images.iter().try_for_each(|(archive, image, ())| image.restore(archive))?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    card.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(answer(analyst, &["get", "gateway-0/level"])?.0, "tuesday");
    assert_eq!(exit_code(analyst, &["ls"])?, 0);
    Ok(())
}

#[test]
fn what_its_last_holder_has_lost_is_not_said_never_to_have_existed() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, holder) = (&mesh["analyst-0"], &mesh["archive-0"]);
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let (segments, aside) = (holder.data_dir().join("segments"), mesh.root().join("segments"));
    fs::rename(&segments, &aside)?;
    ["archive-1", "archive-2"].iter().try_for_each(|name| fs::remove_dir_all(mesh[*name].data_dir()))?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    assert_not_whole(analyst, &["get", "gateway-0/level"], "three archives had them")?;

    wait_until("the operator to accept the loss", || {
        attempt(analyst, &["write-off"])?;
        Ok(exit_code(analyst, &["get", "gateway-0/level"])? == 1)
    })
}

/// Of four archives, two are back with empty disks, and the last holder of a file has lost it. The fourth never had it.
fn with_a_file_that_only_one_archive_knows_of() -> Result<Fleet> {
    let mesh = Fleet::running(BINARY, 1, 4, 1)?;
    mesh.converge()?;
    ["analyst-0", "archive-3"].iter().for_each(|name| _ = mesh[*name].stop());
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh["gateway-0"].stop();
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    fs::rename(mesh["archive-0"].data_dir().join("segments"), mesh.root().join("segments"))?;
    ["archive-1", "archive-2"].iter().try_for_each(|name| fs::remove_dir_all(mesh[*name].data_dir()))?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    Ok(mesh)
}

#[test]
fn the_last_archive_that_knows_of_a_file_is_not_removed_without_force() -> Result<()> {
    let mesh = with_a_file_that_only_one_archive_knows_of()?;
    let analyst = &mesh["analyst-0"];
    let refusal = analyst.remove("archive-0", &["--sync-timeout=10s"]).unwrap_err().to_string();
    assert!(refusal.contains("archive-0 signed for objects"), "{refusal}");
    assert_not_whole(analyst, &["get", "gateway-0/level"], "three archives had them")?;
    analyst.remove("archive-3", &["--sync-timeout=60s"]).map(drop)
}

#[test]
fn what_only_one_archive_knows_of_is_not_forgotten_while_that_is_stopped() -> Result<()> {
    let mesh = with_a_file_that_only_one_archive_knows_of()?;
    let (analyst, last, get) = (&mesh["analyst-0"], &mesh["archive-0"], ["get", "gateway-0/level"]);
    last.stop();
    assert_not_whole(analyst, &get, "three have signed for them")?;
    for name in ["archive-1", "archive-2", "archive-3"] {
        mesh[name].stop();
        mesh[name].start()?;
        wait_until("it to be sure", || {
            Ok(mesh[name].json::<serde_json::Value>(&["status"])?["reads"]["spare"] == 1)
        })?;
    }
    assert_not_whole(analyst, &get, "three have signed for them")?;
    let refusal = analyst.remove("archive-0", &["--sync-timeout=10s"]).unwrap_err().to_string();
    assert!(refusal.contains("archive-0 signed for objects"), "{refusal}");

    // Three have signed for it, so it outlasts their removal, until it is written off.
    analyst.remove("archive-0", &["--force"])?;
    wait_until("the loss to be known", || {
        let read = attempt(analyst, &get)?;
        assert_eq!(read.status.code(), Some(UNHEALTHY), "{read:?}");
        Ok(String::from_utf8_lossy(&read.stderr).contains("three archives had them"))
    })?;
    answer(analyst, &["write-off"])?;
    assert_eq!(exit_code(analyst, &get)?, 1);
    Ok(())
}

#[test]
fn a_write_off_counts_the_file_that_only_its_archive_knew_of() -> Result<()> {
    let mesh = with_a_file_that_only_one_archive_knows_of()?;
    let (last, mut said) = (&mesh["archive-0"], Vec::new());
    wait_until("it to hear every archive", || {
        let output = attempt(last, &["write-off"])?;
        said = output.stdout;
        Ok(output.status.success())
    })?;
    assert!(said.starts_with(b"1 object"), "{}", String::from_utf8_lossy(&said));
    assert_eq!(last.json::<serde_json::Value>(&["status"])?["objects"]["lost"], 1);
    assert_eq!(answer(last, &["write-off"])?.0, "Nothing more is lost.\n");
    Ok(())
}

#[test]
fn a_read_that_lacks_an_announced_run_does_not_say_that_it_has_all_that_was_replicated() -> Result<()> {
    let mesh = with_a_file_that_only_one_archive_knows_of()?;
    let (analyst, folder) = (&mesh["analyst-0"], mesh.root().join("copy"));
    mesh["archive-3"].stop();
    let copy = ["get", "-r", "gateway-0/", "-o", folder.to_str().expect("a plain path")];
    for args in [&["get", "gateway-0/level"][..], &["ls"], &copy] {
        let said = String::from_utf8_lossy(&attempt(analyst, args)?.stderr).into_owned();
        assert!(said.contains("three have signed for them"), "{args:?}: {said}");
        assert!(!said.contains("You still have all"), "{args:?}: {said}");
    }
    Ok(())
}

#[test]
fn an_emptied_signer_takes_back_what_two_others_claim_whatever_the_allowance() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 6, 1)?;
    let (emptied, holders) = (&mesh["archive-0"], [&mesh["archive-1"], &mesh["archive-2"]]);
    let absent = [&mesh["archive-3"], &mesh["archive-4"], &mesh["archive-5"]];
    mesh.converge()?;
    absent.iter().for_each(|archive| _ = archive.stop());
    mesh["gateway-0"].put_unannounced("photo", &noise_bytes(1, 2 * MIB))?;
    mesh["gateway-0"].stop();
    answer(&mesh["analyst-0"], &["allow", "100kB", "gateway-0"])?;
    holders.iter().chain([&emptied]).for_each(|archive| _ = archive.stop());
    fs::remove_dir_all(emptied.data_dir())?;
    // An announcement would be proof enough, with no second claim.
    holders.iter().try_for_each(|archive| fs::remove_dir_all(archive.data_dir().join("announced")))?;
    absent.iter().chain([&emptied]).try_for_each(|archive| archive.start())?;
    wait_until("it to hear the three", || Ok(emptied.status()?.holders.live == 4))?;
    holders[0].start()?;
    // With a fourth its refill can end, and one claim is too few to take the write.
    assert_eq!(emptied.sync()?.objects.held, 0);
    holders[1].start()?;
    wait_until("it to hear the holders", || Ok(emptied.status()?.holders.live == 6))?;
    assert_eq!(emptied.sync()?.objects.held, 1);
    Ok(())
}

#[test]
fn recover_read_writes_what_is_retracted_only_if_asked() -> Result<()> {
    let mesh = mesh()?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    let wrong = mesh["gateway-0"].put_replicated("level", b"wrong")?.id.to_string();
    answer(&mesh["analyst-0"], &["retract", &wrong])?;
    mesh["analyst-0"].sync()?;
    let digest = mesh["analyst-0"].status()?.roster.digest;
    mesh["archive-0"].wait_for("the retraction", |status| status.roster.digest == digest)?;
    mesh["archive-0"].stop();
    let written = |flags| rescue(&mesh, flags).map(|(_, files, _)| Vec::from_iter(files.into_values()));
    assert_eq!(written(&["--versions"])?, ["old"]);
    assert_eq!(written(&["--versions", "--retracted"])?, ["wrong", "old"]);
    Ok(())
}

#[test]
fn objects_that_three_archives_lost_before_they_were_listed_stop_reads() -> Result<()> {
    let mut mesh = mesh()?;
    let laptop = mesh.add(Role::Analyst);
    fs::create_dir_all(laptop.dir())?;
    let Some(_disk) = own_disk(laptop.dir(), 64 * MIB) else { return Ok(()) };
    mesh.admit(&mesh["analyst-0"], std::slice::from_ref(&laptop), false)?;
    mesh["analyst-0"].sync()?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    laptop.start()?;
    laptop.sync()?;

    // With its disk full, the laptop counts the archives' claims, and can list no batch.
    let film = laptop.dir().join("holiday.mov");
    fill(&film)?;
    wait_until("the disk to be full", || {
        mesh["gateway-0"].put_replicated("level", b"new")?;
        Ok(laptop.status()?.has_alert("disk_full"))
    })?;
    mesh["gateway-0"].put_replicated("level", b"newest")?;
    assert_not_whole(&laptop, &["ls", "--names"], "gateway-0")?;
    // This takes a census.
    laptop.status()?;

    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    for archive in mesh.of(Role::Archive) {
        archive.wipe()?;
        archive.start()?;
    }
    fs::remove_file(film)?;
    wait_until("the loss to be known", || {
        let said = attempt(&laptop, &["ls", "--names"])?.stderr;
        Ok(String::from_utf8_lossy(&said).contains("three archives had them"))
    })?;
    assert_not_whole(&laptop, &["get", "gateway-0/level"], "three archives had them")?;
    answer(&laptop, &["write-off"])?;
    answer(&laptop, &["ls", "--names"]).map(drop)
}

#[test]
fn an_analyst_that_keeps_only_its_own_objects_has_the_meshs_digest_after_each_sync() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    analyst.set_flags(["--keep", "own"]);
    analyst.start()?;
    for known in 1..=2 {
        gateway.put_replicated("rain", &[known])?;
        mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
        let (ours, theirs) = (analyst.sync()?.objects, mesh["archive-0"].status()?.objects);
        assert_eq!((ours.known, ours.digest), (known.into(), theirs.digest));
    }
    Ok(())
}

#[test]
fn an_analyst_that_keeps_only_its_own_objects_waits_for_no_visit_while_there_are_no_archives() -> Result<()> {
    let mesh = blindmesh_lab::harness::Fleet::found(BINARY)?;
    let analyst = &mesh.nodes()[0];
    analyst.set_flags(["--keep", "own"]);
    analyst.start()?;
    assert_eq!(exit_code(analyst, &["sync", "--timeout", "60s"])?, 0);
    Ok(())
}

#[test]
fn a_backup_that_is_copied_over_a_crashed_laptop_hides_no_later_version() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, backup) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("backup"));
    let copy = |from: &Path, to: &Path| Command::new("cp").arg("-a").args([&from.join("."), to]).status();
    let days = mesh.root().join("days");
    fs::create_dir(&days)?;
    (0..300).try_for_each(|day| fs::write(days.join(format!("{day:03}")), "old"))?;
    assert_eq!(exit_code(gateway, &["put", "--wait", days.to_str().unwrap()])?, 0);
    analyst.ls()?;
    assert!(copy(analyst.dir(), &backup)?.success());

    gateway.put_replicated("days/000", b"new")?;
    analyst.ls()?;
    analyst.start()?;
    gateway.put_replicated("days/299", b"new")?;
    analyst.ls()?;
    analyst.kill();
    assert!(copy(&backup, analyst.dir())?.success());
    assert_eq!(sure(analyst, "gateway-0/days/000")?, "new");
    Ok(())
}

/// A card is put back, and saves a name again at a position that the old card has used. Two archives are then emptied, and
/// the third has lost just that version. Its segments are in the fleet's `aside`. A fourth never had it. None runs.
fn with_one_side_of_a_fork_lost() -> Result<Fleet> {
    let mesh = Fleet::running(BINARY, 1, 4, 1)?;
    mesh.converge()?;
    let (gateway, holder) = (&mesh["gateway-0"], &mesh["archive-0"]);
    ["analyst-0", "archive-3"].iter().for_each(|name| _ = mesh[*name].stop());
    gateway.put_replicated("first", b"0")?;
    gateway.stop();
    let image = Image::of(gateway)?;
    gateway.put_replicated("other", b"by the old card")?;
    gateway.put_replicated("level", b"older")?;
    image.restore(gateway)?;
    gateway.sync()?;
    // What comes after a start goes into a segment of its own.
    holder.stop();
    let segments = || files_under(&holder.data_dir().join("segments"));
    let before = segments();
    holder.start()?;
    gateway.put_replicated("level", b"latest")?;
    gateway.stop();
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    fs::create_dir(mesh.root().join("aside"))?;
    for segment in segments().into_iter().filter(|segment| !before.contains(segment)) {
        fs::rename(&segment, mesh.root().join("aside").join(segment.file_name().expect("it is a file")))?;
    }
    ["archive-1", "archive-2"].iter().try_for_each(|name| fs::remove_dir_all(mesh[*name].data_dir()))?;
    Ok(mesh)
}

fn start_and_sync_archives(mesh: &Fleet) -> Result<()> {
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))
}

#[test]
fn the_other_side_of_a_fork_does_not_stand_for_what_an_archive_has_lost() -> Result<()> {
    let mesh = with_one_side_of_a_fork_lost()?;
    let (analyst, holder) = (&mesh["analyst-0"], &mesh["archive-0"]);
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    assert_eq!(exit_code(holder, &["verify"])?, UNHEALTHY);
    start_and_sync_archives(&mesh)?;
    assert!(holder.status()?.has_alert("damaged"));
    let (text, warning) = despite(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "older" && warning.contains("three archives had them"), "{text}: {warning}");
    let refusal = analyst.remove("archive-0", &["--sync-timeout=10s"]).unwrap_err().to_string();
    assert!(refusal.contains("archive-0 signed for objects"), "{refusal}");

    answer(analyst, &["write-off"])?;
    let (text, warning) = answer(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "older" && warning.contains("written off"), "{text}: {warning}");
    wait_until("the archive's operator to accept the loss", || Ok(exit_code(holder, &["write-off"])? == 0))?;
    holder.wait_for("the alert to end", |status| !status.has_alert("damaged"))?;
    Ok(())
}

#[test]
fn a_lost_side_of_a_fork_is_no_damage_once_it_is_back() -> Result<()> {
    let mesh = with_one_side_of_a_fork_lost()?;
    let holder = &mesh["archive-0"];
    assert_eq!(exit_code(holder, &["verify"])?, UNHEALTHY);
    for segment in files_under(&mesh.root().join("aside")) {
        fs::rename(
            &segment,
            holder.data_dir().join("segments").join(segment.file_name().expect("it is a file")),
        )?;
    }
    assert_eq!(exit_code(holder, &["verify"])?, 0);
    let (code, files, said) = rescue(&mesh, &[])?;
    assert_eq!((code, files["level"].as_str()), (0, "latest"), "{said}");
    start_and_sync_archives(&mesh)?;
    assert_eq!(sure(&mesh["analyst-0"], "gateway-0/level")?, "latest");
    Ok(())
}

#[test]
fn a_gateway_sends_its_side_of_a_fork_again_once_the_last_holder_has_lost_it() -> Result<()> {
    let mesh = with_one_side_of_a_fork_lost()?;
    start_and_sync_archives(&mesh)?;
    // It may visit any archive, and only one knows what is missing.
    let others = ["archive-1", "archive-2", "archive-3"];
    others.iter().for_each(|name| _ = mesh[*name].stop());
    wait_until("the gateway to mend the archive", || {
        attempt(&mesh["gateway-0"], &["sync", "--timeout=10s"])?;
        Ok(!mesh["archive-0"].status()?.has_alert("damaged"))
    })?;
    others.iter().try_for_each(|name| mesh[*name].start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    assert_eq!(sure(&mesh["analyst-0"], "gateway-0/level")?, "latest");
    Ok(())
}

#[test]
fn a_fork_that_comes_after_a_loss_does_not_hide_it() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 3, 1)?;
    mesh.converge()?;
    let (gateway, holder, analyst) = (&mesh["gateway-0"], &mesh["archive-0"], &mesh["analyst-0"]);
    analyst.stop();
    gateway.put_replicated("level", b"older")?;
    gateway.stop();
    let image = Image::of(gateway)?;
    // What comes after a start goes into a segment of its own.
    holder.stop();
    let segments = || files_under(&holder.data_dir().join("segments"));
    let before = segments();
    holder.start()?;
    gateway.put_replicated("level", b"latest")?;
    gateway.stop();
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    image.restore(gateway)?;
    segments().iter().filter(|segment| !before.contains(segment)).try_for_each(fs::remove_file)?;
    ["archive-1", "archive-2"].iter().try_for_each(|name| fs::remove_dir_all(mesh[*name].data_dir()))?;
    start_and_sync_archives(&mesh)?;
    gateway.put_replicated("other", b"by the card that was put back")?;

    // It is on the disk too.
    holder.stop();
    assert_eq!(exit_code(holder, &["verify"])?, UNHEALTHY);
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    start_and_sync_archives(&mesh)?;
    assert!(holder.status()?.has_alert("damaged"));
    let (text, warning) = despite(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "older" && warning.contains("three archives had them"), "{text}: {warning}");

    answer(analyst, &["write-off"])?;
    let (text, warning) = answer(analyst, &["get", "gateway-0/level"])?;
    assert!(text == "older" && warning.contains("written off"), "{text}: {warning}");
    wait_until("the archive's operator to accept the loss", || Ok(exit_code(holder, &["write-off"])? == 0))?;
    holder.wait_for("the alert to end", |status| !status.has_alert("damaged"))?;
    Ok(())
}
