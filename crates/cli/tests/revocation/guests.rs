//! A guest reads its stations as an analyst does, and opens nothing else, with every archive's disk or after its removal.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use blindmesh_lab::harness::{Node, Result, Role, noise_bytes, wait_until};
use blindmesh_seal::Handout;
use blindmesh_store::{FsDisk, scan};
use serde_json::Value;

use crate::attacker::{Attacker, contents_under, roster_of};
use crate::mesh::*;

/// What it returns has the full name, by which a guest reads it.
fn write(node: &Node, name: &str) -> Result<Written> {
    let mut written = crate::mesh::write(node, name, 300)?;
    written.saved.name = format!("{}/{name}", node.name());
    Ok(written)
}

fn publish(node: &Node, name: &str) -> Result<Written> {
    let written = write(node, name)?;
    node.sync().map(|_| written)
}

fn new_guest(mesh: &mut Mesh, admin: &str, flags: &[&str]) -> Result<Arc<Node>> {
    let guest = mesh.add(Role::Guest);
    invite(mesh, admin, &guest, flags)?;
    Ok(guest)
}

fn invite(mesh: &Mesh, admin: &str, guest: &Arc<Node>, flags: &[&str]) -> Result<()> {
    mesh.admit_with(&mesh[admin], std::slice::from_ref(guest), flags)?;
    mesh[admin].sync().map(drop)
}

fn with_every_archive(mesh: &Mesh, laptops: &[&Node]) -> Attacker {
    let mut attacker = Attacker::stealing(laptops);
    mesh.of(Role::Archive).for_each(|archive| attacker.read_disk(archive));
    attacker
}

fn assert_closed<'a>(mesh: &Mesh, attacker: &Attacker, objects: impl IntoIterator<Item = &'a Written>) {
    for object in objects {
        let producer = &mesh[object.saved.name.split('/').next().unwrap()];
        assert!(attacker.has_seen(object) && !attacker.opens(object, producer), "{}", object.saved.name);
    }
}

/// By name, at the first try, and with no warning.
fn assert_reads<'a>(guest: &Node, objects: impl IntoIterator<Item = &'a Written>) -> Result<()> {
    for Written { saved, plaintext } in objects {
        let (bytes, warnings) = guest.get_with_warnings(&saved.name)?;
        assert!(bytes == *plaintext && warnings.is_empty(), "{}: {warnings}", saved.name);
    }
    Ok(())
}

fn assert_fails(node: &Node, args: &[&str], words: &str) {
    let output = node.plain_command(args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{args:?}: {output:?}");
}

fn names_listed(node: &Node) -> Result<Vec<String>> {
    let mut names = Vec::new();
    node.each_line(&["ls", "--names"], |line: Value| names.push(line["name"].as_str().unwrap().to_owned()))?;
    Ok(names)
}

fn handouts_on(archive: &Node) -> Vec<Handout> {
    scan::keys(&FsDisk::new(archive.data_dir()), roster_of(archive).mesh()).unwrap().handouts
}

fn await_erasure(mesh: &Mesh, handouts: &[Handout]) -> Result<()> {
    assert!(!handouts.is_empty());
    let has_any =
        |file: Vec<u8>| handouts.iter().any(|it| file.windows(32).any(|bytes| it.sealed().ends_with(bytes)));
    wait_until("the handouts to leave the archives' files", || {
        Ok(!mesh.of(Role::Archive).flat_map(|archive| contents_under(archive.dir())).any(has_any))
    })
}

#[test]
fn a_guests_disk_and_every_archives_open_only_its_stations_even_beside_a_librarian() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 1)?;
    let mut own = vec![publish(&mesh["gateway-0"], "before")?];
    let mut others = vec![publish(&mesh["gateway-1"], "before")?, publish(&mesh["analyst-0"], "notes")?];
    let guest = new_guest(&mut mesh, "analyst-0", &["--stations", "*-0"])?;
    let neighbour = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-1"])?;
    own.push(publish(&mesh["gateway-0"], "after")?);
    others.push(publish(&mesh["gateway-1"], "after")?);
    let admin = &mesh["analyst-0"];
    admin.json::<Value>(&["librarian", "appoint", "analyst-0"])?;
    admin.json::<Value>(&["librarian", "update"])?;
    admin.sync()?;

    // It copies every byte that honest archives will give it.
    guest.add_flags(["--keep", "all"]);
    guest.start()?;
    mesh.converge()?;
    assert_reads(&guest, &own)?;
    assert_reads(&neighbour, [&others[0], &others[2]])?;
    assert_eq!(names_listed(&guest)?, ["gateway-0/after", "gateway-0/before"]);
    for other in &others {
        assert_fails(&guest, &["get", &other.saved.name], "not invited");
        assert!(guest.get(other.saved.id).is_err());
    }
    assert_fails(&guest, &["ls", "gateway-1/"], "not invited");
    assert_fails(&guest, &["put", env!("CARGO_MANIFEST_PATH")], "a guest only reads");
    assert_fails(&guest, &["pin", "gateway-1/"], "not invited");
    assert!(!String::from_utf8_lossy(&guest.output(guest.command(["pin"]))?).contains("gateway-1"));
    assert!(guest.status()?.alerts.is_empty());

    let mut attacker = with_every_archive(&mesh, &[&guest]);
    let (opened, shut) = attacker.ransack_library(admin, &mesh["archive-0"]);
    assert!(
        opened == 2 && shut >= 6,
        "it has its gateway's root and leaf, and no other sheet: {opened}, {shut}"
    );
    assert_eq!(attacker.producers_with_seeds(), names("gateway-0"));
    assert!(own.iter().all(|object| attacker.opens(object, &mesh["gateway-0"])));
    assert_closed(&mesh, &attacker, &others);
    Ok(())
}

