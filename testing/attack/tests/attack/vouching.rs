//! An archive is sure only once it knows all that is announced, and is ready only once it holds that.

use blindmesh_sync::Keep;
use blindmesh_sync::wire::{Frame, Lane, Message, ProducerRuns};
use blindmesh_sync::{Query, Reply, State};

use crate::*;

const EMPTIED: Who = ARCHIVES[0];

fn is_sure(ring: &mut Ring, archive: Who) -> bool {
    ring.engine(archive).is_sure()
}

/// The positions of a producer that an archive tells readers are announced.
fn announces(ring: &mut Ring, archive: Who, producer: Who) -> u64 {
    ring.engine(archive)
        .announced(CAST.signers[producer].id())
        .iter()
        .map(|it| it.run.end - it.run.start)
        .sum()
}

fn with_one_object() -> Ring {
    let mut ring = archives();
    assert_replicates_despite(&mut ring, |_| {});
    ring.run_for(5 * SECOND);
    ring.stop(GATEWAY);
    ring
}

/// All is heard but the batches, as on a very slow line.
fn hold_batches_back(ring: &mut Ring) {
    ring.tap = Box::new(|_, sent| match Frame::decode(sent.clone()) {
        Ok(
            Frame::Data(..) | Frame::Batch(..) | Frame::Message(Message::Offer { .. } | Message::Served(_)),
        ) => Vec::new(),
        _ => vec![sent],
    });
}

/// Cuts every link for longer than a heartbeat lasts.
fn cut_links(ring: &mut Ring) {
    ring.tap = Box::new(|_, _| Vec::new());
    ring.lines().into_iter().for_each(|line| ring.hang_up(line));
    ring.run_for(30 * SECOND);
}

fn mend_links(ring: &mut Ring) {
    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.lines().into_iter().for_each(|line| ring.hang_up(line));
    ring.run_for(20 * SECOND);
}

fn state(ring: &mut Ring, who: Who) -> State {
    let now = ring.now;
    ring.engine(who).status(now).state
}

#[test]
fn a_link_that_drops_in_mid_refill_is_no_proof_of_having_caught_up() {
    let mut ring = with_one_object();
    ring.stop(EMPTIED);
    hold_batches_back(&mut ring);
    ring.start(EMPTIED, |_| {});
    ring.start(ADMIN, |config| config.keep = Keep::Catalog);
    ring.run_for(3 * SECOND);
    cut_links(&mut ring);
    assert_eq!([EMPTIED, ADMIN].map(|who| state(&mut ring, who)), [State::CatchingUp; 2]);
    assert_eq!(announces(&mut ring, EMPTIED, GATEWAY), 1);

    mend_links(&mut ring);
    assert_eq!([EMPTIED, ADMIN].map(|who| state(&mut ring, who)), [State::Ready; 2]);
    assert!(is_sure(&mut ring, EMPTIED) && runs(&mut ring, EMPTIED, GATEWAY).len() == 1);
}

#[test]
fn archives_that_restart_together_wait_for_the_last_until_it_is_removed_and_say_so() {
    let (mut ring, [running @ .., dead]) = (with_one_object(), ARCHIVES);
    ARCHIVES.into_iter().for_each(|archive| ring.stop(archive));
    running.into_iter().for_each(|archive| ring.start(archive, |_| {}));
    ring.run_for(60 * SECOND);
    let alert = |ring: &mut Ring| {
        let now = ring.now;
        ring.engine(EMPTIED).status(now).alerts.into_iter().find(|alert| alert.code == "cannot_vouch")
    };
    assert!(running.into_iter().all(|archive| !is_sure(&mut ring, archive)));
    assert!(alert(&mut ring).unwrap().message.ends_with(CAST.requests[dead].name()));

    remove(&mut ring, dead, running);
    ring.run_for(10 * SECOND);
    assert!(running.into_iter().all(|archive| is_sure(&mut ring, archive)) && alert(&mut ring).is_none());
}

