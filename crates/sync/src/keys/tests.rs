use blindmesh_seal::Heads;

use super::*;
use crate::Access;
use crate::job::Outcome;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, Sample, id, request, sealing_key, signer};
use crate::limits::{FRAME_BYTES, REPLY_BYTES, REWRAPS_PER_CAPSULE};
use crate::wire::Message;

/// An archive that holds one capsule, which a laptop that has since been removed could open.
fn after_a_removal() -> (Kit, Keys, CapsuleId) {
    let (mut kit, mut keys, sample) =
        (Kit::new(ARCHIVES[0]), Keys::default(), Sample::new(GATEWAYS[0], 0, 10));
    sample.put(&mut kit.store);
    kit.roster.admit(&signer(ADMIN), &[request("stolen", Role::Analyst)], false).unwrap();
    let trust = blindmesh_roster::Trust { machine: id("stolen"), tips: [].into() };
    kit.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
    kit.roster.mint(&signer(ADMIN), sealing_key("second generation")).unwrap();
    keys.start(&mut kit.cx());
    (kit, keys, sample.capsule.id())
}

fn push_rewrap(kit: &mut Kit, keys: &mut Keys, author: &str, capsule: CapsuleId) -> Handled {
    let (subject, generation) = (Subject::Rewrap { capsule }, kit.roster.current_generation().unwrap());
    let (heads, payload): (&Heads, _) = (kit.roster.heads(), vec![0; subject.payload_len()]);
    let note = Note::sign(&signer(author), heads, generation, subject, &payload).unwrap();
    let analyst = kit.peer(ADMIN);
    keys.on_message(&mut kit.cx(), analyst, NoteMessage::Push(vec![note.bytes().clone()]))?;
    kit.run_jobs().into_iter().try_for_each(|outcome| match outcome {
        Outcome::VerifiedNotes(source, notes) => {
            keys.on_verified(&mut kit.cx(), &Claims::default(), source, notes)
        }
        _ => unreachable!("keys has no other job"),
    })
}

fn has_old_seal(kit: &Kit, capsule: CapsuleId) -> bool {
    kit.store.capsule_summary(&capsule).unwrap().unwrap().has_reader_seal
}

#[test]
fn an_old_seal_is_erased_only_once_its_rewrap_is_durable_and_has_stood_for_the_grace_period() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    assert_eq!(keys.access(&mut kit.cx(), &Claims::default()), Access { to_rewrap: 1, to_erase: 0 });
    push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
    assert_eq!(keys.access(&mut kit.cx(), &Claims::default()), Access { to_rewrap: 0, to_erase: 1 });
    kit.advance(kit.config.retire_after);
    keys.keep_house(&mut kit.cx(), &Claims::default());
    assert!(has_old_seal(&kit, capsule));

    kit.store.commit().unwrap();
    keys.on_committed(&mut kit.cx());
    keys.keep_house(&mut kit.cx(), &Claims::default());
    assert!(!has_old_seal(&kit, capsule));
}

/// Lets some of a grace period pass.
fn serve(kit: &mut Kit, keys: &mut Keys, share: f64) {
    survey(kit, keys);
    kit.store.commit().unwrap();
    keys.on_committed(&mut kit.cx());
    kit.advance(kit.config.retire_after.mul_f64(share));
    keys.keep_house(&mut kit.cx(), &Claims::default());
}

fn restart(kit: &mut Kit) -> Keys {
    kit.store.commit().unwrap();
    kit.run_jobs();
    let mut keys = Keys::default();
    keys.start(&mut kit.cx());
    keys
}

fn remove(kit: &mut Kit, keys: &mut Keys, name: &str) {
    let trust = blindmesh_roster::Trust { machine: id(name), tips: [].into() };
    kit.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
    kit.roster.mint(&signer(ADMIN), sealing_key(name)).unwrap();
    keys.on_roster_changed(&mut kit.cx());
    survey(kit, keys);
}

fn survey(kit: &mut Kit, keys: &mut Keys) {
    while keys.is_surveying() {
        kit.advance(std::time::Duration::from_millis(10));
        keys.tick_survey(&mut kit.cx());
    }
}

