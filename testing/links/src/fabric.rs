//! Who can reach whom, and which connections a fault has cut.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::port::Port;

/// Every connection that is open and not yet cut.
#[derive(Default)]
pub(crate) struct Fabric {
    connections: Mutex<Vec<Weak<Connection>>>,
}

impl Fabric {
    /// Opens a connection, which is cut from birth if its ends cannot reach each other.
    pub fn open(&self, dialler: Arc<Port>, listener: Arc<Port>) -> Arc<Connection> {
        let connection =
            Arc::new(Connection { dialler, listener, cut_at: OnceLock::new(), on_cut: Notify::new() });
        let mut connections = self.connections.lock();
        if connection.survives() {
            if connections.len() == connections.capacity() {
                connections.retain(|open| open.strong_count() > 0);
            }
            connections.push(Arc::downgrade(&connection));
        }
        connection
    }

    /// Makes a change to who reaches whom, and cuts the connections that it severs. No connection
    /// opens meanwhile, so none sees half of the change.
    pub fn rewire(&self, change: impl FnOnce()) {
        let mut connections = self.connections.lock();
        change();
        connections.retain(|open| open.upgrade().is_some_and(|connection| connection.survives()));
    }

    /// Cuts every connection that has an end at `port`.
    pub fn cut_all_of(&self, port: &Arc<Port>) {
        let connections = self.connections.lock();
        let open = connections.iter().filter_map(Weak::upgrade);
        open.filter(|it| Arc::ptr_eq(&it.dialler, port) || Arc::ptr_eq(&it.listener, port))
            .for_each(|connection| connection.sever());
    }
}

/// One TCP connection between two ports. Once cut, it stays cut.
pub(crate) struct Connection {
    pub dialler: Arc<Port>,
    pub listener: Arc<Port>,
    cut_at: OnceLock<Instant>,
    on_cut: Notify,
}

impl Connection {
    pub fn cut_at(&self) -> Option<Instant> {
        self.cut_at.get().copied()
    }

    /// Returns once the connection is cut.
    pub async fn cut(&self) {
        let notified = self.on_cut.notified();
        if self.cut_at().is_none() {
            notified.await;
        }
    }

    /// Cuts the connection unless its ends still reach each other.
    fn survives(&self) -> bool {
        let reachable = self.dialler.reaches(&self.listener);
        if !reachable {
            self.sever();
        }
        reachable
    }

    fn sever(&self) {
        self.cut_at.get_or_init(Instant::now);
        self.on_cut.notify_waiters();
    }
}
