//! Routing around a connection that crawls while our line is full.
//!
//! A wait for our own line is no partner's fault, so `late` gives up on none meanwhile. But pushes leave oldest first. If a much
//! later batch has gone to one partner while another's is still here, it is that connection which holds it up.

use std::collections::BTreeSet;
use std::time::Duration;

use super::placement::Placement;
use super::relay::{Partner, Request};
use super::{Holder, View};
use crate::cx::Cx;
use crate::news::News;
use crate::transfer::{Outline, Overtaken, UNASKED_BYTES};

/// A connection lags once its first push has been overtaken by this much, beyond what its own bytes explain.
const LAG: Duration = Duration::from_millis(750);
/// Then that push is given up too, though what has gone of it is wasted.
const HOPELESS_LAG: Duration = Duration::from_millis(1_500);

impl Holder {
    pub(super) fn route_around_laggards(&mut self, cx: &mut Cx, view: View) {
        let lag_of = |push: &Overtaken| push.by.saturating_sub(2 * view.uplink.time_for(push.sent_bytes));
        let mut lagging = view.transfer.overtaken_pushes();
        lagging.retain(|push| lag_of(push) > LAG);
        self.bookings.laggards = lagging.iter().map(|push| push.conn).collect();
        let hopeless = lagging.iter().filter(|push| lag_of(push) > HOPELESS_LAG);
        let hopeless = BTreeSet::from_iter(hopeless.map(|push| (push.conn, push.batch)));
        for &conn in &self.bookings.laggards {
            for relay in self.relays.values_mut() {
                if !matches!(relay.partners.get(&conn), Some(Partner::Pending { request: Request::Push, .. }))
                {
                    continue;
                }
                let Some(sent_bytes) = view.transfer.pushed_bytes(conn, relay.batch) else { continue };
                let forwarded =
                    |it: Outline| view.transfer.forwarded_bytes(conn, relay.batch.producer, it.contents);
                let sent_bytes = sent_bytes.max(relay.outline.map_or(0, forwarded));
                let is_little_lost = sent_bytes < UNASKED_BYTES.min(relay.size() * 3 / 4);
                let may_move =
                    sent_bytes == 0 || is_little_lost && hopeless.contains(&(conn, relay.batch.id));
                if !may_move {
                    continue;
                }
                let partner = relay.partners.remove_entry(&conn);
                if Placement::new(cx, view, &self.bookings, relay, true).has_better_than(conn) {
                    relay.carrier.take_if(|carrier| *carrier == conn);
                    cx.tell(News::Unpush { conn, batch: relay.batch });
                } else {
                    relay.partners.extend(partner);
                }
            }
        }
    }
}
