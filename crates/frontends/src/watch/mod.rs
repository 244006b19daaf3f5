//! The watched folder: whatever a logger writes there is saved, and each byte only once.
//!
//! Every file is taken to be one that may grow. Each scan saves what is new in it as a *part*, and a
//! reader stitches the parts together. Each part's marks tie it to the bytes before it, so after a crash
//! a scan can at worst save some bytes again, which a reader reads once.
//!
//! The folder is polled, since loggers write to cards and shares that send no notifications.

mod cursors;
mod files;
mod fingerprint;
mod found;
#[doc(hidden)]
pub mod fuzz;
mod losses;
mod matching;
mod piece;
#[cfg(test)]
mod tests;
mod tracker;
mod trouble;
mod upgrade;

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::{Node, Saving, blocking};
use blindmesh_seal::OsEntropy;

use self::piece::Piece;
use self::tracker::Tracker;
use self::trouble::Trouble;

/// What to watch, and how.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folder, with all folders under it. A file's path in it is its name.
    pub folder: PathBuf,
    /// The pause between scans.
    pub interval: Duration,
    /// A file that has not changed for this long is finished, so even an unended last line is saved.
    pub finished_after: Duration,
    /// Whether to delete files once they are finished and saved.
    pub delete: bool,
}

/// Why the folder cannot be watched, or one file could not be saved. None of these names a watched file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("cannot watch {0}: {1}")]
    Folder(PathBuf, io::Error),
    #[error("cannot watch {0}, which overlaps this node's own keys or data: choose a folder of its own")]
    Overlaps(PathBuf),
    #[error("cannot keep the watched folder's cursors: {0}")]
    Cursors(io::Error),
    #[error("cannot read it: {0}")]
    File(#[from] io::Error),
    #[error(transparent)]
    Node(#[from] blindmesh_node::Error),
}

/// Checks the options, and watches until the node shuts down.
pub fn start(node: &Node, mut options: Options) -> Result<(), Error> {
    // An archive is told now that it cannot save, and not at every scan.
    drop(node.upload()?);
    options.folder = check_folder(node, &options.folder)?;
    let tracker = Tracker::open(&state_dir(node), options, node.outbox_marks(), Box::new(OsEntropy));
    let tracker = tracker.map_err(Error::Cursors)?;
    node.spawn(watch(node.clone(), tracker));
    Ok(())
}

/// For a node that does not watch now, and may have before. It must be called before anything is saved.
pub fn check_cursors(node: &Node) {
    if state_dir(node).exists() {
        // Cursors that cannot be written must not stop a command. The next watcher raises the alert.
        let _ = Tracker::take_up_cursors(&state_dir(node), node.outbox_marks());
    }
}

fn state_dir(node: &Node) -> PathBuf {
    node.folder().data_dir().join("watch")
}

fn check_folder(node: &Node, folder: &Path) -> Result<PathBuf, Error> {
    let unusable = |error| Error::Folder(folder.to_owned(), error);
    let folder = folder.canonicalize().map_err(unusable)?;
    folder.read_dir().map_err(unusable)?;
    for own in [node.folder().identity_dir(), node.folder().data_dir()] {
        let own = own.canonicalize().unwrap_or(own);
        if own.starts_with(&folder) || folder.starts_with(&own) {
            return Err(Error::Overlaps(folder));
        }
    }
    Ok(folder)
}

async fn watch(node: Node, mut tracker: Tracker) {
    loop {
        let outbox = node.outbox_marks();
        let pieces;
        (tracker, pieces) = lend(tracker, move |tracker| tracker.scan(Instant::now(), outbox)).await;
        let saved = save_all(&node, pieces, tracker.trouble()).await;
        (tracker, ()) = lend(tracker, move |tracker| tracker.settle(&saved)).await;
        std::mem::take(tracker.trouble()).report(node.alerts());
        tokio::time::sleep(tracker.pause()).await;
    }
}

/// Queues every piece before it waits for any, so that they share fsyncs. Returns those that were saved,
/// each with its position.
async fn save_all(node: &Node, pieces: Vec<Piece>, trouble: &mut Trouble) -> Vec<(Piece, u64)> {
    let (mut queued, mut saved) = (Vec::new(), Vec::new());
    for piece in pieces {
        match queue(node, &piece).await {
            Ok(saving) => queued.extend(saving.map(|saving| (piece, saving))),
            Err(error) => trouble.note(&piece.name, error),
        }
    }
    for (piece, saving) in queued {
        match saving.await {
            Ok(object) => saved.push((piece, object.position)),
            Err(error) => trouble.note(&piece.name, error),
        }
    }
    saved
}

/// `None` if the file was rotated or rewritten since the scan, which the next scan will sort out.
async fn queue(node: &Node, piece: &Piece) -> Result<Option<Saving>, Error> {
    let (mut upload, mut reader) = (node.upload()?, piece.reader());
    while !reader.is_done() {
        let bytes;
        (reader, bytes) = lend(reader, |reader| reader.next()).await;
        let Some(bytes) = bytes? else { return Ok(None) };
        upload.write(&bytes).await?;
    }
    Ok(Some(upload.finish(piece.meta(&node.mark_key())).await?))
}

/// Lends `state` to a thread that may wait for a disk.
async fn lend<S: Send + 'static, R: Send + 'static>(
    mut state: S,
    work: impl FnOnce(&mut S) -> R + Send + 'static,
) -> (S, R) {
    blocking(move || {
        let result = work(&mut state);
        (state, result)
    })
    .await
}
