//! This process. Windows has no service of ours, no limit on open files, and one heap.

#![allow(missing_docs, reason = "see unix/process.rs")]

use std::fs::File;
use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, IntoRawHandle, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, panic, thread};

use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
use windows_sys::Win32::System::Console::{STD_OUTPUT_HANDLE, SetStdHandle};
use windows_sys::Win32::System::Diagnostics::Debug::{GetErrorMode, SEM_NOGPFAULTERRORBOX, SetErrorMode};
use windows_sys::Win32::System::Threading::CREATE_NEW_PROCESS_GROUP;

/// The main thread has only 1 MiB.
pub fn on_full_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let thread = thread::Builder::new().stack_size(8 << 20).spawn_scoped(scope, work);
        thread.expect("a process can start one thread").join().unwrap_or_else(|it| panic::resume_unwind(it))
    })
}

pub fn is_ours_to_use(_: &Path) -> bool {
    false
}

/// Another user's folder cannot even be read.
pub fn other_owner(_: &Path) -> Option<u32> {
    None
}

pub fn stdin_as_file() -> io::Result<File> {
    Ok(io::stdin().as_handle().try_clone_to_owned()?.into())
}

pub async fn stdin_closed() -> io::Result<()> {
    // Not a task, since the runtime would wait for it for ever when the node stops for another reason.
    let (done, closed) = tokio::sync::oneshot::channel();
    thread::spawn(|| done.send(io::copy(&mut io::stdin(), &mut io::sink())));
    closed.await.map_err(io::Error::other)?.map(drop)
}

pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut pause, mut close, mut shutdown) =
        (ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = pause.recv() => {}
            _ = close.recv() => {}
            _ = shutdown.recv() => {}
        }
    })
}

pub fn flag_stop_requests(flag: &Arc<AtomicBool>) -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGINT, flag.clone()).map(drop)
}

pub fn close_stdout() -> io::Result<()> {
    io::Write::flush(&mut io::stdout())?;
    let nowhere = File::options().write(true).open("NUL")?.into_raw_handle();
    let old = io::stdout().as_raw_handle();
    #[allow(unsafe_code, reason = "std cannot replace a standard stream")]
    // SAFETY: the new handle is never closed. std asks for the standard one at each write, so nothing uses the old again.
    unsafe {
        super::check(SetStdHandle(STD_OUTPUT_HANDLE, nowhere))?;
        drop(OwnedHandle::from_raw_handle(old));
    }
    Ok(())
}

pub fn announce_ready() {}

pub fn announce_stopping() {}

pub fn shell(line: &str) -> Command {
    let mut shell = Command::new("cmd.exe");
    // With /S, the outer quotes are dropped and the rest is taken as it is.
    shell.raw_arg(format!("/D /S /C \"{line}\""));
    shell
}

pub fn shield_from_interrupts(command: &mut Command) {
    command.creation_flags(CREATE_NEW_PROCESS_GROUP);
}

pub fn kill_with_descendants(child: u32) -> io::Result<()> {
    Command::new("taskkill.exe").args(["/F", "/T", "/PID", &child.to_string()]).output().map(drop)
}

/// This keeps Windows Error Reporting away, which is what would write a dump.
pub fn forbid_core_dumps() -> io::Result<()> {
    // SAFETY: neither call takes a pointer.
    unsafe { SetErrorMode(GetErrorMode() | SEM_NOGPFAULTERRORBOX) };
    Ok(())
}

pub fn share_one_heap() {}

/// Its heap does so by itself.
pub fn give_back_large_blocks(_least_bytes: i32) {}

/// Only glibc needs this.
pub fn give_back_free_pages() {}

/// Windows trims a process by itself.
pub fn shed_code() {}

pub fn raise_file_limit() {}

pub fn file_limit() -> u64 {
    u64::MAX
}

/// The standard library's steady clock runs on in a sleep here.
pub fn steady_time() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}
