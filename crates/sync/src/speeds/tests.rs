use super::*;
use crate::kit::{self, ARCHIVES, GATEWAYS, Kit};
use crate::statement::key_prefix;

const MBIT: u64 = 125_000;

/// The first archive, connected to the four others.
struct Archive {
    kit: Kit,
    speeds: Speeds,
    peers: Vec<ConnId>,
}

impl Archive {
    fn new(declared: Option<u64>) -> Self {
        let (mut kit, mut speeds) = (Kit::new(ARCHIVES[0]), Speeds::default());
        kit.config.uplink_bytes_per_s = declared;
        let peers: Vec<_> = ARCHIVES[1..].iter().map(|name| kit.connect(name)).collect();
        speeds.start(&mut kit.cx());
        Self { kit, speeds, peers }
    }

    fn keep_house(&mut self) {
        self.speeds.keep_house(&mut self.kit.cx(), &Uplink::default());
    }

    /// A heartbeat from each of the others, with how many objects we and they then claim.
    fn hear_heartbeats(&mut self, ours: u64, theirs: [u64; 4]) {
        for (&conn, theirs) in self.peers.iter().zip(theirs) {
            self.speeds.on_heartbeat(self.kit.cx().now, conn, ours, theirs);
        }
    }

    fn hear(&mut self, theirs: [u64; 4]) {
        for (&conn, speed) in self.peers.iter().zip(theirs) {
            self.speeds.on_speed(conn, speed);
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

    /// Whether padding is offered within a few seconds.
    fn pads(&mut self) -> bool {
        self.kit.advance(Duration::from_secs(4));
        self.keep_house();
        self.peers.iter().any(|&conn| self.speeds.has_padding_for(conn))
    }
}

#[test]
fn no_padding_goes_to_or_from_an_archive_that_refills_even_before_the_first_housekeeping() {
    for (ours, theirs) in [(0, [1_000; 4]), (1_000, [1_000, 1_000, 0, 0])] {
        let mut archive = Archive::new(None);
        archive.hear_heartbeats(ours, theirs);
        archive.hear_heartbeats(1_000, [1_000; 4]);
        assert!(!archive.pads());
        archive.kit.advance(AFTER_REFILL);
        assert!(archive.pads());
    }
}

#[test]
fn padding_waits_for_heartbeats_that_show_no_refill() {
    let mut archive = Archive::new(None);
    assert!(!archive.pads());
    archive.hear_heartbeats(1_000, [990; 4]);
    assert!(archive.pads());
}

#[test]
fn a_declared_speed_is_not_measured() {
    let mut archive = Archive::new(Some(3 * MBIT));
    archive.hear_heartbeats(1_000, [1_000; 4]);
    assert_eq!((archive.pads(), archive.speeds.ours), (false, Some(3 * MBIT)));
}

#[test]
fn a_thin_archive_refers_only_to_fast_ones_that_it_can_reach() {
    let mut archive = Archive::new(Some(10 * MBIT));
    archive.hear([500 * MBIT, 10 * MBIT, 50 * MBIT, 500 * MBIT]);
    assert_eq!(archive.referred(), [ARCHIVES[1], ARCHIVES[3], ARCHIVES[4]]);
    assert_eq!(archive.peers.iter().filter(|&&conn| archive.speeds.is_thin(conn)).count(), 1);

    archive.kit.disconnect(archive.peers[0]);
    archive.keep_house();
    let named = archive.referred();
    assert!(!named.contains(&ARCHIVES[1]), "it is out of reach");
    assert!(named.contains(&ARCHIVES[0]), "too few are fast now for this one to be thin");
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

#[test]
fn a_stand_in_names_the_keepers_and_a_thin_keeper_names_no_fast_stand_in() {
    let mut stand_ins = 0;
    for me in ARCHIVES {
        let (mut kit, mut speeds, gateway) = (Kit::new(me), Speeds::default(), kit::id(GATEWAYS[0]));
        kit.set_copies(3);
        for name in ARCHIVES.into_iter().filter(|&name| name != me) {
            let is_keeper = kit.shares.is_keeper(gateway, kit::id(name));
            speeds.on_speed(kit.connect(name), if is_keeper { MBIT } else { 50 * MBIT });
        }
        (speeds.ours, speeds.thin_up_to) = (Some(MBIT), Some(MBIT));
        let Some(Message::Refer { mut archives, .. }) = speeds.referral(&kit.cx(), gateway) else {
            panic!("{me} refers nobody")
        };
        let keepers = ARCHIVES.map(kit::id).into_iter().filter(|&it| kit.shares.is_keeper(gateway, it));
        let mut keepers = Vec::from_iter(keepers.map(key_prefix));
        stand_ins += usize::from(archives[0] != key_prefix(kit::id(me)));
        archives.sort_unstable();
        keepers.sort_unstable();
        assert_eq!(archives, keepers);
    }
    assert_eq!(stand_ins, 2);
}
