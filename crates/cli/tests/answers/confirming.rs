//! `sync` and `put --wait` succeed only for what is confirmed, whatever happened since it was sent.

use std::os::unix::fs::FileExt;

use crate::field::*;
use crate::station::Station;

fn archives(mesh: &Fleet, numbers: std::ops::Range<usize>) -> impl Iterator<Item = &Node> {
    numbers.map(|number| &mesh[&*format!("archive-{number}")])
}

fn replicate(gateway: &Node, name: &str) -> Result<()> {
    gateway.put(name, b"new")?;
    wait_until("three receipts", || Ok(gateway.status()?.objects.unreplicated == 0))
}

/// Leaves a gateway running with only the first three of its archives.
fn on_the_small_side_of(count: usize) -> Result<Fleet> {
    let mesh = Fleet::running(BINARY, 1, count, 1)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh.converge()?;
    archives(&mesh, 3..count).for_each(|archive| _ = archive.stop());
    Ok(mesh)
}

#[test]
fn a_write_off_does_not_give_up_a_write_that_only_lacks_its_announcement() -> Result<()> {
    let mesh = on_the_small_side_of(7)?;
    let gateway = &mesh["gateway-0"];
    replicate(gateway, "level")?;
    gateway.sync_without_quorum()?;
    assert_eq!(exit_code(gateway, &["write-off"])?, 0);
    gateway.sync_without_quorum()
}

#[test]
fn a_write_that_vanishes_before_it_is_announced_fails_each_sync_until_it_is_written_off() -> Result<()> {
    let mesh = on_the_small_side_of(9)?;
    let gateway = &mesh["gateway-0"];
    mesh["analyst-0"].stop();
    replicate(gateway, "level")?;
    gateway.stop();
    files_under(&gateway.data_dir().join("segments")).into_iter().try_for_each(std::fs::remove_file)?;
    archives(&mesh, 0..3).try_for_each(Node::wipe)?;
    archives(&mesh, 0..9).try_for_each(Node::start)?;
    wait_until("a sync to tell of the loss", || {
        let sync = attempt(gateway, &["sync", "--timeout", "20s"])?;
        assert!(!sync.status.success());
        Ok(String::from_utf8_lossy(&sync.stderr).contains("blindmesh write-off"))
    })?;
    assert_eq!(exit_code(gateway, &["write-off"])?, 0);
    gateway.sync().map(drop)
}

#[test]
fn a_sync_asks_about_the_announcement_of_what_its_own_order_has_released() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.sync()?;
    assert_eq!(exit_code(analyst, &["set", "gateway-0", "hold-back=*.raw"])?, 0);
    gateway.sync()?;
    gateway.stop();
    gateway.put("sonar.raw", b"new")?;
    assert_eq!(exit_code(gateway, &["sync"])?, UNHEALTHY);
    assert_eq!(exit_code(analyst, &["set", "gateway-0", "hold-back=default"])?, 0);
    // It succeeds only if nothing that has landed is owed.
    assert_eq!(gateway.sync()?.objects.unreplicated, 0);
    assert_eq!(analyst.get("gateway-0/sonar.raw")?, b"new");
    Ok(())
}

#[test]
fn the_only_copy_of_a_file_that_is_held_back_fails_a_sync_and_is_counted_by_a_put_that_waits() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.set_flags(["--hold-back", "*.mp4"]);
    gateway.start()?;
    gateway.put("flood.mp4", b"video")?;
    let file = station.logger.join("done");
    std::fs::write(&file, "1")?;
    let commands: [(&[&str], _, _); 3] = [
        (&["put", "--wait", file.to_str().unwrap()], 0, "1 earlier object"),
        (&["sync"], UNHEALTHY, "blindmesh export"),
        (&["sync", "--allow-held-back"], 0, "blindmesh export"),
    ];
    for (args, code, words) in commands {
        let output = attempt(gateway, args)?;
        let is_said = String::from_utf8_lossy(&output.stderr).contains(words);
        assert!(output.status.code() == Some(code) && is_said, "{output:?}");
    }
    Ok(())
}

