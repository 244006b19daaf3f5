//! A stolen gateway, before and after its removal.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use blindmesh_sync::Nonce;
use blindmesh_sync::limits::{RUNS_PER_PRODUCER, RUNS_SIDE_BY_SIDE};
use blindmesh_sync::wire::{Frame, Lane, Listener, Message};

use crate::*;

fn break_into_all(ring: &mut Ring) -> [Line; 4] {
    ARCHIVES.map(|archive| ring.break_in(STOLEN_GATEWAY, archive))
}

#[test]
fn a_flood_of_challenges_leaves_room_for_an_honest_gateways() {
    let (mut ring, mut nonces) = (archives(), 0_u128..);
    let mut flood = |ring: &mut Ring, visits: usize| {
        for line in break_into_all(ring) {
            for nonce in nonces.by_ref().take(visits) {
                ring.say(
                    line,
                    &Message::Visit {
                        challenge: Some(Nonce(nonce.to_le_bytes())),
                        runs: vec![],
                        progress_ms: 0,
                        report: None,
                        tip: None,
                        shown: None,
                        witnesses: None,
                        other_ends: None,
                        description: None,
                    },
                );
            }
        }
    };
    flood(&mut ring, 65_536);
    ring.start(GATEWAY, |_| {});
    let object = ring.save(GATEWAY);
    ring.run_for(3 * SECOND);
    assert!(ring.replicated.contains(&object));
}

#[test]
fn asking_for_the_receipts_of_anothers_batch_does_not_take_them_from_it() {
    let (mut ring, seen) = (archives(), Rc::new(RefCell::new(None)));
    let (lines, tapped) = (break_into_all(&mut ring), Rc::clone(&seen));
    // A real thief learns the batch from a have-list, which may be announced before the third receipt.
    let mut listeners = BTreeMap::<_, Listener>::new();
    ring.tap = Box::new(move |from, frame| {
        let listener = listeners.entry(from).or_default();
        if let Some(batch) =
            Frame::decode(frame.clone()).ok().and_then(|it| listener.hear(CAST.roster.mesh(), &it))
        {
            tapped.replace(Some(batch.unwrap().reference()));
        }
        vec![frame]
    });
    ring.start(GATEWAY, |_| {});
    let object = ring.save(GATEWAY);
    for _ in 0..20 {
        ring.now += SECOND;
        let now = ring.now;
        ring.engine(GATEWAY).tick(now);
        while ring.step() {
            if let Some(batch) = seen.take() {
                lines.iter().for_each(|&line| ring.say(line, &Message::Attest(batch)));
            }
        }
        if !runs(&mut ring, ARCHIVES[0], GATEWAY).is_empty()
            || !runs(&mut ring, ARCHIVES[1], GATEWAY).is_empty()
        {
            break;
        }
    }
    assert!(ring.replicated.contains(&object));
}

#[test]
fn a_flood_of_requests_for_one_batchs_receipts_is_not_passed_on() {
    let (mut ring, forged) = (archives(), Thief::of(STOLEN_GATEWAY).forge(0, None, 10));
    let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
    ring.write(line, &forged.parcel(Lane::Urgent));
    ring.run_for(3 * SECOND);
    (0..1_000).for_each(|_| ring.say(line, &Message::Attest(forged.batch.reference())));
    ring.settle();
    let now = ring.now;
    for partner in &ARCHIVES[1..] {
        assert!(ring.engine(*partner).status(now).counters.receipts_signed <= 2);
    }
}

#[test]
fn batches_that_name_a_parent_from_afar_cannot_make_endless_runs() {
    let (mut ring, mut thief) = (Ring::of([ARCHIVES[0]], |_| {}), Thief::of(STOLEN_GATEWAY));
    let (line, mut prev) = (ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]), None);
    for n in 0..RUNS_PER_PRODUCER as u64 + 50 {
        let forged = thief.forge(2 * n, prev, 1);
        ring.write(line, &forged.parcel(Lane::Bulk));
        prev = Some(forged.batch.id());
    }
    assert_eq!(runs(&mut ring, ARCHIVES[0], STOLEN_GATEWAY).len(), RUNS_PER_PRODUCER);
}

#[test]
fn endless_forks_get_no_honest_archive_discounted() {
    let (mut ring, mut thief) = (archives(), Thief::of(STOLEN_GATEWAY));
    // Each archive gets all the runs that it will take, and then has to refuse the others'.
    for (line, from) in break_into_all(&mut ring).into_iter().zip((0..).step_by(10_000)) {
        for n in 0..RUNS_PER_PRODUCER as u64 {
            ring.write(line, &thief.forge(from + 2 * n, None, 1).parcel(Lane::Bulk));
        }
    }
    ring.run_for(45 * SECOND);
    assert_no_archive_is_discounted(&mut ring);
    assert_replicates_despite(&mut ring, |_| {});
}

