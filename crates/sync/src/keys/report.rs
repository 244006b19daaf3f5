//! Telling peers where we stand with our notes: a few hashes and counts, sent only when they change.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{GenerationId, MachineId, RecordId};

use crate::cx::Cx;
use crate::follower::Claims;
use crate::keys::Keys;
use crate::limits::COPIES;
use crate::peers::Peer;

use crate::wire::{Digest, KeyReport, Message, NoteMessage, RewrapReport};
use crate::{Access, ConnId};

pub(super) const SPREAD_FILE: &str = "spread-records";
pub(super) const HEARD_FILE: &str = "rewrap-heard";

/// What has been said on one connection.
#[derive(Default)]
pub(super) struct PeerKeys {
    sent: Option<KeyReport>,
    pub received: Option<KeyReport>,
    /// The reports of archives that only dial, as the archive at one end last passed them on to the analyst at the other.
    pub diallers: BTreeMap<MachineId, KeyReport>,
    /// The digest of the peer's envelopes when we last pulled all that it had.
    pub pulled: Option<Digest>,
}

impl Keys {
    /// Changes whenever the envelopes here do.
    pub fn envelopes_digest(&mut self) -> [u8; 32] {
        self.envelopes.digest().into()
    }

    /// How the rewrap stands on each archive that can be asked, and has the same roster as this node.
    /// Those that only dial come last, since they get most of their rewraps from the others.
    pub fn rewrap_reports(&self, cx: &Cx) -> Vec<(MachineId, RewrapReport)> {
        let reports = self.archive_reports(cx).into_iter();
        let mut reports: Vec<_> =
            reports.filter_map(|(archive, (_, it))| Some((archive, it.rewraps?))).collect();
        reports.sort_by_key(|(archive, _)| only_dials(cx, *archive));
        reports
    }

    /// Whether some archive has every record and envelope that this analyst has, durably, and no others.
    pub fn are_shared(&mut self, cx: &mut Cx) -> bool {
        cx.role != Role::Analyst
            || cx.roster.is_guest(cx.me())
            || cx.roster.archives().len() == 0
            || self.archives_in_step(cx) > 0
    }

    /// How many have.
    pub fn archives_in_step(&mut self, cx: &Cx) -> usize {
        // Reports do not cover what a store has refused.
        if !self.refused.is_empty() {
            return 0;
        }
        let ours = self.envelopes.digest();
        self.archive_reports(cx).values().filter(|(_, report)| report.envelopes == ours).count()
    }

    /// The latest records that enough archives were ever seen to have, with their envelopes.
    pub fn spread_records(&mut self, cx: &mut Cx) -> Vec<RecordId> {
        self.note_if_spread(cx);
        self.spread.clone()
    }

    /// It is saved, since a laptop that runs for each command by itself exports with no connection.
    fn note_if_spread(&mut self, cx: &mut Cx) {
        let enough = cx.roster.archives().len().clamp(1, COPIES);
        if cx.role == Role::Analyst && self.archives_in_step(cx) >= enough {
            // After a flood, the heads may not lead to every generation.
            self.spread = cx.roster.heads().iter().chain(cx.roster.current_generation()).collect();
            cx.save_state_if_changed(SPREAD_FILE, &self.spread);
        }
    }

    /// The reports that were made under our roster, each with the connection that it came by.
    pub(super) fn archive_reports(&self, cx: &Cx) -> BTreeMap<MachineId, (ConnId, KeyReport)> {
        let (roster, mut found) = (Digest::from(cx.roster.digest()), BTreeMap::new());
        for (conn, open) in cx.conns.archives() {
            let Some(reports) = self.peers.get(&conn) else { continue };
            let own = reports.received.map(|report| (open.peer, report));
            let diallers =
                reports.diallers.clone().into_iter().filter(|(archive, _)| only_dials(cx, *archive));
            for (archive, report) in diallers.chain(own) {
                if report.roster == roster {
                    found.insert(archive, (conn, report));
                }
            }
        }
        found
    }

    /// An archive counts its own capsules. An analyst gives the most that any archive reports, or with none in reach, the
    /// most when it last heard.
    pub fn access(&mut self, cx: &mut Cx, claims: &Claims) -> Access {
        if cx.role == Role::Archive {
            return self.own_access(cx);
        }
        if cx.roster.is_guest(cx.me()) {
            return Access::default();
        }
        self.note_if_ended(cx, claims);
        let last = self.heard.filter(|(generation, ..)| {
            cx.conns.archives().next().is_none() && round(cx) == Some(*generation)
        });
        // Archives that have yet to speak of our roster may well have work to do.
        let unheard = || Access { to_rewrap: self.has_stale_generation(cx).into(), to_erase: 0 };
        let last = last.map(|(_, to_rewrap, to_erase)| Access { to_rewrap, to_erase });
        self.reported_access(cx).or(last).unwrap_or_else(unheard)
    }

