//! Finding the node's folder, and getting ready to open it.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use blindmesh_node::Folder;
use blindmesh_node::upgrade::{Launch, Part, PassphraseSource};
use blindmesh_platform::process::{is_ours_to_use, other_owner};
use zeroize::Zeroizing;

/// Where the Debian package keeps its node.
const SERVICE_DIR: &str = "/var/lib/blindmesh";

/// A folder that only its own user may open.
#[derive(Debug, thiserror::Error)]
#[error("{} is another user's, and its node is not running: run this with `sudo -u {user}`", folder.display())]
pub struct OthersAndStopped {
    folder: PathBuf,
    user: String,
}

/// The folder that was asked for; or else the service's, for root and its owner; or else the user's own.
pub fn find(asked: Option<PathBuf>) -> Result<Folder> {
    let service = || is_ours_to_use(SERVICE_DIR.as_ref()).then(|| SERVICE_DIR.into());
    let personal = || dirs::data_local_dir().map(|data| data.join("blindmesh"));
    asked
        .or_else(service)
        .or_else(personal)
        .map(Folder::new)
        .map(|it| if Launch::part() == Part::Standby { it.for_standby() } else { it })
        .context("this user has no home folder: pass --dir")
}

/// The folder, ready for this process to open. If its keys have a passphrase, this asks for it.
pub fn unlock(folder: &Folder) -> Result<Folder> {
    check_owner(folder)?;
    if !folder.is_locked() {
        return Ok(folder.clone());
    }
    let file = env::var_os("BLINDMESH_PASSPHRASE_FILE").map(PathBuf::from);
    let passphrase = match &file {
        Some(file) => read_passphrase(file)?,
        None => ask_passphrase("Passphrase: ", "set BLINDMESH_PASSPHRASE_FILE")?,
    };
    PassphraseSource::declare(file.as_deref());
    Ok(folder.unlock(&passphrase)?)
}

/// The first line of a file.
pub fn read_passphrase(file: &Path) -> Result<Zeroizing<String>> {
    let read = || crate::text::decode(&Zeroizing::new(fs::read(file)?));
    let text = read().with_context(|| format!("cannot read {}", file.display()))?;
    Ok(Zeroizing::new(Zeroizing::new(text).lines().next().unwrap_or_default().to_owned()))
}

/// Asks on the terminal. `otherwise` is what a user without one can do.
pub fn ask_passphrase(prompt: &str, otherwise: &str) -> Result<Zeroizing<String>> {
    ensure!(io::stderr().is_terminal(), "this needs a passphrase: run it on a terminal, or {otherwise}");
    Ok(Zeroizing::new(rpassword::prompt_password(prompt)?))
}

/// Files that root made in a service's folder would stop the service from starting.
pub fn check_owner(folder: &Folder) -> Result<()> {
    let is_service = folder.path() == Path::new(SERVICE_DIR);
    let owned = if is_service { folder.path().to_owned() } else { folder.identity_dir() };
    let Some(owner) = other_owner(&owned) else { return Ok(()) };
    let user = if is_service { "blindmesh".to_owned() } else { format!("'#{owner}'") };
    bail!(OthersAndStopped { folder: folder.path().to_owned(), user })
}
