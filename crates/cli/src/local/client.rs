//! The command's end of the local socket. It starts no runtime, so a command costs little.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::marker::PhantomData;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use blindmesh_node::Folder;
use blindmesh_platform::local::Stream;
use blindmesh_wait::Backoff;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::frame::{self, CHUNK_BYTES, HEADER_BYTES, Kind};
use super::lease::Lease;
use super::{Busy, Call, GoOnline, Socket, name_of};
use crate::output::{printable, remark};

const BUFFER_BYTES: usize = 64 << 10;

/// How long to wait for a node that is starting.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A longer wait for the folder is explained.
const SILENT_WAIT: Duration = Duration::from_secs(5);
/// How long a command keeps out of a stand-in for which a `run` is waiting, which a stream of commands would otherwise
/// never let close. It cannot be for ever: one that holds the stand-in may be waiting for this one, or for the network.
const GIVE_WAY: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(5);
/// Between a command's tries for one of the places of those that wait.
const WHILE_BUSY: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(4));
/// How often a command that waits on a stand-in looks for a `run`.
pub const LOOK_FOR_RUN: Duration = Duration::from_millis(100);

/// A way to call a folder's node, running or not.
pub struct Client(Reach);

enum Reach {
    /// The connection that found the node is kept for the first call.
    Running { socket: Socket, unused: Mutex<Option<Stream>> },
    /// It has no lease once it has given way to a `run`.
    StandIn { socket: Socket, lease: Mutex<Option<Arc<Lease>>> },
}

/// The node's reason for failing.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub message: String,
    /// Something that the answer needs is missing or damaged.
    pub is_lack: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("the node stopped before this was done: see its log, and start it with `blindmesh run`")]
struct Stopped;

/// The input of a call. Nothing need leave before [`flush`](Self::flush).
pub struct Sender {
    socket: BufWriter<Stream>,
    /// Whether the node has stopped listening. Its reply then says why.
    is_refused: bool,
}

/// Input that is being sent from a thread of its own.
pub struct Feeding(Arc<Mutex<Option<anyhow::Error>>>);

/// The replies to a call.
pub struct Receiver<R, S = Stream> {
    socket: BufReader<S>,
    payload: Vec<u8>,
    reply: PhantomData<fn() -> R>,
}

impl Client {
    /// Finds the running node, or else holds one that stands in for it until this is dropped.
    pub fn open(folder: &Folder) -> Result<Self> {
        let (mut folder, start) = (folder.clone(), Instant::now());
        let mut has_explained = false;
        loop {
            let gives_way = start.elapsed() < GIVE_WAY && Socket::of(folder.path()).is_claimed();
            // This comes first, since a `run` that is starting waits for it.
            if !gives_way && let Some(lease) = Lease::join(&folder) {
                return Ok(Self::holding(&folder, lease));
            }
            if !Socket::of_stand_in(folder.path()).is_claimed() {
                if let Some(client) = Self::running(&folder)? {
                    return Ok(client);
                }
                folder = crate::folder::unlock(&folder)?;
                if let Some(lease) = Lease::open(&folder)? {
                    return Ok(Self::holding(&folder, lease));
                }
            }
            if !has_explained && start.elapsed() > SILENT_WAIT {
                remark(format!("Waiting for another command to finish with {}.", folder.path().display()))?;
                has_explained = true;
            }
            thread::sleep(RETRY);
        }
    }

    fn holding(folder: &Folder, lease: Lease) -> Self {
        let (socket, lease) = (Socket::of_stand_in(folder.path()), Mutex::new(Some(Arc::new(lease))));
        Self(Reach::StandIn { socket, lease })
    }

    /// Keeps a stand-in open for as long as this is kept, even if the client gives way.
    pub fn lease(&self) -> Option<Arc<Lease>> {
        if let Reach::StandIn { lease, .. } = &self.0 { lease.lock().clone() } else { None }
    }

