use blindmesh_roster::{Deed, Record, Trust};
use blindmesh_seal::ObjectId;
use blindmesh_store::Disk;

use super::*;
use crate::job::Outcome;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, signer};
use crate::wire::Message;

fn started(kit: &mut Kit) -> Membership {
    let mut membership = Membership::load(&mut kit.roster, &kit.disk);
    membership.start(&mut kit.cx());
    finish_saves(kit, &mut membership);
    membership
}

fn finish_saves(kit: &mut Kit, membership: &mut Membership) {
    for outcome in kit.run_jobs() {
        let Outcome::RosterSaved(saved) = outcome else { panic!("another part's job") };
        membership.on_saved(&mut kit.cx(), saved);
    }
}

fn greet(kit: &mut Kit, membership: &mut Membership, peer: &str, heads: Heads) -> ConnId {
    let (conn, mesh) = (kit.connect(peer), kit.roster.mesh());
    membership.on_hello(&mut kit.cx(), conn, crate::wire::VERSION, mesh, heads).unwrap();
    conn
}

fn without(roster: &Roster, name: &str) -> Roster {
    let mut roster = roster.clone();
    roster.remove(&signer(ADMIN), vec![Trust { machine: id(name), tips: [].into() }]).unwrap();
    roster
}

fn grow(kit: &mut Kit, membership: &mut Membership, roster: Roster) {
    kit.roster = roster;
    membership.on_roster_grew(&mut kit.cx());
}

/// The records that the news would send on a connection.
fn shared(news: &[News], to: ConnId) -> Vec<RecordId> {
    let shares =
        news.iter().filter_map(|news| if let News::Share(share) = news { Some(share) } else { None });
    shares.filter(|share| share.conn == to).flat_map(|share| &share.records).map(Record::id).collect()
}

fn fill(kit: &Kit) {
    kit.disk.set_capacity(Some(kit.disk.files().iter().map(|(_, bytes)| bytes).sum()));
}

#[test]
fn a_removal_goes_to_every_peer_and_its_target_is_then_hung_up_on() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let mut membership = started(&mut kit);
    let heads = kit.roster.heads().clone();
    let [target, other] = GATEWAYS.map(|name| greet(&mut kit, &mut membership, name, heads.clone()));
    kit.news();

    let after = without(&kit.roster, GATEWAYS[0]);
    let removal = after.heads().as_slice().to_vec();
    grow(&mut kit, &mut membership, after);
    let news = kit.news();
    assert_eq!([shared(&news, target), shared(&news, other)], [removal.clone(), removal]);
    let closed =
        news.iter().filter_map(|news| if let News::Close { conn, .. } = news { Some(*conn) } else { None });
    assert_eq!(Vec::from_iter(closed), [target]);
}

#[test]
fn a_record_is_passed_on_even_if_a_flood_keeps_it_out_of_the_heads() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let (base, parent) =
        (kit.roster.heads().clone(), kit.roster.mint(&signer(ADMIN), crate::kit::sealing_key("")));
    let sibling = |parents: &Heads, number: u8| {
        let deed = Deed::Restore { objects: [ObjectId::of(&[number])].into() };
        Record::sign(&signer(ADMIN), parents.clone(), deed).unwrap()
    };
    let deep = Heads::new([parent.unwrap().id()]);
    kit.roster.merge(&Vec::from_iter((0..100).map(|n| sibling(&deep, n).bytes().clone())), true).unwrap();
    let mut membership = started(&mut kit);
    let heads = kit.roster.heads().clone();
    let conn = greet(&mut kit, &mut membership, GATEWAYS[0], heads.clone());
    kit.news();

    let (mut after, shallow) = (kit.roster.clone(), sibling(&base, 0));
    after.merge(&[shallow.bytes().clone()], true).unwrap();
    assert_eq!(*after.heads(), heads);
    grow(&mut kit, &mut membership, after);
    assert_eq!(shared(&kit.news(), conn), [shallow.id()]);
}

#[test]
fn a_peer_with_unknown_heads_is_told_what_we_have_and_may_say_so_itself_only_once() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let mut membership = started(&mut kit);
    let ahead = without(&kit.roster, GATEWAYS[1]).heads().clone();
    let conn = greet(&mut kit, &mut membership, GATEWAYS[0], ahead);
    assert!(
        matches!(&kit.sent(conn)[..], [Message::KnownRecords(ids)] if ids.len() == kit.roster.record_count())
    );
    assert_eq!(membership.on_known_records(&mut kit.cx(), conn, Vec::new()), Ok(()));
    assert_eq!(membership.on_known_records(&mut kit.cx(), conn, Vec::new()), Err(Refusal::Unexpected));
}

