//! A limit that is meant for a thief stops no honest machine, and drops no request without a word.

use std::cell::Cell;
use std::rc::Rc;

use blindmesh_attack::*;
use blindmesh_seal::ObjectId;
use blindmesh_sync::limits::{CONNS_PER_PEER, DATA_FRAME_BYTES, PASSED_ON_QUERIES, QUEUED_QUERIES, REREADS};
use blindmesh_sync::wire::{self, Contents, Forward, Lane, Message, VERSION};
use blindmesh_sync::{Nonce, Query, Reply};

use crate::{SECOND, archives, archives_left, runs};

const MB: usize = 1_000_000;

/// Archives that take 3 MB at once from each producer.
fn with_small_allowance(archives: &[Who]) -> Ring {
    let mut roster = CAST.roster.clone();
    roster.allow(&CAST.signers[ADMIN], &[], MB as u64).unwrap();
    let mut ring = archives_left(roster, archives);
    ring.run_for(40 * SECOND);
    ring
}

pub fn has_alert(ring: &mut Ring, who: Who, code: &str) -> bool {
    let now = ring.now;
    ring.engine(who).status(now).alerts.iter().any(|alert| alert.code == code)
}

fn assert_gateway_replicates(ring: &mut Ring, size: usize) {
    ring.start(GATEWAY, |_| {});
    let object = ring.save_sized(GATEWAY, size);
    ring.run_for(15 * SECOND);
    assert!(ring.replicated.contains(&object), "the honest gateway was declined");
}

#[test]
fn an_archive_that_replays_a_batch_which_it_withholds_does_not_spend_the_gateways_allowance() {
    let (honest, hostile) = (&ARCHIVES[..3], ARCHIVES[3]);
    let mut ring = with_small_allowance(honest);
    let upload = Thief::of(GATEWAY).forge(0, None, MB / 3);
    let Message::Offer { contents, .. } = upload.offer(Lane::Bulk) else { unreachable!() };
    let producer = Some(upload.batch.producer());
    // While one lane has the spool, another can "resume" at the end, with no bodies.
    let (lane, offset, mut replay) = (Lane::UrgentLarge, upload.batch.body_bytes(), Vec::new());
    wire::put_message(
        &mut replay,
        &Message::Offer { lane, contents, offset, producer, priority: Default::default() },
    );
    wire::put_batch(&mut replay, lane, upload.batch.bytes());
    for &victim in honest {
        let line = ring.break_in(hostile, victim);
        ring.say(
            line,
            &Message::Offer { lane: Lane::Bulk, contents, offset: 0, producer, priority: Default::default() },
        );
        (0..100).for_each(|_| ring.write(line, &replay));
        ring.hang_up(line);
    }
    assert_gateway_replicates(&mut ring, 2 * MB);
}

#[test]
fn a_batch_that_is_stored_is_charged_once_however_many_copies_were_on_their_way() {
    let (honest, hostile) = (&ARCHIVES[..3], ARCHIVES[3]);
    let mut ring = with_small_allowance(honest);
    let parcel = Thief::of(GATEWAY).forge(0, None, MB / 3).parcel(Lane::Bulk);
    for &victim in honest {
        let line = ring.break_in(hostile, victim);
        (0..10).for_each(|_| ring.write(line, &parcel));
        ring.settle();
        ring.hang_up(line);
        assert_eq!(runs(&mut ring, victim, GATEWAY).len(), 1);
    }
    assert_gateway_replicates(&mut ring, 2 * MB);
}

#[test]
fn what_an_archive_forwards_in_a_gateways_name_does_not_spend_its_allowance() {
    let (honest, hostile) = (&ARCHIVES[..3], ARCHIVES[3]);
    let mut ring = with_small_allowance(honest);
    let (producer, id, size) = (CAST.signers[GATEWAY].id(), ObjectId::of(b"made up"), 9 * MB as u64);
    for &victim in honest {
        let line = ring.break_in(hostile, victim);
        for offset in (0..3 * MB as u64).step_by(DATA_FRAME_BYTES) {
            let bytes = vec![0; DATA_FRAME_BYTES].into();
            let (lane, contents) = (Lane::UrgentLarge, Contents::Large { id, size });
            ring.say(line, &Message::Forward(Forward { producer, lane, contents, offset, bytes }));
            ring.settle();
        }
        ring.hang_up(line);
    }
    assert_gateway_replicates(&mut ring, MB);
}

