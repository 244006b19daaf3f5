//! What was confirmed as saved is kept, or else is known to be lost, whatever happens to the disk.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;

use blindmesh_lab::harness::{Id, copy_folder};

use crate::field::*;

#[test]
fn rot_in_what_was_confirmed_just_before_a_kill_is_not_taken_for_a_torn_write() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    let (mut saved, rows) = (Vec::new(), (0..).map(|number| (format!("row-{number}"), b"1.42")));
    let outcome = gateway.put_many(&[], rows, |object| {
        saved.push(object.id);
        if saved.len() == 200 {
            gateway.kill();
        }
    });
    assert!(outcome.is_err());
    let counted = gateway.status()?.objects.unreplicated;

    // The last 100 that were confirmed, and any after them.
    let (log, size) = (outbox_log(gateway), outbox_log(gateway).metadata()?.len());
    let bytes = fs::read(&log)?;
    let start = memchr::memmem::find(&bytes, &saved[saved.len() - 100].0).unwrap() as u64;
    fs::File::options().write(true).open(&log)?.write_all_at(&vec![0; (size - start) as usize], start)?;

    assert!(gateway.status()?.has_alert("saved_lost"));
    assert_eq!((exit_code(gateway, &["verify"])?, exit_code(gateway, &["sync"])?), (UNHEALTHY, 1));
    analyst.sync()?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/row-0"])?, UNHEALTHY);
    assert_eq!(exit_code(analyst, &["ls", "--names"])?, UNHEALTHY);
    assert_eq!(listed(&mesh["archive-0"])?, saved[..saved.len() - 100].iter().copied().collect());
    assert_eq!(lost(gateway)?, counted - (saved.len() as u64 - 100));
    assert!(analyst.status()?.has_alert("gateway_saved_lost"));
    Ok(())
}

/// The kernel may cache the capsule in one piece with the pages after it, and then keeps it unless all are dropped.
#[test]
fn no_save_rests_on_a_capsule_that_only_the_page_cache_still_has() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    let outbox = gateway.data_dir().join("outbox");
    gateway.wipe()?;
    let Some(_card) = own_disk(&outbox, 32 << 20) else { return Ok(()) };
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    gateway.put("earlier", &noise_bytes(0, 20_000))?;

    let image = outbox.with_extension("ext4");
    let (card, writer) = (fs::read(&image)?, fs::File::options().write(true).open(&image)?);
    for page in fs::read(outbox_log(gateway))?.chunks(4096).take(4) {
        writer.write_all_at(&[0; 4096], memchr::memmem::find(&card, page).expect("it was synced") as u64)?;
    }
    let later = gateway.put("later", b"1.42")?;
    gateway.kill();
    blindmesh_platform::files::drop_cache(&fs::File::open(outbox_log(gateway))?)?;

    gateway.set_flags([""; 0]);
    assert_eq!(exit_code(gateway, &["sync"])?, 1, "the earlier save was not lost");
    assert!(listed(&mesh["archive-0"])?.contains(&later.id));
    Ok(())
}

#[test]
fn rot_in_the_last_save_before_a_power_cut_is_not_taken_for_a_torn_write() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    let Some(mut card) = own_disk(&gateway.data_dir(), 64 * MIB) else { return Ok(()) };
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    gateway.put("first", b"1.42")?;
    let intact = outbox_log(gateway).metadata()?.len();
    gateway.put("last", b"1.57")?;
    gateway.kill();
    card.cut_power().unwrap();

    let log = outbox_log(gateway);
    spoil(&log, intact, (log.metadata()?.len() - intact) as usize)?;
    let status = gateway.status()?;
    assert!(status.has_alert("saved_lost"), "{status:?}");
    // Nothing says how many those bytes held, so all that they could count.
    assert!((1..=2).contains(&lost(gateway)?));
    Ok(())
}

#[test]
fn rot_that_was_found_earlier_fails_every_sync_and_export_until_it_is_written_off() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, stick) = (&mesh["gateway-0"], mesh.root().join("stick"));
    let export = ["export", stick.to_str().unwrap()];
    gateway.put("rotten", &noise_bytes(0, 50_000))?;
    let intact = gateway.put("intact", b"1.42")?.id;
    spoil(&outbox_log(gateway), 30_000, 1)?;

    let exported = attempt(gateway, &export)?;
    assert_eq!(exported.status.code(), Some(UNHEALTHY));
    assert!(String::from_utf8_lossy(&exported.stderr).contains("rotted"), "{exported:?}");
    assert!(gateway.status()?.has_alert("saved_lost"), "a restart forgot the loss");
    assert_eq!(exit_code(&mesh["analyst-0"], &["import", export[1]])?, 0);
    assert_eq!(listed(&mesh["archive-0"])?, [intact].into());

    assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &["sync"])?], [1, 1]);
    assert_eq!(exit_code(gateway, &["write-off"])?, 0);
    assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &export)?], [0, 0]);
    Ok(())
}

