//! Disks that are short of room, or full, or have files that cannot be read.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::field::*;
use crate::watching::with_s3;

#[test]
fn copies_of_what_is_replicated_make_way_for_new_readings() -> Result<()> {
    for is_running in [true, false] {
        let fleet = mesh()?;
        let gateway = &fleet["gateway-0"];
        let Some(_card) = move_to_card(gateway, 160 * MIB, 4096)? else { return Ok(()) };
        gateway.start()?;
        for number in 0..8 {
            gateway.put_replicated(&format!("past/{number}"), &noise_bytes(number, 8 * MIB))?;
        }
        assert_eq!(gateway.status()?.objects.held, 8, "there is room for these");
        fleet.of(Role::Archive).for_each(|archive| archive.kill());
        if !is_running {
            gateway.stop();
        }
        gateway.put("survey", &noise_bytes(9, 110 * MIB))?;
        gateway.kill();
        assert_eq!(exit_code(gateway, &["verify"])?, 0);
    }
    Ok(())
}

#[test]
fn copies_of_what_is_replicated_leave_room_for_the_logger() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    let Some(_card) = move_to_card(gateway, 128 * MIB, 4096)? else { return Ok(()) };
    gateway.start()?;
    for number in 0..24 {
        gateway.put_replicated(&format!("past/{number}"), &noise_bytes(number, 4 * MIB))?;
    }
    gateway.stop();
    assert!(gateway.status()?.objects.held > 0);
    Ok(fs::write(gateway.dir().join("logger.dat"), vec![1; 48 * MIB])?)
}

#[test]
fn archives_with_no_room_for_an_upload_say_so_and_so_does_the_gateway() -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    let (archives, mut cards) = (fleet.enrol(Role::Archive, 3)?, Vec::new());
    fleet.enrol(Role::Gateway, 1)?;
    for archive in &archives {
        let Some(card) = move_to_card(archive, 48 * MIB, 4096)? else { return Ok(()) };
        cards.push(card);
    }
    let gateway = &fleet["gateway-0"];
    fleet.start_all()?;
    gateway.put("survey", &noise_bytes(0, 30 * MIB))?;
    wait_for_alert(gateway, "not_replicating")?;
    wait_until("an archive's alert", || {
        Ok(archives.iter().any(|archive| archive.status().is_ok_and(|it| it.has_alert("disk_full"))))
    })?;
    archives.iter().for_each(|archive| archive.kill());
    Ok(())
}

#[test]
fn an_archive_with_no_room_for_one_object_says_so_takes_the_rest_and_takes_that_one_later() -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    let archives = fleet.enrol(Role::Archive, 4)?;
    fleet.enrol(Role::Gateway, 1)?;
    let (gateway, small) = (&fleet["gateway-0"], &archives[3]);
    let Some(_card) = move_to_card(small, 64 * MIB, 4096)? else { return Ok(()) };
    let other_file = small.dir().join("other");
    fs::write(&other_file, vec![1; 28 * MIB])?;
    archives.iter().try_for_each(|archive| archive.start())?;
    archives.iter().try_for_each(|archive| archive.sync().map(drop))?;
    small.stop();
    gateway.put_replicated("survey", &noise_bytes(0, 20 * MIB))?;
    gateway.put_replicated("level.csv", b"1.42")?;

    small.set_flags(["--notify", "command:true"]);
    small.start()?;
    wait_for_alert(small, "disk_full")?;
    small.wait_for("what fits", |status| status.objects.held == 1)?;
    assert_eq!(exit_code(small, &["expect", "gateway-0", "--within", "1s"])?, 0);
    wait_for_alert(small, "no_data")?;
    fs::remove_file(other_file)?;
    small.wait_for("the rest", |status| status.objects.held == 2)?;
    wait_for_no_alert(small, "disk_full")?;
    small.kill();
    Ok(())
}

#[test]
fn an_archives_full_disk_is_an_alert_on_the_others_until_it_has_room() -> Result<()> {
    let fleet = mesh()?;
    let (full, other, analyst) = (&fleet["archive-0"], &fleet["archive-1"], &fleet["analyst-0"]);
    full.stop();
    let Some(_card) = move_to_card(full, 48 * MIB, 4096)? else { return Ok(()) };
    full.start()?;
    fill(&full.dir().join("other"))?;
    assert!(wait_for_alert(other, "archive_disk_full")?.contains("archive-0"));
    analyst.start()?;
    wait_for_alert(analyst, "archive_disk_full")?;
    fs::remove_file(full.dir().join("other"))?;
    [other, analyst].into_iter().try_for_each(|node| wait_for_no_alert(node, "archive_disk_full"))?;
    full.kill();
    Ok(())
}

#[test]
fn a_gateway_sends_its_backlog_from_a_card_of_small_blocks_that_it_has_filled() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    let Some(_card) = move_to_card(gateway, 16 * MIB, 1024)? else { return Ok(()) };
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    let mut saved = 0;
    for size in [3 * MIB, 200_000, 10_000, 500] {
        while gateway.put(&saved.to_string(), &noise_bytes(saved, size)).is_ok() {
            saved += 1;
        }
    }
    gateway.stop();
    gateway.set_flags([""; 0]);
    gateway.sync()?;
    fleet["archive-0"].wait_for("the backlog", |status| status.objects.held >= saved).map(drop)
}

