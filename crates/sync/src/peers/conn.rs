//! What we keep for each connection.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Capsule, Heads, MachineId, RecordId};

use super::Penalties;
use super::delay::LineDelay;
use super::frames::FrameQueue;
use super::tab::Tabs;
use crate::limits::{FIRST_WORD, PENALTY, SILENCE};
use crate::line::Lead;
use crate::{ConnId, Now};

/// Stands for the round trip of a peer that has yet to answer a heartbeat.
const UNMEASURED: Duration = Duration::from_secs(3600);
/// An archive that is this little farther away than the nearest is as good a partner.
const AS_NEAR: Duration = Duration::from_millis(10);

/// The member at the far end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Peer {
    pub conn: ConnId,
    pub id: MachineId,
    pub role: Role,
}

impl Peer {
    pub fn is_archive(self) -> bool {
        self.role == Role::Archive
    }
}

/// One connection, after TLS.
pub(crate) struct Conn {
    pub peer: MachineId,
    /// The peer's role, if both ends are members. If not, only roster records pass. A change of
    /// standing ends the connection, so this never changes.
    pub role: Option<Role>,
    pub dialled: bool,
    /// Where it came from, if the peer dialled and the driver can tell.
    pub origin: Option<IpAddr>,
    /// A gateway dialled it as a witness. It then has no role, and lasts until the gateway ends it.
    pub is_witness: bool,
    pub opened_at: Now,
    /// When a byte last arrived, and when a frame was last complete.
    pub heard_at: Now,
    pub framed_at: Now,
    /// How many bytes have arrived, if the driver counts them.
    pub received_bytes: u64,
    /// Those of them that have come since a frame was last complete.
    pub unframed_bytes: u64,
    pub sent_at: Now,
    pub rtt: Duration,
    /// The quickest heartbeat so far, which says how far away the peer is.
    pub least_rtt: Duration,
    /// It has answered a ping of this time, and so has read all that we sent before.
    pub has_read_until: Now,
    /// When we last pinged it to find out whether it had failed along with another.
    pub checked_at: Now,
    /// When this laptop first asked it something, since it last spoke.
    pub asked_at: Cell<Now>,
    /// It is an archive whose uplink is thin, so it is the last choice to take a first copy.
    pub is_thin: bool,
    /// It is an archive whose own visitors fill its line just now.
    pub is_crowded: bool,
    /// Between two archives, if either cannot see what the other has received.
    pub lead: Option<Lead>,

    /// The heads that the peer last declared. `None` until its `Hello`.
    pub their_heads: Option<Heads>,
    /// The heads that we last declared.
    pub our_heads: Heads,
    /// An admin's record that it has sent to this gateway, which could not take it yet.
    pub untaken: Option<RecordId>,
    /// The last capsules that it has uploaded whose seals this archive had erased, and did not store again.
    pub seals: Vec<Capsule>,

    pub frames: FrameQueue,
}

impl Conn {
    /// `dial_rtt` is the round trip that our dial showed, or `None` if the peer dialled.
    pub fn new(
        peer: MachineId,
        role: Option<Role>,
        heads: Heads,
        dial_rtt: Option<Duration>,
        now: Now,
    ) -> Self {
        Self {
            peer,
            role,
            dialled: dial_rtt.is_some(),
            origin: None,
            is_witness: false,
            opened_at: now,
            heard_at: now,
            framed_at: now,
            received_bytes: 0,
            unframed_bytes: 0,
            sent_at: now,
            rtt: dial_rtt.unwrap_or(Duration::from_millis(500)),
            least_rtt: UNMEASURED,
            has_read_until: Now::ZERO,
            checked_at: Now::ZERO,
            asked_at: Cell::default(),
            is_thin: false,
            is_crowded: false,
            lead: None,
            their_heads: None,
            our_heads: heads,
            untaken: None,
            seals: Vec::new(),
            frames: FrameQueue::default(),
        }
    }

    pub fn is_archive(&self) -> bool {
        self.role == Some(Role::Archive)
    }

    pub fn measured_least_rtt(&self) -> Option<Duration> {
        (self.least_rtt != UNMEASURED).then_some(self.least_rtt)
    }

    /// Whether it has been silent since we checked on it.
    pub fn is_being_checked(&self) -> bool {
        self.heard_at < self.checked_at
    }

    pub fn note_asked(&self, now: Now) {
        if self.heard_at >= self.asked_at.get() {
            self.asked_at.set(now);
        }
    }

    /// Whether it has been asked something, and has said nothing at all for longer than a healthy peer would.
    pub fn is_overdue(&self, now: Now) -> bool {
        self.heard_at < self.asked_at.get() && now > self.asked_at.get() + self.first_word_time()
    }

    /// How soon a healthy peer says something, once it has been sent a request.
    pub fn first_word_time(&self) -> Duration {
        FIRST_WORD + 2 * self.rtt
    }

    /// How long the peer may be silent, while we wait for it, before we give up.
    pub fn silence_timeout(&self) -> Duration {
        SILENCE + 3 * self.rtt
    }
}

/// The open connections.
#[derive(Default)]
pub(crate) struct Conns {
    open: BTreeMap<ConnId, Conn>,
    by_peer: BTreeSet<(MachineId, ConnId)>,
    /// The one connection to each archive, while both ends are members.
    archives: BTreeMap<MachineId, ConnId>,
    penalties: Penalties,
    /// Empty, except on a gateway.
    pub tabs: Tabs,
    pub line_delay: LineDelay,
    /// All that has been sent, on every connection that there has been.
    pub sent_bytes: u64,
}

