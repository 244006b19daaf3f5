//! An archive's book on its disk.
//!
//! Changes are appended to a log, which is written afresh after each start, after any error, and once it is mostly history.
//! The log has an fsync of its own, so that no receipt waits for it.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::{MachineId, MeshId};
use blindmesh_store::log::{Log, LogName};
use blindmesh_store::{Disk, Result, Run};

use super::announcement::{Announcement, Verified};
use super::tray::Tray;
use super::{Book, Finished};
use crate::Now;
use crate::cx::Cx;
use crate::job::{Effort, Outcome};

const FOLDER: &str = "announced";
const ANNOUNCEMENT: u8 = 1;
/// One from the tray.
const UNCHECKED: u8 = 2;

/// How long changes that nobody waits for stay in memory.
const LAZY_SAVE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(1);
/// How much history a log may have, beyond as much again as the book.
const SLACK_BYTES: u64 = 256 << 10;

/// A point in the order of changes since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark(u64);

#[derive(Default)]
pub(super) struct BookFile {
    /// `None` if the next save is to write everything afresh, and while a save is under way.
    open: Option<OpenLog>,
    unsaved: Vec<(u8, Announcement)>,
    written: Mark,
    durable: Mark,
    due: Option<Now>,
    /// Set while a save is under way: whether the log that it ends with may be used further.
    saving: Option<bool>,
    /// If the last save failed, when to try again.
    retry_at: Option<Now>,
}

struct OpenLog {
    log: Log,
    end: u64,
}

pub(crate) struct Saved {
    through: Mark,
    log: Result<OpenLog>,
}

impl BookFile {
    /// All that can still be read. The archive is unsure after a start, so what cannot costs nothing more than an empty disk.
    /// Those that were in the tray come second.
    pub fn load(cx: &Cx) -> (Vec<Verified>, Vec<Announcement>) {
        Self::read(&**cx.store.disk(), cx.roster.mesh())
    }

    /// Whether a release that keeps a book has yet to run on this disk.
    pub fn is_absent(cx: &Cx) -> bool {
        LogName::list(&**cx.store.disk(), FOLDER).is_ok_and(|names| names.is_empty())
    }

    fn read(disk: &dyn Disk, mesh: MeshId) -> (Vec<Verified>, Vec<Announcement>) {
        let (mut checked, mut unchecked) = (Vec::new(), Vec::new());
        for name in LogName::list(disk, FOLDER).unwrap_or_default() {
            let Ok(log) = Log::open(disk, FOLDER, name) else { continue };
            for record in log.reader(0, log.file().size().unwrap_or(0)).map_while(Result::ok) {
                let parsed =
                    minicbor::decode(&record.payload).ok().and_then(|it| Announcement::parse(mesh, it));
                match record.kind {
                    ANNOUNCEMENT => checked.extend(parsed.map(Announcement::trust)),
                    UNCHECKED => unchecked.extend(parsed),
                    _ => {}
                }
            }
        }
        (checked, unchecked)
    }

    pub fn note_announcement(&mut self, cx: &mut Cx, announcement: &Verified) {
        self.note(cx, ANNOUNCEMENT, announcement);
    }

    pub fn note_unchecked(&mut self, cx: &mut Cx, announcement: &Announcement) {
        self.note(cx, UNCHECKED, announcement);
    }

    fn note(&mut self, cx: &mut Cx, kind: u8, announcement: &Announcement) {
        // A log that is written afresh takes everything from the book and the tray.
        if self.open.is_some() || self.saving.is_some() {
            self.unsaved.push((kind, announcement.clone()));
        }
        self.note_change(cx);
    }

    /// The disk may no longer have what was written, so nothing counts as durable until it is written afresh.
    pub fn distrust(&mut self, cx: &mut Cx) {
        self.open = None;
        self.saving = self.saving.map(|_| false);
        self.note_change(cx);
    }

    fn note_change(&mut self, cx: &mut Cx) {
        self.written.0 += 1;
        self.save_by(cx, cx.now + LAZY_SAVE);
    }

    fn save_by(&mut self, cx: &mut Cx, at: Now) {
        self.due = Some(self.due.map_or(at, |earlier| earlier.min(at)));
        cx.wake_by(at);
    }

    pub fn written(&self) -> Mark {
        self.written
    }

