//! Each bound of the format takes its last good value, and refuses the next.

use blindmesh_seal::{
    AccessRecord, BATCH_OVERHEAD_BYTES, Batch, BatchId, CapsuleId, Dot, Draft, Era, EraId, Error, Heard,
    LARGE_OBJECT_BYTES, Label, LabelVersion, MAX_BATCH_BYTES, MAX_HEADER_BYTES, MAX_HEADERS, MAX_LINKS,
    MAX_OBJECT_BYTES, MAX_POSITION, MAX_SEALED_LABEL_BYTES, ObjectId, OwnedItem, Part, Point, Waiting,
};

use crate::mesh::Mesh;

/// A draft whose objects have these sizes and lengths of label.
fn draft(items: &[(u64, usize)]) -> Draft {
    let item = |&(size, label_bytes): &(u64, usize)| OwnedItem {
        id: ObjectId::of(b""),
        size,
        label: vec![0; label_bytes],
        label_version: LabelVersion::Two,
    };
    Draft {
        items: items.iter().map(item).collect(),
        records: vec![AccessRecord::from_bytes([0; _]); items.len()],
        ..Draft::new(1000, CapsuleId::from_bytes([1; 32]), 0)
    }
}

/// Signing checks the bounds as reading does, and panics at one that is broken.
fn sign(draft: Draft) -> Option<Batch> {
    std::panic::catch_unwind(|| draft.sign(&Mesh::new().gateway, None, None)).ok()
}

#[test]
fn small_objects_fill_a_batch_exactly_and_only_one_object_can_be_larger() {
    let half = LARGE_OBJECT_BYTES / 2;
    assert!(!sign(draft(&[(half, 40), (half, 40)])).unwrap().is_large());
    assert!(sign(draft(&[(half, 40), (half + 1, 40)])).is_none());
    assert!(sign(draft(&[(LARGE_OBJECT_BYTES + 1, 40)])).unwrap().is_large());
}

#[test]
fn a_batch_may_end_at_the_last_link_and_the_last_position() {
    let at = |first, first_link| sign(Draft { first, first_link, ..draft(&[(100, 40); 3]) });
    let last = at(MAX_POSITION - 3, MAX_LINKS - 3).unwrap();
    assert_eq!((last.end(), last.dot().end), (MAX_POSITION, MAX_LINKS));
    assert_eq!(last.point(), Some(Point { era: EraId::default(), end: MAX_POSITION }));
    assert!(at(MAX_POSITION - 2, 0).is_none() && at(0, MAX_LINKS - 2).is_none());
}

#[test]
fn a_batch_and_its_labels_may_be_as_long_as_the_format_says() {
    assert!(sign(draft(&[(100, MAX_SEALED_LABEL_BYTES + 1)])).is_none());
    let ending_in =
        |bytes| draft(&[&[(100, MAX_SEALED_LABEL_BYTES); 41][..], &[(100, 5000), (100, bytes)]].concat());
    let spare = MAX_BATCH_BYTES - sign(ending_in(200)).unwrap().bytes().len();
    assert_eq!(sign(ending_in(200 + spare)).unwrap().bytes().len(), MAX_BATCH_BYTES);
    assert!(sign(ending_in(201 + spare)).is_none());
}

/// The publisher cuts batches by these figures, and could not sign one that came out longer.
#[test]
fn the_longest_header_and_each_item_take_the_bytes_that_are_planned_for() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let id = EraId { number: u32::MAX, tag: 0 };
    let heard = Heard {
        frontier: Point { era: id, end: MAX_POSITION },
        eras: u32::MAX,
        is_return: true,
        predates_start: true,
    };
    let last = Dot { life: 0, end: u32::MAX, is_heard: false };
    let draft = Draft {
        first: MAX_POSITION - 3,
        outbox_start: Some(0),
        priority: blindmesh_seal::Priority::Low,
        lead: -1,
        waiting: Some(vec![Waiting { positions: 1 << 56..1 << 61, last }; 3]),
        is_before_lives: true,
        era: Era { id, heard: Some(heard) },
        ..draft(&[(127, 127), (128, 128), (20_000, 40)])
    };
    let mut cover = mesh.chain(&generation);
    let batch = draft.sign(&mesh.gateway, Some(BatchId::from_bytes([5; 32])), Some(&mut cover));
    let items: usize = draft.items.iter().map(OwnedItem::batch_bytes).sum();
    assert_eq!(batch.bytes().len(), BATCH_OVERHEAD_BYTES + items);
    assert_eq!(batch.era(), Some(draft.era));
}

#[test]
fn a_batch_says_whether_its_disk_has_returned() {
    for is_return in [false, true] {
        let heard = Heard {
            frontier: Point { era: EraId::default(), end: 1 },
            eras: 1,
            is_return,
            predates_start: false,
        };
        let era = Era { heard: Some(heard), ..Era::default() };
        assert_eq!(sign(Draft { era, ..draft(&[(100, 40)]) }).unwrap().era(), Some(era));
    }
}

#[test]
fn a_capsule_without_its_reader_seal_is_not_equal_to_one_that_has_it() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let chain = mesh.chain(&generation);
    assert_ne!(&chain.capsule().without_reader_seal(), chain.capsule());
}

#[test]
fn a_label_takes_the_greatest_offset_size_and_headers_and_no_more() {
    let label = Label::new("level.csv", 0);
    let at = |offset| Some(Part { file: 0, offset, ..Part::default() });
    let header = |bytes: usize| ("a".to_owned(), "b".repeat(bytes - 1));
    let labels = |excess: usize| {
        [
            Label { part: at((1 << 62) + excess as u64), ..label.clone() },
            Label { packed: Some(MAX_OBJECT_BYTES + excess as u64), ..label.clone() },
            Label { headers: vec![header(1); MAX_HEADERS + excess], ..label.clone() },
            Label { headers: vec![header(MAX_HEADER_BYTES + excess)], ..label.clone() },
        ]
    };
    for (greatest, beyond) in labels(0).into_iter().zip(labels(1)) {
        assert_eq!(greatest.validate(), Ok(()));
        assert!(matches!(beyond.validate(), Err(Error::OutOfBounds(_))), "{beyond:?}");
    }
}

#[test]
fn batches_are_equal_only_if_all_that_is_signed_is() {
    let [one, again, other] = [100, 100, 101].map(|size| sign(draft(&[(size, 40)])).unwrap());
    assert!(one == again && one != other);
}

#[test]
fn an_items_plaintext_is_as_long_as_its_payload_unless_that_is_packed() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let (draft, _) = mesh.save(&mut chain, &["level.csv"]);
    let (item, label) = (draft.items[0].as_item(), Label::new("level.csv", 0));
    assert_eq!(item.plaintext_len(&label), 9);
    assert_eq!(item.plaintext_len(&Label { packed: Some(90), ..label }), 90);
}
