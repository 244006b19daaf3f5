//! The network: accepting and dialling, up to the point where a peer has proved its key.

mod connection;
mod early;
mod head_start;
mod holes;
mod intake;
mod knocks;
mod lifeline;
mod link;
mod meter;
mod radio;
mod recent_rate;
mod records;
mod resolver;
mod segments;
#[cfg(test)]
mod tests;
pub(crate) mod tls;
mod vain_dials;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use blindmesh_platform::process::file_limit;
use blindmesh_platform::tcp;
use blindmesh_seal::{MachineId, MachineKey};
use blindmesh_sync::{DialId, first_of_the_commonest};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_socks::tcp::Socks5Stream;

pub use connection::{Bell, Opened};
use intake::Intake;
pub use knocks::{expect_callers, knock};
pub(crate) use lifeline::Line;
use link::Link;
pub use meter::Meter;
use meter::Metered;
use radio::Handshake;
use resolver::{Queue, Resolver};
use segments::Segments;
use tls::Tls;

use crate::driver::Driver;
use crate::upgrade::Counter;
use crate::{Error, Fault, NetOptions, Result, Role};

/// Long enough for a few lost packets on a satellite link.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Beyond this the oldest of the address with the most is dropped, so those who never finish cannot shut out those who would.
const MAX_HANDSHAKES: usize = 2048;
const MAX_ACCEPTED: u64 = 16_384;
/// File descriptors that callers may not have, so that a flood of them cannot stop the disk or our own dials.
const RESERVED_FILES: u64 = 512;
/// Where the limit allows, as many more are kept for dialling a mesh of hundreds.
const MOST_RESERVED_FILES: u64 = 2 * RESERVED_FILES;
const LOOK_FOR_TURN: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// What all of a node's connections share.
pub struct Network {
    role: Role,
    tls: Tls,
    proxy: Option<String>,
    resolver: Resolver,
    pub meter: Arc<Meter>,
    pub intake: Arc<Intake>,
    segments: Arc<Segments>,
    /// Archives whose last dial failed. Only the first failure in a row is worth a line in the log.
    unreachable: Mutex<BTreeSet<MachineId>>,
    /// Whether a member has reached our listener since anyone last asked.
    was_dialled: AtomicBool,
}

/// Whoever a dial is made for.
trait Caller {
    /// The other host has answered, and the handshake has yet to end.
    fn on_answer(&self) {}

    /// What it wants of the archive, if that is not the ordinary protocol.
    fn alpn(&self) -> Option<&'static [u8]> {
        None
    }

    fn wants_head_start(&self) -> bool {
        false
    }

    /// Frames that may be sent meanwhile, if there are any just now.
    fn early_frames(&self, _room_bytes: usize) -> Vec<u8> {
        Vec::new()
    }
}

impl Caller for (&Arc<Driver>, DialId) {
    fn on_answer(&self) {
        self.0.dial_answered(self.1);
    }

    fn wants_head_start(&self) -> bool {
        self.0.with_engine(|engine, _| engine.wants_head_start())
    }

    fn early_frames(&self, room_bytes: usize) -> Vec<u8> {
        let mut frames = Vec::new();
        self.0.with_engine(|engine, now| engine.transmit_early(now, self.1, room_bytes, &mut frames));
        frames
    }
}

impl Network {
    pub fn new(key: &MachineKey, role: Role, options: &NetOptions) -> Result<Self> {
        let meter = Arc::new(Meter::new(options.bytes_per_s));
        let (resolver, intake, unreachable, was_dialled) = Default::default();
        Ok(Self {
            role,
            tls: Tls::new(key)?,
            proxy: options.proxy.clone(),
            resolver,
            meter,
            intake,
            segments: Arc::new(Segments::new(role)),
            unreachable,
            was_dialled,
        })
    }

    fn take_was_dialled(&self) -> bool {
        self.was_dialled.swap(false, Relaxed)
    }

    async fn connect(
        &self,
        peer: MachineId,
        address: &str,
        queue: Queue,
        fast_open: bool,
        caller: &impl Caller,
    ) -> io::Result<(Link, MachineId)> {
        // Meanwhile the engine goes on as it does while the link drops everything.
        let _turn = loop {
            match self.meter.vain_dials.take_turn(Instant::now()) {
                Some(turn) => break turn,
                None => sleep(LOOK_FOR_TURN).await,
            }
        };
        let (size, on_vain_try) =
            (self.segments.size(Instant::now()), |bytes| self.meter.count_vain_dial(bytes));
        let dialling = tcp::Dialling { segment_bytes: size.segment_bytes(), on_vain_try: &on_vain_try };
        let (first_hop, queue) =
            self.proxy.as_deref().map_or((address, queue), |proxy| (proxy, Queue::Senior));
        let addresses = self.resolver.resolve(first_hop, queue).await?;
        let mut tls = self.tls.client_offering(peer, caller.alpn()).map_err(io::Error::other)?;
        let mut hello = Vec::new();
        if fast_open && self.proxy.is_none() {
            tls.write_tls(&mut hello)?;
            self.meter.count_sent(hello.len());
        }
        // Early records follow the hello, and only a hello that is in the SYN has been sent.
        let wants_head_start = !hello.is_empty() && !self.meter.is_paced() && caller.wants_head_start();
        let (stream, bytes_per_s) = match self.meter.recent_rate.get(Instant::now()) {
            None if wants_head_start => {
                head_start::connect_with_pilot(&addresses, &hello, dialling, &self.meter).await?
            }
            recent => {
                (tcp::connect(&addresses, &hello, dialling).await?, recent.filter(|_| wants_head_start))
            }
        };
        let mut socket = Metered::dialled(stream, self.meter.clone());
        if self.proxy.is_some() {
            // The proxy resolves names.
            Socks5Stream::connect_with_socket(socket.stream(), address).await.map_err(io::Error::other)?;
        }
        caller.on_answer();
        let (began, mut sealer) = (Instant::now(), None);
        if let Some(bytes_per_s) = bytes_per_s {
            let frames_within = |room_bytes| caller.early_frames(room_bytes);
            sealer = head_start::send(socket.stream(), &self.meter, bytes_per_s, frames_within).await?;
        }
        let (mut link, peer) = Link::handshake(socket, tls).await?;
        link.on_open(self.segments.clone(), size);
        // Any other machine has many connections on its line, and no one of them can judge it.
        if self.role == Role::Gateway {
            let early_bytes_per_s = bytes_per_s.filter(|_| sealer.is_some());
            link.look_for_radio(Handshake {
                took: began.elapsed(),
                was_hello_in_syn: !hello.is_empty(),
                early_bytes_per_s,
            });
            link.sealer = sealer;
        }
        Ok((link, peer))
    }

