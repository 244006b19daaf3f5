//! Following `blindmesh events`.

use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Stdio};
use std::time::Instant;

use serde::Deserialize;

use super::{Error, Id, Node, Result};

/// Room for a burst of lines, so that a busy reader is rarely what the node waits for.
const PIPE_BYTES: usize = 1 << 20;

/// A line of `events`.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// What happened, such as `replicated`.
    pub event: String,
    /// The objects that it happened to.
    #[serde(default)]
    pub ids: Vec<Id>,
    /// The archives that signed for them, by name.
    #[serde(default)]
    pub holders: Vec<String>,
}

/// A node's events, which end when the node does.
#[derive(Debug)]
pub struct Events {
    process: Child,
    lines: BufReader<ChildStdout>,
}

impl Node {
    /// Follows this running node. Nothing that happens after this returns is missed.
    pub fn events(&self) -> Result<Events> {
        self.events_with(&[])
    }

    /// The same, with any further `flags`.
    pub fn events_with(&self, flags: &[&str]) -> Result<Events> {
        let mut command = self.command([&["events"], flags].concat());
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let stdout = process.stdout.take().expect("stdout was piped");
        let _ = rustix::pipe::fcntl_setpipe_size(&stdout, PIPE_BYTES);
        let mut events = Events { process, lines: BufReader::with_capacity(1 << 16, stdout) };
        // The first line only says that the subscription is in place.
        events.next_line().ok_or_else(|| self.exited())?;
        Ok(events)
    }
}

impl Events {
    /// The next whole line and when it arrived, unparsed so that a measurement can parse it later.
    pub fn next_line(&mut self) -> Option<(Instant, Vec<u8>)> {
        let mut line = Vec::new();
        self.lines.read_until(b'\n', &mut line).ok()?;
        line.ends_with(b"\n").then(|| (Instant::now(), line))
    }
}

impl Iterator for Events {
    type Item = Result<Event>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_line().map(|(_, line)| serde_json::from_slice(&line).map_err(Error::from))
    }
}

impl Drop for Events {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
