//! Taking over the cursors of the first release, so that half-saved files go on from where they were.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, io};

use blindmesh_seal::Displaces;
use minicbor::Decode;

use super::cursors::{Cursor, Cursors, Losses, NameHash, Origin};
use super::files::Stamp;
use super::fingerprint::Fingerprint;

/// The fields that still matter.
#[derive(Decode)]
pub struct OldCursor {
    /// Every name that it had had, the present one last.
    #[n(0)]
    names: Vec<NameHash>,
    #[n(1)]
    is_announced: bool,
    #[n(2)]
    is_compressed: bool,
    #[n(3)]
    stamp: Stamp,
    #[n(4)]
    saved: Fingerprint,
    #[cbor(n(8), default)]
    outbox_end: u64,
    #[cbor(n(9), default)]
    may_have_gap: bool,
}

/// Moves any old cursors in `dir` into `cursors`. After a crash it does the same again.
pub fn take_over(dir: &Path, cursors: &mut Cursors) -> io::Result<()> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let is_shard = |path: &&PathBuf| {
        path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"cursors-"))
    };
    let (shards, checked): (Vec<_>, _) = (paths.iter().filter(is_shard).collect(), dir.join("checked"));
    if shards.is_empty() {
        return Ok(());
    }
    let old: BTreeMap<_, _> =
        shards.iter().flat_map(|path| shard(&fs::read(path).unwrap_or_default())).collect();
    let (released, losses) = decode(&fs::read(&checked).unwrap_or_default()).unwrap_or((0, 0));
    // Readers show the highest number that was ever saved under a name.
    let named = old.iter().flat_map(|(&number, cursor)| cursor.names.iter().map(move |name| (*name, number)));
    let highest: HashMap<_, _> = named.collect();
    for (&number, cursor) in old.iter().filter(|(_, it)| !it.may_have_gap && it.saved.is_possible()) {
        let name = cursor.names.last().copied().filter(|name| highest[name] == number);
        cursors.insert(number, cursor.upgraded(number, name, released));
    }
    cursors.set_losses(Losses { lost: losses, unread: 0 })?;
    shards.into_iter().try_for_each(fs::remove_file)?;
    fs::remove_file(checked).or_else(super::files::unless_gone)?;
    blindmesh_platform::files::sync_dir(dir)
}

impl OldCursor {
    fn upgraded(&self, number: u64, name: Option<NameHash>, released: u64) -> Cursor {
        let &Self { is_announced, stamp, saved, .. } = self;
        let origin = if self.is_compressed { Origin::Gzipped } else { Origin::Unmarked(saved.len) };
        let unsent_until = Some(self.outbox_end).filter(|&end| end > released);
        // Any mark will do that no other file has.
        Cursor {
            name,
            is_announced,
            saved,
            unsent_until,
            origin,
            mark: number,
            is_arriving: false,
            ..Cursor::new(NameHash::from([0; 32]), stamp, Displaces::Log)
        }
    }
}

/// The cursors of one file, by number. None, if it is damaged.
pub fn shard(bytes: &[u8]) -> BTreeMap<u64, OldCursor> {
    decode::<(u64, _)>(bytes).unwrap_or_default().1
}

fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Option<T> {
    let (cbor, checksum) = bytes.split_last_chunk::<32>()?;
    minicbor::decode(cbor).ok().filter(|_| blake3::hash(cbor) == *checksum)
}
