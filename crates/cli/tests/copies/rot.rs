//! Flipped bits are found, never passed on, and mended.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use blindmesh_lab::disks::{self, Parcel};
use blindmesh_lab::harness::{Id, wait_until};
use blindmesh_store::log::HEADER_BYTES;

use crate::Result;
use crate::mesh::*;

const SMALL: usize = 4 * KIB;
const LARGE: usize = 2 * MIB;

/// Objects `0..400` are small, and `400` is large.
fn filled(archives: usize, absent: &[&str]) -> Result<(Mesh, Vec<Id>)> {
    let mesh = Mesh::enrolled(1, archives)?;
    mesh.start_but(absent)?;
    let mut ids = replicate(&mesh["gateway-1"], 0..400, SMALL)?;
    ids.extend(replicate(&mesh["gateway-1"], 400..401, LARGE)?);
    mesh.converge()?;
    mesh["gateway-1"].wipe()?;
    Ok((mesh, ids))
}

fn flip(path: &Path, offset: u64) -> Result {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[byte[0] ^ 4], offset)?)
}

fn parcel_of(mesh: &Mesh, archive: &str, id: Id) -> Result<Parcel> {
    let mut parcels = disks::parcels(mesh[archive].dir(), mesh.id()?)?.into_iter();
    Ok(parcels.find(|parcel| parcel.batch.items().any(|item| Id::from(item.id) == id)).unwrap())
}

#[derive(Clone, Copy, Debug)]
enum Part {
    SmallBody,
    LargeBody,
    /// The signed part of a batch.
    Batch,
    /// Its page, which has the access records.
    AccessRecord,
    Capsule,
}

impl Part {
    const ALL: [Self; 5] = [Self::Capsule, Self::SmallBody, Self::LargeBody, Self::Batch, Self::AccessRecord];

    fn rot(self, mesh: &Mesh, archive: &str, ids: &[Id]) -> Result {
        let at = |index: usize| parcel_of(mesh, archive, ids[index]);
        match self {
            Self::SmallBody => at(0).and_then(|it| flip(&it.file, it.offset + 100)),
            Self::LargeBody => at(400).and_then(|it| flip(&it.file, it.offset + MIB as u64)),
            Self::Batch => at(150).and_then(|it| flip(&it.file, it.offset - HEADER_BYTES - 1)),
            Self::AccessRecord => {
                let parcel = at(300)?;
                let (bytes, (_, record)) = (parcel.batch.bytes(), parcel.batch.entries().next().unwrap());
                let within = memchr::memmem::find(bytes, record.as_bytes()).unwrap();
                flip(&parcel.file, parcel.offset - HEADER_BYTES - (bytes.len() - within) as u64)
            }
            Self::Capsule => {
                let wanted = at(0)?.batch.capsules().next().unwrap();
                let capsule = &disks::keys(mesh[archive].dir(), mesh.id()?)?.capsules[&wanted];
                let seal = capsule.reader_seal().unwrap();
                let files =
                    walkdir::WalkDir::new(mesh[archive].data_dir().join("keys")).into_iter().flatten();
                let mut places = files.filter_map(|file| {
                    Some((memchr::memmem::find(&fs::read(file.path()).ok()?, &seal[..])?, file.into_path()))
                });
                let (offset, file) = places.next().unwrap();
                flip(&file, offset as u64 + 7)
            }
        }
    }
}

#[test]
fn verify_finds_a_flipped_bit_in_any_part_and_peers_replace_it() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archive = &mesh["archive-0"];
    mesh.under_load(|| {
        for part in Part::ALL {
            assert_eq!(exit_code(archive, &["verify"])?, Some(0), "before {part:?}");
            // Otherwise the scrub that follows any damage might get there first.
            archive.stop();
            part.rot(&mesh, "archive-0", &ids)?;
            assert_eq!(exit_code(archive, &["verify"])?, Some(3), "{part:?}");
            archive.start()?;
            mesh.wait_until_on_disk("archive-0", &ids)?;
            archive.sync()?;
        }
        assert_eq!(exit_code(archive, &["verify"])?, Some(0));
        wait_for_copies(&mesh["analyst-0"], &ids, 3)
    })
}

#[test]
fn the_scrub_finds_and_mends_rot_that_nobody_reads() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archive = &mesh["archive-0"];
    archive.stop();
    archive.add_flags(["--scrub-interval=3s"]);
    archive.start()?;
    mesh.under_load(|| {
        for part in Part::ALL {
            part.rot(&mesh, "archive-0", &ids)?;
            mesh.wait_until_on_disk("archive-0", &ids)?;
        }
        assert!(status(archive)?.counters.damaged > 0);
        wait_for_copies(&mesh["analyst-0"], &ids, 3)
    })
}

