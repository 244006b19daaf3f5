//! Telling peers where we stand with our notes: a few hashes and counts, sent only when they change.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use crate::refusal::Handled;
use crate::wire::{Digest, KeyReport, Message, NoteMessage, RewrapReport};
use crate::{Access, ConnId, Engine};

/// What has been said on one connection.
#[derive(Default)]
pub(super) struct Reports {
    sent: Option<KeyReport>,
    pub received: Option<KeyReport>,
    /// For each topic, the peer's root when we last pulled all that it had.
    pub pulled: [Option<Digest>; 2],
}

impl Reports {
    pub fn forget_pulls(&mut self) {
        self.pulled = [None; 2];
    }
}

impl Engine {
    /// Changes whenever the envelopes here do.
    pub fn envelopes_digest(&mut self) -> [u8; 32] {
        self.notes.envelopes.root().into()
    }

    /// How the rewrap stands on each connected archive that has the same roster as this node.
    pub fn rewrap_reports(&self) -> Vec<(MachineId, RewrapReport)> {
        self.archive_reports().filter_map(|(archive, report)| Some((archive, report.rewraps?))).collect()
    }

    /// Whether some archive has every record and envelope that this analyst has, durably, and no others.
    pub(crate) fn notes_are_shared(&mut self) -> bool {
        let ours = self.notes.envelopes.root();
        self.role != Role::Analyst
            || self.roster.archives().len() == 0
            || self.archive_reports().any(|(_, report)| report.envelopes == ours)
    }

    fn archive_reports(&self) -> impl Iterator<Item = (MachineId, KeyReport)> {
        let roster = Digest::from(self.roster.digest());
        self.conns.archives().filter_map(move |(conn, open)| {
            let report = self.notes.reports.get(&conn)?.received?;
            (report.roster == roster).then_some((open.peer, report))
        })
    }

    /// An archive counts its own capsules. An analyst gives the most that any archive reports.
    pub(crate) fn access(&mut self) -> Access {
        if self.role == Role::Archive {
            return self.own_access();
        }
        let reports = self.rewrap_reports();
        let most = |count: fn(&RewrapReport) -> u64| reports.iter().map(|(_, report)| count(report)).max();
        // Archives that have yet to speak of our roster may well have work to do.
        let unheard = self.role == Role::Analyst
            && self.conns.archives().next().is_some()
            && self.has_stale_generation();
        Access {
            to_rewrap: most(|report| report.to_rewrap).unwrap_or(unheard.into()),
            to_erase: most(|report| report.to_erase).unwrap_or(0),
        }
    }

    pub(super) fn has_stale_generation(&self) -> bool {
        self.roster.generations().any(|(generation, _)| !self.roster.is_usable_generation(generation))
    }

    pub(crate) fn notes_on_connect(&mut self, conn: ConnId) {
        if self.role != Role::Gateway
            && self.conns.get(conn).and_then(|open| open.role).is_some_and(|role| role != Role::Gateway)
        {
            self.notes.reports.insert(conn, Reports::default());
            self.send_reports();
        }
    }

    pub(crate) fn send_reports(&mut self) {
        if self.notes.reports.is_empty() || !self.notes_are_durable() {
            return;
        }
        let (roster, envelopes) = (self.roster.digest().into(), self.notes.envelopes.root());
        let report = KeyReport { roster, envelopes, rewraps: self.rewrap_report() };
        let reports = self.notes.reports.iter_mut();
        let untold = reports
            .filter_map(|(conn, reports)| (reports.sent.replace(report) != Some(report)).then_some(*conn));
        let untold: Vec<_> = untold.collect();
        self.send_all(&untold, &Message::Notes(NoteMessage::Report(report)));
    }

    pub(super) fn on_report(&mut self, conn: ConnId, report: KeyReport) -> Handled {
        self.notes.reports.entry(conn).or_default().received = Some(report);
        self.start_pull();
        self.wake_by(self.now);
        Ok(())
    }
}