#[test]
fn no_laptop_reads_the_version_before_in_silence_when_one_has_lost_its_own_save() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Analyst, 1)?;
    mesh["analyst-0"].sync()?;
    let (analyst, get) = (&mesh["analyst-0"], ["get", "analyst-0/notes"]);
    analyst.put_replicated("notes", b"first")?;
    analyst.set_flags(OFFLINE);
    analyst.start()?;
    analyst.put("notes", b"second")?;
    analyst.stop();
    fs::remove_file(outbox_log(analyst))?;
    assert_eq!(exit_code(analyst, &get)?, UNHEALTHY);

    assert_eq!([exit_code(analyst, &["sync"])?, exit_code(analyst, &get)?], [1, UNHEALTHY]);
    wait_until("a colleague to hear of it", || Ok(exit_code(&mesh["analyst-1"], &get)? == UNHEALTHY))?;
    assert_eq!(exit_code(analyst, &["write-off"])?, 0);
    let accepted = attempt(analyst, &get)?;
    assert!(accepted.stdout == b"first" && !accepted.stderr.is_empty(), "{accepted:?}");

    analyst.put_replicated("notes", b"third")?;
    let cured = attempt(analyst, &get)?;
    assert!(cured.stdout == b"third" && cured.stderr.is_empty(), "{cured:?}");
    wait_for_no_alert(&mesh["archive-0"], "gateway_saved_lost")
}

#[test]
fn a_request_keeps_the_keys_of_a_machine_that_has_lost_its_profile() -> Result<()> {
    let mesh = mesh()?;
    for (name, role, key) in
        [("gateway-0", "gateway", "machine.key"), ("analyst-0", "analyst", "opening.key")]
    {
        let (node, identity) = (&mesh[name], mesh[name].dir().join("identity"));
        node.stop();
        let before = std::fs::read(identity.join(key))?;
        std::fs::remove_file(identity.join("profile.json"))?;
        let request = attempt(node, &["request", "--role", role, "--name", name])?;
        assert!(request.status.success(), "{request:?}");
        assert!(std::fs::read(identity.join(key))? == before, "{name} has a new {key}");
    }
    Ok(())
}

#[test]
fn a_request_keeps_the_spare_of_a_key_that_has_rotted_or_is_gone() -> Result<()> {
    let mesh = mesh()?;
    for (name, role, key) in
        [("gateway-0", "gateway", "machine.key"), ("analyst-0", "analyst", "opening.key")]
    {
        let (node, identity) = (&mesh[name], mesh[name].dir().join("identity"));
        node.sync()?;
        node.stop();
        let (key, spare) = (identity.join(key), identity.join(format!("{key}.spare")));
        let good = std::fs::read(&key)?;
        let refuses = || -> Result<bool> {
            let request = attempt(node, &["request", "--role", role, "--name", name])?;
            Ok(String::from_utf8_lossy(&request.stderr).contains(".spare") && std::fs::read(&spare)? == good)
        };
        spoil(&spare, 7, 1)?;
        let request = attempt(node, &["request", "--role", role, "--name", name])?;
        assert!(String::from_utf8_lossy(&request.stderr).contains("either may have rotted"), "{request:?}");
        node.sync()?;

        spoil(&key, 7, 1)?;
        assert!(refuses()?, "{name} takes a rotten key");
        let words = node.dir().with_extension("words");
        std::fs::write(&words, "a long enough passphrase")?;
        let set = attempt(node, &["passphrase", "--from", words.to_str().unwrap()])?;
        assert!(!set.status.success() && std::fs::read(&spare)? == good, "{set:?}");
        std::fs::remove_file(&key)?;
        std::fs::remove_file(identity.join("profile.json"))?;
        assert!(refuses()?, "{name} makes a new key");
    }
    Ok(())
}

