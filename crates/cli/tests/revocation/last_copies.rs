//! No removal gives up the last copy or the last key without proof, and one that is forced to is not passed over in silence.

use blindmesh_lab::harness::{Node, Result, Role, wait_until};

use crate::mesh::*;

const FEW: [&str; 3] = ["archive-0", "archive-1", "archive-2"];

/// A read's exit code, and whether it says that writes may be lost.
fn read(node: &Node, name: &str) -> (Option<i32>, bool) {
    let output = node.plain_command(["get", name]).output().unwrap();
    (output.status.code(), String::from_utf8_lossy(&output.stderr).contains("may be lost"))
}

/// Each gateway has a file on every archive.
fn filled(gateways: usize, archives: usize) -> Result<Mesh> {
    let mesh = Mesh::running(gateways, archives, 1)?;
    mesh.of(Role::Gateway).try_for_each(|it| it.put_replicated("level", b"old").map(drop))?;
    mesh.of(Role::Archive).try_for_each(|it| it.sync().map(drop))?;
    mesh.converge().map(|()| mesh)
}

#[test]
fn three_unheard_archives_take_force_and_leave_a_doubt_until_each_log_is_written_off() -> Result<()> {
    let mut mesh = filled(2, 9)?;
    FEW.iter().for_each(|name| mesh[name].kill());
    let admin = &mesh["analyst-0"];
    for archives in [&FEW[..], &FEW[..1]] {
        let said = refusal(admin.command([&["remove", "--yes", "--not-stolen"], archives].concat()));
        assert!(said.contains("cannot be counted"), "{said}");
    }
    for name in FEW {
        let force = ["remove", name, "--yes", "--not-stolen", "--force", "--sync-timeout=60s"];
        let plan = String::from_utf8(admin.plain_command(force).output()?.stderr).unwrap();
        assert_eq!(plan.contains("WRITES MAY BE LOST"), name == FEW[2], "{plan}");
    }
    wait_until("a read with a warning", || Ok(read(admin, "gateway-0/level") == (Some(0), true)))?;

    let newcomer = mesh.admit_and_start("analyst-0", Role::Gateway)?;
    let admin = &mesh["analyst-0"];
    // A card that has been put back would send the same, so what a station sends later ends no doubt.
    for (gateway, is_in_doubt) in [(&mesh["gateway-0"], true), (&newcomer, false)] {
        wait_until("it to hear of the removals", || {
            Ok(gateway.sync().is_ok_and(|it| it.roster.removed == 3))
        })?;
        publish(gateway, "later")?;
        assert_eq!(read(admin, &format!("{}/later", gateway.name())), (Some(0), is_in_doubt));
    }
    assert_eq!(read(admin, "gateway-1/level"), (Some(0), true));
    admin.output(admin.command(["write-off", "gateway-1", "--yes"]))?;
    assert_eq!(read(admin, "gateway-1/level"), (Some(0), false));
    assert_eq!(read(admin, "gateway-0/later"), (Some(0), true));
    admin.output(admin.command(["write-off", "--yes"]))?;
    assert_eq!(read(admin, "gateway-0/later"), (Some(0), false));
    Ok(())
}

#[test]
fn a_restatement_without_the_only_holders_of_a_confirmed_write_stops_reads_until_that_is_written_off()
-> Result<()> {
    let mut mesh = filled(1, 5)?;
    mesh.partition(&["archive-0 archive-1 archive-2 gateway-0", "archive-3 archive-4 analyst-0"]);
    mesh["gateway-0"].put_replicated("level", b"new")?;
    FEW.iter().chain(&["gateway-0"]).for_each(|name| mesh[name].kill());
    let without = FEW.into_iter().flat_map(|name| ["--without", name]);
    recover(&mesh, &mesh["analyst-0"], &Vec::from_iter(["restate", "--yes"].into_iter().chain(without)))?;
    mesh.admit_and_start("analyst-0", Role::Archive)?;
    let admin = &mesh["analyst-0"];
    wait_until("the new list to settle", || Ok(admin.put_replicated("note", b"1").is_ok()))?;

    assert_eq!(read(admin, "gateway-0/level"), (Some(3), true));
    admin.output(admin.command(["write-off", "--yes"]))?;
    wait_until("a plain read", || Ok(read(admin, "gateway-0/level") == (Some(0), false)))
}

