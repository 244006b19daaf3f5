//! Any delivery order gives one state, on random histories with every kind of record.

use blindmesh_roster::{Error, Record, Role, Roster};
use blindmesh_seal::ObjectId;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::cast::*;

const ACTORS: [&str; 8] = [ROOT, "a", "b", "c", "d", "w", "x", "y"];
const ROLES: [Role; 3] = [Role::Analyst, Role::Analyst, Role::Gateway];

/// Any actor signs on any view that has ever existed, joined with another. So everyone backdates.
#[derive(Debug, Clone)]
struct Step {
    views: (Index, Index),
    actor: Index,
    target: Index,
    action: u8,
    detail: u8,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = (any::<(Index, Index)>(), any::<Index>(), any::<Index>(), 0..11u8, any::<u8>());
    let step =
        step.prop_map(|(views, actor, target, action, detail)| Step { views, actor, target, action, detail });
    prop::collection::vec(step, 1..80)
}

fn act(roster: &mut Roster, step: &Step) -> Result<(), Error> {
    let (author, target) = (signer(step.actor.get::<&str>(&ACTORS)), *step.target.get(&ACTORS[1..]));
    let detail = usize::from(step.detail);
    let (tips, object) = (trust(target, &[1 + detail as u64 % 4]), [ObjectId::of(&[step.detail % 2])]);
    match step.action {
        0..=3 => {
            // Few names, so that concurrent admissions collide.
            let request = request_as(target, ["north", "south", "east"][detail / 3 % 3], ROLES[detail % 3]);
            roster.admit(&author, std::slice::from_ref(&request), request.role() == Role::Analyst).map(drop)
        }
        4 | 5 => roster.remove(&author, tips).map(drop),
        6 => roster.mint(&author, sealing_key("a generation")).map(drop),
        7 => roster.vouch(&author, tips).map(drop),
        8 => roster.retract(&author, &object).map(drop),
        9 => roster.restore(&author, &object).map(drop),
        _ => {
            let stay: Vec<_> =
                roster.machines().map(|machine| machine.id).filter(|&m| m != id(target)).collect();
            roster.restate(&author, &stay, tips).map(drop)
        }
    }
}

fn history(steps: &[Step]) -> Roster {
    let mut views = vec![founded()];
    for step in steps {
        let mut view = step.views.0.get(&views).and(step.views.1.get(&views));
        if act(&mut view, step).is_ok() {
            views.push(view);
        }
    }
    views.iter().fold(founded(), |all, view| all.and(view))
}

/// Everything that a roster can be asked.
fn state(roster: &Roster) -> String {
    let machines: Vec<_> = roster
        .machines()
        .map(|m| (m, roster.standing(m.id), roster.trusted(m.id), roster.admitted_by(m.id)))
        .collect();
    let mut usable: Vec<_> = roster.ids().filter(|&id| roster.is_usable_generation(id)).collect();
    usable.sort();
    let retracted: Vec<_> = roster.retracted().collect();
    format!("{:?}", (roster.digest(), roster.weight_bytes(), roster.audience(), machines, usable, retracted))
}

/// Delivers the records one by one, each time picking any whose past has arrived.
fn deliver(all: &Roster, picks: &[Index]) -> Roster {
    let mut roster = founded();
    for pick in picks.iter().cycle() {
        let is_ready = |record: &&Record| !roster.contains(&record.id()) && roster.knows(&record.parents());
        let ready: Vec<_> = all.records().filter(is_ready).collect();
        if ready.is_empty() {
            break;
        }
        let (before, record) = (roster.weight_bytes(), pick.get(&ready));
        assert_eq!(roster.merge(&[record.bytes().clone()], true), Ok(1));
        let closes = matches!(record.deed(), blindmesh_roster::Deed::Restate { .. });
        assert!(closes || roster.weight_bytes() >= before);
    }
    roster
}

proptest! {
    #[test]
    fn any_delivery_order_gives_one_state(steps in steps(), picks in prop::collection::vec(any::<Index>(), 1..40)) {
        let all = history(&steps);
        let delivered = deliver(&all, &picks);
        prop_assert_eq!(state(&delivered), state(&all));
        prop_assert_eq!(state(&Roster::from_bytes(mesh(), &delivered.to_bytes()).unwrap()), state(&all));
    }

    #[test]
    fn every_machine_is_found_by_a_name_of_its_own(steps in steps()) {
        let roster = history(&steps);
        for machine in roster.machines() {
            prop_assert_eq!(roster.find(machine.name.as_str()), Some(machine));
        }
    }

    #[test]
    fn the_proof_alone_shows_a_machine_that_it_is_out(steps in steps()) {
        let all = history(&steps);
        for machine in all.machines().filter(|machine| all.member(machine.id).is_none()) {
            let admission = all.records().filter(|record| admits(record, machine.id)).last().unwrap();
            let mut own = past_through(&all, admission);
            own.merge(&bytes(&all.proof_for(machine.id)), true).unwrap();
            prop_assert!(own.member(machine.id).is_none());
        }
    }
}

fn admits(record: &Record, machine: blindmesh_seal::MachineId) -> bool {
    matches!(record.deed(), blindmesh_roster::Deed::Admit { machines, .. } if machines.iter().any(|m| m.id == machine))
}

fn past_through(all: &Roster, last: &Record) -> Roster {
    let later: Vec<_> = all.beyond([last.id()].into_iter()).iter().map(Record::id).collect();
    let past = all.records().filter(|record| !later.contains(&record.id()));
    Roster::from_records(mesh(), past.map(|record| &record.bytes()[..])).unwrap()
}
