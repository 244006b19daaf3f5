//! What the disk alone would need, which stands in for the link where that is unshaped.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use rand::RngCore;

use crate::harness::at_most;

const BLOCK_BYTES: usize = 4 << 20;
const TRIALS: usize = 3;
const AT_LEAST: Duration = Duration::from_millis(1500);

/// The time that plain writers take, one for each archive.
#[derive(Clone, Copy, Debug)]
pub struct DiskFloor {
    /// To share out three copies of the new objects.
    pub three_copies: Duration,
    /// To write a copy each.
    pub every_copy: Duration,
}

impl DiskFloor {
    /// What a copy is allowed beyond its payload.
    pub const OVERHEAD_BYTES: u64 = 200;

    /// Times the writers in `folder`, and leaves no file behind. `stop` ends it early.
    pub fn measure(
        folder: &Path,
        archives: usize,
        copy_bytes: u64,
        stop: impl Fn() -> bool + Sync,
    ) -> io::Result<Self> {
        let mut block = vec![0; BLOCK_BYTES];
        rand::rng().fill_bytes(&mut block);
        let writers = Writers { folder, count: archives, block: &block, stop: &stop };
        Ok(Self {
            three_copies: writers.floor(3 * copy_bytes / archives as u64)?,
            every_copy: writers.floor(copy_bytes)?,
        })
    }
}

struct Writers<'a> {
    folder: &'a Path,
    count: usize,
    block: &'a [u8],
    stop: &'a (dyn Fn() -> bool + Sync),
}

impl Writers<'_> {
    fn floor(&self, bytes_each: u64) -> io::Result<Duration> {
        let mut times = (0..TRIALS).map(|_| self.trial(bytes_each)).collect::<io::Result<Vec<_>>>()?;
        times.sort_unstable();
        Ok(times[TRIALS / 2].max(AT_LEAST))
    }

    fn trial(&self, bytes_each: u64) -> io::Result<Duration> {
        let files =
            (0..self.count).map(|_| tempfile::tempfile_in(self.folder)).collect::<io::Result<Vec<_>>>()?;
        let start = Instant::now();
        at_most(self.count, &files, |file| self.write(file, bytes_each))
            .into_iter()
            .collect::<io::Result<()>>()?;
        let took = start.elapsed();
        at_most(self.count, &files, |file| file.set_len(0));
        Ok(took)
    }

    fn write(&self, mut file: &File, bytes: u64) -> io::Result<()> {
        for written in (0..bytes).step_by(BLOCK_BYTES) {
            if (self.stop)() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            file.write_all(&self.block[..(bytes - written).min(BLOCK_BYTES as u64) as usize])?;
        }
        file.sync_data()
    }
}
