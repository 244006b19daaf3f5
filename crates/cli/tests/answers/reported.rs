//! A loss at the end of a log, of which only its gateway's account tells. Every way of reading goes by that.

use std::fs;
use std::path::PathBuf;

use blindmesh_sync::courier::{Entry, Found, Scanner};

use crate::field::*;
use crate::whole::rescue;

const GET: [&str; 2] = ["get", "gateway-0/rating.txt"];

/// Saves a version, which rots on the card before it is sent.
pub fn lose(gateway: &Node, name: &str) -> Result<()> {
    gateway.put(name, &noise_bytes(0, 50_000))?;
    let log = outbox_log(gateway);
    let written = fs::read(&log)?.iter().rposition(|&byte| byte != 0).expect("it has an object");
    spoil(&log, written as u64 - 20_000, 16)
}

/// The gateway has lost the newest version and written that off. Every archive and `analyst-0` have heard of both, and
/// `analyst-1` has been shut.
fn after_a_loss() -> Result<Fleet> {
    let mut fleet = mesh()?;
    fleet.enrol(Role::Analyst, 1)?;
    fleet["analyst-0"].sync()?;
    let gateway = &fleet["gateway-0"];
    gateway.put_replicated("rating.txt", b"older")?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    fleet
        .of(Role::Archive)
        .try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["sync"])?], [0, 0]);
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))?;
    wait_until("the report", || Ok(exit_code(&fleet["analyst-0"], &GET)? == UNHEALTHY))?;
    Ok(fleet)
}