#[test]
fn a_laptop_whose_envelopes_cannot_be_read_starts_reads_and_keeps_them_again() -> Result<()> {
    let fleet = mesh()?;
    let analyst = &fleet["analyst-0"];
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    let envelopes = analyst.dir().join("identity/envelopes");
    let sorted = |text: String| text.lines().map(str::to_owned).collect::<std::collections::BTreeSet<_>>();
    let intact = sorted(fs::read_to_string(&envelopes)?);
    fs::remove_file(&envelopes)?;
    // It opens, and reading it gives EIO.
    symlink("/proc/self/mem", &envelopes)?;
    assert_eq!(analyst.get("gateway-0/level.csv")?, b"1.42");
    assert_eq!(sorted(fs::read_to_string(&envelopes)?), intact);
    Ok(())
}

#[test]
fn verify_counts_what_a_shortened_segment_has_lost_until_that_is_fetched_again() -> Result<()> {
    let fleet = mesh()?;
    let archive = &fleet["archive-0"];
    for number in 0..4 {
        fleet["gateway-0"].put_replicated(&number.to_string(), &noise_bytes(number, 3000))?;
    }
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let segment = files_under(&archive.data_dir().join("segments")).remove(0);
    fs::File::options().write(true).open(&segment)?.set_len(segment.metadata()?.len() / 2)?;
    // Any command opens the store, and must not use the finding up.
    assert!(archive.status()?.has_alert("damaged"));
    assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY);

    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    archive.wait_for("its repair", |status| status.objects.held == 4 && !status.has_alert("damaged"))?;
    assert_eq!(exit_code(archive, &["verify"])?, 0);
    Ok(())
}

#[test]
fn verify_counts_a_batch_whose_bodies_alone_were_cut_off() -> Result<()> {
    let fleet = mesh()?;
    let archive = &fleet["archive-0"];
    fleet["gateway-0"].put_replicated("level.csv", &noise_bytes(0, 3000))?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let segment = files_under(&archive.data_dir().join("segments")).remove(0);
    fs::File::options().write(true).open(&segment)?.set_len(segment.metadata()?.len() - 1)?;
    assert!(archive.status()?.has_alert("damaged"));
    assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY);

    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    archive.wait_for("its repair", |status| status.objects.held == 1 && !status.has_alert("damaged"))?;
    assert_eq!(exit_code(archive, &["verify"])?, 0);
    Ok(())
}

#[test]
fn a_killed_archive_knows_that_its_key_log_has_lost_an_envelope() -> Result<()> {
    let mut fleet = mesh()?;
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    fleet.enrol(Role::Analyst, 1)?;
    fleet["analyst-0"].sync()?;
    let archive = &fleet["archive-0"];
    archive.sync()?;
    archive.kill();
    let log = files_under(&archive.data_dir().join("keys")).into_iter().max().expect("a log");
    fs::File::options().write(true).open(&log)?.set_len(log.metadata()?.len() - 100)?;
    assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY);
    Ok(())
}

#[test]
fn an_archive_knows_what_it_signed_for_whatever_it_has_lost_with_that() -> Result<()> {
    for harm in ["halved segment", "emptied keys", "no segment and no index", "zeroed batch", "zeroed bodies"]
    {
        let fleet = mesh()?;
        let (archive, data) = (&fleet["archive-0"], fleet["archive-0"].data_dir());
        for number in 0..4 {
            fleet["gateway-0"].put_replicated(&number.to_string(), &noise_bytes(number, 9000))?;
        }
        // So that the index has none of them.
        fleet.of(Role::Archive).for_each(|archive| archive.kill());
        let newest = |folder| files_under(&data.join(folder)).into_iter().max().expect("a log");
        let open = |folder| fs::File::options().write(true).open(newest(folder));
        match harm {
            "halved segment" => open("segments")?.set_len(newest("segments").metadata()?.len() / 2)?,
            "emptied keys" => open("keys")?.set_len(0)?,
            "zeroed batch" => open("segments")?.write_all_at(&[0; 512], 0)?,
            "zeroed bodies" => open("segments")?.write_all_at(&[0; 4096], 4096)?,
            _ => [newest("segments"), data.join("index.db")].iter().try_for_each(fs::remove_file)?,
        }
        assert_eq!(rescue(&fleet, archive)?, Some(UNHEALTHY), "{harm}");
        assert!(archive.status()?.has_alert("damaged"), "{harm}");
        assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY, "{harm}");

        fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
        archive.wait_for("its repair", |status| status.objects.held == 4 && !status.has_alert("damaged"))?;
        assert_eq!(exit_code(archive, &["verify"])?, 0, "{harm}");
    }
    Ok(())
}

