//! A courier's file publishes too, so it waits for the check after a start, if there is a link to make that over.

use super::Publisher;
use crate::cx::Cx;

impl Publisher {
    /// Whether the check has yet to let any page out.
    pub fn needs_clearance_to_export(&self, cx: &Cx) -> bool {
        !self.witnesses.clearance().is_granted() || cx.roster.member(cx.me()).is_none()
    }

    /// Whether anything that is saved by now could go in a file. What seems lost may yet be read.
    pub fn has_data_to_export(&self) -> bool {
        self.outboxes().iter().any(|it| it.pending() + it.aside().strays + it.lost_not_written_off() > 0)
    }

    /// Sets about the check. If the node goes online only for that, it sends nothing until [`Self::let_uploads_go`].
    pub fn seek_clearance_to_export(&mut self, cx: &mut Cx, is_only_checking: bool) {
        let clearance = self.witnesses.clearance_mut();
        clearance.demand();
        clearance.is_only_checking |= is_only_checking;
        self.on_nudge(cx);
    }

    pub fn let_uploads_go(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.witnesses.clearance_mut().is_only_checking) {
            self.stir(cx);
        }
    }

    /// Whether the check has been tried, and too few archives have answered.
    pub fn has_heard_too_few(&self) -> bool {
        self.witnesses.clearance().is_stalled()
    }
}
