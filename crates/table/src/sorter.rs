//! Sorts any number of records in bounded memory.
//!
//! Each thread sorts a few megabytes at a time into a *run*. Once memory is full, runs go to a file that has no name,
//! under a key that is only in memory, since a laptop keeps no readings on its disk unless it is told to.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use zstd_safe::{CCtx, DCtx};

use crate::record::{Key, Record};

/// So many runs are held in memory.
const HELD_RUNS: usize = 12;
/// A merge has one block of each run in memory.
const BLOCK_BYTES: usize = 48 << 10;

pub struct Sorter {
    /// A thread hands over its records once it has this much of them.
    pub run_bytes: usize,
    runs: Mutex<Vec<Run>>,
    held_bytes: AtomicUsize,
    folder: PathBuf,
    spill: Mutex<Option<File>>,
    key: LessSafeKey,
    /// Each is the nonce of one block.
    blocks_sealed: AtomicU64,
}

struct Run {
    first: Key,
    held: Vec<u8>,
    spilled: Vec<Block>,
}

struct Block {
    place: Range<u64>,
    nonce: u64,
}

/// How far a merge has got in one run.
#[derive(Default)]
struct Cursor {
    blocks_read: usize,
    block: Vec<u8>,
    at: usize,
}

impl Sorter {
    pub fn new(folder: &Path, run_bytes: usize) -> Self {
        let key =
            UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>()).expect("the key has the right length");
        let (runs, held_bytes, spill, blocks_sealed) = Default::default();
        Self {
            run_bytes,
            runs,
            held_bytes,
            folder: folder.to_owned(),
            spill,
            key: LessSafeKey::new(key),
            blocks_sealed,
        }
    }

    /// Takes some records in any order, and leaves their buffer empty.
    pub fn add(&self, records: &mut Vec<u8>) -> Result<()> {
        let mut sorted = Vec::from_iter(Record::each_of(records));
        sorted.sort_by_key(|it| it.key());
        let Some(first) = sorted.first().map(|it| it.key()) else { return Ok(()) };
        let mut run = Run { first, held: Vec::new(), spilled: Vec::new() };
        if self.held_bytes.fetch_add(records.len(), Relaxed) < HELD_RUNS * self.run_bytes {
            run.held.reserve_exact(records.len());
            sorted.iter().for_each(|it| run.held.extend_from_slice(it.0));
        } else {
            let cannot =
                || format!("cannot sort the rows in {}, which needs room for them", self.folder.display());
            run.spilled = self.spill(&sorted).with_context(cannot)?;
        }
        self.runs.lock().push(run);
        records.clear();
        Ok(())
    }

    fn spill(&self, sorted: &[Record]) -> Result<Vec<Block>> {
        let (mut packer, mut plain, mut blocks) = (CCtx::create(), Vec::new(), Vec::new());
        for (at, record) in sorted.iter().enumerate() {
            plain.extend_from_slice(record.0);
            if plain.len() < BLOCK_BYTES && at + 1 < sorted.len() {
                continue;
            }
            let mut sealed =
                Vec::with_capacity(zstd_safe::compress_bound(plain.len()) + AES_256_GCM.tag_len());
            packer
                .compress(&mut sealed, &plain, -1)
                .map_err(|code| anyhow!(zstd_safe::get_error_name(code)))?;
            plain.clear();
            let nonce = self.blocks_sealed.fetch_add(1, Relaxed);
            self.key
                .seal_in_place_append_tag(nonce_of(nonce), Aad::empty(), &mut sealed)
                .map_err(|it| anyhow!(it))?;
            let mut spill = self.spill.lock();
            let file = match &mut *spill {
                Some(file) => file,
                None => spill.insert(tempfile::tempfile_in(&self.folder)?),
            };
            let start = file.stream_position()?;
            file.write_all(&sealed)?;
            blocks.push(Block { place: start..start + sealed.len() as u64, nonce });
        }
        Ok(blocks)
    }

    /// Visits every record in order.
    pub fn each(&self, mut visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
        let (runs, mut unpacker) = (self.runs.lock(), DCtx::create());
        let mut cursors = Vec::from_iter(runs.iter().map(|_| Cursor::default()));
        let mut heap =
            BinaryHeap::from_iter(runs.iter().enumerate().map(|(at, run)| Reverse((run.first, at))));
        while let Some(mut least) = heap.peek_mut() {
            let (run, cursor) = (&runs[least.0.1], &mut cursors[least.0.1]);
            if let Some(record) = self.peek(run, cursor, &mut unpacker)? {
                let len = record.0.len();
                visit(record)?;
                cursor.at += len;
            }
            match self.peek(run, cursor, &mut unpacker)?.map(Record::key) {
                Some(key) => least.0.0 = key,
                None => {
                    *cursor = Cursor::default();
                    PeekMut::pop(least);
                }
            }
        }
        Ok(())
    }

    fn peek<'a>(
        &self,
        run: &'a Run,
        cursor: &'a mut Cursor,
        unpacker: &mut DCtx,
    ) -> Result<Option<Record<'a>>> {
        if cursor.at == cursor.block.len()
            && let Some(block) = run.spilled.get(cursor.blocks_read)
        {
            self.read(block, unpacker, &mut cursor.block)
                .context("cannot read back the rows that were sorted on disk")?;
            (cursor.at, cursor.blocks_read) = (0, cursor.blocks_read + 1);
        }
        let records = if run.spilled.is_empty() { &run.held } else { &cursor.block };
        Ok(Record::first_of(&records[cursor.at..]))
    }

    fn read(&self, Block { place, nonce }: &Block, unpacker: &mut DCtx, plain: &mut Vec<u8>) -> Result<()> {
        let (mut spill, mut sealed) = (self.spill.lock(), vec![0; (place.end - place.start) as usize]);
        let file = spill.as_mut().expect("a block was written to it");
        file.seek(SeekFrom::Start(place.start))?;
        file.read_exact(&mut sealed)?;
        let packed = self.key.open_in_place(nonce_of(*nonce), Aad::empty(), &mut sealed);
        let packed = packed.map_err(|_| anyhow!("the disk has changed them"))?;
        plain.clear();
        plain.reserve_exact(zstd_safe::get_frame_content_size(packed).ok().flatten().unwrap_or(0) as usize);
        unpacker.decompress(plain, packed).map(drop).map_err(|code| anyhow!(zstd_safe::get_error_name(code)))
    }
}

fn nonce_of(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
