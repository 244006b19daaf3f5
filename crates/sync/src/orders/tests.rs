//! The rules for mail, and what a lying peer gets out of them.

use blindmesh_roster::{Role, Trust};
use blindmesh_seal::OrderKey;
use bytes::Bytes;

use super::mailbag::Verdict;
use super::vouching::Question;
use super::*;
use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id, request, signer};
use crate::limits::ORDERS_AT_ONCE;
use crate::peers::Peer;
use crate::wire::{Message, Post, Voucher};
use crate::{ConnId, Nonce, Refusal, job};

const WEIR: &str = GATEWAYS[0];

fn order_id(serial: u64) -> OrderId {
    OrderId { author: id(ADMIN), serial }
}

fn order_by(author: &str, serial: u64, attachment: Option<Attachment>) -> Mail {
    let (stage, prev) = (Stage::Sealed(vec![0; 60].into()), Some(serial - 1).filter(|&it| it > 0));
    let order =
        Order { id: OrderId { author: id(author), serial }, gateway: id(WEIR), stage, prev, attachment };
    Mail::sign(&signer(author), Paper::Order(order))
}

fn order(serial: u64) -> Mail {
    order_by(ADMIN, serial, None)
}

fn docket(lines: impl IntoIterator<Item = (u64, Outcome)>) -> Docket {
    let mut docket = Docket::default();
    for (serial, outcome) in lines {
        docket.note(order_id(serial), outcome);
        docket.trim(|_| true);
    }
    docket
}

fn description_of(version: &str, serial: u64, docket: Docket) -> Mail {
    let program = Program { version: version.into(), platform: "linux-arm".into(), build: None };
    let station =
        Some(StationFacts { key: OrderKey([9; 32]), settings: OwnSettings::default(), storage: None });
    Mail::sign(
        &signer(WEIR),
        Paper::Description(
            Description {
                machine: id(WEIR),
                serial,
                program,
                station,
                docket,
                deliveries: None,
                diagnosis: None,
            }
            .into(),
        ),
    )
}

fn description(serial: u64, docket: Docket) -> Mail {
    description_of("0.1.0", serial, docket)
}

fn mail_of<'a>(all: impl IntoIterator<Item = &'a Mail>) -> Post {
    Post::Mail(all.into_iter().map(|it| it.bytes().clone()).collect())
}

fn posts(kit: &mut Kit, conn: ConnId) -> Vec<Post> {
    kit.sent(conn)
        .into_iter()
        .filter_map(|it| if let Message::Post(post) = it { Some(post) } else { None })
        .collect()
}

struct Machine {
    kit: Kit,
    office: PostOffice,
}

impl Machine {
    /// One that has caught up.
    fn new(name: &str, mail: &[Mail]) -> Self {
        let mut machine = Self::just_started(name, mail);
        ARCHIVES[3..].iter().for_each(|other| machine.find_alike(other));
        machine
    }

    fn find_alike(&mut self, other: &str) {
        let (other, digest) = (self.kit.peer(other), self.office.bag().clone().digest());
        self.hear(other, Post::BagDigest(digest));
    }

    fn just_started(name: &str, mail: &[Mail]) -> Self {
        let mut kit = Kit::new(name);
        let mut office = PostOffice::open(&mut kit.cx());
        office.take_carried(&mut kit.cx(), mail);
        Self { kit, office }
    }

    fn finish_jobs(&mut self) {
        for outcome in self.kit.run_jobs() {
            let job::Outcome::Orders(finished) = outcome else { unreachable!() };
            self.office.on_finished(&mut self.kit.cx(), finished);
        }
    }

    /// Returns the hashes of the mail that it sends in answer.
    fn hear(&mut self, peer: Peer, post: Post) -> Vec<u64> {
        self.office.on_post(&mut self.kit.cx(), peer, post).unwrap();
        let mail = posts(&mut self.kit, peer.conn)
            .into_iter()
            .flat_map(|it| if let Post::Mail(mail) = it { mail } else { vec![] });
        mail.map(|bytes| Mail::parse(bytes).unwrap().hash()).collect()
    }
}

