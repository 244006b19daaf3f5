//! `--trust-through` and `--trust-before`, against a thief who signs what it likes with a stolen gateway's key.

use std::time::{Duration, SystemTime};

use blindmesh_lab::harness::{Node, Result, Role};
use blindmesh_links::Link;
use blindmesh_node::Folder;
use blindmesh_seal::{
    Audience, Batch, BatchId, Chain, Draft, Label, LabelCipher, LabelVersion, ObjectId, ObjectKey, OsEntropy,
    OwnedItem, Readers, Signer,
};
use blindmesh_sync::courier::{Entry, Found, Parcel, Scanner};
use minicbor::bytes::ByteVec;
use serde_json::{Value, json};

use crate::attacker::roster_of;
use crate::field::{mend_clock, set_clock};
use crate::forger::{Forger, made_up};
use crate::mesh::*;
use blindmesh_roster::Deed;

/// A batch that no archive has yet, with its capsules and bodies.
#[derive(Clone)]
struct Unsent {
    batch: Batch,
    parcel: Parcel,
}

/// Whoever has `gateway-0` on their desk. It has no link, and each batch goes out only if they choose.
struct Desk<'a> {
    mesh: &'a Mesh,
    signer: Signer,
}

impl<'a> Desk<'a> {
    fn new(mesh: &'a Mesh) -> Self {
        let gateway = &mesh["gateway-0"];
        gateway.stop();
        mesh.link("gateway-0").disconnect();
        let key = Folder::new(gateway.dir()).machine_key().unwrap();
        Self { mesh, signer: Signer::new(key, roster_of(gateway).mesh()) }
    }

    fn exported_by(&self, name: &str) -> Result<Vec<Entry>> {
        let (mut scanner, file) = (Scanner::default(), export(self.mesh, name)?);
        scanner.push(&std::fs::read(&file)?);
        std::fs::remove_file(file)?;
        let entry = |found| if let Found::Entry(entry) = found { Some(entry) } else { None };
        Ok(std::iter::from_fn(|| scanner.scan()).filter_map(entry).collect())
    }

    /// Saves an object as the program does, in a batch of its own.
    fn save(&self, name: &str, bytes: &[u8]) -> Result<Unsent> {
        self.mesh["gateway-0"].put(name, bytes)?;
        let parcel = |entry| if let Entry::Parcel(parcel) = entry { Some(parcel) } else { None };
        let parcel = self.exported_by("gateway-0")?.into_iter().rev().find_map(parcel).unwrap();
        Ok(Unsent { batch: parcel.batch(&roster_of(&self.mesh["gateway-0"])).unwrap(), parcel })
    }

    /// The same objects, capsule and links, signed again at another position and after another batch.
    fn moved(&self, unsent: &Unsent, first: u64, prev: Option<BatchId>) -> Unsent {
        unsent.with(Draft { first, ..unsent.draft() }.sign(&self.signer, prev, None))
    }

    /// Another object under an honest batch's capsule and links, whose keys are gone, so that it does not open.
    fn in_place_of(&self, forged: &Unsent, honest: &Unsent) -> Unsent {
        let Draft { items, records, .. } = forged.draft();
        let draft = Draft { items, records, ..honest.draft() };
        let mut forged = forged.with(draft.sign(&self.signer, None, None));
        forged.parcel.capsules.clone_from(&honest.parcel.capsules);
        forged
    }

    /// The same objects, under a capsule whose seal no analyst can open.
    fn sealed_to_nobody(&self, unsent: &Unsent) -> Unsent {
        let mut audience = roster_of(&self.mesh["gateway-0"]).audience();
        if let Readers::Generation(_, key) = &mut audience.readers {
            key.clone_from(&audience.recovery);
        }
        self.sealed_to(&audience, unsent)
    }

