//! A gateway with no link gets its objects replicated by file, and knows that it has.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use blindmesh_lab::harness::{Fleet, Id, Node, Result, Role, files_under, wait_until};
use blindmesh_sync::courier::{Entry, Found, Proof, Scanner};
use serde_json::Value;

use crate::support::*;

const SMALL_OBJECTS: u64 = 100;
const OBJECTS: u64 = SMALL_OBJECTS + 2;
const BACKLOG_BYTES: usize = 4 * MIB;

/// Three running archives and a laptop, and `gateway-0`, which has never run, with its backlog.
fn field_site() -> Result<(Fleet, Vec<Id>)> {
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    let gateway = &fleet["gateway-0"];
    let ids = [put_many(gateway, "heron", SMALL_OBJECTS, 20 * KIB)?, put_many(gateway, "otter", 2, MIB)?];
    Ok((fleet, ids.concat()))
}

fn export(fleet: &Fleet, name: &str, flags: &[&str]) -> Result<PathBuf> {
    let file = fleet.root().join(format!("from-{name}"));
    fleet[name].json::<Value>(&[&["export", file.to_str().unwrap()], flags].concat())?;
    Ok(file)
}

/// The report, whose problems must agree with the exit code.
fn import_with(node: &Node, file: &Path, flags: &[&str]) -> Result<Value> {
    let output = node.command([&["import", file.to_str().unwrap()], flags].concat()).output()?;
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(output.status.code(), Some(if problems(&report).is_empty() { 0 } else { 3 }));
    Ok(report)
}

fn import(node: &Node, file: &Path) -> Result<Value> {
    import_with(node, file, &[])
}

/// Each problem's code, and how many objects it concerns.
fn problems(report: &Value) -> Vec<(&str, u64)> {
    let problems = report["problems"].as_array().unwrap().iter();
    problems.map(|p| (p["code"].as_str().unwrap(), p["objects"].as_u64().unwrap_or(0))).collect()
}

/// Carries all that `gateway-0` has to `carrier`, and the receipts back. Gives both reports.
fn round_trip(fleet: &Fleet, carrier: &str) -> Result<(Value, Value)> {
    let out = import(&fleet[carrier], &export(fleet, "gateway-0", &[])?)?;
    let back = import(&fleet["gateway-0"], &export(fleet, carrier, &[])?)?;
    assert_eq!((problems(&out), problems(&back)), (vec![], vec![]));
    Ok((out, back))
}

fn entries(file: &Path) -> Result<Vec<Entry>> {
    let mut scanner = Scanner::default();
    scanner.push(&fs::read(file)?);
    let entry = |found| if let Found::Entry(entry) = found { entry } else { panic!("{found:?}") };
    Ok(std::iter::from_fn(|| scanner.scan()).map(entry).collect())
}

fn rewrite(file: &Path, entries: &[Entry]) -> Result<()> {
    Ok(fs::write(file, entries.iter().flat_map(Entry::to_bytes).collect::<Vec<_>>())?)
}

fn assert_archives_hold(fleet: &Fleet, ids: &[Id]) -> Result<()> {
    for archive in fleet.of(Role::Archive) {
        assert_eq!(held(archive)?, ids.iter().copied().collect(), "on {}", archive.name());
    }
    Ok(())
}

fn assert_a_courier_can_go_through(carrier: &str) -> Result<()> {
    let (fleet, ids) = field_site()?;
    let (out, back) = round_trip(&fleet, carrier)?;
    assert_eq!((&out["delivered"], &back["replicated"]), (&OBJECTS.into(), &OBJECTS.into()));
    assert_archives_hold(&fleet, &ids)?;
    assert_eq!(fleet["gateway-0"].status()?.objects.unreplicated, 0);
    assert_eq!(held(&fleet["gateway-0"])?.len(), ids.len());
    fleet["analyst-0"].sync()?;
    assert!(fleet["analyst-0"].get("gateway-0/otter/1")? == bytes(1, MIB));
    assert!(fleet["analyst-0"].get("gateway-0/heron/7")? == bytes(7, 20 * KIB));
    Ok(())
}