#[test]
fn one_dead_archive_does_not_keep_another_that_restarts_from_becoming_sure() {
    let mut ring = with_one_object();
    ring.run_for(10 * SECOND);
    ring.stop(ARCHIVES[3]);
    ring.restart(EMPTIED);
    ring.run_for(5 * SECOND);
    assert!(is_sure(&mut ring, EMPTIED));
}

/// Only the last archive has a batch, and it is more than the others would take.
fn with_a_declined_batch() -> Ring {
    let (mut ring, mut roster) = (Ring::of([ARCHIVES[3]], |_| {}), CAST.roster.clone());
    let forged = Thief::of(STOLEN_GATEWAY).forge(1, None, 50_000);
    let bodies = forged.batch.check_bodies(forged.body.clone().into()).unwrap();
    let store = ring.engine(ARCHIVES[3]).tamper();
    store.put_capsule(&forged.capsule).unwrap();
    ARCHIVES[..3].iter().for_each(|&archive| ring.start(archive, |_| {}));
    roster.allow(&CAST.signers[ADMIN], &[], 1_000).unwrap();
    let now = ring.now;
    ring.engine(ARCHIVES[3]).add_roster(now, &roster).unwrap();
    ring.run_for(5 * SECOND);
    ring.engine(ARCHIVES[3]).tamper().put(&forged.batch, blindmesh_store::Bodies::Small(bodies)).unwrap();
    ring.engine(ARCHIVES[3]).flush();
    ring.run_for(5 * SECOND);
    ring
}

#[test]
fn what_was_declined_for_its_allowance_spreads_once_its_gateway_is_removed() {
    let mut ring = with_a_declined_batch();
    remove(&mut ring, STOLEN_GATEWAY, ARCHIVES);
    ring.run_for(60 * SECOND);
    assert_eq!(ARCHIVES.map(|archive| runs(&mut ring, archive, STOLEN_GATEWAY).len()), [1; 4]);
}

#[test]
fn a_batch_that_is_declined_for_its_allowance_keeps_no_archive_catching_up() {
    let mut ring = with_a_declined_batch();
    ring.restart(EMPTIED);
    ring.run_for(30 * SECOND);
    assert_eq!([EMPTIED, ARCHIVES[3]].map(|archive| runs(&mut ring, archive, STOLEN_GATEWAY).len()), [0, 1]);
    assert!(state(&mut ring, EMPTIED) == State::Ready && is_sure(&mut ring, EMPTIED));
}

#[test]
fn a_batch_that_only_one_archive_holds_is_not_announced() {
    let mut ring = with_a_declined_batch();
    ring.run_for(60 * SECOND);
    assert_eq!(ARCHIVES.map(|archive| announces(&mut ring, archive, STOLEN_GATEWAY)), [0; 4]);
}

/// Puts batches straight on these archives' disks, and tells every archive of a roster.
fn plant(ring: &mut Ring, holders: &[Who], batches: u64, roster: &blindmesh_roster::Roster) {
    let (mut thief, mut prev) = (Thief::of(STOLEN_GATEWAY), None);
    for position in 1..=batches {
        let forged = thief.forge(position, prev, 50_000);
        prev = Some(forged.batch.id());
        for &holder in holders {
            let bodies = forged.batch.check_bodies(forged.body.clone().into()).unwrap();
            let store = ring.engine(holder).tamper();
            store.put_capsule(&forged.capsule).unwrap();
            store.put(&forged.batch, blindmesh_store::Bodies::Small(bodies)).unwrap();
            ring.engine(holder).flush();
        }
    }
    let now = ring.now;
    holders.iter().for_each(|&holder| ring.engine(holder).add_roster(now, roster).unwrap());
}

#[test]
fn an_emptied_archive_takes_what_two_others_claim_whatever_the_cap_on_suspect_bytes() {
    let holders = [ARCHIVES[2], ARCHIVES[3]];
    let (mut ring, mut roster) = (Ring::of(holders, |_| {}), CAST.roster.clone());
    roster.remove(&CAST.signers[ADMIN], vec![distrust(STOLEN_GATEWAY), distrust(ARCHIVES[1])]).unwrap();
    plant(&mut ring, &holders, 8, &roster);
    ring.start(EMPTIED, |config| config.suspect_cap_bytes = 60_000);
    ring.run_for(60 * SECOND);
    assert!(is_sure(&mut ring, EMPTIED));
    assert_eq!(runs(&mut ring, EMPTIED, STOLEN_GATEWAY), runs(&mut ring, holders[0], STOLEN_GATEWAY));
}

