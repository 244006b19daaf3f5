//! What `pin` has confirmed reads with no link, and what `unpin` has erased does not, whatever happens next.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_links::{Disk, Kind, Link, Network};

use crate::field::*;
use crate::station::Station;

pub fn succeed(node: &Node, args: &[&str]) -> Result<()> {
    node.output(node.plain_command(args)).map(drop)
}

pub fn with_no_link(mesh: &Fleet, laptop: &Node, name: &str) -> Option<Vec<u8>> {
    laptop.stop();
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    laptop.output(laptop.plain_command(["get", "--stale", "--no-wait", name])).ok()
}

/// A second laptop, on a disk that can lose power. `None` means that the test is skipped.
fn laptop_on_own_disk(mesh: &mut Fleet) -> Result<Option<(Arc<Node>, Disk)>> {
    let laptop = mesh.add(Role::Analyst);
    fs::create_dir_all(laptop.dir())?;
    let Some(disk) = own_disk(laptop.dir(), 64 * MIB) else { return Ok(None) };
    mesh.admit(&mesh["analyst-0"], std::slice::from_ref(&laptop), false)?;
    mesh["analyst-0"].sync()?;
    laptop.sync()?;
    Ok(Some((laptop, disk)))
}

#[test]
#[cfg(target_os = "linux")]
fn an_unpin_whose_command_has_gone_is_not_begun_since_that_could_undo_the_next_pin() -> Result<()> {
    use std::io::Write;

    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.start()?;
    succeed(analyst, &["pin", "gateway-0/"])?;

    // To the node this is a command that was killed while it waited. But it can still see when the call has ended.
    let mut socket = std::os::unix::net::UnixStream::connect(analyst.dir().join("run/socket"))?;
    socket.shutdown(std::net::Shutdown::Read)?;
    let frame = |json: &str| [&[1, u8::try_from(json.len()).unwrap(), 0, 0, 0], json.as_bytes()].concat();
    socket.write_all(&[r#""unpin""#, r#"{"prefix":"gateway-0/","all":false}"#].map(frame).concat())?;
    wait_until("the call to end", || Ok(socket.write(&[]).is_err()))?;
    assert!(String::from_utf8_lossy(&attempt(analyst, &["pin"])?.stdout).contains("gateway-0/"));
    Ok(())
}

#[test]
fn a_pin_whose_link_drops_does_not_succeed() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (analyst, link) = (&mesh["analyst-0"], network.add_node().unwrap());
    mesh["gateway-0"].put_replicated("radar", &noise_bytes(0, 30 * MIB))?;
    link.set_link(Link::new(Duration::ZERO, Some(2_000_000)));
    analyst.set_flags(["--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    let mut pin =
        analyst.plain_command(["pin", "gateway-0/"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    analyst.wait_for("the first bytes", |status| status.link.received > 500_000)?;
    link.disconnect();
    assert_eq!(pin.wait()?.code(), Some(UNHEALTHY));
    Ok(())
}

#[test]
fn a_sync_whose_archives_go_before_it_has_what_is_pinned_does_not_succeed() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (analyst, link) = (&mesh["analyst-0"], network.add_node().unwrap());
    succeed(analyst, &["pin", "gateway-0/"])?;
    mesh["gateway-0"].put_replicated("radar", &noise_bytes(0, 30 * MIB))?;
    link.set_link(Link::new(Duration::ZERO, Some(1_000_000)));
    analyst.set_flags(["--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    let mut sync = analyst.plain_command(["sync", "--timeout", "90s"]);
    let sync = sync.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    analyst.wait_for("some of the bytes", |status| status.link.received > 3_000_000)?;
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    // It times out instead, if it was so slow to start that it heard no archive.
    let sync = sync.wait_with_output()?;
    assert!(!sync.status.success(), "{sync:?}");
    Ok(())
}

#[test]
fn nor_does_one_that_reaches_only_archives_without_it() -> Result<()> {
    let mesh = blindmesh_lab::harness::Fleet::running(env!("CARGO_BIN_EXE_blindmesh"), 1, 5, 1)?;
    let (analyst, archives) = (&mesh["analyst-0"], Vec::from_iter(mesh.of(Role::Archive)));
    archives.iter().try_for_each(|archive| archive.sync().map(drop))?;
    succeed(analyst, &["pin", "gateway-0/"])?;
    analyst.stop();
    archives[3..].iter().for_each(|archive| _ = archive.stop());
    mesh["gateway-0"].put_replicated("radar", &noise_bytes(0, 30 * MIB))?;
    mesh["gateway-0"].stop();

    let network = Network::start(Kind::Stream, 0).unwrap();
    let link = network.add_node().unwrap();
    link.set_link(Link::new(Duration::ZERO, Some(200_000)));
    analyst.set_flags(["--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    analyst.wait_for("the file's name", |status| status.objects.known == 1)?;
    archives[..3].iter().for_each(|archive| archive.kill());
    archives[3..].iter().try_for_each(|archive| archive.start())?;
    analyst.wait_for("the other two", |status| status.holders.live == 2)?;
    let sync = attempt(analyst, &["sync", "--timeout", "90s"])?;
    assert!(!sync.status.success(), "{sync:?}");
    Ok(())
}

#[test]
fn a_power_cut_undoes_neither_a_pin_nor_an_unpin() -> Result<()> {
    for is_unpinned in [false, true] {
        let mut mesh = mesh()?;
        let Some((laptop, mut disk)) = laptop_on_own_disk(&mut mesh)? else { return Ok(()) };
        mesh["gateway-0"].put_replicated("level", b"1.42")?;
        laptop.start()?;
        succeed(&laptop, &["pin", "gateway-0/"])?;
        if is_unpinned {
            laptop.stop();
            rustix::fs::syncfs(fs::File::open(laptop.dir())?).unwrap();
            succeed(&laptop, &["unpin", "--all"])?;
        }
        laptop.kill();
        disk.cut_power().unwrap();
        assert_eq!(with_no_link(&mesh, &laptop, "gateway-0/level"), (!is_unpinned).then(|| b"1.42".to_vec()));
    }
    Ok(())
}

#[test]
fn unpinning_overwrites_the_file_that_it_deletes_and_a_start_finishes_that() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, spare) = (&mesh["analyst-0"], mesh.root().join("same-blocks"));
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    let pins = analyst.data_dir().join("pins");
    for is_interrupted in [false, true] {
        succeed(analyst, &["pin", "gateway-0/"])?;
        fs::hard_link(pins.join("pins.sqlite"), &spare)?;
        if is_interrupted {
            fs::rename(&pins, pins.with_extension("erasing"))?;
            analyst.sync()?;
        } else {
            succeed(analyst, &["unpin", "--all"])?;
        }
        assert!(fs::read(&spare)?.iter().all(|&byte| byte == 0));
        fs::remove_file(&spare)?;
    }
    Ok(())
}

#[test]
fn a_pin_keeps_the_rows_that_its_file_had_under_an_earlier_name() -> Result<()> {
    let station = Station::new()?;
    fs::create_dir(station.logger.join("2027"))?;
    station.watch(&["--watch-gather-for=0s"])?;
    for row in ["1\n", "2\n"] {
        station.log("current.csv", row)?;
        station.gateway().sync()?;
    }
    fs::rename(station.logger.join("current.csv"), station.logger.join("2027/04.csv"))?;
    station.wait_to_read("2027/04.csv", "1\n2\n")?;
    succeed(station.analyst(), &["pin", "gateway-0/2027/"])?;
    assert_eq!(
        with_no_link(&station.mesh, station.analyst(), "gateway-0/2027/04.csv"),
        Some(b"1\n2\n".into())
    );
    Ok(())
}

#[test]
fn a_disk_budget_is_kept_and_spares_what_a_pin_needs() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, segments) = (&mesh["analyst-0"], mesh["analyst-0"].data_dir().join("segments"));
    fs::write(analyst.dir().join("config.toml"), "keep = 'own'\ndisk-budget = '4MB'")?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.start()?;
    succeed(analyst, &["pin", "gateway-0/"])?;
    // Nothing here syncs, since that would fetch the pin's batches again.
    for number in 0..60 {
        analyst.put(&number.to_string(), &noise_bytes(number, 200_000))?;
        analyst.wait_for("the save to be replicated", |status| status.objects.unreplicated == 0)?;
    }
    wait_until("the budget to be kept", || {
        let sizes =
            files_under(&segments).into_iter().filter_map(|segment| Some(segment.metadata().ok()?.len()));
        Ok(sizes.sum::<u64>() < 5_000_000)
    })?;
    assert_eq!(with_no_link(&mesh, analyst, "gateway-0/level"), Some(b"1.42".into()));
    Ok(())
}

#[test]
fn a_disk_budget_takes_no_name_from_under_a_listing() -> Result<()> {
    const NAMES: usize = 20_000;
    let mesh = mesh()?;
    let (analyst, large) = (&mesh["analyst-0"], mesh["analyst-0"].data_dir().join("large"));
    fs::write(analyst.dir().join("config.toml"), "keep = 'own'\ndisk-budget = '8MB'")?;
    mesh["gateway-0"].put_many(&["--wait"], (0..NAMES).map(|number| (number.to_string(), "1")), drop)?;
    analyst.start()?;
    let mut listing = analyst.command(["ls", "--names", "gateway-0/"]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(listing.stdout.take().expect("it is piped")).lines();
    lines.next().expect("there is a name")?;

    // The listing waits for its pipe meanwhile.
    analyst.put_replicated("survey", &noise_bytes(0, 10 * MIB))?;
    wait_until("the budget to be kept", || {
        analyst.put_replicated("note", b"")?;
        Ok(files_under(&large).is_empty())
    })?;
    analyst.output(analyst.command(["ls", "--no-wait", "--stale", "analyst-0/"]))?;
    assert_eq!(1 + lines.count(), NAMES);
    assert!(listing.wait()?.success());
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_pages_count_of_rows_loses_nothing_that_is_pinned_past_a_verify() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, files) = (&mesh["analyst-0"], ["a", "b", "c"]);
    mesh["gateway-0"].put_many(&["--wait"], files.map(|name| (name.to_owned(), name)), drop)?;
    succeed(analyst, &["pin", "gateway-0/"])?;
    let (image, path) = (Image::of(analyst)?, analyst.data_dir().join("pins/pins.sqlite"));
    let kept = fs::read(&path)?;
    for page in
        (0..kept.len()).step_by(16_384).filter(|&page| [10, 13].contains(&kept[page]) && kept[page + 4] == 3)
    {
        image.restore(analyst)?;
        let mut rotten = kept.clone();
        rotten[page + 4] ^= 1;
        fs::write(&path, rotten)?;
        mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
        attempt(analyst, &["verify"])?;
        analyst.sync()?;
        for name in files {
            assert_eq!(
                with_no_link(&mesh, analyst, &format!("gateway-0/{name}")),
                Some(name.into()),
                "page at {page}"
            );
        }
    }
    Ok(())
}

#[test]
fn a_read_by_id_of_what_is_pinned_warns_of_a_retraction_that_the_archives_know_of() -> Result<()> {
    let (mut mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (laptop, link) = (mesh.enrol(Role::Analyst, 1)?.remove(0), network.add_node().unwrap());
    mesh["analyst-0"].sync()?;
    let wrong = mesh["gateway-0"].put_replicated("level", b"9.99")?.id.to_string();
    succeed(&laptop, &["pin", "gateway-0/"])?;
    succeed(&mesh["analyst-0"], &["retract", &wrong])?;
    let digest = mesh["analyst-0"].sync()?.roster.digest;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("the retraction", |status| status.roster.digest == digest)?;
    }
    link.set_link(Link::new(Duration::from_millis(100), None));
    fs::write(laptop.dir().join("config.toml"), format!("proxy = 'socks5://{}'", link.proxy().unwrap()))?;
    let read = attempt(&laptop, &["get", &wrong])?;
    assert!(
        read.stdout == b"9.99" && String::from_utf8_lossy(&read.stderr).contains("retracted"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_laptop_that_has_yet_to_reach_an_archive_does_not_say_that_it_could_not_fetch() -> Result<()> {
    let (mesh, network) = (mesh()?, Network::start(Kind::Stream, 0).unwrap());
    let (analyst, link) = (&mesh["analyst-0"], network.add_node().unwrap());
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.sync()?;
    link.set_link(Link::new(Duration::from_millis(200), None));
    analyst.set_flags(["--keep", "all", "--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    wait_until("the object to be kept", || {
        let status = analyst.status()?;
        assert!(!status.has_alert("pins_behind"));
        Ok(status.objects.held == 1)
    })
}

#[test]
fn a_pin_succeeds_only_once_what_has_rotted_here_is_back() -> Result<()> {
    for (was_pinned, is_running) in [(false, false), (true, false), (true, true)] {
        let mesh = mesh()?;
        let analyst = &mesh["analyst-0"];
        mesh["gateway-0"].put_replicated("level", b"1.42")?;
        let segments = || files_under(&analyst.data_dir().join("segments"));
        succeed(analyst, if was_pinned { &["pin", "gateway-0/"] } else { &["ls"] })?;
        if is_running {
            analyst.start()?;
        }
        segments().iter().try_for_each(|segment| spoil(segment, 0, 64))?;
        succeed(analyst, &["pin", "gateway-0/"])?;
        assert_eq!(with_no_link(&mesh, analyst, "gateway-0/level"), Some(b"1.42".into()), "{was_pinned}");
    }
    Ok(())
}

#[test]
fn a_sync_fetches_again_what_has_rotted_under_a_pin() -> Result<()> {
    for folder in ["segments", "pins"] {
        let mesh = mesh()?;
        let (analyst, photo) = (&mesh["analyst-0"], noise_bytes(0, MIB));
        mesh["gateway-0"].put_replicated("photo", &photo)?;
        succeed(analyst, &["pin", "gateway-0/"])?;
        for file in files_under(&analyst.data_dir().join(folder)) {
            spoil(&file, if folder == "pins" { MIB as u64 / 2 } else { 0 }, 64)?;
        }
        succeed(analyst, &["sync"])?;
        assert!(with_no_link(&mesh, analyst, "gateway-0/photo") == Some(photo), "{folder}");
    }
    Ok(())
}

#[test]
fn a_batch_that_a_rebuild_finds_again_is_listed_and_pinned() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, data) = (&mesh["analyst-0"], mesh["analyst-0"].data_dir());
    for name in ["first", "second"] {
        mesh["gateway-0"].put_replicated(name, name.as_bytes())?;
        succeed(analyst, &["ls"])?;
    }
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    let oldest = files_under(&data.join("segments")).into_iter().min().expect("a segment");
    fs::remove_dir_all(data.join("catalog"))?;
    // The second time puts the bytes right.
    for command in [&["pin", "gateway-0/"][..], &["status"]] {
        spoil(&oldest, 0, 64)?;
        fs::remove_file(data.join("index.db"))?;
        attempt(analyst, command)?;
    }
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    assert_eq!(analyst.ls()?.len(), 2);
    analyst.sync()?;
    assert_eq!(with_no_link(&mesh, analyst, "gateway-0/first"), Some(b"first".into()));
    Ok(())
}

#[test]
fn a_bad_inode_for_the_log_of_the_pins_loses_nothing_that_is_pinned() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.start()?;
    succeed(analyst, &["pin", "gateway-0/"])?;
    analyst.kill();
    let Some(card) = move_to_card(analyst, 128 * MIB, 4096)? else { return Ok(()) };
    card.spoil_inode(&analyst.data_dir().join("pins/pins.sqlite-wal")).expect("the disk is mounted");
    assert_eq!(with_no_link(&mesh, analyst, "gateway-0/level"), Some(b"1.42".into()));
    Ok(())
}
