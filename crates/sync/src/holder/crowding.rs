//! What an archive asks of its gateways while they bring more than its line passes on.
//!
//! Each is granted a window, so that the queue here stays short. It is in proportion to what the gateway has left, so
//! that all end together, and the line is full to the last. If this archive has much more than its share of the
//! mesh's uploads, it also asks the gateways with the most left to move to others.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::View;
use super::bookings::{Bookings, Upload, our_queue};
use super::placement::draw;
use crate::cx::Cx;
use crate::limits::LEAST_GRANT_BYTES;
use crate::line::Priority;
use crate::peers::{affinity, listens};
use crate::statement::key_prefix;
use crate::wire::Message;
use crate::{ConnId, Now};

/// A window covers this much of queues, on top of the visitor's own round trips.
const QUEUED: Duration = Duration::from_millis(500);
/// A window is told again once it is wrong by this factor.
const WINDOW_STEP: f64 = 1.5;
/// Carriers even out smaller differences than this factor, for nothing.
const FAIR_SHARE: f64 = 1.2;
/// A gateway that is still here after this long counts again, and may be asked again.
const TIME_TO_MOVE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Crowding {
    windows: BTreeMap<ConnId, u64>,
    /// The gateways that have been asked to move, where to, and when.
    moving: BTreeMap<ConnId, (ConnId, Now)>,
}

impl Crowding {
    /// Says where it had been asked to move, if it had.
    pub fn forget(&mut self, conn: ConnId) -> Option<ConnId> {
        self.windows.remove(&conn);
        self.moving.remove(&conn).map(|(to, _)| to)
    }

    fn is_moving(&self, conn: ConnId, now: Now) -> bool {
        self.moving.get(&conn).is_some_and(|&(_, asked_at)| now < asked_at + TIME_TO_MOVE)
    }

    pub fn keep_house(&mut self, cx: &mut Cx, view: View, bookings: &mut Bookings, mut uploads: Vec<Upload>) {
        if !bookings.is_crowded(cx.now) {
            let granted = Vec::from_iter(std::mem::take(&mut self.windows).into_keys());
            return cx.send_all(&granted, &Message::Window(None));
        }
        uploads.retain(|upload| !self.is_moving(upload.conn, cx.now));
        if bookings.has_heard_the_others(cx.now) {
            self.shed(cx, view, bookings, &mut uploads);
        }
        self.grant_windows(cx, view, &uploads);
    }

    fn shed(&mut self, cx: &mut Cx, view: View, bookings: &mut Bookings, uploads: &mut Vec<Upload>) {
        let mut ours = our_queue(cx, view, Priority::Low)
            + view.uplink.time_for(uploads.iter().map(|it| it.awaited_bytes).sum());
        let fair = bookings.mean_uploads(cx, view).mul_f64(FAIR_SHARE);
        uploads.sort_by_key(|upload| (upload.is_newly_moved, std::cmp::Reverse(upload.awaited_bytes)));
        uploads.retain(|upload| {
            let relief = view.uplink.time_for(upload.awaited_bytes);
            let most = if upload.is_newly_moved { 2 * fair + upload.turnaround } else { fair };
            let is_worth_it = ours > most + upload.turnaround / 2 && relief > upload.turnaround / 2;
            let to = is_worth_it.then(|| destination(cx, view, bookings, upload, [ours, fair])).flatten();
            let Some((to, open)) = to.and_then(|to| Some((to, cx.conns.get(to)?))) else { return true };
            tracing::debug!(to = cx.name_of(open.peer), ?ours, ?fair, ?relief, "asking a gateway to move");
            bookings.add_upload(cx.now, to, view.speeds.time_for(to, upload.awaited_bytes));
            ask_to_move(cx, upload.conn, open.peer);
            self.moving.insert(upload.conn, (to, cx.now));
            ours = ours.saturating_sub(relief);
            false
        });
    }

    #[expect(clippy::cast_possible_truncation, reason = "a cast from a float saturates")]
    fn grant_windows(&mut self, cx: &mut Cx, view: View, uploads: &[Upload]) {
        let all_bytes: u64 = uploads.iter().map(|upload| upload.awaited_bytes).sum();
        let time_left = view.uplink.time_for(all_bytes);
        for upload in uploads {
            let part = (upload.turnaround + QUEUED).div_duration_f64(time_left).min(1.0);
            let bytes = (upload.awaited_bytes as f64 * part).max(LEAST_GRANT_BYTES as f64);
            let is_news = match self.windows.get(&upload.conn) {
                Some(&told) => !(told as f64 / WINDOW_STEP..told as f64 * WINDOW_STEP).contains(&bytes),
                None => true,
            };
            if is_news && (bytes as u64) < upload.awaited_bytes {
                self.windows.insert(upload.conn, bytes as u64);
                cx.send(upload.conn, &Message::Window(Some((bytes / 1e3) as u32)));
            }
        }
    }
}

pub(super) fn ask_to_move(cx: &mut Cx, gateway: ConnId, to: MachineId) {
    if let Some((open, archive)) = cx.conns.get(gateway).zip(cx.conns.to_archive(to)) {
        cx.send(archive, &Message::Moving(open.peer));
        cx.send(gateway, &Message::Move(key_prefix(to)));
    }
}

/// A keeper that an upload would leave within what is `fair`. Others choose at the same moment, by the same figures, so it
/// is drawn by lot, in proportion to the bytes that each has room for. Failing that, one that would be done in half of `ours`.
fn destination(
    cx: &Cx,
    view: View,
    bookings: &Bookings,
    upload: &Upload,
    [ours, fair]: [Duration; 2],
) -> Option<ConnId> {
    let gateway = cx.conns.get(upload.conn)?.peer;
    let fit = cx.conns.archives().filter(|&(conn, open)| {
        listens(cx.roster, open.peer) && view.speeds.is_known(conn) && !view.claims.is_last_choice(cx, open)
    });
    let lots = fit.filter(|(_, open)| cx.shares.is_keeper(gateway, open.peer)).filter_map(|(conn, open)| {
        let needed = view.speeds.time_for(conn, upload.awaited_bytes);
        let theirs = bookings.uploads_at(conn, cx.now) + needed;
        let room = fair.checked_sub(theirs).or((ours / 2).checked_sub(theirs + upload.turnaround / 2))?;
        Some((theirs > fair, draw(affinity(gateway, open.peer), needed.div_duration_f64(room)), conn))
    });
    lots.min().map(|(.., conn)| conn)
}
