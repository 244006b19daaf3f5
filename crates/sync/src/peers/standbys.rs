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
    if let Some(first_far) = first_far(cx, &ranked[..alike]) {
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

/// The standby that is far from us, if all these holders of a gateway's batch are our neighbours.
pub(crate) fn far_standby(cx: &Cx, gateway: MachineId, holders: &[MachineId]) -> Option<ConnId> {
    let near_rtt = cx.conns.near_rtt();
    let is_near = |conn| cx.conns.get(conn).is_some_and(|open| open.least_rtt <= near_rtt);
    let are_neighbours =
        holders.iter().all(|&it| it == cx.me() || cx.conns.to_archive(it).is_some_and(is_near));
    // Most meshes have none that is far, and need no ranking for each write.
    first_far(cx, &contenders(cx, gateway)).filter(|_| are_neighbours)?;
    standbys(cx, gateway).first().copied().filter(|&conn| !is_near(conn))
}

/// The place of the first that is far, if distance is all that we have to go by, and enough of them are.
fn first_far(cx: &Cx, archives: &[(ConnId, &Conn)]) -> Option<usize> {
    cx.roster.member(cx.me()).filter(|me| me.site.is_none())?;
    let near_rtt = cx.conns.near_rtt();
    let is_far = |(_, open): &(ConnId, &Conn)| near_rtt < open.least_rtt && open.least_rtt < TOO_FAR;
    let are_enough = FAR_SHARE * archives.iter().filter(|it| is_far(it)).count() >= archives.len();
    archives.iter().position(is_far).filter(|_| are_enough)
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
