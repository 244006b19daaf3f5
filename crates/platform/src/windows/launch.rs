//! No program can take another's place here, so gateways are upgraded by hand.

#![allow(missing_docs, reason = "see unix/launch.rs")]

use std::fs::File;
use std::io::{self, ErrorKind::Unsupported};
use std::path::Path;
use std::process::{Child, Command, ExitStatus};

pub const IS_SUPPORTED: bool = false;

pub fn create_program(_: &Path) -> io::Result<File> {
    Err(Unsupported.into())
}

pub fn hand_to_owner(_folder: &Path, _within: &Path, _: &mut Command) -> bool {
    false
}

pub fn program_in(_folder: &Path, _path: &Path) -> io::Result<Command> {
    Err(Unsupported.into())
}

pub fn replace_with(_: &mut Command) -> io::Error {
    Unsupported.into()
}

pub fn spawn_dependant(_: &mut Command) -> io::Result<Child> {
    Err(Unsupported.into())
}

pub fn was_killed(_: ExitStatus) -> bool {
    false
}

pub fn ask_to_stop(_: &Child) -> io::Result<()> {
    Err(Unsupported.into())
}