#[test]
fn only_a_laptops_removal_makes_a_rewrap_due() {
    let (mut kit, mut keys) = (Kit::new(ARCHIVES[0]), Keys::default());
    let sample = Sample::new(GATEWAYS[0], 0, 10);
    sample.put(&mut kit.store);
    kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], false).unwrap();
    keys.start(&mut kit.cx());
    for (machine, to_rewrap) in [(GATEWAYS[0], 0), (ARCHIVES[4], 0), ("ben", 1)] {
        remove(&mut kit, &mut keys, machine);
        assert_eq!(keys.access(&mut kit.cx(), &Claims::default()), Access { to_rewrap, to_erase: 0 });
    }
    push_rewrap(&mut kit, &mut keys, ADMIN, sample.capsule.id()).unwrap();
    serve(&mut kit, &mut keys, 0.6);
    remove(&mut kit, &mut keys, GATEWAYS[1]);
    assert_eq!(keys.access(&mut kit.cx(), &Claims::default()), Access { to_rewrap: 0, to_erase: 1 });
    serve(&mut kit, &mut keys, 0.5);
    assert!(!has_old_seal(&kit, sample.capsule.id()));
}

#[test]
fn a_capsule_whose_seal_an_earlier_release_erased_after_a_gateways_removal_keeps_its_rewrap() {
    let (mut kit, mut keys) = (Kit::new(ARCHIVES[0]), Keys::default());
    kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], false).unwrap();
    remove(&mut kit, &mut keys, GATEWAYS[1]);
    let capsule = Sample::new(GATEWAYS[0], 0, 10).capsule.without_reader_seal();
    let (subject, generation) = (Subject::Rewrap { capsule: capsule.id() }, kit.roster.current_generation());
    let rewrap =
        Note::sign(&signer("ben"), kit.roster.heads(), generation.unwrap(), subject, &[1; 48]).unwrap();
    keys.take_capsule(&mut kit.cx(), &capsule, vec![rewrap.bytes().clone()], false).unwrap();
    assert!(kit.store.has_note(&rewrap.id()));
}

#[test]
fn only_the_removal_of_its_author_puts_off_the_end_of_a_rewraps_grace_period() {
    for case in 0..8 {
        let [removes_author, restarts, rewraps_again] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut kit, mut keys, capsule) = after_a_removal();
        let laptops = ["author", "another"].map(|name| request(name, Role::Analyst));
        kit.roster.admit(&signer(ADMIN), &laptops, true).unwrap();
        keys.access(&mut kit.cx(), &Claims::default());
        push_rewrap(&mut kit, &mut keys, "author", capsule).unwrap();
        let first = kit.store.rewraps(&capsule).unwrap()[0].id();
        serve(&mut kit, &mut keys, 0.6);
        remove(&mut kit, &mut keys, if removes_author { "author" } else { "another" });
        if rewraps_again {
            push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
        }
        serve(&mut kit, &mut keys, 0.3);
        assert!(has_old_seal(&kit, capsule), "{case}");
        if restarts {
            keys = restart(&mut kit);
        }
        serve(&mut kit, &mut keys, 0.2);
        assert_eq!(has_old_seal(&kit, capsule), removes_author, "{case}");
        assert!(kit.store.has_note(&first), "a later rewrap has not stood for long enough to replace it");
    }
}

#[test]
fn the_lists_of_a_rewrap_are_paged_from_the_index_and_outlast_a_restart() {
    let (mut kit, _, first) = after_a_removal();
    let mut all = BTreeSet::from([first]);
    for first in 1..=2 * crate::limits::QUERY_DUE_CAPSULES as u64 {
        let sample =
            Sample::from_seed(GATEWAYS[0], first, 10, *blake3::hash(&first.to_le_bytes()).as_bytes());
        sample.put(&mut kit.store);
        all.insert(sample.capsule.id());
    }
    let mut keys = restart(&mut kit);
    survey(&mut kit, &mut keys);
    push_rewrap(&mut kit, &mut keys, ADMIN, first).unwrap();
    all.remove(&first);

    // With no survey, so nothing but the index can have told it.
    let mut keys = restart(&mut kit);
    let mut listed = Vec::new();
    while let crate::Reply::Due(page) = keys.due_capsules(&kit.cx(), listed.last().copied())
        && !page.is_empty()
    {
        listed.extend(page);
    }
    assert_eq!(listed, Vec::from_iter(all));
    survey(&mut kit, &mut keys);
    let access = keys.access(&mut kit.cx(), &Claims::default());
    assert_eq!(access, Access { to_rewrap: listed.len() as u64, to_erase: 1 });
}

