//! An archive says that it has nothing newer only once it has proof, and none says so for another.

use blindmesh_sync::wire::{Frame, Message};
use blindmesh_sync::{Query, Reply, State};

use crate::*;

const EMPTIED: Who = ARCHIVES[0];

/// What an archive tells a reader.
fn vouches(ring: &mut Ring, archive: Who) -> bool {
    let line = ring.break_in(ADMIN, archive);
    ring.say(line, &Message::Query { number: 1, query: Query::Runs(Vec::new(), None) });
    ring.settle();
    let said = ring.overhear(line).into_iter().find_map(|heard| match heard {
        Message::Reply { reply: Reply::Runs { is_whole, .. }, .. } => Some(is_whole),
        _ => None,
    });
    ring.hang_up(line);
    said.expect("it answers")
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
    [EMPTIED, ADMIN].into_iter().for_each(|who| ring.start(who, |_| {}));
    ring.run_for(3 * SECOND);
    cut_links(&mut ring);
    assert_eq!([EMPTIED, ADMIN].map(|who| state(&mut ring, who)), [State::CatchingUp; 2]);
    assert!(!vouches(&mut ring, EMPTIED));

    mend_links(&mut ring);
    assert_eq!([EMPTIED, ADMIN].map(|who| state(&mut ring, who)), [State::Ready; 2]);
    assert!(vouches(&mut ring, EMPTIED) && runs(&mut ring, EMPTIED, GATEWAY).len() == 1);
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
    assert!(running.into_iter().all(|archive| !vouches(&mut ring, archive)));
    assert!(alert(&mut ring).unwrap().message.ends_with(CAST.requests[dead].name()));

    remove(&mut ring, dead, running);
    ring.run_for(10 * SECOND);
    assert!(running.into_iter().all(|archive| vouches(&mut ring, archive)) && alert(&mut ring).is_none());
}

#[test]
fn one_dead_archive_does_not_keep_another_that_restarts_from_vouching() {
    let mut ring = with_one_object();
    ring.run_for(10 * SECOND);
    ring.stop(ARCHIVES[3]);
    ring.restart(EMPTIED);
    ring.run_for(5 * SECOND);
    assert!(vouches(&mut ring, EMPTIED));
}

#[test]
fn a_parting_note_holds_only_for_the_disk_that_it_was_written_of() {
    for is_emptied in [false, true] {
        let mut ring = with_one_object();
        let note = ring.engine(EMPTIED).parting_note().expect("it is whole");
        ARCHIVES.into_iter().for_each(|archive| ring.stop(archive));
        if is_emptied {
            ring.start(EMPTIED, |_| {});
        } else {
            ring.restart(EMPTIED);
        }
        ring.engine(EMPTIED).resume(note);
        ARCHIVES[1..3].iter().for_each(|&archive| ring.start(archive, |_| {}));
        ring.run_for(10 * SECOND);
        assert_eq!(vouches(&mut ring, EMPTIED), !is_emptied);
    }
}

#[test]
fn a_batch_that_is_declined_for_its_allowance_keeps_no_archive_catching_up() {
    let (mut ring, mut roster) = (Ring::of([ARCHIVES[3]], |_| {}), CAST.roster.clone());
    // Only one archive has it, and it is more than the others would take.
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

    ring.restart(EMPTIED);
    ring.run_for(30 * SECOND);
    assert_eq!([EMPTIED, ARCHIVES[3]].map(|archive| runs(&mut ring, archive, STOLEN_GATEWAY).len()), [0, 1]);
    assert!(state(&mut ring, EMPTIED) == State::Ready && vouches(&mut ring, EMPTIED));
}
