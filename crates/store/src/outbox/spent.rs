//! Overwriting the seals of a log that is deleted or replaced, so that a thief finds none in the disk's free blocks.
//!
//! Were they overwritten under the log's own name, a crash would bring back a log that looks rotten. Were it deleted first, a crash
//! would leave them. So it is named `spent-NAME` meanwhile, and the next start finishes with any such. A failure holds up nothing.

use super::{DIR, Outbox, aside, entry};
use crate::log::{Log, LogName};
use crate::{Error, Result};

const PREFIX: &str = "spent-";

pub fn path(log: LogName) -> String {
    format!("{DIR}/{PREFIX}{log}")
}

impl Outbox {
    /// For a log whose other names are durably gone.
    pub(super) fn erase(&self, log: &Log) {
        let blank = || {
            let records = log.reader(0, log.file().size()?).map_while(Result::ok);
            for capsule in records.filter(|record| record.kind == entry::CAPSULE) {
                log.blank(capsule.offset, capsule.payload.len(), entry::SPENT)?;
            }
            Ok::<_, Error>(log.file().sync()?)
        };
        if let Err(error) = blank() {
            tracing::debug!(%error, "the seals of a deleted log could not be overwritten");
        }
        self.disk.remove(&path(log.name())).ok();
    }

    /// Finishes with those that an earlier process left.
    pub(super) fn erase_spent(&self) -> Result<()> {
        let names = super::names::list(&*self.disk, self.priority)?;
        for name in names.iter().filter_map(|name| LogName::parse(name.strip_prefix(PREFIX)?)) {
            match Log::open_at(&*self.disk, &path(name), name) {
                Ok(log) if !self.may_have_another_name(&log, &names) && self.disk.sync_dir(DIR).is_ok() => {
                    self.erase(&log)
                }
                _ => _ = self.disk.remove(&path(name)),
            }
        }
        Ok(())
    }

    /// It has, if the crash came before it was replaced. Two names of one file have one size.
    fn may_have_another_name(&self, spent: &Log, names: &[String]) -> bool {
        let size = |path: &str| self.disk.open(path).and_then(|file| file.size()).ok();
        let is_another_file =
            |other: &str| size(other).zip(spent.file().size().ok()).is_some_and(|(a, b)| a != b);
        let others = [spent.name().path(DIR), aside::path(spent.name())];
        names
            .iter()
            .map(|name| format!("{DIR}/{name}"))
            .any(|it| others.contains(&it) && !is_another_file(&it))
    }
}
