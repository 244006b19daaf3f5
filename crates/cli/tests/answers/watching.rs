//! The watched folder saves every byte of every file, or says that it cannot.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use blindmesh_lab::harness::{Launcher, copy_folder, files_under};
use blindmesh_links::skip_test;

use crate::field::*;
use crate::station::*;

#[test]
fn names_that_are_not_utf8_or_have_controls_are_saved_each_under_its_own() -> Result<()> {
    let station = Station::new()?;
    fs::create_dir(station.logger.join(OsStr::from_bytes(b"Temp\xe9rature")))?;
    let files: [(&[u8], _); 3] = [
        (b"Temp\xe9rature/level.csv", "Temp\u{fffd}E9rature/level.csv"),
        (b"rain.csv\r", "rain.csv\u{fffd}0D"),
        ("rain.csv\u{fffd}0D".as_bytes(), "rain.csv\u{fffd}EF\u{fffd}BF\u{fffd}BD0D"),
    ];
    for (path, name) in files {
        fs::write(station.logger.join(OsStr::from_bytes(path)), format!("{name}\n"))?;
    }
    station.watch(&[])?;
    files.iter().try_for_each(|(_, name)| station.wait_to_read(name, &format!("{name}\n")).map(drop))?;
    assert_eq!(exit_code(station.gateway(), &["status", "--check"])?, 0);
    Ok(())
}

#[test]
fn a_name_that_cannot_be_saved_and_a_folder_that_is_gone_are_alerts_that_reach_the_analyst() -> Result<()> {
    let station = Station::new()?;
    let deep = station.logger.join(vec!["telltale".repeat(30); 5].join("/"));
    fs::create_dir_all(&deep)?;
    station.watch(&[])?;
    station.analyst().start()?;
    assert!(wait_for_alert(station.gateway(), "watch_unsaved")?.contains("telltale"));
    assert!(!wait_for_alert(station.analyst(), "gateway_watch_unsaved")?.contains("telltale"));

    let elsewhere = station.mesh.root().join("elsewhere");
    fs::rename(&station.logger, &elsewhere)?;
    wait_for_alert(station.analyst(), "gateway_watch_gone")?;
    assert_eq!(exit_code(station.gateway(), &["status", "--check"])?, UNHEALTHY);
    fs::create_dir(&station.logger)?;
    station.gateway().wait_for("all to be well", |status| status.alerts.is_empty()).map(drop)
}

#[test]
fn a_gateway_whose_folder_is_missing_at_its_start_sends_its_backlog_and_says_so() -> Result<()> {
    let station = Station::new()?;
    station.gateway().put("backlog", b"1")?;
    fs::remove_dir(&station.logger)?;
    station.watch(&[])?;
    station.analyst().start()?;
    station.wait_to_read("backlog", "1")?;
    wait_for_alert(station.analyst(), "gateway_watch_gone")?;

    std::os::unix::fs::symlink(station.gateway().dir(), &station.logger)?;
    wait_until("it to refuse its own keys", || {
        Ok(wait_for_alert(station.gateway(), "watch_gone")?.contains("overlaps"))
    })?;
    fs::remove_file(&station.logger)?;
    fs::create_dir(&station.logger)?;
    station.log("level.csv", "1\n")?;
    wait_for_no_alert(station.gateway(), "watch_gone")
}

#[test]
fn a_gateway_that_cannot_write_its_cursors_at_its_start_runs_and_says_so_until_it_can() -> Result<()> {
    let station = Station::new()?;
    let obstacle = station.gateway().data_dir().join("watch/cursors");
    fs::create_dir_all(&obstacle)?;
    station.watch(&[])?;
    wait_for_alert(station.gateway(), "watch_unsaved")?;
    fs::remove_dir(obstacle)?;
    station.log("level.csv", "1\n")?;
    wait_for_no_alert(station.gateway(), "watch_unsaved")
}

#[test]
fn a_restart_does_not_end_the_alert_for_a_card_that_has_dropped_out() -> Result<()> {
    let station = Station::new()?;
    let Some(card) = CoarseCard::mount(&station.mesh.root().join("card"), &station.logger) else {
        return Ok(());
    };
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    station.gateway().kill();
    drop(card);
    station.watch(&[])?;
    let alert = wait_for_alert(station.gateway(), "watch_gone")?;

    let record = station.gateway().data_dir().join("watch/mounted");
    assert!(alert.contains(&*record.to_string_lossy()), "{alert}");
    fs::remove_file(record)?;
    wait_for_no_alert(station.gateway(), "watch_gone")
}

#[test]
fn a_card_inside_the_folder_that_drops_out_is_an_alert_and_the_rest_is_still_saved() -> Result<()> {
    let station = Station::new()?;
    let (image, inside) = (station.mesh.root().join("card"), station.logger.join("second"));
    fs::create_dir(&inside)?;
    let Some(card) = CoarseCard::mount(&image, &inside) else { return Ok(()) };
    station.watch(&[])?;
    station.log("second/level.csv", "1\n")?;
    drop(card);
    assert!(wait_for_alert(station.gateway(), "watch_gone")?.contains("no longer mounted"));
    station.watch(&[])?;
    station.log("rain.csv", "1\n")?;
    wait_for_alert(station.gateway(), "watch_gone")?;

    let _card = CoarseCard::mount(&image.with_extension("new"), &inside);
    wait_for_no_alert(station.gateway(), "watch_gone")
}

#[test]
fn a_folder_that_hangs_is_an_alert_and_keeps_no_backlog_from_being_sent() -> Result<()> {
    let station = Station::new()?;
    station.gateway().put("backlog", b"1")?;
    let folder = station.logger.join("on-the-share");
    fs::create_dir(&folder)?;
    let Some(share) = HungShare::mount(&station.logger) else { return Ok(()) };
    watch(station.gateway(), &folder, &[])?;
    station.wait_to_read("backlog", "1")?;
    assert!(wait_for_alert(station.gateway(), "watch_gone")?.contains("does not answer"));
    drop(share);
    wait_for_no_alert(station.gateway(), "watch_gone")
}

#[test]
fn a_card_inside_the_folder_that_hangs_is_an_alert_and_the_rest_is_still_saved() -> Result<()> {
    let station = Station::new()?;
    let inside = station.logger.join("second card");
    fs::create_dir(&inside)?;
    station.watch(&[])?;
    station.log("second card/rain.csv", "1\n")?;
    station.gateway().stop();
    let Some(card) = HungShare::mount(&inside) else { return Ok(()) };
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    assert!(wait_for_alert(station.gateway(), "watch_gone")?.contains("second card: it does not answer"));

    drop(card);
    station.log("second card/rain.csv", "2\n")?;
    assert_eq!(station.wait_to_read("second card/rain.csv", "1\n2\n")?, Read::plainly("1\n2\n"));
    Ok(())
}

#[test]
fn a_card_that_is_swapped_between_two_looks_is_not_taken_for_the_loggers_doing() -> Result<()> {
    let station = Station::new()?;
    let Some(card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.wait_to_read("level.csv", "1\n2\n")?;
    // A blank card takes its place in one step, so that no look finds none.
    let blank = station.mesh.root().join("blank");
    let Some(other) = own_disk(&blank, 16 * MIB) else { return Ok(()) };
    assert!(Command::new("mount").arg("--bind").args([&blank, &station.logger]).status()?.success());
    let read = station.log("level.csv", "3\n").and_then(|()| station.wait_to_read("level.csv", "3\n"));
    station.gateway().kill();
    Command::new("umount").arg(&station.logger).status()?;
    drop((other, card));
    assert_eq!(read?.rivals, ["1\n2\n"]);
    Ok(())
}

/// Holds up a look as it reads a file for which `CUES` has a cue. That is renamed, and the look goes on once it has gone.
const HELD_LOOK: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void hold(const char *path) {
    char cue[4096], held[4096];
    const char *name = strrchr(path, '/');
    if (!name || (strcmp(name, "/mounted") && strcmp(name, "/mounted-below") && strcmp(name, "/a.csv"))) return;
    snprintf(cue, sizeof cue, "CUES%s.cue", name);
    snprintf(held, sizeof held, "CUES%s.held", name);
    if (!rename(cue, held)) while (!access(held, F_OK)) usleep(1000);
}
int open64(const char *path, int flags, int mode) {
    hold(path);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
ssize_t pread64(int fd, void *bytes, size_t len, off64_t at) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) hold(path);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, bytes, len, at);
}
"#;