#[test]
fn the_first_read_of_a_laptop_that_was_shut_stops_for_a_reported_loss() -> Result<()> {
    assert_eq!(exit_code(&after_a_loss()?["analyst-1"], &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn a_laptop_that_keeps_only_its_own_stops_for_a_reported_loss() -> Result<()> {
    let fleet = after_a_loss()?;
    fleet["analyst-1"].set_flags(["--keep", "own"]);
    fleet["analyst-1"].start()?;
    assert_eq!(exit_code(&fleet["analyst-1"], &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn every_laptop_warns_of_a_reported_loss_once_its_gateway_is_removed() -> Result<()> {
    let fleet = after_a_loss()?;
    assert_eq!(exit_code(&fleet["analyst-0"], &["remove", "gateway-0", "--yes"])?, 0);
    for laptop in fleet.of(Role::Analyst) {
        let read = doubted(laptop, &GET)?;
        assert!(
            read.stdout == b"older" && String::from_utf8_lossy(&read.stderr).contains("lost"),
            "{read:?}"
        );
    }
    Ok(())
}

#[test]
fn a_loss_that_a_removal_does_not_trust_still_stops_reads_until_it_is_written_off() -> Result<()> {
    let mut fleet = mesh()?;
    fleet.enrol(Role::Analyst, 1)?;
    let (admin, archive, gateway) = (&fleet["analyst-0"], &fleet["archive-0"], &fleet["gateway-0"]);
    admin.sync()?;
    gateway.put_replicated("rating.txt", b"older")?;
    lose(gateway, "rating.txt")?;
    let stick = fleet.root().join("stick").to_string_lossy().into_owned();
    assert_eq!(exit_code(gateway, &["verify"])?, UNHEALTHY);
    attempt(gateway, &["export", &stick])?;
    assert_eq!(exit_code(admin, &["remove", "gateway-0", "--yes", "--not-stolen", "--unclosed"])?, 0);
    assert_eq!(exit_code(admin, &["import", &stick])?, 0);
    wait_until("the account", || Ok(exit_code(&fleet["analyst-1"], &GET)? == UNHEALTHY))?;
    for laptop in fleet.of(Role::Analyst) {
        let read = doubted(laptop, &GET)?;
        assert!(
            read.stdout == b"older" && String::from_utf8_lossy(&read.stderr).contains("lost"),
            "{read:?}"
        );
    }
    archive.wait_for("the removal", |status| status.roster.removed == 1)?;
    archive.sync()?;
    archive.stop();
    let (code, _, said) = rescue(&fleet, &[])?;
    assert!(code == UNHEALTHY && said.contains("is lost"), "{code}: {said}");

    archive.start()?;
    assert_eq!(exit_code(admin, &["write-off"])?, 0);
    for laptop in fleet.of(Role::Analyst) {
        assert_eq!(attempt(laptop, &GET)?.stdout, b"older");
    }
    Ok(())
}

#[test]
fn recover_read_tells_of_a_reported_loss() -> Result<()> {
    let fleet = after_a_loss()?;
    fleet["archive-0"].stop();
    let (code, _, said) = rescue(&fleet, &[])?;
    assert!(code == UNHEALTHY && said.contains("is lost"), "{code}: {said}");
    Ok(())
}

#[test]
fn recover_read_tells_of_a_removed_gateways_loss_and_only_warns_once_that_is_written_off() -> Result<()> {
    let fleet = after_a_loss()?;
    assert_eq!(exit_code(&fleet["analyst-0"], &["remove", "gateway-0", "--yes"])?, 0);
    fleet["archive-0"].wait_for("the removal", |status| status.roster.removed == 1)?;
    fleet["archive-0"].stop();
    let (code, _, said) = rescue(&fleet, &[])?;
    assert!(code == UNHEALTHY && said.contains("is lost"), "{code}: {said}");

    fleet["archive-0"].start()?;
    assert_eq!(exit_code(&fleet["analyst-0"], &["write-off"])?, 0);
    let written_off = fleet["analyst-0"].status()?.roster.digest;
    fleet["archive-0"].wait_for("the write-off", |status| status.roster.digest == written_off)?;
    fleet["archive-0"].stop();
    let (code, files, said) = rescue(&fleet, &[])?;
    assert!(code == 0 && files["rating.txt"] == "older" && said.contains("is lost"), "{code}: {said}");
    Ok(())
}

#[test]
fn only_an_admin_writes_off_a_loss_and_that_holds_on_every_laptop() -> Result<()> {
    let mut fleet = after_a_loss()?;
    let other = fleet.add(Role::Analyst);
    let (admin, other) = (&fleet["analyst-0"], &other);
    fleet.admit(admin, std::slice::from_ref(other), false)?;
    admin.sync()?;
    let refused = attempt(other, &["write-off"])?;
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("only an admin"));
    assert_eq!([exit_code(other, &GET)?, exit_code(admin, &["write-off", "--dry-run"])?], [UNHEALTHY, 0]);
    assert_eq!([exit_code(admin, &GET)?, exit_code(admin, &["write-off"])?], [UNHEALTHY, 0]);
    other.wipe()?;
    assert_eq!([exit_code(admin, &GET)?, exit_code(other, &GET)?], [0, 0]);
    Ok(())
}

#[test]
fn a_write_off_shows_each_stations_losses_and_accepts_only_those_that_were_meant() -> Result<()> {
    let mut fleet = after_a_loss()?;
    fleet.enrol(Role::Gateway, 1)?;
    let (admin, second) = (&fleet["analyst-0"], &fleet["gateway-1"]);
    admin.sync()?;
    second.put_replicated("rating.txt", b"older")?;
    lose(second, "rating.txt")?;
    assert_eq!(exit_code(second, &["sync"])?, 1);
    let reads = || -> Result<_> {
        Ok([exit_code(admin, &GET)?, exit_code(admin, &["get", "gateway-1/rating.txt"])?])
    };

    let plan = String::from_utf8_lossy(&attempt(admin, &["write-off", "--dry-run"])?.stderr).into_owned();
    assert!(
        plan.contains("gateway-0: 1 object damaged") && plan.contains("gateway-1: 1 object damaged"),
        "{plan}"
    );
    assert_eq!([exit_code(admin, &["write-off"])?, exit_code(admin, &["write-off", "gateway-2"])?], [1, 1]);
    assert_eq!(reads()?, [UNHEALTHY, UNHEALTHY]);
    assert_eq!(exit_code(admin, &["write-off", "gateway-0"])?, 0);
    assert_eq!(reads()?, [0, UNHEALTHY]);
    Ok(())
}

#[test]
fn an_admins_write_off_ends_the_alert_of_a_card_that_is_never_heard_again() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, admin, stick) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("stick"));
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
    assert_eq!(exit_code(admin, &["import", stick.to_str().unwrap()])?, 0);
    fleet
        .of(Role::Archive)
        .try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    assert_eq!(exit_code(admin, &["write-off"])?, 0);
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))
}