#[test]
fn an_archives_data_is_left_alone_under_a_producers_identity() -> Result<()> {
    let fleet = mesh()?;
    let archive = &fleet["archive-0"];
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    archive.stop();
    let keys = || files_under(&archive.data_dir().join("keys")).iter().flat_map(fs::read).collect::<Vec<_>>();
    let before = keys();
    for producer in ["gateway-0", "analyst-0"].map(|name| &fleet[name]) {
        fs::remove_dir_all(producer.data_dir())?;
        fs::rename(archive.data_dir(), producer.data_dir())?;
        let verify = attempt(producer, &["verify"])?;
        fs::rename(producer.data_dir(), archive.data_dir())?;
        assert!(keys() == before, "its seals have changed");
        assert!(String::from_utf8_lossy(&verify.stderr).contains("an archive's"), "{verify:?}");
    }
    Ok(())
}

/// Runs `recover read` on an archive's folder, into the fleet's `rescued`, and gives its exit code.
pub fn rescue(fleet: &Fleet, archive: &Node) -> Result<Option<i32>> {
    let mut rescue = fleet["analyst-0"].plain_command(["recover", "read", "--stale", "--from"]);
    rescue.arg(archive.dir()).arg("-o").arg(fleet.root().join("rescued"));
    let mut rescue = rescue.stdin(Stdio::piped()).spawn()?;
    rescue.stdin.take().expect("it is piped").write_all(fleet.recovery_phrase().as_bytes())?;
    Ok(rescue.wait()?.code())
}

#[test]
fn a_rescue_finds_a_large_file_that_was_mended_beside_its_bad_inode() -> Result<()> {
    let fleet = mesh()?;
    let (archive, photo) = (&fleet["archive-0"], noise_bytes(0, 2 * MIB));
    let id = fleet["gateway-0"].put_replicated("photo", &photo)?.id;
    archive.stop();
    let file = files_under(&archive.data_dir().join("large")).remove(0);
    let Some(card) = move_to_card(archive, 128 * MIB, 4096)? else { return Ok(()) };
    card.spoil_inode(&file).expect("the disk is mounted");
    archive.start()?;
    wait_until("its repair", || Ok(exit_code(archive, &["verify"])? == 0 && archive.get_raw(id).is_ok()))?;
    archive.stop();

    assert_eq!(rescue(&fleet, archive)?, Some(0));
    assert!(fs::read(fleet.root().join("rescued/gateway-0/photo"))? == photo);
    Ok(())
}

#[test]
fn a_bad_inode_costs_its_own_file_and_stops_neither_a_node_nor_a_rescue() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, archive) = (&fleet["gateway-0"], &fleet["archive-0"]);
    gateway.put_replicated("old.csv", b"1.42")?;
    archive.stop();
    archive.start()?;
    gateway.put_replicated("new.csv", b"1.57")?;
    archive.stop();
    let mut cards = Vec::new();
    for node in [gateway, archive] {
        let oldest = files_under(&node.data_dir().join("segments")).into_iter().min().expect("a segment");
        let Some(card) = move_to_card(node, 128 * MIB, 4096)? else { return Ok(()) };
        card.spoil_inode(&oldest).expect("the disk is mounted");
        cards.push(card);
    }

    assert_eq!(rescue(&fleet, archive)?, Some(UNHEALTHY));
    assert_eq!(fs::read(fleet.root().join("rescued/gateway-0/new.csv"))?, b"1.57");

    archive.start()?;
    gateway.put_replicated("later.csv", b"1.61")?;
    archive.wait_for("its repair", |status| status.objects.held == 3)?;
    archive.kill();
    Ok(())
}

#[test]
fn a_rotten_copy_of_the_roster_keeps_no_backlog_from_being_sent() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.stop();
    gateway.put("level.csv", b"1.42")?;
    let (image, path) = (Image::of(gateway)?, gateway.dir().join("identity/roster"));
    let intact = fs::read(&path)?;
    for offset in (0..8).map(|eighth| intact.len() * eighth / 8) {
        image.restore(gateway)?;
        spoil(&path, offset as u64, 1)?;
        assert_eq!(gateway.sync()?.objects.unreplicated, 0, "at {offset}");
        assert_eq!(fs::read(&path)?.len(), intact.len(), "at {offset}");
    }
    Ok(())
}

#[test]
fn verify_reads_the_disk_and_not_what_the_kernel_remembers_of_it() -> Result<()> {
    for (name, folder) in [("archive-0", "segments"), ("gateway-0", "outbox")] {
        let fleet = mesh()?;
        let (gateway, node, photo) = (&fleet["gateway-0"], &fleet[name], noise_bytes(0, 50_000));
        gateway.put_replicated("photo", &photo)?;
        fleet.nodes().iter().for_each(|node| _ = node.stop());
        gateway.put("photo", &noise_bytes(1, photo.len()))?;
        let Some(card) = move_to_card(node, 128 * MIB, 4096)? else { return Ok(()) };
        assert!(Command::new("sync").arg("-f").arg(node.dir()).status()?.success());
        assert_eq!(exit_code(node, &["verify"])?, 0);

        let logs = files_under(&node.data_dir().join(folder));
        let log =
            logs.iter().flat_map(fs::read).find(|it| it.len() > photo.len()).expect("one has the photo");
        card.rot_block(&log[8 * 4096..9 * 4096]).expect("it is on the disk");
        assert_eq!(exit_code(node, &["verify"])?, UNHEALTHY, "{name}");
    }
    Ok(())
}