    async fn answer(&self, stream: TcpStream) -> io::Result<(Link, MachineId)> {
        let tls = self.tls.server().map_err(io::Error::other)?;
        Link::handshake(Metered::accepted(stream, self.meter.clone()), tls).await
    }
}

/// Dials `peer`, as soon as the node has a network, and tells the engine how that went.
pub async fn dial(driver: Arc<Driver>, dial: DialId, peer: MachineId, address: String, fast_open: bool) {
    let network = driver.network().await;
    let queue = Queue::of(&driver.roster(), peer, &address);
    match in_time(network.connect(peer, &address, queue, fast_open, &(&driver, dial))).await {
        Ok((link, _)) => {
            network.unreachable.lock().remove(&peer);
            connection::serve(driver, link, peer, Opened::Dial(dial)).await;
        }
        Err(error) => {
            if network.unreachable.lock().insert(peer) {
                let proxy = network.proxy.as_deref();
                tracing::info!(peer = driver.name_of(peer), address, proxy, %error, "cannot dial, and will keep trying");
            }
            driver.dial_failed(dial);
        }
    }
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    tcp::listen(address).map_err(|source| Error::Listen { address, source })
}

/// Accepts connections for as long as the node runs.
pub async fn accept(driver: Arc<Driver>, listener: TcpListener, counter: Option<Arc<Counter>>) {
    let reserved = (file_limit() / 2).clamp(RESERVED_FILES, MOST_RESERVED_FILES);
    let capacity = file_limit().saturating_sub(reserved).clamp(64, MAX_ACCEPTED) as usize;
    let places = Arc::new(Semaphore::new(capacity));
    let mut handshakes = Handshakes { tasks: VecDeque::new(), max: MAX_HANDSHAKES.min(capacity / 2) };
    while let Ok(place) = places.clone().acquire_owned().await {
        match driver.cx().alerts.track_about(Fault::CannotAccept, "a peer", listener.accept().await) {
            Some((stream, from)) => {
                let handshake =
                    driver.cx().tasks.spawn(answer(driver.clone(), counter.clone(), stream, from, place));
                handshakes.add(tcp::origin(from), handshake);
                if places.available_permits() == 0 {
                    driver.with_engine(|engine, now| engine.make_room(now));
                }
            }
            None => sleep(ACCEPT_RETRY).await,
        }
    }
}

async fn answer(
    driver: Arc<Driver>,
    counter: Option<Arc<Counter>>,
    stream: TcpStream,
    from: SocketAddr,
    place: OwnedSemaphorePermit,
) {
    let network = driver.network().await;
    let began = Instant::now();
    match in_time(network.answer(stream)).await {
        Ok((mut link, peer)) => {
            let opened = Opened::Call { origin: tcp::origin(from), handshake: began.elapsed() };
            let role = driver.roster().member(peer).map(|member| member.role);
            network.was_dialled.fetch_or(role.is_some(), Relaxed);
            match link.alpn() {
                None => {}
                Some(tls::KNOCK) => return,
                Some(_) => return counter.map_or((), |it| it.serve(Line::new(link, peer), place)),
            }
            // The others are few, and what they bring, such as a removal, must not queue behind a storm.
            if role == Some(Role::Gateway) {
                link.share = Some(network.intake.share());
            }
            // In a task of its own, which no newer handshake can push out.
            driver.clone().cx().tasks.spawn(async move {
                connection::serve(driver, link, peer, opened).await;
                drop(place);
            });
        }
        Err(error) if error.kind() == ErrorKind::InvalidData => driver.refused(from.to_string(), &error),
        Err(error) => tracing::debug!(%from, %error, "a handshake did not finish"),
    }
}

async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Incoming handshakes, oldest first.
struct Handshakes {
    tasks: VecDeque<(IpAddr, AbortHandle)>,
    max: usize,
}

impl Handshakes {
    fn add(&mut self, origin: IpAddr, task: AbortHandle) {
        while self.tasks.pop_front_if(|(_, task)| task.is_finished()).is_some() {}
        if self.tasks.len() >= self.max {
            self.tasks.retain(|(_, task)| !task.is_finished());
        }
        if self.tasks.len() >= self.max
            && let Some(place) = first_of_the_commonest(self.tasks.iter().map(|(origin, _)| origin))
        {
            self.tasks.remove(place).inspect(|(_, oldest)| oldest.abort());
        }
        self.tasks.push_back((origin, task));
    }
}
