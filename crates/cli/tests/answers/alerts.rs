//! Whatever keeps data from being saved or replicated is an alert, with its cause and its cure.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::field::*;

#[test]
fn an_alert_says_what_to_do() -> Result<()> {
    let mesh = mesh()?;
    let said = attempt(&mesh["gateway-0"], &["status", "--check"])?;
    assert_eq!(said.status.code(), Some(UNHEALTHY));
    assert!(String::from_utf8_lossy(&said.stdout).contains("[stopped]\n  Start it with `blindmesh run`"));
    Ok(())
}

#[test]
fn a_gateways_alert_reaches_everyone_outlives_their_restarts_and_ends_with_its_cure() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let watchers = || mesh.nodes().iter().filter(|node| node.role() != Role::Gateway);
    gateway.put("secret-name", &noise_bytes(0, 10_000))?;
    spoil(&outbox_log(gateway), outbox_log(gateway).metadata()?.len() - 5_000, 1)?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);

    analyst.start()?;
    for node in watchers() {
        let message = wait_for_alert(node, "gateway_saved_lost")?;
        assert!(message.contains("gateway-0") && !message.contains("secret-name"), "{message}");
    }
    watchers().for_each(|node| _ = node.stop());
    for node in watchers() {
        assert!(node.status()?.has_alert("gateway_saved_lost"), "{} forgot", node.name());
    }
    watchers().try_for_each(|node| node.start())?;

    gateway.start()?;
    gateway.wait_for("its visit", |status| status.is_settled())?;
    assert_eq!(exit_code(gateway, &["write-off"])?, 0);
    watchers().try_for_each(|node| wait_for_no_alert(node, "gateway_saved_lost"))
}

#[test]
fn a_gateway_over_its_budget_still_tells_what_waits() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"1.42")?;
    for (seed, name) in (0..).zip(["second", "third"]) {
        gateway.put(name, &noise_bytes(seed, 100_000))?;
    }
    gateway.set_flags(["--monthly-budget", "1kB"]);
    gateway.start()?;
    analyst.start()?;
    wait_for_alert(analyst, "gateway_budget_spent")?;
    let report = report_of_gateway(analyst)?;
    assert_eq!((&report["waiting_objects"], &report["budget"]), (&2.into(), &1_000.into()));
    assert!((200_000..220_000).contains(&report["waiting_bytes"].as_u64().unwrap()), "{report}");
    assert!(report["spent"].as_u64() > Some(1_000) && report["saved_ago_s"].is_u64(), "{report}");

    gateway.stop();
    gateway.set_flags(["--monthly-budget", "1GB"]);
    gateway.start()?;
    wait_for_no_alert(analyst, "gateway_budget_spent")?;
    wait_until("the backlog to arrive", || Ok(report_of_gateway(analyst)?["waiting_objects"] == 0))
}

#[test]
fn a_gateway_that_boots_from_one_image_for_ever_goes_on_replicating() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"0")?;
    gateway.put("in the image", b"0")?;
    let (image, mut saved) = (Image::of(gateway)?, 2);
    for boot in 1..=40 {
        image.restore(gateway)?;
        // Each of these is a process of its own, and the second finds what the first has settled.
        for (number, size) in [(1, 10), (2, 30_000 * (boot % 3))] {
            gateway.put(&format!("day-{boot}-{number}"), &vec![boot as u8; size])?;
            gateway.sync()?;
            saved += 1;
        }
    }
    assert_eq!(analyst.sync()?.objects.known, saved);
    assert_eq!(analyst.get("gateway-0/day-40-1")?, [40; 10]);
    assert_eq!(mesh["archive-0"].status()?.alerts.len(), 0);
    Ok(())
}

#[test]
fn a_gateway_that_has_shifted_lists_each_object_once_and_reports_all_its_backlog() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"0")?;
    let image = Image::of(gateway)?;
    for boot in 1..=12 {
        image.restore(gateway)?;
        gateway.put_replicated(&format!("day-{boot}"), b"1.21")?;
    }
    let photos = (0..100).map(|number| (format!("photo-{number}"), noise_bytes(number, 100_000)));
    gateway.put_many(&[], photos, drop)?;
    gateway.put("newest", b"1.42")?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    analyst.start()?;
    wait_until("the newest to overtake", || Ok(gateway.status()?.objects.unreplicated <= 100))?;

    let listed: Vec<_> = gateway.ls()?.into_iter().map(|object| object.id).collect();
    assert_eq!(listed.iter().collect::<HashSet<_>>().len(), listed.len());
    wait_until("the report", || Ok(report_of_gateway(analyst)?["waiting_objects"].as_u64() > Some(0)))?;
    let waiting = report_of_gateway(analyst)?["waiting_objects"].as_u64();
    assert!(waiting > Some(90), "{waiting:?}");
    Ok(())
}

