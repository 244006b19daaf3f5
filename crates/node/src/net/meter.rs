//! Counting what crosses the link, and pacing it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use blindmesh_platform::tcp;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep_until};

use super::radio::{Handshake, Radio};
use super::recent_rate::RecentRate;
use super::segments::{Ending, Segments, Size};
use super::vain_dials::VainDials;

/// A paced link moves this much time's worth of bytes at once.
const BURST: Duration = Duration::from_millis(50);
/// But never less than a packet, whose headers cost the same however little it carries.
const MIN_BURST_BYTES: usize = 1400;
/// The kernel is asked for a connection's overhead once this much has passed since it last was.
const OVERHEAD_EVERY: Duration = Duration::from_millis(20);
/// Where it cannot say: the headers of a full packet, and half those of an acknowledgement.
const GUESSED_HEADER_BYTES: u64 = 78;
/// The two or three packets that close a connection come after the last look.
const CLOSING_BYTES: u64 = 104;

/// The traffic of all a node's connections together. Its two lanes count TCP payload, and its total whole IP packets.
#[derive(Debug)]
pub struct Meter {
    sent: Lane,
    received: Lane,
    overhead_bytes: AtomicU64,
    alarm_at_bytes: AtomicU64,
    alarm: Notify,
    /// The total at which the month's budget is spent.
    spent_at_bytes: AtomicU64,
    pub(super) recent_rate: RecentRate,
    pub vain_dials: VainDials,
}

#[derive(Debug)]
struct Lane {
    bytes: AtomicU64,
    bytes_per_s: Option<u64>,
    /// When all that has been moved so far will have been paid for.
    free_at: Mutex<Instant>,
}

/// A TCP connection that answers to a [`Meter`], and to its [`Radio`] if it is on one.
pub struct Metered {
    stream: TcpStream,
    meter: Arc<Meter>,
    radio: Option<Box<Radio>>,
    send_pause: Option<Pin<Box<Sleep>>>,
    receive_pause: Option<Pin<Box<Sleep>>>,
    payload_bytes: u64,
    received_bytes: u64,
    /// How much overhead the meter has been told of, and when the kernel is next asked.
    overhead_bytes: u64,
    next_look: Instant,
    /// When we first wrote since anything last came.
    unanswered_since: Option<Instant>,
    dial: Dial,
}

/// How far our dial has got.
enum Dial {
    /// The other end dialled.
    Theirs,
    Shaking,
    Open(Arc<Segments>, Size),
}

impl Meter {
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        let lane = || Lane { bytes: 0.into(), bytes_per_s, free_at: Mutex::new(Instant::now()) };
        Self {
            sent: lane(),
            received: lane(),
            overhead_bytes: 0.into(),
            alarm_at_bytes: u64::MAX.into(),
            alarm: Notify::new(),
            spent_at_bytes: u64::MAX.into(),
            recent_rate: RecentRate::default(),
            vain_dials: VainDials::default(),
        }
    }

    pub fn sent(&self) -> u64 {
        self.sent.bytes.load(Relaxed)
    }

    pub fn received(&self) -> u64 {
        self.received.bytes.load(Relaxed)
    }

    /// What a carrier would bill.
    pub fn total(&self) -> u64 {
        self.sent() + self.received() + self.overhead_bytes.load(Relaxed)
    }

    /// Waits until the total has reached `bytes`. Only one task may wait.
    pub async fn reaches(&self, bytes: u64) {
        self.alarm_at_bytes.store(bytes, Relaxed);
        while self.total() < bytes {
            self.alarm.notified().await;
        }
    }

    /// Says at which total the month's budget is spent.
    pub fn set_spent_at(&self, bytes: u64) {
        self.spent_at_bytes.store(bytes, Relaxed);
    }

    /// Whether a setting limits the rate.
    pub fn is_paced(&self) -> bool {
        self.sent.bytes_per_s.is_some()
    }

    /// Counts bytes that are sent before there is a connection to meter.
    pub fn count_sent(&self, bytes: usize) {
        self.count(&self.sent, bytes);
    }

    /// Counts the packets of a dial that nobody has answered.
    pub fn count_vain_dial(&self, bytes: u64) {
        self.count_overhead(bytes);
        self.vain_dials.count(Instant::now(), bytes);
    }

    pub fn count_overhead(&self, bytes: u64) {
        self.overhead_bytes.fetch_add(bytes, Relaxed);
        self.check_alarm();
    }

    fn count(&self, lane: &Lane, bytes: usize) {
        lane.charge(bytes);
        self.check_alarm();
    }

    fn check_alarm(&self) {
        if self.total() >= self.alarm_at_bytes.load(Relaxed) {
            self.alarm.notify_one();
        }
    }
}

