use blindmesh_seal::ObjectId;
use blindmesh_store::Shelf;

use super::*;
use crate::Refusal;
use crate::job::Outcome;
use crate::kit::{ARCHIVES, GATEWAYS, Kit, Sample, frames};
use crate::news::News;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Forward, Frame, Keyed, Lane, Message, SentBatch};

const LARGE: usize = 400_000;

/// An archive's transfer, and a gateway's connection to it.
struct Scene {
    kit: Kit,
    transfer: Transfer,
    gateway: Peer,
}

impl Scene {
    fn new() -> Self {
        let mut kit = Kit::new(ARCHIVES[0]);
        Self { transfer: Transfer::new(&kit.store), gateway: kit.peer(GATEWAYS[0]), kit }
    }

    /// Sends the offer, and the bodies from `offset` up to `end`.
    fn upload(&mut self, sample: &Sample, offset: usize, end: usize) -> Handled {
        let (contents, cx) = (Contents::of(&sample.batch), &mut self.kit.cx());
        let (lane, point) = (lane_of(contents), ResumePoint { offset: offset as u64, owner: None });
        self.transfer.on_offer(cx, self.gateway, lane, contents, point)?;
        self.transfer.on_data(cx, self.gateway, lane, &sample.body[offset..end])
    }

    /// Sends the batch, and accepts the parcel as the engine would.
    fn finish(&mut self, sample: &Sample) -> Handled {
        let lane = lane_of(Contents::of(&sample.batch));
        self.transfer.on_batch(
            &mut self.kit.cx(),
            self.gateway,
            lane,
            SentBatch::Whole(sample.batch.bytes().clone()),
        )?;
        while let Some(outcome) = self.kit.run_jobs().pop() {
            let cx = &mut self.kit.cx();
            match outcome {
                Outcome::VerifiedParcel(verified) => {
                    let mut parcel = self.transfer.on_verified(cx, verified?)?;
                    parcel
                        .take_capsules()
                        .iter()
                        .for_each(|(it, _)| cx.store.writable(WRITES).put_capsule(it).unwrap());
                    self.transfer.accept(cx, parcel, Default::default());
                }
                Outcome::Hashed(hashed) => self.transfer.on_hashed(cx, hashed),
                _ => unreachable!("transfer has no other job"),
            }
        }
        Ok(())
    }

    fn send_capsule(&mut self, sample: &Sample) {
        let keyed = Keyed::from(sample.capsule.to_bytes());
        self.transfer.on_capsule(&self.kit.cx(), self.gateway.conn, keyed).unwrap();
    }

    /// Another archive forwards the start of a small batch.
    fn forward(&mut self, sample: &Sample, bytes: &[u8]) {
        let (producer, contents, bytes) =
            (self.gateway.id, Contents::of(&sample.batch), bytes.to_vec().into());
        let (sender, forward) = (
            self.kit.peer(ARCHIVES[1]),
            Forward { producer, lane: Lane::Urgent, contents, offset: 0, bytes },
        );
        self.transfer.on_forward(&mut self.kit.cx(), sender, forward).unwrap();
    }

    /// A hostile archive forwards zeros, as part of an upload of this size.
    fn forward_zeros(&mut self, liar: Peer, (id, size): (ObjectId, usize), offset: usize, len: usize) {
        let (contents, bytes) = (Contents::Large { id, size: size as u64 }, vec![0; len].into());
        let forward = Forward {
            producer: self.gateway.id,
            lane: Lane::UrgentLarge,
            contents,
            offset: offset as u64,
            bytes,
        };
        self.transfer.on_forward(&mut self.kit.cx(), liar, forward).unwrap();
    }

    /// Where the gateway is told to resume an object, when it has dialled again.
    fn resume_point(&mut self, sample: &Sample) -> usize {
        self.redial();
        self.transfer.hint_publisher(&mut self.kit.cx(), self.gateway.conn);
        let wanted = Contents::of(&sample.batch).resume_key();
        let offsets = self.kit.sent(self.gateway.conn).into_iter().filter_map(|message| match message {
            Message::Resume { contents, offset, .. } if contents.resume_key() == wanted => Some(offset),
            _ => None,
        });
        offsets.max().unwrap_or(0) as usize
    }

