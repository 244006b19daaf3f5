//! Reading a long history, against meshes of real processes.

mod cards;
mod clocks;
mod following;
mod guests;
mod librarians;
mod moving;
mod queries;
mod sizes;
mod skipping;

use std::ops::Range;
use std::process::Output;
use std::sync::Arc;

use blindmesh_lab::disks::Backfill;
use blindmesh_lab::harness::{Fleet, Node, Role};
use blindmesh_node::{Folder, Marks, Meta, NetOptions, ObjectId, Options, Part};
use serde_json::Value;

type Result<T = ()> = anyhow::Result<T>;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");
const ROWS_A_DAY: usize = 1_440;
/// The start of 2026.
const START_S: u64 = 1_767_225_600;
/// Less than this is in the batches of one station's day, without their rows.
const DAY_BYTES: u64 = 450_000;

/// Three archives, the admin `analyst-0`, and gateways that have each sent a row a minute into `2026/01/DD.csv`.
fn mesh_with_history(gateways: usize, days: usize) -> Result<Fleet> {
    let fleet = Fleet::running(BINARY, gateways, 3, 1)?;
    fleet.converge()?;
    fleet.nodes().iter().for_each(|node| _ = node.stop());
    let mesh = mesh_of(&fleet)?.to_string();
    let (archive, rows) = (fleet["archive-0"].dir().to_owned(), (days * ROWS_A_DAY) as u64);
    let gateways = fleet.of(Role::Gateway).map(|it| it.dir().to_owned()).collect();
    Backfill { mesh, archive, start_s: START_S, rows, rows_a_batch: 1, gateways }.write()?;
    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    fleet.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    fleet["analyst-0"].start()?;
    Ok(fleet)
}

fn mesh_of(fleet: &Fleet) -> Result<blindmesh_seal::MeshId> {
    Ok(Folder::new(fleet["analyst-0"].dir()).profile()?.mesh.unwrap())
}

/// Runs a machine's node in this process, for as long as `work` takes.
fn as_node<T>(machine: &Node, work: impl AsyncFnOnce(&blindmesh_node::Node) -> Result<T>) -> Result<T> {
    machine.stop();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let node = blindmesh_node::Node::open(&Folder::new(machine.dir()), Options::default()).await?;
        node.start(NetOptions::default()).await?;
        let outcome = work(&node).await?;
        node.sync().await?;
        node.shutdown().await;
        Ok(outcome)
    })
}

/// Saves these pieces of a file's text, each as a part, and returns their ids.
fn save_parts(
    gateway: &Node,
    name: &str,
    text: &str,
    pieces: impl IntoIterator<Item = Range<usize>>,
) -> Result<Vec<ObjectId>> {
    as_node(gateway, async |node| {
        let mut ids = Vec::new();
        for piece in pieces {
            // The file has one history, so an offset can stand for the bytes before it.
            let marks =
                Some(Marks { before: piece.start as u64, after: piece.end as u64, follows_unmarked: false });
            let part = Part { file: 7, offset: piece.start as u64, marks, ..Part::default() };
            let mut upload = node.upload()?;
            upload.write(text[piece].as_bytes()).await?;
            ids.push(upload.finish(Meta { part: Some(part), ..Meta::named(name) }).await?.await?.id);
        }
        Ok(ids)
    })
}

/// A running laptop that has read nothing.
fn new_laptop(fleet: &mut Fleet) -> Result<Arc<Node>> {
    let laptop = fleet.enrol(Role::Analyst, 1)?.remove(0);
    fleet["analyst-0"].sync()?;
    laptop.start()?;
    Ok(laptop)
}

/// A slow request is asked of another archive too. With one left, each is answered once however busy the host is.
fn leave_one_archive(fleet: &Fleet, laptop: &Node) -> Result {
    laptop.sync()?;
    fleet.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    fleet.of(Role::Archive).skip(1).for_each(|archive| _ = archive.stop());
    laptop.wait_for("one archive to be left", |status| status.holders.live == 1)?;
    Ok(())
}

fn run(node: &Node, args: &[&str]) -> Result<String> {
    let Output { status, stdout, stderr } = node.plain_command(args).output()?;
    anyhow::ensure!(status.success(), "{args:?}: {}", String::from_utf8_lossy(&stderr));
    Ok(String::from_utf8(stdout)?)
}

/// What a command says as it exits with this code.
fn failure(node: &Node, args: &[&str], code: i32) -> Result<String> {
    let Output { status, stdout, stderr } = node.plain_command(args).output()?;
    let said = String::from_utf8([stdout, stderr].concat())?;
    assert_eq!(status.code(), Some(code), "{args:?}: {said:.500}");
    Ok(said)
}

/// What a command prints, and how many bytes the node received meanwhile.
fn cost_of(node: &Node, args: &[&str]) -> Result<(String, u64)> {
    received_during(node, || run(node, args))
}

fn received_during<T>(node: &Node, work: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
    let received = || anyhow::Ok(status(node)?["link"]["received"].as_u64().unwrap());
    let (before, printed) = (received()?, work()?);
    Ok((printed, received()? - before))
}

fn status(node: &Node) -> Result<Value> {
    Ok(node.json(&["status"])?)
}

/// Whether this is every row of one day of January, in order.
fn is_day(text: &str, day: u32) -> bool {
    let starts =
        (0..ROWS_A_DAY).map(|minute| format!("2026-01-{day:02}T{:02}:{:02}:00Z,", minute / 60, minute % 60));
    text.lines().count() == ROWS_A_DAY && text.lines().zip(starts).all(|(row, start)| row.starts_with(&start))
}