#[test]
fn a_laptop_gets_a_file_to_three_archives_and_its_receipts_back() -> Result<()> {
    assert_a_courier_can_go_through("analyst-0")
}

#[test]
fn an_archive_that_keeps_a_share_carries_any_gateways_file_and_shows_where_every_log_ends() -> Result<()> {
    let fleet = sharing(1, 10)?;
    let ids = put_many(&fleet["gateway-0"], "heron", 5, KIB)?;
    let (out, back) = round_trip(&fleet, "archive-0")?;
    assert_eq!((&out["delivered"], &back["replicated"]), (&5.into(), &5.into()));
    assert!(fleet["analyst-0"].get("gateway-0/heron/3")? == bytes(3, KIB));

    let stranger = fleet.of(Role::Archive).find(|it| it.get_raw(ids[0]).is_err()).expect("not all hold it");
    let is_end_of_run = |entry: &Entry| matches!(entry, Entry::Proof(proof) if proof.receipts.is_empty());
    wait_until("the log's end", || {
        Ok(entries(&export(&fleet, stranger.name(), &[])?)?.iter().any(is_end_of_run))
    })?;
    stranger.stop();
    let file = fleet.root().join("offline");
    assert_eq!(stranger.json::<Value>(&["export", file.to_str().unwrap()])?["lacks_logs"], true);
    Ok(())
}

#[test]
fn so_does_an_archive() -> Result<()> {
    assert_a_courier_can_go_through("archive-1")
}

#[test]
fn so_does_another_gateway_that_is_not_even_running() -> Result<()> {
    assert_a_courier_can_go_through("gateway-1")
}

/// With or without the receipts, the link comes back to a gateway that has been running all along.
fn assert_the_radio_is_spared(has_receipts: bool) -> Result<()> {
    let fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, None);
    radio.link.disconnect();
    gateway.start()?;
    let mut ids = [put_many(gateway, "heron", 100, 20 * KIB)?, put_many(gateway, "otter", 2, MIB)?].concat();
    let mut events = gateway.events()?;
    import(&fleet["analyst-0"], &export(&fleet, "gateway-0", &[])?)?;
    if has_receipts {
        import(gateway, &export(&fleet, "analyst-0", &[])?)?;
        assert_eq!(gateway.status()?.objects.unreplicated, 0);
        let mut told = 0;
        while told < ids.len() {
            let event = events.next().unwrap()?;
            assert!(event.ids.is_empty() || event.holders.len() == 3);
            told += event.ids.len();
        }
    }
    ids.push(gateway.put("later", b"1.42")?.id);
    radio.link.connect();
    gateway.sync()?;
    assert!(radio.carried() < BACKLOG_BYTES / 50, "{} bytes went by radio", radio.carried());
    assert_archives_hold(&fleet, &ids)
}

#[test]
fn what_has_its_receipts_is_reported_replicated_and_never_sent_by_radio() -> Result<()> {
    assert_the_radio_is_spared(true)
}

#[test]
fn what_was_delivered_is_not_sent_by_radio_even_before_the_receipts_are_back() -> Result<()> {
    assert_the_radio_is_spared(false)
}

#[test]
fn a_gateway_carries_a_file_among_its_own_objects_and_sends_it_once() -> Result<()> {
    let (fleet, mut ids) = field_site()?;
    let (carrier, file) = (&fleet["gateway-1"], export(&fleet, "gateway-0", &[])?);
    let radio = Radio::fit(carrier, Some(2 * MIB));
    carrier.start()?;
    let importing = carrier.command(["import", file.to_str().unwrap()]).stdout(Stdio::piped()).spawn()?;
    for turn in 1..=4 {
        radio.wait_until_carried(turn * BACKLOG_BYTES / 6)?;
        ids.push(carrier.put(&format!("own/{turn}"), b"1.42")?.id);
    }
    assert!(importing.wait_with_output()?.status.success());
    assert_eq!(import(carrier, &file)?["delivered"], OBJECTS);
    carrier.sync()?;
    assert!(radio.carried() < BACKLOG_BYTES * 5 / 4, "{} bytes went by radio", radio.carried());
    assert_archives_hold(&fleet, &ids)
}

