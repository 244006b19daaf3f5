//! Noticing that a station's data has stopped, and telling a person of that and of every other alert.
//!
//! The monitor only reads what its node knows anyway, so it costs gateways nothing. `stations` judges
//! silences, and `disks` forecasts when archives will be full. `news` works out what a person has yet to
//! be told, and `target` delivers it. What they remember is in the folder `monitor/`, beside `data/`, so
//! that it outlives a wiped disk.

mod clock;
mod disks;
mod message;
mod news;
mod notifier;
mod saved;
mod stations;
mod target;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use blindmesh_node::{Fault, Node, State, Status};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use self::clock::Clock;
pub(crate) use self::disks::Disks;
pub use self::disks::Forecast;
use self::message::Message;
use self::news::{Certainty, Debouncer, Standing};
use self::notifier::Notifier;
pub use self::notifier::Notify;
use self::stations::Stations;
pub use self::stations::{Expectation, Flow, StationView};
pub use self::target::{DeliveryError, Target};
use crate::words::{in_order, some_of};

pub(crate) const DAY_S: u64 = 86_400;
/// How many days of history are kept.
pub(crate) const DAYS_KEPT: usize = 30;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// A look goes through every station, so a larger fleet than this is looked at that much less often.
const STATIONS_PER_LOOK: usize = 1000;
/// Arrivals are saved no more often than this. Those that a crash loses are seen again at the next start.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// A sync may never end, as when a batch is rightly declined, and that must not hide a silence for ever.
const SYNC_TIMEOUT: Duration = Duration::from_secs(120);
/// A node that has started, or has its link back, takes up to this long to find its alerts again: 20 s to
/// call an archive dark, and 30 s more to raise `below_three`.
const ALERTS_RETURN_WITHIN: Duration = Duration::from_secs(60);
const STATIONS_FILE: &str = "stations.json";
const DISKS_FILE: &str = "disks.json";

