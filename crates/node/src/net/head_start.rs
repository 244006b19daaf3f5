//! Filling a radio while the handshake is under way, with `early` records, and no faster than it carries them.
//!
//! Nothing is acknowledged in that time, so the rate has to be known beforehand. If no connection has lately shown it, the dial
//! sends a *pilot*: a bare SYN just ahead of its own, which has the hello in it. The second answer comes later than the first by
//! the time that the radio takes for the longer packet.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use blindmesh_platform::tcp;
use futures_util::FutureExt;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use super::early::Sealer;
use super::meter::Meter;
use super::radio::LEAST_ROUND_TRIP;

/// The headers of a SYN.
const SYN_BYTES: usize = 60;
/// How often in a round trip we ask for frames, while the disk has yet to give any.
const LOOKS_PER_ROUND_TRIP: u32 = 32;

/// Connects, and gives the link's rate in bytes a second too, unless the pilot was lost.
pub async fn connect_with_pilot(
    addresses: &[SocketAddr],
    hello: &[u8],
    dialling: tcp::Dialling<'_>,
    meter: &Meter,
) -> io::Result<(TcpStream, Option<u64>)> {
    let mut pilot = pin!(tcp::connect(addresses, &[], dialling).fuse());
    // The first poll sends its SYN. A host that answers even before that returns is on no radio.
    drop((&mut pilot).now_or_never());
    let stream = tcp::connect(addresses, hello, dialling).await?;
    let round_trip = |stream: &TcpStream| tcp::progress(stream).map(|it| it.least_round_trip);
    let pilots_round_trip = pilot.now_or_never().and_then(Result::ok).and_then(|pilot| {
        tcp::reset_on_close(&pilot);
        meter.count_overhead(tcp::overhead_bytes(&pilot).unwrap_or(0) + SYN_BYTES as u64);
        round_trip(&pilot)
    });
    let lag = round_trip(&stream).zip(pilots_round_trip).and_then(|(ours, pilots)| ours.checked_sub(pilots));
    let bytes_per_s =
        lag.and_then(|lag| ((SYN_BYTES + hello.len()) as u128 * 1_000_000).checked_div(lag.as_micros()));
    let bytes_per_s = bytes_per_s.and_then(|rate| u64::try_from(rate).ok());
    Ok((stream, bytes_per_s.inspect(|&rate| meter.recent_rate.note(Instant::now(), rate))))
}

/// Sends what `frames_within` gives for the room that there is, until the hello is answered. `None` if nothing went.
#[expect(clippy::cast_possible_truncation, reason = "a cast from a float saturates")]
pub async fn send(
    stream: &mut TcpStream,
    meter: &Meter,
    bytes_per_s: u64,
    frames_within: impl Fn(usize) -> Vec<u8>,
) -> io::Result<Option<Sealer>> {
    // A host that took the hello from the SYN has answered it already.
    let is_worth_it = |it: &tcp::Progress| it.least_round_trip >= LEAST_ROUND_TRIP && !it.is_fast_open;
    let Some(progress) = tcp::progress(stream).filter(is_worth_it) else { return Ok(None) };
    let round_trip = progress.least_round_trip;
    let limit_bytes = (bytes_per_s as f64 * round_trip.as_secs_f64()) as usize;
    let (mut sealer, ends_at) = (Sealer::new()?, Instant::now() + round_trip);
    // If the dial is called off, the kernel must not go on repeating these.
    tcp::reset_on_close(stream);
    while sealer.room_bytes(limit_bytes) > 0 && Instant::now() < ends_at {
        let (frames, mut pause) =
            (frames_within(sealer.room_bytes(limit_bytes)), round_trip / LOOKS_PER_ROUND_TRIP);
        if !frames.is_empty() {
            let record = sealer.seal(frames)?;
            stream.write_all(&record).await?;
            meter.count_sent(record.len());
            pause = Duration::from_secs_f64(record.len() as f64 / bytes_per_s as f64);
        }
        if timeout_at(Instant::now() + pause, stream.peek(&mut [0])).await.is_ok() {
            break;
        }
    }
    Ok(Some(sealer).filter(|it| !it.is_empty()))
}
