//! What is announced, when, and by whom; and what a roll call believes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use blindmesh_seal::{BatchId, Signature};
use blindmesh_store::Bodies;
use blindmesh_sync::wire::{Call, Gift, Message, PartDigest, Piece};
use blindmesh_sync::{Certainty, Keep, Nonce, Purpose, Roll, Scope};

use crate::*;

fn announced(ring: &mut Ring, who: Who, producer: Who) -> Vec<(u64, u64)> {
    let runs = ring.engine(who).announced(CAST.signers[producer].id());
    runs.iter().map(|it| (it.run.start, it.run.end)).collect()
}

/// Keeps every message that is sent from now on.
fn record(ring: &mut Ring) -> Rc<RefCell<Vec<(Who, Message)>>> {
    let heard = Rc::new(RefCell::new(Vec::new()));
    let kept = heard.clone();
    ring.tap = Box::new(move |from, sent| {
        kept.borrow_mut().extend(message(sent.clone()).map(|it| (from, it)));
        vec![sent]
    });
    heard
}

pub fn write_and_wait(ring: &mut Ring) -> bool {
    ring.save_quietly(GATEWAY);
    wait(ring)
}

fn wait(ring: &mut Ring) -> bool {
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    while ring.announced.is_empty() {
        assert!(ring.now < now + 60 * SECOND, "the wait never ends");
        ring.run_for(SECOND / 8);
    }
    ring.announced.remove(0)
}

/// What a laptop with an empty disk finds.
pub fn read(ring: &mut Ring) -> Roll {
    ring.start(ADMIN, |config| config.keep = Keep::Own);
    let now = ring.now;
    ring.engine(ADMIN).call_roll(now, Purpose::Read, Scope::All, None);
    while ring.rolls.is_empty() {
        assert!(ring.now < now + 120 * SECOND, "the call never ends");
        ring.run_for(SECOND / 8);
    }
    ring.stop(ADMIN);
    ring.rolls.remove(0)
}

fn with_a_gateway() -> Ring {
    Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {})
}

/// Puts a batch of one object straight on these archives' disks.
fn plant(ring: &mut Ring, holders: &[Who], thief: &mut Thief, at: (u64, Option<BatchId>)) -> BatchId {
    let forged = thief.forge(at.0, at.1, 100);
    for &holder in holders {
        let bodies = forged.batch.check_bodies(forged.body.clone().into()).unwrap();
        let store = ring.engine(holder).tamper();
        store.put_capsule(&forged.capsule).unwrap();
        store.put(&forged.batch, Bodies::Small(bodies)).unwrap();
    }
    forged.batch.id()
}

#[test]
fn every_archive_keeps_one_announcement_of_a_growing_run_and_a_gateway_that_does_not_wait_hears_of_none() {
    let mut ring = with_a_gateway();
    let heard = record(&mut ring);
    for _ in 0..5 {
        ring.save_quietly(GATEWAY);
        ring.run_for(SECOND);
    }
    let held = runs(&mut ring, ARCHIVES[0], GATEWAY)[0];
    assert_eq!(held.end - held.start, 5);
    for archive in ARCHIVES {
        assert_eq!(announced(&mut ring, archive, GATEWAY), [(held.start, held.end)]);
    }
    let is_of_a_wait = |it: &Message| matches!(it, Message::AwaitAnnounced(_) | Message::Announced { .. });
    assert!(!heard.borrow().iter().any(|(_, it)| is_of_a_wait(it)));
}

#[test]
fn a_batch_with_two_copies_is_not_announced_until_it_has_a_third() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring));
    let before = announced(&mut ring, ARCHIVES[0], GATEWAY);
    ARCHIVES[2..].iter().for_each(|&archive| ring.stop(archive));
    ring.save(GATEWAY);
    ring.run_for(60 * SECOND);
    assert_eq!(runs(&mut ring, ARCHIVES[0], GATEWAY)[0].end, before[0].1 + 1);
    assert_eq!(announced(&mut ring, ARCHIVES[0], GATEWAY), before);

    ring.stop(GATEWAY);
    ring.start(ARCHIVES[2], |_| {});
    ring.run_for(20 * SECOND);
    assert_eq!(announced(&mut ring, ARCHIVES[0], GATEWAY), [(before[0].0, before[0].1 + 1)]);
}

