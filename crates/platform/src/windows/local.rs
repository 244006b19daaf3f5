//! Named pipes. They are in no folder, and any user can list them or make one of any name.
//!
//! So a pipe has a random name, which is noted in the folder; it lets only its user in; and a caller checks whose it is.

#![allow(missing_docs, reason = "see unix/local.rs")]

use std::io::{self, ErrorKind, Read, Write};
use std::os::windows::io::{AsRawHandle, BorrowedHandle, OwnedHandle, RawHandle};
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{fs, mem, thread};

use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::windows::named_pipe::{ClientOptions, NamedPipeClient, NamedPipeServer, ServerOptions};
use tokio::runtime::{Builder, Handle, Runtime};
use windows_sys::Wdk::Storage::FileSystem::{
    FILE_PIPE_CLOSING_STATE, FILE_PIPE_LOCAL_INFORMATION, FilePipeLocalInformation, NtQueryInformationFile,
};
use windows_sys::Win32::Foundation::ERROR_PIPE_BUSY;
use windows_sys::Win32::System::IO::IO_STATUS_BLOCK;

use super::security::{is_ours, with_private_attributes};

pub const ADDRESS_FILE: &str = "pipe";

/// A pipe has no queue: while the listener takes one caller, the next is told that it is busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
const BUSY_RETRY: Duration = Duration::from_millis(2);

/// A pipe that is opened to block cannot be read and written at once, nor time out. So this drives those of callers.
static CALLERS: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .expect("a process can start one thread")
});

pub type WriteHalf = tokio::io::WriteHalf<NamedPipeServer>;

pub struct ReadHalf {
    half: tokio::io::ReadHalf<NamedPipeServer>,
    /// The pipe's handle, which `half` keeps open, and does not give out.
    handle: usize,
}

impl AsyncRead for ReadHalf {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.half).poll_read(cx, buffer)
    }
}

fn split(pipe: NamedPipeServer) -> (ReadHalf, WriteHalf) {
    let handle = pipe.as_raw_handle() as usize;
    let (half, writing) = tokio::io::split(pipe);
    (ReadHalf { half, handle }, writing)
}

pub struct Listener {
    name: String,
    /// The instance that the next caller will get.
    waiting: NamedPipeServer,
}

impl Listener {
    pub fn bind(folder: &Path) -> io::Result<Self> {
        let listener = Self::new()?;
        let mut address = crate::WholeFile::create(&folder.join(ADDRESS_FILE))?;
        address.write_all(listener.name.as_bytes())?;
        address.commit()?;
        Ok(listener)
    }

    fn new() -> io::Result<Self> {
        let name = format!(
            r"\\.\pipe\blindmesh-{:016x}",
            getrandom::u64().map_err(|it| io::Error::other(it.to_string()))?
        );
        Ok(Self { waiting: create(ServerOptions::new().first_pipe_instance(true), &name)?, name })
    }

    pub async fn accept(&mut self) -> io::Result<(ReadHalf, WriteHalf)> {
        let connected = self.waiting.connect().await;
        let pipe = mem::replace(&mut self.waiting, create(&ServerOptions::new(), &self.name)?);
        connected.map(|()| split(pipe))
    }
}

fn create(options: &ServerOptions, name: &str) -> io::Result<NamedPipeServer> {
    // A pipe that is dropped closes only once its runtime has seen its last read cancelled, and a node's may have shut down.
    let _entered = CALLERS.enter();
    // SAFETY: the attributes outlive the call.
    with_private_attributes(|private| unsafe {
        options.create_with_security_attributes_raw(name, std::ptr::from_mut(private).cast())
    })
}

