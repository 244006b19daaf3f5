//! The watched folder: whatever a logger writes there is saved, and each byte only once.
//!
//! Every file is taken to be one that may grow. Each scan saves what is new in it as a *part*, and a
//! reader stitches the parts together. A scan promises its parts on disk before it saves them, so
//! after a crash it can at worst save the very same part again, which a reader reads once.
//!
//! The folder is polled, since loggers write to cards and shares that send no notifications.

mod cursors;
mod files;
mod fingerprint;
#[doc(hidden)]
pub mod fuzz;
mod gaps;
mod piece;
#[cfg(test)]
mod tests;
mod tracker;

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::{Node, Saving, blocking};

use self::piece::{Piece, Sent};
use self::tracker::Tracker;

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
    /// Whether to save new files of lines as gzip, under their name and `.gz`.
    pub compress: bool,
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
    #[error("cannot read a watched file: {0}")]
    File(#[from] io::Error),
    #[error(transparent)]
    Node(#[from] blindmesh_node::Error),
}

/// Checks the options, and watches until the node shuts down.
pub fn start(node: &Node, mut options: Options) -> Result<(), Error> {
    // An archive is told now that it cannot save, and not at every scan.
    drop(node.upload()?);
    options.folder = check_folder(node, &options.folder)?;
    let tracker = Tracker::open(&node.folder().data_dir().join("watch"), options).map_err(Error::Cursors)?;
    node.spawn(watch(node.clone(), tracker));
    Ok(())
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
    let mut last_trouble = None;
    loop {
        let outbox = node.outbox_marks();
        let pieces;
        (tracker, pieces) = lend(tracker, move |tracker| tracker.scan(Instant::now(), outbox)).await;
        let (sent, unsaved) = save_all(&node, pieces).await;
        let outbox_end = node.outbox_marks().end;
        (tracker, ()) = lend(tracker, move |tracker| tracker.settle(&sent, outbox_end)).await;

        // A fault that lasts is logged once, and not at every scan.
        let trouble = tracker.take_trouble().or(unsaved).map(|error| error.to_string());
        if let Some(error) = trouble.as_ref().filter(|_| trouble != last_trouble) {
            tracing::warn!(error, "the watched folder is not wholly saved; trying again at each scan");
        }
        last_trouble = trouble;
        tokio::time::sleep(tracker.pause()).await;
    }
}

/// Queues every piece before it waits for any, so that they share fsyncs. Returns those that were
/// saved, and what went wrong with one that was not.
async fn save_all(node: &Node, pieces: Vec<Piece>) -> (Vec<Sent>, Option<Error>) {
    let (mut queued, mut saved, mut trouble) = (Vec::new(), Vec::new(), None);
    for piece in pieces {
        match queue(node, piece).await {
            Ok(saving) => queued.extend(saving),
            Err(error) => trouble = Some(error),
        }
    }
    for (saving, sent) in queued {
        match saving.await {
            Ok(_) => saved.push(sent),
            Err(error) => trouble = Some(error.into()),
        }
    }
    (saved, trouble)
}

/// `None` if the file was rotated or rewritten since the scan, which the next scan will sort out.
async fn queue(node: &Node, piece: Piece) -> Result<Option<(Saving, Sent)>, Error> {
    let mut upload = node.upload()?;
    let mut reader = piece.into_reader();
    while !reader.is_done() {
        let bytes;
        (reader, bytes) = lend(reader, |reader| reader.next()).await;
        let Some(bytes) = bytes? else { return Ok(None) };
        upload.write(&bytes).await?;
    }
    let (meta, sent) = reader.finish();
    Ok(Some((upload.finish(meta).await?, sent)))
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
