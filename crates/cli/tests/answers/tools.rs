//! What the operator's tools mean by exit 0: all of it.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::field::*;
use crate::whole::rescue;

/// Inverts a byte that lies this many percent into a file.
fn rot(path: &Path, percent: u64) -> Result<()> {
    spoil(path, fs::metadata(path)?.len() * percent / 100, 1)
}

#[test]
fn a_rescue_writes_what_is_on_the_disk_though_the_name_of_its_bucket_has_rotted() -> Result<()> {
    let mesh = mesh()?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh["archive-0"].stop();
    let settings = mesh["archive-0"].data_dir().join("cold");
    fs::create_dir(&settings)?;
    fs::write(settings.join("location"), "r3://river/archives\n")?;
    let (code, files, said) = rescue(&mesh, &[])?;
    assert_eq!((code, Vec::from_iter(files.into_values())), (UNHEALTHY, vec!["1.42".to_owned()]), "{said}");
    assert!(said.contains("data/cold/location"), "{said}");
    Ok(())
}

#[test]
fn a_rescue_does_not_succeed_with_part_of_a_roster() -> Result<()> {
    let mesh = mesh()?;
    let archive = &mesh["archive-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    archive.stop();
    let (stored, copy) = (archive.data_dir().join("files/roster"), archive.dir().join("identity/roster"));
    let whole = fs::read(&copy)?;
    // The last record admitted the gateway.
    fs::write(&copy, &whole[..whole.len() - 1])?;
    assert_eq!(rescue(&mesh, &[])?.0, 0);
    rot(&stored, 25).and_then(|()| rot(&stored, 75))?;
    assert_eq!(rescue(&mesh, &[])?.0, UNHEALTHY);
    fs::remove_file(stored)?;
    let (code, files, said) = rescue(&mesh, &["--suspect"])?;
    assert!(code == UNHEALTHY && files["level"] == "1.42", "{code}: {said}");
    Ok(())
}

#[test]
fn a_rescue_does_not_take_what_a_running_archive_stores_meanwhile_for_damage() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.start()?;
    gateway.put_replicated("level", b"1.42")?;
    std::thread::scope(|scope| {
        let rescues = scope.spawn(|| (0..30).map(|_| rescue(&mesh, &[])).collect::<Result<Vec<_>>>());
        while !rescues.is_finished() {
            gateway.put_replicated("level", b"1.43")?;
        }
        for (_, _, said) in rescues.join().expect("it does not panic")? {
            assert!(!said.contains("damaged"), "{said}");
        }
        Ok(())
    })
}

#[test]
fn a_key_that_has_rotted_is_mended_from_its_spare() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    analyst.stop();
    for key in ["opening.key", "machine.key"].map(|name| analyst.dir().join("identity").join(name)) {
        let good = fs::read(&key)?;
        rot(&key, 25)?;
        assert_eq!(attempt(analyst, &["get", "gateway-0/level"])?.stdout, b"1.42");
        assert!(fs::read(key.with_added_extension("spare"))? == good && fs::read(key)? == good);
    }
    Ok(())
}

/// Each folder of `data/` is either checked, or has a reason here for why it need not be.
#[test]
fn verify_finds_rot_in_every_kind_of_file_that_an_archive_or_a_gateway_keeps() -> Result<()> {
    // A memo is checked whenever it is used, and one that has rotted costs only radio.
    const UNCHECKED: [&str; 1] = ["memos"];
    let mesh = mesh()?;
    let (gateway, archive, file) = (&mesh["gateway-0"], &mesh["archive-0"], mesh.root().join("logger.cr1"));
    gateway.put_replicated("photo", &noise_bytes(0, MIB))?;
    gateway.sync()?;
    fs::write(&file, noise_bytes(1, 10_000))?;
    assert_eq!(exit_code(&mesh["analyst-0"], &["send", "gateway-0", file.to_str().unwrap()])?, 0);
    archive.sync()?;
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    gateway.put("unsent", &noise_bytes(2, MIB))?;
    for node in [archive, gateway] {
        let mut kinds = Vec::from_iter(fs::read_dir(node.data_dir())?.map(|entry| entry.unwrap().path()));
        kinds.retain(|kind| kind.is_dir() && !UNCHECKED.iter().any(|name| kind.ends_with(name)));
        // Damage to these may last, and so hide that none is found later.
        kinds.sort_by_key(|kind| {
            (
                ["attachments", "outbox", "large", "keys", "segments"]
                    .iter()
                    .position(|it| kind.ends_with(it)),
                kind.clone(),
            )
        });
        for kind in kinds {
            let mut files = files_under(&kind);
            files
                .retain(|file| file.extension().is_none() && fs::metadata(file).is_ok_and(|it| it.len() > 0));
            // The node may write a file afresh before it is checked.
            wait_until(&format!("rot in {} to be found", kind.display()), || {
                let largest = files_under(&kind).into_iter().filter(|it| it.extension().is_none());
                let largest = largest.max_by_key(|file| fs::metadata(file).map_or(0, |it| it.len()));
                Ok(files.is_empty()
                    || largest.is_some_and(|it| rot(&it, 50).is_ok())
                        && exit_code(node, &["verify"])? == UNHEALTHY)
            })?;
        }
    }
    Ok(())
}

