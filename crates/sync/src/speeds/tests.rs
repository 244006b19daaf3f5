use super::*;
use crate::kit::{self, ARCHIVES, GATEWAYS, Kit};
use crate::wire::Frame;

const MBIT: u64 = 125_000;
const ROUND_TRIP: Duration = Duration::from_millis(60);

/// The first archive, connected to the four others.
struct Archive {
    kit: Kit,
    speeds: Speeds,
    peers: Vec<ConnId>,
    /// Those that hold no objects. The rest hold a thousand.
    empty: Vec<MachineId>,
}

impl Archive {
    fn new(declared: Option<u64>) -> Self {
        let (mut kit, mut speeds) = (Kit::new(ARCHIVES[0]), Speeds::default());
        kit.config.uplink_bytes_per_s = declared;
        let peers: Vec<_> = ARCHIVES[1..].iter().map(|name| kit.connect(name)).collect();
        speeds.start(&mut kit.cx());
        Self { kit, speeds, peers, empty: Vec::new() }
    }

    fn keep_house(&mut self) {
        self.speeds
            .keep_house(&mut self.kit.cx(), |id| Some(if self.empty.contains(&id) { 0 } else { 1_000 }));
    }

    fn hear(&mut self, theirs: [u64; 4]) {
        for (&conn, speed) in self.peers.iter().zip(theirs) {
            self.speeds.on_speed(conn, speed).unwrap();
        }
        self.keep_house();
    }

    fn referred(&mut self) -> Vec<&'static str> {
        let archives = match self.speeds.referral(&self.kit.cx(), kit::id(GATEWAYS[0])) {
            Some(Message::Refer { archives, .. }) => archives,
            _ => Vec::new(),
        };
        ARCHIVES.into_iter().filter(|name| archives.contains(&key_prefix(kit::id(name)))).collect()
    }

    /// Plays half a minute on a line. The first peer acknowledges each piece this often. Gives the bytes sent.
    fn play(&mut self, bytes_per_s: u64, first_peers_replies: usize) -> u64 {
        let (end, mut sent_bytes) = (self.kit.now + Duration::from_secs(30), 0);
        while self.kit.now < end {
            self.keep_house();
            let pieces = self.take_pieces();
            self.kit.advance(ROUND_TRIP);
            for (conn, burst, bytes) in pieces {
                sent_bytes += bytes;
                self.kit.advance(Duration::from_micros(bytes * 1_000_000 / bytes_per_s));
                for _ in 0..if conn == self.peers[0] { first_peers_replies } else { 1 } {
                    self.speeds.on_padding_received(&mut self.kit.cx(), conn, burst).unwrap();
                }
            }
        }
        sent_bytes
    }

    fn take_pieces(&mut self) -> Vec<(ConnId, u64, u64)> {
        let mut pieces = Vec::new();
        for &conn in self.peers.iter().chain(&self.peers) {
            let mut out = Vec::new();
            self.speeds.transmit(conn, &mut out);
            for frame in kit::frames(&out) {
                let Frame::Message(Message::Padding { burst, bytes }) = frame else { panic!("{frame:?}") };
                pieces.push((conn, burst, bytes.len() as u64));
            }
        }
        pieces
    }

    fn mbit(&self) -> u64 {
        (self.speeds.ours.unwrap() + MBIT / 2) / MBIT
    }
}

#[test]
fn a_trial_finds_the_speed_with_three_seconds_of_a_thin_line_or_three_megabytes_of_a_fast_one() {
    for (mbit, found) in [(1, 1), (10, 10), (1000, 64)] {
        let mut archive = Archive::new(None);
        let sent_bytes = archive.play(mbit * MBIT, 1);
        assert_eq!(archive.mbit(), found);
        assert!(sent_bytes <= (3 * mbit * MBIT).min(3_000_000), "{sent_bytes} at {mbit}");
    }
}

#[test]
fn a_peer_that_lies_about_padding_makes_a_line_look_neither_thin_nor_fast() {
    let (mut fast, mut thin) = (Archive::new(None), Archive::new(None));
    fast.play(1000 * MBIT, 0);
    thin.play(10 * MBIT, 1000);
    assert_eq!([fast.mbit(), thin.mbit()], [64, 10]);
}

#[test]
fn one_bad_trial_does_not_lower_the_speed_and_two_do() {
    let mut archive = Archive::new(None);
    let found = [1000, 2, 2].map(|mbit| {
        archive.play(mbit * MBIT, 1);
        archive.kit.advance(TRIAL_EVERY);
        archive.mbit()
    });
    assert_eq!(found, [64, 64, 2]);
}

#[test]
fn no_padding_goes_to_or_from_an_archive_that_is_refilling() {
    for empty in [&ARCHIVES[..1], &ARCHIVES[3..]] {
        let mut archive = Archive::new(None);
        archive.empty = empty.iter().map(|name| kit::id(name)).collect();
        assert_eq!(archive.play(10 * MBIT, 1), 0);
        archive.empty.clear();
        assert_eq!(archive.play(10 * MBIT, 1), 0);
        archive.kit.advance(AFTER_REFILL);
        assert!(archive.play(10 * MBIT, 1) > 0);
    }
}

#[test]
fn a_declared_speed_is_not_measured() {
    let mut archive = Archive::new(Some(3 * MBIT));
    assert_eq!((archive.play(1000 * MBIT, 1), archive.mbit()), (0, 3));
}

#[test]
fn a_thin_archive_refers_only_to_fast_ones_that_it_can_reach() {
    let mut archive = Archive::new(Some(10 * MBIT));
    archive.hear([500 * MBIT, 10 * MBIT, 50 * MBIT, 500 * MBIT]);
    assert_eq!(archive.referred(), [ARCHIVES[1], ARCHIVES[3], ARCHIVES[4]]);
    assert_eq!(archive.peers.iter().filter(|&&conn| archive.speeds.is_thin(conn)).count(), 1);

    archive.kit.disconnect(archive.peers[0]);
    archive.keep_house();
    assert_eq!(archive.referred(), [""; 0]);
}

#[test]
fn two_liars_cannot_make_an_honest_line_look_thin_and_no_number_can_an_ample_one() {
    for (ours, theirs) in [(MBIT, [u64::MAX, u64::MAX, MBIT, MBIT]), (17 * MBIT, [u64::MAX; 4])] {
        let mut archive = Archive::new(Some(ours));
        archive.hear(theirs);
        assert_eq!(archive.referred(), [""; 0]);
        assert!(!archive.peers.iter().any(|&conn| archive.speeds.is_thin(conn)));
    }
}
