//! Keeping machines' keys out of the mesh, from which nothing can be erased.

use memchr::memmem;
use zeroize::Zeroizing;

use crate::{Error, Folder, IdentityFile, Result};

const KEY_BYTES: usize = 32;

/// Whether a name is that of any machine's key, of what unlocks it, or of a spare of either.
pub fn is_key_file(name: &str) -> bool {
    let mut steps = name.rsplit('/');
    let file = steps.next().unwrap_or_default().trim_end_matches(".new").trim_end_matches(".spare");
    let secret = [IdentityFile::MachineKey, IdentityFile::OpeningKey, IdentityFile::Passphrase];
    steps.next() == Some("identity") && secret.iter().any(|it| it.name() == file)
}

/// This machine's own keys, which no object may have in it under any name.
pub(super) struct Secrets(Vec<Zeroizing<Vec<u8>>>);

/// The last bytes that were looked at, since a key may lie across two writes.
#[derive(Default)]
pub(super) struct Seam(Zeroizing<[u8; KEY_BYTES]>);

impl Secrets {
    /// A key that this machine lacks, or cannot read, is in nothing that it saves.
    pub fn of(folder: &Folder) -> Self {
        let read = |file| folder.read_identity(file).ok().flatten().filter(|key| key.len() == KEY_BYTES);
        Self([IdentityFile::MachineKey, IdentityFile::OpeningKey].into_iter().filter_map(read).collect())
    }

    /// Looks at the next bytes of an object.
    pub fn refuse_in(&self, plaintext: &[u8], Seam(seam): &mut Seam) -> Result<()> {
        let count = plaintext.len().min(KEY_BYTES);
        let mut across = Zeroizing::new([0; 2 * KEY_BYTES]);
        across[..KEY_BYTES].copy_from_slice(&seam[..]);
        across[KEY_BYTES..][..count].copy_from_slice(&plaintext[..count]);
        seam.rotate_left(count);
        seam[KEY_BYTES - count..].copy_from_slice(&plaintext[plaintext.len() - count..]);
        let has_key = |bytes: &[u8]| self.0.iter().any(|key| memmem::find(bytes, key).is_some());
        if has_key(&across[..KEY_BYTES + count]) || has_key(plaintext) { Err(Error::HasKey) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_found_however_the_writes_divide_it() {
        let key = Vec::from_iter(1..=32);
        let secrets = Secrets(vec![key.clone().into()]);
        let passes = |text: Vec<u8>, size| {
            let mut seam = Seam::default();
            text.chunks(size).all(|write| secrets.refuse_in(write, &mut seam).is_ok())
        };
        for size in 1..150 {
            assert!(!passes([&[0; 50], &key[..], &[0; 50]].concat(), size), "{size}");
            assert!(passes([&[0; 50], &key[1..], &key[..31], &[0; 50]].concat(), size), "{size}");
        }
    }
}
