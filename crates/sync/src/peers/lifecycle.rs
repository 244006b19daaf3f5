//! Which connections are kept: when a new one opens, and when one goes quiet.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Conn;
use super::crowd::displaced_by;
use crate::cx::Cx;
use crate::limits::{
    CONNS_PER_PEER, HEARTBEAT, LIVE_FOR, OUTSIDER_CONNS, OUTSIDER_SILENCE, OUTSIDER_STAY, PARCEL_SILENCE,
    heartbeat_among,
};
use crate::{ConnId, Embargo, Refusal};

/// Connections that open this close together, in opposite directions, are two archives dialling at once.
const CROSSED_DIALS: Duration = Duration::from_secs(2);
/// A publisher that dials again has given up on any connection that was quiet for this long.
const SUPERSEDED: Duration = Duration::from_millis(500);

/// A newcomer needs a few round trips to learn what we lack, and to send the records that admit it.
const OUTSIDER_ROUND_TRIPS: u32 = 6;

/// The role in which we deal with a peer: none, unless both of us are members and one is an archive.
/// A guest plays an analyst's part, less what `engine/guests.rs` forbids it.
pub(crate) fn role_of(cx: &Cx, peer: MachineId) -> Option<Role> {
    // A machine that a thief has admitted again as a gateway cannot act as one. It still has records to trade.
    let true_role =
        |id| cx.roster.member(id).map(|it| it.role).filter(|&it| cx.roster.role_asked_by(id) == Some(it));
    let role = true_role(cx.me()).and(true_role(peer))?;
    let role = if role.reads() { Role::Analyst } else { role };
    (cx.role == Role::Archive || role == Role::Archive).then_some(role)
}

/// The connections that a new one replaces. `None` if it is the new one that has to go.
///
/// One that `is_in_use` follows us, awaits receipts, or is a gateway's call on us as its witness. It may be a
/// clone's, and quiet with good reason.
pub(crate) fn replaced_by(cx: &Cx, new: &Conn, is_in_use: impl Fn(ConnId) -> bool) -> Option<Vec<ConnId>> {
    match new.role {
        _ if new.peer == cx.me() => None,
        None => {
            // The oldest gives way, so that strangers cannot keep out a newly admitted machine by sitting still.
            // It is one from the address that has the most, so that they cannot do so by coming often either.
            let outsiders =
                Vec::from_iter(cx.conns.iter().filter(|(_, it)| it.role.is_none() && !it.dialled));
            let origins = outsiders.iter().map(|(_, conn)| conn.origin).chain([new.origin]);
            let oldest =
                (outsiders.len() >= OUTSIDER_CONNS).then(|| first_of_the_commonest(origins)).flatten();
            Some(Vec::from_iter(oldest.and_then(|place| outsiders.get(place)).map(|&(id, _)| id)))
        }
        Some(Role::Archive) => {
            let old = cx.conns.to_archive(new.peer);
            let is_outranked =
                old.and_then(|old| cx.conns.get(old)).is_some_and(|old| outranks(cx, old, new));
            (!is_outranked).then(|| old.or_else(|| displaced_by(cx, new.peer)).into_iter().collect())
        }
        Some(_) => {
            let excess = (cx.conns.of_peer(new.peer).count() + 1).saturating_sub(CONNS_PER_PEER);
            let older = cx.conns.of_peer(new.peer).enumerate();
            let superseded = older
                .filter(|&(n, (id, old))| n < excess || !is_in_use(id) && cx.now > old.heard_at + SUPERSEDED);
            Some(superseded.map(|(_, (id, _))| id).collect())
        }
    }
}

/// The first place at which the commonest of these stands.
pub fn first_of_the_commonest<T: Ord>(all: impl Iterator<Item = T>) -> Option<usize> {
    let mut tally = BTreeMap::new();
    all.enumerate().for_each(|(place, it)| tally.entry(it).or_insert((0, Reverse(place))).0 += 1_usize);
    tally.into_values().max().map(|(_, Reverse(place))| place)
}

/// When two archives dial each other at once, both keep the one that the lower key dialled. However slow the line or the
/// peer, the two have also crossed if its greeting has yet to come on the first.
fn outranks(cx: &Cx, old: &Conn, new: &Conn) -> bool {
    let is_young = old.their_heads.is_none() || cx.now < old.opened_at + CROSSED_DIALS;
    let crossed = old.dialled != new.dialled && is_young;
    crossed && old.dialled == (cx.me() < old.peer)
}

