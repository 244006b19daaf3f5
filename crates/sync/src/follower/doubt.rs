//! Slow is not failed: whether an archive that is not live is *called* dark.
//!
//! A heartbeat that has run out may only be waiting on our own slow line, on a connection that has just been made again, or on
//! our own pause. The archive's copies stop counting at once, but the node then only says that it cannot tell, until there is
//! evidence. That is a dial that fails outright, the word of the other archives, or [`DOUBT`] with no sign of life. On a fast
//! line only a heartbeat is such a sign. On a slow one any byte is, and so for a while is the word of others.
//!
//! A line that has died one way brings bytes and no answers too. So it passes for slow only if its round trips have been, or for
//! as long as there is enough on it to hold an answer up.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_seal::MachineId;

use super::Claims;
use super::heartbeat::Asked;
use super::probe::{Probes, witnesses};
use super::traffic::Traffic;
use crate::Now;
use crate::cx::Cx;
use crate::limits::{HEARTBEAT, SILENCE};

/// It leaves time for a census, within the 30 s in which a silent archive is to be reported.
const DOUBT: Duration = Duration::from_secs(25);
/// For how long others' word stands in for an archive's own bytes, and how many it takes, so that no one liar can give it.
const LONGEST_HEARSAY: Duration = Duration::from_secs(60);
const WITNESSES: usize = 2;
/// A line is slow while most round trips take this long.
const SLOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Doubts {
    /// An archive that has left this comes back only with a heartbeat.
    archives: BTreeMap<MachineId, Doubt>,
    looked_at: Now,
    /// A pause of ours explains any silence until then.
    waking_until: Now,
    is_alarm_told: bool,
}

struct Doubt {
    until: Now,
    /// When its last byte came, on any connection.
    heard_at: Now,
    /// Whether anything explains why its heartbeat would be late.
    has_reason: bool,
}

impl Doubts {
    pub fn on_heartbeat(&mut self, now: Now, archive: MachineId, asked: Asked) {
        let doubt = self.archives.entry(archive).or_insert(Doubt {
            until: Now::ZERO,
            heard_at: now,
            has_reason: false,
        });
        (doubt.until, doubt.heard_at) = (doubt.until.max(asked.at + (asked.period - HEARTBEAT) + DOUBT), now);
    }

    pub fn on_dial_failed(&mut self, archive: MachineId) {
        self.archives.remove(&archive);
    }

    /// A node that was paused has not been listening, and needs the time to ask again.
    pub fn allow_for_pause(&mut self, now: Now) {
        let looked_at = std::mem::replace(&mut self.looked_at, now);
        if now > looked_at + SILENCE {
            self.waking_until = now + HEARTBEAT;
            for doubt in self.archives.values_mut().filter(|it| looked_at < it.until) {
                (doubt.until, doubt.has_reason) = (doubt.until.max(self.waking_until), true);
            }
        }
    }

    pub fn weigh(
        &mut self,
        cx: &Cx,
        claims: &Claims,
        probes: &Probes,
        traffic: &Traffic,
        is_any_prompt: bool,
    ) {
        self.allow_for_pause(cx.now);
        let was_slow = cx.conns.line_delay.get(cx.now) >= SLOW;
        let is_slow = !is_any_prompt || was_slow || traffic.is_choked(cx);
        let slow_until = if was_slow { Now::MAX } else { traffic.may_be_full_until(cx) };
        let witnesses = witnesses(cx);
        self.archives.retain(|&archive, doubt| {
            let conn = cx.conns.to_archive(archive);
            let is_open = cx.now < doubt.until;
            doubt.heard_at = conn.and_then(|it| cx.conns.get(it)).map_or(doubt.heard_at, |it| it.heard_at);
            if is_slow {
                let is_vouched_for = witnesses.iter().filter(|&&it| Some(it) != conn).count() >= WITNESSES;
                let by_others = (cx.now + SILENCE).min(doubt.heard_at + LONGEST_HEARSAY);
                let by_others = if is_vouched_for { by_others } else { Now::ZERO };
                doubt.until = doubt.until.max((doubt.heard_at + DOUBT).max(by_others).min(slow_until));
            }
            let holder = claims.get(archive);
            let opened_at = conn.and_then(|it| cx.conns.get(it)).map(|it| it.opened_at);
            let is_redialled = opened_at > holder.and_then(|it| it.heard_at);
            doubt.has_reason = is_slow || is_redialled || cx.now < self.waking_until;
            is_open
                && (doubt.has_reason || holder.is_some_and(|it| it.is_live))
                && !probes.is_lost_to(cx, archive, &witnesses)
        });
    }

    pub fn has(&self, now: Now, archive: MachineId) -> bool {
        self.archives.get(&archive).is_some_and(|it| it.has_reason && now < it.until)
    }

    /// Whether the census's alarm is to be told. None begins while all the archives that are missing are in doubt.
    pub fn lets_alarm(&mut self, now: Now, claims: &Claims, is_alarming: bool) -> bool {
        let mut missing = claims.iter().filter(|(_, holder)| !holder.is_live).peekable();
        let is_in_doubt = missing.peek().is_some() && missing.all(|(archive, _)| self.has(now, archive));
        self.is_alarm_told = is_alarming && (self.is_alarm_told || !is_in_doubt);
        self.is_alarm_told
    }
}
