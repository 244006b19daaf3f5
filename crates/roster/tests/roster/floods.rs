//! A thief fills the archives with one flood, and a gateway with another. `experiments/model/floods_model.py` has the rule.

use blindmesh_roster::{Deed, Profile, Roster, Trust};
use blindmesh_seal::{Heads, MachineId};

use crate::cast::*;
use crate::forgery::*;

type Shape = fn(&mut Forgery, &str);

/// A gateway signs for nothing, so any id will do.
fn made_up(like: &Profile, tag: &str, number: usize) -> Profile {
    let name = format!("{tag}-{number}");
    Profile {
        id: MachineId::from_bytes(blake3::hash(name.as_bytes()).into()),
        name: name.into(),
        ..like.clone()
    }
}

/// Admits gateways one by one, and removes each. Gives them.
fn turn_over(thief: &mut Forgery, tag: &str) -> Vec<Trust> {
    let like = gateway("gauge", "gauge", None);
    let replace = |machine: Profile| {
        let target = Trust { machine: machine.id, tips: [].into() };
        thief.sign("b", admission(vec![machine]));
        thief.sign("b", Deed::Remove { targets: vec![target.clone()] });
        target
    };
    (0..8_000).map(|number| made_up(&like, tag, number)).map(replace).collect()
}

fn turnover(thief: &mut Forgery, tag: &str) {
    turn_over(thief, tag);
    thief.repeat(13_000, "b", &nothing());
}

fn machines(thief: &mut Forgery, tag: &str) {
    let like = gateway("gauge", "gauge", None);
    for lot in 0..30 {
        thief.sign("b", admission((0..1_000).map(|it| made_up(&like, tag, lot * 1_000 + it)).collect()));
    }
}

fn appointments(thief: &mut Forgery, tag: &str) {
    thief.repeat(1_500, "b", &appointment(tag));
}

fn repeated_removals(thief: &mut Forgery, tag: &str) {
    thief.sign("b", appointment(tag));
    thief.repeat(5_000, "b", &removal(&[tag]));
}

/// None has seen another.
fn siblings(thief: &mut Forgery, tag: &str) {
    thief.sign("b", appointment(tag));
    let past = thief.past.clone();
    for number in 0..9_000 {
        thief.past = past.clone();
        thief.sign("b", Deed::Allow { producers: Vec::new(), monthly_bytes: number });
    }
}

fn flooded(start: &Roster, shape: Shape, tag: &str) -> Roster {
    let mut forgery = Forgery::on(start);
    shape(&mut forgery, tag);
    let full = start.then(|it| it.merge(&bytes(&forgery.records), true));
    assert!(full.is_full());
    full
}

fn one_restatement_cures(at_archives: Shape, at_gateway: Shape) {
    let (archive, gateway) = (flooded(&founded(), at_archives, "x"), flooded(&founded(), at_gateway, "y"));
    let restated = archive.restates("a c d");
    let (gateway, archive) = (gateway.and(&restated), restated.and(&gateway));
    assert_eq!((gateway.digest(), gateway.weight_bytes()), (archive.digest(), archive.weight_bytes()));
    assert!(!gateway.is_flooded());
    assert_eq!(members(&gateway.admits("a", "e").removes("a", "d").mints("a")), "a c e");
}

#[test]
fn one_restatement_cures_two_floods_that_use_the_room_for_turnover() {
    one_restatement_cures(turnover, turnover);
}

#[test]
fn and_two_of_made_up_machines() {
    one_restatement_cures(machines, machines);
}

#[test]
fn and_two_of_which_one_would_make_every_record_of_the_other_dear() {
    one_restatement_cures(appointments, siblings);
    one_restatement_cures(siblings, repeated_removals);
}

/// Nothing bounds what the record weighs that fills a roster.
#[test]
fn a_flood_whose_last_record_outweighs_the_new_room_takes_a_restatement_that_has_seen_it() {
    let flood: Shape = |thief, tag| {
        let mut targets = turn_over(thief, tag);
        targets.sort_by_key(|it| it.machine);
        thief.repeat(6_000, "b", &nothing());
        thief.sign("b", Deed::Remove { targets });
    };
    let still_full = flooded(&founded(), flood, "x").and(&founded().restates("a c d"));
    assert!(still_full.is_full());
    assert!(!still_full.restates("a c d").admits("a", "e").is_flooded());
}

/// It would take the same time to check as before the restatement, and a past that differs from its parent's takes memory.
#[test]
fn a_record_pays_for_what_it_had_seen_of_closed_records() {
    let mut closed = Forgery::on(&founded());
    closed.repeat(100, "b", &appointment("x"));
    closed.repeat(81, "b", &removal(&["x"]));
    let (early, middle) = (closed.start.clone(), closed.past.clone());
    closed.past = early.clone();
    closed.repeat(400, "b", &nothing());
    let restated = founded().then(|it| it.merge(&bytes(&closed.records), true)).restates("a c d");
    assert_eq!(restated.weight_bytes(), 0);
    let weight_on = |past: &Heads| {
        let mut late = Forgery { past: past.clone(), ..Forgery::on(&restated) };
        late.sign("b", Deed::Allow { producers: Vec::new(), monthly_bytes: 1 });
        restated.then(|it| it.merge(&bytes(&late.records), true)).weight_bytes()
            - 2 * late.records[0].bytes().len()
    };
    let both = Heads::new(middle.iter().chain(closed.past.iter()));
    assert_eq!(weight_on(&closed.past), weight_on(&early));
    assert_eq!(weight_on(&middle), weight_on(&early) + 2 * 100 + 80 / 8);
    assert_eq!(weight_on(&both), weight_on(&middle) + (founded().record_count() + 581) / 8);
}
