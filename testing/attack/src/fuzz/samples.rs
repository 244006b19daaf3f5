//! Valid inputs, for the fuzzer to spoil.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use blindmesh_seal::{Chain, Dot, Heads, Note, ObjectId, SeededEntropy, Signature, Subject};
use blindmesh_store::Run;
use blindmesh_sync::courier::{Entry, Proof};
use blindmesh_sync::wire::*;
use blindmesh_sync::{Nonce, Receipt};
use bytes::Bytes;
use minicbor::bytes::ByteSlice;

use crate::*;

pub static FORGED: LazyLock<Forged> = LazyLock::new(|| Thief::of(STOLEN_GATEWAY).forge(0, None, 10));

/// A frame of each kind of message: those of a quiet mesh, and the rarer ones, about [`FORGED`].
pub static FRAMES: LazyLock<Vec<Bytes>> = LazyLock::new(|| {
    let (mut ring, seen) = (Ring::of(ARCHIVES, |_| {}), Rc::new(RefCell::new(BTreeMap::new())));
    let kinds = Rc::clone(&seen);
    ring.tap = Box::new(move |_, frame| {
        kinds.borrow_mut().insert(frame[..frame.len().min(4)].to_vec(), frame.clone());
        vec![frame]
    });
    for who in [ADMIN, GATEWAY] {
        ring.start(who, |_| {});
        ring.save(who);
    }
    ring.run_for(Duration::from_secs(10));
    let mut rare = FORGED.parcel(Lane::Urgent);
    rare_messages().iter().for_each(|message| put_message(&mut rare, message));
    seen.take().into_values().chain(ring::frames(&rare)).collect()
});

fn rare_messages() -> Vec<Message> {
    let records = || Vec::from_iter(CAST.roster.records().take(2).map(|record| record.bytes().clone()));
    let (batch, id, archive) = (FORGED.batch.reference(), ObjectId::of(&FORGED.body), CAST.signers[4].id());
    let (producer, nonce) = (batch.producer, Nonce([0; 16]));
    let run = Run { start: 0, end: 1, base: None, tip: batch.id };
    let runs = vec![ProducerRuns { producer, runs: vec![run; 2] }];
    let large = Contents::Large { id, size: 300_000 };
    let positions = 0..1;
    let want = Want { number: 1, producer, run, positions, newest_first: false, bodies: true, max_bytes: 9 };
    let queries = [
        Query::Capsules(vec![FORGED.capsule.id()]),
        Query::Range { batch, index: 0, range: 0..1 },
        Query::Published { position: 0, id, end: 1 },
        Query::Ranges(vec![(batch, 0, 0..1)]),
        Query::Runs(vec![producer], None),
        Query::Batches { producer, run, positions: 0..1 },
        Query::Find { id, guest: None },
        Query::Due(None),
        Query::Rewrapped(Serial::default()),
    ];
    let notes = [
        NoteMessage::Push(vec![note().bytes().clone()]),
        NoteMessage::PassOn { archive: producer, notes: vec![note().bytes().clone()] },
        NoteMessage::Compare {
            step: 1,
            digests: vec![blindmesh_sync::wire::PartDigest([1; 16]); 3],
            after: None,
        },
        NoteMessage::WantRewraps(vec![blindmesh_seal::CapsuleId::from_bytes([7; 32])]),
        NoteMessage::Unlike { step: 1, ids: vec![note().id()] },
        NoteMessage::Want { step: 1, ids: vec![note().id()] },
        NoteMessage::Give { step: 1, notes: vec![note().bytes().clone()] },
    ];
    let forward = |contents| {
        let bytes = vec![3; 40].into();
        Message::Forward(blindmesh_sync::wire::Forward {
            producer,
            lane: Lane::Urgent,
            contents,
            offset: 0,
            bytes,
        })
    };
    let others = [
        Message::KnownRecords(CAST.roster.ids().take(1).collect()),
        Message::Records { records: Vec::new(), heads: Some(Heads::default()) },
        Message::Offer {
            lane: Lane::Bulk,
            contents: large,
            offset: 0,
            producer: Some(producer),
            priority: Default::default(),
        },
        Message::Propose { lane: Lane::UrgentLarge, batch, id, size: 300_000 },
        Message::Abort(Lane::Urgent),
        forward(large),
        forward(Contents::Small { first: 0, size: 100 }),
        Message::Pull(batch),
        Message::Collect { batch, from: batch.producer },
        Message::Booked(blindmesh_sync::wire::Booked {
            queue_ms: 1,
            uploads_ms: 1,
            spare_bytes_per_s: 1,
            is_crowded: true,
        }),
        Message::Window(Some(1)),
        Message::Move(1),
        Message::Moving(batch.producer),
        Message::WantParking(100_000),
        Message::Parking(100_000),
        Message::Cut(vec![Contents::Small { first: 0, size: 100 }]),
        Message::WantCut {
            producer: batch.producer,
            parcels: vec![(Contents::Small { first: 0, size: 100 }, 1)],
        },
        Message::Watch(7),
        Message::Silent(7),
        Message::WitnessesAreSilent(vec![7]),
        Message::Resume { contents: large, offset: 1, owner: None },
        Message::Attest(batch),
        Message::Lack(batch.id),
        Message::Decline { batch: batch.id, takes_others: true },
        Message::Answers { answers: Vec::new(), is_last: true },
        Message::Visit {
            challenge: Some(nonce),
            runs: vec![run],
            progress_ms: 0,
            report: None,
            tip: None,
            shown: Some(7),
            witnesses: Some(vec![7]),
            other_ends: None,
            description: None,
        },
        Message::Reports(vec![report()]),
        Message::Removal(
            CAST.roster
                .clone()
                .remove(&CAST.signers[ADMIN], vec![distrust(GATEWAY)])
                .unwrap()
                .bytes()
                .clone(),
            Some(blindmesh_sync::wire::Blobs(records())),
        ),
        Message::Restatement(records().remove(0)),
        Message::WantPast(CAST.roster.ids().collect()),
        Message::Past(records()),
        Message::Envelopes(records()),
        Message::WantEnvelopes,
        Message::Room(1, Default::default()),
        Message::Fill(Box::default(), None),
        Message::Post(blindmesh_sync::wire::Post::WantMail { parts: vec![1], have: vec![7] }),
        Message::Divergences(
            producer,
            vec![blindmesh_sync::wire::Divergence {
                own: run,
                other: run.tip,
                start: run.start,
                end: run.end,
            }],
        ),
        Message::Withdraw(1),
        Message::Frontier(Thief::of(GATEWAY).forge(7, None, 10).batch.bytes().clone()),
        Message::Time(7),
        Message::Shown(7, Some(1_024)),
        Message::Frontier(Bytes::from_static(b"no batch")),
        Message::Progress(1),
        Message::Queue(1),
        Message::Padding(vec![0; 40].into()),
        Message::Speed(1),
        Message::Refer { archives: vec![1, 2], thin_bytes_per_s: Some(1) },
        Message::Probe { nonce, archive, is_refilling: None },
        Message::Have { changes: runs.clone(), fresh: false, of: None },
        Message::Have { changes: runs.clone(), fresh: true, of: Some(archive) },
        Message::Beat { number: 1, is_alone: true },
        Message::Marks { ping: 1, marks: vec![0; 12].into() },
        Message::Explain(vec![0, 7]),
        Message::AskAbout(CAST.signers[GATEWAY].id()),
        Message::FollowLike(vec![blindmesh_sync::wire::PartDigest([0; 16]); 2]),
        Message::HaveLike { same: vec![1], changes: runs.clone() },
        Message::Reach { lost: vec![archive], found: vec![archive] },
        Message::WantReports,
        Message::Alarms(blindmesh_sync::wire::PartDigest([0; 16])),
        Message::Overlaps(vec![(archive, Default::default())]),
        Message::Stranded { archive, runs, witness: None },
        Message::PassOn { number: 1, archive, query: Query::Runs(Vec::new(), None) },
        Message::Want(want),
    ];
    let queries = queries.map(|query| Message::Query { number: 1, query });
    others.into_iter().chain(queries).chain(notes.map(Message::Notes)).collect()
}

