//! Folders and made-up bytes, as many a test needs them.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

/// Every plain file under a folder, but for any that vanish meanwhile.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(folder).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(DirEntry::into_path).collect()
}

/// Deletes the parity of a file in an outbox, if it has any, so that damage to that file is beyond mending.
pub fn lose_parity(of: &Path) {
    let name = of.file_name().unwrap_or_default().to_string_lossy();
    std::fs::remove_file(of.with_file_name(format!("parity-{name}"))).ok();
}

/// An endless stream of bytes that depends only on `seed`.
pub fn noise(seed: u64) -> impl Read + Send {
    noise_of(seed)
}

/// The first `len` bytes of [`noise`].
pub fn noise_bytes(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    noise_of(seed).fill(&mut bytes);
    bytes
}

fn noise_of(seed: u64) -> blake3::OutputReader {
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof()
}

/// Copies folders and plain files, with their modes. Sockets are left out.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(&target)?;
            fs::set_permissions(&target, entry.metadata()?.permissions())?;
        } else if entry.file_type().is_file() {
            fs::copy(entry.path(), &target)?;
        }
    }
    Ok(())
}