#[test]
fn a_guests_read_that_must_wait_for_a_laptop_says_so_and_one_sync_ends_that() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    let guest = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-*"])?;
    let (gateway, laptop) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    laptop.stop();
    gateway.put_replicated("level", b"1\n")?;
    laptop.sync()?;
    // One handout serves until the gateway begins another capsule.
    gateway.put_replicated("level", b"2\n")?;
    assert_eq!(guest.get("gateway-0/level")?, b"2\n");

    gateway.stop();
    gateway.put_replicated("level", b"3\n")?;
    assert!(guest.sync()?.has_alert("awaits_keys"));
    for args in [&["get", "gateway-0/level"][..], &["tail", "gateway-0/level"], &["ls"]] {
        assert_fails(&guest, args, "from an analyst's laptop");
    }
    assert_eq!(guest.get_stale("gateway-0/level")?, b"2\n");
    laptop.sync()?;
    assert!(guest.sync()?.alerts.is_empty());
    assert_eq!(guest.get_with_warnings("gateway-0/level")?, (b"3\n".to_vec(), String::new()));

    guest.json::<Value>(&["pin", "gateway-0/"])?;
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    assert_eq!(guest.get_stale("gateway-0/level")?, b"3\n");
    Ok(())
}

#[test]
fn a_guest_reads_deltas_each_prioritys_log_and_a_replacement_after_the_old_seals_are_erased() -> Result<()> {
    let mut mesh = Mesh::enrolled(1, 3, 1)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    mesh["gateway-0"].add_flags(["--priority-high", "alarm"]);
    mesh.start_all()?;
    let (alarm, mut table) = (publish(&mesh["gateway-0"], "alarm")?, noise_bytes(1, 200_000));
    let (gateway, logger, draft) =
        (&mesh["gateway-0"], mesh.root().join("logger"), mesh.root().join("draft"));
    std::fs::create_dir(&logger)?;
    gateway.stop();
    gateway.add_flags([format!("--watch={}", logger.display())]);
    gateway.start()?;
    let mut sent = 0;
    for _ in 0..2 {
        table[100_000] ^= 1;
        std::fs::write(&draft, &table).and_then(|()| std::fs::rename(&draft, logger.join("table")))?;
        sent = gateway.status()?.link.sent;
        gateway.sync()?;
    }
    assert!(gateway.status()?.link.sent - sent < table.len() as u64 / 4);
    gateway.json::<serde_json::Value>(&["close"])?;
    gateway.stop();

    mesh["analyst-0"].remove("gateway-0", &["--not-stolen", "--unclosed"])?;
    let spare = mesh.add(Role::Gateway);
    mesh.admit_with(&mesh["analyst-0"], std::slice::from_ref(&spare), &["--replaces", "gateway-0"])?;
    spare.put_replicated("level", b"1.42")?;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("the erasure", |status| status.access.to_rewrap + status.access.to_erase == 0)?;
    }
    let guest = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-0"])?;
    assert!(guest.get("gateway-0/table")? == table && guest.get("gateway-0/level")? == b"1.42");
    assert_reads(&guest, [&alarm])
}

