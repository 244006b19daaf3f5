//! A guest that speaks the protocol by hand.

use blindmesh_seal::{Capsule, CapsuleId, Handout};
use blindmesh_store::{FsDisk, scan};
use blindmesh_sync::{Keyed, Query, Reply};

use crate::*;

#[test]
fn an_archive_gives_a_guest_only_its_own_handouts_and_takes_no_upload_from_it() {
    let mut fleet = Fleet::running(BINARY, 2, 3, 1).unwrap();
    let guests = ["gateway-0", "gateway-1"].map(|station| {
        let guest = fleet.add(Role::Guest);
        fleet
            .admit_with(&fleet["analyst-0"], std::slice::from_ref(&guest), &["--stations", station])
            .unwrap();
        fleet[station].put_replicated("level.csv", b"1.42").unwrap();
        guest
    });
    fleet.converge().unwrap();
    fleet["analyst-0"].sync().unwrap();
    let (archive, [key, other]) = (&fleet["archive-0"], guests.each_ref().map(|it| key_of(it)));
    let roster = roster_of(archive);
    let stored = scan::keys(&FsDisk::new(archive.data_dir()), roster.mesh()).unwrap().capsules;
    let capsules: Vec<CapsuleId> = stored.keys().copied().collect();
    let dial = || Intruder::dial_knowing(&key, archive, roster.heads()).unwrap();

    let mut guest = dial();
    guest.say(Message::Query { number: 1, query: Query::Handouts(key.id(), capsules.clone()) }).unwrap();
    let reply =
        guest.hear(|it| if let Message::Reply { reply, .. } = it { Some(reply) } else { None }).unwrap();
    let Reply::Capsules(found) = reply else { panic!("{reply:?}") };
    assert_eq!(found.len(), 2);
    for Keyed { capsule, rewraps, reseal, handout } in found {
        let capsule = Capsule::parse(roster.mesh(), capsule).unwrap();
        assert!(!capsule.has_reader_seal() && rewraps.is_empty() && reseal.is_none());
        let handed_to = handout.map(|it| Handout::parse_trusted(it.to_vec().into()).unwrap().header().guest);
        assert_eq!(handed_to, (roster.name_of(capsule.producer()).as_str() == "gateway-0").then(|| key.id()));
    }

    let elsewhere = key_of(&fleet["archive-1"]).id();
    let queries = [Query::Capsules(capsules.clone()), Query::Handouts(other.id(), capsules.clone())];
    let asked = queries.into_iter().flat_map(|query| {
        [
            Message::PassOn { number: 1, archive: elsewhere, query: query.clone() },
            Message::Query { number: 1, query },
        ]
    });
    for forbidden in
        asked.chain([Message::Capsule(stored[&capsules[0]].to_bytes().into()), Message::WantParking(1)])
    {
        let mut guest = dial();
        guest.settle().unwrap();
        assert!(guest.say(forbidden).and_then(|()| guest.settle()).is_err());
    }
    assert_unharmed(&fleet);
}