#[test]
fn another_holder_announces_what_the_first_archive_has_not() {
    let mut ring = with_a_gateway();
    let mut first = None;
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::WantPledge { .. }) if *first.get_or_insert(from) == from => Vec::new(),
        _ => vec![sent],
    });
    let object = ring.save_quietly(GATEWAY);
    ring.run_for(SECOND);
    assert!(ring.replicated.contains(&object) && announced(&mut ring, ARCHIVES[0], GATEWAY).is_empty());
    ring.run_for(5 * SECOND);
    assert!(ARCHIVES.into_iter().all(|archive| announced(&mut ring, archive, GATEWAY).len() == 1));
}

#[test]
fn both_sides_of_a_fork_and_of_a_hole_stay_announced_and_a_filled_hole_leaves_one_run() {
    let (mut ring, mut thief) = (archives(), Thief::of(STOLEN_GATEWAY));
    let mut add = |ring: &mut Ring, at| {
        let id = plant(ring, &ARCHIVES, &mut thief, at);
        ring.run_for(10 * SECOND);
        id
    };
    let trunk = add(&mut ring, (0, None));
    let (short, long) = (add(&mut ring, (1, Some(trunk))), add(&mut ring, (1, Some(trunk))));
    add(&mut ring, (2, Some(long)));
    assert_eq!(announced(&mut ring, ARCHIVES[0], STOLEN_GATEWAY), [(0, 2), (0, 3)]);

    let missing = Thief::of(STOLEN_GATEWAY).forge(2, Some(short), 100).batch.id();
    add(&mut ring, (3, Some(missing)));
    assert_eq!(announced(&mut ring, ARCHIVES[0], STOLEN_GATEWAY), [(0, 2), (0, 3), (3, 4)]);
    assert_eq!(plant(&mut ring, &ARCHIVES, &mut Thief::of(STOLEN_GATEWAY), (2, Some(short))), missing);
    ring.run_for(10 * SECOND);
    assert_eq!(announced(&mut ring, ARCHIVES[0], STOLEN_GATEWAY), [(0, 3), (0, 4)]);
}

#[test]
fn an_archive_with_no_room_for_the_batches_still_answers_and_keeps_only_the_latest_announcement() {
    let (mut ring, small) = (with_a_gateway(), ARCHIVES[3]);
    ring.disk(small).set_capacity(Some(4 << 20));
    ring.run_for(5 * SECOND);
    for _ in 0..4 {
        (0..3).for_each(|_| (_, ()) = (ring.save_quietly(GATEWAY), ring.run_for(SECOND / 8)));
        ring.run_for(5 * SECOND);
    }
    let held = runs(&mut ring, ARCHIVES[0], GATEWAY)[0];
    assert_eq!(runs(&mut ring, small, GATEWAY), []);
    assert_eq!(announced(&mut ring, small, GATEWAY), [(held.start, held.end)]);
    ring.stop(ARCHIVES[0]);
    assert_eq!(read(&mut ring).certainty, Certainty::Certain);
}

#[test]
fn what_was_waited_for_outlasts_a_power_cut_of_every_archive() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring));
    let disks = ARCHIVES.map(|archive| ring.disk(archive).snapshot());
    ARCHIVES.into_iter().chain([GATEWAY]).for_each(|who| ring.stop(who));
    let mut keepers = 0;
    for (archive, disk) in ARCHIVES.into_iter().zip(&disks) {
        ring.disk(archive).restore(disk);
        ring.disk(archive).crash(0);
        ring.boot(archive, |_| {});
        keepers += announced(&mut ring, archive, GATEWAY).len();
    }
    assert!(keepers >= 3, "{keepers}");
}

