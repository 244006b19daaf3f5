//! What makes a receipt or an answer good, whoever brings it.

use blindmesh_seal::{BatchId, Heads, RecordId};

use super::*;
use crate::Lack;
use crate::Receipt;
use crate::courier::{Rejection, check_receipts};
use crate::kit::Sample;

const BATCH: BatchId = BatchId::from_bytes([1; 32]);
const NONCE: Nonce = Nonce([1; 16]);

fn unknown_heads() -> Heads {
    Heads::new([RecordId::from_bytes([9; 32])])
}

fn receipt(archive: &str, batch: BatchId, signed: &Heads, declared: &Heads) -> Receipt {
    VerifiedReceipt::sign(&kit::signer(archive), batch, signed).to_wire(declared)
}

#[test]
fn a_receipt_holds_only_for_the_batch_the_heads_and_the_signer_that_it_names() {
    let roster = Kit::new(ME).roster;
    let (heads, other) = (roster.heads(), &unknown_heads());
    let good = receipt(ARCHIVES[0], BATCH, heads, heads);
    assert_eq!(good.heads, None, "heads that were declared cost no radio bytes");
    assert_eq!(good.clone().verify(BATCH, heads, &roster).unwrap().signer(), kit::id(ARCHIVES[0]));

    assert!(good.clone().verify(BatchId::from_bytes([2; 32]), heads, &roster).is_none());
    assert!(good.clone().verify(BATCH, other, &roster).is_none());
    let renamed = Receipt { signer: receipt(ARCHIVES[1], BATCH, heads, heads).signer, ..good };
    assert!(renamed.verify(BATCH, heads, &roster).is_none());
}

#[test]
fn the_archive_that_passes_a_receipt_on_cannot_hide_its_signers_heads() {
    let roster = Kit::new(ME).roster;
    let (declared, newer) = (roster.heads(), &unknown_heads());
    let passed_on = receipt(ARCHIVES[0], BATCH, newer, declared);
    assert_eq!(passed_on.clone().verify(BATCH, declared, &roster).unwrap().heads(), newer);
    assert!(Receipt { heads: None, ..passed_on }.verify(BATCH, declared, &roster).is_none());
}

#[test]
fn an_answer_holds_only_for_its_challenge_its_heads_and_its_list() {
    let roster = Kit::new(ME).roster;
    let good = Answer::sign(&kit::signer(ARCHIVES[0]), NONCE, roster.heads(), Some([3; 32]));
    assert!(good.is_signed(roster.mesh()));
    for altered in [
        Answer { nonce: Nonce([2; 16]), ..good.clone() },
        Answer { heads: unknown_heads(), ..good.clone() },
        Answer { list: None, ..good.clone() },
        Answer { signer: kit::id(ARCHIVES[1]), ..good },
    ] {
        assert!(!altered.is_signed(roster.mesh()), "{altered:?}");
    }
}

#[test]
fn a_brief_answer_counts_only_from_an_archive_and_keeps_its_heads() {
    let roster = Kit::new(ME).roster;
    let (declared, newer) = (roster.heads(), unknown_heads());
    let from = |name| Answer::sign(&kit::signer(name), NONCE, &newer, None).in_brief(declared);
    let verified = from(ARCHIVES[0]).verify(NONCE, declared, &roster);
    assert_eq!(verified, Some((kit::id(ARCHIVES[0]), newer.clone())));
    assert_eq!(from(ARCHIVES[0]).verify(Nonce([2; 16]), declared, &roster), None);
    assert_eq!(from(ADMIN).verify(NONCE, declared, &roster), None);
}