/// Mounts a card on `folder` as a look reads the file `moment`. Just before that, each of `grown` gains the start of a row.
fn swap_in_mid_look(folder: &str, moment: &str, grown: &[&str]) -> Result<()> {
    let station = Station::new()?;
    let (cues, blank) = (station.mesh.root(), station.mesh.root().join("blank"));
    let Some(card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    let Some(other) = own_disk(&blank, 16 * MIB) else { return Ok(()) };
    let (place, level) = (station.logger.join(folder), &format!("{folder}level.csv"));
    fs::create_dir_all(&place)?;
    preload(station.gateway(), &HELD_LOOK.replace("CUES", &cues.to_string_lossy()))?;
    station.watch(&[])?;
    station.log("a.csv", "0\n")?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log(level, row))?;
    station.wait_to_read(level, "1\n2\n")?;
    let cue = |name: &str| fs::write(cues.join(format!("{name}.cue")), "");
    let held = |name: &str| cues.join(format!("{name}.held"));
    // A look reads this before it lists the folder.
    cue("mounted")?;
    wait_until("a look to begin", || Ok(held("mounted").exists()))?;
    for name in grown {
        File::options().append(true).open(station.logger.join(name))?.write_all(b"9")?;
    }
    cue(moment)?;
    fs::remove_file(held("mounted"))?;
    wait_until("the look to go on", || Ok(held(moment).exists()))?;
    fs::write(blank.join("level.csv"), "3\n")?;
    assert!(Command::new("mount").arg("--bind").args([&blank, &place]).status()?.success());
    fs::remove_file(held(moment))?;
    let read = station.wait_to_read(level, "3\n");
    station.gateway().kill();
    Command::new("umount").arg(&place).status()?;
    drop((other, card));
    assert_eq!(read?.rivals, ["1\n2\n"]);
    Ok(())
}

#[test]
fn a_card_that_is_swapped_just_after_a_listing_is_noticed() -> Result<()> {
    swap_in_mid_look("", "mounted-below", &[])
}

#[test]
fn a_card_that_is_swapped_as_a_look_opens_its_files_is_noticed() -> Result<()> {
    swap_in_mid_look("", "a.csv", &["a.csv", "level.csv"])
}

#[test]
fn a_first_card_that_is_mounted_over_a_plain_folder_in_mid_look_is_noticed() -> Result<()> {
    swap_in_mid_look("card/", "mounted-below", &["card/level.csv"])
}

/// Refuses the call for a mount's unique number, which Linux has had since 6.8.
const OLD_KERNEL: &str = "
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#define MNT_ID_UNIQUE 0x4000
__attribute__((constructor)) static void refuse_unique_numbers(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_statx, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MNT_ID_UNIQUE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}
";

#[test]
fn a_card_that_is_mounted_again_is_noticed_though_the_kernel_gives_it_the_same_numbers() -> Result<()> {
    let station = Station::new()?;
    let Some(_card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    preload(station.gateway(), OLD_KERNEL)?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.wait_to_read("level.csv", "1\n2\n")?;
    // An empty folder of the same disk stands for a blank card that gives no id of its own.
    let blank = station.logger.join(".blank");
    fs::create_dir(&blank)?;
    assert!(Command::new("mount").arg("--bind").args([&blank, &station.logger]).status()?.success());
    let read = station.log("level.csv", "3\n").and_then(|()| station.wait_to_read("level.csv", "3\n"));
    station.gateway().kill();
    Command::new("umount").arg(&station.logger).status()?;
    assert_eq!(read?.rivals, ["1\n2\n"]);
    Ok(())
}

#[test]
fn a_file_that_a_look_could_not_list_goes_on_as_itself() -> Result<()> {
    let station = Station::new()?;
    let (gateway, folder) = (station.gateway(), station.logger.join("2027"));
    fs::create_dir(&folder)?;
    station.watch(&["--watch-delete"])?;
    station.log("2027/level.csv", "1\n")?;
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=openat:error=EIO", "-P"]).arg(&folder);
    strace.arg("-P").arg(folder.join("")).args(["-p", &gateway.pid().expect("it runs").to_string()]);
    let mut strace = strace.spawn()?;
    let is_told = || gateway.status().map(|it| it.alerts.iter().any(|alert| alert.code == "watch_unsaved"));
    let told = wait_until("the failed look", || Ok(strace.try_wait()?.is_some() || is_told()?));
    let has_traced = strace.try_wait()?.is_none();
    strace.kill().and_then(|()| strace.wait())?;
    if told.map(|()| !has_traced)? {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    station.log("2027/level.csv", "2\n")?;
    station.wait_to_read("2027/level.csv", "1\n2\n")?;
    let versions = attempt(station.analyst(), &["--json", "ls", "--versions", "gateway-0/2027/level.csv"])?;
    assert_eq!(String::from_utf8_lossy(&versions.stdout).lines().count(), 1);
    Ok(())
}

#[test]
fn a_file_that_was_away_while_its_name_was_put_is_the_latest_once_it_is_back() -> Result<()> {
    let station = Station::new()?;
    let (path, aside) = (station.logger.join("level.csv"), station.mesh.root().join("aside"));
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    station.gateway().stop();
    fs::rename(&path, &aside)?;
    station.gateway().put_replicated("level.csv", b"other\n")?;
    fs::rename(aside, path)?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", "1\n")?, Read::plainly("1\n"));
    Ok(())
}

#[test]
fn a_file_that_was_away_while_its_name_was_uploaded_is_the_latest_once_it_is_back() -> Result<()> {
    let station = Station::new()?;
    let (path, aside) = (station.logger.join("level.csv"), station.mesh.root().join("aside"));
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    station.gateway().stop();
    fs::rename(&path, &aside)?;
    station.gateway().set_flags(["--s3=0"]);
    station.gateway().start()?;
    with_s3(station.gateway(), "s3.put_object(**file, Body=b'other')")?;
    station.wait_to_read("level.csv", "other")?;
    fs::rename(aside, path)?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", "1\n")?, Read::plainly("1\n"));
    Ok(())
}

/// What these Python statements print. They are given a client as `s3`, and the address of `level.csv` as `file`.
pub fn with_s3(node: &Node, statements: &str) -> Result<String> {
    const CLIENT: &str = "import boto3, json, sys
url, keys = sys.argv[1], json.loads(sys.argv[2])
s3 = boto3.Session(keys['access_key'], keys['secret_key']).client('s3', 'us-east-1', endpoint_url=url)
file = {'Bucket': keys['bucket'], 'Key': 'gateway-0/level.csv'}";
    let (keys, log): (serde_json::Value, _) = (node.json(&["s3-credentials"])?, node.log());
    let line = log.lines().rfind(|line| line.contains("serving S3")).expect("it serves S3");
    let url = line.split([' ', '=', '"']).find(|word| word.starts_with("http://")).expect("it says where");
    let output = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.venv/bin/python"))
        .args(["-c", &format!("{CLIENT}\n{statements}"), url, &keys.to_string()])
        .env_clear()
        .output()?;
    assert!(output.status.success(), "{output:?}");
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[test]
fn a_logger_that_writes_the_same_bytes_again_replaces_what_was_put_under_their_name() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("state.txt", "OK\n")?;
    station.gateway().put("state.txt", b"being serviced\n")?;
    station.wait_to_read("state.txt", "being serviced\n")?;
    File::options().write(true).open(station.logger.join("state.txt"))?.write_all(b"OK\n")?;
    assert_eq!(station.wait_to_read("state.txt", "OK\n")?, Read::plainly("OK\n"));
    Ok(())
}

/// The kernel dates a write before it adds the bytes, and a scan can come in between.
#[test]
fn a_file_that_is_dated_before_it_grows_is_one_version_throughout() -> Result<()> {
    let station = Station::new()?;
    station.watch(&["--watch-gather-for=0s"])?;
    station.log("level.csv", "row,1\n")?;
    let file = File::options().append(true).open(station.logger.join("level.csv"))?;
    file.set_modified(file.metadata()?.modified()? + Duration::from_secs(1))?;
    wait_until("the empty part", || Ok(station.gateway().sync()?.objects.known == 2))?;
    assert_eq!(station.read("level.csv")?, Read::plainly("row,1\n"));
    assert_eq!(station.versions("level.csv")?.len(), 1);

    station.log("level.csv", "row,2\n")?;
    assert_eq!(station.wait_to_read("level.csv", "row,1\nrow,2\n")?.rivals, [""; 0]);
    assert_eq!(station.versions("level.csv")?.len(), 1);
    Ok(())
}

#[test]
fn a_file_whose_part_has_rotted_unnoticed_is_saved_again_before_it_is_deleted() -> Result<()> {
    let (station, path) = (Station::new()?, "level.csv");
    let rows = "row,1\n".repeat(200_000);
    station.watch(
        &[&OFFLINE[..], &["--no-compress", "--watch-delete", "--watch-finished-after=100ms"]].concat(),
    )?;
    let mut held_open = File::create(station.logger.join("level.tmp"))?;
    held_open.write_all(rows.as_bytes())?;
    fs::rename(station.logger.join("level.tmp"), station.logger.join(path))?;
    station.gateway().wait_for("the part", |status| status.objects.unreplicated == 1)?;
    let outbox = files_under(&station.gateway().data_dir().join("outbox"));
    spoil(outbox.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap(), 500_000, 6)?;
    drop(held_open);
    wait_until("the file to be deleted", || Ok(!station.logger.join(path).exists()))?;

    station.watch(&[])?;
    assert_eq!(exit_code(station.gateway(), &["write-off"])?, 0);
    station.wait_to_read(path, &rows).map(drop)
}

#[test]
fn a_file_whose_part_the_card_has_stored_wrongly_is_saved_again_before_it_is_deleted() -> Result<()> {
    let (station, rows) = (Station::new()?, "row,1\n".repeat(10_000));
    let (image, outbox) = (station.mesh.root().join("card"), station.gateway().data_dir().join("outbox"));
    station.gateway().wipe()?;
    fs::create_dir_all(&outbox)?;
    let Some(_card) = CoarseCard::mount(&image, &outbox) else { return Ok(()) };
    fs::remove_dir(outbox.join("lost+found"))?;
    let mut held_open = File::create(station.logger.join("level.csv"))?;
    held_open.write_all(rows.as_bytes())?;
    station.watch(
        &[&OFFLINE[..], &["--no-compress", "--watch-delete", "--watch-finished-after=100ms"]].concat(),
    )?;
    station.gateway().wait_for("the part", |status| status.objects.unreplicated == 1)?;
    let log =
        fs::read(files_under(&outbox).iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap())?;
    let on_card = memchr::memmem::find(&fs::read(&image)?, &log[32_768..33_024]).expect("it was synced");
    spoil(&image, on_card as u64, 6)?;
    drop(held_open);
    wait_until("the file to be deleted", || Ok(!station.logger.join("level.csv").exists()))?;

    station.gateway().kill();
    files_under(&outbox)
        .iter()
        .try_for_each(|path| blindmesh_platform::files::drop_cache(&File::open(path)?))?;
    station.watch(&[])?;
    assert_eq!(exit_code(station.gateway(), &["write-off"])?, 0);
    station.wait_to_read("level.csv", &rows).map(drop)
}

#[test]
fn a_row_is_on_the_loggers_card_before_it_is_saved() -> Result<()> {
    let station = Station::new()?;
    let image = station.mesh.root().join("card");
    let Some(_card) = CoarseCard::mount(&image, &station.logger) else { return Ok(()) };
    station.watch(&[])?;
    station.log("level.csv", "a row that nothing has synced\n")?;
    assert!(memchr::memmem::find(&fs::read(image)?, b"nothing has synced").is_some());
    Ok(())
}

#[test]
fn rows_that_a_file_lost_while_the_gateway_was_off_are_warned_of_until_an_admin_ends_that() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    fs::write(station.logger.join("level.csv"), "1\n")?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "1\n")?;
    station.log("level.csv", "3\n")?;
    assert_eq!(station.wait_to_read("level.csv", "1\n3\n")?, Read::against("1\n3\n", &["1\n2\n"]));

    assert_eq!(exit_code(station.analyst(), &["retract", &station.versions("level.csv")?[1].id])?, 0);
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n3\n"));
    Ok(())
}