#[test]
fn emptied_archives_tell_readers_of_a_run_whose_holders_answer_requests_with_nothing() {
    let (mut ring, emptied) = (with_one_object(), [ARCHIVES[0], ARCHIVES[1]]);
    emptied.into_iter().for_each(|archive| ring.stop(archive));
    // As one does whose budget is spent, or that cannot open a file.
    ring.tap = Box::new(|_, sent| match Frame::decode(sent.clone()) {
        Ok(
            Frame::Data(..) | Frame::Batch(..) | Frame::Message(Message::Offer { .. } | Message::Capsule(_)),
        ) => Vec::new(),
        _ => vec![sent],
    });
    emptied.into_iter().for_each(|archive| ring.start(archive, |_| {}));
    for _ in 0..30 {
        ring.run_for(10 * SECOND);
        assert_eq!(announces(&mut ring, EMPTIED, GATEWAY), 1, "after {:?}", ring.now);
    }
    mend_links(&mut ring);
    ring.run_for(120 * SECOND);
    assert!(is_sure(&mut ring, EMPTIED) && runs(&mut ring, EMPTIED, GATEWAY).len() == 1);
}

#[test]
fn so_they_do_of_one_whose_holders_buckets_are_down() {
    let (mut ring, emptied) = (with_one_object(), [ARCHIVES[0], ARCHIVES[1]]);
    emptied.into_iter().for_each(|archive| ring.stop(archive));
    hold_batches_back(&mut ring);
    let mut without_batches = std::mem::replace(&mut ring.tap, Box::new(|_, _| Vec::new()));
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Reply { number, .. }) => vec![frame(&Message::Reply { number, reply: Reply::Behind })],
        _ => without_batches(from, sent),
    });
    emptied.into_iter().for_each(|archive| ring.start(archive, |_| {}));
    for _ in 0..60 {
        ring.run_for(10 * SECOND);
        assert_eq!(announces(&mut ring, EMPTIED, GATEWAY), 1, "after {:?}", ring.now);
    }

    mend_links(&mut ring);
    ring.run_for(120 * SECOND);
    assert!(is_sure(&mut ring, EMPTIED) && runs(&mut ring, EMPTIED, GATEWAY).len() == 1);
}

#[test]
fn an_archive_that_finds_rot_goes_on_telling_readers_of_the_run_and_fetches_it_again() {
    let (mut ring, rotten) = (archives(), ARCHIVES[0]);
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000);
    let line = ring.break_in(STOLEN_GATEWAY, rotten);
    ring.write(line, &forged.parcel(Lane::UrgentLarge));
    ring.run_for(10 * SECOND);
    assert!(is_sure(&mut ring, rotten));

    hold_batches_back(&mut ring);
    assert!(ring.disk(rotten).flip_bit(&format!("large/{}", forged.batch.id()), 8 * 100));
    let line = ring.break_in(ADMIN, rotten);
    let query = Query::Range { batch: forged.batch.reference(), index: 0, range: 100..101 };
    ring.say(line, &Message::Query { number: 1, query });
    ring.run_for(5 * SECOND);
    assert!(runs(&mut ring, rotten, STOLEN_GATEWAY).is_empty());
    assert_eq!(announces(&mut ring, rotten, STOLEN_GATEWAY), 1);

    mend_links(&mut ring);
    assert!(runs(&mut ring, rotten, STOLEN_GATEWAY).len() == 1 && is_sure(&mut ring, rotten));
}