#[test]
fn concurrent_removals_close_a_backlog_and_all_later_data_to_both_guests() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 3)?;
    let [first, second, staying] =
        [(); 3].map(|()| new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-0"]).unwrap());
    let gateway = &mesh["gateway-0"];
    let earlier = publish(gateway, "earlier")?;
    mesh["analyst-0"].sync()?;
    mesh.await_roster_of("analyst-0", "analyst-1 analyst-2")?;
    let handouts = Vec::from_iter(mesh.of(Role::Archive).flat_map(|it| handouts_on(it)));
    // Its archives erase nothing.
    let mut attacker = with_every_archive(&mesh, &[&first, &second]);

    mesh.partition(&["gateway-0", "analyst-0", "analyst-1", "analyst-2 archive-0 archive-1 archive-2"]);
    let backlog = write(gateway, "backlog")?;
    mesh["analyst-0"].remove(first.name(), &[OFFLINE])?;
    mesh["analyst-1"].remove(second.name(), &[OFFLINE])?;
    // Couriers bring the gateway both removals, and take its data to a laptop that had heard of neither.
    for admin in ["analyst-0", "analyst-1"] {
        import(gateway, &export(&mesh, admin)?)?;
    }
    let later = write(gateway, "later")?;
    import(&mesh["analyst-2"], &export(&mesh, "gateway-0")?)?;
    mesh.partition(&[]);
    await_reads(&staying, [&earlier, &backlog, &later])?;

    mesh.of(Role::Archive).for_each(|archive| attacker.read_disk(archive));
    assert!(attacker.opens(&earlier, gateway));
    assert_closed(&mesh, &attacker, [&backlog, &later]);
    assert_fails(&first, &["sync"], "removed");

    let stays = roster_of(&staying).find(staying.name()).unwrap().id;
    await_erasure(&mesh, &Vec::from_iter(handouts.into_iter().filter(|it| it.header().guest != stays)))?;
    assert_closed(&mesh, &with_every_archive(&mesh, &[&first, &second]), [&earlier]);
    Ok(())
}

#[test]
fn a_stolen_admins_guest_is_removed_with_it_and_its_wider_invitation_lapses() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 2)?;
    let student = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-0"])?;
    mesh.await_roster_of("analyst-0", "analyst-1")?;
    let exposed = publish(&mesh["gateway-1"], "exposed")?;
    let accomplice = new_guest(&mut mesh, "analyst-1", &["--stations", "*"])?;
    invite(&mesh, "analyst-1", &student, &["--stations", "*"])?;
    assert_reads(&accomplice, [&exposed])?;
    let mut attacker = with_every_archive(&mesh, &[&student, &accomplice, &mesh["analyst-1"]]);

    mesh["analyst-0"].remove("analyst-1", &["--trust-nothing"])?;
    assert_eq!(out(&mesh["analyst-0"])?, names("analyst-1 guest-1"));
    assert_fails(&student, &["ls"], "invitation has lapsed");
    assert!(student.sync()?.has_alert("uninvited"));
    mesh["gateway-1"].sync()?;
    let (own, other) = (publish(&mesh["gateway-0"], "later")?, publish(&mesh["gateway-1"], "later")?);
    invite(&mesh, "analyst-0", &student, &["--stations", "gateway-0"])?;
    assert_reads(&student, [&own])?;
    mesh.of(Role::Archive).for_each(|archive| attacker.read_disk(archive));
    assert_closed(&mesh, &attacker, [&other]);
    Ok(())
}

