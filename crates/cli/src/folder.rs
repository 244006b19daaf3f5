//! Finding the node's folder, and getting ready to open it.

use std::io::{self, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use blindmesh_node::Folder;
use zeroize::Zeroizing;

/// The folder that was asked for, or else the platform's place for a user's data.
pub fn find(asked: Option<PathBuf>) -> Result<Folder> {
    let default = || dirs::data_local_dir().map(|data| data.join("blindmesh"));
    asked.or_else(default).map(Folder::new).context("this user has no home folder: pass --dir")
}

/// The folder, ready for this process to open. If its keys have a passphrase, this asks for it.
pub fn unlock(folder: &Folder) -> Result<Folder> {
    check_owner(folder)?;
    if !folder.is_locked() {
        return Ok(folder.clone());
    }
    let passphrase = match env::var_os("BLINDMESH_PASSPHRASE_FILE") {
        Some(file) => read_passphrase(file.as_ref())?,
        None => ask_passphrase("Passphrase: ", "set BLINDMESH_PASSPHRASE_FILE")?,
    };
    Ok(folder.unlock(&passphrase)?)
}

/// The first line of a file.
pub fn read_passphrase(file: &Path) -> Result<Zeroizing<String>> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(Zeroizing::new(Zeroizing::new(text).lines().next().unwrap_or_default().to_owned()))
}

/// Asks on the terminal. `otherwise` is what a user without one can do.
pub fn ask_passphrase(prompt: &str, otherwise: &str) -> Result<Zeroizing<String>> {
    ensure!(io::stderr().is_terminal(), "this needs a passphrase: run it on a terminal, or {otherwise}");
    Ok(Zeroizing::new(rpassword::prompt_password(prompt)?))
}

/// Files that root made in a service's folder would stop the service from starting.
fn check_owner(folder: &Folder) -> Result<()> {
    let Ok(owner) = fs::metadata(folder.identity_dir()).map(|metadata| metadata.uid()) else { return Ok(()) };
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{} is another user's: start its node, or run this with `sudo -u '#{owner}'`",
        folder.path().display()
    );
    Ok(())
}