    /// Does work that may wait for the network for ever, and that can be begun again. While too many others are waiting in
    /// the node, this waits here, and holds nothing of the node's.
    pub fn giving_way<T>(&mut self, folder: &Folder, mut work: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        let mut backoff = WHILE_BUSY;
        loop {
            match self.giving_way_to_run(folder, &mut work) {
                Err(error) if error.is::<Busy>() => {}
                outcome => return outcome,
            }
            if let Reach::StandIn { lease, .. } = &mut self.0 {
                *lease.get_mut() = None;
            }
            thread::sleep(backoff.fail());
            if !self.is_running() {
                *self = Self::open(folder)?;
            }
        }
    }

    /// The same for a follower, which also begins again if the node stops, or fails in a way that `may_pass`.
    pub fn following<T>(
        mut self,
        folder: &Folder,
        may_pass: impl Fn(&Failure) -> bool,
        mut work: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        let (mut backoff, mut said) = (WHILE_BUSY, String::new());
        loop {
            let words = match self.giving_way(folder, &mut work) {
                Err(error) if error.is::<Stopped>() => {
                    "The node has stopped. This goes on without it.".to_owned()
                }
                Err(error) if error.downcast_ref().is_some_and(&may_pass) => {
                    format!("This will be tried again: {error}")
                }
                outcome => return outcome,
            };
            if std::mem::replace(&mut said, words) != said {
                remark(printable(&said))?;
            }
            drop(self);
            thread::sleep(backoff.fail());
            self = Self::open(folder)?;
        }
    }

    /// Lets go of a stand-in for which a `run` is waiting, and begins again beside that `run` once the stand-in has closed.
    fn giving_way_to_run<T>(
        &mut self,
        folder: &Folder,
        mut work: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        loop {
            let Reach::StandIn { lease, .. } = &self.0 else { return work(self) };
            let outcome = thread::scope(|scope| {
                let (_is_working, ended) = mpsc::channel::<()>();
                scope.spawn(move || {
                    while ended.recv_timeout(LOOK_FOR_RUN) == Err(mpsc::RecvTimeoutError::Timeout) {
                        if Socket::of(folder.path()).is_claimed() {
                            let given_up = lease.lock().take();
                            return drop(given_up);
                        }
                    }
                });
                work(self)
            });
            // A failure is the work's own, unless the stand-in was closing under it.
            if outcome.is_ok() || lease.lock().is_some() || Lease::join(folder).is_some() {
                return outcome;
            }
            *self = Self::open(folder)?;
        }
    }

    /// Finds the running node, if there is one, and waits for one that is starting.
    pub fn running(folder: &Folder) -> Result<Option<Self>> {
        let (socket, start) = (Socket::of(folder.path()), Instant::now());
        let cannot =
            || format!("cannot reach the node in {}; is it another user's?", folder.path().display());
        loop {
            match socket.connect().with_context(cannot)? {
                None if !socket.is_claimed() => return Ok(None),
                None => ensure!(start.elapsed() < TIMEOUT, "the node is still starting: try again soon."),
                connected => return Ok(Some(Self(Reach::Running { socket, unused: connected.into() }))),
            }
            thread::sleep(RETRY);
        }
    }

    /// Whether the node was running already, and so has been hearing from its peers.
    pub fn is_running(&self) -> bool {
        matches!(self.0, Reach::Running { .. })
    }

    /// Lets the node reach its peers. A running node already can.
    pub fn go_online(&self) -> Result<()> {
        match &self.0 {
            Reach::Running { .. } => Ok(()),
            Reach::StandIn { .. } => self.ask(&GoOnline),
        }
    }

