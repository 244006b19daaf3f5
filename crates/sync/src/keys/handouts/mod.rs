//! An archive's part in serving guests. It keeps the handouts that analysts make, and gives each guest its own.
//!
//! `owed` lists the capsules that still need one, and `purge` erases those of guests that are no longer invited.
//! Any analyst can make a handout again, so no receipt rests on one, and one that is lost is simply owed anew.

mod owed;
mod purge;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, Gift, Handout, HandoutHeader, MachineId};
use blindmesh_store::{HandoutSlot, Result};
use bytes::Bytes;

use self::owed::Owed;
use self::purge::Purge;
use super::WRITES;
use super::fellows::fellows_of;
use crate::cx::Cx;
use crate::follower::Claims;
use crate::job::Outcome;
use crate::limits::{BACKLOG_PAUSE_BYTES, HANDOUTS_PER_MESSAGE};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Keyed, Message, NoteMessage};
use crate::{ConnId, Now, Refusal, Reply};

/// From the start of one step of the background work to that of the next.
const STEP_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Handouts {
    pub owed: Owed,
    purge: Purge,
    /// The roster's digest, and how many invitations had run out, when both last began.
    basis: Option<([u8; 32], usize)>,
    step_at: Now,
}

/// Where handouts go once their signatures have been checked.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    /// They came from another archive.
    Here,
    /// An analyst sends each to one archive, which passes it on to the others that may have its capsule.
    HereAndFellows,
    /// They are for an archive that the analyst cannot dial.
    Only(MachineId),
}

impl Handouts {
    /// Works everything out afresh from the store, as after a start or after damage.
    pub(super) fn recount(&mut self, cx: &mut Cx) {
        self.basis = None;
        self.begin_if_outdated(cx);
    }

    pub(super) fn begin_if_outdated(&mut self, cx: &mut Cx) {
        if cx.role != Role::Archive || !cx.roster.has_had_guests() {
            return;
        }
        let over =
            cx.roster.invitations().filter(|(_, invitation)| invitation.is_over(cx.config.now_s())).count();
        let basis = Some((cx.roster.digest(), over));
        if std::mem::replace(&mut self.basis, basis) != basis {
            self.owed.doubt_all(cx.roster);
            self.purge.begin();
            cx.wake_by(cx.now);
        }
    }

    /// Takes a small step, and says whether it did.
    pub(super) fn tick(&mut self, cx: &mut Cx) -> bool {
        let is_due = (self.owed.has_work() || self.purge.has_work()) && cx.is_due(self.step_at);
        if is_due {
            self.purge.step(cx);
            self.owed.step(cx);
            self.step_at = cx.now + STEP_EVERY;
            cx.wake_by(self.step_at);
        }
        is_due
    }

    /// Whether the disk may still have a handout that it should not.
    pub(super) fn may_have_to_erase(&self, cx: &Cx) -> bool {
        self.purge.is_unfinished(cx)
    }

    pub fn on_verified(&mut self, cx: &mut Cx, claims: &Claims, route: Route, handouts: &[Handout]) {
        if let Route::Only(archive) = route {
            return cx.conns.to_archive(archive).into_iter().for_each(|conn| pass_on(cx, conn, handouts));
        }
        let (mut fellows, mut onward) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for handout in handouts {
            // A disk that is full or has failed is reported where that is found out.
            if !is_wanted(cx, handout.header()) || cx.store.writable(WRITES).put_handout(handout).is_err() {
                continue;
            }
            let producer = handout.header().producer;
            self.owed.check_again(cx, producer);
            cx.commit_soon();
            if matches!(route, Route::HereAndFellows) {
                for &conn in &*fellows.entry(producer).or_insert_with(|| fellows_of(cx, claims, producer)) {
                    onward.entry(conn).or_default().push(handout.clone());
                }
                cx.commit_now();
            }
        }
        onward.into_iter().for_each(|(conn, handouts)| pass_on(cx, conn, &handouts));
    }
}