#[test]
fn a_laptop_whose_link_drops_while_it_fetches_has_not_caught_up() {
    let mut ring = with_one_object();
    hold_batches_back(&mut ring);
    ring.start(ADMIN, |config| config.keep = Keep::Catalog);
    ring.run_for(3 * SECOND);
    cut_links(&mut ring);
    assert_eq!(state(&mut ring, ADMIN), State::CatchingUp);
    mend_links(&mut ring);
    assert_eq!(state(&mut ring, ADMIN), State::Ready);
}

#[test]
fn a_gateway_that_keeps_all_has_not_caught_up_when_its_link_drops_and_dials_again_until_it_has() {
    let (mut ring, keeper) = (with_one_object(), STOLEN_GATEWAY);
    hold_batches_back(&mut ring);
    ring.start(keeper, |config| config.keep = blindmesh_sync::Keep::All);
    ring.run_for(3 * SECOND);
    ring.offline = Some(keeper);
    ring.lines().into_iter().filter(|line| line.0 == keeper).for_each(|line| ring.hang_up(line));
    ring.run_for(30 * SECOND);
    assert_eq!(state(&mut ring, keeper), State::CatchingUp);
    (ring.offline, ring.tap) = (None, Box::new(|_, sent| vec![sent]));
    ring.run_for(130 * SECOND);
    assert_eq!((state(&mut ring, keeper), runs(&mut ring, keeper, GATEWAY).len()), (State::Ready, 1));
}

#[test]
fn a_gateway_that_keeps_all_does_not_catch_up_with_an_archive_that_is_back_with_an_empty_disk() {
    let (mut ring, keeper) = (with_one_object(), STOLEN_GATEWAY);
    hold_batches_back(&mut ring);
    ring.start(keeper, |config| config.keep = blindmesh_sync::Keep::All);
    ring.run_for(3 * SECOND);
    ARCHIVES.into_iter().for_each(|archive| ring.stop(archive));
    ring.start(EMPTIED, |_| {});
    ring.run_for(130 * SECOND);
    assert_eq!(state(&mut ring, keeper), State::CatchingUp);
}

#[test]
fn nor_does_it_with_one_that_is_still_refilling_from_the_others() {
    let (mut ring, keeper) = (with_one_object(), STOLEN_GATEWAY);
    ring.stop(EMPTIED);
    // Nothing reaches the emptied archive, and the gateway reaches no other.
    hold_batches_back(&mut ring);
    ring.start(EMPTIED, |_| {});
    ring.start(keeper, |config| config.keep = blindmesh_sync::Keep::All);
    for _ in 0..ARCHIVES.len() {
        ring.run_for(3 * SECOND);
        assert_eq!(state(&mut ring, keeper), State::CatchingUp);
        let now = ring.now;
        ARCHIVES[1..]
            .iter()
            .for_each(|&other| ring.engine(keeper).seek_second_opinion(now, CAST.signers[other].id()));
    }
    mend_links(&mut ring);
    assert_eq!((state(&mut ring, keeper), runs(&mut ring, keeper, GATEWAY).len()), (State::Ready, 1));
}

#[test]
fn a_gateway_that_has_reached_no_archive_since_its_start_cannot_tell_that_all_is_well() {
    let mut ring = archives();
    for (offline, is_unsure) in [(Some(GATEWAY), true), (None, false)] {
        ring.offline = offline;
        ring.start(GATEWAY, |_| {});
        ring.run_for(10 * SECOND);
        let now = ring.now;
        assert_eq!(ring.engine(GATEWAY).status(now).unsure.is_some(), is_unsure);
        ring.stop(GATEWAY);
    }
}

