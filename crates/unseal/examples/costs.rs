//! What one object costs each role, on one core: `cargo run --release -p blindmesh-unseal --example costs`.

use std::{error::Error, hint::black_box, time::Instant};

use blindmesh_seal::{
    Audience, Batch, Chain, Cipher, Draft, Encryptor, Heads, LARGE_OBJECT_BYTES, Label, MAX_BATCH_OBJECTS,
    MachineKey, OsEntropy, Readers, Signer, object::chunked_size, range,
};
use blindmesh_unseal::{RecoveryKey, decrypt, object_keys, open_label};
use bytes::Bytes;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    println!("microseconds an object; the best of {ROUNDS} batches");
    println!(
        "{:>9} {:>17} {:>9} {:>9} {:>9} {:>9} {:>9}",
        "bytes", "cipher", "save", "sign", "verify", "list", "read"
    );
    for len in [200, 29_000, 12_000_000] {
        for cipher in [Cipher::Aes256Gcm, Cipher::ChaCha20Poly1305] {
            print!("{len:>9} {:>17}", format!("{cipher:?}"));
            measure(cipher, &vec![7; len])?;
        }
    }
    Ok(())
}

const ROUNDS: usize = 40;

fn measure(cipher: Cipher, plaintext: &[u8]) -> Result<()> {
    let recovery = RecoveryKey::generate(&mut OsEntropy);
    let signer = Signer::new(MachineKey::generate(&mut OsEntropy), recovery.mesh_id());
    let (mesh, producer) = (signer.mesh(), signer.id());
    let audience = Audience {
        heads: Heads::default(),
        recovery: recovery.sealing_key(),
        readers: Readers::Direct(vec![]),
    };
    let size = chunked_size(plaintext.len() as u64);
    let count = ((LARGE_OBJECT_BYTES / size) as usize).clamp(1, MAX_BATCH_OBJECTS);

    let mut chain = Chain::start(mesh, producer, &audience, &mut OsEntropy);
    let mut bodies = Vec::new();
    let draft = time(count, || save(cipher, &signer, &mut chain, plaintext, count, &mut bodies))?;
    let bodies = Bytes::from(bodies);
    let batch = time(count, || Ok(draft.sign(&signer, None, None)))?;
    time(count, || verify(&signer, &batch, &bodies))?;

    let seed = recovery.open_capsule(chain.capsule())?;
    let keys = time(count, || {
        let keys = object_keys(&batch, &seed, None)?;
        batch
            .items()
            .zip(&keys)
            .try_for_each(|(item, key)| open_label(mesh, producer, key, &item).map(drop))?;
        Ok(keys)
    })?;
    let objects = || bodies.chunks(size as usize).zip(&keys);
    time(count, || Ok(objects().try_for_each(|(body, key)| decrypt(mesh, producer, key, body).map(drop))?))?;
    println!();
    Ok(())
}

fn save(
    cipher: Cipher,
    signer: &Signer,
    chain: &mut Chain,
    plaintext: &[u8],
    count: usize,
    bodies: &mut Vec<u8>,
) -> Result<Draft> {
    let label = Label::new("2027/01/04/120000.csv", 0);
    let (capsule, first_link) = (chain.capsule().id(), chain.next_link());
    let mut draft = Draft::new(0, capsule, first_link);
    bodies.clear();
    for _ in 0..count {
        let mut encryptor = Encryptor::with_cipher(cipher, signer.mesh(), signer.id(), &mut OsEntropy);
        plaintext.chunks(256 * 1024).for_each(|piece| encryptor.update(piece, bodies));
        let sealed = encryptor.finish(&label, bodies)?;
        draft.records.push(chain.wrap(&sealed.key, &sealed.item.id).1);
        draft.items.push(sealed.item);
    }
    Ok(draft)
}

/// All the cryptography that an archive does for a copy.
fn verify(signer: &Signer, batch: &Batch, bodies: &Bytes) -> Result<()> {
    let batch = Batch::verify(signer.mesh(), batch.bytes().clone())?;
    if batch.is_large() {
        range::outboard(&bodies[..], batch.body_bytes(), Vec::new())?;
    } else {
        batch.check_bodies(bodies.clone())?;
    }
    Ok(())
}

/// Prints the least time that `work` took for each of its `count` objects, and returns its last result.
fn time<T>(count: usize, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let mut least = f64::INFINITY;
    for _ in 0..ROUNDS {
        let start = Instant::now();
        black_box(work()?);
        least = least.min(start.elapsed().as_secs_f64());
    }
    print!(" {:>9.2}", least * 1e6 / count as f64);
    work()
}