#[test]
fn a_wait_says_no_while_too_few_can_store_and_yes_once_they_can_even_after_a_restart() {
    let mut ring = with_a_gateway();
    ring.tap = Box::new(|from, sent| match message(sent.clone()) {
        Some(Message::Called { nonce, piece: Piece::Response(mut response, signature) })
            if ARCHIVES[1..].contains(&from) =>
        {
            response.is_kept = false;
            vec![frame(&Message::Called { nonce, piece: Piece::Response(response, signature) })]
        }
        _ => vec![sent],
    });
    ring.save_quietly(GATEWAY);
    ring.run_for(5 * SECOND);
    ring.restart(GATEWAY);
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    ring.run_for(40 * SECOND);
    assert_eq!(std::mem::take(&mut ring.announced), [false]);
    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(70 * SECOND);
    assert!(wait(&mut ring));
}

#[test]
fn a_wait_says_no_beside_silent_archives_and_yes_once_they_speak_even_after_a_restart() {
    wait_beside_silent_archives(with_a_gateway(), ARCHIVES[1..].to_vec(), 5 * SECOND);
}

#[test]
fn a_wait_says_no_as_soon_with_seats_and_whichever_archives_are_silent() {
    let roster = roster_with_seats();
    assert!(roster.seats_known_to(CAST.signers[GATEWAY].id()).is_some());
    for before_restart in [SECOND / 8, 5 * SECOND] {
        for speaker in SEATED {
            let ring = Ring::under(roster.clone(), SEATED.into_iter().chain([GATEWAY]), |_| {});
            let silent = SEATED.into_iter().filter(|&it| it != speaker).collect();
            wait_beside_silent_archives(ring, silent, before_restart);
        }
        for (first, second) in ARCHIVES.into_iter().zip(ARCHIVES.into_iter().cycle().skip(1)) {
            wait_beside_silent_archives(with_a_gateway(), vec![first, second], before_restart);
        }
    }
}

/// They answer no roll call, and say all else.
fn wait_beside_silent_archives(mut ring: Ring, silent: Vec<Who>, before_restart: Duration) {
    // A gateway sends nothing until it has made one certain read.
    assert!(write_and_wait(&mut ring));
    ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
        Some(Message::Called { .. }) if silent.contains(&from) => Vec::new(),
        _ => vec![sent],
    });
    ring.save_quietly(GATEWAY);
    ring.run_for(before_restart);
    ring.restart(GATEWAY);
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    ring.run_for(40 * SECOND);
    assert_eq!(std::mem::take(&mut ring.announced), [false]);
    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(70 * SECOND);
    assert!(wait(&mut ring));
}

#[test]
fn one_archives_signature_three_times_over_does_not_end_a_wait_with_yes() {
    let mut ring = with_a_gateway();
    ring.tap = Box::new(|_, sent| match message(sent.clone()) {
        Some(Message::Announced { awaited, signatures }) => {
            vec![frame(&Message::Announced { awaited, signatures: vec![signatures[0].clone(); 3] })]
        }
        _ => vec![sent],
    });
    assert!(!write_and_wait(&mut ring));
}

#[test]
fn an_announcement_is_not_taken_if_anything_in_it_is_changed() {
    let mut ring = with_a_gateway();
    let heard = record(&mut ring);
    assert!(write_and_wait(&mut ring));
    let made = heard.borrow().iter().find_map(|(_, it)| match it {
        Message::Announcements(made) => Some(made[0].clone()),
        _ => None,
    });
    for change in 0..6 {
        let (mut ring, mut sent) = (Ring::of([ARCHIVES[0]], |_| {}), made.clone().unwrap());
        match change {
            0 => sent.pledges.iter_mut().for_each(|it| it.start -= 1),
            1 => sent.pledges[2] = sent.pledges[1].clone(),
            2 => sent.pledges[2].signature = Signature::from_bytes([7; 64]).into(),
            3 => sent.passes.0.push((1, BatchId::from_bytes([7; 32]))),
            4 => {
                sent.head =
                    [&sent.head[..sent.head.len() - 1], &[sent.head[sent.head.len() - 1] ^ 1]].concat().into()
            }
            _ => {}
        }
        let line = ring.break_in(ARCHIVES[1], ARCHIVES[0]);
        ring.say(line, &Message::Announcements(vec![sent]));
        ring.settle();
        assert_eq!(announced(&mut ring, ARCHIVES[0], GATEWAY).len(), usize::from(change == 5), "{change}");
    }
}

