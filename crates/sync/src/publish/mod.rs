//! The producer's side: from the outbox to three checked receipts.
//!
//! - `route` picks an archive, and another when it lets us down.
//! - `session` catches up on the roster through it, and `watch` notices when it fails us.
//! - `adopt` finds what an earlier life of this disk has published already.
//! - `flight` cuts batches, as large as `pace` says, sends them, and signs each as it leaves.
//! - `cover` is that signing: it seals a page again if a removed analyst could open it.
//! - `land` checks the receipts, and moves the batch from the outbox to the store.
//! - `courier` lets batches leave, and receipts arrive, in a file.

mod adopt;
mod courier;
mod cover;
mod flight;
mod land;
mod pace;
mod route;
mod session;
mod watch;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use blindmesh_seal::MachineId;
use blindmesh_store::Outbox;

use self::adopt::Adoption;
use self::cover::Cover;
use self::flight::Flight;
use self::land::Landed;
use self::pace::Pace;
use self::route::Route;
use self::session::Session;
use crate::alerts::Setbacks;
use crate::wire::Summary;
use crate::{ConnId, Engine, Now};

/// Only the route's home is written to disk. After a crash, what was in flight is found again by `adopt`.
#[derive(Default)]
pub(crate) struct Publisher {
    outbox: Option<Arc<Outbox>>,
    /// Batches that were cut and are not yet replicated, or wait behind one that is not.
    flights: VecDeque<Flight>,
    /// The position of the first object that is in no flight.
    next_cut: u64,
    cover: Cover,
    landed: Landed,
    adoption: Adoption,
    pace: Pace,
    route: Route,
    session: Option<Session>,
    /// Archives that we left for want of a fresh roster, since we last had one.
    unconvincing: BTreeSet<MachineId>,
    /// What an archive last told us of the whole set.
    pub summary: Summary,
    pub setbacks: Setbacks,
}

impl Publisher {
    pub fn new(outbox: Option<Arc<Outbox>>) -> Self {
        let Some(outbox) = outbox else { return Self::default() };
        let cursor = outbox.cursor();
        Self {
            next_cut: cursor.position,
            landed: Landed::at(cursor),
            adoption: Adoption::of(cursor.position..outbox.end()),
            outbox: Some(outbox),
            ..Self::default()
        }
    }

    /// The position after the last object saved.
    pub fn saved_end(&self) -> u64 {
        self.outbox.as_ref().map_or(0, |outbox| outbox.end())
    }

    /// How many saved objects lack three receipts.
    pub fn unreplicated(&self) -> u64 {
        let in_flight = self
            .flights
            .iter()
            .filter(|flight| flight.is_own() && !flight.is_replicated())
            .map(Flight::count);
        self.saved_end().saturating_sub(self.next_cut) + in_flight.sum::<u64>()
    }

    pub fn outbox(&self) -> Option<&Outbox> {
        self.outbox.as_deref()
    }

    /// Whether there is a session, with no visit under way.
    pub fn can_visit(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.is_visiting())
    }

    /// The connection of the session, if there is one.
    fn conn(&self) -> Option<ConnId> {
        self.session.as_ref().map(|session| session.conn)
    }

    fn has_work(&self) -> bool {
        !self.flights.is_empty() || self.next_cut < self.saved_end()
    }
}

impl Engine {
    /// The outbox has grown.
    pub fn saved(&mut self, now: Now) {
        self.now = now;
        self.knock_if_idle();
        self.wake_session();
        self.wake_by(now);
    }

    pub(crate) fn tick_publisher(&mut self) {
        if self.publisher.outbox.is_some() || self.role == blindmesh_roster::Role::Gateway {
            self.tick_session();
            self.tick_adoption();
            self.tick_route();
        }
    }

    fn wants_to_publish(&self) -> bool {
        self.publisher.has_work() && !self.frugal
    }

    fn wake_session(&mut self) {
        if let Some(conn) = self.publisher.conn() {
            self.wake(conn);
        }
    }
}