#[test]
fn a_file_holds_no_name_or_plaintext() -> Result<()> {
    let (fleet, _) = field_site()?;
    round_trip(&fleet, "analyst-0")?;
    let secrets = [b"heron/".to_vec(), b"otter/".to_vec(), bytes(0, 16), bytes(1, 16)];
    for name in ["from-gateway-0", "from-analyst-0"] {
        let file = fs::read(fleet.root().join(name))?;
        assert!(!secrets.iter().any(|secret| file.windows(secret.len()).any(|window| window == secret)));
    }
    Ok(())
}

#[test]
fn a_damaged_file_gives_up_what_is_intact_and_the_next_trip_brings_the_rest() -> Result<()> {
    let (fleet, ids) = field_site()?;
    let (gateway, laptop) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let file = export(&fleet, "gateway-0", &[])?;
    let mut damaged = fs::read(&file)?;
    // The first letter, a batch of small objects, and a piece of the first large one.
    for at in [100, MIB, 5 * MIB / 2] {
        damaged[at] ^= 1;
    }
    damaged.truncate(damaged.len() - 3);
    fs::write(&file, damaged)?;

    let out = import(laptop, &file)?;
    let delivered = out["delivered"].as_u64().unwrap();
    let missing = OBJECTS - delivered - 1;
    assert!((1..=13).contains(&missing), "{out}");
    let expected =
        [[("damaged", 0); 4].as_slice(), &[("cut_short", 0), ("missing", missing), ("refused", 1)]];
    assert_eq!(problems(&out), expected.concat());
    assert_eq!(held(&fleet["archive-0"])?.len() as u64, delivered);

    let back = import(gateway, &export(&fleet, "analyst-0", &[])?)?;
    let replicated = back["replicated"].as_u64().unwrap();
    assert!(replicated > 0);
    assert_eq!(problems(&back), []);
    assert!(delivered > replicated && back["out_of_turn"] == delivered - replicated, "{back}");
    assert_eq!(gateway.status()?.objects.unreplicated, OBJECTS - replicated);

    assert_eq!(round_trip(&fleet, "analyst-0")?.1["unreplicated"], 0);
    assert_archives_hold(&fleet, &ids)
}

#[test]
fn the_gateway_checks_three_receipts_itself() -> Result<()> {
    let (fleet, _) = field_site()?;
    let gateway = &fleet["gateway-0"];
    import(&fleet["analyst-0"], &export(&fleet, "gateway-0", &[])?)?;
    let file = export(&fleet, "analyst-0", &[])?;
    let honest = entries(&file)?;
    let is_proof = |entry: &Entry| matches!(entry, Entry::Proof(_));
    let first = honest.iter().position(is_proof).unwrap();
    let (Entry::Proof(proof), Entry::Proof(other)) = (&honest[first], &honest[first + 1]) else { panic!() };
    let [a, b, _] = &proof.receipts[..] else { panic!("{proof:?}") };

    let mut forgeries = vec![vec![a.clone(), b.clone()], vec![a.clone(), b.clone(), a.clone()]];
    forgeries.extend(other.receipts.iter().map(|of_another| vec![a.clone(), b.clone(), of_another.clone()]));
    for receipts in forgeries {
        let mut forged = honest.clone();
        forged[first] = Entry::Proof(Proof { receipts, ..proof.clone() });
        rewrite(&file, &forged)?;
        // The two large ones are in another log, whose receipts are honest.
        assert_eq!(import(gateway, &file)?["unreplicated"], SMALL_OBJECTS);
    }
    rewrite(&file, &honest)?;
    assert_eq!(import(gateway, &file)?["unreplicated"], 0);
    Ok(())
}