#[test]
fn a_loss_outlasts_any_two_archives_and_counts_as_no_object() -> Result<()> {
    let fleet = after_a_loss()?;
    fleet["gateway-0"].wipe()?;
    for (emptied, last) in
        [(["archive-0", "archive-1"], "archive-2"), (["archive-1", "archive-2"], "archive-0")]
    {
        emptied.iter().try_for_each(|&archive| fleet[archive].wipe())?;
        emptied.iter().try_for_each(|&archive| fleet[archive].start())?;
        emptied.iter().try_for_each(|&archive| fleet[archive].sync().map(drop))?;
        assert_eq!(fleet[last].status()?.objects.known, 1);
    }
    assert_eq!(exit_code(&fleet["analyst-1"], &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn a_card_that_lay_in_a_drawer_does_not_give_its_version_for_one_that_the_next_has_lost() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put_replicated("first", b"1.42")?;
    gateway.wipe()?;
    gateway.put("rating.txt", b"older")?;
    let drawer = Image::of(gateway)?;
    gateway.wipe()?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    drawer.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(exit_code(&fleet["analyst-0"], &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn a_card_that_keeps_no_write_signs_the_same_account_at_each_start() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put_replicated("rating.txt", b"older")?;
    lose(gateway, "rating.txt")?;
    let (image, mut accounts) = (Image::of(gateway)?, Vec::new());
    for boot in 0..2 {
        let (stick, mut scanner) = (fleet.root().join(format!("stick-{boot}")), Scanner::default());
        image.restore(gateway)?;
        assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
        scanner.push(&fs::read(stick)?);
        while let Some(found) = scanner.scan() {
            if let Found::Entry(parcel @ Entry::Parcel(_)) = found {
                accounts.push(parcel.to_bytes());
            }
        }
    }
    assert!(accounts.len() == 2 && accounts[0] == accounts[1], "{accounts:?}");
    Ok(())
}

#[test]
fn a_couriers_receipts_for_an_account_keep_it_out_of_the_next_file() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, laptop) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let stick = |name: &str| fleet.root().join(name).display().to_string();
    gateway.set_flags(OFFLINE);
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["export", &stick("out")])?, UNHEALTHY);
    assert_eq!(exit_code(laptop, &["import", &stick("out")])?, 0);
    assert_eq!(exit_code(laptop, &["export", &stick("back")])?, 0);
    assert_eq!(exit_code(gateway, &["import", &stick("back")])?, 0);
    assert_eq!(exit_code(gateway, &["export", &stick("next")])?, UNHEALTHY);
    let mut scanner = Scanner::default();
    scanner.push(&fs::read(stick("next"))?);
    let mut found = std::iter::from_fn(|| scanner.scan());
    assert!(!found.any(|it| matches!(it, Found::Entry(Entry::Parcel(_)))));
    Ok(())
}

#[test]
fn a_write_off_does_not_cover_the_next_object_that_is_lost() -> Result<()> {
    let fleet = after_a_loss()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let write_off = || -> Result<_> { Ok([exit_code(analyst, &["write-off"])?, exit_code(analyst, &GET)?]) };
    assert_eq!(write_off()?, [0, 0]);
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    fleet
        .of(Role::Archive)
        .try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);

    // It still covers those two when the log shows them.
    assert_eq!(write_off()?, [0, 0]);
    assert_eq!(exit_code(gateway, &["write-off"])?, 0);
    gateway.put_replicated("other", b"")?;
    assert_eq!(exit_code(analyst, &GET)?, 0);
    Ok(())
}