#[test]
fn archives_that_cannot_be_dialled_answer_through_another_which_cannot_change_what_they_say() {
    for is_changed in [false, true] {
        let roster = roster_with_dial_only(&ARCHIVES[2..]);
        let mut ring = Ring::under(roster, ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
        assert!(write_and_wait(&mut ring));
        ring.run_for(5 * SECOND);
        ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
            Some(Message::Called { nonce, piece: Piece::Response(mut response, signature @ Some(_)) })
                if is_changed && ARCHIVES[..2].contains(&from) =>
            {
                response.start_number ^= 1;
                vec![frame(&Message::Called { nonce, piece: Piece::Response(response, signature) })]
            }
            _ => vec![sent],
        });
        let roll = read(&mut ring);
        assert_eq!(
            (roll.certainty == Certainty::Certain, roll.answered.len() > 2),
            (!is_changed, !is_changed)
        );
        assert_eq!(roll.announced.len(), 1);
    }
}

#[test]
fn a_read_does_not_wait_for_an_archive_that_says_nothing() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring));
    ring.tap = Box::new(|from, sent| Vec::from_iter((from != ARCHIVES[0]).then_some(sent)));
    let began = ring.now;
    assert_eq!(read(&mut ring).certainty, Certainty::Certain);
    assert!(ring.now < began + blindmesh_sync::limits::QUERY_SILENCE);
}

#[test]
fn a_book_of_many_pages_comes_from_one_archive_and_the_others_agree_by_digest() {
    const RUNS: u64 = 800;
    let (mut ring, mut thief) = (archives(), Thief::of(STOLEN_GATEWAY));
    (0..RUNS).for_each(|run| _ = plant(&mut ring, &ARCHIVES, &mut thief, (2 * run, None)));
    while announced(&mut ring, ARCHIVES[0], STOLEN_GATEWAY).len() < RUNS as usize {
        assert!(ring.now < 600 * SECOND, "they are never all announced");
        ring.run_for(5 * SECOND);
    }
    let heard = record(&mut ring);
    let roll = read(&mut ring);
    assert_eq!(
        (roll.certainty, roll.announced.values().flatten().count()),
        (Certainty::Certain, RUNS as usize)
    );
    let sent = |(_, it): &(Who, Message)| match it {
        Message::Called { piece: Piece::Announcements(some), .. } => some.len(),
        _ => 0,
    };
    assert_eq!(heard.borrow().iter().map(sent).sum::<usize>(), RUNS as usize);
}

#[test]
fn an_archive_that_is_put_back_with_its_memory_is_unsure_once_it_notices_until_the_others_have_answered() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring) && ring.engine(ARCHIVES[0]).is_sure());
    ring.tap = Box::new(|_, _| Vec::new());
    let now = ring.now;
    ring.engine(ARCHIVES[0]).note_absence(now);
    ring.run_for(60 * SECOND);
    assert!(!ring.engine(ARCHIVES[0]).is_sure());
    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(30 * SECOND);
    assert!(ring.engine(ARCHIVES[0]).is_sure());
}

/// More runs than an archive sends unasked.
fn with_ten_runs() -> Ring {
    let (mut ring, mut thief) = (archives(), Thief::of(STOLEN_GATEWAY));
    (0..10).for_each(|run| _ = plant(&mut ring, &ARCHIVES, &mut thief, (2 * run, None)));
    ring.run_for(20 * SECOND);
    ring
}

