//! Writes what connected gateways would have published straight into a stopped archive's store. That makes a long history quickly.
//!
//! Every gateway adds a row a minute to a daily file, `YYYY/MM/DD.csv`. Objects, capsules and batches are made by the product's
//! own code, under the gateways' own keys. There is one capsule a day. Rows are not packed.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Context, Result};
use blindmesh_roster::Roster;
use blindmesh_seal::{
    Audience, Batch, BatchId, Capsule, Chain, Displaces, Dot, Draft, Encryptor, EraId, Label, MachineKey,
    Marks, MeshId, OsEntropy, Part, RowHash, Sealed, Signer,
};
use blindmesh_store::{Bodies, FsDisk, IndexLocation, Options, Store};
use clap::Parser;

const ROWS_A_DAY: u64 = 1_440;
const ROW_BYTES: u64 = 60;
const THREADS: usize = 4;
const BATCHES_A_COMMIT: usize = 16_384;

/// A history to write.
#[derive(Parser)]
pub struct Backfill {
    /// The mesh's id
    #[arg(long)]
    pub mesh: String,
    /// The archive's folder
    #[arg(long)]
    pub archive: PathBuf,
    /// The midnight at which the first row was written, in seconds since 1970
    #[arg(long)]
    pub start_s: u64,
    /// How many rows each gateway has written
    #[arg(long)]
    pub rows: u64,
    /// How many of them share a batch
    #[arg(long, default_value_t = 1)]
    pub rows_a_batch: u64,
    /// The gateways' folders
    #[arg(required = true)]
    pub gateways: Vec<PathBuf>,
}

/// Writes one gateway's log.
pub struct Gateway {
    signer: Signer,
    position: u64,
    prev: Option<BatchId>,
    chain: Option<Chain>,
    row_hash: Option<RowHash>,
}

/// A batch, and its capsule if that is new.
pub type Published = (Option<Capsule>, Batch, Bodies);

impl Gateway {
    fn open(folder: &Path, mesh: MeshId) -> Result<Self> {
        let seed = fs::read(folder.join("identity/machine.key"))?[..].try_into()?;
        Ok(Self::new(Signer::new(MachineKey::from_seed(seed), mesh)))
    }

    /// One that has written nothing yet.
    pub fn new(signer: Signer) -> Self {
        let mut gateway = Self { signer, position: 0, prev: None, chain: None, row_hash: None };
        gateway.position = gateway.number("first", 0) >> 4;
        gateway
    }

    /// Looks random, and depends only on this gateway and the arguments.
    fn number(&self, what: &str, nth: u64) -> u64 {
        let hash =
            blake3::keyed_hash(self.signer.id().as_bytes(), &[what.as_bytes(), &nth.to_le_bytes()].concat());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 1
    }