    fn sealed_to(&self, audience: &Audience, unsent: &Unsent) -> Unsent {
        let chain = Chain::start(self.signer.mesh(), self.signer.id(), audience, &mut OsEntropy);
        let draft = Draft { capsule: chain.capsule().id(), ..unsent.draft() };
        let mut sealed = unsent.with(draft.sign(&self.signer, None, None));
        sealed.parcel.capsules = vec![chain.capsule().to_bytes().to_vec().into()];
        sealed
    }

    /// Another station's ciphertext, under a name and a key of the thief's.
    fn listing_as_its_own(&self, name: &str, body: &[u8]) -> Unsent {
        let (mesh, me, id) = (self.signer.mesh(), self.signer.id(), ObjectId::of(body));
        let mut chain =
            Chain::start(mesh, me, &roster_of(&self.mesh["gateway-0"]).audience(), &mut OsEntropy);
        let key = ObjectKey::from_bytes([7; 32]);
        let label = LabelCipher::new(&key, mesh, me, &id).seal(&Label::new(name, 0)).unwrap();
        let items = vec![OwnedItem { id, size: body.len() as u64, label, label_version: LabelVersion::Two }];
        let records = vec![chain.wrap(&key, &id).1];
        let batch =
            Draft { items, records, ..Draft::new(0, chain.capsule().id(), 0) }.sign(&self.signer, None, None);
        let bytes = |bytes: &[u8]| ByteVec::from(bytes.to_vec());
        let fields = (bytes(batch.bytes()), [bytes(&chain.capsule().to_bytes())], bytes(body));
        Unsent { batch, parcel: minicbor::decode(&minicbor::to_vec(fields).unwrap()).unwrap() }
    }

    fn after(&self, unsent: &Unsent, prev: &Unsent) -> Unsent {
        self.moved(unsent, prev.batch.end(), Some(prev.batch.id()))
    }

    /// Slips these into the file that a courier brings from `gateway-1`.
    fn publish(&self, batches: &[&Unsent]) -> Result<()> {
        let mut entries = self.exported_by("gateway-1")?;
        entries.retain(|entry| matches!(entry, Entry::Letter(_)));
        entries.extend(batches.iter().map(|unsent| Entry::Parcel(unsent.parcel.clone())));
        entries.push(Entry::End { objects: batches.len() as u64 });
        let file = self.mesh.root().join("chosen");
        std::fs::write(&file, Vec::from_iter(entries.iter().flat_map(Entry::to_bytes)))?;
        import(&self.mesh["analyst-0"], &file)?;
        self.mesh["analyst-0"].sync().map(drop)
    }
}

impl Unsent {
    fn draft(&self) -> Draft {
        let Self { batch, .. } = self;
        let (items, records) = batch.entries().map(|(item, record)| (item.to_owned(), record)).unzip();
        let draft = Draft::new(batch.first(), batch.capsule(), batch.first_link());
        Draft { items, records, era: batch.era().unwrap(), ..draft }
    }

    /// The same capsules and bodies, with another batch.
    fn with(&self, batch: Batch) -> Self {
        let (_, capsules, bodies): (ByteVec, Vec<ByteVec>, ByteVec) =
            minicbor::decode(&minicbor::to_vec(&self.parcel).unwrap()).unwrap();
        let fields = (ByteVec::from(batch.bytes().to_vec()), capsules, bodies);
        Self { batch, parcel: minicbor::decode(&minicbor::to_vec(fields).unwrap()).unwrap() }
    }

    fn object(&self) -> String {
        self.batch.items().last().unwrap().id.to_string()
    }
}

fn now() -> String {
    humantime::format_rfc3339_nanos(SystemTime::now()).to_string()
}

/// What `remove` says as it stops, having changed nothing.
fn stopped(admin: &Node, flag: &str, value: &str) -> Result<String> {
    let said = refusal(admin.plain_command(["remove", "gateway-0", "--yes", flag, value]));
    assert!(said.contains("--trust-batch") && out(admin)?.is_empty(), "{said}");
    Ok(said)
}