    /// Sends the bodies from `offset` on, the capsule and the batch.
    fn complete(&mut self, sample: &Sample, offset: usize) {
        self.upload(sample, offset, sample.body.len()).unwrap();
        self.send_capsule(sample);
        self.finish(sample).unwrap();
    }

    fn redial(&mut self) {
        self.kit.disconnect(self.gateway.conn);
        self.transfer.on_closed(self.gateway.conn);
        self.gateway = self.kit.peer(GATEWAYS[0]);
    }

    fn has_stored(&mut self, sample: &Sample) -> bool {
        let is_told = self.kit.news().iter().any(|news| matches!(news, News::Stored(_)));
        assert_eq!(is_told, self.kit.store.contains(Shelf::Held, &sample.batch.reference()));
        is_told
    }
}

fn lane_of(contents: Contents) -> Lane {
    if matches!(contents, Contents::Large { .. }) { Lane::UrgentLarge } else { Lane::Urgent }
}

#[test]
fn a_parcel_that_was_cut_goes_on_from_where_it_stopped() {
    for size in [1_000, LARGE] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, size));
        scene.upload(&sample, 0, 600).unwrap();
        scene.redial();
        scene.transfer.hint_publisher(&mut scene.kit.cx(), scene.gateway.conn);
        assert!(matches!(scene.kit.sent(scene.gateway.conn)[..], [Message::Resume { offset: 600, .. }]));
        scene.complete(&sample, 600);
        assert!(scene.has_stored(&sample));
    }
}

#[test]
fn a_small_batch_is_forwarded_only_once_it_has_been_slow_to_arrive() {
    for is_slow in [false, true] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 60_000));
        let (standby, mut out) = (scene.kit.peer(ARCHIVES[1]), Vec::new());
        scene.upload(&sample, 0, 10_000).unwrap();
        if is_slow {
            scene.kit.advance(std::time::Duration::from_secs(1));
        }
        let (cx, more) = (&mut scene.kit.cx(), &sample.body[10_000..40_000]);
        scene.transfer.on_data(cx, scene.gateway, Lane::Urgent, more).unwrap();
        scene.transfer.transmit(cx, standby, crate::line::Priority::Low, &mut out, usize::MAX);
        let forwarded = frames(&out).into_iter().flat_map(|frame| match frame {
            Frame::Message(Message::Forward(forward)) => forward.bytes,
            _ => panic!("nothing else is due"),
        });
        assert!(forwarded.eq(sample.body[..if is_slow { 40_000 } else { 0 }].iter().copied()));
    }
}

#[test]
fn a_gateway_resumes_a_small_batch_after_what_was_forwarded() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    scene.forward(&sample, &sample.body[..600]);
    scene.transfer.hint_publisher(&mut scene.kit.cx(), scene.gateway.conn);
    assert!(matches!(scene.kit.sent(scene.gateway.conn)[..], [Message::Resume { offset: 600, .. }]));
    scene.complete(&sample, 600);
    assert!(scene.has_stored(&sample));
}

#[test]
fn forwarded_bytes_that_are_wrong_or_gone_cost_a_gateway_one_upload_and_no_blame() {
    for garbage in [&[0; 600][..], &[]] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
        scene.forward(&sample, garbage);
        scene.complete(&sample, 600);
        assert!(matches!(scene.kit.sent(scene.gateway.conn)[..], [Message::Lack(_)]));
        assert!(!scene.has_stored(&sample));

        scene.forward(&sample, garbage);
        scene.complete(&sample, 0);
        assert!(scene.has_stored(&sample));
    }
}

#[test]
fn a_gateway_is_not_told_to_resume_after_small_bodies_that_an_archive_left() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    let (liar, point) =
        (scene.kit.peer(ARCHIVES[1]), ResumePoint { offset: 0, owner: Some(scene.gateway.id) });
    scene
        .transfer
        .on_offer(&mut scene.kit.cx(), liar, Lane::Bulk, Contents::of(&sample.batch), point)
        .unwrap();
    scene.transfer.on_data(&mut scene.kit.cx(), liar, Lane::Bulk, &[0; 600]).unwrap();
    scene.transfer.on_closed(liar.conn);
    scene.transfer.hint_publisher(&mut scene.kit.cx(), scene.gateway.conn);
    assert!(scene.kit.sent(scene.gateway.conn).is_empty());
}