#[test]
fn the_warning_of_lost_rows_follows_a_file_that_is_rotated() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    fs::write(station.logger.join("level.csv"), "1\n3\n")?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "1\n3\n")?;
    fs::rename(station.logger.join("level.csv"), station.logger.join("old.csv"))?;
    assert_eq!(station.wait_to_read("old.csv", "1\n3\n")?, Read::against("1\n3\n", &["1\n2\n"]));
    Ok(())
}

#[test]
fn the_warning_of_lost_rows_follows_a_file_that_is_rotated_onto_the_name_of_a_deleted_one() -> Result<()> {
    let station = Station::new()?;
    let (log, rotated) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    fs::write(&log, "1\n3\n")?;
    fs::write(&rotated, "0\n")?;
    // An open file is not deleted.
    let _open = fs::File::open(&log)?;
    station.watch(&["--watch-delete", "--watch-finished-after", "1s"])?;
    station.wait_to_read("level.csv", "1\n3\n")?;
    wait_until("the rotated file to be deleted", || Ok(!rotated.exists()))?;
    fs::rename(log, rotated)?;
    assert_eq!(station.wait_to_read("level.csv.1", "1\n3\n")?, Read::against("1\n3\n", &["0\n", "1\n2\n"]));
    Ok(())
}

#[test]
fn a_card_that_goes_back_to_before_a_rotation_has_lost_rows_and_a_rotation_in_a_stop_has_not() -> Result<()> {
    let station = Station::new()?;
    let (log, rotated) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
    let rotate_and_log = |day: u64| {
        station.gateway().stop();
        if log.exists() {
            fs::rename(&log, &rotated)?;
        }
        station.watch(&[])?;
        ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", &format!("{day},{row}")))?;
        station.wait_to_read("level.csv", &format!("{day},1\n{day},2\n"))
    };
    (0..3).try_for_each(|day| rotate_and_log(day).map(drop))?;
    assert_eq!(station.wait_to_read("level.csv.1", "1,1\n1,2\n")?, Read::plainly("1,1\n1,2\n"));

    station.sync_and_kill()?;
    fs::rename(&rotated, &log)?;
    station.watch(&[])?;
    assert_eq!(
        station.wait_to_read("level.csv", "1,1\n1,2\n")?,
        Read::against("1,1\n1,2\n", &["2,1\n2,2\n"])
    );
    Ok(())
}

#[test]
fn a_card_from_before_a_rotation_has_lost_rows_though_they_came_in_one_go_or_the_clock_went_back()
-> Result<()> {
    for is_clock_back in [false, true] {
        let station = Station::new()?;
        let (log, rotated) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
        station.watch(&[])?;
        ["1,1\n", "1,2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
        station.gateway().stop();
        fs::rename(&log, &rotated)?;
        fs::write(&log, "2,1\n")?;
        if is_clock_back {
            fs::File::open(&log)?.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(1_000_000_000))?;
        }
        station.watch(&[])?;
        assert_eq!(station.wait_to_read("level.csv", "2,1\n")?, Read::plainly("2,1\n"));
        station.wait_to_read("level.csv.1", "1,1\n1,2\n")?;

        station.sync_and_kill()?;
        fs::rename(&rotated, &log)?;
        station.watch(&[])?;
        let read = station.wait_to_read("level.csv", "1,1\n1,2\n")?;
        assert_eq!(read, Read::against("1,1\n1,2\n", &["2,1\n"]), "{is_clock_back}");
    }
    Ok(())
}

