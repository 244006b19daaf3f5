//! An archive's side of a gateway's inquiry at its start: see `publisher/findings.rs`.
//!
//! A storm brings thousands at once. Each needs a read that began after it came, so all that are waiting share the next.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::{Heads, MachineId};

use super::{CallId, Certainty, Lists, Roll};
use crate::collector::{Collector, usual_rank};
use crate::cx::Cx;
use crate::limits::{COPIES, INQUIRIES_PER_ARCHIVE, SILENCE};
use crate::membership::rosters_needed;
use crate::peers::{Conn, Peer};
use crate::wire::{Finding, Message, Search};
use crate::{ConnId, Nonce, Now};

/// How long other archives get to answer before more are asked.
const ASK_MORE_AFTER: Duration = Duration::from_millis(500);
/// A read may wait for seconds for one silent archive. The next begins beside it after this long.
const NEXT_READ_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Inquiries {
    /// Those that wait for the next read, and for each that is under way.
    waiting: BTreeMap<ConnId, Vec<Nonce>>,
    reading: BTreeMap<CallId, BTreeMap<ConnId, Vec<Nonce>>>,
    last_read_began: Now,
    /// Each of our own gateways' latest, by its nonce.
    gatherings: BTreeMap<Nonce, Gathering>,
}

struct Gathering {
    gateway: Peer,
    /// Each with the heads that it signed.
    found: Collector<(Finding, Heads)>,
}

impl Inquiries {
    pub fn on_inquiry(&mut self, cx: &mut Cx, asker: Peer, nonce: Nonce) {
        let waiting = self.waiting.entry(asker.conn).or_default();
        if !asker.is_archive() {
            waiting.clear();
            self.gatherings.retain(|_, gathering| gathering.gateway.conn != asker.conn);
            self.gatherings
                .entry(nonce)
                .or_insert(Gathering { gateway: asker, found: Collector::new(cx.now) });
        }
        if waiting.len() < INQUIRIES_PER_ARCHIVE {
            waiting.push(nonce);
        }
        cx.wake_by(cx.now);
    }

    /// Says whether to make a read now. It must end within twice [`SILENCE`].
    #[must_use]
    pub fn advance(&mut self, cx: &mut Cx, lists: &Lists) -> bool {
        self.gatherings.retain(|&nonce, gathering| gathering.advance(cx, lists, nonce));
        !self.waiting.is_empty()
            && (self.reading.is_empty() || cx.is_due(self.last_read_began + NEXT_READ_AFTER))
    }

    pub fn on_read_begun(&mut self, now: Now, call: CallId) {
        self.reading.insert(call, std::mem::take(&mut self.waiting));
        self.last_read_began = now;
    }

    pub fn on_read(&mut self, cx: &mut Cx, call: CallId, roll: &Roll) {
        let search = match roll.certainty {
            Certainty::Uncertain => Search::Uncertain,
            _ if roll.is_thorough => Search::Thorough,
            _ => Search::Certain,
        };
        for (conn, nonces) in self.reading.remove(&call).into_iter().flatten() {
            let Some(asker) = cx.conns.peer(conn) else { continue };
            for nonce in nonces {
                let finding = Finding::sign(cx.signer, nonce, search, cx.roster.heads());
                if asker.is_archive() {
                    cx.send(conn, &Message::Found(nonce, finding));
                } else if let Some(gathering) = self.gatherings.get_mut(&nonce) {
                    gathering.found.add(cx.me(), (finding, cx.roster.heads().clone()));
                }
            }
        }
        cx.wake_by(cx.now);
    }

    pub fn on_found(&mut self, cx: &mut Cx, archive: MachineId, nonce: Nonce, finding: Finding) {
        if let Some(gathering) = self.gatherings.get_mut(&nonce)
            && gathering.found.unanswered().any(|it| it == archive)
            && let Some((_, heads)) =
                finding.verify(nonce, &Heads::default(), cx.roster).filter(|it| it.0 == archive)
        {
            gathering.found.add(archive, (finding, heads));
            cx.wake_by(cx.now);
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.waiting.remove(&conn);
    }
}

impl Gathering {
    /// False once there is nothing more to do.
    fn advance(&mut self, cx: &mut Cx, lists: &Lists, nonce: Nonce) -> bool {
        let Some(open) = cx.conns.get(self.gateway.conn) else { return false };
        // A gateway believes an archive that is on no list yet only once most of its fellows have started. So those come last.
        let needed = rosters_needed(cx.roster);
        let in_reach = cx.conns.archives().map(|(_, open)| open.peer).chain([cx.me()]);
        let are_too_few_listed = in_reach.filter(|&it| lists.contains(it)).take(needed).count() < needed;
        let may_sign = |archive| are_too_few_listed || lists.contains(archive);
        let ours = self.found.answers().get(&cx.me()).map(|(finding, _)| finding.search > Search::Uncertain);
        // If our own read was certain, an archive that says otherwise must not cost the gateway its start, unless all do.
        let is_choosy = ours == Some(true) && cx.now < self.found.began_at + 2 * SILENCE;
        // Heads that we cannot supply would make the gateway take us for the one who withholds them.
        let is_usable = |&(&archive, (it, heads)): &(&MachineId, &(Finding, Heads))| {
            may_sign(archive) && cx.roster.knows(heads) && (it.search > Search::Uncertain || !is_choosy)
        };
        let has_no_seat = |archive| !cx.roster.seats().holders.contains(&archive);
        let mut usable = Vec::from_iter(self.found.answers().iter().filter(is_usable));
        if ours.is_some() && usable.len() >= needed && !(is_choosy && self.awaits_seats(cx)) {
            usable.sort_by_key(|&(&archive, (it, _))| {
                (it.search == Search::Uncertain, has_no_seat(archive), Reverse(it.search))
            });
            let findings = usable[..needed].iter().map(|(_, (it, _))| it.in_brief(&open.our_heads)).collect();
            cx.send(self.gateway.conn, &Message::Findings(findings));
            return false;
        }
        if self.found.is_due(cx) {
            let rank = |open: &Conn| {
                may_sign(open.peer).then(|| (has_no_seat(open.peer), usual_rank(cx, self.gateway.id, open)))
            };
            // A spare too, since any may have failed unnoticed.
            let conns = self.found.choose(cx, COPIES, rank);
            cx.send_all(&conns, &Message::Inquiry(nonce));
            self.found.allow(cx, ASK_MORE_AFTER.max(self.found.age(cx.now)));
        }
        self.found.age(cx.now) < 4 * SILENCE
    }

    /// Whether the holders of seats may yet give the thorough findings that would spare the gateway its dials.
    fn awaits_seats(&self, cx: &Cx) -> bool {
        let Some(seats) = cx.roster.seats_known_to(self.gateway.id) else { return false };
        let answers = Vec::from_iter(seats.holders.iter().filter_map(|it| self.found.answers().get(it)));
        let thorough = answers
            .iter()
            .filter(|(it, heads)| it.search == Search::Thorough && cx.roster.knows(heads))
            .count();
        let failed = answers.len() - thorough;
        let is_in_reach = |archive| archive == cx.me() || cx.conns.to_archive(archive).is_some();
        let in_reach = seats.holders.iter().filter(|&&it| is_in_reach(it)).count();
        // Once a few have failed, so will the rest.
        thorough < COPIES && failed < COPIES && in_reach >= COPIES + failed && seats.are_most(is_in_reach)
    }
}