#[test]
fn a_key_that_has_rotted_is_named_and_nothing_is_saved_under_it() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let waiting = gateway.put("waiting", b"1.42")?.id;
    let keys = [gateway.dir().join("identity/machine.key"), analyst.dir().join("identity/opening.key")];
    let keys = keys.map(|key| [key.with_added_extension("spare"), key]).concat();
    keys.iter().try_for_each(|key| spoil(key, 7, 1))?;
    assert!(gateway.put("doomed", b"1.57").unwrap_err().to_string().contains("machine.key is damaged"));
    let read = attempt(analyst, &["get", "gateway-0/waiting"])?;
    assert!(String::from_utf8_lossy(&read.stderr).contains("opening.key is damaged"), "{read:?}");

    // As from a backup.
    keys.iter().try_for_each(|key| spoil(key, 7, 1))?;
    gateway.sync()?;
    analyst.sync()?;
    assert_eq!(listed(analyst)?, [waiting].into());
    Ok(())
}

#[test]
fn a_gateway_refuses_the_data_of_another_and_leaves_it_to_be_sent() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Gateway, 1)?;
    let (first, second) = (&mesh["gateway-0"], &mesh["gateway-1"]);
    let waiting = first.put("waiting", b"1.42")?.id;
    second.wipe()?;
    fs::rename(first.data_dir(), second.data_dir())?;
    assert!(second.put("stuck", b"1.57").unwrap_err().to_string().contains("another machine's keys"));

    fs::rename(second.data_dir(), first.data_dir())?;
    first.sync()?;
    assert_eq!(listed(&mesh["archive-0"])?, [waiting].into());
    second.put("free", b"1.57").map(drop)
}

#[test]
fn rot_that_was_found_is_no_copy_after_the_indexes_are_rebuilt() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("big", &noise_bytes(0, 2 * MIB))?;
    analyst.ls()?;
    for archive in mesh.of(Role::Archive) {
        spoil(&files_under(&archive.data_dir().join("large"))[0], MIB as u64, 4096)?;
    }
    for archive in mesh.of(Role::Archive) {
        assert_eq!(exit_code(archive, &["verify"])?, UNHEALTHY);
    }
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        let is_index = |path: &&std::path::PathBuf| path.to_string_lossy().contains("/index.db");
        files_under(&archive.data_dir()).iter().filter(is_index).try_for_each(fs::remove_file)?;
        archive.start()?;
        let status = archive.status()?;
        assert!(status.objects.held == 0 && status.has_alert("damaged"), "{status:?}");
    }
    analyst.start()?;
    analyst.sync()?;
    assert_eq!(analyst.ls()?[0].copies, Some(0));

    // The gateway still has it.
    mesh["gateway-0"].start()?;
    mesh.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "damaged"))
}

#[test]
fn a_gateway_whose_data_is_moved_away_confirms_nothing_more_and_tells_of_it() -> Result<()> {
    for is_on_another_disk in [true, false] {
        let mesh = mesh()?;
        let (gateway, analyst, moved) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("moved"));
        mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
        gateway.start()?;
        let before = gateway.put("before", b"1.42")?.id;
        if is_on_another_disk {
            copy_folder(&gateway.data_dir(), &moved)?;
            fs::remove_dir_all(gateway.data_dir())?;
        } else {
            fs::rename(gateway.data_dir(), &moved)?;
        }
        assert!(
            gateway.put("after", b"1.57").unwrap_err().to_string().contains("deleted, moved or replaced")
        );
        assert!(gateway.status()?.has_alert("folder_gone"));

        mesh.start_all()?;
        attempt(gateway, &["sync", "--timeout", "1s"])?;
        wait_for_alert(analyst, "gateway_folder_gone")?;
        gateway.stop();
        fs::rename(&moved, gateway.data_dir())?;
        gateway.sync()?;
        analyst.sync()?;
        assert_eq!(listed(analyst)?, [before].into());
        wait_for_no_alert(analyst, "gateway_folder_gone")?;
    }
    Ok(())
}

#[test]
fn an_archive_whose_data_is_deleted_signs_nothing_more_and_stops_counting() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, archive) = (&mesh["gateway-0"], &mesh["analyst-0"], &mesh["archive-0"]);
    mesh.start_all()?;
    gateway.put_replicated("before", b"1.42")?;
    wait_until("the folder to go", || Ok(fs::remove_dir_all(archive.data_dir()).is_ok()))?;
    gateway.put("after", b"1.57")?;

    wait_for_alert(analyst, "below_three")?;
    assert_eq!(gateway.status()?.objects.unreplicated, 1);
    assert!(archive.status()?.has_alert("folder_gone"));

    archive.stop();
    archive.start()?;
    gateway.sync()?;
    archive.wait_for("the refill", |status| status.objects.held == 2).map(drop)
}