#[test]
fn an_archive_counts_towards_the_quorum_only_once_we_have_its_records() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let mut membership = started(&mut kit);
    let (heads, ahead) = (kit.roster.heads().clone(), without(&kit.roster, GATEWAYS[1]));
    greet(&mut kit, &mut membership, ARCHIVES[1], heads.clone());
    greet(&mut kit, &mut membership, GATEWAYS[0], heads);
    greet(&mut kit, &mut membership, ARCHIVES[2], ahead.heads().clone());
    assert!(!membership.has_quorum());
    grow(&mut kit, &mut membership, ahead);
    assert!(membership.has_quorum());
}

#[test]
fn a_removal_holds_up_publishing_until_it_is_durable_which_it_can_be_on_a_full_disk() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let mut membership = started(&mut kit);
    let before = kit.roster.clone();
    fill(&kit);
    grow(&mut kit, &mut membership, without(&before, GATEWAYS[1]));
    assert_eq!(membership.embargo(), Some(Embargo::Storing));
    finish_saves(&mut kit, &mut membership);
    assert_eq!(membership.embargo(), None);
    assert!(kit.news().iter().any(|news| matches!(news, News::EmbargoLifted)));

    kit.roster = before;
    assert_eq!(started(&mut kit).embargo(), None);
    assert!(kit.roster.member(id(GATEWAYS[1])).is_none());
}

#[test]
fn a_removal_that_the_disk_refuses_is_missed_after_a_restart() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let mut membership = started(&mut kit);
    let (before, after) = (kit.roster.clone(), without(&kit.roster, GATEWAYS[1]));
    kit.disk.remove("files/roster.reserve").unwrap();
    fill(&kit);
    grow(&mut kit, &mut membership, after.clone());
    finish_saves(&mut kit, &mut membership);
    assert_eq!(membership.embargo(), Some(Embargo::Unstored));

    kit.roster = before;
    kit.disk.set_capacity(None);
    let mut membership = started(&mut kit);
    assert_eq!(membership.embargo(), Some(Embargo::Forgotten));
    grow(&mut kit, &mut membership, after);
    finish_saves(&mut kit, &mut membership);
    assert_eq!(membership.embargo(), None);
    assert_eq!(kit.disk.list("files").unwrap(), ["roster", "roster.reserve"]);
}

/// A removal on a past that does not exist.
fn false_removal(author: &str, number: u8) -> Bytes {
    let parents = Heads::new([RecordId::from_bytes([number; 32])]);
    Record::sign(&signer(author), parents, Deed::Remove { targets: Vec::new() }).unwrap().bytes().clone()
}

#[test]
fn a_removal_that_is_shown_to_a_full_card_is_still_awaited_after_a_restart() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let mut membership = started(&mut kit);
    reserve_for_awaited(&kit.cx());
    fill(&kit);
    membership.on_removal(&mut kit.cx(), &false_removal(ADMIN, 0), &[]).unwrap();
    assert_eq!(started(&mut kit).embargo(), Some(Embargo::Awaited));
}

#[test]
fn only_an_admins_removal_is_awaited_and_only_until_a_restatement_leaves_that_out() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let mut membership = started(&mut kit);
    for (author, embargo) in [(ARCHIVES[0], None), ("stranger", None), (ADMIN, Some(Embargo::Awaited))] {
        (0..100).for_each(|n| membership.on_removal(&mut kit.cx(), &false_removal(author, n), &[]).unwrap());
        assert_eq!(membership.embargo(), embargo);
    }
    let mut roster = without(&kit.roster, ADMIN);
    grow(&mut kit, &mut membership, roster.clone());
    finish_saves(&mut kit, &mut membership);
    assert_eq!(membership.embargo(), Some(Embargo::Awaited));
    roster.restate(&signer("recovery"), &GATEWAYS.map(id), Vec::new()).unwrap();
    grow(&mut kit, &mut membership, roster);
    finish_saves(&mut kit, &mut membership);
    membership.on_removal(&mut kit.cx(), &false_removal(ADMIN, 0), &[]).unwrap();
    assert_eq!(membership.embargo(), None);
}

