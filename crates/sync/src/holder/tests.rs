mod overload;
mod placing;

use blindmesh_store::Run;

use super::*;
use crate::job::Outcome;
use crate::kit::{ARCHIVES, GATEWAYS, Kit, Sample, id, signer};
use crate::limits::HEDGE;
use crate::news::News;
use crate::peers::Peer;
use crate::statement::{VerifiedReceipt, prefix};
use crate::transfer::Outline;
use crate::wire::{Lane, Message, ProducerRuns};

/// The first archive, connected to all the others and to a gateway, whose batch it has written.
struct Scene {
    kit: Kit,
    holder: Holder,
    claims: Claims,
    transfer: Transfer,
    gateway: Peer,
    partners: Vec<(Peer, &'static str)>,
    sample: Sample,
}

impl Scene {
    fn new() -> Self {
        let (mut kit, sample) = (Kit::new(ARCHIVES[0]), Sample::new(GATEWAYS[0], 0, 1_000));
        sample.put(&mut kit.store);
        let partners = ARCHIVES[1..].iter().map(|&name| (kit.peer(name), name)).collect();
        let (holder, claims, transfer) = (Holder::default(), Claims::default(), Transfer::new(&kit.store));
        Self { gateway: kit.peer(GATEWAYS[0]), kit, holder, claims, transfer, partners, sample }
    }

    /// Calls the holder, and hands back the outcomes of its jobs.
    fn call(&mut self, call: impl FnOnce(&mut Holder, &mut Cx, View)) {
        let Self { kit, holder, claims, transfer, .. } = self;
        let (uplink, load) = (&Default::default(), &Default::default());
        let view = View {
            claims,
            transfer,
            committing_for: Duration::ZERO,
            uplink,
            load,
            speeds: &Default::default(),
        };
        call(holder, &mut kit.cx(), view);
        for outcome in kit.run_jobs() {
            match outcome {
                Outcome::Signed(signed) => holder.on_signed(&mut kit.cx(), view, signed),
                Outcome::PartnerReceipt(it) => holder.on_partner_receipt(&mut kit.cx(), view, it.unwrap()),
                _ => unreachable!("a small batch needs no other job"),
            }
        }
    }

    fn store_from(&mut self, sender: Peer) {
        let stored = Stored {
            bases: Vec::new(),
            sender,
            lane: Lane::Urgent,
            batch: self.sample.batch.reference(),
            outline: Outline::of(&self.sample.batch),
            cost: Default::default(),
        };
        self.call(|holder, cx, view| holder.on_stored(cx, view, stored));
    }

    fn commit(&mut self) {
        self.kit.store.commit().unwrap();
        self.call(|holder, cx, _| holder.on_committed(cx));
    }

    /// The partners that the batch has been pushed to since this was last asked.
    fn pushed(&mut self) -> Vec<ConnId> {
        let conn = |news| if let News::Push { conn, .. } = news { Some(conn) } else { None };
        self.kit.news().into_iter().filter_map(conn).collect()
    }

