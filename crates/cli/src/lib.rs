//! `blindmesh`: the command line of docs/INTERFACE.md. `commands` has a file for each, and `local` says how one
//! reaches its node.
//!
//! ```
//! use std::process::ExitCode;
//!
//! let laptop = tempfile::tempdir()?;
//! let blindmesh = |command: &str| {
//!     let program = ["blindmesh".into(), "--dir".into(), laptop.path().into()];
//!     blindmesh_cli::main(program.into_iter().chain(command.split(' ').map(Into::into)).collect())
//! };
//! assert_eq!(blindmesh("init --name ada"), ExitCode::SUCCESS);
//! assert_eq!(blindmesh("init --name ada"), ExitCode::FAILURE);
//! // It has no archive to ask yet.
//! assert_eq!(blindmesh("get ada/never-saved.csv"), ExitCode::from(3));
//! # Ok::<(), std::io::Error>(())
//! ```

// A read's future is nested deeply.
#![recursion_limit = "256"]
// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod byte_range;
mod commands;
mod containment;
mod copies;
#[cfg(feature = "full")]
mod demo;
mod destination;
mod endpoint;
mod folder;
#[cfg(feature = "full")]
mod front_ends;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub mod fuzz;
mod launcher;
#[cfg(not(feature = "full"))]
mod left_out;
mod local;
mod logging;
mod moves;
mod output;
mod selection;
mod settings;
mod stale;
mod text;

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use blindmesh_node::{Folder, ReadError};
use clap::parser::ValueSource;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser};

use crate::commands::{Command, Context, Unhealthy};
use crate::local::Failure;
use crate::output::{BAD, paint};
use crate::settings::Settings;

const HINT: &str = if cfg!(feature = "full") {
    "New here? Try `blindmesh demo`."
} else {
    "This is the gateway build. It leaves out `rows`, `release`, S3, the dashboard, messages, the cold store and the demo."
};

const EXIT_FAILED: u8 = 1;
const EXIT_UNHEALTHY: u8 = 3;

/// One private dataset, copied across machines that mostly cannot read it, with no coordinator.
#[derive(Parser)]
#[command(
    name = "blindmesh",
    version = version(),
    max_term_width = 110,
    after_help = format!("{HINT}\nExit codes: 0 done, 1 failed, 2 bad usage, 3 there is an alert, or the answer would be incomplete.")
)]
struct Cli {
    /// The node's folder [default: blindmesh, in the platform's data folder]
    #[arg(
        long,
        global = true,
        env = "BLINDMESH_DIR",
        hide_env_values = true,
        help_heading = "Global options"
    )]
    dir: Option<PathBuf>,
    /// Print JSON, for scripts
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

/// Eight hex digits, which differ between any two builds. `build.rs` works them out.
const BUILD: &str = env!("BLINDMESH_BUILD");

/// Runs the command that the arguments give. The first is the program's name.
pub fn main(arguments: Vec<OsString>) -> ExitCode {
    blindmesh_node::orders::declare_build(BUILD);
    let arguments = match launcher::launch(arguments) {
        Ok(launcher::Launched::Here(arguments)) => arguments,
        Ok(launcher::Launched::Ended(code)) => return code,
        Err(error) => return report(error),
    };
    let outcome = blindmesh_platform::process::on_full_stack(move || run(arguments));
    let code = outcome.map_or_else(report, |()| ExitCode::SUCCESS);
    local::see_off_others();
    code
}

fn version() -> &'static str {
    static VERSION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
        format!("{} (build {BUILD}, {})", clap::crate_version!(), blindmesh_node::upgrade::stamp())
    });
    &VERSION
}

fn report(error: anyhow::Error) -> ExitCode {
    if error.is::<Unhealthy>() {
        return EXIT_UNHEALTHY.into();
    }
    if let Some(usage) = error.downcast_ref::<clap::Error>() {
        usage.exit();
    }
    // Whoever closed the pipe, as `head` does, has read all that they wanted.
    if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::BrokenPipe) {
        // If this fails there is nowhere left to say so, and the exit code still tells.
        let _ = writeln!(anstream::stderr(), "{} {}", paint(BAD, "error:"), describe(&error));
    }
    if is_lack(&error) { EXIT_UNHEALTHY } else { EXIT_FAILED }.into()
}

fn run(arguments: Vec<OsString>) -> Result<()> {
    let matches = Cli::command().try_get_matches_from(&arguments)?;
    let mut cli = Cli::from_arg_matches(&matches)?;
    let folder = folder::find(cli.dir.take())?;
    if let Some(given) = matches.subcommand_matches("run") {
        cli = with_config_file(&folder, arguments, given)?;
    }
    cli.command.run(&Context { folder, json: cli.json })
}

/// Parses the command line again, with each flag of `config.toml` that it did not give itself.
fn with_config_file(folder: &Folder, arguments: Vec<OsString>, given: &ArgMatches) -> Result<Cli> {
    if given.value_source("on_receive") == Some(ValueSource::CommandLine) {
        return Err(commands::usage(
            "on-receive must be a line of config.toml, so that `sync` and `import` run it too",
        ));
    }
    // On its own first, so that a mistake in the file is blamed on the file.
    Settings::from_file(folder)?;
    let flags = settings::file_flags(folder)?.into_iter();
    let wanted = flags.filter(|(field, _)| given.value_source(field) != Some(ValueSource::CommandLine));
    Ok(Cli::try_parse_from(arguments.into_iter().chain(wanted.map(|(_, flag)| flag.into())))?)
}

/// Whether a read failed because something that it needs is missing or damaged.
fn is_lack(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| match cause.downcast_ref() {
        Some(blindmesh_node::Error::Read(read)) => read.is_lack(),
        _ => {
            cause.downcast_ref().is_some_and(ReadError::is_lack)
                || cause.downcast_ref().is_some_and(|it: &Failure| it.is_lack)
        }
    })
}

/// An error and its causes, leaving out any that the one before has already quoted.
fn describe(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |said, cause| {
        if said.contains(&cause) { said } else { format!("{said}: {cause}") }
    })
}