#[test]
fn bodies_that_do_not_match_their_batch_are_refused() {
    let (mut scene, mut sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    sample.body = vec![0; sample.body.len()].into();
    scene.upload(&sample, 0, sample.body.len()).unwrap();
    scene.send_capsule(&sample);
    assert_eq!(scene.finish(&sample), Err(Refusal::BadHash));
    assert!(!scene.has_stored(&sample));
}

#[test]
fn a_missing_capsule_is_asked_for_without_the_bodies() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    let size = sample.body.len();
    scene.upload(&sample, 0, size).unwrap();
    scene.finish(&sample).unwrap();
    let sent = scene.kit.sent(scene.gateway.conn);
    assert!(matches!(sent[..], [Message::Resume { offset, .. }, Message::Lack(_)] if offset == size as u64));
    assert!(!scene.has_stored(&sample));

    scene.upload(&sample, size, size).unwrap();
    scene.send_capsule(&sample);
    scene.finish(&sample).unwrap();
    assert!(scene.has_stored(&sample));
}

#[test]
fn a_batch_leaves_after_its_bodies_and_its_capsule_goes_only_once() {
    let (Scene { mut kit, mut transfer, .. }, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    let (partner, mut out) = (kit.peer(ARCHIVES[1]), Vec::new());
    sample.put(&mut kit.store);
    (0..2).for_each(|_| {
        transfer.push(
            &mut kit.cx(),
            partner.conn,
            sample.batch.reference(),
            Outline::of(&sample.batch),
            crate::Now::ZERO,
        )
    });
    transfer.transmit(&mut kit.cx(), partner, crate::line::Priority::Bulk, &mut out, usize::MAX);
    let kinds = frames(&out).into_iter().map(|frame| match frame {
        Frame::Message(Message::Offer { .. }) => "offer",
        Frame::Message(Message::Capsule(_)) => "capsule",
        Frame::Message(_) | Frame::Unknown => "other",
        Frame::Data(..) => "data",
        Frame::Batch(..) => "batch",
    });
    assert_eq!(kinds.collect::<Vec<_>>(), ["offer", "data", "capsule", "batch", "offer", "data", "batch"]);
}

#[test]
fn nothing_is_kept_for_a_connection_that_has_closed() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    let closed = scene.gateway.conn;
    scene.upload(&sample, 0, 10).unwrap();
    scene.redial();
    scene.transfer.push(
        &mut scene.kit.cx(),
        closed,
        sample.batch.reference(),
        Outline::of(&sample.batch),
        crate::Now::ZERO,
    );
    assert!(!scene.transfer.is_sending(closed) && !scene.transfer.is_receiving(closed));
}

#[test]
fn a_flood_of_offers_neither_pauses_nor_fills_the_store_for_others() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    scene.kit.store.set_blocking(false);
    let start = || ResumePoint { offset: 0, owner: None };
    let offer = |scene: &mut Scene, n: u32| {
        let thief = scene.kit.peer(GATEWAYS[1]);
        let contents = Contents::Large { id: blindmesh_seal::ObjectId::of(&n.to_le_bytes()), size: 1 << 20 };
        scene.transfer.on_offer(&mut scene.kit.cx(), thief, Lane::UrgentLarge, contents, start()).unwrap();
        let is_taken = scene.transfer.is_receiving(thief.conn);
        scene.kit.disconnect(thief.conn);
        scene.transfer.on_closed(thief.conn);
        is_taken
    };
    (0..2_000).for_each(|n| _ = offer(&mut scene, n));
    assert!(scene.kit.store.queued_bytes() < crate::limits::UNWRITTEN_PAUSE_BYTES);

    scene.upload(&sample, 0, sample.body.len()).unwrap();
    scene.send_capsule(&sample);
    scene.finish(&sample).unwrap();
    assert!(scene.has_stored(&sample));
    assert!(offer(&mut scene, 0), "the disk has caught up, and the share is not given back");
}