#[test]
fn a_gateway_that_imports_a_couriers_file_passes_on_the_loss_that_it_tells_of() -> Result<()> {
    for has_objects in [true, false] {
        let mut fleet = mesh()?;
        fleet.enrol(Role::Gateway, 1)?;
        fleet["analyst-0"].sync()?;
        let (gateway, linked, stick) = (&fleet["gateway-0"], &fleet["gateway-1"], fleet.root().join("stick"));
        gateway.put("rating.txt", b"older")?;
        if !has_objects {
            gateway.sync()?;
        }
        lose(gateway, "rating.txt")?;
        assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
        assert_eq!(exit_code(linked, &["import", stick.to_str().unwrap()])?, 0);
        if !has_objects {
            linked.sync()?;
        }
        assert_eq!(exit_code(&fleet["analyst-0"], &GET)?, UNHEALTHY, "{has_objects}");
    }
    Ok(())
}

/// The stopped gateway's next start sets its log aside.
fn stopped_with_a_backlog() -> Result<Fleet> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    // It keeps no copy by which a start could tell that these are replicated.
    fs::write(gateway.dir().join("config.toml"), "disk-budget = '50kB'")?;
    gateway.start()?;
    gateway.put_replicated("rating.txt", b"older")?;
    gateway.put_replicated("photo", &noise_bytes(0, 60_000))?;
    gateway.put_replicated("second", b"2")?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    gateway.put("third", b"3")?;
    gateway.stop();
    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    Ok(fleet)
}

/// Reads of one sector of the log `NAME` wait for as long as the file that `HANG` names is there, or fail if that has bytes.
const HANGING_SECTOR: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    int is_in_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "NAME");
    while (is_in_log && at <= 20000 && 20000 < at + length && !access(getenv("HANG"), F_OK)) {
        struct stat hang;
        if (!stat(getenv("HANG"), &hang) && hang.st_size) return errno = EIO, -1;
        sprintf(path, "%s.met", getenv("HANG"));
        close(creat(path, 0600));
        usleep(50000);
    }
    return syscall(SYS_pread64, fd, to, length, at);
}
"#;

/// Has the gateway set its log aside. Once it has been started, a sector there hangs while the file that this returns exists.
fn prepare_a_hang(fleet: &Fleet) -> Result<PathBuf> {
    let (gateway, hang) = (&fleet["gateway-0"], fleet.root().join("hang"));
    let names = || -> Result<Vec<String>> {
        let entries = fs::read_dir(gateway.dir().join("data/outbox"))?;
        Ok(entries.flatten().map(|it| it.file_name().to_string_lossy().into_owned()).collect())
    };
    // The next save begins another log.
    gateway.status()?;
    let log =
        names()?.iter().find_map(|it| Some(it.strip_prefix("aside-")?.to_owned())).expect("it is aside");
    gateway.put("fourth", b"4")?;
    preload(gateway, &HANGING_SECTOR.replace("NAME", &log))?;
    gateway.set_env("HANG", hang.to_str().unwrap());
    Ok(hang)
}

#[test]
fn a_sector_that_hangs_in_a_log_that_is_set_aside_stops_no_start_or_save() -> Result<()> {
    let fleet = stopped_with_a_backlog()?;
    let (gateway, hang) = (&fleet["gateway-0"], prepare_a_hang(&fleet)?);
    fs::write(&hang, "")?;

    gateway.start()?;
    gateway.put("fifth", b"5")?;
    wait_for_alert(gateway, "saved_lost")?;
    fs::remove_file(hang)?;
    wait_for_no_alert(gateway, "saved_lost")?;
    gateway.sync()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/fifth")?, b"5");
    Ok(())
}

