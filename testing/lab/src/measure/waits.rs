//! How long each new object waited, and how long its link alone would have needed.

use std::time::{Duration, Instant};

use blindmesh_links::Link;

use super::{Lines, Spread};
use crate::dataset::{Dataset, Phase};
use crate::record::{Book, Fate, Record, Save};
use crate::workload::{Name, Workload};

const ROUND_TRIPS: u32 = 4;
/// The largest object that counts as a fresh reading.
const FRESH_BYTES: u64 = 64 << 10;

/// One object's wait.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    /// Infinite if it was never replicated.
    pub wait_s: f64,
    /// Its floor.
    pub floor_s: f64,
    /// If it is a fresh reading, its wait less its own bytes over the rate and the link's outages.
    pub fresh_wait_s: Option<f64>,
    /// When it was saved, if it was a live write on a gateway that had connected.
    pub live_at: Option<Instant>,
    start: Instant,
    bytes: u64,
    round_trips: Duration,
}

impl Wait {
    /// When it began.
    pub fn start(&self) -> Instant {
        self.start
    }

    /// Its first `most_s` seconds.
    pub fn cut_at(&self, most_s: f64) -> Self {
        Self { wait_s: self.wait_s.min(most_s), floor_s: self.floor_s.min(most_s), ..*self }
    }
}

/// The waits of each gateway, in the order in which its objects were replicated.
#[derive(Debug)]
pub struct Waits(Vec<Vec<Wait>>);

impl Waits {
    /// Reads them from the record. `disk` is the floor of gateways whose rate has no limit.
    pub fn new(workload: &Workload, dataset: &Dataset, record: &Record, disk: Duration) -> Self {
        let archives = workload.listening_archives();
        let nearest_archive = archives.map(|name| workload.link_of(name).rtt).min().unwrap_or_default();
        let of_gateway = |(number, book): (usize, &Book)| {
            let mut link = workload.link_of(Name::gateway(number)).upward();
            link.rtt += nearest_archive;
            waits_of(book, link, disk, |object| dataset.size(object))
        };
        Self(record.books().enumerate().map(|(number, book)| of_gateway((number, &book))).collect())
    }

    /// Every wait.
    pub fn iter(&self) -> impl Iterator<Item = &Wait> {
        self.0.iter().flatten()
    }

    /// Each gateway's number, and its waits.
    pub fn by_gateway(&self) -> impl Iterator<Item = (usize, &[Wait])> {
        self.0.iter().map(Vec::as_slice).enumerate()
    }

    /// Each object's floor, or what the archives' lines need for it if that is more.
    ///
    /// The lines take the objects of all gateways in the order in which their waits began.
    pub fn floors_with(&self, lines: &Lines) -> Vec<f64> {
        let mut waits: Vec<_> = self.iter().collect();
        waits.sort_by(|a, b| a.start.cmp(&b.start).then(a.wait_s.total_cmp(&b.wait_s)));
        let mut free = waits.first().map(|first| first.start);
        let floor_s = |wait: &Wait| {
            free = free.and_then(|free| lines.done(free.max(wait.start), wait.bytes));
            let needed_s = free.map(|done| (done - wait.start + wait.round_trips).as_secs_f64());
            // What the lines can never carry is excused by no floor.
            needed_s.map_or(wait.floor_s, |needed_s| needed_s.max(wait.floor_s))
        };
        waits.into_iter().map(floor_s).collect()
    }