    /// Makes a call that has one reply.
    pub fn ask<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.call(call)?.only()
    }

    /// The same, but gives up on a node that says nothing for as long as `timeout`.
    pub fn ask_within<C: Call>(&self, call: &C, timeout: Option<Duration>) -> Result<C::Reply> {
        let replies = self.call(call)?;
        // A socket has no timeout of zero.
        replies.socket.get_ref().set_read_timeout(timeout.map(|timeout| timeout.max(RETRY)))?;
        replies.only()
    }

    /// Makes a call that takes no input.
    pub fn call<C: Call>(&self, call: &C) -> Result<Receiver<C::Reply>> {
        Ok(self.converse(call)?.1)
    }

    /// Makes a call that takes input. Feed it from one thread and read from another, or both may stall.
    pub fn converse<C: Call>(&self, call: &C) -> Result<(Sender, Receiver<C::Reply>)> {
        converse_on(self.connect()?, call)
    }

    fn connect(&self) -> Result<Stream> {
        let (socket, made) = match &self.0 {
            Reach::StandIn { socket, .. } => (socket, self.lease().map(|it| it.connect()).transpose()?),
            Reach::Running { socket, unused } => (socket, unused.lock().take()),
        };
        match made {
            Some(connection) => Ok(connection),
            None => socket.connect()?.ok_or_else(|| cut(io::ErrorKind::ConnectionReset.into())),
        }
    }
}

pub(super) fn converse_on<C: Call>(socket: Stream, call: &C) -> Result<(Sender, Receiver<C::Reply>)> {
    let mut sender =
        Sender { socket: BufWriter::with_capacity(BUFFER_BYTES, socket.try_clone()?), is_refused: false };
    sender
        .message(&name_of::<C>())
        .and_then(|()| sender.message(call))
        .and_then(|()| sender.flush())
        .map_err(cut)?;
    Ok((sender, Receiver::new(BufReader::with_capacity(BUFFER_BYTES, socket))))
}

impl Sender {
    pub fn message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send(Kind::Message, &serde_json::to_vec(message)?)
    }

    pub fn data(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(CHUNK_BYTES).try_for_each(|chunk| self.send(Kind::Data, chunk))
    }

    pub fn end(&mut self) -> io::Result<()> {
        self.send(Kind::End, &[])
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.socket.flush().inspect_err(|_| self.is_refused = true)
    }

    /// Sends input from a thread of its own, and then hangs up. A stream that was not ended is thrown away.
    ///
    /// The thread is never joined: if the node fails, it may be waiting on standard input for ever.
    pub fn feed(mut self, send: impl FnOnce(&mut Self) -> Result<()> + Send + 'static) -> Feeding {
        let failure = Arc::new(Mutex::new(None));
        let feeding = Feeding(failure.clone());
        thread::spawn(move || {
            // The failure is noted before the node can notice that its input was cut.
            if let Err(error) = send(&mut self)
                && !self.is_refused
            {
                *failure.lock() = Some(error);
            }
            // This fails only if the node has stopped reading already.
            let _ = self.send(Kind::HangUp, &[]).and_then(|()| self.flush());
        });
        feeding
    }

    fn send(&mut self, kind: Kind, payload: &[u8]) -> io::Result<()> {
        let header = frame::header(kind, payload.len())?;
        let sent = self.socket.write_all(&header).and_then(|()| self.socket.write_all(payload));
        sent.inspect_err(|_| self.is_refused = true)
    }
}

impl Feeding {
    /// The call's outcome, unless its input failed. The node then saw only that it was cut short.
    pub fn explain<T>(self, outcome: Result<T>) -> Result<T> {
        self.0.lock().take().map_or(outcome, Err)
    }
}

impl<R: DeserializeOwned, S: Read> Receiver<R, S> {
    pub fn new(socket: BufReader<S>) -> Self {
        Self { socket, payload: Vec::new(), reply: PhantomData }
    }

    /// For a call whose arguments say what its replies are.
    pub fn of<T>(self) -> Receiver<T, S> {
        Receiver { socket: self.socket, payload: self.payload, reply: PhantomData }
    }

    /// The next reply, or `None` once the call has succeeded.
    pub fn next(&mut self) -> Result<Option<R>> {
        self.frame(Kind::Message)?.map(parse).transpose()
    }