/// Zeroes a block in the midst of the largest file in one of a node's folders, beneath the kernel's cache.
fn rot_unseen(card: &blindmesh_links::Disk, node: &Node, folder: &str) {
    assert!(Command::new("sync").arg("-f").arg(node.dir()).status().is_ok_and(|it| it.success()));
    let files = files_under(&node.data_dir().join(folder));
    let bytes = files.iter().flat_map(fs::read).max_by_key(Vec::len).expect("it has files");
    card.rot_block(&bytes[24 * 4096..25 * 4096]).expect("it is on the disk");
}

#[test]
fn verify_reads_what_is_pinned_from_the_disk() -> Result<()> {
    let fleet = mesh()?;
    let analyst = &fleet["analyst-0"];
    fleet["gateway-0"].put_replicated("photo", &noise_bytes(0, 200_000))?;
    assert_eq!(exit_code(analyst, &["pin", "gateway-0/"])?, 0);
    let Some(card) = move_to_card(analyst, 128 * MIB, 4096)? else { return Ok(()) };
    analyst.start()?;
    assert_eq!(exit_code(analyst, &["verify"])?, 0);
    rot_unseen(&card, analyst, "pins");
    assert_eq!(exit_code(analyst, &["verify"])?, UNHEALTHY);
    Ok(())
}

#[test]
fn the_scrub_finds_rot_beneath_what_the_kernel_remembers() -> Result<()> {
    for (folder, size) in [("segments", 50_000), ("large", MIB)] {
        let fleet = mesh()?;
        let archive = &fleet["archive-0"];
        for number in 0..3 {
            fleet["gateway-0"].put_replicated("photo", &noise_bytes(number, size))?;
        }
        archive.stop();
        let Some(card) = move_to_card(archive, 128 * MIB, 4096)? else { return Ok(()) };
        archive.set_flags(["--scrub-interval", "2s"]);
        archive.start()?;
        rot_unseen(&card, archive, folder);
        wait_until("the scrub", || {
            Ok(archive.json::<serde_json::Value>(&["status"])?["counters"]["damaged"] != 0)
        })?;
    }
    Ok(())
}

