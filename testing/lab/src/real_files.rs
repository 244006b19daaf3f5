//! Pictures and rows from a folder of real files.

use std::collections::HashSet;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

const JPEG_START: [u8; 2] = [0xff, 0xd8];
const JPEG_COMMENT: [u8; 2] = [0xff, 0xfe];
/// How many bytes of its own each picture is given.
pub const MARK_BYTES: usize = 24;
const COMMENT_BYTES: usize = JPEG_COMMENT.len() + 2 + MARK_BYTES;
/// This many bytes in a row are enough to tell that they are from the rows.
const WINDOW_BYTES: usize = 16;
/// A window with fewer different bytes, such as a line of dashes, could be from any text.
const LEAST_VARIETY: usize = 6;

/// The JPEGs of a folder, and the rows of its other files.
#[derive(Default)]
pub struct RealFiles {
    pictures: Vec<Vec<u8>>,
    /// All other files, one after another.
    text: Vec<u8>,
    row_starts: Vec<usize>,
    windows: HashSet<[u8; WINDOW_BYTES]>,
}

/// One of a folder's JPEGs.
#[derive(Clone, Copy)]
pub struct Picture<'a>(&'a [u8]);

impl RealFiles {
    /// Reads every file under `folder`, in the order of their names.
    pub fn read(folder: &Path) -> Result<Self> {
        let mut files = Self::default();
        for entry in WalkDir::new(folder).follow_links(true).sort_by_file_name() {
            let path = entry?.into_path();
            if path.is_file() {
                files.add(fs::read(&path).with_context(|| format!("could not read {}", path.display()))?);
            }
        }
        ensure!(!files.text.is_empty(), "{} has no rows", folder.display());
        Ok(files)
    }

    fn add(&mut self, file: Vec<u8>) {
        if file.starts_with(&JPEG_START) {
            return self.pictures.push(file);
        }
        for row in file.split_inclusive(|&byte| byte == b'\n') {
            self.row_starts.push(self.text.len());
            self.text.extend_from_slice(row);
            let is_varied = |window: &&[u8; WINDOW_BYTES]| {
                (0..WINDOW_BYTES).filter(|&at| !window[..at].contains(&window[at])).count() >= LEAST_VARIETY
            };
            self.windows.extend(row.array_windows().step_by(8).filter(is_varied));
        }
    }

    /// The picture that `draw` picks among those of up to `most_bytes`, if there are any.
    pub fn picture(&self, draw: usize, most_bytes: u64) -> Option<Picture<'_>> {
        let mut fitting = self.pictures.iter().map(|it| Picture(it)).filter(|it| it.size() <= most_bytes);
        fitting.nth(draw.checked_rem(fitting.clone().count())?)
    }

    /// `len` bytes, from the row that `draw` picks on.
    pub fn rows(&self, draw: usize, len: usize) -> Vec<u8> {
        let rest = &self.text[self.row_starts[draw % self.row_starts.len()]..];
        rest.iter().chain(self.text.iter().cycle()).take(len).copied().collect()
    }

    /// Where `haystack` holds some of the rows.
    pub fn find_rows(&self, haystack: &[u8]) -> Option<usize> {
        let is_text = |window: &[u8; WINDOW_BYTES]| window[0] != 0 && window.is_ascii();
        haystack.array_windows().position(|window| is_text(window) && self.windows.contains(window))
    }
}

impl Picture<'_> {
    /// Its size once it is marked.
    pub fn size(self) -> u64 {
        (self.0.len() + COMMENT_BYTES) as u64
    }

    /// The same picture with `mark` as a comment, so that no two objects are alike.
    pub fn marked(self, mark: &[u8]) -> Vec<u8> {
        let length = (mark.len() as u16 + 2).to_be_bytes();
        [&JPEG_START, &JPEG_COMMENT, &length, mark, &self.0[JPEG_START.len()..]].concat()
    }
}

impl fmt::Debug for RealFiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} pictures and {} rows", self.pictures.len(), self.row_starts.len())
    }
}
