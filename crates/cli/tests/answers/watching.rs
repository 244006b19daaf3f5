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
fn a_linked_folder_is_an_alert_that_names_it() -> Result<()> {
    let station = Station::new()?;
    std::os::unix::fs::symlink(station.mesh.root(), station.logger.join("camera"))?;
    station.watch(&[])?;
    assert!(wait_for_alert(station.gateway(), "watch_unsaved")?.contains("camera: it is a link"));
    fs::rename(station.logger.join("camera"), station.logger.join(".camera"))?;
    wait_for_no_alert(station.gateway(), "watch_unsaved")
}

#[test]
fn a_folder_that_the_node_may_not_enter_is_an_alert_that_says_how_to_let_it() -> Result<()> {
    const REFUSE: &str = "#include <errno.h>
#include <string.h>
#include <dlfcn.h>
void *opendir(const char *path) {
    if (strstr(path, \"/logger\")) { errno = EACCES; return 0; }
    return ((void *(*)(const char *))dlsym((void *)-1, \"opendir\"))(path);
}";
    let station = Station::new()?;
    preload(station.gateway(), REFUSE)?;
    station.watch(&[])?;
    let alert = wait_for_alert(station.gateway(), "watch_gone")?;
    assert!(alert.contains("ProtectHome") && alert.contains("`blindmesh`"), "{alert}");
    Ok(())
}

#[test]
fn a_gateway_whose_folder_is_missing_at_its_start_sends_its_backlog_and_says_so() -> Result<()> {
    let station = Station::new()?;
    station.gateway().put("backlog", b"1")?;
    fs::remove_dir(&station.logger)?;
    station.watch(&[])?;
    station.analyst().start()?;
    assert_eq!(exit_code(station.gateway(), &["sync"])?, UNHEALTHY);
    assert_eq!(station.read("backlog")?, Read::plainly("1"));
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
    assert_eq!(exit_code(station.gateway(), &["sync"])?, UNHEALTHY);
    assert_eq!(station.read("backlog")?, Read::plainly("1"));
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

/// A picture of 4 kB, which only another card can have brought under the name of the last.
fn picture(card: &str) -> String {
    format!("\0\x01{card}").repeat(2048)
}

/// Has the gateway save a log and a picture in `folder`, and writes others of those names in `blank`.
fn fill_two_cards(station: &Station, folder: &str, blank: &Path) -> Result<()> {
    fs::write(station.logger.join(format!("{folder}0001.jpg")), picture("a"))?;
    station.wait_to_read(&format!("{folder}0001.jpg"), &picture("a"))?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log(&format!("{folder}level.csv"), row))?;
    station.wait_to_read(&format!("{folder}level.csv"), "1\n2\n")?;
    fs::write(blank.join("0001.jpg"), picture("b"))?;
    Ok(fs::write(blank.join("level.csv"), "3\n")?)
}

/// Mounts `blank` on `folder` in one step, so that no look finds none. The files of both must then be listed.
fn swap_cards(
    station: &Station,
    folder: &str,
    blank: &Path,
    more: &[(&str, &str)],
    go_on: impl Fn(),
) -> Result<()> {
    let place = station.logger.join(folder);
    assert!(Command::new("mount").arg("--bind").args([blank, &place]).status()?.success());
    let _mounted = CoarseCard(place);
    go_on();
    let files = [
        ("0001.jpg~", picture("a")),
        ("0001.jpg", picture("b")),
        ("level.csv~", "1\n2\n".into()),
        ("level.csv", "3\n".into()),
    ];
    let files = files.map(|(name, text)| (format!("{folder}{name}"), text));
    let files =
        Vec::from_iter(files.iter().map(|(name, text)| (&**name, &**text)).chain(more.iter().copied()));
    assert_eq!(station.wait_to_list(&files)?, 0);
    station.gateway().kill();
    Ok(())
}

#[test]
fn a_card_that_is_swapped_between_two_looks_hides_no_file_of_the_last() -> Result<()> {
    let station = Station::new()?;
    let blank = station.mesh.root().join("blank");
    let Some(_card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    let Some(_other) = own_disk(&blank, 16 * MIB) else { return Ok(()) };
    station.watch(&[])?;
    fill_two_cards(&station, "", &blank)?;
    swap_cards(&station, "", &blank, &[], || ())
}

/// Holds up a look as it reads a file for which `CUES` has a cue. That is renamed, and the look goes on once it has gone.
pub const HELD_LOOK: &str = r#"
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
    let Some(_card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    let Some(_other) = own_disk(&blank, 16 * MIB) else { return Ok(()) };
    fs::create_dir_all(station.logger.join(folder))?;
    preload(station.gateway(), &HELD_LOOK.replace("CUES", &cues.to_string_lossy()))?;
    station.watch(&[])?;
    station.log("a.csv", "0\n")?;
    fill_two_cards(&station, folder, &blank)?;
    let cue = |name: &str| fs::write(cues.join(format!("{name}.cue")), "");
    let held = |name: &str| cues.join(format!("{name}.held"));
    // A look reads this before it lists the folder.
    cue("mounted")?;
    wait_until("a look to begin", || Ok(held("mounted").exists()))?;
    // Each stays open, so that its row is not taken to have ended when its card goes.
    let mut writers = Vec::new();
    for name in grown {
        writers.push(File::options().append(true).open(station.logger.join(name))?);
        writers.last_mut().expect("it was just added").write_all(b"9")?;
    }
    cue(moment)?;
    fs::remove_file(held("mounted"))?;
    wait_until("the look to go on", || Ok(held(moment).exists()))?;
    swap_cards(&station, folder, &blank, &[("a.csv", "0\n")], || fs::remove_file(held(moment)).unwrap())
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
    // Another folder of the same disk stands for a card that gives no id of its own.
    let blank = station.logger.join(".blank");
    fs::create_dir(&blank)?;
    fill_two_cards(&station, "", &blank)?;
    swap_cards(&station, "", &blank, &[], || ())
}

#[test]
fn another_mount_as_a_log_is_deleted_warns_of_nothing_though_the_kernel_cannot_tell_it_from_a_card()
-> Result<()> {
    let station = Station::new()?;
    let Some(_card) = own_disk(&station.logger, 16 * MIB) else { return Ok(()) };
    preload(station.gateway(), OLD_KERNEL)?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    fs::remove_file(station.logger.join("level.csv"))?;
    let _stick = own_disk(&station.mesh.root().join("stick"), 16 * MIB);
    station.log("level.csv", "3\n")?;
    assert_eq!(station.wait_to_list(&[("level.csv~", "1\n2\n"), ("level.csv", "3\n")])?, 0);
    Ok(())
}

#[test]
fn a_card_that_hangs_once_it_has_been_read_keeps_no_other_file_from_being_saved() -> Result<()> {
    let station = Station::new()?;
    let (inside, cues) = (station.logger.join("card"), station.mesh.root());
    fs::create_dir(&inside)?;
    let Some(_card) = CoarseCard::mount(&cues.join("card"), &inside) else { return Ok(()) };
    preload(station.gateway(), &HELD_LOOK.replace("CUES", &cues.to_string_lossy()))?;
    station.watch(&[])?;
    station.log("card/a.csv", "1\n")?;
    fs::write(cues.join("a.csv.cue"), "")?;
    File::options().append(true).open(inside.join("a.csv"))?.write_all(b"2\n")?;
    wait_until("a read to hang", || Ok(cues.join("a.csv.held").exists()))?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    fs::remove_file(cues.join("a.csv.held"))?;
    assert_eq!(station.wait_to_list(&[("card/a.csv", "1\n2\n"), ("level.csv", "1\n2\n")])?, 0);
    station.gateway().kill();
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
fn a_watched_name_cannot_be_put_until_its_file_has_gone_and_that_is_the_latest_once_it_is_back() -> Result<()>
{
    let station = Station::new()?;
    let (path, aside) = (station.logger.join("level.csv"), station.mesh.root().join("aside"));
    let put = || station.gateway().put("level.csv", b"other\n").map_err(|error| error.to_string());
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    assert!(put().unwrap_err().contains("the watched folder has a file of that name"));
    station.gateway().stop();
    fs::rename(&path, &aside)?;
    assert!(put().is_err(), "the gateway has not seen it go");
    station.watch(&[])?;
    wait_until("the name to be free", || Ok(put().is_ok()))?;
    station.wait_to_read("level.csv", "other\n")?;
    fs::rename(aside, path)?;
    assert_eq!(station.wait_to_read("level.csv", "1\n")?, Read::plainly("1\n"));
    Ok(())
}

#[test]
fn a_watched_name_cannot_be_uploaded_until_the_node_is_run_without_its_folder() -> Result<()> {
    const PUT: &str = "try: s3.put_object(**file, Body=b'other')
except s3.exceptions.ClientError as refusal: print(refusal.response['Error']['Code'])";
    let station = Station::new()?;
    station.watch(&["--s3=0"])?;
    station.log("level.csv", "1\n")?;
    assert_eq!(with_s3(station.gateway(), PUT)?, "AccessDenied\n");
    station.gateway().stop();
    station.gateway().set_flags(["--s3=0"]);
    station.gateway().start()?;
    assert_eq!(with_s3(station.gateway(), PUT)?, "");
    station.wait_to_read("level.csv", "other")?;

    // Its logger writes the same bytes again.
    station.watch(&[])?;
    File::options().write(true).open(station.logger.join("level.csv"))?.write_all(b"1\n")?;
    assert_eq!(station.wait_to_read("level.csv", "1\n")?, Read::plainly("1\n"));
    assert!(station.gateway().put("level.csv", b"other\n").is_err());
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
        &[&OFFLINE[..], &["--no-compress", "--watch-delete-unsent", "--watch-finished-after=100ms"]].concat(),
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
        &[&OFFLINE[..], &["--no-compress", "--watch-delete-unsent", "--watch-finished-after=100ms"]].concat(),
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
fn a_file_is_deleted_only_once_it_is_announced() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 7, 1)?;
    let (gateway, logger) = (&mesh["gateway-0"], mesh.root().join("logger"));
    fs::create_dir(&logger)?;
    watch(gateway, &logger, &["--watch-delete", "--watch-finished-after=0s"])?;
    gateway.put_replicated("first", b"1")?;
    mesh.converge()?;
    let far_side = || mesh.of(Role::Archive).skip(3);
    far_side().for_each(|archive| _ = archive.stop());
    fs::write(logger.join("level.csv"), "1\n")?;
    // Each takes a further look, and the second would have deleted the file.
    (0..3).try_for_each(|_| gateway.sync_without_quorum())?;
    assert!(logger.join("level.csv").exists());

    far_side().try_for_each(|archive| archive.start())?;
    wait_until("the file to be deleted", || Ok(files_under(&logger).is_empty()))?;
    assert_eq!(insisting(&mesh["analyst-0"], &["get", "gateway-0/level.csv"])?.stdout, b"1\n");
    Ok(())
}

#[test]
fn rows_are_saved_while_a_large_file_is_packed() -> Result<()> {
    let station = Station::new()?;
    // Samples of ten bits are the slowest to pack. The test ends long before they all are.
    let mut samples = noise_bytes(0, 200 * MIB);
    samples.iter_mut().skip(1).step_by(2).for_each(|high| *high %= 4);
    fs::write(station.logger.join("sound.raw"), samples)?;
    station.watch(&["--watch-gather-for=0s"])?;
    // The second look begins on the large file.
    (0..4).try_for_each(|row| station.log("alarm.csv", &format!("{row}\n")))?;
    let read = |name| insisting(station.analyst(), &["get", name]);
    wait_until("the rows", || Ok(read("gateway-0/alarm.csv")?.stdout == b"0\n1\n2\n3\n"))?;
    assert!(!read("gateway-0/sound.raw")?.status.success());
    Ok(())
}

#[test]
fn large_files_that_are_packed_in_turns_read_whole_even_if_one_is_deleted_meanwhile() -> Result<()> {
    let station = Station::new()?;
    let files = [(1, "a.raw"), (2, "b.raw")].map(|(seed, name)| {
        let mut samples = noise_bytes(seed, 4 * MIB);
        samples.iter_mut().skip(1).step_by(2).for_each(|high| *high %= 4);
        (name, samples)
    });
    files.iter().try_for_each(|(name, samples)| fs::write(station.logger.join(name), samples))?;
    station.watch(&["--watch-gather-for=0s"])?;
    (0..3).try_for_each(|row| station.log("alarm.csv", &format!("{row}\n")))?;
    fs::remove_file(station.logger.join("b.raw"))?;
    station.gateway().sync()?;
    for (name, samples) in files {
        assert!(station.analyst().get(format!("gateway-0/{name}"))? == samples);
    }
    Ok(())
}

#[test]
fn a_commit_is_on_the_loggers_card_before_it_is_saved() -> Result<()> {
    const LOGGER: &str = "import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript('pragma journal_mode=wal; pragma synchronous=normal; create table nothing_has_synced(a)')
os._exit(0)";
    let station = Station::new()?;
    let image = station.mesh.root().join("card");
    let Some(_card) = CoarseCard::mount(&image, &station.logger) else { return Ok(()) };
    assert!(
        Command::new("python3").args(["-c", LOGGER]).arg(station.logger.join("a.db")).status()?.success()
    );
    station.watch(&[])?;
    wait_until("a snapshot", || {
        Ok(station.gateway().sync().is_ok() && !station.versions("a.db")?.is_empty())
    })?;
    assert!(memchr::memmem::find(&fs::read(image)?, b"nothing_has_synced").is_some());
    Ok(())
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
    let read = attempt(station.analyst(), &["get", "gateway-0/level.csv"])?;
    assert!(read.status.success() && read.stdout == b"1\n2\n", "{read:?}");
    assert!(String::from_utf8_lossy(&read.stderr).contains("has retracted parts"), "{read:?}");
    let versions = station.versions("level.csv")?;
    assert!(versions[0].id == bad && versions[1].latest);
    assert_eq!(versions.iter().filter(|it| it.id == versions[1].id).count(), 1);
    Ok(())
}

#[test]
fn a_long_file_of_which_only_the_start_is_saved_again_is_unfinished_and_no_conflict() -> Result<()> {
    let rows = |first: u32| String::from_iter((first..1_800_000).map(|row| format!("{row:07},1\n")));
    let (station, old) = (Station::new()?, rows(0));
    fs::write(station.logger.join("level.csv"), &old)?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", &old)?;
    // Its first part ends before its last line, which waits for its ending.
    let draft = station.logger.with_file_name("draft");
    fs::write(&draft, format!("head\n{}a row that has not ended", rows(1_800_001 - (16 << 20) / 10)))?;
    // A gateway that saw the change would know this for another log, and the old one would only be listed aside.
    station.gateway().stop();
    fs::rename(draft, station.logger.join("level.csv"))?;
    station.watch(&[])?;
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

/// A station whose laptop, gateway and logger's folder an earlier build left, with new archives.
fn thawed(archive: &str) -> Result<Station> {
    let mut mesh = Fleet::empty(Launcher::new(BINARY)?, &std::env::temp_dir())?;
    let (analyst, gateway, root) = (mesh.add(Role::Analyst), mesh.add(Role::Gateway), mesh.root().to_owned());
    let frozen = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/answers").join(archive);
    assert!(Command::new("tar").arg("-xf").arg(frozen).arg("-C").arg(&root).status()?.success());
    mesh.enrol(Role::Archive, 3)?.iter().try_for_each(|archive| archive.start())?;
    for (node, verb) in [(analyst, "export"), (gateway, "import")] {
        node.output(node.command([verb, &*root.join("roster").to_string_lossy()]))?;
    }
    Ok(Station { mesh, logger: root.join("logger") })
}

/// `freeze-watched.sh` says what that build had saved. Every file here has another inode than it had then.
#[test]
fn files_that_the_last_build_to_join_them_had_begun_go_on_with_no_row_lost_or_doubled() -> Result<()> {
    const COMMIT: &str = "import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript(sys.argv[2])
print(db.execute('select * from r').fetchall())";
    let sqlite =
        |path: PathBuf, sql| Command::new("python3").args(["-c", COMMIT]).arg(path).arg(sql).output();
    let station = thawed("watched-at-090a275.tar.gz")?;
    let path = |name: &str| station.logger.join(name);
    for (name, bytes) in [("joined.csv", &b"5,1\n"[..]), ("half.csv", b"34\n"), ("wide.csv", b"2\0\n\0")] {
        File::options().append(true).open(path(name))?.write_all(bytes)?;
    }
    fs::rename(path("rotated.csv"), path("rotated.1.csv"))?;
    for (name, text) in [
        ("rotated.csv", "1001,1.5\n"),
        ("deleted.csv", "3,1\n"),
        ("emptied.csv", "3,2\n"),
        ("state.txt", "ON\n"),
    ] {
        fs::write(path(name), text)?;
    }
    assert_eq!(sqlite(path("station.db"), "insert into r values (2)")?.stdout, b"[(1,), (2,)]\n");
    station.watch(&[])?;

    let rotated = String::from_iter((1..=1000).map(|row| format!("{row},1.5\n")));
    let [wide, database] = ["wide.csv", "station.db"]
        .map(|name| String::from_utf8_lossy(&fs::read(path(name)).unwrap()).into_owned());
    let files = [
        ("joined.csv", "1,1\n2,1\n3,1\n4,1\n5,1\n"),
        ("half.csv", "1,1234\n2,1234\n"),
        ("wide.csv", &wide),
        ("rotated.1.csv", &rotated),
        ("rotated.csv", "1001,1.5\n"),
        ("deleted.csv~", "1,1\n2,1\n"),
        ("deleted.csv", "3,1\n"),
        ("emptied.csv~", "1,2\n2,2\n"),
        ("emptied.csv", "3,2\n"),
        // That build kept nothing that tells this one from a short log.
        ("state.txt~", "OK\n"),
        ("state.txt", "ON\n"),
        ("station.db", &database),
        ("station.db-wal", ""),
        ("station.db-shm", ""),
    ];
    // The one warning is of that build's versions of the database.
    let said = station.warnings_once_it_lists(&files)?;
    assert!(said.lines().count() == 1 && said.contains("they were overwritten"), "{said}");
    assert!(files.iter().all(|(name, _)| said.contains(name) == (*name == "station.db")), "{said}");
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
    let station = thawed("first-release.tar.gz")?;
    let analyst = station.analyst();
    analyst.output(analyst.command(["import", &station.mesh.root().join("courier").to_string_lossy()]))?;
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
fn the_rows_of_a_card_that_went_on_otherwise_are_listed_and_warn_until_that_is_settled() -> Result<()> {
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
    let listed = |theirs| station.wait_to_list(&[("level.csv", "1\n5\n6\n"), ("level.csv~", theirs)]);
    assert_eq!((station.read("level.csv")?, listed("1\n2\n3\n4\n")?), (Read::plainly("1\n5\n6\n"), 1));

    let other = station.versions("level.csv")?.remove(1).id;
    assert_eq!(exit_code(station.analyst(), &["settle", &other])?, 0);
    assert_eq!(listed("1\n2\n3\n4\n")?, 0);
    assert_eq!(exit_code(station.analyst(), &["settle", "--undo", &other])?, 0);
    assert_eq!(listed("1\n2\n3\n4\n")?, 1);

    // To hide one wrong row says nothing of the good ones before it.
    let mut names = Vec::new();
    station
        .analyst()
        .each_line(&["ls", "--names", "gateway-0/level~"], |it: serde_json::Value| names.push(it))?;
    assert_eq!(exit_code(station.analyst(), &["retract", names[0]["name"].as_str().unwrap()])?, 1);
    assert_eq!(exit_code(station.analyst(), &["retract", &other])?, 0);
    let theirs = attempt(station.analyst(), &["get", names[0]["name"].as_str().unwrap()])?;
    let said = String::from_utf8_lossy(&theirs.stderr);
    assert_eq!(theirs.stdout, b"1\n2\n3\n");
    assert!(said.contains("has retracted parts") && said.contains("may have rows that"), "{said}");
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
    println!("the gateway has taken {own} KiB, besides its code");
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
    println!("the gateway has taken {own} KiB, besides its code");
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
    assert_eq!(exit_code(gateway, &["put", "--new-versions", "--tar", &path.to_string_lossy()])?, 0);
    assert_eq!(exit_code(gateway, &["sync"])?, 0);
    analyst.stop();
    // Filling the catalog is no part of this. A listing does that, where a read would skip.
    assert_eq!(exit_code(analyst, &["ls", "gateway-0/level.csv"])?, 0);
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