#[test]
fn a_first_copy_is_not_taken_on_the_strength_of_a_doubtful_rewrap() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    sample.strip(&mut scene.kit.store);
    scene.upload(&sample, 0, sample.body.len()).unwrap();
    scene.finish(&sample).unwrap();
    assert!(!scene.has_stored(&sample));
    scene.complete(&sample, 0);
    assert!(scene.has_stored(&sample));
}

#[test]
fn no_archive_can_evict_or_erase_what_a_gateway_has_sent() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    let liar = scene.kit.peer(ARCHIVES[1]);
    let flood = |scene: &mut Scene, numbers: std::ops::Range<u8>| {
        numbers.for_each(|number| scene.forward_zeros(liar, (ObjectId::of(&[number]), LARGE), 0, 5_000));
    };
    flood(&mut scene, 0..100);
    scene.upload(&sample, 0, 600).unwrap();
    scene.redial();
    flood(&mut scene, 100..200);
    let start = ResumePoint { offset: 0, owner: Some(scene.gateway.id) };
    scene
        .transfer
        .on_offer(&mut scene.kit.cx(), liar, Lane::Bulk, Contents::of(&sample.batch), start)
        .unwrap();
    scene.transfer.on_closed(liar.conn);

    assert_eq!(scene.resume_point(&sample), 600);
    scene.complete(&sample, 600);
    assert!(scene.has_stored(&sample));
}

#[test]
fn an_archive_can_spoil_an_upload_only_once() {
    for lie_about_size in [0, 1] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
        let (liar, size) = (scene.kit.peer(ARCHIVES[1]), sample.body.len());
        let is_stored = (0..20).any(|_| {
            let offset = scene.resume_point(&sample);
            let end = size.min(offset + size / 4);
            let is_taken = scene.upload(&sample, offset, end).is_ok();
            if is_taken && end == size {
                scene.send_capsule(&sample);
                scene.finish(&sample).unwrap();
            }
            scene.redial();
            let object = (ObjectId::of(&sample.body), size + lie_about_size);
            scene.forward_zeros(liar, object, 0, size.min(end + 1));
            scene.has_stored(&sample)
        });
        assert!(is_stored);
    }
}

#[test]
fn what_an_archive_leaves_unfinished_makes_way_for_a_gateways_upload() {
    for is_forwarded in [true, false] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 3 * LARGE));
        let (liar, rubbish) = (scene.kit.peer(ARCHIVES[1]), (ObjectId::of(b"rubbish"), 4 * LARGE));
        scene
            .kit
            .disk
            .set_capacity(Some(blindmesh_store::Options::default().reserve_bytes + 5 * LARGE as u64));
        if is_forwarded {
            (0..40).for_each(|tenth| scene.forward_zeros(liar, rubbish, tenth * LARGE / 10, LARGE / 10));
            assert!(scene.kit.store.has_room_for(2 * LARGE as u64), "it has taken over half of the room");
        } else {
            let (contents, cx) =
                (Contents::Large { id: rubbish.0, size: rubbish.1 as u64 }, &mut scene.kit.cx());
            scene.transfer.on_offer(cx, liar, Lane::Bulk, contents, ResumePoint::default()).unwrap();
            scene.transfer.on_data(cx, liar, Lane::Bulk, &vec![0; rubbish.1 - 1]).unwrap();
        }
        scene.complete(&sample, 0);
        assert!(scene.has_stored(&sample));
    }
}

#[test]
fn what_an_archive_leaves_unfinished_ends_with_its_removal() {
    let mut scene = Scene::new();
    let liar = scene.kit.peer(ARCHIVES[1]);
    scene.forward_zeros(liar, (ObjectId::of(b"rubbish"), LARGE), 0, 5_000);
    scene.transfer.keep_house(&mut scene.kit.cx());
    assert_eq!(scene.kit.store.spools().len(), 1);
    let trust = blindmesh_roster::Trust { machine: liar.id, tips: [].into() };
    scene.kit.roster.remove(&crate::kit::signer(crate::kit::ADMIN), vec![trust]).unwrap();
    scene.transfer.keep_house(&mut scene.kit.cx());
    assert!(scene.kit.store.spools().is_empty());
}

