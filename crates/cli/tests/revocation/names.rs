//! A name belongs for good to its first admission, whatever a thief or a stale admin signs.

use std::sync::Arc;
use std::time::SystemTime;

use blindmesh_lab::harness::{Node, Result, Role, wait_until};
use blindmesh_node::Folder;
use blindmesh_roster::{Deed, Profile, Request, Trust};
use blindmesh_seal::Heads;
use serde_json::Value;

use crate::attacker::{assert_new_objects_are_closed_to, roster_of};
use crate::field::{UNHEALTHY, attempt, doubted, insisting, set_clock, wait_for_alert};
use crate::forger::{Forger, made_up};
use crate::mesh::*;

/// Has a new gateway ask for `name`, and an admin admit it with these flags.
pub fn enrol_as(mesh: &mut Mesh, admin: &str, name: &str, flags: &[&str]) -> Result<Arc<Node>> {
    let gateway = mesh.add(Role::Gateway);
    let [request, ticket] = ["request", "ticket"].map(|file| mesh.root().join(file).display().to_string());
    std::fs::write(
        &request,
        gateway.output(gateway.plain_command(["request", "--role=gateway", "--name", name]))?,
    )?;
    mesh[admin].json::<Value>(&[&["admit", "--role=gateway", "--out", &ticket, &request], flags].concat())?;
    gateway.json::<Value>(&["join", &ticket])?;
    Ok(gateway)
}

fn with_id(node: &Node, name: &str) -> String {
    format!("{name}~{}", &Folder::new(node.dir()).machine_key().unwrap().id().to_string()[..8])
}

#[test]
fn a_thief_cannot_rename_the_stolen_laptop_and_leave_a_decoy_under_its_name() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let sealing_key = forger.roster.machine(forger.signer.id()).unwrap().sealing_key.clone();
    let renamed = Request::new(forger.signer.key(), Role::Analyst, "cara", None, None, sealing_key).unwrap();
    let heads = forger.roster.heads().clone();
    let past = forger.sign(&heads, Deed::Admit { admin: true, machines: vec![renamed.profile()] });
    for past in [past, heads] {
        forger.sign(&past, Deed::Admit { admin: true, machines: vec![made_up(Role::Analyst, "analyst-1")] });
    }
    forger.plant();
    mesh["analyst-1"].sync()?;

    mesh["analyst-0"].remove("analyst-1", &[])?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}

#[test]
fn a_thief_cannot_take_a_gateways_name_on_an_earlier_past() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let (gateway, fake) = (&mesh["gateway-0"], made_up(Role::Gateway, "gateway-0"));
    gateway.put_replicated("level.csv", b"1.42")?;
    let id = Folder::new(gateway.dir()).machine_key().unwrap().id();
    let before_gateways: Heads = forger.roster.records().last().unwrap().parents();
    let spare = Profile { id, name: "spare".into(), ..fake.clone() };
    let admitted = forger.sign(&before_gateways, Deed::Admit { admin: false, machines: vec![spare] });
    let admitted = forger.sign(&admitted, Deed::Admit { admin: false, machines: vec![fake.clone()] });
    forger.sign(&admitted, Deed::Settle { machines: vec![fake.id], parted: None, choice: None });
    forger.plant();
    mesh["analyst-1"].sync()?;

    let admin = mesh["analyst-0"].name().to_owned();
    mesh[&*admin].remove("analyst-1", &[])?;
    assert!(
        refusal(mesh[&*admin].command(["remove", "gateway-0", "--yes"])).contains("admitted by analyst-1")
    );
    mesh[&*admin].json::<Value>(&["remove", "--admitted-by", "analyst-1", "--yes"])?;
    assert_eq!(mesh[&*admin].get("gateway-0/level.csv")?, b"1.42");
    assert!(enrol_as(&mut mesh, &admin, "gateway-0", &[]).is_err());
    Ok(())
}

