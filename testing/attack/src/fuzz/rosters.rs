//! Decoders of membership: records, requests and tickets.

use std::sync::LazyLock;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use blindmesh_roster::{Deed, Objects, Profile, Record, Request, Role, Roster, Seat, Ticket, Tip, Trust};
use blindmesh_seal::{ObjectId, Signer};

use super::samples::{FORGED, note};
use super::{Input, last_piece, pick, piece};
use crate::{ADMIN, ARCHIVES, CAST, GATEWAY, STRANGER};

/// A roster record, and a file of them.
pub fn record(input: &[u8]) -> bool {
    let mesh = CAST.roster.mesh();
    let is_parsed = !matches!(Record::verify(mesh, input), Err(error) if !is_only_unsigned(&error));
    Roster::from_bytes(mesh, input).is_ok() || is_parsed
}

fn is_only_unsigned(error: &blindmesh_roster::Error) -> bool {
    matches!(error, blindmesh_roster::Error::BadSignature)
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let sign = |deed| Record::sign(&CAST.signers[ADMIN], CAST.roster.heads().clone(), deed).unwrap();
    let records = CAST.roster.records().cloned().chain(sample_deeds().into_iter().map(sign));
    records.map(|record| record.bytes().to_vec()).chain([founding().to_bytes()]).collect()
}

/// What lies behind a record's signature: up to three deeds, each signed by whom its first byte names, as
/// one who has seen the deeds before it or as one who has not.
pub fn deeds(input: &[u8]) -> bool {
    static RECOVERY: LazyLock<Signer> = LazyLock::new(|| CAST.recovery.signer());
    let mut roster = CAST.roster.clone();
    for (&how, deed) in Input(input).pieces().take(3).filter_map(<[u8]>::split_first) {
        let Ok(deed) = minicbor::decode::<Deed>(deed) else { continue };
        let signer = *pick(&[&CAST.signers[ADMIN], &RECOVERY, &CAST.signers[STRANGER]], how >> 1);
        let parents = if how & 1 == 0 { roster.heads() } else { CAST.roster.heads() }.clone();
        if let Ok(record) = Record::sign(signer, parents, deed) {
            _ = roster.merge(&[record.bytes().clone()], true);
        }
    }
    for id in CAST.signers[..=crate::STRANGER].iter().map(|signer| signer.id()) {
        _ = (roster.trusted(id), roster.proof_for(id));
    }
    roster.heads() != CAST.roster.heads()
}

pub fn deed_seeds() -> Vec<Vec<u8>> {
    let signed_by = |who: u8, deed: &Deed| [vec![who << 1], minicbor::to_vec(deed).unwrap()].concat();
    let seeds = |deed: &Deed| [piece(&signed_by(0, deed)), last_piece(&signed_by(1, deed))];
    sample_deeds().iter().flat_map(seeds).collect()
}

fn sample_deeds() -> Vec<Deed> {
    let tips = vec![Tip { start: 0, end: 1, id: FORGED.batch.id() }];
    let trusted = vec![Trust { machine: CAST.signers[GATEWAY].id(), tips: tips.into() }];
    let seats = vec![Seat { id: CAST.signers[ADMIN].id(), role: Role::Analyst, admin: true }];
    let objects = Objects::from([ObjectId::of(&FORGED.body)]);
    vec![
        Deed::Admit { admin: false, machines: vec![CAST.requests[STRANGER].profile()] },
        Deed::Remove { targets: trusted.clone() },
        Deed::Restate { seats, trusted: trusted.clone() },
        Deed::Generation { key: CAST.recovery.sealing_key() },
        Deed::Vouch { trusted },
        Deed::Retract { objects: objects.clone(), places: None },
        Deed::Restore { objects },
    ]
}

/// A line; what a line holds; and a request for the same that has its machine's consent.
pub fn request(input: &[u8]) -> bool {
    _ = String::from_utf8_lossy(input).parse::<Request>();
    _ = armored("blindmesh-request-1:", input).parse::<Request>();
    let Ok(Profile { role, name, site, address, sealing_key, .. }) = minicbor::decode(input) else {
        return false;
    };
    let key = CAST.signers[STRANGER].key();
    Request::new(key, role, &name, address.as_deref(), site.as_deref(), sealing_key).is_ok()
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let lines = [ADMIN, ARCHIVES[0], GATEWAY].map(|who| CAST.requests[who].to_string());
    lines.iter().map(|line| unarmored(line)).chain([lines[2].clone().into()]).collect()
}

/// A line, and what a line holds.
pub fn ticket(input: &[u8]) -> bool {
    _ = String::from_utf8_lossy(input).parse::<Ticket>();
    !matches!(armored("blindmesh-ticket-1:", input).parse::<Ticket>(), Err(error) if !is_only_unsigned(&error))
}

pub fn ticket_seeds() -> Vec<Vec<u8>> {
    let ticket = |envelopes| unarmored(&Ticket { roster: founding(), envelopes }.to_string());
    vec![ticket(Vec::new()), ticket(vec![note()])]
}

fn founding() -> Roster {
    Roster::found(&CAST.recovery.signer(), CAST.recovery.sealing_key(), &CAST.requests[ADMIN]).unwrap()
}

fn armored(prefix: &str, bytes: &[u8]) -> String {
    prefix.to_owned() + &URL_SAFE_NO_PAD.encode([bytes, &blake3::hash(bytes).as_bytes()[..8]].concat())
}

fn unarmored(line: &str) -> Vec<u8> {
    let bytes = URL_SAFE_NO_PAD.decode(line.split_once(':').unwrap().1).unwrap();
    bytes[..bytes.len() - 8].to_vec()
}
