//! The alert that needs no cause to be known: saved data, a repair or a catch-up gets no further while a link is up.

use std::time::Duration;

use blindmesh_roster::Role;
use minicbor::{Decode, Encode};

use crate::alerts::{Faults, Progress, Stall};
use crate::follower::Arrears;
use crate::limits::{GATEWAY_BACKOFF, IDLE_HOUSEKEEPING};
use crate::{Engine, Fault, Now};

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A link counts as up for this long after an archive has answered, since a node that fails waits before it dials again.
const LINK_LINGERS: Duration = GATEWAY_BACKOFF;

const FILE: &str = "stuck";

/// The alerts that saved data gets nowhere, and the sum of the outboxes' cursors under them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
struct Stuck {
    #[n(0)]
    faults: Faults,
    #[n(1)]
    at: u64,
}

#[derive(Default)]
pub(super) struct Backstop {
    /// As an earlier start left it, and as it is on the disk now.
    inherited: Stuck,
    saved: Stuck,
    sending: Stall,
    fetching: Stall,
    arrears: Arrears,
    looked_at: Now,
    linked_until: Now,
}

impl Backstop {
    /// An archive, or at least its host, has answered.
    pub fn on_link(&mut self, now: Now) {
        self.linked_until = now + LINK_LINGERS;
    }

    pub fn alert(&self) -> Option<String> {
        let what = match (self.sending.is_stalled(), self.fetching.is_stalled()) {
            (true, _) => "saved data is waiting",
            (_, true) => "it has yet to catch up",
            _ => return None,
        };
        Some(format!("{}: {what}", Fault::NoProgress.cause()))
    }
}

impl Engine {
    pub(super) fn load_stalls(&mut self) {
        let saved = cx!(self).load_state(FILE);
        (self.backstop.inherited, self.backstop.saved) = (saved, saved);
    }

    /// A restart is no cure, so these stand until something is replicated, or nothing waits. The cursor shows
    /// what a courier has had replicated, or a command that ended before it could note that here.
    pub(super) fn inherited_stalls(&self) -> Faults {
        let Stuck { faults, at } = self.backstop.inherited;
        let is_stuck = self.side.publisher().is_some_and(|it| {
            it.sendable() > 0
                && !it.has_delivered()
                && it.outboxes().total(|outbox| outbox.cursor().position) == at
        });
        if is_stuck { faults } else { Faults::default() }
    }

    fn save_stalls(&mut self) {
        self.backstop.inherited.faults = self.inherited_stalls();
        let own = self.side.publisher().and_then(|it| it.alert()).map(|(fault, _)| fault);
        let own = own.filter(|fault| [Fault::NotReplicating, Fault::BatchRefused].contains(fault));
        let stalled = self.backstop.sending.is_stalled().then_some(Fault::NoProgress);
        let faults: Faults = self.backstop.inherited.faults.iter().chain(own).chain(stalled).collect();
        let publisher = self.side.publisher().filter(|_| !faults.is_empty());
        let standing = Stuck {
            faults,
            at: publisher.map_or(0, |it| it.outboxes().total(|outbox| outbox.cursor().position)),
        };
        if std::mem::replace(&mut self.backstop.saved, standing) != standing {
            cx!(self).save_state(FILE, &standing);
        }
    }

    pub(super) fn look_for_stalls(&mut self) {
        self.save_stalls();
        if self.conns.archives().next().is_some() {
            self.backstop.on_link(self.now);
        }
        let since = self.backstop.looked_at;
        if self.now < since + LOOK_EVERY {
            return;
        }
        // A longer time than that was a pause of this process.
        let linked_for =
            self.now.min(self.backstop.linked_until).saturating_sub(since).min(IDLE_HOUSEKEEPING);
        let is_member = self.roster.member(self.me()).is_some();
        let sending = self.side.with_publisher(|it| it.progress(cx!(self))).filter(|_| is_member);
        let fetching = self.progress_of_fetching().filter(|_| is_member);
        self.backstop.sending.note(sending, linked_for);
        self.backstop.fetching.note(fetching, linked_for);
        self.backstop.looked_at = self.now;
        self.save_stalls();
    }

    /// `None` if there is nothing to fetch, or if the index has first to be made.
    fn progress_of_fetching(&mut self) -> Option<Progress> {
        if self.role == Role::Gateway || self.frugal || self.store.is_indexing() {
            return None;
        }
        let parts = self.backstop.arrears.count(cx!(self), &self.follower);
        let bytes = self.backstop.arrears.spooled_bytes(cx!(self)).max(self.transfer.furthest_fetch());
        (parts > 0 || !self.is_caught_up()).then_some(Progress { parts, bytes, unseen: Duration::ZERO })
    }
}
