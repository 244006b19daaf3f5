//! Moves one way of a connection, at the pace of its route.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::ops::ControlFlow::{self, Break, Continue};

use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::buffers::SEGMENT_BYTES;
use super::splice::{Pipe, Pipes};
use crate::fabric::Connection;
use crate::port::Port;
use crate::route::{Passage, Route, until};

/// A parcel arrives whole, so this much of a link's time is the error in a byte's arrival.
const PARCEL_S: f64 = 0.002;
const MAX_PARCEL_BYTES: usize = 64 << 10;
/// What may be on its way over a route that has a delay and no rate.
const UNLIMITED_WINDOW_BYTES: usize = 64 << 20;

/// One end of a connection.
#[derive(Clone, Copy)]
pub(super) struct End<'a> {
    pub socket: &'a TcpStream,
    pub port: &'a Port,
}

/// The sender reset the connection.
pub(super) struct Reset;

/// Reads as fast as the queues have room, and writes each parcel when it is due.
pub(super) struct Pump<'a> {
    connection: &'a Connection,
    from: End<'a>,
    to: End<'a>,
    pipes: &'a Pipes,
    on_the_way: VecDeque<Parcel>,
    bytes_on_the_way: usize,
    /// When to read again, or `None` once the sender has finished.
    next_read: Option<Instant>,
}

struct Parcel {
    passage: Passage,
    content: Content,
}

enum Content {
    Bytes { bytes: Vec<u8>, written: usize, counted: bool },
    Close,
    Reset,
}

/// Whether there is more to do, and if not, how the stream ended.
type Step = ControlFlow<Result<(), Reset>>;

impl<'a> Pump<'a> {
    pub fn new(connection: &'a Connection, from: End<'a>, to: End<'a>, pipes: &'a Pipes) -> Self {
        let next_read = Some(Instant::now());
        Self { connection, from, to, pipes, on_the_way: VecDeque::new(), bytes_on_the_way: 0, next_read }
    }

    /// Runs until the stream's end has arrived, the receiver is gone, or the connection is cut.
    pub async fn run(&mut self) -> Result<(), Reset> {
        loop {
            let write_at = self.on_the_way.front().map(|parcel| parcel.passage.arrives);
            let read_at = self.next_read.filter(|_| self.bytes_on_the_way < window_bytes(&self.route()));
            let writable = tokio::select! {
                biased;
                () = ready(write_at, self.to.socket.writable()) => true,
                () = ready(read_at, self.from.socket.readable()) => false,
            };
            if self.connection.cut_at().is_some() {
                return Ok(());
            }
            if let Break(ended) = if writable { self.deliver() } else { self.collect().await } {
                return ended;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Charges the sender for what had left its queue, and not arrived, at the time of a cut.
    pub fn lose_the_rest(self, cut_at: Instant) {
        for parcel in self.on_the_way.into_iter().filter(|parcel| parcel.passage.departs <= cut_at) {
            if let Content::Bytes { bytes, counted: false, .. } = parcel.content {
                self.from.port.outbound.count(bytes.len());
            }
        }
    }

    fn route(&self) -> Route<'a> {
        Route::new(self.from.port, self.to.port)
    }

    async fn collect(&mut self) -> Step {
        let route = self.route();
        if route.is_instant()
            && self.on_the_way.is_empty()
            && let Some(pipe) = self.pipes.borrow()
        {
            return self.splice(pipe).await;
        }
        let mut bytes = Vec::with_capacity(parcel_bytes(&route));
        match self.from.socket.try_read_buf(&mut bytes) {
            Ok(1..) => self.dispatch(bytes),
            nothing => self.read_nothing(nothing),
        }
        Continue(())
    }

    async fn splice(&mut self, mut pipe: Pipe<'_>) -> Step {
        let length = match pipe.fill(self.from.socket) {
            Ok(length @ 1..) => length,
            nothing => {
                self.read_nothing(nothing);
                return Continue(());
            }
        };
        // These bytes may have been written after a change that came since the last look.
        let route = self.route();
        if self.connection.cut_at().is_some() {
            return Break(Ok(()));
        }
        if !route.is_instant() {
            let Ok(bytes) = pipe.take() else { return Break(Err(Reset)) };
            self.dispatch(bytes);
            return Continue(());
        }
        route.count(length);
        if pipe.drain(self.to.socket).await.is_ok() { Continue(()) } else { Break(Ok(())) }
    }

    fn dispatch(&mut self, mut bytes: Vec<u8>) {
        bytes.shrink_to_fit();
        let passage = self.route().send(bytes.len(), Instant::now());
        self.next_read = Some(passage.room);
        self.bytes_on_the_way += bytes.len();
        let content = Content::Bytes { bytes, written: 0, counted: false };
        self.on_the_way.push_back(Parcel { passage, content });
    }

    /// The end of a stream travels like its bytes.
    fn read_nothing(&mut self, outcome: io::Result<usize>) {
        let content = match outcome {
            Ok(_) => Content::Close,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return,
            Err(_) => Content::Reset,
        };
        self.next_read = None;
        self.on_the_way.push_back(Parcel { passage: self.route().send(0, Instant::now()), content });
    }

    /// Writes the oldest parcel. If the receiver is gone, the pump that reads from it will say so.
    fn deliver(&mut self) -> Step {
        let route = self.route();
        match self.on_the_way.front_mut().map(|parcel| &mut parcel.content) {
            Some(Content::Bytes { bytes, written, counted }) => {
                // Counted first, so that whoever hears of these bytes finds them on the meter.
                if !std::mem::replace(counted, true) {
                    route.count(bytes.len());
                }
                match self.to.socket.try_write(&bytes[*written..]) {
                    Ok(length) => *written += length,
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    Err(_) => return Break(Ok(())),
                }
                if *written == bytes.len() {
                    self.bytes_on_the_way -= bytes.len();
                    self.on_the_way.pop_front();
                }
                Continue(())
            }
            Some(Content::Close) => {
                let _ = SockRef::from(self.to.socket).shutdown(Shutdown::Write);
                Break(Ok(()))
            }
            Some(Content::Reset) => Break(Err(Reset)),
            None => Continue(()),
        }
    }
}

/// Waits for a time, if there is one, and then for a socket. Its next use meets any error again.
async fn ready(time: Option<Instant>, socket: impl Future<Output = io::Result<()>>) {
    match time {
        Some(time) => until(time).await,
        None => std::future::pending().await,
    }
    let _ = socket.await;
}

fn parcel_bytes(route: &Route) -> usize {
    let wanted = route.bytes_per_s().map_or(usize::MAX, |rate| (rate * PARCEL_S) as usize);
    wanted.clamp(SEGMENT_BYTES, MAX_PARCEL_BYTES)
}

/// The most that may be on its way. It is more than the queue and the wire hold together, so it only
/// ever pushes back for a receiver that has stopped reading.
fn window_bytes(route: &Route) -> usize {
    let held = match route.bytes_per_s() {
        Some(rate) => (rate * (route.queue() + route.rtt()).as_secs_f64()) as usize,
        None if route.is_instant() => 0,
        None => UNLIMITED_WINDOW_BYTES,
    };
    held + 4 * parcel_bytes(route)
}