#[test]
fn gateways_whose_names_a_thief_has_swapped_are_kept_only_under_the_names_that_an_admin_gives() -> Result<()>
{
    let mut mesh = Mesh::running(0, 3, 2)?;
    let early = roster_of(&mesh["analyst-1"]).heads().clone();
    let weir = enrol_as(&mut mesh, "analyst-1", "weir", &[])?;
    let ford = enrol_as(&mut mesh, "analyst-1", "ford", &[])?;
    weir.put_replicated("level", b"weir")?;
    ford.put_replicated("level", b"ford")?;
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let mut past = early;
    for (gateway, name) in [(&weir, "ford"), (&ford, "weir")] {
        let id = Folder::new(gateway.dir()).machine_key().unwrap().id();
        let machines = vec![Profile { id, ..made_up(Role::Gateway, name) }];
        past = forger.sign(&past, Deed::Admit { admin: false, machines });
    }
    let targets = vec![Trust { machine: forger.signer.id(), tips: [].into() }];
    forger.sign(&past, Deed::Remove { targets });
    forger.plant();
    let admin = &mesh["analyst-0"];
    wait_until("the forgery to arrive", || {
        mesh["analyst-1"].command(["sync", "--timeout=2s"]).output()?;
        Ok(out(admin)?.contains("analyst-1"))
    })?;

    admin.remove("analyst-1", &[])?;
    attempt(admin, &["keep", "--admitted-by", "analyst-1", "--yes"])?;
    let read = attempt(admin, &["get", "weir/level"])?;
    assert_eq!((read.status.code(), &read.stdout[..]), (Some(UNHEALTHY), &b""[..]));
    admin.json::<Value>(&["keep", &with_id(&weir, "weir"), &with_id(&ford, "ford"), "--yes"])?;
    assert_eq!([admin.get("weir/level")?, admin.get("ford/level")?], [b"weir", b"ford"]);
    Ok(())
}

#[test]
fn an_admin_that_has_not_synced_lately_learns_that_a_name_is_taken() -> Result<()> {
    let mut mesh = Mesh::running(0, 3, 2)?;
    mesh["analyst-1"].stop();
    enrol_as(&mut mesh, "analyst-0", "river", &[])?;
    mesh["analyst-0"].sync()?;
    let refused = enrol_as(&mut mesh, "analyst-1", "river", &["--sync-timeout=60s"]).unwrap_err();
    assert!(refused.to_string().contains("the name river belongs"), "{refused}");
    Ok(())
}

#[test]
fn a_name_given_twice_offline_reads_as_neither_machines_until_an_admin_settles_it() -> Result<()> {
    let mut mesh = Mesh::running(0, 3, 2)?;
    mesh["analyst-1"].stop();
    let first = enrol_as(&mut mesh, "analyst-0", "river", &[])?;
    first.put_replicated("level", b"the old river")?;
    let second = enrol_as(&mut mesh, "analyst-1", "river", &[OFFLINE])?;
    second.put_replicated("level", b"a newcomer")?;

    let admin = &mesh["analyst-0"];
    wait_for_alert(admin, "contested_name")?;
    let read = attempt(admin, &["get", "river/level"])?;
    assert_eq!((read.status.code(), &read.stdout[..]), (Some(UNHEALTHY), &b""[..]));
    assert!(String::from_utf8_lossy(&read.stderr).contains(&with_id(&first, "river")), "{read:?}");

    for (pattern, code) in [("rive?/", UNHEALTHY), ("{river,weir}/level", UNHEALTHY), ("riv*/", 0)] {
        assert_eq!(attempt(admin, &["ls", pattern])?.status.code(), Some(code), "{pattern}");
    }

    admin.json::<Value>(&["keep", &with_id(&first, "river"), "--yes"])?;
    assert_eq!(admin.get("river/level")?, b"the old river");
    assert_eq!(admin.get(with_id(&second, "river") + "/level")?, b"a newcomer");
    assert!(!admin.status()?.has_alert("contested_name"));
    Ok(())
}

#[test]
fn a_pin_keeps_what_came_while_its_stations_name_was_contested() -> Result<()> {
    let mut mesh = Mesh::running(0, 3, 2)?;
    mesh["analyst-1"].stop();
    let first = enrol_as(&mut mesh, "analyst-0", "river", &[])?;
    first.put_replicated("before", b"1")?;
    mesh["analyst-0"].json::<Value>(&["pin", "river/"])?;
    enrol_as(&mut mesh, "analyst-1", "river", &[OFFLINE])?.put_replicated("level", b"a newcomer")?;
    let admin = &mesh["analyst-0"];
    wait_for_alert(admin, "contested_name")?;
    first.put_replicated("meanwhile", b"2")?;
    admin.sync()?;
    admin.json::<Value>(&["keep", &with_id(&first, "river"), "--yes"])?;
    assert_eq!(admin.json::<Value>(&["pin", "river/"])?["objects"], 2);
    Ok(())
}