#[test]
fn two_archives_give_no_receipts_and_the_import_says_so() -> Result<()> {
    let (fleet, _) = field_site()?;
    fleet["archive-2"].stop();
    let file = export(&fleet, "gateway-0", &[])?;
    for carrier in ["analyst-0", "archive-0"] {
        let out = import_with(&fleet[carrier], &file, &["--timeout", "1s"])?;
        assert_eq!(problems(&out), [("undelivered", OBJECTS)]);
        assert_eq!(import(&fleet["gateway-0"], &export(&fleet, carrier, &[])?)?["replicated"], 0);
    }
    fleet["archive-2"].start()?;
    assert_eq!(round_trip(&fleet, "analyst-0")?.1["unreplicated"], 0);
    Ok(())
}

#[test]
fn an_import_outlives_the_death_of_an_archive() -> Result<()> {
    let fleet = enrolled(2, 4)?;
    start_all_but_gateways(&fleet)?;
    put_many(&fleet["gateway-0"], "heron", 200, 20 * KIB)?;
    let (carrier, file) = (&fleet["gateway-1"], export(&fleet, "gateway-0", &[])?);
    let radio = Radio::fit(carrier, Some(2 * MIB));
    carrier.start()?;
    let mut events = carrier.events()?;
    let importing = carrier.command(["import", file.to_str().unwrap()]).stdout(Stdio::piped()).spawn()?;
    // Whichever it is using dies at some point, and the other three are always there.
    for (turn, archive) in (1..).zip(fleet.of(Role::Archive)) {
        radio.wait_until_carried(turn * BACKLOG_BYTES / 6)?;
        archive.kill();
        archive.start()?;
    }
    assert!(importing.wait_with_output()?.status.success());
    assert!(events.any(|event| event.is_ok_and(|event| event.event == "disconnected")));
    assert_eq!(import(&fleet["gateway-0"], &export(&fleet, "gateway-1", &[])?)?["replicated"], 200);
    Ok(())
}

#[test]
fn a_small_stick_takes_several_trips_and_old_receipts_are_let_go() -> Result<()> {
    let (fleet, ids) = field_site()?;
    let mut trips = 0;
    while fleet["gateway-0"].status()?.objects.unreplicated > 0 {
        let file = export(&fleet, "gateway-0", &["--up-to", "1MiB"])?;
        assert!(fs::metadata(&file)?.len() < 2 * MIB as u64);
        import(&fleet["analyst-0"], &file)?;
        assert_ne!(import(&fleet["gateway-0"], &export(&fleet, "analyst-0", &[])?)?["replicated"], 0);
        trips += 1;
    }
    assert!(trips >= 3);
    round_trip(&fleet, "analyst-0")?;
    assert_eq!(files_under(&fleet["analyst-0"].data_dir().join("courier")), Vec::<PathBuf>::new());
    assert_archives_hold(&fleet, &ids)
}

#[test]
fn an_export_repeats_the_batches_of_those_before_it_and_so_forks_no_log() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    gateway.start()?;
    let mut earlier = Vec::new();
    for turn in 0..3 {
        gateway.put(&format!("{turn}.csv"), b"1.42")?;
        if turn == 1 {
            gateway.stop();
        }
        let parcels = entries(&export(&fleet, "gateway-0", &[])?)?.into_iter();
        let parcels: Vec<_> =
            parcels.filter(|it| matches!(it, Entry::Parcel(_))).map(|it| it.to_bytes()).collect();
        assert!(parcels.len() == turn + 1 && parcels.starts_with(&earlier), "export {turn}");
        earlier = parcels;
    }
    Ok(())
}

#[test]
fn an_export_repeats_the_covers_of_those_before_it_until_another_laptop_is_removed() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    fleet.enrol(Role::Analyst, 2)?;
    let (gateway, admin) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put("level.csv", b"1.42")?;
    let first_parcel = || -> Result<Vec<u8>> {
        let mut entries = entries(&export(&fleet, "gateway-0", &[])?)?.into_iter();
        Ok(entries.find(|it| matches!(it, Entry::Parcel(_))).expect("it has a backlog").to_bytes())
    };
    let mut earlier = first_parcel()?;
    start_all_but_gateways(&fleet)?;
    for laptop in ["analyst-1", "analyst-2"] {
        admin.remove(laptop, &[])?;
        import(gateway, &export(&fleet, "analyst-0", &[])?)?;
        let covered = first_parcel()?;
        gateway.put("status.txt", laptop.as_bytes())?;
        assert!(covered != earlier && covered == first_parcel()?, "after the removal of {laptop}");
        earlier = covered;
    }
    // Their seals go with the objects.
    round_trip(&fleet, "analyst-0")?;
    let outbox = gateway.data_dir().join("outbox");
    assert_eq!(files_under(&outbox), [outbox.join("cursor")]);
    Ok(())
}

