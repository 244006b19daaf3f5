//! Finding the node's folder, and getting ready to open it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use blindmesh_node::Folder;

/// The folder that was asked for, or else the platform's place for a user's data.
pub fn find(asked: Option<PathBuf>) -> Result<Folder> {
    let default = || dirs::data_local_dir().map(|data| data.join("blindmesh"));
    asked.or_else(default).map(Folder::new).context("this user has no home folder: pass --dir")
}

/// The folder, ready for this process to open.
pub fn unlock(folder: &Folder) -> Result<Folder> {
    check_owner(folder)?;
    Ok(folder.clone())
}

/// Files that root made in a service's folder would stop the service from starting.
pub fn check_owner(folder: &Folder) -> Result<()> {
    let Ok(owner) = fs::metadata(folder.identity_dir()).map(|metadata| metadata.uid()) else { return Ok(()) };
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{} is another user's: start its node, or run this with `sudo -u '#{owner}'`",
        folder.path().display()
    );
    Ok(())
}
