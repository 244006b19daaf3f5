//! The reads that are waiting for the disk, and what it has lately answered.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::again;
use super::handle::Handle;

/// No more is asked of one job, and about twice this is kept.
const ROUND_BYTES: usize = 4 << 20;
/// What any read counts for.
const LEAST_BYTES: usize = 2 << 10;
/// What a file counts for, which bounds those that are kept open.
const FILE_BYTES: usize = ROUND_BYTES / 64;

/// A file to look at, or an offset and a length to read from it.
pub(super) struct Question {
    pub handle: Arc<Handle>,
    pub range: Option<(u64, usize)>,
}

#[derive(Default)]
pub(super) struct Answers {
    questions: Vec<Question>,
    asked_bytes: usize,
    newer: Generation,
    older: Generation,
}

#[derive(Default)]
struct Generation {
    files: BTreeMap<String, Arc<Handle>>,
    reads: BTreeMap<(String, u64, usize), Result<Bytes, Arc<io::Error>>>,
    bytes: usize,
}

impl Answers {
    /// A question for which there is no room is dropped. Whoever put it will ask again.
    pub fn ask(&mut self, handle: &Arc<Handle>, range: Option<(u64, usize)>) {
        let is_same = |it: &Question| Arc::ptr_eq(&it.handle, handle) && it.range == range;
        if self.asked_bytes < ROUND_BYTES && !self.questions.iter().any(is_same) {
            self.asked_bytes += range.map_or(FILE_BYTES, |(_, len)| len.max(LEAST_BYTES));
            self.questions.push(Question { handle: handle.clone(), range });
        }
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn take_questions(&mut self) -> Vec<Question> {
        self.asked_bytes = 0;
        std::mem::take(&mut self.questions)
    }

    pub fn learn(&mut self, handle: &Handle, offset: u64, len: usize, read: io::Result<Bytes>) {
        self.reserve(if read.is_ok() { len } else { 0 });
        self.newer.reads.insert((handle.path.clone(), offset, len), read.map_err(Arc::new));
    }

    pub fn read(&self, handle: &Handle, offset: u64, len: usize) -> Option<io::Result<Bytes>> {
        let key = (handle.path.clone(), offset, len);
        let read = self.newer.reads.get(&key).or_else(|| self.older.reads.get(&key))?;
        Some(read.clone().map_err(|error| again(&error)))
    }

    /// The handle that a path was lately given, so that it is opened only once.
    pub fn file(&mut self, path: &str) -> Arc<Handle> {
        if let Some(handle) = self.newer.files.get(path).or_else(|| self.older.files.get(path)) {
            return handle.clone();
        }
        self.reserve(FILE_BYTES);
        self.newer.files.entry(path.to_owned()).or_insert(Handle::unopened(path)).clone()
    }

    /// Later opens are to get this handle, since only it knows how long the file has become.
    pub fn keep_file(&mut self, handle: &Arc<Handle>) {
        if self.newer.files.insert(handle.path.clone(), handle.clone()).is_none() {
            self.reserve(FILE_BYTES);
        }
    }

    pub fn forget_file(&mut self, path: &str) {
        self.questions.retain(|question| question.range.is_none() || question.handle.path != path);
        for generation in [&mut self.newer, &mut self.older] {
            generation.files.remove(path);
            generation.reads.retain(|(read, ..), _| read != path);
        }
    }

    pub fn age(&mut self) {
        self.older = std::mem::take(&mut self.newer);
    }

    fn reserve(&mut self, bytes: usize) {
        if self.newer.bytes >= ROUND_BYTES {
            self.age();
        }
        self.newer.bytes += bytes.max(LEAST_BYTES);
    }
}