#[test]
fn short_runs_add_up_to_a_grace_period() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    keys.access(&mut kit.cx(), &Claims::default());
    push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
    for run in 1..=101 {
        serve(&mut kit, &mut keys, 0.01);
        assert!(run >= 100 || has_old_seal(&kit, capsule));
        keys = restart(&mut kit);
    }
    assert!(!has_old_seal(&kit, capsule));
}

#[test]
fn no_start_loses_a_part_of_a_second_of_a_grace_period() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    kit.config.retire_after = std::time::Duration::from_secs(190);
    let due = kit.now + kit.config.retire_after;
    keys.access(&mut kit.cx(), &Claims::default());
    push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
    for _ in 1..=101 {
        serve(&mut kit, &mut keys, 0.01);
        assert!(kit.now >= due || has_old_seal(&kit, capsule));
        keys = restart(&mut kit);
    }
    assert!(!has_old_seal(&kit, capsule));
}

#[test]
fn a_rewrap_by_the_removed_laptop_counts_for_nothing() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    keys.access(&mut kit.cx(), &Claims::default());
    push_rewrap(&mut kit, &mut keys, "stolen", capsule).unwrap();
    assert_eq!(keys.access(&mut kit.cx(), &Claims::default()), Access { to_rewrap: 1, to_erase: 0 });
}

#[test]
fn notes_that_are_cold_are_given_late_and_not_left_out() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
    let peer = kit.peer(ARCHIVES[1]);
    kit.store.set_blocking(false);
    kit.disk.set_cached(false);
    keys.on_message(&mut kit.cx(), peer, NoteMessage::WantRewraps(vec![capsule])).unwrap();
    assert!(kit.sent(peer.conn).is_empty());
    while kit.store.queued_io().is_some_and(|backlog| backlog.run()) {
        keys.on_warmed(&mut kit.cx());
    }
    let sent = kit.sent(peer.conn);
    assert!(matches!(&sent[..], [Message::Notes(NoteMessage::Push(notes))] if notes.len() == 1));
}

#[test]
fn an_archive_gets_a_generations_envelopes_from_another_ahead_of_its_record() {
    let (mut first, mut first_keys, _) = after_a_removal();
    let (generation, subject) =
        (first.roster.current_generation().unwrap(), Subject::Envelope { recipient: id(ADMIN) });
    let payload = vec![0; subject.payload_len()];
    let envelope = Note::sign(&signer(ADMIN), first.roster.heads(), generation, subject, &payload).unwrap();
    first_keys.add_notes(&mut first.cx(), std::slice::from_ref(&envelope)).unwrap();

    let (mut second, mut second_keys) = (Kit::new(ARCHIVES[1]), Keys::default());
    let (conn, records) = (first.connect(ARCHIVES[1]), first.roster.beyond(second.roster.ids()));
    first_keys.send_envelopes_ahead(&mut first.cx(), conn, &records);
    let sender = second.peer(ARCHIVES[0]);
    for message in first.sent(conn) {
        let Message::Notes(message) = message else { continue };
        second_keys.on_message(&mut second.cx(), sender, message).unwrap();
    }
    second.roster = first.roster.clone();
    second_keys.on_roster_changed(&mut second.cx());
    assert!(second.store.has_note(&envelope.id()));
}

#[test]
fn an_archive_with_no_room_for_envelopes_passes_them_on_and_stores_them_later() {
    let (mut kit, mut keys, _) = after_a_removal();
    let (generation, subject) =
        (kit.roster.current_generation().unwrap(), Subject::Envelope { recipient: id(ADMIN) });
    let payload = vec![0; subject.payload_len()];
    let envelope = Note::sign(&signer(ADMIN), kit.roster.heads(), generation, subject, &payload).unwrap();
    kit.disk.set_capacity(Some(0));
    keys.take_pushed_notes(&mut kit.cx(), &Claims::default(), vec![envelope.clone()]).unwrap();
    keys.keep_house(&mut kit.cx(), &Claims::default());
    assert!(!kit.store.has_note(&envelope.id()));

    let (conn, records) = (kit.connect(ARCHIVES[1]), Vec::from_iter(kit.roster.records().cloned()));
    keys.send_envelopes_ahead(&mut kit.cx(), conn, &records);
    let sent = kit.sent(conn);
    assert!(matches!(&sent[..], [Message::Notes(NoteMessage::Push(it))] if it[..] == [envelope.bytes()]));
    kit.disk.set_capacity(None);
    keys.keep_house(&mut kit.cx(), &Claims::default());
    assert!(kit.store.has_note(&envelope.id()));
}

