//! A copy of this process, which can outlive it.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rustix::process::{Pid, WaitOptions, setsid, waitpid};

/// What Rust exits with after a panic.
const PANICKED: u8 = 101;

/// A process that [`fork`] made.
pub struct Fork {
    child: Pid,
    _lifeline: UnixStream,
}

/// How a copy learns that the original has ended, or has dropped its [`Fork`].
pub struct Lifeline(UnixStream);

impl Lifeline {
    /// Returns once it has.
    pub fn wait(mut self) {
        // Nothing is ever sent, and an error means that it has gone too.
        let _ = self.0.read_to_end(&mut Vec::new());
    }
}

/// Does `work` in a copy of this process, which then exits with what that returns. The copy is out of reach of Ctrl-C,
/// and keeps open no input, no output and no pipe, but for standard error.
///
/// `None` if that cannot be done, or `/proc` does not show that it is safe.
pub fn fork(work: impl FnOnce(Lifeline) -> u8) -> Option<Fork> {
    if fs::read_dir("/proc/self/task").ok()?.count() != 1 {
        return None;
    }
    let (ours, theirs) = UnixStream::pair().ok()?;
    #[allow(unsafe_code, reason = "only a fork can be given unlocked keys without sending them anywhere")]
    // SAFETY: this is the only thread, so no lock is held by one that the copy would lack.
    let child = unsafe { libc::fork() };
    if child != 0 {
        return Pid::from_raw(child.max(0)).map(|child| Fork { child, _lifeline: ours });
    }
    drop(ours);
    // It fails only for the leader of a group, which a new process is not.
    let _ = setsid();
    pipes().into_iter().chain([libc::STDIN_FILENO, libc::STDOUT_FILENO]).for_each(let_go);
    exit_at_once(catch_unwind(AssertUnwindSafe(|| work(Lifeline(theirs)))).unwrap_or(PANICKED))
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
