//! Sorts any number of records in bounded memory.
//!
//! Each thread sorts a few megabytes at a time into a *run*. Once memory is full, runs go to a file that has no name,
//! under a key that is only in memory, since a laptop keeps no readings on its disk unless it is told to.

use std::borrow::Cow;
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
use crate::relay::relay;

/// So many runs are held in memory.
const HELD_RUNS: usize = 12;
/// A merge has one block of each run in memory.
const BLOCK_BYTES: usize = 48 << 10;
/// One thread unpacks so many blocks for a merge.
const BLOCKS_TOGETHER: usize = 32;

pub struct Sorter {
    /// A thread hands over its records once it has this much of them.
    pub run_bytes: usize,
    blocks: Mutex<Vec<Block>>,
    held_bytes: AtomicUsize,
    folder: PathBuf,
    spill: Mutex<Option<File>>,
    key: LessSafeKey,
    /// Each is the nonce of one block.
    blocks_sealed: AtomicU64,
}

/// Some records in order: a run that is held, or a part of one that is not.
struct Block {
    first: Key,
    records: Records,
}

enum Records {
    Held(Vec<u8>),
    Spilled { place: Range<u64>, nonce: u64 },
}

/// The blocks that a merge is in the middle of.
#[derive(Default)]
struct Merge<'a>(BinaryHeap<Reverse<Cursor<'a>>>);

/// A block's records, after the key and the offset of the next.
type Cursor<'a> = (Key, usize, Cow<'a, [u8]>);

impl Sorter {
    pub fn new(folder: &Path, run_bytes: usize) -> Self {
        let key =
            UnboundKey::new(&AES_256_GCM, &rand::random::<[u8; 32]>()).expect("the key has the right length");
        let (blocks, held_bytes, spill, blocks_sealed) = Default::default();
        Self {
            run_bytes,
            blocks,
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
        let blocks = if self.held_bytes.fetch_add(records.len(), Relaxed) < HELD_RUNS * self.run_bytes {
            let mut held = Vec::with_capacity(records.len());
            sorted.iter().for_each(|it| held.extend_from_slice(it.0));
            vec![Block { first, records: Records::Held(held) }]
        } else {
            let cannot =
                || format!("cannot sort the rows in {}, which needs room for them", self.folder.display());
            self.spill(&sorted).with_context(cannot)?
        };
        self.blocks.lock().extend(blocks);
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
            let first = Record(&plain).key();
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
            let place = start..start + sealed.len() as u64;
            blocks.push(Block { first, records: Records::Spilled { place, nonce } });
        }
        Ok(blocks)
    }

    /// Visits every record in order.
    pub fn each(&self, mut visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
        let (mut blocks, mut merge) = (self.blocks.lock(), Merge::default());
        // That is the order in which the merge needs them, so they can be unpacked ahead of it.
        blocks.sort_by_key(|it| it.first);
        let blocks = &blocks[..];
        relay(
            |begin| blocks.chunks(BLOCKS_TOGETHER).try_for_each(begin),
            |some| self.unpack(some).context("cannot read back the rows that were sorted on disk"),
            |some| {
                for records in some {
                    let first = Record(&records).key();
                    merge.visit_while(|key| key < first, &mut visit)?;
                    merge.0.push(Reverse((first, 0, records)));
                }
                Ok(())
            },
        )?;
        merge.visit_while(|_| true, &mut visit)
    }

    fn unpack<'a>(&self, blocks: &'a [Block]) -> Result<Vec<Cow<'a, [u8]>>> {
        let mut unpacker = None;
        let unpack = |block: &'a Block| match &block.records {
            Records::Held(records) => Ok(Cow::from(records)),
            Records::Spilled { place, nonce } => {
                self.read(place, *nonce, unpacker.get_or_insert_with(DCtx::create)).map(Cow::from)
            }
        };
        blocks.iter().map(unpack).collect()
    }

    fn read(&self, place: &Range<u64>, nonce: u64, unpacker: &mut DCtx) -> Result<Vec<u8>> {
        let (mut sealed, mut spill) = (vec![0; (place.end - place.start) as usize], self.spill.lock());
        let file = spill.as_mut().expect("a block was written to it");
        file.seek(SeekFrom::Start(place.start))?;
        file.read_exact(&mut sealed)?;
        drop(spill);
        let packed = self.key.open_in_place(nonce_of(nonce), Aad::empty(), &mut sealed);
        let packed = packed.map_err(|_| anyhow!("the disk has changed them"))?;
        let mut plain = Vec::with_capacity(
            zstd_safe::get_frame_content_size(packed).ok().flatten().unwrap_or(0) as usize,
        );
        unpacker.decompress(&mut plain, packed).map_err(|code| anyhow!(zstd_safe::get_error_name(code)))?;
        Ok(plain)
    }
}

impl Merge<'_> {
    fn visit_while(
        &mut self,
        is_due: impl Fn(Key) -> bool,
        visit: &mut impl FnMut(Record) -> Result<()>,
    ) -> Result<()> {
        while let Some(mut least) = self.0.peek_mut().filter(|it| is_due(it.0.0)) {
            let (key, at, records) = &mut least.0;
            let record = Record::first_of(&records[*at..]).expect("a block that has ended is dropped");
            visit(record)?;
            *at += record.0.len();
            match Record::first_of(&records[*at..]) {
                Some(next) => *key = next.key(),
                None => _ = PeekMut::pop(least),
            }
        }
        Ok(())
    }
}

fn nonce_of(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
