//! Rules that only save time, so that no promise would notice their loss. The clock here is virtual.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_roster::{Request, Role};
use blindmesh_seal::{BatchId, Chain, MachineKey, Note, SeededEntropy, Subject};
use blindmesh_store::{Run, Shelf};
use blindmesh_sync::limits::{NOTES_PER_MESSAGE, PROGRESS, RECEIPTS_DUE, WAITING_NOTE_BYTES, WANTS_PER_CONN};
use blindmesh_sync::wire::{Lane, Message, NoteMessage, ProducerRuns};

const SECOND: Duration = Duration::from_secs(1);
const ARCHIVE: Who = ARCHIVES[0];

/// Gives the archive a tick, this long after the last.
fn tick(ring: &mut Ring, wait: Duration) {
    ring.now += wait;
    let now = ring.now;
    ring.engine(ARCHIVE).tick(now);
    ring.settle();
}

/// A gateway that has been connected, and silent, for a while.
fn idle_gateway() -> Ring {
    let mut ring = Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
    ring.save(GATEWAY);
    ring.run_for(10 * SECOND);
    ring
}

#[test]
fn a_live_write_finds_out_by_a_knock_that_its_idle_connection_is_dead() {
    let mut ring = idle_gateway();
    let line = ring.lines().into_iter().find(|line| line.0 == GATEWAY).unwrap();
    ring.kill_silently(line);
    let object = ring.save_quietly(GATEWAY);
    // Without the knock, the archive would not even be late yet.
    ring.run_for(PROGRESS);
    assert!(ring.replicated.contains(&object));
}

#[test]
fn an_archive_that_answers_the_knock_is_kept_though_its_receipts_are_slow() {
    let mut ring = idle_gateway();
    let lines = ring.lines();
    ring.tap = Box::new(|_, sent| match message(sent.clone()) {
        Some(Message::Receipts { .. }) => Vec::new(),
        _ => vec![sent],
    });
    ring.save_quietly(GATEWAY);
    ring.settle();
    ring.run_for(PROGRESS);
    assert_eq!(ring.lines(), lines);
}

#[test]
fn visitors_in_a_crowd_wait_for_one_summary_and_each_visit_is_welcomed_once() {
    let mut ring = Ring::of(ARCHIVES, |_| {});
    let [first, twice, gone] = [GATEWAY, STOLEN_GATEWAY, ADMIN].map(|who| ring.break_in(who, ARCHIVE));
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
    [first, twice, twice, gone].into_iter().for_each(|line| ring.say(line, &visit));
    ring.hang_up(gone);
    let welcomes = |ring: &mut Ring| {
        let is_welcome = |heard: &Message| matches!(heard, Message::Welcome { .. });
        [first, twice].map(|line| ring.overhear(line).into_iter().filter(is_welcome).count())
    };
    ring.settle();
    assert_eq!(welcomes(&mut ring), [1, 0]);
    ring.run_for(SECOND);
    assert_eq!(welcomes(&mut ring), [0, 2]);
}

#[test]
fn a_producer_whose_source_was_busy_is_asked_for_as_soon_as_it_is_free() {
    let (mut ring, mut roster) = (Ring::of([ARCHIVE], |_| {}), CAST.roster.clone());
    let keys: Vec<_> = (0..4 * WANTS_PER_CONN as u8).map(|n| MachineKey::from_seed([n; 32])).collect();
    let request = |(n, key)| Request::new(key, Role::Gateway, &format!("gauge-{n}"), None, None, None);
    let requests: Vec<_> = keys.iter().enumerate().map(request).map(Result::unwrap).collect();
    roster.admit(&CAST.signers[ADMIN], &requests, false).unwrap();
    let records = roster.beyond(CAST.roster.ids()).iter().map(|record| record.bytes().clone()).collect();
    let line = ring.break_in(ARCHIVES[1], ARCHIVE);
    ring.say(line, &Message::Records { records, heads: Some(roster.heads().clone()) });
    let run = Run { start: 0, end: 1, base: None, tip: BatchId::from_bytes([1; 32]) };
    let changes = keys.iter().map(|key| ProducerRuns { producer: key.id(), runs: vec![run] }).collect();
    ring.say(line, &Message::Have { changes, fresh: true, of: None });
    tick(&mut ring, SECOND);
    tick(&mut ring, SECOND);

    // The clock stands still from here, so there is no further ranking.
    let (mut heard, mut asked) = (ring.overhear(line), BTreeSet::new());
    while let Some(next) = heard.pop() {
        let Message::Want(want) = next else { continue };
        asked.insert(want.producer);
        ring.say(line, &Message::Served(want.number));
        tick(&mut ring, Duration::ZERO);
        heard.extend(ring.overhear(line));
    }
    assert_eq!(asked.len(), keys.len());
}