    fn hear_receipt(&mut self, conn: ConnId) {
        let &(partner, name) = self.partners.iter().find(|(it, _)| it.conn == conn).unwrap();
        let (id, heads) = (self.sample.batch.id(), self.kit.roster.heads());
        let receipts = vec![VerifiedReceipt::sign(&signer(name), id, heads).to_wire(heads)];
        self.call(|it, cx, _| it.on_partner_receipts(cx, partner, prefix(id.as_bytes()), receipts).unwrap());
    }
}

#[test]
fn a_receipt_is_signed_only_once_its_batch_is_durable() {
    let mut scene = Scene::new();
    let partner = scene.partners[0].0;
    scene.store_from(partner);
    scene.call(|holder, cx, _| holder.on_committed(cx));
    assert!(scene.kit.sent(partner.conn).is_empty());
    scene.commit();
    assert!(matches!(scene.kit.sent(partner.conn)[..], [Message::Receipts { .. }]));
}

#[test]
fn nothing_is_signed_without_a_quorum_or_after_a_failed_commit() {
    for is_disk_sound in [true, false] {
        let mut scene = Scene::new();
        let partner = scene.partners[0].0;
        scene.store_from(partner);
        if is_disk_sound {
            scene.kit.has_quorum = false;
            scene.commit();
        } else {
            scene.call(|holder, cx, _| holder.on_commit_failed(cx));
        }
        assert!(matches!(scene.kit.sent(partner.conn)[..], [Message::Decline { takes_others: false, .. }]));
    }
}

#[test]
fn archives_with_thin_lines_are_the_last_choice_as_partners() {
    let pushed_to = |thin: &[ConnId]| {
        let mut scene = Scene::new();
        scene.kit.conns.set_thin(|conn| thin.contains(&conn));
        scene.store_from(scene.gateway);
        scene.pushed()
    };
    let favourites = pushed_to(&[]);
    let others = pushed_to(&favourites);
    assert!(others.len() == 2 && others.iter().all(|conn| !favourites.contains(conn)));
    assert_eq!(pushed_to(&[&favourites[..], &others[..1]].concat()), [others[1], favourites[0]]);
}

#[test]
fn a_publisher_is_sent_its_three_receipts_together() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let pushed = scene.pushed();
    assert_eq!(pushed.len(), 2, "the partners are asked before our own fsync");
    pushed.into_iter().for_each(|partner| scene.hear_receipt(partner));
    assert!(scene.kit.sent(scene.gateway.conn).is_empty() && scene.holder.owes_receipts(scene.gateway.conn));
    scene.commit();
    let sent = scene.kit.sent(scene.gateway.conn);
    assert!(matches!(&sent[..], [Message::Receipts { receipts, .. }] if receipts.len() == 3));
    assert!(!scene.holder.owes_receipts(scene.gateway.conn));
}

#[test]
fn a_receipt_whose_signer_may_have_lost_its_disk_before_the_third_signed_is_asked_for_again() {
    for has_hung_up in [false, true] {
        let mut scene = Scene::new();
        scene.store_from(scene.gateway);
        let [early, late] = scene.pushed()[..] else { panic!("two are asked") };
        scene.commit();
        scene.hear_receipt(early);
        if has_hung_up {
            scene.kit.disconnect(early);
            scene.call(|holder, cx, view| holder.on_closed(cx, view, early));
        } else {
            scene.kit.advance(3 * HEDGE.max(crate::limits::PROGRESS));
        }
        scene.hear_receipt(late);
        assert!(matches!(scene.kit.sent(late)[..], [Message::Attest(_)]));
        scene.hear_receipt(late);
        let third = if has_hung_up { scene.pushed()[0] } else { early };
        scene.call(|holder, cx, view| holder.housekeeping(cx, view));
        let has_receipts =
            scene.kit.sent(scene.gateway.conn).iter().any(|it| matches!(it, Message::Receipts { .. }));
        assert!(!has_receipts, "the gateway would add these to an earlier two");

        scene.hear_receipt(third);
        let sent = scene.kit.sent(scene.gateway.conn);
        assert!(matches!(&sent[..], [Message::Receipts { receipts, .. }] if receipts.len() == 3));
    }
}

#[test]
fn so_is_one_of_the_second_round_if_another_signer_has_joined() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let [early, late] = scene.pushed()[..] else { panic!("two are asked") };
    scene.commit();
    scene.hear_receipt(early);
    scene.kit.disconnect(early);
    scene.call(|holder, cx, view| holder.on_closed(cx, view, early));
    scene.hear_receipt(late);
    scene.hear_receipt(late);
    let third = scene.pushed()[0];
    let mut has_receipts_after = |signer| {
        scene.kit.advance(3 * crate::limits::PROGRESS);
        scene.hear_receipt(signer);
        scene.kit.sent(scene.gateway.conn).iter().any(|it| matches!(it, Message::Receipts { .. }))
    };
    assert!(!has_receipts_after(third), "the other may have lost its disk meanwhile");
    assert!(!has_receipts_after(late));
    assert!(has_receipts_after(third), "the same three need no more rounds, however slow");
}

#[test]
fn a_partner_that_is_late_or_gone_is_replaced() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let first = scene.pushed();
    scene.kit.disconnect(first[0]);
    scene.call(|holder, cx, view| holder.on_closed(cx, view, first[0]));
    let [second] = scene.pushed()[..] else { panic!("one takes the place of the one that left") };
    scene.hear_receipt(second);

    scene.kit.advance(2 * HEDGE);
    scene.call(|holder, cx, view| holder.housekeeping(cx, view));
    assert!(matches!(scene.pushed()[..], [third] if third != second && !first.contains(&third)));
}

