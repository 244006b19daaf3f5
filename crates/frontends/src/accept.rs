//! Serving a bounded number of connections on a local port, and sharing them out among addresses.
//!
//! The kernel's queue is first come, first served, so connections wait here instead. Addresses take turns at the places
//! that come free, and one that has many places is asked to give up those on which it has shown no right to stay.
//! Of one address's connections, those whose request has come go first, and are the last to be turned away.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use blindmesh_node::Node;
use blindmesh_platform::process::file_limit;
use blindmesh_platform::tcp;
use futures_util::FutureExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio::time::{MissedTickBehavior, interval};

/// A process that is out of descriptors gets some back as connections end.
const RETRY: Duration = Duration::from_millis(100);
/// How long a connection has to show what it has come for, before it may lose its place to one that waits.
const GRACE: Duration = Duration::from_secs(1);
/// An address with no more places than this keeps them, unless none has more.
const FEW_PLACES: usize = 4;
/// Beyond this, or an eighth of the process's descriptors, the address with the most that wait loses one.
const MAX_WAITING: u64 = 1024;
/// A request whose head is longer than this waits as if it had not come.
const HEAD_BYTES: usize = 8 << 10;
/// How often the connections that wait are looked at, for requests that have come.
const LISTEN_EVERY: Duration = Duration::from_millis(100);

/// Tells a connection when another is waiting for its place.
#[derive(Clone)]
pub(crate) struct Queue(watch::Receiver<bool>);

impl Queue {
    pub fn has_formed(&self) -> bool {
        *self.0.borrow()
    }

    /// Returns once this connection has had its chance and its place is wanted, or never will be.
    pub async fn forms(&mut self) {
        tokio::time::sleep(GRACE).await;
        // The error says that it never will be.
        let _ = self.0.wait_for(|is_wanted| *is_wanted).await;
    }
}

/// Serves connections, `at_once` at most, until the node shuts down.
pub(crate) fn spawn<F: Future + Send + 'static>(
    node: &Node,
    listener: TcpListener,
    at_once: usize,
    serve: impl Fn(TcpStream, Queue) -> F + Send + 'static,
) {
    let (spawner, most_waiting) = (node.clone(), (file_limit() / 8).min(MAX_WAITING) as usize);
    node.spawn(async move {
        let (mut lobby, (leave, mut left)) = (Lobby::default(), mpsc::unbounded_channel());
        let mut listens = interval(LISTEN_EVERY);
        listens.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = listens.tick(), if lobby.waiting > 0 => lobby.listen(),
                Some(origin) = left.recv() => lobby.leave(origin),
                accepted = listener.accept() => match accepted {
                    Ok((socket, from)) => lobby.arrive(tcp::origin(from), socket, most_waiting),
                    Err(_) => tokio::time::sleep(RETRY).await,
                },
            }
            while let Some((origin, socket, queue)) = lobby.admit(at_once) {
                let (serving, place) = (serve(socket, queue), Place { origin, leave: leave.clone() });
                spawner.spawn(async move {
                    // A client that hangs up knows that it did.
                    drop(serving.await);
                    drop(place);
                });
            }
            lobby.ask_for_places();
        }
    });
}

/// Comes free when it is dropped.
struct Place {
    origin: IpAddr,
    leave: mpsc::UnboundedSender<IpAddr>,
}

impl Drop for Place {
    fn drop(&mut self) {
        // The node may be shutting down.
        self.leave.send(self.origin).ok();
    }
}

#[derive(Default)]
struct Lobby {
    guests: BTreeMap<IpAddr, Guest>,
    /// The addresses that have connections waiting, the next first.
    turns: VecDeque<IpAddr>,
    served: usize,
    waiting: usize,
}

/// One address's connections.
#[derive(Default)]
struct Guest {
    places: usize,
    waiting: Waiting,
    are_places_wanted: watch::Sender<bool>,
}

/// Connections that have no place yet, each kind with its oldest first.
#[derive(Default)]
struct Waiting {
    /// Those on which the whole head of a request has come.
    asking: VecDeque<TcpStream>,
    silent: VecDeque<TcpStream>,
}

impl Waiting {
    fn len(&self) -> usize {
        self.asking.len() + self.silent.len()
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn listen(&mut self) {
        let (asking, silent): (VecDeque<_>, _) = self.silent.drain(..).partition(has_asked);
        self.asking.extend(asking);
        self.silent = silent;
    }

    fn next(&mut self) -> Option<TcpStream> {
        self.asking.pop_front().or_else(|| self.silent.pop_front())
    }

    /// Closes the one that has been silent the longest, or else the last to ask.
    fn turn_one_away(&mut self) {
        while let Some(socket) = self.silent.pop_front() {
            if !has_asked(&socket) {
                return;
            }
            self.asking.push_back(socket);
        }
        self.asking.pop_back();
    }
}

/// It takes nothing from the socket.
fn has_asked(socket: &TcpStream) -> bool {
    let mut head = [0; HEAD_BYTES];
    let len = unconstrained(socket.peek(&mut head)).now_or_never().and_then(Result::ok).unwrap_or(0);
    head[..len].windows(4).any(|it| it == b"\r\n\r\n")
}

impl Lobby {
    fn arrive(&mut self, origin: IpAddr, socket: TcpStream, most_waiting: usize) {
        let guest = self.guests.entry(origin).or_default();
        if guest.waiting.is_empty() {
            self.turns.push_back(origin);
        }
        guest.waiting.silent.push_back(socket);
        self.waiting += 1;
        if self.waiting > most_waiting {
            self.turn_one_away();
        }
    }

    fn turn_one_away(&mut self) {
        let Some((&origin, guest)) = self.guests.iter_mut().max_by_key(|(_, it)| it.waiting.len()) else {
            return;
        };
        guest.waiting.turn_one_away();
        self.waiting -= 1;
        if guest.waiting.is_empty() {
            self.turns.retain(|&it| it != origin);
        }
        self.forget_if_gone(origin);
    }

    fn listen(&mut self) {
        self.guests.values_mut().for_each(|guest| guest.waiting.listen());
    }

    fn admit(&mut self, at_once: usize) -> Option<(IpAddr, TcpStream, Queue)> {
        let origin = self.turns.pop_front_if(|_| self.served < at_once)?;
        let guest = self.guests.get_mut(&origin)?;
        let socket = guest.waiting.next()?;
        if !guest.waiting.is_empty() {
            self.turns.push_back(origin);
        }
        guest.places += 1;
        (self.served, self.waiting) = (self.served + 1, self.waiting - 1);
        Some((origin, socket, Queue(guest.are_places_wanted.subscribe())))
    }

    fn leave(&mut self, origin: IpAddr) {
        self.served -= 1;
        self.guests.entry(origin).and_modify(|guest| guest.places -= 1);
        self.forget_if_gone(origin);
    }

    fn forget_if_gone(&mut self, origin: IpAddr) {
        if self.guests.get(&origin).is_some_and(|guest| guest.places == 0 && guest.waiting.is_empty()) {
            self.guests.remove(&origin);
        }
    }

    fn ask_for_places(&self) {
        let most = self.guests.values().map(|guest| guest.places).max().unwrap_or(0);
        for guest in self.guests.values() {
            let is_wanted = self.waiting > 0 && (guest.places > FEW_PLACES || guest.places == most);
            guest.are_places_wanted.send_if_modified(|it| std::mem::replace(it, is_wanted) != is_wanted);
        }
    }
}
