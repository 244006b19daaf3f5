//! A disk whose power can be cut: an ext4 image on a loop device.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

use crate::error::{Error, during};
use crate::tool;

const PROBE_BYTES: u64 = 4 << 20;
/// The journal commits on fsync and hardly ever by itself, so that a cut loses as much as it may.
/// The image's unwritten parts read as zeroes already, so nothing needs to clear them.
const MOUNT_OPTIONS: &str = "loop,commit=300,noinit_itable,noatime";
const FORMAT_OPTIONS: &str = "-q -F -m 0 -E nodiscard,lazy_itable_init=1,lazy_journal_init=1";
const MIN_JOURNALLED_BYTES: u64 = 8 << 20;
/// How long a killed process may take to let go of its files.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_POLL: Duration = Duration::from_millis(5);

/// A file system of its own, which can lose unsynced writes or fill up. Dropping it unmounts and
/// deletes it.
pub struct Disk {
    path: PathBuf,
    image: PathBuf,
}

impl Disk {
    /// Whether disks can be made here: [`Error::CannotApply`] says what is missing.
    pub fn check_available() -> Result<(), Error> {
        let name = format!("blindmesh-disk-{:016x}", rand::random::<u64>());
        let path = std::env::temp_dir().join(name);
        let outcome = Self::create(&path, PROBE_BYTES).map(drop).map_err(|error| match error {
            Error::Io { .. } => cannot_apply(error.to_string()),
            Error::CannotApply { .. } => error,
        });
        let _ = fs::remove_dir(&path);
        outcome
    }

    /// Mounts an empty disk of `size_bytes` on the folder `path`, which is made if need be. The image
    /// lies beside `path` and is sparse, so a large size costs little. The smallest disk is 8 MiB, of
    /// which half is free to fill. Mount it on a folder above any that will be renamed or deleted.
    ///
    /// It replaces a disk that a killed process left at `path`.
    pub fn create(path: &Path, size_bytes: u64) -> Result<Self, Error> {
        Self::create_with_blocks(path, size_bytes, 4096)
    }

    /// The same with blocks of another size. A partition under 512 MB usually has them of 1,024 bytes.
    pub fn create_with_blocks(path: &Path, size_bytes: u64, block_bytes: u32) -> Result<Self, Error> {
        if !rustix::process::geteuid().is_root() {
            return Err(cannot_apply("mounting a disk image needs root".into()));
        }
        fs::create_dir_all(path).map_err(during("make a disk's folder"))?;
        let path = path.canonicalize().map_err(during("find a disk's folder"))?;
        let disk = Self { image: path.with_added_extension("ext4"), path };
        disk.discard();
        disk.format(size_bytes.max(MIN_JOURNALLED_BYTES), block_bytes).map_err(during("format a disk"))?;
        disk.mount().map_err(|error| cannot_apply(error.to_string()))?;
        fs::remove_dir(disk.path.join("lost+found")).map_err(during("empty a new disk"))?;
        disk.sync().map_err(during("sync a new disk"))?;
        Ok(disk)
    }

    /// Drops every write that was not synced, and mounts the disk again. Kill the processes that use
    /// it first, and wait for them.
    pub fn cut_power(&mut self) -> Result<(), Error> {
        // Without the mount, `path` is a folder of the machine's own disk, which must not be halted.
        if !self.is_mounted() {
            return Err(during("find a disk's mount")(io::ErrorKind::NotFound));
        }
        halt(&self.path).map_err(during("halt a disk"))?;
        self.unmount().map_err(during("unmount a disk"))?;
        self.mount().map_err(during("mount a disk after its power cut"))?;
        if !self.takes_writes() {
            self.move_to_new_image(|_| Ok(())).map_err(during("move a halted disk to a new image"))?;
        }
        Ok(())
    }

    /// Damages a file's inode, so that it can no longer be opened. Nothing may be using the disk.
    pub fn spoil_inode(&self, file: &Path) -> Result<(), Error> {
        let file = file.canonicalize().map_err(during("find a file"))?;
        let inside = file.strip_prefix(&self.path).map_err(|error| cannot_apply(error.to_string()))?;
        // That empties the journal, which might otherwise put the inode back.
        drop(self.stall()?);
        self.move_to_new_image(|image| {
            let request = format!("clri /{}", inside.display());
            tool::run(Command::new("debugfs").args(["-w", "-R", &request]).arg(image))
        })
        .map_err(during("spoil an inode"))
    }

