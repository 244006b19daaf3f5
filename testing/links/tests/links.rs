//! What both kinds of link promise. A link may never be faster than it is set to be; how close it
//! comes is measured by `examples/accuracy.rs`.

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use blindmesh_links::{Error, Kind, Link, Network, Node, Traffic};
use common::{dial, link, listen};
use rand::RngCore;

const PATIENCE: Duration = Duration::from_secs(60);
/// How long to listen before calling a connection silent.
const SILENCE: Duration = Duration::from_millis(500);

/// A network with a node that dials and a node that listens.
struct Pair {
    network: Network,
    client: Node,
    server: Node,
    listener: TcpListener,
}

impl Pair {
    fn start(kind: Kind) -> Option<Self> {
        let network = match Network::start(kind, 1) {
            Err(error @ Error::CannotApply { .. }) => {
                blindmesh_links::skip_test(error);
                return None;
            }
            started => started.unwrap(),
        };
        let (client, server) = (network.add_node().unwrap(), network.add_node().unwrap());
        Some(Self { listener: listen(&server), network, client, server })
    }

    fn each_kind() -> impl Iterator<Item = Self> {
        [Kind::Stream, Kind::Packet].into_iter().filter_map(Self::start)
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        (dial(&self.client, &self.server, PATIENCE).unwrap(), self.listener.accept().unwrap().0)
    }
}

/// Sends random bytes and the end of the stream, and checks that just those arrive.
fn transfer(mut from: &TcpStream, mut to: &TcpStream, length: usize) {
    let mut sent = vec![0; length];
    rand::rng().fill_bytes(&mut sent);
    let mut received = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| from.write_all(&sent).and_then(|()| from.shutdown(Shutdown::Write)).unwrap());
        to.read_to_end(&mut received).unwrap();
    });
    assert!(sent == received, "sent {length} bytes, and {} others arrived", received.len());
}

fn assert_timed_out<T: std::fmt::Debug>(outcome: std::io::Result<T>) {
    assert!(matches!(outcome.unwrap_err().kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut));
}

fn assert_silent(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(SILENCE)).unwrap();
    assert_timed_out(stream.read(&mut [0]));
}

#[test]
fn bytes_arrive_intact_on_unshaped_fast_and_slow_links() {
    for pair in Pair::each_kind() {
        for shape in [Link::default(), link(10, 1_000_000_000), link(10, 50_000_000)] {
            pair.client.set_link(shape);
            let (near, far) = pair.connect();
            transfer(&near, &far, 3_000_000);
            transfer(&far, &near, 3_000_000);
        }
    }
}

#[test]
fn bytes_stay_in_order_while_the_link_changes() {
    for pair in Pair::each_kind() {
        let (near, far) = pair.connect();
        thread::scope(|scope| {
            let moving = scope.spawn(|| transfer(&near, &far, 30_000_000));
            for shape in [link(20, 200_000_000), Link::default()].into_iter().cycle() {
                pair.client.set_link(shape);
                thread::sleep(Duration::from_millis(3));
                if moving.is_finished() {
                    break;
                }
            }
        });
    }
}

#[test]
fn a_dial_and_an_answer_each_take_both_ends_round_trips() {
    for pair in Pair::each_kind() {
        pair.client.set_link(link(100, 1_000_000));
        pair.server.set_link(link(60, 1_000_000));
        let start = Instant::now();
        let (near, far) = pair.connect();
        assert!(start.elapsed() >= Duration::from_millis(160));
        transfer(&near, &far, 1);
        transfer(&far, &near, 1);
        assert!(start.elapsed() >= Duration::from_millis(320));
    }
}

#[test]
fn dialled_and_accepted_connections_share_a_nodes_rate() {
    for pair in Pair::each_kind() {
        pair.client.set_link(link(10, 8_000_000));
        let listener = listen(&pair.client);
        let dialled = pair.connect();
        let far = dial(&pair.server, &pair.client, PATIENCE).unwrap();
        let accepted = (listener.accept().unwrap().0, far);
        let start = Instant::now();
        thread::scope(|scope| {
            for (near, far) in [&dialled, &accepted] {
                scope.spawn(|| transfer(near, far, 250_000));
            }
        });
        assert!(start.elapsed() >= Duration::from_millis(500));
    }
}

#[test]
fn stream_links_count_exactly_the_payload() {
    for shape in [Link::default(), link(10, 50_000_000)] {
        let pair = Pair::start(Kind::Stream).unwrap();
        pair.client.set_link(shape);
        let (near, far) = pair.connect();
        transfer(&near, &far, 1_234_567);
        transfer(&far, &near, 89);
        assert_eq!(pair.client.traffic(), Traffic { sent: 1_234_567, received: 89 });
        assert_eq!(pair.server.traffic(), Traffic { sent: 89, received: 1_234_567 });
    }
}

