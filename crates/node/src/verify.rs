//! Checking every byte that a node holds, now.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindmesh_platform::files::drop_cache;
use blindmesh_platform::stand_in;
use blindmesh_store::{self as store, Cut, CutBodies, FsDisk, LargeFile, Outbox, Outboxes, Scrub, ScrubStep};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::admin::Authority;
use crate::driver::Driver;
use crate::local_store::LocalStore;
use crate::roster_copy::RosterCopy;
use crate::tasks::Tasks;
use crate::walk::{OutboxWalk, if_intact};
use crate::{IdentityFile, Result, duties, scrub};

/// Checked under one hold of the engine's lock, which takes about a millisecond.
const STEP_BYTES: usize = 1 << 20;
/// The node's own small files whose loss only has some work done again.
const DISPENSABLE: [&str; 3] = [duties::FILE, scrub::PLACE_FILE, scrub::STORE_PLACE_FILE];

/// What a check has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verified {
    /// How many things it has read.
    pub checked: u64,
    /// How many of those had rotted.
    pub damaged: u64,
}

/// Reading the outbox checks it. What is lost there counts as damage for as long as it is unreleased.
pub(crate) async fn outbox(
    store: &LocalStore,
    positions: std::ops::Range<u64>,
    tasks: &Tasks,
    mut progress: impl FnMut(Verified),
) -> Result<Verified> {
    let Some(outboxes) = store.outboxes() else { return Ok(Verified::default()) };
    outboxes.iter().for_each(|outbox| outbox.forget_read_ahead());
    let mut walk = OutboxWalk::new(outboxes.iter(), positions);
    let (mut checked, mut copies) = (0, 0);
    while let Some(cut) = walk.next().await? {
        checked += cut.draft.items.len() as u64;
        copies += rest_of(cut, outboxes, tasks).await?;
        progress(Verified { checked, damaged: copies + outboxes.total(Outbox::lost_unreleased) });
    }
    copies += outboxes.total(Outbox::take_mended);
    Ok(Verified { checked, damaged: copies + outboxes.total(Outbox::lost_unreleased) })
}

/// Reads what cutting a batch has not: a large body, and second copies. Says how many objects had lost one of two copies.
pub(crate) async fn rest_of(cut: Cut, outboxes: &Outboxes, tasks: &Tasks) -> Result<u64> {
    let Some(outbox) = outboxes.at(cut.draft.first).cloned() else { return Ok(0) };
    let check = move || {
        if let CutBodies::Large(file) = &cut.bodies {
            read_all(&outbox, file)?;
        }
        Ok(outbox.scrub_twins(cut.positions()))
    };
    Ok(if_intact(tasks.long_job(check).await)?.unwrap_or(0))
}

/// Checks all that the deltas at these positions of one log may rest on, and says where that begins.
///
/// An entry may name only its earliest unreleased base. Any other lies between the two, and is itself a delta.
pub(crate) async fn bases(store: &LocalStore, positions: std::ops::Range<u64>, tasks: &Tasks) -> Result<u64> {
    let start = positions.start;
    let Some(outbox) = store.outboxes().and_then(|all| all.at(start)) else { return Ok(start) };
    let (mut walk, mut earliest) = (OutboxWalk::new([outbox], positions), BTreeSet::new());
    while let Some(cut) = walk.next().await? {
        earliest.extend(
            cut.draft.awaits.iter().filter_map(|(_, it)| it.first_unsent).filter(|&base| base < start),
        );
    }
    let from = earliest.first().copied().unwrap_or(start);
    let mut walk = OutboxWalk::new([outbox], from..start);
    while let Some(cut) = walk.next().await? {
        if let CutBodies::Large(file) = cut.bodies
            && (earliest.contains(&cut.draft.first)
                || cut.draft.awaits.iter().any(|(_, it)| it.first_unsent.is_some()))
        {
            let outbox = outbox.clone();
            if_intact(tasks.long_job(move || read_all(&outbox, &file)).await)?;
        }
    }
    Ok(from)
}

/// Has the next read of each file in a folder come from the medium. The kernel's copy shows only what was meant to be written.
pub(crate) fn drop_caches(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        match File::open(entry?.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => drop_cache(&file?)?,
        }
    }
    Ok(())
}

/// The same for all of a folder's folders. Whatever cannot be opened is left for the check itself to find.
///
/// Closing a database would drop this process's lock on it. So those see to their own, and the top, which has the index, is left.
pub(crate) fn drop_caches_below(data: &Path) {
    let inside = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let files = inside(data).flat_map(|folder| inside(&folder.path()));
    for entry in files.filter(|it| !it.file_name().to_string_lossy().contains(".sqlite")) {
        if let Err(error) = File::open(entry.path()).and_then(|file| drop_cache(&file)) {
            tracing::debug!(%error, "a file may be checked as the kernel remembers it");
        }
    }
}

/// Fails if the medium gives errors for the files in a folder's folders, and a byte of none. The files at its top are
/// left alone, since closing the index would drop this process's lock on it.
pub(crate) fn read_anything(folder: &Path) -> io::Result<()> {
    let (mut folders, mut outcome) = (vec![folder.to_owned()], Ok(()));
    while let Some(next) = folders.pop() {
        for path in fs::read_dir(&next).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.is_dir() {
                folders.push(path);
            } else if next != folder {
                match has_byte_on_medium(&path) {
                    Ok(false) => {}
                    Ok(true) => return Ok(()),
                    Err(error) => outcome = Err(error),
                }
            }
        }
    }
    outcome
}

