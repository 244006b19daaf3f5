//! Who gives way when there are too many connections. A stolen admin can admit thousands of machines, and each takes an open file.

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_roster::limits::MAX_ARCHIVES;
use blindmesh_seal::MachineId;

use super::Conn;
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::SENIOR_ADDRESSES;

/// Beyond those at the senior addresses, only this many member archives are connected or being dialled. The seniors may all have retired.
pub(super) const JUNIOR_ARCHIVES: usize = MAX_ARCHIVES;
/// The same for those that are out.
pub(super) const JUNIORS_THAT_ARE_OUT: usize = 64;

pub(super) fn is_senior(cx: &Cx, archive: MachineId) -> bool {
    cx.roster.addresses().iter().take(SENIOR_ADDRESSES).any(|it| it.archive == archive)
}

/// The connection that has to go, if there is to be one more with this archive.
pub(super) fn displaced_by(cx: &Cx, archive: MachineId) -> Option<ConnId> {
    if is_senior(cx, archive) {
        return None;
    }
    let juniors = Vec::from_iter(cx.conns.archives().filter(|(_, conn)| !is_senior(cx, conn.peer)));
    (juniors.len() >= JUNIOR_ARCHIVES).then(|| least_missed(cx, juniors.into_iter()))?
}

/// The connection that has to go, if the driver is to accept any more. A publisher dials again when it has something to say.
/// Laptops are few and may bring a removal, so they go last: a thief can give each of its gateways an admitter of its own.
pub(crate) fn spare_publisher(cx: &Cx) -> Option<ConnId> {
    let spare = |role| least_missed(cx, cx.conns.iter().filter(move |(_, conn)| conn.role == Some(role)));
    spare(Role::Gateway).or_else(|| spare(Role::Analyst))
}

/// The quietest of those whose admitter has the most, so that one admin's machines push out only each other.
fn least_missed<'a>(cx: &Cx, conns: impl Iterator<Item = (ConnId, &'a Conn)>) -> Option<ConnId> {
    let mut by_admitter = BTreeMap::<_, Vec<_>>::new();
    for (id, conn) in conns {
        by_admitter.entry(cx.roster.admitted_by(conn.peer)).or_default().push((conn.heard_at, id));
    }
    by_admitter.into_values().max_by_key(Vec::len)?.into_iter().min().map(|(_, id)| id)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, request, signer};
    use crate::peers::replaced_by;

    fn admit_by_thief(kit: &mut Kit, role: Role) -> Vec<String> {
        kit.roster.admit(&signer(ADMIN), &[request("tom", Role::Analyst)], true).unwrap();
        let names = Vec::from_iter((0..2 * JUNIOR_ARCHIVES).map(|number| format!("x{number}")));
        let requests = Vec::from_iter(names.iter().map(|name| request(name, role)));
        kit.admit_beyond_limits("tom", requests);
        names
    }

    #[test]
    fn a_thiefs_archives_take_few_connections_and_push_out_no_honest_one() {
        let mut kit = Kit::new(ARCHIVES[0]);
        let thiefs = admit_by_thief(&mut kit, Role::Archive);
        kit.admit_beyond_limits(ADMIN, [request("far", Role::Archive)]);
        for name in [ARCHIVES[1], "far"].into_iter().chain(thiefs.iter().map(String::as_str)) {
            let new = Conn::new(id(name), Some(Role::Archive), kit.roster.heads().clone(), None, kit.now);
            replaced_by(&kit.cx(), &new, |_| false).unwrap().into_iter().for_each(|it| kit.disconnect(it));
            kit.connect(name);
            kit.advance(Duration::from_millis(1));
        }
        assert!(kit.conns.archives().count() <= SENIOR_ADDRESSES + JUNIOR_ARCHIVES);
        assert!([ARCHIVES[1], "far"].iter().all(|name| kit.conns.to_archive(id(name)).is_some()));
    }

    #[test]
    fn a_thiefs_gateway_gives_way_before_an_honest_one_that_is_quieter() {
        let mut kit = Kit::new(ARCHIVES[0]);
        let thiefs = admit_by_thief(&mut kit, Role::Gateway);
        kit.connect(GATEWAYS[0]);
        kit.advance(Duration::from_secs(1));
        let conns = Vec::from_iter(thiefs.iter().map(|name| kit.connect(name)));
        assert_eq!(spare_publisher(&kit.cx()), Some(conns[0]));
    }

    #[test]
    fn a_laptop_keeps_its_place_however_many_admitters_a_thief_has() {
        let mut kit = Kit::new(ARCHIVES[0]);
        kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], true).unwrap();
        let laptop = kit.connect("ben");
        kit.advance(Duration::from_secs(1));
        kit.connect(GATEWAYS[0]);
        for (admin, gateway) in (0..20).map(|number| (format!("a{number}"), format!("g{number}"))) {
            kit.roster.admit(&signer(ADMIN), &[request(&admin, Role::Analyst)], true).unwrap();
            kit.roster.admit(&signer(&admin), &[request(&gateway, Role::Gateway)], false).unwrap();
            kit.connect(&gateway);
        }
        assert_ne!(spare_publisher(&kit.cx()), Some(laptop));
    }
}