#[test]
fn a_gateways_own_card_from_before_a_rotation_has_lost_rows_only_if_the_loggers_folder_is_on_it() -> Result<()>
{
    for is_on_it in [true, false] {
        let station = Station::new()?;
        let (log, rotated) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
        station.watch(&[])?;
        ["1,1\n", "1,2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
        station.sync_and_kill()?;
        let image = Image::of(station.gateway())?;
        fs::rename(&log, &rotated)?;
        fs::write(&log, "2,1\n")?;
        station.watch(&[])?;
        station.wait_to_read("level.csv", "2,1\n")?;
        station.wait_to_read("level.csv.1", "1,1\n1,2\n")?;
        station.sync_and_kill()?;

        image.restore(station.gateway())?;
        station.gateway().set_flags([""; 0]);
        station.gateway().sync()?;
        station.gateway().stop();
        let (rows, lost) = if is_on_it { ("1,1\n1,2\n3\n", &["2,1\n"][..]) } else { ("2,1\n3\n", &[][..]) };
        if is_on_it {
            fs::rename(&rotated, &log)?;
        }
        fs::write(&log, rows)?;
        station.watch(&[])?;
        assert_eq!(station.wait_to_read("level.csv", rows)?, Read::against(rows, lost));
        assert_eq!(station.read("level.csv.1")?, Read::plainly("1,1\n1,2\n"));
    }
    Ok(())
}

/// A station whose card is put back, after `later` has been done to its log and sent. The log was [`OLD_ROWS`].
fn put_back_after(later: impl Fn(&Station) -> Result<()>, has_the_folder: bool) -> Result<Station> {
    let station = Station::new()?;
    station.watch(&[])?;
    OLD_ROWS.split_inclusive('\n').try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    let (image, log) = (Image::of(station.gateway())?, station.logger.join("level.csv"));
    let written = fs::metadata(&log)?.modified()?;
    station.watch(&[])?;
    later(&station)?;
    station.sync_and_kill()?;

    image.restore(station.gateway())?;
    station.gateway().set_flags([""; 0]);
    station.gateway().sync()?;
    station.gateway().stop();
    if has_the_folder {
        files_under(&station.logger).iter().try_for_each(fs::remove_file)?;
        fs::write(&log, OLD_ROWS)?;
        fs::File::open(&log)?.set_modified(written)?;
    }
    Ok(station)
}

const OLD_ROWS: &str = "1,1\n1,2\n";

/// Renames the log while the gateway watches, and begins the next with this row.
fn rotate_in_view(station: &Station, to: &str, row: &str) -> Result<Read> {
    let rows = fs::read_to_string(station.logger.join("level.csv"))?;
    fs::rename(station.logger.join("level.csv"), station.logger.join(to))?;
    station.wait_to_read(to, &rows)?;
    station.log("level.csv", row)?;
    station.wait_to_read("level.csv", row)
}

#[test]
fn the_rows_that_a_card_which_was_put_back_lacks_are_named_behind_any_rotations() -> Result<()> {
    let rotate = |station: &Station| rotate_in_view(station, "level.csv.1", "2,1\n").map(drop);
    let add = |station: &Station| station.log("level.csv", "1,3\n");
    for (later, lost) in [(rotate as fn(&Station) -> Result<()>, "2,1\n"), (add, "1,1\n1,2\n1,3\n")] {
        for (has_the_folder, adds_a_row) in [(true, true), (true, false), (false, true)] {
            let station = put_back_after(later, has_the_folder)?;
            fs::write(station.logger.join("seen.csv"), "seen\n")?;
            station.watch(&[])?;
            station.wait_to_read("seen.csv", "seen\n")?;
            if adds_a_row {
                station.log("level.csv", "3,1\n")?;
            }
            let lost = if has_the_folder { &[lost][..] } else { &[] };
            for (to, row) in [("level.csv.8", "4,1\n"), ("level.csv.9", "5,1\n")] {
                let case = (has_the_folder, adds_a_row);
                assert_eq!(rotate_in_view(&station, to, row)?, Read::against(row, lost), "{case:?}");
            }
        }
    }
    Ok(())
}

const DELETING: [&str; 3] = ["--watch-delete", "--watch-finished-after", "1s"];

/// A station whose watcher has saved these rows one by one, and then deleted their file.
fn having_deleted(name: &str, rows: &[&str]) -> Result<Station> {
    let station = Station::new()?;
    station.watch(&[])?;
    rows.iter().try_for_each(|row| station.log(name, row))?;
    station.gateway().stop();
    station.watch(&DELETING)?;
    wait_until("the file to be deleted", || Ok(!station.logger.join(name).exists()))?;
    station.wait_to_read(name, &rows.concat())?;
    Ok(station)
}

/// A new file, which is not deleted until this is dropped.
fn held_open(station: &Station, name: &str, text: &str) -> Result<File> {
    let mut file = File::create(station.logger.join(name))?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

#[test]
fn the_warning_of_deleted_rows_outlasts_whatever_the_logger_does_until_it_is_settled() -> Result<()> {
    let station = having_deleted("level.csv", &["1\n", "2\n"])?;
    let (path, away) = (station.logger.join("level.csv"), station.logger.join(".away"));
    let _open = held_open(&station, "level.csv", "3\n")?;
    station.wait_to_read("level.csv", "1\n2\n3\n")?;
    for text in ["4\n", "5\n", "6\n"] {
        fs::write(&path, text)?;
        assert_eq!(station.wait_to_read("level.csv", text)?, Read::against(text, &["1\n2\n3\n"]));
    }
    fs::rename(&path, &away)?;
    station.log("other.csv", "the gateway has looked\n")?;
    fs::write(&away, "6\n7\n")?;
    fs::rename(&away, &path)?;
    assert_eq!(station.wait_to_read("level.csv", "6\n7\n")?, Read::against("6\n7\n", &["1\n2\n3\n"]));

    let first = station.versions("level.csv")?.pop().expect("there are several").id;
    assert_eq!(exit_code(station.analyst(), &["settle", &first])?, 0);
    assert_eq!(station.read("level.csv")?, Read::plainly("6\n7\n"));
    Ok(())
}

#[test]
fn a_gateway_that_has_lost_its_cursors_hides_no_deleted_rows_and_warns_of_none_that_it_still_has()
-> Result<()> {
    let station = having_deleted("level.csv.1", &["1\n"])?;
    let _open = [held_open(&station, "level.csv", "2\n")?, held_open(&station, "rain.csv", "2\n")?];
    ["level.csv", "rain.csv"].iter().try_for_each(|name| station.wait_to_read(name, "2\n").map(drop))?;
    station.gateway().stop();
    fs::remove_dir_all(station.gateway().data_dir().join("watch"))?;
    for name in ["level.csv", "rain.csv"] {
        fs::write(station.logger.join(name), "2\n3\n")?;
    }
    station.watch(&DELETING)?;
    ["level.csv", "rain.csv"].iter().try_for_each(|name| station.wait_to_read(name, "2\n3\n").map(drop))?;
    fs::rename(station.logger.join("level.csv"), station.logger.join("level.csv.1"))?;
    assert_eq!(station.wait_to_read("level.csv.1", "2\n3\n")?, Read::against("2\n3\n", &["1\n"]));
    fs::write(station.logger.join("rain.csv"), "4\n")?;
    assert_eq!(station.wait_to_read("rain.csv", "4\n")?, Read::plainly("4\n"));
    Ok(())
}

#[test]
fn a_log_that_is_rotated_onto_deleted_rows_during_a_stop_has_lost_none_of_its_own() -> Result<()> {
    let station = having_deleted("level.csv.1", &["1\n"])?;
    let _open = held_open(&station, "level.csv", "2\n")?;
    station.wait_to_read("level.csv", "2\n")?;
    station.log("level.csv", "3\n")?;
    station.gateway().stop();
    fs::rename(station.logger.join("level.csv"), station.logger.join("level.csv.1"))?;
    let _next = held_open(&station, "level.csv", "4\n")?;
    station.watch(&DELETING)?;
    assert_eq!(station.wait_to_read("level.csv.1", "2\n3\n")?, Read::against("2\n3\n", &["1\n"]));
    assert_eq!(station.wait_to_read("level.csv", "4\n")?, Read::plainly("4\n"));
    Ok(())
}

#[test]
fn a_wiped_gateway_warns_of_any_file_that_had_been_growing_and_of_no_photograph() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    for (name, bytes) in [("gps.nmea", "a;"), ("gps.nmea", "b;"), ("camera.jpg", "old")] {
        station.log(name, bytes)?;
    }
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    station.gateway().sync()?;
    ["gps.nmea", "camera.jpg"].iter().try_for_each(|name| fs::write(station.logger.join(name), "new"))?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("gps.nmea", "new")?, Read::against("new", &["a;b;"]));
    assert_eq!(station.wait_to_read("camera.jpg", "new")?, Read::plainly("new"));
    Ok(())
}

#[test]
fn a_file_that_is_rotated_while_the_gateway_is_off_has_lost_no_rows() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1\n", "2\n", "3\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.gateway().stop();
    fs::rename(station.logger.join("level.csv"), station.logger.join("old.csv"))?;
    fs::write(station.logger.join("level.csv"), "4\n")?;
    station.watch(&[])?;
    station.wait_to_read("old.csv", "1\n2\n3\n")?;
    assert_eq!(station.wait_to_read("level.csv", "4\n")?, Read::plainly("4\n"));
    Ok(())
}

