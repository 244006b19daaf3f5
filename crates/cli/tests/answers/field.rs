//! A small mesh, and the things that the field does to its machines.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Output;

pub use blindmesh_lab::harness::{Fleet, Node, Result, Role, files_under, noise_bytes, wait_until};
use blindmesh_lab::harness::{Status, copy_folder};
use blindmesh_links::{Disk, skip_test};

pub const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");
pub const MIB: usize = 1 << 20;
/// Flags with which a node reaches nobody.
pub const OFFLINE: [&str; 2] = ["--proxy", "socks5://127.0.0.1:1"];
/// The exit code of a command that found something wrong, or could not give a whole answer.
pub const UNHEALTHY: i32 = 3;

/// Three archives, which run, and `analyst-0` and `gateway-0`, which do not.
pub fn mesh() -> Result<Fleet> {
    let mut fleet = Fleet::found(BINARY)?;
    let archives = fleet.enrol(Role::Archive, 3)?;
    fleet.enrol(Role::Gateway, 1)?;
    archives.iter().try_for_each(|archive| archive.start())?;
    fleet["analyst-0"].sync()?;
    Ok(fleet)
}

/// Runs a command, without `--json`, whether or not it succeeds.
pub fn attempt(node: &Node, args: &[&str]) -> Result<Output> {
    Ok(node.plain_command(args).output()?)
}

/// Runs a read that a real doubt must stop, and then gives what the same read does with `--stale`.
pub fn doubted(node: &Node, args: &[&str]) -> Result<Output> {
    let refused = attempt(node, args)?;
    let has_no_bytes = args[0] != "get" || args.contains(&"-r") || refused.stdout.is_empty();
    assert!(refused.status.code() == Some(UNHEALTHY) && has_no_bytes, "{args:?}: {refused:?}");
    attempt(node, &[args, &["--stale"]].concat())
}

/// Runs a read, and again with `--stale` if a doubt stops it. So it is for tests of the bytes and the words.
pub fn insisting(node: &Node, args: &[&str]) -> Result<Output> {
    let first = attempt(node, args)?;
    if first.status.code() == Some(UNHEALTHY) {
        attempt(node, &[args, &["--stale"]].concat())
    } else {
        let said = String::from_utf8_lossy(&first.stderr);
        let is_doubted = ["conflicting", "suspect", "has not all arrived"].iter().any(|it| said.contains(it));
        assert!(!(first.status.success() && is_doubted), "a real doubt only warned: {said}");
        Ok(first)
    }
}

pub fn exit_code(node: &Node, args: &[&str]) -> Result<i32> {
    Ok(attempt(node, args)?.status.code().expect("no signal ends it"))
}

/// Waits until a node has an alert, and returns its message.
pub fn wait_for_alert(node: &Node, code: &str) -> Result<String> {
    let Status { alerts, .. } = node.wait_for(code, |status| status.has_alert(code))?;
    Ok(alerts.into_iter().filter(|alert| alert.code == code).map(|alert| alert.message).collect())
}

pub fn wait_for_no_alert(node: &Node, code: &str) -> Result<()> {
    node.wait_for(&format!("the end of {code}"), |status| !status.has_alert(code)).map(drop)
}

/// Gives a node's later processes a wrong wall clock, in libfaketime's terms: `@1970-01-01 00:10:00`
/// runs on from there, and `+3y` is an offset. Files' times stay true.
pub fn set_clock(node: &Node, time: &str) {
    node.set_env("LD_PRELOAD", &faketime_library().to_string_lossy());
    node.set_env("FAKETIME", time);
    node.set_env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    node.set_env("NO_FAKE_STAT", "1");
}

/// Gives a node's later processes the clock that this file has, from moment to moment.
pub fn set_clock_by_file(node: &Node, file: &Path, time: &str) -> Result<()> {
    set_clock(node, "");
    node.unset_env("FAKETIME");
    node.set_env("FAKETIME_TIMESTAMP_FILE", file.to_str().unwrap());
    node.set_env("FAKETIME_NO_CACHE", "1");
    move_clock(file, time)
}