#[test]
fn mailbags_that_have_had_the_same_mail_are_alike_in_whatever_order_it_came() {
    let mut kit = Kit::new(ARCHIVES[0]);
    let cancelled = Order { stage: Stage::Cancelled, ..*order(3).order().unwrap() };
    let later = description(5, docket([(1, Outcome::Delivered), (2, Outcome::InForce(1))]));
    let mut all = vec![order(1), order(2), order(3), Mail::sign(&signer(ADMIN), Paper::Order(cancelled))];
    all.extend([later.clone(), description(4, docket([])), description(9, docket([]))]);
    let expected = [later.hash(), all[1].hash(), all[3].hash()];
    for _ in 0..200 {
        all.sort_by_cached_key(|_| kit.cx().random_u32());
        let mut bag = Mailbag::default();
        all.iter().for_each(|mail| _ = bag.add(&kit.roster, mail, || true));
        assert_eq!(Vec::from_iter(bag.iter().map(Mail::hash)), expected);
    }
}

#[test]
fn a_docket_does_not_grow_with_the_orders_and_forgets_no_end() {
    let lines =
        |count| [(1, Outcome::InForce(1))].into_iter().chain((2..count).map(|it| (it, Outcome::Delivered)));
    let [early, late] = [1_000, 50_000].map(|count| docket(lines(count)));
    assert_eq!(minicbor::to_vec(&early).unwrap().len(), minicbor::to_vec(&late).unwrap().len());

    let mut old_card = docket([(2, Outcome::Receiving)]);
    assert!(!old_card.knows_all_ends_in(&late, |_| true));
    old_card.merge(&late);
    assert!(old_card.knows_all_ends_in(&late, |_| true));
    assert_eq!(old_card.outcome(order_id(1)), Some(Outcome::Mislaid));
    assert!((2..50_000).all(|serial| old_card.has_ended(order_id(serial))));
}

#[test]
fn a_gateway_that_lacks_no_order_is_sent_nothing_and_one_that_lacks_many_gets_them_in_turn() {
    let (fresh, orders) = (description(1, docket([])), Vec::from_iter((1..=20).map(order)));
    let mut archive = Machine::new(ARCHIVES[0], std::slice::from_ref(&fresh));
    let gateway = archive.kit.peer(WEIR);
    archive.office.on_described(&mut archive.kit.cx(), gateway, fresh.short_hash());
    archive.office.on_visit(&mut archive.kit.cx(), gateway);
    archive.office.take_carried(&mut archive.kit.cx(), &orders[1..]);
    assert!(archive.kit.sent(gateway.conn).is_empty(), "all wait for the first");

    archive.office.take_carried(&mut archive.kit.cx(), &orders[..1]);
    let hashes = Vec::from_iter(orders.iter().map(Mail::hash));
    assert_eq!(archive.hear(gateway, mail_of([&fresh])), hashes[..ORDERS_AT_ONCE]);
    let later = description(2, docket((1..=16).map(|serial| (serial, Outcome::Replaced))));
    assert_eq!(archive.hear(gateway, mail_of([&later])), hashes[ORDERS_AT_ONCE..]);

    // Its card is put back, and has a later clock.
    assert_eq!(archive.hear(gateway, mail_of([&description(3, docket([]))])), [later.hash()]);
}

