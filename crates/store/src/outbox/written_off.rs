//! How many lost objects the operator has said that they know of: a file with that number in decimal.

use super::DIR;
use crate::{Disk, Result};

const PATH: &str = "outbox/written-off";
const MAX_DIGITS: usize = 20;

/// A file that cannot be read only brings the alert back.
pub fn load(disk: &dyn Disk) -> u64 {
    let digits = disk.open(PATH).and_then(|file| file.read_at(0, MAX_DIGITS)).unwrap_or_default();
    str::from_utf8(&digits).ok().and_then(|digits| digits.parse().ok()).unwrap_or(0)
}

/// A crash half way through does the same.
pub fn save(disk: &dyn Disk, objects: u64) -> Result<()> {
    let file = disk.create(PATH)?;
    file.write_at(0, &[objects.to_string().as_bytes()])?;
    file.sync()?;
    Ok(disk.sync_dir(DIR)?)
}

/// Returns the new number. If the file stays, the next start tries again.
pub fn forget(disk: &dyn Disk) -> u64 {
    disk.remove(PATH).and_then(|()| disk.sync_dir(DIR)).ok();
    0
}