#[test]
fn a_sector_that_hangs_in_a_log_that_is_set_aside_holds_up_no_later_log() -> Result<()> {
    let fleet = stopped_with_a_backlog()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let hang = prepare_a_hang(&fleet)?;
    fs::write(&hang, "")?;

    gateway.start()?;
    wait_until("the later log", || {
        Ok(attempt(analyst, &["get", "--stale", "gateway-0/fourth"])?.stdout == b"4")
    })?;
    wait_until("the rest of its own log", || {
        Ok(attempt(analyst, &["get", "--stale", "gateway-0/third"])?.stdout == b"3")
    })?;
    assert!(String::from_utf8_lossy(&attempt(gateway, &["write-off"])?.stderr).contains("hangs"));
    fs::remove_file(hang)?;
    wait_for_no_alert(gateway, "saved_lost")?;
    gateway.sync()?;
    assert_eq!(analyst.get("gateway-0/third")?, b"3");
    Ok(())
}

#[test]
fn a_sector_that_hangs_in_the_last_log_holds_up_only_the_object_that_lies_on_it() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, analyst, hang) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("hang"));
    let photos = [noise_bytes(0, 70_000), noise_bytes(1, 70_000)];
    gateway.put("0.jpg", &photos[0])?;
    gateway.put("1.jpg", &photos[1])?;
    let mut files = blindmesh_lab::harness::files_under(&gateway.data_dir().join("outbox")).into_iter();
    let log = files.find(|it| fs::metadata(it).is_ok_and(|it| it.len() > 140_000)).expect("both are in one");
    preload(gateway, &HANGING_SECTOR.replace("NAME", log.file_name().unwrap().to_str().unwrap()))?;
    gateway.set_env("HANG", hang.to_str().unwrap());
    fs::write(&hang, "")?;

    gateway.start()?;
    gateway.put("2.jpg", &noise_bytes(2, 70_000))?;
    for name in ["gateway-0/1.jpg", "gateway-0/2.jpg"] {
        wait_until(name, || Ok(attempt(analyst, &["get", "--stale", name])?.stdout.len() == 70_000))?;
    }
    wait_for_alert(gateway, "saved_lost")?;
    fs::remove_file(hang)?;
    wait_for_no_alert(gateway, "saved_lost")?;
    gateway.sync()?;
    assert!(analyst.get("gateway-0/0.jpg")? == photos[0]);
    Ok(())
}

#[test]
fn a_sector_that_begins_to_hang_in_a_log_that_is_set_aside_stops_no_save() -> Result<()> {
    let fleet = stopped_with_a_backlog()?;
    let (gateway, hang) = (&fleet["gateway-0"], prepare_a_hang(&fleet)?);
    // What fails is reviewed again and again.
    fs::write(&hang, "fails")?;
    gateway.start()?;
    assert_ne!(exit_code(gateway, &["sync"])?, 0);
    fs::write(&hang, "")?;
    wait_until("a read to hang", || Ok(hang.with_extension("met").exists()))?;

    // The first save of a start begins a chain.
    let saved = std::thread::scope(|scope| {
        let put = scope.spawn(|| gateway.put("fifth", b"5"));
        let saved = wait_until("the save", || Ok(put.is_finished()));
        fs::remove_file(&hang).map(|()| saved)
    });
    saved??;
    wait_for_no_alert(gateway, "saved_lost")?;
    gateway.sync()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/fifth")?, b"5");
    Ok(())
}

#[test]
fn a_stopped_gateway_reports_no_loss_of_a_log_that_it_has_only_set_aside() -> Result<()> {
    let fleet = stopped_with_a_backlog()?;
    let (gateway, analyst, stick) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("stick"));
    for _ in 0..2 {
        assert!(!gateway.status()?.has_alert("saved_lost"));
    }
    assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, 0);
    assert_eq!(exit_code(analyst, &["import", stick.to_str().unwrap()])?, 0);
    assert_eq!(analyst.get(GET[1])?, b"older");
    Ok(())
}

