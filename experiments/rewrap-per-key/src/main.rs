//! The rewrap that lost: a signed page for each batch, with every object's key wrapped afresh. It is
//! measured here against the one that won, a note for each capsule, on the same batches and one core.
//!
//! Run it from this folder: `cargo run --release`.

use std::error::Error;
use std::time::{Duration, Instant};

use aes_siv::{KeyInit, siv::Aes256Siv};
use blindmesh_seal::{
    Audience, Batch, Capsule, Chain, Domain, Draft, Encryptor, Heads, Label, MachineKey, Note, OsEntropy,
    Readers, RecordId, Signature, Signer,
};
use blindmesh_unseal::{OpeningKey, RecoveryKey, object_keys, open_label};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// As in `testing/workloads/revocation.toml`.
const BATCH_OBJECTS: usize = 57;
const OLD: RecordId = RecordId::from_bytes([1; 32]);
const NEW: RecordId = RecordId::from_bytes([2; 32]);

#[derive(Default)]
struct Cost {
    bytes: usize,
    leader: Duration,
    archive: Duration,
    checker: Duration,
}

struct Mesh {
    signer: Signer,
    audience: Audience,
    old: OpeningKey,
    new: OpeningKey,
}

fn main() -> Result<()> {
    let recovery = RecoveryKey::generate(&mut OsEntropy);
    let (old, new) = (OpeningKey::generate(&mut OsEntropy), OpeningKey::generate(&mut OsEntropy));
    let readers = Readers::Generation(OLD, old.sealing_key());
    let audience = Audience { heads: Heads::new([NEW]), recovery: recovery.sealing_key(), readers };
    let signer = Signer::new(MachineKey::generate(&mut OsEntropy), recovery.mesh_id());
    let mesh = Mesh { signer, audience, old, new };

    println!("records  a capsule  design   bytes a record  leader s  each archive s  each checker s");
    for (records, per_capsule) in [(500_000, 1_197), (500_000, 57), (20_000, 4), (20_000, 1)] {
        let (mut by_key, mut by_capsule) = (Cost::default(), Cost::default());
        let capsules = usize::div_ceil(records, per_capsule);
        for _ in 0..capsules {
            let (capsule, batches) = mesh.publish(per_capsule)?;
            mesh.rewrap_keys(&capsule, &batches, &mut by_key)?;
            mesh.rewrap_capsule(&capsule, &mut by_capsule)?;
        }
        let records = capsules * per_capsule;
        for (design, Cost { bytes, leader, archive, checker }) in [("key", by_key), ("capsule", by_capsule)] {
            let (bytes, [leader, archive, checker]) =
                (bytes as f64 / records as f64, [leader, archive, checker].map(|time| time.as_secs_f64()));
            println!("{records:>7} {per_capsule:>10}  {design:<7} {bytes:>15.1} {leader:>9.3} {archive:>15.3} {checker:>15.3}");
        }
    }
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    let result = work();
    *total += began.elapsed();
    result
}

impl Mesh {
    fn publish(&self, objects: usize) -> Result<(Capsule, Vec<Batch>)> {
        let (mesh, producer) = (self.signer.mesh(), self.signer.id());
        let mut chain = Chain::start(mesh, producer, &self.audience, &mut OsEntropy);
        let mut batches = Vec::new();
        for first in (0..objects).step_by(BATCH_OBJECTS) {
            let (capsule, first_link) = (chain.capsule().id(), chain.next_link());
            let mut draft = Draft { first: first as u64, capsule, first_link, items: vec![], records: vec![] };
            for number in first..objects.min(first + BATCH_OBJECTS) {
                let label = Label::new(format!("2027/01/{number}.csv"), 0);
                let sealed = Encryptor::new(mesh, producer, &mut OsEntropy).finish(&label, &mut Vec::new())?;
                draft.records.push(chain.wrap(&sealed.key, &sealed.item.id).1);
                draft.items.push(sealed.item);
            }
            batches.push(draft.sign(&self.signer, None, None));
        }
        Ok((chain.capsule().clone(), batches))
    }

    fn rewrap_capsule(&self, capsule: &Capsule, cost: &mut Cost) -> Result<()> {
        let note = timed(&mut cost.leader, || {
            Ok(self.new.rewrap(&self.signer, &self.audience.heads, NEW, &self.old.open_capsule(capsule)?))
        })?;
        cost.bytes += note.bytes().len();
        timed(&mut cost.archive, || Ok(Note::verify(self.signer.mesh(), note.bytes().clone())?))?;
        timed(&mut cost.checker, || Ok(self.new.open_rewrap(&note, capsule).map(drop)?))
    }

    /// A page names its author, heads, generation and batch, as a note does, and then holds the keys.
    fn rewrap_keys(&self, capsule: &Capsule, batches: &[Batch], cost: &mut Cost) -> Result<()> {
        let (mesh, author) = (self.signer.mesh(), self.signer.id());
        let mut cipher = Aes256Siv::new((&[7; 64]).into());
        let seed = timed(&mut cost.leader, || Ok(self.old.open_capsule(capsule)?))?;
        for batch in batches {
            let header = [*author.as_bytes(), *NEW.as_bytes(), *NEW.as_bytes(), *batch.id().as_bytes()].concat();
            let (page, signature) = timed(&mut cost.leader, || {
                let mut page = header.clone();
                for (item, key) in batch.items().zip(object_keys(batch, &seed, None)?) {
                    page.extend(cipher.encrypt([item.id.as_bytes()], key.as_bytes()).or(Err("too many headers"))?);
                }
                let signature = self.signer.sign(Domain::Note, &page);
                Ok((page, signature))
            })?;
            cost.bytes += page.len() + Signature::BYTES;
            timed(&mut cost.archive, || Ok(signature.verify(mesh, author, Domain::Note, &page)?))?;
            // A key has no commitment short of its object, so the check is that it opens the label.
            timed(&mut cost.checker, || {
                for (item, wrapped) in batch.items().zip(page[header.len()..].chunks(48)) {
                    let key = cipher.decrypt([item.id.as_bytes()], wrapped).or(Err("garbage"))?;
                    open_label(mesh, author, &blindmesh_seal::ObjectKey::from_bytes(key[..].try_into()?), &item)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
