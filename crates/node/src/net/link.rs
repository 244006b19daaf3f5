//! TLS over one socket: plaintext in, plaintext out.
//!
//! This drives rustls itself, where an adapter would hide two things that matter here. A client's first
//! frames must leave in the same packet as the end of its handshake. And an archive with thousands of
//! connections cannot give each a read buffer, so there is one for each thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use blindmesh_platform::tcp;
use blindmesh_seal::MachineId;
use bytes::BytesMut;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::early::{Keeper, Sealer};
use super::holes::Holes;
use super::intake::Share;
use super::meter::Metered;
use super::radio::Handshake;
use super::records::Records;
use super::segments::{Segments, Size};
use super::tls;

/// The most that one connection reads before the others get a turn.
const READ_BYTES: usize = 256 << 10;
/// Ours takes under a kilobyte. rustls would hold 64 for each of the thousands that strangers leave unfinished.
const HANDSHAKE_BYTES: usize = 8 << 10;
/// The key of early records and the `Hello` have come by the end of the first whole record after that.
const FIRST_FRAMES_BYTES: usize = 10 << 10;
/// What rustls keeps for reading, however little it is given.
const LEAST_TLS_BUFFER_BYTES: usize = 4 << 10;
/// Last words can be a roster's worth, to a machine on a slow radio. They are given up once less than this much of them
/// has arrived in this long.
const FAREWELL_BYTES: u64 = 1 << 10;
const FAREWELL: Duration = Duration::from_secs(10);
/// What a connection counts for below, beside its last words.
const LINGERING_BYTES: u64 = 256 << 10;

/// The bytes that all connections together may hold for longer than that, since any peer may read slowly on purpose.
static LINGERING: Semaphore = Semaphore::const_new(8 << 20);

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

/// A connection whose other end has proved its key.
pub struct Link {
    socket: Metered,
    tls: rustls::Connection,
    /// What has arrived, and has not yet been taken.
    pub inbox: BytesMut,
    records: Records,
    /// What has been queued, and the socket has yet to take.
    unsent_bytes: usize,
    /// How much more the socket may be given, if the rest is being kept to fill a packet with the next lot.
    sendable_bytes: Option<usize>,
    /// The key of the early records that our dial sent.
    pub sealer: Option<Sealer>,
    /// Those of a caller, until the handshake has ended.
    keeper: Option<Keeper>,
    /// Only on a radio.
    holes: Option<Holes>,
    /// Its part of a budget, if it has to keep to one.
    pub share: Option<Share>,
}

impl Link {
    /// A client returns with its last handshake message still queued, for what it sends first to join.
    pub async fn handshake(socket: Metered, mut tls: rustls::Connection) -> io::Result<(Self, MachineId)> {
        // The caller queues one lot at a time, which is bound enough.
        tls.set_buffer_limit(None);
        let mut link = Self {
            sealer: None,
            keeper: matches!(tls, rustls::Connection::Server(_)).then(Keeper::default),
            socket,
            tls,
            inbox: BytesMut::new(),
            records: Records::default(),
            unsent_bytes: 0,
            sendable_bytes: None,
            holes: None,
            share: None,
        };
        let mut received_bytes = 0;
        while link.tls.is_handshaking() || !link.open_early_records()? {
            let early_bytes = link.keeper.as_ref().map_or(0, Keeper::kept_bytes);
            let first_frames_bytes = if link.tls.is_handshaking() { 0 } else { FIRST_FRAMES_BYTES };
            if received_bytes > HANDSHAKE_BYTES + early_bytes + first_frames_bytes {
                return Err(io::Error::new(ErrorKind::InvalidData, "a handshake that is too long"));
            }
            link.flush().await?;
            received_bytes += poll_fn(|cx| link.poll_receive(cx)).await?;
        }
        let peer = tls::peer(&link.tls).ok_or(ErrorKind::InvalidData)?;
        link.keeper = None;
        Ok((link, peer))
    }

    /// False while their key may be still to come.
    fn open_early_records(&mut self) -> io::Result<bool> {
        self.keeper.as_mut().map_or(Ok(true), |keeper| keeper.open_into(&mut self.inbox))
    }

    /// For a link that we have dialled: see [`Metered::on_open`].
    pub fn on_open(&mut self, segments: Arc<Segments>, size: Size) {
        self.socket.on_open(segments, size);
    }

    /// What the caller wanted, if that is not the ordinary protocol.
    pub fn alpn(&self) -> Option<&[u8]> {
        self.tls.alpn_protocol()
    }

    /// If the handshake shows a radio, sends only what that can carry from now on.
    pub fn look_for_radio(&mut self, handshake: Handshake) {
        // A head start had it otherwise.
        tcp::flush_on_close(self.socket.stream());
        self.holes = self.socket.look_for_radio(handshake).map(Holes::new);
    }

    /// The least round trip that the kernel has seen, where it can say.
    pub fn least_round_trip(&mut self) -> Option<Duration> {
        tcp::progress(self.socket.stream()).map(|it| it.least_round_trip)
    }

    /// About how much of what was queued the other host has yet to acknowledge.
    pub fn unacknowledged_bytes(&mut self) -> u64 {
        // Where the kernel cannot say, what it has taken counts as gone, and TCP alone shares out the line.
        self.unsent_bytes as u64
            + tcp::progress(self.socket.stream()).map_or(0, |it| it.written.saturating_sub(it.arrived))
    }

