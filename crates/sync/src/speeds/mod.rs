//! How fast each archive's uplink is, and which are too thin to take first copies while others can.
//!
//! A first archive sends on twice what it is sent, so it is the upward speed that counts. Each archive
//! reads its own gauge after a `trial`, unless its operator has declared it, and tells the others. None passes on
//! another's, so none can slander another to the rest. A thin archive is the last choice as a partner or a
//! standby, and gateways are *referred* to fast ones.

mod referral;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use self::trial::Trial;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::line::Uplink;
use crate::peers::listens;
use crate::wire::Message;
use crate::{ConnId, Now, UplinkStatus};

/// No line needs to be faster than this, so nothing more is measured, or believed.
const AMPLE_BYTES_PER_S: u64 = 8_000_000;
/// A line is thin if one archive in this many is this many times as fast. So those that take its gateways
/// never have more load for their speed than it would have had.
const THIN_FACTOR: usize = 4;
const TRIAL_EVERY: Duration = Duration::from_secs(3600);
/// An archive is refilling if it lacks a tenth of another's objects, and at least this many.
const REFILL_OBJECTS: u64 = 100;
/// How long after that it is still spared padding, since the last of its objects may be the largest.
const AFTER_REFILL: Duration = Duration::from_secs(60);
const FILE: &str = "uplink";

/// All speeds are in bytes a second.
#[derive(Default)]
pub(crate) struct Speeds {
    ours: Option<u64>,
    /// What the connected archives have said of themselves.
    theirs: BTreeMap<ConnId, u64>,
    /// A line that is no faster than this is thin.
    thin_up_to: Option<u64>,
    trial: Option<Trial>,
    /// `None` if the speed is declared, or this is no archive.
    next_trial: Option<Now>,
    /// The archives with which it may be made, each from this time on.
    peers: BTreeMap<ConnId, Now>,
}

impl Speeds {
    /// An archive goes by what it remembers until its first trial is over. Gives that speed.
    pub fn start(&mut self, cx: &mut Cx) -> Option<u64> {
        let declared = cx.config.uplink_bytes_per_s.map(believed);
        self.ours = declared.or(cx.load_state(FILE)).map(believed);
        self.next_trial = declared.is_none().then_some(cx.now);
        self.ours
    }

    pub fn status(&self) -> Option<UplinkStatus> {
        self.ours.map(|bytes_per_s| UplinkStatus { bytes_per_s, thin: self.is_thin_speed(bytes_per_s) })
    }

    pub fn is_thin(&self, archive: ConnId) -> bool {
        self.theirs.get(&archive).is_some_and(|&speed| self.is_thin_speed(speed))
    }

    pub fn is_known(&self, archive: ConnId) -> bool {
        self.theirs.contains_key(&archive)
    }

    /// An archive that has not said is taken to be like us.
    pub fn of(&self, archive: ConnId) -> u64 {
        self.theirs.get(&archive).copied().or(self.ours).unwrap_or(AMPLE_BYTES_PER_S)
    }

    /// How long an archive's uplink takes to carry this much.
    pub fn time_for(&self, archive: ConnId, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.of(archive) as f64)
    }

    fn is_thin_speed(&self, speed: u64) -> bool {
        self.thin_up_to.is_some_and(|limit| speed <= limit)
    }

    /// The speed of our own line, if that is thin.
    pub fn ours_if_thin(&self) -> Option<u64> {
        self.ours.filter(|&ours| self.is_thin_speed(ours))
    }

    pub fn on_greeted(&self, cx: &mut Cx, archive: ConnId) {
        if let Some(ours) = self.ours {
            cx.send(archive, &Message::Speed(ours));
        }
    }

    pub fn on_speed(&mut self, archive: ConnId, speed: u64) {
        self.theirs.insert(archive, believed(speed));
    }

    /// Takes how many objects we claim, and how many the archive does. Padding would only delay a refill, at either
    /// end, and the refill would spoil the measurement.
    ///
    /// A connection's first heartbeat comes ahead of any batch that is fetched on it. A timer would not do, since a
    /// fast refill can have all but its largest objects by the first tick.
    pub fn on_heartbeat(&mut self, now: Now, archive: ConnId, ours: u64, theirs: u64) {
        let usable_at = self.peers.entry(archive).or_insert(now);
        if ours.abs_diff(theirs) >= REFILL_OBJECTS.max(ours.max(theirs) / 10) {
            *usable_at = now + AFTER_REFILL;
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.theirs.remove(&conn);
        self.peers.remove(&conn);
    }

    pub fn has_padding_for(&self, conn: ConnId) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.has_padding_for(conn))
    }

    /// Appends padding, for a turn on the line.
    pub fn transmit(&mut self, out: &mut Vec<u8>, turn_bytes: usize) {
        if let Some(trial) = &mut self.trial {
            trial.transmit(out, turn_bytes);
        }
    }

    pub fn keep_house(&mut self, cx: &mut Cx, uplink: &Uplink) {
        self.advance_trial(cx, uplink);
        let mut speeds: Vec<_> = self.dialable(cx).map(|(_, speed)| speed).collect();
        speeds.extend(self.ours.filter(|_| listens(cx.roster, cx.me())));
        speeds.sort_unstable_by(|a, b| b.cmp(a));
        // Fewer liars than this cannot make an honest line look thin.
        let enough = COPIES.max(speeds.len().div_ceil(THIN_FACTOR));
        self.thin_up_to = speeds.get(enough - 1).map(|speed| speed / THIN_FACTOR as u64);
    }

    /// The archives that a gateway could turn to, with their speeds.
    fn dialable(&self, cx: &Cx) -> impl Iterator<Item = (MachineId, u64)> {
        let known =
            cx.conns.archives().filter_map(|(conn, open)| Some((open.peer, *self.theirs.get(&conn)?)));
        known.filter(|&(archive, _)| listens(cx.roster, archive))
    }

    fn advance_trial(&mut self, cx: &mut Cx, uplink: &Uplink) {
        let now = cx.now;
        if self.trial.take_if(|trial| trial.is_over(now)).is_some() {
            self.next_trial = Some(now + TRIAL_EVERY);
            self.set_ours(cx, believed(uplink.bytes_per_s()));
        } else if self.trial.is_none() && self.next_trial.is_some_and(|at| now >= at) {
            let peers = self.peers.iter().filter(|&(_, &usable_at)| usable_at <= now);
            self.trial = Trial::begin(cx, peers.map(|(&conn, _)| conn).collect());
        }
    }

    fn set_ours(&mut self, cx: &mut Cx, speed: u64) {
        if self.ours != Some(speed) {
            tracing::info!(bytes_per_s = speed, "the uplink carries at least this much");
            self.ours = Some(speed);
            cx.save_state(FILE, &self.ours);
            cx.send_all(&cx.conns.archive_ids(), &Message::Speed(speed));
        }
    }
}

pub(crate) fn believed(speed: u64) -> u64 {
    speed.clamp(1, AMPLE_BYTES_PER_S)
}
