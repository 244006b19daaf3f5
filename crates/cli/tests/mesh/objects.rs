//! Objects: of any size, unreadable on the way, and readable at the end.

use std::io::{self, Read};
use std::process::Stdio;

use blindmesh_lab::harness::{Fleet, Node, Result, Role, Saved, noise_bytes};

use crate::support::*;

#[test]
fn what_is_saved_offline_reaches_every_archive_and_is_read_after_two_are_lost() -> Result<()> {
    let fleet = enrolled(1, 4)?;
    let gateway = &fleet["gateway-0"];
    // Around the ends of a chunk, and of what counts as a small object.
    let sizes = [0, 1, 64 * KIB, 64 * KIB + 1, 256 * KIB - 98, 256 * KIB - 97, 3 * MIB];
    let put = |size| Ok(gateway.put(&format!("size/{size}"), &bytes(1, size))?.id);
    let ids = sizes.into_iter().map(put).collect::<Result<Vec<_>>>()?;
    assert_eq!(gateway.status()?.objects.unreplicated, 7);
    ids.iter().try_for_each(|&id| assert_holds(gateway, id))?;

    fleet.start_all()?;
    fleet.converge()?;
    for node in fleet.nodes().iter().filter(|node| node.role() != Role::Analyst) {
        assert_eq!(held(node)?, ids.iter().copied().collect());
        ids.iter().try_for_each(|&id| assert_holds(node, id))?;
    }
    ["gateway-0", "archive-0", "archive-2"].iter().for_each(|name| fleet[name].kill());
    for (size, id) in sizes.into_iter().zip(ids) {
        assert!(fleet["analyst-0"].get(id)? == bytes(1, size));
        assert!(fleet["analyst-0"].get(format!("gateway-0/size/{size}"))? == bytes(1, size));
    }
    Ok(())
}

#[test]
fn a_gateway_reports_each_object_replicated_once_by_three_distinct_archives() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 4, 1)?;
    let mut events = fleet["gateway-0"].events()?;
    let mut waiting = put_many(&fleet["gateway-0"], "level", 3000, 100)?;
    waiting.sort();
    let mut reported = Vec::new();
    while reported.len() < waiting.len() {
        let mut event = events.next().expect("the gateway stopped")?;
        if event.event == "replicated" {
            event.holders.sort();
            event.holders.dedup();
            assert_eq!(event.holders.iter().filter(|name| name.starts_with("archive-")).count(), 3);
            reported.extend(event.ids);
        }
    }
    reported.sort();
    assert!(reported == waiting);
    Ok(())
}

#[test]
fn an_object_of_two_gibibytes_passes_through_in_little_memory() -> Result<()> {
    const SIZE: u64 = 2 << 30;
    // One archive, since each copy is 2 GiB of the test's disk. So the object is held, not replicated.
    let fleet = Fleet::running(BINARY, 1, 1, 1)?;
    let gateway = &fleet["gateway-0"];
    let mut put = gateway.command(["put", "--name", "radar.bin", "-"]);
    let mut put = put.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    io::copy(&mut io::BufReader::with_capacity(MIB, noise(1).take(SIZE)), &mut put.stdin.take().unwrap())?;
    let saved: Saved = serde_json::from_slice(&put.wait_with_output()?.stdout)?;
    assert_eq!(saved.size, SIZE);
    assert!(process_number(gateway, "Threads") <= 4);

    fleet["analyst-0"].wait_for("the object", |status| status.objects.known == 1)?;
    let expected = blake3::Hasher::new().update_reader(noise(1).take(SIZE))?.finalize();
    assert_eq!(hash_of_output(&fleet["analyst-0"], &["get", "gateway-0/radar.bin"])?, expected);
    // Most of an analyst's memory is a debug build's code. Its bound is 64 MiB, less what that took at 3246982c.
    let code_kib = process_number(&fleet["analyst-0"], "RssFile");
    let analysts = (code_kib + 25_504) * KIB;
    for (name, limit) in [("gateway-0", 32 * MIB), ("archive-0", 64 * MIB), ("analyst-0", analysts)] {
        let peak = process_number(&fleet[name], "VmHWM") * KIB;
        println!("{name}: {} KiB", peak / KIB);
        assert!(peak < limit, "{name} took {peak} bytes");
    }
    Ok(())
}

#[test]
fn no_gateway_or_archive_holds_a_name_or_plaintext() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let assert_blind = || {
        let blind = fleet.nodes().iter().filter(|node| node.role() != Role::Analyst);
        for node in blind {
            let files = files_under(node.dir()).into_iter().filter_map(|path| std::fs::read(path).ok());
            for contents in files.chain([node.log().into_bytes()]) {
                assert!(memchr::memmem::find(&contents, b"otter-holt").is_none(), "on {}", node.name());
            }
        }
    };
    gateway.put("otter-holt/small", b"otter-holt")?;
    gateway.put("otter-holt/large", &[b"otter-holt".repeat(100_000), noise_bytes(0, 1_000_000)].concat())?;
    assert_blind();
    fleet.start_all()?;
    fleet.converge()?;
    assert_blind();
    assert!(fleet["archive-0"].ls()?.iter().all(|object| object.name.is_none()));
    assert_eq!(fleet["analyst-0"].get("gateway-0/otter-holt/small")?, b"otter-holt");
    Ok(())
}

#[test]
fn a_newly_admitted_analyst_reads_all_history() -> Result<()> {
    let mut fleet = Fleet::running(BINARY, 1, 3, 1)?;
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    fleet["analyst-0"].put_replicated("notes.txt", b"rising")?;
    let newcomer = fleet.enrol(Role::Analyst, 1)?.remove(0);
    fleet["analyst-0"].kill();
    newcomer.start()?;
    newcomer.sync()?;
    assert_eq!(newcomer.get("gateway-0/level.csv")?, b"1.42");
    assert_eq!(newcomer.get("analyst-0/notes.txt")?, b"rising");
    Ok(())
}

fn hash_of_output(node: &Node, args: &[&str]) -> Result<blake3::Hash> {
    let mut command = node.plain_command(args).stdout(Stdio::piped()).spawn()?;
    let hash = blake3::Hasher::new().update_reader(command.stdout.take().unwrap())?.finalize();
    assert!(command.wait()?.success());
    Ok(hash)
}