#[test]
fn an_import_tells_the_archives_of_a_loss_though_its_file_has_no_object() -> Result<()> {
    for importer in ["analyst-1", "gateway-1"] {
        let mut fleet = mesh()?;
        fleet.enrol(Role::Gateway, 1)?;
        fleet.enrol(Role::Analyst, 1)?;
        fleet["analyst-0"].sync()?;
        let (gateway, stick) = (&fleet["gateway-0"], fleet.root().join("stick"));
        gateway.put_replicated("rating.txt", b"older")?;
        lose(gateway, "rating.txt")?;
        assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
        assert_eq!(exit_code(&fleet[importer], &["import", stick.to_str().unwrap()])?, 0);
        wait_until("the report", || Ok(exit_code(&fleet["analyst-0"], &GET)? == UNHEALTHY))?;
    }
    Ok(())
}

#[test]
fn a_laptop_that_has_come_to_keep_only_its_own_shows_no_alert_that_has_ended() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    analyst.start()?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    wait_for_alert(analyst, "gateway_saved_lost")?;
    analyst.stop();
    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["sync"])?], [0, 0]);
    analyst.set_flags(["--keep", "own"]);
    analyst.start()?;
    wait_for_no_alert(analyst, "gateway_saved_lost")
}

#[test]
fn a_card_that_is_put_back_and_only_exports_ends_the_alert_of_its_loss() -> Result<()> {
    for importer in ["analyst-0", "gateway-1"] {
        let mut fleet = mesh()?;
        fleet.enrol(Role::Gateway, 1)?;
        fleet["analyst-0"].sync()?;
        let (gateway, sticks) = (&fleet["gateway-0"], std::cell::Cell::new(0));
        let carry = || -> Result<bool> {
            let stick = fleet.root().join(format!("stick-{}", sticks.replace(sticks.get() + 1)));
            attempt(gateway, &["export", stick.to_str().unwrap()])?;
            attempt(&fleet[importer], &["import", stick.to_str().unwrap()])?;
            fleet[importer].sync()?;
            Ok(fleet["archive-0"].status()?.alerts.iter().any(|it| it.code == "gateway_saved_lost"))
        };
        gateway.put("rating.txt", b"older")?;
        carry()?;
        let image = Image::of(gateway)?;
        lose(gateway, "rating.txt")?;
        wait_until("the alert", carry)?;
        image.restore(gateway)?;
        wait_until("its end", || Ok(!carry()?))?;
    }
    Ok(())
}

#[test]
fn what_a_gateway_has_told_of_a_loss_outlasts_a_crash_of_every_archive() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, archives) = (&fleet["gateway-0"], || fleet.of(Role::Archive));
    let crash = || {
        archives().for_each(|archive| archive.kill());
        archives().try_for_each(|archive| archive.start())
    };
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    crash()?;
    archives().try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["sync"])?], [0, 0]);
    crash()?;
    archives().try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))
}

#[test]
fn the_loss_of_a_new_cards_first_object_outlasts_its_alert_and_that_card() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("rating.txt", b"older")?;
    gateway.wipe()?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["sync"])?], [0, 0]);
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))?;
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);

    gateway.wipe()?;
    // It could have saved this before the loss, and have lain in a drawer since.
    gateway.put("unheard", b"")?;
    gateway.sync()?;
    let unheard = doubted(analyst, &["get", "gateway-0/unheard"])?;
    assert!(
        unheard.status.success() && String::from_utf8_lossy(&unheard.stderr).contains("is lost"),
        "{unheard:?}"
    );
    gateway.put_replicated("other", b"")?;
    let other = attempt(analyst, &["get", "gateway-0/other"])?;
    assert!(other.status.success() && other.stderr.is_empty(), "{other:?}");
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn an_old_cards_loss_does_not_pass_for_that_of_a_new_cards_first_object() -> Result<()> {
    let fleet = after_a_loss()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("rating.txt", b"newer")?;
    assert_eq!([exit_code(analyst, &["write-off"])?, exit_code(analyst, &GET)?], [0, 0]);
    gateway.wipe()?;
    lose(gateway, "rating.txt")?;
    gateway.put("other", b"")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    fleet
        .of(Role::Archive)
        .try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;
    assert_eq!([exit_code(analyst, &GET)?, exit_code(analyst, &["get", "gateway-0/other"])?], [UNHEALTHY, 0]);
    Ok(())
}