#[test]
fn a_page_with_the_right_runs_and_worthless_signers_does_not_stand_for_what_honest_archives_name() {
    for liar in ARCHIVES {
        let mut ring = with_ten_runs();
        ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
            Some(Message::Called { nonce, piece: Piece::Announcements(mut page) }) if from == liar => {
                page.iter_mut().for_each(|it| it.pledges[0].signer = CAST.signers[STRANGER].id());
                vec![frame(&Message::Called { nonce, piece: Piece::Announcements(page) })]
            }
            _ => vec![sent],
        });
        let roll = read(&mut ring);
        assert_eq!((roll.certainty, roll.announced.values().flatten().count()), (Certainty::Certain, 10));
    }
}

#[test]
fn an_archive_whose_page_never_ends_holds_up_no_read() {
    for liar in ARCHIVES {
        let (mut ring, dripping) = (with_ten_runs(), Rc::new(RefCell::new(None)));
        let nonce_of_page = dripping.clone();
        ring.tap = Box::new(move |from, sent| match message(sent.clone()) {
            Some(Message::Called { nonce, piece }) if from == liar => {
                let mut known = nonce_of_page.borrow_mut();
                if matches!(piece, Piece::Announcements(_)) {
                    *known = Some(nonce);
                }
                Vec::from_iter((*known != Some(nonce)).then_some(sent))
            }
            _ => vec![sent],
        });
        ring.start(ADMIN, |config| config.keep = Keep::Own);
        let began = ring.now;
        ring.engine(ADMIN).call_roll(began, Purpose::Read, Scope::All, None);
        while ring.rolls.is_empty() {
            assert!(ring.now < began + 30 * SECOND, "the read waits for it");
            let from_liar =
                |line: &Line| line.0 == ADMIN && ring.far_end(*line).is_some_and(|far| far.0 == liar);
            let (line, nonce) = (ring.lines().into_iter().find(from_liar), *dripping.borrow());
            if let Some((line, nonce)) = line.zip(nonce) {
                ring.say(line, &Message::Called { nonce, piece: Piece::Announcements(Vec::new()) });
            }
            ring.run_for(SECOND / 4);
        }
        assert_eq!(ring.rolls[0].certainty, Certainty::Certain);
    }
}

#[test]
fn a_laptop_that_keeps_reading_a_busy_station_does_not_pile_up_its_announcements() {
    let mut ring = with_a_gateway();
    ring.start(ADMIN, |config| config.keep = Keep::Own);
    for _ in 0..80 {
        (0..3).for_each(|_| assert!(write_and_wait(&mut ring)));
        let now = ring.now;
        ring.engine(ADMIN).call_roll(now, Purpose::Read, Scope::All, None);
        ring.run_for(SECOND);
        assert_eq!(ring.rolls.remove(0).certainty, Certainty::Certain);
        let known = announced(&mut ring, ADMIN, GATEWAY);
        assert_eq!(known.last(), announced(&mut ring, ARCHIVES[0], GATEWAY).last());
        assert!(known.len() < 40, "{} announcements", known.len());
    }
}

#[test]
fn a_wait_outlasts_pledges_that_are_slow_while_a_quorum_answers() {
    let mut ring = with_a_gateway();
    ring.tap = Box::new(|_, sent| match message(sent.clone()) {
        Some(Message::Pledged { .. }) => Vec::new(),
        _ => vec![sent],
    });
    ring.save_quietly(GATEWAY);
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    ring.run_for(30 * SECOND);
    assert!(ring.announced.is_empty());
    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(30 * SECOND);
    assert_eq!(ring.announced, [true]);
}