impl Lane {
    /// How many bytes may be moved now.
    fn poll_allowance(&self, cx: &mut Context<'_>, pause: &mut Option<Pin<Box<Sleep>>>) -> Poll<usize> {
        let Some(rate) = self.bytes_per_s else { return Poll::Ready(usize::MAX) };
        // Having waited its turn, a connection goes even if another has run up a new debt, so none starves.
        let free_at = *self.free_at.lock();
        if pause.is_some() || free_at > Instant::now() {
            ready!(pause.get_or_insert_with(|| Box::pin(sleep_until(free_at))).as_mut().poll(cx));
        }
        #[expect(clippy::cast_possible_truncation, reason = "a cast from a float saturates")]
        Poll::Ready(((rate as f64 * BURST.as_secs_f64()) as usize).max(MIN_BURST_BYTES))
    }

    #[cfg(feature = "full")]
    async fn take_turn(&self, bytes: usize) -> usize {
        let mut pause = None;
        let allowed = std::future::poll_fn(|cx| self.poll_allowance(cx, &mut pause)).await.min(bytes);
        self.take_time_for(allowed);
        allowed
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
        self.take_time_for(bytes);
    }

    fn take_time_for(&self, bytes: usize) {
        if let Some(rate) = self.bytes_per_s {
            let mut free_at = self.free_at.lock();
            *free_at =
                Instant::now().max(*free_at) + Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        }
    }
}

/// Uploads to a bucket take turns with the connections. They are not counted, since no budget is for them.
#[cfg(feature = "full")]
impl blindmesh_tier::Pace for Meter {
    fn send(&self, bytes: usize) -> blindmesh_tier::Turn<'_> {
        Box::pin(self.sent.take_turn(bytes))
    }

    fn receive(&self, bytes: usize) -> blindmesh_tier::Turn<'_> {
        Box::pin(self.received.take_turn(bytes))
    }
}

impl Metered {
    pub fn accepted(stream: TcpStream, meter: Arc<Meter>) -> Self {
        Self::new(stream, meter, Dial::Theirs)
    }

    /// All that it costs is in vain, until it is [open](Self::on_open).
    pub fn dialled(stream: TcpStream, meter: Arc<Meter>) -> Self {
        Self::new(stream, meter, Dial::Shaking)
    }

    fn new(stream: TcpStream, meter: Arc<Meter>, dial: Dial) -> Self {
        let (radio, send_pause, receive_pause, unanswered_since) = Default::default();
        let (payload_bytes, received_bytes, overhead_bytes, next_look) = (0, 0, 0, Instant::now());
        Self {
            stream,
            meter,
            radio,
            send_pause,
            receive_pause,
            payload_bytes,
            received_bytes,
            overhead_bytes,
            next_look,
            unanswered_since,
            dial,
        }
    }

    /// Our dial's handshake has ended. `segments` is to hear how the connection does.
    pub fn on_open(&mut self, segments: Arc<Segments>, size: Size) {
        self.meter.vain_dials.on_handshake();
        self.dial = Dial::Open(segments, size);
    }

    pub fn is_budget_spent(&self) -> bool {
        self.meter.total() >= self.meter.spent_at_bytes.load(Relaxed)
    }