#[test]
fn a_couriers_file_tells_of_a_second_loss_behind_the_objects_that_it_carries() -> Result<()> {
    let fleet = after_a_loss()?;
    let (gateway, analyst, stick) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("stick"));
    gateway.put_replicated("other", b"")?;
    gateway.put("rating.txt", b"newer")?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
    attempt(analyst, &["import", stick.to_str().unwrap()])?;
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn the_loss_of_a_card_that_only_ever_exported_outlasts_the_visit_of_the_next() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, analyst, stick) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("stick"));
    gateway.put_replicated("rating.txt", b"older")?;
    gateway.wipe()?;
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["export", stick.to_str().unwrap()])?, UNHEALTHY);
    attempt(analyst, &["import", stick.to_str().unwrap()])?;
    fleet
        .of(Role::Archive)
        .try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;

    gateway.wipe()?;
    gateway.sync()?;
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))?;
    analyst.sync()?;
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn what_an_image_loses_is_not_forgotten_for_eight_earlier_losses_of_its_original() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    let lose_for_good = |name: &str| -> Result<()> {
        lose(gateway, name)?;
        assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &["write-off"])?], [1, 0]);
        gateway.sync().map(drop)
    };
    gateway.put_replicated("first", b"1.42")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("second", b"1.43")?;
    (0..8).try_for_each(|number| lose_for_good(&format!("photo-{number}")))?;
    gateway.put_replicated("rating.txt", b"older")?;

    image.restore(gateway)?;
    lose_for_good("rating.txt")?;
    wait_until("the report", || Ok(exit_code(&mesh["analyst-0"], &GET)? == UNHEALTHY))
}

#[test]
fn nor_is_it_for_eight_that_are_heard_of_after_it() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let sticks =
        Vec::from_iter((0..9).map(|it| mesh.root().join(format!("stick-{it}")).display().to_string()));
    gateway.put_replicated("first", b"1.42")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("second", b"1.43")?;
    for stick in &sticks[..8] {
        lose(gateway, "photo")?;
        assert_eq!(
            [exit_code(gateway, &["export", stick])?, exit_code(gateway, &["write-off"])?],
            [UNHEALTHY, 0]
        );
    }
    gateway.put("rating.txt", b"older")?;
    assert_eq!(exit_code(gateway, &["export", &sticks[8]])?, 0);

    image.restore(gateway)?;
    lose(gateway, "rating.txt")?;
    assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &["write-off"])?], [1, 0]);
    gateway.sync()?;
    analyst.sync()?;
    for stick in &sticks {
        assert_eq!(exit_code(analyst, &["import", stick])?, 0);
    }
    analyst.sync()?;
    assert_eq!(exit_code(analyst, &GET)?, UNHEALTHY);

    wait_until("a save that has heard of them all", || {
        gateway.sync()?;
        gateway.put_replicated("rating.txt", b"newest")?;
        let read = attempt(analyst, &GET)?;
        Ok(read.stdout == b"newest" && !String::from_utf8_lossy(&read.stderr).contains("lost"))
    })
}