#[test]
fn what_archives_sign_in_a_rush_comes_in_bundles_that_convince_gateways_and_laptops_and_outlast_a_restart() {
    let ([archives @ .., asker], gateways) = (ARCHIVES, [GATEWAY, STOLEN_GATEWAY]);
    let mut ring = Ring::of(ARCHIVES.into_iter().chain(gateways), |_| {});
    let heard = record(&mut ring);
    let bundled_kinds = || {
        let mut found = [false; 3];
        for (_, it) in heard.borrow().iter() {
            match it {
                Message::Receipts { receipts, .. } if receipts.len() == 3 => {
                    found[0] |= receipts.iter().any(|it| it.signature.lone().is_none())
                }
                Message::Announcements(made) => {
                    found[1] |= made.iter().flat_map(|it| &it.pledges).any(|it| it.signature.lone().is_none())
                }
                Message::Announced { signatures, .. } => {
                    found[2] |= signatures.iter().any(|it| it.signature.lone().is_none())
                }
                _ => {}
            }
        }
        found
    };
    let write_together = |ring: &mut Ring, meanwhile: &dyn Fn(&mut Ring)| {
        let now = ring.now;
        for gateway in gateways {
            // Each fills a batch.
            (0..2).for_each(|_| _ = ring.save_sized(gateway, 140_000));
            ring.engine(gateway).await_announced(now);
        }
        while ring.announced.len() < 2 {
            assert!(ring.now < now + 60 * SECOND, "the waits never end");
            meanwhile(ring);
            ring.run_for(SECOND / 100);
        }
        assert_eq!(std::mem::take(&mut ring.announced), [true, true]);
    };
    (0..3).for_each(|_| write_together(&mut ring, &|_| {}));
    assert_eq!(bundled_kinds(), [false; 3], "a quiet mesh has spent bytes on paths");

    // The fourth archive makes the rush, and gives every statement company.
    let earlier =
        |is_it: fn(&Message) -> bool| heard.borrow().iter().find(|(_, it)| is_it(it)).unwrap().1.clone();
    let pledge = earlier(|it| matches!(it, Message::WantPledge { .. }));
    let check = earlier(|it| matches!(it, Message::Check { .. }));
    ring.stop(asker);
    let lines = archives.map(|archive| ring.break_in(asker, archive));
    let keep_busy = |ring: &mut Ring| {
        lines.repeat(100).into_iter().for_each(|line| ring.say(line, &pledge));
        lines.into_iter().for_each(|line| ring.say(line, &check));
    };
    (0..3).for_each(|_| keep_busy(&mut ring));
    (0..2).for_each(|_| write_together(&mut ring, &keep_busy));
    assert_eq!(bundled_kinds(), [true; 3]);

    archives.into_iter().for_each(|archive| ring.restart(archive));
    // With all unsure, a read needs the whole of a small list.
    ring.resume(asker);
    let roll = read(&mut ring);
    assert_eq!(roll.certainty, Certainty::Certain);
    for gateway in gateways {
        let found = &roll.announced[&CAST.signers[gateway].id()];
        assert_eq!(BTreeSet::from_iter(found.iter().flat_map(|it| it.run.positions())).len(), 10);
    }
}

#[test]
fn a_forgery_that_an_archive_has_stored_unchecked_is_never_served_and_hides_nothing() {
    let mut ring = with_a_gateway();
    let heard = record(&mut ring);
    assert!(write_and_wait(&mut ring));
    let genuine = heard.borrow().iter().find_map(|(_, it)| match it {
        Message::Announcements(made) => Some(made[0].clone()),
        _ => None,
    });
    let (genuine, mut forged) = (genuine.clone().unwrap(), genuine.unwrap());
    forged.pledges[2].signature = Signature::from_bytes([7; 64]).into();
    // One that has pledged would check at once.
    let has_pledged = |who: Who| genuine.pledges.iter().any(|it| it.signer == CAST.signers[who].id());
    let [victim, liar] =
        [false, true].map(|so| ARCHIVES.into_iter().find(|&it| has_pledged(it) == so).unwrap());
    let call = |producers, have, gift| {
        let call = Call { nonce: Nonce([1; 16]), producers, have, max_bytes: 10_000, gift, consults: false };
        Message::Call { call: Box::new(call), is_passed_on: false }
    };

    let cases = [(vec![forged.clone()], vec![]), (vec![forged, genuine.clone()], vec![genuine.clone()])];
    for ((given, due), restarts) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut ring = Ring::of([victim], |_| {});
        let mut line = ring.break_in(liar, victim);
        let gift = Gift { heads: ring.roster.heads().clone(), announcements: given.clone() };
        ring.say(line, &call(Some(Vec::new()), Vec::new(), Some(gift)));
        ring.run_for(SECOND / 2);
        let is_kept =
            |it: &Message| matches!(it, Message::Called { piece: Piece::Response(it, _), .. } if it.is_kept);
        assert!(ring.overhear(line).iter().any(is_kept));
        if restarts {
            ring.stop(victim);
            ring.resume(victim);
            line = ring.break_in(liar, victim);
        }
        ring.say(line, &call(None, vec![PartDigest([0; 16])], None));
        ring.settle();
        let served = ring.overhear(line).into_iter().flat_map(|it| match it {
            Message::Called { piece: Piece::Announcements(served), .. } => served,
            _ => Vec::new(),
        });
        assert_eq!(Vec::from_iter(served), *due);
    }
}

