//! What a reader makes of two cards whose saves nothing orders, with each label written by hand.

use blindmesh_seal::{BatchId, BatchRef, Displaces, Era, EraId, Heard, Label, Marks, ObjectId, Part, Point};
use tempfile::TempDir;

use crate::gateway::PRODUCER;
use crate::oracle::Oracle;
use crate::record::{id_bytes, index_of};

struct Cards {
    oracle: Oracle,
    /// How many objects each has saved.
    saved: [u32; 2],
    /// Whether the second card heard of the first before it signed, though after it had saved.
    has_synced: bool,
    /// Whether it was restarted between the two, and so may have lain in a drawer.
    predates_start: bool,
    _folder: TempDir,
}

impl Cards {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self {
            oracle: Oracle::new(folder.path()).unwrap(),
            saved: [0; 2],
            has_synced: true,
            predates_start: false,
            _folder: folder,
        }
    }

    /// Returns the object's index.
    fn save(&mut self, card: usize, label: Label, text: &str) -> usize {
        let (link, index) = (self.saved[card], card * 1000 + self.saved[card] as usize);
        self.saved[card] += 1;
        let (first, id) = ((card as u64) << 40 | u64::from(link), BatchId::from_bytes(id_bytes(index)));
        let frontier = Point { era: EraId::default(), end: self.saved[0].into() };
        let heard = Some(Heard { frontier, eras: 1, is_return: false, predates_start: self.predates_start })
            .filter(|_| card > 0 && self.has_synced);
        let era = Era { id: EraId { number: card as u32, tag: 0 }, heard };
        let object = (ObjectId::from_bytes(id_bytes(index)), text.into(), label);
        let batch = BatchRef { producer: PRODUCER.id(), first, count: 1, id };
        self.oracle.names.add(batch, era, (card as u64, link), Vec::new(), [object].into_iter()).unwrap();
        index
    }

    /// Each name, and whether a read of it warns of shared rows.
    fn listed(&self) -> Vec<(String, bool)> {
        let names = &self.oracle.names;
        let warns = |name: &str| names.latest(name).unwrap().unwrap().shares_rows;
        names.list(usize::MAX).unwrap().into_iter().map(|it| (it.name.clone(), warns(&it.name))).collect()
    }
}

/// A part of a file that was found as it is, and last written at this second.
fn found(name: &str, file: u64, offset: usize, second: u64) -> Label {
    let marks =
        Some(Marks { before: if offset == 0 { 0 } else { file }, after: file, follows_unmarked: false });
    let part =
        Part { file, offset: offset as u64, marks, displaces: Some(Displaces::Unknown), ..Part::default() };
    Label { part: Some(part), ..Label::new(name, second * 1_000_000_000) }
}

fn days(days: std::ops::Range<u32>) -> String {
    days.map(|day| format!("2027-01-{day:02},1.5\n")).collect()
}

#[test]
fn the_start_of_another_cards_file_is_a_conflict_if_it_seems_to_have_been_written_later() {
    for (second, has_synced, predates_start, is_a_conflict) in [
        (1, true, false, false),
        (1, true, true, true),
        (1, false, false, true),
        (2, true, false, true),
        (3, true, false, true),
    ] {
        // The gateway's own clock counts for nothing, whether it is behind or ahead.
        for time_ns in [1, 9 << 30] {
            let mut cards = Cards { has_synced, predates_start, ..Cards::new() };
            cards.save(0, found("a.csv", 1, 0, second), &days(1..10));
            let label = found("a.csv", 2, 0, 2);
            cards.save(1, Label { time_ns, written_ns: Some(label.time_ns), ..label }, &days(1..20));
            let conflicts = cards.oracle.names.latest("a.csv").unwrap().unwrap().conflicts;
            assert_eq!(conflicts.len(), usize::from(is_a_conflict));
        }
    }
}

#[test]
fn a_put_is_found_though_another_card_has_renamed_a_file_of_its_name() {
    let (mut cards, rows) = (Cards::new(), days(1..10));
    let put = cards.save(0, Label::new("a.csv", 3), &days(20..30));
    cards.save(1, found("a.csv", 1, 0, 1), &rows);
    cards.save(1, found("b.csv", 1, rows.len(), 1), "");
    assert_eq!(index_of(&cards.oracle.names.latest("a.csv").unwrap().unwrap().id), put);
    assert_eq!(cards.listed(), [("a.csv".into(), false), ("b.csv".into(), false)]);
}

#[test]
fn a_log_that_was_renamed_between_two_cards_is_found_behind_many_pictures() {
    let mut cards = Cards::new();
    cards.save(0, found("a.csv", 1, 0, 1), &days(1..10));
    (10..90).for_each(|it| _ = cards.save(1, found(&format!("{it}.jpg"), it, 0, it), "\x01"));
    cards.save(1, found("b.csv", 2, 0, 100), &days(1..20));
    cards.save(1, found("a.csv", 3, 0, 101), &days(20..30));
    assert_eq!(
        cards.listed()[80..],
        [("a.csv".into(), false), ("a~0000000000000001.csv".into(), true), ("b.csv".into(), false)]
    );
}

#[test]
fn rows_are_shared_whatever_their_separators_and_endings() {
    let mut cards = Cards::new();
    cards.save(0, found("a.csv", 1, 0, 1), &days(1..10));
    cards.save(1, found("a.csv", 2, 0, 2), &days(1..10).replace(',', ";").replace('\n', "\r\n"));
    assert!(cards.listed()[1].1);
}

#[test]
fn a_label_with_no_warrant_hides_no_file_that_grew_and_no_merged_file() {
    let (mut cards, rows) = (Cards::new(), days(1..10));
    cards.save(0, found("a.csv", 1, 0, 1), &rows);
    cards.save(0, found("a.csv", 1, rows.len(), 2), &days(10..12));
    for file in [2, 3] {
        let mut version = found("a.csv", file, 0, file + 1);
        version.part.as_mut().unwrap().displaces = Some(Displaces::Version);
        cards.save(0, version, &days(file as u32 + 20..30));
    }
    cards.save(0, found("b.csv", 4, 0, 5), &rows);
    cards.save(0, found(&blindmesh_seal::merged_name(4), 4, rows.len(), 5), "");
    let names = Vec::from_iter(cards.listed().into_iter().map(|it| it.0));
    assert_eq!(names, ["a.csv", "a~0000000000000001.csv", "b.csv"]);
    assert!(cards.oracle.names.warns_of_a_guess("a.csv").unwrap());
}

#[test]
fn a_log_that_is_rotated_during_an_upgrade_that_keeps_no_cursors_warns_of_its_copy() {
    let (mut cards, rows) = (Cards::new(), days(1..10));
    for (offset, text) in [(0, &rows), (rows.len(), &days(10..12))] {
        let mut old = found("a.csv", 1, offset, 2);
        old.part.as_mut().unwrap().displaces = None;
        cards.save(0, old, text);
    }
    cards.save(0, found("a.csv", 2, 0, 3), &days(20..30));
    cards.save(0, found("b.csv", 3, 0, 1), &days(1..12));
    assert_eq!(
        cards.listed(),
        [("a.csv".into(), false), ("a~0000000000000001.csv".into(), true), ("b.csv".into(), false)]
    );
}
