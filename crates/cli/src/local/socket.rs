//! `DIR/run/`: the socket of a `run` and the lock that says that it is alive, and the same for a node that stands in for one.
//!
//! Whoever can connect can read the dataset, so only the folder's owner may enter it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use blindmesh_platform::files::{create_private_dir, is_bad_inode, lacking, open_private};
use blindmesh_platform::local::{self, ADDRESS_FILE, Listener, Stream};
use blindmesh_platform::stand_in;

/// Time for a node that was just killed to let go of its claim, or a command to finish asking about it.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
const CLAIM_RETRY: Duration = Duration::from_millis(5);

/// The place where a folder's node can be reached.
pub struct Socket {
    folder: PathBuf,
}

/// The right to answer the folder's commands. It ends with the process, however that ends.
pub struct Claim {
    folder: PathBuf,
    _lock: File,
    /// If not, a fork may be listening under this claim.
    has_listened: AtomicBool,
}

/// A folder does for its own lock, but a socket has to be replaced.
fn is_spoilt(folder: &Path) -> bool {
    stand_in::has_bad_inode(&folder.join(ADDRESS_FILE))
}

impl Socket {
    pub fn of(dir: &Path) -> Self {
        Self { folder: stand_in::in_use(&dir.join("run"), is_spoilt) }
    }

    pub fn of_stand_in(dir: &Path) -> Self {
        Self { folder: stand_in::in_use(&Self::of(dir).folder.join("stand-in"), is_spoilt) }
    }

    /// `None` if nothing listens.
    pub fn connect(&self) -> io::Result<Option<Stream>> {
        local::connect(&self.folder)
    }

    /// Whether its node is alive, though it may not listen yet.
    pub fn is_claimed(&self) -> bool {
        self.open_lock(|path| File::open(path))
            .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// A bad inode can be neither opened nor replaced, so the folder then stands in.
    fn open_lock(&self, open: fn(&Path) -> io::Result<File>) -> io::Result<File> {
        match open(&self.folder.join("lock")) {
            Err(error) if is_bad_inode(&error) => File::open(&self.folder),
            opened => opened,
        }
    }

    /// `None` if another process has the claim.
    pub fn claim(&self) -> io::Result<Option<Claim>> {
        self.claim_within(CLAIM_TIMEOUT)
    }

    /// The same, for one who will try again.
    pub fn claim_now(&self) -> io::Result<Option<Claim>> {
        self.claim_within(Duration::ZERO)
    }

    fn claim_within(&self, timeout: Duration) -> io::Result<Option<Claim>> {
        create_private_dir(&self.folder)?;
        let lock = self.open_lock(open_private)?;
        let start = Instant::now();
        loop {
            match lock.try_lock() {
                Ok(()) => {
                    return Ok(Some(Claim {
                        folder: self.folder.clone(),
                        _lock: lock,
                        has_listened: false.into(),
                    }));
                }
                Err(TryLockError::WouldBlock) if start.elapsed() < timeout => thread::sleep(CLAIM_RETRY),
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(lacking("locks")(error)),
            }
        }
    }
}

impl Claim {
    /// Whether commands can still find the listener. Someone may have deleted its socket, or its whole folder.
    pub fn is_found(&self) -> bool {
        self.folder.join(ADDRESS_FILE).try_exists().unwrap_or(true)
    }

    /// Takes a new lock if the one that this holds has been deleted. Nobody can hold that, unless it is a second `run`.
    pub fn renew(&mut self) -> io::Result<()> {
        if let Some(mut new) = (Socket { folder: self.folder.clone() }).claim_now()? {
            std::mem::swap(&mut self._lock, &mut new._lock);
        }
        Ok(())
    }

    /// Replaces whatever socket a killed node left. Call it within a runtime.
    pub fn listen(&self) -> io::Result<Listener> {
        self.has_listened.store(true, Relaxed);
        self.remove_address();
        Listener::bind(&self.folder)
    }

    /// Usually there is none. One that stays leads nowhere, or makes `listen` fail and say why.
    fn remove_address(&self) {
        let _ = fs::remove_file(self.folder.join(ADDRESS_FILE));
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.has_listened.load(Relaxed) {
            self.remove_address();
        }
    }
}