/// Every archive has heard that the gateway lost the newest version of a name.
fn after_a_loss() -> Result<Fleet> {
    let mesh = mesh()?;
    mesh["gateway-0"].put_replicated("rating.txt", b"older")?;
    crate::reported::lose(&mesh["gateway-0"], "rating.txt")?;
    assert_eq!(exit_code(&mesh["gateway-0"], &["sync"])?, 1);
    mesh.of(Role::Archive).try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    Ok(mesh)
}

#[test]
fn a_rescue_does_not_succeed_if_the_account_of_a_loss_has_rotted_or_is_cut_off() -> Result<()> {
    let mesh = after_a_loss()?;
    mesh["archive-0"].stop();
    let segment = files_under(&mesh["archive-0"].data_dir().join("segments")).into_iter().max().unwrap();
    let whole = fs::read(&segment)?;
    // The account is its last batch, and has some 170 bytes.
    let mut rotten = whole.clone();
    rotten[whole.len() - 100] ^= 1;
    for damaged in [&rotten[..], &whole[..whole.len() - 100]] {
        fs::write(&segment, damaged)?;
        let (code, _, said) = rescue(&mesh, &[])?;
        assert!(
            code == UNHEALTHY && said.contains("is damaged") && !said.contains("is lost"),
            "{code}: {said}"
        );
    }
    Ok(())
}

#[test]
fn an_empty_archives_sync_ends_only_once_it_has_saved_the_accounts_of_losses() -> Result<()> {
    let mesh = after_a_loss()?;
    let archive = &mesh["archive-0"];
    archive.wipe()?;
    archive.start()?;
    archive.sync()?;
    archive.kill();
    let (code, _, said) = rescue(&mesh, &[])?;
    assert!(code == UNHEALTHY && said.contains("is lost"), "{code}: {said}");
    Ok(())
}

#[test]
fn verify_finds_rot_in_the_small_files_and_mends_what_it_can() -> Result<()> {
    let mesh = mesh()?;
    let laptop = &mesh["analyst-0"];
    laptop.start()?;
    laptop.sync()?;
    let mut missed = Vec::new();
    for file in ["data/files/roster", "identity/roster", "identity/envelopes"] {
        for percent in [25, 75] {
            let (path, intact) = (laptop.dir().join(file), fs::read(laptop.dir().join(file))?);
            rot(&path, percent)?;
            let codes = [exit_code(laptop, &["verify"])?, exit_code(laptop, &["verify"])?];
            if codes != [UNHEALTHY, 0] || fs::metadata(&path)?.len() != intact.len() as u64 {
                missed.push((file, percent, codes));
            }
        }
    }
    assert_eq!(missed, []);
    rot(&laptop.dir().join("identity/machine.key"), 50)?;
    assert_eq!(exit_code(laptop, &["verify"])?, UNHEALTHY);
    Ok(())
}

/// Pauses a node, with a `put` that has sent it all of its object.
fn put_to_a_paused_node(gateway: &Node) -> Result<Child> {
    gateway.start()?;
    let mut command = gateway.command(["put", "--wait", "--name", "level", "-"]);
    let mut put = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut input = put.stdin.take().expect("it is piped");
    // Beside its first thread, it has one that sends until the input ends, and one that takes the answers.
    let has_threads = |count| Ok(fs::read_dir(format!("/proc/{}/task", put.id()))?.count() == count);
    wait_until("the command to begin", || has_threads(3))?;
    gateway.pause();
    input.write_all(b"1.42")?;
    drop(input);
    wait_until("the object to be sent", || has_threads(2))?;
    Ok(put)
}