/// Lets an analyst's garbage rewrap stand for a grace period, and gives the capsule's reseals.
fn retire_on(kit: &mut Kit, keys: &mut Keys, author: &str, capsule: CapsuleId) -> Vec<Note> {
    keys.on_roster_changed(&mut kit.cx());
    while keys.is_surveying() {
        kit.advance(std::time::Duration::from_secs(1));
        keys.tick(&mut kit.cx(), &Claims::default());
    }
    push_rewrap(kit, keys, author, capsule).unwrap();
    kit.store.commit().unwrap();
    keys.on_committed(&mut kit.cx());
    kit.advance(kit.config.retire_after);
    keys.keep_house(&mut kit.cx(), &Claims::default());
    kit.store.rewraps(&capsule).unwrap().into_iter().filter(Note::is_reseal).collect()
}

#[test]
fn a_seal_is_resealed_and_not_lost_on_the_word_of_one_analyst_who_is_no_admin() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], false).unwrap();
    let reseals = retire_on(&mut kit, &mut keys, "ben", capsule);
    assert!(!has_old_seal(&kit, capsule));
    assert!(matches!(&reseals[..], [reseal] if reseal.is_reader_seal_kept_by(id(ARCHIVES[0]))));
}

#[test]
fn a_reseal_is_sealed_again_when_a_laptop_is_removed_and_does_not_grow_when_a_gateway_is() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    kit.roster.admit(&signer(ADMIN), &[request("ben", Role::Analyst)], false).unwrap();
    let first = retire_on(&mut kit, &mut keys, ADMIN, capsule);
    for (machine, is_same) in [(GATEWAYS[1], true), ("ben", false)] {
        let trust = blindmesh_roster::Trust { machine: id(machine), tips: [].into() };
        kit.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
        kit.roster.mint(&signer(ADMIN), sealing_key(machine)).unwrap();
        let reseals = retire_on(&mut kit, &mut keys, ADMIN, capsule);
        assert!(matches!(&reseals[..], [reseal] if reseal.is_reader_seal_kept_by(id(ARCHIVES[0]))));
        assert_eq!(reseals == first, is_same, "after {machine}'s removal");
    }
}

/// An envelope of the current generation, which differs for each number.
fn envelope(kit: &Kit, author: &str, recipient: MachineId, number: u8) -> bytes::Bytes {
    let (subject, generation) = (Subject::Envelope { recipient }, kit.roster.current_generation().unwrap());
    let payload = vec![number; subject.payload_len()];
    Note::sign(&signer(author), kit.roster.heads(), generation, subject, &payload).unwrap().bytes().clone()
}

#[test]
fn an_archive_with_a_removed_laptops_key_cannot_push_out_the_envelopes_that_a_gateway_relays() {
    let (mut kit, mut relayed) = (Kit::new(GATEWAYS[0]), Relayed::default());
    kit.roster = after_a_removal().0.roster;
    let real = envelope(&kit, ADMIN, id(ADMIN), 0);
    relayed.keep(&mut kit.cx(), id(ARCHIVES[0]), vec![real.clone()]).unwrap();
    for round in 0..2 {
        let forged = (0..64).map(|number| envelope(&kit, "stolen", id(ADMIN), 64 * round + number)).collect();
        relayed.keep(&mut kit.cx(), id(ARCHIVES[1]), forged).unwrap();
        kit.store.commit().unwrap();
        relayed = Relayed::load(&mut kit.cx());
    }
    let asker = kit.peer(ARCHIVES[2]);
    relayed.give(&mut kit.cx(), asker);
    assert!(matches!(&kit.sent(asker.conn)[..], [Message::Envelopes(given)] if given.contains(&real)));
}

#[test]
fn nor_can_it_make_an_archive_stop_asking_for_them() {
    let (mut kit, mut keys, _) = after_a_removal();
    let (recovery, mesh) = (kit.roster.recovery_id(), kit.roster.mesh());
    for (author, recipient, is_lacking) in
        [("stolen", id(ADMIN), true), (ADMIN, recovery, true), (ADMIN, id(ADMIN), false)]
    {
        let note = Note::verify(mesh, envelope(&kit, author, recipient, 0)).unwrap();
        keys.add_notes(&mut kit.cx(), &[note]).unwrap();
        assert_eq!(keys.lacks_envelopes, is_lacking);
    }
}

