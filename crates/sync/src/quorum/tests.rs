//! A laptop's roll calls. The tests play its archive.

use blindmesh_roster::{Offer, Trust};
use blindmesh_seal::Domain;

use super::announcement::Announcement;
use super::book::Parts;
use super::*;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, Sample, id, key, request, signer};
use crate::wire::{Message, PartDigest, Pledge, Response};

fn announcement(kit: &Kit, position: u64) -> Verified {
    let pledge = |name| Pledge {
        signer: id(name),
        start: position,
        signature: signer(name).sign(Domain::Response, &[]).into(),
    };
    let head = Sample::new(GATEWAYS[0], position, 10).batch.head().bytes().clone();
    let pledges = [ARCHIVES[0], ARCHIVES[1], ARCHIVES[2]].map(pledge);
    let parsed = Announcement::parse(
        kit.roster.mesh(),
        wire::Announcement { head, passes: Default::default(), pledges },
    );
    parsed.unwrap().trust()
}

/// Adds a batch to the book, and gives the digest of its producer's part.
fn announce(kit: &mut Kit, calls: &mut RollCalls, position: u64) -> PartDigest {
    let announcement = announcement(kit, position);
    assert!(calls.knowledge.add(&mut kit.cx(), vec![announcement]));
    calls.knowledge.book.digests(&Parts::Named(vec![id(GATEWAYS[0])]))[0]
}

/// Whether a call asks for a page, if the archive says that it has this part.
fn asks_for(kit: &mut Kit, calls: &mut RollCalls, conn: ConnId, part: PartDigest) -> bool {
    let (follower, dialler) = (Follower::default(), Dialler::default());
    let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
    let (number, scope) = (CallId(kit.cx().next_number()), Scope::Producers([id(GATEWAYS[0])].into()));
    calls.begin_as(&mut kit.cx(), (number, Caller::Driver), (Aim::Compare(id(ARCHIVES[0])), scope), None);
    calls.advance(&mut kit.cx(), view, number);
    let Some(Message::Call { call, .. }) = kit.sent(conn).pop() else { panic!("no call") };
    let (heads, stage) = (kit.roster.heads().clone(), calls.knowledge.lists.stage().clone());
    let response = Response {
        start_number: 1,
        is_sure: true,
        heads,
        is_kept: false,
        differing: vec![(0, part)],
        stage,
        consulted: 0,
    };
    calls.on_called(&mut kit.cx(), view, conn, call.nonce, Piece::Response(Box::new(response), None));
    !kit.sent(conn).is_empty()
}

#[test]
fn an_archive_that_lags_is_not_asked_for_a_part_that_an_earlier_call_had_unless_the_roster_has_changed() {
    let (mut kit, mut calls) = (Kit::new(ADMIN), RollCalls::default());
    let conn = kit.connect(ARCHIVES[0]);
    let old = announce(&mut kit, &mut calls, 0);
    assert!(asks_for(&mut kit, &mut calls, conn, PartDigest([7; 16])));
    assert_ne!(announce(&mut kit, &mut calls, 5), old);
    assert!(!asks_for(&mut kit, &mut calls, conn, old));
    assert!(asks_for(&mut kit, &mut calls, conn, PartDigest([7; 16])), "it was named, but never sent");

    kit.roster.remove(&signer(ADMIN), vec![Trust { machine: id(ARCHIVES[2]), tips: [].into() }]).unwrap();
    assert!(asks_for(&mut kit, &mut calls, conn, old));
}

#[test]
fn a_read_ends_although_one_part_changes_again_while_the_next_is_being_sent() {
    let (mut kit, mut calls, mut theirs) = (Kit::new(ADMIN), RollCalls::default(), RollCalls::default());
    let (conn, follower, dialler) = (kit.connect(ARCHIVES[0]), Follower::default(), Dialler::default());
    let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
    let (number, scope) = (CallId(kit.cx().next_number()), Scope::Producers(GATEWAYS.map(id).into()));
    calls.begin_as(&mut kit.cx(), (number, Caller::Driver), (Aim::Compare(id(ARCHIVES[0])), scope), None);
    calls.advance(&mut kit.cx(), view, number);
    let lacking_part = u32::from(id(GATEWAYS[0]) > id(GATEWAYS[1]));
    let lacking = (lacking_part, announce(&mut kit, &mut theirs, 0));
    let page = Vec::from_iter(theirs.knowledge.book.iter().map(|it| it.to_wire()));
    for (page, differing) in
        [(vec![], vec![lacking]), (page, vec![lacking, (1 - lacking_part, PartDigest([7; 16]))])]
    {
        let Some(Message::Call { call, .. }) = kit.sent(conn).pop() else { panic!("it has stopped asking") };
        if !page.is_empty() {
            // These pledges are not signed, so they must be no news.
            announce(&mut kit, &mut calls, 0);
        }
        let (heads, stage) = (kit.roster.heads().clone(), calls.knowledge.lists.stage().clone());
        let response = Response {
            start_number: 1,
            is_sure: true,
            heads,
            is_kept: false,
            differing,
            stage,
            consulted: 0,
        };
        for piece in [Piece::Announcements(page), Piece::Response(Box::new(response), None)] {
            calls.on_called(&mut kit.cx(), view, conn, call.nonce, piece);
        }
    }
    assert!(calls.calls.is_empty() && kit.sent(conn).is_empty());
}