#[test]
fn a_courier_must_bring_three_archives_receipts_and_all_the_roster_that_they_name() {
    let (roster, batch) = (Kit::new(ME).roster, Sample::new(ME, 0, 10).batch);
    let check = |names: &[&str], heads: &Heads| {
        let receipts = names.iter().map(|name| receipt(name, batch.id(), heads, &Heads::default()));
        check_receipts(&roster, &batch, receipts.collect()).map(|good| good.len())
    };
    let [a, b, c, ..] = ARCHIVES;
    assert_eq!(check(&[a, b, c], roster.heads()), Ok(3));
    assert_eq!(check(&[a, b, a, ADMIN], roster.heads()), Err(Rejection::TooFewReceipts));
    assert_eq!(check(&[a, b, c], &unknown_heads()), Err(Rejection::Withheld));

    assert_eq!(check(&[a, a, a, a, b, c], roster.heads()), Ok(3));
    assert_eq!(
        check(&[a, a, a, a, a, b, c], roster.heads()),
        Err(Rejection::TooFewReceipts),
        "too much work"
    );
}

#[test]
fn the_receipt_of_an_archive_that_is_removed_before_the_third_does_not_count() {
    let mut gateway = Gateway::new();
    gateway.save(100);
    let cut = gateway.outbox.cut(gateway.outbox.end() - 1, 0).unwrap().unwrap();
    let mut flight = flight::Flight::new(cut, true);
    let by = |name| VerifiedReceipt::sign(&kit::signer(name), BATCH, &Heads::default());
    assert!(!flight.add_receipts(&gateway.kit.roster, vec![by(ARCHIVES[0]), by(ARCHIVES[4])]));
    gateway.remove_an_archive();
    assert!(!flight.add_receipts(&gateway.kit.roster, vec![by(ARCHIVES[1])]));
    assert!(flight.add_receipts(&gateway.kit.roster, vec![by(ARCHIVES[2])]));
}

#[test]
fn a_sync_is_over_only_once_the_outbox_has_let_go_and_that_is_begun_only_once() {
    let (mut kit, at) = (Kit::new(ME), |position| blindmesh_store::OutboxCursor { position, prev: None });
    let mut landed = landed::Landed::at(at(10));
    assert!(landed.through(&mut kit.cx(), 10).is_some() && !landed.is_unreleased());
    landed.move_to(&mut kit.cx(), at(12));
    landed.shift(100, None);
    assert_eq!((landed.cursor(), landed.through(&mut kit.cx(), 111)), (at(112), None));
    assert!(landed.through(&mut kit.cx(), 110).is_some());

    assert_eq!(landed.begin_release(&kit.store, &Gateway::new().outbox), Some(at(112)));
    assert_eq!(landed.begin_release(&kit.store, &Gateway::new().outbox), None);
    landed.on_released(at(112));
    assert!(landed.through(&mut kit.cx(), 112).is_some() && landed.through(&mut kit.cx(), 113).is_none());
}

#[test]
fn a_receipt_from_an_earlier_session_does_not_count_since_its_disk_may_have_gone() {
    let (mut gateway, [first, second, third, fourth, _]) = (Gateway::new(), ARCHIVES);
    let object = gateway.save(100);
    let conn = gateway.check_in(first);
    let batch = gateway.upload(conn).batches.remove(0);
    assert_eq!(gateway.receipts(conn, &batch, &[first]), []);
    gateway.hang_up(conn);

    let conn = gateway.check_in(second);
    gateway.upload(conn);
    assert_eq!(gateway.receipts(conn, &batch, &[second, third]), []);
    assert_eq!(gateway.receipts(conn, &batch, &[fourth]), [object]);
}

#[test]
fn nor_does_it_once_three_have_signed_if_another_signer_has_joined_since() {
    let (mut gateway, [first, second, third, fourth, _]) = (Gateway::new(), ARCHIVES);
    let (object, mut batches) = (gateway.save(100), Vec::new());
    // The second may have lost its disk before the third signed, and the third may then have refilled from it.
    for signers in [&[first, second][..], &[third], &[first, fourth], &[third]] {
        let conn = gateway.check_in(signers[0]);
        batches.extend(gateway.upload(conn).batches);
        assert_eq!(gateway.receipts(conn, &batches[0], signers), []);
        gateway.hang_up(conn);
    }
    let conn = gateway.check_in(first);
    gateway.upload(conn);
    assert_eq!(gateway.receipts(conn, &batches[0], &[first, fourth]), [object]);
}

