//! What only Linux can do. `elsewhere.rs` has the same items for other systems.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{
    Advice, AtFlags, CWD, FallocateFlags, Mode, OFlags, RenameFlags, SeekFrom, StatxFlags, inotify,
};
use rustix::io::ReadWriteFlags;
use rustix::process::{Flock, FlockType, Signal, fcntl_getlk, set_parent_process_death_signal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::files::Stat;

/// Has the system kill this process when its parent ends, or no longer. It lasts as long as the calling thread.
pub(crate) fn die_with_parent(should: bool) -> io::Result<()> {
    Ok(set_parent_process_death_signal(should.then_some(Signal::KILL))?)
}

/// Numbers that change if another file system takes the place of this folder's, or if it is mounted again.
pub fn mount_of(folder: &Path) -> io::Result<[u64; 3]> {
    const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
    let device = Stat::at(folder)?.id.device;
    let mount = match rustix::fs::statx(CWD, folder, AtFlags::empty(), MNT_ID_UNIQUE) {
        Ok(found) if found.stx_mask & MNT_ID_UNIQUE.bits() != 0 => found.stx_mnt_id,
        // Before Linux 6.8 two cards in one reader can have all the same numbers, so any mount may have been this one.
        _ if rustix::fs::major(device) != 0 && device != Stat::at(Path::new("/"))?.id.device => {
            mounts_changed()
        }
        _ => 0,
    };
    Ok([device, mount, rustix::fs::statvfs(folder)?.f_fsid])
}

/// How often this has found that something was mounted or unmounted since its last call.
fn mounts_changed() -> u64 {
    static TABLE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/mounts").ok());
    static CHANGES: AtomicU64 = AtomicU64::new(0);
    let has_changed = TABLE.as_ref().is_some_and(|table| {
        poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default()))
            .is_ok_and(|ready| ready > 0)
    });
    CHANGES.fetch_add(has_changed.into(), Relaxed) + u64::from(has_changed)
}

/// Whether this file can be kept open with no harm to its writer. On a share of Windows's, a program that wants a file to
/// itself cannot open it meanwhile.
#[allow(
    clippy::cast_possible_truncation,
    clippy::unnecessary_cast,
    reason = "its type differs between machines"
)]
pub fn open_files_hinder_none(path: &Path) -> io::Result<bool> {
    /// The numbers of CIFS, SMB2, 9P and VirtualBox's shares.
    const SHARES: [u32; 4] = [0xff53_4d42, 0xfe53_4d42, 0x0102_1997, 0x786f_4256];
    Ok(!SHARES.contains(&(rustix::fs::statfs(path)?.f_type as u32)))
}

/// Whether it is on tmpfs or ramfs, where a store through a memory map moves none of a file's times.
pub fn is_in_memory(path: &Path) -> io::Result<bool> {
    let kind = i128::from(rustix::fs::statfs(path)?.f_type) & i128::from(u32::MAX);
    Ok([0x0102_1994, 0x8584_58f6].contains(&kind))
}

/// Exactly `len` bytes, if they can be had without waiting for the medium.
pub fn read_if_cached(file: &File, offset: u64, len: usize) -> Option<Vec<u8>> {
    let mut buffer = vec![0; len];
    let slices = &mut [io::IoSliceMut::new(&mut buffer)];
    let read = rustix::io::preadv2(file, slices, offset, ReadWriteFlags::NOWAIT);
    (read == Ok(len)).then_some(buffer)
}

/// Waits for any write to this file that is under way. The kernel dates a write before it adds the bytes, and holds the
/// file's lock over both. On ext4, Btrfs and tmpfs a search for data takes that lock too.
pub fn wait_for_writes(file: &File) {
    let _ = rustix::fs::seek(file, SeekFrom::Data(0));
}

/// The kernel's word that some files have been written to. It has none of another machine's writes to a share.
#[derive(Clone)]
pub struct Writes(Arc<AsyncFd<OwnedFd>>);

/// Writes to its file are told of until this is dropped.
pub struct Watch(Writes, i32);

impl Writes {
    /// Call it within the runtime.
    #[allow(unsafe_code, reason = "tokio cannot know that a descriptor stays open")]
    pub fn new() -> io::Result<Self> {
        let events = inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?;
        // SAFETY: it owns the descriptor, which nothing closes or replaces before it is dropped.
        let events = unsafe { AsyncFd::register_with_interest(events, Interest::READABLE) }?;
        Ok(Self(Arc::new(events)))
    }

    /// Has it tell of this file too, under whatever name.
    pub fn watch(&self, file: &File) -> io::Result<Watch> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        Ok(Watch(self.clone(), inotify::add_watch(self.0.get_ref(), path, inotify::WatchFlags::MODIFY)?))
    }

    /// Waits until one may have been written to since this last returned.
    pub async fn next(&self) -> io::Result<()> {
        let mut ready = self.0.readable().await?;
        let mut events = [0; 1024];
        while let Ok(read) = ready.try_io(|it| Ok(rustix::io::read(it.get_ref(), &mut events)?)) {
            read?;
        }
        Ok(())
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        // It has ended already if its file has gone.
        let _ = inotify::remove_watch(self.0.0.get_ref(), self.1);
    }
}

/// Writes out all of this file's file system in one go, so that each file's own sync then has little to wait for.
pub(crate) fn hasten_syncs(file: &File) {
    let _ = rustix::fs::syncfs(file);
}

