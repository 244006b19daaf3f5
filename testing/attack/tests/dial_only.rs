//! An analyst can fetch nothing from an archive that has no address.

use std::time::Duration;

use blindmesh_attack::*;
use blindmesh_sync::wire::Frame;

const SECOND: Duration = Duration::from_secs(1);

fn doubts_after_sync(ring: &mut Ring) -> bool {
    let began = ring.now;
    ring.engine(ADMIN).sync(began);
    ring.run_for(5 * SECOND);
    assert!(ring.engine(ADMIN).is_caught_up());
    ring.engine(ADMIN).may_have_missed_objects(began)
}

#[test]
fn an_analyst_has_doubts_when_the_only_holder_that_it_could_dial_is_down() {
    let [holder, newcomer, dial_only @ ..] = ARCHIVES;
    let machines = dial_only.into_iter().chain([holder, GATEWAY]);
    let mut ring = Ring::under(roster_with_dial_only(&dial_only), machines, |_| {});
    let object = ring.save(GATEWAY);
    ring.run_for(10 * SECOND);
    assert!(ring.replicated.contains(&object));

    ring.stop(GATEWAY);
    ring.stop(holder);
    // The newcomer is not to get its copy meanwhile.
    ring.tap = Box::new(move |from, sent| {
        let is_copy = dial_only.contains(&from) && matches!(Frame::decode(sent.clone()), Ok(Frame::Data(..)));
        if is_copy { Vec::new() } else { vec![sent] }
    });
    ring.start(newcomer, |_| {});
    ring.start(ADMIN, |_| {});
    ring.run_for(20 * SECOND);
    assert!(doubts_after_sync(&mut ring));
}

#[test]
fn archives_that_only_dial_raise_no_doubt_while_all_are_up() {
    let roster = roster_with_dial_only(&ARCHIVES[1..]);
    let mut ring = Ring::under(roster, ARCHIVES.into_iter().chain([ADMIN]), |_| {});
    ring.run_for(20 * SECOND);
    assert!(!doubts_after_sync(&mut ring));
}