#[test]
fn get_keeps_the_old_file_if_the_disk_cannot_keep_the_new() -> Result<()> {
    let fleet = mesh()?;
    fleet["gateway-0"].put_replicated("level.csv", b"1.57")?;
    let (analyst, path) = (&fleet["analyst-0"], fleet.root().join("level.csv"));
    analyst.start()?;
    fs::write(&path, b"1.42")?;
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=fsync,fdatasync:error=EIO", BINARY, "--dir"]);
    let get = strace.arg(analyst.dir()).args(["get", "gateway-0/level.csv", "-o"]).arg(&path).output()?;
    if String::from_utf8_lossy(&get.stderr).starts_with("strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    assert_eq!((get.status.code(), &fs::read(&path)?[..]), (Some(1), &b"1.42"[..]));
    Ok(())
}

/// Gives each of a stopped node's files and folders a bad inode in turn, on a copy of its folder, and runs it.
fn with_each_file_unreadable(
    node: &Node,
    is_left_out: fn(&str) -> bool,
    check: impl Fn() -> Result<()>,
) -> Result<()> {
    fs::remove_file(node.dir().join("run/socket")).ok();
    let (image, mut files) = (Image::of(node)?, files_under(node.dir()));
    let folders = fs::read_dir(node.data_dir())?.flatten().map(|entry| entry.path());
    let folders = folders.chain(["run", "monitor"].map(|name| node.dir().join(name)));
    files.extend(folders.filter(|path| path.is_dir()));
    for file in files.iter().filter(|file| !is_left_out(&file.to_string_lossy())) {
        eprintln!("with a bad inode for {}", file.display());
        image.restore(node)?;
        let Some(card) = move_to_card(node, 128 * MIB, 4096)? else { return Ok(()) };
        card.spoil_inode(file).expect("the disk is mounted");
        node.start()?;
        check()?;
        let alerts = node.status()?.alerts;
        let name = file.file_name().expect("it has one").to_string_lossy();
        let is_told = alerts.iter().any(|it| it.code == "disk_errors" && it.message.contains(&*name));
        // The store's own alert says when such a file has been mended.
        assert!(is_told || file.parent().is_some_and(|folder| folder.ends_with("large")), "{alerts:?}");
        node.kill();
    }
    Ok(())
}

#[test]
fn a_laptop_starts_sends_reads_and_pins_whichever_other_file_has_a_bad_inode() -> Result<()> {
    let fleet = mesh()?;
    let analyst = &fleet["analyst-0"];
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    analyst.start()?;
    assert_eq!(exit_code(analyst, &["pin", "gateway-0/"])?, 0);
    analyst.kill();
    analyst.set_flags(OFFLINE);
    analyst.start()?;
    analyst.put("note", b"dry")?;
    analyst.set_flags([""; 0]);
    // That leaves the databases' logs.
    analyst.kill();
    with_each_file_unreadable(analyst, is_backlog, || {
        assert_eq!(analyst.get("gateway-0/level.csv")?, b"1.42");
        analyst.output(analyst.plain_command(["pin", "gateway-0/"]))?;
        assert_eq!(analyst.sync()?.objects.unreplicated, 0);
        analyst.output(analyst.plain_command(["unpin", "--all"])).map(drop)
    })
}

#[test]
fn a_start_names_a_bad_inode_of_the_monitors_before_that_has_anything_to_save() -> Result<()> {
    let fleet = mesh()?;
    let analyst = &fleet["analyst-0"];
    analyst.start()?;
    wait_until("the monitor's first save", || Ok(analyst.dir().join("monitor/stations.json").exists()))?;
    analyst.stop();
    // It saves only while it is in touch.
    analyst.set_flags(OFFLINE);
    with_each_file_unreadable(analyst, |path| !path.contains("/monitor"), || Ok(()))
}

#[test]
fn a_gateway_takes_uploads_whichever_of_their_leftovers_has_a_bad_inode() -> Result<()> {
    const PART: &str = "upload = s3.create_multipart_upload(**file)['UploadId']
s3.upload_part(**file, UploadId=upload, PartNumber=1, Body=b'1.42')";
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.set_flags(["--s3=0"]);
    gateway.start()?;
    with_s3(gateway, PART)?;
    gateway.kill();
    with_each_file_unreadable(
        gateway,
        |path| !path.contains("/multipart"),
        || with_s3(gateway, PART).map(drop),
    )
}

#[test]
fn each_role_starts_and_sends_its_backlog_whichever_other_file_fails_every_read() -> Result<()> {
    let mut fleet = mesh()?;
    let archive = fleet.enrol(Role::Archive, 1)?.remove(0);
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    analyst.sync()?;
    gateway.put_replicated("photo", &noise_bytes(0, MIB))?;
    assert_eq!(exit_code(analyst, &["pin", "gateway-0/"])?, 0);
    archive.sync()?;
    for node in [gateway, analyst, &archive] {
        let backlog = (node.name() != archive.name()).then(|| node.put("note", b"dry")).transpose()?;
        let (image, files) = (Image::of(node)?, files_under(node.dir()));
        for file in files.iter().filter(|file| !is_backlog(&file.to_string_lossy())) {
            image.restore(node)?;
            // So that a new file which takes its name can be read.
            let bad = fleet.root().join("bad");
            fs::rename(file, &bad)?;
            symlink(&bad, file)?;
            let mut strace = Command::new("strace");
            strace.args(["-f", "-o", "/dev/null", "-e", "inject=read,pread64,preadv2:error=EIO", "-P"]);
            let sync = strace.arg(bad).args([BINARY, "--dir"]).arg(node.dir()).arg("sync").output()?;
            let complaint = String::from_utf8_lossy(&sync.stderr);
            if complaint.starts_with("strace:") {
                blindmesh_links::skip_test("strace cannot trace here");
                return Ok(());
            }
            assert!(sync.status.success() || complaint.contains("pins is damaged"), "{file:?}: {complaint}");
            assert!(backlog.is_none() || node.status()?.objects.unreplicated == 0, "{file:?}");
        }
    }
    Ok(())
}

fn is_backlog(path: &str) -> bool {
    path.contains("/outbox") && !path.ends_with("/cursor")
}

#[test]
fn a_gateway_starts_and_sends_its_backlog_whichever_other_file_has_a_bad_inode() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.start()?;
    gateway.put_replicated("photo", &noise_bytes(0, MIB))?;
    gateway.stop();
    let backlog = gateway.put("level.csv", b"1.42")?.id;
    with_each_file_unreadable(gateway, is_backlog, || {
        assert_eq!(gateway.sync()?.objects.unreplicated, 0);
        wait_until("the backlog", || Ok(fleet["archive-0"].get_raw(backlog).is_ok()))
    })
}

#[test]
fn an_archive_starts_mends_itself_and_takes_more_whichever_file_has_a_bad_inode() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, archive) = (&fleet["gateway-0"], &fleet["archive-0"]);
    let photo = gateway.put_replicated("photo", &noise_bytes(0, MIB))?.id;
    archive.stop();
    with_each_file_unreadable(
        archive,
        |_| false,
        || {
            attempt(archive, &["verify"])?;
            wait_until("its repair", || {
                Ok(exit_code(archive, &["verify"])? == 0 && archive.get_raw(photo).is_ok())
            })?;
            gateway.put_replicated("level.csv", b"1.42").map(drop)
        },
    )
}