#[test]
fn an_archive_that_has_missed_a_removal_gives_no_seal_before_the_others_have_answered() {
    let (mut ring, [late, others @ ..]) = (archives(), ARCHIVES);
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 100);
    let line = ring.break_in(STOLEN_GATEWAY, late);
    ring.write(line, &forged.parcel(Lane::Urgent));
    ring.run_for(5 * SECOND);
    ring.stop(late);
    let mut roster = CAST.roster.clone();
    let record = roster.remove(&CAST.recovery.signer(), vec![distrust(ADMIN)]).unwrap();
    let now = ring.now;
    others
        .iter()
        .for_each(|&other| _ = ring.engine(other).add_records(now, &[record.bytes().clone()]).unwrap());

    // The thief is nearer than they are.
    ring.restart(late);
    let line = ring.break_in(ADMIN, late);
    ring.say(line, &Message::Query { number: 1, query: Query::Capsules(vec![forged.capsule.id()]) });
    let is_seal = |heard: &Message| matches!(heard, Message::Reply { reply: Reply::Capsules(_), .. });
    for _ in 0..100 {
        ring.step();
        assert!(!ring.overhear(line).iter().any(is_seal));
    }
    ring.run_for(SECOND);
    assert!(ring.engine(late).roster().member(CAST.signers[ADMIN].id()).is_none());
}

#[test]
fn an_archive_that_has_heard_none_of_three_others_gives_no_seal_until_the_dead_are_removed() {
    let (mut ring, [last, others @ ..]) = (archives(), ARCHIVES);
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 100);
    let line = ring.break_in(STOLEN_GATEWAY, last);
    ring.write(line, &forged.parcel(Lane::Urgent));
    ring.run_for(5 * SECOND);
    others.into_iter().for_each(|other| ring.stop(other));
    ring.restart(last);
    let gives_seal = |ring: &mut Ring| {
        ring.run_for(60 * SECOND);
        let line = ring.break_in(ADMIN, last);
        ring.say(line, &Message::Query { number: 1, query: Query::Capsules(vec![forged.capsule.id()]) });
        ring.run_for(SECOND);
        let reply = ring.overhear(line).into_iter().find(|heard| matches!(heard, Message::Reply { .. }));
        matches!(reply.expect("it answers"), Message::Reply { reply: Reply::Capsules(_), .. })
    };
    assert!(!gives_seal(&mut ring));
    remove(&mut ring, others[0], [last]);
    assert!(gives_seal(&mut ring));
}

#[test]
fn hearsay_is_passed_on_and_outlasts_a_restart_and_ends_everywhere_with_its_tellers_removal() {
    let [liar, dark, told, other] = ARCHIVES;
    for witness in [None, Some(CAST.signers[other].id())] {
        let mut ring = with_one_object();
        [liar, dark].into_iter().for_each(|archive| ring.stop(archive));
        ring.run_for(30 * SECOND);
        let tip = blindmesh_seal::BatchId::from_bytes([0; 32]);
        let runs = vec![Run { start: 2, end: 3, base: None, tip }];
        let runs = vec![ProducerRuns { producer: CAST.signers[STOLEN_GATEWAY].id(), runs }];
        let line = ring.break_in(liar, told);
        ring.say(line, &Message::Stranded { archive: CAST.signers[dark].id(), runs, witness });
        ring.run_for(5 * SECOND);
        ring.restart(told);
        let invented = |ring: &mut Ring| {
            ring.run_for(60 * SECOND);
            let now = ring.now;
            // The one true object is below three as well.
            [told, other].map(|archive| ring.engine(archive).status(now).objects.below_three - 1)
        };
        assert_eq!(invented(&mut ring), [1, u64::from(witness.is_none())]);
        remove(&mut ring, liar, [told, other]);
        assert_eq!(invented(&mut ring), [0, 0]);
    }
}

#[test]
fn the_archive_that_completes_the_quorum_is_fetched_from_before_a_start_is_over() {
    let (mut ring, starting) = (with_one_object(), [EMPTIED, ARCHIVES[1], ADMIN]);
    ARCHIVES[..2].iter().for_each(|&archive| ring.stop(archive));
    ring.tap = Box::new(move |from, sent| Vec::from_iter(starting.contains(&from).then_some(sent)));
    starting.into_iter().for_each(|who| ring.start(who, |_| {}));
    ring.run_for(10 * SECOND);

    // The others say `Hello`, and their heartbeats are slow to follow.
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Hello { .. }) => vec![sent],
        _ => Vec::from_iter(starting.contains(&from).then_some(sent)),
    });
    ring.lines().into_iter().for_each(|line| ring.hang_up(line));
    ring.run_for(20 * SECOND);
    assert!(starting.into_iter().all(|who| ring.engine(who).has_quorum()));
    assert_eq!(starting.map(|who| state(&mut ring, who)), [State::CatchingUp; 3]);

    mend_links(&mut ring);
    assert_eq!(starting.map(|who| state(&mut ring, who)), [State::Ready; 3]);
}

