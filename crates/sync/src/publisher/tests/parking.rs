//! Uploading while the check after a start holds pages back.

use blindmesh_seal::{Heads, RecordId};

use super::*;
use crate::statement::key_prefix;

const FILE: usize = 50_000;
const FILES: usize = 12;

/// A gateway with a backlog, whose session has a fresh roster. One archive has not answered, and more answers may come.
fn held() -> (Gateway, ConnId, Nonce) {
    let mut gateway = Gateway::new();
    gateway.restart();
    (0..FILES).for_each(|_| _ = gateway.save(FILE));
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    let heads = gateway.kit.roster.heads().clone();
    let sign = |name: &&str| Answer::sign(&kit::signer(name), nonce, &heads, None).in_brief(&heads);
    let answers = ARCHIVES[1..4].iter().map(sign).collect();
    gateway.publisher.on_answers(&mut gateway.kit.cx(), conn, answers, false).unwrap();
    gateway.welcome(conn);
    gateway.vouch(conn);
    (gateway, conn, nonce)
}

#[test]
fn all_bodies_go_once_while_pages_are_held_and_the_pages_follow_in_one_chain() {
    let (mut gateway, conn, nonce) = held();
    let first = gateway.upload(conn);
    assert!(first.messages.iter().any(|it| matches!(it, Message::WantParking(_))));
    gateway.publisher.on_parking(&mut gateway.kit.cx(), conn, u64::MAX);
    let rest = gateway.upload(conn);
    assert!((FILES * FILE..FILES * (FILE + 100)).contains(&(first.body_bytes + rest.body_bytes)));
    assert!(first.batches.is_empty() && rest.batches.is_empty());

    gateway.answer(conn, nonce, &ARCHIVES);
    let Upload { body_bytes, mut batches, .. } = gateway.upload(conn);
    assert_eq!((body_bytes, batches.len()), (0, FILES));
    batches.sort_by_key(Batch::first);
    assert!(batches.windows(2).all(|pair| pair[1].prev() == Some(pair[0].id())));
}

#[test]
fn no_more_is_parked_than_the_archive_has_granted() {
    for granted_files in [0, 3] {
        let (mut gateway, conn, _) = held();
        let first = gateway.upload(conn);
        gateway.publisher.on_parking(
            &mut gateway.kit.cx(),
            conn,
            granted_files as u64 * (FILE as u64 + 1_000),
        );
        let sent_files = (first.body_bytes + gateway.upload(conn).body_bytes) / FILE;
        // The last keeps its lane, and so needs no room.
        assert_eq!(sent_files, (granted_files + 1).max(first.body_bytes / FILE));
    }
}

#[test]
fn pages_that_were_held_go_before_the_rest_of_a_flight_that_has_taken_their_lane() {
    let (mut gateway, conn, nonce) = held();
    let mut upload = gateway.upload(conn);
    gateway.publisher.on_parking(&mut gateway.kit.cx(), conn, u64::MAX);
    while upload.body_bytes < 4 * FILE + FILE / 4 {
        assert!(gateway.turn(conn, &mut upload));
    }
    gateway.answer(conn, nonce, &ARCHIVES);
    let sent_bytes = upload.body_bytes;
    while upload.body_bytes == sent_bytes {
        assert!(gateway.turn(conn, &mut upload));
    }
    assert_eq!(upload.batches.len(), 4);
}

#[test]
fn an_archive_that_freezes_while_pages_are_held_gets_a_rival() {
    let (mut gateway, conn, _) = held();
    gateway.upload(conn);
    gateway.wait(3 * SECOND, None);
    assert!(gateway.publisher.accepts(&mut gateway.kit.cx(), kit::id(ARCHIVES[1])));
}

#[test]
fn a_silent_witness_is_dialled_at_once_and_its_answer_is_still_waited_for() {
    let (mut gateway, conn, nonce) = held();
    gateway.upload(conn);
    gateway.publisher.on_silent_witnesses(
        &mut gateway.kit.cx(),
        conn,
        vec![key_prefix(kit::id(ARCHIVES[4]))],
    );
    gateway.publisher.tick(&mut gateway.kit.cx());
    let actions = gateway.kit.take_actions(|action| matches!(action, Action::Dial { .. }));
    let [Action::Dial { dial, peer, .. }] = actions[..] else { panic!("one witness is unheard") };
    assert_eq!(peer, kit::id(ARCHIVES[4]));

    gateway.publisher.on_witness_failed(&mut gateway.kit.cx(), dial);
    gateway.wait(2 * SECOND, Some(conn));
    assert!(gateway.upload(conn).batches.is_empty());
    gateway.answer(conn, nonce, &[]);
    gateway.wait(Duration::ZERO, Some(conn));
    assert!(!gateway.upload(conn).batches.is_empty());
}

