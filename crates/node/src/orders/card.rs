//! Keeping a gateway's orders on its card, whether that is full or loses a sector. Everything here blocks.

use blindmesh_store::{Disk, files};
use bytes::Bytes;

/// Both halves of one small file can lie in one sector, so there are two files.
const FILES: [&str; 2] = ["orders", "orders-spare"];
const RESERVED_BYTES: usize = 16 << 10;

/// What was last saved, and whether both files have it.
pub(super) fn load(disk: &dyn Disk) -> (Bytes, bool) {
    let [first, spare] = FILES.map(|name| files::load(disk, name).ok().flatten());
    let are_alike = first == spare;
    let bytes = first.or(spare).unwrap_or_default();
    // A power cut can undo a reserve.
    FILES.iter().filter(|_| !bytes.is_empty()).for_each(|name| reserve(disk, name, &bytes));
    (bytes, are_alike)
}

/// Says whether both files have it now.
pub(super) fn save(disk: &dyn Disk, bytes: &[u8]) -> bool {
    let save = |name| {
        if files::save(disk, name, bytes).is_err() {
            return files::save_into_reserve(disk, name, &[bytes]).is_ok();
        }
        reserve(disk, name, bytes);
        true
    };
    FILES.map(save) == [true; 2]
}

/// If there is no room, the next save tries again.
fn reserve(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    files::reserve(disk, name, (4 * bytes.len()).next_multiple_of(RESERVED_BYTES)).ok();
}
