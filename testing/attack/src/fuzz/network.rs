//! Decoders of what comes from peers, proxies and couriers.

use std::cell::RefCell;

use blindmesh_seal::Batch;
use blindmesh_sync::courier::{Entry, Found, Scanner};
use blindmesh_sync::orders::Mail;
use blindmesh_sync::wire::{self, Frame};
use blindmesh_sync::{Engine, Now};
use bytes::{Bytes, BytesMut};

use super::samples::FORGED;
use super::{Input, piece};
use crate::{CAST, GATEWAY, Ring};

/// A stream of frames, and one frame.
pub fn frames(input: &[u8]) -> bool {
    let mut buffer = BytesMut::from(input);
    let split = std::iter::from_fn(|| wire::split_frame(&mut buffer).ok().flatten());
    let frames = split.chain([Bytes::copy_from_slice(input)]).filter_map(|frame| Frame::decode(frame).ok());
    let echo = |frame: &Frame| {
        if let Frame::Message(message) = frame {
            wire::put_message(&mut Vec::new(), message);
        }
    };
    frames.inspect(echo).count() > 0
}

/// An address from the roster; then a proxy's replies, or the key that the peer shows.
pub fn dial(input: &[u8]) -> bool {
    let mut input = Input(input);
    let address = String::from_utf8_lossy(input.piece());
    blindmesh_node::fuzz::socks(&address, input.0) | blindmesh_node::fuzz::raw_key(input.0)
}

pub fn dial_seeds() -> Vec<Vec<u8>> {
    let key = [b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00", &[7; 32][..]].concat();
    let seeds: [(&str, &[u8]); 3] = [
        ("10.0.0.1:7400", &[5, 0, 5, 0, 0, 1, 10, 0, 0, 2, 1, 1]),
        ("archive.example:7400", &[5, 0, 5, 0, 0, 3, 1, b'a', 1, 1]),
        ("[::1]:7400", &key),
    ];
    seeds.map(|(address, replies)| [&piece(address.as_bytes()), replies].concat()).into()
}

/// A whole file, and one entry's payload, for a gateway to import.
pub fn courier(input: &[u8]) -> bool {
    // Nothing that the fuzzer can sign changes the engine, so one serves for every input.
    thread_local!(static RING: RefCell<Ring> = RefCell::new(Ring::of([GATEWAY], |_| {})));
    let mut scanner = Scanner::default();
    scanner.push(input);
    if let Ok(entry) = minicbor::decode::<Entry>(input) {
        scanner.push(&entry.to_bytes());
    }
    scanner.end();
    let mut is_understood = false;
    while let Some(found) = scanner.scan() {
        if let Found::Entry(entry) = found {
            RING.with_borrow_mut(|ring| import(ring.now, ring.engine(GATEWAY), entry));
            is_understood = true;
        }
    }
    is_understood
}

fn import(now: Now, engine: &mut Engine, entry: Entry) {
    match entry {
        Entry::Letter(letter) => _ = engine.take_letter(now, &letter),
        Entry::Parcel(parcel) => _ = parcel.check(FORGED.batch.clone(), None, &CAST.roster),
        Entry::Proof(proof) => {
            if let Ok(batch) = Batch::parse_trusted(CAST.roster.mesh(), proof.batch) {
                _ = engine.take_receipts(now, &batch, proof.receipts);
            }
        }
        Entry::Mail(mail) => {
            mail.into_iter().filter_map(Mail::parse).for_each(|it| _ = it.is_reminder_for(&it, |_| true))
        }
        Entry::Attached { file, offset, pieces } => _ = engine.take_carried_pieces(file, offset, &pieces),
        Entry::Piece { .. } | Entry::End { .. } | Entry::Upgrades { .. } | Entry::Patch { .. } => {}
    }
}
