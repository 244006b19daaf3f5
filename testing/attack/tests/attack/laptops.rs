//! An admin's laptop: destroyed at the worst moment, or stolen.

use blindmesh_seal::{GenerationId, Heads, Note, SeededEntropy, Subject};
use blindmesh_sync::wire::{Lane, Message, NoteMessage, Query, Reply};
use blindmesh_unseal::OpeningKey;

use crate::*;

#[test]
fn an_archive_that_has_a_generation_has_its_envelopes_though_the_laptop_died_at_once() {
    for is_online in [true, false] {
        let (mut ring, mut roster, admin) = (archives(), CAST.roster.clone(), &CAST.signers[ADMIN]);
        let mut entropy = SeededEntropy::new([9; 32]);
        let secret = OpeningKey::generate(&mut entropy);
        let record = roster.mint(admin, secret.sealing_key()).unwrap();
        let recipient = (roster.recovery_id(), roster.recovery_key());
        let envelope = secret.seal_envelope(admin, roster.heads(), record.id(), recipient, &mut entropy);

        let mut is_dead = false;
        ring.tap = Box::new(move |from, frame| {
            let is_lost = from == ADMIN && is_dead;
            is_dead |= matches!(message(frame.clone()), Some(Message::Records { records, .. }) if !records.is_empty());
            if is_lost { Vec::new() } else { vec![frame] }
        });
        ring.start(ADMIN, |_| {});
        ring.run_for(SECOND * u32::from(is_online));
        let now = ring.now;
        ring.engine(ADMIN).add_notes(now, std::slice::from_ref(&envelope)).unwrap();
        ring.engine(ADMIN).add_records(now, &[record.bytes().clone()]).unwrap();
        ring.run_for(3 * SECOND);
        for archive in ARCHIVES {
            assert!(ring.engine(archive).roster().contains(&record.id()));
            assert!(ring.engine(archive).holdings().has_note(&envelope.id()));
        }
    }
}

#[test]
fn a_removed_admin_is_given_no_capsule_and_its_notes_are_not_kept() {
    let mut ring = archives();
    let (heads, generation) = (CAST.roster.heads(), CAST.roster.current_generation().unwrap());
    let removal = CAST.roster.clone().remove(&CAST.signers[ADMIN], vec![distrust(ADMIN)]).unwrap();
    let now = ring.now;
    ring.engine(ARCHIVES[0]).add_records(now, &[removal.bytes().clone()]).unwrap();
    ring.settle();

    let real = Thief::of(GATEWAY).forge(0, None, 10).capsule;
    ring.engine(ARCHIVES[1]).tamper().put_capsule(&real).unwrap();
    let capsule = real.id();
    let subject = Subject::Rewrap { capsule };
    let garbage = Note::sign(&CAST.signers[ADMIN], heads, generation, subject, &[0; 48]).unwrap();
    let line = ring.break_in(ADMIN, ARCHIVES[1]);
    ring.say(line, &Message::Notes(NoteMessage::Push(vec![garbage.bytes().clone()])));
    ring.say(line, &Message::Query { number: 1, query: Query::Capsules(vec![capsule]) });
    ring.settle();
    let heard = ring.overhear(line);
    assert!(heard.iter().all(|heard| matches!(heard, Message::Hello { .. } | Message::Records { .. })));
    assert!(!ring.engine(ARCHIVES[1]).holdings().has_note(&garbage.id()));
}

#[test]
fn archives_that_a_thief_removed_claim_their_copies_again_once_restated() {
    let (mut ring, mut roster) = (archives(), CAST.roster.clone());
    assert_replicates_despite(&mut ring, |_| {});
    ring.run_for(3 * SECOND);
    let mut targets = ARCHIVES.map(distrust).to_vec();
    targets.sort_by_key(|target| target.machine);
    let removal = roster.remove(&CAST.signers[ADMIN], targets).unwrap();
    let stay: Vec<_> = CAST.signers[..STRANGER].iter().map(|signer| signer.id()).collect();
    let restatement = roster.restate(&CAST.recovery.signer(), &stay, Vec::new()).unwrap();
    for record in [removal].iter().chain(&restatement) {
        let now = ring.now;
        ARCHIVES
            .iter()
            .for_each(|&who| _ = ring.engine(who).add_records(now, &[record.bytes().clone()]).unwrap());
        ring.run_for(5 * SECOND);
    }
    let now = ring.now;
    let status = ring.engine(ARCHIVES[0]).status(now);
    assert_eq!(status.archives.iter().map(|archive| archive.held).collect::<Vec<_>>(), [1; 4]);
}