#[test]
fn a_courier_takes_what_is_set_aside_and_its_receipts_clear_that() -> Result<()> {
    let (fleet, ids) = field_site()?;
    let outbox = fleet["gateway-0"].data_dir().join("outbox");
    let names =
        || fs::read_dir(&outbox).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for log in names().filter(|name| name.starts_with('0')).collect::<Vec<_>>() {
        fs::rename(outbox.join(&log), outbox.join(format!("aside-{log}")))?;
    }
    // With its cursors gone too, it knows of nothing but those files.
    fs::remove_file(outbox.join("cursor"))?;
    fs::remove_file(outbox.join("cursor-low"))?;

    assert_eq!(round_trip(&fleet, "analyst-0")?.1["replicated"], OBJECTS);
    assert_archives_hold(&fleet, &ids)?;
    fleet["gateway-0"].start()?;
    assert!(fleet["gateway-0"].sync()?.alerts.is_empty());
    assert_eq!(
        std::collections::BTreeSet::from_iter(names()),
        ["cursor", "cursor-low"].map(String::from).into()
    );
    Ok(())
}

#[test]
fn files_that_are_not_for_this_machine_are_named_as_such() -> Result<()> {
    let (fleet, other) = (enrolled(1, 1)?, enrolled(1, 1)?);
    let junk = fleet.root().join("junk");
    fs::write(&junk, bytes(0, MIB))?;
    for (file, complaint) in [
        (junk, "nothing in it was written by `blindmesh export`"),
        (export(&other, "gateway-0", &[])?, "another mesh"),
        (export(&fleet, "gateway-0", &[])?, "this machine exported it"),
    ] {
        let output = fleet["gateway-0"].plain_command(["import", file.to_str().unwrap()]).output()?;
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
    }
    Ok(())
}

#[test]
fn a_large_object_streams_through_a_pipe_in_little_memory() -> Result<()> {
    // Five machines get a copy, so this is as large as a test's disk allows.
    const SIZE: u64 = 256 << 20;
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    let (gateway, carrier) = (&fleet["gateway-0"], &fleet["gateway-1"]);
    let radio = Radio::fit(gateway, None);
    radio.link.disconnect();
    gateway.start()?;
    carrier.start()?;
    let mut put = gateway
        .command(["put", "--name", "radar", "-"])
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()?;
    io::copy(&mut io::BufReader::with_capacity(MIB, noise(1).take(SIZE)), &mut put.stdin.take().unwrap())?;
    assert!(put.wait()?.success());

    let mut exporting = gateway.command(["export", "-"]).stdout(Stdio::piped()).spawn()?;
    let mut importing = carrier.command(["import", "-"]);
    importing.stdin(exporting.stdout.take().unwrap());
    carrier.output(importing)?;
    assert!(exporting.wait()?.success());
    assert_eq!(import(gateway, &export(&fleet, "gateway-1", &[])?)?["replicated"], 1);
    for node in [gateway, carrier] {
        let peak = process_number(node, "VmHWM") * KIB;
        assert!(peak < 32 * MIB, "{} took {peak} bytes", node.name());
    }
    Ok(())
}

