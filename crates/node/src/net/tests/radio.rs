//! A gateway's connection on a real packet link.

use blindmesh_links::{Kind, skip_test};

use crate::net::*;

const ROUND_TRIP: Duration = Duration::from_secs(1);
const BYTES_PER_S: u64 = 6_000;

#[test]
fn the_first_flight_fits_a_thin_links_queue_and_the_rest_follows() {
    let links = match blindmesh_links::Network::start(Kind::Packet, 1) {
        Ok(links) => links,
        Err(error) => return skip_test(error),
    };
    let [near, far] = [(); 2].map(|()| links.add_node().unwrap());
    near.set_link(blindmesh_links::Link::new(ROUND_TRIP, Some(8 * BYTES_PER_S)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = far.enter(|| runtime.block_on(async { listen(far.address()) })).unwrap().unwrap();
    let [ours, theirs] = [1, 2].map(|seed| MachineKey::from_seed([seed; 32]));
    let gateway = Network::new(&ours, Role::Gateway, &NetOptions::default()).unwrap();
    let archive = Network::new(&theirs, Role::Archive, &NetOptions::default()).unwrap();
    let upload: Vec<u8> = (0..6_000u32).flat_map(u32::to_le_bytes).collect();

    let send = async {
        let (mut link, _) = gateway
            .connect(theirs.id(), &far.address().to_string(), Queue::Senior, false, &|| {})
            .await
            .unwrap();
        link.queue(&upload).unwrap();
        link.flush().await.unwrap();
        link
    };
    let receive = async {
        let (mut link, _) = archive.answer(listener.accept().await.unwrap().0).await.unwrap();
        // The link holds one round trip's worth, and its queue another. Nothing can have been acknowledged yet.
        assert!(gateway.meter.sent() < 2 * BYTES_PER_S, "{:?}", gateway.meter);
        while link.inbox.len() < upload.len() {
            link.progress(true).await.unwrap();
        }
        assert!(link.inbox == upload);
    };
    near.enter(|| runtime.block_on(async { drop(tokio::join!(send, receive)) })).unwrap();
}

#[test]
fn a_word_that_waits_behind_a_lost_one_is_heard_before_it_can_be_read() {
    let links = match blindmesh_links::Network::start(Kind::Packet, 1) {
        Ok(links) => links,
        Err(error) => return skip_test(error),
    };
    let [near, far] = [(); 2].map(|()| links.add_node().unwrap());
    let radio = blindmesh_links::Link::new(ROUND_TRIP, None);
    near.set_link(radio);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = far.enter(|| runtime.block_on(async { listen(far.address()) })).unwrap().unwrap();
    let [ours, theirs] = [1, 2].map(|seed| MachineKey::from_seed([seed; 32]));
    let gateway = Network::new(&ours, Role::Gateway, &NetOptions::default()).unwrap();
    let archive = Network::new(&theirs, Role::Archive, &NetOptions::default()).unwrap();

    let dial = async {
        let (mut link, _) = gateway
            .connect(theirs.id(), &far.address().to_string(), Queue::Senior, false, &|| {})
            .await
            .unwrap();
        link.flush().await.unwrap();
        link
    };
    let answer = async { archive.answer(listener.accept().await.unwrap().0).await.unwrap().0 };
    let play = async {
        let (mut hearer, mut speaker) = tokio::join!(dial, answer);
        for (word, loss) in [(b"lost", 1.0), (b"next", 0.0)] {
            near.set_link(blindmesh_links::Link { loss, ..radio });
            speaker.queue(word).unwrap();
            speaker.flush().await.unwrap();
            sleep(ROUND_TRIP / 10).await;
        }
        assert!(hearer.progress(true).await.unwrap() > 0 && hearer.inbox.is_empty());
        while hearer.inbox != b"lostnext"[..] {
            hearer.progress(true).await.unwrap();
        }
    };
    near.enter(|| runtime.block_on(play)).unwrap();
}

#[test]
fn the_end_of_a_long_lot_waits_for_the_next_and_leaves_even_if_that_is_empty() {
    let links = match blindmesh_links::Network::start(Kind::Packet, 1) {
        Ok(links) => links,
        Err(error) => return skip_test(error),
    };
    let [near, far] = [(); 2].map(|()| links.add_node().unwrap());
    near.set_link(blindmesh_links::Link::new(ROUND_TRIP, None));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = far.enter(|| runtime.block_on(async { listen(far.address()) })).unwrap().unwrap();
    let [ours, theirs] = [1, 2].map(|seed| MachineKey::from_seed([seed; 32]));
    let gateway = Network::new(&ours, Role::Gateway, &NetOptions::default()).unwrap();
    let archive = Network::new(&theirs, Role::Archive, &NetOptions::default()).unwrap();
    let (lot, packet_bytes) = ([7; 2_000], 1_448);

    let send = async {
        let (mut link, _) = gateway
            .connect(theirs.id(), &far.address().to_string(), Queue::Senior, false, &|| {})
            .await
            .unwrap();
        let before = gateway.meter.sent();
        for _ in 0..2 {
            link.queue(&lot).unwrap();
            link.progress(false).await.unwrap();
            assert_eq!((gateway.meter.sent() - before) % packet_bytes, 0);
        }
        link.queue(&[]).unwrap();
        link.progress(false).await.unwrap();
        link
    };
    let receive = async {
        let (mut link, _) = archive.answer(listener.accept().await.unwrap().0).await.unwrap();
        while link.inbox.len() < 2 * lot.len() {
            link.progress(true).await.unwrap();
        }
    };
    near.enter(|| runtime.block_on(async { drop(tokio::join!(send, receive)) })).unwrap();
}

/// Dials with Fast Open, and says whether the hello went in the SYN. Either way the handshake must end.
fn opens_fast(links: &blindmesh_links::Network, is_allowed: bool, is_syn_dropped: bool) -> bool {
    let [near, far] = [(); 2].map(|()| links.add_node().unwrap());
    let radio = blindmesh_links::Link::new(ROUND_TRIP / 2, None);
    near.set_link(blindmesh_links::Link { loss: if is_syn_dropped { 1.0 } else { 0.0 }, ..radio });
    if is_allowed {
        far.allow_fast_open().unwrap();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = far.enter(|| runtime.block_on(async { listen(far.address()) })).unwrap().unwrap();
    let [ours, theirs] = [1, 2].map(|seed| MachineKey::from_seed([seed; 32]));
    let gateway = Network::new(&ours, Role::Gateway, &NetOptions::default()).unwrap();
    let archive = Network::new(&theirs, Role::Archive, &NetOptions::default()).unwrap();

    let (address, is_answered) = (far.address().to_string(), std::cell::Cell::new(false));

    let dial = async {
        let (mut link, _) = gateway
            .connect(theirs.id(), &address, Queue::Senior, true, &|| is_answered.set(true))
            .await
            .unwrap();
        link.flush().await.unwrap();
        link
    };
    let answer = async {
        while near.traffic().sent == 0 {
            sleep(ROUND_TRIP / 100).await;
        }
        near.set_link(radio);
        let stream = listener.accept().await.unwrap().0;
        // A plain dial is accepted only after its caller has had the answer to its SYN.
        let is_fast_open = !is_answered.get();
        let (_link, peer) = archive.answer(stream).await.unwrap();
        assert_eq!((peer, gateway.meter.sent()), (ours.id(), archive.meter.received()));
        is_fast_open
    };
    near.enter(|| runtime.block_on(async { tokio::join!(dial, answer).1 })).unwrap()
}

#[test]
fn fast_open_is_used_where_it_can_be_and_a_dial_does_without_it_where_it_cannot() {
    let links = match blindmesh_links::Network::start(Kind::Packet, 1) {
        Ok(links) => links,
        Err(error) => return skip_test(error),
    };
    assert!(opens_fast(&links, true, false));
    assert!(!opens_fast(&links, false, false), "the archive's host does not allow it");
    assert!(!opens_fast(&links, true, true), "the carrier dropped the SYN that had the hello in it");
}