#[test]
fn an_object_that_once_did_not_fit_is_not_cleared_away_to_make_room_for_itself() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    let (source, reserve_bytes) =
        (scene.kit.peer(ARCHIVES[1]), blindmesh_store::Options::default().reserve_bytes);
    scene.kit.disk.set_capacity(Some(reserve_bytes + LARGE as u64 / 2));
    scene.kit.store.note_unfit(&sample.batch);
    scene.kit.disk.set_capacity(Some(reserve_bytes + 3 * LARGE as u64 / 2));
    let (contents, cx) = (Contents::of(&sample.batch), &mut scene.kit.cx());
    scene.transfer.on_offer(cx, source, Lane::Bulk, contents, ResumePoint::default()).unwrap();
    scene.transfer.on_data(cx, source, Lane::Bulk, &sample.body[..LARGE - 1]).unwrap();
    scene.transfer.keep_house(cx);
    assert_eq!(scene.kit.store.spools().len(), 1);
}

#[test]
fn a_sender_that_broke_off_resumes_where_the_producers_spool_ends() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    let (source, contents) = (scene.kit.peer(ARCHIVES[1]), Contents::of(&sample.batch));
    let (object, owner) = ((ObjectId::of(&sample.body), LARGE as u64), Some(scene.gateway.id));
    scene.upload(&sample, 0, 1_000).unwrap();
    scene.kit.advance(crate::limits::PARCEL_SILENCE);
    for offset in [1_000, 2_000, 3_000] {
        let cx = &mut scene.kit.cx();
        scene.transfer.on_propose(cx, source, Lane::Bulk, sample.batch.reference(), object).unwrap();
        let sent = scene.kit.sent(source.conn);
        assert!(
            matches!(sent[..], [Message::Resume { offset: at, owner: of, .. }] if (at, of) == (offset, owner))
        );
        let cx = &mut scene.kit.cx();
        scene.transfer.on_offer(cx, source, Lane::Bulk, contents, ResumePoint { offset, owner }).unwrap();
        scene.transfer.on_data(cx, source, Lane::Bulk, &sample.body[offset as usize..][..1_000]).unwrap();
        scene.transfer.on_abort(source.conn, Lane::Bulk).unwrap();
    }
}

#[test]
fn a_live_write_passes_a_backlog_that_has_begun_and_older_pushes_pass_younger_ones() {
    let Scene { mut kit, mut transfer, .. } = Scene::new();
    let (partner, mut out) = (kit.peer(ARCHIVES[1]), Vec::new());
    let samples = [(0, 100_000), (1, 100_000), (2, 100_000), (3, 500)]
        .map(|(first, size)| Sample::new(GATEWAYS[0], first, size));
    for (sample, since) in samples.iter().zip([5, 9, 2, 9].map(crate::Now::from_secs)) {
        sample.put(&mut kit.store);
        transfer.push(
            &mut kit.cx(),
            partner.conn,
            sample.batch.reference(),
            Outline::of(&sample.batch),
            since,
        );
        let limit = out.len() + 2_000;
        transfer.transmit(&mut kit.cx(), partner, crate::line::Priority::Bulk, &mut out, limit);
    }
    transfer.transmit(&mut kit.cx(), partner, crate::line::Priority::Bulk, &mut out, usize::MAX);
    let ended = frames(&out).into_iter().filter_map(|frame| match frame {
        Frame::Batch(_, sent) => samples.iter().position(|it| it.batch.bytes() == sent.bytes()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ended), [3, 0, 2, 1]);
    assert_eq!(transfer.unpushed_bytes(partner.conn, crate::line::Priority::Low), 0);
}

#[test]
fn a_pull_is_served_even_if_its_batch_has_first_to_be_read_from_the_disk() {
    let (Scene { mut kit, mut transfer, .. }, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, 1_000));
    let partner = kit.connect(ARCHIVES[1]);
    sample.put(&mut kit.store);
    kit.store.commit().unwrap();
    kit.disk.set_cached(false);
    kit.store.set_blocking(false);
    transfer.on_pull(&mut kit.cx(), partner, sample.batch.reference());
    assert!(!transfer.is_sending(partner));
    kit.store.set_blocking(true);
    transfer.on_warmed(&mut kit.cx());
    assert!(transfer.is_sending(partner));
}