#[test]
fn a_silent_partner_is_replaced_sooner_than_one_that_talks_and_the_others_are_checked() {
    for is_talking in [false, true] {
        let mut scene = Scene::new();
        scene.kit.advance(HEDGE);
        scene.store_from(scene.gateway);
        let first = scene.pushed();
        scene.kit.advance(HEDGE / 2);
        for conn in first {
            let open = scene.kit.conns.get_mut(conn).unwrap();
            open.rtt = Duration::from_millis(30);
            if is_talking {
                open.heard_at = scene.kit.now;
            }
        }
        scene.call(|holder, cx, view| holder.housekeeping(cx, view));
        let news = scene.kit.news();
        assert_eq!(news.iter().any(|news| matches!(news, News::Push { .. })), !is_talking);
        assert_eq!(news.iter().any(|news| matches!(news, News::CheckArchives(_))), !is_talking);
    }
}

#[test]
fn a_silent_archive_is_pinged_once_and_is_unreliable_until_it_is_heard() {
    let Scene { mut kit, partners, .. } = Scene::new();
    let (talking, silent) = (partners[0].0.conn, partners[1].0.conn);
    kit.advance(HEDGE);
    kit.conns.get_mut(talking).unwrap().heard_at = kit.now;
    let pinged = kit.conns.begin_checks(kit.now, kit.now);
    assert!(pinged.contains(&silent) && !pinged.contains(&talking));
    assert_eq!(kit.conns.begin_checks(kit.now, kit.now), []);

    let is_unreliable = |kit: &Kit, conn| kit.conns.is_unreliable(kit.conns.get(conn).unwrap(), kit.now);
    assert!(is_unreliable(&kit, silent) && !is_unreliable(&kit, talking));
    kit.conns.get_mut(silent).unwrap().heard_at = kit.now;
    assert!(!is_unreliable(&kit, silent));
}

#[test]
fn a_batch_that_too_few_hold_is_pulled_from_the_first_signer_and_not_from_the_publisher() {
    let mut scene = Scene::new();
    scene.sample = Sample::new(GATEWAYS[0], 7, 1_000);
    let (batch, gateway, partner) = (scene.sample.batch.reference(), scene.gateway.conn, scene.partners[0].0);
    let run = blindmesh_store::Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
    scene.claims.set_archives(&scene.kit.roster, crate::kit::id(ARCHIVES[0]), scene.kit.now);
    scene.claims.set_own(partner.id, batch.producer, vec![run]);
    scene.call(|holder, cx, view| holder.on_publisher_attest(cx, view, gateway, batch).unwrap());
    scene.hear_receipt(partner.conn);
    assert!(
        matches!(scene.kit.sent(partner.conn)[..], [Message::Attest(_), Message::Pull(it)] if it == batch)
    );

    scene.sample.put(&mut scene.kit.store);
    scene.store_from(partner);
    let is_attest = |sent: &[Message]| matches!(sent, [Message::Attest(_)]);
    let mut others = scene.partners.iter().map(|(other, _)| other.conn);
    let third = others.find(|&conn| is_attest(&scene.kit.sent(conn))).unwrap();
    scene.call(|holder, cx, view| holder.on_partner_lack(cx, view, third, batch.id).unwrap());
    assert_eq!(scene.pushed(), [third]);
    scene.hear_receipt(third);
    scene.commit();
    assert!(
        matches!(&scene.kit.sent(gateway)[..], [Message::Receipts { receipts, .. }] if receipts.len() == 3)
    );
}

#[test]
fn a_partner_that_lacks_what_it_was_sent_is_sent_it_once_more_and_then_replaced() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let (partner, id) = (scene.pushed()[0], scene.sample.batch.id());
    for is_sent_again in [true, false] {
        scene.call(|holder, cx, view| holder.on_partner_lack(cx, view, partner, id).unwrap());
        assert!(matches!(scene.pushed()[..], [next] if (next == partner) == is_sent_again));
    }
}

#[test]
fn a_batch_that_has_rotted_is_not_signed_for() {
    let mut scene = Scene::new();
    scene.commit();
    let (partner, batch) = (scene.partners[0].0.conn, scene.sample.batch.reference());
    let segment =
        format!("segments/{}", blindmesh_store::Disk::list(&scene.kit.disk, "segments").unwrap()[0]);
    assert!(scene.kit.disk.flip_bit(&segment, 8 * 900));
    scene.call(|holder, cx, _| holder.on_partner_attest(cx, partner, batch).unwrap());
    assert!(matches!(scene.kit.sent(partner)[..], [Message::Lack(_)]));
}