    /// Gives the radio's round trip, if there is one.
    pub fn look_for_radio(&mut self, handshake: Handshake) -> Option<Duration> {
        self.radio = Radio::detect(&self.stream, handshake).map(Box::new);
        self.radio.as_ref().map(|radio| radio.round_trip())
    }

    /// What fills a packet, if this is a radio.
    pub fn radio_packet_bytes(&self) -> Option<usize> {
        self.radio.as_ref().map(|radio| radio.packet_bytes())
    }

    pub fn stream(&mut self) -> &mut TcpStream {
        &mut self.stream
    }

    pub fn poll_read(&mut self, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let allowed = ready!(self.meter.received.poll_allowance(cx, &mut self.receive_pause));
        let len = allowed.min(buffer.len());
        let mut buffer = ReadBuf::new(&mut buffer[..len]);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
        self.receive_pause = None;
        let read = buffer.filled().len();
        self.meter.count(&self.meter.received, read);
        self.received_bytes += read as u64;
        self.unanswered_since = None;
        self.on_moved(read);
        Poll::Ready(Ok(read))
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
        max_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let allowed = ready!(self.meter.sent.poll_allowance(cx, &mut self.send_pause));
        let allowed = allowed.min(ready!(self.poll_radio(cx))).min(max_bytes);
        let written =
            ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, &first_bytes(parts, allowed)))?;
        self.send_pause = None;
        self.meter.count(&self.meter.sent, written);
        self.unanswered_since.get_or_insert_with(Instant::now);
        self.on_moved(written);
        Poll::Ready(Ok(written))
    }

    fn on_moved(&mut self, bytes: usize) {
        self.payload_bytes += bytes as u64;
        let now = Instant::now();
        match tcp::KNOWS_OVERHEAD {
            true if now < self.next_look => {}
            true => {
                self.next_look = now + OVERHEAD_EVERY;
                self.count_overhead();
            }
            false => self.meter.count_overhead(bytes.div_ceil(MIN_BURST_BYTES) as u64 * GUESSED_HEADER_BYTES),
        }
    }

    fn count_overhead(&mut self) {
        let new_bytes = tcp::overhead_bytes(&self.stream).unwrap_or(0).saturating_sub(self.overhead_bytes);
        self.overhead_bytes += new_bytes;
        self.meter.count_overhead(new_bytes);
    }

    fn poll_radio(&mut self, cx: &mut Context<'_>) -> Poll<usize> {
        let Some(radio) = &mut self.radio else { return Poll::Ready(usize::MAX) };
        let allowed = ready!(radio.poll_allowance(cx, &self.stream, &self.meter.recent_rate));
        self.radio.take_if(|_| allowed.is_none());
        Poll::Ready(allowed.unwrap_or(usize::MAX))
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.count_overhead();
        self.meter.count_overhead(CLOSING_BYTES);
        let now = Instant::now();
        match (&self.dial, tcp::progress(&self.stream)) {
            (Dial::Shaking, _) => {
                self.meter.vain_dials.count(now, self.payload_bytes + self.overhead_bytes + CLOSING_BYTES);
            }
            (Dial::Open(segments, size), Some(progress)) => {
                let unanswered_for = now - self.unanswered_since.unwrap_or(now);
                segments.on_ended(
                    now,
                    *size,
                    &Ending { progress, received_bytes: self.received_bytes, unanswered_for },
                );
            }
            _ => {}
        }
    }
}

/// Cut in mid-part if need be, since a write that stopped at the end of one would leave a packet half empty.
fn first_bytes<'a>(parts: &'a [IoSlice<'_>], bytes: usize) -> Vec<IoSlice<'a>> {
    let cut = parts.iter().scan(bytes, |left, part| {
        let len = part.len().min(*left);
        *left -= len;
        Some(&part[..len])
    });
    cut.filter(|part| !part.is_empty()).map(IoSlice::new).collect()
}
