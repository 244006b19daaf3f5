//! What a cut leaves of a parcel, and under whose name.

use std::cell::RefCell;
use std::rc::Rc;

use blindmesh_seal::MachineId;
use blindmesh_sync::wire::{self, Contents, Forward, Frame, Lane, Message, Want};

use crate::*;

const RECEIVER: Who = ARCHIVES[0];
const SENDER: Who = ARCHIVES[3];
const CUT: usize = 50_000;

fn contents_of(forged: &Forged) -> Contents {
    let Message::Offer { contents, .. } = forged.offer(Lane::Bulk) else { unreachable!() };
    contents
}

fn send_part(ring: &mut Ring, line: Line, contents: Contents, at: usize, name: MachineId, bytes: &[u8]) {
    let (lane, mut out) = (Lane::UrgentLarge, Vec::new());
    wire::put_message(
        &mut out,
        &Message::Offer {
            lane,
            contents,
            offset: at as u64,
            producer: Some(name),
            priority: Default::default(),
        },
    );
    wire::put_data(&mut out, lane, bytes);
    ring.write(line, &out);
}

#[test]
fn of_two_spools_of_one_object_and_length_the_one_that_is_named_is_resumed() {
    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000);
    let (contents, producer) = (contents_of(&forged), forged.batch.producer());
    for honest in [STOLEN_GATEWAY, SENDER] {
        let mut ring = Ring::of([RECEIVER], |_| {});
        let lines = [STOLEN_GATEWAY, SENDER].map(|who| {
            let line = ring.break_in(who, RECEIVER);
            let start = if who == honest { &forged.body[..CUT] } else { &[0; CUT] };
            send_part(&mut ring, line, contents, 0, producer, start);
            line
        });
        lines.into_iter().for_each(|line| ring.hang_up(line));

        let (line, name) = (ring.break_in(SENDER, RECEIVER), CAST.signers[honest].id());
        ring.settle();
        let is_hint =
            |heard: &Message| matches!(heard, Message::Resume { owner, .. } if *owner == Some(name));
        assert!(ring.overhear(line).iter().any(is_hint));
        send_part(&mut ring, line, contents, CUT, name, &forged.body[CUT..]);
        let mut end = Vec::new();
        let keyed = wire::Keyed::from(forged.capsule.to_bytes());
        wire::put_message(&mut end, &Message::Capsule(keyed));
        wire::put_batch(&mut end, Lane::UrgentLarge, forged.batch.bytes());
        ring.write(line, &end);
        ring.settle();
        assert_eq!(runs(&mut ring, RECEIVER, STOLEN_GATEWAY).len(), 1);
    }
}

#[test]
fn an_archive_that_resumes_names_the_spool_that_it_was_told_of() {
    let (mut ring, forged) = (Ring::of([SENDER], |_| {}), Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000));
    let line = ring.break_in(RECEIVER, SENDER);
    ring.write(line, &forged.parcel(Lane::Bulk));
    ring.run_for(SECOND);
    let (owner, run) = (Some(CAST.signers[ARCHIVES[1]].id()), runs(&mut ring, SENDER, STOLEN_GATEWAY)[0]);
    ring.say(line, &Message::Resume { contents: contents_of(&forged), offset: 7, owner });
    let (producer, positions) = (forged.batch.producer(), run.positions());
    let want = Want { number: 0, producer, run, positions, newest_first: false, bodies: true, max_bytes: 1 };
    ring.say(line, &Message::Want(want));
    ring.settle();
    let is_it =
        |heard: &Message| matches!(heard, Message::Offer { offset: 7, producer, .. } if *producer == owner);
    assert!(ring.overhear(line).iter().any(is_it));
}

/// One byte under each of a million names would count as a megabyte, and take hundreds.
#[test]
fn parcels_cut_short_under_made_up_names_share_their_senders_few_places() {
    let mut ring = Ring::of([RECEIVER], |_| {});
    let line = ring.break_in(SENDER, RECEIVER);
    let (name, contents) = (|n| MachineId::from_bytes([n; 32]), |first| Contents::Small { first, size: 2 });
    (0..9).for_each(|n| send_part(&mut ring, line, contents(n.into()), 0, name(n), &[0]));
    send_part(&mut ring, line, contents(0), 1, name(0), &[]);
    ring.settle();
    assert!(!ring.lines().contains(&line), "the first was kept beside the rest");
}

#[test]
fn forwarded_garbage_does_not_spoil_an_object_that_is_sent_from_its_start() {
    let (mut ring, forged) =
        (Ring::of([RECEIVER], |_| {}), Thief::of(STOLEN_GATEWAY).forge(0, None, 300_000));
    let (lane, contents) = (Lane::UrgentLarge, contents_of(&forged));
    let (producer, bytes) = (forged.batch.producer(), vec![0; 100].into());
    let hostile = ring.break_in(SENDER, RECEIVER);
    ring.say(hostile, &Message::Forward(Forward { producer, lane, contents, offset: 0, bytes }));
    let line = ring.break_in(STOLEN_GATEWAY, RECEIVER);
    ring.write(line, &forged.parcel(Lane::UrgentLarge));
    ring.settle();
    assert_eq!(runs(&mut ring, RECEIVER, STOLEN_GATEWAY).len(), 1);
}