#[test]
fn sitting_on_a_spool_gets_no_honest_archive_discounted() {
    let (mut ring, forged) = (archives(), Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000));
    let [first, rest @ ..] = break_into_all(&mut ring);
    rest.iter().for_each(|&line| ring.say(line, &forged.offer(Lane::UrgentLarge)));
    ring.write(first, &forged.parcel(Lane::Bulk));
    for _ in 0..20 {
        rest.iter().for_each(|&line| ring.say(line, &Message::Ping(0)));
        ring.run_for(SECOND);
    }
    assert_no_archive_is_discounted(&mut ring);
}

#[test]
fn a_peer_that_asks_and_never_reads_is_no_longer_read() {
    let visit = Message::Visit {
        challenge: None,
        runs: Vec::new(),
        progress_ms: 0,
        report: None,
        tip: None,
        shown: None,
        witnesses: None,
        other_ends: None,
        description: None,
    };
    for request in [Message::Ping(0), visit] {
        let mut ring = archives();
        let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
        let is_paused = (0..200_000).any(|_| {
            ring.now += SECOND / 10_000;
            ring.say(line, &request);
            !ring.engine(line.0).wants_input(line.1)
        });
        assert!(is_paused, "{request:?}");
        assert_replicates_despite(&mut ring, |_| {});
    }
}

#[test]
fn a_removed_gateway_is_refused_and_capped_even_if_a_member_carries_its_batches() {
    let mut ring = Ring::of(ARCHIVES, |config| config.suspect_cap_bytes = 5_000);
    let mut thief = Thief::of(STOLEN_GATEWAY);
    remove(&mut ring, STOLEN_GATEWAY, ARCHIVES);
    let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
    ring.write(line, &thief.forge(0, None, 1_000).parcel(Lane::Urgent));
    assert_eq!(runs(&mut ring, ARCHIVES[0], STOLEN_GATEWAY), []);

    let courier = ring.break_in(GATEWAY, ARCHIVES[0]);
    for n in 0..50 {
        ring.write(courier, &thief.forge(n, None, 1_000).parcel(Lane::Urgent));
        ring.run_for(SECOND / 2);
    }
    for archive in ARCHIVES {
        assert!((1..=5).contains(&runs(&mut ring, archive, STOLEN_GATEWAY).len()));
    }
}

#[test]
fn a_batch_that_a_partner_has_to_decline_does_not_get_it_shunned() {
    let (mut ring, mut thief) = (archives(), Thief::of(STOLEN_GATEWAY));
    // Until the round trips that they have measured are alike.
    ring.run_for(60 * SECOND);
    let [first, partners @ ..] = break_into_all(&mut ring);
    let now = ring.now;
    let preferred = |ring: &mut Ring| {
        let firsts = (0..200).map(|_| ring.engine(first.0).sources(now, None)[0]);
        firsts.collect::<std::collections::BTreeSet<_>>()
    };
    assert_eq!(preferred(&mut ring).len(), 3);
    // No time passes, so no other archive fetches these.
    for full in &partners[..2] {
        (0..RUNS_SIDE_BY_SIDE).for_each(|_| ring.write(*full, &thief.forge(0, None, 1).parcel(Lane::Bulk)));
    }
    ring.write(first, &thief.forge(0, None, 1).parcel(Lane::Urgent));
    ring.settle();
    assert_eq!(runs(&mut ring, partners[2].0, STOLEN_GATEWAY).len(), 1);
    assert_eq!(preferred(&mut ring).len(), 3);
}

#[test]
fn a_suspect_batch_that_is_sent_again_with_its_capsule_counts_once() {
    let mut ring = Ring::of([ARCHIVES[0]], |config| config.suspect_cap_bytes = 500);
    remove(&mut ring, STOLEN_GATEWAY, [ARCHIVES[0]]);
    let (line, forged) =
        (ring.break_in(ARCHIVES[1], ARCHIVES[0]), Thief::of(STOLEN_GATEWAY).forge(0, None, 1_000));
    let parcel = forged.parcel(Lane::Urgent);
    let bare = frames(&parcel).filter(|sent| !matches!(message(sent.clone()), Some(Message::Capsule(_))));
    bare.for_each(|sent| ring.inject(line, sent));
    ring.settle();
    assert!(ring.overhear(line).iter().any(|heard| matches!(heard, Message::Lack(_))));
    ring.write(line, &parcel);
    ring.settle();
    assert_eq!(runs(&mut ring, ARCHIVES[0], STOLEN_GATEWAY).len(), 1);
}

#[test]
fn an_archive_that_only_fetched_a_batch_can_say_when_it_had_it() {
    let mut ring = Ring::of(ARCHIVES, |config| config.clock_ns = || Some(42));
    assert_replicates_despite(&mut ring, |_| {});
    ring.run_for(5 * SECOND);
    for archive in ARCHIVES {
        let line = ring.break_in(ADMIN, archive);
        let query = blindmesh_sync::Query::Stamps(CAST.signers[GATEWAY].id());
        ring.say(line, &Message::Query { number: 1, query });
        ring.settle();
        let is_stamp = |heard| matches!(heard, Message::Reply { reply: blindmesh_sync::Reply::Stamps(it), .. } if !it.is_empty());
        assert!(ring.overhear(line).into_iter().any(is_stamp), "archive {archive} is no witness");
    }
}
