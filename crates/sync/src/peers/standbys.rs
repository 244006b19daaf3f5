//! The two archives that stand by while a gateway uploads to this one.
//!
//! They are forwarded the upload as it arrives, they are the first choice as partners, and the gateway is told to turn to
//! them. So a failover finds all that was sent, and nothing is sent for that purpose alone.

use std::time::Duration;

use blindmesh_seal::MachineId;

use super::{Conn, listens, share_site, succession};
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::STANDBYS;

/// A receipt from farther away than this would cost more than a radio's round trip hides.
const TOO_FAR: Duration = Duration::from_millis(200);
/// Far archives are preferred only if they are one in this many, since between them they get a copy of everything.
const FAR_SHARE: usize = 4;

/// The best comes first. It is at another site, or far from us if ours is not declared, since neighbours fail together.
pub(crate) fn standbys(cx: &Cx, gateway: MachineId) -> Vec<ConnId> {
    let class =
        |open: &Conn| (open.is_being_checked(), !cx.shares.is_keeper(gateway, open.peer), open.is_thin);
    let mut ranked = contenders(cx, gateway);
    ranked.sort_by_cached_key(|(_, open)| (class(open), succession(cx, gateway, cx.me(), open.peer)));
    let alike = ranked.iter().take_while(|(_, open)| class(open) == class(ranked[0].1)).count();
    if let Some(&first_far) = far_places(cx, &ranked[..alike]).first() {
        ranked[..=first_far].rotate_right(1);
    }
    let is_at_third_site = |(_, open): &(ConnId, &Conn)| {
        !share_site(cx.roster, open.peer, cx.me()) && !share_site(cx.roster, open.peer, ranked[0].1.peer)
    };
    if let Some(place) = ranked[..alike].iter().skip(1).position(is_at_third_site) {
        ranked[1..=1 + place].rotate_right(1);
    }
    ranked.into_iter().take(STANDBYS).map(|(conn, _)| conn).collect()
}

/// An archive that is far from us, if all these holders of a gateway's batch are our neighbours. It is none that `is_late`.
pub(crate) fn far_from(
    cx: &Cx,
    gateway: MachineId,
    holders: &[MachineId],
    is_late: impl Fn(ConnId) -> bool,
) -> Option<ConnId> {
    let near_rtt = cx.conns.near_rtt();
    let is_near = |conn| cx.conns.get(conn).is_some_and(|open| open.least_rtt <= near_rtt);
    if !holders.iter().all(|&it| it == cx.me() || cx.conns.to_archive(it).is_some_and(is_near)) {
        return None;
    }
    let archives = contenders(cx, gateway);
    let far = far_places(cx, &archives).into_iter().map(|place| archives[place]);
    let fit = far.filter(|&(conn, open)| !is_late(conn) && !open.is_thin && !open.is_crowded);
    fit.min_by_key(|(_, open)| (open.is_being_checked(), succession(cx, gateway, cx.me(), open.peer)))
        .map(|it| it.0)
}

/// The places of those that are far, if distance is all that we have to go by, and enough of them are.
fn far_places(cx: &Cx, archives: &[(ConnId, &Conn)]) -> Vec<usize> {
    let near_rtt = cx.conns.near_rtt();
    let is_far = |open: &Conn| near_rtt < open.least_rtt && open.least_rtt < TOO_FAR;
    let places = Vec::from_iter((0..archives.len()).filter(|&place| is_far(archives[place].1)));
    let has_no_site = cx.roster.member(cx.me()).is_some_and(|me| me.site.is_none());
    if has_no_site && FAR_SHARE * places.len() >= archives.len() { places } else { Vec::new() }
}

/// The archives that are worth ranking. While enough keepers answer, no other could be chosen.
fn contenders<'a>(cx: &'a Cx, gateway: MachineId) -> Vec<(ConnId, &'a Conn)> {
    let keepers = cx.shares.keepers(gateway);
    let can_be_dialled = |(_, open): &(ConnId, &Conn)| listens(cx.roster, open.peer);
    let is_answering_keeper = |(_, open): &(ConnId, &Conn)| {
        keepers.contains(open.peer) && cx.shares.is_open(open.peer) && !open.is_being_checked()
    };
    let best = Vec::from_iter(cx.conns.archives().filter(is_answering_keeper).filter(can_be_dialled));
    if best.len() >= STANDBYS { best } else { cx.conns.archives().filter(can_be_dialled).collect() }
}