/// The flags for the stretches of which a refusal says this.
fn offered<'a>(said: &'a str, remark: &str) -> Vec<&'a str> {
    let stretches = said.split("  --trust-batch ").skip(1).filter(|stretch| stretch.contains(remark));
    stretches.flat_map(|stretch| ["--trust-batch", &stretch[..64]]).collect()
}

#[test]
fn the_last_good_object_signed_again_behind_a_forgery_stops_the_removal_and_the_honest_one_is_shown()
-> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let (level, good) = (desk.save("level", b"honest")?, desk.save("status", b"well")?);
    let forged = desk.moved(&desk.save("level", b"forged")?, level.batch.first() - 1000, None);
    desk.publish(&[&level, &good, &forged, &desk.after(&good, &forged)])?;

    let said = stopped(admin, "--trust-through", &good.object())?;
    assert!(said.contains("rival batches"), "{said}");
    admin.remove("gateway-0", &offered(&said, "keys prove"))?;
    assert_eq!(admin.get_doubted("gateway-0/level")?, b"honest");
    Ok(())
}

#[test]
fn a_good_object_that_only_the_thief_published_does_not_lend_its_trust_to_a_forgery() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let desk = Desk::new(&mesh);
    let (level, good) = (desk.save("level", b"honest")?, desk.save("status", b"well")?);
    let forged = desk.after(&desk.save("level", b"forged")?, &level);
    desk.publish(&[&level, &forged, &desk.after(&good, &forged)])?;
    let said = stopped(&mesh["analyst-0"], "--trust-through", &good.object())?;
    assert!(said.contains("may be forgeries"), "{said}");
    Ok(())
}

#[test]
fn a_forgery_that_is_withheld_until_after_the_removal_is_not_trusted_for_being_named() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let (level, good) = (desk.save("level", b"honest")?, desk.save("status", b"well")?);
    let forged = desk.after(&desk.save("level", b"forged")?, &level);
    desk.publish(&[&level, &desk.after(&good, &forged)])?;
    admin.remove("gateway-0", &["--trust-through", &good.object()])?;
    desk.publish(&[&forged])?;
    let suspects =
        Vec::from_iter(admin.ls()?.into_iter().filter(|it| it.suspect).map(|it| it.id.to_string()));
    assert_eq!(suspects, [forged.object()]);
    Ok(())
}

#[test]
fn history_before_an_unsent_backlog_stays_trusted_and_a_forgery_in_its_place_stops_the_removal() -> Result<()>
{
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let (level, _backlog) = (desk.save("level", b"honest")?, desk.save("photo", b"unsent")?);
    let newest = desk.save("status", b"well")?;
    desk.publish(&[&level, &newest])?;
    let plan: Value =
        admin.json(&["remove", "gateway-0", "--dry-run", "--trust-through", &newest.object()])?;
    assert_eq!((&plan["targets"][0]["trusted"], &plan["targets"][0]["suspect"]), (&json!(2), &json!(0)));

    desk.publish(&[&desk.after(&desk.save("level", b"forged")?, &level)])?;
    stopped(admin, "--trust-through", &newest.object()).map(drop)
}

#[test]
fn an_old_version_that_is_signed_again_later_in_the_log_stops_either_kind_of_removal() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let (old, flood) = (desk.save("level", b"old")?, desk.save("level", b"flood")?);
    let (_backlog, newest) = (desk.save("photo", b"unsent")?, desk.save("status", b"well")?);
    desk.publish(&[&old, &flood, &desk.after(&old, &flood), &newest])?;
    for (flag, value) in [("--trust-through", newest.object()), ("--trust-before", now())] {
        assert!(stopped(admin, flag, &value)?.contains("signed again at another place"));
    }
    Ok(())
}

#[test]
fn garbage_under_an_honest_objects_link_casts_no_doubt_on_the_honest_history() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let (old, flood) = (desk.save("level", b"old")?, desk.save("level", b"flood")?);
    let garbage = desk.in_place_of(&desk.save("level", b"forged")?, &old);
    desk.publish(&[&old, &flood])?;
    admin.remove("gateway-0", &["--trust-through", &flood.object()])?;
    desk.publish(&[&garbage])?;
    let read = admin.plain_command(["get", "gateway-0/level"]).output()?;
    assert_eq!((&read.stdout[..], &*String::from_utf8_lossy(&read.stderr)), (&b"flood"[..], ""));
    Ok(())
}