#[test]
fn a_file_that_was_deleted_in_a_loggers_pause_reads_whole_and_says_where_it_was_joined() -> Result<()> {
    let station = Station::new()?;
    station.watch(&["--watch-delete", "--watch-finished-after=100ms"])?;
    for row in ["1\n", "22\n", "333\n"] {
        fs::write(station.logger.join("level.csv"), row)?;
        wait_until("the file to be deleted", || Ok(fs::read_dir(&station.logger)?.count() == 0))?;
    }
    station.sync_and_kill()?;
    let read = doubted(station.analyst(), &["get", "gateway-0/level.csv"])?;
    assert_eq!((read.status.code(), &*read.stdout), (Some(0), &b"1\n22\n333\n"[..]));

    // A logger that replaces the file would have left just the same.
    let mirror = station.mesh.root().join("mirror");
    let mirrored = doubted(station.analyst(), &["get", "-r", "gateway-0/", "-o", &mirror.to_string_lossy()])?;
    for said in [&read.stderr, &mirrored.stderr].map(|it| String::from_utf8_lossy(it)) {
        assert_eq!(said.matches("`get gateway-0/level.csv --range 5-`").count(), 1, "{said}");
    }
    station.analyst().add_flags(["--s3=0"]);
    station.analyst().start()?;
    assert_eq!(served(station.analyst())?, "DoubtfulFile");

    assert_eq!(exit_code(station.analyst(), &["settle", &station.versions("level.csv")?[0].id])?, 0);
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n22\n333\n"));
    assert_eq!(served(station.analyst())?, "1\n22\n333");
    Ok(())
}

/// Waits for a read to give this text, and returns the id that its warning of a join says to settle.
fn join_in(station: &Station, text: &str) -> Result<Option<String>> {
    let read = || insisting(station.analyst(), &["get", "gateway-0/level.csv"]);
    wait_until("the files to be joined", || {
        station.gateway().sync()?;
        Ok(read()?.stdout == text.as_bytes())
    })?;
    let said = String::from_utf8_lossy(&read()?.stderr).into_owned();
    Ok(said.split_once("accepts the whole with `settle ").map(|(_, rest)| rest[..64].to_owned()))
}

#[test]
fn settling_a_join_does_not_end_the_warning_that_its_rows_have_dropped_out() -> Result<()> {
    for is_settled_in_time in [true, false] {
        let station = having_deleted("level.csv", &["1\n"])?;
        let _open = held_open(&station, "level.csv", "2\n")?;
        let join = join_in(&station, "1\n2\n")?.expect("it warns");
        if is_settled_in_time {
            let version = station.versions("level.csv")?.remove(0).id;
            for id in [&join, &version] {
                assert_eq!(exit_code(station.analyst(), &["settle", "--undo", id])?, 0);
                assert_eq!(join_in(&station, "1\n2\n")?.as_ref(), Some(&join));
                assert_eq!(exit_code(station.analyst(), &["settle", id])?, 0);
                assert_eq!(station.read("level.csv")?, Read::plainly("1\n2\n"));
            }
        }
        station.sync_and_kill()?;
        station.gateway().wipe()?;
        station.gateway().sync()?;
        fs::write(station.logger.join("level.csv"), "3\n")?;
        station.watch(&DELETING)?;
        assert_eq!(station.wait_to_read("level.csv", "3\n")?, Read::against("3\n", &["1\n2\n"]));
        assert_eq!(exit_code(station.analyst(), &["settle", &join])?, 0);
        assert_eq!(station.read("level.csv")?, Read::against("3\n", &["1\n2\n"]));
    }
    Ok(())
}

#[test]
fn settling_a_join_that_ends_with_an_empty_part_does_not_settle_the_next() -> Result<()> {
    let station = having_deleted("level.csv", &["1\n"])?;
    let open = held_open(&station, "level.csv", "2\n")?;
    let first = join_in(&station, "1\n2\n")?;
    open.set_modified(std::time::SystemTime::now())?;
    wait_until("the write to be saved", || Ok(join_in(&station, "1\n2\n")? != first))?;
    let join = join_in(&station, "1\n2\n")?.expect("it warns");
    assert_eq!(exit_code(station.analyst(), &["settle", &join])?, 0);
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n2\n"));
    drop(open);
    wait_until("the file to be deleted", || Ok(!station.logger.join("level.csv").exists()))?;
    let _open = held_open(&station, "level.csv", "3\n")?;
    assert!(join_in(&station, "1\n2\n3\n")?.is_some());
    Ok(())
}

#[test]
fn retracting_a_files_last_row_does_not_end_the_warning_that_the_others_have_dropped_out() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    for rows in ["1\n", "1\n2\n", "1\n2\n-9\n"] {
        station.log("level.csv", rows.split_inclusive('\n').next_back().unwrap_or_default())?;
        station.wait_to_read("level.csv", rows)?;
    }
    station.sync_and_kill()?;
    assert_eq!(exit_code(station.analyst(), &["retract", &station.versions("level.csv")?[0].id])?, 0);
    station.gateway().wipe()?;
    station.gateway().sync()?;
    fs::write(station.logger.join("level.csv"), "4\n")?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", "4\n")?, Read::against("4\n", &["1\n2\n"]));
    Ok(())
}

#[test]
fn retracting_the_row_that_came_with_a_files_new_name_leaves_it_its_other_rows() -> Result<()> {
    const NAME: &str = "gateway-0/level.csv.1";
    for has_earlier_file in [true, false] {
        let station = Station::new()?;
        let (log, rotated) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
        station.watch(&[])?;
        if has_earlier_file {
            station.log("level.csv.1", "0\n")?;
        }
        ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
        station.gateway().stop();
        fs::write(station.logger.join("next"), "3\n")?;
        File::options().append(true).open(&log)?.write_all(b"-9\n")?;
        fs::rename(&log, &rotated)?;
        fs::rename(station.logger.join("next"), &log)?;
        station.watch(&[])?;
        station.wait_to_read("level.csv.1", "1\n2\n-9\n")?;
        station.wait_to_read("level.csv", "3\n")?;
        station.gateway().stop();
        let bad = station.versions("level.csv.1")?.remove(0).id;

        assert_eq!(exit_code(station.analyst(), &["retract", &bad])?, 0);
        let read = attempt(station.analyst(), &["get", NAME])?;
        assert!(read.status.success() && read.stdout == b"1\n2\n", "{read:?}");
        assert!(String::from_utf8_lossy(&read.stderr).contains("has retracted parts"), "{read:?}");
        let versions = station.versions("level.csv.1")?;
        assert_eq!(versions.len(), 2 + usize::from(has_earlier_file));
        assert!(versions[0].id == bad && versions[1].latest);
        assert_eq!(
            attempt(station.analyst(), &["get", NAME, "--version", &versions[1].id])?.stdout,
            b"1\n2\n"
        );

        assert_eq!(exit_code(station.analyst(), &["retract", "--undo", &bad])?, 0);
        assert_eq!(attempt(station.analyst(), &["get", NAME])?.stdout, b"1\n2\n-9\n");
    }
    Ok(())
}

#[test]
fn retracting_the_row_that_came_with_a_files_old_name_leaves_it_that_name() -> Result<()> {
    let station = Station::new()?;
    let (log, aside) = (station.logger.join("level.csv"), station.logger.join("level.csv.1"));
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    fs::rename(&log, &aside)?;
    station.wait_to_read("level.csv.1", "1\n2\n")?;
    station.log("level.csv", "7\n")?;
    station.gateway().stop();
    File::options().append(true).open(&aside)?.write_all(b"-9\n")?;
    fs::rename(&aside, &log)?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "1\n2\n-9\n")?;
    station.gateway().stop();
    let bad = station.versions("level.csv")?.remove(0).id;

    assert_eq!(exit_code(station.analyst(), &["retract", &bad])?, 0);
    let read = doubted(station.analyst(), &["get", "gateway-0/level.csv"])?;
    assert!(read.status.success() && read.stdout == b"1\n2\n", "{read:?}");
    assert!(String::from_utf8_lossy(&read.stderr).contains("has retracted parts"), "{read:?}");
    let versions = station.versions("level.csv")?;
    assert!(versions[0].id == bad && versions[1].latest);
    assert_eq!(versions.iter().filter(|it| it.id == versions[1].id).count(), 1);
    Ok(())
}

/// The text of `level.csv` as S3 gives it, or the code with which it refuses.
fn served(node: &Node) -> Result<String> {
    const GET: &str = "try: print(s3.get_object(**file)['Body'].read().decode())
except s3.exceptions.ClientError as refusal: print(refusal.response['Error']['Code'])";
    Ok(with_s3(node, GET)?.trim_end().to_owned())
}

