//! An archive that is a member, and hostile.

use blindmesh_seal::{BatchId, Domain, Heads, MAX_POSITION, ObjectId};
use blindmesh_store::Bodies;
use blindmesh_sync::wire::{Lane, Message, ProducerRuns, Summary};
use blindmesh_sync::{Answer, Keep, Nonce};

use crate::*;

const HOSTILE: Who = ARCHIVES[3];

fn claim(producer: Who, runs: Vec<Run>) -> Message {
    let changes = vec![ProducerRuns { producer: CAST.signers[producer].id(), runs }];
    Message::Have { changes, fresh: false, of: None }
}

fn made_up(start: u64, end: u64, tip: u8) -> Run {
    Run { start, end, base: None, tip: BatchId::from_bytes([tip; 32]) }
}

#[test]
fn the_receipts_of_an_earlier_batch_replicate_nothing() {
    let (mut ring, mut earlier) = (archives(), None);
    ring.tap = Box::new(move |_, sent| match message(sent.clone()) {
        Some(Message::Receipts { batch, receipts }) if receipts.len() == 3 => {
            vec![frame(&Message::Receipts { batch, receipts: earlier.get_or_insert(receipts).clone() })]
        }
        _ => vec![sent],
    });
    assert_replicates_despite(&mut ring, |_| {});
    let object = ring.save(GATEWAY);
    ring.run_for(5 * SECOND);
    assert!(!ring.replicated.contains(&object));
}

#[test]
fn replayed_heartbeats_do_not_keep_an_archive_live() {
    let (mut ring, mut first) = (archives(), None);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Pong(..) | Message::Answer(_)) if from == HOSTILE => {
            vec![first.get_or_insert(sent).clone()]
        }
        _ => vec![sent],
    });
    ring.run_for(40 * SECOND);
    let now = ring.now;
    assert_eq!(ring.engine(ARCHIVES[0]).status(now).holders.live, 3);
}

#[test]
fn claiming_everything_neither_stops_receipts_nor_the_last_honest_copy() {
    let mut ring = archives_left(CAST.roster.clone(), &ARCHIVES[..3]);
    let everything: Vec<_> = (0..=255).map(|tip| made_up(0, MAX_POSITION, tip)).collect();
    let lines = [0, 1, 2].map(|n| ring.break_in(HOSTILE, ARCHIVES[n]));
    let lie = |ring: &mut Ring| {
        for line in lines {
            ring.say(line, &claim(GATEWAY, everything.clone()));
            for heard in ring.overhear(line) {
                match heard {
                    Message::Ping(number) => ring.say(line, &Message::Pong(number, None)),
                    Message::Want(want) => ring.say(line, &Message::Served(want.number)),
                    _ => {}
                }
            }
        }
    };
    lie(&mut ring);
    assert_replicates_despite(&mut ring, lie);
    ARCHIVES[..3].iter().for_each(|&archive| assert_eq!(runs(&mut ring, archive, GATEWAY).len(), 1));
}

#[test]
fn one_archive_saying_a_thing_three_times_does_not_lift_a_removed_gateways_cap() {
    let mut ring = Ring::of(ARCHIVES[..3].to_vec(), |config| config.suspect_cap_bytes = 5_000);
    remove(&mut ring, STOLEN_GATEWAY, ARCHIVES[..3].to_vec());
    let (line, mut thief) = (ring.break_in(HOSTILE, ARCHIVES[0]), Thief::of(STOLEN_GATEWAY));
    ring.say(line, &claim(STOLEN_GATEWAY, [[made_up(0, 99, 1); 3], [made_up(0, 99, 2); 3]].concat()));
    (0..50).for_each(|n| ring.write(line, &thief.forge(n, None, 1_000).parcel(Lane::Bulk)));
    assert!((1..=5).contains(&runs(&mut ring, ARCHIVES[0], STOLEN_GATEWAY).len()));
}

#[test]
fn hearsay_about_dark_archives_does_not_lift_a_removed_gateways_cap() {
    let mut ring = Ring::of([ARCHIVES[0]], |config| config.suspect_cap_bytes = 5_000);
    remove(&mut ring, STOLEN_GATEWAY, [ARCHIVES[0]]);
    let (line, mut thief) = (ring.break_in(HOSTILE, ARCHIVES[0]), Thief::of(STOLEN_GATEWAY));
    let (producer, claimed) = (CAST.signers[STOLEN_GATEWAY].id(), vec![made_up(0, 99, 1)]);
    ring.say(line, &claim(STOLEN_GATEWAY, claimed.clone()));
    for dark in &ARCHIVES[1..3] {
        let runs = vec![ProducerRuns { producer, runs: claimed.clone() }];
        ring.say(line, &Message::Stranded { archive: CAST.signers[*dark].id(), runs, witness: None });
    }
    (0..50).for_each(|n| ring.write(line, &thief.forge(n, None, 1_000).parcel(Lane::Bulk)));
    assert!((1..=5).contains(&runs(&mut ring, ARCHIVES[0], STOLEN_GATEWAY).len()));
}

fn answer(archive: Who, nonce: Nonce, heads: &Heads) -> Message {
    let signed: Vec<_> =
        nonce.0.into_iter().chain([0; 32]).chain(heads.iter().flat_map(|id| *id.as_bytes())).collect();
    let (signer, heads) = (&CAST.signers[archive], heads.clone());
    let signature = signer.sign(Domain::Answer, &signed);
    let answer = Answer { nonce, signer: signer.id(), heads, signature, list: None };
    Message::Answers { answers: vec![answer.in_brief(CAST.roster.heads())], is_last: false }
}