#[test]
fn the_last_laptop_that_opens_some_data_is_not_retired_until_its_sync_has_rewrapped_that() -> Result<()> {
    let mut mesh = Mesh::enrolled(1, 3, 2)?;
    let new = mesh.add(Role::Analyst);
    let (old, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    // A laptop that removes itself makes no generation, so the gateway seals straight to the other.
    mesh["analyst-1"].remove("analyst-1", &["--not-stolen", OFFLINE])?;
    let news = export(&mesh, "analyst-1")?;
    [old, gateway].iter().try_for_each(|node| import(node, &news).map(drop))?;
    mesh.admit_with(old, std::slice::from_ref(&new), &["--admin", OFFLINE])?;
    let written = write(gateway, "level", 300)?;
    // Until it has heard of the new laptop, it would go on sealing so, and that alone is a ground to refuse.
    import(gateway, &export(&mesh, "analyst-0")?)?;
    mesh.of(Role::Archive).try_for_each(|it| it.start())?;
    gateway.sync()?;

    let retire = || new.command(["remove", "analyst-0", "--not-stolen", "--yes", "--sync-timeout=60s"]);
    assert!(refusal(retire()).contains("some data may be sealed only to analyst-0"));
    assert!(new.status()?.roster.generation.is_some(), "a command's own sync mints");
    let plan: serde_json::Value =
        new.json(&["remove", "analyst-0", "--trust-nothing", "--dry-run", OFFLINE])?;
    assert_eq!(plan["last_to_open"][0], "analyst-0");
    old.sync()?;
    wait_until("the rewrap to reach each archive", || Ok(new.output(retire()).is_ok()))?;
    await_reads(&new, [&written])
}

#[test]
fn nor_while_a_gateway_may_have_a_backlog_that_only_it_opens() -> Result<()> {
    let mut mesh = Mesh::enrolled(2, 3, 1)?;
    let new = mesh.add(Role::Analyst);
    let (old, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    // The file leaves the new generation out, so the gateway seals straight to the only laptop.
    old.remove("gateway-1", &["--trust-nothing", OFFLINE])?;
    import(gateway, &export(&mesh, "analyst-0")?)?;
    let backlog = write(gateway, "level", 100)?;
    mesh.of(Role::Archive).try_for_each(|it| it.start())?;
    old.sync()?;
    mesh.admit_with(old, std::slice::from_ref(&new), &["--admin"])?;

    let retire = || new.command(["remove", "analyst-0", "--not-stolen", "--yes", "--sync-timeout=5s"]);
    wait_until("that refusal", || Ok(refusal(retire()).contains("unsent data of gateway-0")))?;
    gateway.sync()?;
    assert!(refusal(retire()).contains("sealed only to analyst-0"));
    old.sync()?;
    wait_until("the retirement", || Ok(new.output(retire()).is_ok()))?;
    await_reads(&new, [&backlog])
}

#[test]
fn but_a_gateways_arrived_batches_clear_it_though_every_sighting_is_forgotten() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 1)?;
    let new = mesh.add(Role::Analyst);
    let (old, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    old.remove("gateway-1", &["--trust-nothing"])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    gateway.sync()?;
    publish(gateway, "level")?;
    gateway.kill();
    let backlog = write(gateway, "flow", 100)?;
    mesh.of(Role::Archive).for_each(|it| it.kill());
    mesh.of(Role::Archive).try_for_each(|it| it.start())?;
    mesh.admit_with(old, std::slice::from_ref(&new), &["--admin"])?;
    old.sync()?;

    let retire = || new.command(["remove", "analyst-0", "--not-stolen", "--yes", "--sync-timeout=5s"]);
    wait_until("the retirement", || Ok(new.output(retire()).is_ok()))?;
    gateway.sync()?;
    await_reads(&new, [&backlog])
}

#[test]
fn nor_while_only_it_has_a_generation_though_nothing_is_left_to_rewrap() -> Result<()> {
    let mut mesh = Mesh::enrolled(2, 3, 2)?;
    let new = mesh.add(Role::Analyst);
    let (old, minter) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    mesh.of(Role::Archive).try_for_each(|it| it.start())?;
    [old, minter].iter().try_for_each(|it| it.sync().map(drop))?;
    minter.remove("gateway-1", &["--trust-nothing"])?;
    mesh.admit_with(old, std::slice::from_ref(&new), &["--admin", OFFLINE])?;
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2")?;
    mesh["gateway-0"].sync()?;
    let written = publish(&mesh["gateway-0"], "level")?;
    new.remove("analyst-1", &["--not-stolen"])?;
    wait_until("its blanks", || {
        new.sync()?;
        Ok(mesh.of(Role::Archive).all(|it| it.status().is_ok_and(|it| it.access.to_rewrap == 0)))
    })?;

    let retire = || new.command(["remove", "analyst-0", "--not-stolen", "--yes"]);
    assert!(refusal(retire()).contains("sealed only to analyst-0"));
    old.sync()?;
    wait_until("the retirement", || Ok(new.output(retire()).is_ok()))?;
    await_reads(&new, [&written])
}

#[test]
fn a_gateway_is_retired_only_once_it_is_closed() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    publish(gateway, "level")?;
    let retire = || admin.command(["remove", "gateway-0", "--not-stolen", "--yes"]);
    wait_until("that refusal", || Ok(refusal(retire()).contains("not closed")))?;
    let plan: serde_json::Value = admin.json(&["remove", "gateway-0", "--not-stolen", "--dry-run"])?;
    assert_eq!(plan["unclosed"][0], "gateway-0");
    gateway.output(gateway.command(["close"]))?;
    wait_until("the retirement", || Ok(admin.output(retire()).is_ok()))
}