#[test]
fn a_small_first_batch_does_not_leave_the_link_idle_during_the_check_of_the_roster() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let (conn, _) = gateway.connect(ARCHIVES[0]);
    gateway.upload(conn);
    gateway.save(5_000);
    let upload = gateway.upload(conn);
    assert!(upload.body_bytes > 5_000 && upload.batches.is_empty());
}

/// For how many tenths of a second after their dials two dark witnesses hold up a page. The session's dial took 500 ms for a round
/// trip, and its challenge comes back in `round_trip`. One of the two may wake after three seconds.
fn tenths_held(round_trip: Duration, does_one_wake: bool) -> u32 {
    let mut gateway = Gateway::new();
    gateway.restart();
    gateway.save(100);
    let (conn, nonce) = gateway.connect(ARCHIVES[0]);
    // An archive could send this unasked, so it shows nothing of the round trip.
    gateway.welcome(conn);
    gateway.vouch(conn);
    gateway.kit.advance(round_trip);
    gateway.answer(conn, nonce, &ARCHIVES[1..3]);
    gateway.publisher.tick(&mut gateway.kit.cx());
    let calls = gateway.kit.take_actions(|action| matches!(action, Action::Dial { .. }));
    let [Action::Dial { dial, peer, .. }, _] = calls[..] else { panic!("two witnesses are unheard") };
    let is_released = |&tenths: &u32| {
        gateway.kit.advance(SECOND / 10);
        gateway.kit.conns.get_mut(conn).unwrap().heard_at = gateway.kit.now;
        if does_one_wake && tenths == 30 {
            let call = gateway.kit.connect(&gateway.kit.roster.name_of(peer).to_string());
            gateway.publisher.on_witness_reached(&gateway.kit.cx(), dial, call).unwrap();
        }
        gateway.publisher.tick(&mut gateway.kit.cx());
        !gateway.upload(conn).batches.is_empty()
    };
    (1..300).find(is_released).unwrap()
}

#[test]
fn each_dark_witness_gets_four_seconds_and_six_true_round_trips_from_its_own_dial() {
    for does_one_wake in [false, true] {
        assert_eq!(tenths_held(SECOND / 2, does_one_wake), 40 + 6 * 5);
        assert_eq!(tenths_held(SECOND / 5, does_one_wake), 40 + 6 * 2, "the dial had lost a packet");
    }
}

const SEATS: [&str; 6] = ["seat-0", "seat-1", "seat-2", "seat-3", "seat-4", "seat-5"];

fn among_six_seats() -> Gateway {
    let (mut kit, admin) = (Kit::new(ME), kit::signer(ADMIN));
    kit.roster = kit::founded();
    kit.roster.admit(&admin, &SEATS.map(|name| kit::request(name, Role::Archive)), false).unwrap();
    kit.roster.admit(&admin, &[kit::request(ME, Role::Gateway)], false).unwrap();
    kit.roster.mint(&admin, kit::sealing_key("first generation")).unwrap();
    Gateway::of(kit, ME)
}

/// Whether a page leaves at once, and whom a gateway dials meanwhile. Six archives have the seats, and three later ones have none.
fn start_on(answering: &[&str], findings: &[(&str, Search)]) -> (bool, Vec<MachineId>) {
    start_on_spoilt(answering, findings, |_| ())
}