#[test]
fn a_laptop_that_hears_too_few_archives_has_not_synced() -> Result<()> {
    let mesh = on_the_small_side_of(8)?;
    assert_eq!(exit_code(&mesh["analyst-0"], &["sync"])?, UNHEALTHY);
    Ok(())
}

#[test]
fn a_wait_for_confirmation_ends_once_its_machine_is_removed() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 3, 1)?;
    let gateway = &mesh["gateway-0"];
    replicate(gateway, "level")?;
    gateway.stop();
    assert_eq!(
        exit_code(&mesh["analyst-0"], &["remove", "gateway-0", "--not-stolen", "--unclosed", "--yes"])?,
        0
    );
    let outcome = blindmesh_node::runtime(blindmesh_node::Role::Gateway)?.block_on(async {
        let folder = blindmesh_node::Folder::new(gateway.dir());
        let node = blindmesh_node::Node::open(&folder, Default::default()).await.unwrap();
        node.start(Default::default()).await.unwrap();
        let outcome = tokio::time::timeout(blindmesh_lab::harness::PATIENCE, node.confirm()).await;
        node.shutdown().await;
        outcome
    });
    assert!(matches!(outcome, Ok(Err(blindmesh_node::Error::Removed))), "{outcome:?}");
    Ok(())
}

#[test]
fn a_cure_that_gives_up_a_card_first_has_a_sync_succeed_and_names_export() {
    for cure in [blindmesh_node::Fault::SavedLost, blindmesh_node::Fault::Cloned].map(|fault| fault.cure()) {
        assert!(cure.contains("has succeeded") && cure.contains("blindmesh export"), "{cure}");
    }
}

#[test]
fn the_scrub_finds_rot_in_a_file_that_is_held_back_while_the_logger_still_has_it() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    std::fs::write(station.logger.join("weir.jpg"), noise_bytes(0, 400_000))?;
    station.watch(&["--hold-back=*.jpg", "--scrub-interval=1s"])?;
    gateway.sync_all_but_held_back()?;
    let bodies = || {
        let files = files_under(&gateway.data_dir().join("outbox")).into_iter();
        Vec::from_iter(files.filter(|path| path.to_string_lossy().contains("/large-")))
    };
    let rotten = bodies().remove(0);
    std::fs::File::options().write(true).open(&rotten)?.write_all_at(b"rotten", 200_000)?;
    wait_until("it to be saved again", || Ok(bodies().iter().any(|body| *body != rotten)))
}

#[test]
fn a_moment_with_too_few_file_descriptors_does_not_stop_later_saves() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    for spare in 1..=4 {
        gateway.start()?;
        gateway.sync()?;
        let pid = gateway.pid().expect("it runs");
        let is_free = |fd: &usize| std::fs::symlink_metadata(format!("/proc/{pid}/fd/{fd}")).is_err();
        let set_limit = |most: usize| {
            let args = [format!("--pid={pid}"), format!("--nofile={most}:")];
            assert!(std::process::Command::new("prlimit").args(args).status().unwrap().success());
        };
        set_limit((0..).filter(is_free).nth(spare).expect("there is no last"));
        gateway.put("level", b"1").ok();
        set_limit(1024);
        gateway.put_replicated("level", b"2")?;
        gateway.stop();
    }
    Ok(())
}

#[test]
fn a_tar_stream_that_has_one_name_twice_fails() -> Result<()> {
    let station = Station::new()?;
    let path = station.mesh.root().join("both.tar");
    let mut tar = tar::Builder::new(std::fs::File::create(&path)?);
    for text in ["north", "south"] {
        let mut header = tar::Header::new_gnu();
        header.set_size(5);
        tar.append_data(&mut header, "level.csv", text.as_bytes())?;
    }
    tar.finish()?;
    let put = attempt(station.gateway(), &["put", "--tar", path.to_str().unwrap()])?;
    assert!(
        put.status.code() == Some(1) && String::from_utf8_lossy(&put.stderr).contains("would hide"),
        "{put:?}"
    );
    Ok(())
}
