//! The node's end of the local socket.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
#[cfg(feature = "full")]
use blindmesh_frontends::monitor::Monitor;
use blindmesh_node::{Doubts, Warn};
use blindmesh_node::{Fault, Node};
use blindmesh_platform::local::{Listener, Presence, ReadHalf, WriteHalf};
use futures_util::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::Semaphore;
use tokio::time::MissedTickBehavior;

use super::Call;
use super::frame::{self, CHUNK_BYTES, HEADER_BYTES, Kind};
use super::host::StandIn;
use super::places::{self, Busy, Place};
#[cfg(not(feature = "full"))]
use crate::left_out::Never as Monitor;

const BUFFER_BYTES: usize = 64 << 10;
/// Every call has one for as long as it waits. Long frames are read past it.
const INPUT_BUFFER_BYTES: usize = 8 << 10;

/// A process that is out of descriptors gets some back as calls end.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// How soon a call that is only waiting is dropped once its command has gone. It does nothing meanwhile.
const LOOK_FOR_CALLER: Duration = Duration::from_secs(1);

/// How long a listing waits for the archives to confirm that it is current.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(3);

/// The command at the other end of a call.
pub struct Caller {
    pub input: Input,
    pub output: Output,
    pub presence: Arc<Presence>,
    beside: Beside,
}

/// What has the node open.
#[derive(Clone)]
pub enum Beside {
    /// With the monitor that it has started, if any.
    Run(Option<Monitor>),
    StandIn(Arc<StandIn>),
}

/// What a caller sends.
pub struct Input<S = BufReader<ReadHalf>> {
    socket: S,
    payload: Vec<u8>,
    has_hung_up: bool,
}

/// What a caller is sent. It leaves once enough has gathered, on [`flush`](Self::flush), or at the end.
pub struct Output {
    socket: WriteHalf,
    gathered: Vec<u8>,
}

/// Answers every call that comes.
pub async fn accept(mut listener: Listener, node: Node, beside: Beside) {
    let places = Arc::new(Semaphore::new(places::in_all(node.role())));
    while let Ok(place) = places.clone().acquire_owned().await {
        match node.alerts().track_about(Fault::CannotAccept, "a command", listener.accept().await) {
            Some(socket) => {
                tokio::spawn(answer(socket, node.clone(), beside.clone()).map(|()| drop(place)));
            }
            None => tokio::time::sleep(ACCEPT_RETRY).await,
        }
    }
}

/// Answers one call.
pub async fn answer((read, write): (ReadHalf, WriteHalf), node: Node, beside: Beside) {
    let Some(presence) = node.alerts().track_about(Fault::CannotAccept, "a command", Presence::of(&read))
    else {
        return;
    };
    let mut caller = Caller {
        presence: Arc::new(presence),
        input: Input::new(BufReader::with_capacity(INPUT_BUFFER_BYTES, read)),
        output: Output { socket: write, gathered: Vec::new() },
        beside,
    };
    let outcome = async {
        let name: String = caller.input.message().await?.ok_or_else(frame::out_of_step)?;
        crate::commands::dispatch(&name, &node, &mut caller).await
    }
    .await;
    // If the caller has gone, there is nobody to tell.
    let _ = caller.output.end(outcome).await;
    let _ = caller.output.flush().await;
}

impl Caller {
    /// The one that `run` has started, if any.
    #[cfg(feature = "full")]
    pub fn monitor(&self) -> Option<Monitor> {
        if let Beside::Run(monitor) = &self.beside { monitor.clone() } else { None }
    }

    /// Warns that a running node's list may be old. A command knows by itself when the node is not running.
    pub async fn warn_if_behind(&mut self, node: &Node) -> Result<()> {
        if self.stand_in().is_some() || node.confirm_current(CONFIRMED_WITHIN).await {
            return Ok(());
        }
        let text = "The node is catching up, or too few archives have answered it, so this list may be out of date: \
                    see `blindmesh status`.";
        self.output.warn(text).await
    }

    pub(crate) fn stand_in(&self) -> Option<Arc<StandIn>> {
        if let Beside::StandIn(stand_in) = &self.beside { Some(stand_in.clone()) } else { None }
    }

    /// Reads the arguments of a call whose name has been read, and serves it.
    pub async fn serve<C: Call>(&mut self, node: &Node) -> Result<()> {
        let call: C = self.input.message().await?.ok_or_else(frame::out_of_step)?;
        let _place = C::EIGHTHS.map(|eighths| Place::take(node.role(), C::NAME, eighths)).transpose()?;
        let presence = self.presence.clone();
        let work = Box::pin(call.serve(node, self));
        if C::OUTLIVES_CALLER { work.await } else { while_present(&presence, work).await }
    }
}