#[test]
fn a_gateway_that_forks_its_log_until_it_is_refused_is_noticed_and_can_be_cured() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"0")?;
    let image = Image::of(gateway)?;
    gateway.set_env("BLINDMESH_PLANT", "ignore-frontier");
    for boot in 1..=33 {
        image.restore(gateway)?;
        gateway.put(&format!("day-{boot}"), b"1.42")?;
        if boot < 33 {
            gateway.sync()?;
        }
    }
    gateway.start()?;
    analyst.start()?;
    wait_for_alert(gateway, "batch_refused")?;
    wait_for_alert(analyst, "gateway_batch_refused")?;
    assert!(wait_for_alert(&mesh["archive-0"], "fork_refused")?.contains("gateway-0"));
    gateway.stop();
    mesh["archive-0"].stop();
    mesh["archive-0"].start()?;
    assert!(mesh["archive-0"].status()?.has_alert("fork_refused"), "a restart has ended it");

    gateway.wipe()?;
    gateway.put_replicated("day-33", b"1.42")?;
    wait_for_no_alert(analyst, "gateway_batch_refused")?;
    wait_for_no_alert(&mesh["archive-0"], "fork_refused")
}

#[test]
fn too_few_archives_and_then_three_at_one_site_are_alerts() -> Result<()> {
    let mut mesh = Fleet::found(BINARY)?;
    mesh["analyst-0"].put("level", b"1.42")?;
    assert!(mesh["analyst-0"].status()?.has_alert("too_few_archives"));

    for site in ["oslo", "oslo", "oslo", "rome"] {
        let archive = mesh.add(Role::Archive);
        archive.set_site(site);
        mesh.admit(&mesh["analyst-0"], &[archive], false)?;
    }
    ["archive-0", "archive-1", "archive-2", "analyst-0"].iter().try_for_each(|name| mesh[name].start())?;
    assert!(wait_for_alert(&mesh["analyst-0"], "one_site")?.contains("oslo"));
    mesh["archive-3"].start()?;
    mesh["analyst-0"].wait_for("no alerts", |status| status.alerts.is_empty()).map(drop)
}

fn report_of_gateway(node: &Node) -> Result<Value> {
    let mut report = Value::Null;
    node.each_line(&["members"], |mut line: Value| {
        if line["name"] == "gateway-0" {
            report = line["report"].take();
        }
    })?;
    Ok(report)
}

#[test]
fn a_write_that_fails_is_an_alert_until_one_succeeds() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    mesh.start_all()?;
    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=pwritev:error=EDQUOT", "-p"]);
    let mut strace = strace.arg(gateway.pid().unwrap().to_string()).stderr(Stdio::piped()).spawn()?;
    let mut says = BufReader::new(strace.stderr.take().unwrap()).lines();
    let greeting = says.next().unwrap()?;
    let alert = greeting.contains("attached").then(|| {
        assert!(gateway.put("refused", b"1.42").is_err());
        gateway.sync().and_then(|_| wait_for_alert(analyst, "gateway_disk_errors"))
    });
    strace.kill()?;
    strace.wait()?;
    let Some(alert) = alert else {
        blindmesh_links::skip_test(greeting);
        return Ok(());
    };
    assert!(alert?.contains("gateway-0"));
    assert!(wait_for_alert(gateway, "disk_errors")?.contains("writing in data/outbox: Disk quota exceeded"));

    gateway.put_replicated("taken", b"1.57")?;
    wait_for_no_alert(analyst, "gateway_disk_errors")
}

#[test]
fn a_file_system_without_locks_or_fsync_is_refused_in_plain_words() -> Result<()> {
    let mesh = mesh()?;
    let cases = [
        ("flock:error=ENOLCK", "this file system has no locks"),
        ("flock:retval=0", "this file system ignores locks"),
        ("fsync,fdatasync:error=EINVAL", "this file system has no fsync"),
    ];
    for ((injected, words), command) in cases.into_iter().flat_map(|case| [(case, "run"), (case, "status")]) {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-o", "/dev/null", "-e", &format!("inject={injected}"), BINARY, command, "--dir"]);
        let said = String::from_utf8(strace.arg(mesh["gateway-0"].dir()).output()?.stderr).unwrap();
        if said.starts_with("strace:") {
            blindmesh_links::skip_test(said);
            break;
        }
        assert!(said.contains(words) && said.contains("put the folder on a local disk"), "{command}: {said}");
    }
    Ok(())
}