#[test]
fn nor_can_it_fill_what_an_honest_archive_gives_a_gateway_with_forgeries() {
    let (mut kit, mut keys, _) = after_a_removal();
    let names = Vec::from_iter((0..60).map(|number| format!("stolen-{number}")));
    let requests = Vec::from_iter(names.iter().map(|name| request(name, Role::Analyst)));
    kit.roster.admit(&signer(ADMIN), &requests, false).unwrap();
    let before_removal = kit.roster.heads().clone();
    let trust = |name: &String| blindmesh_roster::Trust { machine: id(name), tips: Vec::new().into() };
    kit.roster.remove(&signer(ADMIN), names.iter().map(trust).collect()).unwrap();
    kit.roster.mint(&signer(ADMIN), sealing_key("third generation")).unwrap();
    let recipients = [id(ADMIN), kit.roster.recovery_id()];
    let real = recipients.map(|recipient| envelope(&kit, ADMIN, recipient, 0));
    let generation = kit.roster.current_generation().unwrap();
    keys.take_live_notes(&mut kit.cx(), real.to_vec()).unwrap();
    for author in &names {
        let forge = |recipient| {
            let subject = Subject::Envelope { recipient };
            let payload = vec![0; subject.payload_len()];
            Note::sign(&signer(author), &before_removal, generation, subject, &payload)
                .unwrap()
                .bytes()
                .clone()
        };
        keys.take_live_notes(&mut kit.cx(), recipients.map(forge).into()).unwrap();
    }
    let record = kit.roster.record(&generation).unwrap().clone();
    let gateway = kit.peer(GATEWAYS[0]);
    let given = keys.envelopes_to_relay(&mut kit.cx(), gateway.conn, &[record]);
    assert!(real.iter().all(|envelope| given.contains(envelope)), "{} were given", given.len());
}

#[test]
fn a_thiefs_envelopes_take_bounded_room_and_neither_erase_earlier_ones_nor_keep_archives_apart() {
    use crate::limits::ENVELOPE_BYTES;
    let envelope = |author: &str, heads: &Heads, generation| {
        let subject = Subject::Envelope { recipient: id(ADMIN) };
        Note::sign(&signer(author), heads, generation, subject, &vec![0; subject.payload_len()]).unwrap()
    };
    let mut roster = Kit::new(ARCHIVES[0]).roster;
    let earlier = envelope("stolen", roster.heads(), roster.current_generation().unwrap());
    // Heads make them large, so that few need signing.
    let made_up = |number: u32| RecordId::from_bytes(blake3::hash(&number.to_le_bytes()).into());
    let (heads, mut flood) = (Heads::new((0..1024).map(made_up)), Vec::new());
    for number in 0..100 {
        let generation = roster.mint(&signer(ADMIN), sealing_key(&format!("key {number}"))).unwrap().id();
        flood.extend((0..30).map(|author| envelope(&format!("key {author}"), &heads, generation)));
    }
    let later = envelope(ADMIN, roster.heads(), roster.current_generation().unwrap());

    let mut digests = BTreeSet::new();
    for archive in &ARCHIVES[..2] {
        let (mut kit, mut keys) = (Kit::new(archive), Keys::default());
        kit.roster = roster.clone();
        keys.start(&mut kit.cx());
        for lot in [std::slice::from_ref(&earlier)].into_iter().chain(flood.chunks(100)) {
            keys.add_notes(&mut kit.cx(), lot).unwrap();
        }
        keys.add_notes(&mut kit.cx(), std::slice::from_ref(&later)).unwrap();
        let bytes: usize = kit.store.envelopes().unwrap().iter().map(|note| note.bytes().len()).sum();
        assert!(bytes < 2 * ENVELOPE_BYTES + 100_000, "{bytes}");
        assert!(kit.store.has_note(&earlier.id()) && keys.envelopes.contains(&later.id()));
        digests.insert(keys.envelopes_digest());
        flood.reverse();
    }
    assert_eq!(digests.len(), 1);
}