/// Holds a `put --wait` still from when it has sent its object until its node has saved that, suffered, and started again.
fn paused_put(gateway: &Node, mishap: impl FnOnce() -> Result<()>) -> Result<std::process::Output> {
    let put = put_to_a_paused_node(gateway)?;
    let pid = Pid::from_child(&put);
    kill_process(pid, Signal::STOP).expect("it is ours");
    gateway.resume();
    wait_until("the save", || Ok(!gateway.ls()?.is_empty()))?;
    gateway.stop();
    mishap()?;
    gateway.start()?;
    kill_process(pid, Signal::CONT).expect("it is ours");
    Ok(put.wait_with_output()?)
}

#[test]
fn a_paused_put_prints_its_line_after_a_mere_restart() -> Result<()> {
    let put = paused_put(&mesh()?["gateway-0"], || Ok(()))?;
    assert!(put.status.success() && !put.stdout.is_empty(), "{put:?}");
    Ok(())
}

#[test]
fn and_also_once_its_object_has_been_dropped_to_make_room() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.set_flags(["--disk-budget", "50kB"]);
    let put = paused_put(gateway, || {
        gateway.start()?;
        let id = gateway.ls()?[0].id;
        wait_until("it to be dropped", || {
            gateway.put_replicated("photo", &noise_bytes(0, 70_000))?;
            Ok(gateway.ls()?.iter().all(|it| it.id != id))
        })?;
        gateway.stop();
        Ok(())
    })?;
    assert!(put.status.success() && !put.stdout.is_empty(), "{put:?}");
    Ok(())
}

#[test]
fn a_paused_put_prints_no_line_for_what_went_with_its_disk() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.set_flags(OFFLINE);
    let put = paused_put(gateway, || {
        gateway.set_flags([""; 0]);
        gateway.wipe()
    })?;
    assert!(!put.status.success() && put.stdout.is_empty(), "{put:?}");
    Ok(())
}

#[test]
fn a_killed_put_saves_nothing_later_since_that_could_overtake_the_next() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    let mut killed = put_to_a_paused_node(gateway)?;
    killed.kill()?;
    killed.wait()?;
    gateway.resume();
    let confirmed = gateway.put_replicated("level", b"1.43")?.id;
    gateway.stop();
    assert_eq!(Vec::from_iter(gateway.ls()?.iter().map(|it| it.id)), [confirmed]);
    Ok(())
}

#[test]
fn a_put_whose_output_is_closed_says_that_not_all_may_be_saved() -> Result<()> {
    let mesh = mesh()?;
    let (reader, writer) = std::io::pipe()?;
    drop(reader);
    let mut command = mesh["gateway-0"].plain_command(["put", "--name", "level", "-"]);
    let put = command.stdin(Stdio::null()).stdout(writer).stderr(Stdio::piped()).output()?;
    assert!(!put.status.success(), "{put:?}");
    assert!(String::from_utf8_lossy(&put.stderr).contains("not all may be saved"), "{put:?}");
    Ok(())
}

#[test]
fn a_check_of_another_users_node_that_is_stopped_exits_3() -> Result<()> {
    let mesh = mesh()?;
    let archive = &mesh["archive-0"];
    archive.stop();
    // Only root can give a folder away.
    if std::os::unix::fs::chown(archive.dir().join("identity"), Some(54_321), None).is_err() {
        return Ok(());
    }
    let check = archive.plain_command(["status", "--check"]).output()?;
    assert_eq!(check.status.code(), Some(UNHEALTHY), "{check:?}");
    assert!(String::from_utf8_lossy(&check.stderr).contains("not running"), "{check:?}");
    assert_eq!(exit_code(archive, &["status"])?, 1);
    Ok(())
}

#[test]
fn a_put_that_waits_fails_until_an_earlier_loss_is_written_off() -> Result<()> {
    let mesh = after_a_loss()?;
    let (gateway, file) = (&mesh["gateway-0"], mesh.root().join("level"));
    fs::write(&file, "1")?;
    let put = || exit_code(gateway, &["put", "--wait", file.to_str().unwrap()]);
    assert_eq!([put()?, exit_code(gateway, &["write-off"])?, put()?], [1, 0, 0]);
    Ok(())
}

#[test]
fn a_small_file_that_has_rotted_in_both_copies_is_counted_once() -> Result<()> {
    let mesh = mesh()?;
    let archive = &mesh["archive-0"];
    archive.stop();
    fs::write(archive.data_dir().join("files/dark-since"), [0; 10])?;
    assert_eq!([exit_code(archive, &["verify"])?, exit_code(archive, &["verify"])?], [UNHEALTHY, 0]);
    Ok(())
}
