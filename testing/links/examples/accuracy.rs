//! Measures both kinds of link against the ideal, with plain TCP:
//! `cargo run --release -p blindmesh-links --example accuracy [packet] [--only=CASE]`.
//!
//! Each sender dials, sends its bytes and waits for a one-byte answer. Ideally that takes two round
//! trips, plus the bytes over the rate.

#[path = "../tests/common/mod.rs"]
mod common;

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use blindmesh_links::{Error, Kind, Link, Network, Node};
use common::{dial, link, listen};

const BLOCK_BYTES: usize = 256 << 10;

struct Case {
    name: &'static str,
    senders: usize,
    receivers: usize,
    sender_link: Link,
    receiver_link: Link,
    bytes_each: usize,
}

fn cases() -> Vec<Case> {
    let (radio, cell, fibre) = (link(600, 256_000), link(120, 4_000_000), link(30, 1_000_000_000));
    let (lossy, none) = (Link { loss: 0.02, ..radio }, Link::default());
    let case = |name, senders, receivers, sender_link, receiver_link, bytes_each| Case {
        name,
        senders,
        receivers,
        sender_link,
        receiver_link,
        bytes_each,
    };
    vec![
        case("one byte by radio", 1, 1, radio, fibre, 1),
        case("radio", 1, 1, radio, fibre, 200_000),
        case("radio, 2% loss", 30, 1, lossy, fibre, 200_000),
        case("down to a radio", 1, 1, fibre, radio, 200_000),
        case("970 radios", 970, 30, radio, fibre, 200_000),
        case("970 at 4 Mbit/s", 970, 30, cell, fibre, 2_000_000),
        case("100 Mbit/s, no delay", 1, 1, link(0, 100_000_000), none, 40_000_000),
        case("1 Gbit/s", 1, 1, fibre, fibre, 400_000_000),
        case("29 into 1 Gbit/s", 29, 1, fibre, fibre, 15_000_000),
        case("30 pairs at 1 Gbit/s", 30, 30, fibre, fibre, 400_000_000),
        case("unshaped", 1, 1, none, none, 4_000_000_000),
        case("970 unshaped", 970, 30, none, none, 20_000_000),
    ]
}

fn main() -> Result<(), Error> {
    let kind =
        if std::env::args().any(|argument| argument == "packet") { Kind::Packet } else { Kind::Stream };
    println!("{kind:?} links             ideal s  slowest s   ratio     MB/s  link/payload  CPU s");
    let only = std::env::args().find_map(|argument| argument.strip_prefix("--only=").map(String::from));
    let wanted = |case: &&Case| only.as_ref().is_none_or(|name| case.name == name);
    cases().iter().filter(wanted).try_for_each(|case| measure(kind, case))
}

fn measure(kind: Kind, case: &Case) -> Result<(), Error> {
    let network = Network::start(kind, 1)?;
    let add = |link| network.add_node().inspect(|node| node.set_link(link));
    let senders = (0..case.senders).map(|_| add(case.sender_link)).collect::<Result<Vec<_>, _>>()?;
    let receivers = (0..case.receivers).map(|_| add(case.receiver_link)).collect::<Result<Vec<_>, _>>()?;
    let listeners: Vec<_> = receivers.iter().map(listen).collect();
    let start = Barrier::new(case.senders);
    let slowest = thread::scope(|scope| {
        let spawn = |(index, sender)| {
            let (receiver, listener) =
                (&receivers[index % case.receivers], &listeners[index % case.receivers]);
            let start = &start;
            scope.spawn(move || receive(listener, case.bytes_each));
            scope.spawn(move || send(start, sender, receiver, case.bytes_each))
        };
        let running: Vec<_> = senders.iter().enumerate().map(spawn).collect();
        running.into_iter().map(|sender| sender.join().unwrap().as_secs_f64()).fold(0.0, f64::max)
    });

    let payload = (case.senders * case.bytes_each) as f64;
    let on_links: u64 = senders.iter().map(|node| node.traffic().total()).sum();
    let ideal = ideal_s(case);
    let ratio = if ideal > 0.0 { format!("{:.3}", slowest / ideal) } else { "-".into() };
    println!(
        "{:<24}{ideal:>8.3}{slowest:>11.3}{ratio:>8}{:>9.1}{:>14.3}{:>7.2}",
        case.name,
        payload / slowest / 1e6,
        on_links as f64 / payload,
        network.cpu_time().as_secs_f64(),
    );
    Ok(())
}

fn ideal_s(case: &Case) -> f64 {
    let time =
        |link: Link, bytes: usize| link.bits_per_s.map_or(0.0, |rate| 8.0 * bytes as f64 / rate as f64);
    let into_each = case.bytes_each * case.senders.div_ceil(case.receivers);
    let rtt = case.sender_link.rtt + case.receiver_link.rtt;
    2.0 * rtt.as_secs_f64() + time(case.sender_link, case.bytes_each).max(time(case.receiver_link, into_each))
}

fn send(start: &Barrier, from: &Node, to: &Node, bytes: usize) -> Duration {
    let block = vec![0; BLOCK_BYTES];
    start.wait();
    let started = Instant::now();
    let mut stream = dial(from, to, Duration::from_secs(120)).unwrap();
    for offset in (0..bytes).step_by(BLOCK_BYTES) {
        stream.write_all(&block[..BLOCK_BYTES.min(bytes - offset)]).unwrap();
    }
    stream.read_exact(&mut [0]).unwrap();
    started.elapsed()
}

fn receive(listener: &TcpListener, bytes: usize) {
    let mut block = vec![0; BLOCK_BYTES];
    let (mut stream, _) = listener.accept().unwrap();
    for offset in (0..bytes).step_by(BLOCK_BYTES) {
        stream.read_exact(&mut block[..BLOCK_BYTES.min(bytes - offset)]).unwrap();
    }
    stream.write_all(&[1]).unwrap();
}