/// Closes those that do not read, or have been quiet for too long. An idle gateway's connection never
/// expires: keeping it costs the radio nothing.
pub(crate) fn expire(cx: &mut Cx, is_mid_parcel: impl Fn(ConnId) -> bool) {
    for (id, conn) in cx.conns.iter() {
        let silent_for = cx.now.saturating_sub(conn.heard_at);
        let has_expired = match conn.role {
            None if conn.is_witness => false,
            None => silent_for > OUTSIDER_SILENCE + 2 * conn.rtt || has_overstayed(cx, conn),
            // Heartbeats see to those.
            Some(Role::Archive) => false,
            Some(Role::Analyst | Role::Guest) => {
                silent_for > 2 * LIVE_FOR + (heartbeat_among(cx.roster.archives().len()) - HEARTBEAT)
            }
            Some(Role::Gateway) => silent_for > PARCEL_SILENCE && is_mid_parcel(id),
        };
        if has_expired || cx.out.is_overflowing(id) {
            if cx.roster.member(conn.peer).is_none() && !conn.dialled {
                cx.count_refusal(conn.peer, Refusal::Outsider);
            }
            cx.close(id, false);
        }
    }
    cx.out.longest_queues_beyond_bound().into_iter().for_each(|id| cx.close(id, false));
}

/// If it is we who are out, a member may be sending the records that let us back in, over a slow radio.
/// So may an archive that we take to be out, once it has shown us a restatement.
fn has_overstayed(cx: &Cx, outsider: &Conn) -> bool {
    let is_needed = outsider.dialled && cx.embargo == Some(Embargo::Awaited);
    let stay = OUTSIDER_STAY.max(OUTSIDER_ROUND_TRIPS * outsider.rtt);
    !is_needed && cx.roster.member(outsider.peer).is_none() && cx.now > outsider.opened_at + stay
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};
    use crate::news::News;

    fn replaced(kit: &mut Kit, peer: &str, dialled: bool, is_in_use: bool) -> Option<Vec<ConnId>> {
        let (role, heads) = (role_of(&kit.cx(), id(peer)), kit.roster.heads().clone());
        let new = Conn::new(id(peer), role, heads, dialled.then_some(Duration::ZERO), kit.now);
        replaced_by(&kit.cx(), &new, |_| is_in_use)
    }

    #[test]
    fn two_archives_that_dial_each_other_at_once_keep_the_same_connection() {
        let keeps_its_own_dial = |me, other| {
            let mut kit = Kit::new(me);
            kit.connect(other);
            replaced(&mut kit, other, true, false).is_some()
        };
        assert_ne!(
            keeps_its_own_dial(ARCHIVES[0], ARCHIVES[1]),
            keeps_its_own_dial(ARCHIVES[1], ARCHIVES[0])
        );
    }

    #[test]
    fn a_dial_crosses_one_that_is_not_yet_greeted_however_late_and_replaces_one_that_is() {
        let (lower, higher) =
            (ARCHIVES.into_iter().min_by_key(|it| id(it)), ARCHIVES.into_iter().max_by_key(|it| id(it)));
        for is_greeted in [false, true] {
            let mut kit = Kit::new(lower.unwrap());
            let (old, heads) = (kit.connect(higher.unwrap()), kit.roster.heads().clone());
            let open = kit.conns.get_mut(old).unwrap();
            (open.dialled, open.their_heads) = (true, is_greeted.then_some(heads));
            kit.advance(3 * CROSSED_DIALS);
            assert_eq!(replaced(&mut kit, higher.unwrap(), false, false), is_greeted.then(|| vec![old]));
        }
    }

    #[test]
    fn a_gateway_that_dials_again_replaces_its_quiet_connection_unless_that_is_in_use() {
        let mut kit = Kit::new(ARCHIVES[0]);
        let old = kit.connect(GATEWAYS[0]);
        kit.advance(2 * SUPERSEDED);
        assert_eq!(replaced(&mut kit, GATEWAYS[0], false, false), Some(vec![old]));
        assert_eq!(replaced(&mut kit, GATEWAYS[0], false, true), Some(vec![]));
    }

    #[test]
    fn a_stranger_may_not_stay_but_a_member_that_brings_us_back_in_may() {
        let mut kit = Kit::new(GATEWAYS[0]);
        let (stranger, archive) = (kit.connect("stranger"), kit.connect(ARCHIVES[0]));
        kit.advance(2 * OUTSIDER_STAY);
        for conn in [stranger, archive] {
            let open = kit.conns.get_mut(conn).unwrap();
            (open.role, open.heard_at) = (None, kit.now);
        }
        expire(&mut kit.cx(), |_| false);
        assert!(matches!(kit.news()[..], [News::Close { conn, .. }] if conn == stranger));
    }

    #[test]
    fn silence_ends_a_strangers_connection_and_not_an_idle_gateways() {
        let mut kit = Kit::new(ARCHIVES[0]);
        let (stranger, _) = (kit.connect("stranger"), kit.connect(GATEWAYS[0]));
        kit.advance(2 * PARCEL_SILENCE);
        expire(&mut kit.cx(), |_| false);
        assert!(matches!(kit.news()[..], [News::Close { conn, .. }] if conn == stranger));
    }
}