pub fn connect(folder: &Path) -> io::Result<Option<Stream>> {
    match fs::read_to_string(folder.join(ADDRESS_FILE)).and_then(|name| Stream::open(&name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        connected => connected.map(Some),
    }
}

pub struct Presence(OwnedHandle);

impl Presence {
    pub fn of(pipe: &ReadHalf) -> io::Result<Self> {
        // SAFETY: `pipe` keeps the handle open for as long as it is borrowed.
        unsafe { BorrowedHandle::borrow_raw(pipe.handle as RawHandle) }.try_clone_to_owned().map(Self)
    }

    pub fn has_closed(&self) -> bool {
        const BYTES: u32 = 40;
        const _: () = assert!(size_of::<FILE_PIPE_LOCAL_INFORMATION>() == BYTES as usize);
        let (mut outcome, mut local) = (IO_STATUS_BLOCK::default(), FILE_PIPE_LOCAL_INFORMATION::default());
        let (handle, into) = (self.0.as_raw_handle(), (&raw mut local).cast());
        // SAFETY: the handle is open, and the call, which ends before it returns, writes at most that many bytes.
        let status = unsafe {
            NtQueryInformationFile(handle, &raw mut outcome, into, BYTES, FilePipeLocalInformation)
        };
        status == 0 && local.NamedPipeState == FILE_PIPE_CLOSING_STATE
    }
}

pub fn pair(runtime: &Handle) -> io::Result<(Stream, (ReadHalf, WriteHalf))> {
    runtime.block_on(async {
        let Listener { name, waiting } = Listener::new()?;
        let ours = Stream::open(&name)?;
        waiting.connect().await?;
        Ok((ours, split(waiting)))
    })
}

pub struct Stream {
    pipe: Arc<NamedPipeClient>,
    read_timeout: OnceLock<Option<Duration>>,
}

impl Stream {
    fn open(name: &str) -> io::Result<Self> {
        let (_entered, start) = (CALLERS.enter(), Instant::now());
        let is_busy = |error: &io::Error| error.raw_os_error() == Some(ERROR_PIPE_BUSY.cast_signed());
        let pipe = loop {
            match ClientOptions::new().open(name) {
                Err(error) if is_busy(&error) && start.elapsed() < BUSY_TIMEOUT => thread::sleep(BUSY_RETRY),
                opened => break opened?,
            }
        };
        if !is_ours(&pipe)? {
            return Err(io::Error::new(
                ErrorKind::PermissionDenied,
                "another user has made a pipe of its name",
            ));
        }
        Ok(Self { pipe: pipe.into(), read_timeout: OnceLock::new() })
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { pipe: self.pipe.clone(), read_timeout: self.read_timeout.clone() })
    }

    /// It can be set only once.
    pub fn set_read_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        self.read_timeout.set(timeout).map_err(|_| ErrorKind::Unsupported.into())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let timeout = self.read_timeout.get().copied().flatten().unwrap_or(Duration::MAX);
        let read = when_ready(&self.pipe, Interest::READABLE, || self.pipe.try_read(buffer));
        CALLERS.block_on(async { tokio::time::timeout(timeout, read).await? })
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        CALLERS.block_on(when_ready(&self.pipe, Interest::WRITABLE, || self.pipe.try_write(bytes)))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn when_ready(
    pipe: &NamedPipeClient,
    interest: Interest,
    mut attempt: impl FnMut() -> io::Result<usize>,
) -> io::Result<usize> {
    loop {
        pipe.ready(interest).await?;
        match attempt() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            done => return done,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system::security::{tests::is_private, with_attributes};

    #[tokio::test]
    async fn every_instance_of_a_pipe_lets_in_only_its_user() {
        let folder = tempfile::tempdir().unwrap();
        let mut listener = Listener::bind(folder.path()).unwrap();
        for _ in 0..2 {
            let caller = connect(folder.path()).unwrap().unwrap();
            assert!(is_private(&*caller.pipe));
            listener.accept().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_pipe_tells_that_its_caller_has_gone_before_all_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let mut listener = Listener::bind(folder.path()).unwrap();
        let name = listener.name.clone();
        let mut caller = fs::File::options().read(true).write(true).open(name).unwrap();
        let (pipe, _writing) = listener.accept().await.unwrap();
        // The runtime reads less than this ahead.
        caller.write_all(&[1; 10_000]).unwrap();
        assert!(!Presence::of(&pipe).unwrap().has_closed());
        drop(caller);
        assert!(Presence::of(&pipe).unwrap().has_closed());
    }

    #[tokio::test]
    async fn a_caller_refuses_a_pipe_that_is_not_its_users() {
        let name = format!(r"\\.\pipe\blindmesh-test-{}", std::process::id());
        // SAFETY: the attributes outlive the call.
        let _pipe = with_attributes("O:BAD:(A;;FA;;;WD)", |open_to_all| unsafe {
            ServerOptions::new()
                .create_with_security_attributes_raw(&name, std::ptr::from_mut(open_to_all).cast())
        })
        .expect("only an administrator can run this test");
        assert_eq!(Stream::open(&name).err().map(|it| it.kind()), Some(ErrorKind::PermissionDenied));
    }
}
