//! Starts processes that cannot outlive us.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use blindmesh_plant::{PLANT, planted};
use rustix::process::{Pid, Signal, kill_process_group};

/// Makes `blindmesh` commands, all in one process group.
///
/// The group's leader is a shell that waits on a pipe from this process and then kills the group. So
/// even a SIGKILL here, which runs no destructor, leaves nothing behind.
#[derive(Debug)]
pub struct Launcher {
    binary: PathBuf,
    env: Vec<(OsString, OsString)>,
    watchdog: Child,
}

impl Launcher {
    /// A launcher for the given `blindmesh` binary.
    pub fn new(binary: impl Into<PathBuf>) -> io::Result<Self> {
        let watchdog = Command::new("sh")
            .args(["-c", "trap '' HUP; read _; kill -KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { binary: binary.into(), env: Vec::new(), watchdog })
    }

    /// Sets a variable in every process.
    pub fn with_env(mut self, key: impl Into<OsString>, value: impl Into<OsString>) -> Self {
        self.env.push((key.into(), value.into()));
        self
    }

    /// The binary, with no arguments yet and nothing on its standard input.
    pub fn command(&self) -> Command {
        self.command_with(&[])
    }

    /// The same with more variables. If any plants a bug, it is `blindmesh-planted`, beside the binary.
    pub fn command_with(&self, env: &[(String, String)]) -> Command {
        let is_planted = std::env::var_os(PLANT).is_some()
            || self.env.iter().any(|(key, _)| key == PLANT)
            || env.iter().any(|(key, _)| key == PLANT);
        let mut command = Command::new(if is_planted { planted(&self.binary) } else { self.binary.clone() });
        command.envs(self.env.iter().cloned()).envs(env.iter().cloned()).stdin(Stdio::null());
        command.process_group(self.group().as_raw_nonzero().get());
        command
    }

    /// A process that becomes `command` once its standard input is closed.
    pub fn held(&self, command: &Command) -> Command {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"read _; exec "$@""#, "sh"]).arg(command.get_program()).args(command.get_args());
        shell.envs(command.get_envs().filter_map(|(key, value)| Some((key, value?))));
        shell.stdin(Stdio::piped()).process_group(self.group().as_raw_nonzero().get());
        shell
    }

    /// Kills everything that was launched. Nothing more can be launched afterwards.
    pub fn kill_all(&self) {
        // The leader is not reaped before `drop`, so the group's id cannot have passed to a stranger.
        let _ = kill_process_group(self.group(), Signal::KILL);
    }

    fn group(&self) -> Pid {
        Pid::from_child(&self.watchdog)
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        self.kill_all();
        let _ = self.watchdog.wait();
    }
}
