//! The watched folder: whatever a logger writes there is saved, and each byte only once.
//!
//! Every file is taken to be one that may grow. Each scan saves what is new in it as a *part*, and a
//! reader stitches the parts together. Each part's marks tie it to the bytes before it, so after a crash
//! a scan can at worst save some bytes again, which a reader reads once.
//!
//! Each file that the logger wrote is one file here, with one number, which follows it through renames: see
//! `matching`.
//!
//! The folder is polled, since loggers write to cards and shares that send no notifications. Where the kernel does send
//! them, a log's new rows are kept at once, until the next scan saves them.

mod allowance;
mod asked;
mod cards;
mod claimed;
mod closings;
mod cursors;
mod database;
mod doomed;
mod files;
mod fingerprint;
mod found;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub mod fuzz;
mod gathering;
mod handles;
mod identity;
mod kept;
mod losses;
mod matching;
mod missed;
mod outlet;
mod outline;
mod overtaking;
mod packer;
mod piece;
mod policy;
mod presence;
mod pulse;
mod records;
mod rereading;
mod roots;
mod round;
mod row_list;
mod sample;
mod sides;
mod source;
mod spool;
mod tables;
#[cfg(test)]
mod tests;
mod tracker;
mod trouble;
mod unpacking;
mod upgrade;
mod uptime;

/// The model test's way in. The program never uses it.
#[doc(hidden)]
pub mod model {
    pub use super::piece::Piece;
    pub use super::round::{Outlet, Packed, gather, note_packed, round};
    pub use super::tracker::{Surroundings, Tracker};
    pub use super::trouble::Trouble;
}

use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use blindmesh_node::orders::WatchTiming;
use blindmesh_node::{Fault, Looked, Looks, Node, OutboxMarks, blocking, replace_file};
use blindmesh_platform::files::{Writes, path_from_bytes};
use blindmesh_platform::stand_in::{has_bad_inode, in_use};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use self::asked::Asked;
pub use self::claimed::{NameIsWatched, WatchedNames};
use self::outlet::NodeOutlet;
use self::packer::Packer;
pub use self::policy::Policy;
use self::pulse::Pulse;
use self::round::{gather, note_packed, round};
use self::tracker::{CURSORS, Surroundings, Tracker};
use self::trouble::Trouble;
pub use self::unpacking::Compression;

const STATE_DIR: &str = "watch";
/// Beside the cursors: the paths of the folders that they are of, with a zero between each two.
const FOLDER_FILE: &str = "folder";
/// Between attempts to open the cursors, or to have files confirmed.
const LEAST_RETRY_PAUSE: Duration = Duration::from_secs(1);
const MOST_RETRY_PAUSE: Duration = Duration::from_secs(3600);
/// A folder that has given no answer for this long counts as gone. It is this many intervals, within these bounds.
const SILENT_INTERVALS: u32 = 8;
const LEAST_SILENCE: Duration = Duration::from_secs(15);
const MOST_SILENCE: Duration = Duration::from_secs(600);
/// A look that is asked for comes no sooner after the last, since a file that two looks find alike counts as still.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Writes that come within this long of a glance are taken together.
const GLANCE_PAUSE: Duration = Duration::from_millis(100);
/// How long a start waits to hear where the folder really is.
const START_PATIENCE: Duration = Duration::from_secs(5);

/// What to watch, and how.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folders, with all folders under them. A file's name is its path in the first, or from the parent of any other.
    pub folders: Vec<PathBuf>,
    /// The pause between scans.
    pub interval: Duration,
    /// The longest that a row waits for others to join it, while the link is up.
    pub gather_for: Duration,
    /// A file that has not changed for this long is finished, so even an unended last line is saved. One that
    /// never stops changing is saved as it is after this long.
    pub finished_after: Duration,
    /// Whether to delete files once they are finished and confirmed.
    pub delete: bool,
    /// Whether it is enough for that that they are saved.
    pub delete_unsent: bool,
    /// What is declared of some files, by their names.
    pub policy: Policy,
}

impl Options {
    /// What an order can change.
    pub fn timing(&self) -> WatchTiming {
        WatchTiming { interval: self.interval, gather_for: self.gather_for }
    }

    /// For folders that are looked at only when asked, and in which no file is ever finished.
    pub fn new(folders: Vec<PathBuf>) -> Self {
        let (never, policy) = (Duration::MAX, Policy::default());
        Self {
            folders,
            interval: never,
            gather_for: Duration::ZERO,
            finished_after: never,
            delete: false,
            delete_unsent: false,
            policy,
        }
    }
}