    /// The next reply, which must come.
    pub fn expect(&mut self) -> Result<R> {
        Ok(self.next()?.ok_or_else(frame::out_of_step)?)
    }

    /// The one reply, once the call has succeeded.
    pub fn only(mut self) -> Result<R> {
        let reply = self.expect()?;
        self.next()?;
        Ok(reply)
    }

    /// The next bytes of a stream, or `None` at its end.
    pub fn data(&mut self) -> Result<Option<&[u8]>> {
        self.frame(Kind::Data)
    }

    /// Prints each reply as it comes: a line of JSON, or else what `for_people` makes of it.
    pub fn print(
        &mut self,
        json: bool,
        mut for_people: impl FnMut(R, &mut dyn Write) -> io::Result<()>,
    ) -> Result<()> {
        let mut out = crate::output::lines(json);
        while let Some(reply) = self.frame(Kind::Message)? {
            if json {
                out.write_all(reply)?;
                out.write_all(b"\n")?;
            } else {
                for_people(parse(reply)?, &mut out)?;
            }
            if self.may_wait() {
                out.flush()?;
            }
        }
        Ok(out.flush()?)
    }

    /// Passes on each frame as it is, up to the first that ends a stream.
    pub fn relay(mut self, to: &mut impl Write) -> Result<()> {
        loop {
            let kind = self.read_frame()?;
            to.write_all(&frame::header(kind, self.payload.len())?)?;
            to.write_all(&self.payload)?;
            if matches!(kind, Kind::End | Kind::Failure | Kind::Lack) {
                return Ok(());
            }
        }
    }

    /// Whether the next reply has yet to arrive whole.
    fn may_wait(&self) -> bool {
        let Some((header, rest)) = self.socket.buffer().split_first_chunk() else { return true };
        frame::parse_header(*header).is_ok_and(|(_, len)| rest.len() < len)
    }

    fn read_frame(&mut self) -> Result<Kind> {
        let mut header = [0; HEADER_BYTES];
        self.socket.read_exact(&mut header).map_err(cut)?;
        let (kind, len) = frame::parse_header(header)?;
        // Memory follows what arrives, and not what is claimed.
        self.payload.clear();
        if (&mut self.socket).take(len as u64).read_to_end(&mut self.payload).map_err(cut)? < len {
            return Err(cut(io::ErrorKind::UnexpectedEof.into()));
        }
        Ok(kind)
    }

    fn frame(&mut self, expected: Kind) -> Result<Option<&[u8]>> {
        let mut kind = self.read_frame()?;
        while kind == Kind::Warning {
            remark(printable(&String::from_utf8_lossy(&self.payload)))?;
            kind = self.read_frame()?;
        }
        match kind {
            Kind::End => Ok(None),
            Kind::Busy => bail!(Busy),
            Kind::Failure | Kind::Lack => bail!(Failure {
                message: String::from_utf8_lossy(&self.payload).into_owned(),
                is_lack: kind == Kind::Lack
            }),
            _ if kind == expected => Ok(Some(&self.payload)),
            _ => bail!(frame::out_of_step()),
        }
    }
}

/// Ends what is being [relayed](Receiver::relay), for a failure that is not the node's.
pub fn relay_failure(error: &anyhow::Error, to: &mut impl Write) -> Result<()> {
    let words = crate::describe(error);
    to.write_all(&frame::header(Kind::Failure, words.len())?)?;
    to.write_all(words.as_bytes())?;
    Ok(to.flush()?)
}

fn parse<R: DeserializeOwned>(json: &[u8]) -> Result<R> {
    serde_json::from_slice(json).context(frame::out_of_step())
}

pub fn cut(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => {
            anyhow!("the node does not answer: is it frozen, or overloaded?")
        }
        io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData => error.into(),
        _ => Stopped.into(),
    }
}