/// One message's worth of live rewraps, of capsules that the archive is given.
fn rewraps(ring: &mut Ring, lot: u8) -> Vec<Note> {
    let (roster, admin, mut entropy) = (&CAST.roster, &CAST.signers[ADMIN], SeededEntropy::new([lot; 32]));
    let rewrap = |_| {
        let chain = Chain::start(roster.mesh(), admin.id(), &roster.audience(), &mut entropy);
        ring.engine(ARCHIVE).tamper().put_capsule(chain.capsule()).unwrap();
        let subject = Subject::Rewrap { capsule: chain.capsule().id() };
        Note::sign(admin, roster.heads(), roster.current_generation().unwrap(), subject, &[0; 48]).unwrap()
    };
    (0..NOTES_PER_MESSAGE).map(rewrap).collect()
}

fn push(notes: &[Note]) -> Message {
    Message::Notes(NoteMessage::Push(notes.iter().map(|note| note.bytes().clone()).collect()))
}

fn count_stored(ring: &mut Ring, notes: &[Note]) -> usize {
    notes.iter().filter(|note| ring.engine(ARCHIVE).holdings().has_note(&note.id())).count()
}

#[test]
fn rewraps_from_archives_are_taken_a_few_at_a_time_in_turns_and_a_flood_is_dropped() {
    const STEP: Duration = Duration::from_millis(5);
    let mut ring = Ring::of([ARCHIVE], |_| {});
    let [flooder, other] = [1, 2].map(|n| ring.break_in(ARCHIVES[n], ARCHIVE));
    let [flood, beyond, theirs] = [0, 1, 2].map(|lot| rewraps(&mut ring, lot));
    let lots = WAITING_NOTE_BYTES / (NOTES_PER_MESSAGE * flood[0].bytes().len());
    (0..=lots).for_each(|_| ring.say(flooder, &push(&flood)));
    ring.say(flooder, &push(&beyond));
    ring.say(other, &push(&theirs));

    (0..2).for_each(|_| tick(&mut ring, STEP));
    for notes in [&flood, &theirs] {
        assert!((1..NOTES_PER_MESSAGE / 2).contains(&count_stored(&mut ring, notes)));
    }
    for _ in 0..lots * NOTES_PER_MESSAGE / 8 {
        // So that neither is taken for dead.
        let now = ring.now;
        [flooder, other].into_iter().for_each(|(_, conn)| ring.engine(ARCHIVE).heard(now, conn));
        tick(&mut ring, STEP);
    }
    let stored = [flood, theirs, beyond].map(|notes| count_stored(&mut ring, &notes));
    assert_eq!(stored, [NOTES_PER_MESSAGE, NOTES_PER_MESSAGE, 0]);
}

/// How long the archive takes to fetch thousands of tiny batches that this many others have, while it is sent
/// eight first copies a second, if they have a size.
fn catch_up_time(holders: usize, first_copy_bytes: Option<usize>) -> Duration {
    const BATCHES: u64 = 4_000;
    let mut ring = Ring::of(ARCHIVES[..=holders].to_vec(), |_| {});
    let (mut history, mut parcels, mut prev) = (Thief::of(STOLEN_GATEWAY), Vec::new(), None);
    for position in 0..BATCHES {
        let forged = history.forge(position, prev, 1);
        prev = Some(forged.batch.id());
        parcels.extend(forged.parcel(Lane::Bulk));
    }
    for &holder in &ARCHIVES[1..=holders] {
        let line = ring.break_in(STOLEN_GATEWAY, holder);
        ring.write(line, &parcels);
    }
    let (line, mut live, start) = (ring.break_in(GATEWAY, ARCHIVE), Thief::of(GATEWAY), ring.now);
    let (producer, mut position) = (CAST.signers[STOLEN_GATEWAY].id(), 0);
    while ring.engine(ARCHIVE).holdings().objects(Shelf::Held, producer) < BATCHES {
        assert!(ring.now < start + 30 * SECOND);
        if let Some(bytes) = first_copy_bytes {
            ring.write(line, &live.forge(position, None, bytes).parcel(Lane::Urgent));
            position += 1;
        }
        ring.run_for(SECOND / 8);
    }
    ring.now - start
}

#[test]
fn a_catch_up_slows_down_for_live_writes_unless_copies_are_short() {
    let among_writes = catch_up_time(3, Some(1));
    assert!(among_writes > 2 * catch_up_time(3, None) && among_writes < 20 * SECOND);
    let (alone, among_writes) = (catch_up_time(2, None), catch_up_time(2, Some(1)));
    assert!(among_writes < alone + SECOND && alone.max(among_writes) < 20 * SECOND);
}

#[test]
fn a_catch_up_waits_for_an_upload_for_twenty_seconds_and_a_repair_only_until_relays_are_due() {
    assert!(catch_up_time(3, Some(8_000)) > 20 * SECOND);
    assert!(catch_up_time(2, Some(8_000)) < catch_up_time(2, None) + RECEIPTS_DUE);
}