#[test]
fn no_archive_or_gateway_forges_mail_and_a_removed_admins_is_dropped() {
    let mut archive = Machine::new(ARCHIVES[0], &[]);
    archive.kit.roster.admit(&signer(ADMIN), &[request("thief", Role::Analyst)], true).unwrap();
    let liar = archive.kit.peer(ARCHIVES[1]);
    for mail in [order(1), description(1, docket([]))] {
        let forged = Mail::sign(&signer(ARCHIVES[1]), mail.paper().clone());
        let taken = archive.office.on_post(&mut archive.kit.cx(), liar, mail_of([&forged]));
        assert_eq!(taken, Err(Refusal::BadStatement));
    }
    let thiefs = order_by("thief", 1, Some(Attachment { hash: [1; 32], size: 9 }));
    let markup = description_of("1\"} <b>", 1, docket([]));
    archive.hear(
        liar,
        mail_of([&order_by(ARCHIVES[1], 1, None), &order_by(GATEWAYS[1], 1, None), &markup, &thiefs]),
    );
    assert_eq!(Vec::from_iter(archive.office.bag().iter().map(Mail::hash)), [thiefs.hash()]);

    archive
        .kit
        .roster
        .remove(&signer(ADMIN), vec![Trust { machine: id("thief"), tips: Vec::new().into() }])
        .unwrap();
    archive.office.on_roster_changed(&mut archive.kit.cx());
    archive.hear(liar, mail_of([&thiefs]));
    assert_eq!((archive.office.bag().iter().count(), archive.office.bag().attachments().count()), (0, 0));
}

#[test]
fn a_flood_of_orders_or_files_takes_bounded_room() {
    let (kit, mut bag) = (Kit::new(ARCHIVES[0]), Mailbag::default());
    let large = |serial: u64| Attachment { hash: [serial as u8; 32], size: 64 << 20 };
    let mut count_taken = |mail: &mut dyn Iterator<Item = Mail>| {
        mail.take_while(|it| bag.add(&kit.roster, it, || true) == Verdict::New).count()
    };
    assert_eq!(count_taken(&mut (1..99).map(|serial| order_by(ADMIN, serial, Some(large(serial))))), 16);
    assert!((4_000..6_000).contains(&count_taken(&mut (99..9_999).map(order))));
}

#[test]
fn an_archive_says_that_it_keeps_mail_only_once_its_disk_has_it() {
    let mut archive = Machine::new(ARCHIVES[0], &[]);
    let laptop = archive.kit.peer(ADMIN);
    archive.hear(laptop, mail_of([&order(1)]));
    archive.office.on_post(&mut archive.kit.cx(), laptop, Post::WantKept(7)).unwrap();
    assert!(posts(&mut archive.kit, laptop.conn).is_empty());
    archive.finish_jobs();
    assert!(matches!(posts(&mut archive.kit, laptop.conn)[..], [Post::Kept(7, true)]));
    assert_eq!(PostOffice::open(&mut archive.kit.cx()).bag().iter().count(), 1);
}

#[test]
fn a_cancellation_for_a_removed_gateway_reaches_an_archives_disk_though_its_laptop_has_restarted() {
    let cancelled = Order { stage: Stage::Cancelled, ..*order(1).order().unwrap() };
    let [genuine, forged] = [ADMIN, WEIR].map(|it| Mail::sign(&signer(it), Paper::Order(cancelled.clone())));
    let [mut laptop, mut archive] = [ADMIN, ARCHIVES[0]].map(|name| {
        let mut it = Machine::just_started(name, &[order(1)]);
        it.kit.roster.remove(&signer(ADMIN), vec![Trust { machine: id(WEIR), tips: [].into() }]).unwrap();
        it.office.on_roster_changed(&mut it.kit.cx());
        // So the file's edition is ahead of the mailbag's.
        let earlier = Order { id: order_id(2), ..cancelled.clone() };
        it.office.post(&mut it.kit.cx(), &[Mail::sign(&signer(ADMIN), Paper::Order(earlier))]).unwrap();
        (0..2).for_each(|_| it.finish_jobs());
        it
    });
    laptop.office.post(&mut laptop.kit.cx(), std::slice::from_ref(&genuine)).unwrap();
    laptop.finish_jobs();
    laptop.office = PostOffice::open(&mut laptop.kit.cx());
    let peer = laptop.kit.peer(ARCHIVES[0]);
    laptop.hear(peer, Post::BagDigest(0));
    laptop.hear(peer, Post::BagsDiffer(vec![(id(WEIR).as_bytes()[0] % 64, 1)]));
    assert!(laptop.hear(peer, Post::MailSent(vec![genuine.hash()])).contains(&genuine.hash()));
    assert!(laptop.hear(peer, Post::BagDigest(0)).is_empty());

    let peer = archive.kit.peer(ADMIN);
    let refusal = archive.office.on_post(&mut archive.kit.cx(), peer, mail_of([&forged]));
    assert!(matches!(refusal, Err(Refusal::BadStatement)));
    archive.hear(peer, mail_of([&genuine]));
    archive.office.on_post(&mut archive.kit.cx(), peer, Post::WantKept(7)).unwrap();
    assert!(posts(&mut archive.kit, peer.conn).is_empty());
    archive.finish_jobs();
    assert!(matches!(posts(&mut archive.kit, peer.conn)[..], [Post::Kept(7, true)]));
    assert!(PostOffice::open(&mut archive.kit.cx()).bag().iter().any(|it| it.hash() == genuine.hash()));
}

