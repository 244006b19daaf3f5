//! Connections between one user's processes, which find each other by a folder.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixListener;
/// The end that blocks. One clone can be written while another is read.
pub use std::os::unix::net::UnixStream as Stream;
use std::path::Path;

pub use tokio::net::unix::{OwnedReadHalf as ReadHalf, OwnedWriteHalf as WriteHalf};

/// The file in the folder that leads to the listener. Delete it when that ends.
pub const ADDRESS_FILE: &str = "socket";

/// A socket's address holds about this many bytes of path.
const MAX_ADDRESS_BYTES: usize = 100;

/// Takes connections from this user alone.
pub struct Listener(tokio::net::UnixListener);

impl Listener {
    /// Call it within a runtime, and for a folder that has no [`ADDRESS_FILE`].
    pub fn bind(folder: &Path) -> io::Result<Self> {
        fs::set_permissions(folder, Permissions::from_mode(0o700))?;
        let listener = with_address(folder, |address| UnixListener::bind(address))?;
        listener.set_nonblocking(true)?;
        tokio::net::UnixListener::from_std(listener).map(Self)
    }

    /// The next connection.
    pub async fn accept(&mut self) -> io::Result<(ReadHalf, WriteHalf)> {
        Ok(self.0.accept().await?.0.into_split())
    }
}

/// Tells whether the other end of a connection is still there. The connection stays open while this is kept.
pub struct Presence(OwnedFd);

impl Presence {
    /// It takes a descriptor of its own, so that it can be asked while the connection is being read.
    pub fn of(socket: &ReadHalf) -> io::Result<Self> {
        socket.as_ref().as_fd().try_clone_to_owned().map(Self)
    }

    /// Whether the other end has closed by now, even if some of what it sent has yet to be read.
    pub fn has_closed(&self) -> bool {
        rustix::io::write(&self.0, &[]) == Err(rustix::io::Errno::PIPE)
    }
}

/// `None` if nothing listens.
pub fn connect(folder: &Path) -> io::Result<Option<Stream>> {
    use io::ErrorKind::{ConnectionRefused, NotFound};
    match with_address(folder, |address| Stream::connect(address)) {
        Err(error) if matches!(error.kind(), NotFound | ConnectionRefused) => Ok(None),
        connected => connected.map(Some),
    }
}

/// Both ends of a connection within this process. The second belongs to `runtime`.
pub fn pair(runtime: &tokio::runtime::Handle) -> io::Result<(Stream, (ReadHalf, WriteHalf))> {
    let (ours, theirs) = Stream::pair()?;
    theirs.set_nonblocking(true)?;
    let _entered = runtime.enter();
    Ok((ours, tokio::net::UnixStream::from_std(theirs)?.into_split()))
}

/// A path too long for an address is reached by a shorter way to its folder.
fn with_address<T>(folder: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = folder.join(ADDRESS_FILE);
    if path.as_os_str().len() <= MAX_ADDRESS_BYTES {
        return open(&path);
    }
    if !cfg!(target_os = "linux") {
        return through_link(folder, open);
    }
    let folder = File::open(folder)?;
    open(format!("/proc/self/fd/{}/{ADDRESS_FILE}", folder.as_raw_fd()).as_ref())
}

fn through_link<T>(folder: &Path, open: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let short = tempfile::tempdir()?;
    symlink(std::path::absolute(folder)?, short.path().join("run"))?;
    open(&short.path().join("run").join(ADDRESS_FILE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_with_a_long_path_is_reached_without_proc() {
        let temp = tempfile::tempdir().unwrap();
        let folder = temp.path().join("x".repeat(200));
        fs::create_dir(&folder).unwrap();
        assert!(through_link(&folder, |it| Stream::connect(it)).is_err());
        let _listener = through_link(&folder, |it| UnixListener::bind(it)).unwrap();
        through_link(&folder, |it| Stream::connect(it)).unwrap();
        assert!(folder.join(ADDRESS_FILE).exists());
    }
}
