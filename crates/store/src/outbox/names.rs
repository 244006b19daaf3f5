//! Which of the folder's files are one outbox's. A name has either a position or a priority in it.

use blindmesh_seal::Priority;

use super::{DIR, staged};
use crate::{Disk, Result};

/// Those that are named for a position of this priority's log. A staged file has none yet, and is left to the normal outbox.
pub fn list(disk: &dyn Disk, priority: Priority) -> Result<Vec<String>> {
    let mut names = disk.list(DIR)?;
    names.retain(|name| position_in(name).map_or(Priority::Normal, Priority::at) == priority);
    Ok(names)
}

/// The first number in a name, unless that is a nonce.
pub fn position_in(name: &str) -> Option<u64> {
    let number = name.split('-').find_map(|word| u64::from_str_radix(word, 16).ok());
    number.filter(|_| !staged::is_staged(name))
}