/// No process sees that file half written.
pub fn move_clock(file: &Path, time: &str) -> Result<()> {
    let next = file.with_extension("next");
    fs::write(&next, time)?;
    Ok(fs::rename(next, file)?)
}

/// Undoes [`set_clock`].
pub fn mend_clock(node: &Node) {
    node.unset_env("LD_PRELOAD");
}

fn faketime_library() -> PathBuf {
    let folders = fs::read_dir("/usr/lib").into_iter().flatten().flatten().map(|entry| entry.path());
    let mut candidates = folders.map(|folder| folder.join("faketime/libfaketimeMT.so.1"));
    candidates.find(|path| path.exists()).expect("libfaketime is missing: run scripts/install-test-tools.sh")
}

/// A copy of a machine's whole folder, as on a spare card.
pub struct Image(tempfile::TempDir);

impl Image {
    pub fn of(node: &Node) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        copy_folder(node.dir(), folder.path())?;
        Ok(Self(folder))
    }

    /// Kills a machine, and replaces its folder. On another machine than the original, that makes a clone.
    pub fn restore(&self, node: &Node) -> Result<()> {
        node.kill();
        if node.dir().exists() {
            fs::remove_dir_all(node.dir())?;
        }
        Ok(copy_folder(self.0.path(), node.dir())?)
    }
}

/// Inverts `len` bytes of a file.
pub fn spoil(path: &Path, offset: u64, len: usize) -> Result<()> {
    blindmesh_lab::harness::lose_parity(path);
    let file = File::options().read(true).write(true).open(path)?;
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset)?;
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
    Ok(file.write_all_at(&bytes, offset)?)
}

/// The log to which a producer is appending what it saves.
pub fn outbox_log(producer: &Node) -> PathBuf {
    let is_log = |path: &PathBuf| path.file_name().is_some_and(|name| name.as_encoded_bytes()[0] == b'0');
    files_under(&producer.data_dir().join("outbox")).into_iter().filter(is_log).max().expect("it has a log")
}

/// Mounts a disk that can fill up or lose power. `None` means that the test is skipped.
pub fn own_disk(path: &Path, size_bytes: usize) -> Option<Disk> {
    Disk::create(path, size_bytes as u64).map_err(skip_test).ok()
}

/// Moves a stopped node's folder to a disk of its own. `None` means that the test is skipped.
pub fn move_to_card(node: &Node, size_bytes: usize, block_bytes: u32) -> Result<Option<Disk>> {
    let aside = node.dir().with_added_extension("aside");
    fs::remove_file(node.dir().join("run/socket")).ok();
    fs::rename(node.dir(), &aside)?;
    let card = Disk::create_with_blocks(node.dir(), size_bytes as u64, block_bytes).map_err(skip_test).ok();
    copy_folder(&aside, node.dir())?;
    fs::remove_dir_all(aside)?;
    Ok(card)
}

/// Writes a file until its disk is full.
pub fn fill(path: &Path) -> Result<()> {
    let mut file = File::create(path)?;
    for piece in [MIB, 4096] {
        while file.write_all(&vec![1; piece]).and_then(|()| file.sync_all()).is_ok() {}
    }
    Ok(())
}

/// The same, and then takes the block or two that a long file cannot.
pub fn fill_to_the_last_block(path: &Path) -> Result<()> {
    fill(path)?;
    let write = |number: u32| {
        let mut file = File::create(path.with_added_extension(number.to_string()))?;
        file.write_all(&[1]).and_then(|()| file.sync_all())
    };
    (0..).try_for_each(write).ok();
    Ok(())
}

/// Has a node's later processes call these C functions in place of the system's.
pub fn preload(node: &Node, code: &str) -> Result<()> {
    let [source, library] = ["c", "so"].map(|ending| node.dir().with_extension(ending));
    fs::write(&source, code)?;
    let mut cc = std::process::Command::new("cc");
    assert!(cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?.success());
    node.set_env("LD_PRELOAD", &library.to_string_lossy());
    Ok(())
}