    fn row(&self, start_s: u64, nth: u64) -> (Label, String) {
        let time_s = start_s + 60 * nth;
        let stamp = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time_s)).to_string();
        let readings = String::from_iter(
            (0..5).map(|at| format!(",{}.{:03}", 10 + at, self.number("row", nth + at) % 40)),
        );
        let row = format!("{stamp}{readings},{:03}\n", nth % 1_000);
        assert_eq!(row.len() as u64, ROW_BYTES);

        let before = if nth.is_multiple_of(ROWS_A_DAY) { 0 } else { self.number("mark", nth - 1) };
        let part = Part {
            file: self.number("file", nth / ROWS_A_DAY),
            offset: nth % ROWS_A_DAY * ROW_BYTES,
            marks: Some(Marks { before, after: self.number("mark", nth), follows_unmarked: false }),
            displaces: Some(Displaces::Log),
            ..Part::default()
        };
        let label = Label::new(format!("{}.csv", stamp[..10].replace('-', "/")), time_s * 1_000_000_000);
        (Label { part: Some(part), digest: Some(self.number("digest", nth)), ..label }, row)
    }

    /// The rows must all be of one day.
    pub fn publish(&mut self, audience: &Audience, start_s: u64, rows: Range<u64>) -> Result<Published> {
        let (mesh, id, is_new_day) =
            (self.signer.mesh(), self.signer.id(), rows.start.is_multiple_of(ROWS_A_DAY));
        let mut chain = match self.chain.take() {
            Some(chain) if !is_new_day => chain,
            before => {
                let after = before.map(|it| Dot::own(it.capsule().id(), it.next_link()));
                Chain::start_after(mesh, id, audience, after.as_slice(), &mut OsEntropy)
            }
        };
        let (mut draft, mut bodies) =
            (Draft::new(self.position, chain.capsule().id(), chain.next_link()), Vec::new());
        draft.era.id = EraId { number: 1, tag: (self.number("era", 0) >> 32).try_into()? };
        for nth in rows {
            let (mut label, row) = self.row(start_s, nth);
            (self.row_hash, label.checkpoint) =
                RowHash::extend(self.row_hash, label.part.unwrap_or_default(), row.as_bytes());
            let (mut encryptor, mut body) = (Encryptor::new(mesh, id, &mut OsEntropy), Vec::new());
            encryptor.update(row.as_bytes(), &mut body);
            let Sealed { key, item } = encryptor.finish(&label, &mut body)?;
            bodies.append(&mut body);
            draft.records.push(chain.wrap(&key, &item.id).1);
            draft.items.push(item);
        }
        let batch = draft.sign(&self.signer, self.prev, None);
        let (capsule, bodies) =
            (is_new_day.then(|| chain.capsule().clone()), batch.check_bodies(bodies.into())?);
        (self.position, self.prev, self.chain) = (batch.end(), Some(batch.id()), Some(chain));
        Ok((capsule, batch, Bodies::Small(bodies)))
    }
}

/// The rows of each batch, in order.
fn batches(rows: u64, rows_a_batch: u64) -> impl Iterator<Item = Range<u64>> {
    let from = move |start: u64| {
        let midnight = (start / ROWS_A_DAY + 1) * ROWS_A_DAY;
        (start < rows).then(|| start..(start + rows_a_batch.max(1)).min(midnight).min(rows))
    };
    std::iter::successors(from(0), move |before| from(before.end))
}

/// Opens a stopped archive's store.
pub fn open_store(archive: &Path, mesh: MeshId) -> Result<Store> {
    let index = IndexLocation::File(archive.join("data/index.db"));
    let options =
        Options { index, notes_what_it_holds: true, checkpoint_in_background: true, ..Options::default() };
    Ok(Store::open(Arc::new(FsDisk::new(archive.join("data"))), mesh, options)?)
}

impl Backfill {
    /// Writes it.
    pub fn write(self) -> Result<()> {
        let Self { mesh, archive, start_s, rows, rows_a_batch, gateways } = self;
        let mesh: MeshId = mesh.parse().ok().context("that is no mesh's id")?;
        let audience = &Roster::from_bytes(mesh, &fs::read(archive.join("identity/roster"))?)?.audience();
        let mut store = open_store(&archive, mesh)?;
        let mut gateways =
            gateways.iter().map(|folder| Gateway::open(folder, mesh)).collect::<Result<Vec<_>>>()?;

        let ((sender, rounds), share) = (mpsc::sync_channel(THREADS), gateways.len().div_ceil(THREADS));
        thread::scope(|scope| {
            for gateways in gateways.chunks_mut(share) {
                let sender = sender.clone();
                // The stations' batches lie mixed on the disk, as they do when they arrive minute by minute.
                scope.spawn(move || {
                    batches(rows, rows_a_batch).try_for_each(|rows| {
                        sender.send(Vec::from_iter(
                            gateways.iter_mut().map(|it| it.publish(audience, start_s, rows.clone())),
                        ))
                    })
                });
            }
            drop(sender);
            for (count, published) in rounds.into_iter().flatten().enumerate() {
                let (capsule, batch, bodies) = published?;
                capsule.map(|it| store.put_capsule(&it)).transpose()?;
                store.put(&batch, bodies)?;
                if count.is_multiple_of(BATCHES_A_COMMIT) {
                    store.commit()?;
                }
            }
            store.checkpoint_next();
            store.commit()?;
            Ok(())
        })
    }
}
