//! Finding out whether an archive's address works.
//!
//! Two archives keep one connection, whichever dialled it, so one whose address is dead looks well to all the others. Only
//! gateways and laptops would notice. So archives *knock* at each other's addresses: a handshake that ends at once, and
//! that the engine never sees. An archive at which nobody has knocked or dialled raises the alert itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_sync::ConnId;
use blindmesh_wait::Backoff;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::resolver::Queue;
use super::{Caller, in_time};
use crate::Fault;
use crate::driver::Driver;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Each archive knocks at this many of those that follow it, in the order of their keys.
const NEIGHBOURS: usize = 3;
const KNOCK_EVERY: Duration = Duration::from_secs(300);
const AFTER_FAILURE: Backoff = Backoff::new(LOOK_EVERY, Duration::from_secs(60));
/// How long an archive may be in touch with others and not be dialled: after its start, and once it has been.
const FIRST_CALLER_DUE: Duration = Duration::from_secs(40);
const NEXT_CALLER_DUE: Duration = Duration::from_secs(900);

struct Knock;

impl Caller for Knock {
    fn alpn(&self) -> Option<&'static [u8]> {
        Some(super::tls::KNOCK)
    }
}

/// Knocks at an archive's neighbours, for as long as it runs.
pub async fn knock(driver: Arc<Driver>) {
    let network = driver.network().await;
    // A new connection may be to a node that has just started, and waits for its first caller.
    let mut turns = BTreeMap::<(MachineId, ConnId, String), (Instant, Backoff)>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let (roster, me) = (driver.roster(), driver.cx().signer.id());
        let connected = driver.with_engine(|engine, _| engine.connected_archives());
        let listening = connected.into_iter().filter_map(|(archive, conn, is_our_dial)| {
            Some(((archive, conn, roster.member(archive)?.address.clone()?), is_our_dial))
        });
        let mut neighbours = Vec::from_iter(listening);
        neighbours.sort_by_key(|((archive, ..), _)| (*archive < me, *archive));
        neighbours.truncate(NEIGHBOURS);
        let kept = BTreeSet::from_iter(neighbours.iter().map(|(neighbour, _)| neighbour));
        turns.retain(|neighbour, _| kept.contains(neighbour));
        for (neighbour, is_our_dial) in neighbours {
            let pause = if is_our_dial { KNOCK_EVERY } else { Duration::ZERO };
            turns.entry(neighbour).or_insert((Instant::now() + pause, AFTER_FAILURE));
        }
        let (roster, due) = (&roster, turns.iter_mut().filter(|(_, (at, _))| *at <= Instant::now()));
        join_all(due.map(|((archive, _, address), (at, backoff))| async move {
            let knocked = in_time(async {
                let queue = Queue::of(roster, *archive, address);
                network.connect(*archive, address, queue, false, &Knock).await?.0.close().await
            });
            let pause =
                knocked.await.inspect(|()| backoff.reset()).map_or_else(|_| backoff.fail(), |()| KNOCK_EVERY);
            *at = Instant::now() + pause;
        }))
        .await;
    }
}

/// Raises the alert while an archive that has an address is in touch with others, and no member dials it.
pub async fn expect_callers(driver: Arc<Driver>) {
    let (network, cx) = (driver.network().await, driver.cx());
    // Looks are counted, and not time, so that a machine which has slept raises nothing.
    let (mut waited, mut due) = (Duration::ZERO, FIRST_CALLER_DUE);
    loop {
        sleep(LOOK_EVERY).await;
        let address = driver.roster().member(cx.signer.id()).and_then(|me| me.address.clone());
        if network.take_was_dialled() {
            (waited, due) = (Duration::ZERO, NEXT_CALLER_DUE);
        } else if driver.with_engine(|engine, _| !engine.connected_archives().is_empty()) {
            waited += LOOK_EVERY;
        }
        cx.alerts.track(Fault::NotDialled, address.filter(|_| waited >= due).map_or(Ok(()), Err));
    }
}