#[test]
fn a_replacement_goes_on_under_a_stolen_gateways_prefix_and_the_thiefs_late_objects_stay_suspect()
-> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["gateway-0"].put("january", b"1.42")?;
    let last_good = mesh["gateway-0"].put_replicated("level", b"old")?.id.to_string();
    assert!(enrol_as(&mut mesh, "analyst-0", "early", &["--replaces", "gateway-0"]).is_err());
    mesh["gateway-0"].put_replicated("january", b"9.99")?;
    mesh["analyst-0"].remove("gateway-0", &["--trust-through", &last_good])?;

    let new = enrol_as(&mut mesh, "analyst-0", "gateway-0", &["--replaces", "gateway-0"])?;
    new.put_replicated("level", b"new")?;
    let admin = &mesh["analyst-0"];
    assert_eq!(admin.get("gateway-0/level")?, b"new");
    let read = doubted(admin, &["get", "gateway-0/january"])?;
    assert_eq!(read.stdout, b"1.42");
    assert!(String::from_utf8_lossy(&read.stderr).contains("suspect"), "{read:?}");
    Ok(())
}

#[test]
fn a_file_that_a_replacements_logger_begins_again_is_a_new_version_and_the_old_one_stays_listed() -> Result<()>
{
    let mut mesh = Mesh::running(1, 3, 1)?;
    let log = |gateway: &Node, rows: &str| {
        let logger = gateway.dir().with_extension("logger");
        std::fs::create_dir(&logger)?;
        std::fs::write(logger.join("level"), rows)?;
        gateway.kill();
        gateway.add_flags([format!("--watch={}", logger.display()), "--watch-interval=20ms".to_owned()]);
        gateway.start()?;
        wait_until("the rows to be saved", || Ok(!gateway.ls()?.is_empty()))?;
        gateway.sync()
    };
    log(&mesh["gateway-0"], "morning\n")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let new = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    log(&new, "evening\n")?;

    assert_eq!(read_level(&mesh)?, ("evening\n".to_owned(), false));
    let (admin, mut versions) = (&mesh["analyst-0"], Vec::new());
    admin.each_line(&["ls", "--versions", "gateway-0/level"], |line: Value| versions.push(line))?;
    let [_, old, aside] = &versions[..] else { panic!("{versions:?}") };
    let read = attempt(admin, &["get", "gateway-0/level", "--version", old["id"].as_str().unwrap()])?;
    assert_eq!(read.stdout, b"morning\n");
    assert_eq!(admin.get(aside["name"].as_str().unwrap())?, b"morning\n");
    Ok(())
}

/// What `get` gives, and whether it warns of a conflict.
fn read_level(mesh: &Mesh) -> Result<(String, bool)> {
    let read = insisting(&mesh["analyst-0"], &["get", "gateway-0/level"])?;
    let has_conflict = String::from_utf8_lossy(&read.stderr).contains("conflicting");
    Ok((String::from_utf8_lossy(&read.stdout).into_owned(), has_conflict))
}

#[test]
fn what_a_replaced_gateway_saved_after_its_replacement_did_is_a_conflict_until_the_next_write() -> Result<()>
{
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let new = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    new.put_replicated("level", b"new")?;

    // It was only out of reach, and a courier brings what it has.
    let (found, file) = (&mesh["gateway-0"], mesh.root().join("courier").to_string_lossy().into_owned());
    found.put("level", b"the last write")?;
    found.output(found.command(["export", "--offline", &file]))?;
    new.output(new.command(["import", &file]))?;
    mesh["analyst-0"].wait_for("the late object", |status| status.objects.suspect == 1)?;
    mesh["analyst-0"].json::<Value>(&["vouch", "gateway-0"])?;
    assert_eq!(read_level(&mesh)?, ("new".to_owned(), true));

    // Until it has heard of the vouching, only a clock could call its next write the later.
    new.put_replicated("level", b"unaware")?;
    assert_eq!(read_level(&mesh)?, ("unaware".to_owned(), true));
    let digest = mesh["analyst-0"].sync()?.roster.digest;
    wait_until("the replacement to hear of it", || Ok(new.sync()?.roster.digest == digest))?;
    new.put_replicated("level", b"newer")?;
    assert_eq!(read_level(&mesh)?, ("newer".to_owned(), false));
    Ok(())
}

#[test]
fn a_replacement_whose_clock_is_behind_has_no_conflict_with_what_was_trusted_before_it_came() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let new = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    set_clock(&new, "-30d");
    new.put_replicated("level", b"new")?;
    assert_eq!(read_level(&mesh)?, ("new".to_owned(), false));
    Ok(())
}