#[test]
fn a_lone_write_is_asked_about_before_its_receipts_come_and_only_once() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring));
    let heard = record(&mut ring);
    assert!(write_and_wait(&mut ring));
    let steps = Vec::from_iter(heard.borrow().iter().filter_map(|(_, it)| match it {
        Message::AwaitAnnounced(_) => Some("question"),
        Message::Receipts { receipts, .. } if receipts.len() == 3 => Some("receipts"),
        Message::Announced { .. } => Some("answer"),
        _ => None,
    }));
    assert_eq!(steps, ["question", "receipts", "answer"]);
}

#[test]
fn a_no_to_a_question_that_went_ahead_does_not_end_a_wait_that_began_later() {
    let mut ring = with_a_gateway();
    assert!(write_and_wait(&mut ring));
    let has_asked = Rc::new(RefCell::new(false));
    let (noted, mut has_denied) = (has_asked.clone(), false);
    ring.tap = Box::new(move |_, sent| match message(sent.clone()) {
        Some(Message::AwaitAnnounced(_)) => {
            noted.replace(true);
            vec![sent]
        }
        Some(Message::Announced { awaited, .. }) if !std::mem::replace(&mut has_denied, true) => {
            vec![frame(&Message::Announced { awaited, signatures: Vec::new() })]
        }
        _ => vec![sent],
    });
    ring.save_quietly(GATEWAY);
    let now = ring.now;
    ring.engine(GATEWAY).await_announced(now);
    for _ in 0..100 {
        if !*has_asked.borrow() {
            ring.engine(GATEWAY).tick(now);
            ring.step();
        }
    }
    assert!(*has_asked.borrow());
    ring.engine(GATEWAY).await_announced(now);
    ring.run_for(10 * SECOND);
    assert_eq!(ring.announced, [false, true]);
}

#[test]
fn rows_whose_holder_falls_silent_before_it_pledges_get_another_at_once_though_none_would_fetch_them() {
    let mut ring = with_a_gateway();
    let (silent, signers) = (Rc::new(RefCell::new(None)), Rc::new(RefCell::new(Vec::new())));
    let (is_silent, signed) = (silent.clone(), signers.clone());
    ring.tap = Box::new(move |from, sent| {
        let is_dropped = match message(sent.clone()) {
            _ if *is_silent.borrow() == Some(from) => true,
            Some(Message::Pledged { .. }) => is_silent.borrow().is_none(),
            Some(Message::Receipts { receipts, .. }) if receipts.len() == 1 => {
                signed.borrow_mut().push(from);
                false
            }
            said => matches!(said, Some(Message::Want { .. })),
        };
        if is_dropped { Vec::new() } else { vec![sent] }
    });
    for _ in 0..5 {
        let row = ring.save_quietly(GATEWAY);
        ring.run_for(SECOND / 4);
        assert!(ring.replicated.contains(&row));
    }
    *silent.borrow_mut() = Some(signers.borrow()[0]);
    let began = ring.now;
    assert!(wait(&mut ring));
    assert!(ring.now < began + 2 * SECOND, "{:?}", ring.now - began);
}
