//! A disk that is *closed* has sent all that it saved, and saves no more. So its gateway can be retired with no doubt.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{DIR, Outbox, Outboxes};
use crate::{Error, Result};

pub(super) const NAME: &str = "closed";

impl Outboxes {
    /// Closes the disk, durably, unless something waits on it. Says how many objects do.
    pub fn close(&self) -> Result<u64> {
        let (normal, _no_groups) = (self.normal(), self.saving.lock());
        let aside = self.total(|it| it.aside().strays + it.unread());
        let _no_rows = normal.tail.lock();
        let waiting = aside + self.total(Outbox::pending);
        if waiting == 0 && !self.is_closed() {
            normal.disk.create(&format!("{DIR}/{NAME}"))?.sync()?;
            normal.disk.sync_dir(DIR)?;
            normal.is_closed.store(true, SeqCst);
        }
        Ok(waiting)
    }

    /// Lets it save again.
    pub fn reopen(&self) -> Result<()> {
        let (normal, _no_groups) = (self.normal(), self.saving.lock());
        match normal.disk.remove(&format!("{DIR}/{NAME}")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => normal.disk.sync_dir(DIR)?,
        }
        normal.is_closed.store(false, SeqCst);
        Ok(())
    }

    /// Until what this gives is dropped, the disk does not [say that it is closed](Self::says_closed).
    pub fn take_word_back(&self) -> Arc<()> {
        self.reopening.clone()
    }

    /// Whether it is closed, and is not about to be opened again.
    pub fn says_closed(&self) -> bool {
        self.is_closed() && Arc::strong_count(&self.reopening) == 1
    }

    /// Whether it is closed.
    pub fn is_closed(&self) -> bool {
        self.normal().is_closed.load(SeqCst)
    }
}

impl Outbox {
    /// Ask the normal outbox.
    pub(super) fn check_is_open(&self) -> Result<()> {
        if self.is_closed.load(SeqCst) { Err(Error::Closed) } else { Ok(()) }
    }
}