#[test]
fn a_liar_that_tells_an_honest_digest_and_gives_nothing_keeps_no_mail_away() {
    for liar_first in [true, false] {
        let mut honest = Machine::new(ARCHIVES[1], &[order(1), description(1, docket([]))]);
        let mut puller = Machine::new(ARCHIVES[0], &[]);
        let (to_honest, to_liar) = (puller.kit.peer(ARCHIVES[1]), puller.kit.peer(ARCHIVES[2]));
        let to_puller = honest.kit.peer(ARCHIVES[0]);
        let digest = honest.office.bag().clone().digest();
        for peer in if liar_first { [to_liar, to_honest] } else { [to_honest, to_liar] } {
            puller.office.on_post(&mut puller.kit.cx(), peer, Post::BagDigest(digest)).unwrap();
        }
        for _ in 0..9 {
            for post in posts(&mut puller.kit, to_honest.conn) {
                honest.office.on_post(&mut honest.kit.cx(), to_puller, post).unwrap();
            }
            for post in posts(&mut honest.kit, to_puller.conn) {
                puller.office.on_post(&mut puller.kit.cx(), to_honest, post).unwrap();
            }
            puller.kit.advance(std::time::Duration::from_millis(200));
            puller.hear(to_liar, Post::BagsDiffer(vec![]));
        }
        assert_eq!(puller.office.bag().clone().digest(), digest);
    }
}

#[test]
fn a_gateway_refuses_a_changed_piece_at_once_and_keeps_those_before_it() {
    let (file, pieces) = spool::chain(&[7; 20_000]);
    let mut kit = Kit::new(WEIR);
    let session = Session { conn: kit.connect(ARCHIVES[0]), has_fresh_roster: true, is_uploading: false };
    let start = |kit: &mut Kit| {
        let mut gateway = Recipient::open(&kit.cx(), vec![file]);
        gateway.describe(&mut kit.cx(), None, old_card(), false);
        gateway
            .on_post(&mut kit.cx(), session.conn, Post::HasFiles(vec![crate::statement::prefix(&file.hash)]))
            .unwrap();
        gateway
    };
    let next_request = |kit: &mut Kit, gateway: &mut Recipient| {
        gateway.advance(&mut kit.cx(), Some(session));
        for outcome in kit.run_jobs() {
            let job::Outcome::Orders(Finished::Spool(finished)) = outcome else { unreachable!() };
            gateway.on_finished(&mut kit.cx(), finished);
        }
        gateway.advance(&mut kit.cx(), Some(session));
        let mut asked = posts(kit, session.conn);
        let is_new_session = gateway.fetched_bytes() == 0;
        if is_new_session {
            let [Post::WantVouchers(nonce)] = asked[..] else { panic!("an old card may have had this file") };
            gateway.on_post(&mut kit.cx(), session.conn, vouchers(nonce, [1, 2])).unwrap();
            gateway.advance(&mut kit.cx(), Some(session));
            asked = posts(kit, session.conn);
        }
        let [Post::WantPieces { offset, .. }] = asked[..] else { panic!("it asks once") };
        offset
    };
    let mut gateway = start(&mut kit);
    assert_eq!(next_request(&mut kit, &mut gateway), 0);
    let first = Post::Pieces(Bytes::copy_from_slice(&pieces[..4096]));
    assert_eq!(gateway.on_post(&mut kit.cx(), session.conn, first), Ok(4096));
    assert_eq!(next_request(&mut kit, &mut gateway), 4096);
    let mut second = pieces[4096..8192].to_vec();
    second[9] ^= 1;
    assert_eq!(
        gateway.on_post(&mut kit.cx(), session.conn, Post::Pieces(second.into())),
        Err(Refusal::BadHash)
    );
    let mut restarted = start(&mut kit);
    assert_eq!(next_request(&mut kit, &mut restarted), 4096);
}