#[test]
fn saves_go_on_in_a_new_log_when_the_open_one_is_deleted_and_its_objects_are_counted() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.set_flags(OFFLINE);
    gateway.start()?;
    gateway.put("before", b"1.42")?;
    fs::remove_file(outbox_log(gateway))?;
    let after = gateway.put("after", b"1.57")?.id;
    gateway.kill();
    assert_eq!((exit_code(gateway, &["sync"])?, lost(gateway)?), (1, 1));
    assert_eq!(listed(&mesh["archive-0"])?, [after].into());
    Ok(())
}

/// Such an analyst shows an archive's count in place of its own, and has to keep asking for it.
#[test]
fn an_analyst_that_lists_a_lost_object_keeps_counting_new_ones_however_often_it_is_asked() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("lost", b"1.42")?;
    analyst.sync()?;
    mesh.nodes().iter().filter(|node| node.role() != Role::Analyst).try_for_each(|node| node.wipe())?;
    mesh.start_all()?;
    analyst.wait_for("the loss", |status| status.holders.live == 3 && status.objects.known == 0)?;

    // The saves are made while it is being asked, so that it is never left to take a census unasked.
    let mut saves = 0;
    analyst.wait_for("the new objects", |status| {
        if saves < 5 {
            saves += u64::from(gateway.put("new", b"1.57").is_ok());
        }
        status.objects.known == 5
    })?;
    Ok(())
}

fn listed(node: &Node) -> Result<BTreeSet<Id>> {
    Ok(node.ls()?.iter().map(|object| object.id).collect())
}

fn lost(gateway: &Node) -> Result<u64> {
    Ok(gateway.json::<serde_json::Value>(&["status"])?["saved_lost"].as_u64().unwrap())
}

#[test]
fn a_loss_at_a_gateway_that_only_couriers_serve_stops_reads_on_every_laptop() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Analyst, 1)?;
    let (gateway, courier, get) = (&mesh["gateway-0"], &mesh["analyst-0"], ["get", "gateway-0/photo"]);
    let [before, after, cured] = ["before", "after", "cured"].map(|name| mesh.root().join(name));
    let [before, after, cured] = [&before, &after, &cured].map(|path| path.to_str().unwrap());
    gateway.put_replicated("photo", b"older")?;
    gateway.set_flags(OFFLINE);
    assert_eq!(exit_code(gateway, &["export", before])?, 0);
    gateway.put("photo", &noise_bytes(0, 50_000))?;
    spoil(&outbox_log(gateway), 30_000, 1)?;
    assert_eq!(exit_code(gateway, &["export", after])?, UNHEALTHY);

    // The older file comes last, and must not hide the loss.
    for file in [after, before] {
        attempt(courier, &["import", file])?;
        assert_eq!(exit_code(courier, &get)?, UNHEALTHY);
    }
    wait_until("a colleague to hear of it", || Ok(exit_code(&mesh["analyst-1"], &get)? == UNHEALTHY))?;

    assert_eq!([exit_code(gateway, &["write-off"])?, exit_code(gateway, &["export", cured])?], [0, 0]);
    attempt(courier, &["import", cured])?;
    courier.start()?;
    wait_for_no_alert(&mesh["archive-0"], "gateway_saved_lost")
}

#[test]
fn a_laptops_loss_is_no_longer_an_alert_once_its_disk_is_replaced() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    analyst.set_flags(OFFLINE);
    analyst.start()?;
    analyst.put("notes", b"doomed")?;
    analyst.stop();
    fs::remove_file(outbox_log(analyst))?;
    assert_eq!(exit_code(analyst, &["sync"])?, 1);
    mesh.of(Role::Archive).try_for_each(|archive| wait_for_alert(archive, "gateway_saved_lost").map(drop))?;

    analyst.wipe()?;
    analyst.sync()?;
    mesh.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "gateway_saved_lost"))
}

#[test]
fn a_log_that_a_backup_has_displaced_is_sent_though_the_backup_has_missed_many_cards() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, backup) = (&mesh["gateway-0"], tempfile::tempdir()?);
    // An outbox begins at a random position.
    let new_card = |is_wanted: &dyn Fn(u64) -> bool| -> Result<u64> {
        loop {
            fs::remove_dir_all(gateway.data_dir()).ok();
            gateway.put("first", b"1")?;
            let name = fs::read_dir(gateway.data_dir().join("released"))?.next().unwrap()?.file_name();
            let position =
                u64::from_str_radix(name.to_str().unwrap().split('-').next().unwrap(), 16).unwrap();
            if is_wanted(position) {
                return gateway.sync().map(|_| position);
            }
        }
    };
    let first = new_card(&|position| position > 1 << 51)?;
    copy_folder(gateway.dir(), backup.path())?;
    for _ in 0..11 {
        new_card(&|position| position < first)?;
    }
    gateway.put("unsent", b"1.42")?;
    copy_folder(backup.path(), gateway.dir())?;
    gateway.put("new", b"1.57")?;
    gateway.start()?;
    gateway.json::<serde_json::Value>(&["sync", "--timeout", "120s"])?;
    assert_eq!(mesh["analyst-0"].get("gateway-0/unsent")?, b"1.42");
    Ok(())
}

