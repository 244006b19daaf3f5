//! The folder into which a gateway's orders deliver files, and the command that its own settings may have run for each.

use std::path::{self, Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use std::{fs, io};

use blindmesh_platform::files::sync_dir;
use blindmesh_platform::names::file_name;
use blindmesh_platform::script::Script;
use blindmesh_sync::orders::{Outcome, Reason};
use tokio::time::timeout;

use super::StationOptions;
use super::attachment::Failure;
use crate::{Folder, Room};

const MAX_NAME_BYTES: usize = 200;
/// What the inbox and the files on their way may take: this part of the room that the card would have without them.
const PART_OF_THE_CARD: u64 = 4;
/// A file takes at least this much of that, so that tiny ones cannot use up the inodes.
const LEAST_FILE_BYTES: u64 = 64 << 10;
/// No sent file can have this name.
const DRAFT: &str = ".arriving";
const COMMAND_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) struct Inbox {
    path: PathBuf,
    command: Option<String>,
    /// It may neither lie in these nor have them in it.
    shunned: Vec<PathBuf>,
    /// Where files wait until they are whole.
    room: Room,
}

/// Whether a file may be sent under this name: one that is neither a path, nor hidden, nor like a flag.
pub fn check_file_name(name: &str) -> Result<(), String> {
    let has_bad_character = name.contains(|it: char| it.is_control() || matches!(it, '/' | '\\'));
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.starts_with(['.', '-']) || has_bad_character {
        return Err(format!(
            "a sent file's name has 1 to {MAX_NAME_BYTES} bytes, no slash or control character, and no dot or dash at its start"
        ));
    }
    Ok(())
}

impl Inbox {
    pub fn new(folder: &Folder, options: &StationOptions, room: Room) -> Self {
        let own = [folder.identity_dir(), folder.data_dir()];
        Self {
            path: folder.path().join(options.inbox.as_deref().unwrap_or(Path::new("inbox"))),
            command: options.on_receive.clone(),
            shunned: options.watched.iter().cloned().chain(own).collect(),
            room,
        }
    }

    /// Whether it can take files of these sizes. It blocks.
    pub fn check(&self, sizes: &[u64]) -> Result<(), Reason> {
        let path = self.place()?;
        let weigh = |size: u64| size.max(LEAST_FILE_BYTES);
        let entries = fs::read_dir(&path).into_iter().flatten().flatten();
        let there: u64 = entries.map(|entry| weigh(entry.metadata().map_or(0, |it| it.len()))).sum();
        let coming = sizes.iter().map(|&size| weigh(size)).fold(0, u64::saturating_add);
        // The spool is in the data folder, which may be on another disk.
        let free = self.room.free_bytes().min(self.room.at(&path).free_bytes());
        let has_room = there.saturating_add(coming) <= free.saturating_add(there) / PART_OF_THE_CARD;
        if has_room { Ok(()) } else { Err(Reason::NoRoom) }
    }

    /// Has spare copies make way for files of this size in all. Each arrives, and is then opened beside that.
    pub async fn make_way(&self, bytes: u64) {
        if bytes > 0 {
            // If there is none, the order waits for the file, or says that it could not be written.
            self.room.until_way_is_made(bytes.saturating_mul(2)).await.ok();
        }
    }

    /// Where it really is, unless that is out of bounds. It blocks.
    pub fn place(&self) -> Result<PathBuf, Reason> {
        let path = resolved(&self.path);
        let overlaps = |other: PathBuf| path.starts_with(&other) || other.starts_with(&path);
        if self.shunned.iter().map(|it| resolved(it)).any(overlaps) {
            Err(Reason::InboxOverlaps)
        } else {
            Ok(path)
        }
    }

    pub fn has_command(&self) -> bool {
        self.command.is_some()
    }

    /// Runs the command for a file that has been put there. The name reaches it only as a variable, and never as text of the line.
    pub async fn run_command(&self, file: &Path) -> Outcome {
        let Some(line) = &self.command else { return Outcome::Delivered };
        let mut shell = blindmesh_platform::process::shell(line);
        shell.env("BLINDMESH_FILE", file).stdin(Stdio::null()).stdout(Stdio::null());
        let Ok(mut script) = Script::start(&mut shell) else { return Outcome::CommandFailed(None) };
        match timeout(COMMAND_TIMEOUT, script.wait()).await {
            Ok(Ok(status)) if status.success() => Outcome::Delivered,
            Ok(Ok(status)) => Outcome::CommandFailed(status.code()),
            Ok(Err(_)) | Err(_) => Outcome::CommandFailed(None),
        }
    }
}

/// Has a file appear whole and durably, or not at all. A link of that name is replaced, and not followed. It blocks.
pub(super) fn put(
    inbox: &Path,
    name: &str,
    fill: impl FnOnce(&mut fs::File) -> Result<(), Failure>,
) -> Result<PathBuf, Failure> {
    let (draft, path) = (inbox.join(DRAFT), inbox.join(&*file_name(name)));
    let begin = || {
        fs::create_dir_all(inbox)?;
        // Any that a crash has left.
        fs::remove_file(&draft).ok();
        fs::File::create_new(&draft)
    };
    let end = |file: fs::File| -> io::Result<()> {
        file.sync_all()?;
        drop(file);
        fs::rename(&draft, &path)?;
        sync_dir(inbox)
    };
    let mut file = begin().map_err(Failure::Unwritable)?;
    let written = fill(&mut file).and_then(|()| end(file).map_err(Failure::Unwritable));
    written.map(|()| path).inspect_err(|_| drop(fs::remove_file(&draft)))
}

/// With its links followed, as far as it exists.
fn resolved(path: &Path) -> PathBuf {
    let path = path::absolute(path).unwrap_or_else(|_| path.to_owned());
    let mut real = PathBuf::new();
    for step in path.components() {
        if step == path::Component::ParentDir {
            _ = real.pop()
        } else {
            real.push(step)
        }
        real = real.canonicalize().unwrap_or(real);
    }
    real
}
