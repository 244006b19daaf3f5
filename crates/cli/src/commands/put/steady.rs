//! Reading a file that something may be writing to.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};

/// Fails at the end of a file if that no longer begins with what was read, so that no splice of two contents is saved.
///
/// One that has only grown is saved as far as it was read.
pub struct Steady<R> {
    stream: R,
    /// `None` for a pipe or a device, and for the kernel's files that have no length. Those cannot be read twice.
    check: Option<Check>,
}

struct Check {
    file: File,
    start: u64,
    len: u64,
    read: blake3::Hasher,
}

impl<R> Steady<R> {
    /// `stream` reads `file`, from where that now is.
    pub fn new(stream: R, mut file: File) -> io::Result<Self> {
        if !file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0) {
            return Ok(Self { stream, check: None });
        }
        let (start, len) = (file.stream_position()?, file.metadata()?.len());
        Ok(Self { stream, check: Some(Check { file, start, len, read: blake3::Hasher::new() }) })
    }
}

impl<R: Read> Read for Steady<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.stream.read(buffer)?;
        if let Some(check) = &mut self.check {
            check.read.update(&buffer[..len]);
            if len == 0 && !check.still_holds()? {
                return Err(io::Error::other(
                    "it changed while it was being read, so it is not saved: put it again",
                ));
            }
        }
        Ok(len)
    }
}

impl Check {
    /// Only the bytes can tell. A store through a memory map may change none of a file's times.
    fn still_holds(&mut self) -> io::Result<bool> {
        // A file that is emptied ends early, with bytes that it may get again.
        if self.start + self.read.count() < self.len && self.file.metadata()?.len() < self.len {
            return Ok(false);
        }
        self.file.seek(SeekFrom::Start(self.start))?;
        let again = blake3::Hasher::new().update_reader((&self.file).take(self.read.count()))?.finalize();
        Ok(again == self.read.finalize())
    }
}