#[test]
fn a_gateway_takes_no_order_before_it_has_the_roster_of_three_archives() {
    let (mut kit, Session { conn, .. }, mut gateway, nonce) = old_card_with_an_order();
    gateway.on_post(&mut kit.cx(), conn, vouchers(nonce, [1, 2])).unwrap();
    let taken = [false, true].map(|has_fresh_roster| {
        gateway.take_arrived(&kit.cx(), Some(Session { conn, has_fresh_roster, is_uploading: false })).len()
    });
    assert_eq!(taken, [0, 1]);
}

#[test]
fn a_gateway_leaves_archives_that_never_offer_its_file_but_ever_more_seldom() {
    let (mut kit, (file, _)) = (Kit::new(WEIR), spool::chain(&[7; 99]));
    let session = Session { conn: kit.connect(ARCHIVES[0]), has_fresh_roster: true, is_uploading: false };
    let mut gateway = Recipient::open(&kit.cx(), vec![file]);
    gateway.on_finished(&mut kit.cx(), attachments::Finished::Reached(file, spool::Reach::start_of(file)));
    let moves_in_a_day = (0..24 * 60).filter(|_| {
        kit.advance(std::time::Duration::from_secs(60));
        gateway.overdue(&mut kit.cx(), Some(session)).is_some()
    });
    assert_eq!(moves_in_a_day.count(), 8);
}

#[test]
fn a_stolen_gateway_that_describes_itself_without_end_does_not_fill_its_archives_line() {
    let mut archive = Machine::new(ARCHIVES[0], &[]);
    let (thief, other) = (archive.kit.peer(WEIR), archive.kit.peer(ARCHIVES[1]));
    archive.office.on_greeted(&mut archive.kit.cx(), other);
    (0..2_000).for_each(|serial| _ = archive.hear(thief, mail_of([&description(serial, docket([]))])));
    assert!((100..1_000).contains(&posts(&mut archive.kit, other.conn).len()));
}

#[test]
fn an_archive_that_may_have_an_old_disk_hands_over_no_order_until_it_has_caught_up() {
    let (old_card, later) = (description(1, docket([])), description(2, docket([(1, Outcome::Delivered)])));
    let mut archive = Machine::just_started(ARCHIVES[0], &[old_card.clone(), order(1)]);
    let (gateway, honest) = (archive.kit.peer(WEIR), archive.kit.peer(ARCHIVES[2]));
    archive.find_alike(ARCHIVES[1]);
    archive.office.on_described(&mut archive.kit.cx(), gateway, old_card.short_hash());
    assert!(matches!(posts(&mut archive.kit, gateway.conn)[..], [Post::WantDescription]));
    assert!(archive.hear(gateway, mail_of([&old_card])).is_empty());
    archive.hear(honest, mail_of([&later]));
    archive.find_alike(ARCHIVES[2]);
    let answer = posts(&mut archive.kit, gateway.conn);
    assert!(matches!(&answer[..], [Post::Mail(mail), Post::Noted(_)] if mail[..] == [later.bytes().clone()]));
}