#[test]
fn a_log_that_was_seen_to_grow_reads_whole_with_no_warning_after_it_was_deleted() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.gateway().stop();
    station.watch(&["--watch-delete", "--watch-finished-after=100ms"])?;
    wait_until("the file to be deleted", || Ok(fs::read_dir(&station.logger)?.count() == 0))?;
    station.log("level.csv", "3\n")?;
    assert_eq!(station.wait_to_read("level.csv", "1\n2\n3\n")?, Read::plainly("1\n2\n3\n"));
    station.analyst().add_flags(["--s3=0"]);
    station.analyst().start()?;
    assert_eq!(served(station.analyst())?, "1\n2\n3");
    Ok(())
}

#[test]
fn a_log_that_its_logger_empties_while_the_gateway_restarts_reads_as_the_new_file() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["time,level\n1,1\n", "2,1\n"].iter().try_for_each(|rows| station.log("level.csv", rows))?;
    let restart_with = |text: &str| {
        fs::write(station.logger.join("level.csv"), text)?;
        station.watch(&[])?;
        station.wait_to_read("level.csv", text)
    };
    station.gateway().stop();
    assert_eq!(restart_with("time,level\n3,1\n")?, Read::plainly("time,level\n3,1\n"));
    // This is just what a power cut leaves of a file on a card that lies, once the logger has gone on.
    station.gateway().kill();
    assert_ne!(restart_with("time,level\n4\n")?, Read::plainly("time,level\n4\n"));
    Ok(())
}

#[test]
fn a_long_file_of_which_only_the_start_is_saved_again_is_unfinished_and_no_conflict() -> Result<()> {
    let (station, row) = (Station::new()?, "0000,1.5\n");
    let old = row.repeat(2_000_000);
    fs::write(station.logger.join("level.csv"), &old)?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", &old)?;
    // Its first part ends before its last line, which waits for its ending.
    let draft = station.logger.with_file_name("draft");
    fs::write(&draft, format!("head\n{}a row that has not ended", row.repeat((16 << 20) / row.len() - 1)))?;
    fs::rename(draft, station.logger.join("level.csv"))?;
    let mut said = String::new();
    wait_until("the start to arrive", || {
        let read = insisting(&station.mesh["analyst-0"], &["get", "gateway-0/level.csv"])?;
        said = String::from_utf8_lossy(&read.stderr).into_owned();
        Ok(said.contains("has not all arrived") && read.stdout == old.as_bytes())
    })?;
    assert!(!said.contains("conflict"), "{said}");
    Ok(())
}

#[test]
fn a_gateway_goes_on_saving_when_its_cursors_have_a_bad_inode() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    station.gateway().stop();
    fs::remove_file(station.gateway().dir().join("run/socket")).ok();
    let Some(card) = move_to_card(station.gateway(), 128 * MIB, 4096)? else { return Ok(()) };
    card.spoil_inode(&station.gateway().data_dir().join("watch/cursors")).expect("the disk is mounted");
    for text in ["1\n2\n", "1\n2\n3\n"] {
        fs::write(station.logger.join("level.csv"), text)?;
        station.watch(&[])?;
        assert_eq!(station.wait_to_read("level.csv", text)?, Read::plainly(text));
        station.gateway().stop();
    }
    Ok(())
}

/// A memory-backed file system never notes a store through a map, and others only the first to each page.
#[test]
fn a_file_that_is_changed_through_a_memory_map_is_saved_again() -> Result<()> {
    const LOGGER: &str = "import mmap, sys
file = open(sys.argv[1], 'r+b')
memory = mmap.mmap(file.fileno(), 0)
for at in (0, 8):
    memory[at : at + 8] = sys.stdin.buffer.read(8)";
    let station = Station::new()?;
    let path = station.logger.join("level.rrd");
    fs::write(&path, "-".repeat(16))?;
    station.watch(&[])?;
    let mut logger = Command::new("python3").args(["-c", LOGGER]).arg(&path).stdin(Stdio::piped()).spawn()?;
    for (reading, whole) in [("reading1", "reading1--------"), ("reading2", "reading1reading2")] {
        logger.stdin.as_mut().expect("it is piped").write_all(reading.as_bytes())?;
        station.wait_to_read("level.rrd", whole)?;
    }
    Ok(logger.wait().map(drop)?)
}

/// A file system whose times are in whole seconds, as FAT's are in two.
struct CoarseCard(PathBuf);

impl CoarseCard {
    fn mount(image: &Path, at: &Path) -> Option<Self> {
        let run = |command: &mut Command| command.output().is_ok_and(|output| output.status.success());
        let is_mounted = run(Command::new("mkfs.ext2").args(["-q", "-I", "128"]).arg(image).arg("4M"))
            && run(Command::new("mount").args(["-o", "loop"]).arg(image).arg(at));
        is_mounted.then(|| Self(at.to_owned())).ok_or("cannot mount an image").map_err(skip_test).ok()
    }
}

