//! Decoders of what comes from peers, operators and couriers.
//!
//! A fuzzer cannot guess a checksum, so inputs are given good ones, as an attacker's would be.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use blindmesh_roster::{Record, Request, Roster, Ticket};
use blindmesh_seal::{Batch, Capsule, Label, Note, ObjectKey, range};
use blindmesh_sync::courier::{Entry, Found, Scanner};
use blindmesh_sync::wire::{self, Frame};
use blindmesh_unseal::decrypt;
use bytes::{Bytes, BytesMut};

use super::samples::PROVEN;
use crate::CAST;

pub fn frames(input: &[u8]) {
    let mut buffer = BytesMut::from(input);
    let split = std::iter::from_fn(|| wire::split_frame(&mut buffer).ok().flatten());
    for frame in split.chain([Bytes::copy_from_slice(input)]) {
        if let Ok(Frame::Message(message)) = Frame::decode(frame) {
            wire::put_message(&mut Vec::new(), &message);
        }
    }
}

pub fn batch(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    if let Ok(batch) = Batch::parse_trusted(CAST.roster.mesh(), bytes.clone()) {
        assert_eq!(batch.items().count(), batch.count() as usize);
        assert_eq!(batch.items().map(|item| item.size).sum::<u64>(), batch.body_bytes());
        assert_eq!(batch.reference().end(), batch.end());
        assert!(batch.check_bodies(bytes).is_err(), "a batch is not its own body");
    }
}

pub fn keys(input: &[u8]) {
    let (mesh, bytes) = (CAST.roster.mesh(), Bytes::copy_from_slice(input));
    if let Ok(capsule) = Capsule::parse(mesh, bytes.clone()) {
        assert_eq!(capsule.to_bytes(), bytes);
        CAST.roster.is_usable(&capsule.without_reader_seal());
    }
    if let Ok(note) = Note::parse_trusted(mesh, bytes) {
        assert_eq!(note.payload().len(), note.subject().payload_len());
        CAST.roster.may_sign(&note);
    }
}

/// A label, a ciphertext, and a proof of a range behind its size and bounds.
pub fn object(input: &[u8]) {
    _ = Label::parse(input);
    let (key, producer) = (ObjectKey::from_bytes([0; 32]), CAST.recovery.id());
    assert!(decrypt(CAST.roster.mesh(), producer, &key, input).is_err());
    let Some((numbers, proof)) = input.split_first_chunk::<24>() else { return };
    let [size, start, end] = [0, 1, 2].map(|n| u64::from_le_bytes(numbers.as_chunks().0[n]));
    if let Ok(bytes) = range::check(PROVEN.0, size, start..end, proof) {
        assert!(PROVEN.1[start as usize..].starts_with(&bytes), "a false proof passed");
    }
}

/// A roster record, and a file of them.
pub fn record(input: &[u8]) {
    _ = Record::verify(CAST.roster.mesh(), input);
    _ = Roster::from_bytes(CAST.roster.mesh(), input);
}

pub fn request(input: &[u8]) {
    _ = String::from_utf8_lossy(input).parse::<Request>();
    _ = armored("blindmesh-request-1:", input).parse::<Request>();
}

pub fn ticket(input: &[u8]) {
    _ = String::from_utf8_lossy(input).parse::<Ticket>();
    _ = armored("blindmesh-ticket-1:", input).parse::<Ticket>();
}

fn armored(prefix: &str, bytes: &[u8]) -> String {
    prefix.to_owned() + &URL_SAFE_NO_PAD.encode([bytes, &blake3::hash(bytes).as_bytes()[..8]].concat())
}

pub(super) fn unarmored(line: &str) -> Vec<u8> {
    let bytes = URL_SAFE_NO_PAD.decode(line.split_once(':').unwrap().1).unwrap();
    bytes[..bytes.len() - 8].to_vec()
}

/// A whole file, and one entry's payload.
pub fn courier(input: &[u8]) {
    let mut scanner = Scanner::default();
    scanner.push(input);
    if let Ok(entry) = minicbor::decode::<Entry>(input) {
        scanner.push(&entry.to_bytes());
    }
    scanner.end();
    while let Some(found) = scanner.scan() {
        if let Found::Entry(Entry::Parcel(parcel)) = found {
            _ = parcel.check(super::samples::FORGED.batch.clone(), None, &CAST.roster);
        }
    }
}