/// They are taken before the sender's next frame, so that any later answer shows an analyst that we have them.
pub(super) fn on_handouts(cx: &mut Cx, from: Peer, archive: MachineId, handouts: Vec<Bytes>) -> Handled {
    let route = match (archive == cx.me(), from.is_archive()) {
        _ if cx.role != Role::Archive => return Err(Refusal::Unexpected),
        (true, true) => Route::Here,
        (true, false) => Route::HereAndFellows,
        (false, false) => Route::Only(archive),
        (false, true) => return Err(Refusal::Unexpected),
    };
    let parsed = handouts.into_iter().map(|bytes| Handout::parse_trusted(bytes).or(Err(Refusal::BadNote)));
    let (mut handouts, mesh) = (parsed.collect::<std::result::Result<Vec<_>, _>>()?, cx.roster.mesh());
    handouts.retain(|handout| matches!(route, Route::Only(_)) || is_wanted(cx, handout.header()));
    cx.check(from.conn, move || {
        let are_signed = handouts.iter().all(|handout| handout.verify(mesh).is_ok());
        Outcome::VerifiedHandouts(route, are_signed.then_some(handouts).ok_or(Refusal::BadNote))
    });
    Ok(())
}

/// Sends handouts that are for `archive`, which need not be the one at the other end.
pub(super) fn send(cx: &mut Cx, conn: ConnId, archive: MachineId, handouts: &[Handout]) {
    for lot in handouts.chunks(HANDOUTS_PER_MESSAGE) {
        let handouts = lot.iter().map(|handout| handout.bytes().clone()).collect();
        cx.send(conn, &Message::Notes(NoteMessage::Handouts { archive, handouts }));
    }
}

/// What finds no room stays owed there, and is handed out again.
fn pass_on(cx: &mut Cx, conn: ConnId, handouts: &[Handout]) {
    if let Some(peer) = cx.conns.peer(conn).filter(|_| cx.out.queued_bytes(conn) < BACKLOG_PAUSE_BYTES / 2) {
        send(cx, conn, peer.id, handouts);
    }
}

/// A capsule as a guest gets it: with its handout if that is here, and with nothing that an analyst's key would open.
pub(crate) fn keyed_for_guest(cx: &mut Cx, guest: MachineId, id: CapsuleId) -> Result<Option<Keyed>> {
    let Some(summary) = cx.store.capsule_summary(&id)? else { return Ok(None) };
    // Both are asked for before any error is given, so that they are fetched together if they are cold.
    let (capsule, handout) =
        (cx.store.capsule(&id), cx.store.handout(HandoutSlot::of_seed(guest, summary.producer, id)));
    let handout = handout?.filter(|it| is_for_a_guest(cx, it.header())).map(|it| it.bytes().to_vec().into());
    Ok(capsule?.map(|capsule| Keyed { handout, ..capsule.without_reader_seal().to_bytes().into() }))
}

/// Answers [`Query::Manifests`](crate::Query::Manifests).
pub(crate) fn manifests_for_guest(cx: &mut Cx, guest: MachineId, producer: MachineId) -> Result<Reply> {
    let slots =
        Vec::from_iter(cx.roster.librarians().map(|it| HandoutSlot::of_manifest(guest, producer, it)));
    let read = Vec::from_iter(slots.into_iter().map(|slot| cx.store.handout(slot)));
    let found = read.into_iter().filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
    Ok(Reply::Manifests(
        found.iter().filter(|it| is_for_a_guest(cx, it.header())).map(|it| it.bytes().clone()).collect(),
    ))
}

/// Whether its guest is invited to its producer, by our roster and our clock.
fn is_for_a_guest(cx: &Cx, HandoutHeader { guest, producer, .. }: HandoutHeader) -> bool {
    cx.roster.is_invited_to(guest, producer)
        && cx.roster.invitation(guest).is_some_and(|it| !it.is_over(cx.config.now_s()))
}

fn is_wanted(cx: &Cx, new: HandoutHeader) -> bool {
    let is_better = match cx.store.handout_header(HandoutSlot::of(new)) {
        Ok(None) => true,
        Ok(Some(old)) => match (old.gift, new.gift) {
            (Gift::Manifest(old_positions), Gift::Manifest(new_positions)) => old_positions < new_positions,
            _ => !is_by_an_analyst(cx.roster, old),
        },
        Err(_) => false,
    };
    is_better && is_by_an_analyst(cx.roster, new) && is_for_a_guest(cx, new)
}

/// Only its guest can tell a handout from garbage. So one by a laptop that is out is served only until another replaces it.
fn is_by_an_analyst(roster: &Roster, header: HandoutHeader) -> bool {
    roster.member(header.author).is_some_and(|author| author.role == Role::Analyst)
}