#[test]
fn what_is_saved_after_an_invitation_has_narrowed_or_expired_is_closed_to_the_guest() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 1)?;
    let earlier = [publish(&mesh["gateway-0"], "earlier")?, publish(&mesh["gateway-1"], "earlier")?];
    let guest = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-0,gateway-1", "--until", "2d"])?;
    assert_reads(&guest, &earlier)?;
    let mut attacker = with_every_archive(&mesh, &[&guest]);

    invite(&mesh, "analyst-0", &guest, &["--stations", "gateway-0"])?;
    mesh["gateway-1"].sync()?;
    let after_narrowing = publish(&mesh["gateway-1"], "later")?;
    assert_eq!(names_listed(&guest)?, ["gateway-0/earlier"]);

    let handouts = Vec::from_iter(mesh.of(Role::Archive).flat_map(|it| handouts_on(it)));
    invite(&mesh, "analyst-0", &guest, &["--stations", "gateway-0", "--until", "2s"])?;
    mesh["gateway-0"].sync()?;
    await_erasure(&mesh, &handouts)?;
    let after_expiry = publish(&mesh["gateway-0"], "later")?;
    mesh["analyst-0"].sync()?;
    assert_fails(&guest, &["get", "gateway-0/earlier"], "has expired");
    assert!(guest.sync()?.has_alert("uninvited"));
    mesh.of(Role::Archive).for_each(|archive| attacker.read_disk(archive));
    assert_closed(&mesh, &attacker, [&after_narrowing, &after_expiry]);

    invite(&mesh, "analyst-0", &guest, &["--stations", "gateway-*"])?;
    assert_reads(&guest, earlier.iter().chain([&after_narrowing, &after_expiry]))
}

#[test]
fn under_shares_a_guest_reads_the_last_write_or_says_why_not_while_machines_fail() -> Result<()> {
    let mut mesh = Mesh::enrolled(0, 0, 2)?;
    let archives = Vec::from_iter((0..6).map(|_| mesh.add(Role::Archive)));
    archives.iter().for_each(|archive| archive.set_room(1 << 30));
    mesh.admit(&mesh["analyst-0"], &archives, false)?;
    mesh.start_all()?;
    mesh["analyst-0"].sync()?;
    mesh["analyst-0"].json::<Value>(&["copies", "3", "--yes"])?;
    let guest = new_guest(&mut mesh, "analyst-0", &["--stations", "gateway-*"])?;
    guest.start()?;
    let gateways = [(); 3].map(|()| mesh.admit_and_start("analyst-0", Role::Gateway).unwrap());
    mesh["analyst-0"].sync()?;

    let is_over = AtomicBool::new(false);
    let write_and_read = |gateway: &Arc<Node>| {
        let name = format!("{}/count", gateway.name());
        for count in (0_u32..).take_while(|&count| count < 3 || !is_over.load(SeqCst)) {
            // Each start begins a capsule.
            gateway.stop();
            gateway.start()?;
            gateway.put_replicated("count", &count.to_le_bytes())?;
            wait_until("the guest to read it", || {
                let output = guest.plain_command(["get", &name]).output()?;
                assert!(
                    output.stdout == count.to_le_bytes() || output.status.code() == Some(3),
                    "{output:?}"
                );
                Ok(output.status.success())
            })?;
        }
        Result::Ok(())
    };
    std::thread::scope(|scope| {
        let writers = gateways.each_ref().map(|gateway| scope.spawn(|| write_and_read(gateway)));
        let faults = archives.iter().zip(["analyst-0", "analyst-1"].iter().cycle()).try_for_each(
            |(archive, laptop)| {
                archive.kill();
                mesh[*laptop].kill();
                archive.start()?;
                mesh[*laptop].start()?;
                archive.sync().map(drop)
            },
        );
        is_over.store(true, SeqCst);
        writers.into_iter().try_for_each(|writer| writer.join().unwrap()).and(faults)
    })?;

    // An emptied keeper is given the handouts again, with its share.
    let keeper = archives.iter().max_by_key(|archive| handouts_on(archive).len()).unwrap();
    keeper.kill();
    keeper.wipe()?;
    keeper.start()?;
    wait_until("the emptied archive to have handouts", || Ok(!handouts_on(keeper).is_empty()))
}
