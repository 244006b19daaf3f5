//! A running node's log, on standard error: key-value lines, or JSON with `--json`.
//!
//! No log line may hold a secret or an object's name. Our own crates keep to that. Libraries, which quote
//! the paths of S3 requests among other things, are never heard.

use std::env;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use blindmesh_platform::files::stderr_has_room;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// How long the log's reader is waited for. After that, lines are dropped until it reads again.
const PATIENCE: Duration = Duration::from_secs(2);
/// A pipe that has any room takes so much without waiting.
const PIPE_BYTES: usize = 4096;

/// Standard error, whose reader must never be able to stop the node.
struct Unblocking;

impl Write for Unblocking {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static IS_STALLED: AtomicBool = AtomicBool::new(false);
        blindmesh_node::orders::remember_log(line);
        let mut stderr = io::stderr().lock();
        for some in line.chunks(PIPE_BYTES) {
            let has_room = stderr_has_room(if IS_STALLED.load(Relaxed) { Duration::ZERO } else { PATIENCE });
            IS_STALLED.store(!has_room, Relaxed);
            if !has_room {
                break;
            }
            stderr.write_all(some)?;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start(json: bool) -> Result<()> {
    let level = match env::var("BLINDMESH_LOG") {
        Ok(level) => level.parse().context("BLINDMESH_LOG")?,
        Err(_) => LevelFilter::INFO,
    };
    let lines = tracing_subscriber::fmt::layer().with_writer(|| Unblocking).log_internal_errors(false);
    let lines = if json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_target(false).with_ansi(io::stderr().is_terminal()).boxed()
    };
    let ours = Targets::new().with_target("blindmesh", level);
    Ok(tracing_subscriber::registry().with(lines).with(ours).try_init()?)
}