/// The known issue K70.
#[test]
#[should_panic(expected = "honest envelopes do not spread")]
fn every_envelope_that_an_honest_admin_has_granted_spreads() {
    let (mut roster, admin, mut granted) = (Kit::new(ARCHIVES[0]).roster, signer(ADMIN), Vec::new());
    let laptops = Vec::from_iter((0..120).map(|number| request(&format!("laptop-{number}"), Role::Analyst)));
    laptops.chunks(10).for_each(|some| roster.admit(&admin, some, false).map(drop).unwrap());
    let analysts = Vec::from_iter(roster.members().filter(|it| it.role == Role::Analyst).map(|it| it.id));
    for number in 0..220 {
        let generation = roster.mint(&admin, sealing_key(&format!("key {number}"))).unwrap().id();
        granted.extend(analysts.iter().map(|&recipient| {
            let subject = Subject::Envelope { recipient };
            Note::sign(&admin, roster.heads(), generation, subject, &vec![0; subject.payload_len()]).unwrap()
        }));
    }
    let left_out = granted.len() - room::those_that_fit(&roster, granted.iter().collect()).len();
    assert!(left_out == 0, "{left_out} honest envelopes do not spread");
}

#[test]
fn envelopes_that_name_a_thousand_heads_are_all_pulled_in_messages_that_fit_a_frame() {
    let mut roster = Kit::new(ARCHIVES[0]).roster;
    let mint = |number| roster.mint(&signer(ADMIN), sealing_key(&format!("key {number}"))).unwrap().id();
    let generations = Vec::from_iter((0..NOTES_PER_MESSAGE / 2).map(mint));
    let gateway = |number| request(&format!("gauge-{number}"), Role::Gateway);
    let admit = |number| roster.admit(&signer(ADMIN), &[gateway(number)], false).map(drop).unwrap();
    (0..500).for_each(admit);
    let heads = Heads::new(roster.records().map(|record| record.id()));
    let subject = Subject::Envelope { recipient: id(ADMIN) };
    let sign = |&generation| {
        Note::sign(&signer(ADMIN), &heads, generation, subject, &vec![0; subject.payload_len()]).unwrap()
    };
    let envelopes = Vec::from_iter(generations.iter().map(sign));

    let mut ends = [0, 1].map(|at| {
        let (mut kit, mut keys) = (Kit::new(ARCHIVES[at]), Keys::default());
        kit.roster = roster.clone();
        keys.start(&mut kit.cx());
        keys.add_notes(&mut kit.cx(), if at == 0 { &envelopes } else { &[] }).unwrap();
        kit.store.commit().unwrap();
        keys.on_committed(&mut kit.cx());
        let other = kit.peer(ARCHIVES[1 - at]);
        keys.on_greeted(&mut kit.cx(), other.conn);
        (kit, keys, other)
    });
    for from in [0, 1].repeat(20) {
        let (kit, _, other) = &mut ends[from];
        for message in kit.sent(other.conn) {
            let (Message::Notes(message), (kit, keys, other)) = (message, &mut ends[1 - from]) else {
                continue;
            };
            assert!(minicbor::to_vec(&message).unwrap().len() < FRAME_BYTES);
            keys.on_message(&mut kit.cx(), *other, message).unwrap();
        }
    }
    assert_eq!(ends[1].0.store.envelopes().unwrap().len(), envelopes.len());
}

#[test]
fn rewraps_that_name_a_thousand_heads_neither_overflow_a_reply_nor_crowd_out_an_honest_one() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    push_rewrap(&mut kit, &mut keys, ADMIN, capsule).unwrap();
    let made_up = |number: u32| RecordId::from_bytes(blake3::hash(&number.to_le_bytes()).into());
    let (heads, subject) = (Heads::new((0..1024).map(made_up)), Subject::Rewrap { capsule });
    for number in 0..REWRAPS_PER_CAPSULE {
        let generation = kit.roster.mint(&signer(ADMIN), sealing_key(&format!("key {number}"))).unwrap().id();
        let note = Note::sign(&signer(ADMIN), &heads, generation, subject, &vec![0; subject.payload_len()]);
        kit.store.put_note(&note.unwrap()).unwrap();
    }
    let sent = keyed(&mut kit.cx(), capsule, true).unwrap().unwrap();
    assert!(sent.notes().map(|note| note.len()).sum::<usize>() < (FRAME_BYTES - REPLY_BYTES) / 2);
    assert!(sent.notes().any(|note| note.len() < 1 << 10));
}