impl Drop for CoarseCard {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// A file system that nothing serves, so that every use of it waits until this is dropped.
struct HungShare {
    _device: File,
    _mounted: CoarseCard,
}

impl HungShare {
    fn mount(at: &Path) -> Option<Self> {
        let mount = || {
            let device = File::options().read(true).write(true).open("/dev/fuse").ok()?;
            let mut mount = Command::new("mount");
            mount
                .args(["-cin", "-t", "fuse", "-o", "fd=0,rootmode=40000,user_id=0,group_id=0", "share"])
                .arg(at);
            let is_mounted = mount.stdin(device.try_clone().ok()?).output().ok()?.status.success();
            is_mounted.then(|| Self { _device: device, _mounted: CoarseCard(at.to_owned()) })
        };
        mount().ok_or("cannot mount a FUSE file system").map_err(skip_test).ok()
    }
}

#[test]
fn a_rewrite_within_one_tick_of_a_coarse_clock_is_saved_and_a_card_that_drops_out_is_an_alert() -> Result<()>
{
    let station = Station::new()?;
    let Some(card) = CoarseCard::mount(&station.mesh.root().join("card"), &station.logger) else {
        return Ok(());
    };
    station.watch(&[])?;
    let mut attempts = (0..).map(|attempt| format!("{attempt}.csv"));
    let mut name = String::new();
    wait_until("a rewrite that leaves the file's times as they were", || {
        name = attempts.next().expect("they are endless");
        station.log(&name, "level,1.42\n")?;
        let file = File::options().write(true).open(station.logger.join(&name))?;
        let before = file.metadata()?.ctime();
        file.write_all_at(b"level,9.99\n", 0)?;
        Ok(file.metadata()?.ctime() == before)
    })?;
    station.wait_to_read(&name, "level,9.99\n")?;

    drop(card);
    assert!(wait_for_alert(station.gateway(), "watch_gone")?.contains("no longer mounted"));
    Ok(())
}

#[test]
fn compression_changes_no_name_so_no_file_hides_another() -> Result<()> {
    let station = Station::new()?;
    let files = [("level.csv", "today,1\n"), ("level.csv.gz", "yesterday")];
    files.iter().try_for_each(|(name, text)| fs::write(station.logger.join(name), text))?;
    station.watch(&["--compress"])?;
    files.iter().try_for_each(|(name, text)| station.wait_to_read(name, text).map(drop))
}

#[test]
fn a_file_renamed_onto_the_name_of_a_later_and_deleted_one_is_the_latest() -> Result<()> {
    let station = Station::new()?;
    let (current, event) = (station.logger.join("current.csv"), station.logger.join("event.csv"));
    let wait_until_deleted = || wait_until("the file to be deleted", || Ok(!event.exists()));
    let (mut held_open, rows) = (File::create(&current)?, "new,1\n".repeat(1000));
    held_open.write_all(rows.as_bytes())?;
    station.watch(&["--watch-delete", "--watch-finished-after=100ms"])?;
    station.wait_to_read("current.csv", &rows)?;
    station.log("event.csv", "old,1\n")?;
    wait_until_deleted()?;

    held_open.write_all(b"new,last\n")?;
    fs::rename(current, &event)?;
    drop(held_open);
    wait_until_deleted()?;
    station.sync_and_kill()?;
    assert_eq!(station.read("event.csv")?, Read::against(&(rows + "new,last\n"), &["old,1\n"]));
    Ok(())
}

#[test]
fn a_file_whose_last_rows_are_saved_again_after_a_crash_is_listed_once() -> Result<()> {
    let station = Station::new()?;
    let (gateway, path) = (station.gateway(), station.logger.join("level.csv"));
    let cursors = gateway.data_dir().join("watch/cursors");
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    gateway.stop();
    let before = fs::read(&cursors)?;
    station.watch(&[])?;
    station.log("level.csv", "2\n")?;
    station.sync_and_kill()?;

    fs::write(&cursors, before)?;
    fs::write(path, "1\n2\n3\n")?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", "1\n2\n3\n")?, Read::plainly("1\n2\n3\n"));
    assert_eq!(station.versions("level.csv")?.len(), 1);
    Ok(())
}

#[test]
fn a_backup_whose_cursors_are_later_than_its_outbox_loses_no_row() -> Result<()> {
    let station = Station::new()?;
    let (cursors, later) = (station.gateway().data_dir().join("watch"), station.mesh.root().join("later"));
    station.watch(&OFFLINE)?;
    station.log("level.csv", "row,1\n")?;
    let backup = Image::of(station.gateway())?;
    station.log("level.csv", "row,2\n")?;
    station.log("other.csv", "by now the cursor has moved\n")?;
    station.gateway().kill();
    copy_folder(&cursors, &later)?;
    backup.restore(station.gateway())?;
    fs::remove_dir_all(&cursors)?;
    fs::rename(later, cursors)?;

    // These take the positions that the cursors count on.
    (0..3).try_for_each(|_| station.gateway().put("boot.log", b"restored").map(drop))?;
    station.watch(&["--watch-delete", "--watch-finished-after=100ms"])?;
    wait_until("the file to be deleted", || Ok(!station.logger.join("level.csv").exists()))?;
    station.sync_and_kill()?;
    assert_eq!(station.read("level.csv")?, Read::plainly("row,1\nrow,2\n"));
    Ok(())
}

/// The first release saved these while it was offline, and wrote the first five objects to `courier`:
///
/// ```text
/// level.csv   time,level 1,1.25 | 2,1.31 | 3,1.28 | and an unended `4,1.`
/// done.csv    finished
/// state.txt   one, and then two in its place
/// rain.csv and wind.csv, with `--compress`
/// ```
#[test]
fn files_that_the_first_release_left_half_saved_go_on_with_nothing_lost_or_sent_again() -> Result<()> {
    let mut mesh = Fleet::empty(Launcher::new(BINARY)?, &std::env::temp_dir())?;
    let (analyst, gateway, root) = (mesh.add(Role::Analyst), mesh.add(Role::Gateway), mesh.root().to_owned());
    let frozen = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/answers/first-release.tar.gz");
    assert!(Command::new("tar").arg("-xf").arg(frozen).arg("-C").arg(&root).status()?.success());
    mesh.enrol(Role::Archive, 3)?.iter().try_for_each(|archive| archive.start())?;
    let carry =
        |node: &Node, verb, file| node.output(node.command([verb, &*root.join(file).to_string_lossy()]));
    carry(&analyst, "export", "roster")?;
    carry(&gateway, "import", "roster")?;
    carry(&analyst, "import", "courier")?;

    let station = Station { mesh, logger: root.join("logger") };
    File::options().append(true).open(station.logger.join("level.csv"))?.write_all(b"33\n")?;
    File::options().append(true).open(station.logger.join("wind.csv"))?.write_all(b"more\n")?;
    station.watch(&[])?;
    let level = "time,level\n1,1.25\n2,1.31\n3,1.28\n4,1.33\n";
    for (name, text) in [
        ("level.csv", level),
        ("wind.csv", "zipped\nmore\n"),
        ("done.csv", "finished\n"),
        ("state.txt", "two\n"),
    ] {
        assert_eq!(station.wait_to_read(name, text)?, Read::plainly(text));
    }
    assert_eq!(analyst.get("gateway-0/rain.csv.gz")?[..2], [0x1f, 0x8b]);
    assert_eq!(analyst.ls()?.len(), 8 + 2);
    Ok(())
}

#[test]
fn settling_the_version_that_a_warning_names_ends_the_conflict_with_all_rows_of_that_card() -> Result<()> {
    let station = Station::new()?;
    let log_each = |rows: &[&str]| {
        rows.iter().try_for_each(|row| {
            station.watch(&[])?;
            station.log("level.csv", row)?;
            station.sync_and_kill()
        })
    };
    log_each(&["1\n"])?;
    let image = Image::of(station.gateway())?;
    log_each(&["2\n", "3\n", "4\n"])?;
    image.restore(station.gateway())?;
    fs::write(station.logger.join("level.csv"), "1\n")?;
    log_each(&["5\n", "6\n"])?;
    let in_conflict = Read::against("1\n5\n6\n", &["1\n2\n3\n4\n"]);
    assert_eq!(station.read("level.csv")?, in_conflict);

    let other = station.versions("level.csv")?.remove(1).id;
    // To hide one wrong row says nothing of the good ones before it.
    for (command, rivals) in [("retract", &["1\n2\n3\n"][..]), ("settle", &[])] {
        assert_eq!(exit_code(station.analyst(), &[command, &other])?, 0);
        assert_eq!(station.read("level.csv")?, Read::against("1\n5\n6\n", rivals));
        let theirs = attempt(station.analyst(), &["get", "gateway-0/level.csv", "--version", &other])?;
        assert_eq!((&*theirs.stdout, theirs.stderr.is_empty()), (&b"1\n2\n3\n4\n"[..], command == "settle"));
        assert_eq!(exit_code(station.analyst(), &[command, "--undo", &other])?, 0);
        assert_eq!(station.read("level.csv")?, in_conflict);
    }
    Ok(())
}

#[test]
fn a_dat_file_that_is_not_text_is_saved_whole_before_it_is_finished() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    for reading in ["\0\x01\n\x02\x03", "\0\x04\n\x05\x06"] {
        fs::write(station.logger.join("spectrum.dat"), reading)?;
        assert_eq!(station.wait_to_read("spectrum.dat", reading)?, Read::plainly(reading));
    }
    // The marks that frame a row do not make it binary, nor do the zeros of a file that was made at its full length.
    fs::write(station.logger.join("rows.dat"), "\x021\x03\n\x022\0\0")?;
    station.wait_to_read("rows.dat", "\x021\x03\n").map(drop)
}

#[test]
fn a_retracted_row_that_another_card_saves_again_is_warned_of_until_that_is_settled() -> Result<()> {
    for (is_wiped, rows, rivals) in
        [(false, "1\n-9\n3\n", 1), (true, "1\n-9\n3\n", 1), (false, "1\n22\n3\n", 0)]
    {
        let station = Station::new()?;
        station.watch(&[])?;
        station.log("level.csv", "1\n")?;
        station.sync_and_kill()?;
        let image = Image::of(station.gateway())?;
        station.watch(&[])?;
        station.log("level.csv", "-9\n")?;
        station.wait_to_read("level.csv", "1\n-9\n")?;
        station.sync_and_kill()?;
        let bad = station.versions("level.csv")?.remove(0).id;
        assert_eq!(exit_code(station.analyst(), &["retract", &bad])?, 0);
        if is_wiped {
            station.gateway().wipe()?;
        } else {
            image.restore(station.gateway())?;
        }
        station.gateway().set_flags([""; 0]);
        station.gateway().sync()?;
        fs::write(station.logger.join("level.csv"), rows)?;
        station.watch(&[])?;
        assert_eq!(station.wait_to_read("level.csv", rows)?, Read::against(rows, &["1\n-9\n"][..rivals]));
        assert_eq!(exit_code(station.analyst(), &["settle", &bad])?, 0);
        assert_eq!(station.read("level.csv")?, Read::plainly(rows));
    }
    Ok(())
}

#[test]
fn many_uploads_at_once_fit_a_gateway() -> Result<()> {
    const UPLOADS: &str = "import os
from concurrent.futures import ThreadPoolExecutor
body = os.urandom(3 << 20)
list(ThreadPoolExecutor(32).map(lambda _: s3.put_object(**file, Body=body), range(32)))";
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.set_flags(["--s3=0"]);
    gateway.start()?;
    with_s3(gateway, UPLOADS)?;
    let own = kib_of(gateway, "VmHWM:")?.saturating_sub(kib_of(gateway, "RssFile:")?);
    assert!(own <= 12 << 10, "they took {own} KiB");
    Ok(())
}