#[test]
fn the_last_archive_with_an_address_takes_force() -> Result<()> {
    let mut mesh = Mesh::enrolled(0, 1, 1)?;
    let homes = Vec::from_iter((0..3).map(|_| mesh.fleet.add_at(Role::Archive, None)));
    mesh.admit(&mesh["analyst-0"], &homes, false)?;
    mesh.start_all()?;
    wait_until("the first list", || Ok(mesh["analyst-0"].put_replicated("note", b"1").is_ok()))?;
    let remove = || mesh["analyst-0"].command(["remove", "archive-0", "--not-stolen", "--yes"]);
    wait_until("that refusal", || Ok(refusal(remove()).contains("no live archive with an address")))
}

#[test]
fn a_gateway_is_not_retired_until_its_unsent_files_have_arrived() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    gateway.add_flags(["--hold-back=*.mp4"]);
    mesh.of(Role::Archive).try_for_each(|it| it.start())?;
    gateway.start()?;
    gateway.put("flood.mp4", b"a video")?;
    let retire = |flag| admin.command(["remove", "gateway-0", "--not-stolen", "--unclosed", flag]);
    wait_until("its report to stop that", || {
        assert_eq!(gateway.command(["sync"]).output()?.status.code(), Some(3));
        Ok(admin.output(retire("--dry-run")).is_err_and(|it| it.to_string().contains("1 unsent")))
    })?;
    import(admin, &export(&mesh, "gateway-0")?)?;
    admin.sync()?;
    wait_until("the retirement", || Ok(admin.output(retire("--yes")).is_ok()))?;
    assert_eq!(admin.get("gateway-0/flood.mp4")?, b"a video");
    Ok(())
}
