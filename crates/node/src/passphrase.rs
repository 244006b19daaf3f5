//! Protecting a machine's keys with a passphrase.
//!
//! The keys are encrypted under a random *file key*, and `identity/passphrase` holds that under Argon2id of
//! the passphrase. So a new passphrase replaces one file, and no crash can leave the keys under two.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use argon2::{Algorithm, Argon2, Params, Version};
use blindmesh_platform::stand_in::is_there;
use blindmesh_seal::{Entropy, OsEntropy};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::{Error, Folder, IdentityFile, Result};

/// Stands for the costs below, which are the second choice of RFC 9106.
const VERSION: u8 = 1;
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;

const SALT_BYTES: usize = 16;
const KEY_BYTES: usize = 32;

const SECRET_FILES: [IdentityFile; 2] = [IdentityFile::MachineKey, IdentityFile::OpeningKey];

/// Encrypts files of `identity/`. In the clear, it is only ever in memory.
pub(crate) struct FileKey(pub(crate) Zeroizing<[u8; KEY_BYTES]>);

impl Folder {
    /// Whether its keys cannot be read before [`unlock`](Self::unlock).
    pub fn is_locked(&self) -> bool {
        self.file_key.is_none() && is_there(&self.identity_path(IdentityFile::Passphrase))
    }

    /// The same folder, able to read its keys.
    pub fn unlock(&self, passphrase: &str) -> Result<Self> {
        let Some(file) = self.read_identity(IdentityFile::Passphrase)? else { return Ok(self.clone()) };
        let damaged = || self.damaged(IdentityFile::Passphrase);
        let (salt, sealed) = split_salt(&file).ok_or_else(damaged)?;
        let open = |form: &Zeroizing<String>| {
            FileKey::derive(form, salt).ok()?.open(IdentityFile::Passphrase, sealed)
        };
        let key = forms_of(passphrase).iter().find_map(open);
        let key = key.ok_or(Error::WrongPassphrase)?[..].try_into().map_err(|_| damaged())?;
        Ok(self.with_file_key(Some(Arc::new(FileKey(Zeroizing::new(key))))))
    }

    /// Sets, changes or removes the passphrase of a folder that is not locked, and that no node has open.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<()> {
        self.machine_key()?;
        let _lock = self.lock(Duration::ZERO)?;
        self.check_keys_against_spares()?;
        // All of them, before any has changed.
        SECRET_FILES
            .iter()
            .chain([&IdentityFile::Passphrase])
            .try_for_each(|&it| self.mend_from_spare(it))?;
        let keys = SECRET_FILES.map(|file| Ok((file, self.read_identity(file)?)));
        let keys: Vec<_> = keys.into_iter().collect::<Result<_>>()?;
        let rewrite = |folder: Self| {
            keys.iter()
                .try_for_each(|(file, key)| key.iter().try_for_each(|key| folder.write_identity(*file, key)))
        };

        // The file key is on the disk before anything is encrypted under it, and until nothing is.
        let Some(passphrase) = passphrase else {
            rewrite(self.with_file_key(None))?;
            self.remove_spare(IdentityFile::Passphrase)?;
            let path = self.identity_path(IdentityFile::Passphrase);
            return if path.exists() { fs::remove_file(&path).map_err(Error::at(&path)) } else { Ok(()) };
        };
        let file_key = self.file_key.clone().unwrap_or_else(|| Arc::new(FileKey(Zeroizing::new(random()))));
        let salt = random();
        let sealed =
            FileKey::derive(&forms_of(passphrase)[0], &salt)?.seal(IdentityFile::Passphrase, &file_key.0[..]);
        self.write_identity(IdentityFile::Passphrase, &[&[VERSION], &salt[..], &sealed].concat())?;
        let protected = self.with_file_key(Some(file_key));
        rewrite(protected.clone())?;
        if self.role()?.reads() {
            blindmesh_reader::encrypt_names(&self.data_dir(), &protected.opening_key()?)?;
        }
        Ok(())
    }

    /// What a file's stored bytes stand for. A key in the clear is told by its length.
    pub(crate) fn reveal(
        &self,
        file: IdentityFile,
        stored: Zeroizing<Vec<u8>>,
    ) -> Result<Zeroizing<Vec<u8>>> {
        if !SECRET_FILES.contains(&file) || stored.len() == KEY_BYTES {
            return Ok(stored);
        }
        if self.is_locked() {
            return Err(Error::Locked);
        }
        self.file_key.as_ref().and_then(|key| key.open(file, &stored)).ok_or_else(|| self.damaged(file))
    }

    /// The bytes to store for a file, if they are not its own.
    pub(crate) fn conceal(&self, file: IdentityFile, bytes: &[u8]) -> Option<Vec<u8>> {
        self.file_key.as_ref().filter(|_| SECRET_FILES.contains(&file)).map(|key| key.seal(file, bytes))
    }
}

impl FileKey {
    fn derive(passphrase: &str, salt: &[u8; SALT_BYTES]) -> Result<Self> {
        let mut key = Zeroizing::new([0; KEY_BYTES]);
        Params::new(MEMORY_KIB, PASSES, LANES, None)
            .map(|params| Argon2::new(Algorithm::Argon2id, Version::V0x13, params))
            .and_then(|argon2| argon2.hash_password_into(passphrase.as_bytes(), salt, &mut key[..]))
            .map_err(|_| Error::WrongPassphrase)?;
        Ok(Self(key))
    }

