use blindmesh_seal::{
    BATCH_OVERHEAD_BYTES, Batch, BatchId, CHAIN_LINKS, Error as FormatError, Head, ObjectKey, OwnedItem,
    Priority,
};
use blindmesh_unseal::{Error, decrypt, object_key, object_keys, open_label};

use crate::mesh::Mesh;

fn names(mesh: &Mesh, batch: &Batch, keys: &[ObjectKey]) -> Result<Vec<String>, Error> {
    let open = |(item, key)| open_label(mesh.id, batch.producer(), key, &item).map(|label| label.name);
    batch.items().zip(keys).map(open).collect()
}

fn flipped(bytes: &[u8], at: usize) -> bytes::Bytes {
    [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat().into()
}

#[test]
fn every_link_of_a_chain_opens_in_any_order() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let seed = generation.key.open_capsule(chain.capsule()).unwrap();
    let mut saved = Vec::new();
    while !chain.is_spent() {
        saved.push(mesh.save(&mut chain, &["a", "bb", "ccc"].repeat(7)));
    }
    assert_eq!(saved.len(), CHAIN_LINKS.div_ceil(21) as usize);

    for (draft, bodies) in saved.iter().step_by(5).chain(saved.iter().rev()) {
        let batch = Batch::verify(mesh.id, draft.sign(&mesh.gateway, None, None).bytes().clone()).unwrap();
        let keys = object_keys(&batch, &seed, None).unwrap();
        let last = &bodies[bodies.len() - draft.items[20].size as usize..];

        assert_eq!(names(&mesh, &batch, &keys).unwrap(), ["a", "bb", "ccc"].repeat(7));
        let key = object_key(&batch, 20, &seed, None).unwrap();
        assert_eq!(decrypt(mesh.id, batch.producer(), &key, last).unwrap(), b"ccc");
    }
}

#[test]
fn a_batch_and_its_head_say_their_priority_and_a_normal_one_costs_nothing() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let (mut draft, _) = mesh.save(&mut chain, &["a"]);
    let plain_len = draft.sign(&mesh.gateway, None, None).bytes().len();
    for priority in Priority::ALL {
        draft.priority = priority;
        let batch = Batch::verify(mesh.id, draft.sign(&mesh.gateway, None, None).bytes().clone()).unwrap();
        let head = Head::verify(mesh.id, batch.head().bytes().clone()).unwrap();
        assert_eq!((batch.priority(), head.priority()), (priority, priority));
        assert_eq!(batch.bytes().len() - plain_len, if priority.is_normal() { 0 } else { 4 });
        assert_eq!(priority.to_string().parse(), Ok(priority));
    }
}

#[test]
fn a_batch_of_any_log_says_its_ordinal() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let (mut draft, _) = mesh.save(&mut chain, &["a"]);
    for (priority, ordinal) in Priority::ALL.into_iter().flat_map(|it| [(it, 0), (it, 900), (it, 1 << 52)]) {
        draft.first = priority.first_position() + 900;
        draft.lead = ordinal - draft.first.cast_signed();
        let batch = Batch::verify(mesh.id, draft.sign(&mesh.gateway, None, None).bytes().clone()).unwrap();
        let head = Head::verify(mesh.id, batch.head().bytes().clone()).unwrap();
        assert_eq!([batch.ordinal(), head.ordinal()], [ordinal.cast_unsigned(); 2]);
        assert_eq!(Priority::at(batch.first()), priority);
    }
}

/// The backlog was sealed to a generation that a laptop, since removed, still has.
#[test]
fn a_cover_shuts_out_whoever_has_only_the_old_generation() {
    let mut mesh = Mesh::new();
    let (old, new) = (mesh.generation(1), mesh.generation(2));
    let (mut stale, mut cover) = (mesh.chain(&old), mesh.chain(&new));
    mesh.save(&mut cover, &["saved since the removal"]);
    let (mut draft, _) = mesh.save(&mut stale, &["a", "b"]);
    let batch = draft.sign(&mesh.gateway, None, Some(&mut cover));
    let seed = old.key.open_capsule(stale.capsule()).unwrap();

    let cover_seed = new.key.open_capsule(cover.capsule()).unwrap();
    let keys = object_keys(&batch, &seed, Some(&cover_seed)).unwrap();
    assert_eq!(names(&mesh, &batch, &keys).unwrap(), ["a", "b"]);

    // The thief ignores the cover, and applies the old chain to the records that were published.
    assert_eq!(object_keys(&batch, &seed, None).err(), Some(Error::WrongCapsule));
    draft.records = batch.entries().map(|(_, record)| record).collect();
    let stripped = draft.sign(&mesh.gateway, None, None);
    assert_eq!(names(&mesh, &batch, &object_keys(&stripped, &seed, None).unwrap()), Err(Error::BadLabel));
}

