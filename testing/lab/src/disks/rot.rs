//! Damaging stored objects, as a failing disk would.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use blindmesh_seal::MeshId;
use blindmesh_store::{FsDisk, scan};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{data_dir, parcels};
use crate::harness::Id;

/// Flips one bit in each of `share` of the objects in a folder, rounded up. Returns their ids.
pub fn corrupt(folder: &Path, mesh: MeshId, share: f64, rng: &mut impl Rng) -> Result<HashSet<Id>> {
    let (parcels, data) = (parcels(folder, mesh)?, data_dir(folder));
    let unsent = scan::unsent(&FsDisk::new(&data), mesh)?.objects;
    let unsent: Vec<_> = unsent.into_iter().map(|(id, file, end)| (id, data.join(file), end)).collect();

    let mut objects: Vec<_> = unsent.iter().map(|(id, file, end)| (*id, file, end - 1..*end)).collect();
    for parcel in &parcels {
        let mut start = parcel.offset;
        for item in parcel.batch.items() {
            objects.push((item.id, &parcel.file, start..start + item.size));
            start += item.size;
        }
    }
    let count = (objects.len() as f64 * share).ceil() as usize;
    let victims: Vec<_> = objects.choose_multiple(rng, count).collect();
    for (_, file, bytes) in &victims {
        flip(file, rng.random_range(bytes.clone()), rng.random_range(0..u8::BITS))?;
    }
    Ok(victims.into_iter().map(|(id, ..)| Id::from(*id)).collect())
}

fn flip(path: &Path, offset: u64, bit: u32) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << bit], offset)
}