    /// The gateway whose last wait is the largest multiple of its last floor, and that multiple.
    pub fn worst_gateway(&self) -> Option<(Name, f64)> {
        let ratio = |(number, waits): (usize, &Vec<Wait>)| {
            waits.last().map(|last| (Name::gateway(number), last.wait_s / last.floor_s))
        };
        self.0.iter().enumerate().filter_map(ratio).max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// The p99 wait of the live writes that were saved at certain times, in milliseconds.
    pub fn live_p99_ms(&self, when: impl Fn(Instant) -> bool) -> Option<f64> {
        let chosen = self.iter().filter(|wait| wait.live_at.is_some_and(&when));
        Spread::of(chosen.map(|wait| wait.wait_s * 1e3)).map(|spread| spread.p99)
    }
}

fn waits_of(book: &Book, link: Link, disk: Duration, size: impl Fn(usize) -> u64) -> Vec<Wait> {
    let replicated = book.replicated().filter(|save| save.phase != Phase::History);
    let stuck = book.saves().iter().filter(|save| save.fate == Fate::Waiting);
    let newest_of_backlog =
        book.saves().iter().rfind(|save| save.phase == Phase::Backlog).map(|save| save.id);
    let is_fresh = |save: &Save| {
        (save.phase == Phase::Live || Some(save.id) == newest_of_backlog) && size(save.object) <= FRESH_BYTES
    };
    // When an ideal link would be done with all that came before. A backlog keeps it busy from the
    // first connect; a live write that finds it idle owes nothing to the objects before it.
    let (mut link_free, mut all_so_far) = (None::<Instant>, Duration::ZERO);
    let wait = |save: &Save| {
        let connected = book.first_connect().unwrap_or(save.at);
        let start = connected.max(save.at);
        let own =
            link.bits_per_s.map(|rate| Duration::from_secs_f64(size(save.object) as f64 * 8.0 / rate as f64));
        let carrying = own.map_or(disk, |own| {
            all_so_far += own;
            let done = *link_free.insert(link_free.map_or(start, |free| free.max(start)) + own);
            // An object that a later one overtook owes it its bytes, and not the time until it was saved.
            all_so_far.min(done - start)
        });
        let (wait_s, down) = match save.fate {
            Fate::Replicated { at, .. } => ((at - start).as_secs_f64(), book.down_between(start, at)),
            _ => (f64::INFINITY, Duration::ZERO),
        };
        Wait {
            wait_s,
            floor_s: (link.rtt * ROUND_TRIPS + carrying + down).as_secs_f64(),
            fresh_wait_s: is_fresh(save)
                .then(|| (wait_s - (own.unwrap_or_default() + down).as_secs_f64()).max(0.0)),
            live_at: (save.phase == Phase::Live && save.at >= connected).then_some(save.at),
            start,
            bytes: size(save.object),
            round_trips: link.rtt * ROUND_TRIPS,
        }
    };
    replicated.chain(stuck).map(wait).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Id;
    use crate::record::Claim;

    #[test]
    fn the_floor_is_four_round_trips_the_payload_so_far_and_the_outages() {
        let (mut book, start) = (Book::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let replicate = |book: &mut Book, object, second| {
            book.claimed(Claim { at: at(second), ids: vec![Id([object; 32])], holders: Vec::new() });
        };
        (0..4).for_each(|object| book.saved(object.into(), Id([object; 32]), Phase::Backlog, at(0)));
        book.link_changed(at(10), true);
        replicate(&mut book, 1, 15);
        book.link_changed(at(16), false);
        book.link_changed(at(23), true);
        replicate(&mut book, 0, 30);
        book.lose(|save| save.object == 3);

        let link = Link::new(Duration::from_millis(500), Some(8_000));
        let waits = waits_of(&book, link, Duration::ZERO, |object| 1_000 * (object as u64 + 1));
        let pairs: Vec<_> = waits.iter().map(|wait| (wait.wait_s, wait.floor_s)).collect();
        assert_eq!(pairs, [(5.0, 2.0 + 2.0), (20.0, 2.0 + 3.0 + 7.0), (f64::INFINITY, 2.0 + 6.0)]);
    }

    #[test]
    fn gateways_share_the_archives_lines_and_a_late_write_owes_them_nothing() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let gateway = |saved, replicated| {
            let mut book = Book::default();
            book.link_changed(at(0), true);
            book.saved(0, Id([0; 32]), Phase::Live, at(saved));
            book.claimed(Claim { at: at(replicated), ids: vec![Id([0; 32])], holders: Vec::new() });
            waits_of(&book, Link::new(Duration::from_millis(250), Some(8_000)), Duration::ZERO, |_| 3_000)
        };
        let waits = Waits(vec![gateway(0, 9), gateway(50, 60), gateway(0, 70), gateway(0, 5)]);
        let mut lines = Lines::default();
        lines.change(start, &[Link::new(Duration::ZERO, Some(12_000)); 3]);
        assert_eq!(waits.floors_with(&lines), [1.0 + 3.0, 1.0 + 4.0, 1.0 + 6.0, 1.0 + 3.0]);
    }

    #[test]
    fn fresh_readings_are_the_newest_of_the_backlog_and_the_small_live_writes() {
        let (mut book, start) = (Book::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let saves = [(Phase::Backlog, 0), (Phase::Backlog, 0), (Phase::Live, 20), (Phase::Live, 20)];
        for (object, (phase, second)) in (0..).zip(saves) {
            book.saved(object.into(), Id([object; 32]), phase, at(second));
        }
        for (second, up) in [(10, true), (12, false), (17, true)] {
            book.link_changed(at(second), up);
        }
        book.claimed(Claim { at: at(30), ids: (0..4).map(|it| Id([it; 32])).collect(), holders: Vec::new() });

        let size = |object| if object == 3 { FRESH_BYTES + 1 } else { 2_000 };
        let waits = waits_of(&book, Link::new(Duration::from_secs(1), Some(8_000)), Duration::ZERO, size);
        let fresh: Vec<_> = waits.iter().map(|wait| wait.fresh_wait_s).collect();
        assert_eq!(fresh, [None, Some(20.0 - 2.0 - 5.0), Some(10.0 - 2.0), None]);
    }

    #[test]
    fn being_overtaken_by_a_late_write_does_not_excuse_a_stalled_object() {
        let (mut book, start) = (Book::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let ids = [Id([0; 32]), Id([1; 32])];
        book.link_changed(at(0), true);
        book.saved(0, ids[0], Phase::Backlog, at(0));
        book.saved(1, ids[1], Phase::Live, at(50));
        book.claimed(Claim { at: at(60), ids: vec![ids[1], ids[0]], holders: Vec::new() });

        let link = Link { bits_per_s: Some(8_000), ..Link::default() };
        let waits = waits_of(&book, link, Duration::ZERO, |_| 1_000);
        let pairs: Vec<_> = waits.iter().map(|wait| (wait.wait_s, wait.floor_s)).collect();
        assert_eq!(pairs, [(10.0, 1.0), (60.0, 2.0)]);
    }
}