#[test]
fn nor_with_what_was_suspect_when_it_came_and_is_vouched_for_later() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["analyst-0"].remove("gateway-0", &["--trust-nothing"])?;
    let new = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    set_clock(&new, "-30d");
    new.put_replicated("level", b"new")?;
    mesh["analyst-0"].json::<Value>(&["vouch", "gateway-0"])?;
    assert_eq!(read_level(&mesh)?, ("new".to_owned(), false));
    Ok(())
}

#[test]
fn what_a_replaced_gateway_saved_late_is_a_conflict_though_its_clock_is_behind() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let new = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    new.start()?;
    new.put_replicated("level", b"new")?;

    let (found, file) = (&mesh["gateway-0"], mesh.root().join("courier").to_string_lossy().into_owned());
    found.stop();
    set_clock(found, "-30d");
    found.put("level", b"the last write")?;
    found.output(found.command(["export", "--offline", &file]))?;
    new.output(new.command(["import", &file]))?;
    mesh["analyst-0"].wait_for("the late object", |status| status.objects.suspect == 1)?;
    mesh["analyst-0"].json::<Value>(&["vouch", "gateway-0"])?;
    assert_eq!(read_level(&mesh)?, ("new".to_owned(), true));

    let digest = mesh["analyst-0"].sync()?.roster.digest;
    wait_until("the replacement to hear of it", || Ok(new.sync()?.roster.digest == digest))?;
    new.put_replicated("level", b"newer")?;
    assert_eq!(read_level(&mesh)?, ("newer".to_owned(), false));
    Ok(())
}

#[test]
fn a_replacement_with_a_name_of_its_own_is_listed_and_distrusted_under_its_station() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let reused = enrol_as(&mut mesh, "analyst-0", "gateway-0", &[]).map(drop).unwrap_err();
    assert!(reused.to_string().contains("--replaces gateway-0"), "{reused}");

    let spare = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-0"])?;
    spare.put_replicated("level", b"honest")?;
    let listed: Value = mesh["archive-0"].json(&["ls", "gateway-0/"])?;
    assert_eq!((&listed["producer"], &listed["station"]), (&"spare".into(), &"gateway-0".into()));

    let theft = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
    spare.put_replicated("level", b"forged")?;
    mesh["analyst-0"].remove("spare", &["--trust-before", &theft])?;
    assert_eq!(mesh["analyst-0"].get_doubted("gateway-0/level")?, b"honest");
    Ok(())
}

#[test]
fn a_name_does_not_silently_fall_back_to_an_older_version_after_an_offline_removal() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (gateway, admin) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"monday")?;
    admin.sync()?;
    admin.stop();
    gateway.put_replicated("level", b"tuesday")?;
    admin.remove("gateway-0", &[OFFLINE])?;
    admin.start()?;
    wait_until("the later version", || Ok(admin.status()?.objects.suspect == 1))?;

    let read = doubted(admin, &["get", "gateway-0/level"])?;
    assert_eq!(read.stdout, b"monday");
    assert!(String::from_utf8_lossy(&read.stderr).contains("blindmesh vouch"), "{read:?}");
    admin.json::<Value>(&["vouch", "gateway-0"])?;
    assert_eq!(admin.get("gateway-0/level")?, b"tuesday");
    Ok(())
}

#[test]
fn what_a_thiefs_own_gateway_wrote_under_an_honest_station_goes_with_it() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh["gateway-0"].put_replicated("level", b"honest")?;
    mesh["analyst-1"].remove("gateway-0", &[])?;
    enrol_as(&mut mesh, "analyst-1", "fake", &["--replaces", "gateway-0"])?
        .put_replicated("level", b"forged")?;

    let admin = &mesh["analyst-0"];
    let plan = admin.plain_command(["remove", "analyst-1", "--yes"]).output()?;
    let plan = String::from_utf8_lossy(&plan.stderr);
    assert!(
        plan.contains("They removed these") && plan.contains("made fake the gateway of gateway-0/"),
        "{plan}"
    );
    admin.json::<Value>(&["remove", "--admitted-by", "analyst-1", "--yes"])?;
    assert_eq!(admin.get_doubted("gateway-0/level")?, b"honest");
    Ok(())
}

