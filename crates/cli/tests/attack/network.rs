//! An archive's port. The mesh has only three, so every honest object needs the victim's receipt.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use blindmesh_seal::{MachineKey, ObjectId, OsEntropy};
use blindmesh_sync::Nonce;
use blindmesh_sync::wire::{self, Contents, Lane};

use crate::*;

#[test]
fn strangers_who_begin_much_and_finish_nothing_take_bounded_memory() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let victim = &fleet["archive-0"];
    // Four full TLS records of a 65,000-byte ClientHello, whose end never comes.
    let record =
        |payload: &[u8]| [&[22, 3, 1, 0x3e, 0x80], payload, &vec![0; 16_000 - payload.len()]].concat();
    let hello = [record(&[1, 0, 0xfd, 0xe8]), record(&[]), record(&[]), record(&[])].concat();
    let mut sockets = Vec::new();
    raise_file_limit();
    for _ in 0..3_000 {
        let mut socket = TcpStream::connect(victim.address().unwrap()).unwrap();
        _ = socket.write_all(&hello);
        sockets.push(socket);
    }
    let lot = Message::Records { records: vec![vec![0; 1_000_000].into()], heads: None };
    let endless = frames(vec![lot; 5]);
    let strangers: Vec<_> = (0..48)
        .filter_map(|_| Intruder::dial(&MachineKey::generate(&mut OsEntropy), victim).ok())
        .map(Intruder::impatient)
        .map(|mut stream| (stream.write(&endless[..endless.len() - 1]), stream))
        .collect();
    assert!(!strangers.is_empty());
    assert_unharmed(&fleet);
}

#[test]
fn a_stolen_gateways_floods_take_bounded_memory_while_honest_objects_are_replicated() {
    let fleet = Fleet::running(BINARY, 2, 3, 1).unwrap();
    fleet["gateway-1"].stop();
    let (key, victim) = (key_of(&fleet["gateway-1"]), &fleet["archive-0"]);
    let visit = |n: u128| Message::Visit {
        challenge: Some(Nonce(n.to_le_bytes())),
        runs: vec![],
        progress_ms: 0,
        report: None,
        tip: None,
        shown: None,
        witnesses: None,
        other_ends: None,
        description: None,
    };
    let offer = |n: u128| {
        let contents = Contents::Large { id: ObjectId::of(&n.to_le_bytes()), size: 1 << 20 };
        Message::Offer {
            lane: Lane::UrgentLarge,
            contents,
            offset: 0,
            producer: None,
            priority: Default::default(),
        }
    };
    let floods = [
        frames((0..100_000).map(Message::Ping)),
        frames((0..100_000).map(visit)),
        frames((0..2_000).map(offer)),
    ];
    let (is_over, rounds) = (AtomicBool::new(false), AtomicUsize::new(0));
    thread::scope(|scope| {
        for flood in &floods {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    _ = Intruder::dial(&key, victim)
                        .map(Intruder::impatient)
                        .and_then(|mut stream| (0..4).try_for_each(|_| stream.write(flood)));
                    rounds.fetch_add(1, Relaxed);
                }
            });
        }
        let honest = scope.spawn(|| {
            wait_until("the floods to get under way", || Ok(rounds.load(Relaxed) >= 6)).unwrap();
            assert_unharmed(&fleet);
        });
        let verdict = honest.join();
        is_over.store(true, Relaxed);
        verdict.unwrap();
    });
}

#[test]
fn thousands_who_upload_at_once_take_bounded_memory_and_are_all_served() {
    const SIZE: usize = 60_000;
    raise_file_limit();
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (victim, admin) = (&fleet["archive-0"], signer_of(&fleet["analyst-0"]));
    let keys = keys(5_000);
    let mut roster = roster_of(victim);
    let admissions = roster.admit(&admin, &requests(blindmesh_roster::Role::Gateway, &keys), false).unwrap();
    let mut spy = Intruder::dial(&key_of(&fleet["analyst-0"]), victim).unwrap();
    spy.hand_over(&admissions).and_then(|()| spy.settle()).unwrap();
    drop(spy);

    let contents = Contents::Small { first: 0, size: SIZE as u64 };
    let mut upload = frames([Message::Offer {
        lane: Lane::Urgent,
        contents,
        offset: 0,
        producer: None,
        priority: Default::default(),
    }]);
    vec![0; SIZE].chunks(8 << 10).for_each(|chunk| wire::put_data(&mut upload, Lane::Urgent, chunk));
    let (most, rest) = upload.split_at(SIZE - 1_000);
    let mut crowd: Vec<_> =
        keys.iter().map(|key| Intruder::dial_knowing(key, victim, roster.heads()).unwrap()).collect();
    crowd.iter_mut().for_each(|gateway| gateway.write(most).unwrap());
    // Those who have to wait are told that the archive is there, or they would take their bytes elsewhere.
    let progress = |heard| if let Message::Progress(bytes) = heard { Some(bytes) } else { None };
    crowd.iter_mut().for_each(|gateway| _ = gateway.hear(progress).unwrap());

    let end = [rest, &frames([Message::Knock, Message::Abort(Lane::Urgent)])].concat();
    crowd.iter_mut().for_each(|gateway| gateway.write(&end).unwrap());
    for mut gateway in crowd {
        gateway.hear(|heard| progress(heard).filter(|&bytes| bytes == SIZE as u64)).unwrap();
    }
    assert_unharmed(&fleet);
}

#[cfg(target_os = "linux")]
#[test]
fn a_thiefs_idle_gateways_cannot_take_every_place_for_a_connection() {
    use std::process::{Command, Stdio};

    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (victim, thief) = (&fleet["archive-0"], signer_of(&fleet["analyst-0"]));
    victim.stop();
    // That leaves places for 88 connections.
    let with_few_files = |run: &mut Command| {
        let mut shell = Command::new("sh");
        shell.args(["-c", "ulimit -n 600 && exec \"$@\"", "sh"]).arg(run.get_program()).args(run.get_args());
        shell
            .envs(run.get_envs().filter_map(|(key, value)| Some((key, value?))))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
    };
    victim.start_with(with_few_files).unwrap();
    let (keys, mut roster) = (keys(120), roster_of(victim));
    let admissions = roster.admit(&thief, &requests(blindmesh_roster::Role::Gateway, &keys), false).unwrap();
    let mut spy = Intruder::dial(&key_of(&fleet["analyst-0"]), victim).unwrap();
    spy.hand_over(&admissions).and_then(|()| spy.settle()).unwrap();

    let _crowd =
        Vec::from_iter(keys.iter().map(|key| Intruder::dial_knowing(key, victim, roster.heads()).unwrap()));
    assert_unharmed(&fleet);
}