#[test]
fn an_old_flood_erases_no_later_envelope_when_that_ones_author_is_removed() {
    let (mut kit, mut keys) = (Kit::new(ARCHIVES[0]), Keys::default());
    let subject = Subject::Envelope { recipient: id(ADMIN) };
    let envelope = |author: &str, heads: &Heads, generation| {
        Note::sign(&signer(author), heads, generation, subject, &vec![0; subject.payload_len()]).unwrap()
    };
    let made_up = |number: u32| RecordId::from_bytes(blake3::hash(&number.to_le_bytes()).into());
    let (heads, old) = (Heads::new((0..1024).map(made_up)), kit.roster.current_generation().unwrap());
    let flood = Vec::from_iter((0..1024).map(|author| envelope(&format!("key {author}"), &heads, old)));
    let new = kit.roster.mint(&signer(ADMIN), sealing_key("second generation")).unwrap().id();
    // A thief can choose its ids. Here it is easier to choose a high one for the other.
    let later = (0..1024).map(|author| envelope(&format!("retired {author}"), kit.roster.heads(), new));
    let later = later.max_by_key(Note::id).unwrap();
    keys.start(&mut kit.cx());
    keys.add_notes(&mut kit.cx(), &flood).unwrap();
    keys.add_notes(&mut kit.cx(), std::slice::from_ref(&later)).unwrap();
    assert!(kit.store.has_note(&later.id()) && keys.envelopes.contains(&later.id()));
}

/// Claims in which these archives, and no others, hold the first gateway's log.
fn held_by(kit: &mut Kit, holders: &[&str]) -> Claims {
    let (mut claims, me) = (Claims::default(), kit.cx().me());
    claims.set_archives(&kit.roster, me, kit.now);
    let run = blindmesh_store::Run {
        start: 0,
        end: 10,
        base: None,
        tip: Sample::new(GATEWAYS[0], 0, 10).batch.id(),
    };
    for holder in holders {
        claims.apply(
            id(holder),
            vec![crate::wire::ProducerRuns { producer: id(GATEWAYS[0]), runs: vec![run] }],
            true,
        );
    }
    claims.make_all_live();
    claims
}

#[test]
fn an_archive_asks_only_fellow_holders_for_a_rewrap_and_less_and_less_often() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    kit.set_copies(3);
    let [fellow, other] = [true, false].map(|keeps| {
        let is_so = |name: &&&str| kit.shares.is_keeper(id(GATEWAYS[0]), id(name)) == keeps;
        let name = *ARCHIVES[1..].iter().find(is_so).unwrap();
        kit.connect(name)
    });
    let claims = held_by(&mut kit, &[]);
    keys.access(&mut kit.cx(), &claims);
    for _ in 0..100 {
        kit.advance(std::time::Duration::from_secs(1));
        keys.tick(&mut kit.cx(), &claims);
    }
    let sent = kit.sent(fellow);
    assert!(
        sent.iter()
            .all(|it| matches!(it, Message::Notes(NoteMessage::WantRewraps(ids)) if ids == &[capsule]))
    );
    assert_eq!((sent.len(), kit.sent(other).len()), (7, 0));
}

/// What a laptop shows as left to rewrap, as each archive in turn says that it has nothing left.
fn left_after_each_report(claimants: &[&str], announced: Option<&[[&str; 3]]>) -> [u64; 5] {
    let (mut kit, mut keys) = (Kit::new(ADMIN), Keys::default());
    kit.roster = after_a_removal().0.roster;
    let claims = held_by(&mut kit, claimants);
    let rewraps = Some(crate::wire::RewrapReport {
        to_rewrap: 0,
        to_erase: 0,
        latest: Default::default(),
        unhanded: None,
    });
    let report =
        crate::wire::KeyReport { roster: kit.roster.digest().into(), envelopes: [0; 32].into(), rewraps };
    let run =
        blindmesh_store::Run { start: 0, end: 1, base: None, tip: Sample::new(GATEWAYS[1], 0, 1).batch.id() };
    let by =
        |holders: &[&str; 3]| (id(GATEWAYS[1]), crate::quorum::Announced { run, holders: holders.map(id) });
    ARCHIVES.map(|archive| {
        let peer = kit.peer(archive);
        keys.on_message(&mut kit.cx(), peer, NoteMessage::Report(report)).unwrap();
        if kit.news().iter().any(|it| matches!(it, crate::news::News::ReadForRewrap)) {
            keys.on_announcements_read(&mut kit.cx(), announced.map(|all| all.iter().map(by).collect()));
        }
        keys.access(&mut kit.cx(), &claims).to_rewrap
    })
}

