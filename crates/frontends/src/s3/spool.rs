//! Bytes that wait on the disk, under a key that is only in memory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use blindmesh_node::{Node, Room, blocking};
use blindmesh_platform::files::FileExt;
use blindmesh_platform::stand_in;
use blindmesh_seal::object::TAG_BYTES;
use blindmesh_seal::{OsEntropy, ScratchKey, saturating_usize};
use tempfile::{NamedTempFile, TempPath};

/// A chunk is its length in two bytes, its ciphertext and its tag.
const CHUNK_BYTES: usize = 16 << 10;
/// Less than this stays in memory.
const LEAST_WRITE_BYTES: usize = 4 << 10;
const READ_BYTES: u64 = 64 << 10;

/// The folder that has all spools.
#[derive(Clone)]
pub(super) struct Spools {
    path: Arc<Path>,
    node: Node,
}

/// Dropping it deletes its file. After an error it is of no use.
pub(super) struct Spool {
    folder: Spools,
    key: ScratchKey,
    path: Option<TempPath>,
    written_bytes: u64,
    unwritten: Vec<u8>,
    chunks: u64,
    len: u64,
}

pub(super) struct Reader<'a> {
    spool: &'a Spool,
    offset: u64,
    chunks: u64,
}

impl Spools {
    /// Clears out those whose keys ended with the last process.
    pub fn new(node: &Node) -> Self {
        let folder = &node.folder().data_dir().join("multipart");
        // What the disk keeps is of no use to anyone, and a bad inode has its own alert.
        stand_in::all(folder).iter().for_each(|old| _ = fs::remove_dir_all(old));
        Self { path: stand_in::in_use(folder, stand_in::has_bad_inode).into(), node: node.clone() }
    }

    pub fn begin(&self) -> Spool {
        let (folder, key) = (self.clone(), ScratchKey::generate(&mut OsEntropy));
        Spool { folder, key, path: None, written_bytes: 0, unwritten: Vec::new(), chunks: 0, len: 0 }
    }

    /// The folder is made only now, so that a full disk stops no start.
    fn new_file(&self) -> io::Result<TempPath> {
        match fs::create_dir(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => NamedTempFile::new_in(&self.path).map(NamedTempFile::into_temp_path),
        }
    }
}

impl Spool {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_in_memory(&self) -> bool {
        self.path.is_none()
    }

    pub async fn append(&mut self, bytes: impl AsRef<[u8]>) -> io::Result<()> {
        let len = bytes.as_ref().len();
        self.unwritten.reserve_exact(len + len.div_ceil(CHUNK_BYTES) * (2 + TAG_BYTES));
        for chunk in bytes.as_ref().chunks(CHUNK_BYTES) {
            self.unwritten.extend(u16::try_from(chunk.len()).map_err(io::Error::other)?.to_le_bytes());
            self.key.seal(self.chunks, chunk, &mut self.unwritten);
            self.chunks += 1;
        }
        self.len += len as u64;
        drop(bytes);
        if self.unwritten.len() < LEAST_WRITE_BYTES { Ok(()) } else { self.flush().await }
    }

    /// Leaves nothing in memory. It keeps no descriptor, since an upload may have thousands of parts.
    pub async fn flush(&mut self) -> io::Result<()> {
        if let Ok(saver) = self.folder.node.saver() {
            let way = saver.room().until_way_is_made(self.unwritten.len() as u64).await;
            if self.len > Room::BULKY_BYTES {
                way?;
            }
        }
        let (folder, path, bytes) =
            (self.folder.clone(), self.path.take(), std::mem::take(&mut self.unwritten));
        self.written_bytes += bytes.len() as u64;
        let write = move || {
            let path = path.map_or_else(|| folder.new_file(), Ok)?;
            File::options().append(true).open(&path)?.write_all(&bytes).map(|()| path)
        };
        self.path = Some(blocking(write).await?);
        Ok(())
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { spool: self, offset: 0, chunks: 0 }
    }

    /// The same as dropping it, on a thread that may wait for the disk.
    pub async fn delete(self) {
        if let Some(path) = self.path {
            blocking(move || drop(path)).await;
        }
    }
}

impl Reader<'_> {
    /// The next bytes. If the disk has changed any, the error is of the kind `InvalidData`.
    pub async fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        if self.chunks == self.spool.chunks {
            return Ok(None);
        }
        let (mut sealed, mut plaintext) = (self.read().await?, Vec::new());
        plaintext.reserve_exact(sealed.len());
        let mut rest = &mut sealed[..];
        while let Some((len, after)) = rest.split_first_chunk_mut()
            && let Some((chunk, after)) =
                after.split_at_mut_checked(usize::from(u16::from_le_bytes(*len)) + TAG_BYTES)
        {
            self.offset += (len.len() + chunk.len()) as u64;
            plaintext.extend_from_slice(self.spool.key.open(self.chunks, chunk).ok_or_else(damaged)?);
            self.chunks += 1;
            rest = after;
        }
        if plaintext.is_empty() { Err(damaged()) } else { Ok(Some(plaintext)) }
    }

    async fn read(&self) -> io::Result<Vec<u8>> {
        let (offset, left) = (self.offset, self.spool.written_bytes.saturating_sub(self.offset));
        let Some(path) = self.spool.path.as_deref().filter(|_| left > 0).map(Path::to_owned) else {
            return Ok(self.spool.unwritten.clone());
        };
        let mut bytes = vec![0; saturating_usize(left.min(READ_BYTES))];
        match blocking(move || File::open(path)?.read_exact_at(&mut bytes, offset).map(|()| bytes)).await {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(damaged()),
            read => read,
        }
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the upload was damaged on this machine's disk")
}
