//! Trying again what could not be read in a log that is not being sent. Nothing else would, until it is.

use std::time::Duration;

use super::outbox::ShiftedOutbox;
use super::task::{self, Finished};
use crate::Now;
use crate::cx::Cx;
use crate::job::Effort;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Rereads {
    /// Since when something has been unread, and when it is next tried.
    due: Option<(Now, Now)>,
    is_reading: bool,
}

impl Rereads {
    pub fn tick(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox) {
        if self.is_reading {
            return;
        }
        if !outbox.unshifted().is_unread(0..u64::MAX) {
            self.due = None;
        } else if cx.is_due(self.due.get_or_insert((cx.now, cx.now + FIRST_PAUSE)).1) {
            self.is_reading = true;
            let outbox = outbox.clone();
            task::start(cx, outbox.priority(), Effort::Long, move || {
                outbox.unshifted().read_again();
                Finished::ReadAgain
            });
        }
    }

    /// Each pause is as long as the trouble has lasted.
    pub fn on_read(&mut self, cx: &Cx) {
        self.is_reading = false;
        if let Some((since, next)) = &mut self.due {
            *next = cx.now + (cx.now - *since).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        }
    }

    pub fn hurry(&mut self, cx: &mut Cx) {
        if let Some((_, next)) = &mut self.due {
            *next = cx.now;
            cx.wake_by(cx.now);
        }
    }
}
