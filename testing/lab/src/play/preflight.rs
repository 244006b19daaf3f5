//! Refusing a run that this machine cannot hold, before it fills the disk.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use blindmesh_links::Kind;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::Options;
use crate::dataset::Dataset;
use crate::harness::Role;
use crate::workload::Workload;

const MIB: u64 = 1 << 20;
const STORED_BYTES_PER_OBJECT: u64 = 250;
const LAB_BYTES_PER_OBJECT: u64 = 500;
/// A follower's pipe, a command's three, a proxy's listener and its two sockets a connection.
const FILES_PER_NODE: u64 = 10;
const SPARE_FILES: u64 = 256;

/// Checks the binary, the disk, the memory and the limit on open files, which it raises as far as it may.
pub fn check(workload: &Workload, dataset: &Dataset, options: &Options) -> Result<()> {
    ensure!(
        options.binary.is_file(),
        "there is no {}; run `cargo build --release`, or pass --binary",
        options.binary.display()
    );
    knows_shares(workload, options)?;
    let [gateways, archives, analysts] = Role::ALL.map(|role| workload.headcount(role) as u64);
    let objects = dataset.new_objects().end;

    let copy = dataset.payload(0..objects) + objects as u64 * STORED_BYTES_PER_OBJECT;
    let catalog = objects as u64 * STORED_BYTES_PER_OBJECT;
    let disk = rustix::fs::statvfs(&options.work_dir)?;
    enough(
        "disk",
        copy * (workload.fleet.copies.map_or(archives, |copies| archives.min(copies as u64)) + 1)
            + catalog * analysts,
        disk.f_bavail * disk.f_frsize,
    )?;

    let processes = (gateways * 8 + (archives + analysts) * 32) * MIB;
    if let Some(available) = available_memory() {
        enough("memory", processes + objects as u64 * LAB_BYTES_PER_OBJECT, available)?;
    }

    // On packet links a node's connections are its own, and pass through the lab on one device.
    let (needed, cure) = match options.links {
        Kind::Packet => ((gateways + archives + analysts) * FILES_PER_NODE, ""),
        Kind::Stream => (
            (gateways + archives + analysts) * FILES_PER_NODE + archives * (archives + analysts) * 2,
            ", or use `--links packet`",
        ),
    };
    let needed = needed + SPARE_FILES;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let allowed = maximum.unwrap_or(u64::MAX);
    ensure!(
        needed <= allowed,
        "this run needs {needed} open files, and {allowed} are allowed; raise `ulimit -Hn`{cure}"
    );
    Ok(())
}

/// A program from before archives kept shares can play any workload that gives neither `copies` nor `room`.
fn knows_shares(workload: &Workload, options: &Options) -> Result<()> {
    let asks = [
        (workload.fleet.copies.is_some(), "`copies`", ["copies", "3"].as_slice()),
        (workload.links.iter().any(|link| link.room.is_some()), "`room`", &["request", "--room", "1TB"]),
    ];
    for (_, key, words) in asks.into_iter().filter(|(is_given, ..)| *is_given) {
        ensure!(
            understands(options, words)?,
            "this workload gives {key}, and {} has no `{}`: it keeps everything on every archive",
            options.binary.display(),
            words[..words.len() - 1].join(" ")
        );
    }
    Ok(())
}

/// Whether the program has this command, with these flags.
pub fn understands(options: &Options, words: &[&str]) -> Result<bool> {
    Ok(Command::new(&options.binary).args(words).arg("--help").output()?.status.success())
}

fn enough(what: &str, needed: u64, free: u64) -> Result<()> {
    let (needed, free) = (needed / MIB, free / MIB);
    ensure!(
        needed <= free,
        "this run needs about {needed} MiB of {what}, and {free} MiB are free; try --scale"
    );
    Ok(())
}

fn available_memory() -> Option<u64> {
    let info = fs::read_to_string("/proc/meminfo").ok()?;
    let line = info.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
