//! Names that `put` or S3 took from watched files.
//!
//! A file that was away and comes back is then the later write. But if no scan saw it go, it looks as if it had only been given
//! other permissions, which must not make it the latest. So each of those leaves a note, named by the hash that the cursor has.
//!
//! A file that is there may have a last line which the watcher holds back, and which would take the name again when it was
//! saved. So a copy of that file is saved first. The note then has its digest, and the watcher leaves it until it is written.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use blindmesh_node::{Meta, Node, blocking};
use blindmesh_platform::files::{open_private, sync_dir};

use super::cursors::resting::{Key, key_of};
use super::cursors::{self, Cursor, Cursors, NameHash, Origin, hash_name};
use super::files::{self, Stamp};
use super::fingerprint::{Fingerprint, Walk};
use super::{last_folder, state_dir};

const NOTES: &str = "taken";

/// The names that a node's watcher has cursors for.
#[derive(Default)]
pub struct WatchedNames {
    folder: PathBuf,
    state: PathBuf,
    names: HashSet<Key>,
}

impl WatchedNames {
    /// There are none if it has never watched.
    pub async fn of(node: &Node) -> Self {
        let node = node.clone();
        blocking(move || {
            let (Some(folder), state) = (last_folder(&node), state_dir(&node)) else {
                return Self::default();
            };
            let names = cursors::all_in(&state).filter_map(|it| it.name.map(key_of)).collect();
            Self { folder, state, names }
        })
        .await
    }

    /// Call it just before other bytes are saved under a name.
    pub async fn note_taken(&self, node: &Node, name: &str) -> blindmesh_node::Result<()> {
        let hash = hash_name(name);
        if !self.names.contains(&key_of(hash)) {
            return Ok(());
        }
        let (path, state) = (files::path_of(&self.folder, name), self.state.clone());
        let has_lines = files::has_lines(name);
        let (is_there, unended) = blocking(move || {
            let is_there = Stamp::at(&path).is_ok();
            (is_there, if is_there && has_lines { Unended::at(&path, &state, hash) } else { None })
        })
        .await;
        let copied = match unended {
            Some(unended) => unended.copy(node, name).await?,
            None => None,
        };
        if is_there && copied.is_none() {
            return Ok(());
        }
        let state = self.state.clone();
        blocking(move || {
            let notes = state.join(NOTES);
            fs::create_dir_all(&notes)?;
            open_private(&notes.join(note_of(hash, copied)))?;
            Ok(sync_dir(&notes).and_then(|()| sync_dir(&state))?)
        })
        .await
    }
}

/// A file of which the watcher has saved all but a last line with no ending.
struct Unended {
    file: File,
    stamp: Stamp,
    whole: Fingerprint,
}

impl Unended {
    /// `None` too if it has been copied already, or cannot be read, which is the watcher's to report.
    fn at(path: &Path, state: &Path, name: NameHash) -> Option<Self> {
        let file = files::open(path).ok()?;
        let stamp = Stamp::of(&file).ok()?;
        if files::end_of_lines(&file, stamp.len.checked_sub(1)?, stamp.len).ok()?.is_some() {
            return None;
        }
        let cursor = cursors::all_in(state).find(|it| it.name == Some(name))?;
        let is_held_back = cursor.saved.len < stamp.len
            && (cursor.is_announced || cursor.saved.len == 0)
            && cursor.stamp.len == stamp.len
            && !stamp.was_written_since(cursor.stamp);
        if !is_held_back || files::end_of_lines(&file, cursor.saved.len, stamp.len).ok()?.is_some() {
            return None;
        }
        let whole = cursor.saved.extend(&file, stamp.len).ok()??;
        let copied = Some(digest_of(whole, stamp));
        let is_copied = cursor.copied == copied || state.join(NOTES).join(note_of(name, copied)).exists();
        (!is_copied).then_some(Self { file, stamp, whole })
    }

    /// Saves it as a version of its own. Gives its digest once that is durable, unless it has changed.
    async fn copy(self, node: &Node, name: &str) -> blindmesh_node::Result<Option<u64>> {
        let Self { mut file, stamp, whole } = self;
        let (mut upload, mut walk) = (node.upload()?, Walk::new(Fingerprint::EMPTY, whole.len));
        while !walk.is_done() {
            let block;
            (block, walk, file) = blocking(move || (walk.next(&file), walk, file)).await;
            let Ok(Some(bytes)) = block else { return Ok(None) };
            upload.write(&bytes).await?;
        }
        if walk.reached != whole {
            return Ok(None);
        }
        let object = upload.seal(Meta { written_ns: stamp.written_ns(), ..Meta::named(name) }).await?;
        node.saver()?.queue(object).await?.await?;
        let is_unchanged = blocking(move || Stamp::of(&file).is_ok_and(|it| it == stamp)).await;
        Ok(is_unchanged.then(|| digest_of(whole, stamp)))
    }
}

impl Cursor {
    /// Whether its file has not been written since a copy of it was saved, and none of its own parts is lost.
    pub fn is_as_copied(&self, file: &File, stamp: Stamp) -> io::Result<bool> {
        let Some(copied) = self.copied.filter(|_| self.origin != Origin::Lost) else { return Ok(false) };
        // One that has been added to is not read for this.
        if files::end_of_lines(file, self.saved.len, stamp.len)?.is_some() {
            return Ok(false);
        }
        Ok(self.saved.extend(file, stamp.len)?.is_some_and(|whole| digest_of(whole, stamp) == copied))
    }
}

/// Has each file that was away claim its name again, once a scan finds it there, and each that was copied leave it.
pub(super) fn heed(state: &Path, cursors: &mut Cursors) -> io::Result<()> {
    let mut notes = fs::read_dir(state.join(NOTES))?.collect::<io::Result<Vec<_>>>()?;
    // That of a copy comes first, so that it cannot undo that of the file's going away.
    notes.sort_by_key(|note| Reverse(note.file_name()));
    for note in notes {
        let text = note.file_name().to_string_lossy().into_owned();
        let (hash, digest) = text.split_once('.').unwrap_or((&text, ""));
        let name = blake3::Hash::from_hex(hash).ok().map(|hash| NameHash::from(*hash.as_bytes()));
        let copied = digest.parse().ok();
        name.and_then(|name| cursors.wake(key_of(name)));
        cursors.update_where(
            |cursor| name.is_some() && cursor.name == name,
            |cursor| {
                cursor.is_announced &= copied.is_some();
                // The copy has let any held rows go. Forgetting them leaves room in the slot for its digest.
                (cursor.copied, cursor.held) = (copied, cursor.held.filter(|_| copied.is_none()));
            },
        );
        cursors.sync_soon();
        cursors.commit()?;
        fs::remove_file(note.path())?;
    }
    Ok(())
}

/// Differs if the file is written, even with the same bytes.
fn digest_of(whole: Fingerprint, stamp: Stamp) -> u64 {
    whole.digest(&[0; 32]) ^ stamp.written_ns().unwrap_or_default()
}

fn note_of(name: NameHash, copied: Option<u64>) -> String {
    let hash = blake3::Hash::from_bytes(*name);
    copied.map_or_else(|| hash.to_string(), |digest| format!("{hash}.{digest}"))
}