    /// Encrypts a lot, in records as full as it allows, to be sent.
    ///
    /// A radio pays for each packet's headers. So there the end of a long lot waits for the next call, which
    /// is due as soon as the rest has gone, and may bring an empty lot.
    pub fn queue(&mut self, lot: &[u8]) -> io::Result<()> {
        self.unsent_bytes += lot.len();
        self.tls.writer().write_all(lot)?;
        self.sendable_bytes = match self.socket.radio_packet_bytes() {
            Some(packet_bytes) if lot.len() > packet_bytes => {
                let queued_bytes =
                    self.tls.process_new_packets().map_err(io::Error::other)?.tls_bytes_to_write();
                Some(queued_bytes - queued_bytes % packet_bytes)
            }
            _ => None,
        };
        Ok(())
    }

    /// Whether the socket has yet to take some of what is ready to go.
    pub fn is_sending(&self) -> bool {
        self.tls.wants_write() && self.sendable_bytes != Some(0)
    }

    /// Whether all of this node's links together have spent the month's budget.
    pub fn is_budget_spent(&self) -> bool {
        self.socket.is_budget_spent()
    }

    /// Whether it is kept from reading, for want of memory.
    pub fn is_queuing(&self) -> bool {
        self.share.as_ref().is_some_and(Share::is_waiting)
    }

    /// Charges its share with what it holds, and with what the engine holds for it.
    pub fn account(&mut self, engine_bytes: usize) {
        if let Some(share) = &mut self.share {
            share.hold(self.inbox.capacity() + self.records.widest_bytes(), engine_bytes);
        }
    }

    /// Waits until the socket has taken the last of what is ready to go or, if `reading`, until something
    /// arrives. Returns how many bytes did, where a packet behind a hole counts as one. Cancelling it loses nothing.
    pub async fn progress(&mut self, reading: bool) -> io::Result<usize> {
        if let Some(share) = self.share.as_mut().filter(|_| !reading) {
            share.stop_waiting();
        }
        if let Some(holes) = &mut self.holes {
            holes.on_activity();
        }
        poll_fn(|cx| {
            if let Some(holes) = &mut self.holes
                && holes.poll_packet(cx, self.socket.stream()).is_ready()
            {
                return Poll::Ready(Ok(1));
            }
            let drained = self.is_sending() && self.poll_send(cx)?.is_ready();
            match if reading { self.poll_receive(cx) } else { Poll::Pending } {
                Poll::Pending if drained => Poll::Ready(Ok(0)),
                received => received,
            }
        })
        .await
    }

    /// Waits until the socket has taken all that was queued.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.sendable_bytes = None;
        poll_fn(|cx| self.poll_send(cx)).await
    }

    /// Sends all that is queued, for as long as that is arriving, and closes.
    pub async fn close(&mut self) -> io::Result<()> {
        let (mut left_bytes, mut place) = (self.unacknowledged_bytes(), None);
        loop {
            if let Ok(outcome) = timeout(FAREWELL, self.flush_and_close()).await {
                return outcome;
            }
            let before = std::mem::replace(&mut left_bytes, self.unacknowledged_bytes());
            let weight = u32::try_from(left_bytes + LINGERING_BYTES).unwrap_or(u32::MAX);
            place = place.or_else(|| LINGERING.try_acquire_many(weight).ok());
            if place.is_none() || before < left_bytes + FAREWELL_BYTES {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }

    /// Waits for the peer to close too. Hanging up on unread bytes would reset the connection, and
    /// the peer could lose our last words.
    async fn flush_and_close(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.socket.stream().shutdown().await?;
        while poll_fn(|cx| self.poll_receive(cx)).await.is_ok() {
            self.inbox.clear();
        }
        Ok(())
    }

    /// Closes at once, and drops whatever is unsent.
    pub fn reset(mut self) {
        tcp::reset_on_close(self.socket.stream());
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.is_sending() {
            let max_bytes = self.sendable_bytes.unwrap_or(usize::MAX);
            let written = match self.tls.write_tls(&mut Writer { socket: &mut self.socket, cx, max_bytes }) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => written?,
            };
            self.sendable_bytes = self.sendable_bytes.map(|bytes| bytes - written);
            // The records' headers were not counted in.
            self.unsent_bytes = self.unsent_bytes.saturating_sub(written);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let allowed = match &mut self.share {
            Some(share) => ready!(share.poll_allowance(cx)).min(READ_BYTES),
            None => READ_BYTES,
        };
        if allowed == 0 {
            return Poll::Ready(Ok(0));
        }
        CIPHERTEXT.with_borrow_mut(|buffer| {
            Poll::Ready(match ready!(self.socket.poll_read(cx, &mut buffer[..allowed]))? {
                0 => Err(ErrorKind::UnexpectedEof.into()),
                read => self.decrypt(&buffer[..read]).map(|()| read),
            })
        })
    }

    fn decrypt(&mut self, stream: &[u8]) -> io::Result<()> {
        let sifted = self.keeper.as_mut().map(|keeper| keeper.sift(stream)).transpose()?;
        let mut ciphertext = sifted.as_deref().unwrap_or(stream);
        self.records.pass(ciphertext);
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let len = plaintext.len();
                // Room for the rest of this read too, so that the inbox grows only once.
                self.inbox.reserve(len + ciphertext.len());
                self.inbox.extend_from_slice(plaintext);
                reader.consume(len);
            }
        }
        if self.records.take_if_whole().is_some_and(|widest| widest > LEAST_TLS_BUFFER_BYTES) {
            // rustls shrinks its buffer only as it next reads, which on an idle connection is in an hour.
            self.tls.read_tls(&mut Silence).ok();
        }
        Ok(())
    }
}

/// A socket on which nothing has arrived.
struct Silence;

impl Read for Silence {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// Lets rustls write to a socket that never blocks.
struct Writer<'a, 'b> {
    socket: &'a mut Metered,
    cx: &'a mut Context<'b>,
    max_bytes: usize,
}

impl Write for Writer<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        match self.socket.poll_write(self.cx, parts, self.max_bytes) {
            Poll::Ready(written) => written,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
