//! The demo's machines: processes of this same binary, driven as a user would drive them.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail, ensure};
use blindmesh_platform::process::{flag_stop_requests, shield_from_interrupts};
use serde_json::Value;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

/// Every machine's folder and process. Dropping it ends the processes, and then deletes the folders.
pub struct Mesh {
    binary: PathBuf,
    running: Vec<(String, Child)>,
    next_port: u16,
    interrupted: Arc<AtomicBool>,
    root: TempDir,
}

impl Mesh {
    pub fn new() -> Result<Self> {
        let interrupted = Arc::<AtomicBool>::default();
        flag_stop_requests(&interrupted)?;
        Ok(Self {
            binary: env::current_exe()?,
            running: Vec::new(),
            // Below the ports that connections are given, and apart from those of another demo.
            next_port: 10_000 + (process::id() % 2_000) as u16 * 10,
            interrupted,
            root: tempfile::Builder::new().prefix("blindmesh-demo-").tempdir()?,
        })
    }

    pub fn binary(&self) -> &Path {
        &self.binary
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }

    pub fn free_address(&mut self) -> Result<String> {
        let mut addresses =
            (self.next_port..32_000).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let address =
            addresses.find(|address| TcpListener::bind(address).is_ok()).context("no port is free")?;
        self.next_port = address.port() + 1;
        Ok(address.to_string())
    }

    /// `blindmesh --dir MACHINE ARGS`, from the mesh's folder.
    pub fn command(&self, machine: &str, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.current_dir(self.root()).args(["--dir", machine]).args(args).stdin(Stdio::null());
        // Ctrl-C is ours to act on.
        shield_from_interrupts(&mut command);
        command
    }

    /// What a command printed. It must succeed.
    pub fn output(&self, machine: &str, args: &[&str]) -> Result<Vec<u8>> {
        ensure!(!self.is_interrupted(), "the demo was interrupted");
        let output = self.command(machine, args).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed on {machine}: {}", args.join(" "), said.trim());
        Ok(output.stdout)
    }

    /// The first value that a command printed with `--json`.
    pub fn json(&self, machine: &str, args: &[&str]) -> Result<Value> {
        let output = self.output(machine, &[args, &["--json"]].concat())?;
        Ok(serde_json::Deserializer::from_slice(&output).into_iter().next().transpose()?.unwrap_or_default())
    }

    /// Starts a node that ends with us, even if we are killed, because we hold its standard input.
    pub fn start(&mut self, machine: &str, flags: &[&str]) -> Result<()> {
        let log = File::create(self.log(machine))?;
        let mut run = self.command(machine, &["run", "--until-stdin-closes"]);
        let child = run.args(flags).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn()?;
        self.running.push((machine.to_owned(), child));
        self.wait_for(machine, "start", |status| status["state"] != "stopped").map(drop)
    }

    /// SIGKILL.
    pub fn kill(&mut self, machine: &str) -> io::Result<()> {
        self.running.extract_if(.., |(name, _)| name == machine).try_for_each(|(_, mut child)| {
            child.kill()?;
            child.wait().map(drop)
        })
    }

    /// Asks for a machine's status until it satisfies `condition`.
    pub fn wait_for(
        &mut self,
        machine: &str,
        what: &str,
        condition: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let start = Instant::now();
        loop {
            self.check_alive(machine)?;
            let status = self.json(machine, &["status"])?;
            if condition(&status) {
                return Ok(status);
            }
            ensure!(start.elapsed() < TIMEOUT, "{machine} did not {what}: {status}");
            thread::sleep(POLL);
        }
    }

    /// Sleeps, unless interrupted.
    pub fn rest(&self, duration: Duration) {
        let start = Instant::now();
        while start.elapsed() < duration && !self.is_interrupted() {
            thread::sleep(POLL);
        }
    }

    fn is_interrupted(&self) -> bool {
        self.interrupted.load(Ordering::Relaxed)
    }

    fn check_alive(&mut self, machine: &str) -> Result<()> {
        let child = self.running.iter_mut().find(|(name, _)| name == machine);
        if let Some(Ok(Some(_))) = child.map(|(_, child)| child.try_wait()) {
            bail!("{machine} stopped:\n{}", fs::read_to_string(self.log(machine))?);
        }
        Ok(())
    }

    fn log(&self, machine: &str) -> PathBuf {
        self.root().join(format!("{machine}.log"))
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        for (_, child) in &mut self.running {
            // These fail only if it has ended already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