#[test]
fn packet_links_count_the_headers_of_every_segment() {
    for shape in [Link::default(), link(10, 50_000_000)] {
        let Some(pair) = Pair::start(Kind::Packet) else { return };
        pair.client.set_link(shape);
        let (near, far) = pair.connect();
        transfer(&near, &far, 1_000 * 1_448);
        assert!(pair.client.traffic().sent >= 1_000 * 1_500);
        assert!(pair.client.traffic().received > 0, "acknowledgements count too");
    }
}

#[test]
fn lost_packets_are_sent_again_and_paid_for() {
    let Some(pair) = Pair::start(Kind::Packet) else { return };
    let (near, far) = pair.connect();
    pair.client.set_link(Link { loss: 0.1, ..Link::default() });
    transfer(&near, &far, 1_000 * 1_448);
    assert!(pair.client.traffic().sent >= 1_050 * 1_500);
}

#[test]
fn a_slow_link_pushes_back_on_its_sender() {
    for pair in Pair::each_kind() {
        pair.client.set_link(link(100, 256_000));
        let (mut near, _far) = pair.connect();
        near.set_write_timeout(Some(SILENCE)).unwrap();
        let accepted = near.write(&vec![0; 8 << 20]).unwrap() as u64;
        assert!(accepted < pair.client.traffic().sent + (256 << 10), "{accepted} bytes were swallowed");
    }
}

#[test]
fn a_cut_is_silent_and_its_connections_never_revive() {
    for pair in Pair::each_kind() {
        let (mut near, far) = pair.connect();
        pair.client.disconnect();
        near.write_all(b"during").unwrap();
        pair.client.connect();
        near.write_all(b"after").unwrap();
        near.shutdown(Shutdown::Write).unwrap();
        assert_silent(&far);
        drop(far);
        assert_silent(&near);

        let (near, far) = pair.connect();
        transfer(&near, &far, 100);
    }
}

#[test]
fn a_new_address_cuts_a_nodes_connections_and_it_can_dial_again_at_once() {
    for pair in Pair::each_kind() {
        let (mut near, far) = pair.connect();
        pair.client.readdress().unwrap();
        near.write_all(b"from the old address").unwrap();
        assert_silent(&far);

        let (near, new_far) = pair.connect();
        transfer(&near, &new_far, 100);
        if pair.client.proxy().is_none() {
            assert_ne!(new_far.peer_addr().unwrap().ip(), far.peer_addr().unwrap().ip());
        }
    }
}

#[test]
fn a_cut_loses_what_was_on_its_way() {
    let one_way = 6 * SILENCE;
    for pair in Pair::each_kind() {
        let (mut near, far) = pair.connect();
        pair.client.set_link(Link { rtt: 2 * one_way, ..Link::default() });
        near.write_all(b"on its way").unwrap();
        assert_silent(&far);
        pair.client.disconnect();
        pair.client.connect();
        far.set_read_timeout(Some(one_way)).unwrap();
        assert_timed_out(far.peek(&mut [0]));
    }
}

#[test]
fn a_dial_hangs_while_either_end_is_cut_off() {
    for pair in Pair::each_kind() {
        for node in [&pair.client, &pair.server] {
            node.disconnect();
            assert_timed_out(dial(&pair.client, &pair.server, SILENCE));
            node.connect();
        }
    }
}

#[test]
fn a_dial_to_a_node_that_is_not_running_is_refused() {
    for pair in Pair::each_kind() {
        let outcome = dial(&pair.server, &pair.client, PATIENCE);
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::ConnectionRefused);
    }
}

#[test]
fn a_reset_reaches_the_other_end() {
    for pair in Pair::each_kind() {
        let (mut near, far) = pair.connect();
        near.write_all(b"never read").unwrap();
        far.peek(&mut [0]).unwrap();
        drop(far);
        assert_eq!(near.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn a_partition_cuts_only_between_its_sides() {
    for pair in Pair::each_kind() {
        let (mut near, far) = pair.connect();
        pair.network.partition(&[vec![pair.client.clone()], vec![pair.server.clone()]]);
        let newcomer = pair.network.add_node().unwrap();
        dial(&newcomer, &pair.server, PATIENCE).expect("a node on no side reaches all");
        newcomer.join_side_of(&pair.server);
        dial(&newcomer, &pair.server, PATIENCE).expect("a node reaches its own side");
        newcomer.join_side_of(&pair.client);
        assert_timed_out(dial(&newcomer, &pair.server, SILENCE));

        pair.network.heal();
        dial(&pair.client, &pair.server, PATIENCE).unwrap();
        near.write_all(b"too late").unwrap();
        assert_silent(&far);
    }
}
