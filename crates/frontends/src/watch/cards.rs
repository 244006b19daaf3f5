//! Cards that are mounted inside the folder. One that stops answering must not keep the other files from being saved.
//!
//! Nothing can end a call that waits for such a card. So each card has a thread that makes all calls to it, and the
//! watcher gives up on an answer that is late. The card is then left alone until that call has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use blindmesh_platform::files::path_from_bytes;
use parking_lot::Mutex;

use super::{LEAST_SILENCE, files};

/// How long a call is waited for. That doubles each time that it runs out, or a slow card would never be read.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(8);

/// The watched folder, and the cards in it.
#[derive(Clone)]
pub struct Folder {
    pub root: PathBuf,
    /// By their paths.
    cards: BTreeMap<PathBuf, Card>,
}

/// A path, and the way to reach it.
#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    pub card: Option<Card>,
}

#[derive(Clone)]
pub struct Card {
    calls: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    state: Arc<Mutex<State>>,
}

struct State {
    /// When the call began that is under way.
    busy_since: Option<Instant>,
    patience: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error("it does not answer")]
struct Silence;

/// Whether this is the error of a call that was given up.
pub fn is_silence(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Silence>())
}

impl Folder {
    pub fn new(root: PathBuf) -> Self {
        Self { root, cards: BTreeMap::new() }
    }

    /// Learns which cards are in it now.
    pub fn find_cards(&mut self) {
        let mut before = std::mem::take(&mut self.cards);
        for path in mounted_in(&self.root) {
            let card = before.remove(&path).or_else(|| Card::start().ok());
            self.cards.extend(card.map(|card| (path, card)));
        }
    }

    /// Where the file or folder with this listed name is.
    pub fn place(&self, name: &str) -> Place {
        let path = files::path_of(&self.root, name);
        let card =
            self.cards.iter().rfind(|(point, _)| path.starts_with(point)).map(|(_, card)| card.clone());
        Place { path, card }
    }

    /// The folder itself, and each card.
    pub fn mount_points(&self) -> impl Iterator<Item = Place> {
        let cards =
            self.cards.iter().map(|(path, card)| Place { path: path.clone(), card: Some(card.clone()) });
        cards.chain([self.place("")])
    }

    /// Says so if a card has been silent for too long to be only slow.
    pub fn complaint(&self) -> Option<String> {
        let is_hung =
            |card: &Card| card.state.lock().busy_since.is_some_and(|it| it.elapsed() >= LEAST_SILENCE);
        let (path, _) = self.cards.iter().find(|(_, card)| is_hung(card))?;
        Some(format!("{}: {Silence}", path.display()))
    }
}

impl Place {
    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(card) = &self.card else { return work(&self.path) };
        let path = self.path.clone();
        card.run(move || work(&path))
    }
}

impl Card {
    fn start() -> io::Result<Self> {
        let (calls, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::Builder::new()
            .name("card".into())
            .spawn(move || queue.into_iter().for_each(|call| call()))?;
        Ok(Self { calls, state: Arc::new(Mutex::new(State { busy_since: None, patience: LEAST_PATIENCE })) })
    }

    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let patience = {
            let mut state = self.state.lock();
            if state.busy_since.is_some() {
                return Err(io::Error::other(Silence));
            }
            state.busy_since = Some(Instant::now());
            state.patience
        };
        let ((answer, answered), state) = (mpsc::channel(), self.state.clone());
        self.leave_to(move || {
            let outcome = work();
            state.lock().busy_since = None;
            let _ = answer.send(outcome);
        });
        answered.recv_timeout(patience).unwrap_or_else(|_| {
            self.state.lock().patience = (patience * 2).min(MOST_PATIENCE);
            Err(io::Error::other(Silence))
        })
    }

    /// Has its thread do something that nobody waits for.
    pub fn leave_to(&self, work: impl FnOnce() + Send + 'static) {
        self.calls.send(Box::new(work)).expect("its thread lasts as long as any sender");
    }
}

/// The kernel's list touches none of them.
fn mounted_in(folder: &Path) -> BTreeSet<PathBuf> {
    let (Ok(table), Ok(real)) = (fs::read("/proc/self/mounts"), folder.canonicalize()) else {
        return BTreeSet::new();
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