#[test]
fn a_scrub_that_outlasts_every_run_of_the_node_still_reaches_the_end_of_the_disk() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archive = &mesh["archive-0"];
    archive.stop();
    Part::LargeBody.rot(&mesh, "archive-0", &ids)?;
    archive.add_flags(["--scrub-interval=20s"]);
    let mut runs = 0;
    wait_until("the scrub to get there", || {
        runs += 1;
        archive.start()?;
        std::thread::sleep(std::time::Duration::from_secs(2));
        let has_found = status(archive).is_ok_and(|status| status.counters.damaged > 0);
        archive.stop();
        Ok(has_found)
    })?;
    assert!(runs > 1, "the scrub was not throttled");
    Ok(())
}

#[test]
fn damaged_bytes_are_never_served_or_copied() -> Result {
    let (mesh, ids) = filled(4, &["archive-3"])?;
    assert_eq!(exit_code(&mesh["analyst-0"], &["ls", "--stale"])?, Some(0));
    Part::ALL[1..].iter().try_for_each(|part| part.rot(&mesh, "archive-0", &ids))?;
    mesh.under_load(|| {
        ["archive-1", "archive-2"].iter().for_each(|name| mesh[name].kill());
        mesh["archive-3"].start()?;
        for index in [0, 400] {
            assert!(mesh["analyst-0"].get(ids[index]).is_err());
            assert!(mesh["archive-0"].get_raw(ids[index]).is_err());
        }
        wait_for(&mesh["archive-0"], "the alert", |status| alert(status, "damaged").is_some())?;
        wait_for_copies(&mesh["analyst-0"], &[ids[0], ids[150], ids[300], ids[400]], 0)?;
        let status = status(&mesh["archive-3"])?;
        assert!(status.counters.refused.is_empty(), "damaged bytes were sent: {status:?}");

        mesh.start_all()?;
        wait_for_copies(&mesh["analyst-0"], &ids, 4)?;
        assert!(disks::audit(mesh["archive-3"].dir(), mesh.id()?)?.invalid.is_empty());
        mesh.wait_until_on_disk("archive-0", &ids)
    })
}

#[test]
fn batches_that_rot_on_every_archive_are_pieced_together() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archives = ["archive-0", "archive-1", "archive-2"];
    // Each archive loses another object of one batch. Where batches end depends on how fast the saves came.
    let parcels = disks::parcels(mesh["archive-0"].dir(), mesh.id()?)?;
    let fullest = parcels.iter().map(|parcel| &parcel.batch).max_by_key(|batch| batch.count()).unwrap();
    let in_fullest = Id::from(fullest.items().next().unwrap().id);
    for (nth, archive) in (0..).zip(archives) {
        let (small, large) = (parcel_of(&mesh, archive, in_fullest)?, parcel_of(&mesh, archive, ids[400])?);
        assert!(small.batch.count() >= 3);
        flip(&small.file, small.offset + 100 + nth * small.batch.body_bytes() / 3)?;
        flip(&large.file, large.offset + 100 + nth * LARGE as u64 / 3)?;
    }
    mesh.under_load(|| {
        archives.iter().try_for_each(|archive| exit_code(&mesh[archive], &["verify"]).map(drop))?;
        archives.iter().try_for_each(|archive| mesh.wait_until_on_disk(archive, &ids))?;
        assert_eq!(mesh["analyst-0"].get(ids[400])?, contents(400, LARGE));
        wait_for_copies(&mesh["analyst-0"], &ids, 3)
    })
}

#[test]
fn a_lost_index_is_rebuilt_without_the_network() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archive = &mesh["archive-0"];
    archive.kill();
    for entry in fs::read_dir(archive.data_dir())?.flatten() {
        if entry.file_name().to_string_lossy().starts_with("index.db") {
            fs::remove_file(entry.path())?;
        }
    }
    mesh.link("archive-0").disconnect();
    mesh.under_load(|| {
        archive.start()?;
        assert_eq!(status(archive)?.objects.held, 401);
        assert_eq!(*blake3::hash(&archive.get_raw(ids[400])?).as_bytes(), ids[400].0);
        mesh.link("archive-0").connect();
        wait_for_copies(&mesh["analyst-0"], &ids, 3)
    })
}

#[test]
fn verify_finds_a_flipped_bit_in_the_index_which_is_then_rebuilt() -> Result {
    let (mesh, ids) = filled(3, &[])?;
    let archive = &mesh["archive-0"];
    archive.stop();
    let (batch, index) =
        (parcel_of(&mesh, "archive-0", ids[150])?.batch.id(), archive.data_dir().join("index.db"));
    let places: Vec<_> = memchr::memmem::find_iter(&fs::read(&index)?, batch.as_bytes()).collect();
    assert!(!places.is_empty());
    places.into_iter().try_for_each(|offset| flip(&index, offset as u64 + 9))?;

    mesh.link("archive-0").disconnect();
    assert_eq!(exit_code(archive, &["verify"])?, Some(3));
    archive.start()?;
    assert_eq!(exit_code(archive, &["verify"])?, Some(0));
    assert_eq!(archive.ls()?.iter().filter(|line| line.held).count(), 401);
    assert_eq!(*blake3::hash(&archive.get_raw(ids[150])?).as_bytes(), ids[150].0);
    Ok(())
}
