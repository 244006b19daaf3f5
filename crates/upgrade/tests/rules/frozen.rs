//! Bytes that a gateway of this release must meet in every later one. If this fails, mend the code, and never the vectors.

use std::io::Cursor;

use blindmesh_seal::RecordId;
use blindmesh_upgrade::lifeline::{Answer, MOST_BYTES, Malformed, Message, Running};
use blindmesh_upgrade::{
    Card, Ending, Program, Report, Rollout, Setback, Signed, Slot, Slots, Spool, Stage, Stamp, Standing,
    Start, patch,
};

use crate::cast::*;
use crate::power_cuts::Model;

const VECTORS: &str = include_str!("../../../../testing/vectors/lifeline.txt");

fn vector(name: &str) -> Vec<u8> {
    let line = VECTORS.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    hex::decode(line.unwrap_or_default()).unwrap()
}

#[test]
fn the_messages_papers_and_labels_are_written_as_they_were() {
    let release = release(&signer("vault"), 8);
    let (stops, first) = (vec![(id("ben"), 3)], Some([id("weir")].into_iter().collect()));
    let rollout = signed("ada", &Rollout { stops, first, ..rollout("ada", 4, &release) });
    let (program_1, why) = (Program { serial: 1, hash: hash(&program(1)) }, "hung".to_owned());
    let standing = Standing {
        program: program_1,
        platform: PLATFORM.into(),
        stage: Some(Stage::WentBack),
        next_serial: 8,
        why,
        attempt: 7,
    };
    let report = Signed::sign(&signer("weir"), &Report { gateway: id("weir"), number: 2, standing }).unwrap();
    let (blobs, spool) = (|byte| vec![vec![byte].into()], Spool { hash: hash(b"a spool"), size: 5000 });
    let running = Running {
        known_records: vec![RecordId::from_bytes([1; 32])],
        known_rollouts: vec![2],
        reports: blobs(3),
        rollouts: blobs(4),
        reports_after: Some((5, 6)),
        only_first_hand: Some(true),
    };
    let answer = Answer {
        protocol: Some(6),
        records: blobs(1),
        known_rollouts: vec![2],
        rollouts: blobs(3),
        reports: blobs(4),
        place: Some((5, 6)),
    };
    let label_after = |ending| {
        let slots = Slots::new(Model::sound(), 1);
        slots.begin_trial(&may_run(8), 2, true, &mut |to| to.write_all(&program(8))).unwrap();
        let Start::OnTrial(slot, trial) = slots.start() else { panic!("there is no trial") };
        slots.end(slot, trial, ending);
        slots.card().label(Slot::A).unwrap()
    };
    let written = [
        ("stamp", Stamp::line([8, 6, 7, 8], &[PLATFORM]).to_vec()),
        ("charter", roster().records().last().unwrap().bytes().to_vec()),
        ("release", release.bytes().to_vec()),
        ("rollout", rollout),
        ("report", report.bytes().to_vec()),
        ("Running", Message::Running(running).to_frame()),
        ("Rollouts", Message::Rollouts(answer).to_frame()),
        ("WantPatch", Message::WantPatch { spool, offset: 4096, count: 1 }.to_frame()),
        ("Patch", Message::Patch { spool, offset: 4096, pieces: vec![1, 2].into() }.to_frame()),
        ("label-proved", label_after(Ending::Proved)),
        ("label-hung", label_after(Ending::Failed(Setback::Hung))),
    ];
    let differing = written.iter().filter(|(name, bytes)| *bytes != vector(name));
    let lines = String::from_iter(differing.map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes))));
    assert!(lines.is_empty(), "these have changed:\n{lines}");
}

#[test]
fn the_patch_is_applied_as_it_was() {
    let mut new = Vec::new();
    patch::apply(&vector("patch")[..], Cursor::new(b"the river is low"), 18, &mut new).unwrap();
    assert_eq!(new, b"low! the sjver is ");
}

#[test]
fn fields_that_a_later_release_adds_are_passed_over_and_a_long_frame_is_refused_unread() {
    let spool = Spool { hash: hash(b"a spool"), size: 5000 };
    let cbor = minicbor::to_vec((2, (spool, 4096, 1, "more"))).unwrap();
    let frame = [&[0, 0, cbor.len() as u8], &cbor[..]].concat();
    assert!(matches!(
        Message::from_frame(&frame, MOST_BYTES),
        Ok(Some((Message::WantPatch { count: 1, .. }, _)))
    ));
    assert!(matches!(Message::from_frame(&frame[..frame.len() - 1], MOST_BYTES), Ok(None)));
    assert_eq!(Message::from_frame(&[0xff; 3], MOST_BYTES).err(), Some(Malformed));
    let later_stage = minicbor::to_vec(((1, hash(b"")), PLATFORM, 99, 8, "why", 7)).unwrap();
    assert_eq!(minicbor::decode::<Standing>(&later_stage).unwrap().stage, None);
}

#[test]
fn no_change_to_any_of_these_bytes_makes_a_decoder_panic() {
    let all = VECTORS.lines().skip(1).map(|line| vector(line.split(' ').next().unwrap()));
    for (bytes, value) in
        all.flat_map(|bytes| [0, 0x1b, 0x5b, 0x9b, 0x9f, 0xff].map(|it| (bytes.clone(), it)))
    {
        for at in 0..bytes.len() {
            let changed = [&bytes[..at], &[value], &bytes[at + 1..]].concat();
            let is_a_frame = Message::from_frame(&changed, MOST_BYTES).is_ok_and(|it| it.is_some());
            let is_a_paper = Signed::<Report>::stored(&changed).is_some()
                | minicbor::decode::<Rollout>(&changed).is_ok()
                | minicbor::decode::<blindmesh_upgrade::Release>(&changed).is_ok();
            assert!(
                [is_a_frame, is_a_paper, Stamp::find(&changed).is_some()].iter().filter(|it| **it).count()
                    <= 1
            );
        }
    }
}