/// The same, but `spoil` may change what the last finding is signed over.
fn start_on_spoilt(
    answering: &[&str],
    findings: &[(&str, Search)],
    spoil: fn(&mut (Nonce, Heads)),
) -> (bool, Vec<MachineId>) {
    let mut gateway = among_six_seats();
    gateway.kit.admit_beyond_limits(ADMIN, LATER.map(|name| kit::request(name, Role::Archive)));
    gateway.restart();
    gateway.save(100);
    let (conn, nonce) = gateway.connect(answering[0]);
    gateway.answer(conn, nonce, answering);
    gateway.welcome(conn);
    let mut dialled = dials(&gateway.wait(SECOND, Some(conn)));
    assert!(gateway.upload(conn).batches.is_empty());
    let mut signed = vec![(gateway.inquiry.unwrap(), gateway.kit.roster.heads().clone()); findings.len()];
    spoil(signed.last_mut().unwrap());
    let findings = findings.iter().zip(signed).map(|(&(name, search), (inquiry, heads))| {
        crate::wire::Finding::sign(&kit::signer(name), inquiry, search, &heads)
    });
    gateway.publisher.on_findings(&mut gateway.kit.cx(), conn, &Vec::from_iter(findings));
    dialled.extend(dials(&gateway.wait(Duration::ZERO, Some(conn))));
    (!gateway.upload(conn).batches.is_empty(), dialled)
}

const LATER: [&str; 3] = ["later-0", "later-1", "later-2"];

#[test]
fn dark_archives_are_neither_dialled_nor_waited_for_only_if_most_seats_answer_and_three_have_read_thoroughly()
{
    let [one, two, three] = [0, 1, 2].map(|number| (SEATS[number], Search::Thorough));
    let most = [&SEATS[..4], &LATER].concat();
    assert_eq!(start_on(&most, &[one, two, three]), (true, vec![]));
    for findings in [
        [one, two, (SEATS[2], Search::Certain)],
        [one, two, (SEATS[2], Search::Uncertain)],
        [one, two, two],
        [one, two, (LATER[0], Search::Thorough)],
        LATER.map(|name| (name, Search::Thorough)),
    ] {
        assert_eq!(start_on(&most, &findings).1.len(), 2, "{findings:?}");
        assert!(!start_on(&most, &findings).0, "{findings:?}");
    }
    let (has_left, dialled) = start_on(&[&SEATS[..3], &LATER].concat(), &[one, two, three]);
    assert!(!has_left && dialled.len() == 3);
}

#[test]
fn a_thorough_finding_that_is_replayed_or_comes_without_its_records_spares_no_dial() {
    let findings = [0, 1, 2].map(|number| (SEATS[number], Search::Thorough));
    let replay = |it: &mut (Nonce, Heads)| it.0.0[0] ^= 1;
    let withhold = |it: &mut (Nonce, Heads)| it.1 = Heads::new([RecordId::from_bytes([7; 32])]);
    for spoil in [replay, withhold] {
        assert!(!start_on_spoilt(&[&SEATS[..4], &LATER].concat(), &findings, spoil).0);
    }
}

/// The session that brought it waits for those records in any case, so only the next one shows this.
#[test]
fn a_finding_whose_records_never_came_does_not_count_at_the_next_archive() {
    for is_withheld in [false, true] {
        let mut gateway = among_six_seats();
        gateway.restart();
        gateway.save(100);
        let (conn, _) = gateway.connect(SEATS[0]);
        let (inquiry, known) = (gateway.inquiry.unwrap(), gateway.kit.roster.heads().clone());
        let last = if is_withheld { Heads::new([RecordId::from_bytes([7; 32])]) } else { known.clone() };
        let findings = SEATS.into_iter().zip([&known, &known, &last]).map(|(name, heads)| {
            crate::wire::Finding::sign(&kit::signer(name), inquiry, Search::Thorough, heads)
        });
        gateway.publisher.on_findings(&mut gateway.kit.cx(), conn, &Vec::from_iter(findings));
        gateway.hang_up(conn);
        let (conn, nonce) = gateway.connect(SEATS[1]);
        gateway.answer(conn, nonce, &SEATS[..4]);
        gateway.welcome(conn);
        gateway.wait(SECOND, Some(conn));
        assert_eq!(gateway.upload(conn).batches.is_empty(), is_withheld);
    }
}

#[test]
fn an_archive_that_withholds_the_findings_puts_off_the_dials_by_six_seconds_and_three_round_trips() {
    let mut gateway = among_six_seats();
    gateway.restart();
    gateway.save(100);
    let (conn, nonce) = gateway.connect(SEATS[0]);
    gateway.kit.advance(SECOND / 2);
    gateway.answer(conn, nonce, &SEATS[..5]);
    gateway.welcome(conn);
    assert_eq!(dials(&gateway.wait(6 * SECOND, Some(conn))), []);
    assert_eq!(dials(&gateway.wait(SECOND, Some(conn))), [kit::id(SEATS[5])]);
    assert!(gateway.upload(conn).batches.is_empty());
}
