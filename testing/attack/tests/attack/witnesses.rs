//! Keeping a gateway from the archives that would tell it of a removal, and what asking them costs.

use std::cell::RefCell;
use std::rc::Rc;

use blindmesh_roster::limits::MAX_RETRACTED;
use blindmesh_roster::{Deed, Record, Roster};
use blindmesh_seal::ObjectId;
use blindmesh_sync::affinity;
use blindmesh_sync::limits::{TURNS, TURNS_AFTER_DIAL};
use blindmesh_sync::wire::Message;

use crate::*;

/// Lets nobody pass on the answers of `silenced`, or say that the answers are over. Counts its greetings.
fn silence(ring: &mut Ring, silenced: Who) -> Rc<RefCell<u32>> {
    let greetings = Rc::new(RefCell::new(0));
    let counted = greetings.clone();
    ring.tap = Box::new(move |from, bytes| match message(bytes.clone()) {
        Some(Message::Answer(_)) if from == silenced => vec![],
        Some(Message::Answers { answers, .. }) => vec![frame(&Message::Answers { answers, is_last: false })],
        Some(Message::Hello { .. }) if from == silenced => {
            *counted.borrow_mut() += 1;
            vec![bytes]
        }
        _ => vec![bytes],
    });
    greetings
}

/// All but the one that the gateway would choose.
fn other_archives(gateway: Who) -> Vec<Who> {
    let mut archives = ARCHIVES.to_vec();
    archives.sort_by_key(|&who| affinity(CAST.signers[gateway].id(), CAST.signers[who].id()));
    archives.split_off(1)
}

fn sync(ring: &mut Ring, gateway: Who) {
    let now = ring.now;
    ring.engine(gateway).sync(now);
}

/// Whether, in one sync of ten minutes, a gateway dials the one archive whose answer it is not given.
fn dials_the_honest_archive(gateway: Who, honest: Who, hangs_up: bool) -> bool {
    let mut ring = Ring::of(ARCHIVES, |_| {});
    let greetings = silence(&mut ring, honest);
    ring.start(gateway, |_| {});
    let (object, now) = (ring.save(gateway), ring.now);
    ring.engine(gateway).tick(now);
    for _ in 0..120 {
        ring.run_for(5 * SECOND);
        let lines = ring.lines().into_iter().filter(|line| line.0 == gateway && hangs_up);
        lines.for_each(|line| ring.hang_up(line));
    }
    assert!(ring.replicated.contains(&object), "it publishes all the same");
    *greetings.borrow() > 0
}

#[test]
fn a_home_that_hangs_up_does_not_keep_a_gateway_from_its_witnesses() {
    let mut outcomes = Vec::new();
    for gateway in [GATEWAY, STOLEN_GATEWAY] {
        let archives = other_archives(gateway).into_iter();
        let on_duty = archives.filter(|&honest| dials_the_honest_archive(gateway, honest, false));
        outcomes.extend(on_duty.map(|honest| dials_the_honest_archive(gateway, honest, true)));
    }
    assert!(
        !outcomes.is_empty() && !outcomes.contains(&false),
        "those on duty that were dialled: {outcomes:?}"
    );
}

#[test]
fn a_gateway_whose_every_sync_is_cut_short_still_dials_each_witness() {
    for honest in other_archives(GATEWAY) {
        let mut ring = Ring::of(ARCHIVES, |_| {});
        let greetings = silence(&mut ring, honest);
        ring.start(GATEWAY, |_| {});
        for _ in 0..=TURNS {
            sync(&mut ring, GATEWAY);
            ring.run_for(3 * SECOND);
            ring.restart(GATEWAY);
        }
        assert!(*greetings.borrow() > 0);
    }
}

#[test]
fn an_archive_whose_answer_is_never_passed_on_costs_one_handshake_a_day() {
    let mut ring = Ring::of(ARCHIVES, |_| {});
    let greetings = silence(&mut ring, other_archives(GATEWAY)[0]);
    ring.start(GATEWAY, |_| {});
    for _ in 0..2 * TURNS_AFTER_DIAL {
        sync(&mut ring, GATEWAY);
        ring.run_for(35 * SECOND);
    }
    assert!((2..=3).contains(&*greetings.borrow()), "{greetings:?}");
}

/// Whatever such a witness said is lost with the process, and must not count as having been heard.
#[test]
fn a_witness_that_was_dialled_while_the_disk_refused_everything_is_dialled_again_after_a_restart() {
    let mut ring = Ring::of(ARCHIVES, |_| {});
    let greetings = silence(&mut ring, other_archives(GATEWAY)[0]);
    ring.start(GATEWAY, |_| {});
    let dials_in_one_sync = |ring: &mut Ring, is_disk_dead: bool| {
        if is_disk_dead {
            ring.disk(GATEWAY).halt_after(0);
        }
        sync(ring, GATEWAY);
        ring.run_for(35 * SECOND);
        ring.disk(GATEWAY).revive();
        ring.restart(GATEWAY);
        greetings.take()
    };
    while dials_in_one_sync(&mut ring, false) == 0 {}
    let pairs =
        (0..TURNS_AFTER_DIAL).map(|_| [true, false].map(|is_dead| dials_in_one_sync(&mut ring, is_dead)));
    assert_eq!(Vec::from_iter(pairs.filter(|&pair| pair != [0, 0])), [[1, 1]]);
}