#[test]
fn nor_if_another_signer_has_had_a_new_life_since() {
    let (mut gateway, [first, second, third, ..]) = (Gateway::new(), ARCHIVES);
    let (_, mut batches) = (gateway.save(100), Vec::new());
    for (archive, life) in [(first, 1), (second, 1), (third, 1), (first, 1), (second, 2)] {
        let conn = gateway.check_in(archive);
        batches.extend(gateway.upload(conn).batches);
        let (batch, heads) = (batches[0].id(), gateway.kit.roster.heads());
        let receipt = VerifiedReceipt::sign(&kit::signer(archive), batch, heads).to_wire(heads);
        let receipts = vec![crate::Receipt { life: Some(life), ..receipt }];
        gateway
            .publisher
            .on_receipts(&mut gateway.kit.cx(), conn, prefix(batch.as_bytes()), receipts)
            .unwrap();
        assert!(!gateway.kit.events().iter().any(|event| matches!(event, Event::Replicated { .. })));
        gateway.hang_up(conn);
    }
}

#[test]
fn once_three_archives_have_had_a_batch_their_receipts_are_fetched_again_without_waiting() {
    let (mut gateway, [first, second, third, ..]) = (Gateway::new(), ARCHIVES);
    let (object, mut batches) = (gateway.save(100), Vec::new());
    for (archive, is_left) in [(first, false), (second, false), (third, true), (first, true), (second, false)]
    {
        let conn = gateway.check_in(archive);
        batches.extend(gateway.upload(conn).batches);
        gateway.kit.news();
        if gateway.receipts(conn, &batches[0], &[archive]) == [object] {
            return;
        }
        assert_eq!(closes(&gateway.kit.news()), is_left, "{archive}");
        gateway.hang_up(conn);
    }
    panic!("it is not replicated");
}

#[test]
fn an_archives_word_counts_for_nothing_without_two_signatures() {
    let mut gateway = Gateway::new();
    let row = gateway.save(20);
    let conn = gateway.check_in(ARCHIVES[0]);
    let batch = gateway.upload(conn).batches.remove(0);
    let words = vec![crate::Receipt::senders_word(); 3];
    gateway.publisher.on_receipts(&mut gateway.kit.cx(), conn, prefix(batch.id().as_bytes()), words).unwrap();
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[1..3]), []);
    assert_eq!(gateway.receipts(conn, &batch, &ARCHIVES[..1]), [row]);
}

#[test]
fn a_row_that_follows_another_is_one_frame_with_no_header_until_the_connection_ends() {
    let send_row = |gateway: &mut Gateway, conn| {
        let row = gateway.save(20);
        let upload = gateway.upload(conn);
        assert_eq!(gateway.receipts(conn, &upload.batches[0], &ARCHIVES[..3]), [row]);
        upload
    };
    let mut gateway = Gateway::new();
    for _ in 0..2 {
        let conn = gateway.check_in(ARCHIVES[0]);
        assert!(send_row(&mut gateway, conn).body_bytes > 0);
        // Rows that are gathered use up links too.
        gateway.seal(20);
        let upload = send_row(&mut gateway, conn);
        let item = upload.batches[0].items().next().unwrap();
        let needed = item.size as usize + item.label.len() + 32 + 64;
        assert_eq!(upload.bytes - needed, 11);
        gateway.hang_up(conn);
    }
}