#[test]
fn handing_over_a_harmless_record_does_not_make_a_gateway_forget_a_withheld_removal() {
    let (mut roster, admin) = (CAST.roster.clone(), &CAST.signers[ADMIN]);
    let harmless = roster.retract(admin, &[ObjectId::of(b"")]).unwrap().remove(0);
    let harmless_heads = roster.heads().clone();
    roster.remove(admin, vec![distrust(STOLEN_GATEWAY)]).unwrap();

    let mut ring = Ring::of([GATEWAY], |_| {});
    let line = ring.break_in(HOSTILE, GATEWAY);
    ring.settle();
    let challenge = |heard| if let Message::Visit { challenge, .. } = heard { challenge } else { None };
    let nonce = ring.overhear(line).into_iter().find_map(challenge).unwrap();
    ARCHIVES[1..].iter().for_each(|&archive| ring.say(line, &answer(archive, nonce, CAST.roster.heads())));
    ring.say(line, &Message::Welcome { summary: Summary::default(), has_room: true });

    ring.say(line, &answer(HOSTILE, nonce, &harmless_heads));
    ring.say(line, &answer(ARCHIVES[0], nonce, roster.heads()));
    let records = vec![harmless.bytes().clone()];
    ring.say(line, &Message::Records { records, heads: Some(harmless_heads) });
    ring.save(GATEWAY);
    ring.run_for(SECOND);
    assert!(!ring.overhear(line).iter().any(|heard| matches!(heard, Message::Capsule(_))), "a page left");
}

/// A full list for each of thirty archives would take more memory than an archive has.
#[test]
fn a_list_is_not_kept_for_an_archive_that_we_never_asked_about() {
    let (mut ring, absent) = (Ring::of([ARCHIVES[0]], |_| {}), ARCHIVES[1]);
    let (line, signer) = (ring.break_in(HOSTILE, ARCHIVES[0]), &CAST.signers[absent]);
    let Message::Have { changes, .. } = claim(GATEWAY, vec![made_up(0, 9, 1)]) else { unreachable!() };
    ring.say(line, &Message::Have { changes, fresh: true, of: Some(signer.id()) });
    ring.run_for(SECOND);

    // Its heartbeat for an empty list counts only if nothing was kept.
    let probe = |heard| match heard {
        Message::Probe { nonce, archive, .. } if archive == signer.id() => Some(nonce),
        _ => None,
    };
    let nonce = ring.overhear(line).into_iter().find_map(probe).unwrap();
    let (heads, list) = (CAST.roster.heads().clone(), blake3::derive_key("blindmesh 1 have-list", &[]));
    let signed: Vec<_> =
        nonce.0.into_iter().chain(list).chain(heads.iter().flat_map(|id| *id.as_bytes())).collect();
    let signature = signer.sign(Domain::Answer, &signed);
    ring.say(
        line,
        &Message::Answer(Answer { nonce, signer: signer.id(), heads, signature, list: Some(list) }),
    );
    let now = ring.now;
    assert!(ring.engine(ARCHIVES[0]).status(now).archives.iter().any(|it| it.id == signer.id() && it.live));
}

#[test]
fn a_twin_that_no_archive_has_does_not_change_a_followers_digest() {
    let forged = Thief::of(STOLEN_GATEWAY).forge(1, None, 10);
    let mut twins = [forged.after(BatchId::from_bytes([1; 32])), forged];
    twins.sort_by_key(|twin| twin.batch.id());
    let [gone, kept] = twins;
    let mut ring = Ring::of(ARCHIVES[..3].to_vec(), |_| {});
    let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
    ring.write(line, &kept.parcel(Lane::Urgent));
    ring.start(GATEWAY, |config| config.keep = Keep::Catalog);
    ring.engine(GATEWAY).tamper().put(&gone.batch, Bodies::Absent).unwrap();
    ring.run_for(5 * SECOND);
    let now = ring.now;
    let [ours, theirs] = [GATEWAY, ARCHIVES[0]].map(|who| ring.engine(who).status(now).objects);
    assert_eq!((ours.known, ours.digest), (1, theirs.digest));
}

#[test]
fn claims_that_are_never_answered_stop_neither_a_refill_nor_its_end() {
    let mut ring = archives_left(CAST.roster.clone(), &ARCHIVES[..3]);
    assert_replicates_despite(&mut ring, |_| {});
    let wiped = ARCHIVES[0];
    ring.lines().into_iter().filter(|line| line.0 == wiped).for_each(|line| ring.hang_up(line));
    ring.start(wiped, |_| {});
    let line = ring.break_in(HOSTILE, wiped);
    // With one copy, this seems to be in more danger than the object that is really missing.
    ring.say(line, &claim(GATEWAY, vec![made_up(0, 99, 1)]));
    for _ in 0..90 * 8 {
        for heard in ring.overhear(line) {
            if let Message::Ping(number) = heard {
                ring.say(line, &Message::Pong(number, None));
            }
        }
        ring.run_for(SECOND / 8);
    }
    assert_eq!(runs(&mut ring, wiped, GATEWAY).len(), 1);
    assert!(ring.engine(wiped).is_caught_up());
}

/// A gateway never stops reading from its archive, so the answers would pile up in its memory.
#[test]
fn asking_a_gateway_twice_what_records_it_has_ends_the_connection() {
    let mut ring = Ring::of([GATEWAY], |_| {});
    let line = ring.break_in(HOSTILE, GATEWAY);
    for is_open in [true, false] {
        ring.say(line, &Message::KnownRecords(Vec::new()));
        ring.settle();
        assert_eq!(ring.lines().contains(&line), is_open);
    }
}
