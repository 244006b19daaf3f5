//! Whom a follower asks for all reports, in a fleet where it would be too much to get those from every archive.
//!
//! It asks the first few that it meets. Every other archive sends only the visits that it had itself, and a digest of its alarms.
//! If that differs from ours, that archive is asked too. So one honest archive in reach is enough for each alarm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cx::Cx;
use crate::wire::{Message, PartDigest};
use crate::{ConnId, Now};

/// With up to so many machines, every archive sends all.
const SMALL_FLEET: usize = 128;
/// How many archives are asked at once, and again of those that have one digest. One of them may lie.
const ASKED: usize = 2;
/// The time that one answer gets to make the next question needless.
const PAUSE: Duration = Duration::from_secs(1);

pub(super) fn is_large_fleet(cx: &Cx) -> bool {
    !cx.is_small_mesh() && cx.roster.machines().nth(SMALL_FLEET).is_some()
}

#[derive(Default)]
pub(super) struct Exchange {
    /// The archives that we have asked, each with the digest for which we did.
    asked: BTreeMap<ConnId, Option<PartDigest>>,
    unasked: BTreeMap<ConnId, PartDigest>,
    /// The last to be asked, and when.
    latest: Option<(ConnId, Now)>,
    /// The followers that have been sent all.
    served: BTreeSet<ConnId>,
}

impl Exchange {
    pub fn on_opened(&mut self, cx: &mut Cx, conn: ConnId) {
        if is_large_fleet(cx) && self.asked.len() < ASKED {
            self.ask(cx, conn, None);
        }
    }

    pub fn on_digest(&mut self, conn: ConnId, digest: PartDigest) {
        if !self.asked.contains_key(&conn) {
            self.unasked.insert(conn, digest);
        }
    }

    /// Asks the next archive whose alarms are not `ours`.
    pub fn tick(&mut self, cx: &mut Cx, ours: impl FnOnce(&Cx) -> PartDigest) {
        let is_awaited = |(conn, at)| {
            cx.conns.get(conn).is_some_and(|open| cx.now < at + PAUSE + 2 * open.rtt.min(4 * PAUSE))
        };
        if self.unasked.is_empty() || self.latest.is_some_and(is_awaited) {
            return;
        }
        let ours = ours(cx);
        let is_needed = |digest: PartDigest| {
            digest != ours && self.asked.values().filter(|&&it| it == Some(digest)).count() < ASKED
        };
        if let Some((conn, digest)) =
            std::iter::from_fn(|| self.unasked.pop_first()).find(|it| is_needed(it.1))
        {
            self.ask(cx, conn, Some(digest));
        }
    }

    fn ask(&mut self, cx: &mut Cx, conn: ConnId, digest: Option<PartDigest>) {
        self.asked.insert(conn, digest);
        self.latest = Some((conn, cx.now));
        cx.send(conn, &Message::WantReports);
    }

    /// Whether a follower has yet to be sent all. From now on it has been.
    pub fn serves(&mut self, conn: ConnId) -> bool {
        self.served.insert(conn)
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.asked.remove(&conn);
        self.unasked.remove(&conn);
        self.served.remove(&conn);
    }
}