#[test]
fn a_machine_cannot_publish_anothers_objects_as_its_own() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let seed = generation.key.open_capsule(chain.capsule()).unwrap();
    let (draft, body) = mesh.save(&mut chain, &["a"]);
    let copied = draft.sign(&mesh.machine(), None, None);
    assert_eq!(object_keys(&copied, &seed, None).err(), Some(Error::WrongCapsule));

    // Even an analyst, who has the key and could wrap it anew, is given away by the commitment.
    let key = object_key(&draft.sign(&mesh.gateway, None, None), 0, &seed, None).unwrap();
    assert_eq!(decrypt(mesh.id, copied.producer(), &key, &body), Err(Error::WrongKey));
}

#[test]
fn no_byte_of_a_batch_or_its_bodies_can_change() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let (mut chain, mut cover) = (mesh.chain(&generation), mesh.chain(&generation));
    let (draft, bodies) = mesh.save(&mut chain, &["a", "b"]);
    let batch = draft.sign(&mesh.gateway, Some(BatchId::from_bytes([5; 32])), Some(&mut cover));

    for at in 0..batch.bytes().len() {
        assert!(Batch::verify(mesh.id, flipped(batch.bytes(), at)).is_err(), "byte {at}");
        assert_eq!(Batch::verify(mesh.id, batch.bytes().slice(..at)), Err(FormatError::Truncated));
    }
    for at in 0..bodies.len() {
        assert_eq!(batch.check_bodies(flipped(&bodies, at)).err(), Some(FormatError::BadHash));
    }
    assert_eq!(
        batch.check_bodies([&bodies[..], &[0]].concat().into()).err(),
        Some(FormatError::TrailingBytes)
    );
    assert!(batch.check_bodies(bodies.into()).is_ok());
    let items: usize = draft.items.iter().map(OwnedItem::batch_bytes).sum();
    assert!(batch.bytes().len() <= BATCH_OVERHEAD_BYTES + items);
}

#[test]
fn a_head_proves_its_batchs_place_alone_and_no_byte_of_it_can_change() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let (mut draft, _) = mesh.save(&mut chain, &["a"; 100]);
    draft.outbox_start = Some(900);
    let batch = draft.sign(&mesh.gateway, Some(BatchId::from_bytes([5; 32])), None);
    let head = Head::verify(mesh.id, batch.head().bytes().clone()).unwrap();
    assert_eq!((head.reference(), head.prev(), head.era()), (batch.reference(), batch.prev(), batch.era()));
    assert_eq!((head.outbox_start(), batch.outbox_start()), (Some(900), Some(900)));
    assert_eq!(head.bytes().len(), 179);

    for at in 0..head.bytes().len() {
        assert!(Head::verify(mesh.id, flipped(head.bytes(), at)).is_err(), "byte {at}");
        assert_eq!(Head::verify(mesh.id, head.bytes().slice(..at)), Err(FormatError::Truncated));
    }
    assert!(Batch::verify(mesh.id, head.bytes().clone()).is_err());
    assert!(Head::verify(mesh.id, batch.bytes().clone()).is_err());
}

/// A signer can make many valid signatures of one message.
#[test]
fn a_batchs_id_does_not_depend_on_its_signature() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let batch = mesh.save(&mut chain, &["a"]).0.sign(&mesh.gateway, None, None);
    let resigned = [&batch.bytes()[..batch.bytes().len() - 64], &[0; 64]].concat();
    assert_eq!(Batch::parse_trusted(mesh.id, resigned.into()).unwrap().id(), batch.id());
}

#[test]
fn a_small_object_costs_the_radio_under_140_bytes_and_its_name() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let name = "n".repeat(200);
    let (draft, body) = mesh.save(&mut chain, &[&name]);
    assert!(body.len() + draft.items[0].batch_bytes() < 140 + 2 * name.len());
}

#[test]
fn a_batch_sent_without_its_ids_comes_back_only_with_just_its_bodies() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let mut chain = mesh.chain(&generation);
    let (draft, bodies) = mesh.save(&mut chain, &["a", "bb"]);
    let batch = draft.sign(&mesh.gateway, None, None);
    let (sent, bodies) = (batch.without_ids(), bytes::Bytes::from(bodies));
    assert_eq!(sent.len(), batch.bytes().len() - 2 * 32);

    let (back, _) = Batch::verify_with_bodies(mesh.id, &sent, bodies.clone()).unwrap();
    assert_eq!(back.bytes(), batch.bytes());
    let longer = [&bodies[..], &[0]].concat().into();
    for wrong in (0..bodies.len()).map(|at| flipped(&bodies, at)).chain([bodies.slice(1..), longer]) {
        assert!(Batch::verify_with_bodies(mesh.id, &sent, wrong).is_err());
    }
    for at in 0..sent.len() {
        assert!(Batch::verify_with_bodies(mesh.id, &flipped(&sent, at), bodies.clone()).is_err());
    }
}
