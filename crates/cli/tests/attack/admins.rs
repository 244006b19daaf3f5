//! A stolen admin's laptop that has not been removed yet. It is `analyst-1`.

use blindmesh_attack::Thief;
use blindmesh_lab::measure::disk_bytes;
use blindmesh_roster::Roster;
use blindmesh_seal::{CapsuleId, MAX_POSITION, Note, ObjectId, Signer, Subject};
use blindmesh_sync::limits::{NOTES_PER_MESSAGE, RUNS_PER_PRODUCER};
use blindmesh_sync::wire::{Lane, NoteMessage, ProducerRuns};

use crate::*;

fn robbed_mesh(archives: usize) -> (Fleet, Signer, Roster) {
    let fleet = Fleet::running(BINARY, 1, archives, 2).unwrap();
    fleet["analyst-1"].stop();
    let (thief, roster) = (signer_of(&fleet["analyst-1"]), roster_of(&fleet["analyst-1"]));
    (fleet, thief, roster)
}

fn break_in(fleet: &Fleet, victim: &str) -> Intruder {
    Intruder::dial(&key_of(&fleet["analyst-1"]), &fleet[victim]).unwrap()
}

fn garbage(thief: &Signer, roster: &Roster, subject: Subject, number: u64) -> Note {
    let payload: Vec<_> = id_bytes(number).into_iter().cycle().take(subject.payload_len()).collect();
    Note::sign(thief, roster.heads(), roster.current_generation().unwrap(), subject, &payload).unwrap()
}

fn push(line: &mut Intruder, notes: &[Note]) {
    let lot = |lot: &[Note]| NoteMessage::Push(lot.iter().map(|note| note.bytes().clone()).collect());
    line.write(&frames(notes.chunks(NOTES_PER_MESSAGE).map(lot).map(Message::Notes))).unwrap();
    line.settle().unwrap();
}

#[test]
fn rewraps_of_capsules_that_do_not_exist_are_not_kept() {
    let (fleet, thief, roster) = robbed_mesh(3);
    let of_nothing = |n| Subject::Rewrap { capsule: CapsuleId::from_bytes(id_bytes(n)) };
    let rewraps: Vec<_> = (0..5_000).map(|n| garbage(&thief, &roster, of_nothing(n), n)).collect();
    push(&mut break_in(&fleet, "archive-0"), &rewraps);
    assert_unharmed(&fleet);
    for archive in fleet.of(Role::Archive) {
        assert!(disk_bytes(&archive.data_dir().join("keys")) < 100_000, "{}", archive.name());
    }
}

#[test]
fn envelopes_that_each_replace_the_last_do_not_pile_up() {
    let (fleet, thief, roster) = robbed_mesh(3);
    let to_an_honest_analyst = Subject::Envelope { recipient: key_of(&fleet["analyst-0"]).id() };
    let mut envelopes: Vec<_> =
        (0..2_000).map(|n| garbage(&thief, &roster, to_an_honest_analyst, n)).collect();
    envelopes.sort_by_key(|note| std::cmp::Reverse(note.id()));
    push(&mut break_in(&fleet, "archive-0"), &envelopes);
    assert_unharmed(&fleet);
    // Every one that is kept is read into memory whenever another comes.
    fleet["archive-0"].stop();
    let kept = blindmesh_lab::disks::keys(fleet["archive-0"].dir(), roster.mesh()).unwrap().notes;
    assert!(kept.values().filter(|note| note.author() == thief.id()).count() <= 2);
}

#[test]
fn a_roster_filled_to_its_bound_fits_every_machine() {
    let (fleet, thief, mut roster) = robbed_mesh(3);
    let (mut line, mut objects) =
        (break_in(&fleet, "archive-0"), (0..).map(|n| ObjectId::from_bytes(id_bytes(n))));
    while let Ok(records) = roster.retract(&thief, &objects.by_ref().take(8_192).collect::<Vec<_>>()) {
        line.hand_over(&records).and_then(|()| line.settle()).unwrap();
    }
    fleet.converge().unwrap();
    let saved = fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    fleet["analyst-0"].sync().unwrap();
    assert_eq!(fleet["analyst-0"].get(saved.id).unwrap(), b"1.42");
    assert_within_bounds(&fleet);
}

#[test]
fn endless_forks_and_a_hostile_archives_claims_over_them_harm_no_other_producer() {
    let (fleet, stolen, roster) = robbed_mesh(4);
    fleet["archive-3"].stop();
    let mut thief = Thief::with_key(stolen.clone(), &roster);
    // Each archive gets all the runs that it will take, side by side and apart, and none gets the same.
    for victim in ["archive-0", "archive-1", "archive-2"] {
        let mut line = break_in(&fleet, victim);
        for position in (0..RUNS_PER_PRODUCER as u64).flat_map(|n| [0, 2 * n]) {
            line.write(&thief.forge(position, None, 1).parcel(Lane::Bulk)).unwrap();
        }
        line.settle().unwrap();
    }
    let runs = (0..RUNS_PER_PRODUCER as u64).map(|n| made_up(0, MAX_POSITION - n, n)).collect();
    let changes = vec![ProducerRuns { producer: stolen.id(), runs }];
    let mut ally = Intruder::dial(&key_of(&fleet["archive-3"]), &fleet["archive-0"]).unwrap();
    ally.say(Message::Have { changes, fresh: true, of: None }).unwrap();
    std::thread::spawn(move || ally.hear(|_| None::<()>));
    fleet["archive-0"].wait_for("the ally to count", |status| status.holders.live == 4).unwrap();
    assert_unharmed(&fleet);

    fleet["archive-1"].stop();
    fleet["archive-1"].start().unwrap();
    fleet["archive-1"].sync().unwrap();
}