#[test]
fn a_rewrap_has_not_ended_while_the_only_holders_of_some_data_are_unheard() {
    assert_eq!(left_after_each_report(&ARCHIVES[2..], Some(&[])), [1, 1, 0, 0, 0]);
}

#[test]
fn a_rewrap_has_not_ended_while_only_an_announcement_tells_of_some_data() {
    let holders = [ARCHIVES[1], ARCHIVES[2], ARCHIVES[3]];
    assert_eq!(left_after_each_report(&ARCHIVES, Some(&[holders])), [1, 1, 1, 0, 0]);
    assert_eq!(left_after_each_report(&ARCHIVES, Some(&[])), [0; 5]);
}

#[test]
fn with_no_certain_read_a_rewrap_ends_only_on_the_word_of_every_archive() {
    assert_eq!(left_after_each_report(&ARCHIVES, None), [1, 1, 1, 1, 0]);
}

#[test]
fn envelopes_that_came_ahead_of_their_generation_go_on_with_it_to_every_kind_of_peer() {
    let (mut kit, mut keys, _) = after_a_removal();
    kit.roster.admit(&signer(ADMIN), &[request("guest", Role::Guest)], false).unwrap();
    let before = without_a_generation(&mut kit);
    let record = kit.roster.mint(&signer(ADMIN), sealing_key("third generation")).unwrap();
    let granted = envelope(&kit, ADMIN, id(ADMIN), 0);
    let (after, admin) = (std::mem::replace(&mut kit.roster, before), kit.peer(ADMIN));
    keys.on_message(&mut kit.cx(), admin, NoteMessage::Push(vec![granted.clone()])).unwrap();

    kit.roster = after;
    for name in [ARCHIVES[1], ADMIN, "guest"] {
        let conn = kit.connect(name);
        keys.send_envelopes_ahead(&mut kit.cx(), conn, std::slice::from_ref(&record));
        let sent = kit.sent(conn);
        assert!(
            matches!(&sent[..], [Message::Notes(NoteMessage::Push(notes))] if *notes == [granted.clone()]),
            "{name}"
        );
    }
    let gateway = kit.connect(GATEWAYS[0]);
    assert_eq!(keys.envelopes_to_relay(&mut kit.cx(), gateway, &[record]), [granted]);
}

fn without_a_generation(kit: &mut Kit) -> Roster {
    let trust = blindmesh_roster::Trust { machine: id(GATEWAYS[1]), tips: [].into() };
    kit.roster.remove(&signer(ADMIN), vec![trust]).unwrap();
    kit.roster.clone()
}

#[test]
fn a_guest_may_push_envelopes_and_no_rewrap() {
    let (mut kit, mut keys, capsule) = after_a_removal();
    kit.roster.admit(&signer(ADMIN), &[request("guest", Role::Guest)], false).unwrap();
    let (guest, granted) = (kit.peer("guest"), envelope(&kit, ADMIN, id(ADMIN), 0));
    let blank =
        Note::blank(&signer(ADMIN), kit.roster.heads(), kit.roster.current_generation().unwrap(), capsule);
    for (note, handled) in [(granted, Ok(())), (blank.bytes().clone(), Err(Refusal::Unexpected))] {
        assert_eq!(keys.on_message(&mut kit.cx(), guest, NoteMessage::Push(vec![note])), handled);
    }
}

#[test]
fn it_is_an_alert_while_no_laptop_has_a_current_key() {
    let (mut kit, mut keys, _) = after_a_removal();
    let stands_after_a_minute = |kit: &mut Kit, keys: &mut Keys| {
        keys.keep_house(&mut kit.cx(), &Claims::default());
        kit.advance(std::time::Duration::from_secs(60));
        keys.keep_house(&mut kit.cx(), &Claims::default());
        kit.config.alerts.standing().contains_key(&crate::Fault::NoKey)
    };
    for (recipient, stands) in [(kit.roster.recovery_id(), true), (id(ADMIN), false)] {
        let note = Note::verify(kit.roster.mesh(), envelope(&kit, ADMIN, recipient, 0)).unwrap();
        keys.add_notes(&mut kit.cx(), &[note]).unwrap();
        assert_eq!(stands_after_a_minute(&mut kit, &mut keys), stands);
    }
    without_a_generation(&mut kit);
    keys.on_roster_changed(&mut kit.cx());
    assert!(stands_after_a_minute(&mut kit, &mut keys));
}