/// An analyst asks only for what changed after its last page, so what a page leaves out is never checked.
#[test]
fn a_garbage_rewrap_is_not_left_off_the_list_to_check_while_an_archive_recounts() {
    let (mut ring, admin) = (archives(), &CAST.signers[ADMIN]);
    let (archive, forged) = (ARCHIVES[0], Thief::of(STOLEN_GATEWAY).forge(0, None, 10));
    let line = ring.break_in(STOLEN_GATEWAY, archive);
    ring.write(line, &forged.parcel(Lane::Urgent));
    let ((roster, generation), now) = (roster_after_a_laptops_removal(), ring.now);
    ring.engine(archive).add_roster(now, &roster).unwrap();
    let subject = Subject::Rewrap { capsule: forged.capsule.id() };
    let garbage = Note::sign(admin, roster.heads(), generation, subject, &[0; 48]).unwrap();
    let line = ring.break_in(ADMIN, archive);
    ring.say(line, &Message::Notes(NoteMessage::Push(vec![garbage.bytes().clone()])));
    ring.run_for(SECOND);

    ring.engine(archive).note_damage(1);
    let page = (0..10).find_map(|number| {
        ring.say(line, &Message::Query { number, query: Query::Rewrapped(Default::default()) });
        ring.run_for(SECOND);
        ring.overhear(line).into_iter().find_map(|heard| match heard {
            Message::Reply { reply: Reply::Rewrapped { notes, .. }, .. } => Some(notes),
            _ => None,
        })
    });
    assert_eq!(page, Some(vec![garbage.bytes().clone()]));
}

fn garbage(subject: Subject, generation: GenerationId, heads: &Heads) -> Note {
    Note::sign(&CAST.signers[ADMIN], heads, generation, subject, &vec![0; subject.payload_len()]).unwrap()
}

/// There are thousands of gateways, and every envelope is in memory at once.
#[test]
fn an_envelope_for_a_machine_that_can_open_none_is_not_kept() {
    let (mut ring, generation) = (archives(), CAST.roster.current_generation().unwrap());
    let line = ring.break_in(ADMIN, ARCHIVES[0]);
    for (recipient, is_kept) in [(GATEWAY, false), (ARCHIVES[1], false), (ADMIN, true)] {
        let subject = Subject::Envelope { recipient: CAST.signers[recipient].id() };
        let envelope = garbage(subject, generation, CAST.roster.heads());
        ring.say(line, &Message::Notes(NoteMessage::Push(vec![envelope.bytes().clone()])));
        ring.settle();
        assert_eq!(ring.engine(ARCHIVES[0]).holdings().has_note(&envelope.id()), is_kept);
    }
}

#[test]
fn a_rewrap_that_came_before_its_capsule_is_pulled_after_it() {
    let mut ring = archives();
    let ((roster, generation), now) = (roster_after_a_laptops_removal(), ring.now);
    ring.engine(ARCHIVES[0]).add_roster(now, &roster).unwrap();
    ring.run_for(SECOND);

    let forged = Thief::of(STOLEN_GATEWAY).forge(0, None, 10);
    let rewrap = garbage(Subject::Rewrap { capsule: forged.capsule.id() }, generation, roster.heads());
    ring.engine(ARCHIVES[0]).tamper().put_capsule(&forged.capsule).unwrap();
    let laptop = ring.break_in(ADMIN, ARCHIVES[0]);
    ring.say(laptop, &Message::Notes(NoteMessage::Push(vec![rewrap.bytes().clone()])));
    ring.run_for(5 * SECOND);
    assert!(!ring.engine(ARCHIVES[1]).holdings().has_note(&rewrap.id()));

    let gateway = ring.break_in(STOLEN_GATEWAY, ARCHIVES[1]);
    ring.write(gateway, &forged.parcel(Lane::Urgent));
    ring.run_for(5 * SECOND);
    assert!(ring.engine(ARCHIVES[1]).holdings().has_note(&rewrap.id()));
}

#[test]
fn a_gateway_gets_a_lone_archives_envelopes_after_the_removal_and_before_the_generation() {
    let (archive, mut roster, admin) = (ARCHIVES[0], CAST.roster.clone(), &CAST.signers[ADMIN]);
    let mut ring = Ring::of([archive], |_| {});
    let removal = roster.remove(admin, vec![distrust(STOLEN_GATEWAY)]).unwrap();
    let key = OpeningKey::generate(&mut SeededEntropy::new([9; 32])).sealing_key();
    let (mint, now) = (roster.mint(admin, key).unwrap(), ring.now);
    let envelope = garbage(Subject::Envelope { recipient: admin.id() }, mint.id(), roster.heads());
    ring.engine(archive).add_roster(now, &roster).unwrap();
    ring.engine(archive).add_notes(now, std::slice::from_ref(&envelope)).unwrap();

    let (sender, sent) = std::sync::mpsc::channel();
    ring.tap = Box::new(move |from, frame| {
        if let Some(Message::Records { records: items, .. } | Message::Envelopes(items)) =
            message(frame.clone())
        {
            items.into_iter().filter(|_| from == archive).for_each(|item| _ = sender.send(item));
        }
        vec![frame]
    });
    ring.start(GATEWAY, |_| {});
    ring.save(GATEWAY);
    ring.run_for(60 * SECOND);
    let sent = Vec::from_iter(sent.try_iter());
    let place = |bytes| sent.iter().position(|it| it == bytes);
    assert_eq!([removal.bytes(), envelope.bytes(), mint.bytes()].map(place), [0, 1, 2].map(Some));
    assert_eq!(ring.engine(GATEWAY).roster().current_generation(), Some(mint.id()));
}