/// Why the folder cannot be watched, or one file could not be saved. None of these names a watched file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("cannot watch {0}: {1}")]
    Folder(PathBuf, io::Error),
    #[error("cannot watch {0}, which overlaps this node's own keys or data: choose a folder of its own")]
    Overlaps(PathBuf),
    #[error("cannot watch {0}, which overlaps another watched folder: its files would be saved twice")]
    Nested(PathBuf),
    #[error(
        "cannot watch {0}: a further folder's files are saved under its own name, and that is hidden or another's. \
         Watch a link to it that has another name"
    )]
    Unnamed(PathBuf),
    #[error("cannot read it: {0}")]
    File(#[from] io::Error),
    #[error(transparent)]
    Node(#[from] blindmesh_node::Error),
}

/// Checks the options, and watches until the node shuts down.
///
/// A folder that is missing, or a disk that is full, is an alert and no error: the node has a backlog to send.
pub fn start(node: &Node, mut options: Options) -> Result<(), Error> {
    // An archive is told now that it cannot save, and not at every scan.
    drop(node.upload()?);
    let absolute = |folder: PathBuf| path::absolute(&folder).map_err(|error| Error::Folder(folder, error));
    options.folders = options.folders.into_iter().map(absolute).collect::<Result<_, _>>()?;
    for (index, folder) in options.folders.iter().enumerate() {
        if is_known_to_overlap(folder.clone(), own_folders(node)) {
            return Err(Error::Overlaps(folder.clone()));
        }
        if index > 0 && is_known_to_overlap(folder.clone(), options.folders[..index].to_vec()) {
            return Err(Error::Nested(folder.clone()));
        }
    }
    roots::check_names(&options.folders)?;
    let at_start = node.outbox_marks();
    node.saver()?.looks().expect_watcher();
    match take_up(node, &options, at_start) {
        Ok(tracker) => node.spawn(watch(node.clone(), tracker)),
        Err(_) => node.spawn(watch_once_possible(node.clone(), options, at_start)),
    };
    Ok(())
}

/// A folder that hangs must not keep the node from starting. Each scan asks again.
fn is_known_to_overlap(folder: PathBuf, own: Vec<PathBuf>) -> bool {
    let (answer, answered) = mpsc::channel();
    let asking = thread::Builder::new().spawn(move || answer.send(presence::overlaps(&folder, &own)));
    asking.is_ok() && answered.recv_timeout(START_PATIENCE) == Ok(true)
}

/// Opens the cursors for watching, or raises an alert.
fn take_up(node: &Node, options: &Options, at_start: OutboxMarks) -> Result<Tracker, Trouble> {
    let opened = open_tracker(node, options.clone(), at_start);
    let tracker = match opened.and_then(|tracker| claimed::claim(&state_dir(node)).map(|()| tracker)) {
        Ok(tracker) => tracker,
        Err(error) => {
            let mut trouble = Trouble::default();
            trouble.note(CURSORS, error);
            trouble.report(node.alerts());
            return Err(trouble);
        }
    };
    if last_folders(node.folder()).as_ref() != Some(&options.folders) {
        let paths = Vec::from_iter(options.folders.iter().map(|it| it.as_os_str().as_encoded_bytes()));
        // Without this, only a node that is watching can gather.
        let _ = replace_file(&state_dir(node).join(FOLDER_FILE), &paths.join(&0));
    }
    Ok(tracker)
}

async fn watch_once_possible(node: Node, options: Options, at_start: OutboxMarks) {
    let Ok(saver) = node.saver() else { return };
    let looks = saver.looks();
    loop {
        timeout(options.interval.max(LEAST_RETRY_PAUSE), looks.wanted()).await.ok();
        let (handle, options, asked) = (node.clone(), options.clone(), looks.last_asked());
        match blocking(move || take_up(&handle, &options, at_start)).await {
            Ok(tracker) => return watch(node.clone(), tracker).await,
            Err(trouble) => looks.end(asked, Looked::Failed(trouble.to_string())),
        }
    }
}

/// For a node that does not watch, and may have before. Call it before anything is saved.
///
/// It checks the cursors against the outbox while it still can, and gathers any rows that were left held.
pub fn stand_in(node: &Node) {
    let Some(folders) = last_folders(node.folder()) else { return };
    let options = Options::new(folders);
    let at_start = node.outbox_marks();
    // Cursors that cannot be written must not stop a command. The next watcher raises the alert.
    let Ok(mut tracker) = open_tracker(node, options, at_start) else { return };
    if !at_start.held().is_empty() {
        tracker.stand_in();
        let (outlet, gatherer) = (node.clone(), node.gatherer());
        node.spawn(async move {
            gatherer.wanted().await;
            blocking(move || {
                finish(&outlet, gather(&NodeOutlet::new(outlet.clone(), Arc::default(), None), &mut tracker))
            })
            .await;
        });
    }
}

/// For a node that is run with no folder to watch. Other files may then be saved under the names of the last one's.
pub fn stand_down(node: &Node) {
    if last_folders(node.folder()).is_some() {
        // Without this those names are only refused still, and the refusal says what to do.
        let _ = claimed::release(&state_dir(node));
    }
    stand_in(node);
}

fn open_tracker(node: &Node, options: Options, at_start: OutboxMarks) -> io::Result<Tracker> {
    let surroundings = Surroundings { own_folders: own_folders(node), ..Surroundings::default() };
    let mut tracker = Tracker::open(&state_dir(node), options, at_start, surroundings)?;
    node.saver().iter().for_each(|it| tracker.share_room(&it.room()));
    Ok(tracker)
}

/// The folders that were last watched, if any ever were.
pub fn last_folders(folder: &blindmesh_node::Folder) -> Option<Vec<PathBuf>> {
    let paths = fs::read(state_dir_in(folder).join(FOLDER_FILE)).ok()?;
    Some(paths.split(|&byte| byte == 0).map(|path| path_from_bytes(path.to_vec())).collect())
}

/// Whether the node watched a folder when it was last run.
pub fn was_watching(node: &Node) -> bool {
    last_folders(node.folder()).is_some() && !claimed::is_released(&state_dir(node))
}

fn state_dir(node: &Node) -> PathBuf {
    state_dir_in(node.folder())
}

fn state_dir_in(folder: &blindmesh_node::Folder) -> PathBuf {
    in_use(&folder.data_dir().join(STATE_DIR), has_bad_inode)
}

fn own_folders(node: &Node) -> Vec<PathBuf> {
    vec![node.folder().identity_dir(), node.folder().data_dir()]
}

/// What the node and the packer can ask of the watcher between its rounds.
enum Request {
    Gather,
    Look,
    NotePacked,
    /// The sender is dropped once that is done.
    Glance(oneshot::Sender<()>),
}

/// The watcher keeps a thread, and sleeps on it. So a scan that finds nothing wakes a gateway only once.
async fn watch(node: Node, mut tracker: Tracker) {
    let Ok(saver) = node.saver() else { return };
    let (looks, gatherer, (ask, requests)) = (saver.looks(), node.gatherer(), mpsc::channel());
    let packer = loop {
        match Packer::start(node.clone(), ask.clone()) {
            Ok(packer) => break packer,
            Err(error) => _ = node.alerts().track(Fault::WatchUnsaved, Err::<(), _>(error)),
        }
        sleep(LEAST_RETRY_PAUSE).await;
    };
    let pass_on_requests = async {
        let mut passed_on = 0;
        loop {
            let request = tokio::select! {
                () = gatherer.wanted() => Request::Gather,
                number = looks.asked_after(passed_on) => {
                    passed_on = number;
                    Request::Look
                }
            };
            if ask.send(request).is_err() {
                return;
            }
        }
    };
    let writes = Writes::new().ok();
    writes.iter().for_each(|it| tracker.hear_of(it.clone()));
    let (handle, options, proof_wanted) = (node.clone(), tracker.options().clone(), Arc::new(Notify::new()));
    let outlet = NodeOutlet::new(node.clone(), proof_wanted.clone(), Some(packer));
    tokio::join!(
        blocking(move || make_rounds(&handle, &outlet, tracker, &requests)),
        confirm_when_wanted(&node, &proof_wanted),
        pass_on_requests,
        glance_when_written(writes, &ask),
        fail_looks_if_hung(looks, &options.folders),
        raise_if_hung(node.clone(), options.clone()),
    );
}

async fn glance_when_written(writes: Option<Writes>, watcher: &mpsc::Sender<Request>) {
    while let Some(writes) = &writes
        && writes.next().await.is_ok()
    {
        let (glancing, glanced) = oneshot::channel();
        if watcher.send(Request::Glance(glancing)).is_err() {
            return;
        }
        glanced.await.ok();
        sleep(GLANCE_PAUSE).await;
    }
}

/// It asks less and less often while the archives' answers leave something owed.
async fn confirm_when_wanted(node: &Node, wanted: &Notify) {
    let mut pause = LEAST_RETRY_PAUSE;
    loop {
        wanted.notified().await;
        let is_settled = node.confirm_landed(node.outbox_marks()).await.is_ok_and(|it| it.owed().is_none());
        pause = if is_settled { LEAST_RETRY_PAUSE } else { (pause * 2).min(MOST_RETRY_PAUSE) };
        sleep(pause).await;
    }
}

/// A look may take any time while the folder answers. This wakes only while one is wanted.
async fn fail_looks_if_hung(looks: &Looks, folders: &[PathBuf]) {
    let [folder] = folders else { return };
    loop {
        looks.wanted().await;
        let mut pulse = Pulse::from_now();
        sleep(LEAST_SILENCE).await;
        if pulse.has_stopped() {
            looks.end(looks.last_asked(), Looked::Failed(silence_of(folder)));
        }
    }
}

fn silence_of(folder: &Path) -> String {
    format!("{}: it does not answer", folder.display())
}

/// The end of the round ends the alert.
async fn raise_if_hung(node: Node, Options { folders, interval, .. }: Options) {
    // Each of several folders has a thread of its own, for which the watcher does not wait.
    let [folder] = &folders[..] else { return };
    let mut pulse = Pulse::default();
    loop {
        sleep(interval.saturating_mul(SILENT_INTERVALS).clamp(LEAST_SILENCE, MOST_SILENCE)).await;
        if pulse.has_stopped() {
            node.alerts().track(Fault::WatchGone, Err::<(), _>(silence_of(folder)));
            node.look_at_alerts();
        }
    }
}

/// Makes a round at every interval, and gathers or looks whenever it is asked to, until the node shuts down.
fn make_rounds(node: &Node, outlet: &NodeOutlet, mut tracker: Tracker, requests: &Receiver<Request>) {
    let Ok(saver) = node.saver() else { return };
    let (looks, mut asked, mut last_outcome) = (saver.looks(), Asked::default(), None);
    let (own_timing, own_logs) = (tracker.options().timing(), tracker.options().policy.logs.clone());
    loop {
        tracker.set_timing(node.watch_timing(own_timing));
        tracker.set_logs([own_logs.clone(), node.ordered_logs()].concat());
        asked.take_up(looks, &mut tracker);
        let began = Instant::now();
        // A row that is saved and not yet in its cursor would keep all held rows from being gathered.
        if !finish(node, node.unbroken(round(outlet, &mut tracker))) {
            return;
        }
        let trouble = std::mem::take(tracker.trouble());
        trouble.report(node.alerts());
        let marks = node.outbox_marks();
        if last_outcome
            .is_none_or(|(last_trouble, last_marks)| trouble != last_trouble || marks != last_marks)
        {
            node.look_at_alerts();
        }
        asked.answer(looks, &tracker, &trouble, began);
        last_outcome = Some((trouble, marks));
        let ended_at = Instant::now();
        loop {
            let own_pause = tracker.pause();
            let pause = if asked.wants_a_round(looks) { own_pause.min(LEAST_PAUSE) } else { own_pause };
            match requests.recv_timeout(pause.saturating_sub(ended_at.elapsed())) {
                Ok(Request::Gather) => _ = finish(node, gather(outlet, &mut tracker)),
                // A busy packer must not put the next look off, which notes the same.
                Ok(Request::NotePacked) if ended_at.elapsed() >= pause => {}
                Ok(Request::NotePacked) => _ = finish(node, node.unbroken(note_packed(outlet, &mut tracker))),
                Ok(Request::Glance(_glancing)) => pulse::step(|| tracker.glance()),
                Ok(Request::Look) => {}
                Err(RecvTimeoutError::Timeout) => break,
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

/// Blocks until the work is done, or says false once the node shuts down.
fn finish(node: &Node, work: impl Future<Output = ()>) -> bool {
    // Work that is cut off is as after a crash, from which the next start recovers.
    Handle::current().block_on(node.until_stopped(work)).is_ok()
}