/// Sends all but the end of a large object, and says how much of that the archive took.
fn begin_upload(ring: &mut Ring, line: Line, lane: Lane, size: usize) -> usize {
    let id = ObjectId::of(format!("{line:?} {lane:?}").as_bytes());
    let contents = Contents::Large { id, size: size as u64 + 1 };
    ring.say(
        line,
        &Message::Offer { lane, contents, offset: 0, producer: None, priority: Default::default() },
    );
    for chunk in vec![0; size].chunks(DATA_FRAME_BYTES) {
        let mut frame = Vec::new();
        wire::put_data(&mut frame, lane, chunk);
        ring.write(line, &frame);
        ring.settle();
    }
    if ring.lines().contains(&line) { size } else { 0 }
}

#[test]
fn a_stolen_gateways_unfinished_uploads_stay_within_its_allowance_in_any_lane_and_however_many() {
    let mut ring = with_small_allowance(&ARCHIVES[..3]);
    for lane in Lane::ALL {
        let line = ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]);
        assert_eq!(begin_upload(&mut ring, line, lane, 10 * MB), 0, "{lane:?}");
    }
    let lines = [(); CONNS_PER_PEER].map(|()| ring.break_in(STOLEN_GATEWAY, ARCHIVES[0]));
    let taken =
        lines.into_iter().zip(Lane::ALL).map(|(line, lane)| begin_upload(&mut ring, line, lane, 2 * MB));
    assert_eq!(taken.sum::<usize>(), 2 * MB);
    assert_gateway_replicates(&mut ring, 2 * MB);
}

#[test]
fn history_beyond_the_allowance_is_repaired_after_any_two_losses_and_costs_nothing() {
    for (archives, lost) in [(3, 1), (3, 2), (4, 2)] {
        let archives = &ARCHIVES[..archives];
        let mut ring = Ring::of(archives.iter().copied(), |_| {});
        ring.start(GATEWAY, |_| {});
        for _ in 0..12 {
            ring.save_sized(GATEWAY, MB / 2);
        }
        ring.run_for(30 * SECOND);
        let history = runs(&mut ring, archives[0], GATEWAY);
        // The allowance is set late, to stand for months of history.
        let (now, mut roster) = (ring.now, CAST.roster.clone());
        roster.allow(&CAST.signers[ADMIN], &[], MB as u64).unwrap();
        ring.engine(archives[lost]).add_roster(now, &roster).unwrap();
        archives[..lost].iter().for_each(|&archive| ring.stop(archive));
        archives[..lost].iter().for_each(|&archive| ring.start(archive, |_| {}));
        ring.run_for(60 * SECOND);
        for &archive in &archives[..lost] {
            assert_eq!(runs(&mut ring, archive, GATEWAY), history, "{lost} of {archives:?}");
            let line = ring.break_in(GATEWAY, archive);
            ring.write(line, &Thief::of(GATEWAY).forge(0, None, MB).parcel(Lane::Bulk));
            ring.settle();
            assert!(!has_alert(&mut ring, archive, "over_allowance"), "{lost} of {archives:?}");
        }
    }
}

#[test]
fn history_costs_nothing_even_if_its_last_holder_returns_after_the_emptied_have_caught_up() {
    let (mut ring, emptied, survivor) =
        (Ring::of(ARCHIVES[..3].iter().copied(), |_| {}), &ARCHIVES[..2], ARCHIVES[2]);
    ring.start(GATEWAY, |_| {});
    for _ in 0..12 {
        ring.save_sized(GATEWAY, MB / 2);
    }
    ring.run_for(30 * SECOND);
    ring.stop(GATEWAY);
    emptied.iter().for_each(|&archive| ring.stop(archive));
    ring.tap = Box::new(move |from, sent| if from == survivor { Vec::new() } else { vec![sent] });
    emptied.iter().for_each(|&archive| ring.start(archive, |_| {}));
    let (now, mut roster) = (ring.now, CAST.roster.clone());
    // With four in the roster, the two would have no quorum.
    roster.remove(&CAST.signers[ADMIN], vec![distrust(ARCHIVES[3])]).unwrap();
    roster.allow(&CAST.signers[ADMIN], &[], MB as u64).unwrap();
    ring.engine(emptied[0]).add_roster(now, &roster).unwrap();
    ring.run_for(30 * SECOND);
    assert!(emptied.iter().all(|&archive| ring.engine(archive).is_caught_up()));

    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.lines().into_iter().for_each(|line| ring.hang_up(line));
    ring.run_for(60 * SECOND);
    assert_eq!(runs(&mut ring, emptied[0], GATEWAY), runs(&mut ring, survivor, GATEWAY));
    assert_gateway_replicates(&mut ring, MB);
}

