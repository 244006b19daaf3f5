//! In the gateway build: the commands and flags that only the full build has, so that each says so.

use std::ffi::OsString;

use anyhow::{Result, bail};
use clap::error::ErrorKind;

const ADVICE: &str = "the gateway build of blindmesh leaves this out: install the full build to use it";

#[derive(clap::Args)]
pub struct Command {
    #[arg(allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        Err(clap::Error::raw(ErrorKind::InvalidSubcommand, format!("{ADVICE}\n")).into())
    }
}

/// Flags of `run`.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Flags {
    #[arg(long, hide = true, value_parser = refuse)]
    http: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    s3: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    s3_despite: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    notify: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    notify_after: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    cold_store: Option<Never>,
    #[arg(long, hide = true, value_parser = refuse)]
    hot_bytes: Option<Never>,
}

/// A type with no values, in the place of one that is left out.
#[derive(Clone)]
pub enum Never {}

fn refuse(_: &str) -> Result<Never> {
    bail!(ADVICE)
}