/// Zeros do not count, since room that was only set aside reads as those.
fn has_byte_on_medium(path: &Path) -> io::Result<bool> {
    let mut file = File::open(path)?;
    // What is dirty stays in the cache, and would say nothing of the medium.
    file.sync_data()?;
    drop_cache(&file)?;
    let mut start = [0; 64];
    file.read(&mut start).map(|len| start[..len].iter().any(|&byte| byte != 0))
}

/// The check of all that is neither data nor its keys.
#[derive(Default)]
pub(crate) struct SmallFiles {
    /// Only `fsck` mends these. As with a segment, the check that first meets one counts it, and `disk_errors` goes on naming it.
    bad_inodes: Mutex<BTreeSet<PathBuf>>,
}

impl SmallFiles {
    /// Mends what can be, and returns how many had rotted. Blocks.
    pub fn check(&self, store: &LocalStore, driver: &Arc<Driver>, roster: &RosterCopy) -> Result<u64> {
        let (folder, alerts) = (&driver.cx().folder, &driver.cx().alerts);
        // Whatever cannot be opened is left for the check itself to find.
        drop_caches(&folder.identity_dir()).ok();
        let mut rotten = Vec::from_iter(folder.unlike_their_spares());
        rotten.extend((!roster.scrub()).then(|| folder.identity_path(IdentityFile::Roster)));
        let has_envelopes = Authority::new(driver.clone()).scrub_envelopes();
        rotten.extend((!has_envelopes).then(|| folder.identity_path(IdentityFile::Envelopes)));
        let files = stand_in::in_use(&folder.data_dir().join("files"), |_| false);
        for name in store::files::scrub(&**store.disk())? {
            // A read error may pass, so only a file that can be read is given up.
            let is_beyond_mending = || {
                matches!(store::files::load(&**store.disk(), &name), Err(store::Error::Damaged))
                    && fs::read(files.join(&name)).is_ok()
            };
            let is_spared = || {
                DISPENSABLE.contains(&&*name) || driver.with_engine(|engine, _| engine.gives_up_file(&name))
            };
            if is_beyond_mending() && is_spared() {
                store::files::remove(&**store.disk(), &name)?;
            }
            rotten.push(files.join(name));
        }
        let disk = FsDisk::for_reading(folder.data_dir());
        let notes = ["announced", "held"].map(|dir| store::log::Log::rotten_in(&disk, dir)).concat();
        if notes.iter().any(|path| !stand_in::has_bad_inode(&folder.data_dir().join(path))) {
            driver.with_engine(|engine, _| engine.renew_notes());
        }
        let outboxes =
            store.outboxes().into_iter().flat_map(|all| all.iter()).filter(|it| !it.scrub_cursor());
        let cursors = outboxes.map(|outbox| format!("outbox/{}", outbox.priority().file_name("cursor")));
        let spares = store.outboxes().into_iter().flat_map(|all| all.iter());
        let spares = spares.flat_map(|it| [it.scrub_parity(), it.scrub_capsules()].concat());
        let others = notes
            .into_iter()
            .chain(cursors)
            .chain(spares)
            .chain(blindmesh_sync::orders::spool::rotten(&disk));
        rotten.extend(others.map(|path| folder.data_dir().join(path)));

        rotten.retain(|path| !stand_in::has_bad_inode(path) || self.bad_inodes.lock().insert(path.clone()));
        rotten.iter().for_each(|path| tracing::warn!(file = %path.display(), "a small file has rotted"));
        folder.report_bad_inodes(alerts);
        Ok(rotten.len() as u64)
    }
}

/// Scrubs the whole store, and adds to what was `found` before.
pub(crate) async fn store(
    store: &LocalStore,
    driver: &Arc<Driver>,
    mut found: Verified,
    mut progress: impl FnMut(Verified),
) -> Result<Verified> {
    // What the store has lately read is to be read again.
    store.look(|store| (0..2).for_each(|_| store.age()));
    let mut scrub = Scrub::default();
    loop {
        let (step, damaged) = step_of_store(store, driver, &mut scrub).await?;
        found.checked += step.checked;
        found.damaged += damaged + step.torn + step.unmended;
        progress(found);
        if step.done {
            return Ok(found);
        }
    }
}

/// Also says how much damage it found that is not written off. That is fetched again.
pub(crate) async fn step_of_store(
    store: &LocalStore,
    driver: &Arc<Driver>,
    scrub: &mut Scrub,
) -> Result<(ScrubStep, u64)> {
    let only_waiting = ScrubStep { waiting: true, ..ScrubStep::default() };
    let step = store.read(|store| {
        let step = store.scrub(scrub, STEP_BYTES as u64)?;
        if step == only_waiting { Err(store::Error::Cold) } else { Ok(step) }
    });
    let step = step.await?;
    let damaged = driver.with_engine(|engine, _| engine.damage_in(&step));
    driver.with_engine(|engine, _| engine.note_damage(damaged));
    tokio::task::yield_now().await;
    Ok((step, damaged))
}

fn read_all(outbox: &Outbox, file: &LargeFile) -> store::Result<()> {
    (0..file.size())
        .step_by(STEP_BYTES)
        .try_for_each(|offset| outbox.read_large(file, offset, STEP_BYTES).map(drop))
}
