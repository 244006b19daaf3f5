//! Cards that are mounted inside the folder. One that stops answering must not keep the other files from being saved.
//!
//! Nothing can end a call that waits for such a card. So each card has a thread that makes all calls to it, and the
//! watcher gives up on an answer that is late. The card is then left alone until that call has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use blindmesh_platform::files::{Stat, path_from_bytes};
use parking_lot::Mutex;

use super::roots::Root;
use super::{LEAST_SILENCE, Options, Policy, files};

/// How long a call is waited for. That doubles each time that it runs out, or a slow card would never be read.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(8);

/// The watched folders, as one tree of names, and the cards in them.
#[derive(Clone)]
pub struct Folder {
    pub roots: Vec<Root>,
    pub policy: Policy,
    /// By their paths. Each of several roots has one too.
    cards: BTreeMap<PathBuf, Card>,
    /// The paths on which something is mounted, and the roots that are folders on a card.
    mounted: Vec<PathBuf>,
}

/// A path, and the way to reach it.
#[derive(Clone)]
pub struct Place {
    pub path: PathBuf,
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
    /// How many have not ended. The packer may make one beside the look's.
    calls: usize,
    /// Whether one of those has been given up.
    is_late: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("it does not answer")]
struct Silence;

/// Whether this is the error of a call that was given up.
pub fn is_silence(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Silence>())
}

impl Folder {
    pub fn new(options: &Options) -> Self {
        let several = options.folders.iter().filter(|_| options.folders.len() > 1);
        let cards = several.filter_map(|path| Some((path.clone(), Card::start().ok()?))).collect();
        Self {
            roots: Root::all(&options.folders),
            policy: options.policy.clone(),
            cards,
            mounted: Vec::new(),
        }
    }

    /// Learns which cards are now in the roots that are `present`. `own` is a folder of the node's.
    pub fn find_cards(&mut self, present: &[Root], own: &Path) {
        let lasting = [Path::new("/"), own].map(|path| Stat::at(path).ok().map(|it| it.id.device));
        let mut inside = Vec::new();
        self.mounted.clear();
        for root in present {
            let place = self.place(&root.prefix);
            let mut points = place.run(|path| Ok(mounted_in(path))).unwrap_or_default();
            points.remove(Path::new(""));
            let is_watched = |it: &PathBuf| self.lists(&format!("{}{}", root.prefix, it.display()));
            inside.extend(points.into_iter().filter(is_watched).map(|it| root.path.join(it)));
            let is_on_a_card = move |path: &Path| {
                Ok(files::is_mount_point(path)? || !lasting.contains(&Some(Stat::at(path)?.id.device)))
            };
            self.mounted.extend(place.run(is_on_a_card).unwrap_or(false).then(|| root.path.clone()));
        }
        self.cards.retain(|path, _| inside.contains(path) || self.roots.iter().any(|it| it.path == *path));
        for path in inside {
            if !self.cards.contains_key(&path) {
                self.cards.extend(Card::start().map(|card| (path.clone(), card)));
            }
            self.mounted.push(path);
        }
    }

    /// Whether a listing would show this name.
    pub fn lists(&self, name: &str) -> bool {
        !name.split('/').any(files::is_left_alone) && !self.policy.ignores(name)
    }

    /// Where the file or folder with this listed name is.
    pub fn place(&self, name: &str) -> Place {
        let path = self.roots.iter().rev().find_map(|root| root.path_of(name)).unwrap_or_default();
        let card =
            self.cards.iter().rfind(|(point, _)| path.starts_with(point)).map(|(_, card)| card.clone());
        Place { path, card }
    }

    pub fn may_be_unmounted(&self, name: &str) -> bool {
        self.mounted.iter().any(|point| self.place(name).path.starts_with(point))
    }

    /// The first folder, and each card.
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
        Ok(Self {
            calls,
            state: Arc::new(Mutex::new(State {
                busy_since: None,
                patience: LEAST_PATIENCE,
                calls: 0,
                is_late: false,
            })),
        })
    }

    pub fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let patience = {
            let mut state = self.state.lock();
            if state.is_late {
                return Err(io::Error::other(Silence));
            }
            state.calls += 1;
            state.busy_since.get_or_insert_with(Instant::now);
            state.patience
        };
        let ((answer, answered), state) = (mpsc::channel(), self.state.clone());
        self.leave_to(move || {
            let outcome = work();
            let mut state = state.lock();
            state.calls -= 1;
            state.is_late &= state.calls > 0;
            state.busy_since = (state.calls > 0).then(Instant::now);
            drop(state);
            let _ = answer.send(outcome);
        });
        answered.recv_timeout(patience).unwrap_or_else(|_| {
            let mut state = self.state.lock();
            (state.patience, state.is_late) = ((patience * 2).min(MOST_PATIENCE), state.calls > 0);
            Err(io::Error::other(Silence))
        })
    }

    /// Has its thread do something that nobody waits for.
    pub fn leave_to(&self, work: impl FnOnce() + Send + 'static) {
        self.calls.send(Box::new(work)).expect("its thread lasts as long as any sender");
    }
}

/// The kernel's list touches none of them. The folder itself is the empty path.
pub fn mounted_in(folder: &Path) -> BTreeSet<PathBuf> {
    points_in(folder, "/proc/self/mounts")
}

/// The same, of those on which the machine is set up to mount something at each start.
pub fn to_be_mounted_in(folder: &Path) -> BTreeSet<PathBuf> {
    points_in(folder, "/etc/fstab")
}

fn points_in(folder: &Path, table: &str) -> BTreeSet<PathBuf> {
    let (Ok(table), Ok(real)) = (fs::read(table), folder.canonicalize()) else { return BTreeSet::new() };
    let point_of = |line: &[u8]| {
        let mut fields = line.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty());
        let (device, point, options) = (fields.next()?, fields.next()?, fields.nth(1).unwrap_or_default());
        let counts =
            !device.starts_with(b"#") && options.split(|&byte| byte == b',').all(|it| it != b"noauto");
        Some(unescaped(point).strip_prefix(&real).ok().filter(|_| counts)?.to_owned())
    };
    table.split(|&byte| byte == b'\n').filter_map(point_of).collect()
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
