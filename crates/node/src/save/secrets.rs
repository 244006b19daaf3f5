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

/// This machine's own keys, which no object or order may have in it under any name.
pub(crate) struct Secrets(Vec<Zeroizing<Vec<u8>>>);

/// A key may lie across two writes. For each key, bit `n` says that the bytes so far end with its first `n + 1`.
/// The bytes themselves must not stay in a gateway's memory.
#[derive(Default)]
pub(crate) struct Seam([u32; 2]);

impl Secrets {
    /// A key that this machine lacks, or cannot read, is in nothing that it saves.
    pub fn of(folder: &Folder) -> Self {
        let read = |file| folder.read_identity(file).ok().flatten().filter(|key| key.len() == KEY_BYTES);
        Self([IdentityFile::MachineKey, IdentityFile::OpeningKey].into_iter().filter_map(read).collect())
    }

    /// Looks at the next bytes of an object.
    pub fn refuse_in(&self, plaintext: &[u8], Seam(seam): &mut Seam) -> Result<()> {
        let (start, rest) = plaintext.split_at(plaintext.len().min(KEY_BYTES));
        let (middle, end) = rest.split_at(rest.len().saturating_sub(KEY_BYTES));
        for (key, matched) in self.0.iter().zip(seam) {
            let ends_at_start = start.iter().any(|&byte| ends_key(key, matched, byte));
            if ends_at_start || memmem::find(plaintext, key).is_some() {
                return Err(Error::HasKey);
            }
            if !middle.is_empty() {
                *matched = 0;
            }
            end.iter().for_each(|&byte| _ = ends_key(key, matched, byte));
        }
        Ok(())
    }
}

fn ends_key(key: &[u8], matched: &mut u32, byte: u8) -> bool {
    let places = key.iter().rev().fold(0, |places, &it| places << 1 | u32::from(it == byte));
    *matched = (*matched << 1 | 1) & places;
    *matched >> (KEY_BYTES - 1) == 1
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