/// An archive that is out has its records judged a group at a time, and a group is held in memory.
#[test]
fn junk_that_a_thief_adds_after_a_restatement_does_not_keep_that_from_a_gateway() {
    let (thief, mut ring) = (&CAST.signers[ADMIN], archives());
    let junk = |number: usize| {
        let objects = vec![ObjectId::of(&number.to_le_bytes()); MAX_RETRACTED];
        let record =
            Record::sign(thief, CAST.roster.heads().clone(), Deed::Restore { objects: objects.into() });
        record.unwrap().bytes().clone()
    };
    let mut honest = CAST.roster.clone();
    honest.merge(&Vec::from_iter((0..12).map(junk)), true).unwrap();
    let stay = Vec::from_iter(CAST.signers[ADMIN + 1..STRANGER].iter().map(|signer| signer.id()));
    honest.restate(&CAST.recovery.signer(), &stay, Vec::new()).unwrap();
    honest.merge(&Vec::from_iter((12..24).map(junk)), true).unwrap();
    let now = ring.now;
    ARCHIVES.into_iter().for_each(|archive| ring.engine(archive).add_roster(now, &honest).unwrap());

    let mut misled = CAST.roster.clone();
    misled.remove(thief, ARCHIVES.map(distrust).into()).unwrap();
    ring.start(GATEWAY, |_| {});
    ring.engine(GATEWAY).add_roster(now, &misled).unwrap();
    for _ in 0..=TURNS_AFTER_DIAL {
        sync(&mut ring, GATEWAY);
        ring.run_for(35 * SECOND);
        if ring.engine(GATEWAY).roster().member(thief.id()).is_none() {
            return;
        }
    }
    panic!("the gateway still takes the thief for an admin");
}

/// The operator, whose key is the recovery key here, answers a theft on top of the thief's junk. The gateway has been
/// told that one archive is out, and only that one has the answer. Gives the honest roster.
fn bury_the_response(ring: &mut Ring, honest: Who, respond: fn(&mut Roster)) -> Roster {
    let (thief, now, mut roster) = (&CAST.signers[ADMIN], ring.now, CAST.roster.clone());
    let mut misled = roster.clone();
    misled.remove(thief, vec![distrust(honest)]).unwrap();
    let others = ARCHIVES.into_iter().filter(|&archive| archive != honest);
    others.chain([GATEWAY]).for_each(|who| ring.engine(who).add_roster(now, &misled).unwrap());
    roster.retract(thief, &Vec::from_iter((0..30_000_u32).map(|n| ObjectId::of(&n.to_le_bytes())))).unwrap();
    respond(&mut roster);
    // The link is too slow for the junk, and the thief's archives pass nothing on.
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Records { .. } | Message::Past(_)) => Vec::new(),
        Some(Message::Answer(_)) if from == honest => Vec::new(),
        _ => vec![sent],
    });
    ring.start(honest, |_| {});
    ring.engine(honest).add_roster(now, &roster).unwrap();
    roster
}

#[test]
fn a_response_that_is_buried_under_junk_stops_a_gateway_publishing_until_it_has_come() {
    let responses: [fn(&mut Roster); 2] = [
        |roster| _ = roster.remove(&CAST.recovery.signer(), vec![distrust(ADMIN)]).unwrap(),
        |roster| {
            let stay = Vec::from_iter(CAST.signers[ADMIN + 1..STRANGER].iter().map(|signer| signer.id()));
            roster.restate(&CAST.recovery.signer(), &stay, Vec::new()).unwrap();
        },
    ];
    for respond in responses {
        let [honest, thiefs @ ..] = ARCHIVES;
        let mut ring = Ring::of(thiefs.into_iter().chain([GATEWAY]), |_| {});
        let roster = bury_the_response(&mut ring, honest, respond);
        for _ in 0..=TURNS_AFTER_DIAL {
            sync(&mut ring, GATEWAY);
            ring.run_for(45 * SECOND);
        }
        ring.stop(honest);
        ring.restart(GATEWAY);
        let object = ring.save(GATEWAY);
        ring.run_for(60 * SECOND);
        assert!(!ring.replicated.contains(&object), "it published to the thief");
        let now = ring.now;
        assert!(ring.engine(GATEWAY).status(now).alerts.iter().any(|alert| alert.code == "removal_awaited"));

        ring.engine(GATEWAY).add_roster(now, &roster).unwrap();
        ring.run_for(SECOND);
        assert_eq!(ring.engine(GATEWAY).embargo(), None);
    }
}