/// A gateway that lost the last version of `level`, and whose thief then signed that the lost position was never used.
/// It comes with a time between the two.
fn mesh_whose_thief_denies_a_loss() -> anyhow::Result<(Fleet, String)> {
    use blindmesh_seal::{Account, MachineKey, Signer};
    use blindmesh_store::{Bodies, FsDisk, IndexLocation, Options, Store};

    let mut mesh = mesh()?;
    let colleague = mesh.add(Role::Analyst);
    mesh.admit(&mesh["analyst-0"], &[colleague], true)?;
    mesh["analyst-0"].sync()?;
    let (gateway, archive) = (&mesh["gateway-0"], &mesh["archive-0"]);
    gateway.put_replicated("level", b"older")?;
    gateway.stop();
    gateway.put("level", b"lost")?;
    fs::remove_file(outbox_log(gateway))?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    let theft = humantime::format_rfc3339_nanos(std::time::SystemTime::now()).to_string();

    archive.stop();
    let id = blindmesh_node::Folder::new(archive.dir()).profile()?.mesh.unwrap();
    let batches = blindmesh_lab::disks::parcels(archive.dir(), id)?.into_iter().map(|it| it.batch);
    let honest = batches.filter(|it| it.account().is_some()).max_by_key(|it| it.first()).unwrap();
    let key = MachineKey::from_seed(fs::read(gateway.dir().join("identity/machine.key"))?[..].try_into()?);
    let denial = Account { unused: honest.account().unwrap().lost.clone(), ..Account::default() };
    let (thief, outbox_start) =
        (Signer::new(key, id), honest.outbox_start().unwrap() - blindmesh_seal::LOSS_LOG);
    let options =
        Options { index: IndexLocation::File(archive.data_dir().join("index.db")), ..Options::default() };
    let mut store = Store::open(std::sync::Arc::new(FsDisk::new(archive.data_dir())), id, options)?;
    // So many push the true account out of those that a reader looks at.
    let mut last = honest;
    for _ in 0..64 {
        last = denial.sign(&thief, outbox_start, Some(&last));
        store.put(&last, Bodies::Small(last.check_bodies(Default::default())?))?;
    }
    store.commit()?;
    drop(store);
    archive.start()?;
    for other in ["archive-1", "archive-2"] {
        let parcels = || blindmesh_lab::disks::parcels(mesh[other].dir(), id).unwrap_or_default();
        wait_until("the thief's account", || Ok(parcels().iter().any(|it| it.batch.id() == last.id())))?;
    }
    // Until the gateway is removed, its key is believed.
    wait_until("the denial to be read", || {
        Ok(exit_code(&mesh["analyst-0"], &["get", "gateway-0/level"])? == 0)
    })?;
    Ok((mesh, theft))
}

#[test]
fn a_removal_with_a_cut_off_lets_no_thief_take_back_a_loss() -> anyhow::Result<()> {
    let (mesh, theft) = mesh_whose_thief_denies_a_loss()?;
    mesh["analyst-0"].remove("gateway-0", &["--trust-before", &theft])?;
    assert_eq!(exit_code(&mesh["analyst-0"], &["get", "gateway-0/level"])?, UNHEALTHY);
    Ok(())
}

#[test]
fn nor_does_vouching_up_to_a_cut_off() -> anyhow::Result<()> {
    let (mesh, theft) = mesh_whose_thief_denies_a_loss()?;
    let (admin, colleague) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    // It has been away since before the theft, and so trusts nothing of the thief's.
    fs::write(colleague.dir().join("config.toml"), format!("proxy = {:?}", OFFLINE[1]))?;
    colleague.remove("gateway-0", &[])?;
    fs::remove_file(colleague.dir().join("config.toml"))?;
    attempt(colleague, &["sync"])?;
    attempt(admin, &["sync"])?;
    assert_eq!(exit_code(admin, &["vouch", "gateway-0", "--trust-before", &theft])?, 0);
    assert_eq!(exit_code(admin, &["get", "gateway-0/level"])?, UNHEALTHY);
    Ok(())
}
