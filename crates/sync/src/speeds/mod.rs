//! How fast each archive's uplink is, and which are too thin to take first copies while others can.
//!
//! A first archive sends on twice what it is sent, so it is the upward speed that counts. Each archive
//! measures its own in a `trial`, unless its operator has declared it, and tells the others. None speaks of
//! another's, so none can make another look thin. A thin archive is the last choice as a partner, and *refers*
//! its gateways to fast ones.

#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use self::trial::Trial;
use crate::ConnId;
use crate::cx::Cx;
use crate::limits::COPIES;
use crate::peers::{affinity, succession};
use crate::refusal::Handled;
use crate::statement::key_prefix;
use crate::wire::Message;

/// No line needs to be faster than this, so nothing more is measured, or believed.
const AMPLE_BYTES_PER_S: u64 = 8_000_000;
/// A line is thin if one archive in this many is this many times as fast. So those that take its gateways
/// never have more load for their speed than it would have had.
const THIN_FACTOR: usize = 4;
const TRIAL_EVERY: Duration = Duration::from_secs(3600);
const FILE: &str = "uplink";

/// All speeds are in bytes a second.
#[derive(Default)]
pub(crate) struct Speeds {
    ours: Option<u64>,
    /// What the connected archives have said of themselves.
    theirs: BTreeMap<ConnId, u64>,
    /// A line that is no faster than this is thin.
    thin_up_to: Option<u64>,
    /// `None` if the speed is declared, or this is no archive.
    trial: Option<Trial>,
    /// What the last trial found, if that was since the start.
    last_result: Option<u64>,
}

impl Speeds {
    /// An archive goes by what it remembers until its first trial is over.
    pub fn start(&mut self, cx: &Cx) {
        let declared = cx.config.uplink_bytes_per_s.map(believed);
        self.ours = declared.or(cx.load_state(FILE));
        self.trial = declared.is_none().then(|| Trial::starting_at(cx.now));
    }

    pub fn is_thin(&self, archive: ConnId) -> bool {
        self.theirs.get(&archive).is_some_and(|&speed| self.is_thin_speed(speed))
    }

    fn is_thin_speed(&self, speed: u64) -> bool {
        self.thin_up_to.is_some_and(|limit| speed <= limit)
    }

    /// If our line is thin, the message that names the fast archives that a gateway would rank first.
    pub fn referral(&self, cx: &Cx, gateway: MachineId) -> Option<Message> {
        let bytes_per_s = self.ours.filter(|&ours| self.is_thin_speed(ours))?;
        let fast = self.dialable(cx).filter(|&(_, speed)| !self.is_thin_speed(speed));
        let mut fast: Vec<_> = fast.map(|(archive, _)| archive).collect();
        let first = fast.iter().copied().min_by_key(|&archive| affinity(gateway, archive))?;
        fast.sort_by_key(|&archive| (archive != first, succession(cx.roster, gateway, first, archive)));
        Some(Message::Refer { bytes_per_s, archives: fast.into_iter().take(COPIES).map(key_prefix).collect() })
    }

    pub fn on_greeted(&self, cx: &mut Cx, archive: ConnId) {
        if let Some(ours) = self.ours {
            cx.send(archive, &Message::Speed(ours));
        }
    }

    pub fn on_speed(&mut self, archive: ConnId, speed: u64) -> Handled {
        self.theirs.insert(archive, believed(speed));
        Ok(())
    }

    pub fn on_padding_received(&mut self, cx: &Cx, archive: ConnId, burst: u64) -> Handled {
        if let Some(trial) = &mut self.trial {
            trial.on_acknowledged(cx, archive, burst);
        }
        Ok(())
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.theirs.remove(&conn);
    }

    /// Appends any padding for a connection. It has to be outside the line's budget, or it would measure that.
    pub fn transmit(&mut self, conn: ConnId, out: &mut Vec<u8>) {
        if let Some(trial) = &mut self.trial {
            trial.transmit(conn, out);
        }
    }

    pub fn keep_house(&mut self, cx: &mut Cx) {
        self.advance_trial(cx);
        let mut speeds: Vec<_> = self.dialable(cx).map(|(_, speed)| speed).collect();
        speeds.extend(self.ours.filter(|_| listens(cx, cx.me())));
        speeds.sort_unstable_by(|a, b| b.cmp(a));
        // Fewer liars than this cannot make an honest line look thin.
        let enough = COPIES.max(speeds.len().div_ceil(THIN_FACTOR));
        self.thin_up_to = speeds.get(enough - 1).map(|speed| speed / THIN_FACTOR as u64);
    }

    /// The archives that a gateway could turn to, with their speeds.
    fn dialable(&self, cx: &Cx) -> impl Iterator<Item = (MachineId, u64)> {
        let known = cx.conns.archives().filter_map(|(conn, open)| Some((open.peer, *self.theirs.get(&conn)?)));
        known.filter(|&(archive, _)| listens(cx, archive))
    }

    fn advance_trial(&mut self, cx: &mut Cx) {
        let Some(mut trial) = self.trial.take() else { return };
        if trial.advance(cx) {
            let timed = cx.conns.archives().filter(|(_, open)| open.is_timed());
            let peers: Vec<_> = timed.map(|(conn, _)| conn).filter(|&conn| !self.is_thin(conn)).collect();
            // With no more archives than copies, there is no choice to be made.
            if peers.len() >= COPIES - 1 && cx.conns.archives().count() >= COPIES {
                trial.begin_burst(cx, &peers);
            }
        }
        if let Some(result) = trial.result() {
            self.on_result(cx, result);
            trial = Trial::starting_at(cx.now + TRIAL_EVERY);
        }
        self.trial = Some(trial);
    }

    /// One trial may have met a storm, so it takes two in a row to lower what this process has measured.
    fn on_result(&mut self, cx: &mut Cx, result: u64) {
        let speed = believed(result.max(self.last_result.unwrap_or(0)));
        self.last_result = Some(result);
        if self.ours != Some(speed) {
            tracing::info!(bytes_per_s = speed, "the uplink carries at least this much");
            self.ours = Some(speed);
            cx.save_state(FILE, &self.ours);
            cx.send_all(&cx.conns.archive_ids(), &Message::Speed(speed));
        }
    }
}

fn believed(speed: u64) -> u64 {
    speed.clamp(1, AMPLE_BYTES_PER_S)
}

fn listens(cx: &Cx, archive: MachineId) -> bool {
    cx.roster.member(archive).is_some_and(|member| member.address.is_some())
}