#[test]
fn an_archive_that_keeps_beginning_a_false_copy_does_not_keep_the_true_one_out() {
    let honest = [ARCHIVES[0], ARCHIVES[1], ARCHIVES[2]];
    let (mut ring, forged) = (Ring::of(honest, |_| {}), Thief::of(STOLEN_GATEWAY).forge(0, None, 2_000_000));
    let contents @ Contents::Large { id, size } = contents_of(&forged) else { unreachable!() };
    let (lane, batch) = (Lane::UrgentLarge, forged.batch.reference());
    for second in 0..60 {
        for victim in [honest[1], honest[2]] {
            let line = ring.break_in(SENDER, victim);
            ring.say(line, &Message::Propose { lane, batch, id, size });
            send_part(&mut ring, line, contents, 0, batch.producer, &[0; CUT]);
        }
        if second == 0 {
            let line = ring.break_in(STOLEN_GATEWAY, honest[0]);
            ring.write(line, &forged.parcel(lane));
        }
        ring.run_for(SECOND);
    }
    assert!(honest.iter().all(|&archive| runs(&mut ring, archive, STOLEN_GATEWAY).len() == 1));
}

#[test]
fn an_archive_that_keeps_forwarding_garbage_for_a_small_parcel_costs_one_more_sending() {
    let honest = [ARCHIVES[0], ARCHIVES[1], ARCHIVES[2]];
    let (mut ring, offers) = (archives_left(CAST.roster.clone(), &honest), Rc::new(RefCell::new(Vec::new())));
    let seen = offers.clone();
    ring.tap = Box::new(move |from, sent| match Frame::decode(sent.clone()) {
        Ok(Frame::Message(Message::Offer { contents, offset, .. })) if from == GATEWAY => {
            seen.borrow_mut().push((contents, offset));
            vec![sent]
        }
        // The first upload is cut before its batch.
        Ok(Frame::Batch(..)) if from == GATEWAY && seen.borrow().len() == 1 => Vec::new(),
        _ => vec![sent],
    });
    ring.start(GATEWAY, |_| {});
    let object = ring.save_sized(GATEWAY, 2 * CUT);
    ring.run_for(SECOND);
    ring.lines().into_iter().filter(|line| line.0 == GATEWAY).for_each(|line| ring.hang_up(line));

    let (contents, producer) = (offers.borrow()[0].0, CAST.signers[GATEWAY].id());
    let lines = honest.map(|victim| ring.break_in(SENDER, victim));
    let deadline = ring.now + 10 * SECOND;
    while !ring.replicated.contains(&object) {
        assert!(ring.now < deadline, "{offers:?}");
        for (line, lane) in lines.into_iter().flat_map(|line| Lane::ALL.map(|lane| (line, lane))) {
            let bytes = vec![0; CUT].into();
            ring.say(line, &Message::Forward(Forward { producer, lane, contents, offset: 0, bytes }));
        }
        if !ring.step() {
            ring.run_for(SECOND / 8);
        }
    }
    assert_eq!(Vec::from_iter(offers.borrow().iter().map(|&(_, offset)| offset)), [0, CUT as u64, 0]);
}

#[test]
fn archives_with_a_proxy_between_them_put_little_ahead_of_a_heartbeat() {
    use blindmesh_sync::wire::{Frame, Message};

    let (mut ring, sent_bytes) = (archives(), std::rc::Rc::new(std::cell::Cell::new(0)));
    ARCHIVES.into_iter().for_each(|archive| ring.engine(archive).hide_acknowledgements(true, false));
    ring.lines().into_iter().for_each(|line| ring.hang_up(line));
    ring.run_for(5 * SECOND);
    assert_replicates_despite(&mut ring, |_| {});
    ring.run_for(5 * SECOND);
    let counted = sent_bytes.clone();
    ring.tap = Box::new(move |from, sent| match Frame::decode(sent.clone()) {
        Ok(Frame::Message(Message::Pong(..))) => Vec::new(),
        _ if from != GATEWAY => {
            counted.set(counted.get() + sent.len());
            vec![sent]
        }
        _ => vec![sent],
    });
    let object = ring.save_sized(GATEWAY, 200_000);
    ring.run_for(2 * SECOND);
    assert!((4 << 10..64 << 10).contains(&sent_bytes.get()), "{}", sent_bytes.get());

    ring.tap = Box::new(|_, sent| vec![sent]);
    ring.run_for(60 * SECOND);
    assert!(ring.replicated.contains(&object));
}