/// All are under way at once, and each pauses at sizes of its own. Some can be packed, and some are parts.
#[test]
fn a_hundred_slow_uploads_fit_a_gateway_and_read_back_whole() -> Result<()> {
    const UPLOADS: &str = "import botocore.config, http.client, random, re, threading, time
from concurrent.futures import ThreadPoolExecutor
config = botocore.config.Config(signature_version='s3v4', max_pool_connections=1)
s3 = boto3.Session(keys['access_key'], keys['secret_key']).client('s3', 'us-east-1', endpoint_url=url, config=config)
def until_all_is_read():
    port = ' 0100007F:%04X ' % int(url.rsplit(':', 1)[1])
    while any(port in line and re.search(' 01 (?!0{8}:0{8})', line) for line in open('/proc/net/tcp')):
        time.sleep(0.1)
all_here, lock = threading.Barrier(100, until_all_is_read, timeout=600), threading.Lock()
def upload(number):
    dice, key = random.Random(number), {**file, 'Key': str(number)}
    body = dice.randbytes(dice.randrange(500_000, 2_500_000))
    body = body[:1000] * (len(body) // 1000) if number % 5 == 0 else body
    with lock:
        begun = {'UploadId': s3.create_multipart_upload(**key)['UploadId']} if number % 4 == 0 else {}
        call = ('upload_part', {**key, **begun, 'PartNumber': 1}) if begun else ('put_object', key)
        path = s3.generate_presigned_url(*call).removeprefix(url)
    client = http.client.HTTPConnection(url.removeprefix('http://'))
    cuts = [*sorted(dice.sample(range(len(body)), 3)), len(body)]
    client.request('PUT', path, body[:cuts[0]], {'Content-Length': len(body)})
    for start, end in zip(cuts, cuts[1:]):
        all_here.wait()
        client.send(body[start:end])
    answer = client.getresponse()
    assert answer.status == 200, answer.read()
    client.close()
    if begun:
        parts = {'Parts': [{'PartNumber': 1, 'ETag': answer.headers['ETag']}]}
        s3.complete_multipart_upload(**key, **begun, MultipartUpload=parts)
    open(f'{folder}/{number}', 'wb').write(body)
list(ThreadPoolExecutor(100).map(upload, range(100)))";
    let (fleet, sent) = (mesh()?, tempfile::tempdir()?);
    let gateway = &fleet["gateway-0"];
    gateway.set_flags(["--s3=0"]);
    gateway.start()?;
    with_s3(gateway, &format!("folder = {:?}\n{UPLOADS}", sent.path()))?;
    let own = kib_of(gateway, "VmHWM:")?.saturating_sub(kib_of(gateway, "RssFile:")?);
    assert!(own <= 12 << 10, "they took {own} KiB");
    gateway.sync()?;
    for name in (0..100).map(|number| number.to_string()) {
        let read = fleet["analyst-0"].get(format!("gateway-0/{name}"))?;
        assert!(read == fs::read(sent.path().join(&name))?, "{name}");
    }
    Ok(())
}

#[test]
fn copies_of_what_is_replicated_make_way_for_the_parts_of_an_upload() -> Result<()> {
    const UPLOAD: &str = "import os
begun = {**file, 'UploadId': s3.create_multipart_upload(**file)['UploadId']}
s3.upload_part(**begun, PartNumber=1, Body=os.urandom(110 << 20))";
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    let Some(_card) = move_to_card(gateway, 160 * MIB, 4096)? else { return Ok(()) };
    gateway.set_flags(["--s3=0"]);
    gateway.start()?;
    for number in 0..8 {
        gateway.put_replicated(&format!("past/{number}"), &noise_bytes(number, 8 * MIB))?;
    }
    assert_eq!(gateway.status()?.objects.held, 8, "there is room for these");
    with_s3(gateway, UPLOAD)?;
    gateway.kill();
    Ok(())
}

/// Each of the others holds its place for longer than boto waits for an answer.
#[test]
fn slow_uploads_and_idle_connections_keep_no_upload_from_a_gateway() -> Result<()> {
    const UPLOADS: &str = "import botocore.config, http.client, threading
config = botocore.config.Config(signature_version='s3v4', retries={'total_max_attempts': 1})
s3 = boto3.Session(keys['access_key'], keys['secret_key']).client('s3', 'us-east-1', endpoint_url=url, config=config)
path = s3.generate_presigned_url('put_object', file).removeprefix(url)
slow, idle = ([http.client.HTTPConnection(url.removeprefix('http://')) for _ in range(count)] for count in (3, 29))
def use(connection):
    connection.request('HEAD', s3.generate_presigned_url('head_bucket', {'Bucket': keys['bucket']}).removeprefix(url))
    connection.getresponse().read()
def keep_places():
    while not done.wait(1):
        [connection.send(b'x') for connection in slow]
        [use(connection) for connection in idle]
for connection in slow:
    connection.request('PUT', path, b'x', {'Content-Length': 100_000})
[use(connection) for connection in idle]
done = threading.Event()
threading.Thread(target=keep_places, daemon=True).start()
print(s3.put_object(**file, Body=b'1')['ResponseMetadata']['HTTPStatusCode'])
done.set()";
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.set_flags(["--s3=0"]);
    gateway.start()?;
    assert_eq!(with_s3(gateway, UPLOADS)?.trim(), "200");
    Ok(())
}

#[test]
fn listing_a_names_versions_takes_no_memory_for_each_and_misses_none() -> Result<()> {
    const VERSIONS: usize = 60_000;
    const FIRST_PAGES: &str = "pages = s3.get_paginator('list_object_versions').paginate(
    Bucket=file['Bucket'], Prefix=file['Key'], PaginationConfig={'MaxItems': 3000})
print(*(version['VersionId'] for page in pages for version in page['Versions']))";
    let fleet = mesh()?;
    let (gateway, analyst, path) =
        (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("states.tar"));
    let (mut tar, mut header) = (tar::Builder::new(File::create(&path)?), tar::Header::new_gnu());
    header.set_size(0);
    (0..VERSIONS).try_for_each(|_| tar.append_data(&mut header, "level.csv", &[][..]))?;
    tar.finish()?;
    assert_eq!(exit_code(gateway, &["put", "--tar", &path.to_string_lossy()])?, 0);
    assert_eq!(exit_code(gateway, &["sync"])?, 0);
    analyst.stop();
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level.csv"])?, 0);
    analyst.add_flags(["--s3=0"]);
    analyst.start()?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level.csv"])?, 0);

    let own_peak =
        || -> Result<u64> { Ok(kib_of(analyst, "VmHWM:")?.saturating_sub(kib_of(analyst, "RssFile:")?)) };
    let before = own_peak()?;
    let listed = attempt(analyst, &["ls", "--versions", "gateway-0/level.csv"])?.stdout;
    let added = own_peak()?.saturating_sub(before);
    let listed = String::from_utf8_lossy(&listed);
    let ids = Vec::from_iter(
        listed.lines().filter(|it| it.contains("level.csv")).filter_map(|it| it.split(' ').next()),
    );
    assert_eq!((ids.len(), std::collections::HashSet::<_>::from_iter(&ids).len()), (VERSIONS, VERSIONS));
    assert!(added <= 8 << 10, "they took {added} KiB");
    assert!(with_s3(analyst, FIRST_PAGES)?.trim() == ids[..3000].join(" "));
    Ok(())
}

/// A number from the kernel's account of a running node.
fn kib_of(node: &Node, field: &str) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid().expect("it runs")))?;
    let number = status.split(field).nth(1).and_then(|rest| rest.split_whitespace().next());
    Ok(number.and_then(|it| it.parse().ok()).expect("the kernel gives it"))
}

/// A release's code leaves a gateway more than 12 of its 32 MiB. A test build has more code, so that is left out here.
#[test]
fn fifty_thousand_watched_files_fit_a_gateway() -> Result<()> {
    const FILES: u64 = 50_000;
    let (fleet, folder) = (mesh()?, tempfile::tempdir_in("/dev/shm")?);
    let gateway = &fleet["gateway-0"];
    let own_kib = || kib_of(gateway, "RssAnon:");
    watch(gateway, folder.path(), &OFFLINE)?;
    let at_rest = own_kib()?;
    gateway.stop();
    (0..FILES).try_for_each(|number| fs::write(folder.path().join(format!("{number}.csv")), "1,1.42\n"))?;
    watch(gateway, folder.path(), &OFFLINE)?;
    for saved in (1000..=FILES).step_by(1000) {
        gateway.wait_for("more files to be saved", |status| status.objects.unreplicated >= saved)?;
        let added = own_kib()?.saturating_sub(at_rest);
        assert!(added <= 12 << 10, "{saved} files take {added} KiB");
    }
    Ok(())
}