/// A command that has ended has ended: its call takes no further step, since any step could undo a later command.
async fn while_present(caller: &Presence, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut work = pin!(work);
    let mut looks = tokio::time::interval(LOOK_FOR_CALLER);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    poll_fn(|context| {
        if caller.has_closed() {
            return Poll::Ready(Err(io::Error::from(io::ErrorKind::BrokenPipe).into()));
        }
        while looks.poll_tick(context).is_ready() {}
        work.as_mut().poll(context)
    })
    .await
}

impl<S: AsyncBufRead + Unpin> Input<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, payload: Vec::new(), has_hung_up: false }
    }

    /// The next message, or `None` at the end of the stream.
    pub async fn message<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some(json) = self.next(Kind::Message).await? else { return Ok(None) };
        serde_json::from_slice(json).map(Some).map_err(|_| frame::out_of_step())
    }

    /// The next bytes, or `None` at the end of the stream.
    pub async fn data(&mut self) -> io::Result<Option<&[u8]>> {
        self.next(Kind::Data).await
    }

    /// Returns once the caller has gone. For a call that outlives it, and takes no more input.
    pub(super) async fn hung_up(&mut self) {
        // An error means that it has gone too.
        let _ = self.socket.fill_buf().await;
    }

    async fn next(&mut self, expected: Kind) -> io::Result<Option<&[u8]>> {
        if self.has_hung_up {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut header = [0; HEADER_BYTES];
        self.socket.read_exact(&mut header).await?;
        let (kind, len) = frame::parse_header(header)?;
        // Memory follows what arrives, and not what is claimed.
        self.payload.clear();
        if (&mut self.socket).take(len as u64).read_to_end(&mut self.payload).await? < len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match kind {
            Kind::End => Ok(None),
            Kind::HangUp => {
                self.has_hung_up = true;
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            _ if kind == expected => Ok(Some(&self.payload)),
            _ => Err(frame::out_of_step()),
        }
    }
}

/// The command prints them on standard error, before whatever is sent next.
impl Warn for Output {
    fn warn_of(&mut self, doubts: &Doubts) {
        self.gather_warning(&doubts.to_string());
    }
}

impl Output {
    /// Sends a reply.
    pub async fn message(&mut self, reply: &impl Serialize) -> Result<()> {
        let json = serde_json::to_vec(reply)?;
        self.send(Kind::Message, &json).await
    }

    /// Has the command print each line of a text on standard error.
    pub async fn warn(&mut self, text: &str) -> Result<()> {
        self.gather_warning(text);
        self.flush_if_full().await
    }

    fn gather_warning(&mut self, text: &str) {
        for line in text.lines().flat_map(|line| line.as_bytes().chunks(CHUNK_BYTES)) {
            self.gathered.extend(frame::header(Kind::Warning, line.len()).expect("a chunk fits a frame"));
            self.gathered.extend(line);
        }
    }

    /// Sends part of a stream of bytes.
    pub async fn data(&mut self, bytes: &[u8]) -> Result<()> {
        for chunk in bytes.chunks(CHUNK_BYTES) {
            self.send(Kind::Data, chunk).await?;
        }
        Ok(())
    }

    /// Ends a stream, well or badly.
    pub async fn end(&mut self, outcome: Result<()>) -> Result<()> {
        match outcome {
            Ok(()) => self.send(Kind::End, &[]).await,
            Err(error) if error.is::<Busy>() => self.send(Kind::Busy, &[]).await,
            Err(error) => {
                let kind = if crate::is_lack(&error) { Kind::Lack } else { Kind::Failure };
                self.send(kind, crate::describe(&error).as_bytes()).await
            }
        }
    }

    /// Sends what has gathered.
    pub async fn flush(&mut self) -> Result<()> {
        self.socket.write_all(&self.gathered).await?;
        self.gathered.clear();
        Ok(())
    }

    /// Waits for `next`, but never while replies sit here unsent.
    pub async fn flush_unless_ready<T>(&mut self, next: impl Future<Output = T>) -> Result<T> {
        let mut next = pin!(next);
        if let Poll::Ready(value) = poll_fn(|context| Poll::Ready(next.as_mut().poll(context))).await {
            return Ok(value);
        }
        self.flush().await?;
        Ok(next.await)
    }

    async fn send(&mut self, kind: Kind, payload: &[u8]) -> Result<()> {
        self.gathered.extend(frame::header(kind, payload.len())?);
        // A command that stalls must not hold a second copy here.
        if payload.len() >= BUFFER_BYTES / 4 {
            self.flush().await?;
            return Ok(self.socket.write_all(payload).await?);
        }
        self.gathered.extend(payload);
        self.flush_if_full().await
    }

    async fn flush_if_full(&mut self) -> Result<()> {
        if self.gathered.len() >= BUFFER_BYTES {
            self.flush().await?;
        }
        Ok(())
    }
}
