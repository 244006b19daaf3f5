//! A gateway with nothing to send spares its radio and its battery.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_sync::wire::Message;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn idle_gateway_and_archives() -> Ring {
    let mut ring = Ring::of(ARCHIVES.into_iter().chain([GATEWAY]), |_| {});
    ring.run_for(MINUTE);
    ring
}

/// Notes each message as it passes, and loses those that `is_lost` picks.
fn listen(ring: &mut Ring, is_lost: impl Fn(Who, &Message) -> bool + 'static) -> Rc<RefCell<Vec<Message>>> {
    let heard = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&heard);
    ring.tap = Box::new(move |from, frame| {
        let Some(message) = message(frame.clone()) else { return vec![frame] };
        let passed = if is_lost(from, &message) { Vec::new() } else { vec![frame] };
        noted.borrow_mut().push(message);
        passed
    });
    heard
}

fn sync(ring: &mut Ring) {
    let now = ring.now;
    ring.engine(GATEWAY).sync(now);
    ring.run_for(10 * SECOND);
}

#[test]
fn a_sync_spends_only_a_knock_on_a_connection_that_has_died() {
    let mut ring = idle_gateway_and_archives();
    let heard = listen(&mut ring, |from, message| from == GATEWAY && matches!(message, Message::Knock));
    sync(&mut ring);

    let step = |message: &Message| match message {
        Message::Knock => Some("knock"),
        Message::Hello { .. } => Some("hello"),
        Message::Visit { .. } => Some("visit"),
        _ => None,
    };
    let steps: Vec<_> = heard.borrow().iter().filter_map(step).collect();
    assert_eq!(steps[..2], ["knock", "hello"]);
    assert!(steps.contains(&"visit"));
}

#[test]
fn an_empty_sync_gets_all_its_answers_in_one_lot() {
    let mut ring = idle_gateway_and_archives();
    // Enough for every archive to have been a witness.
    for _ in 0..6 {
        let heard = listen(&mut ring, |_, _| false);
        sync(&mut ring);
        assert_eq!(heard.borrow().iter().filter(|it| matches!(it, Message::Answers { .. })).count(), 1);
    }
}

#[test]
fn an_idle_gateway_sleeps_for_minutes_and_is_wide_awake_at_a_save() {
    let mut ring = idle_gateway_and_archives();
    ring.run_for(10 * MINUTE);
    let (end, mut ticks) = (ring.now + 10 * MINUTE, 0);
    while ring.now < end {
        let pause = ring.engine(GATEWAY).next_tick().saturating_sub(ring.now);
        ring.run_for(pause.max(SECOND / 8));
        ticks += 1;
    }
    assert!(ticks < 20, "{ticks}");

    let object = ring.save(GATEWAY);
    ring.run_for(SECOND);
    assert!(ring.replicated.contains(&object));
    assert!(ring.engine(GATEWAY).next_tick() <= ring.now + SECOND);
}
