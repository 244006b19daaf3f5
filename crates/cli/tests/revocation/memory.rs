//! A gateway that is stolen while it runs. The thief reads all of its memory.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use blindmesh_lab::harness::{Error, Node, Result, noise_bytes, wait_until};
use memchr::memmem;

use crate::attacker::Attacker;
use crate::mesh::*;

/// One writable mapping of a process.
struct Mapping {
    bytes: Vec<u8>,
    is_locked: bool,
}

/// Pages that glibc has given back to the system have nothing to find, whether or not they were wiped.
fn mesh_that_keeps_freed_pages() -> Result<Mesh> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    mesh["gateway-0"].set_env("MALLOC_MMAP_MAX_", "0");
    mesh["gateway-0"].set_env("MALLOC_TRIM_THRESHOLD_", "1073741824");
    Ok(mesh)
}

fn memory_of(node: &Node) -> Result<Vec<Mapping>> {
    let process = format!("/proc/{}", node.pid().expect("it runs"));
    let (memory, mut mappings, mut range) = (File::open(format!("{process}/mem"))?, Vec::new(), 0..0);
    let address = |hex| u64::from_str_radix(hex, 16).unwrap();
    for line in fs::read_to_string(format!("{process}/smaps"))?.lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        if let Some((start, end)) = words[0].split_once('-') {
            range = address(start)..address(end);
        } else if words[0] == "VmFlags:" && words.contains(&"wr") {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            // A thread may have ended, and its stack gone, since the list was read.
            if memory.read_exact_at(&mut bytes, range.start).is_ok() {
                mappings.push(Mapping { bytes, is_locked: words.contains(&"lo") });
            }
        }
    }
    Ok(mappings)
}

fn holding<'a>(memory: &'a [Mapping], needle: &'a [u8]) -> impl Iterator<Item = &'a Mapping> {
    memory.iter().filter(move |mapping| memmem::find(&mapping.bytes, needle).is_some())
}

/// Publishes objects of every size, and returns them with the gateway's memory once it is idle.
fn past_and_memory(mesh: &Mesh) -> Result<(Vec<Written>, Vec<Mapping>)> {
    let gateway = &mesh["gateway-0"];
    let sizes = [300, 5_000, 70_000, 900_000].into_iter().cycle().take(14).enumerate();
    let past = sizes.map(|(number, size)| write(gateway, &format!("past/{number}"), size));
    let texts =
        [70_000, 900, 5_000].into_iter().map(|size| write_text(gateway, &format!("text/{size}"), size));
    let past = past.chain(texts).collect::<Result<_>>()?;
    wait_until("all to be replicated", || Ok(gateway.status()?.objects.unreplicated == 0))?;
    Ok((past, memory_of(gateway)?))
}

/// Letters that shrink and never repeat, so that they pass through a compressor's buffers as they are.
fn write_text(node: &Node, name: &str, size: usize) -> Result<Written> {
    let plaintext: Vec<u8> = noise_bytes(size as u64, size).iter().map(|byte| b'A' + byte % 58).collect();
    Ok(Written { saved: node.put(name, &plaintext)?, plaintext })
}

fn has_plaintext(memory: &[Mapping], object: &Written) -> bool {
    let ends = [&object.plaintext[100..132], &object.plaintext[object.plaintext.len() - 32..]];
    ends.iter().any(|part| holding(memory, part).next().is_some())
}

#[test]
fn a_running_gateways_memory_opens_nothing_that_it_has_saved() -> Result<()> {
    let mesh = mesh_that_keeps_freed_pages()?;
    mesh.start_all()?;
    mesh.converge()?;
    let (past, memory) = past_and_memory(&mesh)?;
    let mut oracle = Attacker::stealing(&[&mesh["analyst-0"]]);
    oracle.read_disk(&mesh["archive-0"]);
    for object in &past {
        for (secret, what) in oracle.secrets_of(object).0.iter().zip(["seed", "link", "key"]) {
            // By halves, since a hash keeps its key in rows of sixteen bytes.
            let is_found = secret.chunks(16).any(|half| holding(&memory, half).next().is_some());
            assert!(!is_found, "the {what} of {} is in memory", object.saved.name);
        }
        assert!(!has_plaintext(&memory, object), "{} is in memory", object.saved.name);
    }

    // The scan does find the one link that must be there, and only where it cannot be swapped out.
    let (_, next_link) = oracle.secrets_of(past.last().unwrap());
    assert_eq!(Vec::from_iter(holding(&memory, &next_link).map(|mapping| mapping.is_locked)), [true]);

    let process = format!("/proc/{}", mesh["gateway-0"].pid().unwrap());
    assert_eq!(fs::read_to_string(format!("{process}/coredump_filter"))?.trim(), "00000000");
    let limits = fs::read_to_string(format!("{process}/limits"))?;
    let core_limit = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(core_limit.split_whitespace()), ["0", "0", "bytes"]);
    Ok(())
}

#[test]
fn a_running_gateways_memory_has_no_row_of_a_watched_file() -> Result<()> {
    let mesh = mesh_that_keeps_freed_pages()?;
    let (gateway, logger) = (&mesh["gateway-0"], tempfile::tempdir()?);
    gateway.add_flags([format!("--watch={}", logger.path().display()), "--watch-interval=20ms".to_owned()]);
    mesh.start_all()?;
    let mut file = File::create(logger.path().join("level.csv"))?;
    for (saved, count) in (1..).zip([1, 1, 30, 1, 3000, 1, 1, 200, 1]) {
        let row = |row| format!("2027-01-04T09:{saved:02}:00Z,telltale,{row},1.{}\n", row * 7919 % 1000);
        file.write_all((0..count).map(row).collect::<String>().as_bytes())?;
        // A scan can come in the middle of a write, so one more object does not show that all its rows are saved.
        let written = fs::read(logger.path().join("level.csv"))?;
        wait_until("the rows", || {
            gateway.sync()?;
            Ok(mesh["analyst-0"].get("gateway-0/level.csv").is_ok_and(|read| read == written))
        })?;
        // The file is read again a few seconds after each change, and may be in memory just then.
        let is_clean = || Ok::<_, Error>(holding(&memory_of(gateway)?, b"telltale").next().is_none());
        assert!(is_clean()? || is_clean()?, "a row is in memory after write {saved}");
    }
    Ok(())
}

/// Shows that the tests above can fail.
#[test]
fn the_scan_finds_plaintext_on_a_gateway_that_does_not_wipe_what_it_frees() -> Result<()> {
    let mesh = mesh_that_keeps_freed_pages()?;
    mesh["gateway-0"].set_env("BLINDMESH_PLANT", "keep-freed-memory");
    mesh.start_all()?;
    let (past, memory) = past_and_memory(&mesh)?;
    assert!(past.iter().any(|object| has_plaintext(&memory, object)));
    Ok(())
}