#[test]
fn a_node_that_has_just_started_does_not_say_that_nothing_is_wrong_while_copies_are_missing() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, witness) = (&mesh["analyst-0"], &mesh["archive-0"]);
    let said_by_sync = || {
        Ok::<_, std::io::Error>(
            String::from_utf8_lossy(&analyst.plain_command(["sync"]).output()?.stdout).into_owned(),
        )
    };
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    wait_until("all to be well", || Ok(said_by_sync()?.contains("Nothing is wrong")))?;

    mesh["archive-2"].kill();
    let said = said_by_sync()?;
    assert!(!said.contains("Nothing is wrong") && said.contains("archive-2"), "{said}");
    witness.stop();
    witness.start()?;
    assert_eq!(exit_code(witness, &["status", "--check"])?, UNHEALTHY);

    // Every archive now answers, and the object is on too few of them.
    mesh["archive-2"].wipe()?;
    analyst.remove("archive-2", &["--force"])?;
    let said = said_by_sync()?;
    assert!(said.contains("below three copies since it started"), "{said}");
    Ok(())
}

#[test]
fn a_check_finds_a_node_stopped_though_another_command_has_taken_its_stand_in_online() -> Result<()> {
    let mesh = mesh()?;
    let (analyst, copy) = (&mesh["analyst-0"], mesh.root().join("copy"));
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    // For ten seconds, the stand-in cannot tell whether this one is dark.
    mesh["archive-2"].kill();
    let mut follow = analyst.plain_command(["get", "-r", "gateway-0/", "--follow", "-o"]);
    let mut follow = follow.arg(&copy).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let has_read = wait_until("the copy", || Ok(copy.exists()));
    let check = attempt(analyst, &["status", "--check"]);
    follow.kill().and_then(|()| follow.wait())?;
    let said = String::from_utf8_lossy(&has_read.and(check)?.stdout).into_owned();
    assert!(said.contains("[stopped]"), "{said}");
    Ok(())
}

#[test]
fn a_write_off_ends_the_damage_of_what_every_archive_has_lost() -> Result<()> {
    for folder in ["segments", "large"] {
        let mesh = mesh()?;
        let archive = &mesh["archive-0"];
        mesh["gateway-0"].put_replicated("photo", &noise_bytes(0, MIB))?;
        mesh.of(Role::Archive).for_each(|each| _ = each.stop());
        for each in mesh.of(Role::Archive) {
            std::fs::remove_dir_all(each.data_dir().join(folder))?;
            each.start()?;
        }
        for each in mesh.of(Role::Archive) {
            assert_eq!(exit_code(each, &["verify"])?, UNHEALTHY);
        }
        wait_for_alert(archive, "damaged")?;
        wait_until("the write-off", || {
            Ok(exit_code(archive, &["write-off"])? == 0 && !archive.status()?.has_alert("damaged"))
        })?;
        assert_eq!(exit_code(archive, &["verify"])?, 0, "{folder}");
    }
    Ok(())
}

#[test]
fn a_laptop_that_keeps_only_its_own_objects_counts_copies_and_passes_its_check() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    analyst.set_flags(["--keep", "own"]);
    analyst.start()?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    assert_eq!(analyst.sync()?.copies, [0, 0, 0, 1]);
    assert_eq!(exit_code(analyst, &["status", "--check"])?, 0);
    mesh["archive-0"].kill();
    wait_for_alert(analyst, "below_three")?;
    assert_eq!(analyst.ls()?[0].copies, Some(2));
    Ok(())
}

#[test]
fn an_archives_sync_fails_while_enough_others_are_dark_to_hide_a_replicated_object() -> Result<()> {
    let fleet = Fleet::running(env!("CARGO_BIN_EXE_blindmesh"), 0, 5, 1)?;
    let archive = &fleet["archive-0"];
    fleet.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    ["archive-2", "archive-3"].iter().for_each(|name| fleet[*name].kill());
    archive.sync()?;
    fleet["archive-4"].kill();
    assert_eq!(exit_code(archive, &["sync", "--timeout=3s"])?, 1);

    fleet["analyst-0"].remove("archive-4", &["--force", "--sync-timeout=1s"])?;
    fleet["archive-2"].start()?;
    fleet["archive-3"].start()?;
    archive.sync().map(drop)
}