/// Gives an empty file this length, and the blocks for it, without writing them.
pub fn allocate(file: &File, len: u64) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, len)?)
}

/// Call it when an fsync has failed. Linux marks the pages that it could not write as clean, goes on serving them, and
/// lets the next fsync succeed. Once they are dropped, this process and the next read what the disk really has.
pub fn drop_cache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// The same for those of this process's open files whose paths begin as this one does, such as a database and its log. To open
/// and close one of those again would drop the lock on it.
#[allow(unsafe_code, reason = "the descriptors belong to SQLite")]
pub fn drop_cache_if_open(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?.into_os_string();
    let is_meant = |open: PathBuf| open.as_os_str().as_encoded_bytes().starts_with(path.as_encoded_bytes());
    for entry in fs::read_dir("/proc/self/fd")?.flatten() {
        let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
        if let Some(number) = number.filter(|_| fs::read_link(entry.path()).is_ok_and(is_meant)) {
            // SAFETY: it touches no memory. If the number has just been closed or used again, it fails or costs a read.
            unsafe { libc::posix_fadvise(number, 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }
    Ok(())
}

/// The kernel's word that nothing else has a file open or mapped, under any name and as any user.
///
/// Whatever opens the file meanwhile waits until this is dropped.
pub struct Lease(File);

impl Lease {
    /// `None` if the file is in use. It fails if the kernel will not say: the file is another user's and this process
    /// lacks `CAP_LEASE`, or its file system has no leases.
    pub fn take(file: File) -> io::Result<Option<Self>> {
        Ok(take_lease(&file, libc::F_WRLCK)?.then_some(Self(file)))
    }

    /// The file that it is on.
    pub fn file(&self) -> &File {
        &self.0
    }

    /// Whether nothing has begun to open the file since.
    pub fn is_unbroken(&self) -> bool {
        control(&self.0, libc::F_GETLEASE, 0).is_ok_and(|kind| kind == libc::F_WRLCK)
    }
}

/// Whether any program has this file open to write. It fails where [`Lease::take`] does.
pub fn has_a_writer(file: &File) -> io::Result<bool> {
    let is_leased = take_lease(file, libc::F_RDLCK)?;
    if is_leased {
        control(file, libc::F_SETLEASE, libc::F_UNLCK)?;
    }
    Ok(!is_leased)
}

fn take_lease(file: &File, kind: i32) -> io::Result<bool> {
    const F_SETSIG: i32 = 10;
    // The usual signal that a file is wanted would end the process. This one is ignored.
    control(file, F_SETSIG, libc::SIGURG)?;
    match control(file, libc::F_SETLEASE, kind) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        taken => taken.map(|_| true),
    }
}

#[allow(unsafe_code, reason = "rustix has no leases")]
fn control(file: &File, command: i32, argument: i32) -> io::Result<i32> {
    // SAFETY: the descriptor is open, and each of these commands takes a number and touches no memory.
    let answer = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    if answer < 0 { Err(io::Error::last_os_error()) } else { Ok(answer) }
}

/// Whether another process has locked this byte in order to write. Asking takes no lock.
pub fn is_locked_to_write(file: &File, offset: u64) -> bool {
    let wanted = Flock { start: offset, length: 1, ..FlockType::ReadLock.into() };
    fcntl_getlk(file, &wanted).is_ok_and(|obstacle| obstacle.is_some())
}

/// Whether another process has any lock on this byte.
pub fn is_locked(file: &File, offset: u64) -> bool {
    let wanted = Flock { start: offset, length: 1, ..FlockType::WriteLock.into() };
    fcntl_getlk(file, &wanted).is_ok_and(|obstacle| obstacle.is_some())
}

/// Waits so long at most until a line could be written to standard error at once. Says whether it could.
pub fn stderr_has_room(patience: Duration) -> bool {
    let patience = Timespec::try_from(patience).unwrap_or_default();
    poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], Some(&patience)).is_ok_and(|ready| ready > 0)
}

/// Where an open file is now, unless it has been deleted from there.
pub fn present_path(file: &File) -> Option<std::path::PathBuf> {
    let number = std::os::fd::AsRawFd::as_raw_fd(file);
    let path = std::fs::read_link(format!("/proc/self/fd/{number}")).ok()?;
    (Stat::without_following(&path).ok()?.id == Stat::of(file).ok()?.id).then_some(path)
}

/// Another after each boot of the machine.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// A clock that nobody can set, and that runs on while the machine is suspended.
#[allow(unsafe_code, reason = "`Instant` stands still in a suspend, and `SystemTime` too asks the C library")]
pub fn uptime() -> Duration {
    // SAFETY: all zeros is a time, and the call writes only to that.
    let time = unsafe {
        let mut time: libc::timespec = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_BOOTTIME, &raw mut time);
        time
    };
    Duration::new(time.tv_sec.try_into().unwrap_or(0), time.tv_nsec.try_into().unwrap_or(0))
}

/// Renames a file, unless the new name is taken.
pub fn rename_if_free(from: &Path, to: &Path) -> io::Result<()> {
    Ok(rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE)?)
}

/// A new file that has no name yet, so that not even SIGKILL leaves a part of it behind.
pub(crate) fn create_unnamed(folder: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(folder, flags, Mode::from(0o666))?.into())
}

pub(crate) fn give_name(file: &File, path: &Path) -> io::Result<()> {
    let open_file = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(rustix::fs::linkat(CWD, &open_file, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}
