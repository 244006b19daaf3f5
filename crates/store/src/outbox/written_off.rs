//! How many lost objects the operator has said that they know of: a file with that number in decimal.

use blindmesh_seal::Priority;

use super::DIR;
use crate::{Disk, Result};

const MAX_DIGITS: usize = 20;

fn path(priority: Priority) -> String {
    format!("{DIR}/{}", priority.file_name("written-off"))
}

/// A file that cannot be read only brings the alert back.
pub fn load(disk: &dyn Disk, priority: Priority) -> u64 {
    let digits = disk.open(&path(priority)).and_then(|file| file.read_at(0, MAX_DIGITS)).unwrap_or_default();
    str::from_utf8(&digits).ok().and_then(|digits| digits.parse().ok()).unwrap_or(0)
}

/// A crash half way through does the same.
pub fn save(disk: &dyn Disk, priority: Priority, objects: u64) -> Result<()> {
    let file = disk.create(&path(priority))?;
    file.write_at(0, &[objects.to_string().as_bytes()])?;
    file.sync()?;
    Ok(disk.sync_dir(DIR)?)
}

/// Returns the new number. If the file stays, the next start tries again.
pub fn forget(disk: &dyn Disk, priority: Priority) -> u64 {
    disk.remove(&path(priority)).and_then(|()| disk.sync_dir(DIR)).ok();
    0
}