#[test]
fn parked_parcels_are_stored_when_their_batches_follow_and_are_all_resumed_after_a_cut() {
    // More than would be kept of parcels that were merely cut short.
    for (count, is_cut) in [(20, false), (5, true)] {
        let samples = Vec::from_iter((0..count).map(|first| Sample::new(GATEWAYS[0], 10 * first, 1_000)));
        let mut scene = Scene::new();
        scene.transfer.on_want_parking(&mut scene.kit.cx(), scene.gateway.conn, 30_000);
        samples.iter().for_each(|sample| scene.upload(sample, 0, sample.body.len()).unwrap());
        for sample in &samples {
            if is_cut {
                assert_eq!(scene.resume_point(sample), sample.body.len());
            }
            scene.complete(sample, sample.body.len());
            assert!(scene.has_stored(sample));
        }
        assert_eq!(scene.transfer.staged_bytes(scene.gateway.conn), 0);
    }
}

#[test]
fn the_room_for_parking_is_never_granted_twice_over() {
    let mut scene = Scene::new();
    let mut ask = || {
        let conn = scene.kit.connect(GATEWAYS[0]);
        (0..2).for_each(|_| scene.transfer.on_want_parking(&mut scene.kit.cx(), conn, u64::MAX));
        let [_, Message::Parking(bytes)] = scene.kit.sent(conn)[..] else { panic!("no answer") };
        bytes
    };
    let grants = Vec::from_iter((0..500).map(|_| ask()));
    assert!(grants[30] > 250_000 && grants.iter().sum::<u64>() <= crate::limits::PARKING_BYTES as u64);
}

#[test]
fn an_upload_is_forwarded_to_whichever_standby_its_gateway_has_connected_to() {
    for chosen in &ARCHIVES[1..] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
        let archives = Vec::from_iter(ARCHIVES[1..].iter().map(|name| (name, scene.kit.connect(name))));
        scene.transfer.on_standby(scene.gateway.conn, crate::statement::key_prefix(crate::kit::id(chosen)));
        scene.upload(&sample, 0, 100_000).unwrap();
        let fed =
            Vec::from_iter(archives.iter().filter(|(_, conn)| scene.transfer.priority(*conn).is_some()));
        assert!(fed.len() == 2 && fed.iter().any(|(name, _)| *name == chosen));
    }
}

#[test]
fn an_answer_that_was_taken_back_does_not_keep_out_the_next_archives() {
    for is_withdrawn in [false, true] {
        let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
        let [late, next] = [1, 2].map(|n| scene.kit.peer(ARCHIVES[n]));
        let (batch, contents) = (sample.batch.reference(), Contents::of(&sample.batch));
        let object = (ObjectId::of(&sample.body), contents.size());
        let (cx, start) = (&mut scene.kit.cx(), ResumePoint { offset: 0, owner: Some(batch.producer) });
        scene.transfer.on_propose(cx, late, Lane::Bulk, batch, object).unwrap();
        scene.transfer.on_offer(cx, late, Lane::Bulk, contents, start).unwrap();
        scene.transfer.on_data(cx, late, Lane::Bulk, &sample.body[..1_000]).unwrap();
        if is_withdrawn {
            scene.transfer.on_withdrawn(late.conn, batch.producer, &(batch.first..batch.end()));
        }
        scene.transfer.on_propose(cx, next, Lane::Bulk, batch, object).unwrap();
        let is_resumed = matches!(scene.kit.sent(next.conn)[..], [Message::Resume { offset: 1_000, .. }]);
        assert_eq!(is_resumed, is_withdrawn);
    }
}