#[test]
fn each_role_starts_for_the_first_time_on_a_disk_that_is_full_to_its_last_block() -> Result<()> {
    let fleet = mesh()?;
    let backlog = fleet["gateway-0"].put("level.csv", b"1.42")?.id;
    for node in ["gateway-0", "analyst-0", "archive-0"].map(|name| &fleet[name]) {
        node.stop();
        fs::remove_dir_all(node.dir().join("run")).ok();
        let Some(_card) = move_to_card(node, 24 * MIB, 4096)? else { return Ok(()) };
        fill_to_the_last_block(&node.dir().join("other"))?;
        node.start()?;
        wait_for_alert(node, "disk_full")?;
        wait_until("the backlog", || Ok(fleet["archive-1"].get_raw(backlog).is_ok()))?;
        node.kill();
    }
    Ok(())
}

#[test]
fn a_gateway_that_serves_s3_starts_with_no_room_for_the_folder_of_its_uploads() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.set_flags(["--s3", "127.0.0.1:0"]);
    gateway.start()?;
    gateway.stop();
    gateway.put("level.csv", b"1.42")?;
    fs::remove_dir(gateway.data_dir().join("multipart")).ok();
    let Some(_card) = move_to_card(gateway, 24 * MIB, 4096)? else { return Ok(()) };
    fill_to_the_last_block(&gateway.dir().join("other"))?;
    gateway.start()?;
    gateway.wait_for("an empty outbox", |status| status.objects.unreplicated == 0)?;
    gateway.kill();
    Ok(())
}

#[test]
fn a_gateway_whose_card_is_full_starts_and_sends_its_backlog() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    let Some(_card) = move_to_card(gateway, 48 * MIB, 4096)? else { return Ok(()) };
    let survey = noise_bytes(0, MIB);
    gateway.start()?;
    gateway.stop();
    gateway.put("level.csv", b"1.42")?;
    gateway.put("survey", &survey)?;
    fill_to_the_last_block(&gateway.dir().join("other"))?;

    gateway.start()?;
    gateway.wait_for("an empty outbox", |status| status.objects.unreplicated == 0)?;
    gateway.kill();
    assert_eq!(fleet["analyst-0"].get("gateway-0/level.csv")?, b"1.42");
    assert!(fleet["analyst-0"].get("gateway-0/survey")? == survey);
    Ok(())
}

#[test]
fn the_name_of_a_new_data_folder_is_made_durable() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, calls) = (&fleet["gateway-0"], fleet.root().join("calls"));
    gateway.status()?;
    fs::remove_dir_all(gateway.data_dir())?;
    let mut strace = Command::new("strace");
    strace
        .args(["-f", "-y", "-e", "trace=fsync", "-o"])
        .arg(&calls)
        .args([BINARY, "--dir"])
        .arg(gateway.dir());
    let put = strace.args(["put", "--name", "empty", "-"]).stdin(Stdio::null()).output()?;
    if String::from_utf8_lossy(&put.stderr).starts_with("strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    let folder = format!("<{}>", gateway.dir().canonicalize()?.display());
    assert!(put.status.success() && fs::read_to_string(calls)?.contains(&folder), "{put:?}");
    Ok(())
}

#[test]
fn later_readings_go_past_uploads_that_no_archive_has_room_for() -> Result<()> {
    for producer in ["gateway-0", "analyst-0"] {
        let (fleet, mut cards) = (mesh()?, Vec::new());
        for archive in fleet.of(Role::Archive) {
            archive.stop();
            let Some(card) = move_to_card(archive, 128 * MIB, 4096)? else { return Ok(()) };
            cards.push(card);
            fs::write(archive.dir().join("other"), vec![1; 78 * MIB])?;
            archive.start()?;
        }
        let producer = &fleet[producer];
        producer.start()?;
        for number in 0..2 {
            producer.put(&format!("survey/{number}"), &noise_bytes(number, 20 * MIB))?;
            producer.put(&format!("early/{number}"), b"1.41")?;
            wait_for_alert(producer, "not_replicating")?;
            producer.put(&format!("late/{number}"), b"1.42")?;
            producer.wait_for("the readings", |status| status.objects.unreplicated == number + 1)?;
        }
        assert!(producer.status()?.has_alert("not_replicating"));
        fleet.of(Role::Archive).try_for_each(|archive| fs::remove_file(archive.dir().join("other")))?;
        assert_eq!(exit_code(producer, &["sync"])?, 0);
        wait_for_no_alert(producer, "not_replicating")?;
        fleet.of(Role::Archive).for_each(|archive| archive.kill());
    }
    Ok(())
}

#[test]
fn later_readings_go_past_an_upload_that_only_one_archive_has_room_for() -> Result<()> {
    let (fleet, mut cards) = (mesh()?, Vec::new());
    for archive in fleet.of(Role::Archive).skip(1) {
        archive.stop();
        let Some(card) = move_to_card(archive, 64 * MIB, 4096)? else { return Ok(()) };
        cards.push(card);
        archive.start()?;
    }
    let gateway = &fleet["gateway-0"];
    gateway.start()?;
    gateway.put("survey", &noise_bytes(0, 50 * MIB))?;
    fleet["archive-0"].wait_for("the survey", |status| status.objects.held == 1)?;
    for number in 0..blindmesh_sync::limits::FLIGHTS + 8 {
        gateway.put(&number.to_string(), b"1.42")?;
        gateway.wait_for("the reading", |status| status.objects.unreplicated == 1)?;
    }
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    Ok(())
}

