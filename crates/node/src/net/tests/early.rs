//! Early records: by hand, and on a real packet link.

use std::cell::RefCell;

use blindmesh_links::{Kind, skip_test};
use blindmesh_sync::wire::{self, Lane};
use bytes::BytesMut;

use crate::net::early::{Keeper, MOST_BYTES, Sealer};
use crate::net::*;

const TLS_HELLO: &[u8] = &[22, 3, 1, 0, 2, 31, 31];
const TLS_FINISHED: &[u8] = &[23, 3, 3, 0, 1, 31];

fn frame(filler: u8, size: usize) -> Vec<u8> {
    let mut out = Vec::new();
    wire::put_data(&mut out, Lane::Urgent, &vec![filler; size]);
    out
}

/// Two records, and their reveal.
fn sealed() -> ([Vec<u8>; 2], Vec<u8>) {
    let mut sealer = Sealer::new().unwrap();
    ([2, 3].map(|filler| sealer.seal(frame(filler, 40)).unwrap()), sealer.reveal().to_vec())
}

/// What the archive reads, if these records came after the hello, and then this inside TLS.
fn read(records: &[u8], inside_tls: &[u8]) -> io::Result<Vec<u8>> {
    let (mut keeper, mut inbox) = (Keeper::default(), BytesMut::from(inside_tls));
    keeper.sift(&[TLS_HELLO, records].concat())?;
    assert!(keeper.open_into(&mut inbox)?);
    Ok(inbox.to_vec())
}

#[test]
fn early_frames_are_read_behind_the_first_however_the_bytes_are_cut() {
    let (records, reveal) = sealed();
    let stream = [TLS_HELLO, &records.concat(), TLS_FINISHED].concat();
    let inside_tls = [reveal, frame(1, 40), frame(4, 40)].concat();
    for step in 1..stream.len() {
        let (mut keeper, mut inbox, mut is_open) = (Keeper::default(), BytesMut::new(), false);
        let for_tls =
            Vec::from_iter(stream.chunks(step).flat_map(|piece| keeper.sift(piece).unwrap().into_owned()));
        assert_eq!(for_tls, [TLS_HELLO, TLS_FINISHED].concat());
        for piece in inside_tls.chunks(step) {
            inbox.extend_from_slice(piece);
            is_open = is_open || keeper.open_into(&mut inbox).unwrap();
        }
        assert_eq!(inbox, [1, 2, 3, 4].map(|filler| frame(filler, 40)).concat());
    }
}

#[test]
fn early_records_show_nothing_on_the_wire_and_none_can_be_altered_dropped_or_replayed() {
    let (([first, second], reveal), (of_another_dial, _)) = (sealed(), sealed());
    assert!(!first.windows(8).any(|bytes| bytes == [2; 8]));
    let (inside_tls, mut flipped) = ([reveal, frame(1, 40)].concat(), second.clone());
    flipped[10] ^= 1;
    let spoilt: [&[&[u8]]; 6] = [
        &[&first, &flipped],
        &[&second, &first],
        &[&first],
        &[&first, &second, &second],
        &[&first, &second[..20]],
        &[&of_another_dial[0], &of_another_dial[1]],
    ];
    for records in spoilt {
        assert_eq!(read(&records.concat(), &inside_tls).unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(
            read(&records.concat(), &frame(1, 40)).unwrap(),
            frame(1, 40),
            "unrevealed, they are thrown away"
        );
    }
    let all_dropped = read(&[], &inside_tls).unwrap();
    assert!(wire::split_frame(&mut all_dropped[..].into()).is_err());
}

#[test]
fn a_stranger_can_make_an_archive_keep_only_one_flight_of_early_records() {
    let record = Sealer::new().unwrap().seal(vec![0; 1_000]).unwrap();
    let flood = record.repeat(MOST_BYTES / record.len() + 1);
    assert_eq!(read(&flood, &frame(1, 40)).unwrap_err().kind(), ErrorKind::InvalidData);
}

/// A caller that always has another kilobyte. It keeps what it has given.
#[derive(Default)]
struct Eager(RefCell<Vec<u8>>);

impl Caller for Eager {
    fn on_answer(&self) {}

    fn wants_head_start(&self) -> bool {
        true
    }

    fn early_frames(&self, room_bytes: usize) -> Vec<u8> {
        let frames = Some(frame(7, 1_000)).filter(|it| it.len() <= room_bytes).unwrap_or_default();
        self.0.borrow_mut().extend(&frames);
        frames
    }
}

#[test]
fn a_radio_is_filled_during_the_handshake_with_no_more_than_it_carries() {
    const BYTES_PER_S: u64 = 3_000;
    let links = match blindmesh_links::Network::start(Kind::Packet, 1) {
        Ok(links) => links,
        Err(error) => return skip_test(error),
    };
    let [near, far] = [(); 2].map(|()| links.add_node().unwrap());
    near.set_link(blindmesh_links::Link::new(Duration::from_secs(2), Some(8 * BYTES_PER_S)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = far.enter(|| runtime.block_on(async { listen(far.address()) })).unwrap().unwrap();
    let [ours, theirs] = [1, 2].map(|seed| MachineKey::from_seed([seed; 32]));
    let gateway = Network::new(&ours, Role::Gateway, &NetOptions::default()).unwrap();
    let archive = Network::new(&theirs, Role::Archive, &NetOptions::default()).unwrap();
    let (caller, address, first) = (Eager::default(), far.address().to_string(), frame(1, 40));

    let send = async {
        gateway.meter.recent_rate.note(Instant::now(), BYTES_PER_S);
        let (mut link, _) =
            gateway.connect(theirs.id(), &address, Queue::Senior, true, &caller).await.unwrap();
        let reveal = link.sealer.take().expect("nothing went early").reveal();
        link.queue(&[&reveal[..], &first].concat()).unwrap();
        link.flush().await.unwrap();
        link
    };
    let receive = async { archive.answer(listener.accept().await.unwrap().0).await.unwrap().0 };
    let inbox = near.enter(|| runtime.block_on(async { tokio::join!(send, receive).1.inbox })).unwrap();
    assert!(inbox == [&first[..], &caller.0.borrow()].concat());
    assert!(caller.0.borrow().len() as u64 <= 3 * BYTES_PER_S);
}
