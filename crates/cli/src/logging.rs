//! A running node's log, on standard error: key-value lines, or JSON with `--json`.
//!
//! No log line may hold a secret or an object's name. Our own crates keep to that. Libraries, which quote
//! the paths of S3 requests among other things, are never heard.

use std::env;
use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub fn start(json: bool) -> Result<()> {
    let level = match env::var("BLINDMESH_LOG") {
        Ok(level) => level.parse().context("BLINDMESH_LOG")?,
        Err(_) => LevelFilter::INFO,
    };
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let lines = if json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_target(false).with_ansi(io::stderr().is_terminal()).boxed()
    };
    let ours = Targets::new().with_target("blindmesh", level);
    Ok(tracing_subscriber::registry().with(lines).with(ours).try_init()?)
}
