//! Moves bytes between two sockets without copying them, for routes that are not shaped.

use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, OwnedFd};

use parking_lot::Mutex;
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};

const PIPE_BYTES: usize = 256 << 10;
/// Pipes are lent only while they hold bytes, because two for each of thousands of connections would
/// use up the process's descriptors.
const MAX_PIPES: usize = 256;

/// The pipes through which the kernel splices.
pub(super) struct Pipes {
    idle: Mutex<Vec<Ends>>,
    loans: Semaphore,
}

struct Ends {
    read: PipeReader,
    write: OwnedFd,
}

impl Default for Pipes {
    fn default() -> Self {
        Self { idle: Mutex::default(), loans: Semaphore::new(MAX_PIPES) }
    }
}

impl Pipes {
    /// An empty pipe, unless there is none to be had and the caller must copy instead.
    pub fn borrow(&self) -> Option<Pipe<'_>> {
        let loan = self.loans.try_acquire().ok()?;
        let idle = self.idle.lock().pop();
        Some(Pipe { pool: self, ends: Some(idle.or_else(Self::make)?), held_bytes: 0, _loan: loan })
    }

    fn make() -> Option<Ends> {
        let (read, write) = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
        // A pipe that may not grow still works, in smaller steps.
        let _ = pipe::fcntl_setpipe_size(&write, PIPE_BYTES);
        Some(Ends { read: read.into(), write })
    }
}

/// A borrowed pipe. It goes back to the pool only if it is empty.
pub(super) struct Pipe<'a> {
    pool: &'a Pipes,
    ends: Option<Ends>,
    held_bytes: usize,
    _loan: SemaphorePermit<'a>,
}

impl Pipe<'_> {
    /// Takes what `socket` has now, with the results of a read.
    pub fn fill(&mut self, socket: &TcpStream) -> io::Result<usize> {
        let ends = self.ends.as_ref().ok_or(io::ErrorKind::BrokenPipe)?;
        self.held_bytes = socket.try_io(Interest::READABLE, || splice(socket, &ends.write, PIPE_BYTES))?;
        Ok(self.held_bytes)
    }

    /// Copies out all that the pipe holds.
    pub fn take(&mut self) -> io::Result<Vec<u8>> {
        let ends = self.ends.as_ref().ok_or(io::ErrorKind::BrokenPipe)?;
        let mut bytes = vec![0; self.held_bytes];
        (&ends.read).read_exact(&mut bytes)?;
        self.held_bytes = 0;
        Ok(bytes)
    }

    /// Writes all that the pipe holds to `socket`.
    pub async fn drain(&mut self, socket: &TcpStream) -> io::Result<()> {
        let ends = self.ends.as_ref().ok_or(io::ErrorKind::BrokenPipe)?;
        while self.held_bytes > 0 {
            let rest = self.held_bytes;
            self.held_bytes -=
                socket.async_io(Interest::WRITABLE, || splice(&ends.read, socket, rest)).await?;
        }
        Ok(())
    }
}

impl Drop for Pipe<'_> {
    fn drop(&mut self) {
        if self.held_bytes == 0 {
            self.pool.idle.lock().extend(self.ends.take());
        }
    }
}

fn splice(from: impl AsFd, to: impl AsFd, bytes: usize) -> io::Result<usize> {
    Ok(pipe::splice(from, None, to, None, bytes, SpliceFlags::MOVE | SpliceFlags::NONBLOCK)?)
}
