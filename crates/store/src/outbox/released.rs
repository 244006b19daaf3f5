//! How far the outbox has been released, said again in the name of an empty file: `released/POSITION-LOST-CRC`.
//!
//! A backup that is copied over the folder puts an old cursor beside later logs, and all that was replicated in between would
//! seem to have vanished. It cannot overwrite a name that it does not have. Nothing else rests on this, so it gets no fsync.

use std::sync::Arc;

use blindmesh_seal::Priority;

use super::cursor::Checkpoint;
use crate::Disk;

const DIR: &str = "released";

pub struct Released {
    disk: Arc<dyn Disk>,
    path: Option<String>,
}

impl Released {
    /// Also gives the furthest checkpoint that is named, up to the outbox's `end`. Positions beyond that will be given out again.
    pub fn open(disk: Arc<dyn Disk>, priority: Priority, end: u64) -> (Self, Option<Checkpoint>) {
        disk.create_dir(DIR).ok();
        let names = disk.list(DIR).unwrap_or_default();
        let named = names.iter().filter_map(|name| Some((parse(name)?, format!("{DIR}/{name}"))));
        let named = named.filter(|&((position, _), _)| Priority::at(position) == priority);
        let furthest = named.clone().filter(|&((position, _), _)| position <= end).max();
        for (_, path) in named.filter(|it| Some(it) != furthest.as_ref()) {
            disk.remove(&path).ok();
        }
        let (numbers, path) = furthest.unzip();
        let checkpoint = |(position, lost)| Checkpoint { lost, ..Checkpoint::starting_at(position) };
        (Self { disk, path }, numbers.map(checkpoint))
    }

    pub fn move_to(&mut self, checkpoint: &Checkpoint) {
        let new = format!("{DIR}/{}", name_of(checkpoint.cursor.position, checkpoint.lost));
        let is_there = |old: &String| *old == new || self.disk.rename(old, &new).is_ok();
        if self.path.as_ref().is_some_and(is_there) || self.disk.create(&new).is_ok() {
            self.path = Some(new);
        }
    }
}

fn name_of(position: u64, lost: u64) -> String {
    let numbers = format!("{position:x}-{lost:x}");
    format!("{numbers}-{:x}", crc32fast::hash(numbers.as_bytes()))
}

fn parse(name: &str) -> Option<(u64, u64)> {
    let (position, lost) = name.rsplit_once('-')?.0.split_once('-')?;
    let (position, lost) = (u64::from_str_radix(position, 16).ok()?, u64::from_str_radix(lost, 16).ok()?);
    (lost <= position && name == name_of(position, lost)).then_some((position, lost))
}