#[test]
fn a_removal_is_sent_ahead_only_of_a_long_past_or_an_unknown_one() {
    for (junk_objects, is_known, is_sent) in [(1, true, false), (2_000, true, true), (1, false, true)] {
        let mut kit = Kit::new(ARCHIVES[0]);
        let (mut membership, old) = (started(&mut kit), kit.roster.heads().clone());
        let junk: Vec<_> = (0..junk_objects).map(|n: u32| ObjectId::of(&n.to_le_bytes())).collect();
        kit.roster.retract(&signer(ADMIN), &junk).unwrap();
        kit.roster = without(&kit.roster, GATEWAYS[1]);
        let heads = if is_known { old } else { Heads::new([RecordId::from_bytes([9; 32])]) };
        for (peer, is_admitted) in [(GATEWAYS[0], true), (GATEWAYS[1], true), ("stranger", false)] {
            let conn = greet(&mut kit, &mut membership, peer, heads.clone());
            let was_sent = kit.sent(conn).iter().any(|message| matches!(message, Message::Removal(..)));
            assert_eq!(was_sent, is_sent && is_admitted, "{peer}");
        }
    }
}

#[test]
fn a_laptop_is_shown_a_removal_ahead_of_junk() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let (mut membership, old) = (started(&mut kit), kit.roster.heads().clone());
    let junk = Vec::from_iter((0..2_000u32).map(|n| ObjectId::of(&n.to_le_bytes())));
    kit.roster.retract(&signer(ADMIN), &junk).unwrap();
    kit.roster = without(&kit.roster, GATEWAYS[1]);
    let (conn, mesh) = (kit.connect(ADMIN), kit.roster.mesh());
    membership.on_hello(&mut kit.cx(), conn, crate::wire::VERSION, mesh, old).unwrap();
    assert!(matches!(kit.sent(conn).first(), Some(Message::Removal(..))));
}

#[test]
fn a_gateway_that_is_out_is_shown_no_later_removal() {
    let mut kit = Kit::new(ARCHIVES[0]);
    kit.roster = without(&kit.roster, GATEWAYS[0]);
    let own = kit.roster.records().last().unwrap().bytes().clone();
    kit.roster = without(&kit.roster, GATEWAYS[1]);
    let mut membership = started(&mut kit);
    let conn = greet(&mut kit, &mut membership, GATEWAYS[0], Heads::new([RecordId::from_bytes([9; 32])]));
    let removal = |message| if let Message::Removal(record, _) = message { Some(record) } else { None };
    assert_eq!(Vec::from_iter(kit.sent(conn).into_iter().filter_map(removal)), [own]);
}

#[test]
fn an_admins_earlier_removals_do_not_take_the_place_of_its_latest() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let (mut membership, mut earlier) = (started(&mut kit), kit.roster.clone());
    for name in (0..20).map(|number| format!("weir-{number}")) {
        earlier.admit(&signer(ADMIN), &[crate::kit::request(&name, Role::Gateway)], false).unwrap();
        earlier = without(&earlier, &name);
        membership.on_removal(&mut kit.cx(), earlier.records().last().unwrap().bytes(), &[]).unwrap();
    }
    let latest = without(&earlier, GATEWAYS[1]);
    membership.on_removal(&mut kit.cx(), latest.records().last().unwrap().bytes(), &[]).unwrap();
    for (roster, embargo) in [(earlier, Some(Embargo::Awaited)), (latest, None)] {
        grow(&mut kit, &mut membership, roster);
        finish_saves(&mut kit, &mut membership);
        assert_eq!(membership.embargo(), embargo);
    }
}

#[test]
fn a_restatement_from_before_a_newcomers_appointment_does_not_end_the_wait_for_its_removal() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let (mut membership, mut restated) = (started(&mut kit), kit.roster.clone());
    restated.restate(&signer("recovery"), &[id(ADMIN), id(GATEWAYS[0])], Vec::new()).unwrap();
    let mut latest = restated.clone();
    let line = [appoint(&mut latest, ADMIN, "ben")];
    latest.remove(&signer("ben"), vec![Trust { machine: id(ADMIN), tips: [].into() }]).unwrap();
    membership.on_removal(&mut kit.cx(), latest.records().last().unwrap().bytes(), &line).unwrap();
    for (roster, embargo) in [(restated, Some(Embargo::Awaited)), (latest, None)] {
        grow(&mut kit, &mut membership, roster);
        finish_saves(&mut kit, &mut membership);
        assert_eq!(membership.embargo(), embargo);
    }
}

