//! An archive's port. The mesh has only three, so every honest object needs the victim's receipt.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use blindmesh_lab::harness::{Node, wait_until};
use blindmesh_node::Folder;
use blindmesh_seal::{Heads, MachineKey, ObjectId, OsEntropy};
use blindmesh_sync::Nonce;
use blindmesh_sync::wire::{self, Contents, Lane, Message};
use rustls::{ClientConnection, Connection, StreamOwned};

use crate::*;

fn key_of(node: &Node) -> MachineKey {
    Folder::new(node.dir()).machine_key().unwrap()
}

/// Connects with any key, and says `Hello`.
fn break_in(key: &MachineKey, victim: &Node) -> io::Result<StreamOwned<ClientConnection, TcpStream>> {
    let Ok(Connection::Client(tls)) = tls::Tls::new(key).unwrap().client(key_of(victim).id()) else {
        unreachable!("it is a client")
    };
    let socket = TcpStream::connect(victim.address().unwrap())?;
    socket.set_write_timeout(Some(Duration::from_millis(500)))?;
    let mesh = Folder::new(victim.dir()).profile().unwrap().mesh.unwrap();
    let mut stream = StreamOwned::new(tls, socket);
    stream.write_all(&frames([Message::Hello { version: wire::VERSION, mesh, heads: Heads::default() }]))?;
    Ok(stream)
}

fn frames(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut out = Vec::new();
    messages.into_iter().for_each(|message| wire::put_message(&mut out, &message));
    out
}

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
        .filter_map(|_| break_in(&MachineKey::generate(&mut OsEntropy), victim).ok())
        .map(|mut stream| (stream.write_all(&endless[..endless.len() - 1]), stream))
        .collect();
    assert!(!strangers.is_empty());
    assert_unharmed(&fleet);
}

fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

#[test]
fn a_stolen_gateways_floods_take_bounded_memory_while_honest_objects_are_replicated() {
    let fleet = Fleet::running(BINARY, 2, 3, 1).unwrap();
    fleet["gateway-1"].stop();
    let (key, victim) = (key_of(&fleet["gateway-1"]), &fleet["archive-0"]);
    let visit =
        |n: u128| Message::Visit { challenge: Some(Nonce(n.to_le_bytes())), runs: vec![], progress_ms: 0 };
    let offer = |n: u128| {
        let contents = Contents::Large { id: ObjectId::of(&n.to_le_bytes()), size: 1 << 20 };
        Message::Offer { lane: Lane::UrgentLarge, contents, offset: 0, producer: None }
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
                    _ = break_in(&key, victim)
                        .and_then(|mut stream| (0..4).try_for_each(|_| stream.write_all(flood)));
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
