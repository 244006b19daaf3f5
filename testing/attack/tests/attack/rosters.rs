//! An archive that hides roster records, or names some that do not exist.

use std::cell::Cell;
use std::rc::Rc;

use blindmesh_seal::{Domain, Heads, RecordId};
use blindmesh_sync::wire::{Frame, Listener, Message};

use crate::*;

/// The archive at the far end of the gateway's one connection.
fn home(ring: &mut Ring) -> Line {
    let far = |&(who, _): &Line| who == GATEWAY;
    let line = ring.lines().into_iter().find(far).expect("the gateway is connected");
    ring.far_end(line).expect("an engine is there")
}

#[test]
fn hanging_up_does_not_get_a_gateway_to_publish_on_one_archives_roster() {
    let mut ring = archives();
    assert_replicates_despite(&mut ring, |_| {});
    let (hostile, has_published) = (home(&mut ring).0, Rc::new(Cell::new(false)));
    let witness = has_published.clone();
    ring.tap = Box::new(move |from, sent| match Frame::decode(sent.clone()) {
        Ok(Frame::Message(Message::Records { .. } | Message::Answers { .. })) if from == hostile => {
            Vec::new()
        }
        frame => {
            witness.set(witness.get() || from == GATEWAY && matches!(frame, Ok(Frame::Batch(..))));
            vec![sent]
        }
    });
    remove(&mut ring, STOLEN_GATEWAY, ARCHIVES.into_iter().filter(|&archive| archive != hostile));
    let object = ring.save(GATEWAY);
    for _ in 0..2 {
        let line = home(&mut ring);
        ring.hang_up(line);
        ring.run_for(SECOND / 4);
    }
    while ring.engine(GATEWAY).roster().heads() == CAST.roster.heads() {
        assert!(!has_published.get() && ring.now < 60 * SECOND, "a page left before the removal was seen");
        ring.run_for(SECOND / 8);
    }
    ring.run_for(30 * SECOND);
    assert!(ring.replicated.contains(&object));
}

#[test]
fn a_running_gateway_that_can_reach_only_one_archive_keeps_its_page_until_others_answer() {
    let mut ring = archives();
    assert_replicates_despite(&mut ring, |_| {});
    let line = home(&mut ring);
    ARCHIVES.into_iter().filter(|&archive| archive != line.0).for_each(|archive| ring.stop(archive));
    ring.hang_up(line);
    let object = ring.save(GATEWAY);
    ring.run_for(300 * SECOND);
    let held = runs(&mut ring, line.0, GATEWAY);
    assert_eq!(held.iter().map(|run| run.end - run.start).sum::<u64>(), 1);
    ARCHIVES.into_iter().filter(|&archive| archive != line.0).for_each(|archive| ring.resume(archive));
    ring.run_for(300 * SECOND);
    assert!(ring.replicated.contains(&object));
}

/// The gateway would wait for those records, and then blame the archive that passed the receipt on.
#[test]
fn a_partner_that_signs_for_made_up_heads_gets_no_honest_archive_left() {
    let mut ring = archives();
    assert_replicates_despite(&mut ring, |_| {});
    let (first, mut batch, mut hostile) = (home(&mut ring).0, None, None);
    let mut listener = Listener::default();
    ring.tap = Box::new(move |from, sent| match Frame::decode(sent.clone()) {
        Ok(frame) if from == GATEWAY => {
            batch = listener.hear(CAST.roster.mesh(), &frame).map(|heard| heard.unwrap().id()).or(batch);
            vec![sent]
        }
        Ok(Frame::Message(Message::Receipts { batch: prefix, mut receipts }))
            if from != first && from == *hostile.get_or_insert(from) =>
        {
            let head = RecordId::from_bytes([7; 32]);
            let signed = [*batch.unwrap().as_bytes(), *head.as_bytes()].concat();
            receipts[0].signature = CAST.signers[from].sign(Domain::Receipt, &signed).into();
            receipts[0].heads = Some(Heads::new([head]));
            vec![frame(&Message::Receipts { batch: prefix, receipts })]
        }
        _ => vec![sent],
    });
    let object = ring.save(GATEWAY);
    ring.settle();
    ring.run_for(20 * SECOND);
    assert!(ring.replicated.contains(&object));
    let now = ring.now;
    let counters = ring.engine(GATEWAY).status(now).counters;
    assert_eq!((counters.archives_left, counters.refused.len()), (0, 0));
}