#[test]
fn gateways_whose_stations_a_thief_has_changed_are_kept_only_at_the_stations_that_an_admin_gives()
-> Result<()> {
    let mut mesh = Mesh::running(2, 3, 2)?;
    let id = |node: &Node| Folder::new(node.dir()).machine_key().unwrap().id();
    for old in ["gateway-0", "gateway-1"] {
        mesh[old].put_replicated("level", b"old")?;
        mesh["analyst-1"].sync()?;
        mesh["analyst-1"].remove(old, &[])?;
    }
    let early = roster_of(&mesh["analyst-1"]).heads().clone();
    let weir = enrol_as(&mut mesh, "analyst-1", "weir", &["--replaces", "gateway-0"])?;
    let ford = enrol_as(&mut mesh, "analyst-1", "ford", &["--replaces", "gateway-1"])?;
    weir.put_replicated("level", b"weir")?;
    ford.put_replicated("level", b"ford")?;
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let machines = vec![Profile { id: id(&weir), ..made_up(Role::Gateway, "weir") }];
    let past = forger.sign(&early, Deed::Admit { admin: false, machines });
    let replaces = Some(id(&mesh["gateway-0"]).into());
    let machines = vec![Profile { id: id(&ford), replaces, ..made_up(Role::Gateway, "ford") }];
    let past = forger.sign(&past, Deed::Admit { admin: false, machines });
    let targets = vec![Trust { machine: forger.signer.id(), tips: [].into() }];
    forger.sign(&past, Deed::Remove { targets });
    forger.plant();
    let admin = &mesh["analyst-0"];
    wait_until("the forgery to arrive", || {
        mesh["analyst-1"].command(["sync", "--timeout=2s"]).output()?;
        Ok(out(admin)?.contains("analyst-1"))
    })?;

    admin.remove("analyst-1", &["--keep-deeds"])?;
    attempt(admin, &["keep", "--admitted-by", "analyst-1", "--yes"])?;
    attempt(admin, &["keep", "weir", "ford", "--yes"])?;
    for name in ["gateway-0/level", "gateway-1/level"] {
        let read = attempt(admin, &["get", name])?;
        assert_eq!((read.status.code(), &read.stdout[..]), (Some(UNHEALTHY), &b""[..]));
    }
    admin.json::<Value>(&["keep", "gateway-0/weir", "gateway-1/ford", "--yes"])?;
    assert_eq!([admin.get("gateway-0/level")?, admin.get("gateway-1/level")?], [b"weir", b"ford"]);
    Ok(())
}

#[test]
fn a_thief_cannot_take_a_removed_replacement_out_of_its_station_in_silence() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 2)?;
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["gateway-1"].put_replicated("level", b"other")?;
    mesh["analyst-1"].sync()?;
    mesh["analyst-1"].remove("gateway-0", &[])?;
    let early = roster_of(&mesh["analyst-1"]).heads().clone();
    let second = enrol_as(&mut mesh, "analyst-1", "second", &["--replaces", "gateway-0"])?;
    mesh["analyst-1"].remove("second", &[])?;
    mesh["analyst-0"].sync()?;
    enrol_as(&mut mesh, "analyst-0", "third", &["--replaces", "second"])?.put_replicated("level", b"new")?;
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let id = Folder::new(second.dir()).machine_key().unwrap().id();
    let machines = vec![Profile { id, ..made_up(Role::Gateway, "second") }];
    let past = forger.sign(&early, Deed::Admit { admin: false, machines });
    let targets = vec![Trust { machine: forger.signer.id(), tips: [].into() }];
    forger.sign(&past, Deed::Remove { targets });
    forger.plant();
    let admin = &mesh["analyst-0"];
    wait_until("the forgery to arrive", || {
        mesh["analyst-1"].command(["sync", "--timeout=2s"]).output()?;
        Ok(out(admin)?.contains("analyst-1"))
    })?;
    admin.remove("analyst-1", &["--keep-deeds"])?;

    for words in [&["get", "gateway-0/level"][..], &["ls"], &["ls", "gate*/level"]] {
        let read = attempt(admin, words)?;
        assert_eq!(read.status.code(), Some(UNHEALTHY), "{read:?}");
        assert!(String::from_utf8_lossy(&read.stderr).contains("gateway-0 is contested"), "{read:?}");
    }
    assert_eq!(admin.get("gateway-1/level")?, b"other");
    let is_alerted =
        || -> Result<bool> { Ok(admin.json::<Value>(&["status"])?.to_string().contains("contested_name")) };
    assert!(is_alerted()?);
    assert!(!attempt(admin, &["keep", "second", "--yes"])?.status.success());
    admin.json::<Value>(&["keep", "gateway-0/second", "--yes"])?;
    assert_eq!(admin.get("gateway-0/level")?, b"new");
    assert!(!is_alerted()? && out(admin)?.contains("second"));
    Ok(())
}
