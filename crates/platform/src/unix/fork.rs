//! A copy of this process, which can outlive it.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use rustix::process::{Pid, WaitOptions, getpid, getppid, setsid, waitpid};

use crate::linux::die_with_parent;

/// What Rust exits with after a panic.
const PANICKED: u8 = 101;

/// A process that [`fork`] made.
pub struct Fork {
    child: Pid,
}

/// Until it is cut, the system kills the copy before anyone can see that the original has ended, whatever the copy is doing.
///
/// That is a setting of one thread, and only that thread can undo it.
pub struct Tether {
    release: Sender<()>,
    keeper: JoinHandle<()>,
}

impl Tether {
    /// `None` if it cannot be done, or the original has ended already.
    fn to(original: Pid) -> Option<Self> {
        let ((report, outcome), (release, released)) = (mpsc::channel(), mpsc::channel());
        let keep = move || {
            // An error means that the copy is ending, or that the tether is being cut.
            let _ = report.send(die_with_parent(true).is_ok());
            let _ = released.recv();
            let _ = die_with_parent(false);
        };
        let keeper = thread::Builder::new().spawn(keep).ok()?;
        (outcome.recv().ok()? && getppid() == Some(original)).then_some(Self { release, keeper })
    }

    /// Once this returns, the copy can outlive the original.
    pub fn cut(self) {
        drop(self.release);
        // It cannot panic.
        let _ = self.keeper.join();
    }
}

/// Does `work` in a copy of this process, which then exits with what that returns. The copy is out of reach of Ctrl-C,
/// and keeps open no input, no output and no pipe, but for standard error.
///
/// `None` if that cannot be done, or `/proc` does not show that it is safe.
pub fn fork(work: impl FnOnce(Tether) -> u8) -> Option<Fork> {
    if fs::read_dir("/proc/self/task").ok()?.count() != 1 {
        return None;
    }
    let original = getpid();
    #[allow(unsafe_code, reason = "only a fork can be given unlocked keys without sending them anywhere")]
    // SAFETY: this is the only thread, so no lock is held by one that the copy would lack.
    let child = unsafe { libc::fork() };
    if child != 0 {
        return Pid::from_raw(child.max(0)).map(|child| Fork { child });
    }
    let Some(tether) = Tether::to(original) else { exit_at_once(PANICKED) };
    // It fails only for the leader of a group, which a new process is not.
    let _ = setsid();
    pipes().into_iter().chain([libc::STDIN_FILENO, libc::STDOUT_FILENO]).for_each(let_go);
    exit_at_once(catch_unwind(AssertUnwindSafe(|| work(tether))).unwrap_or(PANICKED))
}

impl Fork {
    /// Its exit code if it has ended, which is not 0 if it was killed.
    pub fn try_wait(&self) -> Option<u8> {
        let ended = waitpid(Some(self.child), WaitOptions::NOHANG).transpose()?;
        Some(ended.ok().and_then(|(_, status)| status.exit_status()?.try_into().ok()).unwrap_or(PANICKED))
    }

    /// Returns once it has ended.
    pub fn wait(self) {
        // An error means that it has gone already.
        let _ = rustix::io::retry_on_intr(|| waitpid(Some(self.child), WaitOptions::empty()));
    }
}

/// Ends a copy without flushing the buffers that it shares with the original.
pub fn exit_at_once(code: u8) -> ! {
    #[allow(unsafe_code, reason = "std's exit flushes standard output")]
    // SAFETY: it takes no pointer, and does not return.
    unsafe {
        libc::_exit(code.into())
    }
}

/// Lets whoever reads standard error see its end, though this process goes on.
pub fn close_stderr() {
    let_go(libc::STDERR_FILENO);
}

fn pipes() -> Vec<RawFd> {
    let open = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let pipes = open.filter(|entry| fs::metadata(entry.path()).is_ok_and(|it| it.file_type().is_fifo()));
    let numbers = pipes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    numbers.filter(|&number| number != libc::STDERR_FILENO).collect()
}

/// If this fails, whoever is at the other end waits until this process ends.
fn let_go(descriptor: RawFd) {
    if let Ok(nowhere) = File::options().read(true).write(true).open("/dev/null") {
        #[allow(unsafe_code, reason = "std cannot replace a descriptor")]
        // SAFETY: both descriptors are open, and the second stays so.
        unsafe {
            libc::dup2(nowhere.as_raw_fd(), descriptor);
        }
    }
}
