//! The watched folders, and the names that their files are given.

use std::path::{Path, PathBuf};

use blindmesh_seal::escape_name;

use super::{Error, files};

#[derive(Clone)]
pub struct Root {
    pub path: PathBuf,
    /// What the names of its files begin with: nothing for the first folder, and for any other its own name and a slash.
    /// So adding a folder renames no file.
    pub prefix: String,
}

impl Root {
    pub fn all(folders: &[PathBuf]) -> Vec<Self> {
        let prefix = |path: &Path| escape_name(path.file_name().unwrap_or_default().as_encoded_bytes()) + "/";
        let root = |(index, path): (usize, &PathBuf)| Self {
            path: path.clone(),
            prefix: if index == 0 { String::new() } else { prefix(path) },
        };
        folders.iter().enumerate().map(root).collect()
    }

    /// Where the file or folder with this listed name is, if that may be in this one.
    pub fn path_of(&self, name: &str) -> Option<PathBuf> {
        let inside = if self.is_named(name) { "" } else { name.strip_prefix(&self.prefix)? };
        Some(files::path_of(&self.path, inside))
    }

    pub fn is_named(&self, name: &str) -> bool {
        self.prefix.strip_suffix('/') == Some(name)
    }
}

/// Refuses folders whose files could not have names of their own.
pub fn check_names(folders: &[PathBuf]) -> Result<(), Error> {
    let roots = Root::all(folders);
    for (index, Root { path, prefix }) in roots.iter().enumerate().skip(1) {
        let is_taken = roots[..index].iter().any(|other| other.prefix == *prefix);
        if is_taken || prefix == "/" || files::is_left_alone(prefix.trim_end_matches('/')) {
            return Err(Error::Unnamed(path.clone()));
        }
    }
    Ok(())
}