#[test]
fn a_visit_is_not_answered_before_we_have_a_quorum() {
    let mut scene = Scene::new();
    let visitor = scene.gateway.conn;
    scene.call(|holder, cx, _| holder.on_visit(cx, visitor, None, Known::default(), 0));
    for has_quorum in [false, true] {
        scene.kit.has_quorum = has_quorum;
        scene.call(|holder, cx, view| assert_eq!(holder.greet(cx, view), has_quorum));
    }
}

#[test]
fn no_other_member_can_take_the_receipts_that_a_producer_waits_for() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let (other, batch) = (scene.kit.peer(GATEWAYS[1]).conn, scene.sample.batch.reference());
    scene.call(|holder, cx, view| holder.on_publisher_attest(cx, view, other, batch).unwrap());
    assert!(matches!(scene.kit.sent(other)[..], [Message::Decline { takes_others: true, .. }]));
    assert!(scene.holder.owes_receipts(scene.gateway.conn));

    let redialled = scene.kit.peer(GATEWAYS[0]).conn;
    scene.call(|holder, cx, view| holder.on_publisher_attest(cx, view, redialled, batch).unwrap());
    assert!(scene.holder.owes_receipts(redialled) && !scene.holder.owes_receipts(scene.gateway.conn));
}

#[test]
fn only_the_push_to_a_partner_that_was_too_late_is_withdrawn() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    scene.commit();
    let [prompt, late] = scene.pushed()[..] else { panic!("two partners are asked") };
    scene.hear_receipt(prompt);
    scene.kit.advance(2 * HEDGE);
    scene.call(|holder, cx, view| holder.housekeeping(cx, view));
    let third = scene.pushed()[0];
    scene.hear_receipt(third);
    let withdrawn = |news| if let News::Unpush { conn, .. } = news { Some(conn) } else { None };
    assert_eq!(Vec::from_iter(scene.kit.news().into_iter().filter_map(withdrawn)), [late]);
}

#[test]
fn a_push_that_waits_is_withdrawn_once_its_partner_has_the_batch_even_if_the_relay_is_over() {
    for is_relay_over in [false, true] {
        let mut scene = Scene::new();
        scene.claims.set_archives(&scene.kit.roster, id(ARCHIVES[0]), scene.kit.now);
        scene.store_from(scene.gateway);
        let (conn, batch, gateway) = (scene.pushed()[0], scene.sample.batch.reference(), scene.gateway.conn);
        for batch in [Sample::new(GATEWAYS[1], 0, 10).batch.reference(), batch] {
            scene.transfer.push(
                &mut scene.kit.cx(),
                conn,
                batch,
                Outline::of(&scene.sample.batch),
                crate::Now::ZERO,
            );
        }
        if is_relay_over {
            scene.call(|holder, cx, view| holder.on_closed(cx, view, gateway));
        }
        let is_withdrawn = |scene: &mut Scene| {
            scene.call(|holder, cx, view| holder.housekeeping(cx, view));
            scene.kit.news().iter().any(|news| matches!(news, News::Unpush { .. }))
        };
        assert!(!is_withdrawn(&mut scene));

        let runs = vec![Run { start: batch.first, end: batch.end(), base: None, tip: batch.id }];
        let partner = scene.kit.conns.get(conn).unwrap().peer;
        scene.claims.apply(partner, vec![ProducerRuns { producer: batch.producer, runs }], false);
        assert!(is_withdrawn(&mut scene));
        assert_eq!(scene.kit.sent(conn).iter().any(|it| matches!(it, Message::Attest(_))), !is_relay_over);
        assert!(!is_withdrawn(&mut scene), "if it is pushed again, the partner has asked for that");
    }
}

#[test]
fn a_batch_that_is_held_with_only_a_doubtful_rewrap_is_not_signed_for() {
    let mut scene = Scene::new();
    scene.sample.strip(&mut scene.kit.store);
    let (partner, batch) = (scene.partners[0].0.conn, scene.sample.batch.reference());
    scene.call(|holder, cx, _| holder.on_partner_attest(cx, partner, batch).unwrap());
    scene.commit();
    assert!(matches!(scene.kit.sent(partner)[..], [Message::Lack(_)]));
}
