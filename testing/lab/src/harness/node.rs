//! One machine: its folder, and the life of its `run` process.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::{Error, Launcher, Result, Role, State, wait_until};

const LOG_TAIL_LINES: usize = 20;

/// A machine of a [`Fleet`](super::Fleet). It can be shared between threads.
#[derive(Debug)]
pub struct Node {
    name: String,
    role: Role,
    dir: PathBuf,
    log: PathBuf,
    address: Option<SocketAddr>,
    launcher: Arc<Launcher>,
    site: Mutex<Option<String>>,
    room_bytes: Mutex<Option<u64>>,
    is_fast: Mutex<bool>,
    flags: Mutex<Vec<String>>,
    env: Mutex<Vec<(String, String)>>,
    process: Mutex<Option<Child>>,
}

impl Node {
    pub(super) fn new(
        launcher: Arc<Launcher>,
        root: &Path,
        name: String,
        role: Role,
        address: Option<SocketAddr>,
    ) -> Self {
        let (dir, log) = (root.join(&name), root.join(format!("{name}.log")));
        let (site, room_bytes, is_fast, flags, env, process) = Default::default();
        Self { name, role, dir, log, address, launcher, site, room_bytes, is_fast, flags, env, process }
    }

    /// Its name in the roster.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Its role.
    pub fn role(&self) -> Role {
        self.role
    }

    /// Its `--dir`.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// All of its disk but its identity.
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Where it listens, if it does.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    /// The site that it names when it asks to join.
    pub fn site(&self) -> Option<String> {
        self.site.lock().clone()
    }

    /// Gives it a site, before it is admitted.
    pub fn set_site(&self, site: &str) {
        *self.site.lock() = Some(site.to_owned());
    }

    /// The room that it declares when it asks to join.
    pub fn room_bytes(&self) -> Option<u64> {
        *self.room_bytes.lock()
    }

    /// Gives it room to declare, before it is admitted.
    pub fn set_room(&self, bytes: u64) {
        *self.room_bytes.lock() = Some(bytes);
    }

    /// Whether it declares a fast line when it asks to join.
    pub fn is_fast(&self) -> bool {
        *self.is_fast.lock()
    }

    /// Has it declare a fast line, before it is admitted.
    pub fn set_fast(&self) {
        *self.is_fast.lock() = true;
    }

    /// Adds flags to every later `run`.
    pub fn add_flags(&self, flags: impl IntoIterator<Item = impl Into<String>>) {
        self.flags.lock().extend(flags.into_iter().map(Into::into));
    }

    /// Replaces the flags of every later `run`.
    pub fn set_flags(&self, flags: impl IntoIterator<Item = impl Into<String>>) {
        self.flags.lock().clear();
        self.add_flags(flags);
    }

    /// Sets a variable in every later process of this node.
    pub fn set_env(&self, key: &str, value: &str) {
        self.env.lock().push((key.to_owned(), value.to_owned()));
    }

    /// Undoes [`set_env`](Self::set_env).
    pub fn unset_env(&self, key: &str) {
        self.env.lock().retain(|(other, _)| other != key);
    }

    /// `blindmesh --dir DIR --json ARGS`, ready to run.
    pub fn command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = self.plain_command(args);
        command.arg("--json");
        command
    }

    /// The same without `--json`.
    pub fn plain_command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = self.launcher.command_with(&self.env.lock());
        command.arg("--dir").arg(&self.dir).args(args);
        command
    }

    /// Starts the node, unless it runs, and waits until it answers. It may still be catching up.
    pub fn start(&self) -> Result<()> {
        self.start_with(|run| run.spawn())
    }

    /// Like [`start`](Self::start), but `spawn` has the last word on the command and where it runs.
    pub fn start_with(&self, spawn: impl FnOnce(&mut Command) -> io::Result<Child>) -> Result<()> {
        if !self.is_running() {
            *self.process.lock() = Some(spawn(&mut self.run_command()?)?);
        }
        wait_until(&format!("{} to start", self.name), || {
            if !self.is_running() {
                return Err(self.exited());
            }
            Ok(self.answers())
        })
    }

    fn answers(&self) -> bool {
        self.status().is_ok_and(|status| status.state != State::Stopped)
    }

    fn run_command(&self) -> io::Result<Command> {
        let mut run = self.plain_command(["run"]);
        if let Some(address) = self.address {
            run.args(["--listen", &address.to_string()]);
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        run.args(self.flags.lock().iter()).stdout(Stdio::null()).stderr(log);
        Ok(run)
    }

    /// Whether its process is alive, paused or not.
    pub fn is_running(&self) -> bool {
        self.process.lock().as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Whether its process ended without being asked to.
    pub fn has_crashed(&self) -> bool {
        self.process.lock().as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(Some(_))))
    }

    /// The id of its process, while it runs.
    pub fn pid(&self) -> Option<u32> {
        let mut process = self.process.lock();
        let child = process.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&self) {
        self.end(Signal::KILL);
    }

    /// SIGTERM. Returns how the process ended, if it was running.
    pub fn stop(&self) -> Option<ExitStatus> {
        self.resume();
        self.end(Signal::TERM)
    }

    /// Freezes the process, with its connections open.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Kills the node, and leaves it its identity and an empty disk.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        match fs::remove_dir_all(self.data_dir()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Where its `run` processes' standard error goes.
    pub fn log_path(&self) -> &Path {
        &self.log
    }

    /// Everything that its `run` processes have written to standard error.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    /// The error for a node that should be running, and is not.
    pub fn exited(&self) -> Error {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        let log = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        Error::Exited { node: self.name.clone(), log }
    }

    fn end(&self, signal: Signal) -> Option<ExitStatus> {
        self.signal(signal);
        let mut child = self.process.lock().take()?;
        child.wait().ok()
    }

    fn signal(&self, signal: Signal) {
        // Under the lock nobody can reap the child, so its id is still its own.
        if let Some(child) = self.process.lock().as_mut()
            && matches!(child.try_wait(), Ok(None))
        {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