#[test]
fn an_archive_that_keeps_sending_and_answers_no_ping_is_named_within_30_s() {
    let (mut ring, [watcher, liar, ..]) = (with_one_object(), ARCHIVES);
    let filler = Message::Unreachable(vec![CAST.signers[GATEWAY].id(); 100]);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Pong(..)) if from == liar => Vec::new(),
        _ => vec![sent],
    });
    for second in 1..=100 {
        for line in ring.lines() {
            if ring.far_end(line).is_some_and(|(far, _)| far == liar) {
                ring.engine(line.0).count_received(line.1, frame(&filler).len());
                ring.say(line, &filler);
            }
        }
        ring.run_for(SECOND);
        let now = ring.now;
        let status = ring.engine(watcher).status(now);
        assert!(status.alerts.iter().all(|alert| alert.code != "below_three"));
        let mut said = status.alerts.into_iter().map(|alert| alert.message).chain(status.unsure);
        assert!(second < 30 || said.any(|it| it.contains(CAST.requests[liar].name())), "after {second} s");
    }
}

/// The last archive was admitted after the other three, and the first is off.
fn with_a_newcomer() -> (Ring, blindmesh_roster::Roster) {
    let (recovery, admin) = (&CAST.recovery, &CAST.signers[ADMIN]);
    let mut roster =
        blindmesh_roster::Roster::found(&recovery.signer(), recovery.sealing_key(), &CAST.requests[ADMIN])
            .unwrap();
    roster.admit(admin, &CAST.requests[ARCHIVES[0]..ARCHIVES[3]], false).unwrap();
    let mut ring = Ring::under(roster.clone(), ARCHIVES[..3].to_vec(), |_| {});
    ring.run_for(SECOND);
    ring.stop(ARCHIVES[0]);
    roster.admit(admin, &CAST.requests[ARCHIVES[3]..=GATEWAY], false).unwrap();
    ring.roster = roster.clone();
    [ARCHIVES[3], GATEWAY].into_iter().for_each(|who| ring.start(who, |_| {}));
    (ring, roster)
}

fn is_a_write_replicated(ring: &mut Ring) -> bool {
    let object = ring.save(GATEWAY);
    ring.run_for(180 * SECOND);
    ring.replicated.contains(&object)
}

#[test]
fn a_new_archive_signs_at_once_though_an_old_one_is_dark() {
    assert!(is_a_write_replicated(&mut with_a_newcomer().0));
}

#[test]
fn an_archive_signs_after_losing_its_disk_though_all_restart_and_one_stays_dark() {
    let (mut ring, _) = with_a_newcomer();
    ring.start(ARCHIVES[0], |_| {});
    assert!(is_a_write_replicated(&mut ring));
    ARCHIVES.into_iter().for_each(|archive| ring.stop(archive));
    ARCHIVES[1..3].iter().for_each(|&archive| ring.restart(archive));
    ring.start(ARCHIVES[3], |_| {});
    assert!(is_a_write_replicated(&mut ring));
}

#[test]
fn an_archive_that_lacks_what_is_announced_does_not_become_ready_by_losing_its_link() {
    let mut ring = with_one_object();
    ring.stop(EMPTIED);
    hold_batches_back(&mut ring);
    ring.start(EMPTIED, |_| {});
    ring.run_for(3 * SECOND);
    // It gives up waiting for the others, once it reaches only one that has nothing either.
    ARCHIVES[1..].iter().for_each(|&archive| ring.stop(archive));
    ring.start(ARCHIVES[1], |_| {});
    ring.run_for(30 * SECOND);
    assert!(ring.engine(EMPTIED).is_caught_up());
    cut_links(&mut ring);
    assert_eq!(state(&mut ring, EMPTIED), State::CatchingUp);
}