impl Conns {
    pub fn get(&self, id: ConnId) -> Option<&Conn> {
        self.open.get(&id)
    }

    /// `None` if the connection has closed, or either end is not a member.
    pub fn peer(&self, conn: ConnId) -> Option<Peer> {
        self.get(conn).and_then(|open| Some(Peer { conn, id: open.peer, role: open.role? }))
    }

    pub fn get_mut(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.open.get_mut(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnId, &Conn)> {
        self.open.iter().map(|(&id, conn)| (id, conn))
    }

    pub fn ids(&self) -> Vec<ConnId> {
        self.open.keys().copied().collect()
    }

    /// A peer's connections, oldest first.
    pub fn of_peer(&self, peer: MachineId) -> impl Iterator<Item = (ConnId, &Conn)> {
        let ids = self.by_peer.range((peer, ConnId(0))..=(peer, ConnId(u64::MAX)));
        ids.map(|&(_, id)| (id, &self.open[&id]))
    }

    pub fn to_archive(&self, archive: MachineId) -> Option<ConnId> {
        self.archives.get(&archive).copied()
    }

    pub fn archives(&self) -> impl Iterator<Item = (ConnId, &Conn)> {
        self.archives.values().map(|&id| (id, &self.open[&id]))
    }

    pub fn archive_count(&self) -> usize {
        self.archives.len()
    }

    /// The longest round trip at which an archive counts as near.
    pub fn near_rtt(&self) -> Duration {
        let nearest = self.archives().map(|(_, conn)| conn.least_rtt).min().unwrap_or_default();
        nearest + nearest / 8 + AS_NEAR
    }

    /// How far away the usual archive is.
    pub fn median_least_rtt(&self) -> Duration {
        let mut all = Vec::from_iter(self.archives().map(|(_, conn)| conn.least_rtt));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    pub fn archive_ids(&self) -> Vec<ConnId> {
        self.archives.values().copied().collect()
    }

    pub fn insert(&mut self, id: ConnId, conn: Conn) {
        if conn.is_archive() {
            self.archives.insert(conn.peer, id);
        }
        self.tabs.on_opened(conn.peer);
        self.by_peer.insert((conn.peer, id));
        self.open.insert(id, conn);
    }

    pub fn remove(&mut self, id: ConnId) -> Option<Conn> {
        let conn = self.open.remove(&id)?;
        self.by_peer.remove(&(conn.peer, id));
        if self.to_archive(conn.peer) == Some(id) {
            self.archives.remove(&conn.peer);
        }
        Some(conn)
    }

    /// The round trip that a laptop allows any archive. All share its line, so one that was quick before that filled up
    /// is now as slow as most, and may have lost a packet too. Archives tune their lines otherwise.
    pub fn shared_rtt(&self, role: Role, now: Now) -> Duration {
        if role != Role::Analyst {
            return Duration::ZERO;
        }
        let mut all = Vec::from_iter(self.archives().map(|(_, conn)| conn.rtt));
        all.sort_unstable();
        let median = all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        2 * median.max(self.line_delay.get(now))
    }

    /// Takes in how long a heartbeat took.
    pub fn note_rtt(&mut self, id: ConnId, sample: Duration) {
        let Some(conn) = self.open.get_mut(&id) else { return };
        conn.rtt = if conn.least_rtt == UNMEASURED { sample } else { (3 * conn.rtt + sample) / 4 };
        conn.least_rtt = conn.least_rtt.min(sample);
    }

    pub fn penalise(&mut self, id: ConnId, now: Now) {
        if let Some(conn) = self.open.get(&id) {
            self.penalties.add(conn.peer, now, PENALTY);
        }
    }

    pub fn set_thin(&mut self, is_thin: impl Fn(ConnId) -> bool) {
        for (&id, conn) in &mut self.open {
            conn.is_thin = is_thin(id);
        }
    }

    pub fn set_crowded(&mut self, is_crowded: impl Fn(ConnId) -> bool) {
        for id in self.archives.values() {
            self.open.entry(*id).and_modify(|conn| conn.is_crowded = is_crowded(*id));
        }
    }

    /// Whether a peer is the last choice for anything: it has a penalty, or may have failed.
    pub fn is_unreliable(&self, conn: &Conn, now: Now) -> bool {
        self.penalties.has(conn.peer, now) || conn.is_being_checked() || conn.is_overdue(now)
    }

    /// Begins to check on the archives that have been silent since that time, and says which are to be pinged.
    pub fn begin_checks(&mut self, silent_since: Now, now: Now) -> Vec<ConnId> {
        let is_due = |(_, conn): &(ConnId, &Conn)| conn.heard_at < silent_since && !conn.is_being_checked();
        let due: Vec<_> = self.archives().filter(is_due).map(|(id, _)| id).collect();
        for id in &due {
            self.open.entry(*id).and_modify(|conn| conn.checked_at = now);
        }
        due
    }

    pub fn hold(&mut self, id: ConnId) {
        if let Some(conn) = self.get_mut(id) {
            conn.frames.set_checking(true);
        }
    }
}