    /// Whether the disk has everything up to a mark. If not, it is saved at once.
    pub fn is_durable(&mut self, cx: &mut Cx, mark: Mark) -> bool {
        if self.durable < mark && self.due.is_some_and(|at| at > cx.now) {
            self.save_by(cx, cx.now);
        }
        self.durable >= mark
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn tick(&mut self, cx: &mut Cx, book: &Book, tray: &Tray) {
        if self.saving.is_none() && self.due.is_some_and(|at| cx.is_due(at.max(self.retry_at.unwrap_or(at))))
        {
            let save = self.begin_save(cx, book, tray);
            cx.run(Effort::Disk, || Outcome::Quorum(Finished::Saved(save())));
        }
    }

    /// For a clean stop. It blocks.
    pub fn flush(&mut self, cx: &mut Cx, book: &Book, tray: &Tray) {
        if self.saving.is_none() && self.due.is_some() {
            let saved = self.begin_save(cx, book, tray)();
            self.on_saved(cx, saved);
        }
    }

    fn begin_save(&mut self, cx: &Cx, book: &Book, tray: &Tray) -> impl FnOnce() -> Saved + use<> {
        let open =
            self.open.take().filter(|open| open.end < 2 * (book.bytes() + tray.bytes()) as u64 + SLACK_BYTES);
        let unsaved = std::mem::take(&mut self.unsaved);
        let all = book.iter().map(|it| (ANNOUNCEMENT, &**it)).chain(tray.iter().map(|it| (UNCHECKED, it)));
        let announcements =
            if open.is_some() { unsaved } else { all.map(|(kind, it)| (kind, it.clone())).collect() };
        let (disk, through) = (cx.store.disk().clone(), self.written);
        (self.due, self.saving) = (None, Some(true));
        move || Saved { through, log: save(&disk, open, &announcements) }
    }

    pub fn on_saved(&mut self, cx: &mut Cx, Saved { through, log }: Saved) {
        let is_trusted = self.saving.take() == Some(true);
        match log {
            Ok(log) => (self.open, self.durable, self.retry_at) = (is_trusted.then_some(log), through, None),
            Err(error) => {
                if self.retry_at.is_none() {
                    tracing::error!(%error, "announcements could not be saved; make room on this disk, or replace it");
                }
                self.retry_at = Some(cx.now + RETRY);
                self.save_by(cx, cx.now + RETRY);
            }
        }
        cx.wake_by(cx.now);
    }
}

fn save(
    disk: &Arc<dyn Disk>,
    open: Option<OpenLog>,
    announcements: &[(u8, Announcement)],
) -> Result<OpenLog> {
    let encode = |(kind, it): &(u8, Announcement)| {
        (*kind, minicbor::to_vec(it.to_wire()).expect("a Vec takes any write"))
    };
    let encoded = Vec::from_iter(announcements.iter().map(encode));
    let records = Vec::from_iter(encoded.iter().map(|(kind, bytes)| (*kind, &bytes[..])));
    match open {
        Some(open) => append(open, &records),
        None => write_afresh(&**disk, &records),
    }
}

fn append(OpenLog { log, end }: OpenLog, records: &[(u8, &[u8])]) -> Result<OpenLog> {
    let end = log.append(end, records)?;
    log.sync_in_place()?;
    Ok(OpenLog { log, end })
}

fn write_afresh(disk: &dyn Disk, records: &[(u8, &[u8])]) -> Result<OpenLog> {
    disk.create_dir(FOLDER)?;
    let earlier = LogName::list(disk, FOLDER)?;
    let log = Log::create(disk, FOLDER, earlier.last().map_or(0, |name| name.number.saturating_add(1)))?;
    let name = log.name();
    let written = append(OpenLog { log, end: 0 }, records).and_then(|open| {
        disk.sync_dir(FOLDER)?;
        Ok(open)
    });
    // A log that stays behind is only read once more at the next start.
    for spent in if written.is_ok() { earlier } else { vec![name] } {
        disk.remove(&spent.path(FOLDER)).ok();
    }
    written
}

/// The runs that an archive's folder shows to have been announced, but for those that a later announcement passes.
pub fn announced_in(disk: &dyn Disk, mesh: MeshId) -> Vec<(MachineId, Run)> {
    let (mut all, unchecked) = BookFile::read(disk, mesh);
    all.extend(unchecked.into_iter().filter_map(|it| it.verify(mesh)));
    let passed = std::collections::BTreeSet::from_iter(all.iter().flat_map(|it| it.to_wire().passes.0));
    let last = all.iter().filter(|it| !passed.contains(&(it.run().end, it.run().tip)));
    last.filter_map(|it| Announcement::clone(it).verify(mesh)).map(|it| (it.producer(), it.run())).collect()
}