#[test]
fn a_suspect_batch_that_nobody_can_open_does_not_keep_a_pin_from_the_rest() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    let honest = desk.save("level", b"1.42")?;
    let garbage = desk.sealed_to_nobody(&desk.save("level", b"forged")?);
    desk.publish(&[&honest, &garbage])?;
    admin.remove("gateway-0", &["--trust-through", &honest.object()])?;
    assert_eq!(admin.command(["pin", "gateway-0/"]).output()?.status.code(), Some(3));
    assert_eq!(admin.json::<Value>(&["pin", "--stale", "gateway-0/"])?["objects"], 1);
    Ok(())
}

#[test]
fn a_backlog_that_went_newest_first_under_a_cover_is_trusted_whole() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    publish(gateway, "first")?;
    mesh.link("gateway-0").disconnect();
    for name in ["photo-1", "photo-2", "photo-3"] {
        write(gateway, name, 600_000)?;
    }
    write(gateway, "newest", 100)?;
    admin.remove("analyst-1", &[])?;
    mesh.link("gateway-0").set_link(Link::new(Duration::from_millis(10), Some(4_000_000)));
    mesh.link("gateway-0").connect();
    gateway.sync()?;
    let last = publish(gateway, "last")?.saved.id.to_string();

    admin.remove("gateway-0", &["--trust-through", &last])?;
    assert_eq!(Vec::from_iter(admin.ls()?.iter().map(|object| object.suspect)), [false; 6]);
    Ok(())
}

#[test]
fn what_a_thief_adds_to_the_last_good_objects_batch_is_not_trusted_with_it() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let gateway = &mesh["gateway-0"];
    mesh.link("gateway-0").disconnect();
    let good = gateway.put("level", b"honest")?;
    gateway.put("level", b"forged")?;
    import(&mesh["analyst-0"], &export(&mesh, "gateway-0")?)?;
    let said = stopped(&mesh["analyst-0"], "--trust-through", &good.id.to_string())?;
    assert!(said.contains("in one batch with later ones"), "{said}");
    Ok(())
}

#[test]
fn an_earlier_card_is_not_cut_off_in_silence() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    publish(gateway, "old-card")?;
    gateway.wipe()?;
    gateway.start()?;
    let last = publish(gateway, "new-card")?.saved.id.to_string();

    let plan: Value = admin.json(&["remove", "gateway-0", "--dry-run", "--trust-before", &now()])?;
    assert_eq!(plan["targets"][0]["trusted"], 2);
    let said = stopped(admin, "--trust-through", &last)?;
    admin.remove("gateway-0", &offered(&said, "-card"))?;
    assert_eq!(admin.status()?.objects.suspect, 0);
    Ok(())
}

#[test]
fn a_clock_that_was_set_back_stops_a_removal_by_time() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    gateway.put_replicated("level", b"early")?;
    let cutoff = now();
    gateway.put_replicated("level", b"honest")?;
    gateway.stop();
    set_clock(gateway, "-2d");
    gateway.start()?;
    gateway.put_replicated("level", b"forged")?;
    mend_clock(gateway);

    assert!(stopped(admin, "--trust-before", &cutoff)?.contains("follow others that are not"));
    assert!(stopped(admin, "--trust-before", &now())?.contains("dated long before"));
    Ok(())
}

#[test]
fn a_rival_history_from_before_the_time_stops_a_removal_by_time() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let desk = Desk::new(&mesh);
    let (first, level) = (desk.save("first", b"")?, desk.save("level", b"honest")?);
    desk.publish(&[&first, &level, &desk.after(&desk.save("level", b"forged")?, &first)])?;
    assert!(stopped(&mesh["analyst-0"], "--trust-before", &now())?.contains("rival histories"));
    Ok(())
}

