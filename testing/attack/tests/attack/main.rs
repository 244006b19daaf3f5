//! Attacks on real engines, in virtual time. Each must fail, while honest traffic goes on.

mod announcing;
mod archives;
mod backstop;
mod budgets;
mod corpus;
mod dark;
mod disks;
mod gateways;
mod laptops;
mod limits;
mod resuming;
mod rosters;
mod strangers;
mod vouching;
mod witnesses;

use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_store::{Run, Shelf};

const SECOND: Duration = Duration::from_secs(1);

fn archives() -> Ring {
    Ring::of(ARCHIVES, |_| {})
}

/// All five have met, and only these still run. Three that had started alone could make no certain read for a gateway.
fn archives_left(roster: blindmesh_roster::Roster, left: &[Who]) -> Ring {
    let mut ring = Ring::under(roster, ARCHIVES, |_| {});
    ring.run_for(SECOND);
    ARCHIVES.iter().filter(|it| !left.contains(it)).for_each(|&archive| ring.stop(archive));
    ring
}

/// What an archive holds of a producer.
fn runs(ring: &mut Ring, archive: Who, producer: Who) -> Vec<Run> {
    ring.engine(archive).holdings().runs(Shelf::Held, CAST.signers[producer].id()).to_vec()
}

/// Removes a machine, and tells these others.
fn remove(ring: &mut Ring, who: Who, told: impl IntoIterator<Item = Who>) {
    let record = CAST.roster.clone().remove(&CAST.signers[ADMIN], vec![distrust(who)]).unwrap();
    let now = ring.now;
    for other in told {
        ring.engine(other).add_records(now, &[record.bytes().clone()]).unwrap();
    }
    ring.settle();
}

fn assert_no_archive_is_discounted(ring: &mut Ring) {
    let now = ring.now;
    for archive in ARCHIVES {
        let status = ring.engine(archive).status(now);
        assert!(status.archives.iter().all(|other| !other.discounted), "{:?}", status.archives);
    }
}

/// Starts a gateway, whose first object must be replicated however often `attack` is made meanwhile.
fn assert_replicates_despite(ring: &mut Ring, mut attack: impl FnMut(&mut Ring)) {
    ring.start(GATEWAY, |_| {});
    let object = ring.save(GATEWAY);
    let (now, deadline) = (ring.now, ring.now + 30 * SECOND);
    ring.engine(GATEWAY).tick(now);
    while !ring.replicated.contains(&object) {
        assert!(ring.now < deadline, "an honest gateway was kept from its receipts");
        attack(ring);
        ring.run_for(SECOND / 8);
    }
}