fn appoint(roster: &mut Roster, admin: &str, newcomer: &str) -> Bytes {
    let request = crate::kit::request(newcomer, Role::Analyst);
    roster.admit(&signer(admin), &[request], true).unwrap()[0].bytes().clone()
}

#[test]
fn a_newcomers_removal_is_awaited_if_its_appointment_is_shown_and_no_restatement_has_left_that_out() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let (mut membership, mut ahead) = (started(&mut kit), kit.roster.clone());
    let line = [appoint(&mut ahead, ADMIN, "ben"), appoint(&mut ahead, "ben", "cara")];
    for (shown, embargo) in [(&line[1..], None), (&line[..1], None), (&line[..], Some(Embargo::Awaited))] {
        membership.on_removal(&mut kit.cx(), &false_removal("cara", 0), shown).unwrap();
        assert_eq!(membership.embargo(), embargo);
    }
    ahead.restate(&signer("recovery"), &[id(ADMIN), id(GATEWAYS[0])], Vec::new()).unwrap();
    grow(&mut kit, &mut membership, ahead);
    finish_saves(&mut kit, &mut membership);
    membership.on_removal(&mut kit.cx(), &false_removal("cara", 1), &line).unwrap();
    assert_eq!(membership.embargo(), None);
}

#[test]
fn a_gateway_whose_admitter_was_removed_before_it_had_synced_is_shown_that_and_no_other_stranger_is() {
    let mut kit = Kit::new(ARCHIVES[0]);
    appoint(&mut kit.roster, ADMIN, "ben");
    let mut ticket = kit.roster.clone();
    let admission =
        ticket.admit(&signer("ben"), &[crate::kit::request("weir", Role::Gateway)], false).unwrap();
    kit.roster = without(&kit.roster, "ben");
    let (mut membership, removal) = (started(&mut kit), kit.roster.heads().as_slice()[0]);
    for (peer, is_shown) in [("weir", true), ("stranger", false)] {
        let (conn, heads) =
            (greet(&mut kit, &mut membership, peer, ticket.heads().clone()), ticket.heads().clone());
        membership.on_records(&mut kit.cx(), conn, vec![admission[0].bytes().clone()], Some(heads)).unwrap();
        assert_eq!(shared(&kit.news(), conn).contains(&removal), is_shown);
    }
}

#[test]
fn a_note_of_a_removal_that_was_out_of_reach_for_a_while_counts_again() {
    let mut kit = Kit::new(GATEWAYS[0]);
    let mut membership = started(&mut kit);
    membership.on_removal(&mut kit.cx(), &false_removal(ADMIN, 0), &[]).unwrap();
    kit.disk.rename("files/awaited-removals", "files/awaited-removals.earlier").unwrap();
    assert_eq!(started(&mut kit).embargo(), Some(Embargo::Awaited));
}

#[test]
fn a_removal_that_is_awaited_is_taken_though_its_author_and_its_bearer_are_out_and_no_other_record_is() {
    let mut kit = Kit::new(GATEWAYS[0]);
    appoint(&mut kit.roster, ADMIN, "ben");
    let mut late = kit.roster.clone();
    let removal =
        late.remove(&signer("ben"), vec![Trust { machine: id(GATEWAYS[1]), tips: [].into() }]).unwrap();
    let records = vec![removal.bytes().clone(), appoint(&mut late, "ben", "crony")];
    kit.roster = without(&without(&kit.roster, ARCHIVES[0]), "ben");
    let mut membership = started(&mut kit);
    let conn = greet(&mut kit, &mut membership, ARCHIVES[0], late.heads().clone());
    let offer = |kit: &mut Kit, membership: &mut Membership| {
        membership.on_records(&mut kit.cx(), conn, records.clone(), Some(late.heads().clone())).unwrap();
        kit.news()
            .into_iter()
            .find_map(|it| if let News::RosterGrew(roster) = it { Some(roster) } else { None })
    };
    assert!(offer(&mut kit, &mut membership).is_none());

    membership.on_removal(&mut kit.cx(), removal.bytes(), &[]).unwrap();
    assert_eq!(membership.embargo(), Some(Embargo::Awaited));
    let grown = offer(&mut kit, &mut membership).unwrap();
    assert!(grown.member(id(GATEWAYS[1])).is_none() && grown.machine(id("crony")).is_none());
    grow(&mut kit, &mut membership, grown);
    finish_saves(&mut kit, &mut membership);
    assert_eq!(membership.embargo(), None);
}