#[test]
fn the_plan_names_the_files_that_become_suspect_whatever_their_own_dates_say() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    publish(gateway, "rain")?;
    publish(gateway, "level")?;
    let theft = now();
    gateway.put_replicated("level", b"forged")?;
    let file = mesh.root().join("backdated");
    std::fs::File::create(&file)?.set_modified(SystemTime::now() - Duration::from_secs(600))?;
    gateway.json::<Value>(&["put", "--wait", "--name", "backdated", file.to_str().unwrap()])?;

    let plan =
        admin.plain_command(["remove", "gateway-0", "--dry-run", "--trust-before", &theft]).output()?;
    let said = String::from_utf8_lossy(&plan.stderr);
    assert!(said.contains("gateway-0/backdated: all of it is suspect"), "{said}");
    assert!(said.contains("gateway-0/level: suspect in 1 of its 2") && !said.contains("rain"), "{said}");
    Ok(())
}

#[test]
fn an_object_whose_capsule_a_removed_laptop_could_open_proves_nothing() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let admin = &mesh["analyst-0"];
    let last = publish(&mesh["gateway-0"], "level")?.saved.id.to_string();
    let both = ["remove", "gateway-0", "analyst-1", "--yes", "--trust-through", &last];
    assert!(refusal(admin.plain_command(both)).contains("laptop"));
    admin.remove("analyst-1", &[])?;
    let said = refusal(admin.plain_command(["remove", "gateway-0", "--yes", "--trust-through", &last]));
    admin.remove("gateway-0", &offered(&said, "level"))?;
    admin.get("gateway-0/level").map(drop)
}

#[test]
fn nor_is_an_earlier_object_under_such_a_capsule_proved_unless_archives_had_it_in_time() -> Result<()> {
    let mesh = Mesh::running(2, 3, 2)?;
    let (admin, prompt, late) = (&mesh["analyst-0"], &mesh["gateway-0"], &mesh["gateway-1"]);
    publish(prompt, "before")?;
    late.stop();
    write(late, "before", 100)?;
    admin.remove("analyst-1", &[])?;
    let file = export(&mesh, "analyst-0")?;
    let mut last = Vec::new();
    for gateway in [prompt, late] {
        import(gateway, &file)?;
        last.push(write(gateway, "after", 100)?.saved.id.to_string());
        gateway.sync()?;
    }
    admin.sync()?;

    admin.remove("gateway-0", &["--trust-through", &last[0]])?;
    let said = refusal(admin.plain_command(["remove", "gateway-1", "--yes", "--trust-through", &last[1]]));
    assert!(said.contains("laptop"), "{said}");
    admin.get("gateway-0/before").map(drop)
}

#[test]
fn retracting_a_thiefs_copy_of_an_id_leaves_the_honest_object() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    mesh["gateway-1"].put_replicated("level", b"old")?;
    let honest = mesh["gateway-1"].put_replicated("level", b"new")?;
    let id = honest.id.to_string();
    desk.publish(&[&desk.listing_as_its_own("junk", &mesh["archive-0"].get_raw(&id)?)])?;

    assert!(refusal(admin.command(["retract", &id])).contains("its name"));
    admin.output(admin.command(["retract", "gateway-0/junk"]))?;
    assert_eq!(admin.get("gateway-1/level")?, b"new");
    assert!(refusal(admin.command(["get", "gateway-0/junk"])).contains("retracted"));
    admin.output(admin.command(["retract", "--undo", "gateway-0/junk"]))?;
    assert!(refusal(admin.command(["retract", "--undo", &id])).contains("not retracted"));
    Ok(())
}

