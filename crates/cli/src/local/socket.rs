//! `DIR/run/`: the socket, and the lock that tells a `run` from a short command.
//!
//! Whoever can connect can read the dataset, so only the folder's owner may enter it.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, symlink};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

/// Time for a node that was just killed to let go of its claim, or a command to finish asking about it.
const CLAIM_PATIENCE: Duration = Duration::from_secs(1);
const CLAIM_RETRY: Duration = Duration::from_millis(5);

/// A socket's address holds about this many bytes of path.
const MAX_ADDRESS_BYTES: usize = 100;

/// The place where a folder's node can be reached.
pub struct Socket {
    folder: PathBuf,
}

/// The right to answer the folder's commands. It ends with the process, however that ends.
pub struct Claim {
    socket: Socket,
    _lock: File,
}

impl Socket {
    pub fn of(dir: &Path) -> Self {
        Self { folder: dir.join("run") }
    }

    /// `None` if nothing listens.
    pub fn connect(&self) -> io::Result<Option<UnixStream>> {
        use io::ErrorKind::{ConnectionRefused, NotFound};
        match self.with_address(|address| UnixStream::connect(address)) {
            Err(error) if matches!(error.kind(), NotFound | ConnectionRefused) => Ok(None),
            connected => connected.map(Some),
        }
    }

    /// Whether a `run` is alive, though it may not listen yet.
    pub fn is_claimed(&self) -> bool {
        File::open(self.folder.join("lock"))
            .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// `None` if another process has the claim.
    pub fn claim(&self) -> io::Result<Option<Claim>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        fs::set_permissions(&self.folder, Permissions::from_mode(0o700))?;
        let lock = File::create(self.folder.join("lock"))?;
        let start = Instant::now();
        loop {
            match lock.try_lock() {
                Ok(()) => {
                    return Ok(Some(Claim { socket: Self { folder: self.folder.clone() }, _lock: lock }));
                }
                Err(TryLockError::WouldBlock) if start.elapsed() < CLAIM_PATIENCE => {
                    thread::sleep(CLAIM_RETRY)
                }
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(blindmesh_node::lacking("locks")(error)),
            }
        }
    }

    fn path(&self) -> PathBuf {
        self.folder.join("socket")
    }

    /// A path too long for an address is reached by a shorter way to its folder.
    fn with_address<T>(&self, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.path();
        if path.as_os_str().len() <= MAX_ADDRESS_BYTES {
            return open(&path);
        }
        if !cfg!(target_os = "linux") {
            return self.through_link(open);
        }
        let folder = File::open(&self.folder)?;
        open(format!("/proc/self/fd/{}/socket", folder.as_raw_fd()).as_ref())
    }

    fn through_link<T>(&self, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let short = tempfile::tempdir()?;
        symlink(std::path::absolute(&self.folder)?, short.path().join("run"))?;
        open(&short.path().join("run/socket"))
    }
}

impl Claim {
    /// Replaces whatever socket a killed node left.
    pub fn listen(&self) -> io::Result<UnixListener> {
        let _ = fs::remove_file(self.socket.path());
        let listener = self.socket.with_address(|address| UnixListener::bind(address))?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.socket.path());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_with_a_long_path_is_reached_without_proc() {
        let temp = tempfile::tempdir().unwrap();
        let socket = Socket::of(&temp.path().join("x".repeat(200)));
        let _claim = socket.claim().unwrap();
        assert!(socket.through_link(|it| UnixStream::connect(it)).is_err());
        let _listener = socket.through_link(|it| UnixListener::bind(it)).unwrap();
        socket.through_link(|it| UnixStream::connect(it)).unwrap();
        assert!(socket.path().exists());
    }
}