#[test]
fn a_start_gives_up_nothing_while_the_card_reads_nothing_at_all() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put_replicated("level.csv", b"1.42")?;
    gateway.set_flags(OFFLINE);
    gateway.put("level.csv", b"1.57")?;

    // More reads of the cursor fail than a start spends on one that is damaged, and all others fail with them.
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=read:error=EIO"]);
    strace.args(["-e", "inject=pread64:error=EIO:when=1..200"]);
    for file in files_under(&gateway.data_dir()) {
        strace.arg("-P").arg(file);
    }
    let status = strace.args([BINARY, "--dir"]).arg(gateway.dir()).arg("status").output()?;
    if String::from_utf8_lossy(&status.stderr).starts_with("strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    gateway.set_flags([""; 0]);
    gateway.sync()?;
    gateway.put_replicated("level.csv", b"1.61")?;
    let read = attempt(&fleet["analyst-0"], &["get", "gateway-0/level.csv"])?;
    assert!(read.stdout == b"1.61" && read.stderr.is_empty(), "{read:?}");
    Ok(())
}

#[test]
fn a_gap_that_a_start_had_to_leave_stops_no_read_once_the_card_reads_again() -> Result<()> {
    for saves_beyond_it in [true, false] {
        let fleet = mesh()?;
        let (gateway, analyst, later) =
            (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("later"));
        gateway.put_replicated("level.csv", b"older")?;
        gateway.put("level.csv", b"newer")?;
        fs::write(&later, b"1.42")?;
        fs::write(gateway.data_dir().join("outbox/cursor"), [0; 8192])?;
        let args: &[&str] = if saves_beyond_it { &["put", later.to_str().unwrap()] } else { &["sync"] };
        if with_bad_log(gateway, &outbox_log(gateway), args)?.stderr.starts_with(b"strace:") {
            blindmesh_links::skip_test("strace cannot trace here");
            return Ok(());
        }
        gateway.sync()?;
        let read = || attempt(analyst, &["get", "gateway-0/level.csv"]);
        wait_until("a plain answer", || {
            read().map(|read| read.stdout == b"newer" && read.stderr.is_empty())
        })?;
        wait_until("a plain rescue", || Ok(!crate::whole::rescue(&fleet, &[])?.2.contains("lost")))?;
    }
    Ok(())
}

/// Runs a command for which every read of this log fails, under either of its names.
fn with_bad_log(node: &Node, log: &Path, args: &[&str]) -> std::io::Result<std::process::Output> {
    let aside = log.with_file_name(format!("aside-{}", log.file_name().unwrap().display()));
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=read,pread64,preadv2:error=EIO"]);
    strace.arg("-P").arg(log).arg("-P").arg(aside);
    strace.args([BINARY, "--dir"]).arg(node.dir()).args(args).output()
}

/// While a file is there, each read fails of the files that have a word in their paths.
const FAILING_READS: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    int fails = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAIL_IN")) && !access(getenv("FAIL_WHILE"), F_OK);
    return fails ? (errno = EIO, -1) : syscall(SYS_pread64, fd, to, length, at);
}
"#;

/// Has a node's later processes fail to read in one of its folders, until the file that this returns is deleted.
fn fail_reads_in(node: &Node, folder: &str) -> Result<std::path::PathBuf> {
    let fail = node.dir().with_extension("fail");
    fs::write(&fail, [])?;
    preload(node, FAILING_READS)?;
    node.set_env("FAIL_IN", folder);
    node.set_env("FAIL_WHILE", &fail.to_string_lossy());
    Ok(fail)
}

#[test]
fn an_archive_that_cannot_read_back_a_large_object_says_so_and_takes_it_once_it_can() -> Result<()> {
    let mut fleet = mesh()?;
    let archive = fleet.enrol(Role::Archive, 1)?.remove(0);
    fleet["analyst-0"].sync()?;
    fleet["gateway-0"].put_replicated("survey", &noise_bytes(0, 2 * MIB))?;
    let fail = fail_reads_in(&archive, "/data/spool/")?;
    archive.start()?;
    assert!(wait_for_alert(&archive, "disk_errors")?.contains("spool"));
    fs::remove_file(fail)?;
    archive.wait_for("the object", |status| status.objects.held == 1)?;
    wait_for_no_alert(&archive, "disk_errors")
}

#[test]
fn what_was_saved_before_a_start_that_read_nothing_is_no_conflict_once_it_is_saved_again() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("first", b"1.21")?;
    gateway.put("rating", b"older")?;
    let fail = fail_reads_in(gateway, "/data/outbox/")?;
    gateway.put("first", b"newer")?;
    fs::remove_file(fail)?;
    gateway.sync()?;
    gateway.put_replicated("rating", b"newer")?;
    for name in ["gateway-0/first", "gateway-0/rating"] {
        let read = attempt(analyst, &["get", name])?;
        assert_eq!((&read.stdout[..], &*String::from_utf8_lossy(&read.stderr)), (&b"newer"[..], ""));
    }
    Ok(())
}

