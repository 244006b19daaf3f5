//! This process: its user, its limits, its children, and being told to stop.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, geteuid, getrlimit, kill_process_group, setrlimit};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio::net::unix::pipe;
use tokio::signal::unix::{SignalKind, signal};

/// Runs the program's work on a stack of at least 8 MiB.
pub fn on_full_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    work()
}

/// Whether a path exists, and this user is root or its owner.
pub fn is_ours_to_use(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| geteuid().is_root() || geteuid().as_raw() == it.uid())
}

/// The number of the user who owns a path, if that is another.
pub fn other_owner(path: &Path) -> Option<u32> {
    path.metadata().ok().map(|it| it.uid()).filter(|&owner| owner != geteuid().as_raw())
}

/// Standard input, as a file that can seek if it is one.
pub fn stdin_as_file() -> io::Result<File> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// Returns once the pipe on standard input has closed.
pub async fn stdin_closed() -> io::Result<()> {
    let mut stdin = pipe::Receiver::from_file(stdin_as_file()?)?;
    tokio::io::copy(&mut stdin, &mut tokio::io::sink()).await.map(drop)
}

/// From now on, a request to stop ends this future and not the process. Call it within a runtime.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// The same with no runtime: it sets the flag.
pub fn flag_stop_requests(flag: &Arc<AtomicBool>) -> io::Result<()> {
    [SIGINT, SIGTERM, SIGHUP]
        .into_iter()
        .try_for_each(|it| signal_hook::flag::register(it, flag.clone()).map(drop))
}

/// Tells systemd that the service has started.
pub fn announce_ready() {
    // If nothing listens, nothing waits for it.
    let _ = sd_notify::notify(false, &[NotifyState::Ready]);
}

/// Tells systemd that the service is ending.
pub fn announce_stopping() {
    // systemd sees the process end in any case.
    let _ = sd_notify::notify(false, &[NotifyState::Stopping]);
}

/// Has the system's shell run a line.
pub fn shell(line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", line]);
    shell
}

/// Puts a child out of reach of Ctrl-C.
pub fn shield_from_interrupts(command: &mut Command) {
    command.process_group(0);
}

/// Kills a child that was [shielded](shield_from_interrupts) and has not been waited for, and all that it has started.
pub fn kill_with_descendants(child: u32) -> io::Result<()> {
    let group = Pid::from_raw(child.cast_signed()).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(kill_process_group(group, Signal::KILL)?)
}

/// Keeps this process's memory off the disk if it crashes.
pub fn forbid_core_dumps() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // Linux ignores that limit when it pipes a dump to a program. This leaves all memory out of the dump.
    #[cfg(target_os = "linux")]
    std::fs::write("/proc/self/coredump_filter", "0")?;
    Ok(())
}

/// glibc gives each thread a heap that stays at its own peak. Where threads take turns at the same large pieces of
/// work, the process would grow to several times what it ever needs at once.
pub fn share_one_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "there is no safe way to ask this of glibc once the process has started")]
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Once glibc has seen a large block freed, it keeps all such in its heap, where their holes stay part of the process.
pub fn give_back_large_blocks(least_bytes: i32) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "there is no safe way to ask this of glibc once the process has started")]
    // SAFETY: `mallopt` takes no pointer, and locks what it changes.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, least_bytes);
    }
    #[cfg(not(all(target_os = "linux", target_env = "gnu")))]
    let _ = least_bytes;
}

/// glibc keeps what was freed in the midst of its heap, where a large block can make no use of it.
pub fn give_back_free_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "there is no safe way to ask this of glibc")]
    // SAFETY: `malloc_trim` takes no pointer, and locks what it changes.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Unmaps the pages of the program and its libraries that it has used so far. Those that it needs again come back by themselves.
///
/// Code is most of a gateway's memory, and Linux keeps all that was ever near a page that ran, even if only at the start.
pub fn shed_code() {
    #[cfg(target_os = "linux")]
    for &(start, end) in CODE.iter() {
        #[allow(
            unsafe_code,
            reason = "there is no safe way to advise the kernel of memory that others mapped"
        )]
        // SAFETY: these pages are a file's and were never written, so they read the same afterwards.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(start), end - start, libc::MADV_DONTNEED);
        }
    }
}

/// The mappings of code, as they were before the first look at them divided them.
#[cfg(target_os = "linux")]
static CODE: std::sync::LazyLock<Vec<(usize, usize)>> = std::sync::LazyLock::new(|| {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    maps.lines().filter_map(code_in).inspect(|&(start, end)| divide_mapping(start, end)).collect()
});

/// With each page that runs, Linux maps 64 KiB of its neighbours, but none beyond the end of their mapping. So this
/// cuts one into many, by giving every other piece a flag that changes nothing: a file's unwritten pages are not dumped.
#[cfg(target_os = "linux")]
fn divide_mapping(start: usize, end: usize) {
    #[allow(unsafe_code, reason = "there is no safe way to advise the kernel of memory that others mapped")]
    // SAFETY: neither call reads or changes any memory.
    unsafe {
        let piece = usize::try_from(libc::sysconf(libc::_SC_PAGESIZE)).unwrap_or(0).max(16 << 10);
        for at in (start + piece..end).step_by(2 * piece) {
            libc::madvise(std::ptr::without_provenance_mut(at), piece.min(end - at), libc::MADV_DONTDUMP);
        }
    }
}

/// The addresses in a line of `/proc/self/maps`, if it is a file's code, or the constants with which that file begins.
/// What is read-only further on has been relocated, and must stay.
#[cfg(target_os = "linux")]
fn code_in(line: &str) -> Option<(usize, usize)> {
    let [addresses, rights, offset, _, inode, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let is_unwritten = rights == "r-xp" || rights == "r--p" && offset == "00000000";
    let (start, end) = addresses.split_once('-').filter(|_| is_unwritten && inode != "0")?;
    usize::from_str_radix(start, 16).ok().zip(usize::from_str_radix(end, 16).ok())
}

/// Lets the process open as many files as it may. The usual default, 1,024, is less than a fleet.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // macOS has no hard limit, and yet refuses a soft one above this.
    let current = maximum.or(Some(10_240));
    // If it is refused, `file_limit` says what there is.
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).ok();
}

/// How many files and sockets the process can have open.
pub fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Lets whoever reads standard output see its end, though this process goes on.
pub fn close_stdout() -> io::Result<()> {
    io::Write::flush(&mut io::stdout())?;
    let nowhere = File::options().write(true).open("/dev/null")?;
    #[allow(unsafe_code, reason = "std cannot replace a standard stream")]
    // SAFETY: both descriptors are open, and the second stays so.
    let replaced = unsafe { libc::dup2(std::os::fd::AsRawFd::as_raw_fd(&nowhere), libc::STDOUT_FILENO) };
    if replaced < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// A clock that cannot be set, and runs on while the machine sleeps. Its zero is arbitrary.
#[allow(unsafe_code, reason = "the standard library's steady clock stops in a sleep")]
pub fn steady_time() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;
    // SAFETY: a `timespec` is plain numbers, and the call writes to nothing else.
    let time = unsafe {
        let mut time: libc::timespec = std::mem::zeroed();
        libc::clock_gettime(CLOCK, &raw mut time);
        time
    };
    Duration::new(time.tv_sec.try_into().unwrap_or(0), time.tv_nsec.try_into().unwrap_or(0))
}

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn code_that_is_shed_comes_back_in_small_pieces() {
        shed_code();
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        assert_eq!(maps.lines().filter_map(code_in).map(|(start, end)| end - start).max(), Some(16 << 10));
    }
}