/// Each round of witnesses costs radio bytes, and two writes to the card.
#[test]
fn a_write_that_is_waited_for_asks_no_witnesses_and_a_sync_does() {
    let mut ring = archives();
    assert_gateway_replicates(&mut ring, 1);
    let (object, now) = (ring.save_quietly(GATEWAY), ring.now);
    let challenges = Rc::new(Cell::new(0));
    let counted = challenges.clone();
    ring.tap = Box::new(move |_, sent| {
        if let Some(Message::Visit { challenge: Some(_), .. }) = message(sent.clone()) {
            counted.set(counted.get() + 1);
        }
        vec![sent]
    });
    ring.engine(GATEWAY).replicate(now);
    ring.run_for(SECOND);
    assert!(ring.replicated.contains(&object));
    assert_eq!(challenges.get(), 0);
    ring.save(GATEWAY);
    ring.run_for(SECOND);
    assert_eq!(challenges.get(), 1);
}

/// `sync` in a loop. No time passes, so no limit on its rate could let it through.
#[test]
fn a_gateway_that_syncs_without_a_pause_has_every_challenge_answered() {
    let mut ring = archives();
    let line = ring.break_in(GATEWAY, ARCHIVES[0]);
    for number in 0..1_000_u128 {
        let (challenge, runs) = (Some(Nonce(number.to_le_bytes())), Vec::new());
        let visit = Message::Visit {
            challenge,
            runs,
            progress_ms: 0,
            report: None,
            tip: None,
            shown: None,
            witnesses: None,
            other_ends: None,
            description: None,
        };
        ring.say(line, &visit);
        ring.settle();
        let is_answered = ring.overhear(line).iter().any(|heard| matches!(heard, Message::Answers { .. }));
        assert!(is_answered, "challenge {number} was dropped");
    }
}

#[test]
fn an_analyst_that_asks_more_at_once_than_an_archive_queues_gets_a_reply_to_each() {
    let mut ring = archives();
    let line = ring.break_in(ADMIN, ARCHIVES[0]);
    let (direct, passed_on) = (2 * QUEUED_QUERIES as u64, 2 * PASSED_ON_QUERIES as u64);
    for number in 0..direct {
        ring.say(line, &Message::Query { number, query: Query::Capsules(Vec::new()) });
    }
    for number in direct..direct + passed_on {
        let archive = CAST.signers[ARCHIVES[1]].id();
        ring.say(line, &Message::PassOn { number, archive, query: Query::Runs(Vec::new(), None) });
    }
    ring.settle();
    let number_of = |heard| if let Message::Reply { number, .. } = heard { Some(number) } else { None };
    let mut replies: Vec<_> = ring.overhear(line).into_iter().filter_map(number_of).collect();
    replies.sort_unstable();
    assert_eq!(replies, (0..direct + passed_on).collect::<Vec<_>>());
}

/// After a failover in a storm, a partner asks about all that its gateways had in flight.
#[test]
fn an_archive_that_is_asked_for_more_receipts_than_it_queues_answers_each() {
    let (mut ring, mut thief) = (Ring::of(ARCHIVES[..3].iter().copied(), |_| {}), Thief::of(GATEWAY));
    let (line, mut batches) =
        (ring.break_in(ARCHIVES[3], ARCHIVES[0]), Vec::<blindmesh_seal::BatchRef>::new());
    for position in 0..2 * REREADS as u64 {
        let forged = thief.forge(position, batches.last().map(|last| last.id), 1);
        ring.write(line, &forged.parcel(Lane::Bulk));
        batches.push(forged.batch.reference());
    }
    ring.settle();
    batches.iter().for_each(|&batch| ring.say(line, &Message::Attest(batch)));
    ring.run_for(SECOND);
    let receipts = ring.overhear(line).into_iter().filter(|heard| matches!(heard, Message::Receipts { .. }));
    assert_eq!(receipts.count(), batches.len());
}