#[test]
fn an_empty_disk_goes_on_from_an_earlier_run_when_a_couriers_file_says_that_it_has_too_many() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let mut ids = vec![gateway.put("level.csv", b"0")?.id];
    round_trip(&fleet, "analyst-0")?;
    analyst.sync()?;
    let mut back = export(&fleet, "analyst-0", &[])?;
    for has_exported in [false, true] {
        gateway.wipe()?;
        ids.push(gateway.put("level.csv", b"later")?.id);
        if has_exported {
            export(&fleet, "gateway-0", &[])?;
        }
        let crowded = |entry| match entry {
            Entry::Proof(proof) => Entry::Proof(Proof { crowd: Some(2048), ..proof }),
            other => other,
        };
        rewrite(&back, &Vec::from_iter(entries(&back)?.into_iter().map(crowded)))?;
        import(gateway, &back)?;
        assert_eq!(round_trip(&fleet, "analyst-0")?.1["replicated"], 1);

        analyst.sync()?;
        back = export(&fleet, "analyst-0", &[])?;
        let is_end_of_run =
            |entry: &&Entry| matches!(entry, Entry::Proof(proof) if proof.receipts.is_empty());
        assert_eq!(entries(&back)?.iter().filter(is_end_of_run).count(), 1);
    }
    assert_archives_hold(&fleet, &ids)
}

#[test]
fn receipts_that_were_signed_after_a_removal_count_though_the_laptop_exports_with_no_link() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    let admin = &fleet["analyst-0"];
    admin.remove("gateway-1", &[])?;
    admin.sync()?;
    admin.stop();
    fleet["gateway-0"].put("level.csv", b"1.42")?;
    assert_eq!(round_trip(&fleet, "analyst-0")?.1["replicated"], 1);
    Ok(())
}

#[test]
fn an_archives_import_waits_for_its_own_disk() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    fleet.enrol(Role::Analyst, 1)?;
    let (laptop, gateway, archive) = (&fleet["analyst-0"], &fleet["gateway-0"], &fleet["archive-0"]);
    gateway.put("first", b"1.42")?;
    import(laptop, &export(&fleet, "gateway-0", &[])?)?;
    laptop.remove("analyst-1", &[])?;
    laptop.stop();
    fs::remove_dir_all(laptop.data_dir().join("courier"))?;
    import(gateway, &export(&fleet, "analyst-0", &[])?)?;
    // Under a new cover, the first object is in a twin of a batch that the archive has to read.
    let file = export(&fleet, "gateway-0", &[])?;
    archive.stop();
    archive.start()?;
    archive.sync()?;
    for segment in files_under(&archive.data_dir().join("segments")) {
        blindmesh_platform::files::drop_cache(&fs::File::open(segment)?)?;
    }
    assert_eq!(problems(&import(archive, &file)?), []);
    Ok(())
}

#[test]
fn receipts_of_a_retired_archive_are_no_problem_once_later_ones_cover_their_objects() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    fleet["gateway-0"].put("first", b"1")?;
    import(&fleet["analyst-0"], &export(&fleet, "gateway-0", &[])?)?;
    fleet.enrol(Role::Archive, 1)?;
    fleet["archive-3"].start()?;
    fleet["analyst-0"].sync()?;
    fleet["archive-3"].sync()?;
    fleet["analyst-0"].remove("archive-0", &[])?;
    fleet["archive-0"].stop();
    import(&fleet["gateway-0"], &export(&fleet, "analyst-0", &[])?)?;
    fleet["gateway-0"].put("second", b"2")?;
    assert_eq!(round_trip(&fleet, "analyst-0")?.1["unreplicated"], 0);
    Ok(())
}

#[test]
fn a_file_that_was_cut_between_two_entries_is_told_of_whatever_follows_it_in_a_stream() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    start_all_but_gateways(&fleet)?;
    fleet["gateway-0"].put("level", b"1.42")?;
    let cut = entries(&export(&fleet, "gateway-0", &[])?)?;
    let stream = fleet.root().join("stream");
    for next in ["gateway-1", "gateway-0"] {
        let whole = entries(&export(&fleet, next, &[])?)?;
        for kept in 1..=cut.len() {
            rewrite(&stream, &[&cut[..kept], &whole].concat())?;
            let report = import(&fleet["analyst-0"], &stream)?;
            assert_eq!(problems(&report).contains(&("cut_short", 0)), kept < cut.len(), "{kept}: {report}");
        }
    }
    Ok(())
}
