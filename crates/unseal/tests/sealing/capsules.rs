use blindmesh_seal::{Capsule, Error as FormatError, Note, Readers};
use blindmesh_unseal::{Error, OpeningKey, RecoveryKey};

use crate::mesh::{Mesh, heads};

#[test]
fn only_its_generation_and_the_recovery_key_open_a_capsule() {
    let mut mesh = Mesh::new();
    let (old, new) = (mesh.generation(1), mesh.generation(2));
    let capsule = mesh.chain(&new).capsule().clone();

    assert!(new.key.open_capsule(&capsule).is_ok());
    assert!(mesh.recovery.open_capsule(&capsule).is_ok());
    assert_eq!(old.key.open_capsule(&capsule).err(), Some(Error::BadSeal));
}

#[test]
fn erasing_the_reader_seal_leaves_the_id_and_the_recovery_seal() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let capsule = mesh.chain(&generation).capsule().clone();
    let erased = Capsule::parse(mesh.id, capsule.without_reader_seal().to_bytes()).unwrap();

    assert_eq!((erased.id(), erased.has_reader_seal()), (capsule.id(), false));
    assert_eq!(generation.key.open_capsule(&erased).err(), Some(Error::NoSeal));
    assert!(mesh.recovery.open_capsule(&erased).is_ok());

    let other_seal = mesh.chain(&generation).capsule().reader_seal().unwrap();
    assert_eq!(erased.with_reader_seal(&other_seal), Err(FormatError::BadHash));
    assert_eq!(erased.with_reader_seal(&capsule.reader_seal().unwrap()), Ok(capsule));
}

/// A lying first hop must not be able to pass on garbage seals under the id that receipts cover.
#[test]
fn no_byte_of_a_capsule_can_change_under_its_id() {
    let mut mesh = Mesh::new();
    let generation = mesh.generation(1);
    let capsule = mesh.chain(&generation).capsule().clone();
    for at in 0..capsule.to_bytes().len() {
        let mut altered = capsule.to_bytes().to_vec();
        altered[at] ^= 1;
        if let Ok(altered) = Capsule::parse(mesh.id, altered.into()) {
            assert_ne!(altered.id(), capsule.id());
            assert_eq!(mesh.recovery.open_capsule(&altered).err(), Some(Error::BadSeal), "byte {at}");
        }
    }
}

#[test]
fn a_direct_capsule_opens_for_just_the_analysts_that_it_lists() {
    let mut mesh = Mesh::new();
    let [a, b, removed] = [(); 3].map(|()| (mesh.machine().id(), OpeningKey::generate(&mut mesh.entropy)));
    let chain = mesh.chain_for(Readers::Direct(vec![(a.0, a.1.sealing_key()), (b.0, b.1.sealing_key())]));
    let capsule = chain.capsule();

    assert!(a.1.open_direct_capsule(a.0, capsule).is_ok());
    assert!(b.1.open_direct_capsule(b.0, capsule).is_ok());
    assert_eq!(removed.1.open_direct_capsule(removed.0, capsule).err(), Some(Error::NoSeal));
    assert_eq!(removed.1.open_direct_capsule(a.0, capsule).err(), Some(Error::BadSeal));
}

#[test]
fn with_every_analyst_gone_a_gateway_still_seals_to_the_recovery_key() {
    let mut mesh = Mesh::new();
    let capsule = mesh.chain_for(Readers::Direct(vec![])).capsule().without_reader_seal();
    assert!(capsule.has_reader_seal());
    assert!(mesh.recovery.open_capsule(&capsule).is_ok());
}

#[test]
fn two_analysts_rewrap_alike_and_only_the_new_generation_opens_it() {
    let mut mesh = Mesh::new();
    let (old, new) = (mesh.generation(1), mesh.generation(2));
    let capsule = mesh.chain(&old).capsule().clone();
    let seed = old.key.open_capsule(&capsule).unwrap();
    let [a, b] = [(); 2].map(|()| new.key.rewrap(&mesh.machine(), &heads(), new.id, &seed));
    let carried = Note::verify(mesh.id, a.bytes().clone()).unwrap();

    assert_eq!(a.payload(), b.payload());
    assert!(new.key.open_rewrap(&carried, &capsule.without_reader_seal()).is_ok());
    assert_eq!(old.key.open_rewrap(&carried, &capsule).err(), Some(Error::BadSeal));
}

#[test]
fn an_envelope_grants_a_generation_to_its_recipient_alone() {
    let mut mesh = Mesh::new();
    let (generation, author, recipient) = (mesh.generation(1), mesh.machine(), mesh.machine().id());
    let [key, other] = [(); 2].map(|()| OpeningKey::generate(&mut mesh.entropy));
    let to = (recipient, &key.sealing_key());
    let envelope = generation.key.seal_envelope(&author, &heads(), generation.id, to, &mut mesh.entropy);
    let public = generation.key.sealing_key();

    assert_eq!(key.open_envelope(mesh.id, &envelope, &public).unwrap().to_seed(), generation.key.to_seed());
    assert_eq!(other.open_envelope(mesh.id, &envelope, &public).err(), Some(Error::BadSeal));
}

#[test]
fn a_phrase_copied_from_paper_gives_the_same_mesh() {
    let mesh = Mesh::new();
    let copied = format!(" {}\n", mesh.recovery.phrase().to_uppercase().replace(' ', "\n  "));
    assert_eq!(RecoveryKey::from_phrase(&copied).unwrap().mesh_id(), mesh.id);
}
