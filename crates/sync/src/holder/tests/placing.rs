//! Where the second and third copies go, and by whose line.

use blindmesh_roster::{Request, Role};
use blindmesh_seal::MachineId;

use super::*;
use crate::kit::{ADMIN, key};
use crate::limits::FIRST_WORD;
use crate::wire::Booked;

impl Scene {
    /// Our line, which nothing has measured, needs a second for this batch.
    fn with_backlog() -> Self {
        let mut scene = Self::new();
        scene.sample = Sample::new(GATEWAYS[0], 1, 200_000);
        scene.sample.put(&mut scene.kit.store);
        scene
    }

    /// Gives the carrier, which has signed, and the archive that has been asked to collect from it.
    fn with_chain() -> (Self, ConnId, ConnId) {
        let mut scene = Self::with_backlog();
        scene.store_from(scene.gateway);
        scene.commit();
        let [carrier] = scene.pushed()[..] else { panic!("our line carries one copy") };
        scene.hear_receipt(carrier);
        let source = scene.id_at(carrier);
        let is_asked = |&conn: &ConnId| matches!(scene.kit.sent(conn)[..], [Message::Collect { from, .. }] if from == source);
        let collector = scene.partners.iter().map(|(partner, _)| partner.conn).find(is_asked).unwrap();
        assert_eq!(scene.pushed(), []);
        (scene, carrier, collector)
    }

    fn id_at(&self, conn: ConnId) -> MachineId {
        self.kit.conns.get(conn).unwrap().peer
    }
}

#[test]
fn a_partner_with_room_carries_the_third_copy() {
    let (mut scene, _, collector) = Scene::with_chain();
    scene.hear_receipt(collector);
    let sent = scene.kit.sent(scene.gateway.conn);
    assert!(matches!(&sent[..], [Message::Receipts { receipts, .. }] if receipts.len() == 3));
}

#[test]
fn a_push_goes_to_another_partner_once_a_much_later_batch_has_overtaken_it() {
    for (later_by, is_moved) in [(HEDGE / 2, false), (HEDGE, true)] {
        let mut scene = Scene::with_backlog();
        scene.store_from(scene.gateway);
        let [first] = scene.pushed()[..] else { panic!("our line carries one copy") };
        let Scene { kit, transfer, sample, partners, .. } = &mut scene;
        let since = kit.now;
        transfer.push(&mut kit.cx(), first, sample.batch.reference(), Outline::of(&sample.batch), since);

        kit.advance(later_by);
        let later = Sample::new(GATEWAYS[1], 1, 200_000);
        later.put(&mut kit.store);
        let other = partners.iter().find(|(it, _)| it.conn != first).unwrap().0;
        transfer.push(
            &mut kit.cx(),
            other.conn,
            later.batch.reference(),
            Outline::of(&later.batch),
            since + later_by,
        );
        transfer.transmit(&mut kit.cx(), other, crate::line::Priority::Low, &mut Vec::new(), usize::MAX);

        scene.call(|holder, cx, view| holder.housekeeping(cx, view));
        let news = scene.kit.news();
        assert_eq!(news.iter().any(|it| matches!(it, News::Unpush { conn, .. } if *conn == first)), is_moved);
        assert_eq!(news.iter().any(|it| matches!(it, News::Push { conn, .. } if *conn != first)), is_moved);
    }
}

#[test]
fn nobody_carries_for_us_whose_queue_is_as_long_as_ours() {
    let mut scene = Scene::with_backlog();
    let booked = Booked { queue_ms: 1_000, uploads_ms: 0, spare_bytes_per_s: 0, is_crowded: false };
    scene.partners.iter().for_each(|(it, _)| scene.holder.on_booked(scene.kit.now, it.conn, booked));
    scene.store_from(scene.gateway);
    assert_eq!(scene.pushed().len(), 2);
}

#[test]
fn we_send_the_third_copy_ourselves_if_the_carrier_is_out_of_reach_or_gone_or_never_does() {
    for fault in ["out of reach", "gone", "idle"] {
        let (mut scene, carrier, collector) = Scene::with_chain();
        let id = scene.sample.batch.id();
        match fault {
            "out of reach" => scene.call(|it, cx, view| it.on_partner_lack(cx, view, collector, id).unwrap()),
            "gone" => scene.kit.disconnect(carrier),
            _ => scene.kit.advance(5 * HEDGE),
        }
        scene.call(|holder, cx, view| holder.housekeeping(cx, view));
        assert!(matches!(scene.pushed()[..], [third] if third != carrier), "{fault}");
    }
}

#[test]
fn a_collector_signs_to_its_asker_or_says_that_its_source_has_gone() {
    for is_sent in [true, false] {
        let mut scene = Scene::new();
        scene.sample = Sample::new(GATEWAYS[0], 7, 1_000);
        let (asker, source) = (scene.partners[0].0.conn, scene.partners[1].0);
        let batch = scene.sample.batch.reference();
        scene.call(|holder, cx, _| holder.on_collect(cx, asker, batch, source.id));
        assert!(matches!(scene.kit.sent(source.conn)[..], [Message::Pull(it)] if it == batch));
        if is_sent {
            scene.sample.put(&mut scene.kit.store);
            scene.store_from(source);
            assert!(scene.kit.sent(asker).is_empty(), "it is not durable yet");
            scene.commit();
            assert!(matches!(scene.kit.sent(asker)[..], [Message::Receipts { .. }]));
        } else {
            scene.kit.disconnect(source.conn);
            scene.call(|holder, cx, view| holder.on_closed(cx, view, source.conn));
            assert!(matches!(scene.kit.sent(asker)[..], [Message::Lack(_)]));
        }
    }
}