#[test]
fn the_alert_for_another_version_ends_once_any_archive_has_seen_the_machine_upgraded() {
    let mut ring = archives();
    for archive in ARCHIVES {
        ring.break_in_speaking(VERSION - 1, GATEWAY, archive);
        assert!(has_alert(&mut ring, archive, "other_version"));
    }
    ring.run_for(5 * SECOND);
    ring.break_in(GATEWAY, ARCHIVES[0]);
    ring.run_for(5 * SECOND);
    assert!(ARCHIVES.into_iter().all(|archive| !has_alert(&mut ring, archive, "other_version")));
}

/// Each wipe leaves one more run for good.
#[test]
fn a_gateway_that_is_wiped_every_day_for_a_year_is_never_refused() {
    let mut ring = archives();
    for day in 0..365 {
        ring.start(GATEWAY, |_| {});
        let object = ring.save(GATEWAY);
        ring.run_for(5 * SECOND);
        assert!(ring.replicated.contains(&object), "on day {day}");
        ring.stop(GATEWAY);
    }
    for archive in ARCHIVES {
        assert_eq!(runs(&mut ring, archive, GATEWAY).len(), 365);
    }
}

/// More of them wait than an archive lets strangers, but one record admits all. One key stands for the crowd.
#[test]
fn a_crowd_of_new_gateways_is_let_in_by_an_archive_that_had_not_heard_of_them() {
    let (mut ring, mut roster) = (Ring::of([ARCHIVES[0]], |_| {}), CAST.roster.clone());
    let records = roster.admit(&CAST.signers[ADMIN], &CAST.requests[STRANGER..], false).unwrap();
    let crowd: Vec<_> = (0..420).map(|_| ring.break_in(STRANGER, ARCHIVES[0])).collect();
    let records = records.iter().map(|record| record.bytes().clone()).collect();
    ring.say(crowd[419], &Message::Records { records, heads: Some(roster.heads().clone()) });
    ring.settle();
    assert!(ring.engine(ARCHIVES[0]).roster().member(CAST.signers[STRANGER].id()).is_some());
}

#[test]
fn a_gateways_alert_for_another_version_ends_once_any_archive_serves_it() {
    let mut ring = Ring::of([GATEWAY], |_| {});
    ring.break_in_speaking(1, ARCHIVES[3], GATEWAY);
    assert!(has_alert(&mut ring, GATEWAY, "other_version"));
    ring.offline = Some(GATEWAY);
    ARCHIVES.iter().for_each(|&archive| ring.start(archive, |_| {}));
    ring.run_for(2 * SECOND);
    ARCHIVES[3..].iter().for_each(|&archive| ring.stop(archive));
    ring.offline = None;
    let object = ring.save(GATEWAY);
    ring.run_for(30 * SECOND);
    assert!(ring.replicated.contains(&object));
    assert!(!has_alert(&mut ring, GATEWAY, "other_version"));
}

#[test]
fn archives_that_read_no_replies_share_one_bound_on_the_queries_that_wait() {
    let mut ring = Ring::of([ARCHIVES[0]], |_| {});
    let lines = [1, 2].map(|liar| ring.break_in(ARCHIVES[liar], ARCHIVES[0]));
    ring.settle();
    for line in lines {
        let long = Query::Runs(vec![CAST.signers[GATEWAY].id(); 13_000], None);
        (0..2).for_each(|number| ring.say(line, &Message::Query { number, query: long.clone() }));
        for number in 0..QUEUED_QUERIES as u64 {
            ring.say(line, &Message::Query { number, query: Query::Ranges(Vec::new()) });
        }
    }
    ring.settle();
    let is_put_off = |heard: &Message| matches!(heard, Message::Reply { reply: Reply::Behind, .. });
    let put_off = lines.map(|line| ring.overhear(line).into_iter().filter(is_put_off).count());
    assert_eq!(put_off, [0, QUEUED_QUERIES - PASSED_ON_QUERIES]);
}
