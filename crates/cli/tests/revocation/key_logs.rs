//! `verify` on a key log that has entries of every kind.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use blindmesh_lab::harness::{Node, Result, Role, files_under, wait_until};

use crate::mesh::*;

const HEADER_BYTES: usize = 21;
const CAPSULE: u8 = 1;
const READER_SEAL: u8 = 2;
const NOTE: u8 = 3;
const ERASED: u8 = 4;
const HANDOUT: u8 = 5;

/// The first entry of a kind, by FORMAT.md.
fn find(archive: &Node, kind: u8) -> Option<(PathBuf, Range<usize>)> {
    files_under(&archive.data_dir().join("keys")).into_iter().find_map(|path| {
        let (bytes, mut at) = (fs::read(&path).unwrap(), 0);
        loop {
            let header = bytes.get(at..at + HEADER_BYTES)?;
            let end = at + HEADER_BYTES + u32::from_le_bytes(header[9..13].try_into().unwrap()) as usize;
            if header[8] == kind {
                return Some((path, at..end));
            }
            at = end;
        }
    })
}

fn verify(archive: &Node) -> Option<i32> {
    archive.plain_command(["verify"]).output().unwrap().status.code()
}

fn zeros_are_found(kind: u8) -> Result<()> {
    let mut mesh = Mesh::enrolled(1, 3, 2)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    mesh.start_all()?;
    mesh["gateway-0"].put_replicated("earlier", b"1")?;
    mesh["analyst-0"].remove("analyst-1", &["--not-stolen"])?;
    let guest = mesh.add(Role::Guest);
    mesh.admit_with(&mesh["analyst-0"], &[guest], &["--stations", "gateway-0"])?;
    mesh["analyst-0"].sync()?;
    mesh["gateway-0"].sync()?;
    mesh["gateway-0"].put_replicated("later", b"2")?;
    let archive = &mesh["archive-0"];
    wait_until("entries of every kind", || Ok((CAPSULE..=HANDOUT).all(|it| find(archive, it).is_some())))?;
    archive.wait_for("the erasure", |status| status.access.to_rewrap + status.access.to_erase == 0)?;
    mesh.nodes().iter().for_each(|node| _ = node.stop());
    assert_eq!(verify(archive), Some(0));

    let (path, entry) = find(archive, kind).unwrap();
    let log = fs::File::options().write(true).open(path)?;
    log.write_all_at(&vec![0; entry.len()], entry.start as u64)?;
    assert_eq!(verify(archive), Some(3));
    Ok(())
}

#[test]
fn verify_finds_zeros_over_a_capsule() -> Result<()> {
    zeros_are_found(CAPSULE)
}

#[test]
fn verify_finds_zeros_over_a_reader_seal() -> Result<()> {
    zeros_are_found(READER_SEAL)
}

#[test]
fn verify_finds_zeros_over_a_note() -> Result<()> {
    zeros_are_found(NOTE)
}

#[test]
fn verify_finds_zeros_over_an_erased_entry() -> Result<()> {
    zeros_are_found(ERASED)
}

#[test]
fn verify_finds_zeros_over_a_handout() -> Result<()> {
    zeros_are_found(HANDOUT)
}