    fn reported_access(&self, cx: &Cx) -> Option<Access> {
        let reports = self.rewrap_reports(cx);
        let most = |count: fn(&RewrapReport) -> u64| reports.iter().map(|(_, report)| count(report)).max();
        let may_be_left = self.has_stale_generation(cx) && self.ended != round(cx);
        Some(Access {
            to_rewrap: most(|it| it.to_rewrap)?.max(may_be_left.into()),
            to_erase: most(|it| it.to_erase)?,
        })
    }

    /// A count that has only moved waits for [`Self::save_heard`], since reports come thick and fast during a rewrap.
    pub(super) fn note_access(&mut self, cx: &mut Cx) {
        if cx.role == Role::Analyst
            && self.has_stale_generation(cx)
            && let Some((generation, access)) = round(cx).zip(self.reported_access(cx))
        {
            let before = self.heard.replace((generation, access.to_rewrap, access.to_erase));
            if before.is_none_or(|it| (it.0, it.1 == 0) != (generation, access.to_rewrap == 0)) {
                self.save_heard(cx);
            }
        }
    }

    pub(super) fn save_heard(&self, cx: &mut Cx) {
        cx.save_state_if_changed(HEARD_FILE, &self.heard);
    }

    pub(super) fn has_stale_generation(&self, cx: &Cx) -> bool {
        cx.roster.generations().any(|(generation, _)| !cx.roster.is_closed_to_those_out(generation))
    }

    pub fn on_greeted(&mut self, cx: &mut Cx, conn: ConnId) {
        self.ask_for_relayed(cx, [conn].into_iter());
        let has_no_guest = |peer: &Peer| !cx.roster.is_guest(peer.id) && !cx.roster.is_guest(cx.me());
        if cx.conns.peer(conn).is_some_and(|peer| peer.role != Role::Gateway && has_no_guest(&peer)) {
            self.peers.insert(conn, PeerKeys::default());
            self.send_reports(cx);
        }
    }

    pub fn send_reports(&mut self, cx: &mut Cx) {
        if self.peers.is_empty() || !self.are_durable() {
            return;
        }
        self.note_if_spread(cx);
        let (roster, envelopes) = (cx.roster.digest().into(), self.envelopes.digest());
        let report = KeyReport { roster, envelopes, rewraps: self.rewrap_report(cx) };
        let mut untold = Vec::new();
        for (&conn, reports) in self.peers.iter_mut().filter(|(_, reports)| reports.sent != Some(report)) {
            reports.sent = Some(report);
            untold.push(conn);
        }
        cx.send_all(&untold, &Message::Notes(NoteMessage::Report(report)));
    }

    /// An analyst cannot hear from an archive that only dials, so the others speak for it.
    pub(super) fn send_diallers(&mut self, cx: &mut Cx) {
        let reports = self.archive_reports(cx).into_iter().filter(|(archive, _)| only_dials(cx, *archive));
        let diallers: BTreeMap<_, _> = reports.map(|(archive, (_, report))| (archive, report)).collect();
        for (&conn, reports) in &mut self.peers {
            let is_analyst = cx.conns.get(conn).is_some_and(|open| open.role == Some(Role::Analyst));
            if is_analyst && reports.diallers != diallers {
                reports.diallers = diallers.clone();
                cx.send(conn, &Message::Notes(NoteMessage::Diallers(diallers.clone())));
            }
        }
    }

    /// What peers have may be wanted now, though it has not changed.
    pub(super) fn forget_pulls(&mut self) {
        for peer in self.peers.values_mut() {
            peer.pulled = None;
        }
        self.rounds.note_news();
    }

    pub(super) fn on_report(&mut self, cx: &mut Cx, conn: ConnId, report: KeyReport) {
        self.peers.entry(conn).or_default().received = Some(report);
        if report.rewraps.is_some() {
            self.rounds.note_news();
        }
        self.note_if_spread(cx);
        self.ask_what_is_announced(cx);
        self.note_access(cx);
        self.start_pull(cx);
        cx.wake_by(cx.now);
    }
}

/// Tells one rewrap from the next.
pub(super) fn round(cx: &Cx) -> Option<GenerationId> {
    cx.roster.first_closed_generation().map(|(id, _)| id)
}

fn only_dials(cx: &Cx, archive: MachineId) -> bool {
    cx.roster.member(archive).is_some_and(|it| it.role == Role::Archive && it.address.is_none())
}