    /// Zeroes the block that has these bytes, beneath whatever the kernel has cached of it.
    pub fn rot_block(&self, block: &[u8]) -> Result<(), Error> {
        let rot = || {
            let number = fs::read(&self.image)?.chunks(block.len()).position(|it| it == block);
            let offset = number.ok_or(io::ErrorKind::NotFound)? * block.len();
            File::options().write(true).open(&self.image)?.write_all_at(&vec![0; block.len()], offset as u64)
        };
        rot().map_err(during("rot a block"))
    }

    /// Makes every write to the disk hang, as a dying one does, until the result is dropped.
    pub fn stall(&self) -> Result<Stall<'_>, Error> {
        // Without the mount, it would be the machine's own disk that stalled.
        if !self.is_mounted() {
            return Err(during("find a disk's mount")(io::ErrorKind::NotFound));
        }
        tool::run(Command::new("fsfreeze").arg("--freeze").arg(&self.path))
            .map_err(during("stall a disk"))?;
        Ok(Stall(self))
    }

    fn format(&self, size_bytes: u64, block_bytes: u32) -> io::Result<()> {
        File::create_new(&self.image)?.set_len(size_bytes)?;
        let options = format!("{FORMAT_OPTIONS} -b {block_bytes}");
        tool::run(Command::new("mkfs.ext4").args(options.split(' ')).arg(&self.image))
    }

    fn takes_writes(&self) -> bool {
        File::open(&self.path).and_then(|root| root.set_modified(SystemTime::now())).is_ok()
    }

    /// Any program that makes a mount namespace holds on to every file system that was mounted at the time.
    /// Mounting the same image then gives the halted file system again. A copy is a new disk.
    fn move_to_new_image(&self, change: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        self.unmount()?;
        let copy = self.image.with_added_extension("copy");
        tool::run(Command::new("cp").arg("--sparse=always").args([&self.image, &copy]))?;
        change(&copy)?;
        fs::rename(copy, &self.image)?;
        self.mount()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.path)?)?)
    }

    fn mount(&self) -> io::Result<()> {
        tool::run(
            Command::new("mount").args(["-t", "ext4", "-o", MOUNT_OPTIONS]).args([&self.image, &self.path]),
        )
    }

    /// Whether `path` is on another device than the image, which lies beside it.
    fn is_mounted(&self) -> bool {
        let device = |path: &Path| rustix::fs::stat(path).map(|stat| stat.st_dev);
        matches!((device(&self.path), device(&self.image)), (Ok(inside), Ok(outside)) if inside != outside)
    }

    fn unmount(&self) -> io::Result<()> {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        loop {
            match unmount(&self.path, UnmountFlags::empty()) {
                Err(Errno::BUSY) if Instant::now() < deadline => std::thread::sleep(RELEASE_POLL),
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Detaches the mount even if it is in use. The loop device frees itself after its last user.
    fn discard(&self) {
        if self.is_mounted() {
            let _ = unmount(&self.path, UnmountFlags::DETACH);
        }
        let _ = fs::remove_file(&self.image);
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.discard();
    }
}

/// A disk that finishes no write while this lasts.
pub struct Stall<'a>(&'a Disk);

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let _ = tool::run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.0.path));
    }
}

fn cannot_apply(why: String) -> Error {
    Error::CannotApply { what: "power cuts and small disks", why }
}

/// Stops the file system at `root` where it stands, writing neither its data nor its journal.
#[allow(unsafe_code)]
fn halt(root: &Path) -> io::Result<()> {
    const EXT4_IOC_SHUTDOWN: libc::Ioctl = libc::_IOR::<u32>(b'X' as u32, 125);
    const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
    let root = File::open(root)?;
    // SAFETY: the descriptor is open, and the request only reads one `u32` through the pointer.
    let status = unsafe { libc::ioctl(root.as_raw_fd(), EXT4_IOC_SHUTDOWN, &EXT4_GOING_FLAGS_NOLOGFLUSH) };
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