#[test]
fn an_upload_goes_on_at_an_archive_that_was_no_standby_from_what_any_other_has() {
    let sample = Sample::new(GATEWAYS[0], 0, 60_000);
    let (mut new, cut) = (Scene::new(), vec![Contents::of(&sample.batch)]);
    let other = new.kit.peer(ARCHIVES[1]);
    (0..2).for_each(|_| new.transfer.on_cut(&mut new.kit.cx(), new.gateway, cut.clone()));
    let [Message::WantCut { producer, ref parcels }] = new.kit.sent(other.conn)[..] else {
        panic!("it asks once")
    };
    // The old home has not seen its connection end. A standby, which has less, answers after it.
    for (kept_bytes, has_hung_up) in [(40_000, false), (24_000, true)] {
        let mut old = Scene::new();
        old.upload(&sample, 0, kept_bytes).unwrap();
        if has_hung_up {
            old.redial();
        }
        let asker = old.kit.connect(ARCHIVES[1]);
        old.transfer.on_want_cut(&mut old.kit.cx(), asker, producer, parcels);
        let [Message::Forward(ref rest)] = old.kit.sent(asker)[..] else { panic!("no answer") };
        new.transfer.on_forward(&mut new.kit.cx(), other, rest.clone()).unwrap();
    }
    assert!(matches!(new.kit.sent(new.gateway.conn)[..], [Message::Resume { offset: 40_000, .. }]));
    new.complete(&sample, 40_000);
    assert!(new.has_stored(&sample));
}

#[test]
fn a_window_of_forwarded_photographs_is_kept_and_a_relay_that_outlasts_its_spool_is_asked_for_again() {
    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    let (archive, contents) = (scene.kit.peer(ARCHIVES[1]), Contents::of(&sample.batch));
    let ids = Vec::from_iter((0..40).map(|number| ObjectId::from_bytes([number; 32])));
    for &id in &ids {
        scene.forward_zeros(archive, (id, LARGE), 0, 1000);
        scene.kit.store.commit().unwrap();
    }
    let kept = Vec::from_iter(scene.kit.store.spools().into_iter().map(|(_, id, _)| id));
    assert!(ids[30..].iter().all(|id| kept.contains(id)) && kept.len() < 16, "{}", kept.len());

    let point = ResumePoint { offset: 1000, owner: Some(scene.gateway.id) };
    let (lane, cx) = (Lane::UrgentLarge, &mut scene.kit.cx());
    scene.transfer.on_offer(cx, archive, lane, contents, point).unwrap();
    scene.transfer.on_data(cx, archive, lane, &sample.body[1000..]).unwrap();
    scene.gateway = archive;
    scene.send_capsule(&sample);
    scene.finish(&sample).unwrap();
    let sent = scene.kit.sent(archive.conn);
    assert!(matches!(sent[..], [.., Message::Resume { offset: 0, .. }, Message::Lack(_)]), "{sent:?}");
    assert!(!scene.kit.news().iter().any(|news| matches!(news, News::Close { .. })));
}

#[test]
fn a_first_copy_is_hashed_again_only_once_a_partner_has_turned_it_down() {
    use blindmesh_store::Disk;

    let (mut scene, sample) = (Scene::new(), Sample::new(GATEWAYS[0], 0, LARGE));
    scene.complete(&sample, 0);
    scene.kit.store.commit().unwrap();
    let file = scene.kit.disk.open(&format!("large/{}", sample.batch.id())).unwrap();
    file.write_at(9, &[&[!sample.body[9]]]).unwrap();
    let (partner, batch, now) = (scene.kit.peer(ARCHIVES[1]), sample.batch.reference(), scene.kit.now);
    for is_unchecked in [true, false] {
        let (cx, mut out) = (&mut scene.kit.cx(), Vec::new());
        scene.transfer.push(cx, partner.conn, batch, Outline::of(&sample.batch), now);
        scene.transfer.transmit(cx, partner, crate::line::Priority::Low, &mut out, 2 * LARGE);
        assert_eq!((out.len() > LARGE, cx.store.contains(Shelf::Held, &batch)), (is_unchecked, is_unchecked));
        scene.transfer.on_lacked(now, partner.conn);
    }
}
