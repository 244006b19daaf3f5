use blindmesh_seal::{BatchId, BatchRef, Label, MachineId, ObjectId};
use tempfile::TempDir;

use super::*;

const PRODUCER: MachineId = MachineId::from_bytes([7; 32]);

fn id(position: u64) -> ObjectId {
    ObjectId::of(&position.to_le_bytes())
}

/// A batch of objects with these names and times. `cut` tells apart batches at one position.
fn arrival(first: u64, cut: u8, labels: &[(&str, u64)]) -> Arrival {
    let count = labels.len() as u32;
    let batch = BatchRef { producer: PRODUCER, first, count, id: BatchId::from_bytes([cut; 32]) };
    let objects = batch.positions().zip(labels).map(|(position, &(name, time_ns))| {
        let label = Label { name: name.to_owned(), time_ns, media_type: None, part: None, md5: None };
        Described { id: id(position), size: 5, label: Some(label) }
    });
    Arrival { batch, producer_name: "gauge".to_owned(), sealed: false, objects: objects.collect() }
}

fn sealed(mut arrival: Arrival) -> Arrival {
    arrival.sealed = true;
    arrival.objects.iter_mut().for_each(|object| object.label = None);
    arrival
}

fn catalog() -> (TempDir, Catalog, Writer) {
    let folder = TempDir::new().unwrap();
    let catalog = Catalog::new(folder.path());
    let writer = catalog.writer().unwrap();
    catalog.admit_readers();
    (folder, catalog, writer)
}

fn objects(catalog: &Catalog) -> Result<Vec<Object>> {
    let mut objects = Vec::new();
    catalog.read(|snapshot| {
        snapshot.scan(&Key::before(""), |object| {
            objects.push(object);
            Ok(true)
        })
    })?;
    Ok(objects)
}

fn names(catalog: &Catalog) -> Vec<String> {
    objects(catalog).unwrap().into_iter().map(|object| object.key.name).collect()
}

#[test]
fn an_object_in_two_batches_is_listed_once() {
    let (_folder, catalog, mut writer) = catalog();
    let whole = || arrival(10, 1, &[("a", 1), ("b", 2)]);
    writer.add(vec![whole(), arrival(11, 2, &[("b", 2), ("c", 3)]), whole()], None).unwrap();

    assert_eq!(names(&catalog), ["gauge/a", "gauge/b", "gauge/c"]);
    assert_eq!(objects(&catalog).unwrap()[1].batches.len(), 2);
}

#[test]
fn the_latest_version_does_not_depend_on_the_order_of_arrival() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let (_folder, catalog, mut writer) = catalog();
        let times = [5, 9, 9];
        writer.add(order.map(|n| arrival(n as u64, 0, &[("a", times[n])])).into(), None).unwrap();

        let mut versions = Vec::new();
        let visit = |object: Object| {
            versions.push(object.key.id);
            Ok(true)
        };
        catalog.read(|snapshot| snapshot.versions("gauge/a", visit)).unwrap();
        assert_eq!(versions, [id(2), id(1), id(0)]);
    }
}

#[test]
fn a_sealed_batch_is_listed_by_id_until_it_is_opened() {
    let (_folder, catalog, mut writer) = catalog();
    let batch = || arrival(10, 1, &[("a", 1), ("b", 2)]);
    writer.add(vec![sealed(batch())], None).unwrap();
    assert_eq!(names(&catalog), ["gauge/", "gauge/"]);
    assert_eq!(catalog.read(|snapshot| snapshot.sealed_producers()).unwrap(), [PRODUCER]);

    writer.add(vec![batch(), sealed(batch())], None).unwrap();
    assert_eq!(names(&catalog), ["gauge/a", "gauge/b"]);
    assert_eq!(catalog.read(|snapshot| snapshot.sealed_batches(0, 10)).unwrap(), []);
    catalog.read(|snapshot| snapshot.check()).unwrap();
}

#[test]
fn every_id_is_found_at_every_step_of_merging_its_runs() {
    let (_folder, catalog, mut writer) = catalog();
    let mut steps = 0;
    for first in (0..400).step_by(10) {
        writer.add(vec![arrival(first, 0, &[("a", 1); 10])], None).unwrap();
        steps += usize::from(writer.tidy().unwrap());
        if first == 200 {
            writer = catalog.writer().unwrap();
        }
        for position in 0..first + 10 {
            let places = catalog.read(|snapshot| snapshot.places(&id(position))).unwrap();
            let positions: Vec<_> =
                places.iter().map(|(batch, item)| batch.first + u64::from(*item)).collect();
            assert_eq!(positions, [position]);
        }
    }
    assert!(steps > 10, "the runs were never merged");
    catalog.read(|snapshot| snapshot.check()).unwrap();
}

#[test]
fn a_flipped_bit_in_a_name_is_noticed() {
    let (folder, catalog, mut writer) = catalog();
    writer.add(vec![arrival(0, 0, &[("level.csv", 1)])], None).unwrap();
    drop(writer);

    let path = folder.path().join("catalog.sqlite");
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(9).position(|window| window == b"level.csv").unwrap();
    bytes[at] ^= 1;
    fs::write(&path, bytes).unwrap();

    assert!(matches!(objects(&catalog), Err(Error::CatalogDamaged)));
    catalog.discard().unwrap();
    assert!(matches!(objects(&catalog), Err(Error::CatalogRebuilding)));
    catalog.writer().unwrap();
    catalog.admit_readers();
    assert_eq!(names(&catalog), [""; 0]);
}
