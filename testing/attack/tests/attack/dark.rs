//! Dark archives, and one that lies, cost the others neither a read nor their catching up.

use blindmesh_seal::BatchId;
use blindmesh_sync::wire::{Message, Reply};
use blindmesh_sync::{Certainty, State};

use crate::announcing::{read, write_and_wait};
use crate::*;

/// Seven archives that hold one announced object, of which the first so many are dead.
fn seven_with_dead(dead: usize) -> (Ring, Vec<Who>) {
    let (mut roster, archives) =
        (CAST.roster.clone(), Vec::from_iter(ARCHIVES.into_iter().chain(SPARES.take(3))));
    let requests = Vec::from_iter(archives[ARCHIVES.len()..].iter().map(|&who| CAST.requests[who].clone()));
    roster.admit(&CAST.signers[ADMIN], &requests, false).unwrap();
    let mut ring = Ring::under(roster, archives.iter().copied().chain([GATEWAY]), |_| {});
    ring.run_for(10 * SECOND);
    assert!(write_and_wait(&mut ring));
    ring.run_for(5 * SECOND);
    archives[..dead].iter().chain(&[GATEWAY]).for_each(|&who| ring.stop(who));
    (ring, archives[dead..].to_vec())
}

fn is_read(ring: &mut Ring) -> bool {
    let roll = read(ring);
    roll.certainty == Certainty::Certain && roll.announced.len() == 1
}

fn syncs(ring: &mut Ring, archive: Who) -> bool {
    let since = ring.now;
    let sync = ring.engine(archive).sync(since);
    (0..45).any(|_| {
        ring.run_for(SECOND);
        let now = ring.now;
        ring.engine(archive).has_all_replicated(now, since) && ring.synced.contains(&(archive, sync))
    })
}

#[test]
fn beside_two_dead_archives_of_seven_any_number_of_the_others_may_restart() {
    for restarted in [1, 5] {
        let (mut ring, live) = seven_with_dead(2);
        live[..restarted].iter().for_each(|&archive| ring.restart(archive));
        assert!(is_read(&mut ring));
        ring.run_for(5 * SECOND);
        assert!(live.iter().all(|&archive| ring.engine(archive).is_sure()));
    }
}

#[test]
fn beside_two_dead_archives_of_seven_a_third_may_be_retired() {
    let (mut ring, live) = seven_with_dead(2);
    ring.roster.remove(&CAST.signers[ADMIN], vec![distrust(live[0])]).unwrap();
    let (now, roster) = (ring.now, ring.roster.clone());
    ring.engine(live[1]).add_roster(now, &roster).unwrap();
    ring.stop(live[0]);
    ring.run_for(5 * SECOND);
    assert!(is_read(&mut ring));
}

#[test]
fn an_archives_sync_ends_beside_three_dead_of_seven_and_not_beside_four() {
    for (dead, ends) in [(3, true), (4, false)] {
        let (mut ring, live) = seven_with_dead(dead);
        assert_eq!(syncs(&mut ring, live[0]), ends);
    }
}

#[test]
fn a_running_archive_that_is_put_back_unawares_hides_nothing_from_a_certain_read() {
    let (mut ring, live) = seven_with_dead(0);
    // It stands still, and so is as it would be if it had been put back.
    let stale = live[0];
    ring.lines().into_iter().filter(|line| line.0 == stale).for_each(|line| ring.kill_silently(line));
    ring.slow_dials
        .extend(live[1..].iter().chain(&[GATEWAY]).flat_map(|&other| [(stale, other), (other, stale)]));
    ring.boot(GATEWAY, |_| {});
    assert!(write_and_wait(&mut ring));
    let end = |ring: &mut Ring, who| ring.engine(who).announced(CAST.signers[GATEWAY].id())[0].run.end;
    let latest = end(&mut ring, live[6]);
    assert!(end(&mut ring, stale) < latest && ring.engine(stale).is_sure());
    for (dead, is_certain) in [(3, true), (4, false)] {
        live[1..=dead].iter().for_each(|&archive| ring.stop(archive));
        let roll = read(&mut ring);
        assert_eq!(roll.certainty == Certainty::Certain, is_certain);
        assert!(roll.announced.values().flatten().any(|it| it.run.end == latest));
    }
}

#[test]
fn a_claim_that_is_made_up_and_never_handed_over_holds_up_no_read_and_no_archive_that_has_crashed() {
    let (mut ring, [liar, honest @ ..]) = (Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {}), ARCHIVES);
    assert!(write_and_wait(&mut ring));
    ring.run_for(5 * SECOND);
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Have { mut changes, fresh, of }) if from == liar => {
            let runs = changes.iter_mut().flat_map(|change| &mut change.runs);
            runs.for_each(|run| (run.end, run.tip) = (run.end + 5, BatchId::from_bytes([7; 32])));
            vec![frame(&Message::Have { changes, fresh, of })]
        }
        Some(Message::Reply { number, .. }) if from == liar => {
            vec![frame(&Message::Reply { number, reply: Reply::Behind })]
        }
        _ => vec![sent],
    });
    honest.into_iter().for_each(|archive| ring.restart(archive));
    assert!(syncs(&mut ring, honest[0]) && is_read(&mut ring));
    let now = ring.now;
    assert_eq!(ring.engine(honest[0]).status(now).state, State::Ready);
}