/// Why the monitor could not do as it was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The name is no station's.
    #[error("no station is named {0}, so nothing was changed: `blindmesh stations` lists them")]
    UnknownStation(String),
    /// The disk refused.
    #[error("cannot save that in the node's folder, so nothing was changed: {0}")]
    Unsaved(#[from] std::io::Error),
    /// There is no target.
    #[error("this node sends no messages: set `notify` in its config.toml, and start it again")]
    NoTarget,
    /// The target did not take it.
    #[error("the test message was not delivered: {0}")]
    Undelivered(#[from] DeliveryError),
}

/// What one node knows of the stations' silences. Clones are cheap, and are the same monitor.
#[derive(Clone)]
pub struct Monitor(Arc<Shared>);

struct Shared {
    node: Node,
    is_watching: bool,
    notify: Option<Notify>,
    clock: Mutex<Clock>,
    disks: Mutex<Disks>,
    stations: Mutex<Stations>,
    /// What the file holds. Whoever changes the stations holds this, so that saves keep their order.
    saved: tokio::sync::Mutex<Stations>,
}

impl Shared {
    async fn load(node: &Node) -> Self {
        let stations: Stations = saved::load(node, STATIONS_FILE).await;
        Self {
            node: node.clone(),
            is_watching: false,
            notify: None,
            clock: Mutex::new(Clock::new()),
            disks: Mutex::new(saved::load(node, DISKS_FILE).await),
            saved: stations.clone().into(),
            stations: stations.into(),
        }
    }
}

impl Monitor {
    /// Watches the stations, and sends messages if told where, until the node shuts down.
    pub async fn start(node: &Node, notify: Option<Notify>) -> Self {
        let monitor = Self(Arc::new(Shared { notify, is_watching: true, ..Shared::load(node).await }));
        monitor.raise_alert();
        node.admin().watch_over_roster();
        node.spawn(monitor.clone().watch());
        node.spawn(monitor.clone().read_clock());
        if let Some(notify) = &monitor.0.notify {
            node.spawn(monitor.clone().tell(notify.clone()));
        }
        monitor
    }

    /// For a node that has not started one: knows what the last one did, and judges and raises nothing.
    pub async fn open(node: &Node) -> Self {
        Self(Arc::new(Shared::load(node).await))
    }

    /// Every station that has a gateway.
    pub fn stations(&self) -> Vec<StationView> {
        let sightings = stations::sight(&self.0.node);
        self.0.stations.lock().views(&sightings, unix_now())
    }

    /// The history of the archives' disks.
    pub(crate) fn disks(&self) -> Disks {
        self.0.disks.lock().clone()
    }

    /// Says what to expect of these stations from now on: of all of them, or on an error of none.
    pub async fn expect(&self, names: &[String], expectation: Expectation) -> Result<(), Error> {
        let (mut saved, sightings) = (self.0.saved.lock().await, stations::sight(&self.0.node));
        let mut changed = self.0.stations.lock().clone();
        for name in names {
            if !sightings.contains_key(name) {
                return Err(Error::UnknownStation(name.clone()));
            }
            changed.expect(name, expectation, unix_now());
        }
        saved::save(&self.0.node, STATIONS_FILE, &changed).await?;
        *saved = changed.clone();
        self.publish(changed);
        Ok(())
    }

    /// Sends a message that says only that messages arrive. It is tried once.
    pub async fn send_test(&self) -> Result<(), Error> {
        let notify = self.0.notify.as_ref().ok_or(Error::NoTarget)?;
        Ok(notify.deliver(&Message::test(self.0.node.name(), unix_now())).await?)
    }

    async fn read_clock(self) {
        loop {
            self.0.clock.lock().read();
            sleep(clock::READ_EVERY).await;
        }
    }

    async fn watch(self) {
        let (node, mut saved_at) = (&self.0.node, None::<Instant>);
        loop {
            // A laptop that was shut has heard nothing. Before it blames a station, it asks the archives.
            let sightings = stations::sight(node);
            let is_any_falling_due = self.0.stations.lock().is_any_falling_due(&sightings, unix_now());
            // A sync would wait in vain for what there is no room for.
            let can_sync = |status: Status| is_in_touch(&status) && !status.lacks_only_room;
            if is_any_falling_due && can_sync(node.status()) {
                // However that ends, the next line asks whether this node can still judge.
                let _ = timeout(SYNC_TIMEOUT, node.replicate()).await;
            }
            let status = node.status();
            if is_in_touch(&status) {
                self.look_at_stations(is_any_falling_due, &mut saved_at).await;
                self.look_at_disks(&status).await;
            }
            let pauses = sightings.len().div_ceil(STATIONS_PER_LOOK).max(1);
            sleep(LOOK_EVERY.mul_f64(pauses as f64)).await;
        }
    }

    /// A change of verdict is saved before anyone is told of it, so that a crash cannot take it back.
    async fn look_at_stations(&self, has_synced: bool, saved_at: &mut Option<Instant>) {
        let mut saved = self.0.saved.lock().await;
        let mut stations = self.0.stations.lock().clone();
        let sightings = stations::sight(&self.0.node);
        let (now, jumps) = {
            let mut clock = self.0.clock.lock();
            (clock.read(), clock.take_jumps())
        };
        jumps.iter().for_each(|&jump| stations.allow_for(jump));
        stations.observe(&sightings, now);
        if has_synced {
            stations.mark_overdue(&sightings, now);
        }
        let is_urgent = !jumps.is_empty() || !stations.overdue().eq(saved.overdue());
        let is_time = saved_at.is_none_or(|at| at.elapsed() > SAVE_EVERY);
        if (is_urgent || is_time) && saved::save_or_alert(&self.0.node, STATIONS_FILE, &stations).await {
            (*saved, *saved_at) = (stations.clone(), Some(Instant::now()));
        }
        self.publish(stations);
    }

    async fn look_at_disks(&self, status: &Status) {
        let mut disks = self.disks();
        disks.observe(&status.archives, unix_now());
        if disks != self.disks() && saved::save_or_alert(&self.0.node, DISKS_FILE, &disks).await {
            *self.0.disks.lock() = disks;
        }
    }

    fn publish(&self, stations: Stations) {
        *self.0.stations.lock() = stations;
        if self.0.is_watching {
            self.raise_alert();
        }
    }

    fn raise_alert(&self) {
        match self.overdue().as_slice() {
            [] => self.0.node.alerts().clear(Fault::NoData),
            names => self.0.node.alerts().raise(Fault::NoData, some_of(names, 12)),
        }
    }

    fn overdue(&self) -> Vec<String> {
        let mut names: Vec<_> = self.0.stations.lock().overdue().cloned().collect();
        names.sort_by(|a, b| in_order(a, b));
        names
    }

    async fn tell(self, notify: Notify) {
        let notifier = Notifier::open(&self.0.node, notify).await;
        tokio::join!(self.write_messages(&notifier), notifier.deliver());
    }

    async fn write_messages(&self, notifier: &Notifier) {
        let (mut debouncer, mut in_touch_since) = (Debouncer::default(), None);
        loop {
            let status = self.0.node.status();
            in_touch_since =
                if is_in_touch(&status) { in_touch_since.or(Some(Instant::now())) } else { None };
            let certainty = match in_touch_since {
                Some(since) if since.elapsed() > ALERTS_RETURN_WITHIN => Certainty::Whole,
                _ => Certainty::MayLackSome,
            };
            notifier.write(&mut debouncer, Standing::of(&status, self.overdue()), certainty).await;
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Whether this node would hear of a station's data. An archive counts itself among the live.
pub(crate) fn is_in_touch(status: &Status) -> bool {
    let is_current = status.state == State::Ready
        || status.state == State::CatchingUp && (status.lacks_only_room || status.awaits_list);
    is_current && status.archives.iter().any(|it| it.live && it.name != status.name)
}

/// In seconds. Only this machine's clock is ever used, so a gateway's may be as wrong as it likes.
pub fn unix_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
