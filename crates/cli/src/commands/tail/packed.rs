//! A log that was written, rotated and compressed while its gateway was off. Only the compressed file has its rows.

use std::io::{self, Read};

use blindmesh_frontends::watch::Compression;
use tokio::sync::mpsc;

/// No longer file is unpacked, since it is held in memory.
pub const MAX_PACKED_BYTES: u64 = 64 << 20;
/// A stolen gateway could send one that never ends.
const MAX_UNPACKED_BYTES: u64 = 1 << 30;

/// Its bytes, so many at a time.
pub fn unpack(how: Compression, packed: Vec<u8>, chunk_bytes: u64) -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, chunks) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let send_all = || {
            let mut log = how.unpack_from(&packed[..], true)?;
            for _ in 0..MAX_UNPACKED_BYTES / chunk_bytes {
                let mut chunk = Vec::new();
                if log.by_ref().take(chunk_bytes).read_to_end(&mut chunk)? == 0
                    || sender.blocking_send(Ok(chunk)).is_err()
                {
                    return Ok(());
                }
            }
            Err(io::ErrorKind::FileTooLarge.into())
        };
        _ = send_all().map_err(|error| sender.blocking_send(Err(error)));
    });
    chunks
}