#[test]
fn a_removed_gateways_garbage_capsule_does_not_keep_the_rewrap_from_ending() -> Result<()> {
    let mesh = Mesh::enrolled(2, 3, 2)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    mesh.start_all()?;
    let (admin, desk) = (&mesh["analyst-0"], Desk::new(&mesh));
    desk.publish(&[&desk.sealed_to_nobody(&desk.save("level", b"forged")?)])?;
    for (removed, machine) in [(1, "gateway-0"), (2, "analyst-1")] {
        admin.remove(machine, &["--trust-nothing"])?;
        for archive in mesh.of(Role::Archive) {
            archive.wait_for("the rewrap to end", |it| {
                (it.roster.removed, it.access.to_rewrap, it.access.to_erase) == (removed, 0, 0)
            })?;
        }
    }
    admin.ls().map(drop)
}

#[test]
fn nor_does_one_that_is_sealed_only_to_a_removed_laptop() -> Result<()> {
    let mesh = Mesh::enrolled(2, 3, 2)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    mesh.start_all()?;
    let (admin, desk, roster) = (&mesh["analyst-0"], Desk::new(&mesh), roster_of(&mesh["gateway-0"]));
    mesh["analyst-1"].stop();
    let stolen = roster.member(roster.identify("analyst-1").unwrap()).unwrap();
    let readers = Readers::Direct([(stolen.id, stolen.sealing_key.clone().unwrap())].into());
    desk.publish(&[
        &desk.sealed_to(&Audience { readers, ..roster.audience() }, &desk.save("level", b"forged")?)
    ])?;
    admin.remove("gateway-0", &["analyst-1", "--trust-nothing"])?;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("the rewrap to end", |it| {
            (it.roster.removed, it.access.to_rewrap, it.access.to_erase) == (2, 0, 0)
        })?;
    }
    Ok(())
}

#[test]
fn nor_does_one_for_a_generation_that_a_thief_granted_to_nobody() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    mesh.start_all()?;
    mesh.converge()?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let mut thief = Forger::stealing(&mesh["analyst-1"]);
    // A removal retires every earlier generation, so the thief's is the only one.
    let puppet = made_up(Role::Gateway, "puppet");
    let trust = blindmesh_roster::Trust { machine: puppet.id, tips: [].into() };
    let past = thief.roster.heads().clone();
    let past = thief.sign(&past, Deed::Admit { admin: false, machines: vec![puppet] });
    let past = thief.sign(&past, Deed::Remove { targets: vec![trust] });
    thief.sign(&past, Deed::Generation { key: blindmesh_seal::SealingKey::from_seed(&[1; 32]) });
    // Any admin's laptop that ran would supersede it, even the thief's. So a gateway brings it.
    [admin, &mesh["analyst-1"], gateway].iter().for_each(|it| _ = it.stop());
    thief.plant();
    std::fs::copy(mesh["analyst-1"].dir().join("identity/roster"), gateway.dir().join("identity/roster"))?;
    gateway.sync()?;
    let object = write(gateway, "level", 100)?;
    gateway.sync()?;
    admin.start()?;

    admin.remove("analyst-1", &[])?;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("the rewrap to end", |it| {
            (it.roster.removed, it.access.to_rewrap, it.access.to_erase) == (2, 0, 0)
        })?;
    }
    assert!(admin.get("gateway-0/level").is_err());
    recover(&mesh, admin, &["keys"])?;
    await_reads(admin, [&object])
}

#[test]
fn a_forgery_that_is_dated_between_the_last_honest_object_and_the_theft_stops_a_removal_by_time() -> Result<()>
{
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let save_at = |clock, bytes: &[u8]| {
        gateway.stop();
        set_clock(gateway, clock);
        gateway.start()?;
        gateway.put_replicated("level", bytes)
    };
    save_at("-90m", b"honest")?;
    let theft = now();
    save_at("-45m", b"forged")?;
    mend_clock(gateway);
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        archive.start()?;
    }

    let said = stopped(admin, "--trust-before", &theft)?;
    admin.remove("gateway-0", &offered(&said, "1 in all"))?;
    assert_eq!(admin.get_doubted("gateway-0/level")?, b"honest");
    Ok(())
}
