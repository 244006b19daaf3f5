//! Keeping clear of a card inside the folder that has stopped answering, so that the other files are still saved.
//!
//! Nothing can end a call that waits for such a card, and a gateway has no thread to spare. So before each scan another
//! process tries each card, by having it write what it has. A card is left out until that has ended.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use blindmesh_platform::files::path_from_bytes;

use super::{LEAST_SILENCE, files};

/// How long a scan waits for a card's answer.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Cards {
    /// By their paths in the folder.
    silent: BTreeMap<PathBuf, Trial>,
}

struct Trial {
    process: Child,
    began: Instant,
}

impl Cards {
    /// Tries each card in the folder. One that has answered since the last scan is not tried again, or a slow one would
    /// always be left out.
    pub fn try_all(&mut self, folder: &Path) {
        let mut before = std::mem::take(&mut self.silent);
        for card in mounted_in(folder) {
            let trial =
                before.remove(&card).or_else(|| self.silent.remove(&card)).or_else(|| Trial::begin(&card));
            self.silent.extend(trial.map(|trial| (card, trial)));
        }
        self.silent.retain(|_, trial| !trial.is_answered());
    }

    /// Those that a scan must leave out.
    pub fn silent(&self) -> Vec<PathBuf> {
        self.silent.keys().cloned().collect()
    }

    /// Says so if one has been silent for too long to be only slow.
    pub fn complaint(&self) -> Option<String> {
        let (card, _) = self.silent.iter().find(|(_, trial)| trial.began.elapsed() >= LEAST_SILENCE)?;
        Some(format!("{}: it does not answer", card.display()))
    }
}

impl Trial {
    /// `None` if this machine cannot run it.
    fn begin(card: &Path) -> Option<Self> {
        let mut sync = Command::new("sync");
        sync.arg("-f").arg(card).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        Some(Self { process: sync.spawn().ok()?, began: Instant::now() })
    }

    /// A failure is an answer too, and the scan will meet it.
    fn is_answered(&mut self) -> bool {
        while matches!(self.process.try_wait(), Ok(None)) {
            if self.began.elapsed() >= PATIENCE {
                return false;
            }
            thread::sleep(POLL);
        }
        true
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        // It may be beyond killing, so it is not waited for.
        let _ = self.process.kill().and_then(|()| self.process.try_wait());
    }
}

/// The kernel's list touches none of them.
fn mounted_in(folder: &Path) -> Vec<PathBuf> {
    let (Ok(table), Ok(real)) = (fs::read("/proc/self/mounts"), folder.canonicalize()) else {
        return Vec::new();
    };
    let points =
        table.split(|&byte| byte == b'\n').filter_map(|line| line.split(|&byte| byte == b' ').nth(1));
    let inside = points.filter_map(|point| Some(unescaped(point).strip_prefix(&real).ok()?.to_owned()));
    let is_watched = |path: &PathBuf| !path.iter().any(|name| files::is_left_alone(&name.to_string_lossy()));
    inside.filter(|path| path.iter().count() > 0).filter(is_watched).map(|path| folder.join(path)).collect()
}

/// That list has a backslash and three octal digits for each space or backslash.
fn unescaped(point: &[u8]) -> PathBuf {
    let mut pieces = point.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        bytes.extend(u8::from_str_radix(&String::from_utf8_lossy(digits), 8));
        bytes.extend(rest);
    }
    path_from_bytes(bytes)
}