fn old_card() -> Mail {
    description(1, docket([]))
}

fn voucher(by: &str, nonce: Nonce, description: Mail) -> Voucher {
    Question { nonce, description }.vouch(&Kit::new(by).cx())
}

fn vouchers<const N: usize>(nonce: Nonce, archives: [usize; N]) -> Post {
    Post::Vouchers(archives.map(|it| voucher(ARCHIVES[it], nonce, old_card())).into())
}

/// It has asked the first archive for vouchers, with this nonce.
fn old_card_with_an_order() -> (Kit, Session, Recipient, Nonce) {
    let mut kit = Kit::new(WEIR);
    let session = Session { conn: kit.connect(ARCHIVES[0]), has_fresh_roster: true, is_uploading: false };
    let mut gateway = Recipient::open(&kit.cx(), vec![]);
    gateway.describe(&mut kit.cx(), None, old_card(), false);
    gateway.advance(&mut kit.cx(), Some(session));
    assert!(posts(&mut kit, session.conn).is_empty(), "with no order it says nothing");
    gateway.on_post(&mut kit.cx(), session.conn, mail_of([&order(1)])).unwrap();
    gateway.advance(&mut kit.cx(), Some(session));
    assert!(gateway.take_arrived(&kit.cx(), Some(session)).is_empty());
    let [Post::WantVouchers(nonce)] = posts(&mut kit, session.conn)[..] else { panic!("it asks once") };
    (kit, session, gateway, nonce)
}

#[test]
fn a_lying_archive_replays_no_order_to_an_old_card_and_is_left() {
    let (mut kit, session, mut gateway, nonce) = old_card_with_an_order();
    let later = description(2, docket([(1, Outcome::Delivered)]));
    let with_accomplice = |other| Post::Vouchers(vec![voucher(ARCHIVES[1], nonce, old_card()), other]);
    for lie in [
        vouchers(nonce, []),
        vouchers(nonce, [0, 1, 1]),
        vouchers(Nonce([7; 16]), [1, 2]),
        with_accomplice(voucher(ARCHIVES[2], nonce, later)),
        with_accomplice(voucher(GATEWAYS[1], nonce, old_card())),
    ] {
        gateway.on_post(&mut kit.cx(), session.conn, lie).unwrap();
        assert!(gateway.take_arrived(&kit.cx(), Some(session)).is_empty());
    }
    kit.advance(std::time::Duration::from_secs(60));
    assert_eq!(gateway.overdue(&mut kit.cx(), Some(session)), Some(session.conn));
}

#[test]
fn a_gateway_is_not_done_until_other_archives_have_vouched_for_an_orders_end() {
    let (mut kit, session, mut gateway, nonce) = old_card_with_an_order();
    gateway.on_post(&mut kit.cx(), session.conn, vouchers(nonce, [1, 2])).unwrap();
    assert_eq!(gateway.take_arrived(&kit.cx(), Some(session)).len(), 1);
    let later = description(2, docket([(1, Outcome::Delivered)]));
    gateway.describe(&mut kit.cx(), Some(session), later.clone(), true);
    gateway.on_post(&mut kit.cx(), session.conn, Post::Noted(later.short_hash())).unwrap();
    gateway.advance(&mut kit.cx(), Some(session));
    assert!(gateway.is_busy(&kit.cx()));
    let [Post::Mail(_), Post::WantVouchers(nonce)] = posts(&mut kit, session.conn)[..] else {
        panic!("it asks again")
    };
    let vouchers = [1, 2].map(|it| voucher(ARCHIVES[it], nonce, later.clone()));
    gateway.on_post(&mut kit.cx(), session.conn, Post::Vouchers(vouchers.into())).unwrap();
    assert!(!gateway.is_busy(&kit.cx()));
}