    /// A nonce, and then the ciphertext, which is bound to the file's name.
    fn seal(&self, file: IdentityFile, secret: &[u8]) -> Vec<u8> {
        let (nonce, mut bytes) = (random::<NONCE_LEN>(), Zeroizing::new(secret.to_vec()));
        let tag = self
            .cipher()
            .seal_in_place_separate_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(file.name()),
                &mut bytes,
            )
            .expect("a key is far shorter than the cipher's limit");
        [&nonce, &bytes[..], tag.as_ref()].concat()
    }

    pub(crate) fn open(&self, file: IdentityFile, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (nonce, ciphertext) = sealed.split_first_chunk()?;
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), Zeroizing::new(ciphertext.to_vec()));
        let len = self.cipher().open_in_place(nonce, Aad::from(file.name()), &mut bytes).ok()?.len();
        bytes.truncate(len);
        Some(bytes)
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &self.0[..]).expect("the key has the cipher's length"),
        )
    }
}

impl fmt::Debug for FileKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FileKey")
    }
}

/// A passphrase is stored with its accents composed, however they were typed. Earlier releases stored it as it came, even
/// with a file's byte order mark.
fn forms_of(passphrase: &str) -> Vec<Zeroizing<String>> {
    let mut forms = Vec::new();
    for mark in ["", "\u{feff}"] {
        let mut add = |chars: &mut dyn Iterator<Item = char>| {
            // It never grows, which would leave a copy behind.
            let mut form = Zeroizing::new(String::with_capacity(4 * passphrase.len() + mark.len()));
            form.extend(mark.chars().chain(chars));
            forms.extend((!forms.contains(&form)).then_some(form));
        };
        add(&mut passphrase.nfc());
        add(&mut passphrase.chars());
        add(&mut passphrase.nfd());
    }
    forms
}

/// The salt of a passphrase file, and its sealed key.
pub(crate) fn split_salt(file: &[u8]) -> Option<(&[u8; SALT_BYTES], &[u8])> {
    file.strip_prefix(&[VERSION])?.split_first_chunk()
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    OsEntropy.fill(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin;

    fn analyst() -> (tempfile::TempDir, Folder, [Vec<u8>; 2]) {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        admin::init(&folder, "ada").unwrap();
        let keys = keys_of(&folder);
        (dir, folder, keys)
    }

    fn keys_of(folder: &Folder) -> [Vec<u8>; 2] {
        SECRET_FILES.map(|file| folder.read_identity(file).unwrap().unwrap().to_vec())
    }

    #[test]
    fn no_key_is_left_in_the_clear() {
        let (_dir, folder, keys) = analyst();
        folder.keep_spares(&Default::default(), || true);
        folder.set_passphrase(Some("heron")).unwrap();
        for entry in fs::read_dir(folder.identity_dir()).unwrap() {
            let bytes = fs::read(entry.unwrap().path()).unwrap();
            assert!(!bytes.windows(KEY_BYTES).any(|window| keys.iter().any(|key| key == window)));
        }
        assert!(matches!(folder.machine_key(), Err(Error::Locked)));
        assert!(matches!(folder.set_passphrase(None), Err(Error::Locked)));
    }

    #[test]
    fn only_the_latest_passphrase_opens_the_keys_until_it_is_removed() {
        let (_dir, folder, keys) = analyst();
        folder.set_passphrase(Some("heron")).unwrap();
        folder.unlock("heron").unwrap().set_passphrase(Some("otter")).unwrap();
        assert!(matches!(folder.unlock("heron"), Err(Error::WrongPassphrase)));

        let unlocked = folder.unlock("otter").unwrap();
        assert_eq!(keys_of(&unlocked), keys);
        unlocked.set_passphrase(None).unwrap();
        assert!(!folder.is_locked());
        assert_eq!(keys_of(&folder), keys);
    }

    #[test]
    fn accents_open_the_keys_in_either_form_even_if_an_earlier_release_stored_them_apart() {
        let (composed, apart) = ("\u{e9}t\u{e9}", "e\u{301}te\u{301}");
        let (_dir, folder, keys) = analyst();
        folder.set_passphrase(Some(apart)).unwrap();
        let unlocked = folder.unlock(composed).unwrap();
        assert_eq!(keys_of(&folder.unlock(apart).unwrap()), keys);

        let (salt, file_key) = (random(), &unlocked.file_key.as_ref().unwrap().0);
        let sealed = FileKey::derive(apart, &salt).unwrap().seal(IdentityFile::Passphrase, &file_key[..]);
        folder.write_identity(IdentityFile::Passphrase, &[&[VERSION], &salt[..], &sealed].concat()).unwrap();
        assert_eq!(keys_of(&folder.unlock(composed).unwrap()), keys);
    }

    #[test]
    fn a_crash_between_the_two_keys_loses_neither() {
        let (_dir, folder, keys) = analyst();
        folder.set_passphrase(Some("heron")).unwrap();
        fs::write(folder.identity_path(IdentityFile::OpeningKey), &keys[1]).unwrap();
        assert_eq!(keys_of(&folder.unlock("heron").unwrap()), keys);
    }
}