#[test]
fn a_laptops_sync_says_that_it_cannot_tell_as_soon_as_three_archives_are_dark() -> Result<()> {
    let fleet = Fleet::running(env!("CARGO_BIN_EXE_blindmesh"), 0, 6, 1)?;
    let laptop = &fleet["analyst-0"];
    let is_sure = || {
        let sync = attempt(laptop, &["sync", "--json"])?;
        let is_sure = serde_json::from_slice::<Value>(&sync.stdout)?["unsure"].is_null();
        assert!(sync.status.success() || sync.status.code() == Some(UNHEALTHY) && !is_sure, "{sync:?}");
        Ok(is_sure)
    };
    fleet.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    wait_until("the laptop to hear every archive", is_sure)?;
    fleet.of(Role::Archive).take(3).for_each(|archive| archive.kill());
    assert!(!is_sure()?);
    Ok(())
}

#[test]
fn a_gateway_with_no_clock_gets_its_budget_back_when_the_archives_month_ends() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    set_clock(gateway, "@1970-01-02 00:00:00");
    gateway.set_flags(["--monthly-budget", "300kB"]);
    gateway.start()?;
    let mut photo = 0;
    wait_until("the budget to be spent", || {
        let status = gateway.status()?;
        if status.objects.unreplicated == 0 {
            photo += 1;
            gateway.put(&format!("photo-{photo}"), &noise_bytes(photo, 50_000))?;
        }
        Ok(status.has_alert("budget_spent"))
    })?;
    gateway.put("waiting", b"1.42")?;
    gateway.stop();

    for archive in mesh.of(Role::Archive) {
        archive.stop();
        set_clock(archive, "+100d");
        archive.start()?;
    }
    gateway.start()?;
    gateway.wait_for("its backlog to leave", |status| status.objects.unreplicated == 0).map(drop)
}

#[test]
fn no_one_archive_whose_clock_is_stuck_keeps_a_budget_from_renewing() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    set_clock(gateway, "@1970-01-02 00:00:00");
    gateway.set_flags(["--monthly-budget", "300kB"]);
    let spent = r#"{"month": "2031-01", "spent": 300000, "budget": 300000, "by_archives": true}"#;
    // One of them is the archive that the gateway goes to first.
    for stuck in mesh.of(Role::Archive) {
        for archive in mesh.of(Role::Archive) {
            archive.stop();
            let month = if archive.name() == stuck.name() { 1 } else { 2 };
            set_clock(archive, &format!("@2031-0{month}-15 00:00:00"));
            archive.start()?;
        }
        gateway.put(stuck.name(), b"1.42")?;
        std::fs::write(gateway.data_dir().join("spending.json"), spent)?;
        gateway.start()?;
        gateway.wait_for("its backlog to leave", |status| status.objects.unreplicated == 0)?;
        gateway.stop();
    }
    Ok(())
}

#[test]
fn a_stall_ends_once_a_courier_has_had_something_replicated() -> Result<()> {
    let fleet = mesh()?;
    let gateway = &fleet["gateway-0"];
    gateway.put_replicated("level", b"1")?;
    fleet.of(Role::Archive).skip(1).for_each(|archive| _ = archive.stop());
    gateway.start()?;
    gateway.put("level", b"2")?;
    wait_until("the stall to be noted", || Ok(gateway.dir().join("data/files/stuck").exists()))?;
    gateway.stop();
    assert!(gateway.status()?.has_alert("not_replicating"));

    fleet.of(Role::Archive).skip(1).try_for_each(|archive| archive.start())?;
    let [home, outward] = ["home", "outward"].map(|file| fleet.root().join(file).display().to_string());
    assert_eq!(exit_code(gateway, &["export", &home])?, 0);
    assert_eq!(exit_code(&fleet["analyst-0"], &["import", &home])?, 0);
    assert_eq!(exit_code(&fleet["analyst-0"], &["export", &outward])?, 0);
    // So something waits throughout.
    gateway.put("level", b"3")?;
    assert_eq!(exit_code(gateway, &["import", &outward])?, 0);
    assert!(!gateway.status()?.has_alert("not_replicating"));
    Ok(())
}