#[test]
fn a_delta_is_replicated_only_once_its_base_is() {
    let (mut gateway, three) = (Gateway::new(), &ARCHIVES[..3]);
    let (position, base) = (gateway.outbox.end(), gateway.save(100));
    let conn = gateway.check_in(ARCHIVES[0]);
    let mut batches = gateway.upload(conn).batches;
    let delta_id = gateway.save_delta(position, Some(position));
    let row = gateway.save(100);
    batches.extend(gateway.upload(conn).batches);

    assert_eq!(gateway.receipts(conn, &batches[1], three), [row]);
    assert_eq!(gateway.receipts(conn, &batches[0], three), [base, delta_id]);
}

impl Gateway {
    fn save_delta(&mut self, position: u64, first_unsent: Option<u64>) -> ObjectId {
        let awaits = Some(blindmesh_seal::Awaited {
            bases: vec![blindmesh_seal::BaseRef { position, tag: 7 }],
            first_unsent,
        });
        let delta = Saved { awaits, ..self.seal(100) };
        let id = delta.item.id;
        self.outbox.save(self.chain.capsule(), &[delta]).unwrap();
        self.publisher.on_saved(&mut self.kit.cx());
        id
    }
}

#[test]
fn one_signer_that_could_not_read_a_base_makes_orphans_of_its_deltas_alone_and_a_restart_keeps_that() {
    let mut gateway = Gateway::new();
    let (lost, _, _) = (gateway.outbox.end(), gateway.save(100), gateway.save(100));
    let conn = gateway.check_in(ARCHIVES[0]);
    gateway.drain(conn);
    gateway.commit();
    let [_, sound] = [lost, lost + 1].map(|base| gateway.save_delta(base, None));
    let mut told = Vec::new();
    for batch in gateway.upload(conn).batches {
        let (mut unread, heads) = (crate::statement::Unread::default(), gateway.kit.roster.heads().clone());
        batch.bases().iter().position(|it| it.position == lost).into_iter().for_each(|it| unread.add(it));
        let receipt = VerifiedReceipt::sign_but_for(unread, &kit::signer(ARCHIVES[2]), batch.id(), &heads)
            .to_wire(&heads);
        let stripped =
            Receipt { unread: None, ..receipt.clone() }.verify(batch.id(), &heads, &gateway.kit.roster);
        assert_eq!(stripped.is_some(), unread.is_empty());
        gateway
            .publisher
            .on_receipts(&mut gateway.kit.cx(), conn, prefix(batch.id().as_bytes()), vec![receipt])
            .unwrap();
        told.extend(gateway.receipts(conn, &batch, &ARCHIVES[..2]));
    }
    assert_eq!(told, [sound]);
    gateway.commit();
    gateway.do_tasks();
    gateway.restart();
    let lacks = [2, 3].map(|index| {
        gateway
            .publisher
            .confirmed(&gateway.kit.roster, kit::id(GATEWAYS[0]))
            .lack_of(lost + index..lost + index + 1)
    });
    assert_eq!(lacks, [Some(Lack::Orphaned), Some(Lack::Unannounced)]);
    assert_eq!(gateway.outbox.unreadable_bases(), [lost]);
    assert_eq!([0, 1].map(|_| gateway.publisher.take_orphans(&mut gateway.kit.cx())), [1, 0]);
}

#[test]
fn a_kill_does_not_make_a_gateway_forget_an_earlier_write_that_is_not_announced() {
    let mut gateway = Gateway::new();
    let (first, _, conn) = (gateway.outbox.end(), gateway.save(100), gateway.check_in(ARCHIVES[0]));
    for _ in 0..3 {
        gateway.drain(conn);
        gateway.commit();
        gateway.do_tasks();
        gateway.save(100);
    }
    gateway.restart();
    let lacks = [0, 1, 2, 3].map(|index| {
        gateway
            .publisher
            .confirmed(&gateway.kit.roster, kit::id(GATEWAYS[0]))
            .lack_of(first + index..first + index + 1)
    });
    assert_eq!(lacks, [Lack::Unannounced, Lack::Unannounced, Lack::Unannounced, Lack::Unsent].map(Some));
}
