//! Keeping names from whoever reads the disk of a laptop that has a passphrase. They are in its catalog and its pins.

use std::path::Path;

use blindmesh_store::{FsDisk, files};
use blindmesh_unseal::OpeningKey;

use crate::content::database::{PageKey, Pages};
use crate::pins::{Locker, PREFIXES_FILE};
use crate::{Result, catalog};

/// No CBOR begins with this.
const ENCRYPTED: u8 = 0xff;

/// How a laptop stores names. It reads what was stored either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Names {
    /// Its key is in the clear too, so encrypting would only slow it.
    InTheClear,
    /// Under its own key.
    Encrypted,
}

#[derive(Clone)]
pub(crate) struct Secrecy {
    pub key: PageKey,
    names: Names,
}

impl Secrecy {
    pub fn new(key: &OpeningKey, names: Names) -> Self {
        Self { key: PageKey::of(key), names }
    }

    pub fn pages(&self) -> Pages {
        Pages((self.names == Names::Encrypted).then(|| self.key.clone()))
    }

    /// The bytes to store for a small file of CBOR.
    pub fn store(&self, cbor: Vec<u8>) -> Vec<u8> {
        match self.names {
            Names::InTheClear => cbor,
            Names::Encrypted => [&[ENCRYPTED][..], &self.key.encrypt(&cbor)].concat(),
        }
    }

    pub fn load(&self, stored: Vec<u8>) -> Vec<u8> {
        stored.strip_prefix(&[ENCRYPTED]).and_then(|it| self.key.decrypt(it)).unwrap_or(stored)
    }
}

/// Leaves no name in the clear in a reader's folder, which nothing may have open. The catalog is made again when it is needed.
pub fn encrypt_names(folder: &Path, key: &OpeningKey) -> Result<()> {
    let (secrecy, disk) = (Secrecy::new(key, Names::Encrypted), FsDisk::new(folder.to_owned()));
    catalog::erase_unless_stored_as(&catalog::folder_in(folder), &secrecy.pages())?;
    // A list that is damaged is reported where it is needed.
    if let Ok(Some(prefixes)) = files::load(&disk, PREFIXES_FILE)
        && !prefixes.starts_with(&[ENCRYPTED])
    {
        files::save(&disk, PREFIXES_FILE, &secrecy.store(prefixes.to_vec()))?;
    }
    Locker::new(&folder.join("pins"), secrecy).convert()
}
