//! What a census costs as history grows, on real processes.
//!
//! `cargo build --release && cargo run --release -p blindmesh-lab --example census`
//!
//! Every `status` takes one afresh, so the figures are those of the whole command.

mod history;

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use blindmesh_lab::harness::{Fleet, Node, Role};
use clap::Parser;
use history::{History, cpu};
use walkdir::WalkDir;

const CALLS: u32 = 200;
/// The archives that take in the history. The rest are given its files, to save time and disk.
const WRITERS: usize = 3;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    history: History,
    /// How many archives claim it all
    #[arg(long, default_value_t = 30)]
    archives: usize,
}

fn main() -> Result<()> {
    let Args { history, archives } = Args::parse();
    let mut fleet = Fleet::found(history.binary.canonicalize()?)?;
    let archives = fleet.enrol(Role::Archive, archives)?;
    fleet.enrol(Role::Gateway, history.gateways)?;

    let mut objects = 0;
    println!("objects  node       CPU ms  median wall ms");
    for goal in [history.objects / 100, history.objects / 10, history.objects] {
        archives[..WRITERS].iter().try_for_each(|archive| archive.start())?;
        objects += history.publish(&fleet, goal.saturating_sub(objects as usize))?;
        archives[0].stop();
        archives[WRITERS..].iter().try_for_each(|other| share(&archives[0].data_dir(), &other.data_dir()))?;
        let analyst = &fleet["analyst-0"];
        archives.iter().map(|archive| &**archive).chain([analyst]).try_for_each(Node::start)?;
        fleet.converge()?;
        for node in [&*archives[0], analyst] {
            measure(node, objects, archives.len())?;
        }
        analyst.stop();
        archives[WRITERS..].iter().try_for_each(|archive| archive.wipe())?;
    }
    Ok(())
}

fn measure(node: &Node, objects: u64, archives: usize) -> Result<()> {
    node.wait_for("every archive", |status| status.holders.live == archives as u64)?;
    // An analyst goes on opening names for a while, which is no part of a census.
    while {
        let before = cpu(node)?;
        std::thread::sleep(std::time::Duration::from_secs(1));
        (cpu(node)? - before).as_millis() > 50
    } {}
    let (before, mut walls) = (cpu(node)?, Vec::new());
    for _ in 0..CALLS {
        let start = Instant::now();
        let status: serde_json::Value = node.json(&["status"])?;
        walls.push(start.elapsed());
        ensure!(status["copies"][archives] == objects, "the census is wrong: {}", status["copies"]);
    }
    walls.sort_unstable();
    let (cpu_ms, wall_ms) = ((cpu(node)? - before) / CALLS, walls[walls.len() / 2]);
    let [cpu_ms, wall_ms] = [cpu_ms, wall_ms].map(|time| time.as_secs_f64() * 1e3);
    println!("{objects:<8} {:<10} {cpu_ms:<7.2} {wall_ms:.2}", node.name());
    Ok(())
}

/// Copies a store, but links its segments, to which an idle archive adds nothing.
fn share(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let within = entry.path().strip_prefix(from)?;
        match entry.file_type() {
            kind if kind.is_dir() => fs::create_dir_all(to.join(within))?,
            _ if within.starts_with("segments") => fs::hard_link(entry.path(), to.join(within))?,
            _ => drop(fs::copy(entry.path(), to.join(within))?),
        }
    }
    Ok(())
}