#[test]
fn what_only_dark_archives_hold_is_not_called_lost_for_an_earlier_loss() -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    let archives = fleet.enrol(Role::Archive, 6)?;
    fleet.enrol(Role::Gateway, 1)?;
    let (gateway, analyst, (west, east)) = (&fleet["gateway-0"], &fleet["analyst-0"], archives.split_at(3));
    archives.iter().try_for_each(|archive| archive.start())?;
    analyst.sync()?;
    gateway.put_replicated("level", b"older")?;
    lose(gateway, "rating.txt")?;
    assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &["write-off"])?], [1, 0]);
    // It keeps no copy that it could offer to the other side.
    fs::write(gateway.dir().join("config.toml"), "disk-budget = '50kB'")?;
    gateway.start()?;
    gateway.put_replicated("rating.txt", b"newer")?;
    fleet.converge()?;

    east.iter().for_each(|archive| _ = archive.stop());
    gateway.put_unannounced("first", &noise_bytes(1, 70_000))?;
    west.iter().for_each(|archive| _ = archive.stop());
    east.iter().try_for_each(|archive| archive.start())?;
    gateway.put_unannounced("second", &noise_bytes(2, 70_000))?;
    // It tells these archives how far it is done.
    attempt(gateway, &["sync", "--timeout", "2s"])?;
    let said = String::from_utf8_lossy(&attempt(analyst, &GET)?.stderr).into_owned();
    assert!(said.contains("archives are dark") && !said.contains("lost"), "{said}");
    // The one that rotted still stops reads of what is older.
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level"])?, UNHEALTHY);

    // Nor is it counted as lost beside a loss that has yet to be written off, or by a laptop that reaches nobody.
    let assert_counts = |args: &[&str], lost: &str| -> Result<()> {
        let said = String::from_utf8_lossy(&attempt(analyst, args)?.stderr).into_owned();
        assert!(said.contains(&format!("At least {lost} lost: its disk")), "{said}");
        assert_eq!(said.matches("At least").count(), 1, "{said}");
        Ok(())
    };
    analyst.set_flags(OFFLINE);
    analyst.start()?;
    assert_counts(&["get", "--stale", "gateway-0/level"], "1 object of gateway-0 is")?;
    analyst.stop();
    gateway.stop();
    // No read is certain among half of the archives, so a gateway that kept to its check would send them nothing.
    gateway.set_env("BLINDMESH_PLANT", "skip-clearance");
    lose(gateway, "flow")?;
    attempt(gateway, &["sync", "--timeout", "2s"])?;
    wait_for_alert(&east[0], "gateway_saved_lost")?;
    assert_counts(&["get", "gateway-0/level"], "2 objects of gateway-0 are")?;
    Ok(())
}

#[test]
fn a_sync_succeeds_only_once_the_account_of_its_loss_is_announced() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 7, 1)?;
    let (gateway, far_side) = (&fleet["gateway-0"], || fleet.of(Role::Archive).skip(3));
    gateway.put_replicated("rating.txt", b"older")?;
    gateway.stop();
    // No read is certain among three of seven, so a gateway that kept to its check would send them nothing.
    gateway.set_env("BLINDMESH_PLANT", "skip-clearance");
    far_side().for_each(|archive| _ = archive.stop());
    lose(gateway, "rating.txt")?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["sync"])?], [0, UNHEALTHY]);
    far_side().try_for_each(|archive| archive.start())?;
    wait_until("the announcement", || Ok(exit_code(gateway, &["sync"])? == 0))?;
    assert_eq!(exit_code(&fleet["analyst-0"], &GET)?, UNHEALTHY);
    Ok(())
}

#[test]
fn a_file_goes_whole_after_the_write_off_of_a_base_that_has_rotted_everywhere() -> Result<()> {
    let fleet = mesh()?;
    let (gateway, admin, mut bytes) = (&fleet["gateway-0"], &fleet["analyst-0"], noise_bytes(1, 3 << 20));
    gateway.put_replicated("db", &bytes)?;
    gateway.stop();
    for holder in fleet.of(Role::Archive).map(|it| &**it).chain([gateway]) {
        for path in files_under(&holder.data_dir()) {
            if path.components().any(|it| it.as_os_str() == "large") && fs::metadata(&path)?.len() > 1 << 20 {
                spoil(&path, 1 << 20, 16)?;
            }
        }
    }
    assert_eq!(exit_code(admin, &["write-off", "gateway-0"])?, 0);
    attempt(gateway, &["sync"])?;
    bytes[9] ^= 1;
    gateway.put_replicated("db", &bytes)?;
    assert!(attempt(admin, &["get", "gateway-0/db"])?.stdout == bytes);
    Ok(())
}