pub fn report() -> RelayedReport {
    let backlog = Some(Backlog { first: 1, objects: 2, size_kb: 3, is_forked: Some(true) });
    let report = Some(Report { saved_ago_s: Some(5), backlog, ..Report::default() });
    RelayedReport {
        unsigned_loss: None,
        gateway: CAST.signers[GATEWAY].id(),
        report,
        age_ms: Some(6),
        alarm: None,
    }
}

pub fn note() -> Note {
    let subject = Subject::Rewrap { capsule: FORGED.capsule.id() };
    let (heads, generation) = (CAST.roster.heads(), CAST.roster.current_generation().unwrap());
    Note::sign(&CAST.signers[ADMIN], heads, generation, subject, &vec![0; subject.payload_len()]).unwrap()
}

pub fn frames() -> Vec<Vec<u8>> {
    FRAMES.iter().map(|frame| frame.to_vec()).chain([FORGED.parcel(Lane::Bulk)]).collect()
}

pub fn batches() -> Vec<Vec<u8>> {
    let large = Thief::of(GATEWAY).forge(1, Some(FORGED.batch.id()), 300_000);
    vec![FORGED.batch.bytes().to_vec(), large.batch.bytes().to_vec()]
}

pub fn keys() -> Vec<Vec<u8>> {
    let capsule = &FORGED.capsule;
    let (after, mut entropy) = ([Dot::own(capsule.id(), 300)], SeededEntropy::new([4; 32]));
    let next = Chain::start_after(
        CAST.roster.mesh(),
        capsule.producer(),
        &CAST.roster.audience(),
        &after,
        &mut entropy,
    );
    [
        capsule.to_bytes(),
        capsule.without_reader_seal().to_bytes(),
        next.capsule().to_bytes(),
        note().bytes().clone(),
    ]
    .map(Vec::from)
    .into()
}

pub fn courier_files() -> Vec<Vec<u8>> {
    let (batch, capsule) = (FORGED.batch.bytes(), FORGED.capsule.to_bytes());
    let [signed, capsule, body] = [&batch[..], &capsule, &FORGED.body].map(<&ByteSlice>::from);
    let parcel = minicbor::decode(&minicbor::to_vec((signed, [capsule], body)).unwrap()).unwrap();
    let receipt = Receipt {
        signer: 1,
        signature: Signature::from_bytes([1; 64]).into(),
        heads: None,
        life: None,
        unread: None,
    };
    let entries = [
        Entry::Letter(Ring::of([GATEWAY], |_| {}).engine(GATEWAY).letter(&[])),
        Entry::Piece { size: 9, offset: 0, bytes: batch.clone() },
        Entry::Parcel(parcel),
        Entry::Proof(Proof { batch: batch.clone(), receipts: vec![receipt], crowd: None }),
        Entry::Proof(Proof { batch: batch.clone(), receipts: Vec::new(), crowd: Some(2048) }),
        Entry::End { objects: 1 },
    ];
    entries.iter().flat_map(|entry| [entry.to_bytes(), minicbor::to_vec(entry).unwrap()]).collect()
}