#[test]
fn an_archive_vouches_for_no_card_that_has_forgotten_an_end_even_if_that_outranks_the_other() {
    let delivered = description(2, docket([(2, Outcome::Delivered)]));
    let forgetful = description(3, docket([(1, Outcome::Expired)]));
    let reminded = description(4, docket([(1, Outcome::Expired), (2, Outcome::Delivered)]));
    for heard in [[delivered.clone(), forgetful.clone()], [forgetful.clone(), delivered.clone()]] {
        let mut archive = Machine::just_started(ARCHIVES[0], &heard);
        archive.finish_jobs();
        archive.office = PostOffice::open(&mut archive.kit.cx());
        let asker = archive.kit.peer(ARCHIVES[1]);
        let ask = |archive: &mut Machine, about: &Mail| {
            let question = Post::Vouch(Nonce([1; 16]), about.bytes().clone());
            archive.office.on_post(&mut archive.kit.cx(), asker, question).unwrap();
            posts(&mut archive.kit, asker.conn)
        };
        assert!(ask(&mut archive, &reminded).is_empty(), "its own disk may be old");
        ARCHIVES[3..].iter().for_each(|other| archive.find_alike(other));
        for (card, proof) in [(&old_card(), &forgetful), (&forgetful, &delivered)] {
            assert!(matches!(&ask(&mut archive, card)[..], [Post::Objection(_, it)] if it == proof.bytes()));
        }
        assert!(matches!(ask(&mut archive, &reminded)[..], [Post::Vouched(..)]));
        assert!(
            matches!(&ask(&mut archive, &forgetful)[..], [Post::Objection(_, it)] if it == reminded.bytes())
        );
        assert_eq!(archive.office.drawer().count(), 0);
    }
}

#[test]
fn an_archive_passes_on_an_objection_and_asks_past_those_that_are_silent_or_sign_wrongly() {
    let mut archive = Machine::new(ARCHIVES[0], &[old_card()]);
    let (gateway, nonce) = (archive.kit.peer(WEIR), Nonce([1; 16]));
    let [first, second] = [1, 2].map(|it| archive.kit.peer(ARCHIVES[it]));
    archive.office.on_described(&mut archive.kit.cx(), gateway, old_card().short_hash());
    archive.hear(gateway, Post::WantVouchers(nonce));
    archive.kit.advance(std::time::Duration::from_secs(1));
    archive.office.advance(&mut archive.kit.cx());
    for other in [first, second] {
        assert!(posts(&mut archive.kit, other.conn).iter().any(|it| matches!(it, Post::Vouch(..))));
    }
    let later = description(2, docket([(1, Outcome::Delivered)]));
    archive.hear(first, Post::Objection(nonce, later.bytes().clone()));
    for sender in [first, second] {
        archive.hear(sender, Post::Vouched(nonce, voucher(ARCHIVES[1], nonce, old_card())));
    }
    assert!(matches!(&posts(&mut archive.kit, gateway.conn)[..], [Post::Mail(it)] if it[0] == later.bytes()));
    archive.hear(second, Post::Vouched(nonce, voucher(ARCHIVES[2], nonce, old_card())));
    assert!(matches!(&posts(&mut archive.kit, gateway.conn)[..], [Post::Vouchers(it)] if it.len() == 2));
}