#[test]
fn a_call_whose_page_fills_begins_afresh_once_and_then_says_that_it_lacks_something() {
    let (mut kit, mut calls) = (Kit::new(ADMIN), RollCalls::default());
    let (conn, follower, dialler) = (kit.connect(ARCHIVES[0]), Follower::default(), Dialler::default());
    let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
    let (number, producers) = (CallId(kit.cx().next_number()), BTreeSet::from([id(GATEWAYS[0])]));
    let what = (Aim::Compare(id(ARCHIVES[0])), Scope::Producers(producers.clone()));
    calls.begin_as(&mut kit.cx(), (number, Caller::Driver), what, Some(QUERY_TIMEOUT));
    calls.advance(&mut kit.cx(), view, number);
    assert_eq!(kit.sent(conn).len(), 1);

    let most = crate::limits::ANNOUNCED_BYTES_PER_PRODUCER / announcement(&kit, 0).wire_bytes();
    let too_many = Vec::from_iter((0..=most as u64).map(|it| announcement(&kit, 2 * it)));
    for questions in [1, 0] {
        let answer = Finished::Answer(number, kit.cx().nonce(), Some(too_many.clone()));
        calls.on_finished(&mut kit.cx(), view, answer).unwrap();
        assert_eq!(kit.sent(conn).len(), questions);
        assert_eq!(calls.knowledge.book.bytes() == 0, questions == 1);
    }
    kit.advance(QUERY_TIMEOUT);
    calls.advance(&mut kit.cx(), view, number);
    assert!(kit.news().iter().any(|it| matches!(it, News::Called(.., roll) if roll.overflowed == producers)));
}

#[test]
fn calls_that_end_with_their_quorum_do_not_pile_up_announcements_for_an_archive_behind_a_full_line() {
    let (mut kit, mut calls) = (Kit::new(ARCHIVES[0]), RollCalls::default());
    let (conn, follower, dialler) = (kit.connect(ARCHIVES[1]), Follower::default(), Dialler::default());
    let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
    let presents = Vec::from_iter((0..50).map(|it| announcement(&kit, 2 * it)));
    let mut number = CallId(0);
    for _ in 0..20 {
        calls.calls.clear();
        number = CallId(kit.cx().next_number());
        let what = (Aim::Quorum(Purpose::Announce), Scope::Producers([].into()));
        calls.knowledge.start(&mut kit.cx());
        calls.begin_as(&mut kit.cx(), (number, Caller::Check), what, None);
        calls.calls.get_mut(&number).unwrap().present(presents.clone());
        calls.advance(&mut kit.cx(), view, number);
    }
    let questions =
        |kit: &mut Kit| kit.sent(conn).iter().filter(|it| matches!(it, Message::Call { .. })).count();
    assert!((1..5).contains(&questions(&mut kit)));
    calls.advance(&mut kit.cx(), view, number);
    assert_eq!(questions(&mut kit), 1, "the last call asks once the queue has gone");
}

#[test]
fn archives_that_are_declared_fast_are_left_to_take_uploads_and_others_are_clerks() {
    let (mut kit, calls) = (Kit::new(ARCHIVES[0]), RollCalls::default());
    let (follower, dialler) = (Follower::default(), Dialler::default());
    let view = View { follower: &follower, dialler: &dialler, is_roster_stored: true };
    let (fast, offer) = (["fast-1", "fast-2", "fast-3"], Offer { is_fast: true, ..Offer::default() });
    kit.admit_beyond_limits(
        ADMIN,
        fast.map(|it| request(it, Role::Archive).offering(&key(it), offer).unwrap()),
    );
    let mut conns = Vec::from_iter(fast.iter().chain(&ARCHIVES[1..]).map(|name| kit.connect(name)));
    let (expected, cx) = (BTreeSet::from_iter(conns[..3].to_vec()), kit.cx());
    conns.sort_by_key(|&it| clerks::rank(&cx, view, &calls.knowledge.lists, cx.conns.get(it).unwrap()));
    assert_eq!(BTreeSet::from_iter(conns[conns.len() - 3..].to_vec()), expected);
}
