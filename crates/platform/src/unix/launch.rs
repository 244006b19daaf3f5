//! Running another program in this one's place, or under it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, geteuid, kill_process};

/// Whether gateways can be upgraded from afar here.
pub const IS_SUPPORTED: bool = true;

const WRITABLE_BY_OTHERS: u32 = 0o022;
const STICKY: u32 = 0o1000;
const NO_GROUP: u32 = 65_534;

/// Makes a new file that only this user can run.
pub fn create_program(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o700).open(path)
}

/// If this is root and the folder is another user's, has a command run as that user. Says whether it will.
/// It will not if root made what is `within`, which that user could not open.
pub fn hand_to_owner(folder: &Path, within: &Path, command: &mut Command) -> bool {
    let is_roots = within.symlink_metadata().is_ok_and(|about| about.uid() == 0);
    let other = folder.metadata().ok().filter(|about| geteuid().is_root() && about.uid() != 0 && !is_roots);
    // Its owner need not be in root's group.
    other.map(|it| command.uid(it.uid()).gid(if it.gid() == 0 { NO_GROUP } else { it.gid() })).is_some()
}

/// The command for a program at `path` within `folder`, if that is this user's own.
/// Root gets one only if nobody else could have changed any step of the path.
pub fn program_in(folder: &Path, path: &Path) -> io::Result<Command> {
    let within = path.strip_prefix(folder).map_err(io::Error::other)?;
    let (folder, me) = (folder.canonicalize()?, geteuid());
    let program = folder.join(within);
    for step in program.ancestors().filter(|step| me.is_root() || step.starts_with(&folder)) {
        let about = step.symlink_metadata()?;
        let is_sticky_above = about.mode() & STICKY != 0 && !step.starts_with(&folder);
        let is_shared = about.mode() & WRITABLE_BY_OTHERS != 0 && !is_sticky_above;
        if about.uid() != me.as_raw() || about.is_symlink() || is_shared && me.is_root() {
            let why = format!("another user can change {}", step.display());
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
    }
    Ok(Command::new(program))
}

/// Puts a program in this one's place. It returns only if that fails.
pub fn replace_with(command: &mut Command) -> io::Error {
    command.exec()
}

/// Starts a child that tells systemd nothing and, on Linux, is killed when the calling thread ends.
pub fn spawn_dependant(command: &mut Command) -> io::Result<Child> {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "the standard library has no way to ask for this")]
    // SAFETY: it makes one system call, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.env_remove("NOTIFY_SOCKET").spawn()
}

/// Whether a signal has ended a process, and not one that asks it to stop.
pub fn was_killed(status: ExitStatus) -> bool {
    status
        .signal()
        .is_some_and(|it| ![Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw).contains(&it))
}

/// Asks a child that has not been waited for to stop.
pub fn ask_to_stop(child: &Child) -> io::Result<()> {
    Ok(kill_process(Pid::from_child(child), Signal::TERM)?)
}