#[test]
fn what_a_card_could_not_read_is_missed_while_an_image_has_its_position_and_until_it_comes() -> Result<()> {
    for is_newest in [true, false] {
        let fleet = mesh()?;
        let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
        gateway.put_replicated("level.csv", b"older")?;
        let image = Image::of(gateway)?;
        gateway.put("level.csv", b"newer")?;
        let (log, later) = (outbox_log(gateway), fleet.root().join("later"));
        let with_newer = Image::of(gateway)?;
        fs::write(&later, b"1.42")?;
        if !is_newest {
            with_bad_log(gateway, &log, &["put", later.to_str().unwrap()])?;
        }
        if String::from_utf8_lossy(&with_bad_log(gateway, &log, &["sync"])?.stderr).starts_with("strace:") {
            blindmesh_links::skip_test("strace cannot trace here");
            return Ok(());
        }
        let read = || attempt(analyst, &["get", "gateway-0/level.csv"]);
        wait_until("its report", || read().map(|read| read.status.code() == Some(UNHEALTHY)))?;

        image.restore(gateway)?;
        gateway.put_replicated("other", b"")?;
        gateway.sync()?;
        wait_until("the image's report", || {
            read()?;
            Ok(analyst.status()?.alerts.iter().all(|alert| alert.code != "gateway_saved_lost"))
        })?;
        let missed = read()?;
        let is_told = String::from_utf8_lossy(&missed.stderr).contains("is held up");
        assert!(missed.status.code() == Some(UNHEALTHY) && is_told, "{is_newest}: {missed:?}");

        with_newer.restore(gateway)?;
        gateway.sync()?;
        let read = read()?;
        assert!(
            read.stdout == b"newer" && !String::from_utf8_lossy(&read.stderr).contains("At least"),
            "{read:?}"
        );
    }
    Ok(())
}

#[test]
fn what_a_card_cannot_read_for_now_is_held_up_and_is_lost_only_once_its_gateway_gives_it_up() -> Result<()> {
    for is_given_up in [false, true] {
        let fleet = mesh()?;
        let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
        gateway.put_replicated("level.csv", b"older")?;
        gateway.put("level.csv", b"newer")?;
        let (log, later) = (outbox_log(gateway), fleet.root().join("later"));
        fs::write(&later, b"1.42")?;
        let with_bad_log = |args: &[&str]| with_bad_log(gateway, &log, args);
        let is_said = |words: &str| -> Result<bool> {
            let read = attempt(analyst, &["get", "gateway-0/level.csv"])?;
            let said = String::from_utf8_lossy(&read.stderr);
            assert!(words == "lost" || !said.contains("lost"), "{said}");
            Ok(read.status.code() == Some(UNHEALTHY) && said.contains(words))
        };
        if String::from_utf8_lossy(&with_bad_log(&["sync"])?.stderr).starts_with("strace:") {
            blindmesh_links::skip_test("strace cannot trace here");
            return Ok(());
        }
        wait_until("its report", || is_said("held up"))?;

        // The log has a hole too, once something has gone past it.
        assert!(with_bad_log(&["put", later.to_str().unwrap()])?.status.success());
        with_bad_log(&["sync"])?;
        assert!(analyst.get("gateway-0/later").is_ok() && is_said("held up")?);
        let is_rescue_told = |words: &str| Ok(crate::whole::rescue(&fleet, &[])?.2.contains(words));
        wait_until("the archive to store the report", || is_rescue_told("is held up"))?;

        if is_given_up {
            with_bad_log(&["write-off"])?;
            gateway.sync()?;
            wait_until("the loss", || is_said("lost"))?;
            wait_until("the archive to store that", || is_rescue_told("is lost"))?;
        } else {
            gateway.sync()?;
            let read = || attempt(analyst, &["get", "gateway-0/level.csv"]);
            wait_until("the cure", || read().map(|read| read.stdout == b"newer" && read.stderr.is_empty()))?;
        }
    }
    Ok(())
}

const HANGING_INDEX: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/index.db"))
        while (!access(getenv("HANG_WHILE"), F_OK)) usleep(100000);
    return syscall(SYS_pread64, fd, to, length, at);
}
"#;

#[test]
fn a_gateway_whose_card_hangs_on_its_index_says_so_and_goes_on_saving() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    let hang = fleet.root().join("hang");
    gateway.start()?;
    // So many that a start does not read all of the index.
    (0..200).try_for_each(|number| gateway.put_replicated(&number.to_string(), b"1.42").map(drop))?;
    gateway.stop();
    preload(gateway, HANGING_INDEX)?;
    gateway.set_env("HANG_WHILE", &hang.to_string_lossy());
    gateway.start()?;

    fs::write(&hang, [])?;
    let mut ls = gateway.plain_command(["ls"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    assert!(wait_for_alert(gateway, "store_stuck")?.contains("hung"));
    let saved = gateway.put("level.csv", b"1.57")?.id;
    fs::remove_file(&hang)?;
    ls.wait()?;
    wait_for_no_alert(gateway, "store_stuck")?;
    wait_until("its copy", || Ok(fleet["archive-0"].get_raw(saved).is_ok()))
}