#[test]
fn copies_go_to_keepers_and_a_stand_in_takes_the_place_of_a_dark_one() {
    for (gateway, is_one_dark) in GATEWAYS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = Scene::new();
        scene.kit.set_copies(3);
        scene.sample = Sample::new(gateway, 7, 1_000);
        let conns = scene.partners.iter().map(|(partner, _)| partner.conn);
        let mut keepers =
            Vec::from_iter(conns.filter(|&it| scene.kit.shares.is_keeper(id(gateway), scene.id_at(it))));
        if is_one_dark {
            keepers.drain(1..).for_each(|dark| scene.kit.disconnect(dark));
        }
        scene.store_from(scene.gateway);
        let pushed = scene.pushed();
        let at_keepers = pushed.iter().filter(|conn| keepers.contains(conn)).count();
        assert_eq!((pushed.len(), at_keepers), (2, if is_one_dark { 1 } else { 2 }));
    }
}

#[test]
fn three_receipts_span_two_sites_even_if_our_neighbours_have_the_batch_already() {
    let mut scene = Scene::new();
    let site = |name| if name == ARCHIVES[4] { "south" } else { "north" };
    let request =
        |name| Request::new(&key(name), Role::Archive, name, Some("a:1"), Some(site(name)), None).unwrap();
    scene.kit.roster.admit(&signer(ADMIN), &ARCHIVES.map(request), false).unwrap();
    scene.claims.set_archives(&scene.kit.roster, id(ARCHIVES[0]), scene.kit.now);
    let batch = scene.sample.batch.reference();
    let run = Run { start: batch.first, end: batch.end(), base: None, tip: batch.id };
    for neighbour in &ARCHIVES[1..4] {
        scene.claims.set_own(id(neighbour), batch.producer, vec![run]);
    }
    scene.store_from(scene.gateway);
    assert_eq!(scene.pushed(), [scene.partners[3].0.conn]);
    let asked = scene.partners.iter().filter(|(it, _)| !scene.kit.sent(it.conn).is_empty()).count();
    assert_eq!(asked, 1, "a second neighbour's receipt would come first");
}

#[test]
fn a_live_write_leaves_silent_partners_after_a_round_trip_for_those_that_have_spoken() {
    let mut scene = Scene::new();
    scene.kit.advance(HEDGE);
    scene.store_from(scene.gateway);
    let silent = scene.pushed();
    scene.kit.advance(2 * FIRST_WORD);
    for (partner, _) in &scene.partners {
        scene.kit.conns.get_mut(partner.conn).unwrap().rtt = Duration::from_millis(30);
    }
    let talking = scene.partners.iter().map(|(it, _)| it.conn).rfind(|conn| !silent.contains(conn)).unwrap();
    scene.kit.conns.get_mut(talking).unwrap().heard_at = scene.kit.now;
    scene.call(|holder, cx, view| holder.tick(cx, view));
    assert!(matches!(scene.pushed()[..], [first, _] if first == talking));
}

#[test]
fn the_first_standby_is_far_away_but_not_overseas() {
    for (far, is_preferred) in [(0, true), (1, true), (2, true), (3, true), (3, false)] {
        let Scene { mut kit, partners, .. } = Scene::new();
        let usual = crate::peers::standbys(&kit.cx(), id(GATEWAYS[0]));
        for (n, (partner, _)) in partners.iter().enumerate() {
            let ms = if n != far {
                20
            } else if is_preferred {
                90
            } else {
                600
            };
            kit.conns.note_rtt(partner.conn, Duration::from_millis(ms));
        }
        let first = crate::peers::standbys(&kit.cx(), id(GATEWAYS[0]))[0];
        assert_eq!(first, if is_preferred { partners[far].0.conn } else { usual[0] });
    }
}

#[test]
fn a_write_that_only_neighbours_have_signed_for_is_then_sent_to_a_far_archive() {
    for far_ms in [20, 90] {
        let mut scene = Scene::new();
        let far = scene.partners[0].0.conn;
        for (partner, _) in &scene.partners {
            let ms = if partner.conn == far { far_ms } else { 20 };
            scene.kit.conns.note_rtt(partner.conn, Duration::from_millis(ms));
        }
        scene.store_from(scene.gateway);
        scene.commit();
        scene.pushed().into_iter().for_each(|conn| scene.hear_receipt(conn));
        assert!(matches!(scene.kit.sent(scene.gateway.conn)[..], [Message::Receipts { .. }]));
        assert_eq!(scene.pushed(), Vec::from_iter((far_ms > 20).then_some(far)));
    }
}

#[test]
fn a_live_write_avoids_a_partner_whose_receipt_would_come_behind_a_fetch() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let favourite = scene.pushed()[0];

    let mut scene = Scene::new();
    let (source, contents) =
        (scene.kit.conns.peer(favourite).unwrap(), Outline::of(&scene.sample.batch).contents);
    scene.transfer.on_offer(&mut scene.kit.cx(), source, Lane::Bulk, contents, Default::default()).unwrap();
    scene.store_from(scene.gateway);
    assert!(!scene.pushed().contains(&favourite));
}

#[test]
fn one_receipt_that_spans_a_pause_does_not_make_us_patient_with_the_next_partner() {
    let mut scene = Scene::new();
    scene.store_from(scene.gateway);
    let partner = scene.pushed()[0];
    scene.kit.advance(30 * HEDGE);
    scene.hear_receipt(partner);

    scene.store_from(scene.gateway);
    let talking = scene.pushed();
    scene.kit.advance(2 * HEDGE);
    talking.into_iter().for_each(|conn| scene.kit.conns.get_mut(conn).unwrap().heard_at = scene.kit.now);
    scene.call(|holder, cx, view| holder.housekeeping(cx, view));
    assert_eq!(scene.pushed().len(), 2);
}