#[test]
fn two_cards_dockets_merge_to_one_that_has_every_end_of_both_and_lists_the_latest() {
    let mut kit = Kit::new(WEIR);
    for _ in 0..300 {
        let serials = [(); 2].map(|()| Vec::from_iter((0..45).map(|_| 1 + kit.cx().random_below(2_000))));
        let [mut ours, theirs] =
            serials.clone().map(|it| docket(it.into_iter().map(|it| (it, Outcome::Delivered))));
        let before = ours.clone();
        let knows_all = (1..=2_000).map(order_id).all(|id| ours.has_ended(id) || !theirs.has_ended(id));
        assert!(knows_all || !ours.knows_all_ends_in(&theirs, |_| true));
        ours.merge(&theirs);
        ours.trim(|_| true);
        assert!(serials.concat().into_iter().all(|serial| ours.has_ended(order_id(serial))));
        assert!(
            [before, theirs].iter().all(|it| ours.knows_all_ends_in(it, |_| true)) && ours.is_within_bounds()
        );
    }
    let refused = Outcome::Refused(Reason::NoRoom);
    let late = docket((1_000..1_040).map(|it| (it, Outcome::Delivered)).chain([(7, refused)]));
    assert_eq!(late.outcome(order_id(7)), Some(refused));
}

#[test]
fn a_failure_stays_listed_however_many_deliveries_follow() {
    let failures = [(1, Outcome::Refused(Reason::NoRoom)), (2, Outcome::CommandFailed(Some(1)))];
    let mut docket = docket(failures.into_iter().chain((3..=200).map(|it| (it, Outcome::Delivered))));
    assert!(failures.iter().all(|&(serial, outcome)| docket.outcome(order_id(serial)) == Some(outcome)));
    assert!(docket.lines().map(|line| line.0.serial).eq([1, 2].into_iter().chain(169..=200)));

    let without = self::docket((1..=200).map(|it| (it, Outcome::Delivered)));
    assert!(docket.knows_all_ends_in(&without, |_| true) && without.knows_all_ends_in(&docket, |_| true));
    docket.trim(|_| false);
    assert_eq!(docket, without);
}

#[test]
fn old_failures_are_few_and_push_out_no_later_end() {
    let failures = (1..=100).map(|it| (it, Outcome::CommandFailed(None)));
    let docket = docket(failures.chain((101..=140).map(|it| (it, Outcome::Delivered))));
    assert!(docket.lines().map(|line| line.0.serial).eq((85..=100).chain(109..=140)));
    assert!((1..=140).all(|serial| docket.has_ended(order_id(serial))));
}

#[test]
fn old_failures_make_way_for_open_orders_in_a_full_docket() {
    let failures = (1..=100).map(|it| (it, Outcome::CommandFailed(None)));
    assert!(docket(failures.chain((101..=324).map(|it| (it, Outcome::Mislaid)))).is_within_bounds());
}

#[test]
fn a_docket_that_was_stored_without_gaps_still_opens() {
    let stored = minicbor::to_vec((40, [(id(ADMIN), 8, [(9, Outcome::InForce(1))])])).unwrap();
    let docket: Docket = minicbor::decode(&stored).unwrap();
    assert_eq!([7, 9].map(|it| docket.has_ended(order_id(it))), [true, false]);
}

#[test]
fn a_file_counts_as_whole_only_if_a_power_cut_would_leave_it() {
    use blindmesh_store::Disk;
    let (file, pieces) = spool::chain(&[7; 20_000]);
    let path = format!("attachments/{}-{}", hex::encode(file.hash), file.size);
    for was_killed in [false, true] {
        let mut archive = Machine::new(ARCHIVES[0], &[order_by(ADMIN, 1, Some(file))]);
        let disk = archive.kit.disk.clone();
        if was_killed {
            disk.create_dir("attachments").unwrap();
            disk.create(&path).unwrap().write_at(0, &[&pieces]).unwrap();
        } else {
            archive.finish_jobs();
            disk.fail_syncs(true);
            assert!(archive.office.files.take(&mut archive.kit.cx(), file, 0, &pieces.clone().into()));
            archive.finish_jobs();
            disk.fail_syncs(false);
        }
        archive.finish_jobs();
        assert_eq!(archive.office.files.is_whole(file), was_killed);
        disk.crash(0);
        assert_eq!(spool::scan(&disk, file).bytes == file.size, was_killed);
    }
}
